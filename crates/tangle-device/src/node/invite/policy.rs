//! What the revocations of a feed mean for an invite.

use tangle_core::{ControlField, Graph, IdentityId, Kind, PostId, VerifiedPost};
use tangle_store::Store;

use super::record::InviteRecord;
use crate::Result;

/// Lists the `revoke` posts with which `identity` gave up a role.
pub(super) fn list_departures(graph: &Graph, identity: &IdentityId) -> Vec<PostId> {
    let indexes = graph.list_role_changes(identity).into_iter();
    indexes.filter(|&index| is_departure(graph, identity, index)).map(|index| graph.get_id(index)).collect()
}

fn is_departure(graph: &Graph, identity: &IdentityId, index: u32) -> bool {
    let post = graph.get_control_post(index);
    post.is_some_and(|post| matches!(post.kind(), Kind::Revoke { .. }) && post.identity() == *identity)
}

/// Tells whether someone removed `identity`, or demoted it below the invite's role, outside the invite's causal past.
///
/// In a converted feed, the removal of a person without a role in the successor is only in the predecessor.
pub(super) fn is_excluded(store: &mut Store, record: &InviteRecord, identity: &IdentityId) -> Result<bool> {
    let revokes_role = |post: &VerifiedPost| {
        matches!(post.kind(), Kind::Revoke { kept_role, .. } if *kept_role < Some(record.terms.role))
            && !post.is_departure_of(identity)
    };
    let (is_removed, predecessor, timestamp, copied_ids) = store.read_uncommitted_graph(&record.feed, |graph| {
        let announcement = record.post.filter(|_| record.terms.migrated_use_count.is_none());
        let (announcement, changes) =
            (announcement.and_then(|post| graph.get_index(&post)), graph.list_role_changes(identity));
        let is_removed = changes.iter().any(|&index| {
            graph.get_control_post(index).is_some_and(revokes_role)
                && !announcement.is_some_and(|announcement| graph.is_in_past(index, announcement))
        });
        let sources = changes.iter().filter_map(|&index| ControlField::Source.find_id(graph.get_control_post(index)?));
        let timestamp = announcement.map_or(0, |index| graph.get_timestamp(index));
        (is_removed, graph.get_predecessor(), timestamp, Vec::from_iter(sources))
    })?;
    let Some(predecessor) = predecessor.filter(|_| !is_removed) else { return Ok(is_removed) };
    Ok(store.read_uncommitted_graph(&predecessor, |graph| {
        let removals =
            graph.list_unseen_removals(identity, &record.feed, ((record.issuer, record.issuer_key), timestamp));
        removals.into_iter().any(|post| revokes_role(post) && !copied_ids.contains(&post.id()))
    })?)
}

/// Tells whether the key or the role of the `merge` post `index` is cancelled in the past of `observer`, or else at all.
pub(super) fn is_author_revoked(graph: &Graph, index: u32, observer: Option<u32>) -> bool {
    let proofs = graph.get_cancelled_proofs(index, observer);
    proofs.is_key_cancelled || proofs.is_role_cancelled
}
