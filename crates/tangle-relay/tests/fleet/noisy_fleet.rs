//! In a fleet with many late relays, only the slowest count as slow, and channels leave only those.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_virtual::{DutyCycle, HostId, NetworkOptions};

use crate::fleet::Fleet;

const RELAY_COUNT: usize = 20;
const NOISY_RELAY_COUNT: usize = 8;

/// Returns the fleet, and an author whose feed has a follower on each relay, so that all of those probe.
fn start_fleet() -> (Fleet, HostId, TangleId) {
    let latency = Duration::from_millis(4)..=Duration::from_millis(6);
    let mut fleet = Fleet::create_with(RELAY_COUNT, 1, NetworkOptions { latency, ..NetworkOptions::default() });
    fleet.start_relays();
    let (author, feeds) = fleet.start_author(1);
    (0..RELAY_COUNT).for_each(|gateway| _ = start_follower_at(&mut fleet, gateway, feeds[0]));
    (fleet, author, feeds[0])
}

fn start_follower_at(fleet: &mut Fleet, gateway: usize, feed: TangleId) -> HostId {
    let device = fleet.start_follower(&[feed]);
    // The ticket names only the first relays.
    fleet.wait_until_device_is_current(device);
    [false, true].into_iter().for_each(|is_online| fleet.set_online(device, is_online));
    let others = (0..fleet.hosts.len()).filter(|&index| index != gateway).map(|index| (device, fleet.hosts[index]));
    fleet.network.cut_links(Vec::from_iter(others));
    device
}

/// Publishes twice a second, and returns the mean number of slow relays.
fn run_traffic(fleet: &mut Fleet, (author, feed): (HostId, TangleId), second_count: u64) -> f64 {
    let mut slow_count = 0;
    for _ in 0..2 * second_count {
        fleet.publish_post(author, feed, 100);
        fleet.network.run_for(Duration::from_millis(500));
        slow_count += fleet.sum_statuses(|status| status.slow_resource.is_some().into());
    }
    slow_count as f64 / (2 * second_count) as f64
}

#[test]
fn few_relays_call_themselves_slow_and_channels_leave_the_outlier() {
    let (mut fleet, author, feed) = start_fleet();
    let (_, feeds) = fleet.start_author(1);
    let ranks = fleet.rank_relays(&feeds[0]);
    let (outlier, gateway) = (ranks[0], ranks[3]);
    let followers = [(); 10].map(|()| start_follower_at(&mut fleet, gateway, feeds[0]));
    run_traffic(&mut fleet, (author, feed), 20);
    followers.iter().for_each(|&follower| fleet.wait_until_device_is_current(follower));
    for &index in &ranks[4..4 + NOISY_RELAY_COUNT] {
        fleet.network.set_extra_delay(fleet.hosts[index], Duration::from_millis(100));
    }
    run_traffic(&mut fleet, (author, feed), 6);
    let channel_count = fleet.get_status(outlier).channel_count;
    fleet.network.set_extra_delay(fleet.hosts[outlier], Duration::from_millis(900));
    let mean_slow_count = run_traffic(&mut fleet, (author, feed), 40);
    println!("a mean of {mean_slow_count} relays were slow");
    assert!(mean_slow_count <= 3.0 && fleet.get_status(outlier).slow_resource.is_some());
    assert!(fleet.get_status(outlier).channel_count + followers.len() as u64 <= channel_count);
    assert_eq!(fleet.sum_statuses(|status| status.counters.shed_session_count), 0);
}

#[test]
fn a_reconnect_does_not_join_the_background_channels_on_a_slow_home() {
    let mut fleet = Fleet::start(10);
    let (_, feeds) = fleet.start_author(1);
    let [home, _, _, gateway, ..] = fleet.rank_relays(&feeds[0])[..] else { unreachable!() };
    let [background_device, returning_device] = [(); 2].map(|()| start_follower_at(&mut fleet, gateway, feeds[0]));
    [background_device, returning_device].into_iter().for_each(|device| fleet.wait_until_device_is_current(device));
    fleet.call_device(background_device, |node, now| node.set_background(now, true));
    fleet.set_online(returning_device, false);
    let duty_cycle = DutyCycle { run_time: Duration::from_millis(5), period: Duration::from_millis(601) };
    fleet.network.set_duty_cycle(fleet.hosts[home], Some(duty_cycle));
    fleet.network.run_for(Duration::from_secs(8));
    let channel_count = fleet.get_status(home).channel_count;

    fleet.set_online(returning_device, true);
    fleet.network.run_for(Duration::from_millis(300));
    assert!(fleet.get_device(returning_device).is_current());
    fleet.network.run_for(Duration::from_secs(2));
    assert!(fleet.get_status(home).channel_count < channel_count);
}

