//! Notifications, and this device's Web Push subscription.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Post;

/// The query of `GET /v1/notifications`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct NotificationQuery {
    /// The `cursor` of an earlier list. It skips the feeds in which nothing has arrived since.
    #[param(maximum = 9_007_199_254_740_991_u64)]
    pub after: Option<u64>,
}

/// The response of `GET /v1/notifications`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NotificationList {
    /// The newest 200, from the newest 200 unread posts of each feed.
    pub notifications: Vec<Notification>,
    pub cursor: u64,
}

/// An unread post that concerns this person.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Notification {
    pub kind: NotificationKind,
    pub post: Post,
}

/// Why a post concerns this person.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NotificationKind {
    Reply,
    Mention,
    /// It is in a private conversation.
    Message,
}

/// The body of `PUT /v1/push-subscription`. Every key is in base64url.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PushSubscriptionRequest {
    /// With `keys`, as in the JSON of the browser's `PushSubscription`.
    pub endpoint: String,
    pub keys: PushKeys,
    /// The P-256 key pair whose public key was the subscription's `applicationServerKey`. Use it for nothing else.
    pub vapid_keys: VapidKeys,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PushKeys {
    pub p256dh: String,
    pub auth: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VapidKeys {
    /// An uncompressed point of 65 bytes.
    pub public_key: String,
    /// A scalar of 32 bytes.
    pub private_key: String,
}

/// The response of `GET`, `PUT` and `DELETE /v1/push-subscription`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PushSubscription {
    /// Null if this device has no subscription.
    pub endpoint: Option<String>,
}
