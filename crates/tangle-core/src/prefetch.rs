//! Lookups of several keys at once, which load their entries into the CPU cache.
//!
//! A lookup in a large hash table misses the cache three times in a row, and takes too many instructions for the CPU to
//! reach the next lookup meanwhile. Here each step is one short loop over all keys, so its misses overlap. The results
//! are only candidates, since no key is compared. See journal/session-cost.md.

use hashbrown::HashTable;

/// The most keys of one batch.
pub const PREFETCH_COUNT: usize = 16;

/// The intermediate results of a batch, without those of the keys that were not found.
pub struct PrefetchBatch<T> {
    items: [Option<T>; PREFETCH_COUNT],
    item_count: usize,
}

impl<T: Copy> Default for PrefetchBatch<T> {
    #[inline]
    fn default() -> Self {
        Self { items: [None; PREFETCH_COUNT], item_count: 0 }
    }
}

impl<T: Copy> PrefetchBatch<T> {
    #[inline]
    pub fn len(&self) -> usize {
        self.item_count
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.item_count == 0
    }

    /// A full batch ignores `item`.
    #[inline]
    pub fn push(&mut self, item: T) {
        if let Some(slot) = self.items.get_mut(self.item_count) {
            *slot = Some(item);
            self.item_count += 1;
        }
    }

    /// Runs one step, which should miss the cache at most once for each item.
    #[inline(always)]
    pub fn filter_map<U: Copy>(&self, mut step: impl FnMut(T) -> Option<U>) -> PrefetchBatch<U> {
        let mut results = PrefetchBatch::default();
        for item in self.items.iter().take(self.item_count).flatten() {
            if let Some(result) = step(*item) {
                results.push(result);
            }
        }
        results
    }

    /// Runs a last step, whose loads the compiler must keep.
    #[inline(always)]
    pub fn load_fields<U>(&self, mut step: impl FnMut(T) -> U) {
        for item in self.items.iter().take(self.item_count).flatten() {
            std::hint::black_box(step(*item));
        }
    }
}

impl<T: Copy> PrefetchBatch<(&HashTable<T>, u64)> {
    /// Returns the first value of each table that may have the paired hash.
    #[inline]
    pub fn find_candidates(&self) -> PrefetchBatch<T> {
        self.filter_map(|(table, hash)| table.iter_hash(hash).next()).filter_map(|value| Some(*value))
    }
}

impl<T: Copy> FromIterator<T> for PrefetchBatch<T> {
    #[inline]
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut batch = Self::default();
        items.into_iter().take(PREFETCH_COUNT).for_each(|item| batch.push(item));
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_drops_the_keys_past_its_capacity_and_those_without_a_candidate() {
        let (mut table, get_hash) = (HashTable::new(), |value: &u64| value << 57 | value);
        (0..100).step_by(2).for_each(|value| _ = table.insert_unique(get_hash(&value), value, get_hash));
        let (batch, mut values) = (PrefetchBatch::from_iter((0..100).map(|value| (&table, get_hash(&value)))), vec![]);
        batch.find_candidates().load_fields(|value| values.push(value));
        assert_eq!(values, Vec::from_iter((0..PREFETCH_COUNT as u64).step_by(2)));
    }
}
