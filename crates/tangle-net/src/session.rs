//! One connection's byte stream, without the socket: the version preamble, TLS and framing.

use std::fmt::Display;
use std::io::{BufRead, Write};
use std::net::IpAddr;

use bytes::{Buf, Bytes, BytesMut};
use tangle_core::PublicKey;
use tangle_sync::{ConnectionInfo, DisconnectReason};

use crate::buffer_pool::BufferPool;
use crate::frame::{decode_frame, encode_frame};
use crate::limits::WRITE_CHUNK_BYTES;
use crate::tls::{TlsConfig, parse_public_key};

const PREAMBLE_BYTES: usize = 8;
const PREAMBLE_MAGIC: [u8; 4] = *b"TNGL";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-tangle-salt";

/// What a listener at a connection limit sends instead of its preamble.
pub(crate) const REFUSAL_PREAMBLE: [u8; PREAMBLE_BYTES] = *b"TNGLFULL";

pub(crate) fn describe_failure(cause: impl Display) -> DisconnectReason {
    DisconnectReason::Failed(cause.to_string())
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Inbound,
    Outbound { expected_key: Option<PublicKey> },
}

/// What [`Session::receive`] decoded.
pub(crate) enum Received {
    Handshake(ConnectionInfo),
    Frame(Bytes),
}

pub(crate) struct Session {
    tls: Box<rustls::Connection>,
    direction: Direction,
    protocol_version: u32,
    is_preamble_sent: bool,
    peer_preamble: [u8; PREAMBLE_BYTES],
    peer_preamble_length: usize,
    is_authenticated: bool,
    has_failed: bool,
    /// Encoded frames that are not yet encrypted. Both buffers hold no allocation while they are empty.
    send_queue: BytesMut,
    partial_frame: BytesMut,
}

impl Session {
    pub fn new(config: &TlsConfig, protocol_version: u32, direction: Direction) -> Result<Self, DisconnectReason> {
        let mut tls: rustls::Connection = match direction {
            Direction::Inbound => config.create_server().map_err(describe_failure)?.into(),
            Direction::Outbound { .. } => config.create_client().map_err(describe_failure)?.into(),
        };
        tls.set_buffer_limit(None);
        Ok(Self {
            tls: Box::new(tls),
            direction,
            protocol_version,
            is_preamble_sent: false,
            peer_preamble: [0; PREAMBLE_BYTES],
            peer_preamble_length: 0,
            is_authenticated: false,
            has_failed: false,
            send_queue: BytesMut::new(),
            partial_frame: BytesMut::new(),
        })
    }

    pub fn is_authenticated(&self) -> bool {
        self.is_authenticated
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.send_queue.len()
    }

    pub fn queue_frame(&mut self, parts: &[&[u8]], pool: &mut BufferPool) -> Result<(), DisconnectReason> {
        if self.send_queue.is_empty() {
            self.send_queue = pool.take_buffer();
        }
        encode_frame(parts, &mut self.send_queue).map_err(describe_failure)
    }

    pub fn discard_queue(&mut self) {
        self.send_queue = BytesMut::new();
    }

    /// Returns whether [`Session::encrypt`] has output.
    pub fn has_output(&self) -> bool {
        self.is_preamble_due() || self.is_tls_output_due() || (self.is_authenticated && !self.send_queue.is_empty())
    }

    /// A listener answers the peer's preamble, so that its own shares a packet with its handshake flight.
    fn is_preamble_due(&self) -> bool {
        let is_outbound = matches!(self.direction, Direction::Outbound { .. });
        !self.is_preamble_sent && (is_outbound || self.peer_preamble_length == PREAMBLE_BYTES)
    }

    /// A client that rejects the server's key withholds its last flight, which contains its own key.
    fn is_tls_output_due(&self) -> bool {
        self.tls.wants_write() && (self.is_authenticated || !self.has_failed)
    }

    /// Appends the next bytes for the socket to `output`.
    pub fn encrypt(&mut self, output: &mut Vec<u8>, pool: &mut BufferPool) -> std::io::Result<()> {
        if self.is_preamble_due() {
            self.is_preamble_sent = true;
            output.extend(PREAMBLE_MAGIC);
            output.extend(self.protocol_version.to_be_bytes());
        }
        if self.is_authenticated && !self.send_queue.is_empty() {
            let length = self.send_queue.len().min(WRITE_CHUNK_BYTES);
            self.tls.writer().write_all(&self.send_queue[..length])?;
            self.send_queue.advance(length);
            if self.send_queue.is_empty() {
                pool.return_buffer(std::mem::take(&mut self.send_queue));
            }
        }
        while self.is_tls_output_due() {
            self.tls.write_tls(output)?;
        }
        Ok(())
    }

    /// Consumes bytes from the socket, and passes the completed handshake and each non-empty frame to `deliver`.
    pub fn receive(
        &mut self,
        input: &[u8],
        remote_ip: IpAddr,
        deliver: impl FnMut(Received),
    ) -> Result<(), DisconnectReason> {
        let result = self.receive_preamble(input).and_then(|records| self.receive_records(records, remote_ip, deliver));
        self.has_failed |= result.is_err();
        if self.partial_frame.is_empty() {
            self.partial_frame = BytesMut::new();
        }
        result
    }

