//! The person's device keys and app keys.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use tangle_device::error::AppError;
use tangle_device::view::find_key;
use tangle_device::{AccessChange, AppRequest, Error, KeyInfo, Membership};

use super::members::{change_access, describe_memberships, list_identities};
use crate::caller::Caller;
use crate::convert::{convert_all, format_ids};
use crate::error::{ApiError, ApiResult};
use crate::extract::{JsonBody, Path, Query};
use crate::limits::DEFAULT_APP_TIMEOUT;
use crate::types::*;

/// Lists the person's device keys.
#[utoipa::path(get, path = "/v1/devices", responses((status = 200, body = DeviceList)))]
pub async fn list_devices(caller: Caller) -> ApiResult<Json<DeviceList>> {
    let keys = caller.device.list_keys().await?;
    Ok(Json(DeviceList { devices: convert_all(keys.into_iter().filter(|info| !is_app_key(info))) }))
}

/// Creates a single-use ticket for `tangle init --link`.
#[utoipa::path(
    post,
    path = "/v1/devices/invites",
    request_body = Option<DeviceInviteRequest>,
    responses((status = 200, body = DeviceInvite))
)]
pub async fn invite_device(
    caller: Caller,
    JsonBody(request): JsonBody<DeviceInviteRequest>,
) -> ApiResult<Json<DeviceInvite>> {
    let level = request.level.unwrap_or(KeyLevel::Standard);
    if !matches!(level, KeyLevel::Standard | KeyLevel::Manage) {
        return Err(ApiError::invalid_input("level must be `standard` or `manage`"));
    }
    Ok(Json(DeviceInvite { ticket: caller.device.invite_device(level.into(), Vec::new(), request.name).await? }))
}

/// Waits up to `timeout_s` for a device invite to be used.
#[utoipa::path(
    post,
    path = "/v1/devices/links",
    request_body = TicketRequest,
    responses((status = 200, body = DevicePairing))
)]
pub async fn wait_for_pairing(
    caller: Caller,
    JsonBody(request): JsonBody<TicketRequest>,
) -> ApiResult<Json<DevicePairing>> {
    let key = caller.device.wait_until_linked(&request.ticket, request.get_timeout()).await?;
    Ok(Json(DevicePairing { key: key.map(|key| key.to_string()) }))
}

/// Revokes a key, and reports what it had added. When online, it returns once the reachable homes have the key notices.
#[utoipa::path(
    delete,
    path = "/v1/devices/{key}",
    params(("key" = String, Path), KeyRevocationQuery),
    responses((status = 200, body = KeyRevocationResponse))
)]
pub async fn revoke_device(
    caller: Caller,
    Path(key): Path<String>,
    Query(query): Query<KeyRevocationQuery>,
) -> ApiResult<Json<KeyRevocationResponse>> {
    let keys = caller.device.list_keys().await?;
    revoke_key(&caller, find_key("key", &key, keys.iter())?, query.cascade.unwrap_or(false)).await
}

/// Posts the pending key notices without waiting to catch up with a relay.
#[utoipa::path(post, path = "/v1/key-notices", responses((status = 200, body = IdsResponse)))]
pub async fn post_key_notices(caller: Caller) -> ApiResult<Json<IdsResponse>> {
    Ok(Json(IdsResponse { ids: format_ids(&caller.device.post_key_notices().await?) }))
}

/// Lists the person's app keys.
#[utoipa::path(get, path = "/v1/apps", responses((status = 200, body = AppList)))]
pub async fn list_apps(caller: Caller) -> ApiResult<Json<AppList>> {
    Ok(Json(AppList { apps: convert_all(caller.device.list_keys().await?.into_iter().filter(is_app_key)) }))
}

/// Adds an app key for some feeds, and returns its token.
#[utoipa::path(
    post,
    path = "/v1/apps",
    request_body = CreateAppRequest,
    responses((status = 200, body = CreateAppResponse))
)]
pub async fn add_app(
    caller: Caller,
    JsonBody(request): JsonBody<CreateAppRequest>,
) -> ApiResult<Json<CreateAppResponse>> {
    let (app, token) = caller.device.add_app(request.name, resolve_scope(&caller, &request.feeds).await?).await?;
    Ok(Json(CreateAppResponse { key: app.key.to_string(), token }))
}

