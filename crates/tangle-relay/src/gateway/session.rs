//! A device's session: its `Hello`, its authentication by the identity's home, its limits and its end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tangle_core::{IdentityId, PostId, PublicKey};
use tangle_sync::limits::{BACKGROUND_GATEWAY_KEEPALIVE, GATEWAY_KEEPALIVE};
use tangle_sync::{
    ClockBounds, CloseReason, ConnectionId, ConnectionInfo, ControlMessage, Features, Frame, Hello, KeyStatus,
    MailboxId, Reader, Refusal, RefusalCode, Salt, send_control_message, send_urgent_message,
};

use super::Gateway;
use super::held_answers::HeldAnswers;
use super::rate_limit::{SessionReserve, Traffic};
use super::relay_probes::RelayProbes;
use super::speculation::presume_reader;
use super::urgency::Pace;
use crate::context::Context;
use crate::limits::{
    AUTHENTICATION_TIMEOUT, MAX_DEVICE_FRAME_BYTES, MAX_PENDING_BYTES, MAX_PENDING_SESSION_BYTES, MAX_PENDING_SESSIONS,
    MAX_RETAINED_PROOF_BYTES, OVERLOAD_RETRY_DELAY, POLICY_RETRY_DELAY,
};
use crate::mesh::{CachedHomes, Mesh};
use crate::message::{RelayMessage, SessionRequest, SessionResponse};
use crate::placement::{RelayId, RelaySet};

/// The memory that a deferred frame takes beyond its bytes.
const DEFERRED_FRAME_OVERHEAD_BYTES: usize = 2 * size_of::<Frame>();

pub(super) struct Session {
    pub key: PublicKey,
    pub reserve: SessionReserve,
    pub salt: Salt,
    pub pace: Pace,
    pub has_quiet_timer: bool,
    /// The newest roster that the device has, or was sent.
    pub roster_version: u64,
    pub reads_roster_format_2: bool,
    pub identity: Option<IdentityId>,
    key_proof: Bytes,
    identity_homes: CachedHomes,
    /// The relay that follows the identity log for this session.
    authenticator: Option<RelayId>,
    /// `None` until the key is known to belong to the identity.
    pub reader: Option<Reader>,
    /// The frames, with their lengths, that arrived before the first authentication; `None` after it.
    deferred_frames: Option<Vec<(Frame, usize)>>,
    /// The reader of the channels that have been opened ahead of that authentication.
    pub presumed_reader: Option<Reader>,
    pub held_answers: HeldAnswers,
    /// The size of the deferred frames and of the key proof.
    deferred_bytes: usize,
    /// The relays that were asked for receipts since the last `ReceiptsOutdated`.
    pub receipt_relays: BTreeSet<RelayId>,
    /// The view at its last `Stalled`, if that was answered in a large partition.
    pub partition_view: Option<u64>,
    /// `None` if the device answers no `ProbeRelays`.
    pub relay_probes: Option<RelayProbes>,
    /// The watched mailboxes, with the relays that know of the watch.
    pub mailboxes: BTreeMap<MailboxId, RelaySet>,
    /// The posts of the verified receipts that the device presented, and how many of them each peer connection was
    /// sent.
    pub receipted_posts: Vec<PostId>,
    pub forwarded_receipt_counts: BTreeMap<ConnectionId, usize>,
}

impl Session {
    /// Tells whether [`Gateway::reroute_session`] may have anything to do.
    pub fn may_move(&mut self, mesh: &Mesh, lost: &BTreeSet<RelayId>) -> bool {
        !self.mailboxes.is_empty() || !self.receipt_relays.is_disjoint(lost) || self.needs_authenticator(mesh, lost)
    }

    fn needs_authenticator(&mut self, mesh: &Mesh, lost: &BTreeSet<RelayId>) -> bool {
        self.authenticator.zip(self.identity).is_none_or(|(relay, identity)| {
            lost.contains(&relay) || mesh.is_server_obsolete(relay, &identity.0, &mut self.identity_homes)
        })
    }
}

