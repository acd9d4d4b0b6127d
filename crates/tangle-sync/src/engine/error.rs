//! The failures that end one channel and leave its connection open.

use tangle_core::DecodeError;
use tangle_store::StoreError;

use crate::limits::STORE_RETRY_DELAY;
use crate::message::{CloseReason, FrameError, Refusal, RefusalCode, Violation};
use crate::reconcile::ReconcileError;

#[derive(Debug, thiserror::Error)]
pub(super) enum ChannelError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Reconcile(#[from] ReconcileError),
    #[error(transparent)]
    MalformedMessage(#[from] FrameError),
    #[error(transparent)]
    MalformedPosts(#[from] DecodeError),
    #[error(transparent)]
    Violation(#[from] Violation),
    #[error("the log no longer has a queued entry")]
    LogChanged,
    #[error("{0} posts lack ancestors and exceed the limit on held posts")]
    HeldLimit(u32),
    #[error("{0} bytes of posts already await decoding")]
    InboxLimit(usize),
}

impl From<ChannelError> for CloseReason {
    fn from(error: ChannelError) -> Self {
        let refuse = |code, retry_after| Self::Refused(Refusal::new(code, error.to_string(), retry_after));
        match error {
            ChannelError::Store(_) => refuse(RefusalCode::StoreUnavailable, STORE_RETRY_DELAY),
            ChannelError::HeldLimit(_) => refuse(RefusalCode::HeldLimit, STORE_RETRY_DELAY),
            ChannelError::InboxLimit(_) => refuse(RefusalCode::Overloaded, STORE_RETRY_DELAY),
            ChannelError::Reconcile(ReconcileError::Overloaded { retry_after }) => {
                refuse(RefusalCode::Overloaded, retry_after)
            }
            ChannelError::LogChanged => Self::Resync,
            ChannelError::Reconcile(_) => Self::ProtocolViolation(Violation::InvalidReconciliation),
            ChannelError::MalformedMessage(_) => Self::ProtocolViolation(Violation::MalformedMessage),
            ChannelError::MalformedPosts(_) => Self::ProtocolViolation(Violation::MalformedPosts),
            ChannelError::Violation(violation) => Self::ProtocolViolation(violation),
        }
    }
}
