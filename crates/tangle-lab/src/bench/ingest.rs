//! One relay, from the socket to the fsynced receipt, against batch verification of the same signatures alone.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tangle_core::{Post, PostDecoder};
use tangle_store::limits::MAX_BATCH_POSTS;

use super::verification::{measure_parallel_verification, measure_verification};
use crate::load::{CHUNK_POST_COUNT, FeedSpec, Load, LoadOptions, Population, Progress, SessionSpec, create_schedule};
use crate::output::Output;
use crate::process_usage::get_own_cpu_time;
use crate::processes::{
    create_affinity_prefix, create_harness, get_core_count, list_last_cores, measure_cpu_time,
    read_event_loop_cpu_time, set_thread_affinity,
};

const KEY_COUNT: usize = 2000;
const UPLOADER_COUNT: usize = 16;
const MAX_UNSAVED_COUNT: usize = 8192;
const LOAD_THREAD_COUNT: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 300_000)]
    post_count: usize,
    #[arg(long, default_value_t = 10_000)]
    feed_count: usize,
    /// The numbers of cores to give the relay. Those above the machine's are skipped.
    #[arg(long, value_delimiter = ',', default_value = "1,2,4,8")]
    core_counts: Vec<usize>,
}

#[derive(Serialize)]
struct Report {
    post_count: usize,
    #[serde(flatten)]
    zipf: WorkloadReport,
    hot_feed: WorkloadReport,
}

#[derive(Serialize)]
struct WorkloadReport {
    /// The relay's CPU time with the first core count.
    ingest_cpu_s: f64,
    verify_only_cpu_s: f64,
    cpu_us_per_post: f64,
    posts_per_frame: usize,
    posts_per_s: Vec<Rate>,
}

#[derive(Serialize)]
struct Rate {
    core_count: usize,
    posts_per_s: f64,
    /// Batch verification alone on the same cores, which bounds `posts_per_s` and its scaling.
    verify_only_posts_per_s: f64,
    cpu_s: f64,
    /// The serial part of `cpu_s`.
    event_loop_cpu_s: f64,
    /// The mean share of a core that a thread of the load generator used. Near 1, the generator is the limit.
    load_utilization: f64,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let (zipf, hot_feed) = (measure_workload(&args, args.feed_count)?, measure_workload(&args, 1)?);
    output.print_report(&Report { post_count: args.post_count, zipf, hot_feed })
}

fn measure_workload(args: &Args, feed_count: usize) -> Result<WorkloadReport> {
    let mut rng = ChaCha8Rng::seed_from_u64(args.seed);
    // An engine sends the backlog of one feed in chunks. Over many feeds, one frame for each post is the worst case.
    let is_chunked = feed_count == 1;
    // The busiest feed has all keys as writers, and the feed of rank r has 1/r of them, but at least 4.
    let create_spec = |index: usize| {
        let writers = rand::seq::index::sample(&mut rng, KEY_COUNT, (KEY_COUNT / (index + 1)).max(4));
        let writers = writers.into_iter().map(|writer| UPLOADER_COUNT + writer).collect();
        FeedSpec { owner: index % UPLOADER_COUNT, writers, is_chunked, ..FeedSpec::default() }
    };
    let specs: Vec<_> = (0..feed_count).map(create_spec).collect();
    let mut schedule = create_schedule(&mut rng, 0..feed_count, 1.0, args.post_count, Duration::ZERO)?;
    // Distinct offsets interleave the feeds of one uploader. All of them are due at once.
    schedule.iter_mut().zip(0..).for_each(|(post, index)| post.offset = Duration::from_nanos(index));
    let population = Arc::new(Population::create(args.seed, UPLOADER_COUNT + KEY_COUNT, &specs, &schedule)?);

    let posts = list_shuffled_posts(&population, &mut rng)?;

    let core_counts = args.core_counts.iter().filter(|&&core_count| core_count <= get_core_count());
    let rates =
        core_counts.map(|&core_count| measure_rate(&population, &posts, core_count)).collect::<Result<Vec<_>>>()?;
    ensure!(!rates.is_empty(), "every value of --core-counts exceeds the {} cores", get_core_count());
    Ok(WorkloadReport {
        ingest_cpu_s: rates[0].cpu_s,
        verify_only_cpu_s: measure_verification(&posts, MAX_BATCH_POSTS)?.as_secs_f64(),
        cpu_us_per_post: rates[0].cpu_s * 1e6 / args.post_count as f64,
        posts_per_frame: if is_chunked { CHUNK_POST_COUNT } else { 1 },
        posts_per_s: rates,
    })
}

fn measure_rate(population: &Arc<Population>, posts: &[Post], core_count: usize) -> Result<Rate> {
    let harness = create_harness()?;
    let mut network = harness.create_network(1)?;
    network.relays[0].process.invocation.prefix = create_affinity_prefix(core_count)?;
    network.start_relays()?;
    let options = LoadOptions { max_unsaved_count: MAX_UNSAVED_COUNT, ..LoadOptions::new(&network, LOAD_THREAD_COUNT) };
    Load::create_feeds(population, &options)?;

    // The load generator's threads stay off the relay's cores if there are enough others.
    let cores = list_last_cores(usize::MAX)?;
    set_thread_affinity(cores.get(core_count..).filter(|others| others.len() >= LOAD_THREAD_COUNT).unwrap_or(&cores))?;
    let sessions = SessionSpec::list_uploaders(population, 0..population.feeds.len(), 0);
    let load = Load::connect(population, &options, sessions)?;
    set_thread_affinity(&cores)?;

    let relay = &network.relays[0].process;
    let (loop_start_time, own_start_time, start) =
        (read_event_loop_cpu_time(relay)?, get_own_cpu_time(), Instant::now());
    let (_, cpu_time) = measure_cpu_time(relay, || {
        load.start_schedule()?;
        load.wait_until("every post has a receipt", Progress::is_complete)
    })?;
    let (duration, load_cpu_time) = (start.elapsed(), get_own_cpu_time() - own_start_time);
    Ok(Rate {
        core_count,
        posts_per_s: posts.len() as f64 / duration.as_secs_f64(),
        cpu_s: cpu_time.as_secs_f64(),
        event_loop_cpu_s: (read_event_loop_cpu_time(relay)? - loop_start_time).as_secs_f64(),
        load_utilization: load_cpu_time.div_duration_f64(duration) / LOAD_THREAD_COUNT as f64,
        verify_only_posts_per_s: posts.len() as f64 / measure_parallel_verification(posts, core_count)?,
    })
}

fn list_shuffled_posts(population: &Population, rng: &mut ChaCha8Rng) -> Result<Vec<Post>> {
    let (mut posts, mut decoder) = (Vec::new(), PostDecoder::new());
    for upload in population.feeds.iter().flat_map(|feed| &feed.uploads) {
        decoder.decode_into(&upload.chunk, &mut posts)?;
        if upload.is_last {
            decoder.reset();
        }
    }
    posts.shuffle(rng);
    Ok(posts)
}
