//! The virtual clock and the actions that are due on it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use tangle_sync::ConnectionId;

use crate::HostId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Action {
    Flush,
    Announce,
    FinishJob(u64),
    Connection(ConnectionId, ConnectionAction),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ConnectionAction {
    TryHandshake,
    Receive,
    /// Retransmission ends a stall after the link has healed.
    Retransmit,
    CheckTimeout,
    CheckSilence,
    ReportDrained,
    SendDeferred,
}

/// Actions of equal time run in the order in which they were pushed.
#[derive(Default)]
pub(crate) struct Schedule {
    now: Duration,
    actions: BinaryHeap<Reverse<(Duration, u64, HostId, Action)>>,
    action_count: u64,
}

impl Schedule {
    pub fn get_now(&self) -> Duration {
        self.now
    }

    pub fn skip_time(&mut self, duration: Duration) {
        self.now += duration;
    }

    pub fn push_action(&mut self, time: Duration, host: HostId, action: Action) {
        self.action_count += 1;
        self.actions.push(Reverse((time, self.action_count, host, action)));
    }

    /// Advances the clock to the next action and returns it with its scheduled time, or advances it to `deadline`.
    pub fn pop_due(&mut self, deadline: Duration) -> Option<(HostId, Duration, Action)> {
        if self.actions.peek().is_none_or(|Reverse((time, ..))| *time > deadline) {
            self.now = self.now.max(deadline);
            return None;
        }
        let Reverse((time, _, host, action)) = self.actions.pop()?;
        self.now = self.now.max(time);
        Some((host, time, action))
    }
}
