//! Round trips to the other relays, and the slow relays that the gateway avoids because of them.
//!
//! One connection gives too few samples to find a lossy relay quickly. But that relay sees delays on many of its
//! connections at once, so it diagnoses itself, and tells all others.
//!
//! Moving work costs reconnects and catch-ups, so none starts to move while the fleet is congested. Relays report that
//! they are busy from their first delay on, which is before any of them calls itself slow. The exception is
//! a home whose own queue keeps growing: most devices have a feed on it.

use std::collections::VecDeque;
use std::time::Duration;

use tangle_sync::{Io, send_relay_message};

use super::{Mesh, MeshEvent};
use crate::limits::{
    CONGESTION_HOLD_TIME, MAX_DELAY_GAP, MAX_UNANSWERED_PROBES, MIN_NOISY_FLEET_SLOW_COUNT, MIN_SHED_SESSIONS_PER_TICK,
    PROBES_PER_TICK, SHED_SESSIONS_PER_RELAY_AND_TICK, TICK_INTERVAL,
};
use crate::message::RelayMessage;
use crate::placement::RelayId;
use crate::slowness::{DelayTolerance, LocalLoad, SlownessDetector, is_outlier};

#[derive(Default)]
pub(super) struct PeerLatency {
    /// The send times of the unanswered probes. Answers come in order.
    probe_times: VecDeque<Duration>,
    /// The last one, or the age of an unanswered probe if that is more.
    round_trip: Option<Duration>,
    /// The typical round trip in the peer's last answer.
    peer_round_trip: Option<Duration>,
    /// Until when the last answer counts as recent, and the last one that was late by the peer's own standard.
    answer_expiry_time: Duration,
    delay_expiry_time: Duration,
    /// Until when the peer's last `Busy` applies.
    busy_expiry_time: Duration,
    detector: SlownessDetector,
    /// Gets only the round trips of an outlier.
    outlier_detector: SlownessDetector,
    pub is_avoided: bool,
}

impl PeerLatency {
    fn check_round_trip(&mut self, now: Duration, round_trip: Duration, local: &LocalLatency) {
        if local.tolerance.is_delayed(round_trip, local.typical_round_trip) {
            self.detector.record_delay(now);
        }
        if is_outlier(round_trip, local.typical_round_trip) {
            self.outlier_detector.record_delay(now);
        }
    }
}

#[derive(Default)]
pub(super) struct LocalLatency {
    /// The lower median of the round trips to the other relays.
    typical_round_trip: Option<Duration>,
    detector: SlownessDetector,
    tolerance: DelayTolerance,
    congestion_end_time: Duration,
    is_shedding: bool,
    /// Whether this relay keeps stalling while few others are slow. Its devices then do better on any other.
    is_outlier: bool,
    /// Whether the network or the CPU had a recent delay at the last tick.
    has_recent_delay: bool,
}

/// Returns how many of `relay_count` relays may be slow for their work to move: a tenth, or three if that is at most a third.
pub(super) fn get_max_slow_count(relay_count: usize) -> usize {
    (relay_count / 10).max(3).min(relay_count / 3)
}

impl Mesh {
    /// Runs once a tick. It probes the same few relays for a second, and a few of those that may be outliers.
    pub fn probe_relays(&mut self, now: Duration, io: &mut dyn Io) {
        let relays: Vec<_> = self.list_peers().filter(|&relay| self.get_connection(relay).is_some()).collect();
        let offset = self.incarnation.wrapping_add(now.as_secs() * PROBES_PER_TICK as u64) % relays.len().max(1) as u64;
        let (mut probed_count, mut overdue_count, tolerance) = (0, 0, self.latency.tolerance);
        let mut extra_probe_count = if self.is_congested(now) { PROBES_PER_TICK / 2 } else { 0 };
        for (index, &relay) in relays.iter().enumerate() {
            let super::Peer { latency, health, .. } = &mut self.peers[relay.to_index()];
            let age = latency.probe_times.front().map(|time| now - *time);
            age.into_iter().for_each(|age| latency.check_round_trip(now, age, &self.latency));
            latency.round_trip = latency.round_trip.max(age);
            probed_count += usize::from(age.is_some() || now < latency.answer_expiry_time);
            overdue_count += usize::from(age.is_some_and(|age| tolerance.is_delayed(age, latency.peer_round_trip)));
            let is_suspect = health.slow_resource.is_some()
                && !latency.is_avoided
                && age.is_none()
                && latency.answer_expiry_time < now + 2 * TICK_INTERVAL;
            let has_turn = (index + offset as usize) % relays.len() < PROBES_PER_TICK;
            if has_turn || (is_suspect && extra_probe_count > 0) {
                extra_probe_count -= usize::from(!has_turn);
                self.send_probe(now, io, relay);
            }
        }
        // Behind a full queue the answers take seconds. Lost relays do not answer either, so most must be overdue.
        if overdue_count > 2 && 3 * overdue_count > 2 * probed_count {
            self.latency.detector.record_delay(now);
        }
    }

