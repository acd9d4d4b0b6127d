//! Ends the withholding of a restored entry, once a peer has supplied it again.
//!
//! An entry is withheld or served as a whole. Its first slice is proof enough while the restore's signer is live, since that
//! key may fetch the rest anyway. A revoked key's restore must publish only what its holder has, so every stored slice must
//! then be supplied again.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tangle_core::{ChangeKind, PostId, SliceId, TangleId};

use super::expiry::Suspension;
use super::state::EntryState;
use crate::index::schema::Table;
use crate::maintenance::erasure::Erasure;
use crate::reader::TangleReader;
use crate::serialization::encode_value;
use crate::{Result, Store};

/// The slices that have been supplied again of each entry that is still withheld. A restart repeats their transfer.
pub(super) type ResuppliedSlices = BTreeMap<PostId, BTreeSet<u32>>;

/// The blob of [`Table::Releases`], whose index is its version. Deleting a marker is not enough: a rebuild of the index finds
/// every marker that no compaction has removed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LiftRecord {
    #[serde(skip)]
    version: u32,
    /// The message's number of deletions and removals when the entry was served again.
    pub erasure_count: u32,
    /// Only release 90e0eba8 wrote any: the on-demand parts that it still withheld.
    withheld_parts: Vec<Range<u32>>,
}

/// The end of a message's ban.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Lift {
    pub erasure_count: u32,
    /// The last deletion or removal.
    pub erasure: Option<PostId>,
    pub files: StoredFiles,
}

/// What becomes of the files that a store withholds when the entry's first slice is supplied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum StoredFiles {
    #[default]
    Serve,
    AwaitSupply,
    /// The device is no holder of retained copies, and may not know that the signer is revoked.
    Erase,
}

impl EntryState {
    pub fn has_withheld_bytes(&self) -> bool {
        self.is_withheld && self.has_erasable_bytes()
    }

    /// Tells whether the device has lifted the entry's ban, and so asks for the copies that others retain.
    pub fn is_restored_here(&self) -> bool {
        self.demand.as_ref().is_some_and(|demand| demand.is_restored_here)
    }

    /// Tells whether the source of a supply for this entry may still withhold its own copy.
    pub fn awaits_lift(&self) -> bool {
        self.is_withheld || self.is_restored_here()
    }

    /// Tells whether the entry has been served again since the message's deletion or removal number `erasure_count`.
    pub fn is_lifted_since(&self, erasure_count: u32) -> bool {
        self.lift_record.as_ref().is_some_and(|record| record.erasure_count >= erasure_count)
            && !self.is_withheld_in_part()
    }

    /// Tells whether release 90e0eba8 withheld any stored slice without a marker. The whole entry is withheld instead.
    pub fn is_withheld_in_part(&self) -> bool {
        let mut ranges = self.lift_record.iter().flat_map(|record| &record.withheld_parts);
        ranges.any(|range| self.slice_ids.iter().any(|&id| range.contains(&SliceId(id).get_first_index())))
    }

    fn has_stored_files(&self) -> bool {
        let range = self.root.map(|root| root.get_on_demand_indexes()).unwrap_or_default();
        self.slice_ids.last().is_some_and(|&id| range.contains(&SliceId(id).get_first_index()))
    }
}

impl TangleReader {
    pub(super) fn read_lift_record(&self, state: &EntryState) -> io::Result<Option<LiftRecord>> {
        let table = Table::Releases(state.id);
        let Some(version) = self.list_latest_blobs(table, 0..=u32::MAX)?.pop_last() else { return Ok(None) };
        let record = self.read_latest_blob(table, version)?.and_then(|blob| postcard::from_bytes(&blob?).ok());
        // A damaged record lifts nothing.
        Ok(Some(LiftRecord { version, ..record.unwrap_or_default() }))
    }
}

impl Store {
    /// Tells whether the message at `index` was restored, and its text or a part of its files has not come back to this store.
    pub fn lacks_restored_bytes(&mut self, tangle: &TangleId, index: u32) -> Result<bool> {
        let Some(mut state) = self.read_state(tangle, index)? else { return Ok(false) };
        if state.is_withheld {
            return Ok(true);
        } else if state.body.is_detached() && self.read_content(tangle, move |reader| reader.is_missing(index))? {
            self.load_lift_records(tangle, std::slice::from_mut(&mut state))?;
            return Ok(state.lift_record.is_some());
        }
        Ok(state.lift_record.is_some() && !state.list_missing_slices(self.own_identity).is_empty())
    }

