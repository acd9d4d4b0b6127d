//! A run on many hosts. Each derives the plan, runs its share and writes one small file; `merge` combines them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tangle_harness::Harness;

use super::clock::LoadClock;
use super::device_host::{run_load, wait_until_ready};
use super::devices::start_devices;
use super::measurements::Measurements;
use super::plan::Plan;
use super::relays::CityNetwork;
use super::report::Report;
use super::workload::Workload;
use crate::processes::create_harness;

const RESULT_MAGIC: &[u8] = b"tangle city result 1\n";

/// Hosts cannot tell each other that they are done, so they read their digests after the promised convergence time.
const CONVERGENCE_S: f64 = 10.0;

/// Relays outlast the drain timeout by this long, while the last devices are checked.
const RELAY_MARGIN_S: f64 = 5.0;

/// Setup must end this long before the load, so that the event streams are open in time.
const SETUP_MARGIN_S: u64 = 1;

#[derive(clap::Args)]
pub struct HostArgs {
    /// This host's index. The first hosts run one relay each, and the others share the devices equally.
    #[arg(long)]
    host_index: u32,
    #[arg(long)]
    host_count: u32,
    /// The HOST:PORT of each relay, in host order, separated by commas.
    #[arg(long, required = true, value_delimiter = ',')]
    relay_addresses: Vec<String>,
    /// The IP address that a relay listens on, at the port of its entry in --relay-addresses.
    #[arg(long, default_value = "127.0.0.1")]
    listen_ip: std::net::IpAddr,
    /// When the load starts, in Unix seconds. Every host must finish its setup by then.
    #[arg(long)]
    start_unix_s: u64,
    /// The file for this host's results.
    #[arg(long)]
    result_file: PathBuf,
    #[command(flatten)]
    workload: Workload,
}

/// The values that are equal on all hosts of one run.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct RunParameters {
    workload: Workload,
    host_count: u32,
    start_unix_s: u64,
    plan_fingerprint: String,
}

#[derive(Serialize, Deserialize)]
struct HostResult {
    parameters: RunParameters,
    host_index: u32,
    measurements: Measurements,
}

#[derive(Serialize)]
pub struct HostSummary {
    host_index: u32,
    setup_s: f64,
    result_bytes: usize,
    pub failure_counts: BTreeMap<String, u64>,
}

/// Runs one host. A failure after the arguments are checked is written to the result file, for `merge` to report.
pub fn run_host(args: HostArgs) -> anyhow::Result<HostSummary> {
    let (host_index, host_count, relay_count) = (args.host_index, args.host_count, args.relay_addresses.len());
    ensure!(host_index < host_count, "--host-index {host_index} is not below --host-count {host_count}");
    ensure!(relay_count < host_count as usize, "{relay_count} relays leave none of {host_count} hosts for devices");
    let describe_write = || format!("cannot write {}", args.result_file.display());
    std::fs::write(&args.result_file, []).with_context(describe_write)?;
    let setup_start = Instant::now();
    let (harness, plan) = (create_harness()?, Plan::generate(args.workload.clone())?);
    let mut measurements = Measurements::default();
    if let Err(error) = run_share(&args, &harness, &plan, setup_start, &mut measurements) {
        measurements.record_failure("host_failed", format_args!("{error:#}"));
    }
    measurements.errors.iter_mut().for_each(|error| error.insert_str(0, &format!("host {host_index}: ")));
    let (setup_s, failure_counts) = (measurements.setup_s, measurements.failure_counts.clone());
    let (workload, plan_fingerprint) = (plan.workload.clone(), plan.summarize().fingerprint);
    let parameters = RunParameters { workload, host_count, start_unix_s: args.start_unix_s, plan_fingerprint };
    let bytes = encode_result(&HostResult { parameters, host_index, measurements })?;
    std::fs::write(&args.result_file, &bytes).with_context(describe_write)?;
    Ok(HostSummary { host_index, setup_s, result_bytes: bytes.len(), failure_counts })
}