    /// Gives a new connection its first sample.
    pub(super) fn restart_probes(&mut self, now: Duration, io: &mut dyn Io, relay: RelayId) {
        self.peers[relay.to_index()].latency.probe_times.clear();
        self.send_probe(now, io, relay);
    }

    fn send_probe(&mut self, now: Duration, io: &mut dyn Io, relay: RelayId) {
        let peer = &mut self.peers[relay.to_index()];
        if let Some(peer_connection) =
            peer.peer_connection.filter(|_| peer.latency.probe_times.len() < MAX_UNANSWERED_PROBES)
        {
            peer.latency.probe_times.push_back(now);
            send_relay_message(io, peer_connection.id, &RelayMessage::Probe);
        }
    }

    /// A busy relay sets no standard, since it may cause the delay. Nor does an idle one, whose round trips are outdated.
    pub fn answer_probe(&self, now: Duration, io: &mut dyn Io, relay: RelayId, load: LocalLoad) {
        let Some(peer_connection) = self.get_connection(relay) else { return };
        let is_busy = load.is_loop_busy || load.has_session_burst || self.latency.detector.has_recent_delay(now);
        if is_busy {
            send_relay_message(io, peer_connection.id, &RelayMessage::Busy);
        }
        // Its last answer may be two ticks old, which is less than the detection time.
        let min_expiry_time = now + MAX_DELAY_GAP - 2 * TICK_INTERVAL;
        let is_probing = || self.peers.iter().any(|peer| min_expiry_time < peer.latency.answer_expiry_time);
        let typical_round_trip = self.latency.typical_round_trip.filter(|_| !is_busy && is_probing());
        send_relay_message(io, peer_connection.id, &RelayMessage::ProbeAnswer { typical_round_trip });
    }

    pub fn record_busy_relay(&mut self, now: Duration, relay: RelayId) {
        self.peers[relay.to_index()].latency.busy_expiry_time = now + MAX_DELAY_GAP;
    }

    /// Goes only by what relays say of themselves, since to a slow relay all others look slow.
    fn is_fleet_busy(&self, now: Duration) -> bool {
        let count_peers = |predicate: &dyn Fn(&super::Peer) -> bool| {
            self.peers.iter().filter(|peer| peer.peer_connection.is_some() && predicate(peer)).count()
        };
        let busy_count = count_peers(&|peer| now < peer.latency.busy_expiry_time);
        busy_count >= 2 && 3 * busy_count > count_peers(&|peer| now < peer.latency.answer_expiry_time)
    }

    pub(super) fn count_slow_relays(&self) -> usize {
        self.peers.iter().filter(|peer| peer.peer_connection.is_some() && peer.health.slow_resource.is_some()).count()
    }

    fn update_congestion(&mut self, now: Duration) {
        let slow_count = self.count_slow_relays();
        let has_many_slow_relays = slow_count > get_max_slow_count(self.get_connected_count());
        self.latency.tolerance.update_extra_delay(has_many_slow_relays && slow_count >= MIN_NOISY_FLEET_SLOW_COUNT);
        if has_many_slow_relays || self.is_fleet_busy(now) {
            self.latency.congestion_end_time = now + CONGESTION_HOLD_TIME;
        }
    }

    /// Tells whether the other relays may have no capacity for work that moves to them.
    pub fn is_congested(&self, now: Duration) -> bool {
        now < self.latency.congestion_end_time || !self.latency.tolerance.extra_delay.is_zero()
    }

    pub fn get_delay_tolerance(&self) -> DelayTolerance {
        self.latency.tolerance
    }

    /// `typical_round_trip` is that of `relay`.
    pub fn handle_probe_answer(&mut self, now: Duration, relay: RelayId, typical_round_trip: Option<Duration>) {
        let latency = &mut self.peers[relay.to_index()].latency;
        let Some(round_trip) = latency.probe_times.pop_front().map(|time| now - time) else { return };
        (latency.round_trip, latency.answer_expiry_time) = (Some(round_trip), now + MAX_DELAY_GAP);
        latency.peer_round_trip = typical_round_trip;
        self.queueing.record_round_trip(now, relay, round_trip);
        latency.check_round_trip(now, round_trip, &self.latency);
        if !self.latency.tolerance.is_delayed(round_trip, typical_round_trip) {
            return;
        }
        latency.delay_expiry_time = now + MAX_DELAY_GAP;
        // The delay of a relay that calls itself slow says nothing about this one.
        let peers = || self.peers.iter().filter(|peer| !peer.health.is_slow_gateway()).map(|peer| &peer.latency);
        let late_count = peers().filter(|latency| now < latency.delay_expiry_time).count();
        if late_count >= 2 && 3 * late_count > peers().filter(|latency| now < latency.answer_expiry_time).count() {
            self.latency.detector.record_delay(now);
        }
    }

