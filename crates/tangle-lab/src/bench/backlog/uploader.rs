//! A protocol-level client that uploads given posts in a given order, which a device cannot be made to do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use tangle_core::{Checkpoint, Post, PostEncoder, PostId, PublicKey, TangleId, VerifiedPost, encode_posts};
use tangle_net::{Transport, TransportOptions};
use tangle_sync::limits::{INITIAL_UPLOAD_WINDOW_BYTES, MAX_RECEIPT_REQUEST_IDS};
use tangle_sync::message::shorten_digest;
use tangle_sync::{
    ChannelId, ChannelMessage, CloseReason, ControlMessage, Event, Frame, Io, Node, Open, Salt, Time,
    send_channel_message, send_control_message,
};

use crate::history::{Person, sign_drafts};

const CHUNK_BYTES: usize = 48 * 1024;
const RECEIPT_RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub struct Upload {
    feed: TangleId,
    /// What the relays hold before the upload.
    checkpoint: Checkpoint,
    chunks: Vec<Vec<u8>>,
    /// The posts that no other one descends from, each with the relays that gave a receipt for it.
    unsaved_heads: BTreeMap<PostId, BTreeSet<PublicKey>>,
}

impl Upload {
    pub fn new(feed: TangleId, checkpoint: Checkpoint, posts: &[VerifiedPost]) -> Self {
        let (mut encoder, mut chunks) = (PostEncoder::new(), vec![Vec::new()]);
        for post in posts {
            if chunks.last().is_some_and(|chunk| chunk.len() >= CHUNK_BYTES) {
                chunks.push(Vec::new());
            }
            chunks.last_mut().into_iter().for_each(|chunk| encoder.encode(post, chunk));
        }
        let ancestors: BTreeSet<&PostId> =
            posts.iter().flat_map(|post| post.header().parents.iter().chain(&post.header().links)).collect();
        let heads = posts.iter().map(|post| post.id()).filter(|id| !ancestors.contains(id));
        Self { feed, checkpoint, chunks, unsaved_heads: heads.map(|id| (id, BTreeSet::new())).collect() }
    }

    /// Connects as `person`'s first device. Returns the start time once every post has two receipts.
    pub fn send_until_saved(self, address: &str, person: &Person, timeout: Duration) -> Result<Instant> {
        let log: Vec<Post> = sign_drafts(&person.log).into_iter().map(Post::from).collect();
        let identity_log = Bytes::from(encode_posts(&log));
        let hello = ControlMessage::Hello { identity: Some(person.identity), identity_log, roster_version: u64::MAX };
        let (result_sender, result_receiver) = mpsc::channel();

        let node = Uploader { upload: self, hello, channel: None, request_time: None, result_sender };
        let running = Transport::bind(TransportOptions::new((*person.devices[0].secret_key).clone()))?.start(node)?;
        let (start, address) = (Instant::now(), address.to_owned());
        running.get_handle().submit(move |_, _, io| _ = io.connect(&address, None))?;
        result_receiver.recv_timeout(timeout).context("the upload was not saved in time")??;
        Ok(start)
    }
}

struct Channel {
    id: ChannelId,
    salt: Salt,
    sent_chunk_count: usize,
    sent_bytes: u64,
    limit_bytes: u64,
}

struct Uploader {
    upload: Upload,
    hello: ControlMessage,
    channel: Option<Channel>,
    /// When to repeat the receipt requests.
    request_time: Option<Duration>,
    result_sender: mpsc::Sender<Result<()>>,
}

impl Uploader {
    /// Starts the upload from its first post.
    fn open_channel(&mut self, io: &mut dyn Io, id: ChannelId, salt: Salt) {
        let (tangle, Checkpoint { count, digest }) = (self.upload.feed, self.upload.checkpoint);
        let digest = shorten_digest(&digest, &salt);
        let open = Open { tangle, count, digest, window_log2: 20, will_send_synced: false, hint: &[] };
        send_channel_message(io, id, &ChannelMessage::Open(open));
        self.channel =
            Some(Channel { id, salt, sent_chunk_count: 0, sent_bytes: 0, limit_bytes: INITIAL_UPLOAD_WINDOW_BYTES });
    }

