//! What the relay's thread and its shards tell each other.

use std::ops::Range;

use foldhash::HashMap;
use tangle_sync::{ChannelId, ConnectionId, DetachedConnection, Event, Keepalive};

use super::fan_out::PendingBroadcasts;

/// The memory that a shard uses or may use. `max_send_queue_bytes` bounds each field's sum over all shards.
#[derive(Clone, Copy, Default)]
pub(crate) struct MemoryUsage {
    pub fan_out_bytes: usize,
    pub send_queue_bytes: usize,
}

impl MemoryUsage {
    pub fn sum_bytes(self) -> usize {
        self.fan_out_bytes + self.send_queue_bytes
    }
}

/// Ranges refer to the buffers of the command's batch.
pub(super) enum Command {
    Attach(ConnectionId, Box<(DetachedConnection, PendingBroadcasts)>),
    /// Returns the connections in a report.
    Detach(Vec<ConnectionId>),
    Send(ConnectionId, Range<usize>),
    SendUrgent(ConnectionId, Range<usize>),
    Broadcast {
        channels: Range<usize>,
        body: Range<usize>,
        is_bulk: bool,
    },
    SetKeepalive(ConnectionId, Keepalive),
    SetBackground(ConnectionId, bool),
    ReleaseDeferred(ConnectionId),
    Close(ConnectionId),
    Reset(ConnectionId),
}

/// The commands of one flush of the relay for one shard, in order.
#[derive(Default)]
pub struct ShardBatch {
    pub(super) commands: Vec<Command>,
    pub(super) bytes: Vec<u8>,
    pub(super) channels: Vec<ChannelId>,
    pub(super) limit: MemoryUsage,
}

impl ShardBatch {
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.commands[..]) + self.bytes.len() + size_of_val(&self.channels[..])
    }

    pub(super) fn append_bytes(&mut self, parts: &[&[u8]]) -> Range<usize> {
        let start = self.bytes.len();
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        start..self.bytes.len()
    }
}

/// The results of a shard's work that the gateway acts on.
#[derive(Default)]
pub(crate) struct Outcome {
    pub delivery_count: u64,
    /// Channels that have lost a broadcast.
    pub dropped_channels: Vec<ChannelId>,
    /// Connections whose send queues exceed a limit.
    pub overflowed_connections: Vec<ConnectionId>,
}

/// What has happened on one shard since its last report.
pub struct ShardReport {
    pub(super) events: Vec<Event>,
    /// A connection that has ended meanwhile has no state.
    pub(super) detached: Vec<(ConnectionId, Option<DetachedConnection>, PendingBroadcasts)>,
    pub(super) outcome: Outcome,
    pub(super) usage: MemoryUsage,
    /// The send queues above [`SLOW_CONSUMER_QUEUE_BYTES`](crate::limits::SLOW_CONSUMER_QUEUE_BYTES).
    pub(super) long_queues: HashMap<ConnectionId, usize>,
}

impl ShardReport {
    pub fn get_memory_bytes(&self) -> usize {
        let get_frame_bytes = |event: &Event| if let Event::Frame { frame, .. } = event { frame.len() } else { 0 };
        size_of::<Self>() + size_of_val(&self.events[..]) + self.events.iter().map(get_frame_bytes).sum::<usize>()
    }
}
