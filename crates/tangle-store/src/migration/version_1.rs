//! Reads a store of format 1: a snapshot of the whole index, and segments of checksummed frames.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;
use tangle_core::TangleId;

use crate::disk::{Disk, DiskReader, FileName, is_data_loss, read_if_intact};
use crate::log::frame::LogPosition;
use crate::log::record::TangleNumber;
use crate::serialization::{compute_checksum, take_value};

pub(crate) const SNAPSHOT_FILES: [FileName; 2] = [FileName::Snapshot(0), FileName::Snapshot(1)];
const MARKER_BYTES: usize = 8;
const FRAME_HEADER_BYTES: usize = MARKER_BYTES + 8;

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(super) enum RecordKind {
    Entries { tangle: TangleNumber, first_index: u32, count: u32 },
    CreateTangle { tangle: TangleNumber, id: TangleId },
    DropTangle { tangle: TangleNumber },
    Truncate { tangle: TangleNumber, count: u32 },
    Held { tangle: TangleNumber },
    ClearHeld { tangle: TangleNumber },
    PutValue { key_length: u32 },
    DeleteValue,
}

pub(super) struct Record {
    pub kind: RecordKind,
    pub metadata: Bytes,
    /// `None` if it is damaged.
    pub payload: Option<Bytes>,
    length: usize,
}

