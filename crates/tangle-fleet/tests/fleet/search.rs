//! Random walks over the model. `TANGLE_WALK_COUNT=N` sets their number.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_fleet::History;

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

/// Each walk has its own weights, so that some relays are nearly absent and the log sometimes nearly stops.
fn generate_walk(seed: u64) -> (usize, Vec<Step>) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let relay_count = [2, 3, 4, 4, 5, 5, 6][seed as usize % 7];
    let mut choices = Vec::new();
    for (action, weight) in WEIGHTS {
        let weight = weight * [0.2, 1.0, 2.0].choose(&mut rng).unwrap();
        choices
            .extend((0..relay_count).map(|relay| (action, relay, weight * [0.1, 1.0, 1.0].choose(&mut rng).unwrap())));
    }
    let draw_step = |_| {
        let &(action, relay, _) = choices.choose_weighted(&mut rng, |choice| choice.2).unwrap();
        (action, relay, rng.random_range(0..840))
    };
    (relay_count, (0..STEP_COUNT).map(draw_step).collect())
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

#[test]
fn no_read_is_stale_and_healing_completes_every_acting_store() {
    let walk_count = std::env::var("TANGLE_WALK_COUNT").map_or(DEFAULT_WALK_COUNT, |text| text.parse().unwrap());
    let (mut read_count, mut gap_count) = (0, 0);
    for seed in 0..walk_count {
        let (relay_count, steps) = generate_walk(seed);
        let Some(mut model) = run_walk(relay_count, &steps, None) else {
            panic!("seed {seed}, {relay_count} relays: a read is stale after {:?}", reduce_walk(relay_count, steps));
        };
        let bytes = postcard::to_stdvec(model.get_history()).unwrap();
        assert!(postcard::from_bytes::<History>(&bytes).unwrap() == *model.get_history(), "seed {seed}");
        (read_count, gap_count) = (read_count + model.current_read_count as u64, gap_count + model.gap_count as u64);
        assert!(model.is_complete_after_healing(), "seed {seed}: an acting store is incomplete after healing");
    }
    println!("{walk_count} walks had {read_count} current reads and {gap_count} gaps");
    assert!(read_count > 10 * walk_count && gap_count > walk_count / 20);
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
    for (bug, first_seed) in bugs {
        let is_stale = |seed| {
            let (relay_count, steps) = generate_walk(seed);
            run_walk(relay_count, &steps, Some(bug)).is_none()
        };
        assert!((first_seed..MAX_DETECTION_WALK_COUNT).any(is_stale), "no walk finds {bug:?}");
    }
}
