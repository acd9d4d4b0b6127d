//! Loads the memory that judging a group of posts will read.
//!
//! Judging one post is a chain of dependent cache misses. Each pass here follows one link of that chain for the whole
//! group, in a loop so short that the CPU overlaps the misses.

use std::hint::black_box;

use smallvec::SmallVec;

use super::Graph;
use super::append::iterate_ancestors;
use crate::{Post, VerifiedPost};

pub(super) const PREFETCH_GROUP_SIZE: usize = 32;
/// Bounds the work for a post with many parents, which is not counted in steps.
const MAX_PREFETCHED_ANCESTORS: usize = 8;

type Indexes = SmallVec<[u32; PREFETCH_GROUP_SIZE]>;

/// Reads a byte of each cache line of the post's header.
fn touch_header(post: &Post) -> u8 {
    let header = post.header();
    let ids = [&header.tangle, &header.identity, &header.key_proof, &header.role_proof];
    let first_bytes = post.id().0[0] ^ header.key.0[0] ^ header.kind.tag() ^ header.parents.len() as u8;
    ids.iter().fold(first_bytes, |sum, id| sum ^ id.as_ref().map_or(0, |id| id.0[31]))
}

fn sum_all(values: impl Iterator<Item = u32>) {
    black_box(values.fold(0, u32::wrapping_add));
}

impl Graph {
    /// Makes the next lookups of the IDs of `posts` faster.
    pub fn prefetch_ids(&self, posts: &[Post]) {
        sum_all(posts.iter().map(|post| touch_header(post).into()));
        sum_all(posts.iter().filter_map(|post| self.log.find_indexed(&post.id())));
    }

    pub(super) fn prefetch_for_insertion(&self, posts: &[VerifiedPost]) {
        if posts.len() < 2 {
            return;
        }
        let authority = &self.authority;
        let iterate_ids = || posts.iter().flat_map(|post| iterate_ancestors(post).take(MAX_PREFETCHED_ANCESTORS));
        sum_all(posts.iter().map(|post| touch_header(post).into()));
        sum_all(iterate_ids().map(|id| id.0[0].into()));
        sum_all(posts.iter().filter_map(|post| self.log.find_indexed(&post.id())));
        let ancestors: Indexes = iterate_ids().filter_map(|id| self.log.find_indexed(id)).collect();
        sum_all(ancestors.iter().map(|&index| self.log.get_entry(index).depth));

        let proofs = posts.iter().filter_map(|post| post.header().key_proof.as_ref());
        let controls: Indexes = proofs.filter_map(|proof| authority.find_control(proof)).collect();
        let grants: Indexes = controls.iter().filter_map(|&control| authority.get_key_grant(control)).collect();
        sum_all(grants.iter().map(|&grant| authority.touch_key_grant(grant)));
        sum_all(grants.iter().filter_map(|&grant| self.chains.find_own_tip(grant)));
    }
}
