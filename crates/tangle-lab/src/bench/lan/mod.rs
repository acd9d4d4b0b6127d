//! A building without an uplink: daemons in network namespaces, which find each other by mDNS on a bridge.

pub mod bridge;
mod uplink;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::distr::{Alphanumeric, SampleString};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tangle_harness::{Device, Harness};

use self::bridge::Bridge;
use crate::correctness::chaos::namespaces::{find_unshare_options, restart_in_new_namespace};
use crate::correctness::chaos::setup::map_in_parallel;
use crate::histogram::Histogram;
use crate::output::Output;
use crate::processes::create_harness;

const SMALL_FEED_SIZES: [usize; 6] = [2, 3, 4, 6, 8, 12];
const BODY_BYTES: usize = 200;
const START_INTERVAL: Duration = Duration::from_millis(200);
const PUBLISH_INTERVAL: Duration = Duration::from_millis(100);
/// A post that takes longer counts as lost.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// Chooses the small feeds' members, the authors and the bodies. Keys are random.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The members of the common feed on the main segment. One more starts on a segment of its own.
    #[arg(long, default_value_t = 100)]
    member_count: usize,
    /// Devices that share no feed with any other.
    #[arg(long, default_value_t = 10)]
    stranger_count: usize,
    /// Live posts in the common feed, at 10 a second.
    #[arg(long, default_value_t = 100)]
    post_count: u32,
    #[arg(long, default_value_t = 30)]
    idle_s: u64,
    /// The posts that the separate member brings when its segment joins for the second time.
    #[arg(long, default_value_t = 1000)]
    backlog_count: usize,
    /// Makes all hosts share one medium of this speed while that backlog spreads.
    #[arg(long)]
    medium_mbit_s: Option<u32>,
    /// Measures instead how an uplink of this speed returns, with `--backlog-count` posts on each side.
    #[arg(long, conflicts_with = "medium_mbit_s")]
    uplink_kbit_s: Option<u32>,
    /// Set when the command has restarted itself in a new network namespace: the ID of the one that it left.
    #[arg(long, hide = true)]
    outer_namespace: Option<PathBuf>,
}

/// Bytes and packets are Ethernet frames that hosts sent. A time is missing if it exceeded [`CONVERGENCE_TIMEOUT`].
#[derive(Serialize)]
struct Report {
    member_count: usize,
    common_feed: DeliveryReport,
    small_feeds: DeliveryReport,
    /// In the common feed, with the idle traffic of that time.
    bytes_per_delivery: u64,
    idle_packets_per_device_s: f64,
    /// Until a member that no other has met has all posts.
    segment_join_s: Option<f64>,
    backlog_s: Option<f64>,
    backlog_bytes_per_delivery: u64,
}

#[derive(Serialize)]
struct DeliveryReport {
    expected_count: u64,
    lost_count: u64,
    p50_ms: f64,
    p99_ms: f64,
}

impl From<Histogram<64>> for DeliveryReport {
    fn from(latencies: Histogram<64>) -> Self {
        let [p50_ms, p99_ms] = [50.0, 99.0].map(|percent| latencies.get_percentile(percent));
        Self { expected_count: latencies.get_count(), lost_count: latencies.get_infinite_count(), p50_ms, p99_ms }
    }
}

pub fn run(args: Args, output: Output) -> Result<()> {
    ensure!(args.member_count >= 2, "--member-count is {}; expected at least 2", args.member_count);
    ensure!(args.post_count > 0 && args.backlog_count > 0, "--post-count and --backlog-count must be at least 1");
    let Some(outer_namespace) = &args.outer_namespace else { return restart_in_new_namespace(find_unshare_options()?) };
    if let Some(kbit_s) = args.uplink_kbit_s {
        return output.print_report(&uplink::measure_returning_uplink(&args, kbit_s, outer_namespace)?);
    }
    let report = measure_lan(&args, outer_namespace)?;
    output.print_report(&report)?;
    let lost_count = report.common_feed.lost_count + report.small_feeds.lost_count;
    ensure!(lost_count == 0, "{lost_count} deliveries did not happen within {DELIVERY_TIMEOUT:?}");
    ensure!(report.segment_join_s.and(report.backlog_s).is_some(), "no convergence within {CONVERGENCE_TIMEOUT:?}");
    Ok(())
}

