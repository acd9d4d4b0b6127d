//! Invites to a feed.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Role;

/// The body of `POST /v1/feeds/{feed}/invites`, which returns [`Invite`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateInviteRequest {
    /// The default is `writer`.
    #[serde(default)]
    pub role: Option<Role>,
    /// The default is 1.
    #[serde(default)]
    #[schema(format = Int64, maximum = 4_294_967_295_u32)]
    pub max_use_count: Option<u32>,
    /// The default is 7 days.
    #[serde(default)]
    #[schema(maximum = 31_622_400)]
    pub expires_in_s: Option<u64>,
}

/// An invite that this device issued. `DELETE /v1/feeds/{feed}/invites/{id}` withdraws it and returns 204.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Invite {
    pub id: String,
    pub feed: String,
    pub ticket: String,
    pub role: Role,
    pub use_count: u32,
    pub max_use_count: u32,
    /// Unix milliseconds.
    pub expires_at: u64,
    pub is_withdrawn: bool,
}

/// The response of `GET /v1/feeds/{feed}/invites`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct InviteList {
    pub invites: Vec<Invite>,
}

/// The body of `POST /v1/joins`, which returns [`Join`], and of `POST /v1/qr-codes`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TicketRequest {
    pub ticket: String,
    /// How long to wait for the other device, in seconds. The default is 0.
    #[serde(default)]
    #[schema(format = Int64, maximum = 4_294_967_295_u32)]
    pub timeout_s: Option<u32>,
}

/// A request to join a feed with an invite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Join {
    pub feed: String,
    pub feed_name: String,
    pub state: JoinState,
    /// Why the inviter refused.
    pub detail: Option<String>,
}

/// The progress of a request to join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum JoinState {
    /// The inviter's device has not answered yet.
    Pending,
    Joined,
    Refused,
}

/// The response of `GET /v1/joins`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JoinList {
    pub joins: Vec<Join>,
}

/// The response of `POST /v1/qr-codes`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QrCode {
    /// One string per row, with `1` for a dark module and `0` for a light one.
    pub rows: Vec<String>,
}

impl TicketRequest {
    pub(crate) fn get_timeout(&self) -> std::time::Duration {
        std::time::Duration::from_secs(self.timeout_s.unwrap_or(0).into())
    }
}
