//! Stores held posts and rejections, within limits.

use tangle_core::{Post, PostId, Rejection, TangleId, VerifiedPost, catch_page_fault};

use super::Store;
use super::submission::Submission;
use crate::Result;
use crate::limits::{MAX_STORED_REJECTIONS, RESERVED_HELD_BYTES};
use crate::log::record::RecordKind;
use crate::operation::{Operation, estimate_post_bytes};

/// Posts in one record of a rewrite, which bounds how many posts one damaged slot loses.
const REWRITTEN_RECORD_POSTS: usize = 128;

/// What a tangle's `Held` records contain, including what is no longer held.
#[derive(Clone, Copy, Default)]
pub(super) struct StoredCounts {
    pub post_count: usize,
    pub rejection_count: usize,
}

impl Store {
    /// Returns the number of held posts. It opens the graph only if the tangle has stored held posts or rejections.
    pub fn get_held_count(&mut self, tangle: &TangleId) -> Result<usize> {
        if self.get_indexed(tangle).is_some_and(|indexed| !indexed.held_records.is_empty()) {
            self.open_graph(tangle, self.may_wait())?;
        }
        Ok(self.get_loaded(tangle).map_or(0, |loaded| loaded.graph.get_held_count()))
    }

    /// Forgets the held or incomplete posts `ids`, in the next commit.
    pub fn discard_held_posts(&mut self, tangle: &TangleId, ids: &[PostId]) -> Result<()> {
        self.open_graph(tangle, self.may_wait())?;
        self.get_loaded_mut(tangle).expect("the graph is open").graph.discard_held(ids);
        self.rewrite_held(tangle);
        let number = self.begin_write(tangle);
        self.lost_post_records().discard_incomplete_posts(number, ids);
        Ok(())
    }

    /// Queues newly held posts and new rejections for the next commit. Past a held limit it refuses new posts, and
    /// never discards one that it has accepted.
    pub(super) fn queue_held(
        &mut self,
        tangle: &TangleId,
        mut posts: Vec<VerifiedPost>,
        mut rejections: Vec<(PostId, Rejection)>,
        submission: &mut Submission,
    ) {
        let is_store_full = self.index.held_bytes as usize >= self.options.max_held_bytes;
        let max_share_bytes =
            self.options.max_held_bytes_per_tangle.min(if is_store_full { RESERVED_HELD_BYTES } else { usize::MAX });
        let loaded = self.get_loaded_mut(tangle).expect("the graph is open");
        let graph = &mut loaded.graph;
        let (offered_count, mut lacks_pages) = (posts.len(), false);
        if offered_count > 0 {
            loaded.pages.start_call(crate::store::blocking::may_block());
            let excess_ids = catch_page_fault(|| graph.list_excess_held_posts(&posts, max_share_bytes));
            lacks_pages = excess_ids.is_err();
            graph.discard_held(&excess_ids.unwrap_or_else(|_| posts.iter().map(|post| post.id()).collect()));
            posts.retain(|post| graph.get_held_post(&post.id()).is_some());
        }
        if is_store_full {
            rejections.clear();
        }
        submission.has_held_post |= offered_count > 0;
        submission.held_ids.extend(posts.iter().map(|post| post.id()));
        submission.report.refused_count += (offered_count - posts.len()) as u32;

        let StoredCounts { post_count, rejection_count } = loaded.stored_counts;
        let is_mostly_stale = post_count + posts.len() > 2 * graph.get_held_count() + rejection_count / 8;
        if is_mostly_stale || rejection_count > 2 * MAX_STORED_REJECTIONS {
            self.rewrite_held(tangle);
        } else {
            self.queue_held_record(tangle, posts.into_iter().map(Post::from).collect(), rejections);
        }
        if lacks_pages {
            // The sender repeats the refused posts.
            let _ = self.start_page_load(tangle);
        }
    }

    /// Replaces the tangle's `Held` records with what its graph holds now.
    pub(super) fn rewrite_held(&mut self, tangle: &TangleId) {
        let loaded = self.get_loaded_mut(tangle).expect("the graph is open");
        loaded.stored_counts = StoredCounts::default();
        let posts: Vec<Post> = loaded.graph.list_held_posts().into_iter().map(Post::from).collect();
        let mut rejections = loaded.graph.list_rejected();
        rejections.drain(..rejections.len().saturating_sub(MAX_STORED_REJECTIONS));
        let number = self.begin_write(tangle);
        self.commits.push_operation(Operation::Bare(RecordKind::ClearHeld { tangle: number }), 0);
        self.queue_held_record(tangle, Vec::new(), rejections);
        for posts in posts.chunks(REWRITTEN_RECORD_POSTS) {
            self.queue_held_record(tangle, posts.to_vec(), Vec::new());
        }
    }

    fn queue_held_record(&mut self, tangle: &TangleId, posts: Vec<Post>, rejections: Vec<(PostId, Rejection)>) {
        if posts.is_empty() && rejections.is_empty() {
            return;
        }
        let counts = &mut self.get_loaded_mut(tangle).expect("the graph is open").stored_counts;
        counts.post_count += posts.len();
        counts.rejection_count += rejections.len();
        let bytes = posts.iter().map(estimate_post_bytes).sum::<usize>() + size_of_val(rejections.as_slice());
        let operation = Operation::Held { tangle: self.begin_write(tangle), posts, rejections };
        self.commits.push_operation(operation, bytes);
    }
}
