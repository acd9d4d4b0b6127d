//! Migrates a store of format 1 by copying its contents into packs and a catalog.
//!
//! No file of format 1 changes until the new `format` file is durable, so an interrupted migration starts again.

pub(crate) mod version_1;

use std::io;
use std::sync::Arc;

use tangle_core::PostId;

use self::version_1::{Contents, RecordKind};
use crate::disk::{Disk, DiskReader, FileName};
use crate::entry::{ContentEntry, ContentFields, Entry, Hint, UNKNOWN_HINT, get_hint};
use crate::format::{read_format_version, write_format_file};
use crate::index::catalog::{CompactionFiles, write_catalog};
use crate::index::schema::{Header, IndexedTangle, Loss, VALUE_PREFIX, build_tangle_key};
use crate::limits::FORMAT_VERSION;
use crate::log::frame::LogPosition;
use crate::log::record::{LogFile, TangleNumber};
use crate::log::sequences::UNTRACKED;
use crate::maintenance::pack::PackWriter;
use crate::serialization::{encode_value, take_value};
use crate::{Result, StoreError};

const PACK_BYTES: u64 = 64 << 20;
const SIGNATURE_BYTES: usize = 64;

/// Writes everything of format 2 but its index.
pub(crate) fn migrate_store(disk: &Arc<dyn Disk>) -> Result<()> {
    let (mut last_segment, mut needed_bytes) = (0, 0);
    for name in disk.list_files()? {
        if let FileName::Segment(segment) = name {
            (last_segment, needed_bytes) = (segment, needed_bytes + disk.get_length(name)?);
        }
    }
    tracing::info!(needed_bytes, "migrating the store to format {FORMAT_VERSION}");
    let result =
        remove_new_files(&**disk).and_then(|()| copy_contents(disk, Contents::read_disk(&**disk, last_segment)?));
    result.and_then(|()| write_format_file(&**disk, FORMAT_VERSION)).map_err(|cause| {
        match read_format_version(&**disk) {
            Ok(1) => {
                let _ = remove_new_files(&**disk);
                StoreError::MigrationFailed { needed_bytes, cause }
            }
            _ => cause.into(),
        }
    })
}

/// Removes what an earlier attempt wrote.
fn remove_new_files(disk: &dyn Disk) -> io::Result<()> {
    let is_new =
        |name: &_| matches!(name, FileName::Pack(_) | FileName::Catalog | FileName::Manifest(_) | FileName::Run(..));
    disk.list_files()?.into_iter().filter(is_new).try_for_each(|name| disk.remove_file(name))?;
    disk.sync_directory()
}

/// Returns whether `name` is left over from format 1 in a store whose first segment of format 2 is `first_segment`.
pub(crate) fn is_migrated_file(name: FileName, first_segment: u32) -> bool {
    matches!(name, FileName::Snapshot(_)) || matches!(name, FileName::Segment(segment) if segment < first_segment)
}

fn copy_contents(disk: &Arc<dyn Disk>, contents: Contents) -> io::Result<()> {
    let Contents { next_tangle_number, last_sequence, tracks_arrivals, is_damaged, torn_bytes, .. } = contents;
    let (marker, first_segment) = (disk.generate_marker(), contents.end.segment + 1);
    let mut migration = Migration {
        disk: DiskReader::new(disk.clone()),
        pack: PackWriter::new(1, marker),
        tracks_arrivals,
        is_damaged,
    };
    let mut rows = Vec::new();
    for (number, tangle) in contents.tangles {
        migration.is_damaged |= tangle.id.is_none();
        if tangle.id.is_some() {
            rows.push((build_tangle_key(number), encode_value(&migration.copy_tangle(number, tangle)?).into()));
        }
    }
    migration.pack.finish(&**disk)?;
    rows.extend(
        contents.values.into_iter().map(|(key, value)| ([VALUE_PREFIX].into_iter().chain(key).collect(), value.into())),
    );
    let end = LogPosition { segment: first_segment, offset: 0 };
    let mut header = Header {
        marker,
        first_segment,
        end,
        next_tangle_number,
        last_sequence,
        migrated_sequence: last_sequence,
        loss: Some(Loss { position: end, is_damaged: migration.is_damaged, torn_bytes }),
        ..Header::default()
    };
    for name in disk.list_files()? {
        if let FileName::Pack(number) = name {
            header.files.entry(LogFile::Pack(number)).or_default().length = disk.get_length(name)? as u32;
        }
    }
    write_catalog(&**disk, &header, &CompactionFiles::default(), rows.into_iter().map(Ok))
}

struct Migration {
    disk: DiskReader,
    pack: PackWriter,
    tracks_arrivals: bool,
    is_damaged: bool,
}

