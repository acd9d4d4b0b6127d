//! The store: paged graphs that run ahead of a durable log.

mod arrivals;
pub(crate) mod blocking;
mod cold_graphs;
mod commit;
mod commit_queue;
pub(crate) mod content;
mod disk_health;
pub(crate) mod early_drops;
mod first_appends;
mod full_disk;
mod graph_budget;
mod graph_cache;
mod graph_loading;
mod graph_opening;
mod graph_queue;
mod graph_writes;
mod graphs;
mod held;
mod ingest;
mod insertion;
mod load_errors;
pub(crate) mod loading;
pub(crate) mod log_check;
mod lost_posts;
mod lost_sequences;
pub(crate) mod maintenance;
mod opening;
mod page_reader;
mod page_source;
mod paged_entries;
mod prefetch;
mod read;
mod recent_payloads;
mod reclamation;
mod repair;
mod revocations;
mod rows;
mod scrubbing;
pub(crate) mod stale_values;
mod steps;
mod submission;
mod unprocessed;
mod values;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use tangle_core::{Checkpoint, IdentityId, TangleId};

use self::commit_queue::CommitQueue;
use self::content::Content;
use self::graph_cache::{GraphCache, LoadedGraph};
use self::ingest::IngestQueue;
use self::loading::Loads;
use self::lost_posts::LostPosts;
use self::maintenance::Maintenance;
use self::rows::{RowStore, TangleRows};
use crate::blob_faults::SharedBlobFaults;
use crate::copies::Copies;
use crate::disk::{Disk, MonitoredDisk};
use crate::index::Index;
use crate::index::schema::IndexedTangle;
use crate::job::{Outcome, Task};
use crate::log::record::{RecordKind, TangleNumber};
use crate::log::writer::LogWriter;
use crate::operation::Operation;
use crate::reader::TangleReader;
use crate::unsynced::UnsyncedValues;
use crate::verification::VerificationQueue;
use crate::{Job, JobResult, OpenReport, Result, StoreError, StoreEvent, StoreOptions, StoreStatistics};

/// The posts and the small key-value state of one device or relay.
///
/// Everything that is inserted, put or deleted between two calls of [`poll_job`](Self::poll_job) is committed
/// atomically. Dropping a store is like a crash: it loses only what was not reported as durable.
pub struct Store {
    disk: Arc<dyn Disk>,
    /// The same object as `disk`.
    monitored_disk: Arc<MonitoredDisk>,
    options: StoreOptions,
    /// What is durable.
    index: Index,
    /// `None` while a disk job is in flight.
    writer: Option<LogWriter>,
    /// The order is arbitrary, and must not affect behaviour. The vacant buckets of a hash map would double its memory.
    tangles: IndexMap<TangleId, TangleState, RandomState>,
    next_tangle_number: TangleNumber,
    graph_cache: GraphCache,
    loads: Loads,
    steps: steps::Steps,
    verification: VerificationQueue,
    /// The loads and resumptions that `poll_job` has yet to return.
    ready_tasks: VecDeque<Task>,
    /// The size of the submissions that are not yet in their graphs.
    submitted_bytes: usize,
    submission_count: u64,
    commits: CommitQueue,
    content: Content,
    unsynced: UnsyncedValues,
    copies: Copies,
    rows: RowStore,
    maintenance: Maintenance,
    /// Tangles that await repair. Nothing is inserted into them.
    damaged_tangles: BTreeSet<TangleId>,
    lost_posts: BTreeMap<TangleNumber, LostPosts>,
    /// The sequence numbers that the recovery may have lost, until a commit has them.
    lost_sequences: Option<std::ops::RangeInclusive<u64>>,
    blob_faults: SharedBlobFaults,
    /// `None` until `track_control_posts` is called.
    unprocessed: Option<unprocessed::UnprocessedRanges>,
    /// The exceptions to `track_first_appends`, while that is in effect.
    untracked_tangles: Option<std::collections::BTreeSet<TangleId>>,
    /// The tangles that `copy_missed_revocations` has yet to read, once it has started.
    revocation_scan: Option<revocations::RevocationScan>,
    events: VecDeque<StoreEvent>,
    open_report: OpenReport,
    /// See [`Store::set_own_identity`].
    own_identity: Option<IdentityId>,
    counters: StoreStatistics,
}

