//! Offers of checkpoints, and inventories: the offers of all tangles that one relay should hold.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_store::Store;
use tangle_sync::Readiness;

use super::Replication;
use super::former_homes::list_removed_relays;
use super::state::PeerState;
use crate::context::Context;
use crate::limits::{BATCH_TANGLES, MAX_OFFER_HEADS, OFFER_DELAY, OFFER_QUEUE_BYTES};
use crate::message::{Offer, RelayMessage, RepairMessage};
use crate::placement::RelayId;

/// The delay before offers are tried again on a link whose send queue is full.
const CONGESTION_DELAY: Duration = Duration::from_millis(10);

impl Replication {
    pub fn request_inventory(&mut self, context: &mut Context, relay: RelayId) {
        let peer = &mut self.peers[relay.to_index()];
        peer.request_number += 1;
        peer.has_inventory = false;
        let (number, roster_version) = (peer.request_number, context.mesh.get_roster_version());
        let remembered = self.history.get_report(context.engine.get_store(), &context.mesh.get_key(relay));
        let request = RepairMessage::InventoryRequest { number, roster_version, remembered };
        context.send_to_relay(relay, &RelayMessage::Repair(request));
    }

    pub fn handle_message(&mut self, context: &mut Context, relay: RelayId, message: RepairMessage) {
        tracing::trace!(relay = %context.mesh.get_key(relay), ?message, "received a repair message");
        let peer = &mut self.peers[relay.to_index()];
        match message {
            RepairMessage::InventoryRequest { number, roster_version, remembered } => {
                peer.inventory_request = Some((number, roster_version));
                self.scan.is_due = true;
                self.check_disk(context, relay, remembered);
            }
            RepairMessage::Unknown => {}
            RepairMessage::Handoff(tangle) => peer.announced_handoff = Some(tangle),
            RepairMessage::Progress(progress) => self.history.record_report(context.mesh.get_key(relay), progress),
            RepairMessage::Offers { offers, is_inventory } => {
                offers
                    .into_iter()
                    .filter(|offer| offer.heads.len() <= MAX_OFFER_HEADS)
                    .for_each(|offer| self.handle_offer(context, relay, offer, is_inventory));
            }
            RepairMessage::InventoryEnd { number, claim, removed_relays } if number == peer.request_number => {
                if !self.disk.has_kept_disk {
                    self.former_homes.merge_removed_relays(
                        context.engine.get_store_mut(),
                        context.mesh,
                        removed_relays,
                    );
                }
                self.record_claim(context.mesh, relay, claim);
                (self.scan.is_due, self.is_progress_stale) = (true, true);
            }
            RepairMessage::InventoryEnd { .. } => {}
            RepairMessage::Confirm(tangles) => {
                for tangle in tangles {
                    self.tangles.entry(tangle).and_modify(|state| state.unconfirmed.retain(|other| *other != relay));
                }
            }
        }
    }

    fn handle_offer(&mut self, context: &mut Context, relay: RelayId, offer: Offer, is_inventory: bool) {
        let tangle = offer.tangle;
        let state = self.tangles.entry(tangle).or_default();
        state.demand_time = context.now.monotonic;
        if state.peers.is_empty() && has_checkpoint(context.engine.get_store_mut(), &offer) {
            return self.confirm_offer(relay, &offer);
        }
        let replica = state.get_or_add_replica(relay);
        let was_inventory = matches!(replica.offer, Some((_, true)));
        replica.offer = Some((offer, is_inventory || was_inventory));
        self.peers[relay.to_index()].missing_count += usize::from(is_inventory && !was_inventory);
        self.resolve_offers(context, &tangle);
        self.due_reviews.insert(tangle);
    }

    /// Confirms the offers whose posts are here, or that a synced channel is bringing.
    pub(super) fn resolve_offers(&mut self, context: &mut Context, tangle: &TangleId) {
        let Some(state) = self.tangles.get_mut(tangle) else { return };
        let mut resolved = Vec::new();
        for replica in &mut state.peers {
            let store = context.engine.get_store_mut();
            let offer = replica.offer.take_if(|(offer, _)| replica.is_synced || has_checkpoint(store, offer));
            resolved.extend(offer.map(|offer| (replica.relay, offer)));
        }
        for (relay, (offer, is_inventory)) in resolved {
            let peer = &mut self.peers[relay.to_index()];
            peer.missing_count -= usize::from(is_inventory);
            self.is_progress_stale |= is_inventory && peer.missing_count == 0;
            self.confirm_offer(relay, &offer);
        }
    }

