//! Moves bytes between the sockets and the sessions.

use std::io::{ErrorKind, Read};
use std::net::Shutdown;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tangle_sync::limits::SEND_QUEUE_BYTES;
use tangle_sync::{ConnectionId, ConnectionInfo, DisconnectReason, Event, Io};

use super::datagrams::UDP_TOKEN_BIT;
use super::fast_start::InputSource;
use super::{DecodedInput, Network};
use crate::LoopCounter;
use crate::connection::{Phase, WriteState};
use crate::limits::MAX_STORED_TICKETS;
use crate::session::{Received, Session, describe_failure, is_join_message};
use crate::web_socket::unwrap_input;

/// Each has its own time budget. Thousands of arriving devices then delay no established connection, and thousands of
/// established ones delay no probe or message of the fleet log.
#[derive(Clone, Copy)]
pub(crate) enum ReadQueue {
    RelayLink,
    Established,
    Handshaking,
}

impl Network {
    pub fn handle_readiness(&mut self, event: &mio::event::Event) {
        let id = ConnectionId((event.token().0 & !UDP_TOKEN_BIT) as u64);
        if event.token().0 & UDP_TOKEN_BIT != 0 {
            self.quic.readable_endpoints.insert(id);
            return;
        }
        self.poll_dial(id);
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.socket.is_none() {
            return;
        }
        connection.is_read_closed |= event.is_read_closed() || event.is_error();
        let is_readable = event.is_readable() || connection.is_read_closed;
        // The peer may have died, which its host reports only in answer to a datagram.
        if let Some(path) = connection.quic.as_mut().filter(|_| connection.is_read_closed) {
            path.stream.send_ping();
            self.quic.scheduled_writes.insert(id);
        }
        if event.is_writable() && connection.write_state == WriteState::Blocked {
            connection.write_state = WriteState::Idle;
            self.schedule_tcp_write(id);
        }
        if is_readable {
            self.record_input(id);
        }
    }

    /// Schedules a read. Input that waits for its turn in the read queue already proves that the peer is alive.
    pub(super) fn record_input(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.accepts_input_at(self.now) {
            connection.last_receive_time = self.now;
        }
        if connection.get_unanswered_quic_time().is_none() && std::mem::take(&mut connection.is_silent) {
            self.arm_timer(id);
        }
        self.schedule_read(id);
    }

    pub(super) fn schedule_read(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if !std::mem::replace(&mut connection.is_read_scheduled, true) {
            if connection.awaits_admission {
                return self.add_arrival(id);
            }
            let queue = match connection.phase {
                Phase::Handshaking => ReadQueue::Handshaking,
                _ if connection.is_relay_link => ReadQueue::RelayLink,
                _ => ReadQueue::Established,
            };
            self.read_queues[queue as usize].push_back(id);
        }
    }

    /// Lists the connection for this iteration's writes, without a coalescing delay.
    pub(super) fn schedule_write(&mut self, id: ConnectionId) {
        match self.connections.get(&id).is_some_and(|connection| connection.quic.is_some()) {
            true => _ = self.quic.scheduled_writes.insert(id),
            false => self.schedule_tcp_write(id),
        }
    }

    pub(super) fn schedule_tcp_write(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.socket.is_none() || !(connection.has_output() || connection.is_shutdown_due()) {
            return;
        }
        match connection.write_state {
            WriteState::Idle => {}
            WriteState::Delayed(start_time) => self.counters.record_held_write(self.now.saturating_sub(start_time)),
            WriteState::Scheduled | WriteState::Blocked | WriteState::Ended => return,
        }
        connection.write_state = WriteState::Scheduled;
        self.scheduled_writes.push(id);
    }

    pub fn count_scheduled_reads(&self, queue: ReadQueue) -> usize {
        self.read_queues[queue as usize].len()
    }

    /// Makes one read on the first connection of `queue`, and moves it to the end if it may have more input.
    pub fn read_next(&mut self, queue: ReadQueue) {
        let Some(id) = self.read_queues[queue as usize].pop_front() else { return };
        self.read_connection(id);
    }

