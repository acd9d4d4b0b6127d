//! Restarts, new disks and additions while a relay stays absent.

use super::perform_actions;
use super::world::Action::{self, Add, Cut, Save, Start, Stop, WaitMs, Wipe};
use super::world::World;
use crate::fleet::{CONVERGENCE_TIMEOUT, create_posts, get_tangle};

/// Panics if `actions` make `is_current` wrong. Tells whether all tangles then become current on their running homes.
fn becomes_current(actions: &[&[Action]]) -> bool {
    let mut world = World::start(5);
    perform_actions(&mut world, &actions.concat()).unwrap();
    let result = world.check_liveness();
    perform_actions(&mut world, &[WaitMs(20_000)]).unwrap();
    result.inspect_err(|error| assert!(error.contains("are not current"), "{error}")).is_ok()
}

const ABSENCE: &[Action] = &[Save, WaitMs(1000), Stop(0), WaitMs(4000), Save];

#[test]
fn a_restarted_home_refills_an_empty_one_while_the_third_stays_absent() {
    assert!(becomes_current(&[ABSENCE, &[Add, Start(5), WaitMs(5000), Stop(5), Wipe(1), Start(5)]]));
}

#[test]
fn no_home_is_current_without_one_that_was_included_during_its_restart() {
    let hidden_save = [Stop(2), WaitMs(4000), Start(0), WaitMs(4000), Save];
    assert!(!becomes_current(&[
        ABSENCE,
        &hidden_save,
        &[Stop(3), Stop(4), Stop(0), Wipe(1), Start(2), Start(3), Start(4)]
    ]));
}

#[test]
fn an_excluded_home_that_runs_behind_a_cut_blocks_nothing() {
    let unseen_run = [Stop(2), WaitMs(4000), Cut(0b1), Start(0), WaitMs(4000), Save, Stop(0), Cut(0)];
    assert!(becomes_current(&[ABSENCE, &unseen_run, &[Start(2), WaitMs(4000), Wipe(1)]]));
}

#[test]
fn an_added_relay_catches_up_from_a_restarted_home_while_the_third_stays_absent() {
    let restarts = [Add, Start(5), WaitMs(1000), Stop(5), WaitMs(4000), Stop(3), Start(3), WaitMs(1000), Start(5)];
    assert!(becomes_current(&[ABSENCE, &restarts]));
}

#[test]
fn an_added_relay_catches_up_after_all_other_relays_have_restarted() {
    let (stops, starts) = ([1, 2, 3, 4, 5].map(Stop), [1, 2, 3, 4, 5].map(Start));
    assert!(becomes_current(&[ABSENCE, &[Add, Start(5), WaitMs(1000)], &stops, &starts]));
}

#[test]
fn an_added_relay_on_a_new_machine_does_not_count_as_intact() {
    let mut world = World::start(5);
    perform_actions(&mut world, &[Add, Start(5), WaitMs(4000), Stop(3), Save, Stop(0), Stop(5), Start(3)]).unwrap();
    world.fleet.run_records.insert(5, Default::default());
    perform_actions(&mut world, &[Wipe(5), WaitMs(20_000)]).unwrap();
    assert!(world.check_liveness().unwrap_err().contains("are not current"));
}

#[test]
fn a_restarted_home_refills_an_empty_one_after_a_majority_was_down() {
    assert!(becomes_current(&[ABSENCE, &[Stop(2), Wipe(1), Start(2)]]));
}

/// Relay 0 is excluded, so its save with the added relay does not count. No restored state may make it count.
#[test]
fn a_snapshot_of_an_added_relay_makes_no_save_with_an_excluded_one_count() {
    let (mut world, stops) = (World::start(5), [5, 1, 2, 3, 4].map(Stop));
    perform_actions(&mut world, &[ABSENCE, &[Add, Start(5), WaitMs(1000)], &stops].concat()).unwrap();
    let fleet = &mut world.fleet;
    let (disk, run_record) = (fleet.disks[5].copy_contents(), fleet.run_records[&5].clone());
    let is_shared =
        |&index: &usize| [0, 5].iter().all(|home| fleet.rank_relays(&get_tangle(index))[..3].contains(home));
    let tangle_index = (100..).find(is_shared).unwrap();
    let tangle = get_tangle(tangle_index);
    [0, 5].into_iter().for_each(|home| fleet.start_relay(home));
    fleet.save_posts(&[5, 0], create_posts(tangle_index, &[1]));
    fleet.assert_during(CONVERGENCE_TIMEOUT, |fleet| !fleet.is_save_counted(&[0, 5], &tangle));
    [0, 5].into_iter().for_each(|home| fleet.kill_relay(home));
    fleet.disks[5] = disk.into();
    fleet.run_records.insert(5, run_record);
    (0..=5).for_each(|index| fleet.start_relay(index));
    fleet.wait_until(|fleet| fleet.get_post_count(5, &tangle) == 2 && fleet.is_current(5, &tangle));
}

/// Relay 0 is included first, so the save counts. The others are a majority again only after the snapshot's start.
#[test]
fn a_snapshot_of_an_added_relay_hides_no_post_that_another_relay_has_heard_of() {
    let mut world = World::start(5);
    perform_actions(&mut world, &[ABSENCE, &[Add, Start(5), Start(0), WaitMs(4000)]].concat()).unwrap();
    let fleet = &mut world.fleet;
    let is_shared =
        |&index: &usize| [0, 5].iter().all(|home| fleet.rank_relays(&get_tangle(index))[..3].contains(home));
    let tangle_index = (100..).find(is_shared).unwrap();
    let tangle = get_tangle(tangle_index);
    let third = fleet.rank_relays(&tangle).into_iter().find(|home| ![0, 5].contains(home)).unwrap();
    fleet.kill_and_exclude_relay(third);
    let (disk, run_record) = (fleet.disks[5].copy_contents(), fleet.run_records[&5].clone());
    fleet.save_posts(&[5, 0], create_posts(tangle_index, &[1]));
    assert!(fleet.is_save_counted(&[0, 5], &tangle));
    [0, 5].into_iter().for_each(|home| fleet.kill_relay(home));
    fleet.disks[5] = disk.into();
    fleet.run_records.insert(5, run_record);
    [third, 5].into_iter().for_each(|index| fleet.start_relay(index));
    fleet.assert_during(2 * CONVERGENCE_TIMEOUT, |fleet| {
        !fleet.is_current(5, &tangle) || fleet.get_post_count(5, &tangle) == 2
    });
}

/// The world requires that `remove-relay` waits for relay 0, which has the only copies.
#[test]
fn a_save_that_is_hidden_while_a_majority_is_down_is_not_lost() {
    let first_run = [Stop(2), Stop(1), WaitMs(4000), Cut(0b11000), Start(0), Start(1), Save, Stop(0), Stop(1)];
    let second_run = [Stop(2), Cut(0b11), Start(0), WaitMs(4000), Stop(3), Stop(4), Save, Stop(0), Stop(1)];
    for (unseen_run, keeps_run_file) in [first_run, second_run].into_iter().flat_map(|run| [(run, false), (run, true)])
    {
        let mut world = World::start(5);
        perform_actions(&mut world, &[ABSENCE, &unseen_run].concat()).unwrap();
        if !keeps_run_file {
            world.fleet.run_records.insert(1, Default::default());
        }
        perform_actions(&mut world, &[Cut(0), Wipe(1), Start(2), Start(3), Start(4), WaitMs(20_000)]).unwrap();
        assert!(world.check_removals().unwrap() > 0, "no post is on relay 0 alone");
        super::check_recovery(world).unwrap();
    }
}
