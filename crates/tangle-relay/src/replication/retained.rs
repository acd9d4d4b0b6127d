//! Copying the retained bytes of deleted and removed posts to a tangle's other relays.
//!
//! Channels carry only what may be served, and a relay cannot tell a retained copy that it lacks from one that has
//! expired. So the relay that has a copy offers it, until each target has stored or refused it. `retained_answers` is the
//! receiving side.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::task::Poll;
use std::time::Duration;

use indexmap::IndexSet;
use serde::{Deserialize, Serialize};
use tangle_core::{PostId, SliceId, TangleId};
use tangle_store::{ExpiredChanges, RetainedAnswer, RetainedEntry, Store, StoreEvent};
use tangle_sync::Features;

use super::message::RepairMessage;
use super::retained_answers::{RetainedAnswers, backdate_changes};
use super::retained_requests::RetainedRequests;
use super::tangles::TangleTable;
use crate::context::Context;
use crate::limits::{
    MAX_COUNTED_COPY_LAG, MAX_RETAINED_OFFER_BYTES, MAX_RETAINED_OFFER_ENTRIES, MAX_RETAINED_OFFERS,
    MAX_RETAINED_RETRY_DELAY, OFFER_DELAY, REPLICA_IDLE_TIMEOUT, RETAINED_BATCH_TANGLES, RETAINED_CATCH_UP_DURATION,
};
use crate::mesh::Mesh;
use crate::placement::{RelayId, RelaySet};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RetainedMessage {
    Offer {
        tangle: TangleId,
        number: u64,
        entries: Vec<RetainedEntry>,
    },
    /// One answer for each entry of the offer `number`. What the sender has stored of them is durable.
    Answer {
        number: u64,
        answers: Vec<RetainedAnswer>,
    },
    /// The sender has dropped its copy of the tangle or lost any of it, so its earlier answers are void.
    Lost(TangleId),
    /// The sender takes the tangle in a handoff, and has changes of its posts. It requests no bytes that those ban.
    HasChanges(TangleId),
    /// The sender hands the tangle off, and cannot commit those changes. The receiver is to request the banned bytes.
    TakeOver(TangleId),
    /// Answers `TakeOver`, once those requests are under way.
    TakingOver(TangleId),
    /// A device is about to restore these messages, which the sender lacks. The receiver is to ask its own devices.
    Request {
        tangle: TangleId,
        messages: Vec<PostId>,
    },
    /// Precedes the answer to an offer with copies whose periods have ended on the sender.
    Expired(TangleId, ExpiredChanges),
    #[serde(other)]
    Unknown,
}

/// The log indexes of entries, each with the slices that a relay has requested.
type Entries = BTreeMap<u32, Vec<SliceId>>;

/// What one other relay may lack of one tangle.
#[derive(Default)]
struct Transfer {
    pending: Entries,
    /// The number and the entries of the offer that awaits its answer.
    offer: Option<(u64, Entries)>,
    /// Until then the status counts the relay's copy, since it has most likely retained the pending entries itself.
    counted_end_time: Duration,
    retry_time: Duration,
    retry_delay: Duration,
    /// Offers start at this log index and wrap around, so that an unreadable entry does not block the later ones.
    start_index: u32,
    /// Whether the read of entry `start_index` has failed. The next offer then only asks what the relay lacks.
    has_read_error: bool,
}

impl Transfer {
    fn is_confirmed(&self) -> bool {
        self.pending.is_empty() && self.offer.is_none()
    }

    fn add_entries(&mut self, indexes: &BTreeSet<u32>, counted_end_time: Duration) {
        self.counted_end_time =
            if self.is_confirmed() { counted_end_time } else { counted_end_time.min(self.counted_end_time) };
        indexes.iter().for_each(|&index| _ = self.pending.entry(index).or_default());
    }

    fn delay_retry(&mut self, now: Duration) {
        self.retry_delay = (2 * self.retry_delay).clamp(OFFER_DELAY, MAX_RETAINED_RETRY_DELAY);
        self.retry_time = now + self.retry_delay;
    }
}

