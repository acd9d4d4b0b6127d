//! The table of proxied channels, indexed by the home's channel, by the device's channel and by tangle.

mod prefetch;

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use tangle_core::TangleId;
use tangle_sync::{ChannelId, ConnectionId, KeyedSlab, SequenceState};

use super::rate_limit::Traffic;
use super::urgency::Pace;
use crate::limits::{FLOOD_TIMEOUT, MOVED_ROUTES_PER_TICK_FOR_OPENS, MOVED_TANGLE_PERIOD, QUORUM_COUNT};
use crate::mesh::{CachedHomes, Mesh};
use crate::message::Impairment;
use crate::placement::RelayId;
use crate::slowness::SlowResource;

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
    /// Whether the gateway has refused an upload, and discards the rest.
    pub is_refusing: bool,
    /// What its uploads count as.
    pub traffic: Traffic,
    /// The `Posts` data that went to the home, modulo 2^32.
    pub uploaded_bytes: u32,
    pub holding: Holding,
    /// Whether the home has sent anything on it.
    pub is_answered: bool,
    pub delivery: Delivery,
    /// Whether the home has sent no `Posts` since `Live`, so that it does not wait for the device's window.
    pub is_window_idle: bool,
    pace: Pace,
    /// Whether it has had a broadcast since its `pace` was set.
    has_delivery: bool,
    subscription_index: u32,
    /// The index in the subscription's `followers`.
    follower_index: u32,
}

/// Whether the gateway holds the home's messages of one route.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Holding {
    AwaitingSynced,
    /// Until the next release.
    Synced,
    None,
}

/// What happens to a broadcast for one route.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Delivery {
    /// The home has not yet said that broadcasts apply.
    Skipped,
    /// They apply, but the route's messages are held.
    Held,
    Live,
}

/// The routes of one tangle. They all use one home, so that each post crosses one peer connection once.
pub(super) struct Subscription {
    server: RelayId,
    peer_connection: ConnectionId,
    homes: CachedHomes,
    /// The indexes of its routes.
    followers: SmallVec<[u32; 4]>,
    /// The routes with an urgent pace.
    urgent_count: u32,
    /// The tangle counts as flooded until then.
    flood_end_time: Duration,
}

impl Subscription {
    pub fn record_bulk_broadcast(&mut self, now: Duration) {
        self.flood_end_time = now + FLOOD_TIMEOUT;
    }

    fn is_provisional(&mut self, mesh: &Mesh, tangle: &TangleId) -> bool {
        let is_home = mesh.get_homes(&tangle.0, &mut self.homes).contains(&self.server);
        !is_home || !mesh.is_available(self.server) || mesh.is_avoided(self.server) || !mesh.is_included(self.server)
    }
}

type Routes = KeyedSlab<RouteId, Route, SequenceState>;

#[derive(Default)]
pub(super) struct RouteTable {
    routes: Routes,
    /// The indexes of each device's routes, ascending by the device's channel number.
    device_routes: HashMap<ConnectionId, Vec<u32>>,
    subscriptions: KeyedSlab<TangleId, Subscription>,
    /// The indexes of the subscriptions on each peer connection.
    peer_subscriptions: HashMap<ConnectionId, HashSet<u32>>,
    /// The subscribed tangles that the return of any relay may give a better server.
    provisional_tangles: HashSet<TangleId>,
    /// The routes that have left a working home in this tick, and its budget.
    moved_count: usize,
    max_moved_count: usize,
    /// Those of them that have moved for a device's new channel.
    awaited_moved_count: usize,
    /// When the first of the floods ends that have kept a tangle at its home.
    flood_end_time: Option<Duration>,
    /// Their tangles in the present period and in the one before, and the end of the present period.
    moved_tangles: [HashSet<TangleId>; 2],
    rotation_time: Duration,
    /// The subscriptions that have got their first urgent route or lost their last one, until their homes are told.
    pub urgency_changes: Vec<(ConnectionId, TangleId, bool)>,
}

impl RouteTable {
    pub fn get_route_count(&self) -> usize {
        self.routes.len()
    }

    pub fn get_route(&mut self, id: RouteId) -> Option<&mut Route> {
        self.routes.get_mut(&id)
    }

    pub fn find_device_route(&self, device: ChannelId) -> Option<RouteId> {
        let indexes = self.device_routes.get(&device.connection)?;
        Some(*self.routes.get_key(indexes[search_channel(&self.routes, indexes, device).ok()?]))
    }

