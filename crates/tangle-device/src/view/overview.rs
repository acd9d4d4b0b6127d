//! A stored copy of each feed's figures, so that listing feeds opens no unchanged graph.

use serde::{Deserialize, Serialize};
use tangle_core::{IdPrefix, PageFilter, PostId, Role, TangleId};

use super::RenderedPost;
use super::limits::MAX_LAST_POST_CANDIDATES;
use crate::node::values::Table;
use crate::{DeviceNode, Result};

/// Each overview with the heads of the read marker that it was computed for. Its digest names the posts that it describes.
const OVERVIEWS: Table<(Vec<IdPrefix>, FeedOverview)> = Table::new("overview/5/");
/// They have earlier layouts, or unread counts that follow earlier rules.
const OUTDATED_OVERVIEWS: [Table<()>; 3] =
    [Table::new("overview/2/"), Table::new("overview/3/"), Table::new("overview/4/")];

/// What a list of feeds shows of one feed's committed posts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedOverview {
    /// `None` until the feed's root has arrived.
    pub is_public: Option<bool>,
    pub format: Option<tangle_core::PostFormat>,
    pub role: Option<Role>,
    pub is_removed: bool,
    pub post_count: u64,
    pub unread_count: u64,
    pub head_count: u64,
    pub digest: String,
    pub profile: super::FeedProfile,
}

impl DeviceNode {
    pub fn get_overview(&mut self, feed: TangleId) -> Result<FeedOverview> {
        self.check_followed(&feed)?;
        if self.get_store().is_graph_open(&feed) || !self.get_store().contains_tangle(&feed) {
            return self.compute_overview(feed);
        }
        self.refresh_stored_overview(feed)
    }

    /// Returns the last message of `feed` in display order that is not deleted, removed or hidden. No overview stores it,
    /// since an erasure would have to find that copy.
    pub fn find_last_post(&mut self, feed: TangleId) -> Result<Option<RenderedPost>> {
        let horizon = self.context.clock.get_horizon();
        let list_newest = |graph: &tangle_core::Graph, count| {
            Vec::from_iter(graph.iterate_newest_posts(horizon, PageFilter::Content).take(count))
        };
        for count in [1, MAX_LAST_POST_CANDIDATES] {
            for index in self.get_store_mut().read_graph(&feed, |graph| list_newest(graph, count))? {
                if !self.is_concealed(feed, index)? {
                    return self.read_feed(feed, |reader| {
                        reader.waits_for_bodies = true;
                        Ok(reader.render_posts(&[index])?.pop())
                    });
                }
            }
        }
        Ok(None)
    }

    /// Stores the overviews of the open graphs, for the next start.
    pub(crate) fn store_overviews(&mut self) -> Result<()> {
        let mut feeds = self.list_followed_feeds();
        feeds.retain(|feed| self.get_store().is_graph_open(feed));
        feeds.into_iter().try_for_each(|feed| self.refresh_stored_overview(feed).map(drop))
    }

    pub(super) fn delete_overview(&mut self, feed: &TangleId) {
        OVERVIEWS.delete(self.get_store_mut(), &feed.0);
        OUTDATED_OVERVIEWS.iter().for_each(|table| table.delete(self.get_store_mut(), &feed.0));
    }

    fn refresh_stored_overview(&mut self, feed: TangleId) -> Result<FeedOverview> {
        let digest = PostId::from_bytes(self.get_store_mut().get_durable_checkpoint(&feed)?.digest).to_string();
        let list_heads = |node: &Self| node.get_stored_read_marker(&feed).list_shared_heads();
        match OVERVIEWS.get(self.get_store(), &feed.0) {
            Some((heads, overview))
                if heads == list_heads(self) && overview.digest == digest && !overview.profile.is_partial =>
            {
                Ok(overview)
            }
            _ => {
                let overview = self.compute_overview(feed)?;
                let record = (list_heads(self), overview);
                self.delete_overview(&feed);
                OVERVIEWS.put(self.get_store_mut(), &feed.0, &record);
                Ok(record.1)
            }
        }
    }

    pub(super) fn compute_overview(&mut self, feed: TangleId) -> Result<FeedOverview> {
        let status = self.get_feed(feed)?;
        Ok(FeedOverview {
            is_public: status.is_public,
            format: status.format,
            role: status.role,
            is_removed: status.is_removed,
            post_count: status.post_count,
            unread_count: self.get_unread_count(feed)?,
            head_count: status.head_count,
            digest: status.digest,
            profile: self.read_feed_profile(feed)?,
        })
    }
}
