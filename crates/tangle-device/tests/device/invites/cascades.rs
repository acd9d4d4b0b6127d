//! Cascades against grants that arrive after them.

use tangle_device::{AccessChange, PublishRequest};

use super::*;

pub(super) fn find_member_role(world: &mut World, host: HostId, feed: TangleId, member: HostId) -> Option<Role> {
    let identity = world.get_node(member).get_identity();
    world.find_role(host, feed, identity)
}

pub(super) fn sign_cascade_record(world: &mut World, thief: HostId, retired: HostId) {
    // A changed program signs the record without the removals.
    let body = serde_json::json!({ "cascade_keys": [world.get_node(retired).get_key().to_string()] }).to_string();
    let (identity, secret_key) = (world.get_node(thief).get_identity(), world.get_secret_key(thief));
    crate::revocations::sign_directly(world, thief, &secret_key, identity, |composer, _| {
        composer.compose_identity_post(tangle_core::Kind::IdentityMerge, body.clone().into()).unwrap()
    });
    world.network.run_for(TIMEOUT);
}

pub(super) fn run_key_cascade(world: &mut World, host: HostId, subject: HostId) {
    let keys = vec![world.get_node(subject).get_key()];
    world.change_access(host, AccessChange::RevokeKeys { keys, is_cascading: true }).unwrap();
}

/// ```text
/// laptop: grant(member) ── backlog ─┬─ owner: revoke(member) ── owner: grant(member)
///                                   └─ the phone must not sign revoke(member) here
/// ```
#[test]
fn a_cascade_waits_for_a_members_long_direct_sync() {
    let mut world = World::start();
    let [owner, phone, member] = [(); 3].map(|()| world.add_person());
    let (laptop, feed) = (world.link_device(phone), world.create_feed(owner));
    world.add_member(owner, feed, phone, Role::Admin);
    world.network.run_for(TIMEOUT);
    world.set_online(phone, false);
    let keys = vec![world.get_node(laptop).get_key()];
    world.change_access(phone, AccessChange::RevokeKeys { keys, is_cascading: true }).unwrap();
    world.add_member(laptop, feed, member, Role::Writer);
    world.network.run_for(TIMEOUT);
    [owner, laptop, member].into_iter().for_each(|host| world.set_online(host, false));
    for _ in 0..200 {
        let request = PublishRequest { bodies: vec![vec![b'x'; 100_000].into()], ..Default::default() };
        world.call(owner, |node, now| node.publish(now, feed, request)).unwrap();
        world.network.run_for(Duration::from_millis(100));
    }
    let identities = vec![world.get_node(member).get_identity()];
    world.call(owner, |node, now| node.revoke_members(now, feed, identities)).unwrap();
    world.add_member(owner, feed, member, Role::Writer);

    world.network.set_bandwidth(phone, 1_000_000);
    let ticket = world.get_status(owner).peer_ticket.unwrap();
    world.call(phone, |node, _| node.start_sync(&ticket)).unwrap();
    world.network.run_for(Duration::from_secs(10));
    let post_count = world.get_node(phone).get_feed(feed).unwrap().post_count;
    assert!((1..200).contains(&post_count), "{post_count}");
    world.network.run_for(12 * TIMEOUT);
    assert_eq!(world.get_node(phone).get_feed(feed).unwrap().post_count, 200);
    assert_eq!(find_member_role(&mut world, phone, feed, member), Some(Role::Writer));
}

/// ```text
/// root ─┬─ laptop: grant(accomplice, admin) ── accomplice: grant(reader) ─┬─ revoke(both) ── key_notice ── grant(reader)
///       └─ phone, offline: merge that links revoke_key(laptop) ───────────┘
/// ```
#[test]
fn an_offline_cascade_removes_later_grants_after_a_restart_and_spares_a_new_grant() {
    let (mut world, phone, feed) = start_feed();
    let laptop = add_synced_device(&mut world, phone);
    world.set_online(phone, false);
    let keys = vec![world.get_node(laptop).get_key()];
    world.change_access(phone, AccessChange::RevokeKeys { keys, is_cascading: true }).unwrap();
    let accomplice = add_synced_member(&mut world, laptop, feed, Role::Admin);
    let reader = add_synced_member(&mut world, accomplice, feed, Role::Reader);
    world.restart_device(phone, true);
    world.network.run_for(TIMEOUT);
    assert_eq!([accomplice, reader].map(|member| find_member_role(&mut world, phone, feed, member)), [None; 2]);
    assert_eq!(world.get_status(phone).access_warnings, []);

    let admin = add_synced_member(&mut world, phone, feed, Role::Admin);
    world.add_member(admin, feed, reader, Role::Reader);
    world.network.run_for(TIMEOUT);
    assert_eq!(find_member_role(&mut world, phone, feed, reader), Some(Role::Reader));
}

