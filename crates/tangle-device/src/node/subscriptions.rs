//! The tangles that the device syncs with its gateway, one channel each, and whether they are current.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{IdentityId, TangleId};
use tangle_sync::{
    ChannelId, CloseReason, ControlMessage, EngineEvent, Io, OpenOptions, Reader, Readiness, Refusal, Time,
    send_control_message,
};

use super::DeviceNode;
use crate::limits::CATCH_UP_TIMEOUT;

/// A channel that ends again before it is current waits this much longer each time, up to `MAX_REOPEN_DELAY`.
const REOPEN_DELAY_STEP: Duration = Duration::from_millis(100);
const MAX_REOPEN_DELAY: Duration = Duration::from_secs(1);
/// A refusal's retry time is honoured up to this long.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(300);
/// A tangle that changed this shortly before a disconnect, or after it, may not be a prefix of a home's log.
const HINT_WINDOW: Duration = Duration::from_millis(500);
/// The reconciliation hints in one flight. Each loads a graph and costs bytes.
const MAX_HINT_COUNT: usize = 16;
/// The arrivals that order the first flight after a start.
const LOADED_ARRIVAL_COUNT: usize = 100_000;

#[derive(Default)]
struct Subscription {
    channel: Option<ChannelId>,
    is_current: bool,
    /// Whether the channel has brought all that the home has, even if that home has not caught up.
    is_synced: bool,
    /// The arrival sequence number of the latest commit.
    activity: u64,
    /// The time of the latest commit that may have raced with posts at the homes.
    race_time: Option<Duration>,
    failure_count: u32,
    reopen_time: Option<Duration>,
    refusal: Option<Refusal>,
}

#[derive(Default)]
pub(super) struct Subscriptions {
    tangles: BTreeMap<TangleId, Subscription>,
    /// The followed tangles that are not current.
    stale: BTreeSet<TangleId>,
    /// The tangles whose channel the next flush opens.
    unopened: BTreeSet<TangleId>,
    reopen_times: BTreeSet<(Duration, TangleId)>,
    obsolete_channels: Vec<ChannelId>,
    /// Other people's identity logs that a grant needs, each with the time until which it is synced.
    lookups: BTreeMap<IdentityId, Duration>,
    /// When the previous connection stopped carrying posts.
    disconnect_time: Duration,
}

impl Subscriptions {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.reopen_times.first().map(|(time, _)| *time).into_iter().chain(self.lookups.values().copied()).min()
    }

    pub fn get_stale_count(&self) -> usize {
        self.stale.len()
    }

    pub fn get_refusal(&self, tangle: &TangleId) -> Option<&Refusal> {
        self.tangles.get(tangle)?.refusal.as_ref()
    }

    /// Sorts `tangles` with the most recently active first.
    pub fn sort_by_activity(&self, tangles: &mut [TangleId]) {
        tangles.sort_by_cached_key(|tangle| Reverse(self.tangles.get(tangle).map_or(0, |state| state.activity)));
    }

    fn schedule_reopen(&mut self, tangle: TangleId, time: Duration) {
        if let Some(state) = self.tangles.get_mut(&tangle) {
            if let Some(previous) = state.reopen_time.replace(time) {
                self.reopen_times.remove(&(previous, tangle));
            }
            self.reopen_times.insert((time, tangle));
        }
    }
}

impl DeviceNode {
    /// Tells whether the identity log, the feed list and every followed feed have been reconciled on the present
    /// connection with homes that have caught up.
    ///
    /// The commit that names a new feed precedes the feed list's `Synced`, so this is never true in between.
    pub fn is_current(&self) -> bool {
        self.subscriptions.stale.is_empty()
    }

    /// Like [`is_current`](Self::is_current), for one tangle.
    pub fn is_tangle_current(&self, tangle: &TangleId) -> bool {
        self.subscriptions.tangles.get(tangle).is_some_and(|state| state.is_current)
    }

    /// Tells whether the device has all posts of `tangle` that the reachable relays can give. Unlike
    /// [`is_tangle_current`](Self::is_tangle_current), it also holds while too few homes run for any to be current.
    pub fn is_tangle_synced(&self, tangle: &TangleId) -> bool {
        self.subscriptions.tangles.get(tangle).is_some_and(|state| state.is_synced)
    }

    /// Tells whether posts, other people's included, are still on their way to the relays. It visits every tangle.
    pub fn is_uploading(&self) -> bool {
        let states = self.subscriptions.tangles.values().filter(|state| state.refusal.is_none());
        states.filter_map(|state| state.channel).any(|channel| !self.context.engine.is_delivered(channel))
    }

