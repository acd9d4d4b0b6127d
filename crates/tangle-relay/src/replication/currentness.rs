//! When a relay may call a tangle current.
//!
//! It must have reconciled with the reachable homes, and those, with itself, must include a current one, two that kept
//! their disks, or all homes. A home reconciles with another by that one's inventory, for all tangles at once, so a
//! device's `Open` costs no round trip between relays. Any other relay reconciles by a channel.
//! After a roster change the homes may be new to the tangle, so its former homes must not be missing either.

use tangle_core::{IdentityId, TangleId};
use tangle_sync::Readiness;

use super::Replication;
use super::state::{Evidence, TangleState};
use crate::context::Context;
use crate::limits::SYNCING_TIMEOUT;
use crate::mesh::Mesh;
use crate::placement::{RelayId, RelaySet};

/// What became of the posts that a former home had.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FormerCopy {
    Fetched,
    /// The relay was removed, or its disk was replaced.
    Lost,
    /// The relay is in the roster, and may still bring them.
    Missing,
}

impl Replication {
    /// Returns the readiness for a device's new channel. If it is not `Current`, the tangle catches up ahead of others.
    pub fn prepare_to_serve(&mut self, context: &mut Context, tangle: &TangleId) -> Readiness {
        let now = context.now.monotonic;
        let readiness = self.evaluate_readiness(context.mesh, tangle);
        let state = self.tangles.entry(*tangle).or_default();
        state.demand_time = now;
        let is_home = context.mesh.get_homes(&tangle.0, &mut state.homes).contains(&RelayId::LOCAL);
        if readiness == Readiness::Current {
            if !is_home || state.readiness != readiness || !context.engine.get_store().contains_tangle(tangle) {
                self.due_reviews.insert(*tangle);
            }
            return readiness;
        }
        state.waiting_time.get_or_insert(now);
        let readiness = state.limit_syncing(readiness, now);
        // Only a review raises it, since that also tells the channels that already wait.
        state.readiness = state.readiness.min(readiness);
        self.due_reviews.insert(*tangle);
        readiness
    }

    /// Registers a session that is authenticated by the identity log `identity`, which must then stay current.
    pub fn add_watcher(&mut self, context: &mut Context, identity: &IdentityId) {
        self.prepare_to_serve(context, identity);
        self.tangles.entry(*identity).or_default().watcher_count += 1;
    }

    pub fn remove_watcher(&mut self, identity: &IdentityId) {
        self.tangles.entry(*identity).and_modify(|state| state.watcher_count -= 1);
    }

    /// Returns the readiness that the waiting channels and watchers of `tangle` have.
    pub fn get_reported_readiness(&self, tangle: &TangleId) -> Readiness {
        self.tangles.get(tangle).map_or(Readiness::Current, |state| state.readiness)
    }

    pub fn is_current(&mut self, mesh: &Mesh, tangle: &TangleId) -> bool {
        // The review forgets a tangle that is not stored.
        self.due_reviews.insert(*tangle);
        self.epoch.number > 0 && self.evaluate_readiness(mesh, tangle) == Readiness::Current
    }

    /// Applies the rule. `Syncing` means that a reachable relay may have posts that this one is about to get.
    pub(super) fn evaluate_readiness(&mut self, mesh: &Mesh, tangle: &TangleId) -> Readiness {
        let state = self.tangles.entry(*tangle).or_default();
        if !mesh.is_available(RelayId::LOCAL) {
            return Readiness::Stale;
        }
        if state.peers.iter().any(|peer| matches!(peer.offer, Some((_, true)))) {
            return Readiness::Syncing;
        }
        let homes = mesh.get_homes(&tangle.0, &mut state.homes).clone();
        let is_home = homes.contains(&RelayId::LOCAL);
        // Inventories cover only a relay's own share, and say nothing about posts that it has lost since.
        let uses_inventories = is_home && !state.is_damaged;
        let mut reconciled_count = usize::from(is_home);
        let mut kept_count = usize::from(uses_inventories && self.disk.has_kept_disk);
        for &home in homes.iter().filter(|&&home| home != RelayId::LOCAL) {
            let peer = &self.peers[home.to_index()];
            let is_synced = state.find_replica(home).is_some_and(|replica| replica.is_synced);
            if mesh.is_available(home) && !is_synced && !(uses_inventories && peer.has_inventory) {
                return Readiness::Syncing;
            }
            if is_synced || (uses_inventories && peer.evidence.is_some()) {
                reconciled_count += 1;
                kept_count += usize::from(peer.evidence.is_some_and(|evidence| evidence.has_kept_disk));
            }
        }
        if state.current_epoch == self.epoch.number {
            return Readiness::Current;
        }
        if !self.epoch.is_settled {
            return Readiness::Syncing;
        }
        let has_quorum = kept_count >= 2 || reconciled_count == homes.len();
        let is_complete = has_quorum && !self.lacks_former_homes(mesh, tangle, &homes, uses_inventories);
        // A roster change starts an epoch, but a home that stays one misses nothing by it.
        if !(is_complete || (uses_inventories && self.has_stayed_current(tangle))) {
            return Readiness::Stale;
        }
        self.tangles.entry(*tangle).or_default().current_epoch = self.epoch.number;
        Readiness::Current
    }

