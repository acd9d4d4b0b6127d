//! A stored copy of each feed's name, so that finding a feed by its name opens no other feed's graph.

use tangle_core::TangleId;
use tangle_store::Store;

use super::DeviceNode;
use super::values::Table;
use crate::Result;

/// A feed's name never changes.
const NAMES: Table<Option<String>> = Table::new("feed-name/1/");
/// The names and counts that release 0.1 stored.
const OVERVIEWS: Table<()> = Table::new("overview/1/");

pub(super) fn delete_overviews(store: &mut Store) {
    OVERVIEWS.list(store).into_iter().for_each(|(feed, ())| OVERVIEWS.delete(store, &feed));
}

impl DeviceNode {
    pub fn get_feed_name(&mut self, feed: TangleId) -> Result<Option<String>> {
        if let Some(name) = NAMES.get(self.get_store(), &feed.0) {
            return Ok(name);
        }
        let status = self.get_feed(feed)?;
        if status.owner.is_some() {
            NAMES.put(self.get_store_mut(), &feed.0, &status.name);
        }
        Ok(status.name)
    }
}
