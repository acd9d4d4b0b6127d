//! Changes of roles: all or nothing, never more than was confirmed, and no silent side effects.

use std::time::Duration;

use tangle_core::{IdentityId, KeyLevel, LapseCause, Role, SecretKey, TangleId, create_identity_root};
use tangle_device::{AccessChange, AccessWarning, Contact, Member};
use tangle_virtual::HostId;

use crate::support::{TIMEOUT, World};

pub fn create_contacts(seed: u8, count: usize) -> Vec<Contact> {
    let create_contact = |index: usize| {
        let root =
            create_identity_root(&SecretKey::from_bytes(blake3::keyed_hash(&[seed; 32], &index.to_le_bytes()).into()));
        Contact { identity: root.id(), posts: vec![root] }
    };
    (0..count).map(create_contact).collect()
}

impl World {
    /// Grants `role` to `count` new identities, and returns them.
    fn add_strangers(&mut self, admin: HostId, feed: TangleId, count: usize, role: Role) -> Vec<IdentityId> {
        let contacts = create_contacts(self.draw_seed()[0], count);
        let identities = contacts.iter().map(|contact| contact.identity).collect();
        self.call(admin, |node, now| node.grant_role(now, feed, contacts, role)).unwrap();
        identities
    }

    fn change_role(&mut self, admin: HostId, feed: TangleId, identity: IdentityId, role: Role) {
        self.call(admin, |node, now| node.grant_role(now, feed, vec![Contact { identity, posts: Vec::new() }], role))
            .unwrap();
    }

    pub fn find_role(&mut self, host: HostId, feed: TangleId, identity: IdentityId) -> Option<Role> {
        self.get_node(host).get_store_mut().read_uncommitted_graph(&feed, |graph| graph.get_role(&identity)).unwrap()
    }

    fn count_posts(&mut self, host: HostId, tangle: TangleId) -> u32 {
        self.get_node(host).get_store_mut().read_uncommitted_graph(&tangle, |graph| graph.len()).unwrap()
    }

    pub fn restore_all(&mut self, host: HostId, feed: TangleId) -> Vec<Member> {
        let report = self.change_access(host, AccessChange::Restore { feed, identities: Vec::new(), max_role: None });
        report.unwrap().map(|report| report.restored_members).unwrap_or_default()
    }
}

#[test]
fn a_change_with_one_invalid_subject_among_more_than_1024_signs_nothing() {
    let mut world = World::start();
    let owner = world.add_person();
    let feed = world.create_feed(owner);
    let members = world.add_strangers(owner, feed, 1100, Role::Writer);
    let post_count = world.count_posts(owner, feed);
    let identities = [&members[..1024], &[IdentityId::from_bytes([0xff; 32])]].concat();
    assert!(world.call(owner, |node, now| node.revoke_members(now, feed, identities)).is_err());
    let mut contacts = create_contacts(0, 3000);
    contacts.retain(|contact| contact.identity < world.get_node(owner).get_identity());
    contacts.push(world.get_status(owner).contact.parse().unwrap());
    assert!(world.call(owner, |node, now| node.grant_role(now, feed, contacts, Role::Reader)).is_err());
    assert_eq!(world.count_posts(owner, feed), post_count);

    let change = AccessChange::Remove { feed, identities: members, is_cascading: false };
    assert!(world.change_access(owner, change).unwrap().unwrap().is_confirmed);
    assert_eq!(world.get_node(owner).list_members(feed).unwrap().len(), 1);
}