/// Reads an app's request, so that the person can decide on it.
#[utoipa::path(
    post,
    path = "/v1/app-requests",
    request_body = TicketRequest,
    responses((status = 200, body = AppRequestDescription))
)]
pub async fn describe_app_request(
    caller: Caller,
    JsonBody(request): JsonBody<TicketRequest>,
) -> ApiResult<Json<AppRequestDescription>> {
    let request = AppRequest::decode(&request.ticket)?;
    let request = caller.device.call(move |node, _| node.check_app_request(&request).map(|()| request)).await?;
    Ok(Json(AppRequestDescription { key: request.key.to_string(), code: request.format_code(), name: request.name }))
}

/// Adds the key of an app's request for some feeds. It returns once the app has connected.
#[utoipa::path(
    post,
    path = "/v1/app-approvals",
    request_body = AppApprovalRequest,
    responses((status = 200, body = App))
)]
pub async fn approve_app(caller: Caller, JsonBody(request): JsonBody<AppApprovalRequest>) -> ApiResult<Json<App>> {
    let (app_request, scope) = (AppRequest::decode(&request.ticket)?, resolve_scope(&caller, &request.feeds).await?);
    let timeout = request.timeout_s.map_or(DEFAULT_APP_TIMEOUT, |seconds| Duration::from_secs(seconds.into()));
    let key = caller.device.approve_app(app_request, scope, timeout).await?;
    let info = caller.device.list_keys().await?.into_iter().find(|info| info.key == key);
    Ok(Json(info.ok_or(Error::from(AppError::UnknownKey { key }))?.into()))
}

async fn resolve_scope(caller: &Caller, feeds: &[String]) -> ApiResult<Vec<tangle_core::TangleId>> {
    let mut scope = BTreeSet::new();
    for feed in feeds {
        scope.extend(caller.resolve_tangles(feed).await?);
    }
    Ok(Vec::from_iter(scope))
}

/// Revokes an app's key, given the key or the app's name. Its token stops working, and the relays stop serving it.
#[utoipa::path(
    delete,
    path = "/v1/apps/{key}",
    params(("key" = String, Path)),
    responses((status = 200, body = KeyRevocationResponse))
)]
pub async fn revoke_app(caller: Caller, Path(key): Path<String>) -> ApiResult<Json<KeyRevocationResponse>> {
    let keys = caller.device.list_keys().await?;
    revoke_key(&caller, find_key("app", &key, keys.iter().filter(|info| is_app_key(info)))?, false).await
}

fn is_app_key(info: &KeyInfo) -> bool {
    info.level == tangle_core::KeyLevel::App
}

async fn group_by_feed(
    caller: &Caller,
    memberships: &[Membership],
    removed: &[Membership],
) -> ApiResult<Vec<FeedMembers>> {
    let mut feeds = Vec::new();
    for members in memberships.chunk_by(|first, second| first.feed == second.feed) {
        let feed = members[0].feed;
        feeds.push(FeedMembers {
            feed: feed.to_string(),
            feed_name: caller.device.call(move |node, _| node.find_feed_name(feed)).await?.unwrap_or_default(),
            members: describe_memberships(caller, feed, members).await?,
            removed_identities: list_identities(feed, removed),
        });
    }
    Ok(feeds)
}

async fn revoke_key(
    caller: &Caller,
    key: tangle_core::PublicKey,
    cascade: bool,
) -> ApiResult<Json<KeyRevocationResponse>> {
    let report = change_access(caller, AccessChange::RevokeKeys { keys: vec![key], is_cascading: cascade }).await?;
    let keys = caller.device.list_keys().await?;
    let added_keys = BTreeSet::from_iter(&report.added_keys);
    Ok(Json(KeyRevocationResponse {
        id: report.id.to_string(),
        key: key.to_string(),
        added_keys: convert_all(keys.into_iter().filter(|info| added_keys.contains(&info.key))),
        added_members: group_by_feed(caller, &report.added_members, &report.removed_members).await?,
        former_members: group_by_feed(caller, &report.former_members, &[]).await?,
        pending_notice_feeds: format_ids(&report.pending_notice_feeds),
        is_confirmed: report.is_confirmed,
        unreachable_homes: report.unreachable_homes.iter().cloned().collect(),
    }))
}
