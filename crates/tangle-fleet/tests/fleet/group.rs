//! The voters and the views of the fleet log under faults.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;

use crate::network::Network;

#[test]
fn a_new_network_has_an_odd_number_of_voters_in_all_zones() {
    for (relay_count, expected) in [(1, 1), (2, 2), (3, 3), (4, 3), (6, 5), (12, 7)] {
        let voters = Network::start(relay_count, 3, 0).list_voters(0);
        assert_eq!(voters.len(), expected);
        assert_eq!(BTreeSet::from_iter(voters.iter().map(|index| index % 3)).len(), expected.min(3));
    }
}

#[test]
fn a_silent_zone_with_the_leader_is_excluded_within_three_seconds_and_its_voters_are_replaced() {
    for seed in 0..10 {
        let mut network = Network::start(12, 3, seed);
        let zone = Vec::from_iter((network.find_leader() % 3..12).step_by(3));
        let observer = (zone[0] + 1) % 3;
        network.isolate_hosts(&zone);
        network.wait_until(3.0, |network| network.list_excluded(observer) == zone);
        network.run_for(3.0);
        let voters = network.list_voters(observer);
        assert!(voters.len() == 7 && voters.iter().all(|voter| !zone.contains(voter)), "{voters:?}");
        network.cut_times.clear();
        network.run_for(3.0);
        assert!(network.is_settled());
        assert_eq!(network.list_voters(observer).iter().filter(|voter| zone.contains(voter)).count(), 2);
    }
}

/// The round trip equals the first election timeout, half of `PEER_TIMEOUT`.
#[test]
fn a_killed_leader_is_excluded_while_messages_are_delayed() {
    let is_leader_excluded = |message_delay| {
        let mut network = Network::start(5, 5, 0);
        let leader = network.find_leader();
        network.message_delay = message_delay;
        network.kill_host(leader);
        network.run_for(30.0);
        network.list_excluded((leader + 1) % 5) == [leader]
    };
    assert!(is_leader_excluded(Duration::ZERO), "no exclusion without a message delay");
    assert!(is_leader_excluded(Duration::from_millis(500)), "the killed leader is still included after 30 s");
}

#[test]
fn no_exclusion_leaves_fewer_than_two_included_stores() {
    let mut network = Network::start(3, 1, 0);
    network.kill_host(0);
    network.wait_until(3.0, |network| network.list_excluded(2) == [0]);
    network.kill_host(1);
    network.run_for(5.0);
    assert_eq!(network.list_excluded(2), [0]);
    network.start_host(0);
    network.wait_until(3.0, |network| network.list_excluded(2) == [1]);
}

/// The second voter fails silently, before or in each step of the replacement of the first.
#[test]
fn one_absent_relay_does_not_block_the_log_after_a_replacement_of_a_voter() {
    for step_count in (80..120).step_by(2) {
        let mut network = Network::start(4, 1, 0);
        let leader = network.find_leader();
        let followers = Vec::from_iter(network.list_voters(leader).into_iter().filter(|&voter| voter != leader));
        network.kill_host(followers[0]);
        (0..step_count).for_each(|_| network.run_step());
        network.isolate_hosts(&followers[1..]);
        network.run_for(3.0);
        network.start_host(followers[0]);
        network.wait_until(5.0, |network| network.list_excluded(leader) == followers[1..]);
    }
}

#[test]
fn a_flapping_relay_causes_a_bounded_number_of_views() {
    let mut network = Network::start(4, 1, 0);
    for _ in 0..200 {
        network.kill_host(3);
        network.run_for(1.5);
        network.start_host(3);
        network.run_for(1.5);
    }
    // Ten exclusions and inclusions, each with its checkpoint.
    assert!(network.get_status(0).view <= 40, "{:?}", network.get_status(0));
}

#[test]
fn one_end_of_a_cut_link_is_excluded() {
    for (first, second) in [(0, 1), (0, 2), (1, 2), (3, 4)] {
        let mut network = Network::start(5, 1, 0);
        network.cut_link(first, second);
        network.run_for(20.0);
        let excluded = network.list_excluded(network.find_leader());
        assert!(excluded == [first] || excluded == [second], "{excluded:?}");
        assert_eq!(network.get_status(network.find_leader()).view, 2);
    }
}

