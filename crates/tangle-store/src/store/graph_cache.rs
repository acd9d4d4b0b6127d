//! Keeps the open graphs within their memory budget: writes their changes, evicts their pages and closes them.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use tangle_core::{Graph, TangleId};

use super::cold_graphs::{ColdGraphs, Coldness};
use super::graph_budget::GraphBudget;
use super::graph_queue::GraphQueue;
use super::graph_writes::UnwrittenChanges;
use super::held::StoredCounts;
use super::page_source::RowPages;
use super::recent_payloads::RecentPayloads;
use super::{Store, TangleState};

/// The most recently used graphs stay open whatever their size, so that many held posts are not read on every use.
const MIN_OPEN_GRAPHS: usize = 4;
/// The budget for each identity log that may be open. Every connection opens one, which is rarely used again.
const BUDGET_BYTES_PER_IDENTITY_LOG: usize = 128 << 10;
const READS_PER_MEASUREMENT: u32 = 16;
/// After a load, its graph keeps its pages for this many turns, so that the parked operations can be repeated first.
pub(super) const RETRY_TURN_COUNT: u64 = 32;
/// A graph that keeps loading pages evicts those that it did not use during this many loads.
const LOADS_PER_EVICTION: u32 = 4;
/// Bounds the time of one turn.
const MAX_CLOSED_GRAPHS_PER_TURN: usize = 8;

pub(super) struct LoadedGraph {
    pub graph: Graph,
    pub pages: Arc<RowPages>,
    pub stored_counts: StoredCounts,
    pub changes: UnwrittenChanges,
    /// The first indexes of the latest calls of `read_payloads`.
    pub recent_read_starts: [Option<u32>; 16],
    pub last_use: u64,
    /// The reads since `resident_bytes` was measured.
    read_count: u32,
    /// The memory that only closing the graph or writing its changes frees.
    resident_bytes: usize,
    page_bytes: usize,
    is_in_clock: bool,
    is_in_identity_logs: bool,
    pub coldness: Coldness,
    load_count: u32,
    /// The last turn in which the graph is exempt from eviction.
    retry_turn: u64,
}

impl LoadedGraph {
    pub fn new(graph: Graph, pages: Arc<RowPages>, stored_counts: StoredCounts) -> Self {
        Self {
            changes: UnwrittenChanges::new(&graph),
            coldness: Coldness::new(&graph),
            graph,
            pages,
            stored_counts,
            recent_read_starts: Default::default(),
            last_use: 0,
            read_count: 0,
            resident_bytes: 0,
            page_bytes: 0,
            is_in_clock: false,
            is_in_identity_logs: false,
            load_count: 0,
            retry_turn: 0,
        }
    }
}

#[derive(Default)]
pub(super) struct GraphCache {
    pub tangles: BTreeSet<TangleId>,
    budget: GraphBudget,
    resident_bytes: usize,
    page_bytes: usize,
    /// The graphs with cached pages, in the order in which the clock algorithm visits them.
    clock: VecDeque<TangleId>,
    /// The least recently used graphs at some earlier time, each with its last use then. The oldest is last.
    closing_candidates: Vec<(u64, TangleId)>,
    /// In the order in which they were opened. Some may have been closed since.
    identity_logs: VecDeque<TangleId>,
    pub cold: ColdGraphs,
    /// The graphs with many unwritten changes, by their last appends.
    pub backlogs: GraphQueue,
    /// The graphs that got posts in this turn.
    changed_tangles: BTreeSet<TangleId>,
    pub recent_payloads: RecentPayloads,
    pub use_count: u64,
    pub turn: u64,
}

impl GraphCache {
    pub fn get_memory_bytes(&self) -> usize {
        self.resident_bytes + self.page_bytes
    }

    pub fn add_graph(&mut self, loaded: &mut LoadedGraph) {
        self.tangles.insert(loaded.graph.tangle());
        self.record_read(loaded);
        self.measure_graph(loaded);
        self.record_append(loaded, false);
    }

    /// Records a use of `loaded` that can grow only its caches. Measuring a graph reads dozens of cache lines.
    pub fn record_read(&mut self, loaded: &mut LoadedGraph) {
        self.use_count += 1;
        loaded.last_use = self.use_count;
        loaded.read_count += 1;
        if loaded.read_count >= READS_PER_MEASUREMENT { self.measure_graph(loaded) } else { self.measure_pages(loaded) }
    }

