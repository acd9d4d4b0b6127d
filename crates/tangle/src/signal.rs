//! SIGINT, SIGTERM and SIGHUP.

use nix::sys::signal::{SIGHUP, SigSet};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Keeps SIGHUP pending until [`unblock_hangup`], so that a reload cannot kill a relay that is starting.
pub fn block_hangup() {
    SigSet::from(SIGHUP).thread_block().expect("the mask is valid");
}

pub fn unblock_hangup() {
    SigSet::from(SIGHUP).thread_unblock().expect("the mask is valid");
}

/// Catches SIGINT and SIGTERM from its creation on. Create it before printing the ready line.
pub struct ShutdownSignal {
    interrupt: Signal,
    terminate: Signal,
}

impl ShutdownSignal {
    pub fn install() -> std::io::Result<Self> {
        Ok(Self { interrupt: signal(SignalKind::interrupt())?, terminate: signal(SignalKind::terminate())? })
    }

    /// Completes at the next signal. Cancel safe.
    pub async fn wait(&mut self) {
        tokio::select! {
            _ = self.interrupt.recv() => {}
            _ = self.terminate.recv() => {}
        }
    }
}
