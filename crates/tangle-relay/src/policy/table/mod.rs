//! A map of fixed-size records that every relay stores in full, as one value of the store for each bucket.
//!
//! A record starts with its key. Of two records with one key, the bytewise greater wins, so merges commute.
//!
//! A change of a large bucket goes to the [`Journal`], and reaches the bucket's value later, together with others.

mod journal;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::collections::BTreeMap;

use foldhash::HashMap;
use tangle_store::Store;

use self::journal::Journal;

pub(super) struct Layout {
    /// Followed by a bucket's index, big-endian.
    pub prefix: &'static [u8; PREFIX_BYTES],
    pub bucket_count: u16,
    pub key_bytes: usize,
    pub record_bytes: usize,
    /// A full bucket, and a full table, take no new key.
    pub max_bucket_records: usize,
    pub max_records: usize,
    /// The changes of a larger bucket go to the journal, which only a [`Table`] reads.
    pub max_direct_bytes: usize,
    /// The key that a full table takes all the same.
    pub reserved_key: Option<&'static [u8]>,
}

const PREFIX_BYTES: usize = 15;
/// The journal has at most this fraction of the table's size. A record is then written about this many times.
const JOURNAL_DIVISOR: usize = 4;
/// An idle table writes about this many buckets a tick, until its journal is empty.
const IDLE_BUCKETS_PER_TICK: usize = 128;

impl Layout {
    /// Keys start with a hash, so their first two bytes spread them evenly.
    fn get_bucket_index(&self, key: &[u8]) -> u16 {
        u16::from_be_bytes([key[0], key[1]]) % self.bucket_count
    }

    fn get_bucket_name(&self, index: u16) -> [u8; PREFIX_BYTES + 2] {
        let mut name = [0; PREFIX_BYTES + 2];
        name[..PREFIX_BYTES].copy_from_slice(self.prefix);
        name[PREFIX_BYTES..].copy_from_slice(&index.to_be_bytes());
        name
    }

    /// Returns the records of the bucket's value, ascending.
    pub fn read_bucket<'a>(&self, store: &'a Store, index: u16) -> &'a [u8] {
        store.get_value(&self.get_bucket_name(index)).unwrap_or_default()
    }

    /// Returns the offset of the first record of `bucket` that is not less than `prefix`.
    fn find_offset(&self, bucket: &[u8], prefix: &[u8]) -> usize {
        let (mut low, mut high) = (0, bucket.len() / self.record_bytes);
        while low < high {
            let middle = low.midpoint(high);
            // Keys are hashes, so this loop ends sooner than a call of `memcmp`.
            match bucket[middle * self.record_bytes..][..prefix.len()].iter().lt(prefix) {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        low * self.record_bytes
    }

    /// Returns the record of `bucket` that has `key`.
    fn find_record<'a>(&self, bucket: &'a [u8], key: &[u8]) -> Option<&'a [u8]> {
        bucket[self.find_offset(bucket, key)..].get(..self.record_bytes).filter(|record| record.starts_with(key))
    }

    /// Adds `record` to `bucket`, unless that has a greater one with the same key.
    fn insert_record(&self, bucket: &mut Vec<u8>, record: &[u8]) {
        let key = &record[..self.key_bytes];
        let offset = self.find_offset(bucket, key);
        match bucket[offset..].get_mut(..self.record_bytes).filter(|stored| stored.starts_with(key)) {
            Some(stored) if *record > *stored => stored.copy_from_slice(record),
            Some(_) => {}
            None => {
                bucket.extend_from_slice(record);
                bucket[offset..].rotate_right(record.len());
            }
        }
    }

    /// Iterates over the records that start with `prefix`, which has at least two bytes. It omits those of the journal.
    pub fn iterate_records<'a>(&self, store: &'a Store, prefix: &[u8]) -> impl Iterator<Item = &'a [u8]> {
        let bucket = self.read_bucket(store, self.get_bucket_index(prefix));
        let records = bucket[self.find_offset(bucket, prefix)..].chunks_exact(self.record_bytes);
        records.take_while(move |record| record.starts_with(prefix))
    }
}

