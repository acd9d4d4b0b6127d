//! What the posts of one feed list say, updated from each commit and stored so that a start reads few of them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{Graph, Post, PostId, PrincipalError, PublicKey, TangleId};
use tangle_store::Store;

use super::intents::Intents;
use crate::Result;
use crate::error::FeedError;
use crate::limits::MAX_FOLLOWED_FEEDS;
use crate::node::values::Table;
use crate::node::{Context, Plaintext};

const SNAPSHOTS: Table<ListEntries> = Table::new("feed-list/3/");
/// They were written without reading all kinds of records. The list's posts give all of it again.
const OLD_SNAPSHOTS: [Table<()>; 2] = [Table::new("feed-list/1/"), Table::new("feed-list/2/")];
/// The left feeds in which the person had a role again when this device deleted them.
const FEEDS_WITH_ROLE: Table<()> = Table::new("left-feed-role/1/");
/// A start reads at most this many posts of a list, and one more for each eight of its feeds.
const MAX_SNAPSHOT_LAG: u32 = 256;
/// The posts whose bodies are in memory at a time.
const BATCH_SIZE: u32 = 1024;
const FOLLOW_TAG: u8 = 1;
const UNFOLLOW_TAG: u8 = 2;
const LEAVE_TAG: u8 = 3;

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub feed: TangleId,
    pub action: Action,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Action {
    Unfollow,
    Follow,
    /// An unfollow after which the devices delete the feed's posts.
    Leave,
}

impl Entry {
    pub fn encode(self) -> Bytes {
        let tag = match self.action {
            Action::Follow => FOLLOW_TAG,
            Action::Unfollow => UNFOLLOW_TAG,
            Action::Leave => LEAVE_TAG,
        };
        [&[tag], &self.feed.as_bytes()[..]].concat().into()
    }

    fn decode(body: &[u8]) -> Option<Self> {
        let (&tag, feed) = body.split_first()?;
        let action = match tag {
            FOLLOW_TAG => Action::Follow,
            UNFOLLOW_TAG => Action::Unfollow,
            LEAVE_TAG => Action::Leave,
            _ => return None,
        };
        Some(Self { feed: TangleId::from_bytes(feed.try_into().ok()?), action })
    }
}

/// The effect of the first `count` log entries of a list.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ListEntries {
    count: u32,
    /// The last of those entries. If the log has another one there, a repair has renumbered it.
    anchor: Option<PostId>,
    /// For each feed with an entry that counts, the log indexes of the follows that no later entry has in its past.
    follows: BTreeMap<TangleId, Vec<u32>>,
    /// The feeds of the entries that are concurrent with the revocation of their key.
    ignored_feeds: BTreeSet<TangleId>,
    /// Like `follows`, for the ignored follows that an earlier or revoked key of this device signed.
    ignored_own_follows: BTreeMap<TangleId, Vec<u32>>,
    /// Like `follows`, for the leaves.
    leaves: BTreeMap<TangleId, Vec<u32>>,
    snapshot_count: u32,
    /// By epoch, one of the entries that were skipped for lack of it.
    #[serde(skip)]
    locked_posts: BTreeMap<PostId, Post>,
}

pub(in crate::node) fn record_deleted_feed(store: &mut Store, feed: &TangleId, has_role: bool) {
    if has_role { FEEDS_WITH_ROLE.put(store, &feed.0, &()) } else { FEEDS_WITH_ROLE.delete(store, &feed.0) }
}

impl super::FeedList {
    /// Lists the signers of the committed entries by which `feed` is followed.
    fn list_following_keys(&self, context: &mut Context, feed: &TangleId) -> Result<Vec<PublicKey>> {
        let Some((list, _)) = self.find_deciding_list(feed) else { return Ok(Vec::new()) };
        let indexes = self.entries[&list].follows.get(feed).map_or(&[][..], Vec::as_slice);
        Ok(context.get_store_mut().read_graph(&list, |graph| {
            indexes.iter().filter(|&&index| index < graph.len()).map(|&index| graph.get_author(index).1).collect()
        })?)
    }

    /// Returns the timestamp of the oldest committed entry by which `feed` is followed.
    pub fn find_follow_time(&self, context: &mut Context, feed: &TangleId) -> Result<Option<u64>> {
        let Some((list, _)) = self.find_deciding_list(feed) else { return Ok(None) };
        let indexes = self.entries[&list].follows.get(feed).map_or(&[][..], Vec::as_slice);
        Ok(context.get_store_mut().read_graph(&list, |graph| {
            indexes.iter().filter(|&&index| index < graph.len()).map(|&index| graph.get_timestamp(index)).min()
        })?)
    }

