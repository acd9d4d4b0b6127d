//! The vote on the time, in which no single clock decides.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;
use crate::limits::CLOCK_TOLERANCE;

/// The lower and the upper median of the relays' clocks, in Unix ms. Clamping one more clock to them gives a median of
/// all, so a device breaks the tie between two relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockBounds {
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

impl ClockBounds {
    pub fn from_time(unix_ms: u64) -> Self {
        Self { earliest_ms: unix_ms, latest_ms: unix_ms }
    }

    /// Returns `None` if `readings` is empty.
    pub fn from_readings(mut readings: Vec<u64>) -> Option<Self> {
        readings.sort_unstable();
        Some(Self {
            earliest_ms: readings[readings.len().checked_sub(1)? / 2],
            latest_ms: readings[readings.len() / 2],
        })
    }
}

impl From<ClockBounds> for tangle_store::ClockReading {
    fn from(ClockBounds { earliest_ms, latest_ms }: ClockBounds) -> Self {
        Self { earliest_ms, latest_ms }
    }
}

/// Bounds that advance with the monotonic clock, so that a step of the wall clock does not move them.
#[derive(Clone, Copy, Debug)]
pub struct NetworkTime {
    pub bounds: ClockBounds,
    /// The monotonic time at which `bounds` held.
    pub measurement_time: Duration,
}

impl NetworkTime {
    pub fn get_bounds(&self, now: Time) -> ClockBounds {
        let elapsed_ms = now.monotonic.saturating_sub(self.measurement_time).as_millis() as u64;
        let ClockBounds { earliest_ms, latest_ms } = self.bounds;
        ClockBounds {
            earliest_ms: earliest_ms.saturating_add(elapsed_ms),
            latest_ms: latest_ms.saturating_add(elapsed_ms),
        }
    }

    /// Returns what must be added to the wall clock to bring it within the bounds.
    pub fn get_offset_ms(&self, now: Time) -> i64 {
        let ClockBounds { earliest_ms, latest_ms } = self.get_bounds(now);
        now.unix_ms.max(earliest_ms).min(latest_ms).checked_signed_diff(now.unix_ms).unwrap_or(0)
    }

    /// Returns the wall clock, corrected if it is off by [`CLOCK_TOLERANCE`] or more.
    pub fn get_time_ms(&self, now: Time) -> u64 {
        let offset_ms = self.get_offset_ms(now);
        now.unix_ms.saturating_add_signed(if is_clock_wrong(offset_ms) { offset_ms } else { 0 })
    }
}

pub fn is_clock_wrong(offset_ms: i64) -> bool {
    u128::from(offset_ms.unsigned_abs()) >= CLOCK_TOLERANCE.as_millis()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_among_a_device_and_at_least_two_relays_is_outvoted() {
        const TRUE_MS: u64 = 1_800_000_000_000;
        for (clock_count, wrong_ms) in (3..=6).flat_map(|count| [(count, 0), (count, 2 * TRUE_MS)]) {
            for wrong_index in 0..clock_count {
                let mut readings = vec![TRUE_MS; clock_count];
                readings[wrong_index] = wrong_ms;
                let now = Time { monotonic: Duration::from_secs(7), unix_ms: readings.pop().unwrap() + 5000 };
                let bounds = ClockBounds::from_readings(readings).unwrap();
                assert_eq!(
                    NetworkTime { bounds, measurement_time: Duration::from_secs(2) }.get_time_ms(now),
                    TRUE_MS + 5000
                );
            }
        }
    }
}
