//! Devices on a fleet whose relays keep failing and returning.

use std::collections::VecDeque;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_virtual::NetworkOptions;

use crate::fleet::{CONVERGENCE_TIMEOUT, EXCLUSION_TIME, Fleet};

/// The longest reconnect that meets a fresh failure.
const FAILOVER_TIME: Duration = Duration::from_secs(3);

/// A quarter of the relays is down, so many feeds have two absent homes, and some have three.
#[test]
fn every_reconnect_is_current_with_all_saved_posts_while_relays_fail_one_after_the_other() {
    let (relay_count, mut rng) = (12, ChaCha8Rng::seed_from_u64(1));
    let mut fleet = Fleet::create_with(relay_count, 4, NetworkOptions::default());
    fleet.start_relays();
    let (author, feeds) = fleet.start_author(30);
    let reader = fleet.start_follower(&feeds);
    let (mut absent, mut saved_count) = (VecDeque::new(), 0);
    for round in 0..24 {
        let index = (0..).map(|_| rng.random_range(0..relay_count)).find(|index| !absent.contains(index)).unwrap();
        absent.push_back(index);
        fleet.set_online(reader, false);
        match round % 3 {
            0 => fleet.kill_relay(index),
            1 => fleet.network.set_paused(fleet.hosts[index], true),
            _ => fleet.wipe_relay(index),
        }
        for _ in 0..2 {
            let start = fleet.network.get_elapsed();
            fleet.set_online(reader, true);
            fleet.wait_until_device_is_current(reader);
            let duration = fleet.network.get_elapsed() - start;
            assert!(duration <= FAILOVER_TIME, "the reconnect in round {round} took {duration:?}");
            assert_eq!(fleet.count_shown_posts(reader, &feeds), saved_count, "round {round}");
            fleet.set_online(reader, false);
            feeds.iter().for_each(|&feed| _ = fleet.publish_post(author, feed, 100));
            fleet.wait_until_saved(author);
            saved_count += feeds.len() as u64;
        }
        fleet.network.run_for(EXCLUSION_TIME);
        if let Some(index) = (absent.len() > 2).then(|| absent.pop_front()).flatten() {
            fleet.network.set_paused(fleet.hosts[index], false);
            if !fleet.network.is_running(fleet.hosts[index]) {
                fleet.start_relay(index);
            }
        }
    }
}

/// Restarts `index` until the log keeps it excluded.
fn flap_relay(fleet: &mut Fleet, index: usize) {
    for _ in 0..32 {
        fleet.kill_relay(index);
        fleet.network.run_for(Duration::from_millis(500));
        fleet.start_relay(index);
        fleet.network.run_for(Duration::from_millis(2500));
    }
    assert!(!fleet.get_status(index).fleet.unwrap().is_included);
    assert_eq!(fleet.get_status(index + 1).fleet.unwrap().damped_relays, [fleet.keys[index]]);
}

#[test]
fn a_flapping_relay_causes_few_views_and_no_copy() {
    let mut fleet = Fleet::start(6);
    fleet.fill_relays(40);
    let count_commits =
        |fleet: &mut Fleet| (1..6).map(|index| fleet.get_status(index).committed_post_count).sum::<u64>();
    let commit_count = count_commits(&mut fleet);
    flap_relay(&mut fleet, 0);
    assert!(fleet.get_status(1).fleet.unwrap().view <= 32);
    assert_eq!(count_commits(&mut fleet), commit_count);
}

#[test]
fn a_post_is_saved_only_once_both_acting_stores_have_it() {
    let mut fleet = Fleet::start(3);
    let (author, feeds) = fleet.start_author(1);
    flap_relay(&mut fleet, 0);
    let slow = (1..3).find(|&index| fleet.get_status(index).connection_count == 0).unwrap();
    let post_count = fleet.get_post_count(slow, &feeds[0]);
    fleet.network.set_disk_delay(fleet.hosts[slow], Duration::from_millis(1500));
    fleet.publish_post(author, feeds[0], 100);
    fleet.wait_until_saved(author);
    assert_eq!(fleet.get_post_count(slow, &feeds[0]), post_count + 1);
}

#[test]
fn the_loss_of_a_zone_with_the_leader_delays_a_reconnect_by_at_most_three_seconds() {
    let mut fleet = Fleet::create_with(12, 3, NetworkOptions::default());
    fleet.start_relays();
    let (author, feeds) = fleet.start_author(30);
    let leader = fleet.get_status(0).fleet.unwrap().leader;
    let zone = fleet.keys.iter().position(|key| Some(*key) == leader).unwrap() % 3;
    (zone..12).step_by(3).for_each(|index| fleet.network.set_paused(fleet.hosts[index], true));
    let start = fleet.network.get_elapsed();
    fleet.set_online(author, false);
    fleet.set_online(author, true);
    fleet.wait_until_device_is_current(author);
    assert!(fleet.network.get_elapsed() - start <= FAILOVER_TIME);

    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fleet.kill_and_exclude_relay((zone + 1) % 3);
    let reader = fleet.start_follower(&feeds);
    fleet.wait_until_device_is_current(reader);
}
