//! Opens a graph from its pages, writes its changes to them, and evicts them.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::chains::ChainIndex;
use super::log::{ContentIndex, Log};
use super::{Graph, RootKind};
use crate::authorization::{Authority, ControlSet, SeenIndex, estimate_post_bytes};
use crate::paging::{PagedTable, Pager};
use crate::{PageFault, PageKey, PageSource, TangleId, append_serialized};

/// The version of the contents of pages. Pages of another version must be discarded, and rebuilt from the posts.
pub const PAGE_FORMAT_VERSION: u32 = 5;

/// The tables are numbered from 1.
const SUMMARY_KEY: PageKey = PageKey { table: 0, number: 0 };

/// The page that an open graph keeps in memory. It has the heads and the lengths of the tables.
#[derive(Serialize, Deserialize)]
struct Summary<'a> {
    version: u32,
    log: Cow<'a, Log>,
    chains: Cow<'a, ChainIndex>,
    authority: Cow<'a, Authority>,
    history: ControlSet,
    root: Option<(u32, RootKind)>,
    unlinked_controls: Vec<u32>,
    member_count: (ControlSet, u32),
}

/// Follows the [`Summary`] of a feed of format 2.
type Format2Summary = (Box<ContentIndex>, Box<SeenIndex>);

fn decode_summary(bytes: &[u8]) -> Option<Summary<'static>> {
    let (mut summary, remaining) = postcard::take_from_bytes::<Summary>(bytes).ok()?;
    if !remaining.is_empty() {
        (summary.log.to_mut().content_index, summary.authority.to_mut().seen_index) =
            Some(postcard::from_bytes::<Format2Summary>(remaining).ok()?).unzip();
    }
    Some(summary).filter(|summary| summary.version == PAGE_FORMAT_VERSION)
}

impl Graph {
    /// Opens the graph as it was at its last [`Graph::take_changed_pages`], without its held and rejected posts.
    /// An empty source gives an empty graph.
    pub fn open(tangle: TangleId, source: Arc<dyn PageSource>) -> Result<Self, PageFault> {
        let bytes = source.read_page(SUMMARY_KEY, false).map_err(|error| PageFault { key: SUMMARY_KEY, error })?;
        let Some(bytes) = bytes else { return Ok(Self::new(tangle).with_source(source)) };
        let summary = decode_summary(&bytes).ok_or_else(|| PageFault::for_malformed_page(SUMMARY_KEY))?;
        let graph = Self {
            log: summary.log.into_owned(),
            chains: summary.chains.into_owned(),
            authority: summary.authority.into_owned(),
            history: summary.history,
            root: summary.root,
            member_count: summary.member_count.into(),
            ..Self::new(tangle)
        };
        let mut graph = graph.with_source(source);
        graph.record_stored_order();
        let read_unlinked = |control| {
            let post = graph.authority.get_post(control);
            (post.id(), (control, post.clone()))
        };
        graph.unlinked_controls =
            crate::catch_page_fault(|| summary.unlinked_controls.into_iter().map(read_unlinked).collect())?;
        Ok(graph)
    }

    /// Gives a graph from [`Graph::new`] an empty source for its pages.
    pub fn with_source(mut self, source: Arc<dyn PageSource>) -> Self {
        self.pager = Some(Arc::new(Pager::new(source)));
        self.attach_tables();
        self
    }

    /// Gives every table the graph's pager and its number.
    pub(super) fn attach_tables(&mut self) {
        let Some(pager) = self.pager.clone() else { return };
        self.iterate_tables()
            .zip(1..)
            .for_each(|(table, number)| table.get_pages_mut().set_pager(pager.clone(), number));
    }

    /// Returns a copy that reads its pages from the same source, and so must not outlive a write.
    pub(super) fn fork(&self) -> Self {
        let Some(pager) = &self.pager else { return self.clone() };
        pager.run_fork(|| self.clone()).with_source(pager.source.clone())
    }

