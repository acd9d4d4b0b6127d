//! Relays that are short of CPU cause few views, move few devices, and start no copies.

use std::time::Duration;

use tangle_virtual::{DutyCycle, NetworkOptions};

use crate::fleet::{Fleet, create_posts, get_tangle};

/// It exceeds the timeout of a peer connection.
const STALL_TIME: Duration = Duration::from_millis(2500);

fn stall_relays(fleet: &mut Fleet, indexes: &[usize], duration: Duration) {
    indexes.iter().for_each(|&index| fleet.network.set_paused(fleet.hosts[index], true));
    fleet.network.run_for(duration);
    indexes.iter().for_each(|&index| fleet.network.set_paused(fleet.hosts[index], false));
}

fn is_included(fleet: &mut Fleet, observer: usize, index: usize) -> bool {
    let key = fleet.keys[index];
    fleet.get_node(observer).get_fleet_log().get_history().get_membership().find_member(&key).unwrap().is_included
}

#[test]
fn relays_that_keep_stalling_stay_excluded_until_they_are_steady() {
    let (mut fleet, starved) = (Fleet::start(10), [1, 2, 3]);
    for _ in 0..8 {
        for index in starved {
            stall_relays(&mut fleet, &[index], STALL_TIME);
            fleet.network.run_for(Duration::from_secs(1));
        }
    }
    // Each is excluded, included and excluded again. A checkpoint and a record of unobserved stores may follow each of those.
    let view = fleet.get_status(0).fleet.unwrap().view;
    println!("the stalls caused {view} views");
    assert!(view <= 3 * 3 * starved.len() as u64);
    fleet.network.run_for(Duration::from_secs(16));
    assert!(starved.iter().all(|&index| is_included(&mut fleet, 0, index)));
}

#[test]
fn a_stall_of_all_voters_excludes_no_other_relay() {
    // The leader wakes first, and is the only voter that reports.
    for delay_ms in [0, 20, 100, 300] {
        let mut fleet = Fleet::start(12);
        let log = fleet.get_status(0).fleet.unwrap();
        let leader = fleet.keys.iter().position(|key| Some(*key) == log.leader).unwrap();
        let (mut voters, others): (Vec<_>, Vec<_>) =
            (0..12).partition(|&index| log.voters.contains(&fleet.keys[index]));
        voters.retain(|&index| index != leader);
        voters.iter().for_each(|&index| fleet.network.set_paused(fleet.hosts[index], true));
        stall_relays(&mut fleet, &[leader], STALL_TIME);
        stall_relays(&mut fleet, &voters, Duration::from_millis(delay_ms));
        fleet.assert_during(Duration::from_secs(5), |fleet| {
            others.iter().all(|&index| is_included(fleet, others[0], index))
        });
    }
}

#[test]
fn relays_that_time_out_again_and_return_cause_no_further_copy() {
    let mut fleet = Fleet::start(8);
    fleet.fill_relays(60);
    stall_relays(&mut fleet, &[0, 1], STALL_TIME);
    fleet.network.run_for(Duration::from_secs(8));
    let commit_count = fleet.sum_statuses(|status| status.committed_post_count);
    stall_relays(&mut fleet, &[0, 1], 3 * STALL_TIME);
    assert_eq!(fleet.sum_statuses(|status| status.committed_post_count), commit_count);
}

#[test]
fn a_short_lack_of_cpu_moves_a_part_of_the_devices_and_a_lasting_one_moves_all() {
    const DEVICE_COUNT: u64 = 600;
    let latency = Duration::from_millis(4)..=Duration::from_millis(6);
    let mut fleet = Fleet::create_with(4, 1, NetworkOptions { latency, ..NetworkOptions::default() });
    fleet.start_relays();
    let (author, feeds) = fleet.start_author(1);
    for _ in 0..DEVICE_COUNT {
        let device = fleet.start_follower(&feeds);
        fleet.network.cut_links(fleet.hosts[1..].iter().map(|&relay| (device, relay)));
        fleet.network.run_for(Duration::from_millis(5));
    }
    fleet.network.run_for(Duration::from_secs(10));
    assert!(fleet.get_status(0).connection_count >= DEVICE_COUNT);
    fleet.network.heal_links();
    fleet.network.run_for(Duration::from_secs(12));
    let duty_cycle = DutyCycle { run_time: Duration::from_millis(5), period: Duration::from_millis(601) };
    let starve_relay = |fleet: &mut Fleet, duration| {
        fleet.publish_post(author, feeds[0], 100);
        fleet.network.set_duty_cycle(fleet.hosts[0], Some(duty_cycle));
        fleet.network.run_for(duration);
        fleet.network.set_duty_cycle(fleet.hosts[0], None);
        fleet.network.run_for(Duration::from_secs(4));
        fleet.get_status(0).connection_count
    };
    let remaining_count = starve_relay(&mut fleet, Duration::from_secs(2));
    assert!((DEVICE_COUNT / 4..DEVICE_COUNT).contains(&remaining_count), "{remaining_count} devices remain");
    assert_eq!(starve_relay(&mut fleet, Duration::from_secs(15)), 0);
}

#[test]
fn channels_leave_a_slow_home_only_for_the_foreground_and_only_once() {
    const FOLLOWER_COUNT: u64 = 20;
    for is_background in [true, false] {
        let mut fleet = Fleet::start(10);
        let (_, feeds) = fleet.start_author(1);
        let [first_home, second_home, _, gateway, ..] = fleet.rank_relays(&feeds[0])[..] else { unreachable!() };
        for _ in 0..FOLLOWER_COUNT {
            let device = fleet.start_follower(&feeds);
            let others = (0..10).filter(|&index| index != gateway).map(|index| (device, fleet.hosts[index]));
            fleet.network.cut_links(others.collect::<Vec<_>>());
            fleet.wait_until_device_is_current(device);
            fleet.call_device(device, |node, now| node.set_background(now, is_background));
        }
        fleet.network.run_for(Duration::from_secs(40));
        let keeps_channels = |fleet: &mut Fleet, home: usize| {
            assert!(fleet.get_status(home).channel_count >= FOLLOWER_COUNT);
            let duty_cycle = DutyCycle { run_time: Duration::from_millis(50), period: Duration::from_millis(601) };
            fleet.network.set_duty_cycle(fleet.hosts[home], Some(duty_cycle));
            fleet.network.run_for(Duration::from_secs(8));
            assert!(fleet.get_status(home).slow_resource.is_some());
            fleet.get_status(home).channel_count >= FOLLOWER_COUNT
        };
        assert_eq!(keeps_channels(&mut fleet, first_home), is_background);
        assert!(is_background || keeps_channels(&mut fleet, second_home));
    }
}

#[test]
fn the_leader_stays_while_posts_fill_the_queues_of_its_links() {
    let mut fleet = Fleet::start(3);
    let leader_key = fleet.get_status(0).fleet.unwrap().leader;
    let leader = fleet.keys.iter().position(|key| Some(*key) == leader_key).unwrap();
    fleet.network.set_bandwidth(fleet.hosts[leader], 300_000);
    for index in 0..8 {
        fleet.insert_posts(leader, create_posts(index, &Vec::from_iter(0..2000)));
    }
    fleet.assert_during(Duration::from_secs(5), |fleet| {
        (0..3).all(|index| fleet.get_node(index).get_fleet_log().get_status(Duration::ZERO).leader == leader_key)
    });
    assert!(fleet.get_post_count((leader + 1) % 3, &get_tangle(7)) < 2000, "the links are idle again");
}