    fn apply_event(&mut self, event: Event, io: &mut dyn Io) -> Result<()> {
        match event {
            Event::Connected { connection, info } => {
                send_control_message(io, connection, &self.hello);
                self.open_channel(io, ChannelId { connection, is_opener: true, number: 0 }, info.salt);
            }
            Event::Frame { connection, frame } => self.apply_frame(Frame::decode(connection, &frame)?, io)?,
            Event::Closed { .. } => bail!("the relay closed the connection"),
            Event::Drained { .. } | Event::Silent { .. } | Event::JobDone(_) | Event::Discovered { .. } => {}
        }
        Ok(())
    }

    fn apply_frame(&mut self, frame: Frame, io: &mut dyn Io) -> Result<()> {
        match frame {
            Frame::Channel { channel: id, body } => {
                let Some(channel) = self.channel.as_mut().filter(|channel| channel.id == id) else { return Ok(()) };
                match ChannelMessage::decode(&body)? {
                    ChannelMessage::Ack { committed_bytes, window_bytes } => {
                        channel.limit_bytes = committed_bytes + window_bytes
                    }
                    ChannelMessage::Close(CloseReason::Resync) => {
                        tracing::warn!("the relay closed the channel; sending the whole upload again");
                        let salt = channel.salt;
                        self.open_channel(io, ChannelId { number: id.number + 1, ..id }, salt);
                    }
                    ChannelMessage::Close(reason) => bail!("the relay closed the channel: {reason}"),
                    ChannelMessage::Refuse(refusal) => bail!("the relay refused the upload: {refusal}"),
                    ChannelMessage::Reconcile(_) => bail!("the relay does not hold the expected posts"),
                    _ => {}
                }
            }
            Frame::Control(ControlMessage::Refused(refusal)) => bail!("the relay refused a request: {refusal}"),
            Frame::Control(ControlMessage::Receipt(receipt)) => {
                let heads = &mut self.upload.unsaved_heads;
                for id in &receipt.post_ids {
                    if heads.get_mut(id).is_some_and(|relays| relays.insert(receipt.relay_key) && relays.len() == 2) {
                        heads.remove(id);
                    }
                }
                if heads.is_empty() {
                    let _ = self.result_sender.send(Ok(()));
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl Node for Uploader {
    fn handle_event(&mut self, _now: Time, event: Event, io: &mut dyn Io) {
        if let Err(error) = self.apply_event(event, io) {
            let _ = self.result_sender.send(Err(error));
        }
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        let Some(channel) = &mut self.channel else { return };
        let Upload { feed, chunks, unsaved_heads, .. } = &self.upload;
        while let Some(data) = chunks.get(channel.sent_chunk_count).filter(|_| channel.sent_bytes < channel.limit_bytes)
        {
            channel.sent_chunk_count += 1;
            channel.sent_bytes += data.len() as u64;
            let is_last = channel.sent_chunk_count == chunks.len();
            send_channel_message(io, channel.id, &ChannelMessage::Posts { is_last, data });
        }
        if channel.sent_chunk_count < chunks.len() {
            self.request_time = None;
        } else if self.request_time.is_none_or(|time| time <= now.monotonic) {
            self.request_time = Some(now.monotonic + RECEIPT_RETRY_INTERVAL);
            let requests: Vec<_> = unsaved_heads.keys().map(|id| (*feed, *id)).collect();
            for batch in requests.chunks(MAX_RECEIPT_REQUEST_IDS) {
                send_control_message(io, channel.id.connection, &ControlMessage::ReceiptRequest(batch.to_vec()));
            }
        }
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        self.request_time
    }
}
