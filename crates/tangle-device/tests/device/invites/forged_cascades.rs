//! Records and causes that a changed program signs, and cascades under faults.

use tangle_core::{Kind, LapseCause, PostId, PublicKey, Removal, RemovalCause, SecretKey};
use tangle_device::AccessChange;

use super::cascades::{find_member_role, run_key_cascade};
use super::*;
use crate::revocations::sign_directly;

/// Signs a record with `secret_key` on `host`, and returns its ID.
fn forge_record(
    world: &mut World,
    (host, secret_key): (HostId, &SecretKey),
    keys: &[PublicKey],
    endorsed_ids: &[PostId],
) -> PostId {
    let keys = Vec::from_iter(keys.iter().map(PublicKey::to_string));
    let body = serde_json::json!({ "cascade_keys": keys, "endorsed_cascades": endorsed_ids }).to_string();
    let (identity, id) = (world.get_node(host).get_identity(), std::cell::Cell::new(PostId([0; 32])));
    sign_directly(world, host, secret_key, identity, |composer, _| {
        let composition = composer.compose_identity_post(Kind::IdentityMerge, body.clone().into()).unwrap();
        id.set(composition.ids[0]);
        composition
    });
    id.get()
}

fn forge_removal(
    world: &mut World,
    (host, secret_key): (HostId, &SecretKey),
    feed: TangleId,
    member: HostId,
    cause: RemovalCause,
) {
    let removals = [Removal { cause: Some(cause), ..Removal::new(world.get_node(member).get_identity()) }];
    sign_directly(world, host, secret_key, feed, |composer, graph| {
        composer.compose_revocations(graph, &removals).unwrap()
    });
}

fn list_lapses(world: &mut World, host: HostId, feed: TangleId) -> Vec<(tangle_core::IdentityId, LapseCause)> {
    let grants = world.get_node(host).list_lapsed_members(feed).unwrap();
    grants.iter().map(|grant| (grant.identity, grant.cause)).collect()
}

/// The record names the laptop, or the retired device that added it.
#[test]
fn a_thiefs_record_against_a_live_key_does_not_make_its_retirement_a_cascade() {
    for names_issuer in [false, true] {
        let (mut world, phone, feed) = start_feed();
        let issuer = world.link_device_with(phone, KeyLevel::Manage);
        let (laptop, stolen) = (add_synced_device(&mut world, issuer), add_synced_device(&mut world, phone));
        let member = add_synced_member(&mut world, laptop, feed, Role::Writer);
        world.revoke_device(phone, issuer);
        let subject = world.get_node(if names_issuer { issuer } else { laptop }).get_key();
        let secret_key = world.get_secret_key(stolen);
        forge_record(&mut world, (stolen, &secret_key), &[subject], &[]);
        world.network.run_for(TIMEOUT);
        for device in [stolen, laptop] {
            world.revoke_device(phone, device);
            world.network.run_for(2 * TIMEOUT);
        }
        assert_eq!(find_member_role(&mut world, phone, feed, member), Some(Role::Writer), "{names_issuer}");
    }
}

/// ```text
/// record ─┬─ phone: endorsement, revoke_key(stolen), key_notice
///         └─ stolen: revoke(admin), which names the record
/// ```
#[test]
fn a_revoked_key_cannot_start_a_cascade_with_an_endorsed_record() {
    let (mut world, phone, feed) = start_feed();
    let [stolen, carrier] = [(); 2].map(|()| add_synced_device(&mut world, phone));
    let admin = add_synced_member(&mut world, phone, feed, Role::Admin);
    let member = add_synced_member(&mut world, admin, feed, Role::Writer);
    let secret_key = world.get_secret_key(stolen);
    let record = forge_record(&mut world, (stolen, &secret_key), &[], &[]);
    world.network.run_for(TIMEOUT);
    [stolen, carrier].into_iter().for_each(|host| world.set_online(host, false));
    world.revoke_device(phone, stolen);
    world.network.run_for(TIMEOUT);
    forge_removal(&mut world, (carrier, &secret_key), feed, admin, RemovalCause::Subject(record));
    reconnect_device(&mut world, carrier);
    world.network.run_for(TIMEOUT);
    assert_eq!(find_member_role(&mut world, phone, feed, admin), None);
    assert_eq!(find_member_role(&mut world, phone, feed, member), Some(Role::Writer));
    let identity = world.get_node(admin).get_identity();
    assert_eq!(list_lapses(&mut world, phone, feed), [(identity, LapseCause::RevokerRevoked)]);
    let expected = [world.get_node(member).get_identity()];
    assert_eq!(world.get_node(phone).list_suspect_members(&feed), expected);
}

#[test]
fn a_removed_admins_removals_are_restorable_whatever_cause_they_name() {
    for is_backdated in [true, false] {
        let (mut world, owner, feed) = start_feed();
        let [admin, member, carrier] =
            [Role::Admin, Role::Writer, Role::Writer].map(|role| add_synced_member(&mut world, owner, feed, role));
        let secret_key = world.get_secret_key(admin);
        let record = forge_record(&mut world, (admin, &secret_key), &[], &[]);
        world.network.run_for(TIMEOUT);
        [admin, carrier].into_iter().for_each(|host| world.set_online(host, !is_backdated));
        forge_removal(&mut world, (admin, &secret_key), feed, member, RemovalCause::Addition(record));
        world.network.run_for(TIMEOUT);
        remove_member(&mut world, owner, feed, admin);
        if is_backdated {
            world.sync_directly(admin, carrier).unwrap();
            reconnect_device(&mut world, carrier);
        }
        let cause = if is_backdated { LapseCause::RevokerRevoked } else { LapseCause::RemovedEarlier };
        let identity = world.get_node(member).get_identity();
        assert_eq!(list_lapses(&mut world, owner, feed), [(identity, cause)]);
    }
}

