//! What the load generator measures. The results of threads, processes and hosts merge by addition.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;

#[derive(Clone, Copy)]
pub(super) enum Metric {
    Reconnected,
    Returned,
    FailedOver,
    Saved,
    Delivered,
    DeliveredInBackground,
}

/// Latencies from the scheduled time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies<const RESOLUTION: u16> {
    /// Until all of a device's feeds are current.
    pub reconnected: Histogram<RESOLUTION>,
    /// The same after a carrier's outage.
    pub returned: Histogram<RESOLUTION>,
    /// The same from the time at which a device gives up its gateway.
    pub failed_over: Histogram<RESOLUTION>,
    pub saved: Histogram<RESOLUTION>,
    /// Of live posts, to devices in the foreground.
    pub delivered: Histogram<RESOLUTION>,
    pub delivered_in_background: Histogram<RESOLUTION>,
}

impl<const RESOLUTION: u16> Latencies<RESOLUTION> {
    fn record(&mut self, metric: Metric, latency_ms: f64) {
        let histogram = match metric {
            Metric::Reconnected => &mut self.reconnected,
            Metric::Returned => &mut self.returned,
            Metric::FailedOver => &mut self.failed_over,
            Metric::Saved => &mut self.saved,
            Metric::Delivered => &mut self.delivered,
            Metric::DeliveredInBackground => &mut self.delivered_in_background,
        };
        histogram.record(latency_ms);
    }

    pub fn merge(&mut self, other: &Self) {
        self.reconnected.merge(&other.reconnected);
        self.returned.merge(&other.returned);
        self.failed_over.merge(&other.failed_over);
        self.saved.merge(&other.saved);
        self.delivered.merge(&other.delivered);
        self.delivered_in_background.merge(&other.delivered_in_background);
    }
}

/// Steps of 2.2%.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    /// By the second in which the operations were scheduled.
    pub latencies: BTreeMap<u32, Latencies<32>>,
    /// The posts that were new to a device, live or not, by the second of their arrival.
    pub delivery_counts: BTreeMap<u32, u64>,
    /// By the second of each healing: the times from it until the operations that were pending then completed.
    pub healings: BTreeMap<u32, Latencies<32>>,
    /// The part of `Counts::false_current_count` in the load, by the second in which the channel opened.
    pub false_current_counts: BTreeMap<u32, u64>,
}

impl Timeline {
    pub fn new(healing_times_s: impl IntoIterator<Item = u32>) -> Self {
        let healings = healing_times_s.into_iter().map(|second| (second, Latencies::default())).collect();
        Self { healings, ..Self::default() }
    }

