//! Requests to join that wait for an admin, reports, and undoing a member's removal.

use axum::Json;
use axum::http::StatusCode;
use tangle_core::{IdentityId, TangleId};
use tangle_device::view::{self, matches_prefix, normalize_name, select_unique_match};
use tangle_device::{DeviceNode, JoinApplication};

use super::members::resolve_identities;
use crate::caller::Caller;
use crate::error::ApiResult;
use crate::extract::{JsonBody, Path};
use crate::types::*;

/// Lists the requests to join that wait for an admin's decision.
#[utoipa::path(
    get,
    path = "/v1/feeds/{feed}/join-requests",
    params(("feed" = String, Path)),
    responses((status = 200, body = JoinRequestList))
)]
pub async fn list_join_requests(caller: Caller, Path(feed): Path<String>) -> ApiResult<Json<JoinRequestList>> {
    describe_join_requests(&caller, caller.resolve_feed(&feed).await?).await
}

/// Approves or declines requests to join, and returns those that still wait.
#[utoipa::path(
    post,
    path = "/v1/feeds/{feed}/join-decisions",
    params(("feed" = String, Path)),
    request_body = JoinDecisionRequest,
    responses((status = 200, body = JoinRequestList))
)]
pub async fn decide_join_requests(
    caller: Caller,
    Path(feed): Path<String>,
    JsonBody(request): JsonBody<JoinDecisionRequest>,
) -> ApiResult<Json<JoinRequestList>> {
    let feed = caller.resolve_feed(&feed).await?;
    let applications = list_applications(&caller, feed).await?;
    let identities = request.identities.iter().map(|query| find_applicant(&applications, query.trim()));
    let (identities, role) = (identities.collect::<Result<_, _>>()?, request.role.map(Into::into));
    caller.device.decide_joins_for_role(feed, identities, role, request.is_approved).await?;
    describe_join_requests(&caller, feed).await
}

/// Reports a post to the admins of its feed. Nobody else can read which post, or the reason.
#[utoipa::path(
    post,
    path = "/v1/posts/{id}/reports",
    params(("id" = String, Path)),
    request_body = Option<ReportRequest>,
    responses((status = 200, body = IdResponse))
)]
pub async fn report_post(
    caller: Caller,
    Path(id): Path<String>,
    JsonBody(request): JsonBody<ReportRequest>,
) -> ApiResult<Json<IdResponse>> {
    let ((feed, id), reason) = (caller.resolve_post(id).await?, request.reason.unwrap_or_default());
    Ok(Json(caller.device.call_and_commit(move |node, now| node.report_post(now, feed, id, &reason)).await?.into()))
}

/// Lists a feed's open reports, for an admin.
#[utoipa::path(
    get,
    path = "/v1/feeds/{feed}/reports",
    params(("feed" = String, Path)),
    responses((status = 200, body = ReportList))
)]
pub async fn list_reports(caller: Caller, Path(feed): Path<String>) -> ApiResult<Json<ReportList>> {
    let feed = caller.resolve_feed(&feed).await?;
    let mut reports = Vec::new();
    for tangle in caller.resolve_tangles(&feed.to_string()).await? {
        reports.extend(caller.device.read_committed(move |node: &mut DeviceNode| node.list_reports(tangle)).await?);
    }
    let describe_report = |report: view::Report| Report {
        id: report.id.to_string(),
        reporter: Person { identity: report.reporter.to_string(), name: report.reporter_name },
        timestamp: report.timestamp,
        reason: report.reason,
        post: report.post.into(),
    };
    Ok(Json(ReportList { reports: reports.into_iter().map(describe_report).collect() }))
}

/// Closes a report for all admins.
#[utoipa::path(delete, path = "/v1/reports/{id}", params(("id" = String, Path)), responses((status = 204)))]
pub async fn dismiss_report(caller: Caller, Path(id): Path<String>) -> ApiResult<StatusCode> {
    let (feed, id) = caller.resolve_post(id).await?;
    caller.device.call_and_commit(move |node, now| node.dismiss_report(now, feed, id)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Lists the people whom an admin has removed.
#[utoipa::path(
    get,
    path = "/v1/feeds/{feed}/removed-members",
    params(("feed" = String, Path)),
    responses((status = 200, body = RemovedMemberList))
)]
pub async fn list_removed_members(caller: Caller, Path(feed): Path<String>) -> ApiResult<Json<RemovedMemberList>> {
    let feed = caller.resolve_feed(&feed).await?;
    let members = caller.device.call(move |node, _| node.list_removed_feed_members(feed)).await?;
    let describe_member = |view::RemovedMember { identity, name, role, removed_ms }| RemovedMember {
        identity: identity.to_string(),
        name,
        role: role.into(),
        removed_at: removed_ms,
    };
    Ok(Json(RemovedMemberList { members: members.into_iter().map(describe_member).collect() }))
}

/// Undoes a member's removal: restores the posts that were removed with it or later, and grants the role again.
#[utoipa::path(
    post,
    path = "/v1/feeds/{feed}/reinstatements",
    params(("feed" = String, Path)),
    request_body = PersonRequest,
    responses((status = 200, body = Reinstatement))
)]
pub async fn reinstate_member(
    caller: Caller,
    Path(feed): Path<String>,
    JsonBody(request): JsonBody<PersonRequest>,
) -> ApiResult<Json<Reinstatement>> {
    let feed = caller.resolve_feed(&feed).await?;
    let identity = resolve_identities(&caller, feed, Some(vec![request.identity])).await?[0];
    let report = caller.device.reinstate_member(feed, identity).await?;
    Ok(Json(Reinstatement {
        restored_post_count: report.restored_posts.len() as u64,
        missing_post_count: report.absent_posts.len() as u64,
    }))
}

async fn describe_join_requests(caller: &Caller, feed: TangleId) -> ApiResult<Json<JoinRequestList>> {
    let describe_request = |JoinApplication { identity, name, invite, role, received_ms }| JoinRequest {
        identity: identity.to_string(),
        name,
        invite,
        role: role.into(),
        received_at: received_ms,
    };
    let applications = list_applications(caller, feed).await?.into_iter();
    Ok(Json(JoinRequestList { requests: applications.map(describe_request).collect() }))
}

async fn list_applications(caller: &Caller, feed: TangleId) -> ApiResult<Vec<JoinApplication>> {
    let mut applications = Vec::new();
    for tangle in caller.resolve_tangles(&feed.to_string()).await? {
        applications.extend(caller.device.list_join_applications(tangle).await?);
    }
    Ok(applications)
}

/// `query` is an identity, a prefix of one, or a name with or without its suffix.
fn find_applicant(applications: &[JoinApplication], query: &str) -> tangle_device::Result<IdentityId> {
    if let Ok(identity) = query.parse() {
        return Ok(identity);
    }
    let is_name = |name: &str| normalize_name(name) == normalize_name(query);
    let matches = applications.iter().filter(|JoinApplication { identity, name, .. }| {
        matches_prefix(identity, query) || is_name(name) || name.rsplit_once('#').is_some_and(|(name, _)| is_name(name))
    });
    select_unique_match("request to join", query, matches.map(|application| application.identity).collect())
}
