//! A client that speaks the real transport and sends whatever a test tells it to.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tangle_core::{Graph, IdentityId, KeyProof, Kind, Post, PostDecoder, SecretKey, TangleId};
use tangle_net::{RunningNode, Transport, TransportOptions};
use tangle_sync::message::shorten_digest;
use tangle_sync::{
    ChannelId, ChannelMessage, ConnectionId, ControlMessage, Event, Features, Frame, Hello, Io, Node, Open, Salt, Time,
    blind_tangle_id, send_channel_message, send_control_message,
};

use crate::support::CONVERGENCE_TIMEOUT;

const TOKEN_MESSAGE_TAG: u8 = 0;

/// A key with the identity that it presents.
#[derive(Clone)]
pub struct Credentials {
    pub secret_key: SecretKey,
    pub identity: IdentityId,
    pub identity_log: Vec<Post>,
}

/// Where a relay or a device listens.
#[derive(Clone)]
pub struct Endpoint {
    pub address: String,
    /// The secret from a device's peer ticket; `None` for a relay.
    pub token: Option<[u8; 16]>,
}

struct EventForwarder(mpsc::Sender<Event>);

impl Node for EventForwarder {
    fn handle_event(&mut self, _now: Time, event: Event, _io: &mut dyn Io) {
        let _ = self.0.send(event);
    }

    fn flush(&mut self, _now: Time, _io: &mut dyn Io) {}

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

pub struct Connection {
    node: RunningNode<EventForwarder>,
    events: mpsc::Receiver<Event>,
    id: ConnectionId,
    salt: Salt,
    is_device: bool,
    channel_count: u64,
}

impl Connection {
    /// Connects and sends `Hello`.
    pub fn open(endpoint: &Endpoint, credentials: &Credentials) -> Self {
        let (sender, events) = mpsc::channel();
        let transport = Transport::bind(TransportOptions::new(credentials.secret_key.clone())).unwrap();
        let node = transport.start(EventForwarder(sender)).unwrap();
        let address = endpoint.address.clone();
        node.get_handle().call(move |_, _, io| io.connect(&address, None)).unwrap();
        let Ok(Event::Connected { connection, info }) = events.recv_timeout(CONVERGENCE_TIMEOUT) else {
            panic!("cannot connect to {}", endpoint.address);
        };
        let connection = Self {
            node,
            events,
            id: connection,
            salt: info.salt,
            is_device: endpoint.token.is_some(),
            channel_count: 0,
        };
        if let Some(token) = endpoint.token {
            connection.send_control(ControlMessage::Peer([&[TOKEN_MESSAGE_TAG], &token[..]].concat().into()));
        }
        // A client that the log does not add presents the proof of the last key that it does add.
        let posts = &credentials.identity_log;
        let added_keys = posts.iter().rev().filter_map(|post| match post.kind() {
            Kind::AddKey { key, .. } => Some(*key),
            _ => None,
        });
        let mut keys = [credentials.secret_key.public_key()].into_iter().chain(added_keys);
        let key_proof = keys.find_map(|key| KeyProof::from_posts(posts, &key));
        let hello = Hello::new(Some(credentials.identity), key_proof.as_ref(), 0, connection.salt);
        connection.send_control(ControlMessage::Hello(hello));
        connection
    }

    pub fn run_io(&self, action: impl FnOnce(&mut dyn Io, ConnectionId) + Send + 'static) {
        let id = self.id;
        self.node.get_handle().call(move |_, _, io| action(io, id)).unwrap();
    }

    pub fn send_control(&self, message: ControlMessage) {
        self.run_io(move |io, id| send_control_message(io, id, &message));
    }

    pub fn send_frame(&self, frame: Vec<u8>) {
        self.run_io(move |io, id| io.send(id, &[&frame]));
    }

    /// Returns the first value that `select` makes of a frame, or `None` if the peer closes the connection.
    pub fn wait_for_frame<T>(&self, mut select: impl FnMut(Frame) -> Option<T>) -> Option<T> {
        let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
        loop {
            match self
                .events
                .recv_timeout(deadline.saturating_duration_since(Instant::now()))
                .expect("the peer answers")
            {
                Event::Frame { connection, frame } => match select(Frame::decode(connection, &frame).unwrap()) {
                    Some(value) => return Some(value),
                    None => continue,
                },
                Event::Closed { .. } => return None,
                _ => {}
            }
        }
    }

    /// Opens a channel with an empty checkpoint, which matches every log.
    pub fn open_channel(&mut self, tangle: TangleId, upload: Option<Vec<u8>>) -> ChannelId {
        let channel = ChannelId { connection: self.id, is_opener: true, number: self.channel_count };
        self.channel_count += 1;
        let digest = shorten_digest(&Graph::new(tangle).get_checkpoint(0).digest, &self.salt);
        let tangle = if self.is_device { blind_tangle_id(&tangle, &self.salt) } else { tangle };
        self.run_io(move |io, _| {
            let open = Open {
                tangle,
                count: 0,
                digest,
                window_log2: 22,
                will_send_synced: upload.is_some(),
                features: Features::NONE,
                hint: &[],
            };
            send_channel_message(io, channel, &ChannelMessage::Open(open));
            if let Some(data) = &upload {
                send_channel_message(io, channel, &ChannelMessage::Posts { is_last: true, data });
            }
        });
        channel
    }

    pub fn wait_for_message<T>(
        &self,
        expected: ChannelId,
        mut select: impl FnMut(ChannelMessage) -> Option<T>,
    ) -> Option<T> {
        self.wait_for_frame(|frame| match frame {
            Frame::Channel { channel, body } if channel == expected => select(ChannelMessage::decode(&body).unwrap()),
            _ => None,
        })
    }

    /// Returns every post of `tangle` that the peer serves.
    pub fn download(&mut self, tangle: TangleId) -> Vec<Post> {
        let channel = self.open_channel(tangle, None);
        let (mut decoder, mut posts) = (PostDecoder::new(), Vec::new());
        let read_message = |message: ChannelMessage| match message {
            ChannelMessage::Posts { is_last, data } => {
                posts.extend(decoder.decode(Bytes::copy_from_slice(data)).unwrap());
                if is_last {
                    decoder = PostDecoder::new();
                }
                None
            }
            ChannelMessage::Synced(_) => Some(()),
            ChannelMessage::Close(reason) => panic!("the download ended early: {reason}"),
            _ => None,
        };
        self.wait_for_message(channel, read_message).expect("the connection stays open");
        posts
    }

    /// Sends `data` as a stream of posts, and returns whether the peer processed it rather than refusing it.
    pub fn upload(&mut self, tangle: TangleId, data: Vec<u8>) -> bool {
        let channel = self.open_channel(tangle, Some(data));
        let read_message = |message: ChannelMessage| match message {
            ChannelMessage::Ack { committed_bytes: 1.., .. } => Some(true),
            ChannelMessage::Refuse(_) | ChannelMessage::Close(_) => Some(false),
            _ => None,
        };
        self.wait_for_message(channel, read_message).unwrap_or(false)
    }
}
