//! Live posts beside a backlog, on links of 100 Mbit/s.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::{Role, TangleId};
use tangle_device::PublishRequest;
use tangle_virtual::HostId;

use crate::support::World;

const BACKLOG_POST_COUNT: u64 = 5000;
const BODY_BYTES: usize = 5000;
/// The backlog's 25 MB take 2 s on the link.
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(3);
/// The first window and the search for the link's rate may queue more.
const START_UP_TIME: Duration = Duration::from_millis(600);
const MAX_ADDED_DELAY: Duration = Duration::from_millis(25);

fn publish_backlog(world: &mut World, host: HostId, feeds: &[TangleId]) {
    let bodies = vec![Bytes::from(vec![b'x'; BODY_BYTES]); 250];
    for feed in feeds.iter().cycle().take(BACKLOG_POST_COUNT as usize / bodies.len()) {
        let request = PublishRequest { bodies: bodies.clone(), ..Default::default() };
        world.call(host, |node, now| node.publish(now, *feed, request)).unwrap();
        world.network.run_for(Duration::from_millis(20));
    }
}

fn measure_live_post(world: &mut World, [sender, receiver]: [HostId; 2], feed: TangleId) -> Duration {
    let post_count = world.get_node(sender).get_feed(feed).unwrap().post_count;
    world.publish(sender, feed, 1).unwrap();
    world.wait_for_post_count(receiver, feed, post_count + 1)
}

/// Brings `host` online, and sends live posts along `route` until it has transferred its backlog.
fn assert_live_posts_overtake(world: &mut World, host: HostId, route: [HostId; 2], feed: TangleId) {
    let start_time = world.network.get_elapsed();
    world.set_online(host, true);
    world.network.run_for(START_UP_TIME);
    let mut latencies = Vec::new();
    while !world.get_node(host).is_current() || world.get_node(host).get_unsaved_count() > 1 {
        latencies.push(measure_live_post(world, route, feed));
        assert!(world.network.get_elapsed() - start_time < MAX_TRANSFER_TIME, "{latencies:?}");
    }
    world.network.run_for(Duration::from_secs(1));
    let idle_latency = (0..10).map(|_| measure_live_post(world, route, feed)).max().unwrap();
    assert!(latencies.len() >= 10, "{latencies:?}");
    assert!(
        latencies.iter().all(|latency| *latency < idle_latency + MAX_ADDED_DELAY),
        "{idle_latency:?}, {latencies:?}"
    );
}

/// Returns a person's device, which is offline, a neighbor, their common feed, and `feed_count` further feeds.
fn create_neighbors(world: &mut World, feed_count: usize) -> ([HostId; 2], TangleId, Vec<TangleId>) {
    let [host, neighbor] = [(); 2].map(|()| world.add_person());
    let feeds: Vec<_> = (0..=feed_count).map(|_| world.create_feed(neighbor)).collect();
    feeds.iter().for_each(|feed| world.add_member(neighbor, *feed, host, Role::Writer));
    world.wait_until_settled(neighbor);
    world.network.run_for(Duration::from_secs(1));
    world.set_online(host, false);
    ([host, neighbor], feeds[0], feeds[1..].to_vec())
}

#[test]
fn a_download_does_not_delay_live_posts_in_another_feed() {
    for feed_count in [1, 4] {
        let mut world = World::start();
        let ([host, neighbor], live_feed, feeds) = create_neighbors(&mut world, feed_count);
        publish_backlog(&mut world, neighbor, &feeds);
        world.wait_until_settled(neighbor);
        world.network.run_for(Duration::from_secs(5));
        assert_live_posts_overtake(&mut world, host, [neighbor, host], live_feed);
    }
}

#[test]
fn an_upload_does_not_delay_live_posts_in_another_feed() {
    for feed_count in [1, 4] {
        let mut world = World::start();
        let ([host, neighbor], live_feed, feeds) = create_neighbors(&mut world, feed_count);
        feeds.iter().for_each(|feed| world.call(neighbor, |node, now| node.unfollow_feed(now, *feed)).unwrap());
        publish_backlog(&mut world, host, &feeds);
        assert_live_posts_overtake(&mut world, host, [host, neighbor], live_feed);
    }
}
