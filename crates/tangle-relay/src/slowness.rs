//! Turning single delays into a stable verdict.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::{
    LATE_ROUND_TRIP_MARGIN, LOADED_SLOW_HOLD_TIME, MARGIN_DECAY_FACTOR, MARGIN_GROWTH_FACTOR, MAX_DELAY_GAP,
    MAX_ROUND_TRIP_MARGIN, MAX_SLOW_HOLD_TIME, MIN_OUTLIER_ROUND_TRIP, MIN_SLOW_HOLD_TIME, OUTLIER_ROUND_TRIP_FACTOR,
    SLOW_DETECTION_TIME,
};

/// What makes a relay slow, by its own measurement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SlowResource {
    Network,
    Cpu,
    Disk,
}

/// The causes of delays that lie in a relay's own work.
#[derive(Clone, Copy)]
pub(crate) struct LocalLoad {
    pub is_loop_busy: bool,
    pub has_session_burst: bool,
    /// Whether a tick was late enough to count towards a slow CPU, a moment ago.
    pub has_late_tick: bool,
    /// The time from the first to the last late tick, while those keep recurring.
    pub late_tick_duration: Duration,
    /// Whether the verdict from late ticks holds.
    pub is_cpu_slow: bool,
    /// Whether it has stalled repeatedly, and not run steadily since.
    pub is_stalling: bool,
}

/// What a delay must exceed beyond its fixed threshold. It grows while many relays call themselves slow, so that in a
/// noisy fleet only the slowest do.
#[derive(Clone, Copy, Default)]
pub(crate) struct DelayTolerance {
    pub extra_delay: Duration,
}

impl DelayTolerance {
    /// Runs once a tick.
    pub fn update_extra_delay(&mut self, has_many_slow_relays: bool) {
        let factor = if has_many_slow_relays { MARGIN_GROWTH_FACTOR } else { MARGIN_DECAY_FACTOR };
        let margin = (LATE_ROUND_TRIP_MARGIN + self.extra_delay).mul_f64(factor).min(MAX_ROUND_TRIP_MARGIN);
        self.extra_delay = margin.saturating_sub(LATE_ROUND_TRIP_MARGIN);
    }

    pub fn is_delayed(self, round_trip: Duration, typical: Option<Duration>) -> bool {
        typical.is_some_and(|typical| round_trip > typical + typical.max(LATE_ROUND_TRIP_MARGIN) + self.extra_delay)
    }
}

/// Tells whether a relay with `round_trip` is worth leaving even for others that have no spare capacity.
pub(crate) fn is_outlier(round_trip: Duration, typical: Option<Duration>) -> bool {
    typical.is_some_and(|typical| round_trip > MIN_OUTLIER_ROUND_TRIP.max(OUTLIER_ROUND_TRIP_FACTOR * typical))
}

/// Is set by delays that persist, and stays set for a while after them. A relay looks healthy once it has shed its
/// work, so that time doubles with each relapse.
#[derive(Clone, Copy, Default)]
pub(crate) struct SlownessDetector {
    /// The times of the first and the last delay of the present series.
    series: Option<(Duration, Duration)>,
    hold_time: Duration,
    end_time: Duration,
}

impl SlownessDetector {
    pub fn record_delay(&mut self, now: Duration) {
        self.record_delay_since(now, now);
    }

    /// Records a delay that has lasted from `start_time` to `now`. However long it is, it leaves no gap in the series.
    pub fn record_delay_since(&mut self, start_time: Duration, now: Duration) {
        let series = self.series.filter(|_| self.has_recent_delay(start_time));
        let (first_time, _) = *self.series.insert((series.map_or(now, |(first_time, _)| first_time), now));
        if !self.is_slow(now) {
            if now < first_time + SLOW_DETECTION_TIME {
                return;
            }
            let factor = if now < self.end_time + MAX_SLOW_HOLD_TIME { 2 } else { 0 };
            self.hold_time = (self.hold_time * factor).clamp(MIN_SLOW_HOLD_TIME, MAX_SLOW_HOLD_TIME);
        }
        self.end_time = now + self.hold_time;
    }

    /// Ends the verdict early, for a relay that has kept its work and still has no more delays.
    pub fn shorten_hold_time(&mut self, now: Duration) {
        if self.is_slow(now) && self.series.is_some_and(|(_, last_time)| now > last_time + LOADED_SLOW_HOLD_TIME) {
            (self.end_time, self.hold_time) = (now, self.hold_time / 2);
        }
    }

    pub fn has_recent_delay(&self, now: Duration) -> bool {
        self.series.is_some_and(|(_, last_time)| now <= last_time + MAX_DELAY_GAP)
    }

    /// Returns the time from the first to the last delay of a series that has not ended.
    pub fn get_series_duration(&self, now: Duration) -> Duration {
        let series = self.series.filter(|_| self.has_recent_delay(now));
        series.map_or(Duration::ZERO, |(first_time, last_time)| last_time - first_time)
    }

    pub fn is_slow(&self, now: Duration) -> bool {
        now < self.end_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn isolated_delays_are_ignored_and_a_relapse_doubles_the_hold_time() {
        let (mut detector, mut now) = (SlownessDetector::default(), Duration::ZERO);
        for _ in 0..10 {
            now += 2 * MAX_DELAY_GAP;
            detector.record_delay(now);
            assert!(!detector.is_slow(now));
        }
        for expected in [MIN_SLOW_HOLD_TIME, 2 * MIN_SLOW_HOLD_TIME] {
            detector.record_delay(now);
            detector.record_delay(now + SLOW_DETECTION_TIME);
            now += SLOW_DETECTION_TIME + expected;
            assert!(detector.is_slow(now - Duration::from_millis(1)) && !detector.is_slow(now));
        }
    }
}
