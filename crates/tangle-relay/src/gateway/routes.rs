//! The table of proxied channels, laid out for the fan-out loop.

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tangle_core::TangleId;
use tangle_sync::{ChannelId, ConnectionId};

use super::rate_limit::Traffic;
use crate::limits::{LIVE_BURST_BYTES, LIVE_BYTES_PER_SECOND};
use crate::mesh::{CachedHomes, Mesh};
use crate::placement::RelayId;

/// Names a route by its channel on the peer connection to the home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct RouteId {
    pub peer_connection: ConnectionId,
    pub number: u64,
}

impl RouteId {
    pub fn to_channel(self) -> ChannelId {
        ChannelId { connection: self.peer_connection, is_opener: true, number: self.number }
    }
}

/// One device channel and its counterpart at a home.
pub(super) struct Route {
    pub device: ChannelId,
    pub tangle: TangleId,
    /// Whether the gateway has refused an upload, and discards the rest.
    pub is_refusing: bool,
    /// What its uploads count as.
    pub traffic: Traffic,
    /// The `Posts` data that went to the home, modulo 2^32.
    pub uploaded_bytes: u32,
    /// Whether the device's authentication is outstanding, so that it may be sent nothing from the home.
    pub is_speculative: bool,
    /// The index in the subscription's `followers`.
    follower_index: u32,
}

/// What happens to a broadcast for one route.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Delivery {
    /// The home has not yet said that broadcasts apply.
    Skipped,
    /// They apply, but the route is speculative.
    Held,
    Live,
}

struct Follower {
    connection: ConnectionId,
    device_number: u64,
    route_number: u64,
    delivery: Delivery,
}

/// The routes of one tangle. They all use one home, so that each post crosses one peer connection once.
pub(super) struct Subscription {
    server: RelayId,
    peer_connection: ConnectionId,
    homes: CachedHomes,
    followers: Vec<Follower>,
    /// The time at which the bucket that tells live posts from a flood is full again.
    full_time: Duration,
}

impl Subscription {
    /// Counts a broadcast, and tells whether the tangle has exceeded the rate of live posts. A flood builds up no debt
    /// beyond one more burst, so the tangle counts as live soon after it.
    pub fn record_broadcast(&mut self, now: Duration, byte_count: usize) -> bool {
        let get_refill_time = |byte_count: usize| Duration::from_secs(byte_count as u64) / LIVE_BYTES_PER_SECOND;
        let deficit = self.full_time.saturating_sub(now) + get_refill_time(byte_count);
        self.full_time = now + deficit.min(get_refill_time(2 * LIVE_BURST_BYTES));
        deficit > get_refill_time(LIVE_BURST_BYTES)
    }

    /// Returns the devices' channels that take broadcasts, except that of the route with the number `origin`.
    pub fn iterate_live_channels(&self, origin: Option<u64>) -> impl Iterator<Item = ChannelId> {
        let followers = self.followers.iter();
        followers.filter(move |found| found.delivery == Delivery::Live && Some(found.route_number) != origin).map(
            |follower| ChannelId { connection: follower.connection, is_opener: false, number: follower.device_number },
        )
    }

    pub fn list_held_routes(&self) -> Vec<RouteId> {
        let routes = self.followers.iter().zip(self.list_routes());
        routes.filter(|(follower, _)| follower.delivery == Delivery::Held).map(|(_, route)| route).collect()
    }

    fn is_provisional(&mut self, mesh: &Mesh, tangle: &TangleId) -> bool {
        let is_home = mesh.get_homes(&tangle.0, &mut self.homes).contains(&self.server);
        !is_home || !mesh.is_available(self.server) || mesh.is_avoided(self.server)
    }

    fn list_routes(&self) -> impl Iterator<Item = RouteId> {
        self.followers
            .iter()
            .map(|follower| RouteId { peer_connection: self.peer_connection, number: follower.route_number })
    }
}

#[derive(Default)]
pub(super) struct RouteTable {
    /// By the two parts of their IDs.
    routes: HashMap<ConnectionId, HashMap<u64, Route>>,
    route_count: usize,
    /// The subscribed tangles that the return of any relay may give a better server.
    provisional_tangles: HashSet<TangleId>,
    subscriptions: HashMap<TangleId, Subscription>,
}

impl RouteTable {
    pub fn get_route_count(&self) -> usize {
        self.route_count
    }

    pub fn get_route(&mut self, id: RouteId) -> Option<&mut Route> {
        self.routes.get_mut(&id.peer_connection)?.get_mut(&id.number)
    }

