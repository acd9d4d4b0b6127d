//! The newcomer's end of a feed invite. The request is repeated, across restarts, until it ends in a role or a reason.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};
use tangle_core::{Graph, PostId, PublicKey, Role, SecretKey, TangleId};
use tangle_store::Store;
use tangle_sync::{ConnectionId, ControlMessage, Io, MailboxId, Time, send_control_message};

use super::Connectivity;
use super::cancellations::Cancellations;
use super::departures::{REQUEST_KEYS, UNKNOWN_REQUESTS, record_request_key, record_unknown_request};
use super::mailbox::RepeatTimer;
use super::message::{Answer, JoinRequest, NoticeSecret};
use super::policy::list_departures;
use super::ticket::FeedTicket;
use super::uses::is_grant_for_request;
use crate::error::log_failure;
use crate::node::Context;
use crate::node::feed_list::FeedList;
use crate::node::values::Table;
use crate::{JoinRefusal, JoinState, JoinStatus, Result};

/// By feed.
pub(super) const JOINS: Table<Join> = Table::new("join/2/");
/// By feed: the answer key of the invite with which this device last joined.
const USED_INVITES: Table<PublicKey> = Table::new("used-invite/1/");
/// With this size, 2,000 requests fit a mailbox. The admin fetches a longer identity log from the relays.
const MAX_RELAYED_EXCERPT_BYTES: usize = 3 << 10;
/// How long a request is tried although the device's own clock, which no relay has confirmed, is past the expiry.
const UNCONFIRMED_EXPIRY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub(super) struct Join {
    pub ticket: FeedTicket,
    pub reply_key: SecretKey,
    /// Whether only this join made the person follow the feed, so that a refusal undoes that.
    pub is_new_feed: bool,
    /// Whether the device's copy of the feed had the role from the start. It may lack the post that ended the role.
    pub had_role: bool,
    /// Whether the feed was followed after the feed list had caught up. Only a later unfollowing cancels the join.
    pub is_follow_confirmed: bool,
    pub outcome: Option<Result<Role, JoinRefusal>>,
}

/// The state of a pending join in this run.
struct Attempt {
    notice_key: SecretKey,
    start_time: Option<Duration>,
    repeat_timer: RepeatTimer,
    /// The connections that have got the request in this interval.
    informed_connections: BTreeSet<ConnectionId>,
    departures: BTreeSet<PostId>,
    /// The person's grants and revocations in the feed when the request was last sent.
    role_change_count: usize,
    /// Whether the device has synced the feed without the role, so that a role from now on is a new one.
    has_synced_without_role: bool,
    /// It takes effect once the device has caught up on the feed, where a grant may be waiting.
    answer: Option<Answer>,
    /// Whether a notice that the invite is used up has arrived since `answer`. It takes effect at the same time.
    has_used_up_notice: bool,
}

impl Attempt {
    fn new(ticket: &FeedTicket) -> Self {
        Self {
            notice_key: NoticeSecret::from_ticket(ticket).derive_key(),
            start_time: None,
            repeat_timer: RepeatTimer::default(),
            informed_connections: BTreeSet::new(),
            departures: BTreeSet::new(),
            role_change_count: 0,
            has_synced_without_role: false,
            answer: None,
            has_used_up_notice: false,
        }
    }
}

pub(super) struct Joins {
    joins: BTreeMap<TangleId, Join>,
    attempts: BTreeMap<TangleId, Attempt>,
    /// The refused joins that succeed if their role remains once the feed has caught up.
    granted_feeds: BTreeSet<TangleId>,
    cancellations: Cancellations,
    next_timeout: Option<Duration>,
    /// Whether `attempts` has changed since the mailboxes were last updated.
    pub has_changed: bool,
    /// The inviters' addresses that the node should connect to.
    pub addresses: Vec<(String, Duration)>,
    /// The feeds of newly cancelled joins, each with its invite's expiry.
    pub cancelled_requests: Vec<(TangleId, u64)>,
}

