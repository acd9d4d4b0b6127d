//! Random walks over the model. `TANGLE_WALK_COUNT=N` sets their number.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::RelayInfo;
use tangle_fleet::{History, Member};

use crate::model::{Action, Bug, Model, Step};

const DEFAULT_WALK_COUNT: u64 = 1000;
/// The most walks after which a planted bug must have caused a stale read.
const MAX_DETECTION_WALK_COUNT: u64 = 20_000;
const STEP_COUNT: usize = 150;
const WEIGHTS: [(Action, f64); 18] = [
    (Action::Exclude, 3.0),
    (Action::Include, 3.0),
    (Action::Drain, 1.5),
    (Action::Remove, 0.2),
    (Action::Checkpoint, 5.0),
    (Action::Recover, 0.3),
    (Action::Wipe, 0.3),
    (Action::Backup, 0.5),
    (Action::Rollback, 0.2),
    (Action::Damage, 0.2),
    (Action::Adopt, 14.0),
    (Action::Publish, 2.0),
    (Action::Sign, 14.0),
    (Action::Copy, 20.0),
    (Action::Synchronize, 2.0),
    (Action::Delete, 4.0),
    (Action::BeginRead, 2.0),
    (Action::Vote, 8.0),
];
/// Added to [`WEIGHTS`]. Complete views matter only after several intervals with saves.
const COMPLETE_VIEW_WEIGHTS: [(Action, f64); 7] = [
    (Action::RecordCompleteView, 14.0),
    (Action::FetchCompleteView, 20.0),
    (Action::ForgetCopies, 1.0),
    (Action::Save, 8.0),
    (Action::Synchronize, 8.0),
    (Action::Exclude, 4.0),
    (Action::Include, 4.0),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum WalkKind {
    /// As the stores of release 5e1c89f8 do.
    WithoutCompleteViews,
    WithCompleteViews,
    WithoutCheckpoints,
    WithLostViews,
}

/// Each walk has its own weights, so that some relays are nearly absent and the log sometimes nearly stops.
fn generate_walk(seed: u64, kind: WalkKind) -> (usize, Vec<Step>) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let relay_count = [2, 3, 4, 4, 5, 5, 6][seed as usize % 7];
    let mut choices = Vec::new();
    let extra_weights = COMPLETE_VIEW_WEIGHTS.into_iter().filter(|_| kind != WalkKind::WithoutCompleteViews);
    let extra_weights =
        extra_weights.chain((kind == WalkKind::WithLostViews).then_some((Action::RecoverWithLostViews, 1.5)));
    let is_enabled =
        |(action, _): &(Action, f64)| (*action, kind) != (Action::Checkpoint, WalkKind::WithoutCheckpoints);
    for (action, weight) in WEIGHTS.into_iter().chain(extra_weights).filter(is_enabled) {
        let weight = weight * [0.2, 1.0, 2.0].choose(&mut rng).unwrap();
        choices
            .extend((0..relay_count).map(|relay| (action, relay, weight * [0.1, 1.0, 1.0].choose(&mut rng).unwrap())));
    }
    let draw_step = |_| {
        let &(action, relay, _) = choices.choose_weighted(&mut rng, |choice| choice.2).unwrap();
        (action, relay, rng.random_range(0..840))
    };
    let step_count = if kind == WalkKind::WithoutCompleteViews { STEP_COUNT } else { 2 * STEP_COUNT };
    (relay_count, (0..step_count).map(draw_step).collect())
}

/// Returns the final state, or `None` if a read was stale.
fn run_walk(relay_count: usize, steps: &[Step], bug: Option<Bug>) -> Option<Model> {
    let mut model = Model::new(relay_count, bug);
    (!steps.iter().any(|&step| model.apply_step(step))).then_some(model)
}

fn reduce_walk(relay_count: usize, mut steps: Vec<Step>) -> Vec<Step> {
    for index in (0..steps.len()).rev() {
        let step = steps.remove(index);
        if run_walk(relay_count, &steps, None).is_some() {
            steps.insert(index, step);
        }
    }
    steps
}

fn get_walk_count() -> u64 {
    std::env::var("TANGLE_WALK_COUNT").map_or(DEFAULT_WALK_COUNT, |text| text.parse().unwrap())
}

fn check_walks(kind: WalkKind, walk_count: u64) {
    let (mut read_count, mut gap_count) = (0, 0);
    for seed in 0..walk_count {
        let (relay_count, steps) = generate_walk(seed, kind);
        let Some(mut model) = run_walk(relay_count, &steps, None) else {
            panic!("seed {seed}, {relay_count} relays: a read is stale after {:?}", reduce_walk(relay_count, steps));
        };
        let bytes = postcard::to_stdvec(model.get_history()).unwrap();
        assert!(postcard::from_bytes::<History>(&bytes).unwrap() == *model.get_history(), "seed {seed}");
        (read_count, gap_count) = (read_count + model.current_read_count as u64, gap_count + model.gap_count as u64);
        assert!(model.is_complete_after_healing(), "seed {seed}: an acting store is incomplete after healing");
    }
    println!("{walk_count} walks had {read_count} current reads and {gap_count} gaps");
    assert!(read_count > 10 * walk_count && (gap_count > walk_count / 20 || kind == WalkKind::WithoutCheckpoints));
}

