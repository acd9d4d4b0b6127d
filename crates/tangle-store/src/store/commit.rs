//! Group commit: one commit is in flight while the next one collects operations.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use tangle_core::{Post, TangleId, VerifiedPost};

use super::Store;
use crate::disk::is_out_of_space;
use crate::entry::encode_metadata;
use crate::index::change::Change;
use crate::index::schema::Truncations;
use crate::job::{CommitOutcome, CommitTask, Task};
use crate::limits::TARGET_RECORD_BYTES;
use crate::log::record::TangleNumber;
use crate::log::sequences::UNTRACKED;
use crate::log::writer::LogWriter;
use crate::operation::{Operation, PendingEntries, estimate_post_bytes};
use crate::{BarrierId, Result, Source, StoreError, StoreEvent};

/// A record's buffers are allocated for up to this many entries, each with this much metadata.
const MAX_RESERVED_ENTRIES: u32 = 128;
const TYPICAL_METADATA_BYTES: usize = 64;
/// A commit stores the checkpoint digest of a graph with at most this many heads, which takes microseconds to compute.
const MAX_DIGESTED_HEADS: usize = 64;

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
    /// The values that accompany the drops in `operations` if those go ahead of a failed commit.
    pub drop_markers: BTreeMap<Vec<u8>, Vec<u8>>,
    open: Commit,
    in_flight: Option<Commit>,
    /// The number of the last commit that was started; the open one has the next.
    started_number: u64,
    durable_number: u64,
    /// The number of the last commit that has anything to write.
    last_needed_number: u64,
    last_sequence: u64,
    /// The sequence numbers to skip before the next new one.
    sequence_gap: u64,
    /// A segment to which no further frame is appended.
    sealed_segment: Option<u32>,
    /// `None` until `track_appends` is called.
    appends: Option<Vec<(TangleId, Range<u32>)>>,
    barrier_count: u64,
    write_error: Option<String>,
    /// Whether `write_error` is for lack of space.
    is_disk_full: bool,
    is_awaiting_retry: bool,
}

