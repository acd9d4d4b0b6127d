//! One host of a run, which may be the only one. It starts its share of the processes and measures them.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use tangle_harness::{Harness, Proxy, ReservedPort};

use super::barrier::{Barrier, Stage};
use super::clock::LoadClock;
use super::device_host::{DeviceHost, RELAY_MARGIN_S, wait_until_ready};
use super::devices::{HostDevices, start_devices};
use super::emulation::{Districts, describe_city};
use super::founder::Founder;
use super::history::{HistoryRecorder, Sample};
use super::layout::Layout;
use super::measurements::Measurements;
use super::merge::{HostResult, RunParameters, merge_results};
use super::network::HostNetwork;
use super::phases::CONVERGENCE_S;
use super::plan::Plan;
use super::relay_process::{CityRelay, wait_until_idle};
use super::relays::CityNetwork;
use super::report::Report;
use super::workload::{FaultKind, Workload};
use crate::processes::create_harness;

/// The time after the drain timeout for which a host waits for the others to stop their devices, and then for results.
const RESULT_TIMEOUT: Duration = Duration::from_secs(120);
const ZONE_STOP_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct HostArgs {
    /// Relay processes in total.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(2..))]
    relays: u32,
    /// The name or IPv4 address of each host of a run on several, separated by commas. Run the same command on each.
    #[arg(long, value_delimiter = ',', requires = "host_index")]
    hosts: Vec<String>,
    /// This host's index in --hosts. Host 0 prints the report.
    #[arg(long, requires = "hosts")]
    host_index: Option<u32>,
    /// The first this many hosts share the relays, and the others the devices. The default is half of them.
    #[arg(long, requires = "hosts")]
    relay_hosts: Option<u32>,
    /// The port of host 0 for the barriers and the results. Relay N uses the two ports from this one plus 2 N + 1.
    #[arg(long, default_value_t = 7400)]
    port: u16,
    /// The IP address that this host listens on, with --hosts.
    #[arg(long, default_value = "127.0.0.1")]
    listen_ip: IpAddr,
    /// On one host, adds this round trip between device processes and relays, with a proxy.
    #[arg(long, default_value_t = 0, conflicts_with = "hosts")]
    round_trip_ms: u32,
    /// Replaces the relays' timeout for silent peers. Hundreds of relays that share a few cores need a longer one.
    #[arg(long)]
    link_timeout_ms: Option<u64>,
    /// The run fails unless all hosts have finished their setup after this long.
    #[arg(long, default_value_t = 600)]
    setup_timeout_s: u32,
    /// A relay that still lacks posts this long after the upload stays down for the run, so that one starved machine
    /// does not decide the length of the setup. By default the setup waits for all.
    #[arg(long)]
    lagging_relay_timeout_s: Option<u32>,
    /// The time from the end of the setup to the load.
    #[arg(long, default_value_t = 2)]
    start_delay_s: u32,
    /// Host 0 writes the history to this file, for `tangle-lab check`.
    #[arg(long, requires = "history_kb")]
    history_file: Option<PathBuf>,
    /// Also writes this host's results to a file, for `merge` in case host 0 is lost.
    #[arg(long)]
    result_file: Option<PathBuf>,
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
    pub failure_counts: BTreeMap<String, u64>,
}

pub enum Outcome {
    /// Of host 0.
    Report(Box<Report>),
    Summary(HostSummary),
}

