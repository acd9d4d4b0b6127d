//! A home that loses its store while another one is absent: what the third concludes from the run file.

use std::time::Duration;

use tangle_relay::RunRecord;

use crate::fleet::{Fleet, create_posts, get_tangle};

/// Longer than the connection timeout and the window of a joint loss.
const FAULT_INTERVAL: Duration = Duration::from_secs(8);

fn wait_for_suspension(fleet: &mut Fleet) {
    fleet.network.run_for(tangle_relay::RelayOptions::default().substitute_delay + 2 * FAULT_INTERVAL);
}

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
        let mut fleet = Fleet::create(relay_count);
        fleet.run_records.extend((0..relay_count).map(|index| (index, Default::default())));
        fleet.start_relays();
        let [absent, wiped, third, ..] = fleet.rank_relays(&get_tangle(0))[..] else { unreachable!() };
        fleet.save_posts(&[absent, wiped, third], create_posts(0, &[1]));
        fleet.wait_until_current(third, &get_tangle(0), 2);
        Self { fleet, absent, wiped, third }
    }

    /// Saves a post on `absent` and `wiped`, stops the former, empties the latter's disk, and ends the partition.
    fn assert_unseen_save_is_awaited(self, keeps_run_file: bool) {
        let (Self { mut fleet, absent, wiped, third }, tangle) = (self, get_tangle(0));
        fleet.insert_posts(wiped, create_posts(0, &[1, 2]));
        fleet.wait_until(|fleet| [wiped, absent].iter().all(|&home| fleet.get_post_count(home, &tangle) == 3));
        fleet.kill_relay(absent);
        fleet.wipe_relay(wiped);
        if !keeps_run_file {
            fleet.run_records.insert(wiped, Default::default());
        }
        fleet.network.heal_links();
        fleet.start_relay(wiped);
        // A read needs the vote of `wiped`, which follows its run report.
        fleet.wait_until(|fleet| fleet.get_node(wiped).get_linked_relay_count() == fleet.hosts.len() - 1);
        fleet.network.run_for(Duration::from_millis(100));
        fleet.assert_never_current(&[wiped, third], &tangle);
        // With more relays, those that have missed `absent` throughout are a majority, and suspend it.
        if fleet.hosts.len() == 3 {
            wait_for_suspension(&mut fleet);
            fleet.assert_never_current(&[wiped, third], &tangle);
        }
        assert_eq!(fleet.get_status(third).details.irreplaceable_relays, [fleet.keys[absent]]);
        fleet.start_relay(absent);
        fleet.wait_until_current(third, &tangle, 3);
    }
}

#[test]
fn an_unseen_run_before_a_new_disk_or_machine_hides_no_post() {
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
        fixture.assert_unseen_save_is_awaited(keeps_run_file);
    }
}

#[test]
fn a_return_during_a_cut_that_does_not_time_out_hides_no_post() {
    for keeps_run_file in [true, false] {
        let mut fixture = Fixture::start(3);
        let Fixture { ref mut fleet, absent, third, .. } = fixture;
        fleet.kill_relay(absent);
        fleet.network.run_for(FAULT_INTERVAL);
        fleet.partition_relays(&[third]);
        fleet.start_relay(absent);
        fixture.assert_unseen_save_is_awaited(keeps_run_file);
    }
}

/// One home runs on an empty volume, and saves a post with the absent one while the third home reaches neither. It then
/// returns to its own volume, with `read_only_record` as its run file throughout, or else with none.
fn assert_run_on_other_volume_is_awaited(fixture: Fixture, read_only_record: Option<RunRecord>) {
    let (Fixture { mut fleet, absent, wiped, third }, tangle) = (fixture, get_tangle(0));
    fleet.read_only_run_records.extend(read_only_record.map(|record| (wiped, record)));
    fleet.kill_relay(absent);
    fleet.network.run_for(FAULT_INTERVAL);
    let own_volume = fleet.disks[wiped].clone();
    fleet.wipe_relay(wiped);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.partition_relays(&[absent, wiped]);
    [absent, wiped].into_iter().for_each(|home| fleet.start_relay(home));
    fleet.save_posts(&[wiped, absent], create_posts(0, &[1, 2]));
    [absent, wiped].into_iter().for_each(|home| fleet.kill_relay(home));
    fleet.network.heal_links();
    fleet.disks[wiped] = own_volume;
    fleet.run_records.entry(wiped).and_modify(|record| *record = RunRecord::default());
    fleet.start_relay(wiped);
    // A read needs the vote of `wiped`, which follows its run report.
    fleet.wait_until(|fleet| fleet.get_node(wiped).get_linked_relay_count() == fleet.hosts.len() - 1);
    fleet.network.run_for(Duration::from_millis(100));
    fleet.assert_never_current(&[wiped, third], &tangle);
    fleet.start_relay(absent);
    fleet.wait_until_current(third, &tangle, 3);
}

