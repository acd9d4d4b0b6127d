//! Carries out the plan of each feed that the person is joining or has left.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use tangle_core::{KeyLevel, PublicKey, SecretKey, TangleId};
use tangle_store::{BarrierId, Store};
use tangle_sync::{ConnectionId, ControlMessage, Io, MailboxId, Time, send_control_message};

use super::Connectivity;
use super::attempt::{Attempt, JOINS, Join};
use super::facts::read_facts;
use super::mailbox::RepeatTimer;
use super::message::{Answer, seal_cancellation};
use super::plan::{Plan, Request, SyncState, plan_feed};
use super::ticket::FeedTicket;
use crate::error::log_failure;
use crate::node::Context;
use crate::node::feed_list::{FeedList, IntentId, IntentKind, Record};
use crate::node::subscriptions::Subscriptions;
use crate::{JoinRefusal, JoinState, JoinStatus, Result};

/// The `manage` devices give up a role in turn, this far apart. A second departure could cancel a later grant.
const DEPARTURE_STEP: Duration = Duration::from_secs(1);
const MAX_DEPARTURE_RANK: usize = 4;

/// What a feed's last plan left to do.
#[derive(Default)]
struct Tasks {
    needs_sync: bool,
    /// By leave: the mailbox and the message.
    cancellations: BTreeMap<IntentId, (MailboxId, Bytes)>,
    /// By reply mailbox: the leave, the answer key and the reply key.
    watches: BTreeMap<MailboxId, (IntentId, PublicKey, SecretKey)>,
    /// When it is this device's turn to give up the role.
    departure_time: Option<Duration>,
}

#[derive(Default)]
pub(in crate::node) struct Joins {
    attempts: BTreeMap<TangleId, Attempt>,
    tasks: BTreeMap<TangleId, Tasks>,
    /// The feeds that the next flush plans.
    active_feeds: BTreeSet<TangleId>,
    accepted_leaves: BTreeSet<IntentId>,
    /// The commit of the latest join or leave. A message from before it could outlive its record in a crash.
    barrier: Option<BarrierId>,
    cancellation_timer: RepeatTimer,
    /// The connections that have got the cancellations in this interval.
    informed_connections: BTreeSet<ConnectionId>,
    next_timeout: Option<Duration>,
    /// The feeds for which [`needs_feed`](Self::needs_feed) may have changed.
    changed_feeds: BTreeSet<TangleId>,
    /// Whether the mailboxes to watch have changed.
    pub(super) has_changed: bool,
    /// The inviters' addresses that the node should connect to.
    pub(super) addresses: Vec<(String, Duration)>,
}

impl Joins {
    pub(super) fn load(store: &Store) -> Self {
        let joins = JOINS.list(store).into_iter();
        let attempts = BTreeMap::from_iter(joins.map(|(_, join)| (join.ticket.offer.feed, Attempt::new(join))));
        Self { active_feeds: attempts.keys().copied().collect(), attempts, has_changed: true, ..Self::default() }
    }

    pub(super) fn get_next_timeout(&self) -> Option<Duration> {
        self.next_timeout
    }

    /// Tells whether the device must sync `feed`, and keep it, although it may not be followed.
    pub fn needs_feed(&self, feed: &TangleId) -> bool {
        self.tasks.get(feed).is_some_and(|tasks| tasks.needs_sync)
    }

    /// Tells whether the device has yet to fetch an unfollowed feed, or to give up a role that it has found there.
    pub(super) fn is_checking_feeds(&self, subscriptions: &Subscriptions) -> bool {
        self.tasks.iter().any(|(feed, tasks)| {
            tasks.departure_time.is_some()
                || tasks.needs_sync && !subscriptions.is_synced(feed) && subscriptions.get_refusal(feed).is_none()
        })
    }

    pub fn poll_changed_feed(&mut self) -> Option<TangleId> {
        self.changed_feeds.pop_first()
    }

    /// Plans `feed` in the next flush, after a change of its roles or of its entry in the feed list.
    pub(super) fn schedule_feed(&mut self, feed: TangleId) {
        self.active_feeds.insert(feed);
    }

    pub(super) fn repeat_requests(&mut self) {
        self.attempts.values_mut().for_each(|attempt| attempt.repeat_timer = RepeatTimer::default());
        self.cancellation_timer = RepeatTimer::default();
    }

    pub(super) fn iterate_feeds(&self) -> impl Iterator<Item = &TangleId> {
        self.attempts.keys()
    }

    pub(super) fn get_status(&self, feed: &TangleId) -> Option<JoinStatus> {
        let Attempt { join, state, .. } = self.attempts.get(feed)?;
        Some(JoinStatus {
            feed: *feed,
            feed_name: join.ticket.offer.feed_name.clone(),
            state: *state,
            is_downloading: false,
            relay_error: None,
            relay_refusal: None,
        })
    }