impl Joins {
    pub fn load(store: &Store) -> Self {
        let joins: BTreeMap<_, _> =
            JOINS.list(store).into_iter().map(|(_, join)| (join.ticket.offer.feed, join)).collect();
        let pending = joins.iter().filter(|(_, join)| join.outcome.is_none());
        let attempts = pending.map(|(feed, join)| (*feed, Attempt::new(&join.ticket))).collect();
        Self {
            joins,
            attempts,
            granted_feeds: BTreeSet::new(),
            cancellations: Cancellations::load(store),
            next_timeout: None,
            has_changed: true,
            addresses: Vec::new(),
            cancelled_requests: Vec::new(),
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.next_timeout.into_iter().chain(self.cancellations.get_next_timeout()).min()
    }

    pub fn repeat_requests(&mut self) {
        self.attempts.values_mut().for_each(|attempt| attempt.repeat_timer = RepeatTimer::default());
        self.cancellations.repeat_messages();
    }

    pub fn iterate_feeds(&self) -> impl Iterator<Item = &TangleId> {
        self.joins.keys()
    }

    pub fn get_status(&self, feed: &TangleId) -> Option<JoinStatus> {
        let join = self.joins.get(feed)?;
        let state = match join.outcome {
            None => JoinState::Pending,
            Some(Ok(role)) => JoinState::Joined { role },
            Some(Err(reason)) => JoinState::Refused { reason },
        };
        Some(JoinStatus {
            feed: *feed,
            feed_name: join.ticket.offer.feed_name.clone(),
            state,
            relay_error: None,
            relay_refusal: None,
        })
    }

    pub fn iterate_mailboxes(&self) -> impl Iterator<Item = MailboxId> {
        let keys = self.attempts.iter().flat_map(|(feed, attempt)| [&self.joins[feed].reply_key, &attempt.notice_key]);
        keys.map(|key| key.public_key().0)
    }

    /// Follows the feed, and replaces any earlier join of it.
    pub fn start_join(
        &mut self,
        context: &mut Context,
        now: Time,
        feed_list: &mut FeedList,
        ticket: FeedTicket,
    ) -> Result<()> {
        let feed = ticket.offer.feed;
        // A pending request for another invite stays in its mailbox, so a refusal of this one must not unfollow the feed.
        let is_repeated = |join: &Join| join.outcome.is_none() && join.ticket.answer_key == ticket.answer_key;
        let repeated = self.joins.get(&feed).filter(|join| is_repeated(join));
        let is_new_feed = !feed_list.is_followed(&feed)
            || repeated.is_some_and(|join| join.is_new_feed)
                && !feed_list.is_followed_by_other_device(context, &feed)?;
        let had_role = context.find_role(feed)? >= Some(ticket.offer.role);
        let replaces_old_request = REQUEST_KEYS.get(context.get_store(), feed.as_bytes()).is_none()
            && self.joins.get(&feed).is_some_and(|join| !matches!(join.outcome, Some(Ok(_))));
        if replaces_old_request || !is_new_feed && feed_list.is_followed_by_other_device(context, &feed)? {
            record_unknown_request(context.get_store_mut(), &feed);
        }
        // The entry also tells the person's other devices that a refusal of their requests must not unfollow the feed.
        feed_list.write_follow(context, now, feed)?;
        record_request_key(context.get_store_mut(), &feed, ticket.derive_request_key().public_key());
        self.attempts.insert(feed, Attempt::new(&ticket));
        // One cancellation covers all requests with the same reply key.
        let reply_key = repeated.map_or(SecretKey::from_bytes(context.rng.random()), |join| join.reply_key.clone());
        let join = Join { ticket, reply_key, is_new_feed, had_role, is_follow_confirmed: false, outcome: None };
        JOINS.put(context.get_store_mut(), feed.as_bytes(), &join);
        self.joins.insert(feed, join);
        self.has_changed = true;
        context.record_change();
        Ok(())
    }

    /// Ends the join of `feed` if it is pending.
    pub fn cancel_join(&mut self, context: &mut Context, feed: TangleId) {
        if self.attempts.contains_key(&feed) {
            self.cancellations.cancel_request(context, &self.joins[&feed]);
            self.set_outcome(context, feed, Err(JoinRefusal::Cancelled));
        }
    }

    /// Forgets the join of `feed` if it has ended. Returns whether it had.
    pub fn dismiss_join(&mut self, context: &mut Context, feed: TangleId) -> bool {
        let has_ended = !self.attempts.contains_key(&feed) && self.joins.remove(&feed).is_some();
        if has_ended {
            JOINS.delete(context.get_store_mut(), feed.as_bytes());
            context.record_change();
        }
        has_ended
    }

    /// Notes that the role of a refused join may have arrived after all.
    pub fn handle_control_posts(&mut self, context: &mut Context, feed: TangleId) -> Result<()> {
        if self.find_role_after_refusal(context, feed)?.is_some() {
            self.granted_feeds.insert(feed);
        }
        Ok(())
    }

    fn find_role_after_refusal(&self, context: &mut Context, feed: TangleId) -> Result<Option<Role>> {
        let Some(join) = self.joins.get(&feed).filter(|join| matches!(join.outcome, Some(Err(_)))) else {
            return Ok(None);
        };
        Ok(context.find_role(feed)?.filter(|role| *role >= join.ticket.offer.role))
    }

    pub fn handle_message(&mut self, context: &Context, mailbox: &MailboxId, message: &[u8]) {
        for (feed, attempt) in &mut self.attempts {
            let Join { ticket, reply_key, .. } = &self.joins[feed];
            let key = [reply_key, &attempt.notice_key].into_iter().find(|key| key.public_key().0 == *mailbox);
            let compute_tag = || NoticeSecret::from_ticket(ticket).compute_identity_tag(&context.identity.id);
            let is_notice = || *mailbox != reply_key.public_key().0;
            match key.and_then(|key| Answer::open_message(&ticket.answer_key, key, message)) {
                None => {}
                Some(Answer::Refused { exempt, .. }) if exempt.contains(&compute_tag()) => {}
                // A notice from the other side of a partition lacks a returning person's exemption, so only an answer refuses them.
                Some(Answer::Refused { reason: JoinRefusal::UsedUp, .. }) if is_notice() => {
                    attempt.has_used_up_notice =
                        USED_INVITES.get(context.get_store(), feed.as_bytes()) != Some(ticket.answer_key);
                }
                Some(Answer::Outdated { departures }) => attempt.add_departures(departures),
                answer => (attempt.answer, attempt.has_used_up_notice) = (answer, false),
            }
        }
    }

    pub fn flush(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        connectivity: &Connectivity,
        feed_list: &mut FeedList,
    ) {
        self.next_timeout = None;
        let is_decided = |feed: &TangleId| connectivity.subscriptions.is_synced(feed) && !feed_list.is_left(feed);
        for feed in Vec::from_iter(self.granted_feeds.extract_if(.., is_decided)) {
            let result = Store::try_step(context, |context| self.find_role_after_refusal(context, feed));
            self.granted_feeds.extend(result.is_none().then_some(feed));
            if let Some(role) = result.and_then(|result| log_failure("read a role", result)).flatten() {
                self.set_outcome(context, feed, Ok(role));
            }
        }
        for feed in Vec::from_iter(self.attempts.keys().copied()) {
            let (Some(join), Some(attempt)) = (self.joins.get_mut(&feed), self.attempts.get_mut(&feed)) else {
                continue;
            };
            if attempt.repeat_timer.take_due(now) {
                attempt.informed_connections.clear();
                let addresses = join.ticket.offer.rendezvous.addresses.iter();
                self.addresses.extend(addresses.map(|address| (address.clone(), attempt.repeat_timer.due_time)));
            }
            let advance = |context: &mut Context| {
                context.find_role(feed)?;
                let outcome = attempt.advance_join(context, now, io, connectivity, feed_list, join)?;
                let needs_unfollow = matches!(outcome, Some(Err(_)))
                    && join.is_new_feed
                    && feed_list.is_followed(&feed)
                    && context.find_role(feed)?.is_none()
                    && !feed_list.is_followed_by_other_device(context, &feed)?;
                Ok(outcome.map(|outcome| (outcome, needs_unfollow)))
            };
            // The flush after the load repeats a parked step.
            let result = Store::try_step(context, advance).unwrap_or(Ok(None));
            let Some((outcome, needs_unfollow)) = log_failure("continue a request to join", result).flatten() else {
                let remaining_ms =
                    join.ticket.offer.rendezvous.expires_ms.saturating_sub(context.clock.get_time_ms(now));
                let expiry_time = (remaining_ms > 0).then(|| now.monotonic + Duration::from_millis(remaining_ms));
                self.next_timeout =
                    [self.next_timeout, expiry_time, Some(attempt.repeat_timer.due_time)].into_iter().flatten().min();
                continue;
            };
            if needs_unfollow {
                log_failure("stop following a feed", feed_list.unfollow(context, now, feed));
            }
            // A device of an earlier release unfollows `feed` when its own request is refused, so only leaving cancels this one.
            if outcome == Err(JoinRefusal::Cancelled) && feed_list.is_left(&feed) {
                self.cancellations.cancel_request(context, join);
            }
            self.set_outcome(context, feed, outcome);
        }
        self.cancellations.flush(context, now, io, connectivity);
    }

    fn set_outcome(&mut self, context: &mut Context, feed: TangleId, outcome: Result<Role, JoinRefusal>) {
        if let Some(join) = self.joins.get_mut(&feed) {
            join.outcome = Some(outcome);
            if outcome.is_ok() && !join.had_role {
                USED_INVITES.put(context.get_store_mut(), feed.as_bytes(), &join.ticket.answer_key);
                UNKNOWN_REQUESTS.delete(context.get_store_mut(), feed.as_bytes());
            }
            if outcome == Err(JoinRefusal::Cancelled) {
                self.cancelled_requests.push((feed, join.ticket.offer.rendezvous.expires_ms));
            }
            JOINS.put(context.get_store_mut(), feed.as_bytes(), join);
            self.attempts.remove(&feed);
            self.has_changed = true;
            context.record_change();
        }
    }
}

impl Attempt {
    fn add_departures(&mut self, departures: Vec<PostId>) {
        if departures.iter().any(|post| !self.departures.contains(post)) {
            self.departures.extend(departures);
            self.informed_connections.clear();
        }
    }