    pub(super) fn read_connection(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.is_read_scheduled = false;
        if self.handshakes.is_running(id) {
            return;
        }
        // After a long pause of this process, buffered frames are stale: the peer has already given the connection up.
        if !connection.accepts_input_at(self.now) {
            return self.abort_connection(id, DisconnectReason::TimedOut);
        }
        // An overloaded listener would otherwise spend its time on handshakes whose clients have already timed out.
        if connection.is_inbound && connection.is_read_closed && connection.bytes_received == 0 {
            return self.remove_connection(id);
        }
        match if connection.quic.is_some() { self.read_quic(id) } else { InputSource::Tcp } {
            InputSource::Buffer(length) => {
                self.decode_input(id, length);
                self.schedule_read(id);
            }
            InputSource::Tcp => self.read_tcp(id),
            InputSource::None => {}
        }
    }

    fn read_tcp(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        self.loop_counters.add_count(connection.select_counter(LoopCounter::LinkReads, LoopCounter::DeviceReads), 1);
        let meter = self.cpu_share_meter.as_ref().filter(|_| connection.is_relay_link);
        let max_length = meter.map_or(self.read_buffer.len(), |meter| meter.scale_link_read(self.read_buffer.len()));
        let Some(socket) = &mut connection.socket else { return };
        let length = match socket.read(&mut self.read_buffer[..max_length]) {
            Ok(0) if connection.is_reset => return self.abort_connection(id, DisconnectReason::Reset),
            Ok(0) => return self.abort_connection(id, DisconnectReason::ClosedByPeer),
            Ok(length) => length,
            Err(error) => {
                return match error.kind() {
                    ErrorKind::WouldBlock => {}
                    ErrorKind::Interrupted => self.schedule_read(id),
                    ErrorKind::ConnectionReset => self.abort_connection(id, DisconnectReason::Reset),
                    _ => self.abort_connection(id, describe_failure(error)),
                };
            }
        };
        self.counters.bytes_received.fetch_add(length as u64, Ordering::Relaxed);
        connection.bytes_received += length as u64;
        connection.last_receive_time = self.now;
        // A short read empties a stream socket, which saves the read that would return `WouldBlock`.
        let has_more_input = length == max_length || connection.is_read_closed;
        if connection.quic.is_some() {
            self.choose_tcp(id);
        }
        self.decode_input(id, length);
        if has_more_input {
            self.schedule_read(id);
        }
    }

