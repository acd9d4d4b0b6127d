//! Dialling, accepting and losing peer connections. Both ends dial, and each pair keeps one connection.

use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use tangle_sync::{ConnectionId, ConnectionInfo, DisconnectReason, Features, Io, send_relay_message};

use super::absence::AbsenceStage;
use super::duplicates::Verdict;
use super::{Attempt, Mesh, MeshEvent, Peer, PeerConnection};
use crate::limits::{LATE_RELAY_MEMORY, MAX_DIAL_DELAY, MIN_CONCURRENT_DIALS, MIN_DIAL_DELAY, SECONDARY_DIAL_DELAY};
use crate::message::{Health, RelayMessage};
use crate::options::RelayOptions;
use crate::placement::RelayId;
use crate::slowness::SlowResource;
use crate::status::DuplicateRelay;

impl Peer {
    fn dial_address(&self, io: &mut dyn Io, options: &RelayOptions) -> Option<ConnectionId> {
        Some(io.connect(self.find_address(options)?, Some(self.key)))
    }

    fn find_address<'a>(&'a self, options: &'a RelayOptions) -> Option<&'a String> {
        options.peer_addresses.get(&self.key).or(self.address.as_ref())
    }
}

impl Mesh {
    pub fn find_dial_address<'a>(&'a self, relay: RelayId, options: &'a RelayOptions) -> Option<&'a String> {
        self.get_peer(relay).find_address(options)
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.next_timeout
    }

    /// Drops all peer connections and dials every relay, as after a start.
    pub fn restart_connections(&mut self, now: Duration, io: &mut dyn Io) {
        self.incarnation = self.rng.random();
        for relay in self.list_other_relays() {
            self.disconnect_relay(now, io, relay);
            let peer = &mut self.peers[relay.to_index()];
            (peer.dial_time, peer.failure_count, peer.is_resolved) = (now, 0, false);
            peer.absence.restart(now);
            self.fleet.handle_silence(&peer.key);
        }
        self.next_timeout = Some(now);
    }

    /// Starts the attempts that are due, and ends those that take too long, so that no TCP backoff delays healing.
    pub fn run_timers(&mut self, now: Duration, io: &mut dyn Io, options: &RelayOptions) {
        if self.next_timeout.is_none_or(|time| time > now) {
            return;
        }
        let absence_time = self.advance_absences(now, options);
        io.set_relays_expected(self.are_relays_expected());
        for relay in self.list_other_relays() {
            let peer = &mut self.peers[relay.to_index()];
            self.events.extend(peer.rejoin_time.take_if(|time| *time <= now).map(|_| MeshEvent::Changed(relay)));
            if let Some(attempt) = peer.attempt.filter(|_| peer.dial_time <= now).map(Attempt::get_connection) {
                io.close(attempt);
                self.handle_closed(now, attempt, &DisconnectReason::TimedOut);
            }
        }
        // Handshakes cost far more than heartbeats, so without a bound they keep an overloaded fleet overloaded.
        let attempt_count = self.peers.iter().filter(|peer| peer.attempt.is_some()).count();
        let free_count = MIN_CONCURRENT_DIALS.max(self.roster.roster.relays.len() / 4).saturating_sub(attempt_count);
        let is_waiting =
            |peer: &Peer| peer.peer_connection.is_none() && peer.attempt.is_none() && peer.address.is_some();
        let waiting = self.list_other_relays().filter(|&relay| is_waiting(self.get_peer(relay)));
        let mut due: Vec<_> = waiting.filter(|&relay| self.get_peer(relay).dial_time <= now).collect();
        // The shuffle keeps relays that start together from all dialling the same ones first.
        due.shuffle(&mut self.rng);
        due.sort_by_key(|&relay| self.get_peer(relay).dial_time);
        for &relay in due.iter().take(free_count) {
            let peer = &mut self.peers[relay.to_index()];
            let Some(connection) = peer.dial_address(io, options) else { continue };
            (peer.attempt, peer.attempt_time) = (Some(Attempt::Connecting(connection)), now);
            peer.dial_time = now + get_attempt_timeout(options);
            self.connections.insert(connection, relay);
        }
        // A relay that is due and waits for a free attempt needs no timer: the end of each attempt calls this again.
        let unconnected = self.peers.iter().filter(|peer| peer.peer_connection.is_none() && peer.address.is_some());
        let times = unconnected.map(|peer| peer.dial_time).chain(absence_time);
        let times = times.chain(self.peers.iter().filter_map(|peer| peer.rejoin_time));
        self.next_timeout = times.filter(|time| *time > now).min();
    }

