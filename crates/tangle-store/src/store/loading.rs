//! Reads in jobs what parked operations need: a graph's opening, its pages, or records and rows.
//!
//! A tangle has at most one job of each kind in flight, so that one tangle's misses cannot occupy all threads.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use tangle_core::{PageFault, TangleId};

use super::Store;
use super::graph_cache::RETRY_TURN_COUNT;
use super::graph_opening::{GraphOpening, OpeningError, OpeningStep};
use super::load_errors::LoadErrors;
use super::page_source::RowPages;
use crate::job::Task;
use crate::store::blocking::may_block;
use crate::{Result, StoreError, StoreEvent};

pub(crate) enum LoadRequest {
    Opening {
        opening: Box<GraphOpening>,
        is_rebuild: bool,
    },
    Pages(TangleId, Arc<RowPages>),
    /// Repeats a read of records or rows, which brings them into the operating system's cache.
    Prefetch {
        tangle: TangleId,
        read: Box<dyn FnOnce() -> io::Result<()> + Send>,
    },
}

pub(crate) enum LoadResult {
    Opening(Box<GraphOpening>, Result<OpeningStep, OpeningError>),
    Pages(TangleId, io::Result<()>),
    Prefetch(TangleId, io::Result<()>),
}

impl LoadRequest {
    /// Tells whether the job is a step of a long replay, which mostly computes.
    pub fn is_rebuild(&self) -> bool {
        matches!(self, Self::Opening { is_rebuild: true, .. })
    }