    pub fn measure_graph(&mut self, loaded: &mut LoadedGraph) {
        self.measure_pages(loaded);
        self.resident_bytes -= loaded.resident_bytes;
        (loaded.resident_bytes, loaded.read_count) = (loaded.graph.estimate_memory_bytes() - loaded.page_bytes, 0);
        self.resident_bytes += loaded.resident_bytes;
        self.cold.update_graph(&loaded.graph, &mut loaded.coldness, loaded.resident_bytes + loaded.page_bytes);
        if loaded.graph.is_identity_log() && !std::mem::replace(&mut loaded.is_in_identity_logs, true) {
            self.identity_logs.push_back(loaded.graph.tangle());
        }
    }

    fn measure_pages(&mut self, loaded: &mut LoadedGraph) {
        self.page_bytes -= std::mem::replace(&mut loaded.page_bytes, loaded.graph.get_cached_page_bytes());
        self.page_bytes += loaded.page_bytes;
        if loaded.page_bytes > 0 && !std::mem::replace(&mut loaded.is_in_clock, true) {
            self.clock.push_back(loaded.graph.tangle());
        }
    }

    /// Records that `loaded` got posts. With `starts_commit`, they are its first entries in the open commit.
    pub fn record_append(&mut self, loaded: &mut LoadedGraph, starts_commit: bool) {
        loaded.changes.commit_count += u32::from(starts_commit);
        self.changed_tangles.insert(loaded.graph.tangle());
    }

    /// Keeps the pages of `loaded` until its parked operations have been repeated.
    pub fn expect_retry(&self, loaded: &mut LoadedGraph) {
        loaded.retry_turn = self.turn + RETRY_TURN_COUNT;
    }

    /// Records that a job has read something that operations on `loaded` wait for.
    pub fn record_load(&mut self, loaded: &mut LoadedGraph, budget: usize) {
        loaded.load_count += 1;
        if loaded.load_count.is_multiple_of(LOADS_PER_EVICTION) && self.has_excess_pages(budget) {
            loaded.graph.evict_unused_pages();
            self.measure_pages(loaded);
        }
    }

    fn has_excess_pages(&self, budget: usize) -> bool {
        self.page_bytes > budget - self.resident_bytes.min(budget / 2)
    }
}

impl Store {
    /// Lowers the memory of the open graphs below `max_graph_memory_bytes`: to the start of `limits`, or up to their end
    /// while evicted graphs are soon used again.
    pub fn set_graph_budget(&mut self, limits: RangeInclusive<usize>) {
        self.graph_cache.budget.set_limits(limits);
    }

    pub(super) fn get_graph_budget(&self) -> usize {
        self.options.max_graph_memory_bytes.min(self.graph_cache.budget.get_bytes())
    }

    /// Ends a turn: the calls between two times that the owner took all jobs.
    pub(super) fn maintain_graphs(&mut self) {
        self.graph_cache.turn += 1;
        self.discard_damaged_pages();
        self.expire_prefetched_reads();
        self.expire_recent_payloads();
        while let Some(tangle) = self.graph_cache.changed_tangles.pop_first() {
            let Some(TangleState { loaded: Some(loaded), eviction_mark, .. }) = self.tangles.get_mut(&tangle) else {
                continue;
            };
            self.graph_cache.measure_graph(loaded);
            if let Some(mark) = eviction_mark.take() {
                self.graph_cache.budget.record_return(mark, loaded.resident_bytes);
            }
            self.write_graph_if_due(&tangle);
        }
        self.write_backlogs();
        self.close_identity_logs();
        self.close_graphs();
        self.evict_pages();
    }

    /// Writes the open graphs, so that the next start replays few entries.
    pub(super) fn write_all_graphs(&mut self) {
        for tangle in self.graph_cache.tangles.clone() {
            if self.is_worth_writing(&tangle, self.options.max_replayed_records) {
                self.write_graph(&tangle, true);
                self.evict_pages();
            }
        }
    }

    /// Frees the memory of the open graphs that can be read again from the disk.
    pub fn release_caches(&mut self) {
        for tangle in self.graph_cache.tangles.clone() {
            if self.is_worth_writing(&tangle, self.options.max_replayed_records) {
                self.write_graph(&tangle, false);
            }
            self.try_close_graph(&tangle);
        }
        self.rows.is_flush_requested |= self.rows.tree.get_unfrozen_bytes() > 0;
        self.maintenance.is_flush_requested |= self.index.unfrozen_bytes > 0;
    }

    fn has_parked_operations(&self, tangle: &TangleId) -> bool {
        self.loads.is_loading(tangle)
            || self.steps.is_retained(tangle)
            || self.get_loaded(tangle).is_some_and(|loaded| loaded.retry_turn >= self.graph_cache.turn)
    }

