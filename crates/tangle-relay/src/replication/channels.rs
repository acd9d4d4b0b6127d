//! Replica channels: at most one for each tangle and pair of relays.

use tangle_core::TangleId;
use tangle_sync::limits::{BACKGROUND_WINDOW_BYTES, OPEN_WINDOW_BUDGET_BYTES};
use tangle_sync::{
    AcceptOptions, Access, ChannelId, ChannelMessage, CloseReason, Engine, Open, OpenOptions, Reader, Readiness,
    SyncStatus, send_channel_message,
};

use super::Replication;
use super::tangles::{Direction, LocalCopy};
use crate::context::Context;
use crate::limits::{MAX_BACKGROUND_TRANSFERS, REPLICA_RETRY_DELAY};
use crate::placement::{RelayId, RelaySet};

/// Tells whether the peer of `channel` has acknowledged the whole committed log as durable, with its content.
pub(super) fn has_delivered_log(engine: &mut Engine, channel: ChannelId) -> bool {
    engine.has_delivered_content(channel) && engine.get_stream_offsets(channel).is_some_and(|found| found.has_sent_log)
}

impl Replication {
    /// Opens the missing channels to the tangle's active relays, so that the next commit goes to them at once.
    pub fn open_active_channels(
        &mut self,
        context: &mut Context,
        tangle: &TangleId,
        first_unconfirmed_index: Option<u32>,
    ) {
        let relays = context.mesh.list_active(&tangle.0, &mut self.tangles.get_or_add_state(tangle).homes);
        self.open_channels(context, tangle, &relays, first_unconfirmed_index);
    }

    fn open_channels(
        &mut self,
        context: &mut Context,
        tangle: &TangleId,
        relays: &[RelayId],
        first_unconfirmed_index: Option<u32>,
    ) {
        for &relay in relays.iter().filter(|&&relay| relay != RelayId::LOCAL) {
            let is_new = self.tangles.get_or_add_state(tangle).get_channel(relay).is_none()
                && self.open_channel(context, tangle, relay, first_unconfirmed_index).is_some();
            let is_spare = self.is_spare_channel(context, tangle, relay);
            if is_new || !is_spare {
                self.set_background(context, (tangle, relay), is_spare);
            }
        }
    }

    /// A gateway that asks this relay for a receipt sees it as active. The relay that has the post may not.
    ///
    /// Returns whether this relay is a substitute, whose demand for the copy lasts only `HANDOFF_DELAY`.
    pub fn prepare_receipt(&mut self, context: &mut Context, tangle: &TangleId) -> bool {
        let is_substitute = !self.tangles.list_homes(context.mesh, tangle).contains(&RelayId::LOCAL);
        if is_substitute && context.mesh.is_available(RelayId::LOCAL) {
            let state = self.tangles.get_or_add_state(tangle);
            state.demand_time = context.now.monotonic;
            let mut relays = context.mesh.list_active(&tangle.0, &mut state.homes);
            let homes = context.mesh.get_homes(&tangle.0, &mut state.homes);
            // A channel between two substitutes would bring each of them the whole copy twice, and echo it to the home.
            if relays.iter().any(|relay| homes.contains(relay) && context.mesh.is_included(*relay)) {
                // A home that is catching up would get its backlog from each substitute too.
                relays.retain(|relay| homes.contains(relay) && !context.mesh.is_catching_up(*relay));
            }
            self.open_channels(context, tangle, &relays, None);
            self.schedule.mark_due(tangle);
        }
        let replicas = self.tangles.find_state(tangle).into_iter().flat_map(|state| &state.peers);
        for relay in replicas.map(|replica| replica.relay) {
            if !self.is_spare_channel(context, tangle, relay) {
                self.set_background(context, (tangle, relay), false);
            }
        }
        is_substitute
    }

