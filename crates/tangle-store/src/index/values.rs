//! The durable values in memory.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use foldhash::HashMap;

/// A lookup is a hash probe. Searching a tree of a relay's keys, which have long common prefixes, takes ten times as long.
#[derive(Clone, Default)]
pub(crate) struct ValueMap {
    /// Never iterated.
    values: HashMap<Arc<[u8]>, Box<[u8]>>,
    keys: BTreeSet<Arc<[u8]>>,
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
        let key = Arc::<[u8]>::from(key);
        self.keys.insert(key.clone());
        self.values.insert(key, value.into());
    }

    pub fn remove(&mut self, key: &[u8]) {
        self.values.remove(key);
        self.keys.remove(key);
    }

    /// Yields the keys from `start` on with their values, ascending.
    pub fn iterate_from<'a>(&'a self, start: Bound<&[u8]>) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        self.keys.range::<[u8], _>((start, Bound::Unbounded)).map(|key| (&key[..], &self.values[key][..]))
    }

    pub fn iterate_prefix(&self, prefix: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.iterate_from(Bound::Included(prefix)).take_while(move |(key, _)| key.starts_with(prefix))
    }
}
