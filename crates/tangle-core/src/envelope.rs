//! Encryption to the holder of an Ed25519 key: HPKE (RFC 9180) in base mode, with X25519, HKDF-SHA256 and
//! ChaCha20-Poly1305. An envelope is the encapsulated key followed by the ciphertext.

use std::convert::Infallible;

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::rand_core::{TryCryptoRng, TryRng};
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::{PublicKey, SecretKey};

const ENCAPSULATED_KEY_BYTES: usize = 32;

/// Encrypts `plaintext` to `recipient`. `info` must start with a domain string that no other use shares.
/// Returns `None` if `recipient` is not [usable](PublicKey::is_usable).
pub fn seal_envelope(recipient: &PublicKey, info: &[u8], plaintext: &[u8], rng: &mut dyn CryptoRng) -> Option<Vec<u8>> {
    let mut seed = Zeroizing::new([0; 32]);
    rng.fill_bytes(&mut *seed);
    seal_with_ephemeral_seed(recipient, info, plaintext, &seed)
}

/// `seed` is the input of the RFC's `DeriveKeyPair` for the ephemeral key. It must be secret, and must never be used
/// with other arguments.
pub(crate) fn seal_with_ephemeral_seed(
    recipient: &PublicKey,
    info: &[u8],
    plaintext: &[u8],
    seed: &[u8; 32],
) -> Option<Vec<u8>> {
    seal_to_x25519_key(&recipient.to_x25519()?, (info, &[]), plaintext, seed)
}

/// Returns `None` unless `envelope` was sealed to `recipient` with the same `info`. It does not identify the sender.
pub fn open_envelope(recipient: &SecretKey, info: &[u8], envelope: &[u8]) -> Option<Vec<u8>> {
    open_with_x25519_key(&*recipient.to_x25519(), (info, &[]), envelope)
}

fn seal_to_x25519_key(
    public_key: &[u8],
    (info, associated_data): (&[u8], &[u8]),
    plaintext: &[u8],
    seed: &[u8; 32],
) -> Option<Vec<u8>> {
    let (encapsulated_key, ciphertext) =
        hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeS::Base,
            &Deserializable::from_bytes(public_key).ok()?,
            info,
            plaintext,
            associated_data,
            &mut EphemeralSeed(Some(seed)),
        )
        .ok()?;
    Some([&encapsulated_key.to_bytes()[..], &ciphertext].concat())
}

fn open_with_x25519_key(
    secret_key: &[u8],
    (info, associated_data): (&[u8], &[u8]),
    envelope: &[u8],
) -> Option<Vec<u8>> {
    let (encapsulated_key, ciphertext) = envelope.split_at_checked(ENCAPSULATED_KEY_BYTES)?;
    hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
        &OpModeR::Base,
        &Deserializable::from_bytes(secret_key).ok()?,
        &Deserializable::from_bytes(encapsulated_key).ok()?,
        info,
        ciphertext,
        associated_data,
    )
    .ok()
}

/// `hpke` takes the seed from a generator. This one yields it once, and panics on any other request, so a version of
/// `hpke` that draws differently fails every test instead of getting predictable bytes.
struct EphemeralSeed<'a>(Option<&'a [u8; 32]>);

impl TryRng for EphemeralSeed<'_> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        unreachable!("`hpke` draws only the 32 bytes of the seed")
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        unreachable!("`hpke` draws only the 32 bytes of the seed")
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        destination.copy_from_slice(self.0.take().expect("`hpke` draws the seed once"));
        Ok(())
    }
}

impl TryCryptoRng for EphemeralSeed<'_> {}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

    /// RFC 9180, appendix A.2.1, sequence number 0.
    #[test]
    fn matches_the_test_vector_of_rfc_9180() {
        let decode_hex = |text: &str| data_encoding::HEXLOWER.decode(text.as_bytes()).unwrap();
        let seed = decode_hex("909a9b35d3dc4713a5e72a4da274b55d3d3821a37e5d099e74a647db583a904b").try_into().unwrap();
        let public_key = decode_hex("4310ee97d88cc1f088a5576c77ab0cf5c3ac797f3d95139c6c84b5429c59662a");
        let secret_key = decode_hex("8057991eef8f1f1af18f4a9491d16a1ce333f695d4db8e38da75975c4478e0fb");
        let expected_envelope = decode_hex(
            "1afa08d3dec047a643885163f1180476fa7ddb54c6a8029ea33f95796bf2ac4a\
             1c5250d8034ec2b784ba2cfd69dbdb8af406cfe3ff938e131f0def8c8b60b4db21993c62ce81883d2dd1b51a28",
        );
        let (context, plaintext) = ((&b"Ode on a Grecian Urn"[..], &b"Count-0"[..]), b"Beauty is truth, truth beauty");
        assert_eq!(seal_to_x25519_key(&public_key, context, plaintext, &seed).unwrap(), expected_envelope);
        assert_eq!(open_with_x25519_key(&secret_key, context, &expected_envelope).unwrap(), plaintext);
    }

    #[test]
    fn only_the_recipient_opens_an_unchanged_envelope() {
        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        let (recipient, other_key) = (SecretKey::generate(rng), SecretKey::generate(rng));
        let envelope = seal_envelope(&recipient.public_key(), b"info", b"text", rng).unwrap();
        assert_eq!(open_envelope(&recipient, b"info", &envelope).unwrap(), b"text");
        assert_eq!(open_envelope(&other_key, b"info", &envelope), None);
        assert_eq!(open_envelope(&recipient, b"other", &envelope), None);
        for index in 0..envelope.len() {
            let mut changed = envelope.clone();
            changed[index] ^= 0x80;
            assert_eq!(open_envelope(&recipient, b"info", &changed), None);
            assert_eq!(open_envelope(&recipient, b"info", &envelope[..index]), None);
        }
    }

    #[test]
    fn nothing_is_sealed_to_a_small_order_key() {
        for point in curve25519_dalek::constants::EIGHT_TORSION {
            let key = PublicKey(point.compress().0);
            assert_eq!(seal_envelope(&key, b"info", b"text", &mut ChaCha20Rng::seed_from_u64(1)), None);
        }
    }
}
