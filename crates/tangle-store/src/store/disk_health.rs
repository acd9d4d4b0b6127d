//! Lets the owner, which has a clock, detect a disk whose reads fail or whose operations hang.

use super::Store;
use crate::job::Task;

impl Store {
    /// Returns the error of a read that still fails after [`retry_failed_read`](Self::retry_failed_read).
    pub fn get_read_error(&self) -> Option<String> {
        self.monitored_disk.get_persistent_error()
    }

    /// Tells whether a repair waits for calls of [`retry_failed_read`](Self::retry_failed_read).
    pub fn is_repair_delayed(&self) -> bool {
        self.maintenance.repair.backoff_retry_count > 0
    }

    /// Has a job repeat the read that failed, if any. The owner calls it on a timer.
    pub fn retry_failed_read(&mut self) {
        let repair = &mut self.maintenance.repair;
        repair.backoff_retry_count = repair.backoff_retry_count.saturating_sub(1);
        if self.monitored_disk.start_retry() {
            self.ready_tasks.push_back(Task::RetryRead(self.monitored_disk.clone()));
        }
    }

    /// Returns a number that identifies the oldest read that the disk has not answered.
    pub fn get_oldest_pending_read(&self) -> Option<u64> {
        self.monitored_disk.get_oldest_pending_read()
    }

    /// Returns a number that identifies the oldest commit that is not durable.
    pub fn get_oldest_pending_commit(&self) -> Option<u64> {
        self.has_uncommitted_writes().then_some(self.counters.commit_count)
    }
}
