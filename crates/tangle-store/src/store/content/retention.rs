//! The store's timer for retention. `periods` times the periods, and `expiry` erases the bytes afterwards.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::TangleId;

use super::Content;
use super::periods::{ClockReading, Periods};
use crate::Store;
use crate::store::values::Values;

const READ_RETRY_DELAY: Duration = Duration::from_secs(2);

impl Store {
    /// Changes [`StoreOptions::retention`](crate::StoreOptions::retention), also for the running periods.
    pub fn set_retention(&mut self, retention: Duration) {
        if std::mem::replace(&mut self.options.retention, retention) != retention {
            self.content.retention_clock.expedite_check();
        }
    }

    /// Gives the readings of two clocks that cannot be wrong for one cause, or `None` if there are no such two.
    pub fn set_clocks(&mut self, clocks: Option<[ClockReading; 2]>) {
        self.content.retention_clock.set_clocks(clocks);
    }

    /// Returns the monotonic time at which [`advance_retention`](Self::advance_retention) has work.
    pub fn get_retention_timeout(&self) -> Option<Duration> {
        let Content { retention_clock, retry_time, retained_requests, .. } = &self.content;
        let check_time = retention_clock.get_next_timeout(self.needs_retry() && retry_time.is_none());
        [check_time, *retry_time, retained_requests.get_next_timeout()].into_iter().flatten().min()
    }

    /// Starts new retention periods and ends those that are over. `now` is a monotonic time.
    pub fn advance_retention(&mut self, now: Duration) {
        self.periods().advance_clock(now);
        self.content.bans.due_tangles.extend(self.content.retained_requests.expire_requests(now));
        if self.content.retry_time.take_if(|time| *time <= now).is_some() {
            self.content.bans.due_tangles.extend(std::mem::take(&mut self.content.bans.failed_tangles));
            // An idle store has no commits that would end the pause after a failed maintenance task.
            (self.maintenance.backoff_commit_count, self.maintenance.reclamation.is_selection_due) = (0, true);
        } else if self.needs_retry() {
            self.content.retry_time.get_or_insert(now + READ_RETRY_DELAY);
        }
        for number in self.periods().take_due_tangles(now) {
            let Some(tangle) = self.find_tangle_id(number) else {
                self.periods().forget_periods(number);
                continue;
            };
            if self.periods().update_periods(number) {
                self.content.bans.due_tangles.push_back(tangle);
            }
        }
    }

    pub(super) fn periods(&mut self) -> Periods<'_> {
        Periods {
            values: Values { index: &self.index, commits: &mut self.commits },
            clock: &mut self.content.retention_clock,
            retention: self.options.retention,
            is_relay: self.own_identity.is_none(),
        }
    }

    /// Makes each of the changes at `indexes` part of a period.
    pub(super) fn start_retention(&mut self, tangle: &TangleId, indexes: &BTreeSet<u32>) {
        if let Some(number) = self.tangles[tangle].number {
            self.periods().start_retention(number, indexes);
        }
    }

    fn needs_retry(&self) -> bool {
        let may_have_erased_bytes = || self.is_erasing() || self.index.iterate_stale_files().next().is_some();
        !self.content.bans.failed_tangles.is_empty()
            || (self.maintenance.backoff_commit_count > 0 && may_have_erased_bytes())
    }
}
