//! Schedules snapshots, compaction and scrubbing on the disk lane, between commits.

use std::io;
use std::sync::Arc;

use super::Store;
use crate::disk::{Disk, FileName};
use crate::job::{DiskTask, Task};
use crate::log::compaction::select_segment;
use crate::log::frame::LogPosition;
use crate::log::index::Change;
use crate::log::record::TangleNumber;
use crate::log::scrub::{ScrubCursor, ScrubStep};
use crate::tree::{MergeOutcome, MergeTask};

/// The log grows by at least this many times the snapshot's size between snapshots, which bounds their cost.
const LOG_BYTES_PER_SNAPSHOT_BYTE: u64 = 8;
/// A clean shutdown writes a snapshot if the next start would otherwise read more than this, and than the snapshot.
const MIN_SHUTDOWN_SNAPSHOT_BYTES: u64 = 128 << 10;
const MIN_EAGER_GARBAGE_BYTES: u64 = 64 << 10;
/// Under continuous writes, maintenance gets one job after this many commits.
const COMMITS_PER_MAINTENANCE_JOB: u64 = 8;
const COMMITS_AFTER_FAILURE: u64 = 16;

#[derive(Default)]
pub(super) struct Maintenance {
    pub snapshot_bytes: u64,
    /// A maintenance job is in flight and shares the index.
    pub is_running: bool,
    pub is_snapshot_requested: bool,
    bytes_since_snapshot: u64,
    /// Commits since maintenance was last considered.
    commit_count: u64,
    /// Commits that must succeed before maintenance is tried again.
    backoff_commit_count: u64,
    /// The commit that must be durable before maintenance runs.
    awaited_commit: u64,
    /// The index has not changed since no maintenance was found due.
    is_idle: bool,
    /// The segment being emptied. Its first step changes the figures by which it was selected.
    compacted_segment: Option<u32>,
    is_task_running: bool,
    scrub_cursor: ScrubCursor,
    is_scrub_step_due: bool,
    is_scrub_pass_complete: bool,
}

impl Maintenance {
    pub fn new(snapshot_bytes: u64, bytes_since_snapshot: u64, is_snapshot_requested: bool) -> Self {
        // A store that is opened only to be read stays unchanged.
        Self { snapshot_bytes, bytes_since_snapshot, is_snapshot_requested, is_idle: true, ..Self::default() }
    }

    pub fn record_growth(&mut self, old_end: LogPosition, end: LogPosition) {
        self.bytes_since_snapshot +=
            u64::from(end.offset - if end.segment == old_end.segment { old_end.offset } else { 0 });
    }

    pub fn wait_for_commit(&mut self, commit_number: u64) {
        self.awaited_commit = commit_number;
    }

    pub fn record_commit(&mut self) {
        self.commit_count += 1;
        self.backoff_commit_count = self.backoff_commit_count.saturating_sub(1);
        self.is_idle = false;
    }
}

pub(crate) enum MaintenanceTask {
    MergeRows(Box<MergeTask>),
    RemoveFiles(Arc<dyn Disk>, Vec<FileName>),
}

pub(crate) struct MaintenanceOutcome(Option<MergeOutcome>);

impl MaintenanceTask {
    pub fn run(self) -> MaintenanceOutcome {
        match self {
            Self::MergeRows(task) => return MaintenanceOutcome(Some(task.run())),
            Self::RemoveFiles(disk, names) => names.into_iter().for_each(|name| drop(disk.remove_file(name))),
        }
        MaintenanceOutcome(None)
    }
}

impl Store {
    pub(super) fn start_maintenance_task(&mut self) -> Option<Task> {
        if self.maintenance.is_task_running || self.maintenance.backoff_commit_count > 0 {
            return None;
        }
        let obsolete_files = self.rows.tree.take_obsolete_files();
        let task = match obsolete_files.is_empty() {
            true => MaintenanceTask::MergeRows(Box::new(
                self.start_row_flush().or_else(|| self.rows.tree.start_merge(u64::MAX))?,
            )),
            false => MaintenanceTask::RemoveFiles(self.disk.clone(), obsolete_files),
        };
        self.maintenance.is_task_running = true;
        Some(Task::Maintain(Box::new(task)))
    }

    pub(super) fn finish_maintenance_task(&mut self, outcome: MaintenanceOutcome) {
        self.maintenance.is_task_running = false;
        if let Some(Err(error)) = outcome.0.map(|outcome| self.finish_row_task(outcome)) {
            self.postpone_maintenance(&error);
        }
    }

    pub(super) fn start_overdue_maintenance(&mut self) -> Option<DiskTask> {
        (self.maintenance.commit_count >= COMMITS_PER_MAINTENANCE_JOB).then(|| self.start_maintenance())?
    }

    pub(super) fn start_maintenance(&mut self) -> Option<DiskTask> {
        let is_blocked = self.get_write_error().is_some()
            || !self.damaged_tangles.is_empty()
            || !self.commits.is_durable(self.maintenance.awaited_commit);
        if is_blocked {
            return None;
        }
        self.maintenance.commit_count = 0;
        let task = self.start_scrub_step().or_else(|| self.start_snapshot_or_compaction());
        self.maintenance.is_running = task.is_some();
        task
    }

    /// Lets the store check the checksums of its next megabyte of records, and returns false once at the end of each
    /// pass. Calling it on a timer finds damage in tangles that nobody reads.
    pub fn continue_scrub(&mut self) -> bool {
        self.maintenance.is_scrub_step_due = !std::mem::take(&mut self.maintenance.is_scrub_pass_complete);
        self.maintenance.is_scrub_step_due
    }

