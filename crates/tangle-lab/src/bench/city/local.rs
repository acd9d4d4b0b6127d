//! A run with all relays and devices on this machine.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tangle_harness::{Proxy, ReservedPort};

use super::clock::LoadClock;
use super::device_host::{DeviceHost, wait_until_ready};
use super::devices::start_devices;
use super::history::{HistoryRecorder, Sample, write_history};
use super::plan::Plan;
use super::relays::CityNetwork;
use super::report::Report;
use super::workload::{FaultKind, Workload};
use crate::processes::create_harness;

const SETUP_TIMEOUT_S: f64 = 120.0;

/// The time between the end of setup and the load, in which the schedule is computed.
const START_DELAY_S: f64 = 1.0;

#[derive(clap::Args)]
pub struct LocalArgs {
    /// Relay processes.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(2..))]
    relays: u32,
    /// Adds this round trip between devices and relays, with a proxy. Relays reach each other directly.
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u32,
    /// Replaces the relays' timeout for silent peers. Hundreds of relays that share a few cores need a longer one.
    #[arg(long)]
    link_timeout_ms: Option<u64>,
    /// Writes the history to this file, for `tangle-lab check`.
    #[arg(long, requires = "history_kb")]
    history_file: Option<PathBuf>,
    #[command(flatten)]
    workload: Workload,
}

pub fn run_locally(args: LocalArgs) -> anyhow::Result<Report> {
    let has_partition = args.workload.faults.iter().any(|fault| fault.kind.is_partition());
    ensure!(!has_partition, "a partition needs separate hosts; see `bench city host`");
    let has_replacement = args.workload.faults.iter().any(|fault| fault.kind == FaultKind::Replace);
    ensure!(!has_replacement || args.round_trip_ms == 0, "a replaced relay has no proxy for --round-trip-ms");
    let setup_start = Instant::now();
    let (harness, plan) = (create_harness()?, Plan::generate(args.workload)?);
    let ports = (0..args.relays).map(|_| ReservedPort::reserve()).collect::<Result<Vec<_>, _>>()?;
    let listen_addresses: Vec<_> = ports.iter().map(|port| port.address.to_string()).collect();
    let mut proxies = Vec::new();
    let mut roster_addresses = listen_addresses.clone();
    for (port, address) in ports.iter().zip(&mut roster_addresses).filter(|_| args.round_trip_ms > 0) {
        let proxy = Proxy::start(port.address)?;
        proxy.set_round_trip(Duration::from_millis(args.round_trip_ms.into()));
        *address = proxy.address.to_string();
        proxies.push(proxy);
    }
    let mut network = CityNetwork::new(&plan.workload, &roster_addresses)?;
    network.link_timeout_ms = args.link_timeout_ms;
    let start_relay =
        |(index, address): (u32, &String)| network.start_relay(&harness, index, address, &listen_addresses);
    let mut relays = (0..).zip(&listen_addresses).map(start_relay).collect::<anyhow::Result<Vec<_>>>()?;
    let (sample, indexes) = (Sample::select(&plan), 0..plan.workload.devices);
    let history = &HistoryRecorder::create(&harness, &plan, &sample)?;
    let devices = start_devices(&harness, &plan, &sample, &network, indexes.clone())?;
    wait_until_ready(&devices, LoadClock::start_after(SETUP_TIMEOUT_S)).with_context(|| harness.format_logs())?;
    let setup_s = setup_start.elapsed().as_secs_f64();

    let clock = LoadClock::start_after(START_DELAY_S);
    let host = DeviceHost { harness: &harness, plan: &plan, history, clock, first_action_s: 0.0, min_settle_s: 0.0 };
    let mut measurements = std::thread::scope(|scope| {
        let load = scope.spawn(|| host.run_load(devices));
        let mut measurements = network.supervise_relays(&harness, &mut relays, clock, || load.is_finished());
        measurements.merge(&load.join().expect("the load thread panicked")?);
        anyhow::Ok(measurements)
    })?;
    // Ending hundreds of relays one by one takes long, since the others redial each of them.
    harness.cancel();
    measurements.setup.record(setup_s * 1000.0);
    let first_actions_s = vec![0.0; indexes.len()];
    let write_file = |path: PathBuf| {
        let part = (indexes.clone(), history.pack_records(indexes)?);
        write_history(&plan, clock.get_start_unix_us(), &[part], &measurements, &path)
    };
    let history = args.history_file.map(write_file).transpose()?;
    let mut report = Report::new(&plan, &first_actions_s, measurements);
    (report.round_trip_ms, report.history) = (args.round_trip_ms, history);
    Ok(report)
}
