//! Listing and revoking the person's keys.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tangle_core::limits::MAX_SUBJECTS;
use tangle_core::{Addition, CascadeRecord, Composition, KeyLevel, Kind, PostId, PublicKey, SecretKey, TangleId};
use tangle_sync::Time;

use super::cascade_records::{OwnRecords, compose_after_record, compose_record, create_request, mark_local_cascade};
use super::cascades::create_removal;
use super::members::select_removable;
use super::{AccessReport, Membership, compose_revocations};
use crate::error::{AccessError, log_failure};
use crate::node::Context;
use crate::node::feed_list::FeedList;
use crate::node::subscriptions::Subscriptions;
use crate::profile::ProfileRecord;
use crate::{KeyInfo, Result};

/// Lists the person's keys in the order of the identity log, without the recovery key.
pub(in crate::node) fn list_keys(context: &Context) -> Vec<KeyInfo> {
    let log = &context.identity.log;
    let keys = log.list_keys(&context.identity.id).into_iter().filter(|info| info.level != KeyLevel::Recovery);
    keys.map(|info| {
        let grant = log.get_index(&info.grant).and_then(|index| log.get_control_post(index));
        KeyInfo {
            key: info.key,
            level: info.level,
            name: grant.and_then(|post| ProfileRecord::decode(post).name),
            scope: info.scope,
            added_ms: grant.map_or(0, |post| post.header().timestamp),
            is_revoked: info.revoked_by.is_some(),
            is_this_device: info.key == context.key,
            added_by: info.added_by,
        }
    })
    .collect()
}

/// The report covers exactly the causal pasts of the new revocations. A `manage` key signs no further `revoke_key` for
/// keys that one names already.
pub(super) fn revoke_keys(
    context: &mut Context,
    now: Time,
    feed_list: &FeedList,
    subscriptions: &Subscriptions,
    keys: &[PublicKey],
    is_cascading: bool,
) -> Result<AccessReport> {
    let first_key = keys.first().ok_or(AccessError::NoKeys)?;
    let added_keys = list_added_keys(context, keys);
    let request = create_request(context, &select_device_keys(context, keys), &[]);
    let effects = list_key_effects(context, feed_list, &request)?;
    let mut subjects = BTreeSet::from_iter(keys.iter().chain(added_keys.iter().filter(|_| is_cascading)).copied());
    let revocations = index_key_revocations(context);
    if context.identity.get_level() == Some(KeyLevel::Manage) {
        subjects.retain(|key| !revocations.contains_key(key));
    }

    // A device that revokes itself cannot vouch for a record.
    let has_record = is_cascading || !keys.contains(&context.key);
    let record = if has_record { compose_record(context, now, &request, is_cascading)? } else { None };

    // The removals are composed first, because the device's own key may be among `keys`.
    let (mut removals, mut removed_members) = (Vec::new(), Vec::new());
    if let Some(cascade) = record.as_ref().filter(|_| is_cascading).map(|record| record.ids[0]) {
        compose_after_record(context, record.as_ref(), |context| {
            for (feed, additions) in &effects.removable_additions {
                let subjects = Vec::from_iter(additions.iter().map(|addition| create_removal(addition, cascade)));
                removals.push(compose_revocations(context, now, (subscriptions, *feed), &subjects)?);
                removed_members.extend(additions.iter().map(|addition| Membership::from_addition(*feed, addition)));
            }
            Ok::<_, crate::Error>(())
        })?;
    }
    let id = sign_after_record(context, now, (None, record), Vec::from_iter(subjects))?;
    let id = id.unwrap_or_else(|| revocations[first_key]);
    if is_cascading {
        mark_local_cascade(context, &request.keys);
    }
    for removal in removals {
        context.insert_composition(removal)?;
    }
    let KeyEffects { added_members, former_members, .. } = effects;
    Ok(AccessReport { added_keys, added_members, removed_members, former_members, ..AccessReport::new(id) })
}

/// Revokes all of `keys` or none, with `signer` or the device's key. Returns the ID of the first post, if any.
pub(super) fn sign_key_revocations(
    context: &mut Context,
    now: Time,
    signer: Option<&SecretKey>,
    keys: Vec<PublicKey>,
) -> Result<Option<PostId>> {
    sign_after_record(context, now, (signer, None), keys)
}

