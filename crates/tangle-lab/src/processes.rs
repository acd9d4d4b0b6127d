//! Starting and measuring the processes of a benchmark.

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tangle_harness::{Harness, Network, Process};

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
    Ok(format_affinity_prefix(&list_last_cores(core_count)?))
}

fn format_affinity_prefix(cores: &[usize]) -> Vec<String> {
    vec!["taskset".into(), "--cpu-list".into(), Vec::from_iter(cores.iter().map(usize::to_string)).join(",")]
}

/// Divides the last `core_count` cores among the relays of `network`. Returns the cores for the load generator: the
/// others, or all if there are no others.
pub fn assign_cores(network: &mut Network, core_count: usize) -> Result<Vec<usize>> {
    let (cores, relay_count) = (list_last_cores(usize::MAX)?, network.relays.len());
    let (relay_cores, other_cores) = cores.split_at(core_count.min(cores.len()));
    ensure!(relay_cores.len() >= relay_count, "{relay_count} relays cannot share {} cores", relay_cores.len());
    for (relay, cores) in network.relays.iter_mut().zip(relay_cores.chunks(relay_cores.len() / relay_count)) {
        relay.process.invocation.prefix = format_affinity_prefix(cores);
    }
    Ok(if other_cores.is_empty() { relay_cores } else { other_cores }.to_vec())
}

pub fn sum_cpu_time(network: &Network) -> Result<Duration> {
    network.relays.iter().map(|relay| Ok(read_usage(&relay.process)?.cpu_time)).sum()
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
