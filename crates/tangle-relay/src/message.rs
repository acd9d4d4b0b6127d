//! Messages between relays, and between an operator and a relay. They travel as [`Frame::Relay`](tangle_sync::Frame).

#[cfg(test)]
mod samples;
#[cfg(test)]
mod tests;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, PostId, PublicKey, Receipt, SignedRoster, TangleId};
use tangle_fleet::{FleetMessage, FleetStatus, Stamp};
use tangle_sync::limits::MAX_SEND_DEFERRAL;
use tangle_sync::{
    AnswerLeaseId, ConnectionId, DeferringIo, Features, MailboxId, MailboxRemoval, Reader, Refusal,
    send_batched_relay_message, send_relay_message,
};

use crate::io::RelayIo;
use crate::limits::{MAX_AUTHENTICATION_DEFERRAL, OFFER_DEFERRAL};
use crate::node::DialMessage;
use crate::policy::PolicyMessage;
use crate::replication::RepairMessage;
use crate::revoked_keys::FilterMessage;
use crate::slowness::SlowResource;
use crate::status::{HostStatus, RelayStatus, StatusDetails};

/// A gateway's name for one device connection.
pub(crate) type SessionId = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RelayMessage {
    /// The first message of a peer connection, in both directions. `incarnation` changes when the sender restarts.
    PeerHello {
        features: Features,
        incarnation: u64,
        roster_version: u64,
        health: Health,
    },
    Health(Health),
    /// The receiver answers with its roster if that is newer, and with its own version if that is older.
    RosterVersion(u64),
    Roster(SignedRoster),
    /// From the operator.
    StatusRequest,
    Status(Box<RelayStatus>),
    Request {
        session: SessionId,
        request: SessionRequest,
    },
    Response {
        session: SessionId,
        response: SessionResponse,
    },
    Repair(RepairMessage),
    /// From the operator: the network is new, so the relays that are unreachable have no posts.
    Bootstrap,
    Mailbox(MailboxRepair),
    /// The sender shuts down with its store intact.
    Stopping,
    Probe,
    ProbeAnswer {
        /// The median of the sender's round trips to the other relays.
        typical_round_trip: Option<Duration>,
    },
    /// Keeps the index of a command of release 90e0eba8, whose fields are skipped.
    RetiredReservation,
    /// The sender's uncorrected wall clock.
    Clock {
        unix_ms: u64,
    },
    /// Asks which process listens at a relay's address. Unlike `PeerHello`, it replaces no peer connection.
    IncarnationRequest,
    Incarnation(u64),
    RevokedKeys(FilterMessage),
    /// Precedes `Status`, whose encoding cannot grow within protocol 3.
    StatusDetails(StatusDetails),
    Fleet(FleetMessage),
    /// Precedes `Status` too.
    FleetStatus(FleetStatus),
    /// From the operator: the unreachable relays do not continue the fleet log, so the others may replace it.
    RecoverLog,
    /// From the operator to the leader of the fleet log, which logs it if it is the successor of the logged roster.
    ProposeRoster(SignedRoster),
    /// Precedes `Status` too.
    HostStatus(HostStatus),
    Dial(DialMessage),
    Policy(PolicyMessage),
    /// Precedes `ProbeAnswer` if the sender has a busy event loop, many new sessions or late round trips.
    Busy,
    /// From a gateway: whether a follower of `tangle` needs its broadcasts at once.
    BroadcastUrgency {
        tangle: TangleId,
        is_urgent: bool,
    },
    /// Precedes `Roster` to a relay that may have another log. It can precede the receiver's `PeerHello`, so it has no feature
    /// bit: earlier releases skip it.
    RosterWithViews(SignedRoster, FleetMessage),
    Impairment(Impairment),
    /// A message of a later release, which the receiver skips.
    #[serde(other)]
    Unknown,
}

impl RelayMessage {
    /// Sends the message at once, within the budget of writes for reads, or with another write if nobody waits for it.
    pub fn send_on(&self, io: &mut dyn RelayIo, connection: ConnectionId) {
        use RepairMessage::{Confirm, ForwardVotes, RequestVotes, StampedVotes, Votes};
        use SessionRequest::{Authenticate, End, MailboxUnwatch, MailboxWatch};
        match self {
            Self::Request { request: End | MailboxUnwatch(_), .. } | Self::BroadcastUrgency { .. } => {
                send_relay_message(&mut DeferringIo(io, MAX_SEND_DEFERRAL), connection, self)
            }
            Self::Repair(Confirm(_)) => send_relay_message(&mut DeferringIo(io, OFFER_DEFERRAL), connection, self),
            Self::Repair(ForwardVotes(_) | RequestVotes(_) | Votes { .. } | StampedVotes(_))
            | Self::Request { request: MailboxWatch(_), .. } => send_batched_relay_message(io, connection, self),
            Self::Request { request: Authenticate { .. }, .. }
            | Self::Response { response: SessionResponse::Authenticated(Some(Reader::Key(_))), .. } => {
                send_relay_message(&mut DeferringIo(io, MAX_AUTHENTICATION_DEFERRAL), connection, self);
                io.request_write_turn(connection);
            }
            _ => send_relay_message(io, connection, self),
        }
    }
}

