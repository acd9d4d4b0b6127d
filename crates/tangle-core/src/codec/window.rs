//! The sliding windows that back-references point into.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::RandomState;
use hashbrown::HashTable;

/// The last `CAPACITY` entries pushed. The newest one is at distance 1.
pub(super) struct Window<T, const CAPACITY: usize> {
    entries: Vec<T>,
    next_slot: usize,
}

impl<T, const CAPACITY: usize> Default for Window<T, CAPACITY> {
    fn default() -> Self {
        Self { entries: Vec::new(), next_slot: 0 }
    }
}

impl<T, const CAPACITY: usize> Window<T, CAPACITY> {
    pub fn push(&mut self, entry: T) {
        match self.entries.get_mut(self.next_slot) {
            Some(oldest) => *oldest = entry,
            None => self.entries.push(entry),
        }
        self.next_slot = (self.next_slot + 1) % CAPACITY;
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        self.next_slot = 0;
    }

    pub fn get(&self, distance: u64) -> Option<&T> {
        (1..=self.entries.len() as u64)
            .contains(&distance)
            .then(|| &self.entries[(self.next_slot + CAPACITY - distance as usize) % CAPACITY])
    }
}

/// A [`Window`] that can be searched by entry.
pub(super) struct IndexedWindow<T, const CAPACITY: usize> {
    window: Window<T, CAPACITY>,
    /// The newest slot of each distinct entry.
    slots: HashTable<u32>,
    hasher: RandomState,
}

impl<T, const CAPACITY: usize> Default for IndexedWindow<T, CAPACITY> {
    fn default() -> Self {
        Self { window: Window::default(), slots: HashTable::new(), hasher: RandomState::default() }
    }
}

impl<T: Hash + Eq, const CAPACITY: usize> IndexedWindow<T, CAPACITY> {
    pub fn push(&mut self, entry: T) {
        let Self { window, slots, hasher } = self;
        let new_slot = window.next_slot as u32;
        if let Some(oldest) = window.entries.get(window.next_slot)
            && let Ok(stale) = slots.find_entry(hasher.hash_one(oldest), |&slot| slot == new_slot)
        {
            stale.remove();
        }
        let get_entry = |slot: &u32| &window.entries[*slot as usize];
        let is_equal = |slot: &u32| *get_entry(slot) == entry;
        let rehash = |slot: &u32| hasher.hash_one(get_entry(slot));
        slots.entry(hasher.hash_one(&entry), is_equal, rehash).insert(new_slot);
        window.push(entry);
    }

    pub fn find_distance(&self, entry: &T) -> Option<usize> {
        let is_equal = |slot: &u32| self.window.entries[*slot as usize] == *entry;
        let slot = *self.slots.find(self.hasher.hash_one(entry), is_equal)? as usize;
        Some((self.window.next_slot + CAPACITY - 1 - slot) % CAPACITY + 1)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn distances_match_a_list_of_the_last_entries() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut indexed = IndexedWindow::<u8, 8>::default();
        let mut newest_first = Vec::new();
        for _ in 0..2000 {
            let entry = rng.random_range(0..12);
            indexed.push(entry);
            newest_first.insert(0, entry);
            newest_first.truncate(8);
            for probe in 0..12 {
                let index = newest_first.iter().position(|&entry| entry == probe);
                assert_eq!(indexed.find_distance(&probe), index.map(|index| index + 1));
                let expected = newest_first.get(usize::from(probe));
                assert_eq!(indexed.window.get(u64::from(probe) + 1), expected);
            }
            assert_eq!(indexed.window.get(0), None);
            assert!(indexed.slots.len() <= 8);
        }
    }
}
