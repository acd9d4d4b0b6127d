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
}

impl Chain {
    /// Returns the chain's name on the wire. `tag_bits` is 1 to 64.
    pub fn get_tag(&self, tag_bits: u8) -> u64 {
        self.hash >> (64 - tag_bits)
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
struct NameHasher {
    multipliers: [u128; 4],
    offset: u128,
}

impl NameHasher {
    fn new(salt: &Salt) -> Self {
        let mut key = [[0; 16]; 5];
        blake3::Hasher::new_keyed(salt).update(b"reconciliation").finalize_xof().fill(key.as_flattened_mut());
        let [multipliers @ .., offset] = key.map(u128::from_le_bytes);
        Self { multipliers, offset }
    }

    fn hash_id(&self, id: &PostId) -> u64 {
        let words = id.0.as_chunks().0.iter().map(|word| u128::from(u64::from_le_bytes(*word)));
        let products = words.zip(self.multipliers).map(|(word, multiplier)| word.wrapping_mul(multiplier));
        (products.fold(self.offset, u128::wrapping_add) >> 64) as u64
    }
}

/// Returns the non-empty chains of `set`.
pub(super) fn list_chains(set: LogPrefix, granularity: Granularity, salt: &Salt) -> Vec<Chain> {
    let hasher = NameHasher::new(salt);
    let hash_post = |index| hasher.hash_id(&set.graph.get_id(index));
    match granularity {
        Granularity::Posts => (0..set.count).map(|tip| Chain { hash: hash_post(tip), length: 1, tip }).collect(),
        Granularity::Keys => {
            let convert = |chain: &tangle_core::Chain| {
                let hash = hasher.hash_id(&chain.key_proof);
                Chain { hash: if chain.is_linked { !hash } else { hash }, length: chain.length, tip: chain.tip }
            };
            let mut chains = truncate_by_arrival(set.graph.list_chains().iter().map(convert).collect(), set);
            chains.retain(|chain| chain.length > 0);
            chains
        }
    }
}

/// Shortens `chains` to the posts in `prefix`.
pub(super) fn truncate_by_arrival(mut chains: Vec<Chain>, prefix: LogPrefix) -> Vec<Chain> {
    for chain in &mut chains {
        while chain.length > 0 && chain.tip >= prefix.count {
            chain.pop_post(prefix.graph);
        }
    }
    chains
}

/// Shortens the non-empty `chains` by `removed_count` posts in all, each time by the tip with the latest timestamp.
pub(super) fn truncate_by_time(mut chains: Vec<Chain>, graph: &Graph, removed_count: u32) -> Vec<Chain> {
    let mut tips: BinaryHeap<_> = chains.iter().map(|chain| graph.get_timestamp(chain.tip)).zip(0..).collect();
    for _ in 0..removed_count {
        let Some((_, index)) = tips.pop() else { break };
        let chain: &mut Chain = &mut chains[index];
        chain.pop_post(graph);
        if chain.length > 0 {
            tips.push((graph.get_timestamp(chain.tip), index));
        }
    }
    chains
}