    /// Opens the channels by which a served tangle can become current. A channel from a home would copy the whole tangle to
    /// a substitute ahead of the rate limit, so it must have posts that the home needs.
    pub(super) fn open_serving_channels(&mut self, context: &mut Context, tangle: &TangleId) {
        let state = self.tangles.get_or_add_state(tangle);
        let mut relays = context.mesh.list_active(&tangle.0, &mut state.homes);
        let homes = RelaySet::from_slice(context.mesh.get_homes(&tangle.0, &mut state.homes));
        if homes.contains(&RelayId::LOCAL)
            && !self.damaged_tangles.contains(tangle)
            && relays.iter().any(|relay| !homes.contains(relay))
        {
            let stamp = self.create_receipt_stamp(context.mesh, tangle, &context.mesh.get_intervals(&tangle.0, &homes));
            let is_complete = stamp.is_acting && stamp.is_complete;
            let is_source = |&home: &RelayId| home != RelayId::LOCAL && context.mesh.has_included_store(home);
            // A vote opens the channel to a substitute that has further posts.
            let needs_source = !is_complete && !self.epoch.is_isolated && !homes.iter().any(is_source);
            let substitutes = context.mesh.list_acting_substitutes(&tangle.0, &homes);
            relays.retain(|relay| homes.contains(relay) || (needs_source && substitutes.contains(relay)));
        }
        for relay in relays {
            self.open_channel(context, tangle, relay, None);
        }
    }

    /// Opens a channel to `relay`, which gets posts by it only if it is active.
    pub(super) fn open_channel(
        &mut self,
        context: &mut Context,
        tangle: &TangleId,
        relay: RelayId,
        first_unconfirmed_index: Option<u32>,
    ) -> Option<ChannelId> {
        let active = context.mesh.list_active(&tangle.0, &mut self.tangles.get_or_add_state(tangle).homes);
        self.open_directed_channel(context, tangle, relay, (first_unconfirmed_index, active.contains(&relay)))
    }

    /// Opens a channel to `relay` unless there is one, or one has failed a moment ago.
    pub(super) fn open_directed_channel(
        &mut self,
        context: &mut Context,
        tangle: &TangleId,
        relay: RelayId,
        (first_unconfirmed_index, sends_posts): (Option<u32>, bool),
    ) -> Option<ChannelId> {
        let state = self.tangles.get_or_add_state(tangle);
        // A source that keeps failing must not postpone another one's offer for ever.
        let is_new_source =
            state.find_replica(relay).is_some_and(|found| found.offer.is_some() && found.failure_time.is_none());
        let is_needed = relay != RelayId::LOCAL
            && state.get_channel(relay).is_none()
            && (is_new_source || context.now.monotonic >= state.retry_time);
        let peer_connection = *context.mesh.get_connection(relay).filter(|_| is_needed)?;
        let options = OpenOptions {
            tangle: *tangle,
            reader: Reader::Relay,
            salt: peer_connection.salt,
            is_blinded: false,
            first_unconfirmed_index,
            batch_size: match self.pacer.is_pacing() && self.transfers.is_running_in_background(tangle) {
                true => (OPEN_WINDOW_BUDGET_BYTES / BACKGROUND_WINDOW_BYTES) as usize,
                false => MAX_BACKGROUND_TRANSFERS,
            },
            has_hint: false,
            always_sends_synced: true,
            readiness: self.get_replica_readiness(context, tangle),
        };
        let channel = context.engine.open_channel(context.io, peer_connection.id, options);
        // The peer counts this copy only while its commits are acknowledged.
        context.engine.enable_commit_acks(context.io, channel);
        self.record_channel(context, tangle, relay, channel, sends_posts);
        Some(channel)
    }

    /// Answers another relay's `Open`.
    pub fn accept_channel(&mut self, context: &mut Context, relay: RelayId, channel: ChannelId, open: &Open) {
        let Some(&peer_connection) = context.mesh.get_connection(relay).filter(|_| relay != RelayId::LOCAL) else {
            return;
        };
        let tangle = open.tangle;
        let state = self.tangles.get_or_add_state(&tangle);
        state.demand_time = context.now.monotonic;
        let is_handoff = self.peers[relay.to_index()].announced_handoff.take() == Some(tangle);
        let sends_posts = !is_handoff || context.mesh.list_active(&tangle.0, &mut state.homes).contains(&relay);
        let existing = state.get_channel(relay);
        // When both ends open at once, both keep the channel of the lower key.
        if existing.is_some_and(|existing| existing.is_opener)
            && context.mesh.get_key(RelayId::LOCAL) < context.mesh.get_key(relay)
        {
            return send_channel_message(context.io, channel, &ChannelMessage::Close(CloseReason::Finished));
        }
        let readiness = self.get_replica_readiness(context, &tangle);
        let options = AcceptOptions {
            tangle,
            reader: Reader::Relay,
            salt: peer_connection.salt,
            gateway_features: None,
            readiness,
        };
        if context.engine.accept_channel(context.io, channel, open, options) {
            if let Some(existing) = existing {
                context.engine.close_channel(context.io, existing, CloseReason::Finished);
            }
            self.record_channel(context, &tangle, relay, channel, sends_posts);
        }
    }