pub(super) struct Table {
    pub layout: &'static Layout,
    /// The digests of the buckets that are not empty, by their indexes.
    pub digests: BTreeMap<u16, u64>,
    /// The sum of `digests`.
    pub digest: u64,
    pub record_count: usize,
    journal: Journal,
    /// By bucket: the records that its value lacks, ascending. The journal has them all.
    recent_records: HashMap<u16, Vec<u8>>,
    has_changed_since_tick: bool,
}

impl Table {
    pub fn load(store: &Store, layout: &'static Layout) -> Self {
        let (journal, records) = Journal::load(store, layout.prefix);
        let (digests, digest, record_count, recent_records, has_changed_since_tick) = Default::default();
        let mut table = Self { layout, digests, digest, record_count, journal, recent_records, has_changed_since_tick };
        for record in records.chunks_exact(layout.record_bytes) {
            if table.find_record(store, &record[..layout.key_bytes]) < Some(record) {
                table.add_recent_record(record);
            }
        }
        for index in 0..layout.bucket_count {
            let bucket = table.read_bucket(store, index);
            if !bucket.is_empty() {
                table.record_count += bucket.len() / layout.record_bytes;
                table.update_digest(&bucket);
            }
        }
        table
    }

    pub fn find_record<'a>(&'a self, store: &'a Store, key: &[u8]) -> Option<&'a [u8]> {
        let (layout, index) = (self.layout, self.layout.get_bucket_index(key));
        let recent = self.recent_records.get(&index).and_then(|records| layout.find_record(records, key));
        recent.or_else(|| layout.find_record(layout.read_bucket(store, index), key))
    }

