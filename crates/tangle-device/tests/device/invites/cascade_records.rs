//! What a cascade records and reports.

use tangle_device::AccessChange;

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

/// An expected failure: journal/bug-thief-retires-cascade-signer.md.
#[test]
#[should_panic(expected = "the honest member is removed")]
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

/// An expected failure: journal/bug-cascade-hides-regranted-members.md.
#[test]
#[should_panic(expected = "the member cannot be restored")]
fn restore_omits_regranted_member() {
    let (mut world, phone, feed, _) = remove_regranted_member();
    let grants = world.get_node(phone).get_store_mut().read_graph(&feed, |graph| graph.list_lapsed_grants()).unwrap();
    assert!(!grants.is_empty(), "the member cannot be restored");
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