    /// Loads the graph if that may resolve an offer. A channel would load it too, and the sender's as well.
    pub(super) fn resolve_smaller_offers(&mut self, context: &mut Context, tangle: &TangleId) {
        let store = context.engine.get_store_mut();
        let count = store.get_durable_count(tangle);
        let mut offers = self.tangles[tangle].peers.iter().filter_map(|peer| peer.offer.as_ref());
        if store.get_loaded_graph(tangle).is_none()
            && !store.is_slow_to_load(tangle)
            && offers.any(|(offer, _)| offer.count < count)
            && store.get_graph(tangle).is_ok()
        {
            self.load_count += 1;
            self.resolve_offers(context, tangle);
        }
    }

    fn confirm_offer(&mut self, relay: RelayId, offer: &Offer) {
        self.peers[relay.to_index()].confirmations.push(offer.tangle);
        self.confirmation_recipients.insert(relay);
        if offer.is_current {
            self.inherit_currentness(&offer.tangle);
        }
    }

    pub(super) fn send_confirmations(&mut self, context: &mut Context) {
        for relay in std::mem::take(&mut self.confirmation_recipients) {
            for tangles in std::mem::take(&mut self.peers[relay.to_index()].confirmations).chunks(BATCH_TANGLES) {
                context.send_to_relay(relay, &RelayMessage::Repair(RepairMessage::Confirm(tangles.to_vec())));
            }
        }
    }

    /// Forgets the offers from and to a relay whose link is lost. A new link starts with inventories.
    pub(super) fn discard_offers(&mut self, relay: RelayId) {
        let peer = &mut self.peers[relay.to_index()];
        // An inventory that was not fetched in full is no evidence.
        let evidence = peer.evidence.filter(|_| peer.missing_count == 0);
        *peer = PeerState { request_number: peer.request_number, evidence, ..PeerState::default() };
        self.offer_recipients.remove(&relay);
        self.scan.cancel_inventory(relay);
        for (tangle, state) in &mut self.tangles {
            if state.peers.iter_mut().any(|replica| replica.relay == relay && replica.offer.take().is_some()) {
                self.due_reviews.insert(*tangle);
            }
        }
    }

    /// Offers a tangle with new posts to the active relays that get no posts from this one by a channel.
    pub(super) fn offer_commit(&mut self, context: &mut Context, tangle: &TangleId) {
        let state = self.tangles.entry(*tangle).or_default();
        (state.activity_time, state.has_posts) = (context.now.monotonic, true);
        let mut relays = context.mesh.list_active(&tangle.0, &mut state.homes);
        if !relays.contains(&RelayId::LOCAL) && state.review_time.is_none() {
            self.due_reviews.insert(*tangle);
        }
        relays.retain(|relay| *relay != RelayId::LOCAL && state.get_channel(*relay).is_none());
        // While links heal, the commits are mostly repairs, and the substitutes are about to be replaced by homes.
        let homes = context.mesh.get_homes(&tangle.0, &mut state.homes);
        if relays.iter().any(|relay| !homes.contains(relay)) && context.mesh.is_healing() {
            for &relay in relays.iter().filter(|relay| !homes.contains(relay)) {
                if !state.unconfirmed.contains(&relay) {
                    state.unconfirmed.push(relay);
                }
                self.pacer.copies.push_back((relay, *tangle));
            }
            relays.retain(|relay| homes.contains(relay));
        }
        relays.into_iter().for_each(|relay| self.queue_offer(context, relay, tangle));
    }

    pub(super) fn queue_offer(&mut self, context: &Context, relay: RelayId, tangle: &TangleId) {
        let peer = &mut self.peers[relay.to_index()];
        peer.offers.insert(*tangle);
        if self.offer_recipients.insert(relay) {
            peer.offer_time = context.now.monotonic + OFFER_DELAY;
        }
    }

