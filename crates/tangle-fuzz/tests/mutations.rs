//! Runs every fuzz target on its seed inputs, and on seeded mutations of them.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_fuzz::TARGETS;

const MUTATION_COUNT: u64 = 300;

fn mutate_input(input: &mut Vec<u8>, rng: &mut ChaCha8Rng) {
    let start = rng.random_range(0..input.len());
    let end = input.len().min(start + rng.random_range(1..200));
    match rng.random_range(0..5) {
        0 => input[start] ^= 1 << rng.random_range(0..8),
        1 => input[start] = rng.random(),
        // Turns a varint into a large one.
        2 => drop(input.splice(start..start, vec![0xff; rng.random_range(1..10)])),
        3 => drop(input.drain(start..end)),
        _ => drop(input.splice(start..start, input[start..end].to_vec())),
    }
}

#[test]
fn every_seed_input_is_accepted() {
    for target in &TARGETS {
        for (index, input) in (target.list_seeds)().iter().enumerate() {
            assert!((target.run)(input), "target {} refuses its seed input {index}", target.name);
        }
    }
}

#[test]
fn mutated_inputs_are_accepted_or_refused_without_a_panic() {
    for target in &TARGETS {
        let (inputs, mut refused_count) = ((target.list_seeds)(), 0);
        for seed in 0..MUTATION_COUNT {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let mut input = inputs.choose(&mut rng).unwrap().clone();
            mutate_input(&mut input, &mut rng);
            let result = std::panic::catch_unwind(|| (target.run)(&input));
            let is_accepted = result.unwrap_or_else(|_| panic!("target {} panics with seed {seed}", target.name));
            refused_count += u64::from(!is_accepted);
        }
        assert!(refused_count > 0, "no mutation has an effect on target {}", target.name);
    }
}