impl Record {
    fn decode(bytes: &Bytes) -> Option<Self> {
        let (checksum, mut rest) = bytes.split_first_chunk::<4>()?;
        let (kind, metadata_length, payload_length, payload_checksum): (_, u32, u32, [u8; 4]) = take_value(&mut rest)?;
        let metadata = bytes.slice_ref(rest.split_off(..metadata_length as usize)?);
        let head_length = bytes.len() - rest.len();
        let payload =
            rest.get(..payload_length as usize).filter(|payload| compute_checksum(payload) == payload_checksum);
        let (payload, length) =
            (payload.map(|payload| bytes.slice_ref(payload)), head_length + payload_length as usize);
        (compute_checksum(&bytes[4..head_length]) == *checksum).then_some(Self { kind, metadata, payload, length })
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Location {
    segment: u32,
    offset: u32,
    length: u32,
}

impl Location {
    /// Returns `None` unless an intact head of `kind` is there.
    pub fn read_record(self, disk: &DiskReader, kind: RecordKind) -> io::Result<Option<Record>> {
        match disk.read_bytes(FileName::Segment(self.segment), self.offset.into(), self.length as usize) {
            Err(error) if is_data_loss(&error) => Ok(None),
            result => Ok(Record::decode(&result?).filter(|record| record.kind == kind)),
        }
    }

    /// Replaces this location with the next one of a snapshot, which is relative to it.
    fn decode_next(&mut self, input: &mut &[u8]) -> Option<Self> {
        let (segment_delta, offset_delta, head_length, payload_length): (i32, i32, u32, u32) = take_value(input)?;
        self.segment = self.segment.wrapping_add_signed(segment_delta);
        self.offset = self.offset.wrapping_add(self.length).wrapping_add_signed(offset_delta);
        self.length = head_length.checked_add(payload_length)?;
        Some(*self)
    }
}

#[derive(Default)]
pub(super) struct Tangle {
    pub id: Option<TangleId>,
    pub digest: Option<[u8; 32]>,
    /// Ascending and disjoint.
    pub extents: Vec<(Range<u32>, Location)>,
    pub held_records: Vec<Location>,
    /// Ascending ranges of entries, each with the arrival sequence number of its first.
    pub arrivals: Vec<(Range<u32>, u64)>,
}

impl Tangle {
    pub fn get_count(&self) -> u32 {
        self.extents.last().map_or(0, |(range, _)| range.end)
    }

    fn count_extents_before(&self, index: u32) -> usize {
        self.extents.partition_point(|(range, _)| range.end <= index)
    }
}

#[derive(Default)]
pub(super) struct Contents {
    pub end: LogPosition,
    pub next_tangle_number: TangleNumber,
    pub last_sequence: u64,
    pub tangles: BTreeMap<TangleNumber, Tangle>,
    pub values: BTreeMap<Vec<u8>, Vec<u8>>,
    /// False for a relay, once it has written a snapshot.
    pub tracks_arrivals: bool,
    pub is_damaged: bool,
    pub torn_bytes: u64,
}

impl Contents {
    pub fn read_disk(disk: &dyn Disk, last_segment: u32) -> io::Result<Self> {
        let mut contents = Self { tracks_arrivals: true, ..Self::default() };
        for name in SNAPSHOT_FILES {
            if let Some(decoded) = read_if_intact(disk, name, 0)?.as_deref().and_then(Self::decode_snapshot) {
                contents = decoded;
                break;
            }
        }
        let start = contents.end;
        contents.end.segment = last_segment.max(start.segment);
        for segment in start.segment.max(1)..=contents.end.segment {
            let offset = if segment == start.segment { start.offset as usize } else { MARKER_BYTES };
            match read_if_intact(disk, FileName::Segment(segment), 0)?
                .filter(|bytes| bytes.len() >= offset.max(MARKER_BYTES))
            {
                Some(bytes) => contents.replay_segment(segment, bytes.into(), offset),
                None => contents.is_damaged = true,
            }
        }
        Ok(contents)
    }

    fn decode_snapshot(snapshot: &[u8]) -> Option<Self> {
        let input =
            &mut snapshot.split_first_chunk().filter(|(checksum, input)| compute_checksum(input) == **checksum)?.1;
        let (end, next_tangle_number, last_sequence, tangle_count): (_, _, _, usize) = take_value(input)?;
        let mut contents = Self { end, next_tangle_number, last_sequence, ..Self::default() };
        for _ in 0..tangle_count {
            let (number, id, digest, extent_count, held_count): (_, _, _, usize, usize) = take_value(input)?;
            let (mut tangle, mut location) = (Tangle { id, digest, ..Tangle::default() }, Location::default());
            for _ in 0..extent_count {
                let (gap, count): (u32, u32) = take_value(input)?;
                let start = tangle.get_count() + gap;
                tangle.extents.push((start..start + count, location.decode_next(input)?));
            }
            tangle.held_records = (0..held_count).map(|_| location.decode_next(input)).collect::<Option<_>>()?;
            contents.tangles.insert(number, tangle);
        }
        contents.values = take_value(input)?;
        let (run_count, mut sequence): (usize, u64) = (take_value(input)?, 0);
        contents.tracks_arrivals = run_count > 0 || contents.tangles.values().all(|tangle| tangle.extents.is_empty());
        for _ in 0..run_count {
            let (sequence_delta, number, start, count): (u64, TangleNumber, u32, u32) = take_value(input)?;
            sequence += sequence_delta;
            contents.tangles.get_mut(&number)?.arrivals.push((start..start + count, sequence));
        }
        Some(contents)
    }

    fn replay_segment(&mut self, segment: u32, bytes: Bytes, mut offset: usize) {
        let is_frame = |offset: &usize| is_intact_frame(segment, &bytes, *offset);
        while offset < bytes.len() {
            let intact_end = find_frame_end(segment, &bytes, offset);
            let end = intact_end.or_else(|| (offset + 1..bytes.len()).find(is_frame));
            if end.is_none() && segment == self.end.segment {
                let is_padding = bytes[offset..].iter().all(|byte| *byte == 0);
                self.torn_bytes = if is_padding { 0 } else { (bytes.len() - offset) as u64 };
                return;
            }
            self.is_damaged |= intact_end.is_none();
            let (end, mut start) = (end.unwrap_or(bytes.len()), offset + FRAME_HEADER_BYTES);
            while let Some(record) = Record::decode(&bytes.slice(start.min(end)..end)) {
                self.apply_record(&record, Location { segment, offset: start as u32, length: record.length as u32 });
                start += record.length;
            }
            offset = end;
        }
    }

    fn get_tangle(&mut self, number: TangleNumber) -> &mut Tangle {
        self.next_tangle_number.0 = self.next_tangle_number.0.max(number.0.saturating_add(1));
        self.tangles.entry(number).or_default()
    }

    fn apply_record(&mut self, record: &Record, location: Location) {
        match record.kind {
            RecordKind::Entries { tangle, first_index, count } => {
                let (range, first_sequence) = (first_index..first_index + count, self.last_sequence + 1);
                let tangle = self.get_tangle(tangle);
                // A record below the end of the log was moved by compaction, and replaces those that it overlaps.
                let is_new = first_index >= tangle.get_count();
                let replaced = tangle.count_extents_before(range.start)..tangle.count_extents_before(range.end);
                tangle.extents.splice(replaced, [(range.clone(), location)]);
                if is_new {
                    tangle.digest = None;
                    tangle.arrivals.push((range, first_sequence));
                    self.last_sequence += u64::from(count);
                }
            }
            RecordKind::CreateTangle { tangle, id } => self.get_tangle(tangle).id = Some(id),
            RecordKind::DropTangle { tangle } => drop(self.tangles.remove(&tangle)),
            RecordKind::Truncate { tangle, count } => {
                let tangle = self.get_tangle(tangle);
                tangle.digest = None;
                tangle.extents.truncate(tangle.count_extents_before(count));
                tangle.arrivals.iter_mut().for_each(|(range, _)| range.end = range.end.min(count));
                tangle.arrivals.retain(|(range, _)| !range.is_empty());
            }
            RecordKind::Held { tangle } => self.get_tangle(tangle).held_records.push(location),
            RecordKind::ClearHeld { tangle } => self.get_tangle(tangle).held_records.clear(),
            RecordKind::PutValue { key_length } => {
                let pair = record.metadata.split_at_checked(key_length as usize);
                self.values.extend(pair.map(|(key, value)| (key.to_vec(), value.to_vec())));
            }
            RecordKind::DeleteValue => drop(self.values.remove(&record.metadata[..])),
        }
    }
}

/// Returns the end of the frame at `offset` of the `bytes` of `segment`, if its checksum matches.
fn find_frame_end(segment: u32, bytes: &[u8], offset: usize) -> Option<usize> {
    let (length, rest) = bytes.get(offset + MARKER_BYTES..)?.split_first_chunk::<4>()?;
    let (checksum, rest) = rest.split_first_chunk::<4>()?;
    let records = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let mut hasher = crc32fast::Hasher::new();
    hasher.update([segment, offset as u32, records.len() as u32].map(u32::to_le_bytes).as_flattened());
    hasher.update(records);
    (hasher.finalize().to_le_bytes() == *checksum).then_some(offset + FRAME_HEADER_BYTES + records.len())
}

fn is_intact_frame(segment: u32, bytes: &[u8], offset: usize) -> bool {
    bytes[offset..].starts_with(&bytes[..MARKER_BYTES]) && find_frame_end(segment, bytes, offset).is_some()
}

/// Tells whether `files` include a snapshot, or a segment with an intact frame of format 1.
pub(crate) fn has_version_1_data(disk: &dyn Disk, files: &[FileName]) -> io::Result<bool> {
    for &name in files {
        let is_version_1 = match name {
            FileName::Snapshot(_) => true,
            FileName::Segment(segment) => read_if_intact(disk, name, 0)?.is_some_and(|bytes| {
                (MARKER_BYTES..bytes.len()).any(|offset| is_intact_frame(segment, &bytes, offset))
            }),
            _ => false,
        };
        if is_version_1 {
            return Ok(true);
        }
    }
    Ok(false)
}
