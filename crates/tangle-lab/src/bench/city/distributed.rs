//! One host of a run on many. It derives the plan, runs its share and writes one small file.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Context, ensure};
use serde::Serialize;
use tangle_harness::Harness;

use super::clock::LoadClock;
use super::device_host::{DeviceHost, RELAY_MARGIN_S, wait_until_ready};
use super::devices::start_devices;
use super::history::{HistoryRecorder, Sample};
use super::layout::Layout;
use super::measurements::Measurements;
use super::merge::{HostResult, RunParameters};
use super::network::HostNetwork;
use super::phases::CONVERGENCE_S;
use super::plan::Plan;
use super::relays::CityNetwork;
use super::workload::Workload;
use crate::processes::create_harness;

/// Setup must end this long before the load, so that the schedule is computed in time.
const SETUP_MARGIN_S: f64 = 1.0;

/// The first relays' hosts bootstrap the network at these times, in case a relay is late or missing.
const BOOTSTRAP_TIMES_S: [f64; 2] = [-20.0, -10.0];
const BOOTSTRAP_HOST_COUNT: u32 = 3;
const BOOTSTRAP_TIMEOUT_S: f64 = 5.0;

/// A host whose devices start after the load has begun skips its actions until this much later, while they connect.
const LATE_START_DELAY_S: f64 = 5.0;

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
    /// When the load starts, in Unix seconds. A host whose devices start later skips the actions that it missed.
    #[arg(long)]
    start_unix_s: u64,
    /// The file for this host's results.
    #[arg(long)]
    result_file: PathBuf,
    /// A larger result file is written without the history, and if need be without the timeline's latencies.
    #[arg(long)]
    max_result_bytes: Option<usize>,
    /// The program that applies a partition. It needs the privilege to change this host's packet filters.
    #[arg(long, default_value = "nft")]
    nft_program: PathBuf,
    /// Sends an empty UDP datagram to each relay's address at this interval, for networks that are slow on idle paths.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    keepalive_interval_s: Option<u32>,
    #[command(flatten)]
    workload: Workload,
}

#[derive(Serialize)]
pub struct HostSummary {
    host_index: u32,
    setup_s: f64,
    result_bytes: usize,
    history_bytes: usize,
    pub failure_counts: BTreeMap<String, u64>,
}

/// Runs one host. A failure after the arguments are checked is written to the result file, for `merge` to report.
pub fn run_host(args: HostArgs) -> anyhow::Result<HostSummary> {
    let (host_index, host_count, relay_count) = (args.host_index, args.host_count, args.relay_addresses.len() as u32);
    ensure!(host_index < host_count, "--host-index {host_index} is not below --host-count {host_count}");
    ensure!(relay_count < host_count, "{relay_count} relays leave none of {host_count} hosts for devices");
    let describe_write = || format!("cannot write {}", args.result_file.display());
    std::fs::write(&args.result_file, []).with_context(describe_write)?;
    let (setup_start, clock) = (Instant::now(), LoadClock::start_at(args.start_unix_s));
    let (harness, plan) = (create_harness()?, Plan::generate(args.workload.clone())?);
    let layout = Layout { host_count, relay_count, device_count: plan.workload.devices };
    let (workload, plan_fingerprint) = (plan.workload.clone(), plan.summarize().fingerprint);
    let parameters = RunParameters { workload, layout, start_unix_s: args.start_unix_s, plan_fingerprint };
    let measurements = Measurements::default();
    let mut result = HostResult { parameters, host_index, first_action_s: f64::INFINITY, measurements, history: None };
    Host { args: &args, harness: &harness, plan: &plan, layout, clock, setup_start }.run_share(&mut result);

    let history_bytes = result.history.as_ref().map_or(0, Vec::len);
    let bytes = encode_within_limit(&mut result, args.max_result_bytes.unwrap_or(usize::MAX))?;
    std::fs::write(&args.result_file, &bytes).with_context(describe_write)?;
    let Measurements { setup, failure_counts, .. } = result.measurements;
    let setup_s = setup.summarize().max_ms.round() / 1000.0;
    Ok(HostSummary { host_index, setup_s, result_bytes: bytes.len(), history_bytes, failure_counts })
}

fn encode_within_limit(result: &mut HostResult, max_bytes: usize) -> anyhow::Result<Vec<u8>> {
    let suffix = format!(" (host {})", result.host_index);
    result.measurements.errors.iter_mut().for_each(|error| error.push_str(&suffix));
    if result.encode()?.len() > max_bytes {
        result.history = None;
    }
    if result.encode()?.len() > max_bytes {
        result.measurements.timeline.iter_mut().for_each(|second| second.latencies = Default::default());
        let details = format_args!("the result exceeds --max-result-bytes {max_bytes}{suffix}");
        result.measurements.record_failure("truncated_timeline", details);
    }
    result.encode()
}

