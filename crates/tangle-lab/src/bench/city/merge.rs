//! The result file of a host, and the report of a run from the files of all hosts.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::history::write_history;
use super::layout::Layout;
use super::measurements::Measurements;
use super::plan::Plan;
use super::report::Report;
use super::workload::Workload;

const RESULT_MAGIC: &[u8] = b"tangle city result 3\n";
const COMPRESSION_LEVEL: i32 = 15;

#[derive(clap::Args)]
pub struct MergeArgs {
    #[arg(required = true)]
    result_files: Vec<PathBuf>,
    /// Writes the history of a run with --history-kb to this file, for `tangle-lab check`.
    #[arg(long)]
    history_file: Option<PathBuf>,
}

/// The values that are equal on all hosts of one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunParameters {
    pub workload: Workload,
    pub layout: Layout,
    pub start_unix_ms: u64,
    pub plan_fingerprint: String,
}

#[derive(Serialize, Deserialize)]
pub struct HostResult {
    pub parameters: RunParameters,
    pub host_index: u32,
    /// Whether the host's devices ran the load to its end.
    pub has_run_devices: bool,
    pub measurements: Measurements,
    pub history: Option<Vec<u8>>,
}

impl HostResult {
    pub fn encode(&self) -> anyhow::Result<Vec<u8>> {
        Ok([RESULT_MAGIC, &zstd::bulk::compress(&postcard::to_stdvec(self)?, COMPRESSION_LEVEL)?].concat())
    }

    pub fn decode(bytes: &[u8]) -> anyhow::Result<Self> {
        let payload =
            bytes.strip_prefix(RESULT_MAGIC).context("the host did not finish, or this is another kind of file")?;
        Ok(postcard::from_bytes(&zstd::decode_all(payload)?)?)
    }
}

/// An encoded result, with the name of its file or host.
pub type EncodedResult = (String, anyhow::Result<Vec<u8>>);

/// Returns the results of the run that most of `inputs` belong to, by host index, and records the others as failures.
fn decode_results(inputs: Vec<EncodedResult>, measurements: &mut Measurements) -> BTreeMap<u32, HostResult> {
    let mut results = Vec::new();
    for (name, bytes) in inputs {
        match bytes.and_then(|bytes| HostResult::decode(&bytes)) {
            Ok(result) => results.push((name, result)),
            Err(error) => measurements.record_failure("unreadable_result", format_args!("{name}: {error}")),
        }
    }
    let all_parameters = results.iter().map(|(_, result)| &result.parameters);
    let count_equal = |parameters: &&RunParameters| all_parameters.clone().filter(|other| other == parameters).count();
    let expected = all_parameters.clone().max_by_key(count_equal).cloned();
    let mut hosts = BTreeMap::new();
    for (name, result) in results {
        if Some(&result.parameters) != expected.as_ref() {
            measurements.record_failure("foreign_result", format_args!("{name} is from run {:?}", result.parameters));
        } else if let Some(previous) = hosts.insert(result.host_index, result) {
            measurements.record_failure("repeated_host", format_args!("{name} repeats host {}", previous.host_index));
        }
    }
    hosts
}

pub fn merge_files(args: &MergeArgs) -> anyhow::Result<Report> {
    let read_file = |path: &PathBuf| (path.display().to_string(), std::fs::read(path).map_err(Into::into));
    merge_results(args.result_files.iter().map(read_file).collect(), args.history_file.as_deref())
}

