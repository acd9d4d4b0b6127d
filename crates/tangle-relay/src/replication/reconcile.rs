//! Reconciling one tangle's replicas: from its state and the present view, start or end whatever it needs.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_sync::limits::{BACKGROUND_WINDOW_BYTES, WRITE_SLOT};
use tangle_sync::{Readiness, round_down_time};

use super::Replication;
use super::copy_plan::{CopyPriority, SourceRank, get_copy_priority};
use super::message::OfferKind;
use super::tangles::{ChangeFetch, Direction, LocalCopy, Replica, TangleState};
use super::transfers::TransferKind;
use crate::context::Context;
use crate::limits::{
    ESTIMATED_POST_BYTES, FOLLOWED_REPLICA_IDLE_TIMEOUT, HANDOFF_DELAY, MAX_URGENT_REPAIR_POSTS, MIN_LIVE_FOLLOWERS,
    REPLICA_IDLE_TIMEOUT, REPLICA_RETRY_DELAY, SMALL_COPY_DELAY, SYNCING_TIMEOUT,
};
use crate::mesh::CopyReason;
use crate::placement::{RelayId, RelaySet};

/// What a tangle needs channels for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Need {
    /// A device waits, or is served by a relay that is not a home: channels to all active relays stay open.
    Serving,
    /// Another relay may have posts or content that are missing here.
    Repair,
    /// The copy belongs elsewhere, and is dropped once three other relays have it.
    Handoff,
    None,
}

impl Replication {
    pub(super) fn reconcile_replicas(&mut self, context: &mut Context, tangle: &TangleId) {
        if self.tangles.find_state(tangle).is_none() {
            return self.transfers.release_slot(tangle);
        }
        self.resolve_offers(context, tangle);
        self.close_late_channels(context, tangle);
        self.cancel_obsolete_copy(context, tangle);
        self.cancel_duplicate_fetch(context, tangle);
        self.finish_repair(context, tangle);
        self.raise_readiness(context, tangle);
        let need = self.find_need(context, tangle);
        tracing::trace!(%tangle, ?need, state = ?self.tangles.find_state(tangle), epoch = ?self.epoch, "reconciling");
        self.close_obsolete_channels(context, tangle, need == Need::Handoff);
        let state = self.tangles.get_or_add_state(tangle);
        // The copy may now get bytes from others than the recipients.
        if state.change_fetch.is_some()
            && (need == Need::Serving || state.list_recipients(context.mesh, tangle).is_none())
        {
            state.change_fetch = Some(ChangeFetch::Needed);
        }
        let deferral_end_time = state
            .find_deferral_end(context, tangle)
            .filter(|time| need == Need::Repair && context.now.monotonic < *time);
        // A substitute takes a starved relay's time only for a listing, which names the tangles that it acts for.
        let is_home = context.mesh.get_homes(&tangle.0, &mut state.homes).contains(&RelayId::LOCAL);
        let is_source = |peer: &Replica| {
            peer.needs_transfer()
                && (is_home || peer.has_inventory_offer() || !context.mesh.is_excluded_for_starvation(peer.relay))
        };
        let has_slot = match need {
            // Large files must not keep the slots from the posts of other tangles.
            Need::Repair if deferral_end_time.is_none() && state.peers.iter().any(is_source) => {
                let stored_count = context.engine.get_store().get_committed_log(tangle).len();
                let (kind, byte_count) = state.classify_repair(context, tangle, stored_count);
                self.transfers.request_slot(tangle, kind, byte_count)
            }
            Need::Handoff => self.transfers.request_slot(tangle, TransferKind::Handoff, 0),
            Need::Serving | Need::Repair | Need::None => {
                self.transfers.release_slot(tangle);
                false
            }
        };
        // One source at a time: after the first has been fetched, the other offers usually match.
        let is_idle = !state.is_fetching(context.mesh);
        let homes = context.mesh.get_homes(&tangle.0, &mut state.homes);
        let sources = state.peers.iter().filter(|peer| is_source(peer) && peer.channel.is_none() && is_idle);
        // A starved relay's channel holds up no other source, except another starved one.
        let is_starved = |peer: &&Replica| context.mesh.is_excluded_for_starvation(peer.relay);
        let has_starved_fetch = state.peers.iter().filter(is_starved).any(Replica::has_running_fetch);
        let sources = sources.filter(|peer| !has_starved_fetch || !is_starved(peer));
        let source = sources.min_by_key(|peer| SourceRank::new(context.mesh, homes, peer)).map(|peer| peer.relay);
        let has_offer = state.peers.iter().any(|peer| peer.offer.is_some() && !is_starved(&peer));
        let open_relays =
            RelaySet::from_iter(state.peers.iter().filter(|peer| peer.channel.is_some()).map(|peer| peer.relay));
        match (need, source) {
            (Need::Serving, Some(relay)) => _ = self.open_channel(context, tangle, relay, None),
            (Need::Serving, None) if !has_offer => {
                self.open_serving_channels(context, tangle);
            }
            (Need::Repair, Some(relay)) if has_slot => _ = self.open_channel(context, tangle, relay, None),
            (Need::Handoff, _) if has_slot => self.hand_off(context, tangle),
            (Need::None, _) => {
                self.close_unused_channels(context, tangle);
                self.drop_handed_off_copy(context, tangle);
            }
            _ => {}
        }
        self.pace_channels(context, tangle, need == Need::Serving, &open_relays);
        self.schedule_next_reconciliation(context, tangle, need, deferral_end_time);
    }

