//! Tracks the bytes of restored posts until two homes have them again.
//!
//! A home's receipt for a restore covers the message and its edits. So a device that uploads any of those awaits the
//! restore's receipts, whoever signed it. A receipt for the message itself could date from the ban.

use tangle_core::{Graph, TangleId};

use super::Outbox;
use super::posts::UnsavedPost;
use crate::Result;
use crate::node::Context;

impl Outbox {
    /// Adds the restores that the store lists for `tangle`.
    pub fn add_restores(&mut self, context: &mut Context, tangle: TangleId) -> Result<()> {
        let store = context.get_store_mut();
        for (_, id) in store.list_unsaved_restores(Some(&tangle)) {
            let describe_post = |graph: &Graph| {
                let index = graph.get_index(&id)?;
                Some((index, UnsavedPost { id, timestamp: graph.get_timestamp(index), relay: None }))
            };
            if let Some((index, post)) = store.read_graph(&tangle, describe_post)? {
                self.add_posts(tangle, vec![(index, post)]);
                self.tangles.entry(tangle).or_default().restores.insert(index);
            }
        }
        Ok(())
    }
}

/// Tells whether the device lacks bytes that a receipt for entry `index` covers, and has exchanged all others with its home.
pub(super) fn is_upload_exhausted(
    context: &mut Context,
    tangle: &TangleId,
    index: u32,
    is_synced: impl Fn(&TangleId) -> bool,
) -> Result<bool> {
    Ok(is_synced(tangle)
        && !context.engine.is_transferring_bodies(tangle)
        && !context.get_store_mut().has_erasable_coverage(tangle, index)?)
}
