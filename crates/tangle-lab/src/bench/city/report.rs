//! The benchmark's output. Fields are only ever added, since runs of different versions are compared.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::deliveries::record_delivery;
use super::emulation::EmulationReport;
use super::history::HistorySummary;
use super::measurements::{Gauge, GroupUsage, Latencies, Measurements, Second};
use super::phases::{Healing, Phase};
use super::plan::{Plan, PlanSummary};
use super::theft::{LaptopOutcome, TheftMeasurements};
use super::workload::Workload;
use crate::statistics::LatencySummary;

/// A latency of `null` is infinite, or has no samples if its `count` is 0.
#[derive(Serialize)]
pub struct Report {
    benchmark: &'static str,
    workload: Workload,
    pub host_count: u32,
    pub round_trip_ms: u32,
    plan: PlanSummary,
    timeline: Vec<SecondReport>,
    phases: Vec<PhaseReport>,
    healings: Vec<HealingReport>,
    stolen_laptops: Vec<TheftReport>,
    emulated: Option<EmulationReport>,
    pub history: Option<HistorySummary>,
    setup_s: f64,
    host_setup: LatencySummary,
    relay_setup: UsageReport,
    stopped_relay_count: u64,
    drain_s: f64,
    schedule_lag: LatencySummary,
    partition_lag: LatencySummary,
    load_generator: UsageReport,
    devices: UsageReport,
    relays: UsageReport,
    delivery_count: u64,
    /// Expected deliveries of posts that a missing host was to publish.
    unpublished_delivery_count: u64,
    late_text_counts: BTreeMap<String, u64>,
    deliveries_per_relay_cpu_s: f64,
    #[serde(flatten)]
    latencies: LatencyReport,
    publish_to_saved_backlog: LatencySummary,
    publish_to_shown_same_host: LatencySummary,
    publish_to_shown_backlog: LatencySummary,
    pub failure_counts: BTreeMap<String, u64>,
    errors: Vec<String>,
    pub is_correct: bool,
}

#[derive(Serialize)]
struct LatencyReport {
    reconnect_to_current: LatencySummary,
    publish_to_saved: LatencySummary,
    publish_to_shown: LatencySummary,
}

impl<const RESOLUTION: u16> From<&Latencies<RESOLUTION>> for LatencyReport {
    fn from(latencies: &Latencies<RESOLUTION>) -> Self {
        Self {
            reconnect_to_current: latencies.reconnect.summarize(),
            publish_to_saved: latencies.saved.summarize(),
            publish_to_shown: latencies.shown.summarize(),
        }
    }
}

/// Over the hosts or relays, and over the seconds of a phase.
#[derive(Serialize)]
struct GaugeReport {
    mean: f64,
    max: f64,
}

impl GaugeReport {
    fn new(gauge: Gauge, divisor: f64) -> Self {
        Self {
            mean: round_to_hundredths(gauge.sum as f64 / gauge.count as f64 / divisor),
            max: gauge.max as f64 / divisor,
        }
    }
}

#[derive(Serialize)]
struct LoadReport {
    delivery_count: u64,
    relay_committed_posts: u64,
    relay_received_bytes: u64,
    relay_cpu_ms: u64,
    relay_cpu_percent: GaugeReport,
    relay_rss_mb: GaugeReport,
    relay_host_cpu_percent: GaugeReport,
    device_host_cpu_percent: GaugeReport,
    device_host_rss_mb: GaugeReport,
}

impl From<&Second> for LoadReport {
    fn from(second: &Second) -> Self {
        let summarize = GaugeReport::new;
        Self {
            delivery_count: second.delivery_count,
            relay_committed_posts: second.relay_committed_posts,
            relay_received_bytes: second.relay_received_bytes,
            relay_cpu_ms: second.relay_cpu_ms.sum,
            relay_cpu_percent: summarize(second.relay_cpu_ms, 10.0),
            relay_rss_mb: summarize(second.relay_rss_mb, 1.0),
            relay_host_cpu_percent: summarize(second.relay_host_cpu_percent, 1.0),
            device_host_cpu_percent: summarize(second.device_host_cpu_percent, 1.0),
            device_host_rss_mb: summarize(second.device_host_rss_mb, 1.0),
        }
    }
}

