//! The directory that a store lives in, as a trait, so that tests and the simulator can inject faults.

mod access;
#[cfg(unix)]
mod file;
mod memory;
mod monitored;
mod slots;
#[cfg(unix)]
mod unreadable;

use std::{fmt, io};

pub(crate) use access::{DiskReader, FileAppender};
#[cfg(unix)]
pub use file::FileDisk;
pub use memory::MemoryDisk;
pub(crate) use monitored::MonitoredDisk;
pub use slots::{SlotDisk, SlotPool};
#[cfg(unix)]
pub use unreadable::ReplacedFile;

/// The unit in which disks lose data.
pub(crate) const SECTOR_BYTES: usize = 512;

/// A file of a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileName {
    /// The format version.
    Format,
    /// One of the two copies of the index of format 1.
    Snapshot(u8),
    /// A segment of the log.
    Segment(u32),
    /// Records that compaction has moved out of segments.
    Pack(u32),
    /// The tangles and values at one position of the log.
    Catalog,
    /// Space that is released to drop a tangle or to evict its texts on a full disk.
    Reserve,
    /// A file being written, which is renamed when complete.
    Temporary,
    /// The values that are written without a sync.
    Unsynced,
    /// The next version of `Unsynced`, until it is renamed.
    UnsyncedTemporary,
    /// Like `Temporary`, for the maintenance lane.
    MaintenanceTemporary,
    /// The list of an index's runs.
    Manifest(TreeName),
    /// Sorted rows of an index.
    Run(TreeName, u32),
    /// An empty file that states that the log has reached this segment.
    LastSegment(u32),
    /// The second copies of unsaved own posts.
    Copies,
    /// The second copies of the arrivals' ID prefixes.
    ArrivalIds,
}

/// A rebuildable index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TreeName {
    /// The index of the log.
    Index,
    /// What the store's users derive from each tangle's log.
    Rows,
}

impl FileName {
    /// Inverts `Display`. Returns `None` for a file that does not belong to the store.
    pub fn parse(name: &str) -> Option<Self> {
        let parsed = match name.split_once('.') {
            None if name == "format" => Self::Format,
            None if name == "temporary" => Self::Temporary,
            None if name == "unsynced" => Self::Unsynced,
            Some(("unsynced", "new")) => Self::UnsyncedTemporary,
            Some(("maintenance", "new")) => Self::MaintenanceTemporary,
            Some(("rows", "manifest")) => Self::Manifest(TreeName::Rows),
            Some((number, "rows")) => Self::Run(TreeName::Rows, number.parse().ok()?),
            None if name == "copies" => Self::Copies,
            None if name == "arrivals" => Self::ArrivalIds,
            None if name == "catalog" => Self::Catalog,
            None if name == "reserve" => Self::Reserve,
            Some((number, "pack")) => Self::Pack(number.parse().ok()?),
            Some((number, "index")) => Self::Run(TreeName::Index, number.parse().ok()?),
            Some(("index", "manifest")) => Self::Manifest(TreeName::Index),
            Some(("index", copy)) => Self::Snapshot(copy.parse().ok()?),
            Some((number, "log")) => Self::Segment(number.parse().ok()?),
            Some((number, "last")) => Self::LastSegment(number.parse().ok()?),
            _ => return None,
        };
        (parsed.to_string() == name).then_some(parsed)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Format => formatter.write_str("format"),
            Self::Snapshot(copy) => write!(formatter, "index.{copy}"),
            Self::Segment(number) => write!(formatter, "{number:08}.log"),
            Self::Pack(number) => write!(formatter, "{number:08}.pack"),
            Self::LastSegment(number) => write!(formatter, "{number:08}.last"),
            Self::Copies => formatter.write_str("copies"),
            Self::ArrivalIds => formatter.write_str("arrivals"),
            Self::Catalog => formatter.write_str("catalog"),
            Self::Reserve => formatter.write_str("reserve"),
            Self::Manifest(TreeName::Index) => formatter.write_str("index.manifest"),
            Self::Run(TreeName::Index, number) => write!(formatter, "{number:08}.index"),
            Self::Temporary => formatter.write_str("temporary"),
            Self::Unsynced => formatter.write_str("unsynced"),
            Self::UnsyncedTemporary => formatter.write_str("unsynced.new"),
            Self::MaintenanceTemporary => formatter.write_str("maintenance.new"),
            Self::Manifest(TreeName::Rows) => formatter.write_str("rows.manifest"),
            Self::Run(TreeName::Rows, number) => write!(formatter, "{number:08}.rows"),
        }
    }
}

