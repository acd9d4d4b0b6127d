//! A map of fixed-size records that every relay stores in full, as one value of the store for each bucket.
//!
//! A record starts with its key. Of two records with one key, the bytewise greater wins, so merges commute.

use std::collections::BTreeMap;

use tangle_store::Store;

pub(super) struct Layout {
    /// Followed by a bucket's index, big-endian.
    pub prefix: &'static [u8; PREFIX_BYTES],
    pub bucket_count: u16,
    pub key_bytes: usize,
    pub record_bytes: usize,
    /// A full bucket, and a full table, take no new key.
    pub max_bucket_records: usize,
    pub max_records: usize,
}

const PREFIX_BYTES: usize = 15;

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

    /// Returns the bucket's records, ascending.
    pub fn read_bucket<'a>(&self, store: &'a Store, index: u16) -> &'a [u8] {
        store.get_value(&self.get_bucket_name(index)).unwrap_or_default()
    }

    /// Returns the offset of the first record of `bucket` that is not less than `prefix`.
    fn find_offset(&self, bucket: &[u8], prefix: &[u8]) -> usize {
        let (mut low, mut high) = (0, bucket.len() / self.record_bytes);
        while low < high {
            let middle = low.midpoint(high);
            match bucket[middle * self.record_bytes..][..prefix.len()] < *prefix {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        low * self.record_bytes
    }

    /// Iterates over the records that start with `prefix`, which has at least two bytes.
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
}

impl Table {
    pub fn load(store: &Store, layout: &'static Layout) -> Self {
        let mut table = Self { layout, digests: BTreeMap::new(), digest: 0, record_count: 0 };
        for (_, bucket) in store.list_values(layout.prefix) {
            table.record_count += bucket.len() / layout.record_bytes;
            table.update_digest(bucket);
        }
        table
    }

    fn update_digest(&mut self, bucket: &[u8]) {
        let digest = u64::from_le_bytes(blake3::hash(bucket).as_bytes().as_chunks().0[0]);
        let previous = self.digests.insert(self.layout.get_bucket_index(bucket), digest);
        self.digest = self.digest.wrapping_add(digest).wrapping_sub(previous.unwrap_or(0));
    }

    /// Stores those of `records` that win and pass `is_valid`, and returns them. It writes a bucket once for each run of its records.
    pub fn merge_records<'a>(
        &mut self,
        store: &mut Store,
        records: &'a [u8],
        is_valid: impl Fn(&[u8]) -> bool,
    ) -> Vec<&'a [u8]> {
        let (layout, mut merged) = (self.layout, Vec::new());
        let records = Vec::from_iter(records.chunks_exact(layout.record_bytes));
        for run in records.chunk_by(|left, right| layout.get_bucket_index(left) == layout.get_bucket_index(right)) {
            let (index, merged_count) = (layout.get_bucket_index(run[0]), merged.len());
            let mut bucket = layout.read_bucket(store, index).to_vec();
            for &record in run {
                let key = &record[..layout.key_bytes];
                let offset = layout.find_offset(&bucket, key);
                let stored = bucket.get(offset..offset + layout.record_bytes).filter(|stored| stored.starts_with(key));
                let has_room = bucket.len() / layout.record_bytes < layout.max_bucket_records
                    && self.record_count < layout.max_records;
                if stored.map_or(has_room, |stored| record > stored) && is_valid(record) {
                    let replaced_bytes = stored.map_or(0, <[u8]>::len);
                    bucket.splice(offset..offset + replaced_bytes, record.iter().copied());
                    self.record_count += usize::from(replaced_bytes == 0);
                    merged.push(record);
                }
            }
            if merged.len() > merged_count {
                self.update_digest(&bucket);
                bucket.shrink_to_fit();
                store.put_value(&layout.get_bucket_name(index), bucket);
            }
        }
        merged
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
            records.extend_from_slice(self.layout.read_bucket(store, index));
        }
        (records, None)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};
    use tangle_store::{MemoryDisk, StoreOptions};

    use super::*;

    const LAYOUT: Layout = Layout {
        prefix: b"relay/test-map/",
        bucket_count: 4,
        key_bytes: 2,
        record_bytes: 3,
        max_bucket_records: 8,
        max_records: 20,
    };

    fn create_table(records: &[[u8; 3]]) -> (Table, Store) {
        let mut store = Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_relay()).unwrap();
        let mut table = Table::load(&store, &LAYOUT);
        table.merge_records(&mut store, records.as_flattened(), |record| record[2] != u8::MAX);
        (table, store)
    }

    #[test]
    fn any_order_of_merges_keeps_the_greatest_valid_record_of_each_key() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut records = Vec::from_iter((0..200).map(|_| [0, rng.random_range(0..20), rng.random_range(230..=255)]));
        let (first, _) = create_table(&records);
        for _ in 0..20 {
            records.shuffle(&mut rng);
            let (table, store) = create_table(&records);
            let loaded = Table::load(&store, &LAYOUT);
            assert_eq!([table.digest, loaded.digest], [first.digest; 2]);
            assert_eq!([table.record_count, loaded.record_count], [20; 2]);
            for key in 0..20 {
                let expected = records.iter().filter(|record| record[1] == key && record[2] != u8::MAX).max().unwrap();
                assert_eq!(Vec::from_iter(LAYOUT.iterate_records(&store, &[0, key])), [expected]);
            }
        }
    }

    #[test]
    fn a_full_bucket_or_table_takes_no_new_key_but_takes_newer_records() {
        let (mut table, mut store) = create_table(&Vec::from_iter((0..12).map(|index| [0, 4 * index, 1])));
        assert_eq!(table.record_count, LAYOUT.max_bucket_records);
        assert_eq!(table.merge_records(&mut store, &[0, 4, 2], |_| true).len(), 1);
        assert_eq!(create_table(&Vec::from_iter((0..30).map(|key| [0, key, 1]))).0.record_count, LAYOUT.max_records);
    }
}
