//! Real devices that miss posts and reconnect, in rounds, while the relays carry their share of the city's load.

pub mod mobile;
pub mod proxied;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tangle_core::IdentityId;
use tangle_harness::{Device, Network};

use crate::load::{FeedSpec, Load, LoadOptions, Population, Progress, ScheduledPost, SessionSpec, create_schedule};

const WRITER_COUNT: usize = 50;
const BACKGROUND_FEED_COUNT: usize = 50;
const BACKGROUND_FOLLOWER_COUNT: usize = 200;
/// The time for a round's missed posts to be saved.
const PUBLISH_DURATION: Duration = Duration::from_secs(1);
/// The rounds are scheduled so far apart that each starts only when the schedule is advanced.
const ROUND_SPACING: Duration = Duration::from_secs(600);
const TIMEOUT: Duration = Duration::from_secs(60);

struct Workload {
    seed: u64,
    feed_count: usize,
    /// The measured devices' people. Without any, the feeds are public.
    members: Vec<IdentityId>,
    /// One entry for each round.
    missed_post_counts: Vec<usize>,
    background_posts_per_s: usize,
    /// The expected time of all rounds' reconnects, which the background load must cover.
    reconnect_duration: Duration,
}

struct Rounds<'a> {
    workload: &'a Workload,
    population: Arc<Population>,
    background: Load,
    uploaders: Load,
}

impl<'a> Rounds<'a> {
    fn prepare(workload: &'a Workload, network: &Network) -> Result<Self> {
        let ((population, background), options) =
            (create_population(workload, network.relays.len())?, LoadOptions::new(network, 2));
        Load::create_feeds(&population, &options)?;
        let background = Load::connect(&population, &options, background)?;
        let uploaders =
            Load::connect(&population, &options, SessionSpec::list_uploaders(&population, 0..workload.feed_count, 0))?;
        Ok(Self { workload, population, background, uploaders })
    }

    /// Leaves `device` current and offline.
    fn follow_feeds(&self, device: &Device) -> Result<()> {
        let feeds = &self.population.feeds[..self.workload.feed_count];
        feeds.iter().try_for_each(|feed| device.api.follow_feed(&feed.id.to_string()))?;
        wait_until_current(device)?;
        Ok(device.api.set_online(false)?)
    }

    /// Calls `measure` once each round's posts are saved, with their number and that of all rounds so far.
    fn run_rounds(&self, mut measure: impl FnMut(usize, u64) -> Result<()>) -> Result<()> {
        self.background.start_schedule()?;
        let mut total_count = 0;
        for &missed_count in &self.workload.missed_post_counts {
            self.uploaders.advance_schedule(ROUND_SPACING)?;
            total_count += missed_count as u64;
            self.uploaders.wait_until("the round's posts are saved", |progress| {
                progress.latencies.saved.get_count() == total_count
            })?;
            measure(missed_count, total_count)?;
        }
        self.background.wait_until("the background load is delivered", Progress::is_complete).map(drop)
    }
}

/// Returns the population and the background's sessions. People are two owners, the writers and the followers.
fn create_population(workload: &Workload, relay_count: usize) -> Result<(Arc<Population>, Vec<SessionSpec>)> {
    let mut rng = ChaCha8Rng::seed_from_u64(workload.seed);
    let background_feeds = workload.feed_count..workload.feed_count + BACKGROUND_FEED_COUNT;
    let (first_follower, follower_count) = (2 + WRITER_COUNT * workload.feed_count, BACKGROUND_FOLLOWER_COUNT * 10);
    let create_spec = |feed: usize| {
        let first_writer = 2 + WRITER_COUNT * (feed % workload.feed_count);
        let writers = (first_writer..first_writer + WRITER_COUNT).collect();
        let guests = if feed < workload.feed_count { workload.members.clone() } else { Vec::new() };
        FeedSpec {
            owner: usize::from(feed >= workload.feed_count),
            writers,
            is_public: guests.is_empty(),
            guests,
            ..FeedSpec::default()
        }
    };
    let specs: Vec<_> = (0..background_feeds.end).map(create_spec).collect();

    let duration = PUBLISH_DURATION * workload.missed_post_counts.len() as u32 + workload.reconnect_duration;
    let background_count = workload.background_posts_per_s * duration.as_secs() as usize;
    let mut schedule = create_schedule(&mut rng, background_feeds.clone(), 1.0, background_count, duration)?;
    for (round, &missed_count) in (1..).zip(&workload.missed_post_counts) {
        let posts = create_schedule(&mut rng, 0..workload.feed_count, 1.0, missed_count, PUBLISH_DURATION)?;
        schedule.extend(
            posts.into_iter().map(|post| ScheduledPost { offset: post.offset + ROUND_SPACING * round, ..post }),
        );
    }
    let population = Arc::new(Population::create(workload.seed, first_follower + follower_count, &specs, &schedule)?);

    let create_follower = |index: usize| SessionSpec {
        person: first_follower + index,
        relay_index: index % relay_count,
        feeds: background_feeds.clone().skip(index % 10).step_by(10).collect(),
        ..SessionSpec::default()
    };
    let uploaders = SessionSpec::list_uploaders(&population, background_feeds.clone(), 1);
    Ok((population.clone(), (0..follower_count).map(create_follower).chain(uploaders).collect()))
}

fn check_post_count(device: &Device, expected_post_count: u64) -> Result<()> {
    let mut post_count = 0;
    for feed in device.api.list_feeds()? {
        post_count += device.api.get_feed(&feed.id)?.post_count;
    }
    ensure!(post_count == expected_post_count, "a current device shows {post_count} of {expected_post_count} posts");
    Ok(())
}

/// Also waits until its own posts are saved. Returns the device's `bytes_received`.
fn wait_until_current(device: &Device) -> Result<u64> {
    let start = Instant::now();
    loop {
        let status = device.api.get_status()?;
        if status.is_current && status.unsaved_count == 0 {
            return Ok(status.bytes_received);
        }
        ensure!(start.elapsed() < TIMEOUT, "a device was not current after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(1));
    }
}
