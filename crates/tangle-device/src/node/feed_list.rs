//! The feeds that the person follows.
//!
//! The feed list is a members-only feed without grants. Each content post follows or unfollows one feed, and the last
//! in display order wins. A device that cannot write to it yet keeps its changes locally until it can.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tangle_core::{KeyLevel, PageFilter, PostId, TangleId};
use tangle_sync::Time;

use super::DeviceNode;
use super::values::Table;
use crate::error::log_failure;
use crate::limits::MAX_FOLLOWED_FEEDS;
use crate::{Error, Result};

/// Whether each feed is followed, for the changes that are not in the feed list yet.
const PENDING_FOLLOWS: Table<bool> = Table::new("follow/1/");
const FOLLOW_TAG: u8 = 1;
const UNFOLLOW_TAG: u8 = 2;

#[derive(Clone, Copy)]
struct Entry {
    feed: TangleId,
    is_followed: bool,
}

impl Entry {
    fn encode(self) -> Bytes {
        [&[if self.is_followed { FOLLOW_TAG } else { UNFOLLOW_TAG }], &self.feed.as_bytes()[..]].concat().into()
    }

    fn decode(body: &[u8]) -> Option<Self> {
        let (&tag, feed) = body.split_first().filter(|(tag, _)| matches!(**tag, FOLLOW_TAG | UNFOLLOW_TAG))?;
        Some(Self { feed: TangleId::from_bytes(feed.try_into().ok()?), is_followed: tag == FOLLOW_TAG })
    }
}

#[derive(Default)]
pub(super) struct FeedList {
    /// The decoded content posts of the feed lists; `None` for a body of a later version.
    entries: BTreeMap<PostId, Option<Entry>>,
    pub followed: BTreeSet<TangleId>,
    /// The feeds that were followed once. The person may still have a role there.
    pub unfollowed: BTreeSet<TangleId>,
    /// The feed lists that this device's key syncs.
    pub lists: Vec<TangleId>,
    /// Grows whenever `followed` or `lists` changes.
    pub generation: u64,
    /// Whether the next flush tries to move pending changes into the feed list.
    pub has_pending_follows: bool,
}

impl DeviceNode {
    /// Returns the followed feeds in ID order, without the feed list.
    pub fn list_followed_feeds(&self) -> Vec<TangleId> {
        self.feed_list.followed.iter().copied().collect()
    }

    /// Returns the feed list that this device writes to.
    pub fn get_feed_list_id(&self) -> Option<TangleId> {
        self.feed_list.lists.first().copied()
    }

    pub fn is_feed_followed(&self, feed: &TangleId) -> bool {
        self.feed_list.followed.contains(feed)
    }

    /// Follows `feed` on all of the person's devices.
    pub fn follow_feed(&mut self, now: Time, feed: TangleId) -> Result<()> {
        if self.is_feed_followed(&feed) {
            return Ok(());
        }
        self.check_feed_limit()?;
        let is_identity_log =
            self.get_store_mut().get_graph(&feed)?.is_some_and(|graph| !graph.is_empty() && !graph.is_feed());
        if is_identity_log || self.context.identity.feed_lists.contains(&feed) {
            return Err(Error::InvalidInput(format!(
                "{feed} is an identity or a feed list; expected the ID of a feed"
            )));
        }
        self.change_following(now, Entry { feed, is_followed: true })
    }

    /// Stops following `feed` on all of the person's devices. Its posts stay on disk, and unsaved ones are still sent.
    pub fn unfollow_feed(&mut self, now: Time, feed: TangleId) -> Result<()> {
        self.check_followed(&feed)?;
        self.change_following(now, Entry { feed, is_followed: false })
    }

    pub(crate) fn check_followed(&self, feed: &TangleId) -> Result<()> {
        match self.is_feed_followed(feed) {
            true => Ok(()),
            false => Err(Error::NotFound(format!("this device does not follow a feed with the ID {feed}"))),
        }
    }

    pub(super) fn check_feed_limit(&self) -> Result<()> {
        match self.feed_list.followed.len() < MAX_FOLLOWED_FEEDS {
            true => Ok(()),
            false => Err(Error::TooLarge(format!("the limit is {MAX_FOLLOWED_FEEDS} followed feeds; leave one first"))),
        }
    }

    /// Tells whether the device keeps `tangle` current and shares it with direct peers.
    pub(super) fn is_tangle_followed(&self, tangle: &TangleId) -> bool {
        *tangle == self.context.identity.id || self.is_feed_followed(tangle) || self.feed_list.lists.contains(tangle)
    }

    /// Returns the identity log, the feed lists and the followed feeds.
    pub(super) fn list_followed_tangles(&self) -> Vec<TangleId> {
        let feeds = self.feed_list.lists.iter().chain(&self.feed_list.followed);
        [&self.context.identity.id].into_iter().chain(feeds).copied().collect()
    }

