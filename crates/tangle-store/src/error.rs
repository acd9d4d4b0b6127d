//! The errors of a store.

use std::io;
use std::path::PathBuf;

use tangle_core::TangleId;

pub type Result<T, E = StoreError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the store in {} is in use by another process; stop that process or use another data directory", directory.display())]
    Locked { directory: PathBuf },
    #[error("cannot open the store directory {}: {cause}", directory.display())]
    Directory { directory: PathBuf, cause: io::Error },
    #[error("the store has format version {found}, but this program supports version {supported}; upgrade the program")]
    UnsupportedVersion { found: u32, supported: u32 },
    #[error(
        "the store's `format` file is missing or unreadable; the directory is not a store or is an incomplete backup"
    )]
    NotAStore,
    #[error("the store is busy: {pending_bytes} bytes await verification or commit (limit {limit}); retry later")]
    Busy { pending_bytes: usize, limit: usize },
    #[error("tangle {tangle} has posts that await verification or commit; retry later")]
    TangleInUse { tangle: TangleId },
    #[error(
        "cannot write to the store: {error}; free disk space or repair the disk, and writing resumes automatically"
    )]
    WriteFailed { error: String },
    #[error("a stored record of tangle {tangle} is damaged; its posts will be fetched again from peers")]
    Damaged { tangle: TangleId },
    #[error("the graph index of tangle {tangle} is damaged and is being rebuilt from its posts; retry")]
    DamagedGraph { tangle: TangleId },
    /// Only under [`forbid_blocking`](crate::Store::forbid_blocking). Repeat the call after the next
    /// [`StoreEvent::Loaded`](crate::StoreEvent::Loaded) of `tangle`.
    #[error("a part of tangle {tangle} is being read from the disk; retry later")]
    Loading { tangle: TangleId },
    #[error(
        "cannot migrate the store to the present format, which needs about {needed_bytes} free bytes: {cause}; the store is unchanged"
    )]
    MigrationFailed { needed_bytes: u64, cause: io::Error },
    #[error("the backup destination already contains a store; use an empty directory")]
    DestinationNotEmpty,
    #[error("the store is damaged, and the backup has only what is intact: {}", problems.join("; "))]
    BackupDamaged { problems: Vec<String> },
    #[error("the store's index changed during each of {attempt_count} backup attempts; retry at a lower write rate")]
    BackupInterrupted { attempt_count: usize },
    #[error("store I/O failed: {0}")]
    Io(#[from] io::Error),
}
