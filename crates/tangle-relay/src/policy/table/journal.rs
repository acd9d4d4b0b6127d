//! The changes of a table's large buckets, so that a bucket is written once for many new records.

use std::ops::Range;

use tangle_store::Store;

/// Each append writes the last chunk again, until it has this size.
const CHUNK_BYTES: usize = 512;

/// A queue of records, stored in chunks with consecutive numbers.
pub(super) struct Journal {
    /// Followed by a chunk's number, big-endian.
    prefix: Vec<u8>,
    numbers: Range<u64>,
    byte_count: usize,
}

impl Journal {
    /// Also returns all records.
    pub fn load(store: &Store, table_prefix: &[u8]) -> (Self, Vec<u8>) {
        let prefix = [b"relay/journal/", table_prefix].concat();
        let chunks = store.list_values(&prefix);
        let numbers = chunks.iter().filter_map(|(key, _)| Some(u64::from_be_bytes(*key.last_chunk()?)));
        let numbers = numbers.clone().min().unwrap_or(0)..numbers.max().map_or(0, |last| last + 1);
        let records = Vec::from_iter(chunks.into_iter().flat_map(|(_, chunk)| chunk).copied());
        (Self { prefix, numbers, byte_count: records.len() }, records)
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    fn get_chunk_name(&self, number: u64) -> Vec<u8> {
        [&self.prefix[..], &number.to_be_bytes()].concat()
    }

    pub fn append_records(&mut self, store: &mut Store, records: &[&[u8]]) {
        let mut records = records.iter().peekable();
        while records.peek().is_some() {
            let last =
                self.numbers.clone().next_back().and_then(|number| store.get_value(&self.get_chunk_name(number)));
            let mut chunk = last.filter(|chunk| chunk.len() < CHUNK_BYTES).unwrap_or_default().to_vec();
            self.numbers.end += u64::from(chunk.is_empty());
            while let Some(record) = records.next_if(|_| chunk.len() < CHUNK_BYTES) {
                chunk.extend_from_slice(record);
                self.byte_count += record.len();
            }
            chunk.shrink_to_fit();
            store.put_value(&self.get_chunk_name(self.numbers.end - 1), chunk);
        }
    }

    /// Deletes the oldest chunk, and returns its records. Their buckets must be written in the same commit.
    pub fn take_chunk(&mut self, store: &mut Store) -> Option<Vec<u8>> {
        let name = self.numbers.next().map(|number| self.get_chunk_name(number))?;
        let chunk = store.get_value(&name).unwrap_or_default().to_vec();
        store.delete_value(&name);
        self.byte_count = self.byte_count.saturating_sub(chunk.len());
        Some(chunk)
    }
}
