//! Records where each tangle's log began to grow, in the commit of that entry, so that a crash does not lose the index.

use std::collections::BTreeMap;

use tangle_core::{PostId, TangleId};

use super::Store;
use crate::index::schema::FIRST_APPEND_PREFIX;

fn build_key(tangle: &TangleId) -> Vec<u8> {
    [FIRST_APPEND_PREFIX, tangle.as_bytes()].concat()
}

fn decode_index(value: &[u8]) -> Option<u32> {
    value.first_chunk().copied().map(u32::from_le_bytes)
}

impl Store {
    /// From now on, stores the index of each tangle's first new entry. The records of an earlier process stay.
    pub fn track_first_appends(&mut self) {
        self.untracked_tangles.get_or_insert_default();
    }

    pub fn list_first_appends(&self) -> BTreeMap<TangleId, u32> {
        let records = self.list_values(FIRST_APPEND_PREFIX).into_iter();
        records.filter_map(|(key, value)| Some((PostId(*key.last_chunk()?), decode_index(value)?))).collect()
    }

    /// Deletes the record of `tangle` in the next commit, and writes no further one.
    pub fn untrack_first_append(&mut self, tangle: &TangleId) {
        self.untracked_tangles.iter_mut().for_each(|tangles| _ = tangles.insert(*tangle));
        let key = build_key(tangle);
        if self.get_value(&key).is_some() {
            self.delete_value_deferred(&key);
        }
    }

    /// Deletes all records, and writes no further ones.
    pub fn untrack_first_appends(&mut self) {
        self.untracked_tangles = None;
        self.list_first_appends().keys().for_each(|tangle| self.untrack_first_append(tangle));
    }

    pub(super) fn record_append(&mut self, tangle: &TangleId, index: u32) {
        if self.untracked_tangles.as_ref().is_some_and(|tangles| !tangles.contains(tangle)) {
            let key = build_key(tangle);
            if self.get_value(&key).and_then(decode_index).is_none_or(|first_index| index < first_index) {
                self.put_value(&key, index.to_le_bytes().to_vec());
            }
        }
    }
}