    pub fn merge(&mut self, other: &Self) {
        for (own, others) in [(&mut self.latencies, &other.latencies), (&mut self.healings, &other.healings)] {
            others.iter().for_each(|(second, latencies)| own.entry(*second).or_default().merge(latencies));
        }
        for (own, others) in [
            (&mut self.delivery_counts, &other.delivery_counts),
            (&mut self.false_current_counts, &other.false_current_counts),
        ] {
            others.iter().for_each(|(second, count)| *own.entry(*second).or_default() += count);
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    /// The scheduled uploads and posts.
    pub upload_count: u64,
    /// The posts that a device got from before it connected.
    pub missed_post_count: u64,
    /// The subscriptions of online devices that are not current.
    pub stale_count: u64,
    /// Those of them whose devices have not been current for 10 s.
    pub overdue_count: u64,
    /// The subscriptions of online readers that lack a post, and the sessions with unsaved uploads or further actions.
    pub incomplete_count: u64,
    /// The posts that a channel carried twice, or although its checkpoint covered them.
    pub duplicate_count: u64,
    /// The channels that became current without a post that was saved before they opened.
    pub false_current_count: u64,
    /// The connections that became current after a reconnect or a failover.
    pub current_count: u64,
    /// The connections that ended against the schedule.
    pub disconnect_count: u64,
    pub reconciliation_count: u64,
    pub resync_count: u64,
    pub refusal_count: u64,
    /// Wrong posts, wrong receipts and unexpected messages.
    pub error_count: u64,
}

impl Counts {
    pub fn merge(&mut self, other: &Self) {
        self.upload_count += other.upload_count;
        self.missed_post_count += other.missed_post_count;
        self.stale_count += other.stale_count;
        self.overdue_count += other.overdue_count;
        self.incomplete_count += other.incomplete_count;
        self.duplicate_count += other.duplicate_count;
        self.false_current_count += other.false_current_count;
        self.current_count += other.current_count;
        self.disconnect_count += other.disconnect_count;
        self.reconciliation_count += other.reconciliation_count;
        self.resync_count += other.resync_count;
        self.refusal_count += other.refusal_count;
        self.error_count += other.error_count;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub latencies: Latencies<64>,
    /// How late the actions started. It is part of every latency.
    pub schedule_lag: Histogram<64>,
    pub counts: Counts,
    pub first_error: Option<String>,
}

impl Progress {
    pub fn is_complete(&self) -> bool {
        self.counts.incomplete_count == 0
    }

    pub fn merge(&mut self, other: &Self) {
        self.latencies.merge(&other.latencies);
        self.schedule_lag.merge(&other.schedule_lag);
        self.counts.merge(&other.counts);
        self.first_error = self.first_error.take().or_else(|| other.first_error.clone());
    }
}

/// One thread's measurements.
#[derive(Default)]
pub(super) struct Recorder {
    /// The monotonic time from which the scheduled offsets count.
    pub start_time: Option<Duration>,
    pub progress: Progress,
    pub timeline: Option<Timeline>,
}

impl Recorder {
    /// Forgets the failovers of the first connections. Failed checks stay.
    pub fn start_load(&mut self, start_time: Duration) {
        let counts = &mut self.progress.counts;
        (counts.disconnect_count, counts.reconciliation_count, counts.resync_count, counts.refusal_count) =
            (0, 0, 0, 0);
        self.start_time = Some(start_time);
    }

    /// Returns the offset of the monotonic time `now`, or `None` before the load.
    pub fn get_offset(&self, now: Duration) -> Option<Duration> {
        now.checked_sub(self.start_time?)
    }

    /// Records an operation that was scheduled at `offset`. `end_time` is `None` if it never completed.
    pub fn record_latency(&mut self, metric: Metric, offset: Duration, end_time: Option<Duration>) {
        let end_s = end_time.map_or(f64::INFINITY, |time| self.get_offset(time).unwrap_or_default().as_secs_f64());
        let latency_ms = (end_s - offset.as_secs_f64()).max(0.0) * 1000.0;
        self.progress.latencies.record(metric, latency_ms);
        let Some(timeline) = &mut self.timeline else { return };
        let second = offset.as_secs() as u32;
        timeline.latencies.entry(second).or_default().record(metric, latency_ms);
        for (&time_s, latencies) in timeline.healings.range_mut(second + 1..) {
            if f64::from(time_s) < end_s {
                latencies.record(metric, (end_s - f64::from(time_s)) * 1000.0);
            }
        }
    }

    pub fn record_arrivals(&mut self, now: Duration, post_count: u64) {
        if let Some(offset) = self.get_offset(now)
            && let Some(timeline) = &mut self.timeline
        {
            *timeline.delivery_counts.entry(offset.as_secs() as u32).or_default() += post_count;
        }
    }

    pub fn record_false_current(&mut self, open_time: Duration) {
        self.progress.counts.false_current_count += 1;
        if let Some(offset) = self.get_offset(open_time)
            && let Some(timeline) = &mut self.timeline
        {
            *timeline.false_current_counts.entry(offset.as_secs() as u32).or_default() += 1;
        }
    }

    pub fn record_error(&mut self, error: &anyhow::Error) {
        self.progress.counts.error_count += 1;
        self.progress.first_error.get_or_insert_with(|| format!("{error:#}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_counts_from_the_schedule_and_recovery_from_the_healing() {
        let seconds = Duration::from_secs;
        let mut recorder =
            Recorder { start_time: Some(seconds(100)), timeline: Some(Timeline::new([10])), ..Recorder::default() };
        for (offset_s, end_s) in [(2, 103), (2, 112), (11, 115)] {
            recorder.record_latency(Metric::Saved, seconds(offset_s), Some(seconds(end_s)));
        }
        recorder.record_latency(Metric::Delivered, seconds(2), None);
        let mut timeline = Timeline::default();
        timeline.merge(&recorder.timeline.unwrap());
        let summarize = |histogram: &Histogram<32>| (histogram.get_count(), histogram.summarize().max_ms);
        assert_eq!(summarize(&timeline.latencies[&2].saved), (2, 10_000.0));
        assert_eq!(summarize(&timeline.healings[&10].saved), (1, 2000.0));
        assert_eq!(summarize(&timeline.healings[&10].delivered), (1, f64::INFINITY));
    }
}
