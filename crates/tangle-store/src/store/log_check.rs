//! Checks every record of the log, including those that no read visits because the index has their result.

use std::sync::Arc;

use super::Store;
use crate::Result;
use crate::disk::{Disk, is_data_loss};
use crate::log::record::{LogFile, Marker};
use crate::log::scanner::{RecordScanner, Scanned};

/// A pass over the segments and packs that were durable at its creation. It can run on any thread.
pub struct LogCheck {
    disk: Arc<dyn Disk>,
    marker: Marker,
    /// The remaining files, the next one last.
    scanners: Vec<(LogFile, RecordScanner)>,
    damaged_files: Vec<LogFile>,
}

impl LogCheck {
    /// Checks one record, which may block. Returns false once the pass is complete.
    pub fn check_next_record(&mut self) -> Result<bool> {
        let Some((file, scanner)) = self.scanners.last_mut() else { return Ok(false) };
        let result = scanner.read_next(&*self.disk);
        match result.map(|scanned| scanned.map(|scanned| is_intact(scanned, self.marker))) {
            Ok(Some(true)) => return Ok(true),
            Ok(None) => {}
            Err(error) if !is_data_loss(&error) => return Err(error.into()),
            Ok(Some(false)) | Err(_) => self.damaged_files.push(*file),
        }
        self.scanners.pop();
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
        LogCheck { disk: self.disk.clone(), marker, scanners, damaged_files: Vec::new() }
    }

    /// Schedules the compaction of each file in which `check` found damage, and returns whether there is one.
    pub fn finish_log_check(&mut self, check: LogCheck) -> bool {
        let mut has_damage = false;
        for file in check.damaged_files {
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
