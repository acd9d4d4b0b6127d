//! The unsaved entries of one log, as ranges of indexes. A backlog that was written offline is one range.

use std::collections::BTreeSet;
use std::ops::Range;

use rangemap::RangeMap;
use tangle_core::PublicKey;

/// The relay of an entry's one receipt.
pub(super) type Confirmation = Option<PublicKey>;

#[derive(Default)]
pub(super) struct UnsavedEntries {
    ranges: RangeMap<u32, Confirmation>,
    count: usize,
    /// Has each relay of `ranges`.
    signers: BTreeSet<PublicKey>,
}

impl UnsavedEntries {
    pub fn len(&self) -> usize {
        self.count
    }

    /// Returns the smallest range that has all entries.
    pub fn get_range(&self) -> Range<u32> {
        let (first, last) = (self.ranges.first_range_value(), self.ranges.last_range_value());
        first.zip(last).map_or(0..0, |((first, _), (last, _))| first.start..last.end)
    }

    pub fn get(&self, index: u32) -> Option<Confirmation> {
        self.ranges.get(&index).copied()
    }

    pub fn contains(&self, index: u32) -> bool {
        self.ranges.contains_key(&index)
    }

    /// Iterates over the entries within `bounds`, ascending.
    pub fn iterate(&self, bounds: Range<u32>) -> impl DoubleEndedIterator<Item = (u32, Confirmation)> {
        let ranges = (!bounds.is_empty()).then(|| self.ranges.overlapping(bounds.clone())).into_iter().flatten();
        let ranges =
            ranges.map(move |(range, relay)| (range.start.max(bounds.start)..range.end.min(bounds.end), *relay));
        ranges.flat_map(|(range, relay)| range.map(move |index| (index, relay)))
    }

    /// Adds those of the entries `range` that are absent, without a receipt.
    pub fn insert(&mut self, range: Range<u32>) {
        for gap in Vec::from_iter(self.ranges.gaps(&range)) {
            self.count += gap.len();
            self.ranges.insert(gap, None);
        }
    }

    /// Forgets the receipts of the relays for which `is_retained` is false. Returns whether one of those has signed.
    pub fn retain_receipts(&mut self, is_retained: impl Fn(&PublicKey) -> bool) -> bool {
        let signer_count = self.signers.len();
        for signer in self.signers.extract_if(.., |signer| !is_retained(signer)) {
            let signed = self.ranges.iter().filter(|(_, relay)| **relay == Some(signer));
            for range in Vec::from_iter(signed.map(|(range, _)| range.clone())) {
                self.ranges.insert(range, None);
            }
        }
        self.signers.len() < signer_count
    }

    /// Adds a receipt of `relay` for the entries `range`. Returns those that it saves.
    pub fn add_receipt(&mut self, range: Range<u32>, relay: PublicKey) -> Vec<Range<u32>> {
        let clip = |other: &Range<u32>| other.start.max(range.start)..other.end.min(range.end);
        let parts = Vec::from_iter(self.ranges.overlapping(&range).map(|(other, first)| (clip(other), *first)));
        let mut saved_ranges = Vec::new();
        self.signers.insert(relay);
        for (part, first_relay) in parts {
            if first_relay.is_none_or(|first_relay| first_relay == relay) {
                self.ranges.insert(part, Some(relay));
            } else {
                self.count -= part.len();
                self.ranges.remove(part.clone());
                saved_ranges.push(part);
            }
        }
        saved_ranges
    }
}

/// Joins consecutive `indexes`, which ascend or descend, into ranges.
pub(super) fn collect_ranges(indexes: impl IntoIterator<Item = u32>) -> Vec<Range<u32>> {
    let mut ranges: Vec<Range<u32>> = Vec::new();
    for index in indexes {
        match ranges.last_mut() {
            Some(last) if last.end == index => last.end += 1,
            Some(last) if last.start == index + 1 => last.start = index,
            _ => ranges.push(index..index + 1),
        }
    }
    ranges
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn ranges_behave_like_a_map_of_entries() {
        for seed in 0..200 {
            let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let (mut entries, mut expected) = (UnsavedEntries::default(), BTreeMap::new());
            for _ in 0..50 {
                let (start, relay) = (rng.random_range(0..60), PublicKey([rng.random_range(0..3); 32]));
                let range = start..start + rng.random_range(1..12);
                if rng.random() {
                    entries.insert(range.clone());
                    range.for_each(|index| _ = expected.entry(index).or_insert(None));
                } else {
                    let is_saved = |_: &u32, first: &mut Confirmation| *first.get_or_insert(relay) != relay;
                    let saved = Vec::from_iter(expected.extract_if(range.clone(), is_saved).map(|(index, _)| index));
                    assert_eq!(Vec::from_iter(entries.add_receipt(range, relay).into_iter().flatten()), saved);
                }
                let bounds = start / 2..start;
                let listed = expected.range(bounds.clone()).map(|(index, relay)| (*index, *relay));
                assert!(entries.iterate(bounds.clone()).eq(listed.clone()), "seed {seed}");
                assert!(entries.iterate(bounds).rev().eq(listed.rev()), "seed {seed}");
                assert_eq!(entries.len(), expected.len());
                assert!(collect_ranges(expected.keys().copied()).into_iter().flatten().eq(expected.keys().copied()));
            }
        }
    }
}
