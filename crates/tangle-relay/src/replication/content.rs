//! The content of a copy: the bodies and parts of its posts, such as files, edits and envelopes.
//!
//! An offer has two stages. Its posts and the content that every reader needs make the tangle current. The copy is whole
//! only after the second stage, in which this relay asks the offering one for everything else that it lacks. That stage
//! ends with the answers, so a part that no relay has delays nothing. Confirmations, checkpoints, readiness and the status
//! all wait for it.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_store::Store;
use tangle_sync::Engine;

use super::Replication;
use super::message::OfferKind;
use super::tangles::{Direction, LocalCopy, Replica};
use crate::context::Context;
use crate::limits::MAX_COUNTED_COPY_LAG;
use crate::mesh::Mesh;
use crate::placement::RelayId;

/// Exists while another relay may have content of a tangle that this one lacks.
#[derive(Debug)]
pub(super) struct ContentFetch {
    pub kind: OfferKind,
    /// Whether the other relay awaits a confirmation.
    pub is_offered: bool,
    /// Whether it has offered the tangle outside an inventory or a listing too, because this relay should copy it now.
    pub is_copy_requested: bool,
    pub start_time: Duration,
    /// Whether the present channel has been told to report the end of its fetch.
    pub is_awaited: bool,
}

/// Tells whether a post of `tangle` may lack its body or a part.
pub(super) fn lacks_content(store: &Store, tangle: &TangleId) -> bool {
    !matches!(store.find_newest_missing_body(tangle, u32::MAX), Ok(None))
}

impl Replica {
    /// Tells whether posts or content must be fetched from this relay, and no channel has begun to bring the content.
    pub fn needs_transfer(&self) -> bool {
        self.offer.is_some() || (self.content.is_some() && !self.is_synced)
    }

    /// Tells whether this relay has a disk fault, and is asked for content that it has not offered. It may never answer.
    pub fn is_fallback_source(&self, mesh: &Mesh) -> bool {
        self.offer.is_none()
            && self.content.as_ref().is_some_and(|content| !content.is_offered)
            && !mesh.is_available(self.relay)
    }

    /// Tells whether the channel to this relay may be about to bring content of `tangle` that every reader needs, such as
    /// the text of a restored post.
    pub fn awaits_required_content(&self, engine: &mut Engine, tangle: &TangleId) -> bool {
        let Some(channel) = self.channel.filter(|_| self.direction != Direction::Outbound) else { return false };
        (engine.get_store().has_unapplied_changes(tangle) || lacks_content(engine.get_store(), tangle))
            && (!self.is_synced || engine.watch_required_fetch(channel))
    }

    /// Tells whether this relay may have something that the local copy should have by `now`. A substitute's first copy
    /// is paced, and the relay that offers it counts it as absent.
    pub fn is_ahead(&self, engine: &Engine, now: Duration) -> bool {
        let is_overdue = |start_time| now >= start_time + MAX_COUNTED_COPY_LAG;
        match self.content.as_ref().map(|content| (content.kind, content.start_time)) {
            Some((OfferKind::Inventory, _)) => true,
            Some((OfferKind::Update, start_time)) if is_overdue(start_time) => true,
            _ => self.channel.and_then(|channel| engine.get_fetch_start_time(channel)).is_some_and(is_overdue),
        }
    }
}

impl Replication {
    /// Records that `relay` may have content of `tangle` that this relay lacks. `offer_kind` is set if it has said so.
    pub(super) fn add_content_fetch(
        &mut self,
        now: Duration,
        (relay, tangle): (RelayId, &TangleId),
        offer_kind: Option<OfferKind>,
    ) {
        let kind = offer_kind.unwrap_or(OfferKind::Update);
        let replica = self.tangles.get_or_add_state(tangle).get_or_add_replica(relay);
        let content = replica.content.get_or_insert(ContentFetch {
            kind,
            is_offered: false,
            is_copy_requested: false,
            start_time: now,
            is_awaited: false,
        });
        (content.kind, content.is_awaited) = (content.kind.min(kind), false);
        content.is_offered |= offer_kind.is_some();
        content.is_copy_requested |= matches!(offer_kind, Some(OfferKind::Copy(_)));
        let peer = &mut self.peers[relay.to_index()];
        peer.content_tangles.insert(*tangle);
        peer.inventory_content_tangles.extend((kind == OfferKind::Inventory).then_some(*tangle));
    }

