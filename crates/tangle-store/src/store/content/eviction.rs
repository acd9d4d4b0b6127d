//! Frees the space of bodies and on-demand parts that can be fetched again. What is evicted does not count as missing.

use tangle_core::{ChangeBody, SliceId, TangleId};

use super::state::{Demand, EntryState, contains_slice};
use crate::index::schema::Table;
use crate::maintenance::erasure::Erasure;
use crate::{Result, Store, StoreError, StoreEvent};

/// An evicted body leaves its hash and an index row, so a shorter one would free next to nothing.
const MIN_EVICTED_BODY_BYTES: usize = 128;
/// The entries whose bodies are read at once.
const MAX_READ_ENTRIES: usize = 64;

/// The ascending indexes of the entries that lack bytes, and are neither deleted nor removed. Each is in one list.
#[derive(Clone, Debug, Default)]
pub struct AbsentContent {
    /// Whether or not they have been requested again.
    pub evicted_texts: Vec<u32>,
    /// No peer has supplied them.
    pub missing_texts: Vec<u32>,
    /// Only on-demand parts are absent.
    pub files: Vec<u32>,
}

impl EntryState {
    fn lacks_on_demand_parts(&self) -> bool {
        let Some(root) = self.root else { return false };
        root.get_on_demand_indexes().any(|index| !contains_slice(&self.slice_ids, &root, root.get_group(index)))
    }

    /// Tells whether the parts of a message or an edit have been evicted with its text, and not requested since.
    fn has_evicted_common_part(&self) -> bool {
        self.root.is_some_and(|root| !root.is_addressed && root.common_bytes > 0)
            && !self.is_withheld
            && self.demand.is_none()
            && self.slice_ids.is_empty()
    }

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

    /// Like [`evict_content`](Self::evict_content) without a target, but also evicts short texts, the texts of posts
    /// with files, and those of edits. It is for a feed whose deletions no longer arrive. It also frees space while a
    /// commit fails, ahead of the values in that commit. `marker` is a key and a value that it puts, and that are durable
    /// no later than any of the evictions.
    pub fn evict_all_content(&mut self, tangle: &TangleId, indexes: &[u32], marker: (&[u8], &[u8])) -> Result<()> {
        self.check_capacity(true)?;
        if self.is_damaged(tangle) {
            return Err(StoreError::Damaged { tangle: *tangle });
        }
        self.apply_changes(tangle)?;
        let mut states = self.read_text_states(tangle, indexes)?;
        states.retain(|state| {
            let is_shared = state.root.is_none_or(|root| !root.is_addressed && root.common_bytes > 0);
            is_shared && state.has_erasable_bytes() && !state.is_withheld && state.demand.is_none()
        });
        let groups = self.group_early_erasures(tangle, &states)?;
        self.erase_entries(tangle, &states);
        self.put_value(marker.0, marker.1.to_vec());
        self.queue_early_erasures(tangle, &groups, marker);
        Ok(())
    }

    /// `filter` tells whether [`evict_all_content`](Self::evict_all_content) may have taken texts of a tangle that have
    /// not been requested since. In any other tangle, an absent common part is lost, and is fetched again.
    pub fn set_eviction_filter(&mut self, filter: fn(&Store, &TangleId) -> bool) {
        self.content.eviction_filter = Some(filter);
    }

    pub(super) fn may_have_evicted_texts(&self, tangle: &TangleId) -> bool {
        self.content.eviction_filter.is_some_and(|filter| filter(self, tangle))
    }

    /// Reads the messages and the edits with parts among the entries `indexes`.
    fn read_text_states(&mut self, tangle: &TangleId, indexes: &[u32]) -> Result<Vec<EntryState>> {
        let (messages, others): (Vec<u32>, Vec<u32>) = self.read_graph(tangle, |graph| {
            indexes.iter().copied().filter(|&index| index < graph.len()).partition(|&index| graph.is_content(index))
        })?;
        let mut states = self.read_states(tangle, [&messages[..], &others].concat(), usize::MAX)?;
        states.retain(|state| match state.is_merge {
            true => state.root.is_some() && ChangeBody::decode(state.body.bytes_or_empty()).is_some(),
            false => !others.contains(&state.index),
        });
        Ok(states)
    }

    /// Makes the evicted bodies among the entries `indexes` count as missing, and returns the indexes of those.
    pub fn request_bodies(&mut self, tangle: &TangleId, indexes: &[u32]) -> Result<Vec<u32>> {
        self.apply_changes(tangle)?;
        let states = self.read_text_states(tangle, indexes)?;
        let is_absent =
            |state: &&EntryState| (state.needs_body() && !state.is_withheld) || state.has_evicted_common_part();
        let absent = Vec::from_iter(states.iter().filter(is_absent).map(|state| state.index));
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

    /// Lists the incomplete ones of the durable entries `indexes`. A body is absent until its commit, as for a read.
    pub fn list_absent_content(&mut self, tangle: &TangleId, indexes: &[u32]) -> Result<AbsentContent> {
        self.apply_changes(tangle)?;
        let (own_identity, mut absent, mut detached) = (self.own_identity, AbsentContent::default(), Vec::new());
        let reader = self.get_reader(tangle);
        for state in self.read_states(tangle, indexes.iter().copied(), usize::MAX)? {
            let is_uncommitted = reader.as_ref().is_some_and(|reader| reader.get_pending_body(state.index).is_some());
            let is_required = |id: &SliceId| {
                state.root.is_some_and(|root| !root.get_on_demand_indexes().contains(&id.get_first_index()))
            };
            if is_uncommitted || state.needs_body() || state.list_missing_slices(own_identity).iter().any(is_required) {
                absent.missing_texts.push(state.index);
                let may_be_evicted = (state.root.is_none() && !state.is_withheld) || state.has_evicted_common_part();
                detached.extend(may_be_evicted.then_some(state.index));
            } else if !state.is_banned() && state.lacks_on_demand_parts() {
                absent.files.push(state.index);
            }
        }
        if detached.is_empty() {
            return Ok(absent);
        }
        absent.evicted_texts = self.read_content(tangle, move |reader| {
            let mut evicted = Vec::new();
            for &index in &detached {
                // Only the request for an evicted body makes a demand for an entry without parts.
                if !reader.is_missing(index)? || reader.read_latest_blob(Table::Demands, index)?.is_some() {
                    evicted.push(index);
                }
            }
            Ok(evicted)
        })?;
        absent.missing_texts.retain(|index| absent.evicted_texts.binary_search(index).is_err());
        Ok(absent)
    }

    /// Tells whether this device has the text of an own message among the entries `indexes`, and not all of its files.
    pub fn lacks_own_files(&mut self, tangle: &TangleId, indexes: &[u32]) -> Result<bool> {
        let Some(owner) = self.get_owner() else { return Ok(false) };
        let own_indexes = self.read_graph(tangle, |graph| {
            Vec::from_iter(
                indexes.iter().copied().filter(|&index| index < graph.len() && owner.is_author(graph, index)),
            )
        })?;
        let states = self.read_message_states(tangle, &own_indexes)?;
        Ok(states.iter().any(|state| state.has_erasable_bytes() && state.lacks_on_demand_parts()))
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
            for state in self.read_states(tangle, indexes.iter().copied(), usize::MAX)? {
                if state.has_erasable_bytes() && !self.has_expired(tangle, &state)? {
                    return Ok(true);
                }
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
