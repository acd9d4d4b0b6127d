//! The errors of a device. Each message names the cause and the next step.

use std::path::PathBuf;
use std::time::Duration;

/// The result of a device operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a device operation failed. A failed operation has signed and stored nothing, unless its message says so.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The key or the identity lacks the right that the message names.
    #[error("{0}")]
    Forbidden(String),
    #[error("{0}")]
    NotFound(String),
    /// An argument, ticket, phrase or file is malformed.
    #[error("{0}")]
    InvalidInput(String),
    /// The request contradicts the present state, as a reused idempotency key or a used invite does.
    #[error("{0}")]
    Conflict(String),
    #[error("{0}")]
    TooLarge(String),
    #[error("{reason}; retry in {} s", retry_after.as_secs().max(1))]
    RateLimited { reason: String, retry_after: Duration },
    /// A peer or relay that the operation needs cannot be reached or declined.
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    TimedOut(String),
    #[error("{} has no identity; create one with `tangle init --name NAME`", .0.display())]
    NotInitialized(PathBuf),
    #[error("{} already has an identity; choose another data directory", .0.display())]
    AlreadyInitialized(PathBuf),
    #[error("another process is using the data directory {}; stop it or choose another data directory", .0.display())]
    DataDirectoryLocked(PathBuf),
    /// Reading or writing the data directory failed.
    #[error("{0}")]
    Storage(String),
    #[error("the device has been shut down")]
    ShutDown,
}

impl From<tangle_store::StoreError> for Error {
    fn from(error: tangle_store::StoreError) -> Self {
        Self::Storage(error.to_string())
    }
}
