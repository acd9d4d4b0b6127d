//! Postpones the event of a message that awaits its key, or whose feed is [unfollowed](super::withheld), without holding up
//! other events.
//!
//! A gap normally closes within seconds. The message then becomes a late arrival, so its one event has its text.
//!
//! Each `post` event has one sequence number for all streams. Only the first reader to reach a message can defer it,
//! the deferral is committed before that reader continues, and it is kept as long as the feed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{PostId, TangleId};
use tangle_store::{Arrival, Store};
use tangle_sync::Time;

use super::limits::{MAX_DEFERRED_EVENTS, MAX_EVENT_DEFERRAL, READ_CHUNK_POST_COUNT};
use super::withheld::WithheldFeeds;
use super::{EventKind, PostEvent, TextState};
use crate::node::values::Table;
use crate::{DeviceNode, Result};

/// By message: its feed, and the sequence number of its event once that is released.
const DEFERRALS: Table<(TangleId, Option<u64>)> = Table::new("deferred-events/2/");
/// By feed. Written by earlier releases.
const LEGACY_DEFERRALS: Table<Vec<(PostId, LegacyDeferral)>> = Table::new("deferred-events/1/");

#[derive(Serialize, Deserialize)]
enum LegacyDeferral {
    Pending,
    Released,
    Placed(u64),
}

#[derive(Default)]
struct PendingEvents {
    posts: BTreeSet<PostId>,
    /// When they are released without their keys.
    deadline: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct DeferredEvents {
    pending: BTreeMap<TangleId, PendingEvents>,
    /// By the sequence number of the event.
    released: BTreeMap<u64, (TangleId, PostId)>,
    /// The last sequence number at the start. A reader of an earlier process may have reached it.
    initial_sequence: u64,
    /// By feed, the highest sequence number that a reader has reached since the start.
    read_sequences: BTreeMap<TangleId, u64>,
    pub(super) withheld: WithheldFeeds,
}

impl DeferredEvents {
    pub fn load(store: &mut Store) -> Self {
        for (feed, deferrals) in LEGACY_DEFERRALS.list(store) {
            for (id, deferral) in deferrals {
                let sequence = if let LegacyDeferral::Placed(sequence) = deferral { Some(sequence) } else { None };
                DEFERRALS.put(store, &id.0, &(TangleId::from_bytes(feed), sequence));
            }
            LEGACY_DEFERRALS.delete(store, &feed);
        }
        let mut events = Self {
            initial_sequence: store.get_last_sequence(),
            withheld: WithheldFeeds::load(store),
            ..Self::default()
        };
        for (id, (feed, sequence)) in DEFERRALS.list(store) {
            match sequence {
                Some(sequence) => _ = events.released.insert(sequence, (feed, PostId(id))),
                None => _ = events.pending.entry(feed).or_default().posts.insert(PostId(id)),
            }
        }
        events
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let releasable = self.pending.iter().filter(|(feed, _)| self.withheld.find_unfollow_sequence(feed).is_none());
        releasable.map(|(_, pending)| pending.deadline.unwrap_or_default()).min()
    }

    pub(super) fn delete_feed(&mut self, store: &mut Store, feed: &TangleId) {
        let released = self.released.extract_if(.., |_, (other, _)| other == feed).map(|(_, (_, id))| id);
        let pending = self.pending.remove(feed).unwrap_or_default().posts;
        released.chain(pending).for_each(|id| DEFERRALS.delete(store, &id.0));
    }
}

/// Returns the sequence number of the `post` event of the message `id`, or `None` while that is postponed.
pub(super) fn find_event_sequence(store: &Store, id: &PostId, arrival_sequence: u64) -> Option<u64> {
    DEFERRALS.get(store, &id.0).map_or(Some(arrival_sequence), |(_, sequence)| sequence)
}

pub(super) fn is_deferred(store: &Store, id: &PostId) -> bool {
    DEFERRALS.get(store, &id.0).is_some()
}

pub(super) fn list_deferred_prefixes(store: &Store) -> BTreeSet<[u8; 8]> {
    DEFERRALS.list(store).into_iter().map(|(id, _)| PostId(id).get_prefix()).collect()
}

/// Like [`find_event_sequence`], for the arrival `sequences` of the posts that a repair has removed, by ID prefix.
pub(super) fn list_lost_event_sequences(
    store: &Store,
    mut sequences: BTreeMap<[u8; 8], u64>,
) -> BTreeMap<[u8; 8], u64> {
    for (id, (_, event_sequence)) in DEFERRALS.list(store) {
        let prefix = PostId(id).get_prefix();
        if let Some(sequence) = sequences.remove(&prefix).and(event_sequence) {
            sequences.insert(prefix, sequence);
        }
    }
    sequences
}

impl DeviceNode {
    /// Removes the postponed ones from the `events` of one arrival, or puts them at their late arrival.
    pub(super) fn apply_deferrals(&mut self, feed: TangleId, events: &mut Vec<PostEvent>) -> Result<()> {
        let Some(last_sequence) = events.last().map(|event| event.sequence) else { return Ok(()) };
        let awaits_key = |event: &PostEvent| event.post.get_newest_state() == TextState::AwaitingKey;
        let may_defer = events.iter().any(awaits_key) && !self.is_revoked() && self.context.find_role(feed)?.is_some();
        let DeferredEvents { pending, released, initial_sequence, read_sequences, withheld } =
            &mut self.deferred_events;
        let unfollow_sequence = withheld.find_unfollow_sequence(&feed);
        self.context.has_uncommitted_read |= WithheldFeeds::is_uncommitted(self.context.get_store(), &feed);
        let (context, read_sequence) = (&mut self.context, read_sequences.entry(feed).or_insert(*initial_sequence));
        events.retain_mut(|event| {
            let id = event.post.id;
            if released.get(&event.sequence) == Some(&(feed, id)) {
                event.kind = EventKind::Post;
                return true;
            }
            let is_withheld = unfollow_sequence.is_some_and(|sequence| event.sequence > sequence);
            if event.kind != EventKind::Post {
                return !is_withheld || event.kind != EventKind::Update;
            }
            if !may_defer && !is_withheld && pending.is_empty() && released.is_empty() {
                return true;
            }
            if !is_deferred(context.get_store(), &id) {
                let is_full = pending.get(&feed).is_some_and(|pending| pending.posts.len() >= MAX_DEFERRED_EVENTS);
                if !is_withheld && (!may_defer || !awaits_key(event) || event.sequence <= *read_sequence || is_full) {
                    return true;
                }
                pending.entry(feed).or_default().posts.insert(id);
                DEFERRALS.put(context.get_store_mut(), &id.0, &(feed, None));
            }
            context.has_uncommitted_read |= DEFERRALS.is_uncommitted(context.get_store(), &id.0);
            false
        });
        *read_sequence = last_sequence.max(*read_sequence);
        Ok(())
    }

