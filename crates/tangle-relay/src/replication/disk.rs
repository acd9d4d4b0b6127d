//! What a relay claims about its own disk, and how it earns and loses those claims.

use tangle_core::{PublicKey, TangleId};
use tangle_store::Store;

use super::Replication;
use super::state::Evidence;
use crate::context::Context;
use crate::limits::MAX_CURRENT_PLACEMENTS;
use crate::mesh::Mesh;
use crate::message::{DiskClaim, Health};
use crate::placement::{Placement, RelayId};

/// Present, with the relay's key as its value, if the store has been complete at some time and lost nothing since.
const KEPT_DISK_KEY: &[u8] = b"relay/has_kept_disk";

/// Makes a relay that opens `store` treat it as refilled from nothing, as is right for a restored backup.
pub(crate) fn mark_disk_as_replaced(store: &mut Store) {
    if store.get_value(KEPT_DISK_KEY).is_some() {
        store.delete_value(KEPT_DISK_KEY);
    }
}

impl DiskClaim {
    pub(super) fn load(store: &mut Store, key: &PublicKey, is_founder: bool) -> Self {
        let has_kept_disk =
            !store.get_open_report().may_have_lost_data() && store.get_value(KEPT_DISK_KEY) == Some(&key.0);
        if !has_kept_disk {
            mark_disk_as_replaced(store);
        }
        Self { has_kept_disk, is_founder, is_fully_current: false }
    }

    /// Sets the mark for the relay with `key`, or clears it with `None`.
    pub(super) fn set_kept(&mut self, store: &mut Store, key: Option<PublicKey>) {
        match key {
            Some(key) if !self.has_kept_disk => store.put_value(KEPT_DISK_KEY, key.0.to_vec()),
            Some(_) => {}
            None => mark_disk_as_replaced(store),
        }
        self.has_kept_disk = key.is_some();
    }
}

impl Replication {
    pub fn has_kept_disk(&self) -> bool {
        self.disk.has_kept_disk
    }

    pub(super) fn forget_full_currentness(&mut self) {
        self.disk.is_fully_current = false;
        self.current_placements.clear();
    }

    /// Follows a change of the roster. When a relay leaves, the others gain tangles for which they were never current.
    pub(super) fn record_placement(&mut self, placement: &Placement) {
        let Some(last) = self.current_placements.last().filter(|last| *last != placement) else { return };
        self.disk.is_fully_current &= placement.extends(last);
        self.current_placements.push(placement.clone());
        if self.current_placements.len() > MAX_CURRENT_PLACEMENTS {
            self.forget_full_currentness();
        }
    }

    /// Tells whether this relay has been a home of `tangle` ever since it was current for its whole share.
    pub(super) fn has_stayed_current(&self, tangle: &TangleId) -> bool {
        let is_home = |placement: &Placement| placement.select_relays(&tangle.0, |_| true).contains(&RelayId::LOCAL);
        !self.current_placements.is_empty() && self.current_placements.iter().all(is_home)
    }

