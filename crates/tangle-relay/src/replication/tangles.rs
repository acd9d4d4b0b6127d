//! The record that replication keeps of each tangle, and an index of them by relay.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::time::Duration;

use indexmap::IndexMap;
use indexmap::map::RawEntryApiV1;
use tangle_core::{PrefetchBatch, TangleId};
use tangle_sync::{ChannelId, Readiness};

use super::content::ContentFetch;
use super::message::{Offer, OfferKind};
use crate::limits::{LISTED_POSTS_TIMEOUT, SYNCING_TIMEOUT};
use crate::mesh::{CachedHomes, Mesh, Targets};
use crate::placement::{RelayId, RelaySet};

/// Which way a replica channel carries posts. A relay that is about to drop its copy gets none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Direction {
    Both,
    Inbound,
    /// Such a channel never counts as synced.
    Outbound,
}

/// The relation of one tangle to one other relay, while there is a channel or something to fetch.
#[derive(Debug)]
pub(super) struct Replica {
    pub relay: RelayId,
    pub channel: Option<ChannelId>,
    /// Whether this relay has got the posts that the peer had when `channel` was opened, and the content that every
    /// reader needs.
    pub is_synced: bool,
    /// The view in which the peer has reported its copy as current on `channel`.
    pub source_current_view: Option<u64>,
    pub direction: Direction,
    /// Whether a handoff has opened `channel`.
    pub is_handoff: bool,
    /// The durable count here when `channel` was opened; `None` if content has been committed since.
    pub opened_count: Option<u32>,
    /// The time of a commit that the peer has not acknowledged, and the bytes that `channel` had carried before it.
    pub unacknowledged: Option<(Duration, u64)>,
    /// The peer's checkpoint, until this relay has its posts.
    pub offer: Option<Offer>,
    /// When an offer of an inventory or a listing arrived on an open channel, whose first transfer may lack its posts.
    pub late_offer_time: Option<Duration>,
    /// Set whenever `offer` is, and outlasts it.
    pub content: Option<ContentFetch>,
    /// When a channel to the peer last failed.
    pub failure_time: Option<Duration>,
}

impl Replica {
    /// Returns when the synced channel should have brought the posts of a late offer. Without heads, that cannot be seen.
    pub fn find_late_offer_timeout(&self) -> Option<Duration> {
        let (offer, time) = self.offer.as_ref().zip(self.late_offer_time).filter(|_| self.is_synced)?;
        Some(if offer.heads.is_empty() { time } else { time + LISTED_POSTS_TIMEOUT })
    }

    pub fn has_inventory_offer(&self) -> bool {
        self.offer.as_ref().is_some_and(|offer| offer.kind == OfferKind::Inventory)
    }
}

/// This relay's copy of a tangle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum LocalCopy {
    #[default]
    Empty,
    Stored,
    /// This home has declined the handoff, since it sees the local relay as a target.
    RetainedFor(RelayId),
    /// Three other relays have it, but the store could not drop it yet.
    HandedOff,
}

/// The step of a handoff that fetches the recipients' changes, which may ban bytes that only this relay has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ChangeFetch {
    Needed,
    Running,
    Finished,
}

#[derive(Debug)]
pub(super) struct TangleState {
    pub homes: CachedHomes,
    pub copy: LocalCopy,
    /// `None` until a recipient reports that it has changes.
    pub change_fetch: Option<ChangeFetch>,
    /// The targets at the last commit or scan.
    pub targets: Targets,
    /// The targets that may lack posts: they have not yet confirmed an offer.
    pub unconfirmed: RelaySet,
    /// The relays under which [`TangleTable`] lists the tangle.
    indexed_relays: RelaySet,
    pub peers: Vec<Replica>,
    /// The last epoch, or 0, and the roster generation in which no reachable relay was about to send posts.
    pub caught_up_epoch: u64,
    pub caught_up_generation: u32,
    /// The homes that have got no offer since the copy last grew.
    pub unoffered_homes: RelaySet,
    /// The lowest readiness of any channel or watcher. `Current` means that none waits.
    pub readiness: Readiness,
    /// Since when a device waits for the tangle to become current.
    pub waiting_time: Option<Duration>,
    /// The number of sessions that this relay authenticates by this identity log.
    pub watcher_count: u32,
    /// The time of the last commit or new channel.
    pub activity_time: Duration,
    /// The time at which the tangle was last served, or offered by a relay that wants it here.
    pub demand_time: Duration,
    /// No channel is opened before this time, after one has failed.
    pub retry_time: Duration,
}

