//! The in-memory index of the durable log. Commits and recovery update it through the same `apply_change`.

use std::collections::BTreeMap;
use std::ops::Range;

use tangle_core::TangleId;

use super::frame::LogPosition;
use super::record::{Location, RecordKind, TangleNumber};
use crate::limits::TARGET_RECORD_BYTES;

/// The effect of one record on the index.
pub(crate) struct Change {
    pub kind: RecordKind,
    pub location: Location,
    /// The metadata of a value record; otherwise empty.
    pub key_and_value: Vec<u8>,
}

impl Change {
    pub fn new(kind: RecordKind, metadata: &[u8], location: Location) -> Self {
        let is_value = matches!(kind, RecordKind::PutValue { .. } | RecordKind::DeleteValue);
        Self { kind, location, key_and_value: if is_value { metadata.to_vec() } else { Vec::new() } }
    }
}

/// One `Entries` record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Extent {
    pub first_index: u32,
    pub count: u32,
    pub location: Location,
}

impl Extent {
    pub fn get_end(&self) -> u32 {
        self.first_index + self.count
    }

    pub fn get_record_kind(&self, tangle: TangleNumber) -> RecordKind {
        RecordKind::Entries { tangle, first_index: self.first_index, count: self.count }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct IndexedTangle {
    /// `None` only during recovery, if the `CreateTangle` record is lost.
    pub id: Option<TangleId>,
    /// Ascending and disjoint. They have gaps only after damage.
    pub extents: Vec<Extent>,
    pub held_records: Vec<Location>,
    /// The checkpoint digest of all extents, if it is known.
    pub digest: Option<[u8; 32]>,
}

impl IndexedTangle {
    pub fn get_count(&self) -> u32 {
        self.extents.last().map_or(0, Extent::get_end)
    }

    pub fn has_gap(&self) -> bool {
        self.extents.iter().map(|extent| extent.count).sum::<u32>() != self.get_count()
    }

    /// Returns the positions in `extents` of those that overlap the log indexes `range`.
    pub fn find_extents(&self, range: Range<u32>) -> Range<usize> {
        let start = self.extents.partition_point(|extent| extent.get_end() <= range.start);
        start..start + self.extents[start..].partition_point(|extent| extent.first_index < range.end)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SegmentUsage {
    pub length: u64,
    /// Bytes of the records that the index refers to. Values live in the snapshot and do not count.
    pub live_bytes: u64,
    /// Records that compaction could merge into their predecessors; an estimate.
    pub mergeable_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ArrivalRun {
    pub first_sequence: u64,
    pub tangle: TangleNumber,
    pub range: Range<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Index {
    /// The end of the durable log.
    pub end: LogPosition,
    pub tangles: BTreeMap<TangleNumber, IndexedTangle>,
    pub next_tangle_number: TangleNumber,
    pub values: BTreeMap<Vec<u8>, Vec<u8>>,
    pub segments: BTreeMap<u32, SegmentUsage>,
    /// Entries ever appended, in all tangles.
    pub last_sequence: u64,
    /// `None` if arrivals are not tracked.
    pub arrivals: Option<Vec<ArrivalRun>>,
    /// The size of all `Held` records.
    pub held_bytes: u64,
}

impl Index {
    pub fn apply_change(&mut self, change: Change) {
        let Change { kind, location, mut key_and_value } = change;
        match kind {
            RecordKind::Entries { tangle, first_index, count } => {
                // A record below the end of the log was moved by compaction, and is no arrival.
                let indexed = self.get_or_insert_tangle(tangle);
                if first_index >= indexed.get_count() {
                    indexed.digest = None;
                    self.add_arrival(tangle, first_index..first_index + count);
                }
                self.insert_extent(tangle, Extent { first_index, count, location });
            }
            RecordKind::CreateTangle { tangle, id } => self.get_or_insert_tangle(tangle).id = Some(id),
            RecordKind::DropTangle { tangle } => self.remove_tangle(tangle),
            RecordKind::Truncate { tangle, count } => self.truncate_tangle(tangle, count),
            RecordKind::Held { tangle } => self.insert_held_record(tangle, location),
            RecordKind::ClearHeld { tangle } => self.clear_held_records(tangle),
            RecordKind::PutValue { key_length } => {
                let value = key_and_value.split_off(key_and_value.len().min(key_length as usize));
                key_and_value.shrink_to_fit();
                self.values.insert(key_and_value, value);
            }
            RecordKind::DeleteValue => drop(self.values.remove(&key_and_value)),
        }
    }

    pub fn set_end(&mut self, end: LogPosition) {
        self.end = end;
        self.segments.entry(end.segment).or_default().length = end.offset.into();
    }

    /// Lists the sealed segments without live records. They may be deleted once this index is in a snapshot.
    pub fn list_empty_segments(&self) -> impl Iterator<Item = u32> {
        self.segments.range(..self.end.segment).filter(|(_, usage)| usage.live_bytes == 0).map(|(segment, _)| *segment)
    }

    pub fn get_or_insert_tangle(&mut self, tangle: TangleNumber) -> &mut IndexedTangle {
        self.next_tangle_number = self.next_tangle_number.max(TangleNumber(tangle.0 + 1));
        self.tangles.entry(tangle).or_default()
    }

    /// Inserts `extent` in place of those that it overlaps.
    pub fn insert_extent(&mut self, tangle: TangleNumber, extent: Extent) {
        let indexed = self.tangles.entry(tangle).or_default();
        let location = extent.location;
        let usage = self.segments.entry(location.segment).or_default();
        usage.live_bytes += u64::from(location.length);
        if extent.first_index >= indexed.get_count() {
            let is_mergeable = indexed.extents.last().is_some_and(|previous| {
                previous.location.segment == location.segment
                    && (previous.location.length + location.length) as usize <= TARGET_RECORD_BYTES / 4
            });
            usage.mergeable_count += u64::from(is_mergeable);
            return indexed.extents.push(extent);
        }
        let overlapping = indexed.find_extents(extent.first_index..extent.get_end());
        for replaced in indexed.extents.splice(overlapping, [extent]) {
            release_location(&mut self.segments, replaced.location);
        }
    }

    pub fn insert_held_record(&mut self, tangle: TangleNumber, location: Location) {
        self.get_or_insert_tangle(tangle).held_records.push(location);
        self.segments.entry(location.segment).or_default().live_bytes += u64::from(location.length);
        self.held_bytes += u64::from(location.length);
    }

    pub fn clear_held_records(&mut self, tangle: TangleNumber) {
        for location in std::mem::take(&mut self.get_or_insert_tangle(tangle).held_records) {
            release_location(&mut self.segments, location);
            self.held_bytes -= u64::from(location.length);
        }
    }

    pub fn truncate_tangle(&mut self, tangle: TangleNumber, count: u32) {
        let indexed = self.get_or_insert_tangle(tangle);
        indexed.digest = None;
        for removed in indexed.extents.split_off(indexed.find_extents(count..u32::MAX).start) {
            release_location(&mut self.segments, removed.location);
        }
        if let Some(arrivals) = &mut self.arrivals {
            arrivals.retain_mut(|run| {
                if run.tangle == tangle {
                    run.range.end = run.range.end.min(count);
                }
                !run.range.is_empty()
            });
        }
    }

    pub fn remove_tangle(&mut self, tangle: TangleNumber) {
        self.truncate_tangle(tangle, 0);
        self.clear_held_records(tangle);
        self.tangles.remove(&tangle);
    }

    fn add_arrival(&mut self, tangle: TangleNumber, range: Range<u32>) {
        let first_sequence = self.last_sequence + 1;
        self.last_sequence += range.len() as u64;
        let Some(arrivals) = &mut self.arrivals else { return };
        match arrivals.last_mut() {
            Some(run)
                if run.tangle == tangle
                    && run.range.end == range.start
                    && run.first_sequence + run.range.len() as u64 == first_sequence =>
            {
                run.range.end = range.end;
            }
            _ => arrivals.push(ArrivalRun { first_sequence, tangle, range }),
        }
    }
}

fn release_location(segments: &mut BTreeMap<u32, SegmentUsage>, location: Location) {
    if let Some(usage) = segments.get_mut(&location.segment) {
        usage.live_bytes -= u64::from(location.length);
    }
}