    fn find_evidence(&self, relay: RelayId) -> Option<Evidence> {
        self.peers.get(relay.to_index())?.evidence
    }

    /// Tells whether two former homes may have saved a post that this relay lacks, and one of them may still bring it.
    fn lacks_former_homes(&self, mesh: &Mesh, tangle: &TangleId, homes: &RelaySet, uses_inventories: bool) -> bool {
        let is_established = |relay: RelayId| match relay {
            RelayId::LOCAL => self.disk.has_kept_disk || self.disk.is_founder,
            _ => self.find_evidence(relay).is_none_or(|evidence| evidence.is_established),
        };
        let is_listed = |relay: RelayId| relay.to_index() < self.peers.len() && mesh.is_listed(relay);
        let get_copy = |relay: RelayId| {
            let evidence = self.find_evidence(relay);
            let is_synced = self.tangles[tangle].find_replica(relay).is_some_and(|replica| replica.is_synced);
            let has_kept_disk = match relay {
                RelayId::LOCAL => uses_inventories && self.disk.has_kept_disk,
                _ if is_synced || (uses_inventories && evidence.is_some()) => {
                    evidence.is_some_and(|found| found.has_kept_disk)
                }
                _ if is_listed(relay) => return FormerCopy::Missing,
                _ => false,
            };
            if has_kept_disk { FormerCopy::Fetched } else { FormerCopy::Lost }
        };
        // The order of the departures is unknown, and an earlier one must not hide the homes that followed it.
        let mut departed = RelaySet::new();
        loop {
            let is_eligible = |relay| is_established(relay) && !departed.contains(&relay);
            let relays = self.former_homes.select_relays(mesh, (tangle, homes), is_eligible);
            let count_copies = |expected| relays.iter().filter(|&&relay| get_copy(relay) == expected).count();
            let missing_count = count_copies(FormerCopy::Missing);
            if missing_count > 0 && missing_count + count_copies(FormerCopy::Lost) >= 2 {
                return true;
            }
            let leavers = relays.into_iter().filter(|&relay| !is_listed(relay) || !mesh.is_in_service(relay));
            let Some(relay) = leavers.min_by_key(|&relay| get_copy(relay)) else { return false };
            departed.push(relay);
        }
    }

    /// Records that this relay has all posts of a relay that was current. An isolated relay does not rely on that,
    /// since the other one may be isolated with it and not know yet.
    pub(super) fn inherit_currentness(&mut self, tangle: &TangleId) {
        if let Some(state) = self.tangles.get_mut(tangle).filter(|_| !self.is_isolated) {
            state.current_epoch = self.epoch.number;
        }
    }

    /// Returns why the relay should get no traffic, or `None` if it is ready.
    pub fn find_problem(&self, mesh: &Mesh) -> Option<&'static str> {
        if !mesh.is_in_service(RelayId::LOCAL) {
            Some("the roster lists this relay as draining, or not at all")
        } else if !mesh.is_available(RelayId::LOCAL) {
            Some("the store cannot be written; free disk space or replace the disk")
        } else if self.is_isolated {
            Some("at least half of the relays are silent")
        } else if !self.is_caught_up {
            Some("catching up with the other relays")
        } else {
            None
        }
    }
}

impl TangleState {
    /// Turns `Syncing` into `Stale` once a device has waited for too long.
    pub fn limit_syncing(&self, readiness: Readiness, now: std::time::Duration) -> Readiness {
        let is_overdue = self.waiting_time.is_some_and(|time| now >= time + SYNCING_TIMEOUT);
        if is_overdue { readiness.max(Readiness::Stale) } else { readiness }
    }
}
