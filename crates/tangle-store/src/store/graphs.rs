//! Loads graphs on demand and evicts them under a memory budget.

use std::collections::BTreeSet;

use foldhash::HashMap;
use tangle_core::{Checkpoint, Graph, IdentityId, Kind, PostId, Principal, ReadAccess, TangleId};

use super::Store;
use super::held::StoredCounts;
use crate::reader::StoredHeld;
use crate::{Result, Source, StoreError};

/// The most recently used graphs stay loaded whatever their size, so that a huge one is not reloaded on every use.
const MIN_LOADED_GRAPHS: usize = 4;
const READS_PER_MEASUREMENT: u32 = 16;

pub(super) struct LoadedGraph {
    pub graph: Graph,
    pub stored_counts: StoredCounts,
    last_use: u64,
    /// The reads since `memory_bytes` was measured.
    read_count: u32,
    memory_bytes: usize,
}

#[derive(Default)]
pub(super) struct GraphCache {
    pub tangles: BTreeSet<TangleId>,
    pub memory_bytes: usize,
    /// The unloaded tangles that are slow to load, each with the number of its load if one is in flight.
    pub large_tangles: HashMap<TangleId, Option<u64>>,
    pub load_count: u64,
    pub is_parking: bool,
    use_count: u64,
}

impl GraphCache {
    /// Records a use of `loaded` that can grow only its query caches. Measuring a graph reads a dozen cache lines.
    fn record_read(&mut self, loaded: &mut LoadedGraph) {
        self.use_count += 1;
        loaded.last_use = self.use_count;
        loaded.read_count += 1;
        if loaded.read_count >= READS_PER_MEASUREMENT {
            self.record_use(loaded);
        }
    }

    /// Records a use of `loaded` and its present size.
    pub fn record_use(&mut self, loaded: &mut LoadedGraph) {
        self.use_count += 1;
        (loaded.last_use, loaded.read_count) = (self.use_count, 0);
        self.memory_bytes -= loaded.memory_bytes;
        loaded.memory_bytes = loaded.graph.estimate_memory_bytes();
        self.memory_bytes += loaded.memory_bytes;
    }
}

impl Store {
    /// Calls `read` with the committed part of the tangle's graph, which is empty for an unknown tangle.
    ///
    /// A page fault ends `read` at any call of a graph method and makes this call fail. So `read` must change nothing
    /// that a retry or the caller's error path depends on.
    pub fn read_graph<T>(&mut self, tangle: &TangleId, read: impl FnOnce(&Graph) -> T) -> Result<T> {
        self.read_graph_prefix(tangle, self.get_durable_count(tangle), read)
    }

    /// Like [`read_graph`](Self::read_graph), but includes the posts that await their commit. It is for composing,
    /// deduplicating and refusing; nothing that a crash would undo may be shown, sent or permitted.
    pub fn read_uncommitted_graph<T>(&mut self, tangle: &TangleId, read: impl FnOnce(&Graph) -> T) -> Result<T> {
        self.read_graph_prefix(tangle, u32::MAX, read)
    }

    fn read_graph_prefix<T>(&mut self, tangle: &TangleId, count: u32, read: impl FnOnce(&Graph) -> T) -> Result<T> {
        if !self.contains_tangle(tangle) {
            return Ok(read(&Graph::new(*tangle)));
        }
        if self.graph_cache.is_parking && !self.request_graph(tangle) {
            return Err(StoreError::Loading { tangle: *tangle });
        }
        self.load_graph(tangle)?;
        let loaded = self.tangles.get_mut(tangle).and_then(|state| state.loaded.as_mut());
        Ok(loaded.expect("the graph is loaded").graph.read_prefix(count, read).map_err(|fault| fault.error)?)
    }

    /// Chooses what a call does when it needs the disk: wait for it, or with `is_parking` start a job and fail with
    /// [`StoreError::Loading`]. An owner turns it on around the operations that it can repeat. Returns the previous value.
    pub fn set_parking(&mut self, is_parking: bool) -> bool {
        std::mem::replace(&mut self.graph_cache.is_parking, is_parking)
    }