/// A tangle that may have retained bytes here.
#[derive(Default)]
struct RetainedTangle {
    /// The entries that may have them. `None` until they are listed.
    indexes: Option<BTreeSet<u32>>,
    transfers: BTreeMap<RelayId, Transfer>,
    /// The relays to which this one is handing the tangle off.
    recipients: RelaySet,
    /// The time of the last attempt at that handoff.
    handoff_time: Duration,
}

#[derive(Default)]
pub(super) struct RetainedCopies {
    tangles: BTreeMap<TangleId, RetainedTangle>,
    due_tangles: IndexSet<TangleId, foldhash::fast::RandomState>,
    loading_tangles: BTreeSet<TangleId>,
    /// The tangles with new entries. The next tick offers those, by when the other homes normally have the deletions.
    changed_tangles: BTreeSet<TangleId>,
    /// The tangles that wait for a relay to answer one of its [`MAX_RETAINED_OFFERS`] offers.
    blocked_tangles: BTreeSet<(RelayId, TangleId)>,
    /// The tangle of each unanswered offer, by its receiver and its number.
    offers: BTreeMap<(RelayId, u64), TangleId>,
    offer_count: u64,
    /// The time of the first `collect_changes`.
    start_time: Option<Duration>,
    /// The last tangle that a tick has visited.
    sweep_cursor: Option<TangleId>,
    answers: RetainedAnswers,
    pub requests: RetainedRequests,
}

/// Tells whether `relay` is connected and of a release that takes retained copies.
pub(super) fn accepts_retained_copies(mesh: &Mesh, relay: RelayId) -> bool {
    mesh.get_connection(relay).is_some_and(|connection| connection.features.contains(Features::RETAINED_COPIES))
}

impl RetainedCopies {
    pub fn load(store: &mut Store) -> Self {
        store.track_retained_entries();
        let tangles = store.list_tangles().into_iter().filter(|tangle| store.may_have_withheld_entries(tangle));
        Self { tangles: tangles.map(|tangle| (tangle, RetainedTangle::default())).collect(), ..Self::default() }
    }

    /// Tells whether `relay` has stored or refused what is retained here, apart from the latest deletions. A relay of an
    /// earlier release refuses all of it, and fails the status by itself.
    pub fn is_counted(&self, (mesh, now): (&Mesh, Duration), tangle: &TangleId, relay: RelayId) -> bool {
        let is_counted = |transfer: &Transfer| transfer.is_confirmed() || now < transfer.counted_end_time;
        self.tangles.get(tangle).is_none_or(|retained| {
            !accepts_retained_copies(mesh, relay) || retained.transfers.get(&relay).is_some_and(is_counted)
        })
    }

    /// Offers the retained bytes to `recipients`, and returns whether the local ones may be dropped. They may not while
    /// only relays of an earlier release would take the tangle.
    pub fn hand_off(&mut self, context: &Context, tangle: &TangleId, recipients: &RelaySet) -> bool {
        if context.engine.get_store().has_unreported_retained_entries(tangle) {
            return false;
        }
        let Some(retained) = self.tangles.get_mut(tangle) else { return true };
        retained.handoff_time = context.now.monotonic;
        if retained.recipients != *recipients {
            retained.recipients = recipients.clone();
            retained.transfers.retain(|relay, _| !recipients.contains(relay));
            self.due_tangles.insert(*tangle);
        }
        let mut accepting = recipients.iter().filter(|&&relay| accepts_retained_copies(context.mesh, relay)).peekable();
        accepting.peek().is_some()
            && accepting.all(|relay| retained.transfers.get(relay).is_some_and(Transfer::is_confirmed))
    }

    /// Follows the drop of the local copy of `tangle`, or damage to it.
    pub fn handle_local_loss(&mut self, context: &mut Context, tangle: &TangleId, holders: &RelaySet) {
        if let Some(retained) = self.tangles.get_mut(tangle) {
            *retained = RetainedTangle::default();
            self.due_tangles.insert(*tangle);
            for &relay in holders.iter().filter(|&&relay| relay != RelayId::LOCAL) {
                context.send_repair_message(relay, RepairMessage::Retained(RetainedMessage::Lost(*tangle)));
            }
        }
    }

