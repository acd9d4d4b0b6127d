//! Sends the receipt requests, and paces their repetition on a narrow link.

use std::collections::BTreeSet;

use tangle_core::{PostId, TangleId};
use tangle_sync::limits::MAX_RECEIPT_REQUEST_IDS;
use tangle_sync::{ChannelId, ConnectionId, ControlMessage, Io, Time, send_control_message, send_urgent_message};

use super::Outbox;
use super::posts::describe_post;
use crate::limits::{READ_RETRY_INTERVAL, RECEIPT_RETRY_INTERVAL};
use crate::node::{Context, take_due_timer};

/// With more unsaved tangles, repeating all requests each second would fill a narrow link. They then go in batches of this size,
/// while the send queue is below [`MAX_PACED_QUEUE_BYTES`]. Otherwise [`MIN_REQUEST_BATCH`] go at each retry.
const MAX_REQUEST_BATCH: usize = 256;
pub(in crate::node) const MIN_REQUEST_BATCH: usize = 32;
pub(in crate::node) const MAX_PACED_QUEUE_BYTES: usize = 16 << 10;
/// While the send queue is not empty, repeated requests take at most this many IDs for each retry interval: a quarter of a
/// link of 32 kbit/s. They could otherwise keep the queue too full for any upload.
const BUSY_REPEAT_ID_COUNT: usize = 16;

impl Outbox {
    /// Runs the due timers, and sends the due requests to `gateway`.
    pub fn flush(&mut self, context: &mut Context, now: Time, io: &mut dyn Io, gateway: Option<ConnectionId>) {
        self.receipts.sync_if_due(context.get_store_mut(), now);
        if take_due_timer(&mut self.read_retry_time, now) {
            for tangle in Vec::from_iter(self.unread_tangles.keys().copied()) {
                self.read_tangle(context, tangle);
            }
            self.read_retry_time = (!self.unread_tangles.is_empty()).then_some(now.monotonic + READ_RETRY_INTERVAL);
        }
        self.release_saved_ranges(context);
        for tangle in std::mem::take(&mut self.grown_tangles) {
            let committed_count = context.get_store().get_committed_log(&tangle).len();
            let ids = self.tangles.get_mut(&tangle).map(|outbox| outbox.trim_details(committed_count));
            ids.into_iter().flatten().for_each(|id| _ = self.locations.remove(&id));
        }
        let Some(gateway) = gateway.filter(|_| !self.tangles.is_empty()) else {
            (self.repeat_time, self.excess_repeat_count) = (None, 0);
            return;
        };
        let queued_bytes = io.get_queued_bytes(gateway);
        let is_timer_due = take_due_timer(&mut self.repeat_time, now) && self.admit_repeat(queued_bytes);
        let is_congested = queued_bytes >= MAX_PACED_QUEUE_BYTES;
        // Even one batch each second can exceed a narrow link, and the repeats would then queue ahead of everything else.
        let is_paced = self.tangles.len() > if is_congested { MIN_REQUEST_BATCH } else { MAX_REQUEST_BATCH };
        if is_timer_due && (!is_paced || self.due_tangles.is_empty()) {
            self.due_tangles.extend(self.tangles.keys());
            self.is_repeating = true;
        }
        self.repeat_time.get_or_insert(now.monotonic + RECEIPT_RETRY_INTERVAL);
        let batch_size = match is_paced {
            false => usize::MAX,
            true if !is_congested => MAX_REQUEST_BATCH,
            true => MIN_REQUEST_BATCH * usize::from(is_timer_due),
        };
        let mut batch = BTreeSet::from_iter(std::iter::from_fn(|| self.due_tangles.pop_first()).take(batch_size));
        // Each of these follows an upload, so the link paces them.
        let urgent_tangles = Some(std::mem::take(&mut self.delivered_tangles)).filter(|_| is_paced).unwrap_or_default();
        for tangle in &urgent_tangles {
            self.due_tangles.remove(tangle);
            batch.insert(*tangle);
        }
        let (is_repeat, mut requested_tangles) = (self.is_repeating, Vec::new());
        self.is_repeating &= !self.due_tangles.is_empty();
        for &tangle in batch.difference(&self.deferred_tangles) {
            let Some(outbox) = self.tangles.get_mut(&tangle) else { continue };
            let is_committed = |&channel: &ChannelId| {
                let offsets = context.engine.get_stream_offsets(channel).filter(|_| channel.connection == gateway);
                offsets.is_some_and(|offsets| offsets.has_sent_log && offsets.acknowledged_bytes == offsets.sent_bytes)
            };
            if is_repeat && context.engine.list_channels(&tangle).iter().any(is_committed) {
                outbox.handle_committed_upload();
                if outbox.names_every_post {
                    outbox.update_incomplete_post(context.get_store_mut(), &tangle);
                }
            }
            let indexes = outbox.select_requests(context.get_store().get_committed_log(&tangle).len(), is_repeat);
            outbox.due_requests.extend(indexes);
            requested_tangles.push(tangle);
        }
        let requests = requested_tangles.into_iter().flat_map(|tangle| self.take_due_requests(context, tangle));
        let (urgent_requests, requests): (Vec<_>, Vec<_>) =
            requests.partition(|(tangle, _)| urgent_tangles.contains(tangle));
        for posts in urgent_requests.chunks(MAX_RECEIPT_REQUEST_IDS) {
            send_urgent_message(io, gateway, &ControlMessage::ReceiptRequest(posts.to_vec()));
        }
        send_receipt_requests(io, gateway, &requests);
        self.excess_repeat_count += if is_repeat { requests.len() } else { 0 };
    }

