//! Schedules the maintenance lane. Its tasks run one at a time beside the commits, and none changes the last segment's
//! length, so no commit waits for one.

use std::io;

use super::Store;
use super::reclamation::Reclamation;
use super::repair::Repair;
use super::scrubbing::Scrub;
use super::stale_values::StaleValueRemoval;
use crate::StoreEvent;
use crate::disk::{Disk, FileName, TreeName, is_out_of_space};
use crate::job::Task;
use crate::limits::MAX_UNFLUSHED_ROW_BYTES;
use crate::tree::MergeTask;

/// A clean shutdown flushes the index if the next start would otherwise replay more than this.
const MIN_SHUTDOWN_FLUSH_BYTES: u64 = 128 << 10;
const MAX_UNDIGESTED_ENTRIES: u32 = 2048;
/// A shutdown leaves larger merges and compactions to the next process.
const MAX_SHUTDOWN_TASK_BYTES: u64 = 32 << 20;
/// Up to this size of its log, a store is flushed at each doubling even without new values.
const MAX_NEW_STORE_BYTES: u32 = 16 << 10;
pub(super) const COMMITS_AFTER_FAILURE: u64 = 16;

/// Applies the result of a task to the store.
pub(crate) type Completion = Box<dyn FnOnce(&mut Store) -> io::Result<()> + Send>;
pub(crate) type MaintenanceTask = Box<dyn FnOnce() -> Completion + Send>;

/// Returns the task that runs `work` on the maintenance lane, and then `complete` with its output on the node's thread.
pub(super) fn create_task<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
    complete: impl FnOnce(&mut Store, T) -> io::Result<()> + Send + 'static,
) -> MaintenanceTask {
    Box::new(|| {
        let output = work();
        Box::new(|store| complete(store, output))
    })
}

#[derive(Default)]
pub(super) struct Maintenance {
    is_running: bool,
    pub is_closing: bool,
    pub is_flush_requested: bool,
    /// Commits that must end before maintenance is tried again.
    pub backoff_commit_count: u64,
    /// Whether the last task that failed did so for lack of space.
    pub lacks_space: bool,
    /// Whether an erasure has failed in this backoff. Only then do erasures wait for `backoff_commit_count`.
    pub has_erasure_failed: bool,
    /// The index is ahead of the log until this commit is durable, and must not be flushed.
    pub awaited_commit: u64,
    /// Whether a compaction gets the next step, if a merge of rows wants it too.
    prefers_compaction: bool,
    /// The obsolete segments, packs and index runs that could not be removed. No erasure completes while they exist.
    pub unremoved_files: Vec<FileName>,
    pub reclamation: Reclamation,
    pub repair: Repair,
    pub stale_value_removal: StaleValueRemoval,
    pub scrub: Scrub,
}

impl Maintenance {
    pub fn record_commit(&mut self) {
        self.backoff_commit_count = self.backoff_commit_count.saturating_sub(1);
        self.reclamation.is_selection_due = true;
    }

    pub fn get_max_task_bytes(&self) -> u64 {
        if self.is_closing { MAX_SHUTDOWN_TASK_BYTES } else { u64::MAX }
    }
}

impl Store {
    pub(super) fn start_maintenance_task(&mut self) -> Option<Task> {
        if self.maintenance.is_running || self.maintenance.repair.has_scan() {
            return None;
        }
        let task = self.start_removal().or_else(|| self.start_writing_task())?;
        self.maintenance.is_running = true;
        Some(Task::Maintain(task))
    }

    /// It is true only while a task is in flight, whose result makes the owner ask again.
    pub(super) fn is_row_flush_behind(&self) -> bool {
        self.maintenance.is_running && self.rows.tree.get_unfrozen_bytes() >= MAX_UNFLUSHED_ROW_BYTES
    }

    /// Tells whether a read has found damage in the log's index, whose rebuild is the next maintenance job.
    pub fn is_index_rebuild_due(&self) -> bool {
        self.index.tree.has_damage_flag()
    }

