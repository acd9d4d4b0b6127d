//! QUIC as the path of a connection's first seconds.
//!
//! One QUIC stream carries the same bytes as a TCP connection would. It needs no round trip of its own, and its first
//! window fits the link. TCP costs a relay less memory and CPU, and NATs keep its mapping longer, so each end continues
//! on TCP once its transfer is over. `network/fast_start.rs` chooses between the two.

mod config;
mod congestion;
mod endpoint;
mod handshake;
mod join;
mod narrow_links;
mod stream;

use std::sync::LazyLock;
use std::time::{Duration, Instant};

pub(crate) use self::config::QuicConfig;
pub(crate) use self::endpoint::{Arrival, QuicEndpoint, Route};
pub(crate) use self::join::{JoinRegistration, JoinTable};
pub(crate) use self::stream::QuicStream;

/// Converts the event loop's monotonic time. Only differences of the results have a meaning.
fn to_instant(time: Duration) -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    *ORIGIN + time
}
