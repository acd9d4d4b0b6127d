//! Pacing the uploads that fill a relay which is behind its devices, as a substitute behind a partition is.
//!
//! Every follower would upload the same history at once. Instead one follower for each tangle does, and the `Open`s of
//! the others stay deferred. They lose nothing by that, since they are ahead. Tangles without a new post are rate-limited.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::TangleId;

use super::Engine;
use super::state::{ChannelKey, Phase};
use crate::limits::{MAX_CONCURRENT_REFILLS, REFILL_RATE, REFILL_TURN_TIMEOUT};
use crate::node::{Io, Time};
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
        if self.running.contains_key(&tangle) {
            return false;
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
}

impl Engine {
    /// Ends the turns that have finished or timed out, and starts the next ones.
    pub(super) fn advance_refills(&mut self, now: Time, io: &mut dyn Io) {
        self.refills.now = now.monotonic;
        let has_ended = |_: &TangleId, (key, end_time): &mut (ChannelKey, Option<Duration>)| {
            end_time.is_some_and(|time| time <= now.monotonic)
                || self.channels.get(key).is_none_or(|channel| channel.has_finished_receiving())
        };
        let ended: Vec<_> = self.refills.running.extract_if(.., has_ended).map(|(tangle, _)| tangle).collect();
        ended.iter().for_each(|tangle| self.answer_deferred_opens(io, tangle));
        while self.refills.get_start_time().is_some_and(|time| time <= now.monotonic)
            && let Some(tangle) = self.refills.waiting.pop_first()
        {
            self.answer_deferred_opens(io, &tangle);
        }
        for (_, end_time) in self.refills.running.values_mut() {
            end_time.get_or_insert(now.monotonic + REFILL_TURN_TIMEOUT);
        }
    }

    fn answer_deferred_opens(&mut self, io: &mut dyn Io, tangle: &TangleId) {
        for key in self.list_channel_keys(tangle) {
            if self.channels.get(&key).is_some_and(|channel| matches!(channel.phase, Phase::Deferred(_))) {
                self.run_or_abort(io, key, |engine, io| engine.answer_open(io, key));
            }
        }
    }
}
