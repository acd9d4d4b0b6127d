//! The person's device keys and app keys.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{KeyLevel, Member};

/// The response of `GET /v1/devices`. It omits the recovery key and app keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeviceList {
    pub devices: Vec<DeviceKey>,
}

/// A key of the person's identity log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeviceKey {
    pub key: String,
    pub level: KeyLevel,
    pub is_revoked: bool,
    pub is_this_device: bool,
    pub name: Option<String>,
    /// The claimed time of the `add_key` post, in Unix milliseconds.
    pub added_at: u64,
    /// The key that added it.
    #[serde(default)]
    pub added_by: String,
}

/// The body of `POST /v1/devices/invites`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeviceInviteRequest {
    /// `standard`, the default, or `manage`.
    #[serde(default)]
    pub level: Option<KeyLevel>,
    /// The new device's name, such as `laptop`. It goes into the identity log, which other people can read.
    #[serde(default)]
    pub name: Option<String>,
}

/// The response of `POST /v1/devices/invites`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeviceInvite {
    pub ticket: String,
}

/// The response of `POST /v1/devices/links`, which takes a [`TicketRequest`](super::TicketRequest) with a device invite
/// and waits up to `timeout_s` for its use.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DevicePairing {
    /// The new device's key, or null if the invite has not been used.
    pub key: Option<String>,
}

/// The query of `DELETE /v1/devices/{key}`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct KeyRevocationQuery {
    /// Also revokes the keys and members that the key added, directly or transitively.
    pub cascade: Option<bool>,
}

/// The response of `DELETE /v1/devices/{key}` and `DELETE /v1/apps/{key}`.
/// `POST /v1/key-notices` posts pending notices without waiting for a relay, and returns [`IdsResponse`](super::IdsResponse).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KeyRevocationResponse {
    /// The ID of the `revoke_key` post.
    pub id: String,
    /// The revoked key.
    pub key: String,
    /// The live keys that the key had added, directly or transitively.
    pub added_keys: Vec<DeviceKey>,
    /// The members that the key had added, directly or transitively.
    pub added_members: Vec<FeedMembers>,
    /// The people whom the key, or the keys and members that it added, had removed or demoted, with their former roles.
    #[serde(default)]
    pub former_members: Vec<FeedMembers>,
    /// The feeds that still lack a key notice. The device posts each once it has caught up on the feed.
    pub pending_notice_feeds: Vec<String>,
    /// Whether every reachable home has the revocation and its notices. Until then, the status has an `access_warnings` entry.
    pub is_confirmed: bool,
    /// The addresses of the homes that were unreachable at the confirmation. They serve the key until they catch up.
    #[serde(default)]
    pub unreachable_homes: Vec<String>,
}

/// Some members of one feed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FeedMembers {
    pub feed: String,
    pub feed_name: String,
    pub members: Vec<Member>,
    /// The identities of those that `cascade` removed or demoted. It leaves the ones that the caller lacks the right to remove.
    pub removed_identities: Vec<String>,
}

/// The body of `POST /v1/apps`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateAppRequest {
    pub name: String,
    /// The feeds of the app key's scope.
    #[serde(deserialize_with = "crate::extract::deserialize_list")]
    pub feeds: Vec<String>,
}

/// The response of `POST /v1/apps`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CreateAppResponse {
    pub key: String,
    /// The app's bearer token. It is returned only once.
    pub token: String,
}

/// The response of `GET /v1/apps`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AppList {
    pub apps: Vec<App>,
}

/// An app key of the person.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct App {
    pub key: String,
    pub name: String,
    pub feeds: Vec<String>,
    pub is_revoked: bool,
}

/// The response of `POST /v1/app-requests`, which takes a [`TicketRequest`](super::TicketRequest) with an app's `connect`
/// ticket or link, and changes nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AppRequestDescription {
    pub key: String,
    /// What the app calls itself. Nothing vouches for it.
    pub name: String,
    /// The app shows the same code.
    pub code: String,
}

/// The body of `POST /v1/app-approvals`, which returns the [`App`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AppApprovalRequest {
    /// The app's `connect` ticket or link.
    pub ticket: String,
    /// The feeds that the app may read and post in.
    #[serde(deserialize_with = "crate::extract::deserialize_list")]
    pub feeds: Vec<String>,
    /// How long to wait for the app, in seconds. The default is 30.
    #[serde(default)]
    #[schema(format = Int64, maximum = 4_294_967_295_u32)]
    pub timeout_s: Option<u32>,
}
