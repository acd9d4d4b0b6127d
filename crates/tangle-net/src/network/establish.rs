//! Establishes TCP connections: resolves, connects and accepts.

use std::io::{self, ErrorKind, Write};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::atomic::Ordering;

use mio::net::TcpStream;
use tangle_core::PublicKey;
use tangle_sync::{ConnectionId, DisconnectReason, Event};

use super::Network;
use crate::TlsConfig;
use crate::connection::{Connection, Phase};
use crate::handle::Notification;
use crate::limits::CONNECT_TIMEOUT;
use crate::pool::Priority;
use crate::session::{Direction, REFUSAL_PREAMBLE, Session, describe_failure};

impl Network {
    fn create_session(&self, direction: Direction) -> Result<Session, DisconnectReason> {
        let version = self.settings.protocol_version;
        match (&self.settings.select_outbound_key, direction) {
            (Some(select_key), Direction::Outbound { .. }) => {
                Session::new(&TlsConfig::new(&select_key(), version).map_err(describe_failure)?, version, direction)
            }
            _ => Session::new(&self.settings.tls_config, version, direction),
        }
    }

    pub(super) fn start_connecting(&mut self, address: &str, expected_key: Option<PublicKey>) -> ConnectionId {
        let id = self.allocate_id();
        match self.create_session(Direction::Outbound { expected_key }) {
            Ok(session) => {
                self.insert_connection(id, Connection::new(session, Phase::Resolving, self.now + CONNECT_TIMEOUT));
                self.resolve_address(id, address);
            }
            Err(reason) => self.events.push_back(Event::Closed { connection: id, reason }),
        }
        id
    }

    fn resolve_address(&mut self, id: ConnectionId, address: &str) {
        if let Ok(socket_address) = address.parse() {
            return self.handle_resolved(id, Ok(vec![socket_address]));
        }
        let (address, notifier) = (address.to_owned(), self.notifier.clone());
        self.resolver_pool.spawn_task(Priority::Normal, move || {
            let result = address.to_socket_addrs().map(Iterator::collect);
            let result = result.map_err(|error| format!("cannot resolve {address:?} as HOST:PORT: {error}"));
            // The send fails only after the event loop has stopped.
            let _ = notifier.send(Notification::Resolved(id, result));
        });
    }

    pub fn handle_resolved(&mut self, id: ConnectionId, result: Result<Vec<SocketAddr>, String>) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        match result {
            Ok(addresses) => {
                connection.fallback_addresses = addresses.into_iter().rev().collect();
                self.connect_next_address(id, describe_failure("the name has no address"));
            }
            Err(message) => self.abort_connection(id, DisconnectReason::Failed(message)),
        }
    }

    /// Tries the remaining addresses, or ends the connection with `reason` if there are none.
    pub(super) fn connect_next_address(&mut self, id: ConnectionId, mut reason: DisconnectReason) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        while let Some(address) = connection.fallback_addresses.pop() {
            let attach = |socket| connection.attach_socket(socket, address, id, &self.registry);
            match TcpStream::connect(address).and_then(attach) {
                Ok(()) => {
                    connection.phase = Phase::Connecting;
                    connection.phase_deadline = self.now + CONNECT_TIMEOUT;
                    return self.arm_timer(id);
                }
                Err(error) => reason = describe_connect_error(&error),
            }
        }
        self.abort_connection(id, reason);
    }

    /// Handles a readiness event in [`Phase::Connecting`], and returns whether the TCP handshake has completed.
    pub(super) fn finish_connecting(&mut self, id: ConnectionId) -> bool {
        let Some(connection) = self.connections.get_mut(&id) else { return false };
        let Some(socket) = &connection.socket else { return false };
        match socket.take_error().unwrap_or_else(Some) {
            // The peer accepted and then closed. Its reason may be readable.
            Some(error) if matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe) => {}
            Some(error) => {
                self.connect_next_address(id, describe_connect_error(&error));
                return false;
            }
            None if socket.peer_addr().is_err() => return false,
            None => {}
        }
        connection.phase = Phase::Handshaking;
        connection.phase_deadline = self.now + self.settings.handshake_timeout;
        self.arm_timer(id);
        self.schedule_write(id);
        true
    }

    pub fn accept_connection(&mut self, mut socket: TcpStream, remote_address: SocketAddr) {
        let remote_ip = remote_address.ip().to_canonical();
        if !self.limiter.try_acquire(remote_ip) {
            let refused_count = self.counters.refused_count.fetch_add(1, Ordering::Relaxed) + 1;
            if refused_count.is_power_of_two() {
                tracing::warn!(%remote_ip, refused_count, "refused a connection at a connection limit");
            }
            let written_bytes = socket.write(&REFUSAL_PREAMBLE).unwrap_or(0);
            self.counters.bytes_sent.fetch_add(written_bytes as u64, Ordering::Relaxed);
            return;
        }
        let id = self.allocate_id();
        let result = self.create_session(Direction::Inbound).and_then(|session| {
            let deadline = self.now + self.settings.handshake_timeout;
            let mut connection = Connection::new(session, Phase::Handshaking, deadline);
            connection.is_inbound = true;
            connection.attach_socket(socket, remote_address, id, &self.registry).map_err(describe_failure)?;
            Ok(connection)
        });
        match result {
            Ok(connection) => self.insert_connection(id, connection),
            Err(reason) => {
                tracing::debug!(%remote_ip, %reason, "cannot accept a connection");
                self.limiter.release(remote_ip);
            }
        }
    }
}

fn describe_connect_error(error: &io::Error) -> DisconnectReason {
    describe_failure(format!("cannot connect: {error}"))
}
