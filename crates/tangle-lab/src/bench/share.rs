//! Relays with their full share of the city: connections, subscriptions and tangles, under load and through faults.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tangle_harness::Network;

use crate::load::{FeedSpec, Load, LoadOptions, Population, Progress, ScheduledPost, SessionSpec, create_schedule};
use crate::output::Output;
use crate::processes::{
    assign_cores, create_harness, get_core_count, read_event_loop_cpu_time, read_usage, sum_cpu_time,
};
use crate::statistics::LatencySummary;

const OWNER_COUNT: usize = 64;
/// The feeds that have posts during the run, and the followers of each: the city's 200 deliveries for each post.
const ACTIVE_FEED_COUNT: usize = 200;
const ACTIVE_FOLLOWER_COUNT: usize = 200;
const WRITER_COUNT: usize = 50;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 1)]
    relay_count: usize,
    /// The cores that the relays share equally. More relays than this use all cores.
    #[arg(long, default_value_t = 1)]
    core_count: usize,
    /// Devices, which connect to the first relay. Each adds an identity log to the tangles.
    #[arg(long, default_value_t = 10_000)]
    connection_count: usize,
    /// Spreads the devices over all relays.
    #[arg(long, conflicts_with = "fault")]
    spread_connections: bool,
    /// The fraction of the devices that are in the background. At the city's peak it is 0.9.
    #[arg(long, default_value_t = 0.0, conflicts_with = "fault")]
    background_share: f64,
    #[arg(long, default_value_t = 60_000)]
    feed_count: usize,
    #[arg(long, default_value_t = 30)]
    feeds_per_connection: usize,
    /// A relay's share of the city's peak is 25.
    #[arg(long, default_value_t = 25)]
    posts_per_s: usize,
    #[arg(long, default_value_t = 20)]
    duration_s: u64,
    /// What happens to the first relay, halfway through. It needs --relay-count 3 or more.
    #[arg(long)]
    fault: Option<Fault>,
    /// Posts a second into one further feed, whose followers have stopped reading.
    #[arg(long, default_value_t = 0)]
    flood_posts_per_s: usize,
    #[arg(long, default_value_t = 1000)]
    frozen_connection_count: usize,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Fault {
    Kill,
    Freeze,
}

#[derive(Serialize)]
struct Report {
    connection_count: usize,
    tangle_count: usize,
    connect_all_s: f64,
    /// The CPU time of all relays for one first connection, which includes storing the identity log.
    connect_cpu_us: f64,
    /// The same for one reconnect, when all devices disconnect and return after the load.
    reconnect_cpu_us: Option<f64>,
    reconnects_per_s: Option<f64>,
    /// The serial part of `reconnect_cpu_us` on the first relay.
    reconnect_event_loop_cpu_us: Option<f64>,
    publish_to_saved: LatencySummary,
    /// To the devices in the foreground.
    publish_to_delivered: LatencySummary,
    background_publish_to_delivered: Option<LatencySummary>,
    flood_publish_to_saved: Option<LatencySummary>,
    /// From the fault until every device is current on another relay, detection included.
    failover_s: Option<f64>,
    /// The next five are those of the last relay.
    cpu_share: f64,
    deliveries_per_cpu_s: Option<f64>,
    /// Socket writes, which include heartbeats.
    writes_per_s: f64,
    peak_rss_mb: f64,
    /// From `kill -9` until a restarted relay has made a device current.
    restart_s: f64,
    disconnect_count: u64,
    refusal_count: u64,
}

/// The time to connect all devices, and the CPU time for each.
#[derive(Clone, Copy)]
struct ConnectionCost {
    elapsed_s: f64,
    cpu_us: f64,
    event_loop_cpu_us: f64,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    ensure!(args.fault.is_none() || args.relay_count >= 3, "--fault needs --relay-count 3 or more");
    ensure!(args.feed_count > ACTIVE_FEED_COUNT, "--feed-count must exceed {ACTIVE_FEED_COUNT}");
    ensure!((0.0..=1.0).contains(&args.background_share), "--background-share must be between 0 and 1");
    let (population, readers) = create_population(&args)?;
    let harness = create_harness()?;
    let mut network = harness.create_fleet(args.relay_count)?.network;
    let cores =
        if args.relay_count <= args.core_count { assign_cores(&mut network, args.core_count)? } else { Vec::new() };
    network.start_relays()?;
    let options =
        LoadOptions { cores, ..LoadOptions::new(&network, (get_core_count() / 2).clamp(1, 8 * args.core_count)) };
    let last = args.relay_count - 1;
    Load::create_feeds(&population, &options)?;

