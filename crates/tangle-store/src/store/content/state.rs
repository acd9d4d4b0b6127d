//! Reads what a store has, lacks and withholds of a log entry.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tangle_core::{COMMON_PART, IdentityId, PartSlice, PartsRoot, PostBody, PostId, Signature, SliceId, TangleId};

use super::lifts::{Lift, LiftRecord};
use crate::entry::{Entry, decode_control_post};
use crate::index::schema::Table;
use crate::reader::TangleReader;
use crate::serialization::encode_value;
use crate::{Result, Store};

/// The number of stored slices from which a post's blob listings are cached.
const MIN_CACHED_SLICES: usize = 64;

/// The blob of [`Table::Demands`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Demand {
    /// The on-demand parts that the device's user has asked for.
    pub requested_parts: Vec<Range<u32>>,
    /// Whether this device lifted the entry's ban, and so asks for the copies that others retain.
    pub is_restored_here: bool,
}

impl Demand {
    /// Returns the demand for all bytes of an entry that stays banned. No other demand names the common part.
    pub fn for_retained_copy() -> Self {
        Self { requested_parts: Vec::from_iter([COMMON_PART].map(|part| part..part + 1)), is_restored_here: false }
    }
}

#[derive(Clone)]
pub(super) struct EntryState {
    pub index: u32,
    pub id: PostId,
    pub is_merge: bool,
    pub signature: Signature,
    /// As it is stored, even if it is withheld.
    pub body: PostBody,
    /// `None` also for a linked identity post, whose parts belong to its own tangle.
    pub root: Option<PartsRoot>,
    pub slice_ids: BTreeSet<u32>,
    /// Those of `slice_ids` that have been supplied again while the entry is still withheld.
    pub resupplied_ids: BTreeSet<u32>,
    pub is_withheld: bool,
    pub demand: Option<Demand>,
    /// Whether the stored demand is [`Demand::for_retained_copy`]. `demand` is then `None`, since the ban holds.
    pub has_retained_demand: bool,
    /// Read only if the entry has a demand, and a marker or on-demand parts.
    pub lift_record: Option<LiftRecord>,
    /// Read only for a supply that deletes the marker.
    pub lift: Lift,
}

impl EntryState {
    pub fn is_banned(&self) -> bool {
        self.is_withheld && self.demand.is_none()
    }

    pub fn has_erasable_bytes(&self) -> bool {
        !self.slice_ids.is_empty() || (self.root.is_none() && !self.body.is_detached() && self.is_body_detachable())
    }

    pub fn is_body_detachable(&self) -> bool {
        self.body.is_detachable(self.is_merge)
    }

    pub fn needs_body(&self) -> bool {
        match self.is_banned() {
            true => self.has_retained_demand && self.body.is_detached(),
            false => self.body.is_detached() || (self.is_withheld && self.is_body_detachable()),
        }
    }

    /// Tells whether the body and all parts are stored, whether or not they are withheld.
    pub fn has_all_bytes(&self) -> bool {
        !self.body.is_detached() && self.list_absent_slices().is_empty()
    }

    pub fn has_text_bytes(&self) -> bool {
        !self.body.is_detached() && !self.list_absent_slices().contains(&SliceId::COMMON)
    }

    fn list_absent_slices(&self) -> Vec<SliceId> {
        let Some(root) = self.root else { return Vec::new() };
        let mut ids = list_needed_slices(&root, None, None);
        ids.retain(|&id| !contains_slice(&self.slice_ids, &root, id));
        ids
    }

    /// Tells whether the entry is banned, and lacks bytes that this store is to fetch and retain.
    pub fn awaits_retained_bytes(&self) -> bool {
        self.has_retained_demand && !self.has_all_bytes()
    }

    /// Tells whether the store serves the entry's body and all of its parts.
    pub fn is_complete(&self) -> bool {
        !self.is_withheld && !self.body.is_detached() && self.list_missing_slices(None).is_empty()
    }

    /// Returns the slice of a restored and withheld entry before which no other is accepted, unless it has been supplied.
    pub fn get_first_needed_slice(&self) -> Option<SliceId> {
        let root = self.root.filter(|_| self.is_withheld && !self.is_banned() && self.resupplied_ids.is_empty())?;
        Some(root.get_group((root.common_bytes == 0).into()))
    }

    /// Tells whether a device withholds the text of an entry whose restore nobody has supplied, and demands its files.
    /// It then takes those from the homes' retained copies, and they lift nothing.
    pub fn awaits_withheld_files(&self) -> bool {
        self.get_first_needed_slice().is_some_and(|id| id == SliceId::COMMON && self.slice_ids.contains(&id.0))
            && self.demand.as_ref().is_some_and(|demand| !demand.is_restored_here && !demand.requested_parts.is_empty())
    }

