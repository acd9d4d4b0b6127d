//! Appends frames to the log.

use std::io;

use super::frame::{FrameBuilder, LogPosition, MARKER_BYTES, Marker};
use super::index::Change;
use super::recovery::Recovery;
use crate::StoreOptions;
use crate::disk::{Disk, FileName};

/// Padding writes its range twice, which pays only if several frames fit into it.
const MIN_FRAMES_PER_PADDING: usize = 4;

/// What stays of a discarded tail until a frame overwrites it, so that a crash before that frame cannot hide the loss.
const TAIL_STUB: &[u8] = &[0xff];

/// The end of the log. At most one frame past `position` is ever unsynced, and only in the last segment: recovery
/// relies on this to tell a torn write from damage.
#[derive(Debug)]
pub(crate) struct LogWriter {
    position: LogPosition,
    /// `None` if the next frame starts a new segment.
    marker: Option<Marker>,
    segment_bytes: u32,
    preallocated_bytes: u32,
    /// The zeros that follow `position` in its segment. A sealed segment has none.
    padding_bytes: usize,
    /// The segment must be truncated, since a failed write may have left bytes past `position`.
    has_dirty_tail: bool,
    /// Recovery discarded the bytes past `position`, and no frame is durable since.
    keeps_tail_stub: bool,
}

impl LogWriter {
    pub fn new(recovery: &Recovery, options: &StoreOptions) -> Self {
        let is_torn = recovery.report.torn_bytes > 0;
        Self {
            position: recovery.index.end,
            marker: recovery.marker,
            segment_bytes: options.segment_bytes,
            preallocated_bytes: options.preallocated_bytes,
            padding_bytes: recovery.padding_bytes,
            has_dirty_tail: is_torn,
            keeps_tail_stub: is_torn,
        }
    }

    pub fn get_position(&self) -> LogPosition {
        self.position
    }

    /// Makes the next frame start a new segment.
    pub fn seal_segment(&mut self) {
        self.marker = None;
    }

    /// Writes and syncs a frame. After an error nothing of it is durable, and it may be appended again.
    pub fn append_frame(&mut self, disk: &dyn Disk, frame: FrameBuilder) -> io::Result<Vec<Change>> {
        self.remove_dirty_tail(disk)?;
        let marker = match self.marker {
            Some(marker) if self.position.offset < self.segment_bytes || self.keeps_tail_stub => marker,
            _ => self.start_segment(disk)?,
        };
        let (bytes, changes) = frame.finish(marker, self.position);
        let end =
            u32::try_from(self.position.offset as usize + bytes.len()).map_err(|_| io::ErrorKind::FileTooLarge)?;
        let name = FileName::Segment(self.position.segment);
        if let Err(error) = self.write_frame(disk, name, &bytes).and_then(|()| disk.sync_file(name)) {
            // After a failed fsync the page cache may hold data that the disk lacks, which a second fsync would not
            // write. Remove it now, in case the process restarts; if that fails, the next append repeats it.
            self.has_dirty_tail = true;
            let _ = self.remove_dirty_tail(disk);
            return Err(error);
        }
        (self.position.offset, self.keeps_tail_stub) = (end, false);
        Ok(changes)
    }

    /// Writes zeros after a small frame that extends the file. The next frames overwrite them, so their syncs change
    /// neither the file's length nor its block map, and need no commit of the file system's journal.
    fn write_frame(&mut self, disk: &dyn Disk, name: FileName, frame: &[u8]) -> io::Result<()> {
        let (offset, preallocated_bytes) = (u64::from(self.position.offset), self.preallocated_bytes as usize);
        disk.write_at(name, offset, frame)?;
        let is_padded = frame.len() > self.padding_bytes && frame.len() < preallocated_bytes / MIN_FRAMES_PER_PADDING;
        self.padding_bytes = self.padding_bytes.saturating_sub(frame.len());
        if is_padded {
            let end = offset + frame.len() as u64;
            match disk.write_at(name, end, &vec![0; preallocated_bytes]) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => disk.set_length(name, end)?,
                result => self.padding_bytes = result.map(|()| preallocated_bytes)?,
            }
        }
        Ok(())
    }

    fn remove_dirty_tail(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.has_dirty_tail {
            let (name, offset) = (FileName::Segment(self.position.segment), u64::from(self.position.offset));
            if self.keeps_tail_stub {
                disk.set_length(name, offset + TAIL_STUB.len() as u64)?;
                disk.write_at(name, offset, TAIL_STUB)?;
            } else {
                disk.set_length(name, offset)?;
            }
            disk.sync_file(name)?;
            (self.has_dirty_tail, self.padding_bytes) = (false, 0);
        }
        Ok(())
    }

    fn start_segment(&mut self, disk: &dyn Disk) -> io::Result<Marker> {
        // Once the next file may exist, no frame may be appended to this one.
        self.marker = None;
        // Recovery takes zeros in any segment but the last for damage.
        self.has_dirty_tail = self.padding_bytes > 0 || std::mem::take(&mut self.keeps_tail_stub);
        self.remove_dirty_tail(disk)?;
        let (segment, marker) = (self.position.segment + 1, disk.generate_marker());
        disk.replace_file(FileName::Segment(segment), &marker)?;
        disk.sync_directory()?;
        self.position = LogPosition { segment, offset: MARKER_BYTES as u32 };
        self.marker = Some(marker);
        Ok(marker)
    }
}
