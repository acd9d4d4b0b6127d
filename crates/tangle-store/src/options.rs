//! Configurable limits of a store.

use crate::disk::TreeName;
use crate::tree::TreeOptions;

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// The memory of the open graphs and their cached pages. Any value gives the same results.
    pub max_graph_memory_bytes: usize,
    /// The part of that which cached pages may take. They fill any limit, unlike the graphs of feeds.
    pub max_graph_page_bytes: usize,
    /// The part that the unwritten changes of large transfers may take. `None` leaves them all of it, which suits a
    /// device, whose few feeds would only be written more often (journal/relay-store.md).
    pub max_backlog_bytes: Option<usize>,
    /// A graph's changes are written to its pages after this many commits, which bounds what opening it replays.
    pub max_replayed_records: u32,
    /// Whether pages refer to the control posts in the log instead of repeating them, which halves the rows of real
    /// memberships. It is off for devices, which read those posts often and have few (journal/relay-store.md).
    pub refers_to_logged_posts: bool,
    /// A graph whose pages lack more entries than this is opened in a job.
    pub max_inline_load_entries: u32,
    /// Pages that one call reads on the owner's thread, from the operating system's cache, before it is parked.
    pub max_inline_page_reads: u32,
    /// `submit` fails with `Busy` while this many bytes await verification or commit.
    pub max_pending_bytes: usize,
    /// Past this size of one author's held posts in a tangle, new ones are refused. All authors together may have twice
    /// as much, as [`Graph::list_excess_held_posts`](tangle_core::Graph::list_excess_held_posts) describes.
    pub max_held_bytes_per_tangle: usize,
    /// Past this size, in all tangles together, posts that would be held are refused.
    pub max_held_bytes: usize,
    /// Verification jobs in flight for backlogs, and again for small submissions: the size of the worker pool.
    pub verification_concurrency: usize,
    /// Whether to keep the store-wide arrival sequence of `list_arrivals`.
    pub tracks_arrivals: bool,
    /// The cache of each of the two indexes.
    pub index_cache_bytes: usize,
    /// An index writes its changes to disk when they take this much memory.
    pub max_memtable_bytes: usize,
    /// A segment is sealed when it reaches this size.
    pub segment_bytes: u32,
    /// The zeros that a small commit writes beyond the end of the log, to make the next syncs cheaper.
    pub preallocated_bytes: u32,
    /// The index is flushed when the log has grown by this much, which bounds what a restart replays.
    pub flush_interval_bytes: u64,
    /// Whether to compact a segment once a ninth of it is garbage, which copies eight bytes for each one that it frees.
    /// It is off for relays, which make little garbage and write much (journal/large-stores.md).
    pub compacts_eagerly: bool,
    /// Whether a commit stores each tangle's checkpoint digest, so that after a crash no graph is opened for it. It
    /// costs 32 bytes a commit and is off for devices, which have few active tangles (journal/store-index.md).
    pub commits_digests: bool,
    /// Whether an empty frame follows each commit without a sync, so that damage to the last commit is not taken for a
    /// torn write. It can double the blocks written, and is off for relays, whose posts have other copies.
    pub confirms_commits: bool,
    /// How long the bytes of a deleted or removed post are kept for a restore, where they are kept at all.
    pub retention: std::time::Duration,
}

impl StoreOptions {
    pub fn for_device() -> Self {
        Self {
            max_graph_memory_bytes: 12 << 20,
            max_graph_page_bytes: 12 << 20,
            max_backlog_bytes: None,
            max_replayed_records: 32,
            refers_to_logged_posts: false,
            max_inline_page_reads: 256,
            max_inline_load_entries: 128,
            max_pending_bytes: 64 << 20,
            max_held_bytes_per_tangle: 128 << 20,
            max_held_bytes: 512 << 20,
            verification_concurrency: 8,
            tracks_arrivals: true,
            index_cache_bytes: 1 << 20,
            max_memtable_bytes: 1 << 20,
            segment_bytes: 8 << 20,
            preallocated_bytes: 32 << 10,
            flush_interval_bytes: 4 << 20,
            compacts_eagerly: true,
            commits_digests: false,
            confirms_commits: true,
            retention: crate::limits::DEFAULT_RETENTION,
        }
    }

    pub fn for_relay() -> Self {
        Self {
            max_graph_memory_bytes: 288 << 20,
            max_graph_page_bytes: 32 << 20,
            max_backlog_bytes: Some(40 << 20),
            refers_to_logged_posts: true,
            max_held_bytes: 2 << 30,
            tracks_arrivals: false,
            index_cache_bytes: 16 << 20,
            max_memtable_bytes: 4 << 20,
            segment_bytes: 32 << 20,
            flush_interval_bytes: 8 << 20,
            compacts_eagerly: false,
            commits_digests: true,
            confirms_commits: false,
            ..Self::for_device()
        }
    }

    /// Makes every commit write pages, every read of one a job, and every idle graph lose them. It is for tests.
    pub fn with_minimal_graph_cache(self) -> Self {
        Self {
            max_graph_memory_bytes: 0,
            max_replayed_records: 1,
            max_inline_load_entries: 0,
            max_inline_page_reads: 0,
            ..self
        }
    }

    pub(crate) fn get_tree_options(&self, name: TreeName, layout_version: u32) -> TreeOptions {
        let absorbed_bytes = self.max_memtable_bytes as u64 / 16;
        // Erasures and backups rely on the runs of the log's index being self-contained.
        let min_retained_bytes = if name == TreeName::Rows { 8 * self.max_memtable_bytes as u64 } else { u64::MAX };
        TreeOptions { name, layout_version, cache_bytes: self.index_cache_bytes, absorbed_bytes, min_retained_bytes }
    }
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self::for_device()
    }
}
