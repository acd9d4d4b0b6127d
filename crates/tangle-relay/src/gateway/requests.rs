//! A device's receipt and mailbox messages, which go to all active relays of their tangle or mailbox.

use std::net::IpAddr;

use bytes::Bytes;
use tangle_core::{Receipt, TangleId};
use tangle_sync::limits::{MAX_RECEIPT_REQUEST_IDS, MAX_WATCHED_MAILBOXES};
use tangle_sync::{
    AnswerLeaseId, ConnectionId, ControlMessage, Features, MailboxId, Reader, Refusal, RefusalCode,
    send_control_message, send_relay_message,
};

use super::Gateway;
use super::channels::check_peer_queue;
use super::rate_limit::Traffic;
use super::session::{Session, send_request};
use crate::context::Context;
use crate::limits::{
    MAX_MAILBOX_MESSAGE_BYTES, MAX_SESSION_RECEIPTS, OVERLOAD_RETRY_DELAY, POLICY_RETRY_DELAY, REQUEST_COST_BYTES,
};
use crate::mesh::CachedHomes;
use crate::message::{LeaseRequest, RelayMessage, SessionRequest};
use crate::placement::RelayId;

/// What the verification of a signature costs against the upload rates.
const SIGNATURE_COST_BYTES: u64 = 4096;

impl Gateway {
    pub(super) fn handle_request(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        message: ControlMessage,
        length: usize,
    ) {
        let (cost, traffic) = match &message {
            ControlMessage::MailboxPut { .. } => (length as u64, Traffic::Mailbox),
            ControlMessage::Receipt(_) | ControlMessage::Roster(_) | ControlMessage::MailboxRemove(_) => {
                (length as u64 + SIGNATURE_COST_BYTES, Traffic::Request)
            }
            ControlMessage::AuthorFeedsRequest => {
                (REQUEST_COST_BYTES * context.mesh.get_relay_count() as u64, Traffic::Request)
            }
            _ => (length as u64 + REQUEST_COST_BYTES, Traffic::Request),
        };
        let result = self.charge_session(context, connection, cost, traffic);
        if let Err(refusal) = result.and_then(|()| self.dispatch_request(context, connection, message)) {
            send_control_message(context.io, connection, &ControlMessage::Refused(refusal));
        }
    }

