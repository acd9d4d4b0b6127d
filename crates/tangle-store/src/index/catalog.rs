//! The catalog: all tangles and values at one position of the log.
//!
//! It is written before any segment is deleted. With the later segments, it therefore has what a lost index had.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::append_serialized;

use super::schema::{ARRIVALS_PREFIX, Header};
use crate::disk::{Disk, FileAppender, FileName, is_data_loss};
use crate::log::record::{LogFile, Marker, RecordKind, SlotBuilder, seal_record};
use crate::log::scanner::{RecordScanner, Scanned};
use crate::serialization::{encode_value, take_value};
use crate::tree::{GLOBAL_SPACE, PinnedTree, RowKey};

const TARGET_RECORD_BYTES: usize = 4 << 10;
/// The key of the row that has the header. It is both the first and the last row.
const HEADER_KEY: &[u8] = &[];

pub(crate) type Row = (RowKey, Bytes);

/// The files of the compaction that wrote a catalog. The header lists the sources and not the pack, and the disk has either.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CompactionFiles {
    pub sources: Vec<LogFile>,
    /// The pack and its length, or `None` if the sources had no live record.
    pub pack: Option<(LogFile, u32)>,
}

#[derive(Default)]
pub(crate) struct Catalog {
    /// `None` if both copies are damaged.
    pub header: Option<Header>,
    /// Follows the header in its row. `None` in a catalog of format 2.
    compaction: Option<CompactionFiles>,
    pub rows: Vec<Row>,
    pub is_intact: bool,
}

/// Yields the rows of the tangles and values.
pub(crate) fn scan_resident_rows<'a>(tree: &PinnedTree<'a>) -> impl Iterator<Item = io::Result<Row>> + use<'a> {
    tree.scan_rows(GLOBAL_SPACE, &[], 0)
        .take_while(|row| !row.as_ref().is_ok_and(|(key, _)| key[..] >= [ARRIVALS_PREFIX][..]))
}

pub(crate) fn write_catalog(
    disk: &dyn Disk,
    header: &Header,
    compaction: &CompactionFiles,
    rows: impl Iterator<Item = io::Result<Row>>,
) -> io::Result<()> {
    let name = FileName::MaintenanceTemporary;
    write_rows(disk, FileAppender::new(name), header, compaction, rows)
        .inspect_err(|_| drop(disk.remove_file(name)))?;
    // The name of a pack that the rows refer to must be durable first.
    disk.sync_directory()?;
    disk.rename_file(name, FileName::Catalog)?;
    disk.sync_directory()
}

fn write_rows(
    disk: &dyn Disk,
    mut file: FileAppender,
    header: &Header,
    compaction: &CompactionFiles,
    rows: impl Iterator<Item = io::Result<Row>>,
) -> io::Result<()> {
    let mut append_record = |rows: &[u8]| {
        let (offset, start) = (file.get_length() as u32, file.buffer.len());
        SlotBuilder::default().encode_record(RecordKind::Empty, &[rows], &mut file.buffer);
        seal_record(&mut file.buffer[start..], header.marker, 0, LogFile::Catalog, offset);
        if file.is_buffer_full() { file.sync_buffer(disk) } else { Ok(()) }
    };
    let (header_row, mut chunk) = (encode_value(&(HEADER_KEY, encode_value(&(header, compaction)))), Vec::new());
    append_record(&header_row)?;
    for row in rows {
        let (key, value) = row?;
        append_serialized(&(&key[..], value), &mut chunk);
        if chunk.len() >= TARGET_RECORD_BYTES {
            append_record(&std::mem::take(&mut chunk))?;
        }
    }
    append_record(&chunk)?;
    append_record(&header_row)?;
    file.sync_buffer(disk)
}

impl Catalog {
    /// Reads what is intact. Records after a damaged one are found only with the right `marker`.
    pub fn read_file(disk: &dyn Disk, marker: Marker) -> io::Result<Self> {
        let length = match disk.get_length(FileName::Catalog) {
            Err(error) if is_data_loss(&error) => 0,
            result => result? as u32,
        };
        let mut scanner = RecordScanner::new(LogFile::Catalog, marker, 0..length);
        let (mut catalog, mut header_count, mut is_damaged) = (Self::default(), 0, false);
        while let Some(scanned) = scanner.read_next(disk)? {
            let Scanned::Record(record) = scanned else {
                is_damaged = true;
                continue;
            };
            is_damaged |= record.is_corrected;
            let mut rows = &record.metadata[..];
            while let Some((key, mut value)) = take_value::<(&[u8], &[u8])>(&mut rows) {
                match key {
                    HEADER_KEY => {
                        catalog.header = take_value(&mut value);
                        (catalog.compaction, header_count) = (take_value(&mut value), header_count + 1);
                    }
                    _ => catalog.rows.push((RowKey::from_slice(key), record.metadata.slice_ref(value))),
                }
            }
        }
        Ok(Self { is_intact: header_count == 2 && !is_damaged, ..catalog })
    }

    /// Returns a file with live records that is absent from `lengths`, or shorter there than the catalog states.
    pub fn find_incomplete_file(&self, lengths: &BTreeMap<LogFile, u32>) -> Option<LogFile> {
        let (header, compaction) = self.header.as_ref().zip(self.compaction.as_ref())?;
        let is_incomplete = |(file, length): &(LogFile, u32)| lengths.get(file) < Some(length);
        let incomplete_pack = compaction.pack.filter(is_incomplete).map(|(pack, _)| pack);
        let mut incomplete_files = header.files.iter().map(|(file, usage)| (*file, usage.length)).filter(is_incomplete);
        incomplete_files
            .find_map(|(file, _)| if compaction.sources.contains(&file) { incomplete_pack } else { Some(file) })
    }

    /// Returns false only if a recovery from this catalog certainly does not read `file`.
    pub fn may_need_file(&self, file: LogFile) -> bool {
        let contents = self.header.as_ref().zip(self.compaction.as_ref()).filter(|_| self.is_intact);
        contents.is_none_or(|(header, compaction)| {
            header.files.contains_key(&file) || compaction.pack.is_some_and(|(pack, _)| pack == file)
        })
    }

    /// Tells whether the catalog lists files without stating which of them its compaction has replaced.
    pub fn needs_upgrade(&self) -> bool {
        self.compaction.is_none() && self.header.as_ref().is_some_and(|header| !header.files.is_empty())
    }
}
