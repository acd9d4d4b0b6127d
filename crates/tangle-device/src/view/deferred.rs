//! Postpones the event of a message that awaits its key, without holding up other events.
//!
//! A gap normally closes within seconds. The message then becomes a late arrival, so its one event has its text.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{PostId, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

use super::limits::{MAX_DEFERRED_EVENTS, MAX_EVENT_DEFERRAL};
use super::{EventKind, PostEvent, TextState};
use crate::node::values::Table;
use crate::{DeviceNode, Result};

/// By feed, oldest first.
const DEFERRALS: Table<VecDeque<(PostId, Deferral)>> = Table::new("deferred-events/1/");
/// By feed, the highest sequence number of an event that was deferred or sent without its key. The first reader
/// decides, so that all streams agree.
const DECIDED_SEQUENCES: Table<u64> = Table::new("decided-events/1/");

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Deferral {
    Pending,
    /// The message has a late arrival, which no reader has reached yet.
    Released,
    /// The event has this sequence number.
    Placed(u64),
}

/// The feeds with pending events, each with the time at which they are released without their keys.
#[derive(Default)]
pub(crate) struct DeferredEvents(BTreeMap<TangleId, Option<Duration>>);

impl DeferredEvents {
    pub fn load(store: &Store) -> Self {
        let feeds = DEFERRALS.list(store).into_iter();
        let feeds = feeds.filter(|(_, deferrals)| deferrals.iter().any(|(_, state)| *state == Deferral::Pending));
        Self(feeds.map(|(feed, _)| (TangleId::from_bytes(feed), None)).collect())
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.0.values().map(|deadline| deadline.unwrap_or_default()).min()
    }
}

impl DeviceNode {
    /// Removes the postponed ones from the `events` of one arrival, or puts them at their late arrival.
    pub(super) fn apply_deferrals(
        &mut self,
        feed: TangleId,
        is_body_arrival: bool,
        events: &mut Vec<PostEvent>,
    ) -> Result<()> {
        let undecided = self.list_undecided_sequences(feed, events)?;
        let may_defer = !undecided.is_empty() && !self.is_revoked() && self.context.find_role(feed)?.is_some();
        if let Some(sequence) = undecided.last() {
            DECIDED_SEQUENCES.put(self.get_store_mut(), &feed.0, sequence);
        }
        let stored = DEFERRALS.get(self.get_store(), &feed.0).unwrap_or_default();
        let mut deferrals = stored.clone();
        events.retain_mut(|event| match deferrals.iter_mut().find(|(id, _)| *id == event.post.id) {
            Some((_, state)) if is_body_arrival => {
                if [Deferral::Released, Deferral::Placed(event.sequence)].contains(state) {
                    (*state, event.kind) = (Deferral::Placed(event.sequence), EventKind::Post);
                }
                true
            }
            Some(_) => event.kind != EventKind::Post,
            None if may_defer && undecided.contains(&event.sequence) => {
                let is_full = deferrals.len() == MAX_DEFERRED_EVENTS;
                let has_room =
                    !is_full || deferrals.pop_front_if(|(_, state)| matches!(state, Deferral::Placed(_))).is_some();
                if has_room {
                    deferrals.push_back((event.post.id, Deferral::Pending));
                    self.deferred_events.0.entry(feed).or_default();
                }
                !has_room
            }
            None => true,
        });
        if deferrals != stored {
            DEFERRALS.put(self.get_store_mut(), &feed.0, &deferrals);
        }
        Ok(())
    }

    /// Lists the `post` events that no reader has reached and whose messages await their keys. A message of which only
    /// an edit awaits its key is left out, because a stream may have sent it before the edit arrived.
    fn list_undecided_sequences(&mut self, feed: TangleId, events: &[PostEvent]) -> Result<Vec<u64>> {
        let mut sequences = Vec::new();
        for event in events {
            if (event.kind, event.post.state) == (EventKind::Post, TextState::AwaitingKey)
                && Some(event.sequence) > DECIDED_SEQUENCES.get(self.get_store(), &feed.0)
                && self.read_feed(feed, |reader| {
                    let index = reader.find_message(&event.post.id)?;
                    let post = reader.read_posts(&[index])?.remove(0);
                    Ok(reader.read_content(&post, index)? == Err(TextState::AwaitingKey))
                })?
            {
                sequences.push(event.sequence);
            }
        }
        Ok(sequences)
    }

    /// Returns the feeds for [`release_events`](Self::release_events), which is all of them if `may_have_new_keys`.
    pub(crate) fn list_releasable_feeds(&mut self, now: Time, may_have_new_keys: bool) -> Vec<(TangleId, bool)> {
        let feeds = self.deferred_events.0.iter_mut().filter_map(|(feed, deadline)| {
            let is_timed_out = deadline.take_if(|deadline| *deadline <= now.monotonic).is_some();
            deadline.get_or_insert(now.monotonic + MAX_EVENT_DEFERRAL);
            (is_timed_out || may_have_new_keys).then_some((*feed, is_timed_out))
        });
        feeds.collect()
    }

    /// Releases the pending events of `feed` whose keys have arrived, or with `is_timed_out` all of them.
    pub(crate) fn release_events(&mut self, feed: TangleId, is_timed_out: bool) -> Result<()> {
        let mut deferrals = DEFERRALS.get(self.get_store(), &feed.0).unwrap_or_default();
        let pending = deferrals.iter().filter(|(_, state)| *state == Deferral::Pending);
        let indexes: BTreeSet<u32> = self
            .get_store_mut()
            .read_graph(&feed, |graph| pending.filter_map(|(id, _)| graph.get_index(id)).collect())?;
        let indexes = Vec::from_iter(indexes);
        let posts =
            if indexes.is_empty() { Vec::new() } else { self.read_feed(feed, |reader| reader.render_posts(&indexes))? };
        let (awaiting, released): (Vec<_>, Vec<_>) =
            indexes.into_iter().zip(posts).partition(|(_, post)| !is_timed_out && post.state == TextState::AwaitingKey);
        if awaiting.is_empty() {
            self.deferred_events.0.remove(&feed);
        } else if released.is_empty() {
            return Ok(());
        }
        for (id, state) in deferrals.iter_mut().filter(|(_, state)| *state == Deferral::Pending) {
            if !awaiting.iter().any(|(_, post)| post.id == *id) {
                *state = Deferral::Released;
            }
        }
        DEFERRALS.put(self.get_store_mut(), &feed.0, &deferrals);
        self.get_store_mut().record_late_arrivals(&feed, &Vec::from_iter(released.into_iter().map(|(index, _)| index)));
        Ok(())
    }
}
