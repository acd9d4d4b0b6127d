//! The index of the durable log. Commits and recovery update it through the same `apply_change`, which reads nothing.
//!
//! What grows with a store's age is only in the tree: the locations of records, and the arrival sequence. Tangles and
//! values are in the tree and in memory.

pub(crate) mod arrivals;
pub(crate) mod blob_listings;
pub(crate) mod catalog;
pub(crate) mod change;
mod complete_ranges;
mod rebuild;
pub(crate) mod recovery;
mod replay;
pub(crate) mod schema;
mod tangle_map;
mod values;

use std::collections::BTreeSet;
use std::io;

use tangle_core::{IdentityId, PostId, TangleId};

use self::arrivals::ArrivalRun;
use self::blob_listings::BlobListings;
use self::change::{Change, Effect, NewEntries};
use self::schema::*;
pub(crate) use self::tangle_map::TangleMap;
use self::values::ValueMap;
use crate::log::frame::LogPosition;
use crate::log::record::{LogFile, TangleNumber};
use crate::log::sequences::UNTRACKED;
use crate::serialization::encode_value;
use crate::tree::{Cell, GLOBAL_SPACE, Memtable, MergeOutcome, MergeTask, Tree, build_key};

pub(crate) struct Index {
    pub header: Header,
    pub tangles: TangleMap,
    pub values: ValueMap,
    /// The size of all `Held` records.
    pub held_bytes: u64,
    pub tree: Tree,
    /// Must be cleared when blob rows change other than by `put_row`.
    pub blob_listings: BlobListings,
    /// The files whose stale records this process has tried to zero in place, and that have got no others since.
    pub zeroed_files: BTreeSet<LogFile>,
    /// The position from which a restart would replay the log.
    pub flushed_end: LogPosition,
    /// The last arrival sequence number of the last flush by this process, or 0.
    pub flushed_sequence: u64,
    /// The growth of the log since the last freeze.
    pub unfrozen_bytes: u64,
    /// Whether a value with a new key was written since then, so that only the log has it.
    pub has_new_values: bool,
    /// The header that belongs to the tree's frozen rows.
    frozen_header: Option<Header>,
    /// What is newer in memory than in the tree.
    dirty_tangles: BTreeSet<TangleNumber>,
    dirty_values: BTreeSet<Vec<u8>>,
    recent_arrivals: Vec<ArrivalRun>,
}

impl Index {
    fn new(tree: Tree, header: Header) -> Self {
        Self {
            flushed_end: header.end,
            flushed_sequence: 0,
            header,
            tangles: TangleMap::default(),
            values: ValueMap::default(),
            held_bytes: 0,
            tree,
            blob_listings: BlobListings::default(),
            zeroed_files: BTreeSet::new(),
            unfrozen_bytes: 0,
            has_new_values: false,
            frozen_header: None,
            dirty_tangles: BTreeSet::new(),
            dirty_values: BTreeSet::new(),
            recent_arrivals: Vec::new(),
        }
    }

    /// Loads a tangle or a value from its row in the tree or the catalog.
    fn load_row(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        if let Some(number) = parse_tangle_key(key) {
            let indexed: IndexedTangle = decode_row(value)?;
            self.held_bytes += indexed.held_records.iter().map(|location| u64::from(location.length)).sum::<u64>();
            self.tree.add_space(get_space(number));
            *self.tangles.get_or_insert_with(number, IndexedTangle::default) = indexed;
        } else if let [VALUE_PREFIX, key @ ..] = key {
            self.values.insert(key, value.to_vec());
        }
        Ok(())
    }

    /// Returns the size of all segments and packs.
    pub fn get_log_bytes(&self) -> u64 {
        self.header.files.values().map(|usage| u64::from(usage.length)).sum()
    }

    /// Returns `None` for a relay's store.
    pub fn get_own_identity(&self) -> Option<IdentityId> {
        Some(PostId(*self.values.get(OWN_IDENTITY_KEY)?.first_chunk()?))
    }

