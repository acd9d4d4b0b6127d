//! Times the relay's commits and ticks, since a slow disk or a starved process reports no error.

use std::time::Duration;

use tangle_store::{BarrierId, Store, StoreEvent};

use crate::limits::{LATE_COMMIT_TIME, LATE_TICK_TIME, PROBE_IDLE_TIMEOUT, STALLED_COMMIT_TIMEOUT};
use crate::slowness::{SlowResource, SlownessDetector};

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
    /// The barrier behind the oldest uncommitted write, and the time of its request.
    barrier: Option<(BarrierId, Duration)>,
    disk_detector: SlownessDetector,
    cpu_detector: SlownessDetector,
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
        if self.get_commit_delay(now) >= LATE_COMMIT_TIME && self.disk_state != DiskState::Failed {
            self.disk_detector.record_delay(now);
        }
    }

    /// Handles a tick that runs `lateness` after its time. `request_count` grows with all device traffic.
    pub fn handle_tick(&mut self, now: Duration, lateness: Duration, request_count: u64) {
        self.check_commit_delay(now);
        if lateness >= LATE_TICK_TIME {
            self.cpu_detector.record_delay(now);
        }
        if std::mem::replace(&mut self.request_count, request_count) != request_count {
            self.idle_time = now + PROBE_IDLE_TIMEOUT;
        }
    }

    pub fn shorten_hold_times(&mut self, now: Duration) {
        self.cpu_detector.shorten_hold_time(now);
        self.disk_detector.shorten_hold_time(now);
    }

    pub fn has_traffic(&self, now: Duration) -> bool {
        now < self.idle_time
    }

    pub fn find_slow_resource(&self, now: Duration, is_network_slow: bool) -> Option<SlowResource> {
        // A starved process also sees slow round trips and commits.
        let resources = [
            (self.cpu_detector.is_slow(now), SlowResource::Cpu),
            (is_network_slow, SlowResource::Network),
            (self.disk_detector.is_slow(now), SlowResource::Disk),
        ];
        resources.into_iter().find_map(|(is_slow, resource)| is_slow.then_some(resource))
    }

    pub fn get_commit_delay(&self, now: Duration) -> Duration {
        self.barrier.map_or(Duration::ZERO, |(_, start_time)| now.saturating_sub(start_time))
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
