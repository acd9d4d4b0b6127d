//! Establishes TCP connections: resolves, connects and accepts.

use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::Ordering;
use std::time::Duration;

use mio::net::TcpStream;
use tangle_core::PublicKey;
use tangle_sync::{ConnectionId, DisconnectReason, Event};

use super::Network;
use crate::connection::Connection;
use crate::dial::{Attempt, Dial, register_socket};
use crate::listener::is_on_link;
use crate::session::{REFUSAL_PREAMBLE, Role, Session, SessionConfig, describe_failure};

impl Network {
    pub(super) fn start_connecting(&mut self, address: &str, role: Role) -> ConnectionId {
        let (id, address) = (self.allocate_id(), address.trim());
        let config = match &self.settings.select_outbound_key {
            Some(select_key) => SessionConfig::new(&select_key(), self.settings.protocol_version),
            None => self.settings.session_config.clone(),
        };
        match Session::new(config, role) {
            Ok(session) => {
                let mut connection = Connection::new(session, Duration::MAX);
                connection.dial = Some(Box::new(Dial::new(address, self.now)));
                self.insert_connection(id, connection);
                if let Some(addresses) = self.resolver.resolve_name(address, id) {
                    self.dial_addresses(id, &addresses);
                }
            }
            Err(reason) => self.events.push_back(Event::Closed { connection: id, reason }),
        }
        id
    }

    pub(super) fn create_early_role(&mut self, server_key: PublicKey) -> Role {
        let ticket = self.tickets.get_mut(&server_key).and_then(|tickets| match self.settings.select_outbound_key {
            Some(_) => tickets.pop(),
            // The ticket stays, because this attempt may not reach the server.
            None => tickets.last().copied(),
        });
        Role::EarlyClient { server_key, ticket: ticket.unwrap_or_default() }
    }

    pub fn handle_resolved(&mut self, name: &str, result: Result<Vec<SocketAddr>, String>) {
        for id in self.resolver.finish_lookup(name, result.as_deref().ok()) {
            match &result {
                Ok(addresses) => self.dial_addresses(id, addresses),
                Err(message) => self.abort_connection(id, describe_failure(message)),
            }
        }
    }

    fn dial_addresses(&mut self, id: ConnectionId, addresses: &[SocketAddr]) {
        let Some(dial) = self.connections.get_mut(&id).and_then(|connection| connection.dial.as_mut()) else { return };
        dial.set_addresses(addresses);
        self.arrivals.record_dial(addresses);
        match addresses.first() {
            // The timer sends the SYN after the datagrams, so on a narrow link it is also answered after them.
            Some(&address) if self.start_quic(id, address) && !self.quic.is_tcp_preferred => self.arm_timer(id),
            _ => self.poll_dial(id),
        }
    }

    pub(super) fn poll_dial(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let Some(dial) = &mut connection.dial else { return };
        match dial.poll_attempts(self.now, id, &self.registry) {
            Ok(None) => {}
            Ok(Some(Attempt { socket, address, .. })) => {
                self.resolver.prefer_address(&dial.name, address);
                (connection.dial, connection.socket) = (None, Some(socket));
                connection.remote_ip = address.ip().to_canonical();
                connection.handshake_start_time = self.now;
                connection.phase_deadline = self.now + self.settings.handshake_timeout;
                self.update_tcp_state(id);
                self.schedule_write(id);
            }
            Err(reason) => match connection.quic.as_ref().filter(|path| path.is_chosen) {
                // A transfer on a narrow link can delay the SYN. Where TCP is blocked, the connection stays on QUIC.
                Some(path) => {
                    connection.dial = path.create_dial(self.now).filter(|_| reason == DisconnectReason::TimedOut)
                }
                None => self.abort_connection(id, reason),
            },
        }
        self.arm_timer(id);
    }

    /// Counts a refusal, and writes its reason to `socket` if there is one.
    pub(super) fn refuse_socket(&self, socket: Option<TcpStream>, remote_ip: IpAddr) {
        let refused_count = self.counters.refused_count.fetch_add(1, Ordering::Relaxed) + 1;
        if refused_count.is_power_of_two() {
            tracing::warn!(%remote_ip, refused_count, "refused a connection at a limit of connections or handshakes");
        }
        let written_bytes = socket.and_then(|mut socket| socket.write(&REFUSAL_PREAMBLE).ok()).unwrap_or(0);
        self.counters.bytes_sent.fetch_add(written_bytes as u64, Ordering::Relaxed);
    }

    pub fn accept_connection(&mut self, socket: TcpStream, remote_address: SocketAddr) {
        let remote_ip = remote_address.ip().to_canonical();
        if !self.settings.accepts_remote_ipv6 && matches!(remote_ip, IpAddr::V6(ip) if !is_on_link(ip)) {
            return tracing::debug!(%remote_ip, "refused an IPv6 connection from another network");
        }
        if !self.limiter.try_acquire(remote_ip) {
            return self.refuse_socket(Some(socket), remote_ip);
        }
        let id = self.allocate_id();
        let result = Session::new(self.settings.session_config.clone(), Role::Server { is_address_validated: true })
            .and_then(|session| {
                let deadline = self.now + self.settings.handshake_timeout;
                let mut connection = Connection::new(session, deadline);
                (connection.is_inbound, connection.awaits_admission) = (true, true);
                (connection.remote_ip, connection.handshake_start_time) = (remote_ip, self.now);
                connection.socket = Some(register_socket(socket, id, &self.registry).map_err(describe_failure)?);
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
