//! Telling the devices in the background to open their channels again, at a bounded rate.
//!
//! Each lost home concerns most devices of every gateway. Telling all at once multiplies the fleet's packets, which loses
//! further connections. So those in the background wait, and each gets all of its `Close`s in one write.

use std::collections::VecDeque;

use foldhash::HashMap;
use tangle_sync::{ChannelId, ChannelMessage, CloseReason, ConnectionId, send_channel_message};

use super::Gateway;
use super::urgency::Pace;
use crate::context::Context;
use crate::limits::{RESYNCED_CHANNELS_PER_TICK, RESYNCED_DEVICES_PER_TICK, THROTTLING_WAITING_OPENS};
use crate::placement::RelayId;

#[derive(Default)]
pub(super) struct ResyncQueue {
    /// The channels whose routes have ended, and whose devices do not know that yet.
    channels: HashMap<ConnectionId, Vec<ChannelId>>,
    /// The oldest first. It may also have connections that have left `channels`.
    connections: VecDeque<ConnectionId>,
    /// What has been sent in this tick.
    device_count: usize,
    channel_count: usize,
    max_device_count_override: Option<usize>,
}

impl ResyncQueue {
    pub fn renew_budget(&mut self) {
        (self.device_count, self.channel_count) = (0, 0);
    }

    /// Sends the `Close`s that wait for `connection`.
    pub fn send_closes(&mut self, context: &mut Context, connection: ConnectionId) {
        let Some(channels) = self.remove_connection(connection) else { return };
        (self.device_count, self.channel_count) = (self.device_count + 1, self.channel_count + channels.len());
        for channel in channels {
            send_channel_message(context.io, channel, &ChannelMessage::Close(CloseReason::Resync));
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) -> Option<Vec<ChannelId>> {
        (!self.channels.is_empty()).then(|| self.channels.remove(&connection))?
    }
}

impl Gateway {
    pub fn override_resync_limit(&mut self, device_count: usize) {
        self.resyncs.max_device_count_override = Some(device_count);
    }

    /// Queues the `Close` of a channel that has had its answer, if its device is in the background. Returns whether it did.
    pub(super) fn queue_resync(&mut self, channel: ChannelId) -> bool {
        if self.sessions.get(&channel.connection).is_none_or(|session| session.pace == Pace::Foreground) {
            return false;
        }
        let channels = self.resyncs.channels.entry(channel.connection).or_default();
        self.resyncs.connections.extend(channels.is_empty().then_some(channel.connection));
        channels.push(channel);
        true
    }

    pub(super) fn send_due_resyncs(&mut self, context: &mut Context) {
        if self.resyncs.connections.is_empty() {
            return;
        }
        // Further `Open`s would only wait too, or go to substitutes and move again once the homes are back.
        let is_throttled = self.open_windows.get_waiting_count() > THROTTLING_WAITING_OPENS
            || context.mesh.is_isolated()
            || !context.mesh.is_included(RelayId::LOCAL);
        let [max_device_count, max_channel_count] = [RESYNCED_DEVICES_PER_TICK, RESYNCED_CHANNELS_PER_TICK]
            .map(|budget| self.spare_time.scale_budget(budget, is_throttled));
        let queue = &mut self.resyncs;
        while queue.device_count < queue.max_device_count_override.unwrap_or(max_device_count)
            && queue.channel_count < max_channel_count
            && let Some(connection) = queue.connections.pop_front()
        {
            queue.send_closes(context, connection);
        }
    }
}