    fn iterate_tables(&mut self) -> impl Iterator<Item = &mut dyn PagedTable> {
        let ((log, content), (authority, seen)) = (self.log.iterate_tables(), self.authority.list_tables());
        log.chain(self.chains.list_tables()).chain(authority).chain(content.into_iter().chain(seen).flatten())
    }

    fn record_stored_order(&mut self) {
        self.log.content_index.iter_mut().for_each(|index| index.greatest_stored_order = index.greatest_order);
    }

    /// Returns the number of log entries that the source's pages cover.
    pub fn get_stored_count(&self) -> u32 {
        self.log.get_stored_count()
    }

    /// Moves all changes into pages, and returns those. The source must return them from now on, and must keep either
    /// all or none of them across a crash. Returns `None`, and changes nothing, if the source would have had to wait
    /// for pages; it has then been asked for all that are known to be needed.
    pub fn take_changed_pages(&mut self) -> Option<Vec<(PageKey, Bytes)>> {
        self.take_pages_with_references(0)
    }

    /// Like [`Graph::take_changed_pages`], for a source that resolves [`PostReferences`](crate::PostReferences) to the
    /// first `logged_count` entries.
    pub fn take_pages_with_references(&mut self, logged_count: u32) -> Option<Vec<(PageKey, Bytes)>> {
        let has_cancellers = self.authority.store_cancellers();
        if !self.iterate_tables().fold(has_cancellers, |is_prepared, table| table.prepare_changes() && is_prepared) {
            return None;
        }
        let mut pages = Vec::new();
        self.authority.write_posts(logged_count, &mut pages);
        self.iterate_tables().for_each(|table| table.write_changes(&mut pages));
        self.authority.sets.forget_recent_nodes();
        self.record_stored_order();
        let summary = Summary {
            version: PAGE_FORMAT_VERSION,
            log: Cow::Borrowed(&self.log),
            chains: Cow::Borrowed(&self.chains),
            authority: Cow::Borrowed(&self.authority),
            history: self.history,
            root: self.root,
            unlinked_controls: self.unlinked_controls.values().map(|(control, _)| *control).collect(),
            member_count: self.member_count.get(),
        };
        let mut bytes = Vec::new();
        append_serialized(&summary, &mut bytes);
        if let Some(indexes) = self.log.content_index.as_ref().zip(self.authority.seen_index.as_ref()) {
            append_serialized(&indexes, &mut bytes);
        }
        pages.push((SUMMARY_KEY, bytes.into()));
        Some(pages)
    }

    /// Evicts the pages that were not used since the previous call. Two calls in a row evict all.
    pub fn evict_unused_pages(&mut self) {
        self.iterate_tables().for_each(|table| table.get_pages_mut().evict_unused_pages());
    }

    /// Reads every page, so that no query faults until the next eviction.
    pub fn load_all_pages(&mut self) {
        self.iterate_tables().for_each(|table| table.get_pages_mut().load_all_pages());
    }

    /// Returns about the memory that [`Graph::evict_unused_pages`] can free.
    pub fn get_cached_page_bytes(&self) -> usize {
        self.pager.as_ref().map_or(0, |pager| pager.get_cached_bytes())
    }

    /// Returns about the memory that [`Graph::take_changed_pages`] would turn into pages.
    pub fn estimate_changed_bytes(&self) -> usize {
        self.log.estimate_changed_bytes()
            + self.chains.estimate_changed_bytes()
            + self.authority.estimate_changed_bytes()
    }

    /// Returns about the memory that the graph has allocated, in constant time.
    pub fn estimate_memory_bytes(&self) -> usize {
        let unlinked_post_bytes =
            self.unlinked_controls.values().next().map_or(0, |(_, post)| estimate_post_bytes(post));
        size_of::<Self>()
            + self.get_cached_page_bytes()
            + self.estimate_changed_bytes()
            + self.log.estimate_head_bytes()
            + self.get_held_bytes()
            + self.unlinked_controls.len() * unlinked_post_bytes
            + self.rejected.estimate_memory_bytes()
            + self.admin_revocations.borrow().as_ref().map_or(0, |cache| cache.estimate_memory_bytes())
            + self.past_cache.borrow().estimate_memory_bytes()
    }
}
