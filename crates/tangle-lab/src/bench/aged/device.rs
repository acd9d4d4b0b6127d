//! A device with a year of encrypted history: starting, catching up, live posts and reconnects, and a newcomer to its largest feed.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde_json::Value;
use tangle_core::PostId;
use tangle_harness::{Device, Harness, Network};
use tangle_store::StoreOptions;

use super::store_writer::{StoreWriter, write_history};
use super::{ProcessArgs, evict_files, read_epoch_key, split_by_zipf};
use crate::bench::large::{create_texts, measure_live_latency};
use crate::history::{CommunityFeed, Draft, Person, generate_people, sign_drafts};
use crate::load::upload_posts;
use crate::output::Output;
use crate::processes::{create_harness, read_usage};
use crate::statistics::LatencySummary;

const FEED_COUNT: usize = 30;
const POSTS_PER_DAY: f64 = 13_000.0;
const MEMBERSHIP_COUNT: f64 = 9000.0;
/// It gives the largest feed a million of a year's posts, and 1,900 of the memberships.
const ZIPF_EXPONENT: f64 = 0.89;
/// About a quarter of the members are replaced in a year.
pub(super) const CHURN_SHARE: f64 = 0.0005;
/// The feed of the device's own backlog. The two devices also post in the largest feed, and the generator in the rest.
const OWN_BACKLOG_FEED: usize = 1;
const OWN_BACKLOG_POST_COUNT: usize = 200;
const OPENED_FEED: usize = 10;
const MISSED_POST_COUNT: usize = 20;
/// A feed of a million posts takes ten minutes on the busy link.
pub(super) const TIMEOUT: Duration = Duration::from_secs(1200);
const PUBLISH_INTERVAL: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 365.0)]
    day_count: f64,
    /// The further days that only the relays have.
    #[arg(long, default_value_t = 21.0)]
    absent_day_count: f64,
    #[arg(long, default_value_t = 20)]
    reconnect_count: usize,
    /// The duration of the live posts.
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
    #[command(flatten)]
    process: ProcessArgs,
}

/// `live` and `publish_to_saved` are on loopback. The other transfers cross a TCP proxy with 40 ms and 50 Mbit/s.
#[derive(Serialize)]
struct Report {
    fill_s: f64,
    disk_mb: f64,
    /// From the start of the process, with a cold page cache, to the largest feed's newest page.
    start_to_page_ms: f64,
    catch_up: CatchUp,
    /// From a newcomer's following the largest feed to its newest page, and until it is current.
    join_to_page_s: f64,
    join_to_current_s: f64,
    live: LatencySummary,
    publish_to_saved: LatencySummary,
    live_rss_mb: f64,
    /// The same two for a new device in a new feed.
    new_device_live: LatencySummary,
    new_device_publish_to_saved: LatencySummary,
    reconnect: LatencySummary,
    /// From the start after `kill -9`, with a cold page cache, until the device is current.
    crash_to_current_ms: f64,
}

/// Times from the device's going online.
#[derive(Serialize)]
struct CatchUp {
    current_s: f64,
    opened_page_s: f64,
    own_posts_saved_s: f64,
    received_mb: f64,
    cpu_s: f64,
    peak_rss_mb: f64,
}

struct Fixture {
    network: Network,
    owner: Person,
    feeds: Vec<CommunityFeed>,
    device: Device,
    /// A member of the largest feed that has none of its posts.
    newcomer: Device,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let (harness, start) = (create_harness()?, Instant::now());
    let mut fixture = Fixture::create(&harness, &args)?;
    let (fill_s, largest_feed) = (start.elapsed().as_secs_f64(), fixture.feeds[0].id.to_string());

    let (disk_mb, start) = (evict_files(&fixture.device.data_directory)?, Instant::now());
    fixture.device.start_with(&["--offline"])?;
    ensure!(!read_newest_page(&fixture.device, &largest_feed)?.is_empty(), "the largest feed has no posts");
    let start_to_page_ms = start.elapsed().as_secs_f64() * 1e3;

