//! The roster, and the links to the relays in it: one relay's view of the fleet.

mod links;
mod views;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tangle_core::{PublicKey, SignedRoster};
use tangle_sync::{ConnectionId, Io, Salt, send_relay_message};

use crate::limits::{HOME_COUNT, STARTUP_SUBSTITUTE_DELAY};
use crate::message::{Health, RelayMessage};
use crate::placement::{Placement, RelayId, RelaySet};

/// An established connection to another relay, or the loopback link.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    pub connection: ConnectionId,
    pub salt: Salt,
    incarnation: u64,
    is_outbound: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum MeshEvent {
    LinkUp(RelayId),
    LinkDown(RelayId, ConnectionId),
    /// The set of available or expected relays changed in another way.
    ViewChanged,
}

struct Peer {
    key: PublicKey,
    /// `None` once the roster no longer lists the relay.
    address: Option<String>,
    is_draining: bool,
    link: Option<Link>,
    health: Health,
    /// The relays that this one has reported as unavailable to it.
    unavailable: Vec<RelayId>,
    /// Whether the link has carried the local view since that last changed.
    has_local_view: bool,
    attempt: Option<ConnectionId>,
    /// Whether `attempt` has carried a `LinkHello`, so that the other end may already use it.
    has_sent_hello: bool,
    /// The timeout of `attempt` or, without one, the time of the next.
    dial_time: Duration,
    failure_count: u32,
    /// Whether an attempt has ended, either way, since this relay started or was paused.
    is_resolved: bool,
    /// Whether the relay was lost by a timeout, so that it may be running behind a partition.
    is_silent: bool,
    /// The time until which the relay, although unavailable, is not replaced for background copies.
    grace_time: Option<Duration>,
    /// The time until which the relay, which was silent, replaces no other substitute.
    rejoin_time: Option<Duration>,
}

/// The homes of a name, cached for one roster version.
#[derive(Clone, Debug, Default)]
pub(crate) struct CachedHomes {
    roster_version: Option<u64>,
    homes: RelaySet,
}

pub(crate) struct Mesh {
    roster: SignedRoster,
    placement: Placement,
    /// Indexed by [`RelayId`]. Relays that leave the roster keep their entry.
    peers: Vec<Peer>,
    ids: BTreeMap<PublicKey, RelayId>,
    /// Links and outbound attempts.
    connections: HashMap<ConnectionId, RelayId>,
    /// The roster version and the unavailable relays that were last reported to the others.
    reported_view: (u64, Vec<u16>),
    incarnation: u64,
    rng: ChaCha8Rng,
    next_timeout: Option<Duration>,
    events: VecDeque<MeshEvent>,
}

impl Peer {
    fn new(key: PublicKey, now: Duration) -> Self {
        Self {
            key,
            address: None,
            is_draining: false,
            link: None,
            health: Health::default(),
            unavailable: Vec::new(),
            has_local_view: false,
            attempt: None,
            has_sent_hello: false,
            dial_time: now,
            failure_count: 0,
            is_resolved: false,
            is_silent: false,
            grace_time: Some(now + STARTUP_SUBSTITUTE_DELAY),
            rejoin_time: None,
        }
    }
}

