//! Over a hundred devices on one local network, without relays.

use std::time::Duration;

use rand::seq::IndexedRandom;
use tangle_core::{KeyLevel, Role};
use tangle_device::limits::{LIVE_PEER_KEEPALIVE, MAX_PEERS};
use tangle_device::{InviteOptions, JoinState};
use tangle_virtual::Stop;

use crate::lan::Lan;
use crate::pairing::pair_device;
use crate::support::TIMEOUT;

fn check_overlay(member_count: usize) {
    let mut lan = Lan::start(member_count + 10);
    let (hosts, members) = (lan.hosts.clone(), lan.hosts[..member_count].to_vec());
    let feed = lan.create_feed(&members);
    let groups: Vec<Vec<_>> =
        (2..12).map(|size| members.choose_multiple(&mut lan.rng, size).copied().collect()).collect();
    let small_feeds: Vec<_> = groups.iter().map(|group| lan.create_feed(group)).collect();
    lan.announce_one_by_one(&hosts);
    lan.assert_delivery(feed, &members, 5);
    for (&feed, group) in small_feeds.iter().zip(&groups) {
        lan.assert_delivery(feed, group, 3);
    }

    lan.world.relays.clone().into_iter().for_each(|relay| drop(lan.world.network.stop_node(relay, Stop::Kill)));
    lan.world.network.take_traffic();
    lan.assert_delivery(feed, &members, 50);
    let (traffic, delivery_count) = (lan.world.network.take_traffic(), 50 * (member_count as u64 - 1));
    let (delivery_bytes, frame_count) = (traffic.frame_bytes / delivery_count, traffic.frame_count as f64);
    println!("a delivery: {delivery_bytes} bytes in {:.1} frames", frame_count / delivery_count as f64);

    lan.world.network.run_for(Duration::from_secs(60));
    let idle = lan.world.network.take_traffic();
    let endpoint_count: usize = hosts.iter().map(|&host| lan.world.get_status(host).local_peer_count).sum();
    // An upper estimate: each endpoint sends every heartbeat, TCP acknowledges every frame, and opening and
    // closing a connection take 12 packets.
    let heartbeat_count = (60.0 / LIVE_PEER_KEEPALIVE.interval.as_secs_f64()) as u64 * endpoint_count as u64;
    let packet_count = 2 * (heartbeat_count + idle.frame_count) + 12 * idle.dial_count;
    let packet_rate = packet_count as f64 / 60.0 / hosts.len() as f64;
    println!("idle: {} connections, {packet_rate:.1} packets a second from each device", endpoint_count / 2);
    assert!(
        delivery_bytes < 500 + tangle_core::encryption::ENCRYPTION_OVERHEAD_BYTES as u64,
        "a delivery took {delivery_bytes} bytes"
    );
    assert!(packet_rate < 10.0, "an idle device sends {packet_rate} packets a second");
    let mut measure_spread = |_| {
        let start_time = lan.world.network.get_elapsed();
        lan.assert_delivery(feed, &members, 1);
        lan.world.network.get_elapsed() - start_time
    };
    println!("the slowest delivery of 20 posts: {:?}", (0..20).map(&mut measure_spread).max().unwrap());
}

#[test]
fn all_of_100_members_get_every_post_within_the_traffic_budget() {
    check_overlay(100);
}

#[test]
fn all_of_200_members_get_every_post_within_the_traffic_budget() {
    check_overlay(200);
}

#[test]
fn members_stay_connected_through_churn_and_a_long_partition() {
    let mut lan = Lan::start(110);
    let hosts = lan.hosts.clone();
    let feed = lan.create_feed(&hosts);
    lan.announce_one_by_one(&hosts);
    // The lowest keys are nearest to the root.
    let lowest = lan.list_hosts_by_key()[..20].to_vec();
    for (stopped, stop) in [(&lowest[..], Stop::PowerLoss), (&hosts[..40], Stop::Kill), (&hosts[50..], Stop::PowerLoss)]
    {
        stopped.iter().for_each(|&host| drop(lan.world.network.stop_node(host, stop)));
        let running = Vec::from_iter(hosts.iter().copied().filter(|host| !stopped.contains(host)));
        lan.assert_delivery(feed, &running, 5);
        stopped.iter().for_each(|&host| lan.world.start_device(host, true));
        let post_count = lan.count_posts(feed, running[0]);
        lan.assert_convergence(feed, &hosts, post_count);
        lan.world.network.run_for(TIMEOUT);
    }

    let (left, right) = hosts.split_at(30);
    lan.world.network.partition_hosts(left);
    lan.assert_delivery(feed, left, 5);
    lan.assert_delivery(feed, right, 5);
    lan.world.network.run_for(Duration::from_secs(540));
    lan.world.network.heal_links();
    lan.assert_convergence(feed, &hosts, 25);
}

