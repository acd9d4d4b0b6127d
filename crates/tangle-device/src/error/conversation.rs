use tangle_core::{IdentityId, PostId};

define_error! {
    /// A failure to reach another person, or to answer their request.
    pub enum ConversationError {
        #[error("{identity} is not a member of a feed in which you are one too")]
        NoSharedFeed { identity: IdentityId } => (NotFound, "no_shared_feed"),
        #[error("identity is your own")]
        OwnIdentity => (InvalidInput, "own_identity"),
        #[error("you have blocked {identity}; unblock them first")]
        Blocked { identity: IdentityId } => (Conflict, "person_blocked"),
        #[error("this device knows no personal feed of {identity}")]
        NoPersonalFeed { identity: IdentityId } => (NotFound, "no_personal_feed"),
        #[error("post {id} is not an open request to you")]
        UnknownRequest { id: PostId } => (NotFound, "unknown_request"),
        #[error("this device does not have your feed list yet; retry once it has synced")]
        NoFeedList => (Unavailable, "no_feed_list"),
    }
}
