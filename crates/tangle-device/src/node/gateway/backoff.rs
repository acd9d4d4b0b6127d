//! How long a device waits between its attempts to connect, after some have failed.

use std::time::Duration;

use rand::Rng;
use tangle_sync::DisconnectReason;

/// The backoff after the first failure, which says nothing about the other relays. Each further failure doubles it.
const FIRST_BACKOFF: Duration = Duration::from_millis(10);
/// Its bounds after a later attempt that a relay has spent work on.
const MIN_OVERLOAD_BACKOFF: Duration = Duration::from_millis(250);
const MAX_OVERLOAD_BACKOFF: Duration = Duration::from_secs(4);
/// Its bound after an attempt that has reached no relay. The device must still find the few relays of its partition.
const MAX_UNREACHABLE_BACKOFF: Duration = Duration::from_secs(1);
/// A machine without a running relay says nothing about the others. So that bound then applies to each address, and the
/// attempts at different ones have this.
const MAX_STOPPED_BACKOFF: Duration = Duration::from_millis(300);
/// The mean time between the attempts of a device in the background that reaches no relay. A round takes under 10 s.
pub const BACKGROUND_ATTEMPT_INTERVAL: Duration = Duration::from_secs(2);

/// How an attempt has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptFailure {
    /// The machine has answered that nothing listens at the address, which is one of `address_count`.
    Stopped { address_count: u32 },
    /// No relay has answered, or one has refused for another cause than its load.
    Unreachable,
    /// A listener has closed the connection, or the relay has before its `Welcome`.
    Dropped,
    /// The relay has sent a refusal for its load.
    Refused,
}

impl AttemptFailure {
    pub fn from_reason(reason: &DisconnectReason) -> Self {
        let is_drop = |text: &str| ["connection limit", "connection reset"].iter().any(|part| text.contains(part));
        match reason {
            DisconnectReason::ClosedByPeer | DisconnectReason::Reset => Self::Dropped,
            DisconnectReason::Failed(text) if is_drop(&text.to_ascii_lowercase()) => Self::Dropped,
            _ => Self::Unreachable,
        }
    }
}

/// The load generator also has the rule of an earlier release, whose devices stay in use.
pub trait BackoffRule {
    /// Returns the least time until the next attempt. With `saves_radio`, the device is in the background and has failed a round.
    fn record_failure(&mut self, failure: AttemptFailure, saves_radio: bool, rng: &mut impl Rng) -> Duration;

    /// Returns the least time from an attempt that is still running to the next.
    fn get_attempt_interval(&self) -> Duration;

    /// Forgets the failures.
    fn reset(&mut self);
}

#[derive(Default)]
pub struct Backoff {
    max_delay: Duration,
    /// Between half and all of `max_delay`.
    delay: Duration,
}

impl BackoffRule for Backoff {
    fn record_failure(&mut self, failure: AttemptFailure, saves_radio: bool, rng: &mut impl Rng) -> Duration {
        self.max_delay = match failure {
            _ if self.max_delay.is_zero() => FIRST_BACKOFF,
            AttemptFailure::Unreachable => (2 * self.max_delay).min(MAX_UNREACHABLE_BACKOFF),
            AttemptFailure::Stopped { .. } => (2 * self.max_delay).min(MAX_UNREACHABLE_BACKOFF).max(self.max_delay),
            _ => (2 * self.max_delay).clamp(MIN_OVERLOAD_BACKOFF, MAX_OVERLOAD_BACKOFF),
        };
        let max_delay = match failure {
            AttemptFailure::Stopped { address_count } => {
                self.max_delay.min(MAX_STOPPED_BACKOFF.max(MAX_UNREACHABLE_BACKOFF / address_count.max(1)))
            }
            _ => self.max_delay,
        };
        self.delay = max_delay.mul_f64(rng.random_range(0.5..1.0));
        match saves_radio {
            true => self.delay.max(BACKGROUND_ATTEMPT_INTERVAL.mul_f64(rng.random_range(0.9..1.1))),
            false => self.delay,
        }
    }

    fn get_attempt_interval(&self) -> Duration {
        self.delay
    }

    fn reset(&mut self) {
        *self = Self::default();
    }
}
