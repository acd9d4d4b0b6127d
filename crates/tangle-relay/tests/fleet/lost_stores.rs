//! A home that loses its store while another one is absent.

use std::time::Duration;

use tangle_relay::RunRecord;

use crate::fleet::{CONVERGENCE_TIMEOUT, EXCLUSION_TIME, Fleet, create_posts, get_tangle};

/// Longer than the connection timeout and an exclusion.
const FAULT_INTERVAL: Duration = Duration::from_secs(8);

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

    /// Saves a post on `absent` and `wiped` once that counts, and then calls [`Self::lose_savers`].
    fn assert_unseen_save_is_awaited(mut self, keeps_run_file: bool) {
        let (savers, tangle) = ([self.absent, self.wiped], get_tangle(0));
        self.fleet.wait_until(|fleet| fleet.is_save_counted(&savers, &tangle));
        self.save_post();
        self.lose_savers(keeps_run_file);
        self.fleet.assert_never_current(&[self.wiped, self.third], &tangle);
        self.assert_post_is_protected(true);
    }

    fn save_post(&mut self) {
        let savers = [self.wiped, self.absent];
        self.fleet.insert_posts(self.wiped, create_posts(0, &[1, 2]));
        self.fleet.wait_until(|fleet| savers.iter().all(|&home| fleet.get_post_count(home, &get_tangle(0)) == 3));
    }

    /// Stops `absent`, empties the disk of `wiped`, and ends the partition.
    fn lose_savers(&mut self, keeps_run_file: bool) {
        let Self { ref mut fleet, absent, wiped, .. } = *self;
        fleet.kill_relay(absent);
        fleet.wipe_relay(wiped);
        if !keeps_run_file {
            fleet.run_records.insert(wiped, RunRecord::default());
        }
        fleet.network.heal_links();
        fleet.start_relay(wiped);
        fleet.wait_until(|fleet| fleet.get_node(wiped).get_linked_relay_count() == fleet.hosts.len() - 1);
        fleet.network.run_for(Duration::from_millis(100));
    }

    /// Requires that `remove-relay` keeps waiting for `absent`, and that its return brings the third post. If the save
    /// `is_counted`, the tangle must not be current before that.
    #[track_caller]
    fn assert_post_is_protected(self, is_counted: bool) {
        let (Self { mut fleet, absent, third, .. }, tangle) = (self, get_tangle(0));
        for _ in 0..200 {
            fleet.network.run_for(Duration::from_millis(100));
            assert_eq!(fleet.get_status(third).details.irreplaceable_relays, [fleet.keys[absent]]);
            assert!(!is_counted || !fleet.is_current(third, &tangle));
        }
        fleet.network.heal_links();
        if !fleet.network.is_running(fleet.hosts[absent]) {
            fleet.start_relay(absent);
        }
        fleet.wait_until(|fleet| is_counted || fleet.get_post_count(third, &tangle) == 3);
        fleet.wait_until_current(third, &tangle, 3);
        fleet.wait_until(|fleet| fleet.get_status(third).details.irreplaceable_relays.is_empty());
    }
}

#[test]
fn an_unseen_run_before_a_new_disk_or_machine_loses_no_post() {
    for keeps_run_file in [true, false] {
        let mut fixture = Fixture::start(5);
        let Fixture { ref mut fleet, absent, wiped, .. } = fixture;
        fleet.partition_relays(&[absent]);
        fleet.network.run_for(FAULT_INTERVAL);
        fleet.kill_relay(wiped);
        fleet.network.run_for(FAULT_INTERVAL);
        fleet.network.heal_links();
        fleet.partition_relays(&[absent, wiped]);
        fleet.start_relay(wiped);
        fleet.network.run_for(FAULT_INTERVAL);
        fixture.save_post();
        fixture.lose_savers(keeps_run_file);
        fixture.assert_post_is_protected(false);
    }
}

/// The post is saved before the returned home is included, or a moment after that.
#[test]
fn a_return_during_a_cut_that_does_not_time_out_loses_no_post() {
    for (keeps_run_file, delay_ms) in
        [true, false].into_iter().flat_map(|keeps| [0, 50, 200, 800].map(|ms| (keeps, ms)))
    {
        let mut fixture = Fixture::start(3);
        let Fixture { ref mut fleet, absent, wiped, third } = fixture;
        fleet.kill_relay(absent);
        fleet.network.run_for(FAULT_INTERVAL);
        fleet.partition_relays(&[third]);
        fleet.start_relay(absent);
        fleet.network.run_for(Duration::from_millis(delay_ms));
        fixture.save_post();
        let is_counted = fixture.fleet.is_save_counted(&[absent, wiped], &get_tangle(0));
        fixture.lose_savers(keeps_run_file);
        if is_counted {
            fixture.fleet.assert_never_current(&[wiped, third], &get_tangle(0));
        }
        fixture.assert_post_is_protected(is_counted);
    }
}

