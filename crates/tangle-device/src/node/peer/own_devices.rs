//! The connections to the person's other devices, which carry the read state.

use std::collections::BTreeSet;

use tangle_core::KeyLevel;
use tangle_sync::{ConnectionId, Io};

use super::messages::{PeerMessage, send_peer_message};
use super::{Mode, Peer, Peers};
use crate::node::Context;
use crate::node::read_state::FeedEntry;

impl Peer {
    /// Tells whether both ends are live device keys of this device's identity.
    pub(super) fn is_own_device(&self, context: &Context) -> bool {
        let identity = &context.identity;
        self.authentication.as_ref().is_some_and(|authentication| authentication.identity == identity.id)
            && identity.is_live_device()
            && identity.log.get_principal(&self.key).is_ok_and(|principal| principal.level > KeyLevel::App)
    }
}

impl Peers {
    /// Omits the dormant connections.
    pub fn list_own_devices(&self, context: &Context) -> BTreeSet<ConnectionId> {
        let is_awake = |peer: &Peer| !self.is_dormant && !matches!(&peer.mode, Mode::Live(live) if live.is_dormant);
        let peers = self
            .connections
            .iter()
            .filter(|(_, peer)| peer.is_own_device(context) && (is_awake(peer) || !matches!(peer.mode, Mode::Live(_))));
        peers.map(|(connection, _)| *connection).collect()
    }

    pub fn send_read_state(&self, io: &mut dyn Io, connection: ConnectionId, entries: Vec<FeedEntry>) {
        send_peer_message(io, connection, &PeerMessage::ReadState(entries));
    }
}
