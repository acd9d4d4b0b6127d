//! Changes that await a commit. They are encoded into records on the disk lane.

use std::borrow::Cow;

use bytes::Bytes;
use tangle_core::{Graph, Post, PostId, Rejection, TangleId, VerifiedPost, encode_posts};

use crate::entry::{
    encode_content_metadata, encode_control_metadata, encode_payload, estimate_control_bytes, estimate_payload_bytes,
};
use crate::index::schema::{Table, Truncations};
use crate::limits::POST_OVERHEAD_BYTES;
use crate::log::frame::FrameBuilder;
use crate::log::record::{RecordKind, TangleNumber};
use crate::log::sequences::SequenceRuns;
use crate::serialization::encode_value;

pub(crate) enum Operation {
    Entries(PendingEntries),
    Tangle {
        tangle: TangleNumber,
        id: TangleId,
        truncations: Truncations,
    },
    Held {
        tangle: TangleNumber,
        posts: Vec<Post>,
        rejections: Vec<(PostId, Rejection)>,
    },
    /// Puts one blob for each of `indexes`, or deletes them if `blobs` is empty.
    Blobs {
        tangle: TangleNumber,
        epoch: u32,
        table: Table,
        indexes: Vec<u32>,
        blobs: Vec<Bytes>,
    },
    /// A record without metadata or slots.
    Bare(RecordKind),
}

impl Operation {
    /// Estimates the size of the operation's record.
    pub fn estimate_bytes(&self) -> usize {
        const RECORD_HEADER_BYTES: usize = 96;
        const SLOT_ENTRY_BYTES: usize = 8;
        RECORD_HEADER_BYTES
            + match self {
                Self::Entries(entries) => entries.get_length() + entries.posts.len() * SLOT_ENTRY_BYTES,
                Self::Held { posts, .. } => posts.iter().map(estimate_post_bytes).sum(),
                Self::Blobs { blobs, .. } => blobs.iter().map(|blob| blob.len() + SLOT_ENTRY_BYTES).sum(),
                Self::Tangle { .. } | Self::Bare(_) => 0,
            }
    }

    pub fn has_own_posts(&self) -> bool {
        matches!(self, Self::Entries(PendingEntries { has_own_posts: true, .. }))
    }

    /// Returns the tangle whose contents the operation changes. That excludes a drop.
    pub fn get_tangle(&self) -> Option<TangleNumber> {
        match *self {
            Self::Entries(PendingEntries { tangle, .. })
            | Self::Tangle { tangle, .. }
            | Self::Held { tangle, .. }
            | Self::Blobs { tangle, .. }
            | Self::Bare(RecordKind::ClearHeld { tangle } | RecordKind::AppliedChanges { tangle, .. }) => Some(tangle),
            Self::Bare(_) => None,
        }
    }

    pub fn is_drop(&self) -> bool {
        matches!(self, Self::Bare(RecordKind::DropTangle { .. }))
    }

    fn add_record(&self, frame: &mut FrameBuilder) {
        match *self {
            Self::Entries(ref entries @ PendingEntries { tangle, epoch, first_index, digest, .. }) => {
                for post in entries.posts.iter().filter(|post| !post.kind().is_control()) {
                    frame.slots.push_slot(|output| encode_payload(&post.signature(), post.body(), output));
                }
                let kind =
                    RecordKind::Entries { tangle, epoch, first_index, count: entries.posts.len() as u32, digest };
                frame.add_record(kind, &[&entries.sequences.encode(), &entries.encode_metadata()]);
            }
            Self::Tangle { tangle, id, ref truncations } => {
                frame.add_record(RecordKind::Tangle { tangle, id }, &[&encode_value(truncations)]);
            }
            Self::Held { tangle, ref posts, ref rejections } => {
                if !posts.is_empty() {
                    frame.slots.push_slot(|output| output.extend_from_slice(&encode_posts(posts)));
                }
                frame.add_record(RecordKind::Held { tangle }, &[&encode_value(rejections)]);
            }
            Self::Blobs { tangle, epoch, table, ref indexes, ref blobs } => {
                blobs.iter().for_each(|blob| frame.slots.push_slot(|output| output.extend_from_slice(blob)));
                frame.add_record(RecordKind::Blobs { tangle, epoch }, &[&encode_value(&(table, indexes))]);
            }
            Self::Bare(kind) => frame.add_record(kind, &[]),
        }
    }
}

/// The contents of one `Entries` record.
pub(crate) struct PendingEntries {
    pub id: TangleId,
    pub tangle: TangleNumber,
    pub epoch: u32,
    pub first_index: u32,
    pub digest: Option<[u8; 32]>,
    pub sequences: SequenceRuns,
    /// That of the `content` and `merge` posts, which needs their graph.
    pub content_metadata: Vec<u8>,
    /// For each control post, the offset in `content_metadata` at which its own metadata belongs.
    pub control_offsets: Vec<u32>,
    /// The estimated size of the control posts' metadata.
    pub control_length: usize,
    pub posts: Vec<VerifiedPost>,
    pub payload_length: usize,
    /// Whether a post is of the store's owner. The end of its commit is then recorded outside the log.
    pub has_own_posts: bool,
}

impl PendingEntries {
    pub fn get_length(&self) -> usize {
        self.content_metadata.len() + self.control_length + self.payload_length
    }

    fn encode_metadata(&self) -> Cow<'_, [u8]> {
        if self.control_offsets.is_empty() {
            return Cow::Borrowed(&self.content_metadata);
        }
        let (mut metadata, mut start) = (Vec::with_capacity(self.content_metadata.len() + self.control_length), 0);
        let control_posts = (self.first_index..).zip(&self.posts).filter(|(_, post)| post.kind().is_control());
        for ((index, post), &offset) in control_posts.zip(&self.control_offsets) {
            metadata.extend_from_slice(&self.content_metadata[start..offset as usize]);
            encode_control_metadata(index, post, &mut metadata);
            start = offset as usize;
        }
        metadata.extend_from_slice(&self.content_metadata[start..]);
        Cow::Owned(metadata)
    }

    /// Appends `post`, which is entry `index` of `graph`.
    pub fn push_post(&mut self, (graph, index): (&Graph, u32), post: VerifiedPost, sequence: u64) {
        if post.kind().is_control() {
            self.control_offsets.push(self.content_metadata.len() as u32);
            self.control_length += estimate_control_bytes(&post);
        } else {
            encode_content_metadata(graph, index, &post, &mut self.content_metadata);
        }
        self.payload_length += estimate_payload_bytes(&post);
        self.sequences.push_run(sequence, 1);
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
        + post.count_slice_bytes()
        + (header.parents.len() + header.links.len()) * size_of::<PostId>()
}

pub(crate) fn build_frame(operations: &[Operation], value_changes: &[ValueChange]) -> FrameBuilder {
    let mut frame = FrameBuilder::with_capacity(operations.iter().map(Operation::estimate_bytes).sum());
    // Every later record of a tangle depends on its `Tangle` record, so that is written twice.
    let descriptions = operations.iter().filter(|operation| matches!(operation, Operation::Tangle { .. }));
    operations.iter().chain(descriptions).for_each(|operation| operation.add_record(&mut frame));
    for (key, value) in value_changes {
        match value {
            Some(value) => frame.add_record(RecordKind::PutValue { key_length: key.len() as u32 }, &[key, value]),
            None => frame.add_record(RecordKind::DeleteValue, &[key]),
        }
    }
    frame
}
