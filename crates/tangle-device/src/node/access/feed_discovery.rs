//! Asks the relays for the feeds in which a revoked key may have posted, although no feed list names them.
//!
//! A member may upload the thief's posts much later, so the request is repeated at growing intervals.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{Kind, TangleId, VerifiedPost};
use tangle_store::Store;
use tangle_sync::{ControlMessage, Features, Io, Time, send_control_message};

use super::keys::select_device_keys;
use crate::node::identity::decode_cascade_record;
use crate::node::values::Setting;
use crate::node::{Context, DeviceNode, take_due_timer};

const SCHEDULE: Setting<Option<Schedule>> = Setting::new("feed-discovery/1");
const FIRST_INTERVAL: Duration = Duration::from_secs(1);
const INTERVAL_FACTOR: u32 = 4;
/// The last request follows the first after about two months.
const REQUEST_COUNT: u32 = 13;
/// A revocation waits this long for a relay that hangs. Its feeds have two more homes.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Schedule {
    sent_count: u32,
    last_sent_ms: u64,
}

impl Schedule {
    /// Returns the time from `now_ms` until the next request.
    fn compute_delay(self, now_ms: u64) -> Duration {
        let interval = self.sent_count.checked_sub(1).map(|exponent| FIRST_INTERVAL * INTERVAL_FACTOR.pow(exponent));
        interval.unwrap_or_default().saturating_sub(Duration::from_millis(now_ms.abs_diff(self.last_sent_ms)))
    }
}

pub(super) struct FeedDiscovery {
    schedule: Option<Schedule>,
    /// It is `None` while a request is due, and before the first flush.
    request_time: Option<Duration>,
    /// The end of the wait for the answers to the first request.
    answer_deadline: Option<Duration>,
    answer_count: u32,
}

impl FeedDiscovery {
    pub fn load(store: &Store) -> Self {
        Self { schedule: SCHEDULE.get(store).flatten(), request_time: None, answer_deadline: None, answer_count: 0 }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.request_time.into_iter().chain(self.answer_deadline).min()
    }

    /// Starts the requests if this device has revoked a device, or started a cascade against one, by the identity `posts`.
    pub fn handle_identity_posts(&mut self, context: &mut Context, posts: &[VerifiedPost]) {
        let names_device = |post: &VerifiedPost| match post.kind() {
            Kind::RevokeKey { keys } => !select_device_keys(context, keys).is_empty(),
            _ => decode_cascade_record(post).is_some_and(|record| !record.keys.is_empty()),
        };
        if posts.iter().any(|post| context.is_local_key(&post.header().key) && names_device(post)) {
            (self.schedule, self.request_time) = (Some(Schedule::default()), None);
            SCHEDULE.put(context.get_store_mut(), &self.schedule);
        }
    }
}

impl DeviceNode {
    /// Tells whether the answers to the first request after a revocation are still to come.
    pub(super) fn is_discovering_feeds(&self) -> bool {
        let discovery = &self.access.feed_discovery;
        discovery.answer_deadline.is_some()
            || discovery.schedule.is_some_and(|schedule| schedule.sent_count == 0) && self.can_request_author_feeds()
    }

    /// A feed would count as unlisted if the device has not read all entries of the feed lists.
    fn can_request_author_feeds(&self) -> bool {
        self.context.identity.is_live_device()
            && self.gateway.get_features().contains(Features::AUTHOR_FEEDS)
            && self.gateway.get_trusted_connection().is_some()
            && !self.feed_list.has_locked_entries()
            && self.feed_list.lists.iter().all(|list| self.subscriptions.is_synced(list))
    }

    pub(in crate::node) fn flush_feed_discovery(&mut self, now: Time, io: &mut dyn Io) {
        let discovery = &mut self.access.feed_discovery;
        take_due_timer(&mut discovery.answer_deadline, now);
        take_due_timer(&mut discovery.request_time, now);
        let Some(schedule) = discovery.schedule.filter(|_| discovery.request_time.is_none()) else { return };
        let now_ms = self.context.clock.get_time_ms(now);
        let delay = schedule.compute_delay(now_ms);
        if !delay.is_zero() {
            return discovery.request_time = Some(now.monotonic + delay);
        }
        let Some(connection) = self.gateway.get_trusted_connection().filter(|_| self.can_request_author_feeds()) else {
            return;
        };
        send_control_message(io, connection, &ControlMessage::AuthorFeedsRequest);
        let (discovery, sent_count) = (&mut self.access.feed_discovery, schedule.sent_count + 1);
        if sent_count == 1 {
            (discovery.answer_deadline, discovery.answer_count) = (Some(now.monotonic + ANSWER_TIMEOUT), 0);
        }
        discovery.schedule = (sent_count < REQUEST_COUNT).then_some(Schedule { sent_count, last_sent_ms: now_ms });
        discovery.request_time = discovery.schedule.map(|schedule| now.monotonic + schedule.compute_delay(now_ms));
        SCHEDULE.put(self.context.get_store_mut(), &discovery.schedule);
    }

    /// Takes one of `relay_count` answers. The new feeds then get key notices and cascades like other unfollowed ones.
    pub(in crate::node) fn handle_author_feeds(&mut self, now: Time, feeds: &[TangleId], relay_count: u32) {
        if self.can_request_author_feeds() {
            feeds.iter().for_each(|feed| self.feed_list.add_unlisted_feed(&mut self.context, *feed));
            self.propagate_changes(now);
        }
        let discovery = &mut self.access.feed_discovery;
        discovery.answer_count = discovery.answer_count.saturating_add(1);
        discovery.answer_deadline = discovery.answer_deadline.filter(|_| discovery.answer_count < relay_count);
    }
}
