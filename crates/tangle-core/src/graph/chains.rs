//! Groups the log by signing key, for reconciliation: 4 bytes a post.

use super::Graph;
use super::log::{EntryKind, NewEntry};
use crate::PostId;
use crate::authorization::{Authority, NONE};
use crate::index_table::get_allocated_bytes;
use crate::segmented_vec::SegmentedVec;

/// The posts of one tangle that are signed under one key grant, in log order.
///
/// An honest device has its previous post in each post's past, so every peer holds a prefix of the same sequence.
/// Validity does not require that: a key may fork its history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chain {
    /// The posts' `key_proof`. An `identity_root` belongs to the chain that names it.
    pub key_proof: PostId,
    /// Whether these are identity posts in a feed's log.
    pub is_linked: bool,
    pub length: u32,
    /// The log index of the last post.
    pub tip: u32,
    pub tip_timestamp: u64,
}

#[derive(Clone, Default)]
pub(super) struct ChainIndex {
    chains: Vec<Chain>,
    /// By key grant and `is_linked`: an index into `chains`, or [`NONE`].
    chain_indexes: Vec<[u32; 2]>,
    /// By log index: the previous post of the same chain, or [`NONE`].
    predecessors: SegmentedVec<u32>,
}

impl ChainIndex {
    /// Records the next log entry.
    pub fn append_entry(&mut self, entry: &NewEntry, authority: &Authority) {
        let is_linked = entry.kind == EntryKind::Linked;
        let key_grant = match entry.proofs.key_grant {
            NONE => authority
                .find_control(&entry.id)
                .and_then(|root| authority.get_key_grant(root))
                .expect("only an identity_root has no key_proof, and it grants its own key"),
            key_grant => key_grant,
        };
        if self.chain_indexes.len() <= key_grant as usize {
            self.chain_indexes.resize(key_grant as usize + 1, [NONE; 2]);
        }
        let chain_index = &mut self.chain_indexes[key_grant as usize][usize::from(is_linked)];
        if *chain_index == NONE {
            *chain_index = self.chains.len() as u32;
            self.chains.push(Chain {
                key_proof: authority.get_grant_control(key_grant).id,
                is_linked,
                length: 0,
                tip: NONE,
                tip_timestamp: 0,
            });
        }
        let chain = &mut self.chains[*chain_index as usize];
        chain.length += 1;
        chain.tip_timestamp = entry.timestamp;
        self.predecessors.push(std::mem::replace(&mut chain.tip, self.predecessors.len()));
    }

    /// Returns the last post of the graph's own tangle under `key_grant`.
    pub fn find_own_tip(&self, key_grant: u32) -> Option<u32> {
        let [chain_index, _] = *self.chain_indexes.get(key_grant as usize)?;
        self.chains.get(chain_index as usize).map(|chain| chain.tip)
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        get_allocated_bytes(&self.chains)
            + get_allocated_bytes(&self.chain_indexes)
            + self.predecessors.estimate_memory_bytes()
    }
}

impl Graph {
    /// Returns the chains that partition the log.
    pub fn list_chains(&self) -> &[Chain] {
        &self.chains.chains
    }

    /// Returns the post before `index` in its chain, or `None` for the first.
    pub fn get_chain_predecessor(&self, index: u32) -> Option<u32> {
        Some(self.chains.predecessors[index]).filter(|&predecessor| predecessor != NONE)
    }
}