    fixture.set_link(true);
    let catch_up = fixture.measure_catch_up()?;
    fixture.newcomer.start()?;
    let (newcomer, start) = (&fixture.newcomer, Instant::now());
    newcomer.api.follow_feed(&largest_feed)?;
    let join_to_page_s = measure_until(start, || has_newest_post(newcomer, &fixture.feeds[0]))?;
    let join_to_current_s = measure_until(start, || Ok(newcomer.api.get_feed(&largest_feed)?.is_current))?;

    fixture.set_link(false);
    fixture.device.process.terminate()?;
    fixture.device.start()?;
    wait_until_current(&fixture.device, Instant::now())?;
    let duration = Duration::from_secs(args.duration_s);
    let publish = || measure_publishing(&fixture.device, &largest_feed, duration, PUBLISH_INTERVAL);
    let (publish_to_saved, live) =
        measure_live_latency(&fixture.newcomer.api, &fixture.device.api, &largest_feed, publish)?;
    let live_rss_mb = read_usage(&fixture.device.process)?.peak_rss_bytes as f64 / 1e6;
    let mut new_device = harness.create_device("Li Na");
    new_device.init_identity("Li Na", Some(&fixture.network))?;
    new_device.process.invocation.prefix = args.process.create_prefix()?;
    new_device.start()?;
    let new_feed = new_device.api.create_feed("Garden", false)?;
    new_device.api.add_member(&new_feed, &fixture.newcomer.api, "writer")?;
    harness.wait_until_converged(&new_feed, &[&new_device, &fixture.newcomer], TIMEOUT)?;
    let publish = || measure_publishing(&new_device, &new_feed, duration, PUBLISH_INTERVAL);
    let (new_device_publish_to_saved, new_device_live) =
        measure_live_latency(&fixture.newcomer.api, &new_device.api, &new_feed, publish)?;
    drop(new_device);

    fixture.set_link(true);
    let mut rng = ChaCha8Rng::seed_from_u64(args.seed);
    let mut samples =
        (0..args.reconnect_count).map(|_| fixture.measure_reconnect_ms(&mut rng)).collect::<Result<Vec<_>>>()?;

    fixture.set_link(false);
    fixture.device.process.kill();
    evict_files(&fixture.device.data_directory)?;
    let start = Instant::now();
    fixture.device.start()?;
    let crash_to_current_ms = wait_until_current(&fixture.device, start)? * 1e3;
    fixture.check_digests()?;
    output.print_report(&Report {
        fill_s,
        disk_mb,
        start_to_page_ms,
        catch_up,
        join_to_page_s,
        join_to_current_s,
        live,
        publish_to_saved,
        live_rss_mb,
        new_device_live,
        new_device_publish_to_saved,
        reconnect: LatencySummary::from_samples(&mut samples),
        crash_to_current_ms,
    })
}