impl Gateway {
    pub fn open_session(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        info: &ConnectionInfo,
        hello: Hello,
    ) {
        let Hello { identity, key_proof, roster_version, salt, features } = hello;
        let proof_bytes = key_proof.len();
        let session = Session {
            key: info.peer_key,
            reserve: SessionReserve::new(info.remote_ip, context.now.monotonic),
            salt,
            pace: Pace::Foreground,
            has_quiet_timer: false,
            roster_version,
            reads_roster_format_2: features.contains(tangle_sync::Features::ROSTER_FORMAT_2),
            identity,
            key_proof,
            identity_homes: CachedHomes::default(),
            authenticator: None,
            reader: None,
            deferred_frames: Some(Vec::new()),
            presumed_reader: None,
            held_answers: HeldAnswers::default(),
            deferred_bytes: proof_bytes,
            receipt_relays: BTreeSet::new(),
            partition_view: None,
            relay_probes: features.contains(Features::RELAY_PROBES).then(RelayProbes::default),
            mailboxes: BTreeMap::new(),
            receipted_posts: Vec::new(),
            forwarded_receipt_counts: BTreeMap::new(),
        };
        self.sessions.insert(connection, Box::new(session));
        self.pending_bytes += proof_bytes;
        context.counters.session_count += 1;
        context.io.get_shards().add_connection(connection);
        context.io.set_keepalive(connection, GATEWAY_KEEPALIVE);
        self.identify_roster(context, connection);
        self.send_roster(context, connection);
        if let Some(certificate) =
            context.options.provisional_certificate.clone().filter(|_| context.mesh.is_provisional())
        {
            send_control_message(context.io, connection, &ControlMessage::ProvisionalCertificate(certificate));
        }
        if let Err(refusal) = self.admit_session(context, connection, identity, proof_bytes) {
            return self.close_with_refusal(context, connection, refusal);
        }
        if self.is_awaiting_revocations {
            send_control_message(context.io, connection, &ControlMessage::AwaitingRevocations(true));
        }
        if let Some(time) = context.network_time {
            send_control_message(context.io, connection, &ControlMessage::Clock(time.get_bounds(context.now)));
        }
        self.pending_sessions.insert(connection, context.now.monotonic + AUTHENTICATION_TIMEOUT);
        self.setups.add_session(context.now.monotonic, connection, &salt);
        if self.start_timeout.is_none() {
            self.reroute_session(context, connection, &BTreeSet::new());
        }
    }

    pub fn announce_time(&self, context: &mut Context, bounds: ClockBounds) {
        let connections: BTreeSet<_> = self.sessions.keys().copied().collect();
        for connection in connections {
            send_control_message(context.io, connection, &ControlMessage::Clock(bounds));
        }
    }

    pub fn set_awaiting_revocations(&mut self, context: &mut Context, is_awaiting: bool) {
        if std::mem::replace(&mut self.is_awaiting_revocations, is_awaiting) != is_awaiting {
            for &connection in BTreeSet::from_iter(self.sessions.keys()) {
                send_control_message(context.io, connection, &ControlMessage::AwaitingRevocations(is_awaiting));
            }
        }
    }

    /// Makes the devices whose keys were found live connect again at once.
    pub fn close_authenticated_sessions(&mut self, context: &mut Context) {
        let sessions = self.sessions.iter().filter(|(_, session)| matches!(session.reader, Some(Reader::Key(_))));
        for connection in BTreeSet::from_iter(sessions.map(|(connection, _)| *connection)) {
            let reason = "the relay has learned of revocations, and must check the key again";
            self.refuse_session(context, connection, RefusalCode::UnknownKey, reason, Duration::ZERO);
        }
    }

