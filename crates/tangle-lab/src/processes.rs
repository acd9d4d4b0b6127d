//! Starting and measuring the processes of a benchmark.

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tangle_harness::{Harness, Process};

use crate::process_usage::{ProcessUsage, read_process_usage, read_thread_cpu_time};

/// Returns a harness for the `tangle` binary in the directory of this one.
pub fn create_harness() -> Result<Harness> {
    let binary = std::env::current_exe()?.with_file_name("tangle");
    ensure!(binary.exists(), "{} is missing; run `cargo build --release --workspace`", binary.display());
    Ok(Harness::new(binary)?)
}

/// Runs `command` with `stdin` to its end, and fails with its stderr unless it succeeds.
pub fn run_program(command: &mut Command, stdin: &str) -> Result<()> {
    let child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn();
    let mut child = child.with_context(|| format!("cannot run {:?}", command.get_program()))?;
    child.stdin.take().context("stdin is not piped")?.write_all(stdin.as_bytes())?;
    let output = child.wait_with_output()?;
    if !output.status.success() {
        bail!("{:?} failed: {}", command.get_program(), String::from_utf8_lossy(&output.stderr).trim());
    }
    Ok(())
}

pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Returns the last `core_count` of the cores that this process may use.
pub fn list_last_cores(core_count: usize) -> Result<Vec<usize>> {
    let allowed = rustix::thread::sched_getaffinity(None)?;
    Ok((0..rustix::thread::CpuSet::MAX_CPU).rev().filter(|&core| allowed.is_set(core)).take(core_count).collect())
}

/// Confines the calling thread, and the threads that it starts later, to `cores`.
pub fn set_thread_affinity(cores: &[usize]) -> Result<()> {
    let mut set = rustix::thread::CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(rustix::thread::sched_setaffinity(None, &set)?)
}

/// Returns the command prefix that confines a process to the last `core_count` cores of this one.
pub fn create_affinity_prefix(core_count: usize) -> Result<Vec<String>> {
    let cores = list_last_cores(core_count)?.into_iter();
    Ok(vec!["taskset".into(), "--cpu-list".into(), cores.map(|core| core.to_string()).collect::<Vec<_>>().join(",")])
}

pub fn read_usage(process: &Process) -> Result<ProcessUsage> {
    read_process_usage(process.get_pid().context("the process is not running")?)
}

/// Returns the CPU time of the thread that runs the node of `process`.
pub fn read_event_loop_cpu_time(process: &Process) -> Result<Duration> {
    read_thread_cpu_time(process.get_pid().context("the process is not running")?, "tangle-loop")
}

/// Runs `action`, and returns its result with the CPU time that `process` used meanwhile.
pub fn measure_cpu_time<T>(process: &Process, action: impl FnOnce() -> Result<T>) -> Result<(T, Duration)> {
    let start = read_usage(process)?.cpu_time;
    let result = action()?;
    Ok((result, read_usage(process)?.cpu_time - start))
}
