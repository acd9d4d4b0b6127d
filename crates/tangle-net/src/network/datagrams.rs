//! The event loop's UDP sockets: reads their datagrams, and accepts connections that start on QUIC.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use foldhash::HashMap;
use mio::{Interest, Registry, Token};
use quinn_proto::Incoming;
use tangle_sync::{ConnectionId, TokenBucket};

use super::Network;
use super::fast_start::QuicPath;
use crate::LoopCounter;
use crate::connection::Connection;
use crate::limits::{DATAGRAM_BATCH_COUNT, MAX_QUIC_CONNECTIONS, QUIC_PAUSE_DURATION, UNVALIDATED_QUIC_RATE};
use crate::quic::{Arrival, JoinTable, QuicConfig, QuicEndpoint, QuicStream, Route};
use crate::session::{Role, Session};

/// Marks the poll token of a UDP socket. The other bits are its endpoint's ID.
pub(super) const UDP_TOKEN_BIT: usize = 1 << (usize::BITS - 2);
/// The endpoint of an outbound connection has that connection's ID, which is never this one.
const LISTENER_ID: ConnectionId = ConnectionId(0);

pub(super) fn get_endpoint_id(id: ConnectionId, is_inbound: bool) -> ConnectionId {
    if is_inbound { LISTENER_ID } else { id }
}

pub(super) struct QuicSockets {
    config: QuicConfig,
    pub join_table: JoinTable,
    pub endpoints: HashMap<ConnectionId, QuicEndpoint>,
    pub readable_endpoints: BTreeSet<ConnectionId>,
    /// The connections that may have datagrams to send.
    pub scheduled_writes: BTreeSet<ConnectionId>,
    /// Outbound connections start on TCP until this time.
    pub pause_end_time: Duration,
    /// Whether TCP has answered the last first flight sooner than QUIC.
    pub is_tcp_preferred: bool,
    /// Whether QUIC has answered it sooner. Both are false before the first answer.
    pub has_answered: bool,
    unvalidated_bucket: TokenBucket,
}

impl QuicSockets {
    pub fn new(config: QuicConfig) -> Self {
        Self {
            config,
            join_table: JoinTable::default(),
            endpoints: HashMap::default(),
            readable_endpoints: BTreeSet::new(),
            scheduled_writes: BTreeSet::new(),
            pause_end_time: Duration::ZERO,
            is_tcp_preferred: false,
            has_answered: false,
            unvalidated_bucket: TokenBucket::default(),
        }
    }

    pub fn has_work(&self) -> bool {
        !self.readable_endpoints.is_empty() || !self.scheduled_writes.is_empty()
    }

    /// Starts the next connections on TCP, since some firewalls pass the first datagrams of a flow and drop the rest.
    pub fn pause_connecting(&mut self, now: Duration) {
        self.pause_end_time = now + QUIC_PAUSE_DURATION;
    }

    pub fn connect(
        &mut self,
        now: Duration,
        id: ConnectionId,
        address: SocketAddr,
        registry: &Registry,
    ) -> io::Result<QuicStream> {
        let (endpoint, stream) = QuicEndpoint::connect(&self.config, now, id, address)?;
        self.insert_endpoint(id, endpoint, registry).map(|()| stream)
    }

    fn insert_endpoint(&mut self, id: ConnectionId, mut endpoint: QuicEndpoint, registry: &Registry) -> io::Result<()> {
        registry.register(&mut endpoint.socket, Token(UDP_TOKEN_BIT | id.0 as usize), Interest::READABLE)?;
        self.endpoints.insert(id, endpoint);
        Ok(())
    }

    /// Returns the number of bytes sent.
    pub fn close_stream(
        &mut self,
        now: Duration,
        endpoint_id: ConnectionId,
        stream: QuicStream,
        registry: &Registry,
    ) -> usize {
        let Some(endpoint) = self.endpoints.get_mut(&endpoint_id) else { return 0 };
        let sent_bytes = stream.close(now, endpoint, &mut Vec::new());
        if endpoint_id != LISTENER_ID {
            let _ = registry.deregister(&mut endpoint.socket);
            self.endpoints.remove(&endpoint_id);
        }
        sent_bytes
    }
}

impl Network {
    /// Accepts connections that start on QUIC.
    pub fn listen_on_udp(&mut self, socket: socket2::Socket) -> io::Result<()> {
        let endpoint = QuicEndpoint::listen(&self.quic.config, socket)?;
        self.quic.insert_endpoint(LISTENER_ID, endpoint, &self.registry)
    }