    fn dispatch_request(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        message: ControlMessage,
    ) -> Result<(), Refusal> {
        let Some(session) = self.sessions.get_mut(&connection) else { return Ok(()) };
        match message {
            ControlMessage::ReceiptRequest(posts) if session.reader.is_some() => {
                self.request_receipts(context, connection, &posts).then_some(()).ok_or_else(|| {
                    let reason = "the relay has too many requests for receipts that await an answer";
                    context.create_refusal(RefusalCode::Overloaded, reason, OVERLOAD_RETRY_DELAY)
                })
            }
            ControlMessage::HomesRequest(tangles) if session.reader.is_some() => {
                send_homes(context, connection, &tangles);
                Ok(())
            }
            ControlMessage::AuthorFeedsRequest => request_author_feeds(context, connection, session),
            ControlMessage::GrantsRequest(feed) => request_grants(context, connection, session, feed),
            ControlMessage::AnswerLeaseRequest { id, answer_count } => {
                request_answer_lease(context, connection, session, id, answer_count)
            }
            ControlMessage::Stalled
                if self.is_awaiting_revocations || !matches!(session.reader, Some(Reader::Key(_))) =>
            {
                send_control_message(context.io, connection, &ControlMessage::ShouldStay(false));
                Ok(())
            }
            ControlMessage::Stalled => {
                super::shedding::advise_stalled_device(context, connection, session);
                Ok(())
            }
            ControlMessage::RelaysUnreachable => {
                session.relay_probes.iter_mut().for_each(|probes| probes.handle_answer(context.now.monotonic));
                self.advance_session_saves(context, connection);
                Ok(())
            }
            ControlMessage::Receipt(receipt) => {
                session.add_receipt(context, receipt);
                Ok(())
            }
            ControlMessage::MailboxPut { mailbox, message } => {
                put_message(context, (connection, session.reserve.address), mailbox, message)
            }
            ControlMessage::MailboxWatch { mailbox } => session.add_watch(context, connection, mailbox),
            ControlMessage::MailboxUnwatch { mailbox } => {
                for relay in session.mailboxes.remove(&mailbox).unwrap_or_default() {
                    send_request(context, relay, connection, SessionRequest::MailboxUnwatch(mailbox));
                }
                Ok(())
            }
            ControlMessage::MailboxRemove(removal) => {
                let relays = context.mesh.list_available(&removal.mailbox, &mut CachedHomes::default());
                send_bounded_requests(context, &relays, connection, &SessionRequest::MailboxRemove(removal))
            }
            ControlMessage::Roster(signed) => {
                super::roster::record_device_roster(&mut self.device_roster, context, signed);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Tells the home behind `peer_connection` of the receipts that the device has presented, ahead of an upload. A
    /// receipt names no tangle, so the gateway cannot know earlier which home needs it.
    pub(super) fn forward_receipts(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        peer_connection: ConnectionId,
    ) {
        let Some(session) = self.sessions.get_mut(&connection).filter(|found| !found.receipted_posts.is_empty()) else {
            return;
        };
        let forwarded_count = session.forwarded_receipt_counts.entry(peer_connection).or_default();
        if *forwarded_count < session.receipted_posts.len() {
            let posts = session.receipted_posts[*forwarded_count..].to_vec();
            let request = SessionRequest::AdmitPosts { key: session.key, posts };
            send_relay_message(context.io, peer_connection, &RelayMessage::Request { session: connection.0, request });
            *forwarded_count = session.receipted_posts.len();
        }
    }
}

impl Session {
    fn add_receipt(&mut self, context: &Context, receipt: Receipt) {
        if context.mesh.find_listed_relay(&receipt.relay_key).is_some() && receipt.verify() {
            if self.receipted_posts.len() + receipt.post_ids.len() > MAX_SESSION_RECEIPTS {
                self.receipted_posts.clear();
                self.forwarded_receipt_counts.clear();
            }
            self.receipted_posts.extend(receipt.post_ids.into_iter().take(MAX_SESSION_RECEIPTS));
        }
    }

    fn add_watch(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        mailbox: MailboxId,
    ) -> Result<(), Refusal> {
        if self.mailboxes.len() >= MAX_WATCHED_MAILBOXES && !self.mailboxes.contains_key(&mailbox) {
            let reason = format!("the connection watches {MAX_WATCHED_MAILBOXES} mailboxes, which is the limit");
            return Err(context.create_refusal(RefusalCode::MailboxLimit, reason, POLICY_RETRY_DELAY));
        }
        let relays = self.mailboxes.entry(mailbox).or_default();
        for relay in context.mesh.list_available(&mailbox, &mut CachedHomes::default()) {
            send_request(context, relay, connection, SessionRequest::MailboxWatch(mailbox));
            if !relays.contains(&relay) {
                relays.push(relay);
            }
        }
        Ok(())
    }

    /// Tells the relays that have become active for a watched mailbox of the watch.
    pub(super) fn watch_mailboxes(&mut self, context: &mut Context, connection: ConnectionId) {
        for (mailbox, relays) in &mut self.mailboxes {
            for relay in context.mesh.list_available(mailbox, &mut CachedHomes::default()) {
                if !relays.contains(&relay) {
                    relays.push(relay);
                    send_request(context, relay, connection, SessionRequest::MailboxWatch(*mailbox));
                }
            }
        }
    }
}

/// Sends `request` to those of `relays` whose peer connections have room, and refuses if one has none.
fn send_bounded_requests(
    context: &mut Context,
    relays: &[RelayId],
    connection: ConnectionId,
    request: &SessionRequest,
) -> Result<(), Refusal> {
    let mut result = Ok(());
    for &relay in relays {
        let Some(peer_connection) = context.mesh.get_connection(relay).map(|found| found.id) else { continue };
        match check_peer_queue(context, peer_connection) {
            Ok(()) => send_request(context, relay, connection, request.clone()),
            Err(refusal) => result = Err(refusal),
        }
    }
    result
}

/// Only a confirmed key of a device learns its identity's feeds. Any other gets one empty answer.
fn request_author_feeds(context: &mut Context, connection: ConnectionId, session: &Session) -> Result<(), Refusal> {
    let Some(Reader::Key(principal)) = session.reader.as_ref().filter(|reader| reader.may_revoke()) else {
        let answer = ControlMessage::AuthorFeeds { feeds: Vec::new(), relay_count: 1 };
        send_control_message(context.io, connection, &answer);
        return Ok(());
    };
    let has_index = |&relay: &RelayId| {
        context.mesh.get_connection(relay).is_some_and(|found| found.features.contains(Features::AUTHOR_FEEDS))
    };
    let relays = Vec::from_iter(context.mesh.list_peers().filter(has_index).chain([RelayId::LOCAL]));
    let request = SessionRequest::AuthorFeeds { identity: principal.identity, relay_count: relays.len() as u32 };
    send_bounded_requests(context, &relays, connection, &request)
}

/// Only a confirmed key of a device learns its identity's grants.
fn request_grants(
    context: &mut Context,
    connection: ConnectionId,
    session: &Session,
    feed: TangleId,
) -> Result<(), Refusal> {
    let Some(Reader::Key(principal)) = session.reader.as_ref().filter(|reader| reader.may_revoke()) else {
        return Ok(());
    };
    let relays = context.mesh.list_active(&feed.0, &mut CachedHomes::default());
    send_bounded_requests(context, &relays, connection, &SessionRequest::Grants { feed, identity: principal.identity })
}

/// Asks every home that has the feature, so that no single one can withhold the lease. Without such a home, it is granted.
fn request_answer_lease(
    context: &mut Context,
    connection: ConnectionId,
    session: &Session,
    id: AnswerLeaseId,
    answer_count: u8,
) -> Result<(), Refusal> {
    let Some(Reader::Key(principal) | Reader::UnconfirmedKey(principal)) = &session.reader else { return Ok(()) };
    let mut relays = context.mesh.list_active(&id.feed.0, &mut CachedHomes::default());
    relays.retain(|relay| {
        *relay == RelayId::LOCAL
            || context.mesh.get_connection(*relay).is_some_and(|found| found.features.contains(Features::ANSWER_LEASES))
    });
    if relays.is_empty() {
        send_control_message(context.io, connection, &ControlMessage::AnswerLease(id));
    }
    let request = LeaseRequest { id, answer_count, identity: principal.identity, key: principal.key };
    send_bounded_requests(context, &relays, connection, &SessionRequest::AnswerLease(request))
}

/// Names the relays that [`Gateway::request_receipts`] asks.
fn send_homes(context: &mut Context, connection: ConnectionId, tangles: &[TangleId]) {
    let list_homes = |tangle: &TangleId| {
        let relays = context.mesh.list_active(&tangle.0, &mut CachedHomes::default());
        (*tangle, relays.into_iter().map(|relay| context.mesh.get_key(relay)).collect())
    };
    let homes = tangles.iter().take(MAX_RECEIPT_REQUEST_IDS).map(list_homes).collect();
    send_control_message(context.io, connection, &ControlMessage::Homes(homes));
}

fn put_message(
    context: &mut Context,
    (connection, address): (ConnectionId, IpAddr),
    mailbox: MailboxId,
    message: Bytes,
) -> Result<(), Refusal> {
    if message.len() > MAX_MAILBOX_MESSAGE_BYTES {
        let length = message.len();
        let reason = format!("a mailbox message of {length} bytes exceeds the limit of {MAX_MAILBOX_MESSAGE_BYTES}");
        return Err(context.create_refusal(RefusalCode::SizeLimit, reason, POLICY_RETRY_DELAY));
    }
    let relays = context.mesh.list_available(&mailbox, &mut CachedHomes::default());
    send_bounded_requests(context, &relays, connection, &SessionRequest::MailboxPut { mailbox, message, address })
}
