//! Opens a graph from its pages, and replays the log entries that they lack. Without pages, that rebuilds them.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tangle_core::{Graph, PageFault, PageKey, StoredContent, TangleId, VerifiedPost, catch_page_fault};

use super::held::StoredCounts;
use super::page_source::RowPages;
use crate::StoreOptions;
use crate::entry::{ContentEntry, ContentFields, Entry, decode_control_post};
use crate::limits::REPLAY_STEP_ENTRIES;
use crate::reader::{StoredHeld, TangleReader};

/// It can move between the node's thread and jobs, and continues where it stopped.
pub(crate) struct GraphOpening {
    pub tangle: TangleId,
    pub pages: Arc<RowPages>,
    /// `None` if nothing of the tangle is durable.
    pub reader: Option<TangleReader>,
    max_inline_entries: u32,
    refers_to_logged_posts: bool,
    graph: Option<Graph>,
}

pub(crate) enum OpeningStep {
    /// A part of a long replay is done. The pages must be stored before the next step.
    Replayed {
        entry_count: u32,
        pages: Vec<(PageKey, Bytes)>,
    },
    Opened(Box<OpenedGraph>),
}

pub(crate) struct OpenedGraph {
    pub graph: Graph,
    pub(super) stored_counts: StoredCounts,
    /// The stored held posts whose ancestors were all present: after a repair, or an insertion that was interrupted.
    pub appended: Vec<VerifiedPost>,
}

pub(crate) enum OpeningError {
    WouldBlock,
    DamagedPages,
    DamagedLog,
    Io(io::Error),
}

impl From<io::Error> for OpeningError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::WouldBlock { Self::WouldBlock } else { Self::Io(error) }
    }
}

impl From<PageFault> for OpeningError {
    fn from(PageFault { error, .. }: PageFault) -> Self {
        if error.kind() == io::ErrorKind::InvalidData { Self::DamagedPages } else { error.into() }
    }
}

impl GraphOpening {
    pub fn new(tangle: TangleId, pages: RowPages, reader: Option<TangleReader>, options: &StoreOptions) -> Self {
        let StoreOptions { max_inline_load_entries: max_inline_entries, refers_to_logged_posts, .. } = *options;
        Self { tangle, pages: Arc::new(pages), reader, max_inline_entries, refers_to_logged_posts, graph: None }
    }

    /// Unless `may_wait`, it fails with `WouldBlock` if it needs the disk or would take long.
    pub fn run_step(&mut self, may_wait: bool) -> Result<OpeningStep, OpeningError> {
        self.pages.start_call(may_wait);
        let graph = match &mut self.graph {
            Some(graph) => graph,
            unopened => unopened.insert(Graph::open(self.tangle, self.pages.clone())?),
        };
        let mut held = StoredHeld::default();
        if let Some(reader) = &self.reader {
            let missing_count = reader.indexed.count.checked_sub(graph.len()).ok_or(OpeningError::DamagedPages)?;
            if !may_wait && (missing_count > self.max_inline_entries || !reader.indexed.held_records.is_empty()) {
                return Err(OpeningError::WouldBlock);
            }
            let entry_count = graph.len() + missing_count.min(REPLAY_STEP_ENTRIES);
            let reader = if may_wait { reader } else { &reader.clone().without_blocking() };
            catch_page_fault(|| reader.replay_entries(graph, entry_count))??;
            if graph.len() < entry_count {
                return Err(OpeningError::DamagedLog);
            }
            if entry_count < reader.indexed.count {
                let logged_count = if self.refers_to_logged_posts { entry_count } else { 0 };
                let pages = catch_page_fault(|| graph.take_pages_with_references(logged_count))?
                    .ok_or(OpeningError::WouldBlock)?;
                graph.evict_unused_pages();
                return Ok(OpeningStep::Replayed { entry_count, pages });
            }
            held = Some(reader.read_held()?).filter(|held| !held.is_damaged).ok_or(OpeningError::DamagedLog)?;
        }
        let graph = self.graph.take().expect("the graph was opened above");
        Ok(OpeningStep::Opened(catch_page_fault(|| Box::new(OpenedGraph::new(graph, held)))?))
    }
}

impl OpenedGraph {
    pub fn new(mut graph: Graph, held: StoredHeld) -> Self {
        let stored_counts = StoredCounts { post_count: held.posts.len(), rejection_count: held.rejections.len() };
        held.rejections.into_iter().for_each(|(id, rejection)| graph.restore_rejected(id, rejection));
        let appended = graph.insert(held.posts).appended;
        Self { graph, stored_counts, appended }
    }
}

impl TangleReader {
    /// Appends entries to `graph` from metadata alone, until it has `count` or one is damaged.
    pub fn replay_entries(&self, graph: &mut Graph, count: u32) -> io::Result<()> {
        if graph.len() == count {
            return Ok(());
        }
        let result = self.visit_entries(graph.len()..count, |_, entry| match entry {
            Entry::Control(encoded) => {
                graph.restore_control(VerifiedPost::from_trusted_storage(decode_control_post(encoded)?)).ok()
            }
            Entry::Content(ContentEntry { fields, is_merge, parents, links, extension, .. }) => {
                let ContentFields { id, timestamp, key_proof, role_proof, .. } = fields;
                graph
                    .restore_content(StoredContent {
                        id,
                        is_merge,
                        timestamp,
                        parents,
                        links,
                        key_proof,
                        role_proof,
                        extension,
                    })
                    .ok()
            }
        });
        result.map(drop)
    }
}
