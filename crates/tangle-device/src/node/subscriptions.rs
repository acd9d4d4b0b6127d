//! The tangles that the device syncs with its gateway, one channel each, and whether they are current.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::TangleId;
use tangle_store::{Source, Store};
use tangle_sync::limits::DEVICE_KEEPALIVE;
use tangle_sync::{
    ChannelId, CloseReason, ConnectionId, ControlMessage, Engine, EngineEvent, Io, OpenOptions, Reader, Readiness,
    Refusal, RefusalCode, Salt, Time, send_control_message,
};

use super::final_heads::{HeadsRequest, list_final_heads};
use super::outbox::{Outbox, list_kept_receipts};
use super::{Context, DeviceNode};
use crate::error::log_failure;

/// A channel that ends again before it is current waits this much longer each time, up to `MAX_REOPEN_DELAY`.
const REOPEN_DELAY_STEP: Duration = Duration::from_millis(100);
const MAX_REOPEN_DELAY: Duration = Duration::from_secs(1);
/// A refusal's retry time is honoured up to this long.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(300);
/// A tangle that changed this shortly before a disconnect, or after it, may not be a prefix of a home's log.
const HINT_WINDOW: Duration = Duration::from_millis(500);
/// The reconciliation hints in one flight. Each reads a graph and costs bytes.
const MAX_HINT_COUNT: usize = 16;
/// After this long without a post, only the first [`FULL_WINDOW_COUNT`] channels of a flight get the largest first window,
/// which is that of a batch of [`FULL_WINDOW_BATCH_SIZE`]. The next gets half of it, the next a third, and so on.
const LONG_ABSENCE: Duration = Duration::from_secs(12 * 3600);
const FULL_WINDOW_COUNT: usize = 3;
const FULL_WINDOW_BATCH_SIZE: usize =
    (tangle_sync::limits::OPEN_WINDOW_BUDGET_BYTES / tangle_sync::limits::MAX_FIRST_WINDOW_BYTES) as usize;
/// A channel that was deferred gets the first window of such a batch, since it may have to yield to a peer's.
const DEFERRED_BATCH_SIZE: usize = 16 * FULL_WINDOW_BATCH_SIZE;
/// After a long absence, a feed without pages gets the smallest first window if another feed is open.
const YIELDING_BATCH_SIZE: usize =
    (tangle_sync::limits::OPEN_WINDOW_BUDGET_BYTES / tangle_sync::limits::MIN_WINDOW_BYTES) as usize;
