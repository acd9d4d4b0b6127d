//! One child process of the `tangle` binary.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{Seek, Write};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal};
use serde_json::Value;

use crate::error::parse_json;
use crate::{Error, Harness, Result};

/// Long enough for hundreds of processes that start at once on two cores.
const PROCESS_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(3);

/// How to run the binary.
#[derive(Clone, Default)]
pub struct Invocation {
    /// A command that ends by executing its arguments, such as `ip netns exec NAME` or `taskset -c 0`.
    pub prefix: Vec<String>,
    pub arguments: Vec<OsString>,
    pub environment: Vec<(String, String)>,
    pub stdin: Vec<u8>,
}

impl Invocation {
    pub fn new(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Self {
        Self::default().with_arguments(arguments)
    }

    pub fn with_arguments(mut self, arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Self {
        self.arguments.extend(arguments.into_iter().map(|argument| argument.as_ref().to_owned()));
        self
    }

    pub fn with_stdin(mut self, stdin: impl Into<Vec<u8>>) -> Self {
        self.stdin = stdin.into();
        self
    }

    fn format_command(&self) -> String {
        let arguments: Vec<_> = self.arguments.iter().map(|argument| argument.to_string_lossy()).collect();
        format!("tangle {:.300}", arguments.join(" "))
    }
}

#[derive(Debug)]
pub struct CommandOutput {
    pub command: String,
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

impl CommandOutput {
    /// Returns stdout, or an error with stderr if the command failed.
    pub fn into_stdout(self) -> Result<String> {
        if self.status.success() {
            return Ok(self.stdout);
        }
        Err(Error::CommandFailed { command: self.command, status: self.status, stderr: self.stderr })
    }

    pub fn into_json(self) -> Result<Value> {
        parse_json(&self.command.clone(), &self.into_stdout()?)
    }
}

/// A child process that can be killed and started again. Dropping it kills it.
pub struct Process {
    /// Changes apply to the next start.
    pub invocation: Invocation,
    harness: Harness,
    child: Option<Child>,
    stdout_path: PathBuf,
    log_path: PathBuf,
}

impl Process {
    /// Creates a process that is not running yet. `name` is the stem of its log file.
    pub(crate) fn new(harness: &Harness, name: &str, invocation: Invocation) -> Self {
        let stem = harness.allocate_path(name);
        let (stdout_path, log_path) = (stem.with_added_extension("out"), stem.with_added_extension("log"));
        Self { invocation, harness: harness.clone(), child: None, stdout_path, log_path }
    }

    /// Starts the process without waiting for it, after killing a previous one. Its stderr continues the same log.
    pub fn spawn(&mut self) -> Result<()> {
        self.kill();
        self.harness.check_not_cancelled()?;
        let mut command = self.harness.create_command(&self.invocation.prefix);
        command.args(&self.invocation.arguments).envs(self.invocation.environment.iter().cloned());
        self.redirect_streams(&mut command)?;
        self.child = Some(command.spawn()?);
        Ok(())
    }

    fn redirect_streams(&self, command: &mut Command) -> Result<()> {
        command.stdin(Stdio::null());
        if !self.invocation.stdin.is_empty() {
            let mut file = tempfile::tempfile_in(self.harness.get_directory())?;
            file.write_all(&self.invocation.stdin)?;
            file.rewind()?;
            command.stdin(file);
        }
        command.stdout(File::create(&self.stdout_path)?);
        command.stderr(File::options().create(true).append(true).open(&self.log_path)?);
        Ok(())
    }

    /// Waits for the first line of stdout, which a long-running command prints when it is ready, and parses it.
    pub fn wait_until_ready(&mut self) -> Result<Value> {
        let deadline = Instant::now() + PROCESS_TIMEOUT;
        loop {
            let exit_status = self.get_child()?.try_wait()?;
            if let Some((line, _)) = self.read_stdout()?.split_once('\n') {
                return parse_json(&self.invocation.format_command(), line);
            }
            if let Some(status) = exit_status {
                let command = self.invocation.format_command();
                return Err(Error::CommandFailed { command, status, stderr: self.read_log()? });
            }
            self.sleep_before(deadline, "is ready")?;
        }
    }

    pub fn wait_for_exit(&mut self) -> Result<CommandOutput> {
        let deadline = Instant::now() + PROCESS_TIMEOUT;
        loop {
            if let Some(status) = self.get_child()?.try_wait()? {
                let command = self.invocation.format_command();
                return Ok(CommandOutput { command, status, stdout: self.read_stdout()?, stderr: self.read_log()? });
            }
            self.sleep_before(deadline, "exits")?;
        }
    }

    fn sleep_before(&self, deadline: Instant, condition: &str) -> Result<()> {
        if Instant::now() > deadline {
            let description = format!("`{}` {condition}", self.invocation.format_command());
            return Err(Error::Timeout { description, timeout: PROCESS_TIMEOUT, details: self.harness.format_logs() });
        }
        std::thread::sleep(POLL_INTERVAL);
        Ok(())
    }

    /// Sends SIGKILL, and waits until the process is gone.
    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    /// Sends SIGTERM, and fails unless the process then exits with code 0.
    pub fn terminate(&mut self) -> Result<()> {
        self.send_signal(Signal::TERM)?;
        self.wait_for_exit()?.into_stdout().map(drop)
    }

    /// Sends SIGINT.
    pub fn interrupt(&mut self) -> Result<()> {
        self.send_signal(Signal::INT)
    }

    /// Sends SIGHUP.
    pub fn hang_up(&mut self) -> Result<()> {
        self.send_signal(Signal::HUP)
    }

    /// Sends SIGSTOP: the process freezes with its connections open.
    pub fn pause(&mut self) -> Result<()> {
        self.send_signal(Signal::STOP)
    }

    /// Sends SIGCONT.
    pub fn resume(&mut self) -> Result<()> {
        self.send_signal(Signal::CONT)
    }

    fn send_signal(&mut self, signal: Signal) -> Result<()> {
        // The ID of a child that was already reaped may belong to another process.
        if let Some(status) = self.get_child()?.try_wait()? {
            let command = self.invocation.format_command();
            return Err(Error::CommandFailed { command, status, stderr: self.read_log()? });
        }
        Ok(rustix::process::kill_process(Pid::from_child(self.get_child()?), signal).map_err(std::io::Error::from)?)
    }

    pub fn is_running(&mut self) -> bool {
        self.child.as_mut().is_some_and(|child| matches!(child.try_wait(), Ok(None)))
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Returns the stdout of the latest start.
    pub fn read_stdout(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&std::fs::read(&self.stdout_path)?).into_owned())
    }

    /// Returns the stderr of all starts.
    pub fn read_log(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&std::fs::read(&self.log_path)?).into_owned())
    }

    fn get_child(&mut self) -> Result<&mut Child> {
        let invocation = &self.invocation;
        let create_error = || Error::UnexpectedState(format!("`{}` is not running", invocation.format_command()));
        self.child.as_mut().ok_or_else(create_error)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}
