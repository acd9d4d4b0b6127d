define_error! {
    /// An unusable identity ID or contact ticket.
    pub enum ContactError {
        #[error("expected an identity ID or a ticket that starts with `contact-`: {detail}")]
        InvalidText { detail: String } => (InvalidInput, "invalid_contact"),
        #[error("the identity log {detail}")]
        InvalidLog { detail: String } => (InvalidInput, "invalid_contact_log"),
        #[error("the identity log has {post_count} posts; the limit is {limit}")]
        LogTooLong { post_count: usize, limit: usize } => (TooLarge, "contact_too_large"),
    }
}
