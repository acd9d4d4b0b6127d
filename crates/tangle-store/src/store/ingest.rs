//! The ingest path: deduplicate, verify, hold or authorize, commit.

use std::collections::VecDeque;

use foldhash::HashSet;
use tangle_core::{Graph, Post, PostId, TangleId, Verdict, VerifiedPost, catch_page_fault};

use super::graph_cache::LoadedGraph;
use super::{Store, TangleState};
use crate::job::Task;
use crate::limits::{MAX_INSERTION_STEPS, MAX_REPORTED_MISSING};
use crate::operation::estimate_post_bytes;
use crate::verification::{CHUNK_POSTS, Chunk, ChunkKey, Priority, VerificationQueue, VerifiedChunk};
use crate::{IngestReport, Result, Source, StoreError, StoreEvent, SubmissionId};

/// A tangle's pending submissions, which enter its graph in order.
#[derive(Default)]
pub(super) struct IngestQueue {
    submissions: VecDeque<Submission>,
    /// The prefixes of the IDs of which one copy is being verified. A collision only defers a post.
    verifying: HashSet<u64>,
    /// Whether insertion has exhausted its budget and waits for a `Task::Resume`.
    is_paused: bool,
}

pub(super) struct Submission {
    id: SubmissionId,
    pub source: Source,
    priority: Priority,
    pub report: IngestReport,
    pub has_held_post: bool,
    /// The posts that it has caused to be held. Some may have been released since.
    pub held_ids: HashSet<PostId>,
    post_count: usize,
    bytes: usize,
    /// The results of the chunks from position `applied_chunk_count` on.
    chunks: VecDeque<Option<VerifiedChunk>>,
    applied_chunk_count: usize,
    /// Copies of posts that were being verified on arrival. One is verified only if the earlier copy was forged.
    deferred: Vec<Post>,
}

fn get_id_prefix(id: &PostId) -> u64 {
    u64::from_le_bytes(id.0.as_chunks().0[0])
}

