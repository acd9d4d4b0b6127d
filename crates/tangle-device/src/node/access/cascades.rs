//! The cascades that this device has signed. Each stays in force for the grants that arrive later: those that a revoked key
//! signed before its key notice, and those with which other admins answered an invite of the revoked key or admin.

use std::collections::BTreeMap;
use std::ops::Range;

use tangle_core::{IdentityId, Issuers, Kind, PostId, PublicKey, Role, TangleId};
use tangle_sync::Time;

use super::members::{list_added_members, select_removable};
use crate::Result;
use crate::node::values::Table;
use crate::node::{Context, DeviceNode};

/// By revoked key: the key that signed the cascade, whose own additions stay.
const KEY_CASCADES: Table<PublicKey> = Table::new("key-cascade/1/");
/// By feed: the first `revoke` of each cascade, with the admins that it started from.
const ADMIN_CASCADES: Table<Vec<(PostId, Vec<IdentityId>)>> = Table::new("admin-cascade/1/");

pub(super) fn record_key_cascade(context: &mut Context, keys: &[PublicKey]) {
    let trusted_key = context.key;
    keys.iter().for_each(|key| KEY_CASCADES.put(context.get_store_mut(), &key.0, &trusted_key));
}

pub(super) fn record_admin_cascade(context: &mut Context, feed: TangleId, revocation: PostId, admins: Vec<IdentityId>) {
    let mut cascades = ADMIN_CASCADES.get(context.get_store(), &feed.0).unwrap_or_default();
    cascades.push((revocation, admins));
    ADMIN_CASCADES.put(context.get_store_mut(), &feed.0, &cascades);
}

impl DeviceNode {
    /// Removes the members that the received entries `range` of `feed` have brought under a cascade.
    pub(in crate::node) fn continue_cascades(&mut self, now: Time, feed: TangleId, range: Range<u32>) -> Result<()> {
        let (context, mut keys_by_trusted_key) = (&mut self.context, BTreeMap::<_, Vec<_>>::new());
        for (key, trusted_key) in KEY_CASCADES.list(context.get_store()) {
            keys_by_trusted_key.entry(trusted_key).or_default().push(PublicKey(key));
        }
        let admin_cascades = ADMIN_CASCADES.get(context.get_store(), &feed.0).unwrap_or_default();
        if keys_by_trusted_key.is_empty() && admin_cascades.is_empty() || !context.identity.is_live_device() {
            return Ok(());
        }
        let identity = context.identity.id;
        let issuers = context.get_store_mut().read_uncommitted_graph(&feed, |graph| {
            let mut posts = graph.iterate_control_posts(range.start.min(graph.len())..range.end.min(graph.len()));
            if graph.get_role(&identity) < Some(Role::Admin)
                || !posts.any(|post| matches!(post.kind(), Kind::Grant { .. }))
            {
                return Vec::new();
            }
            let keys =
                keys_by_trusted_key.iter().map(|(&trusted_key, keys)| Issuers::Keys { identity, keys, trusted_key });
            let admins = admin_cascades.iter().filter_map(|(revocation, identities)| {
                Some(Issuers::Admins { identities, revocation: Some(graph.get_index(revocation)?) })
            });
            keys.chain(admins).collect()
        })?;
        if issuers.is_empty() {
            return Ok(());
        }
        // An admin who stays would otherwise have everyone removed whom they add from now on.
        let added = list_added_members(context, feed, &issuers, Some((&identity, range.start)))?;
        let removed = context
            .get_store_mut()
            .read_uncommitted_graph(&feed, |graph| select_removable(graph, &identity, &added))?;
        if !removed.is_empty() {
            let identities = Vec::from_iter(removed.iter().map(|member| member.identity));
            context.sign_posts(now, feed, None, |composer, graph| composer.compose_removals(graph, &identities))?;
            self.access.changes.report_removals(&removed);
        }
        Ok(())
    }
}