    pub fn run(self) -> LoadResult {
        match self {
            Self::Opening { mut opening, .. } => {
                let step = opening.run_step(true);

                LoadResult::Opening(opening, step)
            }
            Self::Pages(tangle, pages) => LoadResult::Pages(tangle, pages.fetch_missed_pages()),
            Self::Prefetch { tangle, read } => {
                LoadResult::Prefetch(tangle, crate::disk::DiskReader::run_prefetch(read))
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Loads {
    /// The page sources of the openings in flight.
    pub openings: HashMap<TangleId, Arc<RowPages>>,
    page_loads: HashSet<TangleId>,
    prefetches: HashSet<TangleId>,
    pub errors: LoadErrors,
    /// The entries whose parts the owner computes on demand, each with whether it has been asked to.
    deferred_parts: HashMap<(TangleId, u32), bool>,
    /// The open graphs with a damaged page. They are rebuilt once all of their entries are in the log.
    pub damaged_graphs: BTreeSet<TangleId>,
    /// The tangles for which the owner awaits a [`StoreEvent::Loaded`].
    parked_tangles: HashSet<TangleId>,
    /// No commit starts until the next load has ended.
    pub delays_commit: bool,
    /// By tangle, the end of the last entries that arrived as bulk posts.
    pub bulk_end_indexes: HashMap<TangleId, u32>,
    /// The turns until the prefetched reads are discarded.
    prefetch_turn_count: u64,
}

impl Loads {
    pub fn is_loading(&self, tangle: &TangleId) -> bool {
        self.page_loads.contains(tangle) || self.prefetches.contains(tangle) || self.damaged_graphs.contains(tangle)
    }

    /// Must precede any change to the log or the rows of a tangle whose graph is not open.
    pub fn cancel_opening(&mut self, tangle: &TangleId) {
        self.openings.remove(tangle).inspect(|pages| pages.close());
        self.errors.remove_error(tangle);
        self.bulk_end_indexes.remove(tangle);
    }
}

impl Store {
    /// Starts the load or the rebuild that `fault` calls for, and returns the error of the call that it interrupted.
    pub(super) fn handle_fault(&mut self, tangle: &TangleId, fault: PageFault, may_wait: bool) -> StoreError {
        match fault.error.kind() {
            io::ErrorKind::WouldBlock => self.start_page_load(tangle).err().unwrap_or_else(|| self.park_call(tangle)),
            io::ErrorKind::InvalidData => self.report_damaged_rows(tangle, may_wait),
            _ => fault.error.into(),
        }
    }

    pub(super) fn check_last_load(&mut self, tangle: &TangleId) -> Result<()> {
        let Some(error) = self.loads.errors.report_error(tangle) else { return Ok(()) };
        if let Some(step) = &mut self.steps.current {
            step.failed_tangles.push(*tangle);
        }
        Err(error.into())
    }

    /// Makes the next read of the slices of entry `index` raise [`StoreEvent::PartsRequested`], and parks such reads
    /// until [`finish_deferred_parts`](Self::finish_deferred_parts).
    pub fn defer_parts(&mut self, tangle: &TangleId, index: u32) {
        self.loads.deferred_parts.entry((*tangle, index)).or_default();
    }

    /// Resumes the reads after the round trip of a job, during which the owner serves other events.
    pub fn finish_deferred_parts(&mut self, tangle: &TangleId, index: u32) {
        if self.loads.deferred_parts.remove(&(*tangle, index)).is_some() && self.loads.prefetches.insert(*tangle) {
            self.ready_tasks
                .push_back(Task::Load(LoadRequest::Prefetch { tangle: *tangle, read: Box::new(|| Ok(())) }));
        }
    }

    pub(super) fn check_deferred_parts(&mut self, tangle: &TangleId, index: u32) -> Result<()> {
        let Some(is_requested) = self.loads.deferred_parts.get_mut(&(*tangle, index)).filter(|_| !may_block()) else {
            return Ok(());
        };
        if !std::mem::replace(is_requested, true) {
            self.events.push_back(StoreEvent::PartsRequested { tangle: *tangle, index });
        }
        Err(self.park_call(tangle))
    }

    pub(super) fn start_page_load(&mut self, tangle: &TangleId) -> Result<()> {
        self.check_last_load(tangle)?;
        if let Some(pages) = self.get_loaded(tangle).map(|loaded| loaded.pages.clone())
            && self.loads.page_loads.insert(*tangle)
        {
            self.ready_tasks.push_back(Task::Load(LoadRequest::Pages(*tangle, pages)));
        }
        Ok(())
    }

    /// Calls `read`, whose argument says whether it may wait for the disk, and parks the call if it would have to.
    pub(super) fn read_or_park<T>(
        &mut self,
        tangle: &TangleId,
        read: impl Fn(bool) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        match read(self.may_wait()) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                Err(self.park_read(tangle, move || read(true).map(drop)))
            }
            result => Ok(result?),
        }
    }

    /// Has a job repeat a read that would have waited, and returns the error of the call that needs it.
    pub(super) fn park_read(
        &mut self,
        tangle: &TangleId,
        read: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> StoreError {
        if let Err(error) = self.check_last_load(tangle) {
            return error;
        }
        if self.loads.prefetches.insert(*tangle) {
            self.ready_tasks.push_back(Task::Load(LoadRequest::Prefetch { tangle: *tangle, read: Box::new(read) }));
        }
        self.park_call(tangle)
    }

    /// Parks a long computation on `tangle` behind an empty load, so that the owner handles other events before it repeats the call.
    /// It does nothing where a read would wait.
    pub fn yield_call(&mut self, tangle: &TangleId) -> Result<()> {
        if self.may_wait() { Ok(()) } else { Err(self.park_read(tangle, || Ok(()))) }
    }

    pub(super) fn park_call(&mut self, tangle: &TangleId) -> StoreError {
        if !may_block() {
            self.loads.parked_tangles.insert(*tangle);
        }
        if let Some(step) = &mut self.steps.current {
            step.awaited_tangle.get_or_insert(*tangle);
            step.parked_tangles.push(*tangle);
        }
        StoreError::Loading { tangle: *tangle }
    }

    /// Keeps the next commit from starting until a load that is in flight has ended, so that what a parked step puts
    /// then is in the same commit as the posts that it follows from.
    pub fn delay_commit(&mut self) {
        let Loads { openings, page_loads, prefetches, delays_commit, .. } = &mut self.loads;
        *delays_commit = !(openings.is_empty() && page_loads.is_empty() && prefetches.is_empty());
    }

    /// Tells whether a parked call has queued a job that [`poll_job`](Self::poll_job) has yet to return.
    pub fn has_queued_loads(&self) -> bool {
        !self.ready_tasks.is_empty()
    }

    /// Runs the loads that [`poll_job`](Self::poll_job) has yet to return on this thread, and tells whether there was one.
    pub fn run_queued_loads(&mut self) -> bool {
        let previous_count = self.counters.load_count;
        while let Some(position) = self.ready_tasks.iter().position(|task| matches!(task, Task::Load(_)))
            && let Some(Task::Load(request)) = self.ready_tasks.remove(position)
        {
            self.finish_load(request.run());
        }
        self.counters.load_count > previous_count
    }

    pub(super) fn finish_load(&mut self, result: LoadResult) {
        self.counters.load_count += 1;
        self.loads.delays_commit = false;
        let tangle = match result {
            LoadResult::Opening(opening, step) => {
                let tangle = opening.tangle;
                if self.finish_opening_step(*opening, step) {
                    return;
                }
                tangle
            }
            LoadResult::Pages(tangle, result) => {
                self.loads.page_loads.remove(&tangle);
                match result.err().filter(|_| self.get_loaded(&tangle).is_some()) {
                    Some(error) if error.kind() == io::ErrorKind::InvalidData => {
                        _ = self.loads.damaged_graphs.insert(tangle)
                    }
                    Some(error) => self.loads.errors.insert_error(tangle, error),
                    None => {}
                }
                tangle
            }
            LoadResult::Prefetch(tangle, result) => {
                self.loads.prefetches.remove(&tangle);
                self.loads.prefetch_turn_count = RETRY_TURN_COUNT;
                // The repeated call finds any damage itself.
                if let Some(error) = result.err().filter(|error| error.kind() != io::ErrorKind::InvalidData) {
                    self.loads.errors.insert_error(tangle, error);
                }
                tangle
            }
        };
        self.resume_parked_operations(&tangle);
    }

    fn resume_parked_operations(&mut self, tangle: &TangleId) {
        self.notify_parked_callers(tangle);
        let budget = self.get_graph_budget();
        if let Some(loaded) = self.tangles.get_mut(tangle).and_then(|state| state.loaded.as_mut()) {
            if !self.steps.is_retained(tangle) {
                self.graph_cache.record_load(loaded, budget);
            }
            if loaded.changes.is_write_pending {
                self.write_graph(tangle, false);
            }
        }
        self.advance_submissions(tangle);
    }

    pub(super) fn notify_parked_callers(&mut self, tangle: &TangleId) {
        if self.loads.parked_tangles.remove(tangle) {
            self.events.push_back(StoreEvent::Loaded { tangle: *tangle });
            self.steps
                .take_retained_tangles(tangle)
                .iter()
                .chain([tangle])
                .for_each(|tangle| self.retain_graph(tangle));
        }
    }

    /// Keeps an open graph and its pages in memory for the next turns.
    pub(super) fn retain_graph(&mut self, tangle: &TangleId) {
        if let Some(loaded) = self.tangles.get_mut(tangle).and_then(|state| state.loaded.as_mut()) {
            self.graph_cache.expect_retry(loaded);
        }
    }

    /// Ends a turn. The prefetched reads stay while any call is parked, and until it has been repeated.
    pub(super) fn expire_prefetched_reads(&mut self) {
        match &mut self.loads.prefetch_turn_count {
            0 => {}
            turn_count if !self.loads.parked_tangles.is_empty() => *turn_count = RETRY_TURN_COUNT,
            1 => self.discard_prefetched_reads(),
            turn_count => *turn_count -= 1,
        }
    }

    /// Must follow any change of bytes in place.
    pub(super) fn discard_prefetched_reads(&mut self) {
        self.loads.prefetch_turn_count = 0;
        [&self.index.tree, &self.rows.tree]
            .iter()
            .for_each(|tree| tree.get_reader().get_disk().discard_prefetched_reads());
    }
}
