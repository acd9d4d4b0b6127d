//! One relay with a full share of tangles, while a large fleet starts around it at once and then loses a relay.
//!
//! The relay is alone in its zone, so it is a home of every tangle, and the only source for all other copies.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::Serialize;
use tangle_core::{SecretKey, create_identity_root};
use tangle_harness::{Fleet, ReservedPort};
use tangle_store::{FileDisk, Source, Store, StoreOptions};

use crate::output::Output;
use crate::processes::{create_harness, read_usage};
use crate::statistics::LatencySummary;

const TIMEOUT: Duration = Duration::from_secs(240);
const PROBE_INTERVAL: Duration = Duration::from_millis(5);
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
const IDLE_DURATION: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(5..))]
    relay_count: u16,
    #[arg(long, default_value_t = 70_000)]
    tangle_count: u64,
}

/// All but `duration_s` describe the first relay.
#[derive(Serialize)]
struct Phase {
    /// Until every tangle has three copies.
    duration_s: f64,
    cpu_s: f64,
    /// The round trip of `/healthz` through the event loop.
    event_loop_latency: LatencySummary,
}

#[derive(Serialize)]
struct Report {
    fleet_start: Phase,
    /// From `kill -9` of the first relay.
    restart: Phase,
    relay_death: Phase,
    idle_cpu_share: f64,
    peak_rss_mb: f64,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let harness = create_harness()?;
    let ports = (0..args.relay_count).map(|_| ReservedPort::reserve()).collect::<Result<Vec<_>, _>>()?;
    let get_zone = |index: usize| if index == 0 { 0 } else { 1 + index % 2 };
    let addresses: Vec<_> =
        ports.iter().enumerate().map(|(index, port)| format!("{}={}", port.address, get_zone(index))).collect();
    let mut fleet = Fleet::new(&harness, harness.create_network_at(&addresses)?);
    fleet.network.relays.iter().try_for_each(|relay| relay.configure("substitute_delay_seconds = 10"))?;
    fill_store(&fleet.network.relays[0].data_directory, &args)?;
    fleet.network.relays[0].start()?;

    let fleet_start = measure_phase(&mut fleet, &args, |fleet| Ok(fleet.network.start_relays()?))?;
    let start_cpu_time = read_usage(&fleet.network.relays[0].process)?.cpu_time;
    std::thread::sleep(IDLE_DURATION);
    let usage = read_usage(&fleet.network.relays[0].process)?;
    let start = Instant::now();
    fleet.network.relays[0].start()?;
    let start_s = start.elapsed().as_secs_f64();
    let restart = measure_phase(&mut fleet, &args, |_| Ok(()))?;
    let relay_death = measure_phase(&mut fleet, &args, |fleet| Ok(fleet.network.relays[1].wipe()?))?;
    output.print_report(&Report {
        fleet_start,
        restart: Phase { duration_s: start_s + restart.duration_s, ..restart },
        relay_death,
        idle_cpu_share: (usage.cpu_time - start_cpu_time).div_duration_f64(IDLE_DURATION),
        peak_rss_mb: usage.peak_rss_bytes as f64 / 1e6,
    })
}

/// Writes identity logs of one post each.
fn fill_store(directory: &std::path::Path, args: &Args) -> Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(args.seed);
    let seeds: Vec<[u8; 32]> = (0..args.tangle_count).map(|_| rand::Rng::random(&mut rng)).collect();
    let roots: Vec<_> = seeds.into_par_iter().map(|seed| create_identity_root(&SecretKey::from_bytes(seed))).collect();
    let mut store = Store::open(Arc::new(FileDisk::open(directory)?), StoreOptions::for_relay())?;
    for batch in roots.chunks(1000) {
        batch.iter().try_for_each(|root| store.insert_verified(root.id(), vec![root.clone()], Source(0)).map(drop))?;
        store.run_until_idle()?;
    }
    Ok(store.close()?)
}

fn measure_phase(fleet: &mut Fleet, args: &Args, action: impl FnOnce(&mut Fleet) -> Result<()>) -> Result<Phase> {
    let (client, is_finished) = (fleet.network.relays[0].create_metrics_client()?, AtomicBool::new(false));
    let probe_event_loop = || -> Result<Vec<f64>> {
        let mut samples_ms = Vec::new();
        while !is_finished.load(Ordering::Relaxed) {
            let start = Instant::now();
            client.send_request("GET", "/healthz", &[], b"")?;
            samples_ms.push(start.elapsed().as_secs_f64() * 1e3);
            std::thread::sleep(PROBE_INTERVAL);
        }
        Ok(samples_ms)
    };
    let (start, start_cpu_time) = (Instant::now(), read_usage(&fleet.network.relays[0].process)?.cpu_time);
    let mut samples_ms = std::thread::scope(|scope| {
        let prober = scope.spawn(probe_event_loop);
        let result = action(fleet).and_then(|()| wait_for_copies(fleet, args.tangle_count));
        is_finished.store(true, Ordering::Relaxed);
        result.and(prober.join().expect("the prober does not panic"))
    })?;
    Ok(Phase {
        duration_s: start.elapsed().as_secs_f64(),
        cpu_s: (read_usage(&fleet.network.relays[0].process)?.cpu_time - start_cpu_time).as_secs_f64(),
        event_loop_latency: LatencySummary::from_samples(&mut samples_ms),
    })
}

fn wait_for_copies(fleet: &Fleet, tangle_count: u64) -> Result<()> {
    let start = Instant::now();
    loop {
        let status = fleet.run_network_command(&["status"])?;
        // A query of an overloaded machine may miss relays, and with them the only copies.
        let running_count = fleet.network.relays.iter().filter(|relay| relay.process.get_pid().is_some()).count();
        if tangle_harness::has_all_copies(&status) && status["reachable_count"] == running_count {
            let relays = status["relays"].as_array().into_iter().flatten();
            let copy_count: u64 = relays.filter_map(|relay| relay["status"]["tangle_count"].as_u64()).sum();
            ensure!(copy_count >= 3 * tangle_count, "the status says fully replicated at {copy_count} copies");
            return Ok(());
        }
        ensure!(
            start.elapsed() < TIMEOUT,
            "{} tangles are short of copies after {TIMEOUT:?}",
            status["under_replicated_count"]
        );
        std::thread::sleep(STATUS_INTERVAL);
    }
}
