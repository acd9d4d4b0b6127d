//! When a device requests the gaps of one feed, and when it answers the requests of others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use tangle_core::encryption::{Audience, KeyPost};
use tangle_core::{Graph, IdentityId, PostId, TangleId};
use tangle_sync::Time;

use crate::Result;
use crate::limits::{
    KEY_REQUEST_DELAY, MAX_BATCH_REQUEST_EPOCHS, MAX_KEY_ANSWER_DELAY, MAX_KEY_ANSWER_PAUSE, MAX_KEY_ANSWERS_PER_HOUR,
    MAX_KEY_REQUESTS_PER_ROUND,
};
use crate::node::Context;
use crate::node::keyring::{EpochRow, RequestRow};

const HOUR: Duration = Duration::from_hours(1);
/// The number of devices that a member is assumed to have.
const DEVICES_PER_MEMBER: u32 = 4;
/// How often a device with due answers checks whether its earlier ones are saved.
const SAVE_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Requests {
    round_time: Option<Duration>,
    /// The rounds since the number of gaps last fell. Each doubles the delay of the next.
    round_count: u32,
    gap_count: usize,
    /// Whether every author of a gap has an open request. Those do not delay the first request for another author.
    is_answer_expected: bool,
    /// When every online holder has answered the last round.
    answer_deadline: Option<Duration>,
    /// The gaps that a batch request of this run has named.
    batched_gaps: BTreeSet<PostId>,
    /// By request.
    answer_times: BTreeMap<PostId, Duration>,
    /// The answers that each member has got until `quota_end_time`. Requests must not use up this device's own quotas.
    answer_counts: BTreeMap<IdentityId, u32>,
    quota_end_time: Duration,
    /// When this device last signed an answer, unless that has been saved since.
    unsaved_answer_time: Option<Duration>,
}

impl Requests {
    /// Requests the newest `gaps`, which usually open the others. Returns when to call it again.
    ///
    /// A round requests one epoch of each author and doubles the delay, so epochs that nobody holds cost few posts.
    /// One more post names the other gaps, once each.
    pub fn request_gaps(&mut self, context: &mut Context, now: Time, gaps: Vec<EpochRow>) -> Result<Option<Duration>> {
        if gaps.len() < std::mem::replace(&mut self.gap_count, gaps.len()) {
            (self.round_count, self.round_time) = (0, None);
        }
        let gap_ids = BTreeSet::from_iter(gaps.iter().map(|gap| gap.id));
        self.batched_gaps.retain(|id| gap_ids.contains(id));
        let (mut awaited_authors, mut authors) = (BTreeSet::new(), BTreeSet::new());
        let (mut due_gaps, mut other_gaps) = (Vec::new(), Vec::new());
        for gap in gaps.into_iter().rev() {
            if let Some((id, answer_count)) = gap.own_request
                && (answer_count == u8::MAX || awaits_answer(context, &gap, &id)?)
            {
                awaited_authors.insert(gap.epoch.origin.identity);
            } else if authors.insert(gap.epoch.origin.identity) {
                due_gaps.push(gap);
            } else {
                other_gaps.push(gap);
            }
        }
        due_gaps.sort_by_key(|gap| awaited_authors.contains(&gap.epoch.origin.identity));
        other_gaps.splice(..0, due_gaps.split_off(due_gaps.len().min(MAX_KEY_REQUESTS_PER_ROUND)));
        other_gaps.retain(|gap| !self.batched_gaps.contains(&gap.id));
        other_gaps.truncate(MAX_BATCH_REQUEST_EPOCHS);
        self.answer_deadline.take_if(|deadline| awaited_authors.is_empty() || *deadline <= now.monotonic);
        // The answer to an open request usually opens the author's other epochs, so they wait for longer than it takes.
        let is_answer_expected = due_gaps.iter().all(|gap| awaited_authors.contains(&gap.epoch.origin.identity));
        let min_delay = if is_answer_expected { MAX_KEY_ANSWER_DELAY } else { KEY_REQUEST_DELAY };
        if std::mem::replace(&mut self.is_answer_expected, is_answer_expected) && !is_answer_expected {
            (self.round_count, self.round_time) = (0, None);
        }
        if due_gaps.is_empty() {
            (self.round_count, self.round_time) = (if awaited_authors.is_empty() { 0 } else { self.round_count }, None);
            return Ok(self.answer_deadline);
        }
        if self.round_time.is_some_and(|time| time <= now.monotonic) {
            let feed = due_gaps[0].epoch.origin.tangle;
            tracing::debug!(%feed, gap_count = self.gap_count, "requesting epochs");
            if !other_gaps.is_empty() {
                context.request_epochs(now, feed, &other_gaps)?;
                self.batched_gaps.extend(other_gaps.iter().map(|gap| gap.id));
            }
            due_gaps.into_iter().try_for_each(|gap| context.request_epoch(now, gap))?;
            // A parked round stays due.
            (self.round_count, self.round_time) = (self.round_count + 1, None);
            self.answer_deadline = Some(now.monotonic + MAX_KEY_ANSWER_DELAY + KEY_REQUEST_DELAY);
            // The commit of the requests causes the call that schedules the next round.
            return Ok(self.answer_deadline);
        }
        // The answer to one device's request serves the person's other devices, which therefore wait for different times.
        let delay = (KEY_REQUEST_DELAY * 2u32.saturating_pow(self.round_count)).clamp(min_delay, HOUR);
        Ok(Some(*self.round_time.get_or_insert_with(|| now.monotonic + context.rng.random_range(delay..2 * delay))))
    }

