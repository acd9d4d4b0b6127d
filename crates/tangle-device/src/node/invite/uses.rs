//! Which invite each grant answers. Any admin's device may sign such a grant, so its signer is not who added the member.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{Graph, Kind, PublicKey, TangleId, VerifiedPost};
use tangle_store::Store;

use super::body::{GrantCause, InviteBody, InviteId, compute_invite_id};
use crate::Result;

/// The posts whose bodies are in memory at a time.
const BATCH_SIZE: usize = 256;

/// Returns the invite and the requests that `post` answers, or `None` unless it is a grant for an invite.
pub(in crate::node) fn read_grant_cause(post: &VerifiedPost) -> Option<GrantCause> {
    let Kind::Grant { .. } = post.kind() else { return None };
    let InviteBody::Use(cause) = InviteBody::decode(post.body().bytes_or_empty())? else { return None };
    Some(cause)
}

pub(super) fn find_used_invite(post: &VerifiedPost) -> Option<InviteId> {
    Some(read_grant_cause(post)?.invite)
}

/// If `post` answers an invite, lists the entries that may be its announcement, whose author is the invite's issuer.
///
/// That is the `merge` in its past that it names. For a grant of an earlier release, it is any of its `merge` parents.
pub(in crate::node) fn list_announcement_candidates(graph: &Graph, post: &VerifiedPost) -> Vec<u32> {
    let (Some(cause), Some(index)) = (read_grant_cause(post), graph.get_index(&post.id())) else { return Vec::new() };
    let named = cause.announcement.and_then(|id| graph.get_index(&id)).filter(|&named| graph.is_in_past(named, index));
    let mut candidates = named.map_or_else(|| graph.get_parents(index).to_vec(), |named| vec![named]);
    candidates.retain(|&candidate| graph.is_merge(candidate));
    candidates
}

/// Tells whether `post` is a grant for an invite with `request_key`.
pub(super) fn is_grant_for_request(graph: &Graph, post: &VerifiedPost, request_key: &PublicKey) -> bool {
    let announcer_keys = list_announcement_candidates(graph, post).into_iter().map(|index| graph.get_author(index).1);
    // The issuer of a migrated invite may sign `post` before the announcement.
    let mut issuer_keys = announcer_keys.chain([post.header().key]);
    issuer_keys
        .any(|issuer_key| find_used_invite(post) == Some(compute_invite_id(&graph.tangle(), &issuer_key, request_key)))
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
            if let Some(InviteBody::Announcement(terms, _) | InviteBody::ApprovalAnnouncement(terms)) =
                InviteBody::decode(&body)
            {
                announcements.entry(terms.compute_id(&feed, key)).or_insert(*index);
            }
        }
    }
    Ok(uses.into_iter().filter_map(|(grant, id)| Some((grant, *announcements.get(&id)?))).collect())
}
