//! Batch verification of post signatures. Under ZIP-215 it agrees with single verification.

use std::convert::Infallible;

use ed25519_zebra::batch::{Item, Verifier};

use crate::post::{build_post_message, check_granted_key};
use crate::{Post, VerifiedPost};

/// Bounds a batch's scratch memory. The cost per signature no longer falls at this size.
const MAX_BATCH_SIZE: usize = 8192;
/// From this size, one signature is verified alone first, to skip a batch that is bound to fail.
const MIN_PROBED_BATCH_SIZE: usize = 128;
/// The range of group sizes with which a failed batch is searched.
const MIN_GROUP_SIZE: usize = 8;
const MAX_GROUP_SIZE: usize = 64;

/// Splits `posts` into the verified and the invalid ones, each in input order.
pub fn verify_posts(posts: Vec<Post>) -> (Vec<VerifiedPost>, Vec<Post>) {
    let verdicts: Vec<bool> = posts.chunks(MAX_BATCH_SIZE).flat_map(verify_signatures).collect();
    let (mut verified, mut invalid) = (Vec::with_capacity(posts.len()), Vec::new());
    for (post, is_signed) in posts.into_iter().zip(verdicts) {
        if is_signed && check_granted_key(post.header()).is_ok() {
            verified.push(VerifiedPost(post));
        } else {
            invalid.push(post);
        }
    }
    (verified, invalid)
}

/// Returns whether each post's signature is valid.
fn verify_signatures(posts: &[Post]) -> Vec<bool> {
    let items: Vec<Item> = posts.iter().map(build_item).collect();
    if let [item] = &items[..] {
        return vec![verify_single(item)];
    }
    let mut rng = TranscriptRng::new(posts);
    let is_probe_valid = items.len() < MIN_PROBED_BATCH_SIZE
        || verify_single(&items[rand_core::Rng::next_u32(&mut rng) as usize % items.len()]);
    if is_probe_valid && verify_batch(&items, &mut rng) {
        vec![true; items.len()]
    } else {
        isolate_invalid_signatures(&items, &mut rng)
    }
}

/// Verifies groups of at most half the current run of valid signatures, and a failed group one by
/// one. Dense forgeries keep the run short and so cost single verification; bisection would cost
/// a batch verification for each level of the recursion.
fn isolate_invalid_signatures(items: &[Item], rng: &mut TranscriptRng) -> Vec<bool> {
    let mut verdicts = Vec::with_capacity(items.len());
    let (mut remaining, mut run_length) = (items, 0);
    while !remaining.is_empty() {
        let group_size = match run_length / 2 {
            ..MIN_GROUP_SIZE => 1,
            size => size.min(MAX_GROUP_SIZE).min(remaining.len()),
        };
        let (group, rest) = remaining.split_at(group_size);
        remaining = rest;
        let is_group_valid = group_size > 1 && verify_batch(group, rng);
        for item in group {
            let is_valid = is_group_valid || verify_single(item);
            run_length = if is_valid { run_length + 1 } else { 0 };
            verdicts.push(is_valid);
        }
    }
    verdicts
}

fn build_item(post: &Post) -> Item {
    let signature = ed25519_zebra::Signature::from_bytes(&post.signature().0);
    Item::from((post.header().key.0.into(), signature, &build_post_message(&post.id())))
}

fn verify_single(item: &Item) -> bool {
    item.clone().verify_single().is_ok()
}

fn verify_batch(items: &[Item], rng: &mut TranscriptRng) -> bool {
    let mut verifier = Verifier::new();
    for item in items {
        verifier.queue(item.clone());
    }
    verifier.verify(rng).is_ok()
}

/// Derives the batch coefficients from a hash of every ID, which covers the key, and every
/// signature (Fiat-Shamir). A forger cannot fix the signatures after learning the coefficients.
struct TranscriptRng(blake3::OutputReader);

impl TranscriptRng {
    fn new(posts: &[Post]) -> Self {
        let mut transcript = Vec::with_capacity(posts.len() * 96);
        for post in posts {
            transcript.extend_from_slice(&post.id().0);
            transcript.extend_from_slice(&post.signature().0);
        }
        let mut hasher = blake3::Hasher::new_derive_key("tangle batch verification v1");
        Self(hasher.update(&transcript).finalize_xof())
    }
}

impl rand_core::TryRng for TranscriptRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(destination);
        Ok(())
    }
}

impl rand_core::TryCryptoRng for TranscriptRng {}
