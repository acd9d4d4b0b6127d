//! Queues blobs for the next commit, and lets reads see them meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use tangle_core::TangleId;

use crate::index::schema::{Blob, Table};
use crate::limits::TARGET_RECORD_BYTES;
use crate::log::record::TangleNumber;
use crate::operation::Operation;
use crate::reader::TangleReader;
use crate::store::commit_queue::CommitQueue;
use crate::{Result, Store, StoreEvent};

/// A tangle's blobs, or `None` for their deletions, each with the number of the commit that it awaits.
pub(crate) type TangleBlobs = BTreeMap<(Table, u32), (Option<Bytes>, u64)>;

#[derive(Default)]
pub(in crate::store) struct PendingBlobs {
    tangles: BTreeMap<TangleNumber, Arc<TangleBlobs>>,
    oldest_commit: Option<u64>,
}

impl PendingBlobs {
    pub fn discard_tangle(&mut self, tangle: TangleNumber) {
        self.tangles.remove(&tangle);
    }

    pub fn forget_committed_blobs(&mut self, commits: &CommitQueue) {
        let Self { tangles, oldest_commit } = self;
        if oldest_commit.is_some_and(|commit| commits.is_durable(commit)) {
            tangles.retain(|_, blobs| {
                Arc::make_mut(blobs).retain(|_, (_, commit)| !commits.is_durable(*commit));
                !blobs.is_empty()
            });
            *oldest_commit = tangles.values().flat_map(|blobs| blobs.values()).map(|(_, commit)| *commit).min();
        }
    }

    pub fn get_snapshot(&self, tangle: TangleNumber) -> Option<Arc<TangleBlobs>> {
        self.tangles.get(&tangle).cloned()
    }
}

impl TangleReader {
    fn get_pending_blob(&self, table: Table, index: u32) -> Option<&Option<Bytes>> {
        Some(&self.pending_blobs.as_ref()?.get(&(table, index))?.0)
    }

    /// Returns the supplied body of entry `index` while it awaits its commit, unless its erasure is pending too.
    pub(super) fn get_pending_body(&self, index: u32) -> Option<&Bytes> {
        self.get_pending_blob(Table::Bodies, index)?.as_ref().filter(|_| !self.erasures.indexes.contains(&index))
    }

    /// Like `read_blob`, but includes the changes that await their commit.
    pub(super) fn read_latest_blob(&self, table: Table, index: u32) -> io::Result<Option<Option<Bytes>>> {
        self.get_pending_blob(table, index)
            .map_or_else(|| self.read_blob(table, index), |blob| Ok(blob.clone().map(Some)))
    }

    fn list_durable_blobs(&self, table: Table, range: RangeInclusive<u32>) -> io::Result<BTreeSet<u32>> {
        if let Some(indexes) = self.blob_listings.get_indexes(self.number, table) {
            return Ok(if range == (0..=u32::MAX) { indexes.clone() } else { indexes.range(range).copied().collect() });
        }
        let mut indexes = BTreeSet::new();
        if table != Table::Withheld || *range.start() < self.indexed.withheld_end_index {
            for row in table.scan_rows::<Blob>(&self.tree.pin_version(), self.number, *range.start()) {
                match row? {
                    (index, _) if index > *range.end() => break,
                    (index, blob) => indexes
                        .extend(table.is_blob_live(index, blob.epoch, &self.indexed.truncations).then_some(index)),
                }
            }
        }
        Ok(indexes)
    }

    /// Lists the blobs of `table` in `range`, including the changes that await their commit.
    pub(super) fn list_latest_blobs(&self, table: Table, range: RangeInclusive<u32>) -> io::Result<BTreeSet<u32>> {
        let mut indexes = self.list_durable_blobs(table, range.clone())?;
        let keys = (table, *range.start())..=(table, *range.end());
        for (&(_, index), (blob, _)) in self.pending_blobs.iter().flat_map(|blobs| blobs.range(keys.clone())) {
            _ = if blob.is_some() { indexes.insert(index) } else { indexes.remove(&index) };
        }
        Ok(indexes)
    }