    pub fn count_device_routes(&self, connection: ConnectionId) -> usize {
        self.device_routes.get(&connection).map_or(0, Vec::len)
    }

    pub fn list_device_routes(&self, connection: ConnectionId) -> Vec<RouteId> {
        self.device_routes.get(&connection).into_iter().flatten().map(|&index| *self.routes.get_key(index)).collect()
    }

    /// Adds a route for `device`, which has none. `allocate_number` names its channel on the chosen peer connection.
    pub fn add_route(
        &mut self,
        mesh: &Mesh,
        (device, pace): (ChannelId, Pace),
        tangle: TangleId,
        allocate_number: impl FnOnce(ConnectionId) -> u64,
    ) -> RouteId {
        let subscription_index = self.subscriptions.find_or_insert(tangle, || {
            let mut homes = CachedHomes::default();
            let server = mesh.choose_server(&tangle.0, &mut homes);
            let peer_connection = mesh.get_connection(server).expect("only connected relays are chosen").id;
            Subscription {
                server,
                peer_connection,
                homes,
                followers: SmallVec::new(),
                urgent_count: 0,
                flood_end_time: Duration::ZERO,
            }
        });
        let subscription = &mut self.subscriptions[subscription_index];
        let peer_connection = subscription.peer_connection;
        if subscription.followers.is_empty() {
            self.peer_subscriptions.entry(peer_connection).or_default().insert(subscription_index);
            if subscription.is_provisional(mesh, &tangle) {
                self.provisional_tangles.insert(tangle);
            }
        }
        let id = RouteId { peer_connection, number: allocate_number(peer_connection) };
        let index = self.routes.find_or_insert(id, || Route {
            device,
            is_refusing: false,
            traffic: Traffic::Upload,
            uploaded_bytes: 0,
            holding: Holding::None,
            is_answered: false,
            delivery: Delivery::Skipped,
            is_window_idle: false,
            pace: Pace::Batched,
            has_delivery: false,
            subscription_index,
            follower_index: subscription.followers.len() as u32,
        });
        subscription.followers.push(index);
        let indexes = self.device_routes.entry(device.connection).or_default();
        indexes.insert(search_channel(&self.routes, indexes, device).expect_err("the channel has no route"), index);
        self.set_route_pace(index, pace);
        id
    }

    fn set_route_pace(&mut self, index: u32, pace: Pace) {
        let route = &mut self.routes[index];
        let (is_urgent, was_urgent) = (pace.is_urgent(), route.pace.is_urgent());
        (route.pace, route.has_delivery) = (pace, false);
        let tangle = *self.subscriptions.get_key(route.subscription_index);
        let Subscription { urgent_count, peer_connection, .. } = &mut self.subscriptions[route.subscription_index];
        *urgent_count = *urgent_count + u32::from(is_urgent) - u32::from(was_urgent);
        if is_urgent != was_urgent && *urgent_count == u32::from(is_urgent) {
            self.urgency_changes.push((*peer_connection, tangle, is_urgent));
        }
    }

    pub fn set_device_pace(&mut self, connection: ConnectionId, pace: Pace) {
        for index in self.device_routes.get(&connection).cloned().unwrap_or_default() {
            self.set_route_pace(index, pace);
        }
    }

    /// Tells whether the device has had a broadcast since its pace was set.
    pub fn has_delivery(&self, connection: ConnectionId) -> bool {
        self.device_routes.get(&connection).into_iter().flatten().any(|&index| self.routes[index].has_delivery)
    }

    /// Records a broadcast of `tangle` on its live routes. Returns the devices for which it ends a quiet period.
    pub fn record_broadcast(&mut self, tangle: &TangleId) -> Vec<ConnectionId> {
        let mut connections = Vec::new();
        for &index in self.subscriptions.get(tangle).into_iter().flat_map(|subscription| &subscription.followers) {
            let route = &mut self.routes[index];
            if route.delivery == Delivery::Live {
                route.has_delivery = true;
                connections.extend((route.pace == Pace::Quiet).then_some(route.device.connection));
            }
        }
        connections
    }

