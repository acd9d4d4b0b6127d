//! The stream codec: round trips, size and damaged input.

use std::collections::HashMap;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::limits::*;
use tangle_core::*;

use super::samples::{TIMESTAMP, create_content_header, create_history, create_id, create_ids, create_key};

const BODY_BYTES: usize = 200;

/// Returns unsigned posts by random keys on random branches. Every post links its `key_proof`.
fn create_backlog(post_count: usize, key_count: usize, branch_count: usize) -> Vec<Post> {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut heads = create_ids("head", branch_count);
    let template = create_content_header(PublicKey([0; 32]));
    let mut create_post = |index: usize| {
        let (author, branch) = (rng.random_range(0..key_count), rng.random_range(0..branch_count));
        let header = Header {
            identity: Some(create_id("identity", author / 4)),
            key: PublicKey(create_id("key", author).0),
            timestamp: TIMESTAMP + 1000 * index as u64 + rng.random_range(0..86_400_000),
            parents: vec![heads[branch]],
            links: vec![create_id("key proof", author)],
            key_proof: Some(create_id("key proof", author)),
            role_proof: Some(create_id("role proof", author / 4)),
            ..template.clone()
        };
        let post = Post::new(header, vec![0; BODY_BYTES], Signature([1; 64])).unwrap();
        heads[branch] = post.id();
        post
    };
    (0..post_count).map(&mut create_post).collect()
}

/// Sends `posts` through one stream in chunks, and returns the mean bytes per post beyond its body.
fn measure_overhead(posts: &[Post]) -> usize {
    let (mut encoder, mut decoder, mut byte_count) = (PostEncoder::new(), PostDecoder::new(), 0);
    for batch in posts.chunks(97) {
        let mut chunk = Vec::new();
        batch.iter().for_each(|post| encoder.encode(post, &mut chunk));
        byte_count += chunk.len();
        assert_eq!(decoder.decode(chunk.into()).unwrap(), batch);
    }
    byte_count.div_ceil(posts.len()) - BODY_BYTES
}

#[test]
fn backlog_takes_at_most_110_bytes_per_post_beyond_the_body() {
    for (key_count, branch_count) in [(1, 1), (2000, 2000), (8000, 8000)] {
        let overhead = measure_overhead(&create_backlog(40_000, key_count, branch_count));
        assert!(overhead <= 110, "{overhead} bytes with {key_count} keys and {branch_count} branches");
    }
}

#[test]
fn stream_longer_than_both_windows_round_trips() {
    let overhead = measure_overhead(&create_backlog(STREAM_VALUE_WINDOW, 3 * STREAM_AUTHOR_WINDOW, 20_000));
    assert!(overhead > 110, "the windows did not overflow: {overhead} bytes per post");
}

#[test]
fn posts_round_trip_in_any_order_and_with_repeats() {
    let history = create_history();
    for seed in 0..200 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut create_post = |_| {
            let post = history.choose(&mut rng).unwrap();
            let timestamp = *[0, u64::MAX, 1 << 63, post.header().timestamp].choose(&mut rng).unwrap();
            Post::new(Header { timestamp, ..post.header().clone() }, post.body().clone(), post.signature()).unwrap()
        };
        let posts: Vec<Post> = (0..30).map(&mut create_post).collect();
        assert_eq!(decode_posts(encode_posts(&posts).into()), Ok(posts), "seed {seed}");
    }
}

#[test]
fn largest_post_fits_the_stated_bound() {
    let header = Header {
        parents: create_ids("parent", MAX_PARENTS),
        links: create_ids("link", MAX_LINKS),
        kind: Kind::Grant { identities: create_ids("member", MAX_SUBJECTS), role: Role::Admin },
        ..create_content_header(create_key(1).public_key())
    };
    let posts = vec![Post::new(header, vec![7; MAX_BODY_BYTES], Signature([1; 64])).unwrap()];
    let stream = encode_posts(&posts);
    assert!(stream.len() <= MAX_ENCODED_POST_BYTES);
    assert_eq!(decode_posts(stream.into()), Ok(posts));
}

#[test]
fn truncation_inside_a_post_is_reported() {
    let history = create_history();
    let stream = Bytes::from(encode_posts(&history));
    let boundaries: HashMap<usize, &[Post]> =
        (0..=history.len()).map(|count| (encode_posts(&history[..count]).len(), &history[..count])).collect();
    for length in 0..=stream.len() {
        let expected = boundaries.get(&length).map(|posts| posts.to_vec()).ok_or(DecodeError::Truncated);
        assert_eq!(decode_posts(stream.slice(..length)), expected, "length {length}");
    }
}

#[test]
fn mutated_streams_yield_no_new_verified_post() {
    let history = create_history();
    let original = encode_posts(&history);
    let mut decoded_count = 0;
    for seed in 0..3000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut stream = original.clone();
        for _ in 0..rng.random_range(1..4) {
            let index = rng.random_range(0..stream.len() - 12);
            let replacement = vec![*[0, 1, 0xff, rng.random()].choose(&mut rng).unwrap(); rng.random_range(0..12)];
            let removed_count = if rng.random() { replacement.len() } else { rng.random_range(0..3) };
            stream.splice(index..index + removed_count, replacement);
        }
        let Ok(mut posts) = decode_posts(stream.into()) else { continue };
        decoded_count += 1;
        posts.retain(|post| !history.contains(post));
        assert_eq!(verify_posts(posts).0, [], "seed {seed}");
    }
    assert!((100..2900).contains(&decoded_count), "{decoded_count} mutated streams decoded");
}

#[test]
fn errors_name_the_version_or_the_limit() {
    let get_message = |stream: &[u8]| decode_posts(stream.to_vec().into()).unwrap_err().to_string();
    assert_eq!(get_message(&[3]), "the post has format version 3; this build supports versions 1 and 2");
    assert_eq!(get_message(&[1, 8, 1]), "`author` has the invalid value 1");
    let start = [&[1, 8, 0, 0, 0][..], &[9; 32], &[0]].concat();
    let huge_count = [0xff, 0xff, 0xff, 0xff, 0x0f];
    let message = get_message(&[&start[..], &huge_count].concat());
    assert_eq!(message, "malformed post: `parents` has 4294967295 entries; the limit is 256");
    let message = get_message(&[&start[..], &[0, 0], &huge_count].concat());
    assert_eq!(message, "malformed post: the body has 4294967295 bytes; the limit is 131072");
}

#[test]
fn posts_of_an_unknown_version_or_kind_are_skipped() {
    let history = create_history();
    for (start, expected) in [
        ([3, 8], UnsupportedPost::Version(3)),
        ([1, 10], UnsupportedPost::Kind(10)),
        ([2, 11], UnsupportedPost::Kind(11)),
    ] {
        let (mut encoder, mut decoder, mut stream) = (PostEncoder::new(), PostDecoder::new(), Vec::new());
        for post in &history {
            stream.extend([&start[..], &[3, 0xff, 0, 1]].concat());
            encoder.encode(post, &mut stream);
        }
        assert_eq!(decoder.decode(stream.clone().into()).as_ref(), Ok(&history));
        assert_eq!(decoder.take_skipped_post(), Some(expected));
        assert_eq!(decode_posts(stream.into()), Err(expected.into()));
    }
}
