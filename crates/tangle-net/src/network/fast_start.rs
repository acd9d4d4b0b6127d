//! Starts a connection on QUIC, and continues its byte stream on TCP.
//!
//! The client sends its first flight on QUIC and dials TCP beside it. If QUIC is answered, the TCP socket joins the
//! connection, and each end moves its output there by finishing its side of the stream: the server first, which shows
//! that the join has succeeded. If QUIC is not answered, the client repeats the flight on TCP and keeps whichever path
//! answers first.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use mio::{Interest, Token};
use tangle_sync::{ConnectionId, DisconnectReason};

use super::Network;
use super::datagrams::get_endpoint_id;
use crate::connection::Phase;
use crate::dial::Dial;
use crate::limits::{
    MAX_QUIC_DURATION, MAX_TCP_RACE_DELAY, MIN_TCP_RACE_DELAY, QUIC_ANSWER_TIMEOUT, QUIC_WRITE_CHUNK_BYTES,
    WORKING_QUIC_RACE_DELAY,
};
use crate::quic::{JoinRegistration, QuicStream};
use crate::session::{JoinToken, PeerInfo};

/// The use of the TCP socket while a connection has a QUIC path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum TcpState {
    /// It is absent, or has carried nothing. The client repeats its first flight on it at `race_time`.
    Unused {
        race_time: Duration,
    },
    Racing,
    Joined,
}

pub(crate) struct QuicPath {
    pub stream: QuicStream,
    remote_address: SocketAddr,
    /// False at a client until the server's first byte. Meanwhile the output is also kept for TCP.
    pub is_chosen: bool,
    tcp_state: TcpState,
    /// Known once the peer is authenticated.
    pub join_token: Option<JoinToken>,
    join_registration: Option<JoinRegistration>,
    pub timer_time: Duration,
}

impl QuicPath {
    pub fn new(stream: QuicStream, remote_address: SocketAddr, is_inbound: bool) -> Box<Self> {
        Box::new(Self {
            stream,
            remote_address,
            is_chosen: is_inbound,
            tcp_state: TcpState::Unused { race_time: Duration::MAX },
            join_token: None,
            join_registration: None,
            timer_time: Duration::MAX,
        })
    }

    /// Returns a further attempt at the TCP socket, unless the time for those is over.
    pub fn create_dial(&self, now: Duration) -> Option<Box<Dial>> {
        let mut dial = Box::new(Dial::new(&self.remote_address.to_string(), now));
        dial.set_addresses(&[self.remote_address]);
        (now < self.stream.start_time + MAX_QUIC_DURATION).then_some(dial)
    }

    pub fn is_tcp_in_use(&self) -> bool {
        !matches!(self.tcp_state, TcpState::Unused { .. })
    }

    /// Tells whether the session's further output goes to TCP.
    pub fn is_output_moved(&self) -> bool {
        self.stream.is_output_finished
    }
}

/// Where a connection's next input is.
pub(super) enum InputSource {
    /// This many bytes are in the read buffer.
    Buffer(usize),
    Tcp,
    None,
}

impl Network {
    /// Sends the first flight to `address` on QUIC, and returns whether it did.
    pub(super) fn start_quic(&mut self, id: ConnectionId, address: SocketAddr) -> bool {
        let is_early = self.connections.get(&id).is_some_and(|connection| connection.session.is_early_client());
        if !is_early || (self.now < self.quic.pause_end_time && self.settings.select_outbound_key.is_none()) {
            return false;
        }
        let result = self.quic.connect(self.now, id, address, &self.registry);
        let result = result.inspect_err(|error| tracing::debug!(%error, %address, "cannot start on QUIC"));
        let (Ok(stream), Some(connection)) = (result, self.connections.get_mut(&id)) else { return false };
        connection.quic = Some(QuicPath::new(stream, address, false));
        self.schedule_write(id);
        true
    }

