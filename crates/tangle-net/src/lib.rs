//! Authenticated transport, the event loop and LAN discovery.
//!
//! [`Transport::bind`] opens the sockets and [`Transport::start`] runs a [`Node`](tangle_sync::Node) on its own
//! thread. Bytes pass from `connection` (TCP) or `quic` through `session` (handshake and encryption) and `frame` to the node.
//! `docs/specification/transport.md` specifies the wire format.

// Some internal items serve only sockets and listeners.
#![cfg_attr(not(unix), allow(dead_code))]

#[cfg(not(unix))]
mod browser;
mod buffer_pool;
#[cfg(unix)]
mod clock;
#[cfg(unix)]
mod connection;
#[cfg(unix)]
mod cpu_share;
#[cfg(unix)]
mod dial;
#[cfg(unix)]
mod discovery;
#[cfg(unix)]
mod event_loop;
mod frame;
#[cfg(unix)]
mod handle;
pub mod limits;
#[cfg(unix)]
mod listener;
#[cfg(unix)]
mod load;
mod loop_counters;
#[cfg(unix)]
mod network;
mod options;
#[cfg(unix)]
mod pool;
#[cfg(unix)]
mod quic;
#[cfg(unix)]
mod resolver;
#[cfg(target_os = "linux")]
mod retransmission;
#[cfg(unix)]
mod runtime_waiter;
mod session;
#[cfg(unix)]
mod stall;
#[cfg(unix)]
mod transport;
#[cfg(unix)]
mod web_socket;

#[cfg(not(unix))]
pub use browser::{NodeHandle, Transport, get_time, set_url_resolver, sleep};
pub use buffer_pool::BufferPool;
#[cfg(unix)]
pub use clock::get_time;
#[cfg(unix)]
pub use handle::{NodeHandle, RunningNode};
pub use loop_counters::LoopCounter;
pub use options::{NetError, NodeStopped, TrafficCounters, TransportOptions};
pub use session::{PeerInfo, Received, Role, Session, SessionConfig, SessionTicket};
#[cfg(unix)]
pub use transport::{Transport, get_inbound_capacity, raise_open_file_limit};
