//! What a cascade records and reports.

use tangle_device::{AccessChange, Membership};

use super::cascades::{find_member_role, grant_with_two_laptops, run_key_cascade, sign_cascade_record};
use super::*;

#[test]
fn a_cascades_record_counts_after_its_signer_is_retired() {
    let (mut world, feed, [owner, admin], laptops, accomplice) = grant_with_two_laptops(&[true]);
    reconnect_device(&mut world, owner);
    let new_phone = world.link_device_with(owner, KeyLevel::Manage);
    world.network.run_for(TIMEOUT);
    world.revoke_device(new_phone, owner);
    world.network.run_for(TIMEOUT);
    run_key_cascade(&mut world, admin, laptops[1]);
    assert_eq!(find_member_role(&mut world, admin, feed, accomplice), None);
}

/// ```text
/// retired: grant(member) ── thief: cascade record ── phone: revoke_key(stolen) ── laptop: grant(member) ── no revoke
/// ```
#[test]
fn a_thiefs_cascade_record_does_not_count_in_another_persons_cascade() {
    for (is_added_key, is_backdated) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut world, phone, feed) = start_feed();
        let admin = add_synced_member(&mut world, phone, feed, Role::Admin);
        let [retired, laptop] = [phone, admin].map(|host| add_synced_device(&mut world, host));
        let member = add_synced_member(&mut world, retired, feed, Role::Writer);
        world.revoke_device(phone, retired);
        let stolen = world.link_device_with(phone, KeyLevel::Manage);
        world.network.run_for(TIMEOUT);
        world.set_online(phone, !is_backdated);
        let thief = if is_added_key { world.link_device_with(stolen, KeyLevel::Manage) } else { stolen };
        world.network.run_for(TIMEOUT);
        sign_cascade_record(&mut world, thief, retired);
        world.revoke_device(phone, stolen);
        if !is_backdated {
            run_key_cascade(&mut world, phone, stolen);
        }
        reconnect_device(&mut world, phone);
        // The first post of a new key links the whole identity log.
        let tablet = add_synced_device(&mut world, phone);
        world.publish(tablet, feed, 1).unwrap();
        world.add_member(laptop, feed, member, Role::Writer);
        world.network.run_for(TIMEOUT);
        run_key_cascade(&mut world, admin, laptop);
        assert_eq!(find_member_role(&mut world, admin, feed, member), Some(Role::Writer));
    }
}

#[test]
fn thief_retires_cascade_signer() {
    let (mut world, phone, feed) = start_feed();
    let retired = add_synced_device(&mut world, phone);
    let member = add_synced_member(&mut world, retired, feed, Role::Writer);
    world.revoke_device(phone, retired);
    let [signer, revoker] = [(); 2].map(|()| world.link_device_with(phone, KeyLevel::Manage));
    world.network.run_for(TIMEOUT);
    sign_cascade_record(&mut world, signer, retired);
    world.revoke_device(revoker, signer);
    world.add_member(revoker, feed, member, Role::Writer);
    world.network.run_for(TIMEOUT);
    run_key_cascade(&mut world, phone, revoker);
    assert_eq!(find_member_role(&mut world, phone, feed, member), Some(Role::Writer), "the honest member is removed");
}

#[test]
fn restore_omits_regranted_member() {
    let (mut world, phone, feed, _) = remove_regranted_member();
    let laptop = add_synced_device(&mut world, phone);
    let grants = world.get_node(phone).list_lapsed_members(feed).unwrap();
    assert!(!grants.is_empty(), "the member cannot be restored");
    assert_eq!(Vec::from_iter(grants.iter().map(|grant| grant.role)), [Role::Writer]);
    assert_eq!(world.get_node(laptop).list_lapsed_members(feed).unwrap(), grants);
    for (identities, expected) in [(vec![], None), (vec![grants[0].identity], Some(Role::Writer))] {
        world.change_access(phone, AccessChange::Restore { feed, identities, max_role: None }).unwrap();
        world.network.run_for(TIMEOUT);
        assert_eq!(world.find_role(phone, feed, grants[0].identity), expected);
    }
    assert_eq!(world.get_node(phone).list_lapsed_members(feed).unwrap(), []);
}

#[test]
fn a_regranted_member_is_not_restorable_after_a_deliberate_removal() {
    for removal_step in 0..3 {
        let (mut world, phone, feed) = start_feed();
        let stolen = add_synced_device(&mut world, phone);
        let member = add_synced_member(&mut world, phone, feed, Role::Writer);
        for step in 0..3 {
            match step {
                0 => remove_member(&mut world, stolen, feed, member),
                1 => world.add_member(stolen, feed, member, Role::Reader),
                _ => run_key_cascade(&mut world, phone, stolen),
            }
            world.network.run_for(TIMEOUT);
            if step == removal_step {
                remove_member(&mut world, phone, feed, member);
            }
        }
        assert_eq!(world.get_node(phone).list_lapsed_members(feed).unwrap(), [], "removal_step {removal_step}");
    }
}

