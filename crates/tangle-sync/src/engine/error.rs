//! The failures that end one channel and leave its connection open.

use tangle_core::DecodeError;
use tangle_store::StoreError;

use crate::limits::{FORMAT_RETRY_DELAY, STORE_RETRY_DELAY};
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
    /// The step is repeated once the store has room.
    #[error("the store's queue of uncommitted posts is full")]
    StoreBusy,
    #[error("the store could not read what it needs to take the posts: {0}")]
    NotStored(String),
    #[error("the log no longer has a queued entry")]
    LogChanged,
    #[error("a reference names no post or several, so the posts must be sent with whole IDs")]
    UnresolvedReference,
    /// Only a `Close` makes a gateway stop copying broadcasts to a channel.
    #[error("a member of a broadcast group may no longer read everything")]
    AccessLost,
    #[error(transparent)]
    Closed(CloseReason),
    #[error("the peer closed the channel: {0}")]
    ClosedByPeer(CloseReason),
    #[error("{0} posts lack ancestors and exceed the limit on held posts")]
    HeldLimit(u32),
    #[error("{0} bytes of posts already await decoding")]
    InboxLimit(usize),
    #[error(
        "this feed has post format 2, which the relay or device that accepted its channel does not read; that one needs an upgrade"
    )]
    UnsupportedFormat,
}

impl ChannelError {
    /// Tells whether the step is only to be repeated after `StoreEvent::Loaded`.
    pub fn is_loading(&self) -> bool {
        matches!(self, Self::Store(StoreError::Loading { .. }))
    }
}

impl From<ChannelError> for CloseReason {
    fn from(error: ChannelError) -> Self {
        let refuse = |code, retry_after| Self::Refused(Refusal::new(code, error.to_string(), retry_after));
        match error {
            ChannelError::Store(_) | ChannelError::NotStored(_) => {
                refuse(RefusalCode::StoreUnavailable, STORE_RETRY_DELAY)
            }
            ChannelError::UnsupportedFormat => refuse(RefusalCode::UnsupportedFormat, FORMAT_RETRY_DELAY),
            ChannelError::HeldLimit(_) => refuse(RefusalCode::HeldLimit, STORE_RETRY_DELAY),
            ChannelError::InboxLimit(_) | ChannelError::StoreBusy => refuse(RefusalCode::Overloaded, STORE_RETRY_DELAY),
            ChannelError::Reconcile(ReconcileError::Overloaded { retry_after }) => {
                refuse(RefusalCode::Overloaded, retry_after)
            }
            ChannelError::LogChanged | ChannelError::UnresolvedReference | ChannelError::AccessLost => Self::Resync,
            ChannelError::Closed(reason) | ChannelError::ClosedByPeer(reason) => reason,
            ChannelError::Reconcile(_) => Self::ProtocolViolation(Violation::InvalidReconciliation),
            ChannelError::MalformedMessage(_) => Self::ProtocolViolation(Violation::MalformedMessage),
            ChannelError::MalformedPosts(_) => Self::ProtocolViolation(Violation::MalformedPosts),
            ChannelError::Violation(violation) => Self::ProtocolViolation(violation),
        }
    }
}
