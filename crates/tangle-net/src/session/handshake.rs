//! The Noise handshakes, whose static keys are the X25519 forms of the two ends' Ed25519 keys.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use snow::{Builder, HandshakeState};
use tangle_core::{PublicKey, SecretKey};
use tangle_sync::Salt;
use zeroize::Zeroizing;

use super::SessionError;
use super::record::{RecordKind, append_record};
use super::ticket::{SessionTicket, TicketIssuer};
use super::x25519::{KeyPair, Resolver};

/// Exceeds every handshake message.
const MAX_MESSAGE_BYTES: usize = 512;

/// What all sessions of one key share.
pub struct SessionConfig {
    public_key: PublicKey,
    static_pair: KeyPair,
    pub(super) protocol_version: u32,
    ticket_issuer: Mutex<TicketIssuer>,
}

impl SessionConfig {
    pub fn new(secret_key: &SecretKey, protocol_version: u32) -> Arc<Self> {
        Arc::new(Self {
            public_key: secret_key.public_key(),
            static_pair: KeyPair::from_secret(secret_key.to_x25519()),
            protocol_version,
            ticket_issuer: Mutex::new(TicketIssuer::new()),
        })
    }

    pub(super) fn create_preamble(&self) -> Vec<u8> {
        [super::PREAMBLE_MAGIC, self.protocol_version.to_be_bytes()].concat()
    }

    /// Returns all that a client writes to a socket that joins a connection.
    pub(crate) fn create_join_message(&self, token: super::JoinToken) -> Vec<u8> {
        let mut message = self.create_preamble();
        append_record(RecordKind::Join, &token, &mut message);
        message
    }

    pub(super) fn lock_ticket_issuer(&self) -> MutexGuard<'_, TicketIssuer> {
        self.ticket_issuer.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The payload of the handshake message that authenticates its sender.
#[derive(Clone, Copy)]
pub(super) struct Payload {
    pub key: PublicKey,
    /// From a server, a new ticket. From an IK client, the last one that it got.
    pub ticket: SessionTicket,
    /// The key of an IK client's early data, and otherwise zero.
    pub early_key: [u8; 32],
}

pub(super) struct TrafficKeys {
    pub sending: [u8; 32],
    pub receiving: [u8; 32],
    pub salt: Salt,
}

pub(super) struct Noise {
    state: HandshakeState,
    /// The kind of this handshake's records, which names its pattern.
    pub kind: RecordKind,
    public_key: PublicKey,
}

impl Noise {
    /// Starts IK with a `server_key`, and otherwise XX.
    pub fn start_client(config: &SessionConfig, server_key: Option<&PublicKey>) -> Result<Self, SessionError> {
        let Some(server_key) = server_key else {
            return Self::build(config, RecordKind::Handshake, |builder| builder.build_initiator());
        };
        let static_key = server_key.to_x25519().ok_or(SessionError::UnprovenKey)?;
        Self::build(config, RecordKind::EarlyHandshake, |builder| {
            builder.remote_public_key(&static_key)?.build_initiator()
        })
    }

    pub fn start_server(config: &SessionConfig, kind: RecordKind) -> Result<Self, SessionError> {
        Self::build(config, kind, |builder| builder.build_responder())
    }

    fn build(
        config: &SessionConfig,
        kind: RecordKind,
        finish: impl FnOnce(Builder) -> Result<HandshakeState, snow::Error>,
    ) -> Result<Self, SessionError> {
        let name = match kind {
            RecordKind::EarlyHandshake => "Noise_IK_25519_ChaChaPoly_SHA256",
            _ => "Noise_XX_25519_ChaChaPoly_SHA256",
        };
        // The prologue authenticates the preamble's version.
        let preamble = config.create_preamble();
        let builder = Builder::with_resolver(name.parse()?, Box::new(Resolver::new(config.static_pair.clone())));
        let builder = builder.prologue(&preamble)?.local_private_key(&*config.static_pair.secret)?;
        Ok(Self { state: finish(builder)?, kind, public_key: config.public_key })
    }

