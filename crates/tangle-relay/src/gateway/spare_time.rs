//! The share of its budgets for optional work that a gateway's CPU time permits.
//!
//! Those budgets would fill a whole core. Spent at a saturated relay, they only lengthen the queues in which the devices in
//! the foreground and the fleet log wait.

use std::time::Duration;

use crate::context::Context;
use crate::limits::{SATURATED_BUDGET_DIVISOR, TARGET_IDLE_SHARE};

pub(super) struct SpareTime {
    /// The time of the last tick, and the loop's total idle time then.
    last_sample: Option<(Duration, Duration)>,
    idle_share: f64,
    cpu_share: f64,
}

impl Default for SpareTime {
    fn default() -> Self {
        Self { last_sample: None, idle_share: 1.0, cpu_share: 1.0 }
    }
}

impl SpareTime {
    pub fn handle_tick(&mut self, context: &Context) {
        let sample = context.io.get_idle_time().map(|idle_time| (context.now.monotonic, idle_time));
        let previous = std::mem::replace(&mut self.last_sample, sample);
        self.idle_share = match previous.zip(sample) {
            Some(((start_time, start_idle_time), (time, idle_time))) if time > start_time => {
                idle_time.saturating_sub(start_idle_time).div_duration_f64(time - start_time)
            }
            _ => 1.0,
        };
        self.cpu_share = context.io.get_cpu_share();
    }

    /// Returns 1 if the event loop has had enough idle time in the last tick, and 0 if it has had none.
    pub fn get_idle_factor(&self) -> f64 {
        (self.idle_share / TARGET_IDLE_SHARE).min(1.0)
    }

    /// Returns the part of `budget` for this tick, and at least 1. With `is_throttled`, idle time adds nothing to it.
    pub fn scale_budget(&self, budget: usize, is_throttled: bool) -> usize {
        let idle_share = if is_throttled { 0.0 } else { self.idle_share };
        let share = (idle_share / TARGET_IDLE_SHARE).clamp(self.cpu_share / SATURATED_BUDGET_DIVISOR, 1.0);
        ((budget as f64 * share) as usize).max(1)
    }
}