    /// Accounts for one retry interval, and tells whether the requests may be repeated now.
    fn admit_repeat(&mut self, queued_bytes: usize) -> bool {
        let excess_count = self.excess_repeat_count.saturating_sub(BUSY_REPEAT_ID_COUNT);
        self.excess_repeat_count = if queued_bytes == 0 { 0 } else { excess_count };
        self.excess_repeat_count == 0
    }

    /// Returns nothing if the IDs of the requested posts must be loaded first.
    fn take_due_requests(&mut self, context: &mut Context, tangle: TangleId) -> Vec<(TangleId, PostId)> {
        let Some(outbox) = self.tangles.get_mut(&tangle) else { return Vec::new() };
        let is_unknown = |index: &u32| outbox.posts.contains(*index) && !outbox.details.contains_key(index);
        let unknown_indexes = Vec::from_iter(outbox.due_requests.iter().copied().filter(is_unknown));
        if !unknown_indexes.is_empty() {
            let result = context.get_store_mut().read_graph(&tangle, |graph| {
                let indexes = unknown_indexes.iter().filter(|index| **index < graph.len());
                Vec::from_iter(indexes.map(|&index| describe_post(graph, index)))
            });
            if matches!(result, Err(tangle_store::StoreError::Loading { .. })) {
                self.due_tangles.insert(tangle);
                return Vec::new();
            }
            // After a read error, the next repeated request tries again.
            for (index, post) in result.unwrap_or_default() {
                self.locations.insert(post.id, (tangle, index));
                outbox.details.insert(index, post);
            }
            self.grown_tangles.insert(tangle);
        }
        let mark_requested = |index| {
            let post = outbox.details.get_mut(&index)?;
            post.is_requested = true;
            Some((tangle, post.id))
        };
        std::mem::take(&mut outbox.due_requests).into_iter().filter_map(mark_requested).collect()
    }
}

pub(in crate::node) fn send_receipt_requests(io: &mut dyn Io, gateway: ConnectionId, posts: &[(TangleId, PostId)]) {
    for posts in posts.chunks(MAX_RECEIPT_REQUEST_IDS) {
        send_control_message(io, gateway, &ControlMessage::ReceiptRequest(posts.to_vec()));
    }
}
