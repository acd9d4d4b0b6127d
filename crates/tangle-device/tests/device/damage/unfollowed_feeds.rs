//! What a device keeps of an unfollowed feed, also on a full disk.

use tangle_core::Role;
use tangle_store::Disk;
use tangle_virtual::Stop;

use super::{SECOND, find_bytes, publish_texts};
use crate::support::World;

#[test]
fn a_saved_post_of_an_unfollowed_feed_is_uploaded_again_when_its_homes_lose_it() {
    for relay_count in [3, 8] {
        let mut world = World::start_with_relays(relay_count);
        let phone = world.add_person();
        let feeds: Vec<_> = (0..8).map(|_| world.create_feed(phone)).collect();
        let posts: Vec<_> = feeds.iter().map(|&feed| (feed, world.publish(phone, feed, 1).unwrap()[0])).collect();
        world.wait_until_settled(phone);
        feeds.iter().for_each(|&feed| world.call(phone, |node, now| node.unfollow_feed(now, feed)).unwrap());
        world.network.run_for(10 * SECOND);
        world.restart_device(phone, true);
        world.network.run_for(10 * SECOND);

        // Of eight relays the gateway stays, and with it the connection.
        let gateway = (relay_count > 3).then(|| world.find_gateway(phone));
        for relay in world.relays.clone().into_iter().filter(|relay| Some(*relay) != gateway) {
            world.wipe_relay(relay);
        }
        assert!(posts.iter().any(|&(feed, id)| world.count_relay_copies(feed, id) == 0));
        world.network.run_for(10 * SECOND);
        posts.iter().for_each(|&(feed, id)| assert_eq!(world.count_relay_copies(feed, id), 3, "{relay_count} relays"));
    }
}

#[test]
fn an_unfollowed_feed_with_own_posts_is_not_downloaded() {
    let mut world = World::start();
    let (admin, member) = (world.add_person(), world.add_person());
    let feed = world.create_feed(admin);
    world.add_member(admin, feed, member, Role::Writer);
    world.network.run_for(2 * SECOND);
    world.publish(member, feed, 1).unwrap();
    world.call(member, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(5 * SECOND);
    let entry_count = world.get_node(member).get_store().get_committed_log(&feed).len();
    world.publish(admin, feed, 10).unwrap();
    world.restart_device(member, true);
    world.network.run_for(60 * SECOND);
    assert_eq!(world.get_node(member).get_store().get_committed_log(&feed).len(), entry_count);
}

#[test]
fn a_large_unfollowed_feed_is_deleted_on_a_full_disk_and_returns_with_a_follow() {
    let mut world = World::start();
    let (author, member, feed) = world.create_shared_feed(Role::Writer);
    let other_feed = world.create_feed(member);
    let own_id = world.publish(member, feed, 1).unwrap()[0];
    world.wait_until_settled(member);
    let disk = world.devices[&member].1.clone();
    disk.set_capacity(Some(disk.get_used_bytes() + (1 << 20)));
    for _ in 0..16 {
        world.publish(author, feed, 1000).unwrap();
        world.wait_until_settled(author);
    }
    world.network.run_for(10 * SECOND);
    assert!(
        world.get_node(member).get_store().is_disk_full() && world.get_node(member).get_store().contains_tangle(&feed)
    );

    world.call(member, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(15 * SECOND);
    world.publish(member, other_feed, 1).unwrap();
    world.wait_until_settled(member);
    assert!(!world.get_node(member).get_store().contains_tangle(&feed));
    assert_eq!(world.count_relay_copies(feed, own_id), 3);

    disk.set_capacity(None);
    world.restart_device(member, true);
    assert_eq!(world.get_node(member).get_damage_time_ms(), None);
    world.call(member, |node, now| node.follow_feed(now, feed)).unwrap();
    world.wait_for_post_count(member, feed, 16_001);
    world.publish(member, feed, 1).unwrap();
    world.wait_for_post_count(author, feed, 16_002);
}

/// ```text
/// root (saved, then lost with the whole feed) ── 30 stranded texts of 40,000 bytes
/// ```
#[test]
fn a_full_disk_deletes_no_unfollowed_feed_with_stranded_posts() {
    let mut world = World::start();
    let (_, member, feed) = world.create_shared_feed(Role::Writer);
    let other_feed = world.create_feed(member);
    world.wait_until_settled(member);
    world.set_online(member, false);
    let text = "x".repeat(40_000);
    publish_texts(&mut world, member, feed, &[text.as_str(); 30]);
    world.call(member, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(SECOND);
    let root = world.get_node(member).get_store_mut().read_posts(&feed, 0..1, usize::MAX).unwrap().remove(0);
    world.network.stop_node(member, Stop::Kill);
    let disk = world.devices[&member].1.clone();
    let (name, offset) = find_bytes(&disk, &root.signature().0);
    disk.write_at(name, offset, &[0; 64]).unwrap();
    world.start_device(member, false);
    world.call(member, |node, _| node.get_store_mut().continue_scrub());
    world.network.run_for(5 * SECOND);
    assert!(world.get_node(member).get_store().get_committed_log(&feed).is_empty());
    let unsaved_count = world.get_status(member).unsaved_count;
    assert!(unsaved_count >= 30);

    disk.set_capacity(Some(disk.get_used_bytes()));
    world.publish(member, other_feed, 1000).unwrap();
    world.network.run_for(15 * SECOND);
    assert!(world.get_node(member).get_store().contains_tangle(&feed), "the feed is deleted with its unsaved posts");
    assert!(world.get_node(member).get_store().is_disk_full());
    disk.set_capacity(None);
    world.network.run_for(SECOND);
    world.restart_device(member, true);
    world.call(member, |node, now| node.follow_feed(now, feed)).unwrap();
    world.wait_for_post_count(member, feed, 30);
}
