//! Lets the owner, which has a clock, detect a disk whose reads fail or whose operations hang.

use super::Store;
use crate::job::Task;

impl Store {
    /// Returns the error of a read that still fails after [`retry_failed_read`](Self::retry_failed_read).
    pub fn get_read_error(&self) -> Option<String> {
        self.monitored_disk.get_persistent_error()
    }

    /// Has a job repeat the read that failed, if any.
    pub fn retry_failed_read(&mut self) {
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
