//! The rate limit of the transfers that no device waits for: copies to substitutes, and handoffs.
//!
//! A partition makes substitutes of most relays for most tangles. Copying all of those at full speed saturates both
//! sides, and after healing each copy must be handed off again. What is still queued then costs nothing.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tangle_core::TangleId;
use tangle_sync::TokenBucket;

use super::Replication;
use crate::context::Context;
use crate::limits::{BACKGROUND_RATE, ISOLATED_COST_FACTOR, MAX_CONCURRENT_HANDOFFS, TRANSFER_COST_POSTS};
use crate::placement::RelayId;

#[derive(Default)]
pub(super) struct Pacer {
    /// The offers to substitutes that wait for tokens.
    pub copies: VecDeque<(RelayId, TangleId)>,
    pub handoffs: BTreeSet<TangleId>,
    bucket: TokenBucket,
}

impl Replication {
    pub(super) fn start_paced_transfers(&mut self, context: &mut Context) {
        if self.pacer.copies.is_empty() && self.pacer.handoffs.is_empty() {
            return;
        }
        let now = context.now.monotonic;
        let factor = if self.is_isolated || context.mesh.is_healing() { ISOLATED_COST_FACTOR } else { 1 };
        while let Some(&(relay, tangle)) = self.pacer.copies.front() {
            if let Some(state) = self.tangles.get_mut(&tangle)
                && state.unconfirmed.contains(&relay)
                && context.mesh.list_active(&tangle.0, &mut state.homes).contains(&relay)
            {
                let post_count = u64::from(context.engine.get_store().get_durable_count(&tangle));
                // The receiver limits its concurrent transfers, so one large tangle need not hold up the rest.
                let cost = ((TRANSFER_COST_POSTS + post_count) * factor).min(BACKGROUND_RATE.burst_count);
                if self.pacer.bucket.take_tokens(cost, BACKGROUND_RATE, now).is_err() {
                    return;
                }
                self.queue_offer(context, relay, &tangle);
            }
            self.pacer.copies.pop_front();
        }
        while self.can_start_handoff()
            && self.pacer.bucket.take_tokens(TRANSFER_COST_POSTS, BACKGROUND_RATE, now).is_ok()
            && let Some(tangle) = self.pacer.handoffs.pop_first()
        {
            // The review releases the slot if the handoff is no longer due.
            if let Some(state) = self.tangles.get_mut(&tangle) {
                self.transfer_count += usize::from(!std::mem::replace(&mut state.is_transferring, true));
                self.due_reviews.insert(tangle);
            }
        }
    }

    /// Repairs bring posts that devices lack, so they go first.
    fn can_start_handoff(&self) -> bool {
        !self.pacer.handoffs.is_empty()
            && self.transfer_queue.is_empty()
            && self.transfer_count < MAX_CONCURRENT_HANDOFFS
    }

    pub(super) fn get_paced_transfer_time(&self) -> Option<Duration> {
        let is_waiting = !self.pacer.copies.is_empty() || self.can_start_handoff();
        // Waking for a batch of transfers lets them share frames and commits.
        let batch_time = BACKGROUND_RATE.get_refill_time(MAX_CONCURRENT_HANDOFFS as u64 * TRANSFER_COST_POSTS);
        is_waiting.then(|| self.pacer.bucket.get_ready_time(BACKGROUND_RATE) + batch_time)
    }
}
