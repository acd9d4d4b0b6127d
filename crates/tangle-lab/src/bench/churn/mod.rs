//! Reconnects of real devices while a tenth of the relays is down at every moment.

mod faults;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tangle_harness::{Device, Fleet};

use self::faults::{Faults, sum_commits};
use crate::output::Output;
use crate::processes::create_harness;
use crate::statistics::LatencySummary;

const ZONE_COUNT: usize = 5;
const FEEDS_PER_READER: usize = 30;
const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);
const POST_INTERVAL: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A longer reconnect counts as infinite.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A reconnect meets a fresh failure if it overlaps this time after one.
const FAILOVER_TIME: Duration = Duration::from_secs(3);
const SETUP_TIMEOUT: Duration = Duration::from_secs(300);
/// The phase in which the leader or a zone is lost, and the time of that loss in it.
const LOSS_PHASE_DURATION: Duration = Duration::from_secs(8);
const LOSS_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Selects the feeds and the faults. Keys are random.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 40)]
    relay_count: usize,
    #[arg(long, default_value_t = 120)]
    feed_count: usize,
    #[arg(long, default_value_t = 8)]
    reader_count: usize,
    /// The duration of the churn. The healthy phase before it takes a quarter of that.
    #[arg(long, default_value_t = 120)]
    duration_s: u64,
    /// The time between two failures. With each, the relay that has been down for longest returns.
    #[arg(long, default_value_t = 6)]
    fault_interval_s: u64,
    /// The restarts of one relay in the last phase, 2 s apart.
    #[arg(long, default_value_t = 20)]
    flap_count: u32,
}

#[derive(Serialize)]
struct Report {
    healthy: LatencySummary,
    /// The reconnects under churn that met no fresh failure, and those that did.
    churn: LatencySummary,
    fresh_failure: LatencySummary,
    /// Of all reconnects under churn.
    current_percent: f64,
    /// From the scheduled time of a post under churn.
    save: LatencySummary,
    fault_count: usize,
    /// `None` for a release without the fleet log.
    view_count: Option<u64>,
    /// The posts that relays committed under churn beyond three copies of each new one, for each relay and day.
    repair_posts_per_relay_day: f64,
    /// The reconnects while the leader of the fleet log, or a whole zone, falls silent. The target is a maximum of 3 s.
    leader_loss: Option<LatencySummary>,
    zone_loss: LatencySummary,
    /// What the restarts of the flapping relay caused: views, and posts that the other relays committed.
    flapping_view_count: Option<u64>,
    flapping_repair_post_count: i64,
}

struct Feed {
    id: String,
    saved_count: AtomicU64,
}

/// The scheduled time and the duration of an operation; `None` if it timed out.
type Sample = (Instant, Option<Duration>);

struct Workload {
    author: Device,
    feeds: Vec<Feed>,
    /// Each with the indexes of its feeds.
    readers: Vec<(Device, Vec<usize>)>,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    ensure!(args.relay_count >= 3 && args.feed_count > 0, "the benchmark needs 3 relays and a feed");
    ensure!(args.fault_interval_s > 0, "--fault-interval-s must be positive");
    let (harness, mut rng) = (create_harness()?, ChaCha8Rng::seed_from_u64(args.seed));
    let mut fleet = Fleet::new(&harness, harness.create_zoned_network(args.relay_count, ZONE_COUNT)?);
    let mut churn = Faults::create(&mut fleet)?;
    fleet.network.start_relays()?;
    fleet.wait_until_replicated(SETUP_TIMEOUT)?;
    let workload = Workload::start(&fleet, &args, &mut rng)?;
    let duration = Duration::from_secs(args.duration_s);
    let (healthy, _) = workload.run_phase(duration / 4, || Ok(()))?;

    churn.commit_count = -sum_commits(&fleet, 0..args.relay_count)?;
    let interval = Duration::from_secs(args.fault_interval_s);
    let (reconnects, saves) =
        workload.run_phase(duration, || churn.inject_churn(&mut fleet, (duration, interval), &mut rng))?;
    churn.restore_relays(&mut fleet)?;
    let status = fleet.wait_until_replicated(SETUP_TIMEOUT)?;
    let repair_count = churn.commit_count + sum_commits(&fleet, 0..args.relay_count)? - 3 * saves.len() as i64;
    workload.readers.iter().try_for_each(|(reader, feeds)| {
        ensure!(workload.reconnect_reader(reader, feeds)?.is_some(), "a reader is not current after the churn");
        Ok(())
    })?;

