//! The channels of an authenticated peer, which name tangles only in blinded form.

use tangle_core::TangleId;
use tangle_sync::{
    AcceptOptions, ChannelId, ChannelMessage, CloseReason, ConnectionId, EngineEvent, Open, OpenOptions, Readiness,
    RefusalCode, blind_tangle_id, send_channel_message,
};

use super::authentication::Authentication;
use super::{Mode, Peer, Peers, Scope, create_refusal};
use crate::limits::MAX_PEER_TANGLE_CHANNELS;

impl Peers {
    /// Returns the tangle that `open` names, if this device syncs it on `connection`.
    pub(super) fn find_named_tangle(
        &mut self,
        scope: &Scope,
        connection: ConnectionId,
        open: &Open,
    ) -> Option<TangleId> {
        let generation = scope.feed_list.generation;
        let peer = self.connections.get(&connection)?;
        let names = peer.blinded_names.as_ref().is_none_or(|(computed, _)| *computed != generation).then(|| {
            self.list_tangles(scope, connection)
                .into_iter()
                .map(|tangle| (blind_tangle_id(&tangle, &peer.salt), tangle))
                .collect()
        });
        let peer = self.connections.get_mut(&connection)?;
        if let Some(names) = names {
            peer.blinded_names = Some((generation, names));
        }
        peer.blinded_names.as_ref()?.1.get(&open.tangle).copied()
    }

    pub(super) fn accept_channel(&mut self, scope: &mut Scope, channel: ChannelId, open: &Open) {
        let tangle = self.find_named_tangle(scope, channel.connection, open);
        let Some(peer) = self.connections.get_mut(&channel.connection) else { return };
        let Some(Authentication { reader, .. }) = &peer.authentication else { return };
        let has_capacity = |tangle: &TangleId| {
            let channels = scope.context.engine.list_channels(tangle).into_iter();
            channels.filter(|other| other.connection == channel.connection).count() < MAX_PEER_TANGLE_CHANNELS
        };
        match tangle.filter(has_capacity) {
            Some(tangle) => {
                self.parking.rebuild_key_parts(scope, tangle);
                let options = AcceptOptions {
                    tangle,
                    reader: reader.clone(),
                    salt: peer.salt,
                    gateway_features: None,
                    readiness: Readiness::Current,
                };
                if scope.context.engine.accept_channel(scope.io, channel, open, options)
                    && let Mode::Live(live) = &mut peer.mode
                {
                    live.add_channel(scope.context.get_store_mut(), reader, tangle, channel);
                    self.overlay.schedule_update(scope.now.monotonic);
                }
                self.send_first_reports(scope, channel, &tangle);
            }
            None => send_channel_message(scope.io, channel, &ChannelMessage::Close(CloseReason::NotFollowed)),
        }
    }

    /// Opens a channel for each of `tangles`, the most recently active first, if the peer is authenticated.
    pub(super) fn open_channels(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        mut tangles: Vec<TangleId>,
    ) -> Vec<(TangleId, ChannelId)> {
        let Some(Peer { authentication: Some(Authentication { identity, reader, .. }), salt, .. }) =
            self.connections.get(&connection)
        else {
            return Vec::new();
        };
        scope.subscriptions.sort_by_activity(&mut tangles);
        // Another person takes this identity log only after a feed in which its owner has a role.
        let own_identity = scope.context.identity.id;
        tangles.sort_by_key(|tangle| (*tangle == own_identity && *identity != own_identity, tangle != identity));
        let (batch_size, reader, salt) = (tangles.len(), reader.clone(), *salt);
        tangles.iter().for_each(|&tangle| self.parking.rebuild_key_parts(scope, tangle));
        let open_channel = |tangle| {
            let options = OpenOptions {
                tangle,
                reader: reader.clone(),
                salt,
                is_blinded: true,
                first_unconfirmed_index: None,
                batch_size,
                has_hint: false,
                always_sends_synced: true,
                readiness: Readiness::Current,
            };
            let channel = scope.context.engine.open_channel(scope.io, connection, options);
            self.send_first_reports(scope, channel, &tangle);
            (tangle, channel)
        };
        tangles.into_iter().map(open_channel).collect()
    }

    pub fn handle_channel_event(&mut self, scope: &mut Scope, connection: ConnectionId, event: EngineEvent) {
        let Some(peer) = self.connections.get_mut(&connection) else { return };
        let result = match (&mut peer.mode, event) {
            (
                _,
                EngineEvent::Closed {
                    reason: reason @ (CloseReason::ProtocolViolation(_) | CloseReason::TimedOut),
                    ..
                },
            ) => {
                return self.refuse(scope, connection, create_refusal(RefusalCode::ProtocolViolation, reason));
            }
            (Mode::DirectOpener(sync), event) => sync.handle_event(event),
            (Mode::Live(live), event) => {
                if let Some(Authentication { reader, .. }) = &peer.authentication
                    && live.handle_event(scope.now, scope.context.get_store_mut(), reader, event)
                {
                    self.interruptions.remove_resumed(peer.key, live);
                    self.overlay.schedule_update(scope.now.monotonic);
                }
                Ok(())
            }
            _ => Ok(()),
        };
        if let Err(cause) = result {
            self.close(scope, connection, &cause);
        }
    }
}
