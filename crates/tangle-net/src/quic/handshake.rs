//! Takes the place of TLS in QUIC: it exchanges the transport parameters, and gives each packet a checksum.
//!
//! The session inside the stream authenticates and encrypts. As with TCP, an attacker on the path can see the packet
//! headers and end the connection, and nothing more.

use std::any::Any;
use std::sync::Arc;

use bytes::BytesMut;
use quinn_proto::crypto::{
    self, CryptoError, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, UnsupportedVersion,
};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectError, ConnectionId, Side, TransportError, TransportErrorCode};

const CHECKSUM_BYTES: usize = 4;
const MAX_HANDSHAKE_BYTES: usize = 1024;

/// What a client assumes until the server answers: one stream, and the window of that stream and of the connection.
/// Quinn does not raise an open stream's window to the server's actual one, so the two must be equal.
const ASSUMED_SERVER_PARAMETERS: [u8; 15] = {
    let [a, b, c, d] = (0b10 << 30 | crate::limits::QUIC_SERVER_WINDOW_BYTES).to_be_bytes();
    [0x08, 1, 1, 0x06, 4, a, b, c, d, 0x04, 4, a, b, c, d]
};

pub(super) struct ParameterExchangeConfig;

impl crypto::ClientConfig for ParameterExchangeConfig {
    fn start_session(
        self: Arc<Self>,
        _version: u32,
        _server_name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn crypto::Session>, ConnectError> {
        Ok(Box::new(ParameterExchange::new(Side::Client, parameters)))
    }
}

impl crypto::ServerConfig for ParameterExchangeConfig {
    fn initial_keys(&self, _version: u32, _id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        Ok(create_keys())
    }

    /// No server sends a Retry packet.
    fn retry_tag(&self, _version: u32, _id: &ConnectionId, _packet: &[u8]) -> [u8; 16] {
        [0; 16]
    }

    fn start_session(self: Arc<Self>, _version: u32, parameters: &TransportParameters) -> Box<dyn crypto::Session> {
        Box::new(ParameterExchange::new(Side::Server, parameters))
    }
}

/// Each end sends its parameters, after their length as a `u16`, in an Initial packet, and one byte in a Handshake packet.
struct ParameterExchange {
    side: Side,
    /// Empty once they are written.
    local_parameters: Vec<u8>,
    /// How many of the Handshake keys and the 1-RTT keys have been returned.
    key_count: u8,
    input: Vec<u8>,
}

impl ParameterExchange {
    fn new(side: Side, parameters: &TransportParameters) -> Self {
        let mut encoded = Vec::new();
        parameters.write(&mut encoded);
        let local_parameters = [&(encoded.len() as u16).to_be_bytes()[..], &encoded].concat();
        Self { side, local_parameters, key_count: 0, input: Vec::new() }
    }

    /// Returns the peer's parameters if they are complete, and what follows them.
    fn split_input(&self) -> Option<(&[u8], &[u8])> {
        let (length, rest) = self.input.split_first_chunk()?;
        rest.split_at_checked(u16::from_be_bytes(*length).into())
    }
}

impl crypto::Session for ParameterExchange {
    fn initial_keys(&self, _id: &ConnectionId, _side: Side) -> Keys {
        create_keys()
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        None
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        None
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        Some((Box::new(Checksum), Box::new(Checksum)))
    }

    fn early_data_accepted(&self) -> Option<bool> {
        Some(true)
    }

    fn is_handshaking(&self) -> bool {
        self.split_input().is_none_or(|(_, rest)| rest.is_empty())
    }

    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        if self.input.len() + bytes.len() > MAX_HANDSHAKE_BYTES {
            return Err(TransportErrorCode::CRYPTO_BUFFER_EXCEEDED.into());
        }
        self.input.extend_from_slice(bytes);
        Ok(false)
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        let assumed = self.side.is_client().then_some(&ASSUMED_SERVER_PARAMETERS[..]);
        let encoded = self.split_input().map(|(parameters, _)| parameters).or(assumed);
        Ok(encoded.map(|mut encoded| TransportParameters::read(self.side, &mut encoded)).transpose()?)
    }

    fn write_handshake(&mut self, output: &mut Vec<u8>) -> Option<Keys> {
        let has_peer_parameters = self.split_input().is_some();
        if has_peer_parameters || self.side.is_client() {
            output.extend(std::mem::take(&mut self.local_parameters));
        }
        match self.key_count {
            0 if has_peer_parameters => {}
            1 if self.side.is_server() || !self.is_handshaking() => output.push(0),
            _ => return None,
        }
        self.key_count += 1;
        Some(create_keys())
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        Some(create_keys().packet)
    }

    fn is_valid_retry(&self, _id: &ConnectionId, _header: &[u8], _payload: &[u8]) -> bool {
        false
    }

    fn export_keying_material(&self, _: &mut [u8], _: &[u8], _: &[u8]) -> Result<(), ExportKeyingMaterialError> {
        Err(ExportKeyingMaterialError)
    }
}

fn create_keys() -> Keys {
    Keys {
        header: KeyPair { local: Box::new(Checksum), remote: Box::new(Checksum) },
        packet: KeyPair { local: Box::new(Checksum), remote: Box::new(Checksum) },
    }
}

/// A CRC-32 in place of encryption, so that a damaged packet is retransmitted instead of ending the session.
struct Checksum;

impl PacketKey for Checksum {
    fn encrypt(&self, _number: u64, packet: &mut [u8], _header_length: usize) {
        let (content, checksum) = packet.split_at_mut(packet.len() - CHECKSUM_BYTES);
        checksum.copy_from_slice(&crc32fast::hash(content).to_be_bytes());
    }

    fn decrypt(&self, _number: u64, header: &[u8], payload: &mut BytesMut) -> Result<(), CryptoError> {
        let (content, checksum) = payload.split_last_chunk().ok_or(CryptoError)?;
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(header);
        hasher.update(content);
        if hasher.finalize() != u32::from_be_bytes(*checksum) {
            return Err(CryptoError);
        }
        payload.truncate(payload.len() - CHECKSUM_BYTES);
        Ok(())
    }

    fn tag_len(&self) -> usize {
        CHECKSUM_BYTES
    }

    fn confidentiality_limit(&self) -> u64 {
        u64::MAX
    }

    fn integrity_limit(&self) -> u64 {
        u64::MAX
    }
}

impl HeaderKey for Checksum {
    fn decrypt(&self, _number_offset: usize, _packet: &mut [u8]) {}

    fn encrypt(&self, _number_offset: usize, _packet: &mut [u8]) {}

    fn sample_size(&self) -> usize {
        0
    }
}