    /// Answers those of `requests` that no other member has answered within this device's delay. Returns when to call
    /// it again. `is_saving` tells whether own posts of `feed` are on their way to a relay.
    ///
    /// Once answers take longer than the delays, those suppress nothing, and each duplicate slows all members further. So a
    /// device signs only its share of the open requests, drawn at random, and then waits until that is saved.
    pub fn answer_requests(
        &mut self,
        context: &mut Context,
        now: Time,
        (feed, is_saving): (TangleId, bool),
        mut requests: Vec<RequestRow>,
    ) -> Result<Option<Duration>> {
        if now.monotonic >= self.quota_end_time {
            (self.answer_counts, self.quota_end_time) = (BTreeMap::new(), now.monotonic + HOUR);
        }
        let (mut answer_times, own_identity) = (BTreeMap::new(), context.identity.id);
        self.unsaved_answer_time.take_if(|time| !is_saving || *time + MAX_KEY_ANSWER_PAUSE <= now.monotonic);
        let (open_count, mut signed_count) = (if self.unsaved_answer_time.is_some() { 0 } else { requests.len() }, 0);
        requests.shuffle(&mut context.rng);
        for request in requests.into_iter().filter(|request| !request.answerers.contains(&own_identity)) {
            let row = context.get_key_rows(feed).get_epoch(request.epoch_index)?;
            let Some(row) = row.filter(|row| row.secret.is_some()) else { continue };
            // The requester gets the epoch that opens this one by an envelope or by another answer.
            if row.is_linked
                && matches!(context.read_key_post(feed, request.index)?, Some(KeyPost::BatchRequest { .. }))
            {
                context.get_key_rows(feed).put_request(&RequestRow { answer_count: 0, ..request });
                continue;
            }
            let read = |graph: &Graph| (graph.get_author(request.index), graph.get_member_count());
            let ((identity, key), member_count) = context.get_store_mut().read_uncommitted_graph(&feed, read)?;
            let answer_count = self.answer_counts.entry(identity).or_default();
            let time = match self.answer_times.get(&request.id).or(answer_times.get(&request.id)) {
                _ if *answer_count >= MAX_KEY_ANSWERS_PER_HOUR => self.quota_end_time,
                Some(time) => *time,
                None => now.monotonic + draw_answer_delay(&mut context.rng, member_count * DEVICES_PER_MEMBER),
            };
            if time > now.monotonic || signed_count >= open_count.div_ceil(member_count.max(1) as usize) {
                answer_times.insert(request.id, time);
            } else if context.share_epoch(now, &row, Some(request.id), &Audience::Key(identity, key))? {
                tracing::debug!(%feed, request = %request.id, "answered a request for an epoch");
                (*answer_count, signed_count) = (*answer_count + 1, signed_count + 1);
                self.unsaved_answer_time = Some(now.monotonic);
            } else {
                context.get_key_rows(feed).put_request(&RequestRow { answer_count: 0, ..request });
            }
        }
        self.answer_times = answer_times;
        let next_time = self.answer_times.values().copied().min();
        Ok(next_time.map(|time| if time > now.monotonic { time } else { now.monotonic + SAVE_POLL_INTERVAL }))
    }
}

/// Members drop the request of someone without a role, so one from before the person's last change of role does not count.
fn awaits_answer(context: &mut Context, gap: &EpochRow, request: &PostId) -> Result<bool> {
    let (feed, identity) = (gap.epoch.origin.tangle, context.identity.id);
    let Some(request) = context.get_key_rows(feed).get_request(gap.index, request)? else { return Ok(false) };
    let is_latest = |graph: &Graph| {
        graph.list_role_changes(&identity).last().is_none_or(|&index| graph.is_in_past(index, request.index))
    };
    Ok(context.get_store_mut().read_uncommitted_graph(&feed, is_latest)?)
}

/// Returns a delay in one of several slots, each twice as likely as the one before. However many of `device_count`
/// devices are online, the first slot that any of them draws has only a few, and their answer cancels the others.
fn draw_answer_delay(rng: &mut impl Rng, device_count: u32) -> Duration {
    let slot_count = device_count.max(1).ilog2() + 1;
    let (slot, slot_length) = (rng.random_range(1..1u64 << slot_count).ilog2(), MAX_KEY_ANSWER_DELAY / slot_count);
    slot_length * slot + rng.random_range(Duration::ZERO..slot_length)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn few_devices_answer_before_the_first_answer_reaches_them() {
        let (rng, latency) = (&mut rand_chacha::ChaCha8Rng::seed_from_u64(1), Duration::from_millis(120));
        for online_count in [1, 10, 500, 8000] {
            let count_answers = |_| {
                let delays = Vec::from_iter((0..online_count).map(|_| draw_answer_delay(rng, 8000)));
                assert!(delays.iter().all(|delay| *delay < MAX_KEY_ANSWER_DELAY));
                let first = *delays.iter().min().unwrap();
                delays.iter().filter(|delay| **delay < first + latency).count()
            };
            assert!((0..50).map(count_answers).sum::<usize>() < 100);
        }
    }
}
