//! Keeps identity logs up to date with the key revocations that feeds link.

use std::collections::BTreeSet;
use std::ops::Range;

use tangle_core::{Kind, TangleId};

use super::Store;
use crate::index::schema::COPIED_REVOCATIONS_KEY;
use crate::{Result, Source};

pub(super) struct RevocationScan {
    tangles: Vec<TangleId>,
    has_failed: bool,
}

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
        // The feed's entries were admitted, and must not become durable without their copies.
        logs.iter().try_for_each(|(identity, posts)| self.prefetch_insertion(*identity, posts))?;
        let was_admitted = self.steps.current.as_ref().is_some_and(|step| step.is_admitted);
        let result = logs
            .into_iter()
            .try_for_each(|(identity, posts)| self.insert_prefetched(identity, posts, source).map(drop));
        self.steps.current.iter_mut().for_each(|step| step.is_admitted = was_admitted);
        result
    }

    /// Copies the linked revocations of every stored feed, once in a store's life, because earlier releases dropped the
    /// copy after an error. It reads at most `max_tangle_count` tangles, and stops at a parked read. After a read error,
    /// the next start repeats the scan.
    pub fn copy_missed_revocations(&mut self, max_tangle_count: usize, source: Source) {
        if self.get_value(COPIED_REVOCATIONS_KEY).is_some() {
            return;
        }
        let mut scan = (self.revocation_scan.take())
            .unwrap_or_else(|| RevocationScan { tangles: self.list_tangles(), has_failed: false });
        for _ in 0..max_tangle_count {
            let Some(&tangle) = scan.tangles.last() else { break };
            let copy = |store: &mut Self| store.copy_linked_revocations(tangle, 0..u32::MAX, source);
            let Some(result) = Self::try_step(self, copy) else { break };
            scan.has_failed |=
                result.inspect_err(|error| tracing::warn!(%tangle, %error, "cannot copy key revocations")).is_err();
            scan.tangles.pop();
        }
        if scan.tangles.is_empty() && !scan.has_failed {
            self.put_value(COPIED_REVOCATIONS_KEY, Vec::new());
        }
        self.revocation_scan = Some(scan);
    }
}
