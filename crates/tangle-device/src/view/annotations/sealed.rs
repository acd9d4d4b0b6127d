//! A value in a feed that only some of its members can read.

use bytes::Bytes;
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use rand::Rng;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tangle_core::encryption::Audience;
use tangle_core::{Graph, IdentityId, PublicKey, SecretKey, TangleId, open_envelope, seal_envelope};

use crate::node::values::encode_record;
use crate::view::limits::MAX_SEALED_RECIPIENTS;

/// Each content key encrypts one value.
const NONCE: [u8; 12] = [0; 12];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SealedValue {
    /// The content key for each recipient, with the start of that one's public key unless the recipients are secret.
    pub(super) envelopes: Vec<(Option<[u8; 4]>, Bytes)>,
    pub(super) ciphertext: Bytes,
}

/// The purpose, the feed and the author of a value. A copy in another post does not open.
pub(crate) type SealingContext = (&'static str, TangleId, IdentityId);

fn get_prefix(key: &PublicKey) -> [u8; 4] {
    key.0.as_chunks().0[0]
}

/// Lists the keys that the devices of the member `identity` have, and its apps do not.
pub(crate) fn list_person_keys(feed: &Graph, identity: &IdentityId) -> Vec<PublicKey> {
    // No app has the identity's ID as its key.
    let audience = Audience::Key(*identity, PublicKey(identity.0));
    feed.get_next_past().list_recipient_keys(&[], identity, &audience)
}

impl SealedValue {
    pub fn seal(
        context: SealingContext,
        (recipients, names_recipients): (&[PublicKey], bool),
        value: &impl Serialize,
        rng: &mut rand_chacha::ChaCha20Rng,
    ) -> Self {
        let (content_key, info): ([u8; 32], _) = (rng.random(), encode_record(&context));
        let envelopes = recipients.iter().take(MAX_SEALED_RECIPIENTS).filter_map(|key| {
            Some((names_recipients.then(|| get_prefix(key)), seal_envelope(key, &info, &content_key, rng)?.into()))
        });
        let ciphertext = ChaCha20Poly1305::new(&content_key.into()).encrypt(&NONCE.into(), &encode_record(value)[..]);
        Self {
            envelopes: envelopes.collect(),
            ciphertext: ciphertext.expect("a value is far below the cipher's limit").into(),
        }
    }

    /// It tries at most `max_attempts` envelopes with each of `keys`.
    pub fn open<T: DeserializeOwned>(
        &self,
        context: SealingContext,
        keys: &[SecretKey],
        max_attempts: usize,
    ) -> Option<T> {
        let info = encode_record(&context);
        let content_key: [u8; 32] = keys.iter().find_map(|key| {
            let own_prefix = get_prefix(&key.public_key());
            let envelopes =
                self.envelopes.iter().filter(|(prefix, _)| prefix.is_none_or(|prefix| prefix == own_prefix));
            envelopes.take(max_attempts).find_map(|(_, envelope)| open_envelope(key, &info, envelope)?.try_into().ok())
        })?;
        let plaintext = ChaCha20Poly1305::new(&content_key.into()).decrypt(&NONCE.into(), &self.ciphertext[..]);
        postcard::from_bytes(&plaintext.ok()?).ok()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn only_a_recipient_opens_a_value_and_only_in_its_context() {
        let [recipient, other] = [1, 2].map(|byte| [SecretKey::from_bytes([byte; 32])]);
        let context = ("purpose", TangleId::from_bytes([3; 32]), IdentityId::from_bytes([4; 32]));
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        for names_recipients in [false, true] {
            let sealed = SealedValue::seal(context, (&[recipient[0].public_key()], names_recipients), &7_u32, rng);
            assert_eq!(sealed.open(context, &recipient, 1), Some(7_u32));
            assert_eq!(sealed.open::<u32>(context, &other, 1), None);
            assert_eq!(sealed.open::<u32>((context.0, context.1, context.1), &recipient, 1), None);
        }
    }
}
