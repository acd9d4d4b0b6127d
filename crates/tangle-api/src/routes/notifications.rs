//! Notifications, and this device's Web Push subscription.

use axum::Json;
use tangle_core::push::Subscription;
use tangle_device::DeviceNode;

use crate::caller::Caller;
use crate::error::{ApiError, ApiResult};
use crate::extract::{JsonBody, Query};
use crate::types::*;

/// Lists the unread replies, mentions and private messages, the newest first, without those of muted feeds and blocked people.
#[utoipa::path(get, path = "/v1/notifications", params(NotificationQuery), responses((status = 200, body = NotificationList)))]
pub async fn list_notifications(
    caller: Caller,
    Query(query): Query<NotificationQuery>,
) -> ApiResult<Json<NotificationList>> {
    let after = query.after.unwrap_or(0);
    let list = move |node: &mut DeviceNode| Ok((node.list_notifications(after)?, node.get_store().get_last_sequence()));
    let (notifications, cursor) = caller.device.read_committed(list).await?;
    if after > cursor {
        return Err(ApiError::invalid_input(format!("after is {after}, which is not the cursor of an earlier list")));
    }
    let notifications =
        notifications.into_iter().map(|found| Notification { kind: found.kind.into(), post: found.post.into() });
    Ok(Json(NotificationList { notifications: notifications.collect(), cursor }))
}

/// Returns the endpoint of this device's Web Push subscription.
#[utoipa::path(get, path = "/v1/push-subscription", responses((status = 200, body = PushSubscription)))]
pub async fn get_push_subscription(caller: Caller) -> ApiResult<Json<PushSubscription>> {
    let subscription = caller.device.call(|node, _| node.get_push_subscription()).await?;
    Ok(Json(PushSubscription { endpoint: subscription.map(|subscription| subscription.endpoint) }))
}

/// Replaces this device's Web Push subscription. The relays then notify it of replies, mentions and private messages, without text.
#[utoipa::path(put, path = "/v1/push-subscription", request_body = PushSubscriptionRequest, responses((status = 200, body = PushSubscription)))]
pub async fn set_push_subscription(
    caller: Caller,
    JsonBody(request): JsonBody<PushSubscriptionRequest>,
) -> ApiResult<Json<PushSubscription>> {
    let subscription = Subscription {
        endpoint: request.endpoint,
        public_key: decode_key::<65>("p256dh", &request.keys.p256dh)?.into(),
        authentication_secret: decode_key("auth", &request.keys.auth)?,
        vapid_public_key: decode_key::<65>("public_key", &request.vapid_keys.public_key)?.into(),
        vapid_private_key: decode_key("private_key", &request.vapid_keys.private_key)?,
    };
    caller.device.call_and_commit(move |node, now| node.set_push_subscription(now, Some(subscription))).await?;
    get_push_subscription(caller).await
}

/// Ends this device's Web Push subscription.
#[utoipa::path(delete, path = "/v1/push-subscription", responses((status = 200, body = PushSubscription)))]
pub async fn delete_push_subscription(caller: Caller) -> ApiResult<Json<PushSubscription>> {
    caller.device.call_and_commit(|node, now| node.set_push_subscription(now, None)).await?;
    get_push_subscription(caller).await
}

fn decode_key<const LENGTH: usize>(field: &str, text: &str) -> ApiResult<[u8; LENGTH]> {
    let bytes = data_encoding::BASE64URL_NOPAD.decode(text.trim_end_matches('=').as_bytes()).ok();
    bytes
        .and_then(|bytes| bytes.try_into().ok())
        .ok_or_else(|| ApiError::invalid_input(format!("{field} must be {LENGTH} bytes in base64url")))
}
