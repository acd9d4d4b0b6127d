//! Signing grants, removals and restorations in one feed.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{Graph, IdentityId, Issuers, LapseCause, LapsedGrant, Role, TangleId, VerifiedPost};
use tangle_sync::Time;

use super::announced_cascades::AnnouncedCascades;
use super::short_revocation::{compose_revocations, shorten_removals};
use super::{AccessReport, Membership, cascades};
use crate::error::{AccessError, log_failure};
use crate::limits::MAX_REQUEST_IDENTITIES;
use crate::node::Context;
use crate::node::feed_list::FeedList;
use crate::node::invite::index_invited_grants;
use crate::node::subscriptions::Subscriptions;
use crate::{Contact, Member, Result};

/// The grants link all that this device knows of each identity log, so the log of a bare ID must be here already.
pub(super) fn grant_roles(
    context: &mut Context,
    now: Time,
    (feed_list, feed): (&FeedList, TangleId),
    subscriptions: &Subscriptions,
    grants: Vec<(Contact, Role)>,
) -> Result<AccessReport> {
    check_admin(context, feed)?;
    let mut subjects: BTreeMap<IdentityId, (Role, Vec<VerifiedPost>)> = BTreeMap::new();
    for (contact, role) in grants {
        check_grantable(role)?;
        subjects.entry(contact.identity).or_insert((role, Vec::new())).1.extend(contact.posts);
    }
    let (mut members, mut posts) = (Vec::new(), Vec::new());
    for (identity, (role, contact_posts)) in subjects {
        members.push(tangle_core::Member { identity, role });
        posts.extend(collect_identity_log(context, (feed_list, feed), identity, contact_posts)?);
    }
    let demoted_admins = context.get_store_mut().read_uncommitted_graph(&feed, |graph| {
        let lowered = members.iter().filter(|member| member.role < Role::Admin).map(|member| member.identity);
        Vec::from_iter(lowered.filter(|identity| graph.get_role(identity) == Some(Role::Admin)))
    })?;
    let added_members = list_admin_additions(context, feed, &demoted_admins)?;
    let mut grants =
        context.compose_posts(now, feed, None, |composer, graph| composer.compose_grants(graph, &members, &posts))?;
    if let Some(demotions) = shorten_removals(context, subscriptions, &grants)? {
        // Unlike the short grants, these have all known revocations in their past.
        grants = context.compose_posts(now, feed, None, |composer, graph| {
            composer.compose_grants_with(graph, &members, &posts, false)
        })?;
        context.insert_composition(demotions)?;
        context.get_store_mut().admit_step();
    }
    let ids = context.insert_composition(grants)?;
    Ok(AccessReport { added_members, ..AccessReport::new(ids[0]) })
}

pub(super) fn remove_members(
    context: &mut Context,
    now: Time,
    (subscriptions, feed): (&Subscriptions, TangleId),
    identities: &[IdentityId],
    is_cascading: bool,
) -> Result<AccessReport> {
    let own_identity = context.identity.id;
    let admins = context.get_store_mut().read_uncommitted_graph(&feed, |graph| {
        Vec::from_iter(identities.iter().copied().filter(|identity| graph.has_been_admin(identity)))
    })?;
    let added_members = list_admin_additions(context, feed, &admins)?;
    let removed_members = context.get_store_mut().read_uncommitted_graph(&feed, |graph| {
        if is_cascading { select_removable(graph, &own_identity, &added_members) } else { Vec::new() }
    })?;
    let subjects = identities.iter().copied().chain(removed_members.iter().map(|member| member.identity));
    let subjects = Vec::from_iter(BTreeSet::from_iter(subjects.map(|identity| (identity, None))));
    let removals = compose_revocations(context, now, (subscriptions, feed), &subjects)?;
    let ids = context.insert_composition(removals)?;
    if is_cascading && !admins.is_empty() {
        cascades::record_admin_cascade(context, feed, ids[0], admins);
    }
    Ok(AccessReport { added_members, removed_members, ..AccessReport::new(ids[0]) })
}

/// Returns `None` if nobody is to be restored.
pub(super) fn restore_members(
    context: &mut Context,
    now: Time,
    (feed_list, feed): (&FeedList, TangleId),
    subscriptions: &Subscriptions,
    members: Vec<Member>,
) -> Result<Option<AccessReport>> {
    if members.is_empty() {
        return Ok(None);
    }
    let grants = members.iter().map(|member| (Contact { identity: member.identity, posts: Vec::new() }, member.role));
    let report = grant_roles(context, now, (feed_list, feed), subscriptions, grants.collect())?;
    Ok(Some(AccessReport { restored_members: members, ..report }))
}