    /// Tells whether `slices` only add to the files of [`Self::awaits_withheld_files`].
    pub fn is_withheld_supply(&self, slices: &[PartSlice]) -> bool {
        self.awaits_withheld_files() && slices.iter().all(|slice| slice.id() != SliceId::COMMON)
    }

    /// Lists, ascending, the slices that a store of `own_identity`, or else a relay's, has yet to get.
    pub fn list_missing_slices(&self, own_identity: Option<IdentityId>) -> Vec<SliceId> {
        let Some(root) = self.root.filter(|_| !self.is_banned()) else {
            return if self.has_retained_demand { self.list_absent_slices() } else { Vec::new() };
        };
        let mut ids = list_needed_slices(&root, own_identity, self.demand.as_ref());
        ids.retain(|&id| !contains_slice(&self.slice_ids, &root, id));
        ids.extend(self.get_first_needed_slice());
        if !self.resupplied_ids.is_empty() {
            ids.extend(self.slice_ids.difference(&self.resupplied_ids).copied().map(SliceId));
        }
        ids.sort_unstable();
        ids.dedup();
        ids
    }
}

pub(super) fn list_needed_slices(
    root: &PartsRoot,
    own_identity: Option<IdentityId>,
    demand: Option<&Demand>,
) -> Vec<SliceId> {
    let is_requested =
        |index: &u32| demand.is_some_and(|demand| demand.requested_parts.iter().any(|range| range.contains(index)));
    let on_demand = root.get_on_demand_indexes().filter(|index| own_identity.is_none() || is_requested(index));
    let mut ids = root.list_required_slices(own_identity.as_ref());
    ids.extend(on_demand.map(|index| root.get_group(index)));
    ids
}

pub(super) fn contains_slice(stored_ids: &BTreeSet<u32>, root: &PartsRoot, id: SliceId) -> bool {
    stored_ids.contains(&id.0) || stored_ids.contains(&root.get_group(id.get_first_index()).0)
}

impl TangleReader {
    /// Reads the entries at the ascending `indexes`, up to `max_bytes` of bodies. Returns `None` if one is damaged.
    fn read_states(&self, indexes: &[u32], max_bytes: usize) -> io::Result<Option<Vec<EntryState>>> {
        let (withheld, mut states, mut byte_count) = (self.list_withheld(indexes)?, Vec::new(), 0);
        let result = self.read_entries(indexes.iter().copied(), max_bytes, |index, entry, payload| {
            let (id, is_merge, is_linked, (signature, body)) = match entry {
                Entry::Content(entry) => (entry.fields.id, entry.is_merge, false, payload?),
                Entry::Control(encoded) => {
                    let post = decode_control_post(encoded)?;
                    (post.id(), false, post.tangle() != self.id, (post.signature(), post.body().clone()))
                }
            };
            let body = self.get_pending_body(index).map_or(body, |bytes| bytes.clone().into());
            byte_count += body.bytes_or_empty().len();
            let (root, is_withheld) = (body.get_parts_root().filter(|_| !is_linked), withheld.contains(&index));
            let (slice_ids, resupplied_ids, demand, has_retained_demand, lift_record, lift) = Default::default();
            states.push(EntryState {
                index,
                id,
                is_merge,
                signature,
                body,
                root,
                slice_ids,
                resupplied_ids,
                is_withheld,
                demand,
                has_retained_demand,
                lift_record,
                lift,
            });
            Some(byte_count < max_bytes)
        })?;
        let has_markers = |state: &&mut EntryState| {
            state.root.is_some() || state.is_withheld || (state.is_merge && state.body.is_detached())
        };
        for state in states.iter_mut().filter(has_markers) {
            // A damaged demand still stands for the bytes that every reader needs.
            let demand = self.read_latest_blob(Table::Demands, state.index)?;
            state.demand = demand.map(|blob| postcard::from_bytes(&blob.unwrap_or_default()).unwrap_or_default());
            state.has_retained_demand =
                state.demand.take_if(|demand| state.is_withheld && *demand == Demand::for_retained_copy()).is_some();
            let has_files = state.root.is_some_and(|root| !root.get_on_demand_indexes().is_empty());
            if state.demand.is_some() && (state.is_withheld || has_files) {
                state.lift_record = self.read_lift_record(state)?;
            }
            if state.root.is_some() {
                state.slice_ids = self.list_slices(&state.id)?;
                state.is_withheld |= state.is_withheld_in_part();
            } else if self.find_blob(Table::Erased, state.index)?.is_some()
                && self.find_blob(Table::Bodies, state.index)?.is_none()
                && self.get_pending_body(state.index).is_none()
            {
                // A prefetched read may be older than the erasure.
                state.body = state.body.to_detached();
            }
        }
        Ok(result.map(|()| states))
    }

