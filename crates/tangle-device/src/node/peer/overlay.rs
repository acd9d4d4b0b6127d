//! The sparse overlay: which neighbors follow which tangles, and to which of them the device connects.
//!
//! Each tangle's posts travel on the tree that `selection` builds. A periodic anti-entropy sync with a random neighbor
//! bypasses a peer that withholds posts, and a cut that only some devices have. See journal/lan-overlay.md.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tangle_core::{PublicKey, TangleId};
use tangle_sync::{Reader, Time};

use super::authentication::is_reader;
use super::live::OPEN_TIMEOUT;
use super::selection::{Candidate, ChannelState, select_peers};
use super::{Mode, Peers, Scope};
use crate::node::take_due_timer;

/// A device that lacks a parent dials one more candidate at this interval, without waiting for earlier attempts.
const DIAL_INTERVAL: Duration = Duration::from_millis(250);
/// A neighbor that has declined a tangle is tried again after the time since its first decline, within these bounds.
const DECLINE_BACKOFF: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(600);
const ANTI_ENTROPY_INTERVAL: Range<Duration> = Duration::from_secs(20)..Duration::from_secs(40);
/// The time within which an anti-entropy sync must start. It then runs to its end.
const ANTI_ENTROPY_PIN_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Overlay {
    /// The devices that have a tangle in common with this one.
    neighbors: BTreeMap<PublicKey, Neighbor>,
    /// The feed list's generation for which probes have been scheduled.
    probed_generation: u64,
    update_time: Option<Duration>,
    next_dial_time: Duration,
    anti_entropy_time: Option<Duration>,
}

struct Neighbor {
    /// As of the last connection. It decides only when to probe.
    reader: Reader,
    common_tangles: BTreeMap<TangleId, Option<Decline>>,
}

#[derive(Clone, Copy)]
struct Decline {
    /// Whether a commit has since let the neighbor pass the read check, which causes one probe.
    is_probe_scheduled: bool,
    first_time: Duration,
    retry_time: Duration,
}

