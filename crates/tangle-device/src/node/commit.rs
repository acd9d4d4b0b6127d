//! Acting on the store's events, and the barriers and imports that callers wait for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tangle_core::{Post, TangleId};
use tangle_store::{BarrierId, IngestReport, Source, StoreEvent, SubmissionId};
use tangle_sync::{Io, Time};

use super::{DeviceNode, IMPORT_SOURCE, LOCAL_SOURCE, take_due_timer};
use crate::error::log_failure;
use crate::limits::WRITE_RETRY_INTERVAL;
use crate::{Error, ImportReport, Result};

/// Names a call of [`DeviceNode::start_import`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ImportId(SubmissionId);

#[derive(Default)]
pub(super) struct Commits {
    imports: BTreeMap<SubmissionId, Option<IngestReport>>,
    pub retry_time: Option<Duration>,
    pub received_post_count: u64,
}

impl DeviceNode {
    /// Returns a barrier that is reached once everything signed or changed so far is on disk.
    pub fn request_barrier(&mut self) -> BarrierId {
        self.context.request_barrier()
    }

    pub fn is_barrier_reached(&self, barrier: BarrierId) -> bool {
        self.context.is_barrier_reached(barrier)
    }

    /// Starts to ingest `posts` of `tangle` through the usual checks.
    pub fn start_import(&mut self, tangle: TangleId, posts: Vec<Post>) -> Result<ImportId> {
        let submission = self.get_store_mut().submit(tangle, posts, IMPORT_SOURCE)?;
        self.commits.imports.insert(submission, None);
        Ok(ImportId(submission))
    }

    /// Returns the result of an import once, when its posts are on disk.
    pub fn take_import_result(&mut self, import: ImportId) -> Option<Result<ImportReport>> {
        let report = self.commits.imports.get_mut(&import.0)?.take()?;
        self.commits.imports.remove(&import.0);
        if report.refused_count > 0 {
            return Some(Err(Error::TooLarge(format!(
                "{} posts lack their ancestors and exceed the limit on held posts; import their ancestors first",
                report.refused_count
            ))));
        }
        Some(Ok(ImportReport {
            feeds: Vec::new(),
            accepted_count: report.accepted_count.into(),
            duplicate_count: report.duplicate_count.into(),
            held_count: report.held_count.into(),
            rejected_count: report.rejected.len() as u64 + u64::from(report.invalid_count),
        }))
    }

    /// Stores what follows from the new log entries in the same commit as the entries.
    pub(super) fn handle_appends(&mut self) {
        while let appends = self.get_store_mut().take_appends()
            && !appends.is_empty()
        {
            for (tangle, range) in appends {
                log_failure("update the outbox", self.add_to_outbox(tangle, range.clone()));
                let result = self.get_store_mut().copy_linked_revocations(tangle, range, IMPORT_SOURCE);
                log_failure("copy key revocations", result.map_err(Error::from));
            }
        }
    }

    /// Commits on the calling thread. Only for a node that no driver runs yet.
    pub(super) fn commit_blocking(&mut self, now: Time) -> Result<()> {
        for event in self.get_store_mut().run_until_idle()? {
            if let StoreEvent::Committed { tangle, range, source, first_sequence } = event {
                self.handle_committed(now, tangle, range, source, first_sequence)?;
            }
        }
        Ok(())
    }

    pub(super) fn handle_store_event(&mut self, now: Time, io: &mut dyn Io, event: StoreEvent) {
        match event {
            StoreEvent::Committed { tangle, range, source, first_sequence } => {
                log_failure("process a commit", self.handle_committed(now, tangle, range, source, first_sequence));
                self.recheck_peers(now, io, &tangle);
            }
            StoreEvent::Ingested { submission, report, .. } => {
                if let Some(result) = self.commits.imports.get_mut(&submission) {
                    *result = Some(report);
                }
            }
            StoreEvent::BarrierReached { barrier } => self.context.reached_barrier = Some(barrier),
            StoreEvent::WriteFailed { error } => {
                tracing::error!(%error, "cannot write to the store");
                self.commits.retry_time = Some(now.monotonic + WRITE_RETRY_INTERVAL);
            }
            StoreEvent::Loaded { .. } => {}
            StoreEvent::WriteRecovered => self.feed_list.has_pending_follows = true,
            StoreEvent::Damaged { tangle } => {
                self.discard_overviews();
                log_failure("rebuild the outbox", self.rebuild_outbox(tangle));
                log_failure("read the feed list", self.refresh_feed_list());
            }
        }
    }

    pub(super) fn retry_failed_writes(&mut self, now: Time) {
        if take_due_timer(&mut self.commits.retry_time, now) {
            self.get_store_mut().retry_writes();
        }
    }

    fn handle_committed(
        &mut self,
        now: Time,
        tangle: TangleId,
        range: Range<u32>,
        source: Source,
        sequence: u64,
    ) -> Result<()> {
        self.record_activity(now, tangle, sequence, source == LOCAL_SOURCE);
        self.outbox.request_receipt(tangle);
        if source == LOCAL_SOURCE {
            return Ok(());
        }
        self.commits.received_post_count += range.len() as u64;
        if tangle == self.context.identity.id {
            self.context.refresh_identity()?;
            self.propagate_changes(now);
        } else if self.context.identity.feed_lists.contains(&tangle) {
            self.refresh_feed_list()?;
        }
        self.handle_control_posts(now, tangle, range)
    }

    /// Acts on the control posts of a feed that other devices signed.
    fn handle_control_posts(&mut self, now: Time, feed: TangleId, range: Range<u32>) -> Result<()> {
        let identity = self.context.identity.id;
        let Some(graph) = self.context.engine.get_store_mut().get_graph(&feed)?.filter(|graph| graph.is_feed()) else {
            return Ok(());
        };
        let mut control_posts = graph.iterate_control_posts(range).peekable();
        if control_posts.peek().is_none() {
            return Ok(());
        }
        let unknown_posts: Vec<_> = control_posts
            .filter(|post| post.tangle() == identity && !self.context.identity.log.contains(&post.id()))
            .cloned()
            .collect();
        if !unknown_posts.is_empty() {
            self.get_store_mut().insert_verified(identity, unknown_posts, IMPORT_SOURCE)?;
            self.context.refresh_identity()?;
            self.propagate_changes(now);
        }
        self.retry_refused_tangle(now, feed);
        self.schedule_notice(now, feed)?;
        self.complete_join(feed)
    }
}