impl Default for TangleState {
    fn default() -> Self {
        Self {
            homes: CachedHomes::default(),
            copy: LocalCopy::Empty,
            change_fetch: None,
            targets: Targets::default(),
            unconfirmed: RelaySet::new(),
            indexed_relays: RelaySet::new(),
            peers: Vec::new(),
            caught_up_epoch: 0,
            caught_up_generation: 0,
            unoffered_homes: RelaySet::new(),
            readiness: Readiness::Current,
            waiting_time: None,
            watcher_count: 0,
            activity_time: Duration::ZERO,
            demand_time: Duration::ZERO,
            retry_time: Duration::ZERO,
        }
    }
}

impl TangleState {
    pub fn find_replica(&self, relay: RelayId) -> Option<&Replica> {
        self.peers.iter().find(|peer| peer.relay == relay)
    }

    pub fn get_or_add_replica(&mut self, relay: RelayId) -> &mut Replica {
        let index = self.peers.iter().position(|peer| peer.relay == relay).unwrap_or_else(|| {
            self.peers.reserve_exact(1);
            self.peers.push(Replica {
                relay,
                channel: None,
                is_synced: false,
                source_current_view: None,
                late_offer_time: None,
                direction: Direction::Both,
                is_handoff: false,
                opened_count: None,
                unacknowledged: None,
                offer: None,
                content: None,
                failure_time: None,
            });
            self.peers.len() - 1
        });
        &mut self.peers[index]
    }

    pub fn get_channel(&self, relay: RelayId) -> Option<ChannelId> {
        self.find_replica(relay)?.channel
    }

    pub fn is_synced_with(&self, relay: RelayId) -> bool {
        self.find_replica(relay).is_some_and(|replica| replica.is_synced)
    }

    /// Tells whether a channel is still in its first transfer to this relay. One from a relay with a disk fault, or
    /// from a starved one, may never end, and does not count.
    pub fn is_fetching(&self, mesh: &Mesh) -> bool {
        self.peers
            .iter()
            .filter(|peer| mesh.is_available(peer.relay))
            .any(|peer| peer.channel.is_some() && !peer.is_synced && peer.direction != Direction::Outbound)
    }

    /// Turns `Syncing` into `Stale` once a device has waited for too long.
    pub fn limit_syncing(&self, readiness: Readiness, now: Duration) -> Readiness {
        let is_overdue = self.waiting_time.is_some_and(|time| now >= time + SYNCING_TIMEOUT);
        if is_overdue { readiness.max(Readiness::Stale) } else { readiness }
    }
}

/// The tangles that are stored, served, or offered by another relay. Their order does not depend on the hasher.
#[derive(Default)]
pub(super) struct TangleTable {
    states: IndexMap<TangleId, TangleState, foldhash::fast::RandomState>,
    /// Each relay, with the indexes in `states` of the tangles that a change of that relay concerns.
    dependents: BTreeSet<(RelayId, u32)>,
}

impl TangleTable {
    /// Stands for all relays in [`Self::set_dependencies`] and [`Self::list_dependents`].
    pub const ANY_RELAY: RelayId = RelayId(u16::MAX);

    pub fn len(&self) -> usize {
        self.states.len()
    }

    pub fn find_state(&self, tangle: &TangleId) -> Option<&TangleState> {
        self.states.get(tangle)
    }

    /// Loads the states that probably belong to `tangles` into the CPU cache, with their replicas.
    pub fn prefetch_states(&self, tangles: &PrefetchBatch<TangleId>) {
        let hashes = tangles.filter_map(|tangle| Some(self.states.hasher().hash_one(tangle)));
        let entries = hashes.filter_map(|hash| self.states.raw_entry_v1().from_hash(hash, |_| true));
        entries.load_fields(|(tangle, state)| {
            (tangle.0[0], state.homes.is_home_since(0), state.demand_time, state.readiness, state.peers.len())
        });
        let get_fields = |replica: &Replica| (replica.relay, replica.offer.is_some(), replica.channel.is_some());
        entries.load_fields(|(_, state)| (state.peers.first().map(get_fields), state.peers.last().map(get_fields)));
    }