    /// Two relays that wait for each other would never finish, so a replica channel is at least `Stale`.
    fn get_replica_readiness(&mut self, context: &Context, tangle: &TangleId) -> Readiness {
        let readiness = self.evaluate_readiness(context.mesh, tangle).max(Readiness::Stale);
        let state = self.tangles.get_or_add_state(tangle);
        state.readiness = state.readiness.min(readiness);
        readiness
    }

    fn record_channel(
        &mut self,
        context: &mut Context,
        tangle: &TangleId,
        relay: RelayId,
        channel: ChannelId,
        sends_posts: bool,
    ) {
        let state = self.tangles.get_or_add_state(tangle);
        state.activity_time = context.now.monotonic;
        let replica = state.get_or_add_replica(relay);
        (replica.channel, replica.is_synced, replica.unacknowledged) = (Some(channel), false, None);
        (replica.source_current_view, replica.late_offer_time, replica.is_handoff) = (None, None, false);
        replica.direction = if sends_posts { Direction::Both } else { Direction::Inbound };
        replica.opened_count = Some(context.engine.get_store().get_committed_log(tangle).len());
        replica.content.iter_mut().for_each(|content| content.is_awaited = false);
        if !sends_posts {
            context.engine.set_receive_only(context.io, channel);
        }
        // Handoffs and substitutes' copies wait for their `Ack`s. Between homes, only the status reads them.
        let homes = context.mesh.get_homes(&tangle.0, &mut state.homes);
        if homes.contains(&relay) && homes.contains(&RelayId::LOCAL) {
            context.engine.enable_deferred_acks(channel);
        }
        self.set_local_pacing(context, (relay, channel), false);
        self.schedule.mark_due(tangle);
    }

    /// Closes the one-way channels that have done their job or are in the way, and this relay's own channels to relays
    /// that no longer need new posts. Otherwise a home would pass all that it fetches on to its former substitutes.
    pub(super) fn close_obsolete_channels(&mut self, context: &mut Context, tangle: &TangleId, is_handing_off: bool) {
        let state = self.tangles.get_or_add_state(tangle);
        if state.peers.is_empty() {
            return;
        }
        let active = context.mesh.list_active(&tangle.0, &mut state.homes);
        let mut former_substitutes = RelaySet::from_iter(state.peers.iter().map(|peer| peer.relay));
        former_substitutes
            .retain(|relay| !active.contains(relay) && !state.is_copy_expected(context.mesh, tangle, *relay));
        let mut obsolete = Vec::new();
        for (peer, channel) in state.peers.iter().filter_map(|peer| Some((peer, peer.channel?))) {
            let is_active = active.contains(&peer.relay);
            let is_fetched = channel.is_opener
                && peer.is_synced
                && peer.content.is_none()
                && !self.completeness.is_vote_awaited(tangle, peer.relay);
            let is_obsolete = match peer.direction {
                Direction::Both => {
                    is_fetched
                        && !is_active
                        && !is_handing_off
                        && (former_substitutes.contains(&peer.relay) || context.engine.has_delivered_content(channel))
                }
                Direction::Inbound => is_fetched || is_active || is_handing_off,
                Direction::Outbound => channel.is_opener && !is_handing_off,
            };
            obsolete.extend(is_obsolete.then_some((peer.relay, channel, is_active)));
        }
        for (relay, channel, is_active) in obsolete {
            self.close_channel(context, tangle, channel);
            if is_active {
                self.offer_update(context, relay, tangle);
            }
        }
    }

    pub(super) fn close_channel(&mut self, context: &mut Context, tangle: &TangleId, channel: ChannelId) {
        let is_delivered = has_delivered_log(context.engine, channel);
        context.engine.close_channel(context.io, channel, CloseReason::Finished);
        if let Some(relay) = self.remove_channel(tangle, channel).filter(|_| is_delivered) {
            self.tangles.get_or_add_state(tangle).unoffered_homes.retain(|home| *home != relay);
        }
    }

