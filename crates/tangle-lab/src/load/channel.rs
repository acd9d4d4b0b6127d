//! The opener's end of one channel, over the shared log of its feed.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use tangle_core::{Dictionary, PostDecoder};
use tangle_sync::limits::{INITIAL_UPLOAD_WINDOW_BYTES, MAX_FIRST_WINDOW_BYTES, TRANSFER_WINDOW_BUDGET_BYTES};
use tangle_sync::message::shorten_digest;
use tangle_sync::reconcile::{LogPrefix, Reconciler, ScanBudget};
use tangle_sync::{ChannelId, ChannelMessage, Features, Io, Open, Salt, send_channel_message};

use super::feed::{Delivery, Feed, FeedLog};
use super::outbox::Upload;
use super::post_set::PostSet;

struct Reconciliation {
    reconciler: Reconciler,
    /// The entries below the checkpoint that the home lacks, once they are known.
    difference: Option<Vec<Range<u32>>>,
}

pub(super) struct Channel {
    pub id: ChannelId,
    pub open_time: Duration,
    pub is_current: bool,
    /// The checkpoint's entries, and those that the channel has carried to the device.
    carried: PostSet,
    checkpoint_count: u32,
    reconciliation: Option<Box<Reconciliation>>,
    /// The number of the feed's `expected_bodies` that have arrived.
    pub found_body_count: usize,
    decoder: Option<Box<PostDecoder>>,
    received_bytes: u64,
    sent_bytes: u64,
    limit_bytes: u64,
}

impl Channel {
    /// Sends `Open` with the checkpoint of the log's first `count` entries, or for a feed without a log that of its setup.
    pub fn open(io: &mut dyn Io, (id, salt): (ChannelId, &Salt), feed: &Feed, count: u32, now: Duration) -> Self {
        let log = (count != feed.setup_checkpoint.count).then(|| feed.lock_log()).flatten();
        let checkpoint = log.map_or(feed.setup_checkpoint, |log| log.graph.get_checkpoint(count));
        let open = Open {
            tangle: feed.id,
            count: checkpoint.count,
            digest: shorten_digest(&checkpoint.digest, salt),
            window_log2: MAX_FIRST_WINDOW_BYTES.ilog2() as u8,
            will_send_synced: false,
            // A device without a store cannot fetch bodies later.
            features: Features::SUPPORTED.difference(Features::HEADERS_FIRST),
            hint: &[],
        };
        send_channel_message(io, id, &ChannelMessage::Open(open));
        Self {
            id,
            open_time: now,
            is_current: false,
            carried: PostSet::from_prefix(checkpoint.count),
            checkpoint_count: checkpoint.count,
            reconciliation: None,
            found_body_count: 0,
            decoder: None,
            received_bytes: 0,
            sent_bytes: 0,
            limit_bytes: INITIAL_UPLOAD_WINDOW_BYTES,
        }
    }

    /// Tells whether the difference is unknown, so that the home's `Posts` and `Synced` are from a rejected result.
    pub fn is_reconciling(&self) -> bool {
        self.reconciliation.as_ref().is_some_and(|state| state.difference.is_none())
    }

    pub fn has_reconciled(&self) -> bool {
        self.reconciliation.is_some()
    }

    /// Returns the entries that the home lacks, once they are known.
    pub fn handle_reconcile(
        &mut self,
        io: &mut dyn Io,
        (log, salt): (&FeedLog, &Salt),
        message: &[u8],
    ) -> Result<Option<Vec<Range<u32>>>> {
        let create_state = || Box::new(Reconciliation { reconciler: Reconciler::start_opener(salt), difference: None });
        let state = self.reconciliation.get_or_insert_with(create_state);
        let set = LogPrefix { graph: &log.graph, count: self.checkpoint_count };
        let step = state.reconciler.handle_message(set, message, &mut ScanBudget::default())?;
        step.messages.iter().for_each(|message| send_channel_message(io, self.id, &ChannelMessage::Reconcile(message)));
        // The home starts a new stream after each result.
        (self.decoder, self.carried) = (None, PostSet::from_prefix(self.checkpoint_count));
        state.difference.clone_from(&step.difference);
        Ok(step.difference)
    }

    /// Counts a chunk of `Posts`, and extends the home's window.
    pub fn acknowledge_chunk(&mut self, io: &mut dyn Io, byte_count: usize, is_last: bool) {
        self.received_bytes += byte_count as u64;
        if !is_last || self.is_current {
            let (committed_bytes, window_bytes) = (self.received_bytes, TRANSFER_WINDOW_BUDGET_BYTES);
            send_channel_message(io, self.id, &ChannelMessage::Ack { committed_bytes, window_bytes });
        }
    }

    /// Tells whether both ends had entry `index` when the channel opened.
    fn is_shared(&self, index: u32) -> bool {
        let difference = self.reconciliation.as_ref().and_then(|state| state.difference.as_deref()).unwrap_or_default();
        index < self.checkpoint_count && !difference.iter().any(|range| range.contains(&index))
    }

    /// Records that entry `index` has arrived, and returns whether the home knew that the device has it. A home that
    /// lacked an entry of the checkpoint sends it if another relay supplies it first.
    pub fn record_arrival(&mut self, index: u32) -> bool {
        if index < self.checkpoint_count { self.is_shared(index) } else { !self.carried.insert(index) }
    }

    pub fn decode_chunk(&mut self, log: &FeedLog, mut chunk: Bytes, is_last: bool) -> Result<Vec<Delivery>> {
        let dictionary = Dictionary::resolve_references(&mut chunk, &log.graph, |index| self.is_shared(index))?;
        let decoder = self.decoder.get_or_insert_default();
        decoder.add_dictionary(dictionary);
        let posts = decoder.decode(chunk)?;
        self.decoder.take_if(|_| is_last);
        log.find_deliveries(&posts)
    }

    pub fn find_bodies(&mut self, expected_bodies: &[Bytes], mut chunk: &[u8]) {
        while let Some(body) = expected_bodies.get(self.found_body_count)
            && let Some(offset) = chunk.windows(body.len()).position(|window| window == &body[..])
        {
            chunk = &chunk[offset + body.len()..];
            self.found_body_count += 1;
        }
    }

    /// Returns whether the limit has grown.
    pub fn raise_limit(&mut self, limit_bytes: u64) -> bool {
        let has_grown = limit_bytes > self.limit_bytes;
        self.limit_bytes = self.limit_bytes.max(limit_bytes);
        has_grown
    }

    /// Returns false, and sends nothing, if the window is full or the difference is unknown.
    pub fn send_upload(&mut self, io: &mut dyn Io, feed: &Feed, upload: &Upload) -> bool {
        if self.sent_bytes >= self.limit_bytes || self.is_reconciling() {
            return false;
        }
        let log = (!upload.entries.is_empty()).then(|| feed.lock_log()).flatten();
        let chunk = log.map_or_else(|| upload.chunk.clone(), |log| log.encode_entries(upload.entries.clone()));
        self.sent_bytes += chunk.len() as u64;
        if !chunk.is_empty() {
            send_channel_message(io, self.id, &ChannelMessage::Posts { is_last: upload.is_last, data: &chunk });
        }
        true
    }
}
