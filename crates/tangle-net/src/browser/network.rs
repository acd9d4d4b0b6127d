//! Carries out a node's [`Io`] calls on WebSockets.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering;
use std::time::Duration;

use tangle_core::PublicKey;
use tangle_store::{Job, Lane};
use tangle_sync::limits::SEND_QUEUE_BYTES;
use tangle_sync::{ConnectionId, DisconnectReason, Event, Io, Keepalive, LinkOffsets};

use super::Transport;
use super::connection::{Connection, SocketEvent, SocketListener};
use crate::session::describe_failure;
use crate::{BufferPool, Received, Role, Session, SessionTicket};

/// A WebSocket has no event for the emptying of its send queue.
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct Network {
    pub now: Duration,
    pub events: VecDeque<Event>,
    /// The jobs that a user waits for, and the others.
    pub jobs: [VecDeque<Job>; 2],
    transport: Transport,
    listener: SocketListener,
    connections: BTreeMap<ConnectionId, Connection>,
    opened_count: u64,
    tickets: BTreeMap<PublicKey, SessionTicket>,
    buffer_pool: BufferPool,
}

impl Network {
    pub fn new(transport: Transport, listener: SocketListener) -> Self {
        let (now, events, jobs, connections, opened_count, tickets, buffer_pool) = Default::default();
        Self { now, events, jobs, transport, listener, connections, opened_count, tickets, buffer_pool }
    }

    pub fn handle_socket_event(&mut self, id: ConnectionId, event: SocketEvent) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let silence = self.now.saturating_sub(std::mem::replace(&mut connection.last_receive_time, self.now));
        connection.is_silent = false;
        let result = match event {
            SocketEvent::Opened => Ok(()),
            SocketEvent::Closed if connection.bytes_received > 0 => Err(DisconnectReason::ClosedByPeer),
            SocketEvent::Closed => Err(describe_failure("the WebSocket connection failed")),
            SocketEvent::Received(data) => {
                connection.bytes_received += data.len() as u64;
                self.transport.counters.bytes_received.fetch_add(data.len() as u64, Ordering::Relaxed);
                connection.session.receive(&data, |received| match received {
                    Received::Handshake(peer) => {
                        self.tickets.insert(peer.key, peer.ticket);
                        let info = Connection::describe_peer(&peer, silence);
                        self.events.push_back(Event::Connected { connection: id, info });
                    }
                    Received::Frame(frame) => self.events.push_back(Event::Frame { connection: id, frame }),
                    Received::Join(_) => {}
                })
            }
        };
        if let Some(frame) = connection.session.create_due_acknowledgement(self.now) {
            self.send(id, &[&frame]);
        }
        self.close_after_error(id, result);
    }

    pub fn run_timers(&mut self) {
        for id in Vec::from_iter(self.connections.keys().copied()) {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            if connection.is_drained_event_due && connection.get_queued_bytes() < SEND_QUEUE_BYTES {
                connection.is_drained_event_due = false;
                self.events.push_back(Event::Drained { connection: id });
            }
            if connection.get_deadline() <= self.now {
                self.close_after_error(id, Err(DisconnectReason::TimedOut));
            } else if connection.get_silence_time() <= self.now {
                connection.is_silent = true;
                self.events.push_back(Event::Silent { connection: id });
            } else if connection.get_heartbeat_time() <= self.now {
                self.send(id, &[]);
            }
        }
    }

    pub fn get_next_timeout(&self) -> Duration {
        let get_timeout = |connection: &Connection| match connection.is_drained_event_due {
            true => self.now + QUEUE_POLL_INTERVAL,
            false => connection.get_deadline().min(connection.get_silence_time()).min(connection.get_heartbeat_time()),
        };
        self.connections.values().map(get_timeout).min().unwrap_or(Duration::MAX)
    }

    pub fn write_output(&mut self) {
        for connection in self.connections.values_mut() {
            let byte_count = connection.write_output(self.now, &mut self.buffer_pool);
            self.transport.counters.bytes_sent.fetch_add(byte_count, Ordering::Relaxed);
        }
    }

    fn open_connection(&mut self, address: &str, role: Role) -> ConnectionId {
        let id = ConnectionId(self.opened_count);
        self.opened_count += 1;
        let result = Session::new(self.transport.session_config.clone(), role)
            .and_then(|session| Connection::open(id, address.trim(), session, self.now, self.listener.clone()))
            .map(|connection| drop(self.connections.insert(id, connection)));
        self.close_after_error(id, result);
        id
    }

    fn close_after_error(&mut self, id: ConnectionId, result: Result<(), DisconnectReason>) {
        if let Err(reason) = result {
            self.connections.remove(&id);
            self.events.push_back(Event::Closed { connection: id, reason });
        }
    }
}

impl Io for Network {
    fn connect(&mut self, address: &str, expected_key: Option<PublicKey>) -> ConnectionId {
        self.open_connection(address, Role::Client { expected_key })
    }

    fn connect_early(&mut self, address: &str, server_key: PublicKey) -> ConnectionId {
        let ticket = self.tickets.get(&server_key).copied().unwrap_or_default();
        self.open_connection(address, Role::EarlyClient { server_key, ticket })
    }

    fn send(&mut self, id: ConnectionId, parts: &[&[u8]]) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let result = connection.session.queue_frame(parts, &mut self.buffer_pool);
        connection.is_drained_event_due |= connection.get_queued_bytes() >= SEND_QUEUE_BYTES;
        self.close_after_error(id, result);
    }

    fn get_queued_bytes(&self, id: ConnectionId) -> usize {
        self.connections.get(&id).map_or(0, Connection::get_queued_bytes)
    }

    fn get_traffic(&self, id: ConnectionId) -> (u64, u64) {
        self.connections.get(&id).map_or((0, 0), |connection| (connection.bytes_sent, connection.bytes_received))
    }

    fn get_link_offsets(&self, id: ConnectionId) -> LinkOffsets {
        self.connections.get(&id).map(|connection| connection.session.get_link_offsets()).unwrap_or_default()
    }

    fn set_keepalive(&mut self, id: ConnectionId, keepalive: Keepalive) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        // A shorter timeout counts from now: the peer may not yet send heartbeats at the matching interval.
        if keepalive.timeout < connection.keepalive.timeout {
            connection.last_receive_time = self.now;
        }
        connection.keepalive = keepalive;
    }

    fn watch_silence(&mut self, id: ConnectionId, duration: Duration) {
        self.connections.entry(id).and_modify(|connection| connection.watched_silence = duration);
    }

    fn is_silent(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|connection| connection.is_silent)
    }

    fn close(&mut self, id: ConnectionId) {
        self.write_output();
        self.connections.remove(&id);
        self.events.retain(|event| event.get_connection() != Some(id));
    }

    fn spawn_job(&mut self, job: Job) {
        let may_wait = job.lane() == Lane::Maintenance || (job.is_bulk() && job.lane() != Lane::Disk);
        self.jobs[usize::from(may_wait)].push_back(job);
    }
}
