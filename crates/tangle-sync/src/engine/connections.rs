//! What the channels of one connection share: their turns to send, a network window and the stall timeout.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tangle_core::TangleId;
use tangle_store::Priority;

use super::channel::ChannelKey;
use super::types::ConnectionStatistics;
use super::window::NetworkWindow;
use crate::limits::{MAX_TANGLES_WITHOUT_REFERENCES, MIN_WINDOW_BYTES, STALL_TIMEOUT};
use crate::message::{ChannelId, Features};
use crate::node::ConnectionId;

/// The foreground channel gets as much of the window as this many others.
const FOREGROUND_WEIGHT: u64 = 256;

#[derive(Default)]
pub(super) struct Connection {
    opened_count: u64,
    /// By priority: the channels with something to send, in round-robin order.
    ready_channels: [VecDeque<ChannelKey>; 2],
    /// Tangles whose broadcast group on this connection has something to send.
    ready_groups: VecDeque<TangleId>,
    unfinished_channels: BTreeSet<ChannelKey>,
    /// Whether an unfinished channel has advanced since the last stall check.
    has_progressed: bool,
    /// The tangles in which a reference of the peer did not resolve.
    tangles_without_references: BTreeSet<TangleId>,
    pub window: NetworkWindow,
    /// When the latest answered request for bodies was sent, until the next flush times it.
    pub answered_request_time: Option<Duration>,
    /// The channel whose downloads go first.
    pub foreground_channel: Option<ChannelKey>,
    pub has_large_window: bool,
    /// The tangles whose broadcasts a gateway needs at once; `None` if it has never named any, and needs all.
    pub urgent_tangles: Option<HashSet<TangleId>>,
    pub statistics: ConnectionStatistics,
}

impl Connection {
    /// Records that a channel advanced, and whether that finished its first transfer.
    pub fn record_progress(&mut self, key: ChannelKey, is_finished: bool) {
        self.has_progressed |=
            if is_finished { self.unfinished_channels.remove(&key) } else { self.unfinished_channels.contains(&key) };
    }

    /// Sets the `weight` of a stream of channel `key`, which is 0 for a new one, and returns its share of the window.
    pub fn update_share(&mut self, key: ChannelKey, weight: &mut u64) -> u64 {
        self.window.stream_weight -= *weight;
        *weight = if self.foreground_channel == Some(key) { FOREGROUND_WEIGHT } else { 1 };
        self.window.stream_weight += *weight;
        (self.window.size_bytes * *weight / self.window.stream_weight).max(MIN_WINDOW_BYTES)
    }

    pub fn count_unfinished_channels(&self) -> usize {
        self.unfinished_channels.len()
    }

    /// Makes the next channels of `tangle` ask for every ID in full.
    pub fn disable_references(&mut self, tangle: TangleId) {
        if self.tangles_without_references.len() < MAX_TANGLES_WITHOUT_REFERENCES {
            self.tangles_without_references.insert(tangle);
        }
    }

    /// Returns what this end offers on a new channel of `tangle`.
    pub fn get_features(&self, tangle: &TangleId) -> Features {
        let tangles = &self.tangles_without_references;
        match tangles.contains(tangle) || tangles.len() >= MAX_TANGLES_WITHOUT_REFERENCES {
            true => Features::SUPPORTED.difference(Features::REFERENCES),
            false => Features::SUPPORTED,
        }
    }
}

pub(super) struct Turn {
    pub group: Option<TangleId>,
    /// With the index of its priority.
    pub channel: Option<(ChannelKey, usize)>,
}

#[derive(Default)]
pub(super) struct Connections {
    connections: HashMap<ConnectionId, Connection>,
    /// Those with ready channels or groups.
    ready: BTreeSet<ConnectionId>,
    /// Those that may have unfinished channels.
    unfinished: BTreeSet<ConnectionId>,
    stall_check_time: Option<Duration>,
}

impl Connections {
    pub fn get(&self, id: ConnectionId) -> Option<&Connection> {
        self.connections.get(&id)
    }

    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.connections.get_mut(&id)
    }

    pub fn get_or_insert(&mut self, id: ConnectionId) -> &mut Connection {
        self.connections.entry(id).or_default()
    }

    pub fn remove(&mut self, id: ConnectionId) {
        self.ready.remove(&id);
        self.connections.remove(&id);
    }

    pub fn allocate_channel(&mut self, id: ConnectionId) -> ChannelId {
        let connection = self.get_or_insert(id);
        connection.opened_count += 1;
        ChannelId { connection: id, is_opener: true, number: connection.opened_count - 1 }
    }

    pub fn add_channel(&mut self, channel: ChannelId, key: ChannelKey) {
        let connection = self.get_or_insert(channel.connection);
        connection.has_progressed |= connection.unfinished_channels.is_empty();
        connection.unfinished_channels.insert(key);
        self.unfinished.insert(channel.connection);
    }

    pub fn remove_channel(&mut self, channel: ChannelId, key: ChannelKey) {
        if let Some(connection) = self.get_mut(channel.connection) {
            connection.unfinished_channels.remove(&key);
        }
    }

    pub fn schedule_channel(&mut self, id: ConnectionId, key: ChannelKey, priority: Priority) {
        self.get_or_insert(id).ready_channels[priority as usize].push_back(key);
        self.ready.insert(id);
    }

    pub fn schedule_group(&mut self, id: ConnectionId, tangle: TangleId) {
        self.get_or_insert(id).ready_groups.push_back(tangle);
        self.ready.insert(id);
    }

    /// Lists the connections with something to send, in cyclic order from `first_id`.
    pub fn list_ready(&self, first_id: ConnectionId) -> Vec<ConnectionId> {
        self.ready.range(first_id..).chain(self.ready.range(..first_id)).copied().collect()
    }

    /// Returns who sends next, or `None` if nobody does. `may_send` is asked about each priority that has a channel.
    pub fn take_turn(&mut self, id: ConnectionId, mut may_send: impl FnMut(usize) -> bool) -> Option<Turn> {
        let Connection { ready_groups, ready_channels, .. } = self.get_mut(id)?;
        if ready_groups.is_empty() && ready_channels.iter().all(VecDeque::is_empty) {
            self.ready.remove(&id);
            return None;
        }
        let mut queues = ready_channels.iter_mut().enumerate();
        let channel = queues.find_map(|(index, queue)| Some((queue.pop_front_if(|_| may_send(index))?, index)));
        let group = ready_groups.pop_front();
        (group.is_some() || channel.is_some()).then_some(Turn { group, channel })
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.stall_check_time
    }

    /// Returns the unfinished channels of the connections on which none has advanced for [`STALL_TIMEOUT`].
    pub fn take_stalled_channels(&mut self, now: Duration) -> Vec<ChannelKey> {
        let mut stalled = Vec::new();
        if self.stall_check_time.take_if(|time| *time <= now).is_some() {
            self.unfinished.retain(|id| {
                let Some(connection) = self.connections.get_mut(id) else { return false };
                if !std::mem::take(&mut connection.has_progressed) {
                    stalled.extend(std::mem::take(&mut connection.unfinished_channels));
                }
                !connection.unfinished_channels.is_empty()
            });
        }
        if !self.unfinished.is_empty() {
            self.stall_check_time.get_or_insert(now + STALL_TIMEOUT);
        }
        stalled
    }
}
