//! Keeps a graph's pages in its tangle's rows, and decides whether a read may wait for the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use tangle_core::{PageKey, PageSource};

use super::page_reader::PageReader;
use crate::limits::MAX_READ_AHEAD_PAGES;
use crate::store::blocking::assert_may_block;

/// The value of `RowPages::read_budget` while reads may wait.
const UNLIMITED: u32 = u32::MAX;

pub(crate) struct RowPages {
    /// The pages that the present call may still read from the operating system's cache.
    read_budget: AtomicU32,
    max_inline_reads: u32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// `None` once another graph may change the rows.
    reader: Option<Arc<PageReader>>,
    /// Counts the writes, so that a job does not deliver a page that has changed since.
    write_count: u64,
    missed_keys: BTreeSet<PageKey>,
    /// What the last job has read. The retry thus advances even if the operating system caches nothing.
    fetched_pages: BTreeMap<PageKey, Option<Bytes>>,
    retained_pages: BTreeMap<PageKey, Option<Bytes>>,
    is_retaining: bool,
    /// By table: the pages around its last single miss that were fetched.
    fetched_ranges: BTreeMap<u8, Range<u32>>,
}

impl RowPages {
    pub fn new(reader: PageReader, max_inline_reads: u32) -> Self {
        let state = Mutex::new(State { reader: Some(reader.into()), ..State::default() });
        Self { read_budget: AtomicU32::new(UNLIMITED), max_inline_reads, state }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Starts a call. Unless `may_wait`, its reads fail when they need the disk or become too many.
    pub fn start_call(&self, may_wait: bool) {
        self.read_budget.store(if may_wait { UNLIMITED } else { self.max_inline_reads }, Relaxed);
    }

    /// Runs `read`, and keeps the pages that it reads until the next write or eviction.
    pub fn retain_reads<T>(&self, read: impl FnOnce() -> T) -> T {
        self.lock_state().is_retaining = true;
        let output = read();
        self.lock_state().is_retaining = false;
        output
    }

    /// Must follow each write of the graph's pages, with a `reader` that sees them.
    pub fn record_write(&self, reader: PageReader) {
        let mut state = self.lock_state();
        *state = State { reader: Some(reader.into()), write_count: state.write_count + 1, ..State::default() };
    }

    /// Makes every later read fail. A job that still has the graph then cannot mix its pages with newer ones.
    pub fn close(&self) {
        self.lock_state().reader = None;
    }

    pub fn discard_fetched_pages(&self) {
        let mut state = self.lock_state();
        (state.fetched_pages, state.retained_pages, state.fetched_ranges, state.missed_keys) = Default::default();
    }

    /// Reads the pages that calls have missed, waiting for the disk.
    pub fn fetch_missed_pages(&self) -> io::Result<()> {
        let mut state = self.lock_state();
        let (keys, write_count) = (state.take_keys_to_fetch(), state.write_count);
        let Some(reader) = state.reader.clone() else { return Ok(()) };
        drop(state);
        let read_page = |key| Ok((key, reader.read_page(key, true)?));
        let pages = keys.into_iter().map(read_page).collect::<io::Result<_>>()?;
        let mut state = self.lock_state();
        if state.write_count == write_count {
            state.fetched_pages = pages;
        }
        Ok(())
    }
}

impl State {
    /// Returns the missed pages. A miss just beyond the previous ones is a scan, whose read-ahead doubles each time.
    fn take_keys_to_fetch(&mut self) -> BTreeSet<PageKey> {
        let mut keys = std::mem::take(&mut self.missed_keys);
        if let Some(&PageKey { table, number }) = keys.first().filter(|_| keys.len() == 1) {
            let range = self.fetched_ranges.entry(table).or_default();
            let length = (2 * range.len() as u32).clamp(1, MAX_READ_AHEAD_PAGES);
            let is_near = |gap: Option<u32>| gap.is_some_and(|gap| gap < length);
            *range = if is_near(number.checked_sub(range.end)) {
                number..number + length
            } else if is_near(range.start.checked_sub(number + 1)) {
                (number + 1).saturating_sub(length)..number + 1
            } else {
                number..number + 1
            };
            keys.extend(range.clone().map(|number| PageKey { table, number }));
        }
        keys
    }
}

impl PageSource for RowPages {
    fn read_page(&self, key: PageKey, must_wait: bool) -> io::Result<Option<Bytes>> {
        let create_error = || io::Error::other("the graph is closed");
        let mut state = self.lock_state();
        let page = match state.fetched_pages.remove(&key).or_else(|| state.retained_pages.get(&key).cloned()) {
            Some(page) => page,
            None => {
                let reader = state.reader.clone().ok_or_else(create_error)?;
                drop(state);
                let result = match self.read_budget.load(Relaxed) {
                    budget if must_wait || budget == UNLIMITED => reader.read_page(key, true),
                    0 => Err(io::ErrorKind::WouldBlock.into()),
                    budget => {
                        self.read_budget.store(budget - 1, Relaxed);
                        reader.read_page(key, false)
                    }
                };
                if self.max_inline_reads == 0 && matches!(result, Ok(Some(_))) {
                    // With that option, every page counts as being on the disk.
                    assert_may_block();
                }
                if cfg!(panic = "abort")
                    && result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::InvalidData)
                {
                    // The page fault will end the process before the store can schedule a rebuild.
                    reader.rows.discard_stored_rows()?;
                }
                state = self.lock_state();
                if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                    state.missed_keys.insert(key);
                }
                state.reader.as_ref().ok_or_else(create_error).and(result)?
            }
        };
        if state.is_retaining {
            state.retained_pages.insert(key, page.clone());
        }
        Ok(page)
    }
}
