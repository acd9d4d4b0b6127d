//! Ends the roles and conversations of blocked people, also those that another device has accepted concurrently.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::{Graph, IdentityId, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

use crate::error::log_failure;
use crate::limits::READ_RETRY_INTERVAL;
use crate::{DeviceNode, Error, ErrorKind, Result};

/// The time after a change in which the blocking device's own removals can arrive.
const ENFORCEMENT_DELAY: Duration = Duration::from_secs(2);

/// The next change that a block requires in one feed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BlockAction {
    Remove(IdentityId),
    /// The role stays, so that an unblock brings the history back.
    Unfollow,
}

#[derive(Default)]
pub(crate) struct BlockEnforcement {
    blocked_people: BTreeSet<IdentityId>,
    /// Whether `blocked_people` has been read since the last change of the feed lists or of the keys.
    is_list_current: bool,
    /// Whether the apps' records have been compared with the feed lists since that change.
    is_app_access_current: bool,
    due_feeds: BTreeSet<TangleId>,
    /// Nothing is enforced before this time. A start has no delay, because a command may exit earlier.
    start_time: Option<Duration>,
    has_started: bool,
}

impl BlockEnforcement {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.start_time
    }

    fn schedule_feeds(&mut self, now: Time, feeds: impl IntoIterator<Item = TangleId>) {
        if !self.blocked_people.is_empty() {
            if self.has_started {
                self.start_time.get_or_insert(now.monotonic + ENFORCEMENT_DELAY);
            }
            self.due_feeds.extend(feeds);
        }
    }
}

impl DeviceNode {
    /// Takes a `tangle` that has new posts or bodies. Following a feed changes a feed list.
    pub(crate) fn schedule_block_check(&mut self, now: Time, tangle: TangleId) {
        if tangle == self.get_identity() || self.is_feed_list(&tangle) {
            (self.blocks.is_list_current, self.blocks.is_app_access_current) = (false, false);
        } else {
            self.blocks.schedule_feeds(now, [tangle]);
        }
    }

    pub(crate) fn enforce_blocks(&mut self, now: Time) {
        self.blocks.start_time.take_if(|time| *time <= now.monotonic);
        if self.blocks.start_time.is_some() || !self.context.identity.is_live_device() {
            return;
        }
        if !self.blocks.is_list_current && !self.try_block_step(now, |node| node.refresh_blocked_people(now)) {
            return;
        }
        (self.blocks.is_list_current, self.blocks.has_started) = (true, true);
        // The rest of a download may have an unblock or a removal.
        if self.blocks.due_feeds.is_empty() && self.blocks.is_app_access_current
            || self.list_stored_feed_lists().iter().any(|list| self.is_downloading(list))
        {
            return;
        }
        if self.is_feed_list_read() && !std::mem::replace(&mut self.blocks.is_app_access_current, true) {
            self.replace_ignored_app_access(now);
        }
        for feed in self.blocks.due_feeds.clone() {
            if self.blocks.start_time.is_some() || self.is_feed_followed(&feed) && self.is_downloading(&feed) {
                continue;
            }
            // The commit of a change schedules the feed again.
            if self.try_block_step(now, |node| node.apply_block_action(now, feed)) {
                self.blocks.due_feeds.remove(&feed);
            }
        }
    }

    /// Returns the next change that blocking `people` requires in `feed`.
    pub(crate) fn find_block_action(
        &mut self,
        feed: TangleId,
        people: &BTreeSet<IdentityId>,
    ) -> Result<Option<BlockAction>> {
        if self.context.identity.personal_feed != Some(feed) {
            let peer = if self.is_feed_followed(&feed) { self.find_peer(feed)? } else { None };
            return Ok(peer.filter(|peer| people.contains(peer)).map(|_| BlockAction::Unfollow));
        }
        let find_member = |graph: &Graph| people.iter().copied().find(|person| graph.get_role(person).is_some());
        Ok(self.get_store_mut().read_uncommitted_graph(&feed, find_member)?.map(BlockAction::Remove))
    }

    /// Lists the blocked people who would read a new post of `feed`, because the enforcement has yet to remove them.
    pub(crate) fn list_blocked_followers(&mut self, feed: TangleId) -> Result<Vec<IdentityId>> {
        let personal_feed = self.context.identity.personal_feed.map(|feed| self.get_successors().resolve_feed(feed));
        if personal_feed != Some(feed) || !self.context.identity.is_live_device() {
            return Ok(Vec::new());
        }
        let mut people = Vec::from_iter(self.list_blocked_people()?.into_keys());
        self.get_store_mut()
            .read_uncommitted_graph(&feed, |graph| people.retain(|person| graph.get_role(person).is_some()))?;
        Ok(if people.is_empty() || self.is_unblock_missing(feed)? { Vec::new() } else { people })
    }

    /// Returns false if `step` must be repeated. The flush after the load repeats a parked one.
    fn try_block_step(&mut self, now: Time, step: impl FnOnce(&mut Self) -> Result<()>) -> bool {
        let Some(result) = Store::try_step(self, step) else { return false };
        let is_disk_error = matches!(result, Err(Error::Disk(_)));
        log_failure("enforce the blocks", result);
        if is_disk_error {
            self.blocks.start_time = Some(now.monotonic + READ_RETRY_INTERVAL);
        }
        !is_disk_error
    }

    fn refresh_blocked_people(&mut self, now: Time) -> Result<()> {
        self.blocks.blocked_people = self.list_blocked_people()?.into_keys().collect();
        let feeds = if self.blocks.blocked_people.is_empty() { Vec::new() } else { self.list_followed_feeds() };
        self.blocks.schedule_feeds(now, feeds);
        Ok(())
    }

    /// A `standard` key may not remove a member. It leaves that to the person's other devices.
    fn apply_block_action(&mut self, now: Time, feed: TangleId) -> Result<()> {
        let Some(action) = self.find_block_action(feed, &self.blocks.blocked_people.clone())? else { return Ok(()) };
        // A follow, and the arrival of the unblock, schedule the feed again.
        if !self.is_feed_followed(&feed) || self.is_unblock_missing(feed)? {
            return Ok(());
        }
        let result = match action {
            BlockAction::Remove(person) => self.revoke_members(now, feed, vec![person]).map(drop),
            BlockAction::Unfollow => self.unfollow_feed(now, feed),
        };
        match result {
            Err(error) if error.get_kind() == ErrorKind::Forbidden => Ok(()),
            result => result,
        }
    }
}
