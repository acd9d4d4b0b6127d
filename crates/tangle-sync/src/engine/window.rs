//! Sizes the bytes in flight towards this end from the queueing delay that they cause.
//!
//! Whatever exceeds the path's bandwidth-delay product waits in a queue that live posts share: in the gateway, in a
//! router or in this end's socket. The window therefore aims at that product plus a few milliseconds.

use std::time::Duration;

use crate::limits::{
    INITIAL_WINDOW_RATE, MAX_WINDOW_BUDGET_BYTES, MIN_WINDOW_RATE, NETWORK_WINDOW_FLOOR_BYTES, TARGET_QUEUE_DELAY,
};

const UNMEASURED_WINDOW_BYTES: u64 = 64 << 10;
/// A shorter round trip would leave no slack for scheduling delays.
const MIN_PRODUCT_TIME: Duration = Duration::from_millis(13);

/// A queue delays every sample, and jitter only some.
const MIN_DELAYED_SAMPLES: u32 = 3;

/// One growth queues at most this many times the target delay.
const MAX_ALLOWANCE_TARGETS: u32 = 4;
/// One in this many rounds with a queue is followed by a probe, which costs about 3% of the link's rate.
const PROBE_INTERVAL_ROUNDS: u32 = 6;
const PROBE_FACTOR: f64 = 0.75;
/// While the store limits the rate, the window shrinks until it does so instead. Otherwise each commit releases a burst.
const STORE_LIMITED_FACTOR: f64 = 0.875;

/// A round with a smaller window. It shows whether the delay is this window's own queue, and the round trip without it.
#[derive(Clone, Copy)]
struct BaseProbe {
    previous_size_bytes: u64,
    previous_round_trip: Duration,
    previous_base_round_trip: Duration,
}

/// The samples since the last adjustment.
#[derive(Clone, Copy)]
struct Round {
    first_sample_time: Duration,
    min_round_trip: Duration,
    sample_count: u32,
}

/// A delay-based controller in the manner of FAST TCP, run by the receiver.
pub(super) struct NetworkWindow {
    pub size_bytes: u64,
    /// The sum of the weights of the streams that share the window.
    pub stream_weight: u64,
    /// Whether the store has held back a grant in this round, so that a low delay does not justify growth.
    pub is_store_limited: bool,
    /// Whether the first sample leaves the size as it is. A download that has delivered its page is in no hurry.
    pub has_slow_start: bool,
    /// The highest measured rate, in bytes a second.
    max_rate: u64,
    /// The shortest round trip ever.
    min_round_trip: Duration,
    /// The round trip without this window's own queue. It exceeds `min_round_trip` while other traffic adds delay.
    base_round_trip: Duration,
    /// The queueing delay that the next growth may add. It rises slowly while no queue forms, because the first
    /// chunk of a burst sees none even on a full link.
    allowance: Duration,
    /// The `Ack`s up to this time do not reflect the present size, which each stream adopts with its next chunk.
    settling_time: Duration,
    round: Option<Round>,
    queued_round_count: u32,
    probe: Option<BaseProbe>,
}

impl Default for NetworkWindow {
    fn default() -> Self {
        Self {
            size_bytes: UNMEASURED_WINDOW_BYTES,
            max_rate: 0,
            stream_weight: 0,
            is_store_limited: false,
            has_slow_start: false,
            min_round_trip: Duration::MAX,
            base_round_trip: Duration::MAX,
            allowance: Duration::MAX,
            settling_time: Duration::ZERO,
            round: None,
            queued_round_count: 0,
            probe: None,
        }
    }
}

