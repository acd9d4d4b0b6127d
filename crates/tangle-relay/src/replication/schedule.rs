//! When each tangle's replicas are reconciled next.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use foldhash::HashMap;
use tangle_core::TangleId;
use tangle_sync::limits::MAX_IDLE_QUEUE_CAPACITY;

/// A set that is emptied in turn, so that tangles which are added again and again starve no other.
#[derive(Default)]
pub(super) struct RoundRobinSet {
    tangles: BTreeSet<TangleId>,
    last_tangle: Option<TangleId>,
}

impl RoundRobinSet {
    pub fn add_tangles(&mut self, tangles: impl IntoIterator<Item = TangleId>) {
        self.tangles.extend(tangles);
    }

    pub fn is_empty(&self) -> bool {
        self.tangles.is_empty()
    }

    pub fn pop_tangle(&mut self) -> Option<TangleId> {
        let start = self.last_tangle.map_or(Bound::Unbounded, Bound::Excluded);
        self.last_tangle = self.tangles.range((start, Bound::Unbounded)).next().or(self.tangles.first()).copied();
        self.tangles.take(&self.last_tangle?)
    }
}

#[derive(Default)]
pub(super) struct Schedule {
    due_tangles: BTreeSet<TangleId>,
    /// The awaited tangles that a scan or a timer asked for. Most of those checks find no change.
    rechecked_tangles: RoundRobinSet,
    /// The same of the tangles that no device waits for.
    background_tangles: RoundRobinSet,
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
        self.background_tangles.add_tangles([*tangle]);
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
        self.rechecked_tangles.add_tangles(self.awaited_tangles.iter().copied());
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
        !self.background_tangles.is_empty() || !self.rechecked_tangles.is_empty()
    }

    /// Takes a rechecked or a background tangle only while its entry of `budgets` is positive, and then decrements that.
    pub fn pop_tangle(&mut self, now: Duration, budgets: &mut [usize; 2]) -> Option<TangleId> {
        while let Some(&(time, tangle)) = self.timers.first()
            && time <= now
        {
            self.set_timer(&tangle, None);
            match self.awaited_tangles.contains(&tangle) {
                true => self.rechecked_tangles.add_tangles([tangle]),
                false => self.mark_due_in_background(&tangle),
            }
        }
        if self.timer_times.capacity() > MAX_IDLE_QUEUE_CAPACITY.max(4 * self.timer_times.len()) {
            self.timer_times.shrink_to_fit();
        }
        self.due_tangles.pop_first().or_else(|| {
            let sets = [&mut self.rechecked_tangles, &mut self.background_tangles].into_iter().zip(budgets);
            sets.filter(|(_, budget)| **budget > 0).find_map(|(set, budget)| set.pop_tangle().inspect(|_| *budget -= 1))
        })
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let is_due = !self.due_tangles.is_empty() || self.has_background_tangles();
        if is_due { Some(Duration::ZERO) } else { self.timers.first().map(|(time, _)| *time) }
    }
}