    /// Tells whether this relay was away, and lacks a connection that it needs. One open listener suffices for each pair.
    ///
    /// An included relay expects none: the absent ones stay included while the log has no leader, and it would then lose
    /// its listener's protection when it is needed most.
    pub fn are_relays_expected(&self) -> bool {
        let is_expected =
            |relay| !self.is_resolved(relay) || (self.is_included(relay) && !self.is_included(RelayId::LOCAL));
        self.list_peers().any(|relay| self.get_connection(relay).is_none() && is_expected(relay))
    }

    /// Returns the time at which the next absence reaches a further stage.
    fn advance_absences(&mut self, now: Duration, options: &RelayOptions) -> Option<Duration> {
        let mut next_time = None;
        for &relay in &self.roster_relays {
            let is_resolved = self.is_resolved(relay);
            let (is_available, absence) = (self.is_available(relay), &mut self.peers[relay.to_index()].absence);
            if is_available {
                absence.end(now);
                continue;
            }
            let previous_stage = absence.stage;
            if absence.is_reported_long && is_resolved {
                absence.stage = AbsenceStage::Long;
            }
            next_time = absence.advance(now, options.substitute_delay).into_iter().chain(next_time).min();
            self.events.extend((absence.stage != previous_stage).then_some(MeshEvent::Changed(relay)));
        }
        next_time
    }

    /// Sends the `PeerHello` if `connection` is an attempt, or the `IncarnationRequest` if it is a verification.
    pub fn handle_connected(
        &mut self,
        now: Duration,
        io: &mut dyn Io,
        options: &RelayOptions,
        connection: ConnectionId,
    ) {
        if let Some(relay) = self.connections.get(&connection) {
            // The handshake is paid for, so a slow relay gets more time to answer.
            let peer = &mut self.peers[relay.to_index()];
            peer.attempt = peer.attempt.map(|attempt| Attempt::HelloSent(attempt.get_connection()));
            peer.dial_time = now + get_attempt_timeout(options);
            self.send_hello(io, connection);
        } else if self.find_relay_under_verification(connection).is_some() {
            send_relay_message(io, connection, &RelayMessage::IncarnationRequest);
        }
    }

    fn find_relay_under_verification(&self, connection: ConnectionId) -> Option<RelayId> {
        self.list_other_relays().find(|&relay| self.get_peer(relay).duplicates.is_verifying_on(connection))
    }

    pub fn send_incarnation(&self, io: &mut dyn Io, connection: ConnectionId) {
        send_relay_message(io, connection, &RelayMessage::Incarnation(self.incarnation));
    }

    /// Closes the peer connection if it belongs to another process than `incarnation`, which is at the address.
    pub fn handle_incarnation(&mut self, now: Duration, io: &mut dyn Io, connection: ConnectionId, incarnation: u64) {
        let Some(relay) = self.find_relay_under_verification(connection) else { return };
        let peer = &mut self.peers[relay.to_index()];
        peer.duplicates.finish_verification(incarnation);
        if peer.peer_connection.is_some_and(|peer_connection| peer_connection.incarnation != incarnation) {
            self.disconnect_relay(now, io, relay);
        }
    }

