//! A search over sequences of faults and roster changes for a wrong or a missing `is_current`.
//!
//! `TANGLE_SEARCH_SEEDS=START..END` selects other sequences than the test suite's sample.

mod exhaustive;
mod restarts;
mod saves;
mod world;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::saves::SaveCounts;
use self::world::{Action, World};
use crate::fleet::{Fleet, create_posts, get_tangle};

const SAMPLE_SEEDS: std::ops::Range<u64> = 0..100;
const ACTION_COUNT: usize = 40;
const MIN_HOME_SAVES_PER_SEED: u64 = 50;
/// Of the saves by two homes on the larger side. The others meet a new store or an excluded one without a quorum.
const MIN_COUNTED_PERCENT: u64 = 80;

/// Performs those of `actions` that are allowed.
fn perform_actions(world: &mut World, actions: &[Action]) -> Result<(), String> {
    actions.iter().try_for_each(|&action| if world.is_allowed(action) { world.perform_action(action) } else { Ok(()) })
}

/// Lets all relays return. Each tangle must then become current.
fn check_recovery(mut world: World) -> Result<SaveCounts, String> {
    perform_actions(&mut world, &[Action::WaitMs(5000)])?;
    world.check_removals()?;
    perform_actions(&mut world, &Vec::from_iter([Action::Cut(0)].into_iter().chain((0..7).map(Action::Start))))?;
    world.distribute_roster();
    world.check_liveness().map(|()| world.counts)
}

fn run_actions(relay_count: usize, actions: &[Action]) -> Result<SaveCounts, String> {
    let mut world = World::start(relay_count);
    perform_actions(&mut world, actions)?;
    check_recovery(world)
}

/// Saves posts while one relay is down, and starts it once two others are down or have lost their disks.
fn hide_posts(rng: &mut ChaCha8Rng, host_count: usize) -> Vec<Action> {
    let [absent, first, second] = [(); 3].map(|()| rng.random_range(0..host_count));
    let mut actions: Vec<_> = (0..host_count).map(Action::Start).collect();
    actions.extend([
        Action::WaitMs(500),
        Action::Stop(absent),
        Action::Save,
        Action::Stop(first),
        Action::Stop(second),
    ]);
    actions.push(Action::Start(absent));
    actions.extend(rng.random_bool(0.5).then_some(Action::Wipe(second)));
    actions
}

fn generate_actions(seed: u64) -> (usize, Vec<Action>) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let relay_count = [1, 2, 3, 3, 4, 4, 4, 5, 5, 5][seed as usize % 10];
    let (mut actions, mut host_count, mut drained) = (Vec::new(), relay_count, Vec::new());
    while actions.len() < ACTION_COUNT {
        let index = rng.random_range(0..host_count);
        let drained_index = drained.last().copied().filter(|_| rng.random_bool(0.8)).unwrap_or(index);
        let kind = rng.random_range(0..26);
        if kind >= 20 {
            actions.extend(hide_posts(&mut rng, host_count));
        }
        // Half of the time, a roster change follows at once.
        match if kind < 20 { kind } else { rng.random_range(13..25) } {
            0..3 => actions.extend([Action::Stop(index), Action::Save]),
            3..6 => {
                let is_running: Vec<_> = (0..host_count).map(|_| rng.random_bool(0.6)).collect();
                actions.extend((0..host_count).filter(|&index| !is_running[index]).map(Action::Stop));
                actions.extend((0..host_count).filter(|&index| is_running[index]).map(Action::Start));
            }
            6 => actions.push(Action::Start(index)),
            7 | 8 => actions.push(Action::Wipe(index)),
            9 => actions.push(Action::Restore(index)),
            10 | 11 => actions.extend([Action::Cut(rng.random_range(0..1 << host_count)), Action::Save]),
            12 => actions.push(Action::Cut(0)),
            13 | 14 if host_count < 7 => {
                actions.push(Action::Add);
                actions.extend(rng.random_bool(0.8).then_some(Action::Start(host_count)));
                host_count += 1;
            }
            15 | 16 => {
                actions.push(Action::Drain(index));
                drained.push(index);
            }
            17 => actions.push(Action::Cancel(drained_index)),
            18 => actions.push(Action::Remove(drained_index)),
            19 => actions.push(Action::Save),
            _ => {}
        }
        actions.extend(rng.random_bool(0.5).then(|| Action::WaitMs([1000, 4000][rng.random_range(0..2)])));
    }
    (relay_count, actions)
}

