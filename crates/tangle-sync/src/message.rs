//! Frames and their encoding: one tag byte, then [postcard](https://postcard.jamesmunns.com/wire-format).

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{PostId, Principal, Receipt, SignedRoster, TangleId};

use crate::node::{ConnectionId, Io, Salt};

const CONTROL_TAG: u8 = 1;
const OPENER_TAG: u8 = 2;
const ACCEPTOR_TAG: u8 = 3;
const BROADCAST_TAG: u8 = 4;
const RELAY_TAG: u8 = 5;

/// A frame that no honest peer of this protocol version sends.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("frame is empty")]
    Empty,
    #[error("frame has the unknown tag {0}")]
    UnknownTag(u8),
    #[error("frame is malformed: {0}")]
    Malformed(#[from] postcard::Error),
}

/// Names a channel at one of its two ends. Each end numbers the channels that it opens and never reuses a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChannelId {
    pub connection: ConnectionId,
    /// Whether this end opened the channel.
    pub is_opener: bool,
    pub number: u64,
}

/// A received frame, decoded as far as routing needs.
#[derive(Debug)]
pub enum Frame {
    Control(ControlMessage),
    /// `body` is an encoded [`ChannelMessage`]. A gateway passes it on with [`send_channel_body`].
    Channel {
        channel: ChannelId,
        body: Bytes,
    },
    /// From a home to a gateway, which passes `body` to every channel of `tangle` on this connection that has received
    /// [`ChannelMessage::Live`], except the channel with the number `origin`, which uploaded the posts.
    Broadcast {
        tangle: TangleId,
        origin: Option<u64>,
        body: Bytes,
    },
    /// A message between relays, or between an operator and a relay, which the relay crate defines.
    Relay(Bytes),
}

impl Frame {
    pub fn decode(connection: ConnectionId, frame: &Bytes) -> Result<Self, FrameError> {
        let (&tag, payload) = frame.split_first().ok_or(FrameError::Empty)?;
        match tag {
            CONTROL_TAG => Ok(Self::Control(postcard::from_bytes(payload)?)),
            OPENER_TAG | ACCEPTOR_TAG => {
                let (number, body) = postcard::take_from_bytes(payload)?;
                let channel = ChannelId { connection, is_opener: tag == ACCEPTOR_TAG, number };
                Ok(Self::Channel { channel, body: frame.slice_ref(body) })
            }
            BROADCAST_TAG => {
                let ((tangle, origin), body) = postcard::take_from_bytes(payload)?;
                Ok(Self::Broadcast { tangle, origin, body: frame.slice_ref(body) })
            }
            RELAY_TAG => Ok(Self::Relay(frame.slice(1..))),
            _ => Err(FrameError::UnknownTag(tag)),
        }
    }
}

/// Names a mailbox: a hash of the secret in an invite.
pub type MailboxId = [u8; 32];

/// A message about a whole connection between a device and its gateway, or between two devices.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlMessage {
    /// A device's first message. Channels may follow it at once.
    Hello {
        /// The sender's identity; `None` while it has none, which permits mailbox messages only.
        identity: Option<TangleId>,
        /// The sender's identity log, from `encode_posts`.
        identity_log: Bytes,
        /// The version of the sender's roster, or 0. A relay with a newer one sends it.
        roster_version: u64,
    },
    /// A gateway's answer to `Hello`, sent again if the status changes.
    Welcome {
        unix_ms: u64,
        status: KeyStatus,
    },
    Roster(SignedRoster),
    /// Asks each home for a receipt as soon as it has these posts on disk. A home forgets the request after some
    /// seconds, so the device repeats it until it has two receipts.
    ReceiptRequest(Vec<(TangleId, PostId)>),
    /// From a relay: its receipt. From a device: evidence that admits the posts that it uploads next.
    Receipt(Receipt),
    MailboxPut {
        mailbox: MailboxId,
        message: Bytes,
    },
    /// Asks for the mailbox's present and future messages. One message may arrive several times.
    MailboxWatch {
        mailbox: MailboxId,
    },
    MailboxMessage {
        mailbox: MailboxId,
        message: Bytes,
    },
    /// The sender declines a request or the connection.
    Refused(Refusal),
    /// A message between two devices, which the device crate defines.
    Peer(Bytes),
}

/// What a server knows of the key that a connection was made with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyStatus {
    Live,
    /// The key may read its identity log, and may upload within the drain window.
    Revoked,
    /// The identity log does not add the key, or `Hello` named no identity.
    Unknown,
}

/// A refusal is not a verdict: the sender keeps its posts and may try again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}; retry in {retry_after:?}")]
pub struct Refusal {
    pub reason: String,
    pub retry_after: Duration,
}

