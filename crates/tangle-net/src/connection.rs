//! One connection: its sockets, its phase and its deadlines.

use std::io::{self, ErrorKind, Write};
use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::Ordering;
use std::time::Duration;

use mio::Registry;
use mio::net::TcpStream;
use tangle_sync::Keepalive;

use crate::buffer_pool::BufferPool;
use crate::dial::Dial;
use crate::limits::{DEFAULT_KEEPALIVE, WRITE_CHUNK_BYTES};
use crate::network::QuicPath;
use crate::session::Session;
use crate::stall::StallDetector;
use crate::web_socket::WebSocket;
use crate::{LoopCounter, TrafficCounters};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// From the start of the attempt until the peer is authenticated.
    Handshaking,
    Open,
    /// The node has seen its last event. The queue is written and input is discarded, since closing a socket with
    /// unread input sends a reset that destroys the last frames.
    Closing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriteState {
    Idle,
    /// Listed for this loop iteration.
    Scheduled,
    /// Listed for the end of the coalescing delay, which began at this time.
    Delayed(Duration),
    /// Waiting for the socket to become writable.
    Blocked,
    /// The socket failed or was shut down for writing.
    Ended,
}

pub(crate) struct Connection {
    pub phase: Phase,
    pub session: Session,
    /// Absent until `dial` has connected.
    pub socket: Option<TcpStream>,
    pub remote_ip: IpAddr,
    pub is_inbound: bool,
    /// See [`Io::mark_relay_link`](tangle_sync::Io::mark_relay_link).
    pub is_relay_link: bool,
    pub dial: Option<Box<Dial>>,
    /// Present during the first seconds of a connection with early data.
    pub quic: Option<Box<QuicPath>>,
    /// Present if the peer is a browser.
    pub web_socket: Option<Box<WebSocket>>,
    /// When the first flight was written.
    pub handshake_start_time: Duration,
    /// Encrypted bytes that the socket did not accept.
    pub unsent_bytes: Vec<u8>,
    pub write_state: WriteState,
    pub is_read_scheduled: bool,
    /// True at an inbound connection until its first read.
    pub awaits_admission: bool,
    /// The peer closed or reset the stream. No further readiness event follows, so reads continue to its end.
    pub is_read_closed: bool,
    /// A write got the error of a reset, so the reads end as after an orderly close.
    pub is_reset: bool,
    pub is_drained_event_due: bool,
    pub keepalive: Keepalive,
    pub watched_silence: Duration,
    /// Whether [`Event::Silent`](tangle_sync::Event::Silent) was reported, and nothing has arrived since.
    pub is_silent: bool,
    pub last_receive_time: Duration,
    pub last_write_time: Duration,
    /// The earliest deadline of the frames that were deferred since then, or [`Duration::MAX`].
    pub deferral_end_time: Duration,
    pub stall_detector: StallDetector,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// The end of every phase but [`Phase::Open`].
    pub phase_deadline: Duration,
    /// The time of this connection's one valid entry among the timers.
    pub timer_time: Duration,
}

impl Connection {
    pub fn new(session: Session, phase_deadline: Duration) -> Self {
        Self {
            phase: Phase::Handshaking,
            session,
            socket: None,
            remote_ip: Ipv4Addr::UNSPECIFIED.into(),
            is_inbound: false,
            is_relay_link: false,
            dial: None,
            quic: None,
            web_socket: None,
            handshake_start_time: Duration::ZERO,
            unsent_bytes: Vec::new(),
            write_state: WriteState::Idle,
            is_read_scheduled: false,
            awaits_admission: false,
            is_read_closed: false,
            is_reset: false,
            is_drained_event_due: false,
            keepalive: DEFAULT_KEEPALIVE,
            watched_silence: Duration::MAX,
            is_silent: false,
            last_receive_time: Duration::ZERO,
            last_write_time: Duration::ZERO,
            deferral_end_time: Duration::MAX,
            stall_detector: StallDetector::default(),
            bytes_sent: 0,
            bytes_received: 0,
            phase_deadline,
            timer_time: Duration::MAX,
        }
    }

