//! Conversations, following a person, and blocking.

use axum::Json;
use axum::http::StatusCode;
use tangle_core::{IdentityId, TangleId};
use tangle_device::{DeviceNode, view};

use crate::caller::Caller;
use crate::error::ApiResult;
use crate::extract::{JsonBody, Path};
use crate::types::*;

/// Returns the feed of the conversation with someone who shares a feed. They see a new one as a request.
#[utoipa::path(post, path = "/v1/conversations", request_body = ContactRequest, responses((status = 200, body = IdResponse)))]
pub async fn start_conversation(
    caller: Caller,
    JsonBody(request): JsonBody<ContactRequest>,
) -> ApiResult<Json<IdResponse>> {
    let (peer, feed) = resolve_contact(&caller, request).await?;
    Ok(Json(caller.device.start_conversation(peer, feed).await?.into()))
}

/// Follows the personal feed of someone who shares a feed, and asks them for a role in it. Returns that feed.
#[utoipa::path(post, path = "/v1/follow-requests", request_body = ContactRequest, responses((status = 200, body = IdResponse)))]
pub async fn follow_person(caller: Caller, JsonBody(request): JsonBody<ContactRequest>) -> ApiResult<Json<IdResponse>> {
    let (peer, feed) = resolve_contact(&caller, request).await?;
    Ok(Json(caller.device.follow_person(peer, feed).await?.into()))
}

/// Lists the requests that wait for this person's answer, the latest first.
#[utoipa::path(get, path = "/v1/requests", responses((status = 200, body = IncomingRequestList)))]
pub async fn list_requests(caller: Caller) -> ApiResult<Json<IncomingRequestList>> {
    let describe_request = |node: &mut DeviceNode, request: view::ContactRequest| {
        Ok(IncomingRequest {
            id: request.id.to_string(),
            kind: if request.kind == view::RequestKind::Follow {
                RequestKind::Follow
            } else {
                RequestKind::Conversation
            },
            sender: Person { identity: request.sender.to_string(), name: request.sender_name },
            feed: request.feed.to_string(),
            feed_name: node.get_feed_title(request.feed)?.unwrap_or_default(),
            timestamp: request.timestamp,
        })
    };
    let list = move |node: &mut DeviceNode, _| {
        node.list_requests()?.into_iter().map(|request| describe_request(node, request)).collect()
    };
    Ok(Json(IncomingRequestList { requests: caller.device.call(list).await? }))
}

/// Accepts a request, and returns the conversation or the personal feed.
#[utoipa::path(post, path = "/v1/requests/{id}/acceptance", params(("id" = String, Path)), responses((status = 200, body = IdResponse)))]
pub async fn accept_request(caller: Caller, Path(id): Path<String>) -> ApiResult<Json<IdResponse>> {
    Ok(Json(caller.device.accept_request(caller.resolve_post(id).await?.1).await?.into()))
}

/// Declines a request on all of the person's devices. Its sender is not told.
#[utoipa::path(delete, path = "/v1/requests/{id}", params(("id" = String, Path)), responses((status = 204)))]
pub async fn decline_request(caller: Caller, Path(id): Path<String>) -> ApiResult<StatusCode> {
    caller.device.decline_request(caller.resolve_post(id).await?.1).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Lists the blocked people.
#[utoipa::path(get, path = "/v1/blocks", responses((status = 200, body = BlockList)))]
pub async fn list_blocks(caller: Caller) -> ApiResult<Json<BlockList>> {
    let people = caller.device.call(|node, _| node.list_blocked_people()).await?.into_iter();
    Ok(Json(BlockList {
        people: people.map(|(identity, name)| Person { identity: identity.to_string(), name }).collect(),
    }))
}

/// Blocks someone: hides their requests, ends the conversations with them, and takes their role in the personal feed.
#[utoipa::path(put, path = "/v1/blocks/{identity}", params(("identity" = String, Path)), responses((status = 200, body = BlockList)))]
pub async fn block_person(caller: Caller, Path(identity): Path<String>) -> ApiResult<Json<BlockList>> {
    caller.device.set_blocked(resolve_person(&caller, identity).await?, true).await?;
    list_blocks(caller).await
}

/// Lets a blocked person send requests again.
#[utoipa::path(delete, path = "/v1/blocks/{identity}", params(("identity" = String, Path)), responses((status = 200, body = BlockList)))]
pub async fn unblock_person(caller: Caller, Path(identity): Path<String>) -> ApiResult<Json<BlockList>> {
    caller.device.set_blocked(resolve_person(&caller, identity).await?, false).await?;
    list_blocks(caller).await
}

async fn resolve_person(caller: &Caller, query: String) -> ApiResult<IdentityId> {
    Ok(caller.device.call(move |node, _| node.find_known_person(&query)).await?)
}

async fn resolve_contact(caller: &Caller, request: ContactRequest) -> ApiResult<(IdentityId, Option<TangleId>)> {
    let Some(feed) = request.feed else { return Ok((resolve_person(caller, request.identity).await?, None)) };
    let feed = caller.resolve_feed(&feed).await?;
    Ok((super::members::resolve_identities(caller, feed, Some(vec![request.identity])).await?[0], Some(feed)))
}
