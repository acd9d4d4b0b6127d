//! Frames: one tag byte, then [postcard](https://postcard.jamesmunns.com/wire-format).

use std::cell::Cell;

use bytes::Bytes;
use serde::Serialize;
use tangle_core::TangleId;

use super::{ChannelMessage, ControlMessage};
use crate::node::{ConnectionId, Io};

const CONTROL_TAG: u8 = 1;
pub(super) const OPENER_TAG: u8 = 2;
pub(super) const ACCEPTOR_TAG: u8 = 3;
pub(super) const BROADCAST_TAG: u8 = 4;
const RELAY_TAG: u8 = 5;
pub(super) const BULK_BROADCAST_TAG: u8 = 6;

const MAX_SPARE_BUFFER_BYTES: usize = 16 << 10;

/// A frame that no honest peer of this protocol version sends.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("frame is empty")]
    Empty,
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
        /// The priority that the posts got when they reached the home.
        is_bulk: bool,
        body: Bytes,
    },
    /// A message between relays, or between an operator and a relay, which the relay crate defines.
    Relay(Bytes),
    /// A frame or control message of a later release, which the receiver skips.
    Unknown,
}

impl Frame {
    pub fn is_channel_frame(frame: &[u8]) -> bool {
        matches!(frame.first(), Some(&(OPENER_TAG | ACCEPTOR_TAG)))
    }

    pub fn decode(connection: ConnectionId, frame: &Bytes) -> Result<Self, FrameError> {
        let (&tag, payload) = frame.split_first().ok_or(FrameError::Empty)?;
        match tag {
            CONTROL_TAG => Ok(match postcard::from_bytes(payload)? {
                ControlMessage::Unknown => Self::Unknown,
                message => Self::Control(message),
            }),
            OPENER_TAG | ACCEPTOR_TAG => {
                let (number, body) = postcard::take_from_bytes(payload)?;
                let channel = ChannelId { connection, is_opener: tag == ACCEPTOR_TAG, number };
                Ok(Self::Channel { channel, body: frame.slice_ref(body) })
            }
            tag @ (BROADCAST_TAG | BULK_BROADCAST_TAG) => {
                let ((tangle, origin), body) = postcard::take_from_bytes(payload)?;
                Ok(Self::Broadcast { tangle, origin, is_bulk: tag == BULK_BROADCAST_TAG, body: frame.slice_ref(body) })
            }
            RELAY_TAG => Ok(Self::Relay(frame.slice(1..))),
            _ => Ok(Self::Unknown),
        }
    }
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut output = Vec::with_capacity(256);
    tangle_core::append_serialized(value, &mut output);
    output
}

/// A buffer whose allocation the thread's next message reuses. A new one would mostly miss the CPU cache.
struct EncodedMessage(Vec<u8>);

thread_local! {
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

impl EncodedMessage {
    fn new(value: &impl Serialize) -> Self {
        let mut buffer = SPARE_BUFFER.take();
        buffer.clear();
        tangle_core::append_serialized(value, &mut buffer);
        Self(buffer)
    }
}

impl Drop for EncodedMessage {
    fn drop(&mut self) {
        if self.0.capacity() <= MAX_SPARE_BUFFER_BYTES {
            SPARE_BUFFER.set(std::mem::take(&mut self.0));
        }
    }
}

pub fn send_control_message(io: &mut dyn Io, connection: ConnectionId, message: &ControlMessage) {
    io.send(connection, &[&[CONTROL_TAG], &EncodedMessage::new(message).0]);
}

/// See [`Io::send_urgent`].
pub fn send_urgent_message(io: &mut dyn Io, connection: ConnectionId, message: &ControlMessage) {
    io.send_urgent(connection, &[&[CONTROL_TAG], &EncodedMessage::new(message).0]);
}

pub fn send_channel_message(io: &mut dyn Io, channel: ChannelId, message: &ChannelMessage) {
    send_channel_body(io, channel, &EncodedMessage::new(message).0);
}

/// Sends an encoded [`ChannelMessage`].
#[inline]
pub fn send_channel_body(io: &mut dyn Io, channel: ChannelId, body: &[u8]) {
    io.send(channel.connection, &[encode_channel_header(channel, &mut [0; 11]), body]);
}

/// See [`Io::send_batched`].
pub fn send_batched_channel_message(io: &mut dyn Io, channel: ChannelId, message: &ChannelMessage) {
    io.send_batched(
        channel.connection,
        &[encode_channel_header(channel, &mut [0; 11]), &EncodedMessage::new(message).0],
    );
}

#[inline]
fn encode_channel_header(channel: ChannelId, buffer: &mut [u8; 11]) -> &[u8] {
    let tag = if channel.is_opener { OPENER_TAG } else { ACCEPTOR_TAG };
    postcard::to_slice(&(tag, channel.number), buffer).expect("a tag and a varint take 11 bytes")
}

/// See [`Io::send_urgent`].
pub fn send_urgent_relay_message(io: &mut dyn Io, connection: ConnectionId, message: &impl Serialize) {
    io.send_urgent(connection, &[&[RELAY_TAG], &EncodedMessage::new(message).0]);
}

/// See [`Io::send_batched`].
pub fn send_batched_relay_message(io: &mut dyn Io, connection: ConnectionId, message: &impl Serialize) {
    io.send_batched(connection, &[&[RELAY_TAG], &EncodedMessage::new(message).0]);
}

/// Sends a [`Frame::Relay`].
pub fn send_relay_message(io: &mut dyn Io, connection: ConnectionId, message: &impl Serialize) {
    io.send(connection, &[&[RELAY_TAG], &EncodedMessage::new(message).0]);
}

pub(crate) fn send_broadcast(
    io: &mut dyn Io,
    connection: ConnectionId,
    tangle: &TangleId,
    origin: Option<u64>,
    is_bulk: bool,
    body: &[u8],
) {
    let tag = if is_bulk { BULK_BROADCAST_TAG } else { BROADCAST_TAG };
    io.send(connection, &[&EncodedMessage::new(&(tag, tangle, origin)).0, body]);
}
