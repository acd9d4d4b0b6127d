//! Syncs an unfollowed feed now and then while the device has own posts of it without their files.
//!
//! A thief can unfollow a feed and then delete those posts. The device fetches a deleted post's files only if it gets the
//! deletion before the homes' retention period ends.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::TangleId;
use tangle_store::limits::DEFAULT_RETENTION;
use tangle_sync::Time;

use crate::node::take_due_timer;
use crate::node::values::Table;
use crate::{DeviceNode, Result};

/// When each feed's last check ended, in Unix milliseconds.
const CHECK_TIMES: Table<u64> = Table::new("deletion-check/1/");

/// With the default retention period, one a day.
const CHECKS_PER_PERIOD: u32 = 7;
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The monotonic clock stops while a machine is suspended, so the Unix time is read again after this long.
const MAX_TIMER_DELAY: Duration = Duration::from_secs(600);

pub(in crate::node) struct DeletionChecks {
    syncing_feeds: BTreeSet<TangleId>,
    /// When [`CHECK_TIMES`] is read next.
    pub scan_time: Option<Duration>,
}

impl Default for DeletionChecks {
    fn default() -> Self {
        Self { syncing_feeds: BTreeSet::new(), scan_time: Some(Duration::ZERO) }
    }
}

impl DeletionChecks {
    pub fn is_syncing(&self, feed: &TangleId) -> bool {
        self.syncing_feeds.contains(feed)
    }
}

impl DeviceNode {
    /// Schedules the checks of the unfollowed `feed` if an own message among the entries `indexes` lacks a file.
    pub(super) fn schedule_deletion_checks(&mut self, feed: TangleId, indexes: &[u32]) -> Result<()> {
        let store = self.context.get_store_mut();
        if CHECK_TIMES.get(store, &feed.0).is_none() && store.lacks_own_files(&feed, indexes)? {
            CHECK_TIMES.put(store, &feed.0, &0);
            self.deletion_checks.scan_time = Some(Duration::ZERO);
        }
        Ok(())
    }

    pub(in crate::node) fn flush_deletion_checks(&mut self, now: Time) {
        for feed in self.deletion_checks.syncing_feeds.clone() {
            let is_complete = self.subscriptions.is_synced(&feed)
                && !self.get_store().has_pending_content(&feed)
                && !self.context.engine.is_transferring_bodies(&feed);
            if is_complete || self.subscriptions.get_refusal(&feed).is_some() || !self.needs_deletion_checks(&feed) {
                CHECK_TIMES.put(self.get_store_mut(), &feed.0, &now.unix_ms);
                self.deletion_checks.syncing_feeds.remove(&feed);
                self.deletion_checks.scan_time = Some(Duration::ZERO);
                self.update_subscription(feed);
            }
        }
        if take_due_timer(&mut self.deletion_checks.scan_time, now) {
            self.start_due_deletion_checks(now);
        }
    }

    fn start_due_deletion_checks(&mut self, now: Time) {
        let interval = (self.get_retention().min(DEFAULT_RETENTION) / CHECKS_PER_PERIOD).max(MIN_CHECK_INTERVAL);
        let mut delays = Vec::new();
        for (name, check_time_ms) in CHECK_TIMES.list(self.get_store()) {
            let feed = TangleId::from_bytes(name);
            let delay = interval.saturating_sub(Duration::from_millis(now.unix_ms.abs_diff(check_time_ms)));
            if !self.needs_deletion_checks(&feed) {
                CHECK_TIMES.delete(self.get_store_mut(), &name);
            } else if !delay.is_zero() {
                delays.push(delay.min(MAX_TIMER_DELAY));
            } else if self.deletion_checks.syncing_feeds.insert(feed) {
                self.update_subscription(feed);
            }
        }
        self.deletion_checks.scan_time = delays.into_iter().min().map(|delay| now.monotonic + delay);
    }

    fn needs_deletion_checks(&self, feed: &TangleId) -> bool {
        self.is_feed_evictable(feed) && self.get_store().contains_tangle(feed) && !self.full_disk.needs_deletion(feed)
    }
}
