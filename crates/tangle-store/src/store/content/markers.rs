//! Brings the markers and the bytes of messages in line with their changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use tangle_core::{Change, ChangeKind, IdentityId, PublicKey, SliceId, TangleId};

use super::bans::{MessageState, Owner};
use super::releases::Lift;
use super::state::{Demand, EntryState};
use crate::index::schema::{OWN_KEY_KEY, Table};
use crate::serialization::encode_value;
use crate::{Result, Source, Store, StoreEvent};

/// The log entries whose changes are being applied.
pub(super) struct Cause {
    pub range: Range<u32>,
    /// The changes below this index were applied before.
    pub reapplied_end_index: u32,
}

#[derive(Clone, Copy)]
enum Verdict {
    Banned {
        is_retained: bool,
        /// Whether the entry is an edit that the erasing changes lack in their pasts, and that this relay retains.
        is_late_edit: bool,
    },
    Lifted(Restored),
    /// A revocation has voided the message's only deletion, which version 0.1 wrote.
    Void,
}

/// What the end of a ban means for one entry.
#[derive(Clone, Copy)]
struct Restored {
    lift: Lift,
    is_restored_here: bool,
    /// Whether this device keeps all of the entry's bytes, and uploads them.
    is_uploader: bool,
    /// Whether the restore arrived together with the erasing change, so that the entry never got a marker.
    has_skipped_ban: bool,
    /// Whether the restore is applied for the first time.
    is_new: bool,
}

struct Decision {
    message_index: u32,
    verdict: Verdict,
    /// The changes whose retention periods cover the entry's withheld bytes.
    retaining_changes: Vec<u32>,
}

/// The writes for one group of messages.
#[derive(Default)]
struct MarkerUpdate {
    withheld: Vec<(u32, Bytes)>,
    erased: Vec<EntryState>,
    fulfilled: Vec<u32>,
    released: Vec<u32>,
    demands: Vec<(u32, Demand)>,
}

impl Store {
    /// Updates the messages at `message_indexes` and their edits.
    pub(super) fn update_markers(&mut self, tangle: &TangleId, message_indexes: &[u32], cause: &Cause) -> Result<()> {
        let (mut decisions, mut restored_messages) = (BTreeMap::new(), Vec::new());
        for &message_index in message_indexes {
            let id = self.read_graph(tangle, |graph| graph.get_id(message_index))?;
            if self.read_relevant_changes(tangle, &id)?.iter().all(|change| change.kind == ChangeKind::Edit) {
                continue;
            }
            let message = self.read_message_state(tangle, message_index)?;
            decisions.append(&mut self.decide_entries(tangle, &message, &message.indexes, cause)?);
            restored_messages.extend((!message.restores.is_empty()).then_some(message));
        }
        let retained_requests = self.decide_unlinked_edits(tangle, &restored_messages, cause, &mut decisions)?;

        // The bodies of messages that never had a ban need no read.
        let indexes = Vec::from_iter(decisions.keys().copied());
        let (withheld, missing) = self.read_content(tangle, move |reader| {
            let mut missing = BTreeSet::new();
            for &index in &indexes {
                missing.extend(reader.is_missing(index)?.then_some(index));
            }
            Ok((reader.list_withheld(&indexes)?, missing))
        })?;
        decisions.retain(|index, decision| match decision.verdict {
            Verdict::Banned { .. } => true,
            Verdict::Lifted(restored) if restored.has_skipped_ban || (restored.is_uploader && restored.is_new) => true,
            _ => withheld.contains(index),
        });
        let mut states = self.read_states(tangle, decisions.keys().copied(), usize::MAX)?;
        states.retain(|state| state.root.is_some() || state.is_body_detachable());
        if !restored_messages.is_empty() {
            self.load_releases(tangle, &mut states)?;
        }

        let (mut update, mut retaining_changes) = (MarkerUpdate::default(), BTreeSet::new());
        for mut state in states {
            let (index, decision) = (state.index, &decisions[&state.index]);
            let marker = (index, encode_value(&decision.message_index).into());
            match decision.verdict {
                Verdict::Banned { is_retained, is_late_edit } => {
                    update.withheld.extend((!state.is_banned() || missing.contains(&index)).then_some(marker));
                    // The demand for an evicted body outlasts its arrival, and would count as a lifted ban.
                    update.fulfilled.extend((!state.is_banned() || state.has_late_edit_demand).then_some(index));
                    (state.is_withheld, state.demand) = (true, None);
                    state.has_late_edit_demand = is_late_edit && state.root.is_some_and(|root| root.common_bytes > 0);
                    if state.awaits_late_edit() {
                        update.demands.push((index, Demand::for_late_edit()));
                        retaining_changes.extend(&decision.retaining_changes);
                    }
                    if !is_retained && state.has_erasable_bytes() {
                        update.erased.push(state);
                        continue;
                    }
                }
                Verdict::Lifted(restored) => self.lift_ban(tangle, &mut state, restored, marker, &mut update),
                Verdict::Void if state.has_erasable_bytes() => {
                    (state.is_withheld, state.demand) = (false, Some(Demand::default()));
                    update.add_release(&state, self.own_identity);
                }
                Verdict::Void => update.demands.extend(state.demand.is_none().then_some((index, Demand::default()))),
            }
            if state.has_withheld_bytes() {
                retaining_changes.extend(&decision.retaining_changes);
            }
        }
        let request = Demand { is_restored_here: true, ..Demand::default() };
        update.demands.extend(retained_requests.into_iter().map(|index| (index, request.clone())));
        self.start_retention(tangle, &retaining_changes);
        self.write_markers(tangle, update);
        Ok(())
    }