/// Returns a fleet whose event loops all run late.
fn start_congested_fleet() -> Fleet {
    let (mut fleet, author, feed) = start_fleet();
    let duty_cycle = DutyCycle { run_time: Duration::from_millis(5), period: Duration::from_millis(97) };
    fleet.hosts.clone().into_iter().for_each(|host| fleet.network.set_duty_cycle(host, Some(duty_cycle)));
    run_traffic(&mut fleet, (author, feed), 3);
    fleet
}

#[test]
fn a_congested_fleet_keeps_the_connections_that_lose_their_packets_for_seconds() {
    let mut fleet = start_congested_fleet();
    let (view, lost_count) =
        (fleet.get_status(0).fleet.unwrap().view, fleet.sum_statuses(|status| status.counters.lost_link_count));
    let hosts = fleet.hosts.clone();
    fleet.network.cut_links((0..RELAY_COUNT).map(|index| (hosts[index], hosts[(index + 1) % RELAY_COUNT])));
    fleet.network.run_for(Duration::from_secs(3));
    fleet.network.heal_links();
    fleet.network.run_for(Duration::from_secs(10));
    assert_eq!(fleet.sum_statuses(|status| status.counters.lost_link_count), lost_count);
    assert_eq!(fleet.get_status(0).fleet.unwrap().view, view);
}

#[test]
fn a_congested_fleet_leaves_a_frozen_relay_and_one_that_is_cut_off_within_three_seconds() {
    let mut fleet = start_congested_fleet();
    let leader = fleet.get_status(0).fleet.unwrap().leader;
    let frozen = fleet.keys.iter().position(|key| Some(*key) == leader).unwrap();
    let isolated = (frozen + 1) % RELAY_COUNT;
    fleet.network.set_paused(fleet.hosts[frozen], true);
    fleet.partition_relays(&[isolated]);
    fleet.network.run_for(Duration::from_secs(3));
    for index in (0..RELAY_COUNT).filter(|&index| index != frozen) {
        let expected = if index == isolated { 1 } else { RELAY_COUNT - 2 };
        assert_eq!(fleet.get_node(index).get_linked_relay_count(), expected, "relay {index}");
    }
}

#[test]
fn a_relay_that_keeps_stalling_sheds_its_devices_also_in_a_congested_fleet() {
    let (mut fleet, author, feed) = start_fleet();
    run_traffic(&mut fleet, (author, feed), 20);
    fleet.network.heal_links();
    let set_loop_period = |fleet: &mut Fleet, index: usize, period_ms| {
        let duty_cycle = DutyCycle { run_time: Duration::from_millis(5), period: Duration::from_millis(period_ms) };
        fleet.network.set_duty_cycle(fleet.hosts[index], Some(duty_cycle));
    };
    (0..RELAY_COUNT).for_each(|index| set_loop_period(&mut fleet, index, 97));
    run_traffic(&mut fleet, (author, feed), 3);
    let stalling = RELAY_COUNT - 1;
    assert!(fleet.get_status(stalling).connection_count > 0);
    set_loop_period(&mut fleet, stalling, 1100);
    run_traffic(&mut fleet, (author, feed), 8);
    let (status, shed_count) =
        (fleet.get_status(stalling), fleet.sum_statuses(|status| status.counters.shed_session_count));
    assert!(shed_count > 0 && status.counters.shed_session_count == shed_count && status.connection_count == 0);
}

#[test]
fn a_gateway_that_wakes_from_a_pause_causes_no_copy_while_it_dials_the_homes() {
    let mut fleet = Fleet::start(RELAY_COUNT);
    let (_, feeds) = fleet.start_author(1);
    let ranks = fleet.rank_relays(&feeds[0]);
    let device = start_follower_at(&mut fleet, ranks[3], feeds[0]);
    fleet.network.run_for(Duration::from_secs(20));
    fleet.network.set_paused(fleet.hosts[ranks[3]], true);
    fleet.network.run_for(Duration::from_millis(2400));
    ranks[..3].iter().for_each(|&home| fleet.network.set_extra_delay(fleet.hosts[home], Duration::from_millis(300)));
    fleet.network.set_extra_delay(device, Duration::from_millis(200));
    fleet.network.set_paused(fleet.hosts[ranks[3]], false);
    fleet.assert_during(Duration::from_secs(4), |fleet| {
        ranks[4..].iter().all(|&index| fleet.get_post_count(index, &feeds[0]) == 0)
    });
    fleet.wait_until_device_is_current(device);
}
