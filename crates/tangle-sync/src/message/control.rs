//! Messages about a whole connection.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{
    IdentityId, KeyProof, KeyProofError, PostId, ProvisionalCertificate, PublicKey, Receipt, SignedRoster, TangleId,
};

use super::{Features, MailboxId, MailboxRemoval, Refusal};
use crate::ClockBounds;
use crate::node::Salt;

/// A message about a whole connection between a device and its gateway, or between two devices.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlMessage {
    /// A device's first message. Channels may follow it at once.
    Hello(Hello),
    /// A gateway's answer to `Hello`, sent again if the status changes.
    Welcome {
        status: KeyStatus,
        features: Features,
    },
    Roster(SignedRoster),
    /// Asks each home for a receipt as soon as it has these posts on disk. A home forgets the request after some
    /// seconds, so the device repeats it until it has two receipts.
    ReceiptRequest(Vec<(TangleId, PostId)>),
    /// From a relay: its receipt. From a device: evidence that admits the posts that it uploads next.
    Receipt(Receipt),
    MailboxPut {
        mailbox: MailboxId,
        message: Bytes,
    },
    /// Asks for the mailbox's present and future messages. One message may arrive several times.
    MailboxWatch {
        mailbox: MailboxId,
    },
    MailboxMessage {
        mailbox: MailboxId,
        message: Bytes,
    },
    /// The sender declines a request or the connection.
    Refused(Refusal),
    /// A message between two devices, which the device crate defines.
    Peer(Bytes),
    /// From a gateway that knows the relays' time: before `Welcome`, and whenever that time changes.
    Clock(ClockBounds),
    MailboxUnwatch {
        mailbox: MailboxId,
    },
    MailboxRemove(MailboxRemoval),
    /// Asks the gateway for `Homes`.
    HomesRequest(Vec<TangleId>),
    /// For each tangle, the relays that the gateway now passes a `ReceiptRequest` to.
    Homes(Vec<(TangleId, Vec<PublicKey>)>),
    /// The gateway has lost a relay that it had asked for this device's receipts. That relay may return without the posts.
    ReceiptsOutdated,
    /// Whether the device is in the background. Both ends then send rare heartbeats, and the gateway batches live posts.
    Background(bool),
    /// Before `Welcome`, from a gateway that no roster lists yet.
    ProvisionalCertificate(ProvisionalCertificate),
    /// From a gateway: whether it withholds new members-only posts, because it has started and has not yet had the
    /// revocations of another relay.
    AwaitingRevocations(bool),
    /// Asks all relays for `AuthorFeeds`.
    AuthorFeedsRequest,
    /// One of `relay_count` answers: the feeds of one relay in which the device's identity has posted.
    AuthorFeeds {
        feeds: Vec<TangleId>,
        relay_count: u32,
    },
    /// Asks the homes of a feed for `Grants`.
    GrantsRequest(TangleId),
    /// One home's answer: the latest live grants to the device's identity. A home that has none sends nothing.
    Grants {
        feed: TangleId,
        grants: Vec<PostId>,
    },
    /// From a gateway whose roster has the version of the `Hello`: the start of its signature, by which the device
    /// notices another roster of that version.
    RosterSignature([u8; 8]),
    /// From a gateway that holds receipts, because their save would count only with these relays, which it cannot reach.
    /// The device moves to one of them, or answers `RelaysUnreachable`.
    ProbeRelays(Vec<PublicKey>),
    RelaysUnreachable,
    /// Before `Welcome`, from a gateway that is setting up other sessions. The device waits for its longest timeout.
    Queued,
    /// From a device that has awaited a feed or a receipt for its timeout, before it changes its gateway.
    Stalled,
    /// The answer: whether the device should stay, because no other gateway would do better.
    ShouldStay(bool),
    /// Asks the homes of the feed for `AnswerLease`. `answer_count` is the number of answers that the request asks for.
    AnswerLeaseRequest {
        id: AnswerLeaseId,
        answer_count: u8,
    },
    /// From one home: the device may sign that answer. A home that has given the lease to another device sends nothing.
    AnswerLease(AnswerLeaseId),
    /// Reported as [`Frame::Unknown`](super::Frame::Unknown).
    #[serde(other)]
    Unknown,
}

/// Names the answer to `request`, a post of `feed` that asks for the secret of `epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AnswerLeaseId {
    pub feed: TangleId,
    pub request: PostId,
    pub epoch: PostId,
}

/// A device's first message. It depends on nothing from the handshake, and its receiver stores nothing of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub features: Features,
    /// The sender's identity; `None` while it has none, which permits mailbox messages only.
    pub identity: Option<IdentityId>,
    /// The encoded [`KeyProof`] of the connection's key. If it is empty, the receiver's identity log must have that key.
    pub key_proof: Bytes,
    /// The version of the sender's roster, or 0. A relay with a newer one sends it.
    pub roster_version: u64,
    /// Random for each connection. It keys the short hashes of the channels through a gateway.
    pub salt: Salt,
}

/// Why the identity in a [`Hello`] is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HelloError {
    #[error(transparent)]
    InvalidProof(#[from] KeyProofError),
    #[error("the key proof is not for the named identity and the connection's key {0}")]
    ForeignProof(PublicKey),
}

impl Hello {
    pub fn new(identity: Option<IdentityId>, key_proof: Option<&KeyProof>, roster_version: u64, salt: Salt) -> Self {
        let key_proof = key_proof.map(KeyProof::encode).unwrap_or_default();
        Self {
            features: Features::SUPPORTED.union(Features::ROSTER_FORMAT_2),
            identity,
            key_proof,
            roster_version,
            salt,
        }
    }
}

/// Decodes the `key_proof` of a [`Hello`], and checks that it is for `identity` and `key`.
pub fn decode_key_proof(
    key_proof: &[u8],
    identity: &IdentityId,
    key: &PublicKey,
) -> Result<Option<KeyProof>, HelloError> {
    if key_proof.is_empty() {
        return Ok(None);
    }
    let proof = KeyProof::decode(Bytes::copy_from_slice(key_proof))?;
    if proof.identity() != *identity || proof.get_claimed_principal().key != *key {
        return Err(HelloError::ForeignProof(*key));
    }
    Ok(Some(proof))
}

/// What a server knows of the key that a connection was made with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyStatus {
    Live,
    /// The key may read its identity log, and may upload within the grace period.
    Revoked,
    /// Neither the identity log nor the key proof adds the key, or `Hello` named no identity.
    Unknown,
}
