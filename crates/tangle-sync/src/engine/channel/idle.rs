//! The compact form of a channel that only takes broadcasts. A relay has 300,000 of them, at a tenth of the memory.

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

pub(in crate::engine) struct IdleChannel {
    pub principal: Arc<Principal>,
    features: Features,
    shared_count: u32,
    /// `None` if the first `shared_count` entries are all shared.
    partly_shared: Option<Box<SharedEntries>>,
    /// The sent bytes, the acknowledged bytes and the limit of the sender's credit.
    credit: [u32; 3],
}

impl IdleChannel {
    /// Takes the state of a member of a broadcast group that has nothing to send and has never uploaded.
    pub fn take_from(channel: &mut Channel) -> Option<Self> {
        // The pattern names every field, so that a new one cannot be lost unnoticed.
        let Channel {
            delivery: Delivery::Broadcast,
            key: _,
            id: ChannelId { is_opener: false, .. },
            tangle: _,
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
            final_heads: None,
        } = channel
        else {
            return None;
        };
        let is_sender_idle = sender.has_sent_log(sender.cursor)
            && sender.encoder.is_none()
            && sender.access == AccessCheck::Fresh(ReadAccess::Full);
        let is_receiver_idle = receiver.state == ReceiveState::Synced
            && receiver.credit.received_bytes == 0
            && receiver.decoded.is_empty()
            && receiver.submitted.is_empty()
            && !receiver.is_revocation_upload;
        if !(is_sender_idle && is_receiver_idle && bodies.is_idle() && parked_messages.is_empty()) {
            return None;
        }
        let SendCredit { sent_bytes, acknowledged_bytes, limit_bytes } = sender.credit;
        let shorten = |byte_count: u64| u32::try_from(byte_count).ok();
        Some(Self {
            credit: [shorten(sent_bytes)?, shorten(acknowledged_bytes)?, shorten(limit_bytes)?],
            principal: principal.clone(),
            features: *features,
            shared_count: shared.count,
            partly_shared: (!shared.excluded.is_empty()).then(|| Box::new(std::mem::take(shared))),
        })
    }

    pub fn to_channel(&self, key: ChannelKey, id: ChannelId, tangle: TangleId) -> Channel {
        let mut channel = Channel::new(key, id, tangle, Reader::Key(self.principal.clone()), Readiness::Current);
        (channel.delivery, channel.features) = (Delivery::Broadcast, self.features);
        channel.shared =
            SharedEntries { count: self.shared_count, ..self.partly_shared.as_deref().cloned().unwrap_or_default() };
        let [sent_bytes, acknowledged_bytes, limit_bytes] = self.credit.map(u64::from);
        channel.sender.credit = SendCredit { sent_bytes, acknowledged_bytes, limit_bytes };
        channel.receiver.state = ReceiveState::Synced;
        channel.receiver.credit.limit_bytes = INITIAL_UPLOAD_WINDOW_BYTES;
        channel.sender.access = AccessCheck::Fresh(ReadAccess::Full);
        channel.sender.announcement = Announcement::Sent(CURRENT_STATUS);
        channel
    }
}
