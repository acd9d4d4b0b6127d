use tangle_core::{IdentityId, PublicKey, TangleId};

define_error! {
    /// A failure to change roles or keys, or to recover an identity.
    pub enum AccessError {
        #[error("the request names no identities")]
        NoIdentities => (InvalidInput, "no_identities"),
        #[error("the request names {identity_count} identities; the limit is {limit}")]
        TooManyIdentities { identity_count: usize, limit: usize } => (TooLarge, "too_many_identities"),
        #[error("the request names no keys")]
        NoKeys => (InvalidInput, "no_keys"),
        #[error("the role `owner` cannot be granted; expected reader, writer or admin")]
        OwnerNotGrantable => (InvalidInput, "owner_not_grantable"),
        #[error("the owner cannot leave a feed; stop following it instead")]
        OwnerCannotLeave => (Forbidden, "owner_cannot_leave"),
        #[error("granting a role requires the role `admin`, which you do not have in feed {feed}")]
        NotAdmin { feed: TangleId } => (Forbidden, "not_admin"),
        #[error("granting a role requires a key of level `standard` that has not been revoked")]
        NotLiveDevice => (Forbidden, "not_live_device"),
        #[error("identity {identity} is known neither to this device nor to a reachable relay; use the person's contact ticket")]
        UnknownIdentity { identity: IdentityId } => (NotFound, "unknown_identity"),
        #[error("identity {identity} has no lapsed role in feed {feed} that is above its present one")]
        NotLapsed { identity: IdentityId, feed: TangleId } => (NotFound, "not_lapsed"),
        #[error(
            "restoring identity {identity} would make it an admin, a role that key {issuer_key} of identity {issuer} \
             granted; confirm that role, or name a lower one"
        )]
        UnconfirmedAdminRole { identity: IdentityId, issuer: IdentityId, issuer_key: PublicKey }
            => (Conflict, "unconfirmed_admin_role"),
        #[error(
            "this network has no identity {identity}; check the phrase and the network ticket, or omit the network if \
             the identity has never been online; in that device's data directory, --defer-revocation then joins a first network"
        )]
        IdentityNotOnNetwork { identity: IdentityId } => (NotFound, "identity_not_on_network"),
        #[error(
            "this device was recovered without a network, so an earlier `manage` key could revoke it; repeat the recovery \
             with the network's ticket in this data directory, which keeps the posts"
        )]
        RecoveryNotRepeated => (Conflict, "recovery_not_repeated"),
        #[error("the posts were exchanged, but some feeds stay encrypted until a sync is given the recovery phrase")]
        PhraseRequired => (Conflict, "recovery_phrase_required"),
        #[error("only the owner of feed {feed} can convert it")]
        NotOwner { feed: TangleId } => (Forbidden, "not_owner"),
        #[error("the name of feed {feed} has not reached this device; sync it first")]
        UnknownFeedName { feed: TangleId } => (Conflict, "unknown_feed_name"),
        #[error(
            "the feed is not converted, because no relay has taken its successor {successor}; every relay needs this release, \
             and the status names any refusal; then repeat the command"
        )]
        SuccessorNotUploaded { successor: TangleId } => (Conflict, "successor_not_uploaded"),
        #[error("the recovery phrase is not that of identity {identity}")]
        ForeignPhrase { identity: IdentityId } => (InvalidInput, "foreign_recovery_phrase"),
        #[error("key {key} cannot be kept, because it is not a live key of the identity")]
        KeptKeyNotLive { key: PublicKey } => (NotFound, "kept_key_not_live"),
        #[error("app key {key} cannot be kept without the device {device} that added it")]
        KeptAppWithoutDevice { key: PublicKey, device: PublicKey } => (Conflict, "kept_app_without_device"),
    }
}
