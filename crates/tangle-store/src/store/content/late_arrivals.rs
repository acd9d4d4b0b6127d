//! Gives an entry a second arrival sequence number when its bytes come after a reader has seen it without them.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use serde::{Deserialize, Serialize};
use tangle_core::TangleId;

use crate::index::Index;
use crate::index::schema::{DISCARDED_ARRIVALS_KEY, LATE_ARRIVAL_PREFIX};
use crate::log::record::TangleNumber;
use crate::serialization::encode_value;
use crate::store::values::Values;
use crate::{Arrival, Store, StoreEvent};

/// The runs of late arrivals that are kept. Older ones are summarized in [`DiscardedRuns`].
const MAX_LATE_RUNS: usize = 16_384;
/// The runs that are discarded at a time, so that their summary is seldom written.
const DISCARDED_BATCH_SIZE: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
struct DiscardedRuns {
    /// The highest sequence number of any discarded run.
    last_sequence: u64,
    /// The ranges that cover the discarded runs that have not been repeated.
    ranges: BTreeMap<TangleNumber, Range<u32>>,
}

/// The value under the sequence number of its last entry.
#[derive(Serialize, Deserialize)]
struct LateRun {
    first_sequence: u64,
    tangle: TangleNumber,
    epoch: u32,
    range: Range<u32>,
}

fn build_run_key(last_sequence: u64) -> Vec<u8> {
    [LATE_ARRIVAL_PREFIX, &last_sequence.to_be_bytes()].concat()
}

/// The entries that a reader may have seen without their bytes. It is not stored, so a crash cannot lose a part of it.
#[derive(Default)]
pub(super) struct WatchedEntries {
    /// Each log's length when the store was opened. A reader of an earlier process may have seen any of those entries.
    initial_counts: BTreeMap<TangleNumber, u32>,
    ranges: BTreeMap<TangleNumber, Range<u32>>,
}

impl WatchedEntries {
    /// Watches all entries of `index`.
    pub fn from_index(index: &Index) -> Self {
        let initial_counts = index.tangles.iter().map(|(number, indexed)| (number, indexed.count)).collect();
        Self { initial_counts, ranges: BTreeMap::new() }
    }

    fn add_entry(&mut self, tangle: TangleNumber, index: u32) {
        let range = self.ranges.entry(tangle).or_insert(index..index);
        *range = range.start.min(index)..range.end.max(index + 1);
    }

    fn contains(&self, tangle: TangleNumber, index: u32) -> bool {
        self.initial_counts.get(&tangle).is_some_and(|count| index < *count)
            || self.ranges.get(&tangle).is_some_and(|range| range.contains(&index))
    }
}

/// The stored runs of late arrivals.
struct LateRuns<'a> {
    values: Values<'a>,
}

impl LateRuns<'_> {
    /// Gives new sequence numbers to the ascending `indexes`, and returns them.
    fn add_runs(&mut self, tangle: TangleNumber, indexes: &[u32]) -> Vec<u64> {
        let mut all_sequences = Vec::with_capacity(indexes.len());
        for run in indexes.chunk_by(|previous, next| previous + 1 == *next) {
            let (sequences, range) =
                (self.values.commits.allocate_sequences(run.len() as u64), run[0]..run[0] + run.len() as u32);
            let run =
                LateRun { first_sequence: sequences.start, tangle, epoch: self.values.index.get_epoch(tangle), range };
            self.values.put_value(&build_run_key(sequences.end - 1), encode_value(&run));
            all_sequences.extend(sequences);
        }
        self.discard_oldest_runs();
        all_sequences
    }

    fn discard_oldest_runs(&mut self) {
        let values = self.values.list_values(LATE_ARRIVAL_PREFIX);
        if values.len() <= MAX_LATE_RUNS {
            return;
        }
        let oldest = &values[..values.len() - MAX_LATE_RUNS + DISCARDED_BATCH_SIZE];
        let mut discarded = self.read_discarded_runs();
        for run in oldest.iter().filter_map(|(_, value)| postcard::from_bytes::<LateRun>(value).ok()) {
            discarded.last_sequence = run.first_sequence + run.range.len() as u64 - 1;
            let range = discarded.ranges.entry(run.tangle).or_insert(run.range.clone());
            *range = range.start.min(run.range.start)..range.end.max(run.range.end);
        }
        Vec::from_iter(oldest.iter().map(|(key, _)| key.to_vec())).iter().for_each(|key| self.values.delete_value(key));
        self.values.put_value(DISCARDED_ARRIVALS_KEY, encode_value(&discarded));
    }

    fn read_discarded_runs(&self) -> DiscardedRuns {
        self.values.decode_value(DISCARDED_ARRIVALS_KEY).unwrap_or_default()
    }
}

