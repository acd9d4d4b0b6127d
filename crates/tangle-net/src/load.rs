//! Measures an event loop's load, and decides when it lets input accumulate.

use std::time::Duration;

use tangle_sync::TokenBucket;

use crate::limits::{LOAD_WINDOW, WAKE_UP_RATE};

/// Measures the share of time that the loop spends outside `poll`.
#[derive(Default)]
pub(crate) struct LoadMeter {
    window_start_time: Duration,
    wait_time: Duration,
    is_busy: bool,
}

impl LoadMeter {
    /// Records one wait, and returns whether the loop is busy.
    pub fn record_wait(&mut self, start_time: Duration, end_time: Duration) -> bool {
        self.wait_time += end_time - start_time;
        let window = end_time - self.window_start_time;
        if window >= LOAD_WINDOW {
            *self =
                Self { window_start_time: end_time, wait_time: Duration::ZERO, is_busy: self.wait_time < window / 2 };
        }
        self.is_busy
    }
}

/// Limits how often input wakes the loop. A wake-up with cold caches costs several times as much as a further message.
#[derive(Default)]
pub(crate) struct WakeUpLimiter(TokenBucket);

impl WakeUpLimiter {
    /// Returns the time until which the loop, which is about to wait at `now`, ignores its sockets.
    pub fn get_poll_time(&mut self, now: Duration) -> Duration {
        self.0.get_ready_time(WAKE_UP_RATE).max(now)
    }

    pub fn record_wake_up(&mut self, now: Duration) {
        // A timer or a job may wake the loop early, which must not lengthen the next pause.
        let _ = self.0.take_tokens(1, WAKE_UP_RATE, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loop_is_busy_only_while_it_works_most_of_the_time() {
        let mut meter = LoadMeter::default();
        let mut record_wait = |start, end| meter.record_wait(Duration::from_millis(start), Duration::from_millis(end));
        assert!(!record_wait(10, 20));
        assert!(record_wait(55, 60));
        assert!(record_wait(61, 62));
        assert!(!record_wait(63, 1000));
    }

    #[test]
    fn input_waits_only_after_a_burst_and_for_at_most_one_interval() {
        let (mut limiter, now) = (WakeUpLimiter::default(), Duration::from_secs(10));
        for _ in 0..=WAKE_UP_RATE.burst_count {
            assert_eq!(limiter.get_poll_time(now), now);
            limiter.record_wake_up(now);
        }
        (0..1000).for_each(|_| limiter.record_wake_up(now));
        assert_eq!(limiter.get_poll_time(now), now + WAKE_UP_RATE.get_refill_time(1));
    }
}
