//! Listings: how a store lets the others copy it after it has adopted a membership.
//!
//! The inventory of a connection has offered each tangle to its homes. A listing adds only the tangles whose acting set
//! may have changed: for homes if they have grown since their last offer, and for substitutes in any case. Its end names
//! the store and its view.

use std::collections::BTreeSet;

use tangle_core::TangleId;
use tangle_fleet::LogId;

use super::Replication;
use super::message::RepairMessage;
use super::tangles::LocalCopy;
use crate::context::Context;
use crate::placement::{RelayId, RelaySet};

#[derive(Clone, Copy, PartialEq, Eq)]
struct ListedMembership {
    log: LogId,
    roster_version: u64,
    first_view: u64,
}

#[derive(Default)]
pub(super) struct Listings {
    last_membership: Option<ListedMembership>,
    /// The relays whose inventories were queued after the last listing.
    pub due_relays: BTreeSet<RelayId>,
    /// The stored tangles for which a substitute acted at the last listing, or at their first commit after it.
    pub substituted_tangles: BTreeSet<TangleId>,
}

impl Listings {
    /// Makes the next listing go to all relays, as is needed for a new store ID.
    pub fn reset(&mut self) {
        self.last_membership = None;
    }
}

impl Replication {
    /// Queues the listings that are due.
    pub(super) fn queue_listings(&mut self, context: &Context) {
        let (mesh, now) = (&*context.mesh, context.now.monotonic);
        let membership = mesh.fleet.get_history().get_membership();
        let (roster_version, first_view) = (membership.get_roster().version, membership.get_first_view());
        let adopted_view = mesh.fleet.get_adopted_view().filter(|view| *view >= first_view);
        let Some((log, view)) = mesh.fleet.get_log_id().zip(adopted_view) else { return };
        let present = ListedMembership { log, roster_version, first_view };
        let is_new = self.listings.last_membership != Some(present);
        let is_possible =
            roster_version == mesh.get_roster_version() && self.can_vote() && self.damaged_tangles.is_empty();
        if !is_possible || (!is_new && self.listings.due_relays.is_empty()) {
            return;
        }
        let previous = self.listings.last_membership.replace(present);
        let previous = previous.filter(|found| (found.log, found.roster_version) == (log, roster_version));
        let is_changed = |relay: RelayId| {
            let member = membership.find_member(&mesh.get_key(relay));
            previous.zip(member).is_none_or(|(previous, member)| member.change_view > previous.first_view)
        };
        let changed_relays: BTreeSet<_> =
            mesh.list_roster_relays().filter(|&relay| is_new && is_changed(relay)).collect();
        let due_relays = std::mem::take(&mut self.listings.due_relays);
        let mut recipients = due_relays.clone();
        recipients.extend(mesh.list_peers().filter(|_| is_new));
        recipients.retain(|&relay| mesh.has_fleet_log_feature(relay));
        let tangles = if !is_new || (self.scan.is_index_complete() && !changed_relays.contains(&RelayId::LOCAL)) {
            let mut tangles = self.tangles.list_dependents(changed_relays.iter().copied());
            tangles.retain(|tangle| !self.listings.substituted_tangles.contains(tangle));
            tangles.extend(&self.listings.substituted_tangles);
            tangles
        } else {
            self.tangles.list_tangles()
        };
        self.listings.substituted_tangles.clear();
        for tangle in &tangles {
            let state = self.tangles.find_state_mut(tangle).filter(|state| state.copy != LocalCopy::Empty);
            let Some(state) = state else { continue };
            let homes = RelaySet::from_slice(mesh.get_homes(&tangle.0, &mut state.homes));
            let mut relays = mesh.list_acting_substitutes(&tangle.0, &homes);
            let mut has_new_interval = homes.iter().any(|home| changed_relays.contains(home));
            if !relays.is_empty() {
                self.listings.substituted_tangles.insert(*tangle);
                let is_earlier = |previous: ListedMembership| {
                    previous.first_view < mesh.get_intervals(&tangle.0, &homes).get_first_view()
                };
                has_new_interval |=
                    is_new && (changed_relays.contains(&RelayId::LOCAL) || previous.is_none_or(is_earlier));
                // A substitute keeps the offers of its interval until it has fetched them.
                relays.retain(|relay| has_new_interval || due_relays.contains(relay));
            }
            if has_new_interval {
                self.completeness.start_check(mesh, tangle);
            }
            relays
                .extend(state.unoffered_homes.iter().copied().filter(|home| has_new_interval && homes.contains(home)));
            // A channel to a relay that no longer acts would keep that from handing off its copy.
            if is_new && state.peers.iter().any(|peer| !homes.contains(&peer.relay)) {
                self.schedule.mark_due_in_background(tangle);
            }
            for relay in relays.into_iter().filter(|relay| recipients.contains(relay)) {
                self.outbox.get_offer_queue(relay, now).inventory.push_back(*tangle);
            }
        }
        let end = RepairMessage::ListingEnd { store: mesh.fleet.get_store(), view, roster_version };
        for relay in recipients {
            let queue = self.outbox.get_offer_queue(relay, now);
            let has_inventory = self.peers[relay.to_index()].queued_inventory_version == Some(roster_version);
            (queue.listing_end, queue.send_time) = (has_inventory.then(|| end.clone()), now);
        }
    }
}
