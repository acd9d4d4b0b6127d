//! The barriers and imports that callers wait for, and the retries of failed commits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{Post, PostId, TangleId};
use tangle_store::{BarrierId, IngestReport, Store, StoreEvent, SubmissionId};
use tangle_sync::Time;

use super::{Context, DeviceNode, IMPORT_SOURCE, take_due_timer};
use crate::error::{ArchiveError, log_failure};
use crate::limits::WRITE_RETRY_INTERVAL;
use crate::{ImportReport, Result};

/// Names a call of [`DeviceNode::start_import`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ImportId(SubmissionId);

#[derive(Default)]
pub(super) struct Commits {
    imports: BTreeMap<SubmissionId, Option<IngestReport>>,
    retry_time: Option<Duration>,
    /// The feeds whose transfers a caller has seen in progress, and whether one has seen an erasure in progress. The
    /// store and the channels report no end of either.
    pub awaited_transfers: BTreeSet<TangleId>,
    is_erasure_awaited: bool,
    /// Whether a repair was pending at the last flush. One that finds no damage ends without an event.
    had_pending_repair: bool,
    pub received_post_count: u64,
    /// Since when commits fail.
    pub write_failure_ms: Option<u64>,
}

impl Commits {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.retry_time
    }

    pub fn retry_failed_writes(&mut self, store: &mut Store, now: Time) {
        if take_due_timer(&mut self.retry_time, now) && store.get_write_error().is_some() {
            store.retry_writes();
            // A retry that commits only drops ends without an event.
            self.retry_time = Some(now.monotonic + WRITE_RETRY_INTERVAL);
        }
    }

    /// Wakes the callers whose awaited transfers, erasures or repairs have ended.
    pub fn report_ended_work(&mut self, context: &mut Context) {
        let ended_count =
            self.awaited_transfers.extract_if(.., |feed| !context.engine.is_transferring_bodies(feed)).count();
        let has_ended_erasure = self.is_erasure_awaited && !context.get_store().is_erasing();
        self.is_erasure_awaited &= !has_ended_erasure;
        let has_pending_repair = context.get_store().find_pending_repair().is_some();
        let has_ended_repair =
            std::mem::replace(&mut self.had_pending_repair, has_pending_repair) && !has_pending_repair;
        if ended_count > 0 || has_ended_erasure || has_ended_repair {
            context.record_change();
        }
    }

    pub fn handle_store_event(&mut self, context: &mut Context, now: Time, event: StoreEvent) {
        match event {
            StoreEvent::Ingested { submission, report, .. } => {
                if let Some(result) = self.imports.get_mut(&submission) {
                    *result = Some(report);
                }
            }
            StoreEvent::BarrierReached { barrier } => context.reached_barrier = Some(barrier),
            StoreEvent::BodiesCommitted { .. } | StoreEvent::PartsCommitted { .. } => context.record_change(),
            StoreEvent::WriteFailed { error } => {
                tracing::error!(%error, "cannot write to the store");
                self.retry_time = Some(now.monotonic + WRITE_RETRY_INTERVAL);
                self.write_failure_ms.get_or_insert(context.clock.get_time_ms(now));
            }
            StoreEvent::WriteRecovered => self.write_failure_ms = None,
            _ => {}
        }
    }
}

impl DeviceNode {
    /// Returns a barrier that is reached once everything signed or changed so far is on disk.
    pub fn request_barrier(&mut self) -> BarrierId {
        self.context.request_barrier()
    }

    pub fn is_barrier_reached(&self, barrier: BarrierId) -> bool {
        self.context.is_barrier_reached(barrier)
    }

    /// Tells whether erased bytes have yet to leave the disk. The end of that counts as a change.
    pub fn is_erasing(&mut self) -> bool {
        self.commits.is_erasure_awaited |= self.get_store().is_erasing();
        self.get_store().is_erasing()
    }

    /// Stores the bodies and parts of `posts` that committed entries of `tangle` lack. It fails with
    /// `TangleInUse` while an earlier copy of one is being erased.
    pub fn supply_imported_bytes(&mut self, tangle: TangleId, posts: &[Post]) -> tangle_store::Result<()> {
        let store = self.get_store_mut();
        store.apply_changes(&tangle)?;
        if store.find_newest_missing_body(&tangle, u32::MAX)?.is_some() {
            let bodies = store.read_graph(&tangle, |graph| {
                posts
                    .iter()
                    .filter_map(|post| Some((graph.get_index(&post.id())?, post.body().bytes()?.clone())))
                    .collect()
            })?;
            store.put_bodies(&tangle, bodies)?;
        }
        for post in posts.iter().filter(|post| !post.slices().is_empty()) {
            if let Some(index) = store.read_graph(&tangle, |graph| graph.get_index(&post.id()))? {
                store.put_parts(&tangle, index, post.slices(), IMPORT_SOURCE)?;
            }
        }
        Ok(())
    }

    /// Starts to ingest `posts` of `tangle` through the usual checks. If an earlier copy of one's bytes is being erased,
    /// the bytes of known posts are left to a later [`supply_imported_bytes`](Self::supply_imported_bytes).
    pub fn start_import(&mut self, tangle: TangleId, posts: Vec<Post>) -> Result<ImportId> {
        match self.supply_imported_bytes(tangle, &posts) {
            Err(tangle_store::StoreError::TangleInUse { .. }) => {}
            result => result?,
        }
        let submission = self.get_store_mut().submit(tangle, posts, IMPORT_SOURCE)?;
        self.commits.imports.insert(submission, None);
        Ok(ImportId(submission))
    }

    /// Returns the result of an import once, when its posts are on disk.
    pub fn take_import_result(&mut self, import: ImportId) -> Option<Result<ImportReport>> {
        let report = self.commits.imports.get_mut(&import.0)?.take()?;
        self.commits.imports.remove(&import.0);
        if report.refused_count > 0 {
            return Some(Err(ArchiveError::TooManyHeldPosts { post_count: report.refused_count }.into()));
        }
        Some(Ok(ImportReport {
            feeds: Vec::new(),
            accepted_count: report.accepted_count.into(),
            duplicate_count: report.duplicate_count.into(),
            held_count: report.held_count.into(),
            rejected_count: report.rejected.len() as u64 + u64::from(report.invalid_count),
        }))
    }

    /// Returns the IDs of the posts of `tangle` that wait for an ancestor.
    pub fn list_held_ids(&mut self, tangle: &TangleId) -> Result<BTreeSet<PostId>> {
        Ok(self
            .get_store_mut()
            .read_graph(tangle, |graph| graph.list_held_posts().iter().map(|post| post.id()).collect())?)
    }

    /// Commits on the calling thread. Only for a node that no driver runs yet.
    pub(crate) fn commit_blocking(&mut self, now: Time) -> Result<()> {
        self.propagate_changes(now);
        for event in self.get_store_mut().run_until_idle()? {
            self.handle_store_event(now, event);
        }
        Ok(())
    }

    /// Stores what makes the next start fast, commits, and closes the store.
    pub fn close(mut self) -> Result<()> {
        for (tangle, range) in self.get_store_mut().take_appends() {
            self.outbox.handle_append(&mut self.context, tangle, range);
        }
        self.outbox.close(&mut self.context);
        self.key_repair.close(self.context.get_store_mut());
        log_failure("store the overviews", self.store_overviews());
        Ok(self.into_store().close()?)
    }
}
