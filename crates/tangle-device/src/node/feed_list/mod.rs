//! The feeds that the person follows.
//!
//! The feed list is a members-only feed without grants. Each content post follows or unfollows one feed, and replaces
//! the entries for that feed in its causal past. A device that cannot write to it yet keeps its changes locally.

mod entries;
mod intents;
mod root;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tangle_core::{Graph, KeyLevel, Kind, PrincipalError, PublicKey, TangleId};
use tangle_store::{Store, StoreError};
use tangle_sync::Time;

pub(super) use self::entries::record_deleted_feed;
use self::entries::{Action, Entry, ListEntries};
use self::intents::Intents;
pub(super) use self::intents::{Closure, IntentId, IntentKind, Record, find_closure};
pub(super) use self::root::create_feed_list;
use super::access::find_claimed_predecessor;
use super::app_suspension::{AppAccess, list_suspended_tangles};
use super::values::Table;
use super::{Context, DeviceNode, take_due_timer};
use crate::Result;
use crate::error::{ErrorKind, FeedError, log_failure};
use crate::limits::READ_RETRY_INTERVAL;

/// The changes that are not in the feed list yet. Release 0.1 stored a `bool`, which encodes like the first two actions.
const PENDING_FOLLOWS: Table<Action> = Table::new("follow/1/");
/// The feeds in which the relays have seen the person act as an admin, and that no entry named then.
const UNLISTED_FEEDS: Table<()> = Table::new("unlisted-feed/1/");
/// The followed feeds in which a new ID is looked up, to refuse an identity's or a post's without a connection.
const MAX_SEARCHED_FEEDS: usize = 64;

/// An own change that the committed lists do not show yet.
#[derive(Clone, Copy)]
struct LocalChange {
    action: Action,
    /// The list that it was posted to, and that list's length afterwards.
    position: Option<(TangleId, u32)>,
}

#[derive(Default)]
pub(crate) struct FeedList {
    pub followed: BTreeSet<TangleId>,
    /// The feeds that were followed once. The person may still have a role there.
    pub unfollowed: BTreeSet<TangleId>,
    /// The feed lists that this device's key syncs. A later one overrides an earlier one.
    pub lists: Vec<TangleId>,
    /// Grows whenever `followed`, `lists` or `temporary_feeds` changes.
    pub generation: u64,
    /// The requests to join and their cancellations.
    pub(in crate::node) intents: Intents,
    /// The feeds that this device has followed since the node last took them.
    pub(in crate::node) local_follows: BTreeSet<TangleId>,
    /// The feeds that are not followed, and that the device syncs with direct peers for now.
    temporary_feeds: BTreeSet<TangleId>,
    entries: BTreeMap<TangleId, ListEntries>,
    /// The feeds of this device's key, if it is an app key.
    scope: Vec<TangleId>,
    /// Those that a block keeps the app from following.
    suspended_tangles: BTreeSet<TangleId>,
    local_changes: BTreeMap<TangleId, LocalChange>,
    /// When to read the lists again and to post the local changes.
    retry_time: Option<Duration>,
    /// Whether the next load makes the retry due.
    is_parked: bool,
    /// The tangles for which the result of `is_followed`, `is_left` or `is_list` may have changed.
    changed_tangles: BTreeSet<TangleId>,
}

impl FeedList {
    pub fn load(store: &Store) -> Self {
        let changes = PENDING_FOLLOWS.list(store).into_iter();
        let changes =
            changes.map(|(feed, action)| (TangleId::from_bytes(feed), LocalChange { action, position: None }));
        let unfollowed = BTreeSet::from_iter(UNLISTED_FEEDS.list(store).into_iter().map(|(feed, ())| feed.into()));
        let (changed_tangles, intents) = (unfollowed.clone(), Intents::load(store));
        Self { local_changes: changes.collect(), unfollowed, changed_tangles, intents, ..Self::default() }
    }

    pub fn is_followed(&self, feed: &TangleId) -> bool {
        self.followed.contains(feed)
    }

    /// Treats `feed` as unfollowed on this device, unless it is known. A relay names it, so their number has a limit.
    pub fn add_unlisted_feed(&mut self, context: &mut Context, feed: TangleId) {
        let is_known = self.is_followed(&feed) || self.unfollowed.contains(&feed) || self.is_list(&feed);
        if !is_known && feed != context.identity.id && self.unfollowed.len() < crate::limits::MAX_FOLLOWED_FEEDS {
            UNLISTED_FEEDS.put(context.get_store_mut(), &feed.0, &());
            self.update_feed(context, feed);
        }
    }

    /// Tells whether a committed entry says that the person has left `feed`.
    pub fn is_left(&self, feed: &TangleId) -> bool {
        !self.is_followed(feed)
            && self.find_deciding_list(feed).is_some_and(|(list, _)| self.entries[&list].is_left(feed))
    }

