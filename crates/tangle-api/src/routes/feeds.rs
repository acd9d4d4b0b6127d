//! Creating, following and inspecting feeds.

use axum::Json;
use axum::http::StatusCode;
use tangle_core::{PostFormat, TangleId};
use tangle_device::DeviceNode;

use crate::caller::{Caller, list_visible_feeds};
use crate::convert::format_ids;
use crate::error::{ApiError, ApiResult};
use crate::extract::{JsonBody, Path, Query};
use crate::limits::{MAX_PREVIEW_CHARACTERS, MAX_PREVIEWED_FEED_COUNT};
use crate::types::*;

/// Creates a feed, members-only by default.
#[utoipa::path(
    post,
    path = "/v1/feeds",
    request_body = CreateFeedRequest,
    responses((status = 200, body = IdResponse))
)]
pub async fn create_feed(
    caller: Caller,
    JsonBody(request): JsonBody<CreateFeedRequest>,
) -> ApiResult<Json<IdResponse>> {
    let format = request.format.map_or(Ok(PostFormat::default()), PostFormat::try_from);
    let format = format.map_err(|error| ApiError::invalid_input(error.to_string()))?;
    Ok(Json(
        caller.device.create_feed_in_format(request.name, request.is_public.unwrap_or(false), format).await?.into(),
    ))
}

/// Lists the followed feeds by name.
#[utoipa::path(get, path = "/v1/feeds", params(FeedListQuery), responses((status = 200, body = FeedList)))]
pub async fn list_feeds(caller: Caller, Query(query): Query<FeedListQuery>) -> ApiResult<Json<FeedList>> {
    let scope = caller.get_scope();
    let describe_feeds = move |node: &mut DeviceNode| {
        let mut feeds = list_visible_feeds(node, scope.as_deref());
        // A preview opens its feed's graph, which the other figures do not.
        feeds.sort_by_cached_key(|feed| std::cmp::Reverse(node.get_store().get_last_arrival(feed)));
        let feeds = feeds.into_iter().enumerate();
        feeds.map(|(index, feed)| describe_feed(node, feed, index < MAX_PREVIEWED_FEED_COUNT)).collect()
    };
    caller.device.confirm_gateway().await?;
    let feeds: Vec<Feed> = caller.device.read_committed(describe_feeds).await?;
    let mut feeds = Vec::from_iter(feeds.into_iter().map(|feed| redact_read_state(&caller, feed)));
    feeds.sort_by_cached_key(|feed| (feed.name.to_lowercase(), feed.id.clone()));
    let unfollowed_feeds = match query.include_unfollowed {
        Some(true) if caller.app.is_none() => caller.device.call(|node, _| node.describe_unfollowed_feeds()).await?,
        _ => Vec::new(),
    };
    let unfollowed_feeds =
        unfollowed_feeds.into_iter().map(|(id, name)| UnfollowedFeed { id: id.to_string(), name }).collect();
    Ok(Json(FeedList { feeds, unfollowed_feeds }))
}

/// Returns a feed's state.
#[utoipa::path(get, path = "/v1/feeds/{feed}", params(("feed" = String, Path)), responses((status = 200, body = Feed)))]
pub async fn get_feed(caller: Caller, Path(feed): Path<String>) -> ApiResult<Json<Feed>> {
    let feed = caller.resolve_feed(&feed).await?;
    let describe = move |node: &mut DeviceNode| describe_feed(node, feed, true);
    caller.device.confirm_gateway().await?;
    Ok(Json(redact_read_state(&caller, caller.device.read_committed(describe).await?)))
}

/// The person's read marker and muting are in no app's scope.
fn redact_read_state(caller: &Caller, feed: Feed) -> Feed {
    if caller.app.is_some() { Feed { unread_count: 0, is_muted: false, ..feed } } else { feed }
}

/// Changes a feed's name or description for all members, or its muting on all of the person's devices.
#[utoipa::path(
    patch,
    path = "/v1/feeds/{feed}",
    params(("feed" = String, Path)),
    request_body = Option<ChangeFeedRequest>,
    responses((status = 200, body = Feed))
)]
pub async fn change_feed(
    caller: Caller,
    Path(feed): Path<String>,
    JsonBody(request): JsonBody<ChangeFeedRequest>,
) -> ApiResult<Json<Feed>> {
    let feed = caller.resolve_feed(&feed).await?;
    let ChangeFeedRequest { is_muted, name, description } = request;
    if name.is_some() || description.is_some() {
        let is_cleared = description.as_deref() == Some("");
        caller.device.call_and_commit(move |node, now| node.describe_feed(now, feed, name, description)).await?;
        // A successor without a description shows its predecessor's.
        let clear_predecessor = move |node: &mut DeviceNode, now| match node.list_feed_tangles(feed)[..] {
            [predecessor, _] if is_cleared => node.describe_feed(now, predecessor, None, Some(String::new())),
            _ => Ok(()),
        };
        caller.device.call_and_commit(clear_predecessor).await?;
    }
    if let Some(is_muted) = is_muted {
        let set_muted = move |node: &mut DeviceNode, _| {
            node.list_feed_tangles(feed).into_iter().try_for_each(|tangle| node.set_muted(tangle, is_muted))
        };
        caller.device.call_and_commit(set_muted).await?;
    }
    get_feed(caller, Path(feed.to_string())).await
}

