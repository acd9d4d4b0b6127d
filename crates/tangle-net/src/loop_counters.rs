//! Where an event loop's time goes, and how many messages and system calls it handles.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// Times are wall-clock nanoseconds. The first five sum to the age of the main event loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoopCounter {
    /// In `poll`, or asleep.
    WaitTime,
    /// Reading, decrypting and handling frames and datagrams.
    InputTime,
    /// Applying the results of jobs, and running calls from other threads.
    ResultTime,
    /// Timers, and [`Node::flush`](tangle_sync::Node::flush).
    FlushTime,
    /// Encrypting and writing.
    WriteTime,
    /// All shards' time outside `poll`.
    ShardTime,
    /// The time of jobs on other threads, for each [`Lane`](tangle_store::Lane).
    ComputeJobTime,
    ReadJobTime,
    DiskJobTime,
    MaintenanceJobTime,
    Iterations,
    /// The main loop's iterations that worked for longer than [`LONG_ITERATION_TIME`](crate::limits::LONG_ITERATION_TIME).
    LongIterations,
    /// On the connections of [`Io::mark_relay_link`](tangle_sync::Io::mark_relay_link). Heartbeats are no frames here.
    LinkFramesSent,
    LinkFramesReceived,
    LinkWrites,
    LinkReads,
    /// On all other connections. Writes and reads are those on TCP.
    DeviceFramesSent,
    DeviceFramesReceived,
    DeviceWrites,
    DeviceReads,
    HeartbeatsSent,
    DatagramReads,
}

const COUNTER_COUNT: usize = LoopCounter::DatagramReads as usize + 1;

/// The sums over the event loops of one transport.
#[derive(Debug, Default)]
pub(crate) struct SharedLoopCounters([AtomicU64; COUNTER_COUNT]);

impl SharedLoopCounters {
    pub fn get_value(&self, counter: LoopCounter) -> u64 {
        self.0[counter as usize].load(Ordering::Relaxed)
    }
}

/// What one event loop has counted since its last iteration. Shards would contend for an atomic addition per frame.
#[derive(Default)]
pub(crate) struct LocalLoopCounters([u64; COUNTER_COUNT]);

impl LocalLoopCounters {
    pub fn add_count(&mut self, counter: LoopCounter, count: u64) {
        self.0[counter as usize] += count;
    }

    pub fn add_time(&mut self, counter: LoopCounter, time: Duration) {
        self.add_count(counter, time.as_nanos() as u64);
    }

    pub fn move_to(&mut self, shared: &SharedLoopCounters) {
        for (value, total) in self.0.iter_mut().zip(&shared.0).filter(|(value, _)| **value > 0) {
            total.fetch_add(std::mem::take(value), Ordering::Relaxed);
        }
    }
}
