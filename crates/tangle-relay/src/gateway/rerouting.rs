//! Moving work away from relays that are lost or slow, which may include this one.

use std::collections::BTreeSet;

use tangle_sync::{CloseReason, ConnectionId, ControlMessage, Refusal, RefusalCode, send_control_message};

use super::Gateway;
use crate::context::Context;
use crate::limits::{MIN_SLOW_HOLD_TIME, TICK_INTERVAL};
use crate::placement::RelayId;
use crate::slowness::SlowResource;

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

    /// Sends all devices to other relays when this one becomes slow.
    pub(super) fn update_shedding(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.is_shedding, context.mesh.should_shed_devices()) && self.is_shedding {
            let connections = self.list_sessions();
            connections.iter().for_each(|&connection| self.shed_session(context, connection));
            if context.mesh.get_health(RelayId::LOCAL).slow_resource == Some(SlowResource::Network) {
                self.connections_to_reset = connections;
            }
            // A reset is not retransmitted, so the request to leave gets one tick if it can arrive in that time.
            if context.mesh.get_typical_round_trip() < 2 * TICK_INTERVAL {
                return;
            }
        }
        // The request may wait for seconds behind queued or lost posts.
        for connection in std::mem::take(&mut self.connections_to_reset) {
            context.io.reset(connection);
            self.close_session(context, connection);
        }
    }

    /// The session goes on until the device has found another relay.
    pub(super) fn shed_session(&self, context: &mut Context, connection: ConnectionId) {
        if self.is_shedding {
            context.counters.shed_session_count += 1;
            let refusal = Refusal::new(RefusalCode::SlowRelay, "this relay is slow", MIN_SLOW_HOLD_TIME);
            send_control_message(context.io, connection, &ControlMessage::Refused(refusal));
        }
    }
}