    /// Ends the repair of a damaged tangle once the reachable homes have sent it. The new store then copies all others.
    fn finish_repair(&mut self, context: &mut Context, tangle: &TangleId) {
        let is_repaired = self.damaged_tangles.contains(tangle)
            && context.mesh.is_available(RelayId::LOCAL)
            && !context.engine.get_store().is_damaged(tangle)
            && !self.is_syncing(context.mesh, tangle);
        if is_repaired && self.damaged_tangles.remove(tangle) && self.damaged_tangles.is_empty() {
            self.publish_health(context);
            self.start_epoch(context, None);
        }
    }

    fn raise_readiness(&mut self, context: &mut Context, tangle: &TangleId) {
        if self.tangles.find_state(tangle).is_none_or(|state| state.readiness == Readiness::Current) {
            return;
        }
        let readiness = self.evaluate_readiness(context.mesh, tangle);
        let state = self.tangles.get_or_add_state(tangle);
        let readiness = state.limit_syncing(readiness, context.now.monotonic);
        state.waiting_time.take_if(|_| readiness == Readiness::Current);
        if readiness > state.readiness {
            state.readiness = readiness;
            for channel in state.peers.iter().filter_map(|peer| peer.channel) {
                context.engine.raise_readiness(context.io, channel, readiness);
            }
            self.caught_up_identities.extend((state.watcher_count > 0).then_some(*tangle));
            self.update_reads(context, tangle, readiness);
        }
    }

    fn find_need(&mut self, context: &mut Context, tangle: &TangleId) -> Need {
        let (state, mesh, now) = (self.tangles.get_or_add_state(tangle), &*context.mesh, context.now.monotonic);
        let is_home = mesh.get_homes(&tangle.0, &mut state.homes).contains(&RelayId::LOCAL);
        // A relay that cannot write fetches nothing, but still hands off.
        let is_writable = mesh.is_available(RelayId::LOCAL);
        if !is_home || state.waiting_time.is_some() {
            let replica_count = state.peers.iter().filter(|peer| peer.channel.is_some()).count();
            if state.watcher_count > 0 || context.engine.list_channels(tangle).len() > replica_count {
                state.demand_time = now;
                return if is_writable { Need::Serving } else { Need::None };
            }
            state.waiting_time = None;
        }
        if is_writable && self.damaged_tangles.contains(tangle) {
            return Need::Serving;
        }
        if is_writable && state.peers.iter().any(|peer| peer.content.is_some()) {
            return Need::Repair;
        }
        if is_home {
            return Need::None;
        }
        if state.peers.iter().all(|peer| peer.channel.is_none() || peer.direction == Direction::Outbound) {
            state.caught_up_epoch = 0;
        }
        if self.is_handoff_due(context, tangle) { Need::Handoff } else { Need::None }
    }

