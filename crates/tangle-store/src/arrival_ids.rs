//! A second copy of the ID prefix and sequence number of each recent arrival, so that a post keeps its number although damage
//! has erased its whole record. The index and the pages of its graph later take over.
//!
//! Each commit appends to the file after its own sync, and before it is reported. The file is not synced, and its errors
//! fail nothing. Its records are framed like those of the [unsynced values](crate::unsynced).

use std::collections::BTreeMap;
use std::io;

use tangle_core::TangleId;

use crate::disk::{Disk, FileName, read_if_intact};
use crate::log::record::{RecordKind, TangleNumber};
use crate::log::sequences::UNTRACKED;
use crate::operation::Operation;
use crate::serialization::encode_value;
use crate::unsynced::{decode_record, encode_record};

const NAME: FileName = FileName::ArrivalIds;
/// The file grows in these steps, so that few commits change its length.
const BLOCK_BYTES: u64 = 4096;
const MIN_PRUNED_BYTES: u64 = 64 << 10;

/// Posts of one tangle with consecutive sequence numbers.
pub(crate) struct ArrivalIds<'a> {
    pub tangle: TangleId,
    number: TangleNumber,
    first_index: u32,
    first_sequence: u64,
    id_prefixes: &'a [[u8; 8]],
    /// The length of the file after this record.
    trailing_bytes: usize,
}

impl ArrivalIds<'_> {
    pub fn iterate_sequences(&self) -> impl Iterator<Item = ([u8; 8], u64)> {
        self.id_prefixes.iter().copied().zip(self.first_sequence..)
    }

    fn encode(&self, output: &mut Vec<u8>) {
        let key = encode_value(&(self.tangle, self.number, self.first_index, self.first_sequence));
        encode_record(&key, self.id_prefixes.as_flattened(), output);
    }
}

pub(crate) fn read_file(disk: &dyn Disk) -> io::Result<Vec<u8>> {
    Ok(read_if_intact(disk, NAME, 0)?.unwrap_or_default())
}

/// Yields the intact records of `contents`, including those that follow a torn or damaged one.
pub(crate) fn decode_file(mut contents: &[u8]) -> impl Iterator<Item = ArrivalIds<'_>> {
    std::iter::from_fn(move || {
        loop {
            let Some((key, value)) = decode_record(&mut contents) else {
                contents = contents.get(1..)?;
                continue;
            };
            if let Ok((tangle, number, first_index, first_sequence)) = postcard::from_bytes(key) {
                let (id_prefixes, trailing_bytes) = (value.as_chunks().0, contents.len());
                return Some(ArrivalIds { tangle, number, first_index, first_sequence, id_prefixes, trailing_bytes });
            }
        }
    })
}

/// The arrivals that need no copy in the file: the index has their numbers, and the pages of their graphs have their IDs.
#[derive(Debug)]
pub(crate) struct StoredArrivals {
    pub last_sequence: u64,
    pub entry_counts: BTreeMap<TangleNumber, u32>,
}

impl StoredArrivals {
    fn contains(&self, ids: &ArrivalIds) -> bool {
        let count = ids.id_prefixes.len() as u32;
        ids.first_sequence + u64::from(count) <= self.last_sequence + 1
            && self.entry_counts.get(&ids.number).is_some_and(|stored_count| ids.first_index + count <= *stored_count)
    }
}

#[derive(Debug, Default)]
pub(crate) struct ArrivalIdWriter {
    /// The end of the last record; `None` before the first write and after a failed one.
    end_offset: Option<u64>,
    /// The length of the file, with its padding.
    length: u64,
    /// `end_offset` after the last pruning.
    pruned_offset: u64,
    /// The next commit removes these from the file.
    pub stored_arrivals: Option<StoredArrivals>,
}

impl ArrivalIdWriter {
    pub fn is_pruning_due(&self) -> bool {
        self.end_offset.is_some_and(|offset| offset > 2 * self.pruned_offset + MIN_PRUNED_BYTES)
    }

    /// Records the arrivals among the durable `operations`, and removes those of the tangles that they drop.
    pub fn write_commit(&mut self, disk: &dyn Disk, operations: &[Operation]) {
        let dropped_tangles = Vec::from_iter(operations.iter().filter_map(|operation| match operation {
            Operation::Bare(RecordKind::DropTangle { tangle }) => Some(*tangle),
            _ => None,
        }));
        let result = self.append_records(disk, encode_arrivals(operations));
        if let Err(error) = result.and(self.prune_records(disk, &dropped_tangles)) {
            tracing::debug!(%error, file = %NAME, "cannot write a file");
        }
    }

    fn append_records(&mut self, disk: &dyn Disk, mut records: Vec<u8>) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let offset = self.end_offset.take().map_or_else(|| self.find_end(disk), Ok)?;
        let end_offset = offset + records.len() as u64;
        if end_offset > self.length {
            self.length = end_offset.next_multiple_of(BLOCK_BYTES);
            records.resize((self.length - offset) as usize, 0);
        }
        disk.write_at(NAME, offset, &records)?;
        self.end_offset = Some(end_offset);
        Ok(())
    }

    fn find_end(&mut self, disk: &dyn Disk) -> io::Result<u64> {
        let contents = read_file(disk)?;
        if contents.is_empty() {
            disk.create_file(NAME)?;
        }
        self.length = contents.len() as u64;
        Ok(decode_file(&contents).last().map_or(0, |ids| self.length - ids.trailing_bytes as u64))
    }

    /// Removes the records of `stored_arrivals` and of `dropped_tangles`. It rewrites the file in place, which works on a
    /// full disk. A crash leaves some records twice.
    pub fn prune_records(&mut self, disk: &dyn Disk, dropped_tangles: &[TangleNumber]) -> io::Result<()> {
        let stored_arrivals = self.stored_arrivals.take();
        if stored_arrivals.is_none() && dropped_tangles.is_empty() {
            return Ok(());
        }
        let (contents, mut kept_records, mut has_pruned) = (read_file(disk)?, Vec::new(), false);
        for ids in decode_file(&contents) {
            match dropped_tangles.contains(&ids.number) || stored_arrivals.iter().any(|stored| stored.contains(&ids)) {
                true => has_pruned = true,
                false => ids.encode(&mut kept_records),
            }
        }
        self.pruned_offset = kept_records.len() as u64;
        if !has_pruned {
            return Ok(());
        }
        self.end_offset = None;
        disk.write_at(NAME, 0, &kept_records)?;
        disk.set_length(NAME, self.pruned_offset)
    }
}

fn encode_arrivals(operations: &[Operation]) -> Vec<u8> {
    let mut records = Vec::new();
    for operation in operations {
        let Operation::Entries(entries) = operation else { continue };
        let (mut posts, mut first_index) = (entries.posts.iter(), entries.first_index);
        // A store tracks all arrivals or none.
        for &(first_sequence, count) in entries.sequences.list_runs().iter().filter(|run| run.0 != UNTRACKED) {
            let id_prefixes = &Vec::from_iter(posts.by_ref().take(count as usize).map(|post| post.id().get_prefix()));
            let (tangle, number) = (entries.id, entries.tangle);
            ArrivalIds { tangle, number, first_index, first_sequence, id_prefixes, trailing_bytes: 0 }
                .encode(&mut records);
            first_index += count;
        }
    }
    records
}