    /// Advances the relay from unsettled to settled to caught up.
    pub(super) fn update_progress(&mut self, context: &mut Context) {
        let mesh = &*context.mesh;
        let others = || mesh.list_other_relays().filter(|&relay| mesh.is_listed(relay));
        let get_peer = |relay: RelayId| &self.peers[relay.to_index()];
        let is_awaited =
            |relay| !mesh.is_resolved(relay) || (mesh.get_link(relay).is_some() && !get_peer(relay).has_inventory);
        if !self.epoch.is_settled {
            if context.now.monotonic < self.epoch.timeout && others().any(is_awaited) {
                return;
            }
            (self.epoch.is_settled, self.scan.is_due) = (true, true);
        }
        if !mesh.is_available(RelayId::LOCAL) || others().any(|relay| get_peer(relay).missing_count > 0) {
            return;
        }
        // With one relay missing, every tangle has a third home. That one must be current, since a kept disk alone
        // lacks what the other two saved while it was away.
        let absent_count = others().filter(|&relay| get_peer(relay).evidence.is_none()).count();
        let is_fully_current = |&relay: &RelayId| get_peer(relay).evidence.is_some_and(|found| found.is_fully_current);
        let current_count = others().filter(is_fully_current).count();
        let is_complete =
            absent_count == 0 || (current_count > 0 && current_count + 1 == others().count() && !self.is_isolated);
        if is_complete && (self.disk.has_kept_disk || !self.tangles.values().any(|state| state.is_damaged)) {
            self.scan.is_due |= !(self.disk.has_kept_disk && self.disk.is_fully_current);
            self.disk.set_kept(context.engine.get_store_mut(), Some(mesh.get_key(RelayId::LOCAL)));
            self.disk.is_fully_current = true;
            self.current_placements = vec![mesh.get_placement().clone()];
        }
        if absent_count == 0 {
            self.former_homes.forget_removed_relays(context.engine.get_store_mut(), mesh);
        }
        if !std::mem::replace(&mut self.is_caught_up, true) {
            tracing::info!(tangle_count = self.tangles.len(), "caught up with the reachable relays");
            if !self.disk.has_kept_disk {
                tracing::warn!(absent_count, "the disk is new, and counts as complete once all relays have answered");
            }
        }
        self.publish_health(context);
    }

    pub(super) fn publish_health(&self, context: &mut Context) {
        let is_writable = context.engine.get_store().get_write_error().is_none();
        let health = Health { is_writable, is_caught_up: self.is_caught_up, has_kept_disk: self.disk.has_kept_disk };
        context.mesh.set_health(context.io, RelayId::LOCAL, health);
    }

    /// Records the claim that ends the inventory of `relay`.
    pub(super) fn record_claim(&mut self, mesh: &Mesh, relay: RelayId, claim: DiskClaim) {
        let peer = &mut self.peers[relay.to_index()];
        // What this relay got from the peer's earlier disk counts even after that disk is replaced.
        let earlier = peer.evidence.unwrap_or_default();
        peer.has_inventory = true;
        peer.is_claim_pending = claim.has_kept_disk;
        peer.evidence = Some(Evidence {
            has_kept_disk: earlier.has_kept_disk,
            is_established: earlier.is_established || claim.has_kept_disk || claim.is_founder,
            is_fully_current: earlier.is_fully_current || claim.is_fully_current,
        });
        self.apply_health(mesh, relay);
    }

    /// Accepts the claim of `relay` to have kept its disk once it has caught up, and so has heard what the others
    /// remember of that disk. It withdraws the claim if that shows a rollback.
    pub fn apply_health(&mut self, mesh: &Mesh, relay: RelayId) {
        let (peer, health) = (&mut self.peers[relay.to_index()], mesh.get_health(relay));
        peer.is_claim_pending &= health.has_kept_disk;
        if let Some(evidence) = peer.evidence.as_mut().filter(|_| peer.is_claim_pending && health.is_caught_up) {
            (evidence.has_kept_disk, peer.is_claim_pending, self.scan.is_due) = (true, false, true);
        }
    }

    /// Takes the operator's word that the network is new, so that no unreachable relay has posts. It does nothing if
    /// one of those has reported any.
    pub fn bootstrap_disk(&mut self, context: &mut Context) {
        let (mesh, store) = (&*context.mesh, context.engine.get_store_mut());
        let mut absent = mesh.list_other_relays().filter(|&relay| mesh.is_listed(relay) && !mesh.is_available(relay));
        if self.disk.has_kept_disk || absent.any(|relay| self.history.get_report(store, &mesh.get_key(relay)).is_some())
        {
            return;
        }
        tracing::info!("the operator has declared the network new; the disk counts as complete");
        self.disk.set_kept(store, Some(mesh.get_key(RelayId::LOCAL)));
        self.publish_health(context);
        self.start_epoch(context);
    }
}