impl Overlay {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.update_time.into_iter().chain(self.anti_entropy_time).min()
    }

    /// Makes the device select its peers again by `time`.
    pub fn schedule_update(&mut self, time: Duration) {
        self.update_time = Some(self.update_time.map_or(time, |other| other.min(time)));
    }

    /// Takes an authenticated connection. The neighbor may have dialed because it no longer declines.
    pub fn add_neighbor(&mut self, key: PublicKey, reader: Reader) {
        let mut common_tangles =
            self.neighbors.remove(&key).map(|neighbor| neighbor.common_tangles).unwrap_or_default();
        common_tangles.values_mut().flatten().for_each(|decline| decline.retry_time = Duration::ZERO);
        self.neighbors.insert(key, Neighbor { reader, common_tangles });
    }

    pub fn set_common_tangles(&mut self, now: Time, key: PublicKey, tangles: impl IntoIterator<Item = TangleId>) {
        if let Some(Neighbor { common_tangles, .. }) = self.neighbors.get_mut(&key) {
            let add_decline = |tangle| (tangle, common_tangles.get(&tangle).copied().flatten());
            *common_tangles = tangles.into_iter().map(add_decline).collect();
        }
        self.schedule_update(now.monotonic);
    }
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
        if take_due_timer(&mut self.overlay.update_time, scope.now) {
            self.update_selections(scope);
        }
        if self.overlay.anti_entropy_time.is_none() && self.overlay.neighbors.len() > 1 {
            let interval = scope.context.rng.random_range(ANTI_ENTROPY_INTERVAL);
            self.overlay.anti_entropy_time = Some(scope.now.monotonic + interval);
        }
    }

    /// After a commit to `tangle`, probes the neighbors with a declined channel that now pass its read check.
    pub(super) fn probe_new_readers(&mut self, scope: &mut Scope, tangle: &TangleId) {
        for (key, neighbor) in &mut self.overlay.neighbors {
            if let Some(Some(decline)) = neighbor.common_tangles.get_mut(tangle)
                && !decline.is_probe_scheduled
                && is_reader(scope.context.get_store_mut(), &neighbor.reader, tangle)
            {
                (decline.is_probe_scheduled, decline.retry_time) = (true, Duration::ZERO);
                self.addresses.schedule_probes(scope.now, Some(*key));
                self.overlay.update_time = Some(scope.now.monotonic);
            }
        }
    }

    fn start_anti_entropy(&mut self, scope: &mut Scope) {
        let options = self.addresses.list_dial_options().into_iter();
        // An announcement lowers `attempt_count` to 1, so a higher count is that of a device that has left.
        let options =
            options.filter(|(key, option)| option.attempt_count <= 1 && self.overlay.neighbors.contains_key(key));
        if let Some((_, option)) = options.choose(&mut scope.context.rng) {
            self.pin_address(scope.now, option.address, scope.now.monotonic + ANTI_ENTROPY_PIN_DURATION);
        }
    }

    fn update_selections(&mut self, scope: &mut Scope) {
        let (now, pins) = (scope.now.monotonic, self.addresses.list_pins(scope.now));
        let mut selections = BTreeMap::<PublicKey, BTreeSet<TangleId>>::new();
        let mut dial_groups = Vec::new();
        for (tangle, candidates) in self.list_candidates(scope.now) {
            let keys = candidates.iter().map(|candidate| candidate.key);
            let pinned_keys = Vec::from_iter(keys.filter(|key| pins.contains_key(key)));
            let selection = select_peers(now, scope.context.key, candidates);
            for key in selection.selected_keys.into_iter().chain(pinned_keys) {
                selections.entry(key).or_default().insert(tangle);
            }
            dial_groups.extend(Some(selection.dial_candidates).filter(|candidates| !candidates.is_empty()));
        }
        for connection in Vec::from_iter(self.list_live_connections()) {
            let tangles = selections.remove(&self.connections[&connection].key).unwrap_or_default();
            self.set_selection(scope, connection, tangles);
        }
        pins.into_values().for_each(|end_time| self.overlay.schedule_update(end_time));
        if !dial_groups.is_empty() {
            self.dial_candidates(scope, dial_groups);
        }
    }

    /// Lists the followers of each tangle. Also records their declines, and forgets neighbors without an address.
    fn list_candidates(&mut self, now: Time) -> BTreeMap<TangleId, Vec<Candidate>> {
        let live_peers = self.connections.values().filter_map(|peer| match &peer.mode {
            Mode::Live(live) if peer.authentication.is_some() => Some((peer.key, live)),
            _ => None,
        });
        let (live_peers, known_keys) = (BTreeMap::from_iter(live_peers), self.addresses.list_keys());
        self.overlay.neighbors.retain(|key, neighbor| {
            live_peers.contains_key(key) || (known_keys.contains(key) && !neighbor.common_tangles.is_empty())
        });
        let mut candidates = BTreeMap::<_, Vec<_>>::new();
        for (&key, neighbor) in &mut self.overlay.neighbors {
            let live = live_peers.get(&key);
            for (tangle, decline) in &mut neighbor.common_tangles {
                let state = live.map_or(ChannelState::Disconnected, |live| live.get_channel_state(now, tangle));
                if state == ChannelState::Forwarding {
                    *decline = None;
                } else if state == ChannelState::Declined {
                    let first_time = decline.map_or(now.monotonic, |decline| decline.first_time);
                    let backoff = (now.monotonic - first_time).clamp(DECLINE_BACKOFF.start, DECLINE_BACKOFF.end);
                    *decline =
                        Some(Decline { first_time, retry_time: now.monotonic + backoff, is_probe_scheduled: false });
                }
                let selection_time = live.and_then(|live| live.selection.get(tangle).copied());
                let retry_time = decline.map_or(Duration::ZERO, |decline| decline.retry_time);
                candidates.entry(*tangle).or_default().push(Candidate { key, state, selection_time, retry_time });
            }
        }
        let deadlines = live_peers.values().flat_map(|live| live.selection.values()).map(|time| *time + OPEN_TIMEOUT);
        deadlines.filter(|time| *time > now.monotonic).for_each(|time| self.overlay.schedule_update(time));
        candidates
    }

    /// Dials one candidate of each of `groups`: a random one of those with the fewest failed attempts.
    fn dial_candidates(&mut self, scope: &mut Scope, groups: Vec<Vec<Candidate>>) {
        let (now, earliest_time) = (scope.now.monotonic, self.overlay.next_dial_time);
        let (options, mut dialed_keys) = (self.addresses.list_dial_options(), BTreeSet::new());
        for group in groups {
            if group.iter().any(|candidate| dialed_keys.contains(&candidate.key)) {
                continue;
            }
            let attempts = group.iter().filter_map(|candidate| {
                let option = options.get(&candidate.key)?;
                Some((now.max(earliest_time).max(candidate.retry_time).max(option.retry_time), candidate.key, option))
            });
            let rng = &mut scope.context.rng;
            match attempts.min_by_key(|(time, _, option)| (*time, option.attempt_count, rng.random::<u32>())) {
                Some((time, ..)) if time > now => self.overlay.schedule_update(time),
                Some((_, key, option)) => {
                    self.addresses.dial_address(scope.now, scope.io, &option.address);
                    dialed_keys.insert(key);
                    self.overlay.next_dial_time = now + DIAL_INTERVAL;
                    self.overlay.schedule_update(now + DIAL_INTERVAL);
                }
                None => {}
            }
        }
    }
}
