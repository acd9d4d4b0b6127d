//! One relay that delivers to thousands of connections, against a bare server with one write per delivery.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tangle_harness::{Harness, Invocation, Network};

use crate::load::bare_server::start_sink;
use crate::load::{FeedSpec, Load, LoadOptions, Population, Progress, SessionSpec, create_schedule};
use crate::output::Output;
use crate::processes::{assign_cores, create_affinity_prefix, create_harness, get_core_count, sum_cpu_time};
use crate::statistics::LatencySummary;

const FEED_COUNT: usize = 10;
const WRITER_COUNT: usize = 50;
const DENSE_CONNECTION_COUNT: usize = 200;
const BASELINE_DELIVERY_COUNT: usize = 500_000;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The relay's cores. The baseline always has one.
    #[arg(long, default_value_t = 1)]
    core_count: usize,
    /// Relays that share those cores equally, and the connections.
    #[arg(long, default_value_t = 1)]
    process_count: usize,
    /// Each connection follows one of 10 feeds.
    #[arg(long, default_value_t = 10_000)]
    connection_count: usize,
    /// The offered deliveries a second of the saturated run.
    #[arg(long, default_value_t = 3_000_000)]
    deliveries_per_s: usize,
    /// The same for the sparse run, in which a connection's deliveries are too far apart to share a write.
    #[arg(long, default_value_t = 40_000)]
    sparse_deliveries_per_s: usize,
    /// The same for the dense run, in which 200 connections get posts often enough for their writes to be held.
    #[arg(long, default_value_t = 200_000)]
    dense_deliveries_per_s: usize,
    #[arg(long, default_value_t = 8)]
    duration_s: u64,
}

#[derive(Serialize)]
struct Report {
    connection_count: usize,
    #[serde(flatten)]
    saturated: RunReport,
    sparse: RunReport,
    dense: RunReport,
    baseline_deliveries_per_cpu_s: f64,
}

#[derive(Serialize)]
struct RunReport {
    deliveries_per_cpu_s: f64,
    deliveries_per_s: f64,
    /// The number of cores that the relay used. It includes verifying, storing and receipts.
    cpu_share: f64,
    delivery_bytes: usize,
    latency: LatencySummary,
    resync_count: u64,
    deliveries_per_write: f64,
    coalescing: Coalescing,
}

/// The delay that the relay added on purpose, as it measured it. Waiting for a saturated core is part of `latency`.
#[derive(Serialize)]
struct Coalescing {
    held_write_count: u64,
    mean_delay_ms: f64,
    /// The share of the held writes that were delayed by over 5 ms.
    late_share: f64,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let saturated = measure_relay(&args, args.connection_count, args.deliveries_per_s)?;
    let sparse = measure_relay(&args, args.connection_count, args.sparse_deliveries_per_s)?;
    let dense = measure_relay(&args, DENSE_CONNECTION_COUNT, args.dense_deliveries_per_s)?;
    let baseline_deliveries_per_cpu_s = measure_baseline(args.connection_count, saturated.delivery_bytes)?;
    output.print_report(&Report {
        connection_count: args.connection_count,
        saturated,
        sparse,
        dense,
        baseline_deliveries_per_cpu_s,
    })
}

fn get_thread_count() -> usize {
    (get_core_count() / 2).clamp(1, 8)
}

