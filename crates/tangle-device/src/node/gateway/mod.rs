//! The device's one relay connection: choosing it, authenticating it against the roster, and replacing it.

mod dialer;
mod network;

use std::time::Duration;

use rand::Rng;
use tangle_core::{NetworkTicket, PublicKey, SignedRoster};
use tangle_sync::limits::{DEVICE_KEEPALIVE, GATEWAY_SILENCE};
use tangle_sync::{
    ConnectionId, ConnectionInfo, ControlMessage, DisconnectReason, Frame, FrameError, Io, KeyStatus, Refusal, Salt,
    Time, admit_all, send_control_message,
};

pub(super) use self::dialer::Dialer;
use super::DeviceNode;
use super::invite::Route;
use crate::error::log_failure;

/// A gateway that leaves the device waiting for one to one and a half times this long is replaced, if another relay
/// answers. It may be cut off from the homes. Homes fail over faster than this.
const STALL_TIMEOUT: Duration = Duration::from_secs(4);
/// The same for the `Welcome`, which takes one round trip between relays.
const WELCOME_TIMEOUT: Duration = Duration::from_millis(750);
/// Each timeout doubles with each replacement that does not help, up to this many times.
const MAX_STALL_DOUBLINGS: u32 = 3;
/// A relay that refused the connection is avoided for its retry time, up to this long.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(5);
/// A gateway is replaced after one to two times this long, if another relay answers. One that was removed from the
/// roster would otherwise keep its devices for good, by not telling them.
const SESSION_LIFETIME: Duration = Duration::from_secs(6 * 3600);

pub(super) struct Gateway {
    pub is_online: bool,
    pub network: Option<NetworkTicket>,
    pub roster: Option<SignedRoster>,
    pub dialer: Dialer,
    pub session: Option<Session>,
    /// When the device, which waits for the gateway, starts to look for another.
    stall_time: Option<Duration>,
    replacement_count: u32,
    /// The gateways in a row that were replaced before their `Welcome`.
    unanswered_count: u32,
}

pub(super) struct Session {
    connection: ConnectionId,
    pub address: String,
    key: PublicKey,
    salt: Salt,
    /// Whether the roster lists `key`. Until then, the peer learns no feed IDs and no posts.
    is_trusted: bool,
    hello_time: Duration,
    /// From the latest `Welcome`.
    pub key_status: Option<KeyStatus>,
    /// The latest refusal of the connection or of a request.
    pub refusal: Option<Refusal>,
    is_stalled: bool,
    /// `None` once the session's lifetime is over.
    expiry_time: Option<Duration>,
    /// Whether the owner went offline, even if it has gone online again since.
    is_obsolete: bool,
}

impl Gateway {
    pub fn is_session(&self, connection: ConnectionId) -> bool {
        self.session.as_ref().is_some_and(|session| session.connection == connection)
    }

    pub fn get_trusted_connection(&self) -> Option<ConnectionId> {
        self.session
            .as_ref()
            .filter(|session| session.is_trusted && !session.is_obsolete)
            .map(|session| session.connection)
    }

    pub fn get_salt(&self) -> Option<Salt> {
        self.session.as_ref().map(|session| session.salt)
    }

    pub fn is_connected(&self) -> bool {
        self.get_trusted_connection().is_some()
            && self.session.as_ref().is_some_and(|session| session.key_status.is_some())
    }

    pub fn is_stalled(&self) -> bool {
        self.replacement_count > 0 || self.session.as_ref().is_some_and(|session| session.is_stalled)
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let expiry_time = self.session.as_ref().and_then(|session| session.expiry_time);
        [self.stall_time, self.dialer.next_attempt_time, expiry_time].into_iter().flatten().min()
    }

    fn record_progress(&mut self) {
        self.stall_time = None;
        if let Some(session) = &mut self.session {
            session.is_stalled = false;
        }
    }
}

impl DeviceNode {
    /// Opens or closes the relay connection.
    pub fn set_online(&mut self, now: Time, is_online: bool) {
        if self.gateway.is_online == is_online {
            return;
        }
        self.gateway.is_online = is_online;
        self.gateway.dialer.clear_delays();
        if let Some(session) = self.gateway.session.as_mut().filter(|session| !session.is_obsolete) {
            session.is_obsolete = true;
            self.reset_subscriptions(now.monotonic);
        }
        self.context.record_change();
    }

    /// Tells whether the device is connected to a relay or may be soon, so that waiting for one is worthwhile.
    pub fn is_relay_expected(&self) -> bool {
        self.uses_relays() && (self.gateway.session.is_some() || !self.gateway.dialer.has_failed())
    }

