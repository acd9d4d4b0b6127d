//! Times the periods for which a store retains withheld bytes. `expiry` erases them afterwards.
//!
//! A period is timed from the local commit of its changes, never from their timestamps. It ends when the store has run
//! for that long, or when two independent clocks both say that the time has passed.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::TangleId;

use super::expiry::KeyChecks;
use super::retained_copies::ChangedEntries;
use super::retained_requests::RetainedRequests;
use crate::Store;
use crate::index::schema::{EXPIRED_END_PREFIX, RETENTION_PREFIX, RUNNING_TIME_KEY};
use crate::log::record::TangleNumber;
use crate::serialization::encode_value;

/// The changes of one part of the retention period share a record, so bytes are kept at most two parts longer.
const PERIOD_PARTS: u32 = 168;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const READ_RETRY_DELAY: Duration = Duration::from_secs(2);

/// The bounds of the present Unix time, in milliseconds, according to one source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Instant {
    /// The time for which the store has been open while it had periods.
    pub running_time: Duration,
    pub clocks: Option<[ClockReading; 2]>,
}

impl Instant {
    /// Returns the least and the most time that may have passed since `start`.
    pub fn measure_since(&self, start: &Self) -> Range<Duration> {
        let running_time = self.running_time.saturating_sub(start.running_time);
        let (Some(now), Some(start)) = (self.clocks, start.clocks) else {
            return running_time..if start.clocks.is_some() { Duration::MAX } else { running_time };
        };
        let measure =
            |index: usize| Duration::from_millis(now[index].earliest_ms.saturating_sub(start[index].latest_ms));
        running_time.max(measure(0).min(measure(1)))..running_time.max(measure(0)).max(measure(1))
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum PeriodState {
    /// The next `advance_retention` starts it.
    New,
    Running(Instant),
    Ended,
    /// It has ended, but a signer may be revoked, a restore needs the bytes or the user has not seen the erasure. The next
    /// check makes it `Ended` again.
    AwaitingKeyCheck,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct TanglePeriods {
    /// The tangle's number of truncations, after each of which its changes are applied again.
    epoch: u32,
    /// The log entries with the changes of each period, oldest period first.
    pub periods: Vec<(Range<u32>, PeriodState)>,
}

impl TanglePeriods {
    /// Yields the periods that cover the change at `index` and have not ended.
    pub fn iterate_running(&self, index: u32) -> impl Iterator<Item = &PeriodState> {
        let covering = self.periods.iter().filter(move |(range, _)| range.contains(&index));
        covering.map(|(_, state)| state).filter(|state| matches!(state, PeriodState::New | PeriodState::Running(_)))
    }

    pub fn is_running(&self, index: u32) -> bool {
        self.iterate_running(index).next().is_some()
    }
}

#[derive(Default)]
pub(in crate::store) struct Retention {
    pub(super) now: Instant,
    /// `None` until the first `advance_retention`.
    monotonic_time: Option<Duration>,
    /// `None` while the store has no period.
    check_time: Option<Duration>,
    retry_time: Option<Duration>,
    tangles_with_new_periods: BTreeSet<TangleNumber>,
    pub(super) key_checks: KeyChecks,
    pub(super) changed_entries: ChangedEntries,
    pub(super) requests: RetainedRequests,
}

impl Retention {
    /// Makes the next check of the periods happen within `delay`.
    pub(super) fn request_check(&mut self, delay: Duration) {
        let time = self.monotonic_time.unwrap_or_default().saturating_add(delay);
        self.check_time = Some(self.check_time.map_or(time, |planned| planned.min(time)));
    }
}

/// Returns the time between two checks of periods of the length `retention`.
pub(super) fn get_check_interval(retention: Duration) -> Duration {
    (retention / PERIOD_PARTS).max(MIN_CHECK_INTERVAL)
}

fn build_periods_key(tangle: TangleNumber) -> Vec<u8> {
    [RETENTION_PREFIX, &encode_value(&tangle)].concat()
}

fn build_expired_end_key(tangle: TangleNumber) -> Vec<u8> {
    [EXPIRED_END_PREFIX, &encode_value(&tangle)].concat()
}

impl Store {
    /// Changes [`StoreOptions::retention`](crate::StoreOptions::retention), also for the running periods.
    pub fn set_retention(&mut self, retention: Duration) {
        if std::mem::replace(&mut self.options.retention, retention) != retention {
            self.retention.check_time = self.retention.check_time.and(Some(Duration::ZERO));
        }
    }

    /// Gives the readings of two clocks that cannot be wrong for one cause, or `None` if there are no such two.
    pub fn set_clocks(&mut self, clocks: Option<[ClockReading; 2]>) {
        let retention = &mut self.retention;
        if std::mem::replace(&mut retention.now.clocks, clocks).is_none() && clocks.is_some() {
            retention.check_time = retention.check_time.and(Some(Duration::ZERO));
        }
    }

    /// Returns the monotonic time at which [`advance_retention`](Self::advance_retention) has work.
    pub fn get_retention_timeout(&self) -> Option<Duration> {
        let retention = &self.retention;
        let has_new_failure = self.needs_retry() && retention.retry_time.is_none();
        let now =
            retention.monotonic_time.filter(|_| has_new_failure || !retention.tangles_with_new_periods.is_empty());
        [now, retention.check_time, retention.retry_time, retention.requests.get_next_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Starts new retention periods and ends those that are over. `now` is a monotonic time.
    pub fn advance_retention(&mut self, now: Duration) {
        match self.retention.monotonic_time.replace(now) {
            Some(previous) => self.retention.now.running_time += now.saturating_sub(previous),
            None => {
                let stored_time = self.get_value(RUNNING_TIME_KEY).and_then(|value| postcard::from_bytes(value).ok());
                (self.retention.now.running_time, self.retention.check_time) =
                    (stored_time.unwrap_or_default(), Some(now));
            }
        }
        self.expire_requests(now);
        if self.retention.retry_time.take_if(|time| *time <= now).is_some() {
            self.bans.due_tangles.extend(std::mem::take(&mut self.bans.failed_tangles));
            // An idle store has no commits that would end the pause after a failed maintenance task.
            (self.maintenance.backoff_commit_count, self.maintenance.reclamation.is_selection_due) = (0, true);
        } else if self.needs_retry() {
            self.retention.retry_time.get_or_insert(now + READ_RETRY_DELAY);
        }
        let mut tangles = std::mem::take(&mut self.retention.tangles_with_new_periods);
        if self.retention.check_time.take_if(|time| *time <= now).is_some() {
            let keys = self.list_values(RETENTION_PREFIX).into_iter().map(|(key, _)| &key[RETENTION_PREFIX.len()..]);
            tangles.extend(keys.filter_map(|key| postcard::from_bytes::<TangleNumber>(key).ok()));
        }
        if !tangles.is_empty() {
            let interval = get_check_interval(self.options.retention);
            self.retention.request_check(interval);
            self.put_value(RUNNING_TIME_KEY, encode_value(&self.retention.now.running_time));
            tangles.into_iter().for_each(|tangle| self.update_periods(tangle, interval));
        }
    }

    fn needs_retry(&self) -> bool {
        let may_have_erased_bytes = || self.is_erasing() || self.iterate_stale_files().next().is_some();
        !self.bans.failed_tangles.is_empty() || (self.maintenance.backoff_commit_count > 0 && may_have_erased_bytes())
    }

    /// Makes each of the changes at `indexes` part of a period.
    pub(super) fn start_retention(&mut self, tangle: &TangleId, indexes: &BTreeSet<u32>) {
        self.add_periods(tangle, indexes, false);
    }

    /// Gives each of the changes at `indexes` a whole period from now on.
    pub(super) fn restart_retention(&mut self, tangle: &TangleId, indexes: &BTreeSet<u32>) {
        self.add_periods(tangle, indexes, true);
    }

    fn add_periods(&mut self, tangle: &TangleId, indexes: &BTreeSet<u32>, is_restart: bool) {
        let Some(number) = self.tangles[tangle].number.filter(|_| !indexes.is_empty()) else { return };
        let mut record = self.read_periods(number);
        for &index in indexes {
            let is_covered = !is_restart && record.is_running(index);
            match record.periods.last_mut() {
                _ if is_covered => {}
                Some((range, PeriodState::New)) => *range = range.start.min(index)..range.end.max(index + 1),
                _ => record.periods.push((index..index + 1, PeriodState::New)),
            }
        }
        self.retention.tangles_with_new_periods.insert(number);
        self.write_periods(number, &record);
    }

    /// Returns the index below which a relay's changes were committed more than a period ago.
    pub(super) fn get_expired_end_index(&self, tangle: TangleNumber) -> u32 {
        let stored = self.get_value(&build_expired_end_key(tangle)).and_then(|value| postcard::from_bytes(value).ok());
        stored.filter(|(epoch, _): &(u32, u32)| *epoch == self.index.get_epoch(tangle)).map_or(0, |(_, index)| index)
    }

    /// Deletes the periods of a dropped tangle.
    pub(in crate::store) fn forget_periods(&mut self, tangle: TangleNumber) {
        self.delete_value(&build_periods_key(tangle));
        self.delete_value(&build_expired_end_key(tangle));
        self.forget_seen_erasures(tangle);
        self.update_inherited_periods(tangle, &TanglePeriods::default());
    }

    fn update_periods(&mut self, number: TangleNumber, interval: Duration) {
        let Some(tangle) = self.find_tangle_id(number) else { return self.forget_periods(number) };
        let (mut record, now) = (self.read_periods(number), self.retention.now);
        if let Some((new_range, _)) = record.periods.pop_if(|(_, state)| *state == PeriodState::New) {
            match record.periods.last_mut() {
                Some((range, PeriodState::Running(start))) if now.measure_since(start).end < interval => {
                    *range = range.start.min(new_range.start)..range.end.max(new_range.end);
                }
                _ => record.periods.push((new_range, PeriodState::Running(now))),
            }
        }
        let mut expired_end_index = 0;
        for (range, state) in &mut record.periods {
            match state {
                PeriodState::Running(start) => {
                    start.clocks = start.clocks.or(now.clocks);
                    if now.measure_since(start).start >= self.options.retention.saturating_add(interval) {
                        (*state, expired_end_index) = (PeriodState::Ended, expired_end_index.max(range.end));
                    }
                }
                PeriodState::AwaitingKeyCheck => *state = PeriodState::Ended,
                PeriodState::New | PeriodState::Ended => {}
            }
        }
        if self.own_identity.is_none() && expired_end_index > self.get_expired_end_index(number) {
            self.put_value(&build_expired_end_key(number), encode_value(&(record.epoch, expired_end_index)));
        }
        if let Some(range) = self.update_inherited_periods(number, &record) {
            record.periods.insert(0, (range, PeriodState::Ended));
        }
        if record.periods.iter().any(|(_, state)| *state == PeriodState::Ended) {
            self.bans.due_tangles.push_back(tangle);
        }
        self.write_periods(number, &record);
    }

    pub(super) fn read_periods(&self, tangle: TangleNumber) -> TanglePeriods {
        let epoch = self.index.get_epoch(tangle);
        let record = self.get_value(&build_periods_key(tangle)).and_then(|value| postcard::from_bytes(value).ok());
        record
            .filter(|record: &TanglePeriods| record.epoch == epoch)
            .unwrap_or(TanglePeriods { epoch, periods: Vec::new() })
    }

    pub(super) fn write_periods(&mut self, tangle: TangleNumber, record: &TanglePeriods) {
        match record.periods.is_empty() {
            true => self.delete_value(&build_periods_key(tangle)),
            false => self.put_value(&build_periods_key(tangle), encode_value(record)),
        }
    }
}
