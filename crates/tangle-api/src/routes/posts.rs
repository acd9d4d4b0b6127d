//! Publishing, reading and changing posts.

use std::time::Duration;

use axum::Json;
use axum::http::HeaderMap;
use tangle_core::{EncryptedAttachments, PostId, TangleId};
use tangle_device::view::{PageCursor, PostChange, RenderedPost, encode_message};
use tangle_device::{DeviceNode, PublishRequest, TypedData};

use crate::caller::Caller;
use crate::convert::{convert_all, format_ids};
use crate::error::{ApiError, ApiResult};
use crate::extract::{JsonBody, Path, Query};
use crate::limits::*;
use crate::types::*;

/// Publishes a post, and returns it once it is on the device's disk.
#[utoipa::path(
    post,
    path = "/v1/feeds/{feed}/posts",
    params(("feed" = String, Path), CreatePostQuery, ("Idempotency-Key" = Option<String>, Header, nullable = false)),
    request_body = CreatePostRequest,
    responses((status = 200, body = Post))
)]
pub async fn create_post(
    caller: Caller,
    Path(feed): Path<String>,
    Query(query): Query<CreatePostQuery>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<CreatePostRequest>,
) -> ApiResult<Json<Post>> {
    let feed = caller.resolve_feed(&feed).await?;
    publish_post(&caller, feed, &query, &headers, request, None).await
}

/// Publishes up to 1,000 posts: all of them or none.
#[utoipa::path(
    post,
    path = "/v1/feeds/{feed}/posts/batch",
    params(("feed" = String, Path), CreatePostQuery, ("Idempotency-Key" = Option<String>, Header, nullable = false)),
    request_body = CreatePostBatchRequest,
    responses((status = 200, body = IdsResponse))
)]
pub async fn create_post_batch(
    caller: Caller,
    Path(feed): Path<String>,
    Query(query): Query<CreatePostQuery>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<CreatePostBatchRequest>,
) -> ApiResult<Json<IdsResponse>> {
    let feed = caller.resolve_feed(&feed).await?;
    let post_count = request.posts.len();
    if post_count > MAX_BATCH_POST_COUNT {
        return Err(ApiError::too_large(format!(
            "posts has {post_count} entries; the limit is {MAX_BATCH_POST_COUNT}"
        )));
    }
    Ok(Json(IdsResponse {
        ids: format_ids(&publish_posts(&caller, feed, &query, &headers, request.posts, None).await?.1),
    }))
}

/// Lists content posts in display order.
#[utoipa::path(
    get,
    path = "/v1/feeds/{feed}/posts",
    params(("feed" = String, Path), PostPageQuery),
    responses((status = 200, body = PostPage))
)]
pub async fn list_posts(
    caller: Caller,
    Path(feed): Path<String>,
    Query(query): Query<PostPageQuery>,
) -> ApiResult<Json<PostPage>> {
    let feed = caller.resolve_feed(&feed).await?;
    let cursor = parse_cursor(&query)?;
    let limit = query.limit.unwrap_or(DEFAULT_PAGE_POST_COUNT) as usize;
    let omits_purged = query.omit_purged.unwrap_or(false);
    let list_page = move |node: &mut DeviceNode| node.list_feed_posts(feed, cursor, limit, omits_purged);
    let is_app = caller.app.is_some();
    let read_page = move |node: &mut DeviceNode| if is_app { node.read_for_app(list_page) } else { list_page(node) };
    if let PageCursor::Before(before) = cursor {
        caller.device.fetch_page(feed, before, limit).await?;
    }
    let mut page = caller.device.read_committed(read_page).await?;
    if caller.device.fetch_evicted_texts(&page.posts).await? {
        page = caller.device.read_committed(read_page).await?;
    }
    let (has_previous, has_next) = match cursor {
        PageCursor::After(start) => (start.is_some(), page.has_more),
        PageCursor::Before(start) => (page.has_more, start.is_some()),
    };
    Ok(Json(PostPage {
        previous: page.posts.first().filter(|_| has_previous).map(|post| post.id.to_string()),
        next: page.posts.last().filter(|_| has_next).map(|post| post.id.to_string()),
        posts: convert_all(page.posts),
        event_cursor: page.sequence.to_string(),
        last_arrived_id: page.last_arrived_id.map(|id| id.to_string()),
    }))
}

/// Returns a post of any kind, with its verdict.
#[utoipa::path(
    get,
    path = "/v1/posts/{id}",
    params(("id" = String, Path)),
    responses((status = 200, body = PostDetail))
)]
pub async fn get_post(caller: Caller, Path(id): Path<String>) -> ApiResult<Json<PostDetail>> {
    let (tangle, id) = caller.resolve_post(id).await?;
    Ok(Json(read_post(&caller, tangle, id).await?))
}

