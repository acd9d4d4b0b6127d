//! The present view of the fleet log, in this relay's IDs.

use tangle_fleet::Intervals;
use tangle_sync::Features;

use super::{Mesh, MeshEvent};
use crate::limits::QUORUM_COUNT;
use crate::placement::{RelayId, RelaySet};

impl Mesh {
    /// Must follow each change of the log's membership, and of the roster.
    pub fn index_membership(&mut self) {
        let membership = self.fleet.get_history().get_membership();
        for (peer, relay) in self.peers.iter_mut().zip((0..).map(RelayId)) {
            let is_included = membership.find_member(&peer.key).is_some_and(|member| member.is_included);
            let was_included = std::mem::replace(&mut peer.is_included, is_included);
            self.events.extend((is_included && !was_included).then_some(MeshEvent::Included(relay)));
        }
        self.logged_membership = (*membership.get_roster() == self.roster.roster).then(|| membership.clone());
        self.update_overloaded_relays();
    }

    /// Tells whether the present view has this relay's roster, and so the same homes.
    fn is_roster_logged(&self) -> bool {
        let membership = self.fleet.get_history().get_membership();
        self.logged_membership.as_ref().is_some_and(|logged| logged.has_same_roster(membership))
    }

    /// Returns the history of `name`, which has `homes` under this relay's roster.
    pub fn get_intervals(&self, name: &[u8; 32], homes: &[RelayId]) -> Intervals<'_> {
        if !self.is_roster_logged() {
            return Intervals::new(self.fleet.get_history(), name);
        }
        let indexes = homes.iter().map(|&home| RelayId(self.get_peer(home).roster_index));
        Intervals::with_homes(self.fleet.get_history(), name, indexes.collect())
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

    /// Returns the relays that act for `name`. It ranks the relays only if fewer than two of `homes` are included.
    pub fn list_acting_with_homes(&self, name: &[u8; 32], homes: &[RelayId]) -> RelaySet {
        if self.is_roster_logged() {
            let mut acting: RelaySet = homes.iter().copied().filter(|&home| self.is_included(home)).collect();
            if let Some(substitute_count @ 1..) = QUORUM_COUNT.checked_sub(acting.len()) {
                let ranked = self.placement.select_relays(name, |relay| self.is_included(relay));
                acting.extend(ranked.into_iter().filter(|relay| !homes.contains(relay)).take(substitute_count));
            }
            return acting;
        }
        let keys = self.fleet.get_history().get_membership().list_acting_relays(name);
        keys.iter().filter_map(|key| self.ids.get(key).copied()).collect()
    }

    /// Returns the acting relays that are not among `homes`.
    pub fn list_acting_substitutes(&self, name: &[u8; 32], homes: &[RelayId]) -> RelaySet {
        let mut relays = self.list_acting_with_homes(name, homes);
        relays.retain(|relay| !homes.contains(relay));
        relays
    }
}
