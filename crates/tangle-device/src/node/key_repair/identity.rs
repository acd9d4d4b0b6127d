//! Keeps the identity log's epochs usable, and sealed to every live key. Each device sees all envelopes, so none asks.

use std::time::Duration;

use rand::Rng;
use tangle_core::{PostId, PublicKey};
use tangle_sync::Time;

use crate::Result;
use crate::error::log_failure;
use crate::limits::{KEY_REQUEST_DELAY, MAX_KEY_ANSWER_DELAY, READ_RETRY_INTERVAL};
use crate::node::{Context, take_due_timer};

#[derive(Default)]
pub(super) struct IdentityRepair {
    /// The length of the log at the last check, and whether it had caught up.
    checked_state: (u32, bool),
    /// When to retry, or to repair the gaps that their authors have left.
    standby_time: Option<Duration>,
    is_standby_parked: bool,
}

impl IdentityRepair {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.standby_time
    }

    pub fn flush(&mut self, context: &mut Context, now: Time, has_caught_up: bool) {
        let (state, is_due) = (
            (context.identity.log.len(), has_caught_up),
            take_due_timer(&mut self.standby_time, now) | std::mem::take(&mut self.is_standby_parked),
        );
        if (state <= self.checked_state && !is_due) || !context.identity.is_live_device() {
            return;
        }
        self.checked_state = state;
        let result = repair_log(context, now, is_due && has_caught_up);
        if result.as_ref().is_err_and(crate::Error::is_loading) {
            // The end of the load causes the next flush.
            return (self.checked_state, self.is_standby_parked) = (Default::default(), is_due);
        }
        match log_failure("repair the identity's keys", result) {
            None => self.standby_time = Some(now.monotonic + READ_RETRY_INTERVAL),
            Some(true) if has_caught_up => {
                let delay = context.rng.random_range(KEY_REQUEST_DELAY..MAX_KEY_ANSWER_DELAY);
                self.standby_time.get_or_insert(now.monotonic + delay);
            }
            Some(_) => self.standby_time = None,
        }
    }
}

/// Returns whether gaps remain, which is only without `is_standby_due`.
fn repair_log(context: &mut Context, now: Time, is_standby_due: bool) -> Result<bool> {
    context.ensure_identity_epoch(now)?;
    let gaps = context.list_identity_gaps();
    if gaps.is_empty() {
        return Ok(false);
    }
    let log = &context.identity.log;
    let keys = log.list_keys(&context.identity.id);
    let is_own_gap = |(epoch, key): &(PostId, PublicKey)| {
        log.get_index(epoch).is_some_and(|index| context.is_local_key(&log.get_author(index).1))
            || keys.iter().any(|info| info.key == *key && context.is_local_key(&info.added_by))
    };
    if !is_standby_due && !gaps.iter().any(is_own_gap) {
        return Ok(true);
    }
    context.repair_identity_gaps(now, &gaps).map(|()| false)
}