    /// Tells whether the device is online and has a network.
    pub fn uses_relays(&self) -> bool {
        self.gateway.is_online && self.gateway.network.is_some()
    }

    pub(super) fn update_gateway(&mut self, now: Time, io: &mut dyn Io) {
        if let Some(session) = self.gateway.session.take_if(|session| session.is_obsolete) {
            io.close(session.connection);
            self.context.engine.remove_connection(session.connection);
        }
        let is_waiting = self.is_waiting_for_gateway();
        let uses_relays = self.uses_relays();
        let gateway = &mut self.gateway;
        if let Some(session) = &mut gateway.session {
            super::take_due_timer(&mut session.expiry_time, now);
            if session.expiry_time.is_none() && gateway.dialer.has_failed() {
                session.expiry_time = Some(now.monotonic + SESSION_LIFETIME);
            }
        }
        match &mut gateway.session {
            None if uses_relays => {
                gateway.stall_time = None;
                gateway.dialer.dial(now, io, None);
            }
            Some(session) if io.is_silent(session.connection) || session.expiry_time.is_none() => {
                gateway.stall_time = None;
                gateway.dialer.dial(now, io, Some(&session.address));
            }
            Some(session) if is_waiting => {
                session.is_stalled |= super::take_due_timer(&mut gateway.stall_time, now);
                if session.is_stalled {
                    return gateway.dialer.dial(now, io, Some(&session.address));
                }
                gateway.dialer.stop(io);
                if gateway.stall_time.is_none() {
                    let (timeout, count) = match session.key_status {
                        Some(_) => (STALL_TIMEOUT, gateway.replacement_count),
                        None => (WELCOME_TIMEOUT, gateway.unanswered_count),
                    };
                    let timeout = timeout * (1 << count.min(MAX_STALL_DOUBLINGS));
                    gateway.stall_time = Some(now.monotonic + timeout.mul_f64(self.context.rng.random_range(1.0..1.5)));
                }
            }
            _ => {
                gateway.record_progress();
                gateway.replacement_count = 0;
                gateway.dialer.stop(io);
            }
        }
    }

    fn is_waiting_for_gateway(&self) -> bool {
        let awaits_receipts =
            || self.outbox.list_tangles().any(|tangle| self.subscriptions.get_refusal(tangle).is_none());
        !self.gateway.is_connected() || !self.is_current() || awaits_receipts()
    }

    /// Sends `Hello`. The channels follow in the same flight, from the flush after this event.
    pub(super) fn start_session(
        &mut self,
        now: Time,
        io: &mut dyn Io,
        connection: ConnectionId,
        address: String,
        info: &ConnectionInfo,
    ) {
        match &self.gateway.session {
            Some(session) if io.is_silent(session.connection) => {
                io.close(session.connection);
                self.end_session(now, "the relay is silent", GATEWAY_SILENCE);
            }
            Some(session) if session.is_stalled => {
                // A missing `Welcome` says nothing about the homes of the feeds.
                let count = match session.key_status {
                    Some(_) => &mut self.gateway.replacement_count,
                    None => &mut self.gateway.unanswered_count,
                };
                *count += 1;
                self.close_session(now, io, "the relay made no progress");
            }
            Some(session) if session.expiry_time.is_none() => self.close_session(now, io, "the session has expired"),
            // The gateway has recovered since the attempt began.
            Some(session) if !session.is_obsolete => return io.close(connection),
            _ => self.close_session(now, io, "the device went offline"),
        }
        io.set_keepalive(connection, DEVICE_KEEPALIVE);
        io.watch_silence(connection, GATEWAY_SILENCE);
        send_control_message(io, connection, &self.create_hello());
        // The salt is random, so devices that connected together do not move together.
        let jitter = SESSION_LIFETIME * u32::from(u16::from_le_bytes([info.salt[0], info.salt[1]])) / (1 << 16);
        self.gateway.session = Some(Session {
            connection,
            address,
            key: info.peer_key,
            salt: info.salt,
            is_trusted: self.gateway.is_in_roster(&info.peer_key),
            hello_time: now.monotonic,
            key_status: None,
            refusal: None,
            is_stalled: false,
            expiry_time: Some(now.monotonic + SESSION_LIFETIME + jitter),
            is_obsolete: !self.gateway.is_online,
        });
        self.gateway.stall_time = None;
        self.invites.refresh_time = Some(now.monotonic);
        self.context.record_change();
    }

    pub(super) fn create_hello(&self) -> ControlMessage {
        ControlMessage::Hello {
            identity: Some(self.context.identity.id),
            identity_log: self.context.identity.encoded_log.clone(),
            roster_version: self.gateway.roster.as_ref().map_or(0, |signed| signed.roster.version),
        }
    }

