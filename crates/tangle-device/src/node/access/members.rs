//! Signing grants, removals and restorations in one feed.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{Graph, IdentityId, LapseCause, LapsedGrant, Role, TangleId, VerifiedPost};
use tangle_sync::Time;

use super::{AccessReport, Membership};
use crate::error::AccessError;
use crate::limits::MAX_REQUEST_IDENTITIES;
use crate::node::Context;
use crate::node::feed_list::FeedList;
use crate::{Contact, Member, Result};

/// The grants link all that this device knows of each identity log, so the log of a bare ID must be here already.
pub(super) fn grant_roles(
    context: &mut Context,
    now: Time,
    (feed_list, feed): (&FeedList, TangleId),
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
    let added_members = context.get_store_mut().read_uncommitted_graph(&feed, |graph| {
        let lowered = members.iter().filter(|member| member.role < Role::Admin).map(|member| member.identity);
        list_added_members(graph, lowered.filter(|identity| graph.get_role(identity) == Some(Role::Admin)))
    })?;
    let ids =
        context.sign_posts(now, feed, None, |composer, graph| composer.compose_grants(graph, &members, &posts))?;
    Ok(AccessReport { added_members, ..AccessReport::new(ids[0]) })
}

pub(super) fn remove_members(
    context: &mut Context,
    now: Time,
    feed: TangleId,
    identities: &[IdentityId],
    is_cascading: bool,
) -> Result<AccessReport> {
    let own_identity = context.identity.id;
    let (added_members, removed_members) = context.get_store_mut().read_uncommitted_graph(&feed, |graph| {
        let added = list_added_members(graph, identities.iter().copied());
        let removed = if is_cascading { select_removable(graph, &own_identity, &added) } else { Vec::new() };
        (added, removed)
    })?;
    let subjects = identities.iter().copied().chain(removed_members.iter().map(|member| member.identity));
    let subjects = Vec::from_iter(BTreeSet::from_iter(subjects));
    let ids = context.sign_posts(now, feed, None, |composer, graph| composer.compose_removals(graph, &subjects))?;
    Ok(AccessReport { added_members, removed_members, ..AccessReport::new(ids[0]) })
}

/// Returns `None` if nobody is to be restored.
pub(super) fn restore_members(
    context: &mut Context,
    now: Time,
    (feed_list, feed): (&FeedList, TangleId),
    members: Vec<Member>,
) -> Result<Option<AccessReport>> {
    if members.is_empty() {
        return Ok(None);
    }
    let grants = members.iter().map(|member| (Contact { identity: member.identity, posts: Vec::new() }, member.role));
    let report = grant_roles(context, now, (feed_list, feed), grants.collect())?;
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

pub(super) fn convert_members(feed: TangleId, members: Vec<tangle_core::Member>) -> Vec<Membership> {
    members.into_iter().map(|member| Membership { feed, identity: member.identity, role: member.role }).collect()
}

fn list_added_members(graph: &Graph, identities: impl Iterator<Item = IdentityId>) -> Vec<Membership> {
    let admins: Vec<_> = identities.filter(|identity| graph.has_been_admin(identity)).collect();
    convert_members(graph.tangle(), graph.list_members_added_by_admins(&admins))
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
