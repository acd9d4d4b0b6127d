//! A post's body, which may be detached from its header, and the layout of the bodies that every peer reads.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::PartsRoot;
use crate::PostId;
use crate::encryption::get_epoch_reference;
use crate::limits::MAX_CLEAR_BODY_BYTES;

/// The first byte of a [`ClearBody`].
const CLEAR_BODY_TAG: u8 = 0x80;
/// The size of a clear body with a target and nothing else.
const MAX_TEXTLESS_CHANGE_BYTES: usize = 4 + size_of::<PostId>();

/// What a post's ID covers of its body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BodyDigest {
    pub length: u32,
    pub hash: [u8; 32],
}

impl BodyDigest {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self { length: bytes.len().try_into().unwrap_or(u32::MAX), hash: blake3::hash(bytes).into() }
    }
}

/// The body of one copy of a post. Both forms give the same post ID.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PostBody {
    Present(Bytes),
    Detached(BodyDigest),
}

impl PostBody {
    /// Returns the signed length, also of a detached body.
    pub fn len(&self) -> usize {
        match self {
            Self::Present(bytes) => bytes.len(),
            Self::Detached(digest) => digest.length as usize,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn is_detached(&self) -> bool {
        matches!(self, Self::Detached(_))
    }

    pub fn bytes(&self) -> Option<&Bytes> {
        match self {
            Self::Present(bytes) => Some(bytes),
            Self::Detached(_) => None,
        }
    }

    /// Returns no bytes for a detached body.
    pub fn bytes_or_empty(&self) -> &Bytes {
        static EMPTY: Bytes = Bytes::new();
        self.bytes().unwrap_or(&EMPTY)
    }

    pub fn get_parts_root(&self) -> Option<PartsRoot> {
        ClearBody::decode(self.bytes()?)?.parts
    }

    /// Returns the position, among its post's parents, of the epoch under which this body or its parts are encrypted.
    pub fn get_epoch_position(&self) -> Option<usize> {
        let bytes = self.bytes()?;
        Some((*get_epoch_reference(ClearBody::decode(bytes).map_or(bytes, |body| body.data)).last()?).into())
    }

    /// Hashes a present body.
    pub fn compute_digest(&self) -> BodyDigest {
        match self {
            Self::Present(bytes) => BodyDigest::from_bytes(bytes),
            Self::Detached(digest) => *digest,
        }
    }

    /// Tells whether a `content` post, or with `is_merge` a `merge` post, may be without this body. A deletion, a restore
    /// and a change of visibility are too short for that, so no peer can pass one on without its meaning.
    pub fn is_detachable(&self, is_merge: bool) -> bool {
        self.len() > if is_merge { MAX_TEXTLESS_CHANGE_BYTES } else { 0 }
            && self.bytes().is_none_or(|bytes| ClearBody::decode(bytes).is_none())
    }

    /// Returns the detached form, unless the body is empty or a [`ClearBody`]. Those stay with their header.
    pub fn to_detached(&self) -> Self {
        match self {
            Self::Present(bytes) if bytes.is_empty() || ClearBody::decode(bytes).is_some() => self.clone(),
            _ => Self::Detached(self.compute_digest()),
        }
    }
}

impl<T: Into<Bytes>> From<T> for PostBody {
    fn from(bytes: T) -> Self {
        Self::Present(bytes.into())
    }
}

/// A small body that relays read too: that of a change, an epoch or a post with parts. It is never encrypted, detached,
/// erased or evicted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClearBody<'a> {
    /// What the post does. Devices define the values.
    pub body_type: u8,
    pub target: Option<PostId>,
    pub parts: Option<PartsRoot>,
    /// The fields of `body_type`.
    pub data: &'a [u8],
}

impl<'a> ClearBody<'a> {
    /// Returns `None` for any other body, and for one that exceeds a limit.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let fields = bytes.strip_prefix(&[CLEAR_BODY_TAG]).filter(|_| bytes.len() <= MAX_CLEAR_BODY_BYTES)?;
        let ((body_type, target, parts), data) = postcard::take_from_bytes(fields).ok()?;
        Some(Self { body_type, target, parts, data }).filter(|_| parts.as_ref().is_none_or(PartsRoot::is_within_limits))
    }

    /// # Panics
    /// If `data` makes the body exceed [`MAX_CLEAR_BODY_BYTES`].
    pub fn encode(&self) -> Bytes {
        let mut bytes = postcard::to_stdvec(&(CLEAR_BODY_TAG, self.body_type, self.target, self.parts))
            .expect("postcard supports these types");
        bytes.extend_from_slice(self.data);
        assert!(bytes.len() <= MAX_CLEAR_BODY_BYTES, "a clear body has {} bytes", bytes.len());
        bytes.into()
    }
}