struct Host<'a> {
    args: &'a HostArgs,
    harness: &'a Harness,
    plan: &'a Plan,
    layout: Layout,
    clock: LoadClock,
    setup_start: Instant,
}

impl Host<'_> {
    fn run_share(&self, result: &mut HostResult) {
        let Self { args, layout, clock, .. } = *self;
        let (workload, host_index, relay_addresses) = (&args.workload, args.host_index, &*args.relay_addresses);
        let network = &HostNetwork { workload, layout, host_index, relay_addresses, clock };
        let (is_done, mut network_measurements) = (&AtomicBool::new(false), Measurements::default());
        std::thread::scope(|scope| {
            let partitions = scope.spawn(|| network.apply_partitions(&args.nft_program, &mut network_measurements));
            let keepalives = scope.spawn(|| match args.keepalive_interval_s {
                Some(interval_s) => network.send_keepalives(interval_s, || is_done.load(Ordering::Relaxed)),
                None => Ok(()),
            });
            let processes = scope.spawn(|| self.run_processes(result)).join();
            is_done.store(true, Ordering::Relaxed);
            [
                ("host_failed", processes),
                ("failed_partition", partitions.join()),
                ("failed_keepalive", keepalives.join()),
            ]
        })
        .into_iter()
        .for_each(|(kind, outcome)| match outcome {
            Ok(Ok(())) => {}
            Ok(Err(error)) => result.measurements.record_failure(kind, format_args!("{error:#}")),
            Err(_) => result.measurements.record_failure(kind, "the thread panicked"),
        });
        result.measurements.merge(&network_measurements);
    }

    fn run_processes(&self, result: &mut HostResult) -> anyhow::Result<()> {
        let (args, clock, workload) = (self.args, self.clock, &self.plan.workload);
        let time_s = clock.get_time_s();
        ensure!(time_s < workload.duration_s.into(), "--start-unix-s is {time_s:.0} s in the past");
        let network = CityNetwork::new(workload, &args.relay_addresses)?;
        let Some(address) = args.relay_addresses.get(args.host_index as usize) else {
            return self.run_devices(&network, result);
        };
        let port = address.trim().rsplit_once(':').and_then(|(_, port)| port.parse().ok());
        let port = port.with_context(|| format!("relay address {address:?} is not HOST:PORT"))?;
        let listen_address = std::net::SocketAddr::new(args.listen_ip, port).to_string();
        let relay = network.start_relay(self.harness, args.host_index, &listen_address, &[])?;
        if clock.get_time_s() > 0.0 {
            let details = format_args!("the relay started {:.1} s into the load", clock.get_time_s());
            result.measurements.record_failure("late_host", details);
        }
        for time_s in BOOTSTRAP_TIMES_S.into_iter().filter(|_| args.host_index < BOOTSTRAP_HOST_COUNT) {
            // A relay that is wiped during the load must not be told that the network is new.
            if clock.get_time_s() < time_s + BOOTSTRAP_TIMEOUT_S {
                clock.sleep_until(time_s);
                if let Err(error) = network.bootstrap_relays(self.harness) {
                    result.measurements.record_failure("failed_bootstrap", format_args!("{error:#}"));
                }
            }
        }
        let end_s = workload.get_deadline_s() + RELAY_MARGIN_S;
        result
            .measurements
            .merge(&network.supervise_relays(self.harness, &mut [relay], clock, || clock.get_time_s() >= end_s));
        Ok(())
    }

    fn run_devices(&self, network: &CityNetwork<'_>, result: &mut HostResult) -> anyhow::Result<()> {
        let Self { harness, plan, clock, .. } = *self;
        let (sample, indexes) = (Sample::select(plan), self.layout.get_devices(self.args.host_index));
        let history = &HistoryRecorder::create(harness, plan, &sample)?;
        let devices = start_devices(harness, plan, &sample, network, indexes.clone())?;
        let (started_s, mut first_action_s) = (clock.get_time_s(), 0.0);
        if started_s > 0.0 {
            first_action_s = started_s + LATE_START_DELAY_S;
            let details = format_args!("the devices started {started_s:.1} s into the load");
            result.measurements.record_failure("late_host", details);
        }
        let deadline = LoadClock::start_after(first_action_s - SETUP_MARGIN_S - clock.get_time_s());
        if let Err(error) = wait_until_ready(&devices, deadline) {
            result.measurements.record_failure("late_setup", format_args!("{error:#}"));
        }
        result.measurements.setup.record(self.setup_start.elapsed().as_secs_f64() * 1000.0);
        // Hosts cannot tell each other that they are done, so they read their digests after the promised time.
        let host = DeviceHost { harness, plan, history, clock, first_action_s, min_settle_s: CONVERGENCE_S.into() };
        result.measurements.merge(&host.run_load(devices)?);
        result.first_action_s = first_action_s;
        if first_action_s == 0.0 {
            result.history = Some(history.pack_records(indexes)?);
        }
        Ok(())
    }
}
