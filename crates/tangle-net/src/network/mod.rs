//! The table of connections, which implements [`Io`] and produces the node's events.

mod arrivals;
mod datagrams;
mod establish;
mod fast_start;
mod handshakes;
mod jobs;
mod migration;
mod timers;
mod transfer;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use foldhash::HashMap;
use mio::Registry;
use tangle_core::PublicKey;
use tangle_store::Job;
use tangle_sync::limits::SEND_QUEUE_BYTES;
use tangle_sync::{
    ConnectionId, DetachedConnection, DisconnectReason, Event, Io, Keepalive, LinkOffsets, round_down_time,
};

use self::arrivals::Arrivals;
use self::datagrams::QuicSockets;
pub(crate) use self::fast_start::QuicPath;
pub(crate) use self::handshakes::DecodedInput;
use self::handshakes::HandshakePool;
pub(crate) use self::jobs::FinishedJob;
use self::jobs::JobRunner;
pub(crate) use self::transfer::ReadQueue;
use crate::buffer_pool::BufferPool;
use crate::connection::{Connection, Phase, WriteState};
use crate::cpu_share::CpuShareMeter;
use crate::handle::{LoopSender, Notification};
use crate::limits::{COALESCING_BYTES, COALESCING_DELAY, HEARTBEAT_SLOT_COUNT, LINGER_TIMEOUT, READ_CHUNK_BYTES};
use crate::listener::InboundLimiter;
use crate::loop_counters::LocalLoopCounters;
use crate::resolver::Resolver;
use crate::session::{Role, SessionConfig, SessionTicket};
use crate::{LoopCounter, TrafficCounters};

pub(crate) struct NetworkSettings {
    pub session_config: Arc<SessionConfig>,
    pub quic: crate::quic::QuicConfig,
    pub select_outbound_key: Option<crate::options::OutboundKeySelector>,
    pub protocol_version: u32,
    pub accepts_remote_ipv6: bool,
    pub handshake_timeout: Duration,
    pub is_shard: bool,
}

pub(crate) struct Network {
    /// The monotonic time of the present step of the event loop.
    pub now: Duration,
    /// See [`Io::get_idle_time`].
    idle_time: Duration,
    /// `None` unless the node paces work by its idle time.
    pub cpu_share_meter: Option<CpuShareMeter>,
    /// Whether small writes are coalesced.
    pub is_coalescing: bool,
    /// The events that the node has not yet handled.
    pub events: VecDeque<Event>,
    pub loop_counters: LocalLoopCounters,
    pub jobs: JobRunner,
    pub handshakes: HandshakePool,
    pub discovery: Option<crate::discovery::Discovery>,
    pub settings: NetworkSettings,
    registry: Registry,
    limiter: InboundLimiter,
    counters: Arc<TrafficCounters>,
    quic: QuicSockets,
    resolver: Resolver,
    /// The latest ticket from each server, or with `select_outbound_key` all unused ones.
    tickets: HashMap<PublicKey, Vec<SessionTicket>>,
    /// The latest result of [`Io::connect_early`] for each server.
    early_connection_ids: HashMap<PublicKey, ConnectionId>,
    connections: HashMap<ConnectionId, Box<Connection>>,
    next_id: u64,
    version_mismatch_count: u64,
    /// No list is empty. Heartbeats share few times.
    timers: BTreeMap<Duration, Vec<ConnectionId>>,
    /// The connections that have timed out, until the node is told. It may need milliseconds for each.
    unreported_timeouts: BTreeSet<ConnectionId>,
    /// Readable connections in round-robin order, indexed by [`ReadQueue`].
    read_queues: [VecDeque<ConnectionId>; 3],
    pub arrivals: Arrivals,
    scheduled_writes: Vec<ConnectionId>,
    /// Connections in [`WriteState::Delayed`] with their write times, ascending.
    delayed_writes: VecDeque<(Duration, ConnectionId)>,
    /// All connections share these two buffers, so that an idle one has none.
    read_buffer: Box<[u8]>,
    write_buffer: Vec<u8>,
    pub buffer_pool: BufferPool,
}

