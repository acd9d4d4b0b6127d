//! Listing and revoking the person's keys.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tangle_core::limits::MAX_SUBJECTS;
use tangle_core::{Composition, Graph, IdentityId, Issuers, KeyLevel, Kind, PostId, PublicKey, Role, SecretKey};
use tangle_sync::Time;

use super::members::{self, select_removable};
use super::{AccessReport, Membership, cascades, compose_revocations};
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
    let added_members = list_added_members(context, feed_list, keys)?;
    let former_members = match list_former_members(context, feed_list, &[keys, &added_keys].concat(), &added_members) {
        Err(error) if error.is_loading() => return Err(error),
        result => log_failure("list former members", result).unwrap_or_default(),
    };
    let mut subjects = BTreeSet::from_iter(keys.iter().chain(added_keys.iter().filter(|_| is_cascading)).copied());
    let revocations = index_key_revocations(context);
    if context.identity.get_level() == Some(KeyLevel::Manage) {
        subjects.retain(|key| !revocations.contains_key(key));
    }

    // The removals are composed first, because the device's own key may be among `keys`.
    let (mut removals, mut removed_members, identity) = (Vec::new(), Vec::new(), context.identity.id);
    for members in added_members.chunk_by(|first, second| first.feed == second.feed).filter(|_| is_cascading) {
        let (feed, store) = (members[0].feed, context.get_store_mut());
        let members = store.read_uncommitted_graph(&feed, |graph| select_removable(graph, &identity, members))?;
        let subjects = Vec::from_iter(members.iter().map(|member| (member.identity, None)));
        removals.push(compose_revocations(context, now, (subscriptions, feed), &subjects)?);
        removed_members.extend(members);
    }
    let id =
        sign_key_revocations(context, now, None, Vec::from_iter(subjects))?.unwrap_or_else(|| revocations[first_key]);
    for removal in removals {
        context.insert_composition(removal)?;
    }
    if is_cascading {
        let keys = select_device_keys(context, keys);
        cascades::record_key_cascade(context, now, &keys);
    }
    Ok(AccessReport { added_keys, added_members, removed_members, former_members, ..AccessReport::new(id) })
}

/// Revokes all of `keys` or none, with `signer` or the device's key. Returns the ID of the first post, if any.
pub(super) fn sign_key_revocations(
    context: &mut Context,
    now: Time,
    signer: Option<&SecretKey>,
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
        let composition = compose_revocation(context, keys)?;
        first_id.get_or_insert(context.insert_composition(composition)?[0]);
    }
    // The key notices link the new epoch, so that other members can seal to it.
    // If this is parked, the repair of the identity's keys announces it.
    if first_id.is_some()
        && let Some(result) = tangle_store::Store::try_step(context, |context| context.ensure_identity_epoch(now))
    {
        log_failure("announce an identity epoch", result);
    }
    Ok(first_id)
}

/// Lists the members that `keys` added, by feed.
pub(super) fn list_added_members(
    context: &mut Context,
    feed_list: &FeedList,
    keys: &[PublicKey],
) -> Result<Vec<Membership>> {
    let keys = select_device_keys(context, keys);
    let issuers = Issuers::Keys { identity: context.identity.id, keys: &keys, trusted_key: context.key };
    let feeds = feed_list.followed.union(&feed_list.unfollowed).filter(|_| !keys.is_empty());
    members::list_added_members(context, feeds.copied(), issuers)
}

/// Lists the other people who lack a role that `keys` or `added_members` took from them, by feed.
pub(super) fn list_former_members(
    context: &mut Context,
    feed_list: &FeedList,
    keys: &[PublicKey],
    added_members: &[Membership],
) -> Result<Vec<Membership>> {
    let (keys, own_identity) = (BTreeSet::from_iter(select_device_keys(context, keys)), context.identity.id);
    let added_members = BTreeSet::from_iter(added_members.iter().map(|member| (member.feed, member.identity)));
    let (mut members, own_key) = (Vec::new(), context.key);
    for &feed in feed_list.followed.union(&feed_list.unfollowed).filter(|_| !keys.is_empty()) {
        let is_suspect =
            |(author, key)| author == own_identity && keys.contains(&key) || added_members.contains(&(feed, author));
        members.extend(context.get_store_mut().read_uncommitted_graph(&feed, |graph| {
            let mut subjects = BTreeSet::new();
            for post in
                graph.iterate_control_posts(0..if graph.has_been_admin(&own_identity) { graph.len() } else { 0 })
            {
                if let Kind::Revoke { identities, .. } = post.kind()
                    && is_suspect((post.identity(), post.header().key))
                {
                    subjects.extend(identities.iter().copied().filter(|subject| *subject != post.identity()));
                }
            }
            let describe = |identity| {
                let cascade_key = added_members.contains(&(feed, identity)).then_some(own_key);
                Some(Membership { feed, identity, role: find_taken_role(graph, &identity, cascade_key, is_suspect)? })
            };
            Vec::from_iter(subjects.into_iter().filter_map(describe))
        })?);
    }
    Ok(members)
}

/// Returns the role that `identity` had when an author that `is_suspect` selects lowered it, unless it has that role again or
/// another author has decided on its role since. A final removal by `cascade_key` is no such decision, unless the first grant is
/// suspect too.
fn find_taken_role(
    graph: &Graph,
    identity: &IdentityId,
    cascade_key: Option<PublicKey>,
    is_suspect: impl Fn((IdentityId, PublicKey)) -> bool,
) -> Option<Role> {
    let (mut granted_role, mut taken_role) = (None, None);
    let mut posts =
        Vec::from_iter(graph.list_role_changes(identity).into_iter().filter_map(|index| graph.get_control_post(index)));
    if posts.first().is_some_and(|post| !is_suspect((post.identity(), post.header().key))) {
        posts.pop_if(|post| {
            matches!(post.kind(), Kind::Revoke { kept_role: None, .. }) && Some(post.header().key) == cascade_key
        });
    }
    for post in posts {
        match *post.kind() {
            Kind::Grant { role, .. } => granted_role = granted_role.max(Some(role)),
            Kind::Revoke { kept_role, .. } => {
                (granted_role, taken_role) = (granted_role.min(kept_role), taken_role.max(granted_role))
            }
            _ => {}
        }
        taken_role = taken_role.filter(|_| is_suspect((post.identity(), post.header().key)));
    }
    taken_role.filter(|role| Some(*role) > graph.get_role(identity))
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
