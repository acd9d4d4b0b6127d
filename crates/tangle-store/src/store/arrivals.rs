//! Reads the store-wide arrival sequence.

use tangle_core::TangleId;

use super::Store;
use crate::index::arrivals::ArrivalRun;
use crate::{Arrival, Result, StoreError, StoreEvent};

/// Stands for the arrival sequence in `StoreError::Loading` and `StoreEvent::Loaded`.
const ARRIVALS_ID: TangleId = tangle_core::PostId([0; 32]);

impl Store {
    /// Returns the highest arrival sequence number of any durable entry, or 0.
    pub fn get_last_sequence(&self) -> u64 {
        self.index.header.last_sequence
    }

    /// Returns the highest arrival sequence number of the tangle's durable entries, or 0.
    pub fn get_last_arrival(&self, tangle: &TangleId) -> u64 {
        self.get_indexed(tangle).map_or(0, |indexed| indexed.last_sequence)
    }

    /// Returns false for a number that this store never issued, such as one from before it was restored from a backup.
    /// Each process that tracks arrivals skips a random count of numbers before its first.
    pub fn is_known_sequence(&mut self, sequence: u64) -> Result<bool> {
        if sequence <= self.index.header.migrated_sequence
            || sequence == self.get_last_sequence()
            || self.is_late_sequence(sequence)
            || self.is_lost_sequence(sequence)
        {
            return Ok(true);
        }
        let (runs, _) = self.read_arrival_bucket(sequence)?.unwrap_or_default();
        Ok(runs.iter().any(|run| run.get_sequences().contains(&sequence)))
    }

    /// Lists up to `max_entry_count` durable entries with sequence numbers above `after_sequence`, in arrival order.
    /// Numbers survive restarts. The list is empty unless `StoreOptions::tracks_arrivals` is set.
    pub fn list_arrivals(&mut self, after_sequence: u64, mut max_entry_count: usize) -> Result<Vec<Arrival>> {
        self.check_no_returning_posts(after_sequence)?;
        let (mut arrivals, mut next_sequence) = (Vec::<Arrival>::new(), after_sequence.saturating_add(1));
        while max_entry_count > 0
            && next_sequence <= self.get_last_sequence()
            && let Some((runs, end)) = self.read_arrival_bucket(next_sequence)?
        {
            for run in runs {
                let Some(arrival) = self.clip_run(run, next_sequence, max_entry_count) else { continue };
                let is_adjacent = |last: &&mut Arrival| {
                    (last.tangle, last.range.end, last.first_sequence + last.range.len() as u64)
                        == (arrival.tangle, arrival.range.start, arrival.first_sequence)
                };
                max_entry_count -= arrival.range.len();
                next_sequence = arrival.first_sequence + arrival.range.len() as u64;
                match arrivals.last_mut().filter(is_adjacent) {
                    Some(last) => last.range.end = arrival.range.end,
                    None => arrivals.push(arrival),
                }
            }
            next_sequence = end;
        }
        Ok(arrivals)
    }

    /// Returns the first run of one tangle's entries above `after_sequence`, or a part of a long one.
    pub fn find_next_arrival(&mut self, after_sequence: u64) -> Result<Option<Arrival>> {
        self.check_no_returning_posts(after_sequence)?;
        let mut next_sequence = after_sequence.saturating_add(1);
        while next_sequence <= self.get_last_sequence()
            && let Some((runs, end)) = self.read_arrival_bucket(next_sequence)?
        {
            match runs.into_iter().find_map(|run| self.clip_run(run, next_sequence, usize::MAX)) {
                None => next_sequence = end,
                arrival => return Ok(arrival),
            }
        }
        Ok(None)
    }

    fn read_arrival_bucket(&mut self, sequence: u64) -> Result<Option<(Vec<ArrivalRun>, u64)>> {
        let mut reader = self.index.get_arrival_reader();
        if !self.may_wait() {
            reader.tree = reader.tree.without_blocking();
        }
        match reader.read_bucket(sequence) {
            Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {
                let reader = self.index.get_arrival_reader().into_owned();
                Err(self.park_read(&ARRIVALS_ID, move || reader.read_bucket(sequence).map(drop)))
            }
            result => Ok(result?),
        }
    }

    /// Fails while a post awaits its commit under a former number above `after_sequence`, which a list would skip.
    fn check_no_returning_posts(&self, after_sequence: u64) -> Result<()> {
        self.commits.iterate_pending_events().try_for_each(|event| match *event {
            StoreEvent::Committed { tangle, first_sequence, ref range, .. }
                if first_sequence <= self.get_last_sequence()
                    && first_sequence + range.len() as u64 - 1 > after_sequence =>
            {
                Err(StoreError::Damaged { tangle })
            }
            _ => Ok(()),
        })
    }

    /// Returns up to `max_count` entries of `run` from `min_sequence` on that are still in their tangle's log.
    fn clip_run(&self, run: ArrivalRun, min_sequence: u64, max_count: usize) -> Option<Arrival> {
        let first_sequence =
            Some(run.first_sequence.max(min_sequence)).filter(|first| *first < run.get_sequences().end)?;
        let start = run.range.start + (first_sequence - run.first_sequence) as u32;
        let end = run.range.end.min(self.index.tangles.get(&run.tangle)?.truncations.get_limit(run.epoch));
        let range = start..start + (start..end).len().min(max_count) as u32;
        Some(Arrival { first_sequence, tangle: self.find_tangle_id(run.tangle).filter(|_| !range.is_empty())?, range })
    }
}
