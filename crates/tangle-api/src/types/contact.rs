//! Conversations, requests between people, and blocks.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Person;

/// The body of `POST /v1/conversations` and `POST /v1/follow-requests`, which return the feed's [`IdResponse`](super::IdResponse).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ContactRequest {
    /// An identity ID, a prefix of one, or a name.
    pub identity: String,
    /// A feed in which both people have a role, and which carries the request. By default the device chooses one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub feed: Option<String>,
}

/// The response of `GET /v1/requests`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IncomingRequestList {
    /// The latest 200.
    pub requests: Vec<IncomingRequest>,
}

/// A request that waits for this person's answer. `DELETE /v1/requests/{id}` declines it and returns 204.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IncomingRequest {
    pub id: String,
    pub kind: RequestKind,
    pub sender: Person,
    /// The shared feed through which it came.
    pub feed: String,
    pub feed_name: String,
    pub timestamp: u64,
}

/// What the sender of a request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    Conversation,
    /// To read the personal feed.
    Follow,
}

/// The response of `GET /v1/blocks`, and of `PUT` and `DELETE /v1/blocks/{identity}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BlockList {
    pub people: Vec<Person>,
}
