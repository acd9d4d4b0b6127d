//! The sparse overlay: applies `selection` to every tangle, and dials the peers that it lacks.
//!
//! Posts travel on each tangle's tree, and `standby` connections repair what that misses. A periodic anti-entropy sync
//! with a random neighbor covers more dishonest members than those do. See journal/lan-overlay.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tangle_core::{PublicKey, TangleId};
use tangle_sync::Time;

use super::live::LivePeer;
use super::neighbors::Neighbors;
use super::selection::{Candidate, ChannelState, Purpose, Selection, Vacancy, select_peers};
use super::topology::MemberId;
use super::tree::Tree;
use super::{Mode, Peers, Scope};
use crate::limits::MAX_PEERS;
use crate::node::take_due_timer;

/// A device that lacks a peer dials one more candidate at this interval, without waiting for earlier attempts.
const DIAL_INTERVAL: Duration = Duration::from_millis(250);
/// A device takes a further parent after this long, plus the step for each doubling of its neighbors with lower keys.
/// The lowest key thus usually joins two components before any other tries.
const BRIDGING_DELAY: Duration = Duration::from_millis(500);
const BRIDGING_DELAY_STEP: Duration = Duration::from_millis(250);
const ANTI_ENTROPY_INTERVAL: Range<Duration> = Duration::from_secs(20)..Duration::from_secs(40);
/// The time within which an anti-entropy sync must start. It then runs to its end.
const ANTI_ENTROPY_PIN_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Overlay {
    pub neighbors: Neighbors,
    pub trees: BTreeMap<TangleId, Tree>,
    /// The tangles that may have advertisements to apply or to send.
    pub unflooded_tangles: BTreeSet<TangleId>,
    /// The feed list's generation for which probes have been scheduled.
    probed_generation: u64,
    update_time: Option<Duration>,
    next_dial_time: Duration,
    anti_entropy_time: Option<Duration>,
}

impl Overlay {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.update_time.into_iter().chain(self.anti_entropy_time).min()
    }

    /// Makes the device select its peers again by `time`.
    pub fn schedule_update(&mut self, time: Duration) {
        self.update_time = Some(self.update_time.map_or(time, |other| other.min(time)));
    }

    /// Selects among the `followers` of `tangle`, records their declines, and advertises the present edges.
    fn update_tree(
        &mut self,
        scope: &mut Scope,
        tangle: TangleId,
        followers: &[PublicKey],
        live_peers: &BTreeMap<PublicKey, &LivePeer>,
    ) -> Selection {
        let (now, own_key, store) = (scope.now.monotonic, scope.context.key, scope.context.get_store_mut());
        let tree = self.trees.entry(tangle).or_insert_with(|| Tree::new(own_key, store.get_stored_bytes(&tangle)));
        let edges = live_peers.iter().filter(|(_, live)| live.is_tree_edge(&tangle) && !live.is_peer_stalled);
        // Members ignore an advertisement with more edges.
        let edges = edges.take(MAX_PEERS);
        tree.topology.update_own_advertisement(|own| own.edges = edges.map(|(&key, _)| key.into()).collect());
        self.unflooded_tangles.insert(tangle);

        let delay = compute_bridging_delay(followers.partition_point(|key| *key < own_key));
        let (labels, mut candidates, mut deadlines) = (tree.topology.label_lower_components(), Vec::new(), Vec::new());
        for &key in followers {
            let Some(neighbor) = self.neighbors.0.get_mut(&key) else { continue };
            let (live, id) = (live_peers.get(&key), MemberId::from(key));
            let (state, deadline) = match live {
                None => (ChannelState::Disconnected, None),
                Some(live) if live.is_peer_stalled => (ChannelState::Declined, None),
                Some(live) => live.get_channel_state(now, &tangle, tree.ingest.backlog_time),
            };
            let backoff = neighbor.common_tangles.entry(tangle).or_default();
            backoff.record_state(now, state);
            deadlines.extend(deadline);
            candidates.push(Candidate {
                key,
                state,
                selection: live.and_then(|live| live.selection.get(&tangle)).map(|own| (own.purpose, own.first_time)),
                retry_time: backoff.retry_time,
                bridging_time: tree.separation_times.get(&key).map_or(now, |time| neighbor.probe_time.max(*time))
                    + delay,
                component: labels.get(&id).copied().unwrap_or(id),
                is_connection_shared: live.is_some_and(|live| live.idle_deadline.is_none()),
            });
        }
        let is_reader = |key: &PublicKey| {
            self.neighbors.0.get_mut(key).is_some_and(|neighbor| neighbor.check_reader(store, &tangle))
        };
        let selection = select_peers(now, own_key, candidates, is_reader);
        let add_time = |other: &Candidate| (other.key, tree.separation_times.get(&other.key).copied().unwrap_or(now));
        tree.separation_times = selection.separated.iter().map(add_time).collect();
        deadlines.extend(selection.separated.iter().map(|candidate| candidate.bridging_time.max(candidate.retry_time)));
        deadlines.into_iter().filter(|time| *time > now).for_each(|time| self.schedule_update(time));
        selection
    }
}

