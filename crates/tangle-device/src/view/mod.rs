//! What a reader sees: messages with their authors' names and with edits, deletions and hiding applied.
//!
//! Only durable posts are shown. The operations are methods of [`DeviceNode`]; run them with
//! [`Device::call`](crate::Device::call), or follow new messages with a [`PostStream`].

mod changes;
mod events;
mod explain;
pub mod limits;
mod lookup;
mod names;
mod page;
mod reader;
mod stream;
#[cfg(test)]
mod tests;
mod types;
mod write;

use std::collections::BTreeMap;

pub use lookup::{find_key, matches_prefix, select_unique_match};
pub use stream::PostStream;
use tangle_core::{IdentityId, TangleId};
pub use types::*;
pub use write::encode_message;

use self::reader::{FeedIndex, FeedReader};
pub use crate::node::overview::FeedOverview;
use crate::{DeviceNode, Result};

/// The indexes of the tangles that have been read since the start.
#[derive(Default)]
pub(crate) struct ViewState(BTreeMap<TangleId, FeedIndex>);

impl DeviceNode {
    /// Returns the display names of `identities` in `feed`, each different from every other person's there.
    pub fn list_names(&mut self, feed: TangleId, identities: &[IdentityId]) -> Result<Vec<String>> {
        self.read_feed(feed, |reader| Ok(identities.iter().map(|identity| reader.get_name(identity)).collect()))
    }

    /// Returns the number of other people's messages that arrived since [`DeviceNode::mark_read`].
    pub fn get_unread_count(&mut self, feed: TangleId) -> Result<u64> {
        if self.get_store().get_durable_count(&feed) == 0 {
            return Ok(0);
        }
        self.read_feed(feed, |reader| Ok(reader.count_unread()))
    }

    /// Marks every message of `feed` as read on this device.
    pub fn mark_read(&mut self, feed: TangleId) -> Result<()> {
        if self.get_unread_count(feed)? == 0 {
            return Ok(());
        }
        self.clear_overview_unread_count(feed);
        self.read_feed(feed, |reader| {
            reader.mark_read();
            Ok(())
        })
    }

    fn read_feed<T>(&mut self, feed: TangleId, read: impl FnOnce(&mut FeedReader<'_>) -> Result<T>) -> Result<T> {
        // The reader borrows the whole node, so the index leaves it for the duration.
        let mut index = self.view.0.remove(&feed).unwrap_or_default();
        let result = read(&mut FeedReader::open(self, feed, &mut index)?);
        self.view.0.insert(feed, index);
        result
    }
}