    let mut measure_loss = |relays: &[usize]| {
        let (samples, _) =
            workload.run_phase(LOSS_PHASE_DURATION, || churn.pause_relays(&mut fleet, relays, LOSS_DELAY))?;
        churn.restore_relays(&mut fleet)?;
        anyhow::Ok((summarize_samples(&samples), fleet.wait_until_replicated(SETUP_TIMEOUT)?))
    };
    let reports = status["relays"].as_array().context("the network status has no relays")?;
    let leader = reports.iter().position(|report| report["key"] == status["fleet_log"]["leader"]);
    let leader_loss = leader.map(|index| measure_loss(&[index])).transpose()?.map(|(summary, _)| summary);
    let (zone_loss, calm_status) = measure_loss(&Vec::from_iter((0..args.relay_count).step_by(ZONE_COUNT)))?;

    let flapping_index = args.relay_count - 1;
    let calm_commit_count = sum_commits(&fleet, 0..flapping_index)?;
    churn.flap_relay(&mut fleet, flapping_index, args.flap_count)?;
    let flapping_repair_post_count = sum_commits(&fleet, 0..flapping_index)? - calm_commit_count;
    let views = [calm_status, fleet.run_network_command(&["status"])?].map(|found| found["fleet_log"]["view"].as_u64());

    let is_fresh = |&(time, duration): &Sample| {
        let end_time = time + duration.unwrap_or_default();
        duration.is_some() && churn.fault_times.iter().any(|&fault| fault <= end_time && time < fault + FAILOVER_TIME)
    };
    let (fresh, others): (Vec<_>, Vec<_>) = reconnects.iter().copied().partition(is_fresh);
    let current_count = reconnects.iter().filter(|(_, duration)| duration.is_some()).count();
    output.print_report(&Report {
        healthy: summarize_samples(&healthy),
        churn: summarize_samples(&others),
        fresh_failure: summarize_samples(&fresh),
        current_percent: 100.0 * current_count as f64 / reconnects.len() as f64,
        save: summarize_samples(&saves),
        fault_count: churn.fault_times.len(),
        view_count: status["fleet_log"]["view"].as_u64(),
        repair_posts_per_relay_day: repair_count as f64 / args.relay_count as f64 * 86_400.0 / duration.as_secs_f64(),
        leader_loss,
        zone_loss,
        flapping_view_count: views[0].zip(views[1]).map(|(first, last)| last - first),
        flapping_repair_post_count,
    })
}

fn summarize_samples(samples: &[Sample]) -> LatencySummary {
    let convert = |(_, duration): &Sample| duration.map_or(f64::INFINITY, |found| found.as_secs_f64() * 1e3);
    LatencySummary::from_samples(&mut Vec::from_iter(samples.iter().map(convert)))
}

impl Workload {
    fn start(fleet: &Fleet, args: &Args, rng: &mut ChaCha8Rng) -> Result<Self> {
        let author = fleet.harness.start_person("Author", Some(&fleet.network))?;
        let mut feeds = Vec::new();
        for index in 0..args.feed_count {
            let id = author.api.create_feed(&format!("Feed {index}"), false)?;
            feeds.push(Feed { id, saved_count: AtomicU64::new(0) });
        }
        let mut readers = Vec::new();
        for index in 0..args.reader_count {
            let reader = fleet.harness.start_person(&format!("Reader {index}"), Some(&fleet.network))?;
            let indexes = (0..feeds.len()).choose_multiple(rng, FEEDS_PER_READER);
            indexes
                .iter()
                .try_for_each(|&feed| author.api.add_member(&feeds[feed].id, &reader.api, "writer").map(drop))?;
            readers.push((reader, indexes));
        }
        for device in readers.iter().map(|(reader, _)| reader).chain([&author]) {
            let is_ready = || device.api.get_status().map(|status| status.is_current && status.unsaved_count == 0);
            fleet.harness.wait_until("the device is current", SETUP_TIMEOUT, is_ready)?;
        }
        fleet.wait_until_replicated(SETUP_TIMEOUT)?;
        Ok(Self { author, feeds, readers })
    }