#[test]
fn segments_that_have_never_met_converge_when_they_join() {
    let mut lan = Lan::start(110);
    let hosts = lan.hosts.clone();
    let (left, right) = hosts.split_at(55);
    let pair = [left[7], right[7]];
    let (feed, small_feed) = (lan.create_feed(&hosts), lan.create_feed(&pair));
    lan.world.sync_directly(right[0], left[0]).unwrap();
    lan.world.publish(pair[0], small_feed, 1).unwrap();
    lan.set_reachability(&[left, right]);
    for segment in [left, right] {
        lan.announce_one_by_one(segment);
        lan.assert_delivery(feed, segment, 5);
    }
    lan.world.network.heal_links();
    lan.announce_hosts(left, right);
    // Discovery takes up to the other half of the timeout.
    lan.world.network.run_for(TIMEOUT / 2);
    assert!(hosts.iter().all(|&host| lan.count_posts(feed, host) == 10));
    assert_eq!(lan.count_posts(small_feed, pair[1]), 1);
}

#[test]
fn two_members_that_have_never_met_sync_when_their_segments_join_after_540_s() {
    let mut lan = Lan::start(2);
    let hosts = lan.hosts.clone();
    let feed = lan.create_feed(&hosts);
    lan.world.publish(hosts[0], feed, 1).unwrap();
    lan.set_reachability(&[]);
    lan.announce_one_by_one(&hosts);
    lan.world.network.run_for(Duration::from_secs(540));
    lan.world.network.heal_links();
    lan.assert_convergence(feed, &hosts, 1);
}

#[test]
fn outsiders_removed_members_and_a_stolen_phone_neither_read_nor_split_a_feed() {
    let mut lan = Lan::start(110);
    let (hosts, sorted) = (lan.hosts.clone(), lan.list_hosts_by_key());
    let (outsiders, stolen, removed) = (&sorted[..8], sorted[8], &sorted[9..20]);
    let owner = sorted[109];
    let feed = lan.create_feed(&Vec::from_iter(sorted[8..].iter().rev().copied()));
    lan.follow_feed(feed, outsiders);
    let laptop = lan.world.link_device_with(stolen, KeyLevel::Manage);
    lan.announce_one_by_one(&[&hosts[..], &[laptop]].concat());
    lan.assert_delivery(feed, &[&sorted[8..], &[laptop]].concat(), 5);

    let identities = removed.iter().map(|&host| lan.world.get_node(host).get_identity()).collect();
    lan.world.call(owner, |node, now| node.revoke_members(now, feed, identities)).unwrap();
    let stolen_key = lan.world.get_node(stolen).get_key();
    lan.world.call(laptop, |node, now| node.revoke_keys(now, &[stolen_key])).unwrap();
    lan.world.call(laptop, |node, now| node.post_key_notices(now)).unwrap();
    lan.world.network.run_for(TIMEOUT);
    lan.assert_delivery(feed, &[&sorted[20..], &[laptop]].concat(), 5);
    lan.world.network.run_for(Duration::from_secs(60));
    assert!(outsiders.iter().all(|&host| lan.count_posts(feed, host) == 0));
    assert!(sorted[8..20].iter().all(|&host| lan.count_posts(feed, host) == 5));

    lan.world.add_member(owner, feed, outsiders[6], Role::Writer);
    lan.assert_convergence(feed, &[outsiders[6]], 10);
}

