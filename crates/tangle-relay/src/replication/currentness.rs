//! What a relay claims about its own copy of a tangle.
//!
//! Its [`Stamp`] goes with its votes and receipts, and follows from the rule alone. Its readiness also tells whether a
//! reachable relay is about to send more, and decides about keys and replica channels. A device's read needs a `quorum`.

use smallvec::SmallVec;
use tangle_core::{IdentityId, TangleId};
use tangle_fleet::{Intervals, SourceCopy, Stamp};
use tangle_sync::Readiness;

use super::Replication;
use super::legacy::create_legacy_stamp;
use super::tangles::{LocalCopy, Replica};
use crate::context::Context;
use crate::mesh::Mesh;
use crate::placement::{RelayId, RelaySet};

impl Replication {
    /// Tells whether others may count on what this store lacks. It could otherwise be a restored snapshot.
    pub(super) fn can_vote(&self) -> bool {
        self.epoch.is_store_checked && self.epoch.forked_roster.is_none()
    }

    pub fn get_intervals<'a>(&self, mesh: &'a Mesh, tangle: &TangleId) -> Intervals<'a> {
        mesh.get_intervals(&tangle.0, &self.tangles.list_homes(mesh, tangle))
    }

    /// Returns the stamp for a receipt, and the copies that it needed.
    fn create_stamp(&self, mesh: &Mesh, tangle: &TangleId, intervals: &Intervals) -> (Stamp, Vec<SourceCopy>) {
        let (store, view) = (mesh.fleet.get_store(), mesh.fleet.get_adopted_view());
        let stamp = intervals.create_stamp(store, view.unwrap_or(0), &[]);
        if view.is_none() || !self.can_vote() || self.damaged_tangles.contains(tangle) {
            return (Stamp { is_acting: stamp.is_acting && view.is_some(), is_complete: false, ..stamp }, Vec::new());
        }
        if stamp.is_complete {
            return (stamp, Vec::new());
        }
        let copies = self.list_copies(mesh, tangle, intervals);
        (intervals.create_stamp(store, stamp.view, &copies), copies)
    }

    pub fn create_receipt_stamp(&self, mesh: &Mesh, tangle: &TangleId, intervals: &Intervals) -> Stamp {
        self.create_stamp(mesh, tangle, intervals).0
    }

    /// Returns the stamp for a vote, and the copies that it needed.
    pub(super) fn create_vote_stamp(
        &self,
        mesh: &Mesh,
        tangle: &TangleId,
        intervals: &Intervals,
    ) -> (Stamp, Vec<SourceCopy>) {
        let (stamp, copies) = self.create_stamp(mesh, tangle, intervals);
        (
            Stamp { is_acting: stamp.is_acting && self.can_vote() && !self.damaged_tangles.contains(tangle), ..stamp },
            copies,
        )
    }

    /// Tells whether an answer with the local posts and `votes` is current.
    pub(super) fn is_answer_current(&self, mesh: &Mesh, tangle: &TangleId, votes: &[(Stamp, bool)]) -> bool {
        let is_usable = self.can_vote()
            && !self.epoch.is_merging_fork
            && !self.lost_rosters.is_relay_awaited(mesh)
            && !self.awaits_far_side(mesh, tangle)
            && mesh.is_available(RelayId::LOCAL)
            && !self.damaged_tangles.contains(tangle);
        is_usable && mesh.fleet.get_adopted_view().is_some() && !self.awaits_inventory_offer(mesh, tangle, votes) && {
            let intervals = self.get_intervals(mesh, tangle);
            let (stamp, copies) = self.create_vote_stamp(mesh, tangle, &intervals);
            intervals.is_read_current(stamp, votes, &copies)
        }
    }

    /// Tells whether an inventory or a listing has offered posts of `tangle` that are not here yet. Their save may not
    /// count, so no vote need show them. One of `votes` that comes with its posts replaces the offer of its store.
    ///
    /// The fetch from a relay with a disk fault, or from a starved one, may never end, and is not awaited.
    pub(super) fn awaits_inventory_offer(&self, mesh: &Mesh, tangle: &TangleId, votes: &[(Stamp, bool)]) -> bool {
        let has_voted = |relay| {
            let store = mesh.fleet.find_position(&mesh.get_key(relay)).map(|position| position.store);
            votes.iter().any(|(stamp, has_posts)| *has_posts && Some(stamp.store) == store)
        };
        let mut replicas = self.tangles.find_state(tangle).into_iter().flat_map(|state| &state.peers);
        replicas.any(|found| found.has_inventory_offer() && mesh.is_available(found.relay) && !has_voted(found.relay))
    }

    /// Returns the readiness for a device's new channel. If it is not `Current`, the tangle catches up ahead of others.
    ///
    /// A home that has caught up needs only the votes for a read, so `is_read` skips the rule for it.
    pub(super) fn prepare_to_serve(&mut self, context: &mut Context, tangle: &TangleId, is_read: bool) -> Readiness {
        let (mesh, now) = (&*context.mesh, context.now.monotonic);
        let is_home =
            mesh.get_homes(&tangle.0, &mut self.tangles.get_or_add_state(tangle).homes).contains(&RelayId::LOCAL);
        let needs_only_votes =
            is_read && is_home && !self.is_syncing(mesh, tangle) && !self.awaits_inventory_offer(mesh, tangle, &[]);
        let readiness = match needs_only_votes {
            true => Readiness::Current,
            false => self.evaluate_readiness(mesh, tangle),
        };
        let state = self.tangles.get_or_add_state(tangle);
        state.demand_time = now;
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
        self.prepare_to_serve(context, identity, false);
        self.tangles.get_or_add_state(identity).watcher_count += 1;
    }

    pub fn remove_watcher(&mut self, identity: &IdentityId) {
        self.tangles.find_state_mut(identity).into_iter().for_each(|state| state.watcher_count -= 1);
    }

    /// Returns the readiness that the waiting channels and watchers of `tangle` have.
    pub fn get_reported_readiness(&self, tangle: &TangleId) -> Readiness {
        self.tangles.find_state(tangle).map_or(Readiness::Current, |state| state.readiness)
    }

    /// Tells whether a read would be current if no post were on its way from the connected relays.
    pub fn is_copy_current(&mut self, mesh: &Mesh, tangle: &TangleId) -> bool {
        // `reconcile_replicas` forgets a tangle that is not stored.
        if self.tangles.find_state(tangle).is_none() {
            self.schedule.mark_due_in_background(tangle);
        }
        self.epoch.number > 0
            && self.evaluate_readiness(mesh, tangle) == Readiness::Current
            && !self.has_voter_in_later_view(mesh, tangle)
    }

    /// Tells whether an acting relay was ahead of the present local view when it connected. It may long have left the interval
    /// that its predicted vote confirms. A view that it announces later is on its way here too, like a new post.
    fn has_voter_in_later_view(&self, mesh: &Mesh, tangle: &TangleId) -> bool {
        let view = mesh.fleet.get_history().get_view();
        let is_ahead = |relay: RelayId| {
            let position = mesh.fleet.find_position(&mesh.get_key(relay));
            position.is_some_and(|found| found.view > view)
                && self.peers[relay.to_index()].first_view.is_none_or(|first_view| first_view > view)
        };
        mesh.list_acting_with_homes(&tangle.0, &self.tangles.list_homes(mesh, tangle)).into_iter().any(is_ahead)
    }

    /// Tells whether this relay is a home that has every post of `tangle` that all homes once had.
    pub fn is_complete_home(&mut self, mesh: &Mesh, tangle: &TangleId) -> bool {
        let stamp = self.create_receipt_stamp(mesh, tangle, &self.get_intervals(mesh, tangle));
        stamp.is_acting && stamp.is_complete && self.epoch.is_settled() && !self.is_syncing(mesh, tangle)
    }

    /// Tells whether a reachable relay may have posts that this one is about to get. Unlike the readiness that devices
    /// get, this has no timeout.
    pub fn is_syncing(&mut self, mesh: &Mesh, tangle: &TangleId) -> bool {
        let state = self.tangles.get_or_add_state(tangle);
        if !mesh.is_available(RelayId::LOCAL) {
            return false;
        }
        if self.ingest_barriers.contains_key(tangle) {
            return true;
        }
        let homes = RelaySet::from_slice(mesh.get_homes(&tangle.0, &mut state.homes));
        // Inventories cover only a relay's own share, and say nothing about posts that it has lost since.
        let uses_inventories = homes.contains(&RelayId::LOCAL) && !self.damaged_tangles.contains(tangle);
        // Neither a roster change nor the return of a home holds up a home that has caught up. Votes find what is new.
        if uses_inventories
            && state.caught_up_epoch == self.epoch.number
            && state.homes.is_home_since(state.caught_up_generation)
        {
            return false;
        }
        let is_reconciled = |home: RelayId| {
            home == RelayId::LOCAL
                || state.is_synced_with(home)
                || (uses_inventories && self.peers[home.to_index()].has_inventory)
        };
        let is_syncing = state.peers.iter().any(Replica::has_inventory_offer)
            || homes.iter().any(|&home| mesh.is_available(home) && !is_reconciled(home))
            || (!self.epoch.is_settled() && state.caught_up_epoch != self.epoch.number);
        if !is_syncing {
            (state.caught_up_epoch, state.caught_up_generation) = (self.epoch.number, mesh.get_roster_generation());
        }
        is_syncing
    }

    /// Applies the rule to the votes that the connected relays would give, taking their live channels and offers as empty.
    pub(super) fn evaluate_readiness(&mut self, mesh: &Mesh, tangle: &TangleId) -> Readiness {
        if self.is_syncing(mesh, tangle) {
            return Readiness::Syncing;
        }
        let state = self.tangles.get_or_add_state(tangle);
        let homes = RelaySet::from_slice(mesh.get_homes(&tangle.0, &mut state.homes));
        let is_home = homes.contains(&RelayId::LOCAL);
        let predict_vote = |relay: RelayId| {
            let (peer, replica) = (&self.peers[relay.to_index()], state.find_replica(relay));
            let synced_replica = replica.filter(|replica| replica.is_synced);
            let has_posts = synced_replica.is_some()
                || (is_home && peer.has_any_inventory && !replica.is_some_and(Replica::has_inventory_offer));
            let stamp = match mesh.fleet.find_position(&mesh.get_key(relay)) {
                Some(position) => {
                    let view = position.view.min(mesh.fleet.get_adopted_view()?);
                    // A report from an earlier interval says nothing of the posts that counted in that one later.
                    let is_complete =
                        synced_replica.and_then(|replica| replica.source_current_view).is_some_and(|reported_view| {
                            reported_view >= mesh.get_intervals(&tangle.0, &homes).get_first_view().min(view)
                        });
                    Stamp {
                        store: position.store,
                        first_view: view,
                        view,
                        is_acting: mesh.fleet.is_voting(&mesh.get_key(relay)),
                        is_complete,
                    }
                }
                None => {
                    create_legacy_stamp(mesh, relay, peer.has_fetched_local_store && !mesh.has_fleet_log_feature(relay))
                }
            };
            Some((stamp, has_posts))
        };
        let acting =
            mesh.list_acting_with_homes(&tangle.0, &homes).into_iter().filter(|&relay| relay != RelayId::LOCAL);
        let votes: SmallVec<[_; 3]> = acting.filter_map(predict_vote).collect();
        if self.is_answer_current(mesh, tangle, &votes) { Readiness::Current } else { Readiness::Stale }
    }
}
