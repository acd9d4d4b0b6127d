//! Leaving relays that cannot serve, keeping those that can, and resuming when a fault ends.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::Role;
use tangle_device::PublishRequest;
use tangle_relay::RelayNode;
use tangle_store::FileName;
use tangle_virtual::HostId;

use crate::support::World;

const SECOND: Duration = Duration::from_secs(1);

fn find_problem(world: &mut World, relay: HostId) -> Option<String> {
    world.network.get_node::<RelayNode>(relay).find_problem()
}

#[test]
fn a_relay_with_an_unreadable_log_is_bypassed_until_its_reads_succeed() {
    let mut world = World::start_with_relays(5);
    let (writer, reader) = (world.add_person(), world.add_person());
    let feeds: Vec<_> = (0..20).map(|_| world.create_feed(writer)).collect();
    feeds.iter().for_each(|feed| world.add_member(writer, *feed, reader, Role::Reader));
    let relay = world.find_gateway(reader);
    world.set_online(reader, false);
    feeds.iter().for_each(|feed| drop(world.publish(writer, *feed, 1).unwrap()));
    world.network.run_for(5 * SECOND);
    world.relay_disks[relay.0].set_unreadable_range(FileName::Segment(1), 0..u64::MAX);
    world.set_online(reader, true);
    assert!(world.wait_until_settled(reader) < 4 * SECOND);
    world.network.run_for(30 * SECOND);
    assert!(find_problem(&mut world, relay).unwrap().contains("cannot be read: 00000001.log"));

    world.relay_disks[relay.0].clear_read_errors();
    world.network.run_for(5 * SECOND);
    assert_eq!(find_problem(&mut world, relay), None);
    assert!(world.network.get_node::<RelayNode>(relay).get_status().is_writable);
}

#[test]
fn one_unreadable_feed_on_every_relay_does_not_stop_the_other_feeds() {
    let mut world = World::start();
    let (writer, other_writer) = (world.add_person(), world.add_person());
    let (feed, other_feed) = (world.create_feed(writer), world.create_feed(other_writer));
    world.network.run_for(5 * SECOND);
    let request = PublishRequest { bodies: vec![Bytes::from(vec![1; 1000]); 200], ..Default::default() };
    world.call(writer, |node, now| node.publish(now, feed, request)).unwrap();
    world.network.run_for(5 * SECOND);
    world.relay_disks.iter().for_each(|disk| disk.set_unreadable_range(FileName::Segment(1), 100_000..100_512));
    world.link_device(writer);
    world.network.run_for(60 * SECOND);
    let faulty_count = world.relays.clone().into_iter().filter_map(|relay| find_problem(&mut world, relay)).count();
    assert!(faulty_count >= 2, "{faulty_count}");
    for _ in 0..10 {
        world.publish(other_writer, other_feed, 1).unwrap();
        world.network.run_for(SECOND);
        assert_eq!(world.get_status(other_writer).unsaved_count, 0);
    }
}

#[test]
fn further_posts_do_not_keep_a_device_on_an_isolated_gateway() {
    for (feed_count, body_bytes, interval_ms) in [(1, 10, 2000), (1, 10, 10), (1, 20_000, 500), (20, 10, 1000)] {
        let mut world = World::start();
        let phone = world.add_person();
        let feeds: Vec<_> = (0..feed_count).map(|_| world.create_feed(phone)).collect();
        world.wait_until_settled(phone);
        let gateway = world.find_gateway(phone);
        let others = world.relays.iter().filter(|relay| **relay != gateway);
        world.network.cut_links(others.flat_map(|&other| [(gateway, other), (other, gateway)]));
        for &feed in feeds.iter().cycle().take(10_000 / interval_ms) {
            let request = PublishRequest { bodies: vec![Bytes::from(vec![1; body_bytes])], ..Default::default() };
            world.call(phone, |node, now| node.publish(now, feed, request)).unwrap();
            world.network.run_for(Duration::from_millis(interval_ms as u64));
        }
        assert_ne!(world.find_gateway(phone), gateway, "{feed_count} feeds, {body_bytes} bytes, {interval_ms} ms");
        world.wait_until_settled(phone);
    }
}

#[test]
fn a_device_that_always_has_unsaved_posts_keeps_a_working_gateway() {
    let mut world = World::start();
    let phone = world.add_person();
    let feeds: Vec<_> = (0..3).map(|_| world.create_feed(phone)).collect();
    world.wait_until_settled(phone);
    let gateway = world.find_gateway(phone);
    for &feed in feeds.iter().cycle().take(2000) {
        world.publish(phone, feed, 1).unwrap();
        world.network.run_for(Duration::from_millis(10));
        assert_eq!((world.find_gateway(phone), world.get_status(phone).delivery_problem), (gateway, None));
    }
}

#[test]
fn a_device_keeps_its_gateway_while_its_own_commit_hangs() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    world.wait_until_settled(phone);
    let gateway = world.find_gateway(phone);
    world.network.set_disk_delay(phone, 20 * SECOND);
    world.publish(phone, feed, 1).unwrap();
    for _ in 0..60 {
        world.network.run_for(SECOND);
        assert_eq!(world.find_gateway(phone), gateway);
    }
    assert_eq!(world.get_status(phone).unsaved_count, 0);
}

#[test]
fn a_slow_handshake_does_not_delay_a_later_failover() {
    let mut world = World::start();
    let phone = world.add_person();
    world.set_online(phone, false);
    world.network.set_extra_delay(phone, 2 * SECOND);
    world.set_online(phone, true);
    world.wait_until_settled(phone);
    world.network.set_extra_delay(phone, Duration::ZERO);
    world.network.run_for(15 * SECOND);
    let gateway = world.find_gateway(phone);
    world.network.set_paused(gateway, true);
    let duration = world.wait_until(phone, |node| !node.is_current());
    assert!(duration < 3 * SECOND, "{duration:?}");
}

#[test]
fn a_background_device_converges_within_10_s_of_healing() {
    for partition_seconds in [150, 205, 333] {
        let mut world = World::start();
        let phone = world.add_person();
        world.call(phone, |node, now| node.set_background(now, true));
        world.network.partition_hosts(&[phone]);
        world.network.run_for(partition_seconds * SECOND);
        assert!(!world.get_status(phone).is_connected);
        world.network.heal_links();
        assert!(world.wait_until_settled(phone) < 10 * SECOND);
    }
}