#[test]
fn a_device_at_its_connection_limit_still_syncs_admits_and_pairs() {
    let mut lan = Lan::start(MAX_PEERS + 2);
    let (owner, members) = (lan.hosts[0], lan.hosts.clone());
    let feed = lan.create_feed(&members);
    lan.world.publish(owner, feed, 1).unwrap();
    lan.announce_hosts(&[owner], &members[2..]);
    let world = &mut lan.world;
    world.network.run_for(TIMEOUT);
    assert_eq!(world.get_status(owner).local_peer_count, MAX_PEERS);

    world.sync_directly(members[1], owner).unwrap();
    world.wait_for_post_count(members[1], feed, 1);
    world.network.run_for(TIMEOUT);

    let options = InviteOptions {
        max_use_count: 1,
        lifetime: Duration::from_secs(600),
        role: Role::Writer,
        needs_approval: false,
    };
    let ticket = world.call(owner, |node, now| node.invite_to_feed(now, feed, options)).unwrap().ticket;
    let (newcomer, _) = world.add_person_with(None);
    world.call(newcomer, |node, now| node.start_join(now, &ticket)).unwrap();
    world.wait_until(newcomer, |node| node.list_joins()[0].state == JoinState::Joined { role: Role::Writer });

    let ticket = world.call(owner, |node, now| node.invite_device(now, KeyLevel::Standard, Vec::new(), None)).unwrap();
    let laptop = pair_device(world, &ticket).unwrap();
    world.wait_for_post_count(laptop, feed, 1);
}

#[test]
fn one_device_or_one_pair_joins_two_groups_whatever_its_keys() {
    for bridge_ranks in [[0, 0], [23, 23], [11, 11], [22, 23], [2, 21]] {
        let mut lan = Lan::start(24);
        let hosts = lan.list_hosts_by_key();
        let (feed, bridge) = (lan.create_feed(&hosts), bridge_ranks.map(|rank| hosts[rank]));
        let [left, right] =
            [0, 1].map(|side| Vec::from_iter(hosts[side..].iter().step_by(2).copied().chain([bridge[side]])));
        let bridged = [&left[..], &right, &bridge];
        lan.set_reachability(&bridged);
        lan.announce_one_by_one(&lan.hosts.clone());
        lan.assert_delivery(feed, &hosts, 5);

        // The bridge returns after a long absence.
        let [inner_left, inner_right] =
            [&left, &right].map(|side| Vec::from_iter(side.iter().copied().filter(|host| !bridge.contains(host))));
        lan.set_reachability(&[&left, &inner_right, &inner_left]);
        lan.assert_delivery(feed, &inner_left, 2);
        lan.assert_delivery(feed, &inner_right, 2);
        lan.world.network.run_for(Duration::from_secs(200));
        lan.set_reachability(&bridged);
        lan.assert_convergence(feed, &hosts, 9);

        // All other paths fail.
        lan.set_reachability(&[&hosts]);
        lan.world.network.run_for(Duration::from_secs(60));
        lan.set_reachability(&bridged);
        lan.world.network.run_for(LIVE_PEER_KEEPALIVE.timeout);
        lan.assert_delivery(feed, &hosts, 5);
    }
}

#[test]
fn posts_cross_a_chain_of_devices_that_each_reach_two_others() {
    let mut lan = Lan::start(20);
    let hosts = lan.hosts.clone();
    let feed = lan.create_feed(&hosts);
    lan.set_reachability(&Vec::from_iter(hosts.windows(2)));
    lan.announce_one_by_one(&hosts);
    lan.assert_delivery(feed, &hosts, 5);
    lan.set_reachability(&[]);
    hosts.iter().for_each(|&host| drop(lan.world.publish(host, feed, 1).unwrap()));
    lan.world.network.run_for(Duration::from_secs(1000));
    lan.set_reachability(&Vec::from_iter(hosts.windows(2)));
    lan.assert_convergence(feed, &hosts, 25);
}

#[test]
fn posts_bypass_any_two_members_that_withhold_them() {
    for liar_ranks in [[0, 1], [1, 2], [0, 7], [3, 4]] {
        let mut lan = Lan::start(30);
        let mut hosts = lan.list_hosts_by_key();
        let (feed, liars) = (lan.create_feed(&hosts), liar_ranks.map(|rank| hosts[rank]));
        // Its first candidates for a parent are mostly liars.
        let newcomer = hosts.remove(liar_ranks[1] + 1);
        lan.announce_one_by_one(&hosts);
        liars.iter().for_each(|&liar| lan.world.network.start_withholding(liar));
        hosts.retain(|host| !liars.contains(host));
        lan.assert_delivery(feed, &hosts, 1);
        lan.assert_delivery(feed, &hosts, 5);
        lan.world.network.enable_discovery(newcomer);
        lan.assert_convergence(feed, &[newcomer], 6);
    }
}

