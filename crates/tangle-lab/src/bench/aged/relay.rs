//! A relay with its share of the city's feeds, full memberships and days of history, under its share of the peak load.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::Serialize;
use tangle_store::StoreOptions;

use super::store_writer::{StoreWriter, open_store, write_history};
use super::{ProcessArgs, evict_files, split_by_zipf};
use crate::history::{CommunityFeed, Draft, Person, generate_people};
use crate::load::{Action, Feed, Load, LoadOptions, Population, Progress, SessionSpec, Upload};
use crate::output::Output;
use crate::processes::{create_harness, read_usage};
use crate::statistics::LatencySummary;

const OWNER_COUNT: usize = 64;
const POSTS_PER_FEED_AND_DAY: f64 = 2e6 / 4500.0;
const ZIPF_EXPONENT: f64 = 0.7;
const MIN_MEMBER_COUNT: f64 = 50.0;
const MAX_MEMBER_COUNT: f64 = 2000.0;
const FEEDS_PER_DEVICE: usize = 28;
const MAX_MISSED_POST_COUNT: usize = 1000;
/// With `--old-day-count`, one feed in this many is old.
const FEEDS_PER_OLD_FEED: usize = 30;
const MAX_OLD_POST_COUNT: f64 = 1e6;
/// The end of the history, whose indexes are flushed as often as a relay does.
const FINAL_DAY_COUNT: f64 = 0.5;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 4500, value_parser = clap::value_parser!(u32).range(100..))]
    feed_count: u32,
    /// The members are drawn from these people, whose identity logs are the relay's small tangles.
    #[arg(long, default_value_t = 60_000, value_parser = clap::value_parser!(u32).range(3000..))]
    person_count: u32,
    #[arg(long, default_value_t = 14.0)]
    day_count: f64,
    /// The further age of every thirtieth feed by rank, which ends at a million posts.
    #[arg(long, default_value_t = 0.0)]
    old_day_count: f64,
    /// Makes the owners the only authors, as the reference for the CPU time.
    #[arg(long)]
    single_writer: bool,
    /// Keeps the store here. A later run with the same flags above continues it.
    #[arg(long)]
    data_dir: Option<PathBuf>,
    #[arg(long, default_value_t = 75)]
    posts_per_s: usize,
    #[arg(long, default_value_t = 5)]
    reconnects_per_s: usize,
    /// Devices that stay connected: at most a sixth of the people.
    #[arg(long, default_value_t = 0)]
    connection_count: usize,
    #[arg(long, default_value_t = 60)]
    duration_s: usize,
    #[command(flatten)]
    process: ProcessArgs,
}

/// The relay starts with a cold page cache.
#[derive(Serialize)]
struct Report {
    entry_count: u64,
    fill_s: f64,
    disk_mb: f64,
    /// From the start until every feed's owner, and each of `--connection-count` devices, is current.
    connect_all_s: f64,
    publish_to_saved: LatencySummary,
    /// From the scheduled start of a connection until its 28 feeds are current.
    reconnect: LatencySummary,
    cpu_share: f64,
    peak_rss_mb: f64,
    /// From the start after `kill -9` until a device is current.
    restart_s: f64,
}

struct DataSet {
    people: Vec<Person>,
    feeds: Vec<CommunityFeed>,
    /// The feeds of the people who connect, who follow the owners in `people`.
    device_feeds: Vec<Vec<usize>>,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let (harness, start) = (create_harness()?, Instant::now());
    let mut network = harness.create_fleet(1)?.network;
    if let Some(directory) = &args.data_dir {
        tangle_store::create_private_directory(directory)?;
        std::os::unix::fs::symlink(directory.canonicalize()?, &network.relays[0].data_directory)?;
    }
    let data_set = DataSet::create(&args, &network.relays[0].data_directory)?;
    let entry_count = data_set.feeds.iter().map(|feed| u64::from(feed.get_checkpoint().count)).sum();
    let (fill_s, disk_mb) = (start.elapsed().as_secs_f64(), evict_files(&network.relays[0].data_directory)?);
    let (population, followers, reconnects) = data_set.into_load(&args)?;

    let (options, start) = (LoadOptions::new(&network, 1), Instant::now());
    network.relays[0].process.invocation.prefix = args.process.create_prefix()?;
    network.start_relays()?;
    let uploaders = SessionSpec::list_uploaders(&population, 0..args.feed_count as usize, 0);
    let uploaders = Load::connect(&population, &options, uploaders)?;
    let followers = Load::connect(&population, &LoadOptions::new(&network, 4), followers)?;
    let connect_all_s = start.elapsed().as_secs_f64();
    let duration = Duration::from_secs(args.duration_s as u64);
    let schedule_reconnect = |(index, spec): (u32, &SessionSpec)| {
        let offset = duration / reconnects.len() as u32 * index;
        SessionSpec {
            starts_offline: true,
            actions: vec![(offset, Action::Reconnect), (offset, Action::Leave)],
            ..spec.clone()
        }
    };
    let reconnect_load = Load::start(&population, &options, (0..).zip(&reconnects).map(schedule_reconnect).collect())?;

