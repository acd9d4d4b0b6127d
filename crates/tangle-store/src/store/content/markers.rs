//! Brings the markers and the bytes of messages in line with their changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use tangle_core::{Change, ChangeKind, IdentityId, PostId, TangleId};

use super::bans::MessageState;
use super::rule::{Action, Restore, StoredCopy, Verdict, decide_action};
use super::state::{Demand, EntryState};
use crate::index::schema::Table;
use crate::serialization::encode_value;
use crate::{Result, Source, Store, StoreEvent};

/// The log entries whose changes are being applied.
pub(super) struct Cause {
    pub range: Range<u32>,
    /// The changes below this index were applied before.
    pub reapplied_end_index: u32,
}

impl Cause {
    /// For an update that no change has caused.
    pub const NONE: Self = Self { range: u32::MAX..u32::MAX, reapplied_end_index: 0 };
}

struct Decision {
    message_index: u32,
    verdict: Verdict,
    /// The message's number of deletions and removals.
    erasure_count: u32,
    /// Whether this device has signed the restore, and so asks for the copies that others retain.
    is_restored_here: bool,
    /// Whether this is a device of the message's author.
    is_author: bool,
    /// For a message that another device has newly restored, that restore.
    foreign_restore: Option<PostId>,
    /// The changes whose retention periods cover the entry's withheld bytes.
    retaining_changes: Vec<u32>,
}

impl Decision {
    /// Returns the demand for an entry that is not banned. An uploader needs all of its files, and so does the
    /// author's device while it withholds the text, which may be the last copy.
    fn create_demand(&self, state: &EntryState) -> Demand {
        let mut demand = Demand { is_restored_here: self.is_restored_here, ..state.demand.clone().unwrap_or_default() };
        let is_uploader = matches!(self.verdict, Verdict::Restored(Restore { is_uploader: true, .. }));
        if let Some(root) = state.root.filter(|_| is_uploader || (self.is_author && state.has_erasable_bytes())) {
            demand.requested_parts = vec![root.get_on_demand_indexes()];
        }
        demand
    }
}

/// The writes for one group of messages.
#[derive(Default)]
struct MarkerUpdate {
    withheld: Vec<(u32, Bytes)>,
    erased: Vec<EntryState>,
    fulfilled: Vec<u32>,
    served: Vec<u32>,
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

        // The bodies of entries that stay served need no read.
        let indexes = Vec::from_iter(decisions.keys().copied());
        let (withheld, missing) = self.read_content(tangle, move |reader| {
            let mut missing = BTreeSet::new();
            for &index in &indexes {
                missing.extend(reader.is_missing(index)?.then_some(index));
            }
            Ok((reader.list_withheld(&indexes)?, missing))
        })?;
        // An entry that release 90e0eba8 withheld in part has no marker, and is missing.
        let is_affected = |index: &u32| withheld.contains(index) || missing.contains(index);
        decisions.retain(|index, decision| decision.verdict.concerns_served_entry() || is_affected(index));
        let mut states = self.read_states(tangle, decisions.keys().copied(), usize::MAX)?;
        states.retain(|state| state.root.is_some() || state.is_body_detachable());
        if !restored_messages.is_empty() {
            self.load_lift_records(tangle, &mut states)?;
        }

