//! The primitives of encryption. A separate implementation of `docs/specification/encryption.md` computed the fixture.

use data_encoding::HEXLOWER;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tangle_core::encryption::*;
use tangle_core::{PostId, PublicKey, SecretKey};

const ORIGIN: EpochOrigin = EpochOrigin { tangle: PostId([3; 32]), identity: PostId([4; 32]), key: PublicKey([5; 32]) };
const EPOCH_ID: PostId = PostId([7; 32]);
const OTHER_ID: PostId = PostId([9; 32]);

fn read_vector(name: &str) -> Vec<u8> {
    let fixture: serde_json::Value = serde_json::from_str(include_str!("../fixtures/encryption-v1.json")).unwrap();
    HEXLOWER.decode(fixture[name].as_str().unwrap().as_bytes()).unwrap()
}

fn create_epoch() -> (Epoch, EpochSecret, SecretKey) {
    let secret = EpochSecret::from_bytes([1; 32]);
    (Epoch::from_secret(ORIGIN, &secret), secret, SecretKey::from_bytes([6; 32]))
}

fn decrypt_body(key: &BodyKey, body: &[u8]) -> Option<Vec<u8>> {
    key.decrypt_body(EncryptedBody::decode(body)?)
}

/// Lists `bytes` with each byte changed, and each of its proper prefixes.
fn list_mutations(bytes: &[u8]) -> Vec<Vec<u8>> {
    let flip_bit = |index: usize| [&bytes[..index], &[bytes[index] ^ 0x80], &bytes[index + 1..]].concat();
    (0..bytes.len()).flat_map(|index| [flip_bit(index), bytes[..index].to_vec()]).collect()
}

#[test]
fn derivations_reproduce_the_fixture() {
    let (epoch, secret, recipient) = create_epoch();
    assert_eq!(epoch.commitment[..], read_vector("commitment"));
    assert_eq!(secret.derive_identity_key().public_key().0[..], read_vector("identity_key"));
    assert_eq!(epoch.seal_envelope(&secret, &recipient.public_key()).unwrap(), read_vector("envelope"));
    assert_eq!(epoch.seal_link(&secret, &EpochSecret::from_bytes([2; 32])), read_vector("link"));
    let key = BodyKey::derive(&secret, &ORIGIN.tangle, &EPOCH_ID, (ORIGIN.identity, ORIGIN.key));
    assert_eq!(decrypt_body(&key, &read_vector("body")).unwrap(), b"\x01text");
}

#[test]
fn changed_envelopes_and_links_open_nothing() {
    let ((epoch, secret, recipient), later_secret) = (create_epoch(), EpochSecret::from_bytes([2; 32]));
    let (envelope, link) = (read_vector("envelope"), read_vector("link"));
    assert!(epoch.open_envelopes(&recipient, &envelope).is_some() && epoch.open_link(&later_secret, &link).is_some());
    assert!(epoch.is_sealed_to(&secret, &recipient.public_key(), &envelope));
    for envelope in list_mutations(&envelope) {
        assert!(epoch.open_envelopes(&recipient, &envelope).is_none());
        assert!(!epoch.is_sealed_to(&secret, &recipient.public_key(), &envelope));
    }
    assert!(list_mutations(&link).iter().all(|link| epoch.open_link(&later_secret, link).is_none()));
}

#[test]
fn authentic_envelope_or_link_with_another_secret_is_refused() {
    let ((epoch, secret, recipient), other_secret) = (create_epoch(), EpochSecret::from_bytes([2; 32]));
    let envelope = epoch.seal_envelope(&other_secret, &recipient.public_key()).unwrap();
    assert!(epoch.open_envelopes(&recipient, &envelope).is_none());
    assert!(epoch.open_link(&secret, &epoch.seal_link(&other_secret, &secret)).is_none());
}

#[test]
fn announcement_copied_to_another_origin_opens_nothing() {
    let (epoch, _, recipient) = create_epoch();
    for origin in [
        EpochOrigin { tangle: OTHER_ID, ..ORIGIN },
        EpochOrigin { identity: OTHER_ID, ..ORIGIN },
        EpochOrigin { key: PublicKey(OTHER_ID.0), ..ORIGIN },
    ] {
        assert!(Epoch { origin, ..epoch }.open_envelopes(&recipient, &read_vector("envelope")).is_none());
    }
}

#[test]
fn body_is_bound_to_its_feed_epoch_and_author() {
    let ((_, secret, _), rng) = (create_epoch(), &mut ChaCha20Rng::seed_from_u64(1));
    let EpochOrigin { tangle, identity, key } = ORIGIN;
    let body_key = BodyKey::derive(&secret, &tangle, &EPOCH_ID, (identity, key));
    let body = body_key.encrypt_body(b"text", rng);
    assert_eq!((body.len(), decrypt_body(&body_key, &body).unwrap()), (4 + 30, b"text".to_vec()));
    assert_ne!(body_key.encrypt_body(b"text", rng), body);
    assert!(list_mutations(&body).iter().all(|body| decrypt_body(&body_key, body).is_none()));
    for (feed, epoch, author) in [
        (OTHER_ID, EPOCH_ID, (identity, key)),
        (tangle, OTHER_ID, (identity, key)),
        (tangle, EPOCH_ID, (OTHER_ID, key)),
        (tangle, EPOCH_ID, (identity, PublicKey(OTHER_ID.0))),
    ] {
        assert_eq!(decrypt_body(&BodyKey::derive(&secret, &feed, &epoch, author), &body), None);
    }
}