/// Replaces the text of an own post.
#[utoipa::path(
    patch,
    path = "/v1/posts/{id}",
    params(("id" = String, Path), ("Idempotency-Key" = Option<String>, Header, nullable = false)),
    request_body = EditPostRequest,
    responses((status = 200, body = Post))
)]
pub async fn edit_post(
    caller: Caller,
    Path(id): Path<String>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<EditPostRequest>,
) -> ApiResult<Json<Post>> {
    let Some(idempotency_key) = parse_idempotency_key(&headers)? else {
        return change_post(&caller, id, PostChange::Edit { text: request.text }).await;
    };
    let (feed, id) = caller.resolve_post(id).await?;
    caller.device.edit_post_once(feed, id, request.text, caller.get_app_key(), idempotency_key).await?;
    Ok(Json(read_post(&caller, feed, id).await?.post))
}

/// Erases the text, the edits and the attachments of an own post.
#[utoipa::path(delete, path = "/v1/posts/{id}", params(("id" = String, Path)), responses((status = 200, body = ErasedPost)))]
pub async fn delete_post(caller: Caller, Path(id): Path<String>) -> ApiResult<Json<ErasedPost>> {
    erase_post(&caller, id, PostChange::Delete).await
}

/// Erases any post. It requires the role `admin`. Setting the post's visibility to not hidden undoes it.
#[utoipa::path(post, path = "/v1/posts/{id}/removals", params(("id" = String, Path)), responses((status = 200, body = ErasedPost)))]
pub async fn remove_post(caller: Caller, Path(id): Path<String>) -> ApiResult<Json<ErasedPost>> {
    erase_post(&caller, id, PostChange::Remove).await
}

/// Undoes the deletion of an own post. It first fetches the text and the files, and fails if no retained copy is reachable.
#[utoipa::path(post, path = "/v1/posts/{id}/restorations", params(("id" = String, Path)), responses((status = 200, body = Post)))]
pub async fn restore_post(caller: Caller, Path(id): Path<String>) -> ApiResult<Json<Post>> {
    change_post(&caller, id, PostChange::Restore).await
}

/// Hides a post or shows it again. It requires the role `admin`.
#[utoipa::path(
    put,
    path = "/v1/posts/{id}/visibility",
    params(("id" = String, Path)),
    request_body = VisibilityRequest,
    responses((status = 200, body = Post))
)]
pub async fn set_visibility(
    caller: Caller,
    Path(id): Path<String>,
    JsonBody(request): JsonBody<VisibilityRequest>,
) -> ApiResult<Json<Post>> {
    change_post(&caller, id, PostChange::SetHidden { is_hidden: request.is_hidden }).await
}

pub(super) async fn publish_post(
    caller: &Caller,
    feed: TangleId,
    query: &CreatePostQuery,
    headers: &HeaderMap,
    post: CreatePostRequest,
    attachments: Option<EncryptedAttachments>,
) -> ApiResult<Json<Post>> {
    Ok(Json(match publish_posts(caller, feed, query, headers, vec![post], attachments).await? {
        (_, _, Some(deleted_post)) => deleted_post.into(),
        (tangle, ids, None) => read_post(caller, tangle, ids[0]).await?.post,
    }))
}