/// Returns the owner's device, the feed, and the stolen device whose accomplice has removed a writer.
fn remove_member_by_accomplice() -> (World, HostId, TangleId, HostId) {
    let (mut world, phone, feed) = start_feed();
    let stolen = add_synced_device(&mut world, phone);
    let member = add_synced_member(&mut world, phone, feed, Role::Writer);
    let accomplice = add_synced_member(&mut world, stolen, feed, Role::Admin);
    remove_member(&mut world, accomplice, feed, member);
    (world, phone, feed, stolen)
}

#[test]
fn repeated_cascade_omits_former_members() {
    let (mut world, phone, feed, stolen) = remove_member_by_accomplice();
    for cascade_index in 0..2 {
        let keys = vec![world.get_node(stolen).get_key()];
        let report = world.change_access(phone, AccessChange::RevokeKeys { keys, is_cascading: true }).unwrap();
        assert_eq!(world.get_node(phone).list_lapsed_members(feed).unwrap().len(), 1);
        let roles = Vec::from_iter(report.unwrap().former_members.iter().map(|member| member.role));
        assert_eq!(roles, [Role::Writer], "former_members of cascade_index {cascade_index}");
    }
}

#[test]
fn restore_omits_remaining_admins_removals() {
    let (mut world, phone, feed, stolen) = remove_member_by_accomplice();
    assert_eq!(world.revoke_device(phone, stolen).former_members.len(), 1);
    let grants = world.get_node(phone).list_lapsed_members(feed).unwrap();
    assert_eq!(grants.len(), 1, "the reported member cannot be restored");
}

