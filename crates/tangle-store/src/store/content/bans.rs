//! Bans the bytes of deleted and removed messages, and lifts the bans.
//!
//! Every read or write of a body or a part first applies the committed changes. A message's markers follow from its
//! changes alone, so applying one again after a crash is harmless.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::task::Poll;

use foldhash::HashMap;
use tangle_core::{
    Change, ChangeKind, ChangeOutcome, ChangedValue, Graph, IdentityId, KeyLevel, PostId, Principal, Role, TangleId,
};

use super::lifts::Lift;
use super::markers::Cause;
use super::orphaned_bans::BanCheck;
use super::owner::Owner;
use super::state::EntryState;
use crate::index::schema::Table;
use crate::job::Task;
use crate::log::record::{ChangeProgress, RecordKind, TangleNumber};
use crate::operation::Operation;
use crate::{Result, Store, StoreError};

/// The steps that one `poll_job` takes in the background: a few milliseconds.
const MAX_BACKGROUND_STEPS: usize = 4;
/// The messages whose bodies are read at once.
const MAX_STEP_MESSAGES: usize = 64;

#[derive(Default)]
pub(super) struct Bans {
    /// The progress of the tangles in which it is ahead of the index.
    progress: HashMap<TangleNumber, ChangeProgress>,
    /// Where the changes ended when the tangle's work last started again.
    reapplied_end_indexes: HashMap<TangleNumber, u32>,
    pub(super) checks: HashMap<TangleNumber, BanCheck>,
    /// The tangles with changes to apply, periods to end or bans to check. Those with new commits come first.
    pub(super) due_tangles: VecDeque<TangleId>,
    /// The tangles that could not be read. They are tried again after a delay.
    pub(super) failed_tangles: BTreeSet<TangleId>,
    /// Whether the background steps wait for the end of any job, so that other work gets a turn.
    pub is_paused: bool,
}

/// What a message's changes mean for its bytes.
pub(super) struct MessageState {
    pub id: PostId,
    /// The message, and then its author's edits.
    pub indexes: Vec<u32>,
    pub author: IdentityId,
    /// The winners of its deletion and its visibility.
    pub winners: Vec<Change>,
    /// The winners that have ended a deletion or a removal, in log order. It is empty during a ban.
    pub restores: Vec<Change>,
    /// The last deletion or removal in the log.
    pub last_erasing_change: Option<Change>,
    pub erasure_count: u32,
    pub has_legacy_deletion: bool,
}

impl MessageState {
    fn compute(graph: &Graph, index: u32, mut changes: Vec<Change>) -> Self {
        let author = graph.get_author(index).0;
        let is_edit = |change: &&Change| change.kind == ChangeKind::Edit && graph.get_author(change.index).0 == author;
        let indexes = [index].into_iter().chain(changes.iter().filter(is_edit).map(|edit| edit.index)).collect();
        let has_legacy_deletion = changes.iter().any(|change| change.is_legacy && change.kind.is_erasing());
        changes.retain(|change| change.kind.get_value() != ChangedValue::Text && change.has_right(graph, index));
        let winners = Vec::from_iter(ChangeOutcome::compute(graph, &changes).winners.into_iter().flatten());
        changes.retain(|change| change.kind.is_erasing());
        let is_banned = winners.iter().any(|winner| winner.kind.is_erasing());
        let is_restore = |winner: &Change| {
            !is_banned && changes.iter().any(|change| change.kind.get_value() == winner.kind.get_value())
        };
        let mut restores = Vec::from_iter(winners.iter().copied().filter(is_restore));
        restores.sort_unstable_by_key(|restore| restore.index);
        let (last_erasing_change, erasure_count) = (changes.last().copied(), changes.len() as u32);
        let id = graph.get_id(index);
        Self { id, indexes, author, winners, restores, last_erasing_change, erasure_count, has_legacy_deletion }
    }

    pub fn get_lift(&self, graph: &Graph) -> Lift {
        Lift {
            erasure_count: self.erasure_count,
            erasure: self.last_erasing_change.map(|change| graph.get_id(change.index)),
            ..Lift::default()
        }
    }

    pub fn is_banned(&self) -> bool {
        self.winners.iter().any(|winner| winner.kind.is_erasing())
    }

    fn has_winner(&self, kind: ChangeKind) -> bool {
        self.winners.iter().any(|winner| winner.kind == kind)
    }

    /// Tells whether `reader` may fetch the retained bytes of those entries that its read access includes.
    pub fn is_fetchable_by(&self, graph: &Graph, reader: &Principal) -> bool {
        let is_only_removed = !self.has_winner(ChangeKind::Delete)
            && (self.is_banned() || self.last_erasing_change.is_some_and(|last| last.kind == ChangeKind::Remove));
        match reader.level {
            KeyLevel::App => graph.get_author(self.indexes[0]).1 == reader.key,
            _ if reader.identity == self.author => true,
            _ => is_only_removed && graph.get_role(&reader.identity) >= Some(Role::Admin),
        }
    }

