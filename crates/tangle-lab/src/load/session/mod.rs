//! One emulated device: its schedule, its subscriptions and its uploads.

mod input;

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use tangle_core::PostId;
use tangle_device::gateway_policy::RECEIPT_RETRY_INTERVAL;
use tangle_sync::limits::MAX_RECEIPT_REQUEST_IDS;
use tangle_sync::{
    Access, ChannelId, ChannelMessage, ControlMessage, Hello, SyncStatus, send_channel_message, send_control_message,
};

use super::channel::Channel;
use super::client::Context;
use super::feed::Feed;
use super::gateway::{Gateway, LinkChange};
use super::outbox::{Outbox, Upload};
use super::population::{Population, create_body};
use super::post_set::PostSet;
use super::progress::{Metric, Recorder};

/// A post that is scheduled this soon after a device's reconnect is one of its missed posts.
const RECONNECT_WINDOW: Duration = Duration::from_secs(1);
/// The time in which a device must become current again.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub enum Action {
    /// Sends posts that are signed beforehand.
    Upload(Upload),
    /// Signs a message on the device's heads of `feed`, and sends it.
    Publish {
        feed: usize,
        role_proof: PostId,
    },
    Reconnect,
    /// A reconnect after `Drop`, with a latency of its own.
    Return,
    /// Disconnects once the device is current, has saved its posts, and has all that were signed until now.
    Leave,
    /// Disconnects at once.
    Drop,
}

/// One device. People, keys, relays and feeds are indexes.
#[derive(Clone, Default)]
pub struct SessionSpec {
    pub person: usize,
    pub key_index: usize,
    pub relay_index: usize,
    pub feeds: Vec<usize>,
    /// For each of `feeds`, how many of the entries from before the load the device lacks. Absent ones are 0.
    pub missed_counts: Vec<u32>,
    /// Whether the session uploads its feeds' posts that are signed beforehand. Otherwise it checks that it receives all.
    pub is_uploader: bool,
    pub is_background: bool,
    /// Whether the device is offline until its first `Reconnect`.
    pub starts_offline: bool,
    /// With their times from the start of the load.
    pub actions: Vec<(Duration, Action)>,
}

struct Subscription {
    feed: usize,
    /// The received entries and the saved own ones. The prefix is the next channel's checkpoint.
    posts: PostSet,
    channel: Option<Channel>,
    /// The earliest time for another channel on the present connection.
    open_time: Duration,
    last_own_index: Option<u32>,
    /// The prefix that a leaving device waits for.
    departure_count: u32,
}

