//! Delivering broadcasts, and bounding what is queued for devices that do not read.

use bytes::Bytes;
use tangle_core::TangleId;
use tangle_sync::limits::SEND_QUEUE_BYTES;
use tangle_sync::{CloseReason, ConnectionId};

use super::Gateway;
use super::routes::Delivery;
use crate::context::Context;
use crate::limits::{MAX_DEVICE_QUEUE_BYTES, SLOW_CONSUMER_QUEUE_BYTES};

impl Gateway {
    pub fn handle_broadcast(
        &mut self,
        context: &mut Context,
        peer_connection: ConnectionId,
        tangle: &TangleId,
        origin: Option<u64>,
        body: &Bytes,
    ) {
        let Some(subscription) = self.routes.find_subscription(peer_connection, tangle) else { return };
        let is_bulk = subscription.record_broadcast(context.now.monotonic, body.len());
        let mut held_routes = Vec::new();
        let channels = self.routes.iterate_followers(tangle).filter_map(|(id, route)| {
            if route.delivery == Delivery::Held {
                held_routes.push(id);
            }
            (route.delivery == Delivery::Live && Some(id.number) != origin).then_some(route.device)
        });
        self.fan_out.push_broadcast(channels, body, is_bulk);
        for route in held_routes {
            self.hold_message(context, route, body);
        }
        self.fan_out.limit_memory(context.options.limits.max_send_queue_bytes);
        self.close_dropped_channels(context);
    }

    /// Sends one turn of broadcasts. The node calls it once between two polls of the sockets.
    pub fn send_broadcasts(&mut self, context: &mut Context) {
        let turn = self.fan_out.run_turn(context.now.monotonic, context.io);
        context.counters.delivery_count += turn.delivery_count;
        self.unchecked_connections.extend(turn.backed_up_connections);
        self.close_dropped_channels(context);
        // Frozen followers can be sent several times the limit between two ticks.
        self.unchecked_bytes += turn.byte_count;
        if self.unchecked_bytes > context.options.limits.max_send_queue_bytes / 4 {
            // Until the next write, a reading device has a small queue too.
            self.check_send_queues(context, SEND_QUEUE_BYTES);
        }
    }

    /// Makes slow consumers catch up from their checkpoints.
    fn close_dropped_channels(&mut self, context: &mut Context) {
        for channel in self.fan_out.take_dropped_channels() {
            if let Some(route) = self.routes.find_device_route(channel) {
                context.counters.slow_consumer_count += 1;
                self.close_route(context, route, Some(CloseReason::Resync), true);
            }
        }
    }

    /// Windows bound a device's queue by themselves, so it has less room only while all queues together are large.
    pub(super) fn is_over_budget(&self, context: &Context, connection: ConnectionId) -> bool {
        let is_under_pressure = self.send_queue_bytes > context.options.limits.max_send_queue_bytes / 2;
        let limit = if is_under_pressure { SLOW_CONSUMER_QUEUE_BYTES } else { MAX_DEVICE_QUEUE_BYTES };
        context.io.get_queued_bytes(connection) > limit
    }

    /// Disconnects the devices with the largest queues until those of `min_bytes` or more are within the limit
    /// together.
    pub(super) fn check_send_queues(&mut self, context: &mut Context, min_bytes: usize) {
        self.unchecked_bytes = 0;
        let mut queues = Vec::new();
        self.unchecked_connections.retain(|&connection| {
            let bytes =
                if self.sessions.contains_key(&connection) { context.io.get_queued_bytes(connection) } else { 0 };
            queues.extend((bytes >= min_bytes).then_some((bytes, connection)));
            bytes > 0
        });
        self.send_queue_bytes = queues.iter().map(|(bytes, _)| bytes).sum();
        queues.sort_unstable();
        while let Some((bytes, connection)) = queues.pop()
            && (bytes > MAX_DEVICE_QUEUE_BYTES || self.send_queue_bytes > context.options.limits.max_send_queue_bytes)
        {
            self.send_queue_bytes -= bytes;
            context.counters.slow_consumer_count += 1;
            self.close_session(context, connection);
        }
    }
}
