//! Passing completeness on for each tangle, without a checkpoint.
//!
//! After a change of its acting set, a stored tangle is checked until this store is complete for it. If the listings do
//! not suffice, the store asks their senders for a vote that states their complete view. It inherits that view once the
//! vote's log is committed here. A sender that is not complete yet votes again when it is.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::TangleId;
use tangle_fleet::{Intervals, Stamp};
use tangle_sync::{ConnectionId, Features};

use super::Replication;
use super::message::{Ballot, Vote};
use super::quorum::is_request_lost;
use super::reads::StampedVote;
use super::tangles::{LocalCopy, Replica};
use crate::context::Context;
use crate::limits::QUORUM_COUNT;
use crate::mesh::Mesh;
use crate::placement::{RelayId, RelaySet};

enum RequestState {
    /// The time of the request.
    Sent(Duration),
    /// The vote's log is not known to be committed here. The number is the voter's complete view.
    Voted(Box<Vote>, u64),
    Finished,
}

struct Request {
    relay: RelayId,
    connection: ConnectionId,
    state: RequestState,
}

/// Exists while this store acts for a tangle or has a copy beside its acting substitutes, and is not complete.
#[derive(Default)]
struct Check {
    requests: Vec<Request>,
    /// The relays that get another vote once it is complete.
    requesters: RelaySet,
}

#[derive(Default)]
pub(super) struct CompletenessChecks {
    checks: BTreeMap<TangleId, Check>,
    /// The tangles that become due at the next tick, and whether those of all `checks` do.
    scheduled_tangles: BTreeSet<TangleId>,
    are_all_scheduled: bool,
    due_tangles: BTreeSet<TangleId>,
    checkpoint_view: Option<u64>,
}

impl CompletenessChecks {
    /// Follows a change of the acting set of `tangle`, or its first commit.
    pub fn start_check(&mut self, mesh: &Mesh, tangle: &TangleId) {
        let history = mesh.fleet.get_history();
        if history.count_pending_memberships() + history.count_gaps() > 0 {
            self.checks.get_mut(tangle).into_iter().for_each(|check| check.requests.clear());
            self.scheduled_tangles.insert(*tangle);
        }
    }

    pub fn repeat_all_checks(&mut self) {
        self.are_all_scheduled = true;
    }

    /// Follows a change of the log, whose views the votes name.
    pub fn discard_votes(&mut self) {
        self.checks.values_mut().for_each(|check| check.requests.clear());
    }

    /// Follows a request that `relay` has refused. The next check asks again.
    pub fn remove_request(&mut self, relay: RelayId, tangle: &TangleId) {
        self.checks.get_mut(tangle).into_iter().for_each(|check| check.requests.retain(|found| found.relay != relay));
        self.scheduled_tangles.extend(self.checks.contains_key(tangle).then_some(*tangle));
    }

    /// Tells whether a vote of `relay` may name an offset in the channel to it, which must then stay open.
    pub fn is_vote_awaited(&self, tangle: &TangleId, relay: RelayId) -> bool {
        let mut requests = self.checks.get(tangle).into_iter().flat_map(|check| &check.requests);
        requests.any(|request| request.relay == relay && !matches!(request.state, RequestState::Finished))
    }

    pub fn has_due_tangles(&self) -> bool {
        !self.due_tangles.is_empty()
    }
}

impl Replication {
    /// Runs once a tick.
    pub(super) fn schedule_completeness_checks(&mut self, mesh: &Mesh) {
        let (completeness, checkpoint_view) = (&mut self.completeness, mesh.fleet.get_history().get_checkpoint_view());
        // A pass ends before the next begins, or the tangles with the lowest IDs would take all slices.
        if completeness.has_due_tangles() {
            return;
        }
        completeness.due_tangles = std::mem::take(&mut completeness.scheduled_tangles);
        if std::mem::take(&mut completeness.are_all_scheduled) {
            completeness.due_tangles.extend(completeness.checks.keys());
        }
        if completeness.checkpoint_view.replace(checkpoint_view) != Some(checkpoint_view) {
            completeness.due_tangles.extend(self.complete_views.iterate_tangles());
        }
    }

    pub(super) fn run_completeness_checks(&mut self, context: &mut Context, batch_size: usize) {
        for _ in 0..batch_size {
            let Some(tangle) = self.completeness.due_tangles.pop_first() else { break };
            self.check_completeness(context, &tangle);
        }
    }

