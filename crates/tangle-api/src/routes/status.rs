//! The device's state, connections and diagnostics.

use std::time::Duration;

use axum::Json;
use tangle_core::NetworkTicket;
use tangle_device::DeviceNode;

use crate::caller::Caller;
use crate::convert::convert_all;
use crate::error::{ApiError, ApiResult};
use crate::extract::{JsonBody, Query};
use crate::limits::DEFAULT_CURRENT_TIMEOUT;
use crate::types::*;
use crate::warnings::describe_warning;

/// Returns the device's state. An app gets no tickets and no figures about other feeds.
#[utoipa::path(get, path = "/v1/status", params(StatusQuery), responses((status = 200, body = Status)))]
pub async fn get_status(caller: Caller, Query(query): Query<StatusQuery>) -> ApiResult<Json<Status>> {
    if query.wait == Some(StatusCondition::Current) {
        let timeout = query.timeout_s.map_or(DEFAULT_CURRENT_TIMEOUT, |seconds| Duration::from_secs(seconds.into()));
        caller.device.wait_until_current(timeout).await?;
    }
    let mut status = caller.device.get_status().await?;
    let (warnings, mut status) = (std::mem::take(&mut status.access_warnings), Status::from(status));
    if caller.app.is_none() && !warnings.is_empty() {
        let describe =
            |node: &mut _, _| Ok(warnings.into_iter().map(|warning| describe_warning(node, warning)).collect());
        status.access_warnings = caller.device.call(describe).await?;
    }
    let Some(app) = &caller.app else {
        let add_transfers = move |node: &mut DeviceNode, now| {
            let is_uploading = node.is_renaming()
                || node.is_updating_push()
                || node.is_uploading()
                || node.is_delivering_revocations();
            let transfers = Transfers {
                download: node.get_download_progress().into(),
                upload: node.get_upload_progress().into(),
                local: node.poll_local_progress().into(),
                completed_upload_count: node.poll_upload_round(),
            };
            Ok(Status {
                is_uploading,
                transfers,
                is_syncing_with_peers: !transfers.local.is_idle,
                peer_interruption_number: node.get_peer_interruption_number(),
                peer_version_error: node.find_peer_version_error(now),
                ..status
            })
        };
        return Ok(Json(caller.device.call(add_transfers).await?));
    };
    let scope = caller.get_scope().unwrap_or_default();
    let count_unsaved =
        move |node: &mut DeviceNode, _| Ok(scope.iter().map(|feed| node.count_unsaved_posts(feed)).sum());
    let unsaved_count = caller.device.call(count_unsaved).await?;
    Ok(Json(Status {
        identity: status.identity,
        key: app.key.to_string(),
        level: Some(KeyLevel::App),
        name: status.name,
        is_revoked: status.is_revoked,
        has_network: status.has_network,
        is_online: status.is_online,
        is_connected: status.is_connected,
        is_current: status.is_current,
        unsaved_count,
        ..Status::default()
    }))
}

/// Opens or closes the relay connections. Direct sync keeps working.
#[utoipa::path(put, path = "/v1/network", request_body = NetworkRequest, responses((status = 200, body = Status)))]
pub async fn set_network(caller: Caller, JsonBody(request): JsonBody<NetworkRequest>) -> ApiResult<Json<Status>> {
    if let Some(ticket) = request.ticket {
        caller.device.set_network(ticket.parse::<NetworkTicket>().map_err(ApiError::invalid_input)?).await?;
    }
    if let Some(is_background) = request.is_background {
        caller.device.set_background(is_background).await?;
    }
    caller.device.set_online(request.is_online).await?;
    get_status(caller, Query(StatusQuery::default())).await
}

/// Changes the person's display name in all feeds. Beyond 64 feeds, and in large ones, it follows in the background.
#[utoipa::path(put, path = "/v1/profile", request_body = NameRequest, responses((status = 200, body = IdResponse)))]
pub async fn set_profile(caller: Caller, JsonBody(request): JsonBody<NameRequest>) -> ApiResult<Json<IdResponse>> {
    Ok(Json(caller.device.set_display_name(request.name).await?.into()))
}

/// Syncs directly with another device, and returns once both have committed.
#[utoipa::path(post, path = "/v1/sync", request_body = SyncRequest, responses((status = 200, body = SyncResponse)))]
pub async fn sync_with_peer(caller: Caller, JsonBody(request): JsonBody<SyncRequest>) -> ApiResult<Json<SyncResponse>> {
    let report = match request.recovery_phrase {
        Some(phrase) => caller.device.sync_with_phrase(&request.peer, &phrase.parse()?).await?,
        None => caller.device.sync_with_peer(&request.peer).await?,
    };
    Ok(Json(report.into()))
}

/// Checks the keys, the disk, the clock, the relays and the outbox.
#[cfg(unix)]
#[utoipa::path(get, path = "/v1/doctor", responses((status = 200, body = DoctorReport)))]
pub async fn run_checks(caller: Caller) -> ApiResult<Json<DoctorReport>> {
    Ok(Json(DoctorReport { checks: convert_all(caller.device.run_checks().await?) }))
}

/// Repairs the store, and lists the unsaved posts whose ancestor damage has destroyed. It publishes or discards those that
/// the request names.
#[cfg(unix)]
#[utoipa::path(post, path = "/v1/repairs", request_body = Option<RepairRequest>, responses((status = 200, body = RepairResponse)))]
pub async fn repair_posts(
    caller: Caller,
    JsonBody(request): JsonBody<RepairRequest>,
) -> ApiResult<Json<RepairResponse>> {
    let parse_selection = |field, ids: &[String]| {
        let named_ids = ids.iter().filter(|id| *id != "all").map(|id| super::changes::parse_id(field, id));
        ApiResult::Ok((named_ids.collect::<ApiResult<_>>()?, ids.iter().any(|id| id == "all")))
    };
    let (resent_posts, resends_all) = parse_selection("resend", &request.resend)?;
    let (discarded_posts, discards_all) = parse_selection("discard", &request.discard)?;
    let request = tangle_device::RepairRequest { resent_posts, resends_all, discarded_posts, discards_all };
    if let Some(id) = request.resent_posts.intersection(&request.discarded_posts).next() {
        return Err(ApiError::invalid_input(format!("both resend and discard have the ID {id}")));
    }
    let report = caller.device.repair_posts(request).await?;
    let convert_draft = |draft: tangle_device::Draft| Draft {
        id: draft.post.to_string(),
        feed: draft.feed.to_string(),
        file_names: draft.list_file_names(),
        text: draft.text,
        reply_to: draft.reply_to.map(|id| id.to_string()),
        edited_post: draft.edited_post.map(|id| id.to_string()),
        error: draft.error,
    };
    let convert_action = |tangle_device::LostAction { post, feed, kind, targets, .. }| LostAction {
        id: post.to_string(),
        feed: feed.to_string(),
        kind: kind.into(),
        targets,
    };
    let resent_posts = report.resent_posts.iter();
    Ok(Json(RepairResponse {
        drafts: report.drafts.into_iter().map(convert_draft).collect(),
        lost_actions: report.lost_actions.into_iter().map(convert_action).collect(),
        resent_drafts: resent_posts
            .map(|(id, post)| ResentDraft { id: id.to_string(), post: post.to_string() })
            .collect(),
        followed_feeds: report.followed_feeds.iter().map(ToString::to_string).collect(),
    }))
}
