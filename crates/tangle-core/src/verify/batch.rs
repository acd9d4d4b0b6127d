//! The cofactored batch equation of ZIP-215. Unlike ed25519-zebra's, it takes its keys from a cache.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use foldhash::{HashMap, HashMapExt};
use sha2::{Digest, Sha512};

use super::key_cache::decompress_keys;
use crate::post::{build_consent_message, build_post_message, check_granted_key};
use crate::{Header, Kind, Post, PostFormat, PostId, PublicKey, Signature};

/// What verification reads of a post.
#[derive(Clone, Copy)]
pub(super) struct Item<'a> {
    format: PostFormat,
    id: PostId,
    key: PublicKey,
    signature: Signature,
    /// The header of an `identity_root` or an `add_key`, whose granted key is checked too.
    granting_header: Option<&'a Header>,
}

impl<'a> From<&'a Post> for Item<'a> {
    fn from(post: &'a Post) -> Self {
        let granting_header = matches!(post.kind(), Kind::IdentityRoot | Kind::AddKey { .. }).then(|| post.header());
        Self {
            format: post.format(),
            id: post.id(),
            key: post.header().key,
            signature: post.signature(),
            granting_header,
        }
    }
}

impl Item<'_> {
    pub fn verify(&self) -> bool {
        crate::verify_post_signature(&self.key, self.format, &self.id, &self.signature)
            && self.granting_header.is_none_or(|header| check_granted_key(header).is_ok())
    }

    fn count_signatures(&self) -> usize {
        1 + usize::from(self.granting_header.is_some_and(|header| matches!(header.kind, Kind::AddKey { .. })))
    }
}

#[derive(Default)]
struct KeyTerm {
    scalar: Scalar,
    /// Whether a post of the batch grants the key, which must then not have a small order.
    is_granted: bool,
}

/// The sum of `z * (R + k * A - s * B)` over signatures, each with a random `z`. The terms of one key `A` share a
/// multiplication, and so do those of the base point `B`.
struct Equation {
    coefficients: std::vec::IntoIter<u128>,
    scalars: Vec<Scalar>,
    points: Vec<EdwardsPoint>,
    key_terms: HashMap<PublicKey, KeyTerm>,
    base_scalar: Scalar,
}

impl Equation {
    fn new(coefficients: Vec<u128>) -> Self {
        let capacity = 2 * coefficients.len() + 1;
        Self {
            scalars: Vec::with_capacity(capacity),
            points: Vec::with_capacity(capacity),
            key_terms: HashMap::with_capacity(coefficients.len()),
            base_scalar: Scalar::ZERO,
            coefficients: coefficients.into_iter(),
        }
    }

    /// Returns the term of `key`, or `None` if the signature's `R` is not a curve point or its `s` is not reduced.
    fn add_signature(&mut self, key: &PublicKey, message: &[u8], signature: &Signature) -> Option<&mut KeyTerm> {
        let [commitment, response] = signature.0.as_chunks::<32>().0 else { return None };
        let challenge = Sha512::new().chain_update(commitment).chain_update(key.0).chain_update(message).finalize();
        let coefficient = Scalar::from(self.coefficients.next()?);
        self.base_scalar -= coefficient * Scalar::from_canonical_bytes(*response).into_option()?;
        self.scalars.push(coefficient);
        self.points.push(CompressedEdwardsY(*commitment).decompress()?);
        let term = self.key_terms.entry(*key).or_default();
        term.scalar += coefficient * Scalar::from_bytes_mod_order_wide(&challenge.into());
        Some(term)
    }

    fn add_item(&mut self, item: &Item) -> Option<()> {
        let signer = self.add_signature(&item.key, &build_post_message(item.format, &item.id), &item.signature)?;
        let Some(header) = item.granting_header else { return Some(()) };
        let granted = match &header.kind {
            Kind::AddKey { key, level, scope, consent } => {
                let message = build_consent_message(header.identity.as_ref()?, &header.key, *level, scope);
                self.add_signature(key, &message, consent)?
            }
            _ => signer,
        };
        granted.is_granted = true;
        Some(())
    }