impl Submission {
    /// Counts a post that `graph` already knows, and returns whether it did.
    fn count_if_known(&mut self, graph: &Graph, post: &Post) -> bool {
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
    fn can_merge(&self, source: Source, priority: Priority, post_count: usize) -> bool {
        (self.source, self.priority) == (source, priority)
            && self.post_count + post_count <= CHUNK_POSTS
            && self.deferred.is_empty()
            && self.applied_chunk_count == 0
    }

    fn queue_verification(&mut self, tangle: TangleId, mut posts: Vec<Post>, queue: &mut VerificationQueue) {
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

impl Store {
    /// Returns whether `submit` would accept posts now.
    pub fn has_capacity(&self) -> bool {
        self.get_pending_bytes() < self.options.max_pending_bytes
    }

    /// Returns whether verification could run out of posts of `priority` soon. Until then, an owner that keeps input
    /// back loses no time, and can submit it in larger groups.
    pub fn needs_posts(&self, priority: Priority) -> bool {
        // While the disk fails, the owner should learn of that from `submit`.
        self.verification.needs_posts(priority)
            && (priority == Priority::Live || !self.is_row_flush_behind())
            && !matches!(self.check_capacity(priority == Priority::Live), Err(StoreError::Busy { .. }))
    }

    /// Starts to ingest unverified posts of `tangle`, and of identity logs that it links, in any order.
    /// Unless this fails, a [`StoreEvent::Ingested`] follows.
    pub fn submit(&mut self, tangle: TangleId, posts: Vec<Post>, source: Source) -> Result<SubmissionId> {
        self.submit_with_priority(tangle, posts, source, Priority::Bulk)
    }

    /// Like [`submit`](Self::submit), whose posts are [`Priority::Bulk`].
    pub fn submit_with_priority(
        &mut self,
        tangle: TangleId,
        posts: Vec<Post>,
        source: Source,
        priority: Priority,
    ) -> Result<SubmissionId> {
        self.queue_posts(tangle, posts, source, priority, false).map(|(id, _)| id)
    }

    /// Like [`submit`](Self::submit), but adds `posts` to the tangle's latest pending submission if that is small and
    /// also from `source`. Returns whether it did; one [`StoreEvent::Ingested`] then covers both. Under load, this
    /// lets the posts of many frames share their graph lookups, their record and their events.
    pub fn submit_or_merge(
        &mut self,
        tangle: TangleId,
        posts: Vec<Post>,
        source: Source,
        priority: Priority,
    ) -> Result<bool> {
        self.queue_posts(tangle, posts, source, priority, true).map(|(_, is_merged)| is_merged)
    }

    fn queue_posts(
        &mut self,
        tangle: TangleId,
        mut posts: Vec<Post>,
        source: Source,
        priority: Priority,
        may_merge: bool,
    ) -> Result<(SubmissionId, bool)> {
        // Live posts have headroom of their own, so that backlogs cannot lock them out.
        self.check_capacity(priority == Priority::Live)?;
        if self.is_damaged(&tangle) && !self.is_graph_open(&tangle) {
            return Err(StoreError::Damaged { tangle });
        }
        let new_submission = self.start_submission(source, priority);
        let mut queue = self.tangles.entry(tangle).or_default().ingest.take().unwrap_or_default();
        let is_merged =
            may_merge && queue.submissions.back().is_some_and(|last| last.can_merge(source, priority, posts.len()));
        if !is_merged {
            queue.submissions.push_back(new_submission);
        }
        let submission = queue.submissions.back_mut().expect("the queue has a submission");
        let (id, previous_bytes) = (submission.id, submission.bytes);
        submission.post_count += posts.len();
        self.remove_known_posts(&tangle, &mut posts, submission, &queue.verifying);
        queue.verifying.reserve(posts.len());
        posts.retain(|post| {
            submission.bytes += estimate_post_bytes(post);
            let is_first_copy = queue.verifying.insert(get_id_prefix(&post.id()));
            if !is_first_copy {
                submission.deferred.push(post.clone());
            }
            is_first_copy
        });
        let needs_verification = !posts.is_empty();
        submission.queue_verification(tangle, posts, &mut self.verification);
        self.submitted_bytes += submission.bytes - previous_bytes;
        self.tangles.entry(tangle).or_default().ingest = Some(queue);
        if !needs_verification {
            self.advance_submissions(&tangle);
        }
        Ok((id, is_merged))
    }

    /// Spares known posts their verification. What needs a missing page is left to the insertion, for which the page
    /// loads meanwhile.
    fn remove_known_posts(
        &mut self,
        tangle: &TangleId,
        posts: &mut Vec<Post>,
        submission: &mut Submission,
        verifying: &HashSet<u64>,
    ) {
        let mut previous_new_id = None;
        let mut is_new = |graph: &Graph, post: &Post| {
            let is_pending = |id: &PostId| previous_new_id == Some(*id) || verifying.contains(&get_id_prefix(id));
            let has_new_parent = post.header().parents.iter().any(is_pending);
            let is_new = (has_new_parent && graph.get_unlogged_verdict(&post.id()).is_none())
                || !submission.count_if_known(graph, post);
            previous_new_id = is_new.then(|| post.id());
            is_new
        };
        let remove = |graph: &mut Graph| match graph.has_interrupted_insertion() {
            // After a read error, only another insertion gives these held posts their verdicts.
            true => Ok(()),
            false => catch_page_fault(|| posts.retain(|post| is_new(graph, post))),
        };
        // A missing page does not park the step that submits the posts.
        let step = self.steps.current.take();
        let _ = self.access_graph(tangle, false, remove);
        self.steps.current = step;
    }

    /// Inserts posts that need no verification, such as the device's own. They are in the graph when this returns,
    /// ahead of pending submissions. Unless this fails, a [`StoreEvent::Ingested`] follows.
    /// On a node's thread, a failed or parked call inserts none.
    pub fn insert_verified(
        &mut self,
        tangle: TangleId,
        posts: Vec<VerifiedPost>,
        source: Source,
    ) -> Result<SubmissionId> {
        self.prepare_insertion(tangle, &posts)?;
        self.insert_prefetched(tangle, posts, source)
    }

    /// Inserts posts after [`prefetch_insertion`](Self::prefetch_insertion), even if the store is full or busy.
    pub(super) fn insert_prefetched(
        &mut self,
        tangle: TangleId,
        mut posts: Vec<VerifiedPost>,
        source: Source,
    ) -> Result<SubmissionId> {
        // These posts come from no socket, so they get their priority here.
        let priority = if posts.len() <= CHUNK_POSTS { Priority::Live } else { Priority::Bulk };
        let mut submission = self.start_submission(source, priority);
        let id = submission.id;
        let result = self.insert_posts(&tangle, &mut posts, &mut submission, &mut { u64::MAX }, true);
        if let Some(step) = &mut self.steps.current {
            step.has_inserted_posts |= submission.report.accepted_count > 0;
            step.is_admitted |= step.has_inserted_posts;
        }
        if result.is_ok() {
            self.finish_submission(&tangle, submission);
        }
        self.remove_if_unused(&tangle);
        result.map(|()| id)
    }

    /// Checks and reads all that [`insert_verified`](Self::insert_verified) needs, so that a change of several tangles
    /// cannot stop halfway.
    pub fn prepare_insertion(&mut self, tangle: TangleId, posts: &[VerifiedPost]) -> Result<()> {
        self.check_writable()?;
        if self.steps.current.as_ref().is_none_or(|step| !step.is_admitted) {
            self.check_capacity(true)?;
        }
        self.prefetch_insertion(tangle, posts)
    }

    pub(super) fn prefetch_insertion(&mut self, tangle: TangleId, posts: &[VerifiedPost]) -> Result<()> {
        if let Some(tangle) = self.steps.current.as_ref().and_then(|step| step.awaited_tangle) {
            return Err(StoreError::Loading { tangle });
        } else if self.damaged_tangles.contains(&tangle) {
            return Err(StoreError::Damaged { tangle });
        } else if !self.contains_tangle(&tangle) || super::blocking::may_block() {
            return Ok(());
        }
        self.open_graph(&tangle, self.may_wait())?;
        self.prefetch_stored_slices(&tangle, posts)?;
        if self.steps.current.is_some() {
            self.retain_graph(&tangle);
        }
        let pages = self.get_loaded(&tangle).expect("the graph is open").pages.clone();
        self.access_graph(&tangle, self.may_wait(), |graph| {
            pages.retain_reads(|| catch_page_fault(|| graph.prefetch_insertion(posts)))
        })
    }

    /// Returns the priority with which the recent entry `index` arrived. It is bulk too if a later entry's is.
    pub fn get_priority(&self, tangle: &TangleId, index: u32) -> Priority {
        if self.loads.bulk_end_indexes.get(tangle).is_some_and(|end| index < *end) {
            Priority::Bulk
        } else {
            Priority::Live
        }
    }

    pub(super) fn get_pending_bytes(&self) -> usize {
        self.submitted_bytes + self.commits.get_pending_bytes()
    }

    pub(super) fn check_capacity(&self, has_headroom: bool) -> Result<()> {
        let limit = self.options.max_pending_bytes.saturating_mul(if has_headroom { 2 } else { 1 });
        let pending_bytes = self.get_pending_bytes();
        if pending_bytes < limit {
            return Ok(());
        }
        self.check_writable()?;
        Err(StoreError::Busy { pending_bytes, limit })
    }

    fn start_submission(&mut self, source: Source, priority: Priority) -> Submission {
        self.submission_count += 1;
        Submission {
            id: SubmissionId(self.submission_count),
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

    pub(super) fn receive_verified_chunk(&mut self, chunk: VerifiedChunk) {
        self.counters.verified_count += (chunk.valid.len() + chunk.invalid.len()) as u64;
        let key = chunk.key;
        let queue = self.tangles.get_mut(&key.tangle).and_then(|state| state.ingest.as_mut());
        let submissions = &mut queue.expect("a tangle with pending submissions is never removed").submissions;
        let queue_position = submissions.partition_point(|submission| submission.id < key.submission);
        let submission = &mut submissions[queue_position];
        submission.chunks[key.position - submission.applied_chunk_count] = Some(chunk);
        self.advance_submissions(&key.tangle);
    }

    pub(super) fn resume_submissions(&mut self, tangle: &TangleId) {
        if let Some(queue) = self.tangles.get_mut(tangle).and_then(|state| state.ingest.as_mut()) {
            queue.is_paused = false;
            self.advance_submissions(tangle);
        }
    }

    /// Inserts the verified chunks at the front of the tangle's queue, and finishes the complete submissions.
    pub(super) fn advance_submissions(&mut self, tangle: &TangleId) {
        if self.damaged_tangles.contains(tangle) {
            return;
        }
        let state = self.tangles.get_mut(tangle);
        let Some(mut queue) = state.and_then(|state| state.ingest.take_if(|queue| !queue.is_paused)) else { return };
        let mut step_budget = MAX_INSERTION_STEPS;
        while let Some(submission) = queue.submissions.front_mut() {
            while let Some(mut chunk) = submission.chunks.front_mut().and_then(Option::take) {
                submission.report.invalid_count += chunk.invalid.len() as u32;
                for id in chunk.valid.iter().map(|post| post.id()).chain(chunk.invalid.drain(..)) {
                    queue.verifying.remove(&get_id_prefix(&id));
                }
                let is_parked = match self.insert_posts(tangle, &mut chunk.valid, submission, &mut step_budget, false) {
                    Ok(()) => false,
                    // The end of the load or of the repair continues here.
                    Err(StoreError::Loading { .. } | StoreError::Damaged { .. }) => true,
                    Err(error) => {
                        submission.report.refused_count += chunk.valid.len() as u32;
                        submission.report.read_error = Some(error.to_string());
                        self.counters.ingest_read_error_count += 1;
                        false
                    }
                };
                if step_budget == 0 {
                    queue.is_paused = true;
                    self.ready_tasks.push_back(Task::Resume(*tangle));
                }
                if is_parked || queue.is_paused {
                    submission.chunks[0] = Some(chunk);
                    break;
                }
                submission.chunks.pop_front();
                submission.applied_chunk_count += 1;
            }
            if submission.chunks.is_empty() && !submission.deferred.is_empty() {
                let mut posts = std::mem::take(&mut submission.deferred);
                self.remove_known_posts(tangle, &mut posts, submission, &HashSet::default());
                submission.queue_verification(*tangle, posts, &mut self.verification);
            }
            let Some(submission) = queue.submissions.pop_front_if(|submission| submission.chunks.is_empty()) else {
                break;
            };
            self.finish_submission(tangle, submission);
        }
        if queue.submissions.is_empty() {
            self.remove_if_unused(tangle);
        } else {
            self.tangles.get_mut(tangle).expect("the state was present above").ingest = Some(queue);
        }
    }

    /// Holds or authorizes `posts` until `step_budget` is zero or a read fails, and queues the results for the next commit.
    fn insert_posts(
        &mut self,
        tangle: &TangleId,
        posts: &mut Vec<VerifiedPost>,
        submission: &mut Submission,
        step_budget: &mut u64,
        may_wait: bool,
    ) -> Result<()> {
        self.prefetch_stored_slices(tangle, posts)?;
        let durable_count = self.get_durable_count(tangle);
        let (own_ids, (outcome, fault)) = self.access_graph(tangle, may_wait, |graph| {
            graph.set_committed_count(durable_count);
            // Only a graph with held posts can append posts of other submissions.
            let own_ids: Option<HashSet<PostId>> =
                (graph.get_held_count() > 0).then(|| posts.iter().map(|post| post.id()).collect());
            submission.has_held_post |= own_ids.iter().flatten().any(|id| graph.get_held_post(id).is_some());
            Ok((own_ids, graph.insert_within_budget(posts, step_budget)))
        })?;
        let (source, previous_commit) = (submission.source, self.tangles[tangle].last_commit);
        submission.report.accepted_count += outcome.appended.len() as u32;
        submission.report.duplicate_count += outcome.duplicate_count as u32;
        let own_ids = own_ids.map(|ids| add_linked_posts(ids, tangle, &outcome.appended));
        let has_content = outcome.appended.iter().any(|post| *post.kind() == tangle_core::Kind::Content);
        self.queue_entries(tangle, outcome.appended, |post| {
            let is_own = |ids: &HashSet<PostId>| ids.contains(&post.id()) || submission.held_ids.contains(&post.id());
            if own_ids.as_ref().is_none_or(is_own) { source } else { Source::NONE }
        });
        if let Some(TangleState { loaded: Some(loaded), last_commit, .. }) = self.tangles.get_mut(tangle) {
            if submission.priority == Priority::Bulk && submission.report.accepted_count > 0 {
                self.loads.bulk_end_indexes.insert(*tangle, loaded.graph.len());
            }
            loaded.coldness.has_new_content |= has_content;
            self.graph_cache.record_append(loaded, *last_commit != previous_commit);
        }
        submission.report.rejected.extend(outcome.rejected.iter().cloned());
        self.queue_held(tangle, outcome.held, outcome.rejected, submission);
        fault.map_or(Ok(()), |fault| Err(self.handle_fault(tangle, fault, may_wait)))
    }

    fn finish_submission(&mut self, tangle: &TangleId, submission: Submission) {
        let Submission { id, source, mut report, has_held_post, held_ids, bytes, .. } = submission;
        self.submitted_bytes -= bytes;
        if has_held_post && let Some(LoadedGraph { graph, .. }) = self.get_loaded(tangle) {
            report.held_count = held_ids.iter().filter(|id| graph.get_held_post(id).is_some()).count() as u32;
            report.missing = graph.list_missing_ancestors().into_iter().take(MAX_REPORTED_MISSING).collect();
        }
        let event = StoreEvent::Ingested { submission: id, tangle: *tangle, source, report };
        self.commits.emit_when_durable(self.tangles[tangle].last_commit, event, &mut self.events);
    }

    /// Forgets a tangle of which nothing was kept, so that forged posts cost no memory.
    fn remove_if_unused(&mut self, tangle: &TangleId) {
        if self.tangles.get(tangle).is_some_and(|state| state.number.is_none() && state.ingest.is_none()) {
            self.remove_tangle_state(tangle);
        }
    }
}

/// Adds to `ids` the identity posts that entered the log with one of them, since a post's sender has its ancestors.
fn add_linked_posts(mut ids: HashSet<PostId>, tangle: &TangleId, appended: &[VerifiedPost]) -> HashSet<PostId> {
    for group in appended.split_inclusive(|post| post.tangle() == *tangle).filter(|group| group.len() > 1) {
        if group.last().is_some_and(|post| ids.contains(&post.id())) {
            ids.extend(group.iter().map(|post| post.id()));
        }
    }
    ids
}
