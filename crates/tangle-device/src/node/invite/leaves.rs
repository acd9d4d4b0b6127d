//! What the plans leave to do for cancelled requests and left feeds: messages to repeat, and feeds and mailboxes to watch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tangle_core::{KeyLevel, PublicKey, SecretKey, TangleId};
use tangle_sync::{ConnectionId, ControlMessage, Io, MailboxId, Time, send_control_message};

use super::Connectivity;
use super::grant_lookups::GrantLookups;
use super::mailbox::RepeatTimer;
use super::message::{Answer, seal_cancellation};
use super::plan::{Plan, Request};
use crate::node::Context;
use crate::node::feed_list::{FeedList, IntentId, IntentKind};
use crate::node::subscriptions::Subscriptions;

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
pub(in crate::node) struct Leaves {
    tasks: BTreeMap<TangleId, Tasks>,
    /// The leaves whose requests an admin has written that it granted.
    accepted_leaves: BTreeSet<IntentId>,
    pub(super) grant_lookups: GrantLookups,
    repeat_timer: RepeatTimer,
    /// The connections that have got the cancellations in this interval.
    informed_connections: BTreeSet<ConnectionId>,
    /// The feeds for which [`needs_feed`](Self::needs_feed) may have changed.
    changed_feeds: BTreeSet<TangleId>,
}

impl Leaves {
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

    /// Tells whether an admin or a home of `feed` has reported a grant that may answer the request of `leave`.
    pub(super) fn has_reported_grant(&self, feed: &TangleId, leave: &IntentId) -> bool {
        self.accepted_leaves.contains(leave) || self.grant_lookups.has_unchecked_grants(feed)
    }

    pub fn poll_changed_feed(&mut self) -> Option<TangleId> {
        self.changed_feeds.pop_first()
    }

    pub(super) fn iterate_mailboxes(&self) -> impl Iterator<Item = MailboxId> {
        self.tasks.values().flat_map(|tasks| tasks.watches.keys().copied())
    }

    pub(super) fn repeat_cancellations(&mut self) {
        self.repeat_timer = RepeatTimer::default();
    }

    /// Returns the feed whose late grant `message` reports.
    pub(super) fn handle_message(&mut self, mailbox: &MailboxId, message: &[u8]) -> Option<TangleId> {
        let (feed, (leave, answer_key, reply_key)) =
            self.tasks.iter().find_map(|(feed, tasks)| Some((*feed, tasks.watches.get(mailbox)?)))?;
        let is_accepted = Answer::open_message(answer_key, reply_key, message) == Some(Answer::Accepted);
        (is_accepted && self.accepted_leaves.insert(*leave)).then_some(feed)
    }

    /// Returns when it is this device's turn to give up the role in `feed`.
    pub(super) fn get_departure_time(
        &self,
        context: &Context,
        now: Time,
        feed_list: &FeedList,
        feed: TangleId,
    ) -> Duration {
        let previous_time = self.tasks.get(&feed).and_then(|tasks| tasks.departure_time);
        previous_time.unwrap_or_else(|| now.monotonic + get_departure_delay(context, feed_list, feed))
    }

    /// Returns when to repeat the cancellations, if there are any.
    pub(super) fn send_cancellations(
        &mut self,
        now: Time,
        io: &mut dyn Io,
        connectivity: &Connectivity,
    ) -> Option<Duration> {
        if self.tasks.values().all(|tasks| tasks.cancellations.is_empty()) {
            return None;
        }
        if self.repeat_timer.take_due(now) {
            self.informed_connections.clear();
        }
        for connection in connectivity.iterate_connections().filter(|id| self.informed_connections.insert(*id)) {
            for (mailbox, message) in self.tasks.values().flat_map(|tasks| tasks.cancellations.values()).cloned() {
                send_control_message(io, connection, &ControlMessage::MailboxPut { mailbox, message });
            }
        }
        Some(self.repeat_timer.due_time)
    }

    /// Returns whether the mailboxes to watch have changed.
    pub(super) fn set_tasks(
        &mut self,
        context: &mut Context,
        feed_list: &FeedList,
        feed: TangleId,
        plan: &Plan,
        departure_time: Option<Duration>,
    ) -> bool {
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
                    self.repeat_timer = RepeatTimer::default();
                    Some((answer_key.0, message))
                });
                tasks.cancellations.extend(cancellation.map(|cancellation| (id, cancellation)));
            }
            if plan.replies_to_watch.contains(&id) {
                tasks.watches.insert(reply_key.public_key().0, (id, *answer_key, reply_key.clone()));
            }
        }
        self.grant_lookups.set_watched(context.get_store_mut(), feed, !plan.replies_to_watch.is_empty());
        let has_new_watches = !tasks.watches.keys().eq(previous.watches.keys());
        if tasks.needs_sync != previous.needs_sync {
            self.changed_feeds.insert(feed);
            context.record_change();
        }
        if tasks.needs_sync || !tasks.cancellations.is_empty() || !tasks.watches.is_empty() {
            self.tasks.insert(feed, tasks);
        }
        has_new_watches
    }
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
