//! The references of the `content` and `merge` posts of a feed of format 2, and a digest of their set.
//!
//! Those posts are no ancestors of later ones, so heads cannot stand for them. Their digest is LtHash16 (Lewi, Kim, Maykov
//! and Weis, 2019): each ID is expanded to 1,024 lanes of 16 bits, and a set's state is the sum of its members' lanes.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Log;
use crate::paging::{PagedTable, Row, RowCodec, Table};
use crate::{ContentReferences, Order, PostId, append_serialized};

const LANE_COUNT: usize = 1024;
/// The number of entries between two stored states. A prefix's digest reads at most half as many entries.
const SNAPSHOT_INTERVAL: u32 = 512;
/// The BLAKE3 key under which an ID is expanded.
const EXPANSION_KEY: &[u8; 32] = b"tangle/content-set-digest/v2\0\0\0\0";

#[derive(Clone, PartialEq, Eq)]
pub(super) struct SetHash(Box<[[u8; 2]; LANE_COUNT]>);

impl Default for SetHash {
    fn default() -> Self {
        Self(Box::new([[0; 2]; LANE_COUNT]))
    }
}

impl SetHash {
    fn combine_member(&mut self, id: &PostId, combine: impl Fn(u16, u16) -> u16) {
        let mut lanes = [[0; 2]; LANE_COUNT];
        blake3::Hasher::new_keyed(EXPANSION_KEY).update(&id.0).finalize_xof().fill(lanes.as_flattened_mut());
        for (sum, lane) in self.0.iter_mut().zip(lanes) {
            *sum = combine(u16::from_le_bytes(*sum), u16::from_le_bytes(lane)).to_le_bytes();
        }
    }

    fn add_member(&mut self, id: &PostId) {
        self.combine_member(id, u16::wrapping_add);
    }

    fn remove_member(&mut self, id: &PostId) {
        self.combine_member(id, u16::wrapping_sub);
    }

    /// Returns the state, or no bytes for the empty set.
    pub fn as_bytes(&self) -> &[u8] {
        if self.0.iter().all(|lane| *lane == [0; 2]) { &[] } else { self.0.as_flattened() }
    }
}

impl Serialize for SetHash {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0.as_flattened())
    }
}

impl<'de> Deserialize<'de> for SetHash {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let lanes = <&[u8]>::deserialize(deserializer)?.as_chunks().0.try_into();
        lanes.map(|lanes| Self(Box::new(lanes))).map_err(serde::de::Error::custom)
    }
}

impl Row for SetHash {
    const PAGE_ROW_COUNT: u32 = 1;

    fn estimate_heap_bytes(&self) -> usize {
        2 * LANE_COUNT
    }
}

/// `None` for a control post.
#[derive(Clone, Copy)]
struct ReferenceRow(Option<ContentReferences>);

impl Row for ReferenceRow {
    const PAGE_ROW_COUNT: u32 = 32;
}

/// A row omits its epoch if that is the previous row's.
impl RowCodec for ReferenceRow {
    fn encode_rows(rows: &[Self], output: &mut Vec<u8>) {
        let mut previous_epoch = None;
        for &Self(mut references) in rows {
            let epoch = references.and_then(|references| references.epoch);
            let is_repeated = std::mem::replace(&mut previous_epoch, epoch) == epoch;
            references.iter_mut().filter(|_| is_repeated).for_each(|references| references.epoch = None);
            append_serialized(&(is_repeated, references), output);
        }
    }

    fn decode_rows(bytes: Bytes) -> Option<Vec<Self>> {
        let (mut rows, mut input, mut epoch) = (Vec::with_capacity(Self::PAGE_ROW_COUNT as usize), &bytes[..], None);
        while !input.is_empty() {
            let (is_repeated, references): (bool, Option<ContentReferences>);
            ((is_repeated, references), input) = postcard::take_from_bytes(input).ok()?;
            epoch = if is_repeated { epoch } else { references.and_then(|references| references.epoch) };
            rows.push(Self(references.map(|references| ContentReferences { epoch, ..references })));
        }
        Some(rows)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::graph) struct ContentIndex {
    root_index: u32,
    /// A row for each entry from the root on.
    references: Table<ReferenceRow>,
    /// Row `n` is the state after `(n + 1) * SNAPSHOT_INTERVAL` rows of `references`.
    snapshots: Table<SetHash>,
    state: SetHash,
    pub greatest_order: Order,
    /// Its value when the pages were last written. A post with a greater order is in no page.
    #[serde(skip)]
    pub greatest_stored_order: Order,
}

impl ContentIndex {
    pub fn new(root_index: u32) -> Self {
        Self { root_index, ..Self::default() }
    }

    pub fn get_references(&self, index: u32) -> Option<&ContentReferences> {
        self.references.get(index.checked_sub(self.root_index)?).0.as_ref()
    }

    pub(super) fn add_entry(&mut self, id: &PostId, order: Option<Order>, references: Option<ContentReferences>) {
        self.greatest_order = self.greatest_order.max(order.unwrap_or_default());
        references.iter().for_each(|_| self.state.add_member(id));
        self.references.push(ReferenceRow(references));
        if self.references.len().is_multiple_of(SNAPSHOT_INTERVAL) {
            self.snapshots.push(self.state.clone());
        }
    }

    pub fn list_tables(&mut self) -> [&mut dyn PagedTable; 2] {
        [&mut self.references, &mut self.snapshots]
    }

    pub fn estimate_changed_bytes(&self) -> usize {
        self.references.estimate_changed_bytes() + self.snapshots.estimate_changed_bytes()
    }

    pub fn estimate_fixed_bytes(&self) -> usize {
        size_of::<Self>() + self.state.estimate_heap_bytes()
    }
}

impl Log {
    pub fn get_content_digest(&self, count: u32) -> Option<[u8; 32]> {
        Some(blake3::hash(self.hash_content(count, &[])?.as_bytes()).into())
    }

    /// In format 2, hashes the `content` and `merge` posts among the first `count` entries, without the entries `removed`.
    pub(super) fn hash_content(&self, count: u32, removed: &[u32]) -> Option<SetHash> {
        let content = self.content_index.as_ref()?;
        let number = (count.saturating_sub(content.root_index) + SNAPSHOT_INTERVAL / 2) / SNAPSHOT_INTERVAL;
        let snapshot_count = content.root_index + number * SNAPSHOT_INTERVAL;
        let (mut state, base_count) = match number.checked_sub(1) {
            _ if self.len() - count <= snapshot_count.abs_diff(count) => (content.state.clone(), self.len()),
            Some(row) => (content.snapshots.get(row).clone(), snapshot_count),
            None => (SetHash::default(), snapshot_count),
        };
        // Every page is read before the first hash, so that a fault repeats no hashing.
        let list_ids = |range: Range<u32>, others: &[u32]| {
            let entries = range.chain(others.iter().copied()).map(|index| self.get_entry(index));
            Vec::from_iter(entries.filter(|entry| !entry.can_be_head()).map(|entry| entry.id))
        };
        let (added_ids, removed_ids) = (list_ids(base_count..count, &[]), list_ids(count..base_count, removed));
        added_ids.iter().for_each(|id| state.add_member(id));
        removed_ids.iter().for_each(|id| state.remove_member(id));
        Some(state)
    }
}
