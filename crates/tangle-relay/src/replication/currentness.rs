//! When a relay's own copy of a tangle is current. A device's read also needs a `quorum`.
//!
//! The relay must have reconciled with the reachable homes, and those, with itself, must include a current one, two
//! complete ones, or all homes. A home reconciles with another by that one's inventory, for all tangles at once. Any
//! other relay reconciles by a channel.
//! After a roster change the homes may be new to the tangle, so no two of its former homes may have saved a post that
//! is out of reach (`former_pairs`). And the relay must know that it has the newest roster (`roster_quorum`).

use tangle_core::{IdentityId, TangleId};
use tangle_sync::Readiness;

use super::Replication;
use super::tangles::LocalCopy;
use crate::context::Context;
use crate::limits::{HOME_COUNT, QUORUM_COUNT};
use crate::mesh::Mesh;
use crate::placement::{RelayId, RelaySet};

impl Replication {
    /// Returns the readiness for a device's new channel. If it is not `Current`, the tangle catches up ahead of others.
    pub(super) fn prepare_to_serve(&mut self, context: &mut Context, tangle: &TangleId) -> Readiness {
        let now = context.now.monotonic;
        let readiness = self.evaluate_readiness(context.mesh, tangle);
        let state = self.tangles.get_or_add_state(tangle);
        state.demand_time = now;
        let is_home = context.mesh.get_homes(&tangle.0, &mut state.homes).contains(&RelayId::LOCAL);
        if readiness == Readiness::Current {
            if !is_home || state.readiness != readiness || state.copy == LocalCopy::Empty {
                self.schedule.mark_due(tangle);
            }
            return readiness;
        }
        state.waiting_time.get_or_insert(now);
        let readiness = state.limit_syncing(readiness, now);
        // Only `reconcile_replicas` raises it, since that also tells the channels that already wait.
        state.readiness = state.readiness.min(readiness);
        self.schedule.mark_due(tangle);
        readiness
    }

    /// Registers a session that is authenticated by the identity log `identity`, which must then stay current.
    pub fn add_watcher(&mut self, context: &mut Context, identity: &IdentityId) {
        self.prepare_to_serve(context, identity);
        self.tangles.get_or_add_state(identity).watcher_count += 1;
    }

    pub fn remove_watcher(&mut self, identity: &IdentityId) {
        self.tangles.find_state_mut(identity).into_iter().for_each(|state| state.watcher_count -= 1);
    }

    /// Returns the readiness that the waiting channels and watchers of `tangle` have.
    pub fn get_reported_readiness(&self, tangle: &TangleId) -> Readiness {
        self.tangles.find_state(tangle).map_or(Readiness::Current, |state| state.readiness)
    }

    /// Tells whether the local copy is current, and enough homes are reachable for a quorum read.
    pub fn is_current(&mut self, mesh: &Mesh, tangle: &TangleId) -> bool {
        if self.epoch.number == 0 || !self.is_copy_current(mesh, tangle) {
            return false;
        }
        let (homes, _) = self.list_voters(mesh, tangle);
        homes.iter().filter(|&&home| mesh.get_connection(home).is_some()).count() >= QUORUM_COUNT.min(homes.len())
    }

    pub fn is_copy_current(&mut self, mesh: &Mesh, tangle: &TangleId) -> bool {
        // `reconcile_replicas` forgets a tangle that is not stored.
        if self.tangles.find_state(tangle).is_none() {
            self.schedule.mark_due_in_background(tangle);
        }
        self.evaluate_readiness(mesh, tangle) == Readiness::Current
    }

    /// Tells whether this relay is a home that has every post of `tangle` that all homes once had.
    pub fn is_complete_home(&mut self, mesh: &Mesh, tangle: &TangleId) -> bool {
        let homes = mesh.get_homes(&tangle.0, &mut self.tangles.get_or_add_state(tangle).homes).clone();
        homes.contains(&RelayId::LOCAL)
            && self.epoch.is_settled()
            && self.epoch.was_roster_confirmed
            && !self.local.is_damaged(tangle)
            && self.local.claim.complete.covers_homes(&homes)
            && self.evaluate_readiness(mesh, tangle) != Readiness::Syncing
            && self.list_missing_former_homes(mesh, tangle, &homes, (true, false)).is_empty()
    }

