//! The boundary between protocol logic and I/O.
//!
//! A [`Node`] is a deterministic state machine. A driver feeds it [`Event`]s and carries out its [`Io`] calls: on real
//! sockets in `tangle-net`, on a virtual network in the simulator.

use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::PublicKey;
use tangle_store::{Job, JobResult};

/// The two clocks of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// Time since an arbitrary origin. It never decreases, and all timeouts use it.
    pub monotonic: Duration,
    /// The wall clock in Unix milliseconds. It may be wrong and may jump.
    pub unix_ms: u64,
}

/// Returns the last multiple of `slot` that is not after `time`.
pub fn round_down_time(time: Duration, slot: Duration) -> Duration {
    let time_us = time.as_micros() as u64;
    Duration::from_micros(time_us - time_us % (slot.as_micros() as u64).max(1))
}

/// Names a connection. A driver never reuses a value and never assigns [`ConnectionId::LOOPBACK`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

impl ConnectionId {
    /// Reserved for a node's connection to itself.
    pub const LOOPBACK: Self = Self(u64::MAX);
}

/// A secret that both ends of one connection derive from its handshake. It keys the short hashes of that connection.
pub type Salt = [u8; 32];

/// The result of a completed handshake.
#[derive(Clone, Debug)]
pub struct ConnectionInfo {
    /// The key that the peer proved to hold.
    pub peer_key: PublicKey,
    pub is_outbound: bool,
    pub remote_ip: IpAddr,
    pub salt: Salt,
    /// At the outbound end, the time from its first handshake message to the answer.
    pub handshake_time: Duration,
}

/// The transport's failure detection on one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keepalive {
    /// The transport sends a heartbeat after it has sent nothing for this long.
    pub interval: Duration,
    /// The transport closes the connection after it has received nothing for this long.
    pub timeout: Duration,
}

/// Offsets in a connection's two streams of frames. They advance only while the link is what delays the frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkOffsets {
    /// The output that the peer's transport has acknowledged. A peer of an earlier release acknowledges none.
    pub delivered_bytes: u64,
    /// The output that the socket has taken while more was queued.
    pub drained_bytes: u64,
    /// The input that this end's transport has acknowledged.
    pub received_bytes: u64,
}

/// Why the transport ended a connection or could not establish it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DisconnectReason {
    #[error("the peer closed the connection")]
    ClosedByPeer,
    /// Unlike after `ClosedByPeer`, frames that the peer had written may be lost.
    #[error("the peer closed the connection with a reset")]
    Reset,
    #[error("the peer did not respond before the timeout")]
    TimedOut,
    #[error(
        "the peer uses protocol version {peer_version} and this program uses version {local_version}; upgrade {}",
        if peer_version > local_version { "this program" } else { "the peer" }
    )]
    VersionMismatch { local_version: u32, peer_version: u32 },
    #[error("{0}")]
    Failed(String),
}

impl DisconnectReason {
    /// Tells whether the machine at the address has answered that nothing listens there.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Failed(text) if text.to_ascii_lowercase().contains("connection refused"))
    }
}

/// An input of a [`Node`].
pub enum Event {
    /// An inbound connection or an [`Io::connect`] call completed its handshake.
    Connected { connection: ConnectionId, info: ConnectionInfo },
    /// One complete, non-empty frame.
    Frame { connection: ConnectionId, frame: Bytes },
    /// The send queue fell below [`SEND_QUEUE_BYTES`](crate::limits::SEND_QUEUE_BYTES) after it had reached that size.
    Drained { connection: ConnectionId },
    /// Nothing has arrived for the time set with [`Io::watch_silence`]. It is reported again after further input.
    Silent { connection: ConnectionId },
    /// The last event of a connection, also of a failed attempt. It does not follow [`Io::close`].
    Closed { connection: ConnectionId, reason: DisconnectReason },
    /// A job from [`Io::spawn_job`] finished.
    JobDone(JobResult),
    /// A device on the local network has just announced that it listens at `address`. It repeats that every few seconds.
    Discovered { address: String },
}

impl Event {
    pub fn get_connection(&self) -> Option<ConnectionId> {
        match self {
            Self::Connected { connection, .. }
            | Self::Frame { connection, .. }
            | Self::Drained { connection }
            | Self::Silent { connection }
            | Self::Closed { connection, .. } => Some(*connection),
            Self::JobDone(_) | Self::Discovered { .. } => None,
        }
    }
}

/// A driver's state of a connection that is on its way to another driver of the same process.
pub type DetachedConnection = Box<dyn std::any::Any + Send>;

/// The effects of a [`Node`]. No call blocks, and calls on a closed connection do nothing.
pub trait Io {
    /// Starts to connect to `HOST:PORT`. With `expected_key`, the handshake fails if the peer holds another key.
    fn connect(&mut self, address: &str, expected_key: Option<PublicKey>) -> ConnectionId;

    /// Like [`Io::connect`], but the frames that are queued before [`Event::Connected`] leave with the first flight. Only
    /// the holder of `server_key` can read them, and its node gets them at most once. They lack forward secrecy.
    fn connect_early(&mut self, address: &str, server_key: PublicKey) -> ConnectionId {
        self.connect(address, Some(server_key))
    }

    /// Queues one frame, the concatenation of `parts`, of at most [`MAX_FRAME_BYTES`](crate::limits::MAX_FRAME_BYTES).
    /// The queue is unbounded, so the caller checks [`Io::get_queued_bytes`] before it sends bulk data.
    fn send(&mut self, connection: ConnectionId, parts: &[&[u8]]);

