//! The periods that came with retained copies from other relays. Each ends a change's local period early, so that
//! moving a copy never extends its retention.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::bans::MessageState;
use super::periods::{ClockReading, Instant, PeriodState, Periods, TanglePeriods, get_check_interval};
use crate::index::schema::INHERITED_PERIOD_PREFIX;
use crate::log::record::TangleNumber;
use crate::serialization::encode_value;

/// A running period, as one relay tells it to another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct CarriedPeriod {
    retention: Duration,
    /// A lower bound. It lacks the time for which a relay was off, until that relay has the clocks again.
    elapsed: Duration,
    start_clocks: Option<[ClockReading; 2]>,
}

impl CarriedPeriod {
    /// The changes that share a period were committed up to one check interval after its start.
    pub fn get_remaining_time(&self) -> Duration {
        self.retention.saturating_add(get_check_interval(self.retention)).saturating_sub(self.elapsed)
    }
}

/// The value for one change.
#[derive(Serialize, Deserialize)]
struct InheritedPeriod {
    /// The tangle's number of truncations.
    epoch: u32,
    /// `None` once it has ended.
    period: Option<CarriedPeriod>,
    /// The store's running time and retention setting when the period arrived.
    arrival_time: Duration,
    local_retention: Duration,
}

fn build_tangle_prefix(tangle: TangleNumber) -> Vec<u8> {
    [INHERITED_PERIOD_PREFIX, &encode_value(&tangle)].concat()
}

fn build_change_key(tangle: TangleNumber, index: u32) -> Vec<u8> {
    [&build_tangle_prefix(tangle)[..], &index.to_be_bytes()].concat()
}