    /// Returns the part of `input` that follows the preamble.
    fn receive_preamble<'a>(&mut self, input: &'a [u8]) -> Result<&'a [u8], DisconnectReason> {
        let missing = &mut self.peer_preamble[self.peer_preamble_length..];
        if missing.is_empty() {
            return Ok(input);
        }
        let (head, rest) = input.split_at(missing.len().min(input.len()));
        missing[..head.len()].copy_from_slice(head);
        self.peer_preamble_length += head.len();
        if self.peer_preamble_length < PREAMBLE_BYTES {
            return Ok(rest);
        }
        let [magic @ .., a, b, c, d] = self.peer_preamble;
        let peer_version = u32::from_be_bytes([a, b, c, d]);
        if self.peer_preamble == REFUSAL_PREAMBLE {
            Err(describe_failure("the peer is at its connection limit; retry in a few seconds"))
        } else if magic != PREAMBLE_MAGIC {
            Err(describe_failure("the peer does not use the tangle protocol; check the address and port"))
        } else if peer_version != self.protocol_version {
            Err(DisconnectReason::VersionMismatch { local_version: self.protocol_version, peer_version })
        } else {
            Ok(rest)
        }
    }

    fn receive_records(
        &mut self,
        mut input: &[u8],
        remote_ip: IpAddr,
        mut deliver: impl FnMut(Received),
    ) -> Result<(), DisconnectReason> {
        // A record's plaintext is shorter than the record, so one allocation usually holds all frames of a read.
        self.partial_frame.reserve(input.len());
        while !input.is_empty() {
            self.tls.read_tls(&mut input).map_err(describe_failure)?;
            let state =
                self.tls.process_new_packets().map_err(|error| describe_failure(format!("TLS failed: {error}")))?;
            if !self.is_authenticated && !self.tls.is_handshaking() {
                deliver(Received::Handshake(self.authenticate_peer(remote_ip)?));
                self.is_authenticated = true;
            }
            let mut reader = self.tls.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                let length = chunk.len();
                self.partial_frame.extend_from_slice(chunk);
                reader.consume(length);
            }
            while let Some(frame) = decode_frame(&mut self.partial_frame).map_err(describe_failure)? {
                if !frame.is_empty() {
                    deliver(Received::Frame(frame));
                }
            }
            if state.peer_has_closed() {
                return Err(DisconnectReason::ClosedByPeer);
            }
        }
        Ok(())
    }

    fn authenticate_peer(&self, remote_ip: IpAddr) -> Result<ConnectionInfo, DisconnectReason> {
        if self.tls.alpn_protocol().is_none() {
            return Err(describe_failure("the peer's TLS handshake names no protocol version"));
        }
        let key_der = self.tls.peer_certificates().and_then(<[_]>::first);
        let key_der = key_der.ok_or_else(|| describe_failure("the peer presented no key"))?;
        let peer_key = parse_public_key(key_der).map_err(describe_failure)?;
        if let Direction::Outbound { expected_key: Some(expected_key) } = self.direction
            && expected_key != peer_key
        {
            return Err(describe_failure(format!("the peer holds key {peer_key}, but {expected_key} was expected")));
        }
        let salt = self.tls.export_keying_material([0; 32], EXPORTER_LABEL, None).map_err(describe_failure)?;
        let is_outbound = matches!(self.direction, Direction::Outbound { .. });
        Ok(ConnectionInfo { peer_key, is_outbound, remote_ip, salt })
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tangle_core::SecretKey;

    use super::*;

    const IP: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

    fn create_session(seed: u8, direction: Direction) -> Session {
        Session::new(&TlsConfig::new(&SecretKey::from_bytes([seed; 32]), 1).unwrap(), 1, direction).unwrap()
    }

    fn take_flight(session: &mut Session) -> Vec<u8> {
        let mut flight = Vec::new();
        session.encrypt(&mut flight, &mut BufferPool::default()).unwrap();
        flight
    }

    /// Passes one flight to `receiver` a byte at a time.
    fn transfer_flight(sender: &mut Session, receiver: &mut Session) -> Result<Vec<Received>, DisconnectReason> {
        let mut received = Vec::new();
        for byte in take_flight(sender) {
            receiver.receive(&[byte], IP, |item| received.push(item))?;
        }
        Ok(received)
    }

    #[test]
    fn first_frame_arrives_with_the_third_flight() {
        let mut client = create_session(1, Direction::Outbound { expected_key: None });
        let mut server = create_session(2, Direction::Inbound);
        client.queue_frame(&[b"hello"], &mut BufferPool::default()).unwrap();
        assert!(transfer_flight(&mut client, &mut server).unwrap().is_empty());
        assert!(matches!(transfer_flight(&mut server, &mut client).unwrap()[..], [Received::Handshake(_)]));
        let received = transfer_flight(&mut client, &mut server).unwrap();
        assert!(matches!(&received[..], [Received::Handshake(_), Received::Frame(frame)] if frame == &b"hello"[..]));
    }

    #[test]
    fn client_sends_nothing_more_to_an_unexpected_key() {
        let expected_key = Some(SecretKey::from_bytes([3; 32]).public_key());
        let mut client = create_session(1, Direction::Outbound { expected_key });
        let mut server = create_session(2, Direction::Inbound);
        client.queue_frame(&[b"secret"], &mut BufferPool::default()).unwrap();
        transfer_flight(&mut client, &mut server).unwrap();
        assert!(transfer_flight(&mut server, &mut client).is_err());
        assert_eq!(take_flight(&mut client), b"");
    }

    #[test]
    fn modified_record_is_refused() {
        let mut client = create_session(1, Direction::Outbound { expected_key: None });
        let mut server = create_session(2, Direction::Inbound);
        transfer_flight(&mut client, &mut server).unwrap();
        transfer_flight(&mut server, &mut client).unwrap();
        transfer_flight(&mut client, &mut server).unwrap();
        client.queue_frame(&[b"hello"], &mut BufferPool::default()).unwrap();
        let mut flight = take_flight(&mut client);
        flight[7] ^= 1;
        assert!(server.receive(&flight, IP, |_| panic!("a modified frame was delivered")).is_err());
    }
}
