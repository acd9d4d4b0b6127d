//! Chooses the role proofs of a device's posts in format 2.

use crate::{Graph, IdentityId, Role};

/// Returns a live grant of the highest role of `identity`. Below `admin`, it is the one with the smallest past.
///
/// An admin takes the owner's newest, or else the first received, because the chain of that grant decides who has seniority over
/// the admin's own grants.
pub(in crate::compose) fn select_sparse_proof(feed: &Graph, identity: &IdentityId) -> Option<u32> {
    let (authority, role) = (&feed.authority, feed.get_role(identity)?);
    let grants = Vec::from_iter(feed.iterate_live_grants(identity, role));
    if role != Role::Admin {
        return feed.select_smallest_grant(grants);
    }
    let is_by_owner = |&grant: &u32| authority.is_root_grant(authority.get_grant(grant).proof);
    let owner_grants = Vec::from_iter(grants.iter().copied().filter(is_by_owner));
    // A stolen key can sign any order, so a grant that another knows to be by a revoked key comes last.
    let get_recency = |&grant: &u32| {
        let control = authority.get_grant_control(grant);
        let is_superseded =
            |&other: &u32| authority.is_cancelled(control.proofs.key_grant, authority.get_grant_control(other).history);
        (
            feed.is_live(control.proofs.key_grant) || !owner_grants.iter().any(is_superseded),
            feed.get_order(control.log_index),
        )
    };
    let get_original = |grant: u32| feed.get_original_grant(authority.get_grant_control(grant).log_index);
    let original = get_original(owner_grants.iter().copied().max_by_key(get_recency).unwrap_or(grants[0]));
    feed.select_smallest_grant(grants.into_iter().filter(|&grant| get_original(grant) == original))
}

/// Returns the dense grant that `sparse_grant` repeats if that is live, or else `sparse_grant`.
///
/// Dense grants are issued under dense grants, so they are cancelled only where those of format 1 would be.
pub(in crate::compose) fn find_dense_proof(feed: &Graph, sparse_grant: u32) -> u32 {
    let authority = &feed.authority;
    let original = feed.get_id(feed.get_original_grant(authority.get_grant_control(sparse_grant).log_index));
    let grant = authority.find_role_grant(&original, &authority.get_grant_subject(sparse_grant).get_identity());
    grant.filter(|&grant| feed.is_live(grant)).unwrap_or(sparse_grant)
}
