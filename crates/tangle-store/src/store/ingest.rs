//! The ingest path: deduplicates and verifies submitted posts, and passes them to `insertion` in order.

use std::collections::VecDeque;

use foldhash::HashSet;
use tangle_core::{Graph, Post, PostId, TangleId, catch_page_fault, prefetch_posts};

use super::Store;
use super::submission::{Submission, get_id_prefix};
use crate::job::Task;
use crate::limits::MAX_INSERTION_STEPS;
use crate::operation::estimate_post_bytes;
use crate::verification::{Priority, VerifiedChunk};
use crate::{Result, Source, StoreError, SubmissionId};

/// A tangle's pending submissions, which enter its graph in order.
#[derive(Default)]
pub(super) struct IngestQueue {
    submissions: VecDeque<Submission>,
    /// The prefixes of the IDs of which one copy is being verified. A collision only defers a post.
    verifying: HashSet<u64>,
    /// Whether insertion has exhausted its budget and waits for a `Task::Resume`.
    is_paused: bool,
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

    pub(super) fn start_submission(&mut self, source: Source, priority: Priority) -> Submission {
        self.submission_count += 1;
        Submission::new(SubmissionId(self.submission_count), source, priority)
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
                prefetch_posts(chunk.valid.iter().map(|post| &**post));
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

    /// Forgets a tangle of which nothing was kept, so that forged posts cost no memory.
    pub(super) fn remove_if_unused(&mut self, tangle: &TangleId) {
        if self.tangles.get(tangle).is_some_and(|state| state.number.is_none() && state.ingest.is_none()) {
            self.remove_tangle_state(tangle);
        }
    }
}
