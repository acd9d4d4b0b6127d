//! Fixed limits of the store. The configurable ones are in [`StoreOptions`](crate::StoreOptions).

/// The on-disk format that this crate writes. It migrates older ones.
pub const FORMAT_VERSION: u32 = 5;
/// The layout of the log's index. An index with another version is rebuilt when a store is opened.
pub const INDEX_VERSION: u32 = 1;
/// The layout of the rows of `put_rows`. Rows with another version are discarded when a store is opened.
pub const ROW_VERSION: u32 = 6 + tangle_core::PAGE_FORMAT_VERSION;
/// Signatures in one verification job.
pub const MAX_BATCH_POSTS: usize = 1024;
/// Missing ancestors in one ingest report.
pub const MAX_REPORTED_MISSING: usize = 4096;
/// Held bytes that one author may have in a tangle even when the store-wide limit is reached, so that ordinary sync goes on.
pub const RESERVED_HELD_BYTES: usize = 256 << 10;
/// The most recent rejections of a tangle that survive a restart.
pub const MAX_STORED_REJECTIONS: usize = 100_000;
/// A record is closed when it reaches this size. It is the unit of reading and of damage.
pub const TARGET_RECORD_BYTES: usize = 32 << 10;
/// Bytes that one maintenance job writes between two syncs.
pub const MAX_MAINTENANCE_STEP_BYTES: usize = 1 << 20;
/// The memory of the posts after a lost one, which a repair writes again in one frame. A frame must stay below 4 GiB.
pub const MAX_REPAIR_BYTES: usize = 2 << 30;
/// Bytes that one scrub job reads.
pub const MAX_SCRUB_STEP_BYTES: usize = 1 << 20;
/// File descriptors that a store keeps open.
pub const MAX_OPEN_FILES: usize = 128;
/// Passes of an online backup. Each pass copies only what the previous ones lack.
pub const MAX_BACKUP_ATTEMPTS: usize = 100;
/// What a post costs in memory beyond its body and ancestor lists, for the byte limits.
pub const POST_OVERHEAD_BYTES: usize = 400;

/// The work that one tangle's graph does before other tangles get a turn: a few milliseconds.
pub const MAX_INSERTION_STEPS: u64 = 500_000;
/// Pages that one job reads ahead of a scan.
pub const MAX_READ_AHEAD_PAGES: u32 = 256;
/// Entries that one step of a rebuild replays before it writes their pages.
pub const REPLAY_STEP_ENTRIES: u32 = 8192;
/// A graph's changes are written to its pages when they take this much memory.
pub const MAX_UNWRITTEN_GRAPH_BYTES: usize = 1 << 20;
/// The store asks for no bulk posts while this many bytes of rows wait behind a maintenance task.
pub const MAX_UNFLUSHED_ROW_BYTES: usize = 24 << 20;
/// The slices that travel in a stream with one post. The receiver asks for any others.
pub const MAX_CARRIED_SLICE_BYTES: usize = 400 << 10;
/// How long homes and the author's devices keep the bytes of a deleted or removed post by default.
pub const DEFAULT_RETENTION: std::time::Duration = std::time::Duration::from_hours(7 * 24);