#[test]
fn restore_fails_in_unfollowed_feed() {
    let (mut world, phone, feed) = start_feed();
    let stolen = add_synced_device(&mut world, phone);
    let [member, writer] = [(); 2].map(|()| add_synced_member(&mut world, phone, feed, Role::Writer));
    remove_member(&mut world, stolen, feed, member);
    world.call(stolen, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    world.revoke_device(phone, stolen);
    world.network.run_for(LIFETIME);
    let post = world.publish(writer, feed, 1).unwrap()[0];
    world.network.run_for(TIMEOUT);
    assert!(!world.get_node(phone).is_feed_followed(&feed));
    let grants = world.get_node(phone).list_lapsed_members(feed).expect("list_lapsed_members in an unfollowed feed");
    let identities = vec![grants[0].identity];
    world.change_access(phone, AccessChange::Restore { feed, identities, max_role: None }).unwrap();
    world.network.run_for(TIMEOUT);
    assert_eq!(find_role(&mut world, writer, feed, member), Some(Role::Writer));
    let [text, expected] = [member, writer].map(|host| world.get_node(host).get_signed_text(feed, post).unwrap());
    assert_eq!(text, Some(expected.unwrap()));
}

#[test]
fn a_cascade_reports_the_former_role_of_a_member_whom_the_thief_removed_and_granted_again() {
    assert_eq!(remove_regranted_member().3, [Role::Writer]);
}

/// Returns the owner's device, the feed, and the roles in the cascade's `former_members`.
fn remove_regranted_member() -> (World, HostId, TangleId, Vec<Role>) {
    let (mut world, phone, feed) = start_feed();
    let stolen = add_synced_device(&mut world, phone);
    for (issuer, role) in [(phone, Role::Writer), (stolen, Role::Admin)] {
        let member = add_synced_member(&mut world, issuer, feed, role);
        remove_member(&mut world, stolen, feed, member);
        world.add_member(stolen, feed, member, Role::Reader);
    }
    world.network.run_for(TIMEOUT);
    let keys = vec![world.get_node(stolen).get_key()];
    let report = world.change_access(phone, AccessChange::RevokeKeys { keys, is_cascading: true }).unwrap();
    (world, phone, feed, report.unwrap().former_members.iter().map(|member| member.role).collect())
}

#[test]
fn a_member_who_returns_by_a_thiefs_invite_is_reported_and_restorable() {
    let (mut world, phone, feed) = start_feed();
    let stolen = add_synced_device(&mut world, phone);
    let member = add_synced_member(&mut world, phone, feed, Role::Writer);
    remove_member(&mut world, stolen, feed, member);
    let ticket = issue_invite(&mut world, stolen, feed, 1);
    world.set_online(stolen, false);
    use_invite(&mut world, member, &ticket).unwrap();
    world.network.run_for(TIMEOUT);
    assert_eq!(find_member_role(&mut world, phone, feed, member), Some(Role::Writer));

    let (identity, keys) = (world.get_node(member).get_identity(), vec![world.get_node(stolen).get_key()]);
    let report = world.change_access(phone, AccessChange::RevokeKeys { keys, is_cascading: true }).unwrap().unwrap();
    let expected = [Membership { feed, identity, role: Role::Writer }];
    assert_eq!([report.removed_members, report.former_members], [expected.clone(), expected]);
    let lapsed = world.get_node(phone).list_lapsed_members(feed).unwrap()[0];
    assert_eq!((lapsed.issuer_key, lapsed.is_suspect), (world.get_node(phone).get_key(), false));
}

/// ```text
/// root ─┬─ subject: grant or invite(accomplice) ─┬─ tablet: revoke(accomplice)
///       └─ phone, offline for good: cascade ─────┘
/// ```
#[test]
fn another_device_carries_out_a_cascade_with_one_removal() {
    for is_subject_a_device in [true, false] {
        let (mut world, phone, feed) = start_feed();
        let [tablet, _] = [(); 2].map(|()| add_synced_device(&mut world, phone));
        let admin = add_synced_member(&mut world, phone, feed, Role::Admin);
        let subject = match is_subject_a_device {
            true => add_synced_device(&mut world, phone),
            false => add_synced_member(&mut world, phone, feed, Role::Admin),
        };
        let ticket = issue_invite(&mut world, subject, feed, 1);
        [phone, subject].into_iter().for_each(|host| world.set_online(host, false));
        let (keys, identities) =
            (vec![world.get_node(subject).get_key()], vec![world.get_node(subject).get_identity()]);
        let change = match is_subject_a_device {
            true => AccessChange::RevokeKeys { keys, is_cascading: true },
            false => AccessChange::Remove { feed, identities, is_cascading: true },
        };
        world.change_access(phone, change).unwrap();
        world.set_online(tablet, false);
        let (accomplice, state) = add_newcomer(&mut world, &ticket);
        assert_eq!(state, JOINED);
        world.sync_directly(phone, tablet).unwrap();
        world.restart_device(tablet, true);
        world.network.run_for(2 * TIMEOUT);
        assert_eq!(find_member_role(&mut world, admin, feed, accomplice), None);
        let identity = world.get_node(accomplice).get_identity();
        let changes =
            world.get_node(admin).get_store_mut().read_graph(&feed, |graph| graph.list_role_changes(&identity));
        assert_eq!(changes.unwrap().len(), 2);
    }
}

#[test]
fn a_record_whose_endorser_is_stolen_causes_a_warning_until_the_cascade_is_repeated_or_it_is_dismissed() {
    for is_repeated in [true, false] {
        let (mut world, feed, [owner, admin], laptops, accomplice) = grant_with_two_laptops(&[true]);
        reconnect_device(&mut world, owner);
        let [new_phone, tablet] = [(); 2].map(|()| world.link_device_with(owner, KeyLevel::Manage));
        world.network.run_for(TIMEOUT);
        world.revoke_device(new_phone, owner);
        world.network.run_for(TIMEOUT);
        run_key_cascade(&mut world, tablet, new_phone);
        world.network.run_for(TIMEOUT);
        run_key_cascade(&mut world, admin, laptops[1]);
        world.restart_device(tablet, true);
        world.network.run_for(TIMEOUT);
        assert_eq!(find_member_role(&mut world, tablet, feed, accomplice), Some(Role::Writer));
        let expected = [world.get_node(accomplice).get_identity()];
        assert_eq!(world.get_node(tablet).list_suspect_members(&feed), expected);
        match is_repeated {
            true => run_key_cascade(&mut world, tablet, laptops[0]),
            false => world.call(tablet, |node, _| node.dismiss_member_warnings(feed, &[])),
        }
        add_synced_member(&mut world, admin, feed, Role::Reader);
        assert_eq!(find_member_role(&mut world, admin, feed, accomplice), (!is_repeated).then_some(Role::Writer));
        assert_eq!(world.get_status(tablet).access_warnings, []);
    }
}

#[test]
fn a_cascade_demotes_a_member_whom_its_subject_only_promoted() {
    let (mut world, phone, feed) = start_feed();
    let stolen = add_synced_device(&mut world, phone);
    let member = add_synced_member(&mut world, phone, feed, Role::Writer);
    world.add_member(stolen, feed, member, Role::Admin);
    world.network.run_for(TIMEOUT);
    run_key_cascade(&mut world, phone, stolen);
    assert_eq!(find_member_role(&mut world, phone, feed, member), Some(Role::Writer));
    assert_eq!(world.get_node(phone).list_lapsed_members(feed).unwrap(), []);
}
