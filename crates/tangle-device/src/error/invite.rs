use serde::{Deserialize, Serialize};
use tangle_core::{KeyLevel, TangleId};

define_error! {
    /// A failure to issue, withdraw or look up an invite.
    pub enum InviteError {
        #[error("this device has {limit} open invites, which is the limit; withdraw some, or use one for several people")]
        TooManyInvites { limit: usize } => (TooLarge, "too_many_invites"),
        #[error("nobody could reach this device, which has no relay network and does not listen")]
        UnreachableInviter => (Unavailable, "unreachable_inviter"),
        #[error("the use count is {max_use_count}; expected 1 to {limit}")]
        InvalidUseCount { max_use_count: u32, limit: u32 } => (InvalidInput, "invalid_use_count"),
        #[error("the lifetime is {seconds} s; expected 1 to {limit} s")]
        InvalidLifetime { seconds: u64, limit: u64 } => (InvalidInput, "invalid_invite_lifetime"),
        #[error("an invite cannot give the role `owner`; expected reader, writer or admin")]
        OwnerRole => (InvalidInput, "invalid_invite_role"),
        #[error("feed {feed} has no such invite")]
        UnknownInvite { feed: TangleId } => (NotFound, "unknown_invite"),
        #[error("this device has no finished request to join feed {feed}")]
        UnknownJoin { feed: TangleId } => (NotFound, "unknown_join"),
        #[error("this device did not issue the invite")]
        UnknownDeviceInvite => (NotFound, "unknown_device_invite"),
        #[error("only an app key has a scope")]
        UnexpectedScope => (InvalidInput, "unexpected_scope"),
        #[error("the level `recovery` cannot be granted")]
        RecoveryLevel => (InvalidInput, "invalid_invite_level"),
        #[error("this device's key has been revoked, and adds no keys")]
        RevokedInviter => (Forbidden, "revoked_inviter"),
        #[error(
            "adding a key of level `{level}` requires a key of level `{required_level}`, but this device's key has the \
             level `{actual_level}`"
        )]
        InsufficientLevel { level: KeyLevel, required_level: KeyLevel, actual_level: KeyLevel }
            => (Forbidden, "insufficient_inviter_level"),
    }
}

define_error! {
    /// Why an invite does not admit someone. It is stored and sent by its index, so new variants go last.
    #[derive(Copy, Serialize, Deserialize)]
    #[serde(rename_all = "snake_case")]
    pub enum JoinRefusal {
        #[error("the invite has expired; ask for a new one")]
        Expired => (Conflict, "invite_expired"),
        #[error("the invite has already been used; ask for a new one")]
        UsedUp => (Conflict, "invite_used_up"),
        #[error("the invite has been withdrawn; ask for a new one")]
        Withdrawn => (Conflict, "invite_withdrawn"),
        #[error("the inviter is no longer an admin, or the inviting device was revoked; ask an admin for a new invite")]
        IssuerRevoked => (Conflict, "invite_issuer_revoked"),
        #[error("the invite is older than your removal or demotion; ask an admin for a new one")]
        Removed => (Conflict, "invite_predates_removal"),
        #[error("joining a feed requires a key of level `standard` that has not been revoked")]
        KeyNotAllowed => (Forbidden, "join_key_not_allowed"),
        #[error("the feed was left before an admin answered")]
        Cancelled => (Conflict, "join_cancelled"),
        #[error("no admin's device that is reachable can use this invite now; the request stays valid, or ask for a new invite")]
        Unavailable => (Conflict, "invite_unavailable"),
        #[error("an admin has declined the request")]
        Declined => (Conflict, "join_declined"),
    }
}
