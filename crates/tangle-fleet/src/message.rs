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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    Learner,
    Voter {
        /// False if most of the voters that it knows of have lost their stores or have left the roster.
        is_quorum_possible: bool,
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
}

/// What a relay tells the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The store, and the first view of the membership under which it has copied all included stores.
    pub synced: Option<(StoreId, u64)>,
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
