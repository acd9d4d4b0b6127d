//! The compact form of a channel that only takes broadcasts. A relay has 300,000 of them, at a quarter of the memory.
//!
//! [`Engine::run_or_abort`] expands a channel before any action on it, and compacts it again afterwards.

use std::sync::Arc;

use tangle_core::{Principal, ReadAccess, TangleId};

use super::Engine;
use super::open::create_channel;
use super::shared::SharedEntries;
use super::state::{Channel, ChannelKey, Delivery, Inbound, Outbound, Phase};
use super::types::Readiness;
use crate::limits::INITIAL_UPLOAD_WINDOW_BYTES;
use crate::message::{ChannelId, Features, Reader};
use crate::node::ConnectionId;

pub(super) struct IdleChannel {
    link: ConnectionId,
    number: u64,
    tangle: TangleId,
    principal: Arc<Principal>,
    features: Features,
    shared: SharedEntries,
    sent_bytes: u64,
    acknowledged_bytes: u64,
    limit_bytes: u64,
}

impl IdleChannel {
    fn get_id(&self) -> ChannelId {
        ChannelId { connection: self.link, is_opener: false, number: self.number }
    }
}

impl Engine {
    /// Returns the ID and the tangle of an open channel in either form.
    pub(super) fn identify_channel(&self, key: ChannelKey) -> (ChannelId, TangleId) {
        match self.idle_channels.get(&key) {
            Some(idle) => (idle.get_id(), idle.tangle),
            None => (self.channels[&key].id, self.channels[&key].tangle),
        }
    }

    /// Compacts a member of a broadcast group that has nothing to send and has never uploaded.
    pub(super) fn compact_channel(&mut self, key: ChannelKey) {
        // The patterns name every field, so that a new one cannot be lost unnoticed.
        let Some(Channel {
            id,
            tangle,
            reader: Reader::Key(principal),
            features,
            scope: super::state::Scope::Readable,
            access: ReadAccess::Full,
            is_access_pending: false,
            readiness: Readiness::Current,
            phase: Phase::Streaming,
            tentative_reconciliation: None,
            shared,
            delivery: Delivery::Broadcast,
            outbound:
                Outbound {
                    queue,
                    withheld,
                    cursor: _,
                    synced_index: _,
                    announced: Some(_),
                    is_synced_implied: false,
                    encoder: None,
                    sent_bytes,
                    acknowledged_bytes,
                    limit_bytes,
                    is_refused: false,
                    is_scheduled: false,
                },
            inbound:
                Inbound {
                    decoder: None,
                    inbox: None,
                    pending,
                    received_bytes: 0,
                    committed_bytes: 0,
                    acknowledged_bytes: 0,
                    limit_bytes: INITIAL_UPLOAD_WINDOW_BYTES,
                    has_peer_synced: true,
                    is_refusing: false,
                    is_revocation_upload: false,
                    credit: None,
                },
        }) = self.channels.get_mut(&key).map(Box::as_mut)
        else {
            return;
        };
        if !queue.is_empty() || !withheld.is_empty() || !pending.is_empty() {
            return;
        }
        let idle = IdleChannel {
            link: id.connection,
            number: id.number,
            tangle: *tangle,
            principal: principal.clone(),
            features: *features,
            shared: std::mem::take(shared),
            sent_bytes: *sent_bytes,
            acknowledged_bytes: *acknowledged_bytes,
            limit_bytes: *limit_bytes,
        };
        self.idle_channels.insert(key, Box::new(idle));
        self.channels.remove(&key);
    }

    pub(super) fn expand_channel(&mut self, key: ChannelKey) {
        if self.idle_channels.is_empty() || self.channels.contains_key(&key) {
            return;
        }
        let Some(idle) = self.idle_channels.remove(&key) else { return };
        let mut channel = create_channel(idle.get_id(), idle.tangle, Reader::Key(idle.principal), Readiness::Current);
        (channel.access, channel.delivery, channel.shared) = (ReadAccess::Full, Delivery::Broadcast, idle.shared);
        (channel.inbound.limit_bytes, channel.inbound.has_peer_synced) = (INITIAL_UPLOAD_WINDOW_BYTES, true);
        channel.features = idle.features;
        channel.outbound.announced = Some(channel.get_status());
        channel.outbound.sent_bytes = idle.sent_bytes;
        channel.outbound.acknowledged_bytes = idle.acknowledged_bytes;
        channel.outbound.limit_bytes = idle.limit_bytes;
        self.channels.insert(key, Box::new(channel));
    }
}
