//! This device's request to join a feed. It is repeated, across restarts, until it ends in a role or a reason.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{Graph, PostId, Role, SecretKey};
use tangle_sync::{ConnectionId, ControlMessage, Io, MailboxId, Time, send_control_message};

use super::Connectivity;
use super::mailbox::RepeatTimer;
use super::message::{Answer, JoinRequest, NoticeSecret};
use super::plan::{AttemptFacts, Request, RequestFacts};
use super::policy::list_departures;
use super::probes::{create_probe, is_admins_reply};
use super::ticket::FeedTicket;
use crate::node::Context;
use crate::node::values::Table;
use crate::{JoinRefusal, JoinState, Result};

/// By feed.
pub(super) const JOINS: Table<Join> = Table::new("join/3/");
/// With this size, 2,000 requests fit a mailbox. The admin fetches a longer identity log from the relays.
const MAX_RELAYED_EXCERPT_BYTES: usize = 3 << 10;
/// How long a request is tried although the device's own clock, which no relay has confirmed, is past the expiry.
const UNCONFIRMED_EXPIRY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub(super) struct Join {
    pub ticket: FeedTicket,
    pub reply_key: SecretKey,
    /// Whether the device's copy of the feed had the role from the start. It may lack the post that ended the role.
    pub had_role: bool,
    /// Whether the feed was followed after the feed list had caught up. Only a later unfollowing cancels the join.
    pub is_follow_confirmed: bool,
    pub outcome: Option<Result<Role, JoinRefusal>>,
}

impl Join {
    pub fn create_request(&self) -> Request {
        Request {
            request_key: self.ticket.derive_request_key().public_key(),
            keys: Some((self.ticket.answer_key, self.reply_key.clone())),
            expires_ms: self.ticket.offer.rendezvous.expires_ms,
        }
    }
}

/// A stored join, and its state in this run.
pub(super) struct Attempt {
    pub join: Join,
    /// What the last plan reported.
    pub state: JoinState,
    pub request: Request,
    notice_key: SecretKey,
    start_time: Option<Duration>,
    pub repeat_timer: RepeatTimer,
    /// From when a probe accompanies the request.
    probe_time: Option<Duration>,
    /// The connections that have got the request in this interval.
    informed_connections: BTreeSet<ConnectionId>,
    departures: BTreeSet<PostId>,
    /// The person's grants and revocations in the feed when the request was last sent.
    role_change_count: usize,
    /// Whether the device has synced the feed without the role, so that a role from now on is a new one.
    has_synced_without_role: bool,
    answer: Option<Answer>,
    /// Whether a notice that the invite is used up has arrived since `answer`.
    has_used_up_notice: bool,
    is_unavailable: bool,
    pub awaits_approval: bool,
}

impl Attempt {
    pub fn new(join: Join) -> Self {
        let state = match join.outcome {
            None => JoinState::Pending,
            Some(Ok(role)) => JoinState::Joined { role },
            Some(Err(reason)) => JoinState::Refused { reason },
        };
        Self {
            state,
            request: join.create_request(),
            notice_key: NoticeSecret::from_ticket(&join.ticket).derive_key(),
            join,
            start_time: None,
            repeat_timer: RepeatTimer::default(),
            probe_time: None,
            informed_connections: BTreeSet::new(),
            departures: BTreeSet::new(),
            role_change_count: 0,
            has_synced_without_role: false,
            answer: None,
            has_used_up_notice: false,
            is_unavailable: false,
            awaits_approval: false,
        }
    }

    pub fn has_ended(&self) -> bool {
        self.join.outcome.is_some()
    }

    pub fn list_mailboxes(&self) -> [MailboxId; 2] {
        [&self.join.reply_key, &self.notice_key].map(|key| key.public_key().0)
    }

    pub fn handle_message(&mut self, context: &Context, mailbox: &MailboxId, message: &[u8]) {
        let Join { ticket, reply_key, .. } = &self.join;
        let Some(key) = [reply_key, &self.notice_key].into_iter().find(|key| key.public_key().0 == *mailbox) else {
            return;
        };
        let compute_tag = || NoticeSecret::from_ticket(ticket).compute_identity_tag(&context.identity.id);
        let is_notice = *mailbox != reply_key.public_key().0;
        match Answer::open_message(&ticket.answer_key, key, message) {
            None => {
                self.is_unavailable |=
                    !is_notice && !self.awaits_approval && is_admins_reply(&ticket.offer.feed, reply_key, message)
            }
            Some(Answer::Refused { exempt, .. }) if exempt.contains(&compute_tag()) => {}
            Some(Answer::Refused { reason: JoinRefusal::UsedUp, .. }) if is_notice => self.has_used_up_notice = true,
            Some(Answer::Refused { reason: JoinRefusal::Unavailable, .. }) => self.is_unavailable = true,
            Some(Answer::AwaitingApproval) => (self.awaits_approval, self.is_unavailable) = (true, false),
            Some(Answer::Outdated { departures }) => self.add_departures(departures),
            answer => (self.answer, self.has_used_up_notice, self.is_unavailable) = (answer, false, false),
        }
    }

