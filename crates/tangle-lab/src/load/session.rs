//! One simulated device: its connection, its channels and its uploads.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tangle_core::{Graph, PostDecoder, PostId, PublicKey};
use tangle_sync::limits::{INITIAL_UPLOAD_WINDOW_BYTES, MAX_RECEIPT_REQUEST_IDS, TRANSFER_WINDOW_BUDGET_BYTES};
use tangle_sync::message::shorten_digest;
use tangle_sync::{
    ChannelId, ChannelMessage, ConnectionId, ControlMessage, Features, Hello, Io, Open, Salt, send_channel_message,
    send_control_message,
};

use super::population::{Feed, Population, Tally, Upload};

/// The channel of one feed. It always opens from the feed's setup checkpoint, so it starts its tally again.
#[derive(Default)]
pub(super) struct Subscription {
    pub feed: usize,
    pub channel: Option<ChannelId>,
    pub is_current: bool,
    pub tally: Tally,
    /// The highest count of `tally`. Posts up to it are repetitions after a reopening, and have no latency.
    pub seen_count: u64,
    /// The number of the feed's `expected_bodies` that have arrived.
    found_body_count: usize,
    pub decoder: Option<Box<PostDecoder>>,
    pub received_bytes: u64,
    sent_bytes: u64,
    pub limit_bytes: u64,
}

impl Subscription {
    fn is_complete(&self, feed: &Feed) -> bool {
        feed.expected_bodies
            .as_ref()
            .map_or(self.tally == feed.expected, |bodies| self.found_body_count == bodies.len())
    }

    pub fn find_bodies(&mut self, expected_bodies: &[bytes::Bytes], mut chunk: &[u8]) {
        while let Some(body) = expected_bodies.get(self.found_body_count)
            && let Some(offset) = chunk.windows(body.len()).position(|window| window == &body[..])
        {
            chunk = &chunk[offset + body.len()..];
            self.found_body_count += 1;
        }
    }
}

pub(super) struct Session {
    pub person: usize,
    /// The relay of the latest attempt, and whether that is still running.
    pub relay_index: usize,
    pub is_dialling: bool,
    /// Whether the session checks the posts that it receives.
    pub is_reader: bool,
    pub connection: Option<(ConnectionId, Salt)>,
    /// Sorted by feed.
    pub subscriptions: Vec<Subscription>,
    /// The subscription index of each channel number of the present connection.
    pub subscription_indexes: Vec<usize>,
    /// Due and not yet sent on the present channel.
    pub queue: VecDeque<Upload>,
    /// Sent and not yet saved, with its position in the order of sending and the relays that gave a receipt.
    pub unsaved: BTreeMap<PostId, (u64, Upload, BTreeSet<PublicKey>)>,
    sent_count: u64,
    /// The result of `count_unfinished`, until a subscription changes.
    pub unfinished_counts: Option<(u64, u64)>,
}

impl Session {
    pub fn new(person: usize, relay_index: usize, is_reader: bool, mut feeds: Vec<usize>) -> Self {
        feeds.sort_unstable();
        Self {
            person,
            relay_index,
            is_dialling: false,
            is_reader,
            connection: None,
            subscriptions: feeds.into_iter().map(|feed| Subscription { feed, ..Subscription::default() }).collect(),
            subscription_indexes: Vec::new(),
            queue: VecDeque::new(),
            unsaved: BTreeMap::new(),
            sent_count: 0,
            unfinished_counts: None,
        }
    }

    /// Counts the subscriptions that are not current, and those of a reader that lack scheduled posts.
    pub fn count_unfinished(&mut self, population: &Population) -> (u64, u64) {
        *self.unfinished_counts.get_or_insert_with(|| {
            let is_incomplete =
                |entry: &&Subscription| self.is_reader && !entry.is_complete(&population.feeds[entry.feed]);
            let stale_count = self.subscriptions.iter().filter(|entry| !entry.is_current).count();
            (stale_count as u64, self.subscriptions.iter().filter(is_incomplete).count() as u64)
        })
    }

    /// The step depends on the person, so that the sessions of one relay spread over all others.
    pub fn select_next_relay(&mut self, relay_count: usize) {
        self.relay_index = (self.relay_index + 1 + self.person % (relay_count - 1).max(1)) % relay_count;
    }

