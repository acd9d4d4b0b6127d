//! A feed's members and their roles.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use axum::Json;
use axum::http::StatusCode;
use tangle_core::{IdentityId, LapsedGrant, TangleId};
use tangle_device::{AccessChange, AccessReport, Membership, parse_contacts};

use crate::caller::Caller;
use crate::error::{ApiError, ApiResult};
use crate::extract::{JsonBody, Path};
use crate::types::*;

/// Lists a feed's members, highest role first.
#[utoipa::path(
    get,
    path = "/v1/feeds/{feed}/members",
    params(("feed" = String, Path)),
    responses((status = 200, body = MemberList))
)]
pub async fn list_members(caller: Caller, Path(feed): Path<String>) -> ApiResult<Json<MemberList>> {
    let feed = caller.resolve_feed(&feed).await?;
    let members = caller.device.list_members(feed).await?;
    Ok(Json(MemberList { members: describe_members(&caller, feed, members).await? }))
}

/// Grants a role. A role below the present one is a demotion.
#[utoipa::path(
    post,
    path = "/v1/feeds/{feed}/grants",
    params(("feed" = String, Path)),
    request_body = GrantRequest,
    responses((status = 200, body = RoleChangeResponse))
)]
pub async fn grant_role(
    caller: Caller,
    Path(feed): Path<String>,
    JsonBody(request): JsonBody<GrantRequest>,
) -> ApiResult<Json<RoleChangeResponse>> {
    let feed = caller.resolve_feed(&feed).await?;
    let contacts = parse_contacts(caller.resolve_people(feed, request.identities).await?).await?;
    let report = change_access(&caller, AccessChange::Grant { feed, contacts, role: request.role.into() }).await?;
    describe_change(&caller, feed, &report).await
}

/// Removes members, and reports those that they had added. When online, it returns once the reachable homes have that.
#[utoipa::path(
    post,
    path = "/v1/feeds/{feed}/revocations",
    params(("feed" = String, Path)),
    request_body = RevocationRequest,
    responses((status = 200, body = RoleChangeResponse))
)]
pub async fn revoke_members(
    caller: Caller,
    Path(feed): Path<String>,
    JsonBody(request): JsonBody<RevocationRequest>,
) -> ApiResult<Json<RoleChangeResponse>> {
    let feed = caller.resolve_feed(&feed).await?;
    let identities = resolve_identities(&caller, feed, Some(request.identities)).await?;
    let is_cascading = request.cascade;
    let change = match request.remove_posts {
        true if identities.contains(&caller.device.call(|node, _| Ok(node.get_identity())).await?) => {
            return Err(ApiError::invalid_input("with `remove_posts`, `identities` must not include yourself"));
        }
        true => AccessChange::Purge { feed, identities: identities.clone(), is_cascading },
        false => AccessChange::Remove { feed, identities: identities.clone(), is_cascading },
    };
    let report = change_access(&caller, change).await?;
    let mut response = describe_change(&caller, feed, &report).await?;
    if request.remove_posts {
        let subjects = identities.into_iter().chain(report.removed_members.iter().map(|member| member.identity));
        let subjects = Vec::from_iter(BTreeSet::from_iter(subjects));
        response.removed_post_count = caller.device.wait_for_purge(feed, subjects).await?;
    }
    Ok(response)
}

/// Lists the people who lost their role through a revoked key or admin.
#[utoipa::path(
    get,
    path = "/v1/feeds/{feed}/lapsed-members",
    params(("feed" = String, Path)),
    responses((status = 200, body = LapsedMemberList))
)]
pub async fn list_lapsed_members(caller: Caller, Path(feed): Path<String>) -> ApiResult<Json<LapsedMemberList>> {
    let feed = caller.resolve_feed(&feed).await?;
    let grants = caller.device.list_lapsed_members(feed).await?;
    let identities = grants.iter().flat_map(|grant| [grant.identity, grant.issuer]).collect();
    let names = list_names(&caller, feed, identities).await?;
    let describe_grant = |(grant, [name, issuer_name]): (LapsedGrant, &[String; 2])| LapsedMember {
        identity: grant.identity.to_string(),
        name: name.clone(),
        role: grant.role.into(),
        cause: grant.cause.into(),
        granted_by: Person { identity: grant.issuer.to_string(), name: issuer_name.clone() },
        granted_by_key: grant.issuer_key.to_string(),
        is_granted_by_revoked_key: grant.is_issuer_key_revoked,
        is_suspect: grant.is_suspect,
    };
    let mut members: Vec<_> = std::iter::zip(grants, names.as_chunks().0).map(describe_grant).collect();
    members.sort_by_cached_key(|member| (Reverse(member.role), member.name.to_lowercase()));
    Ok(Json(LapsedMemberList { members }))
}

