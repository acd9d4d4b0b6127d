//! Two other reconciliation methods, run on the same logs without the engine. Both use a rateless IBLT and count only
//! its symbols up to the first that completes the decoding, so their bytes are lower bounds.

use std::collections::HashSet;
use std::hash::BuildHasher;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tangle_core::{Graph, PostId};

use crate::process_usage::get_thread_cpu_time;

/// An 8-byte ID sum, a 4-byte checksum and a 1-byte count.
const SYMBOL_BYTES: usize = 13;

#[derive(Serialize)]
pub struct Alternatives {
    post_id_bytes: usize,
    /// One end's encoding of its whole history.
    post_id_cpu_ms: f64,
    head_bytes: usize,
    /// Shared posts that are sent anyway, because neither end's head of their branch is known to the other.
    head_duplicate_post_count: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Symbol {
    sum: u64,
    checksum: u32,
    count: i8,
}

impl Symbol {
    fn add_item(&mut self, item: u64, sign: i8) {
        self.sum ^= item;
        self.checksum ^= compute_checksum(item);
        self.count = self.count.wrapping_add(sign);
    }
}

fn compute_checksum(item: u64) -> u32 {
    ((item ^ item >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) as u32
}

/// An item is in symbol `i` with probability `1 / (1 + i / 2)`.
fn iterate_symbol_indexes(item: u64, limit: usize) -> impl Iterator<Item = usize> {
    let mut state = item | 1;
    std::iter::successors(Some(0usize), move |&index| {
        state = state.wrapping_mul(0xda94_2042_e4dd_58b5);
        let gap = (index as f64 + 1.5) * (4_294_967_296.0 / (state as f64 + 1.0).sqrt() - 1.0);
        Some(index.saturating_add((gap.ceil() as usize).max(1)))
    })
    .take_while(move |&index| index < limit)
}

fn add_items(symbols: &mut [Symbol], items: &[u64], sign: i8) {
    for &item in items {
        iterate_symbol_indexes(item, symbols.len()).for_each(|index| symbols[index].add_item(item, sign));
    }
}

/// Returns the number of symbols that decode the difference of `sets`, and its size.
fn find_difference(sets: &[Vec<u64>; 2], max_difference: usize) -> Result<(usize, usize)> {
    let mut symbols = vec![Symbol::default(); 2 * max_difference + 100];
    add_items(&mut symbols, &sets[0], 1);
    add_items(&mut symbols, &sets[1], -1);
    let mut item_count = 0;
    let received_count = (1..=symbols.len()).find(|&received_count| {
        let mut candidates = vec![received_count - 1];
        while let Some(index) = candidates.pop() {
            let Symbol { sum, checksum, count } = symbols[index];
            if matches!(count, 1 | -1) && checksum == compute_checksum(sum) {
                add_items(&mut symbols, &[sum], -count);
                candidates.extend(iterate_symbol_indexes(sum, received_count));
                item_count += 1;
            }
        }
        symbols[0] == Symbol::default()
    });
    Ok((received_count.context("the rateless IBLT did not decode")?, item_count))
}

pub fn measure_alternatives(graphs: [&Graph; 2], difference: usize) -> Result<Alternatives> {
    let hasher = std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::new();
    let hash_posts =
        |graph: &Graph| (0..graph.len()).map(|index| hasher.hash_one(graph.get_id(index))).collect::<Vec<_>>();
    let (symbol_count, item_count) = find_difference(&graphs.map(hash_posts), difference)?;
    ensure!(item_count == difference, "the rateless IBLT found {item_count} posts; expected {difference}");
    let start = get_thread_cpu_time();
    let mut symbols = vec![Symbol::default(); symbol_count];
    add_items(&mut symbols, &hash_posts(graphs[0]), 1);
    std::hint::black_box(symbols);
    let post_id_cpu_ms = (get_thread_cpu_time() - start).as_secs_f64() * 1000.0;

    let heads = graphs.map(|graph| graph.list_heads().into_iter().map(|index| graph.get_id(index)).collect::<Vec<_>>());
    let head_hashes = heads.each_ref().map(|ids| ids.iter().map(|id| hasher.hash_one(id)).collect());
    let (head_symbol_count, _) = find_difference(&head_hashes, 2 * difference)?;
    let shared_heads: HashSet<&PostId> =
        heads.iter().flatten().filter(|id| graphs.iter().all(|graph| graph.contains(id))).collect();
    let count_sent_posts = |graph: &Graph| {
        let indexes: Vec<u32> = shared_heads.iter().filter_map(|id| graph.get_index(id)).collect();
        graph.len() as usize - graph.list_causal_past(&indexes).len()
    };
    Ok(Alternatives {
        post_id_bytes: symbol_count * SYMBOL_BYTES,
        post_id_cpu_ms,
        head_bytes: head_symbol_count * SYMBOL_BYTES,
        head_duplicate_post_count: graphs.into_iter().map(count_sent_posts).sum::<usize>() - difference,
    })
}