    pub fn get_epoch(&self, tangle: TangleNumber) -> u32 {
        self.tangles.get(&tangle).map_or(0, |indexed| indexed.truncations.get_epoch())
    }

    pub fn set_end(&mut self, end: LogPosition) {
        self.header.end = end;
        self.header.files.entry(LogFile::Segment(end.segment)).or_default().length = end.offset;
    }

    pub fn apply_change(&mut self, Change { location, effect }: Change) {
        self.unfrozen_bytes += u64::from(location.length);
        let usage = self.header.files.entry(location.file).or_default();
        match effect {
            Some(Effect::Entries(..)) => usage.entries_record_count += 1,
            Some(Effect::Held(_) | Effect::Blobs(..)) => {}
            // Compaction does not copy these, since the catalog has their result.
            _ => usage.garbage_bytes += location.length,
        }
        match effect {
            Some(Effect::Entries(tangle, entries)) => self.append_entries(tangle, &entries),
            Some(Effect::Tangle(tangle, id, truncations)) => self.describe_tangle(tangle, id, truncations),
            Some(Effect::DropTangle(tangle)) => self.remove_tangle(tangle),
            Some(Effect::Held(tangle)) => {
                self.change_tangle(tangle).held_records.push(location);
                self.held_bytes += u64::from(location.length);
            }
            Some(Effect::ClearHeld(tangle)) => self.clear_held_records(tangle),
            Some(Effect::Value(key, value)) => {
                if value.is_some() && key.starts_with(ERASURE_PREFIX) {
                    self.force_removal_of_stale_posts();
                }
                if key.starts_with(LOST_POSTS_PREFIX) {
                    self.add_stale_posts(location.file, 0);
                }
                if let Some(sequence) = key.strip_prefix(LATE_ARRIVAL_PREFIX).and_then(|suffix| suffix.first_chunk()) {
                    self.header.last_sequence = self.header.last_sequence.max(u64::from_be_bytes(*sequence));
                }
                self.has_new_values |= value.is_some() && !self.values.contains_key(&key);
                match value {
                    Some(value) => self.values.insert(&key, value),
                    None => self.values.remove(&key),
                }
                self.dirty_values.insert(key);
            }
            Some(Effect::Blobs(tangle, table, blobs)) => {
                // A banned post's only copy may be one from before its tangle was dropped or truncated.
                if table == Table::Withheld {
                    self.force_removal_of_stale_posts();
                }
                self.change_tangle(tangle).stored_bytes += u64::from(location.length);
                for (index, blob) in blobs {
                    self.put_row(tangle, table, index, blob.as_ref().map_or(Cell::new(None), encode_row));
                    self.update_missing_row(tangle, table, index, blob);
                }
            }
            Some(Effect::AppliedChanges(tangle, progress))
                if self
                    .tangles
                    .get(&tangle)
                    .is_some_and(|indexed| indexed.changes.generation <= progress.generation) =>
            {
                self.change_tangle(tangle).changes = progress;
            }
            Some(Effect::AppliedChanges(..)) | None => {}
        }
    }

    /// Applies what putting `blob`, or with `None` deleting it, means for the bytes that entry `index` lacks.
    fn update_missing_row(&mut self, tangle: TangleNumber, table: Table, index: u32, blob: Option<Blob>) {
        let indexed = self.change_tangle(tangle);
        let cell = match (table, blob) {
            (Table::Demands, Some(blob)) => {
                indexed.record_missing_entry(index);
                encode_row(&blob.epoch)
            }
            (Table::Withheld, Some(_)) => {
                indexed.withheld_end_index = indexed.withheld_end_index.max(index.saturating_add(1));
                Cell::new(None)
            }
            (Table::Demands, None) | (Table::Bodies | Table::Erased, Some(_)) => Cell::new(None),
            _ => return,
        };
        self.put_row(tangle, Table::Missing, !index, cell);
    }

