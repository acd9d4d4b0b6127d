//! Reclaims space and merges small records, by moving a segment's live records to the end of the log.

use std::io;

use super::frame::FrameBuilder;
use super::index::{Extent, Index, IndexedTangle, SegmentUsage};
use super::record::{ReadMode, Record, RecordKind, RecordReader, TangleNumber};
use crate::disk::Disk;
use crate::limits::{MAX_COMPACTION_STEP_BYTES, TARGET_RECORD_BYTES};

/// A segment is defragmented if that merges one record for each this many bytes moved.
const MAX_MOVED_BYTES_PER_MERGE: u64 = 1024;

/// Returns the oldest segment that is worth emptying. `min_garbage_bytes` applies to the last segment.
pub(crate) fn select_segment(index: &Index, min_garbage_bytes: u64, is_eager: bool) -> Option<u32> {
    // The live bytes that may be copied for each byte of garbage.
    let (last_copy_factor, sealed_copy_factor) = if is_eager { (8, 8) } else { (1, 2) };
    let is_worthwhile = |segment: u32, usage: &SegmentUsage| {
        let garbage_bytes = usage.length.saturating_sub(usage.live_bytes);
        if segment == index.end.segment {
            return garbage_bytes >= min_garbage_bytes && garbage_bytes * last_copy_factor >= usage.live_bytes;
        }
        let is_fragmented = usage.mergeable_count * MAX_MOVED_BYTES_PER_MERGE >= usage.live_bytes;
        usage.live_bytes > 0 && (garbage_bytes * sealed_copy_factor >= usage.live_bytes || is_fragmented)
    };
    index.segments.iter().find(|(segment, usage)| is_worthwhile(**segment, usage)).map(|(segment, _)| *segment)
}

/// Copies of live records, and the tangles whose records could not be copied.
pub(crate) struct CompactionStep {
    pub frame: FrameBuilder,
    pub damaged_tangles: Vec<TangleNumber>,
}

impl CompactionStep {
    /// Copies up to `MAX_COMPACTION_STEP_BYTES` of the live records of `segment`.
    pub fn read_segment(disk: &dyn Disk, index: &Index, segment: u32) -> io::Result<Self> {
        let mut step = Self { frame: FrameBuilder::with_capacity(0), damaged_tangles: Vec::new() };
        for (&number, tangle) in &index.tangles {
            if step.frame.get_length() >= MAX_COMPACTION_STEP_BYTES {
                break;
            }
            if !step.copy_tangle(disk, number, tangle, segment)? {
                step.damaged_tangles.push(number);
            }
        }
        Ok(step)
    }

    /// Returns false if a record is damaged.
    fn copy_tangle(
        &mut self,
        disk: &dyn Disk,
        number: TangleNumber,
        tangle: &IndexedTangle,
        segment: u32,
    ) -> io::Result<bool> {
        let extents = tangle.extents.iter().filter(|extent| extent.location.segment == segment);
        let has_held_record = tangle.held_records.iter().any(|location| location.segment == segment);
        // The ID stays next to the first record, so that the log remains readable without a snapshot.
        if let Some(id) = tangle.id
            && (has_held_record || tangle.extents.first().is_some_and(|extent| extent.location.segment == segment))
        {
            self.frame.add_record(RecordKind::CreateTangle { tangle: number, id }, &[], &[]);
        }
        Ok(self.copy_entries(disk, number, extents)?
            && (!has_held_record || self.copy_held_records(disk, number, tangle)?))
    }

    /// Entries do not depend on their position in a record, so merging records is concatenation.
    fn copy_entries<'a>(
        &mut self,
        disk: &dyn Disk,
        tangle: TangleNumber,
        extents: impl Iterator<Item = &'a Extent> + Clone,
    ) -> io::Result<bool> {
        let mut records = RecordReader::new(disk, extents.clone().map(|extent| extent.location), ReadMode::Whole);
        let mut extents = extents.peekable();
        let (mut metadata, mut payload, mut count) = (Vec::new(), Vec::new(), 0);
        while let (Some(extent), Some(record)) = (extents.next(), records.next()) {
            let Some(record) = record?.filter(|record| record.kind == extent.get_record_kind(tangle)) else {
                return Ok(false);
            };
            let Some(record_payload) = record.get_payload() else { return Ok(false) };
            metadata.extend_from_slice(&record.metadata);
            payload.extend_from_slice(record_payload);
            count += extent.count;
            let can_merge_next = extents.peek().is_some_and(|next| {
                next.first_index == extent.get_end()
                    && metadata.len() + payload.len() + next.location.length as usize <= TARGET_RECORD_BYTES
            });
            if !can_merge_next {
                let kind = RecordKind::Entries { tangle, first_index: extent.get_end() - count, count };
                self.frame.add_record(kind, &metadata, &payload);
                metadata.clear();
                payload.clear();
                count = 0;
                if self.frame.get_length() >= MAX_COMPACTION_STEP_BYTES {
                    break;
                }
            }
        }
        Ok(true)
    }

    /// Held records have no key by which one could be replaced, so all of a tangle's are copied.
    fn copy_held_records(&mut self, disk: &dyn Disk, number: TangleNumber, tangle: &IndexedTangle) -> io::Result<bool> {
        let records = RecordReader::new(disk, tangle.held_records.iter().copied(), ReadMode::Whole);
        let Some(records) = records.collect::<io::Result<Option<Vec<Record>>>>()? else { return Ok(false) };
        let Some(payloads) = records.iter().map(Record::get_payload).collect::<Option<Vec<_>>>() else {
            return Ok(false);
        };
        self.frame.add_record(RecordKind::ClearHeld { tangle: number }, &[], &[]);
        for (record, payload) in records.iter().zip(payloads) {
            self.frame.add_record(record.kind, &record.metadata, payload);
        }
        Ok(true)
    }
}