    /// Returns the homes of `tangle`. It ranks the relays only for a tangle without a state.
    pub fn list_homes(&self, mesh: &Mesh, tangle: &TangleId) -> RelaySet {
        mesh.list_homes(&tangle.0, self.find_state(tangle).map(|state| &state.homes))
    }

    pub fn find_state_mut(&mut self, tangle: &TangleId) -> Option<&mut TangleState> {
        self.states.get_mut(tangle)
    }

    pub fn get_or_add_state(&mut self, tangle: &TangleId) -> &mut TangleState {
        self.states.entry(*tangle).or_default()
    }

    pub fn iterate_states(&mut self) -> impl Iterator<Item = (&TangleId, &mut TangleState)> {
        self.states.iter_mut()
    }

    pub fn remove_state(&mut self, tangle: &TangleId) {
        self.set_dependencies(tangle, RelaySet::new());
        let Some((index, ..)) = self.states.swap_remove_full(tangle) else { return };
        for &relay in self.states.get_index(index).into_iter().flat_map(|(_, moved)| &moved.indexed_relays) {
            self.dependents.remove(&(relay, self.states.len() as u32));
            self.dependents.insert((relay, index as u32));
        }
    }

    pub fn set_dependencies(&mut self, tangle: &TangleId, relays: RelaySet) {
        let Some((index, _, state)) = self.states.get_full_mut(tangle) else { return };
        if state.indexed_relays != relays {
            for relay in std::mem::replace(&mut state.indexed_relays, relays) {
                self.dependents.remove(&(relay, index as u32));
            }
            self.dependents.extend(state.indexed_relays.iter().map(|&relay| (relay, index as u32)));
        }
    }

    /// Lists the tangles that depend on one of `relays`, each once.
    pub fn list_dependents(&self, relays: impl Iterator<Item = RelayId>) -> Vec<TangleId> {
        let entries = relays.flat_map(|relay| self.dependents.range((relay, 0)..=(relay, u32::MAX)));
        let mut indexes: Vec<_> = entries.map(|(_, index)| *index as usize).collect();
        indexes.sort_unstable();
        indexes.dedup();
        indexes.into_iter().filter_map(|index| Some(*self.states.get_index(index)?.0)).collect()
    }

    /// Updates the homes of all tangles after a roster change, which takes a few hashes each. Lists those that have other
    /// homes now, or whose substitutes may change.
    pub fn list_moved_tangles(&mut self, mesh: &Mesh) -> Vec<TangleId> {
        let find_moved = |(tangle, state): (&TangleId, &mut TangleState)| {
            let previous = state.homes.clone();
            let homes = mesh.get_homes(&tangle.0, &mut state.homes);
            let is_home = homes.contains(&RelayId::LOCAL);
            // An empty copy has no `targets`, but may have channels to substitutes.
            let has_substitutes =
                state.targets.reason.is_some() || state.peers.iter().any(|peer| !homes.contains(&peer.relay));
            (!is_home || has_substitutes || !state.homes.has_same_homes(&previous)).then_some(*tangle)
        };
        self.states.iter_mut().filter_map(find_moved).collect()
    }

    /// Leaves out the tangles that only await their first transfer.
    pub fn list_tangles(&self) -> Vec<TangleId> {
        let states = self.states.iter().filter(|(_, state)| state.copy != LocalCopy::Empty || state.peers.is_empty());
        states.map(|(tangle, _)| *tangle).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_index_follows_a_tangle_that_a_removal_moves() {
        let (mut table, tangles) = (TangleTable::default(), [1, 2, 3].map(|byte| TangleId::from([byte; 32])));
        for (tangle, relay) in tangles.iter().zip(1..) {
            table.get_or_add_state(tangle);
            table.set_dependencies(tangle, [RelayId(relay), RelayId(9)].into_iter().collect());
        }
        table.remove_state(&tangles[0]);
        assert_eq!(table.list_dependents([RelayId(1)].into_iter()), []);
        assert_eq!(table.list_dependents([RelayId(3)].into_iter()), [tangles[2]]);
        assert_eq!(table.list_dependents([RelayId(2), RelayId(9)].into_iter()), [tangles[2], tangles[1]]);
    }
}
