//! The device's one relay connection: choosing it, authenticating it against the roster, and replacing it.

mod backoff;
mod dialer;
mod disk_stall;
mod establish;
mod network;
mod probe;
mod progress;
mod provisional;
mod relay_probes;
mod roster_check;
mod stall_advice;
mod timeouts;

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use tangle_core::{NetworkTicket, PublicKey, SignedRoster};
use tangle_sync::{
    ConnectionId, ControlMessage, DisconnectReason, Features, Io, KeyStatus, Refusal, RefusalCode, Salt, Time,
    send_control_message,
};

pub use self::backoff::{AttemptFailure, BACKGROUND_ATTEMPT_INTERVAL, Backoff, BackoffRule};
pub use self::dialer::Dialer;
use self::disk_stall::DiskStallTimer;
use self::probe::Probe;
use self::progress::ProgressTracker;
use self::relay_probes::RelayProbes;
pub use self::relay_probes::{MIN_RETURN_INTERVAL, PROBE_TIMEOUT};
use self::roster_check::RosterCheck;
pub use self::stall_advice::StallAdvice;
pub use self::timeouts::Timeouts;
use super::{Context, take_due_timer};

/// A gateway that leaves the device waiting for one to one and a half times this long is replaced, if another relay
/// answers. It may be cut off from the homes. Homes fail over faster than this.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(4);
/// The same for the `Welcome`, which takes one round trip between relays.
pub const WELCOME_TIMEOUT: Duration = Duration::from_millis(750);
/// For this long after `Hello`, each `Queued` restarts that wait.
pub const MAX_QUEUED_TIME: Duration = Duration::from_secs(10);
/// Each timeout doubles with each replacement that does not help, up to this many times.
pub const MAX_STALL_DOUBLINGS: u32 = 3;
/// A relay that refused the connection is not tried for its retry time, up to this long, even if all others fail.
pub const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(5);
/// A gateway is replaced after one to two times this long, if another relay answers. One that was removed from the
/// roster would otherwise keep its devices for good, by not telling them.
const SESSION_LIFETIME: Duration = Duration::from_secs(6 * 3600);
/// The least time between two moves away from slow relays.
pub const MIN_MOVE_INTERVAL: Duration = Duration::from_secs(2);

/// What the other components must know of the connection.
pub(super) enum GatewayEvent {
    /// There is a new connection to a relay of the roster, or an attempt that only such a relay can decrypt.
    Connected,
    /// The connection has ended, and carried nothing since `last_input_time`.
    Disconnected {
        last_input_time: Duration,
    },
    RosterChanged,
}

#[derive(Default)]
pub(super) struct Gateway {
    pub is_online: bool,
    pub is_background: bool,
    pub network: Option<NetworkTicket>,
    pub roster: Option<SignedRoster>,
    dialer: Dialer,
    session: Option<Session>,
    roster_check: RosterCheck,
    relay_probes: RelayProbes,
    /// The connections of ended sessions, which the next flush closes.
    obsolete_connections: Vec<ConnectionId>,
    /// The latest refusal in place of a `Welcome`, until a relay sends one.
    refusal: Option<Refusal>,
    /// The gateways in a row that were replaced after their `Welcome`, and before it.
    replacement_count: u32,
    unanswered_count: u32,
    next_move_time: Duration,
    /// When the last established session stopped carrying posts.
    last_input_time: Duration,
    events: VecDeque<GatewayEvent>,
    pub progress: ProgressTracker,
    disk_stall_timer: DiskStallTimer,
    /// While no session is established: when operations stop waiting to catch up, and whether that time has passed.
    connect_deadline: Option<Duration>,
    is_connect_overdue: bool,
}

