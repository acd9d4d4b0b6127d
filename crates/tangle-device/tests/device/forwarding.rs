//! Waits that must end while other work goes on without a pause.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::Role;
use tangle_device::PublishRequest;

use crate::lan::Lan;
use crate::support::{ROUND_TRIP, TIMEOUT, World};

const POST_INTERVAL: Duration = Duration::from_millis(10);

#[test]
fn a_direct_sync_ends_while_its_device_forwards_live_posts() {
    let mut world = World::start();
    let (owner, courier, feed) = world.create_shared_feed(Role::Reader);
    let reader = world.add_person();
    world.add_member(owner, feed, reader, Role::Reader);
    world.network.run_for(TIMEOUT);
    world.set_online(reader, false);
    let (ticket, mut id) = (world.get_status(reader).peer_ticket.unwrap(), None);
    for step in 0..300 {
        world.publish(owner, feed, 1).unwrap();
        world.network.run_for(POST_INTERVAL);
        id = id.or((step == 100).then(|| world.call(courier, |node, _| node.start_sync(&ticket)).unwrap()));
    }
    let report = world.get_node(courier).take_sync_result(id.unwrap()).expect("the sync has not ended").unwrap();
    assert!(report.posts_sent >= 90, "{report:?}");
}

#[test]
fn a_round_on_the_local_network_ends_while_a_slow_disk_commits_live_posts() {
    let mut lan = Lan::start(3);
    let hosts = lan.hosts.clone();
    let feed = lan.create_feed(&hosts);
    lan.announce_one_by_one(&hosts);
    let world = &mut lan.world;
    world.network.set_disk_delay(hosts[1], 3 * POST_INTERVAL);
    let mut rounds = Vec::new();
    for _ in 0..300 {
        world.publish(hosts[0], feed, 1).unwrap();
        world.network.run_for(POST_INTERVAL);
        rounds.push(world.call(hosts[1], |node, _| node.poll_local_progress()).round);
    }
    assert!(rounds[299] >= rounds[100] + 2, "the rounds are {} and {}", rounds[100], rounds[299]);
}

#[test]
fn a_new_posts_receipt_request_passes_the_repeated_ones_of_other_feeds() {
    let mut world = World::start();
    let phone = world.add_person();
    let mut feeds = Vec::from_iter((0..301).map(|_| world.create_feed(phone)));
    feeds.sort();
    world.network.run_for(TIMEOUT);
    world.network.set_bandwidth(phone, 200_000);
    let last_feed = feeds.pop().unwrap();
    for feed in feeds {
        let bodies = vec![Bytes::from_static(&[b'a'; 2000]); 20];
        world
            .call(phone, |node, now| node.publish(now, feed, PublishRequest { bodies, ..Default::default() }))
            .unwrap();
    }
    world.network.run_for(2 * TIMEOUT);
    for _ in 0..4 {
        let id = world.publish(phone, last_feed, 1).unwrap()[0];
        let is_uploaded = (0..500).any(|_| {
            world.network.run_for(ROUND_TRIP);
            world.count_relay_copies(last_feed, id) > 1
        });
        assert!(is_uploaded);
        let delay = world.wait_until(phone, |node| node.get_own_post_state(&last_feed, &id).unwrap().is_saved);
        assert!(delay < Duration::from_secs(1), "the receipts follow the upload after {delay:?}");
    }
}
