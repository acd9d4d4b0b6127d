//! The relays whose round trips often exceed their minimums, such as those on a machine with busy neighbours.
//!
//! A reconnect waits for the slowest of dozens of servers and voters, so new reads prefer the others. Unlike a slow relay,
//! one that lags loses no open channel and no device, so a wrong verdict costs nothing.

use std::time::Duration;

use crate::limits::{LAG_MARGIN, LAG_SAMPLE_DIVISOR, MAX_LAG_SAMPLE, MIN_LARGE_FLEET_RELAYS};
use crate::placement::RelayId;

#[derive(Default)]
pub(crate) struct LagMeter {
    /// The moving average of each probed relay's delays, indexed by [`RelayId`].
    mean_delays: Vec<Option<Duration>>,
    /// The median of those as of the last tick; `None` while they are too few to set a standard.
    typical_delay: Option<Duration>,
}

impl LagMeter {
    /// `delay` is the time by which a round trip to `relay` has exceeded the least one.
    pub fn record_delay(&mut self, relay: RelayId, delay: Duration) {
        self.mean_delays.resize(self.mean_delays.len().max(relay.to_index() + 1), None);
        let mean = self.mean_delays[relay.to_index()].get_or_insert(self.typical_delay.unwrap_or_default());
        *mean = (*mean * (LAG_SAMPLE_DIVISOR - 1) + delay.min(MAX_LAG_SAMPLE)) / LAG_SAMPLE_DIVISOR;
    }

    pub fn handle_tick(&mut self) {
        let mut delays = Vec::from_iter(self.mean_delays.iter().flatten().copied());
        let count = delays.len();
        self.typical_delay = (count + 1 >= MIN_LARGE_FLEET_RELAYS).then(|| *delays.select_nth_unstable(count / 2).1);
    }

    pub fn is_lagging(&self, relay: RelayId) -> bool {
        let mean_delay = self.mean_delays.get(relay.to_index()).copied().flatten();
        mean_delay.zip(self.typical_delay).is_some_and(|(delay, typical)| delay > 2 * typical + LAG_MARGIN)
    }
}
