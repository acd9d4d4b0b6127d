//! The entries of a feed's log that one device has.

use std::collections::BTreeSet;
use std::ops::Range;

use tangle_core::Graph;

/// A prefix of the log, and the entries that arrived ahead of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct PostSet {
    prefix_count: u32,
    later_indexes: BTreeSet<u32>,
}

impl PostSet {
    pub fn from_prefix(prefix_count: u32) -> Self {
        Self { prefix_count, later_indexes: BTreeSet::new() }
    }

    pub fn get_prefix_count(&self) -> u32 {
        self.prefix_count
    }

    pub fn contains(&self, index: u32) -> bool {
        index < self.prefix_count || self.later_indexes.contains(&index)
    }

    /// Returns whether `index` is new.
    pub fn insert(&mut self, index: u32) -> bool {
        if index != self.prefix_count {
            return index > self.prefix_count && self.later_indexes.insert(index);
        }
        self.prefix_count += 1;
        while self.later_indexes.remove(&self.prefix_count) {
            self.prefix_count += 1;
        }
        true
    }

    pub fn insert_range(&mut self, indexes: Range<u32>) {
        indexes.for_each(|index| _ = self.insert(index));
    }

    /// Iterates over the indexes below `entry_count` that the set lacks.
    pub fn iterate_missing(&self, entry_count: u32) -> impl Iterator<Item = u32> {
        (self.prefix_count..entry_count).filter(|index| !self.later_indexes.contains(index))
    }

    /// Returns entries of the set, ascending, whose pasts cover all of its posts of `graph`'s own tangle.
    pub fn list_heads(&self, graph: &Graph) -> Vec<u32> {
        let (mut candidates, mut heads) = (BTreeSet::from_iter(graph.list_heads()), Vec::new());
        let mut covered = BTreeSet::new();
        while let Some(index) = candidates.pop_last() {
            if !self.contains(index) {
                candidates.extend(graph.get_parents(index));
                continue;
            }
            covered.extend(graph.get_parents(index).iter().copied());
            heads.extend((!covered.contains(&index)).then_some(index));
        }
        heads.reverse();
        heads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_advances_over_early_entries_and_repetitions_are_not_new() {
        let mut set = PostSet::from_prefix(2);
        assert_eq!([1, 4, 4, 5, 2].map(|index| set.insert(index)), [false, true, false, true, true]);
        assert_eq!((set.get_prefix_count(), Vec::from_iter(set.iterate_missing(7))), (3, vec![3, 6]));
        assert!(set.insert(3));
        assert_eq!(set, PostSet::from_prefix(6));
    }
}
