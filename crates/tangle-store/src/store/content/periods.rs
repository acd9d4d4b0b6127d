//! The stored periods for which a store retains withheld bytes.
//!
//! A period is timed from the local commit of its changes, never from their timestamps. It ends when the store has run
//! for that long, or when two independent clocks both say that the time has passed.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::bans::MessageState;
use crate::index::schema::{EXPIRED_END_PREFIX, RETENTION_PREFIX, RUNNING_TIME_KEY};
use crate::log::record::TangleNumber;
use crate::serialization::encode_value;
use crate::store::values::Values;

/// The changes of one part of the retention period share a record, so bytes are kept at most two parts longer.
const PERIOD_PARTS: u32 = 168;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);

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

/// The present time, and when the periods are checked next.
#[derive(Default)]
pub(super) struct RetentionClock {
    pub now: Instant,
    /// `None` until the first `advance_clock`.
    monotonic_time: Option<Duration>,
    /// `None` while the store has no period.
    check_time: Option<Duration>,
    tangles_with_new_periods: BTreeSet<TangleNumber>,
}

impl RetentionClock {
    /// Makes the next check of the periods happen within `delay`.
    pub fn request_check(&mut self, delay: Duration) {
        let time = self.monotonic_time.unwrap_or_default().saturating_add(delay);
        self.check_time = Some(self.check_time.map_or(time, |planned| planned.min(time)));
    }

    /// Makes the next check due now, if the store has periods.
    pub fn expedite_check(&mut self) {
        self.check_time = self.check_time.and(Some(Duration::ZERO));
    }

    pub fn set_clocks(&mut self, clocks: Option<[ClockReading; 2]>) {
        if std::mem::replace(&mut self.now.clocks, clocks).is_none() && clocks.is_some() {
            self.expedite_check();
        }
    }

    /// Returns the monotonic time of the next check. With `has_due_work` or a new period, that is at most the present one.
    pub fn get_next_timeout(&self, has_due_work: bool) -> Option<Duration> {
        let now = self.monotonic_time.filter(|_| has_due_work || !self.tangles_with_new_periods.is_empty());
        now.into_iter().chain(self.check_time).min()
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

/// The periods of all tangles. `inherited_periods` and `seen_erasures` have its other methods.
pub(super) struct Periods<'a> {
    pub values: Values<'a>,
    pub clock: &'a mut RetentionClock,
    /// See [`StoreOptions::retention`](crate::StoreOptions::retention).
    pub retention: Duration,
    pub is_relay: bool,
}

impl Periods<'_> {
    /// Advances the clock to the monotonic time `now`. The first call continues the stored running time.
    pub fn advance_clock(&mut self, now: Duration) {
        match self.clock.monotonic_time.replace(now) {
            Some(previous) => self.clock.now.running_time += now.saturating_sub(previous),
            None => {
                self.clock.now.running_time = self.values.decode_value(RUNNING_TIME_KEY).unwrap_or_default();
                self.clock.check_time = Some(now);
            }
        }
    }

    /// Returns the tangles whose periods need `update_periods` at the monotonic time `now`, and schedules the next check.
    pub fn take_due_tangles(&mut self, now: Duration) -> BTreeSet<TangleNumber> {
        let mut tangles = std::mem::take(&mut self.clock.tangles_with_new_periods);
        if self.clock.check_time.take_if(|time| *time <= now).is_some() {
            let keys =
                self.values.list_values(RETENTION_PREFIX).into_iter().map(|(key, _)| &key[RETENTION_PREFIX.len()..]);
            tangles.extend(keys.filter_map(|key| postcard::from_bytes::<TangleNumber>(key).ok()));
        }
        if !tangles.is_empty() {
            self.clock.request_check(get_check_interval(self.retention));
            self.values.put_value(RUNNING_TIME_KEY, encode_value(&self.clock.now.running_time));
        }
        tangles
    }

    /// Makes each of the changes at `indexes` part of a period.
    pub fn start_retention(&mut self, tangle: TangleNumber, indexes: &BTreeSet<u32>) {
        self.add_periods(tangle, indexes, false);
    }