    /// Returns the bucket's records, ascending.
    fn read_bucket<'a>(&self, store: &'a Store, index: u16) -> Cow<'a, [u8]> {
        let stored = self.layout.read_bucket(store, index);
        let Some(records) = self.recent_records.get(&index) else { return stored.into() };
        let (mut bucket, mut rest) =
            (Vec::with_capacity(stored.len() + records.len() + self.layout.record_bytes), stored);
        for record in records.chunks_exact(self.layout.record_bytes) {
            let key = &record[..self.layout.key_bytes];
            let (before, after) = rest.split_at(self.layout.find_offset(rest, key));
            bucket.extend_from_slice(before);
            bucket.extend_from_slice(record);
            rest = if after.starts_with(key) { &after[record.len()..] } else { after };
        }
        bucket.extend_from_slice(rest);
        bucket.into()
    }

    fn add_recent_record(&mut self, record: &[u8]) {
        self.layout.insert_record(self.recent_records.entry(self.layout.get_bucket_index(record)).or_default(), record);
    }

    fn write_bucket(&mut self, store: &mut Store, index: u16, mut bucket: Vec<u8>) {
        bucket.shrink_to_fit();
        store.put_value(&self.layout.get_bucket_name(index), bucket);
        self.recent_records.remove(&index);
    }

    /// Removes the journal's oldest chunk. Returns the number of buckets that this wrote, or `None` without a chunk.
    fn apply_journal_chunk(&mut self, store: &mut Store) -> Option<usize> {
        let mut bucket_count = 0;
        for record in self.journal.take_chunk(store)?.chunks_exact(self.layout.record_bytes) {
            let index = self.layout.get_bucket_index(record);
            let recent = self.recent_records.get(&index);
            if recent.is_some_and(|recent| self.layout.find_record(recent, &record[..self.layout.key_bytes]).is_some())
            {
                let bucket = self.read_bucket(store, index).into_owned();
                self.write_bucket(store, index, bucket);
                bucket_count += 1;
            }
        }
        Some(bucket_count)
    }

    /// Frees the memory of the journal while no records arrive.
    pub fn handle_tick(&mut self, store: &mut Store) {
        let mut cost = if std::mem::take(&mut self.has_changed_since_tick) { IDLE_BUCKETS_PER_TICK } else { 0 };
        while cost < IDLE_BUCKETS_PER_TICK
            && let Some(bucket_count) = self.apply_journal_chunk(store)
        {
            cost += bucket_count.max(1);
        }
    }

    fn update_digest(&mut self, bucket: &[u8]) {
        let digest = u64::from_le_bytes(blake3::hash(bucket).as_bytes().as_chunks().0[0]);
        let previous = self.digests.insert(self.layout.get_bucket_index(bucket), digest);
        self.digest = self.digest.wrapping_add(digest).wrapping_sub(previous.unwrap_or(0));
    }

    /// Stores those of `records` that win and pass `is_valid`, and returns them.
    pub fn merge_records<'a>(
        &mut self,
        store: &mut Store,
        records: &'a [u8],
        is_valid: impl Fn(&[u8]) -> bool,
    ) -> Vec<&'a [u8]> {
        let (layout, mut merged, mut journaled) = (self.layout, Vec::new(), Vec::new());
        let records = Vec::from_iter(records.chunks_exact(layout.record_bytes));
        for run in records.chunk_by(|left, right| layout.get_bucket_index(left) == layout.get_bucket_index(right)) {
            let (index, merged_count) = (layout.get_bucket_index(run[0]), merged.len());
            let (mut bucket, mut next_offset) = (self.read_bucket(store, index), 0);
            for &record in run {
                // A pulled bucket mostly repeats this one.
                if bucket[next_offset..].starts_with(record) {
                    next_offset += record.len();
                    continue;
                }
                let stored = layout.find_record(&bucket, &record[..layout.key_bytes]);
                let has_room = (bucket.len() / layout.record_bytes < layout.max_bucket_records
                    && self.record_count < layout.max_records)
                    || layout.reserved_key.is_some_and(|key| record.starts_with(key));
                if stored.map_or(has_room, |stored| record > stored) && is_valid(record) {
                    self.record_count += usize::from(stored.is_none());
                    layout.insert_record(bucket.to_mut(), record);
                    merged.push(record);
                }
                next_offset = bucket.len().min(layout.find_offset(&bucket, &record[..layout.key_bytes]) + record.len());
            }
            if merged.len() > merged_count {
                self.update_digest(&bucket);
                let new_records = &merged[merged_count..];
                let is_mostly_old = new_records.len() * layout.record_bytes * JOURNAL_DIVISOR < bucket.len();
                if bucket.len() > layout.max_direct_bytes && is_mostly_old {
                    new_records.iter().for_each(|record| self.add_recent_record(record));
                    journaled.extend_from_slice(new_records);
                } else {
                    let bucket = bucket.into_owned();
                    self.write_bucket(store, index, bucket);
                }
            }
        }
        self.has_changed_since_tick |= !merged.is_empty();
        self.journal.append_records(store, &journaled);
        let max_journal_bytes = self.record_count * layout.record_bytes / JOURNAL_DIVISOR;
        while self.journal.get_byte_count() > max_journal_bytes && self.apply_journal_chunk(store).is_some() {}
        merged
    }

    /// Deletes the records that fail `is_kept`. The table must have no journal.
    pub fn retain_records(&mut self, store: &mut Store, is_kept: impl Fn(&[u8]) -> bool) {
        for index in Vec::from_iter(self.digests.keys().copied()) {
            let bucket = self.read_bucket(store, index);
            let kept = Vec::from_iter(bucket.chunks_exact(self.layout.record_bytes).filter(|record| is_kept(record)));
            let (removed_count, kept) = (bucket.len() / self.layout.record_bytes - kept.len(), kept.concat());
            self.record_count -= removed_count;
            if kept.is_empty() {
                self.digest = self.digest.wrapping_sub(self.digests.remove(&index).unwrap_or(0));
                store.delete_value(&self.layout.get_bucket_name(index));
            } else if removed_count > 0 {
                self.update_digest(&kept);
                self.write_bucket(store, index, kept);
            }
        }
    }

    /// Returns the records of the buckets from `first_index` on whose digests are not `digests`, until they exceed
    /// `max_bytes`, and then the index at which to continue.
    pub fn read_difference(
        &self,
        store: &Store,
        first_index: u16,
        digests: &BTreeMap<u16, u64>,
        max_bytes: usize,
    ) -> (Vec<u8>, Option<u16>) {
        let mut records = Vec::new();
        for (&index, _) in self.digests.range(first_index..).filter(|&(index, own)| digests.get(index) != Some(own)) {
            if records.len() >= max_bytes {
                return (records, Some(index));
            }
            records.extend_from_slice(&self.read_bucket(store, index));
        }
        (records, None)
    }
}
