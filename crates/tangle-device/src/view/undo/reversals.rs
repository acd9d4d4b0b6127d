//! The undos whose own signer has been revoked since, as by a later recovery. Undoing one would bring back what it has
//! undone. A revoked key's records are not trusted, so such an undo is recognized by its effect.

use std::collections::BTreeSet;

use tangle_core::{Change, PostId};

use crate::Result;
use crate::body::ChangeKind;
use crate::view::reader::FeedReader;

/// A change that has only set a value back to what it was before the changes of signers that were already revoked.
struct Reversal {
    /// The change whose value it repeats, or `None` for the message's initial value.
    original: Option<Change>,
    undone_changes: Vec<Change>,
}

impl FeedReader<'_> {
    /// Returns the change that has first set the value of `change`, going back through reversals. `None` stands for the
    /// message's initial value.
    pub(super) fn resolve_reversals(&mut self, target_index: u32, mut change: Change) -> Result<Option<Change>> {
        if !self.may_be_reversal(change)? {
            return Ok(Some(change));
        }
        let changes = self.list_changes(target_index)?;
        while let Some(reversal) = self.find_reversal(target_index, &changes, change)? {
            let Some(original) = reversal.original else { return Ok(None) };
            change = original;
        }
        Ok(Some(change))
    }

    /// Adds to `selected_ids` each reversal of a selected original, and what the selected reversals have undone.
    pub(super) fn select_reversals(&mut self, target_index: u32, selected_ids: &mut BTreeSet<PostId>) -> Result<()> {
        let mut changes = self.list_changes(target_index)?;
        changes.sort_by_key(|change| change.index);
        for &change in &changes {
            let Some(Reversal { original, undone_changes }) = self.find_reversal(target_index, &changes, change)?
            else {
                continue;
            };
            self.read_graph(|graph| {
                if original.iter().chain([&change]).any(|other| selected_ids.contains(&graph.get_id(other.index))) {
                    selected_ids.extend(undone_changes.iter().chain([&change]).map(|other| graph.get_id(other.index)));
                }
            })?;
        }
        Ok(())
    }

    /// See [`RevokedChange::is_disputed`](crate::view::RevokedChange::is_disputed).
    pub(super) fn is_disputed(&mut self, target_index: u32, change: Change) -> Result<bool> {
        let is_own_post =
            self.read_graph(|graph| graph.get_author(target_index).0 == graph.get_author(change.index).0)?;
        // The kind makes only the message's key count, and not its role.
        let message = Change { index: target_index, kind: ChangeKind::Edit, is_legacy: false };
        Ok(is_own_post
            && change.kind != change.kind.get_value().get_initial_kind()
            && self.was_revoked_before(message, change)?)
    }

    /// A change that conceals a post never counts, nor one that its signer's revocation has not seen, so that a thief's stays listed.
    fn may_be_reversal(&mut self, change: Change) -> Result<bool> {
        Ok(change.kind == change.kind.get_value().get_initial_kind()
            && self.is_signer_revoked(change)?
            && !self.read_graph(|graph| graph.is_concurrent_with_revocation(change.index))?)
    }

    /// `changes` are those of the message at `target_index`.
    fn find_reversal(&mut self, target_index: u32, changes: &[Change], change: Change) -> Result<Option<Reversal>> {
        if !self.may_be_reversal(change)? {
            return Ok(None);
        }
        let mut others = Vec::from_iter(
            changes
                .iter()
                .copied()
                .filter(|other| other.index != change.index && other.kind.get_value() == change.kind.get_value()),
        );
        others.sort_by_key(|other| other.index);
        let (mut undone_changes, mut remaining) = (Vec::new(), others.iter().copied().rev());
        let original = loop {
            let previous =
                self.read_graph(|graph| remaining.find(|other| graph.is_in_past(other.index, change.index)))?;
            if !undone_changes.is_empty() && self.has_equal_value(target_index, previous, change)? {
                break previous;
            }
            match previous {
                Some(previous) if self.was_revoked_before(previous, change)? => undone_changes.push(previous),
                _ => return Ok(None),
            }
        };
        // It has also overridden those signers' changes that it had not received.
        self.read_graph(|graph| {
            let signers = BTreeSet::from_iter(undone_changes.iter().map(|other| graph.get_author(other.index)));
            undone_changes.extend(others.iter().filter(|other| {
                signers.contains(&graph.get_author(other.index)) && !graph.is_in_past(other.index, change.index)
            }));
        })?;
        Ok(Some(Reversal { original, undone_changes }))
    }

    fn has_equal_value(&mut self, target_index: u32, previous: Option<Change>, change: Change) -> Result<bool> {
        if change.kind != ChangeKind::Edit {
            return Ok(previous.is_none_or(|previous| previous.kind == change.kind));
        }
        let text = self.read_text(previous.map_or(target_index, |previous| previous.index))?;
        Ok(text.is_some() && text == self.read_text(change.index)?)
    }

    /// Tells whether the signer of `change` had been revoked when another key signed `later_change`.
    fn was_revoked_before(&mut self, change: Change, later_change: Change) -> Result<bool> {
        let ((identity, key), later_key, timestamp, is_revoked_in_past) = self.read_graph(|graph| {
            (
                graph.get_author(change.index),
                graph.get_author(later_change.index).1,
                graph.get_timestamp(later_change.index),
                change.is_signer_revoked(graph, Some(later_change.index)),
            )
        })?;
        if key == later_key || is_revoked_in_past || identity != self.context.identity.id {
            return Ok(key != later_key && is_revoked_in_past);
        }
        // An undo can precede the key notice, as on a device that is offline.
        let log = &self.context.identity.log;
        let keys = log.list_keys(&identity);
        let find_revocation = |key| log.get_index(&keys.iter().find(|info| info.key == key)?.revoked_by?);
        // A recovery revokes both keys at once, and a timestamp is its signer's claim.
        Ok(find_revocation(key).is_some_and(|index| {
            log.get_timestamp(index) <= timestamp
                && find_revocation(later_key).is_none_or(|later| log.is_in_past(index, later))
        }))
    }
}