impl Fixture {
    /// Fills the stores and starts the relays.
    fn create(harness: &Harness, args: &Args) -> Result<Self> {
        let mut network = harness.create_delayed_network(3, Duration::ZERO)?;
        let [mut device, mut newcomer] = ["Wu Lin", "Zhao Min"].map(|name| harness.create_device(name));
        for device in [&mut device, &mut newcomer] {
            device.init_identity(&device.name.clone(), Some(&network))?;
            device.process.invocation.prefix = args.process.create_prefix()?;
        }
        let readers = [read_epoch_key(&mut device)?, read_epoch_key(&mut newcomer)?];
        let writers =
            network.relays.iter().map(|relay| StoreWriter::start(&relay.data_directory, StoreOptions::for_relay()));
        let device_writer = StoreWriter::start(&device.data_directory.join("store"), StoreOptions::for_device())
            .with_reader(readers[0].0);
        let writers: Vec<_> = writers.chain([device_writer]).collect();

        let (owner, mut person_count, mut feeds) = (generate_people(args.seed, 0..1).remove(0), 1, Vec::new());
        for (index, share) in split_by_zipf(1.0, FEED_COUNT, ZIPF_EXPONENT).into_iter().enumerate() {
            let mut groups = vec![Vec::new()];
            let mut feed = CommunityFeed::new(args.seed, index, &owner, share * POSTS_PER_DAY, &mut groups[0]);
            feed.churn_share = CHURN_SHARE;
            feed.enable_encryption();
            let members = generate_people(args.seed, person_count..person_count + (share * MEMBERSHIP_COUNT) as usize);
            person_count += members.len();
            groups.extend(members.iter().map(|person| feed.add_member(person)));
            groups.extend(readers.map(|(identity, epoch_key)| vec![feed.add_reader(identity, epoch_key)]));
            let arrivals = groups.iter().map(|drafts| (feed.id, drafts.iter().map(Draft::sign).collect())).collect();
            writers.iter().for_each(|writer| writer.write_arrivals(&arrivals));
            feeds.push(feed);
        }
        let all_writers: Vec<_> = writers.iter().collect();
        let periods =
            [(0.0, args.day_count, &all_writers[..]), (args.day_count, args.absent_day_count, &all_writers[..3])];
        for (age_days, day_count, writers) in periods {
            let mut feeds: Vec<_> = feeds.iter_mut().map(|feed| (feed, age_days)).collect();
            write_history(&mut feeds, day_count, Draft::sign, writers);
        }
        writers.into_iter().try_for_each(StoreWriter::finish)?;
        rustix::fs::syncfs(std::fs::File::open(harness.get_directory())?)?;

        // The person has followed and read the feeds all year.
        device.start_with(&["--offline"])?;
        device.api.timeout = TIMEOUT;
        for feed in &feeds {
            device.api.follow_feed(&feed.id.to_string())?;
            device.api.call::<Value>("PUT", &format!("/v1/feeds/{}/read-marker", feed.id), Value::Null)?;
        }
        device.process.terminate()?;
        network.start_relays()?;
        Ok(Self { network, owner, feeds, device, newcomer })
    }

    fn set_link(&self, is_limited: bool) {
        for proxy in self.network.relays.iter().flat_map(|relay| &relay.proxy) {
            proxy.set_round_trip(Duration::from_millis(if is_limited { 40 } else { 0 }));
            proxy.set_rate(is_limited.then_some(50_000_000));
        }
    }

    fn measure_catch_up(&self) -> Result<CatchUp> {
        let device = &self.device;
        let ids = device
            .api
            .publish_batch(&self.feeds[OWN_BACKLOG_FEED].id.to_string(), &create_texts(OWN_BACKLOG_POST_COUNT))?;
        let (start, start_cpu_time) = (Instant::now(), read_usage(&device.process)?.cpu_time);
        device.api.set_online(true)?;
        let (opened_feed, mut times_s) = (&self.feeds[OPENED_FEED], [None; 3]);
        let checks: [&dyn Fn() -> Result<bool>; 3] =
            [&|| Ok(device.api.get_status()?.is_current), &|| has_newest_post(device, opened_feed), &|| {
                Ok(device.api.is_saved(&ids[ids.len() - 1])?)
            }];
        measure_until(start, || {
            for (time_s, check) in times_s.iter_mut().zip(checks).filter(|(time_s, _)| time_s.is_none()) {
                *time_s = check()?.then(|| start.elapsed().as_secs_f64());
            }
            Ok(times_s.iter().all(Option::is_some))
        })?;
        let ([current_s, opened_page_s, own_posts_saved_s], usage) =
            (times_s.map(Option::unwrap_or_default), read_usage(&device.process)?);
        Ok(CatchUp {
            current_s,
            opened_page_s,
            own_posts_saved_s,
            received_mb: device.api.get_status()?.bytes_received as f64 / 1e6,
            cpu_s: (usage.cpu_time - start_cpu_time).as_secs_f64(),
            peak_rss_mb: usage.peak_rss_bytes as f64 / 1e6,
        })
    }