/// After a start or a long absence, the other feeds wait up to this long for the start of the open feed's page, since
/// homes interleave the pages.
const MAX_OPEN_FEED_LEAD: Duration = Duration::from_millis(300);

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

    /// Tells whether the post that arrived last is older than [`LONG_ABSENCE`].
    fn is_after_long_absence(&self, context: &mut Context, now: Time, outbox: &Outbox) -> bool {
        let Some((tangle, _)) = self
            .tangles
            .iter()
            .filter(|(tangle, _)| !outbox.has_unsaved_posts(tangle))
            .max_by_key(|(_, state)| state.activity)
        else {
            return false;
        };
        let get_timestamp = |graph: &tangle_core::Graph| Some(graph.get_timestamp(graph.len().checked_sub(1)?));
        let timestamp = context.get_store_mut().read_graph(tangle, get_timestamp).ok().flatten();
        timestamp.is_some_and(|timestamp| Duration::from_millis(now.unix_ms.saturating_sub(timestamp)) > LONG_ABSENCE)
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

    /// Syncs `tangle` anew if its channel, which was synced without access, has brought posts: a grant has released them,
    /// and the earlier `Synced` says nothing about the rest.
    pub fn detect_new_access(&mut self, engine: &Engine, now: Time, tangle: TangleId, source: tangle_store::Source) {
        let Some(session) = self.tangles.get_mut(&tangle).map(|state| &mut state.session) else { return };
        if session.lacks_access
            && session.progress != Progress::Syncing
            && session.heads_request != HeadsRequest::AwaitingRevocation
            && session.channel.is_some_and(|channel| engine.is_channel_source(channel, source))
        {
            session.progress = Progress::Syncing;
            self.schedule_reopen(tangle, now.monotonic);
            self.update_staleness(tangle);
        }
    }

    /// Forgets the channels of a connection that carried nothing since `disconnect_time`.
    pub fn handle_disconnect(&mut self, disconnect_time: Duration) {
        for (tangle, state) in &mut self.tangles {
            state.session = SessionState::default();
            self.unopened.insert(*tangle);
            self.stale.extend(state.purpose.is_required().then_some(tangle));
        }
        self.reopen_times.clear();
        self.obsolete_channels.clear();
        self.disconnect_time = disconnect_time;
    }

    /// Replaces every open channel, so that each tangle is reconciled anew.
    pub fn reopen_channels(&mut self, now: Time) {
        let mut channels = Vec::from_iter(self.tangles.values().filter_map(|state| state.session.channel));
        if !channels.is_empty() {
            channels.append(&mut self.obsolete_channels);
            self.handle_disconnect(now.monotonic);
            self.obsolete_channels = channels;
        }
    }

    /// Replaces the open channel of `tangle`, unless that is due anyway. The tangle is not synced until the new one is.
    pub fn reopen_channel(&mut self, tangle: TangleId) {
        let session = self.tangles.get_mut(&tangle).map(|state| &mut state.session);
        let Some(session) = session.filter(|session| session.channel.is_some()) else { return };
        session.progress = Progress::Syncing;
        if session.reopen_time.is_none() {
            self.obsolete_channels.extend(session.channel.take());
            self.unopened.insert(tangle);
        }
        self.update_staleness(tangle);
    }

    /// Closes the obsolete channels, and opens the due ones to `gateway`.
    pub fn flush(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        gateway: Option<(ConnectionId, Salt)>,
        outbox: &mut Outbox,
    ) {
        while let Some(&(time, tangle)) = self.reopen_times.first().filter(|due| due.0 <= now.monotonic) {
            self.reopen_times.pop_first();
            let is_identity_synced = self.is_synced(&context.identity.id);
            let session = self.tangles.get_mut(&tangle).map(|state| &mut state.session);
            if let Some(session) = session.filter(|session| session.reopen_time == Some(time)) {
                if session.heads_request == HeadsRequest::AwaitingRevocation && session.channel.is_some() {
                    if !is_identity_synced || !session.is_channel_synced {
                        self.schedule_reopen(tangle, now.monotonic + REOPEN_DELAY_STEP);
                        continue;
                    }
                    session.heads_request = HeadsRequest::Due;
                }
                (session.reopen_time, session.progress) = (None, Progress::Syncing);
                self.obsolete_channels.extend(session.channel.take());
                self.unopened.insert(tangle);
                self.update_staleness(tangle);
                context.record_change();
            }
        }
        for channel in std::mem::take(&mut self.obsolete_channels) {
            context.engine.close_channel(io, channel, CloseReason::Finished);
        }
        if let Some(gateway) = gateway.filter(|_| !self.unopened.is_empty()) {
            self.open_channels(context, now, io, gateway, outbox);
        }
    }

    /// Takes an event of a channel to the gateway. Returns its tangle, if it is the present channel of that.
    pub fn handle_event(&mut self, store: &Store, now: Time, event: &EngineEvent) -> Option<TangleId> {
        let (EngineEvent::Synced { channel, tangle, .. }
        | EngineEvent::Delivered { channel, tangle }
        | EngineEvent::Refused { channel, tangle, .. }
        | EngineEvent::Closed { channel, tangle, .. }) = *event
        else {
            return None;
        };
        let session = self.tangles.get_mut(&tangle).map(|state| &mut state.session);
        let session = session.filter(|session| session.channel == Some(channel))?;
        match event {
            EngineEvent::Synced { status, .. } => {
                (session.failure_count, session.is_channel_synced) = (0, true);
                session.lacks_access = status.access != tangle_sync::Access::Full;
                session.progress = if status.is_current { Progress::Current } else { Progress::Synced };
            }
            EngineEvent::Delivered { .. } => session.refusal = None,
            EngineEvent::Refused { refusal, .. } if refusal.code == RefusalCode::FinalHeadsRequired => {
                session.heads_request = HeadsRequest::AwaitingRevocation;
                self.schedule_reopen(tangle, now.monotonic + REOPEN_DELAY_STEP);
            }
            EngineEvent::Refused { refusal, .. } => self.handle_refusal(store, now, tangle, refusal),
            EngineEvent::Closed { reason, .. } => {
                tracing::debug!(%tangle, %reason, "a channel to the gateway ended");
                (session.channel, session.progress) = (None, Progress::Syncing);
                let delay = (REOPEN_DELAY_STEP * session.failure_count).min(MAX_REOPEN_DELAY);
                session.failure_count += 1;
                if let CloseReason::Refused(refusal) = reason {
                    self.handle_refusal(store, now, tangle, refusal);
                } else {
                    self.disconnect_time = now.monotonic.saturating_sub(DEVICE_KEEPALIVE.timeout);
                    self.schedule_reopen(tangle, now.monotonic + delay);
                }
            }
            EngineEvent::Store(_) => {}
        }
        self.update_staleness(tangle);
        self.end_lead(tangle);
        Some(tangle)
    }

    /// Opens the feeds that await an answer for `feed`.
    pub fn end_lead(&mut self, feed: TangleId) {
        if let Some((_, end_time)) = self.lead.take_if(|lead| lead.0 == feed) {
            let waiting = self.reopen_times.iter().filter(|(time, _)| *time == end_time).map(|(_, tangle)| *tangle);
            Vec::from_iter(waiting).into_iter().for_each(|tangle| self.schedule_reopen(tangle, Duration::ZERO));
        }
    }

    /// Opens a refused tangle again soon, because a grant may have removed the reason for the refusal.
    pub fn retry_refused_tangle(&mut self, now: Time, tangle: TangleId) {
        let time = now.monotonic + MAX_REOPEN_DELAY;
        let session = self.tangles.get(&tangle).map(|state| &state.session);
        if session.is_some_and(|session| session.refusal.is_some() && session.reopen_time > Some(time)) {
            self.schedule_reopen(tangle, time);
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

    /// Opens all due channels in one flight, by purpose, then the open feed, and then by recent activity.
    fn open_channels(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        (connection, salt): (ConnectionId, Salt),
        outbox: &mut Outbox,
    ) {
        let mut tangles = Vec::from_iter(std::mem::take(&mut self.unopened));
        let open_feed = context.engine.get_foreground();
        tangles.sort_by_cached_key(|tangle| {
            self.tangles.get(tangle).map(|state| (state.purpose, Some(*tangle) != open_feed, Reverse(state.activity)))
        });
        let (batch_size, mut hint_count) = (tangles.len(), 0);
        let race_start = self.disconnect_time.saturating_sub(HINT_WINDOW);
        let is_after_long_absence = batch_size > FULL_WINDOW_COUNT && self.is_after_long_absence(context, now, outbox);
        let may_have_pages =
            is_after_long_absence || (batch_size > FULL_WINDOW_COUNT && self.disconnect_time.is_zero());
        let leading_feed =
            open_feed.filter(|feed| may_have_pages && tangles.contains(feed) && context.has_post_format_2(feed));
        for (rank, tangle) in tangles.into_iter().enumerate() {
            let is_feed = self.tangles.get(&tangle).is_some_and(|state| state.purpose == Purpose::Feed);
            if is_feed && leading_feed.is_some_and(|feed| feed != tangle) {
                self.lead = leading_feed.map(|feed| (feed, now.monotonic + MAX_OPEN_FEED_LEAD));
                self.schedule_reopen(tangle, now.monotonic + MAX_OPEN_FEED_LEAD);
                continue;
            }
            // All feeds then fill their first windows, and the one that the user opens would wait behind them.
            let is_in_log_order = || is_feed && context.has_post_format_1(&tangle);
            let batch_size = match is_after_long_absence {
                true if open_feed.is_some_and(|feed| feed != tangle) && is_in_log_order() => YIELDING_BATCH_SIZE,
                true => batch_size.max(FULL_WINDOW_BATCH_SIZE * rank.saturating_sub(FULL_WINDOW_COUNT - 2)),
                false => batch_size,
            };
            let is_deferred = self.is_deferred(&tangle);
            let Some(state) = self.tangles.get_mut(&tangle) else { continue };
            state.session.was_deferred |= is_deferred;
            if is_deferred {
                outbox.handle_deferred_channel(tangle);
                continue;
            }
            let names_heads = state.session.heads_request == HeadsRequest::Due
                || (context.identity.is_revoked() && outbox.has_unsaved_posts(&tangle));
            let final_heads = match names_heads.then(|| list_final_heads(context, &tangle, outbox.get_range(&tangle))) {
                Some(Err(error)) if error.is_loading() => {
                    self.unopened.insert(tangle);
                    continue;
                }
                result => result.and_then(|result| log_failure("list the final heads", result)),
            };
            if context.identity.is_revoked() || state.session.refusal.is_some() {
                for receipt in list_kept_receipts(context.get_store(), &tangle) {
                    send_control_message(io, connection, &ControlMessage::Receipt(receipt));
                }
            }
            let has_hint = hint_count < MAX_HINT_COUNT && state.race_time.take().is_some_and(|time| time >= race_start);
            hint_count += usize::from(has_hint);
            let committed_count = context.get_store().get_committed_log(&tangle).len();
            let options = OpenOptions {
                tangle,
                reader: Reader::Relay,
                salt,
                is_blinded: false,
                first_unconfirmed_index: outbox
                    .find_first_unconfirmed_index(&tangle, committed_count)
                    .filter(|_| !state.session.was_deferred && !self.is_receive_only),
                batch_size: if state.session.was_deferred { batch_size.max(DEFERRED_BATCH_SIZE) } else { batch_size },
                has_hint,
                always_sends_synced: false,
                readiness: Readiness::Current,
            };
            let is_large = batch_size <= FULL_WINDOW_COUNT || open_feed == Some(tangle);
            let may_resume = final_heads.is_none() && !self.is_receive_only && state.session.refusal.is_none();
            let pages = context.create_page_options(&tangle, outbox, (is_large, may_resume));
            let channel = *state.session.channel.insert(match pages.filter(|_| state.purpose == Purpose::Feed) {
                Some(pages) => context.engine.open_paged_channel(io, connection, options, pages),
                None => context.engine.open_channel(io, connection, options),
            });
            (state.source, state.session.is_channel_synced) = (context.engine.get_source(channel), false);
            if state.purpose == Purpose::Feed {
                context.engine.order_download(channel);
            }
            if self.is_receive_only || state.purpose == Purpose::KeyCheck {
                context.engine.set_receive_only(io, channel);
            }
            if let Some(ids) = final_heads {
                context.engine.name_final_heads(io, channel, ids);
            }
            outbox.handle_new_channel(tangle);
        }
    }

    fn handle_refusal(&mut self, store: &Store, now: Time, tangle: TangleId, refusal: &Refusal) {
        let Some(state) = self.tangles.get_mut(&tangle) else { return };
        let delay = refusal.retry_after.clamp(REOPEN_DELAY_STEP, MAX_REFUSAL_DELAY);
        let is_first = state.session.refusal.replace(refusal.clone()).is_none();
        if refusal.code == RefusalCode::IdentityNotAllowed {
            self.blocked_tangle = Some(tangle);
        }
        if is_first {
            tracing::warn!(%tangle, %refusal, "a relay refused a feed or its posts");
        }
        // The first retry presents the kept receipts, which may admit the posts at once.
        let has_new_evidence =
            is_first && delay > MAX_REOPEN_DELAY * 10 && !list_kept_receipts(store, &tangle).is_empty();
        self.schedule_reopen(tangle, now.monotonic + if has_new_evidence { MAX_REOPEN_DELAY } else { delay });
    }

    fn schedule_reopen(&mut self, tangle: TangleId, time: Duration) {
        if let Some(state) = self.tangles.get_mut(&tangle) {
            if let Some(previous) = state.session.reopen_time.replace(time) {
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
