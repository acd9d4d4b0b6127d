//! Reads the records at known locations.

use std::io;

use bytes::Bytes;

use super::record::{Location, LogFile, Record};
use crate::disk::{DiskReader, is_data_loss};

/// Two records are read with one call when at most this many bytes lie between them.
const MAX_READ_GAP_BYTES: u32 = 4 << 10;
const MAX_READ_BYTES: u32 = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadMode {
    Metadata,
    Whole,
    /// Like `Whole`, and corrects what damage it can.
    Correcting,
}

/// Yields the record at each location, or `None` for a damaged one. Adjacent records share a read call.
pub(crate) struct RecordReader<'a, I> {
    disk: &'a DiskReader,
    locations: I,
    mode: ReadMode,
    buffer: Bytes,
    buffer_start: (LogFile, u32),
}

impl<'a, I: Iterator<Item = Location> + Clone> RecordReader<'a, I> {
    pub fn new(disk: &'a DiskReader, locations: I, mode: ReadMode) -> Self {
        Self { disk, locations, mode, buffer: Bytes::new(), buffer_start: (LogFile::Catalog, 0) }
    }

    fn get_end(&self, location: Location) -> u32 {
        location.offset + if self.mode == ReadMode::Metadata { location.head_length } else { location.length }
    }

    fn get_buffered(&self, location: Location) -> Option<Bytes> {
        let (file, offset) = self.buffer_start;
        let range = location.offset.checked_sub(offset)? as usize..(self.get_end(location) - offset) as usize;
        (location.file == file && range.end <= self.buffer.len()).then(|| self.buffer.slice(range))
    }

    fn fill_buffer(&mut self, Location { file, offset, .. }: Location, end: u32) -> io::Result<()> {
        self.buffer = self.disk.read_bytes(file.get_name(), offset.into(), (end - offset) as usize)?;
        self.buffer_start = (file, offset);
        Ok(())
    }

    fn decode_record(&self, bytes: Bytes, Location { file, offset, .. }: Location) -> Option<Record> {
        if self.mode != ReadMode::Correcting {
            return Record::decode(bytes, file, offset);
        }
        let mut record =
            Record::decode(bytes.clone(), file, offset).or_else(|| Record::decode_damaged(&bytes, file, offset))?;
        record.correct_slots();
        Some(record)
    }

    fn read_bytes(&mut self, location: Location) -> io::Result<Option<Bytes>> {
        if let Some(bytes) = self.get_buffered(location) {
            return Ok(Some(bytes));
        }
        let (own_end, mut end) = (self.get_end(location), self.get_end(location));
        for next in self.locations.clone() {
            let is_near = next.file == location.file && (end..=end + MAX_READ_GAP_BYTES).contains(&next.offset);
            if !is_near || self.get_end(next) - location.offset > MAX_READ_BYTES {
                break;
            }
            end = self.get_end(next);
        }
        // A shared read that fails is repeated for this record alone, so that a fault does not spread.
        let result = self.fill_buffer(location, end);
        match result.or_else(|error| if end > own_end { self.fill_buffer(location, own_end) } else { Err(error) }) {
            Ok(()) => Ok(self.get_buffered(location)),
            Err(error) if is_data_loss(&error) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

impl<I: Iterator<Item = Location> + Clone> Iterator for RecordReader<'_, I> {
    type Item = io::Result<Option<Record>>;

    fn next(&mut self) -> Option<Self::Item> {
        let location = self.locations.next()?;
        Some(self.read_bytes(location).map(|bytes| self.decode_record(bytes?, location)))
    }
}
