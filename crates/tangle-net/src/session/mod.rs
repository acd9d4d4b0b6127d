//! One connection's byte stream, without sockets or a clock: the version preamble, the Noise handshake and framing.

mod acknowledgements;
mod handshake;
mod record;
mod send_queue;
#[cfg(test)]
mod tests;
mod ticket;
mod x25519;

use std::fmt::Display;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use tangle_core::PublicKey;
use tangle_sync::{DisconnectReason, Salt};

use self::acknowledgements::Acknowledgements;
use self::handshake::Noise;
pub use self::handshake::SessionConfig;
use self::record::{MAX_PLAINTEXT_BYTES, RecordCipher, RecordKind, append_record, get_record_length, parse_record};
use self::send_queue::SendQueue;
pub use self::ticket::SessionTicket;
use crate::buffer_pool::BufferPool;
use crate::frame::{FrameError, decode_frame};
use crate::limits::MAX_EARLY_BYTES;

const PREAMBLE_BYTES: usize = 8;
const PREAMBLE_MAGIC: [u8; 4] = *b"TNGL";

/// What a listener at a connection limit sends instead of its preamble.
pub(crate) const REFUSAL_PREAMBLE: [u8; PREAMBLE_BYTES] = *b"TNGLFULL";

/// The preamble and the header of the first record.
pub(crate) const JOIN_PREFIX_BYTES: usize = PREAMBLE_BYTES + 2;

/// Tells whether a stream that starts with `prefix` joins another connection.
pub(crate) fn is_join_message(prefix: &[u8; JOIN_PREFIX_BYTES]) -> bool {
    prefix.starts_with(&PREAMBLE_MAGIC) && matches!(parse_record(&prefix[PREAMBLE_BYTES..]), Ok((RecordKind::Join, _)))
}

pub(crate) fn describe_failure(cause: impl Display) -> DisconnectReason {
    DisconnectReason::Failed(cause.to_string())
}

