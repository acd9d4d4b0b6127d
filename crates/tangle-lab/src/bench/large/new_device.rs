//! A newly paired device takes a large feed from the relays, beside small feeds and live posts.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tangle_core::VerifiedPost;
use tangle_harness::{Device, Status};

use super::fixture::{Fixture, LargeFeedArgs, StoreShape, TIMEOUT, create_texts};
use super::floors::{Floors, measure_append, measure_link};
use super::live::measure_live_latency;
use crate::bench::verification::measure_parallel_verification;
use crate::output::Output;
use crate::processes::{create_affinity_prefix, get_core_count, read_event_loop_cpu_time, read_usage};
use crate::statistics::LatencySummary;

const SMALL_FEED_COUNT: usize = 30;
const IDLE_DURATION: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    feed: LargeFeedArgs,
    /// The cores of the device. Each count runs with each round trip.
    #[arg(long, value_delimiter = ',', default_value = "2,4,8", value_parser = clap::value_parser!(u32).range(1..))]
    core_counts: Vec<u32>,
    #[arg(long, value_delimiter = ',', default_value = "0,40")]
    round_trips_ms: Vec<u64>,
    /// The rate of each link between a device and a relay, behind a queue of 64 MB. [default: unlimited]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..1_000_000))]
    megabits_per_s: Option<u64>,
    /// The posts that the device publishes offline and then uploads.
    #[arg(long, default_value_t = 200_000)]
    upload_count: usize,
}

#[derive(Serialize)]
struct Report {
    post_count: usize,
    branch_count: u32,
    downloads: Vec<Download>,
    /// With the first core count and the last round trip, like `upload`.
    resume: Resume,
    upload: UploadReport,
}

#[derive(Serialize)]
struct Download {
    core_count: usize,
    round_trip_ms: u64,
    /// From the device's going online until it is current.
    transfer_s: f64,
    #[serde(flatten)]
    floors: Floors,
    floor_ratio: f64,
    cpu_s: f64,
    /// The serial parts of the transfer: the event loops of the device and of the busiest relay.
    event_loop_cpu_s: f64,
    relay_event_loop_cpu_s: f64,
    peak_rss_mb: f64,
    bytes_received: u64,
    /// Until every feed but the large one is current.
    small_feeds_s: f64,
    /// A neighbor's posts in another feed, from then until the end of the transfer, and afterwards.
    live: LatencySummary,
    live_idle: LatencySummary,
}

#[derive(Serialize)]
struct Resume {
    /// The posts that the device showed just before SIGKILL, and after its restart.
    shown_count: u64,
    kept_count: u64,
    /// The bytes after the restart, divided by the missing posts' share of an uninterrupted transfer.
    byte_ratio: f64,
    /// The last line that `tangle sync` printed meanwhile. Without a terminal, it prints one every 2 seconds.
    progress: Option<String>,
}

#[derive(Serialize)]
struct UploadReport {
    post_count: usize,
    /// From the device's going online until all of its posts are saved.
    saved_s: f64,
    /// The device's posts in another feed, to a neighbor.
    live: LatencySummary,
    live_idle: LatencySummary,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let (post_count, branch_count) = (args.feed.post_count, args.feed.branch_count);
    let shape = StoreShape { post_count, branch_count: branch_count as usize, small_feed_count: SMALL_FEED_COUNT };
    let new_device_count = args.core_counts.len() * args.round_trips_ms.len() + 1;
    let (mut fixture, posts) = Fixture::start(shape, new_device_count, args.feed.seed)?;
    fixture.device.api.add_member(&fixture.small_feeds[0], &fixture.neighbor.api, "writer")?;
    fixture.wait_until_settled(&fixture.device)?;

    let bits_per_second = args.megabits_per_s.map(|rate| rate * 1_000_000);
    fixture.network.relays.iter().flat_map(|relay| &relay.proxy).for_each(|proxy| proxy.set_rate(bits_per_second));

    let mut downloads = Vec::new();
    for &core_count in &args.core_counts {
        for &round_trip_ms in &args.round_trips_ms {
            fixture.set_round_trip(Duration::from_millis(round_trip_ms));
            let core_count = get_core_count().min(core_count as usize);
            let device = start_new_device(&mut fixture, core_count)?;
            downloads.push(measure_download(&fixture, device, &posts, core_count, round_trip_ms, bits_per_second)?);
        }
    }
    let mut device = start_new_device(&mut fixture, downloads[0].core_count)?;
    let resume = measure_resume(&fixture, &mut device, post_count as u64, downloads[0].bytes_received)?;
    // It would download the backlog.
    fixture.device.process.kill();
    let upload = measure_upload(&fixture, &device, args.upload_count)?;
    output.print_report(&Report { post_count, branch_count, downloads, resume, upload })
}

/// Returns a device whose daemon runs offline.
fn start_new_device(fixture: &mut Fixture, core_count: usize) -> Result<Device> {
    let mut device = fixture.new_devices.pop().context("too few devices were paired")?;
    device.process.invocation.prefix = create_affinity_prefix(core_count)?;
    device.start_with(&["--offline"])?;
    Ok(device)
}

fn get_count(status: &Status, field: &str) -> u64 {
    status.extra.get(field).and_then(|value| value.as_u64()).unwrap_or(0)
}

