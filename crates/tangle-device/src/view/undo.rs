//! Lists the edits, deletions and hidings of revoked keys and admins, and undoes them by new changes.

mod late_changes;
mod repetitions;
mod reversals;

use std::collections::BTreeSet;

use tangle_core::{Change, Graph, IdentityId, Kind, PostId, TangleId, VerifiedPost, select_winner};
use tangle_sync::Time;

use self::late_changes::LateArrivals;
use self::repetitions::encode_repetition;
pub(crate) use self::repetitions::store_shared_repetition;
use super::ChangeDraft;
use super::limits::CHANGE_REVIEW_PERIOD;
use super::reader::FeedReader;
use super::{ChangeFilter, RevokedChange, UndoReport};
use crate::body::{ChangeKind, ChangedValue};
use crate::error::{ErrorKind, ViewError};
use crate::{DeviceNode, Result};

/// A winning change that a new one is to replace.
#[derive(Clone, Copy)]
struct Replacement<'a> {
    target_index: u32,
    winner: Change,
    /// The target's changes that are not selected, and the IDs of the selected ones of the winner's value.
    other_changes: &'a [Change],
    selected_ids: &'a [PostId],
    /// Whether a change that is not selected keeps the target deleted or removed.
    stays_erased: bool,
    /// Whether a selected change of the winner's value is a deletion or a removal.
    has_selected_erasure: bool,
}

/// Selects the changes of one feed to list.
struct Review<'a> {
    filter: &'a ChangeFilter,
    now_ms: u64,
    revocations: BTreeSet<(IdentityId, u64)>,
    arrivals: LateArrivals,
}

impl Review<'_> {
    /// `index` is the log index of `change`.
    fn is_selected(&self, change: &RevokedChange, index: u32) -> bool {
        let start_ms = change.timestamp.max(self.arrivals.find_arrival_ms(index).unwrap_or(0));
        let end_ms = start_ms.saturating_add(CHANGE_REVIEW_PERIOD.as_millis() as u64);
        // A revocation within the period has suspended an erasure's expiry, however long ago that was.
        let revocation = self.revocations.range((change.identity, change.timestamp)..=(change.identity, end_ms)).next();
        let is_in_period = match self.filter.since_ms {
            Some(since_ms) => start_ms >= since_ms,
            None => self.now_ms <= end_ms || (change.kind.is_erasing() && revocation.is_some()),
        };
        self.filter.key.is_none_or(|key| key == change.key)
            && self.filter.identity.is_none_or(|identity| identity == change.identity)
            && (change.is_concurrent_with_revocation || is_in_period)
    }
}

/// Lists whose keys or roles `graph` revokes, and when.
fn list_revocation_times(graph: &Graph) -> BTreeSet<(IdentityId, u64)> {
    let list_subjects = |post: &VerifiedPost| match post.kind() {
        Kind::Revoke { identities, .. } => identities.clone(),
        Kind::RevokeKey { .. } => vec![post.identity()],
        _ => Vec::new(),
    };
    let posts = graph.iterate_control_posts(0..graph.len());
    posts.flat_map(|post| list_subjects(post).into_iter().map(|identity| (identity, post.header().timestamp))).collect()
}

impl DeviceNode {
    /// Lists the changes by since-revoked keys and admins that are in effect and that this person may undo, together
    /// with those signers' earlier changes of the same values.
    pub fn list_revoked_changes(&mut self, now: Time, filter: &ChangeFilter) -> Result<Vec<RevokedChange>> {
        let now_ms = self.context.clock.get_time_ms(now);
        let own_revocations = list_revocation_times(&self.context.identity.log);
        let mut changes = Vec::new();
        for feed in filter.feed.map_or_else(|| self.list_feeds_with_posts(), |feed| vec![feed]) {
            self.read_feed(feed, |reader| {
                let (revocations, arrivals) =
                    (reader.read_graph(list_revocation_times)?, LateArrivals::load(reader.context.get_store(), &feed));
                let mut review = Review { filter, now_ms, revocations, arrivals };
                review.revocations.extend(&own_revocations);
                for target_index in reader.list_changed_messages()? {
                    for value in ChangedValue::ALL {
                        changes.extend(reader.list_revoked_changes(target_index, value, &review)?);
                    }
                }
                Ok(())
            })?;
        }
        Ok(changes)
    }

