//! Which bytes a receipt for a post stands for, where its message was ever deleted or removed.

use std::collections::BTreeSet;

use tangle_core::{ChangeKind, IdentityId, PostId, TangleId};

use super::state::EntryState;
use crate::index::schema::Table;
use crate::{Result, Store};

impl Store {
    /// Lists the entries whose bytes a receipt for entry `index` covers, if an erasure may have destroyed those: a
    /// message or an edit covers itself, and a restore the message and then its edits. Otherwise the result is empty.
    pub fn list_erasable_coverage(&mut self, tangle: &TangleId, index: u32) -> Result<Vec<u32>> {
        let Some(state) = self.read_state(tangle, index)? else { return Ok(Vec::new()) };
        if state.is_merge && state.body.is_detached() {
            // It may be an erased edit of version 0.1, whose target is unknown.
            return Ok(vec![index]);
        }
        let change = self.read_changes(tangle, index..index + 1)?.0.pop();
        let target = change.map_or(state.id, |(_, target)| target);
        let Some(message_index) = self.find_messages(tangle, &[target])?.pop_first() else { return Ok(Vec::new()) };
        self.index_changes(tangle)?;
        let message = self.read_message_state(tangle, message_index)?;
        Ok(match change {
            _ if message.last_erasing_change.is_none() && !message.has_legacy_deletion => Vec::new(),
            Some((change, _)) if message.restores.contains(&change) => message.indexes,
            Some((change, _)) if change.kind != ChangeKind::Edit => Vec::new(),
            _ => vec![index],
        })
    }

    /// Tells whether this device can upload the first entry of [`Self::list_erasable_coverage`]. A receipt does not depend on
    /// the edits of a restored message, since no copy of one may be left.
    pub fn has_erasable_coverage(&mut self, tangle: &TangleId, index: u32) -> Result<bool> {
        let Some(&covered_index) = self.list_erasable_coverage(tangle, index)?.first() else { return Ok(true) };
        let Some(state) = self.read_state(tangle, covered_index)? else { return Ok(true) };
        // A home takes the text of an edit despite the ban.
        Ok(state.is_complete() || (state.is_merge && state.is_banned() && !state.slice_ids.is_empty()))
    }

    /// Returns the message that entry `index` is or edits, if the store lacks bytes of the entry that no ban withholds.
    pub fn find_incomplete_message(&mut self, tangle: &TangleId, index: u32) -> Result<Option<PostId>> {
        // Addressed parts can be built again.
        let is_incomplete = |state: &EntryState| {
            !state.awaits_lift() && !state.is_complete() && state.root.is_none_or(|root| !root.is_addressed)
        };
        let Some(state) = self.read_state(tangle, index)?.filter(is_incomplete) else { return Ok(None) };
        let change = self.read_changes(tangle, index..index + 1)?.0.pop();
        Ok(Some(change.map_or(state.id, |(_, target)| target)))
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
