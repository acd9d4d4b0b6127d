//! Offers of checkpoints, and inventories: the offers of all tangles that one relay should hold.

use std::cmp::Ordering;
use std::task::Poll;
use std::time::Duration;

use tangle_core::{Checkpoint, Graph, TangleId};
use tangle_store::Store;

use super::Replication;
use super::content::lacks_content;
use super::disk::get_known_roster_version;
use super::legacy::StoreClaim;
use super::message::{InventoryRequest, Offer, OfferKind, RepairMessage};
use crate::context::Context;
use crate::limits::{BATCH_TANGLES, MAX_OFFER_HEADS, OFFER_DEFERRAL, OFFER_QUEUE_BYTES};
use crate::message::RelayMessage;
use crate::placement::RelayId;

/// The delay before offers are tried again, if the send queue is full or a checkpoint is being loaded.
const RETRY_DELAY: Duration = Duration::from_millis(10);

impl Replication {
    pub(super) fn request_inventory(&mut self, context: &mut Context, relay: RelayId, base_version: Option<u64>) {
        self.send_roster_signature(context, relay);
        let peer = &mut self.peers[relay.to_index()];
        let base_version = base_version.filter(|_| peer.has_inventory);
        (peer.request_number, peer.has_inventory, peer.listing) = (peer.request_number + 1, false, None);
        peer.is_inventory_fetched = false;
        let (number, roster_version) =
            (peer.request_number, get_known_roster_version(context.mesh, context.engine.get_store()));
        let remembered = self.history.get_report(context.engine.get_store(), &context.mesh.get_key(relay));
        let request = InventoryRequest { number, roster_version, base_version };
        context.send_repair_message(relay, RepairMessage::InventoryRequest { request, remembered });
    }

    pub(super) fn handle_offer(&mut self, context: &mut Context, relay: RelayId, mut offer: Offer) {
        let tangle = offer.tangle;
        let state = self.tangles.get_or_add_state(&tangle);
        state.demand_time = context.now.monotonic;
        if state.peers.is_empty() && has_offered_posts(context.engine.get_store_mut(), &offer) {
            return self.outbox.get_batch(relay).confirmations.push(tangle);
        }
        let (replica, peer) = (state.get_or_add_replica(relay), &mut self.peers[relay.to_index()]);
        if offer.kind == OfferKind::Inventory {
            peer.inventory_tangles.insert(tangle);
            replica.late_offer_time = replica.channel.and(replica.late_offer_time.or(Some(context.now.monotonic)));
        }
        let kind = offer.kind;
        if let Some(earlier) = &replica.offer {
            (offer.kind, offer.byte_count) = (earlier.kind.min(kind), earlier.byte_count.max(offer.byte_count));
        }
        replica.offer = Some(offer);
        self.add_content_fetch(context.now.monotonic, (relay, &tangle), Some(kind));
        self.resolve_offers(context, &tangle);
        // The open reads now wait for the fetch, which must not stay in the background.
        if self.reads.find_reads(&tangle).is_some() && self.awaits_inventory_offer(context.mesh, &tangle, &[]) {
            self.prepare_to_serve(context, &tangle, true);
        }
        // After the loss of a zone, a substitute is offered thousands of copies.
        match kind == OfferKind::Update || self.tangles.list_homes(context.mesh, &tangle).contains(&RelayId::LOCAL) {
            true => self.schedule.mark_due(&tangle),
            false => self.schedule.mark_due_in_background(&tangle),
        }
    }

    /// Ends the first stage of the offers whose posts are here, or that a synced channel is bringing, and then the second.
    pub(super) fn resolve_offers(&mut self, context: &mut Context, tangle: &TangleId) {
        let Some(state) = self.tangles.find_state_mut(tangle) else { return };
        let mut has_resolved_offer = false;
        for replica in &mut state.peers {
            let store = context.engine.get_store_mut();
            let is_fetched = replica.is_synced && replica.late_offer_time.is_none();
            let offer = replica.offer.take_if(|offer| is_fetched || has_offered_posts(store, offer));
            replica.late_offer_time.take_if(|_| replica.offer.is_none());
            has_resolved_offer |= offer.is_some();
            let peer = &mut self.peers[replica.relay.to_index()];
            self.epoch.is_progress_stale |=
                offer.is_some() && peer.inventory_tangles.remove(tangle) && peer.inventory_tangles.is_empty();
        }
        if has_resolved_offer {
            self.repeat_completeness_check(context.mesh, tangle);
        }
        self.resolve_content_fetches(context, tangle);
    }

    /// Forgets the offer of `tangle` from `relay`, if `is_discarded` holds for its kind.
    pub(super) fn discard_offer(&mut self, relay: RelayId, tangle: &TangleId, is_discarded: fn(OfferKind) -> bool) {
        if self.remove_content_fetch((relay, tangle), is_discarded).is_some() {
            let replica = self.tangles.get_or_add_state(tangle).get_or_add_replica(relay);
            (replica.offer, replica.late_offer_time) = (None, None);
            self.peers[relay.to_index()].inventory_tangles.remove(tangle);
            self.schedule.mark_due_in_background(tangle);
        }
    }