#[test]
fn the_loss_of_most_voters_needs_the_operator_only_while_a_relay_is_absent() {
    for has_absent_relay in [false, true] {
        let mut network = Network::start(5, 1, 0);
        (0..3).for_each(|index| network.wipe_host(index));
        if has_absent_relay {
            network.kill_host(3);
            network.run_for(10.0);
            assert_eq!((network.get_status(4).leader, network.get_status(4).view), (None, 0));
            network.hosts.iter_mut().flat_map(|host| &mut host.log).for_each(|log| log.request_recovery(network.now));
        }
        network.run_for(3.0);
        network.start_host(3);
        network.wait_until(3.0, Network::is_settled);
        assert!(network.list_statuses().iter().all(|status| status.generation == Some(1)));
    }
}

#[test]
fn a_rolled_back_voter_becomes_a_new_member() {
    let mut network = Network::start(3, 1, 0);
    let (follower, other) = ((network.find_leader() + 1) % 3, (network.find_leader() + 2) % 3);
    network.run_for(1.0);
    let (backup, store) =
        (network.hosts[follower].disk.clone(), network.hosts[follower].log.as_ref().unwrap().get_store());
    network.wipe_host(other);
    network.run_for(3.0);
    network.kill_host(follower);
    network.hosts[follower].disk = backup;
    network.start_host(follower);
    network.run_for(3.0);
    assert!(network.is_settled() && network.list_voters(0).len() == 3);
    assert_ne!(network.hosts[follower].log.as_ref().unwrap().get_store(), store);
}

/// Returns the adopted histories.
fn run_random_faults(seed: u64) -> BTreeMap<(String, u64), Vec<u8>> {
    let relay_count = [2, 3, 4, 5, 9][seed as usize % 5];
    let mut network = Network::start(relay_count, 3, seed);
    for _ in 0..40 {
        let [index, other] = [(); 2].map(|()| network.rng.random_range(0..relay_count));
        match network.rng.random_range(0..10) {
            0 | 1 => network.kill_host(index),
            2..=5 => network.start_host(index),
            6 => network.wipe_host(index),
            7 => network.isolate_hosts(&[index, other]),
            8 => network.cut_link(index, other),
            _ => network.cut_times.clear(),
        }
        let seconds = [0.02, 0.3, 3.0][network.rng.random_range(0..3)];
        network.run_for(seconds);
    }
    network.cut_times.clear();
    (0..relay_count).for_each(|index| network.start_host(index));
    network.run_for(1.0);
    network.wait_until(7.0, Network::is_settled);
    network.adopted_histories
}

#[test]
fn random_faults_fork_no_view_and_end_in_a_settled_log() {
    let seed_count = std::env::var("TANGLE_GROUP_SEED_COUNT").map_or(40, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        run_random_faults(seed);
    }
}

#[test]
fn a_seed_determines_all_views() {
    assert!((3..5).all(|seed| run_random_faults(seed) == run_random_faults(seed)));
}

/// The disks of five relays in release 0.2. Relays 0 and 1 were killed together, and relay 2 later lost its disk.
const PINNED_DISKS: [&[u8]; 5] = [
    include_bytes!("../fixtures/version-1/relay-0"),
    include_bytes!("../fixtures/version-1/relay-1"),
    include_bytes!("../fixtures/version-1/relay-2"),
    include_bytes!("../fixtures/version-1/relay-3"),
    include_bytes!("../fixtures/version-1/relay-4"),
];

/// A relay that cannot decode its state takes new IDs without an error, as if it had lost its disk.
#[test]
fn relays_continue_the_log_that_release_0_2_stored() {
    let mut network = Network::start(PINNED_DISKS.len(), 3, 0);
    (0..PINNED_DISKS.len()).for_each(|index| network.kill_host(index));
    (network.queues, network.adopted_histories) = Default::default();
    for (index, disk) in PINNED_DISKS.iter().enumerate() {
        network.hosts[index].disk = Some(disk.to_vec());
        network.start_host(index);
        let state = network.hosts[index].log.as_ref().unwrap().encode_state();
        assert!(state.starts_with(disk), "the stored state of relay {index} has another layout; append new fields");
    }
    let list_ids = |network: &Network| {
        Vec::from_iter(network.hosts.iter().flat_map(|host| &host.log).map(|log| (log.get_log_id(), log.get_store())))
    };
    let (status, ids) = (network.get_status(4), list_ids(&network));
    assert_eq!((status.view, status.gap_count, network.list_excluded(4)), (6, 1, vec![0, 1]));
    network.wait_until(5.0, |network| network.is_settled() && network.get_status(4).gap_count == 0);
    assert_eq!(list_ids(&network), ids);
}
