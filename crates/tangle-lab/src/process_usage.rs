//! CPU time and memory of this process and of others. Other processes are read from Linux's `/proc`.

use std::time::Duration;

use anyhow::Context;
use rustix::time::{ClockId, clock_gettime};

/// Resource use of one process, over all of its threads.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessUsage {
    /// User plus system time, in steps of one clock tick (10 ms).
    pub cpu_time: Duration,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
}

/// Returns the user plus system time of this process, with nanosecond resolution.
pub fn get_own_cpu_time() -> Duration {
    read_clock(ClockId::ProcessCPUTime)
}

/// Returns the user plus system time of the calling thread, with nanosecond resolution.
pub fn get_thread_cpu_time() -> Duration {
    read_clock(ClockId::ThreadCPUTime)
}

/// Calls `function`, and returns the calling thread's CPU time in it and its result.
pub fn measure_thread_cpu<T>(function: impl FnOnce() -> T) -> (Duration, T) {
    let start = get_thread_cpu_time();
    let result = function();
    (get_thread_cpu_time() - start, result)
}

fn read_clock(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Reads the usage of the running process `process_id`; `std::process::id()` names this one.
pub fn read_process_usage(process_id: u32) -> anyhow::Result<ProcessUsage> {
    let read_file = |name: &str| {
        let path = format!("/proc/{process_id}/{name}");
        std::fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))
    };
    // The command name may contain spaces; utime and stime are the 12th and 13th fields after it.
    let stat = read_file("stat")?;
    let fields = stat.rsplit_once(')').context("stat has no command name")?.1.split_whitespace();
    let tick_count = fields.skip(11).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>()?;
    let status = read_file("status")?;
    let parse_bytes = |name: &str| -> anyhow::Result<u64> {
        let value = status.lines().find_map(|line| line.strip_prefix(name));
        let value = value.with_context(|| format!("process {process_id} has exited: its status has no {name}"))?;
        Ok(value.trim_end_matches("kB").trim().parse::<u64>()? * 1024)
    };
    Ok(ProcessUsage {
        cpu_time: Duration::from_secs_f64(tick_count as f64 / rustix::param::clock_ticks_per_second() as f64),
        rss_bytes: parse_bytes("VmRSS:")?,
        peak_rss_bytes: parse_bytes("VmHWM:")?,
    })
}

/// Reads the bytes that the running process `process_id` has caused to be written to a disk.
pub fn read_written_bytes(process_id: u32) -> anyhow::Result<u64> {
    let path = format!("/proc/{process_id}/io");
    let counters = std::fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))?;
    let value = counters.lines().find_map(|line| line.strip_prefix("write_bytes: "));
    Ok(value.with_context(|| format!("{path} has no write_bytes"))?.parse()?)
}

/// Reads the CPU time of the first thread named `thread_name` in the running process `process_id`, or else of its
/// main thread.
pub fn read_thread_cpu_time(process_id: u32, thread_name: &str) -> anyhow::Result<Duration> {
    let root = std::path::PathBuf::from(format!("/proc/{process_id}/task"));
    let mut directories = std::fs::read_dir(&root)?.flatten().map(|entry| entry.path());
    let directory = directories
        .find(|path| std::fs::read_to_string(path.join("comm")).is_ok_and(|name| name.trim_end() == thread_name))
        .unwrap_or_else(|| root.join(process_id.to_string()));
    let statistics = std::fs::read_to_string(directory.join("schedstat"))?;
    Ok(Duration::from_nanos(statistics.split(' ').next().unwrap_or_default().parse()?))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn proc_usage_agrees_with_the_cpu_clock() {
        while get_own_cpu_time() < Duration::from_millis(100) {}
        let usage = read_process_usage(std::process::id()).unwrap();
        assert!(usage.cpu_time >= Duration::from_millis(50), "{usage:?}");
        assert!(usage.cpu_time <= get_own_cpu_time() + Duration::from_millis(50), "{usage:?}");
        assert!(usage.rss_bytes > 100_000 && usage.peak_rss_bytes > 100_000, "{usage:?}");
    }
}
