//! Frames: the records of one commit, which are recovered all or none.

use bytes::Bytes;

use super::index::Change;
use super::record::{Location, Record, RecordKind, encode_record};

/// Random bytes that start a segment and each of its frames, so that recovery finds the frame after a damaged one.
pub(crate) type Marker = [u8; 8];

pub(crate) const MARKER_BYTES: usize = 8;
const FRAME_HEADER_BYTES: usize = MARKER_BYTES + 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct LogPosition {
    pub segment: u32,
    pub offset: u32,
}

pub(crate) struct FrameBuilder {
    bytes: Vec<u8>,
    /// With offsets from the start of the frame.
    changes: Vec<Change>,
}

impl FrameBuilder {
    pub fn with_capacity(capacity: usize) -> Self {
        let mut bytes = Vec::with_capacity(FRAME_HEADER_BYTES + capacity);
        bytes.resize(FRAME_HEADER_BYTES, 0);
        Self { bytes, changes: Vec::new() }
    }

    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }

    pub fn add_record(&mut self, kind: RecordKind, metadata: &[u8], payload: &[u8]) {
        let offset = self.bytes.len() as u32;
        let head_length = encode_record(kind, metadata, payload, &mut self.bytes);
        let location = Location { segment: 0, offset, head_length, length: self.bytes.len() as u32 - offset };
        self.changes.push(Change::new(kind, metadata, location));
    }

    /// Returns the bytes to write at `position`, and the changes to apply to the index once they are durable.
    pub fn finish(mut self, marker: Marker, position: LogPosition) -> (Vec<u8>, Vec<Change>) {
        let (header, records) = self.bytes.split_at_mut(FRAME_HEADER_BYTES);
        header[..8].copy_from_slice(&marker);
        header[8..12].copy_from_slice(&(records.len() as u32).to_le_bytes());
        header[12..].copy_from_slice(&compute_frame_checksum(position, records));
        for change in &mut self.changes {
            change.location.segment = position.segment;
            change.location.offset += position.offset;
        }
        (self.bytes, self.changes)
    }
}

/// Covers the position, so that neither zeros nor a stale frame from elsewhere on the medium pass.
fn compute_frame_checksum(position: LogPosition, records: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    for field in [position.segment, position.offset, records.len() as u32] {
        hasher.update(&field.to_le_bytes());
    }
    hasher.update(records);
    hasher.finalize().to_le_bytes()
}

/// Returns the length of the frame at the start of `bytes`, if it is complete and passes its checksum.
pub(crate) fn check_frame(bytes: &[u8], position: LogPosition) -> Option<usize> {
    let (length, rest) = bytes.get(MARKER_BYTES..)?.split_first_chunk::<4>()?;
    let (checksum, rest) = rest.split_first_chunk::<4>()?;
    let records = rest.get(..u32::from_le_bytes(*length) as usize)?;
    (compute_frame_checksum(position, records) == *checksum).then_some(FRAME_HEADER_BYTES + records.len())
}

/// Yields the changes of `frame`, up to its first record with a damaged head.
pub(crate) fn decode_changes(frame: Bytes, position: LogPosition) -> impl Iterator<Item = Change> {
    let mut offset = FRAME_HEADER_BYTES;
    std::iter::from_fn(move || {
        let record = Record::decode(&frame.slice(offset.min(frame.len())..))?;
        let location = Location {
            segment: position.segment,
            offset: position.offset + offset as u32,
            head_length: record.head_length,
            length: record.length,
        };
        offset += record.length as usize;
        Some(Change::new(record.kind, &record.metadata, location))
    })
}
