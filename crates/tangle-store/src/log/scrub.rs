//! Tests the checksums of live records in small steps, so that damage is found before every copy has some.

use std::io;

use super::index::Index;
use super::record::{ReadMode, RecordReader, TangleNumber};
use crate::disk::Disk;
use crate::limits::MAX_SCRUB_STEP_BYTES;

/// What a record costs beyond its bytes, for the read call that it may need.
const RECORD_COST_BYTES: usize = 4 << 10;

/// The first log entry that a pass has not checked.
#[derive(Clone, Copy, Default)]
pub(crate) struct ScrubCursor {
    tangle: TangleNumber,
    index: u32,
}

pub(crate) struct ScrubStep {
    /// `None` at the end of a pass.
    pub next_cursor: Option<ScrubCursor>,
    pub damaged_tangles: Vec<TangleNumber>,
}

pub(crate) fn scrub_records(disk: &dyn Disk, index: &Index, cursor: ScrubCursor) -> io::Result<ScrubStep> {
    let (mut damaged_tangles, mut cost) = (Vec::new(), 0);
    for (&tangle, indexed) in index.tangles.range(cursor.tangle..) {
        let first_index = if tangle == cursor.tangle { cursor.index } else { 0 };
        let mut locations = if first_index == 0 { indexed.held_records.clone() } else { Vec::new() };
        let mut next_cursor = None;
        for extent in &indexed.extents[indexed.find_extents(first_index..u32::MAX)] {
            if cost >= MAX_SCRUB_STEP_BYTES {
                next_cursor = Some(ScrubCursor { tangle, index: extent.first_index });
                break;
            }
            cost += RECORD_COST_BYTES + extent.location.length as usize;
            locations.push(extent.location);
        }
        for record in RecordReader::new(disk, locations.into_iter(), ReadMode::Whole) {
            if record?.is_none_or(|record| record.get_payload().is_none()) {
                damaged_tangles.push(tangle);
                break;
            }
        }
        if next_cursor.is_some() {
            return Ok(ScrubStep { next_cursor, damaged_tangles });
        }
    }
    Ok(ScrubStep { next_cursor: None, damaged_tangles })
}
