//! Derives all rows of the index again from the segments and packs, given the tangles and values.

use std::collections::BTreeMap;
use std::io;

use super::Index;
use super::change::{Change, Effect};
use super::schema::{Blob, Extent, FileUsage, Table, get_space};
use crate::disk::Disk;
use crate::log::record::{LogFile, Record, TangleNumber};
use crate::log::scanner::RecordScanner;
use crate::serialization::encode_value;
use crate::tree::{Cell, TreeReader};

impl Index {
    /// Returns an index with the same tangles and values and an empty tree, for `rebuild_durably` in a job. Later
    /// changes stay in this index, which `adopt_rebuilt` completes.
    pub fn start_rebuild(&mut self) -> Self {
        self.freeze_rows();
        (self.frozen_header, self.unfrozen_bytes) = (Some(self.header.clone()), 0);
        let index = Self::new(self.tree.create_successor(), self.header.clone());
        Self { tangles: self.tangles.clone(), values: self.values.clone(), ..index }
    }

    pub fn rebuild_durably(&mut self, disk: &dyn Disk, max_memtable_bytes: usize) -> io::Result<()> {
        self.rebuild_rows(disk, max_memtable_bytes)?;
        self.freeze_rows();
        self.tree.flush_blocking(encode_value(&self.header))
    }

    /// Takes the tree of `rebuilt` if `result` is a success, and returns the tangles that have lost records.
    pub fn adopt_rebuilt(&mut self, rebuilt: Self, result: io::Result<()>) -> io::Result<Vec<TangleNumber>> {
        self.tree.finish_successor(rebuilt.tree, result.is_ok());
        self.blob_listings = Default::default();
        result?;
        for (number, indexed) in self.tangles.iter_mut() {
            // The rebuilt tree lists fulfilled demands and unreadable bodies, which earlier scans have not seen.
            (indexed.complete_ranges, indexed.missing_end_index) = Default::default();
            self.dirty_tangles.extend(indexed.has_detached_entries.then_some(number));
        }
        (self.frozen_header, self.flushed_end) = (None, rebuilt.header.end);
        for (file, rebuilt_usage) in rebuilt.header.files {
            let usage = self.header.files.entry(file).or_default();
            usage.garbage_bytes = usage.garbage_bytes.max(rebuilt_usage.garbage_bytes);
            usage.has_stale_posts |= rebuilt_usage.has_stale_posts;
        }
        Ok(rebuilt.tangles.iter().filter(|(_, indexed)| indexed.has_gap).map(|(number, _)| number).collect())
    }

    /// Lists the tangles with rows in [`Table::Missing`], each with the lowest and the highest log index of those.
    pub fn list_missing_bounds(&self) -> io::Result<Vec<(TangleNumber, Vec<u32>)>> {
        let (tree, mut tangles) = (self.tree.get_reader().pin_version(), Vec::new());
        for (number, indexed) in self.tangles.iter().filter(|(_, indexed)| indexed.has_detached_entries) {
            let mut indexes = Vec::new();
            for row in Table::Missing.scan_rows::<u32>(&tree, number, 0) {
                let (key, epoch) = row?;
                if !key < indexed.truncations.get_limit(epoch) {
                    indexes.truncate(1);
                    indexes.push(!key);
                }
            }
            indexes.reverse();
            tangles.extend((!indexes.is_empty()).then_some((number, indexes)));
        }
        Ok(tangles)
    }

    /// Fills the empty tree, and sets each file's usage and each tangle's `has_gap`.
    pub(super) fn rebuild_rows(&mut self, disk: &dyn Disk, max_memtable_bytes: usize) -> io::Result<()> {
        self.recent_arrivals.clear();
        self.dirty_tangles = self.tangles.keys().collect();
        self.dirty_values = self.values.iterate_prefix(&[]).map(|(key, _)| key.to_vec()).collect();
        self.tangles.keys().for_each(|tangle| self.tree.add_space(get_space(tangle)));
        let mut rebuild = Rebuild { index: self, max_memtable_bytes, live_bytes: BTreeMap::new() };
        // Segments come before packs, and old packs before new ones, so a merged record replaces its sources.
        for (file, FileUsage { length, .. }) in rebuild.index.header.files.clone() {
            rebuild.scan_file(disk, file, length)?;
        }
        for tangle in rebuild.index.dirty_tangles.clone() {
            rebuild.check_extents(tangle)?;
            rebuild.update_missing_rows(tangle)?;
        }
        for (file, usage) in &mut rebuild.index.header.files {
            let live_bytes = rebuild.live_bytes.get(file).copied().unwrap_or(0);
            usage.garbage_bytes = usage.garbage_bytes.saturating_add(usage.length.saturating_sub(live_bytes));
        }
        self.force_removal_of_stale_posts();
        Ok(())
    }
}

struct Rebuild<'a> {
    index: &'a mut Index,
    max_memtable_bytes: usize,
    /// By file: the size of the records that the scan took for live.
    live_bytes: BTreeMap<LogFile, u32>,
}