fn compute_bridging_delay(lower_key_count: usize) -> Duration {
    BRIDGING_DELAY + BRIDGING_DELAY_STEP.mul_f64((lower_key_count.max(1) as f64).log2())
}

/// The disconnected candidates of which one tangle needs one.
struct DialGroup {
    vacancy: Vacancy,
    candidates: Vec<Candidate>,
    bridging_delay: Duration,
}

impl Peers {
    /// Keeps a connection to `address` until `end_time`, and selects every common tangle on it.
    pub fn pin_address(&mut self, now: Time, address: String, end_time: Duration) {
        self.addresses.pin_address(now, address, end_time);
        self.overlay.schedule_update(now.monotonic);
    }

    pub(super) fn flush_overlay(&mut self, scope: &mut Scope) {
        let generation = scope.feed_list.generation;
        if std::mem::replace(&mut self.overlay.probed_generation, generation) != generation {
            self.addresses.schedule_probes(scope.now, None);
        }
        if take_due_timer(&mut self.overlay.anti_entropy_time, scope.now) {
            self.start_anti_entropy(scope);
        }
        self.flood_advertisements(scope);
        if take_due_timer(&mut self.overlay.update_time, scope.now)
            | std::mem::take(&mut self.addresses.has_device_returned)
        {
            self.update_selections(scope);
        }
        self.update_deferrals(scope);
        self.flood_advertisements(scope);
        if self.overlay.anti_entropy_time.is_none() && self.overlay.neighbors.0.len() > 1 {
            let interval = scope.context.rng.random_range(ANTI_ENTROPY_INTERVAL);
            self.overlay.anti_entropy_time = Some(scope.now.monotonic + interval);
        }
    }

    pub(super) fn handle_overlay_commit(&mut self, scope: &mut Scope, tangle: &TangleId) {
        let Some(tree) = self.overlay.trees.get_mut(tangle) else { return };
        let (now, store) = (scope.now, scope.context.get_store_mut());
        tree.ingest.record_commit(now.monotonic, store.get_stored_bytes(tangle));
        self.uplink.changed_tangles.insert(*tangle);
        for key in self.overlay.neighbors.take_new_readers(store, tangle) {
            self.addresses.schedule_probes(now, Some(key));
            self.overlay.schedule_update(now.monotonic);
        }
    }

    fn start_anti_entropy(&mut self, scope: &mut Scope) {
        let options = self.addresses.list_dial_options().into_iter();
        let options =
            options.filter(|(key, option)| option.return_time.is_some() && self.overlay.neighbors.0.contains_key(key));
        if let Some((_, option)) = options.choose(&mut scope.context.rng) {
            self.pin_address(scope.now, option.address, scope.now.monotonic + ANTI_ENTROPY_PIN_DURATION);
        }
    }

