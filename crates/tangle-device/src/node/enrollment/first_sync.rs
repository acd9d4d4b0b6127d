//! The last step of an enrollment: what a new device waits for before it reports success.

use std::time::Duration;

use tangle_sync::Time;

use crate::limits::CATCH_UP_TIMEOUT;
use crate::node::{DeviceNode, SyncId};

/// How long a newly paired device waits for its history. The transfer continues afterwards.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(5);
/// The rate of the transfer counts as known after this long.
const MIN_RATE_SAMPLE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub(super) enum Goal {
    /// The sync with the inviting device has ended.
    DirectSync(SyncId),
    Current,
    /// The device is current, and the homes have its revocations, key notices and other posts.
    RecoveryDelivered,
}

#[derive(Clone, Copy)]
pub(in crate::node) struct FirstSync {
    goal: Goal,
    pub deadline: Duration,
    stays_online: bool,
}

impl FirstSync {
    pub(super) fn new(now: Time, goal: Goal, stays_online: bool) -> Self {
        let timeout = match goal {
            Goal::DirectSync(_) | Goal::Current => HISTORY_TIMEOUT,
            Goal::RecoveryDelivered => CATCH_UP_TIMEOUT,
        };
        Self { goal, deadline: now.monotonic + timeout, stays_online }
    }
}

impl DeviceNode {
    /// Tells whether a new device has stopped waiting for its history, and after a recovery for the homes' receipts.
    pub fn is_first_sync_complete(&self) -> bool {
        self.first_sync.is_none()
    }

    /// Returns whether the first sync has just ended.
    pub(in crate::node) fn advance_first_sync(&mut self, now: Time) -> bool {
        let Some(FirstSync { goal, deadline, stays_online }) = self.first_sync else { return false };
        if now.monotonic < deadline && self.awaits_goal(goal, deadline - now.monotonic) {
            return false;
        }
        self.first_sync = None;
        self.context.record_change();
        if !stays_online {
            self.set_online(now, false);
        }
        true
    }

    /// Tells whether another feed may become current in `remaining_time`, at the rate so far.
    fn may_complete_feed_within(&self, remaining_time: Duration) -> bool {
        let elapsed = HISTORY_TIMEOUT.saturating_sub(remaining_time);
        let possible_count = self.commits.received_post_count as f64 * remaining_time.div_duration_f64(elapsed);
        self.find_smallest_backlog_count()
            .is_some_and(|count| elapsed < MIN_RATE_SAMPLE || count as f64 <= possible_count)
    }

    fn awaits_goal(&self, goal: Goal, remaining_time: Duration) -> bool {
        match goal {
            Goal::DirectSync(sync) => !self.peers.has_sync_ended(sync),
            Goal::Current => self.uses_relays() && self.may_complete_feed_within(remaining_time),
            Goal::RecoveryDelivered => {
                let is_uploading =
                    self.has_pending_notices() || self.is_delivering_revocations() || self.get_unsaved_count() > 0;
                self.is_relay_expected() && (is_uploading || !self.is_current())
            }
        }
    }
}
