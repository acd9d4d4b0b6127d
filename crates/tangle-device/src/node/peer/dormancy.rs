//! A device in the background that has a relay is dormant: it leaves the local network, so that its radio can sleep.
//!
//! It announces nothing, dials nobody, and answers a probe with an empty list of tags.

use super::turns::Uplink;
use super::{Mode, Peers, Scope};

impl Peers {
    pub(super) fn update_dormancy(&mut self, scope: &mut Scope) {
        let is_dormant =
            scope.gateway.is_background && scope.gateway.is_relay_expected() && !scope.gateway.is_provisional();
        if std::mem::replace(&mut self.is_dormant, is_dormant) == is_dormant {
            return;
        }
        scope.io.set_discovery_paused(is_dormant);
        self.addresses.set_paused(scope.now, is_dormant);
        for (tangle, tree) in &mut self.overlay.trees {
            tree.topology.update_own_advertisement(|own| own.uplink = Uplink::Dormant);
            self.uplink.changed_tangles.insert(*tangle);
            self.overlay.unflooded_tangles.insert(*tangle);
        }
        self.flood_advertisements(scope);
        self.overlay.trees.clear();
        self.overlay.neighbors.0.values_mut().for_each(|neighbor| neighbor.common_tangles.clear());
        for connection in Vec::from_iter(self.connections.keys().copied()) {
            if let Some(Mode::Live(live)) = self.connections.get_mut(&connection).map(|peer| &mut peer.mode) {
                live.invalidate_tags(scope.now);
                self.set_selection(scope, connection, Default::default());
            }
        }
    }
}
