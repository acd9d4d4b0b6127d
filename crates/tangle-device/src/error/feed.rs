use tangle_core::{PublicKey, Rejection, TangleId};

define_error! {
    /// A failure to follow a feed or to sign a post.
    pub enum FeedError {
        #[error("this device does not follow a feed with the ID {feed}")]
        NotFollowed { feed: TangleId } => (NotFound, "feed_not_followed"),
        #[error("{id} is an identity, a key, a post or a feed list; expected the ID of a feed")]
        NotAFeed { id: TangleId } => (InvalidInput, "not_a_feed"),
        #[error("the limit is {limit} followed feeds; leave one first")]
        TooManyFeeds { limit: usize } => (TooLarge, "too_many_feeds"),
        #[error("the request has no posts")]
        NoPosts => (InvalidInput, "no_posts"),
        #[error("the request has {post_count} posts; the limit is {limit}")]
        TooManyPosts { post_count: usize, limit: usize } => (TooLarge, "too_many_posts"),
        #[error("a body has {byte_count} bytes; the limit is {limit}")]
        BodyTooLarge { byte_count: usize, limit: usize } => (TooLarge, "body_too_large"),
        #[error("the {subject} is empty")]
        EmptyName { subject: &'static str } => (InvalidInput, "empty_name"),
        #[error("the {subject} has {byte_count} bytes; the limit is {limit}")]
        NameTooLong { subject: &'static str, byte_count: usize, limit: usize } => (TooLarge, "name_too_long"),
        #[error("the idempotency key was already used for different content; use a new key for each request")]
        IdempotencyKeyReused => (Conflict, "idempotency_key_reused"),
        #[error("this device's key {key} has been revoked and signs no more posts; pair or recover the device anew")]
        KeyRevoked { key: PublicKey } => (Forbidden, "key_revoked"),
        #[error(
            "this requires a role in feed {feed}, such as `writer` to post, and no grant has reached this device; ask \
             an admin for one, or wait until the device is current"
        )]
        NoGrant { feed: TangleId } => (Forbidden, "no_grant"),
        #[error("feed {feed} is still being downloaded, and the posts so far do not permit this; try again once it is current")]
        StillDownloading { feed: TangleId } => (Unavailable, "feed_downloading"),
        /// The authorization rules would reject the post.
        #[error("{rejection}")]
        Unauthorized { rejection: Rejection } => (Forbidden, "post_unauthorized"),
        /// The key or the member to revoke has no grant.
        #[error("{rejection}")]
        UnknownSubject { rejection: Rejection } => (NotFound, "unknown_subject"),
        #[error("{detail}")]
        MalformedPost { detail: String } => (InvalidInput, "malformed_post"),
    }
}
