//! Restarts during an absence: what a relay that ran throughout attests, and what it must not.

use super::perform_actions;
use super::world::Action::{self, Add, Cut, Save, Start, Stop, WaitMs, Wipe};
use super::world::World;
use crate::fleet::{create_posts, get_tangle};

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
fn no_witness_covers_an_absent_home_that_ran_during_the_restart() {
    assert!(!becomes_current(&[ABSENCE, &[Stop(2), Start(0), Save, Stop(0), WaitMs(4000), Wipe(1), Start(2)]]));
}

#[test]
fn no_witness_covers_a_home_that_met_the_absent_one_behind_a_cut() {
    let hidden_save = [Stop(2), Cut(0b11), Start(0), WaitMs(4000), Stop(3), Stop(4), Save];
    assert!(!becomes_current(&[ABSENCE, &hidden_save, &[Stop(0), Wipe(1), Cut(0), Start(2), Start(3), Start(4)]]));
    assert!(!becomes_current(&[ABSENCE, &hidden_save[..4], &[Stop(0), Wipe(1), Cut(0), Start(2)]]));
}

#[test]
fn an_added_relay_catches_up_from_a_restarted_home_while_the_third_stays_absent() {
    let restarts = [Add, Start(5), WaitMs(1000), Stop(5), WaitMs(4000), Stop(3), Start(3), WaitMs(1000), Start(5)];
    assert!(becomes_current(&[ABSENCE, &restarts]));
}

/// An expected failure: journal/bugs/absence-and-second-fault-block-currentness.md.
#[test]
#[should_panic(expected = "assertion failed: becomes_current")]
fn an_added_relay_catches_up_after_all_of_its_witnesses_have_restarted() {
    let (stops, starts) = ([1, 2, 3, 4, 5].map(Stop), [1, 2, 3, 4, 5].map(Start));
    assert!(becomes_current(&[ABSENCE, &[Add, Start(5), WaitMs(1000)], &stops, &starts]));
}

#[test]
fn a_snapshot_of_an_added_relay_keeps_no_witness_report() {
    let (mut world, stops) = (World::start(5), [5, 1, 2, 3, 4].map(Stop));
    perform_actions(&mut world, &[ABSENCE, &[Add, Start(5), WaitMs(1000)], &stops].concat()).unwrap();
    let fleet = &mut world.fleet;
    let (disk, run_record) = (fleet.disks[5].copy_contents(), fleet.run_records[&5].clone());
    let is_shared =
        |&index: &usize| [0, 5].iter().all(|home| fleet.rank_relays(&get_tangle(index))[..3].contains(home));
    let tangle_index = (100..).find(is_shared).unwrap();
    [0, 5].into_iter().for_each(|home| fleet.start_relay(home));
    fleet.save_posts(&[5, 0], create_posts(tangle_index, &[1]));
    [0, 5].into_iter().for_each(|home| fleet.kill_relay(home));
    fleet.disks[5] = disk.into();
    fleet.run_records.insert(5, run_record);
    (1..=5).for_each(|index| fleet.start_relay(index));
    fleet.insert_posts(5, create_posts(tangle_index, &[]));
    fleet.assert_never_current(&[5], &get_tangle(tangle_index));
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

#[test]
fn no_witness_covers_a_home_that_ran_unseen_while_a_majority_was_down() {
    for keeps_run_file in [false, true] {
        let mut world = World::start(5);
        let unseen_run = [Stop(2), Stop(1), WaitMs(4000), Cut(0b11000), Start(0), Start(1), Save, Stop(0), Stop(1)];
        perform_actions(&mut world, &[ABSENCE, &unseen_run].concat()).unwrap();
        if !keeps_run_file {
            world.fleet.run_records.insert(1, Default::default());
        }
        perform_actions(&mut world, &[Cut(0), Wipe(1), Start(2), WaitMs(20_000)]).unwrap();
        assert!(world.check_liveness().unwrap_err().contains("are not current"));
    }
}
