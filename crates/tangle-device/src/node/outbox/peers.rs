//! What direct peers report about unsaved posts: their own copies, and the receipts that they carry.

use tangle_core::{Coverage, PostId, Receipt, TangleId};
use tangle_store::Store;

use super::Outbox;
use super::entries::collect_ranges;
use super::posts::TangleOutbox;
use crate::Result;
use crate::node::Context;
use crate::node::values::Table;

/// The latest own post that a peer has reported as committed.
pub(super) const PEER_COPIES: Table<PostId> = Table::new("peer-copies/1/");
/// The posts in the causal past of that one whose files no peer has reported as committed. Earlier releases omit the record.
pub(super) const UNCOPIED_FILES: Table<Vec<PostId>> = Table::new("uncopied-files/1/");
/// The size of one read in the search for posts with files.
const SCAN_BYTES: usize = 1 << 20;
const SCAN_POST_COUNT: usize = 4096;

impl Outbox {
    /// Counts the unsaved posts that a peer has.
    pub fn get_peer_copy_count(&self) -> u64 {
        self.tangles.values().map(|outbox| outbox.count_peer_copies() as u64).sum()
    }

    /// Returns the newest unsaved post among the first `committed_count` entries of `tangle`.
    pub fn find_newest_post(&self, tangle: &TangleId, committed_count: u32) -> Option<PostId> {
        Some(self.tangles.get(tangle)?.details.range(..committed_count).next_back()?.1.id)
    }

    /// Tells whether the newest unsaved post of `tangle` lacks a peer copy, or is a key notice, which every member needs.
    pub fn needs_peer_delivery(&self, tangle: &TangleId) -> bool {
        self.tangles.get(tangle).is_some_and(|outbox| {
            outbox.posts.get_range().next_back().is_some_and(|index| {
                outbox.details.get(&index).is_some_and(|post| post.is_key_notice) || !outbox.has_peer_copy(index)
            })
        })
    }

    /// Records that a peer has committed `post`, and so its causal past. That includes the files of `post` if `has_files`,
    /// and no other files.
    pub fn handle_peer_copy(
        &mut self,
        context: &mut Context,
        (tangle, post): (TangleId, PostId),
        has_files: bool,
    ) -> Result<()> {
        let Some(outbox) = self.tangles.get_mut(&tangle) else { return Ok(()) };
        let store = context.get_store_mut();
        let Some(index) = store.read_graph(&tangle, |graph| graph.get_index(&post))? else { return Ok(()) };
        outbox.scan_for_files(store, &tangle, index + 1)?;
        // A restore has the files of its message.
        let mut copied_indexes = Vec::new();
        for (&other, _) in outbox.uncopied_files.range(index..).filter(|_| has_files) {
            if other == index || store.list_erasable_coverage(&tangle, other)?.contains(&index) {
                copied_indexes.push(other);
            }
        }
        let has_new_copies = outbox.add_peer_copies(store, &tangle, index)?;
        if has_new_copies {
            PEER_COPIES.put(store, &tangle.0, &post);
        }
        outbox.uncopied_files.retain(|index, _| !copied_indexes.contains(index));
        if !copied_indexes.is_empty() || has_new_copies {
            UNCOPIED_FILES.put(store, &tangle.0, &outbox.uncopied_files.values().copied().collect());
            context.record_change();
        }
        Ok(())
    }

    /// Applies the stored reports of peers to the unsaved posts of `tangle`, which have just been read.
    pub(super) fn load_peer_copies(&mut self, context: &mut Context, tangle: TangleId) -> Result<()> {
        let store = context.get_store_mut();
        let Some((outbox, post)) = self.tangles.get_mut(&tangle).zip(PEER_COPIES.get(store, &tangle.0)) else {
            return Ok(());
        };
        let Some(index) = store.read_uncommitted_graph(&tangle, |graph| graph.get_index(&post))? else { return Ok(()) };
        match UNCOPIED_FILES.get(store, &tangle.0) {
            Some(posts) => {
                outbox.uncopied_files = store.read_uncommitted_graph(&tangle, |graph| {
                    let entries = posts.iter().filter_map(|post| Some((graph.get_index(post)?, *post)));
                    entries.filter(|(index, _)| outbox.posts.contains(*index)).collect()
                })?;
            }
            None => outbox.scan_for_files(store, &tangle, index + 1)?,
        }
        outbox.add_peer_copies(store, &tangle, index).map(drop)
    }

