//! The fleet log excludes a few relays that stay short of CPU, and does not follow the noise of a whole fleet.

use std::time::Duration;

use tangle_virtual::{DutyCycle, NetworkOptions, WorkCost};

use crate::fleet::Fleet;

const RELAY_COUNT: usize = 20;
const STARVED_PERIOD_MS: u64 = 800;

fn start_fleet(relay_count: usize) -> Fleet {
    let latency = Duration::from_millis(4)..=Duration::from_millis(6);
    let mut fleet = Fleet::create_with(relay_count, 1, NetworkOptions { latency, ..NetworkOptions::default() });
    fleet.start_relays();
    fleet
}

/// With `period_ms`, relay `index` runs for 50 ms in each such period.
fn set_starvation(fleet: &mut Fleet, index: usize, period_ms: Option<u64>) {
    let create_cycle =
        |period_ms| DutyCycle { run_time: Duration::from_millis(50), period: Duration::from_millis(period_ms) };
    fleet.network.set_duty_cycle(fleet.hosts[index], period_ms.map(create_cycle));
}

fn list_excluded(fleet: &mut Fleet) -> Vec<usize> {
    let history = fleet.get_node(RELAY_COUNT - 2).get_fleet_log().get_history();
    let members = history.get_membership().iterate_members().enumerate();
    members.filter(|(_, (_, member))| !member.is_included).map(|(index, _)| index).collect()
}

fn get_view(fleet: &mut Fleet) -> u64 {
    fleet.get_node(RELAY_COUNT - 2).get_fleet_log().get_history().get_view()
}

#[test]
fn a_starved_leader_is_excluded_once_and_included_after_its_recovery() {
    let mut fleet = start_fleet(RELAY_COUNT);
    let leader_key = fleet.get_status(0).fleet.unwrap().leader;
    let leader = fleet.keys.iter().position(|key| Some(*key) == leader_key).unwrap();
    set_starvation(&mut fleet, leader, Some(STARVED_PERIOD_MS));
    fleet.network.run_for(Duration::from_secs(8));
    fleet.assert_during(Duration::from_secs(60), |fleet| list_excluded(fleet) == [leader]);
    set_starvation(&mut fleet, leader, None);
    fleet.network.run_for(Duration::from_secs(32));
    assert!(list_excluded(&mut fleet).is_empty());
}

#[test]
fn a_further_starved_relay_is_excluded_only_once_the_first_has_recovered() {
    let mut fleet = start_fleet(RELAY_COUNT);
    set_starvation(&mut fleet, 1, Some(STARVED_PERIOD_MS));
    fleet.network.run_for(Duration::from_secs(8));
    set_starvation(&mut fleet, 0, Some(STARVED_PERIOD_MS));
    fleet.assert_during(Duration::from_secs(20), |fleet| list_excluded(fleet) == [1]);
    set_starvation(&mut fleet, 1, None);
    fleet.network.run_for(Duration::from_secs(35));
    assert_eq!(list_excluded(&mut fleet), [0]);
}

#[test]
fn no_relay_is_excluded_while_many_are_starved() {
    let mut fleet = start_fleet(RELAY_COUNT);
    let view = get_view(&mut fleet);
    (0..6).for_each(|index| set_starvation(&mut fleet, index, Some(STARVED_PERIOD_MS + index as u64)));
    fleet.assert_during(Duration::from_secs(60), |fleet| list_excluded(fleet).is_empty());
    assert!(get_view(&mut fleet) <= view + 1, "only the first checkpoint may follow");
}

#[test]
fn relays_that_are_starved_in_turn_cause_few_exclusions() {
    let (mut fleet, mut exclusion_count) = (start_fleet(RELAY_COUNT), 0);
    for index in 0..RELAY_COUNT {
        set_starvation(&mut fleet, index, Some(STARVED_PERIOD_MS));
        fleet.network.run_for(Duration::from_secs(7));
        set_starvation(&mut fleet, index, None);
        fleet.network.run_for(Duration::from_secs(13));
        exclusion_count += usize::from(list_excluded(&mut fleet).contains(&index));
    }
    assert!((1..=2).contains(&exclusion_count), "{exclusion_count} relays were excluded");
}

#[test]
fn a_starved_relay_serves_its_last_copy_until_a_substitute_has_that() {
    let mut fleet = start_fleet(RELAY_COUNT);
    let (author, feeds) = fleet.start_author(1);
    (0..400).for_each(|_| _ = fleet.publish_post(author, feeds[0], 10_000));
    fleet.wait_until_saved(author);
    let reader = fleet.start_follower(&feeds);
    fleet.wait_until_device_is_current(reader);
    [author, reader].into_iter().for_each(|device| fleet.set_online(device, false));
    let (ranks, substitutes) = (fleet.rank_relays(&feeds[0]), fleet.rank_substitutes(&feeds[0]));
    substitutes.iter().for_each(|&index| fleet.network.set_bandwidth(fleet.hosts[index], 100_000));
    for &index in &ranks[..2] {
        fleet.kill_relay(index);
        fleet.network.run_for(Duration::from_secs(3));
    }
    set_starvation(&mut fleet, ranks[2], Some(STARVED_PERIOD_MS));
    let is_excluded = |fleet: &mut Fleet| !fleet.get_status(ranks[2]).fleet.unwrap().is_included;
    fleet.assert_during(Duration::from_secs(10), |fleet| !is_excluded(fleet));
    fleet.set_online(reader, true);
    fleet.network.run_for(Duration::from_secs(4));
    assert!(fleet.get_device(reader).is_current() && fleet.get_post_count(substitutes[0], &feeds[0]) < 400);
    substitutes.iter().for_each(|&index| fleet.network.set_bandwidth(fleet.hosts[index], 100_000_000));
    fleet.network.run_for(Duration::from_secs(60));
    assert!(is_excluded(&mut fleet));
}

