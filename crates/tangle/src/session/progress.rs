//! The rule by which every command waits for a transfer.
//!
//! A device runs each transfer in rounds. A round's target is fixed at its start, and only the receiver's acknowledgements
//! toward that target are its steps. A wait covers the round that is under way and the next one, which together include
//! all that existed when the wait began.

use std::time::Duration;

use tangle_api::types::Transfer;

/// How long a wait goes on without progress. It covers a relay failover.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferWait {
    last_round: u64,
    step_count: u64,
    /// The time of the latest step toward the target, or else of the first sample.
    pub progress_time: Duration,
    /// Whether the receiver has acknowledged the whole target.
    pub is_complete: bool,
}

/// Returns the state of a wait after `sample`, which was taken at `now`. `previous` is `None` for the first sample.
pub fn advance_wait(previous: Option<TransferWait>, sample: &Transfer, now: Duration) -> TransferWait {
    let Transfer { round, step_count, is_idle, extends_target } = *sample;
    let first = TransferWait { last_round: round + 1, step_count, progress_time: now, is_complete: false };
    let previous = previous.unwrap_or(first);
    let last_round = if extends_target { previous.last_round.max(round) } else { previous.last_round };
    // A restarted daemon counts from 0 again, and has not advanced by that.
    let has_advanced = step_count > previous.step_count && round <= last_round;
    let progress_time = if has_advanced { now } else { previous.progress_time };
    TransferWait { last_round, step_count, progress_time, is_complete: is_idle || round > last_round }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// A sender whose log grows, and a receiver that acknowledges it in rounds.
    struct Model {
        log_length: u64,
        acknowledged_count: u64,
        target_length: u64,
        sample: Transfer,
    }

    impl Model {
        fn advance(&mut self, appended_count: u64, acknowledged_count: u64) {
            self.log_length += appended_count;
            let previous_count = self.acknowledged_count;
            self.acknowledged_count = (previous_count + acknowledged_count).min(self.log_length);
            self.sample.step_count += u64::from(self.acknowledged_count.min(self.target_length) > previous_count);
            if self.acknowledged_count >= self.target_length {
                self.sample.round += u64::from(!self.sample.is_idle);
                self.target_length = self.log_length;
                self.sample.is_idle = self.acknowledged_count == self.log_length;
            }
        }
    }

    #[test]
    fn a_wait_completes_only_with_its_target_and_stalls_only_without_acknowledgements() {
        for seed in 0..2000 {
            let mut rng = StdRng::seed_from_u64(seed);
            let sample = Transfer { is_idle: true, ..Transfer::default() };
            let mut model = Model { log_length: 0, acknowledged_count: 0, target_length: 0, sample };
            for _ in 0..rng.random_range(1..5) {
                model.advance(rng.random_range(0..40), rng.random_range(0..10));
            }
            // The live posts may come faster than the receiver takes them, and the receiver may stop for good.
            let (live_rate, stop_time) = (rng.random_range(0..4), rng.random_range(0..1000));
            let (expected_count, mut acknowledgement_time) = (model.log_length, 0);
            let mut wait = advance_wait(None, &model.sample, Duration::ZERO);
            for time in 1.. {
                if wait.is_complete {
                    assert!(model.acknowledged_count >= expected_count, "seed {seed}");
                    break;
                }
                if Duration::from_secs(time) > wait.progress_time + STALL_TIMEOUT {
                    assert!(time > stop_time && time > acknowledgement_time + 15, "seed {seed}");
                    break;
                }
                assert!(time <= stop_time + 16 && time <= 5 * (expected_count + 1) + 16, "seed {seed}");
                let acknowledged_count = if time <= stop_time { rng.random_range(1..3) } else { 0 };
                acknowledgement_time = if acknowledged_count > 0 { time } else { acknowledgement_time };
                model.advance(live_rate, acknowledged_count);
                wait = advance_wait(Some(wait), &model.sample, Duration::from_secs(time));
            }
        }
    }

    #[test]
    fn steps_of_later_rounds_count_only_if_they_extend_the_target() {
        let first = advance_wait(None, &Transfer::default(), Duration::ZERO);
        for extends_target in [false, true] {
            let sample = Transfer { round: 2, step_count: 9, is_idle: false, extends_target };
            let wait = advance_wait(Some(first), &sample, STALL_TIMEOUT);
            assert_eq!((wait.progress_time == STALL_TIMEOUT, wait.is_complete), (extends_target, !extends_target));
        }
    }
}
