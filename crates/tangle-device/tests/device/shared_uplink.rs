//! Devices on one local network that have relays: a backlog crosses their uplink about once.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::{KeyLevel, TangleId};
use tangle_device::PublishRequest;
use tangle_virtual::{HostId, Stop};

use crate::lan::Lan;
use crate::pairing::pair_device;
use crate::support::{TIMEOUT, World};

const BODY_BYTES: usize = 200;
/// A body with its signature and header.
const POST_BYTES: u64 = 280;

/// Returns `member_count` members of one feed that are current.
fn start_building(member_count: usize) -> (Lan, TangleId) {
    let mut lan = Lan::start(member_count);
    let hosts = lan.hosts.clone();
    let feed = lan.create_feed(&hosts);
    for &host in &hosts {
        let ticket = lan.world.ticket.clone();
        lan.world.call(host, |node, _| node.set_network(ticket)).unwrap();
        lan.world.wait_until_settled(host);
    }
    // The owner is outside the building.
    lan.announce_one_by_one(&hosts[1..]);
    (lan, feed)
}

fn publish_posts(world: &mut World, authors: &[HostId], feed: TangleId, post_count: usize) {
    for &author in authors {
        let bodies = vec![Bytes::from_static(&[b'a'; BODY_BYTES]); post_count / authors.len()];
        world
            .call(author, |node, now| node.publish(now, feed, PublishRequest { bodies, ..Default::default() }))
            .unwrap();
    }
}

fn cut_uplink(world: &mut World, hosts: &[HostId]) {
    let relays = world.relays.clone();
    world
        .network
        .cut_links(hosts.iter().flat_map(|&host| relays.iter().flat_map(move |&relay| [(host, relay), (relay, host)])));
}

/// Makes the uplink ten times slower than the local network.
fn limit_uplink(world: &mut World) {
    world.network.set_uplink_bandwidth(&world.relays, 1_250_000);
}

/// Checks promise 5, and returns the bytes that crossed the uplink since the traffic was last taken, in posts.
#[track_caller]
fn wait_until_settled(world: &mut World, hosts: &[HostId], feed: TangleId, post_count: u64) -> u64 {
    let wait = |&host: &HostId| world.wait_for_post_count(host, feed, post_count) + world.wait_until_settled(host);
    let duration: Duration = hosts.iter().map(wait).sum();
    let transferred_count = world.network.take_traffic().count_crossing_bytes(&world.relays) / POST_BYTES;
    println!("{duration:?}, and the bytes of {transferred_count} posts");
    assert!(duration < TIMEOUT, "convergence took {duration:?}");
    transferred_count
}

#[test]
fn each_backlog_crosses_a_returning_uplink_about_once() {
    for (inside_count, outside_count) in [(2000, 1000), (2000, 0), (0, 1000)] {
        let (Lan { mut world, hosts, .. }, feed) = start_building(21);
        cut_uplink(&mut world, &hosts[1..]);
        // Frames for a connection that has not timed out yet would count, although they never cross.
        world.network.run_for(2 * TIMEOUT);
        for (authors, post_count) in [(&hosts[1..], inside_count), (&hosts[..1], outside_count)] {
            (post_count > 0).then(|| publish_posts(&mut world, authors, feed, post_count));
        }
        world.network.run_for(2 * TIMEOUT);
        world.network.take_traffic();
        world.network.heal_links();
        let post_count = (inside_count + outside_count) as u64;
        assert!(wait_until_settled(&mut world, &hosts[1..], feed, post_count) < inside_count as u64 + 2 * post_count);
    }
}

#[test]
fn the_backlog_of_a_courier_or_of_a_member_is_not_uploaded_by_every_member() {
    for author_index in [0, 1] {
        let (Lan { mut world, hosts, .. }, feed) = start_building(21);
        world.set_online(hosts[0], false);
        limit_uplink(&mut world);
        world.network.take_traffic();
        (0..5).for_each(|_| publish_posts(&mut world, &[hosts[author_index]], feed, 1000));
        world.network.enable_discovery(hosts[0]);
        assert!(wait_until_settled(&mut world, &hosts[1..], feed, 5000) < 10_000);
    }
}