    pub(super) fn finish_maintenance_task(&mut self, completion: Completion) {
        self.maintenance.is_running = false;
        if let Err(error) = completion(self) {
            tracing::warn!(%error, "maintenance of the store failed; it is retried after {COMMITS_AFTER_FAILURE} commits");
            self.maintenance.backoff_commit_count = COMMITS_AFTER_FAILURE;
            self.maintenance.lacks_space = is_out_of_space(&error);
        }
    }

    fn start_writing_task(&mut self) -> Option<MaintenanceTask> {
        if !self.commits.is_durable(self.maintenance.awaited_commit) {
            return None;
        } else if self.index.tree.take_damage_flag() {
            return Some(self.start_index_rebuild());
        } else if let Some(task) = self.start_repair_scan().or_else(|| self.start_early_erasure()) {
            return Some(task);
        } else if self.maintenance.backoff_commit_count > 0 {
            // These need no free space. Each cancels the compaction, whose pack may then await its removal.
            let task = self.start_forced_removal().or_else(|| self.start_stale_record_erasure());
            return task.or_else(|| self.start_erasure()).or_else(|| self.start_removal());
        }
        self.advance_stale_value_removal();
        self.maintenance.has_erasure_failed = false;
        let max_bytes = self.maintenance.get_max_task_bytes();
        let task = (self.start_blob_corrections().or_else(|| self.start_release()))
            .or_else(|| self.start_erasure())
            .or_else(|| self.start_index_flush())
            .or_else(|| self.start_row_flush().map(create_row_task))
            .or_else(|| self.index.tree.start_merge(max_bytes).map(create_index_task))
            .or_else(|| self.start_scrub_step());
        if task.is_some() {
            return task;
        }
        self.maintenance.prefers_compaction ^= true;
        let task = if self.maintenance.prefers_compaction { self.start_compaction_step() } else { None };
        task.or_else(|| self.rows.tree.start_merge(max_bytes).map(create_row_task))
            .or_else(|| self.start_compaction_step())
            .or_else(|| self.start_demand_scan_step())
            .or_else(|| self.retry_removal())
    }

    fn start_removal(&mut self) -> Option<MaintenanceTask> {
        if self.maintenance.is_closing {
            self.index.tree.abandon_merges(MAX_SHUTDOWN_TASK_BYTES);
            self.rows.tree.abandon_merges(MAX_SHUTDOWN_TASK_BYTES);
        }
        let mut names = self.index.tree.take_obsolete_files();
        names.append(&mut self.rows.tree.take_obsolete_files());
        let memtables = [self.index.tree.take_flushed_memtables(), self.rows.tree.take_flushed_memtables()].concat();
        let disk = (!names.is_empty() || !memtables.is_empty()).then(|| self.disk.clone())?;
        let work = move || {
            drop(memtables);
            remove_files(&*disk, names)
        };
        Some(create_task(work, |store, names| {
            store.maintenance.unremoved_files.extend(names);
            Ok(())
        }))
    }

    /// It comes after all other tasks, so that a file that can never be removed delays none of them for long.
    fn retry_removal(&mut self) -> Option<MaintenanceTask> {
        let is_due = !self.maintenance.unremoved_files.is_empty() && self.is_erasing();
        let (names, disk) = is_due.then(|| (self.maintenance.unremoved_files.clone(), self.disk.clone()))?;
        Some(create_task(
            move || remove_files(&*disk, names),
            |store, names| {
                let result =
                    names.first().map_or(Ok(()), |name| Err(io::Error::other(format!("cannot remove {name}"))));
                store.maintenance.unremoved_files = names;
                result
            },
        ))
    }

    fn start_index_flush(&mut self) -> Option<MaintenanceTask> {
        self.plan_compaction();
        let (index, options) = (&mut self.index, &self.options);
        // A new store is flushed each time that it has doubled, so that its new values soon have a second copy.
        let is_new =
            index.header.end.segment == 1 && (index.has_new_values || index.flushed_end.offset < MAX_NEW_STORE_BYTES);
        let interval =
            options.flush_interval_bytes.min(if is_new { index.flushed_end.offset.into() } else { u64::MAX });
        let is_due = self.maintenance.is_flush_requested
            || index.is_flush_pending()
            || index.unfrozen_bytes > interval
            || index.tree.get_unfrozen_bytes() >= options.max_memtable_bytes;
        // A request is for the present state, which repeating a failed flush does not write.
        self.maintenance.is_flush_requested &= index.is_flush_pending();
        is_due.then(|| {
            self.store_digests();
            create_index_task(self.index.start_flush())
        })
    }

