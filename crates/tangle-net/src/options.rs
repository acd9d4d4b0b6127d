//! The transport's options, counters and errors.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tangle_core::SecretKey;
use tangle_sync::limits::PROTOCOL_VERSION;

use crate::limits;
use crate::loop_counters::{LoopCounter, SharedLoopCounters};

pub type OutboundKeySelector = Box<dyn Fn() -> SecretKey + Send>;

/// The parameters of [`Transport::bind`](crate::Transport::bind).
pub struct TransportOptions {
    /// The key that authenticates this end of every connection.
    pub secret_key: SecretKey,
    /// Replaces `secret_key` for one outbound connection; it is called within each `Io::connect`. A load generator uses
    /// it to run many devices on one thread. They share their tickets and tokens, but no failure of QUIC.
    pub select_outbound_key: Option<OutboundKeySelector>,
    /// `HOST:PORT` for inbound connections. Port 0 picks a free port.
    pub listen_address: Option<String>,
    /// Also listens on the UDP port of `listen_address`, for clients that send early data.
    pub accepts_quic: bool,
    /// Whether the listener takes IPv6 connections from beyond the networks of this host's interfaces.
    pub accepts_remote_ipv6: bool,
    /// Announces the listener by mDNS and reports other devices. A loopback listener does neither.
    pub is_discovery_enabled: bool,
    /// The limit on inbound connections. The open-file limit may lower it.
    pub max_connections: usize,
    /// The limit for each IPv4 address or IPv6 /64 prefix. Loopback addresses are exempt.
    pub max_connections_per_address: usize,
    pub handshake_timeout: Duration,
    /// Lets input accumulate while it would wake the loop more often than [`limits::WAKE_UP_RATE`]. That saves a server
    /// CPU time. It is off for a device, which is rarely that busy and would gain only latency (journal/wake-ups.md).
    pub limits_wake_ups: bool,
    /// Reads the scheduler's statistics for [`Io::get_cpu_share`](tangle_sync::Io::get_cpu_share). Only a relay uses that.
    pub measures_cpu_share: bool,
    /// The version that the handshake presents and requires.
    pub protocol_version: u32,
    /// Runs on the event-loop thread when that ends, by shutdown or by a panic.
    pub on_exit: Option<Box<dyn FnOnce() + Send>>,
}

impl TransportOptions {
    /// Returns the options of a node that only makes outbound connections.
    pub fn new(secret_key: SecretKey) -> Self {
        Self {
            secret_key,
            select_outbound_key: None,
            listen_address: None,
            accepts_quic: false,
            accepts_remote_ipv6: true,
            is_discovery_enabled: false,
            max_connections: limits::MAX_CONNECTIONS,
            max_connections_per_address: limits::MAX_CONNECTIONS_PER_ADDRESS,
            handshake_timeout: limits::HANDSHAKE_TIMEOUT,
            limits_wake_ups: false,
            measures_cpu_share: false,
            protocol_version: PROTOCOL_VERSION,
            on_exit: None,
        }
    }
}

/// Totals over all connections, readable from any thread. Bytes are counted at the sockets, handshakes included.
#[derive(Debug, Default)]
pub struct TrafficCounters {
    pub(crate) bytes_sent: AtomicU64,
    pub(crate) bytes_received: AtomicU64,
    pub(crate) write_count: AtomicU64,
    held_write_count: AtomicU64,
    late_write_count: AtomicU64,
    hold_time_us: AtomicU64,
    pub(crate) connection_count: AtomicU64,
    pub(crate) refused_count: AtomicU64,
    pub(crate) quic_start_count: AtomicU64,
    pub(crate) loop_counters: SharedLoopCounters,
}

impl TrafficCounters {
    /// Returns the value of `counter` as of each event loop's last wait.
    pub fn get_loop_counter(&self, counter: LoopCounter) -> u64 {
        self.loop_counters.get_value(counter)
    }

    pub fn get_bytes_sent(&self) -> u64 {
        self.bytes_sent.load(Ordering::Relaxed)
    }

    pub fn get_bytes_received(&self) -> u64 {
        self.bytes_received.load(Ordering::Relaxed)
    }

    /// Returns the number of successful `write` system calls.
    pub fn get_write_count(&self) -> u64 {
        self.write_count.load(Ordering::Relaxed)
    }

    pub(crate) fn record_held_write(&self, hold_time: Duration) {
        self.held_write_count.fetch_add(1, Ordering::Relaxed);
        self.late_write_count.fetch_add(u64::from(hold_time > limits::COALESCING_TARGET), Ordering::Relaxed);
        self.hold_time_us.fetch_add(hold_time.as_micros() as u64, Ordering::Relaxed);
    }

    /// Returns the number of writes that were held for coalescing.
    pub fn get_held_write_count(&self) -> u64 {
        self.held_write_count.load(Ordering::Relaxed)
    }

    /// Returns how many of them were held for longer than [`limits::COALESCING_TARGET`].
    pub fn get_late_write_count(&self) -> u64 {
        self.late_write_count.load(Ordering::Relaxed)
    }

    /// Returns the sum of the times from their first frames until they were released.
    pub fn get_hold_time(&self) -> Duration {
        Duration::from_micros(self.hold_time_us.load(Ordering::Relaxed))
    }

    /// Returns the number of connections that are open, opening or closing.
    pub fn get_connection_count(&self) -> u64 {
        self.connection_count.load(Ordering::Relaxed)
    }

    /// Returns the number of inbound connections that have started on QUIC.
    pub fn get_quic_start_count(&self) -> u64 {
        self.quic_start_count.load(Ordering::Relaxed)
    }

    /// Returns the number of inbound connections refused at a connection limit.
    pub fn get_refused_count(&self) -> u64 {
        self.refused_count.load(Ordering::Relaxed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node has stopped")]
pub struct NodeStopped;

#[derive(Debug, thiserror::Error)]
pub enum NetError {
    #[error("cannot listen on {address}: {cause}; choose another HOST:PORT, or port 0 for a free port")]
    Listen { address: String, cause: std::io::Error },
    #[error("the event loop failed: {0}")]
    Io(#[from] std::io::Error),
    #[error("the event loop panicked")]
    Panicked,
}