    fn check_completeness(&mut self, context: &mut Context, tangle: &TangleId) {
        let mut check = self.completeness.checks.remove(tangle).unwrap_or_default();
        if self.tangles.find_state(tangle).is_none_or(|state| state.copy == LocalCopy::Empty) {
            return;
        }
        let is_connected = |request: &Request| {
            context.mesh.get_connection(request.relay).is_some_and(|found| found.id == request.connection)
        };
        check.requests.retain(is_connected);
        let inherited_view = check.requests.iter_mut().filter_map(|found| self.inherit_view(context, found)).max();

        let (mesh, store) = (&*context.mesh, context.engine.get_store_mut());
        let recorded_view = self.complete_views.find_view(mesh, tangle);
        if let Some(view) = inherited_view.filter(|&view| Some(view) > recorded_view) {
            tracing::debug!(%tangle, view, "inherited a complete view");
            self.complete_views.set_view(store, mesh, (tangle, view), true);
        }
        let intervals = self.get_intervals(mesh, tangle);
        let view = self.find_complete_view(mesh, tangle, &intervals);
        match view.filter(|&view| intervals.is_complete_view_needed(view)) {
            Some(view) => {
                // Homes without a gap can derive the view again from their sources, and are most of the tangles.
                let homes = self.tangles.list_homes(mesh, tangle);
                let is_durable = intervals.has_gap() || !mesh.list_acting_substitutes(&tangle.0, &homes).is_empty();
                self.complete_views.set_view(store, mesh, (tangle, view), is_durable);
            }
            None => self.complete_views.remove_view(store, tangle),
        }
        if self.is_check_needed(mesh, tangle, &intervals, view) {
            self.request_votes(context, tangle, &mut check);
            self.completeness.checks.insert(*tangle, check);
            return;
        }
        check.requesters.iter().for_each(|&relay| self.send_vote(context, relay, tangle, Ballot::CompleteView));
        if !check.requests.is_empty() {
            self.schedule.mark_due(tangle);
            self.has_stamp_change = true;
        }
    }

    /// Returns the recorded view if that is in the present interval. Otherwise the store's copies may prove a later one.
    fn find_complete_view(&self, mesh: &Mesh, tangle: &TangleId, intervals: &Intervals) -> Option<u64> {
        let recorded_view = self.complete_views.find_view(mesh, tangle);
        let adopted_view =
            mesh.fleet.get_adopted_view().filter(|_| self.can_vote() && !self.damaged_tangles.contains(tangle));
        let Some(view) = adopted_view.filter(|_| recorded_view < Some(intervals.get_first_view())) else {
            return recorded_view;
        };
        // The sender of a listing from a later view may have dropped its copy after a checkpoint that is unknown here.
        let mut copies = self.list_copies(mesh, tangle, intervals);
        copies.retain(|copy| copy.view <= view);
        recorded_view.max(intervals.create_stamp(mesh.fleet.get_store(), view, &copies).get_complete_view())
    }

    /// Returns the view of the request's vote once its log is committed here.
    fn inherit_view(&mut self, context: &mut Context, request: &mut Request) -> Option<u64> {
        let RequestState::Voted(vote, view) = &request.state else { return None };
        let view = self.has_voted_log(context, request.relay, vote).then_some(*view)?;
        request.state = RequestState::Finished;
        Some(view)
    }

