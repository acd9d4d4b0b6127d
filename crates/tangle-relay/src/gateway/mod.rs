//! The gateway role: one connection for each device, proxied to the homes of its tangles.
//!
//! A gateway stores and verifies nothing. It has the identity's home authenticate a device (`session`,
//! `speculation`), maps the device's channels to channels on peer connections (`channels`, `routes`), copies broadcasts
//! to the shards (`delivery`) and passes on requests for receipts (`save_table`) and mailboxes (`requests`).

mod channels;
mod delivery;
mod held_answers;
mod open_windows;
mod prefetch;
mod rate_limit;
mod relay_probes;
mod release_schedule;
mod requests;
mod rerouting;
mod resyncs;
mod roster;
mod routes;
mod save_table;
mod saves;
mod session;
mod setup;
mod shedding;
mod spare_time;
mod speculation;
mod urgency;
mod votes;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use tangle_core::SignedRoster;
use tangle_sync::{ConnectionId, ControlMessage, Frame, RefusalCode};

use self::open_windows::OpenWindows;
use self::rate_limit::RateLimiter;
pub(crate) use self::rate_limit::get_limited_address;
use self::release_schedule::ReleaseSchedule;
use self::rerouting::FleetChanges;
use self::resyncs::ResyncQueue;
use self::routes::RouteTable;
use self::save_table::SaveTable;
use self::session::Session;
use self::setup::SetupLimiter;
use self::shedding::Shedder;
use self::spare_time::SpareTime;
use self::votes::VoteRequests;
use crate::context::Context;
use crate::limits::{
    GATEWAY_START_TIMEOUT, LARGE_FLEET_START_TIMEOUT, MAX_DEVICE_FRAME_BYTES, MIN_LARGE_FLEET_RELAYS,
    POLICY_RETRY_DELAY,
};

#[derive(Default)]
pub(crate) struct Gateway {
    sessions: HashMap<ConnectionId, Box<Session>>,
    /// The sessions that await their first authentication, with their timeouts.
    pending_sessions: BTreeMap<ConnectionId, Duration>,
    pending_bytes: usize,
    setups: SetupLimiter,
    /// The connections of closed sessions, until the node takes them.
    closed_connections: Vec<ConnectionId>,
    routes: RouteTable,
    open_windows: OpenWindows,
    resyncs: ResyncQueue,
    spare_time: SpareTime,
    release_schedule: ReleaseSchedule,
    /// When each session with batched posts is checked for a quiet period, ascending.
    quiet_timers: VecDeque<(Duration, ConnectionId)>,
    vote_requests: VoteRequests,
    saves: SaveTable,
    /// While set, sessions wait for the first peer connections, so that they are not routed to substitutes.
    start_timeout: Option<Duration>,
    changes: FleetChanges,
    shedder: Shedder,
    /// What the sessions have been told by `AwaitingRevocations`.
    is_awaiting_revocations: bool,
    /// The sessions that may lack the newest roster.
    roster_recipients: Vec<ConnectionId>,
    /// The newest roster that a device has presented. It is never adopted, since the handoffs under it may be lost.
    pub device_roster: Option<SignedRoster>,
    rate_limiter: RateLimiter,
}

impl Gateway {
    pub fn get_session_count(&self) -> usize {
        self.sessions.len()
    }

    pub fn get_subscription_count(&self) -> usize {
        self.routes.get_route_count()
    }

    pub fn has_session(&self, connection: ConnectionId) -> bool {
        self.sessions.contains_key(&connection)
    }

    pub fn take_closed_connections(&mut self) -> Vec<ConnectionId> {
        std::mem::take(&mut self.closed_connections)
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.start_timeout.or(self.release_schedule.get_next_timeout())
    }

    pub fn override_answer_rate(&mut self, rate: tangle_sync::Rate) {
        self.release_schedule.rate_override = Some(rate);
    }

