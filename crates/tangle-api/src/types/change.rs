//! The changes of revoked keys and admins.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The query of `GET /v1/revoked-changes`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RevokedChangeQuery {
    pub feed: Option<String>,
    /// A whole key.
    pub key: Option<String>,
    /// A person's ID or, with `feed`, a name or ID prefix.
    pub person: Option<String>,
    /// The earliest claimed time, in Unix milliseconds; the default is seven days ago. A change that is concurrent with
    /// the revocation is listed whatever time it claims.
    #[param(maximum = 9_007_199_254_740_991_u64)]
    pub since: Option<u64>,
}

/// The response of `GET /v1/revoked-changes`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RevokedChangeList {
    pub changes: Vec<RevokedChange>,
    /// The deletions and hidings of the person's posts whose own keys were already revoked. Undoing one may publish a thief's
    /// post again. With `key`, they are in `changes`.
    #[serde(default)]
    pub disputed_changes: Vec<RevokedChange>,
    /// The further changes that an earlier `since` would list.
    #[serde(default)]
    pub earlier_change_count: u64,
    /// The feeds that could not be synced, and may have further changes.
    #[serde(default)]
    pub unsynced_feeds: Vec<String>,
}

/// An edit, deletion or hiding whose key or admin role has since been revoked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RevokedChange {
    pub id: String,
    pub feed: String,
    /// The changed post.
    pub target: String,
    pub kind: ChangeKind,
    pub identity: String,
    pub author_name: String,
    pub key: String,
    pub timestamp: u64,
    pub concurrent_with_revocation: bool,
}

/// What a change does to its post.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Edit,
    Restore,
    Delete,
    Show,
    Hide,
    Remove,
}

/// The body of `POST /v1/reversals` and of `POST /v1/confirmations`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReversalRequest {
    /// The whole IDs of the changes.
    pub ids: Vec<String>,
}

/// The response of `POST /v1/reversals`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Reversal {
    /// The new changes that were signed: one for each text, deletion or visibility that was set back.
    pub change_count: u64,
    /// The posts that stay deleted or removed, because no retained copy was reachable.
    pub missing_text_count: u64,
    /// The restored posts that lack a file, of which no copy was reachable.
    #[serde(default)]
    pub missing_file_count: u64,
    /// Whether some of the edits stay in effect, because the device lacks the earlier texts.
    pub has_remaining_edits: bool,
    /// The IDs of those edits, deletions and removals.
    #[serde(default)]
    pub remaining_ids: Vec<String>,
}

/// The response of `POST /v1/confirmations`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Confirmation {
    /// The deletions and removals that were signed again.
    pub change_count: u64,
}
