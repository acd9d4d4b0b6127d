//! The backoff of an emulated device: the shipped one, or that of 5e1c89f8, whose devices stay in use.

use std::time::Duration;

use rand::Rng;
use tangle_device::gateway_policy::{AttemptFailure, BACKGROUND_ATTEMPT_INTERVAL, Backoff, BackoffRule};

/// In 5e1c89f8, an attempt follows a failure after this long times the number of earlier failures, without jitter.
const FAILURE_DELAY_STEP: Duration = Duration::from_millis(20);
const MAX_FAILURE_DELAY: Duration = Duration::from_millis(300);
/// Only refusals after a handshake double its delay, from the second one on.
const MIN_OVERLOAD_PAUSE: Duration = Duration::from_millis(250);
const MAX_OVERLOAD_PAUSE: Duration = Duration::from_secs(4);

pub(super) enum EmulatedBackoff {
    Shipped(Backoff),
    Released { failure_count: u32, refusal_count: u32 },
}

impl EmulatedBackoff {
    pub fn new(is_released: bool) -> Self {
        if is_released {
            Self::Released { failure_count: 0, refusal_count: 0 }
        } else {
            Self::Shipped(Backoff::default())
        }
    }
}

impl BackoffRule for EmulatedBackoff {
    fn record_failure(&mut self, failure: AttemptFailure, saves_radio: bool, rng: &mut impl Rng) -> Duration {
        match self {
            Self::Shipped(backoff) => backoff.record_failure(failure, saves_radio, rng),
            Self::Released { failure_count, refusal_count } if failure == AttemptFailure::Refused => {
                (*failure_count, *refusal_count) = (0, *refusal_count + 1);
                let Some(exponent) = refusal_count.checked_sub(2) else { return Duration::ZERO };
                let pause = (MIN_OVERLOAD_PAUSE * (1 << exponent.min(8))).min(MAX_OVERLOAD_PAUSE);
                pause.mul_f64(rng.random_range(0.5..1.0))
            }
            Self::Released { failure_count, .. } => {
                let delay = (FAILURE_DELAY_STEP * *failure_count).min(MAX_FAILURE_DELAY);
                *failure_count += 1;
                if saves_radio { BACKGROUND_ATTEMPT_INTERVAL } else { delay }
            }
        }
    }

    fn get_attempt_interval(&self) -> Duration {
        match self {
            Self::Shipped(backoff) => backoff.get_attempt_interval(),
            Self::Released { .. } => Duration::ZERO,
        }
    }

    fn reset(&mut self) {
        *self = Self::new(matches!(self, Self::Released { .. }));
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn only_the_released_rule_keeps_dialling_a_listener_that_drops_its_connections() {
        let count_attempts = |is_released| {
            let (mut backoff, mut rng) = (EmulatedBackoff::new(is_released), rand_chacha::ChaCha8Rng::seed_from_u64(0));
            let times = std::iter::successors(Some(Duration::ZERO), |time| {
                Some(*time + backoff.record_failure(AttemptFailure::Dropped, false, &mut rng))
            });
            times.take_while(|time| *time < Duration::from_secs(60)).count()
        };
        assert_eq!(count_attempts(true), 208);
        assert!((16..=35).contains(&count_attempts(false)));
    }
}
