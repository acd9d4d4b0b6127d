//! Follows and unfollows one tangle of a converted feed for the other, without undoing a change of the person's other devices.

use tangle_core::TangleId;
use tangle_sync::Time;

use super::links::Root;
use crate::Result;
use crate::node::DeviceNode;
use crate::node::values::Table;

/// By predecessor: the successor that this device has followed while its feed list may have lacked an unfollowing.
pub(super) const PROVISIONAL_FOLLOWS: Table<TangleId> = Table::new("provisional-follow/1/");

impl DeviceNode {
    fn is_feed_list_synced(&self) -> bool {
        let mut tangles = self.feed_list.lists.iter().chain([&self.context.identity.id]);
        self.feed_list.is_read() && !tangles.any(|tangle| self.is_sync_pending(tangle))
    }

    /// Follows `successor` for `predecessor`, like [`follow_partner`](Self::follow_partner).
    pub(super) fn follow_successor(&mut self, now: Time, predecessor: TangleId, successor: TangleId) -> Result<bool> {
        let is_provisional = self.gateway.network.is_some() && !self.is_feed_list_synced();
        let has_followed = self.follow_partner(now, successor)?;
        if has_followed && is_provisional {
            PROVISIONAL_FOLLOWS.put(self.context.get_store_mut(), &predecessor.0, &successor);
            self.access.conversions.provisional_follows.insert(predecessor, successor);
        }
        Ok(has_followed)
    }

    /// Once the feed list has synced, undoes the provisional follows whose predecessors the person has unfollowed or left.
    pub(super) fn settle_provisional_follows(&mut self, now: Time) {
        if self.access.conversions.provisional_follows.is_empty() || !self.is_feed_list_synced() {
            return;
        }
        for (predecessor, successor) in std::mem::take(&mut self.access.conversions.provisional_follows) {
            self.run_step(now, successor, "settle a provisional follow", move |node, now| {
                // A leave would delete posts that the device has shown, and no command has named the successor.
                if !node.is_feed_followed(&predecessor) {
                    node.unfollow_partner(now, successor)?;
                }
                PROVISIONAL_FOLLOWS.delete(node.context.get_store_mut(), &predecessor.0);
                Ok(())
            });
        }
    }

    pub(super) fn is_feed_unfollowed(&self, feed: &TangleId) -> bool {
        !self.is_feed_followed(feed) && self.check_managed(feed).is_ok()
    }

    /// Tells whether the relays may be about to send entries of the feed list that the device lacks.
    pub(super) fn is_feed_list_stale(&self) -> bool {
        !self.feed_list.is_read() || self.is_catch_up_expected() && !self.is_feed_list_synced()
    }

    /// Tells whether the device follows `partner` for `tangle` now. A stale feed list may lack the unfollowing of `tangle`, which
    /// is then reviewed again later.
    pub(super) fn may_follow_partner(&mut self, tangle: TangleId, partner: &TangleId) -> bool {
        let must_wait = self.is_feed_followed(&tangle) && !self.is_feed_followed(partner) && self.is_feed_list_stale();
        self.access.conversions.list_waiters.extend(must_wait.then_some(tangle));
        self.is_feed_followed(&tangle) && !must_wait
    }

    /// If `tangle` is unfollowed, treats `partner` as unfollowed too, so that revocations reach it. While an admin's device syncs
    /// `tangle`, it looks both up, to copy roles. Returns whether `partner` was unknown.
    pub(super) fn track_unfollowed_partner(
        &mut self,
        now: Time,
        (tangle, root): (TangleId, &Root),
        partner: TangleId,
    ) -> bool {
        if !self.is_feed_unfollowed(&tangle) {
            return false;
        }
        let is_unknown = !self.is_feed_followed(&partner) && !self.feed_list.unfollowed.contains(&partner);
        self.feed_list.add_unlisted_feed(&mut self.context, partner);
        let is_synced = self.access.needs_tangle(&tangle) || self.purges.contains_feed(&tangle);
        if root.has_been_admin && is_synced && self.is_feed_unfollowed(&partner) {
            self.look_up_partner(now, tangle, partner);
        }
        is_unknown
    }

    /// Returns whether `feed` was not followed before, and is now. An ID that is no feed's, or a full list, is no error.
    pub(super) fn follow_partner(&mut self, now: Time, feed: TangleId) -> Result<bool> {
        if self.is_feed_followed(&feed) {
            return Ok(false);
        }
        match self.feed_list.follow(&mut self.context, now, feed) {
            Err(crate::Error::Feed(error)) => {
                tracing::warn!(%feed, %error, "cannot follow the other tangle of a converted feed");
                Ok(false)
            }
            result => result.map(|()| {
                self.feed_list.local_follows.remove(&feed);
                true
            }),
        }
    }

    pub(super) fn unfollow_partner(&mut self, now: Time, feed: TangleId) -> Result<()> {
        if self.is_feed_followed(&feed) { self.feed_list.unfollow(&mut self.context, now, feed) } else { Ok(()) }
    }
}
