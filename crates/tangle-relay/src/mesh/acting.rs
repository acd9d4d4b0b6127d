//! The present view of the fleet log, in this relay's IDs.

use tangle_sync::Features;

use super::Mesh;
use crate::limits::QUORUM_COUNT;
use crate::placement::{RelayId, RelaySet};

impl Mesh {
    /// Must follow each change of the log's membership, and of the roster.
    pub fn index_membership(&mut self) {
        let membership = self.fleet.get_history().get_membership();
        for peer in &mut self.peers {
            peer.is_included = membership.find_member(&peer.key).is_some_and(|member| member.is_included);
        }
    }

    pub fn is_included(&self, relay: RelayId) -> bool {
        self.get_peer(relay).is_included
    }

    /// Tells whether `relay` is available, and still has the store that the view includes.
    pub fn has_included_store(&self, relay: RelayId) -> bool {
        let key = self.get_key(relay);
        let member = self.fleet.get_history().get_membership().find_member(&key).filter(|member| member.is_included);
        self.is_available(relay)
            && member.zip(self.fleet.find_position(&key)).is_some_and(|(member, found)| member.store == found.store)
    }

    /// Tells whether `relay` is connected, and runs a release with the fleet log.
    pub fn has_fleet_log_feature(&self, relay: RelayId) -> bool {
        self.get_connection(relay).is_some_and(|connection| connection.features.contains(Features::FLEET_LOG))
    }

    /// Tells whether the local store has all that it or an earlier store of this relay may have saved.
    pub fn is_store_complete(&self) -> bool {
        self.fleet.get_history().is_store_complete(&self.get_key(RelayId::LOCAL), self.fleet.get_store())
    }

    /// Returns the relays that act for `name`.
    pub fn list_acting(&self, name: &[u8; 32]) -> RelaySet {
        let keys = self.fleet.get_history().get_membership().list_acting_relays(name);
        keys.iter().filter_map(|key| self.ids.get(key).copied()).collect()
    }

    /// Returns those of them that are not among `homes`. It ranks the relays only if there can be any.
    pub fn list_acting_substitutes(&self, name: &[u8; 32], homes: &[RelayId]) -> RelaySet {
        let is_roster_logged =
            self.fleet.get_history().get_membership().get_roster().version == self.get_roster_version();
        if is_roster_logged && homes.iter().filter(|&&home| self.is_included(home)).count() >= QUORUM_COUNT {
            return RelaySet::new();
        }
        self.list_acting(name).into_iter().filter(|relay| !homes.contains(relay)).collect()
    }
}
