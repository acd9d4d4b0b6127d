//! The review of one tangle: from its state and the present view, start or end whatever it needs.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_sync::Readiness;

use super::Replication;
use super::state::Direction;
use crate::context::Context;
use crate::limits::{
    HANDOFF_DELAY, MAX_BACKGROUND_TRANSFERS, OFFER_EXPIRY, REPLICA_IDLE_TIMEOUT, REPLICA_RETRY_DELAY, SYNCING_TIMEOUT,
};
use crate::placement::{RelayId, RelaySet};

/// What a tangle needs channels for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Need {
    /// A device waits, or is served by a relay that is not a home: channels to all active relays stay open.
    Serving,
    /// Another relay has offered posts that are missing here.
    Repair,
    /// The copy belongs elsewhere, and is dropped once all homes have it.
    Handoff,
    None,
}

impl Replication {
    pub(super) fn review_tangle(&mut self, context: &mut Context, tangle: &TangleId) {
        if !self.tangles.contains_key(tangle) {
            return;
        }
        self.resolve_offers(context, tangle);
        if self.transfer_count < MAX_BACKGROUND_TRANSFERS && !self.tangles[tangle].is_fetching() {
            self.resolve_smaller_offers(context, tangle);
        }
        self.raise_readiness(context, tangle);
        let need = self.find_need(context, tangle);
        tracing::trace!(%tangle, ?need, state = ?self.tangles[tangle], epoch = ?self.epoch, "reviewing a tangle");
        self.close_obsolete_channels(context, tangle, need == Need::Handoff);
        let has_slot = self.update_transfer_slot(context, tangle, need);
        let state = self.tangles.entry(*tangle).or_default();
        // One source at a time: after the first has been fetched, the other offers usually match.
        let is_idle = !state.is_fetching();
        let homes = context.mesh.get_homes(&tangle.0, &mut state.homes);
        let sources = state.peers.iter().filter(|peer| peer.offer.is_some() && is_idle).map(|peer| peer.relay);
        let source = sources.min_by_key(|relay| !homes.contains(relay));
        match (need, source) {
            (Need::Serving, Some(relay)) => self.open_channel(context, tangle, relay, None),
            (Need::Serving, None) if state.peers.iter().all(|peer| peer.offer.is_none()) => {
                self.open_serving_channels(context, tangle);
            }
            (Need::Repair, Some(relay)) if has_slot => self.open_channel(context, tangle, relay, None),
            (Need::Handoff, _) if has_slot => self.hand_off(context, tangle),
            (Need::None, _) => self.close_unused_channels(context, tangle),
            _ => {}
        }
        self.finish_review(context, tangle, need);
    }

    fn raise_readiness(&mut self, context: &mut Context, tangle: &TangleId) {
        if self.tangles.get(tangle).is_none_or(|state| state.readiness == Readiness::Current) {
            return;
        }
        let readiness = self.evaluate_readiness(context.mesh, tangle);
        let state = self.tangles.entry(*tangle).or_default();
        let readiness = state.limit_syncing(readiness, context.now.monotonic);
        if readiness == Readiness::Current {
            state.waiting_time = None;
            self.is_progress_stale |= std::mem::take(&mut state.is_damaged);
        }
        if readiness > state.readiness {
            state.readiness = readiness;
            for channel in context.engine.list_channels(tangle) {
                context.engine.raise_readiness(context.io, channel, readiness);
            }
            self.caught_up_identities.extend((state.watcher_count > 0).then_some(*tangle));
        }
    }

    fn find_need(&mut self, context: &mut Context, tangle: &TangleId) -> Need {
        let (state, mesh, now) = (self.tangles.entry(*tangle).or_default(), &*context.mesh, context.now.monotonic);
        if !mesh.is_available(RelayId::LOCAL) {
            return Need::None;
        }
        let homes = mesh.get_homes(&tangle.0, &mut state.homes).clone();
        let is_home = homes.contains(&RelayId::LOCAL);
        if !is_home || state.waiting_time.is_some() {
            let replica_count = state.peers.iter().filter(|peer| peer.channel.is_some()).count();
            if state.watcher_count > 0 || context.engine.list_channels(tangle).len() > replica_count {
                state.demand_time = now;
                return Need::Serving;
            }
            state.waiting_time = None;
        }
        if state.is_damaged {
            return Need::Serving;
        }
        // An offer that has waited for a slot is outdated once its sender reaches all homes.
        if !is_home && now >= state.demand_time + OFFER_EXPIRY {
            for peer in state.peers.iter_mut().filter(|peer| mesh.can_reach_all(peer.relay, &homes)) {
                peer.offer.take_if(|(_, is_inventory)| !*is_inventory);
            }
        }
        if state.peers.iter().any(|peer| peer.offer.is_some()) {
            return Need::Repair;
        }
        if is_home || mesh.list_targets(&tangle.0, &mut state.homes).contains(&RelayId::LOCAL) {
            return Need::None;
        }
        // A relay that opened a channel to this one sees it as active, and would only copy the tangle back.
        if state.peers.iter().any(|peer| peer.channel.is_some_and(|channel| !channel.is_opener)) {
            state.demand_time = now;
        }
        if state.peers.iter().all(|peer| peer.channel.is_none() || peer.direction == Direction::Outbound) {
            state.current_epoch = 0;
        }
        let is_due = now >= state.demand_time + HANDOFF_DELAY && context.engine.get_store().contains_tangle(tangle);
        let can_confirm = !homes.is_empty() && homes.iter().all(|&home| mesh.is_available(home));
        let is_unneeded = mesh.are_mutually_available(&homes) || !mesh.is_in_service(RelayId::LOCAL);
        if is_due && can_confirm && is_unneeded { Need::Handoff } else { Need::None }
    }

