//! Decides whether the confirmation of a revocation has made progress, from the number of steps that it still needs.

use tangle_sync::ConnectionId;

/// A new connection repeats fewer steps than this well within the confirmation's timeout.
const MIN_REPEATED_STEPS: usize = 64;

/// Only a new minimum is progress, so a thief cannot prolong the wait. A new connection syncs every tangle again, and has a minimum
/// of its own if the previous one has lowered the overall minimum. So connections that keep failing cannot prolong it either.
#[derive(Default)]
pub(super) struct StepCounter {
    min_count: Option<usize>,
    connection: Option<ConnectionId>,
    connection_min_count: usize,
    has_connection_advanced: bool,
}

impl StepCounter {
    /// Returns whether `step_count` is progress.
    pub fn record_count(&mut self, connection: Option<ConnectionId>, step_count: usize) -> bool {
        if connection.is_some()
            && std::mem::replace(&mut self.connection, connection) != connection
            && std::mem::take(&mut self.has_connection_advanced)
            && step_count >= self.connection_min_count + MIN_REPEATED_STEPS
        {
            self.connection_min_count = step_count;
        }
        if self.min_count.is_none_or(|min_count| step_count < min_count) {
            (self.min_count, self.has_connection_advanced) = (Some(step_count), true);
        } else if step_count >= self.connection_min_count {
            return false;
        }
        self.connection_min_count = step_count;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_steps_count_only_after_a_connection_that_advanced() {
        let mut counter = StepCounter::default();
        let mut record =
            |id, counts: [usize; 3]| counts.map(|count| counter.record_count(Some(ConnectionId(id)), count));
        assert_eq!(record(1, [900, 500, 500]), [true, true, false]);
        assert_eq!(record(1, [900, 800, 700]), [false; 3]);
        assert_eq!(record(2, [900, 800, 700]), [false, true, true]);
        assert_eq!(record(3, [900, 800, 400]), [false, false, true]);
        assert_eq!(record(4, [410, 405, 399]), [false, false, true]);
    }
}
