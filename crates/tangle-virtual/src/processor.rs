//! Models of a node's thread: one that is starved, and one in which work takes time.

use std::time::Duration;

/// The CPU share of a starved node: it runs only during the first `run_time` of each `period`.
#[derive(Clone, Copy, Debug)]
pub struct DutyCycle {
    pub run_time: Duration,
    /// Must be below the keepalive timeouts, since the node's heartbeats count as delivered.
    pub period: Duration,
}

impl DutyCycle {
    /// Returns the start of the next period, unless the node runs at `now`.
    pub(crate) fn find_resume_time(self, now: Duration) -> Option<Duration> {
        let phase = Duration::from_nanos((now.as_nanos() % self.period.as_nanos()) as u64);
        (phase >= self.run_time).then(|| now - phase + self.period)
    }
}

/// The time that a node's thread needs for each frame that it sends or receives.
#[derive(Clone, Copy, Debug)]
pub struct WorkCost {
    pub frame_time: Duration,
    pub byte_time: Duration,
    /// Whether other work fills all the remaining time, so that the thread is never idle.
    pub is_saturated: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Processor {
    cost: WorkCost,
    /// The node handles nothing before this time.
    pub free_time: Duration,
    pub idle_time: Duration,
}

impl Processor {
    pub fn new(cost: WorkCost, now: Duration) -> Self {
        Self { cost, free_time: now, idle_time: Duration::ZERO }
    }

    pub fn start_work(&mut self, now: Duration) {
        if !self.cost.is_saturated {
            self.idle_time += now.saturating_sub(self.free_time);
        }
        self.free_time = self.free_time.max(now);
    }

    pub fn charge_frames(&mut self, frame_count: u64, byte_count: u64) {
        self.free_time += self.cost.frame_time * frame_count as u32 + self.cost.byte_time * byte_count as u32;
    }
}
