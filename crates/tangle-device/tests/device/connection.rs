//! Reconnecting, failing over and `is_current`.

use std::time::Duration;

use tangle_core::{NetworkTicket, Role, SecretKey};
use tangle_device::DeliveryProblemCause;
use tangle_sync::limits::GATEWAY_KEEPALIVE;
use tangle_sync::{Event, Io, Time};
use tangle_virtual::Stop;

use crate::support::{ROUND_TRIP, World};

#[test]
fn is_current_is_never_true_before_the_feeds_of_the_feed_list_have_arrived() {
    let mut world = World::start();
    let phone = world.add_person();
    let feeds: Vec<_> = (0..5).map(|_| world.create_feed(phone)).collect();
    feeds.iter().for_each(|feed| drop(world.publish(phone, *feed, 300).unwrap()));
    world.wait_until_settled(phone);
    let laptop = world.link_device(phone);
    world.wait_until(laptop, |node| node.is_current());
    for feed in feeds {
        assert_eq!(world.get_node(laptop).get_feed(feed).unwrap().post_count, 300);
    }
}

/// A second flight of channels would cost two more round trips: one to the gateway and one on to the homes.
#[test]
fn reconnecting_30_feeds_takes_one_flight() {
    let mut world = World::start();
    let (writer, reader) = (world.add_person(), world.add_person());
    let feeds: Vec<_> = (0..30).map(|_| world.create_feed(writer)).collect();
    feeds.iter().for_each(|feed| world.add_member(writer, *feed, reader, Role::Reader));
    world.network.run_for(Duration::from_secs(5));
    world.set_online(reader, false);
    assert!(!world.get_status(reader).is_current);
    feeds.iter().for_each(|feed| drop(world.publish(writer, *feed, 10).unwrap()));
    world.network.run_for(Duration::from_secs(2));
    world.set_online(reader, true);
    let duration = world.wait_until(reader, |node| node.is_current());
    eprintln!("reconnect to current: {duration:?}");
    assert!(duration < ROUND_TRIP * 4, "{duration:?}");
    assert!(feeds.iter().all(|feed| world.get_node(reader).get_feed(*feed).unwrap().post_count == 10));
}

#[test]
fn a_frozen_relay_costs_a_reconnect_one_stagger_and_its_own_devices_under_5_s() {
    let mut world = World::start();
    let phone = world.add_person();
    let gateway = world.find_gateway(phone);
    world.network.set_paused(gateway, true);
    let detection = world.wait_until(phone, |node| !node.is_current());
    let failover = detection + world.wait_until(phone, |node| node.is_current());
    assert!(failover < Duration::from_secs(3), "{failover:?}");
    world.network.set_paused(gateway, false);
    world.network.run_for(Duration::from_secs(10));
    let gateway = world.find_gateway(phone);
    world.set_online(phone, false);
    world.network.set_paused(gateway, true);
    world.network.run_for(Duration::from_secs(10));
    let reconnect = |_| {
        world.set_online(phone, false);
        world.set_online(phone, true);
        world.wait_until(phone, |node| node.is_current())
    };
    let slowest = (0..6).map(reconnect).max().unwrap();
    eprintln!("failover: {failover:?}; slowest reconnect beside a frozen relay: {slowest:?}");
    assert!((Duration::from_millis(150)..Duration::from_millis(350)).contains(&slowest), "{slowest:?}");
}

#[test]
fn a_device_keeps_a_silent_gateway_that_recovers_before_another_relay_answers() {
    let mut world = World::start();
    let phone = world.add_person();
    let gateway = world.find_gateway(phone);
    // The stall begins with a frame from the gateway, so the silence lasts as long as the pause.
    let feed = world.create_feed(phone);
    world.publish(phone, feed, 1).unwrap();
    world.wait_until_settled(phone);
    let relays = world.relays.clone();
    relays.iter().for_each(|&relay| world.network.set_paused(relay, true));
    world.network.run_for(Duration::from_millis(2200));
    assert!(tangle_sync::Node::get_next_timeout(world.get_node(phone)).is_some(), "the device must be dialling");
    relays.iter().for_each(|&relay| world.network.set_paused(relay, false));
    world.network.run_for(Duration::from_secs(5));
    assert_eq!(world.find_gateway(phone), gateway);
}

/// Completes handshakes and sends heartbeats, but no message.
struct MuteRelay;

impl tangle_sync::Node for MuteRelay {
    fn handle_event(&mut self, _: Time, event: Event, io: &mut dyn Io) {
        if let Event::Connected { connection, .. } = event {
            io.set_keepalive(connection, GATEWAY_KEEPALIVE);
        }
    }

