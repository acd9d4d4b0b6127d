use tangle_core::{IdentityId, PostId};

define_error! {
    /// A failure to reach another person, to answer their request, or to be notified of their posts.
    pub enum ConversationError {
        #[error("{identity} is not a member of a feed in which you are one too")]
        NoSharedFeed { identity: IdentityId } => (NotFound, "no_shared_feed"),
        #[error("identity is your own")]
        OwnIdentity => (InvalidInput, "own_identity"),
        #[error("you have blocked {identity}; unblock them first")]
        Blocked { identity: IdentityId } => (Conflict, "person_blocked"),
        #[error("{identity} has ended this conversation, so a post would not reach them; write to them through a feed that you both follow")]
        Ended { identity: IdentityId } => (Conflict, "conversation_ended"),
        #[error("this device knows no personal feed of {identity}")]
        NoPersonalFeed { identity: IdentityId } => (NotFound, "no_personal_feed"),
        #[error("post {id} is not an open request to you")]
        UnknownRequest { id: PostId } => (NotFound, "unknown_request"),
        #[error("endpoint must be an HTTP or HTTPS URL of at most 1,024 bytes, and each public key an uncompressed P-256 point")]
        InvalidSubscription => (InvalidInput, "invalid_push_subscription"),
        #[error("{limit} of your devices have push subscriptions, which is the limit; end one, or revoke a device")]
        TooManySubscriptions { limit: usize } => (TooLarge, "too_many_push_subscriptions"),
        #[error("this device does not have your feed list yet; retry once it has synced")]
        NoFeedList => (Unavailable, "no_feed_list"),
    }
}
