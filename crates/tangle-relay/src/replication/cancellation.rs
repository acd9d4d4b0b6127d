//! Ending a copy that no absence needs any more, or that a second channel repeats. A substitute hands off the part that it has.

use tangle_core::TangleId;

use super::Replication;
use super::message::OfferKind;
use super::tangles::{Direction, Replica, TangleState};
use crate::context::Context;
use crate::limits::{HANDOFF_DELAY, MAX_EARLY_INCLUSION_TANGLE_BYTES};
use crate::mesh::Mesh;
use crate::placement::RelayId;

impl TangleState {
    /// Tells whether `relay` is a home or should have a copy, in this relay's view.
    pub fn is_copy_expected(&mut self, mesh: &Mesh, tangle: &TangleId, relay: RelayId) -> bool {
        mesh.get_homes(&tangle.0, &mut self.homes).contains(&relay)
            || mesh.list_active(&tangle.0, &mut self.homes).contains(&relay)
            || mesh.list_holders(&tangle.0, &mut self.homes).contains(&relay)
    }
}

impl Replica {
    /// Tells whether this relay has offered far more than the `stored_bytes` of the local copy.
    pub fn has_large_backlog(&self, stored_bytes: u64) -> bool {
        self.offer.as_ref().is_some_and(|offer| offer.byte_count > stored_bytes + MAX_EARLY_INCLUSION_TANGLE_BYTES)
    }

    /// Tells whether this relay has opened the channel for a copy, and still receives its first transfer.
    pub fn has_running_fetch(&self) -> bool {
        self.channel.is_some_and(|channel| channel.is_opener)
            && !self.is_synced
            && !self.is_handoff
            && self.direction != Direction::Outbound
    }
}

impl Replication {
    /// Ends this relay's fetch of a large backlog while a channel that another relay has opened brings the same.
    /// The offer stays, and is fetched afterwards if it has more.
    pub(super) fn cancel_duplicate_fetch(&mut self, context: &mut Context, tangle: &TangleId) {
        let state = self.tangles.get_or_add_state(tangle);
        let is_sending_backlog = |peer: &Replica| {
            peer.channel.is_some_and(|channel| !channel.is_opener)
                && (peer.direction, peer.is_synced) == (Direction::Both, false)
                && peer.has_large_backlog(context.engine.get_store().get_stored_bytes(tangle))
                && context.mesh.has_included_store(peer.relay)
        };
        if state.peers.len() < 2
            || context.mesh.is_included(RelayId::LOCAL)
            || !state.peers.iter().any(is_sending_backlog)
        {
            return;
        }
        let fetches = state.peers.iter().filter(|peer| peer.offer.is_some() && peer.has_running_fetch());
        for (relay, channel) in Vec::from_iter(fetches.filter_map(|peer| Some((peer.relay, peer.channel?)))) {
            self.close_channel(context, tangle, channel);
            self.offer_update(context, relay, tangle);
        }
    }

    /// Discards the offers of `tangle` and then ends its fetches, each once nobody has asked for it in [`HANDOFF_DELAY`].
    /// A relay that sees other absences repeats its offer in between.
    pub(super) fn cancel_obsolete_copy(&mut self, context: &mut Context, tangle: &TangleId) {
        let (state, mesh, now) = (self.tangles.get_or_add_state(tangle), &*context.mesh, context.now.monotonic);
        let replica_count = state.peers.iter().filter(|peer| peer.channel.is_some()).count();
        let is_obsolete = now >= state.demand_time + HANDOFF_DELAY
            && state.peers.iter().any(|peer| peer.offer.is_some() || peer.has_running_fetch())
            && !state.is_copy_expected(mesh, tangle, RelayId::LOCAL)
            && state.watcher_count == 0
            && context.engine.list_channels(tangle).len() <= replica_count
            && !self.damaged_tangles.contains(tangle);
        if !is_obsolete {
            return;
        }
        // A listing's offer ends with the next listing. An earlier release would not repeat a discarded offer.
        let is_discarded = |peer: &&Replica| {
            peer.offer.is_some()
                && peer.content.as_ref().is_some_and(|content| content.kind != OfferKind::Inventory)
                && mesh.has_fleet_log_feature(peer.relay)
        };
        let relays = Vec::from_iter(state.peers.iter().filter(is_discarded).map(|peer| peer.relay));
        let unoffered = state.peers.iter().filter(|peer| peer.content.is_none() && peer.has_running_fetch());
        let channels = Vec::from_iter(unoffered.filter_map(|peer| Some((peer.relay, peer.channel?))));
        if !relays.is_empty() {
            state.demand_time = now;
        }
        for relay in relays {
            self.discard_offer(relay, tangle, |_| true);
            self.outbox.get_batch(relay).discards.push(*tangle);
        }
        for (relay, channel) in channels {
            self.close_channel(context, tangle, channel);
            // Posts of this relay's devices may have been on their way.
            self.offer_update(context, relay, tangle);
        }
    }
}
