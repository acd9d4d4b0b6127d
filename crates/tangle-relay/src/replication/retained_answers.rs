//! Storing the retained copies that other relays offer, and answering once those are durable.

use std::collections::BTreeMap;

use tangle_core::TangleId;
use tangle_store::{BarrierId, ExpiredChanges, RetainedAnswer, RetainedEntry, Store, StoreError, StoreEvent};

use super::message::RepairMessage;
use super::retained::RetainedMessage;
use crate::context::Context;
use crate::limits::{MAX_RETAINED_OFFER_ENTRIES, MAX_RETAINED_OFFERS};
use crate::placement::RelayId;

struct ReceivedOffer {
    tangle: TangleId,
    entries: Vec<RetainedEntry>,
    /// For the first entries. The next one waits for a load.
    answers: Vec<RetainedAnswer>,
    /// The tangle of that load, which may be a signer's identity log.
    awaited_tangle: Option<TangleId>,
    expired: Option<ExpiredChanges>,
    /// Set once all entries have answers.
    barrier: Option<BarrierId>,
}

#[derive(Default)]
pub(super) struct RetainedAnswers {
    /// By sender and number.
    offers: BTreeMap<(RelayId, u64), ReceivedOffer>,
}

impl RetainedAnswers {
    pub fn add_offer(
        &mut self,
        context: &mut Context,
        relay: RelayId,
        (tangle, number, entries): (TangleId, u64, Vec<RetainedEntry>),
    ) {
        let offer_count = self.offers.range((relay, 0)..=(relay, u64::MAX)).count();
        if offer_count >= MAX_RETAINED_OFFERS || entries.len() > MAX_RETAINED_OFFER_ENTRIES {
            return send_answer(context, (relay, number), Vec::new());
        }
        let mut offer =
            ReceivedOffer { tangle, entries, answers: Vec::new(), awaited_tangle: None, expired: None, barrier: None };
        offer.store_entries(context);
        self.offers.insert((relay, number), offer);
    }

    pub fn remove_relay(&mut self, relay: RelayId) {
        self.offers.retain(|(sender, _), _| *sender != relay);
    }

    pub fn handle_store_event(&mut self, context: &mut Context, event: &StoreEvent) {
        match event {
            StoreEvent::Loaded { tangle } => {
                let parked = self.offers.values_mut().filter(|offer| offer.awaited_tangle == Some(*tangle));
                parked.for_each(|offer| offer.store_entries(context));
            }
            StoreEvent::BarrierReached { barrier } => {
                for (key, offer) in self.offers.extract_if(.., |_, offer| offer.barrier == Some(*barrier)) {
                    if let Some(expired) = offer.expired {
                        let message = RetainedMessage::Expired(offer.tangle, expired);
                        context.send_repair_message(key.0, RepairMessage::Retained(message));
                    }
                    send_answer(context, key, offer.answers);
                }
            }
            _ => {}
        }
    }
}

impl ReceivedOffer {
    fn store_entries(&mut self, context: &mut Context) {
        let (store, _guard) = (context.engine.get_store_mut(), Store::forbid_blocking());
        store.advance_retention(context.now.monotonic);
        while let Some(entry) = self.entries.get(self.answers.len()) {
            self.answers.push(match store.accept_retained_entry(&self.tangle, entry) {
                Ok(answer) => answer,
                Err(StoreError::Loading { tangle }) => return self.awaited_tangle = Some(tangle),
                Err(error) => {
                    tracing::debug!(tangle = %self.tangle, %error, "cannot store a retained copy");
                    RetainedAnswer::Deferred
                }
            });
        }
        match store.find_expired_changes(&self.tangle, &self.entries) {
            Err(StoreError::Loading { tangle }) => return self.awaited_tangle = Some(tangle),
            result => self.expired = result.unwrap_or_default(),
        }
        (self.entries, self.awaited_tangle, self.barrier) = (Vec::new(), None, Some(store.request_barrier()));
    }
}

/// The offer has just read the tangle. After a parked or failed read, the answer to the next offer repeats `expired`.
pub(super) fn backdate_changes(context: &mut Context, tangle: &TangleId, expired: &ExpiredChanges) {
    let store = context.engine.get_store_mut();
    store.advance_retention(context.now.monotonic);
    _ = store.try_read(|store| store.backdate_expired_changes(tangle, expired));
    // That ends the periods before a device can request the copies.
    store.advance_retention(context.now.monotonic);
}

fn send_answer(context: &mut Context, (relay, number): (RelayId, u64), answers: Vec<RetainedAnswer>) {
    context.send_repair_message(relay, RepairMessage::Retained(RetainedMessage::Answer { number, answers }));
}
