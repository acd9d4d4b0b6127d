//! The roles that an admin can restore.
//!
//! A cascade also removes a member whom the thief removed and granted again. To the graph, that removal is a decision against
//! the member's earlier role. The cascade's record tells the two apart.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{Graph, IdentityId, Issuers, Kind, LapsedGrant, Role, VerifiedPost};

use super::announced_cascades::list_records;

/// Extends [`Graph::list_lapsed_grants`] by the earlier roles of the members whom a key cascade removed.
pub(super) fn list_restorable_grants(
    graph: &Graph,
    own_log: &Graph,
    invited_grants: &BTreeMap<u32, u32>,
) -> Vec<LapsedGrant> {
    // By signer: the timestamp of the first cascade against each key.
    let mut cascades = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (record, keys) in [own_log, graph].into_iter().flat_map(list_records) {
        let timestamps = cascades.entry((record.tangle(), record.header().key)).or_default();
        keys.iter().for_each(|key| _ = timestamps.entry(*key).or_insert(record.header().timestamp));
    }
    let mut grants = graph.list_lapsed_grants();
    let mut listed_identities = BTreeSet::from_iter(grants.iter().map(|grant| grant.identity));
    let mut filters = BTreeMap::new();
    for removal in graph.iterate_control_posts(0..graph.len()) {
        let Kind::Revoke { identities, kept_role: None } = removal.kind() else { continue };
        let (identity, trusted_key) = (removal.identity(), removal.header().key);
        // The graph itself lists what a revoked key or admin took.
        let is_live = || {
            graph.get_role(&identity) >= Some(Role::Admin)
                && graph.find_write_revocation(&identity, &trusted_key).is_none()
        };
        let Some(timestamps) = cascades.get(&(identity, trusted_key)).filter(|_| is_live()) else { continue };
        let keys = timestamps.iter().filter(|(_, timestamp)| **timestamp <= removal.header().timestamp);
        let keys = Vec::from_iter(keys.map(|(key, _)| *key));
        let is_suspect = filters.entry((identity, trusted_key, keys.len())).or_insert_with(|| {
            graph.build_issuer_filter(Issuers::Keys { identity, keys: &keys, trusted_key }, invited_grants)
        });
        let taken_roles =
            identities.iter().filter_map(|subject| find_earlier_role(graph, subject, removal, &*is_suspect));
        grants.extend(taken_roles.filter(|grant| listed_identities.insert(grant.identity)));
    }
    grants
}

/// Returns the role that `subject` had before suspect posts took it and granted one again, if only `removal` has followed those.
fn find_earlier_role(
    graph: &Graph,
    subject: &IdentityId,
    removal: &VerifiedPost,
    is_suspect: impl Fn(u32) -> bool,
) -> Option<LapsedGrant> {
    let is_grant =
        |index: u32| graph.get_control_post(index).is_some_and(|post| matches!(post.kind(), Kind::Grant { .. }));
    let mut changes = graph.list_role_changes(subject);
    changes.pop_if(|index| graph.get_id(*index) == removal.id() && graph.get_role(subject).is_none())?;
    changes.pop_if(|index| is_grant(*index) && is_suspect(*index))?;
    let grant_index = changes.into_iter().rfind(|&index| is_grant(index) && !is_suspect(index))?;
    let mut cancellers = graph.list_role_cancellers(subject, grant_index);
    cancellers.retain(|&index| graph.get_id(index) != removal.id());
    let first_canceller = cancellers.first().filter(|_| cancellers.iter().all(|&index| is_suspect(index)))?;
    graph.describe_taken_role(subject, grant_index, *first_canceller)
}
