//! Why a peer declines a request, or ends a channel of a peer that broke the protocol.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A refusal is not a verdict: the sender keeps its posts and may try again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}; retry in {retry_after:?}")]
pub struct Refusal {
    /// What programs act on.
    pub code: RefusalCode,
    /// English text with the limit and the values, which also explains a code that the receiver does not know.
    pub reason: String,
    pub retry_after: Duration,
}

impl Refusal {
    pub fn new(code: RefusalCode, reason: impl Into<String>, retry_after: Duration) -> Self {
        Self { code, reason: reason.into(), retry_after }
    }
}

/// The cause of a [`Refusal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalCode {
    /// A queue or a work budget is full.
    Overloaded,
    /// The store cannot read or write.
    StoreUnavailable,
    HomeUnavailable,
    RelayLeaving,
    /// The network is closed, and does not list the identity.
    IdentityNotAllowed,
    /// `Hello` has an invalid key proof, or names a tangle that is no identity log.
    InvalidIdentity,
    UnknownKey,
    RevokedKey,
    InvalidTicket,
    ConnectionLimit,
    SubscriptionLimit,
    SizeLimit,
    /// Too many posts lack their ancestors.
    HeldLimit,
    MailboxLimit,
    UploadRate,
    IdentityStorage,
    AddressStorage,
    GracePeriodEnded,
    ProtocolViolation,
    /// A daily quota for posts by readers, identity posts or the ancestors of revocations is used up.
    DailyQuota,
    /// The gateway goes on serving, but the device should move to another relay.
    SlowRelay,
    /// The upload would start a grace period. The device syncs, and then opens a channel that names its final heads.
    FinalHeadsRequired,
    /// The feed has a post format that one end of the channel does not read.
    UnsupportedFormat,
    /// A code of a later release.
    #[serde(other)]
    Other,
}

/// What no honest peer does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Violation {
    #[error("a message is malformed")]
    MalformedMessage,
    #[error("a message is not valid from this peer at this point")]
    UnexpectedMessage,
    #[error("a chunk is empty or starts beyond the flow control limit")]
    WindowExceeded,
    #[error("a chunk is not a post stream")]
    MalformedPosts,
    #[error("a post has a bad signature")]
    BadSignature,
    #[error("a reconciliation message is malformed or exceeds a limit")]
    InvalidReconciliation,
    #[error("the requests for bodies or parts exceed their limits")]
    TooManyRequests,
    #[error("a rule that this release does not know was broken")]
    #[serde(other)]
    Other,
}
