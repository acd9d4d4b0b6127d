//! Reviewing and undoing the changes of revoked keys and admins.

use std::fmt::Display;
use std::str::FromStr;

use axum::Json;
use tangle_device::view::{self, ChangeFilter};

use crate::caller::Caller;
use crate::convert::{convert_all, format_ids};
use crate::error::{ApiError, ApiResult};
use crate::extract::{JsonBody, Query};
use crate::types::*;

/// The greatest integer that JavaScript represents exactly.
const MAX_SINCE_MS: u64 = (1 << 53) - 1;

/// Lists the edits, deletions and hidings by revoked keys and admins that are in effect and that this person may undo.
#[utoipa::path(get, path = "/v1/revoked-changes", params(RevokedChangeQuery), responses((status = 200, body = RevokedChangeList)))]
pub async fn list_revoked_changes(
    caller: Caller,
    Query(query): Query<RevokedChangeQuery>,
) -> ApiResult<Json<RevokedChangeList>> {
    if query.since > Some(MAX_SINCE_MS) {
        return Err(ApiError::invalid_input(format!("since exceeds {MAX_SINCE_MS}; it is in Unix milliseconds")));
    }
    let (mut feeds, mut person) = (vec![None], query.person);
    if let Some(query) = query.feed {
        let feed = caller.resolve_feed(&query).await?;
        feeds = caller.resolve_tangles(&query).await?.into_iter().map(Some).collect();
        person = caller.resolve_people(feed, Vec::from_iter(person)).await?.pop();
    }
    let filter = ChangeFilter {
        feed: None,
        key: query.key.map(|key| parse_id("key", &key)).transpose()?,
        identity: person.map(|person| parse_id("person", &person)).transpose()?,
        since_ms: query.since,
    };
    let (mut changes, mut total_count, mut unsynced_feeds) = (Vec::new(), 0, Vec::new());
    for feed in feeds {
        unsynced_feeds.extend(format_ids(&caller.device.sync_feeds_for_undo(feed).await?));
        let filter = ChangeFilter { feed, ..filter };
        let list_changes = move |node: &mut tangle_device::DeviceNode, now| {
            let count = node.list_revoked_changes(now, &ChangeFilter { since_ms: Some(0), ..filter })?.len();
            Ok((if count > 0 { node.list_revoked_changes(now, &filter)? } else { Vec::new() }, count))
        };
        let (listed_changes, count) = caller.device.call(list_changes).await?;
        changes.extend(listed_changes);
        total_count += count;
    }
    let earlier_change_count = total_count.saturating_sub(changes.len()) as u64;
    let (disputed_changes, changes): (Vec<_>, Vec<_>) =
        changes.into_iter().partition(|change| change.is_disputed && filter.key.is_none());
    let (changes, disputed_changes) = (convert_all(changes), convert_all(disputed_changes));
    Ok(Json(RevokedChangeList { changes, disputed_changes, earlier_change_count, unsynced_feeds }))
}

/// Undoes changes by signing new ones: all of them or none, except those whose earlier texts or files are unreachable.
#[utoipa::path(post, path = "/v1/reversals", request_body = ReversalRequest, responses((status = 200, body = Reversal)))]
pub async fn undo_changes(caller: Caller, JsonBody(request): JsonBody<ReversalRequest>) -> ApiResult<Json<Reversal>> {
    let ids = request.ids.iter().map(|id| parse_id("ids", id)).collect::<ApiResult<Vec<_>>>()?;
    let report = caller.device.undo_changes(ids).await?;
    Ok(Json(Reversal {
        change_count: report.value_count as u64,
        missing_text_count: report.absent_posts.len() as u64,
        missing_file_count: report.missing_file_count as u64,
        has_remaining_edits: !report.absent_texts.is_empty(),
        remaining_ids: format_ids(&report.deferred_ids),
    }))
}

/// Confirms the deletions and removals among the changes, whose texts are otherwise retained without a time limit.
#[utoipa::path(post, path = "/v1/confirmations", request_body = ReversalRequest, responses((status = 200, body = Confirmation)))]
pub async fn confirm_changes(
    caller: Caller,
    JsonBody(request): JsonBody<ReversalRequest>,
) -> ApiResult<Json<Confirmation>> {
    let ids = request.ids.iter().map(|id| parse_id("ids", id)).collect::<ApiResult<Vec<_>>>()?;
    let change_count = caller.device.call_and_commit(move |node, now| node.confirm_changes(now, &ids)).await?;
    Ok(Json(Confirmation { change_count: change_count as u64 }))
}

pub(super) fn parse_id<T: FromStr<Err: Display>>(field: &str, text: &str) -> ApiResult<T> {
    text.trim()
        .parse()
        .map_err(|error| ApiError::invalid_input(format!("{field} has the invalid ID {text:?}: {error}")))
}

impl From<view::RevokedChange> for RevokedChange {
    fn from(change: view::RevokedChange) -> Self {
        Self {
            id: change.id.to_string(),
            feed: change.feed.to_string(),
            target: change.target.to_string(),
            kind: change.kind.into(),
            identity: change.identity.to_string(),
            author_name: change.author_name,
            key: change.key.to_string(),
            timestamp: change.timestamp,
            concurrent_with_revocation: change.is_concurrent_with_revocation,
        }
    }
}