    /// Returns `None` if a key is not a curve point, or if a granted key has a small order.
    fn compute_sum(mut self) -> Option<EdwardsPoint> {
        // Granted keys bypass the cache: a feed's identity posts have thousands, of which few sign again soon.
        let (granted, other): (Vec<_>, Vec<_>) = self.key_terms.iter().partition(|(_, term)| term.is_granted);
        for (key, _) in &granted {
            self.points.push(key.decompress_usable()?);
        }
        self.points.extend(decompress_keys(&Vec::from_iter(other.iter().map(|(key, _)| **key)))?);
        self.points.push(ED25519_BASEPOINT_POINT);
        self.scalars.extend(granted.iter().chain(&other).map(|(_, term)| term.scalar).chain([self.base_scalar]));
        Some(EdwardsPoint::vartime_multiscalar_mul(self.scalars, self.points))
    }
}

/// Returns whether [`Item::verify`] holds for all `items`, with an error probability of 2^-128.
pub(super) fn verify_batch(items: &[Item], transcript: &mut Transcript) -> bool {
    let mut equation = Equation::new(transcript.generate_numbers(items.iter().map(Item::count_signatures).sum()));
    let sum = items.iter().try_for_each(|item| equation.add_item(item)).and_then(|()| equation.compute_sum());
    sum.is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// Derives the batch coefficients from a hash of every ID, which covers the key and any consent, and every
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
    use crate::{KeyLevel, SecretKey, create_identity_root, sign_consent};

    fn create_item(key: [u8; 32], commitment: [u8; 32], response: [u8; 32]) -> Item<'static> {
        let signature = Signature([commitment, response].as_flattened().try_into().unwrap());
        Item { format: PostFormat::V1, id: PostId([1; 32]), key: PublicKey(key), signature, granting_header: None }
    }

    fn sign_item(seed: u8) -> Item<'static> {
        let (key, id) = (SecretKey::from_bytes([seed % 20; 32]), PostId([seed; 32]));
        let format = PostFormat::V1;
        Item {
            format,
            id,
            key: key.public_key(),
            signature: key.sign(&build_post_message(format, &id)),
            granting_header: None,
        }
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

    /// Signs `header` without the checks of `sign_post`.
    fn sign_header(header: Header, sign: impl Fn(&[u8]) -> Signature) -> Post {
        let id = Post::new(header.clone(), bytes::Bytes::new(), Signature([0; 64])).unwrap().id();
        Post::new(header, bytes::Bytes::new(), sign(&build_post_message(PostFormat::V1, &id))).unwrap()
    }

    #[test]
    fn a_batch_checks_each_consent_and_the_order_of_each_granted_key() {
        let valid_items: Vec<_> = (0..24).map(sign_item).collect();
        let [issuer, added] = [1, 2].map(|seed| SecretKey::from_bytes([seed; 32]));
        let root = create_identity_root(&issuer);
        let check_add_key = |key, consent, is_valid| {
            let (id, kind) = (Some(root.id()), Kind::AddKey { key, level: KeyLevel::Manage, scope: vec![], consent });
            let header = Header {
                tangle: id,
                identity: id,
                key_proof: id,
                parents: vec![root.id()],
                kind,
                ..root.header().clone()
            };
            check_verdict(Item::from(&sign_header(header, |message| issuer.sign(message))), is_valid, &valid_items);
        };
        let consent = sign_consent(&added, &root.id(), &issuer.public_key(), KeyLevel::Manage, &[]);
        check_verdict(Item::from(&*root), true, &valid_items);
        check_add_key(added.public_key(), consent, true);
        check_add_key(issuer.public_key(), consent, false);
        for offset in 0..64 {
            let mut changed = consent;
            changed.0[offset] ^= 1 << (offset % 8);
            check_add_key(added.public_key(), changed, false);
        }
        for point in EIGHT_TORSION {
            // This signature is valid for any message.
            let Item { key, signature, .. } = create_item(point.compress().0, point.compress().0, [0; 32]);
            check_add_key(key, signature, false);
            let root = sign_header(Header { key, ..root.header().clone() }, |_| signature);
            check_verdict(Item::from(&root), false, &valid_items);
        }
    }
}
