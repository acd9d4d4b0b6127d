//! Passing channel messages between devices and homes, without decoding their posts.

use std::time::Duration;

use bytes::Bytes;
use tangle_sync::limits::{MAX_SEND_DEFERRAL, MIN_LINK_OFFER_BYTES};
use tangle_sync::{
    ChannelId, ChannelMessage, CloseReason, ConnectionId, DeferringIo, Features, LinkOffer, Open, Reader, Refusal,
    RefusalCode, send_batched_channel_message, send_channel_body, send_channel_message,
};

use super::Gateway;
use super::delivery::is_over_budget;
use super::rate_limit::Traffic;
use super::routes::{Delivery, Holding, Route, RouteId};
use crate::context::Context;
use crate::limits::{
    MAX_PEER_QUEUE_BYTES, OVERLOAD_RETRY_DELAY, POLICY_RETRY_DELAY, REQUEST_COST_BYTES,
    REVOCATION_OTHER_POST_BYTES_PER_DAY,
};
use crate::placement::RelayId;

/// The retry time for a key whose `add_key` may be on its way.
const UNKNOWN_KEY_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Gateway {
    pub(super) fn forward_to_home(&mut self, context: &mut Context, device: ChannelId, body: &[u8]) {
        let route = self.routes.find_device_route(device);
        let message = ChannelMessage::decode(body);
        if let Some(route) = route.filter(|_| !matches!(message, Ok(ChannelMessage::Close(_)))) {
            self.send_waiting_open(context, route);
        }
        let Some(session) = self.sessions.get(&device.connection) else { return };
        match (message, route) {
            (Ok(ChannelMessage::Open(open)), None) => {
                let result = match session.reader.clone() {
                    Some(reader) => self.open_route(context, device, open, body.len(), reader),
                    None => Err(context.create_refusal(
                        RefusalCode::UnknownKey,
                        "the identity log does not add this key",
                        UNKNOWN_KEY_RETRY_DELAY,
                    )),
                };
                if let Err(refusal) = result {
                    send_channel_message(context.io, device, &ChannelMessage::Close(CloseReason::Refused(refusal)));
                }
            }
            // A device must never reach a home with a `ProxiedOpen`, in which it could name any reader.
            (Err(_) | Ok(ChannelMessage::Open(_) | ChannelMessage::ProxiedOpen { .. }), _) => {
                let reason = "a channel message is malformed or out of order";
                self.refuse_session(
                    context,
                    device.connection,
                    RefusalCode::ProtocolViolation,
                    reason,
                    POLICY_RETRY_DELAY,
                );
            }
            (Ok(_), None) => {}
            (Ok(ChannelMessage::Close(_)), Some(route)) => self.close_route(context, route, None, true),
            (Ok(ChannelMessage::Posts { data, .. }), Some(route)) => {
                self.forward_upload(context, route, body, data.len())
            }
            (Ok(ChannelMessage::Bodies(_) | ChannelMessage::Parts { .. }), Some(route)) => {
                self.forward_upload(context, route, body, 0)
            }
            (Ok(ChannelMessage::OfferLinks(offer)), Some(route)) => self.forward_link_offer(context, route, offer),
            (Ok(message @ ChannelMessage::Ack { .. }), Some(id)) => {
                match self.routes.get_route(id).is_some_and(|route| route.is_window_idle) {
                    true => send_channel_body(&mut DeferringIo(context.io, MAX_SEND_DEFERRAL), id.to_channel(), body),
                    false => send_batched_channel_message(context.io, id.to_channel(), &message),
                }
            }
            (Ok(message), Some(route)) => {
                // The device has sent `Synced` behind posts that the gateway discarded, so it would be untrue.
                let is_refusing = self.routes.get_route(route).is_some_and(|route| route.is_refusing);
                let result = match message {
                    ChannelMessage::Synced(_) if is_refusing => return,
                    ChannelMessage::Synced(_) => Ok(()),
                    _ => check_peer_queue(context, route.peer_connection).and_then(|()| {
                        let cost_bytes = body.len() as u64 + REQUEST_COST_BYTES;
                        self.charge_session(context, device.connection, cost_bytes, Traffic::Request)
                    }),
                };
                match result {
                    Ok(()) => send_channel_body(context.io, route.to_channel(), body),
                    Err(refusal) => self.close_route(context, route, Some(CloseReason::Refused(refusal)), true),
                }
            }
        }
    }

    pub(super) fn open_route(
        &mut self,
        context: &mut Context,
        device: ChannelId,
        open: Open,
        length: usize,
        reader: Reader,
    ) -> Result<RouteId, Refusal> {
        self.charge_session(context, device.connection, length as u64 + REQUEST_COST_BYTES, Traffic::Request)?;
        for id in self.routes.list_routes_on_slow_home(context.now.monotonic, context.mesh, open.tangle) {
            self.close_route(context, id, Some(CloseReason::Resync), true);
        }
        let session = self.sessions.get_mut(&device.connection).expect("the caller has the session's reader");
        let limits = &context.options.limits;
        let route_count = self.routes.count_device_routes(device.connection);
        if route_count >= limits.max_subscriptions_per_connection {
            let reason = format!("the connection has {route_count} subscriptions, which is the limit");
            return Err(context.create_refusal(RefusalCode::SubscriptionLimit, reason, POLICY_RETRY_DELAY));
        }
        if self.routes.get_route_count() >= limits.max_subscriptions {
            let reason = format!("the relay has {} subscriptions, which is the limit", limits.max_subscriptions);
            return Err(context.create_refusal(RefusalCode::SubscriptionLimit, reason, POLICY_RETRY_DELAY));
        }
        let allocate_number = |peer_connection| context.engine.allocate_channel(peer_connection).number;
        let route = self.routes.add_route(context.mesh, (device, session.pace), open.tangle, allocate_number);
        if let Err(refusal) =
            check_peer_queue(context, route.peer_connection).and_then(|()| self.open_windows.check_capacity(context))
        {
            self.routes.remove_route(route);
            return Err(refusal);
        }
        // The local home's answers share one write anyway.
        if route.peer_connection != ConnectionId::LOOPBACK || session.presumed_reader.is_some() {
            self.routes.get_route(route).into_iter().for_each(|route| route.holding = Holding::AwaitingSynced);
            session.held_answers.unsynced_count += 1;
        }
        if open.features.contains(Features::REVOCATION_UPLOAD) && reader.may_revoke() {
            self.routes.get_route(route).into_iter().for_each(|route| route.traffic = Traffic::RevocationUpload);
        }
        let salt = session.salt;
        self.setups.record_open(device.connection);
        self.submit_open(context, (route, device.connection), open, (reader, salt));
        Ok(route)
    }

    fn forward_upload(&mut self, context: &mut Context, id: RouteId, body: &[u8], data_bytes: usize) {
        let Some(&mut Route { device, traffic, is_refusing: false, .. }) = self.routes.get_route(id) else { return };
        let result = check_peer_queue(context, id.peer_connection)
            .and_then(|()| self.charge_session(context, device.connection, body.len() as u64, traffic));
        match (result, self.routes.get_route(id)) {
            (Ok(()), Some(route)) => {
                route.uploaded_bytes = route.uploaded_bytes.wrapping_add(data_bytes as u32);
                self.forward_receipts(context, device.connection, id.peer_connection);
                send_channel_body(context.io, id.to_channel(), body);
            }
            (Err(refusal), Some(route)) => {
                route.is_refusing = true;
                send_channel_message(context.io, device, &ChannelMessage::Refuse(refusal));
            }
            (_, None) => {}
        }
    }

    /// The home may store the offered posts without their passing here, so they count as uploaded.
    fn forward_link_offer(&mut self, context: &mut Context, id: RouteId, mut offer: LinkOffer) {
        let Some(&mut Route { device, traffic, .. }) = self.routes.get_route(id) else { return };
        let reader = self.sessions.get(&device.connection).and_then(|session| session.reader.as_ref());
        offer.is_own_log = matches!(reader, Some(Reader::Key(principal)) if principal.identity == offer.identity);
        offer.byte_count = offer.byte_count.min(REVOCATION_OTHER_POST_BYTES_PER_DAY);
        let cost_bytes = offer.byte_count.max(MIN_LINK_OFFER_BYTES) + size_of_val(&offer.ids[..]) as u64;
        let result = check_peer_queue(context, id.peer_connection)
            .and_then(|()| self.charge_session(context, device.connection, cost_bytes, traffic));
        let message = match result {
            Ok(()) => return send_channel_message(context.io, id.to_channel(), &ChannelMessage::OfferLinks(offer)),
            // The device then sends as much as its limits admit.
            Err(_) => ChannelMessage::KnownLinks { prefixes: Vec::new(), is_answer: true },
        };
        send_channel_message(context.io, device, &message);
    }

    /// Stops a route's uploads after its home's refusal. What the home discards no longer counts as stored.
    fn refund_upload(&mut self, context: &Context, id: RouteId, admitted_bytes: u32) {
        let Some(route) = self.routes.get_route(id) else { return };
        route.is_refusing = true;
        let byte_count = std::mem::replace(&mut route.uploaded_bytes, admitted_bytes).wrapping_sub(admitted_bytes);
        if let Some(session) = self.sessions.get_mut(&route.device.connection) {
            self.rate_limiter.refund_storage(
                &context.options.limits,
                &mut session.reserve,
                route.traffic,
                byte_count.into(),
            );
        }
    }

    /// Passes a home's message to the device. Returns false if the channel is not a proxied one.
    pub fn forward_to_device(&mut self, context: &mut Context, channel: ChannelId, body: &Bytes) -> bool {
        let id = RouteId { peer_connection: channel.connection, number: channel.number };
        let Some(route) = self.routes.get_route(id) else { return false };
        let Route { device, holding, delivery, .. } = *route;
        if !std::mem::replace(&mut route.is_answered, true) {
            self.setups.record_answer(context.now.monotonic, device.connection);
            self.open_windows.record_answer(context.now.monotonic, id);
        }
        match holding {
            // After a stale answer, each channel of a device would become current in a write of its own.
            Holding::None
                if delivery == Delivery::Skipped
                    && id.peer_connection != ConnectionId::LOOPBACK
                    && matches!(ChannelMessage::decode(body), Ok(ChannelMessage::Synced(_))) =>
            {
                self.hold_message(context, id, body)
            }
            Holding::None => self.deliver_message(context, id, device, body),
            Holding::AwaitingSynced | Holding::Synced => self.hold_message(context, id, body),
        }
        true
    }

    pub(super) fn deliver_message(&mut self, context: &mut Context, id: RouteId, device: ChannelId, body: &[u8]) {
        context.io.get_shards().watch_send_queue(device.connection);
        let message = ChannelMessage::decode(body);
        if let Ok(message @ (ChannelMessage::Live | ChannelMessage::Posts { .. })) = &message
            && let Some(route) = self.routes.get_route(id)
        {
            route.is_window_idle = matches!(message, ChannelMessage::Live);
        }
        match message {
            Ok(ChannelMessage::Live) => self.routes.set_delivery(id, Delivery::Live),
            Ok(ChannelMessage::Close(reason)) => self.close_route(context, id, Some(reason), false),
            Ok(ChannelMessage::Admitted(byte_count)) => self.refund_upload(context, id, byte_count),
            // A post with this device's own parts must not overtake the queued broadcasts of its ancestors.
            Ok(ChannelMessage::BroadcastPosts(_)) => {
                let max_bytes = context.options.limits.max_send_queue_bytes;
                context.io.get_shards().push_broadcast([device].into_iter(), (body, false), max_bytes);
            }
            Ok(ChannelMessage::Posts { .. } | ChannelMessage::Bodies(_) | ChannelMessage::Parts { .. })
                if is_over_budget(context, device.connection) =>
            {
                context.counters.slow_consumer_count += 1;
                let refusal = context.create_refusal(
                    RefusalCode::Overloaded,
                    "the connection's send queue is full",
                    OVERLOAD_RETRY_DELAY,
                );
                self.close_route(context, id, Some(CloseReason::Refused(refusal)), true);
            }
            _ => {
                context.io.get_shards().release_deferred(device.connection);
                send_channel_body(context.io, device, body);
            }
        }
    }

    /// Makes the devices repeat the uploads that this relay has refused, as their gateway or as a home.
    pub fn retry_refused_uploads(&mut self, context: &mut Context) {
        let relays = context.mesh.list_other_relays().chain([RelayId::LOCAL]);
        for connection in Vec::from_iter(relays.filter_map(|relay| Some(context.mesh.get_connection(relay)?.id))) {
            context.engine.resync_refused_channels(context.io, connection);
            for id in self.routes.list_routes_on(connection) {
                if self.routes.get_route(id).is_some_and(|route| route.is_refusing) {
                    self.close_route(context, id, Some(CloseReason::Resync), true);
                }
            }
        }
    }

    /// Removes a route. The device is told `reason`, if any.
    pub(super) fn close_route(
        &mut self,
        context: &mut Context,
        id: RouteId,
        reason: Option<CloseReason>,
        tells_home: bool,
    ) {
        let Some(route) = self.routes.remove_route(id) else { return };
        let is_known_to_home = route.is_answered || !self.open_windows.cancel_open(id);
        if route.holding == Holding::AwaitingSynced
            && let Some(session) = self.sessions.get_mut(&route.device.connection)
        {
            session.held_answers.unsynced_count -= 1;
            self.schedule_release(context.now.monotonic, route.device.connection);
        }
        if !route.is_answered {
            self.setups.record_answer(context.now.monotonic, route.device.connection);
        }
        let is_queued = matches!(reason, Some(CloseReason::Resync))
            && route.holding == Holding::None
            && route.is_answered
            && self.queue_resync(route.device);
        if let Some(reason) = reason.filter(|_| !is_queued) {
            send_channel_message(context.io, route.device, &ChannelMessage::Close(reason));
        }
        let message = ChannelMessage::Close(CloseReason::Finished);
        match route.delivery {
            _ if !tells_home || !is_known_to_home => {}
            Delivery::Skipped => send_batched_channel_message(context.io, id.to_channel(), &message),
            // The home of a live route sends it nothing but broadcasts, unless the device has asked for more.
            Delivery::Held | Delivery::Live => {
                send_channel_message(&mut DeferringIo(context.io, MAX_SEND_DEFERRAL), id.to_channel(), &message)
            }
        }
    }
}

pub(super) fn check_peer_queue(context: &mut Context, peer_connection: ConnectionId) -> Result<(), Refusal> {
    if !has_queue_capacity(context, peer_connection) {
        return Err(context.create_refusal(
            RefusalCode::Overloaded,
            "the peer connection to a home is overloaded",
            OVERLOAD_RETRY_DELAY,
        ));
    }
    Ok(())
}

/// Tells whether the send queue of `peer_connection` may take more on behalf of devices.
pub(super) fn has_queue_capacity(context: &Context, peer_connection: ConnectionId) -> bool {
    // The loopback queue is emptied in every flush, so its size says nothing about load.
    peer_connection == ConnectionId::LOOPBACK || context.io.get_queued_bytes(peer_connection) <= MAX_PEER_QUEUE_BYTES
}
