//! Measures how much of a core the event loop gets, so that the wait for a core does not count as idle time.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use crate::limits::{LOAD_WINDOW, MIN_CPU_SHARE};

/// The totals of one thread at `time`.
#[derive(Clone, Copy, Default)]
struct Sample {
    time: Duration,
    /// In `poll`, which includes the wait for a core after it.
    wait_time: Duration,
    cpu_time: Duration,
    run_queue_time: Duration,
}

pub(crate) struct CpuShareMeter {
    /// The thread's `schedstat`, which is opened at the first sample. `Some(None)` if the kernel has none.
    file: Option<Option<File>>,
    last_sample: Sample,
    wait_time: Duration,
    /// In the last window, the share of the thread's runnable time in which it ran.
    pub cpu_share: f64,
    /// In the last window, the share of its waits in which it slept.
    sleep_share: f64,
}

impl Default for CpuShareMeter {
    fn default() -> Self {
        Self { file: None, last_sample: Sample::default(), wait_time: Duration::ZERO, cpu_share: 1.0, sleep_share: 1.0 }
    }
}

impl CpuShareMeter {
    /// Records a wait that ends at `now`, on the loop's thread. Returns the CPU time that the thread could have had in it.
    pub fn record_wait(&mut self, now: Duration, wait_time: Duration) -> Duration {
        self.wait_time += wait_time;
        if now >= self.last_sample.time + LOAD_WINDOW {
            let (cpu_time, run_queue_time) = self.read_thread_times().unwrap_or_default();
            self.add_sample(Sample { time: now, wait_time: self.wait_time, cpu_time, run_queue_time });
        }
        wait_time.mul_f64(self.sleep_share * self.cpu_share)
    }

    /// Returns the length of one read from a relay link, which is `length` with a whole core.
    ///
    /// On a shared core, one full read outlasts the budget of all links. Each would then wait for several iterations, and
    /// the fleet log's messages with it. So the reads shrink with the share, and their budget grows.
    pub fn scale_link_read(&self, length: usize) -> usize {
        (length as f64 * self.cpu_share.max(MIN_CPU_SHARE)) as usize
    }

    /// Returns how many such reads move as many bytes as `read_count` full ones.
    pub fn scale_link_read_count(&self, read_count: usize) -> usize {
        (read_count as f64 / self.cpu_share.max(MIN_CPU_SHARE)) as usize
    }

    pub fn scale_link_budget(&self, budget: Duration) -> Duration {
        budget.div_f64(self.cpu_share.max(MIN_CPU_SHARE).sqrt())
    }

    fn read_thread_times(&mut self) -> Option<(Duration, Duration)> {
        let file = self.file.get_or_insert_with(|| File::open("/proc/thread-self/schedstat").ok()).as_ref()?;
        let mut buffer = [0; 64];
        let length = file.read_at(&mut buffer, 0).ok()?;
        let mut fields = str::from_utf8(&buffer[..length]).ok()?.split(' ');
        let mut parse_field = || fields.next()?.parse().ok().map(Duration::from_nanos);
        parse_field().zip(parse_field())
    }

    fn add_sample(&mut self, sample: Sample) {
        let previous = std::mem::replace(&mut self.last_sample, sample);
        let cpu_time = sample.cpu_time.saturating_sub(previous.cpu_time);
        let runnable_time = cpu_time + sample.run_queue_time.saturating_sub(previous.run_queue_time);
        let sleep_time = (sample.time - previous.time).saturating_sub(runnable_time);
        let get_share = |part: Duration, total: Duration| if part < total { part.div_duration_f64(total) } else { 1.0 };
        self.cpu_share = get_share(cpu_time, runnable_time);
        self.sleep_share = get_share(sleep_time, sample.wait_time - previous.wait_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_idle_share(wait_ms: u64, cpu_ms: u64, run_queue_ms: u64) -> f64 {
        let mut meter = CpuShareMeter::default();
        let [time, wait_time, cpu_time, run_queue_time] =
            [1000, wait_ms, cpu_ms, run_queue_ms].map(Duration::from_millis);
        meter.add_sample(Sample { time, wait_time, cpu_time, run_queue_time });
        wait_time.as_secs_f64() * meter.sleep_share * meter.cpu_share
    }

    #[test]
    fn the_wait_for_a_core_is_not_idle_time() {
        assert_eq!(compute_idle_share(750, 250, 0), 0.75);
        // The kernel has no statistics.
        assert_eq!(compute_idle_share(750, 0, 0), 0.75);
        // Twenty threads share a core, and each spends a quarter of its time in `poll`.
        assert!(compute_idle_share(260, 50, 870) < 0.005);
        assert_eq!(compute_idle_share(750, 250, 750), 0.0);
    }
}
