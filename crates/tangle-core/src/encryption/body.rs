//! Encrypted bodies: a tag, the position of the epoch among the post's parents, a nonce and the ciphertext.

use bytes::Bytes;
use chacha20poly1305::aead::{Aead, AeadInOut, Payload};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use rand::CryptoRng;

use super::EpochSecret;
use crate::{IdentityId, PostId, PublicKey, TangleId};

const ENCRYPTED_BODY_TAG: u8 = 0x10;
/// The tag and the parent position, which are the associated data.
const PREFIX_BYTES: usize = 2;
const NONCE_BYTES: usize = 12;
const AUTHENTICATION_TAG_BYTES: usize = 16;

/// What encryption adds to a body.
pub const ENCRYPTION_OVERHEAD_BYTES: usize = PREFIX_BYTES + NONCE_BYTES + AUTHENTICATION_TAG_BYTES;

/// The fields of an encrypted body.
#[derive(Clone, Copy, Debug)]
pub struct EncryptedBody<'a> {
    prefix: &'a [u8; PREFIX_BYTES],
    nonce: &'a [u8; NONCE_BYTES],
    ciphertext: &'a [u8],
}

impl<'a> EncryptedBody<'a> {
    /// Returns `None` for any other body, and for one that is too short.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (prefix, remaining) = bytes.split_first_chunk()?;
        let (nonce, ciphertext) = remaining.split_first_chunk()?;
        let is_encrypted = prefix[0] == ENCRYPTED_BODY_TAG && ciphertext.len() >= AUTHENTICATION_TAG_BYTES;
        is_encrypted.then_some(Self { prefix, nonce, ciphertext })
    }

    /// Returns the position, in the post's parents, of the only epoch that readers try.
    pub fn get_epoch_position(&self) -> usize {
        self.prefix[1].into()
    }
}

/// Returns the bytes with which encrypted `content` names its epoch, and none for other content. The clear body of a post
/// whose content is in its parts repeats them.
pub(crate) fn get_epoch_reference(content: &[u8]) -> &[u8] {
    if let [ENCRYPTED_BODY_TAG, _, ..] = content { &content[..PREFIX_BYTES] } else { &[] }
}

/// The key for the bodies that one signing key writes under one epoch.
pub struct BodyKey(ChaCha20Poly1305);

impl BodyKey {
    /// `epoch` is the ID of the post that announces `secret`.
    pub fn derive(
        secret: &EpochSecret,
        feed: &TangleId,
        epoch: &PostId,
        (identity, key): (IdentityId, PublicKey),
    ) -> Self {
        let bytes = secret.derive_key("tangle v1 body key", &[feed.0, epoch.0, identity.0, key.0]);
        Self(ChaCha20Poly1305::new((&*bytes).into()))
    }

    /// Returns the body for a post whose first parent is the epoch.
    pub fn encrypt_body(&self, plaintext: &[u8], rng: &mut (impl CryptoRng + ?Sized)) -> Bytes {
        let (prefix, mut nonce) = ([ENCRYPTED_BODY_TAG, 0], [0; NONCE_BYTES]);
        rng.fill_bytes(&mut nonce);
        let mut body = Vec::with_capacity(plaintext.len() + ENCRYPTION_OVERHEAD_BYTES);
        [&prefix[..], &nonce, plaintext].into_iter().for_each(|field| body.extend_from_slice(field));
        let buffer = &mut body[PREFIX_BYTES + NONCE_BYTES..];
        let tag = self.0.encrypt_inout_detached(&nonce.into(), &prefix, buffer.into());
        body.extend_from_slice(&tag.expect("a body is within the cipher's limit"));
        body.into()
    }

    /// Returns `None` unless `body` was encrypted with this key.
    pub fn decrypt_body(&self, body: EncryptedBody) -> Option<Vec<u8>> {
        self.0.decrypt(body.nonce.into(), Payload { msg: body.ciphertext, aad: body.prefix }).ok()
    }
}
