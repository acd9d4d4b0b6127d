//! Starts a session: with the first flight of an attempt if the relay's key is known, and otherwise after the handshake.

use std::time::Duration;

use rand::Rng;
use tangle_core::PublicKey;
use tangle_sync::{ConnectionId, ConnectionInfo, Io, Time, send_control_message};

use super::timeouts::Timeouts;
use super::{Gateway, Probe, SESSION_LIFETIME, Session, Wait};
use crate::node::{Context, take_due_timer};

/// An operation does not wait to catch up once no relay has completed a handshake for this long.
const CATCH_UP_CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

impl Gateway {
    /// Tells whether an operation should wait for the relays' posts before it acts.
    pub fn is_catch_up_expected(&self) -> bool {
        self.is_relay_expected() && !self.is_connect_overdue
    }

    pub(super) fn update_connect_deadline(&mut self, context: &mut Context, now: Time) {
        if self.is_established() || !self.uses_relays() {
            (self.connect_deadline, self.is_connect_overdue) = (None, false);
        } else if take_due_timer(&mut self.connect_deadline, now) {
            self.is_connect_overdue = true;
            context.record_change();
        } else if !self.is_connect_overdue {
            self.connect_deadline.get_or_insert(now.monotonic + CATCH_UP_CONNECT_TIMEOUT);
        }
    }

    /// Starts the attempt that is due. One at a time carries the request, and none does while the network is unreachable.
    /// The others expect no key, so that a relay with a new key can still supply the roster that lists it.
    pub(super) fn dial_relay(&mut self, context: &mut Context, now: Time, io: &mut dyn Io) {
        let roster = self.roster.as_ref().filter(|_| self.session.is_none() && !self.dialer.has_failed());
        let mut early_attempt = None;
        self.dialer.dial_with(now, None, |address| {
            match roster.and_then(|signed| signed.roster.relays.iter().find(|relay| relay.address == address)) {
                Some(relay) => {
                    early_attempt.insert((io.connect_early(address, relay.key), address.to_owned(), relay.key)).0
                }
                None => io.connect(address, None),
            }
        });
        if let Some((connection, address, key)) = early_attempt {
            self.start_session(context, now, io, connection, address, key);
        }
    }

    /// Returns whether `connection` was an attempt at a session.
    pub fn handle_connected(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        connection: ConnectionId,
        info: &ConnectionInfo,
    ) -> bool {
        if self.handle_probe_connected(context, now, connection) {
            return true;
        }
        let Some(address) = self.dialer.handle_connected(io, connection) else { return false };
        self.dialer.round_trip = Some(info.handshake_time);
        let timeouts = Timeouts::from_round_trip(info.handshake_time);
        let is_early = self.is_session(connection);
        if !is_early {
            if !self.is_online || !self.end_replaced_session(context, now, io, timeouts) {
                io.close(connection);
                return true;
            }
            self.start_session(context, now, io, connection, address, info.peer_key);
        }
        timeouts.apply_to_transport(io, connection, false);
        if let Some(session) = &mut self.session {
            // Devices that connected together do not move together.
            session.expiry_time = Some(now.monotonic + SESSION_LIFETIME.mul_f64(context.rng.random_range(1.0..2.0)));
            session.hello_time =
                now.monotonic.saturating_sub(if is_early { info.handshake_time } else { Duration::ZERO });
            (session.is_established, session.timeouts) = (true, timeouts);
        }
        context.record_change();
        true
    }

    /// Sends `Hello`. The channels follow in the same flight.
    fn start_session(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        connection: ConnectionId,
        address: String,
        key: PublicKey,
    ) {
        let (salt, roster_version) = (context.rng.random(), self.get_roster_version());
        send_control_message(io, connection, &context.identity.create_hello(roster_version, salt));
        self.session = Some(Session {
            connection,
            address,
            key,
            salt,
            is_trusted: false,
            is_provisional: false,
            has_older_roster: false,
            has_provisional_roster: false,
            is_awaiting_revocations: false,
            is_established: false,
            start_time: now.monotonic,
            hello_time: now.monotonic,
            key_status: None,
            features: Default::default(),
            refusal: None,
            wait: Wait::None,
            stall_advice: Default::default(),
            is_background: false,
            timeouts: Timeouts::from_round_trip(Duration::ZERO),
            expiry_time: None,
            probe: Probe::Due(now.monotonic),
            confirmation_time: now.monotonic,
        });
        self.progress.handle_new_session();
        self.trust_session_if_listed();
    }

    /// Makes room for a new session. Returns false if the present gateway has recovered since the attempt began.
    fn end_replaced_session(&mut self, context: &mut Context, now: Time, io: &dyn Io, timeouts: Timeouts) -> bool {
        let Some(session) = &mut self.session else { return true };
        if !session.is_established {
            self.take_session(context, now.monotonic);
        } else if io.is_silent(session.connection) {
            let silence = session.timeouts.get_silence_timeout();
            self.end_session(context, now, "the relay is silent", silence);
        } else if let Wait::Stalled(time) = session.wait {
            // A slow handshake with another relay shows that the device's own link has become slower.
            if time + timeouts.get_stall_extension() > now.monotonic {
                (session.wait, session.timeouts) = (Wait::Until(time), timeouts);
                return false;
            }
            // A missing `Welcome` says nothing about the homes of the feeds.
            match session.key_status {
                Some(_) => self.replacement_count += 1,
                None => self.unanswered_count += 1,
            }
            self.close_session(context, now, "the relay made no progress");
        } else if session.is_provisional {
            self.close_session(context, now, "another relay has answered");
        } else if session.expiry_time.is_none() {
            self.close_session(context, now, "the session has expired");
        }
        self.session.is_none()
    }
}
