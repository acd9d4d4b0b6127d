//! Groups the posts of many submissions into verification batches.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use tangle_core::{Post, PostId, TangleId, VerifiedPost};

use crate::SubmissionId;
use crate::limits::MAX_BATCH_POSTS;
use crate::log::record::Marker;
use crate::verified_runs::VerifiedRuns;

/// Below this size a batch loses too much of the speed of batch verification to be worth splitting between workers.
const MIN_SPLIT_BATCH_POSTS: usize = 128;

/// The unit in which a submission is spread over verification batches.
pub(crate) const CHUNK_POSTS: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ChunkKey {
    pub tangle: TangleId,
    pub submission: SubmissionId,
    /// The chunk's position in its submission.
    pub position: usize,
}

/// Consecutive posts of one submission.
pub(crate) struct Chunk {
    pub key: ChunkKey,
    pub posts: Vec<Post>,
}

pub(crate) struct VerifiedChunk {
    pub key: ChunkKey,
    pub valid: Vec<VerifiedPost>,
    pub invalid: Vec<PostId>,
}

/// A post keeps its priority from the socket to the commit. Live posts are decoded, verified and inserted first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Live = 0,
    Bulk = 1,
}

/// Verifies `chunks` as one batch.
pub(crate) fn verify_chunks(chunks: Vec<Chunk>, runs: &VerifiedRuns) -> Vec<VerifiedChunk> {
    // Cloning a post would write its reference count, and so take that cache line from the thread that inserts it.
    let list_names =
        |chunk: &Chunk| (chunk.key, chunk.posts.iter().map(|post| (post.id(), post.signature())).collect());
    let names: Vec<(ChunkKey, Vec<_>)> = chunks.iter().map(list_names).collect();
    let (valid, _) = runs.verify_posts(chunks.into_iter().flat_map(|chunk| chunk.posts).collect());
    // The valid posts are a subsequence of the input, and copies with equal IDs and signatures are equally valid.
    let mut valid = valid.into_iter().peekable();
    let split_chunk = |(key, names): (ChunkKey, Vec<_>)| {
        let mut chunk = VerifiedChunk { key, valid: Vec::with_capacity(names.len()), invalid: Vec::new() };
        for (id, signature) in names {
            match valid.next_if(|valid| valid.id() == id && valid.signature() == signature) {
                Some(valid) => chunk.valid.push(valid),
                None => chunk.invalid.push(id),
            }
        }
        chunk
    };
    names.into_iter().map(split_chunk).collect()
}

/// Chunks of one priority. Tangles take turns.
#[derive(Default)]
struct RoundRobinQueue {
    /// Never iterated.
    chunks: HashMap<TangleId, VecDeque<Chunk>>,
    turns: VecDeque<TangleId>,
    post_count: usize,
    running_batch_count: usize,
}

impl RoundRobinQueue {
    fn pop_chunk(&mut self) -> Option<Chunk> {
        let tangle = self.turns.pop_front()?;
        let chunks = self.chunks.get_mut(&tangle)?;
        let chunk = chunks.pop_front()?;
        if chunks.is_empty() {
            self.chunks.remove(&tangle);
        } else {
            self.turns.push_back(tangle);
        }
        self.post_count -= chunk.posts.len();
        Some(chunk)
    }
}

/// Limits the batches in flight, so that batches grow under load and live posts never queue behind a backlog.
pub(crate) struct VerificationQueue {
    queues: [RoundRobinQueue; 2],
    concurrency: usize,
    pub runs: Arc<VerifiedRuns>,
}

impl VerificationQueue {
    pub fn new(concurrency: usize, marker: &Marker) -> Self {
        Self { queues: Default::default(), concurrency: concurrency.max(1), runs: Arc::new(VerifiedRuns::new(marker)) }
    }

    pub fn is_verifying_live_posts(&self) -> bool {
        self.queues[Priority::Live as usize].running_batch_count > 0
    }

    pub fn push_chunk(&mut self, priority: Priority, chunk: Chunk) {
        let queue = &mut self.queues[priority as usize];
        queue.post_count += chunk.posts.len();
        let chunks = queue.chunks.entry(chunk.key.tangle).or_default();
        if chunks.is_empty() {
            queue.turns.push_back(chunk.key.tangle);
        }
        chunks.push_back(chunk);
    }

    /// Moves `posts` into the chunk `key` if that still waits and has room.
    pub fn extend_chunk(&mut self, priority: Priority, key: ChunkKey, posts: &mut Vec<Post>) {
        let queue = &mut self.queues[priority as usize];
        let last_chunk = queue.chunks.get_mut(&key.tangle).and_then(VecDeque::back_mut);
        if let Some(chunk) =
            last_chunk.filter(|chunk| chunk.key == key && chunk.posts.len() + posts.len() <= CHUNK_POSTS)
        {
            queue.post_count += posts.len();
            chunk.posts.append(posts);
        }
    }

    /// Returns whether less than one batch for each worker waits at `priority`.
    pub fn needs_posts(&self, priority: Priority) -> bool {
        self.queues[priority as usize].post_count < self.concurrency * MAX_BATCH_POSTS
    }

    pub fn start_batch(&mut self) -> Option<(Priority, Vec<Chunk>)> {
        [Priority::Live, Priority::Bulk].into_iter().find_map(|priority| {
            let queue = &mut self.queues[priority as usize];
            let free_slot_count = self.concurrency.saturating_sub(queue.running_batch_count);
            // Full batches may also wait in the pool, so that a worker need not wait for the event loop.
            let may_wait_in_pool = priority == Priority::Bulk
                && queue.post_count >= MAX_BATCH_POSTS
                && queue.running_batch_count < 2 * self.concurrency;
            if queue.post_count == 0 || (free_slot_count == 0 && !may_wait_in_pool) {
                return None;
            }
            let target_count =
                (queue.post_count / free_slot_count.max(1)).clamp(MIN_SPLIT_BATCH_POSTS, MAX_BATCH_POSTS);
            let remaining_count = queue.post_count.saturating_sub(target_count);
            let chunks =
                std::iter::from_fn(|| (queue.post_count > remaining_count).then(|| queue.pop_chunk())?).collect();
            queue.running_batch_count += 1;
            Some((priority, chunks))
        })
    }

    pub fn finish_batch(&mut self, priority: Priority) {
        self.queues[priority as usize].running_batch_count -= 1;
    }
}
