use tangle_core::PublicKey;

define_error! {
    /// A failure to add or use an application key.
    pub enum AppError {
        #[error("this device holds no app key {key}")]
        UnknownKey { key: PublicKey } => (NotFound, "unknown_app_key"),
        #[error("the scope of an app key is empty; name at least one feed")]
        EmptyScope => (InvalidInput, "empty_scope"),
        #[error("the scope has {feed_count} feeds; the limit is {limit}")]
        ScopeTooLarge { feed_count: usize, limit: usize } => (TooLarge, "scope_too_large"),
    }
}