    /// Tells whether an entry that is not ignored, or a local change, says if `feed` is followed.
    pub fn has_entry(&self, feed: &TangleId) -> bool {
        self.local_changes.contains_key(feed) || self.find_deciding_list(feed).is_some()
    }

    pub fn has_locked_entries(&self) -> bool {
        self.entries.values().any(ListEntries::has_locked_entries)
    }

    /// Tells whether the last read of the lists succeeded, and nothing waits to be posted.
    pub fn is_read(&self) -> bool {
        self.retry_time.is_none() && !self.is_parked
    }

    pub fn is_list(&self, tangle: &TangleId) -> bool {
        self.lists.contains(tangle)
    }

    pub fn check_followed(&self, feed: &TangleId) -> Result<()> {
        Ok(self.is_followed(feed).then_some(()).ok_or(FeedError::NotFollowed { feed: *feed })?)
    }

    /// Returns the identity log, the feed lists and the feeds of [`Self::iterate_offered_feeds`].
    pub fn list_tangles(&self, context: &Context) -> Vec<TangleId> {
        [&context.identity.id].into_iter().chain(&self.lists).copied().chain(self.iterate_offered_feeds()).collect()
    }

    /// Iterates over the feeds that the device syncs with direct peers.
    pub fn iterate_offered_feeds(&self) -> impl Iterator<Item = TangleId> {
        self.followed.union(&self.temporary_feeds).copied()
    }

    pub fn is_temporary_feed(&self, feed: &TangleId) -> bool {
        self.temporary_feeds.contains(feed)
    }

    /// Returns the feeds that are no longer temporary.
    pub fn set_temporary_feeds(&mut self, feeds: BTreeSet<TangleId>) -> BTreeSet<TangleId> {
        self.generation += u64::from(self.temporary_feeds != feeds);
        let removed_feeds = &self.temporary_feeds - &feeds;
        self.temporary_feeds = feeds;
        removed_feeds
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.retry_time
    }

    pub fn poll_changed_tangle(&mut self) -> Option<TangleId> {
        self.changed_tangles.pop_first()
    }

    /// Follows `feed`, unless it is followed.
    pub fn follow(&mut self, context: &mut Context, now: Time, feed: TangleId) -> Result<()> {
        if self.is_followed(&feed) {
            return Ok(());
        }
        self.check_capacity(context, 1)?;
        if context.identity.feed_lists.contains(&feed) || self.is_other_id(context, &feed)? {
            return Err(FeedError::NotAFeed { id: feed }.into());
        }
        self.local_follows.insert(feed);
        self.add_entry(context, now, Entry { feed, action: Action::Follow });
        Ok(())
    }

    /// Like [`follow`](Self::follow), but always writes an entry, which beats an unfollow that has not arrived yet.
    pub fn write_follow(&mut self, context: &mut Context, now: Time, feed: TangleId) -> Result<()> {
        if !self.is_followed(&feed) {
            return self.follow(context, now, feed);
        }
        self.local_follows.insert(feed);
        self.add_entry(context, now, Entry { feed, action: Action::Follow });
        Ok(())
    }

    pub fn unfollow(&mut self, context: &mut Context, now: Time, feed: TangleId) -> Result<()> {
        self.check_followed(&feed)?;
        self.add_entry(context, now, Entry { feed, action: Action::Unfollow });
        Ok(())
    }

    /// Unfollows `feed`, and has the person's devices delete its posts once the relays have them.
    pub fn leave(&mut self, context: &mut Context, now: Time, feed: TangleId) -> Result<()> {
        self.check_followed(&feed)?;
        self.add_entry(context, now, Entry { feed, action: Action::Leave });
        Ok(())
    }

    /// Takes in what has changed in the identity log and in the committed lists. A failure is retried by `flush`.
    pub fn refresh(&mut self, context: &mut Context) -> Result<()> {
        let mut feeds = Vec::new();
        self.read_identity(context, &mut feeds);
        let results = Vec::from_iter(self.entries.iter_mut().map(|(list, entries)| {
            root::restore_root(context, *list)?;
            entries.catch_up(context, list, &mut self.intents, &mut feeds)
        }));
        feeds.extend(self.local_changes.keys());
        let is_read = |(list, count)| self.entries.get(&list).is_none_or(|entries| entries.get_count() >= count);
        self.local_changes.retain(|_, change| !change.position.is_some_and(is_read));
        for feed in feeds {
            let list = self.find_deciding_list(&feed).filter(|_| context.identity.is_live_device());
            if list.is_some_and(|(list, _)| self.entries[&list].is_followed_only_locally(&feed)) {
                // After a recovery in place, the new key repeats what the revoked one had followed offline.
                self.local_changes.entry(feed).or_insert(LocalChange { action: Action::Follow, position: None });
            }
            self.update_feed(context, feed);
        }
        let result: Result<()> = results.into_iter().collect();
        let has_unposted_entries = self.local_changes.values().any(|change| change.position.is_none());
        if result.is_err() || has_unposted_entries || self.intents.has_unposted_records() {
            self.retry_time.get_or_insert_default();
        }
        result
    }

