//! Signing grants and restorations in one feed.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{
    Addition, ControlField, Graph, IdentityId, Kind, LapseCause, LapsedGrant, Role, TangleId, VerifiedPost,
};
use tangle_sync::Time;

use super::cascade_records::{OwnRecords, create_request};
use super::short_revocation::shorten_removals;
use super::{AccessReport, FeedTangles, Membership};
use crate::error::AccessError;
use crate::limits::MAX_REQUEST_IDENTITIES;
use crate::node::Context;
use crate::node::feed_list::FeedList;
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
    let added_members = list_memberships(feed, &list_admin_additions(context, feed, &demoted_admins)?);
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
    tangles: FeedTangles,
    identities: &[IdentityId],
    max_role: Option<Role>,
) -> Result<Vec<Member>> {
    let feed = tangles.id;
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
    let grants = list_lapsed_grants(context, tangles)?;
    let members = context.get_store_mut().read_uncommitted_graph(&feed, |graph| {
        if identities.is_empty() {
            let grants = grants.iter().filter(|grant| grant.cause != LapseCause::RemovedEarlier && !grant.is_suspect);
            return Ok(grants.filter_map(|grant| select_role(graph, grant).ok()).collect());
        }
        let grants = BTreeMap::from_iter(grants.iter().map(|grant| (grant.identity, grant)));
        let select_named =
            |&identity| select_role(graph, grants.get(&identity).ok_or(AccessError::NotLapsed { identity, feed })?);
        BTreeSet::from_iter(identities).into_iter().map(select_named).collect::<Result<_, AccessError>>()
    })?;
    Ok(members?)
}

/// Returns those of `additions` that `revoker` may remove together.
pub(super) fn select_removable(graph: &Graph, revoker: &IdentityId, additions: &[Addition]) -> Vec<Addition> {
    additions.iter().filter(|addition| graph.may_remove(revoker, &addition.identity)).copied().collect()
}

/// In a converted feed, the tangle that has the original of a member's removal describes the lapse.
pub(super) fn list_lapsed_grants(context: &mut Context, tangles: FeedTangles) -> Result<Vec<LapsedGrant>> {
    let records = OwnRecords::load(context);
    let grants = records.evaluate_feed(context, tangles.id, None, |plan, _| plan.list_lapsed_grants())?;
    let Some(predecessor) = tangles.predecessor else { return Ok(grants) };
    let is_original = |graph: &Graph, grant: &LapsedGrant| {
        let post = graph.get_index(&grant.revocation).and_then(|index| graph.get_control_post(index));
        // A grant that lapses with the copy of its issuer's removal may be only in that tangle.
        let names_member =
            |kind: &Kind| matches!(kind, Kind::Revoke { identities, .. } if identities.contains(&grant.identity));
        post.is_none_or(|post| ControlField::Source.find_id(post).is_none() || !names_member(post.kind()))
    };
    let earlier_grants = records.evaluate_feed(context, predecessor, None, |plan, graph| {
        Vec::from_iter(plan.list_lapsed_grants().into_iter().filter(|grant| is_original(graph, grant)))
    })?;
    context
        .get_store_mut()
        .read_uncommitted_graph(&tangles.id, |graph| {
            let grants = Vec::from_iter(grants.iter().filter(|grant| is_original(graph, grant)));
            let listed_ids = BTreeSet::from_iter(grants.iter().map(|grant| grant.identity));
            let is_offered = |LapsedGrant { identity, role, .. }: &&LapsedGrant| {
                !listed_ids.contains(identity)
                    && graph.get_role(identity) < Some(*role)
                    && !graph.has_original_removal(identity)
            };
            earlier_grants.iter().filter(is_offered).chain(grants).cloned().collect()
        })
        .map_err(Into::into)
}

pub(super) fn list_memberships(feed: TangleId, additions: &[Addition]) -> Vec<Membership> {
    additions.iter().map(|addition| Membership::from_addition(feed, addition)).collect()
}

pub(super) fn list_admin_additions(
    context: &mut Context,
    feed: TangleId,
    admins: &[IdentityId],
) -> Result<Vec<Addition>> {
    if admins.is_empty() {
        return Ok(Vec::new());
    }
    let request = create_request(context, &[], admins);
    OwnRecords::load(context).evaluate_feed(context, feed, Some(&request), |plan, _| plan.list_additions())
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