    /// Applies the rule. `Syncing` means that a reachable relay may have posts that this one is about to get.
    pub(super) fn evaluate_readiness(&mut self, mesh: &Mesh, tangle: &TangleId) -> Readiness {
        let state = self.tangles.get_or_add_state(tangle);
        if !mesh.is_available(RelayId::LOCAL) {
            return Readiness::Stale;
        }
        if self.ingest_barriers.contains_key(tangle) {
            return Readiness::Syncing;
        }
        if !self.epoch.is_roster_confirmed {
            return if self.epoch.is_settled() { Readiness::Stale } else { Readiness::Syncing };
        }
        let homes = RelaySet::from_slice(mesh.get_homes(&tangle.0, &mut state.homes));
        let is_home = homes.contains(&RelayId::LOCAL);
        // Inventories cover only a relay's own share, and say nothing about posts that it has lost since.
        let uses_inventories = is_home && !self.local.is_damaged(tangle);
        let is_complete = uses_inventories && self.local.claim.complete.covers_homes(&homes);
        // Neither a roster that keeps its homes nor the return of one of them holds up a current copy. A quorum read
        // finds what that home has saved with the third.
        let generation = self.epoch.find_generation(state.current_epoch).filter(|_| is_complete);
        if generation.is_some_and(|generation| state.homes.iterate_homes_since(generation).count() == homes.len()) {
            return Readiness::Current;
        }
        if state.peers.iter().any(|peer| peer.has_inventory_offer()) {
            return Readiness::Syncing;
        }
        let is_reconciled = |home: RelayId| {
            state.is_synced_with(home) || (uses_inventories && self.peers[home.to_index()].has_inventory())
        };
        let other_homes = || homes.iter().copied().filter(|&home| home != RelayId::LOCAL);
        // An incomplete store relies on one home only after it has tried to reach the other.
        let is_awaited = |home| mesh.is_available(home) || !(is_complete || mesh.is_resolved(home));
        if other_homes().any(|home| is_awaited(home) && !is_reconciled(home)) {
            return Readiness::Syncing;
        }
        if state.current_epoch == self.epoch.number {
            return Readiness::Current;
        }
        // After a roster change, only the inventories tell which homes are newcomers.
        let is_inherited = state.inherited_epoch == self.epoch.number;
        if !self.epoch.is_settled() && (!is_inherited || self.epoch.follows_roster_change()) {
            return Readiness::Syncing;
        }
        let mut reconciled_count = usize::from(is_home);
        let mut complete_count = usize::from(is_complete);
        for home in other_homes() {
            let peer = &self.peers[home.to_index()];
            if state.is_synced_with(home) || (uses_inventories && peer.evidence.is_some()) {
                reconciled_count += 1;
                complete_count += usize::from(peer.is_copy_complete(&homes, uses_inventories));
            }
        }
        let has_quorum = is_inherited
            || complete_count >= QUORUM_COUNT
            || reconciled_count == homes.len()
            || (is_complete && self.covers_partners(mesh, &homes));
        let waiting_readiness = if self.epoch.is_settled() { Readiness::Stale } else { Readiness::Syncing };
        if !has_quorum {
            return waiting_readiness;
        }
        let missing_homes = self.list_missing_former_homes(mesh, tangle, &homes, (uses_inventories, is_inherited));
        let state = self.tangles.get_or_add_state(tangle);
        if !missing_homes.is_empty() {
            state.missing_former_homes = state.waiting_time.map(|_| Box::new(missing_homes));
            return waiting_readiness;
        }
        (state.current_epoch, state.missing_former_homes) = (self.epoch.number, None);
        Readiness::Current
    }

    /// Tells whether this relay is one of `homes`, and needs neither of the others, since one is suspended.
    pub(super) fn covers_partners(&self, mesh: &Mesh, homes: &[RelayId]) -> bool {
        let partners: RelaySet = homes.iter().copied().filter(|&home| home != RelayId::LOCAL).collect();
        matches!(partners[..], [first, second] if homes.len() == HOME_COUNT && self.absences.covers_pair(mesh, first, second))
    }

    /// Returns a relay that has been a home of `tangle` together with this one ever since the local copy was current.
    /// Those two are a quorum under each roster in between, so they need not wait for a new home or for inventories.
    pub fn find_retained_partner(&self, mesh: &Mesh, tangle: &TangleId) -> Option<RelayId> {
        let is_usable = self.epoch.follows_roster_change()
            && self.epoch.is_roster_confirmed
            && mesh.is_available(RelayId::LOCAL)
            && !self.ingest_barriers.contains_key(tangle);
        let state = is_usable.then(|| self.tangles.find_state(tangle)).flatten()?;
        let homes: RelaySet =
            state.homes.iterate_homes_since(self.epoch.find_generation(state.current_epoch)?).collect();
        let partner = homes.iter().copied().find(|&home| home != RelayId::LOCAL && mesh.is_available(home));
        partner.filter(|_| homes.contains(&RelayId::LOCAL))
    }

    /// Records that this relay has all posts of a relay that was current.
    pub(super) fn inherit_currentness(&mut self, tangle: &TangleId) {
        if let Some(state) = self.tangles.find_state_mut(tangle).filter(|_| self.epoch.accepts_vouchers()) {
            state.inherited_epoch = self.epoch.number;
        }
    }
}
