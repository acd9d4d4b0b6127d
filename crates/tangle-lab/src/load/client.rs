//! The sessions of one thread of the load generator.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use foldhash::HashMap;
use tangle_core::{Post, PostId, Receipt, decode_posts};
use tangle_sync::limits::{
    BACKGROUND_DEVICE_KEEPALIVE, BACKGROUND_GATEWAY_SILENCE, DEVICE_KEEPALIVE, GATEWAY_SILENCE,
    TRANSFER_WINDOW_BUDGET_BYTES,
};
use tangle_sync::{
    Access, ChannelId, ChannelMessage, CloseReason, ConnectionId, ControlMessage, Event, Frame, Io, Node, Salt, Time,
    send_channel_message, send_control_message,
};

use super::population::{Population, Upload, read_offset};
use super::runner::{LoadOptions, Progress, compute_latency_ms};
use super::session::Session;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const RECEIPT_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The most first connections that one thread attempts at a time. Reconnects are not paced.
const MAX_CONNECTING_COUNT: usize = 64;

/// The ID and scheduled time of each post in a chunk.
type Deliveries = Arc<[(PostId, Option<Duration>)]>;

pub(super) struct Client {
    population: Arc<Population>,
    options: LoadOptions,
    /// The person whose key the transport uses for the next connection.
    selected_person: Arc<AtomicUsize>,
    sessions: Vec<Session>,
    session_indexes: HashMap<ConnectionId, usize>,
    next_session_index: usize,
    connecting_sessions: BTreeSet<usize>,
    /// Sessions that connect, or open channels, at the next retry.
    failed_sessions: BTreeSet<usize>,
    uploading_sessions: BTreeSet<usize>,
    /// Uploads that are not yet due, in order, each with its session.
    pub schedule: VecDeque<(usize, Upload)>,
    pub start_time: Option<Duration>,
    retry_time: Duration,
    receipt_retry_time: Duration,
    /// Many sessions get the same broadcast, which is decoded once.
    decoded_broadcasts: HashMap<Bytes, Deliveries>,
    progress: Progress,
}

impl Client {
    pub fn new(
        population: Arc<Population>,
        options: LoadOptions,
        selected_person: Arc<AtomicUsize>,
        sessions: Vec<Session>,
        mut schedule: Vec<(usize, Upload)>,
    ) -> Self {
        schedule.sort_by_key(|(_, upload)| upload.offset);
        Self {
            population,
            options,
            selected_person,
            sessions,
            session_indexes: HashMap::default(),
            next_session_index: 0,
            connecting_sessions: BTreeSet::new(),
            failed_sessions: BTreeSet::new(),
            uploading_sessions: BTreeSet::new(),
            progress: Progress { upload_count: schedule.len() as u64, ..Progress::default() },
            schedule: schedule.into(),
            start_time: None,
            retry_time: Duration::ZERO,
            receipt_retry_time: Duration::ZERO,
            decoded_broadcasts: HashMap::default(),
        }
    }

    pub fn get_progress(&mut self) -> Progress {
        let mut progress = self.progress.clone();
        for session in &mut self.sessions {
            let (stale_count, incomplete_count) = session.count_unfinished(&self.population);
            progress.stale_count += stale_count;
            progress.incomplete_count += incomplete_count;
        }
        progress
    }

    /// Returns when the next session makes its first attempt.
    fn get_next_connect_time(&self) -> Option<Duration> {
        self.sessions.get(self.next_session_index)?;
        match self.options.reconnect_interval {
            Some(interval) => Some(self.start_time? + interval * self.next_session_index as u32),
            None => (self.connecting_sessions.len() < MAX_CONNECTING_COUNT).then_some(Duration::ZERO),
        }
    }

    /// Starts an attempt at the session's relay, unless one is running.
    fn connect_session(&mut self, io: &mut dyn Io, index: usize) {
        let session = &mut self.sessions[index];
        if !std::mem::replace(&mut session.is_dialling, true) {
            self.selected_person.store(session.person, Ordering::Relaxed);
            self.session_indexes.insert(io.connect(&self.options.addresses[session.relay_index], None), index);
            self.connecting_sessions.insert(index);
        }
    }

    fn connect_to_next_relay(&mut self, io: &mut dyn Io, index: usize) {
        if !self.sessions[index].is_dialling {
            self.sessions[index].select_next_relay(self.options.addresses.len());
            self.connect_session(io, index);
        }
    }