fn measure_relay(args: &Args, connection_count: usize, deliveries_per_s: usize) -> Result<RunReport> {
    let (mut rng, duration) = (ChaCha8Rng::seed_from_u64(args.seed), Duration::from_secs(args.duration_s));
    let first_reader = FEED_COUNT + WRITER_COUNT;
    let writers: Vec<_> = (FEED_COUNT..first_reader).collect();
    let create_spec = |owner| FeedSpec { owner, writers: writers.clone(), is_public: true, ..FeedSpec::default() };
    let specs: Vec<_> = (0..FEED_COUNT).map(create_spec).collect();
    let post_count = deliveries_per_s * args.duration_s as usize * FEED_COUNT / connection_count;
    let schedule = create_schedule(&mut rng, 0..FEED_COUNT, 0.0, post_count, duration)?;
    let population = Arc::new(Population::create(args.seed, first_reader + connection_count, &specs, &schedule)?);

    let harness = create_harness()?;
    let mut network = harness.create_fleet(args.process_count)?.network;
    let load_cores = assign_cores(&mut network, args.core_count)?;
    network.start_relays()?;
    let thread_count = if args.core_count == 1 { get_thread_count() } else { load_cores.len() };
    let options = LoadOptions { cores: load_cores, ..LoadOptions::new(&network, thread_count) };
    Load::create_feeds(&population, &options)?;
    let create_reader = |index| SessionSpec {
        person: first_reader + index,
        relay_index: index % args.process_count,
        feeds: vec![index * FEED_COUNT / connection_count],
        ..SessionSpec::default()
    };
    let uploaders = SessionSpec::list_uploaders(&population, 0..FEED_COUNT, 0);
    let load =
        Load::connect(&population, &options, (0..connection_count).map(create_reader).chain(uploaders).collect())?;

    let (start_counts, start) = (read_write_counts(&network)?, std::time::Instant::now());
    let start_cpu_time = sum_cpu_time(&network)?;
    load.start_schedule()?;
    std::thread::sleep(duration);
    let progress = load.wait_until("every follower has every post", Progress::is_complete)?;
    let (cpu_time, elapsed_time) = (sum_cpu_time(&network)? - start_cpu_time, start.elapsed());
    let end_counts = read_write_counts(&network)?;
    let [write_count, held_write_count, late_count, hold_us] =
        std::array::from_fn(|index| end_counts[index] - start_counts[index]);
    let get_mean = |total: u64| total as f64 / held_write_count.max(1) as f64;
    let chunk_bytes: usize =
        population.feeds.iter().flat_map(|feed| &feed.uploads).map(|upload| upload.chunk.len()).sum();
    Ok(RunReport {
        deliveries_per_cpu_s: progress.latencies.delivered.get_count() as f64 / cpu_time.as_secs_f64(),
        deliveries_per_s: progress.latencies.delivered.get_count() as f64 / elapsed_time.as_secs_f64(),
        cpu_share: cpu_time.div_duration_f64(elapsed_time),
        delivery_bytes: chunk_bytes / post_count.max(1),
        latency: progress.latencies.delivered.summarize(),
        resync_count: progress.counts.resync_count,
        deliveries_per_write: progress.latencies.delivered.get_count() as f64 / write_count as f64,
        coalescing: Coalescing {
            held_write_count,
            mean_delay_ms: get_mean(hold_us) / 1e3,
            late_share: get_mean(late_count),
        },
    })
}

fn read_write_counts(network: &Network) -> tangle_harness::Result<Vec<u64>> {
    let names = ["writes_total", "held_writes_total", "late_writes_total", "write_hold_microseconds_total"];
    names.iter().map(|name| network.relays.iter().map(|relay| relay.read_metric(name)).sum()).collect()
}

fn measure_baseline(connection_count: usize, delivery_bytes: usize) -> Result<f64> {
    let harness = Harness::new(std::env::current_exe()?)?;
    let mut invocation = Invocation::new(["bare-server", "--json"]).with_arguments([
        format!("--connection-count={connection_count}"),
        format!("--delivery-bytes={delivery_bytes}"),
        format!("--delivery-count={BASELINE_DELIVERY_COUNT}"),
    ]);
    invocation.prefix = create_affinity_prefix(1)?;
    let mut server = harness.spawn_process("bare-server", invocation)?;
    let address = server.wait_until_ready()?["listen_address"].as_str().context("no listen_address")?.to_owned();
    let sinks = (0..get_thread_count()).map(|_| start_sink(None)).collect::<Result<Vec<_>>>()?;
    for (index, sink) in sinks.iter().cycle().take(connection_count).enumerate() {
        let address = address.clone();
        sink.get_handle().submit(move |_, _, io| {
            io.connect(&address, None);
        })?;
        // The server accepts one connection at a time, and a waiting one would time out.
        while sink.get_handle().call(|sink, _, _| sink.connection_count)? < index / sinks.len() {
            std::thread::sleep(Duration::from_micros(200));
        }
    }
    let stdout = server.wait_for_exit()?.into_stdout()?;
    let report: serde_json::Value = serde_json::from_str(stdout.lines().last().unwrap_or_default())?;
    Ok(BASELINE_DELIVERY_COUNT as f64 / report["cpu_s"].as_f64().context("no cpu_s")?)
}
