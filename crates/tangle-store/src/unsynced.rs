//! Values that change too often for the log: a change costs no `fdatasync` and leaves no garbage in a segment.
//!
//! They are in one file of appended records, which is rewritten once it is mostly garbage. A record is the length of
//! its contents and their CRC-32, 4 bytes each, and then the key and the value as byte strings.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use tangle_core::append_serialized;

use crate::disk::{Disk, FileName, read_if_intact};

/// Store format 3 kept what is now in the file `copies` under these keys. They are dropped.
const OBSOLETE_PREFIXES: [&[u8]; 2] = [b"\xffroot/", b"\xffend"];
const HEADER_BYTES: usize = 8;
/// The file is rewritten when its garbage exceeds this plus the size of its live records.
const MIN_GARBAGE_BYTES: usize = 32 << 10;

/// One job's change of the file.
pub(crate) struct UnsyncedWrite {
    disk: Arc<dyn Disk>,
    /// `None` if `records` replace the file.
    offset: Option<usize>,
    records: Vec<u8>,
    needs_sync: bool,
}

impl UnsyncedWrite {
    pub fn run(self) -> io::Result<()> {
        let Some(offset) = self.offset else {
            // The new file is synced, so that a power loss cannot take the old values with the recent ones.
            self.disk.replace_file_through(FileName::UnsyncedTemporary, FileName::Unsynced, &self.records)?;
            return self.disk.sync_directory();
        };
        if !self.records.is_empty() {
            self.disk.write_at(FileName::Unsynced, offset as u64, &self.records)?;
        }
        if self.needs_sync { self.disk.sync_file(FileName::Unsynced) } else { Ok(()) }
    }
}

#[derive(Default)]
pub(crate) struct UnsyncedValues {
    values: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The size of the keys and values, with a header for each.
    live_bytes: usize,
    /// `None` if the file is missing or does not end with an intact record, and so must be rewritten.
    file_bytes: Option<usize>,
    /// The records that no job has taken yet.
    unwritten_records: Vec<u8>,
    is_write_due: bool,
    pub is_writing: bool,
    has_unsynced_changes: bool,
    is_sync_due: bool,
}

impl UnsyncedValues {
    /// Reads the records up to the first one that is torn or damaged.
    pub fn load(disk: &dyn Disk) -> io::Result<Self> {
        let mut loaded = Self::default();
        let Some(contents) = read_if_intact(disk, FileName::Unsynced, 0)? else { return Ok(loaded) };
        let mut rest = contents.as_slice();
        while let Some((key, value)) = decode_record(&mut rest) {
            if !OBSOLETE_PREFIXES.iter().any(|prefix| key.starts_with(prefix)) {
                loaded.insert_value(key, value.to_vec());
            }
        }
        loaded.file_bytes = rest.is_empty().then_some(contents.len());
        Ok(loaded)
    }

    pub fn get_value(&self, key: &[u8]) -> Option<&[u8]> {
        self.values.get(key).map(Vec::as_slice)
    }

    pub fn put_value(&mut self, key: &[u8], value: Vec<u8>) {
        encode_record(key, &value, &mut self.unwritten_records);
        self.insert_value(key, value);
        (self.is_write_due, self.has_unsynced_changes) = (true, true);
        let max_bytes = MIN_GARBAGE_BYTES + 2 * self.live_bytes;
        if self.file_bytes.is_none_or(|length| length + self.unwritten_records.len() > max_bytes) {
            (self.file_bytes, self.unwritten_records) = (None, Vec::new());
        }
    }

    /// Has the next write replace the file.
    pub fn request_rewrite(&mut self) {
        (self.file_bytes, self.unwritten_records) = (None, Vec::new());
    }

    /// Has the next write make the values durable, if any has changed.
    pub fn request_sync(&mut self) {
        self.is_sync_due |= self.has_unsynced_changes;
        self.is_write_due |= self.has_unsynced_changes;
    }

    /// Returns the write that is due, unless one is in flight.
    pub fn start_write(&mut self, disk: &Arc<dyn Disk>) -> Option<UnsyncedWrite> {
        if self.is_writing || !std::mem::take(&mut self.is_write_due) {
            return None;
        }
        let (offset, mut records) = (self.file_bytes, std::mem::take(&mut self.unwritten_records));
        if offset.is_none() {
            records.clear();
            self.values.iter().for_each(|(key, value)| encode_record(key, value, &mut records));
        }
        let needs_sync = std::mem::take(&mut self.is_sync_due) || offset.is_none();
        self.has_unsynced_changes &= !needs_sync;
        (self.file_bytes, self.is_writing) = (Some(offset.unwrap_or(0) + records.len()), true);
        Some(UnsyncedWrite { disk: disk.clone(), offset, records, needs_sync })
    }

    /// After an error the values are only in memory, and the next change or sync writes them all.
    pub fn finish_write(&mut self, result: io::Result<()>) {
        self.is_writing = false;
        if let Err(error) = result {
            tracing::warn!(%error, file = %FileName::Unsynced, "cannot write a file; it is retried after the next commit");
            (self.file_bytes, self.has_unsynced_changes) = (None, true);
        }
    }

    pub fn retry_failed_write(&mut self) {
        self.is_write_due |= self.has_unsynced_changes && self.file_bytes.is_none();
    }

    fn insert_value(&mut self, key: &[u8], value: Vec<u8>) {
        self.live_bytes += HEADER_BYTES + key.len() + value.len();
        if let Some(previous) = self.values.insert(key.to_vec(), value) {
            self.live_bytes -= HEADER_BYTES + key.len() + previous.len();
        }
    }
}

pub(crate) fn encode_record(key: &[u8], value: &[u8], output: &mut Vec<u8>) {
    let mut contents = Vec::new();
    append_serialized(&(key, value), &mut contents);
    output.extend((contents.len() as u32).to_le_bytes());
    output.extend(crc32fast::hash(&contents).to_le_bytes());
    output.extend(contents);
}

/// Advances `input` past its first record, if that is intact.
pub(crate) fn decode_record<'a>(input: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let (length, rest) = input.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (contents, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let record =
        postcard::from_bytes(contents).ok().filter(|_| crc32fast::hash(contents).to_le_bytes() == *checksum)?;
    *input = rest;
    Some(record)
}