    /// Like a device, a session leaves a silent relay only if that is still silent when another has answered.
    fn handle_connected(&mut self, io: &mut dyn Io, connection: ConnectionId, salt: Salt) {
        let index = self.session_indexes[&connection];
        let session = &mut self.sessions[index];
        session.is_dialling = false;
        if let Some((previous, _)) = session.connection {
            let closed = if io.is_silent(previous) { previous } else { connection };
            io.close(closed);
            self.session_indexes.remove(&closed);
            if closed == connection {
                self.connecting_sessions.remove(&index);
                return;
            }
            session.reset_connection();
            self.progress.disconnect_count += 1;
        }
        let (keepalive, silence) = match self.options.is_background {
            true => (BACKGROUND_DEVICE_KEEPALIVE, BACKGROUND_GATEWAY_SILENCE),
            false => (DEVICE_KEEPALIVE, GATEWAY_SILENCE),
        };
        io.set_keepalive(connection, keepalive);
        if self.options.addresses.len() > 1 {
            io.watch_silence(connection, silence);
        }
        session.send_hello(io, &self.population, connection, salt);
        if self.options.is_background {
            send_control_message(io, connection, &ControlMessage::Background(true));
        }
        session.open_channels(io, &self.population, self.options.is_setup);
        self.uploading_sessions.insert(index);
    }

    /// Moves a session to another relay: at once if it was connected, else at the next retry.
    fn handle_closed(&mut self, io: &mut dyn Io, connection: ConnectionId) {
        let Some(index) = self.session_indexes.remove(&connection) else { return };
        let session = &mut self.sessions[index];
        self.connecting_sessions.remove(&index);
        if session.connection.is_some_and(|(present, _)| present == connection) {
            session.reset_connection();
            self.progress.disconnect_count += 1;
            self.failed_sessions.remove(&index);
            self.connect_to_next_relay(io, index);
        } else {
            session.is_dialling = false;
            session.select_next_relay(self.options.addresses.len());
            self.failed_sessions.insert(index);
        }
    }

    fn handle_frame(&mut self, now: Time, io: &mut dyn Io, index: usize, frame: Frame) -> Result<()> {
        match frame {
            Frame::Channel { channel, body } => self.handle_channel_message(now, io, index, channel, &body)?,
            Frame::Control(ControlMessage::Receipt(receipt)) => self.handle_receipt(now, index, &receipt),
            Frame::Control(ControlMessage::Welcome { .. }) => drop(self.connecting_sessions.remove(&index)),
            Frame::Control(ControlMessage::Refused(_)) => self.progress.refusal_count += 1,
            Frame::Control(ControlMessage::Clock(_) | ControlMessage::AwaitingRevocations(_)) => {}
            frame => bail!("unexpected frame {frame:?}"),
        }
        Ok(())
    }

    fn handle_channel_message(
        &mut self,
        now: Time,
        io: &mut dyn Io,
        index: usize,
        channel: ChannelId,
        body: &Bytes,
    ) -> Result<()> {
        let session = &mut self.sessions[index];
        session.unfinished_counts = None;
        let subscription_index = session.subscription_indexes[channel.number as usize];
        let subscription = &mut session.subscriptions[subscription_index];
        if subscription.channel != Some(channel) {
            return Ok(());
        }
        let feed = &self.population.feeds[subscription.feed];
        let deliveries = match ChannelMessage::decode(body)? {
            ChannelMessage::BroadcastPosts(data) if let Some(bodies) = &feed.expected_bodies => {
                subscription.find_bodies(bodies, data);
                return Ok(());
            }
            ChannelMessage::BroadcastPosts(data) => match self.decoded_broadcasts.get(data) {
                Some(deliveries) => deliveries.clone(),
                None => {
                    let data = Bytes::copy_from_slice(data);
                    let deliveries = list_deliveries(&decode_posts(data.clone())?);
                    self.decoded_broadcasts.entry(data).or_insert(deliveries).clone()
                }
            },
            ChannelMessage::Posts { is_last, data } => {
                let mut posts = Vec::new();
                match &feed.expected_bodies {
                    Some(bodies) => subscription.find_bodies(bodies, data),
                    None => {
                        posts = feed.decode_chunk(subscription.decoder.get_or_insert_default(), body.slice_ref(data))?
                    }
                }
                subscription.decoder.take_if(|_| is_last);
                subscription.received_bytes += data.len() as u64;
                if !is_last || subscription.is_current {
                    let (committed_bytes, window_bytes) = (subscription.received_bytes, TRANSFER_WINDOW_BUDGET_BYTES);
                    send_channel_message(io, channel, &ChannelMessage::Ack { committed_bytes, window_bytes });
                }
                list_deliveries(&posts)
            }
            ChannelMessage::Synced(status) => {
                subscription.is_current = status.is_current && status.access == Access::Full;
                if let Some(interval) = self.options.reconnect_interval
                    && session.subscriptions.iter().all(|subscription| subscription.is_current)
                {
                    let offset = Some(interval * index as u32);
                    self.progress.reconnected.record(compute_latency_ms(now.monotonic, self.start_time, offset));
                    session.connection = None;
                    self.session_indexes.remove(&channel.connection);
                    io.close(channel.connection);
                }
                return Ok(());
            }
            ChannelMessage::Ack { committed_bytes, window_bytes } => {
                subscription.limit_bytes = subscription.limit_bytes.max(committed_bytes + window_bytes);
                self.uploading_sessions.insert(index);
                return Ok(());
            }
            ChannelMessage::Close(CloseReason::Resync) => {
                self.progress.resync_count += 1;
                session.reset_subscription(subscription_index);
                session.open_channels(io, &self.population, self.options.is_setup);
                self.uploading_sessions.insert(index);
                return Ok(());
            }
            // The generator has no graph to reconcile with. After a failover, a new home may not yet have the posts
            // of its checkpoint, so it closes the channel and opens it again at the next retry.
            ChannelMessage::Close(CloseReason::Refused(_) | CloseReason::TimedOut)
            | ChannelMessage::Refuse(_)
            | ChannelMessage::Reconcile(_) => {
                self.progress.refusal_count += 1;
                send_channel_message(io, channel, &ChannelMessage::Close(CloseReason::Finished));
                session.reset_subscription(subscription_index);
                self.failed_sessions.insert(index);
                return Ok(());
            }
            // After a failover, a new home may hold an upload whose parent it has yet to get from the others.
            ChannelMessage::Fetch(_) => return Ok(()),
            message => bail!("unexpected message {message:?}"),
        };
        for (id, offset) in deliveries.iter().filter(|_| session.is_reader) {
            subscription.tally.add_post(id);
            if subscription.tally.count > subscription.seen_count {
                subscription.seen_count += 1;
                self.progress.delivered.record(compute_latency_ms(now.monotonic, self.start_time, *offset));
            }
        }
        Ok(())
    }