impl CommitQueue {
    pub fn new(last_sequence: u64, sequence_gap: u64) -> Self {
        Self { last_sequence, sequence_gap, ..Self::default() }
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

    /// Lowers the pending bytes to `byte_count`, so that what was queued since does not count towards their limit.
    pub fn reset_pending_bytes(&mut self, byte_count: usize) {
        self.open.bytes -= self.get_pending_bytes() - byte_count;
    }

    pub fn iterate_pending_events(&self) -> impl Iterator<Item = &StoreEvent> {
        self.in_flight.iter().chain([&self.open]).flat_map(|commit| &commit.events)
    }

    /// Makes the open commit happen, and returns its number.
    pub fn request_commit(&mut self) -> u64 {
        self.last_needed_number = self.started_number + 1;
        self.last_needed_number
    }

    /// Returns the number of the open commit, without making it happen.
    pub fn get_open_number(&self) -> u64 {
        self.started_number + 1
    }

    /// Makes a commit start the segment after `segment`.
    pub fn request_sealing(&mut self, segment: u32) {
        self.sealed_segment = Some(segment);
        self.request_commit();
    }

    /// Makes the next new sequence number exceed `sequence`.
    pub fn skip_sequences(&mut self, sequence: u64) {
        self.sequence_gap += sequence.saturating_sub(self.last_sequence);
    }

    pub fn allocate_sequences(&mut self, count: u64) -> Range<u64> {
        self.last_sequence += count + std::mem::take(&mut self.sequence_gap);
        self.last_sequence + 1 - count..self.last_sequence + 1
    }

    /// Adds `operation` to the next commit that has another cause.
    pub fn push_deferred_operation(&mut self, operation: Operation) {
        self.operations.push(operation);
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

    pub fn count_queued_bytes(&self, tangle: TangleNumber) -> usize {
        self.operations
            .iter()
            .filter(|operation| operation.get_tangle() == Some(tangle))
            .map(Operation::estimate_bytes)
            .sum()
    }

    /// Takes the records and events of a tangle out of the failed commit. Returns false while a retry is in flight.
    pub fn discard_tangle(&mut self, id: &TangleId, number: TangleNumber) -> bool {
        if self.in_flight.is_some() {
            return false;
        }
        self.operations.retain(|operation| operation.get_tangle() != Some(number));
        self.open.bytes = self.open.bytes.min(self.operations.iter().map(Operation::estimate_bytes).sum());
        self.appends.iter_mut().for_each(|appends| appends.retain(|(tangle, _)| tangle != id));
        self.open.events.retain_mut(|event| match event {
            StoreEvent::Committed { tangle, .. }
            | StoreEvent::BodiesCommitted { tangle, .. }
            | StoreEvent::PartsCommitted { tangle, .. } => tangle != id,
            StoreEvent::Ingested { tangle, report, .. } if tangle == id => {
                report.refused_count +=
                    std::mem::take(&mut report.accepted_count) + std::mem::take(&mut report.held_count);
                true
            }
            _ => true,
        });
        true
    }

    /// Returns the record that entry `index` of `tangle` goes into.
    fn get_open_record(
        &mut self,
        id: TangleId,
        tangle: TangleNumber,
        epoch: u32,
        index: u32,
        expected_count: usize,
    ) -> &mut PendingEntries {
        let has_room =
            |entries: &PendingEntries| entries.tangle == tangle && entries.get_length() < TARGET_RECORD_BYTES;
        if !matches!(self.operations.last(), Some(Operation::Entries(entries)) if has_room(entries)) {
            let entries = PendingEntries {
                id,
                tangle,
                epoch,
                first_index: index,
                digest: None,
                sequences: Default::default(),
                metadata: Vec::with_capacity(expected_count * TYPICAL_METADATA_BYTES),
                posts: Vec::with_capacity(expected_count),
                payload_length: 0,
                has_own_posts: false,
            };
            self.operations.push(Operation::Entries(entries));
        }
        let Some(Operation::Entries(entries)) = self.operations.last_mut() else { unreachable!() };
        entries
    }

    fn start_commit(&mut self) -> Option<CommitTask> {
        if self.is_durable(self.last_needed_number) || self.is_awaiting_retry {
            return None;
        }
        let frees_space = self.operations.iter().any(Operation::is_drop);
        if self.write_error.is_some() && frees_space {
            // Drops go ahead of a failed commit, for which they make room. They have no number, and no events.
            let operations = self.operations.extract_if(.., |operation| operation.is_drop()).collect();
            let value_changes =
                self.drop_markers.iter().map(|(key, value)| (key.clone(), Some(value.clone()))).collect();
            return Some(CommitTask { operations, value_changes, frees_space });
        }
        self.started_number += 1;
        self.in_flight = Some(std::mem::take(&mut self.open));
        let value_changes = self.values.iter().map(|(key, (value, _))| (key.clone(), value.clone())).collect();
        Some(CommitTask { operations: std::mem::take(&mut self.operations), value_changes, frees_space })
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

    /// Tells whether the last commit has failed for lack of space.
    pub fn is_disk_full(&self) -> bool {
        self.commits.write_error.is_some() && self.commits.is_disk_full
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
        state.last_commit = self.commits.request_commit();
        *state.number.get_or_insert_with(|| {
            let number = self.next_tangle_number;
            self.next_tangle_number.0 += 1;
            self.commits.push_operation(
                Operation::Tangle { tangle: number, id: *tangle, truncations: Truncations::default() },
                0,
            );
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
        let mut former_sequences = self.recognize_lost_posts(*tangle, number, &posts).into_iter();
        let end_index = self.get_loaded(tangle).expect("the graph is loaded").graph.len();
        let range = end_index - posts.len() as u32..end_index;
        self.record_append(tangle, range.start);
        let graph = &self.get_loaded(tangle).expect("the graph is loaded").graph;
        if posts.iter().any(|post| post.kind().is_control())
            || range.clone().any(|index| graph.is_first_post_of_key(index))
        {
            self.mark_unprocessed(*tangle, range);
        }
        let epoch = self.index.get_epoch(number);
        let graph = &self.tangles[tangle].loaded.as_ref().expect("the graph is loaded").graph;
        let commits = &mut self.commits;
        let range = graph.len() - posts.len() as u32..graph.len();
        if let Some(appends) = &mut commits.appends {
            appends.push((*tangle, range.clone()));
        }
        let mut posts_with_parts = Vec::new();
        for (index, post) in range.zip(posts) {
            posts_with_parts.extend(post.body().get_parts_root().map(|_| (index, post.clone())));
            let source = get_source(&post);
            let sequence = former_sequences.next().flatten().unwrap_or_else(|| commits.allocate_sequences(1).start);
            commits.open.bytes += estimate_post_bytes(&post);
            match commits.open.events.last_mut() {
                Some(StoreEvent::Committed { tangle: last_tangle, range, source: last_source, first_sequence })
                    if last_tangle == tangle
                        && *last_source == source
                        && *first_sequence + range.len() as u64 == sequence =>
                {
                    range.end += 1;
                }
                _ => {
                    let (range, first_sequence) = (index..index + 1, sequence);
                    commits.open.events.push(StoreEvent::Committed { tangle: *tangle, range, source, first_sequence });
                }
            }
            let record = commits.get_open_record(
                *tangle,
                number,
                epoch,
                index,
                (graph.len() - index).min(MAX_RESERVED_ENTRIES) as usize,
            );
            encode_metadata(graph, index, &post, &mut record.metadata);
            record.push_post(post, if self.options.tracks_arrivals { sequence } else { UNTRACKED });
        }
        posts_with_parts.into_iter().for_each(|(index, post)| self.queue_carried_slices(tangle, index, &post));
    }

    pub(super) fn start_disk_task(&mut self) -> Option<Task> {
        self.writer
            .as_ref()
            .filter(|_| !self.loads.delays_commit && !self.unsynced.is_writing && !self.copies.is_writing)?;
        self.store_lost_sequences();
        let mut task = self.commits.start_commit().or_else(|| self.start_early_commit())?;
        let mut writer = self.writer.take()?;
        if self.commits.sealed_segment == Some(writer.get_position().segment) {
            writer.seal_segment();
        }
        if writer.arrival_ids.is_pruning_due() {
            writer.arrival_ids.stored_arrivals = Some(self.get_stored_arrivals());
        }
        for operation in &mut task.operations {
            if let Operation::Entries(entries) = operation {
                entries.has_own_posts =
                    self.own_identity.is_some_and(|own| entries.posts.iter().any(|post| post.identity() == own));
                entries.digest =
                    self.compute_cheap_digest(&entries.id, entries.first_index + entries.posts.len() as u32);
            }
        }
        let last_sequence = if self.options.tracks_arrivals { self.commits.last_sequence } else { 0 };
        let copies = self.copies.start_commit_write(&self.disk, &task, writer.get_position(), last_sequence);
        let unsynced = self.unsynced.start_write(&self.disk);
        Some(Task::Disk { disk: self.disk.clone(), writer, unsynced, copies, task })
    }

    /// Returns the checkpoint digest of the tangle's graph, if that has `count` entries and few heads.
    fn compute_cheap_digest(&self, tangle: &TangleId, count: u32) -> Option<[u8; 32]> {
        let graph = &self.get_loaded(tangle).filter(|_| self.options.commits_digests)?.graph;
        (graph.len() == count && graph.get_head_count() <= MAX_DIGESTED_HEADS)
            .then(|| graph.get_checkpoint(count).digest)
    }

    pub(super) fn finish_disk_task(&mut self, writer: LogWriter, outcome: CommitOutcome) {
        if writer.get_position() != self.index.header.end {
            self.index.set_end(writer.get_position());
        }
        self.writer = Some(writer);
        if self.early_erasures.is_writing() {
            return self.finish_early_commit(outcome);
        }
        self.maintenance.record_commit();
        match outcome {
            Ok(changes) => self.finish_commit(changes),
            Err((operations, error)) => {
                self.commits.is_disk_full = is_out_of_space(&error);
                self.requeue_commit(operations, error.to_string());
            }
        }
        self.early_erasures.handle_commit(self.commits.durable_number);
    }

    fn finish_commit(&mut self, changes: Vec<Change>) {
        let had_early_drop = self.has_early_drop();
        changes.into_iter().for_each(|change| self.index.apply_change(change));
        match (had_early_drop, self.has_early_drop()) {
            (false, true) => self.cancel_compaction(),
            (true, false) => self.maintenance.backoff_commit_count = 0,
            _ => {}
        }
        let Some(Commit { events, .. }) = self.commits.in_flight.take() else {
            // Only drops were committed. The rest is retried when maintenance has freed their space.
            (self.commits.is_awaiting_retry, self.maintenance.backoff_commit_count) = (true, 0);
            return;
        };
        for event in &events {
            if let StoreEvent::Committed { tangle, range, .. } = event {
                self.counters.committed_post_count += range.len() as u64;
                self.tangles.entry(*tangle).and_modify(|state| state.durable_count = Some(range.end));
                self.schedule_changes(tangle);
            } else if let StoreEvent::BodiesCommitted { tangle, .. } = event {
                self.schedule_changes(tangle);
            }
        }
        self.counters.commit_count += 1;
        self.unsynced.retry_failed_write();

        let commits = &mut self.commits;
        commits.durable_number = commits.started_number;
        commits.values.retain(|_, (_, commit_number)| *commit_number > commits.started_number);
        commits.drop_markers.retain(|key, _| commits.values.contains_key(key));
        if commits.write_error.take().is_some() {
            tracing::info!("the store is writable again");
            self.events.push_back(StoreEvent::WriteRecovered);
        }
        self.events.extend(events);
        self.forget_committed_blobs();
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
