//! Finds the forks among the opener's newest posts, which chain lengths cannot show.
//!
//! A device that was restored from a backup, and posted before it synced, has its own branch among those posts.

use serde::{Deserialize, Serialize};
use tangle_core::Graph;

use super::ReconcileError;
use super::chains::{Chain, NameHasher, TagFilter, iterate_newest_posts};
use crate::limits::{MAX_RECENT_CHAINS, MAX_RECENT_POSTS};

const TAG_BITS: u8 = 32;

/// A mistaken match only fails the check of the result, so two bytes of a post's keyed hash are enough.
type PostHash = [u8; 2];

/// The end of one of the opener's chains.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RecentChain {
    tag: [u8; 4],
    length: u32,
    /// Those of the last posts, newest first.
    post_hashes: Vec<PostHash>,
}

/// A chain whose two copies differ from some post on.
pub(super) struct Fork {
    pub chain: Chain,
    /// The log indexes of this end's branch.
    pub own_indexes: Vec<u32>,
    /// The length of the peer's branch.
    pub peer_post_count: u32,
}

fn get_tag(chain: &Chain) -> [u8; 4] {
    (chain.get_tag(TAG_BITS) as u32).to_be_bytes()
}

fn hash_post(graph: &Graph, hasher: &NameHasher, index: u32) -> PostHash {
    ((hasher.hash_id(&graph.get_id(index)) >> 48) as u16).to_be_bytes()
}

/// Describes the posts of `chains` with the latest timestamps.
pub(super) fn list_recent_chains(graph: &Graph, chains: &[Chain], hasher: &NameHasher) -> Vec<RecentChain> {
    let mut recent = Vec::<RecentChain>::new();
    for (chain_index, index) in iterate_newest_posts(graph, chains, MAX_RECENT_POSTS) {
        let (chain, post_hash) = (&chains[chain_index], hash_post(graph, hasher, index));
        if let Some(entry) = recent.iter_mut().find(|entry| entry.tag == get_tag(chain)) {
            entry.post_hashes.push(post_hash);
        } else if recent.len() < MAX_RECENT_CHAINS {
            recent.push(RecentChain { tag: get_tag(chain), length: chain.length, post_hashes: vec![post_hash] });
        } else {
            break;
        }
    }
    recent
}

/// Compares the opener's `recent` chains with this end's `chains`.
pub(super) fn find_forks(
    graph: &Graph,
    chains: &[Chain],
    hasher: &NameHasher,
    recent: &[RecentChain],
) -> Result<Vec<Fork>, ReconcileError> {
    if recent.len() > MAX_RECENT_CHAINS || recent.iter().any(|entry| entry.post_hashes.len() > entry.length as usize) {
        return Err(ReconcileError::Violation("the recent chains are too many, or have more hashes than posts"));
    }
    let find_fork = |chain: &Chain| {
        let entry = recent.iter().find(|entry| entry.tag == get_tag(chain))?;
        let (mut rest, mut own_indexes, mut fork_length) = (*chain, Vec::new(), None);
        while rest.length > entry.length - entry.post_hashes.len() as u32 {
            let peer_hash = entry.length.checked_sub(rest.length).map(|offset| entry.post_hashes[offset as usize]);
            let index = rest.pop_post(graph);
            own_indexes.push(index);
            if peer_hash.is_some_and(|hash| hash != hash_post(graph, hasher, index)) {
                fork_length = Some(rest.length);
            }
        }
        own_indexes.truncate((chain.length - fork_length?) as usize);
        Some(Fork { chain: *chain, own_indexes, peer_post_count: entry.length - fork_length? })
    };
    let filter = TagFilter::new(recent.iter().map(|entry| u32::from_be_bytes(entry.tag).into()));
    Ok(chains.iter().filter(|chain| filter.may_contain(chain.get_tag(TAG_BITS))).filter_map(find_fork).collect())
}
