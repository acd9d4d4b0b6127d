//! Opens and closes a store.

use std::sync::Arc;

use tangle_core::Checkpoint;

use super::commit_queue::CommitQueue;
use super::content::Content;
use super::reclamation::{Reclamation, create_reserve};
use super::rows::RowStore;
use super::{Store, TangleState};
use crate::copies::Copies;
use crate::disk::{Disk, FileName, MonitoredDisk, TreeName};
use crate::format::prepare_store;
use crate::index::catalog::Catalog;
use crate::index::recovery::Recovery;
use crate::index::schema::IndexedTangle;
use crate::limits::ROW_VERSION;
use crate::log::last_segment::{find_recorded_segment, record_last_segment};
use crate::log::record::{LogFile, Marker};
use crate::log::writer::{LogTail, LogWriter};
use crate::migration::is_migrated_file;
use crate::tree::{DamagedRows, Tree};
use crate::unsynced::UnsyncedValues;
use crate::verification::VerificationQueue;
use crate::{OpenReport, Result, StoreError, StoreOptions, StoreStatistics};

/// A larger catalog is checked only by scrubbing.
const MAX_CHECKED_CATALOG_BYTES: u64 = 256 << 10;
/// Keeps sequence numbers below 2^53, which JSON readers represent exactly, for 8 million restarts.
const MAX_SEQUENCE_GAP: u64 = 1 << 30;

impl Store {
    /// Opens the store on `disk`: creates it if the disk is empty, migrates an older format, and recovers after a crash.
    pub fn open(disk: Arc<dyn Disk>, options: StoreOptions) -> Result<Self> {
        let result = Self::recover(disk.clone(), options.clone(), None);
        // Recovery also reads parts of the index that loading it does not check.
        let damage = if let Err(StoreError::Io(error)) = &result { DamagedRows::find_in(error) } else { None };
        match damage.filter(|damage| matches!(damage.file, FileName::Run(TreeName::Index, _))) {
            Some(damage) => Self::recover(disk, options, Some(damage.to_string())),
            None => result,
        }
    }

