//! The sync state machine: channels that keep one tangle equal on two peers.
//!
//! A channel finds its difference (`open`), streams it (`send`, `receive`, `credit`, `inbox`) and then forwards each
//! commit (`commit`, `broadcast`), as far as the peer may read (`access`).

mod access;
mod broadcast;
mod commit;
mod credit;
mod error;
mod idle;
mod inbox;
mod loading;
mod open;
mod ranges;
mod receive;
mod refill;
mod send;
mod shared;
mod state;
mod types;
mod window;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use tangle_core::TangleId;
use tangle_store::{JobResult, Store};

use self::error::ChannelError;
use self::inbox::DecodingQueue;
use self::loading::ParkedMessages;
use self::refill::Refills;
use self::state::{Channel, ChannelKey, Connection, Delivery, Subscribers};
pub use self::types::{
    AcceptOptions, Admission, ConnectionStatistics, EngineEvent, OpenOptions, Readiness, StreamOffsets, Upload,
    admit_all,
};
use crate::limits::STALL_TIMEOUT;
use crate::message::{ChannelId, ChannelMessage, CloseReason, send_channel_message};
use crate::node::{ConnectionId, Io, Time};
use crate::reconcile::ScanBudget;

/// Runs the channels of one device or relay over its store.
///
/// The owner authenticates peers, decodes frames and decides which channels exist:
///
/// - [`open_channel`](Self::open_channel) and [`accept_channel`](Self::accept_channel) start one;
/// - [`handle_message`](Self::handle_message) takes every other message of a channel;
/// - [`complete_job`](Self::complete_job) takes each `Event::JobDone`, and
///   [`remove_connection`](Self::remove_connection) each lost connection;
/// - in `Node::flush`, the owner calls [`flush`](Self::flush) and then handles [`poll_event`](Self::poll_event), until
///   a flush yields no event.
///
/// Posts that the owner gives to [`get_store_mut`](Self::get_store_mut), with a `Source` below 2^63, are forwarded on
/// all channels of their tangle once they are durable.
pub struct Engine {
    store: Store,
    channels: HashMap<ChannelKey, Box<Channel>>,
    idle_channels: HashMap<ChannelKey, Box<idle::IdleChannel>>,
    connections: HashMap<ConnectionId, Connection>,
    subscribers: HashMap<TangleId, Subscribers>,
    next_channel_key: ChannelKey,
    /// Connections with ready channels or groups.
    ready_connections: BTreeSet<ConnectionId>,
    /// Channels that may owe an `Ack`.
    unacknowledged_channels: BTreeSet<ChannelKey>,
    /// Connections that may have unfinished channels.
    unfinished_connections: BTreeSet<ConnectionId>,
    stall_check_time: Option<Duration>,
    scan_budget: ScanBudget,
    refills: Refills,
    decoding: DecodingQueue,
    parked: ParkedMessages,
    events: VecDeque<EngineEvent>,
}

