//! Asking other relays to fetch banned bytes as retained copies.
//!
//! A home that lacks what a device is about to restore asks all others, since the author's devices may be connected to any of
//! them. Their offers then bring the copy.
//!
//! A relay that cannot write cannot commit the deletions that only the recipients of its handoff have. It still serves the bytes
//! that those ban, and a recipient would not request them. So it asks each recipient for a *takeover*: to request all banned
//! bytes that it lacks. The handoff then waits for that fetch like for any other.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;
use std::time::Duration;

use tangle_core::{PostId, TangleId};
use tangle_store::{BarrierId, StoreEvent};

use super::message::RepairMessage;
use super::retained::RetainedMessage;
use crate::context::Context;
use crate::limits::{MAX_PARKED_RETAINED_REQUESTS, MAX_RETAINED_OFFER_ENTRIES, TAKEOVER_TTL};
use crate::placement::{RelayId, RelaySet};

struct SentTakeover {
    /// The time of the request, and then that of its answer.
    time: Duration,
    is_answered: bool,
}

#[derive(Default)]
pub(super) struct RetainedRequests {
    /// By recipient.
    sent_takeovers: BTreeMap<(RelayId, TangleId), SentTakeover>,
    /// By sender, each with the barrier that its answer awaits, or `None` while a read waits for the disk.
    received_takeovers: BTreeMap<(RelayId, TangleId), Option<BarrierId>>,
    /// The requested messages whose reads wait for the disk.
    parked_messages: BTreeSet<(TangleId, PostId)>,
}

impl RetainedRequests {
    /// Passes on what this relay's devices have requested, and forgets the takeovers that are too old.
    pub fn flush(&mut self, context: &mut Context) {
        self.sent_takeovers.retain(|_, sent| context.now.monotonic < sent.time + TAKEOVER_TTL);
        for (tangle, messages) in context.engine.get_store_mut().take_device_requests() {
            for relay in Vec::from_iter(context.mesh.list_peers()) {
                for messages in messages.chunks(MAX_RETAINED_OFFER_ENTRIES).map(<[_]>::to_vec) {
                    let request = RetainedMessage::Request { tangle, messages };
                    context.send_repair_message(relay, RepairMessage::Retained(request));
                }
            }
        }
    }

    pub fn handle_request(&mut self, context: &mut Context, tangle: TangleId, messages: Vec<PostId>) {
        let store = context.engine.get_store_mut();
        for message in messages.into_iter().take(MAX_RETAINED_OFFER_ENTRIES) {
            // Without room, or after a failure, the restore fails and can be repeated.
            if store.try_read(|store| store.request_banned_message(&tangle, &message)).is_pending()
                && self.parked_messages.len() < MAX_PARKED_RETAINED_REQUESTS
            {
                self.parked_messages.insert((tangle, message));
            }
        }
    }

    /// Tells whether all `recipients` have recently requested the banned bytes of `tangle`, and asks those that have not.
    pub fn poll_recipients(&mut self, context: &mut Context, tangle: &TangleId, recipients: &RelaySet) -> bool {
        for &relay in recipients {
            self.sent_takeovers.entry((relay, *tangle)).or_insert_with(|| {
                context.send_repair_message(relay, RepairMessage::Retained(RetainedMessage::TakeOver(*tangle)));
                SentTakeover { time: context.now.monotonic, is_answered: false }
            });
        }
        recipients.iter().all(|&relay| self.sent_takeovers[&(relay, *tangle)].is_answered)
    }

    pub fn handle_answer(&mut self, now: Duration, relay: RelayId, tangle: TangleId) {
        self.sent_takeovers
            .entry((relay, tangle))
            .and_modify(|sent| *sent = SentTakeover { time: now, is_answered: true });
    }

    /// The answer follows a commit, and so the announcement of the fetch on the handoff's channel.
    pub fn handle_takeover(&mut self, context: &mut Context, relay: RelayId, tangle: TangleId) {
        let store = context.engine.get_store_mut();
        let barrier = match store.try_read(|store| store.request_all_retained_copies(&tangle)) {
            Poll::Ready(Ok(())) => Some(store.request_barrier()),
            Poll::Pending => None,
            Poll::Ready(Err(error)) => {
                tracing::debug!(%tangle, %error, "cannot request the retained copies of a handoff");
                self.received_takeovers.remove(&(relay, tangle));
                return;
            }
        };
        self.received_takeovers.insert((relay, tangle), barrier);
    }

    pub fn handle_store_event(&mut self, context: &mut Context, event: &StoreEvent) {
        match event {
            StoreEvent::Loaded { .. } => {
                for (tangle, message) in std::mem::take(&mut self.parked_messages) {
                    self.handle_request(context, tangle, vec![message]);
                }
                for ((relay, tangle), _) in Vec::from_iter(self.received_takeovers.extract_if(.., |_, it| it.is_none()))
                {
                    self.handle_takeover(context, relay, tangle);
                }
            }
            StoreEvent::BarrierReached { barrier } => {
                for ((relay, tangle), _) in self.received_takeovers.extract_if(.., |_, it| *it == Some(*barrier)) {
                    context.send_repair_message(relay, RepairMessage::Retained(RetainedMessage::TakingOver(tangle)));
                }
            }
            _ => {}
        }
    }

    pub fn remove_relay(&mut self, relay: RelayId) {
        self.sent_takeovers.retain(|(recipient, _), _| *recipient != relay);
        self.received_takeovers.retain(|(sender, _), _| *sender != relay);
    }
}
