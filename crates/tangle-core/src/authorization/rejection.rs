//! The reasons for rejecting a well-formed post.

use serde::{Deserialize, Serialize};

use crate::limits::MAX_PROOF_CHAIN_LENGTH;
use crate::{IdentityId, KeyLevel, PostId, PublicKey, Role, TangleId};

/// Why a post is invalid. The store persists this type, so add new variants at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    #[error("the post belongs to tangle {actual}, not to {expected}")]
    WrongTangle { expected: TangleId, actual: TangleId },
    #[error("ancestor {ancestor} was rejected")]
    RejectedAncestor { ancestor: PostId },
    #[error("parent {parent} is not a post of the same tangle")]
    ForeignParent { parent: PostId },
    #[error("link {link} is not a post of an identity log")]
    InvalidLink { link: PostId },
    #[error("key {key} is not a key of identity {identity} in the post's causal past")]
    UnknownKey { identity: IdentityId, key: PublicKey },
    #[error("key {key} was revoked by post {revocation}")]
    RevokedKey { key: PublicKey, revocation: PostId },
    #[error("{action} requires the role `{required}`, but identity {identity} has no role in this feed")]
    MissingRole { action: Action, required: Role, identity: IdentityId },
    #[error("{action} requires the role `{required}`, but post {revocation} revoked the role of identity {identity}")]
    RevokedRole { action: Action, required: Role, identity: IdentityId, revocation: PostId },
    #[error("{action} requires the role `{required}`, but the author has the role `{actual}`")]
    InsufficientRole { action: Action, required: Role, actual: Role },
    #[error("{action} requires a key of level `{required}`, but the signing key has the level `{actual}`")]
    InsufficientKeyLevel { action: Action, required: KeyLevel, actual: KeyLevel },
    #[error("the recovery key cannot post in feeds; that requires a device key")]
    RecoveryKeyInFeed,
    #[error("feed {feed} is not in the scope of app key {key}")]
    OutOfScope { key: PublicKey, feed: TangleId },
    #[error("key {key} has already been added to this identity")]
    KeyAlreadyAdded { key: PublicKey },
    #[error("key {key} cannot be revoked, because it has never been added to this identity")]
    SubjectKeyNotAdded { key: PublicKey },
    #[error("the recovery key cannot be added or revoked")]
    SubjectIsRecoveryKey,
    #[error("the role of the feed's owner cannot be granted, changed or revoked")]
    SubjectIsOwner,
    #[error("an admin cannot grant a role to itself")]
    SelfGrant,
    #[error("a revocation that names its author cannot name anyone else")]
    SelfRevocationWithOthers,
    #[error("identity {identity} cannot be revoked, because it has never had a role in this feed")]
    SubjectNotGranted { identity: IdentityId },
    #[error("revoking admin {identity} requires seniority: the author must be along the proof chain of grant {grant}")]
    MissingSeniority { identity: IdentityId, grant: PostId },
    #[error("the proof chain would have more than {MAX_PROOF_CHAIN_LENGTH} grants; use a more senior issuer")]
    ProofChainTooLong,
    #[error("parent {parent} has another post format")]
    WrongFormat { parent: PostId },
    #[error("parent {parent} is neither a control post, nor the post's target, nor a `merge` with that target")]
    ContentParent { parent: PostId },
    #[error(
        "key {key} derives from a recovery that the signing key does not follow; revoking it requires the recovery key"
    )]
    LaterGeneration { key: PublicKey },
}

/// An operation that requires a right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    AddAppKey,
    AddDeviceKey,
    RevokeOwnKey,
    RevokeOtherKey,
    MergeIdentityLog,
    CreateFeed,
    PostContent,
    MergeFeed,
    PostKeyNotice,
    GrantRole,
    RevokeRole,
    LeaveFeed,
}

impl std::fmt::Display for Action {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::AddAppKey => "adding an app key",
            Self::AddDeviceKey => "adding a device key",
            Self::RevokeOwnKey => "revoking the signing key or its own app keys",
            Self::RevokeOtherKey => "revoking another key",
            Self::MergeIdentityLog => "merging the identity log",
            Self::CreateFeed => "creating a feed",
            Self::PostContent => "posting content",
            Self::MergeFeed => "merging the feed",
            Self::PostKeyNotice => "posting a key notice",
            Self::GrantRole => "granting a role",
            Self::RevokeRole => "revoking a role",
            Self::LeaveFeed => "giving up a role",
        })
    }
}