#[derive(Serialize)]
struct SecondReport {
    second: usize,
    #[serde(flatten)]
    load: LoadReport,
    #[serde(flatten)]
    latencies: LatencyReport,
}

#[derive(Serialize)]
struct PhaseReport {
    name: String,
    start_s: u32,
    end_s: u32,
    posts_per_s: f64,
    deliveries_per_s: f64,
    relay_cpu_us_per_delivery: f64,
    #[serde(flatten)]
    load: LoadReport,
    #[serde(flatten)]
    latencies: LatencyReport,
}

fn sum_seconds(timeline: &[Second], seconds: &Range<u32>) -> Second {
    let mut sum = Second::default();
    timeline.iter().skip(seconds.start as usize).take(seconds.len()).for_each(|second| sum.merge(second));
    sum
}

impl PhaseReport {
    fn new(plan: &Plan, phase: &Phase, latencies: &Latencies<64>, timeline: &[Second]) -> Self {
        let (sum, length_s) = (sum_seconds(timeline, &phase.seconds), phase.seconds.len() as f64);
        let live_posts = &plan.posts[..plan.get_backlog_posts().start as usize];
        let post_count = live_posts.iter().filter(|post| phase.seconds.contains(&(post.time_s as u32))).count();
        Self {
            name: phase.name.clone(),
            start_s: phase.seconds.start,
            end_s: phase.seconds.end,
            posts_per_s: (post_count as f64 / length_s).round(),
            deliveries_per_s: (sum.delivery_count as f64 / length_s).round(),
            relay_cpu_us_per_delivery: round_to_hundredths(
                sum.relay_cpu_ms.sum as f64 * 1000.0 / sum.delivery_count as f64,
            ),
            load: (&sum).into(),
            latencies: latencies.into(),
        }
    }
}

/// `pending` has the times from the healing until the operations that were pending then completed.
#[derive(Serialize)]
struct HealingReport {
    name: String,
    time_s: u32,
    convergence_s: f64,
    device_cpu_s: Option<GaugeReport>,
    pending: LatencyReport,
}

impl HealingReport {
    fn new(healing: &Healing, latencies: &Latencies<8>, device_cpu_ms: Option<&Gauge>) -> Self {
        let pending = LatencyReport::from(latencies);
        // A maximum is NaN if nothing was pending.
        let convergence_ms = pending.publish_to_shown.max_ms.max(pending.publish_to_saved.max_ms).max(0.0);
        let convergence_s = round_to_hundredths(convergence_ms / 1000.0);
        let device_cpu_s = device_cpu_ms.map(|gauge| GaugeReport::new(*gauge, 1000.0));
        Self { name: healing.name.clone(), time_s: healing.time_s, convergence_s, device_cpu_s, pending }
    }
}

#[derive(Serialize)]
struct TheftReport {
    #[serde(flatten)]
    outcome: Option<LaptopOutcome>,
    /// From the scheduled revocation until the last online follower showed the laptop's last post.
    last_shown_s: f64,
    shown_counts: Option<(u32, u32)>,
}

impl TheftReport {
    fn new(plan: &Plan, theft: &TheftMeasurements) -> Self {
        let last_shown_s = round_to_hundredths(theft.last_shown_s - f64::from(plan.workload.get_revocation_s()));
        Self { outcome: theft.outcome, last_shown_s, shown_counts: theft.shown_counts }
    }
}

#[derive(Serialize)]
pub struct UsageReport {
    process_count: u32,
    cpu_s: f64,
    max_cpu_s: f64,
    mean_peak_rss_mb: f64,
    max_peak_rss_mb: f64,
}

