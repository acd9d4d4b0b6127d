//! Changes that await a commit. They are encoded into records on the disk lane.

use tangle_core::{Post, PostId, Rejection, VerifiedPost, append_serialized, encode_posts};

use crate::entry::{encode_payload, get_payload_length};
use crate::limits::POST_OVERHEAD_BYTES;
use crate::log::frame::FrameBuilder;
use crate::log::record::{RecordKind, TangleNumber};

pub(crate) enum Operation {
    Entries(PendingEntries),
    Held {
        tangle: TangleNumber,
        posts: Vec<Post>,
        rejections: Vec<(PostId, Rejection)>,
    },
    /// A record without metadata or payload.
    Bare(RecordKind),
}

impl Operation {
    /// Estimates the size of the operation's record.
    pub fn estimate_bytes(&self) -> usize {
        const RECORD_HEADER_BYTES: usize = 32;
        RECORD_HEADER_BYTES
            + match self {
                Self::Entries(entries) => entries.get_length(),
                Self::Held { posts, .. } => posts.iter().map(estimate_post_bytes).sum(),
                Self::Bare(_) => 0,
            }
    }
}

/// The contents of one `Entries` record.
pub(crate) struct PendingEntries {
    pub tangle: TangleNumber,
    pub first_index: u32,
    pub metadata: Vec<u8>,
    pub posts: Vec<VerifiedPost>,
    pub payload_length: usize,
}

impl PendingEntries {
    pub fn get_length(&self) -> usize {
        self.metadata.len() + self.payload_length
    }

    pub fn push_post(&mut self, post: VerifiedPost) {
        self.payload_length += get_payload_length(&post);
        self.posts.push(post);
    }
}

/// A key with its new value, or with `None` to delete it.
pub(crate) type ValueChange = (Vec<u8>, Option<Vec<u8>>);

/// Estimates the memory of a decoded post, which also bounds its stored size.
pub(crate) fn estimate_post_bytes(post: &Post) -> usize {
    let header = post.header();
    POST_OVERHEAD_BYTES
        + post.body().bytes_or_empty().len()
        + (header.parents.len() + header.links.len()) * size_of::<PostId>()
}

pub(crate) fn build_frame(operations: &[Operation], value_changes: &[ValueChange]) -> FrameBuilder {
    let mut frame = FrameBuilder::with_capacity(operations.iter().map(Operation::estimate_bytes).sum());
    let mut buffer = Vec::new();
    for operation in operations {
        buffer.clear();
        match operation {
            Operation::Entries(PendingEntries { tangle, first_index, metadata, posts, .. }) => {
                posts.iter().for_each(|post| encode_payload(post, &mut buffer));
                let kind =
                    RecordKind::Entries { tangle: *tangle, first_index: *first_index, count: posts.len() as u32 };
                frame.add_record(kind, metadata, &buffer);
            }
            Operation::Held { tangle, posts, rejections } => {
                append_serialized(rejections, &mut buffer);
                frame.add_record(RecordKind::Held { tangle: *tangle }, &buffer, &encode_posts(posts));
            }
            Operation::Bare(kind) => frame.add_record(*kind, &[], &[]),
        }
    }
    for (key, value) in value_changes {
        match value {
            Some(value) => {
                let kind = RecordKind::PutValue { key_length: key.len() as u32 };
                frame.add_record(kind, &[key.as_slice(), value].concat(), &[]);
            }
            None => frame.add_record(RecordKind::DeleteValue, key, &[]),
        }
    }
    frame
}
