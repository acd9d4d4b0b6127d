//! The time for timestamps and expiries: the wall clock, unless it is far from the time that most relays agree on.

use std::time::Duration;

use tangle_store::{ClockReading, Store};
use tangle_sync::limits::CLOCK_TOLERANCE;
use tangle_sync::{ClockBounds, NetworkTime, Time, is_clock_wrong};

use super::values::Setting;

/// The wall clock and the relays' time at the last measurement, in Unix ms, if the wall clock was wrong then.
const CORRECTION: Setting<Option<(u64, u64)>> = Setting::new("clock-correction/1");

pub(crate) struct Clock {
    /// What the relays have said in this run.
    network_time: Option<NetworkTime>,
    correction: Option<(u64, u64)>,
    offset_ms: Option<i64>,
    /// The time of the last `update_offset`.
    last_update_time: Option<Time>,
}

impl Clock {
    pub fn load(store: &Store) -> Self {
        Self {
            network_time: None,
            correction: CORRECTION.get(store).flatten(),
            offset_ms: None,
            last_update_time: None,
        }
    }

    pub fn get_time_ms(&self, now: Time) -> u64 {
        if let Some(network_time) = self.network_time {
            return network_time.get_time_ms(now);
        }
        let Some((wall_clock_ms, network_ms)) = self.correction else { return now.unix_ms };
        // The clock may have been set right since the previous run. Of the readings with and without the correction,
        // the earliest possible one never dates a post in the future.
        let readings = [now.unix_ms, now.unix_ms.saturating_add(network_ms).saturating_sub(wall_clock_ms)];
        let earliest_ms = network_ms.saturating_sub(CLOCK_TOLERANCE.as_millis() as u64 / 2);
        readings.into_iter().filter(|&reading| reading >= earliest_ms).min().unwrap_or(network_ms)
    }

    /// Returns the order at which the newest page of a feed of post format 2 ends, as of the node's last flush.
    pub fn get_horizon(&self) -> tangle_core::Order {
        tangle_core::Order::compute_horizon(self.last_update_time.map_or(0, |now| self.get_time_ms(now)))
    }

    /// Tells whether `unix_ms` has passed by the relays' time. What cannot be undone never rests on the wall clock alone.
    pub fn has_passed(&self, now: Time, unix_ms: u64) -> bool {
        self.network_time.is_some_and(|network_time| network_time.get_time_ms(now) >= unix_ms)
    }

    /// Returns the wall clock and the relays' time, if a relay has answered in this run.
    pub fn read_both_clocks(&self, now: Time) -> Option<[ClockReading; 2]> {
        Some([ClockBounds::from_time(now.unix_ms), self.network_time?.get_bounds(now)].map(ClockReading::from))
    }

    /// Returns the relays' time minus the wall clock, if a relay has answered in this run.
    pub fn get_offset_ms(&self) -> Option<i64> {
        self.offset_ms
    }

    /// The relay sent `bounds` at some point after the monotonic `hello_time`: the device may have been suspended since.
    /// Returns false, and records nothing, if that leaves the time unknown.
    pub fn record_relay_time(
        &mut self,
        store: &mut Store,
        now: Time,
        hello_time: Duration,
        bounds: ClockBounds,
    ) -> bool {
        let latest_ms = NetworkTime { bounds, measurement_time: hello_time }.get_bounds(now).latest_ms;
        let reported = ClockBounds { latest_ms, ..bounds };
        // A report of uncertain age does not replace earlier bounds that it agrees with.
        let is_uncertain = now.monotonic >= hello_time + CLOCK_TOLERANCE;
        let previous = self.network_time.map(|time| time.get_bounds(now)).filter(|previous| {
            is_uncertain && reported.earliest_ms <= previous.latest_ms && previous.earliest_ms <= reported.latest_ms
        });
        let network_time = NetworkTime { bounds: previous.unwrap_or(reported), measurement_time: now.monotonic };
        if is_uncertain && previous.is_none() && is_clock_wrong(network_time.get_offset_ms(now)) {
            return false;
        }
        (self.network_time, self.offset_ms) = (Some(network_time), None);
        self.update_offset(store, now);
        true
    }

    /// Stores the correction after a new measurement or a step of the wall clock.
    pub fn update_offset(&mut self, store: &mut Store, now: Time) {
        self.last_update_time = Some(now);
        let Some(network_time) = self.network_time else { return };
        let offset_ms = network_time.get_offset_ms(now);
        if self.offset_ms.replace(offset_ms).is_none_or(|previous| is_clock_wrong(previous.saturating_sub(offset_ms))) {
            let correction = is_clock_wrong(offset_ms).then(|| (now.unix_ms, network_time.get_time_ms(now)));
            if std::mem::replace(&mut self.correction, correction) != correction {
                CORRECTION.put(store, &correction);
            }
        }
    }
}
