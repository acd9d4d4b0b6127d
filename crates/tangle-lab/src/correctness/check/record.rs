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
    /// Written before the call, after a `PublishRequest` for each of `texts`.
    BatchRequest {
        feed: String,
        texts: Vec<String>,
    },
    /// The device has a writer's role, and the workload revokes neither that role nor the key from here on.
    WriteAccess {
        feed: String,
    },
    /// Written before the call.
    DeletionRequest {
        id: String,
    },
    Deleted {
        feed: String,
        id: String,
    },
    /// A connected reader downloaded the file of the saved post `id`, after all faults.
    Download {
        id: String,
        error: Option<String>,
    },
    /// Whether the response of `route` contained the text with which post `id` was published.
    TextSearch {
        id: String,
        route: String,
        is_found: bool,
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
    /// The owner has removed `identity` with the post `id`, and the workload never grants it again.
    MemberRemoved {
        feed: String,
        identity: String,
        id: String,
    },
    /// The device got its key from the recovery phrase, and all other keys of its person are revoked.
    Recovered,
    /// The status says `is_revoked`.
    RevocationSeen,
    /// The `unsaved_count` of the status.
    Outbox {
        unsaved_count: u64,
    },
    /// From `start_us` to `end_us` a device with a revoked key is online, and reaches only the relay `home`.
    RevokedUpload {
        home: usize,
        grace_period_us: u64,
    },
    /// The device is an app's token with this scope.
    AppScope {
        feeds: Vec<String>,
    },
    /// The revocation of this app has returned.
    AppRevoked,
    /// `feed` is the feed that `request` names, and `None` for a route that apps may not call.
    AppResponse {
        request: String,
        feed: Option<String>,
        status: u16,
    },
    /// The feeds that an app found in a list of feeds or in an event stream.
    AppFeeds {
        request: String,
        feeds: Vec<String>,
    },
    /// Whether an app's open event stream ended while the client waited for that.
    AppStream {
        has_ended: bool,
    },
    /// The device had every post of `feed`, and has marked it as read and muted it.
    ReadAndMuted {
        feed: String,
    },
    /// What a device of the same person reports 10 s after healing.
    ReadState {
        feed: String,
        unread_count: u64,
        is_muted: bool,
    },
    /// A call has returned, after which every device must come to report `value` for `subject`.
    Expectation {
        subject: String,
        value: serde_json::Value,
    },
    /// What a device reports for `subject`, at the latest 10 s after healing.
    Observation {
        promise: super::Promise,
        subject: String,
        value: serde_json::Value,
    },
    /// The device created a feed invite or a device invite.
    Invite {
        invite: String,
        max_use_count: usize,
    },
    /// The invite has expired or is withdrawn.
    InviteEnded {
        invite: String,
    },
    /// The device's person was removed after `invite` was issued.
    InvitePredatesRemoval {
        invite: String,
    },
    /// Whether the device's request to join `feed` is without an answer, while an admin's device runs.
    JoinState {
        feed: String,
        is_pending: bool,
    },
    /// The device presented `invite` at `start_us`.
    InviteUse {
        invite: String,
        is_admitted: bool,
    },
    /// An import of a damaged archive, with the ID, digest and held count of each feed before and after it.
    DamagedImport {
        damage: String,
        status: u16,
        states: [Vec<(String, String, u64)>; 2],
    },
    /// The fields of a shown post, written once for each distinct value. A deleted post has an empty text.
    PostContent(PostContent),
    /// Written before the import of one post.
    ImportRequest {
        id: String,
    },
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
    /// The `post` events since the previous record, as (feed, post ID). `is_complete`: the stream then stayed idle.
    Events {
        posts: Vec<(String, String)>,
        cursor: Option<String>,
        is_complete: bool,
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
    /// From `start_us` to `end_us` at most one relay can store new posts, or this device cannot.
    StorageUnavailable,
    /// From `start_us` to `end_us` no device reaches a relay. A healed interval within it is one of the local network.
    UplinkCut,
    /// From here on, the network has three relays, so all receipts are from homes, and no relay loses its disk.
    AllRelaysAreHomes,
    /// From `start_us` to `end_us` all devices are online, and the only fault is an exhausted storage quota.
    QuotaExhausted,
    /// A process ended that nobody had killed.
    Crash {
        log_tail: String,
    },
    /// From `start_us` to `end_us` there is no fault, and `devices` run and are online.
    Healed {
        devices: Vec<String>,
        load_average: f64,
        /// Writes go on, so digests may differ and the newest posts may be unsaved.
        #[serde(default)]
        has_writes: bool,
    },
}

impl Operation {
    /// Returns the feed of the operations that checks look up by feed.
    pub fn get_feed(&self) -> Option<&str> {
        match self {
            Self::PublishAccepted { feed, .. }
            | Self::PostState { feed, .. }
            | Self::GrantRequest { feed, .. }
            | Self::MemberRemoved { feed, .. }
            | Self::Members { feed, .. }
            | Self::Export { feed, .. }
            | Self::Summary(Summary { feed, .. })
            | Self::Timeline(Timeline { summary: Summary { feed, .. }, .. }) => Some(feed),
            _ => None,
        }
    }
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
    /// The posts without text, except `pending_ids`.
    #[serde(default)]
    pub deleted_ids: Vec<String>,
    /// The posts whose body or key has not arrived.
    #[serde(default)]
    pub pending_ids: Vec<String>,
}
