//! A home that loses its store while another one is absent.

use std::time::Duration;

use tangle_relay::RunRecord;

use crate::fleet::{CONVERGENCE_TIMEOUT, EXCLUSION_TIME, Fleet, create_posts, get_tangle};

/// Relays with run files, and the indexes of the homes of tangle 0.
struct Fixture {
    fleet: Fleet,
    absent: usize,
    wiped: usize,
    third: usize,
}

impl Fixture {
    /// All homes have two posts.
    fn start(relay_count: usize) -> Self {
        let mut fleet = Fleet::start_with_run_files(relay_count);
        let [absent, wiped, third, ..] = fleet.rank_relays(&get_tangle(0))[..] else { unreachable!() };
        fleet.save_posts(&[absent, wiped, third], create_posts(0, &[1]));
        fleet.wait_until_current(third, &get_tangle(0), 2);
        Self { fleet, absent, wiped, third }
    }

    /// Saves a post on `absent` and `wiped` once that counts, stops the former, empties the latter's disk, and ends
    /// the partition.
    fn assert_unseen_save_is_awaited(self, keeps_run_file: bool) {
        let (Self { mut fleet, absent, wiped, third }, tangle) = (self, get_tangle(0));
        fleet.wait_until(|fleet| fleet.is_save_counted(&[absent, wiped], &tangle));
        fleet.insert_posts(wiped, create_posts(0, &[1, 2]));
        fleet.wait_until(|fleet| [wiped, absent].iter().all(|&home| fleet.get_post_count(home, &tangle) == 3));
        fleet.kill_relay(absent);
        fleet.wipe_relay(wiped);
        if !keeps_run_file {
            fleet.run_records.insert(wiped, RunRecord::default());
        }
        fleet.network.heal_links();
        fleet.start_relay(wiped);
        fleet.wait_until(|fleet| fleet.get_node(wiped).get_linked_relay_count() == fleet.hosts.len() - 1);
        fleet.network.run_for(Duration::from_millis(100));
        fleet.assert_never_current(&[wiped, third], &tangle);
        fleet.start_relay(absent);
        fleet.wait_until_current(third, &tangle, 3);
    }
}

#[test]
fn two_homes_that_save_a_post_behind_a_partition_are_awaited() {
    for (relay_count, keeps_run_file) in [(3, true), (3, false), (5, true), (5, false)] {
        let mut fixture = Fixture::start(relay_count);
        fixture.fleet.partition_relays(&[fixture.absent, fixture.wiped]);
        fixture.fleet.network.run_for(2 * EXCLUSION_TIME);
        fixture.assert_unseen_save_is_awaited(keeps_run_file);
    }
}

/// The third home has not seen the views that include the absent one again.
#[test]
fn an_excluded_home_that_returns_to_a_majority_hides_no_post() {
    for keeps_run_file in [true, false] {
        let mut fixture = Fixture::start(3);
        let Fixture { ref mut fleet, absent, third, .. } = fixture;
        fleet.kill_and_exclude_relay(absent);
        fleet.partition_relays(&[third]);
        fleet.start_relay(absent);
        fixture.assert_unseen_save_is_awaited(keeps_run_file);
    }
}

#[test]
fn a_save_with_an_excluded_home_does_not_count_and_arrives_when_that_returns() {
    let (Fixture { mut fleet, absent, wiped, third }, tangle) = (Fixture::start(5), get_tangle(0));
    fleet.kill_and_exclude_relay(absent);
    fleet.partition_relays(&[absent, wiped]);
    fleet.start_relay(absent);
    fleet.assert_during(CONVERGENCE_TIMEOUT, |fleet| !fleet.is_save_counted(&[absent, wiped], &tangle));
    fleet.save_posts(&[wiped, absent], create_posts(0, &[1, 2]));
    fleet.wait_until_current(third, &tangle, 2);
    fleet.wipe_relay(wiped);
    fleet.network.heal_links();
    fleet.wait_until(|fleet| fleet.get_post_count(third, &tangle) == 3);
}

#[test]
fn no_save_counts_with_a_store_that_the_log_has_not_included() {
    let (Fixture { mut fleet, absent, wiped, .. }, tangle) = (Fixture::start(5), get_tangle(0));
    fleet.partition_relays(&[absent, wiped]);
    fleet.wipe_relay(wiped);
    fleet.run_records.remove(&wiped);
    fleet.start_relay(wiped);
    fleet.assert_during(CONVERGENCE_TIMEOUT, |fleet| !fleet.is_save_counted(&[absent, wiped], &tangle));
    fleet.assert_never_current(&[absent, wiped], &tangle);
}

/// Two of three voters are gone, but the run file shows that the lost store adopted no view that the third lacks.
#[test]
fn three_relays_replace_their_log_after_an_absence_and_a_new_disk() {
    for is_paused_first in [false, true] {
        let (Fixture { mut fleet, absent, wiped, third }, tangle) = (Fixture::start(3), get_tangle(0));
        fleet.kill_and_exclude_relay(absent);
        fleet.network.set_paused(fleet.hosts[wiped], is_paused_first);
        fleet.network.run_for(2 * EXCLUSION_TIME);
        fleet.wipe_relay(wiped);
        fleet.start_relay(wiped);
        fleet.wait_until_current(wiped, &tangle, 2);
        fleet.kill_and_exclude_relay(wiped);
        fleet.start_relay(wiped);
        fleet.wait_until_current(third, &tangle, 2);
        fleet.assert_during(CONVERGENCE_TIMEOUT, |fleet| fleet.is_current(third, &tangle));
        fleet.start_relay(absent);
        fleet.wait_until(|fleet| fleet.is_save_counted(&[absent, third], &tangle));
    }
}

