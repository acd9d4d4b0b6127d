//! Tracks the bytes of restored posts until two homes have them again.
//!
//! A home's receipt for a restore covers the message and its edits. So a device that uploads any of those awaits the
//! restore's receipts, whoever signed it. A receipt for the message itself could date from the ban.

use tangle_core::{Graph, PrincipalError, Receipt, TangleId};
use tangle_store::Store;

use super::Outbox;
use super::posts::UnsavedPost;
use crate::Result;
use crate::node::Context;
use crate::node::subscriptions::Subscriptions;

impl Outbox {
    /// Adds the restores that the store lists for `tangle`.
    pub fn add_restores(&mut self, context: &mut Context, tangle: TangleId) -> Result<()> {
        let store = context.get_store_mut();
        for (_, id) in store.list_unsaved_restores(Some(&tangle)) {
            let describe_post = |graph: &Graph| {
                let index = graph.get_index(&id)?;
                Some((
                    index,
                    UnsavedPost { id, timestamp: graph.get_timestamp(index), relay: None, is_key_notice: false },
                ))
            };
            if let Some((index, post)) = store.read_graph(&tangle, describe_post)? {
                self.add_posts(tangle, vec![(index, post)]);
                self.tangles.entry(tangle).or_default().restores.insert(index);
            }
        }
        Ok(())
    }
}

/// Tells whether entry `index` is a restore whose bytes the channel to the gateway may have yet to upload.
///
/// A relay without protocol feature 2 signs for a named restore while it lacks the message, and a receipt does not name
/// its relay's features.
pub(super) fn may_await_upload(
    context: &mut Context,
    (tangle, index): (&TangleId, u32),
    subscriptions: &Subscriptions,
) -> Result<bool> {
    if !subscriptions.is_syncing(tangle) && !subscriptions.is_transferring_bodies(&context.engine, tangle) {
        return Ok(false);
    }
    let store = context.get_store_mut();
    let is_merge = |graph: &Graph| index < graph.len() && !graph.is_content(index) && !graph.is_control(index);
    Ok(store.read_graph(tangle, is_merge)? && is_restore(store, tangle, index)?)
}

fn is_restore(store: &mut Store, tangle: &TangleId, index: u32) -> Result<bool> {
    Ok(store.list_erasable_coverage(tangle, index)?.iter().any(|&covered| covered != index))
}

/// Tells whether the device lacks bytes that a receipt for entry `index` covers, and has nothing left to exchange with the
/// relay that signed `receipt`.
///
/// A removed member's device does not learn of the edits outside its removal's past, which its restore covers too.
pub(super) fn is_upload_exhausted(
    context: &mut Context,
    (tangle, index): (&TangleId, u32),
    receipt: &Receipt,
    subscriptions: &Subscriptions,
) -> Result<bool> {
    if !subscriptions.is_synced(tangle) || context.engine.is_transferring_bodies(tangle) {
        return Ok(false);
    }
    let may_lack_edits = subscriptions.lacks_access(tangle)
        && subscriptions.is_delivered(&context.engine, tangle)
        && subscriptions.get_refusal(tangle).is_none();
    let reader = match &context.identity.principal {
        Ok(principal) => Some(principal.clone()),
        Err(PrincipalError::Revoked) => None,
        // The key may fetch retained copies again once its identity log is repaired.
        Err(PrincipalError::Unknown) => return Ok(false),
    };
    let store = context.get_store_mut();
    let lacks_bytes =
        !store.has_erasable_coverage(tangle, index)? || may_lack_edits && is_restore(store, tangle, index)?;
    Ok(lacks_bytes && store.check_content_claims(tangle, index, receipt, reader.as_ref())?)
}
