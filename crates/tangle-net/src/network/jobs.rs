//! Runs the store's jobs: computation on a pool, commits on one disk thread, and a few live signatures inline.

use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::{Duration, Instant};

use tangle_store::{Job, JobResult, Lane};

use crate::LoopCounter;
use crate::handle::{LoopSender, Notification};
use crate::limits::{MAX_DECODING_THREADS, MAX_READ_THREADS};
use crate::pool::{Priority, ThreadPool};

pub(crate) struct FinishedJob {
    result: std::thread::Result<JobResult>,
    is_bulk: bool,
    pub time_counter: LoopCounter,
    pub run_time: Duration,
}

impl FinishedJob {
    fn from_job(job: Job) -> Self {
        let time_counter = match job.lane() {
            Lane::Compute => LoopCounter::ComputeJobTime,
            Lane::Read => LoopCounter::ReadJobTime,
            Lane::Disk => LoopCounter::DiskJobTime,
            Lane::Maintenance => LoopCounter::MaintenanceJobTime,
        };
        let (is_bulk, start_time) = (job.is_bulk(), Instant::now());
        let result = catch_unwind(AssertUnwindSafe(|| job.run()));
        Self { result, is_bulk, time_counter, run_time: start_time.elapsed() }
    }

    /// See [`Job::is_bulk`].
    pub fn is_bulk(&self) -> bool {
        self.is_bulk
    }
}

pub(crate) struct JobRunner {
    compute_pool: ThreadPool,
    decoding_pool: ThreadPool,
    read_pool: ThreadPool,
    disk_pool: ThreadPool,
    maintenance_pool: ThreadPool,
    notifier: LoopSender<Notification>,
    running_count: usize,
    may_run_inline: bool,
    /// Whether live chunks have gone to a decoding job since the last input phase, which happens only under overload.
    has_live_backlog: bool,
}

impl JobRunner {
    pub fn new(notifier: LoopSender<Notification>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self {
            // Backlog batches occupy one thread for each core, so a live post never waits for a batch to end.
            compute_pool: ThreadPool::new("tangle-compute", core_count + 1, core_count),
            // Posts are freed on other threads, and the allocator keeps that memory for the thread that decoded them.
            decoding_pool: ThreadPool::new("tangle-decode", MAX_DECODING_THREADS, 0),
            read_pool: ThreadPool::new("tangle-read", MAX_READ_THREADS, 0),
            disk_pool: ThreadPool::new("tangle-disk", 1, 0),
            maintenance_pool: ThreadPool::new("tangle-maintain", 1, 0),
            notifier,
            running_count: 0,
            may_run_inline: true,
            has_live_backlog: false,
        }
    }

    pub fn has_running_jobs(&self) -> bool {
        self.running_count > 0
    }

    /// Lets one more small job run inline. A busy loop keeps its thread for I/O, and its jobs form larger batches.
    pub fn start_iteration(&mut self, is_busy: bool) {
        self.may_run_inline = !is_busy;
    }

    pub fn take_live_backlog(&mut self) -> bool {
        std::mem::take(&mut self.has_live_backlog)
    }

    /// Starts `job`. Returns its result if it was cheaper to run than two thread wake-ups.
    pub fn spawn_job(&mut self, job: Job) -> Option<JobResult> {
        let pool = match job.lane() {
            Lane::Compute if job.is_small() && std::mem::take(&mut self.may_run_inline) => return Some(job.run()),
            Lane::Compute if job.is_function() => &self.decoding_pool,
            Lane::Compute => &self.compute_pool,
            Lane::Read => &self.read_pool,
            Lane::Disk => &self.disk_pool,
            Lane::Maintenance => &self.maintenance_pool,
        };
        self.running_count += 1;
        self.has_live_backlog |= job.is_function() && !job.is_bulk();
        let notifier = self.notifier.clone();
        // The engine already bounds its decoding jobs of each priority.
        let priority = if job.is_bulk() && !job.is_function() { Priority::Background } else { Priority::Normal };
        pool.spawn_task(priority, move || {
            // The send fails only after the event loop has failed.
            let _ = notifier.send(Notification::JobDone(FinishedJob::from_job(job)));
        });
        None
    }

    /// Passes on a job's panic, since the store would wait for that job's result forever.
    pub fn finish_job(&mut self, job: FinishedJob) -> JobResult {
        self.running_count -= 1;
        job.result.unwrap_or_else(|panic| resume_unwind(panic))
    }
}
