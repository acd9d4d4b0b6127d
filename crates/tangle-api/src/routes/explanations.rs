//! Why a post has its verdict, and where it stands in the tangle.

use axum::Json;

use crate::caller::Caller;
use crate::convert::{convert_all, format_ids};
use crate::error::ApiResult;
use crate::extract::Path;
use crate::types::*;

/// Returns the grants that make a post valid, the revocation that rejects it, or the ancestors that it waits for.
#[utoipa::path(
    get,
    path = "/v1/posts/{id}/explanation",
    params(("id" = String, Path)),
    responses((status = 200, body = Explanation))
)]
pub async fn explain_post(caller: Caller, Path(id): Path<String>) -> ApiResult<Json<Explanation>> {
    let (tangle, id) = caller.resolve_post(id).await?;
    let explanation = caller.device.read_committed(move |node| node.explain_post(tangle, id)).await?;
    let has_revoked_key = caller.device.read_committed(move |node| node.has_revoked_key(tangle, id)).await?;
    let is_deleted_by_this_device =
        caller.device.read_committed(move |node| node.is_deleted_by_this_device(tangle, id)).await?;
    Ok(Json(Explanation {
        has_revoked_key,
        is_deleted_by_this_device,
        id: id.to_string(),
        feed: tangle.to_string(),
        verdict: explanation.verdict.into(),
        reason: explanation.reason,
        key_chain: convert_all(explanation.key_chain),
        role_chain: convert_all(explanation.role_chain),
        revocations: convert_all(explanation.revocation),
        missing: format_ids(&explanation.missing),
    }))
}

/// Returns a valid post with its nearest ancestors, descendants and concurrent posts.
#[utoipa::path(
    get,
    path = "/v1/posts/{id}/neighborhood",
    params(("id" = String, Path)),
    responses((status = 200, body = Neighborhood))
)]
pub async fn get_neighborhood(caller: Caller, Path(id): Path<String>) -> ApiResult<Json<Neighborhood>> {
    let (tangle, id) = caller.resolve_post(id).await?;
    let posts = caller.device.read_committed(move |node| node.list_neighbors(tangle, id)).await?;
    Ok(Json(Neighborhood { posts: convert_all(posts) }))
}
