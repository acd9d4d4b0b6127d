//! The effect of a record on the index, decoded off the node's thread.

use tangle_core::TangleId;

use super::schema::{Blob, Extent, Table, Truncations};
use crate::entry::{EntrySummary, summarize_entries};
use crate::log::record::{ChangeProgress, Location, Record, RecordKind, TangleNumber};
use crate::log::sequences::SequenceRuns;

pub(crate) struct Change {
    pub location: Location,
    /// `None` for a record that changes nothing.
    pub effect: Option<Effect>,
}

pub(crate) enum Effect {
    Entries(TangleNumber, NewEntries),
    Tangle(TangleNumber, TangleId, Truncations),
    DropTangle(TangleNumber),
    Held(TangleNumber),
    ClearHeld(TangleNumber),
    /// A key with its new value, or with `None` to delete it.
    Value(Vec<u8>, Option<Vec<u8>>),
    Blobs(TangleNumber, Table, Vec<(u32, Option<Blob>)>),
    AppliedChanges(TangleNumber, ChangeProgress),
}

pub(crate) struct NewEntries {
    pub extent: Extent,
    pub digest: Option<[u8; 32]>,
    pub sequences: SequenceRuns,
    pub summary: EntrySummary,
}

impl Change {
    pub fn from_record(record: &Record) -> Self {
        Self { location: record.location, effect: decode_effect(record) }
    }
}

fn decode_effect(record: &Record) -> Option<Effect> {
    let mut metadata = &record.metadata[..];
    Some(match record.kind {
        RecordKind::Empty => return None,
        RecordKind::Entries { count, digest, .. } => {
            let (tangle, extent) = Extent::from_record(record)?;
            let sequences = SequenceRuns::take_from(&mut metadata, count)?;
            let summary = summarize_entries(metadata, extent.get_range())?;
            Effect::Entries(tangle, NewEntries { extent, digest, sequences, summary })
        }
        RecordKind::Tangle { tangle, id } => Effect::Tangle(tangle, id, postcard::from_bytes(metadata).ok()?),
        RecordKind::DropTangle { tangle } => Effect::DropTangle(tangle),
        RecordKind::Held { tangle } => Effect::Held(tangle),
        RecordKind::ClearHeld { tangle } => Effect::ClearHeld(tangle),
        RecordKind::PutValue { key_length } => {
            let (key, value) = metadata.split_at_checked(key_length as usize)?;
            Effect::Value(key.to_vec(), Some(value.to_vec()))
        }
        RecordKind::AppliedChanges { tangle, progress } => Effect::AppliedChanges(tangle, progress),
        RecordKind::DeleteValue => Effect::Value(metadata.to_vec(), None),
        RecordKind::Blobs { tangle, epoch } => {
            let (table, indexes): (Table, Vec<u32>) = postcard::from_bytes(metadata).ok()?;
            let mut blobs = record.slots.iter().map(|&slot| Blob { epoch, file: record.location.file, slot });
            Effect::Blobs(tangle, table, indexes.into_iter().map(|index| (index, blobs.next())).collect())
        }
    })
}