struct Session {
    connection: ConnectionId,
    address: String,
    key: PublicKey,
    salt: Salt,
    /// Whether the operator vouches for `key`. Until then, the peer learns no feed IDs and no posts.
    is_trusted: bool,
    /// Whether only a certificate says so, and not the roster.
    is_provisional: bool,
    /// Whether the gateway has sent an older roster than this device's, or has another of the same version.
    has_older_roster: bool,
    /// Whether the present operator key has signed a provisional roster that lists the gateway.
    has_provisional_roster: bool,
    /// From the latest `AwaitingRevocations`.
    is_awaiting_revocations: bool,
    /// False while the session's frames are the early data of an attempt, which the dialer still lists.
    is_established: bool,
    /// When `Hello` was queued, and when it left.
    start_time: Duration,
    hello_time: Duration,
    /// From the latest `Welcome`.
    key_status: Option<KeyStatus>,
    features: Features,
    /// The last control message, if it was a refusal.
    refusal: Option<Refusal>,
    wait: Wait,
    stall_advice: StallAdvice,
    /// What the gateway has been told.
    is_background: bool,
    timeouts: Timeouts,
    probe: Probe,
    /// When the last answered probe left, or the session went into the background.
    confirmation_time: Duration,
    /// `None` once the session's lifetime is over, or its relay is slow.
    expiry_time: Option<Duration>,
}

/// Whether the device waits for something from its gateway.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wait {
    None,
    /// The device looks for another gateway if there is no progress by this time and its stall extension.
    Until(Duration),
    Stalled(Duration),
}

impl Gateway {
    pub fn is_session(&self, connection: ConnectionId) -> bool {
        self.session.as_ref().is_some_and(|session| session.connection == connection)
    }

    pub fn get_trusted_connection(&self) -> Option<ConnectionId> {
        self.get_trusted_session().map(|session| session.connection)
    }

    /// Returns the time of the last handshake with a relay.
    pub fn get_round_trip(&self) -> Duration {
        self.dialer.round_trip.unwrap_or_default()
    }

    pub fn get_salt(&self) -> Option<Salt> {
        self.get_trusted_session().map(|session| session.salt)
    }

    /// Returns what the latest `Welcome` of a trusted relay said of the device's key.
    pub fn get_key_status(&self) -> Option<KeyStatus> {
        self.get_trusted_session()?.key_status
    }

    /// Returns the features in the trusted gateway's `Welcome`.
    pub fn get_features(&self) -> Features {
        self.get_trusted_session().map_or(Features::NONE, |session| session.features)
    }

    pub fn is_connected(&self) -> bool {
        self.get_key_status().is_some()
    }

    pub fn get_connected_address(&self) -> Option<&str> {
        self.session.as_ref().filter(|_| self.is_connected()).map(|session| session.address.as_str())
    }

    /// Returns why the latest attempt to reach a relay failed, until one succeeds.
    pub fn get_last_error(&self) -> Option<&str> {
        self.dialer.last_error.as_deref()
    }

    /// Returns why a relay has declined to serve this device, until one accepts it.
    pub fn get_refusal(&self) -> Option<&Refusal> {
        self.refusal.as_ref().filter(|_| self.is_online && !self.dialer.has_failed_since_refusal())
    }

    /// Tells why the connected relay sends no new members-only posts, if so.
    pub fn describe_revocation_wait(&self) -> Option<String> {
        self.session.as_ref().filter(|session| session.is_awaiting_revocations).map(|_| {
            "the relay has restarted, and withholds new members-only posts until another relay has sent its revocations"
                .to_owned()
        })
    }

    pub fn is_stalled(&self) -> bool {
        self.replacement_count > 0
            || self
                .session
                .as_ref()
                .is_some_and(|session| session.stall_advice.stay_count > 0 || matches!(session.wait, Wait::Stalled(..)))
    }

    pub fn uses_relays(&self) -> bool {
        self.is_online && self.network.is_some()
    }

