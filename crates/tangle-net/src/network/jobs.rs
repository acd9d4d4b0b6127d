//! Runs the store's jobs: computation on a pool, commits on one disk thread.

use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use tangle_store::{Job, JobResult, Lane};

use crate::handle::{LoopSender, Notification};
use crate::pool::{Priority, ThreadPool};

pub(crate) struct JobRunner {
    compute_pool: ThreadPool,
    disk_pool: ThreadPool,
    notifier: LoopSender<Notification>,
    running_count: usize,
    may_run_inline: bool,
}

impl JobRunner {
    pub fn new(notifier: LoopSender<Notification>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self {
            // The store runs one backlog batch for each core, so a live post never waits for a batch to end.
            compute_pool: ThreadPool::new("tangle-compute", core_count + 1),
            disk_pool: ThreadPool::new("tangle-disk", 1),
            notifier,
            running_count: 0,
            may_run_inline: true,
        }
    }

    pub fn has_running_jobs(&self) -> bool {
        self.running_count > 0
    }

    /// Lets one more small job run inline. A busy loop keeps its thread for I/O, and its jobs form larger batches.
    pub fn start_iteration(&mut self, is_busy: bool) {
        self.may_run_inline = !is_busy;
    }

    /// Starts `job`. Returns its result if it was cheaper to run than two thread wake-ups.
    pub fn spawn_job(&mut self, job: Job) -> Option<JobResult> {
        let pool = match job.lane() {
            Lane::Compute if job.is_small() && std::mem::take(&mut self.may_run_inline) => return Some(job.run()),
            Lane::Compute => &self.compute_pool,
            Lane::Disk => &self.disk_pool,
        };
        self.running_count += 1;
        let notifier = self.notifier.clone();
        let priority = if job.is_backlog() { Priority::Background } else { Priority::Normal };
        pool.spawn_task(priority, move || {
            let result = catch_unwind(AssertUnwindSafe(|| job.run()));
            // The send fails only after the event loop has failed.
            let _ = notifier.send(Notification::JobDone(result));
        });
        None
    }

    /// Passes on a job's panic, since the store would wait for that job's result forever.
    pub fn finish_job(&mut self, result: std::thread::Result<JobResult>) -> JobResult {
        self.running_count -= 1;
        result.unwrap_or_else(|panic| resume_unwind(panic))
    }
}