    /// Appends the next message. The first one of XX is not encrypted, and so has no payload.
    pub fn write_message(
        &mut self,
        ticket: SessionTicket,
        early_key: [u8; 32],
        output: &mut Vec<u8>,
    ) -> Result<(), SessionError> {
        let is_encrypted = !self.state.is_initiator() || self.state.get_remote_static().is_some();
        let payload = Zeroizing::new(
            [&self.public_key.as_bytes()[..], &ticket.number.to_be_bytes(), &ticket.mac, &early_key].concat(),
        );
        let mut message = [0; MAX_MESSAGE_BYTES];
        let length = self.state.write_message(if is_encrypted { &payload } else { &[] }, &mut message)?;
        append_record(self.kind, &message[..length], output);
        Ok(())
    }

    /// Returns the payload if `message` authenticates the peer.
    pub fn read_message(&mut self, message: &[u8]) -> Result<Option<Payload>, SessionError> {
        let mut buffer = Zeroizing::new([0; MAX_MESSAGE_BYTES]);
        let length = self.state.read_message(message, &mut *buffer)?;
        let Some(static_key) = self.state.get_remote_static() else { return Ok(None) };
        let is_proven = |payload: &Payload| payload.key.to_x25519().is_some_and(|key| key == static_key);
        decode_payload(&buffer[..length]).filter(is_proven).map(Some).ok_or(SessionError::UnprovenKey)
    }

    pub fn is_finished(&self) -> bool {
        self.state.is_handshake_finished()
    }

    /// Returns `None` until the last message has been written or read.
    pub fn derive_keys(&mut self) -> Option<TrafficKeys> {
        let (client_key, server_key) = self.is_finished().then(|| self.state.dangerously_get_raw_split())?;
        let salt = blake3::derive_key("tangle v3 connection salt", [client_key, server_key].as_flattened());
        let (sending, receiving) =
            if self.state.is_initiator() { (client_key, server_key) } else { (server_key, client_key) };
        Some(TrafficKeys { sending, receiving, salt })
    }
}

/// Ignores further bytes, which a later release may add.
fn decode_payload(bytes: &[u8]) -> Option<Payload> {
    let (key, bytes) = bytes.split_first_chunk()?;
    let (number, bytes) = bytes.split_first_chunk()?;
    let (mac, bytes) = bytes.split_first_chunk()?;
    Some(Payload {
        key: PublicKey::from_bytes(*key),
        ticket: SessionTicket { number: u64::from_be_bytes(*number), mac: *mac },
        early_key: *bytes.first_chunk()?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a server accepts the first IK message of a client that holds `secret_key` and names `key`.
    fn is_accepted(secret_key: &SecretKey, key: PublicKey) -> bool {
        let server_key = SecretKey::from_bytes([2; 32]);
        let mut client =
            Noise::start_client(&SessionConfig::new(secret_key, 1), Some(&server_key.public_key())).unwrap();
        let mut record = Vec::new();
        client.public_key = key;
        client.write_message(SessionTicket::default(), [0; 32], &mut record).unwrap();
        let mut server = Noise::start_server(&SessionConfig::new(&server_key, 1), client.kind).unwrap();
        server.read_message(&record[2..]).is_ok()
    }

    #[test]
    fn a_peer_can_name_only_the_key_that_it_holds() {
        let secret_key = SecretKey::from_bytes([1; 32]);
        assert!(is_accepted(&secret_key, secret_key.public_key()));
        assert!(!is_accepted(&secret_key, SecretKey::from_bytes([3; 32]).public_key()));
    }

    #[test]
    fn a_small_order_key_is_refused() {
        // Every key exchange with the neutral point gives zero, so anyone could complete a handshake for it.
        let key = PublicKey::from_bytes(std::array::from_fn(|index| u8::from(index == 0)));
        let secret_key = SecretKey::from_bytes([1; 32]);
        assert_eq!(key.to_x25519(), None);
        assert!(!is_accepted(&secret_key, key));
        assert!(Noise::start_client(&SessionConfig::new(&secret_key, 1), Some(&key)).is_err());
    }
}
