//! What a device reports around a revocation.

use tangle_core::*;

use super::support::{Peer, create_revoke};

#[test]
fn a_report_lists_what_a_key_added_transitively() {
    let (mut peer, owner) = Peer::new(1);
    let stolen = peer.add_key(&owner.recovery, KeyLevel::Manage, Vec::new());
    let added = peer.add_key(&stolen, KeyLevel::Standard, Vec::new());
    let app = peer.add_key(&added, KeyLevel::App, Vec::new());
    let (admin, _) = peer.add_member(&added, Role::Admin);
    let (writer, _) = peer.add_member(&admin.phone, Role::Writer);
    peer.add_member(&owner.laptop, Role::Writer);

    let keys = peer.logs[&owner.identity].list_keys_added_by(&[stolen.key()], &owner.phone.key());
    assert_eq!(keys.iter().map(|info| info.key).collect::<Vec<_>>(), [added.key(), app.key()]);
    let members = [(admin.identity, Role::Admin), (writer.identity, Role::Writer)]
        .map(|(identity, role)| Member { identity, role });
    let issuers = Issuers::Keys { identity: owner.identity, keys: &[stolen.key()], trusted_key: owner.phone.key() };
    assert_eq!(peer.feed.list_added_members(issuers, &[], &Default::default()), members);
    // The writer cannot remove the admin, so the search ends there.
    assert_eq!(
        peer.feed.list_late_additions(&[issuers], &[], &Default::default(), &writer.identity, 0),
        [(members[0], None)]
    );
    assert_eq!(peer.logs[&owner.identity].list_keys_added_by(&[stolen.key()], &added.key()), []);
    let issuers = Issuers::Admins { identities: &[admin.identity], revocation: None };
    assert_eq!(peer.feed.list_added_members(issuers, &[], &Default::default()), members[1..]);
}

#[test]
fn a_report_omits_an_earlier_admin_whom_a_key_granted_again_and_its_additions() {
    let (mut peer, owner) = Peer::new(1);
    let (admin, _) = peer.add_member(&owner.phone, Role::Admin);
    peer.grant_role(&owner.laptop, admin.identity, Role::Admin).unwrap();
    peer.add_member(&admin.phone, Role::Writer);
    let (accomplice, _) = peer.add_member(&owner.laptop, Role::Writer);
    peer.grant_role(&admin.phone, accomplice.identity, Role::Writer).unwrap();

    let keys = [owner.laptop.key()];
    let issuers = Issuers::Keys { identity: owner.identity, keys: &keys, trusted_key: owner.phone.key() };
    let expected = [Member { identity: accomplice.identity, role: Role::Writer }];
    assert_eq!(peer.feed.list_added_members(issuers, &[], &Default::default()), expected);
}

#[test]
fn the_short_copy_of_a_key_revocation_keeps_the_remaining_devices_and_omits_later_additions() {
    // add(stolen) <- add(kept) <- add(accomplice) <- add(app) <- revoke(app) <- revoke(stolen, accomplice)
    //                     ^------ the copy of both
    let (mut peer, owner) = Peer::new(1);
    let stolen = peer.add_key(&owner.phone, KeyLevel::Manage, Vec::new());
    let kept = peer.add_key(&stolen, KeyLevel::Standard, Vec::new());
    let accomplice = peer.add_key(&stolen, KeyLevel::Standard, Vec::new());
    let app = peer.add_key(&accomplice, KeyLevel::App, Vec::new());
    let mut ids = Vec::new();
    let (timestamp, relay_log) = (peer.timestamp, &mut peer.logs[&owner.identity].clone());
    for keys in [vec![app.key()], vec![stolen.key(), accomplice.key()]] {
        peer.timestamp = timestamp;
        ids.push(peer.post_in_identity_log(&owner.phone, Kind::RevokeKey { keys }).unwrap());
    }
    let log = &peer.logs[&owner.identity];
    let index = log.get_index(&ids[0]).unwrap();
    let posts = log.compose_short_revocation(index, &|_| true, &owner.phone.secret_key).unwrap().posts;
    assert_eq!(posts[0].header().parents, [kept.key_proof]);
    relay_log.insert(posts);
    let are_live = [stolen, kept, accomplice, app].map(|device| relay_log.get_principal(&device.key()).is_ok());
    assert_eq!(are_live, [false, true, false, false]);
}