impl NetworkWindow {
    /// Takes the time from an `Ack` to the first chunk that needed it.
    pub fn apply_sample(&mut self, ack_time: Duration, now: Duration) {
        let round_trip = now.saturating_sub(ack_time).max(Duration::from_micros(1));
        let is_first_sample = self.min_round_trip == Duration::MAX;
        self.min_round_trip = self.min_round_trip.min(round_trip);
        self.base_round_trip = self.base_round_trip.min(round_trip);
        if is_first_sample {
            let max_bytes = if self.has_slow_start { self.size_bytes } else { u64::MAX };
            return self.set_size(now, self.compute_bounded_product(INITIAL_WINDOW_RATE).min(max_bytes));
        }
        if ack_time <= self.settling_time {
            return;
        }
        self.max_rate = self.max_rate.max((self.size_bytes as f64 / round_trip.as_secs_f64()) as u64);
        let round =
            self.round.get_or_insert(Round { first_sample_time: now, min_round_trip: round_trip, sample_count: 0 });
        round.min_round_trip = round.min_round_trip.min(round_trip);
        round.sample_count += 1;
        let Round { first_sample_time, min_round_trip: round_trip, sample_count } = *round;

        let target = TARGET_QUEUE_DELAY.max(self.base_round_trip / 8);
        if self.probe.is_none() && round_trip - self.base_round_trip < target / 2 {
            let allowance = self.allowance.min(self.base_round_trip).clamp(target, MAX_ALLOWANCE_TARGETS * target);
            self.allowance = allowance * 6 / 5;
            self.set_size(now, self.scale_size(self.size_bytes, round_trip, allowance));
        } else if sample_count >= MIN_DELAYED_SAMPLES && now >= first_sample_time + self.base_round_trip {
            self.allowance = target;
            self.finish_round(now, round_trip, target);
        }
    }

    /// Ends a round that had a queue or was a probe.
    fn finish_round(&mut self, now: Duration, round_trip: Duration, target: Duration) {
        let needs_probe = match self.probe.take() {
            None => {
                self.queued_round_count += 1;
                self.queued_round_count % PROBE_INTERVAL_ROUNDS == 1
            }
            // The base included a queue, and may still do so.
            Some(probe) if round_trip + target < probe.previous_base_round_trip => true,
            Some(probe) => {
                if round_trip + target / 2 > probe.previous_round_trip {
                    // The delay is the path's or other traffic's, so a smaller window would only lose its share.
                    self.base_round_trip = round_trip;
                }
                // The increase is sent as one burst, so the target queue is added only in a later round.
                return self.set_size(
                    now,
                    self.scale_size(probe.previous_size_bytes, probe.previous_round_trip, Duration::ZERO),
                );
            }
        };
        if needs_probe {
            self.probe = Some(BaseProbe {
                previous_size_bytes: self.size_bytes,
                previous_round_trip: round_trip,
                previous_base_round_trip: self.base_round_trip,
            });
            self.set_size(
                now,
                (self.scale_size(self.size_bytes, round_trip, Duration::ZERO) as f64 * PROBE_FACTOR) as u64,
            );
        } else {
            self.set_size(now, self.scale_size(self.size_bytes, round_trip, target));
        }
    }

    /// Returns the size that queues for `queue_delay`. By Little's law, the rate is `size_bytes` in `round_trip`.
    fn scale_size(&self, size_bytes: u64, round_trip: Duration, queue_delay: Duration) -> u64 {
        let max_factor = if self.is_store_limited { STORE_LIMITED_FACTOR } else { 2.0 };
        let factor = (self.base_round_trip + queue_delay).div_duration_f64(round_trip).clamp(0.5, max_factor);
        (size_bytes as f64 * factor) as u64
    }

    fn set_size(&mut self, now: Duration, size_bytes: u64) {
        let floor_bytes = self.compute_bounded_product(self.max_rate.min(MIN_WINDOW_RATE));
        self.size_bytes = size_bytes.clamp(floor_bytes, MAX_WINDOW_BUDGET_BYTES);
        // The chunks of one among several streams may come in one burst for each round trip.
        self.settling_time = now + self.base_round_trip / if self.stream_weight > 1 { 1 } else { 4 };
        (self.round, self.is_store_limited) = (None, false);
    }

