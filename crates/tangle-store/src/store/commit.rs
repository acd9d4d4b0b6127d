//! Group commit: one commit is in flight while the next one collects operations.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use tangle_core::{Post, TangleId, VerifiedPost};

use super::Store;
use crate::entry::encode_metadata;
use crate::job::{DiskOutcome, DiskTask, Task};
use crate::limits::TARGET_RECORD_BYTES;
use crate::log::index::Change;
use crate::log::record::{RecordKind, TangleNumber};
use crate::log::writer::LogWriter;
use crate::operation::{Operation, PendingEntries, estimate_post_bytes};
use crate::{BarrierId, Result, Source, StoreError, StoreEvent};

/// A record's buffers are allocated for up to this many entries, each with this much metadata.
const MAX_RESERVED_ENTRIES: u32 = 128;
const TYPICAL_METADATA_BYTES: usize = 64;

#[derive(Default)]
struct Commit {
    /// The events to emit once the commit is durable.
    events: Vec<StoreEvent>,
    bytes: usize,
}

/// Commits are numbered from 1. A failed commit merges into the next one.
#[derive(Default)]
pub(super) struct CommitQueue {
    operations: Vec<Operation>,
    /// Values that are not durable yet, each with the number of the commit that has its last change.
    pub values: BTreeMap<Vec<u8>, (Option<Vec<u8>>, u64)>,
    open: Commit,
    in_flight: Option<Commit>,
    /// The number of the last commit that was started; the open one has the next.
    started_number: u64,
    durable_number: u64,
    /// The number of the last commit that has anything to write.
    last_needed_number: u64,
    last_sequence: u64,
    /// `None` until `track_appends` is called.
    appends: Option<Vec<(TangleId, Range<u32>)>>,
    barrier_count: u64,
    write_error: Option<String>,
    is_awaiting_retry: bool,
}

impl CommitQueue {
    pub fn new(last_sequence: u64) -> Self {
        Self { last_sequence, ..Self::default() }
    }

    pub fn is_durable(&self, commit_number: u64) -> bool {
        commit_number <= self.durable_number
    }

    /// Returns the number of the commit after which everything that was queued so far is durable.
    pub fn get_last_needed_number(&self) -> u64 {
        self.last_needed_number
    }

    pub fn get_pending_bytes(&self) -> usize {
        self.open.bytes + self.in_flight.as_ref().map_or(0, |commit| commit.bytes)
    }

    /// Makes the open commit happen, and returns its number.
    pub fn request_commit(&mut self) -> u64 {
        self.last_needed_number = self.started_number + 1;
        self.last_needed_number
    }

    pub fn push_operation(&mut self, operation: Operation, bytes: usize) {
        self.request_commit();
        self.open.bytes += bytes;
        self.operations.push(operation);
    }

    pub fn emit_when_durable(
        &mut self,
        commit_number: u64,
        event: StoreEvent,
        ready_events: &mut VecDeque<StoreEvent>,
    ) {
        match &mut self.in_flight {
            _ if commit_number <= self.durable_number => ready_events.push_back(event),
            Some(commit) if commit_number <= self.started_number => commit.events.push(event),
            _ => self.open.events.push(event),
        }
    }

    /// Returns the record that entry `index` of `tangle` goes into.
    fn get_open_record(&mut self, tangle: TangleNumber, index: u32, expected_count: usize) -> &mut PendingEntries {
        let has_room =
            |entries: &PendingEntries| entries.tangle == tangle && entries.get_length() < TARGET_RECORD_BYTES;
        if !matches!(self.operations.last(), Some(Operation::Entries(entries)) if has_room(entries)) {
            let entries = PendingEntries {
                tangle,
                first_index: index,
                metadata: Vec::with_capacity(expected_count * TYPICAL_METADATA_BYTES),
                posts: Vec::with_capacity(expected_count),
                payload_length: 0,
            };
            self.operations.push(Operation::Entries(entries));
        }
        let Some(Operation::Entries(entries)) = self.operations.last_mut() else { unreachable!() };
        entries
    }

    fn start_commit(&mut self) -> Option<DiskTask> {
        if self.is_durable(self.last_needed_number) || self.is_awaiting_retry {
            return None;
        }
        self.started_number += 1;
        self.in_flight = Some(std::mem::take(&mut self.open));
        let value_changes = self.values.iter().map(|(key, (value, _))| (key.clone(), value.clone())).collect();
        Some(DiskTask::Commit { operations: std::mem::take(&mut self.operations), value_changes })
    }
}

impl Store {
    /// Requests a [`StoreEvent::BarrierReached`] for everything inserted, put or deleted so far. It does not cover
    /// submissions that are still being verified.
    pub fn request_barrier(&mut self) -> BarrierId {
        self.commits.barrier_count += 1;
        let barrier = BarrierId(self.commits.barrier_count);
        let commit_number = self.commits.last_needed_number;
        self.commits.emit_when_durable(commit_number, StoreEvent::BarrierReached { barrier }, &mut self.events);
        barrier
    }

    /// Tells whether a barrier would have to wait.
    pub fn has_uncommitted_writes(&self) -> bool {
        !self.commits.is_durable(self.commits.last_needed_number)
    }

    /// Makes the store record what `take_appends` returns.
    pub fn track_appends(&mut self) {
        self.commits.appends.get_or_insert_default();
    }

