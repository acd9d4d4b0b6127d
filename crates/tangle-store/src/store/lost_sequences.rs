//! The arrival sequence numbers that the store may have issued in records that it has lost.
//!
//! A consumer may hold one of them. So they stay known, and later numbers are above all of them. Their upper bound is in the
//! file `copies`, since the log cannot tell how much of its end is gone.

use std::ops::RangeInclusive;

use super::Store;
use crate::index::schema::LOST_SEQUENCES_PREFIX;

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

    pub(super) fn is_lost_sequence(&self, sequence: u64) -> bool {
        let parse_key = |(key, _): (&[u8], _)| match key[LOST_SEQUENCES_PREFIX.len()..].as_chunks().0 {
            &[first, last] => Some(RangeInclusive::new(u64::from_be_bytes(first), u64::from_be_bytes(last))),
            _ => None,
        };
        let stored_ranges = self.list_values(LOST_SEQUENCES_PREFIX).into_iter().filter_map(parse_key);
        stored_ranges.chain(self.lost_sequences.clone()).any(|range| range.contains(&sequence))
    }
}
