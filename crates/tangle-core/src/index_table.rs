//! A hash index over a vector that stores the keys itself, at 5 to 10 bytes an element.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::RandomState;
use hashbrown::HashTable;

/// Maps keys to `u32` indexes. `get_key` returns the key of an index that was inserted earlier.
/// The hash is seeded, because a writer can choose keys. The table cannot be iterated.
#[derive(Clone, Default)]
pub(crate) struct IndexTable {
    table: HashTable<u32>,
    hasher: RandomState,
}

impl IndexTable {
    pub fn find_index<'a, K: Hash + Eq + 'a>(&self, key: &K, get_key: impl Fn(u32) -> &'a K) -> Option<u32> {
        self.table.find(self.hasher.hash_one(key), |&index| get_key(index) == key).copied()
    }

    /// Adds `index`, whose key must not be in the table.
    pub fn insert_index<'a, K: Hash + 'a>(&mut self, index: u32, get_key: impl Fn(u32) -> &'a K) {
        let get_hash = |&index: &u32| self.hasher.hash_one(get_key(index));
        self.table.insert_unique(get_hash(&index), index, get_hash);
    }

    pub fn reserve<'a, K: Hash + 'a>(&mut self, additional: usize, get_key: impl Fn(u32) -> &'a K) {
        self.table.reserve(additional, |&index| self.hasher.hash_one(get_key(index)));
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.table.allocation_size()
    }
}

/// Returns the size of a vector's allocation.
pub(crate) fn get_allocated_bytes<T>(vector: &Vec<T>) -> usize {
    vector.capacity() * size_of::<T>()
}
