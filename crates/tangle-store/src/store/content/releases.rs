//! Records which bytes of a restored message are released, and which restores a device has yet to see saved.
//!
//! Deleting a marker is not enough: a rebuild of the index finds every marker that no compaction has removed. So a
//! release is a blob of its own, whose index is its version.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tangle_core::{PostId, PublicKey, SliceId, TangleId};

use super::state::EntryState;
use crate::index::schema::{Table, UNSAVED_RESTORE_PREFIX};
use crate::maintenance::erasure::Erasure;
use crate::reader::TangleReader;
use crate::serialization::encode_value;
use crate::{Result, Store, StoreEvent};

/// The blob of [`Table::Releases`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Release {
    #[serde(skip)]
    version: u32,
    /// The message's number of deletions and removals at the release, which says nothing about any later one.
    pub erasure_count: u32,
    /// The on-demand parts that nobody has supplied since. Stored copies of them stay withheld.
    pub unreleased_parts: Vec<Range<u32>>,
}

impl Release {
    pub fn is_released(&self, id: SliceId) -> bool {
        !self.unreleased_parts.iter().any(|range| range.contains(&id.get_first_index()))
    }

    fn release_slice(&mut self, id: SliceId) {
        let part = id.get_first_index();
        let split =
            |range: &Range<u32>| [range.start..range.end.min(part), range.start.max(part.saturating_add(1))..range.end];
        self.unreleased_parts =
            self.unreleased_parts.iter().flat_map(split).filter(|range| !range.is_empty()).collect();
    }
}

/// The end of a message's ban.
#[derive(Clone, Copy, Default)]
pub(super) struct Lift {
    pub erasure_count: u32,
    /// The last deletion or removal.
    pub erasure: Option<PostId>,
    /// The last of the changes that ended it, and the key of the device that made it.
    pub restore: Option<PostId>,
    pub restore_key: Option<PublicKey>,
    /// Whether the supply of the common part releases all stored parts.
    pub releases_all_parts: bool,
}

impl EntryState {
    /// Moves the stored slices that `release` does not cover to `withheld_slice_ids`.
    pub fn separate_withheld_slices(&mut self) {
        self.slice_ids.append(&mut self.withheld_slice_ids);
        if let Some(release) = self.release.as_ref().filter(|_| !self.is_withheld && self.demand.is_some()) {
            // Building a set from sorted IDs is several times faster than moving them one by one.
            let (released, withheld): (Vec<u32>, Vec<u32>) =
                self.slice_ids.iter().partition(|id| release.is_released(SliceId(**id)));
            (self.slice_ids, self.withheld_slice_ids) = (BTreeSet::from_iter(released), BTreeSet::from_iter(withheld));
        }
    }

    pub fn has_withheld_bytes(&self) -> bool {
        (self.is_withheld && self.has_erasable_bytes()) || !self.withheld_slice_ids.is_empty()
    }

    /// Tells whether the device has lifted the entry's ban, and so asks for the copies that others retain.
    pub fn is_restored_here(&self) -> bool {
        self.demand.as_ref().is_some_and(|demand| demand.is_restored_here)
    }

    /// Tells whether the source of a supply for this entry may still withhold its own copy.
    pub fn awaits_release(&self) -> bool {
        self.is_withheld || self.is_restored_here() || !self.withheld_slice_ids.is_empty()
    }
}

impl TangleReader {
    pub(super) fn read_release(&self, state: &EntryState) -> io::Result<Option<Release>> {
        let table = Table::Releases(state.id);
        let Some(version) = self.list_latest_blobs(table, 0..=u32::MAX)?.pop_last() else { return Ok(None) };
        let release = self.read_latest_blob(table, version)?.and_then(|blob| postcard::from_bytes(&blob?).ok());
        // A damaged record releases nothing.
        let unreleased_parts = Vec::from_iter(state.root.map(|root| root.get_on_demand_indexes()));
        Ok(Some(Release { version, ..release.unwrap_or(Release { unreleased_parts, ..Release::default() }) }))
    }
}

fn build_restore_key(tangle: &TangleId, restore: &PostId) -> Vec<u8> {
    [UNSAVED_RESTORE_PREFIX, &tangle.0, &restore.0].concat()
}

impl Store {
    /// Tells whether the message at `index` was restored, and a part of its files has not come back to this store.
    pub fn lacks_restored_parts(&mut self, tangle: &TangleId, index: u32) -> Result<bool> {
        let Some(state) = self.read_state(tangle, index)? else { return Ok(false) };
        let is_unreleased = |id: &SliceId| state.release.as_ref().is_some_and(|release| !release.is_released(*id));
        Ok(state.list_missing_slices(self.own_identity).iter().any(is_unreleased))
    }

    /// Tells whether this device has restored the message at `index`, and still requests its retained bytes.
    pub fn awaits_retained_bytes(&mut self, tangle: &TangleId, index: u32) -> Result<bool> {
        Ok(self.read_state(tangle, index)?.is_some_and(|state| state.is_restored_here()))
    }

