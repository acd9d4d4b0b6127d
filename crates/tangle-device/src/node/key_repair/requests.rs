//! When a device requests the gaps of one feed.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use tangle_core::{Graph, PostId};
use tangle_sync::Time;

use crate::Result;
use crate::limits::{KEY_REQUEST_DELAY, MAX_BATCH_REQUEST_EPOCHS, MAX_KEY_ANSWER_DELAY, MAX_KEY_REQUESTS_PER_ROUND};
use crate::node::Context;
use crate::node::keyring::EpochRow;

const HOUR: Duration = Duration::from_hours(1);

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
