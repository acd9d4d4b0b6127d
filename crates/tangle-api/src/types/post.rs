//! Posts, their explanations and the event stream.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The typed data of a post.
pub type DataObject = tangle_device::JsonObject;

/// A shown content post, and the data of the events `post` and `post_update`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Post {
    pub id: String,
    pub feed: String,
    pub identity: String,
    pub key: String,
    /// The claimed time, in Unix milliseconds.
    pub timestamp: u64,
    /// The newest readable text. Empty unless `state` is `original` or `edited`.
    pub text: String,
    pub concurrent_with_revocation: bool,
    /// The author's display name, with a suffix such as `#k3f9` if another person in the feed has a similar one.
    pub author_name: String,
    pub state: PostState,
    /// Present if `text` is outdated, because the newest edit is `missing` or `awaiting_key`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pending_edit: Option<PostState>,
    /// Present if the device lacks the original of an edited or hidden post, so that `reply_to` and `attachments` are unknown.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_original_missing: Option<bool>,
    pub reply_to: Option<String>,
    /// Present if an app signed the post: the name under which the author approved that app.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub app_name: Option<String>,
    /// Present with `data` if the post has typed data, and `state` is `original` or `edited`. `text` is its fallback.
    #[serde(rename = "type", default, skip_serializing_if = "Option::is_none")]
    pub data_type: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub data: Option<DataObject>,
    /// Present if the post has files, and `state` is `original` or `edited`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub attachments: Vec<super::Attachment>,
    /// The 20 most frequent, by present members. Empty if the post is deleted, removed or hidden.
    #[serde(default)]
    pub reactions: Vec<Reaction>,
    /// Present if this device signed the post.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt_count: Option<u32>,
    /// Present if this device signed the post.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_saved: Option<bool>,
    /// Whether another device has reported a copy. Present if this device signed the post, and it is not saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_peer_copy: Option<bool>,
}

/// The members who have set one emoji on a post.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Reaction {
    pub emoji: String,
    pub count: u32,
    /// Whether this person is one of them.
    pub is_own: bool,
}

/// What a post's `text` holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PostState {
    Original,
    Edited,
    /// The author deleted the post.
    Deleted,
    /// An admin hid the post.
    Hidden,
    /// An admin removed the post, which erases it.
    Removed,
    /// The post has no text that this version can decode.
    #[default]
    Unsupported,
    /// The text has not arrived yet, or was erased before the post was restored.
    Missing,
    /// The text is encrypted, and its key has not reached this device yet.
    AwaitingKey,
}

/// The body of `POST /v1/feeds/{feed}/posts`, which returns [`Post`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreatePostRequest {
    /// At most 65,536 bytes of UTF-8.
    pub text: String,
    #[serde(default)]
    pub reply_to: Option<String>,
    /// Names the kind of `data`, such as `rota.shift`. `text` is then what other readers see, and must not be blank.
    #[serde(rename = "type", default, skip_serializing_if = "Option::is_none")]
    pub data_type: Option<String>,
    /// Up to 32 KiB of JSON. It needs `type`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub data: Option<DataObject>,
}

/// The query of `POST /v1/feeds/{feed}/posts` and `POST /v1/feeds/{feed}/posts/batch`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CreatePostQuery {
    /// `saved` delays the response until two relays have the post on disk.
    #[param(inline)]
    pub wait: Option<WaitCondition>,
    /// The timeout of `wait`, in seconds; the default is 60. After it the response is 504, and the post stays in the outbox.
    #[param(format = Int64, maximum = 4_294_967_295_u32)]
    pub timeout_s: Option<u32>,
}

/// The condition that a publishing call waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitCondition {
    Saved,
}

/// The body of `POST /v1/feeds/{feed}/posts/batch`, which returns [`IdsResponse`](super::IdsResponse).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreatePostBatchRequest {
    /// At most 1,000 posts.
    #[serde(deserialize_with = "crate::extract::deserialize_list")]
    pub posts: Vec<CreatePostRequest>,
}

/// The body of `PATCH /v1/posts/{id}`. It returns the changed [`Post`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EditPostRequest {
    pub text: String,
}

/// The response of `DELETE /v1/posts/{id}` and of `POST /v1/posts/{id}/removals`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ErasedPost {
    #[serde(flatten)]
    pub post: Post,
    pub remaining_copies: Vec<RemainingCopy>,
}

/// Where the text of a deleted or removed post can still be.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RemainingCopy {
    pub holder: CopyHolder,
    /// The seconds after which it is erased there, or null if no period ends it.
    pub retention_s: Option<u64>,
}