    pub fn is_relay_expected(&self) -> bool {
        self.uses_relays()
            && (self.is_connected()
                || !self.dialer.is_refused() && (self.is_established() || !self.dialer.has_failed()))
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let session_times = self.session.iter().flat_map(|session| match session.wait {
            Wait::Until(time) => [session.expiry_time, Some(time + session.timeouts.get_stall_extension())],
            Wait::None | Wait::Stalled(..) => [session.expiry_time, None],
        });
        let probe_time = self.session.as_ref().and_then(Session::get_probe_time);
        session_times
            .chain([self.dialer.next_attempt_time, self.connect_deadline, probe_time, self.relay_probes.deadline])
            .flatten()
            .min()
    }

    pub fn poll_event(&mut self) -> Option<GatewayEvent> {
        self.events.pop_front()
    }

    pub fn set_online(&mut self, context: &mut Context, now: Time, is_online: bool) {
        if std::mem::replace(&mut self.is_online, is_online) != is_online {
            self.dialer.clear_delays();
            self.obsolete_connections.extend(self.roster_check.connection.take());
            self.take_session(context, now.monotonic);
            context.record_change();
        }
    }

    pub fn set_background(&mut self, is_background: bool) {
        self.is_background = is_background;
        self.dialer.set_backoff(is_background);
    }

    /// Dials if there is no session, or if it should be replaced. `is_waiting` tells whether a feed or a receipt is due.
    pub fn flush(&mut self, context: &mut Context, now: Time, io: &mut dyn Io, is_waiting: bool) {
        self.obsolete_connections.drain(..).for_each(|connection| io.close(connection));
        self.start_due_roster_check(context, now, io);
        self.finish_relay_probes(now, io);
        self.dialer.skips_fallbacks = self.is_provisional() && self.roster.is_some();
        let is_waiting = is_waiting || !self.is_connected();
        let disk_stall = self.disk_stall_timer.measure_stall(context.get_store(), now.monotonic);
        self.update_connect_deadline(context, now);
        let Some(session) = self.session.as_mut().filter(|session| session.is_established) else {
            if self.uses_relays() {
                return self.dial_relay(context, now, io);
            }
            self.replacement_count = 0;
            return self.dialer.stop(io);
        };
        if std::mem::replace(&mut session.is_background, self.is_background) != self.is_background {
            send_control_message(io, session.connection, &ControlMessage::Background(self.is_background));
            session.confirmation_time = now.monotonic;
            session.apply_timeouts(io);
        }
        take_due_timer(&mut session.expiry_time, now);
        if session.expiry_time.is_none() && self.dialer.has_failed() {
            session.expiry_time = Some(now.monotonic + SESSION_LIFETIME);
        }
        let needs_replacement =
            io.is_silent(session.connection) || session.expiry_time.is_none() || session.is_provisional;
        session.send_probe_if_due(now, io);
        session.extend_wait(now, disk_stall);
        if let Wait::Until(time) = session.wait
            && time + session.timeouts.get_stall_extension() <= now.monotonic
        {
            // A gateway with an older roster does not know all relays.
            let has_asked = is_waiting
                && !session.has_older_roster
                && session.stall_advice.request_advice(io, session.connection, session.features);
            session.wait = if has_asked { Wait::None } else { Wait::Stalled(time) };
        }
        session.wait = match session.wait {
            _ if !is_waiting || needs_replacement => Wait::None,
            Wait::None => {
                let (timeout, count) = match session.key_status {
                    Some(_) => (STALL_TIMEOUT, self.replacement_count + session.stall_advice.stay_count),
                    None => (WELCOME_TIMEOUT, self.unanswered_count),
                };
                let timeout = timeout * (1 << count.min(MAX_STALL_DOUBLINGS));
                Wait::Until(now.monotonic + timeout.mul_f64(context.rng.random_range(1.0..1.5)))
            }
            wait => wait,
        };
        if needs_replacement || matches!(session.wait, Wait::Stalled(..)) {
            return self.dialer.dial(now, io, Some(&session.address));
        }
        if !is_waiting {
            (self.replacement_count, session.stall_advice) = Default::default();
        }
        if session.key_status.is_some() {
            self.dialer.reset_backoff();
        }
        self.dialer.stop(io);
    }