    /// Returns the outcome if there is one, and otherwise sends the request where it is due.
    fn advance_join(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        connectivity: &Connectivity,
        feed_list: &mut FeedList,
        join: &mut Join,
    ) -> Result<Option<Result<Role, JoinRefusal>>> {
        let (feed, identity) = (join.ticket.offer.feed, context.identity.id);
        if !context.identity.is_live_device() {
            return Ok(Some(Err(JoinRefusal::KeyNotAllowed)));
        }
        let is_list_caught_up = feed_list.lists.iter().all(|list| connectivity.is_caught_up(list));
        if !join.is_follow_confirmed {
            feed_list.follow(context, now, feed)?;
            if feed_list.lists.iter().all(|list| connectivity.has_source(list)) {
                join.is_follow_confirmed = true;
                JOINS.put(context.get_store_mut(), feed.as_bytes(), join);
            }
        } else if !feed_list.is_followed(&feed) {
            return Ok(Some(Err(JoinRefusal::Cancelled)));
        }
        if feed_list.is_followed_by_other_device(context, &feed)? {
            record_unknown_request(context.get_store_mut(), &feed);
        }
        if let Some(outcome) = self.find_outcome(context, now, connectivity, join)? {
            return Ok(Some(outcome));
        }
        // Another device of the person may have been admitted, and have left again.
        if is_list_caught_up {
            let read = |graph: &Graph| (list_departures(graph, &identity), graph.list_role_changes(&identity).len());
            let (departures, role_change_count) = context.get_store_mut().read_graph(&feed, read)?;
            self.add_departures(departures);
            // An admin may have dropped the request because of a role that has ended since.
            if std::mem::replace(&mut self.role_change_count, role_change_count) != role_change_count
                && context.find_role(feed)? < Some(join.ticket.offer.role)
            {
                self.informed_connections.clear();
            }
            self.send_request(context, io, connectivity, join);
        }
        Ok(None)
    }