    /// Tells whether the device follows a tangle of which this gateway reaches too few acting relays for a current read.
    pub fn has_stale_route(&self, mesh: &Mesh, connection: ConnectionId) -> bool {
        self.device_routes.get(&connection).into_iter().flatten().any(|&index| {
            let subscription_index = self.routes[index].subscription_index;
            let name = &self.subscriptions.get_key(subscription_index).0;
            let homes = mesh.list_homes(name, Some(&self.subscriptions[subscription_index].homes));
            mesh.count_available_voters(name, &homes) < QUORUM_COUNT
        })
    }

    /// Returns the relay that serves `tangle`, and the tangle's homes.
    pub fn find_relays(&mut self, mesh: &Mesh, tangle: &TangleId) -> Option<(RelayId, &[RelayId])> {
        let subscription = self.subscriptions.get_mut(tangle)?;
        Some((subscription.server, mesh.get_homes(&tangle.0, &mut subscription.homes)))
    }

    pub fn remove_route(&mut self, id: RouteId) -> Option<Route> {
        let index = self.routes.find_index(&id)?;
        self.set_route_pace(index, Pace::Batched);
        let device = self.routes[index].device;
        let indexes = self.device_routes.get_mut(&device.connection)?;
        indexes.remove(search_channel(&self.routes, indexes, device).ok()?);
        if indexes.is_empty() {
            self.device_routes.remove(&device.connection);
        }
        let route = self.routes.remove(&id)?;
        let followers = &mut self.subscriptions[route.subscription_index].followers;
        followers.swap_remove(route.follower_index as usize);
        if let Some(&moved_index) = followers.get(route.follower_index as usize) {
            self.routes[moved_index].follower_index = route.follower_index;
        } else if followers.is_empty() {
            let tangle = *self.subscriptions.get_key(route.subscription_index);
            self.subscriptions.remove(&tangle);
            self.provisional_tangles.remove(&tangle);
            let indexes = self.peer_subscriptions.get_mut(&id.peer_connection)?;
            if indexes.remove(&route.subscription_index) && indexes.is_empty() {
                self.peer_subscriptions.remove(&id.peer_connection);
            }
        }
        Some(route)
    }

    pub fn set_delivery(&mut self, id: RouteId, delivery: Delivery) {
        self.get_route(id).into_iter().for_each(|route| route.delivery = delivery);
    }

    /// Returns the subscription that a broadcast of `tangle` on `peer_connection` applies to.
    pub fn find_subscription(&mut self, peer_connection: ConnectionId, tangle: &TangleId) -> Option<&mut Subscription> {
        self.subscriptions.get_mut(tangle).filter(|found| found.peer_connection == peer_connection)
    }

