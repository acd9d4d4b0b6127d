//! An identity log that a stolen device has grown past the size of a frame.

use std::time::Duration;

use tangle_core::{Role, TangleId};
use tangle_device::limits::MAX_PEER_IDENTITY_BYTES;
use tangle_virtual::HostId;

use crate::access::create_contacts;
use crate::support::*;

#[test]
fn the_owner_still_connects_in_the_same_time_shares_a_contact_syncs_directly_and_recovers() {
    let mut world = World::start();
    let (phone, phrase) = world.add_person_with(Some(world.ticket.clone()));
    let (stolen, neighbor) = (world.link_device(phone), world.add_person());
    world.wait_until_settled(stolen);
    let scope: Vec<_> = (0..=255).map(|byte| TangleId::from([byte; 32])).collect();
    scope.iter().for_each(|feed| world.call(stolen, |node, now| node.follow_feed(now, *feed)).unwrap());
    let measure_reconnect = |world: &mut World| {
        world.network.run_for(TIMEOUT);
        world.set_online(phone, false);
        world.network.set_bandwidth(phone, 100_000);
        world.set_online(phone, true);
        let duration = world.wait_until_settled(phone);
        world.network.heal_links();
        duration
    };
    let usual_duration = measure_reconnect(&mut world);
    for index in 0..130 {
        world.call(stolen, |node, now| node.add_app(now, &format!("app {index}"), scope.clone())).unwrap();
    }
    world.sync_directly(stolen, phone).unwrap();
    assert_eq!(world.get_node(phone).list_keys().iter().filter(|key| !key.scope.is_empty()).count(), 130);
    assert!(measure_reconnect(&mut world) < usual_duration + Duration::from_millis(50));

    assert!(world.get_status(phone).contact.len() < 32 << 10);
    let feed = world.create_feed(neighbor);
    [phone, neighbor].into_iter().for_each(|host| world.set_online(host, false));
    world.add_member(neighbor, feed, phone, Role::Writer);
    world.sync_directly(phone, neighbor).unwrap();
    world.publish(phone, feed, 1).unwrap();
    world.sync_directly(phone, neighbor).unwrap();
    assert_eq!(world.get_node(neighbor).get_feed(feed).unwrap().post_count, 1);

    let recovered = world.recover_identity(&phrase, Some(world.ticket.clone()), &[]);
    world.wait_until_settled(recovered);
    world.wait_until(stolen, |node| node.get_status().is_revoked);
}

#[test]
fn a_direct_sync_completes_in_both_directions_when_the_identity_log_exceeds_the_peers_limit() {
    let mut world = World::start();
    let (phone, neighbor) = (world.add_person(), world.add_person());
    let laptop = world.link_device(phone);
    let feed = world.create_feed(neighbor);
    world.add_member(neighbor, feed, phone, Role::Writer);
    world.network.run_for(TIMEOUT);
    world.publish(laptop, feed, 1).unwrap();
    [phone, laptop, neighbor].into_iter().for_each(|host| world.set_online(host, false));
    let scope: Vec<_> = (0..=255).map(|byte| TangleId::from([byte; 32])).collect();
    scope.iter().for_each(|feed| world.call(laptop, |node, now| node.follow_feed(now, *feed)).unwrap());
    let app_count = MAX_PEER_IDENTITY_BYTES as usize / size_of_val(&scope[..]);
    let syncs = [(laptop, neighbor, app_count), (laptop, neighbor, 1), (neighbor, laptop, 1)];
    let (identity, mut log_lengths) = (world.get_status(laptop).identity, Vec::new());
    for (round, (opener, acceptor, app_count)) in syncs.into_iter().enumerate() {
        for index in 0..app_count {
            world.call(laptop, |node, now| node.add_app(now, &format!("app {round} {index}"), scope.clone())).unwrap();
        }
        world.publish(neighbor, feed, 1).unwrap();
        world.sync_directly(opener, acceptor).unwrap();
        assert_eq!(world.get_node(laptop).get_feed(feed).unwrap().post_count as usize, round + 2);
        log_lengths.push(world.get_node(neighbor).get_store().get_committed_log(&identity).len());
    }
    assert_eq!(log_lengths, [log_lengths[0]; 3]);
}

/// Adds about a megabyte to the identity log of `phone`, from another device.
fn flood_identity_log(world: &mut World, phone: HostId) {
    let stolen = world.link_device(phone);
    add_large_app_keys(world, stolen);
}

fn add_large_app_keys(world: &mut World, stolen: HostId) {
    let scope: Vec<_> = (0..=255).map(|byte| TangleId::from([byte; 32])).collect();
    scope.iter().for_each(|feed| world.call(stolen, |node, now| node.follow_feed(now, *feed)).unwrap());
    for index in 0..130 {
        world.call(stolen, |node, now| node.add_app(now, &format!("app {index}"), scope.clone())).unwrap();
    }
    world.network.run_for(TIMEOUT);
}

/// Returns the number of 2 s sessions at `bytes_per_second` after which `host` is current with everything saved.
fn count_short_sessions(world: &mut World, host: HostId, bytes_per_second: u64) -> Option<usize> {
    (1..30).find(|_| {
        world.network.set_bandwidth(host, bytes_per_second);
        world.set_online(host, true);
        world.network.run_for(Duration::from_secs(2));
        let status = world.get_status(host);
        // What is in flight is lost.
        world.network.partition_hosts(&[host]);
        world.set_online(host, false);
        world.network.run_for(6 * TIMEOUT);
        world.network.heal_links();
        status.is_current && status.unsaved_count == 0
    })
}