fn measure_lan(args: &Args, outer_namespace: &Path) -> Result<Report> {
    let (harness, mut rng) = (create_harness()?, ChaCha8Rng::seed_from_u64(args.seed));
    let bridge = Bridge::create(&harness, 1 + args.member_count + args.stranger_count, outer_namespace)?;
    let mut devices = map_in_parallel(0..bridge.host_count, |host| bridge.create_device(&harness, host, None))?;
    let members = Vec::from_iter(&devices[1..=args.member_count]);
    let feed = create_feed(&[&members[..], &[&devices[0]]].concat())?;
    let mut small_feeds = Vec::new();
    for size in SMALL_FEED_SIZES {
        let hosts = Vec::from_iter(Vec::from_iter(1..=args.member_count).choose_multiple(&mut rng, size).copied());
        small_feeds.push((create_feed(&Vec::from_iter(hosts.iter().map(|&host| &devices[host])))?, hosts));
    }
    bridge.set_attached(0, false)?;
    for device in &mut devices {
        device.start_discovering()?;
        std::thread::sleep(START_INTERVAL);
    }
    std::thread::sleep(DELIVERY_TIMEOUT);

    let (courier, members) = (&devices[0], Vec::from_iter(&devices[1..=args.member_count]));
    let mut small_latencies = Histogram::default();
    for (feed, hosts) in &small_feeds {
        let members = Vec::from_iter(hosts.iter().map(|&host| &devices[host]));
        small_latencies.merge(&measure_deliveries(feed, &members, 5, &mut rng)?);
    }
    let (latencies, live) =
        bridge.measure_traffic(|| measure_deliveries(&feed, &members, args.post_count, &mut rng))?;
    let ((), idle) = bridge.measure_traffic(|| {
        std::thread::sleep(Duration::from_secs(args.idle_s));
        Ok(())
    })?;

    let post_count = members[0].api.get_feed(&feed)?.post_count;
    bridge.set_attached(0, true)?;
    let segment_join_s = measure_convergence(&harness, &feed, &[courier], post_count);
    bridge.set_attached(0, false)?;
    std::thread::sleep(DELIVERY_TIMEOUT);
    args.medium_mbit_s.map(|rate| bridge.limit_medium(rate)).transpose()?;
    let (backlog_s, backlog) = bridge.measure_traffic(|| {
        if segment_join_s.is_none() {
            return Ok(None);
        }
        let bodies = (0..args.backlog_count).map(|_| Alphanumeric.sample_string(&mut rng, BODY_BYTES));
        courier.api.publish_batch(&feed, &Vec::from_iter(bodies))?;
        bridge.set_attached(0, true)?;
        Ok(measure_convergence(&harness, &feed, &members, post_count + args.backlog_count as u64))
    })?;
    Ok(Report {
        member_count: args.member_count,
        bytes_per_delivery: live.byte_count / latencies.get_count(),
        common_feed: latencies.into(),
        small_feeds: small_latencies.into(),
        idle_packets_per_device_s: idle.packet_count as f64 / args.idle_s as f64 / bridge.host_count as f64,
        segment_join_s,
        backlog_s,
        backlog_bytes_per_delivery: backlog.byte_count / (args.backlog_count * args.member_count) as u64,
    })
}

/// Creates a feed that the first of `members` owns, and that the others follow as writers.
fn create_feed(members: &[&Device]) -> Result<String> {
    let feed = members[0].api.create_feed("Feed", false)?;
    members[1..].iter().try_for_each(|member| members[0].api.add_member(&feed, &member.api, "writer").map(drop))?;
    Ok(feed)
}

/// Publishes open-loop from random `members`, and returns the latencies from the scheduled times at all others.
fn measure_deliveries(feed: &str, members: &[&Device], post_count: u32, rng: &mut impl Rng) -> Result<Histogram<64>> {
    let streams = map_in_parallel(members, |member| Ok(member.api.open_events(None)?))?;
    let start = Instant::now();
    let schedule_post = |number| {
        let author = rng.random_range(0..members.len());
        (Alphanumeric.sample_string(rng, BODY_BYTES), (author, start + PUBLISH_INTERVAL * number))
    };
    let posts: HashMap<_, _> = (1..=post_count).map(schedule_post).collect();
    map_in_parallel(&posts, |(text, (author, time))| {
        std::thread::sleep(time.saturating_duration_since(Instant::now()));
        // A member that has not received its grant cannot publish. Those deliveries count as lost.
        if let Err(error) = members[*author].api.publish(feed, text) {
            eprintln!("{} cannot publish: {error}", members[*author].name);
        }
        Ok(())
    })?;
    let (deadline, mut latencies) = (Instant::now() + DELIVERY_TIMEOUT, Histogram::default());
    for (index, stream) in streams.iter().enumerate() {
        let mut pending = posts.clone();
        pending.retain(|_, (author, _)| *author != index);
        while !pending.is_empty()
            && let Some(event) = stream.receive_event(deadline.saturating_duration_since(Instant::now()))?
        {
            if let Some((_, time)) = event.parse_post()?.and_then(|post| pending.remove(&post.text?)) {
                latencies.record((event.received_at - time).as_secs_f64() * 1000.0);
            }
        }
        pending.values().for_each(|_| latencies.record(f64::INFINITY));
    }
    Ok(latencies)
}

/// Returns the seconds until all `devices` have `post_count` posts.
fn measure_convergence(harness: &Harness, feed: &str, devices: &[&Device], post_count: u64) -> Option<f64> {
    let start = Instant::now();
    for device in devices {
        let has_posts = || Ok(device.api.get_feed(feed)?.post_count >= post_count);
        harness.wait_until("all posts arrive", CONVERGENCE_TIMEOUT.saturating_sub(start.elapsed()), has_posts).ok()?;
    }
    Some(start.elapsed().as_secs_f64())
}
