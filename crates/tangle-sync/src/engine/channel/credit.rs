//! The receiver's half of flow control: when to send an `Ack`, and what it grants.
//!
//! Two bounds apply to a long stream. The network window bounds the bytes in flight, so that they do not queue ahead of
//! live posts. The connection's budget bounds those and the uncommitted bytes together, and so the memory.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::time::Duration;

use super::{ChannelKey, Delivery};
use crate::engine::connections::Connection;
use crate::engine::window::NetworkWindow;
use crate::limits::{
    BACKGROUND_WINDOW_BYTES, INITIAL_UPLOAD_WINDOW_BYTES, MAX_DEFERRED_ACK_BYTES, MAX_DEVICE_UNCOMMITTED_BYTES,
    MAX_UNCOMMITTED_BYTES, MAX_WINDOW_BUDGET_BYTES, MIN_WINDOW_BYTES, STREAM_CHUNK_BYTES, TRANSFER_WINDOW_BUDGET_BYTES,
    UNCOMMITTED_BYTES_PER_WORKER,
};
use crate::message::{ChannelId, ChannelMessage, Violation};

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
    /// This stream's part of the connection's `stream_weight`.
    weight: u64,
    /// Only for a proxied channel, whose path is not that of the other channels on its connection.
    window: Option<NetworkWindow>,
}

#[derive(Default)]
pub(super) struct ReceiveCredit {
    pub received_bytes: u64,
    pub committed_bytes: u64,
    acknowledged_bytes: u64,
    pub limit_bytes: u64,
    /// Whether anything has changed that may call for an `Ack`.
    pub is_update_due: bool,
    /// Whether every commit is acknowledged even if this end is the opener.
    pub has_commit_acks: bool,
    /// Set if `Ack`s may be deferred: `committed_bytes` in the last one that was not.
    pub undeferred_ack_bytes: Option<u64>,
    /// Whether the window is at most [`BACKGROUND_WINDOW_BYTES`].
    pub is_paced: bool,
    /// The limit before [`Self::restart_window`]. Chunks that are in flight may still use it.
    former_limit_bytes: Option<NonZeroU64>,
    stream: Option<Box<StreamCredit>>,
}

impl ReceiveCredit {
    pub fn check_chunk(&self, byte_count: u32) -> Result<(), Violation> {
        let limit_bytes = self.limit_bytes.max(self.former_limit_bytes.map_or(0, u64::from));
        if byte_count == 0 || self.received_bytes >= limit_bytes { Err(Violation::WindowExceeded) } else { Ok(()) }
    }

    /// Withdraws the unused window, so that the backlogs of many feeds do not start as one burst. Returns the new limit.
    pub fn restart_window(&mut self) -> u64 {
        self.former_limit_bytes = NonZeroU64::new(self.limit_bytes);
        (self.limit_bytes, self.is_update_due) = (self.received_bytes + MIN_WINDOW_BYTES, true);
        self.limit_bytes
    }

    pub fn has_open_stream(&self) -> bool {
        self.stream.is_some()
    }

    pub fn discard_probes(&mut self) {
        self.stream.iter_mut().for_each(|stream| stream.probes.clear());
    }

    pub fn discard_chunk(&mut self, byte_count: u32) {
        self.received_bytes += u64::from(byte_count);
        self.record_commit(byte_count.into());
    }

    pub fn record_chunk(&mut self, connection: &mut Connection, byte_count: u32, is_last: bool, delivery: Delivery) {
        let offset = self.received_bytes;
        self.received_bytes += u64::from(byte_count);
        if is_last {
            return self.end_stream(connection);
        }
        let stream = self.stream.get_or_insert_with(|| {
            let window = (delivery != Delivery::Direct).then(NetworkWindow::default);
            connection.window.stream_weight += 1;
            Box::new(StreamCredit { window, weight: 1, ..StreamCredit::default() })
        });
        (stream.last_chunk_offset, self.is_update_due) = (offset, true);
    }

    pub fn record_commit(&mut self, byte_count: u64) {
        self.committed_bytes += byte_count;
        self.is_update_due |= byte_count > 0;
    }

    /// Releases the stream's share of its connection's windows.
    pub fn end_stream(&mut self, connection: &mut Connection) {
        if let Some(stream) = self.stream.take() {
            connection.window.stream_weight -= stream.weight;
        }
    }