/// One home runs on an empty volume, and saves a post with the absent one while the third home reaches neither. It then
/// returns to its own volume, with a read-only run file throughout, or with none.
#[test]
fn a_read_only_or_missing_run_file_hides_no_run_on_another_volume() {
    for is_read_only in [true, false] {
        let mut fixture = Fixture::start(5);
        let Fixture { ref mut fleet, absent, wiped, .. } = fixture;
        fleet.kill_relay(absent);
        fleet.network.run_for(FAULT_INTERVAL);
        let own_volume = fleet.disks[wiped].clone();
        fleet.wipe_relay(wiped);
        if is_read_only {
            fleet.read_only_run_records.insert(wiped, fleet.run_records.remove(&wiped).unwrap());
        }
        fleet.network.run_for(FAULT_INTERVAL);
        fleet.partition_relays(&[absent, wiped]);
        [absent, wiped].into_iter().for_each(|home| fleet.start_relay(home));
        fleet.network.run_for(EXCLUSION_TIME);
        fleet.save_posts(&[wiped, absent], create_posts(0, &[1, 2]));
        [absent, wiped].into_iter().for_each(|home| fleet.kill_relay(home));
        fleet.network.heal_links();
        fleet.disks[wiped] = own_volume;
        fleet.run_records.entry(wiped).and_modify(|record| *record = RunRecord::default());
        fleet.start_relay(wiped);
        fleet.network.run_for(EXCLUSION_TIME);
        fixture.assert_post_is_protected(false);
    }
}

#[test]
fn a_home_that_returns_empty_before_its_partner_times_out_loses_no_post() {
    let mut fixture = Fixture::start(5);
    let Fixture { ref mut fleet, absent, wiped, .. } = fixture;
    fleet.kill_relay(wiped);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.partition_relays(&[absent, wiped]);
    fleet.start_relay(wiped);
    fixture.save_post();
    let fleet = &mut fixture.fleet;
    fleet.wipe_relay(wiped);
    fleet.network.heal_links();
    fleet.partition_relays(&[absent]);
    fleet.start_relay(wiped);
    fleet.network.run_for(FAULT_INTERVAL);
    fixture.assert_post_is_protected(false);
}

/// A gateway that still counts on two acting stores passes on no receipt, so the second upload waits for its timeouts.
#[test]
fn separate_uploads_to_an_absent_home_and_a_briefly_cut_one_lose_no_post() {
    let mut fixture = Fixture::start(3);
    let Fixture { ref mut fleet, absent, wiped, .. } = fixture;
    fleet.partition_relays(&[absent]);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.save_posts(&[absent], create_posts(0, &[1, 2]));
    fleet.partition_relays(&[wiped]);
    fleet.wait_until(|fleet| fleet.get_node(wiped).get_linked_relay_count() == 1);
    fixture.save_post();
    fixture.lose_savers(true);
    fixture.assert_post_is_protected(false);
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
    fleet.wait_until(|fleet| fleet.get_status(third).fleet.unwrap().leader.is_some());
    // `absent` and the lost store may have saved a post in views that `third` lacks.
    fleet.assert_never_current(&[wiped, third], &tangle);
    fleet.remove_relay(absent);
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
    [5, 7].into_iter().for_each(replace_disks_beside_two_absent_homes);
}

fn replace_disks_beside_two_absent_homes(relay_count: usize) {
    let (Fixture { mut fleet, absent, wiped: second_absent, third }, tangle) =
        (Fixture::start(relay_count), get_tangle(0));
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

/// Each relay hangs in turn, so one of them is the leader. The delays vary the phase of the heartbeats.
#[test]
fn a_disk_that_is_lost_two_seconds_after_a_home_hangs_blocks_no_feed() {
    for (hung, delay_ms) in (0..3).flat_map(|index| (0..500).step_by(100).map(move |delay_ms| (index, delay_ms))) {
        let (Fixture { mut fleet, .. }, wiped) = (Fixture::start(3), (hung + 1) % 3);
        fleet.network.run_for(Duration::from_millis(delay_ms));
        fleet.network.set_paused(fleet.hosts[hung], true);
        fleet.network.run_for(Duration::from_millis(1900));
        fleet.wipe_relay(wiped);
        fleet.start_relay(wiped);
        fleet.wait_until_current(wiped, &get_tangle(0), 2);
    }
}
