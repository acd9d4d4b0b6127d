//! Posts that wait for ancestors, and identity posts that wait for a link.

use tangle_core::*;

use super::support::{Device, Peer};

/// Returns `count` posts in a chain below `parent`, oldest first.
fn forge_chain(peer: &mut Peer, device: &Device, mut parent: PostId, count: usize) -> Vec<VerifiedPost> {
    let forge_next = |_| {
        let post = peer.forge_post(device, Kind::Content, Some(peer.feed.tangle()), &[parent], &[]);
        parent = post.id();
        post
    };
    (0..count).map(forge_next).collect()
}

#[test]
fn a_held_post_names_what_it_waits_for_and_is_released_in_order() {
    let (mut peer, owner) = Peer::new(1);
    let root = peer.feed.tangle();
    let chain = forge_chain(&mut peer, &owner.phone, root, 4);
    let outcome = peer.feed.insert(vec![chain[3].clone(), chain[1].clone(), chain[2].clone(), chain[3].clone()]);
    assert_eq!((outcome.held.len(), outcome.duplicate_count), (3, 1));
    assert_eq!(peer.feed.list_missing_ancestors(), [chain[0].id()]);
    assert_eq!(peer.feed.explain_post(&chain[3].id()), Some(Explanation::Held { missing: vec![chain[0].id()] }));

    assert_eq!(peer.feed.insert(chain[..1].to_vec()).appended, chain);
    assert_eq!(
        (peer.feed.get_held_count(), peer.feed.get_held_bytes(), peer.feed.list_missing_ancestors()),
        (0, 0, vec![])
    );
}

#[test]
fn identity_posts_enter_the_log_only_with_a_valid_post_that_links_them() {
    let (mut peer, owner) = Peer::new(1);
    let (root, checkpoint) = (peer.feed.tangle(), peer.feed.get_checkpoint(u32::MAX));
    let revocation = peer.revoke_key(&owner.phone, &owner.laptop);
    peer.feed.insert(peer.logs[&owner.identity].list_identity_posts(&owner.identity));
    let rejected = peer.forge_post(&owner.laptop, Kind::Content, Some(root), &[root], &[revocation]);
    assert_eq!(peer.feed.insert(vec![rejected]).rejected.len(), 1);
    assert_eq!(
        (peer.feed.get_verdict(&revocation), peer.feed.get_checkpoint(u32::MAX)),
        (Some(Verdict::Held), checkpoint)
    );
    assert!(peer.feed.can_write(&owner.identity, &owner.laptop.key()));

    let valid = peer.forge_post(&owner.phone, Kind::Content, Some(root), &[root], &[revocation]);
    let appended = peer.feed.insert(vec![valid.clone()]).appended;
    assert_eq!(appended.iter().map(|post| post.id()).collect::<Vec<_>>(), [revocation, valid.id()]);
    assert_eq!(peer.feed.get_held_count(), 0);
    assert!(!peer.feed.can_write(&owner.identity, &owner.laptop.key()));
}

#[test]
fn a_stranger_adds_nothing_that_cannot_be_discarded() {
    let (mut peer, owner) = Peer::new(1);
    let (root, stranger) = (peer.feed.tangle(), peer.create_person().phone);
    let mut posts = peer.logs[&stranger.identity].list_identity_posts(&stranger.identity);
    let impostor = Device { identity: owner.identity, ..stranger.clone() };
    posts.extend(
        [&stranger, &impostor]
            .map(|device| peer.forge_post(device, Kind::Merge, Some(root), &[root], &[stranger.key_proof])),
    );
    let outcome = peer.feed.insert(posts);
    let excess_ids = peer.feed.list_excess_held_posts(&outcome.held, 0);
    assert_eq!((outcome.rejected.len(), excess_ids.len()), (2, 3));
    peer.feed.discard_held(&excess_ids);
    assert_eq!(peer.feed.get_held_count(), 0);
}

#[test]
fn only_new_posts_exceed_a_share_and_a_full_share_leaves_room_for_the_others() {
    let (mut peer, owner) = Peer::new(1);
    let (missing, strangers) = (PostId([9; 32]), [peer.create_person().phone, peer.create_person().phone]);
    let first = forge_chain(&mut peer, &strangers[0], missing, 1);
    peer.feed.insert(first);
    let max_share_bytes = 40 * peer.feed.get_held_bytes();
    // All unknown keys have one share, and so have all keys of one identity.
    for (device, expected_count) in [(&strangers[0], 39), (&strangers[1], 0), (&owner.phone, 20), (&owner.laptop, 0)] {
        let chain = forge_chain(&mut peer, device, PostId([8; 32]), 50);
        let held = peer.feed.insert(chain.clone()).held;
        let excess_ids = peer.feed.list_excess_held_posts(&held, max_share_bytes);
        assert_eq!(excess_ids, Vec::from_iter(chain[expected_count..].iter().map(|post| post.id())));
        peer.feed.discard_held(&excess_ids);
    }
    assert_eq!((peer.feed.get_held_count(), peer.feed.list_missing_ancestors()), (60, vec![PostId([8; 32]), missing]));
}

#[test]
fn a_discarded_ancestor_is_requested_again() {
    let (mut peer, owner) = Peer::new(1);
    let chain = forge_chain(&mut peer, &owner.phone, PostId([9; 32]), 2);
    peer.feed.insert(chain.clone());
    peer.feed.discard_held(&[chain[0].id()]);
    assert_eq!(peer.feed.list_missing_ancestors(), [chain[0].id()]);
}

#[test]
fn an_exhausted_budget_leaves_released_posts_held_until_the_next_call() {
    let (mut peer, owner) = Peer::new(1);
    let root = peer.feed.tangle();
    let chain = forge_chain(&mut peer, &owner.phone, root, 100);
    peer.feed.insert(chain[1..].to_vec());
    let mut step_budget = 1000;
    let first = peer.feed.insert_within_budget(&mut chain[..1].to_vec(), &mut step_budget).0.appended;
    assert!(step_budget == 0 && (1..50).contains(&first.len()));
    assert_eq!((peer.feed.get_held_count(), peer.feed.list_missing_ancestors()), (100 - first.len(), vec![]));
    peer.feed.discard_held(&[chain[99].id()]);
    assert_eq!([first, peer.feed.insert(Vec::new()).appended].concat(), chain[..99]);
}
