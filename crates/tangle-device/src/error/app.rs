use tangle_core::PublicKey;

define_error! {
    /// A failure to add or use an application key.
    pub enum AppError {
        #[error("this device holds no app key {key}")]
        UnknownKey { key: PublicKey } => (NotFound, "unknown_app_key"),
        #[error("an app's key can only post, react, and change its own posts and reactions")]
        OperationNotAllowed => (Forbidden, "app_operation_not_allowed"),
        #[error("the scope of an app key is empty; name at least one feed")]
        EmptyScope => (InvalidInput, "empty_scope"),
        #[error("the scope has {feed_count} feeds; the limit is {limit}")]
        ScopeTooLarge { feed_count: usize, limit: usize } => (TooLarge, "scope_too_large"),
        #[error("the app waits in a relay network that this device is not in")]
        OtherNetwork => (Conflict, "app_in_other_network"),
        #[error("this request has been approved before; for other feeds, or after a revocation, the app must ask anew")]
        RequestUsed => (Conflict, "app_request_used"),
        #[error("an approval reaches the app through a relay, and this device is connected to none")]
        ApprovalNeedsRelay => (Unavailable, "approval_needs_relay"),
        #[error("the app has not answered; it can connect for an hour, whenever it and this device both run")]
        NoAnswer => (TimedOut, "app_did_not_answer"),
        #[error("nobody has approved the app's request yet, or the approving device does not run")]
        NotApproved => (TimedOut, "app_not_approved"),
        #[error("the app cannot reach a relay: {detail}")]
        RelaysUnreachable { detail: String } => (Unavailable, "app_relays_unreachable"),
        #[error("type must have 1 to {limit} ASCII letters, digits or any of . _ - / :")]
        InvalidDataType { limit: usize } => (InvalidInput, "invalid_data_type"),
        #[error("data has {byte_count} bytes as JSON; the limit is {limit}")]
        DataTooLarge { byte_count: usize, limit: usize } => (TooLarge, "data_too_large"),
        #[error("data nests arrays and objects more than {limit} times")]
        DataTooDeep { limit: usize } => (InvalidInput, "data_too_deep"),
    }
}
