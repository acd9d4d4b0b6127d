//! Applies the frames that follow the index's position, and tells a torn write from damage.

use std::io;

use super::change::Change;
use super::recovery::Recovery;
use super::schema::Extent;
use crate::disk::{Disk, FileName};
use crate::log::frame::LogPosition;
use crate::log::record::{ENDS_FRAME, LogFile, STARTS_FRAME};
use crate::log::scanner::{RecordScanner, Scanned};
use crate::log::writer::{LogTail, PADDING_BYTE};

fn has_flag(scanned: Option<&Scanned>, flag: u8) -> bool {
    matches!(scanned, Some(Scanned::Record(record)) if record.flags & flag != 0)
}

fn is_complete(frame: &[Scanned]) -> bool {
    has_flag(frame.first(), STARTS_FRAME)
        && has_flag(frame.last(), ENDS_FRAME)
        && frame.iter().all(|scanned| matches!(scanned, Scanned::Record(record) if record.has_intact_slots()))
}

impl Recovery {
    pub(super) fn replay_log(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let start = self.index.header.end;
        let segments = self.lengths.range(LogFile::Segment(start.segment)..LogFile::Pack(0));
        let segments: Vec<_> = segments.map(|(file, length)| (*file, *length)).collect();
        let mut expected = start;
        for &(file, length) in &segments {
            let LogFile::Segment(segment) = file else { continue };
            let offset = if segment == start.segment { start.offset } else { 0 };
            if segment != expected.segment {
                self.report_damage(format!("{} is missing", FileName::Segment(expected.segment)));
            }
            expected = LogPosition { segment: segment + 1, offset: 0 };
            if length >= offset {
                let is_last = segments.last() == Some(&(file, length));
                self.replay_segment(disk, LogPosition { segment, offset }, length, is_last)?;
            }
        }
        if self.tail == LogTail::Absent && start.offset > 0 {
            let name = FileName::Segment(start.segment);
            self.report_damage(format!("{name} is missing or shorter than {} bytes", start.offset));
            self.index.header.end = LogPosition { segment: start.segment + 1, offset: 0 };
        }
        Ok(())
    }

    /// Reports a loss if the replayed log does not reach the segment `recorded_segment`, and continues the log after it.
    pub(super) fn check_last_segment(&mut self, recorded_segment: u32) {
        let end_segment = self.index.header.end.segment;
        if recorded_segment > end_segment || recorded_segment == end_segment && self.tail == LogTail::Absent {
            self.report_damage(format!("{} is missing", FileName::Segment(recorded_segment)));
            self.index.header.end = LogPosition { segment: recorded_segment.saturating_add(1), offset: 0 };
            self.tail = LogTail::Absent;
        }
    }

    fn replay_segment(&mut self, disk: &dyn Disk, start: LogPosition, length: u32, is_last: bool) -> io::Result<()> {
        let file = LogFile::Segment(start.segment);
        let mut scanner = RecordScanner::new(file, self.index.header.marker, start.offset..length);
        let (mut frame, mut end, mut is_torn) = (Vec::new(), start.offset, false);
        while let Some(mut scanned) = scanner.read_next(disk)? {
            if let Scanned::Record(record) = &mut scanned {
                record.correct_slots();
            }
            if let Scanned::Gap(range) = &scanned
                && is_last
                && range.end == length
            {
                // It is no successor: it may be the torn padding of the last frame.
                let tail = disk.read_to_end(file.get_name(), range.start.into())?;
                is_torn = tail.iter().any(|byte| *byte != PADDING_BYTE);
                break;
            }
            // A frame is written only after its predecessor is synced, so one with a successor was durable.
            if has_flag(frame.last(), ENDS_FRAME) || has_flag(Some(&scanned), STARTS_FRAME) {
                frame.drain(..).for_each(|scanned| end = self.apply_scanned(file, scanned));
            }
            frame.push(scanned);
        }
        let is_durable_end = |offset| self.durable_end == Some(LogPosition { offset, ..start });
        let was_durable =
            matches!(frame.last(), Some(Scanned::Record(last)) if is_durable_end(last.location.get_end()));
        if !is_last || was_durable || is_complete(&frame) {
            frame.drain(..).for_each(|scanned| end = self.apply_scanned(file, scanned));
        }
        is_torn |= !frame.is_empty();
        self.tail = if is_torn { LogTail::Torn(length - end) } else { LogTail::Padding(length - end) };
        self.report.replayed_bytes += u64::from(end - start.offset);
        self.index.set_end(LogPosition { offset: end, ..start });
        Ok(())
    }

    /// Returns the offset after `scanned`.
    fn apply_scanned(&mut self, file: LogFile, scanned: Scanned) -> u32 {
        match scanned {
            Scanned::Record(record) => {
                if record.is_corrected {
                    self.problems.push(format!(
                        "{file} has correctable damage in the record at offset {}",
                        record.location.offset
                    ));
                    self.index.header.files.entry(file).or_default().is_compaction_forced = true;
                }
                self.has_unconfirmed_posts =
                    record.has_posts() || self.has_unconfirmed_posts && record.flags & STARTS_FRAME == 0;
                let is_suspect = record.is_corrected || !record.has_intact_slots();
                self.suspect_extents.extend(Extent::from_record(&record).filter(|_| is_suspect));
                self.index.apply_change(Change::from_record(&record));
                record.location.get_end()
            }
            Scanned::Gap(range) => {
                self.report_damage(format!("{file} has damaged records from offset {} to {}", range.start, range.end));
                self.index.header.files.entry(file).or_default().is_compaction_forced = true;
                range.end
            }
        }
    }
}
