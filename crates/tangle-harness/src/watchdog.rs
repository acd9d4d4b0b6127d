//! Ends all children when this process ends, even by SIGKILL.
//!
//! The children join the process group of a shell that blocks on a pipe from this process. The kernel closes the pipe
//! when this process dies, and the shell then kills the group. Unlike `PR_SET_PDEATHSIG`, this needs no `unsafe`,
//! covers grandchildren, and does not fire when the spawning thread exits.

use std::io::Read;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

/// The kernel sends SIGHUP to an orphaned group that has a stopped member, so the shell must ignore it.
const SCRIPT: &str = "trap '' HUP INT TERM; echo; read -r _; kill -s KILL 0";

pub(crate) struct Watchdog {
    shell: Child,
}

impl Watchdog {
    pub fn start() -> std::io::Result<Self> {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", SCRIPT]).process_group(0);
        let mut shell = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        // The line says that the traps are set.
        shell.stdout.take().expect("stdout is piped").read_exact(&mut [0])?;
        Ok(Self { shell })
    }

    pub fn adopt_command(&self, command: &mut Command) {
        command.process_group(self.shell.id().cast_signed());
    }

    pub fn kill_group(&self) {
        let _ = rustix::process::kill_process_group(
            rustix::process::Pid::from_child(&self.shell),
            rustix::process::Signal::KILL,
        );
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        // `wait` closes the pipe first.
        let _ = self.shell.wait();
    }
}