/// Grants lapsed members their former roles.
#[utoipa::path(
    post,
    path = "/v1/feeds/{feed}/restorations",
    params(("feed" = String, Path)),
    request_body = Option<RestorationRequest>,
    responses((status = 200, body = MemberList))
)]
pub async fn restore_members(
    caller: Caller,
    Path(feed): Path<String>,
    JsonBody(request): JsonBody<RestorationRequest>,
) -> ApiResult<Json<MemberList>> {
    let feed = caller.resolve_feed(&feed).await?;
    caller.device.sync_unfollowed_feed(feed).await?;
    let feed = caller.device.get_successors().resolve_feed(feed);
    let identities = resolve_identities(&caller, feed, request.identities).await?;
    let change = AccessChange::Restore { feed, identities, max_role: request.max_role.map(Into::into) };
    let members = caller.device.change_access(change).await?.map(|report| report.restored_members);
    Ok(Json(MemberList { members: describe_members(&caller, feed, members.unwrap_or_default()).await? }))
}

/// Ends this device's `lapsed_members` and `suspect_members` warnings about some people. It changes no role.
#[utoipa::path(
    post,
    path = "/v1/feeds/{feed}/dismissals",
    params(("feed" = String, Path)),
    request_body = Option<DismissalRequest>,
    responses((status = 204))
)]
pub async fn dismiss_warnings(
    caller: Caller,
    Path(feed): Path<String>,
    JsonBody(request): JsonBody<DismissalRequest>,
) -> ApiResult<StatusCode> {
    let feed = caller.resolve_feed(&feed).await?;
    let identities = resolve_identities(&caller, feed, request.identities).await?;
    caller.device.dismiss_member_warnings(feed, identities).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Runs a change that always signs a post.
pub(super) async fn change_access(caller: &Caller, change: AccessChange) -> ApiResult<AccessReport> {
    caller.device.change_access(change).await?.ok_or_else(|| ApiError::invalid_input("the request names nobody"))
}

async fn describe_change(
    caller: &Caller,
    feed: TangleId,
    report: &AccessReport,
) -> ApiResult<Json<RoleChangeResponse>> {
    // The lookup of an unfollowed feed may have revealed its conversion.
    let feed = caller.device.get_successors().resolve_feed(feed);
    Ok(Json(RoleChangeResponse {
        id: report.id.to_string(),
        added_members: describe_memberships(caller, feed, &report.added_members).await?,
        removed_identities: list_identities(feed, &report.removed_members),
        is_confirmed: report.is_confirmed,
        unreachable_homes: report.unreachable_homes.iter().cloned().collect(),
        removed_post_count: 0,
    }))
}

/// Returns no identities for `None`. An empty list is refused, since it would then mean everyone.
pub(super) async fn resolve_identities(
    caller: &Caller,
    feed: TangleId,
    people: Option<Vec<String>>,
) -> ApiResult<Vec<IdentityId>> {
    let Some(people) = people else { return Ok(Vec::new()) };
    let contacts = parse_contacts(caller.resolve_people(feed, people).await?).await?;
    Ok(contacts.iter().map(|contact| contact.identity).collect())
}

pub(super) fn list_identities(feed: TangleId, memberships: &[Membership]) -> Vec<String> {
    memberships.iter().filter(|member| member.feed == feed).map(|member| member.identity.to_string()).collect()
}

pub(super) async fn describe_memberships(
    caller: &Caller,
    feed: TangleId,
    memberships: &[Membership],
) -> ApiResult<Vec<Member>> {
    let members =
        memberships.iter().map(|member| tangle_device::Member { identity: member.identity, role: member.role });
    describe_members(caller, feed, members.collect()).await
}

async fn list_names(caller: &Caller, feed: TangleId, identities: Vec<IdentityId>) -> ApiResult<Vec<String>> {
    if identities.is_empty() {
        return Ok(Vec::new());
    }
    Ok(caller.device.call(move |node, _| node.list_feed_names(feed, &identities)).await?)
}

async fn describe_members(
    caller: &Caller,
    feed: TangleId,
    members: Vec<tangle_device::Member>,
) -> ApiResult<Vec<Member>> {
    let names = list_names(caller, feed, members.iter().map(|member| member.identity).collect()).await?;
    let mut members: Vec<_> = std::iter::zip(members, names)
        .map(|(member, name)| Member { identity: member.identity.to_string(), role: member.role.into(), name })
        .collect();
    members.sort_by_cached_key(|member| (Reverse(member.role), member.name.to_lowercase()));
    Ok(members)
}
