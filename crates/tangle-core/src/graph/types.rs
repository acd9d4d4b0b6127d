//! The arguments and results of [`Graph`](super::Graph)'s methods.

use serde::{Deserialize, Serialize};

use crate::{ContentExtension, IdentityId, KeyLevel, PostId, PublicKey, Rejection, Role, TangleId, VerifiedPost};

/// The effect of one [`Graph::insert`](super::Graph::insert).
#[derive(Clone, Debug, Default)]
pub struct InsertOutcome {
    /// The new log entries in log order, including posts that earlier calls held.
    pub appended: Vec<VerifiedPost>,
    /// The posts of this call that are held when it returns and were not held before.
    pub held: Vec<VerifiedPost>,
    /// The rejected posts, including posts that earlier calls held or rejected.
    pub rejected: Vec<(PostId, Rejection)>,
    /// The number of posts of this call that were already in the log or held.
    pub duplicate_count: usize,
}

/// What a graph knows about a post.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Valid,
    /// An ancestor is missing, or the post is an identity post that no valid post of the feed links yet.
    Held,
    Rejected(Rejection),
}

/// Identifies the set of posts in a prefix of a log, whatever their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    pub count: u32,
    /// The BLAKE3 hash of the prefix's sorted heads and, in format 2, of a hash of its content; all zeros for the empty prefix.
    pub digest: [u8; 32],
}

/// A stored `content` or `merge` post. Every `u32` is a log index.
#[derive(Clone, Copy, Debug)]
pub struct StoredContent<'a> {
    pub id: PostId,
    pub is_merge: bool,
    pub timestamp: u64,
    pub parents: &'a [u32],
    pub links: &'a [u32],
    pub key_proof: u32,
    pub role_proof: u32,
    /// Present in format 2.
    pub extension: Option<&'a ContentExtension>,
}

/// A stored entry does not fit the entries before it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("stored post {id} cannot be log entry {index}: {reason}")]
pub struct RestoreError {
    pub id: PostId,
    pub index: u32,
    pub reason: &'static str,
}

/// A live key and the identity that it acts for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Principal {
    pub identity: IdentityId,
    pub key: PublicKey,
    pub level: KeyLevel,
    /// The feeds of an app key; empty for other levels.
    pub scope: Vec<TangleId>,
    /// A thief can add any number of other keys, but none of these.
    pub is_added_by_recovery_key: bool,
}

/// Why a key does not act for an identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PrincipalError {
    #[error("the key has been revoked")]
    Revoked,
    #[error("the key is not in the identity log")]
    Unknown,
}

/// The part of a tangle that a principal may read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadAccess {
    Full,
    /// Only these revocations (ascending log indexes) and their causal pasts.
    Past(Vec<u32>),
    None,
}

impl ReadAccess {
    /// Tells whether the log entry `index` of `graph` is readable.
    pub fn includes_entry(&self, graph: &super::Graph, index: u32) -> bool {
        match self {
            Self::Full => true,
            Self::Past(revocations) => graph.is_in_past_of_any(index, revocations),
            Self::None => false,
        }
    }
}

/// Whether a key can write in a tangle, given every valid post. It decides a relay's admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteStatus {
    Allowed,
    /// The key, or its identity's right to write, has been revoked.
    Revoked {
        /// Whether the revocation's causal past contains the key's `add_key`.
        is_known_key: bool,
    },
    /// The tangle has no grant that lets the key write, and no revocation of one.
    NotGranted,
}

/// An identity with a live role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub identity: IdentityId,
    pub role: Role,
}

/// A key of an identity, live or not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyInfo {
    pub key: PublicKey,
    pub level: KeyLevel,
    pub scope: Vec<TangleId>,
    /// The `add_key` or `identity_root` that grants the key.
    pub grant: PostId,
    /// The key that signed `grant`.
    pub added_by: PublicKey,
    /// The first `revoke_key` in the log that cancels `grant`.
    pub revoked_by: Option<PostId>,
}

/// A role that an identity lost through a revoked key or admin, and that an admin may restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LapsedGrant {
    pub identity: IdentityId,
    pub role: Role,
    pub grant: PostId,
    /// The author and the signing key of `grant`, or of the invite that it answers.
    pub issuer: IdentityId,
    pub issuer_key: PublicKey,
    pub is_issuer_key_revoked: bool,
    /// Whether a thief may have signed `grant`, or the admin grant behind it: the key's revocation had not seen it, or it
    /// derives from the subject of a cascade.
    pub is_suspect: bool,
    pub revocation: PostId,
    pub cause: LapseCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LapseCause {
    /// The issuing admin or key was revoked by a post that had not seen the grant (R3 or R4).
    IssuerRevoked,
    /// The admin or key that took the role was revoked by a post that had not seen that removal.
    RevokerRevoked,
    /// The admin or key that took the role was revoked only afterwards, so the removal may well be deliberate.
    RemovedEarlier,
    /// A cascade removed the member without having seen the grant, which does not derive from its subjects.
    RemovedByCascade,
}

/// The reason for a post's verdict.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Explanation {
    Valid {
        /// The grants of the signing key, from `key_proof` to the `identity_root`.
        key_chain: Vec<ProofStep<PublicKey, KeyLevel>>,
        /// The grants of the author's role, from `role_proof` to the `feed_root`.
        role_chain: Vec<ProofStep<IdentityId, Role>>,
        /// The revocation that makes the post `concurrent_with_revocation`.
        concurrent_revocation: Option<PostId>,
    },
    /// `missing` is empty for an identity post that waits for a valid post to link it.
    Held {
        missing: Vec<PostId>,
    },
    Rejected(Rejection),
}

/// One grant of a proof chain: `issuer` gave `level` to `subject`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProofStep<Subject, Level> {
    pub grant: PostId,
    pub issuer: Subject,
    pub subject: Subject,
    pub level: Level,
    /// The first revocation in the log that cancels the grant. It is not in the explained post's past.
    pub cancelled_by: Option<PostId>,
}

/// Selects the posts of a display-order page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageFilter {
    Content,
    /// Every post of the graph's own tangle.
    AllKinds,
}
