//! The roster, and the peer connections to the relays in it: one relay's view of the fleet.

mod absence;
mod acting;
mod choice;
mod connections;
mod cuts;
mod duplicates;
mod impairment;
mod lag;
mod latency;
mod queueing;
mod roster_wait;
mod selection;
mod silence;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tangle_core::{PublicKey, SignedRoster};
use tangle_fleet::{FleetLog, Membership};
use tangle_sync::{ConnectionId, Features, Io, Salt, send_relay_message};

use self::absence::Absence;
pub(crate) use self::choice::Voters;
pub(crate) use self::cuts::{Cut, Reach};
use self::duplicates::DuplicateDetector;
use self::impairment::StarvedExclusions;
use self::latency::{LocalLatency, PeerLatency};
use self::queueing::QueueingMeter;
use self::roster_wait::RosterWait;
pub(crate) use self::selection::{CachedHomes, CopyReason, Targets};
use self::silence::Silences;
use crate::limits::{HOME_COUNT, MAX_FORMER_PLACEMENTS};
use crate::message::{Health, Impairment, RelayMessage};
use crate::placement::{Placement, RelayId};

/// An established connection to another relay, or the loopback connection.
#[derive(Clone, Copy)]
pub(crate) struct PeerConnection {
    pub id: ConnectionId,
    pub salt: Salt,
    /// Those of the other relay's `PeerHello`.
    pub features: Features,
    incarnation: u64,
    is_outbound: bool,
    /// The ID of the read on channel 0.
    first_read_id: u64,
}

impl PeerConnection {
    fn new(id: ConnectionId, salt: Salt, (incarnation, features): (u64, Features), is_outbound: bool) -> Self {
        let first_read_id = u64::from_le_bytes(blake3::keyed_hash(&salt, b"read ID").as_bytes().as_chunks().0[0]);
        Self { id, salt, features, incarnation, is_outbound, first_read_id }
    }

