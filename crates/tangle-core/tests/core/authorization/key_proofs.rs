//! Authenticating a key by its proof, with and without the identity log.

use tangle_core::limits::MAX_PROOF_CHAIN_LENGTH;
use tangle_core::*;

use super::support::{Device, Peer};

fn create_proof(peer: &Peer, device: &Device) -> KeyProof {
    KeyProof::decode(KeyProof::from_log(&peer.logs[&device.identity], &device.key()).unwrap().encode()).unwrap()
}

#[test]
fn a_proof_gives_the_principal_of_the_whole_log_and_does_not_grow_with_it() {
    let (mut peer, person) = Peer::new(1);
    let (old_log, old_proof) = (peer.logs[&person.identity].clone(), create_proof(&peer, &person.laptop));
    let apps: Vec<_> = (0..50).map(|_| peer.add_key(&person.laptop, KeyLevel::App, vec![PostId([1; 32])])).collect();
    assert_eq!(create_proof(&peer, &person.laptop), old_proof);
    let log = &peer.logs[&person.identity];
    for device in [&person.recovery, &person.phone, &person.laptop, &apps[49]] {
        for known_log in [None, Some(&old_log), Some(log)] {
            assert_eq!(create_proof(&peer, device).authenticate(known_log), log.get_principal(&device.key()));
        }
    }
}

// root ─ add(phone) ─ add(laptop) ┬ revoke(phone)
//                                 ├ add(thief), by phone
//                                 └ add(app), by laptop
#[test]
fn an_unknown_key_is_live_exactly_if_its_nearest_known_issuer_is() {
    let (mut peer, person) = Peer::new(1);
    let mut offline = peer.fork();
    let thief = offline.add_key(&person.phone, KeyLevel::Manage, Vec::new());
    let app = offline.add_key(&person.laptop, KeyLevel::App, Vec::new());
    peer.revoke_key(&person.recovery, &person.phone);
    let authenticate = |device| create_proof(&offline, device).authenticate(Some(&peer.logs[&person.identity]));
    let results = [&thief, &app].map(authenticate);
    assert!(results[0] == Err(PrincipalError::Revoked) && results[1].is_ok());
    peer.receive_from(&offline);
    assert_eq!(results, [&thief, &app].map(|device| peer.logs[&person.identity].get_principal(&device.key())));
}

#[test]
fn a_bad_signature_a_missing_right_or_a_feed_root_proves_nothing() {
    let (mut peer, person) = Peer::new(1);
    let decode = |posts: &[Post]| KeyProof::decode(encode_posts(posts).into());
    let mut posts = create_proof(&peer, &person.laptop).posts().to_vec();
    let mut forged = posts.clone();
    forged[2] = Post::new(posts[2].header().clone(), posts[2].body().clone(), posts[1].signature()).unwrap();
    assert_eq!(decode(&forged).unwrap().authenticate(None), Err(PrincipalError::Unknown));

    let (_, kind) = peer.create_add_key(&person.laptop, KeyLevel::Standard, Vec::new());
    posts.push(peer.forge_post(&person.laptop, kind, None, &[person.laptop.key_proof], &[]).into());
    assert_eq!(decode(&posts), Err(KeyProofError::BrokenChain(3)));
    assert_eq!(decode(&[Post::clone(&peer.feed.get_root().unwrap().detach())]), Err(KeyProofError::MissingRoot));
}

#[test]
fn the_longest_valid_chain_has_a_proof() {
    let (mut peer, person) = Peer::new(1);
    let mut device = person.phone;
    for _ in 1..MAX_PROOF_CHAIN_LENGTH {
        device = peer.add_key(&device, KeyLevel::Manage, Vec::new());
    }
    assert!(create_proof(&peer, &device).authenticate(None).is_ok());
}