    /// Returns the tangle's graph, loading it if needed, or `None` if the store has nothing of the tangle.
    /// Entries from `get_durable_count` on are not durable yet.
    pub fn get_graph(&mut self, tangle: &TangleId) -> Result<Option<&Graph>> {
        if !self.contains_tangle(tangle) {
            return Ok(None);
        }
        self.load_graph(tangle)?;
        Ok(self.get_loaded_graph(tangle))
    }

    /// Returns the graph if it is in memory. A call of `get_graph` for another tangle may evict it, unless it is one of
    /// the last four used.
    pub fn get_loaded_graph(&self, tangle: &TangleId) -> Option<&Graph> {
        Some(&self.tangles.get(tangle)?.loaded.as_ref()?.graph)
    }

    /// Makes the next lookups of `posts` in their loaded graphs faster, by overlapping their cache misses.
    pub fn prefetch_posts(&self, posts: &[(TangleId, PostId)]) {
        let graphs: Vec<_> = posts.iter().map(|(tangle, _)| self.get_loaded_graph(tangle)).collect();
        let length_sum = graphs.iter().flatten().fold(0, |sum, graph| sum ^ graph.len());
        let found_count = graphs.iter().zip(posts).filter_map(|(graph, (_, id))| graph.as_ref()?.get_index(id)).count();
        std::hint::black_box((length_sum, found_count));
    }

    /// Returns what `principal` may read. For a member, it does not load a graph that was evicted.
    pub fn get_read_access(&mut self, tangle: &TangleId, principal: &Principal) -> Result<ReadAccess> {
        if self.was_reader_at_eviction(tangle, principal) {
            return Ok(ReadAccess::Full);
        }
        // An unknown tangle has nothing to leak.
        Ok(self.get_graph(tangle)?.map_or(ReadAccess::Full, |graph| graph.get_read_access(principal)))
    }

    /// Returns whether the tangle's graph is evicted and gives `principal` full access.
    pub fn was_reader_at_eviction(&self, tangle: &TangleId, principal: &Principal) -> bool {
        let readers = self.tangles.get(tangle).and_then(|state| state.readers.as_ref());
        readers.is_some_and(|readers| readers.has_full_access(tangle, principal))
    }

    /// Returns a counter that every use of a graph raises.
    pub fn get_graph_use_count(&self) -> u64 {
        self.graph_cache.use_count
    }

    /// Tells whether a graph that was used since the counter was `use_count` has a control post that is not on disk.
    /// It visits every loaded graph.
    pub fn has_used_uncommitted_control(&self, use_count: u64) -> bool {
        self.graph_cache.tangles.iter().any(|tangle| {
            self.tangles[tangle].loaded.as_ref().filter(|loaded| loaded.last_use > use_count).is_some_and(|loaded| {
                loaded.graph.iterate_control_posts(self.get_durable_count(tangle)..loaded.graph.len()).next().is_some()
            })
        })
    }

    /// Tells whether a grant to `identity` is in the graph and not yet on disk.
    pub fn has_uncommitted_grant(&self, tangle: &TangleId, identity: &IdentityId) -> bool {
        let Some(graph) = self.get_loaded_graph(tangle) else { return false };
        let mut posts = graph.iterate_control_posts(self.get_durable_count(tangle)..graph.len());
        posts.any(|post| matches!(post.kind(), Kind::Grant { identities, .. } if identities.contains(identity)))
    }

    /// Returns the length of the durable prefix of the tangle's log.
    pub fn get_durable_count(&self, tangle: &TangleId) -> u32 {
        let cached_count = self.tangles.get(tangle).and_then(|state| state.durable_count);
        cached_count.unwrap_or_else(|| self.get_indexed(tangle).map_or(0, |indexed| indexed.count))
    }

    /// Returns the checkpoint of the durable prefix. It loads the graph only for a tangle that was written shortly
    /// before a crash.
    pub fn get_durable_checkpoint(&mut self, tangle: &TangleId) -> Result<Checkpoint> {
        if let Some(checkpoint) = self.refresh_checkpoint(tangle) {
            return Ok(checkpoint);
        }
        self.get_graph(tangle)?;
        Ok(self.refresh_checkpoint(tangle).unwrap_or_else(|| Graph::new(*tangle).get_checkpoint(0)))
    }