    /// Names a proxied channel to third relays. Both ends compute the same ID, and no other connection has it.
    pub fn get_read_id(&self, channel_number: u64) -> u64 {
        self.first_read_id.wrapping_add(channel_number)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum MeshEvent {
    Connected(RelayId),
    Disconnected(RelayId, ConnectionId),
    /// The relay's availability or the stage of its absence changed in another way.
    Changed(RelayId),
    /// The relay is slow or excluded, so the gateway should move its work to other homes.
    Avoided(RelayId),
    /// A view has included the relay, so the gateway should move its work back from substitutes.
    Included(RelayId),
}

/// An outbound connection that is no peer connection yet.
#[derive(Clone, Copy)]
enum Attempt {
    Connecting(ConnectionId),
    /// The other end may already use it.
    HelloSent(ConnectionId),
}

impl Attempt {
    fn get_connection(self) -> ConnectionId {
        let (Self::Connecting(connection) | Self::HelloSent(connection)) = self;
        connection
    }
}

struct Peer {
    key: PublicKey,
    /// `None` once the roster no longer lists the relay.
    address: Option<String>,
    is_draining: bool,
    /// Valid while the roster lists the relay.
    roster_index: u16,
    peer_connection: Option<PeerConnection>,
    health: Health,
    impairment: Impairment,
    /// Whether this other relay counts as unavailable, since it is excluded and far behind with its input.
    is_overloaded: bool,
    /// Whether the view of the fleet log includes a store of the relay.
    is_included: bool,
    /// The ticks for which the relay has been connected and excluded.
    excluded_tick_count: u32,
    attempt: Option<Attempt>,
    /// When the last attempt began.
    attempt_time: Duration,
    /// The timeout of `attempt` or, without one, the time of the next.
    dial_time: Duration,
    failure_count: u32,
    /// When `peer_connection` was established.
    connect_time: Duration,
    /// When the last failed attempt began, or the last peer connection ended.
    failure_time: Duration,
    /// Whether an attempt has ended, either way, since this relay started or was paused.
    is_resolved: bool,
    /// Whether the relay was lost by a timeout, so that it may be running behind a partition.
    is_silent: bool,
    absence: Absence,
    latency: PeerLatency,
    duplicates: DuplicateDetector,
    /// The time until which the relay, which was silent, replaces no other substitute.
    rejoin_time: Option<Duration>,
    /// The time until which the relay, which was silent, is expected to return from a further timeout.
    late_expiry_time: Duration,
}

pub(crate) struct Mesh {
    pub fleet: FleetLog,
    pub queueing: QueueingMeter,
    roster: SignedRoster,
    roster_generation: u32,
    /// The versions of the rosters that this relay has used before since its start, with their placements.
    former_placements: VecDeque<(u64, Placement)>,
    /// The relays that the last roster change has put into service, or has given another zone or weight.
    added_relays: Vec<RelayId>,
    roster_wait: RosterWait,
    /// In roster order.
    roster_relays: Vec<RelayId>,
    placement: Placement,
    /// The last indexed membership of the fleet log, if it has `roster`.
    logged_membership: Option<Membership>,
    /// Indexed by [`RelayId`]. Relays that leave the roster keep their entry.
    peers: Vec<Peer>,
    ids: BTreeMap<PublicKey, RelayId>,
    /// Peer connections and outbound attempts.
    connections: HashMap<ConnectionId, RelayId>,
    incarnation: u64,
    latency: LocalLatency,
    rng: ChaCha8Rng,
    next_timeout: Option<Duration>,
    events: VecDeque<MeshEvent>,
    silences: Silences,
    starved_exclusions: StarvedExclusions,
}

impl Peer {
    fn new(key: PublicKey, now: Duration) -> Self {
        let mut absence = Absence::default();
        absence.restart(now);
        Self {
            key,
            address: None,
            is_draining: false,
            roster_index: 0,
            peer_connection: None,
            health: Health::default(),
            impairment: Impairment::default(),
            is_overloaded: false,
            is_included: false,
            excluded_tick_count: 0,
            attempt: None,
            dial_time: now,
            failure_count: 0,
            is_resolved: false,
            is_silent: false,
            connect_time: Duration::ZERO,
            failure_time: Duration::ZERO,
            attempt_time: Duration::ZERO,
            absence,
            latency: PeerLatency::default(),
            duplicates: DuplicateDetector::default(),
            rejoin_time: None,
            late_expiry_time: Duration::ZERO,
        }
    }
}

impl Mesh {
    pub fn new(key: PublicKey, roster: SignedRoster, fleet: FleetLog, mut rng: ChaCha8Rng) -> Self {
        let peer_connection =
            PeerConnection::new(ConnectionId::LOOPBACK, rng.random(), (0, Features::SUPPORTED_BY_RELAYS), true);
        let health = Health { is_writable: true, ..Health::default() };
        let local = Peer {
            peer_connection: Some(peer_connection),
            health,
            is_resolved: true,
            ..Peer::new(key, Duration::ZERO)
        };
        let mut mesh = Self {
            fleet,
            queueing: QueueingMeter::default(),
            roster,
            placement: Placement::default(),
            logged_membership: None,
            peers: vec![local],
            ids: BTreeMap::from([(key, RelayId::LOCAL)]),
            connections: HashMap::from_iter([(ConnectionId::LOOPBACK, RelayId::LOCAL)]),
            roster_generation: 1,
            former_placements: VecDeque::new(),
            added_relays: Vec::new(),
            roster_wait: RosterWait::default(),
            roster_relays: Vec::new(),
            incarnation: rng.random(),
            latency: LocalLatency::default(),
            rng,
            next_timeout: None,
            events: VecDeque::new(),
            silences: Silences::default(),
            starved_exclusions: StarvedExclusions::default(),
        };
        mesh.index_roster(Duration::ZERO);
        mesh
    }

    pub fn get_roster(&self) -> &SignedRoster {
        &self.roster
    }

    pub fn get_roster_version(&self) -> u64 {
        self.roster.roster.version
    }

    /// Tells whether no roster lists this relay yet.
    pub fn is_provisional(&self) -> bool {
        self.get_roster_version() == tangle_core::PROVISIONAL_ROSTER_VERSION
    }

    /// Switches to a verified, newer roster, and tells the other relays its version.
    pub fn adopt_roster(&mut self, now: Duration, io: &mut dyn Io, roster: SignedRoster) {
        let previous = std::mem::replace(&mut self.roster, roster).roster;
        self.former_placements.push_back((previous.version, std::mem::take(&mut self.placement)));
        self.former_placements.drain(..self.former_placements.len().saturating_sub(MAX_FORMER_PLACEMENTS));
        self.roster_generation += 1;
        self.fleet.set_roster(&self.roster.roster);
        self.index_roster(now);
        let in_service = previous.relays.iter().filter(|relay| !relay.is_draining);
        let inputs: BTreeMap<_, _> = in_service.map(|relay| (relay.key, (&relay.zone, relay.weight))).collect();
        let relays = self.roster.roster.relays.iter();
        let added = relays.filter(|relay| inputs.get(&relay.key) != Some(&(&relay.zone, relay.weight)));
        self.added_relays = added.filter(|relay| !relay.is_draining).map(|relay| self.ids[&relay.key]).collect();
        self.send_to_all(io, &RelayMessage::RosterVersion(self.get_roster_version()));
        if self.is_provisional() {
            self.send_to_all(io, &RelayMessage::Roster(self.roster.clone()));
        }
        for relay in self.list_other_relays() {
            if !self.is_listed(relay) {
                self.disconnect_relay(now, io, relay);
            }
        }
    }

    fn index_roster(&mut self, now: Duration) {
        self.peers.iter_mut().for_each(|peer| peer.address = None);
        let mut members = Vec::new();
        for relay in &self.roster.roster.relays {
            let id = *self.ids.entry(relay.key).or_insert_with(|| {
                self.peers.push(Peer::new(relay.key, now));
                RelayId((self.peers.len() - 1) as u16)
            });
            let peer = &mut self.peers[id.to_index()];
            (peer.address, peer.is_draining) = (Some(relay.address.clone()), relay.is_draining);
            peer.roster_index = members.len() as u16;
            members.push((id, relay));
        }
        self.roster_relays = members.iter().map(|(id, _)| *id).collect();
        self.placement = Placement::new(members);
        self.index_membership();
        self.next_timeout = Some(now);
    }

    pub fn poll_event(&mut self) -> Option<MeshEvent> {
        self.events.pop_front()
    }

    fn get_peer(&self, relay: RelayId) -> &Peer {
        &self.peers[relay.to_index()]
    }

    /// Lists every other relay that any roster has named since the start.
    pub fn list_other_relays(&self) -> impl Iterator<Item = RelayId> + use<> {
        (1..self.peers.len() as u16).map(RelayId)
    }

    /// Lists the relays of the roster in its order, which may include the local one.
    pub fn list_roster_relays(&self) -> impl Iterator<Item = RelayId> {
        self.roster_relays.iter().copied()
    }

    /// Lists the other relays of the roster.
    pub fn list_peers(&self) -> impl Iterator<Item = RelayId> {
        self.list_roster_relays().filter(|&relay| relay != RelayId::LOCAL)
    }

    pub fn get_relay_count(&self) -> usize {
        self.roster_relays.len()
    }

    pub fn get_previous_roster_version(&self) -> Option<u64> {
        self.former_placements.back().map(|(version, _)| *version)
    }

    /// Counts the rosters that this relay has used since its start.
    pub fn get_roster_generation(&self) -> u32 {
        self.roster_generation
    }

    pub fn get_key(&self, relay: RelayId) -> PublicKey {
        self.get_peer(relay).key
    }

    pub fn find_listed_relay(&self, key: &PublicKey) -> Option<RelayId> {
        self.ids.get(key).copied().filter(|&relay| self.is_listed(relay))
    }

    pub fn is_listed(&self, relay: RelayId) -> bool {
        self.get_peer(relay).address.is_some()
    }

    /// Tells whether the roster lets `relay` be a home and a gateway.
    pub fn is_in_service(&self, relay: RelayId) -> bool {
        self.is_listed(relay) && !self.get_peer(relay).is_draining
    }

    pub fn get_connection(&self, relay: RelayId) -> Option<&PeerConnection> {
        self.get_peer(relay).peer_connection.as_ref()
    }

    /// Returns the relay at the other end of an established peer connection.
    pub fn find_connected_relay(&self, connection: ConnectionId) -> Option<RelayId> {
        let relay = *self.connections.get(&connection)?;
        self.get_connection(relay).is_some_and(|peer_connection| peer_connection.id == connection).then_some(relay)
    }

    pub fn get_connected_count(&self) -> usize {
        self.peers.iter().filter(|peer| peer.peer_connection.is_some()).count()
    }

    pub fn get_health(&self, relay: RelayId) -> Health {
        self.get_peer(relay).health
    }

    /// Records a relay's health. That of the local relay also goes to all others.
    pub fn set_health(&mut self, io: &mut dyn Io, relay: RelayId, health: Health) {
        let previous = std::mem::replace(&mut self.peers[relay.to_index()].health, health);
        if relay == RelayId::LOCAL && previous != health {
            self.send_to_all(io, &RelayMessage::Health(health));
        }
        if previous.is_writable != health.is_writable {
            self.next_timeout = Some(Duration::ZERO);
            self.events.push_back(MeshEvent::Changed(relay));
        }
    }

    pub fn send_to_all(&self, io: &mut dyn Io, message: &RelayMessage) {
        for peer_connection in self.peers[1..].iter().filter_map(|peer| peer.peer_connection) {
            send_relay_message(io, peer_connection.id, message);
        }
    }

    /// Tells whether `relay` is reachable and can store posts in time.
    pub fn is_available(&self, relay: RelayId) -> bool {
        let peer = self.get_peer(relay);
        peer.peer_connection.is_some() && peer.health.is_writable && !peer.is_overloaded
    }

    pub fn is_resolved(&self, relay: RelayId) -> bool {
        self.get_peer(relay).is_resolved || !self.is_listed(relay)
    }

    /// Tells whether at least half of the roster is silent, so that this relay may be the one that is cut off.
    /// A relay whose port refuses connections is not running, and is no sign of a partition.
    pub fn is_isolated(&self) -> bool {
        2 * self.count_silent_relays() >= self.get_relay_count()
    }

    pub fn count_silent_relays(&self) -> usize {
        self.peers.iter().filter(|peer| peer.is_silent && peer.address.is_some()).count()
    }

    /// Tells whether a silent relay has just returned, so that others may be about to.
    pub fn is_healing(&self) -> bool {
        self.peers.iter().any(|peer| peer.rejoin_time.is_some())
    }

    /// Returns the number of copies that the roster provides for.
    pub fn get_expected_copy_count(&self) -> usize {
        self.roster.roster.relays.iter().filter(|relay| !relay.is_draining).take(HOME_COUNT).count()
    }
}