    /// Returns the log entries that were appended since the last call, durable or not. A value that the owner puts
    /// before the next `poll_job` is in the same commit as the entries.
    pub fn take_appends(&mut self) -> Vec<(TangleId, Range<u32>)> {
        self.commits.appends.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Returns the error of the last commit if it failed. The owner must then call `retry_writes` on a timer.
    pub fn get_write_error(&self) -> Option<&str> {
        self.commits.write_error.as_deref()
    }

    /// Lets `poll_job` return a failed commit again.
    pub fn retry_writes(&mut self) {
        self.commits.is_awaiting_retry = false;
    }

    pub(super) fn check_writable(&self) -> Result<()> {
        self.get_write_error().map_or(Ok(()), |error| Err(StoreError::WriteFailed { error: error.to_owned() }))
    }

    /// Must precede each operation on `tangle`. Returns its number, assigning one if it is new.
    pub(super) fn begin_write(&mut self, tangle: &TangleId) -> TangleNumber {
        let state = self.tangles.entry(*tangle).or_default();
        (state.last_commit, state.durable_count) = (self.commits.request_commit(), None);
        *state.number.get_or_insert_with(|| {
            let number = self.next_tangle_number;
            self.next_tangle_number.0 += 1;
            self.commits.push_operation(Operation::Bare(RecordKind::CreateTangle { tangle: number, id: *tangle }), 0);
            number
        })
    }

    /// Queues `posts`, which are the last entries of the tangle's graph, for the next commit.
    pub(super) fn queue_entries(
        &mut self,
        tangle: &TangleId,
        posts: Vec<VerifiedPost>,
        get_source: impl Fn(&Post) -> Source,
    ) {
        if posts.is_empty() {
            return;
        }
        let number = self.begin_write(tangle);
        let graph = &self.tangles[tangle].loaded.as_ref().expect("the graph is loaded").graph;
        let commits = &mut self.commits;
        let range = graph.len() - posts.len() as u32..graph.len();
        if let Some(appends) = &mut commits.appends {
            appends.push((*tangle, range.clone()));
        }
        for (index, post) in range.zip(posts) {
            let source = get_source(&post);
            commits.last_sequence += 1;
            commits.open.bytes += estimate_post_bytes(&post);
            match commits.open.events.last_mut() {
                Some(StoreEvent::Committed { tangle: last_tangle, range, source: last_source, .. })
                    if last_tangle == tangle && *last_source == source =>
                {
                    range.end += 1;
                }
                _ => {
                    let (range, first_sequence) = (index..index + 1, commits.last_sequence);
                    commits.open.events.push(StoreEvent::Committed { tangle: *tangle, range, source, first_sequence });
                }
            }
            let record =
                commits.get_open_record(number, index, (graph.len() - index).min(MAX_RESERVED_ENTRIES) as usize);
            encode_metadata(graph, index, &post, &mut record.metadata);
            record.push_post(post);
        }
    }

    pub(super) fn start_disk_task(&mut self) -> Option<Task> {
        self.writer.as_ref()?;
        let task = self
            .start_overdue_maintenance()
            .or_else(|| self.commits.start_commit())
            .or_else(|| self.start_maintenance())?;
        Some(Task::Disk { disk: self.disk.clone(), writer: self.writer.take()?, task })
    }

    pub(super) fn finish_disk_task(&mut self, writer: LogWriter, outcome: DiskOutcome) {
        let end = writer.get_position();
        self.writer = Some(writer);
        self.maintenance.is_running = false;
        if end != self.index.end {
            self.maintenance.record_growth(self.index.end, end);
            Arc::make_mut(&mut self.index).set_end(end);
        }
        match outcome {
            DiskOutcome::Committed { changes } => self.finish_commit(changes),
            DiskOutcome::CommitFailed { operations, error } => self.requeue_commit(operations, error.to_string()),
            DiskOutcome::Compacted { changes, damaged_tangles } => self.finish_compaction(changes, damaged_tangles),
            DiskOutcome::SnapshotWritten { snapshot_bytes, removed_segments } => {
                self.finish_snapshot(snapshot_bytes, removed_segments)
            }
            DiskOutcome::Scrubbed(step) => self.finish_scrub_step(step),
            DiskOutcome::MaintenanceFailed { error } => self.postpone_maintenance(&error),
        }
    }

    fn finish_commit(&mut self, changes: Vec<Change>) {
        let index = Arc::make_mut(&mut self.index);
        let previous_sequence = index.last_sequence;
        changes.into_iter().for_each(|change| index.apply_change(change));
        self.counters.committed_post_count += index.last_sequence - previous_sequence;
        self.counters.commit_count += 1;

        let commits = &mut self.commits;
        commits.durable_number = commits.started_number;
        commits.values.retain(|_, (_, commit_number)| *commit_number > commits.started_number);
        if commits.write_error.take().is_some() {
            tracing::info!("the store is writable again");
            self.events.push_back(StoreEvent::WriteRecovered);
        }
        self.events.extend(commits.in_flight.take().unwrap_or_default().events);
        self.maintenance.record_commit();
        self.evict_graphs();
    }

    fn requeue_commit(&mut self, operations: Vec<Operation>, error: String) {
        let commits = &mut self.commits;
        let failed = commits.in_flight.take().unwrap_or_default();
        commits.operations.splice(..0, operations);
        commits.open.events.splice(..0, failed.events);
        commits.open.bytes += failed.bytes;
        commits.request_commit();
        commits.is_awaiting_retry = true;
        if commits.write_error.replace(error.clone()).is_none() {
            tracing::error!(error, "cannot write to the store; nothing new is durable until a retry succeeds");
        }
        self.counters.write_failure_count += 1;
        self.events.push_back(StoreEvent::WriteFailed { error });
    }
}
