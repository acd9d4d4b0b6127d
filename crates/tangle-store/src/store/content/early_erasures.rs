//! Frees the space of evicted bytes ahead of a commit that has failed, which makes room for that commit on a full disk.
//!
//! An eviction's records stay in the failed commit, and copies of them are written in small frames of their own. The
//! bytes are zeroed after that, so a crash leaves what a crash during any erasure leaves. The usual erasure follows the
//! failed commit's retry, and does the accounting.

use std::collections::VecDeque;

use bytes::Bytes;
use tangle_core::TangleId;

use super::erasure::{build_erasure_key, encode_erased_blob, get_erasure};
use super::state::EntryState;
use crate::index::Index;
use crate::index::schema::Table;
use crate::job::{CommitOutcome, CommitTask};
use crate::log::record::{LogFile, Slot, TangleNumber};
use crate::maintenance::erasure::{Erasure, erase_in_place, list_erasure_slots};
use crate::operation::Operation;
use crate::store::maintenance::{MaintenanceTask, create_task};
use crate::store::reclamation::create_reserve;
use crate::{Result, Store};

/// The records of this many erasures fit into the space of the reserve file.
const MAX_FRAME_ERASURES: usize = 32;
/// An upper estimate of what one erasure adds to a frame.
const ERASURE_RECORD_BYTES: u32 = 160;
/// The usual block size of a file system, which frees only whole blocks.
const BLOCK_BYTES: u32 = 4096;

struct EarlyErasure {
    tangle: TangleNumber,
    erasure: Erasure,
    /// The entry's index with its blob of [`Table::Erased`], unless it has parts.
    blob: Option<(u32, Bytes)>,
    /// The owner's key and value that tell of the eviction.
    marker: (Vec<u8>, Vec<u8>),
    /// A frame has only whole groups, because the block between two parts of one would not be freed.
    is_group_start: bool,
    /// The commit that has the same records.
    commit_number: u64,
}

/// The progress of the first erasures in the queue.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Queued,
    Writing(usize),
    Durable(usize),
    Zeroing,
    /// The next failure of the commit ends it.
    Failed,
}

#[derive(Default)]
pub(in crate::store) struct EarlyErasures {
    queue: VecDeque<EarlyErasure>,
    stage: Stage,
}

impl EarlyErasures {
    pub fn is_in_progress(&self) -> bool {
        !matches!(self.stage, Stage::Queued | Stage::Failed)
    }

    pub(super) fn discard_tangle(&mut self, tangle: TangleNumber) {
        self.queue.retain(|erasure| erasure.tangle != tangle);
    }

    pub fn is_writing(&self) -> bool {
        matches!(self.stage, Stage::Writing(_))
    }

    /// Returns the frame of the first erasures, which are those of `tangle`.
    fn start_commit(&mut self, tangle: TangleNumber, index: &Index) -> Option<CommitTask> {
        let Self { queue, stage } = Some(self).filter(|this| this.stage == Stage::Queued)?;
        let count = (1..=MAX_FRAME_ERASURES).rfind(|&count| queue.get(count).is_none_or(|next| next.is_group_start))?;
        let erasures = Vec::from_iter(queue.iter().take(count).take_while(|next| next.tangle == tangle));
        *stage = Stage::Writing(erasures.len());
        let (indexes, blobs): (Vec<_>, Vec<_>) = erasures.iter().filter_map(|erasure| erasure.blob.clone()).unzip();
        let (epoch, table) = (index.get_epoch(tangle), Table::Erased);
        let operation = (!blobs.is_empty()).then_some(Operation::Blobs { tangle, epoch, table, indexes, blobs });
        let value_changes = erasures.iter().map(|next| (build_erasure_key(tangle, next.erasure), Some(Vec::new())));
        let marker = erasures.last().map(|last| (last.marker.0.clone(), Some(last.marker.1.clone())));
        Some(CommitTask {
            operations: Vec::from_iter(operation),
            value_changes: value_changes.chain(marker).collect(),
            frees_space: true,
        })
    }

    pub fn finish_commit(&mut self, outcome: CommitOutcome, index: &mut Index) {
        self.stage = match (outcome, self.stage) {
            (Ok(changes), Stage::Writing(count)) => {
                changes.into_iter().for_each(|change| index.apply_change(change));
                Stage::Durable(count)
            }
            _ => Stage::Failed,
        };
    }

    /// Takes the end of an attempt to commit, after which the commits up to `durable_number` are durable.
    pub fn handle_commit(&mut self, durable_number: u64) {
        let durable_count = self.queue.partition_point(|erasure| erasure.commit_number <= durable_number);
        self.queue.drain(..durable_count);
        if self.stage == Stage::Failed || (durable_count > 0 && self.stage != Stage::Zeroing) {
            self.stage = Stage::Queued;
        }
    }
}