    /// Voids the confirmations of `relay`, which may return with another disk.
    pub fn handle_disconnected(&mut self, relay: RelayId) {
        for (tangle, retained) in &mut self.tangles {
            self.due_tangles.extend(retained.transfers.remove(&relay).map(|_| *tangle));
        }
        self.offers.retain(|(receiver, _), _| *receiver != relay);
        self.blocked_tangles.retain(|(receiver, _)| *receiver != relay);
        self.answers.remove_relay(relay);
        self.requests.remove_relay(relay);
    }

    /// Offers everything again, since a relay may have lost a damaged slice.
    pub fn start_recheck(&mut self) {
        for RetainedTangle { indexes, transfers, .. } in self.tangles.values_mut() {
            for transfer in transfers.values_mut() {
                indexes.iter().for_each(|indexes| transfer.add_entries(indexes, Duration::MAX));
            }
        }
    }

    /// Returns the tangle whose handoff may continue now.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        relay: RelayId,
        message: RetainedMessage,
    ) -> Option<TangleId> {
        match message {
            RetainedMessage::Offer { tangle, number, entries } => {
                self.answers.add_offer(context, relay, (tangle, number, entries))
            }
            RetainedMessage::Answer { number, answers } => return self.handle_answer(context, relay, number, answers),
            RetainedMessage::Lost(tangle) => {
                let transfer = self.tangles.get_mut(&tangle).and_then(|retained| retained.transfers.remove(&relay));
                self.due_tangles.extend(transfer.map(|_| tangle));
            }
            RetainedMessage::Request { tangle, messages } => self.requests.handle_request(context, tangle, messages),
            RetainedMessage::TakeOver(tangle) => self.requests.handle_takeover(context, relay, tangle),
            RetainedMessage::TakingOver(tangle) => {
                self.requests.handle_answer(context.now.monotonic, relay, tangle);
                return Some(tangle);
            }
            RetainedMessage::Expired(tangle, expired) => backdate_changes(context, &tangle, &expired),
            RetainedMessage::HasChanges(_) | RetainedMessage::Unknown => {}
        }
        None
    }

    fn handle_answer(
        &mut self,
        context: &Context,
        relay: RelayId,
        number: u64,
        answers: Vec<RetainedAnswer>,
    ) -> Option<TangleId> {
        let tangle = self.offers.remove(&(relay, number))?;
        self.due_tangles.insert(tangle);
        self.unblock_tangle(relay);
        let retained = self.tangles.get_mut(&tangle)?;
        let transfer = retained.transfers.get_mut(&relay)?;
        let (_, entries) = transfer.offer.take_if(|(awaited, _)| *awaited == number)?;
        let (mut answers, mut has_progress) = (answers.into_iter(), false);
        for (index, sent_ids) in entries {
            let requested_ids = match answers.next() {
                Some(RetainedAnswer::Complete) => {
                    has_progress = true;
                    continue;
                }
                Some(RetainedAnswer::Request(ids)) => {
                    has_progress |= ids != sent_ids;
                    transfer.counted_end_time = Duration::ZERO;
                    ids
                }
                Some(RetainedAnswer::Deferred) | None => Vec::new(),
            };
            transfer.pending.insert(index, requested_ids);
        }
        if has_progress {
            transfer.retry_delay = Duration::ZERO
        } else {
            transfer.delay_retry(context.now.monotonic)
        }
        (transfer.is_confirmed() && retained.recipients.contains(&relay)).then_some(tangle)
    }

    fn unblock_tangle(&mut self, relay: RelayId) {
        let range = (relay, TangleId::from([0; 32]))..=(relay, TangleId::from([u8::MAX; 32]));
        self.due_tangles.extend(self.blocked_tangles.extract_if(range, |_| true).next().map(|(_, tangle)| tangle));
    }

    pub fn handle_store_event(&mut self, context: &mut Context, event: &StoreEvent) {
        self.answers.handle_store_event(context, event);
        self.requests.handle_store_event(context, event);
        let (tangle, indexes) = match event {
            StoreEvent::Loaded { tangle } => return self.due_tangles.extend(self.loading_tangles.take(tangle)),
            StoreEvent::RetainedBytesLost { tangle } => {
                // A relay that is handing the tangle off to this one is not among its targets.
                for relay in Vec::from_iter(context.mesh.list_peers()) {
                    context.send_repair_message(relay, RepairMessage::Retained(RetainedMessage::Lost(*tangle)));
                }
                return;
            }
            StoreEvent::BodiesCommitted { tangle, indexes, .. } => (tangle, &indexes[..]),
            StoreEvent::PartsCommitted { tangle, index, .. } => (tangle, std::slice::from_ref(index)),
            _ => return,
        };
        // An edit's bytes can arrive under a ban.
        context.engine.get_store_mut().report_withheld_entries(tangle, indexes);
    }

    /// Takes over the entries that the store has begun to retain.
    pub fn collect_changes(&mut self, context: &mut Context, table: &TangleTable) {
        // The deletions of a catch-up may be old, and only an answer tells whether their copies have expired.
        let now = context.now.monotonic;
        let is_catching_up = now < *self.start_time.get_or_insert(now) + RETAINED_CATCH_UP_DURATION;
        let counted_end_time = if is_catching_up { Duration::ZERO } else { now + MAX_COUNTED_COPY_LAG };
        for (tangle, added) in context.engine.get_store_mut().take_changed_retained_entries() {
            let retained = self.tangles.entry(tangle).or_insert_with(|| {
                let targets = table
                    .find_state(&tangle)
                    .into_iter()
                    .flat_map(|state| state.targets.relays.iter().filter(|relay| !state.unconfirmed.contains(relay)));
                let transfers = targets.filter(|&&relay| relay != RelayId::LOCAL).map(|&id| (id, Transfer::default()));
                RetainedTangle { indexes: Some(BTreeSet::new()), transfers: transfers.collect(), ..Default::default() }
            });
            self.changed_tangles.insert(tangle);
            retained.indexes.iter_mut().for_each(|indexes| indexes.extend(&added));
            for transfer in retained.transfers.values_mut() {
                transfer.add_entries(&added, counted_end_time);
            }
        }
    }

    /// Visits the next tangles in turn, which finds new targets and the retries that are due.
    pub fn handle_tick(&mut self) {
        let start = self.sweep_cursor.map_or(Bound::Unbounded, Bound::Excluded);
        let tangles = self.tangles.range((start, Bound::Unbounded)).map(|(tangle, _)| *tangle);
        let tangles = Vec::from_iter(tangles.take(RETAINED_BATCH_TANGLES));
        self.sweep_cursor = tangles.get(RETAINED_BATCH_TANGLES - 1).copied();
        self.due_tangles.extend(tangles.into_iter().chain(std::mem::take(&mut self.changed_tangles)));
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        (!self.due_tangles.is_empty()).then_some(Duration::ZERO)
    }

    pub fn send_due_offers(&mut self, context: &mut Context, table: &TangleTable) {
        self.requests.flush(context);
        for _ in 0..RETAINED_BATCH_TANGLES {
            let Some(tangle) = self.due_tangles.pop() else { break };
            if self.advance_tangle(context, table, &tangle).is_pending() {
                self.loading_tangles.insert(tangle);
            }
            if self.tangles.get(&tangle).is_some_and(|found| found.indexes.as_ref().is_some_and(BTreeSet::is_empty)) {
                self.tangles.remove(&tangle);
            }
        }
    }

    fn advance_tangle(&mut self, context: &mut Context, table: &TangleTable, tangle: &TangleId) -> Poll<()> {
        let (store, now) = (context.engine.get_store_mut(), context.now.monotonic);
        let Some(RetainedTangle { indexes, transfers, recipients, handoff_time }) = self.tangles.get_mut(tangle) else {
            return Poll::Ready(());
        };
        let Some(state) = table.find_state(tangle).filter(|_| store.contains_tangle(tangle)) else {
            *indexes = Some(BTreeSet::new());
            return Poll::Ready(());
        };
        if indexes.is_none() && !store.is_damaged(tangle) {
            *indexes = std::task::ready!(store.try_read(|store| store.list_withheld_entries(tangle))).ok();
        }
        let Some(indexes) = indexes else { return Poll::Ready(()) };
        if now >= *handoff_time + REPLICA_IDLE_TIMEOUT {
            recipients.clear();
        }
        let relays = BTreeSet::from_iter(state.targets.relays.iter().chain(&*recipients).copied());
        transfers.retain(|relay, _| relays.contains(relay));
        for relay in relays.into_iter().filter(|&relay| relay != RelayId::LOCAL) {
            let transfer = transfers.entry(relay).or_insert_with(|| {
                let mut transfer = Transfer::default();
                transfer.add_entries(indexes, Duration::ZERO);
                transfer
            });
            // A relay that is still fetching the posts could only defer the offer.
            let has_posts = recipients.contains(&relay) || !state.unconfirmed.contains(&relay);
            let is_due = transfer.offer.is_none() && !transfer.pending.is_empty() && now >= transfer.retry_time;
            if !is_due || !has_posts || !context.mesh.is_available(relay) {
                continue;
            } else if self.offers.range((relay, 0)..=(relay, u64::MAX)).count() >= MAX_RETAINED_OFFERS {
                self.blocked_tangles.insert((relay, *tangle));
                continue;
            }
            let store = context.engine.get_store_mut();
            let (offered, entries) = std::task::ready!(read_offer((store, now), tangle, indexes, transfer));
            if entries.is_empty() {
                self.due_tangles.extend((now >= transfer.retry_time).then_some(*tangle));
            } else if accepts_retained_copies(context.mesh, relay) {
                self.offer_count += 1;
                self.offers.insert((relay, self.offer_count), *tangle);
                transfer.offer = Some((self.offer_count, offered));
                let offer = RetainedMessage::Offer { tangle: *tangle, number: self.offer_count, entries };
                context.send_repair_message(relay, RepairMessage::Retained(offer));
            }
        }
        Poll::Ready(())
    }
}