#[test]
fn a_device_in_the_background_uses_the_local_network_only_without_a_relay() {
    let mut lan = Lan::start(12);
    let hosts = lan.list_hosts_by_key();
    let (feed, phone) = (lan.create_feed(&hosts), hosts[1]);
    let ticket = lan.world.ticket.clone();
    lan.world.call(phone, |node, _| node.set_network(ticket)).unwrap();
    lan.announce_one_by_one(&hosts);
    lan.world.call(phone, |node, now| node.set_background(now, true));
    lan.world.network.run_for(Duration::from_secs(2));
    let others = Vec::from_iter(hosts.iter().copied().filter(|host| *host != phone));
    // Every connection of the phone, even a probe, ends with a change.
    let change_count = lan.world.get_node(phone).get_change_count();
    lan.assert_delivery(feed, &others, 5);
    lan.world.network.run_for(Duration::from_secs(600));
    assert_eq!(lan.world.get_status(phone).local_peer_count, 0);
    assert_eq!(lan.world.get_node(phone).get_change_count(), change_count);

    lan.world.call(phone, |node, now| node.set_background(now, false));
    lan.assert_convergence(feed, &hosts, 5);
    lan.world.call(phone, |node, now| node.set_background(now, true));
    lan.world.network.run_for(TIMEOUT);
    lan.world.relays.clone().into_iter().for_each(|relay| drop(lan.world.network.stop_node(relay, Stop::Kill)));
    lan.assert_delivery(feed, &hosts, 5);
}

#[test]
fn a_standby_connection_still_repairs_after_a_moment_in_the_background() {
    let mut lan = Lan::start(3);
    let hosts = lan.list_hosts_by_key();
    let (feed, phone, ticket) = (lan.create_feed(&hosts), hosts[1], lan.world.ticket.clone());
    lan.world.call(phone, |node, _| node.set_network(ticket)).unwrap();
    lan.announce_one_by_one(&hosts);
    for (is_background, duration) in [(true, Duration::from_millis(300)), (false, Duration::from_secs(2))] {
        lan.world.call(phone, |node, now| node.set_background(now, is_background));
        lan.world.network.run_for(duration);
    }
    lan.world.network.start_withholding(hosts[0]);
    lan.world.publish(hosts[2], feed, 1).unwrap();
    lan.assert_convergence(feed, &[phone], 1);
}

#[test]
fn posts_bypass_any_number_of_members_whose_disks_fail_or_hang() {
    for is_hung in [false, true] {
        let mut lan = Lan::start(20);
        let hosts = lan.list_hosts_by_key();
        let feed = lan.create_feed(&hosts);
        lan.announce_one_by_one(&hosts);
        // Each of the others selects only lower keys.
        let (stalled, healthy) = hosts.split_at(if is_hung { 6 } else { 14 });
        for host in stalled {
            match is_hung {
                true => lan.world.network.set_disk_delay(*host, Duration::from_secs(60)),
                false => lan.world.devices[host].1.set_failing_calls(0..u64::MAX),
            }
        }
        (0..4).for_each(|_| lan.assert_delivery(feed, healthy, 1));
        for host in stalled {
            lan.world.network.set_disk_delay(*host, Duration::ZERO);
            lan.world.devices[host].1.set_failing_calls(0..0);
        }
        lan.world.network.run_for(Duration::from_secs(if is_hung { 70 } else { 0 }));
        lan.assert_convergence(feed, &hosts, 4);
        lan.assert_delivery(feed, &hosts, 5);
    }
}

#[test]
fn a_device_keeps_a_connection_for_each_of_many_small_feeds() {
    for caretaker_rank in [0, 50, 100] {
        let mut lan = Lan::start(101);
        let mut neighbors = lan.list_hosts_by_key();
        let (caretaker, hosts) = (neighbors.remove(caretaker_rank), lan.hosts.clone());
        let common_feed = lan.create_feed(&hosts);
        let feeds = Vec::from_iter(neighbors.iter().map(|&neighbor| lan.create_feed(&[caretaker, neighbor])));
        lan.announce_one_by_one(&hosts);
        lan.world.network.take_traffic();
        feeds.iter().for_each(|&feed| drop(lan.world.publish(caretaker, feed, 1).unwrap()));
        lan.assert_delivery(common_feed, &hosts, 1);
        lan.world.network.run_for(TIMEOUT / 2);
        assert!(neighbors.iter().zip(&feeds).all(|(&neighbor, &feed)| lan.count_posts(feed, neighbor) == 1));
        // Anti-entropy dials at most once for each device in this time.
        let dial_count = lan.world.network.take_traffic().dial_count;
        assert!(dial_count <= hosts.len() as u64, "dial_count is {dial_count}");
    }
}
