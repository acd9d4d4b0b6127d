//! The receiver's half of flow control: when to send an `Ack`, and what it grants.
//!
//! Two bounds apply to a long stream. The network window bounds the bytes in flight, so that they do not queue ahead of
//! live posts. The connection's budget bounds those and the uncommitted bytes together, and so the memory.

use std::collections::VecDeque;
use std::time::Duration;

use super::state::{Channel, ChannelKey, Connection, Delivery, Inbound};
use super::window::NetworkWindow;
use super::{ChannelError, Engine};
use crate::limits::{
    INITIAL_UPLOAD_WINDOW_BYTES, MAX_DEVICE_UNCOMMITTED_BYTES, MAX_UNCOMMITTED_BYTES, MAX_WINDOW_BUDGET_BYTES,
    MIN_WINDOW_BYTES, STREAM_CHUNK_BYTES, TARGET_QUEUE_DELAY, TRANSFER_WINDOW_BUDGET_BYTES,
    UNCOMMITTED_BYTES_PER_WORKER,
};
use crate::message::{ChannelMessage, Violation, send_channel_message};
use crate::node::{ConnectionId, Io, Time};

/// The `Ack`s of a stream that are timed at once: the largest budget in chunks.
const MAX_PROBES: usize = MAX_WINDOW_BUDGET_BYTES as usize / STREAM_CHUNK_BYTES;

/// An `Ack` whose effect has not arrived: the peer cannot start a chunk at `previous_limit_bytes` or later without it.
struct Probe {
    send_time: Duration,
    previous_limit_bytes: u64,
}

/// The flow control of a stream from its first chunk until its last.
#[derive(Default)]
pub(super) struct StreamCredit {
    probes: VecDeque<Probe>,
    last_chunk_offset: u64,
    /// Only for a proxied channel, whose path is not that of the other channels on its link.
    window: Option<NetworkWindow>,
}

impl Engine {
    /// Raises the budget of `connection` to about [`MAX_WINDOW_BUDGET_BYTES`], and gives its network window one measurement
    /// of the idle `round_trip`.
    pub fn enable_large_window(&mut self, connection: ConnectionId, round_trip: Duration) {
        let state = self.connections.entry(connection).or_default();
        state.has_large_window = true;
        // A chunk takes longer than a short message, and too low an estimate would cost throughput until a drain.
        state.window.apply_sample(Duration::ZERO, round_trip + 2 * TARGET_QUEUE_DELAY);
    }

    /// Counts a chunk against the channel's limit. Returns false if the chunk is to be discarded.
    pub(super) fn record_chunk(
        &mut self,
        key: ChannelKey,
        byte_count: usize,
        is_last: bool,
    ) -> Result<bool, ChannelError> {
        let Some(channel) = self.channels.get_mut(&key) else { return Ok(false) };
        let offset = channel.inbound.received_bytes;
        if byte_count == 0 || offset >= channel.inbound.limit_bytes {
            return Err(Violation::WindowExceeded.into());
        }
        channel.inbound.received_bytes += byte_count as u64;
        if channel.id.is_opener && !channel.is_streaming() {
            // It follows a tentative result that this end has rejected, so its references may name unknown posts.
            channel.inbound.committed_bytes += byte_count as u64;
            return Ok(false);
        }
        let Some(connection) = self.connections.get_mut(&channel.id.connection) else { return Ok(false) };
        if is_last {
            end_stream(channel, connection);
            return Ok(true);
        }
        let credit = channel.inbound.credit.get_or_insert_with(|| {
            let window = (channel.delivery != Delivery::Direct).then(NetworkWindow::default);
            connection.window.stream_count += 1;
            Box::new(StreamCredit { window, ..StreamCredit::default() })
        });
        credit.last_chunk_offset = offset;
        self.unacknowledged_channels.insert(key);
        Ok(true)
    }

