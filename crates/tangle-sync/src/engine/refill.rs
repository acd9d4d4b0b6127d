//! Pacing the uploads that fill a relay which is behind its devices, as a substitute behind a partition is.
//!
//! Every follower would upload the same history at once. Instead one follower for each tangle does, and the `Open`s of
//! the others stay deferred. They lose nothing by that, since they are ahead. Tangles without a new post are rate-limited.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::TangleId;

use super::channel::ChannelKey;
use crate::limits::{MAX_CONCURRENT_REFILLS, REFILL_RATE, REFILL_TURN_TIMEOUT};
use crate::token_bucket::TokenBucket;

#[derive(Default)]
pub(super) struct Refills {
    /// The uploading channel of each tangle, and the end of its turn once a flush has set that.
    running: BTreeMap<TangleId, (ChannelKey, Option<Duration>)>,
    /// The tangles whose followers wait for a free slot.
    waiting: BTreeSet<TangleId>,
    bucket: TokenBucket,
    /// The time of the last flush.
    now: Duration,
}

impl Refills {
    /// Tells whether the channel may upload now. A tangle with a new post needs no free slot.
    pub fn try_start(&mut self, tangle: TangleId, key: ChannelKey, has_new_post: bool) -> bool {
        if let Some((running_key, _)) = self.running.get(&tangle) {
            return *running_key == key;
        }
        let has_slot =
            has_new_post || (self.has_free_slot() && self.bucket.take_tokens(1, REFILL_RATE, self.now).is_ok());
        if has_slot {
            self.running.insert(tangle, (key, None));
        } else {
            self.waiting.insert(tangle);
        }
        has_slot
    }

    fn has_free_slot(&self) -> bool {
        self.running.len() < MAX_CONCURRENT_REFILLS
    }

    /// Returns when the next waiting tangle can start, unless that depends on a running one.
    fn get_start_time(&self) -> Option<Duration> {
        (!self.waiting.is_empty() && self.has_free_slot()).then(|| self.bucket.get_ready_time(REFILL_RATE))
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.running.values().filter_map(|(_, end_time)| *end_time).chain(self.get_start_time()).min()
    }

    /// Ends the turns that have finished or timed out, and returns their tangles.
    pub fn end_turns(&mut self, now: Duration, has_finished: impl Fn(ChannelKey) -> bool) -> Vec<TangleId> {
        self.now = now;
        let has_ended = |_: &TangleId, (key, end_time): &mut (ChannelKey, Option<Duration>)| {
            end_time.is_some_and(|time| time <= now) || has_finished(*key)
        };
        self.running.extract_if(.., has_ended).map(|(tangle, _)| tangle).collect()
    }

    pub fn take_startable_tangle(&mut self) -> Option<TangleId> {
        self.get_start_time().filter(|time| *time <= self.now).and_then(|_| self.waiting.pop_first())
    }

    /// Sets the end of the turns that have started since the last flush.
    pub fn start_timeouts(&mut self) {
        for (_, end_time) in self.running.values_mut() {
            end_time.get_or_insert(self.now + REFILL_TURN_TIMEOUT);
        }
    }
}
