//! When each tangle's replicas are reconciled next.

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashMap;
use tangle_core::TangleId;
use tangle_sync::limits::MAX_IDLE_QUEUE_CAPACITY;

#[derive(Default)]
pub(super) struct Schedule {
    due_tangles: BTreeSet<TangleId>,
    /// The tangles that a scan asked for and no device waits for.
    background_tangles: BTreeSet<TangleId>,
    /// The tangles that are not current for a channel or watcher, and so depend on every relay.
    awaited_tangles: BTreeSet<TangleId>,
    timers: BTreeSet<(Duration, TangleId)>,
    timer_times: HashMap<TangleId, Duration>,
}

impl Schedule {
    pub fn mark_due(&mut self, tangle: &TangleId) {
        self.due_tangles.insert(*tangle);
    }

    pub fn mark_due_in_background(&mut self, tangle: &TangleId) {
        self.background_tangles.insert(*tangle);
    }

    pub fn set_awaited(&mut self, tangle: &TangleId, is_awaited: bool) {
        if is_awaited {
            self.awaited_tangles.insert(*tangle);
        } else {
            self.awaited_tangles.remove(tangle);
        }
    }

    /// Returns the number of awaited tangles.
    pub fn mark_awaited_due(&mut self) -> usize {
        self.due_tangles.extend(&self.awaited_tangles);
        self.awaited_tangles.len()
    }

    pub fn has_timer(&self, tangle: &TangleId) -> bool {
        self.timer_times.contains_key(tangle)
    }

    pub fn set_timer(&mut self, tangle: &TangleId, time: Option<Duration>) {
        if let Some(previous) = self.timer_times.remove(tangle) {
            self.timers.remove(&(previous, *tangle));
        }
        self.timer_times.extend(time.map(|time| (*tangle, time)));
        self.timers.extend(time.map(|time| (time, *tangle)));
    }

    pub fn has_background_tangles(&self) -> bool {
        !self.background_tangles.is_empty()
    }

    /// Takes a background tangle only while `background_count` is positive, and then decrements that.
    pub fn pop_tangle(&mut self, now: Duration, background_count: &mut usize) -> Option<TangleId> {
        while let Some(&(time, tangle)) = self.timers.first()
            && time <= now
        {
            self.set_timer(&tangle, None);
            self.mark_due(&tangle);
        }
        if self.timer_times.capacity() > MAX_IDLE_QUEUE_CAPACITY.max(4 * self.timer_times.len()) {
            self.timer_times.shrink_to_fit();
        }
        self.due_tangles.pop_first().or_else(|| {
            *background_count = background_count.checked_sub(1)?;
            self.background_tangles.pop_first()
        })
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let is_due = !self.due_tangles.is_empty() || !self.background_tangles.is_empty();
        if is_due { Some(Duration::ZERO) } else { self.timers.first().map(|(time, _)| *time) }
    }
}
