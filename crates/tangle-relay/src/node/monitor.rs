//! Times the relay's commits and ticks, since a slow disk or a starved process reports no error.

use std::time::Duration;

use tangle_store::{BarrierId, Store, StoreEvent};

use crate::limits::{
    BUSY_LATE_COMMIT_TIME, BUSY_LOOP_LATENESS, BUSY_SESSION_RATE, LATE_COMMIT_TIME, LATE_TICK_TIME, MAX_DELAY_GAP,
    PROBE_IDLE_TIMEOUT, STALL_LATENESS, STALL_PERIOD, STALLED_COMMIT_TIMEOUT, STEADY_TIME, TICK_INTERVAL,
};
use crate::slowness::{DelayTolerance, LocalLoad, SlowResource, SlownessDetector};
use crate::status::Counters;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum DiskState {
    #[default]
    Writable,
    Stalled,
    Unreadable,
    Failed,
}

#[derive(Default)]
pub(super) struct ResourceMonitor {
    pub disk_state: DiskState,
    pub tolerance: DelayTolerance,
    pub is_fleet_congested: bool,
    /// The barrier behind the oldest uncommitted write, and the time of its request plus the lateness of later ticks.
    barrier: Option<(BarrierId, Duration)>,
    disk_detector: SlownessDetector,
    cpu_detector: SlownessDetector,
    /// What the slow round trips were attributed to when they were detected.
    round_trip_cause: Option<SlowResource>,
    /// When the next tick is due.
    tick_time: Duration,
    /// Until when the event loop counts as busy.
    busy_expiry_time: Duration,
    last_stall_time: Option<Duration>,
    /// When the relay counts as steady again.
    steady_time: Duration,
    session_count: u64,
    /// A moving average of the new sessions a second.
    session_rate: u64,
    request_count: u64,
    /// The time from which the relay counts as idle.
    idle_time: Duration,
}

impl ResourceMonitor {
    /// Starts to time the present writes, unless earlier ones are being timed.
    pub fn watch_writes(&mut self, store: &mut Store, now: Duration) {
        if self.barrier.is_none() && store.has_uncommitted_writes() {
            self.barrier = Some((store.request_barrier(), now));
        }
    }

    /// Discards the running measurement, as after a pause of the process.
    pub fn restart(&mut self) {
        self.barrier = None;
    }

    /// Records that the relay has not run for a while.
    pub fn record_stall(&mut self, now: Duration) {
        if self.last_stall_time.replace(now).is_some_and(|time| now < time + STALL_PERIOD) {
            self.steady_time = now + STEADY_TIME;
        }
    }

    pub fn is_steady(&self, now: Duration) -> bool {
        now >= self.steady_time
    }

    pub fn handle_store_event(&mut self, now: Duration, event: &StoreEvent) {
        match event {
            StoreEvent::BarrierReached { barrier } if self.barrier.is_some_and(|(awaited, _)| awaited == *barrier) => {
                self.check_commit_delay(now);
                self.barrier = None;
            }
            StoreEvent::WriteRecovered => self.restart(),
            _ => {}
        }
    }

    fn check_commit_delay(&mut self, now: Duration) {
        let max_delay = if self.get_load(now).is_loop_busy { BUSY_LATE_COMMIT_TIME } else { LATE_COMMIT_TIME };
        if self.get_commit_delay(now) >= max_delay + self.tolerance.extra_delay && self.disk_state != DiskState::Failed
        {
            self.disk_detector.record_delay(now);
        }
    }

