//! The sliding windows that back-references point into.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::RandomState;
use hashbrown::HashTable;

/// A window is searched without a hash table until it has more entries. Most streams are one post or one page.
const MAX_UNINDEXED_ENTRIES: u64 = 32;
/// What the first entry of a window allocates.
const INITIAL_BYTES: usize = 512;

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
            None => {
                if self.entries.is_empty() {
                    self.entries.reserve_exact(INITIAL_BYTES / size_of::<T>());
                }
                self.entries.push(entry);
            }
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
    /// `None` stands for an entry that the owner finds by its position.
    window: Window<Option<T>, CAPACITY>,
    push_count: u64,
    /// The newest slot of each distinct entry.
    slots: HashTable<u32>,
    hasher: RandomState,
}

impl<T, const CAPACITY: usize> Default for IndexedWindow<T, CAPACITY> {
    fn default() -> Self {
        Self { window: Window::default(), push_count: 0, slots: HashTable::new(), hasher: RandomState::default() }
    }
}

impl<T: Hash + Eq, const CAPACITY: usize> IndexedWindow<T, CAPACITY> {
    pub fn push(&mut self, entry: T) {
        self.push_slot(Some(entry));
    }

    /// Advances the window by an entry that `find_distance` does not find.
    pub fn push_placeholder(&mut self) {
        self.push_slot(None);
    }

    fn is_indexed(&self) -> bool {
        self.push_count > MAX_UNINDEXED_ENTRIES.min(CAPACITY as u64 - 1)
    }

    fn push_slot(&mut self, entry: Option<T>) {
        let (new_slot, was_indexed) = (self.window.next_slot, self.is_indexed());
        let Self { window, slots, hasher, .. } = self;
        if let Some(Some(oldest)) = window.entries.get(new_slot)
            && let Ok(stale) = slots.find_entry(hasher.hash_one(Some(oldest)), |&slot| slot as usize == new_slot)
        {
            stale.remove();
        }
        window.push(entry);
        self.push_count += 1;
        if self.is_indexed() {
            (if was_indexed { new_slot } else { 0 }..=new_slot).for_each(|slot| self.index_slot(slot as u32));
        }
    }

    fn index_slot(&mut self, new_slot: u32) {
        let Self { window, slots, hasher, .. } = self;
        let get_entry = |slot: &u32| window.entries[*slot as usize].as_ref();
        let get_hash = |slot: &u32| hasher.hash_one(get_entry(slot));
        if let entry @ Some(_) = get_entry(&new_slot) {
            slots.entry(get_hash(&new_slot), |slot| get_entry(slot) == entry, get_hash).insert(new_slot);
        }
    }

    /// Returns the number of pushes before that of the entry at `distance`.
    pub fn get_position(&self, distance: usize) -> u64 {
        self.push_count - distance as u64
    }

    /// Inverts `get_position`. Returns `None` if the entry has left the window.
    pub fn get_distance(&self, position: u64) -> Option<usize> {
        Some(self.push_count - position)
            .filter(|&distance| distance <= CAPACITY as u64)
            .map(|distance| distance as usize)
    }

    pub fn find_distance(&self, entry: &T) -> Option<usize> {
        if !self.is_indexed() {
            return Some(self.window.entries.iter().rev().position(|other| other.as_ref() == Some(entry))? + 1);
        }
        let is_equal = |slot: &u32| self.window.entries[*slot as usize].as_ref() == Some(entry);
        let slot = *self.slots.find(self.hasher.hash_one(Some(entry)), is_equal)? as usize;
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
                assert_eq!(indexed.window.get(u64::from(probe) + 1).and_then(Option::as_ref), expected);
            }
            assert_eq!(indexed.window.get(0), None);
            assert!(indexed.slots.len() <= 8);
        }
    }
}
