//! Chooses the parents and links of a feed post.

use rand::RngCore;
use rand::seq::SliceRandom;

use crate::authorization::ControlSet;
use crate::limits::SAMPLED_PARENT_COUNT;
use crate::{Graph, PostId, VerifiedPost};

/// The ancestors of the next post. They may exceed the limits of one post.
pub(super) struct Ancestors {
    pub parents: Vec<PostId>,
    pub links: Vec<PostId>,
    /// The identity posts in the past of `links` that the feed lacks, ancestors first.
    pub identity_posts: Vec<VerifiedPost>,
    /// The control posts of the feed's log in the past of `parents` and `links`.
    history: ControlSet,
}

impl Ancestors {
    pub fn from_parents(feed: &Graph, parents: &[u32]) -> Self {
        Self {
            parents: parents.iter().map(|&parent| feed.get_id(parent)).collect(),
            links: Vec::new(),
            identity_posts: Vec::new(),
            history: feed.authority.sets.compute_union(parents.iter().map(|&parent| feed.get_history(parent))),
        }
    }

    /// Starts from `parents`, and adds the ancestors that put every control post of `feed` in the past.
    pub fn new(feed: &Graph, parents: &[u32]) -> Self {
        let (sets, mut ancestors) = (&feed.authority.sets, Self::from_parents(feed, parents));
        // Descendants have greater indexes, so a descending pass adds only posts that no other covers.
        for index in sets.list_members(feed.history, ancestors.history, 0).into_iter().rev() {
            if !sets.contains(ancestors.history, index) {
                let control = feed.authority.get_control(index);
                if control.is_identity_post() { &mut ancestors.links } else { &mut ancestors.parents }.push(control.id);
                ancestors.history = sets.compute_union([ancestors.history, control.history]);
            }
        }
        ancestors
    }

    /// Links the heads of `identity_log` that `feed` lacks.
    pub fn link_identity_log(&mut self, feed: &Graph, identity_log: &Graph) {
        let is_new = |id: &PostId| !feed.contains_control(id);
        let link_count = self.links.len();
        self.links.extend(identity_log.list_heads().into_iter().map(|head| identity_log.get_id(head)).filter(is_new));
        if self.links.len() > link_count {
            let posts = identity_log.iterate_identity_posts(&identity_log.tangle());
            self.identity_posts.extend(posts.filter(|post| is_new(&post.id())).cloned());
        }
    }
}

/// Returns the parents of a key's next post, whose previous post is `previous`, and up to
/// `spare_count` other heads in random order.
pub(super) fn sample_parents(
    feed: &Graph,
    previous: Option<u32>,
    spare_count: usize,
    rng: &mut dyn RngCore,
) -> (Vec<u32>, Vec<u32>) {
    let mut heads = feed.list_heads();
    if heads.len() <= SAMPLED_PARENT_COUNT {
        return (heads, Vec::new());
    }
    heads.retain(|&head| Some(head) != previous);
    let sample = heads.partial_shuffle(rng, SAMPLED_PARENT_COUNT + spare_count).0;
    let mut parents: Vec<u32> = previous.into_iter().chain(sample.iter().copied()).collect();
    let spare_heads = parents.split_off(SAMPLED_PARENT_COUNT);
    (parents, spare_heads)
}
