//! Takes one device offline and online in the scheduled order, and waits for its reconnects with one thread.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::ensure;
use tangle_harness::{ApiClient, Status};

use super::clock::LoadClock;

/// The wait for `is_current` returns at once while the device is offline.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
struct State {
    /// The scheduled time of the latest request that was sent, and the `is_online` that it set.
    latest_request: Option<(f64, bool)>,
    /// The scheduled times of the reconnects after which the device has not been current yet.
    pending_times_s: Vec<f64>,
}

#[derive(Default)]
pub struct NetworkSwitch(Mutex<State>);

impl NetworkSwitch {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }

    /// Calls `send_request`, unless this thread started so late that a request scheduled after `time_s` preceded it.
    pub fn set_online(
        &self,
        time_s: f64,
        is_online: bool,
        send_request: impl FnOnce() -> tangle_harness::Result<()>,
    ) -> tangle_harness::Result<()> {
        let mut state = self.lock_state();
        state.pending_times_s.extend(is_online.then_some(time_s));
        if state.latest_request.is_some_and(|(latest_s, _)| latest_s > time_s) {
            return Ok(());
        }
        state.latest_request = Some((time_s, is_online));
        send_request()
    }

    /// Returns whether a reconnect after the one at `time_s` waits, or will wait, for the device to be current.
    fn is_superseded(&self, time_s: f64) -> bool {
        let state = self.lock_state();
        state.latest_request.is_some_and(|(latest_s, is_online)| {
            latest_s > time_s && (!is_online || state.pending_times_s.contains(&latest_s))
        })
    }

    /// Removes and returns the pending reconnects that were scheduled until `time_s`.
    pub fn take_pending_times(&self, time_s: f64) -> Vec<f64> {
        self.lock_state().pending_times_s.extract_if(.., |pending_s| *pending_s <= time_s).collect()
    }

    /// Returns true once the device is current, or false if a later reconnect takes over the wait.
    pub fn wait_until_current(
        &self,
        api: &ApiClient,
        time_s: f64,
        clock: LoadClock,
        deadline_s: f64,
    ) -> anyhow::Result<bool> {
        while !api.get::<Status>("/v1/status?wait=current&timeout_s=2")?.is_current {
            if self.is_superseded(time_s) {
                return Ok(false);
            }
            ensure!(clock.get_time_s() < deadline_s, "the device never became current");
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_requests_are_dropped_and_the_last_reconnect_waits_for_all() {
        let (switch, mut sent_times_s) = (NetworkSwitch::default(), Vec::new());
        let mut set_online = |time_s, is_online| {
            let send_request = || {
                sent_times_s.push(time_s);
                Ok(())
            };
            switch.set_online(time_s, is_online, send_request).unwrap();
        };
        set_online(2.0, true);
        set_online(1.0, false);
        assert!(!switch.is_superseded(2.0));
        set_online(5.0, false);
        assert!(switch.is_superseded(2.0));
        set_online(6.0, true);
        assert!(switch.is_superseded(2.0) && !switch.is_superseded(6.0));
        assert_eq!(switch.take_pending_times(6.0), [2.0, 6.0]);
        // No later reconnect remains to complete this one.
        set_online(4.0, true);
        assert!(!switch.is_superseded(4.0));
        assert_eq!(sent_times_s, [2.0, 5.0, 6.0]);
    }
}
