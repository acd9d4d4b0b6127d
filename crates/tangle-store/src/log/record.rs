//! Records: the unit of checksumming and reading.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{TangleId, append_serialized};

use crate::disk::{Disk, FileName, is_data_loss};
use crate::serialization::compute_checksum;

/// Two records are read with one call when at most this many bytes lie between them.
const MAX_READ_GAP_BYTES: u32 = 4 << 10;
const MAX_READ_BYTES: u32 = 256 << 10;

/// The store's short name for a tangle. A tangle that is dropped and stored again gets a new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TangleNumber(pub u32);

/// The order of variants and fields is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RecordKind {
    /// Consecutive log entries. The metadata rebuilds the graph; the payload has signatures and bodies.
    Entries {
        tangle: TangleNumber,
        first_index: u32,
        count: u32,
    },
    CreateTangle {
        tangle: TangleNumber,
        id: TangleId,
    },
    DropTangle {
        tangle: TangleNumber,
    },
    /// Removes the entries from index `count` on.
    Truncate {
        tangle: TangleNumber,
        count: u32,
    },
    /// The metadata has rejections, and the payload has held posts.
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
}

#[derive(Serialize, Deserialize)]
struct RecordHeader {
    kind: RecordKind,
    metadata_length: u32,
    payload_length: u32,
    payload_checksum: [u8; 4],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Location {
    pub segment: u32,
    pub offset: u32,
    /// The bytes before the payload: checksum, header and metadata.
    pub head_length: u32,
    pub length: u32,
}

/// A record whose header and metadata passed their checksum.
pub(crate) struct Record {
    pub kind: RecordKind,
    pub metadata: Bytes,
    pub head_length: u32,
    pub length: u32,
    payload: Bytes,
    payload_checksum: [u8; 4],
}

impl Record {
    /// Decodes the record at the start of `bytes`, which may end before the payload.
    pub fn decode(bytes: &Bytes) -> Option<Self> {
        let (checksum, checked) = bytes.split_first_chunk::<4>()?;
        let (header, rest) = postcard::take_from_bytes::<RecordHeader>(checked).ok()?;
        let metadata_start = bytes.len() - rest.len();
        let head_length = metadata_start + header.metadata_length as usize;
        let length = head_length + header.payload_length as usize;
        if compute_checksum(bytes.get(4..head_length)?) != *checksum {
            return None;
        }
        Some(Self {
            kind: header.kind,
            metadata: bytes.slice(metadata_start..head_length),
            head_length: head_length as u32,
            length: length.try_into().ok()?,
            payload: bytes.slice(head_length..length.min(bytes.len())),
            payload_checksum: header.payload_checksum,
        })
    }

    /// Returns `None` if the payload is damaged or was not read.
    pub fn get_payload(&self) -> Option<&Bytes> {
        (compute_checksum(&self.payload) == self.payload_checksum).then_some(&self.payload)
    }
}

/// Appends a record to `output`, and returns the length of its head.
pub(crate) fn encode_record(kind: RecordKind, metadata: &[u8], payload: &[u8], output: &mut Vec<u8>) -> u32 {
    let start = output.len();
    output.extend_from_slice(&[0; 4]);
    let header = RecordHeader {
        kind,
        metadata_length: metadata.len() as u32,
        payload_length: payload.len() as u32,
        payload_checksum: compute_checksum(payload),
    };
    append_serialized(&header, output);
    output.extend_from_slice(metadata);
    let checksum = compute_checksum(&output[start + 4..]);
    output[start..start + 4].copy_from_slice(&checksum);
    let head_length = output.len() - start;
    output.extend_from_slice(payload);
    head_length as u32
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadMode {
    Metadata,
    Whole,
}

/// Yields the record at each location, or `None` for a damaged one. Adjacent records share a read call.
pub(crate) struct RecordReader<'a, I> {
    disk: &'a dyn Disk,
    locations: I,
    mode: ReadMode,
    buffer: Bytes,
    buffer_start: Location,
}

impl<'a, I: Iterator<Item = Location> + Clone> RecordReader<'a, I> {
    pub fn new(disk: &'a dyn Disk, locations: I, mode: ReadMode) -> Self {
        Self { disk, locations, mode, buffer: Bytes::new(), buffer_start: Location::default() }
    }

    fn get_end(&self, location: Location) -> u32 {
        location.offset + if self.mode == ReadMode::Whole { location.length } else { location.head_length }
    }

    fn get_buffered(&self, location: Location) -> Option<Bytes> {
        let start = location.offset.checked_sub(self.buffer_start.offset)? as usize;
        let end = (self.get_end(location) - self.buffer_start.offset) as usize;
        (location.segment == self.buffer_start.segment && end <= self.buffer.len())
            .then(|| self.buffer.slice(start..end))
    }

    fn fill_buffer(&mut self, first: Location, end: u32) -> io::Result<()> {
        let mut buffer = vec![0; (end - first.offset) as usize];
        self.disk.read_at(FileName::Segment(first.segment), first.offset.into(), &mut buffer)?;
        (self.buffer, self.buffer_start) = (buffer.into(), first);
        Ok(())
    }

    fn read_record(&mut self, location: Location) -> io::Result<Option<Record>> {
        if let Some(bytes) = self.get_buffered(location) {
            return Ok(Record::decode(&bytes));
        }
        let mut end = self.get_end(location);
        for next in self.locations.clone() {
            let is_near = next.segment == location.segment && (end..=end + MAX_READ_GAP_BYTES).contains(&next.offset);
            if !is_near || self.get_end(next) - location.offset > MAX_READ_BYTES {
                break;
            }
            end = self.get_end(next);
        }
        // A shared read that fails is repeated for this record alone, so that damage does not spread.
        match self.fill_buffer(location, end).or_else(|_| self.fill_buffer(location, self.get_end(location))) {
            Ok(()) => Ok(self.get_buffered(location).as_ref().and_then(Record::decode)),
            Err(error) if is_data_loss(&error) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

impl<I: Iterator<Item = Location> + Clone> Iterator for RecordReader<'_, I> {
    type Item = io::Result<Option<Record>>;

    fn next(&mut self) -> Option<Self::Item> {
        let location = self.locations.next()?;
        Some(self.read_record(location))
    }
}
