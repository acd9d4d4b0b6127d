//! The copies and the receipts that other members carry for an author.

use std::time::Duration;

use tangle_device::OwnPostState;
use tangle_virtual::Stop;

use crate::attachments::publish_file;
use crate::peers::{announce_to_each_other, start_offline_members};
use crate::support::{TIMEOUT, World};

#[test]
fn an_author_sees_which_posts_a_member_has_also_after_a_restart() {
    let mut world = World::start();
    let (([author, member], feed), outsider) = (start_offline_members(&mut world), world.add_person_with(None).0);
    world.call(outsider, |node, now| node.follow_feed(now, feed)).unwrap();
    let mut posts = world.publish(author, feed, 2).unwrap();
    world.sync_directly(author, outsider).unwrap();
    assert_eq!(world.get_status(author).peer_copy_count, 0);
    world.sync_directly(author, member).unwrap();
    assert_eq!(world.get_status(author).peer_copy_count, 2);
    posts.extend(world.publish(author, feed, 1).unwrap());
    world.sync_directly(member, author).unwrap();
    world.network.run_for(TIMEOUT);
    posts.extend(world.publish(author, feed, 1).unwrap());
    world.network.run_for(TIMEOUT);
    world.restart_device(author, false);
    for (post, has_peer_copy) in posts.iter().zip([true, true, true, false]) {
        let expected = OwnPostState { receipt_count: 0, is_saved: false, has_peer_copy };
        assert_eq!(world.get_node(author).get_own_post_state(&feed, post), Some(expected));
    }
    announce_to_each_other(&mut world, &[author, member]);
    world.network.run_for(TIMEOUT);
    world.publish(author, feed, 1).unwrap();
    world.wait_until(author, |node| node.get_status().peer_copy_count == 5);
}

#[test]
fn a_courier_brings_back_the_receipts_of_an_author_whom_it_never_meets() {
    let mut world = World::start();
    let ([author, neighbor, courier], feed) = start_offline_members(&mut world);
    announce_to_each_other(&mut world, &[author, neighbor]);
    let carried = world.publish(author, feed, 3).unwrap();
    world.wait_for_post_count(neighbor, feed, 3);
    world.publish(neighbor, feed, 1).unwrap();
    world.sync_directly(courier, neighbor).unwrap();
    let later = world.publish(author, feed, 1).unwrap()[0];
    world.network.run_for(TIMEOUT);
    world.restart_device(courier, true);
    world.network.run_for(TIMEOUT);
    world.restart_device(courier, false);
    assert_eq!(world.get_status(author).unsaved_count, 4);

    world.sync_directly(courier, neighbor).unwrap();
    world.network.run_for(TIMEOUT);
    let mut is_saved = |post| world.get_node(author).get_own_post_state(&feed, post).unwrap().is_saved;
    assert!(carried.iter().all(&mut is_saved) && !is_saved(&later));
    assert_eq!(world.get_status(neighbor).unsaved_count, 0);
    world.restart_device(author, false);
    assert_eq!(world.get_status(author).unsaved_count, 1);
}

#[test]
fn one_trip_of_a_courier_saves_a_long_backlog_of_format_2() {
    let (mut world, feed, [owner, author, courier]) = World::start_with_feed(tangle_core::PostFormat::V2);
    [author, courier].into_iter().for_each(|host| world.set_online(host, false));
    (0..5).for_each(|_| _ = world.publish(author, feed, 1000).unwrap());
    world.sync_directly(courier, author).unwrap();
    // These follow the author's posts in the courier's log.
    (0..2).for_each(|_| _ = world.publish(owner, feed, 1000).unwrap());
    world.network.run_for(TIMEOUT);
    world.restart_device(courier, true);
    world.network.run_for(3 * TIMEOUT);
    assert!(!world.get_node(courier).is_fetching_carried_receipts());
    world.set_online(courier, false);
    assert_eq!(world.get_status(author).unsaved_count, 5000);

    world.sync_directly(courier, author).unwrap();
    world.network.run_for(TIMEOUT);
    assert_eq!(world.get_status(author).unsaved_count, 0);
}

#[test]
fn a_courier_reports_its_fetch_of_receipts_until_it_has_them_or_gives_up() {
    for has_two_relays in [true, false] {
        let mut world = World::start();
        let ([author, courier], feed) = start_offline_members(&mut world);
        world.publish(author, feed, 1).unwrap();
        world.sync_directly(courier, author).unwrap();
        world.network.run_for(TIMEOUT);
        for relay in world.relays.clone().split_off(1 + usize::from(has_two_relays)) {
            world.network.stop_node(relay, Stop::Kill);
        }
        world.restart_device(courier, true);
        world.wait_until(courier, |node| node.is_tangle_synced(&feed) && !node.is_fetching_carried_receipts());
        world.set_online(courier, false);
        world.sync_directly(courier, author).unwrap();
        world.network.run_for(TIMEOUT);
        assert_eq!(world.get_status(author).unsaved_count, u64::from(!has_two_relays));
    }
}

