//! Reads and writes the file `copies`. Each record is self-contained, and is zeroed in place when it is released.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tangle_core::{PostId, TangleId};

use super::index::truncate_id;
use super::plan::Item;
use crate::disk::{Disk, FileName, SECTOR_BYTES, is_data_loss};
use crate::log::frame::LogPosition;

pub(super) const NAME: FileName = FileName::Copies;
/// The first sector has the log position of the last commit of own posts, and a bound of the arrival sequence numbers.
pub(super) const FIRST_OFFSET: u64 = SECTOR_BYTES as u64;
const SEQUENCE_BOUND_OFFSET: u64 = 12;
pub(super) const HEAD_BYTES: usize = 88;
const MAGIC: [u8; 4] = *b"copy";
/// The unit of reads and writes. A start does not read a larger payload, and this much of an empty file stays allocated.
const WINDOW_BYTES: usize = 64 << 10;

/// Names a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Key {
    pub tangle: TangleId,
    pub post: PostId,
    pub item: Item,
}

impl Key {
    fn truncate(self) -> Self {
        Self { post: truncate_id(self.post), ..self }
    }
}

pub(super) struct Head {
    pub key: Key,
    /// The number of records that the post had when this one was written.
    pub item_count: u32,
    pub payload_length: u32,
    payload_checksum: u32,
}

impl Head {
    fn encode(&self, offset: u64) -> Vec<u8> {
        let numbers = [self.key.item.to_code(), self.item_count, self.payload_length, self.payload_checksum];
        let fields = [&self.key.tangle.0[..], &self.key.post.0, numbers.map(u32::to_le_bytes).as_flattened()].concat();
        let checksum = crc32fast::hash(&[&offset.to_le_bytes()[..], &fields].concat());
        [&MAGIC[..], &checksum.to_le_bytes(), &fields].concat()
    }

    /// Decodes the head at the start of `bytes`, which were read at `offset`.
    fn decode(bytes: &[u8], offset: u64) -> Option<Self> {
        let bytes = bytes.get(..HEAD_BYTES).filter(|bytes| bytes.starts_with(&MAGIC))?;
        let (ids, numbers) = (bytes[8..72].as_chunks().0, bytes[72..].as_chunks().0);
        let [code, item_count, payload_length, payload_checksum] =
            std::array::from_fn(|index| u32::from_le_bytes(numbers[index]));
        let (tangle, post) = (TangleId::from_bytes(ids[0]), PostId::from_bytes(ids[1]));
        let key = Key { tangle, post, item: Item::from_code(code) };
        Some(Self { key, item_count, payload_length, payload_checksum }).filter(|head| head.encode(offset) == bytes)
    }

    pub fn get_record_length(&self) -> u64 {
        HEAD_BYTES as u64 + u64::from(self.payload_length)
    }
}

/// Returns the payload of `record`, which was read at `offset`, if it is intact and has `key`.
pub(crate) fn decode_payload(record: &Bytes, offset: u64, key: Key) -> Option<Bytes> {
    let head = Head::decode(record, offset).filter(|head| head.key.truncate() == key.truncate())?;
    Some(record.slice(HEAD_BYTES..)).filter(|payload| crc32fast::hash(payload) == head.payload_checksum)
}

/// Returns `None` if the record at `range` is damaged, or was released.
pub(crate) fn read_payload(disk: &dyn Disk, key: Key, range: &Range<u64>) -> io::Result<Option<Bytes>> {
    let mut record = vec![0; (range.end - range.start) as usize];
    match disk.read_at(NAME, range.start, &mut record) {
        Err(error) if is_data_loss(&error) => Ok(None),
        result => result.map(|()| decode_payload(&record.into(), range.start, key)),
    }
}

/// Returns `field` after its checksum.
fn encode_header_field(field: [u8; 8]) -> Vec<u8> {
    [&crc32fast::hash(&field).to_le_bytes()[..], &field].concat()
}

fn read_header_field(disk: &dyn Disk, offset: u64) -> io::Result<Option<u64>> {
    let mut bytes = [0; 12];
    match disk.read_at(NAME, offset, &mut bytes) {
        Err(error) if is_data_loss(&error) => return Ok(None),
        result => result?,
    }
    Ok(bytes.last_chunk().copied().filter(|field| encode_header_field(*field) == bytes).map(u64::from_le_bytes))
}

fn encode_durable_end(LogPosition { segment, offset }: LogPosition) -> Vec<u8> {
    encode_header_field((u64::from(offset) << 32 | u64::from(segment)).to_le_bytes())
}

/// Returns a position that the log has durably reached.
pub(crate) fn read_durable_end(disk: &dyn Disk) -> io::Result<Option<LogPosition>> {
    Ok(read_header_field(disk, 0)?.map(|field| LogPosition { segment: field as u32, offset: (field >> 32) as u32 }))
}

/// Returns a number that no reported arrival exceeds, or 0.
pub(super) fn read_sequence_bound(disk: &dyn Disk) -> io::Result<u64> {
    Ok(read_header_field(disk, SEQUENCE_BOUND_OFFSET)?.unwrap_or(0))
}

/// What a range of the file has.
pub(super) enum Scanned {
    Record(Head),
    Zeros,
    /// The remains of a damaged record, or of an interrupted write or erasure.
    Garbage,
}

