//! The table of proxied channels, laid out for the fan-out loop.

use std::time::Duration;

use foldhash::HashMap;
use tangle_core::TangleId;
use tangle_sync::{ChannelId, ConnectionId};

use super::rate_limit::Traffic;
use crate::limits::{LIVE_BURST_BYTES, LIVE_BYTES_PER_SECOND};
use crate::mesh::{CachedHomes, Mesh};
use crate::placement::RelayId;

/// Names a route by its channel on the link to the home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct RouteId {
    pub link: ConnectionId,
    pub number: u64,
}

impl RouteId {
    pub fn to_channel(self) -> ChannelId {
        ChannelId { connection: self.link, is_opener: true, number: self.number }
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
    /// Whether the home has sent `Synced`.
    pub is_answered: bool,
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

/// The routes of one tangle. They all use one home, so that each post crosses one link once.
pub(super) struct Subscription {
    server: RelayId,
    link: ConnectionId,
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

    fn list_routes(&self) -> impl Iterator<Item = RouteId> {
        self.followers.iter().map(|follower| RouteId { link: self.link, number: follower.route_number })
    }
}

#[derive(Default)]
pub(super) struct RouteTable {
    routes: HashMap<RouteId, Route>,
    subscriptions: HashMap<TangleId, Subscription>,
    /// The home that last missed the hedging delay, for each tangle.
    late_servers: HashMap<TangleId, RelayId>,
}

impl RouteTable {
    pub fn get_route_count(&self) -> usize {
        self.routes.len()
    }

    pub fn get_route(&mut self, id: RouteId) -> Option<&mut Route> {
        self.routes.get_mut(&id)
    }

    /// Adds a route for `device`. `allocate_number` names its channel on the chosen link.
    pub fn add_route(
        &mut self,
        mesh: &Mesh,
        device: ChannelId,
        tangle: TangleId,
        allocate_number: impl FnOnce(ConnectionId) -> u64,
    ) -> RouteId {
        let subscription = self.subscriptions.entry(tangle).or_insert_with(|| {
            let mut homes = CachedHomes::default();
            let late_server = self.late_servers.get(&tangle);
            let other =
                late_server.and_then(|late| mesh.list_active(&tangle.0, &mut homes).into_iter().find(|id| id != late));
            let server = other.unwrap_or_else(|| mesh.choose_server(&tangle.0, &mut homes));
            let link = mesh.get_link(server).expect("only linked relays are chosen").connection;
            Subscription { server, link, homes, followers: Vec::with_capacity(1), full_time: Duration::ZERO }
        });
        let id = RouteId { link: subscription.link, number: allocate_number(subscription.link) };
        let follower_index = subscription.followers.len() as u32;
        let (connection, device_number) = (device.connection, device.number);
        subscription.followers.push(Follower {
            connection,
            device_number,
            route_number: id.number,
            delivery: Delivery::Skipped,
        });
        self.routes.insert(
            id,
            Route {
                device,
                tangle,
                is_refusing: false,
                traffic: Traffic::Upload,
                uploaded_bytes: 0,
                is_speculative: false,
                is_answered: false,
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
        let route = self.routes.remove(&id)?;
        let followers = &mut self.subscriptions.get_mut(&route.tangle)?.followers;
        followers.swap_remove(route.follower_index as usize);
        if let Some(moved) = followers.get(route.follower_index as usize) {
            self.routes.get_mut(&RouteId { number: moved.route_number, ..id })?.follower_index = route.follower_index;
        } else if followers.is_empty() {
            self.subscriptions.remove(&route.tangle);
        }
        Some(route)
    }

    /// Returns all routes of the tangle if the route `id` has no answer, and makes their successors use another home.
    pub fn hedge_route(&mut self, id: RouteId) -> Vec<RouteId> {
        let Some(route) = self.routes.get(&id).filter(|route| !route.is_answered) else { return Vec::new() };
        let subscription = &self.subscriptions[&route.tangle];
        self.late_servers.insert(route.tangle, subscription.server);
        subscription.list_routes().collect()
    }

    pub fn set_delivery(&mut self, id: RouteId, delivery: Delivery) {
        if let Some(route) = self.routes.get(&id)
            && let Some(subscription) = self.subscriptions.get_mut(&route.tangle)
        {
            subscription.followers[route.follower_index as usize].delivery = delivery;
        }
    }

    /// Returns the subscription that a broadcast of `tangle` on `link` applies to.
    pub fn find_subscription(&mut self, link: ConnectionId, tangle: &TangleId) -> Option<&mut Subscription> {
        self.subscriptions.get_mut(tangle).filter(|found| found.link == link)
    }

    pub fn list_routes_through(&mut self, relay: RelayId) -> Vec<RouteId> {
        self.list_routes_where(|_, subscription| subscription.server == relay)
    }

    pub fn list_obsolete_routes(&mut self, mesh: &Mesh) -> Vec<RouteId> {
        self.list_routes_where(|tangle, found| mesh.is_server_obsolete(found.server, &tangle.0, &mut found.homes))
    }

    /// Lists the routes of the matching subscriptions in a deterministic order.
    fn list_routes_where(&mut self, mut is_match: impl FnMut(&TangleId, &mut Subscription) -> bool) -> Vec<RouteId> {
        let mut routes = Vec::new();
        for (tangle, subscription) in &mut self.subscriptions {
            if is_match(tangle, subscription) {
                routes.extend(subscription.list_routes());
            }
        }
        routes.sort_unstable();
        routes
    }
}
