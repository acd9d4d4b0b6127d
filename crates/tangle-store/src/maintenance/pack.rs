//! Writes a pack: a file in which each tangle's records are adjacent, and small ones are merged.

use std::io;

use tangle_core::TangleId;

use crate::disk::{Disk, FileAppender};
use crate::entry::{EntryDecoder, EntryEncoder};
use crate::index::schema::{Blob, Extent, IndexedTangle, Table, Truncations};
use crate::limits::TARGET_RECORD_BYTES;
use crate::log::record::{Location, LogFile, Marker, RecordKind, Slot, SlotBuilder, TangleNumber, seal_record};
use crate::log::sequences::SequenceRuns;
use crate::serialization::encode_value;

pub(crate) struct PackWriter {
    number: u32,
    marker: Marker,
    pub file: FileAppender,
    /// The `Entries` records that were written so far.
    pub extents: Vec<(TangleNumber, Extent)>,
    tangle: TangleNumber,
    id: Option<TangleId>,
    truncations: Truncations,
    is_tangle_described: bool,
    /// The entries that await being merged with later ones.
    entries: MergedEntries,
}

#[derive(Default)]
struct MergedEntries {
    first_index: u32,
    count: u32,
    sequences: SequenceRuns,
    encoder: EntryEncoder,
    encoded: Vec<u8>,
    slots: SlotBuilder,
}

impl PackWriter {
    pub fn new(number: u32, marker: Marker) -> Self {
        Self {
            number,
            marker,
            file: FileAppender::new(LogFile::Pack(number).get_name()),
            extents: Vec::new(),
            tangle: TangleNumber::default(),
            id: None,
            truncations: Truncations::default(),
            is_tangle_described: false,
            entries: MergedEntries::default(),
        }
    }

    pub fn get_file(&self) -> LogFile {
        LogFile::Pack(self.number)
    }

    /// Makes the following records belong to `tangle`.
    pub fn start_tangle(&mut self, tangle: TangleNumber, indexed: &IndexedTangle) {
        self.close_entries();
        (self.tangle, self.id, self.is_tangle_described) = (tangle, indexed.id, false);
        self.truncations = indexed.truncations.clone();
    }

    /// Appends consecutive entries, which stay in one record. Returns `None` if they are malformed.
    pub fn append_entries(
        &mut self,
        first_index: u32,
        sequences: &[(u64, u32)],
        encoded: &[u8],
        slots: &[impl AsRef<[u8]>],
    ) -> Option<()> {
        let added_bytes = encoded.len() + slots.iter().map(|slot| slot.as_ref().len()).sum::<usize>();
        let entries = &self.entries;
        if first_index != entries.first_index + entries.count
            || entries.encoded.len() + entries.slots.get_length() + added_bytes > TARGET_RECORD_BYTES
        {
            self.close_entries();
            self.entries.first_index = first_index;
        }
        for &(first_sequence, count) in sequences {
            self.entries.sequences.push_run(first_sequence, count);
            self.entries.count += count;
        }
        let (mut decoder, entries) = (EntryDecoder::new(encoded), &mut self.entries);
        for index in first_index..entries.first_index + entries.count {
            entries.encoder.encode_entry(index, &decoder.decode_entry(index)?, &mut entries.encoded);
        }
        slots.iter().for_each(|slot| entries.slots.push_slot(|output| output.extend_from_slice(slot.as_ref())));
        Some(())
    }

    pub fn append_held(&mut self, rejections: &[u8], streams: &[bytes::Bytes]) -> Location {
        let mut slots = SlotBuilder::default();
        streams.iter().for_each(|posts| slots.push_slot(|output| output.extend_from_slice(posts)));
        self.append_record(RecordKind::Held { tangle: self.tangle }, &[rejections], slots)
    }

    /// Appends one record with `blobs`, each with its index and its former checksum, and returns their rows.
    pub fn append_blobs(&mut self, table: Table, blobs: &[(u32, bytes::Bytes, [u8; 4])]) -> Vec<Blob> {
        let (mut slots, epoch) = (SlotBuilder::default(), self.truncations.get_epoch());
        blobs.iter().for_each(|(_, bytes, checksum)| slots.copy_slot(bytes, *checksum));
        let metadata = encode_value(&(table, blobs.iter().map(|(index, ..)| index).collect::<Vec<_>>()));
        let location = self.append_record(RecordKind::Blobs { tangle: self.tangle, epoch }, &[&metadata], slots);
        let mut offset = location.offset + location.head_length;
        let create_row = |(_, bytes, checksum): &(u32, bytes::Bytes, [u8; 4])| {
            let slot = Slot { offset, length: bytes.len() as u32, checksum: *checksum };
            offset += slot.length;
            Blob { epoch, file: location.file, slot }
        };
        blobs.iter().map(create_row).collect()
    }

    /// Makes the contents durable. A pack without records gets no file.
    pub fn finish(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.close_entries();
        if self.file.buffer.is_empty() { Ok(()) } else { self.file.sync_buffer(disk) }
    }

    /// Finishes this pack, and continues the same tangle in the one with the next number.
    pub fn start_next_file(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.finish(disk)?;
        self.number += 1;
        (self.file, self.is_tangle_described) = (FileAppender::new(self.get_file().get_name()), false);
        Ok(())
    }

    /// Ends the present record, so that no later entries are merged into it.
    pub fn close_entries(&mut self) {
        let MergedEntries { first_index, count, sequences, encoded, slots, .. } = std::mem::take(&mut self.entries);
        if count > 0 {
            let (tangle, epoch) = (self.tangle, self.truncations.get_epoch());
            let kind = RecordKind::Entries { tangle, epoch, first_index, count, digest: None };
            let location = self.append_record(kind, &[&sequences.encode(), &encoded], slots);
            self.extents.push((tangle, Extent { first_index, count, epoch, location }));
        }
    }

    fn append_record(&mut self, kind: RecordKind, metadata: &[&[u8]], mut slots: SlotBuilder) -> Location {
        // With the tangle's ID next to them, its posts survive the loss of both the index and the catalog.
        if let (false, Some(id)) = (std::mem::replace(&mut self.is_tangle_described, true), self.id) {
            let truncations = encode_value(&self.truncations);
            self.append_record(RecordKind::Tangle { tangle: self.tangle, id }, &[&truncations], SlotBuilder::default());
        }
        let (file, offset, start) = (self.get_file(), self.file.get_length() as u32, self.file.buffer.len());
        slots.encode_record(kind, metadata, &mut self.file.buffer);
        let head_length = seal_record(&mut self.file.buffer[start..], self.marker, 0, file, offset);
        Location { file, offset, head_length, length: (self.file.buffer.len() - start) as u32 }
    }
}
