//! Key notices: one in each of the person's feeds for each `revoke_key`, once the device has caught up on the feed.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::{KeyLevel, Kind, PostId, TangleId};
use tangle_sync::Time;

use super::DeviceNode;
use super::values::Table;
use crate::error::log_failure;
use crate::{ErrorKind, Result};

/// The number of `revoke_key` posts for which a feed is known to need no notice. It spares loading every feed.
const CHECKED_COUNTS: Table<usize> = Table::new("notice/1/");
/// The person's other devices wait this long for the notices of the revoking device.
const DEFERRAL: Duration = Duration::from_secs(2);
/// A device also waits this long for each earlier live device, up to `MAX_RANK`, so that only one of them posts.
const RANK_DELAY: Duration = Duration::from_secs(1);
const MAX_RANK: usize = 4;
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Notices {
    /// The feeds that may need a notice.
    pending: BTreeSet<TangleId>,
    /// The pending feeds to check in the next flush after `start_time`, if they are current then.
    scheduled: BTreeSet<TangleId>,
    start_time: Duration,
}

impl Notices {
    pub fn is_pending(&self, feed: &TangleId) -> bool {
        self.pending.contains(feed)
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        (!self.scheduled.is_empty()).then_some(self.start_time)
    }
}

impl DeviceNode {
    /// Returns the feeds that may still lack a key notice.
    pub fn list_pending_notice_feeds(&self) -> Vec<TangleId> {
        self.notices.pending.iter().copied().collect()
    }

    pub fn has_pending_notices(&self) -> bool {
        !self.notices.pending.is_empty()
    }

    /// Tells whether a pending notice is about to be posted, and does not wait for a home that cannot catch up.
    pub(crate) fn is_notice_imminent(&self) -> bool {
        let is_blocked = |tangle| self.is_tangle_synced(tangle) && !self.is_tangle_current(tangle);
        !is_blocked(&self.context.identity.id) && !self.notices.pending.iter().all(is_blocked)
    }

    /// Posts the pending key notices without waiting to catch up, and returns their IDs.
    pub fn post_key_notices(&mut self, now: Time) -> Result<Vec<PostId>> {
        let feeds = self.list_pending_notice_feeds().into_iter();
        let ids: Result<Vec<_>> = feeds.map(|feed| self.post_notice_if_due(now, feed)).collect();
        Ok(ids?.into_iter().flatten().collect())
    }

    /// Checks all of the person's feeds after a new `revoke_key`, at once if `is_immediate`.
    pub(super) fn schedule_all_notices(&mut self, now: Time, is_immediate: bool) {
        let delay = if is_immediate { Duration::ZERO } else { DEFERRAL + self.get_rank_delay() };
        self.notices.start_time = now.monotonic + delay;
        let list = &self.feed_list;
        let feeds: Vec<_> = list.lists.iter().chain(&list.followed).chain(&list.unfollowed).copied().collect();
        feeds.into_iter().for_each(|feed| self.mark_notice_if_unchecked(feed));
    }

    /// Checks `feed` again, because a control post may have given the person a role or a notice there.
    pub(super) fn schedule_notice(&mut self, now: Time, feed: TangleId) -> Result<()> {
        if self.context.identity.revocations.is_empty()
            || !self.is_tangle_followed(&feed)
            || !self.is_notice_due(feed)?
        {
            return Ok(());
        }
        if !self.notices.is_pending(&feed) {
            self.notices.start_time = self.notices.start_time.max(now.monotonic + self.get_rank_delay());
        }
        CHECKED_COUNTS.delete(self.get_store_mut(), feed.as_bytes());
        self.mark_notice_if_unchecked(feed);
        Ok(())
    }

    /// Updates whether `feed` is pending, and its subscription.
    pub(super) fn mark_notice_if_unchecked(&mut self, feed: TangleId) {
        let checked_count = CHECKED_COUNTS.get(self.get_store(), feed.as_bytes()).unwrap_or(0);
        if self.context.identity.is_live_device() && checked_count < self.context.identity.revocations.len() {
            self.notices.pending.insert(feed);
            self.notices.scheduled.insert(feed);
        } else {
            self.notices.pending.remove(&feed);
        }
        self.update_subscription(feed);
    }

    /// Checks the pending feeds that waited for `tangle` to become current.
    pub(super) fn resume_notices(&mut self, tangle: TangleId) {
        let Notices { pending, scheduled, .. } = &mut self.notices;
        match tangle == self.context.identity.id {
            true => scheduled.extend(pending.iter()),
            false => scheduled.extend(pending.get(&tangle)),
        }
    }

    pub(super) fn post_due_notices(&mut self, now: Time) {
        if self.notices.get_next_timeout().is_none_or(|time| time > now.monotonic) {
            return;
        }
        for feed in std::mem::take(&mut self.notices.scheduled) {
            let is_ready = self.is_tangle_current(&self.context.identity.id) && self.is_tangle_current(&feed);
            if is_ready
                && self.notices.is_pending(&feed)
                && log_failure("post a key notice", self.post_notice_if_due(now, feed)).is_none()
            {
                self.notices.scheduled.insert(feed);
                self.notices.start_time = now.monotonic + RETRY_DELAY;
            }
        }
    }

    fn get_rank_delay(&self) -> Duration {
        let devices = self.list_keys().into_iter().filter(|info| !info.is_revoked && info.level != KeyLevel::App);
        RANK_DELAY * devices.take_while(|info| !info.is_this_device).take(MAX_RANK).count() as u32
    }

    fn is_notice_due(&mut self, feed: TangleId) -> Result<bool> {
        let graph = self.context.engine.get_store_mut().get_graph(&feed)?;
        let graph = graph.filter(|graph| graph.get_role(&self.context.identity.id).is_some());
        Ok(graph.is_some_and(|graph| !graph.list_due_key_notices(&self.context.identity.log).is_empty()))
    }

    fn post_notice_if_due(&mut self, now: Time, feed: TangleId) -> Result<Option<PostId>> {
        let mut id = None;
        if self.is_notice_due(feed)? {
            let result = self.sign_posts(now, feed, None, |composer, graph| {
                composer.compose_feed_post(graph, Kind::KeyNotice, Bytes::new())
            });
            match result {
                Ok(ids) => id = Some(ids[0]),
                // Only a later control post can change that, and it schedules another check.
                Err(error) if error.get_kind() == ErrorKind::Forbidden => {
                    tracing::warn!(%feed, %error, "cannot post a key notice")
                }
                Err(error) => return Err(error),
            }
        }
        CHECKED_COUNTS.put(
            self.context.engine.get_store_mut(),
            feed.as_bytes(),
            &self.context.identity.revocations.len(),
        );
        self.mark_notice_if_unchecked(feed);
        self.context.record_change();
        Ok(id)
    }
}