fn run_share(
    args: &HostArgs,
    harness: &Harness,
    plan: &Plan,
    setup_start: Instant,
    measurements: &mut Measurements,
) -> anyhow::Result<()> {
    let (workload, clock) = (&plan.workload, LoadClock::start_at(args.start_unix_s));
    ensure!(clock.get_time_s() < 0.0, "--start-unix-s is {:.0} s in the past", clock.get_time_s());
    let network = CityNetwork::new(workload, &args.relay_addresses)?;
    if let Some(address) = args.relay_addresses.get(args.host_index as usize) {
        let port = address.trim().rsplit_once(':').and_then(|(_, port)| port.parse().ok());
        let port = port.with_context(|| format!("relay address {address:?} is not HOST:PORT"))?;
        let listen_address = std::net::SocketAddr::new(args.listen_ip, port).to_string();
        let relay = network.start_relay(harness, args.host_index, &listen_address, &[])?;
        let end_s = f64::from(workload.duration_s + workload.drain_timeout_s) + RELAY_MARGIN_S;
        measurements.merge(&network.supervise_relays(&mut [relay], clock, || clock.get_time_s() >= end_s));
        return Ok(());
    }
    let relay_count = args.relay_addresses.len() as u32;
    let get_first_device = |host_index: u32| {
        let share = u64::from(host_index - relay_count) * u64::from(workload.devices);
        (share / u64::from(args.host_count - relay_count)) as u32
    };
    let indexes = get_first_device(args.host_index)..get_first_device(args.host_index + 1);
    let devices = start_devices(harness, plan, &network, indexes)?;
    // A late host still runs its load: the other hosts' devices expect its posts.
    if let Err(error) = wait_until_ready(&devices, LoadClock::start_at(args.start_unix_s - SETUP_MARGIN_S)) {
        measurements.record_failure("late_setup", format_args!("{error:#}"));
    } else if clock.get_time_s() > 0.0 {
        measurements.record_failure("late_setup", format_args!("ended {:.1} s into the load", clock.get_time_s()));
    }
    measurements.setup_s = setup_start.elapsed().as_secs_f64();
    measurements.merge(&run_load(plan, &devices, clock, CONVERGENCE_S)?);
    Ok(())
}

fn encode_result(result: &HostResult) -> postcard::Result<Vec<u8>> {
    postcard::to_extend(result, RESULT_MAGIC.to_vec())
}

fn read_result(path: &Path) -> anyhow::Result<HostResult> {
    let bytes = std::fs::read(path)?;
    let payload =
        bytes.strip_prefix(RESULT_MAGIC).context("the host did not finish, or this is another kind of file")?;
    Ok(postcard::from_bytes(payload)?)
}

/// Combines the result files of one run. An unreadable or absent file fails the run, but the rest is still reported.
pub fn merge_results(paths: &[PathBuf]) -> anyhow::Result<Report> {
    let (mut measurements, mut host_indexes, mut parameters) = (Measurements::default(), BTreeSet::new(), None);
    for path in paths {
        let result = match read_result(path) {
            Ok(result) => result,
            Err(error) => {
                measurements.record_failure("unreadable_result", format_args!("{}: {error}", path.display()));
                continue;
            }
        };
        let (name, expected) = (path.display(), parameters.as_ref().unwrap_or(&result.parameters));
        ensure!(*expected == result.parameters, "{name} is from run {:?}; expected {expected:?}", result.parameters);
        ensure!(host_indexes.insert(result.host_index), "{name} repeats host {}", result.host_index);
        measurements.merge(&result.measurements);
        parameters = Some(result.parameters);
    }
    let parameters = parameters.with_context(|| format!("no result file is readable: {:?}", measurements.errors))?;
    for host_index in (0..parameters.host_count).filter(|index| !host_indexes.contains(index)) {
        measurements.record_failure("missing_host", format_args!("host {host_index} has no result"));
    }
    let plan = Plan::generate(parameters.workload)?;
    let is_same_plan = plan.summarize().fingerprint == parameters.plan_fingerprint;
    ensure!(is_same_plan, "this program derives another plan than the hosts did; merge with the hosts' version");
    Ok(Report::new(&plan, parameters.host_count, 0, measurements))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Merges one file for each `(host_index, digest)` of a two-host run with one feed and no load.
    fn merge_digests(hosts: &[(u32, u32)]) -> anyhow::Result<Vec<String>> {
        let directory = tempfile::tempdir()?;
        let workload = Workload::parse_flags("--feeds 1 --posts-per-second 0 --offline-s 0");
        let mut paths = Vec::new();
        for &(host_index, digest) in hosts {
            let plan_fingerprint = Plan::generate(workload.clone())?.summarize().fingerprint;
            let parameters =
                RunParameters { workload: workload.clone(), host_count: 2, start_unix_s: 1, plan_fingerprint };
            let mut measurements = Measurements::default();
            measurements.record_digest(0, digest);
            let path = directory.path().join(paths.len().to_string());
            std::fs::write(&path, encode_result(&HostResult { parameters, host_index, measurements })?)?;
            paths.push(path);
        }
        Ok(merge_results(&paths)?.failure_counts.into_keys().collect())
    }

    #[test]
    fn merge_detects_divergent_missing_and_repeated_hosts() {
        assert!(merge_digests(&[(0, 7), (1, 7)]).unwrap().is_empty());
        assert_eq!(merge_digests(&[(0, 7), (1, 8)]).unwrap(), ["divergent_feed"]);
        assert_eq!(merge_digests(&[(1, 7)]).unwrap(), ["missing_host"]);
        assert!(merge_digests(&[(1, 7), (1, 7)]).is_err());
    }
}
