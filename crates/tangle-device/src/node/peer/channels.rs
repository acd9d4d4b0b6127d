//! The channels of an authenticated peer, which name tangles only in blinded form.

use tangle_core::TangleId;
use tangle_sync::{
    AcceptOptions, ChannelId, ChannelMessage, CloseReason, ConnectionId, EngineEvent, Io, Open, OpenOptions, Readiness,
    RefusalCode, Time, blind_tangle_id, send_channel_message,
};

use super::authentication::Authentication;
use super::{Mode, Peer, create_refusal};
use crate::limits::MAX_PEER_TANGLE_CHANNELS;
use crate::node::DeviceNode;

impl DeviceNode {
    pub(super) fn accept_peer_channel(&mut self, now: Time, io: &mut dyn Io, channel: ChannelId, open: &Open) {
        let generation = self.feed_list.generation;
        let Some(peer) = self.peers.connections.get(&channel.connection) else { return };
        let names = peer.blinded_names.as_ref().is_none_or(|(computed, _)| *computed != generation).then(|| {
            self.list_peer_tangles(channel.connection)
                .into_iter()
                .map(|tangle| (blind_tangle_id(&tangle, &peer.salt), tangle))
                .collect()
        });
        let Some(peer) = self.peers.connections.get_mut(&channel.connection) else { return };
        if let Some(names) = names {
            peer.blinded_names = Some((generation, names));
        }
        let (Some((_, names)), Some(Authentication { reader, .. })) = (&peer.blinded_names, &peer.authentication)
        else {
            return;
        };
        let has_capacity = |tangle: &&TangleId| {
            let channels = self.context.engine.list_channels(tangle).into_iter();
            channels.filter(|other| other.connection == channel.connection).count() < MAX_PEER_TANGLE_CHANNELS
        };
        match names.get(&open.tangle).filter(has_capacity) {
            Some(&tangle) => {
                let options = AcceptOptions {
                    tangle,
                    reader: reader.clone(),
                    salt: peer.salt,
                    gateway_features: None,
                    readiness: Readiness::Current,
                };
                self.context.engine.accept_channel(io, channel, open, options);
                self.check_peer_membership(now, channel.connection, &tangle);
            }
            None => send_channel_message(io, channel, &ChannelMessage::Close(CloseReason::NotFollowed)),
        }
    }

    /// Opens a channel for each of `tangles`, the most recently active first, if the peer is authenticated.
    pub(super) fn open_peer_channels(
        &mut self,
        io: &mut dyn Io,
        connection: ConnectionId,
        mut tangles: Vec<TangleId>,
    ) -> Vec<(TangleId, ChannelId)> {
        let Some(Peer { authentication: Some(Authentication { identity, reader, .. }), salt, .. }) =
            self.peers.connections.get(&connection)
        else {
            return Vec::new();
        };
        self.subscriptions.sort_by_activity(&mut tangles);
        // Another person takes this identity log only after a feed in which its owner has a role.
        let own_identity = self.context.identity.id;
        tangles.sort_by_key(|tangle| (*tangle == own_identity && *identity != own_identity, tangle != identity));
        let batch_size = tangles.len();
        let open_channel = |tangle| {
            let options = OpenOptions {
                tangle,
                reader: reader.clone(),
                salt: *salt,
                is_blinded: true,
                first_unconfirmed_index: None,
                batch_size,
                has_hint: false,
                always_sends_synced: true,
                readiness: Readiness::Current,
            };
            (tangle, self.context.engine.open_channel(io, connection, options))
        };
        tangles.into_iter().map(open_channel).collect()
    }

    pub(in crate::node) fn handle_peer_channel_event(
        &mut self,
        now: Time,
        io: &mut dyn Io,
        connection: ConnectionId,
        event: EngineEvent,
    ) {
        if let EngineEvent::Synced { tangle, .. } = &event {
            self.check_peer_membership(now, connection, tangle);
        }
        let Some(peer) = self.peers.connections.get_mut(&connection) else { return };
        let result = match (&mut peer.mode, event) {
            (
                _,
                EngineEvent::Closed {
                    reason: reason @ (CloseReason::ProtocolViolation(_) | CloseReason::TimedOut),
                    ..
                },
            ) => {
                return self.refuse_peer(now, io, connection, create_refusal(RefusalCode::ProtocolViolation, reason));
            }
            (Mode::DirectOpener(sync), event) => sync.handle_event(event),
            (Mode::Live(live), EngineEvent::Closed { channel, tangle, .. }) => {
                live.handle_closed(now, channel, tangle);
                Ok(())
            }
            _ => Ok(()),
        };
        if let Err(cause) = result {
            self.close_peer(now, io, connection, &cause);
        }
    }
}