pub fn round_to_hundredths(value: f64) -> f64 {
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

/// Records each missing delivery as infinitely late, unless its post was not published. Returns the number of those.
fn classify_missing_deliveries(plan: &Plan, is_device_present: &[bool], measurements: &mut Measurements) -> u64 {
    let mut unpublished_count = 0;
    for delivery in std::mem::take(&mut measurements.missing_deliveries) {
        let post = plan.posts[delivery.0 as usize];
        if !is_device_present[post.author as usize] {
            unpublished_count += 1;
        } else {
            record_delivery(plan, delivery, f64::INFINITY, false, measurements);
        }
    }
    unpublished_count
}

impl Report {
    /// Checks the merged `measurements` of all hosts against `plan`. `is_device_present` tells for each device
    /// whether its host has a result.
    pub fn new(plan: &Plan, is_device_present: &[bool], mut measurements: Measurements) -> Self {
        let emulated = (plan.workload.emulation.people > 0).then(|| EmulationReport::new(plan, &mut measurements));
        let summary = plan.summarize();
        let unpublished_delivery_count = classify_missing_deliveries(plan, is_device_present, &mut measurements);
        let thefts = std::mem::take(&mut measurements.thefts);
        thefts.iter().enumerate().for_each(|(laptop, theft)| theft.check_outcome(laptop, &mut measurements));
        measurements.phases.resize_with(plan.phases.phases.len(), Latencies::default);
        measurements.healings.resize_with(plan.phases.healings.len(), Latencies::default);
        let mut latencies = Latencies::default();
        measurements.phases.iter().for_each(|phase| latencies.merge(phase));
        let shown = [&latencies.shown, &measurements.shown_backlog];
        let delivery_count = shown.map(|histogram| histogram.get_count() - histogram.get_infinite_count()).iter().sum();
        let counts = [
            ("deliveries", delivery_count, summary.delivery_count),
            ("feed digests", measurements.feed_digests.len() as u64, plan.feeds.len() as u64),
            ("reconnects", latencies.reconnect.get_count(), summary.reconnect_count as u64),
            ("thefts", thefts.iter().flat_map(|theft| theft.outcome).count() as u64, plan.thefts.len() as u64),
        ];
        // A missing host is a failure already, and explains other totals.
        if !is_device_present.contains(&false) {
            for (name, count, expected) in counts.into_iter().filter(|(_, count, expected)| count != expected) {
                measurements.record_failure("wrong_total", format_args!("{count} {name}; expected {expected}"));
            }
        }
        let (timeline, host_setup) = (&measurements.timeline, measurements.setup.summarize());
        // Relay CPU time covers the load alone, so only the deliveries within it count towards the ratio.
        let load_delivery_count = sum_seconds(timeline, &(0..plan.workload.duration_s)).delivery_count;
        let create_second = |(index, second): (usize, &Second)| SecondReport {
            second: index,
            load: second.into(),
            latencies: (&second.latencies).into(),
        };
        let phases = plan.phases.phases.iter().zip(&measurements.phases);
        let healings = plan.phases.healings.iter().zip(&measurements.healings).zip(0..);
        let healings = healings.map(|((healing, latencies), index): (_, usize)| {
            HealingReport::new(healing, latencies, measurements.healing_device_cpu_ms.get(index))
        });
        Self {
            benchmark: "city",
            workload: plan.workload.clone(),
            host_count: 1,
            round_trip_ms: 0,
            plan: summary,
            timeline: timeline.iter().enumerate().map(create_second).collect(),
            phases: phases.map(|(phase, latencies)| PhaseReport::new(plan, phase, latencies, timeline)).collect(),
            healings: healings.collect(),
            stolen_laptops: thefts.iter().map(|theft| TheftReport::new(plan, theft)).collect(),
            emulated,
            history: None,
            setup_s: round_to_hundredths(host_setup.max_ms / 1000.0),
            host_setup,
            relay_setup: measurements.relay_setup_usage.into(),
            stopped_relay_count: measurements.stopped_relay_count,
            drain_s: round_to_hundredths(measurements.drain_s),
            schedule_lag: measurements.schedule_lag.summarize(),
            partition_lag: measurements.partition_lag.summarize(),
            load_generator: measurements.generator_usage.into(),
            devices: measurements.device_usage.into(),
            relays: measurements.relay_usage.into(),
            delivery_count,
            unpublished_delivery_count,
            late_text_counts: measurements.late_text_counts,
            deliveries_per_relay_cpu_s: (load_delivery_count as f64 / measurements.relay_usage.cpu_s).round(),
            latencies: (&latencies).into(),
            publish_to_saved_backlog: measurements.saved_backlog.summarize(),
            publish_to_shown_same_host: measurements.shown_live_same_host.summarize(),
            publish_to_shown_backlog: measurements.shown_backlog.summarize(),
            is_correct: measurements.failure_counts.is_empty(),
            failure_counts: measurements.failure_counts,
            errors: measurements.errors,
        }
    }
}
