//! Copies the live records of some files into a new pack, in steps of bounded size.
//!
//! It reads only the flushed index, which must cover its sources. Later changes of the index override its result.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;

use super::pack::PackWriter;
use crate::index::catalog::{CompactionFiles, scan_resident_rows, write_catalog};
use crate::index::change::{Change, Effect};
use crate::index::schema::*;
use crate::limits::{MAX_MAINTENANCE_STEP_BYTES, TARGET_RECORD_BYTES};
use crate::log::correction::is_zeroed;
use crate::log::reader::{ReadMode, RecordReader};
use crate::log::record::{Location, LogFile, Marker, Record, TangleNumber};
use crate::log::scanner::{RecordScanner, Scanned};
use crate::reader::{TangleReader, split_metadata};
use crate::serialization::encode_value;
use crate::tree::{Cell, GLOBAL_SPACE, Memtable, TreeReader, build_key};

/// What a row costs in a step's budget beyond its record's bytes.
const ROW_COST_BYTES: usize = 256;

/// Why a compaction ended without a result.
pub(crate) enum CompactionError {
    Io(io::Error),
    DamagedTangle(TangleNumber),
}

impl From<io::Error> for CompactionError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

pub(crate) struct Compaction {
    pub sources: Vec<LogFile>,
    scanners: Vec<RecordScanner>,
    /// By tangle and table, the indexes whose rows may refer to a source. A table of `None` stands for held records.
    candidates: BTreeMap<(TangleNumber, Option<Table>), Range<u32>>,
    current_tangle: Option<TangleNumber>,
    pub pack: PackWriter,
    /// The changes of the index.
    pub rows: Memtable,
    /// Each blob's former row, and its new one if it survives.
    moved_blobs: Vec<(TangleNumber, Table, u32, Blob, Option<Blob>)>,
    /// The tangle and the new location of each held record, by its former location.
    pub moved_held_records: BTreeMap<Location, (TangleNumber, Location)>,
    has_started_catalog: bool,
    pub catalog_bytes: u64,
}

impl Compaction {
    /// `sources` has each file's length. Without any, the compaction only writes the catalog.
    pub fn new(sources: &[(LogFile, u32)], pack_number: u32, marker: Marker) -> Self {
        Self {
            sources: sources.iter().map(|(file, _)| *file).collect(),
            scanners: sources.iter().map(|&(file, length)| RecordScanner::new(file, marker, 0..length)).collect(),
            candidates: BTreeMap::new(),
            current_tangle: None,
            pack: PackWriter::new(pack_number, marker),
            rows: Memtable::default(),
            moved_blobs: Vec::new(),
            moved_held_records: BTreeMap::new(),
            has_started_catalog: false,
            catalog_bytes: 0,
        }
    }

    /// Returns true once the pack and the catalog are durable. `header` is that of the flushed `index`.
    pub fn run_step(&mut self, index: &TreeReader, header: &[u8]) -> Result<bool, CompactionError> {
        let (disk, mut cost) = (&*index.get_disk().disk, 0);
        while cost < MAX_MAINTENANCE_STEP_BYTES {
            cost += if let Some(scanner) = self.scanners.last_mut() {
                match scanner.read_next(disk)? {
                    Some(Scanned::Record(record)) => self.add_candidates(&record),
                    Some(Scanned::Gap(_)) => self.add_all_candidates(index)?,
                    None => self.scanners.pop().map_or(0, |_| ROW_COST_BYTES),
                }
            } else if let Some(((tangle, table), range)) = self.candidates.pop_first() {
                ROW_COST_BYTES + self.copy_candidates(index, tangle, table, range)?
            } else {
                self.finish(index, &decode_row(header)?)?;
                return Ok(true);
            };
        }
        if self.pack.file.is_buffer_full() {
            self.pack.file.sync_buffer(disk)?;
        }
        Ok(false)
    }

    /// Returns whether the catalog on disk may refer to the pack.
    pub fn may_be_in_catalog(&self) -> bool {
        self.has_started_catalog && !self.moved_held_records.is_empty()
    }

    fn add_range(&mut self, tangle: TangleNumber, table: Option<Table>, added: Range<u32>) {
        let range = self.candidates.entry((tangle, table)).or_insert(added.clone());
        *range = range.start.min(added.start)..range.end.max(added.end);
    }