#[test]
fn lapsed_grants_are_listed_until_an_admin_restores_or_revokes_them() {
    // grants <- the owner removes the admin
    //    ^----- the admin, offline, grants a newcomer and removes a writer
    let (mut peer, owner) = Peer::new(1);
    let [admin, writer] = [Role::Admin, Role::Writer].map(|role| peer.add_member(&owner.phone, role).0);
    let mut offline = peer.fork();
    let (newcomer, _) = offline.add_member(&admin.phone, Role::Reader);
    offline.post(&admin.phone, create_revoke(writer.identity)).unwrap();
    assert_eq!(offline.feed.list_lapsed_grants(), []);

    peer.post(&owner.phone, create_revoke(admin.identity)).unwrap();
    peer.receive_from(&offline);
    let lapsed: Vec<_> =
        peer.feed.list_lapsed_grants().iter().map(|lapsed| (lapsed.identity, lapsed.role, lapsed.cause)).collect();
    assert_eq!(
        lapsed,
        [
            (writer.identity, Role::Writer, LapseCause::RevokerRevoked),
            (newcomer.identity, Role::Reader, LapseCause::IssuerRevoked)
        ]
    );
    peer.grant_role(&owner.phone, writer.identity, Role::Writer).unwrap();
    peer.post(&owner.phone, create_revoke(newcomer.identity)).unwrap();
    assert_eq!(peer.feed.list_lapsed_grants(), []);
}

#[test]
fn a_key_notice_is_due_until_one_has_the_revocation_in_its_past() {
    let (mut peer, owner) = Peer::new(1);
    let list_due = |peer: &Peer, identity| peer.feed.list_due_key_notices(&peer.logs[identity]);
    let revocation = peer.revoke_key(&owner.phone, &owner.laptop);
    assert_eq!(list_due(&peer, &owner.identity), [revocation]);
    peer.post(&owner.phone, Kind::Content).unwrap();
    assert_eq!(list_due(&peer, &owner.identity), [revocation], "a link is not a notice");
    peer.post(&owner.phone, Kind::KeyNotice).unwrap();
    assert_eq!(list_due(&peer, &owner.identity), []);

    let [linked, unlinked] = [(); 2].map(|()| peer.create_person());
    let revocations = [&linked, &unlinked].map(|person| peer.revoke_key(&person.phone, &person.laptop));
    assert_eq!(list_due(&peer, &unlinked.identity), [], "a stranger cannot post a notice");
    peer.grant_role(&owner.phone, linked.identity, Role::Reader).unwrap();
    peer.post(&owner.phone, Kind::Grant { identities: vec![unlinked.identity], role: Role::Reader }).unwrap();
    assert_eq!(
        (list_due(&peer, &linked.identity), list_due(&peer, &unlinked.identity)),
        (vec![], vec![revocations[1]])
    );
}

#[test]
fn a_retired_keys_earlier_grant_spares_a_member_unless_that_key_had_a_cascade() {
    let (mut peer, owner) = Peer::new(1);
    let retired = peer.add_key(&owner.phone, KeyLevel::Standard, Vec::new());
    let (admin, _) = peer.add_member(&retired, Role::Admin);
    peer.revoke_key(&owner.phone, &retired);
    peer.post(&owner.phone, Kind::KeyNotice).unwrap();
    peer.grant_role(&owner.laptop, admin.identity, Role::Admin).unwrap();
    peer.add_member(&admin.phone, Role::Writer);

    let (keys, trusted_key) = ([[owner.laptop.key()], [retired.key()]], owner.phone.key());
    let [issuers, cascade] = keys.each_ref().map(|keys| Issuers::Keys { identity: owner.identity, keys, trusted_key });
    assert_eq!(peer.feed.list_added_members(issuers, &[], &Default::default()), []);
    assert_eq!(peer.feed.list_added_members(issuers, &[cascade], &Default::default()).len(), 2);
}