/// Removes single actions for as long as the sequence still fails.
fn reduce_actions(relay_count: usize, mut actions: Vec<Action>) -> Vec<Action> {
    for index in (0..actions.len()).rev() {
        let removed = actions.remove(index);
        if run_actions(relay_count, &actions).is_ok() {
            actions.insert(index, removed);
        }
    }
    actions
}

#[test]
fn no_sequence_of_faults_and_roster_changes_makes_is_current_wrong() {
    let seeds = std::env::var("TANGLE_SEARCH_SEEDS").map_or(SAMPLE_SEEDS, |text| {
        let (start, end) = text.split_once("..").expect("TANGLE_SEARCH_SEEDS must be START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let (mut home_save_count, mut stamped_count) = (0, 0);
    let failed_seeds = seeds.clone().filter(|&seed| {
        let (relay_count, actions) = generate_actions(seed);
        if let Ok(counts) = run_actions(relay_count, &actions) {
            (home_save_count, stamped_count) =
                (home_save_count + counts.home_save_count, stamped_count + counts.stamped_count);
            return false;
        }
        let actions = reduce_actions(relay_count, actions);
        println!("seed {seed}: {relay_count} relays, {actions:?}: {}", run_actions(relay_count, &actions).unwrap_err());
        true
    });
    assert_eq!(failed_seeds.collect::<Vec<_>>(), Vec::<u64>::new());
    println!("{stamped_count} of {home_save_count} saves by two homes count");
    assert!(home_save_count >= MIN_HOME_SAVES_PER_SEED * seeds.count() as u64);
    assert!(100 * stamped_count >= MIN_COUNTED_PERCENT * home_save_count);
}

#[test]
fn two_additions_two_drains_and_a_new_disk_hide_no_post() {
    use Action::{Add, Drain, Save, Start, Stop, WaitMs, Wipe};
    let setup = [Add, Add, Start(5), WaitMs(4000), Stop(1), Save];
    let faults = [Stop(2), Stop(5), Stop(3), Wipe(2), Start(1), Start(4), WaitMs(1000), Drain(3), Drain(1)];
    run_actions(4, &[&setup[..], &faults].concat()).unwrap();
}

/// An expected failure: a limit in docs/specification/currentness.md.
#[test]
#[should_panic(expected = "the condition is false at")]
fn a_snapshot_of_a_whole_machine_hides_no_post() {
    let mut fleet = Fleet::start(3);
    fleet.kill_relay(2);
    let snapshot = fleet.disks[0].copy_contents();
    fleet.save_posts(&[0, 1], create_posts(0, &[1]));
    (0..2).for_each(|index| fleet.kill_relay(index));
    fleet.disks[0] = snapshot.into();
    [0, 2].into_iter().for_each(|index| fleet.start_relay(index));
    fleet.assert_never_current(&[0, 2], &get_tangle(0));
}

#[test]
fn a_first_relay_on_a_new_machine_hides_no_post() {
    use Action::{Add, Save, Start, Stop, WaitMs, Wipe};
    let mut world = World::start(1);
    let setup = [Add, Start(1), Add, Start(2), WaitMs(4000), Save, Stop(1), Stop(2), Stop(0)];
    assert!(perform_actions(&mut world, &setup).is_ok());
    world.fleet.run_records.insert(0, Default::default());
    perform_actions(&mut world, &[Wipe(0), WaitMs(4000), Wipe(0), WaitMs(4000)]).unwrap();
    check_recovery(world).unwrap();
}

#[test]
fn two_acting_homes_stay_current_without_the_quorum_of_the_log() {
    let (mut fleet, tangle) = (Fleet::start(5), get_tangle(0));
    let relays = fleet.rank_relays(&tangle);
    fleet.save_posts(&relays[..3], create_posts(0, &[1]));
    relays[2..].iter().for_each(|&index| fleet.kill_relay(index));
    fleet.network.run_for(std::time::Duration::from_secs(20));
    assert_eq!(fleet.get_status(relays[0]).fleet.unwrap().leader, None);
    let (author, feeds) = fleet.start_author(30);
    fleet.wait_until_current(relays[0], &tangle, 2);
    for feed in feeds {
        let is_acting_pair = relays[..2].iter().all(|relay| fleet.rank_relays(&feed)[..3].contains(relay));
        assert_eq!(fleet.get_device(author).is_tangle_current(&feed), is_acting_pair);
    }
}

/// An expected failure: a limit in docs/specification/currentness.md.
#[test]
#[should_panic(expected = "the condition is false after")]
fn a_feed_is_current_after_two_homes_vanish_together() {
    let (mut fleet, tangle) = (Fleet::start(5), get_tangle(0));
    let homes = fleet.rank_relays(&tangle);
    homes[..2].iter().for_each(|&home| fleet.kill_relay(home));
    fleet.network.run_for(std::time::Duration::from_secs(1));
    fleet.wait_until_current(homes[2], &tangle, 0);
}

#[test]
fn two_homes_that_stop_during_a_short_cut_hide_no_post() {
    use Action::{Cut, Save, Start, Stop, WaitMs, Wipe};
    let faults = [Start(0), Save, Stop(0), Wipe(3), Cut(0)];
    for history in
        [&[Wipe(2), Stop(4), Save, Save, Wipe(4), Cut(25)][..], &[WaitMs(1000), Stop(4), Save, Save, Wipe(4), Cut(25)]]
    {
        run_actions(5, &[history, &faults].concat()).unwrap();
    }
}

/// Each `post_count` changes the random choice of the packets that the kills lose.
#[test]
fn a_home_does_not_vouch_for_two_others_whose_last_frames_it_lost() {
    for post_count in 2..22 {
        let (mut fleet, tangle, labels) = (Fleet::start(3), get_tangle(0), Vec::from_iter(0..u64::from(post_count)));
        fleet.save_posts(&[0, 1, 2], create_posts(0, &labels[1..]));
        fleet.wait_until_current(2, &tangle, post_count);
        fleet.partition_relays(&[2]);
        fleet.insert_posts(0, create_posts(0, &labels));
        fleet.wait_until(|fleet| fleet.get_post_count(1, &tangle) > post_count);
        fleet.kill_relay(0);
        fleet.wipe_relay(1);
        fleet.network.heal_links();
        fleet.start_relay(1);
        fleet.network.run_for(std::time::Duration::from_secs(5));
        assert!(!fleet.is_current(2, &tangle) || fleet.get_post_count(2, &tangle) > post_count);
    }
}

#[test]
fn an_absent_home_that_runs_only_during_a_short_cut_hides_no_post() {
    use Action::{Cut, Save, Start, Stop, WaitMs, Wipe};
    run_actions(5, &[Stop(0), WaitMs(4000), Wipe(4), Cut(25), Save, Start(0), Save, Stop(0), Wipe(3), Cut(0)]).unwrap();
}

#[test]
fn a_relay_that_returns_from_a_drain_is_not_settled_by_an_empty_one() {
    use Action::{Cancel, Drain, Save, Start, Stop, WaitMs, Wipe};
    run_actions(5, &[Drain(4), Stop(3), Save, Stop(2), Start(3), Wipe(0), WaitMs(4000), Cancel(4)]).unwrap();
}

#[test]
fn an_empty_store_is_not_complete_for_having_had_a_roster_of_one() {
    use Action::{Add, Save, Start, Stop, Wipe};
    run_actions(1, &[Add, Start(1), Wipe(0), Add, Start(2), Stop(1), Save, Stop(2), Start(1), Wipe(0)]).unwrap();
}

#[test]
fn an_added_relay_that_stops_does_not_hide_the_partner_of_an_empty_one() {
    use Action::{Add, Save, Start, Stop, WaitMs, Wipe};
    let actions = [Save, WaitMs(4000), Stop(2), Save, Stop(1), Start(2), Wipe(3), Add, Start(4), Stop(4)];
    run_actions(4, &actions).unwrap();
}

#[test]
fn a_restored_home_and_a_returning_one_hide_no_post() {
    use Action::{Cut, Restore, Save, Start, Stop, WaitMs};
    let setup = [Stop(0), Save, Stop(1), Stop(2), Start(0)];
    let faults = [Restore(1), Stop(0), Cut(4)].map(|action| [action, Save, WaitMs(4000)]);
    run_actions(5, &[&setup[..], faults.as_flattened()].concat()).unwrap();
}

#[test]
fn the_removal_of_a_drained_home_that_missed_a_post_hides_no_post() {
    use Action::{Drain, Remove, Restore, Save, Start, Stop, WaitMs, Wipe};
    let setup = [Stop(0), Save, Stop(1), Stop(2), Start(0)];
    for loss in [Wipe(1), Restore(1)] {
        let faults = [Drain(0), Remove(0), loss].map(|action| [action, Save, WaitMs(4000)]);
        run_actions(5, &[&setup[..], faults.as_flattened()].concat()).unwrap();
    }
}

#[test]
fn relays_with_two_rosters_of_one_version_are_not_current_until_the_next_version() {
    let mut fleet = Fleet::start(4);
    let (base_roster, tangles) = (fleet.roster.clone(), Vec::from_iter((0..8).map(get_tangle)));
    fleet.fill_relays(tangles.len());
    fleet.partition_relays(&[0, 1]);
    let unstarted = fleet.add_stopped_relay(&[0, 1]);
    fleet.roster = base_roster;
    let added = fleet.add_stopped_relay(&[2, 3]);
    fleet.start_relay(added);
    fleet.network.run_for(std::time::Duration::from_secs(5));
    fleet.network.heal_links();
    fleet.network.run_for(std::time::Duration::from_secs(5));

    let relays = [0, 1, 2, 3, added];
    tangles.iter().for_each(|tangle| fleet.assert_never_current(&relays, tangle));
    for index in relays {
        assert!(fleet.get_status(index).problem.unwrap().contains("two rosters have this version"));
    }
    fleet.roster.roster.record_removals([fleet.keys[unstarted]]);
    fleet.change_roster(|_| {});
    for tangle in &tangles {
        let home = fleet.rank_relays(tangle)[0];
        fleet.wait_until_current(home, tangle, 2);
    }
}

#[test]
fn a_home_that_missed_a_post_and_an_addition_hides_no_post() {
    use Action::{Add, Save, Start, Stop, WaitMs, Wipe};
    let setup = [Stop(0), Save, Stop(1), Stop(2), Start(0)];
    let faults = [Stop(0), Wipe(1), Add].map(|action| [action, Save, WaitMs(4000)]);
    run_actions(5, &[&setup[..], faults.as_flattened()].concat()).unwrap();
}

#[test]
fn a_drain_during_a_cut_hides_no_post_of_the_smaller_side() {
    use Action::{Cut, Drain, Save};
    run_actions(5, &[Save, Cut(3), Save, Drain(0), Save]).unwrap();
}

#[test]
fn a_home_whose_partner_has_a_later_view_is_not_current() {
    use Action::{Cut, Save, Start, Stop, WaitMs};
    let history = [Stop(0), Save, Stop(1), Stop(2), Start(0)];
    run_actions(5, &[&history[..], &[Cut(2), Save, WaitMs(4000), Start(1), Save, WaitMs(4000)]].concat()).unwrap();
}