        let (mut update, mut retaining_changes) = (MarkerUpdate::default(), BTreeSet::new());
        for mut state in states {
            let (index, decision) = (state.index, &decisions[&state.index]);
            let marker = (index, encode_value(&decision.message_index).into());
            let copy = StoredCopy {
                has_bytes: state.has_erasable_bytes(),
                is_withheld: state.is_withheld,
                is_lifted: state.is_lifted_since(decision.erasure_count),
            };
            let has_resupplied_slices = self.content.resupplied_slices.remove(&state.id).is_some();
            match decide_action(decision.verdict, copy) {
                Action::None => continue,
                action @ (Action::Erase | Action::Retain) => {
                    update.withheld.extend((!state.is_banned() || missing.contains(&index)).then_some(marker));
                    // The demand for an evicted body outlasts its arrival, and would count as a lifted ban.
                    update.fulfilled.extend((!state.is_banned() || state.has_retained_demand).then_some(index));
                    (state.is_withheld, state.demand) = (true, None);
                    state.has_retained_demand =
                        decision.verdict.demands_banned_bytes(copy, self.own_identity.is_some())
                            && (!state.is_merge || state.root.is_some());
                    if state.awaits_retained_bytes() {
                        update.demands.push((index, Demand::for_retained_copy()));
                        retaining_changes.extend(&decision.retaining_changes);
                    }
                    if action == Action::Erase {
                        update.erased.push(state);
                        continue;
                    }
                }
                Action::AwaitSupply => {
                    let demand = decision.create_demand(&state);
                    let is_new = matches!(decision.verdict, Verdict::Restored(Restore { is_new: true, .. }));
                    // Putting a marker ends the entry's listing as missing, so the demand is put again.
                    if is_new || has_resupplied_slices || !state.is_withheld || state.demand.as_ref() != Some(&demand) {
                        update.demands.push((index, demand));
                    }
                    update.withheld.extend((!std::mem::replace(&mut state.is_withheld, true)).then_some(marker));
                }
                Action::Serve => {
                    state.demand = Some(decision.create_demand(&state));
                    self.put_lift_record(tangle, &mut state, decision.erasure_count);
                    update.add_served_entry(&state, self.own_identity);
                    decision.foreign_restore.inspect(|restore| self.add_unsaved_restore(*tangle, *restore));
                }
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
        let owner = owner.as_ref();
        let is_pending = |change: &Change| change.index >= cause.range.start;
        let is_new = |change: &Change| is_pending(change) && change.index >= cause.reapplied_end_index;
        // An earlier release left no record of what it lifted, so only a revocation withholds that again.
        let has_new_erasure =
            message.last_erasing_change.is_some_and(|last| is_new(&last) || (is_pending(&last) && is_restore_revoked));
        let erasures = Vec::from_iter(message.winners.iter().filter(|winner| winner.kind.is_erasing()));
        let is_applied_ban = !erasures.is_empty() && !erasures.iter().any(|erasure| is_pending(erasure));
        let has_expired = owner.is_none() && is_applied_ban && self.has_retention_ended(tangle, message)?;
        let is_requested = self.content.retained_requests.contains(tangle, message);
        self.read_graph(tangle, |graph| {
            let is_retained = message.is_retained_by(graph, owner);
            let is_restored_here = owner.is_some_and(|owner| message.is_restored_by(graph, owner, is_restore_revoked));
            let is_author = owner.is_some_and(|owner| owner.is_author(graph, message.indexes[0]));
            let decide = |&index: &u32| {
                let verdict = match message.restores.last() {
                    _ if message.is_banned() => {
                        let is_late = index != message.indexes[0]
                            && !erasures.iter().any(|erasure| graph.is_in_past(index, erasure.index));
                        Verdict::Banned {
                            is_retained: is_requested || (is_retained && !(has_expired && index >= cause.range.start)),
                            is_demanded: is_requested || (is_late && owner.is_none() && !has_expired),
                        }
                    }
                    None if message.has_legacy_deletion => Verdict::Void,
                    restore => {
                        let precedes_restore = restore.is_some_and(|restore| index < restore.index);
                        // An app of release 5e1c89f8 with its own data directory supplies nothing, so its approver does.
                        let is_signed_here = owner.is_some_and(|owner| {
                            owner.identity == message.author
                                && (owner.has_signed(graph, index) || owner.has_approved_signer(graph, index))
                        });
                        Verdict::Restored(Restore {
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
                let (message_index, erasure_count) = (message.indexes[0], message.erasure_count);
                let is_foreign = index == message_index
                    && !is_restored_here
                    && matches!(verdict, Verdict::Restored(Restore { is_uploader: true, is_new: true, .. }));
                let foreign_restore = message.restores.last().filter(|_| is_foreign).map(|it| graph.get_id(it.index));
                (
                    index,
                    Decision {
                        message_index,
                        verdict,
                        erasure_count,
                        is_restored_here,
                        is_author,
                        foreign_restore,
                        retaining_changes,
                    },
                )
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
            decisions.get(&message.indexes[0]).is_some_and(|decision| {
                decision.is_restored_here && matches!(decision.verdict, Verdict::Restored(Restore { is_new: true, .. }))
            })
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

    fn write_markers(&mut self, tangle: &TangleId, update: MarkerUpdate) {
        let MarkerUpdate { withheld, erased, fulfilled, served, demands } = update;
        self.put_blobs(tangle, Table::Withheld, withheld);
        self.erase_entries(tangle, &erased);
        self.delete_blobs(tangle, Table::Demands, fulfilled);
        self.delete_blobs(tangle, Table::Withheld, served.clone());
        let needed = BTreeSet::from_iter(demands.iter().map(|(index, _)| *index));
        self.put_demands(tangle, demands);
        if !served.is_empty() {
            self.emit_after_commit(StoreEvent::BodiesCommitted {
                tangle: *tangle,
                indexes: served,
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
    fn add_served_entry(&mut self, state: &EntryState, own_identity: Option<IdentityId>) {
        self.served.push(state.index);
        match state.demand.clone().filter(|_| !state.list_missing_slices(own_identity).is_empty()) {
            Some(demand) => self.demands.push((state.index, demand)),
            None => self.fulfilled.push(state.index),
        }
    }
}