impl Migration {
    /// Keeps all log indexes and arrival sequence numbers. A damaged record leaves a gap, which opening repairs.
    fn copy_tangle(&mut self, number: TangleNumber, tangle: version_1::Tangle) -> io::Result<IndexedTangle> {
        let (id, digest, count) = (tangle.id, tangle.digest, tangle.get_count());
        let mut indexed = IndexedTangle { id, digest, count, ..IndexedTangle::default() };
        let mut hints = vec![UNKNOWN_HINT; count as usize];
        self.pack.start_tangle(number, &indexed);
        for (range, location) in &tangle.extents {
            let kind = RecordKind::Entries { tangle: number, first_index: range.start, count: range.len() as u32 };
            let record = location.read_record(&self.disk, kind)?;
            let copied_bytes = record.and_then(|record| self.copy_entries(&tangle, range.clone(), &record, &mut hints));
            if self.tracks_arrivals {
                // Any record of a device may have unsaved posts, which must not come to share a head.
                self.pack.close_entries();
            }
            self.is_damaged |= copied_bytes.is_none();
            indexed.stored_bytes += copied_bytes.unwrap_or(0) as u64;
            self.write_pack()?;
        }
        for location in tangle.held_records {
            let record = location.read_record(&self.disk, RecordKind::Held { tangle: number })?;
            match record.and_then(|record| Some((record.metadata, record.payload?))) {
                Some((rejections, posts)) => indexed.held_records.push(self.pack.append_held(&rejections, &[posts])),
                None => self.is_damaged = true,
            }
            self.write_pack()?;
        }
        Ok(indexed)
    }

    fn write_pack(&mut self) -> io::Result<()> {
        self.pack.extents.clear();
        if self.pack.file.get_length() >= PACK_BYTES {
            self.pack.start_next_file(&*self.disk.disk)?;
        } else if self.pack.file.is_buffer_full() {
            self.pack.file.sync_buffer(&*self.disk.disk)?;
        }
        Ok(())
    }

    /// Returns the size of the entries, or `None` if any is damaged.
    fn copy_entries(
        &mut self,
        tangle: &version_1::Tangle,
        range: std::ops::Range<u32>,
        record: &version_1::Record,
        hints: &mut [Hint],
    ) -> Option<usize> {
        let (mut metadata, mut payload) = (&record.metadata[..], record.payload.as_deref().unwrap_or_default());
        let (mut ancestors, mut encoded) = (Vec::new(), Vec::new());
        for index in range {
            let (mut entry, slot_length) = decode_entry(&mut metadata, index, &mut ancestors)?;
            hints[index as usize] = get_hint(&entry.compute_id()?);
            let entry_hints: Vec<_>;
            if let Entry::Content(entry) = &mut entry {
                entry_hints = entry
                    .iterate_references()
                    .map(|index| hints.get(index as usize).copied())
                    .collect::<Option<_>>()?;
                entry.hints = &entry_hints;
            }
            encoded.clear();
            entry.encode(index, &mut encoded);
            // An empty slot reads as a damaged one.
            let slot = slot_length.map(|length| payload.split_off(..length).unwrap_or_default());
            let arrival = tangle.arrivals.get(tangle.arrivals.partition_point(|(range, _)| range.end <= index));
            let arrival = arrival.filter(|(range, _)| self.tracks_arrivals && range.start <= index);
            let sequence = arrival.map_or(UNTRACKED, |(range, first)| first + u64::from(index - range.start));
            self.pack.append_entries(index, &[(sequence, 1)], &encoded, slot.as_slice())?;
        }
        Some(record.metadata.len() + record.payload.as_ref()?.len())
    }
}

/// Decodes an entry of format 1. Returns it without hints, and the length of its signature and body if it has them.
fn decode_entry<'a, 'input: 'a>(
    input: &mut &'input [u8],
    index: u32,
    ancestors: &'a mut Vec<u32>,
) -> Option<(Entry<'a>, Option<usize>)> {
    let entry_type: u8 = take_value(input)?;
    if entry_type == 0 {
        return Some((Entry::Control(take_value(input)?), None));
    }
    let (id, timestamp, key_proof, role_proof, body_length, parent_count, link_count) =
        take_value::<(PostId, u64, u32, u32, usize, u16, u16)>(input)?;
    ancestors.clear();
    for _ in 0..u32::from(parent_count) + u32::from(link_count) {
        ancestors.push(index.checked_sub(take_value(input)?)?);
    }
    let (parents, links) = ancestors.split_at(parent_count.into());
    let fields = ContentFields { id, timestamp, key_proof, role_proof, parent_count, link_count };
    let entry = ContentEntry {
        extension: None,
        fields,
        is_merge: entry_type == 2,
        is_detached: false,
        parents,
        links,
        hints: &[],
        slot_index: 0,
    };
    Some((Entry::Content(entry), Some(SIGNATURE_BYTES.checked_add(body_length)?)))
}
