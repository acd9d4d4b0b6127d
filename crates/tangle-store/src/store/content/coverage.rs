//! Which bytes a receipt for a post stands for, where its message was ever deleted or removed.

use std::collections::BTreeSet;

use tangle_core::{ChangeKind, IdentityId, PartSlice, PostId, SliceId, TangleId};

use super::bans::MessageState;
use super::state::EntryState;
use crate::index::schema::Table;
use crate::{Result, Store};

impl Store {
    /// Lists the entries whose bytes a receipt for entry `index` covers, if an erasure may have destroyed those: a
    /// message or an edit covers itself, and a restore the message and its edits. Otherwise the result is empty.
    pub fn list_erasable_coverage(&mut self, tangle: &TangleId, index: u32) -> Result<Vec<u32>> {
        Ok(self.read_erasable_coverage(tangle, index)?.0)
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