/// What a relay tells the others about its fitness as a home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Health {
    /// False while commits fail or hang. The others then route around the relay as if it were unreachable.
    pub is_writable: bool,
    /// Whether the relay has finished the repair that follows a start, a pause or an isolation.
    pub is_caught_up: bool,
    /// The newest roster under which the relay has fetched its whole share.
    pub fetched_roster_version: u64,
    /// Whether a damaged record has cost posts that are not fetched again yet.
    pub has_damage: bool,
    pub slow_resource: Option<SlowResource>,
}

impl Health {
    /// A gateway needs no disk.
    pub fn is_slow_gateway(&self) -> bool {
        self.slow_resource.is_some_and(|resource| resource != SlowResource::Disk)
    }
}

/// Why a running relay should serve no tangle. It applies until the next one, or the end of the connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Impairment {
    /// Whether it stays short of CPU, and gives up its devices and channels.
    pub is_starved: bool,
    /// Whether it is starved, and has the only reachable copy of a tangle. The fleet log then does not exclude it for that.
    pub has_last_copy: bool,
    /// Whether it is excluded, and lacks a connection to a relay that the log goes on including.
    pub has_cut_link: bool,
}

/// From a gateway to a home, on behalf of a device.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SessionRequest {
    /// The home answers `Authenticated`, and repeats that whenever the answer changes.
    Authenticate {
        identity: IdentityId,
        key: PublicKey,
        key_proof: Bytes,
    },
    Receipts(Vec<(TangleId, PostId)>),
    /// The posts of a receipt that the device presented and the gateway verified.
    AdmitPosts {
        key: PublicKey,
        posts: Vec<PostId>,
    },
    MailboxPut {
        mailbox: MailboxId,
        message: Bytes,
        /// The sender's, as limits see it.
        address: std::net::IpAddr,
    },
    MailboxWatch(MailboxId),
    MailboxUnwatch(MailboxId),
    MailboxRemove(MailboxRemoval),
    /// The device has disconnected.
    End,
    /// To every relay. The answer repeats `relay_count`, the number of those asked.
    AuthorFeeds {
        identity: IdentityId,
        relay_count: u32,
    },
    Grants {
        feed: TangleId,
        identity: IdentityId,
    },
    /// From another home, outside any session: it has sent the push notifications of this mailbox.
    PushSent(MailboxId),
    AnswerLease(LeaseRequest),
    /// Replaces `Receipts` with [`Features::RECEIPT_WATCHES`]. The home answers or refuses each post. It keeps the watch
    /// until it has signed as a complete acting store in `min_view` or later.
    WatchReceipts {
        posts: Vec<(TangleId, PostId)>,
        min_view: u64,
    },
    UnwatchReceipts(Vec<(TangleId, PostId)>),
    /// A message of a later release, which the receiver skips.
    #[serde(other)]
    Unknown,
}

/// A device's `AnswerLeaseRequest`, with the identity and the key that its gateway has authenticated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LeaseRequest {
    pub id: AnswerLeaseId,
    pub answer_count: u8,
    pub identity: IdentityId,
    pub key: PublicKey,
}

/// From a home to a gateway, about a device.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SessionResponse {
    /// `None` if the identity log does not add the key.
    Authenticated(Option<Reader>),
    AuthenticationFailed(Refusal),
    Receipt(Receipt),
    MailboxMessage {
        mailbox: MailboxId,
        message: Bytes,
    },
    Refused(Refusal),
    AuthorFeeds {
        feeds: Vec<TangleId>,
        relay_count: u32,
    },
    /// Replaces `Receipt` between relays with the fleet log. `tangles` are those of its posts, which all have `stamp`.
    StampedReceipt {
        receipt: Receipt,
        tangles: Vec<TangleId>,
        stamp: Stamp,
    },
    Grants {
        feed: TangleId,
        grants: Vec<PostId>,
    },
    AnswerLease(AnswerLeaseId),
    /// Like `StampedReceipt`, but the home keeps the watches, and signs again when the stamp or the coverage improves.
    ProvisionalReceipt {
        receipt: Receipt,
        tangles: Vec<TangleId>,
        stamp: Stamp,
    },
    /// The home has no room for these watches.
    ReceiptsRefused(Vec<PostId>),
    /// A message of a later release, which the receiver skips.
    #[serde(other)]
    Unknown,
}

/// Between homes: which mailbox messages each holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MailboxRepair {
    Offer(Vec<MessageName>),
    /// The offered messages that the sender lacks. Each is answered by a `Copy`.
    Request(Vec<MessageName>),
    Copy {
        mailbox: MailboxId,
        message: Bytes,
        retention: Duration,
    },
    /// Follows offers and copies. The receiver answers `Confirm` once all that it has stored so far is durable.
    RequestConfirmation,
    Confirm,
    /// The receiver has confirmed all that the sender had for it when the connection began.
    Complete,
    /// A message of a later release, which the receiver skips.
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct MessageName {
    pub mailbox: MailboxId,
    /// The BLAKE3 hash of the message.
    pub hash: [u8; 32],
}
