//! The store alone, on real files: ingest cost, disk use and the time to open.

mod feed;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde::Serialize;
use tangle_core::{PageFilter, Post, TangleId};
use tangle_store::limits::MAX_BATCH_POSTS;
use tangle_store::{FileDisk, MemoryDisk, Source, Store, StoreOptions};

use self::feed::{BODY_BYTES, SingleOwnerFeed};
use super::verification::measure_verification;
use crate::output::Output;
use crate::process_usage::{get_thread_cpu_time, read_process_usage};

const SOURCE: Source = Source(0);
/// The posts in one frame of a backlog.
const SUBMISSION_POSTS: usize = 200;
const KEY_COUNT: usize = 2000;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Signed posts to verify and commit.
    #[arg(long, default_value_t = 100_000)]
    ingest_count: usize,
    /// Posts to commit one at a time.
    #[arg(long, default_value_t = 5000)]
    single_count: usize,
    /// Posts in the large feed.
    #[arg(long, default_value_t = 1_000_000)]
    post_count: usize,
    /// Tangles in the relay's store.
    #[arg(long, default_value_t = 70_000)]
    tangle_count: usize,
}

#[derive(Default, Serialize)]
struct Report {
    verify_only_cpu_us_per_post: f64,
    ingest_cpu_us_per_post: f64,
    /// The part of `ingest_cpu_us_per_post` that is outside jobs, and so cannot be spread over cores.
    serial_cpu_us_per_post: f64,
    single_commit_ms: f64,
    single_overhead_bytes_per_post: f64,
    batched_overhead_bytes_per_post: f64,
    /// From opening the directory to the newest page of 50 posts, after a crash and with a warm page cache.
    large_feed_open_ms: f64,
    large_feed_read_us_per_post: f64,
    /// From opening the directory to having every tangle's checkpoint, after a crash.
    many_tangles_open_ms: f64,
    many_tangles_rss_mb: f64,
    empty_memory_open_us: f64,
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let mut report = Report::default();
    for measure in [measure_many_tangles, measure_ingest, measure_single_commits, measure_large_feed] {
        measure(&args, tempfile::tempdir()?.path(), &mut report)?;
    }
    let start = Instant::now();
    for _ in 0..1000 {
        Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_device())?;
    }
    report.empty_memory_open_us = divide_micros(start.elapsed(), 1000);
    output.print_report(&report)
}

fn open_store(directory: &Path, options: StoreOptions) -> anyhow::Result<Store> {
    Ok(Store::open(Arc::new(FileDisk::open(directory)?), options)?)
}

fn divide_micros(duration: Duration, count: usize) -> f64 {
    duration.as_secs_f64() * 1e6 / count as f64
}

/// Opens a store and commits the setup posts of a new feed.
fn create_feed(args: &Args, directory: &Path, options: StoreOptions) -> anyhow::Result<(Store, SingleOwnerFeed)> {
    let (mut store, feed) = (open_store(directory, options)?, SingleOwnerFeed::new(args.seed, KEY_COUNT)?);
    store.insert_verified(feed.id, feed.setup_posts.clone(), SOURCE)?;
    store.run_until_idle()?;
    Ok((store, feed))
}

fn check_content_count(store: &mut Store, tangle: TangleId, expected: usize) -> anyhow::Result<()> {
    let durable_count = store.get_durable_count(&tangle);
    let graph = store.get_graph(&tangle)?.context("the feed is missing")?;
    let actual = graph.get_content_count() as usize;
    ensure!(actual == expected && graph.len() == durable_count, "{actual} of {expected} posts are stored");
    Ok(())
}

fn measure_ingest(args: &Args, directory: &Path, report: &mut Report) -> anyhow::Result<()> {
    let options = StoreOptions { verification_concurrency: 1, ..StoreOptions::for_relay() };
    let (mut store, mut feed) = create_feed(args, directory, options)?;
    let (mut verify_time, mut total_time, mut job_time) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    // The two measurements alternate, so that both see the same machine.
    for first in (0..args.ingest_count).step_by(2 * MAX_BATCH_POSTS) {
        let posts = feed.generate_posts((2 * MAX_BATCH_POSTS).min(args.ingest_count - first), true)?;
        let posts: Vec<Post> = posts.into_iter().map(Post::from).collect();
        verify_time += measure_verification(&posts, MAX_BATCH_POSTS)?;

        let submissions: Vec<_> = posts.chunks(SUBMISSION_POSTS).map(<[Post]>::to_vec).collect();
        drop(posts);
        let start = get_thread_cpu_time();
        for posts in submissions {
            store.submit(feed.id, posts, SOURCE)?;
        }
        while let Some(job) = store.poll_job() {
            let job_start = get_thread_cpu_time();
            let result = job.run();
            job_time += get_thread_cpu_time() - job_start;
            store.complete_job(result);
        }
        store.run_until_idle()?;
        total_time += get_thread_cpu_time() - start;
    }
    report.verify_only_cpu_us_per_post = divide_micros(verify_time, args.ingest_count);
    report.ingest_cpu_us_per_post = divide_micros(total_time, args.ingest_count);
    report.serial_cpu_us_per_post = divide_micros(total_time - job_time, args.ingest_count);
    check_content_count(&mut store, feed.id, args.ingest_count)
}

