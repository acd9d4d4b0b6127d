//! What a receipt for a durable post may cover.

use std::task::{Poll, ready};

use tangle_core::{Coverage, PostId, TangleId};
use tangle_store::Store;

use crate::context::Context;
use crate::limits::RECEIPT_TRANSFER_TIMEOUT;

/// The bytes that a relay lacks of those which a receipt would cover, and that an erasure may have destroyed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AbsentBytes {
    None,
    /// The message of a restore.
    RestoredMessage,
    Other,
}

/// Returns what a receipt for the durable `post` may cover, or `None` if it must wait for a body or a part.
pub(super) fn poll_coverage(
    context: &mut Context,
    tangle: &TangleId,
    post: &PostId,
) -> Poll<tangle_store::Result<Option<(Coverage, AbsentBytes)>>> {
    let min_request_time = context.now.monotonic.saturating_sub(RECEIPT_TRANSFER_TIMEOUT);
    let found = ready!(context.engine.get_store_mut().try_read(|store| find_coverage(store, tangle, post)))?;
    let is_final = |&(_, absent_bytes): &(Coverage, AbsentBytes)| {
        absent_bytes == AbsentBytes::None || !context.engine.is_transferring_bodies_since(tangle, min_request_time)
    };
    Poll::Ready(Ok(found.filter(is_final)))
}

/// Like [`poll_coverage`], but does not wait for transfers.
fn find_coverage(
    store: &mut Store,
    tangle: &TangleId,
    post: &PostId,
) -> tangle_store::Result<Option<(Coverage, AbsentBytes)>> {
    // A restore makes its message missing.
    store.apply_changes(tangle)?;
    // Devices take a receipt for the causal pasts of a log's heads as one for the log.
    let full_coverage = match store.read_graph(tangle, |graph| (graph.do_heads_cover_log(), graph.lacks_epoch(post)))? {
        (_, true) => return Ok(None),
        (true, _) => Coverage::CausalPast,
        (false, _) => Coverage::NamedPosts,
    };
    if !store.may_lack_bodies(tangle) || store.load_newest_missing_body(tangle, u32::MAX)?.is_none() {
        return Ok(Some((full_coverage, AbsentBytes::None)));
    }
    let Some(index) = store.read_graph(tangle, |graph| graph.get_index(post))? else { return Ok(None) };
    if store.load_newest_missing_body(tangle, index + 1)?.is_none() {
        return Ok(Some((full_coverage, AbsentBytes::None)));
    }
    let epoch_position =
        store.read_payloads(tangle, index..index + 1, 1)?.pop().and_then(|(_, body)| body.get_epoch_position());
    let epoch_index = store.read_graph(tangle, |graph| graph.get_index(&graph.get_epoch(index, epoch_position?)?))?;
    let is_complete_message = store.read_graph(tangle, |graph| graph.is_content(index))?
        && store.load_newest_missing_body(tangle, index + 1)? != Some(index);
    let erasable_indexes =
        if is_complete_message { Vec::new() } else { store.list_erasable_coverage(tangle, index)? };
    for entry_index in epoch_index.into_iter().chain([index]).chain(erasable_indexes.iter().copied()) {
        if store.load_newest_missing_body(tangle, entry_index + 1)? == Some(entry_index) {
            // After an erasure, nobody may have the bytes any more.
            return Ok(match erasable_indexes.iter().position(|&erasable_index| erasable_index == entry_index) {
                None => None,
                Some(0) if entry_index != index => Some((Coverage::Headers, AbsentBytes::RestoredMessage)),
                Some(0) => Some((Coverage::Headers, AbsentBytes::Other)),
                // A restore needs only its message, and those of the edits that still exist.
                Some(_) => Some((Coverage::NamedPosts, AbsentBytes::Other)),
            });
        }
    }
    Ok(Some((Coverage::NamedPosts, AbsentBytes::None)))
}
