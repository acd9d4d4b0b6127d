//! Batch verification of post signatures. Under ZIP-215 it agrees with single verification.

mod batch;
mod key_cache;

use self::batch::{Item, Transcript, verify_batch};
use crate::{Kind, Post, VerifiedPost};

/// Bounds a batch's scratch memory. The cost per signature no longer falls at this size.
const MAX_BATCH_SIZE: usize = 8192;
/// From this size, one signature is verified alone first, to skip a batch that is bound to fail.
const MIN_PROBED_BATCH_SIZE: usize = 128;
/// The range of group sizes with which a failed batch is searched.
const MIN_GROUP_SIZE: usize = 8;
const MAX_GROUP_SIZE: usize = 64;

/// Splits `posts` into the verified and the invalid ones, each in input order. A `content` post may lack its body,
/// and so may a `merge` post that can be an erased edit of version 0.1.
pub fn verify_posts(posts: Vec<Post>) -> (Vec<VerifiedPost>, Vec<Post>) {
    verify_posts_if(posts, |post| match post.kind() {
        _ if !post.body().is_detached() => true,
        Kind::Content | Kind::Merge => post.body().is_detachable(*post.kind() == Kind::Merge),
        _ => false,
    })
}

/// Like [`verify_posts`], with `is_complete` as the rule for bodies.
pub(crate) fn verify_posts_if(posts: Vec<Post>, is_complete: impl Fn(&Post) -> bool) -> (Vec<VerifiedPost>, Vec<Post>) {
    let verdicts: Vec<bool> = posts.chunks(MAX_BATCH_SIZE).flat_map(verify_signatures).collect();
    let (mut verified, mut invalid) = (Vec::with_capacity(posts.len()), Vec::new());
    for (post, is_signed) in posts.into_iter().zip(verdicts) {
        if is_signed && is_complete(&post) {
            verified.push(VerifiedPost(post));
        } else {
            invalid.push(post);
        }
    }
    (verified, invalid)
}

/// Returns whether each post's signature is valid, and the key that it grants usable and consenting.
fn verify_signatures(posts: &[Post]) -> Vec<bool> {
    let items: Vec<Item> = posts.iter().map(Item::from).collect();
    if let [item] = &items[..] {
        return vec![item.verify()];
    }
    let mut transcript = Transcript::new(&items);
    let is_probe_valid = items.len() < MIN_PROBED_BATCH_SIZE
        || items[(transcript.generate_numbers(1)[0] % items.len() as u128) as usize].verify();
    if is_probe_valid && verify_batch(&items, &mut transcript) {
        vec![true; items.len()]
    } else {
        isolate_invalid_signatures(&items, &mut transcript)
    }
}

/// Verifies groups of at most half the current run of valid signatures, and a failed group one by
/// one. Dense forgeries keep the run short and so cost single verification; bisection would cost
/// a batch verification for each level of the recursion.
fn isolate_invalid_signatures(items: &[Item], transcript: &mut Transcript) -> Vec<bool> {
    let mut verdicts = Vec::with_capacity(items.len());
    let (mut remaining, mut run_length) = (items, 0);
    while !remaining.is_empty() {
        let group_size = match run_length / 2 {
            ..MIN_GROUP_SIZE => 1,
            size => size.min(MAX_GROUP_SIZE).min(remaining.len()),
        };
        let (group, rest) = remaining.split_at(group_size);
        remaining = rest;
        let is_group_valid = group_size > 1 && verify_batch(group, transcript);
        for item in group {
            let is_valid = is_group_valid || item.verify();
            run_length = if is_valid { run_length + 1 } else { 0 };
            verdicts.push(is_valid);
        }
    }
    verdicts
}