/// Yields the durable runs that end above `after_sequence`.
fn iterate_late_runs(index: &Index, after_sequence: u64) -> impl Iterator<Item = LateRun> {
    let values = index.values.iterate_from(Bound::Excluded(&build_run_key(after_sequence)));
    values
        .take_while(|(key, _)| key.starts_with(LATE_ARRIVAL_PREFIX))
        .filter_map(|(_, value)| postcard::from_bytes(value).ok())
}

impl Store {
    fn late_runs(&mut self) -> LateRuns<'_> {
        LateRuns { values: Values { index: &self.index, commits: &mut self.commits } }
    }

    /// Records that a reader has seen entry `index` without its bytes, so that their commit counts as a late arrival.
    /// Returns whether it has queued that late arrival, whose commit may then follow that of the bytes.
    pub fn watch_missing_entry(&mut self, tangle: &TangleId, index: u32) -> bool {
        let Some(number) = self.tangles.get(tangle).and_then(|state| state.number) else { return false };
        self.content.watched_entries.add_entry(number, index);
        // Bytes that already await their commit were queued before this call, possibly without a late arrival.
        let is_supplied =
            |event| get_supplied_entries(event).is_some_and(|(id, indexes)| id == tangle && indexes.contains(&index));
        self.commits.iterate_pending_events().any(is_supplied)
            && !self.record_late_arrivals(tangle, &[index]).is_empty()
    }

    /// Makes the committed entries `indexes`, which ascend, late arrivals of the next commit. Returns their sequence
    /// numbers.
    pub fn record_late_arrivals(&mut self, tangle: &TangleId, indexes: &[u32]) -> Vec<u64> {
        let Some(number) = self.tangles.get(tangle).and_then(|state| state.number).filter(|_| !indexes.is_empty())
        else {
            return Vec::new();
        };
        self.late_runs().add_runs(number, indexes)
    }

    /// Makes the entries of the discarded runs late arrivals again, with those between them, if a reader at
    /// `after_sequence` has missed any. Returns whether that reader must wait for the next commit.
    pub fn repeat_discarded_arrivals(&mut self, after_sequence: u64) -> bool {
        let mut discarded = self.late_runs().read_discarded_runs();
        if after_sequence >= discarded.last_sequence || discarded.ranges.is_empty() {
            return after_sequence < discarded.last_sequence && self.is_value_uncommitted(DISCARDED_ARRIVALS_KEY);
        }
        let ranges = std::mem::take(&mut discarded.ranges);
        self.put_value(DISCARDED_ARRIVALS_KEY, encode_value(&discarded));
        for (number, range) in ranges {
            let Some(tangle) = self.find_tangle_id(number) else { continue };
            let end = range.end.min(self.get_committed_log(&tangle).len());
            self.record_late_arrivals(&tangle, &Vec::from_iter(range.start..end));
        }
        true
    }

    /// Returns the first durable run of late arrivals above `after_sequence`.
    pub fn find_next_late_arrival(&self, after_sequence: u64) -> Option<Arrival> {
        iterate_late_runs(&self.index, after_sequence).find_map(|run| {
            let first_sequence = run.first_sequence.max(after_sequence + 1);
            let end = run.range.end.min(self.index.tangles.get(&run.tangle)?.truncations.get_limit(run.epoch));
            let range = run.range.start + (first_sequence - run.first_sequence) as u32..end;
            Some(Arrival {
                first_sequence,
                tangle: self.find_tangle_id(run.tangle).filter(|_| !range.is_empty())?,
                range,
            })
        })
    }

    pub(in crate::store) fn is_late_sequence(&mut self, sequence: u64) -> bool {
        sequence <= self.late_runs().read_discarded_runs().last_sequence
            || iterate_late_runs(&self.index, sequence.saturating_sub(1))
                .next()
                .is_some_and(|run| run.first_sequence <= sequence)
    }

    /// Records those of the entries that `event` supplies with bytes that a reader may have seen without them.
    pub(super) fn record_watched_arrivals(&mut self, event: &StoreEvent) {
        if let Some((tangle, indexes)) = get_supplied_entries(event)
            && let Some(number) = self.tangles.get(tangle).and_then(|state| state.number)
        {
            let watched = indexes.iter().copied().filter(|index| self.content.watched_entries.contains(number, *index));
            self.record_late_arrivals(tangle, &Vec::from_iter(watched));
        }
    }
}

/// Returns the ascending indexes of the entries whose bytes become readable with `event`.
fn get_supplied_entries(event: &StoreEvent) -> Option<(&TangleId, &[u32])> {
    match event {
        StoreEvent::BodiesCommitted { tangle, indexes, .. } => Some((tangle, indexes)),
        StoreEvent::PartsCommitted { tangle, index, concerns_readers: true, .. } => {
            Some((tangle, std::slice::from_ref(index)))
        }
        _ => None,
    }
}
