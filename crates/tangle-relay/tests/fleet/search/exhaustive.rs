//! Every sequence of faults and roster changes up to a length, on 1 to 5 relays, with a save after each step.
//!
//! `TANGLE_SEARCH_DEPTH=N` sets that length.

use std::sync::Mutex;

use super::world::{Action, World};
use super::{check_recovery, perform_actions};

const DEFAULT_DEPTH: usize = 2;
/// One delay after each step is below all timeouts, and one is above the connection timeout and the voucher delay.
const STEP_DELAYS_MS: [u64; 2] = [0, 4000];

#[derive(Clone)]
struct Sequence {
    relay_count: usize,
    step_delay_ms: u64,
    actions: Vec<Action>,
    /// No action has named a founder from this index on. Those are interchangeable, so a step takes the first ones.
    named_count: usize,
}

impl Sequence {
    fn append_step(&self, action: Action, last_index: Option<usize>) -> Self {
        let named_count = last_index.filter(|&index| index < self.relay_count).map_or(0, |index| index + 1);
        let actions = [&self.actions[..], &[action, Action::Save, Action::WaitMs(self.step_delay_ms)]].concat();
        Self { actions, named_count: self.named_count.max(named_count), ..*self }
    }

    fn list_extensions(&self, world: &World) -> Vec<Self> {
        use Action::{Add, Cancel, Cut, Drain, Remove, Restore, Start, Stop, Wipe};
        let mut steps = vec![(Add, None), (Cut(0), None)];
        let list_candidates = |named_count| {
            world.list_relays().into_iter().filter(move |&index| index <= named_count || index >= self.relay_count)
        };
        for first in list_candidates(self.named_count) {
            steps
                .extend([Stop, Start, Wipe, Restore, Drain, Cancel, Remove].map(|create| (create(first), Some(first))));
            let named_count = self.named_count + usize::from(first == self.named_count);
            for second in list_candidates(named_count).filter(|&second| second >= first) {
                let last_founder = if second < self.relay_count { second } else { first };
                steps.push((Cut(1 << first | 1 << second), Some(last_founder)));
            }
        }
        steps.retain(|&(action, _)| world.is_allowed(action));
        steps.into_iter().map(|(action, last_index)| self.append_step(action, last_index)).collect()
    }

    /// Checks the sequence, and returns those that are one step longer.
    fn check_sequence(&self) -> Result<Vec<Self>, String> {
        let mut world = World::start(self.relay_count);
        perform_actions(&mut world, &self.actions)?;
        let extensions = self.list_extensions(&world);
        check_recovery(world).map(|_| extensions)
    }
}

/// The search starts with replicated posts, and with posts that only two stopped relays have.
fn list_initial_sequences() -> Vec<Sequence> {
    use Action::{Save, Start, Stop};
    let mut sequences = Vec::new();
    for (named_count, actions) in [(0, vec![Save]), (3, vec![Stop(0), Save, Stop(1), Stop(2), Start(0)])] {
        for relay_count in named_count.max(1)..=5 {
            sequences.extend(STEP_DELAYS_MS.map(|step_delay_ms| Sequence {
                relay_count,
                step_delay_ms,
                actions: actions.clone(),
                named_count,
            }));
        }
    }
    sequences
}

#[test]
fn no_short_sequence_makes_is_current_wrong_or_keeps_it_false() {
    let max_depth = std::env::var("TANGLE_SEARCH_DEPTH")
        .map_or(DEFAULT_DEPTH, |text| text.parse().expect("TANGLE_SEARCH_DEPTH must be a number"));
    let (mut sequences, failures) = (list_initial_sequences(), Mutex::new(Vec::new()));
    for depth in 0..=max_depth {
        println!("depth {depth}: {} sequences", sequences.len());
        let (queue, extensions) = (Mutex::new(sequences), Mutex::new(Vec::new()));
        let pop_sequence = || queue.lock().unwrap().pop();
        let run_worker = || {
            while let Some(sequence) = pop_sequence() {
                match sequence.check_sequence() {
                    Ok(found) if depth < max_depth => extensions.lock().unwrap().extend(found),
                    Ok(_) => {}
                    Err(error) => {
                        println!("{} relays, {:?}: {error}", sequence.relay_count, sequence.actions);
                        failures.lock().unwrap().push(error);
                    }
                }
            }
        };
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_worker)));
        sequences = extensions.into_inner().unwrap();
    }
    assert_eq!(failures.into_inner().unwrap().len(), 0, "the failed sequences are printed above");
}