    /// Reads a batch of datagrams from each readable socket.
    pub fn read_datagrams(&mut self) {
        for endpoint_id in std::mem::take(&mut self.quic.readable_endpoints) {
            if (0..DATAGRAM_BATCH_COUNT).all(|_| self.read_endpoint(endpoint_id)) {
                self.quic.readable_endpoints.insert(endpoint_id);
            }
        }
    }

    /// Makes one read, and returns false if the socket is empty.
    fn read_endpoint(&mut self, endpoint_id: ConnectionId) -> bool {
        let Some(endpoint) = self.quic.endpoints.get(&endpoint_id) else { return false };
        self.loop_counters.add_count(LoopCounter::DatagramReads, 1);
        match endpoint.receive_datagrams(&mut self.read_buffer) {
            Ok(arrival) => {
                self.counters.bytes_received.fetch_add(arrival.len as u64, Ordering::Relaxed);
                for start in (0..arrival.len).step_by(arrival.stride.max(1)) {
                    self.handle_datagram(endpoint_id, &arrival, start..arrival.len.min(start + arrival.stride));
                }
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
            // Only the socket of an outbound connection reports ICMP errors.
            Err(error) => {
                if let Some(path) = self.connections.get_mut(&endpoint_id).and_then(|found| found.quic.as_mut()) {
                    path.stream.is_lost |= error.kind() == ErrorKind::ConnectionRefused;
                    self.schedule_read(endpoint_id);
                }
            }
        }
        true
    }

    fn handle_datagram(
        &mut self,
        endpoint_id: ConnectionId,
        arrival: &Arrival,
        range: std::ops::Range<usize>,
    ) -> Option<()> {
        let length = range.len();
        let endpoint = self.quic.endpoints.get_mut(&endpoint_id)?;
        let datagram = &self.read_buffer[range];
        // `accept_quic` would ignore it too, after parsing it and checking its token.
        if endpoint_id == LISTENER_ID
            && self.arrivals.has_backlog(self.now)
            && endpoint.is_from_new_client(arrival, datagram)
        {
            return None;
        }
        let (id, event) = match endpoint.route_datagram(self.now, arrival, datagram)? {
            Route::Existing(id, event) => (id, Some(event)),
            Route::New(incoming) => (self.accept_quic(*incoming)?, None),
        };
        let connection = self.connections.get_mut(&id)?;
        connection.quic.as_mut()?.stream.handle_datagram(arrival, length, event);
        connection.bytes_received += length as u64;
        self.record_input(id);
        self.schedule_write(id);
        Some(())
    }

    /// Past a limit the datagram is ignored, and the client continues on TCP.
    fn accept_quic(&mut self, incoming: Incoming) -> Option<ConnectionId> {
        let (id, remote_address) = (self.allocate_id(), incoming.remote_address());
        let (remote_ip, is_address_validated) =
            (remote_address.ip().to_canonical(), incoming.remote_address_validated());
        let endpoint = self.quic.endpoints.get_mut(&LISTENER_ID)?;
        let is_admitted = endpoint.list_connections().len() < MAX_QUIC_CONNECTIONS
            // The client of a late answer repeats its first flight on TCP, which would cost a second handshake.
            && !self.arrivals.has_backlog(self.now)
            && (is_address_validated
                || self.quic.unvalidated_bucket.take_tokens(1, UNVALIDATED_QUIC_RATE, self.now).is_ok())
            && self.limiter.try_acquire(remote_ip);
        if !is_admitted {
            endpoint.ignore_connection(incoming);
            return None;
        }
        // Only the TCP socket counts against the limits, since this address may be forged.
        self.limiter.release(remote_ip);
        let stream = endpoint.accept_connection(self.now, id, incoming)?;
        let session = Session::new(self.settings.session_config.clone(), Role::Server { is_address_validated }).ok()?;
        let mut connection = Connection::new(session, self.now + self.settings.handshake_timeout);
        (connection.is_inbound, connection.remote_ip, connection.handshake_start_time) = (true, remote_ip, self.now);
        (connection.quic, connection.awaits_admission) = (Some(QuicPath::new(stream, remote_address, true)), true);
        self.insert_connection(id, connection);
        self.counters.quic_start_count.fetch_add(1, Ordering::Relaxed);
        Some(id)
    }
}

/// The kernel does not end a QUIC connection when its socket closes.
impl Drop for Network {
    fn drop(&mut self) {
        for id in Vec::from_iter(self.quic.endpoints.values().flat_map(QuicEndpoint::list_connections)) {
            self.end_quic(id);
        }
    }
}
