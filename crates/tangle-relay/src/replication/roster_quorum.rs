//! Whether a relay may rely on its roster.
//!
//! A roster change reaches a majority of the relays, so any half of them includes one that knows of it. Two relays that
//! have missed a change could otherwise form a quorum of homes that no longer save the tangle's posts.

use super::Replication;
use super::disk::get_min_roster_version;
use super::scan::Scope;
use crate::context::Context;
use crate::placement::RelayId;

impl Replication {
    /// Returns the newest roster version that this relay knows of. It may have lost that roster with its disk.
    pub(super) fn get_known_roster_version(&self, context: &Context) -> u64 {
        context.mesh.get_roster_version().max(get_min_roster_version(context.engine.get_store()))
    }

    /// Records the newest roster `version` that `relay` knows of.
    pub(super) fn record_known_roster(&mut self, context: &mut Context, relay: RelayId, version: u64) {
        self.peers[relay.to_index()].known_roster_version = Some(version);
        self.confirm_roster(context);
    }

    /// Confirms the roster once half of its relays are connected, and none of them knows of a newer one.
    ///
    /// The confirmation ends when fewer are connected, whatever the error: a firewall or a missing route fails a
    /// connection as fast as a stopped relay does.
    pub(super) fn confirm_roster(&mut self, context: &Context) {
        let (mesh, version) = (&*context.mesh, context.mesh.get_roster_version());
        let connected = mesh.list_peers().filter(|&relay| mesh.get_connection(relay).is_some());
        let versions = connected.filter_map(|relay| self.peers[relay.to_index()].known_roster_version);
        let versions: Vec<_> = versions.chain([self.get_known_roster_version(context)]).collect();
        if 2 * versions.len() < mesh.get_relay_count() {
            if std::mem::take(&mut self.epoch.is_roster_confirmed) {
                self.reads.invalidate_local_readiness();
                self.observations.clear();
            }
        } else if !self.epoch.is_roster_confirmed && versions.iter().all(|&known| known <= version) {
            (self.epoch.is_roster_confirmed, self.epoch.is_progress_stale) = (true, true);
            self.epoch.was_roster_confirmed = true;
            self.scan.request_scan(Scope::Awaited);
        }
    }
}