/// Calls `visit` for adjacent ranges that cover the records of a file of `length` bytes.
pub(super) fn scan_file(disk: &dyn Disk, length: u64, mut visit: impl FnMut(Range<u64>, Scanned)) -> io::Result<()> {
    let (mut window, mut window_offset, mut offset) = (Vec::new(), 0, FIRST_OFFSET);
    while offset < length {
        // The window has all of any record whose payload is checked.
        if window_offset + (window.len() as u64) < length.min(offset + (HEAD_BYTES + WINDOW_BYTES) as u64) {
            window.resize((length - offset).min(4 * WINDOW_BYTES as u64) as usize, 0);
            disk.read_at(NAME, offset, &mut window)?;
            window_offset = offset;
        }
        let rest = &window[(offset - window_offset) as usize..];
        let is_intact = |head: &Head| {
            offset + head.get_record_length() <= length
                && (head.payload_length as usize > WINDOW_BYTES
                    || crc32fast::hash(&rest[HEAD_BYTES..][..head.payload_length as usize]) == head.payload_checksum)
        };
        let (byte_count, scanned) = match Head::decode(rest, offset).filter(is_intact) {
            Some(head) => (head.get_record_length(), Scanned::Record(head)),
            None => {
                let gap =
                    &rest[..rest[1..].iter().position(|byte| *byte == MAGIC[0]).map_or(rest.len(), |end| end + 1)];
                (gap.len() as u64, if gap.iter().all(|byte| *byte == 0) { Scanned::Zeros } else { Scanned::Garbage })
            }
        };
        visit(offset..offset + byte_count, scanned);
        offset += byte_count;
    }
    Ok(())
}

pub(super) struct NewRecord {
    pub key: Key,
    pub item_count: u32,
    pub payload: Bytes,
    pub offset: u64,
}

/// One job's change of the file.
pub(crate) struct CopyWrite {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) stale_ranges: Vec<Range<u64>>,
    /// Whether the job's commit erases bytes, so that all zeros must be durable before it.
    pub(super) is_erasure: bool,
    pub(super) records: Vec<NewRecord>,
    /// The offset after the last record that is in use.
    pub(super) used_length: u64,
    pub(super) writes_durable_end: bool,
    pub(super) sequence_bound: Option<u64>,
    /// Whether this process has made the file's name durable.
    pub(super) is_name_durable: bool,
    pub(super) is_zeroed: bool,
    pub(super) is_written: bool,
}

impl CopyWrite {
    /// Zeroes the released records. It fails only if a commit that erases bytes must not follow.
    pub fn zero_stale_records(&mut self) -> io::Result<()> {
        let result = if self.stale_ranges.is_empty() && !self.is_erasure { Ok(()) } else { self.write_zeros() };
        self.is_zeroed = result.is_ok();
        result.or_else(|error| if self.is_erasure { Err(error) } else { Ok(()) })
    }

    fn write_zeros(&self) -> io::Result<()> {
        let mut length = match self.disk.get_length(NAME) {
            Err(error) if is_data_loss(&error) => return Ok(()),
            length => length?,
        };
        let kept_length = self.used_length.max(WINDOW_BYTES as u64);
        if length > kept_length {
            self.disk.set_length(NAME, kept_length)?;
            length = kept_length;
        }
        for range in self.stale_ranges.iter().filter(|range| range.start < length) {
            let byte_count = range.end.min(length) - range.start;
            // Blocks that stay allocated make the next sync cheaper.
            let is_written = byte_count <= WINDOW_BYTES as u64
                && self.disk.write_at(NAME, range.start, &vec![0; byte_count as usize]).is_ok();
            if !is_written {
                self.disk.erase_range(NAME, range.start, byte_count)?;
            }
        }
        if self.is_erasure { self.disk.sync_file(NAME) } else { Ok(()) }
    }

    /// Writes and syncs the new records, whose posts the log must have durably up to `log_end`.
    pub fn write_records(&mut self, log_end: Option<LogPosition>) {
        let log_end = log_end.filter(|_| self.writes_durable_end);
        if self.is_zeroed && (log_end.is_some() || self.sequence_bound.is_some() || !self.records.is_empty()) {
            let result = self.try_write_records(log_end);
            (self.is_written, self.is_name_durable) = (result.is_ok(), result.is_ok());
            if let Err(error) = result {
                tracing::warn!(%error, file = %NAME, "cannot copy unsaved posts; it is retried after the next commit");
            }
        }
    }

    fn try_write_records(&self, log_end: Option<LogPosition>) -> io::Result<()> {
        if !self.is_name_durable {
            match self.disk.get_length(NAME) {
                Err(error) if is_data_loss(&error) => self.disk.create_file(NAME)?,
                result => drop(result?),
            }
            self.disk.sync_directory()?;
        }
        let mut buffer = Vec::new();
        for (position, NewRecord { key, item_count, payload, offset }) in self.records.iter().enumerate() {
            let (payload_length, payload_checksum) = (payload.len() as u32, crc32fast::hash(payload));
            let head = Head { key: *key, item_count: *item_count, payload_length, payload_checksum };
            buffer.extend(head.encode(*offset));
            buffer.extend_from_slice(payload);
            let end = offset + head.get_record_length();
            if buffer.len() >= WINDOW_BYTES || self.records.get(position + 1).is_none_or(|next| next.offset != end) {
                self.disk.write_at(NAME, end - buffer.len() as u64, &buffer)?;
                buffer.clear();
            }
        }
        log_end.into_iter().try_for_each(|end| self.disk.write_at(NAME, 0, &encode_durable_end(end)))?;
        if let Some(bound) = self.sequence_bound {
            self.disk.write_at(NAME, SEQUENCE_BOUND_OFFSET, &encode_header_field(bound.to_le_bytes()))?;
        }
        self.disk.sync_file(NAME)
    }
}
