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
    /// Makes each request wait for an admin's decision. The default is false.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub needs_approval: Option<bool>,
}

/// An invite to a feed. `DELETE /v1/feeds/{feed}/invites/{id}` withdraws it and returns 204.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Invite {
    pub id: String,
    pub feed: String,
    /// Only the issuing device has it.
    pub ticket: Option<String>,
    /// The identity of the admin who issued it.
    pub issuer: String,
    pub role: Role,
    /// The people that it has admitted. Only admins' devices of earlier releases can exceed `max_use_count`.
    pub use_count: u32,
    pub max_use_count: u32,
    /// Unix milliseconds.
    pub expires_at: u64,
    pub is_withdrawn: bool,
    #[serde(default)]
    pub needs_approval: bool,
    pub state: InviteState,
    /// The identities that unsigned requests of version 0.1 name. Each gets the role only by an admin's own grant.
    #[serde(default)]
    pub unconfirmed_identities: Vec<String>,
}

/// Whether an invite admits further people.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum InviteState {
    Open,
    Expired,
    UsedUp,
    /// The key or the admin role that issued it has been revoked.
    IssuerRevoked,
    Withdrawn,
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
    /// Why the request was refused, as text and as a stable code such as `invite_expired`.
    pub detail: Option<String>,
    pub cause: Option<String>,
    /// Whether a pending request waits for the feed's download, at whose end a grant would be.
    #[serde(default)]
    pub is_downloading: bool,
    /// Whether an admin's device has the pending request, and waits for an admin's decision.
    #[serde(default)]
    pub awaits_approval: bool,
    /// Why no relay is reachable, if that holds up a pending request.
    pub relay_error: Option<String>,
    /// Why the relays decline to serve this device, if that holds up a pending request.
    #[serde(default)]
    pub relay_refusal: Option<String>,
}

/// The progress of a request to join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum JoinState {
    /// No admin's device has answered yet.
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