    let (start, start_cpu_time) = (Instant::now(), read_usage(&network.relays[0].process)?.cpu_time);
    [&uploaders, &reconnect_load].iter().try_for_each(|load| load.start_schedule())?;
    std::thread::sleep(duration);
    let saved = uploaders.wait_until("every post is saved", Progress::is_complete)?.latencies.saved;
    let is_reconnected = |progress: &Progress| progress.latencies.reconnected.get_count() == reconnects.len() as u64;
    let reconnected = reconnect_load.wait_until("every device is current", is_reconnected)?;
    let false_current_count = reconnected.counts.false_current_count;
    ensure!(false_current_count == 0, "{false_current_count} feeds were current without the missed posts");
    followers.wait_until("every follower has every post", Progress::is_complete)?;
    let usage = read_usage(&network.relays[0].process)?;
    let cpu_share = (usage.cpu_time - start_cpu_time).div_duration_f64(start.elapsed());
    network.relays[0].process.kill();
    drop((uploaders, followers, reconnect_load));

    let start = Instant::now();
    network.relays[0].start()?;
    Load::connect(&population, &options, reconnects[..1].to_vec())?;
    output.print_report(&Report {
        entry_count,
        fill_s,
        disk_mb,
        connect_all_s,
        publish_to_saved: saved.summarize(),
        reconnect: reconnected.latencies.reconnected.summarize(),
        cpu_share,
        peak_rss_mb: usage.peak_rss_bytes as f64 / 1e6,
        restart_s: start.elapsed().as_secs_f64(),
    })
}

/// Returns each feed's members, and the feeds of the people who connect. Sizes follow a Pareto law with a mean of 189.
fn assign_members(args: &Args) -> Result<[Vec<Vec<usize>>; 2]> {
    let mut rng = ChaCha8Rng::seed_from_u64(args.seed);
    let sample_size = |_| (MIN_MEMBER_COUNT / rng.random_range(MIN_MEMBER_COUNT / MAX_MEMBER_COUNT..1.0)) as usize;
    let sizes: Vec<usize> = (0..args.feed_count).map(sample_size).collect();
    let (weights, mut members) = (WeightedIndex::new(&sizes)?, vec![Vec::new(); sizes.len()]);
    let mut device_feeds = vec![Vec::new(); args.person_count as usize / 6];
    for (person, feeds) in (OWNER_COUNT..).zip(&mut device_feeds) {
        while feeds.len() < FEEDS_PER_DEVICE {
            let feed = rng.sample(&weights);
            if !feeds.contains(&feed) {
                feeds.push(feed);
                members[feed].push(person);
            }
        }
    }
    let other_people = OWNER_COUNT + device_feeds.len()..args.person_count as usize;
    for (members, size) in members.iter_mut().zip(sizes) {
        let sample = rand::seq::index::sample(&mut rng, other_people.len(), size.saturating_sub(members.len()));
        members.extend(sample.iter().map(|index| other_people.start + index));
    }
    Ok([members, device_feeds])
}