    /// Lists those of the entries `indexes` that are, or edit, a restored message, each with the index of its last restore.
    pub fn list_restored_entries(&mut self, tangle: &TangleId, indexes: &[u32]) -> Result<BTreeMap<u32, u32>> {
        let mut restore_indexes = BTreeMap::new();
        if !self.may_have_changes(tangle) {
            return Ok(restore_indexes);
        }
        self.index_changes(tangle)?;
        for &index in indexes {
            let is_message = self.read_graph(tangle, |graph| index < graph.len() && graph.is_content(index))?;
            let message_index = if is_message { Some(index) } else { self.find_edited_message(tangle, index)? };
            if let Some(message_index) = message_index
                && let Some(restore) = self.read_message_state(tangle, message_index)?.restores.last()
            {
                restore_indexes.insert(index, restore.index);
            }
        }
        Ok(restore_indexes)
    }

    fn find_edited_message(&mut self, tangle: &TangleId, index: u32) -> Result<Option<u32>> {
        let edit = self.read_changes(tangle, index..index + 1)?.0.pop_if(|(change, _)| change.kind == ChangeKind::Edit);
        Ok(self.find_messages(tangle, edit.map(|(_, target)| target).as_slice())?.pop_first())
    }

    /// Reads the `lift_record` of each of `states`, which `read_states` does only where it decides what is served.
    pub(super) fn load_lift_records(&mut self, tangle: &TangleId, states: &mut [EntryState]) -> Result<()> {
        let copies = states.to_vec();
        let records: Vec<_> = self
            .read_content(tangle, move |reader| copies.iter().map(|state| reader.read_lift_record(state)).collect())?;
        states.iter_mut().zip(records).for_each(|(state, record)| state.lift_record = record);
        Ok(())
    }

    /// Reads how the ban ended, if the entry is still withheld.
    pub(super) fn read_lift(&mut self, tangle: &TangleId, state: &EntryState) -> Result<Lift> {
        let is_lifted = state.is_withheld && !state.is_banned();
        if is_lifted && let Some(message_index) = self.find_withheld_message(tangle, state.index, state.is_merge)? {
            self.index_changes(tangle)?;
            let message = self.read_message_state(tangle, message_index)?;
            let files = match self.get_owner() {
                _ if !state.has_stored_files() || state.is_restored_here() => StoredFiles::Serve,
                Some(owner) if !self.read_graph(tangle, |graph| owner.is_author(graph, message_index))? => {
                    StoredFiles::Erase
                }
                _ if self.check_suspension(tangle, &message)? == Suspension::None => StoredFiles::Serve,
                _ => StoredFiles::AwaitSupply,
            };
            return self.read_graph(tangle, |graph| Lift { files, ..message.get_lift(graph) });
        }
        Ok(Lift::default())
    }

    /// Follows the supply of the body or of the slices `supplied_ids` of an entry that is not banned.
    pub(super) fn lift_supplied_entry(&mut self, tangle: &TangleId, state: &mut EntryState, supplied_ids: &[SliceId]) {
        if !state.is_withheld {
            if let Some(record) = &state.lift_record {
                self.put_lift_record(tangle, state, record.erasure_count);
            }
            return;
        }
        state.resupplied_ids.extend(supplied_ids.iter().map(|id| id.0));
        match state.lift.files {
            StoredFiles::AwaitSupply if !state.resupplied_ids.is_superset(&state.slice_ids) => {
                self.content.resupplied_slices.insert(state.id, state.resupplied_ids.clone());
                return;
            }
            StoredFiles::Erase if !state.resupplied_ids.is_superset(&state.slice_ids) => {
                self.queue_erasure(tangle, Erasure::OnDemandParts { post: state.id });
                state.slice_ids.retain(|&id| id == SliceId::COMMON.0);
            }
            _ => {}
        }
        self.content.resupplied_slices.remove(&state.id);
        self.delete_blobs(tangle, Table::Withheld, vec![state.index]);
        self.put_lift_record(tangle, state, state.lift.erasure_count);
    }

    /// Records that the entry is served again. The caller deletes its marker.
    pub(super) fn put_lift_record(&mut self, tangle: &TangleId, state: &mut EntryState, erasure_count: u32) {
        let version = state.lift_record.as_ref().map(|record| record.version);
        let mut record = LiftRecord { version: version.unwrap_or(0), erasure_count, withheld_parts: Vec::new() };
        if state.lift_record.as_ref() != Some(&record) {
            self.delete_blobs(tangle, Table::Releases(state.id), Vec::from_iter(version));
            record.version += 1;
            self.put_blobs(tangle, Table::Releases(state.id), vec![(record.version, encode_value(&record).into())]);
        }
        state.resupplied_ids.clear();
        (state.is_withheld, state.lift_record) = (false, Some(record));
    }
}
