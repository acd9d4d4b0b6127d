//! An epoch's secret, its commitment, and the two ways in which it travels: an envelope and a link.

use std::fmt;

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use crate::envelope::seal_with_ephemeral_seed;
use crate::limits::MAX_ENVELOPE_TRIALS;
use crate::{IdentityId, PublicKey, SecretKey, TangleId, open_envelope};

/// The start of the recipient's public key, which precedes an envelope.
const HINT_BYTES: usize = 4;
/// The hint, the encapsulated key, the secret and the authentication tag.
const ENVELOPE_BYTES: usize = HINT_BYTES + 32 + 32 + 16;
/// The secret of an earlier epoch, and the authentication tag.
pub const LINK_BYTES: usize = 32 + 16;

/// The random secret of an epoch. It is erased on drop, and `Debug` hides it.
#[derive(Clone, Serialize, Deserialize)]
pub struct EpochSecret([u8; 32]);

/// Where an epoch is announced, and by whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochOrigin {
    pub tangle: TangleId,
    pub identity: IdentityId,
    pub key: PublicKey,
}

/// What an announcement states. `origin` must come from its header, so that a copied commitment matches no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub origin: EpochOrigin,
    pub commitment: [u8; 32],
}

impl EpochSecret {
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        let mut secret = Self([0; 32]);
        rng.fill_bytes(&mut secret.0);
        secret
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Returns the person's encryption key pair for an identity epoch. It never signs.
    pub fn derive_identity_key(&self) -> SecretKey {
        SecretKey::from_bytes(*self.derive_key("tangle v1 identity epoch key", &[]))
    }

    /// Returns a secret that only a holder of both `self` and `other` can derive.
    pub(super) fn combine_with(&self, other: &Self) -> Self {
        Self(*self.derive_key("tangle v1 epoch escrow key", std::slice::from_ref(&other.0)))
    }

    /// Each `context` has a fixed number of `fields`, so the hashed bytes are unambiguous.
    pub(super) fn derive_key(&self, context: &str, fields: &[[u8; 32]]) -> Zeroizing<[u8; 32]> {
        let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(context));
        Zeroizing::new(hasher.update(&self.0).update(fields.as_flattened()).finalize().into())
    }

    /// The key encrypts only the secret that `earlier` commits to, so its nonce is constant.
    fn create_link_cipher(&self, earlier: &Epoch) -> ChaCha20Poly1305 {
        ChaCha20Poly1305::new((&*self.derive_key("tangle v1 epoch link key", &[earlier.commitment])).into())
    }
}

impl Drop for EpochSecret {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl fmt::Debug for EpochSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("EpochSecret(..)")
    }
}

impl Epoch {
    pub fn from_secret(origin: EpochOrigin, secret: &EpochSecret) -> Self {
        let fields = [origin.tangle.0, origin.identity.0, origin.key.0];
        Self { origin, commitment: *secret.derive_key("tangle v1 epoch commitment", &fields) }
    }

    /// Seals this epoch's `secret` to `recipient`, or returns `None` for a key that is not usable.
    ///
    /// The result depends on nothing else, so whoever holds the secret can check or rebuild any envelope.
    pub fn seal_envelope(&self, secret: &EpochSecret, recipient: &PublicKey) -> Option<Vec<u8>> {
        let seed = secret.derive_key("tangle v1 epoch envelope ephemeral key", &[self.commitment, recipient.0]);
        let envelope = seal_with_ephemeral_seed(recipient, &self.build_info(), &secret.0, &seed)?;
        Some([&recipient.0[..HINT_BYTES], &envelope].concat())
    }

    /// Returns the concatenated envelopes for `recipients`.
    pub fn seal_envelopes(&self, secret: &EpochSecret, recipients: &[PublicKey]) -> Vec<u8> {
        recipients.iter().filter_map(|recipient| self.seal_envelope(secret, recipient)).flatten().collect()
    }

    /// Returns whether the concatenated `envelopes` give `recipient` this epoch's `secret`.
    pub fn is_sealed_to(&self, secret: &EpochSecret, recipient: &PublicKey, envelopes: &[u8]) -> bool {
        list_envelopes(envelopes, recipient)
            .any(|envelope| self.seal_envelope(secret, recipient).is_some_and(|expected| expected == envelope))
    }

    /// Returns the secret that this epoch commits to, if the concatenated `envelopes` have it for `recipient`.
    pub fn open_envelopes(&self, recipient: &SecretKey, envelopes: &[u8]) -> Option<EpochSecret> {
        list_envelopes(envelopes, &recipient.public_key()).find_map(|envelope| {
            self.verify_secret(open_envelope(recipient, &self.build_info(), &envelope[HINT_BYTES..])?)
        })
    }

    /// Encrypts this epoch's `secret` under that of a later epoch.
    pub fn seal_link(&self, secret: &EpochSecret, later_secret: &EpochSecret) -> Vec<u8> {
        let cipher = later_secret.create_link_cipher(self);
        cipher.encrypt(&Default::default(), &secret.0[..]).expect("32 bytes are within the cipher's limit")
    }

    /// Returns the secret that this epoch commits to, if `link` has it under `later_secret`.
    pub fn open_link(&self, later_secret: &EpochSecret, link: &[u8]) -> Option<EpochSecret> {
        self.verify_secret(later_secret.create_link_cipher(self).decrypt(&Default::default(), link).ok()?)
    }

    fn build_info(&self) -> Vec<u8> {
        [&b"tangle/epoch-envelope/v1\0"[..], &self.commitment].concat()
    }

    fn verify_secret(&self, plaintext: Vec<u8>) -> Option<EpochSecret> {
        let secret = EpochSecret(Zeroizing::new(plaintext)[..].try_into().ok()?);
        (Self::from_secret(self.origin, &secret) == *self).then_some(secret)
    }
}

/// Returns the first few of the concatenated `envelopes` that have the hint of `recipient`. Readers try no others.
pub fn list_envelopes<'a>(envelopes: &'a [u8], recipient: &PublicKey) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    let key = recipient.0;
    let is_match = move |envelope: &&[u8]| envelope[..HINT_BYTES] == key[..HINT_BYTES];
    envelopes.chunks_exact(ENVELOPE_BYTES).filter(is_match).take(MAX_ENVELOPE_TRIALS)
}
