//! Frees space: releases the records of dropped tangles, and drives compactions.

use std::io;

use super::Store;
use super::maintenance::{COMMITS_AFTER_FAILURE, Maintenance, MaintenanceTask, create_task};
use crate::StoreOptions;
use crate::disk::{Disk, FileName};
use crate::index::Index;
use crate::index::schema::{DROPPED_WITHHELD_PREFIX, FileUsage, get_space};
use crate::log::record::{LogFile, TangleNumber};
use crate::maintenance::compaction::{Compaction, CompactionError};
use crate::maintenance::erasure::{erase_stale_records, release_tangle};
use crate::maintenance::selection::{is_sealing_due, select_sources};
use crate::serialization::encode_value;

const MIN_EAGER_GARBAGE_BYTES: u64 = 32 << 10;
/// A process with this many commits compacts less garbage at its end, so that the next start reads a pack instead of
/// replaying the segment. A single command does not, since it would pay for that every few runs.
const MIN_LONG_RUN_COMMITS: u64 = 64;
const MIN_SHUTDOWN_GARBAGE_BYTES: u64 = 4 << 10;

#[derive(Default)]
pub(super) struct Reclamation {
    state: CompactionState,
    /// The files changed since no compaction was found due. It starts false, so that reading changes no store.
    pub is_selection_due: bool,
    is_catalog_requested: bool,
    pub catalog_bytes: u64,
    last_pack_number: u32,
    /// Files that the index does not need, and that the catalog may.
    unused_files: Vec<LogFile>,
    /// Files that the catalog does not need, and that the index needs until its next flush.
    compacted_files: Vec<LogFile>,
}

#[derive(Default)]
enum CompactionState {
    #[default]
    Idle,
    BetweenSteps(Box<Compaction>),
    InStep,
    /// The result of the step in flight must be discarded.
    Cancelled,
}

impl Reclamation {
    pub fn new(files: &[FileName], unused_files: Vec<LogFile>, catalog_bytes: u64) -> Self {
        let pack_numbers =
            files.iter().filter_map(|name| if let FileName::Pack(number) = name { Some(*number) } else { None });
        let (last_pack_number, is_catalog_requested) = (pack_numbers.max().unwrap_or(0), !unused_files.is_empty());
        Self {
            is_selection_due: is_catalog_requested,
            last_pack_number,
            is_catalog_requested,
            unused_files,
            catalog_bytes,
            ..Self::default()
        }
    }

    pub fn request_catalog(&mut self) {
        (self.is_catalog_requested, self.is_selection_due) = (true, true);
    }

    pub fn has_compacted_files(&self) -> bool {
        !self.compacted_files.is_empty()
    }

    pub fn is_compacting(&self) -> bool {
        !matches!(self.state, CompactionState::Idle)
    }

    /// Must follow any change that voids flushed extents, since a compaction may have merged them with live ones.
    pub fn cancel_compaction(&mut self, index: &mut Index) {
        match std::mem::take(&mut self.state) {
            CompactionState::Idle => {}
            CompactionState::BetweenSteps(compaction) => self.discard_compaction(&compaction, index),
            CompactionState::InStep | CompactionState::Cancelled => self.state = CompactionState::Cancelled,
        }
    }

    fn discard_compaction(&mut self, compaction: &Compaction, index: &mut Index) {
        let pack = compaction.pack.get_file();
        self.is_selection_due = true;
        if compaction.may_be_in_catalog() {
            self.unused_files.push(pack);
            self.request_catalog();
        } else {
            index.tree.retire_files(vec![pack.get_name()]);
        }
    }

    /// An index flush must follow.
    fn apply_compaction(&mut self, compaction: Compaction, index: &mut Index) {
        let Compaction { mut sources, pack, rows, moved_held_records, catalog_bytes, .. } = compaction;
        if let length @ 1.. = pack.file.get_length() as u32 {
            index.header.files.insert(pack.get_file(), FileUsage { length, ..FileUsage::default() });
        }
        for (former, (tangle, moved)) in moved_held_records {
            let held_records = index.tangles.get(&tangle).map_or(&[][..], |indexed| &indexed.held_records);
            match held_records.iter().position(|location| *location == former) {
                Some(position) => index.change_tangle(tangle).held_records[position] = moved,
                None => {
                    index.add_stale_posts(moved.file, moved.length);
                    // An erasure that began meanwhile has forced only the sources.
                    index.header.files.entry(moved.file).and_modify(|usage| usage.is_compaction_forced = true);
                }
            }
        }
        index.header.files.retain(|file, _| !sources.contains(file));
        index.tree.insert_frozen_rows(rows);
        index.blob_listings = Default::default();
        self.compacted_files.append(&mut sources);
        self.compacted_files.append(&mut self.unused_files);
        (self.catalog_bytes, self.is_catalog_requested) = (catalog_bytes, false);
        self.is_selection_due = true;
    }

