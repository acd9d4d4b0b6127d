//! The shares that a device posts without a request.

use tangle_core::encryption::Audience;
use tangle_core::{Graph, Kind, PostId, TangleId};
use tangle_sync::Time;

use crate::Result;
use crate::node::Context;
use crate::node::keyring::EpochRow;

/// Shares each held epoch that no other opens: with the subjects of the grants and app keys that are not in its past, if
/// this device signed either post, and with the person's identity epoch, if it was sealed to single keys.
///
/// Returns false, and posts nothing, unless this device may post in the members-only `feed`.
pub(super) fn share_due_epochs(context: &mut Context, now: Time, feed: TangleId) -> Result<bool> {
    let (identity, own_key) = (context.identity.id, context.key);
    let is_in_scope = context.identity.principal.as_ref().is_ok_and(|principal| principal.scope.contains(&feed));
    let is_member = |graph: &Graph| graph.is_feed() && !graph.is_public() && graph.get_role(&identity).is_some();
    if !(context.identity.is_live_device() || is_in_scope)
        || !context.get_store_mut().read_uncommitted_graph(&feed, is_member)?
    {
        return Ok(false);
    }
    context.scan_key_posts(feed)?;
    for row in context.get_key_rows(feed).list_heads()? {
        let (targets, served_count) = list_targets(context, &row)?;
        for (target, audience) in targets {
            if !context.get_key_rows(feed).has_share(row.index, &target)? {
                context.share_epoch(now, &row, Some(target), &audience)?;
            }
        }
        if row.needs_reseal && context.identity.is_live_device() {
            context.share_epoch(now, &row, None, &Audience::Key(identity, own_key))?;
        }
        if row.needs_reseal || served_count != row.served_count {
            context.get_key_rows(feed).put_epoch(&EpochRow { needs_reseal: false, served_count, ..row });
        }
    }
    Ok(true)
}

/// Lists the posts whose subjects this device must give the epoch `row`, and returns its next `served_count`.
fn list_targets(context: &mut Context, row: &EpochRow) -> Result<(Vec<(PostId, Audience)>, u32)> {
    let (feed, identity, own_key) = (row.epoch.origin.tangle, context.identity.id, context.key);
    // An application on this device reads through the device's key.
    let mut paired_apps = context.identity.log.list_keys(&identity);
    paired_apps.retain(|app| {
        app.added_by == own_key
            && app.revoked_by.is_none()
            && app.scope.contains(&feed)
            && !context.is_local_key(&app.key)
    });
    context.read_own_posts(&feed, |graph, is_local_key| {
        let is_sealed = |id: &PostId| graph.get_index(id).is_some_and(|index| graph.is_in_past(index, row.index));
        let apps = paired_apps.iter().filter(|app| !is_sealed(&app.grant));
        let mut targets = Vec::from_iter(apps.map(|app| (app.grant, Audience::Key(identity, app.key))));
        let is_own_epoch = row.epoch.origin.key == own_key;
        if !is_own_epoch && !graph.has_been_admin(&identity) {
            return (targets, row.served_count);
        }
        let is_due = |&index: &u32| {
            graph.get_control_post(index).is_some_and(|post| match post.kind() {
                Kind::Grant { .. } => {
                    post.header().key == own_key || (is_own_epoch && !graph.is_in_past(row.index, index))
                }
                Kind::AddKey { key, scope, .. } if is_own_epoch && scope.contains(&feed) && !is_local_key(key) => {
                    let audience = Audience::Key(post.identity(), *key);
                    graph.get_next_past().list_recipient_keys(&feed, &post.identity(), &audience) == [*key]
                }
                _ => false,
            })
        };
        let indexes = match row.served_count {
            0 => graph.get_next_past().list_controls_outside(row.index),
            count => graph.iterate_non_content_indexes(count.min(graph.len())..graph.len()).collect(),
        };
        let due_indexes = indexes.into_iter().filter(is_due);
        targets.extend(due_indexes.map(|index| (graph.get_id(index), Audience::from_target(graph, index))));
        (targets, graph.len())
    })
}
