//! The unfollowed and left feeds that the device syncs with direct peers, to deliver own posts or to answer invites.

use tangle_core::TangleId;
use tangle_sync::Time;

use crate::node::DeviceNode;

impl DeviceNode {
    pub(in crate::node) fn update_temporary_feeds(&mut self, now: Time) {
        let Self { context, feed_list, gateway, invites, outbox, .. } = &*self;
        // Without a network, no post is ever saved.
        let unsaved_feeds =
            outbox.list_tangles().copied().filter(|feed| gateway.network.is_some() || outbox.needs_peer_delivery(feed));
        // Only a peer with a common tangle is authenticated, and sends its request.
        let invite_feeds = (!feed_list.unfollowed.is_empty())
            .then(|| invites.list_feeds_to_answer(context, now, feed_list, gateway.is_relay_expected()));
        let is_unfollowed = |feed: &TangleId| !self.is_tangle_followed(feed) && !self.is_feed_list(feed);
        let feeds = unsaved_feeds.chain(invite_feeds.into_iter().flatten()).filter(is_unfollowed).collect();
        for feed in self.feed_list.set_temporary_feeds(feeds) {
            // This evicts the texts that peers have sent, since their deletions no longer arrive.
            self.update_subscription(feed);
        }
    }
}
