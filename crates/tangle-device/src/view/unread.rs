//! The unread messages of a feed, for a reader who sees only some of them.

use tangle_core::{PostId, TangleId};

use super::build_marker_key;
use super::limits::MAX_PAGE_POST_COUNT;
use crate::error::ViewError;
use crate::{DeviceNode, Result};

impl DeviceNode {
    /// Lists the first 1,000 messages that [`DeviceNode::get_unread_count`] counts, in arrival order.
    pub fn list_unread_posts(&mut self, feed: TangleId) -> Result<Vec<PostId>> {
        let count = (self.get_unread_count(feed)? as usize).min(MAX_PAGE_POST_COUNT);
        let (read_count, identity) = (self.get_read_marker(&feed), self.get_identity());
        Ok(self.get_store_mut().read_graph(&feed, |graph| {
            let is_unread = |&index: &u32| graph.is_content(index) && graph.get_author(index).0 != identity;
            (read_count..graph.len()).filter(is_unread).take(count).map(|index| graph.get_id(index)).collect()
        })?)
    }

    /// Marks `id`, and the messages of `feed` that arrived before it, as read on this device.
    pub fn mark_read_through(&mut self, feed: TangleId, id: PostId) -> Result<()> {
        let index = self.get_store_mut().read_graph(&feed, |graph| graph.get_index(&id))?;
        let read_count = index.ok_or(ViewError::UnknownPost { id })? + 1;
        if read_count > self.get_read_marker(&feed) {
            self.get_store_mut().put_value(&build_marker_key(&feed), read_count.to_le_bytes().to_vec());
        }
        Ok(())
    }
}
