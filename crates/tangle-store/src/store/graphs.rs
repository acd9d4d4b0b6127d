//! Queries a tangle's graph.

use std::task::Poll;

use tangle_core::{Checkpoint, Graph, PageFault, TangleId};

use super::Store;
use super::graph_cache::LoadedGraph;
use crate::store::blocking::may_block;
use crate::{Result, StoreError};

impl Store {
    /// Calls `read` with the committed part of the tangle's graph, which is empty for an unknown tangle.
    ///
    /// A page fault ends `read` at any call of a graph method and makes this call fail. So `read` must change nothing
    /// that a retry or the caller's error path depends on. The pages that it reads stay in memory until the next
    /// `poll_job`, `complete_job` or call on another tangle.
    pub fn read_graph<T>(&mut self, tangle: &TangleId, read: impl FnOnce(&Graph) -> T) -> Result<T> {
        self.read_graph_prefix(tangle, Some(self.get_durable_count(tangle)), read)
    }

    /// Like [`read_graph`](Self::read_graph), but includes the posts that await their commit. It is for composing,
    /// deduplicating and refusing; nothing that a crash would undo may be shown, sent or permitted.
    pub fn read_uncommitted_graph<T>(&mut self, tangle: &TangleId, read: impl FnOnce(&Graph) -> T) -> Result<T> {
        self.read_graph_prefix(tangle, None, read)
    }

    /// Like [`read_uncommitted_graph`](Self::read_uncommitted_graph), but if inserting `posts` could release held ones,
    /// `read` gets the graph as it would be after that.
    pub fn preview_releases<T>(
        &mut self,
        tangle: &TangleId,
        posts: &[tangle_core::VerifiedPost],
        read: impl FnOnce(&Graph) -> T,
    ) -> Result<T> {
        if posts.is_empty() || self.read_uncommitted_graph(tangle, Graph::get_held_count)? == 0 {
            return self.read_uncommitted_graph(tangle, read);
        }
        // The fork does not keep its pages, so a repeated call makes progress only if the source does.
        let pages = self.get_loaded(tangle).expect("the graph is open").pages.clone();
        self.access_graph(tangle, self.may_wait(), |graph| {
            pages.retain_reads(|| tangle_core::catch_page_fault(|| graph.preview_insertion(posts, read)))
        })
    }

    /// Like [`read_graph`](Self::read_graph), but closes a graph that it opened if `search` returns `None`. A search of
    /// all tangles thus does not evict the graphs that are in use.
    pub fn search_graph<T>(
        &mut self,
        tangle: &TangleId,
        search: impl FnOnce(&Graph) -> Option<T>,
    ) -> Result<Option<T>> {
        let was_open = self.is_graph_open(tangle);
        let result = self.read_graph(tangle, search)?;
        if result.is_none() && !was_open && self.is_graph_open(tangle) {
            self.try_close_graph(tangle);
        }
        Ok(result)
    }

    fn read_graph_prefix<T>(
        &mut self,
        tangle: &TangleId,
        count: Option<u32>,
        read: impl FnOnce(&Graph) -> T,
    ) -> Result<T> {
        if !self.contains_tangle(tangle) {
            return Ok(read(&Graph::new(*tangle)));
        }
        self.access_graph(tangle, self.may_wait(), |graph| {
            graph.set_committed_count(count.unwrap_or(0));
            graph.read_prefix(count.unwrap_or(u32::MAX), read)
        })
    }

    /// Calls `read` under [`Store::forbid_blocking`]. After [`Poll::Pending`], a [`StoreEvent::Loaded`](crate::StoreEvent::Loaded) follows.
    pub fn try_read<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Poll<Result<T>> {
        let _guard = Store::forbid_blocking();
        let result = read(self);
        if matches!(result, Err(StoreError::Loading { .. })) { Poll::Pending } else { Poll::Ready(result) }
    }

    /// A step that cannot be repeated waits rather than apply in part, and fails the disk's assertion if it does.
    pub(super) fn may_wait(&self) -> bool {
        may_block() || self.steps.current.as_ref().is_some_and(|step| step.has_inserted_posts)
    }

    /// Opens the tangle's graph and calls `access`. Every use of a graph that can read a page goes through here.
    pub(super) fn access_graph<T>(
        &mut self,
        tangle: &TangleId,
        may_wait: bool,
        access: impl FnOnce(&mut Graph) -> Result<T, PageFault>,
    ) -> Result<T> {
        self.open_graph(tangle, may_wait)?;
        let loaded = self.tangles.get_mut(tangle).and_then(|state| state.loaded.as_mut()).expect("the graph is open");
        loaded.pages.start_call(may_wait);
        let result = access(&mut loaded.graph);
        self.graph_cache.record_read(loaded);

        result.map_err(|fault| self.handle_fault(tangle, fault, may_wait))
    }

    pub(super) fn get_loaded(&self, tangle: &TangleId) -> Option<&LoadedGraph> {
        self.tangles.get(tangle)?.loaded.as_deref()
    }

    pub(super) fn get_loaded_mut(&mut self, tangle: &TangleId) -> Option<&mut LoadedGraph> {
        self.tangles.get_mut(tangle)?.loaded.as_deref_mut()
    }

    /// Tells whether the tangle's graph is open. Its pages may still be on the disk.
    pub fn is_graph_open(&self, tangle: &TangleId) -> bool {
        self.get_loaded(tangle).is_some()
    }

    /// Returns the length of the tangle's log, including the entries that await their commit. It reads nothing.
    pub fn get_uncommitted_count(&self, tangle: &TangleId) -> u32 {
        self.get_loaded(tangle).map_or_else(|| self.get_durable_count(tangle), |loaded| loaded.graph.len())
    }

    /// Returns the length of the durable prefix of the tangle's log.
    pub(super) fn get_durable_count(&self, tangle: &TangleId) -> u32 {
        let cached_count = self.tangles.get(tangle).and_then(|state| state.durable_count);
        cached_count.unwrap_or_else(|| self.get_indexed(tangle).map_or(0, |indexed| indexed.count))
    }

    /// Returns the checkpoint of the durable prefix. It needs the graph only if the last commit left many heads.
    pub fn get_durable_checkpoint(&mut self, tangle: &TangleId) -> Result<Checkpoint> {
        if let Some(checkpoint) = self.refresh_checkpoint(tangle) {
            return Ok(checkpoint);
        }
        let checkpoint = self.read_graph(tangle, |graph| graph.get_checkpoint(graph.len()))?;
        self.tangles.entry(*tangle).and_modify(|state| state.checkpoint = Some(checkpoint));
        Ok(checkpoint)
    }

    /// Returns the durable checkpoint if that needs no read.
    pub fn refresh_checkpoint(&mut self, tangle: &TangleId) -> Option<Checkpoint> {
        let count = self.get_durable_count(tangle);
        let state = self.tangles.get_mut(tangle)?;
        state.durable_count = Some(count);
        if state.checkpoint.is_none_or(|checkpoint| checkpoint.count != count) {
            let digest = state.number.and_then(|number| self.index.tangles.get(&number)?.digest);
            let whole_graph = state.loaded.as_ref().map(|loaded| &loaded.graph).filter(|graph| graph.len() == count);
            state.checkpoint =
                digest.map(|digest| Checkpoint { count, digest }).or_else(|| Some(whole_graph?.get_checkpoint(count)));
        }
        state.checkpoint
    }
}

impl Store {
    /// It opens no graph, and is never parked.
    pub fn get_committed_log(&self, tangle: &TangleId) -> crate::CommittedLog {
        crate::CommittedLog { entry_count: self.get_durable_count(tangle) }
    }
}