    pub(super) fn iterate_mailboxes(&self) -> impl Iterator<Item = MailboxId> {
        let pending = self.attempts.values().filter(|attempt| !attempt.has_ended());
        pending
            .flat_map(Attempt::list_mailboxes)
            .chain(self.tasks.values().flat_map(|tasks| tasks.watches.keys().copied()))
    }

    /// Follows the feed, and replaces this device's earlier join of it. The request of that one stays valid.
    pub(super) fn start_join(
        &mut self,
        context: &mut Context,
        now: Time,
        feed_list: &mut FeedList,
        ticket: FeedTicket,
    ) -> Result<()> {
        let feed = ticket.offer.feed;
        let had_role = context.find_role(feed)? >= Some(ticket.offer.role);
        feed_list.write_follow(context, now, feed)?;
        let is_cancelled = |request: &Request| {
            let mut kinds = feed_list.intents.iterate_feed(feed).map(|(_, intent)| &intent.kind);
            kinds.any(
                |kind| matches!(kind, IntentKind::Cancellation(other) if other.compute_id() == request.compute_id()),
            )
        };
        let repeated = self.attempts.get(&feed).filter(|attempt| {
            !attempt.has_ended()
                && attempt.join.ticket.answer_key == ticket.answer_key
                && !is_cancelled(&attempt.request)
        });
        let reply_key = repeated.map(|attempt| attempt.join.reply_key.clone());
        let is_new_request = reply_key.is_none();
        let reply_key = reply_key.unwrap_or_else(|| SecretKey::from_bytes(context.rng.random()));
        let attempt = Attempt::new(Join { ticket, reply_key, had_role, is_follow_confirmed: false, outcome: None });
        if is_new_request {
            feed_list.add_record(context, now, feed, Record::Join(attempt.request.clone().into()));
        }
        JOINS.put(context.get_store_mut(), feed.as_bytes(), &attempt.join);
        self.attempts.insert(feed, attempt);
        self.handle_command(context, feed);
        Ok(())
    }

    /// Cancels the person's requests for `feed`, which this device's user has left or unfollowed.
    /// `may_lack_grant` tells whether it was left without being current.
    pub fn record_leave(
        &mut self,
        context: &mut Context,
        now: Time,
        feed_list: &mut FeedList,
        feed: TangleId,
        may_lack_grant: bool,
    ) {
        let observed_requests = list_requests(feed_list, feed, |_| true);
        let nonce =
            (may_lack_grant && context.identity.get_level() == Some(KeyLevel::Manage)).then(|| context.rng.random());
        if !observed_requests.is_empty() || nonce.is_some() {
            feed_list.add_record(context, now, feed, Record::Leave { observed_requests, nonce });
        }
        if self.attempts.get(&feed).is_some_and(|attempt| !attempt.has_ended()) {
            self.set_state(context, feed, JoinState::Refused { reason: JoinRefusal::Cancelled });
        }
        self.handle_command(context, feed);
    }

    /// Forgets the join of `feed` unless it is pending. Returns whether it has.
    pub(super) fn dismiss_join(&mut self, context: &mut Context, feed: TangleId) -> bool {
        let is_dismissed = self.attempts.get(&feed).is_some_and(|attempt| attempt.state != JoinState::Pending);
        if is_dismissed {
            self.attempts.remove(&feed);
            JOINS.delete(context.get_store_mut(), feed.as_bytes());
            self.handle_command(context, feed);
        }
        is_dismissed
    }

    pub(super) fn handle_message(&mut self, context: &Context, mailbox: &MailboxId, message: &[u8]) {
        let pending = self.attempts.values_mut().filter(|attempt| !attempt.has_ended());
        pending.for_each(|attempt| attempt.handle_message(context, mailbox, message));
        for (feed, tasks) in &self.tasks {
            if let Some((leave, answer_key, reply_key)) = tasks.watches.get(mailbox)
                && Answer::open_message(answer_key, reply_key, message) == Some(Answer::Accepted)
            {
                self.accepted_leaves.insert(*leave);
                self.active_feeds.insert(*feed);
            }
        }
    }

    pub(super) fn flush(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        connectivity: &Connectivity,
        feed_list: &mut FeedList,
    ) {
        self.next_timeout = None;
        self.active_feeds.append(&mut feed_list.intents.changed_feeds);
        for feed in std::mem::take(&mut self.active_feeds) {
            // The flush after the load repeats a parked step.
            let result =
                Store::try_step(context, |context| self.advance_feed(context, now, io, connectivity, feed_list, feed));
            if result.and_then(|result| log_failure("continue to join or leave a feed", result)) != Some(false) {
                self.active_feeds.insert(feed);
            }
        }
        self.send_cancellations(context, now, io, connectivity);
    }