impl Subscription {
    fn is_complete(&self, feed: &Feed, entry_count: u32) -> bool {
        let found_body_count = self.channel.as_ref().map_or(0, |channel| channel.found_body_count);
        self.posts.get_prefix_count() >= entry_count && found_body_count == feed.expected_bodies.len()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Presence {
    Offline,
    Online,
    Leaving,
}

pub(super) struct Session {
    pub person: usize,
    pub key_index: usize,
    is_reader: bool,
    is_background: bool,
    presence: Presence,
    /// Posts that are scheduled from this time on are live.
    first_live_offset: Duration,
    /// The reconnects that end when the device is current, with their scheduled times.
    pending_reconnects: Vec<(Metric, Duration)>,
    gateway: Gateway,
    /// Whether a relay has welcomed the connection that the channels are on.
    was_welcomed: bool,
    /// Sorted by feed.
    subscriptions: Vec<Subscription>,
    /// The subscription index of each channel number of the present connection.
    subscription_indexes: Vec<u32>,
    /// The subscriptions without a current channel.
    stale_count: usize,
    /// Since when the device has been online with such subscriptions.
    stale_time: Option<Duration>,
    /// The earliest `open_time` of the subscriptions without a channel.
    open_time: Option<Duration>,
    /// The subscriptions that send `Synced` once their queued uploads have left.
    unannounced: BTreeSet<usize>,
    outbox: Outbox,
    receipt_retry_time: Option<Duration>,
    /// The result of `count_incomplete`, until a subscription or a feed changes.
    pub incomplete_count: Option<u64>,
}

impl Session {
    /// A session of the setup has no posts.
    pub fn new(spec: &SessionSpec, population: &Population, is_setup: bool) -> Self {
        let create_subscription = |(position, &feed): (usize, &usize)| {
            let count = population.feeds[feed].setup_checkpoint.count - spec.missed_counts.get(position).unwrap_or(&0);
            let posts = PostSet::from_prefix(if is_setup { 0 } else { count });
            Subscription {
                feed,
                posts,
                channel: None,
                open_time: Duration::ZERO,
                last_own_index: None,
                departure_count: 0,
            }
        };
        let mut subscriptions = Vec::from_iter(spec.feeds.iter().enumerate().map(create_subscription));
        subscriptions.sort_unstable_by_key(|subscription| subscription.feed);
        Self {
            person: spec.person,
            key_index: spec.key_index,
            is_reader: !spec.is_uploader,
            is_background: spec.is_background,
            presence: Presence::Offline,
            first_live_offset: Duration::ZERO,
            pending_reconnects: Vec::new(),
            gateway: Gateway::new(spec.relay_index, spec.is_background),
            was_welcomed: false,
            stale_count: subscriptions.len(),
            stale_time: None,
            subscriptions,
            subscription_indexes: Vec::new(),
            open_time: None,
            unannounced: BTreeSet::new(),
            outbox: Outbox::default(),
            receipt_retry_time: None,
            incomplete_count: None,
        }
    }

    /// Makes the first connection. A session of the setup uploads its feeds and leaves.
    pub fn start(&mut self, context: &mut Context) {
        // The devices of a thread share the transport's session tickets and QUIC's address tokens. A connection on TCP
        // adds a ticket, and one with early data adds a token, so later reconnects find both, as a real device does.
        self.gateway.sends_early_data = !context.options.is_setup && context.rng.random();
        (self.presence, self.incomplete_count) = (Presence::Online, None);
        if context.options.is_setup {
            for Subscription { feed: index, .. } in &self.subscriptions {
                let feed = &context.population.feeds[*index];
                let uploads = feed.lock_log().map(|log| log.list_uploads(*index, 0..feed.setup_checkpoint.count));
                self.outbox.queue.extend(uploads.into_iter().flatten());
            }
            self.presence = Presence::Leaving;
        }
    }

    /// Tells whether the first connection is complete.
    pub fn has_started(&self, is_setup: bool) -> bool {
        self.presence == Presence::Offline || (!is_setup && self.stale_count == 0)
    }

    pub fn run_action(&mut self, context: &mut Context, offset: Duration, action: Action) {
        self.incomplete_count = None;
        match action {
            Action::Upload(upload) => self.outbox.queue.push_back(Upload { offset: Some(offset), ..upload }),
            Action::Publish { feed, role_proof } => self.publish_message(context, offset, feed, role_proof),
            Action::Reconnect | Action::Return => {
                self.disconnect(context, true);
                let metric = if matches!(action, Action::Return) { Metric::Returned } else { Metric::Reconnected };
                self.pending_reconnects.push((metric, offset));
                (self.presence, self.first_live_offset) = (Presence::Online, offset + RECONNECT_WINDOW);
            }
            Action::Leave if self.presence == Presence::Offline => {}
            Action::Leave => {
                for subscription in self.subscriptions.iter_mut().filter(|_| self.is_reader) {
                    subscription.departure_count = context.population.feeds[subscription.feed].get_entry_count();
                }
                self.presence = Presence::Leaving;
            }
            Action::Drop => self.disconnect(context, true),
        }
    }

    fn find_subscription(&self, feed: usize) -> usize {
        self.subscriptions.partition_point(|subscription| subscription.feed < feed)
    }

    fn publish_message(&mut self, context: &mut Context, offset: Duration, feed_index: usize, role_proof: PostId) {
        let (index, feed) = (self.find_subscription(feed_index), &context.population.feeds[feed_index]);
        let (subscription, mut log) =
            (&mut self.subscriptions[index], feed.lock_log().expect("a writer's feed has a log"));
        let author = context.population.people[self.person].devices[self.key_index].with_role(feed.id, role_proof);
        let mut heads = subscription.posts.list_heads(&log.graph);
        heads.extend(subscription.last_own_index.filter(|own_index| !subscription.posts.contains(*own_index)));
        let message = (&create_body(context.rng)[..], Some(offset));
        let index = log.append_message((&author, context.now.unix_ms), heads, message, context.rng);
        feed.record_appended(index);
        subscription.last_own_index = Some(index);
        let upload = Upload::from_entries(feed_index, index..index + 1, log.graph.get_id(index));
        self.outbox.queue.push_back(Upload { offset: Some(offset), ..upload });
    }

    fn disconnect(&mut self, context: &mut Context, is_abrupt: bool) {
        self.gateway.disconnect(context, is_abrupt);
        self.end_channels();
        self.presence = Presence::Offline;
    }

    fn end_channels(&mut self) {
        self.subscriptions.iter_mut().for_each(|entry| (entry.channel, entry.open_time) = (None, Duration::ZERO));
        self.outbox.requeue_sent(|_| true);
        (self.subscription_indexes, self.unannounced) = Default::default();
        (self.open_time, self.receipt_retry_time, self.incomplete_count) = (None, None, None);
        (self.stale_count, self.was_welcomed) = (self.subscriptions.len(), false);
    }

    fn apply_link_change(&mut self, context: &mut Context, change: LinkChange) {
        if change == LinkChange::None {
            return;
        }
        if self.was_welcomed {
            context.recorder.progress.counts.disconnect_count += 1;
            let offset =
                context.recorder.get_offset(context.now.monotonic).filter(|_| self.pending_reconnects.is_empty());
            self.pending_reconnects.extend(offset.map(|offset| (Metric::FailedOver, offset)));
        }
        self.end_channels();
        let Some((connection, salt)) = self.gateway.get_link() else { return };
        let person = &context.population.people[self.person];
        // No gateway sends its roster to a device with this version.
        let hello = Hello::new(Some(person.identity), person.create_key_proof(self.key_index).as_ref(), u64::MAX, salt);
        send_control_message(context.io, connection, &ControlMessage::Hello(hello));
        self.open_time = Some(Duration::ZERO);
    }

    /// Runs the due timers and sends what is due. Returns the time of the next call.
    pub fn flush(&mut self, context: &mut Context) -> Option<Duration> {
        let (now, feeds) = (context.now.monotonic, &context.population.feeds);
        if self.stale_count == 0 {
            context.recorder.progress.counts.current_count += u64::from(!self.pending_reconnects.is_empty());
            for (metric, offset) in std::mem::take(&mut self.pending_reconnects) {
                context.recorder.record_latency(metric, offset, Some(now));
            }
        }
        // In the setup, a feed need not be current before the network has been bootstrapped.
        let is_waiting = (self.stale_count > 0 && !context.options.is_setup) || !self.outbox.is_empty();
        let is_complete = |entry: &Subscription| entry.is_complete(&feeds[entry.feed], entry.departure_count);
        if self.presence == Presence::Leaving && !is_waiting && self.subscriptions.iter().all(is_complete) {
            self.disconnect(context, false);
        }
        self.stale_time = self.stale_time.or(Some(now)).filter(|_| self.count_stale() > 0);
        if self.presence == Presence::Offline {
            return None;
        }
        let change = self.gateway.flush(context, is_waiting);
        self.apply_link_change(context, change);
        if self.open_time.take_if(|time| *time <= now).is_some() {
            self.open_channels(context);
        }
        self.send_uploads(context);
        [self.gateway.get_next_timeout(now), self.open_time, self.receipt_retry_time].into_iter().flatten().min()
    }

    fn open_channels(&mut self, context: &mut Context) {
        let Some((connection, salt)) = self.gateway.get_link() else { return };
        for (subscription, index) in self.subscriptions.iter_mut().zip(0..).filter(|(entry, _)| entry.channel.is_none())
        {
            if subscription.open_time > context.now.monotonic {
                self.open_time = self.open_time.into_iter().chain([subscription.open_time]).min();
                continue;
            }
            let id = ChannelId { connection, is_opener: true, number: self.subscription_indexes.len() as u64 };
            self.subscription_indexes.push(index);
            let (feed, count) = (&context.population.feeds[subscription.feed], subscription.posts.get_prefix_count());
            subscription.channel = Some(Channel::open(context.io, (id, &salt), feed, count, context.now.monotonic));
        }
    }

    /// Sends queued uploads, one frame each, and the due requests for receipts.
    fn send_uploads(&mut self, context: &mut Context) {
        let Some((connection, _)) = self.gateway.get_link() else { return };
        let (now, feeds, mut requests) = (context.now.monotonic, &context.population.feeds, Vec::new());
        if self.receipt_retry_time.take_if(|time| *time <= now).is_some() {
            requests.extend(self.outbox.iterate_sent().map(|upload| (feeds[upload.feed].id, upload.id)));
        }
        while let Some(upload) = self.outbox.queue.front()
            && self.outbox.count_sent() < context.options.max_unsaved_count
            && let index = self.find_subscription(upload.feed)
            && let Some(channel) = &mut self.subscriptions[index].channel
            && channel.send_upload(context.io, &feeds[upload.feed], upload)
        {
            requests.push((feeds[upload.feed].id, upload.id));
            self.outbox.mark_first_sent();
        }
        let is_sent =
            |index: &usize| self.outbox.queue.iter().all(|upload| upload.feed != self.subscriptions[*index].feed);
        for channel in
            self.unannounced.extract_if(.., is_sent).filter_map(|index| self.subscriptions[index].channel.as_ref())
        {
            let status = SyncStatus { access: Access::Full, is_current: true };
            send_channel_message(context.io, channel.id, &ChannelMessage::Synced(status));
        }
        for batch in requests.chunks(MAX_RECEIPT_REQUEST_IDS) {
            send_control_message(context.io, connection, &ControlMessage::ReceiptRequest(batch.to_vec()));
        }
        self.receipt_retry_time =
            (self.outbox.count_sent() > 0).then(|| self.receipt_retry_time.unwrap_or(now + RECEIPT_RETRY_INTERVAL));
    }

    pub fn count_stale(&self) -> u64 {
        if self.presence == Presence::Offline { 0 } else { self.stale_count as u64 }
    }

    pub fn count_overdue(&self, now: Duration) -> u64 {
        if self.stale_time.is_some_and(|time| now >= time + CONVERGENCE_TIMEOUT) { self.count_stale() } else { 0 }
    }

    /// Counts an online reader's subscriptions that lack a post, and one more for unsaved posts, a reconnect or a departure.
    pub fn count_incomplete(&mut self, population: &Population) -> u64 {
        let is_busy =
            !self.outbox.is_empty() || !self.pending_reconnects.is_empty() || self.presence == Presence::Leaving;
        let count = *self.incomplete_count.get_or_insert_with(|| {
            let is_incomplete = |entry: &&Subscription| {
                let feed = &population.feeds[entry.feed];
                !entry.is_complete(feed, feed.get_entry_count())
            };
            let is_checked = self.is_reader && self.presence != Presence::Offline;
            self.subscriptions.iter().filter(|_| is_checked).filter(is_incomplete).count() as u64
        });
        count + u64::from(is_busy)
    }

    fn get_delivery_metric(&self) -> Metric {
        if self.is_background { Metric::DeliveredInBackground } else { Metric::Delivered }
    }

    /// Records an infinite latency for every operation that is incomplete.
    pub fn record_incomplete(&self, population: &Population, recorder: &mut Recorder) {
        let unsaved = self.outbox.iterate_unsaved().filter_map(|upload| Some((Metric::Saved, upload.offset?)));
        for (metric, offset) in unsaved.chain(self.pending_reconnects.iter().copied()) {
            recorder.record_latency(metric, offset, None);
        }
        for subscription in self.subscriptions.iter().filter(|_| self.is_reader && self.presence != Presence::Offline) {
            let Some(log) = population.feeds[subscription.feed].lock_log() else { continue };
            let offsets = subscription.posts.iterate_missing(log.graph.len()).filter_map(|index| log.get_offset(index));
            // Earlier posts belong to the reconnect.
            for offset in offsets.filter(|offset| *offset >= self.first_live_offset) {
                recorder.record_latency(self.get_delivery_metric(), offset, None);
            }
        }
    }
}
