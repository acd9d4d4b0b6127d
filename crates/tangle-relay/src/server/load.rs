//! Decides whether the shards pay for their wake-ups. It goes by CPU time, since further threads would not help a
//! process that waits for a core.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::limits::{SHARDING_CPU_SHARE, SHARDING_WINDOW, UNSHARDING_CPU_SHARE, UNSHARDING_WINDOW};

#[derive(Default)]
pub(super) struct LoadDetector {
    is_busy: bool,
    /// The monotonic time and the CPU time at the start of the present window.
    window_start: Option<(Duration, Duration)>,
}

impl LoadDetector {
    /// Returns whether the relay is busy. It must be called on the relay's thread.
    pub fn update(&mut self, now: Duration) -> bool {
        self.update_with_clock(now, |clock| clock_gettime(clock).try_into().unwrap_or_default())
    }

    fn update_with_clock(&mut self, now: Duration, read_clock: impl Fn(ClockId) -> Duration) -> bool {
        let (clock, window, min_share) = match self.is_busy {
            false => (ClockId::ThreadCPUTime, SHARDING_WINDOW, SHARDING_CPU_SHARE),
            true => (ClockId::ProcessCPUTime, UNSHARDING_WINDOW, UNSHARDING_CPU_SHARE),
        };
        let (start_time, start_cpu_time) = *self.window_start.get_or_insert_with(|| (now, read_clock(clock)));
        if now >= start_time + window {
            self.is_busy =
                read_clock(clock).saturating_sub(start_cpu_time).div_duration_f64(now - start_time) >= min_share;
            self.window_start = None;
        }
        self.is_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_stays_busy_until_all_of_its_threads_are_nearly_idle() {
        let (mut detector, mut now) = (LoadDetector::default(), Duration::ZERO);
        for (thread_share, process_share, expected) in
            [(0.5, 4.0, false), (0.7, 0.7, true), (0.1, 0.5, true), (0.1, 0.3, false)]
        {
            let mut update = |now: Duration| {
                let get_share = |clock| if clock == ClockId::ThreadCPUTime { thread_share } else { process_share };
                detector.update_with_clock(now, |clock| now.mul_f64(get_share(clock)))
            };
            update(now);
            now += UNSHARDING_WINDOW;
            assert_eq!(update(now), expected, "{thread_share} of {process_share}");
        }
    }
}