    /// Lists the restores, of `tangle` or else of all tangles, for which this device has released bytes to upload.
    pub fn list_unsaved_restores(&self, tangle: Option<&TangleId>) -> Vec<(TangleId, PostId)> {
        let prefix = [UNSAVED_RESTORE_PREFIX, tangle.map_or(&[], |tangle| &tangle.0)].concat();
        let parse_key = |(key, _): (&[u8], _)| match key[UNSAVED_RESTORE_PREFIX.len()..].as_chunks().0 {
            &[tangle, restore] => Some((TangleId::from_bytes(tangle), PostId(restore))),
            _ => None,
        };
        self.list_values(&prefix).into_iter().filter_map(parse_key).collect()
    }

    pub fn remove_unsaved_restore(&mut self, tangle: &TangleId, restore: &PostId) {
        self.delete_value(&build_restore_key(tangle, restore));
    }

    pub(super) fn add_unsaved_restore(&mut self, tangle: &TangleId, lift: Lift) {
        if let Some(key) = lift.restore.map(|restore| build_restore_key(tangle, &restore))
            && self.get_value(&key).is_none()
        {
            self.put_value(&key, Vec::new());
            // The owner reads the whole list for each event, so one serves a batch of restores.
            let event = StoreEvent::RestoreUnsaved { tangle: *tangle };
            if self.events.back() != Some(&event) {
                self.events.push_back(event);
            }
        }
    }

    /// Reads the `release` of each of `states`, which `read_states` does only where it decides what is served.
    pub(super) fn load_releases(&mut self, tangle: &TangleId, states: &mut [EntryState]) -> Result<()> {
        let copies = states.to_vec();
        let releases: Vec<_> =
            self.read_content(tangle, move |reader| copies.iter().map(|state| reader.read_release(state)).collect())?;
        states.iter_mut().zip(releases).for_each(|(state, release)| state.release = release);
        Ok(())
    }

    /// Reads how the ban ended, if the entry has bytes that nobody has released since.
    pub(super) fn read_lift(&mut self, tangle: &TangleId, state: &EntryState) -> Result<Lift> {
        let has_unreleased_parts = state.release.as_ref().is_some_and(|release| !release.unreleased_parts.is_empty());
        if (state.is_withheld || has_unreleased_parts)
            && let Some(message_index) = self.find_withheld_message(tangle, state.index, state.is_merge)?
        {
            self.index_changes(tangle)?;
            let message = self.read_message_state(tangle, message_index)?;
            return self.read_graph(tangle, |graph| message.get_lift(graph));
        }
        Ok(Lift::default())
    }

    /// Releases the body or the slices `supplied_ids` of an entry, and none of its other on-demand parts.
    pub(super) fn release_supplied_bytes(
        &mut self,
        tangle: &TangleId,
        state: &mut EntryState,
        supplied_ids: &[SliceId],
    ) {
        if state.is_withheld {
            self.delete_blobs(tangle, Table::Withheld, vec![state.index]);
            if state.is_restored_here() {
                self.add_unsaved_restore(tangle, state.lift);
            }
            self.put_first_release(tangle, state, state.lift, supplied_ids);
        } else if let Some(release) = state.release.clone() {
            self.put_release(tangle, state, release, supplied_ids);
        }
    }

    /// Records the first release of an entry since `lift`. The caller deletes its marker.
    pub(super) fn put_first_release(&mut self, tangle: &TangleId, state: &mut EntryState, lift: Lift, ids: &[SliceId]) {
        let unreleased_parts = state
            .root
            .map(|root| root.get_on_demand_indexes())
            .filter(|range| !range.is_empty() && !lift.releases_all_parts);
        let release = Release {
            erasure_count: lift.erasure_count,
            unreleased_parts: Vec::from_iter(unreleased_parts),
            ..state.release.clone().unwrap_or_default()
        };
        state.is_withheld = false;
        self.put_release(tangle, state, release, ids);
    }

    fn put_release(&mut self, tangle: &TangleId, state: &mut EntryState, mut release: Release, ids: &[SliceId]) {
        ids.iter().for_each(|id| release.release_slice(*id));
        if state.release.as_ref() != Some(&release) {
            let table = Table::Releases(state.id);
            self.delete_blobs(tangle, table, Vec::from_iter(state.release.as_ref().map(|release| release.version)));
            release.version += 1;
            self.put_blobs(tangle, table, vec![(release.version, encode_value(&release).into())]);
        }
        state.release = Some(release);
        state.separate_withheld_slices();
    }

    /// Erases what the entries `states` withhold. One that is released in part keeps only its common part.
    pub(super) fn erase_withheld_bytes(&mut self, tangle: &TangleId, mut states: Vec<EntryState>) {
        let late_edits = states.iter().filter(|state| state.has_late_edit_demand).map(|state| state.index);
        self.delete_blobs(tangle, Table::Demands, late_edits.collect());
        states.retain(EntryState::has_withheld_bytes);
        for state in states.extract_if(.., |state| !state.is_withheld) {
            self.queue_erasure(tangle, Erasure::OnDemandParts { post: state.id });
        }
        self.erase_entries(tangle, &states);
        // Erasing an entry ends its listing as missing, which one without a ban keeps.
        self.put_demands(tangle, states.into_iter().filter_map(|state| Some((state.index, state.demand?))));
    }
}
