//! The tangles that the device syncs with its gateway, one channel each, and whether they are current.

mod opening;
mod reopening;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::TangleId;
use tangle_store::{Source, Store};
use tangle_sync::{ChannelId, Engine, Refusal, RefusalCode, Time};

use super::DeviceNode;
use super::final_heads::HeadsRequest;

/// Why a tangle has a channel. A flight opens channels in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    /// The identity log or a feed list.
    Account,
    /// A connected peer's identity log, which the channel only downloads.
    KeyCheck,
    /// Something else needs the tangle for a while.
    Temporary,
    Feed,
}

impl Purpose {
    /// Tells whether the device is current only if the tangle is.
    fn is_required(self) -> bool {
        matches!(self, Self::Account | Self::Feed)
    }
}

/// How far a tangle has come on its present channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Progress {
    #[default]
    Syncing,
    /// The channel has brought all that its home has, but that home has not caught up.
    Synced,
    Current,
}

struct Subscription {
    purpose: Purpose,
    /// The arrival sequence number of the latest commit.
    activity: u64,
    /// The time of the latest commit that may have raced with posts at the homes.
    race_time: Option<Duration>,
    /// Whether the local network moves the tangle's backlog for now.
    is_deferred: bool,
    /// The source of the latest channel's commits, which can outlast the connection.
    source: Option<Source>,
    session: SessionState,
}

/// The part of a subscription that ends with the connection.
#[derive(Default)]
struct SessionState {
    channel: Option<ChannelId>,
    progress: Progress,
    /// Whether `channel` has reported `Synced`. A request for a new channel resets `progress`, and leaves this.
    is_channel_synced: bool,
    /// Whether `progress` covers only what a device without access may read.
    lacks_access: bool,
    failure_count: u32,
    /// Whether the channel has been deferred, so that a peer may have uploaded the own posts.
    was_deferred: bool,
    reopen_time: Option<Duration>,
    refusal: Option<Refusal>,
    heads_request: HeadsRequest,
}

#[derive(Default)]
pub(super) struct Subscriptions {
    tangles: BTreeMap<TangleId, Subscription>,
    /// The tangles that are required and not current.
    stale: BTreeSet<TangleId>,
    /// The tangles whose channel the next flush opens.
    unopened: BTreeSet<TangleId>,
    are_feeds_deferred: bool,
    /// Whether the channels upload nothing.
    is_receive_only: bool,
    /// The tangle that a relay has last refused as blocked by the operator.
    blocked_tangle: Option<TangleId>,
    reopen_times: BTreeSet<(Duration, TangleId)>,
    obsolete_channels: Vec<ChannelId>,
    /// The open feed whose answer the other feeds await, and their time in `reopen_times`.
    lead: Option<(TangleId, Duration)>,
    /// When the previous connection stopped carrying posts.
    disconnect_time: Duration,
}

