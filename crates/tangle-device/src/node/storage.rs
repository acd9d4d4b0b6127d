//! The storage budget, and the fetching of what it has evicted.

use tangle_core::{PostId, TangleId};
use tangle_sync::Time;

use super::eviction::FeedState;
use super::{Context, DeviceNode};
use crate::Result;

impl DeviceNode {
    pub fn get_storage_budget(&self) -> Option<u64> {
        self.eviction.budget_bytes
    }

    /// Makes the device evict other devices' attachments and old texts while it uses more than `budget_bytes`. It evicts
    /// only from feeds that are in sync with their homes.
    pub fn set_storage_budget(&mut self, budget_bytes: Option<u64>) {
        self.eviction.set_budget(self.context.get_store_mut(), budget_bytes);
    }

    pub fn is_evicting(&self) -> bool {
        self.eviction.has_work() || self.get_store().is_erasing()
    }

    /// Starts to fetch those of the texts of `posts` that were evicted, and returns whether there are any.
    pub fn request_evicted_texts(&mut self, now: Time, feed: TangleId, posts: &[PostId]) -> Result<bool> {
        let store = self.get_store_mut();
        let indexes =
            store.read_graph(&feed, |graph| Vec::from_iter(posts.iter().filter_map(|id| graph.get_index(id))))?;
        let indexes = store.request_bodies(&feed, &indexes)?;
        let Some(&first_index) = indexes.first() else { return Ok(false) };
        let post = store.read_graph(&feed, |graph| graph.get_id(first_index))?;
        self.record_fetch(now, (feed, post), indexes);
        Ok(true)
    }

    pub(crate) fn record_fetch(&mut self, now: Time, post: (TangleId, PostId), indexes: Vec<u32>) {
        self.eviction.record_fetch(self.context.get_store_mut(), now, post, indexes);
    }

    pub(super) fn flush_eviction(&mut self, now: Time) {
        let Self { eviction, context, feed_list, subscriptions, .. } = self;
        eviction.flush(context, now, &|Context { engine, .. }, feed| match feed_list.is_followed(feed) {
            false => FeedState::Unfollowed,
            true if subscriptions.is_current(feed) && subscriptions.is_delivered(engine, feed) => FeedState::Delivered,
            true => FeedState::Syncing,
        });
    }
}
