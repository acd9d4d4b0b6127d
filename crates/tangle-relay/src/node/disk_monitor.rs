//! Times the store's commits, since a disk that hangs reports no error.

use std::time::Duration;

use tangle_store::{BarrierId, Store, StoreEvent};

use crate::limits::STALLED_COMMIT_TIMEOUT;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum DiskState {
    #[default]
    Writable,
    Stalled,
    Failed,
}

#[derive(Default)]
pub(super) struct DiskMonitor {
    pub state: DiskState,
    /// The barrier behind the oldest uncommitted write, and the time of its request.
    barrier: Option<(BarrierId, Duration)>,
}

impl DiskMonitor {
    /// Starts to time the present writes, unless earlier ones are being timed.
    pub fn watch_writes(&mut self, store: &mut Store, now: Duration) {
        if self.barrier.is_none() && store.has_uncommitted_writes() {
            self.barrier = Some((store.request_barrier(), now));
        }
    }

    /// Discards the running measurement, as after a pause of the process.
    pub fn restart(&mut self) {
        self.barrier = None;
    }

    pub fn handle_store_event(&mut self, event: &StoreEvent) {
        match event {
            StoreEvent::BarrierReached { barrier } => _ = self.barrier.take_if(|(awaited, _)| awaited == barrier),
            StoreEvent::WriteRecovered => self.restart(),
            _ => {}
        }
    }

    pub fn get_commit_delay(&self, now: Duration) -> Duration {
        self.barrier.map_or(Duration::ZERO, |(_, start_time)| now.saturating_sub(start_time))
    }

    /// Returns the previous state if it has changed.
    pub fn update_state(&mut self, store: &Store, now: Duration) -> Option<DiskState> {
        let state = match store.get_write_error() {
            Some(_) => DiskState::Failed,
            None if self.get_commit_delay(now) >= STALLED_COMMIT_TIMEOUT => DiskState::Stalled,
            None => DiskState::Writable,
        };
        (state != self.state).then(|| std::mem::replace(&mut self.state, state))
    }
}
