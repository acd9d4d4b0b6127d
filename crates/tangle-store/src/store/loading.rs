//! Loads large graphs in jobs, so that other tangles do not wait.

use std::io;

use tangle_core::{Graph, StoredContent, TangleId, VerifiedPost};

use super::Store;
use crate::StoreEvent;
use crate::entry::{ContentEntry, ContentFields, Entry, decode_control_post};
use crate::job::Task;
use crate::reader::{StoredHeld, TangleReader};

impl TangleReader {
    /// Rebuilds the graph from metadata alone. After damage it is shorter than the indexed log.
    pub fn restore_graph(&self) -> io::Result<Graph> {
        let mut graph = Graph::new(self.id);
        self.visit_entries(0..self.indexed.count, |_, entry| match entry {
            Entry::Control(encoded) => {
                graph.restore_control(VerifiedPost::from_trusted_storage(decode_control_post(encoded)?)).ok()
            }
            Entry::Content(ContentEntry { fields, is_merge, parents, links, .. }) => {
                let ContentFields { id, timestamp, key_proof, role_proof, .. } = fields;
                graph
                    .restore_content(StoredContent { id, is_merge, timestamp, parents, links, key_proof, role_proof })
                    .ok()
            }
        })?;
        Ok(graph)
    }
}

pub(crate) struct LoadRequest {
    reader: TangleReader,
    load_number: u64,
}

pub(crate) struct LoadResult {
    tangle: TangleId,
    load_number: u64,
    contents: io::Result<(Graph, StoredHeld)>,
}

impl LoadRequest {
    pub fn run(self) -> LoadResult {
        let reader = self.reader;
        let contents = reader.restore_graph().and_then(|graph| Ok((graph, reader.read_held()?)));
        LoadResult { tangle: reader.id, load_number: self.load_number, contents }
    }
}

impl Store {
    /// Returns whether a call that needs the tangle's graph would block for long to load it.
    pub fn is_slow_to_load(&self, tangle: &TangleId) -> bool {
        self.graph_cache.large_tangles.contains_key(tangle)
    }

    /// Returns true if using the tangle's graph takes no long load. Otherwise a job loads it, and a
    /// [`StoreEvent::Loaded`] follows. Calls that need the graph before then still work, and block.
    pub fn request_graph(&mut self, tangle: &TangleId) -> bool {
        let Some(load_number) = self.graph_cache.large_tangles.get(tangle) else { return true };
        if load_number.is_none() {
            let Some(reader) = self.get_reader(tangle) else { return true };
            let load_number = self.graph_cache.load_count;
            let request = LoadRequest { reader, load_number };
            self.graph_cache.load_count += 1;
            self.graph_cache.large_tangles.insert(*tangle, Some(load_number));
            self.ready_tasks.push_back(Task::Load(Box::new(request)));
        }
        false
    }

    /// Records that the graph of `tangle` is not in memory.
    pub(super) fn mark_unloaded(&mut self, tangle: &TangleId) {
        if self.get_durable_count(tangle) > self.options.max_inline_load_entries {
            self.graph_cache.large_tangles.insert(*tangle, None);
        }
    }

    pub(super) fn finish_load(&mut self, LoadResult { tangle, load_number, contents }: LoadResult) {
        // A blocking load or a drop may have come first. The log may then have changed.
        if self.graph_cache.large_tangles.get(&tangle) == Some(&Some(load_number)) {
            self.graph_cache.large_tangles.remove(&tangle);
            // Compaction may have moved a record meanwhile, so only the next, blocking load can prove damage.
            if let Ok((graph, held)) = contents
                && graph.len() == self.get_durable_count(&tangle)
                && !held.is_damaged
                && !self.is_damaged(&tangle)
            {
                self.install_graph(&tangle, graph, held);
                self.evict_graphs();
            }
        }
        self.events.push_back(StoreEvent::Loaded { tangle });
    }
}
