//! A hash index over a vector that stores the keys itself, at 5 to 10 bytes an element.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::PostId;

pub(crate) trait TableKey: Eq {
    fn compute_hash(&self, hasher: &RandomState) -> u64;
}

impl PostId {
    pub(crate) fn get_hashed_prefix(&self) -> u64 {
        u64::from_be_bytes(self.get_prefix()) >> 16
    }
}

/// Only the IDs of real posts are inserted, and nobody can find many hashes with one 48-bit prefix. The short IDs
/// that users see cover that prefix, so the table finds them too.
impl TableKey for PostId {
    fn compute_hash(&self, hasher: &RandomState) -> u64 {
        hasher.hash_one(self.get_hashed_prefix())
    }
}

/// A writer chooses these bytes freely, so all of them are hashed.
impl TableKey for (PostId, [u8; 32]) {
    fn compute_hash(&self, hasher: &RandomState) -> u64 {
        hasher.hash_one(self)
    }
}

/// Maps keys to `u32` indexes. `get_key` returns the key of an index that was inserted earlier.
/// The hash is seeded, because a writer can choose keys. The table cannot be iterated.
#[derive(Clone, Default)]
pub(crate) struct IndexTable {
    table: HashTable<u32>,
    hasher: RandomState,
}

impl IndexTable {
    pub fn with_capacity(capacity: usize) -> Self {
        Self { table: HashTable::with_capacity(capacity), hasher: RandomState::default() }
    }

    pub fn capacity(&self) -> usize {
        self.table.capacity()
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    #[inline]
    pub fn find_index<'a, K: TableKey + 'a>(&self, key: &K, get_key: impl Fn(u32) -> &'a K) -> Option<u32> {
        self.table.find(key.compute_hash(&self.hasher), |&index| get_key(index) == key).copied()
    }

    /// Iterates over the indexes whose keys have the hash of `key`, and over a few others.
    pub fn iterate_candidates(&self, key: &impl TableKey) -> impl Iterator<Item = u32> {
        self.table.iter_hash(key.compute_hash(&self.hasher)).copied()
    }

    /// Adds `index`, whose key must not be in the table.
    #[inline]
    pub fn insert_index<'a, K: TableKey + 'a>(&mut self, index: u32, get_key: impl Fn(u32) -> &'a K) {
        let get_hash = |&index: &u32| get_key(index).compute_hash(&self.hasher);
        self.table.insert_unique(get_hash(&index), index, get_hash);
    }

    /// Makes room for `capacity` indexes in a table of the indexes `0..len`. It reads their keys in
    /// order, which is several times faster than the random order of a rehash.
    pub fn grow_dense_table<'a, K: TableKey + 'a>(&mut self, capacity: usize, get_key: impl Fn(u32) -> &'a K) {
        if capacity > self.table.capacity() {
            let index_count = std::mem::replace(&mut self.table, HashTable::with_capacity(capacity)).len();
            self.extend_dense_table(index_count, get_key);
        }
    }

    /// Adds the indexes `len..index_count` to a table of the indexes `0..len`.
    #[inline]
    pub fn extend_dense_table<'a, K: TableKey + 'a>(&mut self, index_count: usize, get_key: impl Fn(u32) -> &'a K) {
        (self.len() as u32..index_count as u32).for_each(|index| self.insert_index(index, &get_key));
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.table.allocation_size()
    }
}

/// Returns the size of a vector's allocation.
pub(crate) fn get_allocated_bytes<T>(vector: &Vec<T>) -> usize {
    vector.capacity() * size_of::<T>()
}
