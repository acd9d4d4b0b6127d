//! When a stream waits at a message whose text is on its way, so that the `post` event has it.
//!
//! It waits only while no other feed's event is behind it, and only for the start of a download. After that the event has
//! no text, and an update follows.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_core::TangleId;
use tangle_sync::Time;

use super::limits::MAX_TEXT_WAIT;
use crate::DeviceNode;

#[derive(Clone, Copy, PartialEq, Eq)]
enum TextWait {
    /// A read has started it. The next flush sets its deadline.
    Started,
    Until(Duration),
    Expired,
}

/// By feed, until its download ends.
#[derive(Default)]
pub(crate) struct TextWaits(BTreeMap<TangleId, TextWait>);

impl TextWaits {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let get_deadline = |wait: &TextWait| match *wait {
            TextWait::Started => Some(Duration::ZERO),
            TextWait::Until(deadline) => Some(deadline),
            TextWait::Expired => None,
        };
        self.0.values().filter_map(get_deadline).min()
    }

    pub(super) fn start_wait(&mut self, feed: TangleId) {
        self.0.entry(feed).or_insert(TextWait::Started);
    }
}

impl DeviceNode {
    /// Tells whether a stream of `feeds` that has passed `sequence` waits at a message of `feed` without text.
    pub(super) fn may_wait_for_texts(&self, feed: &TangleId, sequence: u64, feeds: Option<&[TangleId]>) -> bool {
        let store = self.get_store();
        let has_arrival = |other: &TangleId| other != feed && store.get_last_arrival(other) > sequence;
        let mut late_arrivals = std::iter::successors(store.find_next_late_arrival(sequence), |run| {
            store.find_next_late_arrival(run.first_sequence + run.range.len() as u64 - 1)
        });
        self.text_waits.0.get(feed) != Some(&TextWait::Expired)
            && self.expects_bodies(feed)
            && late_arrivals.all(|run| run.tangle == *feed || feeds.is_some_and(|feeds| !feeds.contains(&run.tangle)))
            && !feeds.map_or_else(
                || self.list_followed_feeds().iter().any(has_arrival),
                |feeds| feeds.iter().any(has_arrival),
            )
    }

    pub(crate) fn update_text_waits(&mut self, now: Time) {
        let mut waits = std::mem::take(&mut self.text_waits.0);
        waits.retain(|feed, _| self.expects_bodies(feed));
        for wait in waits.values_mut() {
            match *wait {
                TextWait::Started => *wait = TextWait::Until(now.monotonic + MAX_TEXT_WAIT),
                TextWait::Until(deadline) if deadline <= now.monotonic => {
                    *wait = TextWait::Expired;
                    self.context.record_change();
                }
                TextWait::Until(_) | TextWait::Expired => {}
            }
        }
        self.text_waits.0 = waits;
    }

    /// Tells whether the missing bodies of `feed` are yet to be asked for at a home, or its keys are on their way.
    fn expects_bodies(&self, feed: &TangleId) -> bool {
        let has_missing_body = || matches!(self.get_store().find_newest_missing_body(feed, u32::MAX), Ok(Some(_)));
        self.is_relay_expected()
            && self.is_feed_followed(feed)
            && (self.expects_keys(feed) || !self.is_tangle_synced(feed) && has_missing_body())
    }
}
