//! The alternative to the log: one redb row for each tangle and commit.
//!
//! redb gets ready-made bytes of the size of stored entries, while the store also judges and encodes each post.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Instant;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tangle_core::VerifiedPost;
use tangle_store::StoreOptions;

use super::feed::{BODY_BYTES, FeedGenerator};
use super::{SOURCE, divide_micros, open_store};
use crate::process_usage::get_thread_cpu_time;

const ENTRY_BYTES: usize = BODY_BYTES + 64 + 48;
const ROWS: redb::TableDefinition<(u32, u32), &[u8]> = redb::TableDefinition::new("rows");

type Commit = BTreeMap<usize, Vec<VerifiedPost>>;

pub fn compare_engines() -> anyhow::Result<Vec<Value>> {
    let mut results = Vec::new();
    for (feed_count, commit_posts, commit_count) in
        [(1, 2000, 100), (10_000, 2000, 100), (10_000, 20, 2000), (10_000, 1, 10_000)]
    {
        let mut feeds = (0..feed_count).map(|seed| FeedGenerator::new(seed, 1)).collect::<Result<Vec<_>, _>>()?;
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut commits = vec![Commit::new(); commit_count];
        for commit in &mut commits {
            for _ in 0..commit_posts {
                // A log-uniform rank follows Zipf's law with exponent 1.
                let feed = (feed_count as f64).powf(rng.random()) as usize - 1;
                commit.entry(feed).or_default().push(feeds[feed].generate_post(false)?);
            }
        }
        let directory = tempfile::tempdir()?;
        let mut store = open_store(directory.path(), StoreOptions::for_relay())?;
        for feed in &feeds {
            store.insert_verified(feed.id, feed.setup_posts.clone(), SOURCE)?;
            if !store.has_capacity() {
                store.run_until_idle()?;
            }
        }
        store.run_until_idle()?;
        let log = measure_commits(directory.path(), &commits, |_, commit| {
            for (feed, posts) in commit {
                store.insert_verified(feeds[*feed].id, posts.clone(), SOURCE)?;
            }
            Ok(store.run_until_idle().map(drop)?)
        })?;

        let directory = tempfile::tempdir()?;
        let database = redb::Database::create(directory.path().join("rows.redb"))?;
        let bytes = vec![7; ENTRY_BYTES * commit_posts];
        let redb = measure_commits(directory.path(), &commits, |number, commit| {
            let transaction = database.begin_write()?;
            let mut table = transaction.open_table(ROWS)?;
            for (feed, posts) in commit {
                table.insert((*feed as u32, number as u32), &bytes[..ENTRY_BYTES * posts.len()])?;
            }
            drop(table);
            Ok(transaction.commit()?)
        })?;
        results.push(json!({ "feed_count": feed_count, "commit_posts": commit_posts, "log": log, "redb": redb }));
    }
    Ok(results)
}

fn measure_commits(
    directory: &Path,
    commits: &[Commit],
    mut commit_posts: impl FnMut(usize, &Commit) -> anyhow::Result<()>,
) -> anyhow::Result<Value> {
    let get_size = || -> anyhow::Result<u64> {
        std::fs::read_dir(directory)?
            .map(|entry| Ok(std::os::unix::fs::MetadataExt::blocks(&entry?.metadata()?) * 512))
            .sum()
    };
    let post_count = commits.iter().flat_map(Commit::values).map(Vec::len).sum();
    let (initial_bytes, start, start_cpu) = (get_size()?, Instant::now(), get_thread_cpu_time());
    commits.iter().enumerate().try_for_each(|(number, commit)| commit_posts(number, commit))?;
    Ok(json!({
        "cpu_us_per_post": divide_micros(get_thread_cpu_time() - start_cpu, post_count),
        "wall_us_per_post": divide_micros(start.elapsed(), post_count),
        "overhead_bytes_per_post": (get_size()? - initial_bytes) as f64 / post_count as f64 - BODY_BYTES as f64,
    }))
}
