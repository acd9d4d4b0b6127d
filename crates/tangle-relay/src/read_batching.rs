//! A budget for the writes that devices' reads cause on peer connections.
//!
//! In a large fleet, each frame of a reconnect has another peer connection, and its write costs more than all its other
//! work. Within the budget, a frame leaves at once. Past it, the connections take turns, so more reads make larger writes
//! instead of more. Any other frame on a connection takes the waiting ones along. The budget shrinks as the fleet's
//! queueing delay grows.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashSet;
use tangle_sync::{ConnectionId, Rate, TokenBucket};

use crate::limits::{
    MAX_READ_WRITES_PER_SECOND, MIN_READ_WRITES_PER_SECOND, READ_TURN_QUEUEING_FACTOR, READ_WRITE_BURST_COUNT,
    READ_WRITES_PER_RELAY,
};

#[derive(Default)]
pub(crate) struct ReadBatcher {
    pub relay_count: usize,
    pub queueing_delay: Duration,
    pub rate_override: Option<Rate>,
    budget: TokenBucket,
    /// The connections with deferred frames, in the order of their first ones.
    queue: VecDeque<ConnectionId>,
    queued: HashSet<ConnectionId>,
}

impl ReadBatcher {
    pub fn add_connection(&mut self, connection: ConnectionId) {
        if self.queued.insert(connection) {
            self.queue.push_back(connection);
        }
    }

    /// Returns the next connection to write, unless the budget is spent.
    pub fn pop_due_connection(&mut self, now: Duration) -> Option<ConnectionId> {
        let rate = self.get_rate();
        let connection = self.queue.pop_front_if(|_| self.budget.take_tokens(1, rate, now).is_ok())?;
        self.queued.remove(&connection);
        Some(connection)
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        (!self.queue.is_empty()).then(|| self.budget.get_ready_time(self.get_rate()))
    }

    /// Returns the time in which the budget serves the waiting connections.
    pub fn get_turn_delay(&self) -> Duration {
        self.get_rate().get_refill_time(self.queue.len() as u64)
    }

    fn get_rate(&self) -> Rate {
        let turn_time_us = (READ_TURN_QUEUEING_FACTOR * self.queueing_delay).as_micros() as u64;
        let write_count = (READ_WRITES_PER_RELAY * self.relay_count as u64)
            .min(self.relay_count as u64 * 1_000_000 / turn_time_us.max(1))
            .clamp(MIN_READ_WRITES_PER_SECOND, MAX_READ_WRITES_PER_SECOND);
        self.rate_override.unwrap_or(Rate::per_second(write_count, READ_WRITE_BURST_COUNT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER_COUNT: u64 = 199;

    /// Spreads `frame_count` frames over a second and the peers. Returns the number of writes and the longest wait.
    fn run_second(frame_count: u64, queueing_delay: Duration) -> (u64, Duration) {
        let (mut batcher, mut first_times) =
            (ReadBatcher { relay_count: 200, queueing_delay, ..ReadBatcher::default() }, [None; PEER_COUNT as usize]);
        let (mut write_count, mut max_wait) = (0, Duration::ZERO);
        for index in 0..frame_count {
            let (now, peer) = (Duration::from_micros(1_000_000 + index * 1_000_000 / frame_count), index % PEER_COUNT);
            first_times[peer as usize].get_or_insert(now);
            batcher.add_connection(ConnectionId(peer));
            while let Some(connection) = batcher.pop_due_connection(now) {
                max_wait = max_wait.max(now - first_times[connection.0 as usize].take().unwrap());
                write_count += 1;
            }
        }
        (write_count, max_wait)
    }

    #[test]
    fn frames_wait_only_past_the_budget_and_for_at_most_one_turn_of_all_peers() {
        assert_eq!(run_second(1000, Duration::ZERO), (1000, Duration::ZERO));
        let (write_count, max_wait) = run_second(60_000, Duration::ZERO);
        assert!(write_count.abs_diff(MAX_READ_WRITES_PER_SECOND + READ_WRITE_BURST_COUNT) <= 1, "{write_count}");
        assert!(max_wait <= Duration::from_millis(50), "{max_wait:?}");
    }

    #[test]
    fn a_queueing_delay_reduces_the_budget_to_its_minimum() {
        assert_eq!(run_second(3000, Duration::from_millis(5)), (3000, Duration::ZERO));
        for delay_ms in [25, 50] {
            let (write_count, max_wait) = run_second(3000, Duration::from_millis(delay_ms));
            assert!(write_count.abs_diff(MIN_READ_WRITES_PER_SECOND + READ_WRITE_BURST_COUNT) <= 1, "{write_count}");
            assert!(max_wait <= Duration::from_millis(200), "{max_wait:?}");
        }
    }
}