    /// Adds a route for `device`. `allocate_number` names its channel on the chosen peer connection.
    pub fn add_route(
        &mut self,
        mesh: &Mesh,
        device: ChannelId,
        tangle: TangleId,
        allocate_number: impl FnOnce(ConnectionId) -> u64,
    ) -> RouteId {
        let subscription = self.subscriptions.entry(tangle).or_insert_with(|| {
            let mut homes = CachedHomes::default();
            let server = mesh.choose_server(&tangle.0, &mut homes);
            let peer_connection = mesh.get_connection(server).expect("only connected relays are chosen").id;
            Subscription { server, peer_connection, homes, followers: Vec::with_capacity(1), full_time: Duration::ZERO }
        });
        let id = RouteId {
            peer_connection: subscription.peer_connection,
            number: allocate_number(subscription.peer_connection),
        };
        let follower_index = subscription.followers.len() as u32;
        let (connection, device_number) = (device.connection, device.number);
        subscription.followers.push(Follower {
            connection,
            device_number,
            route_number: id.number,
            delivery: Delivery::Skipped,
        });
        if follower_index == 0 && subscription.is_provisional(mesh, &tangle) {
            self.provisional_tangles.insert(tangle);
        }
        self.route_count += 1;
        self.routes.entry(id.peer_connection).or_default().insert(
            id.number,
            Route {
                device,
                tangle,
                is_refusing: false,
                traffic: Traffic::Upload,
                uploaded_bytes: 0,
                is_speculative: false,
                follower_index,
            },
        );
        id
    }

    /// Returns the relay that serves `tangle`, and the tangle's homes.
    pub fn find_relays(&mut self, mesh: &Mesh, tangle: &TangleId) -> Option<(RelayId, &[RelayId])> {
        let subscription = self.subscriptions.get_mut(tangle)?;
        Some((subscription.server, mesh.get_homes(&tangle.0, &mut subscription.homes)))
    }

    pub fn remove_route(&mut self, id: RouteId) -> Option<Route> {
        let routes = self.routes.get_mut(&id.peer_connection)?;
        let route = routes.remove(&id.number)?;
        self.route_count -= 1;
        let followers = &mut self.subscriptions.get_mut(&route.tangle)?.followers;
        followers.swap_remove(route.follower_index as usize);
        if let Some(moved) = followers.get(route.follower_index as usize) {
            routes.get_mut(&moved.route_number)?.follower_index = route.follower_index;
        } else if followers.is_empty() {
            self.subscriptions.remove(&route.tangle);
            self.provisional_tangles.remove(&route.tangle);
        }
        if routes.is_empty() {
            self.routes.remove(&id.peer_connection);
        }
        Some(route)
    }

    pub fn set_delivery(&mut self, id: RouteId, delivery: Delivery) {
        if let Some(route) = self.routes.get(&id.peer_connection).and_then(|routes| routes.get(&id.number))
            && let Some(subscription) = self.subscriptions.get_mut(&route.tangle)
        {
            subscription.followers[route.follower_index as usize].delivery = delivery;
        }
    }

    /// Returns the subscription that a broadcast of `tangle` on `peer_connection` applies to.
    pub fn find_subscription(&mut self, peer_connection: ConnectionId, tangle: &TangleId) -> Option<&mut Subscription> {
        self.subscriptions.get_mut(tangle).filter(|found| found.peer_connection == peer_connection)
    }

    /// Lists the routes over `peer_connection` in a deterministic order.
    pub fn list_routes_on(&self, peer_connection: ConnectionId) -> Vec<RouteId> {
        let numbers = self.routes.get(&peer_connection).into_iter().flat_map(HashMap::keys);
        let mut routes: Vec<_> = numbers.map(|&number| RouteId { peer_connection, number }).collect();
        routes.sort_unstable();
        routes
    }

    /// Lists the routes that must move after a change of `changed_relays`, or with `None` of all relays.
    pub fn list_obsolete_routes(
        &mut self,
        now: Duration,
        mesh: &Mesh,
        changed_relays: Option<&BTreeSet<RelayId>>,
    ) -> Vec<RouteId> {
        let mut tangles = std::mem::take(&mut self.provisional_tangles);
        match changed_relays {
            Some(relays) => {
                let routes = relays.iter().filter_map(|&relay| self.routes.get(&mesh.get_connection(relay)?.id));
                tangles.extend(routes.flat_map(HashMap::values).map(|route| route.tangle));
            }
            None => tangles.extend(self.subscriptions.keys()),
        }
        let mut routes = Vec::new();
        for tangle in tangles {
            let Some(subscription) = self.subscriptions.get_mut(&tangle) else { continue };
            // A flood would slow the next home down as much, and all followers would have to catch up.
            let is_flooding =
                subscription.full_time > now + Duration::from_secs(LIVE_BURST_BYTES as u64) / LIVE_BYTES_PER_SECOND / 2;
            let is_home = mesh.get_homes(&tangle.0, &mut subscription.homes).contains(&subscription.server);
            let is_pinned = is_flooding && is_home && mesh.is_available(subscription.server);
            if !is_pinned && mesh.is_server_obsolete(subscription.server, &tangle.0, &mut subscription.homes) {
                routes.extend(subscription.list_routes());
            } else if subscription.is_provisional(mesh, &tangle) {
                self.provisional_tangles.insert(tangle);
            }
        }
        routes.sort_unstable();
        routes
    }
}