    pub fn handle_load(&mut self) {
        if std::mem::take(&mut self.is_parked) {
            self.retry_time = Some(Duration::ZERO);
        }
    }

    pub fn flush(&mut self, context: &mut Context, now: Time) {
        if !take_due_timer(&mut self.retry_time, now) {
            return;
        }
        let result = Store::try_step(context, |context| self.refresh(context));
        self.is_parked = result.is_none();
        let is_read = result.and_then(|result| log_failure("read the feed list", result)).is_some();
        self.retry_time = (!is_read).then_some(now.monotonic + READ_RETRY_INTERVAL);
        let unposted = self.local_changes.iter().filter(|(_, change)| is_read && change.position.is_none());
        for entry in Vec::from_iter(unposted.map(|(&feed, change)| Entry { feed, action: change.action })) {
            self.add_entry(context, now, entry);
        }
        if is_read {
            self.post_records(context, now);
        }
    }

    fn read_identity(&mut self, context: &Context, changed_feeds: &mut Vec<TangleId>) {
        let identity = &context.identity;
        let own_key = identity.log.list_keys(&identity.id).into_iter().find(|info| info.key == context.key);
        let can_read_lists =
            !own_key.as_ref().is_some_and(|key| matches!(key.level, KeyLevel::App | KeyLevel::Recovery));
        self.scope = own_key.map(|key| key.scope).unwrap_or_default();
        changed_feeds.extend(&self.scope);
        if identity.is_app {
            self.suspended_tangles = list_suspended_tangles(context);
        }
        if !can_read_lists || self.lists == identity.feed_lists {
            return;
        }
        self.lists = identity.feed_lists.clone();
        self.generation += 1;
        self.changed_tangles.extend(&self.lists);
        for list in &self.lists {
            let entries = self.entries.entry(*list).or_insert_with(|| ListEntries::load(context.get_store(), list));
            changed_feeds.extend(entries.list_feeds());
        }
    }

    /// Tells whether `id` is known as that of a key, an identity or a post.
    fn is_other_id(&self, context: &mut Context, id: &TangleId) -> Result<bool> {
        let log = &context.identity.log;
        if log.get_index(id).is_some() || log.get_principal(&PublicKey(id.0)) != Err(PrincipalError::Unknown) {
            return Ok(true);
        }
        let store = context.get_store_mut();
        if store.contains_tangle(id) {
            return Ok(store.read_uncommitted_graph(id, Graph::is_identity_log)?);
        }
        for feed in self.followed.iter().take(MAX_SEARCHED_FEEDS) {
            // A feed that cannot be read is skipped.
            if let result @ (Ok(true) | Err(StoreError::Loading { .. })) =
                store.read_graph(feed, |graph| graph.get_index(id).is_some())
            {
                return Ok(result?);
            }
        }
        Ok(false)
    }

    /// It cannot fail, so an operation that ends with it applies wholly.
    fn add_entry(&mut self, context: &mut Context, now: Time, entry: Entry) {
        let Entry { feed, action } = entry;
        let position = self.try_post_body(context, now, feed, entry.encode());
        match position {
            Some(_) => PENDING_FOLLOWS.delete(context.get_store_mut(), &feed.0),
            None => PENDING_FOLLOWS.put(context.get_store_mut(), &feed.0, &action),
        }
        self.local_changes.insert(feed, LocalChange { action, position });
        self.update_feed(context, feed);
    }

    /// Like [`post_body`](Self::post_body), but schedules a retry after a failure.
    fn try_post_body(
        &mut self,
        context: &mut Context,
        now: Time,
        feed: TangleId,
        body: Bytes,
    ) -> Option<(TangleId, u32)> {
        let result = Store::try_step(context, |context| self.post_body(context, now, &feed, body));
        self.is_parked |= result.is_none();
        result.and_then(|result| log_failure("write to the feed list", result)).unwrap_or_else(|| {
            self.retry_time = Some(now.monotonic + READ_RETRY_INTERVAL);
            None
        })
    }