/// ```text
/// owner ─┬─ grant(person, admin) ── old phone: grant(added), grant(peer) ── new phone: grant(friend)
///        └─ grant(peer, admin)
/// ```
#[test]
fn a_cascade_spares_this_devices_additions_and_reports_whom_it_cannot_remove() {
    let mut world = World::start();
    let [owner, old_phone] = [(); 2].map(|()| world.add_person());
    let feed = world.create_feed(owner);
    world.add_member(owner, feed, old_phone, Role::Admin);
    let (new_phone, accomplice) = (world.link_device_with(old_phone, KeyLevel::Manage), world.link_device(old_phone));
    world.network.run_for(TIMEOUT);
    let tablet = world.link_device(new_phone);
    let [added, peer] = world.add_strangers(old_phone, feed, 2, Role::Writer)[..] else { unreachable!() };
    let friend = world.add_strangers(new_phone, feed, 1, Role::Writer)[0];
    world.network.run_for(TIMEOUT);
    world.change_role(owner, feed, peer, Role::Admin);
    world.network.run_for(TIMEOUT);

    let change = AccessChange::RevokeKeys { keys: vec![world.get_node(old_phone).get_key()], is_cascading: true };
    let report = world.change_access(new_phone, change).unwrap().unwrap();
    assert_eq!((report.added_members.len(), report.removed_members.len(), report.is_confirmed), (2, 1, true));
    world.network.run_for(TIMEOUT);
    let roles = [added, peer, friend].map(|identity| world.find_role(owner, feed, identity));
    assert_eq!(roles, [None, Some(Role::Admin), Some(Role::Writer)]);
    let devices = [old_phone, accomplice, new_phone, tablet];
    assert_eq!(devices.map(|host| world.get_status(host).is_revoked), [true, true, false, false]);
}

/// ```text
/// grants ── revoke(spammer) ── demote(demoted) ─┬─ key_notice            (recovered device)
///                                               └─ revoke(victim)        (thief)
/// ```
#[test]
fn restoring_everyone_after_a_recovery_keeps_deliberate_removals_and_demotions() {
    let mut world = World::start();
    let (phone, phrase) = world.add_person_with(Some(world.ticket.clone()));
    let feed = world.create_feed(phone);
    let [spammer, demoted, victim] = world.add_strangers(phone, feed, 3, Role::Writer)[..] else { unreachable!() };
    world.call(phone, |node, now| node.revoke_members(now, feed, vec![spammer])).unwrap();
    world.change_role(phone, feed, demoted, Role::Reader);
    world.wait_until_settled(phone);
    world.set_online(phone, false);
    let recovered = world.recover_identity(&phrase, Some(world.ticket.clone()), &[]);
    world.network.run_for(TIMEOUT);
    world.call(phone, |node, now| node.revoke_members(now, feed, vec![victim])).unwrap();
    world.set_online(phone, true);
    world.network.run_for(TIMEOUT);

    assert_eq!(world.restore_all(recovered, feed), [Member { identity: victim, role: Role::Writer }]);
    let roles = [spammer, demoted].map(|identity| world.find_role(recovered, feed, identity));
    assert_eq!(roles, [None, Some(Role::Reader)]);
    world.wait_until_settled(recovered);
    let lapsed = world.get_node(recovered).list_lapsed_members(feed).unwrap();
    assert_eq!(Vec::from_iter(lapsed.iter().map(|grant| grant.cause)), [LapseCause::RemovedEarlier; 2]);
    world.change_access(recovered, AccessChange::Restore { feed, identities: vec![demoted], max_role: None }).unwrap();
    assert_eq!(world.find_role(recovered, feed, demoted), Some(Role::Writer));
}

/// ```text
/// grant(writer) ─┬─ key_notice         (phone)
///                └─ grant(admin)       (stolen laptop)
/// ```
#[test]
fn an_admin_role_is_restored_only_when_it_is_confirmed() {
    let mut world = World::start();
    let phone = world.add_person();
    let (laptop, feed) = (world.link_device(phone), world.create_feed(phone));
    let writer = world.add_strangers(phone, feed, 1, Role::Writer)[0];
    world.network.run_for(TIMEOUT);
    world.set_online(laptop, false);
    world.change_role(laptop, feed, writer, Role::Admin);
    world.revoke_device(phone, laptop);
    world.set_online(laptop, true);
    world.network.run_for(TIMEOUT);

    let lapsed = world.get_node(phone).list_lapsed_members(feed).unwrap()[0];
    let expected = (Role::Admin, world.get_node(laptop).get_key(), true);
    assert_eq!((lapsed.role, lapsed.issuer_key, lapsed.is_issuer_key_revoked), expected);
    assert_eq!(world.restore_all(phone, feed), []);
    let restore = |max_role| AccessChange::Restore { feed, identities: vec![writer], max_role };
    assert_eq!(world.change_access(phone, restore(None)).unwrap_err().get_cause(), "unconfirmed_admin_role");
    assert_eq!(world.change_access(phone, restore(Some(Role::Writer))).unwrap_err().get_cause(), "not_lapsed");
    assert_eq!(world.find_role(phone, feed, writer), Some(Role::Writer));
    world.change_access(phone, restore(Some(Role::Admin))).unwrap();
    assert_eq!(world.find_role(phone, feed, writer), Some(Role::Admin));
}

