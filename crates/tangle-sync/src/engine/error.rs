//! The failures that end one channel and leave its connection open.

use tangle_store::StoreError;

use crate::limits::STORE_RETRY_DELAY;
use crate::message::{CloseReason, Refusal};
use crate::reconcile::ReconcileError;

#[derive(Debug, thiserror::Error)]
pub(super) enum ChannelError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Reconcile(#[from] ReconcileError),
    #[error("{0}")]
    Protocol(String),
    #[error("the log no longer has a queued entry")]
    LogChanged,
    #[error("{0} posts lack ancestors and exceed the limit on held posts")]
    HeldLimit(u32),
    #[error("{0} bytes of posts already await decoding")]
    InboxLimit(usize),
}

impl From<ChannelError> for CloseReason {
    fn from(error: ChannelError) -> Self {
        let reason = error.to_string();
        match error {
            ChannelError::Store(_) | ChannelError::HeldLimit(_) | ChannelError::InboxLimit(_) => {
                Self::Refused(Refusal { reason, retry_after: STORE_RETRY_DELAY })
            }
            ChannelError::Reconcile(ReconcileError::Overloaded { retry_after }) => {
                Self::Refused(Refusal { reason, retry_after })
            }
            ChannelError::LogChanged => Self::Resync,
            ChannelError::Reconcile(_) | ChannelError::Protocol(_) => Self::ProtocolViolation(reason),
        }
    }
}

impl ChannelError {
    pub fn from_violation(cause: impl ToString) -> Self {
        Self::Protocol(cause.to_string())
    }
}
