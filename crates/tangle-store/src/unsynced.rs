//! Values that change too often for the log: a change costs no `fdatasync` and leaves no garbage in a segment.
//!
//! They are in one file of appended records, which is rewritten once it is mostly garbage. A record is the length of
//! its contents and their CRC-32, 4 bytes each, and then the key and the value as byte strings.

use std::collections::BTreeMap;
use std::io;

use tangle_core::append_serialized;

use crate::disk::{Disk, FileName, read_if_intact};

const HEADER_BYTES: usize = 8;
/// The file is rewritten when its garbage exceeds this plus the size of its live records.
const MIN_GARBAGE_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct UnsyncedValues {
    values: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The size of the keys and values, with a header for each.
    live_bytes: usize,
    /// `None` if the file is missing or does not end with an intact record, and so must be rewritten.
    file_bytes: Option<usize>,
    has_changed: bool,
}

impl UnsyncedValues {
    /// Reads the records up to the first one that is torn or damaged.
    pub fn load(disk: &dyn Disk) -> io::Result<Self> {
        let mut loaded = Self::default();
        let Some(contents) = read_if_intact(disk, FileName::Unsynced, 0)? else { return Ok(loaded) };
        let mut rest = contents.as_slice();
        while let Some((key, value)) = decode_record(&mut rest) {
            loaded.insert_value(key, value.to_vec());
        }
        loaded.file_bytes = rest.is_empty().then_some(contents.len());
        Ok(loaded)
    }

    pub fn get_value(&self, key: &[u8]) -> Option<&[u8]> {
        self.values.get(key).map(Vec::as_slice)
    }

    /// After an error the value is only in memory, and the next write includes it.
    pub fn put_value(&mut self, disk: &dyn Disk, key: &[u8], value: Vec<u8>) -> io::Result<()> {
        let mut record = Vec::new();
        encode_record(key, &value, &mut record);
        self.insert_value(key, value);
        self.has_changed = true;
        match self.file_bytes.take().filter(|length| *length <= MIN_GARBAGE_BYTES + 2 * self.live_bytes) {
            Some(length) => {
                disk.write_at(FileName::Unsynced, length as u64, &record)?;
                self.file_bytes = Some(length + record.len());
                Ok(())
            }
            None => self.rewrite_file(disk),
        }
    }

    /// Makes the values durable, if any has changed.
    pub fn sync_values(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.has_changed {
            // After a failed sync, a second one would not write the same pages.
            match self.file_bytes.take() {
                Some(length) => self.file_bytes = disk.sync_file(FileName::Unsynced).map(|()| Some(length))?,
                None => self.rewrite_file(disk)?,
            }
            self.has_changed = false;
        }
        Ok(())
    }

    fn insert_value(&mut self, key: &[u8], value: Vec<u8>) {
        self.live_bytes += HEADER_BYTES + key.len() + value.len();
        if let Some(previous) = self.values.insert(key.to_vec(), value) {
            self.live_bytes -= HEADER_BYTES + key.len() + previous.len();
        }
    }

    /// Syncs the new file, so that a power loss cannot take the old values with the recent ones.
    fn rewrite_file(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let mut contents = Vec::new();
        self.values.iter().for_each(|(key, value)| encode_record(key, value, &mut contents));
        // The disk lane may be writing `FileName::Temporary`.
        disk.replace_file_through(FileName::UnsyncedTemporary, FileName::Unsynced, &contents)?;
        disk.sync_directory()?;
        self.file_bytes = Some(contents.len());
        Ok(())
    }
}

fn encode_record(key: &[u8], value: &[u8], output: &mut Vec<u8>) {
    let mut contents = Vec::new();
    append_serialized(&(key, value), &mut contents);
    output.extend((contents.len() as u32).to_le_bytes());
    output.extend(crc32fast::hash(&contents).to_le_bytes());
    output.extend(contents);
}

/// Advances `input` past its first record, if that is intact.
fn decode_record<'a>(input: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let (length, rest) = input.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (contents, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let record =
        postcard::from_bytes(contents).ok().filter(|_| crc32fast::hash(contents).to_le_bytes() == *checksum)?;
    *input = rest;
    Some(record)
}
