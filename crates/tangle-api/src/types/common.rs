//! Types that several routes share.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The `application/problem+json` body of every error (RFC 9457).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// The reason phrase of the HTTP status code.
    pub title: String,
    pub status: u16,
    /// A stable identifier of the category, such as `not_found`.
    pub code: String,
    /// A stable identifier of the cause, such as `feed_not_followed`. It equals `code` if there is no finer one.
    #[serde(default)]
    pub cause: String,
    /// The values that `detail` names, for a translation by `cause`.
    #[serde(default)]
    pub parameters: BTreeMap<String, String>,
    /// The cause, in one sentence.
    pub detail: String,
    /// The next step for the user.
    pub hint: Option<String>,
}

/// The ID of the post or feed that a request created.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IdResponse {
    pub id: String,
}

/// The IDs of the posts that a request created, in signing order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IdsResponse {
    pub ids: Vec<String>,
}

/// The body of `PUT /v1/profile`, which returns [`IdResponse`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NameRequest {
    pub name: String,
}

/// A member's role in a feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Reader,
    Writer,
    Admin,
    Owner,
}

/// A key's level in an identity log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum KeyLevel {
    App,
    Standard,
    Manage,
    Recovery,
}
