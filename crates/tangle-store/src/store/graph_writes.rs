//! Decides when the changes of an open graph are written to its pages, and writes them.

use bytes::Bytes;
use tangle_core::{Graph, PageKey, TangleId, catch_page_fault};

use super::Store;
use super::graph_cache::LoadedGraph;
use super::graph_queue::QueuePosition;
use super::page_reader::create_row_key;
use super::page_source::RowPages;
use crate::limits::MAX_UNWRITTEN_GRAPH_BYTES;

/// Replaying fewer entries at the next opening costs less than writing their pages.
const MIN_WRITTEN_ENTRIES: u32 = 2;
/// Changes of this size are a *backlog*. They exceed the last pages of the tables, which each write repeats.
const MIN_BACKLOG_BYTES: usize = 64 << 10;
/// A store without pending submissions writes a backlog that has not grown for this many turns.
const BACKLOG_IDLE_TURN_COUNT: u64 = 64;
/// Bounds the time of one turn. A turn appends less than this, so the backlogs stay within their budget.
const MAX_WRITTEN_BACKLOG_BYTES_PER_TURN: usize = 2 << 20;

/// The state of one graph's changes.
pub(super) struct UnwrittenChanges {
    /// Whether they are due to be written, and wait for pages.
    pub is_write_pending: bool,
    /// The commits with entries that are in no page. Each is a record that the next opening would have to read.
    pub commit_count: u32,
    pub backlog_position: QueuePosition,
    last_append_turn: u64,
}

impl UnwrittenChanges {
    pub fn new(graph: &Graph) -> Self {
        let (is_write_pending, backlog_position, last_append_turn) = Default::default();
        Self { commit_count: count_unwritten_entries(graph), is_write_pending, backlog_position, last_append_turn }
    }
}

fn count_unwritten_entries(graph: &Graph) -> u32 {
    graph.len() - graph.get_stored_count()
}

impl Store {
    /// Writes a graph that got posts in this turn if that is due, and otherwise records its backlog.
    pub(super) fn write_graph_if_due(&mut self, tangle: &TangleId) {
        let Some(loaded) = self.tangles.get_mut(tangle).and_then(|state| state.loaded.as_deref_mut()) else { return };
        let LoadedGraph { graph, changes, .. } = loaded;
        // Each write includes all heads, of which four are as large as an entry.
        if changes.is_write_pending || 4 * (count_unwritten_entries(graph) as usize) < graph.get_head_count() {
            return;
        }
        // The first write costs most, since it includes every table.
        let max_commit_count = if graph.get_stored_count() == 0 { 2 } else { 1 } * self.options.max_replayed_records;
        let byte_count = graph.estimate_changed_bytes();
        // Pages can refer only to durable posts, so a later write repeats fewer.
        let max_bytes = MAX_UNWRITTEN_GRAPH_BYTES * if self.options.refers_to_logged_posts { 3 } else { 1 };
        if changes.commit_count >= max_commit_count || byte_count >= max_bytes {
            self.write_graph(tangle, false);
        } else if byte_count >= MIN_BACKLOG_BYTES && self.options.max_backlog_bytes.is_some() {
            changes.last_append_turn = self.graph_cache.turn;
            self.graph_cache.backlogs.push_graph(&mut changes.backlog_position, *tangle, byte_count);
        }
    }

    /// Writes the backlogs that grew longest ago, which are those of finished transfers.
    pub(super) fn write_backlogs(&mut self) {
        let mut written_bytes = 0;
        while written_bytes < MAX_WRITTEN_BACKLOG_BYTES_PER_TURN
            && let Some((tangle, byte_count)) = self.graph_cache.backlogs.get_oldest()
            && let Some(loaded) = self.tangles.get_mut(&tangle).and_then(|state| state.loaded.as_deref_mut())
        {
            let cache = &mut self.graph_cache;
            let has_excess = Some(cache.backlogs.get_byte_count()) > self.options.max_backlog_bytes;
            let is_idle = self.submitted_bytes == 0
                && written_bytes == 0
                && cache.turn - loaded.changes.last_append_turn >= BACKLOG_IDLE_TURN_COUNT;
            if !has_excess && !is_idle {
                return;
            }
            cache.backlogs.remove_graph(&mut loaded.changes.backlog_position);
            self.write_graph(&tangle, false);
            written_bytes += byte_count;
        }
    }

    /// Moves the changes of an open graph into its rows. Unless `may_wait`, that may have to follow a load.
    pub(super) fn write_graph(&mut self, tangle: &TangleId, may_wait: bool) {
        if !self.contains_tangle(tangle) || self.is_damaged(tangle) {
            return;
        }
        let logged_count = self.count_referable_entries(tangle);
        let result = self.access_graph(tangle, may_wait, |graph| {
            catch_page_fault(|| graph.take_pages_with_references(logged_count))
        });
        // After an error, the changes stay in memory until the next write is due.
        let is_pending = matches!(result, Ok(None)) && self.start_page_load(tangle).is_ok();
        let Some(loaded) = self.tangles.get_mut(tangle).and_then(|state| state.loaded.as_mut()) else { return };
        loaded.changes.is_write_pending = is_pending;
        if let Ok(Some(pages)) = result {
            loaded.changes.commit_count = 0;
            self.graph_cache.backlogs.remove_graph(&mut loaded.changes.backlog_position);
            self.graph_cache.measure_graph(loaded);
            let (source, entry_count) = (loaded.pages.clone(), loaded.graph.len());
            self.put_pages(tangle, &source, entry_count, pages);
        }
    }

    pub(super) fn put_pages(
        &mut self,
        tangle: &TangleId,
        source: &RowPages,
        entry_count: u32,
        pages: Vec<(PageKey, Bytes)>,
    ) {
        self.put_rows(tangle, entry_count, pages.into_iter().map(|(key, page)| (create_row_key(key), Some(page))));
        source.record_write(self.create_page_reader(tangle));
        if let Some(number) =
            self.tangles.get(tangle).and_then(|state| state.number).filter(|_| self.options.tracks_arrivals)
        {
            self.rows.paged_entries.record_pages(number, entry_count);
        }
    }

    /// Tells whether a graph should be written before it is closed. A log below `min_length` is only ever replayed.
    pub(super) fn is_worth_writing(&self, tangle: &TangleId, min_length: u32) -> bool {
        self.get_loaded(tangle).is_some_and(|loaded| {
            loaded.graph.len() >= min_length && count_unwritten_entries(&loaded.graph) >= MIN_WRITTEN_ENTRIES
        })
    }
}