    /// Forgets the damaged body of entry `index`, as a rebuild would. With `is_needed`, the body becomes a missing one.
    pub fn remove_body(&mut self, tangle: TangleNumber, index: u32, is_needed: bool) {
        self.put_row(tangle, Table::Bodies, index, Cell::new(None));
        if is_needed {
            self.change_tangle(tangle).record_missing_entry(index);
            self.put_row(tangle, Table::Missing, !index, encode_row(&self.get_epoch(tangle)));
        }
    }

    /// Returns the tangle for a change that the next flush stores, creating it if needed.
    pub fn change_tangle(&mut self, tangle: TangleNumber) -> &mut IndexedTangle {
        self.dirty_tangles.insert(tangle);
        self.tangles.get_or_insert_with(tangle, || {
            self.header.next_tangle_number.0 = self.header.next_tangle_number.0.max(tangle.0.saturating_add(1));
            self.tree.add_space(get_space(tangle));
            IndexedTangle::default()
        })
    }

    /// Lists the tangles that changed since the last freeze and have no digest.
    pub fn list_missing_digests(&self) -> Vec<(TangleNumber, TangleId)> {
        let get_id = |number| self.tangles.get(number).filter(|indexed| indexed.digest.is_none())?.id;
        self.dirty_tangles.iter().filter_map(|number| Some((*number, get_id(number)?))).collect()
    }

    /// Names the tangle, and applies those of `truncations` that are new.
    pub fn describe_tangle(&mut self, tangle: TangleNumber, id: TangleId, truncations: Truncations) {
        let indexed = self.change_tangle(tangle);
        indexed.id = Some(id);
        for &count in truncations.0.iter().skip(indexed.truncations.0.len()) {
            truncate_tangle(indexed, count);
        }
    }

    pub fn add_garbage(&mut self, file: LogFile, byte_count: u32) {
        self.header
            .files
            .entry(file)
            .and_modify(|usage| usage.garbage_bytes = usage.garbage_bytes.saturating_add(byte_count));
    }

    /// Counts `byte_count` bytes of former posts in `file` as garbage.
    pub fn add_stale_posts(&mut self, file: LogFile, byte_count: u32) {
        self.add_garbage(file, byte_count);
        self.zeroed_files.remove(&file);
        self.header.files.entry(file).and_modify(|usage| usage.has_stale_posts = true);
    }

    /// Has every file compacted that may hold a second copy of bytes that are about to be erased in place.
    fn force_removal_of_stale_posts(&mut self) {
        self.header.files.values_mut().for_each(|usage| usage.is_compaction_forced |= usage.has_stale_posts);
    }

    fn append_entries(&mut self, tangle: TangleNumber, entries: &NewEntries) {
        let (indexed, extent) = (self.change_tangle(tangle), entries.extent);
        if extent.epoch > indexed.truncations.get_epoch() {
            // Damage took the record of the truncation.
            truncate_tangle(indexed, extent.first_index);
        }
        // Only the rows of a tangle that has done nothing but grow are certain to be new.
        let is_fresh = extent.epoch == 0 && extent.first_index >= indexed.count;
        indexed.has_gap |= extent.first_index != indexed.count;
        entries.summary.detached_indexes.last().inspect(|index| indexed.record_missing_entry(**index));
        indexed.merge_end_index = indexed.merge_end_index.max(entries.summary.merge_end_index);
        indexed.stored_bytes += u64::from(extent.location.length);
        (indexed.count, indexed.digest) = (extent.get_range().end, entries.digest);
        for &(first_sequence, count) in entries.sequences.list_runs() {
            let previous = if first_sequence == UNTRACKED { self.header.last_sequence } else { first_sequence - 1 };
            self.header.last_sequence = self.header.last_sequence.max(previous.saturating_add(count.into()));
        }
        self.put_entry_rows(tangle, entries, is_fresh);
    }