    /// With an `index_problem`, it rebuilds the log's index.
    fn recover(disk: Arc<dyn Disk>, options: StoreOptions, index_problem: Option<String>) -> Result<Self> {
        let monitored_disk = Arc::new(MonitoredDisk::new(disk));
        let disk: Arc<dyn Disk> = monitored_disk.clone();
        let (was_empty, files) = (prepare_store(&disk)?, disk.list_files()?);
        let recovery = Recovery::read_disk(&disk, &files, &options, index_problem)?;
        let mut unused_files = recovery.list_unused_files();
        let Recovery {
            index,
            report,
            tail,
            is_rebuilt,
            has_unconfirmed_posts,
            indexed_sequence,
            problems,
            suspect_extents,
            ..
        } = recovery;
        problems.iter().for_each(|problem| tracing::error!(problem, "found damage in the store"));
        let header = &index.header;
        if tail != LogTail::Absent {
            // An interrupted process may have left its last frame in the page cache.
            disk.sync_file(FileName::Segment(header.end.segment))?;
            if find_recorded_segment(&files) < Some(header.end.segment) {
                record_last_segment(&*disk, header.end.segment);
            }
        }
        let is_migrated = |name: &FileName| is_migrated_file(*name, header.first_segment);
        files.iter().copied().filter(is_migrated).try_for_each(|name| disk.remove_file(name))?;
        unused_files.retain(|file| !is_migrated(&file.get_name()));
        remove_unfinished_packs(&*disk, header.marker, &mut unused_files)?;
        create_reserve(&*disk, &options);

        let get_state = |number, indexed: &IndexedTangle| {
            let checkpoint = indexed.digest.map(|digest| Checkpoint { count: indexed.count, digest });
            Some((indexed.id?, TangleState { number: Some(number), checkpoint, ..TangleState::default() }))
        };
        let has_cursors = options.tracks_arrivals && header.last_sequence > 0;
        let sequence_gap = if has_cursors { u64::from_le_bytes(disk.generate_marker()) % MAX_SEQUENCE_GAP } else { 0 };
        let mut store = Self {
            unsynced: UnsyncedValues::load(&*disk)?,
            copies: Copies::load(&*disk)?,
            rows: RowStore::new(Tree::open(
                disk.clone(),
                &files,
                options.get_tree_options(TreeName::Rows, ROW_VERSION),
            )?),
            writer: Some(LogWriter::new(header.end, header.marker, tail, &options)),
            tangles: index.tangles.iter().filter_map(|(number, indexed)| get_state(number, indexed)).collect(),
            next_tangle_number: header.next_tangle_number,
            graph_cache: Default::default(),
            loads: Default::default(),
            steps: Default::default(),
            ready_tasks: Default::default(),
            verification: VerificationQueue::new(options.verification_concurrency, &header.marker),
            submitted_bytes: 0,
            submission_count: 0,
            commits: CommitQueue::new(header.last_sequence, sequence_gap),
            content: Content::new(&index, &options),
            maintenance: Default::default(),
            damaged_tangles: Default::default(),
            lost_posts: Default::default(),
            lost_sequences: None,
            blob_faults: Default::default(),
            unprocessed: None,
            untracked_tangles: None,
            revocation_scan: None,
            events: Default::default(),
            own_identity: index.get_own_identity(),
            open_report: OpenReport { was_empty, ..report },
            counters: StoreStatistics { damage_count: problems.len() as u64, ..StoreStatistics::default() },
            disk,
            monitored_disk,
            index,
            options,
        };
        let catalog_bytes = store.disk.get_length(FileName::Catalog).unwrap_or(0);
        store.maintenance.reclamation = Reclamation::new(&files, unused_files, catalog_bytes);
        store.maintenance.is_flush_requested =
            is_rebuilt && !was_empty || has_unconfirmed_posts && store.options.confirms_commits;
        store.maintenance.reclamation.is_selection_due |=
            is_rebuilt || store.index.header.files.values().any(|usage| usage.is_compaction_forced);
        let catalog = (catalog_bytes <= MAX_CHECKED_CATALOG_BYTES)
            .then(|| Catalog::read_file(&*store.disk, store.index.header.marker))
            .transpose()?;
        let is_catalog_damaged = catalog.as_ref().is_some_and(|catalog| !catalog.is_intact);
        if is_catalog_damaged {
            tracing::error!(file = %FileName::Catalog, "a file is missing or damaged; writing it again");
            store.counters.damage_count += 1;
        }
        if is_catalog_damaged || !problems.is_empty() || catalog.is_some_and(|catalog| catalog.needs_upgrade()) {
            store.maintenance.reclamation.request_catalog();
        }
        if store.open_report.may_have_lost_data() {
            // A torn frame is the last one.
            store.record_sequence_loss(if store.open_report.is_damaged {
                indexed_sequence
            } else {
                store.get_last_sequence()
            });
        }
        store.load_row_spaces()?;
        store.load_lost_posts();
        let (partial_losses, whole_losses): (Vec<_>, Vec<_>) =
            store.list_unindexed_losses()?.into_iter().partition(|(tangle, _)| store.contains_tangle(tangle));
        partial_losses.into_iter().for_each(|(tangle, sequences)| store.await_unindexed_posts(&tangle, sequences));
        store.repair_recovered_tangles(suspect_extents)?;
        // These have no log that a repair could read.
        whole_losses.into_iter().for_each(|(tangle, sequences)| store.await_unindexed_posts(&tangle, sequences));
        if store.open_report.is_damaged {
            store.restore_lost_tangles()?;
        }
        // A damaged record may have been a marker or a retention period.
        if is_rebuilt || store.open_report.is_damaged {
            store.reapply_all_changes();
            store.request_demand_scan();
        } else {
            let with_merges = store.index.tangles.values().filter(|indexed| indexed.merge_end_index > 0);
            Vec::from_iter(with_merges.filter_map(|indexed| indexed.id))
                .iter()
                .for_each(|tangle| store.schedule_changes(tangle));
        }
        store.cancel_interrupted_requests();
        Ok(store)
    }

    /// Commits what is pending and records a clean shutdown. No job may be in flight.
    pub fn close(mut self) -> Result<()> {
        self.start_shutdown();
        self.commit_deferred_values();
        self.run_until_idle()?;
        if self.writer.is_some() {
            self.write_all_graphs();
            self.request_shutdown_writes();
            self.run_until_idle()?;
        }
        if let Some(mut writer) = self.writer.take().filter(|_| self.counters.commit_count > 0) {
            writer.arrival_ids.stored_arrivals =
                Some(self.get_stored_arrivals()).filter(|stored| stored.last_sequence > 0);
            // An error only leaves the file larger.
            let _ = writer.arrival_ids.prune_records(&*self.disk, &[]);
            writer.remove_padding(&*self.disk)?;
        }
        self.sync_unsynced_values();
        Ok(self.unsynced.start_write(&self.disk).map_or(Ok(()), |write| write.run())?)
    }
}

/// Removes the packs among `unused_files` that the catalog does not need. One may have left no room for a new catalog.
fn remove_unfinished_packs(disk: &dyn Disk, marker: Marker, unused_files: &mut Vec<LogFile>) -> Result<()> {
    let is_pack = |file: &LogFile| matches!(file, LogFile::Pack(_));
    if unused_files.iter().any(is_pack) {
        // An interrupted process may have replaced the catalog without making that durable.
        disk.sync_directory()?;
        let catalog = Catalog::read_file(disk, marker)?;
        unused_files.retain(|file| {
            !is_pack(file) || catalog.may_need_file(*file) || disk.remove_file(file.get_name()).is_err()
        });
    }
    Ok(())
}
