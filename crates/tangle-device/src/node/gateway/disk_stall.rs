//! Measures the time for which the device's own disk hangs. That time does not count against the gateway.

use std::time::Duration;

use tangle_store::Store;
use tangle_sync::Time;

use super::{Session, Wait};

/// A commit or read counts as stalled from this long after its start.
const DISK_STALL_THRESHOLD: Duration = Duration::from_secs(1);
/// The least time that a gateway has to answer after a stall of the device's disk.
const MIN_TIMEOUT_AFTER_DISK_STALL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct DiskStallTimer {
    /// For the oldest pending commit and read: its number, and the time from which its stall is unreported.
    operations: [Option<(u64, Duration)>; 2],
}

impl DiskStallTimer {
    /// Returns for how long the disk has been stalled since the previous call.
    pub fn measure_stall(&mut self, store: &Store, now: Duration) -> Duration {
        let numbers = [store.get_oldest_pending_commit(), store.get_oldest_pending_read()];
        let mut duration = Duration::ZERO;
        for (operation, number) in self.operations.iter_mut().zip(numbers) {
            duration = duration.max(operation.map_or(Duration::ZERO, |(_, time)| now.saturating_sub(time)));
            *operation = number.map(|number| match *operation {
                Some((known, time)) if known == number => (number, time.max(now)),
                _ => (number, now + DISK_STALL_THRESHOLD),
            });
        }
        duration
    }
}

impl Session {
    /// Excludes `disk_stall` from the wait for progress. The wait for `Welcome` does not depend on the disk.
    pub(super) fn extend_wait(&mut self, now: Time, disk_stall: Duration) {
        if let Wait::Until(time) = &mut self.wait
            && !disk_stall.is_zero()
            && self.key_status.is_some()
        {
            *time = (*time + disk_stall).max(now.monotonic + MIN_TIMEOUT_AFTER_DISK_STALL);
        }
    }
}