    let (background_readers, foreground_readers) =
        readers.split_at((readers.len() as f64 * args.background_share) as usize);
    let background_readers =
        Vec::from_iter(background_readers.iter().map(|spec| SessionSpec { is_background: true, ..spec.clone() }));
    let connect = |network: &Network| -> Result<([Load; 2], ConnectionCost)> {
        let read_loop_time = || read_event_loop_cpu_time(&network.relays[0].process);
        let (start, start_cpu_time, start_loop_time) = (Instant::now(), sum_cpu_time(network)?, read_loop_time()?);
        let background = Load::connect(&population, &options, background_readers.clone())?;
        let foreground = Load::connect(&population, &options, foreground_readers.to_vec())?;
        let get_mean_us = |time: Duration| time.as_secs_f64() * 1e6 / readers.len() as f64;
        let cost = ConnectionCost {
            elapsed_s: start.elapsed().as_secs_f64(),
            cpu_us: get_mean_us(sum_cpu_time(network)? - start_cpu_time),
            event_loop_cpu_us: get_mean_us(read_loop_time()? - start_loop_time),
        };
        Ok(([foreground, background], cost))
    };
    let ([load, background], connection_cost) = connect(&network)?;
    let uploader_options = LoadOptions { thread_count: 1, ..options.clone() };
    let uploaders = SessionSpec::list_uploaders(&population, 0..ACTIVE_FEED_COUNT, last);
    let uploaders = Load::connect(&population, &uploader_options, uploaders)?;
    let flood = (args.flood_posts_per_s > 0).then(|| start_flood(&args, &population, &uploader_options)).transpose()?;

    let start_write_count = network.relays[last].read_metric("writes_total")?;
    let (start, start_cpu_time) = (Instant::now(), read_usage(&network.relays[last].process)?.cpu_time);
    let start_time = tangle_net::get_time().monotonic;
    [&load, &background, &uploaders].iter().try_for_each(|load| load.start_schedule_at(start_time))?;
    let duration = Duration::from_secs(args.duration_s);
    std::thread::sleep(duration / 2);
    let failover_s = args.fault.map(|fault| measure_failover(&mut network, fault, &load, readers.len())).transpose()?;
    std::thread::sleep(duration.saturating_sub(start.elapsed()));
    let saved = uploaders.wait_until("every post is saved", Progress::is_complete)?;
    let delivered = load.wait_until("every follower has every post", Progress::is_complete)?;
    let background_delivered = background.wait_until("every follower has every post", Progress::is_complete)?;
    let delivery_count =
        delivered.latencies.delivered.get_count() + background_delivered.latencies.delivered_in_background.get_count();
    let wait_for_flood = |[_, uploader]: &[Load; 2]| uploader.wait_until("the flood is saved", Progress::is_complete);
    let flood_progress = flood.as_ref().map(wait_for_flood).transpose()?;
    let usage = read_usage(&network.relays[last].process)?;
    let cpu_share = (usage.cpu_time - start_cpu_time).div_duration_f64(start.elapsed());
    let elapsed_s = start.elapsed().as_secs_f64();
    let writes_per_s = (network.relays[last].read_metric("writes_total")? - start_write_count) as f64 / elapsed_s;
    drop((load, background, uploaders, flood));
    let reconnect_cost = match args.fault {
        Some(_) => None,
        None => {
            let is_idle = || Ok(network.relays[0].read_metric("connections")? == 0);
            harness.wait_until("the devices have disconnected", Duration::from_secs(60), is_idle)?;
            Some(connect(&network)?.1)
        }
    };

    let start = Instant::now();
    network.relays[last].start()?;
    Load::connect(&population, &uploader_options, vec![SessionSpec { relay_index: last, ..readers[0].clone() }])?;
    output.print_report(&Report {
        connection_count: args.connection_count,
        tangle_count: args.feed_count + args.connection_count,
        connect_all_s: connection_cost.elapsed_s,
        connect_cpu_us: connection_cost.cpu_us,
        reconnect_cpu_us: reconnect_cost.map(|cost| cost.cpu_us),
        reconnects_per_s: reconnect_cost.map(|cost| readers.len() as f64 / cost.elapsed_s),
        reconnect_event_loop_cpu_us: reconnect_cost.map(|cost| cost.event_loop_cpu_us),
        publish_to_saved: saved.latencies.saved.summarize(),
        publish_to_delivered: delivered.latencies.delivered.summarize(),
        background_publish_to_delivered: (args.background_share > 0.0)
            .then(|| background_delivered.latencies.delivered_in_background.summarize()),
        flood_publish_to_saved: flood_progress.map(|progress| progress.latencies.saved.summarize()),
        failover_s,
        cpu_share,
        deliveries_per_cpu_s: (args.relay_count == 1 && args.flood_posts_per_s == 0)
            .then(|| delivery_count as f64 / (usage.cpu_time - start_cpu_time).as_secs_f64()),
        writes_per_s,
        peak_rss_mb: usage.peak_rss_bytes as f64 / 1e6,
        restart_s: start.elapsed().as_secs_f64(),
        disconnect_count: delivered.counts.disconnect_count + background_delivered.counts.disconnect_count,
        refusal_count: delivered.counts.refusal_count
            + background_delivered.counts.refusal_count
            + saved.counts.refusal_count,
    })
}