    fn send_hello(&self, io: &mut dyn Io, connection: ConnectionId) {
        let (roster_version, health) = (self.get_roster_version(), self.get_health(RelayId::LOCAL));
        let hello = RelayMessage::PeerHello {
            features: Features::SUPPORTED_BY_RELAYS,
            incarnation: self.incarnation,
            roster_version,
            health,
        };
        send_relay_message(io, connection, &hello);
        // The version does not tell which of two provisional rosters is newer.
        if self.is_provisional() {
            send_relay_message(io, connection, &RelayMessage::Roster(self.roster.clone()));
        }
    }

    /// Makes `connection`, on which `relay` sent its `PeerHello`, the peer connection to that relay, unless it is a
    /// duplicate. Returns whether it did.
    pub fn accept_peer(
        &mut self,
        now: Duration,
        io: &mut dyn Io,
        options: &RelayOptions,
        relay: RelayId,
        (connection, info): (ConnectionId, &ConnectionInfo),
        (incarnation, features, health): (u64, Features, Health),
    ) -> bool {
        let is_local_key_lower = self.get_key(RelayId::LOCAL) < self.get_key(relay);
        let peer = &mut self.peers[relay.to_index()];
        // A frame may be in hand when its attempt is closed, and no event would ever end a peer connection on that
        // connection.
        if peer.attempt.take_if(|attempt| attempt.get_connection() == connection).is_none() && info.is_outbound {
            return false;
        }
        if info.is_outbound {
            peer.duplicates.record_outbound(incarnation);
        } else {
            let (times, connected) =
                ((now, options.peer_timeout), peer.peer_connection.map(|peer_connection| peer_connection.incarnation));
            let verdict = peer.duplicates.check_inbound(times, (incarnation, info.remote_ip), connected);
            if verdict != Verdict::Accept {
                io.close(connection);
                if verdict == Verdict::RefuseAndVerify
                    && let Some(verification) = peer.dial_address(io, options)
                    && let Some(expired) =
                        peer.duplicates.start_verification(verification, now + 2 * get_attempt_timeout(options))
                {
                    io.close(expired);
                }
                return false;
            }
        }
        // When both ends have dialled, both keep the connection of the lower key, and the higher key closes its own.
        let is_own_in_use = matches!(peer.attempt, Some(Attempt::HelloSent(_)))
            || peer.peer_connection.is_some_and(|peer_connection| {
                peer_connection.is_outbound && peer_connection.incarnation == incarnation
            });
        if is_local_key_lower && !info.is_outbound && is_own_in_use {
            return false;
        }
        if let Some(previous) = peer.peer_connection {
            io.close(previous.id);
            self.connections.remove(&previous.id);
            self.events.push_back(MeshEvent::Disconnected(relay, previous.id));
        } else {
            tracing::info!(relay = %peer.key, address = peer.address, "peer connection established");
        }
        peer.peer_connection =
            Some(PeerConnection::new(connection, info.salt, (incarnation, features), info.is_outbound));
        (peer.health, peer.failure_count, peer.connect_time) = (health, 0, now);
        if peer.is_silent {
            peer.rejoin_time = Some(now + get_attempt_timeout(options));
            peer.late_expiry_time = now + LATE_RELAY_MEMORY;
        }
        (peer.is_resolved, peer.is_silent) = (true, false);
        if let Some(attempt) = peer.attempt.take().map(Attempt::get_connection) {
            io.close(attempt);
            self.connections.remove(&attempt);
        }
        self.connections.insert(connection, relay);
        self.set_timeouts(io, connection, options);
        if info.is_outbound {
            // Changes go only to peer connections, so the health in this end's `PeerHello` may be outdated.
            send_relay_message(io, connection, &RelayMessage::Health(self.get_health(RelayId::LOCAL)));
        } else {
            self.send_hello(io, connection);
        }
        self.next_timeout = Some(Duration::ZERO);
        self.restart_impairment(io, relay);
        self.restart_probes(now, io, relay);
        self.events.push_back(MeshEvent::Connected(relay));
        true
    }