    /// Returns whether the feed's plan may change without a call of [`schedule_feed`](Self::schedule_feed).
    fn advance_feed(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        connectivity: &Connectivity,
        feed_list: &mut FeedList,
        feed: TangleId,
    ) -> Result<bool> {
        self.confirm_follow(context, now, connectivity, feed_list, feed)?;
        let attempt = self.attempts.get_mut(&feed).filter(|attempt| !matches!(attempt.state, JoinState::Joined { .. }));
        let facts = read_facts(context, now, connectivity, (feed_list, feed), attempt, &self.accepted_leaves)?;
        let plan = plan_feed(&facts);
        let mut departure_time = None;
        if plan.gives_up_role {
            let previous_time = self.tasks.get(&feed).and_then(|tasks| tasks.departure_time);
            let time = previous_time.unwrap_or_else(|| now.monotonic + get_departure_delay(context, feed_list, feed));
            if time <= now.monotonic {
                let identity = context.identity.id;
                context.sign_posts(now, feed, None, |composer, graph| composer.compose_removals(graph, &[identity]))?;
            } else {
                departure_time = Some(time);
                self.schedule_flush(time);
            }
        }
        if !plan.requests_to_cancel.is_empty() {
            let observed_requests = list_requests(feed_list, feed, |id| plan.requests_to_cancel.contains(id));
            feed_list.add_record(context, now, feed, Record::Leave { observed_requests, nonce: None });
            self.handle_command(context, feed);
        }
        self.set_tasks(context, feed_list, feed, &plan, departure_time);
        if !plan.closures.is_empty() && departure_time.is_none() {
            feed_list.add_record(context, now, feed, Record::Close(plan.closures));
        }
        if let Some(state) = plan.state {
            self.set_state(context, feed, state);
        }
        let is_pending = self.repeat_request(context, now, io, connectivity, feed_list, feed)?;
        // A refused join reports a role once the feed is current.
        let has_unreliable_role = facts.sync < SyncState::Current
            && facts
                .attempt
                .is_some_and(|attempt| facts.grants.iter().any(|grant| grant.is_live && grant.role >= attempt.role))
            && feed_list.is_followed(&feed);
        let has_tasks = self.tasks.get(&feed).is_some_and(|tasks| tasks.needs_sync || !tasks.cancellations.is_empty());
        Ok(is_pending || has_unreliable_role || has_tasks)
    }

    /// Follows the feed of a pending join again if an earlier unfollow, which the device lacked, has overridden that.
    fn confirm_follow(
        &mut self,
        context: &mut Context,
        now: Time,
        connectivity: &Connectivity,
        feed_list: &mut FeedList,
        feed: TangleId,
    ) -> Result<()> {
        if let Some(Attempt { join: join @ Join { is_follow_confirmed: false, outcome: None, .. }, .. }) =
            self.attempts.get_mut(&feed)
            && context.identity.is_live_device()
        {
            feed_list.follow(context, now, feed)?;
            if feed_list.lists.iter().all(|list| connectivity.has_source(list)) {
                join.is_follow_confirmed = true;
                JOINS.put(context.get_store_mut(), feed.as_bytes(), join);
            }
        }
        Ok(())
    }

    /// Sends the request for `feed` where it is due. Returns whether there is one.
    fn repeat_request(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        connectivity: &Connectivity,
        feed_list: &FeedList,
        feed: TangleId,
    ) -> Result<bool> {
        let is_committed = self.is_committed(context);
        let Some(attempt) = self.attempts.get_mut(&feed).filter(|attempt| !attempt.has_ended()) else {
            return Ok(false);
        };
        if attempt.start_due_interval(now) {
            let addresses = attempt.join.ticket.offer.rendezvous.addresses.iter();
            self.addresses.extend(addresses.map(|address| (address.clone(), attempt.repeat_timer.due_time)));
        }
        // Another device of the person may have been admitted, and have left again.
        if is_committed && feed_list.lists.iter().all(|list| connectivity.is_caught_up(list)) {
            attempt.send_request(context, io, connectivity)?;
        }
        let (repeat_time, expires_ms) = (attempt.repeat_timer.due_time, attempt.request.expires_ms);
        self.schedule_flush(repeat_time);
        if let Some(remaining_ms @ 1..) = expires_ms.checked_sub(context.clock.get_time_ms(now)) {
            self.schedule_flush(now.monotonic + Duration::from_millis(remaining_ms));
        }
        Ok(true)
    }

