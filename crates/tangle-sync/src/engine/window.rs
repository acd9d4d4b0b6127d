//! Sizes a connection's download window from the queueing delay that it causes.
//!
//! A fixed window is too small for a fast link with a long round trip. On a slow link or device it waits in the
//! gateway's send queue, ahead of live posts.

use std::time::Duration;

use super::Engine;
use crate::limits::{
    MAX_ADAPTIVE_WINDOW_BYTES, MIN_ADAPTIVE_WINDOW_BYTES, TARGET_QUEUE_DELAY, TRANSFER_WINDOW_BUDGET_BYTES,
};
use crate::node::ConnectionId;

/// A queue delays every sample, and jitter only some.
const MIN_DELAYED_SAMPLES: u32 = 3;

/// An `Ack` whose effect has not arrived: the peer cannot start a chunk at `previous_limit_bytes` or later without it.
#[derive(Clone, Copy)]
pub(super) struct Probe {
    pub send_time: Duration,
    pub previous_limit_bytes: u64,
}

/// A probe that a chunk has answered.
pub(super) struct WindowSample {
    pub connection: ConnectionId,
    pub send_time: Duration,
    /// The channel's bytes that had been received and not committed.
    pub uncommitted_bytes: u64,
}

pub(super) struct AdaptiveWindow {
    pub budget_bytes: u64,
    min_round_trip: Duration,
    /// Earlier probes do not reflect the present budget.
    adjustment_time: Duration,
    /// The consecutive samples with too much queueing delay.
    delayed_count: u32,
}

impl AdaptiveWindow {
    fn new(min_round_trip: Duration) -> Self {
        Self {
            budget_bytes: TRANSFER_WINDOW_BUDGET_BYTES,
            min_round_trip,
            adjustment_time: Duration::ZERO,
            delayed_count: 0,
        }
    }

    fn apply_sample(&mut self, now: Duration, sample: &WindowSample) {
        let round_trip = now.saturating_sub(sample.send_time);
        self.min_round_trip = self.min_round_trip.min(round_trip);
        if sample.send_time < self.adjustment_time {
            return;
        }
        let (queue_delay, budget_bytes) = (round_trip - self.min_round_trip, self.budget_bytes);
        // If most of the window waits in the store, a larger one only takes more memory.
        let is_store_busy = sample.uncommitted_bytes > budget_bytes * 3 / 4;
        self.delayed_count = if queue_delay > 2 * TARGET_QUEUE_DELAY { self.delayed_count + 1 } else { 0 };
        if self.delayed_count >= MIN_DELAYED_SAMPLES {
            self.budget_bytes = (budget_bytes * 3 / 4).max(MIN_ADAPTIVE_WINDOW_BYTES);
        } else if queue_delay < TARGET_QUEUE_DELAY && !is_store_busy {
            self.budget_bytes = (budget_bytes * 3 / 2).min(MAX_ADAPTIVE_WINDOW_BYTES);
        }
        self.adjustment_time = now;
    }
}

impl Engine {
    /// Lets the windows that this end grants on `connection` adapt, given one measurement of its idle `round_trip`.
    /// The store must admit about five times [`MAX_ADAPTIVE_WINDOW_BYTES`] of pending posts.
    pub fn enable_adaptive_window(&mut self, connection: ConnectionId, round_trip: Duration) {
        self.connections.entry(connection).or_default().window = Some(AdaptiveWindow::new(round_trip));
    }

    pub(super) fn apply_window_samples(&mut self, now: Duration) {
        for sample in self.window_samples.drain(..) {
            if let Some(window) = self.connections.get_mut(&sample.connection).and_then(|state| state.window.as_mut()) {
                window.apply_sample(now, &sample);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(40);

    /// Returns the budget after 30 round trips on a link whose queue holds what exceeds its bandwidth-delay product.
    fn compute_final_budget(bytes_per_second: f64, uncommitted_bytes: u64) -> u64 {
        let (mut window, mut now) = (AdaptiveWindow::new(ROUND_TRIP), Duration::ZERO);
        for _ in 0..30 {
            let sample = WindowSample { connection: ConnectionId(1), send_time: now, uncommitted_bytes };
            now += ROUND_TRIP.max(Duration::from_secs_f64(window.budget_bytes as f64 / bytes_per_second));
            window.apply_sample(now, &sample);
        }
        window.budget_bytes
    }

    #[test]
    fn budget_follows_the_bandwidth_delay_product_within_its_bounds() {
        assert_eq!(compute_final_budget(1e6, 0), MIN_ADAPTIVE_WINDOW_BYTES);
        assert!((4_000_000..=6_000_000).contains(&compute_final_budget(100e6, 0)));
        assert_eq!(compute_final_budget(1e9, 0), MAX_ADAPTIVE_WINDOW_BYTES);
    }

    #[test]
    fn jitter_does_not_shrink_the_budget() {
        let (mut window, mut now) = (AdaptiveWindow::new(ROUND_TRIP), Duration::ZERO);
        for delay_ms in [50, 50, 15].repeat(10) {
            let sample = WindowSample { connection: ConnectionId(1), send_time: now, uncommitted_bytes: 0 };
            now += ROUND_TRIP + Duration::from_millis(delay_ms);
            window.apply_sample(now, &sample);
        }
        assert_eq!(window.budget_bytes, TRANSFER_WINDOW_BUDGET_BYTES);
    }

    #[test]
    fn budget_does_not_grow_while_the_store_holds_most_of_it() {
        assert_eq!(compute_final_budget(1e9, TRANSFER_WINDOW_BUDGET_BYTES), TRANSFER_WINDOW_BUDGET_BYTES);
    }
}
