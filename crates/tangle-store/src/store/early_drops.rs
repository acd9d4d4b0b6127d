//! A drop that is committed ahead of a failed commit is not atomic with the values that its owner wrote for it.
//!
//! So it has a marker, which that later commit deletes. While a marker is durable, no compaction removes the heads of the
//! dropped records, which have the IDs and the arrival sequence numbers. After a crash, the owner writes its values from those.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tangle_core::{PostId, TangleId};

use super::Store;
use crate::Result;
use crate::entry::{Entry, EntryDecoder};
use crate::index::schema::{EARLY_DROP_PREFIX, Extent, Truncations};
use crate::log::record::{Record, TangleNumber};
use crate::log::scanner::RecordScanner;
use crate::log::sequences::UNTRACKED;
use crate::reader::split_metadata;
use crate::serialization::encode_value;

#[derive(Serialize, Deserialize)]
struct Marker {
    number: TangleNumber,
    tangle: TangleId,
    truncations: Truncations,
    annotation: Vec<u8>,
}

/// A drop that is durable, although a crash has taken the values of its commit.
pub struct InterruptedDrop {
    pub tangle: TangleId,
    /// The argument of [`Store::drop_annotated_tangle`].
    pub annotation: Vec<u8>,
    /// The tangle's messages with their arrival sequence numbers.
    pub messages: BTreeSet<(PostId, u64)>,
    /// What [`Store::list_lost_sequences`] returned before the drop.
    pub lost_sequences: BTreeMap<[u8; 8], u64>,
}

fn build_key(number: TangleNumber) -> Vec<u8> {
    [EARLY_DROP_PREFIX, &number.0.to_be_bytes()].concat()
}

/// Lists the messages of `record` that are not truncated, with their arrival sequence numbers.
fn list_messages(record: &Record, extent: &Extent, truncations: &Truncations) -> Vec<(PostId, u64)> {
    let Some((runs, entries)) = split_metadata(record) else { return Vec::new() };
    let sequences = runs.list_runs().iter().flat_map(|&(first, count)| {
        (0..u64::from(count)).map(move |offset| (first != UNTRACKED).then_some(first + offset))
    });
    let (mut decoder, mut messages) = (EntryDecoder::new(entries), Vec::new());
    for (index, sequence) in (extent.first_index..truncations.get_limit(extent.epoch)).zip(sequences) {
        match decoder.decode_entry(index) {
            Some(Entry::Content(entry)) if !entry.is_merge => messages.extend(Some(entry.fields.id).zip(sequence)),
            Some(_) => {}
            None => break,
        }
    }
    messages
}

impl Store {
    /// Like [`drop_tangle`](Self::drop_tangle). If a crash separates the drop from the values that are put with it,
    /// [`take_interrupted_drops`](Self::take_interrupted_drops) returns `annotation`.
    pub fn drop_annotated_tangle(&mut self, tangle: &TangleId, annotation: Vec<u8>) -> Result<()> {
        let marker = self.get_reader(tangle).map(|reader| Marker {
            number: reader.number,
            tangle: *tangle,
            truncations: reader.indexed.truncations,
            annotation,
        });
        self.drop_tangle(tangle)?;
        if let Some(marker) = marker {
            self.delete_value_deferred(&build_key(marker.number));
            self.commits.drop_markers.insert(build_key(marker.number), encode_value(&marker));
        }
        Ok(())
    }

    /// Reads the whole log if there are any. The owner must put its values for them before the next job.
    pub fn take_interrupted_drops(&mut self) -> Result<Vec<InterruptedDrop>> {
        let values = self.list_values(EARLY_DROP_PREFIX).into_iter();
        let markers = Vec::from_iter(values.filter_map(|(_, value)| postcard::from_bytes::<Marker>(value).ok()));
        let mut drops = Vec::new();
        for Marker { number, tangle, truncations, annotation } in markers {
            let mut messages = BTreeSet::new();
            for (&file, usage) in &self.index.header.files {
                let mut scanner = RecordScanner::new(file, self.index.header.marker, 0..usage.length);
                while let Some(record) = scanner.read_next_record(&*self.disk)? {
                    if let Some((_, extent)) = Extent::from_record(&record).filter(|(other, _)| *other == number) {
                        messages.extend(list_messages(&record, &extent, &truncations));
                    }
                }
            }
            drops.push(InterruptedDrop {
                tangle,
                annotation,
                messages,
                lost_sequences: self.lost_post_records().take_lost_sequences(number),
            });
            self.delete_value(&build_key(number));
        }
        Ok(drops)
    }

    /// Tells whether the heads of a dropped tangle's records must stay.
    pub(super) fn has_early_drop(&self) -> bool {
        self.index.values.iterate_prefix(EARLY_DROP_PREFIX).next().is_some()
    }
}