    /// Returns the first released event in `after_sequence + 1..=max_sequence`. Its late arrival alone does not suffice,
    /// since the store discards old ones, and those of entries that a repair has moved.
    pub(super) fn find_released_arrival(&mut self, after_sequence: u64, max_sequence: u64) -> Result<Option<Arrival>> {
        let sequences = (Bound::Excluded(after_sequence), Bound::Unbounded);
        while let Some((&first_sequence, &(tangle, id))) = self.deferred_events.released.range(sequences).next()
            && first_sequence <= max_sequence
        {
            if let Some(index) = self.get_store_mut().read_graph(&tangle, |graph| graph.get_index(&id))? {
                return Ok(Some(Arrival { first_sequence, tangle, range: index..index + 1 }));
            }
            // Damage has taken the message, and this reader passes its number. It gets a new one when it returns.
            self.deferred_events.released.remove(&first_sequence);
            self.deferred_events.pending.entry(tangle).or_default().posts.insert(id);
            let (identity, store) = (self.get_identity(), self.context.get_store_mut());
            DEFERRALS.put(store, &id.0, &(tangle, None));
            self.announced.renumberings.add_messages(
                store,
                identity,
                tangle,
                [(Some(id.get_prefix()), first_sequence)],
            );
            self.context.has_uncommitted_read = true;
        }
        Ok(None)
    }

    /// Returns the feeds for [`release_events`](Self::release_events), which is all of them if `may_have_new_keys`.
    pub(crate) fn list_releasable_feeds(&mut self, now: Time, may_have_new_keys: bool) -> Vec<(TangleId, bool)> {
        let DeferredEvents { pending, withheld, .. } = &mut self.deferred_events;
        let feeds = pending.iter_mut().filter_map(|(feed, PendingEvents { deadline, .. })| {
            if withheld.find_unfollow_sequence(feed).is_some() {
                *deadline = None;
                return None;
            }
            let is_timed_out = deadline.take_if(|deadline| *deadline <= now.monotonic).is_some();
            deadline.get_or_insert(now.monotonic + MAX_EVENT_DEFERRAL);
            (is_timed_out || may_have_new_keys).then_some((*feed, is_timed_out))
        });
        feeds.collect()
    }

    /// Releases the pending events of `feed` whose keys have arrived, or with `is_timed_out` all of them.
    pub(crate) fn release_events(&mut self, feed: TangleId, is_timed_out: bool) -> Result<()> {
        let Some(pending) = self.deferred_events.pending.get(&feed) else { return Ok(()) };
        let mut indexes: Vec<u32> = (self.context.get_store_mut())
            .read_graph(&feed, |graph| pending.posts.iter().filter_map(|id| graph.get_index(id)).collect())?;
        indexes.sort_unstable();
        indexes.chunks(READ_CHUNK_POST_COUNT).try_for_each(|indexes| self.release_entries(feed, indexes, is_timed_out))
    }

    fn release_entries(&mut self, feed: TangleId, indexes: &[u32], is_timed_out: bool) -> Result<()> {
        let posts = self.read_feed(feed, |reader| reader.render_posts(indexes))?;
        let (indexes, posts): (Vec<_>, Vec<_>) = (indexes.iter().copied().zip(posts))
            .filter(|(_, post)| is_timed_out || post.get_newest_state() != TextState::AwaitingKey)
            .unzip();
        let (store, DeferredEvents { pending, released, .. }) =
            (self.context.get_store_mut(), &mut self.deferred_events);
        for (sequence, post) in store.record_late_arrivals(&feed, &indexes).into_iter().zip(posts) {
            DEFERRALS.put(store, &post.id.0, &(feed, Some(sequence)));
            released.insert(sequence, (feed, post.id));
            pending.entry(feed).or_default().posts.remove(&post.id);
        }
        pending.retain(|_, pending| !pending.posts.is_empty());
        Ok(())
    }
}