    fn update_selections(&mut self, scope: &mut Scope) {
        self.advance_file_searches(scope);
        let (now, pins) = (scope.now.monotonic, self.addresses.list_pins(scope.now));
        let live_peers = self.connections.values_mut().filter_map(|peer| match &mut peer.mode {
            Mode::Live(live) if peer.authentication.is_some() => {
                live.standby.repair_end_times.retain(|_, end_time| *end_time > now);
                Some((peer.key, &**live))
            }
            _ => None,
        });
        let (live_peers, known_keys) = (BTreeMap::from_iter(live_peers), self.addresses.list_keys());
        self.overlay.neighbors.0.retain(|key, neighbor| {
            live_peers.contains_key(key) || (known_keys.contains(key) && !neighbor.common_tangles.is_empty())
        });
        let mut followers = BTreeMap::<TangleId, Vec<PublicKey>>::new();
        for (key, neighbor) in &self.overlay.neighbors.0 {
            neighbor.common_tangles.keys().for_each(|tangle| followers.entry(*tangle).or_default().push(*key));
        }
        self.uplink.changed_tangles.extend(self.overlay.trees.keys().chain(followers.keys()));
        self.overlay.trees.retain(|tangle, _| followers.contains_key(tangle));

        let (mut selections, mut dial_groups) = (BTreeMap::<PublicKey, BTreeMap<_, Purpose>>::new(), Vec::new());
        for (tangle, keys) in followers {
            let Selection { mut selected, vacancies, .. } = self.overlay.update_tree(scope, tangle, &keys, &live_peers);
            for (key, live) in keys.iter().filter_map(|key| live_peers.get_key_value(key)) {
                if let Some(&end_time) = pins.get(key).max(live.standby.repair_end_times.get(&tangle)) {
                    selected.push((*key, Purpose::Temporary));
                    self.overlay.schedule_update(end_time);
                }
            }
            selected
                .extend(self.overlay.trees[&tangle].file_search.sources.iter().map(|key| (*key, Purpose::Temporary)));
            for (key, purpose) in selected {
                let highest = selections.entry(key).or_default().entry(tangle).or_insert(purpose);
                *highest = purpose.max(*highest);
            }
            let bridging_delay = compute_bridging_delay(keys.partition_point(|key| *key < scope.context.key));
            let vacancies = vacancies.into_iter().filter(|(_, candidates)| !candidates.is_empty());
            dial_groups.extend(vacancies.map(|(vacancy, candidates)| DialGroup {
                vacancy,
                candidates,
                bridging_delay,
            }));
        }
        for connection in Vec::from_iter(self.list_live_connections()) {
            let purposes = selections.remove(&self.connections[&connection].key).unwrap_or_default();
            self.set_selection(scope, connection, purposes);
        }
        // Standbys must not crowd out the tree edges of other tangles.
        dial_groups.retain(|group| group.vacancy != Vacancy::Standby || self.connections.len() < MAX_PEERS / 2);
        if !dial_groups.is_empty() {
            self.dial_candidates(scope, dial_groups);
        }
    }

    /// Dials one candidate of each of `groups`. Only for a first parent does it retry one that has not announced itself
    /// since its last failure.
    fn dial_candidates(&mut self, scope: &mut Scope, mut groups: Vec<DialGroup>) {
        let (now, earliest_time) = (scope.now.monotonic, scope.now.monotonic.max(self.overlay.next_dial_time));
        let (options, mut dialed_keys) = (self.addresses.list_dial_options(), BTreeSet::new());
        groups.sort_by_key(|group| group.vacancy);
        for DialGroup { vacancy, candidates, bridging_delay } in groups {
            if candidates.iter().any(|candidate| dialed_keys.contains(&candidate.key)) {
                continue;
            }
            let attempts = candidates.iter().filter_map(|candidate| {
                let option = options.get(&candidate.key)?;
                // Most of another component may be unreachable, so the latest announcement goes first.
                let (time, announcement_time) = match vacancy {
                    Vacancy::FirstParent => (now, None),
                    Vacancy::FurtherParent => (
                        candidate.bridging_time.max(option.return_time? + bridging_delay),
                        Some(option.announcement_time),
                    ),
                    Vacancy::Standby => (option.return_time?, None),
                };
                let rank = (Reverse(announcement_time), option.attempt_count, scope.context.rng.random::<u32>());
                Some((earliest_time.max(time).max(candidate.retry_time).max(option.retry_time), rank, candidate.key))
            });
            match attempts.min() {
                Some((time, ..)) if time > now => self.overlay.schedule_update(time),
                Some((.., key)) => {
                    self.addresses.dial_address(scope.now, scope.io, &options[&key].address);
                    self.overlay.neighbors.0.entry(key).and_modify(|neighbor| neighbor.is_dialed = true);
                    dialed_keys.insert(key);
                    self.overlay.next_dial_time = now + DIAL_INTERVAL;
                    self.overlay.schedule_update(now + DIAL_INTERVAL);
                }
                None => {}
            }
        }
    }
}
