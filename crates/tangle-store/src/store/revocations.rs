//! Keeps identity logs up to date with the key revocations that feeds link.

use std::collections::BTreeSet;
use std::ops::Range;

use tangle_core::{Kind, TangleId};

use super::Store;
use crate::{Result, Source};

impl Store {
    /// Copies the `revoke_key` posts among a feed's entries `range`, with their pasts, to their identity logs, by which
    /// peers are authenticated. The feed alone cannot refuse a key that a revoked key adds later.
    pub fn copy_linked_revocations(&mut self, feed: TangleId, range: Range<u32>, source: Source) -> Result<()> {
        let Some(graph) = self.get_graph(&feed)? else { return Ok(()) };
        let control_posts = graph.iterate_control_posts(range);
        let revocations = control_posts.filter(|post| matches!(post.kind(), Kind::RevokeKey { .. }) && graph.is_feed());
        let identities: BTreeSet<_> = revocations.map(|post| post.tangle()).collect();
        let logs: Vec<_> =
            identities.into_iter().map(|identity| (identity, graph.list_identity_posts(&identity))).collect();
        for (identity, posts) in logs {
            self.insert_verified(identity, posts, source)?;
        }
        Ok(())
    }
}
