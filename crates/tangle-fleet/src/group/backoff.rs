//! The factor of a member's election and quorum timeouts. It grows until an election outlasts the fleet's delays.
//!
//! Heartbeats keep their interval, so the members need not agree on it.

use crate::limits::{ELECTION_TICKS, MAX_TIMEOUT_FACTOR, STABLE_TIMEOUT_COUNT};

#[derive(Default)]
pub(super) struct ElectionBackoff {
    /// 0 after a stable leader. Each election since then but the first has doubled the factor.
    election_count: u32,
    /// The term that the last counted election has started, or would have.
    election_term: u64,
    stable_tick_count: usize,
}

impl ElectionBackoff {
    pub fn new(term: u64) -> Self {
        Self { election_term: term, ..Self::default() }
    }

    pub fn get_factor(&self) -> usize {
        1 << self.election_count.saturating_sub(1)
    }

    pub fn get_timeout_ticks(&self) -> usize {
        ELECTION_TICKS * self.get_factor()
    }

    /// Records that a local timeout in `term` calls for an election. Without a reachable quorum, no delay is its cause.
    pub fn record_timeout(&mut self, term: u64, has_quorum: bool) {
        self.record_election(term.saturating_add(1), has_quorum);
    }

    /// `is_stable` tells whether the member has a leader, and no write that half of the timeout would be too short for.
    pub fn record_tick(&mut self, term: u64, has_quorum: bool, is_stable: bool) {
        if term > self.election_term {
            self.record_election(term, has_quorum);
        }
        self.stable_tick_count = if is_stable { self.stable_tick_count + 1 } else { 0 };
        if self.stable_tick_count >= STABLE_TIMEOUT_COUNT * self.get_timeout_ticks() {
            (self.election_count, self.election_term) = (self.election_count.saturating_sub(1), term);
            self.stable_tick_count = 0;
        }
    }

    fn record_election(&mut self, term: u64, has_quorum: bool) {
        (self.election_term, self.stable_tick_count) = (term, 0);
        self.election_count += u32::from(has_quorum && self.get_factor() < MAX_TIMEOUT_FACTOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_factor_doubles_with_each_repeated_election_and_halves_under_a_stable_leader() {
        let mut backoff = ElectionBackoff::new(1);
        backoff.record_timeout(1, true);
        backoff.record_tick(2, true, false);
        assert_eq!(backoff.get_factor(), 1, "a timeout and its term are one election");
        (0..100).for_each(|_| backoff.record_timeout(2, false));
        assert_eq!(backoff.get_factor(), 1, "a timeout without a quorum shows no delay");
        backoff.record_timeout(2, true);
        backoff.record_tick(4, true, false);
        assert_eq!(backoff.get_factor(), 4);
        (0..STABLE_TIMEOUT_COUNT * 4 * ELECTION_TICKS).for_each(|_| backoff.record_tick(4, true, true));
        assert_eq!(backoff.get_factor(), 2);
        (0..100).for_each(|_| backoff.record_timeout(4, true));
        assert_eq!(backoff.get_factor(), MAX_TIMEOUT_FACTOR);
    }
}