    /// Returns at least those of the ascending `indexes` whose bytes are not to be served.
    pub(in crate::store) fn list_withheld(&self, indexes: &[u32]) -> io::Result<BTreeSet<u32>> {
        const MAX_SCANNED_GAP: u32 = 256;
        let mut withheld = BTreeSet::new();
        if self.indexed.withheld_end_index > 0 || self.pending_blobs.is_some() {
            for run in indexes.chunk_by(|previous, next| next - previous <= MAX_SCANNED_GAP) {
                withheld.extend(self.list_latest_blobs(Table::Withheld, run[0]..=run[run.len() - 1])?);
            }
        }
        Ok(withheld)
    }
}

impl Store {
    /// Saves later reads the scan of `table`, which is that of a post's parts or releases.
    pub(super) fn cache_blob_listing(&mut self, tangle: &TangleId, table: Table) -> Result<()> {
        let number = self.tangles.get(tangle).and_then(|state| state.number);
        if let Some(number) = number.filter(|number| self.index.blob_listings.get_indexes(*number, table).is_none()) {
            let indexes = self.read_content(tangle, move |reader| reader.list_durable_blobs(table, 0..=u32::MAX))?;
            self.index.blob_listings.add_listing(number, table, indexes);
        }
        Ok(())
    }

    /// Puts `blobs` in the next commit. A second copy of a body or a part would escape erasure.
    pub(super) fn put_blobs(&mut self, tangle: &TangleId, table: Table, mut blobs: Vec<(u32, Bytes)>) {
        blobs.sort_by_key(|(index, _)| *index);
        blobs.dedup_by_key(|(index, _)| *index);
        let mut remaining = blobs.as_slice();
        while !remaining.is_empty() {
            let totals =
                remaining.iter().scan(0, |total, (_, blob)| Some(std::mem::replace(total, *total + blob.len())));
            let (record, rest) = remaining.split_at(totals.take_while(|total| *total < TARGET_RECORD_BYTES).count());
            let (indexes, contents) = record.iter().cloned().unzip();
            self.queue_blob_record(tangle, table, indexes, contents);
            remaining = rest;
        }
    }

    pub(super) fn delete_blobs(&mut self, tangle: &TangleId, table: Table, indexes: Vec<u32>) {
        if !indexes.is_empty() {
            self.queue_blob_record(tangle, table, indexes, Vec::new());
        }
    }

    fn queue_blob_record(&mut self, tangle: &TangleId, table: Table, indexes: Vec<u32>, blobs: Vec<Bytes>) {
        if table == Table::Withheld && !blobs.is_empty() {
            self.content.changed_entries.add_entries(tangle, &indexes);
        }
        let (tangle, commit) = (self.begin_write(tangle), self.commits.request_commit());
        self.content.pending_blobs.oldest_commit.get_or_insert(commit);
        if let Some((indexed, &index)) =
            self.index.tangles.get_mut(&tangle).zip(indexes.last()).filter(|_| table == Table::Demands)
        {
            indexed.record_missing_entry(index);
        }
        let pending = Arc::make_mut(self.content.pending_blobs.tangles.entry(tangle).or_default());
        for (position, &index) in indexes.iter().enumerate() {
            pending.insert((table, index), (blobs.get(position).cloned(), commit));
        }
        let operation = Operation::Blobs { tangle, epoch: self.index.get_epoch(tangle), table, indexes, blobs };
        let bytes = operation.estimate_bytes();
        self.commits.push_operation(operation, bytes);
    }

    /// Emits `event` once everything that is queued now is durable.
    pub(super) fn emit_after_commit(&mut self, event: StoreEvent) {
        self.record_watched_arrivals(&event);
        self.commits.emit_when_durable(self.commits.get_last_needed_number(), event, &mut self.events);
    }
}
