//! What direct peers report about unsaved posts: their own copies, and the receipts that they carry.

use tangle_core::{Coverage, PostId, Receipt, TangleId};

use super::Outbox;
use crate::Result;
use crate::node::Context;
use crate::node::values::Table;

/// The latest own post that a peer has reported as committed.
pub(super) const PEER_COPIES: Table<PostId> = Table::new("peer-copies/1/");

impl Outbox {
    /// Counts the unsaved posts that a peer has.
    pub fn get_peer_copy_count(&self) -> u64 {
        self.tangles.values().map(|outbox| outbox.peer_copies.len() as u64).sum()
    }

    /// Returns the newest unsaved post among the first `committed_count` entries of `tangle`.
    pub fn find_newest_post(&self, tangle: &TangleId, committed_count: u32) -> Option<PostId> {
        Some(self.tangles.get(tangle)?.posts.range(..committed_count).next_back()?.1.id)
    }

    /// Records that a peer has committed `post`, and so its causal past.
    pub fn handle_peer_copy(&mut self, context: &mut Context, tangle: TangleId, post: PostId) -> Result<()> {
        if self.add_peer_copies(context, tangle, post)? {
            PEER_COPIES.put(context.get_store_mut(), &tangle.0, &post);
            context.record_change();
        }
        Ok(())
    }

    /// Returns whether an unsaved post got its first copy.
    pub(super) fn add_peer_copies(&mut self, context: &mut Context, tangle: TangleId, post: PostId) -> Result<bool> {
        let Some(outbox) = self.tangles.get_mut(&tangle) else { return Ok(false) };
        let indexes = context.get_store_mut().read_uncommitted_graph(&tangle, |graph| {
            let is_unreported = |index: u32, _: &_| !outbox.peer_copies.contains(&index);
            graph.get_index(&post).map_or(Vec::new(), |index| outbox.list_covered_indexes(graph, index, is_unreported))
        })?;
        outbox.peer_copies.extend(&indexes);
        Ok(!indexes.is_empty())
    }

    /// Applies a verified receipt of a relay of the roster, which covers the causal pasts of anyone's posts in `tangle`.
    pub fn handle_carried_receipt(&mut self, context: &mut Context, tangle: TangleId, receipt: &Receipt) -> Result<()> {
        let mut has_progressed = false;
        for id in &receipt.post_ids {
            if self.tangles.contains_key(&tangle)
                && let Some(index) = context.get_store_mut().read_graph(&tangle, |graph| graph.get_index(id))?
            {
                has_progressed |= self.apply_receipt_at(context, (tangle, index), id, receipt, Coverage::CausalPast)?;
            }
        }
        if has_progressed {
            self.tighten_bounds(context, tangle, context.get_store().get_committed_log(&tangle).len());
            context.record_change();
        }
        Ok(())
    }
}