/// A change of existing bytes of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overwrite {
    Zeros { offset: u64, length: u64 },
    Byte { offset: u64, value: u8 },
}

/// A flat directory with POSIX durability: contents are durable after `sync_file`, names after `sync_directory`.
pub trait Disk: Send + Sync {
    /// Lists the store's files in ascending order.
    fn list_files(&self) -> io::Result<Vec<FileName>>;
    fn get_length(&self, name: FileName) -> io::Result<u64>;
    /// Fills `buffer`, or fails with `UnexpectedEof`.
    fn read_at(&self, name: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Creates an empty file, or empties an existing one.
    fn create_file(&self, name: FileName) -> io::Result<()>;
    fn write_at(&self, name: FileName, offset: u64, data: &[u8]) -> io::Result<()>;
    fn set_length(&self, name: FileName, length: u64) -> io::Result<()>;
    /// Fails if the file is no longer in the directory, where the next process would look for it.
    fn sync_file(&self, name: FileName) -> io::Result<()>;
    fn rename_file(&self, source: FileName, destination: FileName) -> io::Result<()>;
    fn remove_file(&self, name: FileName) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
    /// Returns random bytes, such as the marker of a new store. Authors of posts must not be able to predict them.
    fn generate_marker(&self) -> [u8; 8];

    /// Like `read_at`, but fails with `WouldBlock` instead of waiting for the medium, where the system can tell.
    fn read_cached_at(&self, name: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_at(name, offset, buffer)
    }

    /// Zeroes a range of a file, and frees its space where the system can.
    fn erase_range(&self, name: FileName, offset: u64, length: u64) -> io::Result<()> {
        self.write_at(name, offset, &vec![0; length as usize])
    }

    /// Applies `overwrites` and syncs the file. Another thread may be appending to it, and that thread's `sync_file` must
    /// still report each failed write.
    fn overwrite_durably(&self, name: FileName, overwrites: &[Overwrite]) -> io::Result<()> {
        overwrites.iter().try_for_each(|overwrite| match *overwrite {
            Overwrite::Zeros { offset, length } => self.erase_range(name, offset, length),
            Overwrite::Byte { offset, value } => self.write_at(name, offset, &[value]),
        })?;
        self.sync_file(name)
    }

    /// Reads from `offset` to the end of the file.
    fn read_to_end(&self, name: FileName, offset: u64) -> io::Result<Vec<u8>> {
        let length = self.get_length(name)?.checked_sub(offset).ok_or(io::ErrorKind::UnexpectedEof)?;
        let mut buffer = vec![0; length as usize];
        self.read_at(name, offset, &mut buffer)?;
        Ok(buffer)
    }

    /// Replaces a file atomically. The replacement is durable after the next `sync_directory`.
    fn replace_file(&self, name: FileName, data: &[u8]) -> io::Result<()> {
        self.replace_file_through(FileName::Temporary, name, data)
    }

    /// Does what `replace_file` does, with `temporary` as the file that is written and renamed.
    fn replace_file_through(&self, temporary: FileName, name: FileName, data: &[u8]) -> io::Result<()> {
        self.create_file(temporary)?;
        let result = self
            .write_at(temporary, 0, data)
            .and_then(|()| self.sync_file(temporary))
            .and_then(|()| self.rename_file(temporary, name));
        if result.is_err() {
            // Frees space on a full disk. A leftover file is emptied by the next replacement.
            let _ = self.remove_file(temporary);
        }
        result
    }
}

/// Returns whether a read error proves that the data is gone. Data behind any other error, `EIO` included, may be
/// readable later, and must stay untouched.
pub(crate) fn is_data_loss(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
}

pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Reads from `offset` to the end, or returns `None` if the file is missing or too short.
pub(crate) fn read_if_intact(disk: &dyn Disk, name: FileName, offset: u64) -> io::Result<Option<Vec<u8>>> {
    match disk.read_to_end(name, offset) {
        Err(error) if is_data_loss(&error) => Ok(None),
        result => result.map(Some),
    }
}
