//! The arrival sequence numbers that the store may have issued in records that it has lost.
//!
//! A consumer may hold one of them. So they stay known, and later numbers are above all of them. Their upper bound is in the
//! file `copies`, since the log cannot tell how much of its end is gone.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tangle_core::TangleId;

use super::Store;
use super::lost_posts::Fingerprint;
use crate::index::schema::LOST_SEQUENCES_PREFIX;
use crate::{Result, arrival_ids};

impl Store {
    /// Follows a recovery that may have lost the numbers above `intact_sequence`.
    pub(super) fn record_sequence_loss(&mut self, intact_sequence: u64) {
        let last_sequence = self.get_last_sequence().max(self.copies.sequence_bound);
        if self.options.tracks_arrivals && intact_sequence < last_sequence {
            self.commits.skip_sequences(last_sequence);
            self.lost_sequences = Some(intact_sequence + 1..=last_sequence);
        }
    }

    /// Must precede the start of each commit. Until the first one, each recovery finds the same loss again.
    pub(super) fn store_lost_sequences(&mut self) {
        if self.has_uncommitted_writes()
            && let Some(range) = self.lost_sequences.take()
        {
            let key = [LOST_SEQUENCES_PREFIX, &range.start().to_be_bytes(), &range.end().to_be_bytes()].concat();
            self.put_value(&key, Vec::new());
        }
    }

    /// Lists the posts whose records this recovery is the first to miss, with their sequence numbers. The index has not had them.
    pub(super) fn list_unindexed_losses(&self) -> Result<BTreeMap<TangleId, BTreeMap<Fingerprint, u64>>> {
        let mut tangles: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
        let Some(lost_range) = &self.lost_sequences else { return Ok(tangles) };
        let (contents, earlier_ranges) = (arrival_ids::read_file(&*self.disk)?, self.list_stored_lost_ranges());
        let (arrivals, mut next_sequence) = (self.index.get_arrival_reader(), *lost_range.start());
        let mut stored_ranges = BTreeMap::new();
        while let Some((runs, end)) = arrivals.read_bucket(next_sequence)? {
            stored_ranges.extend(runs.iter().map(|run| (run.first_sequence, run.get_sequences().end)));
            next_sequence = end;
        }
        let is_missing = |(_, sequence): &(Fingerprint, u64)| {
            lost_range.contains(sequence)
                && !earlier_ranges.iter().any(|range| range.contains(sequence))
                && stored_ranges.range(..=sequence).next_back().is_none_or(|(_, end)| end <= sequence)
        };
        for ids in arrival_ids::decode_file(&contents) {
            for (prefix, sequence) in ids.iterate_sequences().filter(is_missing) {
                tangles.entry(ids.tangle).or_default().insert(prefix, sequence);
            }
        }
        Ok(tangles)
    }

    pub(super) fn is_lost_sequence(&self, sequence: u64) -> bool {
        self.list_stored_lost_ranges().iter().chain(&self.lost_sequences).any(|range| range.contains(&sequence))
    }

    fn list_stored_lost_ranges(&self) -> Vec<RangeInclusive<u64>> {
        let parse_key = |(key, _): (&[u8], _)| match key[LOST_SEQUENCES_PREFIX.len()..].as_chunks().0 {
            &[first, last] => Some(RangeInclusive::new(u64::from_be_bytes(first), u64::from_be_bytes(last))),
            _ => None,
        };
        self.list_values(LOST_SEQUENCES_PREFIX).into_iter().filter_map(parse_key).collect()
    }
}
