//! Removes bodies, parts and dropped tangles from the disk in place, which needs no free space.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use tangle_core::PostId;

use crate::disk::Overwrite;
use crate::entry::{Entry, EntryDecoder};
use crate::index::TangleMap;
use crate::index::change::{Change, Effect};
use crate::index::schema::{Blob, Extent, Header, Table, decode_row, get_space};
use crate::log::reader::ReadMode;
use crate::log::record::{LogFile, Record, Slot, TangleNumber};
use crate::log::scanner::RecordScanner;
use crate::reader::{TangleReader, split_metadata};
use crate::tree::TreeReader;

/// A smaller range may contain no whole block of the file system.
const MIN_FREED_BYTES: u32 = 8 << 10;

/// An erasure that is committed and not yet carried out.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Erasure {
    Body {
        index: u32,
    },
    Parts {
        post: PostId,
    },
    /// All parts but the common one.
    OnDemandParts {
        post: PostId,
    },
}

/// The bodies, by log index, and the parts, by post, that are erased but may still be on the disk.
#[derive(Clone, Default)]
pub(crate) struct PendingErasures {
    pub indexes: BTreeSet<u32>,
    /// Each with the ID of its first erased slice.
    pub posts: BTreeMap<PostId, u32>,
}

impl FromIterator<Erasure> for PendingErasures {
    fn from_iter<I: IntoIterator<Item = Erasure>>(erasures: I) -> Self {
        let mut pending = Self::default();
        for erasure in erasures {
            match erasure {
                Erasure::Body { index } => drop(pending.indexes.insert(index)),
                Erasure::Parts { post } => drop(pending.posts.insert(post, 0)),
                Erasure::OnDemandParts { post } => _ = pending.posts.entry(post).or_insert(1),
            };
        }
        pending
    }
}

#[derive(Default)]
pub(crate) struct Erased {
    /// The blobs whose bytes were erased.
    pub tables: BTreeMap<Table, Vec<(u32, Blob)>>,
    /// The slots that have become garbage.
    pub slots: Vec<(LogFile, Slot)>,
}

/// Durably zeroes the bytes of `erasures`. No compaction may be in progress.
pub(crate) fn erase_in_place(reader: &TangleReader, erasures: &[Erasure]) -> io::Result<Erased> {
    let (Erased { mut tables, mut slots }, mut superseded_slots) = (Erased::default(), Vec::new());
    for &erasure in erasures {
        match erasure {
            Erasure::OnDemandParts { post } if tables.contains_key(&Table::Parts(post)) => {}
            Erasure::Parts { post } | Erasure::OnDemandParts { post } => {
                let first_id = matches!(erasure, Erasure::OnDemandParts { .. }).into();
                let blobs = Table::Parts(post).scan_rows(&reader.tree.pin_version(), reader.number, first_id);
                tables.insert(Table::Parts(post), blobs.collect::<io::Result<_>>()?);
            }
            // After a truncation, the index belongs to another post.
            Erasure::Body { index } if reader.find_blob(Table::Erased, index)?.is_none() => {}
            Erasure::Body { index } => {
                let blob = reader.find_blob(Table::Bodies, index)?;
                let slots = if blob.is_some() { &mut superseded_slots } else { &mut slots };
                reader.visit_records(index..index + 1, ReadMode::Metadata, |extent, record| {
                    slots.extend(record.and_then(|record| find_slot(extent, &record, index)));
                    Ok(false)
                })?;
                tables.entry(Table::Bodies).or_default().extend(blob.map(|blob| (index, blob)));
            }
        }
    }
    slots.extend(tables.values().flatten().map(|(_, blob)| (blob.file, blob.slot)));
    let (disk, mut overwrites) = (&reader.tree.get_disk().disk, BTreeMap::<_, Vec<_>>::new());
    for (file, slot) in slots.iter().chain(&superseded_slots) {
        let overwrites = overwrites.entry(file.get_name()).or_default();
        // A file system frees only the blocks that one range covers whole, so adjacent slots share a range.
        match overwrites.last_mut() {
            Some(Overwrite::Zeros { offset, length }) if *offset + *length == u64::from(slot.offset) => {
                *length += u64::from(slot.length);
            }
            _ => overwrites.push(Overwrite::Zeros { offset: slot.offset.into(), length: slot.length.into() }),
        }
    }
    overwrites.into_iter().try_for_each(|(name, overwrites)| disk.overwrite_durably(name, &overwrites))?;
    // Makes the removal of compacted files durable.
    disk.sync_directory()?;
    Ok(Erased { tables, slots })
}

