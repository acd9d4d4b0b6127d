//! Sample posts. Their bytes are pinned by `tests/fixtures/format-v1.json`.

use bytes::Bytes;
use tangle_core::*;

pub const TIMESTAMP: u64 = 1_800_000_000_000;

pub fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_bytes([seed; 32])
}

/// Returns an ID that depends on both arguments.
pub fn create_id(domain: &str, index: usize) -> PostId {
    PostId(blake3::hash(format!("{domain} {index}").as_bytes()).into())
}

pub fn create_ids(domain: &str, count: usize) -> Vec<PostId> {
    (0..count).map(|index| create_id(domain, index)).collect()
}

/// Returns a well-formed `content` header whose IDs name no real posts.
pub fn create_content_header(key: PublicKey) -> Header {
    Header {
        tangle: Some(create_id("feed", 0)),
        identity: Some(create_id("identity", 0)),
        key,
        timestamp: TIMESTAMP,
        parents: create_ids("parent", 1),
        links: Vec::new(),
        key_proof: Some(create_id("key proof", 0)),
        role_proof: Some(create_id("role proof", 0)),
        kind: Kind::Content,
        format_2: None,
    }
}

/// Returns a history with a post of every kind. The keys have the seeds 1 (recovery), 2 (manage),
/// 3 (app) and 4 (the recovery key of a second identity).
pub fn create_history() -> Vec<Post> {
    let [recovery, device, app, other_person] = [1, 2, 3, 4].map(create_key);
    let mut posts: Vec<Post> = [&recovery, &other_person].map(|key| create_identity_root(key).into()).into();
    let (identity, member) = (posts[0].id(), posts[1].id());
    let mut append = |mut header: Header, body: &'static str, key: &SecretKey| {
        header.timestamp = TIMESTAMP + 1000 * posts.len() as u64;
        posts.push(sign_post(header, Bytes::from(body), key).unwrap().into());
        posts[posts.len() - 1].id()
    };
    let build_add_key = |key: &SecretKey, issuer: &SecretKey, level, scope: Vec<TangleId>| {
        let consent = sign_consent(key, &identity, &issuer.public_key(), level, &scope);
        Kind::AddKey { key: key.public_key(), level, scope, consent }
    };
    let mut log = Header {
        tangle: Some(identity),
        identity: Some(identity),
        parents: vec![identity],
        key_proof: Some(identity),
        role_proof: None,
        kind: build_add_key(&device, &recovery, KeyLevel::Manage, vec![]),
        ..create_content_header(recovery.public_key())
    };
    let key_proof = append(log.clone(), "", &recovery);
    (log.key, log.key_proof) = (device.public_key(), Some(key_proof));

    let kind = Kind::FeedRoot { is_public: true, nonce: [7; 16] };
    let root = Header { tangle: None, parents: vec![], links: vec![key_proof], kind, ..log.clone() };
    let feed = append(root, "Garden", &device);

    let mut log_head = key_proof;
    for kind in [
        build_add_key(&app, &device, KeyLevel::App, vec![feed]),
        Kind::RevokeKey { keys: vec![app.public_key()] },
        Kind::IdentityMerge,
    ] {
        log_head = append(Header { parents: vec![log_head], kind, ..log.clone() }, "", &device);
    }

    (log.tangle, log.role_proof) = (Some(feed), Some(feed));
    let mut feed_head = feed;
    for (kind, links, body) in [
        (Kind::Grant { identities: vec![member], role: Role::Writer }, vec![member], ""),
        (Kind::Content, vec![], "你好, 👩‍👩‍👧\r\n"),
        (Kind::Revoke { identities: vec![member], kept_role: Some(Role::Reader) }, vec![], ""),
        (Kind::KeyNotice, vec![log_head], ""),
    ] {
        let header = Header { parents: vec![feed_head], links, kind, ..log.clone() };
        feed_head = append(header, body, &device);
    }
    append(Header { parents: vec![feed_head, feed], kind: Kind::Merge, ..log }, "", &device);
    posts
}
