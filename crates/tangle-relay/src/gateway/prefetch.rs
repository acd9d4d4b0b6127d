//! Loads subscriptions, routes and sessions into the CPU cache, ahead of the frames that need them.

use tangle_core::{IdentityId, PrefetchBatch, TangleId};
use tangle_sync::{ChannelId, ConnectionId};

use super::Gateway;
use super::routes::RouteId;

impl Gateway {
    /// Takes devices' `Open`s. Returns those that probably go to the local home, each with its identity.
    pub fn prefetch_opens(
        &self,
        opens: &PrefetchBatch<(TangleId, ConnectionId)>,
    ) -> PrefetchBatch<(TangleId, IdentityId)> {
        let local_opens = self.routes.prefetch_subscriptions(opens);
        // The `Hello` may be in the same batch.
        let get_identity = |connection| self.sessions.get(&connection).and_then(|session| session.identity);
        local_opens.filter_map(|(tangle, connection)| Some((tangle, get_identity(connection).unwrap_or(tangle))))
    }

    pub fn prefetch_followers(&self, tangles: &PrefetchBatch<TangleId>) {
        self.routes.prefetch_subscriptions(&tangles.filter_map(|tangle| Some((tangle, ()))));
    }

    /// Those of `channels` that have routes are about to get their homes' answers.
    pub fn prefetch_answers(&self, channels: &PrefetchBatch<ChannelId>) {
        let get_route_id = |channel: ChannelId| {
            channel.is_opener.then_some(RouteId { peer_connection: channel.connection, number: channel.number })
        };
        let connections = self.routes.prefetch_routes(&channels.filter_map(get_route_id));
        let sessions = connections.filter_map(|connection| Some(&**self.sessions.get(&connection)?));
        sessions
            .load_fields(|session| (session.presumed_reader.is_some(), session.pace, session.held_answers.byte_count));
        sessions.load_fields(|session| session.held_answers.prefetch_ends());
    }
}