#[test]
fn a_new_disk_that_restarts_before_it_joins_the_log_keeps_the_last_view_of_its_predecessor() {
    let (Fixture { mut fleet, absent, wiped, .. }, tangle) = (Fixture::start(3), get_tangle(0));
    fleet.kill_and_exclude_relay(absent);
    fleet.wipe_relay(wiped);
    fleet.partition_relays(&[wiped]);
    fleet.start_relay(wiped);
    fleet.network.run_for(EXCLUSION_TIME);
    fleet.kill_relay(wiped);
    fleet.network.heal_links();
    fleet.start_relay(wiped);
    fleet.wait_until_current(wiped, &tangle, 2);
}

#[test]
fn three_relays_need_a_recovery_after_an_absence_and_a_new_machine() {
    let (Fixture { mut fleet, absent, wiped, third }, tangle) = (Fixture::start(3), get_tangle(0));
    fleet.kill_and_exclude_relay(absent);
    fleet.wipe_relay(wiped);
    fleet.run_records.insert(wiped, RunRecord::default());
    fleet.start_relay(wiped);
    fleet.network.run_for(Duration::from_millis(100));
    fleet.assert_never_current(&[wiped, third], &tangle);
    fleet.recover_log();
    fleet.wait_until_current(wiped, &tangle, 2);
}

#[test]
fn a_second_new_disk_does_not_hide_the_views_of_the_first() {
    let (Fixture { mut fleet, absent, wiped, third }, tangle) = (Fixture::start(3), get_tangle(0));
    fleet.kill_and_exclude_relay(absent);
    fleet.partition_relays(&[third]);
    fleet.start_relay(absent);
    fleet.wait_until(|fleet| fleet.is_save_counted(&[absent, wiped], &tangle));
    fleet.save_posts(&[wiped, absent], create_posts(0, &[1, 2]));
    fleet.kill_relay(absent);
    for _ in 0..2 {
        fleet.wipe_relay(wiped);
        fleet.network.heal_links();
        fleet.start_relay(wiped);
        fleet.network.run_for(EXCLUSION_TIME);
        fleet.assert_never_current(&[wiped, third], &tangle);
    }
    fleet.start_relay(absent);
    fleet.wait_until_current(third, &tangle, 3);
}

/// The store adopts a view in memory alone, and others copy it. After a restart it has forgotten that it was fenced.
#[test]
fn a_store_that_could_not_write_its_view_acts_in_no_earlier_one() {
    let (Fixture { mut fleet, absent, wiped: full, third }, tangle) = (Fixture::start(5), get_tangle(0));
    fleet.disks[full].set_failing_calls(0..u64::MAX);
    fleet.partition_relays(&[absent]);
    fleet.network.run_for(2 * EXCLUSION_TIME);
    fleet.wait_until_current(third, &tangle, 2);
    fleet.kill_relay(full);
    fleet.disks[full].set_failing_calls(0..0);
    fleet.network.heal_links();
    fleet.partition_relays(&[absent, full]);
    fleet.start_relay(full);
    fleet.assert_during(CONVERGENCE_TIMEOUT, |fleet| !fleet.is_save_counted(&[absent, full], &tangle));
}

#[test]
fn new_disks_of_other_relays_keep_the_last_home_current() {
    let (Fixture { mut fleet, absent, wiped: second_absent, third }, tangle) = (Fixture::start(7), get_tangle(0));
    [absent, second_absent].into_iter().for_each(|index| fleet.kill_and_exclude_relay(index));
    for index in fleet.rank_relays(&tangle).into_iter().skip(3) {
        fleet.wipe_relay(index);
        fleet.start_relay(index);
        fleet.network.run_for(CONVERGENCE_TIMEOUT);
        assert!(fleet.is_current(third, &tangle), "the last home is not current after the new disk of relay {index}");
    }
}

#[test]
fn an_added_relay_and_a_new_disk_become_current_beside_an_absent_relay() {
    for are_others_restarted in [false, true] {
        let Fixture { mut fleet, absent, wiped, .. } = Fixture::start(5);
        fleet.kill_and_exclude_relay(absent);
        fleet.wipe_relay(wiped);
        let added = fleet.add_stopped_relay(&Vec::from_iter(0..5));
        for index in (0..5).filter(|index| are_others_restarted && ![absent, wiped].contains(index)) {
            fleet.network.run_for(2 * EXCLUSION_TIME);
            fleet.kill_relay(index);
            fleet.start_relay(index);
        }
        [wiped, added].into_iter().for_each(|index| fleet.start_relay(index));
        let has_homes =
            |tangle: &_| [absent, wiped, added].iter().all(|home| fleet.rank_relays(tangle)[..3].contains(home));
        let tangle = (0..).map(get_tangle).find(has_homes).unwrap();
        fleet.wait_until(|fleet| fleet.is_current(added, &tangle) && fleet.is_current(wiped, &tangle));
    }
}

#[test]
fn each_new_disk_becomes_complete_while_a_relay_stays_absent() {
    let Fixture { mut fleet, absent, third, .. } = Fixture::start(5);
    fleet.kill_and_exclude_relay(absent);
    for index in (0..5).filter(|index| ![absent, third].contains(index)) {
        fleet.kill_relay(third);
        fleet.wipe_relay(index);
        fleet.run_records.insert(index, RunRecord::default());
        [third, index].into_iter().for_each(|index| fleet.start_relay(index));
        fleet.wait_until(|fleet| fleet.get_status(index).is_store_complete);
        fleet.network.run_for(EXCLUSION_TIME);
    }
}