    /// Gives each of the changes at `indexes` a whole period from now on.
    pub fn restart_retention(&mut self, tangle: TangleNumber, indexes: &BTreeSet<u32>) {
        self.add_periods(tangle, indexes, true);
    }

    fn add_periods(&mut self, tangle: TangleNumber, indexes: &BTreeSet<u32>, is_restart: bool) {
        if indexes.is_empty() {
            return;
        }
        let mut record = self.read_periods(tangle);
        for &index in indexes {
            let is_covered = !is_restart && record.is_running(index);
            match record.periods.last_mut() {
                _ if is_covered => {}
                Some((range, PeriodState::New)) => *range = range.start.min(index)..range.end.max(index + 1),
                _ => record.periods.push((index..index + 1, PeriodState::New)),
            }
        }
        self.clock.tangles_with_new_periods.insert(tangle);
        self.write_periods(tangle, &record);
    }

    /// Returns the index below which a relay's changes were committed more than a period ago.
    pub fn get_expired_end_index(&self, tangle: TangleNumber) -> u32 {
        let stored = self.values.decode_value(&build_expired_end_key(tangle));
        stored
            .filter(|(epoch, _): &(u32, u32)| *epoch == self.values.index.get_epoch(tangle))
            .map_or(0, |(_, index)| index)
    }

    /// Returns the least age of the changes below [`Self::get_expired_end_index`]. Release 5e1c89f8 stored none.
    pub fn get_expired_age(&self, tangle: TangleNumber) -> Duration {
        let stored: Option<(u32, u32, Duration)> = self.values.decode_value(&build_expired_end_key(tangle));
        stored.map_or(self.retention.saturating_add(get_check_interval(self.retention)), |(.., age)| age)
    }

    pub fn have_periods_ended(&self, tangle: TangleNumber, message: &MessageState) -> bool {
        let record = self.read_periods(tangle);
        message.iterate_deciding_changes().all(|change| self.has_period_ended(tangle, &record, change.index))
    }

    /// Deletes the periods of a dropped tangle.
    pub fn forget_periods(&mut self, tangle: TangleNumber) {
        self.values.delete_value(&build_periods_key(tangle));
        self.values.delete_value(&build_expired_end_key(tangle));
        self.forget_seen_erasures(tangle);
        self.update_inherited_periods(tangle, &TanglePeriods::default());
    }

    /// Starts the tangle's new period and ends those that are over. Returns whether any has ended and awaits its erasures.
    pub fn update_periods(&mut self, number: TangleNumber) -> bool {
        let interval = get_check_interval(self.retention);
        let (mut record, now) = (self.read_periods(number), self.clock.now);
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
                    if now.measure_since(start).start >= self.retention.saturating_add(interval) {
                        (*state, expired_end_index) = (PeriodState::Ended, expired_end_index.max(range.end));
                    }
                }
                PeriodState::AwaitingKeyCheck => *state = PeriodState::Ended,
                PeriodState::New | PeriodState::Ended => {}
            }
        }
        if self.is_relay && expired_end_index > self.get_expired_end_index(number) {
            let value = (record.epoch, expired_end_index, self.retention.saturating_add(interval));
            self.values.put_value(&build_expired_end_key(number), encode_value(&value));
        }
        if let Some(range) = self.update_inherited_periods(number, &record) {
            record.periods.insert(0, (range, PeriodState::Ended));
        }
        self.write_periods(number, &record);
        record.periods.iter().any(|(_, state)| *state == PeriodState::Ended)
    }

    pub fn read_periods(&self, tangle: TangleNumber) -> TanglePeriods {
        let epoch = self.values.index.get_epoch(tangle);
        let record = self.values.decode_value(&build_periods_key(tangle));
        record
            .filter(|record: &TanglePeriods| record.epoch == epoch)
            .unwrap_or(TanglePeriods { epoch, periods: Vec::new() })
    }

    pub fn write_periods(&mut self, tangle: TangleNumber, record: &TanglePeriods) {
        match record.periods.is_empty() {
            true => self.values.delete_value(&build_periods_key(tangle)),
            false => self.values.put_value(&build_periods_key(tangle), encode_value(record)),
        }
    }
}
