//! Chooses the files to compact.

use std::collections::BTreeMap;

use crate::StoreOptions;
use crate::index::schema::{FileUsage, Header};
use crate::log::record::LogFile;

/// What merging an `Entries` record into another saves: its head, its digest and its row in the index.
const RECORD_OVERHEAD_BYTES: u64 = 80;
/// A segment whose `Entries` records are smaller on average is compacted, so that a tangle needs fewer reads.
const MIN_MEAN_RECORD_BYTES: u64 = 2 << 10;
/// This many packs of similar size are merged into one, until a pack is twice as large as a segment.
const MERGED_PACK_COUNT: usize = 8;

fn estimate_garbage_bytes(file: LogFile, usage: &FileUsage) -> u64 {
    let mergeable_count = if matches!(file, LogFile::Segment(_)) { usage.entries_record_count } else { 0 };
    u64::from(usage.garbage_bytes) + u64::from(mergeable_count) * RECORD_OVERHEAD_BYTES
}

fn has_much_garbage(file: LogFile, usage: &FileUsage, options: &StoreOptions) -> bool {
    let divisor = if options.compacts_eagerly { 9 } else { 3 };
    estimate_garbage_bytes(file, usage) * divisor >= usage.length.into()
}

/// Returns whether the last segment should be sealed, so that it can be compacted.
pub(crate) fn is_sealing_due(header: &Header, min_garbage_bytes: u64, options: &StoreOptions) -> bool {
    let file = LogFile::Segment(header.end.segment);
    header.files.get(&file).is_some_and(|usage| {
        usage.is_compaction_forced
            || (estimate_garbage_bytes(file, usage) >= min_garbage_bytes && has_much_garbage(file, usage, options))
    })
}

/// Returns the files of the next compaction, of at most `max_bytes` in total.
pub(crate) fn select_sources(header: &Header, max_bytes: u64, options: &StoreOptions) -> Option<Vec<LogFile>> {
    let mut size_classes = BTreeMap::<u32, (Vec<LogFile>, u64)>::new();
    for (&file, usage) in header.files.iter().filter(|(file, _)| **file != LogFile::Segment(header.end.segment)) {
        let (length, is_segment) = (u64::from(usage.length), matches!(file, LogFile::Segment(_)));
        let is_fragmented = is_segment && u64::from(usage.entries_record_count) * MIN_MEAN_RECORD_BYTES >= length;
        let is_due = usage.is_compaction_forced || is_fragmented || has_much_garbage(file, usage, options);
        if is_due && length.saturating_sub(usage.garbage_bytes.into()) <= max_bytes {
            return Some(vec![file]);
        }
        let size_class = (2 * u64::from(options.segment_bytes) / length.max(1)).checked_ilog(MERGED_PACK_COUNT as u64);
        if let Some(size_class) = size_class.filter(|_| !is_segment) {
            let (packs, total_bytes) = size_classes.entry(size_class).or_default();
            packs.push(file);
            *total_bytes += length;
            if packs.len() == MERGED_PACK_COUNT && *total_bytes <= max_bytes {
                return Some(std::mem::take(packs));
            }
        }
    }
    None
}
