//! Authenticated transport, the event loop and LAN discovery.
//!
//! [`Transport::bind`] opens the sockets and [`Transport::start`] runs a [`Node`](tangle_sync::Node) on its own
//! thread. Bytes pass from `connection` (TCP) or `quic` through `session` (handshake and encryption) and `frame` to the node.
//! `docs/transport.md` specifies the wire format.

mod buffer_pool;
mod clock;
mod connection;
mod dial;
mod discovery;
mod event_loop;
mod frame;
mod handle;
pub mod limits;
mod listener;
mod network;
mod options;
mod pool;
mod quic;
mod resolver;
mod runtime_waiter;
mod session;
mod transport;

pub use buffer_pool::BufferPool;
pub use clock::get_time;
pub use handle::{NodeHandle, NodeStopped, RunningNode};
pub use options::{NetError, TrafficCounters, TransportOptions};
pub use session::{PeerInfo, Received, Role, Session, SessionConfig, SessionTicket};
pub use transport::{Transport, get_inbound_capacity, raise_open_file_limit};
