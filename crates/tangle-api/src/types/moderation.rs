//! Requests to join that wait for an admin, reports, and removed members.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Person, Post, Role};

/// The response of `GET /v1/feeds/{feed}/join-requests`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JoinRequestList {
    /// The oldest first.
    pub requests: Vec<JoinRequest>,
}

/// A request to join that waits for an admin's decision.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JoinRequest {
    pub identity: String,
    /// The name that the person has chosen, with a suffix from their identity.
    pub name: String,
    /// The ID of the invite.
    pub invite: String,
    pub role: Role,
    /// When this device first received it, in Unix milliseconds.
    pub received_at: u64,
}

/// The body of `POST /v1/feeds/{feed}/join-decisions`, which returns the remaining [`JoinRequestList`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct JoinDecisionRequest {
    /// The identities of waiting requests, prefixes of those, or their names.
    #[serde(deserialize_with = "crate::extract::deserialize_list")]
    pub identities: Vec<String>,
    pub is_approved: bool,
    /// Decides only the requests for this role. Without it, an approval is for the lowest role of the feed's unexpired invites
    /// that need one, and a decline is for all roles.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<Role>,
}

/// The body of `POST /v1/posts/{id}/reports`, which returns [`IdResponse`](super::IdResponse).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReportRequest {
    /// At most 1,000 bytes of UTF-8.
    #[serde(default)]
    pub reason: Option<String>,
}

/// The response of `GET /v1/feeds/{feed}/reports`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReportList {
    /// The latest 200, with at most 20 by one person.
    pub reports: Vec<Report>,
}

/// An open report. `DELETE /v1/reports/{id}` dismisses it and returns 204.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Report {
    pub id: String,
    pub reporter: Person,
    pub timestamp: u64,
    pub reason: String,
    pub post: Post,
}

/// The response of `GET /v1/feeds/{feed}/removed-members`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RemovedMemberList {
    /// The latest first.
    pub members: Vec<RemovedMember>,
}

/// Someone without a role, whom an admin has removed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RemovedMember {
    pub identity: String,
    pub name: String,
    /// The role that a reinstatement gives: the last one, and at most `writer`.
    pub role: Role,
    pub removed_at: u64,
}

/// A body that names one person.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PersonRequest {
    /// An identity ID, a prefix of one, or a name.
    pub identity: String,
}

/// The response of `POST /v1/feeds/{feed}/reinstatements`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Reinstatement {
    pub restored_post_count: u64,
    /// The posts that stay removed, because no reachable relay or device retains them.
    pub missing_post_count: u64,
}
