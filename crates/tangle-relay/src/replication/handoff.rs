//! Dropping a copy that belongs elsewhere, once three other relays have acknowledged all of it as durable.
//!
//! The copy goes over one-way channels, so that a busy tangle's handoff ends. Recipients request no bytes that their changes
//! ban. If they ban any, the sender therefore fetches their posts once, after the delivery, and then delivers again,
//! with the retained copies that result.

use tangle_core::TangleId;

use super::Replication;
use super::channels::has_delivered_log;
use super::message::{OfferKind, RepairMessage};
use super::retained::{RetainedMessage, accepts_retained_copies};
use super::tangles::{ChangeFetch, Direction, LocalCopy, TangleState, TangleTable};
use crate::context::Context;
use crate::limits::{HANDOFF_DELAY, QUORUM_COUNT};
use crate::mesh::{Mesh, Targets};
use crate::placement::{RelayId, RelaySet};

impl TangleState {
    /// Returns the relays that take this relay's copy, if it may be handed off. They include two homes. A store that has
    /// acted for the tangle keeps its copy until a checkpoint shows that its successors are complete.
    pub fn list_recipients(&mut self, mesh: &Mesh, tangle: &TangleId) -> Option<RelaySet> {
        let holders = mesh.list_holders(&tangle.0, &mut self.homes);
        let homes = mesh.get_homes(&tangle.0, &mut self.homes);
        let home_count = holders.iter().filter(|relay| homes.contains(relay)).count();
        let is_possible = !homes.is_empty()
            && holders.len() == homes.len()
            && holders.iter().all(|&relay| relay != RelayId::LOCAL && mesh.is_available(relay))
            && (home_count == homes.len() || (home_count >= QUORUM_COUNT && !mesh.is_healing()))
            && !mesh.get_intervals(&tangle.0, homes).is_copy_needed(mesh.fleet.get_store());
        is_possible.then_some(holders)
    }
}

impl Replication {
    pub(super) fn is_handoff_due(&mut self, context: &Context, tangle: &TangleId) -> bool {
        let (state, now) = (self.tangles.get_or_add_state(tangle), context.now.monotonic);
        // A relay that opened a channel to this one sees it as active, and would only copy the tangle back.
        if state.peers.iter().any(|peer| peer.channel.is_some_and(|channel| !channel.is_opener)) {
            state.demand_time = now;
        }
        // The fetch from a relay with a disk fault may never end.
        let is_healthy = context.mesh.is_available(RelayId::LOCAL) && self.damaged_tangles.is_empty();
        now >= state.demand_time + HANDOFF_DELAY
            && matches!(state.copy, LocalCopy::Empty | LocalCopy::Stored)
            && context.engine.get_store().contains_tangle(tangle)
            && state.list_recipients(context.mesh, tangle).is_some_and(|recipients| {
                // Such a relay is fetching the tangle from one source, and a handoff would send it all again.
                let is_fetching = |relay: &RelayId| {
                    !context.mesh.get_health(*relay).is_caught_up && state.unconfirmed.contains(relay)
                };
                let awaited = recipients.into_iter().filter(|_| is_healthy).find(is_fetching);
                awaited.inspect(|&relay| _ = self.awaited_recipients.insert(relay)).is_none()
            })
    }

    /// Runs once a tick, and checks the handoffs again if a relay that held some up has caught up.
    pub(super) fn resume_handoffs(&mut self, mesh: &Mesh) {
        if self.awaited_recipients.extract_if(.., |&relay| mesh.get_health(relay).is_caught_up).count() > 0 {
            let tangles = self.tangles.list_dependents([TangleTable::ANY_RELAY].into_iter());
            tangles.iter().for_each(|tangle| self.schedule.mark_due_in_background(tangle));
        }
    }

    pub(super) fn hand_off(&mut self, context: &mut Context, tangle: &TangleId) {
        let Some(recipients) = self.tangles.get_or_add_state(tangle).list_recipients(context.mesh, tangle) else {
            return;
        };
        let is_writable = context.mesh.is_available(RelayId::LOCAL);
        let change_fetch = self.tangles.get_or_add_state(tangle).change_fetch.filter(|_| is_writable);
        for &relay in &recipients {
            let state = self.tangles.get_or_add_state(tangle);
            if state.get_channel(relay).is_none() && context.now.monotonic >= state.retry_time {
                if change_fetch != Some(ChangeFetch::Running) {
                    context.send_repair_message(relay, RepairMessage::Handoff(*tangle));
                }
                if self.open_directed_channel(context, tangle, relay, (None, true)).is_some() {
                    self.tangles.get_or_add_state(tangle).get_or_add_replica(relay).is_handoff = true;
                }
            }
        }
        let state = self.tangles.get_or_add_state(tangle);
        let is_fetched = |relay: &RelayId| {
            let replica = state.find_replica(*relay).filter(|replica| replica.channel.is_some());
            replica.is_some_and(|replica| replica.is_synced || replica.direction == Direction::Outbound)
        };
        if is_writable && !recipients.iter().all(is_fetched) {
            return;
        }
        if change_fetch == Some(ChangeFetch::Running) {
            state.change_fetch = Some(ChangeFetch::Finished);
            return self.close_all_channels(context, tangle);
        }
        let is_confirmed = |relay: &RelayId| {
            state.get_channel(*relay).is_some_and(|channel| has_delivered_log(context.engine, channel))
        };
        if !recipients.iter().all(is_confirmed) {
            return;
        }
        if change_fetch == Some(ChangeFetch::Needed) {
            state.change_fetch = Some(ChangeFetch::Running);
            return self.close_all_channels(context, tangle);
        }
        let lacks_changes = !is_writable && state.change_fetch.is_some();
        if lacks_changes && !self.retained.requests.poll_recipients(context, tangle, &recipients) {
            return;
        }
        if !self.retained.hand_off(context, tangle, &recipients) {
            return;
        }
        tracing::debug!(%tangle, "handed off a copy");
        context.counters.handoff_count += 1;
        state.caught_up_epoch = 0;
        state.copy = LocalCopy::HandedOff;
        self.close_all_channels(context, tangle);
        self.drop_handed_off_copy(context, tangle);
    }

