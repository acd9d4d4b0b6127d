//! The time after a roster change in which former homes may still form a quorum under the previous roster.
//!
//! A relay that misses a change has lost its connections to a majority, but notices that only after `peer_timeout`.
//! Until then, two former homes would call a tangle current without the posts that its new homes save.

use std::time::Duration;

use super::Mesh;
use crate::limits::QUORUM_COUNT;
use crate::options::RelayOptions;
use crate::placement::RelayId;

/// The version of a network's first roster, which has no former homes.
const FIRST_ROSTER_VERSION: u64 = 1;

pub(super) struct RosterTransition {
    version: u64,
    /// When this relay began to use the roster of `version`.
    start_time: Duration,
}

impl Mesh {
    /// Follows the adoption of a roster, and a start, since the stored roster may be only a moment old.
    pub fn start_roster_transition(&mut self, now: Duration) {
        let version = self.get_roster_version();
        if version > FIRST_ROSTER_VERSION {
            self.roster_transitions.push(RosterTransition { version, start_time: now });
        }
    }

    /// Ends the transitions that are older than `peer_timeout`, plus half of that for frames in transit.
    pub fn expire_roster_transitions(&mut self, now: Duration, options: &RelayOptions) {
        self.roster_transitions.retain(|transition| now < transition.start_time + options.peer_timeout * 3 / 2);
    }

    /// Records the roster `version` that `relay` reports to use.
    pub fn record_roster_version(&mut self, relay: RelayId, version: u64) {
        self.peers[relay.to_index()].roster_version = version;
    }

    /// Tells whether two relays may still call `name` current as its homes under an earlier roster.
    pub fn may_have_former_quorum(&self, name: &[u8; 32]) -> bool {
        self.roster_transitions.iter().any(|&RosterTransition { version, .. }| {
            let former_homes = match self.former_placements.iter().find(|(former, _)| *former == version - 1) {
                Some((_, placement)) => placement.select_relays(name, |_| true).to_vec(),
                // This run has not used the previous roster, so any relay may be a former home.
                None => self.list_other_relays().collect(),
            };
            let is_outdated =
                |relay: &RelayId| *relay != RelayId::LOCAL && self.get_peer(*relay).roster_version < version;
            former_homes.into_iter().filter(is_outdated).count() >= QUORUM_COUNT
        })
    }
}