    /// `role` is the person's role in the device's copy of the feed.
    pub fn collect_facts(
        &mut self,
        context: &Context,
        now: Time,
        Connectivity { gateway, subscriptions, .. }: &Connectivity,
        request: RequestFacts,
        role: Option<Role>,
    ) -> AttemptFacts {
        let offer = &self.join.ticket.offer;
        self.has_synced_without_role |= role < Some(offer.role) && subscriptions.is_current(&offer.feed);
        // A part of the feed, or a stale copy, may have an old grant without the revocation that followed it.
        let is_role_new = subscriptions.is_synced(&offer.feed) && self.has_synced_without_role
            || self.answer == Some(Answer::Accepted) && !gateway.is_relay_expected()
            || !self.join.had_role && gateway.network.is_none();
        // The grant may have been signed in time, and be waiting at a relay.
        let is_timed_out = (offer.rendezvous.network.is_none() || gateway.is_connected()) && {
            let end_time = *self.start_time.get_or_insert(now.monotonic) + UNCONFIRMED_EXPIRY_TIMEOUT;
            request.is_expired
                || now.monotonic >= end_time && context.clock.get_time_ms(now) >= offer.rendezvous.expires_ms
        };
        let refusal = match (self.join.outcome, &self.answer) {
            (Some(Err(reason)), _) | (_, &Some(Answer::Refused { reason, .. })) => Some(reason),
            _ => None,
        };
        AttemptFacts {
            request,
            role: offer.role,
            refusal,
            has_ended: self.has_ended(),
            has_used_up_notice: self.has_used_up_notice,
            is_unavailable: self.is_unavailable,
            is_role_new,
            is_timed_out,
        }
    }

    /// Returns whether a new interval has started, in which each connection gets the request again.
    pub fn start_due_interval(&mut self, now: Time) -> bool {
        let is_due = self.repeat_timer.take_due(now);
        if is_due {
            self.probe_time.get_or_insert(self.repeat_timer.due_time);
            self.informed_connections.clear();
        }
        is_due
    }

    /// Sends the request to the connections that lack it.
    pub fn send_request(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        connectivity: &Connectivity,
    ) -> Result<()> {
        let (feed, identity) = (self.join.ticket.offer.feed, context.identity.id);
        let read = |graph: &Graph| (list_departures(graph, &identity), graph.list_role_changes(&identity).len());
        let (departures, role_change_count) = context.get_store_mut().read_graph(&feed, read)?;
        self.add_departures(departures);
        // An admin may have dropped the request because of a role that has ended since.
        let lacks_role = context.find_role(feed)? < Some(self.join.ticket.offer.role);
        if std::mem::replace(&mut self.role_change_count, role_change_count) != role_change_count && lacks_role {
            self.informed_connections.clear();
        }
        let connections: Vec<_> =
            connectivity.iterate_connections().filter(|id| self.informed_connections.insert(*id)).collect();
        if connections.is_empty() {
            return Ok(());
        }
        let excerpt = &context.identity.encoded_log;
        let is_too_large =
            excerpt.len() > MAX_RELAYED_EXCERPT_BYTES && connectivity.gateway.get_trusted_connection().is_some();
        let proof = is_too_large.then(|| crate::contact::encode_key_proof(&context.identity.log, &context.key));
        let Join { ticket, reply_key, .. } = &self.join;
        let request = JoinRequest {
            feed,
            key: context.key,
            identity_excerpt: proof.unwrap_or_else(|| excerpt.clone()),
            identity_post_count: context.identity.log.len(),
            departures: self.departures.iter().copied().collect(),
            reply_key: reply_key.public_key(),
            is_recorded: true,
        };
        let request = request.seal_message(ticket, &context.secret_key).map(|message| (ticket.answer_key.0, message));
        // The first interval is longer than any standby delay.
        let needs_probe = self.probe_time <= Some(now.monotonic)
            && self.answer.is_none()
            && !self.is_unavailable
            && !self.awaits_approval;
        let probe = needs_probe.then(|| create_probe(ticket, reply_key.public_key()));
        for (mailbox, message) in request.into_iter().chain(probe) {
            let message = ControlMessage::MailboxPut { mailbox, message };
            connections.iter().for_each(|connection| send_control_message(io, *connection, &message));
        }
        Ok(())
    }

    fn add_departures(&mut self, departures: Vec<PostId>) {
        if departures.iter().any(|post| !self.departures.contains(post)) {
            self.departures.extend(departures);
            self.informed_connections.clear();
        }
    }
}