#[test]
fn a_neighbor_with_an_uplink_makes_posts_saved_only_while_two_relays_run() {
    let mut world = World::start();
    let ([author, neighbor], feed) = start_offline_members(&mut world);
    world.set_online(neighbor, true);
    announce_to_each_other(&mut world, &[author, neighbor]);
    world.network.run_for(TIMEOUT);
    world.publish(author, feed, 1).unwrap();
    world.wait_until(author, |node| node.get_unsaved_count() == 0);
    assert!(!world.get_status(author).is_current);

    world.relays.clone()[1..].iter().for_each(|&relay| drop(world.network.stop_node(relay, Stop::Kill)));
    let post = world.publish(author, feed, 1).unwrap()[0];
    world.network.run_for(3 * TIMEOUT);
    let expected = OwnPostState { receipt_count: 1, is_saved: false, has_peer_copy: true };
    assert_eq!(world.get_node(author).get_own_post_state(&feed, &post), Some(expected));
    world.network.take_traffic();
    world.network.run_for(Duration::from_secs(300));
    let frame_count = world.network.take_traffic().frame_count;
    assert!(frame_count < 50, "{frame_count} frames were sent while idle; the neighbor still requests receipts");
}

#[test]
fn a_courier_without_a_file_brings_back_the_receipts_of_the_other_posts() {
    for is_file_last in [false, true] {
        let mut world = World::start();
        let ([author, courier], feed) = start_offline_members(&mut world);
        world.publish(author, feed, 100).unwrap();
        let mut files = vec![publish_file(&mut world, author, feed).post];
        for post_count in [300, 1, 70] {
            world.publish(author, feed, post_count).unwrap();
            files.extend(is_file_last.then(|| publish_file(&mut world, author, feed).post));
            world.sync_directly(courier, author).unwrap();
            world.network.run_for(TIMEOUT);
            world.restart_device(courier, true);
            world.network.run_for(TIMEOUT);
            world.restart_device(courier, false);
            world.sync_directly(courier, author).unwrap();
            world.network.run_for(TIMEOUT);
            assert_eq!(world.get_status(author).unsaved_count, files.len() as u64);
            assert!(files.iter().all(|post| !world.get_node(author).get_own_post_state(&feed, post).unwrap().is_saved));
        }
    }
}

#[test]
fn the_receipts_of_a_carried_feed_save_no_post_of_the_couriers_identity_log() {
    let mut world = World::start_with_relays(12);
    let ([author, courier], feed) = start_offline_members(&mut world);
    let laptop = world.link_device(courier);
    world.set_online(laptop, false);
    // The missing file makes the courier request receipts by name, and the laptop's post links the grant of its key.
    publish_file(&mut world, author, feed);
    world.sync_directly(courier, author).unwrap();
    world.sync_directly(laptop, courier).unwrap();
    world.publish(laptop, feed, 1).unwrap();
    world.sync_directly(courier, laptop).unwrap();
    world.network.run_for(TIMEOUT);
    for relay in world.relays.clone() {
        if !world.network.get_node::<tangle_relay::RelayNode>(relay).get_store().contains_tangle(&feed) {
            world.network.set_disk_delay(relay, Duration::from_millis(500));
        }
    }
    let identity = world.get_node(courier).get_identity();
    let store = world.get_node(courier).get_store_mut();
    let key_grant = store.read_graph(&identity, |graph| graph.get_id(graph.len() - 1)).unwrap();
    assert_eq!(world.count_relay_copies(identity, key_grant), 0);

    world.restart_device(courier, true);
    world
        .wait_until(courier, |node| node.get_own_post_state(&identity, &key_grant).is_some_and(|state| state.is_saved));
    let copy_count = world.count_relay_copies(identity, key_grant);
    assert!(copy_count >= 2, "the post is saved, but {copy_count} relays have it in the identity log");
}

#[test]
fn a_connected_courier_saves_posts_that_reach_it_through_another_member() {
    let mut world = World::start();
    let ([author, neighbor, courier], feed) = start_offline_members(&mut world);
    world.set_online(courier, true);
    announce_to_each_other(&mut world, &[author, neighbor]);
    announce_to_each_other(&mut world, &[neighbor, courier]);
    world.network.run_for(TIMEOUT);
    world.publish(author, feed, 1).unwrap();
    world.wait_until(author, |node| node.get_unsaved_count() == 0);
}