    pub fn select_counter(&self, link_counter: LoopCounter, device_counter: LoopCounter) -> LoopCounter {
        if self.is_relay_link { link_counter } else { device_counter }
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.session.get_queued_bytes() + self.unsent_bytes.len()
    }

    /// Returns the TCP socket, which is no longer polled.
    pub fn take_socket(&mut self, registry: &Registry) -> Option<TcpStream> {
        let mut socket = self.socket.take()?;
        // Closing alone leaves the registration if a forked child still holds the descriptor.
        let _ = registry.deregister(&mut socket);
        (self.is_read_closed, self.write_state) = (false, WriteState::Idle);
        Some(socket)
    }

    /// Tells whether the session's output goes to the TCP socket.
    pub fn writes_to_tcp(&self) -> bool {
        self.quic.as_ref().is_none_or(|path| path.is_output_moved())
    }

    /// Returns since when output on QUIC has had no answer. Input on TCP does not show that it arrives.
    pub fn get_unanswered_quic_time(&self) -> Option<Duration> {
        self.quic.as_ref()?.stream.unanswered_time
    }

    /// Tells whether there are bytes for the TCP socket.
    pub fn has_output(&self) -> bool {
        (self.writes_to_tcp() && self.session.has_output())
            || self.web_socket.as_ref().is_some_and(|web_socket| web_socket.has_output())
            || (!self.unsent_bytes.is_empty() && self.quic.as_ref().is_none_or(|path| path.is_tcp_in_use()))
    }

    /// Tells whether the TCP socket is shut down once its output is written.
    pub fn is_shutdown_due(&self) -> bool {
        self.phase == Phase::Closing && self.writes_to_tcp()
    }

    /// Returns the time after which the connection has failed.
    pub fn get_deadline(&self) -> Duration {
        match self.phase {
            Phase::Open => self.last_receive_time.saturating_add(self.keepalive.timeout),
            _ => self.phase_deadline,
        }
    }

    /// Tells whether input that is noticed at `now` shows a live peer. After a pause of this process it does only while
    /// the peer cannot have missed enough heartbeats to give the connection up.
    pub fn accepts_input_at(&self, now: Duration) -> bool {
        const MISSED_HEARTBEAT_COUNT: u32 = 3;
        let peer_timeout = self.keepalive.interval.saturating_mul(MISSED_HEARTBEAT_COUNT);
        now <= self.get_deadline()
            || (self.phase == Phase::Open && now < self.last_write_time.saturating_add(peer_timeout))
    }

    /// Makes one `write` call, and returns false if the socket is full.
    pub fn write_once(
        &mut self,
        scratch: &mut Vec<u8>,
        pool: &mut BufferPool,
        counters: &TrafficCounters,
    ) -> io::Result<bool> {
        let Some(socket) = &mut self.socket else { return Ok(false) };
        scratch.clear();
        scratch.extend(std::mem::take(&mut self.unsent_bytes));
        if scratch.is_empty() {
            self.session.encrypt(WRITE_CHUNK_BYTES, scratch, pool);
            self.web_socket.iter_mut().try_for_each(|web_socket| web_socket.encode_output(scratch))?;
        }
        let written_bytes = loop {
            match socket.write(scratch) {
                Ok(written_bytes) => break written_bytes,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break 0,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => {
                    self.is_reset |= error.kind() == ErrorKind::ConnectionReset;
                    return Err(error);
                }
            }
        };
        self.bytes_sent += written_bytes as u64;
        counters.bytes_sent.fetch_add(written_bytes as u64, Ordering::Relaxed);
        counters.write_count.fetch_add(u64::from(written_bytes > 0), Ordering::Relaxed);
        self.unsent_bytes = scratch[written_bytes..].to_vec();
        // Only `WouldBlock` guarantees a later readiness event, so a short write is retried.
        Ok(written_bytes > 0 || scratch.is_empty())
    }
}
