//! Posts. `docs/specification/format.md` specifies their bytes.

mod body;
mod control_body;
mod format_2;
mod header;
mod kind;
mod parts;
mod shape;
mod sign;

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;

pub use body::{BodyDigest, ClearBody, PostBody};
pub use control_body::ControlField;
pub(crate) use control_body::MARKER_BODY;
pub(crate) use format_2::Field;
pub use format_2::{
    ContentExtension, ContentReferences, Format2Fields, Order, PostFormat, SeenLists, Span, UnknownFormat,
};
pub use header::Header;
pub(crate) use header::write_kind_fields;
pub use kind::{KeyLevel, Kind, Role};
pub use parts::{COMMON_PART, ExtraParts, PartSlice, PartsRoot, PostParts, SliceId};
pub use shape::FormatError;
pub(crate) use sign::{build_consent_message, build_post_message, check_granted_key};
pub use sign::{
    create_identity_root, derive_identity_id, sign_consent, sign_post, verify_consent, verify_post_signature,
};

use crate::{IdentityId, PostId, Signature, TangleId};

/// A post of valid shape whose signatures have not been checked. Clones share their data.
#[derive(Clone, PartialEq, Eq)]
pub struct Post(Arc<PostData>);

#[derive(PartialEq, Eq)]
struct PostData {
    id: PostId,
    signature: Signature,
    header: Header,
    body: PostBody,
    /// Whether `body` has a [`PartsRoot`]. Most users of a post read nothing else of its body, which is in another cache line.
    has_parts: bool,
    slices: Box<[PartSlice]>,
}

impl Post {
    /// Checks the limits and the shape of `header`, and computes the ID.
    pub fn new(header: Header, body: impl Into<PostBody>, signature: Signature) -> Result<Self, FormatError> {
        let body = body.into();
        shape::check_shape(&header, body.len())?;
        Ok(Self::from_checked_parts(header.compute_id(&body), header, body, signature))
    }

    fn from_checked_parts(id: PostId, header: Header, body: PostBody, signature: Signature) -> Self {
        let has_parts = body.get_parts_root().is_some();
        Self(Arc::new(PostData { id, signature, header, body, has_parts, slices: Box::default() }))
    }

    pub fn id(&self) -> PostId {
        self.0.id
    }

    /// Returns the post's tangle, which for a root is its own ID.
    pub fn tangle(&self) -> TangleId {
        self.0.header.tangle.unwrap_or(self.0.id)
    }

    /// Returns the author, which for an `identity_root` is its own ID.
    pub fn identity(&self) -> IdentityId {
        self.0.header.identity.unwrap_or(self.0.id)
    }

    pub fn header(&self) -> &Header {
        &self.0.header
    }

    pub fn kind(&self) -> &Kind {
        &self.0.header.kind
    }

    pub fn format(&self) -> PostFormat {
        self.0.header.format()
    }

    pub fn body(&self) -> &PostBody {
        &self.0.body
    }

    /// Like [`PostBody::get_parts_root`], but reads the body only if it has one.
    pub fn get_parts_root(&self) -> Option<PartsRoot> {
        self.0.has_parts.then(|| self.0.body.get_parts_root())?
    }

    pub fn signature(&self) -> Signature {
        self.0.signature
    }

    /// Returns the verified slices that travel with this copy of the post, until a store has them.
    pub fn slices(&self) -> &[PartSlice] {
        &self.0.slices
    }

    pub fn count_slice_bytes(&self) -> usize {
        self.slices().iter().map(|slice| slice.encoded().len()).sum()
    }

    /// Returns a copy that carries `slices`, which must be of this post's parts.
    pub fn with_slices(&self, slices: Vec<PartSlice>) -> Self {
        let (header, body) = (self.header().clone(), self.body().clone());
        Self(Arc::new(PostData { header, body, slices: slices.into(), ..*self.0 }))
    }