    fn put_entry_rows(&mut self, tangle: TangleNumber, entries: &NewEntries, is_fresh: bool) {
        let extent = &entries.extent;
        self.put_row(tangle, Table::Extents, extent.get_range().end, Cell { is_fresh, ..encode_row(extent) });
        for index in &entries.summary.detached_indexes {
            self.put_row(tangle, Table::Missing, !index, Cell { is_fresh, ..encode_row(&extent.epoch) });
        }
        self.add_arrivals(tangle, extent, &entries.sequences);
    }

    fn put_row(&mut self, tangle: TangleNumber, table: Table, index: u32, cell: Cell) {
        if table == Table::Missing
            && cell.value.is_some()
            && let Some(indexed) = self.tangles.get_mut(&tangle)
        {
            indexed.complete_ranges.get_mut().remove_index(!index);
        }
        self.blob_listings.update_listing(tangle, table, index, cell.value.is_some());
        self.tree.put_cell(get_space(tangle), &table.build_key(index), cell);
    }

    fn clear_held_records(&mut self, tangle: TangleNumber) {
        for location in std::mem::take(&mut self.change_tangle(tangle).held_records) {
            self.add_stale_posts(location.file, location.length);
            self.held_bytes -= u64::from(location.length);
        }
    }

    fn remove_tangle(&mut self, tangle: TangleNumber) {
        self.clear_held_records(tangle);
        self.tangles.remove(&tangle);
        self.header.dropped_tangles.push(tangle);
    }

    /// Iterates over the values with `prefix` that were written since the last freeze.
    pub fn iterate_unfrozen_values(&self, prefix: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
        let keys = self.dirty_values.iter().filter(move |key| key.starts_with(prefix));
        keys.filter_map(|key| Some((key.as_slice(), self.values.get(key)?)))
    }

    /// Returns whether a flush has started and not succeeded.
    pub fn is_flush_pending(&self) -> bool {
        self.frozen_header.is_some()
    }

    /// Returns the task that makes the index durable up to the present end of the log, or repeats a failed one.
    pub fn start_flush(&mut self) -> MergeTask {
        if !self.is_flush_pending() {
            self.freeze_rows();
            (self.unfrozen_bytes, self.has_new_values) = (0, false);
        }
        self.tree.start_flush(encode_value(self.frozen_header.get_or_insert_with(|| self.header.clone())))
    }

    /// Completes a flush or a step of a merge.
    pub fn finish_task(&mut self, outcome: MergeOutcome) -> io::Result<()> {
        self.tree.finish_task(outcome)?;
        if let Some(header) = self.frozen_header.take_if(|_| !self.tree.has_frozen_rows()) {
            (self.flushed_end, self.flushed_sequence) = (header.end, header.last_sequence);
        }
        Ok(())
    }

    /// Freezes the tree's rows, together with everything that is newer in memory.
    fn freeze_rows(&mut self) {
        self.put_recent_arrivals();
        let tangles = std::mem::take(&mut self.dirty_tangles)
            .into_iter()
            .map(|tangle| (build_tangle_key(tangle), self.tangles.get(&tangle).map_or(Cell::new(None), encode_row)));
        let values = std::mem::take(&mut self.dirty_values).into_iter().map(|key| {
            let cell = Cell::new(self.values.get(&key).map(|value| value.to_vec().into()));
            ([VALUE_PREFIX].into_iter().chain(key).collect(), cell)
        });
        let cells = tangles.chain(values).map(|(key, cell)| (build_key(GLOBAL_SPACE, &key), cell));
        self.tree.freeze_rows_with(Memtable::from_cells(cells));
    }
}

fn truncate_tangle(indexed: &mut IndexedTangle, count: u32) {
    indexed.truncations.0.push(count);
    indexed.merge_end_index = indexed.merge_end_index.min(count);
    indexed.changes.restart();
    indexed.stored_bytes = indexed.stored_bytes / u64::from(indexed.count.max(1)) * u64::from(count.min(indexed.count));
    (indexed.count, indexed.digest, indexed.has_gap) = (count.min(indexed.count), None, false);
}