impl DataSet {
    /// Fills the store in `directory` unless an earlier run has. The history has placeholder signatures, which neither
    /// the relay nor the load generator verifies.
    fn create(args: &Args, directory: &Path) -> Result<Self> {
        let (people, [members, device_feeds]) =
            (generate_people(args.seed, 0..args.person_count as usize), assign_members(args)?);
        let rates = split_by_zipf(POSTS_PER_FEED_AND_DAY * members.len() as f64, members.len(), ZIPF_EXPONENT);
        let create_feed = |(index, members): (usize, &Vec<usize>)| {
            let mut groups = vec![Vec::new()];
            let mut feed =
                CommunityFeed::new(args.seed, index, &people[index % OWNER_COUNT], rates[index], &mut groups[0]);
            groups.extend(members.iter().map(|&person| match args.single_writer {
                true => vec![feed.grant_writer(people[person].identity)],
                false => feed.add_member(&people[person]),
            }));
            (feed, groups)
        };
        let (mut feeds, groups): (Vec<_>, Vec<_>) = members.par_iter().enumerate().map(create_feed).unzip();

        let mut store = open_store(directory, StoreOptions::for_relay())?;
        let stored_counts = feeds.iter().map(|feed| store.read_graph(&feed.id, |graph| graph.len()));
        let stored_counts = stored_counts.collect::<Result<Vec<_>, _>>()?;
        // Each run has a network of its own, so the relay must not find the last one's roster.
        let keys: Vec<_> = store.list_values(b"relay/").into_iter().map(|(key, _)| key.to_vec()).collect();
        keys.iter().for_each(|key| store.delete_value(key));
        store.close()?;
        if stored_counts[0] > 0 {
            feeds.par_iter_mut().zip(stored_counts).for_each(|(feed, stored_count)| {
                while feed.get_checkpoint().count < stored_count {
                    feed.generate_post();
                }
            });
            return Ok(Self { people, feeds, device_feeds });
        }

        // Small flushes cost most of the time, and only the runs of the latest ones remain.
        let writer =
            StoreWriter::start(directory, StoreOptions { max_memtable_bytes: 512 << 20, ..StoreOptions::for_relay() });
        let logs = people.iter().map(|person| (person.identity, &person.log));
        let list_round =
            |round| feeds.iter().zip(&groups).filter_map(move |(feed, groups)| Some((feed.id, groups.get(round)?)));
        let arrivals = logs.chain((0..groups.iter().map(Vec::len).max().unwrap_or(0)).flat_map(list_round));
        writer.write_arrivals(&arrivals.map(|(id, drafts)| (id, drafts.iter().map(Draft::trust).collect())).collect());
        let get_old_days = |index: usize| match index % FEEDS_PER_OLD_FEED {
            0 => args.old_day_count.min(MAX_OLD_POST_COUNT / rates[index] - args.day_count).max(0.0).floor(),
            _ => 0.0,
        };
        for remaining_days in (1..=args.old_day_count as u32).rev().map(f64::from) {
            let aged_feeds =
                feeds.iter_mut().enumerate().map(|(index, feed)| (feed, get_old_days(index) - remaining_days));
            let mut aged_feeds: Vec<_> = aged_feeds.filter(|(_, age_days)| *age_days >= 0.0).collect();
            write_history(&mut aged_feeds, 1.0, Draft::trust, &[&writer]);
        }
        let mut aged_feeds: Vec<_> =
            feeds.iter_mut().enumerate().map(|(index, feed)| (feed, get_old_days(index))).collect();
        let early_day_count = (args.day_count - FINAL_DAY_COUNT).max(0.0);
        write_history(&mut aged_feeds, early_day_count, Draft::trust, &[&writer]);
        writer.finish()?;
        aged_feeds.iter_mut().for_each(|(_, age_days)| *age_days += early_day_count);
        let writer = StoreWriter::start(directory, StoreOptions::for_relay());
        write_history(&mut aged_feeds, args.day_count - early_day_count, Draft::trust, &[&writer]);
        writer.finish()?;
        Ok(Self { people, feeds, device_feeds })
    }

    /// Returns the population, the devices that stay connected, and one session for each reconnect.
    fn into_load(mut self, args: &Args) -> Result<(Arc<Population>, Vec<SessionSpec>, Vec<SessionSpec>)> {
        ensure!(
            args.connection_count <= self.device_feeds.len(),
            "--connection-count exceeds a sixth of --person-count"
        );
        let mut rng = ChaCha8Rng::seed_from_u64(args.seed ^ u64::from(self.feeds[0].get_checkpoint().count));
        let mut feeds: Vec<_> = self
            .feeds
            .iter()
            .enumerate()
            .map(|(index, feed)| Feed::new(feed.id, index % OWNER_COUNT, feed.get_checkpoint()))
            .collect();
        let create_session = |device, feeds| SessionSpec {
            person: OWNER_COUNT + device,
            relay_index: 0,
            feeds,
            ..SessionSpec::default()
        };

        let mut reconnects = Vec::new();
        for _ in 0..(args.reconnects_per_s * args.duration_s).max(1) {
            let (device, first_index) = (rng.random_range(0..self.device_feeds.len()), feeds.len());
            let followed_feeds = self.device_feeds[device].iter().map(|&index| &self.feeds[index]);
            let absent_days = rng.random_range(0..=MAX_MISSED_POST_COUNT) as f64
                / followed_feeds.clone().map(|feed| feed.posts_per_day).sum::<f64>();
            for feed in followed_feeds {
                let missed_count = (absent_days * feed.posts_per_day).round() as usize;
                let missed_posts = feed.tail.range(feed.tail.len().saturating_sub(missed_count)..);
                let checkpoint = missed_posts.clone().next().map_or(feed.get_checkpoint(), |post| post.checkpoint);
                let mut missed_feed = Feed::new(feed.id, 0, checkpoint);
                missed_feed.expected_bodies = missed_posts.map(|post| post.body.clone()).collect();
                feeds.push(missed_feed);
            }
            reconnects.push(create_session(device, (first_index..feeds.len()).collect()));
        }

        let weights = WeightedIndex::new(self.feeds.iter().map(|feed| feed.posts_per_day))?;
        for post_index in 0..args.posts_per_s * args.duration_s {
            let (index, offset) =
                (rng.sample(&weights), Duration::from_secs_f64(post_index as f64 / args.posts_per_s as f64));
            let posts: Vec<_> = self.feeds[index].generate_post().iter().map(Draft::sign).collect();
            feeds[index].uploads.push(Upload::new(index, offset, &posts));
            feeds[index].expected_bodies.extend(self.feeds[index].tail.back().map(|post| post.body.clone()));
        }
        let followers = self.device_feeds.into_iter().take(args.connection_count).enumerate();
        let followers = followers.map(|(device, feeds)| create_session(device, feeds)).collect();
        let people = self.people[..OWNER_COUNT + self.people.len() / 6].par_iter().map(Into::into).collect();
        Ok((Arc::new(Population { people, feeds }), followers, reconnects))
    }
}
