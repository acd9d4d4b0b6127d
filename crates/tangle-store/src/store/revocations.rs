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
        let logs = self.read_uncommitted_graph(&feed, |graph| {
            let revocations = graph
                .iterate_control_posts(range.start.min(graph.len())..range.end.min(graph.len()))
                .filter(|post| matches!(post.kind(), Kind::RevokeKey { .. }));
            let identities: BTreeSet<_> = revocations.filter(|_| graph.is_feed()).map(|post| post.tangle()).collect();
            Vec::from_iter(identities.into_iter().map(|identity| (identity, graph.list_identity_posts(&identity))))
        })?;
        logs.iter().try_for_each(|(identity, posts)| self.prepare_insertion(*identity, posts))?;
        for (identity, posts) in logs {
            self.insert_verified(identity, posts, source)?;
        }
        Ok(())
    }
}
