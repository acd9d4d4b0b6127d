//! The stable fields of the API's responses, as an outside program reads them. `extra` has all others.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Status {
    pub identity: String,
    pub key: String,
    pub contact: String,
    pub peer_ticket: String,
    pub is_revoked: bool,
    pub is_online: bool,
    pub is_current: bool,
    pub unsaved_count: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    #[serde(flatten)]
    pub extra: Map<String, Value>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct SyncReport {
    pub posts_sent: u64,
    pub posts_received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub round_trips: u64,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct FeedEntry {
    pub id: String,
    pub name: Option<String>,
    #[serde(flatten)]
    pub extra: Map<String, Value>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Feed {
    pub id: String,
    pub name: Option<String>,
    pub role: Option<String>,
    pub post_count: u64,
    pub held_count: u64,
    pub head_count: u64,
    pub digest: String,
    pub is_current: bool,
    #[serde(flatten)]
    pub extra: Map<String, Value>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Member {
    pub identity: String,
    pub role: String,
    #[serde(flatten)]
    pub extra: Map<String, Value>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct DeviceEntry {
    pub key: String,
    pub level: String,
    pub is_revoked: bool,
}

/// A content post.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Post {
    pub id: String,
    pub feed: String,
    pub identity: String,
    pub key: String,
    pub timestamp: u64,
    /// `None` if the post is deleted or hidden.
    pub text: Option<String>,
    pub concurrent_with_revocation: bool,
    #[serde(flatten)]
    pub extra: Map<String, Value>,
}

impl Post {
    /// Compares the fields that are equal on all peers.
    pub fn is_shown_like(&self, other: &Self) -> bool {
        (&self.id, &self.feed, &self.identity, &self.key, self.timestamp, &self.text)
            == (&other.id, &other.feed, &other.identity, &other.key, other.timestamp, &other.text)
            && self.concurrent_with_revocation == other.concurrent_with_revocation
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct PostPage {
    pub posts: Vec<Post>,
    pub next: Option<String>,
}