    /// Puts the checkpoints that no commit stored into the index, so that after a restart they need no graph.
    fn store_digests(&mut self) {
        for (number, tangle) in self.index.list_missing_digests() {
            if self.find_tangle_id(number).is_some() {
                self.index.change_tangle(number).digest = self.refresh_checkpoint(&tangle).map(|known| known.digest);
            }
        }
    }

    fn start_index_rebuild(&mut self) -> MaintenanceTask {
        tracing::error!("the store's index is damaged; rebuilding it from the log");
        self.counters.damage_count += 1;
        self.maintenance.reclamation.cancel_compaction(&mut self.index);
        let (mut index, disk, max_bytes) =
            (self.index.start_rebuild(), self.disk.clone(), self.options.max_memtable_bytes);
        let work = move || (index.rebuild_durably(&*disk, max_bytes), index.list_missing_bounds(), index);
        create_task(work, |store, (result, missing_bounds, index)| {
            let damaged_tangles = store.index.adopt_rebuilt(index, result)?;
            store.report_damaged_numbers(damaged_tangles);
            store.reapply_all_changes();
            // A rebuild omits the blobs that it cannot read.
            store.request_demand_scan();
            store.list_tangles().iter().for_each(|tangle| store.report_retained_loss(tangle));
            store.maintenance.backoff_commit_count = 0;
            store.maintenance.reclamation.retire_compacted_files(&mut store.index);
            for (number, indexes) in missing_bounds? {
                let event = store.find_tangle_id(number).map(|tangle| StoreEvent::BodiesNeeded { tangle, indexes });
                store.events.extend(event);
            }
            Ok(())
        })
    }

    /// Limits the remaining maintenance to what is quick.
    pub(super) fn start_shutdown(&mut self) {
        self.maintenance.is_closing = true;
        self.maintenance.reclamation.is_selection_due |= self.counters.commit_count > 0;
        self.maintenance.reclamation.cancel_compaction(&mut self.index);
    }

    /// Makes recovery able to tell damage to the last commit from a torn write, by a frame after it.
    pub(super) fn request_shutdown_writes(&mut self) {
        self.rows.is_flush_requested |= self.rows.tree.get_unfrozen_bytes() > 0;
        let (index, replayed_bytes) = (&self.index, self.index.unfrozen_bytes);
        // Without its digest, the next start opens the graph of a tangle to compute its checkpoint.
        let is_large = |(number, _): &(_, _)| index.tangles[number].count > MAX_UNDIGESTED_ENTRIES;
        if self.counters.commit_count > 0 {
            self.maintenance.is_flush_requested |= index.list_missing_digests().iter().any(is_large)
                || replayed_bytes > MIN_SHUTDOWN_FLUSH_BYTES.min(index.get_log_bytes() / 8);
            self.commits.request_commit();
        }
    }
}

/// Returns those that remain and may have posts. Any other file that a failure or a crash leaves is found again when
/// the store is opened.
fn remove_files(disk: &dyn Disk, mut names: Vec<FileName>) -> Vec<FileName> {
    names.retain(|&name| {
        let is_left = disk.remove_file(name).is_err_and(|error| error.kind() != io::ErrorKind::NotFound);
        is_left && matches!(name, FileName::Segment(_) | FileName::Pack(_) | FileName::Run(TreeName::Index, _))
    });
    names
}

fn create_index_task(task: MergeTask) -> MaintenanceTask {
    create_task(
        || task.run(),
        |store, outcome| {
            store.index.finish_task(outcome)?;
            store.copies.release_flushed_values(store.index.flushed_end);
            store.maintenance.reclamation.retire_compacted_files(&mut store.index);
            Ok(())
        },
    )
}

fn create_row_task(task: MergeTask) -> MaintenanceTask {
    create_task(|| task.run(), Store::finish_row_task)
}
