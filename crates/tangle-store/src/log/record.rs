//! Records: the unit of reading and of damage.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tangle_core::{TangleId, append_serialized};

use crate::disk::FileName;
use crate::serialization::{compute_checksum, take_value};

/// The store's secret random bytes that start each record, by which a scan finds the record after a damaged one.
pub(crate) type Marker = [u8; 8];

pub(super) const CHECKSUM_OFFSET: usize = size_of::<Marker>();
pub(super) const FLAGS_OFFSET: usize = CHECKSUM_OFFSET + 4;
/// An upper bound of the bytes before a record's slot table.
pub(super) const MAX_HEADER_BYTES: usize = 96;

pub(crate) const STARTS_FRAME: u8 = 1;
pub(crate) const ENDS_FRAME: u8 = 2;
/// Only store format 3 wrote these. A copy of the head follows the slots, and is skipped.
const HAS_HEAD_COPY: u8 = 4;
const IS_HEAD_COPY: u8 = 8;

/// The store's short name for a tangle. A tangle that is dropped and stored again gets a new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct TangleNumber(pub u32);

/// A file of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum LogFile {
    Segment(u32),
    Pack(u32),
    Catalog,
}

impl LogFile {
    /// Returns the segment or pack that `name` stands for.
    pub fn from_name(name: FileName) -> Option<Self> {
        match name {
            FileName::Segment(number) => Some(Self::Segment(number)),
            FileName::Pack(number) => Some(Self::Pack(number)),
            _ => None,
        }
    }

    pub fn get_name(self) -> FileName {
        match self {
            Self::Segment(number) => FileName::Segment(number),
            Self::Pack(number) => FileName::Pack(number),
            Self::Catalog => FileName::Catalog,
        }
    }
}

impl fmt::Display for LogFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_name().fmt(formatter)
    }
}

/// The order of variants and fields is part of the format. An `epoch` is the number of the tangle's truncations
/// before the record was committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RecordKind {
    /// The only record of a frame without changes.
    Empty,
    /// Consecutive log entries. The metadata has their arrival sequence numbers and what rebuilds the graph, and each
    /// slot has the signature and body of one. `digest` is that of the checkpoint at the end of the record.
    Entries {
        tangle: TangleNumber,
        epoch: u32,
        first_index: u32,
        count: u32,
        digest: Option<[u8; 32]>,
    },
    /// Creates or truncates a tangle. The metadata lists the entry count after each of its truncations.
    Tangle {
        tangle: TangleNumber,
        id: TangleId,
    },
    DropTangle {
        tangle: TangleNumber,
    },
    /// The metadata has rejections, and each slot has a stream of held posts.
    Held {
        tangle: TangleNumber,
    },
    /// Supersedes the tangle's earlier `Held` records.
    ClearHeld {
        tangle: TangleNumber,
    },
    /// The metadata is the key followed by the value.
    PutValue {
        key_length: u32,
    },
    /// The metadata is the key.
    DeleteValue,
    /// The metadata has a table and indexes in it, and each slot has the blob of one. Without slots, it deletes them.
    Blobs {
        tangle: TangleNumber,
        epoch: u32,
    },
    AppliedChanges {
        tangle: TangleNumber,
        progress: ChangeProgress,
    },
}

/// How far a tangle's deletions, removals and restores have taken effect on its stored bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChangeProgress {
    /// The number of times that the work has started again.
    pub generation: u32,
    /// The length of the log prefix whose changes are applied.
    pub count: u32,
    /// A deletion of version 0.1 may precede its target, and a later revocation can void it.
    pub has_legacy_deletions: bool,
}

impl ChangeProgress {
    pub fn restart(&mut self) {
        *self = Self { generation: self.generation.wrapping_add(1), ..Self::default() };
    }
}

#[derive(Serialize, Deserialize)]
struct RecordHeader {
    flags: u8,
    kind: RecordKind,
    slot_table_length: u32,
    metadata_length: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Location {
    pub file: LogFile,
    pub offset: u32,
    /// The bytes before the slots.
    pub head_length: u32,
    pub length: u32,
}

impl Location {
    pub fn get_end(&self) -> u32 {
        self.offset.saturating_add(self.length)
    }
}

/// Bytes of a record that have their own checksum, so that they can be read or erased alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Slot {
    /// In the file.
    pub offset: u32,
    pub length: u32,
    pub checksum: [u8; 4],
}

/// A record whose head passed its checksum, unless it comes from `decode_unchecked`.
pub(crate) struct Record {
    pub flags: u8,
    pub kind: RecordKind,
    pub location: Location,
    pub metadata: Bytes,
    pub slots: SmallVec<[Slot; 2]>,
    /// The bytes on the disk are damaged, and these are their correction.
    pub is_corrected: bool,
    pub(super) bytes: Bytes,
}

impl Record {
    pub fn has_posts(&self) -> bool {
        matches!(self.kind, RecordKind::Entries { .. } | RecordKind::Held { .. })
    }

    /// Returns the header at the start of `bytes`, the offset of the slot table and the length of the head, unchecked.
    fn decode_header(bytes: &[u8]) -> Option<(RecordHeader, usize, usize)> {
        let mut rest = bytes.get(FLAGS_OFFSET..)?;
        let header: RecordHeader = take_value(&mut rest)?;
        let table_offset = bytes.len() - rest.len();
        let head_length =
            header.slot_table_length.checked_add(header.metadata_length)?.checked_add(table_offset as u32)?;
        Some((header, table_offset, head_length as usize))
    }

