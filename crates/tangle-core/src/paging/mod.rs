//! Tables whose pages are read on first use, so that a graph's memory follows the work and not the history.
//!
//! A page that cannot be read raises a [`PageFault`], which unwinds to the nearest [`catch_page_fault`]. No query can
//! therefore mistake a missing page for a missing row. A graph without a [`PageSource`] never faults.

mod page_cache;
mod post_pages;
mod prefix_index;
mod segmented_vec;
mod table;

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use bytes::Bytes;

pub(crate) use self::page_cache::CachedPages;
pub(crate) use self::post_pages::POST_TABLE;
pub use self::post_pages::PostReferences;
pub(crate) use self::prefix_index::PrefixIndex;
pub(crate) use self::table::{Row, RowCodec, Table};

/// Names a page within one graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageKey {
    pub table: u8,
    /// The pages of a table are numbered consecutively from 0.
    pub number: u32,
}

/// The storage of one graph's pages.
pub trait PageSource: Send + Sync {
    /// Returns the bytes that [`Graph::take_changed_pages`](crate::Graph::take_changed_pages) last gave for `key`, if any, with any
    /// [`PostReferences`] resolved.
    /// Unless `must_wait`, it may fail with [`io::ErrorKind::WouldBlock`].
    fn read_page(&self, key: PageKey, must_wait: bool) -> io::Result<Option<Bytes>>;
}

/// A page that could not be read. The kind of `error` is [`io::ErrorKind::InvalidData`] if the page is malformed.
#[derive(Debug, thiserror::Error)]
#[error("cannot read page {} of graph table {}: {error}", key.number, key.table)]
pub struct PageFault {
    pub key: PageKey,
    pub error: io::Error,
}

impl PageFault {
    pub(crate) fn for_malformed_page(key: PageKey) -> Self {
        Self { key, error: io::Error::new(io::ErrorKind::InvalidData, "the page is malformed or missing") }
    }

    pub(crate) fn raise(self) -> ! {
        resume_unwind(Box::new(self))
    }
}

/// Runs `operation` until it returns or a graph faults. The graph stays consistent, and the operation can be repeated.
pub fn catch_page_fault<T>(operation: impl FnOnce() -> T) -> Result<T, PageFault> {
    catch_unwind(AssertUnwindSafe(operation))
        .map_err(|payload| *payload.downcast().unwrap_or_else(|panic| resume_unwind(panic)))
}

/// Calls `visit` with every item, also after a fault, and then raises the first fault. The source thus learns of many
/// missing pages at once, and a retry needs as many rounds as one item does.
pub fn visit_past_faults<T>(items: impl IntoIterator<Item = T>, mut visit: impl FnMut(T)) {
    let faults = items.into_iter().filter_map(|item| catch_page_fault(|| visit(item)).err());
    if let Some(fault) = faults.reduce(|first, _| first) {
        fault.raise();
    }
}

/// What the tables of one graph share.
pub(crate) struct Pager {
    pub source: Arc<dyn PageSource>,
    cached_bytes: AtomicUsize,
    is_forking: AtomicBool,
    is_mutating: AtomicBool,
}

impl Pager {
    pub fn new(source: Arc<dyn PageSource>) -> Self {
        Self {
            source,
            cached_bytes: AtomicUsize::new(0),
            is_forking: AtomicBool::new(false),
            is_mutating: AtomicBool::new(false),
        }
    }

    pub fn get_cached_bytes(&self) -> usize {
        self.cached_bytes.load(Relaxed)
    }

    /// Runs `clone` in the mode in which a table's clone has no page in memory.
    pub fn run_fork<T>(&self, clone: impl FnOnce() -> T) -> T {
        self.is_forking.store(true, Relaxed);
        let output = clone();
        self.is_forking.store(false, Relaxed);
        output
    }

    /// Marks a change that a fault must not interrupt. It should read only pages that were read just before it.
    pub fn set_mutating(&self, is_mutating: bool) {
        self.is_mutating.store(is_mutating, Relaxed);
    }

    fn read_page(&self, key: PageKey) -> Result<Bytes, PageFault> {
        let is_mutating = self.is_mutating.load(Relaxed);
        debug_assert!(!is_mutating, "{key:?} was not read before the change that needs it");
        let result = self.source.read_page(key, is_mutating).map_err(|error| PageFault { key, error });
        let result = result.and_then(|page| page.ok_or_else(|| PageFault::for_malformed_page(key)));
        assert!(result.is_ok() || !is_mutating, "a change of a graph was interrupted: {result:?}");
        result
    }
}

/// A table of any row type.
pub(crate) trait PagedTable {
    fn get_pages_mut(&mut self) -> &mut dyn CachedPages;

    /// Requests every page that `write_changes` needs, and returns whether all are in memory.
    fn prepare_changes(&mut self) -> bool;

    /// Moves the changes into pages, and appends those to `output`. It must directly follow `prepare_changes`.
    fn write_changes(&mut self, output: &mut Vec<(PageKey, Bytes)>);
}

/// Returns the size of a vector's allocation.
pub(crate) fn get_allocated_bytes<T>(vector: &Vec<T>) -> usize {
    vector.capacity() * size_of::<T>()
}