    /// Schedules the removal of the files that the flushed index no longer needs.
    pub fn retire_compacted_files(&mut self, index: &mut Index) {
        if !index.tree.has_frozen_rows() {
            self.force_retirement_of_compacted_files(index);
        }
    }

    pub fn force_retirement_of_compacted_files(&mut self, index: &mut Index) {
        retire_log_files(std::mem::take(&mut self.compacted_files), index);
    }

    pub fn retire_unused_files(&mut self, index: &mut Index) {
        retire_log_files(std::mem::take(&mut self.unused_files), index);
    }
}

fn retire_log_files(files: Vec<LogFile>, index: &mut Index) {
    if !files.is_empty() {
        index.tree.retire_files(files.into_iter().map(LogFile::get_name).collect());
    }
}

impl Maintenance {
    /// Returns whether the disk may have a copy of a body or part that the index does not refer to. After a failed task,
    /// stale records do not count: `start_stale_record_erasure` zeroes them, and their compaction stays forced.
    pub fn may_have_second_copies(&self, index: &Index) -> bool {
        let reclamation = &self.reclamation;
        reclamation.is_compacting()
            || !reclamation.compacted_files.is_empty()
            || !reclamation.unused_files.is_empty()
            || !self.unremoved_files.is_empty()
            || index.tree.has_retired_files()
            || (self.backoff_commit_count == 0 && index.header.files.values().any(|usage| usage.is_compaction_forced))
    }
}

impl Index {
    /// Yields the files whose stale records may have erased bytes.
    pub(super) fn iterate_stale_files(&self) -> impl Iterator<Item = LogFile> {
        let files = self.header.files.iter();
        files.filter(|(_, usage)| usage.is_compaction_forced && usage.has_stale_posts).map(|(file, _)| *file)
    }
}

/// Creates the file whose removal lets a drop or an eviction be committed on a full disk. Without room, the store works without it.
pub(super) fn create_reserve(disk: &dyn Disk, options: &StoreOptions) {
    if disk.get_length(FileName::Reserve).is_err() {
        let contents = vec![1; options.preallocated_bytes as usize / 4];
        let _ = disk.replace_file_through(FileName::MaintenanceTemporary, FileName::Reserve, &contents);
    }
}

fn build_dropped_withheld_key(tangle: TangleNumber) -> Vec<u8> {
    [DROPPED_WITHHELD_PREFIX, &encode_value(&tangle)].concat()
}

impl Store {
    /// Zeroes the stale records of one file whose forced compaction is delayed.
    pub(super) fn start_stale_record_erasure(&mut self) -> Option<MaintenanceTask> {
        // Recovery would take zeros in the last frame for a torn write, so the last segment is sealed first.
        let last_segment = LogFile::Segment(self.index.header.end.segment);
        let file = self
            .index
            .iterate_stale_files()
            .find(|file| *file != last_segment && !self.index.zeroed_files.contains(file))?;
        // Its index may still refer to these records, so it would take the zeros for damage.
        self.maintenance.reclamation.cancel_compaction(&mut self.index);
        self.index.zeroed_files.insert(file);
        let (header, tangles) = (self.index.header.clone(), self.index.tangles.clone());
        let index = self.index.tree.get_reader().clone();
        let work = move || erase_stale_records(&index, file, &header, &tangles);
        Some(create_task(work, |_, result| result))
    }

    /// Makes the release of the dropped `tangle` remove its records at once if they may have retained bytes, which no
    /// period erases any more.
    pub(super) fn mark_dropped_withheld_bytes(&mut self, tangle: TangleNumber) {
        if self.index.tangles.get(&tangle).is_some_and(|indexed| indexed.withheld_end_index > 0) {
            self.put_value(&build_dropped_withheld_key(tangle), Vec::new());
        }
    }