impl Network {
    pub fn new(
        settings: NetworkSettings,
        registry: Registry,
        limiter: InboundLimiter,
        notifier: LoopSender<Notification>,
        counters: Arc<TrafficCounters>,
    ) -> Self {
        Self {
            now: Duration::ZERO,
            idle_time: Duration::ZERO,
            cpu_share_meter: None,
            is_coalescing: false,
            events: VecDeque::new(),
            loop_counters: LocalLoopCounters::default(),
            jobs: JobRunner::new(notifier.clone()),
            handshakes: HandshakePool::new(notifier.clone()),
            discovery: None,
            quic: QuicSockets::new(settings.quic.clone()),
            settings,
            registry,
            limiter,
            counters,
            resolver: Resolver::new(notifier),
            tickets: HashMap::default(),
            early_connection_ids: HashMap::default(),
            connections: HashMap::default(),
            next_id: 0,
            version_mismatch_count: 0,
            timers: BTreeMap::new(),
            unreported_timeouts: BTreeSet::new(),
            read_queues: Default::default(),
            arrivals: Arrivals::default(),
            scheduled_writes: Vec::new(),
            delayed_writes: VecDeque::new(),
            read_buffer: vec![0; READ_CHUNK_BYTES].into(),
            write_buffer: Vec::new(),
            buffer_pool: BufferPool::default(),
        }
    }

    /// Returns the time by which the event loop must run again. A past time means that work is ready.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let has_reads = self.read_queues.iter().any(|queue| !queue.is_empty());
        let has_events = !self.events.is_empty() || !self.unreported_timeouts.is_empty();
        if has_reads || has_events || self.quic.has_work() || !self.scheduled_writes.is_empty() {
            return Some(Duration::ZERO);
        }
        let arrival_time = self.arrivals.get_start_time().filter(|_| !self.handshakes.is_full());
        let timer_time = self.timers.keys().next().copied();
        timer_time.into_iter().chain(arrival_time).chain(self.delayed_writes.front().map(|(time, _)| *time)).min()
    }

    pub fn record_wait(&mut self, wait_time: Duration) {
        let meter = self.cpu_share_meter.as_mut();
        self.idle_time += meter.map_or(wait_time, |meter| meter.record_wait(self.now, wait_time));
    }

    pub fn publish_loop_counters(&mut self) {
        self.loop_counters.move_to(&self.counters.loop_counters);
    }

    fn allocate_id(&mut self) -> ConnectionId {
        self.next_id += 1;
        ConnectionId(self.next_id)
    }

    fn insert_connection(&mut self, id: ConnectionId, connection: Connection) {
        self.connections.insert(id, Box::new(connection));
        self.counters.connection_count.fetch_add(1, Ordering::Relaxed);
        self.arm_timer(id);
    }

    fn remove_connection(&mut self, id: ConnectionId) {
        self.take_connection(id);
    }

    /// Removes the connection, and returns its TCP socket, which is no longer polled.
    fn take_connection(&mut self, id: ConnectionId) -> Option<mio::net::TcpStream> {
        self.unlist_connection(id)?.take_socket(&self.registry)
    }

    fn unlist_connection(&mut self, id: ConnectionId) -> Option<Box<Connection>> {
        self.end_quic(id);
        let connection = self.connections.remove(&id)?;
        self.counters.connection_count.fetch_sub(1, Ordering::Relaxed);
        if connection.is_inbound && connection.socket.is_some() {
            self.limiter.release(connection.remote_ip);
        }
        Some(connection)
    }

    /// Queues [`Event::Closed`], unless the node has closed the connection or has never seen it.
    fn report_closed(&mut self, id: ConnectionId, reason: DisconnectReason) {
        let Some(connection) = self.connections.get(&id).filter(|connection| connection.phase != Phase::Closing) else {
            return;
        };
        tracing::debug!(connection = id.0, remote_ip = %connection.remote_ip, %reason, "connection ended");
        if !connection.is_inbound || connection.session.is_authenticated() {
            self.events.push_back(Event::Closed { connection: id, reason });
        } else if matches!(reason, DisconnectReason::VersionMismatch { .. }) {
            // Old devices retry, so only a logarithmic sample reaches the default log level.
            self.version_mismatch_count += 1;
            if self.version_mismatch_count.is_power_of_two() {
                let count = self.version_mismatch_count;
                tracing::warn!(remote_ip = %connection.remote_ip, %reason, count, "refused a connection");
            }
        }
    }

    fn abort_connection(&mut self, id: ConnectionId, reason: DisconnectReason) {
        self.report_closed(id, reason);
        self.remove_connection(id);
    }

    fn discard_events(&mut self, id: ConnectionId) {
        self.events.retain(|event| event.get_connection() != Some(id));
        self.unreported_timeouts.remove(&id);
    }

    fn start_closing(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.phase = Phase::Closing;
        connection.phase_deadline = self.now + LINGER_TIMEOUT;
        connection.is_drained_event_due = false;
        self.schedule_write(id);
        self.arm_timer(id);
    }
}