/// ```text
/// root ── grant(accomplice) ── key_notice      the grant reaches the phone between its `revoke_key` and its notice
/// ```
#[test]
fn a_member_that_a_revoked_key_adds_before_the_notice_is_reported_until_it_is_removed_or_accepted() {
    let mut world = World::start();
    let [phone, accomplice] = [(); 2].map(|()| world.add_person());
    let (laptop, feed) = (world.link_device(phone), world.create_feed(phone));
    world.network.run_for(TIMEOUT);
    world.add_strangers(laptop, feed, 1, Role::Writer);
    world.network.run_for(TIMEOUT);
    world.set_online(phone, false);
    assert_eq!(world.revoke_device(phone, laptop).added_members.len(), 1);
    world.add_member(laptop, feed, accomplice, Role::Admin);
    world.network.run_for(TIMEOUT);
    let acquaintance = world.add_strangers(accomplice, feed, 1, Role::Reader)[0];
    world.sync_directly(accomplice, phone).unwrap();

    world.restart_device(phone, true);
    world.network.run_for(TIMEOUT);
    let mut expected = [world.get_node(accomplice).get_identity(), acquaintance];
    let removed = vec![expected[0]];
    expected.sort();
    let warnings = world.get_status(phone).access_warnings;
    assert!(
        matches!(&warnings[..], [AccessWarning::SuspectMembers { members, .. }] if members.listed == expected),
        "{warnings:?}"
    );
    world.call(phone, |node, now| node.revoke_members(now, feed, removed)).unwrap();
    assert_eq!(world.get_node(phone).list_suspect_members(&feed), [acquaintance]);
    world.call(phone, |node, _| node.dismiss_member_warnings(feed, &[acquaintance]));
    let tablet = world.link_device(phone);
    world.network.run_for(TIMEOUT);
    assert_eq!([phone, tablet].map(|host| world.get_status(host).access_warnings), [[], []]);
}

/// ```text
/// grant(admin) ─┬─ demote(admin)          (owner, offline)
///               └─ grant(20 members)      (admin)
/// ```
#[test]
fn roles_that_lapse_with_an_offline_demotion_cause_a_warning_until_they_are_restored() {
    let mut world = World::start();
    let [owner, admin] = [(); 2].map(|()| world.add_person());
    let feed = world.create_feed(owner);
    world.add_member(owner, feed, admin, Role::Admin);
    world.network.run_for(TIMEOUT);
    world.set_online(owner, false);
    let members = world.add_strangers(admin, feed, 20, Role::Writer);
    world.add_member(owner, feed, admin, Role::Writer);
    world.network.run_for(Duration::from_secs(1));
    let count_lapsed_members = |world: &mut World| {
        world.restart_device(owner, true);
        world.network.run_for(TIMEOUT);
        match &world.get_status(owner).access_warnings[..] {
            [] => 0,
            [AccessWarning::LapsedMembers { members, .. }] => members.count,
            warnings => panic!("{warnings:?}"),
        }
    };
    assert_eq!([(); 2].map(|()| count_lapsed_members(&mut world)), [20, 20]);
    world
        .change_access(owner, AccessChange::Restore { feed, identities: members[..5].to_vec(), max_role: None })
        .unwrap();
    world.wait_until_settled(owner);
    assert_eq!(count_lapsed_members(&mut world), 15);
    assert_eq!(world.restore_all(owner, feed).len(), 15);
    world.wait_until_settled(owner);
    assert_eq!(count_lapsed_members(&mut world), 0);
}