    /// Gives each value whose winning change is among `ids` the state that it would have without them. It signs nothing
    /// unless it may change all of those. [`Device::undo_changes`](crate::Device::undo_changes) also fetches the texts
    /// for which this defers a change.
    pub fn undo_changes(&mut self, now: Time, ids: &[PostId]) -> Result<UndoReport> {
        let mut report = UndoReport::default();
        let current_feeds =
            BTreeSet::from_iter(self.list_feeds_with_posts().into_iter().filter(|feed| self.is_tangle_current(feed)));
        report.value_count = self.replace_changes(now, ids, |reader, replacement| {
            let Replacement { target_index, winner, other_changes, selected_ids, .. } = replacement;
            let value = winner.kind.get_value();
            let previous = reader.select_previous_change(winner, other_changes)?;
            let kind = previous.map_or(value.get_initial_kind(), |change| change.kind);
            let text_index = previous.map_or(target_index, |change| change.index);
            let text = match kind {
                ChangeKind::Edit => reader.read_text(text_index)?,
                _ => Some(String::new()),
            };
            let Some(text) = text else {
                report.deferred_ids.extend(selected_ids);
                report.absent_texts.push((reader.feed, reader.read_graph(|graph| graph.get_id(text_index))?));
                return Ok(None);
            };
            let mut draft = reader.draft_change(target_index, kind, text)?;
            if reader.is_restoring(&replacement)? {
                let store = reader.context.get_store_mut();
                let has_all_bytes = store.has_all_bytes(&reader.feed, target_index)?;
                // A holder that is away serves its files again once it has the restored text.
                let is_restorable = has_all_bytes
                    || current_feeds.contains(&reader.feed) && store.has_text_bytes(&reader.feed, target_index)?;
                if !is_restorable {
                    report.deferred_ids.extend(selected_ids);
                    report.absent_posts.push((reader.feed, draft.target));
                    return Ok(None);
                }
                report.restored_posts.push((reader.feed, draft.target));
                report.missing_file_count += usize::from(!has_all_bytes);
            }
            if let Some(previous) = previous {
                draft.records = encode_repetition(reader.get_original_id(previous)?, selected_ids);
            }
            Ok(Some(draft))
        })?;
        report.absent_posts.dedup();
        for posts in report.restored_posts.chunk_by(|first, second| first.0 == second.0) {
            self.get_store_mut().finish_retained_requests(&posts[0].0, &posts.iter().map(|(_, id)| *id).collect());
        }
        Ok(report)
    }

    /// Starts to fetch the posts that [`undo_changes`](Self::undo_changes) would restore, and returns them with their feeds.
    pub fn prepare_undo(&mut self, now: Time, ids: &[PostId]) -> Result<Vec<(TangleId, PostId)>> {
        let mut targets = BTreeSet::new();
        self.replace_changes(now, ids, |reader, replacement @ Replacement { target_index, .. }| {
            if reader.is_restoring(&replacement)? {
                targets.insert((reader.feed, reader.read_graph(|graph| graph.get_id(target_index))?, target_index));
            }
            Ok(None)
        })?;
        // In log order, the requests of adjacent entries merge.
        for (feed, index) in BTreeSet::from_iter(targets.iter().map(|&(feed, _, index)| (feed, index))) {
            self.get_store_mut().request_retained_copy(&feed, index)?;
        }
        Ok(targets.into_iter().map(|(feed, id, _)| (feed, id)).collect())
    }

    /// Repeats the deletions and removals among `ids` that are in effect, so that their retention periods run again.
    /// Returns their number.
    pub fn confirm_changes(&mut self, now: Time, ids: &[PostId]) -> Result<usize> {
        self.replace_changes(now, ids, |reader, Replacement { target_index, winner, .. }| {
            winner.kind.is_erasing().then(|| reader.draft_change(target_index, winner.kind, String::new())).transpose()
        })
    }

