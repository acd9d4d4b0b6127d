//! What homes tell each other about the tangles that they hold.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tangle_core::{PostId, PublicKey, RelayInfo, Signature, SignedRoster, TangleId};

use super::coverage::EncodedCoverage;
use super::retained::RetainedMessage;
use crate::mesh::CopyReason;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RepairMessage {
    InventoryRequest {
        request: InventoryRequest,
        /// The receiver's last `Progress`, as the sender remembers it.
        remembered: Option<DiskProgress>,
    },
    /// The receiver fetches what it lacks, and then answers `Confirm`.
    Offers(Vec<Offer>),
    InventoryEnd {
        number: u64,
        /// The roster to which `claim` refers.
        roster_version: u64,
        claim: StoreClaim<EncodedCoverage>,
        /// The relays that left the roster without a handoff, as far as that still matters to the sender.
        removed_relays: Vec<RelayInfo>,
    },
    /// Replaces the claim of the last `InventoryEnd`. It is sent only while relays are absent, when claims decide.
    Claim {
        roster_version: u64,
        claim: StoreClaim<EncodedCoverage>,
    },
    Confirm(Vec<TangleId>),
    Progress(DiskProgress),
    /// The sender's store was rolled back, so its earlier claims on this connection were wrong.
    RolledBack,
    /// The sender's next `Open` hands this tangle off, and needs no posts in return.
    Handoff(TangleId),
    /// Declines a `Handoff`: in the sender's view, the receiver is a target.
    Retain(TangleId),
    /// The receiver is no longer a target of these tangles in the sender's view.
    Release(Vec<TangleId>),
    /// From a gateway. The receiver sends each vote to the relay with the paired key.
    ForwardVotes(Vec<(PublicKey, TangleId, Ballot)>),
    RequestVotes(Vec<(TangleId, Ballot)>),
    Votes {
        roster_version: u64,
        votes: Vec<Vote>,
    },
    /// The changes of the absences that the sender sees. `None` means that the relay is available again.
    Absences(BTreeMap<PublicKey, Option<AbsenceReport>>),
    Retained(RetainedMessage),
    /// Replaces the last one on this connection.
    Witness(WitnessReport),
    /// Identifies the sender's roster. It precedes each `InventoryRequest`.
    RosterSignature {
        version: u64,
        signature: Signature,
    },
    /// A roster that may have the version of the receiver's and other relays.
    ForkedRoster(SignedRoster),
    /// Precedes the first `InventoryRequest` of a connection, and follows the end of each absence.
    Run(RunReport),
    /// Reserves the discriminant of a message that no relay sends without protocol feature 19.
    RetiredContentQuery,
    #[serde(other)]
    Unknown,
}

/// A point in a run of a relay, as its run file records it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RunPosition {
    pub id: String,
    /// How often the run had connected to a relay that it had reported as absent.
    pub return_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RunReport {
    pub run: RunPosition,
    /// What the run file last recorded of the store that the sender's present one has replaced. Without a run file,
    /// it has an ID that no run has had.
    pub lost_store: Option<RunPosition>,
}

/// Asks for an offer of every tangle that the sender should hold under `roster_version`, and then `InventoryEnd`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct InventoryRequest {
    pub number: u64,
    pub roster_version: u64,
    /// The sender has had the inventory for this earlier roster, and needs only the tangles that it has gained.
    pub base_version: Option<u64>,
}

/// What a relay says of its store at the end of an inventory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoreClaim<C> {
    /// The tangles of which the store has every post that this relay has ever saved.
    pub complete: C,
    /// The tangles of which it also has what the other homes had saved when its epoch began.
    pub current: C,
    /// Whether the relay was in the first roster, so that it has displaced no other relay as a home.
    pub is_founder: bool,
    /// Whether the store has ever counted as replaced.
    pub was_replaced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AbsenceReport {
    pub is_long: bool,
    /// The absent relay's last `Progress`, as the sender remembers it.
    pub progress: Option<DiskProgress>,
}

/// What the sender has seen without interruption, and the receiver may have missed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WitnessReport {
    /// Whether the sender has run since the receiver was added, so that it would remember an earlier store of it.
    pub has_seen_addition: bool,
    /// By absent relay, the relays that have not reached it since they reported its absence.
    pub separated_partners: BTreeMap<PublicKey, BTreeSet<PublicKey>>,
}

/// A point in the life of a relay's store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct DiskProgress {
    /// Names one start of the process. It exceeds all earlier ones that the relay knows of, by a random step.
    pub run_id: u64,
    /// The number of posts that the store has ever committed.
    pub sequence: u64,
}

/// How soon the receiver of an offer fetches, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum OfferKind {
    /// The receiver does not call the tangle current meanwhile.
    Inventory,
    Update,
    /// The receiver is a substitute, and paces its first copy.
    Copy(CopyReason),
}

/// A tangle's checkpoint at the sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub tangle: TangleId,
    pub kind: OfferKind,
    pub count: u32,
    pub digest: [u8; 32],
    /// All heads of the set, or none. With them, a receiver that has more in another order needs no channel.
    pub heads: Box<[PostId]>,
    /// The size of the copy, for [`OfferKind::Copy`].
    pub byte_count: u64,
    pub is_current: bool,
}

/// Names the reads that a vote is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ballot {
    /// One read, by the ID that its gateway and its home both derive from the channel.
    Read(u64),
    /// The tangle's reads that the home had accepted when it had this many in all.
    UpTo(u64),
}

/// A home's committed log of a tangle, at a time after a read began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub tangle: TangleId,
    pub ballot: Ballot,
    pub count: u32,
    pub digest: [u8; 32],
    /// Where the replica channel to the receiver had carried that log, if it had.
    pub offset: Option<ChannelOffset>,
    pub currentness: Currentness,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Currentness {
    /// The copy may lack posts that its relay has saved.
    Unknown,
    /// The copy was current under another roster.
    OtherRoster,
    Current,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ChannelOffset {
    /// Whether the sender opened the channel.
    pub is_opener: bool,
    pub channel_number: u64,
    pub sent_bytes: u64,
}
