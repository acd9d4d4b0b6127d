//! A feed's read marker, and the messages after it.

use std::collections::BTreeMap;

use tangle_core::{ChangeKind, ChangeOutcome, ChangedValue, Graph, PostId, TangleId};

use super::limits::MAX_PAGE_POST_COUNT;
use crate::error::ViewError;
use crate::{DeviceNode, Result};

/// By feed, how many of the messages after the read marker are deleted, removed or hidden.
#[derive(Default)]
pub(crate) struct ConcealedCounts(BTreeMap<TangleId, (CountVersion, u32)>);

/// Only the marker and posts other than messages change such a count.
#[derive(Clone, Copy, PartialEq, Eq)]
struct CountVersion {
    read_count: u32,
    non_content_count: u32,
}

impl DeviceNode {
    /// Returns the number of other people's messages that arrived since [`DeviceNode::mark_read`], without those that are
    /// deleted, removed or hidden.
    pub fn get_unread_count(&mut self, feed: TangleId) -> Result<u64> {
        let (read_count, identity) = (self.get_read_marker(&feed), self.get_identity());
        let (message_count, non_content_count) = self.get_store_mut().read_graph(&feed, |graph| {
            let range = read_count.min(graph.len())..graph.len();
            let non_content_count = range.len() as u32 - graph.count_content(range.clone());
            (graph.count_content_by_others(&identity, range), non_content_count)
        })?;
        if message_count == 0 || non_content_count == 0 {
            return Ok(message_count.into());
        }
        let version = CountVersion { read_count, non_content_count };
        let concealed_count = match self.concealed_counts.0.get(&feed) {
            Some(&(cached_version, count)) if cached_version == version => count,
            _ => self.count_concealed_messages(feed, read_count)?,
        };
        self.concealed_counts.0.insert(feed, (version, concealed_count));
        Ok(message_count.saturating_sub(concealed_count).into())
    }

    /// Lists the first 1,000 messages that [`DeviceNode::get_unread_count`] counts, in arrival order.
    pub fn list_unread_posts(&mut self, feed: TangleId) -> Result<Vec<PostId>> {
        let count = (self.get_unread_count(feed)? as usize).min(MAX_PAGE_POST_COUNT);
        let (mut ids, end_index) = (Vec::new(), self.get_store_mut().read_graph(&feed, Graph::len)?);
        for index in self.get_read_marker(&feed)..end_index {
            if ids.len() == count {
                break;
            }
            if self.is_others_message(feed, index)? && !self.is_concealed(feed, index)? {
                ids.push(self.get_store_mut().read_graph(&feed, |graph| graph.get_id(index))?);
            }
        }
        Ok(ids)
    }

    /// Marks every message of `feed` as read on this device.
    pub fn mark_read(&mut self, feed: TangleId) -> Result<()> {
        let read_count = self.get_store_mut().read_graph(&feed, Graph::len)?;
        self.advance_read_marker(feed, read_count)
    }

    /// Marks `id`, and the messages of `feed` that arrived before it, as read on this device.
    pub fn mark_read_through(&mut self, feed: TangleId, id: PostId) -> Result<()> {
        let index = self.get_store_mut().read_graph(&feed, |graph| graph.get_index(&id))?;
        self.advance_read_marker(feed, index.ok_or(ViewError::UnknownPost { id })? + 1)
    }

    pub(crate) fn delete_read_marker(&mut self, feed: &TangleId) {
        self.get_store_mut().delete_value(&build_marker_key(feed));
        self.concealed_counts.0.remove(feed);
        self.delete_overview(feed);
    }

    /// Returns the length of the log prefix that has been read.
    pub(super) fn get_read_marker(&self, feed: &TangleId) -> u32 {
        let marker = self.get_store().get_value(&build_marker_key(feed));
        marker.and_then(|bytes| bytes.try_into().ok()).map_or(0, u32::from_le_bytes)
    }

    /// Writes nothing unless the marker passes a message by someone else.
    fn advance_read_marker(&mut self, feed: TangleId, read_count: u32) -> Result<()> {
        self.mark_shown_erasures_seen(feed)?;
        let (range, identity) = (self.get_read_marker(&feed).min(read_count)..read_count, self.get_identity());
        if self.get_store_mut().read_graph(&feed, |graph| graph.count_content_by_others(&identity, range))? > 0 {
            self.get_store_mut().put_value(&build_marker_key(&feed), read_count.to_le_bytes().to_vec());
        }
        Ok(())
    }

    /// Visits the shorter of two lists: the entries from `read_count` on, or the feed's changed messages.
    fn count_concealed_messages(&mut self, feed: TangleId, read_count: u32) -> Result<u32> {
        let store = self.get_store_mut();
        let (end_index, content_count) =
            store.read_graph(&feed, |graph| (graph.len(), graph.count_content(0..graph.len())))?;
        let indexes = match end_index - read_count < end_index - content_count {
            true => (read_count..end_index).collect(),
            false => store.list_changed_messages(&feed)?.split_off(&read_count),
        };
        let mut count = 0;
        for index in indexes {
            count += u32::from(self.is_others_message(feed, index)? && self.is_concealed(feed, index)?);
        }
        Ok(count)
    }

    fn is_others_message(&mut self, feed: TangleId, index: u32) -> Result<bool> {
        let identity = self.get_identity();
        let is_match = |graph: &Graph| graph.is_content(index) && graph.get_author(index).0 != identity;
        Ok(self.get_store_mut().read_graph(&feed, is_match)?)
    }

    fn is_concealed(&mut self, feed: TangleId, index: u32) -> Result<bool> {
        let changes = self.get_store_mut().list_relevant_changes(&feed, index)?;
        let outcome = self.get_store_mut().read_graph(&feed, |graph| ChangeOutcome::compute(graph, &changes))?;
        let visibility = outcome.get_kind(ChangedValue::Visibility);
        Ok(outcome.is_deleted() || matches!(visibility, ChangeKind::Remove | ChangeKind::Hide))
    }
}

fn build_marker_key(feed: &TangleId) -> Vec<u8> {
    [b"view/read/".as_slice(), &feed.0].concat()
}
