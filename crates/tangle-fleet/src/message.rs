//! What relays tell each other about the fleet log.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tangle_core::PublicKey;

use crate::group::{MemberId, RaftMessage};
use crate::{Change, History, StoreId};

/// Names one Raft group with its views. A recovery starts another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogId {
    /// The number of recoveries before it.
    pub generation: u32,
    pub(crate) founding_time_ms: u64,
    pub(crate) founder: MemberId,
}

impl LogId {
    /// Of two logs of one generation, the later one is from relays that could not know of the first.
    pub(crate) fn replaces(&self, other: Option<&Self>) -> bool {
        let get_rank = |id: &Self| (id.generation, Reverse(id.founding_time_ms), id.founder);
        Some(get_rank(self)) > other.map(get_rank)
    }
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
}

/// The last view that a store may act in. The relay records it outside the store, before the store adopts the view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    pub(crate) store: StoreId,
    pub(crate) log: Option<LogId>,
    pub(crate) view: u64,
    /// Whether the store has adopted the view in memory alone, because it cannot write.
    pub(crate) is_volatile: bool,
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
    pub is_caught_up: bool,
    /// Whether the store of `position` votes.
    pub is_voting: bool,
    /// The last view of the relay's previous store, if the relay has lost that since it last started.
    pub lost_adoption: Option<Adoption>,
    /// The relay that it would let start the first log.
    pub nominee: Option<PublicKey>,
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
    History(LogHeader, History),
    /// A message of a later release, which the receiver skips.
    #[serde(other)]
    Unknown,
}

impl std::fmt::Debug for History {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "History(view {}, checkpoint {}, {} gaps)", self.view, self.checkpoint_view, self.gaps.len())
    }
}
