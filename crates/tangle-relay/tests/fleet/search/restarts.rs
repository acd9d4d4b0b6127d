//! Restarts, new disks and additions while a relay stays absent.

use super::perform_actions;
use super::world::Action::{self, Add, Cut, Save, Start, Stop, WaitMs, Wipe};
use super::world::World;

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