impl HostArgs {
    fn create_layout(&self) -> Result<Layout> {
        let (host_count, host_index) = (self.hosts.len().max(1) as u32, self.host_index.unwrap_or(0));
        let relay_host_count = self.relay_hosts.unwrap_or(host_count.div_ceil(2));
        ensure!(host_index < host_count, "--host-index {host_index} is not below the {host_count} of --hosts");
        ensure!(
            (1..host_count.max(2)).contains(&relay_host_count),
            "--relay-hosts {relay_host_count} must leave the relays and the devices one of the {host_count} hosts each"
        );
        ensure!(u32::from(self.port) + 2 * self.relays < 1 << 16, "--port {} is too high for the relays", self.port);
        let has_fault = |kind| self.workload.faults.iter().any(|fault| fault.kind == kind);
        ensure!(host_count > 1 || !has_fault(FaultKind::Partition), "a partition needs several --hosts");
        ensure!(
            self.round_trip_ms == 0 || !has_fault(FaultKind::Replace),
            "a replaced relay has no proxy for --round-trip-ms"
        );
        ensure!(
            self.round_trip_ms == 0 || self.workload.emulation.people == 0,
            "the proxy of --round-trip-ms cannot carry --people"
        );
        Ok(Layout { host_count, relay_host_count, relay_count: self.relays, device_count: self.workload.devices })
    }
}

/// Each relay's addresses, with the reservations and proxies that they depend on.
#[derive(Default)]
struct RelayAddresses {
    roster: Vec<String>,
    listen: Vec<String>,
    _ports: Vec<ReservedPort>,
    proxies: Vec<Proxy>,
}

impl RelayAddresses {
    fn assign(args: &HostArgs, layout: Layout) -> Result<Self> {
        let mut addresses = Self::default();
        for index in 0..args.relays {
            if let Some(host) = args.hosts.get(layout.find_relay_host(index) as usize) {
                let port = args.port + 1 + 2 * index as u16;
                addresses.roster.push(format!("{}:{port}", host.trim()));
                addresses.listen.push(SocketAddr::new(args.listen_ip, port).to_string());
                continue;
            }
            let port = ReservedPort::reserve()?;
            let proxy = (args.round_trip_ms > 0).then(|| Proxy::start(port.address)).transpose()?;
            proxy.iter().for_each(|proxy| proxy.set_round_trip(Duration::from_millis(args.round_trip_ms.into())));
            addresses.roster.push(proxy.as_ref().map_or(port.address, |proxy| proxy.address).to_string());
            addresses.listen.push(port.address.to_string());
            addresses._ports.push(port);
            addresses.proxies.extend(proxy);
        }
        Ok(addresses)
    }
}

struct Host<'a> {
    args: &'a HostArgs,
    index: u32,
    layout: Layout,
    harness: &'a Harness,
    plan: &'a Plan,
    sample: &'a Sample,
    barrier: &'a Barrier,
    addresses: &'a RelayAddresses,
    network: &'a CityNetwork<'a>,
}

/// The processes of a host at the end of the setup.
struct Processes {
    relays: Vec<CityRelay>,
    devices: HostDevices,
    districts: Districts,
    start_unix_ms: u64,
}

pub fn run_host(args: &HostArgs) -> Result<Outcome> {
    let (setup_start, layout, index) = (Instant::now(), args.create_layout()?, args.host_index.unwrap_or(0));
    let write_result = |bytes: &[u8]| {
        let write =
            |path: &PathBuf| std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()));
        args.result_file.iter().try_for_each(write)
    };
    write_result(&[])?;
    let (harness, plan) = (&create_harness()?, &Plan::generate(args.workload.clone())?);
    let plan_fingerprint = plan.summarize().fingerprint;
    let run_id = blake3::hash(&postcard::to_stdvec(&(&args.workload, layout, &plan_fingerprint, args.start_delay_s))?);
    let first_host = args.hosts.first().map_or(Ipv4Addr::LOCALHOST.to_string(), |host| host.trim().to_owned());
    let barrier = &Barrier::new(run_id.into(), (index, layout.host_count), format!("{first_host}:{}", args.port));
    if index == 0 && layout.host_count > 1 {
        barrier.listen(SocketAddr::new(args.listen_ip, args.port))?;
    }
    let (addresses, sample) = (&RelayAddresses::assign(args, layout)?, &Sample::select(plan));
    let mut network = CityNetwork::new(&plan.workload, &addresses.roster)?;
    network.link_timeout_ms = args.link_timeout_ms;
    let host = Host { args, index, layout, harness, plan, sample, barrier, addresses, network: &network };

    let mut measurements = Measurements::default();
    let processes =
        host.start_processes(setup_start, &mut measurements).inspect_err(|error| barrier.report_failure(error))?;
    let parameters = RunParameters {
        workload: plan.workload.clone(),
        layout,
        start_unix_ms: processes.start_unix_ms,
        plan_fingerprint,
    };
    let mut result = HostResult { parameters, host_index: index, has_run_devices: false, measurements, history: None };
    host.run_load(processes, &mut result);
    result.measurements.errors.iter_mut().for_each(|error| error.push_str(&format!(" (host {index})")));

    let bytes = result.encode()?;
    write_result(&bytes)?;
    barrier.send_result(&bytes, Instant::now() + RESULT_TIMEOUT)?;
    if index > 0 {
        return Ok(Outcome::Summary(HostSummary {
            host_index: index,
            failure_counts: result.measurements.failure_counts,
        }));
    }
    let results = barrier.collect_results(Instant::now() + RESULT_TIMEOUT).into_iter();
    let results = results.map(|(host, bytes)| (format!("host {host}"), Ok(bytes))).collect();
    let mut report = merge_results(results, args.history_file.as_deref())?;
    report.round_trip_ms = args.round_trip_ms;
    Ok(Outcome::Report(Box::new(report)))
}