    /// Returns the reconnects and the saves.
    fn run_phase(
        &self,
        duration: Duration,
        inject_faults: impl FnOnce() -> Result<()>,
    ) -> Result<(Vec<Sample>, Vec<Sample>)> {
        let start = Instant::now();
        std::thread::scope(|scope| {
            let spawn_reader = |index: usize| {
                let offset = RECONNECT_INTERVAL * index as u32 / self.readers.len() as u32;
                let (reader, feeds) = &self.readers[index];
                scope.spawn(move || {
                    run_schedule((start + offset, duration, RECONNECT_INTERVAL), || {
                        self.reconnect_reader(reader, feeds)
                    })
                })
            };
            let readers = Vec::from_iter((0..self.readers.len()).map(spawn_reader));
            let author = scope.spawn(|| self.publish_posts(start, duration));
            inject_faults()?;
            let join = |thread: std::thread::ScopedJoinHandle<_>| thread.join().expect("the thread does not panic");
            Ok((readers.into_iter().map(join).collect::<Result<Vec<_>>>()?.concat(), join(author)?))
        })
    }

    /// Each post has a thread, so that a slow save delays no other.
    fn publish_posts(&self, start: Instant, duration: Duration) -> Result<Vec<Sample>> {
        let mut rng = ChaCha8Rng::seed_from_u64(duration.as_secs());
        std::thread::scope(|scope| {
            let spawn_post = |time: Instant| {
                std::thread::sleep(time.saturating_duration_since(Instant::now()));
                let feed = &self.feeds[rng.random_range(0..self.feeds.len())];
                scope.spawn(move || {
                    self.author.api.publish_saved(&feed.id, &"x".repeat(200))?;
                    feed.saved_count.fetch_add(1, Ordering::SeqCst);
                    Ok((time, Some(time.elapsed())))
                })
            };
            let threads = Vec::from_iter(list_times((start, duration, POST_INTERVAL)).map(spawn_post));
            threads.into_iter().map(|thread| thread.join().expect("the thread does not panic")).collect()
        })
    }

    /// Returns when the reader became current, unless that timed out. Fails if it then lacks a post that was saved before.
    fn reconnect_reader(&self, reader: &Device, feeds: &[usize]) -> Result<Option<Instant>> {
        reader.api.set_online(false)?;
        let saved_counts =
            Vec::from_iter(feeds.iter().map(|&feed| self.feeds[feed].saved_count.load(Ordering::SeqCst)));
        let deadline = Instant::now() + RECONNECT_TIMEOUT;
        reader.api.set_online(true)?;
        while !reader.api.get_status()?.is_current {
            if Instant::now() >= deadline {
                return Ok(None);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        let end_time = Instant::now();
        // Offline, the device gets no post that it lacked when it was current.
        reader.api.set_online(false)?;
        for (&feed, saved_count) in feeds.iter().zip(saved_counts).filter(|(_, count)| *count > 0) {
            let (id, post_count) = (&self.feeds[feed].id, reader.api.get_feed(&self.feeds[feed].id)?.post_count);
            ensure!(post_count >= saved_count, "feed {id} is current with {post_count} of {saved_count} saved posts");
        }
        Ok(Some(end_time))
    }
}

fn list_times((start, duration, interval): (Instant, Duration, Duration)) -> impl Iterator<Item = Instant> {
    (0..).map(move |number| start + number * interval).take_while(move |time| *time < start + duration)
}

/// Measures from the scheduled times. A device has one connection, so a reconnect that is due during another ends with it.
fn run_schedule(
    schedule: (Instant, Duration, Duration),
    reconnect: impl Fn() -> Result<Option<Instant>>,
) -> Result<Vec<Sample>> {
    let (mut samples, mut last_end) = (Vec::new(), (schedule.0, true));
    for time in list_times(schedule) {
        if time >= last_end.0 {
            std::thread::sleep(time.saturating_duration_since(Instant::now()));
            let end_time = reconnect()?;
            last_end = (end_time.unwrap_or_else(Instant::now), end_time.is_some());
        }
        samples.push((time, last_end.1.then(|| last_end.0 - time)));
    }
    Ok(samples)
}
