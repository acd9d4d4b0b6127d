//! A feed that only a stolen device has followed, without a relay, so that no post there links its revocation.

use std::time::Duration;

use tangle_core::{Graph, Role, TangleId};
use tangle_device::{AccessChange, DeviceNode};
use tangle_store::{Store, StoreOptions};
use tangle_sync::{Event, Node};
use tangle_virtual::{HostId, Stop};

use crate::support::{TIMEOUT, World, get_address};

/// Returns the feed's owner, a member's phone and offline stolen device, and the feed.
fn create_unlisted_feed(world: &mut World) -> ([HostId; 3], TangleId) {
    let [owner, phone] = [(); 2].map(|()| world.add_person());
    let (stolen, feed) = (world.link_device(phone), world.create_feed(owner));
    world.wait_until_settled(stolen);
    world.set_online(stolen, false);
    world.add_member(owner, feed, stolen, Role::Admin);
    ([owner, phone, stolen], feed)
}

fn discover_peer(world: &mut World, host: HostId, peer: HostId) {
    let event = Event::Discovered { address: get_address(peer) };
    world.network.call_node(host, |node: &mut DeviceNode, now, io| node.handle_event(now, event, io));
    world.network.run_for(TIMEOUT);
}

fn count_posts(world: &mut World, host: HostId, feed: TangleId) -> u32 {
    world.get_node(host).get_store_mut().read_graph(&feed, Graph::get_content_count).unwrap()
}

#[test]
fn a_member_serves_a_new_connection_only_if_the_relays_have_no_revocation_of_its_key() {
    for variant in 0..16 {
        let [is_revoked, is_live, is_outbound, is_restarted] = [1, 2, 4, 8].map(|bit| variant & bit != 0);
        let mut world = World::start();
        let ([owner, phone, stolen], feed) = create_unlisted_feed(&mut world);
        assert!(!is_revoked || world.revoke_device(phone, stolen).is_confirmed);
        world.publish(owner, feed, 1).unwrap();
        world.network.run_for(TIMEOUT);
        if is_restarted {
            world.restart_device(owner, true);
        }
        let (host, peer) = if is_outbound { (owner, stolen) } else { (stolen, owner) };
        match is_live {
            true => discover_peer(&mut world, host, peer),
            false => assert!(world.sync_directly(host, peer).is_ok() || is_revoked),
        }
        assert_eq!(count_posts(&mut world, stolen, feed), u32::from(!is_revoked), "variant {variant}");
    }
}

#[test]
fn a_peer_that_uploads_its_own_grants_is_served_only_if_its_key_is_live() {
    for variant in 0..8 {
        let [is_live, is_outbound, is_revoked] = [1, 2, 4].map(|bit| variant & bit != 0);
        let mut world = World::start();
        let [owner, admin, phone] = [(); 3].map(|()| world.add_person());
        let (laptop, feeds) = (world.link_device(phone), [(); 12].map(|()| world.create_feed(owner)));
        feeds.into_iter().for_each(|feed| world.add_member(owner, feed, admin, Role::Admin));
        world.network.run_for(TIMEOUT);
        [laptop, admin].into_iter().for_each(|host| world.set_online(host, false));
        feeds.into_iter().for_each(|feed| world.add_member(admin, feed, laptop, Role::Writer));
        world.sync_directly(laptop, admin).unwrap();
        assert!(!is_revoked || world.revoke_device(phone, laptop).is_confirmed);
        feeds.into_iter().for_each(|feed| _ = world.publish(owner, feed, 1).unwrap());
        world.network.run_for(TIMEOUT);
        let (host, peer) = if is_outbound { (owner, laptop) } else { (laptop, owner) };
        match is_live {
            true => discover_peer(&mut world, host, peer),
            false => assert!(world.sync_directly(host, peer).is_ok() || is_revoked),
        }
        let post_counts = feeds.map(|feed| count_posts(&mut world, laptop, feed));
        assert_eq!(post_counts, [u32::from(!is_revoked); 12], "variant {variant}");
    }
}

#[test]
fn a_revocation_at_the_relays_ends_the_access_of_a_connected_peer() {
    for is_online in [true, false] {
        let mut world = World::start();
        let ([owner, phone, stolen], feed) = create_unlisted_feed(&mut world);
        world.set_online(owner, is_online);
        world.publish(owner, feed, 1).unwrap();
        discover_peer(&mut world, stolen, owner);
        assert!(world.revoke_device(phone, stolen).is_confirmed);
        world.set_online(owner, true);
        world.network.run_for(Duration::from_secs(1));
        world.publish(owner, feed, 1).unwrap();
        world.network.run_for(TIMEOUT);
        assert_eq!(count_posts(&mut world, stolen, feed), 1);
    }
}

#[test]
fn members_with_many_feeds_sync_directly_while_no_relay_answers() {
    for is_live in [false, true] {
        let mut world = World::start();
        let ([owner, _, laptop], feed) = create_unlisted_feed(&mut world);
        for _ in 0..300 {
            let feed = world.create_feed(laptop);
            world.add_member(laptop, feed, owner, Role::Reader);
        }
        world.publish(owner, feed, 1).unwrap();
        world.network.run_for(TIMEOUT);
        world.relays.clone().into_iter().for_each(|relay| world.network.set_bandwidth(relay, 1));
        match is_live {
            true => discover_peer(&mut world, laptop, owner),
            false => _ = world.sync_directly(laptop, owner).unwrap(),
        }
        assert_eq!(count_posts(&mut world, laptop, feed), 1);
    }
}

