//! Appends frames to the log.

use std::io;

use super::frame::{FrameBuilder, LogPosition};
use super::last_segment::record_last_segment;
use super::record::{Marker, Record};
use crate::StoreOptions;
use crate::arrival_ids::ArrivalIdWriter;
use crate::disk::{Disk, FileName};

/// Is not zero, so that a zeroed block at the end of the log does not look like padding.
pub(crate) const PADDING_BYTE: u8 = 0xa5;
/// Padding writes its range twice, which pays only if several frames fit into it.
const MIN_FRAMES_PER_PADDING: usize = 4;

/// What stays of a discarded tail until a frame overwrites it, so that a crash before that frame cannot hide the loss.
const TAIL_STUB: &[u8] = &[0xff];

/// What follows the last complete frame of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LogTail {
    /// The segment does not exist yet.
    Absent,
    /// This many bytes of padding, possibly none.
    Padding(u32),
    /// This many bytes that are no complete frame.
    Torn(u32),
}

/// The state of the last segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Segment {
    /// Its file does not exist yet.
    Absent,
    /// Recovery discarded its tail, and no frame is durable since. It takes the next frame even if `is_sealed`.
    Stubbed {
        is_sealed: bool,
    },
    Open,
    Sealed,
}

/// Whether an empty frame should follow the last durable one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Confirmation {
    Disabled,
    Unneeded,
    /// The last durable frame has posts.
    Needed,
}

/// The end of the log. At most one frame past `position` is ever unsynced, and only in the last segment: recovery
/// relies on this to tell a torn write from damage.
#[derive(Debug)]
pub(crate) struct LogWriter {
    position: LogPosition,
    marker: Marker,
    segment: Segment,
    confirmation: Confirmation,
    segment_bytes: u32,
    preallocated_bytes: u32,
    /// The padding that follows `position` in its segment. A sealed segment has none.
    padding_bytes: usize,
    /// The segment must be truncated, since a failed write may have left bytes past `position`.
    has_dirty_tail: bool,
    pub arrival_ids: Box<ArrivalIdWriter>,
}

impl LogWriter {
    pub fn new(position: LogPosition, marker: Marker, tail: LogTail, options: &StoreOptions) -> Self {
        let is_torn = matches!(tail, LogTail::Torn(_));
        Self {
            position,
            marker,
            arrival_ids: Box::default(),
            segment: match tail {
                LogTail::Absent => Segment::Absent,
                LogTail::Padding(_) => Segment::Open,
                LogTail::Torn(_) => Segment::Stubbed { is_sealed: false },
            },
            confirmation: if options.confirms_commits { Confirmation::Unneeded } else { Confirmation::Disabled },
            segment_bytes: options.segment_bytes,
            preallocated_bytes: options.preallocated_bytes,
            padding_bytes: if let LogTail::Padding(length) = tail { length as usize } else { 0 },
            has_dirty_tail: is_torn,
        }
    }

    pub fn get_position(&self) -> LogPosition {
        self.position
    }

    /// Makes the next frame start a new segment.
    pub fn seal_segment(&mut self) {
        self.segment = match self.segment {
            Segment::Absent => Segment::Absent,
            Segment::Stubbed { .. } => Segment::Stubbed { is_sealed: true },
            Segment::Open | Segment::Sealed => Segment::Sealed,
        };
    }

    pub fn remove_padding(self, disk: &dyn Disk) -> io::Result<()> {
        disk.set_length(FileName::Segment(self.position.segment), self.position.offset.into())
    }

    /// Writes and syncs a frame. After an error nothing of it is durable, and it may be appended again.
    pub fn append_frame(&mut self, disk: &dyn Disk, frame: FrameBuilder) -> io::Result<Vec<Record>> {
        let result = self.write_and_sync_frame(disk, frame);
        if let Ok(records) = &result
            && self.confirmation != Confirmation::Disabled
        {
            self.confirmation =
                if records.iter().any(Record::has_posts) { Confirmation::Needed } else { Confirmation::Unneeded };
        }
        // A failed write has overwritten the previous frame's confirmation.
        if self.needs_confirmation() {
            self.write_confirmation(disk);
        }
        result
    }

    fn needs_confirmation(&self) -> bool {
        self.confirmation == Confirmation::Needed && !self.has_dirty_tail && self.segment == Segment::Open
    }

    /// Like padding, the empty frame is overwritten by the next one, and it may be lost.
    fn write_confirmation(&mut self, disk: &dyn Disk) {
        let (confirmation, _) = FrameBuilder::with_capacity(0).finish(self.marker, self.position);
        let LogPosition { segment, offset } = self.position;
        self.padding_bytes = self.padding_bytes.max(confirmation.len());
        self.has_dirty_tail = disk.write_at(FileName::Segment(segment), offset.into(), &confirmation).is_err();
        let _ = self.remove_dirty_tail(disk);
    }

    fn write_and_sync_frame(&mut self, disk: &dyn Disk, frame: FrameBuilder) -> io::Result<Vec<Record>> {
        self.remove_dirty_tail(disk)?;
        if self.segment == Segment::Absent {
            self.start_segment(disk, self.position.segment)?;
        } else if self.segment == Segment::Sealed
            || self.segment == Segment::Open && self.position.offset >= self.segment_bytes
        {
            // Once the next file may exist, no frame may be appended to this one, and padding would count as damage.
            (self.segment, self.has_dirty_tail) = (Segment::Sealed, self.padding_bytes > 0);
            self.remove_dirty_tail(disk)?;
            self.start_segment(disk, self.position.segment + 1)?;
        }
        let (bytes, records) = frame.finish(self.marker, self.position);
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
        self.position.offset = end;
        if let Segment::Stubbed { is_sealed } = self.segment {
            self.segment = if is_sealed { Segment::Sealed } else { Segment::Open };
        }
        Ok(records)
    }

    /// Writes padding after a small frame that extends the file. The next frames overwrite it, so their syncs change
    /// neither the file's length nor its block map, and need no commit of the file system's journal.
    fn write_frame(&mut self, disk: &dyn Disk, name: FileName, frame: &[u8]) -> io::Result<()> {
        let (offset, preallocated_bytes) = (u64::from(self.position.offset), self.preallocated_bytes as usize);
        disk.write_at(name, offset, frame)?;
        let is_padded = frame.len() > self.padding_bytes && frame.len() < preallocated_bytes / MIN_FRAMES_PER_PADDING;
        self.padding_bytes = self.padding_bytes.saturating_sub(frame.len());
        if is_padded {
            let end = offset + frame.len() as u64;
            match disk.write_at(name, end, &vec![PADDING_BYTE; preallocated_bytes]) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => disk.set_length(name, end)?,
                result => self.padding_bytes = result.map(|()| preallocated_bytes)?,
            }
        }
        Ok(())
    }

    fn remove_dirty_tail(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.has_dirty_tail {
            let (name, offset) = (FileName::Segment(self.position.segment), u64::from(self.position.offset));
            if matches!(self.segment, Segment::Stubbed { .. }) {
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

    fn start_segment(&mut self, disk: &dyn Disk, segment: u32) -> io::Result<()> {
        disk.create_file(FileName::Segment(segment))?;
        disk.sync_directory()?;
        record_last_segment(disk, segment);
        self.position = LogPosition { segment, offset: 0 };
        self.segment = Segment::Open;
        Ok(())
    }
}