    pub(super) fn get_owner(&self) -> Option<Owner> {
        let key = self.get_value(OWN_KEY_KEY).and_then(|key| key.try_into().ok()).map(PublicKey);
        self.own_identity.map(|identity| Owner { identity, key })
    }

    /// Returns the decision for each of the entries `indexes` of `message`.
    fn decide_entries(
        &mut self,
        tangle: &TangleId,
        message: &MessageState,
        indexes: &[u32],
        cause: &Cause,
    ) -> Result<BTreeMap<u32, Decision>> {
        let (owner, mut is_restore_revoked) = (self.get_owner(), false);
        for restore in &message.restores {
            is_restore_revoked |= self.is_signer_revoked(tangle, restore)?;
        }
        let is_pending = |change: &Change| change.index >= cause.range.start;
        let is_new = |change: &Change| is_pending(change) && change.index >= cause.reapplied_end_index;
        // An earlier release left no record of what it released, so only a revocation withholds that again.
        let has_new_erasure =
            message.last_erasing_change.is_some_and(|last| is_new(&last) || (is_pending(&last) && is_restore_revoked));
        let erasures = Vec::from_iter(message.winners.iter().filter(|winner| winner.kind.is_erasing()));
        let is_applied_ban = !erasures.is_empty() && !erasures.iter().any(|erasure| is_pending(erasure));
        let has_expired = owner.is_none() && is_applied_ban && self.has_retention_ended(tangle, message)?;
        self.read_graph(tangle, |graph| {
            let is_retained = message.is_retained_by(graph, owner);
            let is_restored_here = owner.is_some_and(|owner| message.is_restored_by(graph, owner, is_restore_revoked));
            let decide = |&index: &u32| {
                let verdict = match message.restores.last() {
                    _ if message.is_banned() => {
                        let is_late = index != message.indexes[0]
                            && !erasures.iter().any(|erasure| graph.is_in_past(index, erasure.index));
                        Verdict::Banned {
                            is_retained: is_retained && !(has_expired && index >= cause.range.start),
                            is_late_edit: is_late && owner.is_none() && !has_expired,
                        }
                    }
                    None if message.has_legacy_deletion => Verdict::Void,
                    restore => {
                        let precedes_restore = restore.is_some_and(|restore| index < restore.index);
                        let is_signed_here = owner
                            .is_some_and(|owner| owner.identity == message.author && owner.has_signed(graph, index));
                        Verdict::Lifted(Restored {
                            lift: message.get_lift(graph),
                            is_restored_here,
                            is_uploader: is_restored_here || (is_signed_here && !is_restore_revoked),
                            has_skipped_ban: has_new_erasure && precedes_restore,
                            is_new: restore.is_some_and(is_new) && precedes_restore,
                        })
                    }
                };
                // A new edit needs a retention period even if those of the winners have ended or never started.
                let is_cause = |winner: &&Change| {
                    winner.is_legacy || cause.range.contains(&winner.index) || cause.range.contains(&index)
                };
                let retaining_changes = message.winners.iter().filter(is_cause).map(|winner| winner.index).collect();
                (index, Decision { message_index: message.indexes[0], verdict, retaining_changes })
            };
            indexes.iter().map(decide).collect()
        })
    }

