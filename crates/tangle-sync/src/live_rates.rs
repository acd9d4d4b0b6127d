//! Tracks which tangles grow faster than live posts may. Their further posts arrive as bulk ones.

use std::time::Duration;

use foldhash::HashMap;
use tangle_core::TangleId;

use crate::limits::MAX_LIVE_BYTES;

/// A tangle may grow by `MAX_LIVE_BYTES` in this time.
const INTERVAL: Duration = Duration::from_secs(1);

/// Only committed posts count, so nobody without a role can use up a tangle's rate.
#[derive(Default)]
pub struct LiveRates {
    /// The size of each tangle after its first commit in this interval.
    start_bytes: HashMap<TangleId, u64>,
    /// Each with the number of the last interval in which it has exceeded the rate.
    flooded_tangles: HashMap<TangleId, u128>,
    interval_number: u128,
}

impl LiveRates {
    pub fn set_time(&mut self, now: Duration) {
        let number = now.as_millis() / INTERVAL.as_millis();
        if std::mem::replace(&mut self.interval_number, number) != number {
            self.start_bytes = HashMap::default();
            self.flooded_tangles.retain(|_, last_number| *last_number + 1 == number);
        }
    }

    pub fn record_commit(&mut self, tangle: &TangleId, stored_bytes: u64) {
        if stored_bytes > *self.start_bytes.entry(*tangle).or_insert(stored_bytes) + MAX_LIVE_BYTES {
            self.flooded_tangles.insert(*tangle, self.interval_number);
        }
    }

    pub fn has_room(&self, tangle: &TangleId) -> bool {
        !self.flooded_tangles.contains_key(tangle)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_makes_only_its_tangle_bulk_until_a_quiet_interval_has_passed() {
        let (mut rates, [flooded, other]) = (LiveRates::default(), [1, 2].map(|byte| TangleId::from_bytes([byte; 32])));
        for step in 0..3 {
            rates.record_commit(&flooded, step * MAX_LIVE_BYTES);
            rates.record_commit(&other, 10 * MAX_LIVE_BYTES + step);
        }
        rates.set_time(INTERVAL);
        assert_eq!([flooded, other].map(|tangle| rates.has_room(&tangle)), [false, true]);
        rates.set_time(2 * INTERVAL);
        assert!(rates.has_room(&flooded));
    }
}
