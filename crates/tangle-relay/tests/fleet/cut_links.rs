//! Devices become current although running relays lack connections to each other.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_virtual::{HostId, NetworkOptions};

use crate::fleet::{Fleet, create_relay_info};

/// Returns a current reader of `feeds` whose gateway is relay `gateway`, and which reaches no other.
fn start_pinned_reader(fleet: &mut Fleet, feeds: &[TangleId], gateway: usize) -> HostId {
    let reader = fleet.start_follower(feeds);
    let others = fleet.hosts.iter().enumerate().filter(|(index, _)| *index != gateway);
    fleet.network.cut_links(others.map(|(_, &relay)| (reader, relay)));
    fleet.wait_until_device_is_current(reader);
    reader
}

/// Like [`start_pinned_reader`], also for a `gateway` that the ticket does not name.
fn start_reader_at(fleet: &mut Fleet, feeds: &[TangleId], gateway: usize) -> HostId {
    let reader = fleet.start_follower(feeds);
    fleet.wait_until_device_is_current(reader);
    let others = fleet.hosts.iter().enumerate().filter(|(index, _)| *index != gateway);
    fleet.network.cut_links(others.map(|(_, &relay)| (reader, relay)));
    measure_reconnect(fleet, reader);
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
fn substitutes_serve_a_feed_whose_last_home_is_excluded_for_a_cut_link() {
    let mut fleet = Fleet::start(8);
    let (_, feeds) = fleet.start_author(1);
    let (ranks, substitutes) = (fleet.rank_relays(&feeds[0]), fleet.rank_substitutes(&feeds[0]));
    let others = Vec::from_iter(ranks[3..].iter().copied().filter(|index| !substitutes.contains(index)));
    let readers = [(); 2].map(|()| start_reader_at(&mut fleet, &feeds, others[0]));
    for &index in &ranks[..2] {
        fleet.kill_relay(index);
        fleet.network.run_for(Duration::from_secs(5));
    }
    [substitutes[0], others[1]].into_iter().for_each(|other| cut_link(&mut fleet, ranks[2], other));
    fleet.network.run_for(Duration::from_secs(12));
    assert!(!fleet.get_status(ranks[2]).fleet.unwrap().is_included);
    assert!(measure_reconnect(&mut fleet, readers[1]) < Duration::from_secs(1));
}

#[test]
fn only_devices_with_a_stale_feed_leave_the_smaller_side_of_a_partition() {
    let mut fleet = Fleet::start(9);
    let (_, feeds) = fleet.start_author(40);
    let log = fleet.get_status(0).fleet.unwrap();
    let mut side = Vec::from_iter(0..9);
    side.sort_by_key(|&index| log.voters.contains(&fleet.keys[index]));
    side.truncate(4);
    let count_homes = |feed: &TangleId| fleet.rank_relays(feed)[..3].iter().filter(|home| side.contains(home)).count();
    let [near_feed, far_feed] = [2, 0].map(|count| *feeds.iter().find(|feed| count_homes(feed) == count).unwrap());
    let start_reader = |index: usize| start_reader_at(&mut fleet, &[near_feed, far_feed][..1 + index % 2], side[0]);
    let readers = Vec::from_iter((0..60).map(start_reader));
    fleet.network.run_for(Duration::from_secs(60));
    fleet.network.heal_links();
    let others = Vec::from_iter((0..9).filter(|index| !side.contains(index)));
    side.iter().for_each(|&first| others.iter().for_each(|&second| cut_link(&mut fleet, first, second)));
    fleet.network.run_for(Duration::from_secs(10));
    let list_addresses = |fleet: &mut Fleet| {
        Vec::from_iter(readers.iter().map(|&reader| fleet.get_device(reader).get_status().relay_address.unwrap()))
    };
    let addresses = list_addresses(&mut fleet);
    let is_on_side = |address: &String| side.iter().any(|&index| create_relay_info(index).address == *address);
    // The homes of a reader's identity log may be on the larger side too.
    assert!(!addresses.iter().skip(1).step_by(2).any(is_on_side), "{addresses:?}");
    assert!(addresses.iter().step_by(2).any(is_on_side), "{addresses:?}");
    fleet.network.run_for(Duration::from_secs(30));
    assert_eq!(list_addresses(&mut fleet), addresses);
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

#[test]
fn healing_a_partition_moves_no_device() {
    assert_healings_move_no_device(&[20_000, 2_100, 20_700]);
}

/// Which relay of the smaller side is connected first depends on the duration.
#[test]
fn a_relay_that_hears_of_its_exclusion_from_its_own_side_keeps_its_devices() {
    assert_healings_move_no_device(&[20_000, 20_310, 20_620]);
}

fn assert_healings_move_no_device(partition_durations_ms: &[u64]) {
    let latency = Duration::from_millis(4)..=Duration::from_millis(6);
    let mut fleet = Fleet::create_with(40, 5, NetworkOptions { latency, ..NetworkOptions::default() });
    fleet.start_relays();
    let (_, feeds) = fleet.start_author(4);
    let readers = Vec::from_iter((0..32).map(|_| fleet.start_follower(&feeds)));
    for (index, &reader) in readers.iter().enumerate() {
        fleet.wait_until_device_is_current(reader);
        let others = fleet.hosts.iter().enumerate().filter(|(other, _)| *other != 32 + index % 8);
        fleet.network.cut_links(others.map(|(_, &relay)| (reader, relay)));
        [false, true].into_iter().for_each(|is_online| fleet.set_online(reader, is_online));
    }
    fleet.network.run_for(Duration::from_secs(45));
    assert_eq!((32..40).map(|index| fleet.get_status(index).connection_count).min(), Some(4));
    fleet.network.heal_links();
    let side = Vec::from_iter(fleet.hosts[32..].iter().chain(&readers).copied());
    for &partition_ms in partition_durations_ms {
        let list_gateways = |fleet: &mut Fleet| {
            Vec::from_iter(readers.iter().map(|&reader| fleet.get_device(reader).get_status().relay_address))
        };
        let gateways = list_gateways(&mut fleet);
        fleet.network.partition_hosts(&side);
        fleet.network.run_for(Duration::from_millis(partition_ms));
        fleet.network.heal_links();
        fleet.network.run_for(Duration::from_secs(15));
        assert_eq!(list_gateways(&mut fleet), gateways, "after a partition of {partition_ms} ms");
        assert!(readers.iter().all(|&reader| fleet.get_device(reader).is_current()));
    }
}

#[test]
fn listeners_stay_protected_while_dead_relays_are_included() {
    let mut fleet = Fleet::start(5);
    (0..3).for_each(|index| fleet.kill_relay(index));
    fleet.assert_during(Duration::from_secs(10), |fleet| {
        (3..5).all(|index| !fleet.get_node(index).are_relays_expected())
    });
    assert_eq!(fleet.get_status(3).fleet.map(|log| (log.leader, log.view)), Some((None, 0)));
    fleet.start_relay(0);
    assert!(fleet.get_node(0).are_relays_expected(), "a relay that starts must admit the others");
}

#[test]
fn only_the_excluded_end_of_a_cut_link_expects_relays() {
    let mut fleet = Fleet::start(5);
    cut_link(&mut fleet, 0, 1);
    fleet.network.run_for(Duration::from_secs(10));
    for index in 0..5 {
        let is_included = fleet.get_status(index).fleet.unwrap().is_included;
        assert_eq!(fleet.get_node(index).are_relays_expected(), !is_included, "relay {index}");
    }
    assert!((0..2).any(|index| fleet.get_node(index).are_relays_expected()));
}
