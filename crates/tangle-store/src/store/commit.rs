//! Group commit: one commit is in flight while the next one collects operations.

use std::ops::Range;

use tangle_core::{Post, TangleId, VerifiedPost};

use super::Store;
use crate::index::change::Change;
use crate::index::schema::Truncations;
use crate::job::{CommitOutcome, Task};
use crate::log::record::TangleNumber;
use crate::log::sequences::UNTRACKED;
use crate::log::writer::LogWriter;
use crate::operation::{Operation, estimate_post_bytes};
use crate::{BarrierId, Result, Source, StoreError, StoreEvent};

/// A record's buffers are allocated for up to this many entries.
const MAX_RESERVED_ENTRIES: u32 = 128;
/// A commit stores the checkpoint digest of a graph with at most this many heads, which takes microseconds to compute.
const MAX_DIGESTED_HEADS: usize = 64;

impl Store {
    /// Requests a [`StoreEvent::BarrierReached`] for everything inserted, put or deleted so far. It does not cover
    /// submissions that are still being verified.
    pub fn request_barrier(&mut self) -> BarrierId {
        self.commits.request_barrier(&mut self.events)
    }

    /// Tells whether a barrier would have to wait.
    pub fn has_uncommitted_writes(&self) -> bool {
        !self.commits.is_durable(self.commits.get_last_needed_number())
    }

    /// Makes the store record what `take_appends` returns.
    pub fn track_appends(&mut self) {
        self.commits.track_appends();
    }

    /// Returns the log entries that were appended since the last call, durable or not. A value that the owner puts
    /// before the next `poll_job` is in the same commit as the entries.
    pub fn take_appends(&mut self) -> Vec<(TangleId, Range<u32>)> {
        self.commits.take_appends()
    }

    /// Returns the error of the last commit if it failed. The owner must then call `retry_writes` on a timer.
    pub fn get_write_error(&self) -> Option<&str> {
        self.commits.get_write_error()
    }

    /// Tells whether the last commit has failed for lack of space.
    pub fn is_disk_full(&self) -> bool {
        self.commits.is_disk_full()
    }

    /// Lets `poll_job` return a failed commit again.
    pub fn retry_writes(&mut self) {
        self.commits.allow_retry();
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
        let mut former_sequences = self.lost_post_records().recognize_lost_posts(*tangle, number, &posts).into_iter();
        let end_index = self.get_loaded(tangle).expect("the graph is loaded").graph.len();
        let range = end_index - posts.len() as u32..end_index;
        self.record_append(tangle, range.start);
        self.graph_cache.recent_payloads.add_posts(tangle, range.start, &posts);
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
        commits.record_append(tangle, range.clone());
        let mut posts_with_parts = Vec::new();
        for (index, post) in range.zip(posts) {
            posts_with_parts.extend(post.get_parts_root().map(|_| (index, post.clone())));
            let source = get_source(&post);
            let sequence = former_sequences.next().flatten().unwrap_or_else(|| commits.allocate_sequences(1).start);
            commits.record_entry(tangle, index, (source, sequence), estimate_post_bytes(&post));
            let record = commits.get_open_record(
                *tangle,
                number,
                epoch,
                index,
                (graph.len() - index).min(MAX_RESERVED_ENTRIES) as usize,
            );
            record.push_post((graph, index), post, if self.options.tracks_arrivals { sequence } else { UNTRACKED });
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
        if self.commits.is_sealed(writer.get_position().segment) {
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
        let last_sequence = if self.options.tracks_arrivals { self.commits.get_last_sequence() } else { 0 };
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
        if self.content.early_erasures.is_writing() {
            return self.content.early_erasures.finish_commit(outcome, &mut self.index);
        }
        self.maintenance.record_commit();
        match outcome {
            Ok(changes) => self.finish_commit(changes),
            Err((operations, error)) => {
                self.commits.requeue_commit(operations, &error);
                self.counters.write_failure_count += 1;
                self.events.push_back(StoreEvent::WriteFailed { error: error.to_string() });
            }
        }
        self.content.early_erasures.handle_commit(self.commits.get_durable_number());
    }

    fn finish_commit(&mut self, changes: Vec<Change>) {
        let had_early_drop = self.has_early_drop();
        changes.into_iter().for_each(|change| self.index.apply_change(change));
        match (had_early_drop, self.has_early_drop()) {
            (false, true) => self.maintenance.reclamation.cancel_compaction(&mut self.index),
            (true, false) => self.maintenance.backoff_commit_count = 0,
            _ => {}
        }
        let Some(events) = self.commits.take_committed_events() else {
            // Only drops were committed. The rest is retried when maintenance has freed their space.
            self.maintenance.backoff_commit_count = 0;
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
        if self.commits.mark_durable() {
            tracing::info!("the store is writable again");
            self.events.push_back(StoreEvent::WriteRecovered);
        }
        self.events.extend(events);
        self.content.pending_blobs.forget_committed_blobs(&self.commits);
    }
}