    /// Handles a tick that runs `lateness` after its time.
    pub fn handle_tick(&mut self, now: Duration, lateness: Duration, counters: &Counters) {
        self.tick_time = now + TICK_INTERVAL;
        if lateness >= BUSY_LOOP_LATENESS {
            self.busy_expiry_time = now + MAX_DELAY_GAP;
        }
        self.barrier = self.barrier.map(|(barrier, start_time)| (barrier, now.min(start_time + lateness)));
        self.check_commit_delay(now);
        if lateness >= LATE_TICK_TIME + self.tolerance.extra_delay {
            self.cpu_detector.record_delay_since(now - lateness, now);
        }
        // All relays of a congested fleet are late at times. There a stall counts only if the others took it for a silence.
        if lateness >= STALL_LATENESS * if self.is_fleet_congested { 2 } else { 1 } {
            self.record_stall(now);
        }
        let new_count = counters.session_count - std::mem::replace(&mut self.session_count, counters.session_count);
        // A second has four ticks.
        self.session_rate = self.session_rate * 3 / 4 + new_count;
        let request_count = counters.session_count + counters.delivery_count + counters.receipt_count;
        if std::mem::replace(&mut self.request_count, request_count) != request_count {
            self.idle_time = now + PROBE_IDLE_TIMEOUT;
        }
    }

    pub fn get_load(&self, now: Duration) -> LocalLoad {
        LocalLoad {
            is_loop_busy: now < self.busy_expiry_time || now >= self.tick_time + BUSY_LOOP_LATENESS,
            has_session_burst: self.session_rate >= BUSY_SESSION_RATE,
            has_late_tick: self.cpu_detector.has_recent_delay(now),
            late_tick_duration: self.cpu_detector.get_series_duration(now),
            is_cpu_slow: self.cpu_detector.is_slow(now),
            is_stalling: !self.is_steady(now),
        }
    }

    pub fn shorten_hold_times(&mut self, now: Duration) {
        self.cpu_detector.shorten_hold_time(now);
        self.disk_detector.shorten_hold_time(now);
    }

    pub fn has_traffic(&self, now: Duration) -> bool {
        now < self.idle_time
    }

    pub fn update_slow_resource(&mut self, now: Duration, is_network_slow: bool) -> Option<SlowResource> {
        // A starved process also sees slow round trips and commits.
        let cause = if self.get_load(now).is_loop_busy { SlowResource::Cpu } else { SlowResource::Network };
        self.round_trip_cause = is_network_slow.then(|| self.round_trip_cause.unwrap_or(cause));
        let resources = [
            (self.cpu_detector.is_slow(now), SlowResource::Cpu),
            (is_network_slow, self.round_trip_cause.unwrap_or(cause)),
            (self.disk_detector.is_slow(now), SlowResource::Disk),
        ];
        resources.into_iter().find_map(|(is_slow, resource)| is_slow.then_some(resource))
    }

    /// Excludes the time for which ticks were overdue, since the event loop then handled no result of a commit either.
    pub fn get_commit_delay(&self, now: Duration) -> Duration {
        self.barrier.map_or(Duration::ZERO, |(_, start_time)| now.min(self.tick_time).saturating_sub(start_time))
    }

    /// Returns the previous state if it has changed.
    pub fn update_state(&mut self, store: &Store, now: Duration, is_unreadable: bool) -> Option<DiskState> {
        let state = match store.get_write_error() {
            Some(_) => DiskState::Failed,
            None if self.get_commit_delay(now) >= STALLED_COMMIT_TIMEOUT => DiskState::Stalled,
            None if is_unreadable => DiskState::Unreadable,
            None => DiskState::Writable,
        };
        (state != self.disk_state).then(|| std::mem::replace(&mut self.disk_state, state))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn in_a_congested_fleet_only_a_silence_is_a_stall() {
        for (is_fleet_congested, lateness_ms, expected) in [(false, 800, false), (true, 800, true), (true, 1500, false)]
        {
            let mut monitor = ResourceMonitor { is_fleet_congested, ..ResourceMonitor::default() };
            for now in [10, 20].map(Duration::from_secs) {
                monitor.handle_tick(now, Duration::from_millis(lateness_ms), &Counters::default());
            }
            assert_eq!(monitor.is_steady(Duration::from_secs(21)), expected, "{is_fleet_congested}, {lateness_ms} ms");
        }
    }
}
