//! Repeats the node's reactions that have needed the disk, once a job has read what they need.

use tangle_core::TangleId;
use tangle_store::Store;
use tangle_sync::Time;

use super::{Context, DeviceNode};
use crate::Result;
use crate::error::log_failure;

/// Beyond this many, messages that their senders repeat are dropped.
const MAX_PARKED_STEPS: usize = 4096;

type Step = dyn Fn(&mut DeviceNode, Time) -> Result<()> + Send;

pub(super) struct ParkedStep {
    tangle: TangleId,
    action: &'static str,
    step: Box<Step>,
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
    pub(super) fn run_step(
        &mut self,
        now: Time,
        tangle: TangleId,
        action: &'static str,
        step: impl Fn(&mut Self, Time) -> Result<()> + Send + 'static,
    ) {
        self.run_or_park(now, ParkedStep { tangle, action, step: Box::new(step) });
    }

    pub(super) fn has_room_for_steps(&self) -> bool {
        self.parked_steps.len() < MAX_PARKED_STEPS
    }

    pub(super) fn repeat_parked_steps(&mut self, now: Time) {
        std::mem::take(&mut self.parked_steps).into_iter().for_each(|parked| self.run_or_park(now, parked));
    }

    fn run_or_park(&mut self, now: Time, parked: ParkedStep) {
        let is_next = self.parked_steps.iter().all(|earlier| earlier.tangle != parked.tangle);
        match is_next.then(|| Store::try_step(self, |node| (parked.step)(node, now))).flatten() {
            Some(result) => _ = log_failure(parked.action, result),
            None => self.parked_steps.push(parked),
        }
    }
}