    fn add_candidates(&mut self, record: &Record) -> usize {
        if let Some((tangle, extent)) = Extent::from_record(record) {
            self.add_range(tangle, Some(Table::Extents), extent.get_range());
            return record.location.length as usize;
        }
        match Change::from_record(record).effect {
            Some(Effect::Held(tangle)) => self.add_range(tangle, None, 0..0),
            Some(Effect::Blobs(tangle, table, blobs)) => {
                blobs
                    .iter()
                    .for_each(|(index, _)| self.add_range(tangle, Some(table), *index..index.saturating_add(1)));
            }
            _ => {}
        }
        record.location.length as usize
    }

    /// A source with a gap does not tell which records it had, so every row of the index is a candidate.
    fn add_all_candidates(&mut self, index: &TreeReader) -> io::Result<usize> {
        self.scanners.clear();
        let tree = index.pin_version();
        for row in tree.scan_rows(GLOBAL_SPACE, &[TANGLE_PREFIX], 1) {
            let Some(tangle) = parse_tangle_key(&row?.0) else { continue };
            self.add_range(tangle, None, 0..0);
            for row in tree.scan_rows(get_space(tangle), &[], 0) {
                self.add_range(tangle, Some(decode_row(&row?.0)?), 0..u32::MAX);
            }
        }
        Ok(MAX_MAINTENANCE_STEP_BYTES)
    }

    /// Copies the start of `range`, makes the rest a candidate again, and returns the cost.
    fn copy_candidates(
        &mut self,
        index: &TreeReader,
        tangle: TangleNumber,
        table: Option<Table>,
        mut range: Range<u32>,
    ) -> Result<usize, CompactionError> {
        let Some(row) = index.pin_version().get_row(GLOBAL_SPACE, &build_tangle_key(tangle))? else { return Ok(0) };
        let Some(reader) = TangleReader::new(index, tangle, decode_row(&row)?) else { return Ok(0) };
        if self.current_tangle.replace(tangle) != Some(tangle) {
            self.pack.start_tangle(tangle, &reader.indexed);
        }
        let cost = match table {
            None => self.copy_held_records(&reader)?,
            Some(Table::Missing) => return Ok(0),
            Some(Table::Extents) => self.copy_extents(&reader, &mut range)?,
            Some(table) => self.copy_blobs(&reader, table, &mut range)?,
        };
        if !range.is_empty() {
            self.add_range(tangle, table, range);
        }
        Ok(cost)
    }

    fn put_row(&self, tangle: TangleNumber, table: Table, index: u32, cell: Cell) {
        self.rows.put_cell(build_key(get_space(tangle), &table.build_key(index)), cell);
    }

    fn copy_extents(&mut self, reader: &TangleReader, range: &mut Range<u32>) -> Result<usize, CompactionError> {
        let (tree, mut extents, mut cost) = (reader.tree.pin_version(), Vec::new(), 0);
        let mut remaining = reader.scan_extents(&tree, range.start);
        while range.start < range.end && cost < MAX_MAINTENANCE_STEP_BYTES {
            let extent = remaining.next().transpose()?;
            range.start = extent.map_or(range.end, |extent| extent.get_range().end);
            let extent = extent.filter(|extent| self.sources.contains(&extent.location.file));
            cost += ROW_COST_BYTES + extent.map_or(0, |extent| extent.location.length as usize);
            extents.extend(extent);
        }
        let locations = extents.iter().map(|extent| extent.location);
        for (extent, record) in
            extents.iter().zip(RecordReader::new(reader.tree.get_disk(), locations, ReadMode::Whole))
        {
            let damage = || CompactionError::DamagedTangle(reader.number);
            let record = record?.ok_or_else(damage)?;
            let (sequences, entries) = split_metadata(&record).ok_or_else(damage)?;
            // An erased slot becomes an empty one.
            let slots: Vec<Bytes> =
                (0..record.slots.len()).map(|index| record.get_slot(index).unwrap_or_default()).collect();
            if slots.iter().any(Bytes::is_empty) && !reader.check_record(extent, Some(&record))? {
                return Err(damage());
            }
            self.pack.append_entries(extent.first_index, sequences.list_runs(), entries, &slots).ok_or_else(damage)?;
            self.put_row(reader.number, Table::Extents, extent.get_range().end, Cell::new(None));
        }
        Ok(cost)
    }

