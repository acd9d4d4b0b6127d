//! Inserts verified posts into their graph, and queues the results for the next commit.

use foldhash::HashSet;
use tangle_core::{PostId, TangleId, VerifiedPost, catch_page_fault};

use super::graph_cache::LoadedGraph;
use super::submission::Submission;
use super::{Store, TangleState};
use crate::limits::MAX_REPORTED_MISSING;
use crate::verification::{CHUNK_POSTS, Priority};
use crate::{Result, Source, StoreError, StoreEvent, SubmissionId};

impl Store {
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

    /// Holds or authorizes `posts` until `step_budget` is zero or a read fails, and queues the results for the next commit.
    pub(super) fn insert_posts(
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

    pub(super) fn finish_submission(&mut self, tangle: &TangleId, submission: Submission) {
        let Submission { id, source, mut report, has_held_post, held_ids, bytes, .. } = submission;
        self.submitted_bytes -= bytes;
        if has_held_post && let Some(LoadedGraph { graph, .. }) = self.get_loaded(tangle) {
            report.held_count = held_ids.iter().filter(|id| graph.get_held_post(id).is_some()).count() as u32;
            report.missing = graph.list_missing_ancestors().into_iter().take(MAX_REPORTED_MISSING).collect();
        }
        let event = StoreEvent::Ingested { submission: id, tangle: *tangle, source, report };
        self.commits.emit_when_durable(self.tangles[tangle].last_commit, event, &mut self.events);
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
