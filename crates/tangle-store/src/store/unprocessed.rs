//! Records which control posts the store's owner has yet to act on, so that it does so after a crash.
//!
//! A tangle's first such index is stored in the commit of its post. The record's deletion joins a later commit, which
//! also has whatever the owner changed in response.

use std::collections::BTreeMap;
use std::ops::Range;

use tangle_core::{PostId, TangleId};

use super::Store;
use crate::index::schema::UNPROCESSED_PREFIX;

pub(super) type UnprocessedRanges = BTreeMap<TangleId, Range<u32>>;

fn build_key(tangle: &TangleId) -> Vec<u8> {
    [UNPROCESSED_PREFIX, tangle.as_bytes()].concat()
}

impl Store {
    /// Makes each new control post, and each key's first post, count as unprocessed until
    /// [`finish_processing`](Self::finish_processing). Returns the entries that an earlier process left unprocessed. It may have acted on some of them.
    pub fn track_control_posts(&mut self) -> Vec<(TangleId, Range<u32>)> {
        let decode_range = |(key, value): (&[u8], &[u8])| {
            let tangle = PostId(*key.last_chunk()?);
            let (first_index, end_index) = (u32::from_le_bytes(*value.first_chunk()?), self.get_durable_count(&tangle));
            Some((tangle, first_index.min(end_index)..end_index))
        };
        let ranges = Vec::from_iter(self.list_values(UNPROCESSED_PREFIX).into_iter().filter_map(decode_range));
        self.unprocessed.get_or_insert_with(|| ranges.iter().cloned().collect());
        ranges
    }

    /// Counts the entries `range` as unprocessed.
    pub fn mark_unprocessed(&mut self, tangle: TangleId, range: Range<u32>) {
        let Some(ranges) = &mut self.unprocessed else { return };
        let first_index = ranges.get(&tangle).map_or(range.start, |earlier| earlier.start.min(range.start));
        let end_index = ranges.get(&tangle).map_or(range.end, |earlier| earlier.end.max(range.end));
        ranges.insert(tangle, first_index..end_index);
        self.put_value(&build_key(&tangle), first_index.to_le_bytes().to_vec());
    }

    /// Lists the tangles whose unprocessed entries are all durable, with the end of those entries.
    pub fn list_unprocessed_tangles(&self) -> Vec<(TangleId, u32)> {
        let ends = self.unprocessed.iter().flatten().map(|(tangle, range)| (*tangle, range.end));
        ends.filter(|(tangle, end)| *end <= self.get_durable_count(tangle) || !self.contains_tangle(tangle)).collect()
    }

    /// Records that the owner has acted on all entries before `end_index`.
    pub fn finish_processing(&mut self, tangle: &TangleId, end_index: u32) {
        let Some(ranges) = &mut self.unprocessed else { return };
        if ranges.get(tangle).is_some_and(|range| range.end <= end_index) {
            ranges.remove(tangle);
            self.delete_value_deferred(&build_key(tangle));
        }
    }
}
