//! The idle feeds that a relay holds at the start. All homes of a feed derive the same posts from the seed.

use std::path::Path;
use std::sync::Arc;

use rayon::prelude::*;
use tangle_core::{PublicKey, Roster};
use tangle_store::{FileDisk, Source, Store, StoreOptions};

use super::workload::Workload;
use crate::history::{CommunityFeed, Draft, generate_people};

/// A day of a relay's share has 2,000,000 posts in 4,500 shared feeds, and 60,000 small tangles.
const POSTS_PER_SHARED_FEED: f64 = 2e6 / 4500.0;
const POSTS_PER_SMALL_FEED: f64 = 2e6 / 60_000.0;
const ZIPF_EXPONENT: f64 = 0.7;
const PERSON_COUNT: usize = 1000;
const WRITERS_PER_SHARED_FEED: usize = 8;
const FEEDS_PER_BATCH: usize = 256;
const POSTS_PER_COMMIT: usize = 10_000;

/// Writes the share of the relay with `key` to `directory`.
pub fn write_share(workload: &Workload, roster: &Roster, key: &PublicKey, directory: &Path) -> anyhow::Result<()> {
    let post_count = f64::from(workload.stored_posts) * (roster.relays.len() as f64 / 3.0).max(1.0);
    let shared_count = (post_count / POSTS_PER_SHARED_FEED).ceil() as usize;
    let get_weight = |index: usize| (index as f64 + 1.0).powf(-ZIPF_EXPONENT);
    let posts_per_weight = post_count / (0..shared_count).map(get_weight).sum::<f64>();
    let people = generate_people(workload.seed, 0..PERSON_COUNT);
    let generate_feed = |&index: &usize| {
        let (mut drafts, posts_per_day) = (Vec::new(), posts_per_weight * get_weight(index));
        let mut feed =
            CommunityFeed::new(workload.seed, index, &people[index % PERSON_COUNT], posts_per_day, &mut drafts);
        tangle_relay::list_homes(roster, &feed.id.0).contains(key).then(|| {
            if index < shared_count {
                let writers = (1..=WRITERS_PER_SHARED_FEED).map(|offset| &people[(index + offset) % PERSON_COUNT]);
                drafts.extend(writers.flat_map(|writer| feed.add_member(writer)));
                drafts.extend((0..posts_per_day as usize).flat_map(|_| feed.generate_post()));
            }
            (feed.id, drafts.iter().map(Draft::sign).collect::<Vec<_>>())
        })
    };
    let mut store = Store::open(Arc::new(FileDisk::open(directory)?), StoreOptions::for_relay())?;
    let mut pending_count = 0;
    for indexes in
        Vec::from_iter(0..shared_count + (post_count / POSTS_PER_SMALL_FEED) as usize).chunks(FEEDS_PER_BATCH)
    {
        for (feed, posts) in indexes.par_iter().filter_map(generate_feed).collect::<Vec<_>>() {
            for chunk in posts.chunks(POSTS_PER_COMMIT) {
                store.insert_verified(feed, chunk.to_vec(), Source(0))?;
                pending_count += chunk.len();
                if pending_count >= POSTS_PER_COMMIT {
                    pending_count = 0;
                    store.run_until_idle()?;
                }
            }
        }
    }
    store.run_until_idle()?;
    Ok(store.close()?)
}
