//! A set of posts as a vector of chain lengths.

use std::collections::BinaryHeap;

use serde::{Deserialize, Serialize};
use tangle_core::{Graph, PostId};

use super::LogPrefix;
use crate::node::Salt;

/// What counts as a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Granularity {
    /// The posts under one `key_proof`. The result is wrong if the ends hold different forks of a chain.
    Keys,
    /// Each post alone. The result is right for any history, but takes a pass over all of it.
    Posts,
}

#[derive(Clone, Copy)]
pub(super) struct Chain {
    /// The keyed hash of the chain's name.
    pub hash: u64,
    pub length: u32,
    /// The log index of the last post; unused if `length` is 0.
    pub tip: u32,
    /// The index in [`Graph::list_chains`]; unused at [`Granularity::Posts`].
    pub graph_index: u32,
}

impl Chain {
    /// Returns the chain's name on the wire. `tag_bits` is 1 to 64.
    #[inline]
    pub fn get_tag(&self, tag_bits: u8) -> u64 {
        self.hash >> (64 - tag_bits)
    }

    /// Returns the part of the chain that is in `prefix`.
    #[inline]
    pub fn truncate(mut self, prefix: LogPrefix) -> Self {
        while self.length > 0 && self.tip >= prefix.count {
            self.pop_post(prefix.graph);
        }
        self
    }

    /// Removes the last post of a non-empty chain and returns its log index.
    pub fn pop_post(&mut self, graph: &Graph) -> u32 {
        let index = self.tip;
        self.length -= 1;
        if self.length > 0 {
            self.tip = graph.get_chain_predecessor(index).expect("a chain of length 2 or more has a predecessor");
        }
        index
    }
}

/// Dietzfelbinger's vector multiply-shift hash. It is strongly universal: two IDs chosen without the salt share their
/// top `n` hash bits with probability 2^-n. The peer knows the salt, but can only spoil its own reconciliation.
pub(super) struct NameHasher {
    multipliers: [u128; 4],
    offset: u128,
}

impl NameHasher {
    pub fn new(salt: &Salt) -> Self {
        let mut key = [[0; 16]; 5];
        blake3::Hasher::new_keyed(salt).update(b"reconciliation").finalize_xof().fill(key.as_flattened_mut());
        let [multipliers @ .., offset] = key.map(u128::from_le_bytes);
        Self { multipliers, offset }
    }

    #[inline]
    pub fn hash_id(&self, id: &PostId) -> u64 {
        let words = id.0.as_chunks().0.iter().map(|word| u128::from(u64::from_le_bytes(*word)));
        let products = words.zip(self.multipliers).map(|(word, multiplier)| word.wrapping_mul(multiplier));
        (products.fold(self.offset, u128::wrapping_add) >> 64) as u64
    }
}

/// Returns the non-empty chains of `set`.
pub(super) fn list_chains(set: LogPrefix, granularity: Granularity, hasher: &NameHasher) -> Vec<Chain> {
    let hash_post = |index| hasher.hash_id(&set.graph.get_id(index));
    match granularity {
        Granularity::Posts => {
            (0..set.count).map(|tip| Chain { hash: hash_post(tip), length: 1, tip, graph_index: 0 }).collect()
        }
        Granularity::Keys => {
            let convert = |(chain, graph_index): (tangle_core::Chain, u32)| {
                let hash = hasher.hash_id(&chain.key_proof);
                Chain {
                    hash: if chain.is_linked { !hash } else { hash },
                    length: chain.length,
                    tip: chain.tip,
                    graph_index,
                }
            };
            let mut chains: Vec<_> =
                set.graph.iterate_chains().zip(0..).map(|chain| convert(chain).truncate(set)).collect();
            chains.retain(|chain| chain.length > 0);
            chains
        }
    }
}

/// Takes up to `count` posts off the ends of the non-empty chains of keys, each time the one with the latest timestamp.
/// Yields the index of its chain and its log index.
pub(super) fn iterate_newest_posts(
    graph: &Graph,
    chains: &[Chain],
    count: usize,
) -> impl Iterator<Item = (usize, u32)> {
    let create_entry = |chain_index: u32, index: u32| (graph.get_timestamp(index), chain_index, index);
    // Reading each tip's timestamp from the log would miss the CPU cache.
    let create_tip_entry = |(chain, chain_index): (&Chain, u32)| match graph.get_chain(chain.graph_index) {
        Some(whole) if whole.tip == chain.tip => (whole.tip_timestamp, chain_index, chain.tip),
        _ => create_entry(chain_index, chain.tip),
    };
    let mut tips: Vec<_> = chains.iter().zip(0..).map(create_tip_entry).collect();
    if count < tips.len() {
        tips.select_nth_unstable_by(count, |left, right| right.cmp(left));
        tips.truncate(count);
    }
    let mut tips = BinaryHeap::from(tips);
    std::iter::from_fn(move || {
        let (_, chain_index, index) = tips.pop()?;
        tips.extend(graph.get_chain_predecessor(index).map(|predecessor| create_entry(chain_index, predecessor)));
        Some((chain_index as usize, index))
    })
    .take(count)
}

/// A Bloom filter of one hash, which spares most chains the lookup in a short list of tags.
pub(super) struct TagFilter([u64; 128]);

impl TagFilter {
    pub fn new(tags: impl Iterator<Item = u64>) -> Self {
        let mut words = [0; 128];
        tags.for_each(|tag| words[(tag / 64 % 128) as usize] |= 1 << (tag % 64));
        Self(words)
    }

    #[inline]
    pub fn may_contain(&self, tag: u64) -> bool {
        self.0[(tag / 64 % 128) as usize] >> (tag % 64) & 1 == 1
    }
}
