//! Makes the disk of a process fail, stall or return damaged data.

use std::io::{BufRead, BufReader};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::{Child, Stdio};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tangle_harness::{Device, Harness, Process};

/// Longer than any scenario.
const FSYNC_DELAY: &str = "600s";

fn get_pid(process: &Process) -> Result<u32> {
    process.get_pid().context("the process is not running")
}

/// Makes every write past `max_file_size` bytes of any file fail, the log's included, as on a full disk. `None` ends
/// the fault. The process must ignore SIGXFSZ, which it inherits from `restart_in_new_namespace`.
pub fn limit_file_size(process: &Process, max_file_size: Option<u64>) -> Result<()> {
    let pid = Pid::from_raw(get_pid(process)?.try_into()?).context("the process ID is 0")?;
    let original = getrlimit(Resource::Fsize);
    prlimit(Some(pid), Resource::Fsize, Rlimit { current: max_file_size.or(original.current), ..original })?;
    Ok(())
}

fn list_store_files(device: &Device) -> Result<Vec<PathBuf>> {
    std::fs::read_dir(device.data_directory.join("store"))?.map(|entry| Ok(entry?.path())).collect()
}

/// Runs a command of the stopped `device`. In each thread, the `reads` of the store's files, counted from 1, fail with
/// `EIO`. The command may fail.
pub fn run_with_failing_reads(
    harness: &Harness,
    device: &Device,
    reads: RangeInclusive<usize>,
    arguments: &[&str],
) -> Result<()> {
    let injection = format!("inject=pread64:error=EIO:when={}..{}", reads.start(), reads.end());
    let mut command = harness.create_program_command("strace");
    command.args(["-f", "-e", "trace=pread64", "-e", &injection]);
    for path in list_store_files(device)? {
        command.arg("-P").arg(path);
    }
    command
        .arg(harness.create_command(&[]).get_program())
        .arg("--data-dir")
        .arg(&device.data_directory)
        .args(arguments);
    let output = command.stderr(Stdio::piped()).output().context("cannot run strace")?;
    let trace = String::from_utf8_lossy(&output.stderr);
    ensure!(*reads.start() > 1 || trace.contains("INJECTED"), "strace injected no read error: {trace}");
    Ok(())
}

/// Flips a bit `distance` bytes before `pattern` in the store of the stopped `device`.
pub fn flip_bit_before(device: &Device, pattern: &[u8], distance: usize) -> Result<()> {
    for path in list_store_files(device)? {
        let mut bytes = std::fs::read(&path)?;
        if let Some(offset) = bytes.windows(pattern.len()).position(|window| window == pattern) {
            bytes[offset.saturating_sub(distance)] ^= 1;
            return Ok(std::fs::write(path, bytes)?);
        }
    }
    bail!("no file in the store of {} contains the pattern", device.name)
}

/// Until this is dropped, `fsync` and `fdatasync` do not return in one process.
pub struct FsyncStall {
    tracer: Child,
}

impl FsyncStall {
    pub fn start(harness: &Harness, process: &Process) -> Result<Self> {
        let injection = format!("inject=fsync,fdatasync:delay_enter={FSYNC_DELAY}");
        let mut command = harness.create_program_command("strace");
        command.args(["-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", &injection, "-p"]);
        command.arg(get_pid(process)?.to_string()).env("LC_ALL", "C").stderr(Stdio::piped());
        let mut stall = Self { tracer: command.spawn().context("cannot run strace")? };
        // The first line follows the attachment to all threads.
        let mut line = String::new();
        BufReader::new(stall.tracer.stderr.as_mut().context("stderr is not piped")?).read_line(&mut line)?;
        ensure!(line.contains("attached"), "strace did not attach: {line}");
        Ok(stall)
    }
}

impl Drop for FsyncStall {
    fn drop(&mut self) {
        let _ = self.tracer.kill();
        let _ = self.tracer.wait();
    }
}
