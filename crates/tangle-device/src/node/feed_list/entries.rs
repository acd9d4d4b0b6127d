//! What the posts of one feed list say, updated from each commit and stored so that a start reads few of them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{Graph, Post, PostId, TangleId};
use tangle_store::Store;

use crate::Result;
use crate::node::values::Table;
use crate::node::{Context, Plaintext};

const SNAPSHOTS: Table<ListEntries> = Table::new("feed-list/1/");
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
    /// The feeds whose last entry is a leave.
    left_feeds: BTreeSet<TangleId>,
    snapshot_count: u32,
    /// By epoch, one of the entries that were skipped for lack of it.
    #[serde(skip)]
    locked_posts: BTreeMap<PostId, Post>,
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
        self.follows.get(feed).map(|follows| !follows.is_empty())
    }

    pub fn has_locked_entries(&self) -> bool {
        !self.locked_posts.is_empty()
    }

    pub fn is_left(&self, feed: &TangleId) -> bool {
        self.left_feeds.contains(feed)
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
        changed_feeds: &mut Vec<TangleId>,
    ) -> Result<()> {
        let (end, mut is_outdated) =
            context.get_store_mut().read_graph(list, |graph| (graph.len(), self.is_outdated(graph)))?;
        for post in self.locked_posts.values() {
            is_outdated |= context.decrypt_body(post, post.body().bytes_or_empty().clone())? != Plaintext::AwaitingKey;
        }
        if is_outdated {
            let mut entries = Self::default();
            entries.read_entries(context, list, end, changed_feeds)?;
            *self = entries;
        }
        self.read_entries(context, list, end, changed_feeds)?;
        if !self.has_locked_entries()
            && self.count - self.snapshot_count > MAX_SNAPSHOT_LAG + self.follows.len() as u32 / 8
        {
            self.snapshot_count = self.count;
            SNAPSHOTS.put(context.get_store_mut(), &list.0, self);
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
                let Some(entry) = plaintext.into_bytes().and_then(|body| Entry::decode(&body)) else { continue };
                let (follows, id) = context
                    .get_store_mut()
                    .read_graph(list, |graph| (self.evaluate_entry(graph, *index, entry), graph.get_id(*index)))?;
                match follows {
                    Some(follows) => {
                        self.follows.insert(entry.feed, follows);
                        self.left_feeds.remove(&entry.feed);
                        self.left_feeds.extend((entry.action == Action::Leave).then_some(entry.feed));
                    }
                    None => drop(self.ignored_feeds.insert(entry.feed)),
                }
                (self.count, self.anchor) = (index + 1, Some(id));
                feeds.push(entry.feed);
            }
            (self.count, self.anchor) = (range.end, Some(anchor));
        }
        Ok(())
    }

    /// Returns the feed's follows after `entry`, or `None` if it does not count.
    fn evaluate_entry(&self, graph: &Graph, index: u32, entry: Entry) -> Option<Vec<u32>> {
        if graph.is_concurrent_with_revocation(index) {
            return None;
        }
        let mut follows = self.follows.get(&entry.feed).cloned().unwrap_or_default();
        follows.retain(|&follow| !graph.is_in_past(follow, index));
        follows.extend((entry.action == Action::Follow).then_some(index));
        Some(follows)
    }
}
