use tangle_core::{IdentityId, PostId, Role};

define_error! {
    /// A failure to decide on a request to join, a report or a removal.
    pub enum ModerationError {
        #[error("this device has no request to join from {identity} that waits for an approval")]
        UnknownJoinRequest { identity: IdentityId } => (NotFound, "unknown_join_request"),
        #[error("the request of {identity} is for the role {role}; to decide it, name that role")]
        JoinRoleMismatch { identity: IdentityId, role: Role } => (Conflict, "join_role_mismatch"),
        #[error("invite {invite} has {unspent_count} unspent uses for {approval_count} approvals; approve fewer people, or grant the role by name")]
        TooFewInviteUses { invite: String, unspent_count: usize, approval_count: usize } => (Conflict, "too_few_invite_uses"),
        #[error("post {id} is not a report")]
        NotReport { id: PostId } => (NotFound, "not_a_report"),
        #[error("reason has {byte_count} bytes; the limit is {limit}")]
        ReasonTooLarge { byte_count: usize, limit: usize } => (TooLarge, "reason_too_large"),
        #[error("no admin has removed {identity} from this feed")]
        NotRemoved { identity: IdentityId } => (Conflict, "member_not_removed"),
    }
}
