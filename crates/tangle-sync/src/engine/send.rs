//! Sending a channel's queue, within the peer's window and the connection's send queue.

use tangle_core::{Graph, PostBody, Signature, TangleId};
use tangle_store::Store;

use super::broadcast::BroadcastCache;
use super::ranges::RangeQueue;
use super::state::{Channel, ChannelKey, Phase};
use super::{ChannelError, Engine, EngineEvent, Readiness};
use crate::limits::{MAX_CHUNK_ID_COUNT, SEND_QUEUE_BYTES, STREAM_CHUNK_BYTES};
use crate::message::{ChannelMessage, Features, send_channel_message};
use crate::node::{ConnectionId, Io};

/// The most bytes by which a typical post exceeds its body in a chunk. It only sizes chunks.
const POST_OVERHEAD_BYTES: usize = 132;

impl Engine {
    /// Gives the channel a turn. A channel that has finished its first transfer overtakes the backlogs.
    pub(super) fn schedule_channel(&mut self, key: ChannelKey) {
        let Some(channel) = self.channels.get_mut(&key).filter(|channel| !channel.outbound.is_scheduled) else {
            return;
        };
        let Some(connection) = self.connections.get_mut(&channel.id.connection) else { return };
        channel.outbound.is_scheduled = true;
        if channel.outbound.announced.is_some() && channel.outbound.encoder.is_none() {
            connection.live_channels.push_back(key);
        } else {
            connection.ready_channels.push_back(key);
        }
        self.ready_connections.insert(channel.id.connection);
    }

    pub(super) fn send_ready(&mut self, io: &mut dyn Io) {
        let mut cache = BroadcastCache::default();
        for connection in std::mem::take(&mut self.ready_connections) {
            if self.send_on_connection(io, connection, &mut cache) {
                self.ready_connections.remove(&connection);
            } else {
                self.ready_connections.insert(connection);
            }
        }
    }

    /// Alternates between groups and channels, one chunk each. Returns false if the send queue filled first.
    fn send_on_connection(&mut self, io: &mut dyn Io, id: ConnectionId, cache: &mut BroadcastCache) -> bool {
        while io.get_queued_bytes(id) < SEND_QUEUE_BYTES {
            let Some(connection) = self.connections.get_mut(&id) else { return true };
            let group = connection.ready_groups.pop_front();
            let key = connection.live_channels.pop_front().or_else(|| connection.ready_channels.pop_front());
            if group.is_none() && key.is_none() {
                return true;
            }
            if let Some(tangle) = group {
                self.send_group_chunk(io, id, tangle, cache);
            }
            if let Some(key) = key {
                self.run_or_abort(io, key, |engine, io| engine.send_channel_turn(io, key));
            }
        }
        false
    }

    pub(super) fn send_channel_turn(&mut self, io: &mut dyn Io, key: ChannelKey) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key) else { return Ok(()) };
        channel.outbound.is_scheduled = false;
        // The end of the load schedules the channel again.
        if can_send_posts(channel) && !self.store.request_graph(&channel.tangle) {
            return Ok(());
        }
        let has_chunk = can_send_posts(channel);
        let post_count = if has_chunk { send_chunk(io, &mut self.store, channel)? } else { 0 };
        let has_announced = announce_status(io, channel);
        let has_more = can_send_posts(channel);
        if let Some(connection) = self.connections.get_mut(&channel.id.connection) {
            connection.statistics.posts_sent += post_count as u64;
        }
        if has_chunk || has_announced {
            self.record_progress(key);
        }
        if has_more {
            self.schedule_channel(key);
        } else {
            self.join_group(io, key);
        }
        Ok(())
    }

    pub(super) fn handle_ack(&mut self, key: ChannelKey, committed_bytes: u64, window_bytes: u64) {
        let Some(channel) = self.channels.get_mut(&key) else { return };
        let outbound = &mut channel.outbound;
        if committed_bytes < outbound.acknowledged_bytes || committed_bytes > outbound.sent_bytes {
            return;
        }
        let has_committed = std::mem::replace(&mut outbound.acknowledged_bytes, committed_bytes) < committed_bytes;
        outbound.limit_bytes = outbound.limit_bytes.max(committed_bytes.saturating_add(window_bytes));
        if !outbound.queue.is_empty() {
            self.schedule_channel(key);
        }
        if has_committed {
            self.record_progress(key);
            self.report_delivery(key);
        }
    }

    pub(super) fn report_delivery(&mut self, key: ChannelKey) {
        if let Some(channel) = self.channels.get(&key).filter(|channel| channel.id.is_opener && channel.is_delivered())
        {
            self.events.push_back(EngineEvent::Delivered { channel: channel.id, tangle: channel.tangle });
        }
    }
}

