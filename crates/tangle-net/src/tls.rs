//! TLS 1.3 with mutual authentication by Ed25519 raw public keys (RFC 7250).

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, ServerConnection, SignatureScheme,
};
use tangle_core::{PublicKey, SecretKey, Signature};

/// The DER of an Ed25519 `SubjectPublicKeyInfo`, up to the 32 bytes of the key (RFC 8410).
const PUBLIC_KEY_PREFIX: [u8; 12] = *b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// The DER of an Ed25519 PKCS #8 key, up to the 32 bytes of the seed (RFC 8410).
const SECRET_KEY_PREFIX: [u8; 16] = *b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The TLS settings of one key, for both roles. Benchmarks use it for baselines with the same cryptography.
#[derive(Clone)]
pub struct TlsConfig {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl TlsConfig {
    pub fn new(secret_key: &SecretKey, protocol_version: u32) -> Result<Self, Error> {
        #[allow(deprecated, reason = "ring has no post-quantum key exchange; see journal/transport.md")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![
                ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
                ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
            ],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let secret_der = PrivatePkcs8KeyDer::from([&SECRET_KEY_PREFIX[..], &secret_key.to_bytes()].concat());
        let public_der = [&PUBLIC_KEY_PREFIX[..], secret_key.public_key().as_bytes()].concat();
        let key = Arc::new(CertifiedKey::new(vec![public_der.into()], ring::sign::any_eddsa_type(&secret_der)?));
        let verifier = Arc::new(RawKeyVerifier);
        // The preamble is not authenticated. ALPN repeats its version inside the signed transcript.
        let protocols = vec![format!("tangle/{protocol_version}").into_bytes()];

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
        client.alpn_protocols = protocols.clone();
        client.enable_sni = false;
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.alpn_protocols = protocols;
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }

    pub fn create_client(&self) -> Result<ClientConnection, Error> {
        // The name is neither sent nor checked: the peer's key identifies it.
        ClientConnection::new(self.client.clone(), ServerName::from(std::net::Ipv4Addr::UNSPECIFIED))
    }

    pub fn create_server(&self) -> Result<ServerConnection, Error> {
        ServerConnection::new(self.server.clone())
    }
}

pub(crate) fn parse_public_key(der: &[u8]) -> Result<PublicKey, Error> {
    let key = der.strip_prefix(&PUBLIC_KEY_PREFIX).and_then(|key| <[u8; 32]>::try_from(key).ok());
    key.map(PublicKey::from_bytes).ok_or(Error::InvalidCertificate(CertificateError::BadEncoding))
}

/// Uses the code that verifies posts, which takes half the time of ring's. That code accepts small-order keys, for which
/// anyone can sign.
fn verify_signature(
    message: &[u8],
    key: &PublicKey,
    scheme: SignatureScheme,
    signature: &[u8],
) -> Result<HandshakeSignatureValid, Error> {
    match signature.try_into().map(Signature) {
        Ok(signature) if scheme == SignatureScheme::ED25519 && key.is_usable() && key.verify(message, &signature) => {
            Ok(HandshakeSignatureValid::assertion())
        }
        _ => Err(Error::InvalidCertificate(CertificateError::BadSignature)),
    }
}

/// Accepts any Ed25519 key whose holder signs the transcript. The node decides what that key may do.
#[derive(Debug)]
struct RawKeyVerifier;

/// Implements the methods that rustls's client and server verifier traits declare identically.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_signature(message, &parse_public_key(key)?, signature.scheme, signature.signature())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    implement_signature_verification!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_public_key(key).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for RawKeyVerifier {
    implement_signature_verification!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(key).map(|_| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_keys_own_ed25519_signature_of_the_transcript_is_accepted() {
        let (key, other_key) = (SecretKey::from_bytes([1; 32]), SecretKey::from_bytes([2; 32]));
        let is_valid =
            |scheme, signature: &[u8]| verify_signature(b"transcript", &key.public_key(), scheme, signature).is_ok();
        let signature = key.sign(b"transcript").0;
        assert!(is_valid(SignatureScheme::ED25519, &signature));
        assert!(!is_valid(SignatureScheme::ED448, &signature));
        assert!(!is_valid(SignatureScheme::ED25519, &signature[1..]));
        assert!(!is_valid(SignatureScheme::ED25519, &key.sign(b"other").0));
        assert!(!is_valid(SignatureScheme::ED25519, &other_key.sign(b"transcript").0));
    }

    #[test]
    fn a_small_order_key_is_refused() {
        // The neutral point as the key and as R, with s = 0, satisfies the verification equation for every message.
        let signature = Signature(std::array::from_fn(|index| u8::from(index == 0)));
        let key = PublicKey::from_bytes(*signature.0.first_chunk().unwrap());
        assert!(key.verify(b"transcript", &signature));
        assert!(verify_signature(b"transcript", &key, SignatureScheme::ED25519, &signature.0).is_err());
    }
}