    /// Syncs the identity log of another person for some seconds.
    pub fn look_up_identity(&mut self, now: Time, identity: IdentityId) {
        self.subscriptions.lookups.insert(identity, now.monotonic + CATCH_UP_TIMEOUT);
        self.update_subscription(identity);
    }

    /// Starts or stops syncing `tangle`, after a change to any of the reasons for it.
    pub(super) fn update_subscription(&mut self, tangle: TangleId) {
        let is_followed = self.is_tangle_followed(&tangle);
        let is_needed = is_followed
            || self.outbox.get_tangle_unsaved_count(&tangle) > 0
            || self.notices.is_pending(&tangle)
            || self.subscriptions.lookups.contains_key(&tangle);
        let subscriptions = &mut self.subscriptions;
        if !is_needed {
            subscriptions
                .obsolete_channels
                .extend(subscriptions.tangles.remove(&tangle).and_then(|state| state.channel));
            subscriptions.unopened.remove(&tangle);
        } else if let Entry::Vacant(entry) = subscriptions.tangles.entry(tangle) {
            entry.insert(Subscription::default());
            subscriptions.unopened.insert(tangle);
        }
        if is_followed && !subscriptions.tangles[&tangle].is_current {
            subscriptions.stale.insert(tangle);
        } else {
            subscriptions.stale.remove(&tangle);
        }
    }

    pub(super) fn load_activity(&mut self) {
        let store = self.context.engine.get_store();
        let after_sequence = store.get_last_sequence().saturating_sub(LOADED_ARRIVAL_COUNT as u64);
        for arrival in store.list_arrivals(after_sequence, LOADED_ARRIVAL_COUNT) {
            if let Some(state) = self.subscriptions.tangles.get_mut(&arrival.tangle) {
                state.activity = arrival.first_sequence;
            }
        }
    }

    pub(super) fn record_activity(&mut self, now: Time, tangle: TangleId, sequence: u64, is_own: bool) {
        let Some(state) = self.subscriptions.tangles.get_mut(&tangle) else { return };
        state.activity = sequence;
        // Own posts that are made offline lie beyond the checkpoint, and leave it intact.
        if !is_own || state.channel.is_some() {
            state.race_time = Some(now.monotonic);
        }
    }

    /// Forgets the channels of a connection that carried nothing since `disconnect_time`.
    pub(super) fn reset_subscriptions(&mut self, disconnect_time: Duration) {
        let subscriptions = &mut self.subscriptions;
        for (tangle, state) in &mut subscriptions.tangles {
            *state = Subscription { activity: state.activity, race_time: state.race_time, ..Default::default() };
            subscriptions.unopened.insert(*tangle);
        }
        subscriptions.reopen_times.clear();
        subscriptions.obsolete_channels.clear();
        subscriptions.disconnect_time = disconnect_time;
        self.subscriptions.stale = self.list_followed_tangles().into_iter().collect();
    }

    pub(super) fn update_subscriptions(&mut self, now: Time, io: &mut dyn Io) {
        let expired: Vec<_> = self.subscriptions.lookups.extract_if(.., |_, time| *time <= now.monotonic).collect();
        expired.into_iter().for_each(|(identity, _)| self.update_subscription(identity));
        while let Some(&(time, tangle)) = self.subscriptions.reopen_times.first().filter(|due| due.0 <= now.monotonic) {
            let subscriptions = &mut self.subscriptions;
            subscriptions.reopen_times.pop_first();
            if let Some(state) = subscriptions.tangles.get_mut(&tangle).filter(|state| state.reopen_time == Some(time))
            {
                state.reopen_time = None;
                state.is_synced = false;
                subscriptions.obsolete_channels.extend(state.channel.take());
                subscriptions.unopened.insert(tangle);
                self.set_current(tangle, false);
            }
        }
        for channel in std::mem::take(&mut self.subscriptions.obsolete_channels) {
            self.context.engine.close_channel(io, channel, CloseReason::Finished);
        }
        if !self.subscriptions.unopened.is_empty() {
            self.open_channels(io);
        }
    }

