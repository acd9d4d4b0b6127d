//! What an honest device signs, and what it refuses. `Peer::post` asserts that each result is valid.

use bytes::Bytes;
use tangle_core::limits::{MAX_LINKS, MAX_PARENTS};
use tangle_core::*;

use super::support::{Peer, create_revoke};

#[test]
fn a_refusal_names_the_missing_right() {
    let (mut peer, owner) = Peer::new(1);
    let [reader, admin, sibling] =
        [Role::Reader, Role::Admin, Role::Admin].map(|role| peer.add_member(&owner.phone, role).0);
    let stranger = peer.create_person();
    let cases = [
        (&stranger.phone, Kind::Content, "posting content requires the role `writer`, but identity"),
        (
            &reader.phone,
            Kind::Content,
            "posting content requires the role `writer`, but the author has the role `reader`",
        ),
        (&reader.laptop, create_revoke(reader.identity), "giving up a role requires a key of level `manage`"),
        (&admin.phone, create_revoke(sibling.identity), "requires seniority"),
        (&admin.phone, create_revoke(owner.identity), "owner cannot be"),
        (&admin.phone, create_revoke(stranger.identity), "never had a role"),
        (&owner.recovery, Kind::Content, "the recovery key cannot post in feeds"),
        (&owner.phone, Kind::IdentityMerge, "cannot be added to tangle"),
    ];
    for (device, kind, expected) in cases {
        let message = peer.post(device, kind).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let error =
        peer.post_in_identity_log(&owner.laptop, Kind::RevokeKey { keys: vec![owner.phone.key()] }).unwrap_err();
    assert!(error.to_string().starts_with("revoking another key requires a key of level `manage`"), "{error}");
}

#[test]
fn a_post_follows_the_own_previous_post_and_every_control_post_with_few_parents() {
    let (mut peer, owner) = Peer::new(1);
    let (member, grant) = peer.add_member(&owner.phone, Role::Writer);
    let first = peer.post(&member.phone, Kind::Content).unwrap();
    let second = peer.post(&member.phone, Kind::Content).unwrap();
    assert_eq!(
        (peer.feed.get_parents(peer.get_index(second)), peer.feed.get_links(peer.get_index(second))),
        (&[peer.get_index(first)][..], &[][..])
    );

    (0..500).for_each(|_| _ = peer.add_content(&member.laptop, grant, grant));
    let notice = peer.forge_post(&member.laptop, Kind::KeyNotice, Some(grant), &[grant], &[]);
    peer.feed.insert(vec![notice.clone()]);
    let new_key = peer.add_key(&member.phone, KeyLevel::Standard, Vec::new());
    let third = peer.post(&member.phone, Kind::Content).unwrap();
    assert!([second, notice.id(), new_key.key_proof].iter().all(|&ancestor| peer.is_in_past(ancestor, third)));
    assert!((8..=9).contains(&peer.feed.get_parents(peer.get_index(third)).len()));

    let batch =
        peer.compose(&member.phone, |composer, feed| composer.compose_content(feed, vec![Bytes::new(); 100])).unwrap();
    assert!(batch.ids.len() == 100 && batch.posts.iter().all(|post| post.header().parents.len() <= 8));
    peer.insert_valid(batch);
    assert_eq!(peer.feed.get_head_count(), 1);
}

#[test]
fn a_revocation_covers_more_heads_than_one_post_can_name() {
    let (mut peer, owner) = Peer::new(1);
    let (member, grant) = peer.add_member(&owner.phone, Role::Writer);
    let posts: Vec<PostId> = (0..3 * MAX_PARENTS).map(|_| peer.add_content(&member.laptop, grant, grant)).collect();
    peer.post(&owner.laptop, create_revoke(member.identity)).unwrap();
    assert_eq!(peer.feed.get_head_count(), 1);
    assert!(!posts.iter().any(|&post| peer.feed.is_concurrent_with_revocation(peer.get_index(post))));
}

#[test]
fn an_identity_log_with_more_heads_than_the_limits_is_merged() {
    let (mut peer, owner) = Peer::new(1);
    let parents = [owner.laptop.key_proof];
    let forks: Vec<_> =
        (0..=MAX_LINKS).map(|_| peer.forge_post(&owner.laptop, Kind::IdentityMerge, None, &parents, &[])).collect();
    peer.logs.get_mut(&owner.identity).unwrap().insert(forks.clone());
    let content = peer.post(&owner.phone, Kind::Content).unwrap();
    assert_eq!(peer.feed.list_causal_past(&[peer.get_index(content)]).len() as u32, peer.feed.len());
    assert!(forks.iter().all(|fork| peer.feed.get_index(&fork.id()).is_some()));

    let root = peer.compose(&owner.phone, |composer, _| composer.compose_feed_root(true, Bytes::new())).unwrap();
    assert_eq!(Graph::new(root.tangle).insert(root.posts.clone()).appended.len(), root.posts.len());
    peer.revoke_key(&owner.phone, &owner.laptop);
    assert_eq!(peer.logs[&owner.identity].get_head_count(), 1);
}

#[test]
fn the_role_proof_is_the_owners_newest_grant_or_else_the_first() {
    let (mut peer, owner) = Peer::new(1);
    let (admin, _) = peer.add_member(&owner.phone, Role::Admin);
    let (member, first) = peer.add_member(&admin.phone, Role::Writer);
    let get_proof = |peer: &mut Peer| {
        peer.post(&member.phone, Kind::Content).unwrap();
        peer.posts.last().unwrap().header().role_proof.unwrap()
    };
    peer.grant_role(&admin.phone, member.identity, Role::Writer).unwrap();
    assert_eq!(get_proof(&mut peer), first);
    let [_, newest] = [(); 2].map(|()| peer.grant_role(&owner.phone, member.identity, Role::Writer).unwrap());
    assert_eq!(get_proof(&mut peer), newest);
    let higher = peer.grant_role(&admin.phone, member.identity, Role::Admin).unwrap();
    assert_eq!(get_proof(&mut peer), higher);
}

#[test]
fn a_lower_grant_demotes_and_a_grant_links_earlier_key_revocations() {
    let (mut peer, owner) = Peer::new(1);
    let member = peer.create_person();
    peer.revoke_key(&member.phone, &member.laptop);
    let grant = peer.grant_role(&owner.phone, member.identity, Role::Admin).unwrap();
    let stolen = peer.forge_post(&member.laptop, Kind::Content, Some(grant), &[grant], &[]);
    assert!(matches!(peer.feed.insert(vec![stolen]).rejected[..], [(_, Rejection::RevokedKey { .. })]));

    peer.grant_role(&owner.phone, member.identity, Role::Reader).unwrap();
    assert_eq!(peer.feed.get_role(&member.identity), Some(Role::Reader));
    peer.post(&member.phone, create_revoke(member.identity)).unwrap();
    assert_eq!(peer.feed.list_members(), [Member { identity: owner.identity, role: Role::Owner }]);
}
