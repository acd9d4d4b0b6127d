//! Replication's part of a relay's status.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::{PublicKey, TangleId};
use tangle_sync::{Engine, Readiness};

use super::Replication;
use super::peers::Evidence;
use super::retained::accepts_retained_copies;
use super::tangles::{LocalCopy, Replica, TangleState};
use crate::limits::{INVENTORY_TIMEOUT, MAX_COUNTED_COPY_LAG, MAX_DIAL_DELAY};
use crate::mesh::Mesh;
use crate::placement::{RelayId, RelaySet};
use crate::status::RelayStatus;

impl Replication {
    pub fn is_store_complete(&self, mesh: &Mesh) -> bool {
        self.local.is_store_complete(mesh)
    }

    /// Tells whether another relay may be about to send its inventory, `elapsed` after the first one was reached.
    pub fn awaits_inventory(&self, mesh: &Mesh, elapsed: Duration) -> bool {
        let get_timeout =
            |relay| if mesh.get_connection(relay).is_some() { INVENTORY_TIMEOUT } else { 2 * MAX_DIAL_DELAY };
        let has_inventory = |relay: RelayId| self.peers.get(relay.to_index()).is_some_and(|peer| peer.has_inventory());
        mesh.list_peers().any(|relay| !has_inventory(relay) && elapsed < get_timeout(relay))
    }

    /// Tells whether an inventory has named posts that are not here yet.
    pub fn is_fetching_inventory(&self) -> bool {
        self.peers.iter().any(|peer| peer.missing_count > 0)
    }

    /// Like [`Self::is_fetching_inventory`], for one tangle.
    pub fn has_inventory_offer(&self, tangle: &TangleId) -> bool {
        self.tangles.find_state(tangle).is_some_and(|state| state.peers.iter().any(Replica::has_inventory_offer))
    }

    /// Unlike the readiness that devices get, this has no timeout.
    pub fn is_syncing(&mut self, mesh: &Mesh, tangle: &TangleId) -> bool {
        self.evaluate_readiness(mesh, tangle) == Readiness::Syncing
    }

    /// Lists the unreachable relays that may have saved something, together with a second relay, for which no reachable
    /// relay has vouched. Zones exclude no pair, since a substitute or a former home can share the zone of a home.
    pub fn list_irreplaceable_relays(&mut self, mesh: &Mesh) -> Vec<PublicKey> {
        let former_homes = self.list_awaited_former_homes(mesh);
        // Two added relays cannot vouch for each other, but one that has lost nothing has a copy of all that it saved.
        // If `partner` may have lost a store before the witness started, the witness reports that gap itself.
        let has_witness = self.merge_witness_reports().has_seen_addition;
        let has_second_copy = |partner: RelayId| {
            let evidence = self.peers.get(partner.to_index()).and_then(|peer| peer.find_copy_evidence(false));
            has_witness
                && mesh.is_available(partner)
                && !mesh.get_health(partner).has_damage
                && evidence.is_some_and(Evidence::is_intact_addition)
        };
        let has_gap = |absent: RelayId, partner: RelayId| {
            self.local.claim.current.has_gap(absent, partner)
                && !self.absences.covers_pair(mesh, absent, partner)
                && !has_second_copy(partner)
        };
        let is_irreplaceable = |&absent: &RelayId| {
            former_homes.contains(&absent)
                || self.former_homes.has_removal_gap(absent)
                || mesh.list_peers().any(|partner| has_gap(absent, partner))
        };
        let absent_relays = mesh.list_peers().filter(|&relay| mesh.get_connection(relay).is_none());
        absent_relays.filter(is_irreplaceable).map(|relay| mesh.get_key(relay)).collect()
    }

    /// Lists the unreachable relays that keep a tangle of this home from being current, as its former homes. Only the
    /// tangles that a device waits for count, since the others have not asked the remaining homes to vouch.
    fn list_awaited_former_homes(&mut self, mesh: &Mesh) -> BTreeSet<RelayId> {
        let list_absent_homes = |state: &TangleState| {
            let homes = state.missing_former_homes.iter().flat_map(|homes| homes.iter().copied());
            RelaySet::from_iter(homes.filter(|&home| mesh.is_listed(home) && mesh.get_connection(home).is_none()))
        };
        let waiting_states = self.tangles.iterate_states().filter(|(_, state)| state.missing_former_homes.is_some());
        let mut relays = BTreeSet::new();
        for tangle in Vec::from_iter(waiting_states.map(|(tangle, _)| *tangle)) {
            let state = self.tangles.get_or_add_state(&tangle);
            // The recorded homes may be outdated, but one evaluation for each relay suffices.
            if list_absent_homes(state).iter().all(|home| relays.contains(home)) {
                continue;
            }
            let is_home = mesh.get_homes(&tangle.0, &mut state.homes).contains(&RelayId::LOCAL);
            if !is_home || state.waiting_time.is_none() {
                state.missing_former_homes = None;
            } else if !state.is_fetching(mesh) && self.evaluate_readiness(mesh, &tangle) == Readiness::Stale {
                relays.extend(list_absent_homes(self.tangles.get_or_add_state(&tangle)));
            }
        }
        relays
    }

