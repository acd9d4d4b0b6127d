//! Chooses the next request for missing bodies and parts.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tangle_core::{IdPrefix, PartsRoot, SliceId, TangleId};
use tangle_store::{MissingBody, Store};

use super::Result;
use crate::limits::{MAX_FETCH_IDS, MAX_FETCH_QUEUE_RANGES};
use crate::message::{ChannelMessage, SyncStatus};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Urgency {
    Required,
    OnDemand,
}

pub(super) enum Requested {
    Bodies(Vec<u32>),
    Slices(u32, Vec<SliceId>),
}

/// The demands that were queued between two moments at which both queues were empty. A fetch that new demands keep
/// alive still finishes each round.
#[derive(Clone, Copy, Default)]
pub(super) struct FetchRound {
    pub number: u64,
    /// `None` until the round's first turn to send requests.
    pub start_time: Option<Duration>,
}

pub(super) struct Request {
    pub round: FetchRound,
    pub content: Requested,
    pub urgency: Urgency,
    pub byte_count: u64,
    pub send_time: Duration,
    /// Whether it filled the window, so that its round trip includes the window's queue.
    pub is_timed: bool,
}

/// An answer that awaits its commit.
pub(super) struct StoredAnswer {
    pub round: FetchRound,
    pub urgency: Urgency,
    pub byte_count: u64,
    pub is_release: bool,
}

/// The post whose missing slices are being requested.
pub(super) struct SliceCursor {
    pub post: MissingBody,
    pub root: PartsRoot,
    pub next_id: SliceId,
}

/// What is yet to be requested at one urgency.
#[derive(Default)]
pub(super) struct FetchQueue {
    pub cursor: Option<SliceCursor>,
    /// Log ranges. The last index of the last range goes first.
    pub ranges: Vec<Range<u32>>,
}

impl FetchQueue {
    pub fn is_empty(&self) -> bool {
        self.cursor.is_none() && self.ranges.is_empty()
    }

    pub fn push_range(&mut self, range: Range<u32>) {
        let is_full = self.ranges.len() >= MAX_FETCH_QUEUE_RANGES;
        match self.ranges.last_mut() {
            Some(last) if is_full || (last.start <= range.end && range.start <= last.end) => {
                *last = last.start.min(range.start)..last.end.max(range.end)
            }
            _ => self.ranges.push(range),
        }
    }
}

/// It exists while this end has bodies or parts to request, receive or commit.
#[derive(Default)]
pub(super) struct BodyFetch {
    /// By urgency.
    pub queues: [FetchQueue; 2],
    /// The round of `queues`, or the last one if they are empty.
    pub round: FetchRound,
    /// The number of a round that the engine's owner awaits, until that round has finished.
    pub awaited_round: Option<u64>,
    pub requests: VecDeque<Request>,
    pub requested_bytes: u64,
    pub uncommitted: VecDeque<StoredAnswer>,
    /// This fetch's part of the connection's `stream_weight`.
    pub weight: u64,
    /// The peer's status, which is reported once only on-demand parts are left.
    pub delayed_status: Option<SyncStatus>,
}