#[test]
fn members_that_claim_the_uplink_and_fail_delay_the_others_only_briefly() {
    let faults: [fn(&mut World, HostId); 3] = [
        |world, host| world.network.start_withholding(host),
        |world, host| world.network.set_paused(host, true),
        |world, host| drop(world.network.stop_node(host, Stop::PowerLoss)),
    ];
    for inject_fault in faults {
        let (Lan { mut world, hosts, .. }, feed) = start_building(22);
        hosts[1..].iter().for_each(|&host| world.set_online(host, false));
        publish_posts(&mut world, &hosts[2..], feed, 1000);
        publish_posts(&mut world, &hosts[..1], feed, 1000);
        world.network.run_for(TIMEOUT);
        world.set_online(hosts[1], true);
        world.wait_until(hosts[1], |node| node.get_status().is_connected);
        // Its turn has just begun.
        world.network.run_for(Duration::from_millis(230));
        inject_fault(&mut world, hosts[1]);
        hosts[2..].iter().for_each(|&host| world.set_online(host, true));
        wait_until_settled(&mut world, &hosts[2..], feed, 2000);
    }
}

#[test]
fn a_waiting_member_uploads_its_own_revocation_at_once() {
    let (mut lan, feed) = start_building(21);
    let hosts = lan.hosts.clone();
    let (owner, leader, removed) = (hosts[0], hosts[1], hosts[2]);
    lan.announce_one_by_one(&[owner]);
    let world = &mut lan.world;
    hosts.iter().for_each(|&host| world.set_online(host, false));
    let identities = vec![world.get_node(removed).get_identity()];
    let revocation = world.call(owner, |node, now| node.revoke_members(now, feed, identities)).unwrap().id;
    world.network.run_for(TIMEOUT);
    world.network.start_withholding(leader);
    world.set_online(leader, true);
    world.network.run_for(Duration::from_secs(1));
    world.set_online(owner, true);
    world.network.run_for(Duration::from_secs(1));
    assert!(!world.get_node(owner).is_tangle_current(&feed), "the owner does not wait for the leader");
    assert_eq!(world.count_relay_copies(feed, revocation), 3);
}

#[test]
fn a_new_device_takes_its_history_from_its_inviter_or_another_member_nearby() {
    for is_inviter_nearby in [true, false] {
        let (Lan { mut world, hosts, .. }, feed) = start_building(2);
        (0..10).for_each(|_| publish_posts(&mut world, &hosts[..1], feed, 1000));
        wait_until_settled(&mut world, &hosts, feed, 10_000);
        limit_uplink(&mut world);
        let laptop = if is_inviter_nearby {
            let ticket =
                world.call(hosts[0], |node, now| node.invite_device(now, KeyLevel::Standard, Vec::new(), None));
            pair_device(&mut world, &ticket.unwrap()).unwrap()
        } else {
            let laptop = world.link_device(hosts[0]);
            world.network.enable_discovery(laptop);
            laptop
        };
        // The relays send one first window before a probe can find the member.
        let max_count = if is_inviter_nearby { 100 } else { 2500 };
        assert!(wait_until_settled(&mut world, &[laptop], feed, 10_000) < max_count);
    }
}

/// An expected failure, in docs/known-issues.md. The posts alone take 10 s on this link, and go to each neighbour too.
#[test]
#[should_panic(expected = "posts are unsaved")]
fn local_peers_do_not_delay_a_save_over_a_narrow_link() {
    let count_unsaved_posts = |member_count| {
        let (Lan { mut world, hosts, .. }, feed) = start_building(member_count);
        world.network.set_bandwidth(hosts[1], 4000);
        world.network.set_extra_delay(hosts[1], Duration::from_millis(800));
        let request = PublishRequest { bodies: vec![Bytes::from(vec![1; 10_000]); 4], ..Default::default() };
        world.call(hosts[1], |node, now| node.publish(now, feed, request)).unwrap();
        world.network.run_for(2 * TIMEOUT);
        world.get_node(hosts[1]).get_unsaved_count()
    };
    assert_eq!(count_unsaved_posts(2), 0, "without a neighbour");
    assert_eq!(count_unsaved_posts(8), 0, "posts are unsaved");
}