/// A message on one channel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChannelMessage<'a> {
    Open(#[serde(borrow)] Open<'a>),
    /// A device's `Open` as its gateway passes it to a home, with the salt of the device's connection.
    ProxiedOpen {
        open: Open<'a>,
        reader: Reader,
        salt: Salt,
    },
    /// A chunk of a post stream, which counts against the window. After `is_last`, both ends reset their codecs.
    Posts {
        is_last: bool,
        #[serde(serialize_with = "serialize_slice")]
        data: &'a [u8],
    },
    /// Self-contained live posts from a [`Frame::Broadcast`], which do not count against the window.
    BroadcastPosts(#[serde(serialize_with = "serialize_slice")] &'a [u8]),
    Reconcile(#[serde(serialize_with = "serialize_slice")] &'a [u8]),
    /// The sender has sent every post that it held when the channel's difference was known and that `access` permits.
    /// It is repeated when a field changes.
    Synced(SyncStatus),
    /// The receiver has committed the first `committed_bytes` of the `Posts` data and permits `window_bytes` more.
    Ack {
        committed_bytes: u64,
        window_bytes: u64,
    },
    /// Asks for the missing ancestors of held posts.
    Fetch(Vec<PostId>),
    /// From a home to a gateway, which does not pass it on: broadcasts now apply to this channel.
    Live,
    /// The sender discards further posts on this channel. The opposite direction continues.
    Refuse(Refusal),
    Close(CloseReason),
}

/// The first message of a channel.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Open<'a> {
    /// The tangle's ID or, between devices, the result of [`blind_tangle_id`].
    pub tangle: TangleId,
    /// The length of the log prefix that the opener offers as its checkpoint.
    pub count: u32,
    pub digest: ShortDigest,
    /// The binary logarithm of the bytes that the acceptor may send before the first `Ack`.
    pub window_log2: u8,
    /// Whether the opener sends `Synced` even if the checkpoint matches, as it does after posts beyond its checkpoint.
    pub will_send_synced: bool,
    /// Reconciliation data that saves a round trip if the checkpoint does not match; usually empty.
    pub hint: &'a [u8],
}

/// A checkpoint's digest, keyed with the connection's salt so that nobody can prepare a collision.
pub type ShortDigest = [u8; 8];

/// Who reads from a channel, which decides the posts that it may carry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reader {
    /// A relay in the roster, which reads everything.
    Relay,
    /// A live key.
    Key(std::sync::Arc<Principal>),
    /// A revoked key. It reads its own identity log and nothing else.
    RevokedKey { identity: TangleId, key: tangle_core::PublicKey },
}

/// What the sender of [`ChannelMessage::Synced`] lets the receiver read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    Full,
    /// The receiver was removed, and gets its revocation with that post's causal past.
    Removed,
    None,
}

/// The content of [`ChannelMessage::Synced`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncStatus {
    pub access: Access,
    /// Whether the sender has caught up. If not, it claims nothing about missing posts.
    pub is_current: bool,
}

/// Why a channel ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CloseReason {
    #[error("the channel is no longer needed")]
    Finished,
    /// The route, the access or the log changed, or the consumer was slow.
    #[error("the channel must be opened again")]
    Resync,
    #[error("the peer does not follow this tangle")]
    NotFollowed,
    #[error("the channel made no progress before the timeout")]
    TimedOut,
    #[error("the connection was lost")]
    Disconnected,
    #[error("the channel was refused: {0}")]
    Refused(Refusal),
    #[error("protocol violation: {0}")]
    ProtocolViolation(String),
}

impl<'a> ChannelMessage<'a> {
    /// Decodes `body` without copying posts.
    pub fn decode(body: &'a [u8]) -> Result<Self, FrameError> {
        Ok(postcard::from_bytes(body)?)
    }
}

/// Returns the name of `tangle` on a connection between two devices. Only a peer that knows the ID recognizes it.
pub fn blind_tangle_id(tangle: &TangleId, salt: &Salt) -> TangleId {
    TangleId::from(hash_with_salt(salt, b"tangle name", tangle.as_bytes()))
}

/// Returns the form of a checkpoint's `digest` that goes on the wire.
pub fn shorten_digest(digest: &[u8; 32], salt: &Salt) -> ShortDigest {
    let hash = hash_with_salt(salt, b"checkpoint", digest);
    std::array::from_fn(|index| hash[index])
}

fn hash_with_salt(salt: &Salt, domain: &[u8], value: &[u8; 32]) -> [u8; 32] {
    blake3::Hasher::new_keyed(salt).update(domain).update(value).finalize().into()
}

/// Copies `bytes` at once. The derived code gives the same encoding, byte by byte.
fn serialize_slice<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut output = Vec::with_capacity(256);
    tangle_core::append_serialized(value, &mut output);
    output
}

pub fn send_control_message(io: &mut dyn Io, connection: ConnectionId, message: &ControlMessage) {
    io.send(connection, &[&[CONTROL_TAG], &encode_value(message)]);
}

pub fn send_channel_message(io: &mut dyn Io, channel: ChannelId, message: &ChannelMessage) {
    send_channel_body(io, channel, &encode_value(message));
}

/// Sends an encoded [`ChannelMessage`].
#[inline]
pub fn send_channel_body(io: &mut dyn Io, channel: ChannelId, body: &[u8]) {
    let tag = if channel.is_opener { OPENER_TAG } else { ACCEPTOR_TAG };
    let mut buffer = [0; 11];
    let header = postcard::to_slice(&(tag, channel.number), &mut buffer).expect("a tag and a varint take 11 bytes");
    io.send(channel.connection, &[header, body]);
}

/// Sends a [`Frame::Relay`].
pub fn send_relay_message(io: &mut dyn Io, connection: ConnectionId, message: &impl Serialize) {
    io.send(connection, &[&[RELAY_TAG], &encode_value(message)]);
}

pub(crate) fn send_broadcast(
    io: &mut dyn Io,
    connection: ConnectionId,
    tangle: &TangleId,
    origin: Option<u64>,
    body: &[u8],
) {
    io.send(connection, &[&encode_value(&(BROADCAST_TAG, tangle, origin)), body]);
}