    /// An acceptor acknowledges its commits, since the opener waits for that; within a stream, along with its grants. An
    /// opener without `has_commit_acks` only keeps the window open, so an ordinary reconnect sends no `Ack` at all.
    pub fn create_ack(
        &mut self,
        now: Duration,
        connection: &mut Connection,
        (key, id): (ChannelKey, ChannelId),
        worker_count: u64,
    ) -> Option<ChannelMessage<'static>> {
        self.is_update_due = false;
        let pipeline_bytes = (worker_count * UNCOMMITTED_BYTES_PER_WORKER).min(MAX_UNCOMMITTED_BYTES);
        let is_commit_due = (!id.is_opener || self.has_commit_acks)
            && self.committed_bytes > self.acknowledged_bytes
            && (self.stream.is_none() || self.committed_bytes == self.received_bytes);
        let raised_limit = match self.stream {
            Some(_) => self.raise_stream_limit(now, connection, key, pipeline_bytes),
            None => self.raise_idle_limit(connection, is_commit_due),
        };
        self.limit_bytes = self.limit_bytes.max(raised_limit.or(is_commit_due.then_some(0))?);
        self.acknowledged_bytes = self.committed_bytes;
        let window_bytes = self.limit_bytes.saturating_sub(self.committed_bytes);
        Some(ChannelMessage::Ack { committed_bytes: self.committed_bytes, window_bytes })
    }

    /// Tells whether the `Ack` that was just created may be deferred, since the peer's window is still open without it.
    pub fn defer_ack(&mut self) -> bool {
        let Some(acknowledged_bytes) = &mut self.undeferred_ack_bytes else { return false };
        let is_deferred = self.stream.is_none() && self.received_bytes - *acknowledged_bytes < MAX_DEFERRED_ACK_BYTES;
        if !is_deferred {
            *acknowledged_bytes = self.committed_bytes;
        }
        is_deferred
    }

    /// Returns the limit with which the peer starts its next stream, once half of the present window is used.
    fn raise_idle_limit(&self, connection: &Connection, is_commit_due: bool) -> Option<u64> {
        let half_window_bytes = self.limit_bytes.saturating_sub(self.acknowledged_bytes) / 2;
        let is_due = is_commit_due || self.committed_bytes - self.acknowledged_bytes > half_window_bytes;
        let share_bytes = TRANSFER_WINDOW_BUDGET_BYTES / connection.count_unfinished_channels().max(1) as u64;
        let max_bytes = self.former_limit_bytes.map_or(INITIAL_UPLOAD_WINDOW_BYTES, |_| MIN_WINDOW_BYTES);
        is_due.then(|| self.committed_bytes + share_bytes.clamp(MIN_WINDOW_BYTES, max_bytes))
    }

    /// Passes the stream's timing to its window, and returns a new limit if the increase is worth an `Ack`.
    /// `pipeline_bytes` of uncommitted input keep the store's workers busy.
    fn raise_stream_limit(
        &mut self,
        now: Duration,
        connection: &mut Connection,
        key: ChannelKey,
        pipeline_bytes: u64,
    ) -> Option<u64> {
        let credit = self.stream.as_mut()?;
        connection.update_share(key, &mut credit.weight);
        let (weight, total_weight, has_own_window) =
            (credit.weight, connection.window.stream_weight, credit.window.is_some());
        let get_share = |byte_count: u64| byte_count * weight / total_weight;
        let window = credit.window.as_mut().unwrap_or(&mut connection.window);
        let answered_count =
            credit.probes.partition_point(|probe| probe.previous_limit_bytes <= credit.last_chunk_offset);
        if let Some(probe) = credit.probes.drain(..answered_count).next_back() {
            window.apply_sample(probe.send_time, now);
        }
        let (budget_bytes, pipeline_bytes) = match connection.has_large_window {
            true => (MAX_WINDOW_BUDGET_BYTES + pipeline_bytes / 4, pipeline_bytes.min(MAX_DEVICE_UNCOMMITTED_BYTES)),
            false => (TRANSFER_WINDOW_BUDGET_BYTES.max(pipeline_bytes), pipeline_bytes),
        };
        let network_bytes =
            (if has_own_window { window.size_bytes } else { get_share(window.size_bytes) }).max(MIN_WINDOW_BYTES);
        let network_bytes = if self.is_paced { network_bytes.min(BACKGROUND_WINDOW_BYTES) } else { network_bytes };
        let memory_bytes = get_share(budget_bytes).clamp(MIN_WINDOW_BYTES, network_bytes + get_share(pipeline_bytes));
        let (network_limit, memory_limit) = (self.received_bytes + network_bytes, self.committed_bytes + memory_bytes);
        window.is_store_limited |= memory_limit < network_limit;
        let limit = network_limit.min(memory_limit);
        let window_bytes = network_bytes.min(memory_bytes);
        let min_increase = (window_bytes / 4).min((STREAM_CHUNK_BYTES as u64).max(window_bytes / 8));
        if limit < self.limit_bytes + min_increase {
            return None;
        }
        if credit.probes.len() < MAX_PROBES {
            credit.probes.push_back(Probe { send_time: now, previous_limit_bytes: self.limit_bytes });
        }
        Some(limit)
    }
}
