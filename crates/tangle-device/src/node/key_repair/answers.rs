//! When a device answers the requests of others for the epochs of one feed.
//!
//! Each answer goes to every member, and a device cannot tell a slow holder from an absent one. So it signs only with a lease
//! from a home of the feed. The random delay before that spreads the requests for the lease, and is the only rule without relays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use tangle_core::encryption::{Audience, KeyPost};
use tangle_core::{Graph, IdentityId, PostId, TangleId};
use tangle_sync::limits::ANSWER_LEASE_DURATION;
use tangle_sync::{AnswerLeaseId, ConnectionId, ControlMessage, Io, Time, send_control_message};

use crate::Result;
use crate::limits::{MAX_ANSWER_LEASE_WAIT, MAX_KEY_ANSWER_DELAY, MAX_KEY_ANSWERS_PER_HOUR};
use crate::node::Context;
use crate::node::keyring::RequestRow;

const HOUR: Duration = Duration::from_hours(1);
/// The number of devices that a member is assumed to have.
const DEVICES_PER_MEMBER: u32 = 4;

/// How an answer would leave the device.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AnswerRoute {
    /// Through a gateway that gets leases.
    Leased(ConnectionId),
    /// Through an earlier release's gateway, or to a peer.
    Unleased,
    /// In a file, or on a later connection.
    Offline,
}

#[derive(Default)]
pub(super) struct Answers {
    /// By request, and log index of the epoch.
    pending: BTreeMap<(PostId, u32), PendingAnswer>,
    /// The log prefix that ends with the last key posts from a gateway in this run.
    pub relayed_count: u32,
    /// The leases that have arrived since the last check.
    leases: BTreeSet<AnswerLeaseId>,
    /// The answers that each member has got until `quota_end_time`. Requests must not use up this device's own quotas.
    answer_counts: BTreeMap<IdentityId, u32>,
    quota_end_time: Duration,
}

#[derive(Clone, Copy)]
struct PendingAnswer {
    /// When the device signs it, or asks for its lease.
    due_time: Duration,
    /// When it no longer needs a lease.
    lease_deadline: Duration,
}

impl Answers {
    /// Returns whether the lease is new, and for a pending answer.
    pub fn handle_lease(&mut self, id: AnswerLeaseId) -> bool {
        self.find_pending(id.request).is_some() && self.leases.len() < self.pending.len() && self.leases.insert(id)
    }

    pub fn has_pending_answers(&self) -> bool {
        !self.pending.is_empty()
    }

    fn find_pending(&self, request: PostId) -> Option<PendingAnswer> {
        self.pending.range((request, 0)..=(request, u32::MAX)).next().map(|(_, answer)| *answer)
    }

    /// Answers those of the open `requests` that are due. Returns when to call it again, unless `route` changes first.
    pub fn answer_requests(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        (feed, route): (TangleId, AnswerRoute),
        requests: Vec<RequestRow>,
    ) -> Result<Option<Duration>> {
        if now.monotonic >= self.quota_end_time {
            (self.answer_counts, self.quota_end_time) = (BTreeMap::new(), now.monotonic + HOUR);
        }
        let (mut next_times, own_identity) = (BTreeMap::new(), context.identity.id);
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
            let (pending_key, id) =
                ((request.id, row.index), AnswerLeaseId { feed, request: request.id, epoch: row.id });
            if self.answer_counts.get(&identity).is_some_and(|count| *count >= MAX_KEY_ANSWERS_PER_HOUR) {
                self.pending.remove(&pending_key);
                next_times.insert(pending_key, self.quota_end_time);
                continue;
            }
            // The epochs of a batch request have one delay.
            let initial = self.find_pending(request.id).unwrap_or_else(|| PendingAnswer {
                due_time: now.monotonic + draw_answer_delay(&mut context.rng, member_count * DEVICES_PER_MEMBER),
                lease_deadline: now.monotonic + MAX_ANSWER_LEASE_WAIT,
            });
            let answer = self.pending.entry(pending_key).or_insert(initial);
            let wait_time = match route {
                _ if self.leases.contains(&id) => None,
                _ if answer.due_time > now.monotonic => Some(answer.due_time),
                _ if answer.lease_deadline <= now.monotonic => None,
                AnswerRoute::Leased(gateway) => {
                    let message = ControlMessage::AnswerLeaseRequest { id, answer_count: request.answer_count };
                    send_control_message(io, gateway, &message);
                    answer.due_time = now.monotonic + ANSWER_LEASE_DURATION;
                    Some(answer.due_time)
                }
                // The holders that still reach the relays answer it.
                AnswerRoute::Offline if request.index < self.relayed_count => Some(answer.lease_deadline),
                AnswerRoute::Offline | AnswerRoute::Unleased => None,
            };
            if let Some(time) = wait_time {
                next_times.insert(pending_key, time);
            } else if context.share_epoch(now, &row, Some(request.id), &Audience::Key(identity, key))? {
                tracing::debug!(%feed, request = %request.id, "answered a request for an epoch");
                *self.answer_counts.entry(identity).or_default() += 1;
            } else {
                context.get_key_rows(feed).put_request(&RequestRow { answer_count: 0, ..request });
            }
        }
        self.leases.clear();
        self.pending.retain(|key, _| next_times.contains_key(key));
        Ok(next_times.into_values().min())
    }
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