    /// Tells whether the bytes of the banned message are kept, on a relay or on the device `owner`.
    pub fn is_retained_by(&self, graph: &Graph, owner: Option<&Owner>) -> bool {
        let mut erasing_winners = self.winners.iter().filter(|winner| winner.kind.is_erasing());
        owner.is_none_or(|owner| {
            owner.is_author(graph, self.indexes[0])
                && erasing_winners
                    .any(|winner| winner.kind == ChangeKind::Remove || !owner.has_signed(graph, winner.index))
        })
    }

    /// Tells whether `owner` signed a restore that ended the last ban. One that is concurrent with that ban counts too,
    /// because each signer's log has the other's ban last. With `is_restore_revoked` it does not, since a revoked key's
    /// restore must release only what that key has.
    pub fn is_restored_by(&self, graph: &Graph, owner: &Owner, is_restore_revoked: bool) -> bool {
        self.last_erasing_change.is_some_and(|last| {
            let has_lifted = |winner: &&Change| {
                winner.index > last.index
                    || winner.kind.get_value() == last.kind.get_value()
                    || !(is_restore_revoked || graph.is_in_past(winner.index, last.index))
            };
            self.restores.iter().filter(has_lifted).any(|winner| owner.has_signed(graph, winner.index))
        })
    }
}

