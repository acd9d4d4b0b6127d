//! Which bytes a receipt for a post stands for, where its message was ever deleted or removed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tangle_core::{ChangeKind, ContentClaim, IdentityId, PartSlice, PostId, Principal, Receipt, SliceId, TangleId};

use super::bans::MessageState;
use super::state::EntryState;
use crate::index::schema::Table;
use crate::limits::{MAX_CHECKED_EDIT_CLAIMS, MAX_CLAIMED_EDITS};
use crate::{Result, Store};

/// Bytes of a message or an edit that a store neither serves nor retains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbsentContent {
    post: PostId,
    /// Whether the store has the text, and lacks a part of a file.
    has_text: bool,
}

impl EntryState {
    fn find_absent_content(&self) -> Option<AbsentContent> {
        let has_files = self.root.is_some_and(|root| !root.get_on_demand_indexes().is_empty());
        let claims = self.list_content_claims();
        let is_complete = claims.iter().any(|claim| claim.includes_files == has_files);
        (!is_complete).then_some(AbsentContent { post: self.id, has_text: !claims.is_empty() })
    }

    fn list_content_claims(&self) -> Vec<ContentClaim> {
        let create_claim = |includes_files, is_withheld| ContentClaim { post: self.id, includes_files, is_withheld };
        let Some(root) = self.root else {
            return Vec::from_iter((!self.body.is_detached()).then(|| create_claim(false, self.is_withheld)));
        };
        let is_stored = |id: SliceId| self.slice_ids.contains(&id.0) || self.withheld_slice_ids.contains(&id.0);
        // No peer accepts another slice of a restored entry before this one.
        if !is_stored(root.get_group((root.common_bytes == 0).into())) {
            return Vec::new();
        }
        let (mut claims, file_indexes) = (vec![create_claim(false, self.is_withheld)], root.get_on_demand_indexes());
        if !file_indexes.is_empty() && file_indexes.map(|index| root.get_group(index)).all(is_stored) {
            claims.push(create_claim(true, self.is_withheld || !self.withheld_slice_ids.is_empty()));
        }
        claims
    }
}

/// Keeps the first of `indexes`, which is a message, and the last `max_edit_count` of its edits.
fn remove_oldest_edits(indexes: &mut Vec<u32>, max_edit_count: usize) {
    if indexes.len() > 1 + max_edit_count {
        indexes.drain(1..indexes.len() - max_edit_count);
    }
}

impl Store {
    /// Lists the entries whose bytes a receipt for entry `index` covers, if an erasure may have destroyed those: a
    /// message or an edit covers itself, and a restore the message and its edits. Otherwise the result is empty.
    pub fn list_erasable_coverage(&mut self, tangle: &TangleId, index: u32) -> Result<Vec<u32>> {
        Ok(self.read_erasable_coverage(tangle, index)?.0)
    }

    /// Describes what this store has of the entries that [`Self::list_erasable_coverage`] lists.
    pub fn list_content_claims(&mut self, tangle: &TangleId, index: u32) -> Result<Vec<ContentClaim>> {
        Ok(self.read_claimed_states(tangle, index)?.iter().flat_map(EntryState::list_content_claims).collect())
    }

    /// Lists the covered bytes for which [`Self::list_content_claims`] has no claim.
    pub fn list_absent_contents(&mut self, tangle: &TangleId, index: u32) -> Result<Vec<AbsentContent>> {
        Ok(self.read_claimed_states(tangle, index)?.iter().filter_map(EntryState::find_absent_content).collect())
    }

    /// Tells whether this store serves or retains any of `contents`, which another store lacks.
    pub fn has_any_content(&mut self, tangle: &TangleId, contents: &[AbsentContent]) -> Result<bool> {
        let committed_count = self.get_committed_log(tangle).len();
        if committed_count == 0 {
            return Ok(false);
        }
        let needs_files: BTreeMap<u32, bool> = self.read_graph(tangle, |graph| {
            let entries =
                contents.iter().filter_map(|content| Some((graph.get_index(&content.post)?, content.has_text)));
            entries.filter(|(index, _)| *index < committed_count).collect()
        })?;
        Ok(self.read_states(tangle, needs_files.keys().copied(), usize::MAX)?.iter().any(|state| {
            state.list_content_claims().iter().any(|claim| claim.includes_files == needs_files[&state.index])
        }))
    }

    fn read_claimed_states(&mut self, tangle: &TangleId, index: u32) -> Result<Vec<EntryState>> {
        let mut indexes = self.list_erasable_coverage(tangle, index)?;
        remove_oldest_edits(&mut indexes, MAX_CLAIMED_EDITS);
        self.read_states(tangle, indexes, usize::MAX)
    }

