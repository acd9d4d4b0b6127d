//! What the store gives up on a full disk, so that commits and erasures can go on.

use std::io;

use tangle_core::TangleId;

use super::Store;
use super::maintenance::{MaintenanceTask, create_task};
use crate::disk::{FileName, TreeName};

impl Store {
    /// Returns about how much space [`drop_tangle`](Self::drop_tangle) frees or saves.
    pub fn count_occupied_bytes(&self, tangle: &TangleId) -> u64 {
        let number = self.tangles.get(tangle).and_then(|state| state.number);
        self.get_stored_bytes(tangle) + number.map_or(0, |number| self.commits.count_queued_bytes(number) as u64)
    }

    /// Counts the entries of `tangle` that others must have before [`drop_tangle`](Self::drop_tangle). Those in a commit
    /// that has failed on a full disk were never acknowledged.
    pub fn count_accepted_entries(&self, tangle: &TangleId) -> u32 {
        if self.is_disk_full() { self.get_committed_log(tangle).len() } else { self.get_uncommitted_count(tangle) }
    }

    /// Takes all of `tangle` out of a commit that has failed on a device's full disk. Its drop must follow. Returns false
    /// if that is not possible now.
    pub(super) fn discard_uncommitted_writes(&mut self, tangle: &TangleId) -> bool {
        let Some(number) = self.tangles.get(tangle).filter(|state| state.ingest.is_none()).and_then(|it| it.number)
        else {
            return false;
        };
        let is_discarded = self.own_identity.is_some()
            && self.is_disk_full()
            && !self.copies.has_unsaved_posts(tangle)
            && !self.content.early_erasures.is_in_progress()
            && self.commits.discard_tangle(tangle, number);
        if is_discarded {
            self.content.pending_blobs.discard_tangle(number);
            self.discard_uncommitted_erasures(number);
        }
        is_discarded
    }

    /// Removes the files that an erasure waits for, if the index or the catalog that would release them has no room. The
    /// catalog then stands in for the index until the next flush, or the index for the catalog until the next one is written.
    pub(super) fn start_forced_removal(&mut self) -> Option<MaintenanceTask> {
        if !self.maintenance.lacks_space || !self.is_erasing() {
            return None;
        }
        self.maintenance.reclamation.retire_unused_files(&mut self.index);
        let disk = self.maintenance.reclamation.has_compacted_files().then(|| self.disk.clone())?;
        let work = move || match disk.remove_file(FileName::Manifest(TreeName::Index)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => disk.sync_directory(),
        };
        self.maintenance.lacks_space = false;
        Some(create_task(work, |store, result| {
            result?;
            store.maintenance.reclamation.force_retirement_of_compacted_files(&mut store.index);
            // The removal makes room for the flush.
            store.maintenance.backoff_commit_count = 0;
            Ok(())
        }))
    }
}