impl Engine {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            channels: HashMap::default(),
            idle_channels: HashMap::default(),
            connections: HashMap::default(),
            subscribers: HashMap::default(),
            next_channel_key: ChannelKey::FIRST,
            ready_connections: BTreeSet::new(),
            unacknowledged_channels: BTreeSet::new(),
            unfinished_connections: BTreeSet::new(),
            stall_check_time: None,
            scan_budget: ScanBudget::default(),
            refills: Refills::default(),
            decoding: DecodingQueue::default(),
            parked: ParkedMessages::default(),
            events: VecDeque::new(),
        }
    }

    pub fn get_store(&self) -> &Store {
        &self.store
    }

    /// The engine polls the store's jobs and events, so the owner does not.
    pub fn get_store_mut(&mut self) -> &mut Store {
        &mut self.store
    }

    pub fn into_store(self) -> Store {
        self.store
    }

    pub fn complete_job(&mut self, io: &mut dyn Io, result: JobResult, admission: &mut Admission) {
        match result.into_output() {
            Ok(decoded) => self.finish_decoding(io, decoded, admission),
            Err(result) => self.store.complete_job(result),
        }
        self.handle_store_events(io);
        self.resume_loaded_tangles(io, admission);
    }

    /// Sends what is due, starts the store's jobs and closes stalled channels.
    pub fn flush(&mut self, now: Time, io: &mut dyn Io) {
        self.scan_budget.set_time(now.monotonic);
        loop {
            self.handle_store_events(io);
            self.advance_refills(now, io);
            self.send_ready(io);
            self.send_acknowledgements(now, io);
            while let Some(job) = self.store.poll_job() {
                io.spawn_job(job);
            }
            if !self.handle_store_events(io) {
                break;
            }
        }
        self.start_decoding(io);
        self.close_stalled_channels(now, io);
    }

    pub fn poll_event(&mut self) -> Option<EngineEvent> {
        self.events.pop_front()
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.stall_check_time.into_iter().chain(self.refills.get_next_timeout()).min()
    }

    /// Reserves a channel that the engine does not run. A gateway uses it for the channels that it proxies.
    pub fn allocate_channel(&mut self, connection: ConnectionId) -> ChannelId {
        let state = self.connections.entry(connection).or_default();
        let number = state.next_channel_number;
        state.next_channel_number += 1;
        ChannelId { connection, is_opener: true, number }
    }

    pub fn close_channel(&mut self, io: &mut dyn Io, channel: ChannelId, reason: CloseReason) {
        if let Some(key) = self.find_channel(channel) {
            self.remove_channel(key);
            send_channel_message(io, channel, &ChannelMessage::Close(reason));
        }
    }

    /// Closes all channels of `tangle`, each with an [`EngineEvent::Closed`], as before the tangle is dropped.
    pub fn close_tangle(&mut self, io: &mut dyn Io, tangle: &TangleId, reason: CloseReason) {
        for key in self.list_channel_keys(tangle) {
            self.abort_channel(io, key, reason.clone());
        }
    }

    /// Forgets a lost connection, and returns its channels.
    pub fn remove_connection(&mut self, connection: ConnectionId) -> Vec<(ChannelId, TangleId)> {
        self.ready_connections.remove(&connection);
        let keys = self.connections.remove(&connection).map(|state| state.channels).unwrap_or_default();
        keys.into_values()
            .filter_map(|key| self.remove_channel(key))
            .map(|channel| (channel.id, channel.tangle))
            .collect()
    }

    /// Returns the tangle of an open channel.
    pub fn get_tangle(&self, channel: ChannelId) -> Option<TangleId> {
        self.find_channel(channel).map(|key| self.identify_channel(key).1)
    }

    /// Tells whether the peer has committed all that this end, the channel's opener, has for it.
    pub fn is_delivered(&self, channel: ChannelId) -> bool {
        self.find_channel(channel).and_then(|key| self.channels.get(&key)).is_some_and(|found| found.is_delivered())
    }

    /// Returns `None` for a channel that is closed, or only takes broadcasts.
    pub fn get_stream_offsets(&self, channel: ChannelId) -> Option<StreamOffsets> {
        let channel = self.channels.get(&self.find_channel(channel)?)?;
        let outbound = &channel.outbound;
        let has_sent_log = channel.is_streaming()
            && channel.tentative_reconciliation.is_none()
            && !outbound.is_refused
            && outbound.queue.is_empty()
            && outbound.withheld.is_empty()
            && outbound.cursor == self.store.get_durable_count(&channel.tangle);
        Some(StreamOffsets {
            sent_bytes: outbound.sent_bytes,
            acknowledged_bytes: outbound.acknowledged_bytes,
            committed_bytes: channel.inbound.committed_bytes,
            has_sent_log,
        })
    }

    pub fn has_channels(&self, tangle: &TangleId) -> bool {
        self.subscribers.contains_key(tangle)
    }

    pub fn list_channels(&self, tangle: &TangleId) -> Vec<ChannelId> {
        self.list_channel_keys(tangle).iter().map(|key| self.identify_channel(*key).0).collect()
    }

    pub fn get_channel_count(&self) -> usize {
        self.channels.len() + self.idle_channels.len()
    }

    pub fn get_statistics(&self, connection: ConnectionId) -> ConnectionStatistics {
        self.connections.get(&connection).map(|state| state.statistics).unwrap_or_default()
    }

    fn list_channel_keys(&self, tangle: &TangleId) -> Vec<ChannelKey> {
        self.subscribers.get(tangle).map(Subscribers::list_all_channels).unwrap_or_default()
    }

    fn find_channel(&self, channel: ChannelId) -> Option<ChannelKey> {
        self.connections.get(&channel.connection)?.channels.get(&(channel.is_opener, channel.number)).copied()
    }

    fn insert_channel(&mut self, channel: Channel) -> ChannelKey {
        let key = self.next_channel_key;
        self.next_channel_key.0 += 1;
        let connection = self.connections.entry(channel.id.connection).or_default();
        connection.channels.insert((channel.id.is_opener, channel.id.number), key);
        connection.has_progressed |= connection.unfinished_channels.is_empty();
        connection.unfinished_channels.insert(key);
        self.unfinished_connections.insert(channel.id.connection);
        self.subscribers.entry(channel.tangle).or_default().channels.insert(key);
        self.channels.insert(key, Box::new(channel));
        key
    }

    fn remove_channel(&mut self, key: ChannelKey) -> Option<Box<Channel>> {
        self.expand_channel(key);
        let mut channel = self.channels.remove(&key)?;
        self.decoding.discard_inbox(channel.inbound.inbox.take());
        if let Some(connection) = self.connections.get_mut(&channel.id.connection) {
            connection.channels.remove(&(channel.id.is_opener, channel.id.number));
            connection.unfinished_channels.remove(&key);
            credit::end_stream(&mut channel, connection);
        }
        let subscribers = self.subscribers.get_mut(&channel.tangle)?;
        if channel.delivery == Delivery::Broadcast {
            subscribers.leave_group(channel.id.connection, key);
        } else {
            subscribers.channels.remove(&key);
        }
        if subscribers.channels.is_empty() && subscribers.groups.is_empty() {
            self.subscribers.remove(&channel.tangle);
        }
        Some(channel)
    }

    /// Ends a channel on the engine's own decision, and tells both the peer and the owner.
    fn abort_channel(&mut self, io: &mut dyn Io, key: ChannelKey, reason: CloseReason) {
        if let Some(channel) = self.remove_channel(key) {
            tracing::debug!(tangle = %channel.tangle, %reason, "closing channel");
            send_channel_message(io, channel.id, &ChannelMessage::Close(reason.clone()));
            self.events.push_back(EngineEvent::Closed { channel: channel.id, tangle: channel.tangle, reason });
        }
    }

    fn run_or_abort(
        &mut self,
        io: &mut dyn Io,
        key: ChannelKey,
        action: impl FnOnce(&mut Self, &mut dyn Io) -> Result<(), ChannelError>,
    ) {
        self.expand_channel(key);
        match action(self, io) {
            Ok(()) => self.compact_channel(key),
            Err(error) => {
                tracing::debug!(%error, "a channel failed");
                self.abort_channel(io, key, error.into());
            }
        }
    }

    /// Records that a channel advanced, and whether that finished its first transfer.
    fn record_progress(&mut self, key: ChannelKey) {
        let Some(channel) = self.channels.get(&key) else { return };
        let Some(connection) = self.connections.get_mut(&channel.id.connection) else { return };
        connection.has_progressed |= if channel.is_finished() {
            connection.unfinished_channels.remove(&key)
        } else {
            connection.unfinished_channels.contains(&key)
        };
    }

    fn close_stalled_channels(&mut self, now: Time, io: &mut dyn Io) {
        if self.stall_check_time.is_some_and(|time| time <= now.monotonic) {
            self.stall_check_time = None;
            for id in std::mem::take(&mut self.unfinished_connections) {
                let Some(connection) = self.connections.get_mut(&id) else { continue };
                if !std::mem::take(&mut connection.has_progressed) {
                    for key in std::mem::take(&mut connection.unfinished_channels) {
                        self.abort_channel(io, key, CloseReason::TimedOut);
                    }
                } else if !connection.unfinished_channels.is_empty() {
                    self.unfinished_connections.insert(id);
                }
            }
        }
        if !self.unfinished_connections.is_empty() {
            self.stall_check_time.get_or_insert(now.monotonic + STALL_TIMEOUT);
        }
    }
}