#[derive(Default)]
struct TangleState {
    /// `None` until something of the tangle is written.
    number: Option<TangleNumber>,
    loaded: Option<Box<LoadedGraph>>,
    eviction_mark: Option<graph_budget::EvictionMark>,
    rows: Option<TangleRows>,
    /// `None` if no submission is pending.
    ingest: Option<Box<IngestQueue>>,
    /// The number of the commit with the tangle's latest operation.
    last_commit: u64,
    /// A copy of the index's count, which saves each read a tree search.
    durable_count: Option<u32>,
    /// A checkpoint of some durable prefix of the log.
    checkpoint: Option<Checkpoint>,
}

impl Store {
    /// Returns the next job that can start. Call it until it returns `None`, after any other call.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.submit_completed_posts();
        self.advance_bans();
        self.replace_lost_blobs();
        self.advance_copies();
        let verification = self
            .verification
            .start_batch()
            .map(|(priority, chunks)| Task::Verify(priority, chunks, self.verification.runs.clone()));
        let task = verification.or_else(|| self.start_disk_task());
        let task = task.or_else(|| {
            if self.ready_tasks.is_empty() {
                self.maintain_graphs();
            }
            self.ready_tasks.pop_front()
        });
        let task = task.or_else(|| {
            self.writer.as_ref().filter(|_| !self.unsynced.is_writing && !self.copies.is_writing)?;
            // The commit of a live post includes these writes, and would otherwise wait for them.
            if self.verification.is_verifying_live_posts() {
                return None;
            }
            let task = self.unsynced.start_write(&self.disk).map(Task::WriteUnsynced);
            task.or_else(|| self.copies.start_write(&self.disk).map(Task::WriteCopies))
        });
        let task = task.or_else(|| self.start_maintenance_task());
        // Maintenance may have requested a commit.
        task.or_else(|| self.start_disk_task()).map(Job)
    }

    pub fn complete_job(&mut self, result: JobResult) {
        self.content.handle_job_end();
        match result.0 {
            Outcome::Verified(priority, chunks) => {
                self.verification.finish_batch(priority);
                chunks.into_iter().for_each(|chunk| self.receive_verified_chunk(chunk));
            }
            Outcome::Loaded(result) => self.finish_load(result),
            Outcome::ReadRetried { has_worked: true } => self.maintenance.repair.backoff_retry_count = 0,
            Outcome::ReadRetried { .. } => {}
            Outcome::Maintained(outcome) => self.finish_maintenance_task(outcome),
            Outcome::UnsyncedWritten(result) => self.unsynced.finish_write(result),
            Outcome::Resumed(tangle) => self.resume_submissions(&tangle),
            Outcome::Output(_) => panic!("the output of `Job::from_function` belongs to the store's owner"),
            Outcome::CopiesWritten(write) => self.copies.finish_write(*write, None),
            Outcome::Disk { writer, unsynced_result, copies, outcome } => {
                self.copies.finish_commit(copies, outcome.is_ok().then(|| writer.get_position()));
                unsynced_result.into_iter().for_each(|result| self.unsynced.finish_write(result));
                self.finish_disk_task(writer, outcome);
            }
        }
    }

    pub fn poll_event(&mut self) -> Option<StoreEvent> {
        if self.events.is_empty() {
            // Repairing here means that the owner never sees a truncated log before its `Damaged` event.
            self.repair_next_tangle();
        }
        self.events.pop_front()
    }

    /// Runs all jobs on the calling thread and returns the events. It retries a failed commit, load or repair once.
    pub fn run_until_idle(&mut self) -> Result<Vec<StoreEvent>> {
        self.retry_writes();
        self.maintenance.repair.backoff_retry_count = 0;
        self.loads.errors.remove_reported_errors();
        let mut events = Vec::new();
        loop {
            while let Some(job) = self.poll_job() {
                self.complete_job(job.run());
            }
            self.check_writable()?;
            match self.poll_event() {
                Some(event) => events.push(event),
                None => return Ok(events),
            }
        }
    }

    /// Lists the tangles of which anything is stored or being committed, in ascending order.
    pub fn list_tangles(&self) -> Vec<TangleId> {
        let stored = self.tangles.iter().filter(|(_, state)| state.number.is_some());
        let mut ids: Vec<_> = stored.map(|(id, _)| *id).collect();
        ids.sort_unstable();
        ids
    }

    pub fn contains_tangle(&self, tangle: &TangleId) -> bool {
        self.tangles.get(tangle).is_some_and(|state| state.number.is_some())
    }

    /// Forgets a tangle; its space is reclaimed later. Fails with `TangleInUse` while any of its posts is pending.
    /// On a device's full disk, it discards the received posts that await their commit instead.
    pub fn drop_tangle(&mut self, tangle: &TangleId) -> Result<()> {
        let Some(state) = self.tangles.get(tangle) else { return Ok(()) };
        let number = state.number;
        if !self.is_settled(state) && !self.discard_uncommitted_writes(tangle) {
            return Err(StoreError::TangleInUse { tangle: *tangle });
        }
        if let Some(number) = number {
            self.commits.push_operation(Operation::Bare(RecordKind::DropTangle { tangle: number }), 0);
            self.lost_post_records().forget_lost_posts(number);
            self.forget_content(tangle, number);
            self.mark_dropped_withheld_bytes(number);
            self.copies.set_unsaved_posts(*tangle, &BTreeSet::new());
        }
        self.remove_tangle_state(tangle);
        Ok(())
    }

    pub fn get_options(&self) -> &StoreOptions {
        &self.options
    }

    pub fn get_open_report(&self) -> &OpenReport {
        &self.open_report
    }

    pub fn get_statistics(&self) -> StoreStatistics {
        let index_bytes = self.index.tree.get_disk_bytes() + self.rows.tree.get_disk_bytes();
        StoreStatistics {
            tangle_count: self.index.tangles.len(),
            loaded_graph_count: self.graph_cache.tangles.len(),
            graph_memory_bytes: self.graph_cache.get_memory_bytes(),
            pending_bytes: self.get_pending_bytes(),
            held_bytes: self.index.held_bytes as usize,
            disk_bytes: self.index.get_log_bytes() + self.maintenance.reclamation.catalog_bytes + index_bytes,
            ..self.counters.clone()
        }
    }

    /// Returns [`StoreStatistics::damage_count`] without computing the gauges.
    pub fn get_damage_count(&self) -> u64 {
        self.counters.damage_count
    }

    /// Returns whether the tangle has no pending submission and nothing left to commit.
    fn is_settled(&self, state: &TangleState) -> bool {
        state.ingest.is_none() && self.commits.is_durable(state.last_commit)
    }

    fn remove_tangle_state(&mut self, tangle: &TangleId) {
        self.unload_graph(tangle);
        self.damaged_tangles.remove(tangle);
        self.clear_rows(tangle);
        self.tangles.swap_remove(tangle);
    }

    /// Returns `None` if the tangle with `number` has been dropped.
    fn find_tangle_id(&self, number: TangleNumber) -> Option<TangleId> {
        let is_current = |id: &TangleId| self.tangles.get(id).is_some_and(|state| state.number == Some(number));
        self.index.tangles.get(&number)?.id.filter(is_current)
    }

    /// Returns `None` if nothing of the tangle is durable.
    fn get_indexed(&self, tangle: &TangleId) -> Option<&IndexedTangle> {
        self.index.tangles.get(&self.tangles.get(tangle)?.number?)
    }

    /// Returns `None` if nothing of the tangle is durable.
    fn get_reader(&self, tangle: &TangleId) -> Option<TangleReader> {
        self.create_reader(self.tangles.get(tangle)?.number?)
    }

    fn create_reader(&self, number: TangleNumber) -> Option<TangleReader> {
        let reader = TangleReader::new(
            self.index.tree.get_reader(),
            number,
            IndexedTangle::clone(self.index.tangles.get(&number)?),
        )?;
        Some(TangleReader {
            erasures: self.list_pending_erasures(number),
            pending_blobs: self.content.pending_blobs.get_snapshot(number),
            own_identity: self.own_identity,
            faults: self.blob_faults.clone(),
            ..reader
        })
    }
}
