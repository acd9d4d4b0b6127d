//! Makes the disk of a running process fail or stall.

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tangle_harness::{Harness, Process};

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