    /// Closes this relay's own channels that are idle, or that bring it posts that it no longer needs.
    fn close_unused_channels(&mut self, context: &mut Context, tangle: &TangleId) {
        let state = self.tangles.get_or_add_state(tangle);
        let is_followed = !state.peers.is_empty() && context.engine.has_live_followers(tangle, MIN_LIVE_FOLLOWERS);
        let idle_timeout = if is_followed { FOLLOWED_REPLICA_IDLE_TIMEOUT } else { REPLICA_IDLE_TIMEOUT };
        let is_idle = context.now.monotonic >= state.activity_time + idle_timeout;
        let needs_posts = context.mesh.list_available(&tangle.0, &mut state.homes).contains(&RelayId::LOCAL);
        let unused = state.peers.iter().filter(|peer| is_idle || (peer.is_synced && !needs_posts));
        let unused = unused.filter(|peer| !self.completeness.is_vote_awaited(tangle, peer.relay));
        let channels =
            unused.filter_map(|peer| peer.channel).filter(|&channel| context.engine.has_delivered_content(channel));
        for channel in channels.filter(|channel| channel.is_opener).collect::<Vec<_>>() {
            self.close_channel(context, tangle, channel);
        }
    }

    /// Sets the tangle's timer, or forgets a tangle that is neither stored nor used.
    fn schedule_next_reconciliation(
        &mut self,
        context: &mut Context,
        tangle: &TangleId,
        need: Need,
        deferral_end_time: Option<Duration>,
    ) {
        let (state, now) = (self.tangles.get_or_add_state(tangle), context.now.monotonic);
        state.peers.retain(|peer| peer.channel.is_some() || peer.content.is_some());
        state.peers.shrink_to_fit();
        let is_stored = context.engine.get_store().contains_tangle(tangle);
        let is_used = need != Need::None
            || state.watcher_count > 0
            || !state.peers.is_empty()
            || context.engine.has_channels(tangle)
            || self.damaged_tangles.contains(tangle);
        let homes = context.mesh.get_homes(&tangle.0, &mut state.homes);
        let is_home = homes.contains(&RelayId::LOCAL);
        // No index leads from the return of a home to an empty copy, whose channels to substitutes then become obsolete.
        let has_unindexed_channel = state.copy == LocalCopy::Empty
            && state
                .peers
                .iter()
                .any(|peer| peer.channel.is_some_and(|found| found.is_opener) && !homes.contains(&peer.relay));
        let get_future = |time: Duration| (time > now).then_some(time);
        let is_polled = !state.peers.is_empty() || (is_used && !is_stored) || state.copy == LocalCopy::HandedOff;
        let times = [
            state.waiting_time.and_then(|time| get_future(time + SYNCING_TIMEOUT)),
            state.peers.iter().filter_map(Replica::find_late_offer_timeout).min().and_then(get_future),
            deferral_end_time,
            (has_unindexed_channel || (!is_home && state.peers.iter().any(Replica::has_running_fetch)))
                .then_some(now + HANDOFF_DELAY),
            get_future(state.retry_time).filter(|_| need != Need::None),
            get_future(state.demand_time + HANDOFF_DELAY).filter(|_| is_stored && !is_home),
            (need == Need::Handoff && self.transfers.is_running(tangle)).then_some(now + REPLICA_RETRY_DELAY),
            (is_polled && !self.transfers.is_waiting(tangle))
                .then(|| get_future(state.activity_time + REPLICA_IDLE_TIMEOUT).unwrap_or(now + REPLICA_IDLE_TIMEOUT))
                // Thousands of tangles have this timer, and then share their wake-ups.
                .map(|time| round_down_time(time + WRITE_SLOT, WRITE_SLOT)),
        ];
        self.schedule.set_timer(tangle, times.into_iter().flatten().min());
        if !is_used {
            state.readiness = Readiness::Current;
        }
        self.schedule.set_awaited(tangle, state.readiness != Readiness::Current || need == Need::Serving);
        if !is_stored && !is_used {
            self.tangles.remove_state(tangle);
        }
    }
}