/// Returns the roles that an [`AccessChange::Restore`](super::AccessChange::Restore) grants.
pub(super) fn select_restored_members(
    context: &mut Context,
    feed: TangleId,
    identities: &[IdentityId],
    max_role: Option<Role>,
) -> Result<Vec<Member>> {
    max_role.map_or(Ok(()), check_grantable)?;
    check_admin(context, feed)?;
    let select_role =
        |graph: &Graph, &LapsedGrant { identity, role, issuer, issuer_key, .. }: &LapsedGrant| match max_role
            .map_or(role, |max_role| role.min(max_role))
        {
            Role::Admin if max_role.is_none() => {
                Err(AccessError::UnconfirmedAdminRole { identity, issuer, issuer_key })
            }
            role if graph.get_role(&identity) >= Some(role) => Err(AccessError::NotLapsed { identity, feed }),
            role => Ok(Member { identity, role }),
        };
    let members = context.get_store_mut().read_uncommitted_graph(&feed, |graph| {
        if identities.is_empty() {
            let grants = graph
                .list_lapsed_grants()
                .into_iter()
                .filter(|grant| grant.cause != LapseCause::RemovedEarlier && !grant.is_suspect);
            return Ok(grants.filter_map(|grant| select_role(graph, &grant).ok()).collect());
        }
        let select_named = |&identity| {
            select_role(graph, &graph.find_lapsed_grant(&identity).ok_or(AccessError::NotLapsed { identity, feed })?)
        };
        BTreeSet::from_iter(identities).into_iter().map(select_named).collect::<Result<_, AccessError>>()
    })?;
    Ok(members?)
}

/// Returns those of `members` that `revoker` may remove together.
pub(super) fn select_removable(graph: &Graph, revoker: &IdentityId, members: &[Membership]) -> Vec<Membership> {
    members.iter().filter(|member| graph.may_remove(revoker, &member.identity)).cloned().collect()
}

/// Lists the members that `issuers` added to `feeds`, by a grant or by an invite.
pub(super) fn list_added_members(
    context: &mut Context,
    feeds: impl IntoIterator<Item = TangleId>,
    issuers: Issuers,
) -> Result<Vec<Membership>> {
    let (mut memberships, key_cache) = (Vec::new(), OnceCell::new());
    for feed in feeds {
        let invited_grants = read_invited_grants(context, feed)?;
        let cascades = cascades::StoredCascades::load(context, &feed);
        let list_members = |graph: &Graph| {
            let announced = AnnouncedCascades::from_feed(graph, &context.identity.log, &[issuers], &key_cache);
            let cascades = [cascades.list_issuers(graph), announced.list_issuers()].concat();
            graph.list_added_members(issuers, &cascades, &invited_grants)
        };
        let members = context.engine.get_store_mut().read_uncommitted_graph(&feed, list_members)?.into_iter();
        memberships.extend(members.map(|member| Membership { feed, identity: member.identity, role: member.role }));
    }
    Ok(memberships)
}

/// Like [`index_invited_grants`], but an unreadable announcement does not prevent a revocation.
pub(super) fn read_invited_grants(context: &mut Context, feed: TangleId) -> Result<BTreeMap<u32, u32>> {
    match index_invited_grants(context.get_store_mut(), feed) {
        Err(error) if error.is_loading() => Err(error),
        result => Ok(log_failure("read the invites of a feed", result).unwrap_or_default()),
    }
}

fn list_admin_additions(context: &mut Context, feed: TangleId, identities: &[IdentityId]) -> Result<Vec<Membership>> {
    if identities.is_empty() {
        return Ok(Vec::new());
    }
    list_added_members(context, [feed], Issuers::Admins { identities, revocation: None })
}

/// Returns the union of `posts` and this device's copies of an identity log, ancestors first.
fn collect_identity_log(
    context: &mut Context,
    (feed_list, feed): (&FeedList, TangleId),
    identity: IdentityId,
    mut posts: Vec<VerifiedPost>,
) -> Result<Vec<VerifiedPost>> {
    for (position, tangle) in [identity, feed].iter().chain(&feed_list.followed).enumerate() {
        // The other feeds are a last resort, because each must be read.
        if position >= 2 && !posts.is_empty() {
            break;
        }
        let store = context.get_store_mut();
        posts.extend(store.read_uncommitted_graph(tangle, |graph| graph.list_identity_posts(&identity))?);
    }
    let posts = Graph::new(identity).insert(posts).appended;
    if posts.is_empty() { Err(AccessError::UnknownIdentity { identity }.into()) } else { Ok(posts) }
}

/// Fails unless this device may grant roles in `feed`.
pub(in crate::node) fn check_admin(context: &mut Context, feed: TangleId) -> Result<()> {
    if context.find_role(feed)? < Some(Role::Admin) {
        return Err(AccessError::NotAdmin { feed }.into());
    }
    if context.identity.is_live_device() { Ok(()) } else { Err(AccessError::NotLiveDevice.into()) }
}

pub(in crate::node) fn check_grantable(role: Role) -> Result<()> {
    if role == Role::Owner { Err(AccessError::OwnerNotGrantable.into()) } else { Ok(()) }
}

pub(crate) fn check_identity_count(identity_count: usize) -> Result<()> {
    match identity_count {
        0 => Err(AccessError::NoIdentities.into()),
        1..=MAX_REQUEST_IDENTITIES => Ok(()),
        _ => Err(AccessError::TooManyIdentities { identity_count, limit: MAX_REQUEST_IDENTITIES }.into()),
    }
}
