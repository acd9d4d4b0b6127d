//! Remembers which messages of a deleted feed have had their `post` event. If the feed is downloaded again, their second
//! arrival is an update.

use std::collections::BTreeMap;

use tangle_core::{PostId, TangleId};

use super::{EventKind, PostEvent};
use crate::{DeviceNode, Result};

type IdPrefix = [u8; 8];

#[derive(Default)]
pub(crate) struct AnnouncedMessages {
    /// By feed, the length of the log prefix that streams have read since the start.
    read_counts: BTreeMap<TangleId, u32>,
    /// The number of feeds that were deleted since the start.
    pub(super) deletion_count: u64,
}

impl AnnouncedMessages {
    pub(super) fn record_read(&mut self, feed: TangleId, end_index: u32) {
        let read_count = self.read_counts.entry(feed).or_default();
        *read_count = end_index.max(*read_count);
    }
}

impl DeviceNode {
    /// Drops `feed` from the store, and in the same commit records the messages that a stream may have read.
    pub(crate) fn drop_feed(&mut self, feed: TangleId) -> Result<()> {
        let (store, key) = (self.context.get_store_mut(), build_key(&feed));
        let read_count = self.announced.read_counts.get(&feed).copied().unwrap_or(0);
        let read_count = read_count.max(store.get_initial_entry_count(&feed));
        let mut prefixes: Vec<IdPrefix> = store.read_graph(&feed, |graph| {
            let indexes = (0..read_count.min(graph.len())).filter(|&index| graph.is_content(index));
            indexes.map(|index| get_id_prefix(&graph.get_id(index))).collect()
        })?;
        store.drop_tangle(&feed)?;
        if !prefixes.is_empty() {
            prefixes.extend_from_slice(store.get_value(&key).unwrap_or_default().as_chunks().0);
            prefixes.sort_unstable();
            prefixes.dedup();
            store.put_value(&key, prefixes.into_flattened());
        }
        self.deferred_events.delete_feed(store, &feed);
        self.announced.read_counts.remove(&feed);
        self.announced.deletion_count += 1;
        Ok(())
    }

    /// Turns those `post` events into updates whose messages were announced before `feed` was deleted.
    pub(super) fn convert_repeated_events(&self, feed: &TangleId, events: &mut [PostEvent]) {
        let Some(value) = self.get_store().get_value(&build_key(feed)) else { return };
        for event in events.iter_mut().filter(|event| event.kind == EventKind::Post) {
            if value.as_chunks().0.binary_search(&get_id_prefix(&event.post.id)).is_ok() {
                event.kind = EventKind::Update;
            }
        }
    }
}

fn get_id_prefix(id: &PostId) -> IdPrefix {
    id.0.as_chunks().0[0]
}

/// The value is the concatenation of the messages' ID prefixes, in ascending order.
fn build_key(feed: &TangleId) -> Vec<u8> {
    [b"view/announced/".as_slice(), &feed.0].concat()
}
