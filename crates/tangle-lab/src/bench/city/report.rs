//! The benchmark's output. Fields are only ever added, since runs of different versions are compared.

use std::collections::BTreeMap;

use serde::Serialize;

use super::measurements::{CoarseHistogram, GroupUsage, Measurements};
use super::plan::{Plan, PlanSummary};
use super::workload::Workload;
use crate::statistics::LatencySummary;

/// A latency of `null` is infinite, or has no samples if its `count` is 0.
#[derive(Serialize)]
pub struct Report {
    benchmark: &'static str,
    workload: Workload,
    host_count: u32,
    round_trip_ms: u32,
    plan: PlanSummary,
    timeline: Vec<SecondReport>,
    setup_s: f64,
    drain_s: f64,
    schedule_lag: LatencySummary,
    load_generator: UsageReport,
    devices: UsageReport,
    relays: UsageReport,
    delivery_count: u64,
    deliveries_per_relay_cpu_s: f64,
    reconnect_to_current: LatencySummary,
    publish_to_saved: LatencySummary,
    publish_to_saved_backlog: LatencySummary,
    publish_to_shown: LatencySummary,
    publish_to_shown_same_host: LatencySummary,
    publish_to_shown_backlog: LatencySummary,
    pub failure_counts: BTreeMap<String, u64>,
    errors: Vec<String>,
    pub is_correct: bool,
}

#[derive(Serialize)]
struct SecondReport {
    second: usize,
    delivery_count: u64,
    relay_cpu_ms: u64,
    reconnect_to_current: LatencySummary,
    publish_to_saved: LatencySummary,
    publish_to_shown: LatencySummary,
}

#[derive(Serialize)]
struct UsageReport {
    process_count: u32,
    cpu_s: f64,
    max_cpu_s: f64,
    mean_peak_rss_mb: f64,
    max_peak_rss_mb: f64,
}

fn round_to_hundredths(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

impl From<GroupUsage> for UsageReport {
    fn from(usage: GroupUsage) -> Self {
        Self {
            process_count: usage.process_count,
            cpu_s: round_to_hundredths(usage.cpu_s),
            max_cpu_s: round_to_hundredths(usage.max_cpu_s),
            mean_peak_rss_mb: round_to_hundredths(usage.peak_rss_bytes as f64 / 1e6 / f64::from(usage.process_count)),
            max_peak_rss_mb: round_to_hundredths(usage.max_peak_rss_bytes as f64 / 1e6),
        }
    }
}

impl Report {
    /// Checks the merged `measurements` of all hosts against `plan`.
    pub fn new(plan: &Plan, host_count: u32, round_trip_ms: u32, mut measurements: Measurements) -> Self {
        let summary = plan.summarize();
        let shown = [&measurements.shown_live, &measurements.shown_backlog];
        let delivery_count = shown.map(|histogram| histogram.get_count() - histogram.get_infinite_count()).iter().sum();
        let counts = [
            ("deliveries", delivery_count, summary.delivery_count),
            ("feed digests", measurements.feed_digests.len() as u64, plan.feeds.len() as u64),
            ("reconnects", measurements.reconnect.get_count(), summary.reconnect_count as u64),
        ];
        for (name, count, expected) in counts.into_iter().filter(|(_, count, expected)| count != expected) {
            measurements.record_failure("wrong_total", format_args!("{count} {name}; expected {expected}"));
        }
        // Relay CPU time covers the load alone, so only the deliveries within it count towards the ratio.
        let load_seconds = measurements.timeline.iter().take(plan.workload.duration_s as usize);
        let load_delivery_count: u64 = load_seconds.map(|second| second.delivery_count).sum();
        let timeline = measurements.timeline.iter().enumerate().map(|(index, second)| {
            let [reconnect_to_current, publish_to_saved, publish_to_shown] =
                [&second.reconnect, &second.saved, &second.shown].map(CoarseHistogram::summarize);
            SecondReport {
                second: index,
                delivery_count: second.delivery_count,
                relay_cpu_ms: second.relay_cpu_ms,
                reconnect_to_current,
                publish_to_saved,
                publish_to_shown,
            }
        });
        Self {
            benchmark: "city",
            workload: plan.workload.clone(),
            host_count,
            round_trip_ms,
            plan: summary,
            timeline: timeline.collect(),
            setup_s: round_to_hundredths(measurements.setup_s),
            drain_s: round_to_hundredths(measurements.drain_s),
            schedule_lag: measurements.schedule_lag.summarize(),
            load_generator: measurements.generator_usage.into(),
            devices: measurements.device_usage.into(),
            relays: measurements.relay_usage.into(),
            delivery_count,
            deliveries_per_relay_cpu_s: (load_delivery_count as f64 / measurements.relay_usage.cpu_s).round(),
            reconnect_to_current: measurements.reconnect.summarize(),
            publish_to_saved: measurements.saved_live.summarize(),
            publish_to_saved_backlog: measurements.saved_backlog.summarize(),
            publish_to_shown: measurements.shown_live.summarize(),
            publish_to_shown_same_host: measurements.shown_live_same_host.summarize(),
            publish_to_shown_backlog: measurements.shown_backlog.summarize(),
            is_correct: measurements.failure_counts.is_empty(),
            failure_counts: measurements.failure_counts,
            errors: measurements.errors,
        }
    }
}
