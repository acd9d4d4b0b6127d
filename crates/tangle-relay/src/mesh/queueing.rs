//! The queueing delay: the time by which the round trips to most relays exceed their minimums.
//!
//! It grows when the network or the relays' cores are saturated, and not with distance or with a few slow relays. The
//! relay then batches more and repeats less, since further packets would lengthen the queues.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;

use super::lag::LagMeter;
use crate::limits::{
    BASE_ROUND_TRIP_DRIFT_DIVISOR, MAX_QUEUEING_DELAY, MIN_QUEUEING_DELAY_SAMPLES, QUEUEING_DELAY_PERIOD,
};
use crate::placement::RelayId;

#[derive(Default)]
pub(crate) struct QueueingMeter {
    /// The least round trip to each relay, and the time of its last sample.
    base_round_trips: HashMap<RelayId, (Duration, Duration)>,
    /// The time and the delay of each recent sample, oldest first.
    samples: VecDeque<(Duration, Duration)>,
    delay: Duration,
    pub lag: LagMeter,
}

impl QueueingMeter {
    pub fn record_round_trip(&mut self, now: Duration, relay: RelayId, round_trip: Duration) {
        let (base, time) = self.base_round_trips.entry(relay).or_insert((round_trip, now));
        *base = round_trip.min(*base + (now - std::mem::replace(time, now)) / BASE_ROUND_TRIP_DRIFT_DIVISOR);
        self.samples.push_back((now, round_trip - *base));
        self.lag.record_delay(relay, round_trip - *base);
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.lag.handle_tick();
        while self.samples.pop_front_if(|(time, _)| *time + QUEUEING_DELAY_PERIOD < now).is_some() {}
        let mut delays = Vec::from_iter(self.samples.iter().map(|(_, delay)| *delay));
        self.delay = match delays.len() {
            ..MIN_QUEUEING_DELAY_SAMPLES => Duration::ZERO,
            count => (*delays.select_nth_unstable((count - 1) / 2).1).min(MAX_QUEUEING_DELAY),
        };
    }

    /// Returns the delay as of the last tick.
    pub fn get_delay(&self) -> Duration {
        self.delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::TICK_INTERVAL;

    /// Probes 12 relays in each tick of `duration_s`, and returns the delay in whole milliseconds.
    fn run_probes(meter: &mut QueueingMeter, now: &mut Duration, duration_s: u32, get_ms: fn(u16) -> u16) -> u128 {
        for _ in 0..4 * duration_s {
            *now += TICK_INTERVAL;
            for index in 0..12 {
                meter.record_round_trip(*now, RelayId(index), Duration::from_millis(get_ms(index).into()));
            }
            meter.handle_tick(*now);
        }
        meter.get_delay().as_millis()
    }

    #[test]
    fn only_a_recent_rise_of_most_round_trips_is_a_queueing_delay() {
        let (meter, now) = &mut (QueueingMeter::default(), Duration::ZERO);
        assert_eq!(run_probes(meter, now, 2, |index| 20 * index), 0);
        assert_eq!(run_probes(meter, now, 2, |index| if index < 5 { 900 } else { 20 * index }), 0);
        assert_eq!(run_probes(meter, now, 2, |index| 20 * index + 30), 29);
        meter.handle_tick(*now + 2 * QUEUEING_DELAY_PERIOD);
        assert_eq!(meter.get_delay(), Duration::ZERO);
        assert_eq!(run_probes(meter, now, 310, |index| 20 * index + 30), 0);
    }
}
