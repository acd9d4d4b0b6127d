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
use crate::Store;
use crate::index::schema::Table;
use crate::job::{CommitOutcome, CommitTask};
use crate::log::record::TangleNumber;
use crate::maintenance::erasure::{Erasure, erase_in_place};
use crate::operation::Operation;
use crate::store::maintenance::{MaintenanceTask, create_task};
use crate::store::reclamation::create_reserve;

/// The records of this many erasures fit into the space of the reserve file.
const MAX_FRAME_ERASURES: usize = 32;

struct EarlyErasure {
    tangle: TangleNumber,
    erasure: Erasure,
    /// The entry's index with its blob of [`Table::Erased`], unless it has parts.
    blob: Option<(u32, Bytes)>,
    /// The owner's key and value that tell of the eviction.
    marker: (Vec<u8>, Vec<u8>),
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
    pub fn is_writing(&self) -> bool {
        matches!(self.stage, Stage::Writing(_))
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
            && self.early_erasures.queue.is_empty()
            && self.early_erasures.stage == Stage::Queued
    }

    /// Must follow `erase_entries` for `states`.
    pub(super) fn queue_early_erasures(
        &mut self,
        tangle: &TangleId,
        states: &[EntryState],
        (key, value): (&[u8], &[u8]),
    ) {
        for state in states {
            let (tangle, commit_number) = (self.begin_write(tangle), self.commits.get_open_number());
            let (erasure, blob) = (get_erasure(state), encode_erased_blob(state));
            let marker = (key.to_vec(), value.to_vec());
            self.early_erasures.queue.push_back(EarlyErasure { tangle, erasure, blob, marker, commit_number });
        }
    }

    /// Returns the tangle of the first erasure, unless a truncation awaits its commit: that changes the log indexes.
    fn find_early_tangle(&self) -> Option<TangleNumber> {
        let is_due = self.get_write_error().is_some() && self.commits.is_durable(self.maintenance.awaited_commit);
        Some(self.early_erasures.queue.front().filter(|_| is_due)?.tangle)
    }

    pub(in crate::store) fn start_early_commit(&mut self) -> Option<CommitTask> {
        let tangle = self.find_early_tangle().filter(|_| self.early_erasures.stage == Stage::Queued)?;
        let EarlyErasures { queue, stage } = &mut self.early_erasures;
        let erasures = Vec::from_iter(queue.iter().take(MAX_FRAME_ERASURES).take_while(|next| next.tangle == tangle));
        *stage = Stage::Writing(erasures.len());
        let (indexes, blobs): (Vec<_>, Vec<_>) = erasures.iter().filter_map(|erasure| erasure.blob.clone()).unzip();
        let (epoch, table) = (self.index.get_epoch(tangle), Table::Erased);
        let operation = (!blobs.is_empty()).then_some(Operation::Blobs { tangle, epoch, table, indexes, blobs });
        let value_changes = erasures.iter().map(|next| (build_erasure_key(tangle, next.erasure), Some(Vec::new())));
        let marker = erasures.last().map(|last| (last.marker.0.clone(), Some(last.marker.1.clone())));
        Some(CommitTask {
            operations: Vec::from_iter(operation),
            value_changes: value_changes.chain(marker).collect(),
            frees_space: true,
        })
    }

    pub(in crate::store) fn finish_early_commit(&mut self, outcome: CommitOutcome) {
        self.early_erasures.stage = match (outcome, self.early_erasures.stage) {
            (Ok(changes), Stage::Writing(count)) => {
                changes.into_iter().for_each(|change| self.index.apply_change(change));
                Stage::Durable(count)
            }
            _ => Stage::Failed,
        };
    }

    pub(in crate::store) fn start_early_erasure(&mut self) -> Option<MaintenanceTask> {
        let Stage::Durable(count) = self.early_erasures.stage else { return None };
        let (reader, options) = (self.create_reader(self.find_early_tangle()?)?, self.options.clone());
        // Its index lacks these erasures, so it would take the zeros for damage.
        self.cancel_compaction();
        let erasures = Vec::from_iter(self.early_erasures.queue.drain(..count).map(|next| next.erasure));
        self.early_erasures.stage = Stage::Zeroing;
        let work =
            move || erase_in_place(&reader, &erasures).map(|_| create_reserve(&*reader.tree.get_disk().disk, &options));
        Some(create_task(work, |store, result| {
            store.index.tree.get_reader().get_disk().discard_prefetched_reads();
            store.early_erasures.stage = Stage::Queued;
            result
        }))
    }
}
