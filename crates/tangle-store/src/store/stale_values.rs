//! Removes replaced values from the index and the catalog, after one had the body of an incomplete post.
//!
//! An erasure would miss those copies, and ordinary merges may never reach the oldest run.

use super::Store;
use super::values::Values;
use crate::index::schema::STALE_VALUES_KEY;

#[derive(Clone, Copy, Default)]
pub(super) enum StaleValueRemoval {
    #[default]
    Idle,
    Flushing,
    Merging,
}

impl StaleValueRemoval {
    /// Starts the removal after the next commit. A restart resumes it.
    pub fn request_removal(&mut self, values: &mut Values) {
        // The deletion makes an existing value uncommitted, so that no flush precedes that commit.
        values.delete_value(STALE_VALUES_KEY);
        values.put_value(STALE_VALUES_KEY, Vec::new());
        *self = Self::Idle;
    }
}

impl Store {
    /// No maintenance task may be in flight.
    pub(super) fn advance_stale_value_removal(&mut self) {
        if !self.index.values.contains_key(STALE_VALUES_KEY) || self.is_value_uncommitted(STALE_VALUES_KEY) {
            return;
        }
        let (maintenance, index) = (&mut self.maintenance, &mut self.index);
        match maintenance.stale_value_removal {
            StaleValueRemoval::Idle => {
                (maintenance.is_flush_requested, maintenance.stale_value_removal) = (true, StaleValueRemoval::Flushing);
            }
            StaleValueRemoval::Flushing if !maintenance.is_flush_requested && !index.is_flush_pending() => {
                index.tree.request_full_merge();
                maintenance.stale_value_removal = StaleValueRemoval::Merging;
            }
            StaleValueRemoval::Merging if !index.tree.is_full_merge_pending() && !index.tree.has_retired_files() => {
                // Writing the catalog also makes the removal of the runs durable.
                maintenance.reclamation.request_catalog();
                maintenance.stale_value_removal = StaleValueRemoval::Idle;
                self.delete_value(STALE_VALUES_KEY);
            }
            StaleValueRemoval::Flushing | StaleValueRemoval::Merging => {}
        }
    }
}
