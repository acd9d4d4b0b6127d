//! A hash map with stable 32-bit indexes. Its empty buckets take 5 bytes each, instead of a whole entry.

use std::hash::{BuildHasher, Hash};
use std::ops::{Index, IndexMut};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use tangle_core::PrefetchBatch;

use crate::slab::Slab;

/// An entry keeps its index until it is removed. Indexes and the iteration order do not depend on the hasher.
pub struct KeyedSlab<K, V, S = RandomState> {
    entries: Slab<(K, V)>,
    indexes: HashTable<u32>,
    hasher: S,
}

impl<K, V, S: Default> Default for KeyedSlab<K, V, S> {
    fn default() -> Self {
        Self { entries: Slab::default(), indexes: HashTable::new(), hasher: S::default() }
    }
}

impl<K: Hash + Eq, V, S: BuildHasher> KeyedSlab<K, V, S> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.indexes.is_empty()
    }

    pub fn find_index(&self, key: &K) -> Option<u32> {
        self.indexes.find(self.hasher.hash_one(key), |&index| self.get_key(index) == key).copied()
    }

    /// Loads the entries that probably have the keys of `batch` into the CPU cache. Returns each with the paired value.
    #[inline]
    pub fn prefetch_entries<T: Copy>(&self, batch: &PrefetchBatch<(K, T)>) -> PrefetchBatch<(&(K, V), T)>
    where
        K: Copy,
    {
        let hashes = batch.filter_map(|(key, value)| Some((self.hasher.hash_one(key), value)));
        let buckets = hashes.filter_map(|(hash, value)| Some((self.indexes.iter_hash(hash).next()?, value)));
        let indexes = buckets.filter_map(|(index, value)| Some((*index as usize, value)));
        let entries = indexes.filter_map(|(index, value)| Some((self.entries.get(index)?, value)));
        entries.load_fields(|((key, _), _)| *key);
        entries
    }

    pub fn get_key(&self, index: u32) -> &K {
        &self.entries[index as usize].0
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.find_index(key).map(|index| &self[index])
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find_index(key).map(|index| &mut self[index])
    }

    /// Returns the index of `key`, which gets the result of `create_value` if it is new.
    pub fn find_or_insert(&mut self, key: K, create_value: impl FnOnce() -> V) -> u32 {
        self.find_index(&key).unwrap_or_else(|| {
            let hash = self.hasher.hash_one(&key);
            let index = self.entries.insert((key, create_value())) as u32;
            self.indexes.insert_unique(hash, index, |&other| self.hasher.hash_one(&self.entries[other as usize].0));
            index
        })
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let is_match = |&index: &u32| self.entries[index as usize].0 == *key;
        let (index, _) = self.indexes.find_entry(self.hasher.hash_one(key), is_match).ok()?.remove();
        Some(self.entries.remove(index as usize).1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.entries.iter().map(|(key, value)| (key, value))
    }
}

impl<K, V, S> Index<u32> for KeyedSlab<K, V, S> {
    type Output = V;

    fn index(&self, index: u32) -> &V {
        &self.entries[index as usize].1
    }
}

impl<K, V, S> IndexMut<u32> for KeyedSlab<K, V, S> {
    fn index_mut(&mut self, index: u32) -> &mut V {
        &mut self.entries[index as usize].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indexes_survive_growth_and_removals_and_are_reused() {
        let mut slab = KeyedSlab::<_, _>::default();
        (0..1000_u32).for_each(|key| assert_eq!(slab.find_or_insert(key, || 2 * key), key));
        assert_eq!((slab.remove(&7), slab.remove(&7), slab.get(&7)), (Some(14), None, None));
        assert_eq!(slab.find_or_insert(999, || 0), 999);
        assert_eq!(slab.find_or_insert(5000, || 1), 7);
        assert_eq!((slab[999], slab[7], *slab.get_key(7), slab.len()), (1998, 1, 5000, 1000));
    }
}