    fn flush(&mut self, _: Time, _: &mut dyn Io) {}

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

#[test]
fn a_gateway_that_never_answers_costs_a_reconnect_about_1_s() {
    let mut world = World::start();
    let phone = world.add_person();
    let gateway = world.find_gateway(phone);
    world.set_online(phone, false);
    drop(world.network.stop_node(gateway, Stop::Kill));
    let seed = 200 + world.relays.iter().position(|relay| *relay == gateway).unwrap() as u8;
    world.network.start_node(gateway, SecretKey::from_bytes([seed; 32]).public_key(), MuteRelay);
    world.network.run_for(Duration::from_secs(10));
    let reconnect = |_| {
        world.set_online(phone, false);
        world.set_online(phone, true);
        world.wait_until(phone, |node| node.is_current())
    };
    let slowest = (0..6).map(reconnect).max().unwrap();
    eprintln!("slowest reconnect beside a mute relay: {slowest:?}");
    assert!((Duration::from_millis(750)..Duration::from_millis(1500)).contains(&slowest), "{slowest:?}");
}

#[test]
fn no_backoff_delays_the_reconnect_after_a_long_partition() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    world.network.partition_hosts(&[phone]);
    let published_ms = world.network.get_time(phone).unix_ms;
    world.publish(phone, feed, 1).unwrap();
    world.network.run_for(Duration::from_secs(600));
    let problem = world.get_status(phone).delivery_problem.unwrap();
    assert_eq!((problem.cause, problem.since_ms), (DeliveryProblemCause::RelaysUnreachable, published_ms));
    world.network.heal_links();
    let duration = world.wait_until_settled(phone);
    eprintln!("healed to saved: {duration:?}");
    assert!(duration < Duration::from_secs(2), "{duration:?}");
    assert_eq!(world.get_status(phone).delivery_problem, None);
}

#[test]
fn a_gateway_that_is_cut_off_from_the_other_relays_is_replaced() {
    let mut world = World::start();
    let phone = world.add_person();
    let (feed, gateway) = (world.create_feed(phone), world.find_gateway(phone));
    world.wait_until_settled(phone);
    let others = world.relays.iter().filter(|relay| **relay != gateway);
    world.network.cut_links(others.flat_map(|&other| [(gateway, other), (other, gateway)]));
    world.publish(phone, feed, 1).unwrap();
    world.wait_until_settled(phone);
    assert_ne!(world.find_gateway(phone), gateway);
}

#[test]
fn relays_of_another_operator_get_no_posts() {
    let mut world = World::start();
    let operator_key = SecretKey::from_bytes([99; 32]).public_key();
    let (phone, _) = world.add_person_with(Some(NetworkTicket { operator_key, ..world.ticket.clone() }));
    let feed = world.create_feed(phone);
    world.network.run_for(Duration::from_secs(5));
    for relay in world.relays.clone() {
        assert!(!world.network.get_node::<tangle_relay::RelayNode>(relay).get_store_mut().contains_tangle(&feed));
    }
    assert!(!world.get_status(phone).is_connected);
    assert!(world.get_node(phone).get_relay_error().unwrap().contains("operator"));
}

#[test]
fn a_large_clock_offset_corrects_timestamps_also_offline_after_a_restart() {
    let mut world = World::start();
    let (phone, _) = world.add_person_with(Some(world.ticket.clone()));
    world.network.set_clock_offset(phone, -3_600_000);
    let feed = world.create_feed(phone);
    world.wait_until_settled(phone);
    world.restart_device(phone, false);
    let id = world.publish(phone, feed, 1).unwrap()[0];
    let expected_ms = world.network.get_time(world.relays[0]).unix_ms;
    let graph = world.get_node(phone).get_store_mut().read_uncommitted_graph(&feed, tangle_core::Graph::clone).unwrap();
    assert!(graph.get_timestamp(graph.get_index(&id).unwrap()).abs_diff(expected_ms) < 1000);
}

#[test]
fn an_idle_device_sets_no_timer_before_its_session_expires() {
    let mut world = World::start();
    let phone = world.add_person();
    (0..50).for_each(|_| _ = world.create_feed(phone));
    world.network.run_for(Duration::from_secs(60));
    assert!(world.get_status(phone).is_current);
    assert!(tangle_sync::Node::get_next_timeout(world.get_node(phone)) >= Some(Duration::from_secs(6 * 3600)));
}

/// A relay that keeps a newer roster from its devices looks like an honest one, so no device stays with one relay.
#[test]
fn a_device_leaves_a_working_gateway_within_12_hours_if_another_answers() {
    const HOUR: Duration = Duration::from_secs(3600);
    let mut world = World::start();
    let phone = world.add_person();
    let first_gateway = world.find_gateway(phone);
    let others: Vec<_> = world.relays.iter().copied().filter(|&relay| relay != first_gateway).collect();
    world.network.cut_links(others.iter().map(|&relay| (phone, relay)));
    world.network.run_for(13 * HOUR);
    assert_eq!(world.find_gateway(phone), first_gateway);
    assert!(world.get_status(phone).is_current);

    world.network.heal_links();
    let has_moved = (0..12).any(|_| {
        world.network.run_for(HOUR);
        world.wait_until_settled(phone);
        world.find_gateway(phone) != first_gateway
    });
    assert!(has_moved);
}

/// The transport adds 8 bytes a feed, handshake included, which makes 64.
#[test]
fn reconnecting_2000_unchanged_feeds_costs_at_most_56_bytes_of_frames_a_feed() {
    const FEED_COUNT: u64 = 2000;
    let mut world = World::start();
    let phone = world.add_person();
    world.vouch_for(phone);
    (0..FEED_COUNT).for_each(|_| _ = world.create_feed(phone));
    world.wait_until_settled(phone);
    world.set_online(phone, false);
    world.network.run_for(Duration::from_secs(1));
    world.network.take_traffic();
    world.set_online(phone, true);
    world.wait_until(phone, |node| node.is_current());
    let byte_count = world.network.take_traffic().count_crossing_bytes(&[phone]);
    eprintln!("{} bytes a feed", byte_count as f64 / FEED_COUNT as f64);
    assert!(byte_count <= 56 * FEED_COUNT, "{byte_count} bytes");
}
