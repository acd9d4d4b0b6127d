//! The messages outside a feed's read marker.

use std::collections::BTreeMap;
use std::ops::Range;

use tangle_core::{ChangeKind, ChangeOutcome, ChangedValue, Graph, PostId, TangleId};

use super::limits::MAX_PAGE_POST_COUNT;
use crate::error::ViewError;
use crate::node::ReadMarker;
use crate::{DeviceNode, Result};

/// By feed, how many of the messages outside the read marker are deleted, removed or hidden.
#[derive(Default)]
pub(crate) struct ConcealedCounts(BTreeMap<TangleId, (CountVersion, u32)>);

/// Only the marker and posts other than messages change such a count.
#[derive(Clone, Copy, PartialEq, Eq)]
struct CountVersion {
    read_count: u32,
    non_content_count: u32,
}

impl DeviceNode {
    /// Returns the number of other people's messages that none of the person's devices has marked as read. It omits
    /// those from before the person joined, and those that are deleted, removed or hidden.
    pub fn get_unread_count(&mut self, feed: TangleId) -> Result<u64> {
        let (marker, identity) = (self.load_read_marker(feed)?, self.get_identity());
        let (ranges, message_count, non_content_count) = self.get_store_mut().read_graph(&feed, |graph| {
            let ranges = marker.list_unread_ranges(graph.len());
            let count_non_content = |range: &Range<u32>| range.len() as u32 - graph.count_content(range.clone());
            let non_content_count: u32 = ranges.iter().map(count_non_content).sum();
            let count_messages = |range: &Range<u32>| match range.end == graph.len() {
                true => graph.count_content_by_others(&identity, range.clone()),
                false => range.clone().filter(|&index| is_others_message(graph, index, &identity)).count() as u32,
            };
            let message_count: u32 = ranges.iter().map(count_messages).sum();
            (ranges, message_count, non_content_count)
        })?;
        // A change follows its target, so that of an unread message is unread too.
        if message_count == 0 || non_content_count == 0 {
            return Ok(message_count.into());
        }
        let version = CountVersion { read_count: marker.get_read_count(), non_content_count };
        let concealed_count = match self.concealed_counts.0.get(&feed) {
            Some(&(cached_version, count)) if cached_version == version => count,
            _ => self.count_concealed_messages(feed, &marker, ranges)?,
        };
        self.concealed_counts.0.insert(feed, (version, concealed_count));
        Ok(message_count.saturating_sub(concealed_count).into())
    }

    /// Lists the first 1,000 messages that [`DeviceNode::get_unread_count`] counts, in arrival order.
    pub fn list_unread_posts(&mut self, feed: TangleId) -> Result<Vec<PostId>> {
        let count = (self.get_unread_count(feed)? as usize).min(MAX_PAGE_POST_COUNT);
        let mut ids = Vec::new();
        for index in self.list_unread_ranges(feed)?.into_iter().flatten() {
            if ids.len() == count {
                break;
            }
            if self.is_others_message(feed, index)? && !self.is_concealed(feed, index)? {
                ids.push(self.get_store_mut().read_graph(&feed, |graph| graph.get_id(index))?);
            }
        }
        Ok(ids)
    }

    /// Lists the runs of log entries that the read marker of `feed` does not cover, of any kind and author.
    pub fn list_unread_ranges(&mut self, feed: TangleId) -> Result<Vec<Range<u32>>> {
        let marker = self.load_read_marker(feed)?;
        Ok(marker.list_unread_ranges(self.get_store_mut().read_graph(&feed, Graph::len)?))
    }

    /// Marks every message of `feed` that this device has as read, on all of the person's devices.
    pub fn mark_read(&mut self, feed: TangleId) -> Result<()> {
        self.mark_shown_erasures_seen(feed)?;
        self.update_read_marker(feed, |graph| Some(graph.len())).map(drop)
    }

    /// Marks `id`, and the messages of `feed` that arrived here before it, as read on all of the person's devices.
    pub fn mark_read_through(&mut self, feed: TangleId, id: PostId) -> Result<()> {
        let index = self.get_store_mut().read_graph(&feed, |graph| graph.get_index(&id))?;
        let count = index.ok_or(ViewError::UnknownPost { id })? + 1;
        self.mark_shown_erasures_seen(feed)?;
        self.update_read_marker(feed, |_| Some(count)).map(drop)
    }

    pub(crate) fn delete_read_marker(&mut self, feed: &TangleId) {
        self.delete_read_state(feed);
        self.concealed_counts.0.remove(feed);
        self.delete_overview(feed);
    }

    /// Visits the shorter of two lists: the unread entries, which are `ranges`, or the feed's changed messages.
    fn count_concealed_messages(
        &mut self,
        feed: TangleId,
        marker: &ReadMarker,
        ranges: Vec<Range<u32>>,
    ) -> Result<u32> {
        let store = self.get_store_mut();
        let non_content_count = store.read_graph(&feed, |graph| graph.len() - graph.count_content(0..graph.len()))?;
        let indexes = match ranges.iter().map(Range::len).sum::<usize>() < non_content_count as usize {
            true => ranges.into_iter().flatten().collect(),
            false => store.list_changed_messages(&feed)?,
        };
        let mut count = 0;
        for index in indexes.into_iter().filter(|&index| !marker.is_read(index)) {
            count += u32::from(self.is_others_message(feed, index)? && self.is_concealed(feed, index)?);
        }
        Ok(count)
    }

    fn is_others_message(&mut self, feed: TangleId, index: u32) -> Result<bool> {
        let identity = self.get_identity();
        Ok(self.get_store_mut().read_graph(&feed, |graph| is_others_message(graph, index, &identity))?)
    }

    /// Tells whether the message at `index` is deleted, removed or hidden.
    pub(super) fn is_concealed(&mut self, feed: TangleId, index: u32) -> Result<bool> {
        let changes = self.get_store_mut().list_relevant_changes(&feed, index)?;
        let outcome = self.get_store_mut().read_graph(&feed, |graph| ChangeOutcome::compute(graph, &changes))?;
        let visibility = outcome.get_kind(ChangedValue::Visibility);
        Ok(outcome.is_deleted() || matches!(visibility, ChangeKind::Remove | ChangeKind::Hide))
    }
}

fn is_others_message(graph: &Graph, index: u32, identity: &tangle_core::IdentityId) -> bool {
    graph.is_content(index) && graph.get_author(index).0 != *identity
}