#[test]
fn a_read_only_run_file_hides_no_run_on_another_volume() {
    let mut fixture = Fixture::start(5);
    let record = fixture.fleet.run_records.remove(&fixture.wiped);
    assert_run_on_other_volume_is_awaited(fixture, record);
}

#[test]
fn a_missing_run_file_hides_no_run_on_another_volume() {
    assert_run_on_other_volume_is_awaited(Fixture::start(5), None);
}

#[test]
fn a_home_that_returns_empty_before_its_partner_times_out_hides_no_post() {
    let (Fixture { mut fleet, absent, wiped, third }, tangle) = (Fixture::start(5), get_tangle(0));
    fleet.kill_relay(wiped);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.partition_relays(&[absent, wiped]);
    fleet.start_relay(wiped);
    fleet.insert_posts(wiped, create_posts(0, &[1, 2]));
    fleet.wait_until(|fleet| [wiped, absent].iter().all(|&home| fleet.get_post_count(home, &tangle) == 3));
    fleet.wipe_relay(wiped);
    fleet.network.heal_links();
    fleet.partition_relays(&[absent]);
    fleet.start_relay(wiped);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.assert_never_current(&[wiped, third], &tangle);
    fleet.network.heal_links();
    fleet.wait_until_current(third, &tangle, 3);
}

/// An expected failure: journal/bugs/currentness-misses-unseen-saves.md.
#[test]
#[should_panic(expected = "the condition is false at")]
fn separate_uploads_to_an_absent_home_and_a_briefly_cut_one_hide_no_post() {
    let mut fixture = Fixture::start(3);
    let Fixture { ref mut fleet, absent, wiped, .. } = fixture;
    fleet.partition_relays(&[absent]);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.save_posts(&[absent], create_posts(0, &[1, 2]));
    fleet.partition_relays(&[wiped]);
    fixture.assert_unseen_save_is_awaited(true);
}

#[test]
fn a_new_disk_and_a_restart_after_it_do_not_block_currentness() {
    let (Fixture { mut fleet, absent, wiped, third }, tangle) = (Fixture::start(3), get_tangle(0));
    fleet.kill_relay(absent);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.wipe_relay(wiped);
    fleet.start_relay(wiped);
    fleet.wait_until_current(wiped, &tangle, 2);
    fleet.kill_relay(wiped);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.start_relay(wiped);
    fleet.wait_until_current(third, &tangle, 2);
    fleet.assert_during(FAULT_INTERVAL, |fleet| fleet.is_current(third, &tangle));
}

#[test]
fn a_suspension_among_three_relays_ends_the_wait_after_a_silent_home_gets_a_new_disk() {
    let Fixture { mut fleet, absent, wiped, .. } = Fixture::start(3);
    fleet.kill_relay(absent);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.network.set_paused(fleet.hosts[wiped], true);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.wipe_relay(wiped);
    fleet.start_relay(wiped);
    wait_for_suspension(&mut fleet);
    fleet.wait_until_current(wiped, &get_tangle(0), 2);
}

#[test]
fn a_suspended_home_that_returns_to_a_majority_hides_no_post() {
    let mut fixture = Fixture::start(3);
    let Fixture { ref mut fleet, absent, third, .. } = fixture;
    fleet.kill_relay(absent);
    wait_for_suspension(fleet);
    fleet.partition_relays(&[third]);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.start_relay(absent);
    fixture.assert_unseen_save_is_awaited(true);
}