    /// Returns the bytes whose BLAKE3 hash is the ID.
    pub fn encode_canonical_header(&self) -> Vec<u8> {
        self.0.header.encode_canonical(&self.0.body).into_vec()
    }

    /// Returns the signed header alone. An empty body and a [`ClearBody`] stay.
    pub fn without_body(&self) -> Self {
        self.replace_body(self.body().to_detached())
    }

    /// Returns the post with `bytes` as its body, or `None` if they are not the signed ones.
    pub fn with_body(&self, bytes: Bytes) -> Option<Self> {
        (BodyDigest::from_bytes(&bytes) == self.body().compute_digest()).then(|| self.replace_body(bytes.into()))
    }

    /// Returns an equal post that owns its bytes. A decoded body is a slice of its whole chunk and
    /// keeps that chunk allocated, so a post that stays in memory for long should be copied.
    pub fn detach(&self) -> Self {
        match self.body() {
            PostBody::Present(bytes) => {
                let (header, body) = (self.header().clone(), Bytes::copy_from_slice(bytes).into());
                let copy = |slice: &PartSlice| {
                    PartSlice::from_trusted_storage(slice.id(), Bytes::copy_from_slice(slice.encoded()))
                };
                let slices = self.slices().iter().map(copy).collect();
                Self(Arc::new(PostData { header, body, slices, ..*self.0 }))
            }
            PostBody::Detached(_) => self.clone(),
        }
    }

    fn replace_body(&self, body: PostBody) -> Self {
        Self::from_checked_parts(self.id(), self.header().clone(), body, self.signature())
    }
}

impl fmt::Debug for Post {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Post")
            .field("id", &self.0.id)
            .field("header", &self.0.header)
            .field("body_size", &self.0.body.len())
            .finish()
    }
}

/// Loads `posts` into the CPU's cache. Another thread has decoded them, and the misses of this loop overlap, while those of
/// their first use would each wait for the previous one.
pub fn prefetch_posts<'a>(posts: impl IntoIterator<Item = &'a Post>) {
    let read_cache_lines = |Post(data): &Post| {
        let header = &data.header;
        let ids =
            [header.tangle, header.identity, header.key_proof, header.role_proof, header.parents.first().copied()];
        let byte =
            ids.iter().flatten().fold(data.id.0[0] ^ header.key.0[0] ^ header.kind.tag(), |byte, id| byte ^ id.0[0]);
        usize::from(byte)
            ^ Arc::strong_count(data)
            ^ data.body.len()
            ^ usize::from(header.get_order().is_some_and(|order| order.era > 0))
    };
    std::hint::black_box(posts.into_iter().map(read_cache_lines).fold(0, |left, right| left ^ right));
}

/// A well-formed post with valid signatures. Whether it is authorized depends on its causal past.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedPost(pub(crate) Post);

impl VerifiedPost {
    /// Skips verification for a post that this node verified before writing it to its own disk.
    pub fn from_trusted_storage(post: Post) -> Self {
        Self(post)
    }

    pub fn into_post(self) -> Post {
        self.0
    }

    /// See [`Post::without_body`].
    pub fn without_body(&self) -> Self {
        Self(self.0.without_body())
    }

    /// See [`Post::with_body`].
    pub fn with_body(&self, bytes: Bytes) -> Option<Self> {
        self.0.with_body(bytes).map(Self)
    }

    /// See [`Post::with_slices`].
    pub fn with_slices(&self, slices: Vec<PartSlice>) -> Self {
        Self(self.0.with_slices(slices))
    }

    /// See [`Post::detach`].
    pub fn detach(&self) -> Self {
        Self(self.0.detach())
    }
}

impl Deref for VerifiedPost {
    type Target = Post;

    fn deref(&self) -> &Post {
        &self.0
    }
}

impl From<VerifiedPost> for Post {
    fn from(post: VerifiedPost) -> Self {
        post.0
    }
}