fn wait_for_status(
    fixture: &Fixture,
    device: &Device,
    description: &str,
    check: impl Fn(&Status) -> bool,
) -> Result<()> {
    Ok(fixture.harness.wait_until(description, TIMEOUT, || Ok(check(&device.api.get_status()?)))?)
}

fn wait_idle() -> Result<()> {
    std::thread::sleep(IDLE_DURATION);
    Ok(())
}

fn measure_download(
    fixture: &Fixture,
    mut device: Device,
    posts: &[VerifiedPost],
    core_count: usize,
    round_trip_ms: u64,
    bits_per_second: Option<u64>,
) -> Result<Download> {
    let feed_count = get_count(&fixture.device.api.get_status()?, "feed_count");
    let read_relay_times = || -> Result<Vec<Duration>> {
        fixture.network.relays.iter().map(|relay| read_event_loop_cpu_time(&relay.process)).collect()
    };
    let (relay_start_times, start) = (read_relay_times()?, Instant::now());
    device.api.set_online(true)?;
    let has_small_feeds = |status: &Status| get_count(status, "current_feed_count") + 1 >= feed_count;
    wait_for_status(fixture, &device, "the small feeds are current", has_small_feeds)?;
    let small_feeds_s = start.elapsed().as_secs_f64();

    let (sender, live_feed) = (&fixture.neighbor.api, &fixture.small_feeds[0]);
    let wait_for_transfer = || fixture.wait_until_settled(&device).map(|()| start.elapsed().as_secs_f64());
    let (transfer_s, live) = measure_live_latency(sender, &device.api, live_feed, wait_for_transfer)?;
    let event_loop_cpu_s = read_event_loop_cpu_time(&device.process)?.as_secs_f64();
    let relay_times = read_relay_times()?.into_iter().zip(relay_start_times).map(|(end, start)| end - start);
    fixture.check_digest(&device)?;
    let (usage, bytes_received) = (read_usage(&device.process)?, device.api.get_status()?.bytes_received);
    let ((), live_idle) = measure_live_latency(sender, &device.api, live_feed, wait_idle)?;
    device.wipe()?;

    let floors = Floors {
        link_s: match bits_per_second {
            Some(rate) => 8.0 * bytes_received as f64 / rate as f64,
            None => measure_link(bytes_received, Duration::from_millis(round_trip_ms))?,
        },
        verify_s: measure_parallel_verification(posts, core_count)?,
        append_s: measure_append(bytes_received, fixture.harness.get_directory())?,
    };
    Ok(Download {
        core_count,
        round_trip_ms,
        transfer_s,
        floor_ratio: transfer_s / floors.get_slowest(),
        floors,
        cpu_s: usage.cpu_time.as_secs_f64(),
        event_loop_cpu_s,
        relay_event_loop_cpu_s: relay_times.max().unwrap_or_default().as_secs_f64(),
        peak_rss_mb: usage.peak_rss_bytes as f64 / 1e6,
        bytes_received,
        small_feeds_s,
        live,
        live_idle,
    })
}

fn measure_resume(fixture: &Fixture, device: &mut Device, post_count: u64, transfer_bytes: u64) -> Result<Resume> {
    device.api.set_online(true)?;
    wait_for_status(fixture, device, "half of the feed is in", |status| status.bytes_received > transfer_bytes / 2)?;
    let shown_count = device.api.get_feed(&fixture.feed)?.post_count;
    device.start_with(&["--offline"])?;
    let kept_count = device.api.get_feed(&fixture.feed)?.post_count;
    ensure!(kept_count >= shown_count, "the device showed {shown_count} posts and kept {kept_count}");
    device.api.set_online(true)?;
    let output = device.run_command(&["sync"])?;
    let progress = output.stderr.lines().last().map(str::to_owned);
    output.into_stdout()?;
    fixture.check_digest(device)?;
    let expected_bytes = transfer_bytes as f64 * (post_count - kept_count) as f64 / post_count as f64;
    Ok(Resume {
        shown_count,
        kept_count,
        byte_ratio: device.api.get_status()?.bytes_received as f64 / expected_bytes,
        progress,
    })
}

fn measure_upload(fixture: &Fixture, device: &Device, post_count: usize) -> Result<UploadReport> {
    let (receiver, live_feed) = (&fixture.neighbor.api, &fixture.small_feeds[0]);
    device.api.set_online(false)?;
    let ids = device.api.publish_batch(&fixture.small_feeds[1], &create_texts(post_count))?;
    let start = Instant::now();
    device.api.set_online(true)?;
    let is_connected = || Ok(device.api.get_feed(live_feed)?.is_current);
    fixture.harness.wait_until("the live feed is current", TIMEOUT, is_connected)?;
    let wait_for_upload = || {
        let is_saved = || ids.last().map_or(Ok(true), |id| device.api.is_saved(id));
        fixture.harness.wait_until("the backlog is saved", TIMEOUT, is_saved)?;
        Ok(start.elapsed().as_secs_f64())
    };
    let (saved_s, live) = measure_live_latency(&device.api, receiver, live_feed, wait_for_upload)?;
    let ((), live_idle) = measure_live_latency(&device.api, receiver, live_feed, wait_idle)?;
    Ok(UploadReport { post_count, saved_s, live, live_idle })
}