    /// Returns whether `connection` was the session, an attempt at one or the roster check.
    pub fn handle_closed(
        &mut self,
        context: &mut Context,
        now: Time,
        connection: ConnectionId,
        reason: &DisconnectReason,
    ) -> bool {
        if self.roster_check.connection.take_if(|check| *check == connection).is_some()
            || self.relay_probes.handle_closed(connection)
        {
            return true;
        }
        if self.is_session(connection) && !self.is_established() {
            self.take_session(context, now.monotonic);
        }
        if !self.is_session(connection) {
            return self.dialer.handle_closed(now, connection, reason, &mut context.rng);
        }
        let silence = match (&self.session, reason) {
            (Some(session), DisconnectReason::TimedOut) => session.timeouts.get_keepalive_timeout(),
            _ => Duration::ZERO,
        };
        if self.session.as_ref().is_some_and(|session| session.key_status.is_none() && session.refusal.is_none()) {
            self.dialer.back_off(now, AttemptFailure::from_reason(reason), &mut context.rng);
        }
        self.end_session(context, now, &reason.to_string(), silence);
        true
    }

    /// Acts on a message about the connection itself, and returns any other.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        message: ControlMessage,
    ) -> Option<ControlMessage> {
        let session = self.session.as_mut()?;
        session.refusal = None;
        match message {
            ControlMessage::Homes(homes) if homes.is_empty() => {
                session.handle_probe_answer(now, io);
                context.record_change();
            }
            ControlMessage::Welcome { status, features } => {
                session.features = features;
                if session.key_status.replace(status).is_none() {
                    tracing::info!(address = session.address, ?status, "connected to a relay");
                    let round_trip = now.monotonic.saturating_sub(session.hello_time);
                    context.engine.enable_large_window(session.connection, round_trip);
                    (self.unanswered_count, session.wait) = (0, Wait::None);
                }
                self.refusal = None;
                self.dialer.record_success();
                self.dialer.prefer_address(now, &session.address, SESSION_LIFETIME);
                context.record_change();
            }
            ControlMessage::Clock(bounds) if session.is_trusted && !session.is_provisional => {
                if !context.clock.record_relay_time(context.engine.get_store_mut(), now, session.start_time, bounds) {
                    self.close_session(context, now, "the relays' time must be measured on a new connection");
                }
            }
            // Each further relay would spend a handshake on this device, and queue it too.
            ControlMessage::Queued
                if session.key_status.is_none() && now.monotonic < session.hello_time + MAX_QUEUED_TIME =>
            {
                (self.unanswered_count, session.wait) = (MAX_STALL_DOUBLINGS, Wait::None);
            }
            ControlMessage::Clock(_) | ControlMessage::Queued => {}
            ControlMessage::ShouldStay(should_stay) => {
                let must_leave = session.stall_advice.handle_advice(should_stay);
                let timeout_time = now.monotonic.saturating_sub(session.timeouts.get_stall_extension());
                if must_leave {
                    session.wait = Wait::Stalled(timeout_time);
                } else if should_stay && session.stall_advice.stay_count == 1 {
                    context.record_change();
                }
            }
            ControlMessage::ProbeRelays(keys) => self.start_relay_probes(now, io, &keys),
            ControlMessage::AwaitingRevocations(is_awaiting) => {
                session.is_awaiting_revocations = is_awaiting;
                context.record_change();
            }
            ControlMessage::ProvisionalCertificate(certificate) => self.handle_certificate(context, now, &certificate),
            ControlMessage::Roster(roster) if roster.roster.version == tangle_core::PROVISIONAL_ROSTER_VERSION => {
                self.handle_provisional_roster(&roster)
            }
            ControlMessage::Roster(roster)
                if self.roster.as_ref().is_some_and(|own| roster.roster.version < own.roster.version)
                    && session.is_trusted =>
            {
                self.report_own_roster(io)
            }
            ControlMessage::RosterSignature(prefix) => {
                if session.is_trusted && self.roster.as_ref().is_some_and(|own| !own.signature.0.starts_with(&prefix)) {
                    self.report_own_roster(io);
                }
            }
            ControlMessage::Roster(roster) => match self.adopt_roster(context, roster) {
                // A channel reports `is_current` only once.
                Ok(()) if self.has_older_roster() => self.close_session(context, now, "the relay has a new roster"),
                Ok(()) if self.trust_session_if_listed() => {}
                Ok(()) => self.close_session(context, now, "the relay is not in the roster"),
                Err(error) => self.close_session(context, now, &error.to_string()),
            },
            ControlMessage::Refused(refusal) if refusal.code == RefusalCode::SlowRelay => {
                self.dialer.avoid_address(now, &session.address, refusal.retry_after);
                // One that has just fled a slow relay waits before it moves again.
                let move_time = now.monotonic.max(self.next_move_time);
                self.next_move_time = move_time + MIN_MOVE_INTERVAL;
                session.expiry_time = session.expiry_time.min(Some(move_time));
            }
            ControlMessage::Refused(refusal) => {
                tracing::debug!(%refusal, "the relay refused a request");
                session.refusal = Some(refusal);
                session.cancel_probe(now, io);
                context.record_change();
            }
            message => return Some(message),
        }
        None
    }

    pub fn close_session(&mut self, context: &mut Context, now: Time, cause: &str) {
        self.end_session(context, now, cause, Duration::ZERO);
    }

    /// Tells whether the gateway has missed a roster change, or has lost it with its disk.
    pub fn has_older_roster(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.has_older_roster)
    }

    fn is_established(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_established)
    }

    fn get_trusted_session(&self) -> Option<&Session> {
        self.session.as_ref().filter(|session| session.is_trusted)
    }

    /// Returns whether the roster lists the session's key.
    fn trust_session_if_listed(&mut self) -> bool {
        let is_listed = self.session.as_ref().is_some_and(|session| self.is_in_roster(&session.key));
        if let Some(session) =
            self.session.as_mut().filter(|session| is_listed && (!session.is_trusted || session.is_provisional))
        {
            (session.is_trusted, session.is_provisional) = (true, false);
            self.events.push_back(GatewayEvent::Connected);
        }
        is_listed
    }

    fn end_session(&mut self, context: &mut Context, now: Time, cause: &str, silence: Duration) {
        let Some(session) = self.take_session(context, now.monotonic.saturating_sub(silence)) else { return };
        let cause = session.refusal.as_ref().map_or(cause, |refusal| &refusal.reason);
        tracing::info!(address = session.address, cause, "disconnected from the relay");
        let refusal = session.refusal.as_ref().filter(|_| session.key_status.is_none());
        let delay = refusal.map_or(Duration::ZERO, |refusal| refusal.retry_after.min(MAX_REFUSAL_DELAY));
        self.dialer.record_failure(now, &session.address, cause, delay, &mut context.rng);
        if let Some(refusal) = &session.refusal {
            self.dialer.record_refusal(now, &session.address, refusal, &mut context.rng);
        }
        self.refusal = refusal.cloned().or(self.refusal.take());
    }

    fn take_session(&mut self, context: &mut Context, last_input_time: Duration) -> Option<Session> {
        let session = self.session.take()?;
        self.obsolete_connections.push(session.connection);
        self.obsolete_connections.extend(self.relay_probes.cancel_attempts());
        context.engine.remove_connection(session.connection);
        if session.is_established {
            self.last_input_time = last_input_time;
        }
        self.events.push_back(GatewayEvent::Disconnected { last_input_time: self.last_input_time });
        context.record_change();
        Some(session)
    }
}