    fn admit_session(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        identity: Option<IdentityId>,
        proof_bytes: usize,
    ) -> Result<(), Refusal> {
        check_policy(context, identity)?;
        self.shed_session(context, connection);
        if proof_bytes > MAX_DEVICE_FRAME_BYTES {
            let reason = format!("a key proof of {proof_bytes} bytes exceeds the limit of {MAX_DEVICE_FRAME_BYTES}");
            return Err(context.create_refusal(RefusalCode::SizeLimit, reason, POLICY_RETRY_DELAY));
        }
        if self.pending_sessions.len() >= MAX_PENDING_SESSIONS || self.pending_bytes > MAX_PENDING_BYTES {
            return Err(context.create_refusal(
                RefusalCode::Overloaded,
                "too many devices are connecting at once",
                OVERLOAD_RETRY_DELAY,
            ));
        }
        self.charge_session(context, connection, proof_bytes as u64, Traffic::Request)
    }

    /// Makes sure that an active relay authenticates the session, and that all active ones know of its watches.
    pub(super) fn reroute_session(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        lost: &BTreeSet<RelayId>,
    ) {
        let Some(session) = self.sessions.get_mut(&connection).filter(|_| !self.setups.is_queued(connection)) else {
            return;
        };
        session.mailboxes.values_mut().for_each(|relays| relays.retain(|relay| !lost.contains(relay)));
        session.watch_mailboxes(context, connection);
        if !session.receipt_relays.is_disjoint(lost) {
            session.receipt_relays.clear();
            send_control_message(context.io, connection, &ControlMessage::ReceiptsOutdated);
        }
        let Some(identity) = session.identity else {
            if session.deferred_frames.is_some() {
                self.apply_authentication(context, connection, None);
            }
            return;
        };
        if !session.needs_authenticator(context.mesh, lost) {
            return;
        }
        let relay = context.mesh.choose_server(&identity.0, &mut session.identity_homes);
        if let Some(previous) = session.authenticator.replace(relay) {
            send_request(context, previous, connection, SessionRequest::End);
            session.mailboxes.values_mut().for_each(|relays| relays.retain(|relay| *relay != previous));
            session.watch_mailboxes(context, connection);
        } else if relay != RelayId::LOCAL && session.deferred_frames.as_ref().is_some_and(Vec::is_empty) {
            session.presumed_reader = presume_reader(identity, session.key, &session.key_proof);
        }
        let request = SessionRequest::Authenticate { identity, key: session.key, key_proof: session.key_proof.clone() };
        send_request(context, relay, connection, request);
    }

    /// Keeps `frame` if the session awaits its first authentication, and otherwise returns it.
    pub(super) fn defer_frame(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        frame: Frame,
        length: usize,
    ) -> Option<Frame> {
        if self.sessions.get(&connection)?.presumed_reader.is_some() && self.open_speculatively(context, &frame) {
            return None;
        }
        let session = self.sessions.get_mut(&connection)?;
        let Some(frames) = &mut session.deferred_frames else { return Some(frame) };
        frames.push((frame, length));
        session.deferred_bytes += length + DEFERRED_FRAME_OVERHEAD_BYTES;
        self.pending_bytes += length + DEFERRED_FRAME_OVERHEAD_BYTES;
        if session.deferred_bytes > MAX_PENDING_SESSION_BYTES || self.pending_bytes > MAX_PENDING_BYTES {
            self.refuse_session(
                context,
                connection,
                RefusalCode::Overloaded,
                "too much data awaits authentication",
                OVERLOAD_RETRY_DELAY,
            );
        }
        None
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        relay: RelayId,
        connection: ConnectionId,
        response: SessionResponse,
    ) {
        let Some(session) = self.sessions.get(&connection) else { return };
        let is_authenticator = session.authenticator == Some(relay);
        let message = match response {
            SessionResponse::Authenticated(reader) if is_authenticator => {
                return self.apply_authentication(context, connection, reader);
            }
            SessionResponse::AuthenticationFailed(refusal) if is_authenticator => {
                return self.close_with_refusal(context, connection, refusal);
            }
            SessionResponse::Authenticated(_) | SessionResponse::AuthenticationFailed(_) | SessionResponse::Unknown => {
                return;
            }
            SessionResponse::StampedReceipt { receipt, tangles, stamp } => {
                return self.hold_receipt(context, (relay, connection), (receipt, tangles, stamp), false);
            }
            SessionResponse::ProvisionalReceipt { receipt, tangles, stamp } => {
                return self.hold_receipt(context, (relay, connection), (receipt, tangles, stamp), true);
            }
            SessionResponse::ReceiptsRefused(posts) => return self.handle_refused_receipts(relay, connection, &posts),
            SessionResponse::Receipt(receipt) => ControlMessage::Receipt(receipt),
            SessionResponse::MailboxMessage { mailbox, message } => ControlMessage::MailboxMessage { mailbox, message },
            SessionResponse::AuthorFeeds { feeds, relay_count } => ControlMessage::AuthorFeeds { feeds, relay_count },
            SessionResponse::Grants { feed, grants } => ControlMessage::Grants { feed, grants },
            SessionResponse::AnswerLease(id) => ControlMessage::AnswerLease(id),
            SessionResponse::Refused(refusal) => ControlMessage::Refused(refusal),
        };
        self.send_roster(context, connection);
        match message {
            // A catch-up can fill the send queue for minutes on a narrow link.
            ControlMessage::Receipt(_) => send_urgent_message(context.io, connection, &message),
            _ => send_control_message(context.io, connection, &message),
        }
        context.io.get_shards().watch_send_queue(connection);
    }