/// A request that is ready to be sent, its `RequiredErasures`, and the most bytes that its answer can have.
type NextRequest = (Requested, ChannelMessage<'static>, Vec<IdPrefix>, u64);

impl BodyFetch {
    pub fn has_work(&self, urgency: Urgency) -> bool {
        !self.queues[urgency as usize].is_empty()
            || self.requests.iter().any(|request| request.urgency == urgency)
            || self.uncommitted.iter().any(|answer| answer.urgency == urgency)
    }

    pub fn has_queued_demands(&self) -> bool {
        !self.queues.iter().all(FetchQueue::is_empty)
    }

    /// Returns the oldest round that still has something to request, receive or commit.
    pub fn find_oldest_round(&self) -> Option<FetchRound> {
        let uncommitted_round = self.uncommitted.front().map(|answer| answer.round);
        let requested_round = self.requests.front().map(|request| request.round);
        uncommitted_round.or(requested_round).or(self.has_queued_demands().then_some(self.round))
    }

    /// Advances the queue of `urgency` past its newest missing entries. Returns the request for them, if they are bodies.
    pub fn advance_ranges(
        &mut self,
        (store, tangle): (&mut Store, &TangleId),
        urgency: Urgency,
        max_bytes: u64,
    ) -> Result<Option<NextRequest>> {
        let queue = &mut self.queues[urgency as usize];
        let Some(range) = queue.ranges.last_mut() else { return Ok(None) };
        let Some(newest) = store.list_missing_bodies_in(tangle, range.clone(), 1)?.pop() else {
            queue.ranges.pop();
            return Ok(None);
        };
        if newest.parts.is_some() || urgency == Urgency::OnDemand {
            range.end = newest.index;
            queue.cursor = newest.parts.map(|root| SliceCursor { post: newest, root, next_id: SliceId::COMMON });
            if urgency == Urgency::Required && newest.parts.is_some_and(|root| !root.get_on_demand_indexes().is_empty())
            {
                self.queues[Urgency::OnDemand as usize].push_range(newest.index..newest.index + 1);
            }
            return Ok(None);
        }
        let find_oldest_requested = |request: &Request| match &request.content {
            Requested::Bodies(indexes) if indexes.binary_search_by(|index| newest.index.cmp(index)).is_ok() => indexes
                .chunk_by(|newer, older| *newer == older + 1)
                .filter_map(<[_]>::last)
                .find(|oldest| **oldest <= newest.index)
                .copied(),
            _ => None,
        };
        if let Some(index) = self.requests.iter().find_map(find_oldest_requested) {
            range.end = index;
            return Ok(None);
        }
        // Listing an entry reads it, so this assumes typical bodies rather than the shortest.
        let max_count = (max_bytes as usize / 192).min(range.len()).clamp(1, MAX_FETCH_IDS);
        let (mut indexes, mut prefixes, mut erasures, mut byte_count) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for body in store.list_missing_bodies_in(tangle, range.start..newest.index + 1, max_count)? {
            let is_alike = body.parts.is_none()
                && body.includes_retained == newest.includes_retained
                && body.erasure.is_some() == newest.erasure.is_some();
            if !is_alike || byte_count >= max_bytes {
                break;
            }
            byte_count += u64::from(body.digest.length);
            indexes.push(body.index);
            prefixes.push(body.id.get_prefix());
            erasures.extend(body.erasure.map(|id| id.get_prefix()));
        }
        range.end = indexes.last().copied().unwrap_or(newest.index);
        let create_message =
            if newest.includes_retained { ChannelMessage::FetchRetainedBodies } else { ChannelMessage::FetchBodies };
        Ok(Some((Requested::Bodies(indexes), create_message(prefixes), erasures, byte_count)))
    }

    /// Returns the request for the next slices at the cursor of `urgency`, or removes that cursor.
    pub fn advance_cursor(
        &mut self,
        (store, tangle): (&mut Store, &TangleId),
        urgency: Urgency,
        max_bytes: u64,
    ) -> Result<Option<NextRequest>> {
        let cursor = &mut self.queues[urgency as usize].cursor;
        let Some(SliceCursor { post, root, next_id }) = cursor else { return Ok(None) };
        let is_requested = |id: &SliceId| {
            let has_id = |request: &Request| matches!(&request.content, Requested::Slices(index, ids) if *index == post.index && ids.binary_search(id).is_ok());
            self.requests.iter().any(has_id)
        };
        let is_due = |id: &SliceId| {
            let is_on_demand = root.get_on_demand_indexes().contains(&id.get_first_index());
            *id >= *next_id && is_on_demand == (urgency == Urgency::OnDemand) && !is_requested(id)
        };
        let (mut slices, mut byte_count) = (Vec::new(), 0);
        for id in store.list_missing_slices(tangle, post.index)?.into_iter().filter(is_due).take(MAX_FETCH_IDS) {
            if byte_count > 0 && byte_count + root.get_max_slice_bytes(id) > max_bytes {
                break;
            }
            byte_count += root.get_max_slice_bytes(id);
            slices.push(id);
        }
        let Some(last_id) = slices.last() else {
            *cursor = None;
            return Ok(None);
        };
        *next_id = SliceId(last_id.0 + 1);
        let content = Requested::Slices(post.index, slices.clone());
        let message = ChannelMessage::FetchParts {
            post: post.id.get_prefix(),
            slices,
            includes_retained: match urgency {
                Urgency::Required => post.includes_retained,
                Urgency::OnDemand => post.includes_retained_files,
            },
        };
        Ok(Some((content, message, Vec::from_iter(post.erasure.map(|id| id.get_prefix())), byte_count)))
    }
}
