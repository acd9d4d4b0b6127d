//! Ed25519 keys and signatures, verified by the ZIP-215 rules.

use std::fmt;

use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha512};
use zeroize::{Zeroize, Zeroizing};

use crate::base32::{self, ParseError, define_byte_array};

define_byte_array!(
    /// An Ed25519 public key. The bytes need not encode a curve point.
    PublicKey,
    32
);

define_byte_array!(
    /// An Ed25519 signature.
    Signature,
    64
);

impl PublicKey {
    /// Returns whether `signature` is this key's signature of `message`.
    #[must_use]
    pub fn verify(&self, message: &[u8], signature: &Signature) -> bool {
        let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
        VerificationKey::try_from(self.0).is_ok_and(|key| key.verify(&signature, message).is_ok())
    }

    /// Returns whether this is a curve point that is not of small order. Under ZIP-215 anyone can
    /// sign for a small-order key, so such a key authenticates nothing.
    pub fn is_usable(&self) -> bool {
        self.decompress_usable().is_some()
    }

    pub(crate) fn decompress_usable(&self) -> Option<EdwardsPoint> {
        CompressedEdwardsY(self.0).decompress().filter(|point| !point.is_small_order())
    }

    /// Returns the X25519 public key of [`SecretKey::to_x25519`], or `None` if this key is not usable.
    pub fn to_x25519(&self) -> Option<[u8; 32]> {
        Some(self.decompress_usable()?.to_montgomery().to_bytes())
    }
}

/// An Ed25519 signing key. It is erased on drop, and `Debug` shows only its public key.
#[derive(Clone, PartialEq, Eq)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// Derives the key from its 32-byte RFC 8032 seed.
    pub fn from_bytes(seed: [u8; 32]) -> Self {
        Self(SigningKey::from(seed))
    }

    /// Returns the RFC 8032 seed.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.into()
    }

    pub fn generate(rng: &mut (impl rand::CryptoRng + ?Sized)) -> Self {
        let mut seed = [0; 32];
        rng.fill_bytes(&mut seed);
        Self::from_bytes(seed)
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(VerificationKeyBytes::from(&self.0).into())
    }

    /// Returns the X25519 secret key with the same scalar: the first half of the seed's hash, which both curves clamp.
    pub fn to_x25519(&self) -> Zeroizing<[u8; 32]> {
        let expanded_seed = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(Zeroizing::new(self.to_bytes()))));
        Zeroizing::new(std::array::from_fn(|index| expanded_seed[index]))
    }

    /// Signs `message`, which must start with a domain string that no other use of the key shares.
    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(message).to_bytes())
    }

    /// Returns the seed in the text form that `FromStr` parses.
    pub fn to_secret_string(&self) -> String {
        base32::encode_base32(&self.to_bytes())
    }
}

impl Drop for SecretKey {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("SecretKey").field(&self.public_key()).finish()
    }
}

impl std::str::FromStr for SecretKey {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        base32::decode_array(text).map(Self::from_bytes)
    }
}

impl Serialize for SecretKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        base32::serialize_array(&self.to_bytes(), serializer)
    }
}

impl<'de> Deserialize<'de> for SecretKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        base32::deserialize_array(deserializer).map(Self::from_bytes)
    }
}