    /// Sends one batch to each relay whose offers are due, and four times `batch_size` offers in all.
    pub(super) fn send_offers(&mut self, context: &mut Context, batch_size: usize) {
        let now = context.now.monotonic;
        let mut budget = 4 * batch_size;
        let due_queues: Vec<_> = self.outbox.offer_queues.extract_if(.., |_, queue| queue.send_time <= now).collect();
        for (relay, mut queue) in due_queues {
            let Some(peer_connection) = context.mesh.get_connection(relay) else { continue };
            if context.io.get_queued_bytes(peer_connection.id) > OFFER_QUEUE_BYTES {
                queue.send_time = now + RETRY_DELAY;
                self.outbox.offer_queues.insert(relay, queue);
                continue;
            }
            let tangles: Vec<_> = std::iter::from_fn(|| queue.pop_offer()).take(budget.min(BATCH_TANGLES)).collect();
            budget -= tangles.len();
            let mut offers = Vec::new();
            for (tangle, kind) in tangles {
                match context.engine.get_store_mut().try_read(|store| store.get_durable_checkpoint(&tangle)) {
                    Poll::Ready(result) => offers.extend(self.create_offer(context, relay, &tangle, kind, result.ok())),
                    // An inventory that ended without this offer would make its receiver current without the posts.
                    Poll::Pending => {
                        queue.requeue_offer(tangle, kind);
                        queue.send_time = now + RETRY_DELAY;
                    }
                }
            }
            if !offers.is_empty() {
                context.counters.offer_count += offers.len() as u64;
                // The home that got these posts from a device has normally sent them to `relay` too.
                let is_routine = offers.iter().all(|offer| {
                    let homes = self.tangles.list_homes(context.mesh, &offer.tangle);
                    offer.kind == OfferKind::Update && homes.iter().all(|&home| context.mesh.is_available(home))
                });
                let message = RelayMessage::Repair(RepairMessage::Offers(offers));
                match is_routine {
                    true => context.send_deferred_to_relay(relay, &message, OFFER_DEFERRAL),
                    false => context.send_to_relay(relay, &message),
                }
            }
            if let Some(number) = queue.inventory_end.take_if(|_| queue.inventory.is_empty()) {
                let (roster_version, claim) = (context.mesh.get_roster_version(), StoreClaim::new(context.mesh));
                let end = RepairMessage::InventoryEnd { number, roster_version, claim, removed_relay_count: 0 };
                context.send_repair_message(relay, end);
            }
            if let Some(end) = queue.listing_end.take_if(|_| queue.inventory.is_empty()) {
                context.send_repair_message(relay, end);
            }
            if !queue.inventory.is_empty() || !queue.offers.is_empty() {
                self.outbox.offer_queues.insert(relay, queue);
            }
        }
    }

    fn create_offer(
        &mut self,
        context: &mut Context,
        relay: RelayId,
        tangle: &TangleId,
        kind: OfferKind,
        checkpoint: Option<Checkpoint>,
    ) -> Option<Offer> {
        let store = context.engine.get_store_mut();
        // The receiver leaves any other offer to an open channel, and does not wait for the posts on their way.
        if let Some(state) = self.tangles.find_state_mut(tangle)
            && (kind == OfferKind::Inventory || state.get_channel(relay).is_none())
        {
            state.unoffered_homes.retain(|home| *home != relay);
        }
        let Some(checkpoint) = checkpoint.filter(|found| found.count > 0) else {
            self.tangles.find_state_mut(tangle)?.unconfirmed.retain(|other| *other != relay);
            return None;
        };
        let list_heads = |graph: &Graph| {
            let heads = (graph.get_head_count() <= MAX_OFFER_HEADS && graph.do_heads_cover_log())
                .then(|| graph.list_heads())?;
            let is_complete =
                heads.len() == graph.get_head_count() && heads.iter().all(|&head| head < checkpoint.count);
            is_complete.then(|| heads.into_iter().map(|index| graph.get_id(index)).collect())
        };
        // The heads are not worth opening a graph: the digests of an idle tangle almost always match.
        let is_active = self.tangles.find_state(tangle).is_some_and(|state| !state.activity_time.is_zero());
        let heads = if is_active && store.is_graph_open(tangle) {
            store.read_graph(tangle, list_heads).ok().flatten()
        } else {
            None
        };
        let homes =
            self.tangles.find_state_mut(tangle).map(|state| context.mesh.get_homes(&tangle.0, &mut state.homes));
        let needs_size = kind != OfferKind::Update || homes.is_some_and(|homes| !homes.contains(&relay));
        Some(Offer {
            tangle: *tangle,
            kind,
            count: checkpoint.count,
            digest: checkpoint.digest,
            heads: heads.unwrap_or_default(),
            byte_count: if needs_size { store.get_stored_bytes(tangle) } else { 0 },
            is_current: false,
        })
    }
}

/// Tells whether the offered set is the committed log here or, as far as that is cheap to see, a part of it.
fn has_offered_posts(store: &mut Store, offer: &Offer) -> bool {
    // A checkpoint does not show which bodies its relay has, but a channel fetches them.
    if lacks_content(store, &offer.tangle) {
        return false;
    }
    let count = store.get_committed_log(&offer.tangle).len();
    if (offer.heads.is_empty() || offer.count >= count)
        && offer.count > 0
        && has_prefix(store, &offer.tangle, offer.count, &offer.digest)
    {
        return true;
    }
    let has_heads =
        |graph: &Graph| offer.heads.iter().all(|id| graph.get_index(id).is_some_and(|index| index < graph.len()));
    !offer.heads.is_empty() && offer.count <= count && store.read_graph(&offer.tangle, has_heads).ok() == Some(true)
}

/// Tells whether the first `count` committed entries are known to have `digest`.
pub(super) fn has_prefix(store: &mut Store, tangle: &TangleId, count: u32, digest: &[u8; 32]) -> bool {
    let checkpoint = match count.cmp(&store.get_committed_log(tangle).len()) {
        _ if count == 0 => return true,
        Ordering::Greater => None,
        Ordering::Equal => store.get_durable_checkpoint(tangle).ok(),
        Ordering::Less => store.read_graph(tangle, |graph| graph.get_checkpoint(count.min(graph.len()))).ok(),
    };
    checkpoint.is_some_and(|checkpoint| checkpoint.digest == *digest)
}