    /// Fails if `new_count` more feeds would exceed the limit. It omits those that only revoked keys have followed, so
    /// that a thief cannot exhaust it.
    pub fn check_capacity(&self, context: &mut Context, new_count: usize) -> Result<()> {
        let (mut count, mut feeds) = (self.followed.len() + new_count, self.followed.iter());
        while new_count > 0 && count > MAX_FOLLOWED_FEEDS {
            let feed = feeds.next().ok_or(FeedError::TooManyFeeds { limit: MAX_FOLLOWED_FEEDS })?;
            let keys = self.list_following_keys(context, feed)?;
            let is_revoked = |key| context.identity.log.get_principal(key) == Err(PrincipalError::Revoked);
            count -= usize::from(!keys.is_empty() && keys.iter().all(is_revoked));
        }
        Ok(())
    }

    /// Lists the unfollowed feeds, without those that a live key has left and in which the person has no known role.
    pub fn list_unfollowed_feeds(&self, context: &mut Context) -> Result<Vec<TangleId>> {
        let mut feeds = Vec::new();
        for feed in &self.unfollowed {
            let mut is_listed = true;
            if let Some((list, _)) = self.find_deciding_list(feed).filter(|_| self.is_left(feed)) {
                let (leaves, log) = (&self.entries[&list].leaves[feed], &context.identity.log);
                is_listed = context.engine.get_store_mut().read_graph(&list, |graph| {
                    leaves
                        .iter()
                        .all(|&index| index >= graph.len() || log.get_principal(&graph.get_author(index).1).is_err())
                })?;
                is_listed |=
                    FEEDS_WITH_ROLE.get(context.get_store(), &feed.0).is_some() || context.find_role(*feed)?.is_some();
            }
            feeds.extend(is_listed.then_some(*feed));
        }
        Ok(feeds)
    }
}

impl ListEntries {
    pub fn load(store: &Store, list: &TangleId) -> Self {
        SNAPSHOTS.get(store, &list.0).unwrap_or_default()
    }

    pub fn get_count(&self) -> u32 {
        self.count
    }

    /// Returns whether the list follows `feed`, or `None` if none of its entries for `feed` counts.
    pub fn is_followed(&self, feed: &TangleId) -> Option<bool> {
        match self.ignored_own_follows.contains_key(feed) {
            true => Some(true),
            false => self.follows.get(feed).map(|follows| !follows.is_empty()),
        }
    }

    /// Tells whether the list follows `feed` only on this device, by an entry that the other devices ignore.
    pub fn is_followed_only_locally(&self, feed: &TangleId) -> bool {
        self.ignored_own_follows.contains_key(feed) && self.follows.get(feed).is_none_or(Vec::is_empty)
    }

    pub fn has_locked_entries(&self) -> bool {
        !self.locked_posts.is_empty()
    }

    pub fn is_left(&self, feed: &TangleId) -> bool {
        self.leaves.contains_key(feed)
    }

    /// Lists the feeds that any entry names, the earliest followed first.
    pub fn list_feeds(&self) -> Vec<TangleId> {
        let mut feeds: Vec<_> = self.follows.iter().collect();
        feeds.sort_by_key(|(_, follows)| follows.first());
        feeds.into_iter().map(|(feed, _)| feed).chain(&self.ignored_feeds).copied().collect()
    }

    /// Reads the newly committed entries, and adds the feeds that they may have changed to `changed_feeds`.
    pub fn catch_up(
        &mut self,
        context: &mut Context,
        list: &TangleId,
        intents: &mut Intents,
        changed_feeds: &mut Vec<TangleId>,
    ) -> Result<()> {
        let (end, mut is_outdated) =
            context.get_store_mut().read_graph(list, |graph| (graph.len(), self.is_outdated(graph)))?;
        for post in self.locked_posts.values() {
            is_outdated |= context.decrypt_body(post, post.body().bytes_or_empty().clone())? != Plaintext::AwaitingKey;
        }
        if is_outdated {
            let mut entries = Self::default();
            entries.read_entries(context, list, end, intents, changed_feeds)?;
            *self = entries;
        }
        self.read_entries(context, list, end, intents, changed_feeds)?;
        if !self.has_locked_entries()
            && self.count - self.snapshot_count > MAX_SNAPSHOT_LAG + self.follows.len() as u32 / 8
        {
            self.snapshot_count = self.count;
            SNAPSHOTS.put(context.get_store_mut(), &list.0, self);
            OLD_SNAPSHOTS.iter().for_each(|table| table.delete(context.get_store_mut(), &list.0));
        }
        Ok(())
    }

