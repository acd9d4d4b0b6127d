//! The one rule for the entries whose bytes an unfollow or a budget may evict.

use tangle_core::TangleId;

use crate::{DeviceNode, Result};

impl DeviceNode {
    /// Returns those of the ascending entries `indexes` that may be evicted, or `None` until the relays have answered.
    ///
    /// An entry stays if any of these holds:
    /// - Two relays have not confirmed it with all of its bytes and restores, so this device may have the only copy.
    /// - It is an own post: by any of the person's keys, or in an app by a local key. A thief's deletion needs that copy.
    /// - It is the text of an unread notification, which the list of notifications would silently omit.
    pub(super) fn select_evictable_entries(&mut self, feed: TangleId, indexes: &[u32]) -> Result<Option<Vec<u32>>> {
        let relay_count = self.gateway.roster.as_ref().map_or(usize::MAX, |signed| signed.roster.relays.len());
        let Some(mut indexes) = self.audit.select_confirmed_entries(&mut self.context, feed, indexes, relay_count)?
        else {
            return Ok(None);
        };
        let own_identity = (!self.context.identity.is_app).then_some(self.context.identity.id);
        self.context.read_own_posts(&feed, |graph, is_local_key| {
            let is_own = |(identity, key)| own_identity == Some(identity) || is_local_key(&key);
            indexes.retain(|&index| index < graph.len() && !is_own(graph.get_author(index)))
        })?;
        if self.is_feed_followed(&feed) && !self.is_feed_muted(feed) && !self.context.identity.is_app {
            let notifying_indexes = self.list_notifying_texts(feed, &indexes)?;
            indexes.retain(|index| notifying_indexes.binary_search(index).is_err());
        }
        Ok(Some(indexes))
    }
}
