//! The posts that a device names to a home once it can no longer write in a tangle. The home takes their causal past
//! also after the grace period.

use std::ops::Range;

use tangle_core::{PostId, TangleId};
use tangle_sync::limits::MAX_FINAL_HEADS;

use super::Context;
use crate::Result;

/// The least distance between two milestones, in log entries.
const MIN_MILESTONE_DISTANCE: usize = 128;

/// How far a connection is in answering a home's request for a tangle's final heads.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum HeadsRequest {
    #[default]
    None,
    /// The heads are final only once the tangle and the identity log have synced, and so brought the revocation.
    AwaitingRevocation,
    /// Each new channel names them.
    Due,
}

/// Lists the latest post of each key that signs on this device, newest first, and then milestones among the
/// entries `unsaved`.
///
/// After the period, a home keeps an upload in bounded memory until it reaches a named post. The milestones divide a
/// long backlog for that, and let an upload that is interrupted again keep its progress.
pub(super) fn list_final_heads(context: &mut Context, tangle: &TangleId, unsaved: Range<u32>) -> Result<Vec<PostId>> {
    let keys = context.other_local_keys.iter().chain([&context.key]).chain(&context.identity.local_recovery_key);
    Ok(context.engine.get_store_mut().read_uncommitted_graph(tangle, |graph| {
        let mut indexes = Vec::from_iter(keys.flat_map(|key| graph.list_final_posts(&context.identity.id, key)));
        indexes.sort_unstable_by_key(|&index| std::cmp::Reverse(index));
        let distance = MIN_MILESTONE_DISTANCE.max(unsaved.len().div_ceil(MAX_FINAL_HEADS / 2));
        indexes.extend(unsaved.step_by(distance).skip(1).filter(|&index| index < graph.len()));
        indexes.into_iter().take(MAX_FINAL_HEADS).map(|index| graph.get_id(index)).collect()
    })?)
}
