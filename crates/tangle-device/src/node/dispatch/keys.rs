//! Routes commits and timers to the repair of gaps.

use tangle_core::TangleId;
use tangle_store::{Source, StoreEvent};
use tangle_sync::{Io, Time};

use crate::node::{DeviceNode, IMPORT_SOURCE, LOCAL_SOURCE};

impl DeviceNode {
    pub(super) fn flush_keys(&mut self, now: Time, io: &mut dyn Io) {
        let (is_relay_expected, subscriptions) = (self.is_relay_expected(), &self.subscriptions);
        let has_caught_up = |tangle: &TangleId| !is_relay_expected || subscriptions.is_synced(tangle);
        let may_have_new_keys = self.key_repair.flush(&mut self.context, now, io, &self.gateway, &has_caught_up);
        while let Some(feed) = self.key_repair.released_feeds.pop_first() {
            self.update_subscription(feed);
        }
        for (feed, is_timed_out) in self.list_releasable_feeds(now, may_have_new_keys) {
            self.run_step(now, feed, "release deferred events", move |node, _| node.release_events(feed, is_timed_out));
        }
        if may_have_new_keys && self.feed_list.has_locked_entries() {
            self.refresh_feed_list(now, self.context.identity.id);
        }
        if self.context.keyring.has_recovery_key() {
            self.propagate_changes(now);
            if self.is_current() {
                self.context.keyring.set_recovery_key(None);
            }
        }
    }

    /// Tells whether the device is about to request a missing key or to answer a request, or awaits such an answer.
    pub fn is_repairing_keys(&self, now: Time) -> bool {
        self.key_repair.is_active(now)
    }

    /// Tells whether a relay is about to send more of `feed`, or of the identity log that opens its envelopes.
    pub(crate) fn expects_keys(&self, feed: &TangleId) -> bool {
        let is_pending = |tangle| !self.is_tangle_synced(tangle) && self.subscriptions.get_refusal(tangle).is_none();
        self.is_relay_expected() && !self.is_revoked() && [feed, &self.context.identity.id].into_iter().any(is_pending)
    }

    pub(super) fn handle_key_posts(&mut self, now: Time, event: &StoreEvent) {
        let store = self.context.get_store_mut();
        match *event {
            StoreEvent::Committed { tangle, ref range, source, .. }
                if self.key_repair.handle_commit(store, tangle, range.clone()) =>
            {
                if self.subscriptions.is_gateway_source(&tangle, source) {
                    self.key_repair.record_relayed_posts(&tangle, range.end);
                }
                self.complete_key_parts(now, tangle, range.clone(), source);
            }
            StoreEvent::PartsCommitted { tangle, index, source, concerns_readers: true } if source != LOCAL_SOURCE => {
                self.key_repair.schedule_check(store, tangle);
                self.run_step(now, tangle, "read a key post", move |node, _| {
                    node.context.rescan_key_post(tangle, index)
                });
                self.complete_key_parts(now, tangle, index..index + 1, source);
            }
            StoreEvent::PartsRequested { tangle, index } => {
                self.run_step(now, tangle, "rebuild envelopes", move |node, _| {
                    node.context.answer_parts_request(tangle, index)
                });
            }
            StoreEvent::Damaged { tangle } => self.context.keyring.handle_renumbering(&tangle),
            _ => {}
        }
    }

    /// A direct peer needs all envelopes, and only a home is known to have had all when it sent one.
    fn complete_key_parts(&mut self, now: Time, feed: TangleId, indexes: std::ops::Range<u32>, source: Source) {
        let mut channels = self.context.engine.list_channels(&feed).into_iter();
        let has_peer = channels.any(|channel| !self.gateway.is_session(channel.connection));
        if source != LOCAL_SOURCE && (has_peer || source == IMPORT_SOURCE || !self.gateway.is_connected()) {
            self.run_step(now, feed, "rebuild envelopes", move |node, _| {
                node.context.rebuild_key_parts(feed, indexes.clone())
            });
        }
    }
}