/// Like [`sign_key_revocations`], and stores `record` too. That comes first, so that whoever has a revocation knows its cascade.
fn sign_after_record(
    context: &mut Context,
    now: Time,
    (signer, mut record): (Option<&SecretKey>, Option<Composition>),
    mut keys: Vec<PublicKey>,
) -> Result<Option<PostId>> {
    keys.sort_by_key(|key| *key == context.key);
    let compose_revocation = |context: &mut Context, keys: &[PublicKey]| -> Result<Composition> {
        context.compose_posts(now, context.identity.id, signer, |composer, _| {
            composer.compose_identity_post(Kind::RevokeKey { keys: keys.to_vec() }, Bytes::new())
        })
    };
    // Each post is the parent of the next, so the later ones are composed twice: now only to check them.
    keys.chunks(MAX_SUBJECTS).skip(1).try_for_each(|keys| compose_revocation(context, keys).map(drop))?;
    let mut first_id = None;
    for keys in keys.chunks(MAX_SUBJECTS) {
        let mut composition =
            compose_after_record(context, record.as_ref(), |context| compose_revocation(context, keys))?;
        composition.posts.splice(..0, record.take().into_iter().flat_map(|record| record.posts));
        first_id.get_or_insert(context.insert_composition(composition)?[0]);
    }
    record.map(|record| context.insert_composition(record)).transpose()?;
    // The key notices link the new epoch, so that other members can seal to it.
    // If this is parked, the repair of the identity's keys announces it.
    if first_id.is_some()
        && let Some(result) = tangle_store::Store::try_step(context, |context| context.ensure_identity_epoch(now))
    {
        log_failure("announce an identity epoch", result);
    }
    Ok(first_id)
}

/// What some keys, and the keys and admins that they added, have done in the person's feeds. The lists are in feed order.
#[derive(Default)]
pub(super) struct KeyEffects {
    pub added_members: Vec<Membership>,
    /// The other people who lack a role that they took.
    pub former_members: Vec<Membership>,
    /// Those of `added_members` that the person may remove, by feed.
    removable_additions: Vec<(TangleId, Vec<Addition>)>,
}

pub(super) fn list_key_effects(
    context: &mut Context,
    feed_list: &FeedList,
    request: &CascadeRecord,
) -> Result<KeyEffects> {
    let (mut effects, records, identity) = (KeyEffects::default(), OwnRecords::load(context), context.identity.id);
    for &feed in feed_list.followed.union(&feed_list.unfollowed).filter(|_| !request.keys.is_empty()) {
        if !context.get_store_mut().read_uncommitted_graph(&feed, |graph| graph.has_been_admin(&identity))? {
            continue;
        }
        let (additions, removable, former) = records.evaluate_feed(context, feed, Some(request), |plan, graph| {
            let additions = plan.list_additions();
            let removable = select_removable(graph, &identity, &additions);
            (additions, removable, plan.list_former_members())
        })?;
        effects.added_members.extend(additions.iter().map(|addition| Membership::from_addition(feed, addition)));
        let former = former.iter().filter(|grant| grant.identity != identity);
        effects.former_members.extend(former.map(|grant| Membership {
            feed,
            identity: grant.identity,
            role: grant.role,
        }));
        effects.removable_additions.extend((!removable.is_empty()).then_some((feed, removable)));
    }
    effects.former_members.sort_by_key(|member| (member.feed, member.identity));
    Ok(effects)
}

/// Returns `keys` without the app keys, which can add nothing.
pub(super) fn select_device_keys(context: &Context, keys: &[PublicKey]) -> Vec<PublicKey> {
    let find_key = |key: &PublicKey| context.identity.log.find_key(&context.identity.id, key);
    keys.iter().filter_map(find_key).filter(|info| info.level > KeyLevel::App).map(|info| info.key).collect()
}

fn list_added_keys(context: &Context, keys: &[PublicKey]) -> Vec<PublicKey> {
    context.identity.log.list_keys_added_by(keys, &context.key).into_iter().map(|info| info.key).collect()
}

/// Returns, for each key that a `revoke_key` names, one such post.
fn index_key_revocations(context: &Context) -> BTreeMap<PublicKey, PostId> {
    let (log, mut revocations) = (&context.identity.log, BTreeMap::new());
    for post in log.iterate_control_posts(0..log.len()) {
        if let Kind::RevokeKey { keys } = post.kind() {
            revocations.extend(keys.iter().map(|key| (*key, post.id())));
        }
    }
    revocations
}
