//! Starves a running process of CPU time.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tangle_harness::Process;

const RUN_TIME: Duration = Duration::from_millis(50);
const STOP_TIME: Duration = Duration::from_millis(750);

/// Until this is dropped, one process alternates between `RUN_TIME` of running and `STOP_TIME` of `SIGSTOP`.
pub struct Starvation {
    stop_sender: Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Starvation {
    pub fn start(process: &Process) -> Result<Self> {
        let pid = process.get_pid().and_then(|pid| Pid::from_raw(pid.try_into().ok()?));
        // Unlike its ID, the descriptor cannot come to name another process.
        let descriptor = pidfd_open(pid.context("the process is not running")?, PidfdFlags::empty())?;
        let (stop_sender, stop_receiver) = channel();
        let thread = std::thread::spawn(move || {
            while pidfd_send_signal(&descriptor, Signal::STOP).is_ok() {
                let is_stopped = stop_receiver.recv_timeout(STOP_TIME) != Err(RecvTimeoutError::Timeout);
                if pidfd_send_signal(&descriptor, Signal::CONT).is_err() || is_stopped {
                    return;
                }
                std::thread::sleep(RUN_TIME);
            }
        });
        Ok(Self { stop_sender, thread: Some(thread) })
    }
}

impl Drop for Starvation {
    fn drop(&mut self) {
        let _ = self.stop_sender.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