/// Who can still have the text of a deleted or removed post.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CopyHolder {
    /// The feed's homes keep it for a restore. Their operators may have set another period.
    Relays,
    /// The author's devices keep it for a restore, except one that deleted it. Each has its own setting.
    AuthorDevices,
    /// A member's device erases it when it receives the change, which that of a former member never does.
    OfflineDevices,
    /// Export files and backups from before the change.
    EarlierExports,
}

/// The body of `PUT /v1/posts/{id}/visibility`, which returns the changed [`Post`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VisibilityRequest {
    pub is_hidden: bool,
}

/// The query of `GET /v1/feeds/{feed}/posts`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PostPageQuery {
    /// From 1 to 1,000; the default is 100.
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<u32>,
    /// Returns the posts that follow this post ID.
    pub after: Option<String>,
    /// Returns the posts that precede this post ID, or with `end` the newest posts.
    pub before: Option<String>,
    /// Skips the removed posts of other people who have no role, such as a spammer's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub omit_purged: Option<bool>,
}

/// The response of `GET /v1/feeds/{feed}/posts`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PostPage {
    /// In ascending display order, for both directions.
    pub posts: Vec<Post>,
    /// The `after` of the following page, or null at the end.
    pub next: Option<String>,
    /// The `before` of the preceding page, or null at the start.
    pub previous: Option<String>,
    /// The `after` for `GET /v1/events` that yields exactly the posts that arrive after this response.
    pub event_cursor: String,
    /// The `through` for the read marker that leaves those posts unread. It is null if the feed has no post yet.
    #[serde(default)]
    pub last_arrived_id: Option<String>,
}

/// The response of `GET /v1/posts/{id}`. A held post has no text. Of a rejected post only `id`, `feed`
/// and `verdict` are stored; its other fields are empty.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct PostDetail {
    #[serde(flatten)]
    pub post: Post,
    /// `content`, `grant`, `revoke_key` and so on.
    pub kind: String,
    pub parents: Vec<String>,
    pub links: Vec<String>,
    pub verdict: Verdict,
}

/// A derived implementation would buffer the flattened post, which loses the text of its `data`.
impl<'de> Deserialize<'de> for PostDetail {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct OwnFields {
            kind: String,
            parents: Vec<String>,
            links: Vec<String>,
            verdict: Verdict,
        }
        let json = Box::<serde_json::value::RawValue>::deserialize(deserializer)?;
        let OwnFields { kind, parents, links, verdict } =
            serde_json::from_str(json.get()).map_err(serde::de::Error::custom)?;
        Ok(Self {
            post: serde_json::from_str(json.get()).map_err(serde::de::Error::custom)?,
            kind,
            parents,
            links,
            verdict,
        })
    }
}

/// The result of the validity rules for a post.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Valid,
    Held,
    Rejected,
}

/// The response of `GET /v1/posts/{id}/explanation`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    pub id: String,
    pub feed: String,
    pub verdict: Verdict,
    /// The reason for the verdict, in one sentence.
    pub reason: String,
    /// The `add_key` posts from the signing key up to the identity's root.
    pub key_chain: Vec<PostSummary>,
    /// The `grant` posts from the author's role up to the feed's root.
    pub role_chain: Vec<PostSummary>,
    /// The revocations that reject or label the post.
    pub revocations: Vec<PostSummary>,
    /// Whether the key that signed the post, or its present text, has been revoked since.
    #[serde(default)]
    pub has_revoked_key: bool,
    /// Whether the post is deleted, and this device's key signed that deletion.
    #[serde(default)]
    pub is_deleted_by_this_device: bool,
    /// The ancestors that a held post waits for.
    pub missing: Vec<String>,
}

/// A post of any kind, without its text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PostSummary {
    pub id: String,
    pub kind: String,
    pub identity: String,
    pub author_name: String,
    pub key: String,
    pub timestamp: u64,
    pub parents: Vec<String>,
    /// The names of the people, or the keys, that a control post grants or revokes.
    pub subjects: Vec<String>,
    /// The role or key level that the post grants, or the role that a `revoke` keeps.
    pub level: Option<String>,
    /// What the post does, such as `grants writer to Wu Lin`.
    pub description: String,
}

/// The response of `GET /v1/posts/{id}/neighborhood`: a post with its nearest ancestors, descendants and concurrent posts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Neighborhood {
    /// Parents precede their children.
    pub posts: Vec<PostSummary>,
}

/// The query of `GET /v1/events`. Each event's SSE `id` is a value for `after` or `Last-Event-ID`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    /// An event ID, or `now`. The default is the start of the device's history.
    pub after: Option<String>,
    /// Limits the stream to one feed.
    pub feed: Option<String>,
    /// Sends only `change` events, at most a few a second, after anything on the device has changed.
    pub changes_only: Option<bool>,
}