    fn send_cancellations(&mut self, context: &Context, now: Time, io: &mut dyn Io, connectivity: &Connectivity) {
        if self.tasks.values().all(|tasks| tasks.cancellations.is_empty()) || !self.is_committed(context) {
            return;
        }
        if self.cancellation_timer.take_due(now) {
            self.informed_connections.clear();
        }
        self.schedule_flush(self.cancellation_timer.due_time);
        for connection in connectivity.iterate_connections().filter(|id| self.informed_connections.insert(*id)) {
            for (mailbox, message) in self.tasks.values().flat_map(|tasks| tasks.cancellations.values()).cloned() {
                send_control_message(io, connection, &ControlMessage::MailboxPut { mailbox, message });
            }
        }
    }

    fn set_tasks(
        &mut self,
        context: &mut Context,
        feed_list: &FeedList,
        feed: TangleId,
        plan: &Plan,
        departure_time: Option<Duration>,
    ) {
        let mut previous = self.tasks.remove(&feed).unwrap_or_default();
        let mut tasks =
            Tasks { needs_sync: plan.needs_sync || departure_time.is_some(), departure_time, ..Tasks::default() };
        for (id, intent) in feed_list.intents.iterate_feed(feed) {
            let IntentKind::Cancellation(Request { keys: Some((answer_key, reply_key)), .. }) = &intent.kind else {
                continue;
            };
            if plan.cancellations_to_send.contains(&id) {
                let cancellation = previous.cancellations.remove(&id).or_else(|| {
                    let message = seal_cancellation(answer_key, reply_key)?;
                    self.cancellation_timer = RepeatTimer::default();
                    Some((answer_key.0, message))
                });
                tasks.cancellations.extend(cancellation.map(|cancellation| (id, cancellation)));
            }
            if plan.replies_to_watch.contains(&id) {
                tasks.watches.insert(reply_key.public_key().0, (id, *answer_key, reply_key.clone()));
            }
        }
        self.has_changed |= !tasks.watches.keys().eq(previous.watches.keys());
        if tasks.needs_sync != previous.needs_sync {
            self.changed_feeds.insert(feed);
            context.record_change();
        }
        if tasks.needs_sync || !tasks.cancellations.is_empty() || !tasks.watches.is_empty() {
            self.tasks.insert(feed, tasks);
        }
    }

    fn set_state(&mut self, context: &mut Context, feed: TangleId, state: JoinState) {
        let Some(attempt) = self.attempts.get_mut(&feed).filter(|attempt| attempt.state != state) else { return };
        attempt.state = state;
        attempt.join.outcome = match state {
            JoinState::Pending | JoinState::Refused { reason: JoinRefusal::Unavailable } => None,
            JoinState::Joined { role } => Some(Ok(role)),
            JoinState::Refused { reason } => Some(Err(reason)),
        };
        JOINS.put(context.get_store_mut(), feed.as_bytes(), &attempt.join);
        self.has_changed = true;
        context.record_change();
    }

    fn handle_command(&mut self, context: &mut Context, feed: TangleId) {
        self.barrier = Some(context.request_barrier());
        self.active_feeds.insert(feed);
        self.has_changed = true;
        context.record_change();
    }

    fn is_committed(&self, context: &Context) -> bool {
        self.barrier.is_none_or(|barrier| context.is_barrier_reached(barrier))
    }

    fn schedule_flush(&mut self, time: Duration) {
        self.next_timeout = Some(self.next_timeout.map_or(time, |other| other.min(time)));
    }
}

/// Lists the person's open requests for `feed` whose IDs pass `is_selected`.
fn list_requests(feed_list: &FeedList, feed: TangleId, is_selected: impl Fn(&IntentId) -> bool) -> Vec<Request> {
    let intents = feed_list.intents.iterate_feed(feed).filter(|(id, _)| is_selected(id));
    intents
        .filter_map(
            |(_, intent)| if let IntentKind::Join(request) = &intent.kind { Some(request.clone()) } else { None },
        )
        .collect()
}

/// A device on which the person has left `feed` goes first, and the others follow in the order of their keys.
fn get_departure_delay(context: &Context, feed_list: &FeedList, feed: TangleId) -> Duration {
    let mut intents = feed_list.intents.iterate_feed(feed).map(|(_, intent)| intent);
    if intents.any(|intent| intent.signer == context.key && !matches!(intent.kind, IntentKind::Join(_))) {
        return Duration::ZERO;
    }
    let keys = context.identity.log.list_keys(&context.identity.id).into_iter();
    let rank = keys
        .filter(|info| info.level == KeyLevel::Manage && info.revoked_by.is_none() && info.key < context.key)
        .count();
    DEPARTURE_STEP * (1 + rank).min(MAX_DEPARTURE_RANK) as u32
}