    /// Closes the channels that have not brought the posts of a late offer, so that new ones compare the whole logs.
    pub(super) fn close_late_channels(&mut self, context: &mut Context, tangle: &TangleId) {
        let (state, now) = (self.tangles.get_or_add_state(tangle), context.now.monotonic);
        let late =
            state.peers.iter().filter(|peer| peer.find_late_offer_timeout().is_some_and(|timeout| now >= timeout));
        for channel in Vec::from_iter(late.filter_map(|peer| peer.channel)) {
            self.close_channel(context, tangle, channel);
        }
    }

    /// Returns the relay of `channel` if that is a replica channel.
    pub(super) fn remove_channel(&mut self, tangle: &TangleId, channel: ChannelId) -> Option<RelayId> {
        self.reads.remove_read(tangle, channel);
        let replica =
            self.tangles.find_state_mut(tangle)?.peers.iter_mut().find(|peer| peer.channel == Some(channel))?;
        (replica.channel, replica.is_synced) = (None, false);
        self.schedule.mark_due(tangle);
        Some(replica.relay)
    }

    pub fn handle_synced(&mut self, context: &mut Context, tangle: &TangleId, channel: ChannelId, status: SyncStatus) {
        // The event may have been queued before the channel was closed for a new epoch.
        let is_open = context.engine.get_tangle(channel).is_some();
        let Some(state) = self.tangles.find_state_mut(tangle).filter(|_| is_open) else { return };
        let Some(replica) = state.peers.iter_mut().find(|peer| peer.channel == Some(channel)) else { return };
        let relay = replica.relay;
        replica.is_synced = status.access == Access::Full;
        if !replica.is_synced {
            replica.direction = Direction::Outbound;
        }
        let position = context.mesh.fleet.find_position(&context.mesh.get_key(relay));
        replica.source_current_view = position.map(|found| found.view).filter(|_| status.is_current);
        self.renew_votes(context, relay, tangle);
        self.schedule.mark_due(tangle);
    }

    pub fn handle_delivered(&mut self, context: &mut Context, tangle: &TangleId, channel: ChannelId) {
        let Some(state) = self.tangles.find_state_mut(tangle) else { return };
        for replica in state.peers.iter_mut().filter(|replica| replica.channel == Some(channel)) {
            replica.unacknowledged.take_if(|_| context.engine.is_delivered(channel));
        }
        // A channel to or from a relay that is no home may have done its job.
        let homes = context.mesh.get_homes(&tangle.0, &mut state.homes);
        if !homes.contains(&RelayId::LOCAL) || state.peers.iter().any(|peer| !homes.contains(&peer.relay)) {
            self.schedule.mark_due(tangle);
        }
    }

    /// Posts may have been on their way, so the end of a replica channel is followed by an offer.
    pub fn handle_closed(
        &mut self,
        context: &mut Context,
        tangle: &TangleId,
        channel: ChannelId,
        reason: &CloseReason,
    ) {
        let Some(relay) = self.remove_channel(tangle, channel) else { return };
        let state = self.tangles.get_or_add_state(tangle);
        // Retries would keep postponing the channels to the other relays. Its next offer asks again.
        if state.find_replica(relay).is_some_and(|replica| replica.is_fallback_source(context.mesh))
            && matches!(reason, CloseReason::Refused(_) | CloseReason::TimedOut)
        {
            self.remove_content_fetch((relay, tangle), |_| true);
        }
        let state = self.tangles.get_or_add_state(tangle);
        if !matches!(reason, CloseReason::Finished | CloseReason::Resync) {
            tracing::debug!(%tangle, %reason, "a replica channel failed");
            state.get_or_add_replica(relay).failure_time = Some(context.now.monotonic);
            state.retry_time = context.now.monotonic + REPLICA_RETRY_DELAY;
        }
        // The peer has fetched this copy with its content. It holds more, so another offer would only make it fetch again, for ever.
        let count = context.engine.get_store().get_committed_log(tangle).len();
        let direction =
            state.find_replica(relay).filter(|found| found.opened_count == Some(count)).map(|found| found.direction);
        let is_fetched = *reason == CloseReason::Finished && direction == Some(Direction::Outbound);
        // Each fetch would also postpone the handoff, which delivers the whole copy.
        let awaits_handoff = direction.is_some()
            && !channel.is_opener
            && state.copy == LocalCopy::Stored
            && state.list_recipients(context.mesh, tangle).is_some();
        if !is_fetched && !awaits_handoff {
            self.offer_update(context, relay, tangle);
        }
    }
}