#[test]
fn a_cascade_and_its_notice_reach_a_left_feed_with_a_new_role() {
    let mut world = World::start();
    let [owner, phone, accomplice] = [(); 3].map(|()| world.add_person());
    let (laptop, feed) = (world.link_device(phone), world.create_feed(owner));
    world.add_member(owner, feed, phone, Role::Writer);
    world.network.run_for(TIMEOUT);
    world.change_access(phone, AccessChange::Leave { feed }).unwrap();
    world.network.run_for(TIMEOUT);
    assert!(!world.get_node(phone).get_store().contains_tangle(&feed));
    // The laptop uploads nothing, so the phone's feed list still says that the feed is left.
    world.set_online(laptop, false);
    world.add_member(owner, feed, laptop, Role::Admin);
    world.sync_directly(laptop, owner).unwrap();
    let contacts = vec![world.get_status(accomplice).contact.parse().unwrap()];
    world.call(laptop, |node, now| node.grant_role(now, feed, contacts, Role::Writer)).unwrap();
    world.sync_directly(laptop, owner).unwrap();
    world.network.run_for(TIMEOUT);

    let (identity, key) = (world.get_node(laptop).get_identity(), world.get_node(laptop).get_key());
    world.change_access(phone, AccessChange::RevokeKeys { keys: vec![key], is_cascading: true }).unwrap();
    world.network.run_for(TIMEOUT);
    let store = world.get_node(owner).get_store_mut();
    assert!(store.read_graph(&feed, |graph| graph.find_write_revocation(&identity, &key).is_some()).unwrap());
    assert_eq!(find_member_role(&mut world, owner, feed, accomplice), None);
    assert!(!world.get_node(phone).get_store().contains_tangle(&feed));
    assert_eq!(world.call(phone, |node, now| node.look_up_unfollowed_feeds(now, None)).unwrap(), [feed]);
}

