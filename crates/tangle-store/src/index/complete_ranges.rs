//! Remembers in memory where scans of `Table::Missing` found no row, so that each tombstone is passed only once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// A shorter range is scanned again, which bounds the memory.
const MIN_RANGE_LENGTH: usize = 32;

/// Disjoint ranges of log indexes whose entries lack no bytes. A clone is a cheap snapshot.
#[derive(Clone, Debug, Default)]
pub(crate) struct CompleteRanges {
    /// The end of each range, by its start.
    end_indexes: Option<Arc<BTreeMap<u32, u32>>>,
}

impl CompleteRanges {
    pub fn insert_range(&mut self, mut range: Range<u32>) {
        let is_covered = |known: Range<u32>| known.start <= range.start && range.end <= known.end;
        if range.len() < MIN_RANGE_LENGTH || self.find_last_range(range.end).is_some_and(is_covered) {
            return;
        }
        while let Some(known) = self.find_last_range(range.end).filter(|known| known.end >= range.start) {
            self.get_end_indexes_mut().remove(&known.start);
            range = range.start.min(known.start)..range.end.max(known.end);
        }
        self.get_end_indexes_mut().insert(range.start, range.end);
    }

    pub fn remove_index(&mut self, index: u32) {
        let Some(known) = self.find_last_range(index).filter(|known| known.contains(&index)) else { return };
        self.get_end_indexes_mut().remove(&known.start);
        self.insert_range(known.start..index);
        self.insert_range(index + 1..known.end);
    }

    /// Yields the ranges below `end_index` that are not known to be complete, in descending order.
    pub fn into_unknown_ranges(self, mut end_index: u32) -> impl Iterator<Item = Range<u32>> {
        let ranges = std::iter::from_fn(move || {
            let known = self.find_last_range(end_index.checked_sub(1)?).unwrap_or(0..0);
            Some(known.end..std::mem::replace(&mut end_index, known.start))
        });
        ranges.filter(|range| !range.is_empty())
    }

    /// Returns the last range that starts at or below `index`.
    fn find_last_range(&self, index: u32) -> Option<Range<u32>> {
        self.end_indexes.as_ref()?.range(..=index).next_back().map(|(start, end)| *start..*end)
    }

    fn get_end_indexes_mut(&mut self) -> &mut BTreeMap<u32, u32> {
        Arc::make_mut(self.end_indexes.get_or_insert_default())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn unknown_ranges_descend_and_contain_every_index_that_may_be_missing() {
        let (mut rng, mut ranges, mut is_complete) =
            (ChaCha8Rng::seed_from_u64(0), CompleteRanges::default(), [false; 1000]);
        for _ in 0..2000 {
            let (start, length, index) =
                (rng.random_range(0..900), rng.random_range(0..100), rng.random_range(0..1000));
            ranges.insert_range(start..start + length);
            is_complete[start as usize..][..length as usize].fill(true);
            ranges.remove_index(index);
            is_complete[index as usize] = false;
            let end_index = rng.random_range(0..=1000);
            let unknown = Vec::from_iter(ranges.clone().into_unknown_ranges(end_index).flat_map(Iterator::rev));
            assert!([end_index].iter().chain(&unknown).is_sorted_by(|left, right| left > right));
            let is_unknown = |index: u32| unknown.binary_search_by(|other| index.cmp(other)).is_ok();
            assert!((0..end_index).all(|index| is_complete[index as usize] || is_unknown(index)));
        }
    }
}
