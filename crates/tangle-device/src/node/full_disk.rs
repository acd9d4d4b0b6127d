//! Deletes a large unfollowed feed whole, like one that was left, if evicting its texts has not ended a full disk.

use std::collections::BTreeMap;

use tangle_core::TangleId;
use tangle_sync::Time;

use super::DeviceNode;

/// Evictions get this many retries of the commit to make room.
const MAX_FAILURE_COUNT: u32 = 10;
/// Deleting a smaller feed is not worth its download after a follow.
const MIN_DELETED_BYTES: u64 = 1 << 20;

/// For each large unfollowed feed, the commits that have failed for lack of space since it became one.
#[derive(Default)]
pub(super) struct FullDisk(BTreeMap<TangleId, u32>);

impl FullDisk {
    pub fn needs_deletion(&self, feed: &TangleId) -> bool {
        self.0.get(feed).is_some_and(|failure_count| *failure_count >= MAX_FAILURE_COUNT)
    }
}

impl DeviceNode {
    /// Follows a failed commit, and the first one that succeeds again.
    pub(super) fn update_full_disk(&mut self, now: Time) {
        let (former_counts, store) = (std::mem::take(&mut self.full_disk.0), self.get_store());
        let unfollowed_feeds = self.feed_list.unfollowed.iter().filter(|_| store.is_disk_full());
        let large_feeds = unfollowed_feeds
            .filter(|feed| self.is_feed_evictable(feed) && store.count_occupied_bytes(feed) >= MIN_DELETED_BYTES);
        self.full_disk.0 =
            large_feeds.map(|feed| (*feed, former_counts.get(feed).map_or(1, |count| count + 1))).collect();
        for feed in former_counts.into_keys() {
            self.update_subscription(feed);
            if self.full_disk.needs_deletion(&feed) && self.get_store().count_accepted_entries(&feed) == 0 {
                self.run_step(now, feed, "discard an unfollowed feed", move |node, _| {
                    node.delete_audited_feed(feed, 0)
                });
            }
        }
    }
}