    /// Takes or releases a slot for a background transfer, and tells whether the tangle holds one.
    fn update_transfer_slot(&mut self, context: &mut Context, tangle: &TangleId, need: Need) -> bool {
        let state = self.tangles.entry(*tangle).or_default();
        if !matches!(need, Need::Repair | Need::Handoff) {
            self.transfer_count -= usize::from(std::mem::take(&mut state.is_transferring));
        } else if !state.is_transferring && need == Need::Handoff {
            self.pacer.handoffs.insert(*tangle);
        } else if !state.is_transferring && self.transfer_count < MAX_BACKGROUND_TRANSFERS {
            state.is_transferring = true;
            self.transfer_count += 1;
            context.counters.repair_count += 1;
        } else if !state.is_transferring && !std::mem::replace(&mut state.is_queued, true) {
            // What another home's inventory offers is what devices lack. The other offers mostly repeat it.
            let homes = context.mesh.get_homes(&tangle.0, &mut state.homes);
            match state.peers.iter().any(|peer| matches!(peer.offer, Some((_, true))) && homes.contains(&peer.relay)) {
                true => self.transfer_queue.push_front(*tangle),
                false => self.transfer_queue.push_back(*tangle),
            }
        }
        state.is_transferring
    }

    /// Syncs with every home, and drops the copy once each has acknowledged all of it as durable.
    fn hand_off(&mut self, context: &mut Context, tangle: &TangleId) {
        let state = self.tangles.entry(*tangle).or_default();
        let homes: RelaySet = context.mesh.get_homes(&tangle.0, &mut state.homes).clone();
        for &home in &homes {
            self.open_handoff_channel(context, tangle, home);
        }
        let state = self.tangles.entry(*tangle).or_default();
        let is_confirmed =
            |home: &RelayId| state.get_channel(*home).is_some_and(|channel| context.engine.is_delivered(channel));
        // The store refuses while a post of the tangle is pending, so nothing beyond the delivered log is dropped.
        if !homes.iter().all(is_confirmed) || context.engine.get_store_mut().drop_tangle(tangle).is_err() {
            return;
        }
        tracing::debug!(%tangle, "handed off a copy");
        context.counters.handoff_count += 1;
        (state.current_epoch, state.has_posts) = (0, false);
        for channel in state.peers.iter().filter_map(|peer| peer.channel).collect::<Vec<_>>() {
            self.close_channel(context, tangle, channel);
        }
    }

    /// Closes this relay's own channels that are idle, or that bring it posts that it no longer needs.
    fn close_unused_channels(&mut self, context: &mut Context, tangle: &TangleId) {
        let state = self.tangles.entry(*tangle).or_default();
        let is_idle = context.now.monotonic >= state.activity_time + REPLICA_IDLE_TIMEOUT;
        let is_local_active = context.mesh.list_active(&tangle.0, &mut state.homes).contains(&RelayId::LOCAL);
        let unused = state.peers.iter().filter(|peer| is_idle || (peer.is_synced && !is_local_active));
        let channels = unused.filter_map(|peer| peer.channel).filter(|&channel| context.engine.is_delivered(channel));
        for channel in channels.filter(|channel| channel.is_opener).collect::<Vec<_>>() {
            self.close_channel(context, tangle, channel);
        }
    }

    /// Sets the time of the next review, or forgets a tangle that is neither stored nor used.
    fn finish_review(&mut self, context: &mut Context, tangle: &TangleId, need: Need) {
        let (state, now) = (self.tangles.entry(*tangle).or_default(), context.now.monotonic);
        state.peers.retain(|peer| peer.channel.is_some() || peer.offer.is_some());
        state.peers.shrink_to_fit();
        let is_stored = context.engine.get_store().contains_tangle(tangle);
        let is_used = need != Need::None
            || state.watcher_count > 0
            || !state.peers.is_empty()
            || context.engine.has_channels(tangle);
        let is_target = context.mesh.list_targets(&tangle.0, &mut state.homes).contains(&RelayId::LOCAL);
        let is_waiting_for_slot = state.is_queued && !state.is_transferring;
        let get_future = |time: Duration| (time > now).then_some(time);
        let times = [
            state.waiting_time.and_then(|time| get_future(time + SYNCING_TIMEOUT)),
            get_future(state.retry_time).filter(|_| need != Need::None),
            get_future(state.demand_time + HANDOFF_DELAY).filter(|_| is_stored && !is_target),
            (need == Need::Handoff && state.is_transferring).then_some(now + REPLICA_RETRY_DELAY),
            (!is_waiting_for_slot && (!state.peers.is_empty() || (is_used && !is_stored)))
                .then(|| get_future(state.activity_time + REPLICA_IDLE_TIMEOUT).unwrap_or(now + REPLICA_IDLE_TIMEOUT)),
        ];
        let review_time = times.into_iter().flatten().min();
        if review_time != state.review_time {
            if let Some(time) = std::mem::replace(&mut state.review_time, review_time) {
                self.review_timers.remove(&(time, *tangle));
            }
            self.review_timers.extend(review_time.map(|time| (time, *tangle)));
        }
        if !is_stored && !is_used {
            self.tangles.swap_remove(tangle);
        } else if !is_used {
            state.readiness = Readiness::Current;
        }
    }
}