    /// An edit of version 0.1 names its target only in its body. This adds the decisions for the erased ones whose markers
    /// name one of the restored `messages`. It returns those without a marker that may belong to one restored here.
    fn decide_unlinked_edits(
        &mut self,
        tangle: &TangleId,
        messages: &[MessageState],
        cause: &Cause,
        decisions: &mut BTreeMap<u32, Decision>,
    ) -> Result<Vec<u32>> {
        let has_new_own_restore = |message: &&MessageState| {
            let verdict = decisions.get(&message.indexes[0]).map(|decision| decision.verdict);
            matches!(verdict, Some(Verdict::Lifted(Restored { is_restored_here: true, is_new: true, .. })))
        };
        let restored_authors = BTreeSet::from_iter(messages.iter().filter(has_new_own_restore).map(|it| it.author));
        let mut retained_requests = Vec::new();
        for state in self.read_detached_merges(tangle, &messages.iter().map(|message| message.author).collect())? {
            if decisions.contains_key(&state.index) {
                continue;
            } else if !state.is_withheld {
                let author = self.read_graph(tangle, |graph| graph.get_author(state.index).0)?;
                retained_requests.extend(restored_authors.contains(&author).then_some(state.index));
                continue;
            }
            let message_index = self.find_withheld_message(tangle, state.index, state.is_merge)?;
            if let Some(message) = messages.iter().find(|message| Some(message.indexes[0]) == message_index) {
                decisions.append(&mut self.decide_entries(tangle, message, &[state.index], cause)?);
            }
        }
        Ok(retained_requests)
    }

    /// Releases, withholds or demands the bytes of an entry whose message is restored.
    fn lift_ban(
        &mut self,
        tangle: &TangleId,
        state: &mut EntryState,
        restored: Restored,
        marker: (u32, Bytes),
        update: &mut MarkerUpdate,
    ) {
        let Restored { lift, is_restored_here, is_uploader, is_new, .. } = restored;
        let is_released = state.release.as_ref().is_some_and(|release| release.erasure_count >= lift.erasure_count);
        if is_released && !state.is_withheld && (!is_uploader || !is_new || state.is_complete()) {
            return;
        }
        let mut demand = Demand { is_restored_here, ..state.demand.clone().unwrap_or_default() };
        if let Some(root) = state.root.filter(|_| is_uploader) {
            demand.requested_parts = vec![root.get_on_demand_indexes()];
        }
        let has_new_demand = state.demand.replace(demand.clone()).as_ref() != Some(&demand);
        if !state.has_erasable_bytes() || !(is_released || is_uploader) {
            // Putting a marker ends the entry's listing as missing, so the demand is put again.
            update.demands.extend((has_new_demand || !state.is_withheld).then_some((state.index, demand)));
            update.withheld.extend((!std::mem::replace(&mut state.is_withheld, true)).then_some(marker));
            return;
        }
        if is_uploader && (is_new || !is_released) {
            let stored_ids = Vec::from_iter(state.slice_ids.union(&state.withheld_slice_ids).copied().map(SliceId));
            self.put_first_release(tangle, state, lift, &stored_ids);
            self.add_unsaved_restore(tangle, lift);
        } else {
            state.is_withheld = false;
            state.separate_withheld_slices();
        }
        update.add_release(state, self.own_identity);
    }

    fn write_markers(&mut self, tangle: &TangleId, update: MarkerUpdate) {
        let MarkerUpdate { withheld, erased, fulfilled, released, demands } = update;
        self.put_blobs(tangle, Table::Withheld, withheld);
        self.erase_entries(tangle, &erased);
        self.delete_blobs(tangle, Table::Demands, fulfilled);
        self.delete_blobs(tangle, Table::Withheld, released.clone());
        let needed = BTreeSet::from_iter(demands.iter().map(|(index, _)| *index));
        self.put_demands(tangle, demands);
        if !released.is_empty() {
            self.emit_after_commit(StoreEvent::BodiesCommitted {
                tangle: *tangle,
                indexes: released,
                source: Source::NONE,
            });
        }
        if !needed.is_empty() {
            self.events.push_back(StoreEvent::BodiesNeeded { tangle: *tangle, indexes: Vec::from_iter(needed) });
        }
    }
}

impl MarkerUpdate {
    /// Deletes the marker of `state`, and keeps its demand while slices are missing.
    fn add_release(&mut self, state: &EntryState, own_identity: Option<IdentityId>) {
        self.released.push(state.index);
        match state.demand.clone().filter(|_| !state.list_missing_slices(own_identity).is_empty()) {
            Some(demand) => self.demands.push((state.index, demand)),
            None => self.fulfilled.push(state.index),
        }
    }
}