/// Returns the tangle of the posts, and their IDs. It also returns the first post if the request is a repetition, and the device has deleted `feed`.
async fn publish_posts(
    caller: &Caller,
    feed: TangleId,
    query: &CreatePostQuery,
    headers: &HeaderMap,
    posts: Vec<CreatePostRequest>,
    attachments: Option<EncryptedAttachments>,
) -> ApiResult<(TangleId, Vec<PostId>, Option<RenderedPost>)> {
    let (idempotency_key, app_key) = (parse_idempotency_key(headers)?, caller.get_app_key());
    let mut bodies = Vec::with_capacity(posts.len());
    for post in posts {
        let reply_to = match post.reply_to {
            Some(id) => Some(caller.device.call(move |node, _| resolve_reply_target(node, feed, &id)).await?),
            None => None,
        };
        bodies.push(match (post.data_type, post.data) {
            (None, None) => encode_message(post.text, reply_to)?,
            (None, Some(_)) => return Err(ApiError::invalid_input("data needs type")),
            (Some(_), _) if post.text.trim().is_empty() => {
                return Err(ApiError::invalid_input(
                    "a post with type needs text, which other readers see in place of data",
                ));
            }
            (Some(data_type), data) => TypedData::new(data_type, data.unwrap_or_default())?
                .encode_body(&encode_message(post.text, reply_to)?)?,
        });
    }
    let request = PublishRequest { bodies, attachments, idempotency_key, app_key, ..PublishRequest::default() };
    let repeated_request = request.idempotency_key.is_some().then(|| request.clone());
    let ids = caller.device.publish(feed, request).await?;
    let (tangle, deleted_post) = match repeated_request {
        Some(request) => {
            let find_result = move |node: &mut DeviceNode, _| {
                let tangle = node.resolve_request_tangle(feed, &request);
                Ok((tangle, node.render_deleted_result(tangle, &request)?))
            };
            caller.device.call(find_result).await?
        }
        None => (feed, None),
    };
    if deleted_post.is_some() {
        return Ok((tangle, ids, deleted_post));
    }
    if query.wait == Some(WaitCondition::Saved) {
        let timeout = query.timeout_s.map_or(DEFAULT_SAVE_TIMEOUT, |seconds| Duration::from_secs(seconds.into()));
        if let Some(id) = caller.device.wait_until_all_saved(tangle, ids.clone(), timeout).await? {
            let detail = format!("post {id} is on this device, but lacks two receipts after {} s", timeout.as_secs());
            return Err(ApiError::timed_out(detail)
                .with_hint("the device keeps sending it, so do not post it again; `tangle status` names the cause"));
        }
    }
    Ok((tangle, ids, None))
}

/// A whole ID needs no lookup in a deleted `feed`, where only a repeated request can succeed.
fn resolve_reply_target(node: &mut DeviceNode, feed: TangleId, query: &str) -> tangle_device::Result<PostId> {
    match query.trim().parse() {
        Ok(id) if !node.is_feed_followed(&feed) && !node.get_store().contains_tangle(&feed) => Ok(id),
        _ => Ok(node.find_post(query, Some(&node.list_feed_tangles(feed)))?.1),
    }
}

async fn change_post(caller: &Caller, id: String, change: PostChange) -> ApiResult<Json<Post>> {
    let (feed, id) = caller.resolve_post(id).await?;
    caller.device.change_post(feed, id, change, caller.get_app_key()).await?;
    Ok(Json(read_post(caller, feed, id).await?.post))
}

async fn erase_post(caller: &Caller, id: String, change: PostChange) -> ApiResult<Json<ErasedPost>> {
    let copies = caller.device.call(|node, _| Ok(node.list_remaining_copies())).await?;
    let remaining_copies = copies
        .into_iter()
        .map(|(holder, period)| RemainingCopy {
            holder: holder.into(),
            retention_s: period.map(|period| period.as_secs()),
        })
        .collect();
    Ok(Json(ErasedPost { post: change_post(caller, id, change).await?.0, remaining_copies }))
}

pub(super) async fn read_post(caller: &Caller, tangle: TangleId, id: PostId) -> ApiResult<PostDetail> {
    let read_detail = move |node: &mut DeviceNode| node.get_post(tangle, id);
    let detail = caller.device.read_committed(read_detail).await?;
    if let Some((post, _)) = &detail.stored
        && caller.device.fetch_evicted_texts(std::slice::from_ref(post)).await?
    {
        return Ok(caller.device.read_committed(read_detail).await?.into());
    }
    Ok(detail.into())
}

fn parse_idempotency_key(headers: &HeaderMap) -> ApiResult<Option<String>> {
    let Some(value) = headers.get("idempotency-key") else { return Ok(None) };
    match str::from_utf8(value.as_bytes()) {
        Ok(key) if (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => Ok(Some(key.to_owned())),
        _ => Err(ApiError::invalid_input(format!(
            "Idempotency-Key must be 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes of UTF-8"
        ))),
    }
}

/// An empty parameter is an absent one, so that a client can always fill in `?after=`.
fn parse_cursor(query: &PostPageQuery) -> ApiResult<PageCursor> {
    let parse_id = |name, text: &str| {
        text.parse().map(Some).map_err(|error| ApiError::invalid_input(format!("{name} is not a post ID: {error}")))
    };
    match (query.after.as_deref().unwrap_or_default(), query.before.as_deref().unwrap_or_default()) {
        ("", "") => Ok(PageCursor::After(None)),
        ("", "end") => Ok(PageCursor::Before(None)),
        ("", before) => parse_id("before", before).map(PageCursor::Before),
        (after, "") => parse_id("after", after).map(PageCursor::After),
        _ => Err(ApiError::invalid_input("after and before cannot be used together")),
    }
}
