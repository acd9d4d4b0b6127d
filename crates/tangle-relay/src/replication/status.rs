//! Replication's part of a relay's status.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::{PublicKey, TangleId};
use tangle_sync::Engine;

use super::Replication;
use super::legacy::create_legacy_stamp;
use super::retained::accepts_retained_copies;
use super::tangles::{LocalCopy, Replica};
use crate::limits::{INVENTORY_TIMEOUT, MAX_COUNTED_COPY_LAG, MAX_DIAL_DELAY};
use crate::mesh::Mesh;
use crate::placement::RelayId;
use crate::status::RelayStatus;

impl Replication {
    /// Tells whether another relay may be about to send its inventory, `elapsed` after the first one was reached.
    pub fn awaits_inventory(&self, mesh: &Mesh, elapsed: Duration) -> bool {
        let get_timeout =
            |relay| if mesh.get_connection(relay).is_some() { INVENTORY_TIMEOUT } else { 2 * MAX_DIAL_DELAY };
        let has_inventory = |relay: RelayId| self.peers.get(relay.to_index()).is_some_and(|peer| peer.has_inventory);
        mesh.list_peers().any(|relay| !has_inventory(relay) && elapsed < get_timeout(relay))
    }

    /// Tells whether an inventory has named posts that are not here yet.
    pub fn is_fetching_inventory(&self) -> bool {
        self.peers.iter().any(|peer| !peer.inventory_tangles.is_empty())
    }

    /// Like [`Self::is_fetching_inventory`], for one tangle.
    pub fn has_inventory_offer(&self, tangle: &TangleId) -> bool {
        self.tangles.find_state(tangle).is_some_and(|state| state.peers.iter().any(Replica::has_inventory_offer))
    }

    /// Tells whether a stored tangle has no other available home, and no available substitute that has confirmed its copy.
    pub fn has_last_copy(&self, mesh: &Mesh) -> bool {
        self.listings.substituted_tangles.iter().any(|tangle| {
            let Some(state) = self.tangles.find_state(tangle) else { return false };
            let confirmed = state.targets.relays.iter().copied().filter(|relay| !state.unconfirmed.contains(relay));
            let mut holders = self.tangles.list_homes(mesh, tangle).into_iter().chain(confirmed);
            state.copy == LocalCopy::Stored && !holders.any(|relay| relay != RelayId::LOCAL && mesh.is_available(relay))
        })
    }

    /// Lists the unreachable relays that may have the only copy of a saved post.
    pub fn list_irreplaceable_relays(&self, mesh: &Mesh) -> Vec<PublicKey> {
        if mesh.fleet.has_lost_quorum() {
            return mesh
                .list_peers()
                .filter(|&relay| mesh.get_connection(relay).is_none())
                .map(|relay| mesh.get_key(relay))
                .collect();
        }
        let find_store = |relay: RelayId| match mesh.fleet.find_position(&mesh.get_key(relay)) {
            Some(position) => Some(position.store),
            None if mesh.has_fleet_log_feature(relay) => None,
            None => self
                .peers
                .get(relay.to_index())?
                .has_fetched_local_store
                .then(|| create_legacy_stamp(mesh, relay, true).store),
        };
        let stores: BTreeSet<_> = mesh.list_roster_relays().filter_map(find_store).collect();
        let mut keys = mesh.fleet.get_history().list_irreplaceable_relays(|store| stores.contains(&store));
        keys.extend(mesh.fleet.list_unobserved_holders());
        keys.into_iter()
            .filter(|key| mesh.find_listed_relay(key).is_some_and(|relay| mesh.get_connection(relay).is_none()))
            .collect()
    }

    /// Counts the tangles that lack copies. It visits all of them at once, so it uses only what is cached with each.
    pub fn count_copies(&mut self, (mesh, engine): (&Mesh, &Engine), now: Duration, status: &mut RelayStatus) {
        // The operator may restart the relay on this word.
        status.is_store_complete = mesh.is_store_complete() && mesh.fleet.get_adopted_view().is_some();
        let expected_count = mesh.get_expected_copy_count();
        let is_compared = |(relay, peer): (RelayId, &super::PeerState)| {
            let is_offered = peer.has_inventory && !self.scan.has_request(relay);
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
            let is_behind =
                self.damaged_tangles.contains(tangle) || state.peers.iter().any(|peer| peer.is_ahead(engine, now));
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
                tracing::trace!(%tangle, ?state, ?compared, "a tangle is short of copies");
                status.details.awaiting_upgrade_count += u64::from(!lacks_holders);
                status.under_replicated_count += 1;
                status.primary_under_replicated_count +=
                    u64::from(holders.next().is_none_or(|&first| first == RelayId::LOCAL));
            }
        }
    }
}
