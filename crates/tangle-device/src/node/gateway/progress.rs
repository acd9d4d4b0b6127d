//! Decides which of a gateway's messages advance the work that the device awaits.
//!
//! Live posts, refusals, repeated openings and the answers to later own posts can go on for ever, so none of them counts.

use std::collections::BTreeMap;

use tangle_core::{IdPrefix, TangleId};
use tangle_sync::{ChannelId, ChannelMessage, Io, StreamOffsets};

use super::timeouts::SMALL_FRAME_BYTES;
use super::{Gateway, Wait};
use crate::node::outbox::Outbox;
use crate::node::subscriptions::Subscriptions;

/// A smaller upload takes no noticeable time on any link.
const MIN_UPLOAD_BYTES: u64 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::node) enum ProgressKind {
    /// A step that each new connection repeats.
    Reconciliation,
    /// Posts, bodies or receipts have moved.
    Transfer,
}

#[derive(Default)]
pub(in crate::node) struct ProgressTracker {
    /// For each tangle, the end index of the unsaved posts that are awaited. Later posts count once all of these are saved.
    awaited_end_indexes: BTreeMap<TangleId, u32>,
    /// At most one upload of each channel counts while the same posts are awaited.
    uploads: BTreeMap<TangleId, Upload>,
}

/// The entries whose `Ack`s count. Later entries do not extend it.
struct Upload {
    channel: ChannelId,
    end_index: u32,
    /// The stream offset of `end_index`, once it has been sent.
    end_offset: Option<u64>,
}

impl ProgressTracker {
    /// Drops the tangles that are saved or blocked. If none remains, all unsaved posts become awaited.
    pub fn update_awaited_posts(&mut self, outbox: &Outbox, subscriptions: &Subscriptions) {
        let had_posts = !self.awaited_end_indexes.is_empty();
        while let Some(entry) = self.awaited_end_indexes.first_entry() {
            let range = outbox.get_range(entry.key());
            if !range.is_empty() && range.start < *entry.get() && subscriptions.expects_receipts(entry.key()) {
                return;
            }
            entry.remove();
        }
        let tangles = outbox.list_tangles().filter(|tangle| subscriptions.expects_receipts(tangle));
        let end_indexes = tangles.map(|tangle| (*tangle, outbox.get_range(tangle).end));
        self.awaited_end_indexes.extend(end_indexes.filter(|(_, end_index)| *end_index > 0));
        if had_posts || !self.awaited_end_indexes.is_empty() {
            self.uploads.clear();
        }
    }

    /// Tells whether saving the post at the log index `index` is progress.
    pub fn is_post_awaited(&self, tangle: &TangleId, index: u32) -> bool {
        self.awaited_end_indexes.get(tangle).is_some_and(|end_index| index < *end_index)
    }

    /// Classifies `message` before the engine handles it. `offsets` are those of its channel.
    pub fn classify_message(
        &mut self,
        (outbox, subscriptions): (&Outbox, &Subscriptions),
        (tangle, channel): (TangleId, ChannelId),
        offsets: Option<StreamOffsets>,
        message: &ChannelMessage,
    ) -> Option<ProgressKind> {
        use ChannelMessage::*;
        let is_refused = subscriptions.is_channel_refused(&tangle, channel);
        let is_awaited = |prefix: &IdPrefix| {
            let end_index = self.awaited_end_indexes.get(&tangle).copied().unwrap_or(0);
            !is_refused && !outbox.is_recent_post(&tangle, end_index, prefix)
        };
        let is_transfer = match message {
            Posts { is_last: false, .. } => !subscriptions.is_current(&tangle),
            Posts { .. } | Bodies(_) | Parts { .. } => !subscriptions.is_synced(&tangle),
            FetchBodies(prefixes) | FetchRetainedBodies(prefixes) => prefixes.iter().any(is_awaited),
            FetchParts { post, .. } => is_awaited(post),
            Ack { committed_bytes, .. } => {
                !is_refused && self.is_upload_advanced((tangle, channel), offsets?, *committed_bytes)
            }
            Synced(_) if subscriptions.is_current(&tangle) => false,
            Synced(_) | Reconcile(_) | Fetch(_) | OfferLinks(_) | KnownLinks { .. } => {
                return (!subscriptions.is_failing(&tangle)).then_some(ProgressKind::Reconciliation);
            }
            _ => false,
        };
        is_transfer.then_some(ProgressKind::Transfer)
    }

    fn is_upload_advanced(
        &mut self,
        (tangle, channel): (TangleId, ChannelId),
        offsets: StreamOffsets,
        committed_bytes: u64,
    ) -> bool {
        if committed_bytes <= offsets.acknowledged_bytes {
            return false;
        }
        if self.uploads.get(&tangle).is_none_or(|upload| upload.channel != channel) {
            let is_large = offsets.sent_bytes >= offsets.acknowledged_bytes + MIN_UPLOAD_BYTES;
            if !is_large && offsets.first_unsent_index >= offsets.log_length {
                return false;
            }
            let end_index = offsets.log_length.max(self.awaited_end_indexes.get(&tangle).copied().unwrap_or(0));
            self.uploads.insert(tangle, Upload { channel, end_index, end_offset: None });
        }
        self.uploads.get_mut(&tangle).is_some_and(|upload| {
            offsets.first_unsent_index < upload.end_index
                || offsets.acknowledged_bytes < *upload.end_offset.get_or_insert(offsets.sent_bytes)
        })
    }
}

impl Gateway {
    /// Takes the size of a channel message.
    pub fn record_channel_frame(&mut self, byte_count: usize) {
        if let Some(session) = self.session.as_mut().filter(|_| byte_count as u64 <= SMALL_FRAME_BYTES) {
            session.small_frame_bytes += SMALL_FRAME_BYTES;
        }
    }

    /// Counts the delivery of the socket's backlog, since the gateway cannot answer what is still in it.
    pub(super) fn record_backlog_progress(&mut self, io: &dyn Io, is_waiting: bool) {
        let Some(session) = self.session.as_mut().filter(|session| session.is_established) else { return };
        let count = io.get_backlog_progress_count(session.connection);
        if std::mem::replace(&mut session.backlog_progress_count, count) != count && is_waiting {
            self.record_progress(ProgressKind::Transfer);
        }
    }

    /// Records that an awaited post is saved. If `awaits_feeds`, that does not show that the gateway works.
    pub fn record_saved_post(&mut self, awaits_feeds: bool) {
        if awaits_feeds {
            self.progress_count += 1;
        } else {
            self.replacement_count = 0;
            self.record_progress(ProgressKind::Transfer);
        }
    }

    pub fn record_progress(&mut self, kind: ProgressKind) {
        self.progress_count += u64::from(kind == ProgressKind::Transfer);
        if let Some(session) = &mut self.session {
            session.wait = Wait::None;
        }
    }
}