impl Periods<'_> {
    /// Returns the longest remaining period of the changes that decide when `message` expires.
    pub fn measure_message_period(&self, tangle: TangleNumber, message: &MessageState) -> Option<CarriedPeriod> {
        let record = self.read_periods(tangle);
        let periods =
            message.iterate_deciding_changes().filter_map(|change| self.measure_period(tangle, &record, change.index));
        periods.max_by_key(CarriedPeriod::get_remaining_time)
    }

    /// Returns the period of the change at `index` as of now, unless it has ended or never started.
    fn measure_period(&self, tangle: TangleNumber, record: &TanglePeriods, index: u32) -> Option<CarriedPeriod> {
        let now = self.clock.now;
        let measure = |state: &PeriodState| {
            let start = if let PeriodState::Running(start) = state { start } else { &now };
            let elapsed = now.measure_since(start).start;
            CarriedPeriod { retention: self.retention, elapsed, start_clocks: start.clocks }
        };
        let local = record.iterate_running(index).map(measure).max_by_key(CarriedPeriod::get_remaining_time)?;
        let Some(inherited) = self.read_inherited_period(tangle, index) else { return Some(local) };
        Some(std::cmp::min_by_key(local, self.advance_period(&inherited)?, CarriedPeriod::get_remaining_time))
    }

    /// Tells whether any change that decides when `message` expires has a running period.
    pub fn has_running_period(&self, tangle: TangleNumber, record: &TanglePeriods, message: &MessageState) -> bool {
        message.iterate_deciding_changes().any(|change| self.is_period_running(tangle, record, change.index))
    }

    fn is_period_running(&self, tangle: TangleNumber, record: &TanglePeriods, index: u32) -> bool {
        record.is_running(index) && self.read_inherited_period(tangle, index).is_none_or(|found| found.period.is_some())
    }

    /// Unlike `!is_period_running`, this is false for a recent change of whose bytes the relay has had none.
    pub fn has_period_ended(&self, tangle: TangleNumber, record: &TanglePeriods, index: u32) -> bool {
        !self.is_period_running(tangle, record, index)
            && (record.is_running(index) || index < self.get_expired_end_index(tangle))
    }

    /// Applies this relay's setting and clocks to another's `period`. Returns `None` if they end it.
    pub fn localize_period(&self, period: Option<CarriedPeriod>) -> Option<CarriedPeriod> {
        self.advance_period(&self.create_inherited_period(0, period))
    }

    /// Makes the deciding changes of `message` expire no later than `period`. One that is not among `sender_changes`
    /// keeps a period that it has here.
    pub fn limit_periods(
        &mut self,
        tangle: TangleNumber,
        message: &MessageState,
        sender_changes: &[u32],
        period: Option<CarriedPeriod>,
    ) {
        let record = self.read_periods(tangle);
        let mut indexes = BTreeSet::from_iter(message.iterate_deciding_changes().map(|change| change.index));
        indexes.retain(|index| sender_changes.contains(index) || !record.is_running(*index));
        self.start_retention(tangle, &indexes);
        indexes.into_iter().for_each(|index| self.inherit_period(tangle, index, period));
    }

    /// Makes the running period of the change at `index` count as at least `age` old.
    pub fn backdate_period(&mut self, tangle: TangleNumber, index: u32, age: Duration) {
        if self.read_periods(tangle).is_running(index) {
            let period = CarriedPeriod { retention: self.retention, elapsed: age, start_clocks: None };
            self.inherit_period(tangle, index, Some(period));
            self.clock.expedite_check();
        }
    }

    /// Ends the running period of the change at `index` no later than `period`, or with `None` at the next check.
    fn inherit_period(&mut self, tangle: TangleNumber, index: u32, period: Option<CarriedPeriod>) {
        let get_remaining_time = |period: Option<CarriedPeriod>| period.map(|period| period.get_remaining_time());
        let present = self.read_inherited_period(tangle, index).map(|present| self.advance_period(&present));
        if present.is_none_or(|present| get_remaining_time(period) < get_remaining_time(present)) {
            let inherited = self.create_inherited_period(self.values.index.get_epoch(tangle), period);
            self.values.put_value(&build_change_key(tangle, index), encode_value(&inherited));
        }
    }

    /// Ends the inherited periods that are over, and returns the entries with their changes. It deletes those of the
    /// changes whose local periods in `record` have ended.
    pub fn update_inherited_periods(&mut self, tangle: TangleNumber, record: &TanglePeriods) -> Option<Range<u32>> {
        let values = self.values.list_values(&build_tangle_prefix(tangle));
        let indexes = Vec::from_iter(values.iter().filter_map(|(key, _)| Some(u32::from_be_bytes(*key.last_chunk()?))));
        let mut ended_indexes = Vec::new();
        for index in indexes {
            let key = build_change_key(tangle, index);
            let Some(inherited) = self.read_inherited_period(tangle, index).filter(|_| record.is_running(index)) else {
                self.values.delete_value(&key);
                continue;
            };
            let Some(previous) = inherited.period else { continue };
            let period = self.advance_period(&inherited);
            if period.is_none_or(|period| period.start_clocks != previous.start_clocks) {
                self.values.put_value(&key, encode_value(&self.create_inherited_period(inherited.epoch, period)));
            }
            match period {
                Some(period) => self.clock.request_check(get_check_interval(period.retention)),
                None => ended_indexes.push(index),
            }
        }
        Some(*ended_indexes.first()?..ended_indexes.last()? + 1)
    }

    fn create_inherited_period(&self, epoch: u32, period: Option<CarriedPeriod>) -> InheritedPeriod {
        let (arrival_time, local_retention) = (self.clock.now.running_time, self.retention);
        InheritedPeriod { epoch, period, arrival_time, local_retention }
    }

    /// Returns the period as of now, unless it is over. A later change of the local setting applies to it in full.
    fn advance_period(&self, inherited: &InheritedPeriod) -> Option<CarriedPeriod> {
        let (period, now, local_retention) = (inherited.period?, self.clock.now, self.retention);
        let start = Instant { running_time: inherited.arrival_time, clocks: period.start_clocks };
        let elapsed = period.elapsed.saturating_add(now.running_time.saturating_sub(start.running_time));
        let elapsed = elapsed.max(now.measure_since(&start).start);
        let elapsed_ms = u64::try_from(elapsed.as_millis()).unwrap_or(u64::MAX);
        let subtract_elapsed = |ClockReading { earliest_ms, latest_ms }| ClockReading {
            earliest_ms: earliest_ms.saturating_sub(elapsed_ms),
            latest_ms: latest_ms.saturating_sub(elapsed_ms),
        };
        let start_clocks = period.start_clocks.or(now.clocks.map(|clocks| clocks.map(subtract_elapsed)));
        let is_setting_unchanged = local_retention == inherited.local_retention;
        let retention = if is_setting_unchanged { local_retention.min(period.retention) } else { local_retention };
        Some(CarriedPeriod { retention, elapsed, start_clocks }).filter(|period| !period.get_remaining_time().is_zero())
    }

    fn read_inherited_period(&self, tangle: TangleNumber, index: u32) -> Option<InheritedPeriod> {
        let inherited: InheritedPeriod = self.values.decode_value(&build_change_key(tangle, index))?;
        (inherited.epoch == self.values.index.get_epoch(tangle)).then_some(inherited)
    }
}
