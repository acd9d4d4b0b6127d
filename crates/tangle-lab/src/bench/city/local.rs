//! A run with all relays and devices on this machine.

use std::time::{Duration, Instant};

use anyhow::Context;
use tangle_harness::{Proxy, ReservedPort};

use super::clock::LoadClock;
use super::device_host::{run_load, wait_until_ready};
use super::devices::start_devices;
use super::plan::Plan;
use super::relays::CityNetwork;
use super::report::Report;
use super::workload::Workload;
use crate::processes::create_harness;

const SETUP_TIMEOUT_S: f64 = 120.0;

/// The time between the end of setup and the load, in which the event streams are opened.
const START_DELAY_S: f64 = 1.0;

#[derive(clap::Args)]
pub struct LocalArgs {
    /// Relay processes.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(2..))]
    relays: u32,
    /// Adds this round trip between devices and relays, with a proxy. Relays reach each other directly.
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u32,
    /// Replaces the relays' timeout for silent links. Hundreds of relays that share a few cores need a longer one.
    #[arg(long)]
    link_timeout_ms: Option<u64>,
    #[command(flatten)]
    workload: Workload,
}

pub fn run_locally(args: LocalArgs) -> anyhow::Result<Report> {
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
    let devices = start_devices(&harness, &plan, &network, 0..plan.workload.devices)?;
    wait_until_ready(&devices, LoadClock::start_after(SETUP_TIMEOUT_S)).with_context(|| harness.format_logs())?;
    let setup_s = setup_start.elapsed().as_secs_f64();

    let clock = LoadClock::start_after(START_DELAY_S);
    let mut measurements = std::thread::scope(|scope| {
        let load = scope.spawn(|| run_load(&plan, &devices, clock, 0.0));
        let mut measurements = network.supervise_relays(&mut relays, clock, || load.is_finished());
        measurements.merge(&load.join().expect("the load thread panicked")?);
        anyhow::Ok(measurements)
    })?;
    // Ending hundreds of relays one by one takes long, since the others redial each of them.
    harness.cancel();
    measurements.setup_s = setup_s;
    Ok(Report::new(&plan, 1, args.round_trip_ms, measurements))
}