/// ```text
/// root ─┬─ key_notice                                                       (phone)
///       └─ grant(writer), grant(accomplice, admin) ── grant(acquaintance)   (stolen laptop, then the accomplice)
/// ```
#[test]
fn the_members_that_a_thief_added_are_restored_only_by_name() {
    let mut world = World::start();
    let [phone, accomplice] = [(); 2].map(|()| world.add_person());
    let (laptop, feed) = (world.link_device(phone), world.create_feed(phone));
    world.network.run_for(TIMEOUT);
    [laptop, accomplice].into_iter().for_each(|host| world.set_online(host, false));
    let writer = world.add_strangers(laptop, feed, 1, Role::Writer)[0];
    world.add_member(laptop, feed, accomplice, Role::Admin);
    world.sync_directly(accomplice, laptop).unwrap();
    world.add_strangers(accomplice, feed, 1, Role::Writer);
    world.revoke_device(phone, laptop);
    world.set_online(accomplice, true);
    world.network.run_for(TIMEOUT);

    let lapsed = world.get_node(phone).list_lapsed_members(feed).unwrap();
    assert_eq!(Vec::from_iter(lapsed.iter().map(|grant| grant.is_suspect)), [true; 3]);
    assert_eq!(world.restore_all(phone, feed), []);
    world.change_access(phone, AccessChange::Restore { feed, identities: vec![writer], max_role: None }).unwrap();
    assert_eq!(world.find_role(phone, feed, writer), Some(Role::Writer));
}

#[test]
fn a_key_revocation_waits_while_its_notices_are_uploaded() {
    let mut world = World::start();
    let phone = world.add_person();
    let laptop = world.link_device(phone);
    world.set_online(laptop, false);
    for _ in 0..10 {
        (0..100).for_each(|_| _ = world.create_feed(phone));
        world.wait_until_settled(phone);
    }
    world.network.set_bandwidth(phone, 50_000);
    let change = AccessChange::RevokeKeys { keys: vec![world.get_node(laptop).get_key()], is_cascading: false };
    let id = world.call(phone, |node, now| node.start_access_change(now, change)).unwrap();
    let (seconds, result) = (0..300)
        .find_map(|seconds| {
            world.network.run_for(Duration::from_secs(1));
            world.get_node(phone).take_access_result(id).map(|result| (seconds, result))
        })
        .unwrap();
    assert!(result.unwrap().unwrap().is_confirmed, "unconfirmed after {seconds} s");
    assert!(seconds > 10, "the upload took only {seconds} s");
    assert_eq!(world.get_status(phone).access_warnings, []);
}

/// The notices queue ahead of an earlier post, and the retries and the second connection's syncs each take over 10 s.
#[test]
fn a_key_revocation_on_a_narrow_link_keeps_its_gateway_and_outlasts_its_failure() {
    for bytes_per_second in [5000, 10_000] {
        let mut world = World::start();
        let phone = world.add_person();
        let laptop = world.link_device(phone);
        world.set_online(laptop, false);
        for _ in 0..5 {
            (0..100).for_each(|_| _ = world.create_feed(phone));
            world.wait_until_settled(phone);
        }
        world.network.set_bandwidth(phone, bytes_per_second);
        let (gateway, keys) = (world.find_gateway(phone), vec![world.get_node(laptop).get_key()]);
        let change = AccessChange::RevokeKeys { keys, is_cascading: false };
        let id = world.call(phone, |node, now| node.start_access_change(now, change)).unwrap();
        for _ in 0..16 {
            world.network.run_for(Duration::from_secs(1));
            assert_eq!(world.find_gateway(phone), gateway);
        }
        world.network.stop_node(gateway, tangle_virtual::Stop::Kill);
        let result = (0..300).find_map(|_| {
            world.network.run_for(Duration::from_secs(1));
            world.get_node(phone).take_access_result(id)
        });
        assert!(result.unwrap().unwrap().unwrap().is_confirmed, "bytes_per_second {bytes_per_second}");
    }
}
