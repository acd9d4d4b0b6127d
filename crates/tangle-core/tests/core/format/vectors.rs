//! Pins format version 1. A failure here means that the change needs a new format version.

use data_encoding::HEXLOWER;
use serde_json::{Value, json};
use tangle_core::*;

use super::samples::{create_history, create_key};

const FIXTURE: &str = include_str!("../../fixtures/format-v1.json");

fn build_vectors() -> Value {
    let posts = create_history();
    let describe_post = |post: &Post| {
        json!({
            "kind": post.kind().name(),
            "canonical_header": HEXLOWER.encode(&post.encode_canonical_header()),
            "body": HEXLOWER.encode(post.body().bytes_or_empty()),
            "id": HEXLOWER.encode(&post.id().0),
            "id_text": post.id(),
            "signature": HEXLOWER.encode(&post.signature().0),
        })
    };
    let (operator, relay) = (create_key(5), create_key(6));
    let address = "relay.example:4000".to_owned();
    let ticket = NetworkTicket { operator_key: operator.public_key(), addresses: vec![address.clone()] };
    let relay_info = RelayInfo::new(relay.public_key(), address, "east".to_owned());
    json!({
        "posts": posts.iter().map(describe_post).collect::<Vec<_>>(),
        "stream": HEXLOWER.encode(&encode_posts(&posts)),
        "receipt": Receipt::sign(vec![posts[0].id(), posts[1].id()], &relay),
        "roster": SignedRoster::sign(Roster::new(1, vec![relay_info]), &operator).unwrap(),
        "network_ticket": ticket.to_string(),
    })
}

#[test]
fn signing_and_encoding_reproduce_the_fixture() {
    let actual = build_vectors();
    assert!(actual == serde_json::from_str::<Value>(FIXTURE).unwrap(), "actual vectors:\n{actual:#}");
}

#[test]
fn fixture_stream_decodes_and_verifies() {
    let fixture: Value = serde_json::from_str(FIXTURE).unwrap();
    let stream = HEXLOWER.decode(fixture["stream"].as_str().unwrap().as_bytes()).unwrap();
    let (verified, invalid) = verify_posts(decode_posts(stream.into()).unwrap());
    assert_eq!(invalid, []);
    assert_eq!(verified.into_iter().map(Post::from).collect::<Vec<_>>(), create_history());
}

#[test]
fn recovery_key_determines_the_identity() {
    assert_eq!(derive_identity_id(&create_key(1).public_key()), create_history()[0].id());
}
