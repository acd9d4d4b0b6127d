//! The bounds and timeouts of the transport.

use std::time::Duration;

use tangle_sync::{Keepalive, Rate};

/// The default limit on inbound connections: five times a relay's share of the peak load.
pub const MAX_CONNECTIONS: usize = 50_000;

/// The default limit on inbound connections from one IPv4 address or one IPv6 /64 prefix.
pub const MAX_CONNECTIONS_PER_ADDRESS: usize = 4096;

/// File descriptors that inbound connections leave to the store, the HTTP server and outbound connections.
pub const RESERVED_FILE_DESCRIPTORS: usize = 2048;

/// The time for resolving a name. The system's resolver waits 5 s for each silent DNS server.
pub const RESOLVE_TIMEOUT: Duration = Duration::from_secs(30);

/// The time after which a name's next address is tried beside those that have not answered.
pub const ADDRESS_ATTEMPT_DELAY: Duration = Duration::from_millis(50);

/// The time for the TCP handshake with a name's last address. It allows for two lost packets at a round trip of 2.5 s.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(6);

/// The default time from the TCP handshake until the peer is authenticated.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// The frames that a client may send before the server's answer: its `Hello` and about 300 `Open`s.
pub const MAX_EARLY_BYTES: usize = 16 << 10;

/// A server honours this many of its latest tickets, at one bit each.
pub const MAX_SESSION_TICKETS: usize = 8 << 20;

/// The most servers whose tickets a client stores, and the most names whose addresses it stores.
pub const MAX_STORED_TICKETS: usize = 1024;
pub const MAX_CACHED_NAMES: usize = 4096;

/// The most inbound connections of one event loop that are on QUIC, at about 40 kB each. Further ones start on TCP.
pub const MAX_QUIC_CONNECTIONS: usize = 512;

/// The rate at which one event loop computes handshakes for addresses that may be forged.
pub const UNVALIDATED_QUIC_RATE: Rate = Rate::per_second(250, 250);

/// A sender moves to TCP after this many bytes or this long, even during a transfer.
pub const MAX_QUIC_BYTES: u64 = 4 << 20;
pub const MAX_QUIC_DURATION: Duration = Duration::from_secs(120);

/// The bytes that a QUIC peer may send beyond those that were read.
pub const QUIC_CLIENT_WINDOW_BYTES: u32 = 4 << 20;
pub const QUIC_SERVER_WINDOW_BYTES: u32 = 512 << 10;

/// The most plaintext that is encrypted ahead of a full QUIC stream.
pub const QUIC_WRITE_CHUNK_BYTES: usize = 16 << 10;

/// The most that a server sends before the first acknowledgement, and its highest rate in bytes a second.
pub const MAX_FIRST_WINDOW_BYTES: u64 = 448 << 10;
pub const MAX_FIRST_WINDOW_RATE: u64 = 10_000_000;

/// The clients whose first windows keep to the rate that was measured after an overflow, and for how long.
pub const MAX_NARROW_LINKS: usize = 10_000;
pub const NARROW_LINK_LIFETIME: Duration = Duration::from_secs(600);

/// Once TCP has connected, a client waits for QUIC's answer for another eighth of that time, within these bounds.
pub const MAX_TCP_RACE_DELAY: Duration = Duration::from_millis(50);
pub const MIN_TCP_RACE_DELAY: Duration = Duration::from_millis(5);
/// The lower bound after a connection that started on QUIC. A busy server would otherwise compute most handshakes twice.
pub const WORKING_QUIC_RACE_DELAY: Duration = Duration::from_millis(25);

/// A client's longest keepalive interval while it is on QUIC. Many NATs forget a UDP flow after 30 s.
pub const MAX_QUIC_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);

/// A QUIC path has fallen silent if its data has had no answer for this long.
pub const QUIC_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// After a QUIC path has fallen silent, connections start on TCP for this long.
pub const QUIC_PAUSE_DURATION: Duration = Duration::from_secs(60);

/// The time for which a token shows that its client receives at an IP address, and the memory for detecting its reuse.
pub const ADDRESS_TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 3600);
pub const ADDRESS_TOKEN_LOG_BYTES: usize = 4 << 20;

/// The size that is requested for a UDP socket's buffers. Linux caps it at `net.core.rmem_max` and `wmem_max`.
pub const UDP_BUFFER_BYTES: usize = 4 << 20;

/// The most reads from one UDP socket in one loop iteration.
pub const DATAGRAM_BATCH_COUNT: usize = 256;

/// The time for which a closed connection may still write its queue and await the peer's FIN.
pub const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

/// The time for which a stopping node may start further jobs.
pub const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

/// The failure detection of a connection until its node sets another.
pub const DEFAULT_KEEPALIVE: Keepalive =
    Keepalive { interval: Duration::from_secs(10), timeout: Duration::from_secs(30) };

/// A heartbeat may be sent this fraction of its interval early, and at most [`WRITE_SLOT`](tangle_sync::limits::WRITE_SLOT).
pub const HEARTBEAT_SLOT_COUNT: u32 = 8;

/// The most bytes read from one connection before every other readable connection has had a read.
pub const READ_CHUNK_BYTES: usize = 64 << 10;

/// The most plaintext bytes in one write. It bounds the ciphertext that a blocked connection retains.
pub const WRITE_CHUNK_BYTES: usize = 128 << 10;

/// The unsent bytes from which the kernel accepts no more (`TCP_NOTSENT_LOWAT`). A live post waits behind at most
/// this much of a backlog in the kernel, instead of a send buffer of several megabytes.
pub const KERNEL_UNSENT_BYTES: u32 = 128 << 10;