/// Who asks for withheld bytes.
#[derive(Clone, Copy)]
pub enum RetainedReader<'a> {
    /// The store's own user.
    Local,
    /// A live key, for a restore. A relay that lacks the bytes requests them from the other holders.
    Key(&'a Principal),
    /// A live key that completes its own retained copy. It gets only the stored bytes, so no retention period starts again.
    Holder(&'a Principal),
    /// A home that is to retain them. Only the author's devices answer it, since relays offer their copies to each other.
    Relay,
}

impl Store {
    /// Tells whether anything of `tangle` awaits its commit, or a committed change has yet to take effect on its bytes.
    pub fn has_pending_content(&self, tangle: &TangleId) -> bool {
        self.tangles.get(tangle).is_some_and(|state| !self.commits.is_durable(state.last_commit))
            || self.find_unapplied_range(tangle).is_some()
    }

    /// Has the tangle's committed changes applied in the background, if no read does that first.
    pub(in crate::store) fn schedule_changes(&mut self, tangle: &TangleId) {
        if self.find_unapplied_range(tangle).is_some() && self.content.bans.due_tangles.front() != Some(tangle) {
            self.content.bans.due_tangles.push_front(*tangle);
        }
    }

    /// Applies all changes again, after a rebuild of the index has brought back deleted markers, or damage has taken some.
    pub(in crate::store) fn reapply_all_changes(&mut self) {
        for tangle in self.list_tangles() {
            if let Some(number) = self.tangles[&tangle].number.filter(|number| self.index.tangles.contains_key(number))
            {
                self.index.change_tangle(number).changes.restart();
                self.schedule_changes(&tangle);
            }
        }
    }

    /// Makes the next commit start the indexing and the applying of the tangle's changes again.
    pub(super) fn restart_changes(&mut self, tangle: &TangleId) {
        let number = self.begin_write(tangle);
        let mut progress = self.index.tangles[&number].changes;
        progress.restart();
        self.commits.push_operation(Operation::Bare(RecordKind::AppliedChanges { tangle: number, progress }), 0);
    }

    /// Applies changes and ends retention periods, as far as that needs no waiting.
    pub(in crate::store) fn advance_bans(&mut self) {
        for _ in 0..MAX_BACKGROUND_STEPS {
            let Some(&tangle) = self.content.bans.due_tangles.front().filter(|_| !self.content.bans.is_paused) else {
                return;
            };
            let step = |store: &mut Self| {
                Ok(store.apply_next_changes(&tangle)?
                    && store.clean_next_requests(&tangle)?
                    && store.erase_next_expired(&tangle)?
                    && store.check_next_bans(&tangle)?)
            };
            match self.try_read(step) {
                Poll::Pending => return self.content.bans.is_paused = true,
                Poll::Ready(Ok(false)) => {}
                Poll::Ready(result) => {
                    self.content.bans.failed_tangles.extend(result.is_err().then_some(tangle));
                    self.content.bans.due_tangles.pop_front();
                }
            }
        }
        self.content.bans.is_paused = !self.content.bans.due_tangles.is_empty();
        self.ready_tasks.extend(self.content.bans.due_tangles.front().copied().map(Task::Resume));
    }

    /// Tells whether a committed change has yet to take effect on the stored bytes, and so on what is missing.
    pub fn has_unapplied_changes(&self, tangle: &TangleId) -> bool {
        self.find_unapplied_range(tangle).is_some()
    }

    /// Makes the committed changes take effect now, instead of in the background or before the next read.
    pub fn apply_changes(&mut self, tangle: &TangleId) -> Result<()> {
        while !self.apply_next_changes(tangle)? {}
        Ok(())
    }

    /// Tells whether `reader` may fetch the bytes of an entry. See [`RetainedReader::Key`] for its side effect.
    pub(super) fn check_retained_fetch(
        &mut self,
        tangle: &TangleId,
        state: &EntryState,
        reader: RetainedReader,
    ) -> Result<bool> {
        if !state.is_withheld || matches!(reader, RetainedReader::Local) {
            return Ok(true);
        }
        let Some(message_index) = self.find_withheld_message(tangle, state.index, state.is_merge)? else {
            return Ok(false);
        };
        self.index_changes(tangle)?;
        let message = self.read_message_state(tangle, message_index)?;
        let (RetainedReader::Key(principal) | RetainedReader::Holder(principal)) = reader else {
            return Ok(state.is_banned() && self.own_identity == Some(message.author));
        };
        let may_fetch = self.read_graph(tangle, |graph| message.is_fetchable_by(graph, principal))?;
        let is_for_restore = may_fetch && matches!(reader, RetainedReader::Key(_));
        if is_for_restore && self.own_identity.is_none() && !state.has_all_bytes() {
            self.request_for_device(tangle, &message)?;
        }
        Ok(may_fetch)
    }

    /// Returns the log index of the message to which the withheld bytes of `state` belong.
    pub(super) fn find_withheld_message(
        &mut self,
        tangle: &TangleId,
        index: u32,
        is_merge: bool,
    ) -> Result<Option<u32>> {
        if !is_merge {
            return Ok(Some(index));
        }
        let marker = self.read_content(tangle, move |reader| reader.read_latest_blob(Table::Withheld, index))?;
        Ok(marker.and_then(|blob| postcard::from_bytes(&blob?).ok()))
    }

    pub(super) fn read_message_state(&mut self, tangle: &TangleId, index: u32) -> Result<MessageState> {
        let changes = self.list_indexed_changes(tangle, index)?;
        self.read_graph(tangle, |graph| MessageState::compute(graph, index, changes))
    }

    /// Returns the entries that may have changes which are not applied yet.
    fn find_unapplied_range(&self, tangle: &TangleId) -> Option<(TangleNumber, ChangeProgress, Range<u32>)> {
        let number = self.tangles.get(tangle)?.number?;
        let indexed = self.index.tangles.get(&number).filter(|indexed| indexed.merge_end_index > 0)?;
        let progress = self
            .content
            .bans
            .progress
            .get(&number)
            .filter(|progress| progress.generation == indexed.changes.generation);
        let progress = *progress.unwrap_or(&indexed.changes);
        let range = progress.count..if progress.has_legacy_deletions { indexed.count } else { indexed.merge_end_index };
        (!range.is_empty()).then_some((number, progress, range))
    }

    /// Takes one step. Returns true if none was left.
    fn apply_next_changes(&mut self, tangle: &TangleId) -> Result<bool> {
        let Some((number, mut progress, range)) = self.find_unapplied_range(tangle) else { return Ok(true) };
        if self.is_damaged(tangle) {
            return Err(StoreError::Damaged { tangle: *tangle });
        }
        // Only the whole log decides, so that a deletion whose restore is stored too erases nothing.
        let Some(index_progress) = self.index_next_changes(tangle)? else { return Ok(false) };
        if progress.generation > 0 && progress.count == 0 {
            self.content.bans.reapplied_end_indexes.insert(number, range.end);
        }
        let (changes, end_index) = self.read_changes(tangle, range.clone())?;
        let (range, targets) = (range.start..end_index, Vec::from_iter(changes.iter().map(|(_, target)| *target)));
        let mut messages = self.find_messages(tangle, &targets)?;
        if progress.has_legacy_deletions {
            let awaited_messages = self.find_messages(tangle, &index_progress.awaited_targets)?;
            messages.extend(awaited_messages.range(range.clone()));
            let is_legacy_revocation = |post: &tangle_core::Post| post.kind().is_revocation() && post.body().is_empty();
            let may_void =
                |graph: &Graph| graph.iterate_control_posts(range.clone()).any(|post| is_legacy_revocation(post));
            if self.read_graph(tangle, may_void)? {
                messages.extend(self.list_changed_messages(tangle)?);
            }
        }
        let cause = Cause {
            range,
            reapplied_end_index: self.content.bans.reapplied_end_indexes.get(&number).map_or(0, |end| *end),
        };
        for messages in Vec::from_iter(messages).chunks(MAX_STEP_MESSAGES) {
            self.update_markers(tangle, messages, &cause)?;
        }
        progress.count = end_index;
        progress.has_legacy_deletions |= changes.iter().any(|(change, _)| change.is_legacy && change.kind.is_erasing());
        self.content.bans.progress.insert(number, progress);
        self.commits.push_deferred_operation(Operation::Bare(RecordKind::AppliedChanges { tangle: number, progress }));
        Ok(false)
    }
}
