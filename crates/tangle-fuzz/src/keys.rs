//! The decoders of encryption: key posts, key records, envelopes, links and encrypted bodies.

use std::sync::LazyLock;

use tangle_core::encryption::{BodyKey, EncryptedBody, Epoch, EpochOrigin, EpochSecret, KeyPost, KeyRecord};
use tangle_core::{PostId, SecretKey};

use crate::session::SESSION;

const PLAINTEXT: &[u8] = b"text";

/// An epoch that is sealed to `recipient`, and linked under its own secret.
struct Sample {
    epoch: Epoch,
    secret: EpochSecret,
    recipient: SecretKey,
    body_key: BodyKey,
    body: Vec<u8>,
}

static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    let (id, secret, recipient) = (PostId([1; 32]), EpochSecret::from_bytes([2; 32]), SecretKey::from_bytes([3; 32]));
    let epoch = Epoch::from_secret(EpochOrigin { tangle: id, identity: id, key: recipient.public_key() }, &secret);
    let body_key = BodyKey::derive(&secret, &id, &id, (id, recipient.public_key()));
    let body = body_key.encrypt_body(PLAINTEXT, &mut <rand_chacha::ChaCha8Rng as rand::SeedableRng>::seed_from_u64(1));
    Sample { epoch, secret, recipient, body_key, body: body.into() }
});

/// Decoded values must survive a round trip, and only unchanged ciphertexts may open.
pub fn check_key_material(input: &[u8]) -> bool {
    let Sample { epoch, secret, recipient, body_key, body } = &*SAMPLE;
    let key_post = KeyPost::decode(input).inspect(|post| assert_eq!(KeyPost::decode(&post.encode()), Some(*post)));
    let (record, rest) = KeyRecord::split_body(input);
    let has_record = record != KeyRecord::default();
    if has_record {
        assert_eq!(KeyRecord::split_body(&record.build_body(rest)), (record.clone(), rest));
    }
    let has_envelope = epoch.open_envelopes(recipient, input).is_some();
    assert_eq!(has_envelope, epoch.is_sealed_to(secret, &recipient.public_key(), input));
    let is_link = epoch.open_link(secret, input).is_some();
    assert_eq!(is_link, input == epoch.seal_link(secret, secret));
    let plaintext = EncryptedBody::decode(input).and_then(|body| body_key.decrypt_body(body));
    assert_eq!(plaintext.as_deref(), (input == body).then_some(PLAINTEXT));
    key_post.is_some() || has_record || has_envelope || is_link || plaintext.is_some()
}

pub fn list_seeds() -> Vec<Vec<u8>> {
    let Sample { epoch, secret, recipient, body, .. } = &*SAMPLE;
    let posts = SESSION.list_logs().into_iter().flat_map(|(_, posts)| posts);
    let has_keys = |body: &Vec<u8>| KeyPost::decode(body).is_some() || KeyRecord::split_body(body).1.len() < body.len();
    let samples =
        [epoch.seal_envelopes(secret, &[recipient.public_key()]), epoch.seal_link(secret, secret), body.clone()];
    let requests = [KeyPost::Request { answer_count: 1 }, KeyPost::BatchRequest { epoch_count: 2 }]
        .map(|post| post.encode().into());
    posts.map(|post| post.body().bytes_or_empty().to_vec()).filter(has_keys).chain(samples).chain(requests).collect()
}
