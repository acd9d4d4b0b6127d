//! The shares that a device posts without a request.

use std::collections::BTreeSet;

use tangle_core::encryption::{Audience, EpochOrigin};
use tangle_core::{Graph, Kind, PostId, TangleId};
use tangle_sync::Time;

use crate::Result;
use crate::node::Context;
use crate::node::keyring::{EpochRow, SealingRight};

/// If this device's grants need shares of more epochs, and none is usable, a new epoch replaces them all.
const MAX_SHARED_EPOCHS: usize = 2;

/// A `grant` or an `add_key` whose subjects need a share.
struct Target {
    id: PostId,
    audience: Audience,
    is_own_grant: bool,
}

/// Shares each held epoch that no other opens: with the subjects of the grants and app keys that are not in its past, if
/// this device signed either post, and with the person's identity epoch, if it was sealed to single keys. A new epoch links
/// the private ones of this device and of the person's revoked keys.
///
/// Returns `None` unless this device may post in the members-only `feed`. It posts only with [`SealingRight::Members`].
pub(super) fn share_due_epochs(context: &mut Context, now: Time, feed: TangleId) -> Result<Option<SealingRight>> {
    let (identity, own_key) = (context.identity.id, context.key);
    let ids = context.get_store_mut().read_uncommitted_graph(&feed, Graph::list_scope_ids)?;
    let is_in_scope =
        context.identity.principal.as_ref().is_ok_and(|principal| ids.iter().any(|id| principal.scope.contains(id)));
    let is_member = |graph: &Graph| graph.is_feed() && !graph.is_public() && graph.get_role(&identity).is_some();
    if !(context.identity.is_live_device() || is_in_scope)
        || !context.get_store_mut().read_uncommitted_graph(&feed, is_member)?
    {
        return Ok(None);
    }
    context.scan_key_posts(feed)?;
    context.open_private_epochs(feed)?;
    let right = context.get_sealing_right(feed)?;
    if right != SealingRight::Members {
        return Ok(Some(right));
    }
    let heads = context.get_key_rows(feed).list_heads()?;
    let is_own = |EpochOrigin { identity: author, key, .. }: &EpochOrigin| {
        *key == own_key || *author == identity && context.identity.log.get_principal(key).is_err()
    };
    let own_heads = Vec::from_iter(heads.iter().filter(|row| is_own(&row.epoch.origin)).cloned());
    if has_private_epoch(context, feed, &own_heads)? {
        context.announce_feed_epoch(now, feed, None)?;
        return share_due_epochs(context, now, feed);
    }
    let mut duties = Vec::new();
    for row in heads {
        let (targets, served_count) = list_targets(context, &row)?;
        duties.push((select_unserved_targets(context, &row, targets)?, served_count, row));
    }
    let own_grant_count =
        duties.iter().filter(|(targets, ..)| targets.iter().any(|target| target.is_own_grant)).count();
    if own_grant_count > MAX_SHARED_EPOCHS && context.ensure_feed_epoch(now, feed)? {
        return share_due_epochs(context, now, feed);
    }
    for (targets, served_count, row) in duties {
        for Target { id, audience, .. } in targets {
            context.share_epoch(now, &row, Some(id), &audience)?;
        }
        if row.needs_reseal && context.identity.is_live_device() {
            context.share_epoch(now, &row, None, &Audience::Key(identity, own_key))?;
        }
        if row.needs_reseal || served_count != row.served_count {
            context.get_key_rows(feed).put_epoch(&EpochRow { needs_reseal: false, served_count, ..row });
        }
    }
    Ok(Some(right))
}

/// Tells whether one of the epochs `rows` is private.
pub(super) fn has_private_epoch(context: &mut Context, feed: TangleId, rows: &[EpochRow]) -> Result<bool> {
    let has_epoch = |graph: &Graph| rows.iter().any(|row| graph.is_private_epoch(row.index));
    Ok(context.get_store_mut().read_uncommitted_graph(&feed, has_epoch)?)
}

/// Keeps the targets with a member for whom the epoch `row` has no envelope yet. Racing grants often name the same people.
fn select_unserved_targets(
    context: &mut Context,
    row: &EpochRow,
    targets: Vec<(PostId, Audience)>,
) -> Result<Vec<Target>> {
    let (feed, own_key) = (row.epoch.origin.tangle, context.key);
    let (mut selected, mut served_members) = (Vec::new(), BTreeSet::new());
    for (id, audience) in targets {
        if context.get_key_rows(feed).has_share(row.index, &id)? {
            continue;
        }
        if matches!(audience, Audience::Key(..)) {
            selected.push(Target { id, audience, is_own_grant: false });
            continue;
        }
        let (is_own_grant, members) = context.get_store_mut().read_uncommitted_graph(&feed, |graph| {
            let past = graph.get_past(row.index);
            let recipients = past.list_audience_members(&audience).into_iter();
            // Envelopes for single keys may be of no use to the devices that the grant links.
            let recipients =
                BTreeSet::from_iter(recipients.filter(|member| past.find_identity_epoch(member).is_some()));
            let members = graph.get_next_past().list_audience_members(&audience).into_iter();
            let list_changes =
                |member| Vec::from_iter(graph.list_role_changes(&member).into_iter().map(|index| graph.get_id(index)));
            let members =
                members.filter(|member| !recipients.contains(member)).map(|member| (member, list_changes(member)));
            (graph.get_index(&id).is_some_and(|index| graph.get_author(index).1 == own_key), Vec::from_iter(members))
        })?;
        let mut has_unserved_member = false;
        for (member, role_changes) in members {
            let mut is_served = !served_members.insert(member);
            // The subject of this device's grant does not depend on another's share, which may be wrong.
            for change in role_changes.iter().filter(|_| !is_own_grant) {
                is_served = is_served || context.get_key_rows(feed).has_share(row.index, change)?;
            }
            has_unserved_member |= !is_served;
        }
        selected.extend(has_unserved_member.then_some(Target { id, audience, is_own_grant }));
    }
    Ok(selected)
}

/// Lists the posts whose subjects this device must give the epoch `row`, and returns its next `served_count`.
fn list_targets(context: &mut Context, row: &EpochRow) -> Result<(Vec<(PostId, Audience)>, u32)> {
    let (feed, identity, own_key) = (row.epoch.origin.tangle, context.identity.id, context.key);
    // An application on this device reads through the device's key.
    let ids = context.get_store_mut().read_uncommitted_graph(&feed, Graph::list_scope_ids)?;
    let mut paired_apps = context.identity.log.list_keys(&identity);
    paired_apps.retain(|app| {
        app.added_by == own_key
            && app.revoked_by.is_none()
            && ids.iter().any(|id| app.scope.contains(id))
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
                Kind::Grant { .. } if !graph.is_sparse_grant(index) => {
                    post.header().key == own_key || (is_own_epoch && !graph.is_in_past(row.index, index))
                }
                Kind::AddKey { key, scope, .. } if is_own_epoch && graph.is_in_scope(scope) && !is_local_key(key) => {
                    let audience = Audience::Key(post.identity(), *key);
                    graph.get_next_past().list_recipient_keys(&ids, &post.identity(), &audience) == [*key]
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