    /// Closes the least recently used graphs while the budget is exceeded. Pages and the rest may each keep half of it.
    pub(super) fn close_graphs(&mut self) {
        self.close_cold_graphs();
        self.close_candidates();
        if self.has_excess_graphs() && self.graph_cache.closing_candidates.is_empty() {
            let get_last_use = |tangle: &TangleId| Some((self.get_loaded(tangle)?.last_use, *tangle));
            let mut candidates: Vec<_> = self.graph_cache.tangles.iter().filter_map(get_last_use).collect();
            candidates.sort_unstable_by(|left, right| right.cmp(left));
            let kept_count = (candidates.len() / 4).max(MIN_OPEN_GRAPHS).min(candidates.len());
            self.graph_cache.closing_candidates = candidates.split_off(kept_count);
            self.close_candidates();
        }
    }

    fn close_identity_logs(&mut self) {
        let max_count = (self.get_graph_budget() / BUDGET_BYTES_PER_IDENTITY_LOG).max(MIN_OPEN_GRAPHS);
        for _ in max_count..self.graph_cache.identity_logs.len().min(max_count + 8 * MAX_CLOSED_GRAPHS_PER_TURN) {
            let Some(tangle) = self.graph_cache.identity_logs.pop_front() else { return };
            if self.is_graph_open(&tangle) && !self.try_close_graph(&tangle) {
                self.graph_cache.identity_logs.push_back(tangle);
            }
        }
    }

    pub(super) fn is_graph_idle(&self, tangle: &TangleId) -> bool {
        self.is_settled(&self.tangles[tangle]) && !self.is_damaged(tangle) && !self.has_parked_operations(tangle)
    }

    /// Closes an open graph unless something still needs it, and returns whether it did.
    pub(super) fn try_close_graph(&mut self, tangle: &TangleId) -> bool {
        let is_idle = self.is_graph_idle(tangle);
        if is_idle {
            self.refresh_checkpoint(tangle);
            self.unload_graph(tangle);
        }
        is_idle
    }

    fn has_excess_graphs(&self) -> bool {
        let budget = self.get_graph_budget();
        self.graph_cache.resident_bytes > budget - self.graph_cache.page_bytes.min(budget / 2)
    }

    fn close_candidates(&mut self) {
        for _ in 0..MAX_CLOSED_GRAPHS_PER_TURN {
            let has_excess = self.has_excess_graphs();
            let Some((last_use, tangle)) = self.graph_cache.closing_candidates.pop_if(|_| has_excess) else { return };
            if self.get_loaded(&tangle).is_none_or(|loaded| loaded.last_use != last_use)
                || self.has_parked_operations(&tangle)
            {
                continue;
            }
            if let Some(TangleState { loaded: Some(loaded), eviction_mark, .. }) = self.tangles.get_mut(&tangle) {
                *eviction_mark = Some(self.graph_cache.budget.record_eviction(loaded.resident_bytes));
            }
            if self.is_worth_writing(&tangle, self.options.max_replayed_records / 4) {
                self.write_graph(&tangle, false);
                // Nearly all of its memory is evictable now, so it can stay open for another round.
                if self.graph_cache.resident_bytes <= self.get_graph_budget() {
                    continue;
                }
            }
            self.try_close_graph(&tangle);
        }
    }

    /// Evicts pages by the clock algorithm while they exceed the rest of the budget.
    fn evict_pages(&mut self) {
        for _ in 0..2 * self.graph_cache.clock.len() {
            let has_excess = self.graph_cache.has_excess_pages(self.get_graph_budget())
                || self.graph_cache.page_bytes > self.options.max_graph_page_bytes;
            let Some(tangle) = self.graph_cache.clock.pop_front_if(|_| has_excess) else { return };
            let is_exempt = self.has_parked_operations(&tangle);
            let Some(loaded) = self.tangles.get_mut(&tangle).and_then(|state| state.loaded.as_mut()) else { continue };
            if !is_exempt {
                loaded.graph.evict_unused_pages();
                loaded.pages.discard_fetched_pages();
            }
            loaded.is_in_clock = false;
            self.graph_cache.measure_pages(loaded);
        }
    }

    pub(super) fn unload_graph(&mut self, tangle: &TangleId) {
        self.loads.cancel_opening(tangle);
        let Some(mut loaded) = self.tangles.get_mut(tangle).and_then(|state| state.loaded.take()) else { return };
        loaded.pages.close();
        let cache = &mut self.graph_cache;
        cache.resident_bytes -= loaded.resident_bytes;
        cache.page_bytes -= loaded.page_bytes;
        cache.tangles.remove(tangle);
        cache.recent_payloads.remove_tangle(tangle);
        cache.cold.remove_graph(&mut loaded.coldness);
        cache.backlogs.remove_graph(&mut loaded.changes.backlog_position);
        if loaded.is_in_clock {
            cache.clock.retain(|other| other != tangle);
        }
    }
}
