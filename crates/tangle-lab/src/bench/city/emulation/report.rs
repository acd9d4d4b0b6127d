//! The emulated devices' part of the report, and their checks.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::EmulationResult;
use crate::bench::city::measurements::Measurements;
use crate::bench::city::phases::CONVERGENCE_S;
use crate::bench::city::plan::Plan;
use crate::bench::city::report::{UsageReport, round_to_hundredths};
use crate::bench::city::workload::{Fault, FaultKind};
use crate::load::district::DistrictSize;
use crate::load::{Counts, Latencies, Timeline};
use crate::statistics::LatencySummary;

#[derive(Serialize)]
pub struct EmulationReport {
    #[serde(flatten)]
    size: DistrictSize,
    timeline: Vec<PeriodReport>,
    phases: Vec<PeriodReport>,
    healings: Vec<HealingReport>,
    /// The slowest district's time for each step of the setup.
    signing_s: f64,
    upload_s: f64,
    connect_s: f64,
    setup_cpu_s: f64,
    load_generator: UsageReport,
    schedule_lag: LatencySummary,
    delivery_count: u64,
    counts: Counts,
    #[serde(flatten)]
    latencies: LatencyReport,
}

#[derive(Serialize)]
struct LatencyReport {
    reconnect_to_current: LatencySummary,
    return_to_current: LatencySummary,
    failover_to_current: LatencySummary,
    publish_to_saved: LatencySummary,
    publish_to_shown: LatencySummary,
    publish_to_shown_background: LatencySummary,
}

impl<const RESOLUTION: u16> From<&Latencies<RESOLUTION>> for LatencyReport {
    fn from(latencies: &Latencies<RESOLUTION>) -> Self {
        Self {
            reconnect_to_current: latencies.reconnected.summarize(),
            return_to_current: latencies.returned.summarize(),
            failover_to_current: latencies.failed_over.summarize(),
            publish_to_saved: latencies.saved.summarize(),
            publish_to_shown: latencies.delivered.summarize(),
            publish_to_shown_background: latencies.delivered_in_background.summarize(),
        }
    }
}

#[derive(Serialize)]
struct PeriodReport {
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    second: u32,
    deliveries_per_s: u64,
    false_current_count: u64,
    #[serde(flatten)]
    latencies: LatencyReport,
}

impl PeriodReport {
    fn new(timeline: &Timeline, name: Option<String>, seconds: Range<u32>) -> Self {
        let mut latencies = Latencies::default();
        timeline.latencies.range(seconds.clone()).for_each(|(_, second)| latencies.merge(second));
        let delivery_count: u64 = timeline.delivery_counts.range(seconds.clone()).map(|(_, count)| count).sum();
        let deliveries_per_s = delivery_count / seconds.len() as u64;
        let false_current_count = timeline.false_current_counts.range(seconds.clone()).map(|(_, count)| count).sum();
        Self { name, second: seconds.start, deliveries_per_s, false_current_count, latencies: (&latencies).into() }
    }
}

#[derive(Serialize)]
struct HealingReport {
    name: String,
    time_s: u32,
    convergence_s: f64,
    pending: LatencyReport,
}

/// Sums the counts of the seconds from the start of a partition until it must have converged. In those, one side can be
/// current without a post that the other has saved with an excluded relay.
fn count_during_partitions(faults: &[Fault], counts: &BTreeMap<u32, u64>) -> u64 {
    let is_partitioned = |second: &u32| {
        faults.iter().any(|fault| {
            matches!(fault.kind, FaultKind::Partition | FaultKind::ExternalPartition)
                && (fault.start_s..fault.get_end_s() + CONVERGENCE_S).contains(second)
        })
    };
    counts.iter().filter(|(second, _)| is_partitioned(second)).map(|(_, count)| count).sum()
}

/// Records a failure for each check that the emulated devices have failed.
fn check_result(plan: &Plan, result: &EmulationResult, measurements: &mut Measurements) {
    let (counts, person_count) = (&result.progress.counts, u64::from(plan.workload.emulation.people));
    let partitioned_count = count_during_partitions(&plan.workload.faults, &result.timeline.false_current_counts);
    let first_error = result.progress.first_error.as_deref().unwrap_or_default();
    for (kind, count, description) in [
        ("emulated_missing_delivery", counts.incomplete_count, "subscriptions, uploads or reconnects are incomplete"),
        ("emulated_unsettled_device", counts.stale_count, "subscriptions are not current"),
        ("emulated_duplicate_delivery", counts.duplicate_count, "posts came twice on one channel"),
        (
            "emulated_false_current",
            counts.false_current_count - partitioned_count,
            "channels were current without a saved post",
        ),
        ("emulated_error", counts.error_count, &format!("errors, such as: {first_error}")),
        ("wrong_total", person_count.abs_diff(result.size.person_count), "emulated people have no result"),
    ] {
        if count > 0 {
            measurements.record_failure(kind, format_args!("{count} {description}"));
        }
    }
}

impl EmulationReport {
    /// Also adds the emulated deliveries to the timeline of `measurements`, since the relays' CPU time covers them.
    pub fn new(plan: &Plan, measurements: &mut Measurements) -> Self {
        let result = std::mem::take(&mut measurements.emulation);
        check_result(plan, &result, measurements);
        let EmulationResult { size, progress, timeline, setup_times, setup_cpu_s, usage } = result;
        for (&second, count) in &timeline.delivery_counts {
            measurements.get_second(second.into()).delivery_count += count;
        }
        let [signing_s, upload_s, connect_s] =
            setup_times.map(|times| round_to_hundredths(times.summarize().max_ms / 1000.0));
        let phases = plan.phases.phases.iter();
        let healings = plan.phases.healings.iter().filter_map(|healing| {
            let pending = LatencyReport::from(timeline.healings.get(&healing.time_s)?);
            // A maximum is NaN if nothing was pending.
            let maxima_ms = [pending.publish_to_saved, pending.publish_to_shown, pending.publish_to_shown_background];
            let convergence_s =
                round_to_hundredths(maxima_ms.iter().fold(0.0, |max_ms, summary| summary.max_ms.max(max_ms)) / 1000.0);
            Some(HealingReport { name: healing.name.clone(), time_s: healing.time_s, convergence_s, pending })
        });
        let last_second = timeline.latencies.keys().last().map_or(0, |second| second + 1);
        Self {
            size,
            timeline: (0..last_second).map(|second| PeriodReport::new(&timeline, None, second..second + 1)).collect(),
            phases: phases
                .map(|phase| PeriodReport::new(&timeline, Some(phase.name.clone()), phase.seconds.clone()))
                .collect(),
            healings: healings.collect(),
            signing_s,
            upload_s,
            connect_s,
            setup_cpu_s: round_to_hundredths(setup_cpu_s),
            load_generator: usage.into(),
            schedule_lag: progress.schedule_lag.summarize(),
            delivery_count: timeline.delivery_counts.values().sum(),
            counts: progress.counts,
            latencies: (&progress.latencies).into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_partition_excuses_a_false_current() {
        let faults = ["kill:0:50:2", "partition:20:10:0.2"].map(|text| text.parse().unwrap());
        let counts = BTreeMap::from([(19, 1), (20, 10), (39, 100), (40, 1000)]);
        assert_eq!(count_during_partitions(&faults, &counts), 110);
        assert_eq!(count_during_partitions(&faults[..1], &counts), 0);
    }
}
