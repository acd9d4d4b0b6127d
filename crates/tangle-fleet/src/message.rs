//! What relays tell each other about the fleet log.

use serde::{Deserialize, Serialize};
use tangle_core::PublicKey;

use crate::group::{MemberId, RaftMessage};
use crate::unobserved::UnobservedStores;
use crate::{Change, History, StoreId};

/// Names one Raft group with its views. A recovery starts another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogId {
    /// The number of recoveries before it.
    pub generation: u32,
    pub(crate) nonce: u64,
    pub(crate) founder: MemberId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogHeader {
    pub id: LogId,
    pub initial_voters: Vec<MemberId>,
    /// The logs that this one continues, each with the last view that it has in common with them.
    pub ancestors: Vec<(LogId, u64)>,
}

/// The part of a relay's state that is durable before others hear of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub log: Option<LogId>,
    /// The view that the store has adopted.
    pub view: u64,
    pub store: StoreId,
    pub(crate) member: MemberId,
    /// Of the history in `view`. It differs only after a dishonest relay's message or an undetected rollback of a voter.
    pub(crate) digest: u64,
    /// The number of relays that the history in `view` has heard from.
    pub(crate) known_store_count: usize,
}

impl Position {
    pub(crate) fn get_log_rank(&self) -> Option<LogRank> {
        Some(LogRank::new(self.log?, self.known_store_count))
    }
}

/// Of two logs that meet, the one with the higher rank replaces the other.
///
/// Two logs have one generation if relays that had lost their disks have started the second, or after a recovery on both
/// sides of a partition. The first has heard from those relays too, and the second has not heard from the others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogRank {
    generation: u32,
    known_store_count: usize,
    tie_breaker: (u64, MemberId),
}

impl LogRank {
    pub fn new(id: LogId, known_store_count: usize) -> Self {
        Self { generation: id.generation, known_store_count, tie_breaker: (id.nonce, id.founder) }
    }
}

/// What a relay without a log knows of its own past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// It has its run file or a store from an earlier run, and with that the newest roster that it has had.
    #[default]
    EarlierRun,
    /// Its store has started with the first-start token of a new network.
    FirstStart,
    /// It has started with neither. The roster of its configuration may be outdated.
    NewMachine,
}

/// The last view that a store may act in. The relay records it outside the store, before the store adopts the view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    pub(crate) store: StoreId,
    pub(crate) log: Option<LogId>,
    pub(crate) view: u64,
    pub(crate) state: AdoptionState,
}

impl Adoption {
    pub fn has_log(&self) -> bool {
        self.log.is_some()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum AdoptionState {
    Durable,
    /// The store has adopted the view in memory alone, because it cannot write.
    Volatile,
    /// It is durable, and the store is included, and reaches the leader and no store that is not included.
    Observed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    Learner,
    Voter {
        /// Whether it reaches no quorum, and a voter that it knows of has lost its store or has left the roster.
        has_lost_quorum: bool,
    },
    Leader {
        voters: Vec<MemberId>,
    },
}

/// What a relay tells all others, on connecting and after each change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub position: Position,
    pub role: Role,
    pub is_writable: bool,
    /// Whether it has caught up, and runs steadily.
    pub is_caught_up: bool,
    /// Whether the store of `position` votes.
    pub is_voting: bool,
    /// The last view of the relay's previous store, if the relay has lost that since it last started.
    pub lost_adoption: Option<Adoption>,
    /// The relay that it would let start the first log.
    pub nominee: Option<PublicKey>,
    pub origin: Origin,
    /// Whether its run file was missing or is unwritable, and it has not been included since.
    pub has_unrecorded_run: bool,
}

impl Announcement {
    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader { .. })
    }

    pub fn differs_only_in_view(&self, other: &Self) -> bool {
        let Position { view, digest, known_store_count, .. } = other.position;
        *other == Self { position: Position { view, digest, known_store_count, ..self.position }, ..self.clone() }
    }
}

/// What a relay tells the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The store, and the first view of the membership under which it has copied all included stores.
    pub synced: Option<(StoreId, u64)>,
    /// The excluded stores for which a gap waits, and that it has copied under that membership too.
    pub excluded_sources: Vec<StoreId>,
    /// Ascending.
    pub unavailable_relays: Vec<PublicKey>,
    /// The stores that have closed their connections, and whose machines have refused every connection since.
    pub stopped_stores: Vec<StoreId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FleetMessage(pub(crate) Message);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Announcement(Announcement),
    Report(Report),
    Raft(RaftMessage),
    /// Asks for what follows the sender's log and last view.
    ViewRequest(Option<LogId>, u64),
    Changes {
        log: LogId,
        first_view: u64,
        changes: Vec<Change>,
    },
    History(LogHeader, History, UnobservedStores),
    /// A message of a later release, which the receiver skips.
    #[serde(other)]
    Unknown,
}

impl std::fmt::Debug for History {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "History(view {}, checkpoint {}, {} gaps)", self.view, self.checkpoint_view, self.gaps.len())
    }
}