    pub(super) fn list_slices(&self, post: &PostId) -> io::Result<BTreeSet<u32>> {
        match self.erasures.posts.get(post) {
            Some(0) => Ok(BTreeSet::new()),
            end_id => self.list_latest_blobs(Table::Parts(*post), 0..=end_id.map_or(u32::MAX, |id| id - 1)),
        }
    }

    /// Reads the slice `id` of `post`, alone or from its group. It adds the ID of a damaged blob to `damaged_ids`.
    pub(super) fn read_slice(
        &self,
        (post, root): (&PostId, &PartsRoot),
        id: SliceId,
        damaged_ids: &mut Vec<u32>,
    ) -> io::Result<Option<PartSlice>> {
        let group = root.get_group(id.get_first_index());
        let is_valid = id == group || id == root.get_smallest_slice(id.get_first_index());
        for stored_id in BTreeSet::from([id, group])
            .into_iter()
            .filter(|id| is_valid && self.erasures.posts.get(post).is_none_or(|end_id| id.0 < *end_id))
        {
            match self.read_latest_blob(Table::Parts(*post), stored_id.0)? {
                Some(Some(encoded)) => return Ok(PartSlice::from_trusted_storage(stored_id, encoded).extract_slice(id)),
                Some(None) => match self.read_corrected_slice((post, root), stored_id)? {
                    Some(slice) => return Ok(slice.extract_slice(id)),
                    None => damaged_ids.push(stored_id.0),
                },
                None => {}
            }
        }
        Ok(None)
    }
}

impl Store {
    /// Calls `read` with the tangle's reader, unless nothing of the tangle is durable. The call can be parked.
    pub(super) fn read_content<T: Default + 'static>(
        &mut self,
        tangle: &TangleId,
        read: impl Fn(&TangleReader) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let Some(reader) = self.get_reader(tangle) else { return Ok(T::default()) };
        let reader = TangleReader { blob_listings: self.index.blob_listings.clone(), ..reader };
        self.read_or_park(
            tangle,
            move |may_wait| {
                if may_wait { read(&reader) } else { read(&reader.clone().without_blocking()) }
            },
        )
    }

    /// Reads the durable ones of the entries `indexes`, ascending, until their bodies reach `max_bytes`.
    pub(super) fn read_states(
        &mut self,
        tangle: &TangleId,
        indexes: impl IntoIterator<Item = u32>,
        max_bytes: usize,
    ) -> Result<Vec<EntryState>> {
        let count = self.get_indexed(tangle).map_or(0, |indexed| indexed.count);
        let mut indexes = Vec::from_iter(indexes.into_iter().filter(|index| *index < count));
        indexes.sort_unstable();
        indexes.dedup();
        if indexes.is_empty() {
            return Ok(Vec::new());
        }
        let states = self.read_content(tangle, move |reader| reader.read_states(&indexes, max_bytes))?;
        let mut states = states.ok_or_else(|| self.report_damage(tangle))?;
        for state in states.iter_mut().filter(|state| state.is_withheld) {
            state.resupplied_ids = self.content.resupplied_slices.get(&state.id).cloned().unwrap_or_default();
        }
        Ok(states)
    }

    /// Reads one durable entry, with all committed changes applied.
    pub(super) fn read_state(&mut self, tangle: &TangleId, index: u32) -> Result<Option<EntryState>> {
        self.apply_changes(tangle)?;
        let state = self.read_states(tangle, [index], usize::MAX)?.pop();
        let is_large = |state: &&EntryState| state.slice_ids.len() >= MIN_CACHED_SLICES;
        if let Some(EntryState { id, lift_record, .. }) = state.as_ref().filter(is_large) {
            self.cache_blob_listing(tangle, Table::Parts(*id))?;
            lift_record.iter().try_for_each(|_| self.cache_blob_listing(tangle, Table::Releases(*id)))?;
        }
        Ok(state)
    }

    pub(super) fn put_demands(&mut self, tangle: &TangleId, demands: impl IntoIterator<Item = (u32, Demand)>) {
        let blobs = demands.into_iter().map(|(index, demand)| (index, encode_value(&demand).into()));
        self.put_blobs(tangle, Table::Demands, blobs.collect());
    }
}
