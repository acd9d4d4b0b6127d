//! A feed's members and their roles.

use std::cmp::Reverse;

use axum::Json;
use tangle_core::{IdentityId, TangleId};
use tangle_device::Membership;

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
    let feed = caller.load_feed(&feed).await?;
    let members = caller.device.list_members(feed).await?;
    Ok(Json(MemberList { members: describe_members(&caller, feed, members).await? }))
}

/// Grants a role. A role below the present one is a demotion.
#[utoipa::path(
    post,
    path = "/v1/feeds/{feed}/grants",
    params(("feed" = String, Path)),
    request_body = GrantRequest,
    responses((status = 200, body = IdResponse))
)]
pub async fn grant_role(
    caller: Caller,
    Path(feed): Path<String>,
    JsonBody(request): JsonBody<GrantRequest>,
) -> ApiResult<Json<IdResponse>> {
    let feed = caller.load_feed(&feed).await?;
    let identities = caller.resolve_people(feed, request.identities).await?;
    Ok(Json(caller.device.grant_role(feed, identities, request.role.into()).await?.into()))
}

/// Removes members, and reports the members that they had added.
#[utoipa::path(
    post,
    path = "/v1/feeds/{feed}/revocations",
    params(("feed" = String, Path)),
    request_body = RevocationRequest,
    responses((status = 200, body = RevocationResponse))
)]
pub async fn revoke_members(
    caller: Caller,
    Path(feed): Path<String>,
    JsonBody(request): JsonBody<RevocationRequest>,
) -> ApiResult<Json<RevocationResponse>> {
    let feed = caller.load_feed(&feed).await?;
    let identities = caller.resolve_people(feed, request.identities).await?;
    let report = caller.device.revoke_members(feed, identities).await?;
    let added_members = handle_added_members(&caller, feed, &report.added_members, request.cascade).await?;
    Ok(Json(RevocationResponse { id: report.id.to_string(), added_members }))
}

/// Lists the people who lost their role through a revoked key or admin.
#[utoipa::path(
    get,
    path = "/v1/feeds/{feed}/lapsed-members",
    params(("feed" = String, Path)),
    responses((status = 200, body = LapsedMemberList))
)]
pub async fn list_lapsed_members(caller: Caller, Path(feed): Path<String>) -> ApiResult<Json<LapsedMemberList>> {
    let feed = caller.load_feed(&feed).await?;
    let members = caller.device.list_lapsed_members(feed).await?;
    Ok(Json(LapsedMemberList { members: describe_members(&caller, feed, members).await? }))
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
    let feed = caller.load_feed(&feed).await?;
    if request.identities.as_ref().is_some_and(Vec::is_empty) {
        return Err(ApiError::invalid_input("identities is empty; omit it to restore all lapsed members"));
    }
    let people = caller.resolve_people(feed, request.identities.unwrap_or_default()).await?;
    let identities = people.iter().map(|person| person.parse()).collect::<Result<Vec<IdentityId>, _>>();
    let members = caller.device.restore_members(feed, identities.map_err(ApiError::invalid_input)?).await?;
    Ok(Json(MemberList { members: describe_members(&caller, feed, members).await? }))
}

/// Describes the `memberships` in `feed` that a revoked key or admin had added, and with `cascade` revokes them.
pub(super) async fn handle_added_members(
    caller: &Caller,
    feed: TangleId,
    memberships: &[Membership],
    cascade: bool,
) -> ApiResult<Vec<Member>> {
    let members = memberships
        .iter()
        .filter(|membership| membership.feed == feed)
        .map(|membership| tangle_device::Member { identity: membership.identity, role: membership.role })
        .collect();
    let members = describe_members(caller, feed, members).await?;
    // The caller may be among them, and a revocation cannot name its author together with others.
    let own_identity = caller.device.get_identity().to_string();
    let others: Vec<_> =
        members.iter().map(|member| member.identity.clone()).filter(|identity| *identity != own_identity).collect();
    if cascade && !others.is_empty() {
        caller.device.revoke_members(feed, others).await?;
    }
    Ok(members)
}

async fn describe_members(
    caller: &Caller,
    feed: TangleId,
    members: Vec<tangle_device::Member>,
) -> ApiResult<Vec<Member>> {
    if members.is_empty() {
        return Ok(Vec::new());
    }
    let identities: Vec<_> = members.iter().map(|member| member.identity).collect();
    let names = caller.device.call(move |node, _| node.list_names(feed, &identities)).await?;
    let mut members: Vec<_> = std::iter::zip(members, names)
        .map(|(member, name)| Member { identity: member.identity.to_string(), role: member.role.into(), name })
        .collect();
    members.sort_by_cached_key(|member| (Reverse(member.role), member.name.to_lowercase()));
    Ok(members)
}
