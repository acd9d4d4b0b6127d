//! Removes bodies, parts and dropped tangles from the disk in place, which needs no free space.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use tangle_core::PostId;

use crate::entry::{Entry, EntryDecoder};
use crate::index::schema::{Blob, Extent, Table, decode_row, get_space};
use crate::log::reader::ReadMode;
use crate::log::record::{LogFile, Record, Slot, TangleNumber};
use crate::reader::{TangleReader, split_metadata};
use crate::tree::TreeReader;

/// A smaller range may contain no whole block of the file system.
const MIN_FREED_BYTES: u32 = 8 << 10;

/// An erasure that is committed and not yet carried out.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Erasure {
    Body { index: u32 },
    Parts { post: PostId },
}

/// The bodies, by log index, and the parts, by post, that are erased but may still be on the disk.
#[derive(Clone, Default)]
pub(crate) struct PendingErasures {
    pub indexes: BTreeSet<u32>,
    pub posts: BTreeSet<PostId>,
}

/// The blobs of one table whose bytes were erased.
pub(crate) struct ErasedBlobs {
    pub table: Table,
    pub blobs: Vec<(u32, Blob)>,
}

/// Durably zeroes the bytes of `erasures`. No compaction may be in progress.
pub(crate) fn erase_in_place(reader: &TangleReader, erasures: &[Erasure]) -> io::Result<Vec<ErasedBlobs>> {
    let (mut slots, mut erased) = (Vec::new(), Vec::new());
    for &erasure in erasures {
        match erasure {
            Erasure::Parts { post } => {
                let blobs = Table::Parts(post).scan_rows(&reader.tree.pin_version(), reader.number, 0);
                erased.push(ErasedBlobs { table: Table::Parts(post), blobs: blobs.collect::<io::Result<_>>()? });
            }
            // After a truncation, the index belongs to another post.
            Erasure::Body { index } if reader.find_blob(Table::Erased, index)?.is_none() => {}
            Erasure::Body { index } => {
                reader.visit_records(index..index + 1, ReadMode::Metadata, |extent, record| {
                    slots.extend(record.and_then(|record| find_slot(extent, &record, index)));
                    Ok(false)
                })?;
                let blob = reader.find_blob(Table::Bodies, index)?;
                erased.extend(blob.map(|blob| ErasedBlobs { table: Table::Bodies, blobs: vec![(index, blob)] }));
            }
        }
    }
    slots.extend(erased.iter().flat_map(|erased| &erased.blobs).map(|(_, blob)| (blob.file, blob.slot)));
    let disk = &reader.tree.get_disk().disk;
    slots
        .iter()
        .try_for_each(|(file, slot)| disk.erase_range(file.get_name(), slot.offset.into(), slot.length.into()))?;
    let files: BTreeSet<_> = slots.iter().map(|(file, _)| file.get_name()).collect();
    files.into_iter().try_for_each(|name| disk.sync_file(name))?;
    // Makes the removal of compacted files durable.
    disk.sync_directory()?;
    Ok(erased)
}

fn find_slot(extent: &Extent, record: &Record, index: u32) -> Option<(LogFile, Slot)> {
    let mut decoder = EntryDecoder::new(split_metadata(record)?.1);
    (extent.first_index..index).try_for_each(|index| decoder.decode_entry(index).map(drop))?;
    let Entry::Content(entry) = decoder.decode_entry(index)? else { return None };
    Some((record.location.file, *record.slots.get(entry.slot_index)?))
}

/// Returns the bytes that the records of the dropped `tangle` take in each file. It frees the larger ones at once, so
/// that a compaction has room even on a full disk.
pub(crate) fn release_tangle(index: &TreeReader, tangle: TangleNumber) -> io::Result<BTreeMap<LogFile, u32>> {
    let mut garbage = BTreeMap::<_, u32>::new();
    for row in index.pin_version().scan_rows(get_space(tangle), &[], 0) {
        let (key, value) = row?;
        // The heads stay, so that a scan of the file finds no gap.
        let (file, head_length, offset, length) = match decode_row(&key)? {
            Table::Missing => continue,
            Table::Extents => {
                let location = decode_row::<Extent>(&value)?.location;
                let head_length = location.head_length;
                (location.file, head_length, location.offset + head_length, location.length - head_length)
            }
            _ => decode_row(&value).map(|Blob { file, slot, .. }| (file, 0, slot.offset, slot.length))?,
        };
        *garbage.entry(file).or_default() += head_length + length;
        if length >= MIN_FREED_BYTES {
            // The file of a truncated record may be gone, and compaction frees what this cannot.
            let _ = index.get_disk().disk.erase_range(file.get_name(), offset.into(), length.into());
        }
    }
    Ok(garbage)
}