    /// Asks each source whose listing has arrived, and fetches the logs of the votes that would raise the complete view.
    fn request_votes(&mut self, context: &mut Context, tangle: &TangleId, check: &mut Check) {
        let (mesh, now) = (&*context.mesh, context.now.monotonic);
        let intervals = self.get_intervals(mesh, tangle);
        let find_replica = |relay| self.tangles.find_state(tangle).and_then(|state| state.find_replica(relay));
        let is_acting = intervals.get_acting_stores().contains(&mesh.fleet.get_store());
        // The copy to a relay that does not act follows other offers than those of listings.
        let is_copying = !is_acting
            && self.tangles.find_state(tangle).is_some_and(|state| state.peers.iter().any(|peer| peer.offer.is_some()));
        for relay in intervals.list_sources().0.iter().filter_map(|key| mesh.find_listed_relay(key)) {
            let is_due = !is_copying
                && check.requests.iter().all(|request| request.relay != relay)
                && self.find_listing(mesh, relay).is_some_and(|listing| listing.view >= intervals.get_first_view())
                && !find_replica(relay).is_some_and(Replica::has_inventory_offer);
            let connection =
                mesh.get_connection(relay).filter(|found| found.features.contains(Features::COMPLETE_VIEWS));
            if let Some(connection) = connection.filter(|_| is_due) {
                check.requests.push(Request { relay, connection: connection.id, state: RequestState::Sent(now) });
                self.outbox.get_batch(relay).vote_requests.push((*tangle, Ballot::CompleteView));
            }
        }
        drop(intervals);
        let recorded_view = self.complete_views.find_view(mesh, tangle);
        for Request { relay, state, .. } in &mut check.requests {
            let is_repeated = match state {
                RequestState::Finished => continue,
                RequestState::Sent(time) => is_request_lost(context, *relay, *time),
                RequestState::Voted(_, view) if Some(*view) <= recorded_view => {
                    *state = RequestState::Finished;
                    continue;
                }
                // Only an offer starts the paced copy to a relay that does not act, and its end repeats this check.
                RequestState::Voted(..)
                    if !is_acting
                        && !self.tangles.find_state(tangle).is_some_and(|state| state.is_synced_with(*relay)) =>
                {
                    continue;
                }
                RequestState::Voted(vote, _) => {
                    self.open_channel(context, tangle, *relay, None);
                    let replica = self.tangles.find_state(tangle).and_then(|state| state.find_replica(*relay));
                    let channel = replica.filter(|replica| replica.is_synced).and_then(|replica| replica.channel);
                    channel.is_some_and(|channel| !vote.offset.is_some_and(|offset| offset.is_in_channel(channel)))
                }
            };
            if is_repeated {
                *state = RequestState::Sent(now);
                self.outbox.get_batch(*relay).vote_requests.push((*tangle, Ballot::CompleteView));
            }
            self.completeness.scheduled_tangles.insert(*tangle);
        }
    }

    /// Returns the stamp of a vote for [`Ballot::CompleteView`], which `requester` has asked for.
    pub(super) fn create_complete_view_stamp(&mut self, mesh: &Mesh, requester: RelayId, tangle: &TangleId) -> Stamp {
        let intervals = self.get_intervals(mesh, tangle);
        let view = self.find_complete_view(mesh, tangle, &intervals).filter(|_| !self.damaged_tangles.contains(tangle));
        if self.is_check_needed(mesh, tangle, &intervals, view) && self.tangles.find_state(tangle).is_some() {
            let requesters = &mut self.completeness.checks.entry(*tangle).or_default().requesters;
            requesters.extend((!requesters.contains(&requester)).then_some(requester));
            self.completeness.scheduled_tangles.insert(*tangle);
        }
        let (is_complete, view) = (view.is_some(), view.unwrap_or(0));
        Stamp { store: mesh.fleet.get_store(), first_view: view, view, is_acting: false, is_complete }
    }

    pub(super) fn handle_complete_view_vote(&mut self, mesh: &Mesh, voter: RelayId, (vote, stamp): StampedVote) {
        let tangle = vote.tangle;
        let mut requests = self.completeness.checks.get_mut(&tangle).into_iter().flat_map(|check| &mut check.requests);
        let Some(request) = requests.find(|request| request.relay == voter) else { return };
        request.state =
            if stamp.is_complete { RequestState::Voted(Box::new(vote), stamp.view) } else { RequestState::Finished };
        self.repeat_completeness_check(mesh, &tangle);
    }

    /// Follows the end of an offer, or a vote. A substitute waits for no tick, since its only source may be about to fail.
    pub(super) fn repeat_completeness_check(&mut self, mesh: &Mesh, tangle: &TangleId) {
        if self.completeness.checks.contains_key(tangle) {
            match self.tangles.list_homes(mesh, tangle).contains(&RelayId::LOCAL) {
                true => self.completeness.scheduled_tangles.insert(*tangle),
                false => self.completeness.due_tangles.insert(*tangle),
            };
        }
    }

    /// Tells whether `complete_view` is not in the present interval, and the local store acts in that or may act next.
    /// The copy of a second substitute may be the only whole one by then.
    fn is_check_needed(
        &self,
        mesh: &Mesh,
        tangle: &TangleId,
        intervals: &Intervals,
        complete_view: Option<u64>,
    ) -> bool {
        let may_act_next = || {
            let homes = self.tangles.list_homes(mesh, tangle);
            !homes.contains(&RelayId::LOCAL)
                && homes.iter().filter(|&&home| mesh.is_available(home)).count() < QUORUM_COUNT
                && !mesh.list_acting_substitutes(&tangle.0, &homes).is_empty()
        };
        complete_view < Some(intervals.get_first_view())
            && (intervals.get_acting_stores().contains(&mesh.fleet.get_store()) || may_act_next())
    }
}
