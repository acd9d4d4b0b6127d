//! Repeats the node's reactions that have needed the disk: once a job has read what they need, or on a timer after
//! the store has failed them.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::TangleId;
use tangle_store::Store;
use tangle_sync::Time;

use super::{Context, DeviceNode, take_due_timer};
use crate::error::{DiskError, log_failure};
use crate::limits::READ_RETRY_INTERVAL;
use crate::{Error, Result};

/// Beyond this many, messages that their senders repeat are dropped.
const MAX_PARKED_STEPS: usize = 4096;
/// How many failed steps are repeated in one retry interval. Each may start a read that fails again.
const MAX_REPEATED_STEPS: usize = 64;

type Step = dyn Fn(&mut DeviceNode, Time) -> Result<()> + Send;

pub(super) struct ParkedStep {
    tangle: TangleId,
    action: &'static str,
    step: Box<Step>,
}

/// Unlike a parked step, a failed one holds up neither the later steps of its tangle nor a commit.
#[derive(Default)]
pub(super) struct FailedSteps {
    steps: Vec<ParkedStep>,
    retry_time: Option<Duration>,
    /// The tangles that had a step beyond the limit. Their entries stay unprocessed until the next start.
    overflowed_tangles: BTreeSet<TangleId>,
}

impl FailedSteps {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.retry_time
    }

    fn add_step(&mut self, now: Time, step: ParkedStep) {
        self.retry_time.get_or_insert(now.monotonic + READ_RETRY_INTERVAL);
        match self.steps.len() < MAX_PARKED_STEPS {
            true => self.steps.push(step),
            false => _ = self.overflowed_tangles.insert(step.tangle),
        }
    }

    fn contains_tangle(&self, tangle: &TangleId) -> bool {
        self.overflowed_tangles.contains(tangle) || self.steps.iter().any(|step| step.tangle == *tangle)
    }
}

impl AsMut<Store> for DeviceNode {
    fn as_mut(&mut self) -> &mut Store {
        self.get_store_mut()
    }
}

impl AsMut<Store> for Context {
    fn as_mut(&mut self) -> &mut Store {
        self.get_store_mut()
    }
}

impl DeviceNode {
    /// Runs `step` as [`Store::try_step`] describes, after the parked steps of `tangle`. `action` names it in the log if it fails.
    /// It is repeated after an error of the store, so it must be harmless to repeat.
    pub(super) fn run_step(
        &mut self,
        now: Time,
        tangle: TangleId,
        action: &'static str,
        step: impl Fn(&mut Self, Time) -> Result<()> + Send + 'static,
    ) {
        self.run_or_park(now, ParkedStep { tangle, action, step: Box::new(step) });
    }

    /// Iterates over the tangles of the steps named `action` that are parked, or have failed and will be repeated.
    pub(in crate::node) fn iterate_deferred_tangles(&self, action: &'static str) -> impl Iterator<Item = TangleId> {
        let steps = self.parked_steps.iter().chain(&self.failed_steps.steps);
        steps.filter(move |step| step.action == action).map(|step| step.tangle)
    }

    pub(super) fn has_room_for_steps(&self) -> bool {
        self.parked_steps.len() < MAX_PARKED_STEPS
    }

    pub(super) fn repeat_parked_steps(&mut self, now: Time) {
        std::mem::take(&mut self.parked_steps).into_iter().for_each(|parked| self.run_or_park(now, parked));
    }

    pub(super) fn repeat_failed_steps(&mut self, now: Time) {
        if take_due_timer(&mut self.failed_steps.retry_time, now) {
            let FailedSteps { steps, retry_time, .. } = &mut self.failed_steps;
            let due_steps = Vec::from_iter(steps.drain(..steps.len().min(MAX_REPEATED_STEPS)));
            *retry_time = (!steps.is_empty()).then_some(now.monotonic + READ_RETRY_INTERVAL);
            due_steps.into_iter().for_each(|failed| self.run_or_park(now, failed));
            // `is_current` can wait for such a step.
            self.context.record_change();
        }
    }

    /// Tells the store which control posts need no further step. Every store event must have been handled.
    pub(super) fn finish_processed_tangles(&mut self) {
        // A feed's posts also cause steps on the own identity log.
        if !self.parked_steps.is_empty() || self.failed_steps.contains_tangle(&self.context.identity.id) {
            return;
        }
        for (tangle, end_index) in self.get_store().list_unprocessed_tangles() {
            if !self.failed_steps.contains_tangle(&tangle) {
                self.get_store_mut().finish_processing(&tangle, end_index);
            }
        }
    }

    fn run_or_park(&mut self, now: Time, parked: ParkedStep) {
        let is_next = self.parked_steps.iter().all(|earlier| earlier.tangle != parked.tangle);
        match is_next.then(|| Store::try_step(self, |node| (parked.step)(node, now))).flatten() {
            Some(result) => {
                use DiskError::{Busy, Repairing, Store as Failed};
                let is_store_error = matches!(result, Err(Error::Disk(Busy | Repairing { .. } | Failed { .. })));
                log_failure(parked.action, result);
                if is_store_error {
                    self.failed_steps.add_step(now, parked);
                }
            }
            None => self.parked_steps.push(parked),
        }
    }
}
