//! Bans the bytes of deleted and removed messages, and lifts the bans.
//!
//! Every read or write of a body or a part first applies the committed changes. A message's markers follow from its
//! changes alone, so applying one again after a crash is harmless.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::task::Poll;

use foldhash::HashMap;
use tangle_core::{
    Change, ChangeKind, ChangeOutcome, ChangedValue, Graph, IdentityId, KeyLevel, Principal, PublicKey, Role, TangleId,
};

use super::state::{Demand, EntryState};
use crate::index::schema::{OWN_KEY_KEY, Table};
use crate::job::Task;
use crate::log::record::{ChangeProgress, RecordKind, TangleNumber};
use crate::operation::Operation;
use crate::serialization::encode_value;
use crate::{Result, Source, Store, StoreError, StoreEvent};

/// The steps that one `poll_job` takes in the background: a few milliseconds.
const MAX_BACKGROUND_STEPS: usize = 4;
/// The messages whose bodies are read at once.
const MAX_STEP_MESSAGES: usize = 64;

#[derive(Default)]
pub(in crate::store) struct Bans {
    /// The progress of the tangles in which it is ahead of the index.
    progress: HashMap<TangleNumber, ChangeProgress>,
    /// The tangles with changes to apply or periods to end. Those with new commits come first.
    pub(super) due_tangles: VecDeque<TangleId>,
    /// The tangles that could not be read. They are tried again after a delay.
    pub(super) failed_tangles: BTreeSet<TangleId>,
    /// Whether the background steps wait for the end of any job, so that other work gets a turn.
    pub is_paused: bool,
}

/// What a message's changes mean for its bytes.
pub(super) struct MessageState {
    /// The message, and then its author's edits.
    pub indexes: Vec<u32>,
    author: IdentityId,
    /// The winners of its deletion and its visibility.
    pub winners: Vec<Change>,
    /// The last deletion or removal in the log.
    last_erasing_change: Option<Change>,
    has_legacy_deletion: bool,
}

impl MessageState {
    fn compute(graph: &Graph, index: u32, mut changes: Vec<Change>) -> Self {
        let author = graph.get_author(index).0;
        let is_edit = |change: &&Change| change.kind == ChangeKind::Edit && graph.get_author(change.index).0 == author;
        let indexes = [index].into_iter().chain(changes.iter().filter(is_edit).map(|edit| edit.index)).collect();
        let has_legacy_deletion = changes.iter().any(|change| change.is_legacy && change.kind.is_erasing());
        changes.retain(|change| change.kind.get_value() != ChangedValue::Text && change.has_right(graph, index));
        let winners = ChangeOutcome::compute(graph, &changes).winners.into_iter().flatten().collect();
        Self {
            indexes,
            author,
            winners,
            has_legacy_deletion,
            last_erasing_change: changes.into_iter().rfind(|change| change.kind.is_erasing()),
        }
    }

    pub fn is_banned(&self) -> bool {
        self.winners.iter().any(|winner| winner.kind.is_erasing())
    }

    fn has_winner(&self, kind: ChangeKind) -> bool {
        self.winners.iter().any(|winner| winner.kind == kind)
    }

    /// Returns the index below which the bytes of the banned message are kept, on a relay or on the device `owner`.
    fn get_retained_end_index(&self, graph: &Graph, owner: Option<Owner>) -> u32 {
        let mut erasing_winners = self.winners.iter().filter(|winner| winner.kind.is_erasing());
        let Some(owner) = owner else {
            return erasing_winners.map(|winner| winner.index).max().unwrap_or(0).max(self.indexes[0] + 1);
        };
        let is_retained = owner.identity == self.author
            && erasing_winners.any(|winner| winner.kind == ChangeKind::Remove || !owner.has_signed(graph, winner));
        if is_retained { u32::MAX } else { 0 }
    }

    fn is_restored_by(&self, graph: &Graph, owner: Owner) -> bool {
        self.last_erasing_change.is_some_and(|last| {
            let has_lifted =
                |winner: &&Change| winner.index > last.index || winner.kind.get_value() == last.kind.get_value();
            self.winners.iter().filter(has_lifted).any(|winner| owner.has_signed(graph, winner))
        })
    }
}

/// The device that a store belongs to.
#[derive(Clone, Copy)]
struct Owner {
    identity: IdentityId,
    key: Option<PublicKey>,
}

impl Owner {
    /// Tells whether the device's key signed `change`, or an app key that it added.
    fn has_signed(&self, graph: &Graph, change: &Change) -> bool {
        let key = match graph.get_proven_rights(change.index).0 {
            KeyLevel::App => graph.get_author(graph.get_proof_indexes(change.index).0).1,
            _ => graph.get_author(change.index).1,
        };
        Some(key) == self.key
    }
}