impl TangleState {
    /// Returns when the copy starts, if only listings offer the tangle to this substitute, its copy is deferred, and the homes'
    /// absence justifies none yet. Once it does, a holder's offer makes the tangle due.
    fn find_deferral_end(&mut self, context: &Context, tangle: &TangleId) -> Option<Duration> {
        let mesh = &*context.mesh;
        let fetches = || self.peers.iter().filter_map(|peer| peer.content.as_ref());
        let start_time = fetches().map(|content| content.start_time).min()?;
        let is_deferred = self.copy == LocalCopy::Empty
            && fetches().all(|content| content.kind == OfferKind::Inventory && !content.is_copy_requested)
            && !mesh.list_targets(&tangle.0, &mut self.homes, || false).relays.contains(&RelayId::LOCAL)
            && get_copy_priority(context, tangle, mesh.get_homes(&tangle.0, &mut self.homes), RelayId::LOCAL)
                == CopyPriority::Deferred;
        is_deferred.then_some(start_time + SMALL_COPY_DELAY)
    }

    /// Estimates the bytes that a source of the open offers sends before this relay has granted more.
    pub fn estimate_first_window(&self, stored_count: u32) -> u64 {
        let offered_count = self.peers.iter().filter_map(|peer| Some(peer.offer.as_ref()?.count)).max().unwrap_or(0);
        (u64::from(offered_count.saturating_sub(stored_count)) * ESTIMATED_POST_BYTES).min(BACKGROUND_WINDOW_BYTES)
    }

    /// Returns the kind and the size of the transfer that the open offers call for.
    fn classify_repair(&mut self, context: &Context, tangle: &TangleId, stored_count: u32) -> (TransferKind, u64) {
        let mesh = &*context.mesh;
        let homes = mesh.get_homes(&tangle.0, &mut self.homes);
        let offer = self.peers.iter().filter_map(|peer| peer.offer.as_ref()).min_by_key(|offer| offer.kind);
        // A substitute that has most of the tangle is only keeping up with it.
        if let Some(offer) = offer.filter(|offer| !homes.contains(&RelayId::LOCAL) && stored_count <= offer.count / 2)
            && offer.kind != OfferKind::Update
        {
            if get_copy_priority(context, tangle, homes, RelayId::LOCAL) == CopyPriority::SecondCopy {
                return (TransferKind::SecondCopy, offer.byte_count);
            }
            let reason = if let OfferKind::Copy(reason) = offer.kind { reason } else { CopyReason::SingleCopy };
            return (TransferKind::Copy(reason), offer.byte_count);
        }
        let is_home_inventory = |peer: &Replica| peer.has_inventory_offer() && homes.contains(&peer.relay);
        match self.peers.iter().any(is_home_inventory) {
            true if homes.iter().all(|&home| mesh.is_available(home)) => (TransferKind::InventoryRepair, 0),
            true if mesh.is_included(RelayId::LOCAL)
                && offer.is_some_and(|offer| offer.count <= stored_count + MAX_URGENT_REPAIR_POSTS) =>
            {
                (TransferKind::UrgentRepair, 0)
            }
            true => (TransferKind::SingleCopyRepair, 0),
            false if homes.contains(&RelayId::LOCAL) => (TransferKind::Repair, 0),
            false => (TransferKind::SubstituteRepair, 0),
        }
    }
}
