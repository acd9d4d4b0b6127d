//! Handles the events and refusals of the channels, and schedules their replacement.

use std::time::Duration;

use tangle_core::TangleId;
use tangle_store::Store;
use tangle_sync::limits::DEVICE_KEEPALIVE;
use tangle_sync::{CloseReason, ConnectionId, Engine, EngineEvent, Io, Refusal, RefusalCode, Salt, Time};

use super::{Progress, SessionState, Subscriptions};
use crate::node::Context;
use crate::node::final_heads::HeadsRequest;
use crate::node::outbox::{Outbox, list_kept_receipts};

/// A channel that ends again before it is current waits this much longer each time, up to `MAX_REOPEN_DELAY`.
const REOPEN_DELAY_STEP: Duration = Duration::from_millis(100);
const MAX_REOPEN_DELAY: Duration = Duration::from_secs(1);
/// A refusal's retry time is honoured up to this long.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(300);

impl Subscriptions {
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

    /// Opens a refused tangle again soon, because a grant may have removed the reason for the refusal.
    pub fn retry_refused_tangle(&mut self, now: Time, tangle: TangleId) {
        let time = now.monotonic + MAX_REOPEN_DELAY;
        let session = self.tangles.get(&tangle).map(|state| &state.session);
        if session.is_some_and(|session| session.refusal.is_some() && session.reopen_time > Some(time)) {
            self.schedule_reopen(tangle, time);
        }
    }

    pub(super) fn schedule_reopen(&mut self, tangle: TangleId, time: Duration) {
        if let Some(state) = self.tangles.get_mut(&tangle) {
            if let Some(previous) = state.session.reopen_time.replace(time) {
                self.reopen_times.remove(&(previous, tangle));
            }
            self.reopen_times.insert((time, tangle));
        }
    }
}