    /// Signs what `draft` returns for each winning change among `ids`: all of it or nothing. Returns the number.
    fn replace_changes(
        &mut self,
        now: Time,
        ids: &[PostId],
        mut draft: impl FnMut(&mut FeedReader, Replacement) -> Result<Option<ChangeDraft>>,
    ) -> Result<usize> {
        let (mut unmatched_ids, mut drafts_by_feed) = (BTreeSet::from_iter(ids.iter().copied()), Vec::new());
        for feed in self.list_feeds_with_posts() {
            let drafts = self.read_feed(feed, |reader| reader.draft_replacements(&mut unmatched_ids, &mut draft))?;
            drafts_by_feed.extend((!drafts.is_empty()).then_some((feed, drafts)));
        }
        if let Some(id) = unmatched_ids.pop_first() {
            return Err(ViewError::UnknownChange { id }.into());
        }
        let change_count = drafts_by_feed.iter().map(|(_, drafts)| drafts.len()).sum();
        self.publish_changes(now, drafts_by_feed, None).map(|_| change_count)
    }

    /// A thief can unfollow a feed, so it includes the unfollowed ones.
    fn list_feeds_with_posts(&self) -> Vec<TangleId> {
        let feeds = self.list_followed_feeds().into_iter().chain(self.list_unfollowed_feeds());
        feeds.filter(|feed| self.get_store().contains_tangle(feed)).collect()
    }
}