#[derive(Clone, Copy)]
enum Verdict {
    Banned {
        message_index: u32,
        is_retained: bool,
    },
    Lifted {
        is_restored_here: bool,
    },
    /// A revocation has voided the message's only deletion, which version 0.1 wrote.
    Void,
}

impl Store {
    /// Names the key of the device that the store belongs to. The setting is stored like a value.
    pub fn set_own_key(&mut self, key: &PublicKey) {
        self.put_value(OWN_KEY_KEY, key.0.to_vec());
    }

    /// Tells whether anything of `tangle` awaits its commit, or a committed change has yet to take effect on its bytes.
    pub fn has_pending_content(&self, tangle: &TangleId) -> bool {
        self.tangles.get(tangle).is_some_and(|state| !self.commits.is_durable(state.last_commit))
            || self.find_unapplied_range(tangle).is_some()
    }

    /// Has the tangle's committed changes applied in the background, if no read does that first.
    pub(in crate::store) fn schedule_changes(&mut self, tangle: &TangleId) {
        if self.find_unapplied_range(tangle).is_some() && self.bans.due_tangles.front() != Some(tangle) {
            self.bans.due_tangles.push_front(*tangle);
        }
    }

    /// Applies all changes again, after a rebuild of the index has brought back deleted markers.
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
            let Some(&tangle) = self.bans.due_tangles.front().filter(|_| !self.bans.is_paused) else { return };
            let step = |store: &mut Self| Ok(store.apply_next_changes(&tangle)? && store.erase_next_expired(&tangle)?);
            match self.try_read(step) {
                Poll::Pending => return self.bans.is_paused = true,
                Poll::Ready(Ok(false)) => {}
                Poll::Ready(result) => {
                    self.bans.failed_tangles.extend(result.is_err().then_some(tangle));
                    self.bans.due_tangles.pop_front();
                }
            }
        }
        self.bans.is_paused = !self.bans.due_tangles.is_empty();
        self.ready_tasks.extend(self.bans.due_tangles.front().copied().map(Task::Resume));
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

    /// Tells whether `reader`, or else this store's own user, may fetch the bytes of an entry.
    pub(super) fn may_fetch(
        &mut self,
        tangle: &TangleId,
        state: &EntryState,
        reader: Option<&Principal>,
    ) -> Result<bool> {
        let (index, Some(reader)) = (state.index, reader.filter(|_| state.is_withheld)) else { return Ok(true) };
        let marker = self.read_content(tangle, move |reader| reader.read_latest_blob(Table::Withheld, index))?;
        let Some(message_index) = marker.and_then(|blob| postcard::from_bytes(&blob?).ok()) else { return Ok(false) };
        self.index_changes(tangle)?;
        let message = self.read_message_state(tangle, message_index)?;
        let is_only_removed = !message.has_winner(ChangeKind::Delete)
            && (message.is_banned() || message.last_erasing_change.is_some_and(|last| last.kind == ChangeKind::Remove));
        self.read_graph(tangle, |graph| match reader.level {
            KeyLevel::App => graph.get_author(message_index).1 == reader.key,
            _ if reader.identity == message.author => true,
            _ => is_only_removed && graph.get_role(&reader.identity) >= Some(Role::Admin),
        })
    }

    pub(super) fn read_message_state(&mut self, tangle: &TangleId, index: u32) -> Result<MessageState> {
        let changes = self.list_indexed_changes(tangle, index)?;
        self.read_graph(tangle, |graph| MessageState::compute(graph, index, changes))
    }

    /// Returns the entries that may have changes which are not applied yet.
    fn find_unapplied_range(&self, tangle: &TangleId) -> Option<(TangleNumber, ChangeProgress, Range<u32>)> {
        let number = self.tangles.get(tangle)?.number?;
        let indexed = self.index.tangles.get(&number).filter(|indexed| indexed.merge_end_index > 0)?;
        let progress =
            self.bans.progress.get(&number).filter(|progress| progress.generation == indexed.changes.generation);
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
        for messages in Vec::from_iter(messages).chunks(MAX_STEP_MESSAGES) {
            self.update_markers(tangle, messages, &range)?;
        }
        progress.count = end_index;
        progress.has_legacy_deletions |= changes.iter().any(|(change, _)| change.is_legacy && change.kind.is_erasing());
        self.bans.progress.insert(number, progress);
        self.commits.push_deferred_operation(Operation::Bare(RecordKind::AppliedChanges { tangle: number, progress }));
        Ok(false)
    }

    /// Brings the markers and the bytes of the messages at `message_indexes` in line with their changes. The entries
    /// `new_range` are the cause.
    fn update_markers(&mut self, tangle: &TangleId, message_indexes: &[u32], new_range: &Range<u32>) -> Result<()> {
        let key = self.get_value(OWN_KEY_KEY).and_then(|key| key.try_into().ok()).map(PublicKey);
        let owner = self.own_identity.map(|identity| Owner { identity, key });
        let (mut verdicts, mut causes) = (BTreeMap::new(), BTreeMap::new());
        for &message_index in message_indexes {
            let id = self.read_graph(tangle, |graph| graph.get_id(message_index))?;
            if self.read_relevant_changes(tangle, &id)?.iter().all(|change| change.kind == ChangeKind::Edit) {
                continue;
            }
            let message = self.read_message_state(tangle, message_index)?;
            let (retained_end_index, is_restored_here) = self.read_graph(tangle, |graph| {
                (
                    message.get_retained_end_index(graph, owner),
                    owner.is_some_and(|owner| message.is_restored_by(graph, owner)),
                )
            })?;
            let is_new = |winner: &Change| new_range.contains(&winner.index) || winner.is_legacy;
            for &index in &message.indexes {
                let verdict = match message.last_erasing_change {
                    _ if message.is_banned() => {
                        Verdict::Banned { message_index, is_retained: index < retained_end_index }
                    }
                    None if message.has_legacy_deletion => Verdict::Void,
                    _ => Verdict::Lifted { is_restored_here },
                };
                verdicts.insert(index, verdict);
                // A new edit needs a retention period even if those of the winners have ended or never started.
                let winners = message.winners.iter().filter(|winner| is_new(winner) || new_range.contains(&index));
                causes.insert(index, Vec::from_iter(winners.map(|winner| winner.index)));
            }
        }
        // The bodies of messages that never had a ban need no read.
        let indexes = Vec::from_iter(verdicts.keys().copied());
        let (withheld, missing) = self.read_content(tangle, move |reader| {
            let mut missing = BTreeSet::new();
            for &index in &indexes {
                missing.extend(reader.is_missing(index)?.then_some(index));
            }
            Ok((reader.list_withheld(&indexes)?, missing))
        })?;
        verdicts.retain(|index, verdict| matches!(verdict, Verdict::Banned { .. }) || withheld.contains(index));

        let own_identity = owner.map(|owner| owner.identity);
        let (mut bans, mut fulfilled, mut released, mut demands, mut erased) =
            <(Vec<_>, Vec<_>, Vec<_>, Vec<_>, Vec<_>)>::default();
        let mut retaining_changes = BTreeSet::new();
        for mut state in self.read_states(tangle, verdicts.keys().copied(), usize::MAX)? {
            let index = state.index;
            match verdicts[&index] {
                Verdict::Banned { message_index, is_retained } => {
                    if state.root.is_some() || state.is_body_detachable() {
                        if !state.is_banned() || missing.contains(&index) {
                            bans.push((index, encode_value(&message_index).into()));
                        }
                        // The demand for an evicted body outlasts its arrival, and would count as a lifted ban.
                        fulfilled.extend((!state.is_banned()).then_some(index));
                    }
                    if !is_retained && state.has_erasable_bytes() {
                        erased.push(state);
                        continue;
                    }
                }
                Verdict::Lifted { is_restored_here: true } | Verdict::Void if state.has_erasable_bytes() => {
                    (state.is_withheld, state.demand) = (false, None);
                    released.push(index);
                    match state.list_missing_slices(own_identity).is_empty() {
                        true => fulfilled.push(index),
                        false => demands.push((index, Demand::default())),
                    }
                    continue;
                }
                verdict => {
                    let is_restored_here = matches!(verdict, Verdict::Lifted { is_restored_here: true });
                    let demand = Demand { is_restored_here, ..state.demand.clone().unwrap_or_default() };
                    demands.extend((state.demand.as_ref() != Some(&demand)).then_some((index, demand)));
                }
            }
            if state.has_erasable_bytes() {
                retaining_changes.extend(&causes[&index]);
            }
        }
        self.start_retention(tangle, &retaining_changes);
        self.put_blobs(tangle, Table::Withheld, bans);
        self.erase_entries(tangle, &erased);
        self.delete_blobs(tangle, Table::Demands, fulfilled);
        self.delete_blobs(tangle, Table::Withheld, released.clone());
        let needed = Vec::from_iter(demands.iter().map(|(index, _)| *index));
        self.put_demands(tangle, demands);
        if !released.is_empty() {
            self.emit_after_commit(StoreEvent::BodiesCommitted {
                tangle: *tangle,
                indexes: released,
                source: Source::NONE,
            });
        }
        if !needed.is_empty() {
            self.events.push_back(StoreEvent::BodiesNeeded { tangle: *tangle, indexes: needed });
        }
        Ok(())
    }
}
