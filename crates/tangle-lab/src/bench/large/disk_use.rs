//! The growth of real data directories for each post, beyond its body.

use std::path::Path;

use anyhow::Result;
use serde::Serialize;

use super::fixture::{BODY_BYTES, TIMEOUT, create_texts};
use crate::output::Output;
use crate::processes::create_harness;

/// The directories are measured this many times in the second half of each case.
const SAMPLE_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// The posts of each case.
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..))]
    post_count: u32,
    /// The posts take turns among this many feeds.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    feed_count: u32,
}

#[derive(Serialize)]
struct Report {
    cases: Vec<Case>,
}

/// Each figure is the largest sample of a directory's growth divided by the posts so far, less the body.
#[derive(Serialize)]
struct Case {
    batch_size: usize,
    post_count: usize,
    author_bytes: f64,
    follower_bytes: f64,
    relay_bytes: f64,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    let cases = [1, 1000].map(|batch_size| measure_case(&args, batch_size)).into_iter().collect::<Result<_>>()?;
    output.print_report(&Report { cases })
}

fn measure_case(args: &Args, batch_size: usize) -> Result<Case> {
    let harness = create_harness()?;
    let network = harness.start_network(3)?;
    let author = harness.start_person("author", Some(&network))?;
    let follower = harness.start_person("follower", Some(&network))?;
    let create_feed = |index| {
        let feed = author.api.create_feed(&format!("Feed {index}"), false)?;
        author.api.add_member(&feed, &follower.api, "reader")?;
        Ok(feed)
    };
    let feeds = (0..args.feed_count).map(create_feed).collect::<Result<Vec<_>>>()?;
    let directories = [&author.data_directory, &follower.data_directory, &network.relays[0].data_directory];
    let measure_sizes = || {
        for feed in &feeds {
            let is_equal = || Ok(author.api.get_feed(feed)?.digest == follower.api.get_feed(feed)?.digest);
            harness.wait_until("the follower has every post", TIMEOUT, is_equal)?;
        }
        directories.iter().map(|directory| measure_directory(directory)).collect::<Result<Vec<_>>>()
    };
    let initial_sizes = measure_sizes()?;

    let posts: Vec<_> = create_texts(batch_size).into_iter().map(|text| serde_json::json!({ "text": text })).collect();
    let step_batch_count = (args.post_count as usize).div_ceil(2 * SAMPLE_COUNT * batch_size);
    let (mut post_count, mut overheads, mut feed_cycle) = (0, [0.0f64; 3], feeds.iter().cycle());
    for step in 0..2 * SAMPLE_COUNT {
        for feed in feed_cycle.by_ref().take(step_batch_count) {
            // Waiting for the receipts gives each batch a commit of its own everywhere.
            let path = format!("/v1/feeds/{feed}/posts/batch?wait=saved");
            author.api.call::<serde_json::Value>("POST", &path, serde_json::json!({ "posts": posts }))?;
            post_count += batch_size;
        }
        if step >= SAMPLE_COUNT {
            for ((overhead, size), initial_size) in overheads.iter_mut().zip(measure_sizes()?).zip(&initial_sizes) {
                *overhead = overhead.max((size as f64 - *initial_size as f64) / post_count as f64 - BODY_BYTES as f64);
            }
        }
    }
    let [author_bytes, follower_bytes, relay_bytes] = overheads;
    Ok(Case { batch_size, post_count, author_bytes, follower_bytes, relay_bytes })
}

fn measure_directory(directory: &Path) -> Result<u64> {
    let mut byte_count = 0;
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        // Compaction may delete a listed file.
        let Ok(metadata) = entry.metadata() else { continue };
        byte_count += if metadata.is_dir() { measure_directory(&entry.path())? } else { metadata.len() };
    }
    Ok(byte_count)
}