impl FeedReader<'_> {
    fn list_revoked_changes(
        &mut self,
        target_index: u32,
        value: ChangedValue,
        review: &Review,
    ) -> Result<Vec<RevokedChange>> {
        let Some(winner) = self.get_outcome(target_index)?.get_winner(value) else { return Ok(Vec::new()) };
        let mut candidates = Vec::new();
        for change in [Some(winner), self.find_original(target_index, winner)?].into_iter().flatten() {
            candidates.extend(self.resolve_reversals(target_index, change)?);
        }
        let describe = |change| self.describe_revoked_change(target_index, change, review).transpose();
        if candidates.into_iter().find_map(describe).transpose()?.is_none() {
            return Ok(Vec::new());
        }
        match self.check_change(target_index, value, None) {
            Err(error) if error.get_kind() == ErrorKind::Forbidden => return Ok(Vec::new()),
            result => result?,
        }
        let changes = self.list_changes(target_index)?.into_iter().filter(|change| change.kind.get_value() == value);
        let changes =
            changes.filter_map(|change| self.describe_revoked_change(target_index, change, review).transpose());
        let (mut changes, is_disputed) =
            (changes.collect::<Result<Vec<_>>>()?, self.is_disputed(target_index, winner)?);
        changes.iter_mut().for_each(|change| change.is_disputed = is_disputed);
        Ok(changes)
    }

    /// Returns `None` unless the signer of `change` is revoked and `review` selects it.
    fn describe_revoked_change(
        &mut self,
        target_index: u32,
        change: Change,
        review: &Review,
    ) -> Result<Option<RevokedChange>> {
        let feed = self.feed;
        let mut description = self.read_graph(|graph| {
            let (identity, key) = graph.get_author(change.index);
            RevokedChange {
                id: graph.get_id(change.index),
                feed,
                target: graph.get_id(target_index),
                kind: change.kind,
                identity,
                author_name: String::new(),
                key,
                timestamp: graph.get_timestamp(change.index),
                is_concurrent_with_revocation: change.is_labelled(graph),
                is_disputed: false,
            }
        })?;
        if !self.is_signer_revoked(change)? || !review.is_selected(&description, change.index) {
            return Ok(None);
        }
        description.author_name = self.get_name(&description.identity)?;
        Ok(Some(description))
    }

    /// Tells whether undoing `replacement` makes its target readable again, so that the device must have its bytes. The
    /// winner may be a restore that nobody has supplied.
    fn is_restoring(&mut self, replacement: &Replacement) -> Result<bool> {
        let Replacement { target_index, winner, other_changes, stays_erased, has_selected_erasure, .. } = *replacement;
        Ok(has_selected_erasure
            && !stays_erased
            && self.select_previous_change(winner, other_changes)?.is_none_or(|change| !change.kind.is_erasing())
            && (winner.kind.is_erasing() || self.awaits_restored_bytes(target_index)?))
    }

    /// Returns the one of `other_changes` that takes effect when `winner` is undone. Undoing an erasure also undoes the
    /// concurrent ones of revoked signers, since repeating one of those would let the text expire.
    fn select_previous_change(&mut self, winner: Change, other_changes: &[Change]) -> Result<Option<Change>> {
        let mut changes = Vec::new();
        for &change in other_changes {
            let is_undone = winner.kind.is_erasing()
                && change.kind == winner.kind
                && self.is_signer_revoked(change)?
                && !self.read_graph(|graph| graph.is_in_past(change.index, winner.index))?;
            changes.extend((!is_undone).then_some(change));
        }
        self.read_graph(|graph| select_winner(graph, &changes, winner.kind.get_value()))
    }

    /// Tells whether the key of `change`, or its admin role, has been revoked.
    pub fn is_signer_revoked(&mut self, change: Change) -> Result<bool> {
        let ((identity, key), is_revoked) =
            self.read_graph(|graph| (graph.get_author(change.index), change.is_signer_revoked(graph, None)))?;
        // Until a key notice is posted, only the identity log knows that an own key is revoked.
        Ok(is_revoked
            || (identity == self.context.identity.id
                && self.context.identity.log.get_principal(&key) == Err(tangle_core::PrincipalError::Revoked)))
    }

    /// Removes the changes of this feed from `unmatched_ids`.
    fn draft_replacements(
        &mut self,
        unmatched_ids: &mut BTreeSet<PostId>,
        draft: &mut impl FnMut(&mut FeedReader, Replacement) -> Result<Option<ChangeDraft>>,
    ) -> Result<Vec<ChangeDraft>> {
        let mut drafts = Vec::new();
        for target_index in self.list_changed_messages()? {
            let (changes, mut other_changes, mut selected) = (self.list_changes(target_index)?, Vec::new(), Vec::new());
            let ids =
                self.read_graph(|graph| Vec::from_iter(changes.iter().map(|change| graph.get_id(change.index))))?;
            let mut matched_ids = BTreeSet::from_iter(ids.iter().copied().filter(|id| unmatched_ids.remove(id)));
            let is_selected = !matched_ids.is_empty();
            if is_selected {
                self.select_reversals(target_index, &mut matched_ids)?;
            }
            for (change, id) in changes.iter().zip(&ids).filter(|_| is_selected) {
                if let Some(repetition) = self.find_repetition(*change)?
                    && matched_ids.contains(&repetition.original_id)
                {
                    let is_undone = |other: &&PostId| repetition.undone_prefixes.contains(&other.get_prefix());
                    matched_ids.extend(ids.iter().filter(is_undone).chain([id]));
                }
            }
            for (change, id) in changes.into_iter().zip(ids) {
                if matched_ids.contains(&id) { selected.push((change.kind, id)) } else { other_changes.push(change) }
            }
            let winners = self.get_outcome(target_index)?.winners.into_iter().flatten();
            let stays_erased =
                winners.clone().any(|winner| winner.kind.is_erasing() && other_changes.contains(&winner));
            for winner in winners.filter(|winner| !other_changes.contains(winner)) {
                self.check_change(target_index, winner.kind.get_value(), None)?;
                let same_value = selected.iter().filter(|(kind, _)| kind.get_value() == winner.kind.get_value());
                let has_selected_erasure = same_value.clone().any(|(kind, _)| kind.is_erasing());
                let selected_ids = Vec::from_iter(same_value.map(|(_, id)| *id));
                let (other_changes, selected_ids) = (&other_changes[..], &selected_ids[..]);
                drafts.extend(draft(
                    self,
                    Replacement {
                        target_index,
                        winner,
                        other_changes,
                        selected_ids,
                        stays_erased,
                        has_selected_erasure,
                    },
                )?);
            }
        }
        Ok(drafts)
    }
}