impl Mesh {
    pub fn new(key: PublicKey, roster: SignedRoster, mut rng: ChaCha8Rng) -> Self {
        let link = Link { connection: ConnectionId::LOOPBACK, salt: [0; 32], incarnation: 0, is_outbound: true };
        let health = Health { is_writable: true, ..Health::default() };
        let local =
            Peer { link: Some(link), health, is_resolved: true, grace_time: None, ..Peer::new(key, Duration::ZERO) };
        let mut mesh = Self {
            roster,
            placement: Placement::default(),
            peers: vec![local],
            ids: BTreeMap::from([(key, RelayId::LOCAL)]),
            connections: HashMap::from_iter([(ConnectionId::LOOPBACK, RelayId::LOCAL)]),
            reported_view: Default::default(),
            incarnation: rng.random(),
            rng,
            next_timeout: None,
            events: VecDeque::new(),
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

    /// Switches to a verified, newer roster, and tells the other relays its version.
    pub fn adopt_roster(&mut self, now: Duration, io: &mut dyn Io, roster: SignedRoster) {
        self.roster = roster;
        self.index_roster(now);
        self.send_to_all(io, &RelayMessage::RosterVersion(self.get_roster_version()));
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
            members.push((id, relay));
        }
        self.placement = Placement::new(members);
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

    pub fn get_link(&self, relay: RelayId) -> Option<&Link> {
        self.get_peer(relay).link.as_ref()
    }

    /// Returns the relay at the other end of an established link.
    pub fn find_linked_relay(&self, connection: ConnectionId) -> Option<RelayId> {
        let relay = *self.connections.get(&connection)?;
        self.get_link(relay).is_some_and(|link| link.connection == connection).then_some(relay)
    }

    pub fn get_link_count(&self) -> usize {
        self.peers.iter().filter(|peer| peer.link.is_some()).count()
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
            self.events.push_back(MeshEvent::ViewChanged);
        }
    }

    fn send_to_all(&self, io: &mut dyn Io, message: &RelayMessage) {
        for link in self.peers[1..].iter().filter_map(|peer| peer.link) {
            send_relay_message(io, link.connection, message);
        }
    }

    /// Tells whether `relay` is reachable and can store posts.
    pub fn is_available(&self, relay: RelayId) -> bool {
        let peer = self.get_peer(relay);
        peer.link.is_some() && peer.health.is_writable
    }

    pub fn is_resolved(&self, relay: RelayId) -> bool {
        self.get_peer(relay).is_resolved || !self.is_listed(relay)
    }

    /// Tells whether at least half of the roster is silent, so that this relay may be the one that is cut off.
    /// A relay whose port refuses connections is not running, and is no sign of a partition.
    pub fn is_isolated(&self) -> bool {
        let silent_count = self.peers.iter().filter(|peer| peer.is_silent && peer.address.is_some()).count();
        2 * silent_count >= self.roster.roster.relays.len()
    }

    /// Tells whether a silent relay has just returned, so that others may be about to.
    pub fn is_healing(&self) -> bool {
        self.peers.iter().any(|peer| peer.rejoin_time.is_some())
    }

    /// Returns the number of copies that the roster provides for.
    pub fn get_expected_copy_count(&self) -> usize {
        self.roster.roster.relays.iter().filter(|relay| !relay.is_draining).take(HOME_COUNT).count()
    }

    pub fn get_placement(&self) -> &Placement {
        &self.placement
    }

    /// Returns the homes of `name`, reachable or not.
    pub fn get_homes<'a>(&self, name: &[u8; 32], cache: &'a mut CachedHomes) -> &'a RelaySet {
        let roster_version = Some(self.get_roster_version());
        if cache.roster_version != roster_version {
            *cache = CachedHomes { roster_version, homes: self.placement.select_relays(name, |_| true) };
        }
        &cache.homes
    }

    /// Returns the first three available relays in the rank of `name`. They take new posts.
    pub fn list_active(&self, name: &[u8; 32], cache: &mut CachedHomes) -> RelaySet {
        self.select_relays(name, cache, |relay| self.is_available(relay))
    }

    /// Like [`Self::list_active`], but a relay that was lost only a moment ago keeps its rank. They get full copies.
    pub fn list_targets(&self, name: &[u8; 32], cache: &mut CachedHomes) -> RelaySet {
        self.select_relays(name, cache, |relay| self.is_available(relay) || self.get_peer(relay).grace_time.is_some())
    }

    /// Chooses the relay that serves `name` to this gateway: an active one, by preference a home that has caught up,
    /// then the local relay, then by rank. If no relay can store posts, any linked one can still be read.
    pub fn choose_server(&self, name: &[u8; 32], cache: &mut CachedHomes) -> RelayId {
        let mut candidates = self.list_active(name, cache);
        if candidates.is_empty() {
            candidates = self.placement.select_relays(name, |relay| self.get_link(relay).is_some());
        }
        let homes = self.get_homes(name, cache);
        let get_penalty =
            |relay: &RelayId| (!homes.contains(relay), !self.get_health(*relay).is_caught_up, *relay != RelayId::LOCAL);
        candidates.into_iter().min_by_key(get_penalty).unwrap_or(RelayId::LOCAL)
    }

    /// Tells whether a gateway must stop using `server` for `name`. It keeps one that is merely no longer the best, and
    /// keeps a working substitute until a home returns: the rank of substitutes changes with each link that heals.
    pub fn is_server_obsolete(&self, server: RelayId, name: &[u8; 32], cache: &mut CachedHomes) -> bool {
        let homes = self.get_homes(name, cache);
        if self.is_available(server) && self.is_in_service(server) {
            return !homes.contains(&server) && homes.iter().any(|&home| self.is_available(home));
        }
        self.choose_server(name, cache) != server
    }

    fn select_relays(
        &self,
        name: &[u8; 32],
        cache: &mut CachedHomes,
        is_eligible: impl Fn(RelayId) -> bool,
    ) -> RelaySet {
        let homes = self.get_homes(name, cache);
        if homes.iter().all(|&home| is_eligible(home)) {
            return RelaySet::from_slice(homes);
        }
        // The links of a partition heal one by one. Each would otherwise get copies for the homes that are about to.
        let is_settled = |relay| self.get_peer(relay).rejoin_time.is_none() || homes.contains(&relay);
        let relays = self.placement.select_relays(name, |relay| is_eligible(relay) && is_settled(relay));
        if relays.len() == homes.len() { relays } else { self.placement.select_relays(name, is_eligible) }
    }
}