    fn find_outcome(
        &mut self,
        context: &mut Context,
        now: Time,
        connectivity: &Connectivity,
        join: &Join,
    ) -> Result<Option<Result<Role, JoinRefusal>>> {
        let offer = &join.ticket.offer;
        let Connectivity { gateway, subscriptions, .. } = connectivity;
        // A part of the feed, or a stale copy, may have an old grant without the revocation that followed it.
        let is_role_reliable = subscriptions.is_current(&offer.feed)
            || subscriptions.is_synced(&offer.feed) && self.has_synced_without_role
            || self.answer == Some(Answer::Accepted) && !gateway.is_relay_expected()
            || !join.had_role && gateway.network.is_none();
        match context.find_role(offer.feed)?.filter(|role| *role >= offer.role) {
            Some(role) if is_role_reliable => return Ok(Some(Ok(role))),
            Some(_) => {}
            None => self.has_synced_without_role |= subscriptions.is_current(&offer.feed),
        }
        // A relay refuses the channel of a feed that the person may not read.
        if !connectivity.is_caught_up(&offer.feed) && connectivity.subscriptions.get_refusal(&offer.feed).is_none() {
            return Ok(None);
        }
        if let Some(Answer::Refused { reason, .. }) = self.answer {
            return Ok(Some(Err(reason)));
        }
        if self.has_used_up_notice {
            // The person may have used the invite on another device.
            let (identity, request_keys) = (context.identity.id, [join.ticket.derive_request_key().public_key()]);
            let has_used_invite = context.get_store_mut().read_uncommitted_graph(&offer.feed, |graph| {
                let mut posts =
                    graph.list_role_changes(&identity).into_iter().filter_map(|index| graph.get_control_post(index));
                posts.any(|post| is_grant_for_request(graph, post, &request_keys))
            })?;
            if !has_used_invite {
                return Ok(Some(Err(JoinRefusal::UsedUp)));
            }
            self.has_used_up_notice = false;
        }
        // The grant may have been signed in time, and be waiting at a relay.
        if offer.rendezvous.network.is_some() && !connectivity.gateway.is_connected() {
            return Ok(None);
        }
        let is_timed_out = now.monotonic >= *self.start_time.get_or_insert(now.monotonic) + UNCONFIRMED_EXPIRY_TIMEOUT;
        let is_expired = context.clock.has_passed(now, offer.rendezvous.expires_ms)
            || is_timed_out && context.clock.get_time_ms(now) >= offer.rendezvous.expires_ms;
        Ok(is_expired.then_some(Err(JoinRefusal::Expired)))
    }

    fn send_request(&mut self, context: &Context, io: &mut dyn Io, connectivity: &Connectivity, join: &Join) {
        let gateway = connectivity.gateway.get_trusted_connection();
        let connections: Vec<_> =
            connectivity.iterate_connections().filter(|id| self.informed_connections.insert(*id)).collect();
        if connections.is_empty() {
            return;
        }
        let excerpt = &context.identity.encoded_log;
        let is_too_large = excerpt.len() > MAX_RELAYED_EXCERPT_BYTES && gateway.is_some();
        let proof = is_too_large.then(|| crate::contact::encode_key_proof(&context.identity.log, &context.key));
        let request = JoinRequest {
            feed: join.ticket.offer.feed,
            key: context.key,
            identity_excerpt: proof.unwrap_or_else(|| excerpt.clone()),
            identity_post_count: context.identity.log.len(),
            departures: self.departures.iter().copied().collect(),
            reply_key: join.reply_key.public_key(),
        };
        if let Some(message) = request.seal_message(&join.ticket, &context.secret_key) {
            let message = ControlMessage::MailboxPut { mailbox: join.ticket.answer_key.0, message };
            connections.into_iter().for_each(|connection| send_control_message(io, connection, &message));
        }
    }
}
