//! Decides whether the shards pay for their wake-ups. It goes by CPU time, since further threads would not help a
//! process that waits for a core, and by the time of the writes to devices, since shards take over little else.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tangle_net::{LoopCounter, TrafficCounters};

use crate::limits::{
    SHARDING_CPU_SHARE, SHARDING_WINDOW, SHARDING_WRITE_SHARE, UNSHARDING_CPU_SHARE, UNSHARDING_SHARD_SHARE,
    UNSHARDING_WINDOW,
};

/// The counters at the start or the end of a window.
struct Sample {
    time: Duration,
    cpu_time: Duration,
    /// The wall-clock time of the main loop outside `poll`, and the part of it that writes took.
    work_ns: u64,
    write_ns: u64,
    /// The same time of all shards.
    shard_ns: u64,
    device_write_count: u64,
    link_write_count: u64,
}

impl Sample {
    fn new(time: Duration, cpu_time: Duration, get_value: impl Fn(LoopCounter) -> u64) -> Self {
        let phases = [LoopCounter::InputTime, LoopCounter::ResultTime, LoopCounter::FlushTime, LoopCounter::WriteTime];
        Self {
            time,
            cpu_time,
            work_ns: phases.into_iter().map(&get_value).sum(),
            write_ns: get_value(LoopCounter::WriteTime),
            shard_ns: get_value(LoopCounter::ShardTime),
            device_write_count: get_value(LoopCounter::DeviceWrites),
            link_write_count: get_value(LoopCounter::LinkWrites),
        }
    }

    /// Estimates the share of the loop's work since `start` that was writing to devices.
    fn estimate_device_write_share(&self, start: &Self) -> f64 {
        let divide = |part: u64, total: u64| part as f64 / total.max(1) as f64;
        let device_count = self.device_write_count - start.device_write_count;
        divide(self.write_ns - start.write_ns, self.work_ns - start.work_ns)
            * divide(device_count, device_count + self.link_write_count - start.link_write_count)
    }
}

#[derive(Default)]
pub(super) struct LoadDetector {
    is_busy: bool,
    window_start: Option<Sample>,
}

impl LoadDetector {
    /// Returns whether the relay needs its shards. It must be called on the relay's thread.
    pub fn update(&mut self, now: Duration, counters: &TrafficCounters) -> bool {
        let read_clock = |clock| clock_gettime(clock).try_into().unwrap_or_default();
        self.update_with_sample(now, |clock| {
            Sample::new(now, read_clock(clock), |name| counters.get_loop_counter(name))
        })
    }

    fn update_with_sample(&mut self, now: Duration, take_sample: impl Fn(ClockId) -> Sample) -> bool {
        let (clock, window, min_share) = match self.is_busy {
            false => (ClockId::ThreadCPUTime, SHARDING_WINDOW, SHARDING_CPU_SHARE),
            true => (ClockId::ProcessCPUTime, UNSHARDING_WINDOW, UNSHARDING_CPU_SHARE),
        };
        let start = self.window_start.get_or_insert_with(|| take_sample(clock));
        if now >= start.time + window {
            let end = take_sample(clock);
            let get_share = |time: Duration| time.div_duration_f64(now - start.time);
            let has_many_writes = match self.is_busy {
                false => end.estimate_device_write_share(start) >= SHARDING_WRITE_SHARE,
                true => get_share(Duration::from_nanos(end.shard_ns - start.shard_ns)) >= UNSHARDING_SHARD_SHARE,
            };
            self.is_busy = get_share(end.cpu_time.saturating_sub(start.cpu_time)) >= min_share && has_many_writes;
            self.window_start = None;
        }
        self.is_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step has the CPU shares of the thread and the process, the percentage of the loop's work that is writing, the
    /// writes to links for each to a device, and the expected result.
    fn check_steps(steps: &[(f64, f64, u64, u64, bool)]) {
        let (mut detector, mut now) = (LoadDetector::default(), Duration::ZERO);
        for &step @ (thread_share, process_share, write_percent, link_ratio, expected) in steps {
            let mut update = |now: Duration| {
                let get_share = |clock| if clock == ClockId::ThreadCPUTime { thread_share } else { process_share };
                let get_rate = |counter| match counter {
                    LoopCounter::WriteTime => write_percent,
                    LoopCounter::InputTime => 100 - write_percent,
                    // The shards have all of the process's other time.
                    LoopCounter::ShardTime => ((process_share - thread_share) * 1e9) as u64,
                    LoopCounter::DeviceWrites => 1,
                    LoopCounter::LinkWrites => link_ratio,
                    _ => 0,
                };
                let get_value = |counter| get_rate(counter) * now.as_secs();
                detector.update_with_sample(now, |clock| Sample::new(now, now.mul_f64(get_share(clock)), get_value))
            };
            update(now);
            now += UNSHARDING_WINDOW;
            assert_eq!(update(now), expected, "{step:?}");
        }
    }

    #[test]
    fn a_relay_stays_busy_until_all_of_its_threads_are_nearly_idle() {
        check_steps(&[
            (0.5, 4.0, 70, 0, false),
            (0.7, 0.7, 70, 0, true),
            (0.1, 0.5, 0, 0, true),
            (0.1, 0.3, 0, 0, false),
        ]);
    }

    #[test]
    fn connections_return_from_shards_that_have_little_work() {
        check_steps(&[(0.7, 0.7, 70, 0, true), (0.5, 0.7, 0, 0, true), (0.5, 0.6, 0, 0, false)]);
    }

    #[test]
    fn a_relay_that_is_busy_with_other_work_than_writing_to_devices_uses_no_shards() {
        check_steps(&[(1.0, 1.0, 15, 0, false), (1.0, 1.0, 40, 1, false), (1.0, 1.0, 40, 0, true)]);
    }
}
