//! The speeds of a virtual network and its machines.

use std::ops::RangeInclusive;
use std::time::Duration;

use tangle_sync::Keepalive;

/// The wall clock when a network is created: 2027-01-15.
pub const START_UNIX_MS: u64 = 1_800_000_000_000;

/// Each use of a range draws a new value from it.
#[derive(Clone, Debug)]
pub struct NetworkOptions {
    /// The one-way delay of a frame.
    pub latency: RangeInclusive<Duration>,
    /// The speed of each direction of a connection.
    pub bytes_per_second: u64,
    /// Counts each queued byte this many times, so that small transfers exercise backpressure.
    pub queue_scale: usize,
    pub compute_job_time: RangeInclusive<Duration>,
    pub disk_job_time: RangeInclusive<Duration>,
    /// The time from an event to the next flush, within which further events share that flush.
    pub flush_delay: RangeInclusive<Duration>,
    pub connect_timeout: Duration,
    /// The keepalive of a connection until its node sets one.
    pub default_keepalive: Keepalive,
}

impl Default for NetworkOptions {
    fn default() -> Self {
        Self {
            latency: Duration::from_millis(5)..=Duration::from_millis(20),
            bytes_per_second: 12_500_000,
            queue_scale: 1,
            compute_job_time: Duration::from_micros(50)..=Duration::from_millis(2),
            disk_job_time: Duration::from_micros(400)..=Duration::from_millis(5),
            flush_delay: Duration::ZERO..=Duration::from_micros(300),
            connect_timeout: Duration::from_secs(3),
            default_keepalive: Keepalive { interval: Duration::from_secs(10), timeout: Duration::from_secs(30) },
        }
    }
}