    fn start_scrub_step(&mut self) -> Option<DiskTask> {
        let cursor = self.maintenance.scrub_cursor;
        std::mem::take(&mut self.maintenance.is_scrub_step_due)
            .then(|| DiskTask::Scrub { index: self.index.clone(), cursor })
    }

    pub(super) fn finish_scrub_step(&mut self, step: ScrubStep) {
        self.maintenance.scrub_cursor = step.next_cursor.unwrap_or_default();
        self.maintenance.is_scrub_pass_complete = step.next_cursor.is_none();
        self.report_damaged_numbers(step.damaged_tangles);
    }

    fn start_snapshot_or_compaction(&mut self) -> Option<DiskTask> {
        let maintenance = &mut self.maintenance;
        if maintenance.backoff_commit_count > 0 || (maintenance.is_idle && !maintenance.is_snapshot_requested) {
            return None;
        }
        let min_interval = self.options.snapshot_interval_bytes;
        let interval = min_interval.max(LOG_BYTES_PER_SNAPSHOT_BYTE * maintenance.snapshot_bytes);
        let has_live_records =
            |segment: &u32| self.index.segments.get(segment).is_some_and(|usage| usage.live_bytes > 0);
        maintenance.compacted_segment = maintenance.compacted_segment.filter(has_live_records);

        let is_snapshot_due = maintenance.is_snapshot_requested || maintenance.bytes_since_snapshot >= interval;
        let task = if is_snapshot_due || self.index.list_empty_segments().next().is_some() {
            self.store_digests();
            Some(DiskTask::Snapshot { index: self.index.clone() })
        } else {
            let is_eager = self.options.compacts_eagerly;
            // A compaction ends with two copies of a snapshot.
            let eager_bytes = MIN_EAGER_GARBAGE_BYTES.max(2 * maintenance.snapshot_bytes).min(interval);
            let min_garbage_bytes = if is_eager { eager_bytes } else { interval };
            maintenance.compacted_segment =
                maintenance.compacted_segment.or_else(|| select_segment(&self.index, min_garbage_bytes, is_eager));
            maintenance.compacted_segment.map(|segment| DiskTask::Compact { index: self.index.clone(), segment })
        };
        self.maintenance.is_idle = task.is_none();
        task
    }

    /// Puts the known checkpoints into the index, so that after a restart they need no graph.
    fn store_digests(&mut self) {
        let stale = self.index.tangles.iter().filter(|(_, indexed)| indexed.digest.is_none());
        for (number, tangle) in stale.filter_map(|(number, indexed)| Some((*number, indexed.id?))).collect::<Vec<_>>() {
            if self.tangles.get(&tangle).is_some_and(|state| state.number == Some(number)) {
                let digest = self.refresh_checkpoint(&tangle).map(|checkpoint| checkpoint.digest);
                Arc::make_mut(&mut self.index).get_or_insert_tangle(number).digest = digest;
            }
        }
    }

    /// Makes recovery able to tell damage to the last commit from a torn write, by a snapshot or a frame after it.
    pub(super) fn request_shutdown_writes(&mut self) {
        self.rows.is_flush_requested |= self.rows.tree.get_unfrozen_bytes() > 0;
        let maintenance = &mut self.maintenance;
        if self.counters.commit_count == 0 || maintenance.bytes_since_snapshot == 0 {
            return;
        }
        // Without a snapshot, the next start loads the graph of each written tangle to compute its checkpoint.
        let written_tangles = self.index.tangles.values().filter(|indexed| indexed.digest.is_none());
        let graph_bytes: u64 = written_tangles
            .flat_map(|indexed| &indexed.extents)
            .map(|extent| u64::from(extent.location.head_length))
            .sum();
        if maintenance.bytes_since_snapshot + graph_bytes >= MIN_SHUTDOWN_SNAPSHOT_BYTES.max(maintenance.snapshot_bytes)
        {
            maintenance.is_snapshot_requested = true;
        } else {
            self.commits.request_commit();
        }
    }

    pub(super) fn finish_compaction(&mut self, changes: Vec<Change>, damaged_tangles: Vec<TangleNumber>) {
        let index = Arc::make_mut(&mut self.index);
        changes.into_iter().for_each(|change| index.apply_change(change));
        self.report_damaged_numbers(damaged_tangles);
    }

    fn report_damaged_numbers(&mut self, numbers: Vec<TangleNumber>) {
        for number in numbers {
            // A tangle that was dropped meanwhile needs no repair.
            let id = self.index.tangles.get(&number).and_then(|indexed| indexed.id);
            if let Some(id) = id.filter(|id| self.tangles.get(id).is_some_and(|state| state.number == Some(number))) {
                self.report_damage(&id);
            }
        }
    }

    pub(super) fn finish_snapshot(&mut self, snapshot_bytes: u64, removed_segments: Vec<u32>) {
        Arc::make_mut(&mut self.index).segments.retain(|segment, _| !removed_segments.contains(segment));
        self.maintenance.snapshot_bytes = snapshot_bytes;
        self.maintenance.bytes_since_snapshot = 0;
        self.maintenance.is_snapshot_requested = false;
    }

    pub(super) fn postpone_maintenance(&mut self, error: &io::Error) {
        tracing::warn!(%error, "a snapshot or compaction failed; it is retried after {COMMITS_AFTER_FAILURE} commits");
        self.maintenance.backoff_commit_count = COMMITS_AFTER_FAILURE;
    }
}
