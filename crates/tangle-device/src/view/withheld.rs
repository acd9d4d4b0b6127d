//! Withholds the events of a feed's messages while it is unfollowed, since a purge, a deletion check or a key notice can
//! sync it meanwhile.
//!
//! A stream [defers](super::deferred) the `post` events after the unfollow's sequence number, and drops the updates. A follow
//! releases the former, and repeats the changes as late arrivals.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tangle_core::TangleId;
use tangle_store::Store;

use crate::node::values::Table;
use crate::{DeviceNode, Result};

const UNFOLLOW_POSITIONS: Table<UnfollowPosition> = Table::new("unfollow-position/1/");

/// What the device had committed when it applied an unfollow.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct UnfollowPosition {
    sequence: u64,
    entry_count: u32,
}

#[derive(Default)]
pub(super) struct WithheldFeeds {
    positions: BTreeMap<TangleId, UnfollowPosition>,
    /// The feeds of `positions` that have been followed since.
    followed_feeds: BTreeSet<TangleId>,
}

impl WithheldFeeds {
    pub fn load(store: &Store) -> Self {
        let positions = UNFOLLOW_POSITIONS.list(store).into_iter().map(|(feed, position)| (feed.into(), position));
        Self { positions: positions.collect(), followed_feeds: BTreeSet::new() }
    }

    /// Returns the sequence number after which the events of `feed` are withheld.
    pub fn find_unfollow_sequence(&self, feed: &TangleId) -> Option<u64> {
        self.positions.get(feed).map(|position| position.sequence)
    }

    /// Tells whether a crash could change the result of [`find_unfollow_sequence`](Self::find_unfollow_sequence).
    pub fn is_uncommitted(store: &Store, feed: &TangleId) -> bool {
        UNFOLLOW_POSITIONS.is_uncommitted(store, &feed.0)
    }
}

impl DeviceNode {
    /// Takes a change of the feed list's entry for `feed`.
    pub(crate) fn update_withheld_feed(&mut self, feed: TangleId, is_unfollowed: bool) {
        let (store, withheld) = (self.context.get_store_mut(), &mut self.deferred_events.withheld);
        match (is_unfollowed, withheld.positions.contains_key(&feed)) {
            (true, false) => {
                let entry_count = store.get_committed_log(&feed).len();
                let position = UnfollowPosition { sequence: store.get_last_sequence(), entry_count };
                UNFOLLOW_POSITIONS.put(store, &feed.0, &position);
                withheld.positions.insert(feed, position);
            }
            (false, true) => _ = withheld.followed_feeds.insert(feed),
            _ => {}
        }
    }

    /// Returns the feeds for [`release_withheld_events`](Self::release_withheld_events). A feed list that is read in part
    /// can show an earlier follow.
    pub(crate) fn take_refollowed_feeds(&mut self) -> BTreeSet<TangleId> {
        match self.is_feed_list_read() {
            true => std::mem::take(&mut self.deferred_events.withheld.followed_feeds),
            false => BTreeSet::new(),
        }
    }

    pub(crate) fn release_withheld_events(&mut self, feed: TangleId) -> Result<()> {
        if !self.is_feed_followed(&feed) {
            return Ok(());
        }
        let (store, withheld) = (self.context.get_store_mut(), &mut self.deferred_events.withheld);
        if let Some(&UnfollowPosition { entry_count, .. }) = withheld.positions.get(&feed) {
            if entry_count < store.get_committed_log(&feed).len() {
                let merge_indexes = store.read_graph(&feed, |graph| {
                    let indexes = graph.iterate_non_content_indexes(entry_count.min(graph.len())..graph.len());
                    Vec::from_iter(indexes.filter(|&index| !graph.is_control(index)))
                })?;
                store.record_late_arrivals(&feed, &merge_indexes);
            }
            UNFOLLOW_POSITIONS.delete(store, &feed.0);
            withheld.positions.remove(&feed);
        }
        self.release_events(feed, false)
    }
}