/// Combines the results of one run. An unreadable or absent one fails the run, but the rest is still reported.
pub fn merge_results(inputs: Vec<EncodedResult>, history_file: Option<&Path>) -> anyhow::Result<Report> {
    let mut measurements = Measurements::default();
    let mut hosts = decode_results(inputs, &mut measurements);
    let first_host = hosts.values().next();
    let first_host = first_host.with_context(|| format!("no result file is readable: {:?}", measurements.errors))?;
    let RunParameters { workload, layout, start_unix_ms, plan_fingerprint } = first_host.parameters.clone();
    let plan = Plan::generate(workload)?;
    let is_same_plan = plan.summarize().fingerprint == plan_fingerprint;
    ensure!(is_same_plan, "this program derives another plan than the hosts did; merge with the hosts' version");

    let (mut is_device_present, mut histories) = (Vec::new(), Vec::new());
    for host_index in 0..layout.host_count {
        let (devices, result) = (layout.get_devices(host_index), hosts.remove(&host_index));
        let is_present = result.as_ref().is_some_and(|result| result.has_run_devices);
        is_device_present.extend(devices.clone().map(|_| is_present));
        match result {
            Some(result) => {
                measurements.merge(&result.measurements);
                histories.extend(result.history.map(|history| (devices, history)));
            }
            None => measurements.record_failure("missing_host", format_args!("host {host_index} has no result")),
        }
    }
    let mut history = None;
    if let Some(path) = history_file {
        match write_history(&plan, start_unix_ms * 1000, &histories, &measurements, path) {
            Ok(summary) => history = Some(summary),
            Err(error) => measurements.record_failure("failed_history", format_args!("{error:#}")),
        }
    }
    let mut report = Report::new(&plan, &is_device_present, measurements);
    (report.host_count, report.history) = (layout.host_count, history);
    Ok(report)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Merges a file for each `(host_index, start_unix_ms, digest)` of a run with one feed and three hosts of devices.
    /// Host 0 lacks a post of host 1 if `is_post_missing`. Returns the kinds of failures but for wrong totals.
    fn merge_hosts(hosts: &[(u32, u64, u32)], is_post_missing: bool) -> Vec<String> {
        let directory = tempfile::tempdir().unwrap();
        let plan = Plan::generate(Workload::parse_flags("--feeds 1 --offline-s 0")).unwrap();
        let layout = Layout { host_count: 3, relay_host_count: 0, relay_count: 0, device_count: 100 };
        let post = plan.posts.iter().position(|post| layout.get_devices(1).contains(&post.author)).unwrap() as u32;
        let mut result_files = Vec::new();
        for &(host_index, start_unix_ms, digest) in hosts {
            let (workload, plan_fingerprint) = (plan.workload.clone(), plan.summarize().fingerprint);
            let parameters = RunParameters { workload, layout, start_unix_ms, plan_fingerprint };
            let mut measurements = Measurements::default();
            measurements.record_digest(0, digest);
            measurements.missing_deliveries.extend((is_post_missing && host_index == 0).then_some((post, 0)));
            let result = HostResult { parameters, host_index, has_run_devices: true, measurements, history: None };
            result_files.push(directory.path().join(result_files.len().to_string()));
            std::fs::write(result_files.last().unwrap(), result.encode().unwrap()).unwrap();
        }
        let report = merge_files(&MergeArgs { result_files, history_file: None }).unwrap();
        report.failure_counts.into_keys().filter(|kind| kind != "wrong_total").collect()
    }

    #[test]
    fn merge_detects_divergent_missing_repeated_and_foreign_hosts() {
        assert!(merge_hosts(&[(0, 1, 7), (1, 1, 7), (2, 1, 7)], false).is_empty());
        assert_eq!(merge_hosts(&[(0, 1, 7), (1, 1, 8), (2, 1, 7)], false), ["divergent_feed"]);
        assert_eq!(merge_hosts(&[(1, 1, 7), (1, 1, 7)], false), ["missing_host", "repeated_host"]);
        assert_eq!(merge_hosts(&[(0, 2, 8), (1, 1, 7), (2, 1, 7)], false), ["foreign_result", "missing_host"]);
    }

    #[test]
    fn missing_post_fails_only_if_its_host_ran() {
        assert_eq!(merge_hosts(&[(0, 1, 7), (1, 1, 7), (2, 1, 7)], true), ["missing_delivery"]);
        assert_eq!(merge_hosts(&[(0, 1, 7), (2, 1, 7)], true), ["missing_host"]);
    }
}