    fn decode_input(&mut self, id: ConnectionId, length: usize) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.phase == Phase::Closing {
            return;
        }
        let input = match unwrap_input(connection, &self.read_buffer[..length], &mut self.limiter) {
            Ok(input) => input,
            Err(reason) => return self.abort_connection(id, reason),
        };
        let is_key_exchange = connection.is_inbound
            && connection.phase == Phase::Handshaking
            && !input.first_chunk().is_some_and(is_join_message);
        if !(is_key_exchange && self.handshakes.try_start(id, &mut connection.session, &input)) {
            let decoded = DecodedInput::from_input(&mut connection.session, &input);
            self.apply_input(id, decoded);
        }
    }

    pub fn resume_session(&mut self, id: ConnectionId, session: Session, decoded: DecodedInput) {
        self.handshakes.finish(id);
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.session = session;
        self.apply_input(id, decoded);
        self.schedule_read(id);
    }

    fn apply_input(&mut self, id: ConnectionId, DecodedInput { items, result }: DecodedInput) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let mut join_token = None;
        let counter = connection.select_counter(LoopCounter::LinkFramesReceived, LoopCounter::DeviceFramesReceived);
        items.into_iter().for_each(|received| {
            self.events.push_back(match received {
                Received::Join(token) => return join_token = Some(token),
                Received::Handshake(peer) => {
                    if let Some(path) = &mut connection.quic {
                        path.join_token = Some(peer.derive_join_token());
                        path.stream.mark_address_validated();
                    }
                    if !connection.is_inbound {
                        if self.tickets.len() >= MAX_STORED_TICKETS {
                            self.tickets.clear();
                        }
                        let tickets = self.tickets.entry(peer.key).or_default();
                        if self.settings.select_outbound_key.is_none() || tickets.len() >= MAX_STORED_TICKETS {
                            tickets.clear();
                        }
                        tickets.push(peer.ticket);
                    }
                    let info = ConnectionInfo {
                        peer_key: peer.key,
                        is_outbound: !connection.is_inbound,
                        remote_ip: connection.remote_ip,
                        salt: peer.salt,
                        handshake_time: self.now.saturating_sub(connection.handshake_start_time),
                    };
                    Event::Connected { connection: id, info }
                }
                Received::Frame(frame) => {
                    self.loop_counters.add_count(counter, 1);
                    Event::Frame { connection: id, frame }
                }
            });
        });
        let is_closed = connection.web_socket.as_ref().is_some_and(|web_socket| web_socket.is_closed());
        if let Some(reason) = result.err().or(is_closed.then_some(DisconnectReason::ClosedByPeer)) {
            // The preamble or a handshake record still tells the peer the cause.
            connection.session.discard_queue();
            self.report_closed(id, reason);
            return self.start_closing(id);
        }
        if let Some(token) = join_token {
            self.report_closed(id, DisconnectReason::ClosedByPeer);
            return self.forward_join(id, token);
        }
        if connection.phase == Phase::Handshaking {
            if connection.session.is_authenticated() {
                connection.phase = Phase::Open;
                self.update_tcp_state(id);
            }
            self.prepare_quic_answer(id);
            self.schedule_write(id);
            self.arm_timer(id);
        } else if let Some(frame) = connection.session.create_due_acknowledgement(self.now) {
            self.send_urgent(id, &[&frame]);
        } else if connection.web_socket.as_ref().is_some_and(|web_socket| web_socket.has_output()) {
            self.schedule_write(id);
        }
    }

    /// Makes one write on each connection that has output and is not blocked or within its coalescing delay.
    pub fn write_scheduled(&mut self) {
        let write_time = if self.is_coalescing { self.now } else { Duration::MAX };
        while let Some((_, id)) = self.delayed_writes.pop_front_if(|(time, _)| *time <= write_time) {
            if self
                .connections
                .get(&id)
                .is_some_and(|connection| matches!(connection.write_state, WriteState::Delayed(_)))
            {
                self.schedule_write(id);
            }
        }
        for id in std::mem::take(&mut self.quic.scheduled_writes) {
            self.write_quic(id);
        }
        let write_count = self.scheduled_writes.len();
        for index in 0..write_count {
            self.write_connection(self.scheduled_writes[index]);
        }
        self.scheduled_writes.drain(..write_count);
    }

    /// Writes until every connection is empty or blocked.
    pub fn write_all(&mut self) {
        self.is_coalescing = false;
        while !self.scheduled_writes.is_empty()
            || !self.delayed_writes.is_empty()
            || !self.quic.scheduled_writes.is_empty()
        {
            self.write_scheduled();
        }
    }

    fn write_connection(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        // The socket may have been replaced since the write was scheduled.
        if connection.write_state != WriteState::Scheduled {
            return;
        }
        (connection.last_write_time, connection.deferral_end_time) = (self.now, Duration::MAX);
        self.loop_counters.add_count(connection.select_counter(LoopCounter::LinkWrites, LoopCounter::DeviceWrites), 1);
        connection.write_state =
            match connection.write_once(&mut self.write_buffer, &mut self.buffer_pool, &self.counters) {
                Ok(false) => WriteState::Blocked,
                Ok(true) if connection.has_output() => {
                    self.scheduled_writes.push(id);
                    WriteState::Scheduled
                }
                Ok(true) if !connection.is_shutdown_due() => WriteState::Idle,
                // After an error, the reads still deliver the peer's last frames and then end the connection.
                Ok(true) | Err(_) => {
                    if let Some(socket) = &connection.socket {
                        let _ = socket.shutdown(Shutdown::Write);
                    }
                    WriteState::Ended
                }
            };
        let has_new_timer = connection.stall_detector.record_write(self.now, connection.bytes_sent);
        if connection.is_drained_event_due {
            self.report_empty_queue(id);
        }
        if has_new_timer {
            self.arm_timer(id);
        }
    }

    pub(super) fn report_empty_queue(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.is_drained_event_due && connection.get_queued_bytes() < SEND_QUEUE_BYTES {
            connection.is_drained_event_due = false;
            self.events.push_back(Event::Drained { connection: id });
        }
    }
}