#[test]
fn no_read_is_stale_and_healing_completes_every_acting_store() {
    check_walks(WalkKind::WithoutCompleteViews, get_walk_count());
}

#[test]
fn no_read_is_stale_with_complete_views() {
    check_walks(WalkKind::WithCompleteViews, get_walk_count() / 2);
}

#[test]
fn no_read_is_stale_without_checkpoints() {
    check_walks(WalkKind::WithoutCheckpoints, get_walk_count() / 4);
}

#[test]
fn no_read_is_stale_after_a_recovery_that_loses_views() {
    check_walks(WalkKind::WithLostViews, get_walk_count() / 4);
}

/// Applies 30 single faults and repairs, and tells whether the acting stores were complete after each.
fn is_complete_after_each_change(seed: u64, has_checkpoints: bool, bug: Option<Bug>) -> bool {
    let (mut rng, relay_count) = (ChaCha8Rng::seed_from_u64(seed), 4 + seed as usize % 5);
    let mut model = Model::new(relay_count, bug);
    (0..30).all(|_| {
        let membership = model.get_history().get_membership();
        let count_in_service =
            |(relay, member): (&RelayInfo, &Member)| usize::from(member.is_included && !relay.is_draining);
        let has_spare = membership.iterate_members().map(count_in_service).sum::<usize>() > 2;
        let actions: &[_] = match rng.random_range(0..6) {
            0..3 if has_spare => &[Action::Exclude],
            3 if has_spare => &[Action::Drain],
            4 => &[Action::Wipe, Action::Include],
            _ => &[Action::Include],
        };
        let relay = rng.random_range(0..relay_count);
        actions.iter().for_each(|&action| assert!(!model.apply_step((action, relay, 0))));
        // A checkpoint after several changes leaves gaps.
        if has_checkpoints && rng.random_ratio(1, 5) {
            model.apply_step((Action::Synchronize, 0, 1));
            model.apply_step((Action::Checkpoint, 0, 0));
        }
        model.is_complete_after_exchange()
    })
}

#[test]
fn changes_in_turn_leave_every_acting_store_complete() {
    for has_checkpoints in [false, true] {
        for seed in 0..get_walk_count() / 4 {
            assert!(is_complete_after_each_change(seed, has_checkpoints, None), "seed {seed}, {has_checkpoints}");
        }
        assert!((0..20).any(|seed| !is_complete_after_each_change(seed, has_checkpoints, Some(Bug::NoCompleteView))));
    }
}

#[test]
fn the_search_finds_each_planted_bug() {
    // Each search starts at the first seed that finds its bug, which keeps the test short.
    let bugs = [
        (Bug::SignsInEarlierView, 121),
        (Bug::WipeKeepsId, 43),
        (Bug::RollbackKeepsId, 7),
        (Bug::DamageKeepsId, 121),
        (Bug::StraddlingReceiptsCount, 12),
        (Bug::IncompleteReceiptsCount, 940),
        (Bug::LateCopyView, 5355),
        (Bug::LateVoteStamp, 166),
        (Bug::EarlyVotes, 29),
        (Bug::EarlyCheckpoint, 177),
        (Bug::EarlyDeletion, 45),
        (Bug::RecoveryFromOldView, 522),
    ];
    let complete_view_bugs = [
        (Bug::DeletionKeepsCompleteView, 0),
        (Bug::NewStoreKeepsCompleteView, 0),
        (Bug::LateCompleteView, 0),
        (Bug::CompleteViewWithoutPosts, 0),
    ];
    let bugs = bugs.map(|bug| (bug, WalkKind::WithoutCompleteViews)).into_iter();
    let bugs = bugs.chain(complete_view_bugs.map(|bug| (bug, WalkKind::WithCompleteViews)));
    for ((bug, first_seed), kind) in bugs.chain([((Bug::RecoveryWithoutGap, 0), WalkKind::WithLostViews)]) {
        let is_stale = |seed| {
            let (relay_count, steps) = generate_walk(seed, kind);
            run_walk(relay_count, &steps, Some(bug)).is_none()
        };
        let seed = (first_seed..MAX_DETECTION_WALK_COUNT).find(|&seed| is_stale(seed));
        println!("seed {} finds {bug:?}", seed.unwrap_or_else(|| panic!("no walk finds {bug:?}")));
    }
}