impl Rebuild<'_> {
    fn scan_file(&mut self, disk: &dyn Disk, file: LogFile, length: u32) -> io::Result<()> {
        let usage = self.index.header.files.entry(file).or_default();
        (usage.garbage_bytes, usage.entries_record_count) = (0, 0);
        let present_bytes = match disk.get_length(file.get_name()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
            result => result?.min(length.into()) as u32,
        };
        let mut scanner = RecordScanner::new(file, self.index.header.marker, 0..present_bytes);
        while let Some(record) = scanner.read_next_record(disk)? {
            let effect = Change::from_record(&record).effect;
            if let (LogFile::Pack(_), Some(effect)) = (file, &effect) {
                self.release_earlier_copies(effect)?;
            }
            if effect.and_then(|effect| self.add_record(&record, effect)).is_some() {
                *self.live_bytes.entry(file).or_default() += record.location.length;
            } else if !record.slots.is_empty() {
                self.index.add_stale_posts(file, 0);
            }
            self.limit_memory()?;
        }
        Ok(())
    }

    /// Counts as garbage what a record of a pack replaces. It is there if a crash interrupted the compaction.
    fn release_earlier_copies(&mut self, effect: &Effect) -> io::Result<()> {
        let reader = self.index.tree.get_reader().clone();
        match effect {
            Effect::Entries(tangle, entries) => {
                let earlier = Table::Extents.get_row(&reader.pin_version(), *tangle, entries.extent.get_range().end)?;
                if let Some(Extent { location, .. }) = earlier {
                    self.index.add_stale_posts(location.file, location.length);
                }
            }
            Effect::Blobs(tangle, table, blobs) => {
                for (index, _) in blobs {
                    if let Some(Blob { file, slot, .. }) = table.get_row(&reader.pin_version(), *tangle, *index)? {
                        self.index.add_stale_posts(file, slot.length);
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns `None` if the record is garbage.
    fn add_record(&mut self, record: &Record, effect: Effect) -> Option<()> {
        let index = &mut *self.index;
        match effect {
            Effect::Entries(tangle, entries) if entries.extent.is_live(&index.tangles.get(&tangle)?.truncations) => {
                index.header.files.entry(record.location.file).or_default().entries_record_count += 1;
                let indexed = index.tangles.get_mut(&tangle)?;
                entries.summary.detached_indexes.last().inspect(|index| indexed.record_missing_entry(**index));
                indexed.merge_end_index = indexed.merge_end_index.max(entries.summary.merge_end_index);
                index.put_entry_rows(tangle, &entries, false);
            }
            // A marker in a pack still returns. The post's release record then has it deleted again.
            Effect::Blobs(tangle, Table::Withheld, blobs) if blobs.iter().all(|(_, blob)| blob.is_none()) => {
                index.tangles.get(&tangle)?;
                blobs.into_iter().for_each(|(entry, _)| index.put_row(tangle, Table::Withheld, entry, Cell::new(None)));
                return None;
            }
            Effect::Blobs(tangle, table, blobs) => {
                let truncations = index.tangles.get(&tangle)?.truncations.clone();
                for (slot_index, (blob_index, blob)) in blobs.into_iter().enumerate() {
                    // A read corrects the blob later. It must not replace another copy, which may be intact.
                    let is_only_correctable_copy = |tree: &TreeReader| {
                        record.is_slot_correctable(slot_index)
                            && matches!(table.get_row::<Blob>(&tree.pin_version(), tangle, blob_index), Ok(None))
                    };
                    if table.is_blob_live(blob_index, blob?.epoch, &truncations)
                        && (record.get_slot(slot_index).is_some() || is_only_correctable_copy(index.tree.get_reader()))
                    {
                        index.put_row(tangle, table, blob_index, super::encode_row(&blob?));
                    } else {
                        index.add_stale_posts(record.location.file, blob?.slot.length);
                    }
                }
            }
            Effect::Held(tangle) if index.tangles.get(&tangle)?.held_records.contains(&record.location) => {}
            // Compaction would write it again.
            Effect::Tangle(tangle, ..) if matches!(record.location.file, LogFile::Pack(_)) => {
                index.tangles.get(&tangle)?;
            }
            _ => return None,
        }
        Some(())
    }

    /// Writes the rows to a run when they are many. On a full disk they stay in memory, so that the store still opens.
    fn limit_memory(&mut self) -> io::Result<()> {
        if self.index.tree.get_unfrozen_bytes() >= self.max_memtable_bytes {
            match self.index.tree.flush_blocking(Vec::new()) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => self.max_memtable_bytes = usize::MAX,
                result => result?,
            }
        }
        Ok(())
    }

    /// Removes the extents that a merged one contains, and finds gaps. Two extents are always disjoint or nested.
    fn check_extents(&mut self, tangle: TangleNumber) -> io::Result<()> {
        let (reader, mut extents) = (self.index.tree.get_reader().clone(), Vec::<Extent>::new());
        for row in Table::Extents.scan_rows::<Extent>(&reader.pin_version(), tangle, 0) {
            let (_, extent) = row?;
            while let Some(contained) = extents.pop_if(|previous| previous.first_index >= extent.first_index) {
                self.index.put_row(tangle, Table::Extents, contained.get_range().end, Cell::new(None));
                self.index.add_stale_posts(contained.location.file, contained.location.length);
            }
            extents.push(extent);
        }
        let indexed = self.index.change_tangle(tangle);
        indexed.count = indexed.count.max(extents.last().map_or(0, |extent| extent.get_range().end));
        indexed.has_gap = extents.iter().map(|extent| u64::from(extent.count)).sum::<u64>() != u64::from(indexed.count);
        self.limit_memory()
    }

    fn update_missing_rows(&mut self, tangle: TangleNumber) -> io::Result<()> {
        if !self.index.tangles[&tangle].has_detached_entries {
            return Ok(());
        }
        let reader = self.index.tree.get_reader().clone();
        for table in [Table::Bodies, Table::Erased, Table::Withheld, Table::Demands] {
            for row in table.scan_rows::<Blob>(&reader.pin_version(), tangle, 0) {
                let (index, blob) = row?;
                self.index.update_missing_row(tangle, table, index, Some(blob));
                self.limit_memory()?;
            }
        }
        Ok(())
    }
}