    /// Returns whether `connection` was the session or an attempt at one.
    pub(super) fn handle_gateway_closed(
        &mut self,
        now: Time,
        connection: ConnectionId,
        reason: &DisconnectReason,
    ) -> bool {
        if !self.gateway.is_session(connection) {
            return self.gateway.dialer.handle_closed(now, connection, reason, &mut self.context.rng);
        }
        let silence = if *reason == DisconnectReason::TimedOut { DEVICE_KEEPALIVE.timeout } else { Duration::ZERO };
        self.end_session(now, &reason.to_string(), silence);
        true
    }

    fn close_session(&mut self, now: Time, io: &mut dyn Io, cause: &str) {
        if let Some(session) = &self.gateway.session {
            io.close(session.connection);
            self.end_session(now, cause, Duration::ZERO);
        }
    }

    fn end_session(&mut self, now: Time, cause: &str, silence: Duration) {
        let Some(session) = self.gateway.session.take() else { return };
        let refusal = session.refusal.filter(|_| session.key_status.is_none());
        let (cause, retry_after) =
            refusal.as_ref().map_or((cause, Duration::ZERO), |refusal| (&refusal.reason, refusal.retry_after));
        tracing::info!(address = session.address, cause, "disconnected from the relay");
        self.gateway.dialer.record_failure(
            now,
            &session.address,
            cause,
            retry_after.min(MAX_REFUSAL_DELAY),
            &mut self.context.rng,
        );
        self.context.engine.remove_connection(session.connection);
        self.reset_subscriptions(now.monotonic.saturating_sub(silence));
        self.context.record_change();
    }

    pub(super) fn handle_gateway_frame(&mut self, now: Time, io: &mut dyn Io, frame: Result<Frame, FrameError>) {
        match frame {
            Ok(Frame::Channel { channel, body }) => {
                // Live posts of other feeds must not hide that a catch-up or an upload is stalled.
                let is_awaited =
                    |tangle| !self.is_tangle_current(&tangle) || !self.context.engine.is_delivered(channel);
                let is_awaited = self.context.engine.get_tangle(channel).is_some_and(is_awaited);
                self.context.engine.handle_message(io, channel, &body, &mut admit_all);
                if is_awaited && self.context.engine.get_tangle(channel).is_some() {
                    self.gateway.record_progress();
                }
            }
            Ok(Frame::Control(message)) => self.handle_gateway_message(now, io, message),
            Ok(Frame::Broadcast { .. } | Frame::Relay(_)) => self.close_session(now, io, "it sent a frame for relays"),
            Err(error) => self.close_session(now, io, &error.to_string()),
        }
    }

    fn handle_gateway_message(&mut self, now: Time, io: &mut dyn Io, message: ControlMessage) {
        let Some(session) = &mut self.gateway.session else { return };
        match message {
            ControlMessage::Welcome { unix_ms, status } => {
                let is_first = session.key_status.replace(status).is_none();
                if is_first {
                    tracing::info!(address = session.address, ?status, "connected to a relay");
                    self.context
                        .engine
                        .enable_large_window(session.connection, now.monotonic.saturating_sub(session.hello_time));
                }
                if is_first {
                    self.gateway.unanswered_count = 0;
                    self.gateway.record_progress();
                }
                self.gateway.dialer.last_error = None;
                self.record_clock(now, unix_ms);
                self.context.record_change();
            }
            ControlMessage::Roster(roster) => {
                let key = session.key;
                match self.adopt_roster(roster) {
                    Ok(()) if self.gateway.is_in_roster(&key) => self.trust_session(now),
                    Ok(()) => self.close_session(now, io, "the relay is not in the roster"),
                    Err(error) => self.close_session(now, io, &error.to_string()),
                }
            }
            ControlMessage::Receipt(receipt) => {
                if log_failure("apply a receipt", self.handle_receipt(&receipt)) == Some(true) && self.is_current() {
                    self.gateway.record_progress();
                }
            }
            ControlMessage::MailboxMessage { mailbox, message } => {
                self.handle_mailbox_message(now, Route::Gateway, &mailbox, &message)
            }
            ControlMessage::Refused(refusal) => {
                tracing::debug!(%refusal, "the relay refused a request");
                session.refusal = Some(refusal);
            }
            _ => self.close_session(now, io, "it sent a message that only devices send"),
        }
    }

    fn trust_session(&mut self, now: Time) {
        if let Some(session) = self.gateway.session.as_mut().filter(|session| !session.is_trusted) {
            session.is_trusted = true;
            self.invites.refresh_time = Some(now.monotonic);
        }
    }
}