/// The longest delay of a retransmission on an inbound TCP connection. It exceeds every round trip that a device's
/// timeouts allow for.
pub const MAX_RETRANSMISSION_DELAY: Duration = Duration::from_secs(6);
/// Such a connection ends once its data has had no acknowledgement for this long. A device has given it up by then.
pub const RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);

/// The most memory kept in unused send queues, and the largest queue that is kept.
pub const MAX_POOLED_BYTES: usize = 16 << 20;
pub const MAX_POOLED_BUFFER_BYTES: usize = 128 << 10;
/// What a loop keeps of that memory while it is not busy.
pub const MAX_IDLE_POOLED_BYTES: usize = 2 << 20;

/// The bounds of the time that one loop iteration may spend on each of: timeouts, the results of jobs, reads from relays,
/// other reads, handshakes, and outside calls.
pub const MIN_PHASE_BUDGET: Duration = Duration::from_millis(4);
pub const MAX_PHASE_BUDGET: Duration = Duration::from_millis(50);
/// The least time for reads while live posts await decoding. More of a channel's posts then share a submission and a record.
pub const MIN_BACKLOG_READ_BUDGET: Duration = Duration::from_millis(16);
/// A smaller share of a core scales the reads of relay links no further.
pub const MIN_CPU_SHARE: f64 = 1.0 / 16.0;

/// A busy loop delays a small write by this long if the connection was written within this time. The poll timeout
/// rounds up by at most 1 ms.
pub const COALESCING_DELAY: Duration = Duration::from_millis(2);

/// A write that was held for longer than this is counted as late.
pub const COALESCING_TARGET: Duration = Duration::from_millis(5);

/// A send queue of this size is never delayed.
pub const COALESCING_BYTES: usize = 16 << 10;

/// The rate above which a loop with [`limits_wake_ups`](crate::TransportOptions::limits_wake_ups) lets input accumulate.
pub const WAKE_UP_RATE: Rate = Rate::per_second(500, 16);

/// An iteration that works for longer is counted as long.
pub const LONG_ITERATION_TIME: Duration = Duration::from_millis(100);

/// The loop counts as busy if it worked for over half of the last window of this length.
pub const LOAD_WINDOW: Duration = Duration::from_millis(50);

/// The most handshakes that await other threads. No further one starts, and the event loop continues the others itself.
pub const MAX_POOLED_HANDSHAKES: usize = 32;

/// The most inbound connections that wait for the start of their handshakes, and for how long. The oldest are refused.
pub const MAX_WAITING_ARRIVALS: usize = 4096;
pub const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(3);

/// The rate at which those are told why. The others only get a reset, which costs half as much.
pub const ARRIVAL_REFUSAL_RATE: Rate = Rate::per_second(100, 100);

/// A listener that has refused one shortens its backlog to this, and accepts at only this rate beyond its admissions.
pub const SATURATED_LISTEN_BACKLOG: i32 = 64;
pub const EXTRA_ACCEPT_RATE: Rate = Rate::per_second(50, 1);

/// While one of them has waited for this long, no connection starts on QUIC.
pub const ARRIVAL_BACKLOG_TIME: Duration = Duration::from_millis(20);

/// The handshakes that start while the node has paused them, so that other relays and the operator still connect.
pub const PAUSED_HANDSHAKE_RATE: Rate = Rate::per_second(50, 8);

/// While relays are expected: the most arrivals that wait, so that file descriptors remain, the most IP addresses that
/// are remembered as dialled, and the rate at which connections from those start at once.
pub const MAX_WAITING_ARRIVALS_BESIDE_RELAYS: usize = 1024;
pub const MAX_DIALLED_ADDRESSES: usize = 4096;
pub const RELAY_HANDSHAKE_RATE: Rate = Rate::per_second(200, 256);

/// The most connections accepted in one loop iteration.
pub const ACCEPT_BATCH_COUNT: usize = 256;

/// The delay before the next `accept` after the operating system refused one.
pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The most threads that resolve names at once.
pub const MAX_RESOLVER_THREADS: usize = 64;

/// A pool thread exits after this long without a task.
pub const THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// The interval at which a device repeats its announcement.
pub const DISCOVERY_REPEAT_INTERVAL: Duration = Duration::from_secs(5);

/// The most announcements that discovery reports in that interval.
pub const MAX_ANNOUNCEMENTS_PER_INTERVAL: usize = 2048;

/// The most addresses taken from one announcement.
pub const MAX_ADDRESSES_PER_SERVICE: usize = 4;

/// The threads that decode chunks: one for each job that an engine may have in flight. They start on demand.
pub const MAX_DECODING_THREADS: usize = 2 * tangle_sync::limits::MAX_DECODING_JOBS;
/// Threads that wait for the disk on behalf of parked operations.
pub const MAX_READ_THREADS: usize = 16;

/// The limits on a browser's upgrade request, and on each of its messages.
pub const MAX_WEB_SOCKET_REQUEST_BYTES: usize = 16 << 10;
pub const MAX_WEB_SOCKET_MESSAGE_BYTES: usize = 32 << 10;

/// A socket is checked for unsent data this long after it has accepted this many bytes, and again while it has some.
pub const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
pub const STALL_CHECK_BYTES: u64 = 8 << 10;
/// Its congestion control restarts after this many such checks in a row.
pub const STALL_CHECK_COUNT: u8 = 3;
/// The resolution at which such a check measures the unsent data.
pub const UNSENT_STEP_BYTES: u32 = 4 << 10;

/// A receiver acknowledges its input this often while its reads end within frames.
pub const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_secs(1);
