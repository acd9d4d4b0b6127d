//! Passing broadcasts to the shards, and ending the channels and sessions of devices that do not read.

use bytes::Bytes;
use tangle_core::TangleId;
use tangle_sync::{CloseReason, ConnectionId};

use super::Gateway;
use super::routes::Delivery;
use super::urgency::Pace;
use crate::context::Context;
use crate::limits::{MAX_DEVICE_QUEUE_BYTES, SLOW_CONSUMER_QUEUE_BYTES};

impl Gateway {
    pub fn handle_broadcast(
        &mut self,
        context: &mut Context,
        peer_connection: ConnectionId,
        tangle: &TangleId,
        origin: Option<u64>,
        is_bulk: bool,
        body: &Bytes,
    ) {
        let Some(subscription) = self.routes.find_subscription(peer_connection, tangle) else { return };
        if is_bulk {
            subscription.record_bulk_broadcast(context.now.monotonic);
        }
        let mut held_routes = Vec::new();
        let channels = self.routes.iterate_followers(tangle).filter_map(|(id, route)| {
            if route.delivery == Delivery::Held {
                held_routes.push(id);
            }
            (route.delivery == Delivery::Live && Some(id.number) != origin).then_some(route.device)
        });
        context.io.get_shards().push_broadcast(channels, (body, is_bulk), context.options.limits.max_send_queue_bytes);
        for route in held_routes {
            self.hold_message(context, route, body);
        }
        for connection in self.routes.record_broadcast(tangle) {
            self.set_pace(context, connection, Pace::Batched);
        }
    }

    /// Sends one turn of broadcasts. The node calls it once between two polls of the sockets.
    pub fn send_broadcasts(&mut self, context: &mut Context) {
        let (shards, io) = context.io.split_shards();
        for outcome in shards.run_turn(context.now.monotonic, io, context.options.limits.max_send_queue_bytes) {
            context.counters.delivery_count += outcome.delivery_count;
            // These catch up from their checkpoints.
            for channel in outcome.dropped_channels {
                if let Some(route) = self.routes.find_device_route(channel) {
                    context.counters.slow_consumer_count += 1;
                    self.close_route(context, route, Some(CloseReason::Resync), true);
                }
            }
            for connection in outcome.overflowed_connections {
                context.counters.slow_consumer_count += u64::from(self.has_session(connection));
                self.close_session(context, connection);
            }
        }
    }
}

/// Windows bound a device's queue by themselves, so it has less room only while all queues together are large.
pub(super) fn is_over_budget(context: &mut Context, connection: ConnectionId) -> bool {
    let (queued_bytes, max_bytes) =
        (context.io.get_queued_bytes(connection), context.options.limits.max_send_queue_bytes);
    queued_bytes > MAX_DEVICE_QUEUE_BYTES
        || (queued_bytes > SLOW_CONSUMER_QUEUE_BYTES
            && context.io.get_shards().sum_usage().send_queue_bytes > max_bytes / 2)
}
