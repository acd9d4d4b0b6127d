//! Sending devices to other relays, because this one is slow or is cut off from the fleet.
//!
//! Each device that leaves costs the fleet a reconnect, so only a few are asked in each tick.

use std::time::Duration;

use foldhash::HashSet;
use tangle_sync::{ConnectionId, ControlMessage, Refusal, RefusalCode, send_control_message};

use super::Gateway;
use super::session::Session;
use super::urgency::Pace;
use crate::context::Context;
use crate::limits::{
    MAX_PROBED_SESSIONS_PER_TICK, MIN_SHED_SESSIONS_PER_TICK, MIN_SLOW_HOLD_TIME, MINORITY_PROBE_DELAY,
    STARVED_SHED_SESSIONS_PER_TICK, TICK_INTERVAL,
};
use crate::mesh::{Cut, Reach};
use crate::placement::RelayId;
use crate::slowness::SlowResource;

#[derive(Default)]
pub(super) struct Shedder {
    /// The sessions that were asked to leave since the relay became slow.
    shed_sessions: HashSet<ConnectionId>,
    /// How many more may be asked before the next tick.
    remaining_count: usize,
    connections_to_reset: Vec<ConnectionId>,
    /// The sessions that were asked to try other relays since this one was cut off.
    probed_sessions: HashSet<ConnectionId>,
    /// Since when this relay has been on the smaller side of a partition.
    minority_time: Option<Duration>,
}

impl Gateway {
    /// Runs once a tick. A slow relay sheds its sessions while its delays continue, those in the foreground first.
    pub(super) fn update_shedding(&mut self, context: &mut Context) {
        self.reset_shed_connections(context);
        self.probe_other_relays(context);
        let (shedder, now) = (&mut self.shedder, context.now.monotonic);
        if !context.mesh.should_shed_devices() {
            (shedder.shed_sessions, shedder.remaining_count) = Default::default();
            return;
        }
        // The batches grow, so that a short delay moves few devices.
        let batch_size = MIN_SHED_SESSIONS_PER_TICK + shedder.shed_sessions.len() / 4;
        shedder.remaining_count = match context.mesh.is_starved(RelayId::LOCAL) {
            true => STARVED_SHED_SESSIONS_PER_TICK,
            false => context.mesh.get_shedding_limit(now).min(batch_size),
        };
        if !context.mesh.has_recent_delay() {
            return;
        }
        let sessions = self.sessions.iter().filter(|(connection, _)| !shedder.shed_sessions.contains(connection));
        let mut sessions = Vec::from_iter(sessions.map(|(id, session)| (session.pace != Pace::Foreground, *id)));
        sessions.sort_unstable();
        sessions.truncate(shedder.remaining_count);
        // A starved relay cannot serve its devices until they have found another.
        if context.mesh.is_starved(RelayId::LOCAL) {
            context.counters.shed_session_count += sessions.len() as u64;
            self.shedder.connections_to_reset.extend(sessions.iter().map(|(_, connection)| connection));
            return self.reset_shed_connections(context);
        }
        sessions.iter().for_each(|&(_, connection)| self.shed_session(context, connection));
        if context.mesh.get_health(RelayId::LOCAL).slow_resource == Some(SlowResource::Network) {
            // The devices in the background can wait for the request.
            let foreground = sessions.iter().filter(|(is_background, _)| !is_background);
            self.shedder.connections_to_reset.extend(foreground.map(|(_, connection)| connection));
        }
        // A reset is not retransmitted, so the request to leave gets one tick if it can arrive in that time.
        if context.mesh.get_typical_round_trip() >= 2 * TICK_INTERVAL {
            self.reset_shed_connections(context);
        }
    }

    /// The request to leave may wait for seconds behind queued or lost posts.
    fn reset_shed_connections(&mut self, context: &mut Context) {
        for connection in std::mem::take(&mut self.shedder.connections_to_reset) {
            // A reset may be lost, which a device in the background would notice only after two minutes.
            if self.sessions.get(&connection).is_some_and(|session| session.pace == Pace::Foreground) {
                context.io.reset(connection);
            }
            self.close_session(context, connection);
        }
    }

    /// Asks the session to leave, if this tick permits that. It goes on until the device has found another relay.
    pub(super) fn shed_session(&mut self, context: &mut Context, connection: ConnectionId) {
        let Some(remaining_count) = self.shedder.remaining_count.checked_sub(1) else { return };
        self.shedder.remaining_count = remaining_count;
        self.shedder.shed_sessions.insert(connection);
        context.counters.shed_session_count += 1;
        let refusal = Refusal::new(RefusalCode::SlowRelay, "this relay is slow", MIN_SLOW_HOLD_TIME);
        send_control_message(context.io, connection, &ControlMessage::Refused(refusal));
    }

    /// Has each device of a relay that is cut off try a few included relays, once. One that reaches none stays.
    ///
    /// In a minority that concerns only the devices with a stale feed. They then all meet on the larger side.
    fn probe_other_relays(&mut self, context: &mut Context) {
        let (Shedder { probed_sessions, minority_time, .. }, now) = (&mut self.shedder, context.now.monotonic);
        *minority_time = minority_time.or(Some(now)).filter(|_| context.mesh.is_in_minority());
        let cut = context.mesh.find_cut(now);
        if cut.is_none() && minority_time.is_none_or(|time| now < time + MINORITY_PROBE_DELAY) {
            return *probed_sessions = HashSet::default();
        }
        probed_sessions.retain(|connection| self.sessions.contains_key(connection));
        // A device ignores the request before its `Welcome`.
        let is_due = |id: &&ConnectionId| !probed_sessions.contains(*id) && !self.pending_sessions.contains_key(*id);
        let mut connections = Vec::from_iter(self.sessions.keys().filter(is_due).copied());
        connections.sort_unstable();
        // An isolated relay knows nothing of the fleet's load, and can serve none of its devices.
        let max_count = match cut {
            Some(Cut::Isolated) => MAX_PROBED_SESSIONS_PER_TICK,
            Some(Cut::Excluded) | None => context.mesh.get_shedding_limit(now),
        };
        for connection in connections.into_iter().take(max_count) {
            probed_sessions.insert(connection);
            let is_needed = cut.is_some() || self.routes.has_stale_route(context.mesh, connection);
            let Some(session) = self.sessions.get_mut(&connection).filter(|_| is_needed) else { continue };
            request_probes(context, connection, session, cut.unwrap_or(Cut::Isolated));
        }
    }
}

fn request_probes(context: &mut Context, connection: ConnectionId, session: &mut Session, cut: Cut) {
    let Some(probes) = &mut session.relay_probes else { return };
    for relay in context.mesh.list_other_gateways(&session.key, cut) {
        probes.check_unreachable(context.now.monotonic, relay);
    }
    probes.send_due_request(context, connection);
}

/// A few feeds that no gateway can make current concern most devices, whose reconnects would overload the fleet.
pub(super) fn advise_stalled_device(context: &mut Context, connection: ConnectionId, session: &mut Session) {
    let reach = context.mesh.get_reach(context.now.monotonic);
    send_control_message(context.io, connection, &ControlMessage::ShouldStay(reach != Reach::Impaired));
    // Each further probe of one stall may overlap the healing, and then moves a device whose gateway is about to recover.
    let view = (reach == Reach::LargePartition).then(|| context.mesh.fleet.get_history().get_view());
    if std::mem::replace(&mut session.partition_view, view) != view && view.is_some() && !context.mesh.is_healing() {
        request_probes(context, connection, session, Cut::Isolated);
    }
}
