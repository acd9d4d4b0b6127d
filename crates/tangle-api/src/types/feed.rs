//! Feeds and their members.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Role;

/// The body of `POST /v1/feeds`, which returns [`IdResponse`](super::IdResponse).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateFeedRequest {
    pub name: String,
    #[serde(default)]
    pub is_public: Option<bool>,
    /// The post format: 1, the default, or the experimental 2, which earlier releases cannot read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1, maximum = 2)]
    pub format: Option<u8>,
}

/// The response of `GET /v1/feeds`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FeedList {
    pub feeds: Vec<Feed>,
    /// Present for `include_unfollowed`, if there are any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unfollowed_feeds: Vec<UnfollowedFeed>,
}

/// A feed that one of the person's devices has unfollowed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UnfollowedFeed {
    pub id: String,
    /// Null if this device has never had the feed.
    pub name: Option<String>,
}

/// The query of `GET /v1/feeds`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FeedListQuery {
    /// Adds `unfollowed_feeds`, except for an app's token.
    pub include_unfollowed: Option<bool>,
}

/// The response of `GET /v1/feeds/{feed}` and `PUT /v1/feeds/{feed}/subscription`.
/// `DELETE /v1/feeds/{feed}/subscription` stops following and returns 204.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Feed {
    pub id: String,
    /// Empty until the feed's root post arrives. A conversation has the other person's name.
    pub name: String,
    /// The other person's identity, if the feed is a private conversation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer: Option<String>,
    /// Whether `peer` has left, unfollowed or blocked the conversation, and has not written since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_ended: bool,
    #[serde(default)]
    pub description: String,
    /// The IDs of up to 20 posts, the latest pin first, without those that are deleted, removed or hidden.
    #[serde(default)]
    pub pinned_posts: Vec<String>,
    pub role: Option<Role>,
    /// Whether the person has lost their role, other than by leaving. A members-only feed then gets no new posts.
    pub is_removed: bool,
    pub is_public: bool,
    /// The post format, once the feed's root post has arrived.
    #[serde(default)]
    pub format: Option<u8>,
    /// The ID that the feed had before its conversion. The posts from that time have it as their `feed`.
    #[serde(default)]
    pub predecessor: Option<String>,
    pub is_followed: bool,
    /// The number of shown content posts.
    pub post_count: u64,
    /// The number of other people's content posts that none of the person's devices has marked as read. It omits those
    /// from before the person joined, and those that are deleted, removed or hidden. It is 0 for an app's token.
    pub unread_count: u64,
    /// The same on all of the person's devices. A muted feed still has its `unread_count`. It is false for an app's token.
    pub is_muted: bool,
    /// The last post that is not deleted, removed or hidden. A list has it for the 200 feeds with the latest arrivals.
    pub last_post: Option<PostPreview>,
    pub held_count: u64,
    /// The posts whose text has not arrived yet. It is an estimate above 256.
    pub missing_count: u64,
    /// About how many posts of a long download are still to come.
    pub backlog_count: u64,
    /// Greater for the feed that got a post more recently on this device.
    pub last_arrival: u64,
    pub head_count: u64,
    /// Equal on two peers exactly when they have the same valid posts.
    pub digest: String,
    /// Whether the newest posts that the relays have can be shown. In format 2 this precedes the rest of a long download.
    #[serde(default)]
    pub has_newest_page: bool,
    pub is_current: bool,
}

/// What a list of feeds shows of a post.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PostPreview {
    pub id: String,
    pub identity: String,
    pub author_name: String,
    pub timestamp: u64,
    /// The first 200 characters.
    pub text: String,
    pub state: super::PostState,
    pub attachment_count: usize,
}

/// The body of `PATCH /v1/feeds/{feed}`, which returns the [`Feed`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangeFeedRequest {
    /// Applies on all of the person's devices.
    #[serde(default)]
    pub is_muted: Option<bool>,
    /// It needs the role `admin`, like `description`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// At most 4,096 bytes of UTF-8. An empty one removes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub description: Option<String>,
}

/// The query of `PUT /v1/feeds/{feed}/read-marker`, which returns 204.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReadMarkerQuery {
    /// A whole post ID. The posts that arrived after it stay unread. The default marks all posts.
    pub through: Option<String>,
}

/// The response of `GET /v1/feeds/{feed}/members`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MemberList {
    pub members: Vec<Member>,
}

/// A person with a role in a feed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Member {
    pub identity: String,
    pub role: Role,
    /// The display name, with a suffix such as `#k3f9` if another person in the feed has a similar one.
    pub name: String,
}

/// The body of `POST /v1/feeds/{feed}/grants`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GrantRequest {
    /// Identity IDs, `contact` tickets, or names or ID prefixes of people known in the feed.
    #[serde(deserialize_with = "crate::extract::deserialize_list")]
    pub identities: Vec<String>,
    pub role: Role,
}

/// The body of `POST /v1/feeds/{feed}/revocations`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevocationRequest {
    /// The same forms as in a grant.
    #[serde(deserialize_with = "crate::extract::deserialize_list")]
    pub identities: Vec<String>,
    /// Also revokes the members that these identities added, directly or transitively.
    #[serde(default)]
    pub cascade: bool,
    /// Also removes all posts of the removed members, including those that arrive later.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub remove_posts: bool,
}

/// The response of `POST /v1/feeds/{feed}/grants` and `POST /v1/feeds/{feed}/revocations`.
/// `POST /v1/feeds/{feed}/leave` revokes the caller, stops following and returns 204.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RoleChangeResponse {
    pub id: String,
    /// The members that the removed or demoted admins had added.
    pub added_members: Vec<Member>,
    /// The identities of those that `cascade` removed or demoted. It leaves the ones that the caller lacks the right to remove.
    pub removed_identities: Vec<String>,
    /// Whether every reachable home has the removal or demotion. Until then, the status has an `access_warnings` entry.
    pub is_confirmed: bool,
    /// The addresses of the homes that were unreachable at the confirmation. They serve the members until they catch up.
    #[serde(default)]
    pub unreachable_homes: Vec<String>,
    /// The posts that `remove_posts` has removed so far.
    #[serde(default)]
    pub removed_post_count: u64,
}