    /// Continues after a client's TCP socket has connected or a peer has been authenticated.
    pub(super) fn update_tcp_state(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let Some(path) = connection.quic.as_mut().filter(|path| !path.is_tcp_in_use()) else { return };
        match path.join_token {
            _ if connection.is_inbound || connection.socket.is_none() => {}
            Some(token) => {
                path.tcp_state = TcpState::Joined;
                connection.unsent_bytes = self.settings.session_config.create_join_message(token);
            }
            None if path.is_chosen => {}
            None => {
                // The kernel answers a SYN sooner than the server's event loop answers a datagram.
                let min_delay = if self.quic.has_answered { WORKING_QUIC_RACE_DELAY } else { MIN_TCP_RACE_DELAY };
                let delay = ((self.now - path.stream.start_time) / 8).clamp(min_delay, MAX_TCP_RACE_DELAY);
                path.tcp_state = TcpState::Unused { race_time: self.now + delay };
            }
        }
        self.schedule_write(id);
    }

    /// Lets a TCP socket join an inbound connection, and bounds its first window. The caller has not yet sent the answer
    /// that gives the client the token.
    pub(super) fn prepare_quic_answer(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id).filter(|connection| connection.is_inbound)
            && let Some(path) = &mut connection.quic
            && let early_client = connection.session.get_early_client()
            && let Some(token) = path.join_token.or_else(|| early_client.map(PeerInfo::derive_join_token))
        {
            if let Some((client, endpoint)) = early_client.zip(self.quic.endpoints.get(&get_endpoint_id(id, true))) {
                path.stream.identify_client(self.now, client.key, endpoint);
            }
            path.join_registration.get_or_insert_with(|| self.quic.join_table.register_token(token, id));
        }
    }

    /// Passes the socket of `joining_id`, which has sent a join message, to the connection that it names, or closes it.
    pub(super) fn forward_join(&mut self, joining_id: ConnectionId, token: JoinToken) {
        let Some(mut joining) = self.unlist_connection(joining_id) else { return };
        if let Some(socket) = &mut joining.socket
            && let Some(id) = self.quic.join_table.redeem_token(token)
            && let Some(connection) = self.connections.get_mut(&id)
            && let Some(path) = &mut connection.quic
            && self.registry.reregister(socket, Token(id.0 as usize), Interest::READABLE | Interest::WRITABLE).is_ok()
            && self.limiter.try_acquire(connection.remote_ip)
        {
            // The token shows that the client has received the answer at its UDP address.
            path.stream.mark_address_validated();
            (connection.socket, path.tcp_state) = (joining.socket.take(), TcpState::Joined);
            self.schedule_write(id);
        }
        joining.take_socket(&self.registry);
    }

    /// Reads from the QUIC path if it has input, and ends the path once it has no more.
    pub(super) fn read_quic(&mut self, id: ConnectionId) -> InputSource {
        let Some(connection) = self.connections.get_mut(&id) else { return InputSource::None };
        let Some(path) = &mut connection.quic else { return InputSource::Tcp };
        let length = path.stream.read_bytes(&mut self.read_buffer);
        if length > 0 {
            self.choose_quic(id);
            self.schedule_write(id);
            return InputSource::Buffer(length);
        }
        let uses_tcp = connection.socket.is_some() && path.stream.is_input_finished;
        // A client writes nothing to TCP before the server has moved, so it has closed the connection.
        let is_closed = connection.is_read_closed && connection.is_inbound && !path.is_output_moved();
        if path.stream.is_lost || is_closed || (path.stream.is_input_finished && !uses_tcp) {
            match uses_tcp || !path.is_chosen {
                true => self.end_quic(id),
                false => self.abort_connection(id, DisconnectReason::ClosedByPeer),
            }
            return InputSource::Tcp;
        }
        if uses_tcp || path.tcp_state == TcpState::Racing { InputSource::Tcp } else { InputSource::None }
    }

    fn choose_quic(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let Some(path) = connection.quic.as_mut().filter(|path| !path.is_chosen) else { return };
        (self.quic.is_tcp_preferred, self.quic.has_answered) = (false, true);
        (path.is_chosen, connection.unsent_bytes) = (true, Vec::new());
        connection.remote_ip = path.remote_address.ip().to_canonical();
        connection.handshake_start_time = path.stream.start_time;
        connection.phase_deadline = self.now + self.settings.handshake_timeout;
        // A socket that has carried the first flight cannot join.
        if std::mem::replace(&mut path.tcp_state, TcpState::Unused { race_time: Duration::MAX }) == TcpState::Racing {
            connection.dial = path.create_dial(self.now);
            connection.take_socket(&self.registry);
            self.arm_timer(id);
        }
    }

    /// Ends the QUIC path of a client whose first answer has come on TCP.
    pub(super) fn choose_tcp(&mut self, id: ConnectionId) {
        if self.connections.get(&id).and_then(|connection| connection.quic.as_ref()).is_some_and(|path| !path.is_chosen)
        {
            (self.quic.is_tcp_preferred, self.quic.has_answered) = (true, false);
            self.end_quic(id);
        }
    }

    /// Moves the session's output to the stream, changes the path if that is due, and sends datagrams.
    pub(super) fn write_quic(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id).map(Box::as_mut) else { return };
        let Some(path) = connection.quic.as_deref_mut() else { return };
        let Some(endpoint) = self.quic.endpoints.get_mut(&get_endpoint_id(id, connection.is_inbound)) else { return };
        let may_move = path.tcp_state == TcpState::Joined
            && connection.phase == Phase::Open
            && (connection.is_inbound || path.stream.is_input_finished);
        let is_move_due = may_move && path.stream.get_handoff_time() <= self.now;
        let previous_byte_count = path.stream.written_byte_count;
        let is_empty = !path.is_output_moved()
            && path.stream.write_bytes(self.now, || {
                let mut chunk = Vec::new();
                if is_move_due {
                    return chunk;
                }
                connection.session.encrypt(QUIC_WRITE_CHUNK_BYTES, &mut chunk, &mut self.buffer_pool);
                if connection.phase == Phase::Closing {
                    connection.session.finish_output(&mut chunk);
                }
                if !chunk.is_empty() {
                    connection.last_write_time = self.now;
                }
                if !path.is_chosen {
                    connection.unsent_bytes.extend_from_slice(&chunk);
                }
                chunk
            });
        let mut change_time = match path.tcp_state {
            TcpState::Unused { race_time } => race_time,
            TcpState::Joined if may_move && is_empty => path.stream.get_handoff_time(),
            TcpState::Joined | TcpState::Racing => Duration::MAX,
        };
        if change_time <= self.now {
            change_time = Duration::MAX;
            match path.tcp_state {
                TcpState::Joined => path.stream.finish_output(),
                _ => (path.tcp_state, connection.handshake_start_time) = (TcpState::Racing, self.now),
            }
        }
        let sent_bytes = path.stream.transmit(self.now, endpoint, &mut self.write_buffer) as u64;
        // As on TCP, these are the bytes that the transport has accepted. Retransmissions are no progress.
        connection.bytes_sent += path.stream.written_byte_count - previous_byte_count;
        let is_unanswered = path.stream.unanswered_time.is_some_and(|time| time + QUIC_ANSWER_TIMEOUT < self.now);
        if is_unanswered && path.is_chosen && !connection.is_inbound {
            self.quic.pause_connecting(self.now);
        }
        self.counters.bytes_sent.fetch_add(sent_bytes, Ordering::Relaxed);
        path.timer_time = change_time.min(path.stream.timer_time);
        if path.stream.is_complete() {
            self.end_quic(id);
        } else if path.stream.is_lost {
            self.schedule_read(id);
        }
        self.report_empty_queue(id);
        self.schedule_tcp_write(id);
        self.arm_timer(id);
    }

    /// Closes the connection's QUIC path, if it has one.
    pub(super) fn end_quic(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let Some(path) = connection.quic.take() else { return };
        if !path.is_chosen && !path.is_tcp_in_use() {
            connection.handshake_start_time = self.now;
        }
        let endpoint_id = get_endpoint_id(id, connection.is_inbound);
        let sent_bytes = self.quic.close_stream(self.now, endpoint_id, path.stream, &self.registry);
        self.counters.bytes_sent.fetch_add(sent_bytes as u64, Ordering::Relaxed);
        self.schedule_tcp_write(id);
    }
}
