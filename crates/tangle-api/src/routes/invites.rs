//! Invites to a feed, and joining with one.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use tangle_device::{ErrorKind, InviteOptions};

use crate::caller::Caller;
use crate::convert::convert_all;
use crate::error::{ApiError, ApiResult};
use crate::extract::{JsonBody, Path};
use crate::types::*;

/// Creates a code that takes a newcomer to the network, the feed and a role.
#[utoipa::path(
    post,
    path = "/v1/feeds/{feed}/invites",
    params(("feed" = String, Path)),
    request_body = Option<CreateInviteRequest>,
    responses((status = 200, body = Invite))
)]
pub async fn create_invite(
    caller: Caller,
    Path(feed): Path<String>,
    JsonBody(request): JsonBody<CreateInviteRequest>,
) -> ApiResult<Json<Invite>> {
    let defaults = InviteOptions::default();
    let options = InviteOptions {
        role: request.role.map_or(defaults.role, Into::into),
        lifetime: request.expires_in_s.map_or(defaults.lifetime, Duration::from_secs),
        max_use_count: request.max_use_count.unwrap_or(defaults.max_use_count),
        needs_approval: request.needs_approval.unwrap_or(defaults.needs_approval),
    };
    Ok(Json(caller.device.invite_to_feed(caller.resolve_feed(&feed).await?, options).await?.into()))
}

/// Lists the invites to a feed: all for an admin, and otherwise the person's own.
#[utoipa::path(
    get,
    path = "/v1/feeds/{feed}/invites",
    params(("feed" = String, Path)),
    responses((status = 200, body = InviteList))
)]
pub async fn list_invites(caller: Caller, Path(feed): Path<String>) -> ApiResult<Json<InviteList>> {
    let mut invites = Vec::new();
    for tangle in caller.resolve_tangles(&feed).await? {
        invites.extend(caller.device.list_feed_invites(tangle).await?);
    }
    Ok(Json(InviteList { invites: convert_all(invites) }))
}

/// Withdraws an invite, given its ID or its ticket.
#[utoipa::path(
    delete,
    path = "/v1/feeds/{feed}/invites/{id}",
    params(("feed" = String, Path), ("id" = String, Path)),
    responses((status = 204))
)]
pub async fn withdraw_invite(caller: Caller, Path((feed, id)): Path<(String, String)>) -> ApiResult<StatusCode> {
    let mut result = Ok(());
    for tangle in caller.resolve_tangles(&feed).await? {
        result = caller.device.withdraw_feed_invite(tangle, id.clone()).await;
        if !result.as_ref().is_err_and(|error| matches!(error.get_kind(), ErrorKind::NotFound | ErrorKind::Forbidden)) {
            break;
        }
    }
    Ok(result.map(|()| StatusCode::NO_CONTENT)?)
}

/// Follows an invite's feed and asks its admins for the role. A refusal within `timeout_s` is a 409.
#[utoipa::path(post, path = "/v1/joins", request_body = TicketRequest, responses((status = 200, body = Join)))]
pub async fn join_feed(caller: Caller, JsonBody(request): JsonBody<TicketRequest>) -> ApiResult<Json<Join>> {
    Ok(Json(caller.device.join_feed(&request.ticket, request.get_timeout()).await?.into()))
}

/// Lists this device's requests to join.
#[utoipa::path(get, path = "/v1/joins", responses((status = 200, body = JoinList)))]
pub async fn list_joins(caller: Caller) -> ApiResult<Json<JoinList>> {
    Ok(Json(JoinList { joins: convert_all(caller.device.list_joins().await?) }))
}

/// Forgets a request to join that has ended, given its feed's ID.
#[utoipa::path(delete, path = "/v1/joins/{feed}", params(("feed" = String, Path)), responses((status = 204)))]
pub async fn dismiss_join(caller: Caller, Path(feed): Path<String>) -> ApiResult<StatusCode> {
    let feed =
        feed.parse().map_err(|error| ApiError::invalid_input(format!("`feed` is not the ID of a feed: {error}")))?;
    caller.device.dismiss_join(feed).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Encodes a ticket as a QR code.
#[utoipa::path(post, path = "/v1/qr-codes", request_body = TicketRequest, responses((status = 200, body = QrCode)))]
pub async fn create_qr_code(JsonBody(request): JsonBody<TicketRequest>) -> ApiResult<Json<QrCode>> {
    Ok(Json(QrCode::encode(&request.ticket).map_err(ApiError::too_large)?))
}

impl QrCode {
    /// Fails if `ticket` is too long.
    pub fn encode(ticket: &str) -> Result<Self, String> {
        // Tickets ignore case, and capitals fit the denser alphanumeric mode.
        let code = qrcode::QrCode::with_error_correction_level(ticket.to_ascii_uppercase(), qrcode::EcLevel::L)
            .map_err(|error| format!("the ticket does not fit in a QR code: {error}"))?;
        let format_row = |row: &[qrcode::Color]| row.iter().map(|color| color.select('1', '0')).collect();
        Ok(Self { rows: code.to_colors().chunks(code.width()).map(format_row).collect() })
    }
}
