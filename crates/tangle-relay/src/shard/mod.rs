//! The gateway's shards, each of which writes to some of the devices' connections.
//!
//! A [`Shard`] paces broadcasts (`fan_out`) and bounds its connections' send queues. The relay's own thread has one.
//! While that thread is busy, the `router` moves connections to further shards, each a `node` on a thread of its own,
//! and exchanges `message`s with those. Sessions, routes and rate limits stay on the relay's thread.

mod fan_out;
mod message;
mod node;
mod router;

use std::time::Duration;

use foldhash::HashSet;
use tangle_sync::limits::SEND_QUEUE_BYTES;
use tangle_sync::{ChannelId, ConnectionId, Io};

use self::fan_out::FanOut;
pub(crate) use self::message::{MemoryUsage, Outcome};
pub use self::message::{ShardBatch, ShardReport};
pub use self::node::ShardNode;
pub use self::router::ShardDriver;
pub(crate) use self::router::ShardRouter;
use crate::limits::MAX_DEVICE_QUEUE_BYTES;

#[derive(Default)]
pub(crate) struct Shard {
    fan_out: FanOut,
    /// The size of all send queues at the last check, and the bytes sent since.
    send_queue_bytes: usize,
    unchecked_bytes: usize,
    /// The connections whose send queues may be long, so that a check need not visit the idle ones.
    unchecked_connections: HashSet<ConnectionId>,
    outcome: Outcome,
}

impl Shard {
    pub fn get_usage(&self) -> MemoryUsage {
        MemoryUsage { fan_out_bytes: self.fan_out.get_memory_bytes(), send_queue_bytes: self.send_queue_bytes }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.fan_out.get_next_timeout()
    }

    pub fn take_outcome(&mut self) -> Outcome {
        Outcome { dropped_channels: self.fan_out.take_dropped_channels(), ..std::mem::take(&mut self.outcome) }
    }

    /// Includes `connection` in the next check of the send queues.
    pub fn watch_send_queue(&mut self, connection: ConnectionId) {
        self.unchecked_connections.insert(connection);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.fan_out.drop_outboxes(connection);
        self.fan_out.set_background(connection, false);
        self.unchecked_connections.remove(&connection);
    }

    pub fn push_broadcast(
        &mut self,
        channels: impl Iterator<Item = ChannelId>,
        (body, is_bulk): (&[u8], bool),
        limit: MemoryUsage,
    ) {
        self.fan_out.push_broadcast(channels, body, is_bulk);
        self.fan_out.limit_memory(limit.fan_out_bytes);
    }

    /// Sends one turn of broadcasts. It is called once between two polls of the sockets.
    pub fn run_turn(&mut self, now: Duration, io: &mut dyn Io, limit: MemoryUsage) {
        let turn = self.fan_out.run_turn(now, io);
        self.outcome.delivery_count += turn.delivery_count;
        self.unchecked_connections.extend(turn.backed_up_connections);
        // Frozen followers can be sent several times the limit between two ticks.
        self.unchecked_bytes += turn.byte_count;
        if self.unchecked_bytes > limit.send_queue_bytes / 4 {
            // Until the next write, a reading device has a small queue too.
            self.check_send_queues(io, SEND_QUEUE_BYTES, limit);
        }
    }

    /// Selects the connections with the largest queues for closing, until those of `min_bytes` or more are within
    /// `limit` together.
    pub fn check_send_queues(&mut self, io: &dyn Io, min_bytes: usize, limit: MemoryUsage) {
        self.unchecked_bytes = 0;
        let mut queues = Vec::new();
        self.unchecked_connections.retain(|&connection| {
            let bytes = io.get_queued_bytes(connection);
            queues.extend((bytes >= min_bytes).then_some((bytes, connection)));
            bytes > 0
        });
        self.send_queue_bytes = queues.iter().map(|(bytes, _)| bytes).sum();
        queues.sort_unstable();
        while let Some((bytes, connection)) = queues.pop()
            && (bytes > MAX_DEVICE_QUEUE_BYTES || self.send_queue_bytes > limit.send_queue_bytes)
        {
            self.send_queue_bytes -= bytes;
            self.outcome.overflowed_connections.push(connection);
        }
    }
}
