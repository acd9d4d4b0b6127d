//! Tells the store which posts need a second copy. It names them by ID, and the outbox by log index.

use std::collections::BTreeSet;
use std::ops::Range;

use tangle_core::{Graph, PostId, TangleId};
use tangle_store::StoreError;

use super::Outbox;
use crate::Result;
use crate::node::Context;

/// The IDs of one read of the graph.
const RELEASE_BATCH_COUNT: u32 = 4096;

/// Saved posts whose IDs must be read before their copies are released.
pub(super) struct SavedRange {
    pub tangle: TangleId,
    pub range: Range<u32>,
    /// An entry at or after the end of `range`. If the log has another one there, a repair has renumbered it.
    pub anchor: (u32, PostId),
}

pub(super) fn list_ids(graph: &Graph, indexes: impl Iterator<Item = u32>) -> Vec<PostId> {
    indexes.filter(|index| *index < graph.len()).map(|index| graph.get_id(index)).collect()
}

impl Outbox {
    /// Releases the copies of `saved_ranges`, until a read is parked. The next start releases those that an error leaves.
    pub(super) fn release_saved_ranges(&mut self, context: &mut Context) {
        let store = context.get_store_mut();
        while let Some(SavedRange { tangle, range, anchor }) = self.saved_ranges.last_mut() {
            let batch = range.start..range.end.min(range.start + RELEASE_BATCH_COUNT);
            let result = store.read_uncommitted_graph(tangle, |graph| {
                let is_intact = anchor.0 < graph.len() && graph.get_id(anchor.0) == anchor.1;
                is_intact.then(|| list_ids(graph, batch.clone()))
            });
            match result {
                Err(StoreError::Loading { .. }) => return,
                Ok(Some(ids)) => {
                    ids.into_iter().for_each(|id| store.release_saved_post(tangle, id));
                    range.start = batch.end;
                }
                Ok(None) | Err(_) => range.start = range.end,
            }
            self.saved_ranges.pop_if(|saved| saved.range.is_empty());
        }
    }

    /// Makes the store keep copies of exactly the unsaved posts of `tangle`.
    pub(super) fn report_unsaved_posts(&mut self, context: &mut Context, tangle: TangleId) -> Result<()> {
        let (store, mut ids) = (context.get_store_mut(), BTreeSet::new());
        if let Some(outbox) = self.tangles.get(&tangle) {
            let indexes = || outbox.posts.iterate(0..u32::MAX).map(|(index, _)| index);
            ids.extend(store.read_uncommitted_graph(&tangle, |graph| list_ids(graph, indexes()))?);
            ids.extend(outbox.held_posts.keys());
        }
        store.set_unsaved_posts(tangle, &ids);
        self.saved_ranges.retain(|saved| saved.tangle != tangle);
        Ok(())
    }
}