#[test]
fn a_starved_relay_sheds_its_devices_and_is_excluded_while_all_others_are_busy() {
    let mut fleet = start_fleet(RELAY_COUNT);
    let (author, feeds) = fleet.start_author(1);
    (0..100).for_each(|_| _ = fleet.start_follower(&feeds));
    let run_traffic = |fleet: &mut Fleet, second_count| {
        for _ in 0..2 * second_count {
            fleet.publish_post(author, feeds[0], 100);
            fleet.network.run_for(Duration::from_millis(500));
        }
    };
    (0..RELAY_COUNT).for_each(|index| set_starvation(&mut fleet, index, Some(97)));
    run_traffic(&mut fleet, 10);
    assert!(list_excluded(&mut fleet).is_empty() && fleet.get_status(0).connection_count > 0);
    set_starvation(&mut fleet, 0, Some(STARVED_PERIOD_MS));
    run_traffic(&mut fleet, 9);
    assert_eq!((list_excluded(&mut fleet), fleet.get_status(0).connection_count), (vec![0], 0));
}

#[test]
fn a_relay_whose_stalls_exceed_the_gap_between_delays_is_starved_too() {
    let mut fleet = start_fleet(RELAY_COUNT);
    set_starvation(&mut fleet, 0, Some(1300));
    fleet.network.run_for(Duration::from_secs(10));
    fleet.assert_during(Duration::from_secs(20), |fleet| list_excluded(fleet) == [0]);
}

#[test]
fn a_starved_home_counts_as_absent_and_catches_up_after_its_recovery() {
    let mut fleet = start_fleet(RELAY_COUNT);
    let (author, feeds) = fleet.start_author(1);
    let (reader, ranks) = (fleet.start_follower(&feeds), fleet.rank_relays(&feeds[0]));
    fleet.wait_until_device_is_current(reader);
    for &index in &ranks[..2] {
        fleet.kill_relay(index);
        fleet.network.run_for(Duration::from_secs(5));
    }
    set_starvation(&mut fleet, ranks[2], Some(STARVED_PERIOD_MS));
    fleet.network.run_for(Duration::from_secs(5));
    let post_count = fleet.get_post_count(ranks[2], &feeds[0]);
    fleet.network.run_for(Duration::from_secs(3));
    for _ in 0..10 {
        fleet.set_online(reader, false);
        fleet.publish_post(author, feeds[0], 100);
        fleet.network.run_for(Duration::from_millis(150));
        fleet.set_online(reader, true);
        fleet.network.run_for(Duration::from_millis(150));
        assert!(fleet.get_device(reader).is_current() && fleet.get_device(author).get_unsaved_count() == 0);
    }
    fleet.network.run_for(Duration::from_secs(5));
    assert_eq!(fleet.get_post_count(ranks[2], &feeds[0]), post_count, "a starved relay must get no new posts");
    set_starvation(&mut fleet, ranks[2], None);
    fleet.network.run_for(Duration::from_secs(35));
    assert!(fleet.get_status(ranks[2]).fleet.unwrap().is_included);
    assert_eq!(fleet.get_post_count(ranks[2], &feeds[0]), post_count + 10);
}

#[test]
fn a_substitute_serves_beside_a_starved_home_that_falls_behind_with_its_input() {
    let mut fleet = start_fleet(RELAY_COUNT);
    let (author, feeds) = fleet.start_author(1);
    let (reader, ranks) = (fleet.start_follower(&feeds), fleet.rank_relays(&feeds[0]));
    fleet.wait_until_device_is_current(reader);
    for &index in &ranks[..2] {
        fleet.kill_relay(index);
        fleet.network.run_for(Duration::from_secs(5));
    }
    let cost = WorkCost { frame_time: Duration::from_millis(60), byte_time: Duration::ZERO, is_saturated: true };
    fleet.network.set_work_cost(fleet.hosts[ranks[2]], Some(cost));
    set_starvation(&mut fleet, ranks[2], Some(STARVED_PERIOD_MS));
    for step in 0..100 {
        fleet.set_online(reader, false);
        fleet.publish_post(author, feeds[0], 100);
        fleet.network.run_for(Duration::from_millis(150));
        fleet.set_online(reader, true);
        fleet.network.run_for(Duration::from_millis(150));
        let is_served = fleet.get_device(reader).is_current() && fleet.get_device(author).get_unsaved_count() == 0;
        assert!(is_served || step < 40, "step {step}");
    }
}

#[test]
fn a_recovered_home_returns_at_once_while_a_substitute_still_copies_its_feed() {
    let mut fleet = start_fleet(RELAY_COUNT);
    let (author, feeds) = fleet.start_author(1);
    (0..400).for_each(|_| _ = fleet.publish_post(author, feeds[0], 10_000));
    fleet.wait_until_saved(author);
    let (ranks, substitutes) = (fleet.rank_relays(&feeds[0]), fleet.rank_substitutes(&feeds[0]));
    substitutes.iter().for_each(|&index| fleet.network.set_bandwidth(fleet.hosts[index], 100_000));
    fleet.kill_relay(ranks[0]);
    fleet.network.run_for(Duration::from_secs(3));
    set_starvation(&mut fleet, ranks[1], Some(STARVED_PERIOD_MS));
    fleet.network.run_for(Duration::from_secs(6));
    assert!(!fleet.get_status(ranks[1]).fleet.unwrap().is_included);
    set_starvation(&mut fleet, ranks[1], None);
    fleet.publish_post(author, feeds[0], 100);
    fleet.network.run_for(Duration::from_secs(4));
    assert_eq!(fleet.get_device(author).get_unsaved_count(), 0);
}
