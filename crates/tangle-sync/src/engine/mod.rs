//! The sync state machine: channels that keep one tangle equal on two peers.
//!
//! A `channel` holds the protocol. The other modules hold what channels share: `connections`, `subscribers`, `decoding`,
//! `readers` and `refill`. `dispatch` connects them to each other and to the store.

mod background;
mod channel;
mod connections;
mod decoding;
mod dispatch;
mod downloads;
mod error;
mod prefetch;
mod readers;
mod refill;
mod send_budget;
mod subscribers;
mod table;
mod types;
mod window;
mod withholding;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::TangleId;
use tangle_store::{JobResult, Priority, Store};

pub use self::background::{BackgroundGrant, ChannelPacing, Pacing};
use self::channel::{Channel, ChannelKey, Scope};
use self::connections::Connections;
use self::decoding::DecodingQueue;
use self::error::ChannelError;
use self::readers::ReaderCache;
use self::refill::Refills;
use self::send_budget::SendBudget;
use self::subscribers::Subscribers;
use self::table::ChannelTable;
pub use self::types::{
    AcceptOptions, Admission, ConnectionStatistics, EngineEvent, OpenOptions, PageEvent, PageOptions, Readiness,
    Resumption, StreamOffsets, Upload, admit_all,
};
use crate::limits::{MAX_IDLE_QUEUE_CAPACITY, TARGET_QUEUE_DELAY};
use crate::message::{ChannelId, ChannelMessage, CloseReason, Features, Open, Reader, send_channel_message};
use crate::node::{ConnectionId, Io, Salt, Time};
use crate::reconcile::ScanBudget;

/// Runs the channels of one device or relay over its store.
///
/// The owner authenticates peers, decodes frames and decides which channels exist:
///
/// - [`open_channel`](Self::open_channel) and [`accept_channel`](Self::accept_channel) start one;
/// - [`handle_message`](Self::handle_message) takes every other message of a channel;
/// - [`complete_job`](Self::complete_job) takes each `Event::JobDone`, and
///   [`remove_connection`](Self::remove_connection) each lost connection;
/// - in `Node::flush`, the owner calls [`flush`](Self::flush) and then handles [`poll_event`](Self::poll_event), until
///   a flush yields no event.
///
/// Posts that the owner gives to [`get_store_mut`](Self::get_store_mut), with a `Source` below 2^63, are forwarded on
/// all channels of their tangle once they are durable.
pub struct Engine {
    store: Store,
    channels: ChannelTable,
    connections: Connections,
    subscribers: Subscribers,
    decoding: DecodingQueue,
    readers: ReaderCache,
    withholding: withholding::Withholding,
    refills: Refills,
    downloads: downloads::Downloads,
    /// The tangles of which the read of a chunk has failed with an I/O error.
    unreadable_tangles: BTreeSet<TangleId>,
    scan_budget: ScanBudget,
    send_budget: SendBudget,
    background: background::BackgroundChannels,
    /// Channels that may owe an `Ack` or a request for bodies.
    flow_control_channels: BTreeSet<ChannelKey>,
    /// Channels that wait for the store to load a part of their tangle, and the tangles whose loads have ended.
    parked_channels: BTreeSet<(TangleId, ChannelKey)>,
    loaded_tangles: Vec<TangleId>,
    /// Channels whose decoded posts wait for room in the store.
    blocked_channels: BTreeSet<ChannelKey>,
    foreground_tangle: Option<TangleId>,
    /// The tangles in which an awaited fetch has finished.
    finished_fetches: Vec<TangleId>,
    watched_fetches: BTreeSet<ChannelKey>,
    events: VecDeque<EngineEvent>,
}

