//! Replica channels: at most one for each tangle and pair of relays.

use tangle_core::TangleId;
use tangle_sync::{
    AcceptOptions, ChannelId, ChannelMessage, CloseReason, ConnectionId, Open, OpenOptions, Reader, Readiness,
    send_channel_message,
};

use super::Replication;
use crate::context::Context;
use crate::limits::{MAX_BACKGROUND_TRANSFERS, REPLICA_RETRY_DELAY};
use crate::placement::RelayId;

impl Replication {
    /// Opens the missing channels to the tangle's active relays, so that the next commit goes to them at once.
    pub fn open_active_channels(
        &mut self,
        context: &mut Context,
        tangle: &TangleId,
        first_unconfirmed_index: Option<u32>,
    ) {
        let state = self.tangles.entry(*tangle).or_default();
        let mut relays = context.mesh.list_active(&tangle.0, &mut state.homes);
        relays.retain(|relay| *relay != RelayId::LOCAL && state.get_channel(*relay).is_none());
        for relay in relays {
            self.open_channel(context, tangle, relay, first_unconfirmed_index);
        }
    }

    /// Opens the channels by which a served tangle can become current. A substitute cannot make an isolated home
    /// current, and the channel would copy the whole tangle to it ahead of the rate limit.
    pub(super) fn open_serving_channels(&mut self, context: &mut Context, tangle: &TangleId) {
        let state = self.tangles.entry(*tangle).or_default();
        let mut relays = context.mesh.list_active(&tangle.0, &mut state.homes);
        let homes = context.mesh.get_homes(&tangle.0, &mut state.homes);
        if self.is_isolated && !state.is_damaged && homes.contains(&RelayId::LOCAL) {
            relays.retain(|relay| homes.contains(relay));
        }
        for relay in relays {
            self.open_channel(context, tangle, relay, None);
        }
    }

    /// Opens a channel to `relay` unless there is one, or one has failed a moment ago.
    pub(super) fn open_channel(
        &mut self,
        context: &mut Context,
        tangle: &TangleId,
        relay: RelayId,
        first_unconfirmed_index: Option<u32>,
    ) {
        let state = self.tangles.entry(*tangle).or_default();
        let is_needed =
            relay != RelayId::LOCAL && state.get_channel(relay).is_none() && context.now.monotonic >= state.retry_time;
        let Some(&link) = context.mesh.get_link(relay).filter(|_| is_needed) else { return };
        let options = OpenOptions {
            tangle: *tangle,
            reader: Reader::Relay,
            salt: link.salt,
            is_blinded: false,
            first_unconfirmed_index,
            batch_size: MAX_BACKGROUND_TRANSFERS,
            has_hint: false,
            always_sends_synced: true,
            readiness: self.get_replica_readiness(context, tangle),
        };
        let channel = context.engine.open_channel(context.io, link.connection, options);
        self.record_channel(context, tangle, relay, channel);
    }

    /// Answers another relay's `Open`.
    pub fn accept_channel(&mut self, context: &mut Context, relay: RelayId, channel: ChannelId, open: &Open) {
        let Some(&link) = context.mesh.get_link(relay).filter(|_| relay != RelayId::LOCAL) else { return };
        let tangle = open.tangle;
        let state = self.tangles.entry(tangle).or_default();
        state.demand_time = context.now.monotonic;
        let existing = state.get_channel(relay);
        // When both ends open at once, both keep the channel of the lower key.
        if existing.is_some_and(|existing| existing.is_opener)
            && context.mesh.get_key(RelayId::LOCAL) < context.mesh.get_key(relay)
        {
            return send_channel_message(context.io, channel, &ChannelMessage::Close(CloseReason::Finished));
        }
        let readiness = self.get_replica_readiness(context, &tangle);
        let options = AcceptOptions { tangle, reader: Reader::Relay, salt: link.salt, is_proxied: false, readiness };
        if context.engine.accept_channel(context.io, channel, open, options) {
            if let Some(existing) = existing {
                context.engine.close_channel(context.io, existing, CloseReason::Finished);
            }
            self.record_channel(context, &tangle, relay, channel);
        }
    }

    /// Two relays that wait for each other would never finish, so a replica channel is at least `Stale`.
    fn get_replica_readiness(&mut self, context: &Context, tangle: &TangleId) -> Readiness {
        let readiness = self.evaluate_readiness(context.mesh, tangle).max(Readiness::Stale);
        self.tangles.entry(*tangle).and_modify(|state| state.readiness = state.readiness.min(readiness));
        readiness
    }

    fn record_channel(&mut self, context: &Context, tangle: &TangleId, relay: RelayId, channel: ChannelId) {
        let state = self.tangles.entry(*tangle).or_default();
        state.activity_time = context.now.monotonic;
        let replica = state.get_or_add_replica(relay);
        (replica.channel, replica.is_synced) = (Some(channel), false);
        self.due_reviews.insert(*tangle);
    }

    pub(super) fn close_channel(&mut self, context: &mut Context, tangle: &TangleId, channel: ChannelId) {
        context.engine.close_channel(context.io, channel, CloseReason::Finished);
        self.remove_channel(tangle, channel);
    }

    /// Returns the relay of `channel` if that is a replica channel.
    fn remove_channel(&mut self, tangle: &TangleId, channel: ChannelId) -> Option<RelayId> {
        let replica = self.tangles.get_mut(tangle)?.peers.iter_mut().find(|peer| peer.channel == Some(channel))?;
        (replica.channel, replica.is_synced) = (None, false);
        self.due_reviews.insert(*tangle);
        Some(replica.relay)
    }

    pub fn handle_synced(&mut self, context: &mut Context, tangle: &TangleId, channel: ChannelId, is_current: bool) {
        // The event may have been queued before the channel was closed for a new epoch.
        let is_open = context.engine.get_tangle(channel).is_some();
        let Some(state) = self.tangles.get_mut(tangle).filter(|_| is_open) else { return };
        let Some(replica) = state.peers.iter_mut().find(|peer| peer.channel == Some(channel)) else { return };
        replica.is_synced = true;
        if is_current {
            self.inherit_currentness(tangle);
        }
        self.due_reviews.insert(*tangle);
    }

    pub fn handle_delivered(&mut self, context: &mut Context, tangle: &TangleId) {
        if let Some(state) = self.tangles.get_mut(tangle)
            && !context.mesh.get_homes(&tangle.0, &mut state.homes).contains(&RelayId::LOCAL)
        {
            self.due_reviews.insert(*tangle);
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
        let state = self.tangles.entry(*tangle).or_default();
        if !matches!(reason, CloseReason::Finished | CloseReason::Resync) {
            tracing::debug!(%tangle, %reason, "a replica channel failed");
            state.retry_time = context.now.monotonic + REPLICA_RETRY_DELAY;
        }
        if context.mesh.list_active(&tangle.0, &mut state.homes).contains(&relay) {
            self.queue_offer(context, relay, tangle);
        }
    }

    pub fn handle_link_down(&mut self, context: &mut Context, relay: RelayId, link: ConnectionId) {
        for (channel, tangle) in context.engine.remove_connection(link) {
            self.remove_channel(&tangle, channel);
        }
        self.discard_offers(relay);
        self.handle_view_change(context);
    }
}
