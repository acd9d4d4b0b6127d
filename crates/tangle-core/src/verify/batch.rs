//! The cofactored batch equation of ZIP-215. Unlike ed25519-zebra's, it takes its keys from a cache.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use foldhash::{HashMap, HashMapExt};
use sha2::{Digest, Sha512};

use super::key_cache::decompress_keys;
use crate::post::build_post_message;
use crate::{Post, PostFormat, PostId, PublicKey, Signature};

/// What verification reads of a post.
#[derive(Clone, Copy)]
pub(super) struct Item {
    format: PostFormat,
    id: PostId,
    key: PublicKey,
    signature: Signature,
}

impl From<&Post> for Item {
    fn from(post: &Post) -> Self {
        Self { format: post.format(), id: post.id(), key: post.header().key, signature: post.signature() }
    }
}

impl Item {
    pub fn verify(&self) -> bool {
        crate::verify_post_signature(&self.key, self.format, &self.id, &self.signature)
    }

    /// Returns the signature's `R` and `s`, and the challenge `k`. Returns `None` if `R` is not a curve point or `s`
    /// is not reduced.
    fn parse_signature(&self) -> Option<(EdwardsPoint, Scalar, Scalar)> {
        let [commitment, response] = self.signature.0.as_chunks::<32>().0 else { return None };
        let hash = Sha512::new().chain_update(commitment).chain_update(self.key.0);
        let challenge = hash.chain_update(build_post_message(self.format, &self.id)).finalize();
        Some((
            CompressedEdwardsY(*commitment).decompress()?,
            Scalar::from_canonical_bytes(*response).into_option()?,
            Scalar::from_bytes_mod_order_wide(&challenge.into()),
        ))
    }
}

/// Returns whether all signatures are valid, with an error probability of 2^-128.
pub(super) fn verify_batch(items: &[Item], transcript: &mut Transcript) -> bool {
    compute_residual(items, transcript).is_some_and(|residual| residual.mul_by_cofactor().is_identity())
}

/// Returns the sum of `z * (R + k * A - s * B)` over `items`, each with a random `z`. The terms of one key `A` share a
/// multiplication, and so do those of the base point `B`.
fn compute_residual(items: &[Item], transcript: &mut Transcript) -> Option<EdwardsPoint> {
    let capacity = 2 * items.len() + 1;
    let (mut scalars, mut points) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
    let mut key_scalars = HashMap::<PublicKey, Scalar>::with_capacity(items.len());
    let mut base_scalar = Scalar::ZERO;
    for (item, number) in items.iter().zip(transcript.generate_numbers(items.len())) {
        let (commitment, response, challenge) = item.parse_signature()?;
        let coefficient = Scalar::from(number);
        base_scalar -= coefficient * response;
        let key_term = coefficient * challenge;
        key_scalars.entry(item.key).and_modify(|sum| *sum += key_term).or_insert(key_term);
        scalars.push(coefficient);
        points.push(commitment);
    }
    let keys: Vec<PublicKey> = key_scalars.keys().copied().collect();
    scalars.extend(key_scalars.values().chain([&base_scalar]));
    points.extend(decompress_keys(&keys)?.into_iter().chain([ED25519_BASEPOINT_POINT]));
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
}

/// Derives the batch coefficients from a hash of every ID, which covers the key, and every
/// signature (Fiat-Shamir). A forger cannot fix the signatures after learning the coefficients.
pub(super) struct Transcript(blake3::OutputReader);

impl Transcript {
    pub fn new(items: &[Item]) -> Self {
        let mut input = Vec::with_capacity(items.len() * (size_of::<PostId>() + size_of::<Signature>()));
        for item in items {
            input.extend_from_slice(&item.id.0);
            input.extend_from_slice(&item.signature.0);
        }
        Self(blake3::Hasher::new_derive_key("tangle batch verification v1").update(&input).finalize_xof())
    }

    pub fn generate_numbers(&mut self, count: usize) -> Vec<u128> {
        let mut bytes = vec![[0; 16]; count];
        self.0.fill(bytes.as_flattened_mut());
        bytes.into_iter().map(u128::from_le_bytes).collect()
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::SecretKey;

    fn create_item(key: [u8; 32], commitment: [u8; 32], response: [u8; 32]) -> Item {
        let signature = Signature([commitment, response].as_flattened().try_into().unwrap());
        Item { format: PostFormat::V1, id: PostId([1; 32]), key: PublicKey(key), signature }
    }

    fn sign_item(seed: u8) -> Item {
        let (key, id) = (SecretKey::from_bytes([seed % 20; 32]), PostId([seed; 32]));
        let format = PostFormat::V1;
        Item { format, id, key: key.public_key(), signature: key.sign(&build_post_message(format, &id)) }
    }

    /// Checks that ed25519-zebra, a small batch and a batch that uses the key cache all give `is_valid`.
    fn check_verdict(item: Item, is_valid: bool, valid_items: &[Item]) {
        assert_eq!(item.verify(), is_valid);
        for count in [1, valid_items.len()] {
            let items = [&valid_items[..count], &[item]].concat();
            assert_eq!(verify_batch(&items, &mut Transcript::new(&items)), is_valid);
        }
    }

    #[test]
    fn batches_agree_with_single_verification_on_the_zip_215_vectors() {
        let valid_items: Vec<_> = (0..24).map(sign_item).collect();
        // The coordinates y = p and y = p + 1 are not reduced, and the sign of x = 0 is not canonical.
        let unreduced = [0xed, 0xee].map(|low_byte| std::array::from_fn(|i| [low_byte, 0xff, 0x7f][i.div_ceil(30)]));
        let mut encodings: Vec<[u8; 32]> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
        encodings.extend(unreduced);
        for mut encoding in encodings.clone() {
            encoding[31] ^= 0x80;
            encodings.push(encoding);
        }
        encodings.sort_unstable();
        encodings.dedup();
        assert_eq!(encodings.len(), 14);
        for &key in &encodings {
            for &commitment in &encodings {
                check_verdict(create_item(key, commitment, [0; 32]), true, &valid_items);
            }
            check_verdict(create_item(key, key, Scalar::ONE.to_bytes()), false, &valid_items);
        }

        let mut group_order = (-Scalar::ONE).to_bytes();
        group_order[0] += 1;
        let (point, non_point) = (encodings[0], Scalar::from(2u8).to_bytes());
        check_verdict(create_item(point, point, group_order), false, &valid_items);
        check_verdict(create_item(non_point, point, [0; 32]), false, &valid_items);
        check_verdict(create_item(point, non_point, [0; 32]), false, &valid_items);
    }

    #[test]
    fn changing_any_byte_of_an_item_fails_its_batch() {
        let valid_items: Vec<_> = (0..24).map(sign_item).collect();
        for offset in 0..128 {
            let mut item = sign_item(100);
            let mut bytes = item.id.0.iter_mut().chain(&mut item.key.0).chain(&mut item.signature.0);
            *bytes.nth(offset).unwrap() ^= 1 << (offset % 8);
            check_verdict(item, false, &valid_items);
        }
    }
}