#[test]
fn a_key_check_uploads_no_identity_log() {
    let mut world = World::start();
    let (member, (peer, _)) = (world.add_person(), world.add_person_with(None));
    let identity = world.get_node(peer).get_identity();
    (0..2).for_each(|_| _ = world.sync_directly(member, peer).unwrap());
    world.network.run_for(TIMEOUT);
    assert!(!world.get_node(member).get_store().get_committed_log(&identity).is_empty());
    assert_eq!(world.count_relay_copies(identity, identity), 0);
}

/// If `is_late`, the thief's grant reaches the relays only after the cascade, and after a restart of its device.
#[test]
fn cascade_misses_unlisted_feed() {
    for is_late in [false, true] {
        let mut world = World::start();
        let ([owner, phone, stolen], feed) = create_unlisted_feed(&mut world);
        let accomplice = world.add_person();
        world.network.run_for(TIMEOUT);
        world.set_online(owner, !is_late);
        world.sync_directly(stolen, owner).unwrap();
        world.add_member(stolen, feed, accomplice, Role::Reader);
        world.sync_directly(stolen, owner).unwrap();
        world.network.run_for(TIMEOUT);
        let keys = vec![world.get_node(stolen).get_key()];
        let report =
            world.change_access(phone, AccessChange::RevokeKeys { keys, is_cascading: true }).unwrap().unwrap();
        assert_eq!((report.removed_members.len(), report.is_confirmed), (usize::from(!is_late), true));
        world.restart_device(phone, true);
        world.network.run_for(TIMEOUT);
        world.set_online(owner, true);
        world.network.run_for(3 * TIMEOUT);
        let identity = world.get_node(accomplice).get_identity();
        assert_eq!(world.find_role(owner, feed, identity), None, "the accomplice has a role after the cascade");
        assert_eq!(world.get_node(phone).list_unfollowed_feeds(), [feed]);
    }
}

#[test]
fn a_strangers_grant_makes_no_device_download_a_feed() {
    let mut world = World::start();
    let ([_, phone, stolen], feed) = create_unlisted_feed(&mut world);
    world.network.run_for(TIMEOUT);
    assert!(world.revoke_device(phone, stolen).is_confirmed);
    world.network.run_for(TIMEOUT);
    assert!(!world.get_node(phone).get_store().contains_tangle(&feed));
}

#[test]
fn unlisted_writer_gets_no_label() {
    check_unlisted_writer(false);
}

#[test]
fn upgraded_relays_index_the_authors_of_their_stored_feeds() {
    check_unlisted_writer(true);
}

/// Restarts all relays without their index of authors, as after an upgrade.
fn delete_author_indexes(world: &mut World) {
    for (relay, disk) in world.relays.clone().into_iter().zip(world.relay_disks.clone()) {
        world.network.stop_node(relay, Stop::Kill);
        let mut store = Store::open(disk.clone(), StoreOptions::for_relay()).unwrap();
        let keys = Vec::from_iter(store.list_values(b"relay/author").into_iter().map(|(key, _)| key.to_vec()));
        assert_eq!(keys.len(), 2);
        keys.iter().for_each(|key| store.delete_value(key));
        store.run_until_idle().unwrap();
        drop(store);
        world.start_relay(relay, disk);
    }
    world.network.run_for(TIMEOUT);
}

fn check_unlisted_writer(is_upgraded: bool) {
    let mut world = World::start();
    let [owner, phone] = [(); 2].map(|()| world.add_person());
    let (stolen, feed) = (world.link_device(phone), world.create_feed(owner));
    world.wait_until_settled(stolen);
    world.set_online(stolen, false);
    world.add_member(owner, feed, stolen, Role::Writer);
    world.sync_directly(stolen, owner).unwrap();
    world.publish(stolen, feed, 1).unwrap();
    world.sync_directly(stolen, owner).unwrap();
    world.network.run_for(TIMEOUT);
    assert_eq!(count_posts(&mut world, owner, feed), 1);
    if is_upgraded {
        delete_author_indexes(&mut world);
    }
    assert!(world.revoke_device(phone, stolen).is_confirmed);
    world.network.run_for(3 * TIMEOUT);
    let (identity, key) = (world.get_node(stolen).get_identity(), world.get_node(stolen).get_key());
    let store = world.get_node(owner).get_store_mut();
    let revocation = store.read_graph(&feed, |graph| graph.find_write_revocation(&identity, &key)).unwrap();
    assert!(revocation.is_some(), "the feed has no key notice");
}

#[test]
fn a_thiefs_own_public_feed_gets_a_key_notice() {
    let mut world = World::start();
    let [reader, phone] = [(); 2].map(|()| world.add_person());
    let stolen = world.link_device(phone);
    world.wait_until_settled(stolen);
    world.set_online(stolen, false);
    let feed = world.call(stolen, |node, now| node.create_feed(now, "feed", true)).unwrap();
    world.publish(stolen, feed, 1).unwrap();
    world.call(reader, |node, now| node.follow_feed(now, feed)).unwrap();
    world.sync_directly(stolen, reader).unwrap();
    world.network.run_for(TIMEOUT);
    assert!(world.revoke_device(phone, stolen).is_confirmed);
    world.network.run_for(3 * TIMEOUT);
    let (identity, key) = (world.get_node(stolen).get_identity(), world.get_node(stolen).get_key());
    let store = world.get_node(reader).get_store_mut();
    assert!(store.read_graph(&feed, |graph| graph.find_write_revocation(&identity, &key)).unwrap().is_some());
}
