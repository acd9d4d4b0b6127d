//! The repair messages that wait to be batched for each other relay.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tangle_core::TangleId;
use tangle_fleet::Stamp;
use tangle_sync::limits::WRITE_SLOT;
use tangle_sync::round_down_time;

use super::message::{Ballot, OfferKind, RepairMessage, Vote};
use crate::context::Context;
use crate::limits::{BATCH_TANGLES, OFFER_DELAY};
use crate::placement::RelayId;

/// The offers for one relay. Their checkpoints are read when they are sent.
pub(super) struct OfferQueue {
    pub send_time: Duration,
    /// The tangles of an inventory that are still to be offered, and the request number that ends it.
    pub inventory: VecDeque<TangleId>,
    pub inventory_end: Option<u64>,
    /// The end of a listing, which follows those.
    pub listing_end: Option<RepairMessage>,
    pub offers: BTreeMap<TangleId, OfferKind>,
}

impl OfferQueue {
    pub fn pop_offer(&mut self) -> Option<(TangleId, OfferKind)> {
        match self.inventory.pop_front() {
            Some(tangle) => Some((tangle, OfferKind::Inventory)),
            None if self.inventory_end.is_some() => None,
            None => self.offers.pop_first(),
        }
    }

    pub fn requeue_offer(&mut self, tangle: TangleId, kind: OfferKind) {
        match kind {
            OfferKind::Inventory => self.inventory.push_back(tangle),
            _ => _ = self.offers.insert(tangle, kind),
        }
    }
}

/// What the next flush sends to one relay.
#[derive(Default)]
pub(super) struct Batch {
    pub confirmations: Vec<TangleId>,
    pub releases: Vec<TangleId>,
    pub discards: Vec<TangleId>,
    pub vote_requests: Vec<(TangleId, Ballot)>,
    pub votes: Vec<(Vote, Stamp)>,
    pub refused_votes: Vec<(TangleId, Ballot)>,
}

#[derive(Default)]
pub(super) struct Outbox {
    pub offer_queues: BTreeMap<RelayId, OfferQueue>,
    batches: BTreeMap<RelayId, Batch>,
}

impl Outbox {
    pub fn get_offer_queue(&mut self, relay: RelayId, now: Duration) -> &mut OfferQueue {
        self.offer_queues.entry(relay).or_insert_with(|| OfferQueue {
            // The queues of all relays then share their wake-ups.
            send_time: round_down_time(now + OFFER_DELAY + WRITE_SLOT / 2, WRITE_SLOT),
            inventory: VecDeque::new(),
            inventory_end: None,
            listing_end: None,
            offers: BTreeMap::new(),
        })
    }

    pub fn queue_offer(&mut self, context: &Context, relay: RelayId, tangle: &TangleId, kind: OfferKind) {
        if context.mesh.is_available(relay) {
            let queued_kind = self.get_offer_queue(relay, context.now.monotonic).offers.entry(*tangle).or_insert(kind);
            *queued_kind = kind.min(*queued_kind);
        }
    }

    /// Tells `relay` that it need not copy or keep `tangle`.
    pub fn queue_release(&mut self, relay: RelayId, tangle: &TangleId) {
        if let Some(queue) = self.offer_queues.get_mut(&relay) {
            queue.offers.remove(tangle);
        }
        self.get_batch(relay).releases.push(*tangle);
    }

    pub fn get_batch(&mut self, relay: RelayId) -> &mut Batch {
        self.batches.entry(relay).or_default()
    }

    pub fn remove_relay(&mut self, relay: RelayId) {
        self.offer_queues.remove(&relay);
        self.batches.remove(&relay);
    }

    pub fn send_batches(&mut self, context: &mut Context) {
        let roster_version = context.mesh.get_roster_version();
        for (relay, batch) in std::mem::take(&mut self.batches) {
            let has_stamps = context.mesh.has_fleet_log_feature(relay);
            let votes = split_items(&batch.votes).map(|votes| match has_stamps {
                true => RepairMessage::StampedVotes(votes),
                false => {
                    RepairMessage::Votes { roster_version, votes: votes.into_iter().map(|(vote, _)| vote).collect() }
                }
            });
            let messages = votes
                .chain(split_items(&batch.refused_votes).map(RepairMessage::VotesRefused))
                .chain(split_items(&batch.vote_requests).map(RepairMessage::RequestVotes))
                .chain(split_items(&batch.confirmations).map(RepairMessage::Confirm))
                .chain(split_items(&batch.releases).map(RepairMessage::Release))
                .chain(split_items(&batch.discards).map(RepairMessage::Discarded));
            messages.for_each(|message| context.send_repair_message(relay, message));
        }
    }
}

fn split_items<T: Clone>(items: &[T]) -> impl Iterator<Item = Vec<T>> {
    items.chunks(BATCH_TANGLES).map(<[T]>::to_vec)
}
