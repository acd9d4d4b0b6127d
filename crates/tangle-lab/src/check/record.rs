//! The history format: one [`Record`] of JSON a line.

use serde::{Deserialize, Serialize};

/// Post IDs are abbreviated to 60 bits, because timelines make up most of a history. The API accepts the prefix.
const SHORT_ID_LENGTH: usize = 12;
pub const MICROSECONDS_PER_SECOND: u64 = 1_000_000;
/// The limit of promise 5.
pub const CONVERGENCE_LIMIT_US: u64 = 10 * MICROSECONDS_PER_SECOND;

pub fn abbreviate_id(id: impl ToString) -> String {
    id.to_string().chars().take(SHORT_ID_LENGTH).collect()
}

/// A call and its response, or an action of the fault injector. Times are Unix microseconds.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Record {
    pub start_us: u64,
    pub end_us: u64,
    /// The name of the device, or empty for a record about the whole network.
    pub device: String,
    #[serde(flatten)]
    pub operation: Operation,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Operation {
    /// The device's account, and the feeds that its person follows.
    Device {
        identity: String,
        key: String,
        feeds: Vec<String>,
    },
    /// The device created a feed.
    Feed {
        feed: String,
        is_public: bool,
    },
    /// Written before each attempt. `text` is unique to the post, and is its idempotency key.
    PublishRequest {
        feed: String,
        text: String,
    },
    /// Status 2xx. An attempt with neither this record nor `PublishRefused` has an unknown outcome.
    PublishAccepted {
        feed: String,
        text: String,
        id: String,
        is_saved: bool,
    },
    /// Status 403.
    PublishRefused {
        text: String,
    },
    /// Written before the call. `is_permanent`: the owner grants a role that the workload never revokes.
    GrantRequest {
        feed: String,
        identity: String,
        is_permanent: bool,
    },
    /// Written before the call.
    KeyRevocationRequest {
        key: String,
    },
    KeyRevoked {
        key: String,
    },
    /// The status says `is_revoked`.
    RevocationSeen,
    /// The fields of a shown post, written once for each distinct value.
    PostContent(PostContent),
    /// `GET /v1/posts/{id}`, for a post that the device has published or imported.
    PostState {
        feed: String,
        id: String,
        verdict: Verdict,
        is_saved: bool,
        parents: Vec<String>,
    },
    Summary(Summary),
    Timeline(Timeline),
    Members {
        feed: String,
        identities: Vec<String>,
    },
    /// The `post` events since the previous record, as (feed, post ID). `is_drained`: the stream then stayed idle.
    Events {
        posts: Vec<(String, String)>,
        cursor: Option<String>,
        is_drained: bool,
    },
    /// Signed posts from exports, or those that a client forged: a post stream in hexadecimal.
    SignedPosts {
        feed: String,
        stream: String,
    },
    /// The IDs in the device's export of `feed`.
    Export {
        feed: String,
        ids: Vec<String>,
    },
    /// The device has no relay connection at `start_us`.
    Disconnected,
    /// An injected fault or its end. No check reads it.
    Fault {
        description: String,
    },
    /// A process ended that nobody had killed.
    Crash {
        log_tail: String,
    },
    /// From `start_us` to `end_us` there is no fault and no new write, and `devices` run and are online.
    Healed {
        devices: Vec<String>,
        load_average: f64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize, Serialize)]
pub struct PostContent {
    pub id: String,
    pub feed: String,
    pub identity: String,
    pub key: String,
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Valid,
    Held,
    Rejected,
    /// Status 404.
    Unknown,
}

/// `GET /v1/feeds/{feed}`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Summary {
    pub feed: String,
    pub digest: String,
    pub post_count: usize,
    pub is_current: bool,
}

/// The feed's summary, then all pages of its posts, then the summary again.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Timeline {
    pub summary: Summary,
    /// Both summaries had the same digest, so `ids` belongs to that digest.
    pub is_stable: bool,
    /// Read by a new follower that had at least 10 seconds to catch up with a healthy network, or said it had.
    pub is_read_back: bool,
    pub ids: Vec<String>,
    /// The posts with `concurrent_with_revocation`.
    pub labelled_ids: Vec<String>,
}
