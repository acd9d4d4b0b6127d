//! Pages of a large, edited feed after a restart, against reading every body once.

use std::time::Instant;

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tangle_core::{PostId, TangleId};
use tangle_device::body::Body;
use tangle_device::view::{PageCursor, PostChange, TextState};
use tangle_device::{Device, DeviceNode, DeviceOptions, PublishRequest};

use crate::output::Output;
use crate::statistics::LatencySummary;

const BATCH_POST_COUNT: usize = 1000;
const TEXT_BYTES: usize = 200;
const PAGE_POST_COUNT: usize = 100;
const SAMPLE_COUNT: usize = 500;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The feed has this many batches of 1,000 posts.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    batch_count: u32,
    /// The posts of each batch that are edited after it.
    #[arg(long, default_value_t = 10)]
    edits_per_batch: usize,
}

#[derive(Serialize)]
struct Report {
    post_count: usize,
    edit_count: usize,
    /// Opening the device and loading the feed's graph.
    open_s: f64,
    /// The newest page. It builds the index of names and changes.
    first_page_ms: f64,
    random_page_ms: LatencySummary,
    /// What finding the changes would cost if any content post could be one.
    read_all_bodies_s: f64,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    output.print_report(&runtime.block_on(measure_pages(&args))?)
}

async fn measure_pages(args: &Args) -> Result<Report> {
    let directory = tempfile::tempdir()?;
    let (device, _) = Device::create(directory.path(), "Wu Lin", None, DeviceOptions::offline()).await?;
    let feed = device.create_feed("Archive".to_owned(), false).await?;
    let edit_count = args.edits_per_batch.min(BATCH_POST_COUNT);
    let mut ids = Vec::new();
    for _ in 0..args.batch_count {
        ids.extend(device.call_and_commit(move |node, now| node.publish(now, feed, create_batch())).await?);
        let targets = ids[ids.len() - edit_count..].to_vec();
        let edit_posts = move |node: &mut DeviceNode, now| {
            let change = PostChange::Edit { text: "y".repeat(TEXT_BYTES) };
            targets.into_iter().try_for_each(|target| node.change_post(now, feed, target, change.clone(), None))
        };
        device.call_and_commit(edit_posts).await?;
    }
    device.shutdown().await;

    let start = Instant::now();
    let device = Device::open(directory.path(), DeviceOptions::offline()).await?;
    ensure!(device.get_feed(feed).await?.post_count == ids.len() as u64, "the feed lost posts");
    let open_s = start.elapsed().as_secs_f64();

    let time_page = async |end: usize| {
        let cursor = PageCursor::Before(ids.get(end).copied());
        let start = Instant::now();
        let page = device.call(move |node, _| node.list_posts(feed, cursor, PAGE_POST_COUNT)).await?;
        let elapsed = start.elapsed();
        let is_edited = |index| index % BATCH_POST_COUNT >= BATCH_POST_COUNT - edit_count;
        let expected = (end - PAGE_POST_COUNT..end).map(|index| (ids[index], is_edited(index)));
        let actual = page.posts.iter().map(|post| -> (PostId, _) { (post.id, post.state == TextState::Edited) });
        ensure!(actual.eq(expected), "the page before post {end} is wrong");
        Ok(elapsed.as_secs_f64() * 1e3)
    };
    let first_page_ms = time_page(ids.len()).await?;
    let mut rng = ChaCha8Rng::seed_from_u64(args.seed);
    let mut samples = Vec::new();
    for _ in 0..SAMPLE_COUNT {
        samples.push(time_page(rng.random_range(PAGE_POST_COUNT..ids.len())).await?);
    }

    let start = Instant::now();
    let body_count = device.call(move |node, _| count_decodable_bodies(node, feed)).await?;
    let read_all_bodies_s = start.elapsed().as_secs_f64();
    device.shutdown().await;
    let (post_count, edit_count) = (ids.len(), edit_count * args.batch_count as usize);
    ensure!(body_count > post_count + edit_count, "only {body_count} bodies were read");
    let random_page_ms = LatencySummary::from_samples(&mut samples);
    Ok(Report { post_count, edit_count, open_s, first_page_ms, random_page_ms, read_all_bodies_s })
}

fn create_batch() -> PublishRequest {
    let bodies = vec![Body::from_text("x".repeat(TEXT_BYTES)).encode(); BATCH_POST_COUNT];
    PublishRequest { bodies, ..PublishRequest::default() }
}

fn count_decodable_bodies(node: &mut DeviceNode, feed: TangleId) -> tangle_device::Result<usize> {
    const READ_BYTES: usize = 4 << 20;
    let store = node.get_store_mut();
    let (mut index, mut body_count) = (0, 0);
    while index < store.get_durable_count(&feed) {
        let posts = store.read_posts(&feed, index..u32::MAX, READ_BYTES)?;
        body_count += posts.iter().filter_map(|post| Body::decode(post.body().bytes_or_empty())).count();
        index += posts.len() as u32;
    }
    Ok(body_count)
}
