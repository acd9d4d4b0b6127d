//! Posts that have an ID but no signature yet.

use std::num::NonZero;
use std::sync::Arc;

use bytes::Bytes;
use tangle_core::{
    Format2Fields, Header, IdentityId, Kind, PartSlice, Post, PostId, SecretKey, Signature, TangleId, VerifiedPost,
    sign_post,
};

#[derive(Clone)]
pub struct Draft {
    post: Post,
    secret_key: Arc<SecretKey>,
}

impl Draft {
    /// Panics if `header` is not well formed.
    pub fn new(header: Header, body: Bytes, secret_key: Arc<SecretKey>) -> Self {
        Self { post: Post::new(header, body, Signature([0; 64])).expect("a generated post is well formed"), secret_key }
    }

    /// Returns the post in format 2.
    pub fn with_fields(self, fields: Format2Fields) -> Self {
        let header = Header { format_2: Some(Box::new(fields)), ..self.post.header().clone() };
        Self::new(header, self.post.body().bytes_or_empty().clone(), self.secret_key)
    }

    pub fn with_slices(self, slices: Vec<PartSlice>) -> Self {
        Self { post: self.post.with_slices(slices), ..self }
    }

    pub fn id(&self) -> PostId {
        self.post.id()
    }

    /// Returns the post with an all-zero signature, for code that verifies none.
    pub fn trust(&self) -> VerifiedPost {
        VerifiedPost::from_trusted_storage(self.post.clone())
    }

    pub fn sign(&self) -> VerifiedPost {
        let (header, body) = (self.post.header().clone(), self.post.body().bytes_or_empty().clone());
        let post = sign_post(header, body, &self.secret_key).expect("a generated post names its signing key");
        if self.post.slices().is_empty() { post } else { post.with_slices(self.post.slices().to_vec()) }
    }
}

/// Signs `drafts` on all cores, keeping their order.
pub fn sign_drafts(drafts: &[Draft]) -> Vec<VerifiedPost> {
    let thread_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    std::thread::scope(|scope| {
        let threads: Vec<_> = drafts
            .chunks(drafts.len().div_ceil(thread_count).max(256))
            .map(|chunk| scope.spawn(|| chunk.iter().map(Draft::sign).collect::<Vec<_>>()))
            .collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("signing does not panic")).collect()
    })
}

pub fn trust_drafts(drafts: &[Draft]) -> Vec<VerifiedPost> {
    drafts.iter().map(Draft::trust).collect()
}

/// A key with its proofs in one tangle.
#[derive(Clone)]
pub struct Author {
    pub tangle: TangleId,
    pub identity: IdentityId,
    pub secret_key: Arc<SecretKey>,
    pub key_proof: PostId,
    /// `None` in an identity log.
    pub role_proof: Option<PostId>,
}

impl Author {
    pub fn draft_post(
        &self,
        kind: Kind,
        timestamp: u64,
        parents: Vec<PostId>,
        links: Vec<PostId>,
        body: Bytes,
    ) -> Draft {
        let header = Header {
            tangle: (!kind.is_root()).then_some(self.tangle),
            identity: Some(self.identity),
            key: self.secret_key.public_key(),
            timestamp,
            parents,
            links,
            key_proof: Some(self.key_proof),
            role_proof: self.role_proof,
            kind,
            format_2: None,
        };
        Draft::new(header, body, self.secret_key.clone())
    }
}
