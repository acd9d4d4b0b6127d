//! Drives passes over all records, bodies and parts: a relay's on a timer, and a device's once after damage.

use super::Store;
use super::maintenance::{MaintenanceTask, create_task};
use crate::disk::FileName;
use crate::index::catalog::Catalog;
use crate::maintenance::scrub::{MAX_SCRUB_STEP_TANGLES, ScrubCursor, scrub_records};
use crate::serialization::encode_value;

/// The unsynced value with the [`ScrubCursor`] of the demand scan. It is empty once that has ended.
const DEMAND_SCAN_KEY: &[u8] = b"\xffdemand-scan";

#[derive(Default)]
pub(super) struct Scrub {
    cursor: ScrubCursor,
    state: ScrubState,
    /// Where the last step of the demand scan ended, with `None` for the end. It is stored after that step's demands.
    scanned_end: Option<Option<ScrubCursor>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum ScrubState {
    #[default]
    Waiting,
    StepDue,
    PassComplete,
}

impl Store {
    /// Lets the store check the checksums of its next megabyte of records, bodies and parts, and returns false once at the end of each
    /// pass. Calling it on a timer finds damage in tangles that nobody reads.
    pub fn continue_scrub(&mut self) -> bool {
        let continues = self.maintenance.scrub.state != ScrubState::PassComplete;
        self.maintenance.scrub.state = if continues { ScrubState::StepDue } else { ScrubState::Waiting };
        continues
    }

    pub(super) fn start_scrub_step(&mut self) -> Option<MaintenanceTask> {
        let scrub = Some(&mut self.maintenance.scrub).filter(|scrub| scrub.state == ScrubState::StepDue)?;
        scrub.state = ScrubState::Waiting;
        Some(self.create_scrub_task(self.maintenance.scrub.cursor, |store, next_cursor| {
            let scrub = &mut store.maintenance.scrub;
            scrub.cursor = next_cursor.unwrap_or_default();
            if next_cursor.is_none() {
                scrub.state = ScrubState::PassComplete;
            }
        }))
    }

    /// Makes a device demand every part that a stored header needs and the store lacks. A lost record of parts leaves no gap
    /// in any log, so this follows any damage and any rebuild of the index. The pass continues after a restart.
    pub(super) fn request_demand_scan(&mut self) {
        if self.own_identity.is_some() {
            self.copies.list_tangles().iter().for_each(|tangle| self.copies.request_part_check(tangle));
            self.unsynced.put_value(DEMAND_SCAN_KEY, encode_value(&ScrubCursor::default()));
            self.unsynced.request_sync();
            self.maintenance.scrub.scanned_end = None;
        }
    }

    pub(super) fn start_demand_scan_step(&mut self) -> Option<MaintenanceTask> {
        self.unsynced.get_value(DEMAND_SCAN_KEY).filter(|cursor| !cursor.is_empty())?;
        if self.has_uncommitted_writes() || !self.blob_faults.lock().lost_blobs.is_empty() {
            return None;
        }
        if let Some(end) = self.maintenance.scrub.scanned_end.take() {
            self.unsynced.put_value(DEMAND_SCAN_KEY, end.as_ref().map(encode_value).unwrap_or_default());
        }
        let cursor = self.unsynced.get_value(DEMAND_SCAN_KEY).filter(|_| !self.maintenance.is_closing)?;
        let cursor = postcard::from_bytes(cursor).ok()?;
        Some(self.create_scrub_task(cursor, |store, end| store.maintenance.scrub.scanned_end = Some(end)))
    }

    /// `finish` gets the cursor of the next step, or `None` at the end of the pass.
    fn create_scrub_task(&self, cursor: ScrubCursor, finish: fn(&mut Self, Option<ScrubCursor>)) -> MaintenanceTask {
        let (disk, marker) = (self.disk.clone(), self.index.header.marker);
        let numbers = self.index.tangles.iterate_from(cursor.tangle).map(|(number, _)| number);
        let readers: Vec<_> =
            numbers.filter_map(|number| self.create_checking_reader(number)).take(MAX_SCRUB_STEP_TANGLES).collect();
        let last_tangle = self.index.tangles.keys().next_back();
        let work = move || {
            let (cursor, damaged_tangles) = scrub_records(&readers, cursor);
            let check_catalog = || Catalog::read_file(&*disk, marker).map(|catalog| catalog.is_intact);
            (cursor, damaged_tangles, (readers.is_empty() || Some(cursor.tangle) > last_tangle).then(check_catalog))
        };
        create_task(work, move |store, (cursor, damaged_tangles, catalog_check)| {
            store.report_damaged_numbers(damaged_tangles);
            finish(store, catalog_check.is_none().then_some(cursor));
            if catalog_check.is_some_and(|is_intact| !is_intact.unwrap_or(false)) {
                tracing::error!(file = %FileName::Catalog, "a file is damaged or unreadable; writing it again");
                store.maintenance.reclamation.request_catalog();
            }
            Ok(())
        })
    }
}
