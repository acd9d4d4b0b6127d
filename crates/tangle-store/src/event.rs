//! What a store reports to its owner.

use std::ops::Range;

use tangle_core::{PostId, Rejection, TangleId};

/// The caller's tag for the origin of a submission. The store only hands it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Source(pub u64);

impl Source {
    /// Marks entries that were not in the submission that appended them: released held posts and repaired ones.
    pub const NONE: Self = Self(u64::MAX);
}

/// Identifies a call of `submit` or `insert_verified`. IDs ascend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubmissionId(pub u64);

/// Identifies a call of `request_barrier`. Barriers are reached in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BarrierId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreEvent {
    /// Log entries became durable. A tangle's events are in log order, with no gaps.
    ///
    /// Every entry of `range` was in a submission of `source`. `first_sequence` is the arrival sequence number of
    /// `range.start`.
    Committed { tangle: TangleId, range: Range<u32>, source: Source, first_sequence: u64 },
    /// Every post of a submission that the store keeps, duplicates and held posts included, is durable.
    /// It follows the submission's `Committed` events. A tangle's `submit` calls are reported in order.
    Ingested { submission: SubmissionId, tangle: TangleId, source: Source, report: IngestReport },
    /// The entries `indexes`, which ascend, have got their bodies from `source`, or are no longer withheld.
    BodiesCommitted { tangle: TangleId, indexes: Vec<u32>, source: Source },
    /// More parts of entry `index` are durable. They concern every reader if they include the common or the last one.
    PartsCommitted { tangle: TangleId, index: u32, source: Source, concerns_readers: bool },
    /// A relay or a direct peer has asked for addressed parts of entry `index` that the store lacks.
    PartsRequested { tangle: TangleId, index: u32 },
    /// The committed entries `indexes`, which ascend, have begun to lack their bodies or some parts. After a rebuild of
    /// the index, they are only the first and the last of the entries that may lack any.
    BodiesNeeded { tangle: TangleId, indexes: Vec<u32> },
    /// Damage may have destroyed retained bytes of `tangle`. No demand names those, so their holders must offer them again.
    RetainedBytesLost { tangle: TangleId },
    /// Everything that was inserted, put or deleted before the barrier was requested is durable.
    BarrierReached { barrier: BarrierId },
    /// The calls on `tangle` that failed with [`StoreError::Loading`](crate::StoreError::Loading) can be repeated.
    Loaded { tangle: TangleId },
    /// A commit failed. Its contents stay in memory, and `retry_writes` tries again.
    WriteFailed { error: String },
    /// A commit succeeded after `WriteFailed`.
    WriteRecovered,
    /// A damaged record was repaired, which may have truncated the tangle's log. Log indexes obtained earlier are
    /// invalid, and the tangle must be reconciled with peers again.
    Damaged { tangle: TangleId },
    /// Another device's committed `restore` has ended the ban of a message that this device signed, and must upload.
    RestoreUnsaved { tangle: TangleId, restore: PostId },
}

/// The result of one submission.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IngestReport {
    /// Entries appended to the log, including held posts that the submission released.
    pub accepted_count: u32,
    /// Posts that were already valid or held.
    pub duplicate_count: u32,
    /// Posts of the submission that are newly held.
    pub held_count: u32,
    /// Copies with a bad signature. Their IDs get no verdict.
    pub invalid_count: u32,
    /// Posts that were not kept because they would be held past a held limit. The sender must keep them.
    pub refused_count: u32,
    /// Why the tangle could not be read. The posts that were not inserted before that count as refused.
    pub read_error: Option<String>,
    /// Rejected posts of the submission, and held posts that were rejected because of it.
    pub rejected: Vec<(PostId, Rejection)>,
    /// Ancestors that the tangle's held posts wait for, if any post of the submission is held.
    pub missing: Vec<PostId>,
}

/// Consecutive log entries of one tangle in the store-wide arrival sequence, which starts at 1.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// The sequence number of `range.start`.
    pub first_sequence: u64,
    pub tangle: TangleId,
    pub range: Range<u32>,
}

/// What opening a store found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OpenReport {
    /// The disk held no store.
    pub was_empty: bool,
    /// Data that had been durable was unreadable, so any tangle may lack posts and any value may be stale.
    pub is_damaged: bool,
    /// Bytes at the end of the log that are no valid frame: an interrupted commit, or a durable one that was damaged
    /// later. Each open reports some of them until the next commit is durable.
    pub torn_bytes: u64,
    /// Bytes of the log that were replayed after the last flush of the index.
    pub replayed_bytes: u64,
}

impl OpenReport {
    /// Returns whether the store may lack something that it once reported as durable. An owner that must remember
    /// this puts a value before the first `poll_job`.
    pub fn may_have_lost_data(&self) -> bool {
        self.is_damaged || self.torn_bytes > 0
    }
}

/// Gauges, and counters since the store was opened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreStatistics {
    pub tangle_count: usize,
    pub loaded_graph_count: usize,
    pub graph_memory_bytes: usize,
    pub pending_bytes: usize,
    pub held_bytes: usize,
    /// The size of the log, the catalog and the indexes.
    pub disk_bytes: u64,
    pub verified_count: u64,
    pub committed_post_count: u64,
    pub commit_count: u64,
    pub write_failure_count: u64,
    /// Times that submitted posts were refused with [`IngestReport::read_error`].
    pub ingest_read_error_count: u64,
    pub damage_count: u64,
    /// Jobs that read from the disk for parked operations.
    pub load_count: u64,
    /// Graphs whose pages were damaged.
    pub rebuilt_graph_count: u64,
}

/// The durable prefix of a tangle's log, as far as that needs no read.
#[derive(Clone, Copy, Debug)]
pub struct CommittedLog {
    pub(crate) entry_count: u32,
}

impl CommittedLog {
    /// Equals the length of the graph in `Store::read_graph`.
    pub fn len(self) -> u32 {
        self.entry_count
    }

    pub fn is_empty(self) -> bool {
        self.entry_count == 0
    }
}