impl Host<'_> {
    fn start_processes(&self, setup_start: Instant, measurements: &mut Measurements) -> Result<Processes> {
        let Self { args, index, layout, harness, plan, network, addresses, .. } = *self;
        let deadline = setup_start + Duration::from_secs(args.setup_timeout_s.into());
        let wait_for_hosts = |stage| {
            let unix_ms = self.barrier.wait_for_hosts(stage, deadline)?;
            tracing::info!(?stage, elapsed_s = setup_start.elapsed().as_secs(), "all hosts have reached a stage");
            anyhow::Ok(unix_ms)
        };
        let mut districts = Districts::start(harness, plan, network.list_relays(), (layout, index), deadline)?;
        // Relays bypass the proxies.
        let peer_addresses = if addresses.proxies.is_empty() { &[][..] } else { &addresses.listen };
        let start_relay =
            |relay: u32| network.start_relay(harness, relay, &addresses.listen[relay as usize], peer_addresses);
        let mut relays = layout.get_relays(index).map(start_relay).collect::<Result<Vec<_>>>()?;
        wait_for_hosts(Stage::RelaysStarted)?;
        if index == 0 {
            let mut organizers = describe_city(&plan.workload, addresses.roster.len()).list_organizers();
            organizers.push(Founder::new(plan).get_identity());
            network.bootstrap_relays(harness, &organizers)?;
        }
        wait_for_hosts(Stage::Bootstrapped)?;
        districts.upload_feeds()?;
        wait_for_hosts(Stage::FeedsUploaded)?;
        if let Some(timeout_s) = args.lagging_relay_timeout_s {
            measurements.stopped_relay_count = self.stop_lagging_relays(&mut relays, timeout_s);
        }
        if plan.workload.emulation.people > 0 {
            // The stores may still be flushing and compacting.
            wait_until_idle(&mut relays, deadline);
        }
        wait_for_hosts(Stage::RelaysIdle)?;
        districts.connect_devices()?;
        let devices = start_devices(harness, plan, self.sample, network, layout.get_devices(index))?;
        let remaining_time = deadline.saturating_duration_since(Instant::now());
        wait_until_ready(&devices, LoadClock::start_after(remaining_time.as_secs_f64()))
            .with_context(|| harness.format_logs())?;
        measurements.setup.record(setup_start.elapsed().as_secs_f64() * 1000.0);
        let start_unix_ms = wait_for_hosts(Stage::DevicesCurrent)? + 1000 * u64::from(args.start_delay_s.max(1));
        for relay in &mut relays {
            relay.sample_usage();
            measurements.relay_setup_usage.add_process(relay.sampled_cpu_time.as_secs_f64(), relay.peak_rss_bytes);
        }
        Ok(Processes { relays, devices, districts, start_unix_ms })
    }

    /// Returns their number. Each zone has its own time, since two homes that fail together block their feeds.
    fn stop_lagging_relays(&self, relays: &mut [CityRelay], timeout_s: u32) -> u64 {
        let (start_time, mut stopped_count) = (Instant::now(), 0);
        for relay in relays {
            let zone = self.plan.workload.get_zone(relay.index, self.layout.relay_count);
            let deadline = start_time + Duration::from_secs(timeout_s.into()) + ZONE_STOP_INTERVAL * zone;
            wait_until_idle(std::slice::from_mut(relay), deadline);
            if Instant::now() >= deadline && relay.is_lagging() {
                tracing::info!(index = relay.index, "stopped a lagging relay");
                relay.stop_for_run();
                stopped_count += 1;
            }
        }
        stopped_count
    }

    /// Records every failure in `result`, so that the report has the rest of the run.
    fn run_load(&self, processes: Processes, result: &mut HostResult) {
        let Self { args, index, layout, harness, plan, addresses, .. } = *self;
        let Processes { mut relays, devices, districts, start_unix_ms } = processes;
        let (clock, workload) = (LoadClock::start_at(start_unix_ms), &plan.workload);
        let network = &HostNetwork { workload, layout, host_index: index, relay_addresses: &addresses.roster, clock };
        let (is_stopped, mut filter_measurements) = (&AtomicBool::new(false), Measurements::default());
        let is_done = || is_stopped.load(Ordering::Relaxed);
        let end_time =
            Instant::now() + Duration::from_secs_f64(workload.get_deadline_s() + RELAY_MARGIN_S) + RESULT_TIMEOUT;
        let outcomes = std::thread::scope(|scope| {
            let supervision = scope.spawn(|| Ok(self.network.supervise_relays(harness, &mut relays, clock, is_done)));
            let partitions = scope.spawn(|| network.apply_partitions(&args.nft_program, &mut filter_measurements));
            let keepalives = scope.spawn(|| {
                args.keepalive_interval_s.map_or(Ok(()), |interval_s| network.send_keepalives(interval_s, is_done))
            });
            let emulation = scope.spawn(|| districts.run_load(start_unix_ms));
            let devices = scope.spawn(|| self.run_devices(devices, clock, result)).join();
            let emulation = emulation.join();
            let barrier = self.barrier.wait_for_hosts(Stage::DevicesStopped, end_time);
            is_stopped.store(true, Ordering::Relaxed);
            let discard = |outcome: Result<()>| outcome.map(|()| Measurements::default());
            [
                ("host_failed", devices),
                ("failed_emulation", emulation),
                ("late_host", Ok(discard(barrier.map(drop)))),
                ("host_failed", supervision.join()),
                ("failed_partition", partitions.join().map(discard)),
                ("failed_keepalive", keepalives.join().map(discard)),
            ]
        });
        // Ending hundreds of relays one by one takes long, since the others redial each of them.
        harness.cancel();
        result.measurements.merge(&filter_measurements);
        for (kind, outcome) in outcomes {
            match outcome.unwrap_or_else(|_| Err(anyhow!("the thread panicked"))) {
                Ok(measurements) => result.measurements.merge(&measurements),
                Err(error) => result.measurements.record_failure(kind, format_args!("{error:#}")),
            }
        }
    }

    fn run_devices(&self, devices: HostDevices, clock: LoadClock, result: &mut HostResult) -> Result<Measurements> {
        let (&Self { harness, plan, .. }, indexes) = (self, self.layout.get_devices(self.index));
        if indexes.is_empty() {
            return Ok(Measurements::default());
        }
        let history = &HistoryRecorder::create(harness, plan, self.sample)?;
        // A host does not know whether the others have every post, so it reads its digests after the promised time.
        let min_settle_s = if self.layout.host_count > 1 { CONVERGENCE_S.into() } else { 0.0 };
        let measurements = DeviceHost { harness, plan, history, clock, min_settle_s }.run_load(devices)?;
        (result.has_run_devices, result.history) = (true, Some(history.pack_records(indexes)?));
        Ok(measurements)
    }
}
