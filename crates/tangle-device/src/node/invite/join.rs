//! Carries out the plan of each feed that the person is joining or has left.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use tangle_core::{KeyLevel, PostId, SecretKey, TangleId};
use tangle_store::{BarrierId, Store};
use tangle_sync::{Io, MailboxId, Time};

use super::Connectivity;
use super::attempt::{Attempt, JOINS, Join};
use super::facts::read_facts;
use super::leaves::Leaves;
use super::mailbox::RepeatTimer;
use super::plan::{Request, SyncState, plan_feed};
use super::ticket::FeedTicket;
use crate::error::log_failure;
use crate::node::Context;
use crate::node::feed_list::{FeedList, IntentId, IntentKind, Record};
use crate::{JoinRefusal, JoinState, JoinStatus, Result};

#[derive(Default)]
pub(in crate::node) struct Joins {
    attempts: BTreeMap<TangleId, Attempt>,
    pub leaves: Leaves,
    /// The feeds that the next flush plans.
    active_feeds: BTreeSet<TangleId>,
    /// The commit of the latest join or leave. A message from before it could outlive its record in a crash.
    barrier: Option<BarrierId>,
    next_timeout: Option<Duration>,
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

    /// Plans `feed` in the next flush, after a change of its roles or of its entry in the feed list.
    pub(super) fn schedule_feed(&mut self, feed: TangleId) {
        self.active_feeds.insert(feed);
    }

    pub(super) fn repeat_requests(&mut self) {
        self.attempts.values_mut().for_each(|attempt| attempt.repeat_timer = RepeatTimer::default());
        self.leaves.repeat_cancellations();
    }

    pub(super) fn iterate_feeds(&self) -> impl Iterator<Item = &TangleId> {
        self.attempts.keys()
    }

    pub(super) fn get_status(&self, feed: &TangleId) -> Option<JoinStatus> {
        let Attempt { join, state, awaits_approval, .. } = self.attempts.get(feed)?;
        Some(JoinStatus {
            feed: *feed,
            feed_name: join.ticket.offer.feed_name.clone(),
            state: *state,
            is_downloading: false,
            awaits_approval: *awaits_approval && *state == JoinState::Pending,
            relay_error: None,
            relay_refusal: None,
        })
    }

    pub(super) fn iterate_mailboxes(&self) -> impl Iterator<Item = MailboxId> {
        let pending = self.attempts.values().filter(|attempt| !attempt.has_ended());
        pending.flat_map(Attempt::list_mailboxes).chain(self.leaves.iterate_mailboxes())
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
        self.active_feeds.extend(self.leaves.handle_message(mailbox, message));
    }

    /// Takes a home's answer to a `GrantsRequest`.
    pub fn handle_grants(&mut self, context: &Context, feed: TangleId, grants: Vec<PostId>) {
        if self.leaves.grant_lookups.handle_grants(context.get_store(), feed, grants) {
            self.active_feeds.insert(feed);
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
            // Each part may sign posts, so each is a step. The flush after the load repeats a parked one.
            let confirm = |context: &mut _| self.confirm_follow(context, now, connectivity, feed_list, feed);
            let is_idle = try_action(context, confirm).is_some() && {
                let has_tasks =
                    try_action(context, |context| self.advance_feed(context, now, connectivity, feed_list, feed));
                let repeat = |context: &mut _| self.repeat_request(context, now, io, connectivity, feed_list, feed);
                has_tasks.and_then(|has_tasks| Some(try_action(context, repeat)? || has_tasks)) == Some(false)
            };
            if !is_idle {
                self.active_feeds.insert(feed);
            }
        }
        let time = self.is_committed(context).then(|| self.leaves.send_cancellations(now, io, connectivity));
        let gateway = connectivity.gateway.get_trusted_connection();
        let lookup_time = self.leaves.grant_lookups.send_requests(now, io, gateway);
        time.flatten().into_iter().chain(lookup_time).for_each(|time| self.schedule_flush(time));
    }

    /// Returns whether the feed's plan may change without a call of [`schedule_feed`](Self::schedule_feed).
    fn advance_feed(
        &mut self,
        context: &mut Context,
        now: Time,
        connectivity: &Connectivity,
        feed_list: &mut FeedList,
        feed: TangleId,
    ) -> Result<bool> {
        let attempt = self.attempts.get_mut(&feed).filter(|attempt| !matches!(attempt.state, JoinState::Joined { .. }));
        let facts = read_facts(context, now, connectivity, (feed_list, feed), attempt, &self.leaves)?;
        let plan = plan_feed(&facts);
        let departure_time = plan.gives_up_role.then(|| self.leaves.get_departure_time(context, now, feed_list, feed));
        let departure_time = departure_time.filter(|time| *time > now.monotonic);
        if let Some(time) = departure_time {
            self.schedule_flush(time);
        } else if plan.gives_up_role {
            let identity = context.identity.id;
            context.sign_posts(now, feed, None, |composer, graph| composer.compose_removals(graph, &[identity]))?;
        }
        if !plan.requests_to_cancel.is_empty() {
            let observed_requests = list_requests(feed_list, feed, |id| plan.requests_to_cancel.contains(id));
            feed_list.add_record(context, now, feed, Record::Leave { observed_requests, nonce: None });
            self.handle_command(context, feed);
        }
        if plan.is_checked && departure_time.is_none() && self.leaves.grant_lookups.has_unchecked_grants(&feed) {
            self.leaves.grant_lookups.finish_check(context.get_store_mut(), feed)?;
            // The next plan ends the sync.
            self.schedule_flush(now.monotonic);
        }
        self.has_changed |= self.leaves.set_tasks(context, feed_list, feed, &plan, departure_time);
        if !plan.closures.is_empty() && departure_time.is_none() {
            feed_list.add_record(context, now, feed, Record::Close(plan.closures));
        }
        if let Some(state) = plan.state {
            self.set_state(context, feed, state);
        }
        // A refused join reports a role once the feed is current.
        let has_unreliable_role = facts.sync < SyncState::Current
            && facts
                .attempt
                .is_some_and(|attempt| facts.grants.iter().any(|grant| grant.is_live && grant.role >= attempt.role))
            && feed_list.is_followed(&feed);
        // A granted request is settled once the lists are current and, if it is another device's, once it has expired.
        let has_granted_request = feed_list.is_followed(&feed)
            && facts.joins.iter().any(|join| facts.grants.iter().any(|grant| grant.names_request(&join.request)));
        Ok(has_unreliable_role
            || has_granted_request
            || plan.needs_sync
            || departure_time.is_some()
            || !plan.cancellations_to_send.is_empty())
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
            attempt.send_request(context, now, io, connectivity)?;
        }
        let (repeat_time, expires_ms) = (attempt.repeat_timer.due_time, attempt.request.expires_ms);
        self.schedule_flush(repeat_time);
        if let Some(remaining_ms @ 1..) = expires_ms.checked_sub(context.clock.get_time_ms(now)) {
            self.schedule_flush(now.monotonic + Duration::from_millis(remaining_ms));
        }
        Ok(true)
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

/// Runs `action` as a step. Returns `None` if it was parked or has failed.
fn try_action<T>(context: &mut Context, action: impl FnOnce(&mut Context) -> Result<T>) -> Option<T> {
    log_failure("continue to join or leave a feed", Store::try_step(context, action)?)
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