    /// An acceptor acknowledges its commits, since the opener waits for that; within a stream, along with its grants. An
    /// opener only keeps the window open, so an ordinary reconnect sends no acknowledgement at all.
    pub(super) fn send_acknowledgements(&mut self, now: Time, io: &mut dyn Io) {
        let worker_count = self.store.get_options().verification_concurrency as u64;
        let pipeline_bytes = (worker_count * UNCOMMITTED_BYTES_PER_WORKER).min(MAX_UNCOMMITTED_BYTES);
        for key in std::mem::take(&mut self.unacknowledged_channels) {
            let Some(channel) = self.channels.get_mut(&key).filter(|channel| channel.is_streaming()) else { continue };
            let Some(connection) = self.connections.get_mut(&channel.id.connection) else { continue };
            let inbound = &mut channel.inbound;
            let is_commit_due = !channel.id.is_opener
                && inbound.committed_bytes > inbound.acknowledged_bytes
                && (inbound.credit.is_none() || inbound.committed_bytes == inbound.received_bytes);
            let raised_limit = match inbound.credit {
                Some(_) => raise_stream_limit(now.monotonic, inbound, connection, pipeline_bytes),
                None => raise_idle_limit(inbound, connection, is_commit_due),
            };
            if raised_limit.is_none() && !is_commit_due {
                continue;
            }
            inbound.acknowledged_bytes = inbound.committed_bytes;
            inbound.limit_bytes = inbound.limit_bytes.max(raised_limit.unwrap_or(0));
            let (committed_bytes, window_bytes) =
                (inbound.committed_bytes, inbound.limit_bytes.saturating_sub(inbound.committed_bytes));
            send_channel_message(io, channel.id, &ChannelMessage::Ack { committed_bytes, window_bytes });
        }
    }
}

/// Releases the stream's share of its connection's windows.
pub(super) fn end_stream(channel: &mut Channel, connection: &mut Connection) {
    if channel.inbound.credit.take().is_some() {
        connection.window.stream_count -= 1;
    }
}

/// Returns the limit with which the peer starts its next stream, once half of the present window is used.
fn raise_idle_limit(inbound: &Inbound, connection: &Connection, is_commit_due: bool) -> Option<u64> {
    let half_window_bytes = inbound.limit_bytes.saturating_sub(inbound.acknowledged_bytes) / 2;
    let is_due = is_commit_due || inbound.committed_bytes - inbound.acknowledged_bytes > half_window_bytes;
    let share_bytes = TRANSFER_WINDOW_BUDGET_BYTES / connection.unfinished_channels.len().max(1) as u64;
    is_due.then(|| inbound.committed_bytes + share_bytes.clamp(MIN_WINDOW_BYTES, INITIAL_UPLOAD_WINDOW_BYTES))
}

/// Passes the stream's timing to its window, and returns a new limit if the increase is worth an `Ack`.
/// `pipeline_bytes` of uncommitted input keep the store's workers busy.
fn raise_stream_limit(
    now: Duration,
    inbound: &mut Inbound,
    connection: &mut Connection,
    pipeline_bytes: u64,
) -> Option<u64> {
    let credit = inbound.credit.as_mut()?;
    let stream_count = connection.window.stream_count;
    let (window, window_stream_count) = match &mut credit.window {
        Some(window) => (window, 1),
        None => (&mut connection.window, stream_count),
    };
    let answered_count = credit.probes.partition_point(|probe| probe.previous_limit_bytes <= credit.last_chunk_offset);
    if let Some(probe) = credit.probes.drain(..answered_count).next_back() {
        window.apply_sample(probe.send_time, now);
    }
    let (budget_bytes, pipeline_bytes) = match connection.has_large_window {
        true => (MAX_WINDOW_BUDGET_BYTES + pipeline_bytes / 4, pipeline_bytes.min(MAX_DEVICE_UNCOMMITTED_BYTES)),
        false => (TRANSFER_WINDOW_BUDGET_BYTES.max(pipeline_bytes), pipeline_bytes),
    };
    let network_bytes = (window.size_bytes / window_stream_count).max(MIN_WINDOW_BYTES);
    let memory_bytes =
        (budget_bytes / stream_count).clamp(MIN_WINDOW_BYTES, network_bytes + pipeline_bytes / stream_count);
    let (network_limit, memory_limit) =
        (inbound.received_bytes + network_bytes, inbound.committed_bytes + memory_bytes);
    window.is_store_limited |= memory_limit < network_limit;
    let limit = network_limit.min(memory_limit);
    let window_bytes = network_bytes.min(memory_bytes);
    let min_increase = (window_bytes / 4).min((STREAM_CHUNK_BYTES as u64).max(window_bytes / 8));
    if limit < inbound.limit_bytes + min_increase {
        return None;
    }
    if credit.probes.len() < MAX_PROBES {
        credit.probes.push_back(Probe { send_time: now, previous_limit_bytes: inbound.limit_bytes });
    }
    Some(limit)
}