    /// Tells whether the last growth of the store's completeness is durable.
    pub fn is_completeness_durable(&self) -> bool {
        self.local.growth_barrier.is_none()
    }

    /// Counts the tangles that lack copies. It visits all of them at once, so it uses only what is cached with each.
    pub fn count_copies(&mut self, (mesh, engine): (&Mesh, &Engine), now: Duration, status: &mut RelayStatus) {
        // The operator may restart the relay on this word.
        status.is_store_complete = self.is_store_complete(mesh) && self.is_completeness_durable();
        let expected_count = mesh.get_expected_copy_count();
        let is_compared = |(relay, peer): (RelayId, &super::PeerState)| {
            let is_offered = peer.has_inventory() && !self.scan.has_request(relay);
            mesh.is_available(relay) && (relay == RelayId::LOCAL || is_offered)
        };
        let compared: Vec<bool> = (0..).map(RelayId).zip(&self.peers).map(is_compared).collect();
        let is_outdated =
            |&relay: &RelayId| mesh.get_connection(relay).is_some() && !accepts_retained_copies(mesh, relay);
        // A relay from before 90e0eba8 passes on no retained copy, and cannot say which ones it has.
        let needs_upgrade = mesh.list_peers().any(|relay| is_outdated(&relay));
        status.details.has_unverified_retained_copies = needs_upgrade;
        let is_lagging = |replica: &Replica| {
            let channel = replica.channel.filter(|&channel| !engine.is_delivered(channel));
            let offsets = channel.and_then(|channel| engine.get_stream_offsets(channel));
            replica.unacknowledged.zip(offsets).is_some_and(|((commit_time, sent_bytes), offsets)| {
                now >= commit_time + MAX_COUNTED_COPY_LAG && offsets.acknowledged_bytes <= sent_bytes
            })
        };
        for (tangle, state) in self.tangles.iterate_states() {
            let is_behind = self.local.is_damaged(tangle) || state.peers.iter().any(|peer| peer.is_ahead(engine, now));
            if is_behind {
                let offered_count = state.peers.iter().filter_map(|peer| Some(peer.offer.as_ref()?.count)).max();
                let stored_count = engine.get_store().get_committed_log(tangle).len();
                status.pending_repair_count += 1;
                status.pending_repair_post_count += u64::from(offered_count.unwrap_or(0).saturating_sub(stored_count));
            }
            if matches!(state.copy, LocalCopy::Empty | LocalCopy::HandedOff) {
                continue;
            }
            let homes = mesh.get_homes(&tangle.0, &mut state.homes);
            status.substitute_count += u64::from(!homes.contains(&RelayId::LOCAL));
            if status.substitute_count == 1 && !mesh.is_in_service(RelayId::LOCAL) {
                tracing::debug!(%tangle, ?state, channels = ?engine.list_channels(tangle), "the drain awaits a handoff");
            }
            let mut holders = state.targets.relays.iter().filter(|&&relay| {
                let is_complete = match relay {
                    RelayId::LOCAL => !is_behind,
                    _ => {
                        !state.unconfirmed.contains(&relay)
                            && !state.find_replica(relay).is_some_and(is_lagging)
                            && self.retained.is_counted((mesh, now), tangle, relay)
                    }
                };
                is_complete && compared.get(relay.to_index()) == Some(&true)
            });
            let lacks_holders = holders.clone().count() < expected_count;
            if lacks_holders || needs_upgrade {
                status.details.awaiting_upgrade_count += u64::from(!lacks_holders);
                status.under_replicated_count += 1;
                status.primary_under_replicated_count +=
                    u64::from(holders.next().is_none_or(|&first| first == RelayId::LOCAL));
            }
        }
    }
}