    fn apply_authentication(&mut self, context: &mut Context, connection: ConnectionId, reader: Option<Reader>) {
        let Some(session) = self.sessions.get_mut(&connection) else { return };
        let status = match (&session.reader, &reader) {
            // A revocation is final, even if the next home has not got it yet.
            (Some(Reader::RevokedKey { .. }), _) => return,
            // The previous authenticator has reported no revocation, and the next one has none either.
            (Some(Reader::Key(_)), Some(Reader::UnconfirmedKey(_))) => return,
            (previous, _) if *previous == reader && session.deferred_frames.is_none() => return,
            (Some(_), None) | (_, Some(Reader::Relay)) => {
                return self.refuse_session(
                    context,
                    connection,
                    RefusalCode::UnknownKey,
                    "the key proof must be sent again",
                    Duration::ZERO,
                );
            }
            (_, Some(Reader::Key(_) | Reader::UnconfirmedKey(_))) => KeyStatus::Live,
            (_, Some(Reader::RevokedKey { .. })) => KeyStatus::Revoked,
            (None, None) => KeyStatus::Unknown,
        };
        let was_presumed = session.presumed_reader.take().is_some_and(|presumed| Some(presumed) == reader);
        session.reader = reader;
        // The copy releases the transport's read buffer.
        let is_retained = session.key_proof.len() <= MAX_RETAINED_PROOF_BYTES;
        session.key_proof = if is_retained { Bytes::copy_from_slice(&session.key_proof) } else { Bytes::new() };
        let deferred_frames = session.deferred_frames.take().unwrap_or_default();
        self.pending_bytes -= std::mem::take(&mut session.deferred_bytes);
        self.pending_sessions.remove(&connection);
        send_control_message(
            context.io,
            connection,
            &ControlMessage::Welcome {
                status,
                features: Features::SUPPORTED
                    .union(Features::AUTHOR_FEEDS)
                    .union(Features::STALL_ADVICE)
                    .union(Features::ANSWER_LEASES),
            },
        );
        if !was_presumed {
            let routes = self.routes.list_device_routes(connection);
            routes.into_iter().for_each(|route| self.close_route(context, route, Some(CloseReason::Resync), true));
        }
        self.schedule_release(context.now.monotonic, connection);
        for (frame, length) in deferred_frames {
            self.handle_device_frame(context, connection, frame, length);
        }
        self.setups.record_authentication(context.now.monotonic, connection);
    }