    fn handle_receipt(&mut self, now: Time, index: usize, receipt: &Receipt) {
        let unsaved = &mut self.sessions[index].unsaved;
        for id in &receipt.post_ids {
            let Some((_, upload, relay_keys)) = unsaved.get_mut(id) else { continue };
            relay_keys.insert(receipt.relay_key);
            if relay_keys.len() >= self.options.addresses.len().min(2) {
                self.progress.saved.record(compute_latency_ms(now.monotonic, self.start_time, Some(upload.offset)));
                unsaved.remove(id);
            }
        }
        self.uploading_sessions.insert(index);
    }

    fn run_retries(&mut self, now: Time, io: &mut dyn Io) {
        self.retry_time = now.monotonic + RETRY_INTERVAL;
        self.decoded_broadcasts.clear();
        for index in std::mem::take(&mut self.failed_sessions) {
            if self.sessions[index].connection.is_some() {
                self.sessions[index].open_channels(io, &self.population, self.options.is_setup);
                self.uploading_sessions.insert(index);
            } else {
                self.connect_session(io, index);
            }
        }
        if now.monotonic >= self.receipt_retry_time {
            self.receipt_retry_time = now.monotonic + RECEIPT_RETRY_INTERVAL;
            self.sessions.iter().for_each(|session| session.repeat_receipt_requests(io, &self.population));
        }
    }
}

fn list_deliveries(posts: &[Post]) -> Deliveries {
    posts.iter().map(|post| (post.id(), read_offset(post))).collect()
}

impl Node for Client {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        match event {
            Event::Connected { connection, info } => self.handle_connected(io, connection, info.salt),
            Event::Frame { connection, frame } => {
                let (index, frame) = (self.session_indexes[&connection], Frame::decode(connection, &frame));
                if let Err(error) = frame.map_err(Into::into).and_then(|frame| self.handle_frame(now, io, index, frame))
                {
                    self.progress.first_error.get_or_insert(error.to_string());
                }
            }
            Event::Silent { connection } => self.connect_to_next_relay(io, self.session_indexes[&connection]),
            Event::Closed { connection, .. } => self.handle_closed(io, connection),
            Event::Drained { .. } | Event::JobDone(_) | Event::Discovered { .. } => {}
        }
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        while self.get_next_connect_time().is_some_and(|time| time <= now.monotonic) {
            self.connect_session(io, self.next_session_index);
            self.next_session_index += 1;
        }
        if now.monotonic >= self.retry_time {
            self.run_retries(now, io);
        }
        let is_due = |(_, upload): &mut (usize, Upload)| {
            self.start_time.is_some_and(|start| start + upload.offset <= now.monotonic)
        };
        while let Some((index, upload)) = self.schedule.pop_front_if(is_due) {
            self.sessions[index].queue.push_back(upload);
            self.uploading_sessions.insert(index);
        }
        for index in std::mem::take(&mut self.uploading_sessions) {
            self.sessions[index].send_uploads(io, &self.population, self.options.max_unsaved_count);
        }
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        let upload_time = self.start_time.zip(self.schedule.front()).map(|(start, (_, upload))| start + upload.offset);
        [upload_time, self.get_next_connect_time(), Some(self.retry_time)].into_iter().flatten().min()
    }
}
