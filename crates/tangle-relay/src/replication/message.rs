//! What homes tell each other about the tangles that they hold.

use serde::{Deserialize, Serialize};
use tangle_core::{PostId, PublicKey, Signature, SignedRoster, TangleId};
use tangle_fleet::{Stamp, StoreId};
use tangle_sync::ChannelId;

use super::legacy::StoreClaim;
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
        claim: StoreClaim,
        /// Always 0. The release before the fleet log reads it as an empty list.
        removed_relay_count: u64,
    },
    /// Like the other `Retired` variants, it keeps the index of a message of that release, whose fields are skipped.
    RetiredClaim,
    Confirm(Vec<TangleId>),
    Progress(DiskProgress),
    /// The sender's store was rolled back, so the claim of its last `InventoryEnd` was wrong.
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
    /// From or to a relay without the fleet log.
    Votes {
        roster_version: u64,
        votes: Vec<Vote>,
    },
    RetiredAbsences,
    Retained(RetainedMessage),
    RetiredWitness,
    /// Identifies the sender's roster. It precedes each `InventoryRequest`.
    RosterSignature {
        version: u64,
        signature: Signature,
    },
    /// A roster that may have the version of the receiver's and other relays.
    ForkedRoster(SignedRoster),
    RetiredRun,
    /// Reserves the discriminant of a message that no relay sends without protocol feature 19.
    RetiredContentQuery,
    StampedVotes(Vec<(Vote, Stamp)>),
    /// The offers so far have all that `store` had for the receiver after it adopted `view`.
    ListingEnd {
        store: StoreId,
        view: u64,
        roster_version: u64,
    },
    /// Starts a connection, so that a relay with a new disk agrees on the substitutes.
    LongAbsences(Vec<PublicKey>),
    /// The sender has dropped these offers of a listing, since it no longer acts for their tangles.
    Discarded(Vec<TangleId>),
    /// Whether no device waits for a replica channel, which the sender has opened if `is_opener`.
    Pace {
        is_opener: bool,
        channel_number: u64,
        is_background: bool,
    },
    /// From a gateway to the leader: a device has had this roster for a while, and the sender has an older one.
    DeviceRoster(SignedRoster),
    /// The relays that a lost roster adds, and that the sender's log has not heard from.
    UnheardRelays(Vec<PublicKey>),
    /// Answers the `RequestVotes` for which the sender cannot read its log now. It needs `Features::RELIABLE_VOTES`.
    VotesRefused(Vec<(TangleId, Ballot)>),
    #[serde(other)]
    Unknown,
}

/// Asks for an offer of every tangle that the sender should hold under `roster_version`, and then `InventoryEnd`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct InventoryRequest {
    pub number: u64,
    pub roster_version: u64,
    /// The sender has had the inventory for this earlier roster, and needs only the tangles that it has gained.
    pub base_version: Option<u64>,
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
    /// Part of an inventory or a listing.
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
    /// The size of the copy. It is 0 in an [`OfferKind::Update`] to a home, and in all that 5e1c89f8 offers to a home.
    pub byte_count: u64,
    /// Only the release before the fleet log sets or reads it.
    pub is_current: bool,
}

/// Names the reads that a vote is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ballot {
    /// One read, by the ID that its gateway and its home both derive from the channel.
    Read(u64),
    /// The tangle's reads that the home had accepted when it had this many in all.
    UpTo(u64),
    /// No read. The stamp names the voter's complete view, if it `is_complete`. It needs `Features::COMPLETE_VIEWS`.
    CompleteView,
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
    /// It stands for the stamp in `Votes`.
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

impl ChannelOffset {
    /// `channel` is the receiver's ID of a channel to the sender.
    pub fn is_in_channel(&self, channel: ChannelId) -> bool {
        (!channel.is_opener, channel.number) == (self.is_opener, self.channel_number)
    }
}