/// People are the owners, then the flood's owner, then the devices. The flood's feed is the last one.
fn create_population(args: &Args) -> Result<(Arc<Population>, Vec<SessionSpec>)> {
    let (mut rng, duration) = (ChaCha8Rng::seed_from_u64(args.seed), Duration::from_secs(args.duration_s));
    let first_device = OWNER_COUNT + 1;
    let mut specs: Vec<_> =
        (0..args.feed_count).map(|index| FeedSpec { owner: index % OWNER_COUNT, ..FeedSpec::default() }).collect();
    let create_reader = |index| SessionSpec {
        person: first_device + index,
        relay_index: if args.spread_connections { index % args.relay_count } else { 0 },
        feeds: Vec::new(),
        ..SessionSpec::default()
    };
    let mut readers: Vec<_> = (0..args.connection_count).map(create_reader).collect();
    for (feed, spec) in specs.iter_mut().enumerate().take(ACTIVE_FEED_COUNT) {
        for index in rand::seq::index::sample(&mut rng, readers.len(), ACTIVE_FOLLOWER_COUNT.min(readers.len())) {
            readers[index].feeds.push(feed);
            let members = if spec.writers.len() < WRITER_COUNT { &mut spec.writers } else { &mut spec.readers };
            members.push(readers[index].person);
        }
    }
    for reader in &mut readers {
        while reader.feeds.len() < args.feeds_per_connection {
            let feed = rng.random_range(ACTIVE_FEED_COUNT..args.feed_count);
            if !reader.feeds.contains(&feed) {
                reader.feeds.push(feed);
                specs[feed].readers.push(reader.person);
            }
        }
    }
    specs.push(FeedSpec { owner: OWNER_COUNT, is_public: true, ..FeedSpec::default() });
    let mut create_posts = |feeds, posts_per_s: usize| -> Result<Vec<ScheduledPost>> {
        create_schedule(&mut rng, feeds, 1.0, posts_per_s * args.duration_s as usize, duration)
    };
    let mut schedule = create_posts(0..ACTIVE_FEED_COUNT, args.posts_per_s)?;
    schedule.extend(create_posts(args.feed_count..args.feed_count + 1, args.flood_posts_per_s)?);
    let person_count = first_device + args.connection_count + args.frozen_connection_count;
    Ok((Arc::new(Population::create(args.seed, person_count, &specs, &schedule)?), readers))
}

/// Returns the frozen followers and the uploader of the flood.
fn start_flood(args: &Args, population: &Arc<Population>, options: &LoadOptions) -> Result<[Load; 2]> {
    let create_reader = |index| SessionSpec {
        person: population.people.len() - 1 - index,
        relay_index: 0,
        feeds: vec![args.feed_count],
        ..SessionSpec::default()
    };
    let followers = Load::connect(population, options, (0..args.frozen_connection_count).map(create_reader).collect())?;
    let uploaders = SessionSpec::list_uploaders(population, args.feed_count..args.feed_count + 1, args.relay_count - 1);
    let uploader = Load::connect(population, options, uploaders)?;
    followers.freeze(Duration::from_secs(args.duration_s + 2))?;
    uploader.start_schedule()?;
    Ok([followers, uploader])
}

fn measure_failover(network: &mut Network, fault: Fault, load: &Load, device_count: usize) -> Result<f64> {
    let connection_count = network.relays[0].read_metric("connections")?;
    ensure!(
        connection_count >= device_count as u64,
        "the first relay has kept {connection_count} of {device_count} devices"
    );
    let (start, expected_count) = (Instant::now(), load.get_progress()?.counts.disconnect_count + device_count as u64);
    match fault {
        Fault::Kill => network.relays[0].process.kill(),
        Fault::Freeze => network.relays[0].process.pause()?,
    }
    let is_current =
        |progress: &Progress| progress.counts.disconnect_count >= expected_count && progress.counts.stale_count == 0;
    load.wait_until("every device is current on another relay", is_current)?;
    Ok(start.elapsed().as_secs_f64())
}