    /// Like [`Io::send`], but the frame may overtake queued frames.
    fn send_urgent(&mut self, connection: ConnectionId, parts: &[&[u8]]) {
        self.send(connection, parts);
    }

    /// Like [`Io::send`], but the frame may wait for the connection's next write, for up to `max_delay`. It keeps its
    /// order among the other frames.
    fn send_deferred(&mut self, connection: ConnectionId, parts: &[&[u8]], _max_delay: Duration) {
        self.send(connection, parts);
    }

    /// Starts a write if the connection has deferred frames.
    fn write_deferred(&mut self, _connection: ConnectionId) {}

    /// Like [`Io::send`], for a frame that opens or answers a device's channel on a connection between relays. A relay that
    /// has more of those than its budget of writes defers them, until the connection's turn.
    fn send_batched(&mut self, connection: ConnectionId, parts: &[&[u8]]) {
        self.send(connection, parts);
    }

    /// Returns the number of queued bytes that the operating system has not yet accepted.
    fn get_queued_bytes(&self, connection: ConnectionId) -> usize;

    /// Returns the bytes written to and read from the connection's socket, or zeros if the driver does not count them.
    fn get_traffic(&self, _connection: ConnectionId) -> (u64, u64) {
        (0, 0)
    }

    /// Returns how far the frames of a slow link have come, or zeros if the driver moves only whole frames.
    fn get_link_offsets(&self, _connection: ConnectionId) -> LinkOffsets {
        LinkOffsets::default()
    }

    /// Returns the total CPU time that the node's thread has left unused, or `None` if work takes no time.
    fn get_idle_time(&self) -> Option<Duration> {
        None
    }

    /// Returns the share of a core that the node's thread has recently got while it had work.
    fn get_cpu_share(&self) -> f64 {
        1.0
    }

    fn set_keepalive(&mut self, connection: ConnectionId, keepalive: Keepalive);

    /// Names a connection between two relays, which the driver reads before the others and counts separately.
    fn mark_relay_link(&mut self, _connection: ConnectionId) {}

    /// Asks for [`Event::Silent`] after `duration` without input, which is less than the keepalive timeout.
    fn watch_silence(&mut self, _connection: ConnectionId, _duration: Duration) {}

    /// Tells whether nothing has arrived since [`Event::Silent`].
    fn is_silent(&self, _connection: ConnectionId) -> bool {
        false
    }

    /// Closes the connection after one attempt to write its queue. No further event names it.
    fn close(&mut self, connection: ConnectionId);

    /// Like [`Io::close`], but discards what the peer has not received, so that it learns of the end at once.
    fn reset(&mut self, connection: ConnectionId) {
        self.close(connection);
    }

    /// While paused, the driver starts few handshakes of inbound connections. The others wait, and are then refused.
    fn set_handshakes_paused(&mut self, _is_paused: bool) {}

    /// While relays are expected, the driver drops no SYN, and no pause or queue delays a connection from an IP address
    /// that it has dialled.
    fn set_relays_expected(&mut self, _is_expected: bool) {}

    /// Stops or resumes the announcements and queries that cause [`Event::Discovered`].
    fn set_discovery_paused(&mut self, _is_paused: bool) {}

    /// Gives up an open connection with its queues, unless it cannot move now. No further input of it is read.
    fn detach_connection(&mut self, _connection: ConnectionId) -> Option<DetachedConnection> {
        None
    }

    /// Continues a connection from another driver's [`Io::detach_connection`], under the same ID.
    fn attach_connection(&mut self, _connection: ConnectionId, _state: DetachedConnection) {}

    /// Runs `job` off the node's thread and reports it with [`Event::JobDone`]. Jobs may finish in any order.
    fn spawn_job(&mut self, job: Job);
}

/// Defers every frame that is sent through it for up to the given time, so that the functions which encode messages
/// need no second form.
pub struct DeferringIo<'a>(pub &'a mut dyn Io, pub Duration);

impl Io for DeferringIo<'_> {
    fn connect(&mut self, address: &str, expected_key: Option<PublicKey>) -> ConnectionId {
        self.0.connect(address, expected_key)
    }

    fn send(&mut self, connection: ConnectionId, parts: &[&[u8]]) {
        self.0.send_deferred(connection, parts, self.1);
    }

    fn get_queued_bytes(&self, connection: ConnectionId) -> usize {
        self.0.get_queued_bytes(connection)
    }

    fn set_keepalive(&mut self, connection: ConnectionId, keepalive: Keepalive) {
        self.0.set_keepalive(connection, keepalive);
    }

    fn close(&mut self, connection: ConnectionId) {
        self.0.close(connection);
    }

    fn spawn_job(&mut self, job: Job) {
        self.0.spawn_job(job);
    }
}

/// A device or relay without sockets, threads or a clock.
pub trait Node {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io);

    /// Names up to [`PREFETCH_COUNT`](tangle_core::PREFETCH_COUNT) events that are probably next, so that the node can load
    /// their state into the CPU cache together. A driver need not call it.
    fn prefetch_events(&self, _events: &[Event]) {}

    /// Runs due timers and deferred work. The driver calls it at the start, after each batch of events or outside
    /// calls, and when the time from [`Node::get_next_timeout`] is reached.
    fn flush(&mut self, now: Time, io: &mut dyn Io);

    /// Returns the monotonic time at which the node needs the next [`Node::flush`].
    fn get_next_timeout(&self) -> Option<Duration>;
}