    /// Tells whether a repair, or a new revocation and its labels, may have changed entries that have been read.
    fn is_outdated(&self, graph: &Graph) -> bool {
        self.anchor.is_some_and(|anchor| {
            self.count > graph.len()
                || graph.get_id(self.count - 1) != anchor
                || graph
                    .iterate_control_posts(self.count..graph.len())
                    .any(|post| post.kind().is_revocation() || matches!(post.kind(), tangle_core::Kind::KeyNotice))
        })
    }

    fn read_entries(
        &mut self,
        context: &mut Context,
        list: &TangleId,
        end: u32,
        intents: &mut Intents,
        feeds: &mut Vec<TangleId>,
    ) -> Result<()> {
        while self.count < end {
            let range = self.count..end.min(self.count + BATCH_SIZE);
            let (indexes, anchor) = context.get_store_mut().read_graph(list, |graph| {
                (Vec::from_iter(range.clone().filter(|&index| graph.is_content(index))), graph.get_id(range.end - 1))
            })?;
            for (index, post) in indexes.iter().zip(context.get_store_mut().read_posts_at(list, &indexes)?) {
                let plaintext = context.decrypt_body(&post, post.body().bytes_or_empty().clone())?;
                if plaintext == Plaintext::AwaitingKey {
                    self.locked_posts.entry(post.header().parents[0]).or_insert_with(|| post.detach());
                }
                let Some(body) = plaintext.into_bytes() else { continue };
                let (signer, is_own) = (&post.header().key, context.is_local_key(&post.header().key));
                if intents.apply_body(context.get_store_mut(), *signer, &body) {
                    continue;
                }
                let Some(entry) = Entry::decode(&body) else {
                    if !is_own && context.identity.log.get_principal(signer) != Err(PrincipalError::Revoked) {
                        crate::view::store_shared_repetition(context.get_store_mut(), signer, &body);
                    }
                    continue;
                };
                let (update, id) = context.get_store_mut().read_graph(list, |graph| {
                    (self.evaluate_entry(graph, *index, entry, is_own), graph.get_id(*index))
                })?;
                self.apply_update(entry.feed, update);
                (self.count, self.anchor) = (index + 1, Some(id));
                feeds.push(entry.feed);
            }
            (self.count, self.anchor) = (range.end, Some(anchor));
        }
        Ok(())
    }

    /// `is_own` tells whether a key of this device signed `entry`.
    fn evaluate_entry(&self, graph: &Graph, index: u32, entry: Entry, is_own: bool) -> FeedUpdate {
        let is_ignored = graph.is_concurrent_with_revocation(index);
        let replace_indexes = |indexes: &BTreeMap<TangleId, Vec<u32>>, is_added: bool| {
            let earlier = indexes.get(&entry.feed).into_iter().flatten().copied();
            Vec::from_iter(earlier.filter(|&other| !graph.is_in_past(other, index)).chain(is_added.then_some(index)))
        };
        let is_follow = entry.action == Action::Follow;
        FeedUpdate {
            follows: (!is_ignored).then(|| replace_indexes(&self.follows, is_follow)),
            leaves: (!is_ignored).then(|| replace_indexes(&self.leaves, entry.action == Action::Leave)),
            ignored_own_follows: (!is_ignored || is_own)
                .then(|| replace_indexes(&self.ignored_own_follows, is_ignored && is_follow)),
        }
    }

    fn apply_update(&mut self, feed: TangleId, update: FeedUpdate) {
        match update.follows {
            Some(follows) => drop(self.follows.insert(feed, follows)),
            None => drop(self.ignored_feeds.insert(feed)),
        }
        for (table, indexes) in
            [(&mut self.leaves, update.leaves), (&mut self.ignored_own_follows, update.ignored_own_follows)]
        {
            match indexes {
                Some(indexes) if indexes.is_empty() => drop(table.remove(&feed)),
                Some(indexes) => drop(table.insert(feed, indexes)),
                None => {}
            }
        }
    }
}

/// One feed's values in the fields of [`ListEntries`] after an entry. `None` leaves a value as it is.
struct FeedUpdate {
    follows: Option<Vec<u32>>,
    leaves: Option<Vec<u32>>,
    ignored_own_follows: Option<Vec<u32>>,
}