impl Subscriptions {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.reopen_times.first().map(|(time, _)| *time)
    }

    pub fn get_stale_count(&self) -> usize {
        self.stale.len()
    }

    pub fn are_all_current(&self) -> bool {
        self.stale.is_empty()
    }

    /// Tells whether another gateway may do better. One that has made some tangles current reaches the other relays,
    /// so a tangle that it reports as not current lacks homes.
    pub fn awaits_gateway(&self) -> bool {
        self.stale.iter().any(|tangle| !self.is_synced(tangle) && !self.is_deferred(tangle))
            || !self.tangles.values().any(|state| state.session.progress == Progress::Current)
    }

    pub fn is_current(&self, tangle: &TangleId) -> bool {
        self.get_progress(tangle) == Progress::Current
    }

    pub fn is_synced(&self, tangle: &TangleId) -> bool {
        self.get_progress(tangle) >= Progress::Synced
    }

    /// Tells whether the last sync of `tangle` covered only what a device without access may read.
    pub fn lacks_access(&self, tangle: &TangleId) -> bool {
        self.tangles.get(tangle).is_some_and(|state| state.session.lacks_access)
    }

    /// Tells whether `tangle` has a channel that is not synced yet, or awaits one that no refusal delays.
    pub fn is_syncing(&self, tangle: &TangleId) -> bool {
        let session = self.tangles.get(tangle).map(|state| &state.session);
        session.is_some_and(|session| session.progress == Progress::Syncing && session.refusal.is_none())
    }

    /// Tells whether any tangle [`is_syncing`](Self::is_syncing). It visits every tangle.
    pub fn is_any_syncing(&self) -> bool {
        self.tangles.keys().any(|tangle| self.is_syncing(tangle))
    }

    /// Tells whether a commit from `source` belongs to a download from the gateway that has not ended.
    pub fn is_partial_download(&self, tangle: &TangleId, source: Source) -> bool {
        self.is_gateway_source(tangle, source) && !self.is_synced(tangle)
    }

    /// Tells whether the commits from `source` are those of the latest channel of `tangle`.
    pub fn is_gateway_source(&self, tangle: &TangleId, source: Source) -> bool {
        self.tangles.get(tangle).is_some_and(|state| state.source == Some(source))
    }

    pub fn get_channel(&self, tangle: &TangleId) -> Option<ChannelId> {
        self.tangles.get(tangle)?.session.channel
    }

    pub fn get_backlog_count(&self, engine: &Engine, tangle: &TangleId) -> u64 {
        self.get_channel(tangle).map_or(0, |channel| engine.get_backlog_count(channel).into())
    }

    pub fn find_block(&self) -> Option<&Refusal> {
        self.get_refusal(self.blocked_tangle.as_ref()?)
    }

    pub fn get_refusal(&self, tangle: &TangleId) -> Option<&Refusal> {
        self.tangles.get(tangle)?.session.refusal.as_ref()
    }

    /// Tells whether the tangle's uploads are refused or deferred.
    pub fn is_blocked(&self, tangle: &TangleId) -> bool {
        self.get_refusal(tangle).is_some() || self.is_deferred(tangle)
    }

    /// Tells whether a working gateway would get the tangle's posts saved. Any relay would repeat a refusal, unless its
    /// reason is one relay's store.
    pub fn expects_receipts(&self, tangle: &TangleId) -> bool {
        !self.is_deferred(tangle)
            && self.get_refusal(tangle).is_none_or(|refusal| refusal.code == RefusalCode::StoreUnavailable)
    }

    /// Tells whether `channel` takes no more uploads, and is to be replaced.
    pub fn is_channel_refused(&self, tangle: &TangleId, channel: ChannelId) -> bool {
        let session = self.tangles.get(tangle).map(|state| &state.session);
        session.is_some_and(|session| session.channel == Some(channel) && session.reopen_time.is_some())
    }

    /// Tells whether the tangle's channels on this connection have been refused, or have ended repeatedly.
    pub fn is_failing(&self, tangle: &TangleId) -> bool {
        self.tangles.get(tangle).is_some_and(|state| state.session.refusal.is_some() || state.session.failure_count > 1)
    }

    /// The identity log and the feed lists are small, and may have revocations, so they are never deferred.
    fn is_deferred(&self, tangle: &TangleId) -> bool {
        let state = self.tangles.get(tangle).filter(|state| state.purpose == Purpose::Feed);
        state.is_some_and(|state| state.is_deferred || self.are_feeds_deferred)
    }

    /// Tells whether the gateway has committed all that this device has of `tangle`.
    pub fn is_delivered(&self, engine: &Engine, tangle: &TangleId) -> bool {
        self.tangles
            .get(tangle)
            .and_then(|state| state.session.channel)
            .is_some_and(|channel| engine.is_delivered(channel))
    }

    /// Closes the channel of `tangle`, or with `None` of every feed, or lets it open again.
    pub fn set_deferred(&mut self, tangle: Option<TangleId>, is_deferred: bool) {
        match tangle {
            Some(tangle) => drop(self.tangles.entry(tangle).and_modify(|state| state.is_deferred = is_deferred)),
            None => self.are_feeds_deferred = is_deferred,
        }
        for tangle in tangle.map_or_else(|| Vec::from_iter(self.tangles.keys().copied()), |tangle| vec![tangle]) {
            let is_deferred = self.is_deferred(&tangle);
            let Some(session) = self.tangles.get_mut(&tangle).map(|state| &mut state.session) else { continue };
            if is_deferred {
                self.obsolete_channels.extend(session.channel.take());
                session.progress = Progress::Syncing;
            }
            self.unopened.extend((session.channel.is_none() && session.reopen_time.is_none()).then_some(tangle));
            self.update_staleness(tangle);
        }
    }

    pub fn set_receive_only(&mut self, now: Time, is_receive_only: bool) {
        if std::mem::replace(&mut self.is_receive_only, is_receive_only) != is_receive_only {
            self.reopen_channels(now);
        }
    }

    /// Sorts `tangles` with the most recently active first.
    pub fn sort_by_activity(&self, tangles: &mut [TangleId]) {
        tangles.sort_by_cached_key(|tangle| Reverse(self.tangles.get(tangle).map_or(0, |state| state.activity)));
    }

    /// Starts syncing `tangle`, or without a `purpose` stops.
    pub fn set_purpose(&mut self, tangle: TangleId, purpose: Option<Purpose>) {
        match (purpose, self.tangles.get_mut(&tangle)) {
            (Some(purpose), Some(state)) => {
                let previous = std::mem::replace(&mut state.purpose, purpose);
                if (previous == Purpose::KeyCheck) != (purpose == Purpose::KeyCheck) {
                    self.reopen_channel(tangle);
                }
            }
            (Some(purpose), None) => {
                let state = Subscription {
                    purpose,
                    activity: 0,
                    race_time: None,
                    is_deferred: false,
                    source: None,
                    session: SessionState::default(),
                };
                self.tangles.insert(tangle, state);
                self.unopened.insert(tangle);
            }
            (None, _) => {
                self.obsolete_channels.extend(self.tangles.remove(&tangle).and_then(|state| state.session.channel));
                self.unopened.remove(&tangle);
            }
        }
        self.update_staleness(tangle);
    }

    pub fn load_activity(&mut self, store: &Store) {
        self.tangles.iter_mut().for_each(|(tangle, state)| state.activity = store.get_last_arrival(tangle));
    }

    pub fn record_activity(&mut self, now: Time, tangle: TangleId, sequence: u64, is_own: bool) {
        let Some(state) = self.tangles.get_mut(&tangle) else { return };
        state.activity = sequence;
        // Own posts that are made offline lie beyond the checkpoint, and leave it intact.
        if !is_own || state.session.channel.is_some() {
            state.race_time = Some(now.monotonic);
        }
    }

    fn get_progress(&self, tangle: &TangleId) -> Progress {
        self.tangles.get(tangle).map_or(Progress::Syncing, |state| state.session.progress)
    }

    pub fn iterate_undelivered_tangles(&self, engine: &Engine) -> impl Iterator<Item = TangleId> {
        let states = self.tangles.iter().filter(|(_, state)| state.purpose != Purpose::KeyCheck);
        states.filter_map(|(tangle, state)| {
            let channel = state.session.channel.filter(|_| state.session.refusal.is_none())?;
            (!engine.is_delivered(channel)).then_some(*tangle)
        })
    }

    fn update_staleness(&mut self, tangle: TangleId) {
        let is_required = self.tangles.get(&tangle).is_some_and(|state| state.purpose.is_required());
        if is_required && !self.is_current(&tangle) {
            self.stale.insert(tangle);
        } else {
            self.stale.remove(&tangle);
        }
    }
}