    fn copy_blobs(
        &mut self,
        reader: &TangleReader,
        table: Table,
        range: &mut Range<u32>,
    ) -> Result<usize, CompactionError> {
        let (tangle, mut blobs, mut former_rows, mut cost) = (reader.number, Vec::new(), Vec::new(), 0);
        let mut remaining = table.scan_rows::<Blob>(&reader.tree.pin_version(), tangle, range.start);
        while range.start < range.end && cost < TARGET_RECORD_BYTES {
            let row = remaining.next().transpose()?;
            (range.start, cost) = (row.map_or(range.end, |(index, _)| index.saturating_add(1)), cost + 1);
            let Some((index, blob)) = row.filter(|(_, blob)| self.sources.contains(&blob.file)) else { continue };
            if table.is_blob_live(index, blob.epoch, &reader.indexed.truncations) {
                let bytes = reader.read_unchecked_blob(&blob)?;
                let may_be_erased = || match table {
                    Table::Bodies => reader.find_blob(Table::Erased, index).map(|blob| blob.is_some()),
                    _ => Ok(matches!(table, Table::Parts(_))),
                };
                // A damaged blob is copied as it is, because only a reader that has its post can correct or replace it.
                if !is_zeroed(&bytes) || !may_be_erased()? {
                    cost += bytes.len();
                    blobs.push((index, bytes, blob.slot.checksum));
                    former_rows.push(blob);
                    continue;
                }
            }
            self.moved_blobs.push((tangle, table, index, blob, None));
        }
        if !blobs.is_empty() {
            let rows = former_rows.into_iter().zip(self.pack.append_blobs(table, &blobs)).zip(blobs);
            self.moved_blobs.extend(rows.map(|((former, new), (index, ..))| (tangle, table, index, former, Some(new))));
        }
        Ok(cost)
    }

    fn copy_held_records(&mut self, reader: &TangleReader) -> Result<usize, CompactionError> {
        let locations = reader.indexed.held_records.iter().copied().filter(|held| self.sources.contains(&held.file));
        let mut cost = 0;
        for record in RecordReader::new(reader.tree.get_disk(), locations, ReadMode::Whole) {
            let get_slots = |record: &Record| {
                Option::<Vec<_>>::from_iter((0..record.slots.len()).map(|index| record.get_slot(index)))
            };
            let contents = record?.and_then(|record| Some((get_slots(&record)?, record)));
            let (streams, record) = contents.ok_or(CompactionError::DamagedTangle(reader.number))?;
            let location = self.pack.append_held(&record.metadata, &streams);
            self.moved_held_records.insert(record.location, (reader.number, location));
            cost += record.location.length as usize;
        }
        Ok(cost)
    }

    fn finish(&mut self, index: &TreeReader, header: &Header) -> io::Result<()> {
        let (disk, tree) = (&*index.get_disk().disk, index.pin_version());
        self.pack.finish(disk)?;
        for (tangle, extent) in &self.pack.extents {
            self.put_row(*tangle, Table::Extents, extent.get_range().end, encode_row(extent));
        }
        for (tangle, table, index, former, new) in std::mem::take(&mut self.moved_blobs) {
            // A flush between two steps may have replaced or deleted the row.
            if table.get_row(&tree, tangle, index)? == Some(former) {
                self.put_row(tangle, table, index, new.as_ref().map_or(Cell::new(None), encode_row));
            }
        }
        let rows = scan_resident_rows(&tree).map(|row| {
            let (key, value) = row?;
            if self.moved_held_records.is_empty() || parse_tangle_key(&key).is_none() {
                return Ok((key, value));
            }
            let mut indexed: IndexedTangle = decode_row(&value)?;
            for location in &mut indexed.held_records {
                *location = self.moved_held_records.get(location).map_or(*location, |(_, moved)| *moved);
            }
            Ok((key, encode_value(&indexed).into()))
        });
        self.has_started_catalog = true;
        let pack = Some((self.pack.get_file(), self.pack.file.get_length() as u32)).filter(|(_, length)| *length > 0);
        write_catalog(disk, header, &CompactionFiles { sources: self.sources.clone(), pack }, rows)?;
        self.catalog_bytes = disk.get_length(LogFile::Catalog.get_name())?;
        Ok(())
    }
}