    fn change_following(&mut self, now: Time, entry: Entry) -> Result<()> {
        if !self.post_entry(now, entry)? {
            PENDING_FOLLOWS.put(self.get_store_mut(), entry.feed.as_bytes(), &entry.is_followed);
        }
        self.apply_entry(entry);
        Ok(())
    }

    /// Returns false if the device's key cannot write to any feed list at present.
    fn post_entry(&mut self, now: Time, entry: Entry) -> Result<bool> {
        let list = self.feed_list.lists.iter().find(|list| self.get_store().contains_tangle(list));
        let Some(&list) = list.filter(|_| self.context.identity.is_live_device()) else { return Ok(false) };
        let ids = match self
            .sign_posts(now, list, None, |composer, graph| composer.compose_content(graph, vec![entry.encode()]))
        {
            Err(Error::Forbidden(_)) => return Ok(false),
            result => result?,
        };
        self.feed_list.entries.insert(ids[0], Some(entry));
        PENDING_FOLLOWS.delete(self.get_store_mut(), entry.feed.as_bytes());
        Ok(true)
    }

    pub(super) fn post_pending_follows(&mut self, now: Time) {
        if std::mem::take(&mut self.feed_list.has_pending_follows) {
            for entry in self.list_pending_entries() {
                log_failure("write to the feed list", self.post_entry(now, entry));
            }
        }
    }

    fn list_pending_entries(&self) -> Vec<Entry> {
        let records = PENDING_FOLLOWS.list(self.get_store()).into_iter();
        records.map(|(feed, is_followed)| Entry { feed: TangleId::from_bytes(feed), is_followed }).collect()
    }

    /// Recomputes the followed feeds from the identity log, the feed lists and the pending changes.
    pub(super) fn refresh_feed_list(&mut self) -> Result<()> {
        let own_key = self
            .context
            .identity
            .log
            .list_keys(&self.context.identity.id)
            .into_iter()
            .find(|info| info.key == self.context.key);
        let (level, scope) = own_key.map(|info| (Some(info.level), info.scope)).unwrap_or_default();
        let can_read_lists = !matches!(level, Some(KeyLevel::App | KeyLevel::Recovery));
        if can_read_lists && self.feed_list.lists != self.context.identity.feed_lists {
            self.feed_list.lists = self.context.identity.feed_lists.clone();
            self.feed_list.generation += 1;
            self.feed_list.lists.clone().into_iter().for_each(|list| self.mark_notice_if_unchecked(list));
        }
        let mut entries: Vec<_> = scope.into_iter().map(|feed| Entry { feed, is_followed: true }).collect();
        for list in self.feed_list.lists.clone() {
            self.restore_feed_list_root(list)?;
            self.read_entries(list, &mut entries)?;
        }
        entries.extend(self.list_pending_entries());
        let latest: BTreeMap<_, _> = entries.into_iter().map(|entry| (entry.feed, entry)).collect();
        latest.into_values().for_each(|entry| self.apply_entry(entry));
        self.feed_list.has_pending_follows = true;
        Ok(())
    }

    /// Appends the entries of `list` in display order.
    fn read_entries(&mut self, list: TangleId, output: &mut Vec<Entry>) -> Result<()> {
        let (store, entries) = (self.context.engine.get_store_mut(), &mut self.feed_list.entries);
        let Some(graph) = store.get_graph(&list)? else { return Ok(()) };
        let mut indexes = graph.list_page_after(None, graph.len() as usize, PageFilter::Content);
        // A stolen key must not hide feeds from the key notices by unfollowing them behind its revocation's back.
        let is_late_unfollow = |graph: &tangle_core::Graph, index: u32, entry: &Entry| {
            !entry.is_followed && graph.is_concurrent_with_revocation(index)
        };
        let mut unread: Vec<u32> =
            indexes.iter().copied().filter(|&index| !entries.contains_key(&graph.get_id(index))).collect();
        unread.sort_unstable();
        let bodies = store.read_bodies(&list, &unread)?;
        let Some(graph) = store.get_graph(&list)? else { return Ok(()) };
        entries.extend(unread.iter().zip(bodies).map(|(&index, body)| (graph.get_id(index), Entry::decode(&body))));
        indexes.retain(|&index| index < graph.len());
        output.extend(indexes.into_iter().filter_map(|index| {
            (*entries.get(&graph.get_id(index))?).filter(|entry| !is_late_unfollow(graph, index, entry))
        }));
        Ok(())
    }

    fn apply_entry(&mut self, Entry { feed, is_followed }: Entry) {
        let FeedList { followed, unfollowed, generation, .. } = &mut self.feed_list;
        let (added_to, removed_from) = if is_followed { (followed, unfollowed) } else { (unfollowed, followed) };
        if added_to.insert(feed) {
            removed_from.remove(&feed);
            *generation += 1;
            self.mark_notice_if_unchecked(feed);
            self.context.record_change();
        }
    }
}
