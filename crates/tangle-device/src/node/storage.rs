//! The storage budget, and the fetching of what it has evicted.

use tangle_core::{PostId, TangleId};
use tangle_sync::Time;

use super::DeviceNode;
use crate::Result;

impl DeviceNode {
    pub fn get_storage_budget(&self) -> Option<u64> {
        self.eviction.budget_bytes
    }

    /// Makes the device evict other people's attachments and old texts while it uses more than `budget_bytes`. It evicts
    /// only from feeds that are in sync with their homes.
    pub fn set_storage_budget(&mut self, budget_bytes: Option<u64>) {
        self.eviction.set_budget(self.context.get_store_mut(), budget_bytes);
    }

    pub fn is_evicting(&self) -> bool {
        self.eviction.has_work() || self.audit.has_queries() || self.get_store().is_erasing()
    }

    /// Starts to fetch those of the texts of `posts` that were evicted, and returns whether there are any. That
    /// includes those that an earlier call has requested, and that have not arrived.
    pub fn request_evicted_texts(&mut self, now: Time, feed: TangleId, posts: &[PostId]) -> Result<bool> {
        let store = self.get_store_mut();
        let indexes =
            store.read_graph(&feed, |graph| Vec::from_iter(posts.iter().filter_map(|id| graph.get_index(id))))?;
        Ok(!self.request_evicted_entries(now, feed, &indexes)?.is_empty())
    }

    /// Like [`request_evicted_texts`](Self::request_evicted_texts) for log indexes. Returns the evicted ones, ascending.
    pub(crate) fn request_evicted_entries(&mut self, now: Time, feed: TangleId, indexes: &[u32]) -> Result<Vec<u32>> {
        let evicted = self.list_evicted_entries(feed, indexes)?;
        let Some(&first_index) = evicted.first() else { return Ok(evicted) };
        let post = self.get_store_mut().read_graph(&feed, |graph| graph.get_id(first_index))?;
        if !self.get_store_mut().request_bodies(&feed, &evicted)?.is_empty() {
            self.record_fetch(now, (feed, post), evicted.clone());
        }
        Ok(evicted)
    }

    pub(crate) fn list_evicted_entries(&mut self, feed: TangleId, indexes: &[u32]) -> Result<Vec<u32>> {
        Ok(self.get_store_mut().list_absent_content(&feed, indexes)?.evicted_texts)
    }

    /// Tells whether some texts that an unfollow evicted from the followed `feed` do not count as missing yet.
    pub(crate) fn is_refilling_feed(&self, feed: &TangleId) -> bool {
        self.eviction.get_changed_feeds().contains(feed) && self.is_feed_followed(feed)
    }

    pub(super) fn iterate_refilling_feeds(&self) -> impl Iterator<Item = &TangleId> {
        self.eviction.get_changed_feeds().iter().filter(|feed| self.is_feed_followed(feed))
    }

    /// Tells whether a relay or a direct peer may yet send the requested texts of `feed`.
    pub(crate) fn is_fetching_texts(&mut self, feed: &TangleId) -> bool {
        self.is_transferring_bodies(feed)
            || (self.is_relay_expected() && self.is_feed_followed(feed) && !self.is_tangle_synced(feed))
    }

    pub(crate) fn record_fetch(&mut self, now: Time, post: (TangleId, PostId), indexes: Vec<u32>) {
        self.eviction.record_fetch(self.context.get_store_mut(), now, post, indexes);
    }

    /// Fetches the on-demand `parts` of the entry `index` from a relay, or from a neighbor that has them.
    pub(crate) fn request_file_parts(
        &mut self,
        now: Time,
        feed: TangleId,
        index: u32,
        parts: std::ops::Range<u32>,
    ) -> Result<()> {
        self.get_store_mut().request_parts(&feed, index, parts.clone())?;
        self.peers.search_for_file(now, &feed, index, parts);
        Ok(())
    }

    pub(super) fn flush_eviction(&mut self, now: Time) {
        let mut eviction = std::mem::take(&mut self.eviction);
        eviction.flush(self, now);
        self.eviction = eviction;
        if let Some(feed) = self.eviction.take_finished_feed().filter(|feed| self.feed_list.is_followed(feed)) {
            // A channel's `Synced` awaits only the texts that were requested before it.
            self.subscriptions.reopen_channel(feed);
        }
    }
}