#[test]
fn an_interrupted_download_of_linked_identity_posts_resumes() {
    let mut world = World::start();
    let [phone, member] = [(); 2].map(|()| world.add_person());
    let feed = world.create_feed(phone);
    world.add_member(phone, feed, member, Role::Reader);
    world.network.run_for(TIMEOUT);
    world.set_online(member, false);
    flood_identity_log(&mut world, phone);
    world.publish(phone, feed, 1).unwrap();
    world.wait_until_settled(phone);
    assert!(matches!(count_short_sessions(&mut world, member, 100_000), Some(5..=9)));
}

#[test]
fn an_interrupted_upload_of_many_identity_logs_resumes() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.call(phone, |node, now| node.create_feed(now, "feed", true)).unwrap();
    world.wait_until_settled(phone);
    world.set_online(phone, false);
    world.call(phone, |node, now| node.grant_role(now, feed, create_contacts(1, 1000), Role::Reader)).unwrap();
    assert!(matches!(count_short_sessions(&mut world, phone, 50_000), Some(2..=4)));
}

#[test]
fn uploaded_identity_logs_are_not_sent_back() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.call(phone, |node, now| node.create_feed(now, "feed", true)).unwrap();
    world.wait_until_settled(phone);
    world.network.take_traffic();
    world.network.set_bandwidth(phone, 100_000);
    world.call(phone, |node, now| node.grant_role(now, feed, create_contacts(1, 1000), Role::Reader)).unwrap();
    world.network.run_for(TIMEOUT);
    // The roots take 98 kB, and the grant 42 kB.
    let byte_count = world.network.take_traffic().count_crossing_bytes(&world.relays);
    assert!((130_000..180_000).contains(&byte_count), "{byte_count}");
}

#[test]
fn the_homes_of_a_feed_get_the_identity_log_without_the_owners_narrow_connection() {
    let mut world = World::start_with_relays(12);
    let phone = world.add_person();
    let feeds = [(); 6].map(|()| world.create_feed(phone));
    flood_identity_log(&mut world, phone);
    // One copy of the log would take 270 s.
    world.network.set_bandwidth(phone, 4000);
    feeds.iter().for_each(|feed| drop(world.publish(phone, *feed, 1).unwrap()));
    assert!(world.wait_until_settled(phone) < Duration::from_secs(5));
}

/// Returns whether the first post after a removal is saved within a minute at 50 kbit/s.
fn is_post_saved_after_rotation(has_flooded_member: bool) -> bool {
    let mut world = World::start();
    let (owner, member, feed) = world.create_shared_feed(Role::Reader);
    let visitor = world.add_person();
    world.add_member(owner, feed, visitor, Role::Reader);
    let stolen = world.link_device(member);
    world.network.run_for(TIMEOUT);
    world.set_online(stolen, false);
    if has_flooded_member {
        add_large_app_keys(&mut world, stolen);
    }
    world.sync_directly(stolen, owner).unwrap();
    world.network.run_for(TIMEOUT);
    world.network.set_bandwidth(owner, 50_000 / 8);
    let identity = world.get_node(visitor).get_identity();
    world.call(owner, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
    let id = world.publish(owner, feed, 1).unwrap()[0];
    world.network.run_for(Duration::from_secs(60));
    world.get_node(owner).get_own_post_state(&feed, &id).unwrap().is_saved
}

#[test]
fn flooded_identity_log_delays_post() {
    assert!(is_post_saved_after_rotation(false));
    assert!(is_post_saved_after_rotation(true), "the post waits behind the member's identity log");
}

#[test]
fn a_rotation_links_a_members_revocation_beside_or_after_a_flood() {
    for is_after_flood in [false, true] {
        let mut world = World::start();
        let (owner, member, feed) = world.create_shared_feed(Role::Reader);
        let visitor = world.add_person();
        world.add_member(owner, feed, visitor, Role::Reader);
        let [stolen, spare] = [(); 2].map(|()| world.link_device_with(member, tangle_core::KeyLevel::Manage));
        world.network.run_for(TIMEOUT);
        [owner, member, stolen, spare].into_iter().for_each(|host| world.set_online(host, false));
        let (identity, key) = (world.get_node(member).get_identity(), world.get_node(spare).get_key());
        let revoker = if is_after_flood { stolen } else { member };
        // The member's devices would link their posts in the feed themselves.
        add_large_app_keys(&mut world, stolen);
        world.call(revoker, |node, now| node.revoke_keys(now, &[key])).unwrap();
        world.network.run_for(TIMEOUT);
        for host in [stolen, member] {
            let posts = world.get_node(host).get_store_mut().read_posts_with_slices(&identity, 0..u32::MAX, usize::MAX);
            world.call(owner, |node, _| node.start_import(identity, posts.unwrap())).unwrap();
            world.network.run_for(TIMEOUT);
        }
        let visitor = world.get_node(visitor).get_identity();
        world.call(owner, |node, now| node.revoke_members(now, feed, vec![visitor])).unwrap();
        world.publish(owner, feed, 1).unwrap();
        world.network.run_for(TIMEOUT);
        let store = world.get_node(owner).get_store_mut();
        let is_revoked = store.read_graph(&feed, |graph| graph.find_key(&identity, &key).unwrap().revoked_by.is_some());
        assert_eq!((is_revoked.unwrap(), store.get_stored_bytes(&feed) > 500_000), (true, is_after_flood));
    }
}
