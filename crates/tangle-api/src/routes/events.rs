//! Server-sent events. A stream reads the store from its position, so it has no queue that could overflow.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::sse::{Event, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, stream};
use tangle_device::sleep;
use tangle_device::view::{EventCursor, EventKind, PostEvent, PostStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::caller::Caller;
use crate::error::{ApiError, ApiResult};
use crate::extract::Query;
use crate::limits::{CHANGE_EVENT_INTERVAL, MAX_UNSENT_EVENT_BYTES};
use crate::server::ApiState;
use crate::types::*;

/// Streams posts in arrival order. Event `post` carries a shown post, and `post_update` one that was edited, deleted,
/// hidden or reacted to. `revocation` carries a `revoke` or `key_notice`, which can label earlier posts of its feed. `key` carries a
/// post that brought a key which earlier ones were awaiting. An event's ID resumes the stream after it, also across restarts.
#[utoipa::path(
    get,
    path = "/v1/events",
    params(EventQuery),
    responses((status = 200, content_type = "text/event-stream"))
)]
pub async fn stream_events(
    State(state): State<ApiState>,
    caller: Caller,
    Query(query): Query<EventQuery>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let feeds = match &query.feed {
        Some(feed) => Some(vec![caller.resolve_feed(feed).await?]),
        None => caller.get_scope(),
    };
    // A browser reconnects to the same URL, so the header overrides `after`.
    let last_event_id = headers.get("last-event-id").map(|value| String::from_utf8_lossy(value.as_bytes()));
    let cursor = last_event_id.as_deref().or(query.after.as_deref()).unwrap_or_default().trim();
    let position = resolve_cursor(&caller, cursor).await?;
    let events = match query.changes_only {
        Some(true) if caller.app.is_some() => return Err(ApiError::forbidden("changes_only needs the device's token")),
        Some(true) => create_change_events(&caller).boxed(),
        _ => create_post_events(PostStream::new(caller.device.clone(), position.clone(), feeds), caller).boxed(),
    };
    // The comment makes clients that wait for the first bytes of the body see that the stream is open.
    let mut opening = Event::default().comment("open");
    if cursor == "now" {
        // An ID without data dispatches no event. A client that reconnects before its first event resumes from it,
        // where a second `now` would skip the posts in between.
        opening = opening.id(position.to_string());
    }
    let events = stream::iter([Ok(opening)]).chain(events);
    let events = events.take_until(state.shutdown.cancelled_owned());
    let response = Sse::new(events);
    #[cfg(unix)]
    let response = response.keep_alive(Default::default());
    Ok(response.into_response().map(limit_unsent_bytes))
}

/// A chunk of a response, with its share of [`MAX_UNSENT_EVENT_BYTES`].
struct UnsentChunk {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for UnsentChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Polls `body` only while the socket has taken most earlier chunks. The server would buffer 400 kB for a stalled client.
fn limit_unsent_bytes(body: Body) -> Body {
    let state = (body.into_data_stream(), Arc::new(Semaphore::new(MAX_UNSENT_EVENT_BYTES)));
    Body::from_stream(stream::unfold(state, |(mut chunks, semaphore)| async move {
        drop(semaphore.acquire().await);
        let chunk = match chunks.next().await? {
            Ok(bytes) => {
                let permit = semaphore.clone().acquire_many_owned(bytes.len().min(MAX_UNSENT_EVENT_BYTES) as u32).await;
                Ok(Bytes::from_owner(UnsentChunk { bytes, _permit: permit.ok()? }))
            }
            error => error,
        };
        Some((chunk, (chunks, semaphore)))
    }))
}

async fn resolve_cursor(caller: &Caller, cursor: &str) -> ApiResult<EventCursor> {
    let last_sequence = caller.device.call(|node, _| Ok(node.get_store().get_last_sequence())).await?;
    let position = match cursor {
        "" => EventCursor::default(),
        "now" => last_sequence.into(),
        text => text.parse().map_err(|_| ApiError::invalid_input(format!("after is {text:?}, not an event ID")))?,
    };
    let sequence = position.sequence;
    if !caller.device.call(move |node, _| Ok(node.get_store_mut().is_known_sequence(sequence)?)).await? {
        let detail =
            format!("after is {sequence}, which this device never issued; its last event ID is {last_sequence}");
        return Err(ApiError::conflict(detail)
            .with_hint("the ID is from another device or from before a restore; start again from 0"));
    }
    Ok(position)
}

/// Ends at the first error, after which the client resumes from its last event.
fn create_post_events(posts: PostStream, caller: Caller) -> impl Stream<Item = Result<Event, axum::Error>> {
    let batches = stream::unfold((posts, caller), |(mut posts, caller)| async {
        let events = posts.receive_events().await.inspect_err(|error| tracing::debug!(%error, "an event stream ended"));
        if let Some(app_key) = caller.get_app_key() {
            caller.device.list_apps().await.ok()?.iter().find(|app| app.key == app_key && !app.is_revoked)?;
        }
        Some((stream::iter(events.ok()?), (posts, caller)))
    });
    batches.flatten().map(|PostEvent { cursor, kind, post, .. }| {
        let name = match kind {
            EventKind::Post => "post",
            EventKind::Update => "post_update",
            EventKind::Revocation => "revocation",
            EventKind::Key => "key",
        };
        Event::default().id(cursor.to_string()).event(name).json_data(Post::from(post))
    })
}

fn create_change_events(caller: &Caller) -> impl Stream<Item = Result<Event, axum::Error>> + use<> {
    let pacing = (caller.device.watch_changes(), Box::pin(sleep(Duration::ZERO)));
    stream::unfold(pacing, |(mut changes, delay)| async move {
        delay.await;
        changes.changed().await.ok()?;
        let event = Event::default().event("change").data("{}");
        Some((Ok(event), (changes, Box::pin(sleep(CHANGE_EVENT_INTERVAL)))))
    })
}