    pub fn send_hello(&mut self, io: &mut dyn Io, population: &Population, connection: ConnectionId, salt: Salt) {
        self.connection = Some((connection, salt));
        let person = &population.people[self.person];
        let hello = Hello::new(Some(person.identity), person.create_key_proof().as_ref(), u64::MAX, salt);
        send_control_message(io, connection, &ControlMessage::Hello(hello));
    }

    /// Opens every channel that is closed. During the setup, the checkpoints are those of empty feeds.
    pub fn open_channels(&mut self, io: &mut dyn Io, population: &Population, is_setup: bool) {
        let Some((connection, salt)) = self.connection else { return };
        self.unfinished_counts = None;
        for (index, subscription) in
            self.subscriptions.iter_mut().enumerate().filter(|(_, entry)| entry.channel.is_none())
        {
            let feed = &population.feeds[subscription.feed];
            let checkpoint = if is_setup { Graph::new(feed.id).get_checkpoint(0) } else { feed.setup_checkpoint };
            let channel = ChannelId { connection, is_opener: true, number: self.subscription_indexes.len() as u64 };
            self.subscription_indexes.push(index);
            let open = Open {
                tangle: feed.id,
                count: checkpoint.count,
                digest: shorten_digest(&checkpoint.digest, &salt),
                window_log2: (TRANSFER_WINDOW_BUDGET_BYTES / 4).ilog2() as u8,
                will_send_synced: false,
                features: Features::REFERENCES,
                hint: &[],
            };
            send_channel_message(io, channel, &ChannelMessage::Open(open));
            subscription.channel = Some(channel);
            subscription.tally = Tally::default();
            subscription.limit_bytes = INITIAL_UPLOAD_WINDOW_BYTES;
        }
    }

    /// Forgets a channel, and queues its unsaved uploads again.
    pub fn reset_subscription(&mut self, index: usize) {
        let Subscription { feed, tally, seen_count, .. } = self.subscriptions[index];
        self.subscriptions[index] = Subscription { feed, tally, seen_count, ..Subscription::default() };
        let mut lost: Vec<_> =
            self.unsaved.extract_if(.., |_, entry| entry.1.feed == feed).map(|entry| entry.1).collect();
        lost.sort_unstable_by_key(|entry| entry.0);
        lost.into_iter().rev().for_each(|entry| self.queue.push_front(entry.1));
    }

    pub fn reset_connection(&mut self) {
        (self.connection, self.unfinished_counts) = (None, None);
        self.subscription_indexes.clear();
        (0..self.subscriptions.len()).for_each(|index| self.reset_subscription(index));
    }

    /// Sends queued uploads, one frame each, and one request for their receipts.
    pub fn send_uploads(&mut self, io: &mut dyn Io, population: &Population, max_unsaved_count: usize) {
        let mut requests = Vec::new();
        while let Some(upload) = self.queue.front().filter(|_| self.unsaved.len() < max_unsaved_count) {
            let index = self.subscriptions.partition_point(|subscription| subscription.feed < upload.feed);
            let subscription = &mut self.subscriptions[index];
            let Some(channel) = subscription.channel.filter(|_| subscription.sent_bytes < subscription.limit_bytes)
            else {
                break;
            };
            subscription.sent_bytes += upload.chunk.len() as u64;
            if !upload.chunk.is_empty() {
                send_channel_message(
                    io,
                    channel,
                    &ChannelMessage::Posts { is_last: upload.is_last, data: &upload.chunk },
                );
            }
            requests.push((population.feeds[upload.feed].id, upload.id));
            self.sent_count += 1;
            self.unsaved
                .extend(self.queue.pop_front().map(|upload| (upload.id, (self.sent_count, upload, BTreeSet::new()))));
        }
        self.request_receipts(io, &requests);
    }

    pub fn repeat_receipt_requests(&self, io: &mut dyn Io, population: &Population) {
        let requests: Vec<_> =
            self.unsaved.iter().map(|(id, entry)| (population.feeds[entry.1.feed].id, *id)).collect();
        self.request_receipts(io, &requests);
    }

    fn request_receipts(&self, io: &mut dyn Io, requests: &[(PostId, PostId)]) {
        let Some((connection, _)) = self.connection else { return };
        for batch in requests.chunks(MAX_RECEIPT_REQUEST_IDS) {
            send_control_message(io, connection, &ControlMessage::ReceiptRequest(batch.to_vec()));
        }
    }
}
