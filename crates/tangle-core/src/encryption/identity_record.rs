//! Epochs and envelopes in an identity log. They are inside the bodies, so every copy of the log has them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Epoch, EpochOrigin};
use crate::{Kind, Post, PostId, PublicKey};

/// The first byte of a body that starts with a [`KeyRecord`].
const KEY_RECORD_TAG: u8 = 0x11;

/// The start of the body of an `add_key` or `identity_merge`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecord<'a> {
    /// The commitment and the public key of the epoch that this post announces, and its envelopes.
    pub announcement: Option<([u8; 32], PublicKey, &'a [u8])>,
    /// The secrets of earlier epochs, encrypted under that of the announced one.
    #[serde(borrow)]
    pub links: Vec<(PostId, &'a [u8])>,
    /// Envelopes of earlier epochs.
    pub shares: Vec<(PostId, &'a [u8])>,
}

/// An announced identity epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdentityEpoch {
    pub id: PostId,
    pub epoch: Epoch,
    /// What feed epochs are sealed to.
    pub public_key: PublicKey,
}

impl<'a> KeyRecord<'a> {
    /// Returns the record, which is empty if `body` has none, and the rest of `body`.
    pub fn split_body(body: &'a [u8]) -> (Self, &'a [u8]) {
        let fields = body.strip_prefix(&[KEY_RECORD_TAG]);
        fields.and_then(|fields| postcard::take_from_bytes(fields).ok()).unwrap_or((Self::default(), body))
    }

    /// Returns a body that consists of this record, unless it is empty, and `rest`.
    pub fn build_body(&self, rest: &[u8]) -> Bytes {
        let mut body = Vec::new();
        if *self != Self::default() {
            crate::append_serialized(&(KEY_RECORD_TAG, self), &mut body);
        }
        body.extend_from_slice(rest);
        body.into()
    }
}

impl IdentityEpoch {
    /// Returns the epoch that `post` announces. It does not check that the public key is usable.
    pub fn decode(post: &Post) -> Option<Self> {
        let body = post.body().bytes().filter(|_| *post.kind() == Kind::IdentityMerge)?;
        let (commitment, public_key, _) = KeyRecord::split_body(body).0.announcement?;
        let origin = EpochOrigin { tangle: post.tangle(), identity: post.identity(), key: post.header().key };
        Some(Self { id: post.id(), epoch: Epoch { origin, commitment }, public_key })
    }
}