    fn compute_bounded_product(&self, bytes_per_second: u64) -> u64 {
        let product = (self.min_round_trip.max(MIN_PRODUCT_TIME).as_secs_f64() * bytes_per_second as f64) as u64;
        product.clamp(*NETWORK_WINDOW_FLOOR_BYTES.start(), *NETWORK_WINDOW_FLOOR_BYTES.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(40);

    /// A link whose queue holds what exceeds its bandwidth-delay product.
    #[derive(Default)]
    struct Link {
        window: NetworkWindow,
        now: Duration,
    }

    impl Link {
        /// Takes 200 samples for each of `extra_delays_ms`. Returns the longest queueing delay and the mean share of the
        /// link in the second half.
        fn run(&mut self, bytes_per_second: f64, extra_delays_ms: &[u64]) -> (Duration, f64) {
            let take_sample = |delay_ms: u64| {
                let (ack_time, path_delay) = (self.now, ROUND_TRIP + Duration::from_millis(delay_ms));
                let transfer_time = Duration::from_secs_f64(self.window.size_bytes as f64 / bytes_per_second);
                self.now += path_delay.max(transfer_time);
                self.window.apply_sample(ack_time, self.now);
                (transfer_time.saturating_sub(path_delay), transfer_time.div_duration_f64(path_delay).min(1.0))
            };
            let samples: Vec<_> = extra_delays_ms.repeat(200).into_iter().map(take_sample).collect();
            let (queue_delays, shares): (Vec<_>, Vec<_>) = samples[samples.len() / 2..].iter().copied().unzip();
            (queue_delays.into_iter().max().unwrap(), shares.iter().sum::<f64>() / shares.len() as f64)
        }
    }

    #[test]
    fn window_fills_the_link_and_queues_a_few_milliseconds_as_the_rate_changes() {
        let mut link = Link::default();
        for rate in [12.5e6, 200e6, 8e6, 50e6] {
            let (queue_delay, share) = link.run(rate, &[0]);
            assert!(queue_delay <= 2 * TARGET_QUEUE_DELAY && share > 0.95, "{rate}: {queue_delay:?}, {share}");
        }
    }

    #[test]
    fn window_recovers_from_a_first_sample_that_is_too_long_or_too_short() {
        for first_round_trip in [ROUND_TRIP * 4, ROUND_TRIP / 4] {
            let mut link = Link { now: first_round_trip, ..Link::default() };
            link.window.apply_sample(Duration::ZERO, first_round_trip);
            let (queue_delay, share) = link.run(8e6, &[0]);
            assert!(queue_delay <= 2 * TARGET_QUEUE_DELAY && share > 0.95, "{queue_delay:?}, {share}");
        }
    }

    #[test]
    fn window_fills_a_slow_link_with_a_short_queue() {
        let mut link = Link::default();
        link.window.apply_sample(Duration::ZERO, ROUND_TRIP);
        let (queue_delay, share) = link.run(625e3, &[0]);
        assert!(queue_delay <= 2 * TARGET_QUEUE_DELAY && share > 0.95, "{queue_delay:?}, {share}");
    }

    #[test]
    fn jitter_and_the_queue_of_other_traffic_do_not_starve_the_window() {
        for extra_delays_ms in [&[50, 50, 0][..], &[100]] {
            let mut link = Link::default();
            link.run(12.5e6, &[0]);
            let (_, share) = link.run(12.5e6, extra_delays_ms);
            assert!(share > 0.6, "{extra_delays_ms:?}: {share}");
        }
    }

    #[test]
    fn window_shrinks_while_the_store_limits_the_rate() {
        let mut window = NetworkWindow::default();
        window.apply_sample(Duration::ZERO, ROUND_TRIP);
        let initial_bytes = window.size_bytes;
        for round in 1..10 {
            window.is_store_limited = true;
            window.apply_sample(2 * round * ROUND_TRIP, (2 * round + 1) * ROUND_TRIP);
        }
        assert!(window.size_bytes < initial_bytes / 2);
    }
}
