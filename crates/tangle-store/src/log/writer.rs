//! Appends frames to the log.

use std::io;

use super::frame::{FrameBuilder, LogPosition, MARKER_BYTES, Marker};
use super::index::Change;
use crate::disk::{Disk, FileName};

/// The end of the log. At most one frame past `position` is ever unsynced, and only in the last segment: recovery
/// relies on this to tell a torn write from damage.
#[derive(Debug)]
pub(crate) struct LogWriter {
    position: LogPosition,
    /// `None` if the next frame starts a new segment.
    marker: Option<Marker>,
    segment_bytes: u32,
    /// A failed write may have left bytes past `position`.
    has_dirty_tail: bool,
}

impl LogWriter {
    pub fn new(position: LogPosition, marker: Option<Marker>, segment_bytes: u32) -> Self {
        Self { position, marker, segment_bytes, has_dirty_tail: false }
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
            Some(marker) if self.position.offset < self.segment_bytes => marker,
            _ => self.start_segment(disk)?,
        };
        let (bytes, changes) = frame.finish(marker, self.position);
        let end =
            u32::try_from(self.position.offset as usize + bytes.len()).map_err(|_| io::ErrorKind::FileTooLarge)?;
        let name = FileName::Segment(self.position.segment);
        if let Err(error) = disk.write_at(name, self.position.offset.into(), &bytes).and_then(|()| disk.sync_file(name))
        {
            // After a failed fsync the page cache may hold data that the disk lacks, which a second fsync would not
            // write. Remove it now, in case the process restarts; if that fails, the next append repeats it.
            self.has_dirty_tail = true;
            let _ = self.remove_dirty_tail(disk);
            return Err(error);
        }
        self.position.offset = end;
        Ok(changes)
    }

    fn remove_dirty_tail(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.has_dirty_tail {
            let name = FileName::Segment(self.position.segment);
            disk.set_length(name, self.position.offset.into())?;
            disk.sync_file(name)?;
            self.has_dirty_tail = false;
        }
        Ok(())
    }

    fn start_segment(&mut self, disk: &dyn Disk) -> io::Result<Marker> {
        // Once the next file may exist, no frame may be appended to this one.
        self.marker = None;
        let (segment, marker) = (self.position.segment + 1, disk.generate_marker());
        disk.replace_file(FileName::Segment(segment), &marker)?;
        disk.sync_directory()?;
        self.position = LogPosition { segment, offset: MARKER_BYTES as u32 };
        self.marker = Some(marker);
        Ok(marker)
    }
}
