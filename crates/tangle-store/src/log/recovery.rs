//! Rebuilds the index from the snapshot and the end of the log. Only `finish_recovery` writes.

use std::io;
use std::ops::Range;

use bytes::Bytes;

use super::frame::{LogPosition, MARKER_BYTES, Marker, check_frame, decode_changes};
use super::index::Index;
use super::record::{RecordKind, TangleNumber};
use super::snapshot::{SNAPSHOT_FILES, decode_snapshot};
use crate::disk::{Disk, FileName, read_if_intact};
use crate::limits::FORMAT_VERSION;
use crate::{OpenReport, Result, StoreError};

const FORMAT_PREFIX: &str = "tangle-store ";

#[derive(Default)]
pub(crate) struct Recovery {
    pub index: Index,
    pub report: OpenReport,
    /// The marker of the last segment, if frames may be appended to it.
    pub marker: Option<Marker>,
    /// The zeros after the last frame, if nothing else follows it.
    pub padding_bytes: usize,
    pub snapshot_bytes: u64,
    /// Descriptions of everything that was found damaged, including what redundancy made up for.
    pub problems: Vec<String>,
    /// The entries in damaged frames, by tangle. Their payloads have not been checked.
    pub suspect_entries: Vec<(TangleNumber, Range<u32>)>,
}

pub(crate) fn write_format_file(disk: &dyn Disk) -> io::Result<()> {
    disk.replace_file(FileName::Format, format!("{FORMAT_PREFIX}{FORMAT_VERSION}\n").as_bytes())?;
    disk.sync_directory()
}

pub(crate) fn check_format_file(disk: &dyn Disk) -> Result<()> {
    let contents = read_if_intact(disk, FileName::Format, 0)?.unwrap_or_default();
    let version = str::from_utf8(&contents).ok().and_then(|text| text.trim().strip_prefix(FORMAT_PREFIX)?.parse().ok());
    match version {
        Some(FORMAT_VERSION) => Ok(()),
        Some(found) => Err(StoreError::UnsupportedVersion { found, supported: FORMAT_VERSION }),
        None => Err(StoreError::NotAStore),
    }
}

impl Recovery {
    pub fn read_disk(disk: &dyn Disk, tracks_arrivals: bool) -> Result<Self> {
        let files = disk.list_files()?;
        let mut recovery = Self::default();
        recovery.index.arrivals = tracks_arrivals.then(Vec::new);
        if files.iter().all(|name| *name == FileName::Temporary) {
            recovery.report.was_empty = true;
            return Ok(recovery);
        }
        check_format_file(disk)?;
        recovery.load_snapshot(disk, &files, tracks_arrivals)?;

        let mut last_segment = recovery.index.end.segment;
        for name in files {
            if let FileName::Segment(segment) = name {
                recovery.index.segments.entry(segment).or_default().length = disk.get_length(name)?;
                last_segment = last_segment.max(segment);
            }
        }
        let start = recovery.index.end;
        for segment in start.segment.max(1)..=last_segment {
            let offset = if segment == start.segment { start.offset } else { MARKER_BYTES as u32 };
            recovery.replay_segment(disk, LogPosition { segment, offset }, segment == last_segment)?;
        }
        recovery.remove_unnamed_tangles();
        Ok(recovery)
    }

    /// Makes durable what an interrupted process left in the page cache. The next commit removes a torn tail.
    pub fn finish_recovery(&self, disk: &dyn Disk) -> io::Result<()> {
        if self.report.was_empty {
            return write_format_file(disk);
        }
        if self.marker.is_some() {
            disk.sync_file(FileName::Segment(self.index.end.segment))?;
        }
        disk.sync_directory()
    }

    fn report_damage(&mut self, problem: String) {
        self.report.is_damaged = true;
        self.problems.push(problem);
    }

    fn load_snapshot(&mut self, disk: &dyn Disk, files: &[FileName], tracks_arrivals: bool) -> io::Result<()> {
        for name in SNAPSHOT_FILES.into_iter().filter(|name| files.contains(name)) {
            let snapshot = read_if_intact(disk, name, 0)?.unwrap_or_default();
            if let Some(index) = decode_snapshot(&snapshot, tracks_arrivals) {
                (self.index, self.snapshot_bytes) = (index, snapshot.len() as u64);
                break;
            }
            // If no copy is intact the whole log is replayed, and deleted segments are reported as missing.
            self.problems.push(format!("{name} fails its checksum"));
        }
        Ok(())
    }

    fn replay_segment(&mut self, disk: &dyn Disk, start: LogPosition, is_last: bool) -> io::Result<()> {
        let name = FileName::Segment(start.segment);
        (self.index.end, self.marker) = (start, None);
        let Some(bytes) = read_if_intact(disk, name, start.offset.into())?.map(Bytes::from) else {
            self.report_damage(format!("{name} is missing or shorter than {} bytes", start.offset));
            return Ok(());
        };
        let mut marker = Marker::default();
        disk.read_at(name, 0, &mut marker)?;
        let get_position = |offset: usize| LogPosition { segment: start.segment, offset: start.offset + offset as u32 };

        let mut offset = 0;
        while offset < bytes.len() {
            if is_last && bytes[offset..].iter().all(|byte| *byte == 0) {
                self.padding_bytes = bytes.len() - offset;
                break;
            }
            let frame_length = check_frame(&bytes[offset..], get_position(offset));
            let end = match frame_length {
                Some(length) => offset + length,
                None => {
                    // A frame is written only after its predecessor is synced, so a later frame proves damage.
                    let next_frame = (offset + 1..bytes.len()).find(|&next| {
                        bytes[next..].starts_with(&marker) && check_frame(&bytes[next..], get_position(next)).is_some()
                    });
                    if next_frame.is_none() && is_last {
                        self.report.torn_bytes = (bytes.len() - offset) as u64;
                        break;
                    }
                    self.report_damage(format!("{name} has a damaged frame at offset {}", get_position(offset).offset));
                    next_frame.unwrap_or(bytes.len())
                }
            };
            for change in decode_changes(bytes.slice(offset..end), get_position(offset)) {
                if let (None, &RecordKind::Entries { tangle, first_index, count }) = (frame_length, &change.kind) {
                    self.suspect_entries.push((tangle, first_index..first_index + count));
                }
                self.index.apply_change(change);
            }
            offset = end;
        }
        self.index.set_end(get_position(offset));
        self.report.replayed_bytes += offset as u64;
        self.marker = Some(marker);
        Ok(())
    }

    fn remove_unnamed_tangles(&mut self) {
        let tangles = self.index.tangles.iter();
        let unnamed: Vec<_> = tangles.filter(|(_, tangle)| tangle.id.is_none()).map(|(number, _)| *number).collect();
        for number in unnamed {
            self.report_damage(format!("the ID of tangle number {} is lost", number.0));
            self.index.remove_tangle(number);
        }
    }
}
