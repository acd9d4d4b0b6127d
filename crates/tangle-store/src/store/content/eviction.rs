//! Frees the space of bodies and on-demand parts that can be fetched again. What is evicted does not count as missing.

use tangle_core::{SliceId, TangleId};

use super::state::{Demand, EntryState};
use crate::index::schema::Table;
use crate::maintenance::erasure::Erasure;
use crate::{Result, Store, StoreEvent};

/// An evicted body leaves its hash and an index row, so a shorter one would free next to nothing.
const MIN_EVICTED_BODY_BYTES: usize = 128;
/// The entries whose bodies are read at once.
const MAX_READ_ENTRIES: usize = 64;

impl EntryState {
    fn count_evictable_bytes(&self) -> u64 {
        let body_bytes = self.body.bytes_or_empty().len();
        match self.root {
            _ if self.is_merge || self.is_withheld || self.demand.is_some() => 0,
            Some(root) if !root.is_addressed => {
                self.slice_ids.range(SliceId::COMMON.0 + 1..).count() as u64 * u64::from(root.max_group_bytes)
            }
            None if body_bytes >= MIN_EVICTED_BODY_BYTES && self.is_body_detachable() => body_bytes as u64,
            _ => 0,
        }
    }
}

impl Store {
    /// Evicts the bodies and on-demand parts of the durable messages at the ascending `indexes`, until about
    /// `target_bytes` are freed. It skips what is retained or being fetched. Returns the first index that it did not reach.
    pub fn evict_content(&mut self, tangle: &TangleId, indexes: &[u32], target_bytes: u64) -> Result<Option<u32>> {
        self.check_supply(tangle)?;
        let (mut states, mut byte_count, mut next_index) = (self.read_message_states(tangle, indexes)?, 0, None);
        states.retain(|state| {
            next_index = next_index.or((byte_count >= target_bytes).then_some(state.index));
            byte_count += state.count_evictable_bytes();
            next_index.is_none() && state.count_evictable_bytes() > 0
        });
        for state in states.extract_if(.., |state| state.root.is_some()) {
            self.queue_erasure(tangle, Erasure::OnDemandParts { post: state.id });
        }
        self.erase_entries(tangle, &states);
        Ok(next_index)
    }

    /// Makes the evicted bodies among the entries `indexes` count as missing, and returns the indexes of those.
    pub fn request_bodies(&mut self, tangle: &TangleId, indexes: &[u32]) -> Result<Vec<u32>> {
        self.apply_changes(tangle)?;
        let states = self.read_message_states(tangle, indexes)?;
        let absent = Vec::from_iter(
            states.iter().filter(|state| state.needs_body() && !state.is_withheld).map(|state| state.index),
        );
        let evicted = self.read_content(tangle, move |reader| {
            let select_evicted =
                |&index: &u32| reader.is_missing(index).map(|is_missing| (!is_missing).then_some(index)).transpose();
            absent.iter().filter_map(select_evicted).collect::<std::io::Result<Vec<_>>>()
        })?;
        if !evicted.is_empty() {
            self.put_demands(tangle, evicted.iter().map(|&index| (index, Demand::default())));
            self.events.push_back(StoreEvent::BodiesNeeded { tangle: *tangle, indexes: evicted.clone() });
        }
        Ok(evicted)
    }

    /// Tells whether the store keeps bytes of a deleted or removed message of `tangle`, for a restore.
    pub fn has_retained_bytes(&mut self, tangle: &TangleId) -> Result<bool> {
        self.apply_changes(tangle)?;
        let withheld = self.read_content(tangle, |reader| reader.list_latest_blobs(Table::Withheld, 0..=u32::MAX))?;
        let own_identity = self.own_identity;
        let indexes = self.read_graph(tangle, |graph| {
            let may_retain = |&index: &u32| {
                index < graph.len() && own_identity.is_none_or(|identity| graph.get_author(index).0 == identity)
            };
            Vec::from_iter(withheld.into_iter().filter(may_retain))
        })?;
        for indexes in indexes.rchunks(MAX_READ_ENTRIES) {
            if self.read_states(tangle, indexes.iter().copied(), usize::MAX)?.iter().any(EntryState::has_erasable_bytes)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the disk use that is left once all garbage is compacted.
    pub fn get_live_bytes(&self) -> u64 {
        let garbage_bytes =
            self.index.header.files.values().map(|usage| u64::from(usage.garbage_bytes.min(usage.length)));
        self.get_statistics().disk_bytes.saturating_sub(garbage_bytes.sum())
    }
}
