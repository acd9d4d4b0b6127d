//! The fleet log's part of a relay's status.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::PublicKey;

use super::FleetLog;
use crate::message::Role;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetStatus {
    /// The number of recoveries of the log; `None` before the log has started.
    pub generation: Option<u32>,
    pub view: u64,
    /// The version of the roster in that view.
    pub roster_version: u64,
    /// `None` if this relay reaches no leader.
    pub leader: Option<PublicKey>,
    /// As the leader names them.
    pub voters: Vec<PublicKey>,
    /// Whether the view includes this relay's store.
    pub is_included: bool,
    /// The relays that stay excluded for a while, by the exclusions that this one has seen since its start.
    pub damped_relays: Vec<PublicKey>,
    /// Whether the present membership has its checkpoint.
    pub has_checkpoint: bool,
    /// The periods of which some feeds wait for one of two relays that were lost together.
    pub gap_count: u64,
}

impl FleetLog {
    /// Tells whether a destroyed voter and the unreachable ones may have committed views that this relay lacks.
    pub fn has_lost_quorum(&self) -> bool {
        self.announcement.as_ref().is_some_and(|found| found.role == Role::Voter { has_lost_quorum: true })
    }

    pub fn has_leader(&self) -> bool {
        self.find_leader().is_some()
    }

    pub fn get_status(&self, now: Duration) -> FleetStatus {
        let (leader, membership) = (self.find_leader(), self.history.get_membership());
        let voters = leader.iter().flat_map(|(_, voters)| *voters).filter(|&&voter| !self.is_voter_destroyed(voter));
        FleetStatus {
            generation: self.get_log_id().map(|id| id.generation),
            view: self.history.get_view(),
            roster_version: membership.get_roster().version,
            leader: leader.map(|(key, _)| key),
            voters: voters.filter_map(|&voter| self.find_voter_key(voter)).collect(),
            is_included: membership
                .find_member(&self.key)
                .is_some_and(|found| found.is_included && found.store == self.store),
            damped_relays: self
                .roster
                .relays
                .iter()
                .map(|relay| relay.key)
                .filter(|key| self.is_damped(key, now))
                .collect(),
            has_checkpoint: self.history.count_pending_memberships() == 0,
            gap_count: self.history.count_gaps() as u64,
        }
    }
}
