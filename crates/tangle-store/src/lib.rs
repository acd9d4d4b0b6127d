//! Durable storage, group commit and the one ingest path of devices and relays.
//!
//! A [`Store`] has no threads and no clock. Its owner submits posts, runs the [`Job`]s from [`Store::poll_job`]
//! wherever it likes, hands back their results, and reads [`StoreEvent`]s. `docs/development/storage.md` gives the
//! design.

mod arrival_ids;
mod backup;
mod blob_faults;
mod check;
mod copies;
mod disk;
mod entry;
mod error;
mod event;
mod format;
mod index;
mod job;
pub mod limits;
mod log;
mod maintenance;
mod migration;
mod operation;
mod options;
#[cfg(unix)]
mod private_file;
mod reader;
mod rows;
mod salvage;
mod serialization;
mod store;
mod tree;
mod unsynced;
mod verification;
mod verified_runs;

pub use backup::{BackupReport, back_up_store};
pub use check::{CheckReport, check_store};
pub use disk::{Disk, FileName, MemoryDisk, Overwrite, SlotDisk, SlotPool, TreeName};
#[cfg(unix)]
pub use disk::{FileDisk, ReplacedFile};
pub use error::{Result, StoreError};
pub use event::CommittedLog;
pub use event::{Arrival, BarrierId, IngestReport, OpenReport, Source, StoreEvent, StoreStatistics, SubmissionId};
pub use job::{Job, JobResult, Lane};
pub use options::StoreOptions;
#[cfg(unix)]
pub use private_file::{create_private_directory, inherit_owner, write_secret_file};
pub use rows::RowReader;
pub use salvage::IncompletePost;
pub use store::Store;
pub use store::content::{
    Audience, ClockReading, ExpiredChanges, MissingBody, PostWithParts, RetainedAnswer, RetainedEntry,
    RetainedProgress, RetainedReader, SliceAnswer, Supply,
};
pub use store::early_drops::InterruptedDrop;
pub use store::log_check::{LogCheck, LogReport};
pub use tree::RowKey;
pub use verification::Priority;
