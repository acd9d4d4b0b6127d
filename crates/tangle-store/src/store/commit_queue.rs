//! The operations and events of the open commit and of the one in flight, and the sequence numbers.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;

use tangle_core::TangleId;

use crate::disk::is_out_of_space;
use crate::job::CommitTask;
use crate::limits::TARGET_RECORD_BYTES;
use crate::log::record::TangleNumber;
use crate::operation::{Operation, PendingEntries};
use crate::{BarrierId, Source, StoreEvent};

/// The metadata that a record's buffer reserves for each entry.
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

    pub fn get_durable_number(&self) -> u64 {
        self.durable_number
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.last_sequence
    }

    pub fn get_write_error(&self) -> Option<&str> {
        self.write_error.as_deref()
    }

    pub fn is_disk_full(&self) -> bool {
        self.write_error.is_some() && self.is_disk_full
    }

    pub fn is_sealed(&self, segment: u32) -> bool {
        self.sealed_segment == Some(segment)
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

    pub fn request_barrier(&mut self, ready_events: &mut VecDeque<StoreEvent>) -> BarrierId {
        self.barrier_count += 1;
        let barrier = BarrierId(self.barrier_count);
        self.emit_when_durable(self.last_needed_number, StoreEvent::BarrierReached { barrier }, ready_events);
        barrier
    }

    pub fn track_appends(&mut self) {
        self.appends.get_or_insert_default();
    }

    pub fn record_append(&mut self, tangle: &TangleId, range: Range<u32>) {
        if let Some(appends) = &mut self.appends {
            appends.push((*tangle, range));
        }
    }

    pub fn take_appends(&mut self) -> Vec<(TangleId, Range<u32>)> {
        self.appends.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Adds entry `index` of `tangle`, which has `bytes`, to the size and to the `Committed` events of the open commit.
    #[inline]
    pub fn record_entry(&mut self, tangle: &TangleId, index: u32, (source, sequence): (Source, u64), bytes: usize) {
        self.open.bytes += bytes;
        match self.open.events.last_mut() {
            Some(StoreEvent::Committed { tangle: last_tangle, range, source: last_source, first_sequence })
                if last_tangle == tangle
                    && *last_source == source
                    && *first_sequence + range.len() as u64 == sequence =>
            {
                range.end += 1;
            }
            _ => {
                let (range, first_sequence) = (index..index + 1, sequence);
                self.open.events.push(StoreEvent::Committed { tangle: *tangle, range, source, first_sequence });
            }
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
    pub fn get_open_record(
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
                content_metadata: Vec::with_capacity(expected_count * TYPICAL_METADATA_BYTES),
                control_offsets: Vec::new(),
                control_length: 0,
                posts: Vec::with_capacity(expected_count),
                payload_length: 0,
                has_own_posts: false,
            };
            self.operations.push(Operation::Entries(entries));
        }
        let Some(Operation::Entries(entries)) = self.operations.last_mut() else { unreachable!() };
        entries
    }

    pub fn start_commit(&mut self) -> Option<CommitTask> {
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

    /// Returns the events of the commit that has just been written. If that had only the drops that go ahead of a failed
    /// commit, it returns `None`, and the failed commit awaits its retry.
    pub fn take_committed_events(&mut self) -> Option<Vec<StoreEvent>> {
        self.is_awaiting_retry |= self.in_flight.is_none();
        self.in_flight.take().map(|commit| commit.events)
    }

    /// Makes the last started commit durable. Returns whether that ends a write error.
    pub fn mark_durable(&mut self) -> bool {
        self.durable_number = self.started_number;
        self.values.retain(|_, (_, commit_number)| *commit_number > self.started_number);
        self.drop_markers.retain(|key, _| self.values.contains_key(key));
        self.write_error.take().is_some()
    }

    /// Merges the commit of `operations`, which has failed with `error`, into the open one.
    pub fn requeue_commit(&mut self, operations: Vec<Operation>, error: &io::Error) {
        let failed = self.in_flight.take().unwrap_or_default();
        self.operations.splice(..0, operations);
        self.open.events.splice(..0, failed.events);
        self.open.bytes += failed.bytes;
        self.request_commit();
        (self.is_awaiting_retry, self.is_disk_full) = (true, is_out_of_space(error));
        let error = error.to_string();
        if self.write_error.replace(error.clone()).is_none() {
            tracing::error!(error, "cannot write to the store; nothing new is durable until a retry succeeds");
        }
    }

    pub fn allow_retry(&mut self) {
        self.is_awaiting_retry = false;
    }
}
