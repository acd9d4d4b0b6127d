//! A hash map with two levels of keys, whose order depends only on the sequence of operations.

use std::hash::Hash;

use foldhash::fast::RandomState;
use indexmap::IndexMap;

pub(crate) type Group<K, V> = IndexMap<K, V, RandomState>;

/// A group of at most this capacity is not shrunk.
const MIN_SHRUNK_CAPACITY: usize = 64;

/// It has no empty group.
pub(crate) struct GroupedMap<G, K, V> {
    groups: IndexMap<G, Group<K, V>, RandomState>,
    len: usize,
}

/// The position of a scan, which runs backwards. A removal moves the last item of its map, so the scan may return an item
/// twice, but skips none that was present when it started.
#[derive(Default)]
pub(crate) struct ScanCursor {
    /// The number of groups that the scan has yet to finish.
    group_count: usize,
    /// The number of keys that it has yet to return of the last of those, if it has started that one.
    key_count: Option<usize>,
}

impl<G, K, V> Default for GroupedMap<G, K, V> {
    fn default() -> Self {
        Self { groups: IndexMap::default(), len: 0 }
    }
}

impl<G: Copy + Eq + Hash, K: Copy + Eq + Hash, V> GroupedMap<G, K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get_group(&self, group: &G) -> Option<&Group<K, V>> {
        self.groups.get(group)
    }

    pub fn get(&self, (group, key): &(G, K)) -> Option<&V> {
        self.groups.get(group)?.get(key)
    }

    pub fn get_mut(&mut self, (group, key): &(G, K)) -> Option<&mut V> {
        self.groups.get_mut(group)?.get_mut(key)
    }

    pub fn get_or_insert_with(&mut self, (group, key): (G, K), create_value: impl FnOnce() -> V) -> &mut V {
        self.groups.entry(group).or_default().entry(key).or_insert_with(|| {
            self.len += 1;
            create_value()
        })
    }

    pub fn remove(&mut self, (group, key): &(G, K)) -> Option<V> {
        let (index, _, values) = self.groups.get_full_mut(group)?;
        let value = values.swap_remove(key)?;
        self.len -= 1;
        if values.is_empty() {
            self.groups.swap_remove_index(index);
            shrink_map(&mut self.groups);
        } else {
            shrink_map(values);
        }
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = ((G, K), &V)> {
        self.groups.iter().flat_map(|(group, values)| values.iter().map(|(key, value)| ((*group, *key), value)))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.groups.values_mut().flat_map(IndexMap::values_mut)
    }

    /// Returns the next `max_count` keys of the scan, or its rest. The call after the scan's end starts another.
    pub fn scan_keys(&self, cursor: &mut ScanCursor, max_count: usize) -> Vec<(G, K)> {
        let mut keys = Vec::new();
        self.prepare_scan(cursor);
        while cursor.group_count > 0 && keys.len() < max_count {
            let (group, values) = self.groups.get_index(cursor.group_count - 1).expect("the count is within the map");
            let end = cursor.key_count.unwrap_or(usize::MAX).min(values.len());
            let start = end.saturating_sub(max_count - keys.len());
            keys.extend(values[start..end].keys().map(|key| (*group, *key)));
            cursor.key_count = (start > 0).then_some(start);
            cursor.group_count -= usize::from(start == 0);
        }
        keys
    }

    /// Like [`Self::scan_keys`], for the groups.
    pub fn scan_groups(&self, cursor: &mut ScanCursor, max_count: usize) -> Vec<G> {
        self.prepare_scan(cursor);
        let end = cursor.group_count;
        cursor.group_count = end.saturating_sub(max_count);
        self.groups[cursor.group_count..end].keys().copied().collect()
    }

    fn prepare_scan(&self, cursor: &mut ScanCursor) {
        if cursor.group_count == 0 || cursor.group_count > self.groups.len() {
            *cursor = ScanCursor { group_count: self.groups.len(), key_count: None };
        }
    }
}

/// Keeps the memory of `map` proportional to its length, at a constant amortized cost.
fn shrink_map<K, V>(map: &mut IndexMap<K, V, RandomState>) {
    if map.capacity() > MIN_SHRUNK_CAPACITY.max(8 * map.len()) {
        map.shrink_to(2 * map.len());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_scan_returns_every_key_that_outlasts_it() {
        for seed in 0..200 {
            let (mut rng, mut map) = (ChaCha8Rng::seed_from_u64(seed), GroupedMap::default());
            let mut draw_key = || (rng.random_range(0..12u8), rng.random_range(0..4u8));
            (0..40).for_each(|_| _ = map.get_or_insert_with(draw_key(), || ()));
            let (mut pending_keys, mut cursor) =
                (BTreeSet::from_iter(map.iter().map(|(key, _)| key)), ScanCursor::default());
            loop {
                map.scan_keys(&mut cursor, 2).iter().for_each(|key| _ = pending_keys.remove(key));
                if cursor.group_count == 0 {
                    break;
                }
                for key in [(); 3].map(|()| draw_key()) {
                    map.remove(&key);
                    pending_keys.remove(&key);
                }
                map.get_or_insert_with(draw_key(), || ());
                assert_eq!(map.len(), map.iter().count());
            }
            assert_eq!(pending_keys, BTreeSet::new(), "seed {seed}");
        }
    }

    #[test]
    fn removals_release_memory() {
        let mut map = GroupedMap::default();
        (0..10_000).for_each(|key| _ = map.get_or_insert_with((0, key), || ()));
        (1..10_000).for_each(|key| _ = map.remove(&(0, key)));
        assert!(map.get_group(&0).unwrap().capacity() <= MIN_SHRUNK_CAPACITY);
    }
}