    /// Opens all due channels in one flight: the identity log and the feed lists, then the feeds by recent activity.
    fn open_channels(&mut self, io: &mut dyn Io) {
        let Some((connection, salt)) = self.gateway.get_trusted_connection().zip(self.gateway.get_salt()) else {
            return;
        };
        let mut tangles: Vec<_> = std::mem::take(&mut self.subscriptions.unopened).into_iter().collect();
        self.subscriptions.sort_by_activity(&mut tangles);
        tangles.sort_by_key(|tangle| self.is_feed_followed(tangle));
        let (batch_size, mut hint_count) = (tangles.len(), 0);
        let race_start = self.subscriptions.disconnect_time.saturating_sub(HINT_WINDOW);
        for tangle in tangles {
            if self.context.identity.is_revoked() || self.subscriptions.get_refusal(&tangle).is_some() {
                for receipt in self.list_kept_receipts(&tangle) {
                    send_control_message(io, connection, &ControlMessage::Receipt(receipt));
                }
            }
            let Some(state) = self.subscriptions.tangles.get_mut(&tangle) else { continue };
            let has_hint = hint_count < MAX_HINT_COUNT && state.race_time.take().is_some_and(|time| time >= race_start);
            hint_count += usize::from(has_hint);
            let durable_count = self.context.engine.get_store().get_durable_count(&tangle);
            let options = OpenOptions {
                tangle,
                reader: Reader::Relay,
                salt,
                is_blinded: false,
                first_unconfirmed_index: self.outbox.find_first_unconfirmed_index(&tangle, durable_count),
                batch_size,
                has_hint,
                always_sends_synced: false,
                readiness: Readiness::Current,
            };
            state.channel = Some(self.context.engine.open_channel(io, connection, options));
            self.outbox.request_receipt(tangle);
        }
    }

    pub(super) fn handle_subscription_event(&mut self, now: Time, event: EngineEvent) {
        let (EngineEvent::Synced { channel, tangle, .. }
        | EngineEvent::Delivered { channel, tangle }
        | EngineEvent::Refused { channel, tangle, .. }
        | EngineEvent::Closed { channel, tangle, .. }) = event
        else {
            return;
        };
        let subscriptions = &mut self.subscriptions;
        let Some(state) = subscriptions.tangles.get_mut(&tangle).filter(|state| state.channel == Some(channel)) else {
            return;
        };
        match event {
            EngineEvent::Synced { status, .. } => {
                state.failure_count = 0;
                state.is_synced = true;
                self.set_current(tangle, status.is_current);
                self.resume_notices(tangle);
                if status.is_current && tangle == self.context.identity.id {
                    crate::error::log_failure("complete the recovery", self.finish_recovery(now));
                }
            }
            EngineEvent::Delivered { .. } => state.refusal = None,
            EngineEvent::Refused { refusal, .. } => self.handle_refusal(now, tangle, refusal),
            EngineEvent::Closed { reason, .. } => {
                tracing::debug!(%tangle, %reason, "a channel to the gateway ended");
                state.channel = None;
                state.is_synced = false;
                let delay = (REOPEN_DELAY_STEP * state.failure_count).min(MAX_REOPEN_DELAY);
                state.failure_count += 1;
                match reason {
                    CloseReason::Refused(refusal) => self.handle_refusal(now, tangle, refusal),
                    _ => {
                        subscriptions.disconnect_time =
                            now.monotonic.saturating_sub(tangle_sync::limits::DEVICE_KEEPALIVE.timeout);
                        subscriptions.schedule_reopen(tangle, now.monotonic + delay);
                    }
                }
                self.set_current(tangle, false);
            }
            EngineEvent::Store(_) => {}
        }
    }

    fn handle_refusal(&mut self, now: Time, tangle: TangleId, refusal: Refusal) {
        let Some(state) = self.subscriptions.tangles.get_mut(&tangle) else { return };
        let delay = refusal.retry_after.clamp(REOPEN_DELAY_STEP, MAX_REFUSAL_DELAY);
        let is_first = state.refusal.is_none();
        if is_first {
            tracing::warn!(%tangle, %refusal, "a relay refused a feed or its posts");
        }
        state.refusal = Some(refusal);
        // The first retry presents the kept receipts, which may admit the posts at once.
        let has_new_evidence =
            is_first && delay > MAX_REOPEN_DELAY * 10 && !self.list_kept_receipts(&tangle).is_empty();
        self.subscriptions
            .schedule_reopen(tangle, now.monotonic + if has_new_evidence { MAX_REOPEN_DELAY } else { delay });
    }

    /// Opens a refused tangle again soon, because a grant may have removed the reason for the refusal.
    pub(super) fn retry_refused_tangle(&mut self, now: Time, tangle: TangleId) {
        let time = now.monotonic + MAX_REOPEN_DELAY;
        let is_waiting = |state: &Subscription| state.refusal.is_some() && state.reopen_time > Some(time);
        if self.subscriptions.tangles.get(&tangle).is_some_and(is_waiting) {
            self.subscriptions.schedule_reopen(tangle, time);
        }
    }

    fn set_current(&mut self, tangle: TangleId, is_current: bool) {
        if let Some(state) = self.subscriptions.tangles.get_mut(&tangle) {
            state.is_current = is_current;
            self.update_subscription(tangle);
            self.context.record_change();
        }
    }
}
