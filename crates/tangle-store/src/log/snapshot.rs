//! The index snapshot, from which recovery replays only the end of the log.
//!
//! It is the only home of values whose segments were deleted, so it is stored twice.

use std::io;

use tangle_core::append_serialized;

use super::index::{ArrivalRun, Extent, Index};
use super::record::{Location, TangleNumber};
use crate::disk::{Disk, FileName};
use crate::serialization::{compute_checksum, take_value};

pub(crate) const SNAPSHOT_FILES: [FileName; 2] = [FileName::Snapshot(0), FileName::Snapshot(1)];

/// Durably replaces both copies, one after the other.
pub(crate) fn write_snapshot(disk: &dyn Disk, snapshot: &[u8]) -> io::Result<()> {
    for name in SNAPSHOT_FILES {
        disk.replace_file(name, snapshot)?;
    }
    disk.sync_directory()
}

pub(crate) fn encode_snapshot(index: &Index) -> Vec<u8> {
    let mut output = vec![0; 4];
    append_serialized(&(index.end, index.next_tangle_number, index.last_sequence, index.tangles.len()), &mut output);
    for (number, tangle) in &index.tangles {
        let counts = (tangle.extents.len(), tangle.held_records.len());
        append_serialized(&(number, tangle.id, tangle.digest, counts), &mut output);
        let (mut end, mut previous) = (0, Location::default());
        for extent in &tangle.extents {
            append_serialized(&(extent.first_index - end, extent.count), &mut output);
            encode_location(extent.location, &mut previous, &mut output);
            end = extent.get_end();
        }
        tangle.held_records.iter().for_each(|location| encode_location(*location, &mut previous, &mut output));
    }
    append_serialized(&index.values, &mut output);
    let arrivals = index.arrivals.as_deref().unwrap_or_default();
    append_serialized(&arrivals.len(), &mut output);
    let mut sequence = 0;
    for run in arrivals {
        append_serialized(&(run.first_sequence - sequence, run.tangle, run.range.start, run.range.len()), &mut output);
        sequence = run.first_sequence;
    }
    let checksum = compute_checksum(&output[4..]);
    output[..4].copy_from_slice(&checksum);
    output
}

/// Returns `None` if the snapshot is damaged.
pub(crate) fn decode_snapshot(snapshot: &[u8], tracks_arrivals: bool) -> Option<Index> {
    let (checksum, mut input) = snapshot.split_first_chunk::<4>()?;
    if compute_checksum(input) != *checksum {
        return None;
    }
    let input = &mut input;
    let (end, next_tangle_number, last_sequence, tangle_count): (_, _, _, usize) = take_value(input)?;
    let mut index = Index { end, next_tangle_number, last_sequence, ..Index::default() };
    for _ in 0..tangle_count {
        let (number, id, digest, (extent_count, held_count)): (TangleNumber, _, _, (usize, usize)) = take_value(input)?;
        let tangle = index.get_or_insert_tangle(number);
        (tangle.id, tangle.digest) = (id, digest);
        tangle.extents.reserve_exact(extent_count.min(input.len()));
        let (mut end, mut previous) = (0, Location::default());
        for _ in 0..extent_count {
            let (gap, count): (u32, u32) = take_value(input)?;
            let extent = Extent { first_index: end + gap, count, location: decode_location(input, &mut previous)? };
            index.insert_extent(number, extent);
            end = extent.get_end();
        }
        for _ in 0..held_count {
            index.insert_held_record(number, decode_location(input, &mut previous)?);
        }
    }
    index.values = take_value(input)?;
    let (mut arrivals, mut first_sequence) = (Vec::new(), 0);
    for _ in 0..take_value::<usize>(input)? {
        let (sequence_delta, tangle, start, count): (u64, _, u32, u32) = take_value(input)?;
        first_sequence += sequence_delta;
        arrivals.push(ArrivalRun { first_sequence, tangle, range: start..start + count });
    }
    // Arrivals that are stored stay tracked, so that a tool with other options does not erase them.
    index.arrivals = (tracks_arrivals || !arrivals.is_empty()).then_some(arrivals);
    Some(index)
}

fn encode_location(location: Location, previous: &mut Location, output: &mut Vec<u8>) {
    let segment_delta = location.segment.wrapping_sub(previous.segment) as i32;
    let offset_delta = location.offset.wrapping_sub(previous.offset + previous.length) as i32;
    let payload_length = location.length - location.head_length;
    append_serialized(&(segment_delta, offset_delta, location.head_length, payload_length), output);
    *previous = location;
}

fn decode_location(input: &mut &[u8], previous: &mut Location) -> Option<Location> {
    let (segment_delta, offset_delta, head_length, payload_length): (i32, i32, u32, u32) = take_value(input)?;
    *previous = Location {
        segment: previous.segment.wrapping_add_signed(segment_delta),
        offset: (previous.offset + previous.length).wrapping_add_signed(offset_delta),
        head_length,
        length: head_length + payload_length,
    };
    Some(*previous)
}