    /// Returns the durable checkpoint if it is cached or the graph is loaded.
    pub fn refresh_checkpoint(&mut self, tangle: &TangleId) -> Option<Checkpoint> {
        let count = self.get_durable_count(tangle);
        let state = self.tangles.get_mut(tangle)?;
        state.durable_count = self.commits.is_durable(state.last_commit).then_some(count);
        if state.checkpoint.is_none_or(|checkpoint| checkpoint.count != count) {
            state.checkpoint = state.loaded.as_ref().map(|loaded| loaded.graph.get_checkpoint(count));
        }
        state.checkpoint
    }

    /// Makes the graph of `tangle` loaded; an empty one if the tangle is new.
    pub(super) fn load_graph(&mut self, tangle: &TangleId) -> Result<()> {
        if let Some(loaded) = self.tangles.get_mut(tangle).and_then(|state| state.loaded.as_mut()) {
            self.graph_cache.record_read(loaded);
            return Ok(());
        }
        if self.damaged_tangles.contains(tangle) {
            return Err(StoreError::Damaged { tangle: *tangle });
        }
        let (graph, held) = match self.get_reader(tangle) {
            Some(reader) => (reader.restore_graph()?, reader.read_held()?),
            None => (Graph::new(*tangle), StoredHeld::default()),
        };
        if graph.len() != self.get_durable_count(tangle) || held.is_damaged {
            return Err(self.report_damage(tangle));
        }
        self.install_graph(tangle, graph, held);
        self.evict_graphs();
        Ok(())
    }

    pub(super) fn install_graph(&mut self, tangle: &TangleId, graph: Graph, held: StoredHeld) {
        let stored_counts = StoredCounts { post_count: held.posts.len(), rejection_count: held.rejections.len() };
        let mut loaded = Box::new(LoadedGraph { graph, stored_counts, last_use: 0, read_count: 0, memory_bytes: 0 });
        for (id, rejection) in held.rejections {
            loaded.graph.restore_rejected(id, rejection);
        }
        // Appends only after a repair, which leaves posts here whose ancestors are all present.
        let appended = loaded.graph.insert(held.posts).appended;
        self.graph_cache.record_use(&mut loaded);
        self.graph_cache.tangles.insert(*tangle);
        self.graph_cache.large_tangles.remove(tangle);
        let state = self.tangles.entry(*tangle).or_default();
        (state.loaded, state.readers, state.id_prefixes) = (Some(loaded), None, None);
        self.queue_entries(tangle, appended, |_| Source::NONE);
    }

    pub(super) fn unload_graph(&mut self, tangle: &TangleId) {
        if let Some(loaded) = self.tangles.get_mut(tangle).and_then(|state| state.loaded.take()) {
            self.graph_cache.memory_bytes -= loaded.memory_bytes;
            self.graph_cache.tangles.remove(tangle);
        }
    }

    /// Frees an eighth of the budget at a time, which amortizes the sort.
    pub(super) fn evict_graphs(&mut self) {
        let budget = self.options.max_graph_memory_bytes;
        if self.graph_cache.memory_bytes <= budget {
            return;
        }
        let get_last_use = |tangle: &TangleId| Some((self.tangles.get(tangle)?.loaded.as_ref()?.last_use, *tangle));
        let mut candidates: Vec<_> = self.graph_cache.tangles.iter().filter_map(get_last_use).collect();
        candidates.sort_unstable();
        candidates.truncate(candidates.len().saturating_sub(MIN_LOADED_GRAPHS));
        for (_, tangle) in candidates {
            if self.graph_cache.memory_bytes <= budget - budget / 8 {
                break;
            }
            if self.is_settled(&self.tangles[&tangle]) && !self.damaged_tangles.contains(&tangle) {
                self.refresh_checkpoint(&tangle);
                let readers = self.get_loaded_graph(&tangle).map(|graph| Box::new(graph.create_reader_set()));
                self.unload_graph(&tangle);
                self.tangles.entry(tangle).or_default().readers = readers;
                self.mark_unloaded(&tangle);
            }
        }
    }
}
