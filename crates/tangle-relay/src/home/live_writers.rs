//! Finds the posts of a non-member's upload that admit their causal past: those of keys that can still write.
//!
//! The holder of such a key could pass that past on from its own connection, so this gives a revoked key nothing new.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{Graph, IdentityId, KeyLevel, Post, PostId, Principal, PublicKey, Role, WriteStatus, verify_posts};

use crate::limits::MAX_CHECKED_NEW_KEYS;

pub(super) type Author = (IdentityId, PublicKey);

pub(super) fn get_author(post: &Post) -> Author {
    (post.identity(), post.header().key)
}

/// In post format 2 it includes the key's previous post and the announcement of the post's epoch, so that a final head stands
/// for its chain and for what decrypts that.
pub(super) fn iterate_ancestors(post: &Post) -> impl Iterator<Item = &PostId> {
    let references = post.header().get_references().into_iter();
    let references = references.flat_map(|references| references.previous.iter().chain(&references.epoch));
    post.header().parents.iter().chain(&post.header().links).chain(references)
}

/// Returns each live writer's last post in `posts` that descends from a post of `revoked_authors`, or from one for which
/// `is_withheld` holds. Its signature is verified, since a forged post must admit nothing.
pub(super) fn list_admitting_posts(
    graph: &Graph,
    posts: &[Post],
    revoked_authors: &BTreeSet<Author>,
    is_withheld: impl Fn(&PostId) -> bool,
) -> BTreeSet<PostId> {
    let (mut blocked_ids, mut last_posts) = (BTreeSet::new(), BTreeMap::new());
    for post in posts {
        let is_revoked = revoked_authors.contains(&get_author(post));
        if is_revoked || iterate_ancestors(post).any(|id| blocked_ids.contains(id) || is_withheld(id)) {
            blocked_ids.insert(post.id());
            last_posts.extend((!is_revoked && post.tangle() == graph.tangle()).then(|| (get_author(post), post)));
        }
    }
    let mut new_key_count = 0;
    last_posts.retain(|(identity, key), post| match graph.get_write_status(identity, key) {
        WriteStatus::Allowed => true,
        WriteStatus::NotGranted if graph.get_role(identity) >= Some(Role::Writer) => {
            new_key_count += 1;
            new_key_count <= MAX_CHECKED_NEW_KEYS && is_live_new_key(graph, posts, revoked_authors, post)
        }
        _ => false,
    });
    verify_posts(last_posts.into_values().cloned().collect()).0.iter().map(|post| post.id()).collect()
}

/// Tells whether the identity posts that came with `post` make its key a live one.
fn is_live_new_key(graph: &Graph, posts: &[Post], revoked_authors: &BTreeSet<Author>, post: &Post) -> bool {
    let (identity, key) = get_author(post);
    let is_usable = |other: &&Post| other.tangle() == identity && !revoked_authors.contains(&get_author(other));
    let mut identity_posts = graph.list_identity_posts(&identity);
    identity_posts.extend(verify_posts(posts.iter().filter(is_usable).cloned().collect()).0);
    let mut log = Graph::new(identity);
    log.insert(identity_posts);
    let is_in_scope = |principal: Principal| principal.level > KeyLevel::App || graph.is_in_scope(&principal.scope);
    log.get_principal(&key).is_ok_and(is_in_scope)
}
