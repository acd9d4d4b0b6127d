//! Encryption to the holder of an Ed25519 key: HPKE (RFC 9180) in base mode, with X25519, HKDF-SHA256 and
//! ChaCha20-Poly1305. An envelope is the encapsulated key followed by the ciphertext.

use std::convert::Infallible;

use curve25519_dalek::edwards::CompressedEdwardsY;
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::rand_core::{TryCryptoRng, TryRng};
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use rand::CryptoRng;
use sha2::{Digest, Sha512};
use zeroize::Zeroizing;

use crate::{PublicKey, SecretKey};

const ENCAPSULATED_KEY_BYTES: usize = 32;

/// Encrypts `plaintext` to `recipient`. `info` must start with a domain string that no other use shares.
/// Returns `None` if `recipient` is not [usable](PublicKey::is_usable).
pub fn seal_envelope(recipient: &PublicKey, info: &[u8], plaintext: &[u8], rng: &mut dyn CryptoRng) -> Option<Vec<u8>> {
    let point = CompressedEdwardsY(recipient.0).decompress()?.to_montgomery();
    let (encapsulated_key, ciphertext) =
        hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeS::Base,
            &Deserializable::from_bytes(point.as_bytes()).ok()?,
            info,
            plaintext,
            &[],
            &mut RngAdapter(rng),
        )
        .ok()?;
    Some([&encapsulated_key.to_bytes()[..], &ciphertext].concat())
}

/// Returns `None` unless `envelope` was sealed to `recipient` with the same `info`. It does not identify the sender.
pub fn open_envelope(recipient: &SecretKey, info: &[u8], envelope: &[u8]) -> Option<Vec<u8>> {
    let (encapsulated_key, ciphertext) = envelope.split_at_checked(ENCAPSULATED_KEY_BYTES)?;
    // Ed25519 and X25519 clamp the first half of this hash to the same scalar.
    let expanded_seed = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(Zeroizing::new(recipient.to_bytes()))));
    hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
        &OpModeR::Base,
        &Deserializable::from_bytes(&expanded_seed[..32]).ok()?,
        &Deserializable::from_bytes(encapsulated_key).ok()?,
        info,
        ciphertext,
        &[],
    )
    .ok()
}

/// Passes a generator of `rand` to `hpke`, which uses another version of its traits.
struct RngAdapter<'a>(&'a mut dyn CryptoRng);

impl TryRng for RngAdapter<'_> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.0.next_u32())
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(self.0.next_u64())
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill_bytes(destination);
        Ok(())
    }
}

impl TryCryptoRng for RngAdapter<'_> {}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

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
