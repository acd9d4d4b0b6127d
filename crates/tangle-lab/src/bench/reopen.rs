//! Opens a large feed with many branches, grants and revocations after a crash, and reads its pages.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde::Serialize;
use tangle_core::{Checkpoint, PageFilter, TangleId};
use tangle_store::{FileDisk, Source, Store, StoreOptions};

use crate::history::{FeedGenerator, FeedShape, trust_drafts};
use crate::output::Output;
use crate::statistics::LatencySummary;

const COMMIT_POST_COUNT: usize = 1000;
const OLD_PAGE_COUNT: u32 = 100;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Content posts, rounded up to a multiple of 1,000. Each 1,000 have two grants or revocations among them.
    #[arg(long, default_value_t = 1_000_000)]
    post_count: usize,
    /// Parents of each content post.
    #[arg(long, default_value_t = 8)]
    parent_count: usize,
    #[arg(long, default_value_t = 100)]
    page_size: usize,
}

/// Wall times with a warm page cache. A page includes its labels and its posts' bodies.
#[derive(Serialize)]
struct Report {
    post_count: u32,
    branch_count: usize,
    /// From opening the directory until the graph can judge posts.
    open_s: f64,
    /// The part of the load that runs outside its job, and so delays other feeds.
    load_blocking_ms: f64,
    /// The first read after opening.
    newest_page_ms: f64,
    /// The first page that needs the sorted index, which it builds.
    first_older_page_ms: f64,
    older_pages: LatencySummary,
    memory_bytes_per_post: f64,
}

fn open_store(directory: &Path) -> anyhow::Result<Store> {
    Ok(Store::open(Arc::new(FileDisk::open(directory)?), StoreOptions::for_device())?)
}

/// The posts are unsigned, so opening fails the final check if it verifies them.
fn write_feed(args: &Args, directory: &Path) -> anyhow::Result<(TangleId, Checkpoint)> {
    let shape = FeedShape { parent_count: args.parent_count, ..FeedShape::default() };
    let (mut generator, setup) = FeedGenerator::new(shape, args.seed);
    let (feed, mut store) = (generator.feed, open_store(directory)?);
    let parts =
        (0..args.post_count.div_ceil(COMMIT_POST_COUNT)).map(|_| generator.generate_posts(COMMIT_POST_COUNT, 2));
    for drafts in [setup].into_iter().chain(parts) {
        store.insert_verified(feed, trust_drafts(&drafts), Source(0))?;
        store.run_until_idle()?;
    }
    Ok((feed, store.get_durable_checkpoint(&feed)?))
}

/// Loads the feed's graph as an event loop does, and returns the time outside jobs.
fn load_in_job(store: &mut Store, feed: &TangleId) -> Duration {
    let (start, mut job_time) = (Instant::now(), Duration::ZERO);
    store.request_graph(feed);
    while let Some(job) = store.poll_job() {
        let job_start = Instant::now();
        let result = job.run();
        job_time += job_start.elapsed();
        store.complete_job(result);
    }
    start.elapsed() - job_time
}

fn measure_page_ms(store: &mut Store, feed: &TangleId, before: Option<u32>, page_size: usize) -> anyhow::Result<f64> {
    let start = Instant::now();
    let graph = store.get_graph(feed)?.context("the feed is missing")?;
    let page = graph.list_page_before(before, page_size, PageFilter::Content);
    std::hint::black_box(page.iter().filter(|&&index| graph.is_concurrent_with_revocation(index)).count());
    ensure!(store.read_posts_at(feed, &page)?.len() == page_size, "the page before {before:?} is incomplete");
    Ok(start.elapsed().as_secs_f64() * 1e3)
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let (feed, checkpoint) = write_feed(&args, directory.path())?;

    let start = Instant::now();
    let mut store = open_store(directory.path())?;
    let load_blocking_ms = load_in_job(&mut store, &feed).as_secs_f64() * 1e3;
    let graph = store.get_graph(&feed)?.context("the feed is missing")?;
    let open_s = start.elapsed().as_secs_f64();
    let (post_count, branch_count) = (graph.get_content_count(), graph.get_head_count());
    let memory_bytes_per_post = graph.estimate_memory_bytes() as f64 / f64::from(graph.len());
    ensure!(graph.get_checkpoint(graph.len()) == checkpoint, "the reopened feed differs from the written one");
    ensure!(post_count as usize >= args.post_count, "{post_count} of {} posts are valid", args.post_count);

    let newest_page_ms = measure_page_ms(&mut store, &feed, None, args.page_size)?;
    let cursors = (1..=OLD_PAGE_COUNT).map(|step| checkpoint.count - step * (post_count / (OLD_PAGE_COUNT + 10)));
    let mut samples = cursors.map(|cursor| measure_page_ms(&mut store, &feed, Some(cursor), args.page_size));
    let first_older_page_ms = samples.next().context("no older page")??;
    let older_pages = LatencySummary::from_samples(&mut samples.collect::<anyhow::Result<Vec<f64>>>()?);
    output.print_report(&Report {
        post_count,
        branch_count,
        open_s,
        load_blocking_ms,
        newest_page_ms,
        first_older_page_ms,
        older_pages,
        memory_bytes_per_post,
    })
}