    /// Counts the records of one dropped tangle as garbage.
    pub(super) fn start_release(&mut self) -> Option<MaintenanceTask> {
        let tangle =
            *self.index.header.dropped_tangles.last().filter(|_| !self.maintenance.reclamation.is_compacting())?;
        let (index, options) = (self.index.tree.get_reader().clone(), self.options.clone());
        let work =
            move || release_tangle(&index, tangle).inspect(|_| create_reserve(&*index.get_disk().disk, &options));
        Some(create_task(work, move |store, garbage| {
            let (garbage, marker_key) = (garbage?, build_dropped_withheld_key(tangle));
            let has_withheld_bytes = store.get_value(&marker_key).is_some();
            store.delete_value(&marker_key);
            let index = &mut store.index;
            let garbage_bytes: u128 = garbage.values().copied().map(u128::from).sum();
            let row_bytes =
                u128::from(index.tree.get_disk_bytes()) * garbage_bytes / u128::from(index.get_log_bytes().max(1));
            for (file, byte_count) in garbage {
                index.add_stale_posts(file, byte_count);
                index.header.files.entry(file).and_modify(|usage| usage.is_compaction_forced |= has_withheld_bytes);
            }
            index.tree.remove_space(get_space(tangle), row_bytes as u64);
            index.header.dropped_tangles.retain(|dropped| *dropped != tangle);
            store.maintenance.reclamation.is_selection_due = true;
            store.retry_writes();
            Ok(())
        }))
    }

    /// Chooses the next compaction, and requests the flush that must precede it.
    pub(super) fn plan_compaction(&mut self) {
        let max_bytes = self.maintenance.get_max_task_bytes();
        let ends_long_run = self.maintenance.is_closing && self.counters.commit_count >= MIN_LONG_RUN_COMMITS;
        let min_eager_bytes = if ends_long_run { MIN_SHUTDOWN_GARBAGE_BYTES } else { MIN_EAGER_GARBAGE_BYTES };
        let (is_writable, has_early_drop) = (self.get_write_error().is_none(), self.has_early_drop());
        let (reclamation, header, options) = (&mut self.maintenance.reclamation, &self.index.header, &self.options);
        if reclamation.is_compacting()
            || !reclamation.compacted_files.is_empty()
            || !std::mem::take(&mut reclamation.is_selection_due)
        {
            return;
        }
        // Each compaction also writes the catalog.
        let min_garbage_bytes = if options.compacts_eagerly { min_eager_bytes } else { u64::MAX };
        let min_garbage_bytes = min_garbage_bytes.min(options.flush_interval_bytes).max(2 * reclamation.catalog_bytes);
        if is_writable && is_sealing_due(header, min_garbage_bytes, options) {
            self.commits.request_sealing(header.end.segment);
        }
        // Unused files delay erasures, so the catalog that releases them does not wait for room for a pack.
        let sources = select_sources(header, max_bytes, options).filter(|_| reclamation.unused_files.is_empty());
        if has_early_drop && sources.is_some() {
            // As after a failed compaction, erasures then do not wait for it.
            self.maintenance.backoff_commit_count = COMMITS_AFTER_FAILURE;
            return;
        }
        let Some(sources) = sources.or(reclamation.is_catalog_requested.then(Vec::new)) else { return };
        let sources: Vec<_> = sources.into_iter().map(|file| (file, header.files[&file].length)).collect();
        reclamation.last_pack_number += 1;
        let compaction = Compaction::new(&sources, reclamation.last_pack_number, header.marker);
        reclamation.state = CompactionState::BetweenSteps(Box::new(compaction));
        self.maintenance.is_flush_requested = true;
    }

    pub(super) fn start_compaction_step(&mut self) -> Option<MaintenanceTask> {
        let state = &mut self.maintenance.reclamation.state;
        let CompactionState::BetweenSteps(mut compaction) = std::mem::take(state) else { return None };
        *state = CompactionState::InStep;
        let (index, header) = (self.index.tree.create_flushed_reader(), self.index.tree.get_header().to_vec());
        let work = move || (compaction.run_step(&index, &header), compaction);
        Some(create_task(work, |store, (result, compaction)| store.finish_compaction_step(compaction, result)))
    }

    fn finish_compaction_step(
        &mut self,
        compaction: Box<Compaction>,
        result: Result<bool, CompactionError>,
    ) -> io::Result<()> {
        let reclamation = &mut self.maintenance.reclamation;
        let is_cancelled = matches!(std::mem::take(&mut reclamation.state), CompactionState::Cancelled);
        match result {
            Ok(false) if !is_cancelled => reclamation.state = CompactionState::BetweenSteps(compaction),
            Ok(true) if !is_cancelled => {
                reclamation.apply_compaction(*compaction, &mut self.index);
                self.maintenance.is_flush_requested = true;
            }
            _ => reclamation.discard_compaction(&compaction, &mut self.index),
        }
        match result {
            Err(CompactionError::Io(error)) => Err(error),
            Err(CompactionError::DamagedTangle(tangle)) if !is_cancelled => {
                self.report_damaged_numbers(vec![tangle]);
                Err(io::Error::other("a compaction found a damaged record"))
            }
            _ => Ok(()),
        }
    }
}