impl DeviceNode {
    /// Tells whether the identity log, the feed list and every followed feed have been reconciled on the present
    /// connection with homes that have caught up.
    ///
    /// The commit that names a new feed precedes the feed list's `Synced`, so this is never true in between.
    /// A device that cannot store posts is not current, nor one that has yet to fetch what an unfollow evicted.
    pub fn is_current(&self) -> bool {
        self.subscriptions.are_all_current()
            && self.iterate_refilling_feeds().next().is_none()
            && !self.is_conversion_unresolved()
            && self.get_store().get_write_error().is_none()
    }

    /// Tells whether the device is connected, and has yet to get what its relay has of `tangle`.
    pub(crate) fn is_downloading(&self, tangle: &TangleId) -> bool {
        self.gateway.get_trusted_connection().is_some() && !self.subscriptions.is_synced(tangle)
    }

    /// Like [`is_current`](Self::is_current), for one tangle.
    pub fn is_tangle_current(&self, tangle: &TangleId) -> bool {
        self.subscriptions.is_current(tangle)
            && !self.is_refilling_feed(tangle)
            && self.get_store().get_write_error().is_none()
    }

    /// Tells whether the device has all posts of `tangle` that the reachable relays can give. Unlike
    /// [`is_tangle_current`](Self::is_tangle_current), it also holds while too few homes run for any to be current.
    pub fn is_tangle_synced(&self, tangle: &TangleId) -> bool {
        self.subscriptions.is_synced(tangle)
    }

    /// Returns about how many posts of a long download of `tangle` are still to come. It is 0 for a short one.
    pub fn get_backlog_count(&self, tangle: &TangleId) -> u64 {
        self.subscriptions.get_backlog_count(&self.context.engine, tangle)
    }

    /// Returns the smallest backlog of the tangles that are not current.
    pub(super) fn find_smallest_backlog_count(&self) -> Option<u64> {
        self.subscriptions.stale.iter().map(|tangle| self.get_backlog_count(tangle)).min()
    }

    /// Tells whether posts, other people's included, may still be on their way to the relays. It visits every tangle.
    pub fn is_uploading(&self) -> bool {
        self.is_auditing() || self.subscriptions.iterate_undelivered_tangles(&self.context.engine).next().is_some()
    }

    pub(super) fn is_auditing(&self) -> bool {
        self.audit.is_in_progress(|tangle| self.subscriptions.get_refusal(tangle).is_some())
    }
}