    pub fn iterate_followers<'a>(&'a self, tangle: &TangleId) -> impl Iterator<Item = (RouteId, &'a Route)> + use<'a> {
        let indexes = self.subscriptions.get(tangle).map_or(&[][..], |subscription| &subscription.followers);
        indexes.iter().map(|&index| (*self.routes.get_key(index), &self.routes[index]))
    }

    fn iterate_tangles_on(&self, peer_connection: ConnectionId) -> impl Iterator<Item = &TangleId> {
        let indexes = self.peer_subscriptions.get(&peer_connection).into_iter().flatten();
        indexes.map(|&index| self.subscriptions.get_key(index))
    }

    /// Lists the routes over `peer_connection` in a deterministic order.
    pub fn list_routes_on(&self, peer_connection: ConnectionId) -> Vec<RouteId> {
        let followers = self.iterate_tangles_on(peer_connection).flat_map(|tangle| self.iterate_followers(tangle));
        let mut routes: Vec<_> = followers.map(|(id, _)| id).collect();
        routes.sort_unstable();
        routes
    }

    /// Starts a tick. Returns whether the last one may have postponed moves.
    pub fn renew_move_budget(&mut self, now: Duration, max_moved_count: usize) -> bool {
        if now >= self.rotation_time {
            self.rotation_time = now + MOVED_TANGLE_PERIOD;
            self.moved_tangles[1] = std::mem::take(&mut self.moved_tangles[0]);
        }
        self.awaited_moved_count = 0;
        let has_flood_ended = self.flood_end_time.take_if(|time| now >= *time).is_some();
        std::mem::take(&mut self.moved_count) >= std::mem::replace(&mut self.max_moved_count, max_moved_count)
            || has_flood_ended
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
                let connections = relays.iter().filter_map(|&relay| mesh.get_connection(relay));
                tangles.extend(connections.flat_map(|connection| self.iterate_tangles_on(connection.id)));
            }
            None => tangles.extend(self.subscriptions.iter().map(|(tangle, _)| tangle)),
        }
        let (mut routes, mut tangles) = (Vec::new(), Vec::from_iter(tangles));
        tangles.sort_unstable();
        for tangle in tangles {
            if self.start_move(now, mesh, tangle, false) {
                routes.extend(self.iterate_followers(&tangle).map(|(id, _)| id));
            }
        }
        routes.sort_unstable();
        routes
    }

    /// Lists the routes of `tangle` that must leave a slow or impaired home, so that a device's new channel does not wait for that.
    pub fn list_routes_on_slow_home(&mut self, now: Duration, mesh: &Mesh, tangle: TangleId) -> Vec<RouteId> {
        let is_unfit = |server| mesh.is_avoided(server) || mesh.get_impairment(server) != Impairment::default();
        let is_moving = self.awaited_moved_count < MOVED_ROUTES_PER_TICK_FOR_OPENS
            && self.provisional_tangles.contains(&tangle)
            && self.subscriptions.get(&tangle).is_some_and(|subscription| is_unfit(subscription.server))
            && self.start_move(now, mesh, tangle, true);
        if is_moving { self.iterate_followers(&tangle).map(|(id, _)| id).collect() } else { Vec::new() }
    }

    /// Returns whether the routes of `tangle` must move now. `is_awaited` tells whether a device is opening a further one.
    fn start_move(&mut self, now: Duration, mesh: &Mesh, tangle: TangleId, is_awaited: bool) -> bool {
        let Some(subscription) = self.subscriptions.get_mut(&tangle) else { return false };
        // A flood would slow the next home down as much, and all followers would have to catch up.
        let is_flooding = subscription.flood_end_time > now;
        let is_home = mesh.get_homes(&tangle.0, &mut subscription.homes).contains(&subscription.server);
        // No flood delays a relay's timers.
        let is_cpu_slow = mesh.get_health(subscription.server).slow_resource == Some(SlowResource::Cpu);
        // A starved home falls behind without bound, so its channels leave like those of a lost one.
        let is_optional = is_home && mesh.is_available(subscription.server) && !mesh.is_starved(subscription.server);
        // Each move costs a read, and may make the next home slow. A device in the background waits 5 s in any case.
        let is_worth_moving = || {
            (is_awaited || subscription.followers.iter().any(|&index| self.routes[index].pace == Pace::Foreground))
                && !self.moved_tangles.iter().any(|moved| moved.contains(&tangle))
        };
        // An excluded home may get no votes, and pass no post to the acting stores.
        let is_included = mesh.is_included(subscription.server);
        let is_pinned = is_optional
            && ((self.moved_count >= self.max_moved_count && !is_awaited) || (is_included && !is_worth_moving()));
        let mut is_moving =
            !is_pinned && mesh.is_server_obsolete(subscription.server, &tangle.0, &mut subscription.homes);
        if is_moving && is_optional && is_included && is_flooding && !is_cpu_slow {
            self.flood_end_time = self.flood_end_time.into_iter().chain([subscription.flood_end_time]).min();
            is_moving = false;
        }
        if is_moving {
            if is_optional {
                self.moved_count += subscription.followers.len();
                self.awaited_moved_count += if is_awaited { subscription.followers.len() } else { 0 };
                self.moved_tangles[0].insert(tangle);
            }
            return true;
        }
        if subscription.is_provisional(mesh, &tangle) {
            self.provisional_tangles.insert(tangle);
        }
        false
    }
}

/// Searches `indexes`, the routes of one device, for its channel `device`. Most searches are for a new or the last one.
fn search_channel(routes: &Routes, indexes: &[u32], device: ChannelId) -> Result<usize, usize> {
    let compare = |&index: &u32| routes[index].device.number.cmp(&device.number);
    match indexes.last().map(compare) {
        None | Some(Ordering::Less) => Err(indexes.len()),
        Some(Ordering::Equal) => Ok(indexes.len() - 1),
        Some(Ordering::Greater) => {
            // A device numbers its channels consecutively, and each step of a search would miss the CPU cache.
            let distance = routes[indexes[indexes.len() - 1]].device.number - device.number;
            let position =
                usize::try_from(distance).ok().and_then(|distance| (indexes.len() - 1).checked_sub(distance));
            position
                .filter(|&position| compare(&indexes[position]).is_eq())
                .map_or_else(|| indexes.binary_search_by(compare), Ok)
        }
    }
}
