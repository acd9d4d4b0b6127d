//! Reading, writing, labels and explanations.

use tangle_core::*;

use super::support::{Peer, create_revoke};

#[test]
fn members_read_and_a_removed_member_reads_only_up_to_its_removal() {
    let (mut peer, owner) = Peer::new(1);
    let ((member, _), stranger) = (peer.add_member(&owner.phone, Role::Reader), peer.create_person());
    assert_eq!(peer.get_read_access(&member.laptop), ReadAccess::Full);
    assert_eq!(peer.get_read_access(&stranger.phone), ReadAccess::None);

    let removal = peer.post(&owner.phone, create_revoke(member.identity)).unwrap();
    peer.post(&owner.phone, Kind::Content).unwrap();
    peer.post(&owner.phone, create_revoke(member.identity)).unwrap();
    assert_eq!(peer.get_read_access(&member.laptop), ReadAccess::Past(vec![peer.get_index(removal)]));
    peer.grant_role(&owner.phone, member.identity, Role::Reader).unwrap();
    assert_eq!(peer.get_read_access(&member.laptop), ReadAccess::Full);
}

#[test]
fn an_app_key_reads_and_writes_only_in_its_scope() {
    let (mut peer, owner) = Peer::new(1);
    let [inside, outside] =
        [peer.feed.tangle(), PostId([7; 32])].map(|feed| peer.add_key(&owner.laptop, KeyLevel::App, vec![feed]));
    assert_eq!([&inside, &outside].map(|app| peer.get_read_access(app)), [ReadAccess::Full, ReadAccess::None]);
    peer.post(&inside, Kind::Content).unwrap();
    assert_eq!([&inside, &outside].map(|app| peer.feed.can_write(&app.identity, &app.key())), [true, false]);
}

#[test]
fn a_revocation_that_only_the_feed_has_ends_reading_and_posting() {
    let (mut peer, owner) = Peer::new(1);
    let stale_log = peer.logs[&owner.identity].clone();
    let revocation = peer.revoke_key(&owner.phone, &owner.laptop);
    assert_eq!(peer.logs[&owner.identity].get_principal(&owner.laptop.key()), Err(PrincipalError::Revoked));
    peer.post(&owner.phone, Kind::Content).unwrap();

    peer.logs.insert(owner.identity, stale_log);
    assert_eq!(peer.get_read_access(&owner.laptop), ReadAccess::None);
    assert_eq!(
        peer.post(&owner.laptop, Kind::Content),
        Err(Rejection::RevokedKey { key: owner.laptop.key(), revocation }.into())
    );
}

#[test]
fn a_public_feed_is_closed_only_to_a_key_whose_revocation_it_links() {
    let (mut peer, owner) = Peer::with_feed(1, true);
    let stranger = peer.create_person();
    let principals = [&owner.laptop, &owner.phone, &stranger.phone]
        .map(|device| peer.logs[&device.identity].get_principal(&device.key()).unwrap());
    peer.revoke_key(&owner.phone, &owner.laptop);
    peer.post(&owner.phone, Kind::Content).unwrap();

    let feed = &peer.feed;
    let accesses = principals.each_ref().map(|principal| feed.get_read_access(principal));
    assert_eq!(accesses, [ReadAccess::None, ReadAccess::Full, ReadAccess::Full]);
}

#[test]
fn write_status_tells_whether_the_revocation_knew_the_key() {
    // grant <- removal
    //   ^----- content by a key that the member added offline
    let (mut peer, owner) = Peer::new(1);
    let (member, _) = peer.add_member(&owner.phone, Role::Writer);
    let mut offline = peer.fork();
    let tablet = offline.add_key(&member.phone, KeyLevel::Standard, Vec::new());
    offline.post(&tablet, Kind::Content).unwrap();
    let list_statuses = |peer: &Peer| {
        [&member.laptop, &tablet].map(|device| peer.feed.get_write_status(&member.identity, &device.key()))
    };
    assert_eq!(list_statuses(&peer), [WriteStatus::Allowed, WriteStatus::NotGranted]);

    peer.post(&owner.phone, create_revoke(member.identity)).unwrap();
    let expected = [true, false].map(|is_known_key| WriteStatus::Revoked { is_known_key });
    assert_eq!(list_statuses(&peer), expected);
    peer.receive_from(&offline);
    assert_eq!(list_statuses(&peer), expected);
}

#[test]
fn labels_are_exact_far_from_their_revocations() {
    // grant <- a1 <- a2 <- a3 <- ... <- a20000    posts by the member
    //   ^      ^     ^---- second: revokes the member
    //   |      '---------- third: revokes the member
    //   '----------------- first: revokes another member
    let (mut peer, owner) = Peer::new(1);
    let ((other, _), (member, grant)) =
        (peer.add_member(&owner.phone, Role::Writer), peer.add_member(&owner.phone, Role::Writer));
    let mut chain = vec![grant];
    (0..20_000).for_each(|index| chain.push(peer.add_content(&member.laptop, grant, chain[index])));
    let add_revocation = |peer: &mut Peer, identity, parent| {
        let post = peer.forge_post(&owner.phone, create_revoke(identity), Some(peer.feed.tangle()), &[parent], &[]);
        assert_eq!(peer.feed.insert(vec![post]).appended.len(), 1);
        (1..=3)
            .map(|position| peer.feed.is_concurrent_with_revocation(peer.get_index(chain[position])))
            .collect::<Vec<_>>()
    };
    assert_eq!(add_revocation(&mut peer, other.identity, grant), [false, false, false]);
    assert_eq!(add_revocation(&mut peer, member.identity, chain[2]), [false, false, true]);
    assert_eq!(add_revocation(&mut peer, member.identity, chain[1]), [false, true, true]);
}

#[test]
fn an_explanation_names_the_proof_chains_and_the_concurrent_revocation() {
    let (mut peer, owner) = Peer::new(1);
    let (admin, admin_grant) = peer.add_member(&owner.phone, Role::Admin);
    let (writer, grant) = peer.add_member(&admin.phone, Role::Writer);
    let removal = peer.post(&owner.phone, create_revoke(writer.identity)).unwrap();
    let late = peer.add_content(&writer.laptop, grant, grant);

    let Some(Explanation::Valid { key_chain, role_chain, concurrent_revocation }) = peer.feed.explain_post(&late)
    else {
        panic!("not valid")
    };
    let key_grants: Vec<PostId> = key_chain.iter().map(|step| step.grant).collect();
    assert_eq!(key_grants, [writer.laptop.key_proof, writer.phone.key_proof, writer.identity]);
    let expected = [
        (grant, admin.identity, writer.identity, Role::Writer, Some(removal)),
        (admin_grant, owner.identity, admin.identity, Role::Admin, None),
        (peer.feed.tangle(), owner.identity, owner.identity, Role::Owner, None),
    ];
    let expected = expected.map(|(grant, issuer, subject, level, cancelled_by)| ProofStep {
        grant,
        issuer,
        subject,
        level,
        cancelled_by,
    });
    assert_eq!((role_chain, concurrent_revocation), (expected.into(), Some(removal)));
}
