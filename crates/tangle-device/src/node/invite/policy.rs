//! What the revocations of a feed mean for an invite.

use tangle_core::{Graph, IdentityId, Kind, PostId, VerifiedPost};

use super::record::InviteRecord;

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
pub(super) fn is_excluded(graph: &Graph, record: &InviteRecord, identity: &IdentityId) -> bool {
    let announcement = record.post.filter(|_| record.terms.migrated_use_count.is_none());
    let announcement = announcement.and_then(|post| graph.get_index(&post));
    let revokes_role = |post: &VerifiedPost| {
        matches!(post.kind(), Kind::Revoke { kept_role, .. } if *kept_role < Some(record.terms.role))
            && !post.is_departure_of(identity)
    };
    graph.list_role_changes(identity).into_iter().any(|index| {
        graph.get_control_post(index).is_some_and(revokes_role)
            && !announcement.is_some_and(|announcement| graph.is_in_past(index, announcement))
    })
}

/// Tells whether the key or the role of the `merge` post `index` is cancelled in the past of `observer`, or else at all.
pub(super) fn is_author_revoked(graph: &Graph, index: u32, observer: Option<u32>) -> bool {
    let proofs = graph.get_cancelled_proofs(index, observer);
    proofs.is_key_cancelled || proofs.is_role_cancelled
}