/// Follows a feed on all of the person's devices. It works offline and before a grant.
#[utoipa::path(
    put,
    path = "/v1/feeds/{feed}/subscription",
    params(("feed" = String, Path)),
    responses((status = 200, body = Feed))
)]
pub async fn follow_feed(caller: Caller, Path(feed): Path<String>) -> ApiResult<Json<Feed>> {
    let feed = caller.resolve_feed(&feed).await?;
    for tangle in caller.device.get_successors().list_tangles(feed).into_iter().rev() {
        caller.device.follow_feed(tangle).await?;
    }
    get_feed(caller, Path(feed.to_string())).await
}

/// Stops following a feed on all of the person's devices, and keeps the role.
#[utoipa::path(
    delete,
    path = "/v1/feeds/{feed}/subscription",
    params(("feed" = String, Path)),
    responses((status = 204))
)]
pub async fn unfollow_feed(caller: Caller, Path(feed): Path<String>) -> ApiResult<StatusCode> {
    for tangle in caller.resolve_tangles(&feed).await? {
        caller.device.unfollow_feed(tangle).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Gives up the person's role and stops following.
#[utoipa::path(post, path = "/v1/feeds/{feed}/leave", params(("feed" = String, Path)), responses((status = 204)))]
pub async fn leave_feed(caller: Caller, Path(feed): Path<String>) -> ApiResult<StatusCode> {
    caller.device.leave_feed(caller.resolve_feed(&feed).await?).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Converts an own feed to the experimental post format 2. The feed gets a new ID, and the earlier one keeps working.
#[utoipa::path(
    post,
    path = "/v1/feeds/{feed}/conversion",
    params(("feed" = String, Path)),
    responses((status = 200, body = Feed))
)]
pub async fn convert_feed(caller: Caller, Path(feed): Path<String>) -> ApiResult<Json<Feed>> {
    let successor = caller.device.convert_feed(caller.resolve_feed(&feed).await?).await?;
    get_feed(caller, Path(successor.to_string())).await
}

/// Lists the IDs of the first 1,000 unread posts, in arrival order.
#[utoipa::path(get, path = "/v1/feeds/{feed}/read-marker", params(("feed" = String, Path)), responses((status = 200, body = IdsResponse)))]
pub async fn list_unread_posts(caller: Caller, Path(feed): Path<String>) -> ApiResult<Json<IdsResponse>> {
    let feed = caller.resolve_feed(&feed).await?;
    let ids =
        caller.device.call(move |node, _| node.get_feed(feed).and_then(|_| node.list_unread_feed_posts(feed))).await?;
    Ok(Json(IdsResponse { ids: format_ids(&ids) }))
}

/// Marks the feed's posts as read on all of the person's devices.
#[utoipa::path(put, path = "/v1/feeds/{feed}/read-marker", params(("feed" = String, Path), ReadMarkerQuery), responses((status = 204)))]
pub async fn mark_read(
    caller: Caller,
    Path(feed): Path<String>,
    Query(query): Query<ReadMarkerQuery>,
) -> ApiResult<StatusCode> {
    let feed = caller.resolve_feed(&feed).await?;
    let last_id = query.through.map(|id| id.parse()).transpose();
    let last_id = last_id.map_err(|error| ApiError::invalid_input(format!("through is not a post ID: {error}")))?;
    let move_marker = move |node: &mut DeviceNode, _| {
        node.get_feed(feed)?;
        node.mark_feed_read(feed, last_id)
    };
    caller.device.call_and_commit(move_marker).await?;
    Ok(StatusCode::NO_CONTENT)
}

fn describe_feed(node: &mut DeviceNode, feed: TangleId, has_preview: bool) -> tangle_device::Result<Feed> {
    let (overview, tangles) = (node.get_feed_overview(feed)?, node.list_feed_tangles(feed));
    let (mut held_count, mut missing_count) = (0, 0);
    for tangle in &tangles {
        held_count += node.get_store_mut().get_held_count(tangle)? as u64;
        missing_count += node.count_missing_texts(*tangle)?;
    }
    let last_post = if has_preview && overview.post_count > 0 { node.find_last_feed_post(feed)? } else { None };
    Ok(Feed {
        id: feed.to_string(),
        name: node.get_feed_title(feed)?.unwrap_or_default(),
        peer: node.find_peer(feed)?.map(|peer| peer.to_string()),
        has_ended: node.has_conversation_ended(feed)?,
        description: overview.profile.description,
        pinned_posts: format_ids(&overview.profile.pinned_posts),
        role: overview.role.map(Into::into),
        is_removed: overview.is_removed,
        is_public: overview.is_public.unwrap_or(false),
        format: overview.format.map(Into::into),
        predecessor: node.get_successors().find_predecessor(&feed).map(|predecessor| predecessor.to_string()),
        is_followed: node.is_feed_followed(&feed),
        post_count: overview.post_count,
        unread_count: overview.unread_count,
        is_muted: node.is_feed_muted(feed),
        last_post: last_post.map(|post| PostPreview {
            id: post.id.to_string(),
            identity: post.identity.to_string(),
            author_name: post.author_name,
            timestamp: post.timestamp,
            text: post.text.chars().take(MAX_PREVIEW_CHARACTERS).collect(),
            state: post.state.into(),
            attachment_count: post.attachments.len(),
        }),
        held_count,
        missing_count,
        backlog_count: tangles.iter().map(|tangle| node.get_backlog_count(tangle)).sum(),
        last_arrival: tangles.iter().map(|tangle| node.get_store().get_last_arrival(tangle)).fold(0, u64::max),
        head_count: overview.head_count,
        digest: overview.digest,
        has_newest_page: node.has_newest_page(&feed),
        is_current: node.is_feed_current(feed),
    })
}