    /// Ends the fetch of `tangle` from `relay`, if `is_removed` holds for its kind, and returns it.
    pub(super) fn remove_content_fetch(
        &mut self,
        (relay, tangle): (RelayId, &TangleId),
        is_removed: fn(OfferKind) -> bool,
    ) -> Option<ContentFetch> {
        let replica = self.tangles.find_state_mut(tangle)?.peers.iter_mut().find(|peer| peer.relay == relay)?;
        let content = replica.content.take_if(|content| is_removed(content.kind))?;
        let peer = &mut self.peers[relay.to_index()];
        peer.content_tangles.remove(tangle);
        self.epoch.is_progress_stale |=
            peer.inventory_content_tangles.remove(tangle) && peer.inventory_content_tangles.is_empty();
        Some(content)
    }

    /// Ends the fetches that can bring nothing more, and confirms their offers.
    pub(super) fn resolve_content_fetches(&mut self, context: &mut Context, tangle: &TangleId) {
        let Some(state) = self.tangles.find_state_mut(tangle) else { return };
        let mut resolved = Vec::new();
        for replica in state.peers.iter_mut().filter(|replica| replica.offer.is_none()) {
            let Some(content) = &mut replica.content else { continue };
            let channel = replica.channel.filter(|_| replica.is_synced);
            if let Some(channel) = channel.filter(|_| !content.is_awaited) {
                content.is_awaited = true;
                context.engine.await_fetch(channel);
            }
            // A channel that has just ended has no fetch either.
            let is_fetched = |channel| {
                context.engine.get_tangle(channel).is_some()
                    && !context.engine.is_fetch_awaited(channel)
                    && !context.engine.is_refusing_uploads(channel)
            };
            if channel.map_or_else(|| !lacks_content(context.engine.get_store(), tangle), is_fetched) {
                resolved.push(replica.relay);
            }
        }
        for relay in resolved {
            if self.remove_content_fetch((relay, tangle), |_| true).is_some_and(|content| content.is_offered) {
                self.outbox.get_batch(relay).confirmations.push(*tangle);
            }
        }
    }

    pub fn handle_finished_fetch(&mut self, context: &mut Context, tangle: &TangleId) {
        self.count_pending_votes(context, tangle);
        self.schedule.mark_due(tangle);
    }

    /// Asks the other holders of `tangle` for content that has begun to be missing, as after damage or a restore.
    pub(super) fn request_content(&mut self, context: &Context, tangle: &TangleId) {
        let Some(state) = self.tangles.find_state_mut(tangle).filter(|state| state.copy != LocalCopy::Empty) else {
            return;
        };
        let mut relays = context.mesh.list_active(&tangle.0, &mut state.homes);
        relays.extend(state.targets.relays.iter().copied());
        // A home with a disk fault may still have the only intact copy.
        relays.extend(context.mesh.get_homes(&tangle.0, &mut state.homes).iter().copied());
        relays.retain(|relay| *relay != RelayId::LOCAL && context.mesh.get_connection(*relay).is_some());
        relays.into_iter().for_each(|relay| self.add_content_fetch(context.now.monotonic, (relay, tangle), None));
        self.schedule.mark_due(tangle);
    }

    /// Follows a commit of content, which no checkpoint shows.
    pub(super) fn offer_content(&mut self, context: &mut Context, tangle: &TangleId) {
        let state = self.tangles.get_or_add_state(tangle);
        state.peers.iter_mut().for_each(|replica| replica.opened_count = None);
        self.offer_copy(context, tangle);
    }
}
