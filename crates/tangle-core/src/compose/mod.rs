//! Builds the posts of an honest device.
#![allow(unused_variables, clippy::todo)]

use bytes::Bytes;
use rand::RngCore;

use crate::{FormatError, Graph, IdentityId, Kind, PostId, Rejection, Role, SecretKey, TangleId, VerifiedPost};

/// Signs posts for one key. It changes no graph: insert each [`Composition`] before composing the next one.
pub struct Composer<'a> {
    pub secret_key: &'a SecretKey,
    /// The signer's identity log. It is small, so clone it when the store lends one graph at a time.
    pub identity_log: &'a Graph,
    pub timestamp: u64,
    pub rng: &'a mut dyn RngCore,
}

/// The result of composing.
#[derive(Clone, Debug)]
pub struct Composition {
    pub tangle: TangleId,
    /// Everything to insert into `tangle`, ancestors first: linked identity posts, merges and the requested posts.
    pub posts: Vec<VerifiedPost>,
    /// The IDs of the requested posts.
    pub ids: Vec<PostId>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ComposeError {
    /// The post would be rejected given everything that the graphs hold.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("tangle {0} has no posts on this device yet")]
    EmptyTangle(TangleId),
    #[error("a post of kind `{kind}` cannot be added to tangle {tangle}")]
    WrongKind { kind: &'static str, tangle: TangleId },
}

impl Composer<'_> {
    /// Composes an `add_key`, `revoke_key` or `identity_merge`.
    pub fn compose_identity_post(&mut self, kind: Kind, body: Bytes) -> Result<Composition, ComposeError> {
        todo!()
    }
    pub fn compose_feed_root(&mut self, is_public: bool, body: Bytes) -> Result<Composition, ComposeError> {
        todo!()
    }
    /// Composes one `content` post for each body, each the parent of the next.
    pub fn compose_content(&mut self, feed: &Graph, bodies: Vec<Bytes>) -> Result<Composition, ComposeError> {
        todo!()
    }
    /// Composes a `revoke`, `key_notice`, `merge` or `content`.
    pub fn compose_feed_post(&mut self, feed: &Graph, kind: Kind, body: Bytes) -> Result<Composition, ComposeError> {
        todo!()
    }
    /// Composes a `grant` (`ids[0]`) that links `subject_posts`, the subjects' identity logs with ancestors first,
    /// and a `revoke` for the subjects that it demotes.
    pub fn compose_grant(
        &mut self,
        feed: &Graph,
        identities: Vec<IdentityId>,
        role: Role,
        subject_posts: &[VerifiedPost],
        body: Bytes,
    ) -> Result<Composition, ComposeError> {
        todo!()
    }
}
