//! How much of a member's identity log a key post links.

use tangle_core::{Graph, VerifiedPost};

use crate::limits::MAX_OPTIONAL_LINK_BYTES;

/// Returns the part of a member's `log` that a key post in `feed` links, or `None` for all of it.
///
/// A stolen key can make the log long, and the sender's later posts wait for its upload. So a long one is reduced to the past
/// of its revocations, and that of its usable epoch if that adds little. A key that is left out requests its envelope.
pub(super) fn select_posts_to_link(feed: &Graph, log: &Graph) -> Option<Graph> {
    let count_new_bytes = |indexes: &[u32]| -> usize {
        let posts = iterate_posts(log, indexes).filter(|post| feed.get_index(&post.id()).is_none());
        posts
            .map(|post| post.encode_canonical_header().len() + post.body().len() + size_of_val(&post.signature()))
            .sum()
    };
    if count_new_bytes(&Vec::from_iter(0..log.len())) <= MAX_OPTIONAL_LINK_BYTES {
        return None;
    }
    let is_required = |post: &VerifiedPost| post.kind().is_root() || post.kind().is_revocation();
    let mut heads =
        Vec::from_iter((0..log.len()).filter(|&index| log.get_control_post(index).is_some_and(is_required)));
    let required_bytes = count_new_bytes(&log.list_causal_past(&heads));
    let epoch = log.get_next_past().find_identity_epoch(&log.tangle());
    if let Some(index) = epoch.and_then(|epoch| log.get_index(&epoch.id))
        && count_new_bytes(&log.list_causal_past(&[&heads[..], &[index]].concat()))
            <= required_bytes + MAX_OPTIONAL_LINK_BYTES
    {
        heads.push(index);
    }
    Some(copy_causal_past(log, &heads))
}

/// Returns the identity log that has only the entries `heads` of `log` and their ancestors.
fn copy_causal_past(log: &Graph, heads: &[u32]) -> Graph {
    let mut past = Graph::new(log.tangle());
    past.insert(iterate_posts(log, &log.list_causal_past(heads)).cloned().collect());
    past
}

fn iterate_posts<'a>(log: &'a Graph, indexes: &[u32]) -> impl Iterator<Item = &'a VerifiedPost> {
    indexes.iter().filter_map(|&index| log.get_control_post(index))
}