    /// Counts `byte_count` against the limits of the session's address and identity.
    pub(super) fn charge_session(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        byte_count: u64,
        traffic: Traffic,
    ) -> Result<(), Refusal> {
        let Some(session) = self.sessions.get_mut(&connection) else { return Ok(()) };
        // A revoked or unknown key has a bucket of its own, so that it cannot use up the identity's.
        let account = match &session.reader {
            Some(Reader::Key(principal)) => principal.identity.0,
            _ => session.key.0,
        };
        let policy = (context.now.monotonic, &context.options.limits);
        let result = self.rate_limiter.charge_traffic(policy, (account, &mut session.reserve), traffic, byte_count);
        result.map_err(|refusal| context.counters.record_refusal(refusal))
    }

    pub(super) fn set_background(&mut self, context: &mut Context, connection: ConnectionId, is_background: bool) {
        context
            .io
            .set_keepalive(connection, if is_background { BACKGROUND_GATEWAY_KEEPALIVE } else { GATEWAY_KEEPALIVE });
        context.io.get_shards().set_background(connection, is_background);
        self.setups.set_background(connection, is_background);
        self.set_pace(context, connection, if is_background { Pace::Quiet } else { Pace::Foreground });
    }

    pub(super) fn expire_pending_sessions(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        let expired = self.pending_sessions.iter().filter(|(_, timeout)| **timeout <= now);
        for connection in expired.map(|(connection, _)| *connection).collect::<Vec<_>>() {
            self.refuse_session(
                context,
                connection,
                RefusalCode::HomeUnavailable,
                "the identity's home did not answer",
                OVERLOAD_RETRY_DELAY,
            );
        }
    }

    pub(super) fn refuse_session(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        code: RefusalCode,
        reason: impl Into<String>,
        retry_after: Duration,
    ) {
        let refusal = context.create_refusal(code, reason, retry_after);
        self.close_with_refusal(context, connection, refusal);
    }

    pub(super) fn close_with_refusal(&mut self, context: &mut Context, connection: ConnectionId, refusal: Refusal) {
        self.send_roster(context, connection);
        send_control_message(context.io, connection, &ControlMessage::Refused(refusal));
        self.close_session(context, connection);
    }

    pub fn close_session(&mut self, context: &mut Context, connection: ConnectionId) {
        let Some(session) = self.sessions.remove(&connection) else { return };
        context.io.close(connection);
        self.closed_connections.push(connection);
        self.pending_sessions.remove(&connection);
        self.setups.remove_session(connection);
        self.resyncs.remove_connection(connection);
        self.remove_session_saves(context, connection);
        self.pending_bytes -= session.deferred_bytes + session.held_answers.byte_count;
        self.routes.prefetch_device_routes(connection);
        for route in self.routes.list_device_routes(connection).into_iter().rev() {
            self.close_route(context, route, None, true);
        }
        let relays: BTreeSet<_> = session.mailboxes.values().flatten().copied().chain(session.authenticator).collect();
        for relay in relays {
            send_request(context, relay, connection, SessionRequest::End);
        }
    }
}

/// Refuses if the relay does not serve `identity` at all.
pub(super) fn check_policy(context: &mut Context, identity: Option<IdentityId>) -> Result<(), Refusal> {
    let (code, reason) = match (identity, &context.options.allowed_identities) {
        _ if !context.mesh.is_in_service(RelayId::LOCAL) => {
            (RefusalCode::RelayLeaving, "this relay is leaving the network; connect to another one".to_owned())
        }
        (Some(identity), Some(allowed)) if !allowed.contains(&identity) => (
            RefusalCode::IdentityNotAllowed,
            format!("the network is closed; ask its operator to allow identity {identity}"),
        ),
        (Some(identity), _) => {
            let result = crate::policy::check_identity(context.engine.get_store(), &identity);
            return result.map_err(|refusal| context.counters.record_refusal(refusal));
        }
        _ => return Ok(()),
    };
    Err(context.create_refusal(code, reason, POLICY_RETRY_DELAY))
}

pub(super) fn send_request(context: &mut Context, relay: RelayId, connection: ConnectionId, request: SessionRequest) {
    context.send_to_relay(relay, &RelayMessage::Request { session: connection.0, request });
}
