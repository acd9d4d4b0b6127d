//! The proof that a key belongs to an identity. Its size does not depend on the length of the identity log.

use bytes::Bytes;
use foldhash::HashMap;

use crate::limits::MAX_PROOF_CHAIN_LENGTH;
use crate::verify::verify_posts_if;
use crate::{
    DecodeError, Graph, IdentityId, KeyLevel, Kind, Post, PostId, Principal, PrincipalError, PublicKey, decode_posts,
    encode_posts,
};

/// Why posts are not a [`KeyProof`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyProofError {
    #[error("the key proof is malformed: {0}")]
    Malformed(#[from] DecodeError),
    #[error("the key proof does not start with an `identity_root`")]
    MissingRoot,
    #[error("the key proof has {0} `add_key` posts; the limit is {MAX_PROOF_CHAIN_LENGTH}")]
    TooLong(usize),
    #[error("post {0} of the key proof is not an `add_key` that the previous key may sign")]
    BrokenChain(usize),
}

/// The headers of an `identity_root` and of the `add_key` posts that lead from it to one key, each the `key_proof` of
/// the next. Their signatures are checked only by [`authenticate`](Self::authenticate).
///
/// The proof omits these posts' other ancestors. That gives its signers no new power: each could have signed the same
/// `add_key` with no other ancestors.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyProof(Vec<Post>);

impl KeyProof {
    /// Returns the proof of `key`, also a revoked one, if `identity_log` adds it.
    pub fn from_log(identity_log: &Graph, key: &PublicKey) -> Option<Self> {
        let grant = identity_log.list_keys(&identity_log.tangle()).into_iter().find(|info| info.key == *key)?.grant;
        Self::collect_chain(grant, |id| Some(Post::clone(identity_log.get_control_post(identity_log.get_index(id)?)?)))
    }

    /// Returns the proof of `key` if `posts`, in any order, contain it.
    pub fn from_posts(posts: &[Post], key: &PublicKey) -> Option<Self> {
        let grant = posts.iter().rfind(|post| get_granted_key(post).is_some_and(|granted| granted.0 == *key))?;
        let posts_by_id: HashMap<_, _> = posts.iter().map(|post| (post.id(), post)).collect();
        Self::collect_chain(grant.id(), |id| posts_by_id.get(id).copied().cloned())
    }

    pub fn decode(bytes: Bytes) -> Result<Self, KeyProofError> {
        Self::from_chain(decode_posts(bytes)?)
    }

    pub fn encode(&self) -> Bytes {
        encode_posts(&self.0).into()
    }

    /// Returns the posts, root first, without their bodies.
    pub fn posts(&self) -> &[Post] {
        &self.0
    }

    pub fn identity(&self) -> IdentityId {
        self.0[0].id()
    }

    /// Returns what the proof states, without any verification.
    pub fn get_claimed_principal(&self) -> Principal {
        let (identity, grant) = (self.identity(), &self.0[self.0.len() - 1]);
        match grant.kind() {
            Kind::AddKey { key, level, scope, .. } => Principal {
                identity,
                key: *key,
                level: *level,
                scope: scope.clone(),
                is_added_by_recovery_key: self.0.len() == 2,
            },
            _ => Principal {
                identity,
                key: grant.header().key,
                level: KeyLevel::Recovery,
                scope: Vec::new(),
                is_added_by_recovery_key: false,
            },
        }
    }

    /// Returns what the proven key may act as, given the verifier's copy of the identity log.
    ///
    /// The log decides about a key that it knows. Otherwise the nearest issuer that it knows decides: the grants after
    /// that one are in the past of no known revocation, so they lapse exactly if that issuer is revoked (rule R3).
    pub fn authenticate(&self, identity_log: Option<&Graph>) -> Result<Principal, PrincipalError> {
        let find_principal =
            |key: &PublicKey| identity_log.map_or(Err(PrincipalError::Unknown), |log| log.get_principal(key));
        let claimed = self.get_claimed_principal();
        let mut unknown_posts = Vec::new();
        for (post, (key, level)) in self.0.iter().rev().filter_map(|post| Some((post, get_granted_key(post)?))) {
            match find_principal(&key) {
                Err(PrincipalError::Unknown) => unknown_posts.push(post.clone()),
                Ok(issuer) if key != claimed.key && issuer.level >= level => break,
                Ok(_) if key != claimed.key => return Err(PrincipalError::Unknown),
                result => return result,
            }
        }
        if verify_posts_if(unknown_posts, |_| true).1.is_empty() { Ok(claimed) } else { Err(PrincipalError::Unknown) }
    }

    fn collect_chain(grant: PostId, find_post: impl Fn(&PostId) -> Option<Post>) -> Option<Self> {
        let chain = std::iter::successors(find_post(&grant), |post| find_post(&post.header().key_proof?));
        let mut posts: Vec<_> = chain.collect();
        posts.reverse();
        Self::from_chain(posts).ok()
    }

    fn from_chain(posts: Vec<Post>) -> Result<Self, KeyProofError> {
        let root = posts.first().filter(|post| *post.kind() == Kind::IdentityRoot).ok_or(KeyProofError::MissingRoot)?;
        if posts.len() - 1 > MAX_PROOF_CHAIN_LENGTH {
            return Err(KeyProofError::TooLong(posts.len() - 1));
        }
        let is_linked = |pair: &[Post]| pair[1].identity() == root.id() && is_issued_under(&pair[1], &pair[0]);
        match posts.windows(2).position(|pair| !is_linked(pair)) {
            Some(index) => Err(KeyProofError::BrokenChain(index + 1)),
            None => Ok(Self(posts.iter().map(Post::without_body).collect())),
        }
    }
}

fn get_granted_key(post: &Post) -> Option<(PublicKey, KeyLevel)> {
    match post.kind() {
        Kind::IdentityRoot => Some((post.header().key, KeyLevel::Recovery)),
        Kind::AddKey { key, level, .. } => Some((*key, *level)),
        _ => None,
    }
}

fn is_issued_under(post: &Post, issuer_grant: &Post) -> bool {
    let (Kind::AddKey { level, .. }, Some((issuer_key, issuer_level))) = (post.kind(), get_granted_key(issuer_grant))
    else {
        return false;
    };
    let required_level = if *level == KeyLevel::App { KeyLevel::Standard } else { KeyLevel::Manage };
    let header = post.header();
    header.key_proof == Some(issuer_grant.id()) && header.key == issuer_key && issuer_level >= required_level
}
