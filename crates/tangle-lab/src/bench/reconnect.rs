//! Reconnect to current on real devices, against a new TLS connection that downloads the same bytes over the same link.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tangle_harness::{Device, Proxy};

use crate::load::bare_server::{start_download_server, time_download};
use crate::load::{FeedSpec, Load, LoadOptions, Population, Progress, ScheduledPost, SessionSpec, create_schedule};
use crate::output::Output;
use crate::processes::create_harness;
use crate::statistics::LatencySummary;

const RELAY_COUNT: usize = 3;
const WRITER_COUNT: usize = 50;
const BACKGROUND_FEED_COUNT: usize = 50;
const BACKGROUND_FOLLOWER_COUNT: usize = 200;
/// The time for a round's missed posts to be saved, and the time that each device and its floor get.
const PUBLISH_DURATION: Duration = Duration::from_secs(1);
const TURN_DURATION: Duration = Duration::from_millis(400);
/// The rounds are scheduled so far apart that each starts only when the schedule is advanced.
const ROUND_SPACING: Duration = Duration::from_secs(600);
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 30)]
    feed_count: usize,
    #[arg(long, default_value_t = 1000)]
    missed_post_count: usize,
    #[arg(long, default_value_t = 40)]
    round_trip_ms: u64,
    #[arg(long, default_value_t = 10)]
    device_count: usize,
    #[arg(long, default_value_t = 10)]
    round_count: usize,
    /// The posts a second of other feeds, each with 200 followers. Three relays' share of the city's peak is 75.
    #[arg(long, default_value_t = 75)]
    background_posts_per_s: usize,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    reconnect: LatencySummary,
    floor_p50_ms: f64,
    floor_p99_ms: f64,
    mean_received_bytes: u64,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let (population, background) = create_population(&args)?;
    let harness = create_harness()?;
    let round_trip = Duration::from_millis(args.round_trip_ms);
    let network = harness.start_delayed_network(RELAY_COUNT, round_trip)?;
    let options = LoadOptions::new(&network, 2);
    Load::create_feeds(&population, &options)?;
    let background = Load::connect(&population, &options, background)?;
    let uploaders =
        Load::connect(&population, &options, SessionSpec::list_uploaders(&population, 0..args.feed_count, 0))?;

    let floor_proxy = Proxy::start(start_download_server()?)?;
    floor_proxy.set_round_trip(round_trip);
    let mut devices = Vec::new();
    for index in 0..args.device_count {
        let device = harness.start_person(&format!("device-{index}"), Some(&network))?;
        population.feeds[..args.feed_count].iter().try_for_each(|feed| device.api.follow_feed(&feed.id.to_string()))?;
        wait_until_current(&device)?;
        device.api.set_online(false)?;
        devices.push(device);
    }

    background.start_schedule()?;
    let (mut samples, mut floor_samples, mut total_bytes) = (Vec::new(), Vec::new(), 0);
    for round in 1..=args.round_count {
        uploaders.advance_schedule(ROUND_SPACING)?;
        let expected_count = (round * args.missed_post_count) as u64;
        uploaders.wait_until("the round's posts are saved", |progress| progress.saved.get_count() == expected_count)?;
        for device in &devices {
            let (duration, byte_count) = measure_reconnect(device, expected_count)?;
            samples.push(duration.as_secs_f64() * 1000.0);
            floor_samples
                .push(time_download(&floor_proxy.address.to_string(), byte_count as usize)?.as_secs_f64() * 1000.0);
            total_bytes += byte_count;
        }
    }
    background.wait_until("the background load is delivered", Progress::is_complete)?;
    let floor = LatencySummary::from_samples(&mut floor_samples);
    output.print_report(&Report {
        mean_received_bytes: total_bytes / samples.len() as u64,
        reconnect: LatencySummary::from_samples(&mut samples),
        floor_p50_ms: floor.p50_ms,
        floor_p99_ms: floor.p99_ms,
    })
}

/// Returns the population and the background's sessions. People are two owners, the writers and the followers.
fn create_population(args: &Args) -> Result<(Arc<Population>, Vec<SessionSpec>)> {
    let mut rng = ChaCha8Rng::seed_from_u64(args.seed);
    let background_feeds = args.feed_count..args.feed_count + BACKGROUND_FEED_COUNT;
    let (first_follower, follower_count) = (2 + WRITER_COUNT * args.feed_count, BACKGROUND_FOLLOWER_COUNT * 10);
    let create_spec = |feed: usize| {
        let first_writer = 2 + WRITER_COUNT * (feed % args.feed_count);
        let writers = (first_writer..first_writer + WRITER_COUNT).collect();
        FeedSpec { owner: usize::from(feed >= args.feed_count), writers, is_public: true, ..FeedSpec::default() }
    };
    let specs: Vec<_> = (0..background_feeds.end).map(create_spec).collect();

    let duration = (PUBLISH_DURATION + TURN_DURATION * args.device_count as u32) * args.round_count as u32;
    let background_count = args.background_posts_per_s * duration.as_secs() as usize;
    let mut schedule = create_schedule(&mut rng, background_feeds.clone(), 1.0, background_count, duration)?;
    for round in 1..=args.round_count as u32 {
        let posts = create_schedule(&mut rng, 0..args.feed_count, 1.0, args.missed_post_count, PUBLISH_DURATION)?;
        schedule.extend(
            posts.into_iter().map(|post| ScheduledPost { offset: post.offset + ROUND_SPACING * round, ..post }),
        );
    }
    let population = Arc::new(Population::create(args.seed, first_follower + follower_count, &specs, &schedule)?);

    let create_follower = |index: usize| SessionSpec {
        person: first_follower + index,
        relay_index: index % RELAY_COUNT,
        feeds: background_feeds.clone().skip(index % 10).step_by(10).collect(),
        is_uploader: false,
    };
    let uploaders = SessionSpec::list_uploaders(&population, background_feeds.clone(), 1);
    Ok((population.clone(), (0..follower_count).map(create_follower).chain(uploaders).collect()))
}

/// Returns the time until `device` is current and the bytes that it received, and leaves it offline.
fn measure_reconnect(device: &Device, expected_post_count: u64) -> Result<(Duration, u64)> {
    let (start_bytes, start) = (device.api.get_status()?.bytes_received, Instant::now());
    device.api.set_online(true)?;
    let received_bytes = wait_until_current(device)? - start_bytes;
    let duration = start.elapsed();
    device.api.set_online(false)?;
    let mut post_count = 0;
    for feed in device.api.list_feeds()? {
        post_count += device.api.get_feed(&feed.id)?.post_count;
    }
    ensure!(post_count == expected_post_count, "a current device shows {post_count} of {expected_post_count} posts");
    Ok((duration, received_bytes))
}

/// Returns the device's `bytes_received`.
fn wait_until_current(device: &Device) -> Result<u64> {
    let start = Instant::now();
    loop {
        let status = device.api.get_status()?;
        if status.is_current {
            return Ok(status.bytes_received);
        }
        ensure!(start.elapsed() < TIMEOUT, "a device was not current after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(1));
    }
}
