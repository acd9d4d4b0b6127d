//! Tests the checksums of live records, bodies and parts in small steps, so that damage is found before every copy has some.

use std::io;

use tangle_core::SliceId;

use crate::PostWithParts;
use crate::entry::{Entry, EntryDecoder, decode_control_post};
use crate::index::schema::Extent;
use crate::limits::MAX_SCRUB_STEP_BYTES;
use crate::log::reader::ReadMode;
use crate::log::record::{Record, TangleNumber};
use crate::reader::{TangleReader, split_metadata};

/// What a record costs beyond its bytes, for the read call that it may need.
const RECORD_COST_BYTES: usize = 4 << 10;
/// No step reaches more tangles.
pub(crate) const MAX_SCRUB_STEP_TANGLES: usize = MAX_SCRUB_STEP_BYTES / RECORD_COST_BYTES;

/// The first log entry that a pass has not checked, and its first such slice.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct ScrubCursor {
    pub tangle: TangleNumber,
    index: u32,
    slice_id: u32,
}

/// Checks the records of `readers` from `cursor` on. Returns the next cursor and the tangles with a damaged record.
/// Damaged bodies and parts go to the readers' `faults`.
///
/// A tangle that cannot be read is skipped with a warning, so that it does not keep the pass from the others.
pub(crate) fn scrub_records(readers: &[TangleReader], mut cursor: ScrubCursor) -> (ScrubCursor, Vec<TangleNumber>) {
    let (mut damaged_tangles, mut cost) = (Vec::new(), 0);
    for reader in readers {
        if reader.number != cursor.tangle {
            cursor = ScrubCursor { tangle: reader.number, ..ScrubCursor::default() };
        }
        match scrub_tangle(reader, &mut cursor, &mut cost) {
            Ok(true) if cursor.index < reader.indexed.count => return (cursor, damaged_tangles),
            Ok(true) => {}
            Ok(false) => damaged_tangles.push(reader.number),
            Err(error) => tracing::warn!(tangle = %reader.id, %error, "cannot read the records of a tangle"),
        }
        cursor = ScrubCursor { tangle: TangleNumber(reader.number.0 + 1), ..ScrubCursor::default() };
    }
    (cursor, damaged_tangles)
}

/// Advances `cursor` until `cost` reaches the step's limit. Returns false if it finds a damaged record.
fn scrub_tangle(reader: &TangleReader, cursor: &mut ScrubCursor, cost: &mut usize) -> io::Result<bool> {
    let mut is_intact = cursor.index > 0 || !reader.read_held()?.is_damaged;
    reader.visit_records(cursor.index..reader.indexed.count, ReadMode::Whole, |extent, record| {
        if *cost < MAX_SCRUB_STEP_BYTES {
            is_intact &= match record.filter(|_| extent.first_index <= cursor.index) {
                Some(record) => scrub_record(reader, extent, &record, cursor, cost)?,
                None => false,
            };
            *cost += RECORD_COST_BYTES + extent.location.length as usize;
        }
        Ok(is_intact && *cost < MAX_SCRUB_STEP_BYTES)
    })?;
    Ok(is_intact && (cursor.index >= reader.indexed.count || *cost >= MAX_SCRUB_STEP_BYTES))
}

/// Checks the entries of `record` from `cursor` on, with their bodies and parts. Returns false if the record is damaged.
fn scrub_record(
    reader: &TangleReader,
    extent: &Extent,
    record: &Record,
    cursor: &mut ScrubCursor,
    cost: &mut usize,
) -> io::Result<bool> {
    let Some((_, entries)) = split_metadata(record) else { return Ok(false) };
    let mut decoder = EntryDecoder::new(entries);
    for index in extent.get_range() {
        let Some(entry) = decoder.decode_entry(index) else { return Ok(false) };
        if index < cursor.index || *cost >= MAX_SCRUB_STEP_BYTES {
            continue;
        }
        let parts = match (&entry, reader.read_payload(record, &entry, index)?) {
            (Entry::Control(encoded), _) => decode_control_post(encoded)
                .filter(|post| post.tangle() == reader.id)
                .and_then(|post| Some((post.id(), post.body().get_parts_root()?))),
            (Entry::Content(entry), Some((_, body))) => {
                *cost += body.bytes().filter(|_| entry.is_detached).map_or(0, |bytes| RECORD_COST_BYTES + bytes.len());
                body.get_parts_root().map(|root| (entry.fields.id, root))
            }
            (Entry::Content(_), None) => return Ok(false),
        };
        let add_cost = |byte_count| {
            *cost += RECORD_COST_BYTES + byte_count;
            *cost < MAX_SCRUB_STEP_BYTES
        };
        let next_slice = match parts {
            Some((id, root)) => {
                reader.check_slices(&PostWithParts { index, id, root }, SliceId(cursor.slice_id), add_cost)?
            }
            None => None,
        };
        (cursor.index, cursor.slice_id) = next_slice.map_or((index + 1, 0), |id| (index, id.0));
    }
    Ok(true)
}
