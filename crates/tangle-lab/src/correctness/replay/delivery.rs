//! Delivers signed posts to a store, as encoded chunks.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::{Post, PostId, TangleId, decode_posts, encode_posts};
use tangle_store::{MemoryDisk, Source, Store, StoreOptions};

/// The probability of a restart after each shuffled batch.
const RESTART_PROBABILITY: f64 = 0.1;

/// Returns, for each tangle, its posts and their ancestors in input order: what a peer would send.
fn group_by_tangle(posts: &[Post]) -> BTreeMap<TangleId, Vec<Post>> {
    let index_by_id: HashMap<PostId, usize> =
        posts.iter().enumerate().map(|(index, post)| (post.id(), index)).collect();
    let mut groups: BTreeMap<TangleId, BTreeSet<usize>> = BTreeMap::new();
    for (index, post) in posts.iter().enumerate() {
        let (group, mut stack) = (groups.entry(post.tangle()).or_default(), vec![index]);
        while let Some(index) = stack.pop() {
            if group.insert(index) {
                let header = posts[index].header();
                stack.extend(header.parents.iter().chain(&header.links).filter_map(|id| index_by_id.get(id)));
            }
        }
    }
    groups
        .into_iter()
        .map(|(tangle, group)| (tangle, group.into_iter().map(|index| posts[index].clone()).collect()))
        .collect()
}

fn shuffle_into_batches(groups: BTreeMap<TangleId, Vec<Post>>, rng: &mut ChaCha8Rng) -> Vec<(TangleId, Vec<Post>)> {
    let mut batches = Vec::new();
    for (tangle, mut posts) in groups {
        let duplicates: Vec<Post> = posts.choose_multiple(rng, posts.len().div_ceil(5)).cloned().collect();
        posts.extend(duplicates);
        posts.shuffle(rng);
        while !posts.is_empty() {
            let max_size = 1 << rng.random_range(0..7);
            let size = rng.random_range(1..=max_size).min(posts.len());
            batches.push((tangle, posts.split_off(posts.len() - size)));
        }
    }
    batches.shuffle(rng);
    batches
}

/// Returns a new store that has ingested `posts`. With `shuffle_seed`, the order and the batch sizes
/// are random, some posts arrive twice, the store is closed or loses power at random points, and it keeps
/// no page of a graph between batches.
pub fn deliver_posts(posts: &[Post], shuffle_seed: Option<u64>) -> anyhow::Result<Store> {
    let disk = Arc::new(MemoryDisk::new());
    let options = StoreOptions::for_device();
    let options = if shuffle_seed.is_some() { options.with_minimal_graph_cache() } else { options };
    let open_store = || Store::open(disk.clone(), options.clone());
    let mut store = open_store()?;
    let mut rng = shuffle_seed.map(ChaCha8Rng::seed_from_u64);
    let batches = match &mut rng {
        Some(rng) => shuffle_into_batches(group_by_tangle(posts), rng),
        None => group_by_tangle(posts).into_iter().collect(),
    };
    for (tangle, batch) in batches {
        store.submit(tangle, decode_posts(encode_posts(&batch).into())?, Source(0))?;
        store.run_until_idle()?;
        if let Some(rng) = &mut rng
            && rng.random_bool(RESTART_PROBABILITY)
        {
            if rng.random() {
                store.close()?;
            } else {
                drop(store);
                disk.crash(rng.random());
            }
            store = open_store()?;
        }
    }
    Ok(store)
}