#[derive(Debug, thiserror::Error)]
enum SessionError {
    #[error("the handshake failed: {0}")]
    Noise(#[from] snow::Error),
    #[error("the peer has not proved that it holds its key")]
    UnprovenKey,
    #[error("the peer holds key {actual}, but {expected} was expected")]
    UnexpectedKey { actual: PublicKey, expected: PublicKey },
    #[error("the peer does not hold the expected key {0}")]
    WrongKey(PublicKey),
    #[error("the peer sent an unexpected record")]
    UnexpectedRecord,
    #[error("a record failed authentication")]
    ModifiedRecord,
    #[error("the early data exceeds the limit of {MAX_EARLY_BYTES} bytes")]
    TooMuchEarlyData,
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Frame(#[from] FrameError),
}

/// The result of a handshake.
#[derive(Clone, Copy, Debug)]
pub struct PeerInfo {
    pub key: PublicKey,
    pub salt: Salt,
    /// At a client, the ticket for its next connection to this server.
    pub ticket: SessionTicket,
}

pub(crate) type JoinToken = [u8; 32];

impl PeerInfo {
    pub(crate) fn derive_join_token(&self) -> JoinToken {
        blake3::derive_key("tangle v3 join token", &self.salt)
    }
}

/// What [`Session::receive`] decoded.
#[derive(Debug)]
pub enum Received {
    Handshake(PeerInfo),
    Frame(Bytes),
    /// In place of a handshake: the stream belongs to the connection with this token.
    Join(JoinToken),
}

/// How a session starts.
#[derive(Clone, Copy)]
pub enum Role {
    /// Without `is_address_validated`, early data waits until the client has answered.
    Server {
        is_address_validated: bool,
    },
    Client {
        expected_key: Option<PublicKey>,
    },
    /// Sends frames with the first flight. The server acts on them at once if `ticket` is valid and unused.
    EarlyClient {
        server_key: PublicKey,
        ticket: SessionTicket,
    },
}

/// The state that a session drops when its handshake is confirmed.
struct Handshake {
    config: Arc<SessionConfig>,
    role: Role,
    is_preamble_received: bool,
    /// `None` at a server before the client's first message.
    noise: Option<Noise>,
    /// At a server that has answered an IK handshake, the client and its final key, until it uses that key.
    early_client: Option<(PeerInfo, [u8; 32])>,
    early_byte_count: usize,
}

/// An authenticated and encrypted sequence of frames over any reliable byte stream.
#[derive(Default)]
pub struct Session {
    handshake: Option<Box<Handshake>>,
    is_authenticated: bool,
    is_output_finished: bool,
    sending: RecordCipher,
    receiving: RecordCipher,
    /// The preamble and handshake records to send. No buffer holds an allocation while it is empty.
    handshake_output: Vec<u8>,
    send_queue: SendQueue,
    partial_record: Vec<u8>,
    partial_frame: BytesMut,
    acknowledgements: Acknowledgements,
}

impl Session {
    pub fn new(config: Arc<SessionConfig>, role: Role) -> Result<Self, DisconnectReason> {
        let mut session = Self::default();
        let noise = match role {
            Role::Server { .. } => None,
            Role::Client { .. } => Some(session.start_client(&config, None, SessionTicket::default())),
            Role::EarlyClient { server_key, ticket } => Some(session.start_client(&config, Some(&server_key), ticket)),
        };
        let noise = noise.transpose().map_err(describe_failure)?;
        let handshake =
            Handshake { config, role, is_preamble_received: false, noise, early_client: None, early_byte_count: 0 };
        session.handshake = Some(Box::new(handshake));
        Ok(session)
    }

    fn start_client(
        &mut self,
        config: &SessionConfig,
        server_key: Option<&PublicKey>,
        ticket: SessionTicket,
    ) -> Result<Noise, SessionError> {
        let mut noise = Noise::start_client(config, server_key)?;
        let early_key = server_key.map_or([0; 32], |_| rand::random());
        self.handshake_output = config.create_preamble();
        noise.write_message(ticket, early_key, &mut self.handshake_output)?;
        self.sending.set_key(early_key);
        Ok(noise)
    }

    /// Tells whether [`Received::Handshake`] has been delivered.
    pub fn is_authenticated(&self) -> bool {
        self.is_authenticated
    }

    /// Returns the client at a server that has answered its early data. That client may join before its confirmation of the
    /// handshake has arrived.
    pub(crate) fn get_early_client(&self) -> Option<&PeerInfo> {
        self.handshake.as_ref()?.early_client.as_ref().map(|(peer, _)| peer)
    }

    pub(crate) fn is_early_client(&self) -> bool {
        matches!(self.handshake.as_deref(), Some(Handshake { role: Role::EarlyClient { .. }, .. }))
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.send_queue.len()
    }

    pub fn queue_frame(&mut self, parts: &[&[u8]], pool: &mut BufferPool) -> Result<(), DisconnectReason> {
        self.send_queue.push_frame(parts, pool).map_err(describe_failure)
    }

    /// Lets the frame that was queued last overtake the others. It added `encoded_length` to the queued bytes.
    pub fn prioritize_last_frame(&mut self, encoded_length: usize) {
        self.send_queue.prioritize_last_frame(encoded_length);
    }

    pub fn discard_queue(&mut self) {
        self.send_queue = SendQueue::default();
    }

    /// Returns whether [`Session::encrypt`] has output.
    pub fn has_output(&self) -> bool {
        !self.handshake_output.is_empty() || self.count_sendable_bytes() > 0
    }

    fn count_sendable_bytes(&self) -> usize {
        match self.handshake.as_deref() {
            _ if self.is_authenticated => self.send_queue.len(),
            Some(Handshake { role: Role::EarlyClient { .. }, early_byte_count, .. }) => {
                self.send_queue.len().min(MAX_EARLY_BYTES - early_byte_count)
            }
            _ => 0,
        }
    }

    /// Appends the next bytes of the stream to `output`, with at most `max_bytes` of the queued frames.
    pub fn encrypt(&mut self, max_bytes: usize, output: &mut Vec<u8>, pool: &mut BufferPool) {
        output.extend(std::mem::take(&mut self.handshake_output));
        let length = self.count_sendable_bytes().min(max_bytes);
        let kind = match &mut self.handshake {
            Some(handshake) if !self.is_authenticated => {
                handshake.early_byte_count += length;
                RecordKind::EarlyData
            }
            _ => RecordKind::Data,
        };
        self.send_queue.take_bytes(length, pool, |bytes| {
            bytes.chunks(MAX_PLAINTEXT_BYTES).for_each(|plaintext| self.sending.seal_record(kind, plaintext, output));
        });
        self.acknowledgements.record_output(length, self.count_sendable_bytes() > 0);
    }

    /// Appends the record that ends the connection, once all other output has been taken.
    pub(crate) fn finish_output(&mut self, output: &mut Vec<u8>) {
        if !self.has_output() && !std::mem::replace(&mut self.is_output_finished, true) {
            append_record(RecordKind::Close, &[], output);
        }
    }

    /// Consumes bytes of the stream, and passes the completed handshake and each non-empty frame to `deliver`.
    /// The session is unusable after an error.
    pub fn receive(&mut self, mut input: &[u8], mut deliver: impl FnMut(Received)) -> Result<(), DisconnectReason> {
        // A record's plaintext is shorter than the record, so one allocation holds all frames of a read.
        self.partial_frame.reserve(self.partial_record.len() + input.len());
        while !input.is_empty() {
            let length =
                self.get_unit_length(if self.partial_record.is_empty() { input } else { &self.partial_record });
            let (head, rest) = input.split_at((length - self.partial_record.len()).min(input.len()));
            input = rest;
            if head.len() == length {
                self.receive_unit(head, &mut deliver).inspect_err(|_| self.answer_preamble())?;
                continue;
            }
            self.partial_record.extend_from_slice(head);
            if self.partial_record.len() == self.get_unit_length(&self.partial_record) {
                let unit = std::mem::take(&mut self.partial_record);
                self.receive_unit(&unit, &mut deliver).inspect_err(|_| self.answer_preamble())?;
            }
        }
        if self.partial_frame.is_empty() {
            self.partial_frame = BytesMut::new();
        }
        Ok(())
    }

    /// Makes a server that fails before the handshake name its protocol and version. A joining socket gets no preamble.
    fn answer_preamble(&mut self) {
        if let Some(Handshake { config, noise: None, early_client: None, .. }) = self.handshake.as_deref() {
            self.handshake_output = config.create_preamble();
        }
    }

    /// Returns the length of the preamble or record that starts with `prefix`, as far as it is known.
    fn get_unit_length(&self, prefix: &[u8]) -> usize {
        match &self.handshake {
            Some(handshake) if !handshake.is_preamble_received => PREAMBLE_BYTES,
            _ => get_record_length(prefix),
        }
    }

    fn receive_unit(&mut self, unit: &[u8], deliver: &mut impl FnMut(Received)) -> Result<(), DisconnectReason> {
        let Some(handshake) = self.handshake.as_mut().filter(|handshake| !handshake.is_preamble_received) else {
            return self.receive_record(unit, deliver).map_err(|error| match error {
                SessionError::Closed => DisconnectReason::ClosedByPeer,
                error => describe_failure(error),
            });
        };
        handshake.is_preamble_received = true;
        check_preamble(unit, handshake.config.protocol_version)
    }

    fn receive_record(&mut self, record: &[u8], deliver: &mut impl FnMut(Received)) -> Result<(), SessionError> {
        let ((kind, content), previous_length) = (parse_record(record)?, self.partial_frame.len());
        match (kind, self.handshake.as_deref()) {
            (RecordKind::Data, None) | (RecordKind::EarlyData, Some(Handshake { early_client: Some(_), .. })) => {
                self.receiving.open_record(content, &mut self.partial_frame)?;
            }
            (RecordKind::Data, Some(&Handshake { early_client: Some((client, key)), .. })) => {
                self.receiving.set_key(key);
                self.receiving.open_record(content, &mut self.partial_frame)?;
                self.handshake = None;
                self.report_peer(client, deliver);
            }
            (RecordKind::Handshake | RecordKind::EarlyHandshake, Some(Handshake { early_client: None, .. })) => {
                if let Some(peer) = self.receive_handshake(kind, content)? {
                    self.report_peer(peer, deliver);
                }
            }
            (RecordKind::Join, Some(Handshake { noise: None, early_client: None, .. })) => {
                deliver(Received::Join(content.try_into().map_err(|_| SessionError::UnexpectedRecord)?));
            }
            (RecordKind::Close, _) => return Err(SessionError::Closed),
            (RecordKind::WrongKey, Some(Handshake { role: Role::EarlyClient { server_key, .. }, .. })) => {
                return Err(SessionError::WrongKey(*server_key));
            }
            _ => return Err(SessionError::UnexpectedRecord),
        }
        self.acknowledgements.record_input(self.partial_frame.len() - previous_length);
        if let Some(handshake) = self.handshake.as_mut().filter(|_| kind == RecordKind::EarlyData) {
            handshake.early_byte_count += self.partial_frame.len() - previous_length;
            if handshake.early_byte_count > MAX_EARLY_BYTES {
                return Err(SessionError::TooMuchEarlyData);
            }
        }
        while self.is_authenticated
            && let Some(frame) = decode_frame(&mut self.partial_frame)?
        {
            if !frame.is_empty() && !self.acknowledgements.handle_frame(&frame) {
                deliver(Received::Frame(frame));
            }
        }
        Ok(())
    }

    fn report_peer(&mut self, peer: PeerInfo, deliver: &mut impl FnMut(Received)) {
        if !std::mem::replace(&mut self.is_authenticated, true) {
            deliver(Received::Handshake(peer));
        }
    }

    /// Reads and answers a handshake message. Returns the peer once its frames may be delivered.
    fn receive_handshake(&mut self, kind: RecordKind, message: &[u8]) -> Result<Option<PeerInfo>, SessionError> {
        let handshake = self.handshake.as_deref_mut().ok_or(SessionError::UnexpectedRecord)?;
        let noise = match &mut handshake.noise {
            Some(noise) if noise.kind == kind => noise,
            Some(_) => return Err(SessionError::UnexpectedRecord),
            None => {
                self.handshake_output = handshake.config.create_preamble();
                handshake.noise.insert(Noise::start_server(&handshake.config, kind)?)
            }
        };
        let is_early = kind == RecordKind::EarlyHandshake;
        let payload = noise.read_message(message).inspect_err(|_| {
            if is_early && matches!(handshake.role, Role::Server { .. }) {
                append_record(RecordKind::WrongKey, &[], &mut self.handshake_output);
            }
        })?;
        // The client's answer contains its own key, so it checks the server's first.
        if let (
            Role::Client { expected_key: Some(expected) } | Role::EarlyClient { server_key: expected, .. },
            Some(payload),
        ) = (handshake.role, payload)
            && payload.key != expected
        {
            return Err(SessionError::UnexpectedKey { actual: payload.key, expected });
        }
        if !noise.is_finished() {
            let ticket = match handshake.role {
                Role::Server { .. } => handshake.config.lock_ticket_issuer().issue_ticket(),
                _ => SessionTicket::default(),
            };
            noise.write_message(ticket, [0; 32], &mut self.handshake_output)?;
        }
        let Some((payload, keys)) = payload.zip(noise.derive_keys()) else { return Ok(None) };
        let peer = PeerInfo { key: payload.key, salt: keys.salt, ticket: payload.ticket };
        self.sending.set_key(keys.sending);
        if is_early && let Role::Server { is_address_validated } = handshake.role {
            self.receiving.set_key(payload.early_key);
            (handshake.noise, handshake.early_client) = (None, Some((peer, keys.receiving)));
            let is_fresh = handshake.config.lock_ticket_issuer().redeem_ticket(payload.ticket);
            return Ok((is_fresh && is_address_validated).then_some(peer));
        }
        if is_early {
            self.sending.seal_record(RecordKind::Data, &[], &mut self.handshake_output);
        }
        self.receiving.set_key(keys.receiving);
        self.handshake = None;
        Ok(Some(peer))
    }
}

fn check_preamble(preamble: &[u8], local_version: u32) -> Result<(), DisconnectReason> {
    let version = preamble.strip_prefix(&PREAMBLE_MAGIC).and_then(|bytes| bytes.try_into().ok());
    match version.map(u32::from_be_bytes) {
        _ if preamble == REFUSAL_PREAMBLE => {
            Err(describe_failure("the peer is at its connection limit; retry in a few seconds"))
        }
        None => Err(describe_failure("the peer does not use the tangle protocol; check the address and port")),
        Some(peer_version) if peer_version != local_version => {
            Err(DisconnectReason::VersionMismatch { local_version, peer_version })
        }
        Some(_) => Ok(()),
    }
}
