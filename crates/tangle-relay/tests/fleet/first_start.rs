//! The start of a new network, and relays on new machines that look like one.

use std::time::Duration;

use tangle_relay::{RelayNode, RunRecord};

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet, create_posts, get_tangle};

fn create_fleet(relay_count: usize) -> Fleet {
    let mut fleet = Fleet::create(relay_count);
    fleet.run_records.extend((0..relay_count).map(|index| (index, RunRecord::default())));
    fleet
}

fn replace_machine(fleet: &mut Fleet, index: usize, has_token: bool) {
    fleet.wipe_relay(index);
    fleet.run_records.insert(index, RunRecord::default());
    fleet.consumed_tokens.retain(|found| *found != index || !has_token);
}

fn bootstrap_relays(fleet: &mut Fleet, indexes: std::ops::Range<usize>) {
    for index in indexes {
        fleet.network.call_node(fleet.hosts[index], |node: &mut RelayNode, now, io| node.bootstrap_disk(now, io));
    }
}

#[test]
fn a_feed_of_a_new_network_is_current_once_its_homes_and_most_relays_have_started() {
    for is_bootstrapped in [false, true] {
        let mut fleet = create_fleet(7);
        (0..4).for_each(|index| fleet.start_relay(index));
        fleet.network.run_for(Duration::from_secs(4));
        let tangles = Vec::from_iter((0..100).map(get_tangle));
        let mut current_count = 0;
        for tangle in &tangles {
            let homes = fleet.rank_relays(tangle)[..3].to_vec();
            let expected = homes.iter().all(|home| *home < 4);
            current_count += usize::from(expected);
            assert!(homes.iter().all(|&home| home >= 4 || fleet.is_current(home, tangle) == expected), "{homes:?}");
        }
        assert!(current_count > 0);
        let running_count = if is_bootstrapped { 4 } else { 7 };
        match is_bootstrapped {
            true => bootstrap_relays(&mut fleet, 0..4),
            false => (4..7).for_each(|index| fleet.start_relay(index)),
        }
        fleet.wait_until(|fleet| (0..running_count).all(|index| fleet.get_status(index).is_store_complete));
        for tangle in &tangles {
            let homes = fleet.rank_relays(tangle).into_iter().take(3);
            homes.filter(|home| *home < running_count).for_each(|home| fleet.wait_until_current(home, tangle, 0));
        }
    }
}

/// The two are installed again from configurations that still have their tokens.
#[test]
fn two_of_three_relays_on_new_machines_hide_no_post_with_unconsumed_tokens() {
    let (mut fleet, tangle) = (Fleet::start_with_run_files(3), get_tangle(0));
    fleet.save_posts(&[0, 1, 2], create_posts(0, &[1]));
    fleet.kill_relay(2);
    (0..2).for_each(|index| replace_machine(&mut fleet, index, true));
    (0..2).for_each(|index| fleet.start_relay(index));
    fleet.assert_never_current(&[0, 1], &tangle);
    fleet.start_relay(2);
    fleet.wait_until_current(0, &tangle, 2);
}

#[test]
fn all_relays_on_new_machines_wait_for_the_operators_bootstrap() {
    let (mut fleet, tangle) = (Fleet::start_with_run_files(3), get_tangle(0));
    (0..3).for_each(|index| replace_machine(&mut fleet, index, false));
    (0..3).for_each(|index| fleet.start_relay(index));
    fleet.assert_never_current(&[0, 1, 2], &tangle);
    assert!(fleet.get_status(0).problem.unwrap().contains("new machines"));
    bootstrap_relays(&mut fleet, 0..3);
    fleet.wait_until_current(0, &tangle, 0);
}

/// The first relay is installed again from a configuration that still has its token, and starts a log of its own.
#[test]
fn the_log_of_a_reinstalled_first_relay_replaces_no_older_one_whatever_its_clock() {
    for clock_offset_ms in [-86_400_000, 0, 86_400_000] {
        let (mut fleet, tangle) = (Fleet::start_with_run_files(1), get_tangle(0));
        for _ in 0..2 {
            fleet.add_relay();
            fleet.network.run_for(CONVERGENCE_TIMEOUT);
        }
        fleet.kill_and_exclude_relay(2);
        fleet.save_posts(&[0, 1], create_posts(0, &[1]));
        let log = fleet.get_node(1).get_fleet_log().get_log_id();
        fleet.kill_relay(1);
        replace_machine(&mut fleet, 0, true);
        fleet.network.set_clock_offset(fleet.hosts[0], clock_offset_ms);
        fleet.start_relay(0);
        fleet.wait_until(|fleet| fleet.get_status(0).fleet.unwrap().leader.is_some());
        fleet.start_relay(2);
        fleet.network.run_for(Duration::from_secs(1));
        assert_eq!(fleet.get_node(2).get_fleet_log().get_log_id(), log, "clock offset {clock_offset_ms} ms");
        fleet.assert_never_current(&[0, 2], &tangle);
        fleet.start_relay(1);
        fleet.wait_until_current(0, &tangle, 2);
    }
}
