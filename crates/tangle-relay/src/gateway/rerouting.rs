//! Moving work away from relays that are lost, slow or excluded, which may include this one.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_sync::{CloseReason, ConnectionId};

use super::Gateway;
use crate::context::Context;
use crate::limits::MOVED_ROUTES_PER_TICK;
use crate::placement::RelayId;

/// What has changed since the last rerouting.
#[derive(Default)]
pub(super) struct FleetChanges {
    /// Whether any tangle may have other homes.
    pub affects_all: bool,
    relays: BTreeSet<RelayId>,
    /// The relays whose connection was lost. A new one has none of the old one's state.
    lost_relays: BTreeSet<RelayId>,
}

impl Gateway {
    /// Ends the channels that ran over a lost connection. Their devices open them again, and reach another home.
    pub fn handle_disconnected(&mut self, context: &mut Context, relay: RelayId, peer_connection: ConnectionId) {
        self.changes.lost_relays.insert(relay);
        for route in self.routes.list_routes_on(peer_connection) {
            self.close_route(context, route, Some(CloseReason::Resync), false);
        }
        self.open_windows.remove_connection(peer_connection);
    }

    pub fn handle_relay_change(&mut self, relay: RelayId) {
        self.changes.relays.insert(relay);
    }

    /// Moves channels, authentications and mailbox watches away from relays that no longer serve them.
    pub(super) fn reroute_sessions(&mut self, context: &mut Context) {
        if !self.changes.affects_all && self.changes.relays.is_empty() {
            return;
        }
        let FleetChanges { affects_all, relays, lost_relays } = std::mem::take(&mut self.changes);
        for route in
            self.routes.list_obsolete_routes(context.now.monotonic, context.mesh, (!affects_all).then_some(&relays))
        {
            self.close_route(context, route, Some(CloseReason::Resync), true);
        }
        let sessions = self.sessions.iter_mut();
        let mut connections: Vec<_> = sessions
            .filter_map(|(connection, session)| session.may_move(context.mesh, &lost_relays).then_some(*connection))
            .collect();
        connections.sort_unstable();
        connections.into_iter().for_each(|connection| self.reroute_session(context, connection, &lost_relays));
    }

    /// Runs once a tick.
    pub(super) fn resume_route_moves(&mut self, now: Duration) {
        if self.routes.renew_move_budget(now, self.spare_time.scale_budget(MOVED_ROUTES_PER_TICK, false)) {
            self.handle_relay_change(RelayId::LOCAL);
        }
    }
}
