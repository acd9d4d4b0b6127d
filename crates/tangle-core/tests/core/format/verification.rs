//! Signature verification.

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::*;

use super::samples::{create_content_header, create_history, create_key};

/// The neutral element, and the signature (R = neutral element, s = 0) that it accepts for any message.
const NEUTRAL_KEY: PublicKey = PublicKey(encode_neutral_point());
const NEUTRAL_SIGNATURE: Signature = Signature(encode_neutral_point());

const fn encode_neutral_point<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    bytes[0] = 1;
    bytes
}

/// Signs any header of valid shape, as a modified client can.
fn sign_unchecked(header: Header, key: &SecretKey) -> Post {
    let id = Post::new(header.clone(), Bytes::new(), Signature([0; 64])).unwrap().id();
    let signature = key.sign(&[&b"tangle/post/v1\0"[..], &id.0].concat());
    Post::new(header, Bytes::new(), signature).unwrap()
}

fn is_verified(post: Post) -> bool {
    verify_posts(vec![post]).1.is_empty()
}

#[test]
fn batches_isolate_exactly_the_forged_posts() {
    let keys: Vec<SecretKey> = (1..=7).map(create_key).collect();
    let genuine: Vec<Post> = (0..400)
        .zip(keys.iter().cycle())
        .map(|(timestamp, key)| sign_unchecked(Header { timestamp, ..create_content_header(key.public_key()) }, key))
        .collect();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for count in [0, 1, 2, 3, 17, 127, 128, 400] {
        for forgery_rate in [0.0, 0.005, 0.05, 0.5, 1.0] {
            let (mut posts, mut expected_valid, mut expected_invalid) = (vec![], vec![], vec![]);
            for post in &genuine[..count] {
                if rng.random_bool(forgery_rate) {
                    let mut signature = post.signature();
                    signature.0[rng.random_range(0..64)] ^= 1 << rng.random_range(0..8);
                    let forged = Post::new(post.header().clone(), Bytes::new(), signature).unwrap();
                    expected_invalid.push(forged.clone());
                    posts.push(forged);
                } else {
                    expected_valid.push(post.clone());
                    posts.push(post.clone());
                }
            }
            let (valid, invalid) = verify_posts(posts);
            assert_eq!(invalid, expected_invalid);
            assert_eq!(valid.into_iter().map(Post::from).collect::<Vec<_>>(), expected_valid);
        }
    }
}

/// The errors +1 and -1 in two scalars cancel if a batch weights both signatures equally.
#[test]
fn forgeries_with_opposite_errors_do_not_cancel() {
    let history = create_history();
    let forged = [(&history[0], 1), (&history[1], -1)].map(|(post, error)| {
        let mut signature = post.signature();
        signature.0[32] = signature.0[32].checked_add_signed(error).unwrap();
        Post::new(post.header().clone(), Bytes::new(), signature).unwrap()
    });
    assert_eq!(verify_posts(forged.to_vec()).1, forged);
}

#[test]
fn consent_covers_identity_issuer_level_and_scope() {
    let post = create_history().into_iter().rfind(|post| post.kind().name() == "add_key").unwrap();
    let Kind::AddKey { key, scope, .. } = post.kind().clone() else { unreachable!() };
    let (issuer, app, level) = (create_key(2), create_key(3), KeyLevel::App);
    let (identity, issuing_key) = (post.identity(), issuer.public_key());
    for (consent, is_valid) in [
        (sign_consent(&app, &identity, &issuing_key, level, &scope), true),
        (sign_consent(&issuer, &identity, &issuing_key, level, &scope), false),
        (sign_consent(&app, &post.id(), &issuing_key, level, &scope), false),
        (sign_consent(&app, &identity, &key, level, &scope), false),
        (sign_consent(&app, &identity, &issuing_key, KeyLevel::Standard, &scope), false),
        (sign_consent(&app, &identity, &issuing_key, level, &[]), false),
    ] {
        let kind = Kind::AddKey { key, level, scope: scope.clone(), consent };
        let header = Header { kind, ..post.header().clone() };
        assert_eq!(sign_post(header.clone(), Bytes::new(), &issuer).is_ok(), is_valid);
        assert_eq!(is_verified(sign_unchecked(header, &issuer)), is_valid);
    }
}

#[test]
fn small_order_keys_cannot_be_granted() {
    assert!(NEUTRAL_KEY.verify(b"any message", &NEUTRAL_SIGNATURE));
    let history = create_history();
    let root = Header { key: NEUTRAL_KEY, ..history[0].header().clone() };
    assert!(!is_verified(Post::new(root, Bytes::new(), NEUTRAL_SIGNATURE).unwrap()));
    let kind = Kind::AddKey { key: NEUTRAL_KEY, level: KeyLevel::Manage, scope: vec![], consent: NEUTRAL_SIGNATURE };
    assert!(!is_verified(sign_unchecked(Header { kind, ..history[2].header().clone() }, &create_key(1))));
}