impl Engine {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            channels: ChannelTable::default(),
            connections: Connections::default(),
            subscribers: Subscribers::default(),
            decoding: DecodingQueue::default(),
            readers: ReaderCache::default(),
            withholding: Default::default(),
            refills: Refills::default(),
            downloads: Default::default(),
            unreadable_tangles: BTreeSet::new(),
            scan_budget: ScanBudget::default(),
            send_budget: SendBudget::default(),
            background: Default::default(),
            flow_control_channels: BTreeSet::new(),
            parked_channels: BTreeSet::new(),
            loaded_tangles: Vec::new(),
            blocked_channels: BTreeSet::new(),
            foreground_tangle: None,
            finished_fetches: Vec::new(),
            watched_fetches: BTreeSet::new(),
            events: VecDeque::new(),
        }
    }

    pub fn get_store(&self) -> &Store {
        &self.store
    }

    /// The engine polls the store's jobs and events, so the owner does not.
    pub fn get_store_mut(&mut self) -> &mut Store {
        &mut self.store
    }

    pub fn into_store(self) -> Store {
        self.store
    }

    /// Sends an `Open`. If the store cannot read the tangle, the channel ends with an event.
    pub fn open_channel(&mut self, io: &mut dyn Io, connection: ConnectionId, options: OpenOptions) -> ChannelId {
        let channel = self.create_opener(connection, options, Scope::Readable);
        self.start_opener(io, channel)
    }

    /// Sends [`ChannelMessage::FinalHeads`] on `channel`, which has just been opened.
    pub fn name_final_heads(&mut self, io: &mut dyn Io, channel: ChannelId, ids: Vec<tangle_core::PostId>) {
        if let Some(key) = self.channels.find_key(channel) {
            self.run_channel(io, key, |channel, context| {
                channel.name_final_heads(context, ids);
                Ok(())
            });
        }
    }

    /// Uploads posts that are not in the log on `channel`, which leads to a relay. They must fit in one chunk.
    pub fn upload_unlogged_posts(&mut self, io: &mut dyn Io, channel: ChannelId, posts: &[tangle_core::Post]) {
        if let Some(key) = self.channels.find_key(channel) {
            self.run_channel(io, key, |channel, _| {
                channel.queue_extra_chunk(tangle_core::encode_posts(posts));
                Ok(())
            });
        }
    }

    /// Opens a channel to a relay that sends only the committed revocation `index` and its causal past. Its uploads have
    /// quotas of their own, so it succeeds where the tangle's usual channel is refused.
    pub fn open_revocation_upload(
        &mut self,
        io: &mut dyn Io,
        connection: ConnectionId,
        salt: Salt,
        tangle: TangleId,
        index: u32,
    ) -> ChannelId {
        let options = OpenOptions {
            tangle,
            reader: Reader::Relay,
            salt,
            is_blinded: false,
            first_unconfirmed_index: None,
            batch_size: usize::MAX,
            has_hint: true,
            always_sends_synced: false,
            readiness: Readiness::Current,
        };
        let channel = self.create_opener(connection, options, Scope::Revocation(index));
        self.start_opener(io, channel)
    }

    fn create_opener(&mut self, connection: ConnectionId, options: OpenOptions, scope: Scope) -> Channel {
        let (id, key) = (self.allocate_channel(connection), self.channels.allocate_key());
        let mut features = self.connections.get_or_insert(connection).get_features(&options.tangle);
        if !self.store.has_own_key() {
            // Only a device restores posts, or names final heads.
            features = features.difference(Features::RESTORED_PARTS).difference(Features::FINAL_HEADS);
        }
        if options.is_blinded {
            features = features.union(Features::COMMIT_ACKS);
        }
        Channel::create_opener(key, id, options, scope, features)
    }

    fn start_opener(&mut self, io: &mut dyn Io, channel: Channel) -> ChannelId {
        let (id, key) = (channel.id, channel.key);
        self.add_channel(channel);
        self.run_channel(io, key, Channel::advance);
        id
    }

    /// Answers the peer's `Open` or `ProxiedOpen`. Returns false, and does nothing, if the channel number is in use.
    /// After true, the end of the channel is reported like that of any other.
    pub fn accept_channel(&mut self, io: &mut dyn Io, id: ChannelId, open: &Open, options: AcceptOptions) -> bool {
        if id.is_opener || self.channels.find_key(id).is_some() {
            return false;
        }
        let own_features = self.connections.get_or_insert(id.connection).get_features(&options.tangle);
        let own_features = own_features.union(Features::COMMIT_ACKS);
        let features =
            options.gateway_features.into_iter().fold(open.features.intersection(own_features), Features::intersection);
        let features = features.union(open.features.intersection(Features::END_TO_END));
        if open.count > 0 && self.store.get_committed_log(&options.tangle).is_empty() {
            send_channel_message(io, id, &ChannelMessage::Features(features.union(Features::POST_FORMAT_2)));
        } else if features != open.features {
            send_channel_message(io, id, &ChannelMessage::Features(features));
        }
        // An opener that has entries reads their format, also if this end has yet to get them.
        let features = if open.count > 0 { features.union(Features::POST_FORMAT_2) } else { features };
        let key = self.channels.allocate_key();
        self.add_channel(Channel::create_acceptor(key, id, open, options, features));
        self.run_channel(io, key, Channel::answer_if_unchanged);
        true
    }

    /// Handles the `body` of a [`Frame::Channel`](crate::Frame::Channel) that is not an `Open`. A message for an
    /// unknown channel is ignored, since it may have crossed a `Close`.
    pub fn handle_message(&mut self, io: &mut dyn Io, channel: ChannelId, body: &Bytes, admission: &mut Admission) {
        let Some(key) = self.channels.find_key(channel) else { return };
        // Nearly all channels of a relay end this way, and need not be expanded for it.
        if self.channels.get_idle(key).is_some()
            && let Ok(ChannelMessage::Close(reason)) = ChannelMessage::decode(body)
        {
            return self.fail_channel(io, key, ChannelError::ClosedByPeer(reason));
        }
        self.run_channel(io, key, |channel, context| channel.handle_message(context, body, admission));
    }

    pub fn complete_job(&mut self, io: &mut dyn Io, result: JobResult, admission: &mut Admission) {
        match result.into_output() {
            Ok(decoded) => {
                for turn in self.decoding.finish_job(decoded) {
                    self.run_channel(io, turn.key, |channel, context| {
                        channel.finish_decoding(context, turn, admission)
                    });
                }
                // The jobs of one stream run in sequence, so the next one should not wait for the flush.
                self.start_decoding_jobs(io, Priority::Bulk);
            }
            Err(result) => self.store.complete_job(result),
        }
        self.handle_store_events(io);
        self.resume_channels(io, admission);
    }

    /// Lets the flushes until the next call send about [`SEND_BUDGET_POSTS`](crate::limits::SEND_BUDGET_POSTS) of each
    /// priority. A node with many connections calls it after each poll of its sockets.
    pub fn renew_send_budget(&mut self) {
        self.send_budget.renew();
    }

    /// Sends what is due, starts the store's jobs and closes stalled channels.
    pub fn flush(&mut self, now: Time, io: &mut dyn Io) {
        self.scan_budget.set_time(now.monotonic);
        self.decoding.live_rates.set_time(now.monotonic);
        self.store.expire_load_errors(now.monotonic);
        self.admit_background_channels();
        loop {
            self.handle_store_events(io);
            self.advance_refills(now, io);
            self.advance_downloads(now.monotonic, io);
            self.store.advance_retention(now.monotonic);
            self.send_ready(io);
            for key in std::mem::take(&mut self.flow_control_channels) {
                self.update_flow_control(io, key, now.monotonic);
            }
            self.flow_control_channels.clear();
            while let Some(job) = self.store.poll_job() {
                io.spawn_job(job);
            }
            if !self.handle_store_events(io) {
                break;
            }
        }
        // Jobs start once for each flush, so that an overloaded node reads faster than it decodes, and its inboxes fill.
        self.decoding.reset_inline_count();
        self.start_decoding_jobs(io, Priority::Live);
        self.start_decoding_jobs(io, Priority::Bulk);
        for key in self.connections.take_stalled_channels(now.monotonic) {
            self.fail_channel(io, key, ChannelError::Closed(CloseReason::TimedOut));
        }
    }

    pub fn poll_event(&mut self) -> Option<EngineEvent> {
        if self.events.is_empty() {
            self.events.shrink_to(MAX_IDLE_QUEUE_CAPACITY);
        }
        self.events.pop_front()
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.connections
            .get_next_timeout()
            .into_iter()
            .chain(self.send_budget.has_waiting_connection().then_some(Duration::ZERO))
            .chain(self.background.has_due_channel().then_some(Duration::ZERO))
            .chain(self.refills.get_next_timeout())
            .chain(self.downloads.get_next_timeout())
            .chain(self.store.get_retention_timeout())
            .chain(self.store.get_load_error_timeout())
            .min()
    }

    /// Raises the readiness of a channel. It never lowers it: a peer that was told `is_current` stays live, and gets
    /// what this end learns later.
    pub fn raise_readiness(&mut self, io: &mut dyn Io, id: ChannelId, readiness: Readiness) {
        if let Some(channel) = self.find_active_channel(id) {
            self.run_channel(io, channel.key, |channel, context| {
                channel.raise_readiness(readiness);
                channel.answer_if_unchanged(context)
            });
        }
    }

    /// Gives the downloads of `tangle` nearly all of each connection's window, in place of the previous such tangle.
    pub fn set_foreground(&mut self, tangle: TangleId) {
        self.foreground_tangle = Some(tangle);
        for key in self.subscribers.list_ungrouped(&tangle) {
            self.connections.get_or_insert(self.channels.identify(key).0.connection).foreground_channel = Some(key);
            self.flow_control_channels.insert(key);
        }
    }

    /// Requests the missing bodies among the entries `range` on every channel of `tangle`, ahead of its other bodies.
    pub fn fetch_bodies(&mut self, tangle: &TangleId, range: Range<u32>) {
        for key in self.subscribers.list_ungrouped(tangle) {
            self.channels.expand(key).into_iter().for_each(|channel| channel.fetch_bodies(range.clone()));
            self.flow_control_channels.insert(key);
        }
    }

    /// Tells whether bodies or parts of `tangle` are being requested, sent or committed, in either direction.
    pub fn is_transferring_bodies(&self, tangle: &TangleId) -> bool {
        self.is_transferring_bodies_since(tangle, Duration::ZERO)
    }

    /// Like [`Self::is_transferring_bodies`], without the channels that await an answer to a request from before `time`.
    pub fn is_transferring_bodies_since(&self, tangle: &TangleId, time: Duration) -> bool {
        let is_counted = |channel: &Channel| channel.is_transferring_bodies() && !channel.has_request_before(time);
        let is_transferring = |key| self.channels.get_active(key).is_some_and(is_counted);
        self.store.has_pending_content(tangle)
            || self.subscribers.list_ungrouped(tangle).into_iter().any(is_transferring)
    }

    /// Tells whether bodies or parts are being requested or sent on `channel`, in either direction.
    pub fn is_channel_transferring_bodies(&self, channel: ChannelId) -> bool {
        self.find_active_channel(channel).is_some_and(Channel::is_transferring_bodies)
    }

    /// Tells whether this end of `channel` awaits bodies or parts, including the on-demand ones that delay no `Synced`.
    pub fn is_fetching_bodies(&self, channel: ChannelId) -> bool {
        self.find_active_channel(channel).is_some_and(Channel::is_fetching_bodies)
    }

    /// Tells whether this end awaits bodies or parts from a relay on any channel of `connection`.
    pub fn is_fetching_from_relay(&self, connection: ConnectionId) -> bool {
        let mut channels =
            self.channels.list_keys(connection).into_iter().filter_map(|key| self.channels.get_active(key));
        channels.any(|channel| channel.reader == Reader::Relay && channel.is_fetching_bodies())
    }

    /// Makes [`is_fetch_awaited`](Self::is_fetch_awaited) hold until channel `id` has committed the answers to all that
    /// it has to request now. [`take_finished_fetches`](Self::take_finished_fetches) then lists its tangle.
    pub fn await_fetch(&mut self, id: ChannelId) {
        self.channels.find_key(id).and_then(|key| self.channels.expand(key)).into_iter().for_each(Channel::await_fetch);
    }

    pub fn is_fetch_awaited(&self, channel: ChannelId) -> bool {
        self.find_active_channel(channel).is_some_and(Channel::is_fetch_awaited)
    }

    /// Tells whether `channel` may be about to bring bodies or parts that every reader needs. If so,
    /// [`take_finished_fetches`](Self::take_finished_fetches) lists its tangle once it has.
    pub fn watch_required_fetch(&mut self, channel: ChannelId) -> bool {
        let key =
            self.find_active_channel(channel).filter(|found| found.awaits_required_bodies()).map(|found| found.key);
        self.watched_fetches.extend(key);
        key.is_some()
    }

    pub fn take_finished_fetches(&mut self) -> Vec<TangleId> {
        std::mem::take(&mut self.finished_fetches)
    }

    /// Returns the time from which `channel` has had unfinished requests for bodies or parts, if it has any.
    pub fn get_fetch_start_time(&self, channel: ChannelId) -> Option<Duration> {
        self.find_active_channel(channel)?.get_fetch_start_time()
    }

    /// Tells whether the peer has committed all posts, and fetched all bodies and parts, that `channel` has for it.
    pub fn has_delivered_content(&self, channel: ChannelId) -> bool {
        self.find_active_channel(channel).is_some_and(|found| found.is_delivered() && !found.is_transferring_bodies())
    }

    /// Makes channel `id` acknowledge every commit, which by default only an acceptor does.
    pub fn enable_commit_acks(&mut self, io: &mut dyn Io, id: ChannelId) {
        if let Some(key) = self.channels.find_key(id) {
            self.update_channel(io, key, |channel, _| channel.enable_commit_acks());
        }
    }

    /// Lets the `Ack`s of channel `id` for a few live posts wait for up to [`MAX_ACK_DEFERRAL`](crate::limits::MAX_ACK_DEFERRAL).
    pub fn enable_deferred_acks(&mut self, id: ChannelId) {
        let channel = self.channels.find_key(id).and_then(|key| self.channels.expand(key));
        channel.into_iter().for_each(Channel::enable_deferred_acks);
    }

    /// Makes a channel that was opened or accepted since the last flush send no posts. Its `Synced` has `Access::None`.
    pub fn set_receive_only(&mut self, io: &mut dyn Io, id: ChannelId) {
        if let Some(key) = self.channels.find_key(id) {
            self.update_channel(io, key, |channel, _| channel.set_scope(Scope::Nothing));
        }
    }

    /// Replaces the reader of every channel of `connection`, as after a revocation of the peer's key.
    pub fn set_reader(&mut self, io: &mut dyn Io, connection: ConnectionId, reader: &Reader) {
        for key in self.channels.list_keys(connection) {
            self.update_channel(io, key, |channel, _| channel.set_reader(reader.clone()));
        }
    }

    /// Raises the budget of `connection` to about [`MAX_WINDOW_BUDGET_BYTES`](crate::limits::MAX_WINDOW_BUDGET_BYTES), and
    /// gives its network window one measurement of the idle `round_trip`.
    pub fn enable_large_window(&mut self, connection: ConnectionId, round_trip: Duration) {
        let state = self.connections.get_or_insert(connection);
        state.has_large_window = true;
        // A chunk takes longer than a short message, and too low an estimate would cost throughput for some rounds.
        state.window.apply_sample(Duration::ZERO, round_trip + 2 * TARGET_QUEUE_DELAY);
    }

    /// Records whether the gateway of `connection` needs the broadcasts of `tangle` at once. After the first call,
    /// those of the tangles that it has not named are deferred.
    pub fn set_broadcast_urgency(&mut self, connection: ConnectionId, tangle: TangleId, is_urgent: bool) {
        let tangles = self.connections.get_or_insert(connection).urgent_tangles.get_or_insert_default();
        let _ = if is_urgent { tangles.insert(tangle) } else { tangles.remove(&tangle) };
    }

    /// Reserves a channel that the engine does not run. A gateway uses it for the channels that it proxies.
    pub fn allocate_channel(&mut self, connection: ConnectionId) -> ChannelId {
        self.connections.allocate_channel(connection)
    }

    pub fn close_channel(&mut self, io: &mut dyn Io, channel: ChannelId, reason: CloseReason) {
        if let Some(key) = self.channels.find_key(channel) {
            self.remove_channel(key);
            send_channel_message(io, channel, &ChannelMessage::Close(reason));
        }
    }

    /// Closes all channels of `tangle`, each with an [`EngineEvent::Closed`], as before the tangle is dropped.
    pub fn close_tangle(&mut self, io: &mut dyn Io, tangle: &TangleId, reason: CloseReason) {
        for key in self.subscribers.list_all(tangle) {
            self.fail_channel(io, key, ChannelError::Closed(reason.clone()));
        }
    }

    /// Makes the peer reopen the channels of `connection` whose uploads were refused, as after a change of the limits.
    pub fn resync_refused_channels(&mut self, io: &mut dyn Io, connection: ConnectionId) {
        for key in self.channels.list_keys(connection) {
            if self.channels.get_active(key).is_some_and(Channel::is_refusing_uploads) {
                self.fail_channel(io, key, ChannelError::Closed(CloseReason::Resync));
            }
        }
    }

    /// Forgets a lost connection, and returns its channels.
    pub fn remove_connection(&mut self, connection: ConnectionId) -> Vec<(ChannelId, TangleId)> {
        self.connections.remove(connection);
        self.channels.list_keys(connection).into_iter().filter_map(|key| self.remove_channel(key)).collect()
    }

    /// Returns the open channel that has submitted the posts of `source`, if they came from one.
    pub fn find_source_channel(&self, source: tangle_store::Source) -> Option<ChannelId> {
        self.channels.get_active(ChannelKey::from_source(source)).map(|channel| channel.id)
    }

    /// Returns the tangle of an open channel.
    pub fn get_tangle(&self, channel: ChannelId) -> Option<TangleId> {
        self.channels.find_key(channel).map(|key| self.channels.identify(key).1)
    }

    /// Tells whether the peer has committed all that this end, the channel's opener, has for it.
    pub fn is_delivered(&self, channel: ChannelId) -> bool {
        self.find_active_channel(channel).is_some_and(Channel::is_delivered)
    }

    /// Tells whether the posts of a commit from `source` came on `channel`.
    pub fn is_channel_source(&self, channel: ChannelId, source: tangle_store::Source) -> bool {
        self.find_active_channel(channel).is_some_and(|channel| channel.key.to_source() == source)
    }

    /// Returns about how many entries of a long download are still to come. It is 0 for a short one.
    pub fn get_backlog_count(&self, channel: ChannelId) -> u32 {
        self.find_active_channel(channel).map_or(0, Channel::get_backlog_count)
    }

    /// Returns a predicate for the log indexes of the entries that the peer had when `channel` was reconciled.
    pub fn get_shared_filter(&self, channel: ChannelId) -> Option<impl Fn(u32) -> bool + use<>> {
        self.find_active_channel(channel)?.get_shared_filter()
    }

    /// Lists the peers that have begun to send a stream of posts of `tangle`, of which not all is committed.
    pub fn list_sending_peers(&self, tangle: &TangleId) -> Vec<Reader> {
        let channels = self.list_channels(tangle).into_iter();
        let sending = channels.filter(|id| self.find_active_channel(*id).is_some_and(Channel::is_receiving_posts));
        sending.filter_map(|id| Some(self.channels.get_reader(self.channels.find_key(id)?))).collect()
    }

    /// Returns the source of the commits that `channel` causes.
    pub fn get_source(&self, channel: ChannelId) -> Option<tangle_store::Source> {
        self.channels.find_key(channel).map(|key| key.to_source())
    }

    /// Tells whether this end's [`Admission`] has ended the channel's uploads. The peer's `Synced` is then discarded.
    pub fn is_refusing_uploads(&self, channel: ChannelId) -> bool {
        self.find_active_channel(channel).is_some_and(Channel::is_refusing_uploads)
    }

    /// Returns `None` for a channel that is closed, or only takes broadcasts.
    pub fn get_stream_offsets(&self, channel: ChannelId) -> Option<StreamOffsets> {
        let channel = self.find_active_channel(channel)?;
        Some(channel.get_stream_offsets(self.store.get_committed_log(&channel.tangle).len()))
    }

    pub fn has_channels(&self, tangle: &TangleId) -> bool {
        self.subscribers.contains(tangle)
    }

    /// Tells whether at least `min_count` channels take broadcasts of `tangle`.
    pub fn has_live_followers(&self, tangle: &TangleId, min_count: usize) -> bool {
        self.subscribers.has_group_members(tangle, min_count)
    }

    pub fn list_channels(&self, tangle: &TangleId) -> Vec<ChannelId> {
        self.subscribers.list_all(tangle).into_iter().map(|key| self.channels.identify(key).0).collect()
    }

    /// Returns the number of tangles that have a channel.
    pub fn get_served_tangle_count(&self) -> usize {
        self.channels.get_tangle_count()
    }

    pub fn get_channel_count(&self) -> usize {
        self.channels.len()
    }

    pub fn get_statistics(&self, connection: ConnectionId) -> ConnectionStatistics {
        self.connections.get(connection).map(|state| state.statistics).unwrap_or_default()
    }

    fn find_active_channel(&self, channel: ChannelId) -> Option<&Channel> {
        self.channels.get_active(self.channels.find_key(channel)?)
    }
}
