//! Narrow, distant and interrupted links, and relays of another protocol version.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::TangleId;
use tangle_device::{DeviceNode, NodeOptions, PublishRequest};
use tangle_store::MemoryDisk;
use tangle_sync::pair::{CONNECTION, RecordingIo};
use tangle_sync::{DisconnectReason, Event, Node, Time};
use tangle_virtual::HostId;

use crate::support::*;

fn publish_bodies(world: &mut World, host: HostId, feed: TangleId, post_count: usize, body_bytes: usize) {
    let request = PublishRequest { bodies: vec![Bytes::from(vec![1; body_bytes]); post_count], ..Default::default() };
    world.call(host, |node, now| node.publish(now, feed, request)).unwrap();
}

fn set_link(world: &mut World, host: HostId, kilobits_per_second: u64, round_trip_ms: u64) {
    world.network.set_bandwidth(host, kilobits_per_second * 125);
    world.network.set_extra_delay(host, Duration::from_millis(round_trip_ms) - ROUND_TRIP);
}

/// Connects `host`, and checks that it is current with everything saved after `seconds`, on its first connection.
#[track_caller]
fn assert_settles_on_one_connection(world: &mut World, host: HostId, seconds: u64) {
    let start_time = world.network.get_elapsed();
    world.set_online(host, true);
    for duration in [seconds, 60].map(Duration::from_secs) {
        world.network.run_for(duration);
        let status = world.get_status(host);
        assert!(status.is_current && status.unsaved_count == 0, "{} posts are unsaved", status.unsaved_count);
        let dial_time = world.network.get_connection_start(host, &status.relay_address.unwrap()).unwrap();
        assert!(dial_time < start_time + Duration::from_secs(1), "dialled after {:?}", dial_time - start_time);
    }
}

fn start_offline_device(feed_count: usize) -> (World, HostId, TangleId) {
    let mut world = World::start();
    let phone = world.add_person();
    let feeds: Vec<_> = (0..feed_count).map(|_| world.create_feed(phone)).collect();
    world.wait_until_settled(phone);
    world.set_online(phone, false);
    world.network.run_for(Duration::from_secs(1));
    (world, phone, feeds[0])
}

#[test]
fn posts_are_saved_in_seconds_at_50_kilobits_and_600_ms() {
    for (feed_count, post_count, body_bytes) in [(1, 1, 10_000), (1, 100, 100), (300, 1, 100)] {
        let (mut world, phone, feed) = start_offline_device(feed_count);
        publish_bodies(&mut world, phone, feed, post_count, body_bytes);
        set_link(&mut world, phone, 50, 600);
        assert_settles_on_one_connection(&mut world, phone, 8);
    }
}

/// In post format 2, a request names each post, and those of 120 posts take two seconds on this link.
#[test]
fn repeated_receipt_requests_leave_room_for_the_uploads_at_32_kilobits() {
    let mut world = World::start();
    world.feed_format = tangle_core::PostFormat::V2;
    let phone = world.add_person();
    let feeds = [(); 4].map(|()| world.create_feed(phone));
    world.wait_until_settled(phone);
    set_link(&mut world, phone, 32, 800);
    // The send queue then has no room for all posts at once.
    world.network.set_queue_scale(64);
    feeds.into_iter().for_each(|feed| publish_bodies(&mut world, phone, feed, 30, 500));
    // The posts alone take 20 s.
    world.network.run_for(Duration::from_secs(60));
    assert_eq!(world.get_node(phone).get_unsaved_count(), 0);
}

#[test]
fn a_device_stays_connected_and_syncs_at_32_kilobits_and_2500_ms() {
    let (mut world, phone, feed) = start_offline_device(1);
    let (other_feed, laptop) = (world.create_feed(phone), world.link_device(phone));
    world.wait_until_settled(laptop);
    publish_bodies(&mut world, laptop, feed, 1000, 200);
    world.wait_until_settled(laptop);
    publish_bodies(&mut world, phone, other_feed, 1000, 200);
    set_link(&mut world, phone, 32, 2500);
    // The posts alone take 69 s in each direction.
    assert_settles_on_one_connection(&mut world, phone, 95);
}

#[test]
fn each_session_of_two_seconds_keeps_most_of_what_it_moved() {
    let (mut world, phone, feed) = start_offline_device(1);
    let laptop = world.link_device(phone);
    world.wait_until_settled(laptop);
    for (author, reader) in [(phone, laptop), (laptop, phone)] {
        let count_posts = |world: &mut World| world.get_node(reader).get_feed(feed).unwrap().post_count;
        let expected_count = count_posts(&mut world) + 1000;
        publish_bodies(&mut world, author, feed, 1000, 200);
        while count_posts(&mut world) < expected_count {
            let previous_count = count_posts(&mut world);
            world.network.heal_links();
            set_link(&mut world, phone, 250, 100);
            world.set_online(phone, true);
            world.network.run_for(Duration::from_secs(2));
            world.network.partition_hosts(&[phone]);
            world.set_online(phone, false);
            world.network.run_for(Duration::from_secs(40));
            // The link carries about 190 posts after the handshake.
            let post_count = count_posts(&mut world);
            assert!(post_count >= expected_count.min(previous_count + 130), "{previous_count} to {post_count}");
        }
    }
}

#[test]
fn a_post_is_saved_promptly_during_a_download_at_5_megabits() {
    let (mut world, phone, feed) = start_offline_device(1);
    let (other_feed, laptop) = (world.create_feed(phone), world.link_device(phone));
    world.wait_until_settled(laptop);
    (0..8).for_each(|_| publish_bodies(&mut world, laptop, feed, 500, 2400));
    world.wait_until_settled(laptop);
    set_link(&mut world, phone, 5000, 100);
    let start_time = world.network.get_elapsed();
    world.set_online(phone, true);
    world.network.run_for(Duration::from_secs(9));
    world.publish(phone, other_feed, 1).unwrap();
    let save_time = world.wait_until(phone, |node| node.get_unsaved_count() == 0);
    // Without a download, it takes the link's round trip and up to three hops between relays: 170 ms.
    assert!(save_time < Duration::from_millis(250), "{save_time:?}");
    world.wait_until_settled(phone);
    let download_time = world.network.get_elapsed() - start_time;
    assert!(download_time < Duration::from_secs(18), "{download_time:?} for 16 s of posts");
}

#[test]
fn a_device_backs_off_from_a_newer_relay_and_says_to_upgrade() {
    let mut network = World::start().ticket;
    network.addresses.truncate(1);
    let (store, options) =
        (open_store(&Arc::new(MemoryDisk::new())), NodeOptions { is_online: true, ..Default::default() });
    let (mut node, _) = DeviceNode::create(Time::default(), store, [1; 32], "name", Some(network), options).unwrap();
    let io = &mut RecordingIo::default();
    for step in 0..6000 {
        let now = Time { monotonic: step * Duration::from_millis(100), unix_ms: 0 };
        node.flush(now, io);
        let reason = DisconnectReason::VersionMismatch { local_version: 3, peer_version: 4 };
        node.handle_event(now, Event::Closed { connection: CONNECTION, reason }, io);
    }
    assert!((5..=10).contains(&io.connect_count), "{} attempts in ten minutes", io.connect_count);
    let status = format!("{:?}", node.get_status());
    assert!(status.contains("upgrade this program"), "{status}");
}
