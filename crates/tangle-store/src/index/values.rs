//! The durable values in memory.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::ops::Bound;
use std::sync::Arc;

use foldhash::HashMap;

/// The first bytes of a key, which tell most kinds of values apart.
type KeyStart = [u8; 4];

/// A lookup is a hash probe. Searching a tree of a relay's keys, which have long common prefixes, takes ten times as long.
#[derive(Clone, Default)]
pub(crate) struct ValueMap {
    /// Never iterated.
    values: HashMap<Arc<[u8]>, Box<[u8]>>,
    keys: BTreeSet<Arc<[u8]>>,
    /// The store looks for pending erasures in every turn and every read, and nearly always finds none. Never iterated.
    key_counts: HashMap<KeyStart, u32>,
}

impl ValueMap {
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.values.get(key).map(Box::as_ref)
    }

    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.values.contains_key(key)
    }

    pub fn insert(&mut self, key: &[u8], value: Vec<u8>) {
        if let Some(stored) = self.values.get_mut(key) {
            return *stored = value.into();
        }
        key.first_chunk().into_iter().for_each(|start| *self.key_counts.entry(*start).or_default() += 1);
        let key = Arc::<[u8]>::from(key);
        self.keys.insert(key.clone());
        self.values.insert(key, value.into());
    }

    pub fn remove(&mut self, key: &[u8]) {
        self.keys.remove(key);
        if let Some(start) = self.values.remove(key).and(key.first_chunk())
            && let Entry::Occupied(mut count) = self.key_counts.entry(*start)
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    /// Yields the keys from `start` on with their values, ascending.
    pub fn iterate_from<'a>(&'a self, start: Bound<&[u8]>) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        self.keys.range::<[u8], _>((start, Bound::Unbounded)).map(|key| (&key[..], &self.values[key][..]))
    }

    pub fn iterate_prefix(&self, prefix: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
        let may_match = prefix.first_chunk().is_none_or(|start: &KeyStart| self.key_counts.contains_key(start));
        let mut entries = may_match.then(|| self.iterate_from(Bound::Included(prefix)));
        std::iter::from_fn(move || entries.as_mut()?.next()).take_while(move |(key, _)| key.starts_with(prefix))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_scans_follow_insertions_and_removals() {
        let mut map = ValueMap::default();
        let count_matches =
            |map: &ValueMap| [&b"a"[..], b"abcd", b"abcd/2"].map(|prefix| map.iterate_prefix(prefix).count());
        [&b"ab"[..], b"abcd/1", b"abcd/2", b"abcd/2"].into_iter().for_each(|key| map.insert(key, Vec::new()));
        assert_eq!(count_matches(&map), [3, 2, 1]);
        [b"abcd/1", b"abcd/1", b"abcd/3"].into_iter().for_each(|key| map.remove(key));
        assert_eq!(count_matches(&map), [2, 1, 1]);
        map.remove(b"abcd/2");
        assert_eq!((count_matches(&map), map.key_counts.len()), ([1, 0, 0], 0));
    }
}
