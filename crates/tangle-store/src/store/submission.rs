//! A group of posts on its way through verification into a graph.

use std::collections::VecDeque;

use foldhash::HashSet;
use tangle_core::{Graph, Post, PostId, TangleId, Verdict};

use crate::verification::{CHUNK_POSTS, Chunk, ChunkKey, Priority, VerificationQueue, VerifiedChunk};
use crate::{IngestReport, Source, SubmissionId};

pub(super) struct Submission {
    pub id: SubmissionId,
    pub source: Source,
    pub priority: Priority,
    pub report: IngestReport,
    pub has_held_post: bool,
    /// The posts that it has caused to be held. Some may have been released since.
    pub held_ids: HashSet<PostId>,
    pub post_count: usize,
    pub bytes: usize,
    /// The results of the chunks from position `applied_chunk_count` on.
    pub chunks: VecDeque<Option<VerifiedChunk>>,
    pub applied_chunk_count: usize,
    /// Copies of posts that were being verified on arrival. One is verified only if the earlier copy was forged.
    pub deferred: Vec<Post>,
}

pub(super) fn get_id_prefix(id: &PostId) -> u64 {
    u64::from_le_bytes(id.0.as_chunks().0[0])
}

impl Submission {
    pub fn new(id: SubmissionId, source: Source, priority: Priority) -> Self {
        Self {
            id,
            source,
            priority,
            report: IngestReport::default(),
            has_held_post: false,
            held_ids: HashSet::default(),
            post_count: 0,
            bytes: 0,
            chunks: VecDeque::new(),
            applied_chunk_count: 0,
            deferred: Vec::new(),
        }
    }

    /// Counts a post that `graph` already knows, and returns whether it did.
    pub fn count_if_known(&mut self, graph: &Graph, post: &Post) -> bool {
        match graph.get_post_verdict(post) {
            None => return false,
            Some(Verdict::Rejected(rejection)) => self.report.rejected.push((post.id(), rejection)),
            Some(verdict) => {
                self.report.duplicate_count += 1;
                self.has_held_post |= matches!(verdict, Verdict::Held);
            }
        }
        true
    }

    /// The size limit ends a submission that a steady stream would otherwise keep open. Deferred posts enter the
    /// graph last, so no later post may join them.
    pub fn can_merge(&self, source: Source, priority: Priority, post_count: usize) -> bool {
        (self.source, self.priority) == (source, priority)
            && self.post_count + post_count <= CHUNK_POSTS
            && self.deferred.is_empty()
            && self.applied_chunk_count == 0
    }

    pub fn queue_verification(&mut self, tangle: TangleId, mut posts: Vec<Post>, queue: &mut VerificationQueue) {
        let priority = self.priority;
        let (submission, position) = (self.id, self.applied_chunk_count + self.chunks.len());
        if let Some(position) = position.checked_sub(1) {
            queue.extend_chunk(priority, ChunkKey { tangle, submission, position }, &mut posts);
        }
        let mut posts = posts.into_iter();
        for position in position..position + posts.len().div_ceil(CHUNK_POSTS) {
            let key = ChunkKey { tangle, submission, position };
            queue.push_chunk(priority, Chunk { key, posts: posts.by_ref().take(CHUNK_POSTS).collect() });
            self.chunks.push_back(None);
        }
    }
}
