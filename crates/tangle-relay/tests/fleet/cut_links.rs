//! Devices become current although running relays lack connections to each other.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_virtual::HostId;

use crate::fleet::Fleet;

/// Returns a current reader of `feeds` whose gateway is relay `gateway`, and which reaches no other.
fn start_pinned_reader(fleet: &mut Fleet, feeds: &[TangleId], gateway: usize) -> HostId {
    let reader = fleet.start_follower(feeds);
    let others = fleet.hosts.iter().enumerate().filter(|(index, _)| *index != gateway);
    fleet.network.cut_links(others.map(|(_, &relay)| (reader, relay)));
    fleet.wait_until_device_is_current(reader);
    reader
}

fn cut_link(fleet: &mut Fleet, first: usize, second: usize) {
    let [first, second] = [first, second].map(|index| fleet.hosts[index]);
    fleet.network.cut_links([(first, second), (second, first)]);
}

fn measure_reconnect(fleet: &mut Fleet, device: HostId) -> Duration {
    let start_time = fleet.network.get_elapsed();
    fleet.set_online(device, false);
    fleet.set_online(device, true);
    fleet.wait_until_device_is_current(device);
    fleet.network.get_elapsed() - start_time
}

#[test]
fn every_gateway_makes_feeds_current_with_one_home_absent_and_no_link_between_the_other_two() {
    let mut fleet = Fleet::start(4);
    let (_, feeds) = fleet.start_author(40);
    fleet.kill_and_exclude_relay(3);
    // The first reader of each gateway keeps its subscriptions at the homes that it has chosen before the cut.
    let readers = [0, 0, 1, 1, 2, 2].map(|gateway| start_pinned_reader(&mut fleet, &feeds, gateway));
    cut_link(&mut fleet, 0, 1);
    fleet.network.run_for(Duration::from_secs(10));
    for reader in readers.into_iter().skip(1).step_by(2) {
        measure_reconnect(&mut fleet, reader);
    }
}

#[test]
fn a_device_leaves_an_excluded_gateway_that_lacks_two_links() {
    let mut fleet = Fleet::start(6);
    let (_, feeds) = fleet.start_author(80);
    fleet.kill_and_exclude_relay(5);
    let reader = start_pinned_reader(&mut fleet, &feeds, 0);
    fleet.network.heal_links();
    [1, 2].into_iter().for_each(|other| cut_link(&mut fleet, 0, other));
    fleet.network.run_for(Duration::from_secs(10));
    assert_eq!(fleet.get_status(0).connection_count, 0);
    measure_reconnect(&mut fleet, reader);
}

#[test]
fn a_gateway_that_is_cut_from_all_relays_delays_a_reconnect_by_at_most_three_seconds() {
    let mut fleet = Fleet::start(10);
    let (_, feeds) = fleet.start_author(30);
    let reader = start_pinned_reader(&mut fleet, &feeds, 0);
    fleet.network.heal_links();
    fleet.network.run_for(Duration::from_secs(60));
    fleet.set_online(reader, false);
    (1..10).for_each(|other| cut_link(&mut fleet, 0, other));
    // Once its peer connections have timed out, the gateway welcomes the device without the homes.
    fleet.network.run_for(Duration::from_millis(1800));
    let duration = measure_reconnect(&mut fleet, reader);
    println!("the reconnect took {duration:?}");
    assert!(duration <= Duration::from_secs(3));
}

#[test]
fn a_device_stops_moving_if_every_relay_is_isolated() {
    let mut fleet = Fleet::start(12);
    fleet.start_author(3);
    let session_count = fleet.sum_statuses(|status| status.counters.session_count);
    (0..12).for_each(|first| (0..first).for_each(|second| cut_link(&mut fleet, first, second)));
    fleet.network.run_for(Duration::from_secs(30));
    let new_count = fleet.sum_statuses(|status| status.counters.session_count) - session_count;
    assert!(new_count <= 16, "{new_count} sessions");
}
