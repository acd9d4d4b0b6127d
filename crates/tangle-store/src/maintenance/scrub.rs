//! Tests the checksums of live records in small steps, so that damage is found before every copy has some.

use std::io;

use crate::limits::MAX_SCRUB_STEP_BYTES;
use crate::log::reader::ReadMode;
use crate::log::record::TangleNumber;
use crate::reader::TangleReader;

/// What a record costs beyond its bytes, for the read call that it may need.
const RECORD_COST_BYTES: usize = 4 << 10;
/// No step reaches more tangles.
pub(crate) const MAX_SCRUB_STEP_TANGLES: usize = MAX_SCRUB_STEP_BYTES / RECORD_COST_BYTES;

/// The first log entry that a pass has not checked.
#[derive(Clone, Copy, Default)]
pub(crate) struct ScrubCursor {
    pub tangle: TangleNumber,
    index: u32,
}

/// Checks the records of `readers` from `cursor` on. Returns the next cursor and the damaged tangles.
///
/// A tangle that cannot be read is skipped with a warning, so that it does not keep the pass from the others.
pub(crate) fn scrub_records(readers: &[TangleReader], mut cursor: ScrubCursor) -> (ScrubCursor, Vec<TangleNumber>) {
    let (mut damaged_tangles, mut cost) = (Vec::new(), 0);
    for reader in readers {
        let mut index = if reader.number == cursor.tangle { cursor.index } else { 0 };
        match scrub_tangle(reader, &mut index, &mut cost) {
            Ok(true) if index < reader.indexed.count => {
                return (ScrubCursor { tangle: reader.number, index }, damaged_tangles);
            }
            Ok(true) => {}
            Ok(false) => damaged_tangles.push(reader.number),
            Err(error) => tracing::warn!(tangle = %reader.id, %error, "cannot read the records of a tangle"),
        }
        cursor = ScrubCursor { tangle: TangleNumber(reader.number.0 + 1), index: 0 };
    }
    (cursor, damaged_tangles)
}

/// Advances `index` until `cost` reaches the step's limit. Returns false if it finds damage.
fn scrub_tangle(reader: &TangleReader, index: &mut u32, cost: &mut usize) -> io::Result<bool> {
    let mut is_intact = *index > 0 || !reader.read_held()?.is_damaged;
    reader.visit_records(*index..reader.indexed.count, ReadMode::Whole, |extent, record| {
        if *cost < MAX_SCRUB_STEP_BYTES {
            is_intact &= extent.first_index <= *index && reader.check_record(extent, record.as_ref())?;
            (*index, *cost) = (extent.get_range().end, *cost + RECORD_COST_BYTES + extent.location.length as usize);
        }
        Ok(is_intact && *cost < MAX_SCRUB_STEP_BYTES)
    })?;
    Ok(is_intact && (*index >= reader.indexed.count || *cost >= MAX_SCRUB_STEP_BYTES))
}
