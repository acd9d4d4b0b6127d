//! The feeds that the person has left or stopped joining while a grant may have been on its way.
//!
//! The device syncs each until no such grant can arrive. It gives the role up if the feed was left.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tangle_core::{KeyLevel, PublicKey, Role, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

use super::Connectivity;
use super::uses::{find_used_invite, is_grant_for_request};
use crate::Result;
use crate::error::log_failure;
use crate::node::Context;
use crate::node::feed_list::FeedList;
use crate::node::values::Table;

/// By feed.
const DEPARTURES: Table<Departure> = Table::new("departure/1/");
/// By feed: the request keys of the invites with which this device has asked to join, the latest first.
pub(super) const REQUEST_KEYS: Table<Vec<PublicKey>> = Table::new("request-keys/1/");
const MAX_REQUEST_KEYS: usize = 32;
/// The feeds for which the person may have a pending request that [`REQUEST_KEYS`] lacks.
pub(super) const UNKNOWN_REQUESTS: Table<()> = Table::new("unknown-request/1/");

pub(super) fn record_unknown_request(store: &mut Store, feed: &TangleId) {
    if UNKNOWN_REQUESTS.get(store, feed.as_bytes()).is_none() {
        UNKNOWN_REQUESTS.put(store, feed.as_bytes(), &());
    }
}

pub(super) fn record_request_key(store: &mut Store, feed: &TangleId, request_key: PublicKey) {
    let earlier_keys = REQUEST_KEYS.get(store, feed.as_bytes()).into_iter().flatten().filter(|key| *key != request_key);
    let keys = [request_key].into_iter().chain(earlier_keys).take(MAX_REQUEST_KEYS).collect();
    REQUEST_KEYS.put(store, feed.as_bytes(), &keys);
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Departure {
    /// Whether the feed was left without being current, and has not been current since.
    pub may_lack_grant: bool,
    /// The expiry of the invite of a cancelled request, which an admin may grant until then.
    pub request_expires_ms: Option<u64>,
}

pub(in crate::node) struct Departures {
    pending: BTreeMap<TangleId, Departure>,
    changed_feeds: BTreeSet<TangleId>,
}

impl Departures {
    pub fn load(store: &Store) -> Self {
        let records = DEPARTURES.list(store).into_iter();
        let pending = BTreeMap::from_iter(records.map(|(feed, departure)| (TangleId::from_bytes(feed), departure)));
        Self { changed_feeds: pending.keys().copied().collect(), pending }
    }

    pub fn contains(&self, feed: &TangleId) -> bool {
        self.pending.contains_key(feed)
    }

    pub fn iterate_feeds(&self) -> impl Iterator<Item = &TangleId> {
        self.pending.keys()
    }

    /// Returns a feed for which [`contains`](Self::contains) may have changed.
    pub fn poll_changed_feed(&mut self) -> Option<TangleId> {
        self.changed_feeds.pop_first()
    }

    pub(super) fn update_departure(
        &mut self,
        context: &mut Context,
        feed: TangleId,
        change: impl FnOnce(&mut Departure),
    ) {
        let previous = self.pending.get(&feed).copied().unwrap_or_default();
        let mut departure = previous;
        change(&mut departure);
        if departure == previous {
            return;
        }
        if departure == Departure::default() {
            self.pending.remove(&feed);
            DEPARTURES.delete(context.get_store_mut(), feed.as_bytes());
        } else {
            self.pending.insert(feed, departure);
            DEPARTURES.put(context.get_store_mut(), feed.as_bytes(), &departure);
        }
        self.changed_feeds.insert(feed);
        context.record_change();
    }

    pub(super) fn flush(
        &mut self,
        context: &mut Context,
        now: Time,
        connectivity: &Connectivity,
        feed_list: &FeedList,
    ) {
        for (feed, departure) in self.pending.clone() {
            // The flush after the load repeats a parked step.
            let result = Store::try_step(context, |context| {
                departure.advance_departure(context, now, connectivity, feed_list, feed)
            });
            if let Some(next) = result.and_then(|result| log_failure("give up a role", result)) {
                self.update_departure(context, feed, |departure| *departure = next);
            }
        }
    }
}

impl Departure {
    /// Returns what remains to be checked.
    fn advance_departure(
        self,
        context: &mut Context,
        now: Time,
        Connectivity { subscriptions, .. }: &Connectivity,
        feed_list: &FeedList,
        feed: TangleId,
    ) -> Result<Self> {
        if feed_list.is_followed(&feed) || !context.identity.is_live_device() {
            return Ok(Self::default());
        }
        // Another device of the person may have joined again.
        if !feed_list.lists.iter().all(|list| subscriptions.is_current(list)) || !subscriptions.is_synced(&feed) {
            return Ok(self);
        }
        let identity = context.identity.id;
        // The request keys of an earlier release or another device are unknown. Any invite's grant from before the expiry then counts.
        let request_keys = REQUEST_KEYS.get(context.get_store(), feed.as_bytes());
        let has_unknown_request = UNKNOWN_REQUESTS.get(context.get_store(), feed.as_bytes()).is_some();
        let (role, is_invited) = context.get_store_mut().read_uncommitted_graph(&feed, |graph| {
            let last_change = graph.list_role_changes(&identity).into_iter().max();
            let is_invited = last_change.and_then(|index| graph.get_control_post(index)).is_some_and(|post| {
                request_keys.as_ref().is_some_and(|keys| is_grant_for_request(graph, post, keys))
                    || (has_unknown_request || request_keys.is_none())
                        && find_used_invite(post).is_some()
                        && Some(post.header().timestamp) <= self.request_expires_ms
            });
            (graph.get_role(&identity), is_invited)
        })?;
        // The person has declined neither a later grant by name, nor one for another device's later request.
        if role.is_some_and(|role| role != Role::Owner)
            && feed_list.is_left(&feed)
            && (self.may_lack_grant || is_invited)
        {
            if context.identity.get_level() == Some(KeyLevel::Manage) {
                context.sign_posts(now, feed, None, |composer, graph| composer.compose_removals(graph, &[identity]))?;
            } else {
                tracing::warn!(%feed, "a role was granted in a left feed, and only a `manage` key can give it up");
            }
            UNKNOWN_REQUESTS.delete(context.get_store_mut(), feed.as_bytes());
            // Admins refuse every request that does not name this departure.
            return Ok(Self::default());
        }
        if !subscriptions.is_current(&feed) {
            return Ok(self);
        }
        // An admin may upload a grant long after the expiry. A stored feed cannot be deleted while it is synced.
        let ignores_expiry = request_keys.is_some()
            && feed_list.is_left(&feed)
            && context.get_store().get_committed_log(&feed).is_empty();
        let is_expired = self.request_expires_ms.is_some_and(|time_ms| context.clock.has_passed(now, time_ms));
        if is_expired && has_unknown_request {
            UNKNOWN_REQUESTS.delete(context.get_store_mut(), feed.as_bytes());
            context.record_change();
        }
        let request_expires_ms = self.request_expires_ms.filter(|_| ignores_expiry || !is_expired);
        Ok(Self { may_lack_grant: false, request_expires_ms })
    }
}