/// Durably zeroes the slots of the records in `file` that are dropped, truncated or no longer held, and the bodies and
/// parts to which `index` does not refer. No compaction may be in progress.
pub(crate) fn erase_stale_records(
    index: &TreeReader,
    file: LogFile,
    header: &Header,
    tangles: &TangleMap,
) -> io::Result<()> {
    let mut scanner = RecordScanner::new(file, header.marker, 0..header.files[&file].length);
    let (disk, mut overwrites) = (&*index.get_disk().disk, Vec::new());
    while let Some(record) = scanner.read_next_record(disk)? {
        let is_stale = match Change::from_record(&record).effect {
            Some(Effect::Entries(tangle, entries)) => {
                tangles.get(&tangle).is_none_or(|indexed| !entries.extent.is_live(&indexed.truncations))
            }
            Some(Effect::Held(tangle)) => {
                tangles.get(&tangle).is_none_or(|indexed| !indexed.held_records.contains(&record.location))
            }
            Some(Effect::Blobs(tangle, ..)) if !tangles.contains_key(&tangle) => true,
            Some(Effect::Blobs(tangle, table @ (Table::Bodies | Table::Parts(_)), blobs)) => {
                for (key, blob) in blobs.into_iter().filter_map(|(key, blob)| Some((key, blob?))) {
                    let (offset, length) = (blob.slot.offset.into(), blob.slot.length.into());
                    // A slot whose row is unreadable may be live, and must not delay the erasure of the others.
                    let row = table.get_row(&index.pin_version(), tangle, key);
                    if length > 0
                        && row.is_ok_and(|row| {
                            row.is_none_or(|live: Blob| (live.file, live.slot.offset) != (file, blob.slot.offset))
                        })
                    {
                        overwrites.push(Overwrite::Zeros { offset, length });
                    }
                }
                false
            }
            _ => false,
        };
        if let Some((first, last)) = record.slots.first().zip(record.slots.last()).filter(|_| is_stale) {
            let length = u64::from(last.offset + last.length - first.offset);
            overwrites.extend((length > 0).then_some(Overwrite::Zeros { offset: first.offset.into(), length }));
        }
    }
    disk.overwrite_durably(file.get_name(), &overwrites)
}

/// Returns the slots of each of `erasures`, which are of bodies or of all parts of a post.
pub(crate) fn list_erasure_slots(reader: &TangleReader, erasures: &[Erasure]) -> io::Result<Vec<Vec<(LogFile, Slot)>>> {
    let (mut slots, mut inline_positions) = (vec![Vec::new(); erasures.len()], BTreeMap::new());
    for (position, &erasure) in erasures.iter().enumerate() {
        match erasure {
            Erasure::Parts { post } | Erasure::OnDemandParts { post } => {
                for row in Table::Parts(post).scan_rows::<Blob>(&reader.tree.pin_version(), reader.number, 0) {
                    slots[position].push(row.map(|(_, blob)| (blob.file, blob.slot))?);
                }
            }
            Erasure::Body { index } => match reader.find_blob(Table::Bodies, index)? {
                Some(blob) => slots[position].push((blob.file, blob.slot)),
                None => _ = inline_positions.insert(index, position),
            },
        }
    }
    let Some((&first_index, &last_index)) = inline_positions.keys().next().zip(inline_positions.keys().last()) else {
        return Ok(slots);
    };
    reader.visit_records(first_index..last_index + 1, ReadMode::Metadata, |extent, record| {
        let Some((record, (_, entries))) = record.as_ref().zip(record.as_ref().and_then(split_metadata)) else {
            return Ok(true);
        };
        let mut decoder = EntryDecoder::new(entries);
        for index in extent.get_range() {
            let Some(entry) = decoder.decode_entry(index) else { break };
            if let (Entry::Content(entry), Some(&position)) = (entry, inline_positions.get(&index)) {
                slots[position].extend(record.slots.get(entry.slot_index).map(|slot| (record.location.file, *slot)));
            }
        }
        Ok(true)
    })?;
    Ok(slots)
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
