//! Keeps the graphs that are unlikely to be used again within the owner's spare memory.
//!
//! A graph is **cold** if it has got no content since it was opened, and was either replayed whole or got control
//! posts. That describes a relay's many small and quiet tangles, which would otherwise fill any budget. A graph without
//! pages also becomes cold once it is no longer used.

use std::time::Duration;

use tangle_core::{Graph, TangleId};

use super::Store;
use super::graph_queue::{GraphQueue, QueuePosition};

/// Bounds the time of one call.
const MAX_VISITED_GRAPHS: usize = 8;
const MAX_AGED_GRAPHS: usize = 256;
/// A graph counts as unused after one to two such periods.
const AGING_PERIOD: Duration = Duration::from_secs(30);

pub(super) struct Coldness {
    pub has_new_content: bool,
    /// The length of the log if the graph was opened from pages.
    opened_count: Option<u32>,
    position: QueuePosition,
}

impl Coldness {
    pub fn new(graph: &Graph) -> Self {
        Self {
            has_new_content: false,
            opened_count: (graph.get_stored_count() > 0).then(|| graph.len()),
            position: QueuePosition::default(),
        }
    }
}

#[derive(Default)]
pub(super) struct ColdGraphs {
    graphs: GraphQueue,
    max_bytes: Option<usize>,
    /// The cache's use count at the start of the previous and of the present [`AGING_PERIOD`], and the end of the latter.
    period_use_counts: [u64; 2],
    period_end_time: Duration,
    /// The next tangle to check in this period.
    aging_cursor: Option<TangleId>,
}

impl ColdGraphs {
    pub fn update_graph(&mut self, graph: &Graph, coldness: &mut Coldness, byte_count: usize) {
        if !coldness.has_new_content && coldness.opened_count != Some(graph.len()) {
            self.graphs.push_graph(&mut coldness.position, graph.tangle(), byte_count);
        } else {
            self.remove_graph(coldness);
        }
    }

    pub fn remove_graph(&mut self, coldness: &mut Coldness) {
        self.graphs.remove_graph(&mut coldness.position);
    }

    fn has_excess(&self) -> bool {
        self.max_bytes.is_some_and(|max_bytes| self.graphs.get_byte_count() > max_bytes)
    }
}

impl Store {
    /// Limits the part of `max_graph_memory_bytes` that small graphs without new content take.
    pub fn set_cold_graph_budget(&mut self, max_bytes: usize) {
        self.graph_cache.cold.max_bytes = Some(max_bytes);
    }

    /// Makes some of the unused graphs without pages cold. The owner calls it a few times a second.
    pub fn age_graphs(&mut self, now: Duration) {
        let cache = &mut self.graph_cache;
        if now >= cache.cold.period_end_time {
            cache.cold.period_use_counts = [cache.cold.period_use_counts[1], cache.use_count];
            cache.cold.period_end_time = now + AGING_PERIOD;
            cache.cold.aging_cursor = cache.cold.aging_cursor.or(cache.tangles.first().copied());
        }
        let Some(cursor) = cache.cold.aging_cursor else { return };
        let mut tangles = cache.tangles.range(cursor..).copied();
        let batch = Vec::from_iter(tangles.by_ref().take(MAX_AGED_GRAPHS));
        cache.cold.aging_cursor = tangles.next();
        for tangle in batch {
            if let Some(loaded) = self.tangles.get_mut(&tangle).and_then(|state| state.loaded.as_mut())
                && loaded.last_use <= cache.cold.period_use_counts[0]
                && loaded.graph.get_stored_count() == 0
                && std::mem::take(&mut loaded.coldness.has_new_content)
            {
                cache.measure_graph(loaded);
            }
        }
    }

    /// The newest graph stays open, since its caller is about to use it.
    pub(super) fn close_cold_graphs(&mut self) {
        for _ in 0..MAX_VISITED_GRAPHS.min(self.graph_cache.cold.graphs.len().saturating_sub(1)) {
            let cold = &self.graph_cache.cold;
            let Some((tangle, byte_count)) = cold.graphs.get_oldest().filter(|_| cold.has_excess()) else { return };
            let is_idle = self.is_graph_idle(&tangle);
            let Some(loaded) = self.tangles.get_mut(&tangle).and_then(|state| state.loaded.as_mut()) else { return };
            // Opening it again would read all held posts.
            if !is_idle || loaded.graph.get_held_count() > 0 {
                self.graph_cache.cold.update_graph(&loaded.graph, &mut loaded.coldness, byte_count);
                continue;
            }
            if self.is_worth_writing(&tangle, 2 * self.options.max_replayed_records) {
                self.write_graph(&tangle, false);
            }
            self.try_close_graph(&tangle);
        }
    }
}
