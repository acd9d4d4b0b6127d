//! Routing each frame and event to the role that handles it.

use bytes::Bytes;
use smallvec::SmallVec;
use tangle_core::{SignedRoster, TangleId};
use tangle_fleet::{FleetLog, FleetMessage};
use tangle_store::Store;
use tangle_sync::{
    Admission, ChannelId, ChannelMessage, CloseReason, ConnectionId, ConnectionInfo, ControlMessage, DisconnectReason,
    Engine, EngineEvent, Features, Frame, FrameError, Io, Reader, Upload, send_channel_message, send_control_message,
    send_relay_message,
};

use super::fleet::send_fleet_messages;
use super::roster::compare_roster_versions;
use super::{DialMessage, Roles};
use crate::clock::FleetClock;
use crate::context::Context;
use crate::mesh::MeshEvent;
use crate::message::RelayMessage;
use crate::placement::RelayId;
use crate::policy::{OperatorRequest, PolicyMessage};

/// Why a connection is closed.
#[derive(Debug, thiserror::Error)]
enum Violation {
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("relay message is malformed: {0}")]
    Malformed(#[from] postcard::Error),
    #[error(transparent)]
    Roster(#[from] tangle_core::RosterError),
    #[error("the peer may not send this frame")]
    Unexpected,
    #[error("the relay runs a release that cannot read the roster")]
    OutdatedPeer,
}

impl Roles {
    pub(super) fn handle_connected(&mut self, context: &mut Context, connection: ConnectionId, info: ConnectionInfo) {
        if !info.is_outbound {
            self.dial_check.record_success(context.now.monotonic);
        } else if self.dial_check.finish_dial(context, connection, Ok(())) {
            return;
        }
        // Behind the devices' input, its `PeerHello` could wait until the other end has given the attempt up.
        if context.mesh.find_listed_relay(&info.peer_key).is_some() {
            context.io.mark_relay_link(connection);
        }
        context.mesh.handle_connected(context.now.monotonic, context.io, context.options, connection);
        if let Err(refusal) = self.connections.add_connection(context, connection, info) {
            send_control_message(context.io, connection, &ControlMessage::Refused(refusal));
            context.io.close(connection);
        }
    }

    pub(super) fn handle_closed(&mut self, context: &mut Context, connection: ConnectionId, reason: &DisconnectReason) {
        self.dial_check.finish_dial(context, connection, Err(reason));
        self.connections.remove_connection(connection);
        self.gateway.close_session(context, connection);
        context.mesh.handle_closed(context.now.monotonic, connection, reason);
    }

    pub(super) fn handle_frame(&mut self, context: &mut Context, connection: ConnectionId, bytes: &Bytes) {
        let result = Frame::decode(connection, bytes).map_err(Violation::from).and_then(|frame| {
            if let Some(relay) = context.mesh.find_connected_relay(connection) {
                self.handle_peer_frame(context, relay, connection, frame)
            } else if self.gateway.has_session(connection) {
                self.gateway.handle_device_frame(context, connection, frame, bytes.len());
                Ok(())
            } else {
                self.handle_first_frame(context, connection, frame)
            }
        });
        if let Err(violation) = result {
            tracing::debug!(?connection, %violation, "closing a connection");
            if connection != ConnectionId::LOOPBACK {
                context.io.close(connection);
                self.handle_closed(context, connection, &DisconnectReason::Failed(violation.to_string()));
            }
        }
    }

    /// Handles a frame on a connection that is neither a peer connection nor a session yet.
    fn handle_first_frame(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        frame: Frame,
    ) -> Result<(), Violation> {
        let Some(info) = self.connections.find_unassigned(connection).cloned() else { return Ok(()) };
        let message = match frame {
            Frame::Control(ControlMessage::Hello(hello)) if !info.is_outbound => {
                self.connections.mark_assigned(connection);
                self.gateway.open_session(context, connection, &info, hello);
                return Ok(());
            }
            Frame::Relay(payload) => postcard::from_bytes(&payload)?,
            Frame::Unknown => return Ok(()),
            _ => return Err(Violation::Unexpected),
        };
        let is_operator = context.mesh.get_roster().get_operator_keys().contains(&info.peer_key);
        match message {
            RelayMessage::PeerHello { features, .. }
                if !features.contains(Features::ROSTER_FORMAT_2)
                    && context.mesh.get_roster().roster.extension.is_some() =>
            {
                return Err(Violation::OutdatedPeer);
            }
            RelayMessage::PeerHello { features, incarnation, roster_version, health } => {
                // An unlisted key stays unassigned: it may be a new relay, which is about to send a newer roster.
                let relay = context.mesh.find_listed_relay(&info.peer_key).filter(|&id| id != RelayId::LOCAL);
                let (io, options, hello) = (&mut *context.io, context.options, (incarnation, features, health));
                if let Some(relay) = relay
                    && context.mesh.accept_peer(context.now.monotonic, io, options, relay, (connection, &info), hello)
                {
                    self.connections.remove_connection(connection);
                    context.mesh.record_peer_roster_version(context.now.monotonic, roster_version);
                }
                compare_roster_versions(context, (connection, info.peer_key), roster_version);
            }
            RelayMessage::Unknown | RelayMessage::RetiredReservation => {}
            RelayMessage::RosterVersion(version) => {
                if is_operator && version <= context.mesh.get_roster_version() {
                    self.replication.confirm_roster(context);
                }
                compare_roster_versions(context, (connection, info.peer_key), version)
            }
            RelayMessage::Roster(roster) if is_operator => _ = self.offer_roster(context, roster)?,
            RelayMessage::Roster(roster) => self.handle_first_roster(context, (connection, &info), roster, None)?,
            RelayMessage::RosterWithViews(roster, views) => {
                self.handle_first_roster(context, (connection, &info), roster, Some(views))?
            }
            RelayMessage::IncarnationRequest if context.mesh.find_listed_relay(&info.peer_key).is_some() => {
                context.mesh.send_incarnation(context.io, connection);
            }
            RelayMessage::Incarnation(incarnation) if info.is_outbound => {
                context.mesh.handle_incarnation(context.now.monotonic, context.io, connection, incarnation);
                context.io.close(connection);
                self.connections.remove_connection(connection);
            }
            RelayMessage::StatusRequest if self.bootstrap_connections.contains_key(&connection) => {}
            RelayMessage::StatusRequest if context.mesh.get_roster().can_read_status(&info.peer_key) => {
                self.send_status(context, connection)
            }
            RelayMessage::ProposeRoster(roster) if is_operator => self.propose_roster(context, roster)?,
            RelayMessage::RecoverLog if is_operator => context.mesh.fleet.request_recovery(context.now.monotonic),
            RelayMessage::Policy(PolicyMessage::Request(request))
                if is_operator
                    || !matches!(request, OperatorRequest::Decide(_))
                        && context.mesh.get_roster().can_read_status(&info.peer_key) =>
            {
                self.home.admission.network_policy.handle_operator_request(context, connection, request)
            }
            RelayMessage::Bootstrap if is_operator => {
                self.replication.bootstrap_disk(context);
                self.bootstrap_connections.insert(connection, context.now.monotonic);
            }
            _ => return Err(Violation::Unexpected),
        }
        Ok(())
    }

    fn handle_first_roster(
        &mut self,
        context: &mut Context,
        (connection, info): (ConnectionId, &ConnectionInfo),
        roster: SignedRoster,
        views: Option<FleetMessage>,
    ) -> Result<(), Violation> {
        let is_adopted = self.offer_peer_roster(context, info.peer_key, roster, views)?;
        // The new relay's `PeerHello` came too early, so it must dial again.
        if is_adopted && !info.is_outbound && context.mesh.find_listed_relay(&info.peer_key).is_some() {
            context.io.close(connection);
            self.connections.remove_connection(connection);
        }
        Ok(())
    }

    pub(super) fn send_status(&mut self, context: &mut Context, connection: ConnectionId) {
        let status = self.get_status(
            (context.mesh, context.engine, context.io.get_shards()),
            &context.options.limits,
            *context.counters,
        );
        // The operator's directory may have another roster of the same version.
        for roster in self.replication.get_forked_roster().into_iter().chain([context.mesh.get_roster()]) {
            send_relay_message(context.io, connection, &RelayMessage::Roster(roster.clone()));
        }
        let undialable = DialMessage::Undialable(self.dial_check.list_undialable_relays(context));
        send_relay_message(context.io, connection, &RelayMessage::Dial(undialable));
        send_relay_message(context.io, connection, &RelayMessage::StatusDetails(status.details.clone()));
        status
            .fleet
            .iter()
            .for_each(|fleet| send_relay_message(context.io, connection, &RelayMessage::FleetStatus(fleet.clone())));
        if let Some(host) = &status.host {
            send_relay_message(context.io, connection, &RelayMessage::HostStatus(host.clone()));
        }
        if let Some(tables) = status.tables.clone() {
            send_relay_message(context.io, connection, &RelayMessage::Policy(PolicyMessage::TableStatus(tables)));
        }
        send_relay_message(context.io, connection, &RelayMessage::Status(Box::new(status)));
    }

    fn handle_peer_frame(
        &mut self,
        context: &mut Context,
        relay: RelayId,
        peer_connection: ConnectionId,
        frame: Frame,
    ) -> Result<(), Violation> {
        let payload = match frame {
            Frame::Broadcast { tangle, origin, is_bulk, body } => {
                self.gateway.handle_broadcast(context, peer_connection, &tangle, origin, is_bulk, &body);
                return Ok(());
            }
            Frame::Channel { channel, body } => {
                if !(channel.is_opener && self.gateway.forward_to_device(context, channel, &body)) {
                    self.handle_channel_message(context, relay, channel, &body);
                }
                return Ok(());
            }
            Frame::Relay(payload) => payload,
            Frame::Unknown => return Ok(()),
            Frame::Control(_) => return Err(Violation::Unexpected),
        };
        match postcard::from_bytes(&payload)? {
            RelayMessage::Request { session, request } => {
                self.home.handle_request(context, &mut self.replication, (peer_connection, session), request);
            }
            RelayMessage::Response { session, response } => {
                self.gateway.handle_response(context, relay, ConnectionId(session), response);
            }
            RelayMessage::Repair(message) => self.replication.handle_message(context, relay, message),
            RelayMessage::Clock { unix_ms } => self.clock.record_reading(context, relay, unix_ms),
            RelayMessage::Mailbox(message) => self.home.handle_mailbox_repair(context, relay, message),
            RelayMessage::RevokedKeys(message) => {
                self.revoked_keys.handle_message(context, relay, message);
                self.handle_filter_progress(context);
            }
            RelayMessage::Dial(message) => self.dial_check.handle_message(context, relay, message),
            RelayMessage::Policy(message) => self.home.admission.network_policy.handle_message(context, relay, message),
            RelayMessage::BroadcastUrgency { tangle, is_urgent } => {
                context.engine.set_broadcast_urgency(peer_connection, tangle, is_urgent);
            }
            RelayMessage::Stopping => context.mesh.expect_restart(context.now.monotonic, relay),
            RelayMessage::Probe => {
                let (now, load) = (context.now.monotonic, self.monitor.get_load(context.now.monotonic));
                context.mesh.answer_probe(now, context.io, relay, load);
            }
            RelayMessage::Impairment(impairment) => _ = context.mesh.set_impairment(relay, impairment),
            RelayMessage::Busy => context.mesh.record_busy_relay(context.now.monotonic, relay),
            RelayMessage::ProbeAnswer { typical_round_trip } => {
                context.mesh.handle_probe_answer(context.now.monotonic, relay, typical_round_trip);
            }
            RelayMessage::Health(health) => context.mesh.set_health(context.io, relay, health),
            RelayMessage::Unknown => {}
            RelayMessage::RosterVersion(version) => {
                context.mesh.record_peer_roster_version(context.now.monotonic, version);
                compare_roster_versions(context, (peer_connection, context.mesh.get_key(relay)), version);
            }
            RelayMessage::Fleet(message) => {
                let key = context.mesh.get_key(relay);
                let get_state = |fleet: &FleetLog| (fleet.find_position(&key), fleet.is_voting(&key));
                let state = get_state(&context.mesh.fleet);
                context.mesh.fleet.handle_message(context.now.monotonic, key, message);
                self.apply_fleet_changes(context);
                self.replication
                    .record_peer_view(relay, context.mesh.fleet.find_position(&key).map(|found| found.view));
                if get_state(&context.mesh.fleet) != state {
                    self.replication.handle_position_change(relay);
                }
                if context.mesh.fleet.get_log_id().is_none() {
                    self.replication.handle_announcement();
                }
            }
            RelayMessage::Roster(roster) => {
                _ = self.offer_peer_roster(context, context.mesh.get_key(relay), roster, None)?
            }
            RelayMessage::RosterWithViews(roster, views) => {
                self.offer_peer_roster(context, context.mesh.get_key(relay), roster, Some(views))?;
            }
            RelayMessage::PeerHello { .. }
            | RelayMessage::IncarnationRequest
            | RelayMessage::Incarnation(_)
            | RelayMessage::StatusRequest
            | RelayMessage::Status(_)
            | RelayMessage::StatusDetails(_)
            | RelayMessage::FleetStatus(_)
            | RelayMessage::RecoverLog
            | RelayMessage::RetiredReservation
            | RelayMessage::ProposeRoster(_)
            | RelayMessage::HostStatus(_)
            | RelayMessage::Bootstrap => {
                return Err(Violation::Unexpected);
            }
        }
        Ok(())
    }

    /// Handles a message of a channel that ends in this relay's engine.
    fn handle_channel_message(&mut self, context: &mut Context, relay: RelayId, channel: ChannelId, body: &Bytes) {
        if !channel.is_opener {
            match ChannelMessage::decode(body) {
                Ok(ChannelMessage::Open(open)) => {
                    return self.replication.accept_channel(context, relay, channel, &open);
                }
                Ok(ChannelMessage::ProxiedOpen { reader, salt, gateway_features, open }) => {
                    if let Err(refusal) =
                        self.home.admission.check_blocks(context.engine.get_store(), &reader, &open.tangle)
                    {
                        let reason = CloseReason::Refused(context.counters.record_refusal(refusal));
                        return send_channel_message(context.io, channel, &ChannelMessage::Close(reason));
                    }
                    // A device's channels arrive together, and then share one copy of its principal.
                    if self.last_reader != reader {
                        self.last_reader = reader;
                    }
                    let reader = self.last_reader.clone();
                    return self.replication.accept_read(
                        context,
                        (relay, channel),
                        &open,
                        (reader, salt, gateway_features),
                    );
                }
                Ok(ChannelMessage::OfferLinks(offer))
                    if offer.is_own_log && self.home.link_offers.has_room(&offer.identity) =>
                {
                    let (identity, message) = (offer.identity, (channel, body.clone()));
                    return self.home.link_offers.add_offer(context, &mut self.replication, identity, message);
                }
                _ => {}
            }
        }
        self.admit_uploads(context, |engine, io, admission| engine.handle_message(io, channel, body, admission));
    }

    pub(super) fn answer_link_offers(&mut self, context: &mut Context) {
        for (channel, body) in self.home.link_offers.take_due_offers(context.now.monotonic, &mut self.replication) {
            self.admit_uploads(context, |engine, io, admission| engine.handle_message(io, channel, &body, admission));
        }
    }

    /// Runs `action`, a call of the engine that may pass uploads to the home's admission.
    pub(super) fn admit_uploads(
        &mut self,
        context: &mut Context,
        action: impl FnOnce(&mut Engine, &mut dyn Io, &mut Admission),
    ) {
        let policy = (context.now, &context.options.limits);
        let mut uploaded_tangles = SmallVec::<[TangleId; 1]>::new();
        let mut admit_upload = |store: &mut Store, upload: &mut Upload| {
            let result = self.home.admission.admit_upload(store, policy, upload);
            if result.is_ok() && *upload.uploader != Reader::Relay && uploaded_tangles.last() != Some(upload.tangle) {
                uploaded_tangles.push(*upload.tangle);
            }
            if store.is_step_parked() {
                return result;
            }
            result.map_err(|refusal| context.counters.record_refusal(refusal))
        };
        action(context.engine, context.io, &mut admit_upload);
        // The replica channels open while the posts are verified and committed.
        for tangle in uploaded_tangles {
            self.replication.open_active_channels(context, &tangle, None);
        }
    }

    #[inline]
    pub(super) fn handle_mesh_events(&mut self, context: &mut Context) {
        while let Some(event) = context.mesh.poll_event() {
            let relay = match event {
                MeshEvent::Connected(relay) => {
                    FleetClock::send_report(context, relay);
                    self.revoked_keys.send_summary(context, relay);
                    context.mesh.fleet.handle_connected(context.mesh.get_key(relay));
                    send_fleet_messages(context);
                    self.replication.handle_connected(context, relay);
                    self.home.handle_connected(context, &self.replication, relay);
                    relay
                }
                MeshEvent::Disconnected(relay, peer_connection) => {
                    context.counters.lost_link_count += 1;
                    context.mesh.fleet.handle_disconnected(context.now.monotonic, context.mesh.get_key(relay));
                    self.gateway.handle_disconnected(context, relay, peer_connection);
                    self.home.handle_disconnected(&mut self.replication, relay, peer_connection);
                    self.replication.handle_disconnected(context, relay, peer_connection);
                    relay
                }
                MeshEvent::Changed(relay) => relay,
                MeshEvent::Avoided(relay) | MeshEvent::Included(relay) => {
                    self.gateway.handle_relay_change(relay);
                    continue;
                }
            };
            self.gateway.handle_relay_change(relay);
            self.home.handle_relay_change(relay);
            self.replication.handle_relay_change(context, relay);
        }
    }

    /// Returns whether there was an event.
    pub(super) fn handle_engine_events(&mut self, context: &mut Context) -> bool {
        let mut has_events = false;
        for tangle in context.engine.take_finished_fetches() {
            has_events = true;
            self.replication.handle_finished_fetch(context, &tangle);
        }
        while let Some(event) = context.engine.poll_event() {
            has_events = true;
            match event {
                EngineEvent::Store(event) => {
                    self.monitor.handle_store_event(context.now.monotonic, &event);
                    self.update_disk_state(context);
                    self.fleet.handle_store_event(context, &event);
                    self.replication.handle_store_event(context, &event);
                    self.revoked_keys.handle_store_event(context, &event);
                    self.home.handle_store_event(context, &mut self.replication, &event);
                    if let tangle_store::StoreEvent::Committed { tangle, .. } = &event {
                        self.release_if_synced(context, tangle);
                    }
                }
                EngineEvent::Synced { channel, tangle, status } => {
                    self.replication.handle_synced(context, &tangle, channel, status);
                }
                EngineEvent::Delivered { channel, tangle } => {
                    self.replication.handle_delivered(context, &tangle, channel)
                }
                EngineEvent::Refused { channel, tangle, refusal } => {
                    let reason = CloseReason::Refused(refusal);
                    context.engine.close_channel(context.io, channel, reason.clone());
                    self.replication.handle_closed(context, &tangle, channel, &reason);
                }
                EngineEvent::Closed { channel, tangle, reason } => {
                    self.replication.handle_closed(context, &tangle, channel, &reason);
                }
            }
        }
        has_events
    }
}