impl Store {
    /// Tells whether a commit has failed, and [`evict_all_content`](Self::evict_all_content) can free more space for it now.
    pub fn can_evict_early(&self) -> bool {
        self.get_write_error().is_some()
            && self.content.early_erasures.queue.is_empty()
            && self.content.early_erasures.stage == Stage::Queued
    }

    /// Splits `states` into groups whose bytes are adjacent on the disk, and returns those that free more space than their
    /// records take. The others would use up the reserve file's space, so they await the usual commit.
    pub(super) fn group_early_erasures<'a>(
        &mut self,
        tangle: &TangleId,
        states: &'a [EntryState],
    ) -> Result<Vec<&'a [EntryState]>> {
        let erasures = Vec::from_iter(states.iter().map(get_erasure));
        let slots = self.read_content(tangle, move |reader| list_erasure_slots(reader, &erasures))?;
        let runs = slots.chunk_by(|left, right| {
            left.last().zip(right.first()).is_some_and(|(left, right)| is_adjacent(left, right))
        });
        let (mut groups, mut start) = (Vec::new(), 0);
        for group in runs.flat_map(|run| run.chunks(MAX_FRAME_ERASURES)) {
            if count_freed_bytes(&group.concat()) > group.len() as u32 * ERASURE_RECORD_BYTES {
                groups.push(&states[start..start + group.len()]);
            }
            start += group.len();
        }
        Ok(groups)
    }

    /// Must follow `erase_entries` for the states in `groups`.
    pub(super) fn queue_early_erasures(
        &mut self,
        tangle: &TangleId,
        groups: &[&[EntryState]],
        (key, value): (&[u8], &[u8]),
    ) {
        for (position, state) in groups.iter().flat_map(|group| group.iter().enumerate()) {
            let (tangle, commit_number) = (self.begin_write(tangle), self.commits.get_open_number());
            let (erasure, blob) = (get_erasure(state), encode_erased_blob(state));
            let (marker, is_group_start) = ((key.to_vec(), value.to_vec()), position == 0);
            self.content.early_erasures.queue.push_back(EarlyErasure {
                tangle,
                erasure,
                blob,
                marker,
                is_group_start,
                commit_number,
            });
        }
    }

    /// Returns the tangle of the first erasure, unless a truncation awaits its commit: that changes the log indexes.
    fn find_early_tangle(&self) -> Option<TangleNumber> {
        let is_due = self.get_write_error().is_some() && self.commits.is_durable(self.maintenance.awaited_commit);
        Some(self.content.early_erasures.queue.front().filter(|_| is_due)?.tangle)
    }

    pub(in crate::store) fn start_early_commit(&mut self) -> Option<CommitTask> {
        let tangle = self.find_early_tangle()?;
        self.content.early_erasures.start_commit(tangle, &self.index)
    }

    pub(in crate::store) fn start_early_erasure(&mut self) -> Option<MaintenanceTask> {
        let Stage::Durable(count) = self.content.early_erasures.stage else { return None };
        let (reader, options) = (self.create_reader(self.find_early_tangle()?)?, self.options.clone());
        // Its index lacks these erasures, so it would take the zeros for damage.
        self.maintenance.reclamation.cancel_compaction(&mut self.index);
        let erasures = Vec::from_iter(self.content.early_erasures.queue.drain(..count).map(|next| next.erasure));
        self.content.early_erasures.stage = Stage::Zeroing;
        let work =
            move || erase_in_place(&reader, &erasures).map(|_| create_reserve(&*reader.tree.get_disk().disk, &options));
        Some(create_task(work, |store, result| {
            store.index.tree.get_reader().get_disk().discard_prefetched_reads();
            store.content.early_erasures.stage = Stage::Queued;
            result
        }))
    }
}

fn is_adjacent((left_file, left): &(LogFile, Slot), (right_file, right): &(LogFile, Slot)) -> bool {
    left_file == right_file && left.offset + left.length == right.offset
}

/// Returns the size of the whole blocks that the ranges of adjacent `slots` cover.
fn count_freed_bytes(slots: &[(LogFile, Slot)]) -> u32 {
    let count_blocks = |range: &[(LogFile, Slot)]| {
        let (first, last) = (range[0].1, range[range.len() - 1].1);
        ((last.offset + last.length) / BLOCK_BYTES).saturating_sub(first.offset.div_ceil(BLOCK_BYTES))
    };
    slots.chunk_by(is_adjacent).map(count_blocks).fold(0, u32::saturating_add).saturating_mul(BLOCK_BYTES)
}
