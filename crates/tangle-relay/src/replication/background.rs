//! The work that replication does between two polls of the sockets, in slices.

use std::time::Duration;

use tangle_sync::{Engine, Pacing};

use super::Replication;
use super::scan::Scope;
use super::transfers::TransferKind;
use crate::context::Context;
use crate::limits::{BATCH_TANGLES, ISOLATED_COST_FACTOR};

impl Replication {
    /// Does one slice of the background work. It yields to the devices if those have `has_traffic`.
    pub fn run_background_work(&mut self, context: &mut Context, has_traffic: bool) {
        let now = context.now.monotonic;
        self.scan.retried_tangles.add_tangles(std::iter::from_fn(|| self.reads.pop_retry(now)));
        if now >= self.anti_entropy_time {
            self.anti_entropy_time = now + context.options.anti_entropy_interval;
            self.scan.request_scan(Scope::AntiEntropy);
            self.retained.start_recheck();
        }
        self.pacer.grant_budget(context, has_traffic, self.transfers.has_due_second_copy());
        self.transfers.slots.is_paced = self.pacer.is_pacing();
        let has_work = self.schedule.has_background_tangles() || self.get_batch_time().is_some_and(|time| time <= now);
        let batch_size = self.pacer.take_batch_size(has_work);
        let scan_batch_size = batch_size.max(self.pacer.get_min_scan_batch_size());
        self.advance_scan(context, scan_batch_size);
        for _ in 0..batch_size {
            let Some(tangle) = self.scan.retried_tangles.pop_tangle() else { break };
            self.retry_reads(context, &tangle);
        }
        self.queue_listings(context);
        self.send_offers(context, scan_batch_size);
        self.run_completeness_checks(context, batch_size);
        self.retained.send_due_offers(context, &self.tangles);
        self.start_transfers(context);
        let mut budgets = [batch_size; 2];
        for _ in 0..BATCH_TANGLES {
            let Some(tangle) = self.schedule.pop_tangle(now, &mut budgets) else { break };
            self.reconcile_replicas(context, &tangle);
        }
    }

    fn start_transfers(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        if self.transfers.get_next_timeout(|_| true).is_none_or(|time| time > now) {
            return;
        }
        let is_partitioned = self.epoch.is_isolated || context.mesh.is_healing();
        let cost_factor = if is_partitioned { ISOLATED_COST_FACTOR } else { 1 };
        while let Some((tangle, kind)) =
            self.transfers.start_next(now, cost_factor, |pacing| context.engine.can_start_background_channel(pacing))
        {
            context.counters.repair_count += u64::from(kind != TransferKind::Handoff);
            if let Some(state) = self.tangles.find_state(&tangle).filter(|_| kind.is_background()) {
                let stored_count = context.engine.get_store().get_committed_log(&tangle).len();
                context.engine.charge_background_start(kind.get_pacing(), state.estimate_first_window(stored_count));
            }
            self.schedule.mark_due(&tangle);
        }
    }

    /// Returns when a scan, the offers or the completeness checks have their next batch.
    fn get_batch_time(&self) -> Option<Duration> {
        let send_times = self.outbox.offer_queues.values().map(|queue| queue.send_time);
        let check_time = self.completeness.has_due_tangles().then_some(Duration::ZERO);
        send_times.chain(self.scan.get_next_timeout()).chain(check_time).min()
    }

    /// Returns when the background work must run next; [`Duration::ZERO`] if at once.
    pub fn get_next_timeout(&self, engine: &Engine) -> Option<Duration> {
        let has_budget = |pacing| engine.can_start_background_channel(pacing);
        let awaits_grant = engine.has_waiting_background_channel()
            || (!(has_budget(Pacing::Background) && has_budget(Pacing::Repair))
                && self.transfers.get_next_timeout(|_| true).is_some());
        let timeouts = [
            self.schedule.get_next_timeout(),
            self.get_batch_time(),
            self.transfers.get_next_timeout(has_budget),
            awaits_grant.then(|| self.pacer.get_next_grant_time()),
            self.reads.get_next_timeout(),
            self.retained.get_next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }
}