#[test]
fn a_cascade_reports_and_removes_the_additions_to_an_unfollowed_feed_after_a_plain_revocation_too() {
    let (mut world, phone, feed) = start_feed();
    let laptop = add_synced_device(&mut world, phone);
    world.set_online(phone, false);
    let accomplice = add_synced_member(&mut world, laptop, feed, Role::Admin);
    world.call(laptop, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    reconnect_device(&mut world, phone);
    assert_eq!(world.revoke_device(phone, laptop).added_members.len(), 1);
    world.network.run_for(TIMEOUT);
    add_synced_member(&mut world, accomplice, feed, Role::Reader);

    let keys = vec![world.get_node(laptop).get_key()];
    let report = world.change_access(phone, AccessChange::RevokeKeys { keys, is_cascading: true }).unwrap().unwrap();
    assert_eq!(world.get_node(accomplice).get_role(feed).unwrap(), None);
    assert_eq!((report.added_members, report.is_confirmed), (report.removed_members, true));
    let member_count = world.get_node(phone).get_store_mut().read_graph(&feed, |graph| graph.get_member_count());
    assert_eq!(member_count.unwrap(), 1);
}

/// ```text
/// invite by the issuer ─┬─ other admin: grant(newcomer) ─┬─ owner: revoke(newcomer)
///                       └─ owner, offline: revocation ───┘
/// ```
#[test]
fn a_cascade_removes_whom_another_admin_admits_concurrently_with_the_subjects_invite() {
    for (is_issuer_a_device, is_cascading) in [(true, true), (false, true), (true, false)] {
        let (mut world, owner, feed) = start_feed();
        add_synced_member(&mut world, owner, feed, Role::Admin);
        let issuer = match is_issuer_a_device {
            true => add_synced_device(&mut world, owner),
            false => add_synced_member(&mut world, owner, feed, Role::Admin),
        };
        let ticket = issue_invite(&mut world, issuer, feed, 1);
        [issuer, owner].into_iter().for_each(|host| world.set_online(host, false));
        let (keys, identities) = (vec![world.get_node(issuer).get_key()], vec![world.get_node(issuer).get_identity()]);
        let change = match is_issuer_a_device {
            true => AccessChange::RevokeKeys { keys, is_cascading },
            false => AccessChange::Remove { feed, identities, is_cascading },
        };
        world.change_access(owner, change).unwrap();
        let (newcomer, state) = add_newcomer(&mut world, &ticket);
        assert_eq!(state, JOINED);
        reconnect_device(&mut world, owner);
        assert_eq!(find_member_role(&mut world, owner, feed, newcomer), (!is_cascading).then_some(Role::Writer));
        assert_eq!(world.get_node(owner).list_suspect_members(&feed).len(), usize::from(!is_cascading));
    }
}

/// ```text
/// issuer: invite ─┬─ grant(newcomer) ── laptop: grant(accomplice, admin) ── accomplice: grant(newcomer) ─┬─ revoke(both)
///                 └─ phone, offline: cascades against the issuer and the laptop ─────────────────────────┘
/// ```
#[test]
fn a_late_grant_under_one_cascade_spares_no_member_from_another() {
    let (mut world, phone, feed) = start_feed();
    let [issuer, _] = [(); 2].map(|()| add_synced_member(&mut world, phone, feed, Role::Admin));
    let laptop = add_synced_device(&mut world, phone);
    let ticket = issue_invite(&mut world, issuer, feed, 1);
    [issuer, phone, laptop].into_iter().for_each(|host| world.set_online(host, false));
    let (keys, identities) = (vec![world.get_node(laptop).get_key()], vec![world.get_node(issuer).get_identity()]);
    world.change_access(phone, AccessChange::Remove { feed, identities, is_cascading: true }).unwrap();
    world.change_access(phone, AccessChange::RevokeKeys { keys, is_cascading: true }).unwrap();
    let (newcomer, state) = add_newcomer(&mut world, &ticket);
    assert_eq!(state, JOINED);
    reconnect_device(&mut world, laptop);
    let accomplice = add_synced_member(&mut world, laptop, feed, Role::Admin);
    world.add_member(accomplice, feed, newcomer, Role::Writer);
    world.network.run_for(TIMEOUT);
    reconnect_device(&mut world, phone);
    assert_eq!([accomplice, newcomer].map(|member| find_member_role(&mut world, phone, feed, member)), [None; 2]);
}

/// ```text
/// grant(member) ─┬─ laptop: grant(member, a higher role) ──────────────┬─ revoke(member) that keeps the first role
///                └─ phone, offline: merge that links revoke_key(laptop) ┘
/// ```
#[test]
fn a_cascade_reverts_a_late_promotion_unless_a_live_admin_has_repeated_it() {
    let (mut world, phone, feed) = start_feed();
    let laptop = add_synced_device(&mut world, phone);
    let [admin, members @ ..] = [Role::Admin, Role::Reader, Role::Writer, Role::Reader]
        .map(|role| add_synced_member(&mut world, phone, feed, role));
    world.set_online(phone, false);
    let keys = vec![world.get_node(laptop).get_key()];
    world.change_access(phone, AccessChange::RevokeKeys { keys, is_cascading: true }).unwrap();
    for (member, role) in members.into_iter().zip([Role::Writer, Role::Admin, Role::Writer]) {
        world.add_member(laptop, feed, member, role);
    }
    world.network.run_for(TIMEOUT);
    world.add_member(admin, feed, members[2], Role::Writer);
    let accomplice = add_synced_member(&mut world, members[1], feed, Role::Reader);
    reconnect_device(&mut world, phone);
    let roles = members.map(|member| find_member_role(&mut world, admin, feed, member));
    assert_eq!(roles, [Role::Reader, Role::Writer, Role::Writer].map(Some));
    assert_eq!(find_member_role(&mut world, admin, feed, accomplice), None);
    let suspect = world.get_node(members[2]).get_identity();
    assert_eq!(world.get_node(phone).list_suspect_members(&feed), [suspect]);
    world.publish(members[1], feed, 1).unwrap();
    world.wait_for_post_count(members[0], feed, 1);

    world.add_member(admin, feed, members[0], Role::Writer);
    world.network.run_for(TIMEOUT);
    assert_eq!(find_member_role(&mut world, phone, feed, members[0]), Some(Role::Writer));
}

/// ```text
/// grant(members) ── laptop: demotes the first, removes and grants the second ── phone: revoke(the second)
/// ```
#[test]
fn a_cascade_spares_a_member_whom_its_subject_only_demoted() {
    for is_late in [false, true] {
        let (mut world, phone, feed) = start_feed();
        let laptop = add_synced_device(&mut world, phone);
        let members = [(); 2].map(|()| add_synced_member(&mut world, phone, feed, Role::Writer));
        let change = AccessChange::RevokeKeys { keys: vec![world.get_node(laptop).get_key()], is_cascading: true };
        world.set_online(phone, !is_late);
        remove_member(&mut world, laptop, feed, members[1]);
        members.into_iter().for_each(|member| world.add_member(laptop, feed, member, Role::Reader));
        world.network.run_for(TIMEOUT);
        world.change_access(phone, change).unwrap();
        reconnect_device(&mut world, phone);
        assert_eq!(members.map(|member| find_member_role(&mut world, phone, feed, member)), [Some(Role::Reader), None]);
        let lapsed = world.get_node(phone).list_lapsed_members(feed).unwrap();
        let expected = members.map(|member| (world.get_node(member).get_identity(), Role::Writer));
        assert_eq!(Vec::from_iter(lapsed.iter().map(|grant| (grant.identity, grant.role))), expected);
    }
}

/// ```text
/// issuer: grant(admin) ── cascade ── grant(admin) ─┬─ laptop: grant(admin) ── admin: grant(member) ─┬─ no revoke
///                                                  └─ phone, offline: cascade against the laptop ───┘
/// ```
#[test]
fn a_cascade_spares_the_additions_of_an_admin_who_was_restored_after_an_earlier_cascade() {
    for is_issuer_a_device in [false, true] {
        let (mut world, phone, feed) = start_feed();
        let laptop = add_synced_device(&mut world, phone);
        let issuer = match is_issuer_a_device {
            true => add_synced_device(&mut world, phone),
            false => add_synced_member(&mut world, phone, feed, Role::Admin),
        };
        let admin = add_synced_member(&mut world, issuer, feed, Role::Admin);
        if is_issuer_a_device {
            run_key_cascade(&mut world, phone, issuer);
        } else {
            let identities = vec![world.get_node(issuer).get_identity()];
            world.change_access(phone, AccessChange::Remove { feed, identities, is_cascading: true }).unwrap();
        }
        assert_eq!(find_member_role(&mut world, phone, feed, admin), None);
        world.add_member(phone, feed, admin, Role::Admin);
        world.network.run_for(TIMEOUT);

        world.set_online(phone, false);
        run_key_cascade(&mut world, phone, laptop);
        world.add_member(laptop, feed, admin, Role::Admin);
        let accomplice = add_synced_member(&mut world, laptop, feed, Role::Writer);
        let member = add_synced_member(&mut world, admin, feed, Role::Writer);
        reconnect_device(&mut world, phone);
        let roles = [admin, member, accomplice].map(|host| find_member_role(&mut world, phone, feed, host));
        assert_eq!(roles, [Some(Role::Admin), Some(Role::Writer), None]);
    }
}

/// Returns the feed, its offline owner and another admin, their laptops, and a member whom both laptops have granted a role.
/// Before those grants, the owner has revoked its laptop once for each of `cascade_flags`.
///
/// ```text
/// root ─┬─ owner's laptop: grant(member) ── admin's laptop: grant(member)
///       └─ owner, offline: merge that links revoke_key(its laptop)
/// ```
pub(super) fn grant_with_two_laptops(cascade_flags: &[bool]) -> (World, TangleId, [HostId; 2], [HostId; 2], HostId) {
    let (mut world, owner, feed) = start_feed();
    let (admin, member) = (add_synced_member(&mut world, owner, feed, Role::Admin), world.add_person());
    let laptops = [owner, admin].map(|host| add_synced_device(&mut world, host));
    world.set_online(owner, false);
    for &is_cascading in cascade_flags {
        let keys = vec![world.get_node(laptops[0]).get_key()];
        world.change_access(owner, AccessChange::RevokeKeys { keys, is_cascading }).unwrap();
    }
    for laptop in laptops {
        world.add_member(laptop, feed, member, Role::Writer);
        world.network.run_for(TIMEOUT);
    }
    (world, feed, [owner, admin], laptops, member)
}

#[test]
fn a_grant_of_a_revoked_key_spares_its_subject_unless_another_device_has_run_a_cascade_against_that_key() {
    for cascade_flags in [&[false][..], &[true], &[false, true]] {
        let (mut world, feed, [owner, admin], laptops, member) = grant_with_two_laptops(cascade_flags);
        reconnect_device(&mut world, owner);
        assert_eq!(find_member_role(&mut world, owner, feed, member), Some(Role::Writer));
        run_key_cascade(&mut world, admin, laptops[1]);
        world.network.run_for(TIMEOUT);
        let expected = (!cascade_flags.contains(&true)).then_some(Role::Writer);
        assert_eq!(find_member_role(&mut world, owner, feed, member), expected, "{cascade_flags:?}");
    }
}

#[test]
fn a_member_stays_after_another_devices_cascade_if_the_second_key_is_retired_or_a_third_has_granted_the_role() {
    for is_retired in [true, false] {
        let (mut world, feed, [owner, admin], laptops, member) = grant_with_two_laptops(&[true]);
        reconnect_device(&mut world, owner);
        world.revoke_device(admin, laptops[1]);
        if !is_retired {
            world.add_member(admin, feed, member, Role::Writer);
        }
        let stolen = add_synced_device(&mut world, admin);
        world.add_member(stolen, feed, member, Role::Writer);
        world.network.run_for(TIMEOUT);
        run_key_cascade(&mut world, admin, stolen);
        world.network.run_for(TIMEOUT);
        assert_eq!(find_member_role(&mut world, owner, feed, member), Some(Role::Writer));
    }
}

/// ```text
/// retired: grant(member) ── key_notice ─┬─ thief: grant(member) ── phone: no revoke
/// thief, offline: cascade against it ───┘
/// ```
#[test]
fn a_cascade_of_a_stolen_key_or_of_one_that_it_added_removes_no_member_later() {
    for (is_added_key, is_late) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut world, phone, feed) = start_feed();
        let retired = add_synced_device(&mut world, phone);
        let stolen = world.link_device_with(phone, KeyLevel::Manage);
        world.network.run_for(TIMEOUT);
        let thief = if is_added_key { world.link_device_with(stolen, KeyLevel::Manage) } else { stolen };
        world.network.run_for(TIMEOUT);
        world.set_online(thief, false);
        let member = add_synced_member(&mut world, retired, feed, Role::Writer);
        world.revoke_device(phone, retired);
        world.set_online(phone, !is_late);
        reconnect_device(&mut world, thief);
        world.add_member(thief, feed, member, Role::Writer);
        sign_cascade_record(&mut world, thief, retired);
        world.restart_device(thief, true);
        world.network.run_for(TIMEOUT);
        world.publish(thief, feed, 1).unwrap();
        world.network.run_for(TIMEOUT);
        run_key_cascade(&mut world, phone, stolen);
        reconnect_device(&mut world, phone);
        assert_eq!(find_member_role(&mut world, phone, feed, member), Some(Role::Writer));
    }
}

#[test]
fn concurrent_cascades_spare_accomplice() {
    let (mut world, feed, [owner, admin], laptops, accomplice) = grant_with_two_laptops(&[true]);
    world.set_online(admin, false);
    reconnect_device(&mut world, owner);
    run_key_cascade(&mut world, admin, laptops[1]);
    reconnect_device(&mut world, admin);
    let role = find_member_role(&mut world, owner, feed, accomplice);
    run_key_cascade(&mut world, owner, laptops[0]);
    assert_eq!(
        find_member_role(&mut world, owner, feed, accomplice),
        None,
        "repeating the first cascade has no effect"
    );
    assert_eq!(role, None, "the accomplice has a role after both cascades");
}
