//! Reactions and pins.

use axum::Json;

use super::posts::read_post;
use crate::caller::Caller;
use crate::error::ApiResult;
use crate::extract::Path;
use crate::types::*;

/// Adds the person's reaction to a post.
#[utoipa::path(put, path = "/v1/posts/{id}/reactions/{emoji}", params(("id" = String, Path), ("emoji" = String, Path)), responses((status = 200, body = Post)))]
pub async fn add_reaction(caller: Caller, Path((id, emoji)): Path<(String, String)>) -> ApiResult<Json<Post>> {
    set_reaction(&caller, id, emoji, true).await
}

/// Takes the person's reaction back.
#[utoipa::path(delete, path = "/v1/posts/{id}/reactions/{emoji}", params(("id" = String, Path), ("emoji" = String, Path)), responses((status = 200, body = Post)))]
pub async fn remove_reaction(caller: Caller, Path((id, emoji)): Path<(String, String)>) -> ApiResult<Json<Post>> {
    set_reaction(&caller, id, emoji, false).await
}

/// Pins a post for all members, as an admin, and returns its feed.
#[utoipa::path(put, path = "/v1/posts/{id}/pin", params(("id" = String, Path)), responses((status = 200, body = Feed)))]
pub async fn pin_post(caller: Caller, Path(id): Path<String>) -> ApiResult<Json<Feed>> {
    set_pinned(caller, id, true).await
}

/// Unpins a post, as an admin, and returns its feed.
#[utoipa::path(delete, path = "/v1/posts/{id}/pin", params(("id" = String, Path)), responses((status = 200, body = Feed)))]
pub async fn unpin_post(caller: Caller, Path(id): Path<String>) -> ApiResult<Json<Feed>> {
    set_pinned(caller, id, false).await
}

async fn set_reaction(caller: &Caller, id: String, emoji: String, is_set: bool) -> ApiResult<Json<Post>> {
    let ((feed, id), app_key) = (caller.resolve_post(id).await?, caller.get_app_key());
    caller.device.call_and_commit(move |node, now| node.set_reaction(now, (feed, id), emoji, is_set, app_key)).await?;
    Ok(Json(read_post(caller, feed, id).await?.post))
}

async fn set_pinned(caller: Caller, id: String, is_set: bool) -> ApiResult<Json<Feed>> {
    let (feed, id) = caller.resolve_post(id).await?;
    caller.device.call_and_commit(move |node, now| node.set_pinned(now, feed, id, is_set)).await?;
    super::feeds::get_feed(caller, Path(feed.to_string())).await
}