    /// Applies a verified receipt of a relay of the roster, which names anyone's posts in `tangle`.
    pub fn handle_carried_receipt(
        &mut self,
        context: &mut Context,
        tangle: TangleId,
        receipt: &Receipt,
        coverage: Coverage,
    ) -> Result<()> {
        let mut has_progressed = false;
        for id in &receipt.post_ids {
            if coverage != Coverage::CausalPast {
                has_progressed |= self.apply_receipt(context, tangle, id, receipt, coverage)?;
            } else if self.tangles.contains_key(&tangle)
                && let Some(index) = context.get_store_mut().read_graph(&tangle, |graph| graph.get_index(id))?
            {
                has_progressed |= self.apply_receipt_at(context, (tangle, index), id, receipt, coverage)?;
            }
        }
        if has_progressed {
            self.tighten_bounds(context, tangle, context.get_store().get_committed_log(&tangle).len());
            context.record_change();
        }
        Ok(())
    }
}

impl TangleOutbox {
    /// Tells whether a peer has reported the post at `index` with all of its files.
    pub fn has_peer_copy(&self, index: u32) -> bool {
        self.peer_copies.contains(&index) && !self.uncopied_files.contains_key(&index)
    }

    fn count_peer_copies(&self) -> usize {
        self.peer_copies.iter().map(ExactSizeIterator::len).sum::<usize>()
            - self.uncopied_files.keys().filter(|index| self.peer_copies.contains(index)).count()
    }

    /// Adds the unreported posts below `end_index` that have or restore files to `uncopied_files`.
    /// A parked call keeps its progress.
    fn scan_for_files(&mut self, store: &mut Store, tangle: &TangleId, end_index: u32) -> Result<()> {
        while self.file_scan_index < end_index {
            let indexes = self.posts.iterate(self.file_scan_index..end_index).map(|(index, _)| index);
            let indexes =
                Vec::from_iter(indexes.filter(|index| !self.peer_copies.contains(index)).take(SCAN_POST_COUNT));
            let payloads = store.read_payloads(tangle, indexes.iter().copied(), SCAN_BYTES)?;
            if payloads.is_empty() {
                break;
            }
            for (index, (_, body)) in indexes.into_iter().zip(payloads) {
                let mut roots = vec![body.get_parts_root()];
                if store.read_graph(tangle, |graph| {
                    graph
                        .iterate_non_content_indexes(index.min(graph.len())..graph.len().min(index + 1))
                        .next()
                        .is_some()
                })? {
                    for covered_index in store.list_erasable_coverage(tangle, index)? {
                        let payloads = store.read_payloads(tangle, [covered_index].into_iter(), SCAN_BYTES)?;
                        roots.extend(payloads.iter().map(|(_, body)| body.get_parts_root()));
                    }
                }
                let has_files = roots.into_iter().flatten().any(|root| !root.get_on_demand_indexes().is_empty());
                if has_files {
                    self.uncopied_files
                        .insert(index, store.read_uncommitted_graph(tangle, |graph| graph.get_id(index))?);
                }
                self.file_scan_index = index + 1;
            }
        }
        Ok(())
    }

    /// Adds the entry `index` and its causal past to `peer_copies`. Returns whether that has grown.
    fn add_peer_copies(&mut self, store: &mut Store, tangle: &TangleId, index: u32) -> Result<bool> {
        let ranges = store.read_uncommitted_graph(tangle, |graph| {
            let is_new = |index: u32| !self.peer_copies.contains(&index);
            match graph.do_heads_cover_log() {
                true => self.list_covered_ranges(graph, index, |index, _| is_new(index)),
                // Earlier posts are no ancestors, but a channel sends them first.
                false => collect_ranges(
                    self.posts.iterate(0..index + 1).rev().map(|(index, _)| index).take_while(|&index| is_new(index)),
                ),
            }
        })?;
        self.peer_copies.extend(ranges.iter().cloned());
        Ok(!ranges.is_empty())
    }
}