    /// Tells whether, by the claims of its `receipt` for entry `index`, a relay serves all covered bytes that this device
    /// has. It must also retain none that this device still demands and may fetch as `reader`.
    pub fn check_content_claims(
        &mut self,
        tangle: &TangleId,
        index: u32,
        receipt: &Receipt,
        reader: Option<&Principal>,
    ) -> Result<bool> {
        let (mut indexes, message) = self.read_erasable_coverage(tangle, index)?;
        let fetchable_indexes = self.read_graph(tangle, |graph| {
            // The relays may never admit an edit outside the past of `index`.
            indexes.retain(|&covered| covered == index || graph.is_in_past(covered, index));
            remove_oldest_edits(&mut indexes, MAX_CHECKED_EDIT_CLAIMS);
            let access = match message.zip(reader) {
                Some((message, reader)) if message.is_fetchable_by(graph, reader) => graph.get_read_access(reader),
                _ => return BTreeSet::new(),
            };
            indexes.iter().copied().filter(|&covered| access.includes_entry(graph, covered)).collect()
        })?;
        let is_claimed = |claim: ContentClaim| receipt.post_ids.contains(&claim.compute_id());
        Ok(self.read_states(tangle, indexes, usize::MAX)?.iter().all(|state| {
            let is_retained =
                |includes_files| is_claimed(ContentClaim { post: state.id, includes_files, is_withheld: true });
            let awaits_retained_bytes = fetchable_indexes.contains(&state.index)
                && state.is_restored_here()
                && (is_retained(false) || is_retained(true));
            let mut served = state.list_content_claims().into_iter().filter(|claim| !claim.is_withheld);
            !awaits_retained_bytes && served.all(is_claimed)
        }))
    }

    /// Tells whether this device can upload everything that [`Self::list_erasable_coverage`] lists on a home.
    pub fn has_erasable_coverage(&mut self, tangle: &TangleId, index: u32) -> Result<bool> {
        let (indexes, message) = self.read_erasable_coverage(tangle, index)?;
        if let Some(message) = message.filter(|_| indexes != [index]) {
            let unlinked_edits = self.read_detached_merges(tangle, &BTreeSet::from([message.author]))?;
            if unlinked_edits.iter().any(EntryState::needs_body) {
                return Ok(false);
            }
        }
        for state in self.read_states(tangle, indexes, usize::MAX)? {
            let is_late_edit = state.index == index && self.is_own_retained_edit(tangle, &state)?;
            if !state.is_complete() && !is_late_edit {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the message that entry `index` is or edits, if the store lacks bytes of the entry that no ban withholds.
    pub fn find_incomplete_message(&mut self, tangle: &TangleId, index: u32) -> Result<Option<PostId>> {
        // Addressed parts can be built again.
        let is_incomplete = |state: &EntryState| {
            !state.awaits_release() && !state.is_complete() && state.root.is_none_or(|root| !root.is_addressed)
        };
        let Some(state) = self.read_state(tangle, index)?.filter(is_incomplete) else { return Ok(None) };
        let change = self.read_changes(tangle, index..index + 1)?.0.pop();
        Ok(Some(change.map_or(state.id, |(_, target)| target)))
    }

    /// Reads the text of entry `index` for a home to retain, if it is a banned edit that this device signed.
    pub fn read_own_retained_edit(&mut self, tangle: &TangleId, index: u32) -> Result<Option<PartSlice>> {
        let Some(state @ EntryState { id, root: Some(root), .. }) = self.read_state(tangle, index)? else {
            return Ok(None);
        };
        if !self.is_own_retained_edit(tangle, &state)? {
            return Ok(None);
        }
        self.read_content(tangle, move |reader| reader.read_slice((&id, &root), SliceId::COMMON, &mut Vec::new()))
    }

    fn is_own_retained_edit(&mut self, tangle: &TangleId, state: &EntryState) -> Result<bool> {
        let is_retained_edit = state.is_merge && state.is_banned() && !state.slice_ids.is_empty();
        let Some(owner) = self.get_owner().filter(|_| is_retained_edit) else { return Ok(false) };
        self.read_graph(tangle, |graph| owner.has_signed(graph, state.index))
    }

    fn read_erasable_coverage(&mut self, tangle: &TangleId, index: u32) -> Result<(Vec<u32>, Option<MessageState>)> {
        let Some(state) = self.read_state(tangle, index)? else { return Ok(Default::default()) };
        if state.is_merge && state.body.is_detached() {
            // It may be an erased edit of version 0.1, whose target is unknown.
            return Ok((vec![index], None));
        }
        let change = self.read_changes(tangle, index..index + 1)?.0.pop();
        let target = change.map_or(state.id, |(_, target)| target);
        let Some(message_index) = self.find_messages(tangle, &[target])?.pop_first() else {
            return Ok(Default::default());
        };
        self.index_changes(tangle)?;
        let message = self.read_message_state(tangle, message_index)?;
        let indexes = match change {
            _ if message.last_erasing_change.is_none() && !message.has_legacy_deletion => Vec::new(),
            Some((change, _)) if message.restores.contains(&change) => message.indexes.clone(),
            Some((change, _)) if change.kind != ChangeKind::Edit => Vec::new(),
            _ => vec![index],
        };
        Ok((indexes, Some(message)))
    }

    /// Reads the missing or withheld `merge` posts by `authors` that are stored without their bodies.
    pub(super) fn read_detached_merges(
        &mut self,
        tangle: &TangleId,
        authors: &BTreeSet<IdentityId>,
    ) -> Result<Vec<EntryState>> {
        if authors.is_empty() {
            return Ok(Vec::new());
        }
        let candidates = self.read_content(tangle, |reader| {
            let mut indexes = reader.list_latest_blobs(Table::Withheld, 0..=u32::MAX)?;
            for index in reader.scan_missing_indexes(u32::MAX) {
                indexes.insert(index?);
            }
            Ok(indexes)
        })?;
        let indexes = self.read_graph(tangle, |graph| {
            let is_selected = |&index: &u32| !graph.is_content(index) && authors.contains(&graph.get_author(index).0);
            Vec::from_iter(candidates.range(..graph.len()).copied().filter(is_selected))
        })?;
        let mut states = self.read_states(tangle, indexes, usize::MAX)?;
        states.retain(|state| state.is_merge && state.body.is_detached());
        Ok(states)
    }
}
