//! Lists the edits, deletions and hidings of revoked keys and admins, and undoes them by new changes.

use std::collections::BTreeSet;

use tangle_core::{Change, PostId, TangleId, select_winner};
use tangle_sync::Time;

use super::ChangeDraft;
use super::limits::CHANGE_REVIEW_PERIOD;
use super::reader::FeedReader;
use super::{ChangeFilter, RevokedChange};
use crate::body::{ChangeKind, ChangedValue};
use crate::error::{ErrorKind, ViewError};
use crate::{DeviceNode, Result};

impl DeviceNode {
    /// Lists the changes by since-revoked keys and admins that are in effect and that this person may undo, together
    /// with those signers' earlier changes of the same values.
    pub fn list_revoked_changes(&mut self, now: Time, filter: &ChangeFilter) -> Result<Vec<RevokedChange>> {
        let default_since_ms =
            self.context.clock.get_time_ms(now).saturating_sub(CHANGE_REVIEW_PERIOD.as_millis() as u64);
        let filter = ChangeFilter { since_ms: filter.since_ms.or(Some(default_since_ms)), ..*filter };
        let mut changes = Vec::new();
        for feed in filter.feed.map_or_else(|| self.list_feeds_with_posts(), |feed| vec![feed]) {
            self.read_feed(feed, |reader| {
                for target_index in reader.list_changed_messages()? {
                    for value in ChangedValue::ALL {
                        changes.extend(reader.list_revoked_changes(target_index, value, &filter)?);
                    }
                }
                Ok(())
            })?;
        }
        Ok(changes)
    }

    /// Gives each value whose winning change is among `ids` the state that it would have without them. It signs nothing
    /// unless it may change all of those. Returns the number of values.
    pub fn undo_changes(&mut self, now: Time, ids: &[PostId]) -> Result<usize> {
        let mut unmatched_ids: BTreeSet<PostId> = ids.iter().copied().collect();
        let mut drafts_by_feed = Vec::new();
        for feed in self.list_feeds_with_posts() {
            drafts_by_feed.push((feed, self.read_feed(feed, |reader| reader.draft_undo(&mut unmatched_ids))?));
        }
        if let Some(id) = unmatched_ids.pop_first() {
            return Err(ViewError::UnknownChange { id }.into());
        }
        let value_count = drafts_by_feed.iter().map(|(_, drafts)| drafts.len()).sum();
        for (feed, drafts) in drafts_by_feed {
            drafts.into_iter().try_for_each(|draft| self.publish_change(now, feed, draft, None))?;
        }
        Ok(value_count)
    }

    fn list_feeds_with_posts(&self) -> Vec<TangleId> {
        self.list_followed_feeds().into_iter().filter(|feed| self.get_store().contains_tangle(feed)).collect()
    }
}

impl FeedReader<'_> {
    fn list_revoked_changes(
        &mut self,
        target_index: u32,
        value: ChangedValue,
        filter: &ChangeFilter,
    ) -> Result<Vec<RevokedChange>> {
        let Some(winner) = self.get_outcome(target_index)?.get_winner(value) else { return Ok(Vec::new()) };
        if self.describe_revoked_change(target_index, winner, filter)?.is_none() {
            return Ok(Vec::new());
        }
        match self.check_change(target_index, value, None) {
            Err(error) if error.get_kind() == ErrorKind::Forbidden => return Ok(Vec::new()),
            result => result?,
        }
        let changes = self.list_changes(target_index)?.into_iter().filter(|change| change.kind.get_value() == value);
        changes.filter_map(|change| self.describe_revoked_change(target_index, change, filter).transpose()).collect()
    }

    /// Returns `None` unless the signer of `change` is revoked and `filter` selects it.
    fn describe_revoked_change(
        &mut self,
        target_index: u32,
        change: Change,
        filter: &ChangeFilter,
    ) -> Result<Option<RevokedChange>> {
        let feed = self.feed;
        let (mut description, is_signer_revoked) = self.read_graph(|graph| {
            let (identity, key) = graph.get_author(change.index);
            let description = RevokedChange {
                id: graph.get_id(change.index),
                feed,
                target: graph.get_id(target_index),
                kind: change.kind,
                identity,
                author_name: String::new(),
                key,
                timestamp: graph.get_timestamp(change.index),
                is_concurrent_with_revocation: change.is_labelled(graph),
            };
            (description, change.is_signer_revoked(graph, None))
        })?;
        // Until a key notice is posted, only the identity log knows that an own key is revoked.
        let is_own_key_revoked = description.identity == self.node.get_identity()
            && self.node.context.identity.log.get_principal(&description.key)
                == Err(tangle_core::PrincipalError::Revoked);
        let is_selected = (is_signer_revoked || is_own_key_revoked)
            && filter.key.is_none_or(|key| key == description.key)
            && filter.identity.is_none_or(|identity| identity == description.identity)
            && (description.is_concurrent_with_revocation || Some(description.timestamp) >= filter.since_ms);
        if !is_selected {
            return Ok(None);
        }
        description.author_name = self.get_name(&description.identity)?;
        Ok(Some(description))
    }

    /// Removes the changes of this feed from `unmatched_ids`.
    fn draft_undo(&mut self, unmatched_ids: &mut BTreeSet<PostId>) -> Result<Vec<ChangeDraft>> {
        let mut drafts = Vec::new();
        for target_index in self.list_changed_messages()? {
            let mut changes = self.list_changes(target_index)?;
            let ids: Vec<_> =
                self.read_graph(|graph| changes.iter().map(|change| graph.get_id(change.index)).collect())?;
            let mut ids = ids.iter();
            changes.retain(|_| !ids.next().is_some_and(|id| unmatched_ids.remove(id)));
            let winners = self.get_outcome(target_index)?.winners.into_iter().flatten();
            for value in winners.filter(|winner| !changes.contains(winner)).map(|winner| winner.kind.get_value()) {
                self.check_change(target_index, value, None)?;
                let previous = self.read_graph(|graph| select_winner(graph, &changes, value))?;
                let kind = previous.map_or(value.get_initial_kind(), |change| change.kind);
                let text = match kind {
                    ChangeKind::Edit => {
                        let id = self.read_graph(|graph| graph.get_id(target_index))?;
                        self.read_text(previous.map_or(target_index, |change| change.index))?
                            .ok_or(ViewError::TextMissing { id })?
                    }
                    _ => String::new(),
                };
                drafts.push(self.draft_change(target_index, kind, text)?);
            }
        }
        Ok(drafts)
    }
}
