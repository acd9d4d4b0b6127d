//! Checks every record of the log, including those that no read visits, and then every post's ID and parts.

use std::sync::Arc;

use super::Store;
use crate::Result;
use crate::blob_faults::{BlobFaults, SharedBlobFaults};
use crate::copies;
use crate::disk::{Disk, is_data_loss};
use crate::log::record::{Location, LogFile, Marker, TangleNumber};
use crate::log::scanner::{RecordScanner, Scanned};
use crate::reader::TangleReader;
use crate::salvage::RecordState;

/// A pass over the segments and packs that were durable at its creation. It can run on any thread.
pub struct LogCheck {
    disk: Arc<dyn Disk>,
    marker: Marker,
    /// The remaining files, the next one last.
    scanners: Vec<(LogFile, RecordScanner)>,
    remaining_tangles: Vec<TangleReader>,
    copies: Vec<copies::Location>,
    report: LogReport,
}

/// What a [`LogCheck`] has found.
#[derive(Clone, Default)]
pub struct LogReport {
    pub post_count: u64,
    damaged_files: Vec<LogFile>,
    damaged_tangles: Vec<TangleNumber>,
    /// One of each tangle's held records is damaged, unless a compaction or a rewrite has replaced them since.
    damaged_held_records: Vec<(TangleNumber, Vec<Location>)>,
    blob_faults: SharedBlobFaults,
    /// They may also have been released during the check, or torn by a power loss.
    unreadable_copies: Vec<copies::Location>,
}

impl LogCheck {
    /// Reads the whole log.
    pub fn run(mut self) -> Result<LogReport> {
        while self.run_step()? {}
        for (key, range) in self.copies {
            if copies::file::read_payload(&*self.disk, key, &range)?.is_none() {
                self.report.unreadable_copies.push((key, range));
            }
        }
        Ok(self.report)
    }

    /// Checks one record or one tangle, which may block. Returns false once the pass is complete.
    fn run_step(&mut self) -> Result<bool> {
        let Some((file, scanner)) = self.scanners.last_mut() else { return self.check_next_tangle() };
        let result = scanner.read_next(&*self.disk);
        match result.map(|scanned| scanned.map(|scanned| is_intact(scanned, self.marker))) {
            Ok(Some(true)) => return Ok(true),
            Ok(None) => {}
            Err(error) if !is_data_loss(&error) => return Err(error.into()),
            Ok(Some(false)) | Err(_) => self.report.damaged_files.push(*file),
        }
        self.scanners.pop();
        Ok(true)
    }

    fn check_next_tangle(&mut self) -> Result<bool> {
        let Some(reader) = self.remaining_tangles.pop() else { return Ok(false) };
        let (reader, mut intact_count) = (TangleReader { faults: self.report.blob_faults.clone(), ..reader }, 0);
        reader.scan_posts_and_parts(|extent, _, state| {
            intact_count += if state == RecordState::Intact { extent.count } else { 0 };
        })?;
        self.report.post_count += u64::from(reader.indexed.count);
        if intact_count < reader.indexed.count {
            self.report.damaged_tangles.push(reader.number);
        } else if reader.read_held()?.is_damaged {
            self.report.damaged_held_records.push((reader.number, reader.indexed.held_records));
        }
        Ok(true)
    }
}

/// A slot counts as damaged only if one byte explains its checksum, since a partly erased slot fails it too.
fn is_intact(scanned: Scanned, marker: Marker) -> bool {
    let Scanned::Record(mut record) = scanned else { return false };
    record.correct_slots();
    // No checksum covers the marker.
    !record.is_corrected && record.get_marker() == marker
}

impl Store {
    pub fn start_log_check(&self) -> LogCheck {
        let marker = self.index.header.marker;
        let files = self.index.header.files.iter().rev();
        let scanners = files.map(|(&file, usage)| (file, RecordScanner::new(file, marker, 0..usage.length))).collect();
        LogCheck {
            disk: self.disk.clone(),
            marker,
            scanners,
            copies: self
                .copies
                .list_tangles()
                .into_iter()
                .flat_map(|tangle| self.copies.iterate_tangle_records(tangle))
                .collect(),
            remaining_tangles: self
                .index
                .tangles
                .keys()
                .filter_map(|number| self.create_checking_reader(number))
                .collect(),
            report: LogReport::default(),
        }
    }

    /// Schedules the repair of each file and tangle that `report` names, and returns whether there is one.
    pub fn finish_log_check(&mut self, report: LogReport) -> bool {
        report.unreadable_copies.into_iter().for_each(|location| self.copies.replace_record(location));
        let held = report.damaged_held_records.into_iter().filter_map(|(number, records)| {
            (self.index.tangles.get(&number)?.held_records == records).then_some(number)
        });
        let tangles =
            Vec::from_iter(held.chain(report.damaged_tangles).filter_map(|number| self.find_tangle_id(number)));
        tangles.iter().for_each(|tangle| _ = self.report_damage(tangle));
        let BlobFaults { corrections, lost_blobs, damaged_files } = std::mem::take(&mut *report.blob_faults.lock());
        // A lost blob without a damaged file may have been erased during the check.
        let mut has_damage = !tangles.is_empty() || !corrections.is_empty() || !damaged_files.is_empty();
        let faults = &mut *self.blob_faults.lock();
        faults.corrections.extend(corrections);
        faults.lost_blobs.extend(lost_blobs);
        faults.damaged_files.extend(damaged_files);
        for file in report.damaged_files {
            // A compaction may have removed the file during the check.
            let Some(usage) = self.index.header.files.get_mut(&file) else { continue };
            tracing::error!(%file, "a file has a damaged record; rewriting it");
            (usage.is_compaction_forced, has_damage) = (true, true);
            self.counters.damage_count += 1;
        }
        self.maintenance.reclamation.is_selection_due |= has_damage;
        self.maintenance.is_flush_requested |= has_damage;
        has_damage
    }
}
