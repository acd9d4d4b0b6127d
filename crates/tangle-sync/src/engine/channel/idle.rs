//! The compact form of a channel that only takes broadcasts. A relay has 300,000 of them, at a quarter of the memory.

use std::sync::Arc;

use tangle_core::{Principal, ReadAccess, TangleId};

use super::opening::{Phase, SharedEntries};
use super::output::CURRENT_STATUS;
use super::receiver::ReceiveState;
use super::sender::{AccessCheck, Announcement, SendCredit};
use super::{Channel, ChannelKey, Delivery, Scope};
use crate::engine::Readiness;
use crate::limits::INITIAL_UPLOAD_WINDOW_BYTES;
use crate::message::{ChannelId, Features, Reader};
use crate::node::ConnectionId;

pub(in crate::engine) struct IdleChannel {
    connection: ConnectionId,
    number: u64,
    pub tangle: TangleId,
    pub principal: Arc<Principal>,
    features: Features,
    shared: SharedEntries,
    credit: SendCredit,
}

impl IdleChannel {
    /// Takes the state of a member of a broadcast group that has nothing to send and has never uploaded.
    pub fn take_from(channel: &mut Channel) -> Option<Self> {
        // The pattern names every field, so that a new one cannot be lost unnoticed.
        let Channel {
            delivery: Delivery::Broadcast,
            key: _,
            id,
            tangle,
            reader: Reader::Key(principal),
            is_scheduled: false,
            features,
            scope: Scope::Readable,
            readiness: Readiness::Current,
            phase: Phase::Streaming,
            shared,
            sender,
            receiver,
            bodies,
            parked_messages,
        } = channel
        else {
            return None;
        };
        let is_sender_idle = sender.has_sent_log(sender.cursor)
            && sender.encoder.is_none()
            && sender.access == AccessCheck::Fresh(ReadAccess::Full);
        let is_receiver_idle = receiver.state == ReceiveState::Synced
            && receiver.credit.received_bytes == 0
            && !receiver.is_revocation_upload;
        (is_sender_idle && is_receiver_idle && bodies.is_idle() && parked_messages.is_empty()).then(|| Self {
            connection: id.connection,
            number: id.number,
            tangle: *tangle,
            principal: principal.clone(),
            features: *features,
            shared: std::mem::take(shared),
            credit: sender.credit,
        })
    }

    pub fn get_id(&self) -> ChannelId {
        ChannelId { connection: self.connection, is_opener: false, number: self.number }
    }

    pub fn into_channel(self, key: ChannelKey) -> Channel {
        let mut channel =
            Channel::new(key, self.get_id(), self.tangle, Reader::Key(self.principal), Readiness::Current);
        (channel.delivery, channel.features, channel.shared) = (Delivery::Broadcast, self.features, self.shared);
        channel.receiver.state = ReceiveState::Synced;
        channel.receiver.credit.limit_bytes = INITIAL_UPLOAD_WINDOW_BYTES;
        channel.sender.access = AccessCheck::Fresh(ReadAccess::Full);
        (channel.sender.announcement, channel.sender.credit) = (Announcement::Sent(CURRENT_STATUS), self.credit);
        channel
    }
}
