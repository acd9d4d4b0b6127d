//! A stored copy of each feed's figures, so that listing feeds or finding one by name loads no unchanged graph.

use serde::{Deserialize, Serialize};
use tangle_core::{Role, TangleId};

use super::DeviceNode;
use super::values::Table;
use crate::Result;

/// Each overview with the length of the log that it describes. Only damage makes a log differ at the same length.
const OVERVIEWS: Table<(u32, FeedOverview)> = Table::new("overview/1/");

/// What a list of feeds shows of one feed's durable posts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedOverview {
    pub name: Option<String>,
    /// `None` until the feed's root has arrived.
    pub is_public: Option<bool>,
    pub role: Option<Role>,
    pub post_count: u64,
    pub unread_count: u64,
    pub head_count: u64,
    pub digest: String,
}

impl DeviceNode {
    /// Returns the overview of a followed feed, and writes nothing.
    pub fn read_overview(&mut self, feed: TangleId) -> Result<FeedOverview> {
        self.check_followed(&feed)?;
        match self.find_stored_overview(&feed) {
            Some(overview) if self.get_store().get_loaded_graph(&feed).is_none() => Ok(overview),
            _ => self.compute_overview(feed),
        }
    }

    /// Stores the overview of each followed feed whose graph is loaded, so that the next start need not load it.
    pub fn store_overviews(&mut self) -> Result<()> {
        let mut feeds = self.list_followed_feeds();
        feeds.retain(|feed| self.get_store().get_loaded_graph(feed).is_some());
        feeds.into_iter().try_for_each(|feed| self.get_overview(feed).map(drop))
    }

    fn find_stored_overview(&self, feed: &TangleId) -> Option<FeedOverview> {
        let (count, overview) = OVERVIEWS.get(self.get_store(), &feed.0)?;
        (count == self.get_store().get_durable_count(feed)).then_some(overview)
    }

    pub(crate) fn compute_overview(&mut self, feed: TangleId) -> Result<FeedOverview> {
        let status = self.get_feed(feed)?;
        Ok(FeedOverview {
            name: status.name,
            is_public: status.is_public,
            role: status.role,
            post_count: status.post_count,
            unread_count: self.get_unread_count(feed)?,
            head_count: status.head_count,
            digest: status.digest,
        })
    }

    /// Returns the stored overview if the feed has not grown, and else computes and stores a new one.
    pub fn get_overview(&mut self, feed: TangleId) -> Result<FeedOverview> {
        self.check_followed(&feed)?;
        let durable_count = self.get_store().get_durable_count(&feed);
        if let Some(overview) = self.find_stored_overview(&feed) {
            return Ok(overview);
        }
        let overview = self.compute_overview(feed)?;
        // A graph that runs ahead of the disk can give a role that does not belong to the durable posts.
        let is_settled = self.get_store().get_loaded_graph(&feed).is_some_and(|graph| graph.len() == durable_count);
        if is_settled && overview.is_public.is_some() {
            OVERVIEWS.put(self.get_store_mut(), &feed.0, &(durable_count, overview.clone()));
        }
        Ok(overview)
    }

    /// A feed's name never changes, so an outdated overview has it too.
    pub fn get_feed_name(&mut self, feed: TangleId) -> Result<Option<String>> {
        match OVERVIEWS.get(self.get_store(), &feed.0) {
            Some((_, overview)) => Ok(overview.name),
            None => Ok(self.get_overview(feed)?.name),
        }
    }

    /// Must run after any damage to the store.
    pub(super) fn discard_overviews(&mut self) {
        for (feed, _) in OVERVIEWS.list(self.get_store()) {
            OVERVIEWS.delete(self.get_store_mut(), &feed);
        }
    }

    pub(crate) fn clear_overview_unread_count(&mut self, feed: TangleId) {
        if let Some((count, overview)) = OVERVIEWS.get(self.get_store(), &feed.0) {
            OVERVIEWS.put(self.get_store_mut(), &feed.0, &(count, FeedOverview { unread_count: 0, ..overview }));
        }
    }
}
