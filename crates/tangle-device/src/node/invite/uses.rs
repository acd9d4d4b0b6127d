//! Which invite each grant answers. Any admin's device may sign such a grant, so its signer is not who added the member.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{Graph, Kind, PublicKey, TangleId, VerifiedPost};
use tangle_store::Store;

use super::body::{InviteBody, InviteId, compute_invite_id};
use crate::Result;

/// The posts whose bodies are in memory at a time.
const BATCH_SIZE: usize = 256;

pub(super) fn find_used_invite(post: &VerifiedPost) -> Option<InviteId> {
    let Kind::Grant { .. } = post.kind() else { return None };
    let InviteBody::Use(id) = InviteBody::decode(post.body().bytes_or_empty())? else { return None };
    Some(id)
}

/// If `post` answers an invite, lists its `merge` parents. The invite's announcement is one of them.
pub(in crate::node) fn list_announcement_candidates(graph: &Graph, post: &VerifiedPost) -> Vec<u32> {
    let index = find_used_invite(post).and_then(|_| graph.get_index(&post.id()));
    let parents = index.into_iter().flat_map(|index| graph.get_parents(index)).copied();
    parents.filter(|&parent| !graph.is_content(parent) && !graph.is_control(parent)).collect()
}

/// Tells whether `post` is a grant for an invite with one of `request_keys`.
pub(super) fn is_grant_for_request(graph: &Graph, post: &VerifiedPost, request_keys: &[PublicKey]) -> bool {
    let announcer_keys = list_announcement_candidates(graph, post).into_iter().map(|index| graph.get_author(index).1);
    // The issuer of a migrated invite may sign `post` before the announcement.
    announcer_keys.chain([post.header().key]).any(|issuer_key| {
        let compute_id = |key| compute_invite_id(&graph.tangle(), &issuer_key, key);
        request_keys.iter().any(|key| find_used_invite(post) == Some(compute_id(key)))
    })
}

/// Maps the entries of the grants that answer invites to those of the committed announcements.
///
/// It reads the feed and not the ledger, which forgets expired invites.
pub(in crate::node) fn index_invited_grants(store: &mut Store, feed: TangleId) -> Result<BTreeMap<u32, u32>> {
    let committed_count = store.get_committed_log(&feed).len();
    let (uses, candidates) = store.read_uncommitted_graph(&feed, |graph| {
        let (mut uses, mut candidates) = (Vec::new(), BTreeSet::new());
        for post in graph.iterate_control_posts(0..graph.len()) {
            uses.extend(find_used_invite(post).and_then(|id| Some((graph.get_index(&post.id())?, id))));
            candidates.extend(list_announcement_candidates(graph, post));
        }
        (uses, Vec::from_iter(candidates.range(..committed_count).map(|&index| (index, graph.get_author(index).1))))
    })?;
    let mut announcements = BTreeMap::new();
    for batch in candidates.chunks(BATCH_SIZE) {
        let bodies = store.read_bodies(&feed, &Vec::from_iter(batch.iter().map(|(index, _)| *index)))?;
        for ((index, key), body) in batch.iter().zip(bodies) {
            if let Some(InviteBody::Announcement(terms)) = InviteBody::decode(&body) {
                announcements.entry(terms.compute_id(&feed, key)).or_insert(*index);
            }
        }
    }
    Ok(uses.into_iter().filter_map(|(grant, id)| Some((grant, *announcements.get(&id)?))).collect())
}