    /// The device misses a quarter of the posts in the largest feed, and the rest in three others.
    fn measure_reconnect_ms(&mut self, rng: &mut impl Rng) -> Result<f64> {
        self.device.api.set_online(false)?;
        self.newcomer.api.publish_batch(&self.feeds[0].id.to_string(), &create_texts(MISSED_POST_COUNT / 4))?;
        for _ in 0..3 {
            let feed = &mut self.feeds[rng.random_range(OWN_BACKLOG_FEED + 1..FEED_COUNT)];
            // Churn would start an epoch, whose envelopes `upload_posts` cannot send.
            feed.churn_share = 0.0;
            let checkpoint = feed.get_checkpoint();
            let drafts: Vec<_> = (0..MISSED_POST_COUNT / 4).flat_map(|_| feed.generate_post()).collect();
            upload_posts(&self.network, &self.owner, (feed.id, checkpoint), &sign_drafts(&drafts))?;
        }
        measure_until(Instant::now(), || Ok(self.newcomer.api.get_status()?.unsaved_count == 0))?;
        let start = Instant::now();
        self.device.api.set_online(true)?;
        let duration_s = wait_until_current(&self.device, start)?;
        self.check_digests()?;
        Ok(duration_s * 1e3)
    }

    fn check_digests(&self) -> Result<()> {
        for (index, feed) in self.feeds.iter().enumerate().filter(|(index, _)| *index != OWN_BACKLOG_FEED) {
            let id = feed.id.to_string();
            let expected_digest = match index {
                0 => self.newcomer.api.get_feed(&id)?.digest,
                _ => PostId(feed.get_checkpoint().digest).to_string(),
            };
            ensure!(self.device.api.get_feed(&id)?.digest == expected_digest, "feed {index} has another digest");
        }
        Ok(())
    }
}

/// Returns the seconds from `start` until `is_done`, to within a hundredth.
pub(super) fn measure_until(start: Instant, mut is_done: impl FnMut() -> Result<bool>) -> Result<f64> {
    while !is_done()? {
        ensure!(start.elapsed() < TIMEOUT, "no result after {TIMEOUT:?}");
        std::thread::sleep(POLL_INTERVAL.max(start.elapsed() / 100));
    }
    Ok(start.elapsed().as_secs_f64())
}

pub(super) fn wait_until_current(device: &Device, start: Instant) -> Result<f64> {
    measure_until(start, || Ok(device.api.get_status()?.is_current))
}

fn read_newest_page(device: &Device, feed: &str) -> Result<Vec<Value>> {
    let mut page: Value = device.api.get(&format!("/v1/feeds/{feed}/posts?before=end"))?;
    Ok(serde_json::from_value(page["posts"].take())?)
}

/// Returns whether the newest page has the generator's last post, and every text.
pub(super) fn has_newest_post(device: &Device, feed: &CommunityFeed) -> Result<bool> {
    let (posts, last_id) =
        (read_newest_page(device, &feed.id.to_string())?, feed.tail.back().map(|post| post.id.to_string()));
    Ok(posts.iter().any(|post| post["id"].as_str() == last_id.as_deref())
        && posts.iter().all(|post| post["state"] == "original"))
}

/// Publishes a post at each `interval`, and measures it from its scheduled time until it is saved.
pub(super) fn measure_publishing(
    device: &Device,
    feed: &str,
    duration: Duration,
    interval: Duration,
) -> Result<LatencySummary> {
    let (start, mut samples_ms) = (Instant::now(), Vec::new());
    for index in 0..duration.div_duration_f64(interval) as u32 {
        let time = start + index * interval;
        std::thread::sleep(time.saturating_duration_since(Instant::now()));
        device.api.publish_saved(feed, &create_texts(1)[0])?;
        samples_ms.push(time.elapsed().as_secs_f64() * 1e3);
    }
    Ok(LatencySummary::from_samples(&mut samples_ms))
}