#[test]
fn a_second_new_disk_does_not_make_a_witness_of_a_home_that_ran_unseen() {
    let (Fixture { mut fleet, absent, wiped, third }, tangle) = (Fixture::start(3), get_tangle(0));
    fleet.kill_relay(absent);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.partition_relays(&[third]);
    fleet.start_relay(absent);
    fleet.insert_posts(wiped, create_posts(0, &[1, 2]));
    fleet.wait_until(|fleet| [wiped, absent].iter().all(|&home| fleet.get_post_count(home, &tangle) == 3));
    fleet.kill_relay(absent);
    fleet.wipe_relay(wiped);
    fleet.network.heal_links();
    fleet.start_relay(wiped);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.network.set_paused(fleet.hosts[wiped], true);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.wipe_relay(wiped);
    fleet.start_relay(wiped);
    wait_for_suspension(&mut fleet);
    fleet.assert_never_current(&[wiped, third], &tangle);
    fleet.start_relay(absent);
    fleet.wait_until_current(third, &tangle, 3);
}

/// An expected failure: journal/bugs/new-disks-end-suspension.md.
#[test]
#[should_panic(expected = "the last home is not current after the last new disk")]
fn new_disks_end_suspension() {
    let (Fixture { mut fleet, absent, wiped: second_absent, third }, tangle) = (Fixture::start(5), get_tangle(0));
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.kill_relay(absent);
    fleet.network.run_for(FAULT_INTERVAL);
    fleet.kill_relay(second_absent);
    for (index, label) in fleet.rank_relays(&tangle).into_iter().skip(3).zip(["first", "last"]) {
        fleet.wipe_relay(index);
        fleet.start_relay(index);
        wait_for_suspension(&mut fleet);
        assert!(fleet.is_current(third, &tangle), "the last home is not current after the {label} new disk");
    }
}

/// A relay is added while one is suspended and another has lost its disk. Requires that the two become current.
fn assert_current_after_addition_and_new_disk(are_witnesses_restarted: bool) {
    let Fixture { mut fleet, absent, wiped, .. } = Fixture::start(5);
    fleet.kill_relay(absent);
    wait_for_suspension(&mut fleet);
    fleet.wipe_relay(wiped);
    let added = fleet.add_stopped_relay(&Vec::from_iter(0..5));
    for index in (0..5).filter(|index| are_witnesses_restarted && ![absent, wiped].contains(index)) {
        fleet.network.run_for(FAULT_INTERVAL);
        fleet.kill_relay(index);
        fleet.start_relay(index);
    }
    [wiped, added].into_iter().for_each(|index| fleet.start_relay(index));
    fleet.network.run_for(4 * FAULT_INTERVAL);
    let has_homes =
        |tangle: &_| [absent, wiped, added].iter().all(|home| fleet.rank_relays(tangle)[..3].contains(home));
    let tangle = (0..).map(get_tangle).find(has_homes).unwrap();
    assert!(fleet.is_current(added, &tangle) && fleet.is_current(wiped, &tangle), "the two new stores are not current");
}

#[test]
fn an_added_relay_and_a_new_disk_become_current_beside_a_suspended_relay() {
    assert_current_after_addition_and_new_disk(false);
}

/// An expected failure: journal/bugs/absence-and-second-fault-block-currentness.md.
#[test]
#[should_panic(expected = "the two new stores are not current")]
fn an_added_relay_and_a_new_disk_become_current_beside_a_suspended_relay_without_witnesses() {
    assert_current_after_addition_and_new_disk(true);
}

/// An expected failure: journal/bugs/new-disks-end-suspension.md.
#[test]
#[should_panic(expected = "new disk 3 of 3 is incomplete")]
fn a_new_disk_becomes_complete_if_only_one_relay_remembers_the_suspended_one() {
    let Fixture { mut fleet, absent, third, .. } = Fixture::start(5);
    fleet.kill_relay(absent);
    wait_for_suspension(&mut fleet);
    for (number, index) in (1..).zip((0..5).filter(|index| ![absent, third].contains(index))) {
        fleet.kill_relay(third);
        fleet.wipe_relay(index);
        fleet.run_records.insert(index, RunRecord::default());
        [third, index].into_iter().for_each(|index| fleet.start_relay(index));
        fleet.network.run_for(4 * FAULT_INTERVAL);
        assert!(fleet.get_status(index).is_store_complete, "new disk {number} of 3 is incomplete");
    }
}