    pub fn list_duplicates(&self, now: Duration) -> Vec<DuplicateRelay> {
        let find_duplicate =
            |peer: &Peer| Some(DuplicateRelay { key: peer.key, remote_ip: peer.duplicates.find_duplicate(now)? });
        self.peers.iter().filter_map(find_duplicate).collect()
    }

    /// Handles the end of a peer connection or an attempt. Other connections are ignored.
    pub fn handle_closed(&mut self, now: Duration, connection: ConnectionId, reason: &DisconnectReason) {
        let Some(relay) = self.connections.remove(&connection) else { return };
        let is_local_late = self.get_health(RelayId::LOCAL).slow_resource == Some(SlowResource::Cpu);
        let is_local_key_lower = self.get_key(RelayId::LOCAL) < self.get_key(relay);
        let peer = &mut self.peers[relay.to_index()];
        let is_timeout = *reason == DisconnectReason::TimedOut;
        match reason {
            DisconnectReason::ClosedByPeer | DisconnectReason::Reset => {
                if peer.peer_connection.is_some_and(|found| found.id == connection) {
                    self.fleet.handle_stop(&peer.key);
                }
            }
            _ if reason.is_refusal() => {}
            _ => self.fleet.handle_silence(&peer.key),
        }
        if let Some(attempt) = peer.attempt.take_if(|attempt| attempt.get_connection() == connection) {
            if peer.peer_connection.is_some() {
                return;
            }
            if peer.failure_count == 0 {
                tracing::info!(relay = %peer.key, address = peer.address, %reason, "relay is unreachable");
            }
            (peer.failure_count, peer.failure_time) = (peer.failure_count + 1, peer.attempt_time);
            // A relay that closes after the handshake runs. It refuses this one until the previous connection has ended.
            let is_unreachable = is_timeout || matches!(attempt, Attempt::Connecting(_));
            if is_unreachable && (!std::mem::replace(&mut peer.is_resolved, true) || (is_timeout && !peer.is_silent)) {
                self.events.push_back(MeshEvent::Changed(relay));
            }
        } else {
            tracing::info!(relay = %peer.key, address = peer.address, %reason, "peer connection lost");
            (peer.peer_connection, peer.failure_time) = (None, now);
            // A relay that is short of CPU loses connections, and is back within seconds.
            let is_peer_late = peer.health.slow_resource == Some(SlowResource::Cpu)
                || now < peer.late_expiry_time
                || self.silences.has_long_timeout;
            if is_local_late || (is_timeout && is_peer_late) {
                peer.absence.expect_restart(now);
            }
            self.events.push_back(MeshEvent::Disconnected(relay, connection));
        }
        peer.is_silent |= is_timeout;
        if peer.attempt.is_none() {
            let delay = match (is_timeout, is_local_key_lower) {
                (true, true) => MIN_DIAL_DELAY,
                (true, false) => SECONDARY_DIAL_DELAY,
                (false, _) => (MIN_DIAL_DELAY * (1 << peer.failure_count.min(8))).min(MAX_DIAL_DELAY),
            };
            peer.dial_time = now + self.rng.random_range(delay / 2..=delay);
        }
        self.next_timeout = Some(now);
    }

    /// Closes the peer connection to `relay` and any attempt to reach it.
    pub fn disconnect_relay(&mut self, now: Duration, io: &mut dyn Io, relay: RelayId) {
        let peer = self.get_peer(relay);
        for connection in
            [peer.attempt.map(Attempt::get_connection), peer.peer_connection.map(|peer_connection| peer_connection.id)]
                .into_iter()
                .flatten()
        {
            io.close(connection);
            self.handle_closed(now, connection, &DisconnectReason::Failed("closed by this relay".to_owned()));
        }
    }
}

fn get_attempt_timeout(options: &RelayOptions) -> Duration {
    options.peer_timeout * 3 / 2
}
