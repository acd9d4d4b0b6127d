//! Reads all records of a file in order, continuing after damaged ones.

use std::io;
use std::ops::Range;

use bytes::{Buf, Bytes};

use super::record::{LogFile, MAX_HEADER_BYTES, Marker, Record};
use crate::disk::Disk;

const READ_BYTES: usize = 256 << 10;

pub(crate) enum Scanned {
    Record(Record),
    /// Bytes that are no record with an intact or correctable head.
    Gap(Range<u32>),
}

pub(crate) struct RecordScanner {
    file: LogFile,
    marker: Marker,
    /// The bytes that were not returned yet.
    remaining: Range<u32>,
    /// The start of `remaining`.
    buffer: Bytes,
}

impl RecordScanner {
    pub fn new(file: LogFile, marker: Marker, range: Range<u32>) -> Self {
        Self { file, marker, remaining: range, buffer: Bytes::new() }
    }

    pub fn read_next(&mut self, disk: &dyn Disk) -> io::Result<Option<Scanned>> {
        if self.remaining.is_empty() {
            return Ok(None);
        }
        let record = self.decode_record(disk)?;
        if let Some(record) = if record.is_some() { record } else { self.correct_record(disk)? } {
            self.skip_bytes(record.location.length as usize);
            return Ok(Some(Scanned::Record(record)));
        }
        let start = self.remaining.start;
        loop {
            self.fill_buffer(disk, 2 * size_of::<Marker>())?;
            let mut windows = self.buffer[1..].windows(size_of::<Marker>());
            let window_count = windows.len();
            let marker_index = windows.position(|window| window == self.marker);
            self.skip_bytes(marker_index.map_or(window_count.max(1), |index| index + 1));
            if self.remaining.is_empty() || (marker_index.is_some() && self.decode_record(disk)?.is_some()) {
                return Ok(Some(Scanned::Gap(start..self.remaining.start)));
            }
        }
    }

    /// Like `read_next`, but skips gaps.
    pub fn read_next_record(&mut self, disk: &dyn Disk) -> io::Result<Option<Record>> {
        while let Some(scanned) = self.read_next(disk)? {
            if let Scanned::Record(record) = scanned {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    fn skip_bytes(&mut self, count: usize) {
        self.buffer.advance(count);
        self.remaining.start += count as u32;
    }

    /// Buffers at least `length` bytes, or all that remain.
    fn fill_buffer(&mut self, disk: &dyn Disk, length: usize) -> io::Result<()> {
        if self.buffer.len() < length.min(self.remaining.len()) {
            let mut buffer = vec![0; length.max(READ_BYTES).min(self.remaining.len())];
            disk.read_at(self.file.get_name(), self.remaining.start.into(), &mut buffer)?;
            self.buffer = buffer.into();
        }
        Ok(())
    }

    /// If only one byte is damaged and the head fails its checksum, the marker is intact.
    fn correct_record(&mut self, disk: &dyn Disk) -> io::Result<Option<Record>> {
        if !self.buffer.starts_with(&self.marker) {
            return Ok(None);
        }
        self.fill_buffer(disk, READ_BYTES)?;
        let bytes = &self.buffer[..self.buffer.len().min(READ_BYTES)];
        let record = Record::decode_damaged(bytes, self.file, self.remaining.start);
        Ok(record.filter(|record| record.location.length as usize <= bytes.len()))
    }

    fn decode_record(&mut self, disk: &dyn Disk) -> io::Result<Option<Record>> {
        self.fill_buffer(disk, MAX_HEADER_BYTES)?;
        let mut needed_bytes = Record::peek_head_length(&self.buffer);
        // The first pass needs the head, and learns the whole length from it.
        while let Some(length) = needed_bytes.filter(|length| *length <= self.remaining.len()) {
            self.fill_buffer(disk, length)?;
            let record = Record::decode(self.buffer.clone(), self.file, self.remaining.start);
            needed_bytes = record.as_ref().map(|record| record.location.length as usize);
            if needed_bytes.is_some_and(|length| length <= self.buffer.len()) {
                return Ok(record);
            }
        }
        Ok(None)
    }
}