    /// Returns the length that the head at the start of `bytes` claims to have.
    pub(super) fn peek_head_length(bytes: &[u8]) -> Option<usize> {
        Self::decode_header(bytes).map(|(.., head_length)| head_length)
    }

    /// Decodes the record at the start of `bytes`, which were read at `offset` of `file` and may end before the slots.
    pub fn decode(bytes: Bytes, file: LogFile, offset: u32) -> Option<Self> {
        let head = bytes.get(..Self::peek_head_length(&bytes)?)?;
        let is_intact = compute_head_checksum(head, file, offset) == head[CHECKSUM_OFFSET..FLAGS_OFFSET];
        (is_intact && head[FLAGS_OFFSET] & IS_HEAD_COPY == 0).then(|| Self::decode_unchecked(bytes, file, offset))?
    }

    /// Like `decode`, but ignores the head's checksum. Only a slot that passes its own can be trusted.
    pub fn decode_unchecked(bytes: Bytes, file: LogFile, offset: u32) -> Option<Self> {
        let (RecordHeader { flags, kind, slot_table_length, .. }, table_offset, head_length) =
            Self::decode_header(&bytes)?;
        let head = bytes.get(..head_length)?;
        let metadata_offset = table_offset + slot_table_length as usize;
        let (mut table, mut slots) = (&head[table_offset..metadata_offset], SmallVec::new());
        let mut end = offset.checked_add(head_length as u32)?;
        while !table.is_empty() {
            let (length, checksum) = take_value(&mut table)?;
            slots.push(Slot { offset: end, length, checksum });
            end = end.checked_add(length)?;
        }
        if flags & HAS_HEAD_COPY != 0 {
            end = end.checked_add(head_length as u32)?;
        }
        let location = Location { file, offset, head_length: head_length as u32, length: end - offset };
        Some(Self {
            flags,
            kind,
            location,
            metadata: bytes.slice(metadata_offset..head_length),
            slots,
            is_corrected: false,
            bytes,
        })
    }

    /// Returns `None` if the slot is damaged or erased, or was not read.
    pub fn get_slot(&self, index: usize) -> Option<Bytes> {
        let slot = self.slots.get(index)?;
        let bytes = self.bytes.get((slot.offset - self.location.offset) as usize..)?.get(..slot.length as usize)?;
        (compute_checksum(bytes) == slot.checksum).then(|| self.bytes.slice_ref(bytes))
    }

    pub fn has_intact_slots(&self) -> bool {
        (0..self.slots.len()).all(|index| self.get_slot(index).is_some())
    }

    /// Returns the bytes that were read from the record's start on, with any corrections.
    pub fn into_bytes(self) -> Bytes {
        self.bytes
    }

    pub fn get_marker(&self) -> Marker {
        *self.bytes.first_chunk().expect("the head was read")
    }
}

/// Covers the position, so that a stale record from elsewhere on the medium does not pass.
pub(super) fn compute_head_checksum(head: &[u8], file: LogFile, offset: u32) -> [u8; 4] {
    let file_code = match file {
        LogFile::Segment(number) => number << 1,
        LogFile::Pack(number) => number << 1 | 1,
        LogFile::Catalog => 0,
    };
    let mut hasher = crc32fast::Hasher::new();
    hasher.update([file_code, offset].map(u32::to_le_bytes).as_flattened());
    hasher.update(&head[FLAGS_OFFSET..]);
    hasher.finalize().to_le_bytes()
}

/// The slots of a record that is being built.
#[derive(Default)]
pub(crate) struct SlotBuilder {
    table: Vec<u8>,
    bytes: Vec<u8>,
}

impl SlotBuilder {
    pub fn push_slot(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        write(&mut self.bytes);
        append_serialized(&(self.bytes.len() - start, compute_checksum(&self.bytes[start..])), &mut self.table);
    }

    /// Copies a slot with its former `checksum`, so that damage to it stays detectable and correctable.
    pub fn copy_slot(&mut self, bytes: &[u8], checksum: [u8; 4]) {
        self.bytes.extend_from_slice(bytes);
        append_serialized(&(bytes.len(), checksum), &mut self.table);
    }

    pub fn get_length(&self) -> usize {
        self.table.len() + self.bytes.len()
    }

    /// Moves the slots into a new record at the end of `output`, which `seal_record` completes.
    pub fn encode_record(&mut self, kind: RecordKind, metadata: &[&[u8]], output: &mut Vec<u8>) {
        let metadata_length = metadata.iter().map(|part| part.len() as u32).sum();
        output.extend_from_slice(&[0; FLAGS_OFFSET]);
        append_serialized(
            &RecordHeader { flags: 0, kind, slot_table_length: self.table.len() as u32, metadata_length },
            output,
        );
        output.append(&mut self.table);
        metadata.iter().for_each(|part| output.extend_from_slice(part));
        output.append(&mut self.bytes);
    }
}

/// Completes the record at the start of `bytes`, which will be written at `offset` of `file`. Returns the length of
/// its head.
pub(crate) fn seal_record(bytes: &mut [u8], marker: Marker, flags: u8, file: LogFile, offset: u32) -> u32 {
    let head_length = Record::peek_head_length(bytes).expect("`encode_record` wrote the header");
    let head = &mut bytes[..head_length];
    head[FLAGS_OFFSET] = flags;
    let checksum = compute_head_checksum(head, file, offset);
    head[..CHECKSUM_OFFSET].copy_from_slice(&marker);
    head[CHECKSUM_OFFSET..FLAGS_OFFSET].copy_from_slice(&checksum);
    head_length as u32
}