/// Takes the next pending entries of `transfer`, and reads them. It removes those without bytes from `indexes`.
///
/// An unreadable entry stays pending until the other relay answers that it needs none of it.
fn read_offer(
    (store, now): (&mut Store, Duration),
    tangle: &TangleId,
    indexes: &mut BTreeSet<u32>,
    transfer: &mut Transfer,
) -> Poll<(Entries, Vec<RetainedEntry>)> {
    let (mut offered, mut entries, mut free_bytes) = (Entries::new(), BTreeMap::new(), MAX_RETAINED_OFFER_BYTES);
    store.advance_retention(now);
    let follows_read_error = transfer.has_read_error;
    for _ in 0..MAX_RETAINED_OFFER_ENTRIES {
        let next_entry = transfer.pending.range(transfer.start_index..).chain(&transfer.pending).next();
        let Some((&index, requested_ids)) = next_entry.filter(|_| free_bytes > 0) else { break };
        let result = store.try_read(|store| match follows_read_error {
            true => store.describe_unreadable_entry(tangle, index),
            false => store.read_retained_entry(tangle, index, (requested_ids, free_bytes)),
        });
        match result {
            Poll::Pending if entries.is_empty() => return Poll::Pending,
            Poll::Pending => break,
            Poll::Ready(Err(error)) => {
                tracing::warn!(%tangle, index, %error, "cannot read a retained copy");
                (transfer.start_index, transfer.has_read_error) = (index, true);
                transfer.delay_retry(now);
                break;
            }
            Poll::Ready(Ok(None)) => {
                transfer.pending.remove(&index);
                indexes.remove(&index);
            }
            Poll::Ready(Ok(Some(entry))) => {
                free_bytes = free_bytes.saturating_sub(entry.estimate_bytes());
                offered.extend(transfer.pending.remove_entry(&index));
                entries.insert(index, entry);
            }
        }
    }
    if follows_read_error {
        (transfer.start_index, transfer.has_read_error) = (transfer.start_index + 1, false);
    }
    // Answers are matched to `offered` by position, so the entries ascend even if the offer wraps around.
    Poll::Ready((offered, entries.into_values().collect()))
}
