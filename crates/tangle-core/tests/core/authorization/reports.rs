//! What a device reports around a revocation.

use tangle_core::*;

use super::support::{Peer, Person, create_revoke};

/// Returns a record or a request of the phone of `person`. `tag` makes its ID.
fn create_record(tag: u8, person: &Person, keys: &[PublicKey], admins: &[IdentityId]) -> CascadeRecord {
    let (id, identity, signer) = (PostId([tag; 32]), person.identity, person.phone.key());
    CascadeRecord {
        id,
        identity,
        signer,
        keys: keys.to_vec(),
        admins: admins.to_vec(),
        endorsed_ids: Vec::new(),
        is_local: true,
    }
}

fn list_additions(peer: &Peer, request: &CascadeRecord, records: &[&CascadeRecord]) -> Vec<Member> {
    let inputs = CascadeInputs { records, request: Some(request), ..CascadeInputs::new(&peer.logs[&request.identity]) };
    let additions = peer.feed.plan_cascades(inputs).list_additions().into_iter();
    additions.map(|addition| Member { identity: addition.identity, role: addition.role }).collect()
}

fn list_lapsed_grants(peer: &Peer, person: &Person) -> Vec<LapsedGrant> {
    peer.feed.plan_cascades(CascadeInputs::new(&peer.logs[&person.identity])).list_lapsed_grants()
}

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
    assert_eq!(list_additions(&peer, &create_record(0, &owner, &[stolen.key()], &[]), &[]), members);
    assert_eq!(peer.logs[&owner.identity].list_keys_added_by(&[stolen.key()], &added.key()), []);
    assert_eq!(list_additions(&peer, &create_record(0, &owner, &[], &[admin.identity]), &[]), members[1..]);
}

#[test]
fn a_cascade_continues_only_up_to_an_admin_whom_its_author_cannot_remove() {
    for is_senior in [false, true] {
        let (mut peer, owner) = Peer::new(1);
        let (person, _) = peer.add_member(&owner.phone, Role::Admin);
        let (admin, _) = peer.add_member(&person.laptop, Role::Admin);
        let (writer, _) = peer.add_member(&admin.phone, Role::Writer);
        if is_senior {
            peer.grant_role(&owner.phone, admin.identity, Role::Admin).unwrap();
        }
        peer.revoke_key(&person.phone, &person.laptop);
        let record = create_record(1, &person, &[person.laptop.key()], &[]);
        let inputs = CascadeInputs { records: &[&record], ..CascadeInputs::new(&peer.logs[&person.identity]) };
        let removals = peer.feed.plan_cascades(inputs).list_due_removals();
        let expected = if is_senior { vec![] } else { vec![admin.identity, writer.identity] };
        assert_eq!(Vec::from_iter(removals.iter().map(|removal| removal.identity)), expected);
    }
}

#[test]
fn a_report_omits_an_earlier_admin_whom_a_key_granted_again_and_its_additions() {
    let (mut peer, owner) = Peer::new(1);
    let (admin, _) = peer.add_member(&owner.phone, Role::Admin);
    peer.grant_role(&owner.laptop, admin.identity, Role::Admin).unwrap();
    peer.add_member(&admin.phone, Role::Writer);
    let (accomplice, _) = peer.add_member(&owner.laptop, Role::Writer);
    peer.grant_role(&admin.phone, accomplice.identity, Role::Writer).unwrap();

    let expected = [Member { identity: accomplice.identity, role: Role::Writer }];
    assert_eq!(list_additions(&peer, &create_record(0, &owner, &[owner.laptop.key()], &[]), &[]), expected);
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
    let posts = log.compose_short_revocation(index, &owner.phone.secret_key).unwrap().posts;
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
    assert_eq!(list_lapsed_grants(&offline, &owner), []);

    peer.post(&owner.phone, create_revoke(admin.identity)).unwrap();
    peer.receive_from(&offline);
    let lapsed: Vec<_> =
        list_lapsed_grants(&peer, &owner).iter().map(|lapsed| (lapsed.identity, lapsed.role, lapsed.cause)).collect();
    assert_eq!(
        lapsed,
        [
            (writer.identity, Role::Writer, LapseCause::RevokerRevoked),
            (newcomer.identity, Role::Reader, LapseCause::IssuerRevoked)
        ]
    );
    peer.grant_role(&owner.phone, writer.identity, Role::Writer).unwrap();
    peer.post(&owner.phone, create_revoke(newcomer.identity)).unwrap();
    assert_eq!(list_lapsed_grants(&peer, &owner), []);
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

    let request = create_record(0, &owner, &[owner.laptop.key()], &[]);
    assert_eq!(list_additions(&peer, &request, &[]), []);
    assert_eq!(list_additions(&peer, &request, &[&create_record(1, &owner, &[retired.key()], &[])]).len(), 2);
}