#[test]
fn a_flood_of_records_and_endorsements_neither_stops_a_cascade_nor_removes_a_member() {
    let (mut world, phone, feed) = start_feed();
    let [retired, stolen] = [(); 2].map(|()| add_synced_device(&mut world, phone));
    let member = add_synced_member(&mut world, retired, feed, Role::Writer);
    world.revoke_device(phone, retired);
    let accomplice = add_synced_member(&mut world, stolen, feed, Role::Writer);
    let (secret_key, keys) =
        (world.get_secret_key(stolen), [retired, phone].map(|host| world.get_node(host).get_key()));
    let mut ids = Vec::new();
    for index in 0..300 {
        ids = vec![forge_record(&mut world, (stolen, &secret_key), &keys[index % 2..][..1], &ids)];
    }
    world.network.run_for(2 * TIMEOUT);
    run_key_cascade(&mut world, phone, stolen);
    world.network.run_for(2 * TIMEOUT);
    let roles = [member, accomplice].map(|member| find_member_role(&mut world, phone, feed, member));
    assert_eq!(roles, [Some(Role::Writer), None]);
}

#[test]
fn a_recovery_after_a_cascade_warns_of_a_late_accomplice_until_the_cascade_is_repeated() {
    let mut world = World::start();
    let network = world.ticket.clone();
    let (phone, phrase) = world.add_person_with(Some(network.clone()));
    let feed = world.create_feed(phone);
    let stolen = add_synced_device(&mut world, phone);
    let member = add_synced_member(&mut world, phone, feed, Role::Writer);
    world.set_online(phone, false);
    run_key_cascade(&mut world, phone, stolen);
    let accomplice = add_synced_member(&mut world, stolen, feed, Role::Writer);
    // The member passes the record on, and the phone is lost before it gets the grant.
    let other_feed = world.create_feed(phone);
    world.add_member(phone, other_feed, member, Role::Writer);
    world.call(member, |node, now| node.follow_feed(now, other_feed)).unwrap();
    world.call(member, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    world.sync_directly(phone, member).unwrap();
    world.network.run_for(TIMEOUT);
    let recovered = world.recover_identity(&phrase, Some(network), &[]);
    world.network.run_for(2 * TIMEOUT);
    let identity = world.get_node(accomplice).get_identity();
    assert!(world.get_node(recovered).list_suspect_members(&feed).contains(&identity));
    run_key_cascade(&mut world, recovered, stolen);
    let roles = [member, accomplice].map(|member| find_member_role(&mut world, recovered, feed, member));
    assert_eq!(roles, [Some(Role::Writer), None]);
    assert!(!world.get_node(recovered).list_suspect_members(&feed).contains(&identity));
}

/// The owner's grant is concurrent with the tablet's removal, or precedes it, depending on `delay_ms`.
#[test]
fn a_role_that_the_owner_grants_during_a_takeover_stays_or_is_restorable() {
    for delay_ms in [0, 3000, 20_000] {
        let (mut world, owner, feed) = start_feed();
        let phone = add_synced_member(&mut world, owner, feed, Role::Admin);
        let [tablet, stolen] = [(); 2].map(|()| add_synced_device(&mut world, phone));
        [phone, tablet].into_iter().for_each(|host| world.set_online(host, false));
        let keys = vec![world.get_node(stolen).get_key()];
        world.change_access(phone, AccessChange::RevokeKeys { keys, is_cascading: true }).unwrap();
        world.sync_directly(phone, tablet).unwrap();
        let member = add_synced_member(&mut world, stolen, feed, Role::Reader);
        world.set_online(owner, false);
        world.add_member(owner, feed, member, Role::Writer);
        world.set_online(tablet, true);
        world.network.run_for(Duration::from_millis(delay_ms));
        reconnect_device(&mut world, owner);
        world.network.run_for(TIMEOUT);
        world.change_access(owner, AccessChange::Restore { feed, identities: Vec::new(), max_role: None }).unwrap();
        reconnect_device(&mut world, phone);
        assert_eq!(find_member_role(&mut world, owner, feed, member), Some(Role::Writer), "delay_ms {delay_ms}");
    }
}

/// The thief signs only the removal of the admin, and the phone takes over.
#[test]
fn the_removals_of_a_thiefs_cascade_are_reported_and_restorable_whichever_device_signed_them() {
    for is_cascading in [false, true] {
        let (mut world, phone, feed) = start_feed();
        let [stolen, carrier] = [(); 2].map(|()| add_synced_device(&mut world, phone));
        let admin = add_synced_member(&mut world, phone, feed, Role::Admin);
        let member = add_synced_member(&mut world, admin, feed, Role::Writer);
        world.set_online(stolen, false);
        let secret_key = world.get_secret_key(stolen);
        let record = forge_record(&mut world, (carrier, &secret_key), &[], &[]);
        forge_removal(&mut world, (carrier, &secret_key), feed, admin, RemovalCause::Subject(record));
        world.network.run_for(2 * TIMEOUT);
        assert_eq!(find_member_role(&mut world, phone, feed, member), None);

        let change = AccessChange::RevokeKeys { keys: vec![secret_key.public_key()], is_cascading };
        let report = world.change_access(phone, change).unwrap().unwrap();
        let expected = [admin, member].map(|host| (world.get_node(host).get_identity(), LapseCause::RemovedEarlier));
        assert_eq!(list_lapses(&mut world, phone, feed), expected, "is_cascading {is_cascading}");
        assert_eq!(report.former_members.len(), 2, "is_cascading {is_cascading}");
    }
}
