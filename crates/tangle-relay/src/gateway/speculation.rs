//! Opening a device's channels while its authentication is still on its way, which saves a round trip between relays.
//!
//! The gateway presumes the principal that the unverified key proof claims, and holds everything that the homes
//! answer. The device gets it only if the identity's home names the same principal. Uploads always wait.

use std::sync::Arc;

use bytes::Bytes;
use tangle_core::{IdentityId, PublicKey};
use tangle_sync::{ChannelMessage, CloseReason, ConnectionId, Frame, Reader, decode_key_proof};

use super::Gateway;
use super::routes::{Delivery, RouteId};
use crate::context::Context;
use crate::limits::{MAX_PENDING_BYTES, MAX_RETAINED_PROOF_BYTES};

pub(super) struct Speculation {
    reader: Reader,
    /// The homes' messages, in order.
    held_messages: Vec<(RouteId, Bytes)>,
}

impl Speculation {
    /// Returns `None` unless `key_proof` is short and well formed.
    pub fn from_key_proof(identity: IdentityId, key: PublicKey, key_proof: &Bytes) -> Option<Self> {
        let key_proof = Some(key_proof).filter(|bytes| bytes.len() <= MAX_RETAINED_PROOF_BYTES)?;
        let principal = decode_key_proof(key_proof, &identity, &key).ok()??.get_claimed_principal();
        Some(Self { reader: Reader::Key(Arc::new(principal)), held_messages: Vec::new() })
    }
}

impl Gateway {
    /// Passes `frame` on if it is an `Open` of a speculating session, and tells whether it did.
    pub(super) fn open_speculatively(&mut self, context: &mut Context, frame: &Frame) -> bool {
        let Frame::Channel { channel, body } = frame else { return false };
        let Some(session) = self.sessions.get(&channel.connection) else { return false };
        let is_eligible = !channel.is_opener
            && self.pending_bytes < MAX_PENDING_BYTES / 4
            && self.routes.find_device_route(*channel).is_none();
        let Some(speculation) = session.speculation.as_ref().filter(|_| is_eligible) else { return false };
        let Ok(ChannelMessage::Open(open)) = ChannelMessage::decode(body) else { return false };
        let reader = speculation.reader.clone();
        let Ok(id) = self.open_route(context, *channel, open, body.len(), reader) else { return false };
        self.routes.get_route(id).into_iter().for_each(|route| route.is_speculative = true);
        true
    }

    /// Keeps a home's message for a speculative route. Without room for it, the device must open the channel again.
    pub(super) fn hold_message(&mut self, context: &mut Context, id: RouteId, body: &Bytes) {
        let connection = self.routes.get_route(id).map(|route| route.device.connection);
        let Some(session) = connection.and_then(|connection| self.sessions.get_mut(&connection)) else { return };
        let Some(speculation) = session.speculation.as_mut().filter(|_| self.pending_bytes < MAX_PENDING_BYTES / 2)
        else {
            return self.close_route(context, id, Some(CloseReason::Resync), true);
        };
        speculation.held_messages.push((id, body.clone()));
        let byte_count = body.len() + size_of::<(RouteId, Bytes)>();
        session.deferred_bytes += byte_count;
        self.pending_bytes += byte_count;
        if matches!(ChannelMessage::decode(body), Ok(ChannelMessage::Live)) {
            self.routes.set_delivery(id, Delivery::Held);
        }
    }

    /// Releases the held messages if the session's reader is the presumed one, and tells whether it was.
    pub(super) fn confirm_speculation(&mut self, context: &mut Context, connection: ConnectionId) -> bool {
        let Some(session) = self.sessions.get_mut(&connection) else { return false };
        let speculation = session.speculation.take();
        let Some(speculation) = speculation.filter(|found| session.reader.as_ref() == Some(&found.reader)) else {
            return false;
        };
        for id in self.routes.list_device_routes(connection) {
            self.routes.get_route(id).into_iter().for_each(|route| route.is_speculative = false);
        }
        for (id, body) in speculation.held_messages {
            self.forward_to_device(context, id.to_channel(), &body);
        }
        true
    }
}