    /// Makes sessions wait until the peer connections are up, as after a start.
    pub fn await_peers(&mut self, now: Duration, relay_count: usize) {
        let is_large = relay_count >= MIN_LARGE_FLEET_RELAYS;
        self.start_timeout = Some(now + if is_large { LARGE_FLEET_START_TIMEOUT } else { GATEWAY_START_TIMEOUT });
    }

    /// Handles a frame from a device that has sent its `Hello`.
    pub fn handle_device_frame(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        frame: Frame,
        length: usize,
    ) {
        if length > MAX_DEVICE_FRAME_BYTES {
            let reason = format!("a frame of {length} bytes exceeds the limit of {MAX_DEVICE_FRAME_BYTES}");
            return self.refuse_session(context, connection, RefusalCode::SizeLimit, reason, POLICY_RETRY_DELAY);
        }
        context.io.get_shards().watch_send_queue(connection);
        // The device may be uploading on such a channel, or come to the foreground.
        self.resyncs.send_closes(context, connection);
        // A session may wait for seconds, and needs no heartbeats meanwhile either.
        if let Frame::Control(ControlMessage::Background(is_background)) = frame {
            return self.set_background(context, connection, is_background);
        }
        let Some(frame) = self.defer_frame(context, connection, frame, length) else { return };
        match frame {
            Frame::Channel { channel, body } if !channel.is_opener => self.forward_to_home(context, channel, &body),
            Frame::Control(message) => self.handle_request(context, connection, message, length),
            Frame::Unknown => {}
            _ => self.refuse_session(
                context,
                connection,
                RefusalCode::ProtocolViolation,
                "a device sent a relay's frame",
                POLICY_RETRY_DELAY,
            ),
        }
    }

    /// Ends the sessions that the options or the roster no longer permit.
    pub fn apply_policy(&mut self, context: &mut Context) {
        for connection in self.list_sessions() {
            if let Err(refusal) = session::check_policy(context, self.sessions[&connection].identity) {
                self.close_with_refusal(context, connection, refusal);
            }
        }
    }

    pub fn flush(&mut self, context: &mut Context) {
        if let Some(timeout) = self.start_timeout {
            let mesh = &context.mesh;
            if context.now.monotonic < timeout && !mesh.list_other_relays().all(|relay| mesh.is_resolved(relay)) {
                return;
            }
            (self.start_timeout, self.changes.affects_all) = (None, true);
        }
        self.reroute_sessions(context);
        self.send_due_resyncs(context);
        self.start_queued_setups(context);
        self.send_admitted_opens(context);
        self.release_due_answers(context);
        self.send_urgency_changes(context);
        self.vote_requests.send_requests(context);
    }

    /// Enforces the timeouts of sessions and the bounds of their send queues.
    pub fn handle_tick(&mut self, context: &mut Context) {
        self.expire_pending_sessions(context);
        self.expire_setups(context);
        self.open_windows.handle_tick();
        self.spare_time.handle_tick(context);
        self.resyncs.renew_budget();
        self.release_schedule.queueing_delay = context.mesh.queueing.get_delay();
        self.run_quiet_timers(context);
        self.update_shedding(context);
        self.resume_route_moves(context.now.monotonic);
        self.send_paced_rosters(context);
        self.visit_saves(context);
        let (shards, io) = context.io.split_shards();
        shards.check_send_queues(io, context.options.limits.max_send_queue_bytes);
    }

    /// Refills all buckets. Their debts are times, which mean nothing under other rates.
    pub fn reset_rates(&mut self) {
        self.remove_expired_state(Duration::MAX);
    }

    pub fn remove_expired_state(&mut self, now: Duration) {
        self.rate_limiter.remove_full_buckets(now);
    }

    /// Lists the sessions in a deterministic order.
    fn list_sessions(&self) -> Vec<ConnectionId> {
        let mut connections: Vec<_> = self.sessions.keys().copied().collect();
        connections.sort_unstable();
        connections
    }
}
