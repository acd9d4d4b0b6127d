//! When each session gets its held answers.
//!
//! In an overloaded fleet, the answers of a session's homes arrive one by one. Two budgets bound the writes for them, so
//! that more load makes larger writes instead of more packets.

use std::collections::VecDeque;
use std::time::Duration;

use tangle_sync::{ConnectionId, Rate, TokenBucket};

use crate::limits::{
    ANSWER_BATCH_DELAY, ANSWER_BATCH_QUEUEING_FACTOR, DUE_ANSWER_WRITE_RATE, PARTIAL_ANSWER_WRITE_RATE,
};

#[derive(Default)]
pub(super) struct ReleaseSchedule {
    pub queueing_delay: Duration,
    /// Replaces both budgets' rates.
    pub rate_override: Option<Rate>,
    /// The sessions whose release time is [`Duration::ZERO`]: those in the foreground, and the others.
    due: [VecDeque<ConnectionId>; 2],
    due_budget: TokenBucket,
    /// Ascending.
    timers: VecDeque<(Duration, ConnectionId)>,
    partial_budget: TokenBucket,
}

impl ReleaseSchedule {
    pub fn add_due_session(&mut self, connection: ConnectionId, is_foreground: bool) {
        self.due[usize::from(!is_foreground)].push_back(connection);
    }

    /// Returns the release time of a session whose first message arrives at `now`.
    pub fn start_timer(&mut self, now: Duration, connection: ConnectionId) -> Duration {
        let time = now + ANSWER_BATCH_DELAY.max(ANSWER_BATCH_QUEUEING_FACTOR * self.queueing_delay);
        let time = time.max(self.timers.back().map_or(now, |(time, _)| *time));
        self.timers.push_back((time, connection));
        time
    }

    /// Returns the next session to release. It discards the entries that differ from their sessions' release times.
    pub fn pop_session(
        &mut self,
        now: Duration,
        ignores_budget: bool,
        get_release_time: impl Fn(ConnectionId) -> Option<Duration>,
    ) -> Option<ConnectionId> {
        let (due_rate, partial_rate) = self.get_rates();
        for queue in &mut self.due {
            while queue.pop_front_if(|connection| get_release_time(*connection) != Some(Duration::ZERO)).is_some() {}
            if !queue.is_empty() && (self.due_budget.take_tokens(1, due_rate, now).is_ok() || ignores_budget) {
                return queue.pop_front();
            }
        }
        while self.timers.pop_front_if(|(time, connection)| get_release_time(*connection) != Some(*time)).is_some() {}
        let mut take_token = || self.partial_budget.take_tokens(1, partial_rate, now).is_ok() || ignores_budget;
        self.timers.pop_front_if(|(time, _)| *time <= now && take_token()).map(|(_, connection)| connection)
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let (due_rate, partial_rate) = self.get_rates();
        let due_time = self.due.iter().any(|queue| !queue.is_empty()).then(|| self.due_budget.get_ready_time(due_rate));
        let partial_time =
            self.timers.front().map(|(time, _)| self.partial_budget.get_ready_time(partial_rate).max(*time));
        due_time.into_iter().chain(partial_time).min()
    }

    fn get_rates(&self) -> (Rate, Rate) {
        (self.rate_override.unwrap_or(DUE_ANSWER_WRITE_RATE), self.rate_override.unwrap_or(PARTIAL_ANSWER_WRITE_RATE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANSWER_COUNT: u64 = 30;

    /// Gives each of `session_count` sessions one answer every 100 ms. Returns the number of writes, and the longest time
    /// from a session's last answer to its release.
    fn run_sessions(session_count: u64) -> (u64, Duration) {
        let (mut schedule, mut release_times) = (ReleaseSchedule::default(), vec![None; session_count as usize]);
        let (mut write_count, mut max_wait) = (0, Duration::ZERO);
        let get_answer_time = |index: u64, number: u64| Duration::from_millis(1000 + 100 * number + index % 100);
        for time_ms in 1000..6000 {
            let (now, number) = (Duration::from_millis(time_ms), time_ms / 100 - 10);
            for index in (time_ms % 100..session_count).step_by(100).filter(|_| number < ANSWER_COUNT) {
                let release_time = &mut release_times[index as usize];
                if number == ANSWER_COUNT - 1 {
                    *release_time = Some(Duration::ZERO);
                    schedule.add_due_session(ConnectionId(index), false);
                }
                release_time.get_or_insert_with(|| schedule.start_timer(now, ConnectionId(index)));
            }
            while let Some(connection) = schedule.pop_session(now, false, |id| release_times[id.0 as usize]) {
                release_times[connection.0 as usize] = None;
                max_wait = max_wait.max(now.saturating_sub(get_answer_time(connection.0, ANSWER_COUNT - 1)));
                write_count += 1;
            }
            assert!(schedule.get_next_timeout().is_none_or(|time| time > now));
        }
        assert!(release_times.iter().all(Option::is_none));
        (write_count, max_wait)
    }

    #[test]
    fn answers_wait_only_past_the_budgets() {
        assert_eq!(run_sessions(10), (10 * ANSWER_COUNT, Duration::ZERO));
        let (write_count, max_wait) = run_sessions(1000);
        assert!(write_count < 2000 && max_wait < Duration::from_millis(500), "{write_count}, {max_wait:?}");
    }

    #[test]
    fn the_foreground_goes_first() {
        let mut schedule = ReleaseSchedule::default();
        [false, true]
            .into_iter()
            .for_each(|is_foreground| schedule.add_due_session(ConnectionId(is_foreground.into()), is_foreground));
        assert_eq!(schedule.pop_session(Duration::ZERO, false, |_| Some(Duration::ZERO)), Some(ConnectionId(1)));
    }
}
