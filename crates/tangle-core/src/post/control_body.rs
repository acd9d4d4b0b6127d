//! The bodies of grants, revocations and the `control_merge` posts that join revocations. No verdict reads them.
//!
//! Such a body is a zero byte followed by fields. A field is a tag and an ID, except for the last, which may be a tag alone.

use bytes::Bytes;

use crate::{Kind, Post, PostId};

/// The body of a grant or revocation that has no field. Those of version 0.1 are empty, and keep their effect on its edits
/// and deletions.
pub(crate) const MARKER_BODY: Bytes = Bytes::from_static(&[0]);
const FIELD_BYTES: usize = 1 + size_of::<PostId>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControlField {
    /// The record of the cascade whose subjects a `revoke` removes.
    CascadeSubject = 1,
    /// The record of the cascade whose additions a `revoke` removes.
    CascadeAddition = 2,
    /// The dense post that the author of a sparse grant or revocation signed with it.
    DenseContext = 3,
    /// Marks a `control_merge` whose parents are the sparse revocations of one command.
    Batch = 4,
    /// Marks a `control_merge` whose parents are the revocations about admins.
    Summary = 5,
    /// In the owner's `key_notice` in a feed of format 1: the feed that it is converted to. Further ones name superseded successors.
    Successor = 6,
    /// The grant or revocation that this one copies from the other tangle of a converted feed.
    Source = 7,
    /// In the copy of a `revoke` with which a member has left: that `revoke`.
    Departure = 8,
}

impl ControlField {
    /// Returns `body` with this field appended, or `None` if the non-empty `body` has another layout.
    pub(crate) fn append_id(self, body: &[u8], id: &PostId) -> Option<Bytes> {
        let fields = if body.is_empty() { body } else { body.strip_prefix(&MARKER_BODY[..])? };
        fields
            .len()
            .is_multiple_of(FIELD_BYTES)
            .then(|| [&MARKER_BODY[..], fields, &[self as u8], &id.0].concat().into())
    }

    /// Returns the body that consists of this field.
    pub(crate) fn encode_id(self, id: &PostId) -> Bytes {
        self.append_id(&[], id).expect("an empty body takes any field")
    }

    /// Returns the first ID in this field of the body of `post`.
    pub fn find_id(self, post: &Post) -> Option<PostId> {
        self.iterate_ids(post).next()
    }

    /// Iterates over the IDs of all such fields in the body of `post`.
    pub(crate) fn iterate_ids(self, post: &Post) -> impl Iterator<Item = PostId> {
        let fields = post.body().bytes_or_empty().strip_prefix(&MARKER_BODY[..]).unwrap_or_default();
        let fields = fields.as_chunks::<FIELD_BYTES>().0.iter().filter(move |field| field[0] == self as u8);
        fields.filter_map(|field| field.last_chunk().copied().map(PostId))
    }

    /// Returns the body that consists of this tag.
    pub(crate) fn encode_mark(self) -> Bytes {
        Bytes::copy_from_slice(&[MARKER_BODY[0], self as u8])
    }

    /// Tells whether `post` is a `control_merge` whose body consists of this tag.
    pub fn marks_post(self, post: &Post) -> bool {
        *post.kind() == Kind::ControlMerge && post.body().bytes_or_empty()[..] == [MARKER_BODY[0], self as u8]
    }
}
