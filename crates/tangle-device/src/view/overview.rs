//! A stored copy of each feed's figures, so that listing feeds opens no unchanged graph.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tangle_core::{IdPrefix, PageFilter, PostId, Role, TangleId};

use super::RenderedPost;
use super::limits::{MAX_SKIPPED_POST_COUNT, READ_CHUNK_POST_COUNT};
use crate::node::values::Table;
use crate::{DeviceNode, Result};

/// Each overview with the heads of the read marker that it was computed for. Its digest names the posts that it describes.
const OVERVIEWS: Table<(Vec<IdPrefix>, FeedOverview)> = Table::new("overview/5/");
/// They have earlier layouts, or unread counts that follow earlier rules.
const OUTDATED_OVERVIEWS: [Table<()>; 3] =
    [Table::new("overview/2/"), Table::new("overview/3/"), Table::new("overview/4/")];

/// The last post of each feed whose newest message is concealed, with the digest of the log that was searched.
#[derive(Default)]
pub(crate) struct LastPosts(BTreeMap<TangleId, ([u8; 32], Option<PostId>)>);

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
        let find_newest = |graph: &tangle_core::Graph| graph.iterate_newest_posts(horizon, PageFilter::Content).next();
        let index = match self.get_store_mut().read_graph(&feed, find_newest)? {
            Some(index) if self.is_concealed(feed, index)? => self.find_shown_message_before(feed, index)?,
            index => index,
        };
        let Some(index) = index else { return Ok(None) };
        self.read_feed(feed, |reader| {
            reader.waits_for_bodies = true;
            Ok(reader.render_posts(&[index])?.pop())
        })
    }

    /// Returns the log index of the last message that is not concealed, given that of the newest one.
    fn find_shown_message_before(&mut self, feed: TangleId, mut index: u32) -> Result<Option<u32>> {
        let digest = self.get_store_mut().get_durable_checkpoint(&feed)?.digest;
        if let Some(&(_, id)) = self.last_posts.0.get(&feed).filter(|(searched_digest, _)| *searched_digest == digest) {
            return Ok(self.get_store_mut().read_graph(&feed, |graph| graph.get_index(&id?))?);
        }
        let mut shown_index = None;
        'search: for _ in 0..MAX_SKIPPED_POST_COUNT.div_ceil(READ_CHUNK_POST_COUNT) {
            let indexes = self.get_store_mut().read_graph(&feed, |graph| {
                graph.list_page_before(Some(index), READ_CHUNK_POST_COUNT, PageFilter::Content)
            })?;
            for &candidate in indexes.iter().rev() {
                if !self.is_concealed(feed, candidate)? {
                    shown_index = Some(candidate);
                    break 'search;
                }
            }
            let Some(&oldest_index) = indexes.first() else { break };
            index = oldest_index;
        }
        let id = self.get_store_mut().read_graph(&feed, |graph| Some(graph.get_id(shown_index?)))?;
        self.last_posts.0.insert(feed, (digest, id));
        Ok(shown_index)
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
