//! The unfollowed feeds that the device syncs for a while, to find what a revoked key or admin did there.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_core::TangleId;
use tangle_sync::Time;

use crate::Result;
use crate::node::DeviceNode;

/// It covers the wait for the feed, and that for the texts which an undo needs.
const LOOKUP_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct FeedLookups {
    end_times: BTreeMap<TangleId, Duration>,
}

impl FeedLookups {
    pub fn contains(&self, feed: &TangleId) -> bool {
        self.end_times.contains_key(feed)
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.end_times.values().min().copied()
    }
}

impl DeviceNode {
    /// Lists the unfollowed feeds that the person has not left, each with its name if this device has stored that.
    pub fn describe_unfollowed_feeds(&mut self) -> Result<Vec<(TangleId, Option<String>)>> {
        let mut feeds = self.feed_list.list_unfollowed_feeds(&mut self.context)?;
        feeds.retain(|feed| !self.is_secondary_tangle(feed));
        feeds.into_iter().map(|feed| Ok((feed, self.find_feed_name(feed)?))).collect()
    }

    /// Syncs the unfollowed feeds for a minute, or only the tangles of `feed` among them. Returns them.
    pub fn look_up_unfollowed_feeds(&mut self, now: Time, feed: Option<TangleId>) -> Result<Vec<TangleId>> {
        let mut feeds = self.feed_list.list_unfollowed_feeds(&mut self.context)?;
        let tangles = feed.map(|feed| self.get_successors().resolve_tangles(feed));
        feeds.retain(|other| self.gateway.network.is_some() && tangles.is_none_or(|tangles| tangles.contains(other)));
        for &feed in &feeds {
            self.access.feed_lookups.end_times.insert(feed, now.monotonic + LOOKUP_DURATION);
            self.update_subscription(feed);
        }
        Ok(feeds)
    }

    /// Syncs the log of `identity` for a minute, so that a grant links its latest key revocations.
    pub(crate) fn look_up_identity_log(&mut self, now: Time, identity: TangleId) {
        self.access.feed_lookups.end_times.insert(identity, now.monotonic + LOOKUP_DURATION);
        self.update_subscription(identity);
    }

    /// Syncs both unfollowed tangles of a converted feed, until the lookup of `tangle` ends, or else for a minute.
    pub(super) fn look_up_partner(&mut self, now: Time, tangle: TangleId, partner: TangleId) {
        let end_times = &mut self.access.feed_lookups.end_times;
        if self.gateway.network.is_some() && !end_times.contains_key(&partner) {
            let end_time = *end_times.entry(tangle).or_insert(now.monotonic + LOOKUP_DURATION);
            end_times.insert(partner, end_time);
            [tangle, partner].into_iter().for_each(|tangle| self.update_subscription(tangle));
        }
    }

    /// If the device uses relays, iterates over the followed feeds that those have neither sent nor refused.
    pub(crate) fn iterate_unsynced_feeds(&self) -> impl Iterator<Item = TangleId> {
        self.feed_list.followed.iter().copied().filter(|feed| {
            self.uses_relays()
                && !self.context.identity.is_revoked()
                && !self.subscriptions.is_synced(feed)
                && self.subscriptions.get_refusal(feed).is_none()
        })
    }

    pub(super) fn end_feed_lookups(&mut self, now: Time) {
        let ended = self.access.feed_lookups.end_times.extract_if(.., |_, end_time| *end_time <= now.monotonic);
        Vec::from_iter(ended).into_iter().for_each(|(feed, _)| self.update_subscription(feed));
    }
}
