//! Loads routes and subscriptions into the CPU cache. See [`PrefetchBatch`].

use tangle_core::{PREFETCH_COUNT, PrefetchBatch, TangleId};
use tangle_sync::ConnectionId;

use super::{RouteId, RouteTable};
use crate::placement::RelayId;

impl RouteTable {
    /// Loads the routes that probably have `ids` into the CPU cache, and returns their devices' connections.
    pub fn prefetch_routes(&self, ids: &PrefetchBatch<RouteId>) -> PrefetchBatch<ConnectionId> {
        let entries = self.routes.prefetch_entries(&ids.filter_map(|id| Some((id, ()))));
        entries.filter_map(|((_, route), ())| Some(route.device.connection))
    }

    /// Loads the subscriptions that probably have the tangles of `batch`, and returns those that the local home serves.
    pub fn prefetch_subscriptions<T: Copy>(
        &self,
        batch: &PrefetchBatch<(TangleId, T)>,
    ) -> PrefetchBatch<(TangleId, T)> {
        let entries = self.subscriptions.prefetch_entries(batch);
        entries.load_fields(|((_, found), _)| (found.server, found.urgent_count, found.followers.last().copied()));
        entries.filter_map(|((tangle, found), value)| (found.server == RelayId::LOCAL).then_some((*tangle, value)))
    }

    /// Precedes the removal of all routes of a device.
    pub fn prefetch_device_routes(&self, connection: ConnectionId) {
        for indexes in self.device_routes.get(&connection).into_iter().flat_map(|found| found.chunks(PREFETCH_COUNT)) {
            let routes = PrefetchBatch::from_iter(indexes.iter().map(|&index| &self.routes[index]));
            let positions = routes.filter_map(|route| Some((route.subscription_index, route.follower_index as usize)));
            let lists =
                positions.filter_map(|(index, position)| Some((&self.subscriptions[index].followers[..], position)));
            let ends = lists.filter_map(|(followers, position)| Some((*followers.get(position)?, *followers.last()?)));
            ends.load_fields(|(index, last_index)| (index, self.routes[last_index].follower_index));
        }
    }
}