impl Io for Network {
    fn connect(&mut self, address: &str, expected_key: Option<PublicKey>) -> ConnectionId {
        self.start_connecting(address, Role::Client { expected_key })
    }

    fn connect_early(&mut self, address: &str, server_key: PublicKey) -> ConnectionId {
        // If the close of the previous connection was lost, the server would send this one's posts back on it.
        if let Some(&previous_id) = self.early_connection_ids.get(&server_key)
            && self.settings.select_outbound_key.is_none()
            && self.connections.get(&previous_id).is_some_and(|connection| connection.phase == Phase::Closing)
        {
            self.reset(previous_id);
        }
        let role = self.create_early_role(server_key);
        let id = self.start_connecting(address, role);
        self.early_connection_ids.insert(server_key, id);
        id
    }

    fn send(&mut self, id: ConnectionId, parts: &[&[u8]]) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.phase == Phase::Closing {
            return;
        }
        if let Err(reason) = connection.session.queue_frame(parts, &mut self.buffer_pool) {
            tracing::error!(connection = id.0, %reason, "cannot send a frame");
            return self.abort_connection(id, reason);
        }
        let counter = connection.select_counter(LoopCounter::LinkFramesSent, LoopCounter::DeviceFramesSent);
        self.loop_counters.add_count(if parts.is_empty() { LoopCounter::HeartbeatsSent } else { counter }, 1);
        let queued_bytes = connection.get_queued_bytes();
        connection.is_drained_event_due |= queued_bytes >= SEND_QUEUE_BYTES;
        if connection.socket.is_none() || connection.quic.is_some() {
            return self.schedule_write(id);
        }
        let may_delay = self.is_coalescing && queued_bytes < COALESCING_BYTES;
        match connection.write_state {
            WriteState::Idle if may_delay && self.now < connection.last_write_time + COALESCING_DELAY => {
                connection.write_state = WriteState::Delayed(self.now);
                self.delayed_writes.push_back((self.now + COALESCING_DELAY, id));
            }
            WriteState::Delayed(_) if may_delay => {}
            WriteState::Idle | WriteState::Delayed(_) => self.schedule_write(id),
            WriteState::Scheduled | WriteState::Blocked | WriteState::Ended => {}
        }
    }

    fn send_deferred(&mut self, id: ConnectionId, parts: &[&[u8]], max_delay: Duration) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let may_defer = connection.phase == Phase::Open
            && !max_delay.is_zero()
            && connection.quic.is_none()
            && connection.get_queued_bytes() + parts.iter().map(|part| part.len()).sum::<usize>() < COALESCING_BYTES;
        if !may_defer || connection.session.queue_frame(parts, &mut self.buffer_pool).is_err() {
            return self.send(id, parts);
        }
        self.loop_counters.add_count(LoopCounter::LinkFramesSent, 1);
        // The deadlines of many connections then share one wake-up.
        let end_time = round_down_time(self.now + max_delay, max_delay / HEARTBEAT_SLOT_COUNT);
        if end_time < connection.deferral_end_time {
            connection.deferral_end_time = end_time;
            self.arm_timer(id);
        }
    }

    fn write_deferred(&mut self, id: ConnectionId) {
        self.schedule_tcp_write(id);
    }

    fn send_urgent(&mut self, id: ConnectionId, parts: &[&[u8]]) {
        let get_queued_bytes =
            |network: &Self| network.connections.get(&id).map_or(0, |found| found.session.get_queued_bytes());
        let previous_bytes = get_queued_bytes(self);
        self.send(id, parts);
        let frame_bytes = get_queued_bytes(self).saturating_sub(previous_bytes);
        self.connections.entry(id).and_modify(|connection| connection.session.prioritize_last_frame(frame_bytes));
    }

    fn get_queued_bytes(&self, id: ConnectionId) -> usize {
        self.connections.get(&id).map_or(0, |connection| connection.get_queued_bytes())
    }

    fn get_idle_time(&self) -> Option<Duration> {
        Some(self.idle_time)
    }

    fn get_cpu_share(&self) -> f64 {
        self.cpu_share_meter.as_ref().map_or(1.0, |meter| meter.cpu_share)
    }

    fn get_traffic(&self, id: ConnectionId) -> (u64, u64) {
        self.connections.get(&id).map_or((0, 0), |connection| (connection.bytes_sent, connection.bytes_received))
    }

    fn get_link_offsets(&self, id: ConnectionId) -> LinkOffsets {
        let Some(connection) = self.connections.get(&id) else { return LinkOffsets::default() };
        let offsets = connection.session.get_link_offsets();
        let delivered_bytes = offsets.delivered_bytes.max(connection.stall_detector.transmitted_bytes);
        LinkOffsets { delivered_bytes, ..offsets }
    }

    fn set_keepalive(&mut self, id: ConnectionId, keepalive: Keepalive) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        // A shorter timeout counts from now: the peer may not yet send heartbeats at the matching interval.
        if keepalive.timeout < connection.keepalive.timeout {
            connection.last_receive_time = self.now;
        }
        connection.keepalive = keepalive;
        self.arm_timer(id);
    }

    fn mark_relay_link(&mut self, id: ConnectionId) {
        self.connections.entry(id).and_modify(|connection| connection.is_relay_link = true);
    }

    fn watch_silence(&mut self, id: ConnectionId, duration: Duration) {
        self.connections.entry(id).and_modify(|connection| connection.watched_silence = duration);
        self.arm_timer(id);
    }

    fn is_silent(&self, id: ConnectionId) -> bool {
        self.connections
            .get(&id)
            .map_or_else(|| self.unreported_timeouts.contains(&id), |connection| connection.is_silent)
    }

    fn close(&mut self, id: ConnectionId) {
        self.discard_events(id);
        match self.connections.get(&id).map(|connection| connection.phase) {
            Some(Phase::Open) => self.start_closing(id),
            Some(Phase::Closing) | None => {}
            Some(_) => self.remove_connection(id),
        }
    }

    fn reset(&mut self, id: ConnectionId) {
        self.discard_events(id);
        if let Some(socket) = self.connections.get(&id).and_then(|connection| connection.socket.as_ref()) {
            let _ = socket2::SockRef::from(socket).set_linger(Some(Duration::ZERO));
        }
        self.remove_connection(id);
    }

    fn set_handshakes_paused(&mut self, is_paused: bool) {
        self.arrivals.is_paused = is_paused;
    }

    fn set_relays_expected(&mut self, is_expected: bool) {
        self.arrivals.set_relays_expected(is_expected);
    }

    fn set_discovery_paused(&mut self, is_paused: bool) {
        self.discovery.iter_mut().for_each(|discovery| discovery.set_paused(is_paused));
    }

    fn detach_connection(&mut self, id: ConnectionId) -> Option<DetachedConnection> {
        Some(self.export_connection(id)?)
    }

    fn attach_connection(&mut self, id: ConnectionId, state: DetachedConnection) {
        self.import_connection(id, state.downcast().expect("the connection is from another event loop"));
    }

    fn spawn_job(&mut self, job: Job) {
        self.events.extend(self.jobs.spawn_job(job).map(Event::JobDone));
    }
}
