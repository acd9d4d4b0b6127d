//! Opens graphs, in jobs if that would wait for the disk, and rebuilds those with a damaged page.

use std::sync::Arc;

use tangle_core::{Graph, TangleId};

use super::Store;
use super::graph_cache::LoadedGraph;
use super::graph_opening::{GraphOpening, OpenedGraph, OpeningError, OpeningStep};
use super::loading::LoadRequest;
use super::page_source::RowPages;
use crate::job::Task;
use crate::reader::StoredHeld;
use crate::{Result, Source, StoreError};

impl Store {
    /// Makes the graph of `tangle` open; an empty one if the tangle is new. Unless `may_wait`, it may start a job and
    /// fail with [`StoreError::Loading`].
    pub(super) fn open_graph(&mut self, tangle: &TangleId, may_wait: bool) -> Result<()> {
        self.steps.record_use(tangle);
        if self.loads.damaged_graphs.contains(tangle) && !self.try_discard_pages(tangle) {
            return Err(self.report_damaged_rows(tangle, may_wait));
        }
        if self.get_loaded(tangle).is_some() {
            return Ok(());
        }
        if self.damaged_tangles.contains(tangle) {
            return Err(StoreError::Damaged { tangle: *tangle });
        }
        if may_wait {
            self.loads.cancel_opening(tangle);
        } else if self.loads.openings.contains_key(tangle) {
            return Err(self.park_call(tangle));
        }
        let mut opening = self.create_opening(tangle);
        while self.get_loaded(tangle).is_none() {
            match opening.run_step(may_wait) {
                Ok(step) => self.apply_opening_step(&mut opening, step),
                Err(OpeningError::WouldBlock) => {
                    self.check_last_load(tangle)?;
                    self.start_opening_step(opening, false);
                    return Err(self.park_call(tangle));
                }
                Err(OpeningError::DamagedPages) if self.get_row_entry_count(tangle) > 0 => {
                    self.discard_pages(tangle);
                    opening = self.create_opening(tangle);
                }
                Err(OpeningError::DamagedPages | OpeningError::DamagedLog) => return Err(self.report_damage(tangle)),
                Err(OpeningError::Io(error)) => return Err(error.into()),
            }
        }
        if may_wait {
            // Their opening was cancelled above, so nothing else keeps the graph open for them.
            self.notify_parked_callers(tangle);
        }
        self.close_graphs();
        Ok(())
    }

    fn create_page_source(&self, tangle: &TangleId) -> RowPages {
        RowPages::new(self.create_page_reader(tangle), self.options.max_inline_page_reads)
    }

    fn create_opening(&self, tangle: &TangleId) -> GraphOpening {
        GraphOpening::new(*tangle, self.create_page_source(tangle), self.get_reader(tangle), &self.options)
    }

    fn start_opening_step(&mut self, opening: GraphOpening, is_rebuild: bool) {
        self.loads.openings.insert(opening.tangle, opening.pages.clone());
        self.ready_tasks.push_back(Task::Load(LoadRequest::Opening { opening: Box::new(opening), is_rebuild }));
    }

    fn apply_opening_step(&mut self, opening: &mut GraphOpening, step: OpeningStep) {
        match step {
            OpeningStep::Replayed { entry_count, pages } => {
                self.put_pages(&opening.tangle, &opening.pages, entry_count, pages);
                opening.reader = self.get_reader(&opening.tangle);
            }
            OpeningStep::Opened(opened) => self.install_graph(*opened, opening.pages.clone()),
        }
    }

    /// Returns whether the opening continues in another job.
    pub(super) fn finish_opening_step(
        &mut self,
        mut opening: GraphOpening,
        step: Result<OpeningStep, OpeningError>,
    ) -> bool {
        let tangle = opening.tangle;
        if self.loads.openings.get(&tangle).is_none_or(|pages| !Arc::ptr_eq(pages, &opening.pages)) {
            return false;
        }
        self.loads.openings.remove(&tangle);
        let read_held_records = opening.reader.as_ref().map(|reader| &reader.indexed.held_records);
        let was_compacted = self.get_indexed(&tangle).map(|indexed| &indexed.held_records) != read_held_records;
        match step {
            _ if self.is_damaged(&tangle) => {}
            Ok(step) => {
                self.apply_opening_step(&mut opening, step);
                if self.get_loaded(&tangle).is_none() {
                    self.start_opening_step(opening, true);
                    return true;
                }
            }
            Err(OpeningError::DamagedPages) => self.discard_pages(&tangle),
            Err(OpeningError::DamagedLog) if !was_compacted => _ = self.report_damage(&tangle),
            Err(OpeningError::DamagedLog | OpeningError::WouldBlock) => {}
            Err(OpeningError::Io(error)) => self.loads.errors.insert_error(tangle, error),
        }
        false
    }

    fn install_graph(&mut self, OpenedGraph { graph, stored_counts, appended }: OpenedGraph, pages: Arc<RowPages>) {
        let (tangle, mut loaded) = (graph.tangle(), Box::new(LoadedGraph::new(graph, pages, stored_counts)));
        self.graph_cache.add_graph(&mut loaded);
        self.tangles.entry(tangle).or_default().loaded = Some(loaded);
        self.queue_entries(&tangle, appended, |_| Source::NONE);
    }

    /// Replaces the tangle's graph and rows with `graph`, which is wholly in memory.
    pub(super) fn replace_graph(&mut self, graph: Graph, held: StoredHeld) {
        let tangle = graph.tangle();
        self.unload_graph(&tangle);
        self.clear_rows(&tangle);
        self.loads.damaged_graphs.remove(&tangle);
        self.notify_parked_callers(&tangle);
        let pages = Arc::new(self.create_page_source(&tangle));
        self.install_graph(OpenedGraph::new(graph.with_source(pages.clone()), held), pages);
    }

    /// Schedules a rebuild of the tangle's rows, and returns the error for the call that found the damage.
    pub(super) fn report_damaged_rows(&mut self, tangle: &TangleId, may_wait: bool) -> StoreError {
        self.loads.damaged_graphs.insert(*tangle);
        if may_wait { StoreError::DamagedGraph { tangle: *tangle } } else { self.park_call(tangle) }
    }

    pub(super) fn discard_damaged_pages(&mut self) {
        for tangle in self.loads.damaged_graphs.clone() {
            self.try_discard_pages(&tangle);
        }
    }

    /// Closes a graph with a damaged page, unless it has entries that are not in the log yet.
    fn try_discard_pages(&mut self, tangle: &TangleId) -> bool {
        let is_durable = self.tangles.get(tangle).is_none_or(|state| self.commits.is_durable(state.last_commit));
        if is_durable {
            self.loads.damaged_graphs.remove(tangle);
            self.discard_pages(tangle);
            self.notify_parked_callers(tangle);
            self.ready_tasks.push_back(Task::Resume(*tangle));
        }
        is_durable
    }

    fn discard_pages(&mut self, tangle: &TangleId) {
        tracing::warn!(%tangle, "a page of the graph index is damaged; the index is rebuilt from the posts");
        self.counters.rebuilt_graph_count += 1;
        self.rows.is_flush_requested = true;
        self.unload_graph(tangle);
        self.clear_rows(tangle);
    }
}