fn can_send_posts(channel: &Channel) -> bool {
    let outbound = &channel.outbound;
    matches!(channel.phase, Phase::Opening { sends_early: true, .. } | Phase::Streaming)
        && !outbound.is_refused
        && !outbound.queue.is_empty()
        && outbound.sent_bytes < outbound.limit_bytes
}

/// Sends one chunk, and returns its post count for the statistics.
fn send_chunk(io: &mut dyn Io, store: &mut Store, channel: &mut Channel) -> Result<usize, ChannelError> {
    let outbound = &mut channel.outbound;
    // Sizes are overestimated, and a chunk that falls short of the limit would be followed by a tiny one.
    let max_bytes = match usize::try_from(outbound.limit_bytes - outbound.sent_bytes) {
        Ok(credit_bytes) if credit_bytes < STREAM_CHUNK_BYTES * 3 / 2 => credit_bytes + credit_bytes / 8,
        _ => STREAM_CHUNK_BYTES,
    };
    let entries = take_entries(store, &channel.tangle, &mut outbound.queue, max_bytes)?;
    let graph = store.get_loaded_graph(&channel.tangle).ok_or(ChannelError::LogChanged)?;
    let encoder = outbound.encoder.get_or_insert_default();
    let mut data = Vec::with_capacity(entries.iter().map(estimate_size).sum::<usize>() + 512);
    if channel.features.contains(Features::REFERENCES) && !channel.shared.is_empty() {
        let indexes = entries.iter().map(|(index, _)| *index);
        encoder.encode_references(graph, indexes, |index| channel.shared.contains(index), &mut data);
    }
    for (index, (signature, body)) in &entries {
        encoder.encode_entry(graph, *index, signature, body, &mut data);
    }
    let is_last = outbound.queue.is_empty();
    if is_last {
        outbound.encoder = None;
    }
    outbound.sent_bytes += data.len() as u64;
    send_channel_message(io, channel.id, &ChannelMessage::Posts { is_last, data: &data });
    Ok(if graph.is_identity_log() { 0 } else { entries.len() })
}

/// A log index, with the signature and the body of its post.
type Entry = (u32, (Signature, PostBody));

/// Reads at least one entry from the front of `queue`, and more up to about `max_bytes`.
fn take_entries(
    store: &mut Store,
    tangle: &TangleId,
    queue: &mut RangeQueue,
    max_bytes: usize,
) -> Result<Vec<Entry>, ChannelError> {
    let payloads = store.read_payloads(tangle, queue.iterate_ascending(), max_bytes)?;
    if payloads.is_empty() {
        return Err(ChannelError::LogChanged);
    }
    let graph = store.get_loaded_graph(tangle).ok_or(ChannelError::LogChanged)?;
    let entry_count = count_fitting_entries(graph, queue.iterate_ascending().take(payloads.len()));
    let entries: Vec<Entry> = queue.iterate_ascending().zip(payloads).take(entry_count).collect();
    queue.advance(entries.len() as u32);
    Ok(entries)
}

/// Returns how many of the entries `indexes` one chunk may hold under [`MAX_CHUNK_ID_COUNT`].
pub(super) fn count_fitting_entries(graph: &Graph, indexes: impl Iterator<Item = u32>) -> usize {
    let mut id_count = 0;
    let has_room = |&index: &u32| {
        let previous_count = id_count;
        let subject_count = graph.get_control_post(index).map_or(0, |post| post.kind().get_subject_count());
        id_count += graph.get_parents(index).len() + graph.get_links(index).len() + subject_count;
        previous_count < MAX_CHUNK_ID_COUNT
    };
    indexes.take_while(has_room).count()
}

fn estimate_size((_, (_, body)): &Entry) -> usize {
    POST_OVERHEAD_BYTES + body.len()
}

/// Sends `Synced` if it is due, and tells whether it was.
fn announce_status(io: &mut dyn Io, channel: &mut Channel) -> bool {
    let (status, is_streaming) = (channel.get_status(), channel.is_streaming() && !channel.is_access_pending);
    let outbound = &mut channel.outbound;
    let is_behind = outbound.queue.get_front().is_some_and(|range| range.start < outbound.synced_index);
    let is_deferred = is_behind || channel.readiness == Readiness::Unconfirmed;
    if !is_streaming || is_deferred || outbound.is_refused || outbound.announced == Some(status) {
        return false;
    }
    outbound.announced = Some(status);
    if !std::mem::take(&mut outbound.is_synced_implied) {
        send_channel_message(io, channel.id, &ChannelMessage::Synced(status));
    }
    true
}