    /// Sends one batch to each relay whose offers are due.
    pub(super) fn send_offers(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        let is_due = |relay: &&RelayId| self.peers[relay.to_index()].offer_time <= now;
        let mut budget = 4 * BATCH_TANGLES;
        for relay in self.offer_recipients.iter().filter(is_due).copied().collect::<Vec<_>>() {
            let peer = &mut self.peers[relay.to_index()];
            if context
                .mesh
                .get_link(relay)
                .is_some_and(|link| context.io.get_queued_bytes(link.connection) > OFFER_QUEUE_BYTES)
            {
                peer.offer_time = now + CONGESTION_DELAY;
                continue;
            }
            let is_inventory = !peer.inventory.is_empty() || peer.inventory_end.is_some();
            let next_tangle = || if is_inventory { peer.inventory.pop_front() } else { peer.offers.pop_first() };
            let tangles: Vec<_> = std::iter::from_fn(next_tangle).take(budget.min(BATCH_TANGLES)).collect();
            budget -= tangles.len();
            let offers: Vec<_> =
                tangles.iter().filter_map(|tangle| self.create_offer(context, relay, tangle)).collect();
            if !offers.is_empty() {
                context.send_to_relay(relay, &RelayMessage::Repair(RepairMessage::Offers { offers, is_inventory }));
            }
            let peer = &mut self.peers[relay.to_index()];
            if !peer.inventory.is_empty() {
                continue;
            }
            if let Some(number) = peer.inventory_end.take() {
                peer.inventory.shrink_to_fit();
                let removed_relays = list_removed_relays(context.engine.get_store());
                let end = RepairMessage::InventoryEnd { number, claim: self.disk, removed_relays };
                context.send_to_relay(relay, &RelayMessage::Repair(end));
            }
            if peer.offers.is_empty() {
                self.offer_recipients.remove(&relay);
            }
        }
    }

    fn create_offer(&mut self, context: &mut Context, relay: RelayId, tangle: &TangleId) -> Option<Offer> {
        let checkpoint =
            context.engine.get_store_mut().get_durable_checkpoint(tangle).ok().filter(|found| found.count > 0);
        let Some(checkpoint) = checkpoint else {
            self.tangles.get_mut(tangle)?.unconfirmed.retain(|other| *other != relay);
            return None;
        };
        let is_current = self.evaluate_readiness(context.mesh, tangle) == Readiness::Current;
        let graph = context.engine.get_store().get_loaded_graph(tangle);
        let graph = graph.filter(|graph| graph.len() == checkpoint.count && graph.get_head_count() <= MAX_OFFER_HEADS);
        let heads = graph
            .map(|graph| (graph, graph.list_heads()))
            .filter(|(graph, heads)| heads.len() == graph.get_head_count());
        let heads = heads
            .map_or_else(Box::default, |(graph, heads)| heads.into_iter().map(|index| graph.get_id(index)).collect());
        Some(Offer { tangle: *tangle, count: checkpoint.count, digest: checkpoint.digest, heads, is_current })
    }
}

/// Tells whether the offered set is the durable log here or, as far as that is cheap to see, a part of it.
fn has_checkpoint(store: &mut Store, offer: &Offer) -> bool {
    let durable_count = store.get_durable_count(&offer.tangle);
    let checkpoint = match offer.count.cmp(&durable_count) {
        std::cmp::Ordering::Greater => None,
        std::cmp::Ordering::Equal => store.get_durable_checkpoint(&offer.tangle).ok(),
        std::cmp::Ordering::Less if !offer.heads.is_empty() => {
            let Some(graph) = store.get_loaded_graph(&offer.tangle) else { return false };
            return offer.heads.iter().all(|id| graph.get_index(id).is_some_and(|index| index < durable_count));
        }
        std::cmp::Ordering::Less => {
            store.get_loaded_graph(&offer.tangle).map(|graph| graph.get_checkpoint(offer.count))
        }
    };
    checkpoint.is_some_and(|checkpoint| checkpoint.digest == offer.digest)
}
