//! Keeping a stored tangle's targets up to date, and offering it to those that get its posts by no channel.

use tangle_core::TangleId;

use super::Replication;
use super::message::OfferKind;
use super::tangles::{LocalCopy, Replica, TangleState, TangleTable};
use crate::context::Context;
use crate::limits::SMALL_TANGLE_BYTES;
use crate::mesh::CopyReason;
use crate::placement::{RelayId, RelaySet};

impl TangleState {
    pub fn mark_unconfirmed(&mut self, relay: RelayId) {
        if !self.unconfirmed.contains(&relay) {
            self.unconfirmed.push(relay);
        }
    }
}

impl Replication {
    /// Offers the tangle to its new substitutes, and releases its former ones. A new home asks for an inventory.
    pub(super) fn update_targets(&mut self, context: &Context, tangle: &TangleId) {
        let Some(state) = self.tangles.find_state_mut(tangle) else { return };
        let is_small = || context.engine.get_store().get_stored_bytes(tangle) <= SMALL_TANGLE_BYTES;
        let targets = context.mesh.list_targets(&tangle.0, &mut state.homes, is_small);
        let homes = RelaySet::from_slice(context.mesh.get_homes(&tangle.0, &mut state.homes));
        let substitutes: RelaySet = targets.relays.iter().copied().filter(|relay| !homes.contains(relay)).collect();
        let mut dependencies: RelaySet = homes.iter().chain(&substitutes).copied().collect();
        if !substitutes.is_empty() {
            dependencies.extend(context.mesh.list_skipped_relays(&tangle.0));
            dependencies.sort_unstable();
            dependencies.dedup();
        }
        dependencies.retain(|relay| *relay != RelayId::LOCAL);
        // Any relay that returns may become a target, or take the copy that this relay hands off.
        if targets.relays.len() < homes.len() || !targets.relays.contains(&RelayId::LOCAL) {
            dependencies.push(TangleTable::ANY_RELAY);
        }
        if state.copy != LocalCopy::Empty && state.targets != targets {
            let previous = std::mem::replace(&mut state.targets, targets);
            state.unconfirmed.retain(|relay| state.targets.relays.contains(relay));
            for &relay in previous.relays.iter().filter(|&&relay| relay != RelayId::LOCAL) {
                if !state.targets.relays.contains(&relay) && !homes.contains(&relay) {
                    self.outbox.queue_release(relay, tangle);
                }
            }
            for &relay in substitutes.iter().filter(|&&relay| relay != RelayId::LOCAL) {
                if !previous.relays.contains(&relay) || state.unconfirmed.contains(&relay) {
                    state.mark_unconfirmed(relay);
                    let kind = state.targets.reason.map_or(OfferKind::Update, OfferKind::Copy);
                    self.outbox.queue_offer(context, relay, tangle, kind);
                }
            }
        }
        self.tangles.set_dependencies(tangle, dependencies);
    }

    /// Follows a commit of new posts.
    pub(super) fn offer_commit(&mut self, context: &mut Context, tangle: &TangleId) {
        let (state, now) = (self.tangles.get_or_add_state(tangle), context.now.monotonic);
        for replica in &mut state.peers {
            let channel = replica.channel.filter(|&id| !context.engine.is_delivered(id));
            if let Some(offsets) = channel.and_then(|channel| context.engine.get_stream_offsets(channel)) {
                replica.unacknowledged.take_if(|(_, sent_bytes)| offsets.acknowledged_bytes > *sent_bytes);
                replica.unacknowledged.get_or_insert((now, offsets.sent_bytes));
            }
        }
        self.offer_copy(context, tangle);
    }

    /// Offers the copy of `tangle`, which has grown, to the relays that should have it and have no channel.
    pub(super) fn offer_copy(&mut self, context: &mut Context, tangle: &TangleId) {
        let state = self.tangles.get_or_add_state(tangle);
        state.activity_time = context.now.monotonic;
        state.unoffered_homes = context.mesh.get_homes(&tangle.0, &mut state.homes).clone();
        if state.peers.iter().any(|peer| peer.late_offer_time.is_some()) {
            self.schedule.mark_due(tangle);
        }
        if matches!(state.copy, LocalCopy::Empty | LocalCopy::HandedOff) {
            if std::mem::replace(&mut state.copy, LocalCopy::Stored) == LocalCopy::HandedOff {
                self.schedule.mark_due(tangle);
            }
            self.update_targets(context, tangle);
            self.is_syncing(context.mesh, tangle);
            self.completeness.start_check(context.mesh, tangle);
            let homes = self.tangles.list_homes(context.mesh, tangle);
            if !context.mesh.list_acting_substitutes(&tangle.0, &homes).is_empty() {
                self.listings.substituted_tangles.insert(*tangle);
            }
        }
        let state = self.tangles.get_or_add_state(tangle);
        let mut relays = context.mesh.list_active(&tangle.0, &mut state.homes);
        if !relays.contains(&RelayId::LOCAL) && !self.schedule.has_timer(tangle) {
            self.schedule.mark_due(tangle);
        }
        relays.extend(state.targets.relays.iter().copied().filter(|_| state.targets.reason.is_some()));
        relays.retain(|relay| *relay != RelayId::LOCAL && state.get_channel(*relay).is_none());
        // A channel to a partial copy would repeat the backlog: that of a home from the relay whose inventory has more, and
        // that of a substitute to the next substitute. A later commit, or the fetch from that relay, follows.
        let count = context.engine.get_store().get_committed_log(tangle).len();
        let is_ahead =
            |peer: &Replica| peer.has_inventory_offer() && peer.offer.as_ref().is_some_and(|offer| offer.count > count);
        if state.peers.iter().any(is_ahead) {
            let homes = RelaySet::from_slice(context.mesh.get_homes(&tangle.0, &mut state.homes));
            relays.retain(|relay| match homes.contains(&RelayId::LOCAL) {
                true => !state.find_replica(*relay).is_some_and(is_ahead),
                false => homes.contains(relay),
            });
        }
        relays.into_iter().for_each(|relay| self.offer_update(context, relay, tangle));
    }

    /// Offers the tangle to `relay` if that is active or a target.
    pub(super) fn offer_update(&mut self, context: &Context, relay: RelayId, tangle: &TangleId) {
        let (state, mesh) = (self.tangles.get_or_add_state(tangle), &*context.mesh);
        let kind = if mesh.get_homes(&tangle.0, &mut state.homes).contains(&relay) {
            OfferKind::Update
        } else if mesh.list_active(&tangle.0, &mut state.homes).contains(&relay) {
            // After a partition, the commits are mostly repairs, and the substitutes are about to be replaced by homes.
            if mesh.is_healing() { OfferKind::Copy(CopyReason::SingleCopy) } else { OfferKind::Update }
        } else if let Some(reason) = state.targets.reason.filter(|_| state.targets.relays.contains(&relay)) {
            OfferKind::Copy(reason)
        } else {
            return;
        };
        self.outbox.queue_offer(context, relay, tangle, kind);
    }
}