    pub fn get_typical_round_trip(&self) -> Duration {
        self.latency.typical_round_trip.unwrap_or_default()
    }

    pub fn is_network_slow(&self, now: Duration) -> bool {
        self.latency.detector.is_slow(now)
    }

    /// Avoids the slow relays. While many are slow or busy, that starts only for a few outliers, since the rest would follow.
    pub fn update_avoided_relays(&mut self, now: Duration, load: LocalLoad) {
        let connected = self.peers.iter().filter(|peer| peer.peer_connection.is_some());
        let mut round_trips: Vec<_> = connected.filter_map(|peer| peer.latency.round_trip).collect();
        let median_index = round_trips.len().checked_sub(1).map(|last_index| last_index / 2);
        self.latency.typical_round_trip = median_index.map(|index| *round_trips.select_nth_unstable(index).1);
        // The measurements of a relay that is slow itself say nothing about the others.
        if self.get_health(RelayId::LOCAL).is_slow_gateway() {
            self.peers.iter_mut().for_each(|peer| peer.latency.detector = SlownessDetector::default());
        }
        // A relay that has recovered would otherwise be avoided once the verdicts on the others have ended.
        if !self.has_shed_work() {
            self.latency.detector.shorten_hold_time(now);
        }
        for peer in self.peers.iter_mut().filter(|peer| !peer.latency.is_avoided) {
            peer.latency.detector.shorten_hold_time(now);
            peer.latency.outlier_detector.shorten_hold_time(now);
        }
        let is_slow = |peer: &super::Peer| {
            peer.peer_connection.is_some()
                && (peer.health.slow_resource.is_some() || peer.latency.detector.is_slow(now))
        };
        self.update_congestion(now);
        self.latency.is_outlier = load.is_stalling
            && load.has_late_tick
            && self.count_slow_relays() <= get_max_slow_count(self.get_relay_count());
        let max_slow_count = get_max_slow_count(self.get_connected_count());
        let has_spare_capacity = self.peers.iter().filter(|peer| is_slow(peer)).count() <= max_slow_count;
        let can_move_work = has_spare_capacity && !self.is_congested(now);
        let mut avoided_count = self.peers.iter().filter(|peer| peer.latency.is_avoided).count();
        self.latency.has_recent_delay = load.has_late_tick || self.latency.detector.has_recent_delay(now);
        // Devices that were just set up would cost the next relay as much.
        let can_start_shedding = (can_move_work && !load.has_session_burst) || self.latency.is_outlier;
        self.latency.is_shedding = self.get_health(RelayId::LOCAL).is_slow_gateway()
            && (can_start_shedding || (self.latency.is_shedding && has_spare_capacity));
        for (peer, relay) in self.peers.iter_mut().zip((0..).map(RelayId)) {
            let is_outlier = peer.health.slow_resource.is_some()
                && peer.latency.outlier_detector.is_slow(now)
                && avoided_count < max_slow_count;
            let is_avoided = is_slow(peer) && (can_move_work || is_outlier || peer.latency.is_avoided);
            if !std::mem::replace(&mut peer.latency.is_avoided, is_avoided) && is_avoided {
                avoided_count += 1;
                tracing::debug!(relay = %peer.key, "avoiding a slow relay");
                self.events.push_back(MeshEvent::Avoided(relay));
            }
        }
    }

    pub fn is_avoided(&self, relay: RelayId) -> bool {
        self.get_peer(relay).latency.is_avoided || self.is_starved(relay)
    }

    pub fn has_shed_work(&self) -> bool {
        self.is_avoided(RelayId::LOCAL)
            && (self.should_shed_devices() || !self.get_health(RelayId::LOCAL).is_slow_gateway())
    }

    /// Tells whether this relay's devices would be served faster by other relays.
    pub fn should_shed_devices(&self) -> bool {
        self.latency.is_shedding || self.is_starved(RelayId::LOCAL)
    }

    pub fn has_recent_delay(&self) -> bool {
        self.latency.has_recent_delay
    }

    /// Returns how many of those devices the fleet can take in one tick.
    pub fn get_shedding_limit(&self, now: Duration) -> usize {
        if self.is_congested(now) {
            return if self.latency.is_outlier { 2 * MIN_SHED_SESSIONS_PER_TICK } else { 0 };
        }
        let slow_count =
            self.peers.iter().filter(|peer| peer.peer_connection.is_some() && peer.health.is_slow_gateway());
        let count = SHED_SESSIONS_PER_RELAY_AND_TICK * self.get_connected_count() / slow_count.count().max(1);
        count.max(MIN_SHED_SESSIONS_PER_TICK)
    }
}