    fn close_all_channels(&mut self, context: &mut Context, tangle: &TangleId) {
        let state = self.tangles.get_or_add_state(tangle);
        for channel in state.peers.iter().filter_map(|peer| peer.channel).collect::<Vec<_>>() {
            self.close_channel(context, tangle, channel);
        }
    }

    /// The store refuses while a post of the tangle awaits its commit, which then makes the copy count as stored again.
    pub(super) fn drop_handed_off_copy(&mut self, context: &mut Context, tangle: &TangleId) {
        let state = self.tangles.get_or_add_state(tangle);
        if state.copy != LocalCopy::HandedOff {
            return;
        }
        if state.list_recipients(context.mesh, tangle).is_none() {
            state.copy = LocalCopy::Stored;
        } else if !context.engine.has_channels(tangle) && context.engine.get_store_mut().drop_tangle(tangle).is_ok() {
            self.complete_views.remove_view(context.engine.get_store_mut(), tangle);
            self.retained.handle_local_loss(context, tangle, &state.targets.relays);
            (state.copy, state.change_fetch, state.targets) = (LocalCopy::Empty, None, Targets::default());
        }
    }

    /// Views differ when a single connection is cut. A home declines a handoff that it would only undo.
    pub(super) fn handle_handoff(&mut self, context: &mut Context, relay: RelayId, tangle: &TangleId) {
        self.peers[relay.to_index()].announced_handoff = Some(*tangle);
        report_changes(context, relay, tangle);
        self.update_targets(context, tangle);
        self.offer_to_substitute_recipients(context, relay, tangle);
        if let Some(state) = self.tangles.find_state_mut(tangle)
            && state.targets.relays.contains(&relay)
            && context.mesh.get_homes(&tangle.0, &mut state.homes).contains(&RelayId::LOCAL)
        {
            context.send_repair_message(relay, RepairMessage::Retain(*tangle));
        }
    }

    /// A home offers its copy to the other recipients of the handoff from `sender`, whose own may be partly unreadable.
    fn offer_to_substitute_recipients(&mut self, context: &Context, sender: RelayId, tangle: &TangleId) {
        let Some(state) = self.tangles.find_state_mut(tangle).filter(|state| state.copy == LocalCopy::Stored) else {
            return;
        };
        // The sender may count a home as absent a moment before this relay does.
        let holders = context.mesh.list_available(&tangle.0, &mut state.homes);
        let homes = context.mesh.get_homes(&tangle.0, &mut state.homes);
        if homes.contains(&RelayId::LOCAL) && !context.mesh.is_in_service(sender) {
            for relay in holders.into_iter().filter(|relay| !homes.contains(relay)) {
                self.outbox.queue_offer(context, relay, tangle, OfferKind::Update);
            }
        }
    }

    /// Follows a commit, which may have brought the first change while a handoff to this relay runs.
    pub(super) fn report_changes_to_handoffs(&mut self, context: &mut Context, tangle: &TangleId) {
        for peer in self.tangles.find_state(tangle).into_iter().flat_map(|state| &state.peers) {
            if peer.direction == Direction::Inbound && peer.channel.is_some_and(|channel| !channel.is_opener) {
                report_changes(context, peer.relay, tangle);
            }
        }
    }

    pub(super) fn handle_recipient_changes(&mut self, tangle: &TangleId) {
        if let Some(state) = self.tangles.find_state_mut(tangle) {
            state.change_fetch.get_or_insert(ChangeFetch::Needed);
        }
    }

    pub(super) fn handle_retain(&mut self, relay: RelayId, tangle: &TangleId) {
        if let Some(state) = self.tangles.find_state_mut(tangle).filter(|state| state.copy == LocalCopy::Stored) {
            state.copy = LocalCopy::RetainedFor(relay);
            self.schedule.mark_due(tangle);
        }
    }

    pub(super) fn handle_release(&mut self, relay: RelayId, tangle: &TangleId) {
        self.discard_offer(relay, tangle, |kind| kind != OfferKind::Inventory);
        if let Some(state) =
            self.tangles.find_state_mut(tangle).filter(|state| state.copy == LocalCopy::RetainedFor(relay))
        {
            state.copy = LocalCopy::Stored;
            self.schedule.mark_due_in_background(tangle);
        }
    }
}

fn report_changes(context: &mut Context, relay: RelayId, tangle: &TangleId) {
    let store = context.engine.get_store();
    // Most merge posts ban nothing, and the sender would finish a partial copy only to drop it.
    let may_ban_bytes = store.may_have_changes(tangle)
        && (store.has_pending_content(tangle) || store.may_have_withheld_entries(tangle));
    if may_ban_bytes && accepts_retained_copies(context.mesh, relay) {
        context.send_repair_message(relay, RepairMessage::Retained(RetainedMessage::HasChanges(*tangle)));
    }
}