fn measure_single_commits(args: &Args, directory: &Path, report: &mut Report) -> anyhow::Result<()> {
    let (mut store, mut feed) = create_feed(args, directory, StoreOptions::for_device())?;
    let (posts, initial_bytes) = (feed.generate_posts(args.single_count, false)?, store.get_statistics().disk_bytes);
    let start = Instant::now();
    for post in posts {
        store.insert_verified(feed.id, vec![post], SOURCE)?;
        store.run_until_idle()?;
    }
    report.single_commit_ms = divide_micros(start.elapsed(), args.single_count) / 1e3;
    store.close()?;
    let mut store = open_store(directory, StoreOptions::for_device())?;
    let added_bytes = store.get_statistics().disk_bytes - initial_bytes;
    report.single_overhead_bytes_per_post = added_bytes as f64 / args.single_count as f64 - BODY_BYTES as f64;
    check_content_count(&mut store, feed.id, args.single_count)
}

fn measure_large_feed(args: &Args, directory: &Path, report: &mut Report) -> anyhow::Result<()> {
    let (mut store, mut feed) = create_feed(args, directory, StoreOptions::for_device())?;
    for first in (0..args.post_count).step_by(MAX_BATCH_POSTS) {
        store.insert_verified(
            feed.id,
            feed.generate_posts(MAX_BATCH_POSTS.min(args.post_count - first), false)?,
            SOURCE,
        )?;
        store.run_until_idle()?;
    }
    report.batched_overhead_bytes_per_post =
        store.get_statistics().disk_bytes as f64 / args.post_count as f64 - BODY_BYTES as f64;
    drop(store);

    let start = Instant::now();
    let mut store = open_store(directory, StoreOptions::for_device())?;
    let page =
        store.get_graph(&feed.id)?.context("the feed is missing")?.list_page_before(None, 50, PageFilter::Content);
    ensure!(store.read_posts_at(&feed.id, &page)?.len() == args.post_count.min(50), "the newest page is incomplete");
    report.large_feed_open_ms = start.elapsed().as_secs_f64() * 1e3;

    let (start, mut index) = (Instant::now(), 0);
    while index < store.get_durable_count(&feed.id) {
        index += store.read_posts(&feed.id, index..u32::MAX, 64 << 10)?.len() as u32;
    }
    report.large_feed_read_us_per_post = divide_micros(start.elapsed(), index as usize);
    check_content_count(&mut store, feed.id, args.post_count)
}

fn measure_many_tangles(args: &Args, directory: &Path, report: &mut Report) -> anyhow::Result<()> {
    let options = StoreOptions { max_graph_memory_bytes: 16 << 20, ..StoreOptions::for_relay() };
    let mut store = open_store(directory, options.clone())?;
    for number in 0..args.tangle_count {
        let mut feed = SingleOwnerFeed::new(args.seed << 32 | number as u64, 1)?;
        store.insert_verified(feed.id, [feed.setup_posts.clone(), feed.generate_posts(10, false)?].concat(), SOURCE)?;
        if number % 100 == 0 {
            store.run_until_idle()?;
        }
    }
    store.run_until_idle()?;
    drop(store);

    let start = Instant::now();
    let mut store = open_store(directory, options)?;
    let mut entry_count = 0;
    for tangle in store.list_tangles() {
        entry_count += store.get_durable_checkpoint(&tangle)?.count as usize;
    }
    report.many_tangles_open_ms = start.elapsed().as_secs_f64() * 1e3;
    report.many_tangles_rss_mb = read_process_usage(std::process::id())?.rss_bytes as f64 / 1e6;
    ensure!(entry_count == 13 * args.tangle_count, "{entry_count} entries are stored in {} tangles", args.tangle_count);
    Ok(())
}
