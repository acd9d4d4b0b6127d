//! The store-wide arrival sequence of a device.
//!
//! A post that returns after a repair keeps its number, so runs are not added in order. They are therefore grouped into
//! buckets of numbers, each with any number of rows.

use std::borrow::Cow;
use std::io;
use std::ops::Range;

use tangle_core::append_serialized;

use super::Index;
use super::schema::{ARRIVALS_PREFIX, Extent};
use crate::log::record::TangleNumber;
use crate::log::sequences::{SequenceRuns, UNTRACKED};
use crate::serialization::take_value;
use crate::tree::{Cell, GLOBAL_SPACE, TreeReader};

const BUCKET_LENGTH: u64 = 256;

#[derive(Clone, Debug)]
pub(crate) struct ArrivalRun {
    pub first_sequence: u64,
    pub tangle: TangleNumber,
    pub epoch: u32,
    pub range: Range<u32>,
}

impl ArrivalRun {
    pub fn get_sequences(&self) -> Range<u64> {
        self.first_sequence..self.first_sequence + self.range.len() as u64
    }

    fn get_bucket(&self) -> u64 {
        self.first_sequence / BUCKET_LENGTH
    }
}

impl Index {
    pub(super) fn add_arrivals(&mut self, tangle: TangleNumber, extent: &Extent, sequences: &SequenceRuns) {
        let mut index = extent.first_index;
        for &(mut first_sequence, count) in sequences.list_runs() {
            let end = index + count;
            while first_sequence != UNTRACKED && index < end {
                let length = (end - index).min((BUCKET_LENGTH - first_sequence % BUCKET_LENGTH) as u32);
                self.add_run(ArrivalRun { first_sequence, tangle, epoch: extent.epoch, range: index..index + length });
                (first_sequence, index) = (first_sequence + u64::from(length), index + length);
            }
            index = end;
        }
    }

    fn add_run(&mut self, run: ArrivalRun) {
        if self.recent_arrivals.last().is_some_and(|last| last.get_bucket() != run.get_bucket()) {
            self.put_recent_arrivals();
        }
        self.header.last_sequence = self.header.last_sequence.max(run.get_sequences().end - 1);
        if let Some(indexed) = self.tangles.get_mut(&run.tangle) {
            indexed.last_sequence = indexed.last_sequence.max(run.get_sequences().end - 1);
        }
        match self.recent_arrivals.last_mut() {
            Some(last)
                if (last.tangle, last.epoch, last.range.end) == (run.tangle, run.epoch, run.range.start)
                    && last.get_sequences().end == run.first_sequence =>
            {
                last.range.end = run.range.end;
            }
            _ => self.recent_arrivals.push(run),
        }
    }

    /// Moves `recent_arrivals`, which are all in one bucket, into a row.
    pub(super) fn put_recent_arrivals(&mut self) {
        let Some(first) = self.recent_arrivals.first() else { return };
        // The row's checksum keeps apart two rows that start alike, which a rebuild makes from duplicate records.
        let (mut key, mut row) = (build_bucket_key(first.get_bucket()), Vec::new());
        append_serialized(&(first.first_sequence as u8, first.epoch), &mut key);
        for ArrivalRun { first_sequence, tangle, epoch, range } in self.recent_arrivals.drain(..) {
            append_serialized(&(first_sequence as u8, tangle, epoch, range.start, range.len()), &mut row);
        }
        key.extend(crate::serialization::compute_checksum(&row));
        self.tree.put_cell(GLOBAL_SPACE, &key, Cell::new(Some(row.into())));
    }

    pub fn get_arrival_reader(&self) -> ArrivalReader<'_> {
        ArrivalReader {
            tree: self.tree.get_reader().clone(),
            recent_arrivals: Cow::Borrowed(&self.recent_arrivals),
            last_sequence: self.header.last_sequence,
        }
    }
}

pub(crate) struct ArrivalReader<'a> {
    pub tree: TreeReader,
    recent_arrivals: Cow<'a, [ArrivalRun]>,
    last_sequence: u64,
}

impl ArrivalReader<'_> {
    /// Returns a reader for a job.
    pub fn into_owned(self) -> ArrivalReader<'static> {
        ArrivalReader { recent_arrivals: self.recent_arrivals.into_owned().into(), ..self }
    }

    /// Returns the runs of the first non-empty bucket at or after `sequence` in ascending order, and the first number
    /// after that bucket. They include runs of dropped and truncated entries, and may overlap. Those before `sequence`
    /// may be left out.
    pub fn read_bucket(&self, sequence: u64) -> io::Result<Option<(Vec<ArrivalRun>, u64)>> {
        // A live consumer needs no row: the recent runs have every number from `sequence` on.
        let mut end = self.last_sequence + 1;
        let is_next = |run: &&ArrivalRun| {
            end > sequence && run.get_sequences().end == std::mem::replace(&mut end, run.first_sequence)
        };
        let last_runs = &self.recent_arrivals
            [self.recent_arrivals.len() - self.recent_arrivals.iter().rev().take_while(is_next).count()..];
        if let Some(first) = last_runs.first().filter(|first| first.first_sequence <= sequence) {
            return Ok(Some((last_runs.to_vec(), (first.get_bucket() + 1) * BUCKET_LENGTH)));
        }
        let recent = self.recent_arrivals.iter().filter(|run| run.get_bucket() >= sequence / BUCKET_LENGTH);
        let mut runs: Vec<_> = recent.cloned().collect();
        let mut bucket = runs.first().map(ArrivalRun::get_bucket);
        let tree = self.tree.pin_version();
        for row in tree.scan_rows(GLOBAL_SPACE, &build_bucket_key(sequence / BUCKET_LENGTH), 1) {
            let (key, row) = row?;
            let (row_bucket, mut row) = (key[1..].first_chunk().copied().map_or(0, u64::from_be_bytes), &row[..]);
            match bucket {
                Some(bucket) if bucket < row_bucket => break,
                Some(bucket) if bucket == row_bucket => {}
                _ => (bucket, runs) = (Some(row_bucket), Vec::new()),
            }
            while let Some((offset, tangle, epoch, start, count)) = take_value::<(u8, _, _, u32, u32)>(&mut row) {
                let first_sequence = row_bucket * BUCKET_LENGTH + u64::from(offset);
                runs.push(ArrivalRun { first_sequence, tangle, epoch, range: start..start + count });
            }
        }
        runs.sort_by_key(|run| run.first_sequence);
        Ok(bucket.map(|bucket| (runs, (bucket + 1) * BUCKET_LENGTH)))
    }
}

fn build_bucket_key(bucket: u64) -> Vec<u8> {
    [&[ARRIVALS_PREFIX][..], &bucket.to_be_bytes()].concat()
}