    /// Posts `body` to the list that decides on `feed`. Returns `None` if the device's key cannot write to it at present.
    fn post_body(
        &self,
        context: &mut Context,
        now: Time,
        feed: &TangleId,
        body: Bytes,
    ) -> Result<Option<(TangleId, u32)>> {
        let list = (self.find_deciding_list(feed).map(|(list, _)| list))
            .or_else(|| self.lists.iter().copied().find(|list| context.get_store().contains_tangle(list)));
        let Some(list) = list.filter(|_| context.identity.is_live_device()) else { return Ok(None) };
        match context.publish_bodies(now, list, None, Kind::Content, vec![body]) {
            Ok(_) => Ok(Some((list, context.get_store_mut().read_uncommitted_graph(&list, Graph::len)?))),
            Err(error) if error.get_kind() == ErrorKind::Forbidden => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Returns the last list with an entry for `feed`, and whether that list follows it.
    fn find_deciding_list(&self, feed: &TangleId) -> Option<(TangleId, bool)> {
        self.lists.iter().rev().find_map(|list| Some((*list, self.entries.get(list)?.is_followed(feed)?)))
    }

    fn update_feed(&mut self, context: &mut Context, feed: TangleId) {
        let is_suspended = !self.suspended_tangles.is_empty()
            && self.suspended_tangles.contains(&find_claimed_predecessor(context, &feed).unwrap_or(feed))
            || self.suspended_tangles.contains(&feed);
        let is_followed = (is_suspended.then_some(false))
            .or_else(|| self.local_changes.get(&feed).map(|change| change.action == Action::Follow))
            .or_else(|| self.find_deciding_list(&feed).map(|(_, is_followed)| is_followed))
            .unwrap_or_else(|| self.scope.contains(&feed));
        let Self { followed, unfollowed, .. } = self;
        let (added_to, removed_from) = if is_followed { (followed, unfollowed) } else { (unfollowed, followed) };
        if added_to.insert(feed) {
            removed_from.remove(&feed);
            self.generation += 1;
            self.changed_tangles.insert(feed);
            context.record_change();
        }
        self.changed_tangles.extend(self.is_left(&feed).then_some(feed));
    }
}

impl DeviceNode {
    /// Returns the followed feeds in ID order, without the feed list.
    pub fn list_followed_feeds(&self) -> Vec<TangleId> {
        self.feed_list.followed.iter().copied().collect()
    }

    /// Returns the person's first feed list. A recovery without a network starts another.
    pub fn get_feed_list_id(&self) -> Option<TangleId> {
        self.feed_list.lists.first().copied()
    }

    pub fn is_feed_list(&self, tangle: &TangleId) -> bool {
        self.context.identity.feed_lists.contains(tangle)
    }

    pub(crate) fn is_feed_list_read(&self) -> bool {
        self.feed_list.is_read()
    }

    pub(crate) fn is_feed_left(&self, feed: &TangleId) -> bool {
        self.feed_list.is_left(feed)
    }

    pub fn is_feed_followed(&self, feed: &TangleId) -> bool {
        self.feed_list.is_followed(feed)
    }

    /// Follows `feed` on all of the person's devices. An ID that turns out to be an identity's is unfollowed again.
    pub fn follow_feed(&mut self, now: Time, feed: TangleId) -> Result<()> {
        let was_unfollowed = self.feed_list.unfollowed.contains(&feed);
        let result = self.feed_list.write_follow(&mut self.context, now, feed);
        if result.is_ok() && was_unfollowed && self.has_app_access_records() {
            self.set_app_access(now, feed, AppAccess::Resumed);
        }
        self.propagate_changes(now);
        result
    }

    /// Stops following `feed` on all of the person's devices. Its posts stay on disk, and own ones are still sent.
    pub fn unfollow_feed(&mut self, now: Time, feed: TangleId) -> Result<()> {
        match self.close_conversation(now, feed) {
            Err(error) if error.is_loading() => return Err(error),
            result => _ = log_failure("close the conversation", result),
        }
        let result = self.feed_list.unfollow(&mut self.context, now, feed);
        if result.is_ok() {
            self.invites.joins.record_leave(&mut self.context, now, &mut self.feed_list, feed, false);
            self.record_unfollow_for_apps(now, feed);
        }
        self.propagate_changes(now);
        result
    }

    /// Fails if following all of `feeds` would exceed the limit.
    pub fn check_follow_capacity(&mut self, feeds: &BTreeSet<TangleId>) -> Result<()> {
        self.feed_list.check_capacity(&mut self.context, feeds.difference(&self.feed_list.followed).count())
    }

    /// Fails unless `feed` is followed.
    pub fn check_followed(&self, feed: &TangleId) -> Result<()> {
        self.feed_list.check_followed(feed)
    }

    /// Tells whether the device keeps `tangle` current and shares it with direct peers.
    pub(super) fn is_tangle_followed(&self, tangle: &TangleId) -> bool {
        *tangle == self.context.identity.id || self.feed_list.is_followed(tangle) || self.feed_list.is_list(tangle)
    }
}
