//! Fetching the bodies and parts that this end lacks, newest first. On-demand parts come last, and delay no `Synced`.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::{IdPrefix, SliceId};
use tangle_store::Supply;

use super::answers::{Answers, find_entries};
use super::fetch::{BodyFetch, FetchRound, Request, Requested, StoredAnswer, Urgency};
use super::ranges::RangeQueue;
use super::receiver::ReceiveState;
use super::{Channel, Context, Result, Scope, check_store_capacity};
use crate::engine::connections::Connection;
use crate::engine::{Admission, Upload};
use crate::limits::{MAX_BODY_REQUESTS, MAX_FETCH_QUEUE_RANGES, MAX_UNCOMMITTED_BODY_BYTES, get_chunk_bytes};
use crate::message::{ChannelMessage, Violation};

/// Each range costs a request, so more than these are fetched as the one range that covers them.
const MAX_SEPARATE_RANGES: usize = 16;

#[derive(Default)]
pub(super) struct Bodies {
    pub fetch: Option<Box<BodyFetch>>,
    pub answers: Answers,
    /// At both ends: whether the acceptor has announced a fetch, and not yet its end.
    pub is_fetch_announced: bool,
    /// See [`StreamOffsets::content_bytes`](crate::StreamOffsets::content_bytes).
    pub content_bytes: u64,
}

impl Bodies {
    pub fn has_output(&self) -> bool {
        !self.answers.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.fetch.is_none() && !self.has_output() && !self.answers.awaits_request() && !self.is_fetch_announced
    }

    pub fn end_fetch(&mut self, connection: &mut Connection) -> Option<Box<BodyFetch>> {
        self.fetch.take().inspect(|fetch| connection.window.stream_weight -= fetch.weight)
    }

    fn get_oldest_request(&self) -> Option<&Requested> {
        Some(&self.fetch.as_ref()?.requests.front()?.content)
    }
}

impl Channel {
    /// Makes what the entries `range` lack the next to be requested.
    pub fn fetch_bodies(&mut self, range: Range<u32>) {
        if self.may_fetch_bodies() && self.phase.is_streaming() {
            let fetch = self.bodies.fetch.get_or_insert_default();
            if !fetch.has_queued_demands() {
                fetch.round = FetchRound { number: fetch.round.number + 1, start_time: None };
            }
            let queue = &mut fetch.queues[Urgency::Required as usize];
            // A part of a longer range goes ahead of the rest of it.
            let is_inside = |last: &Range<u32>| last.start <= range.start && range.end < last.end;
            match queue.ranges.last().is_some_and(is_inside) && queue.ranges.len() < MAX_FETCH_QUEUE_RANGES {
                true => queue.ranges.push(range),
                false => queue.push_range(range),
            }
        }
    }

    /// Asks for what the entries `range` have just begun to lack. A channel that has not finished asks for everything later.
    pub fn handle_new_demand(&mut self, context: &mut Context, range: Range<u32>) {
        let is_acceptor = !self.id.is_opener && self.phase.is_streaming() && self.may_fetch_bodies();
        if is_acceptor && !std::mem::replace(&mut self.bodies.is_fetch_announced, true) {
            self.send_message(context, &ChannelMessage::FetchingBodies(true));
        }
        // Before the peer's `Synced`, an opener fetches only opened pages. The backlog's bodies would delay its headers.
        let is_fetching_all =
            self.bodies.fetch.as_ref().is_some_and(|fetch| !self.id.is_opener || fetch.delayed_status.is_some());
        if self.has_finished_receiving() || is_fetching_all {
            self.fetch_bodies(range);
        }
    }

    pub fn is_transferring_bodies(&self) -> bool {
        !self.bodies.is_idle()
    }

    /// Tells whether the peer has yet to answer a request that was sent before `time`.
    pub fn has_request_before(&self, time: Duration) -> bool {
        let request = self.bodies.fetch.as_ref().and_then(|fetch| fetch.requests.front());
        request.is_some_and(|request| request.send_time < time)
    }

    /// Sends an empty request. Its answer follows the acceptor's announcement of any fetch that earlier messages cause.
    pub(super) fn await_peer_reaction(&mut self, context: &mut Context) {
        let request_count = self.bodies.fetch.as_ref().map_or(0, |fetch| fetch.requests.len());
        if self.may_fetch_bodies() && self.phase.is_streaming() && request_count < MAX_BODY_REQUESTS {
            let (content, urgency) = (Requested::Bodies(Vec::new()), Urgency::OnDemand);
            let fetch = self.bodies.fetch.get_or_insert_default();
            let (round, send_time) = (fetch.round, Duration::ZERO);
            fetch.requests.push_back(Request { round, content, urgency, byte_count: 0, send_time, is_timed: false });
            self.send_message(context, &ChannelMessage::FetchBodies(Vec::new()));
        }
    }

    pub fn is_fetching_bodies(&self) -> bool {
        self.bodies.fetch.is_some()
    }

    /// Tells whether bytes that every reader needs may be about to arrive. A parked message may be a notice.
    pub fn awaits_required_bodies(&self) -> bool {
        let is_fetching = self.bodies.fetch.as_ref().is_some_and(|fetch| fetch.has_work(Urgency::Required));
        is_fetching || !self.parked_messages.is_empty()
    }

    /// Makes [`is_fetch_awaited`](Self::is_fetch_awaited) hold until the present demands are answered and committed.
    pub fn await_fetch(&mut self) {
        self.bodies.fetch.iter_mut().for_each(|fetch| fetch.awaited_round = Some(fetch.round.number));
    }

    pub fn is_fetch_awaited(&self) -> bool {
        self.bodies.fetch.as_ref().is_some_and(|fetch| fetch.awaited_round.is_some())
    }

    /// Returns the start of the oldest round of requests that is unfinished.
    pub fn get_fetch_start_time(&self) -> Option<Duration> {
        self.bodies.fetch.as_ref()?.find_oldest_round()?.start_time
    }

    pub(super) fn may_fetch_bodies(&self) -> bool {
        let is_revocation_upload = self.receiver.is_revocation_upload || matches!(self.scope, Scope::Revocation(_));
        !is_revocation_upload && self.receiver.state != ReceiveState::Refusing
    }

    /// Requests as much as the channel's share of the window holds, and reports what has waited for the fetch.
    pub fn request_bodies(&mut self, context: &mut Context, now: Duration) -> Result {
        while let Some(fetch) = &mut self.bodies.fetch {
            fetch.round.start_time.get_or_insert(now);
            let window_bytes = context.connection.update_share(self.key, &mut fetch.weight);
            let urgency =
                if fetch.queues[Urgency::Required as usize].is_empty() { Urgency::OnDemand } else { Urgency::Required };
            let in_flight_bytes = fetch.requests.iter().map(|request| request.byte_count).sum::<u64>();
            let uncommitted_bytes = fetch.uncommitted.iter().map(|answer| answer.byte_count).sum::<u64>();
            let has_room = in_flight_bytes < window_bytes
                && in_flight_bytes + uncommitted_bytes < MAX_UNCOMMITTED_BODY_BYTES
                && fetch.requests.len() < MAX_BODY_REQUESTS;
            if !has_room || fetch.queues[urgency as usize].is_empty() {
                let oldest_round = fetch.find_oldest_round();
                fetch.awaited_round.take_if(|awaited| oldest_round.is_none_or(|round| round.number > *awaited));
                match (fetch.has_work(Urgency::Required), fetch.has_work(Urgency::OnDemand)) {
                    (true, _) => {}
                    (false, false) => self.finish_fetch(context),
                    (false, true) => {
                        fetch.delayed_status.take().into_iter().for_each(|status| self.report_synced(context, status))
                    }
                }
                break;
            }
            let (source, max_bytes) =
                ((&mut *context.store, &self.tangle), get_chunk_bytes(fetch.requested_bytes).min(window_bytes / 4));
            let request = match fetch.queues[urgency as usize].cursor {
                Some(_) => fetch.advance_cursor(source, urgency, max_bytes)?,
                None => fetch.advance_ranges(source, urgency, max_bytes)?,
            };
            if let Some((content, message, erasures, byte_count)) = request {
                let is_timed = in_flight_bytes + byte_count >= window_bytes;
                let round = fetch.round;
                fetch.requests.push_back(Request { round, content, urgency, byte_count, send_time: now, is_timed });
                fetch.requested_bytes += byte_count;
                if !erasures.is_empty() {
                    self.send_message(context, &ChannelMessage::RequiredErasures(erasures));
                }
                self.send_message(context, &message);
            }
        }
        Ok(())
    }

    /// Reports what has waited for the fetch, if there was one.
    pub(super) fn finish_fetch(&mut self, context: &mut Context) {
        if let Some(status) = self.bodies.end_fetch(context.connection).and_then(|fetch| fetch.delayed_status) {
            self.report_synced(context, status);
        }
        if !self.id.is_opener && self.has_finished_receiving() && std::mem::take(&mut self.bodies.is_fetch_announced) {
            self.send_message(context, &ChannelMessage::FetchingBodies(false));
        }
    }

    /// Stores the answer to the oldest request. The store skips any body that is not the signed one.
    pub(super) fn handle_bodies(
        &mut self,
        context: &mut Context,
        bodies: Vec<Bytes>,
        admission: &mut Admission,
    ) -> Result {
        let indexes = match self.bodies.get_oldest_request() {
            _ if self.is_refusing_uploads() => return Ok(()),
            Some(Requested::Bodies(indexes)) => indexes.iter().copied(),
            _ => return Err(Violation::UnexpectedMessage.into()),
        };
        check_store_capacity(context.store)?;
        let bodies = indexes.zip(bodies).filter(|(_, body)| !body.is_empty());
        let supply = context.store.prepare_bodies(&self.tangle, bodies.collect());
        let supply = await_erasure(context.store, supply)?;
        self.store_answer(context, supply, admission)
    }

    /// Like [`handle_bodies`](Self::handle_bodies), for slices of parts.
    pub(super) fn handle_slices(
        &mut self,
        context: &mut Context,
        (slices, next_available): (Vec<Bytes>, Option<SliceId>),
        admission: &mut Admission,
    ) -> Result {
        let (index, last_id) = match self.bodies.get_oldest_request() {
            _ if self.is_refusing_uploads() => return Ok(()),
            Some(Requested::Slices(index, ids)) if slices.len() <= ids.len() => (*index, ids[ids.len() - 1]),
            _ => return Err(Violation::UnexpectedMessage.into()),
        };
        check_store_capacity(context.store)?;
        let supply = context.store.prepare_slices(&self.tangle, index, slices);
        let supply = await_erasure(context.store, supply)?;
        let cursors =
            self.bodies.fetch.iter_mut().flat_map(|fetch| &mut fetch.queues).flat_map(|queue| &mut queue.cursor);
        for cursor in cursors.filter(|cursor| cursor.post.index == index && cursor.next_id > last_id) {
            cursor.next_id = cursor.next_id.max(next_available.unwrap_or(SliceId(u32::MAX)));
        }
        self.store_answer(context, supply, admission)
    }

    fn store_answer(&mut self, context: &mut Context, supply: Supply, admission: &mut Admission) -> Result {
        let fetch = self.bodies.fetch.as_mut().ok_or(Violation::UnexpectedMessage)?;
        let Request { round, urgency, send_time, is_timed, .. } =
            fetch.requests.pop_front().ok_or(Violation::UnexpectedMessage)?;
        if is_timed {
            context.connection.answered_request_time = Some(send_time);
        }
        let answer = StoredAnswer { round, urgency, byte_count: supply.count_bytes(), is_release: supply.is_release() };
        let byte_count = answer.byte_count;
        if byte_count > 0 {
            let (store, tangle, uploader, posts) = (&mut *context.store, &self.tangle, &self.reader, &mut Vec::new());
            let mut upload = Upload {
                channel: self.id,
                tangle,
                uploader,
                posts,
                body_bytes: answer.byte_count,
                is_last: true,
                is_revocation_upload: false,
                can_name_final_heads: false,
                final_heads: None,
            };
            match admission(store, &mut upload) {
                Ok(()) => fetch.uncommitted.extend(store.put_supply(supply, self.key.to_source()).then_some(answer)),
                Err(refusal) => self.refuse_uploads(context, refusal),
            }
        }
        self.bodies.content_bytes += byte_count;
        self.record_progress(context);
        Ok(())
    }

    /// Takes the commit of bodies or parts of the entries `indexes`. The peer is told, unless it has them already.
    pub fn handle_body_commit(&mut self, indexes: &[u32], is_source: bool) {
        let answer = self.bodies.fetch.as_mut().and_then(|fetch| fetch.uncommitted.pop_front_if(|_| is_source));
        if answer.is_none_or(|answer| answer.is_release) && self.phase.has_snapshot() {
            self.queue_notices(indexes);
        }
    }

    pub(super) fn handle_body_notice(&mut self, context: &mut Context, prefixes: &[IdPrefix]) -> Result {
        if context.store.find_newest_missing_body(&self.tangle, u32::MAX)?.is_some() {
            let indexes = context.store.read_graph(&self.tangle, |graph| find_entries(graph, prefixes))?;
            let ranges =
                RangeQueue::default().union(indexes.into_iter().flatten().map(|index| index..index + 1).collect());
            ranges
                .limit_range_count(MAX_SEPARATE_RANGES)
                .into_ranges()
                .for_each(|range| self.handle_new_demand(context, range));
        }
        Ok(())
    }
}

/// Makes a device's channel repeat an answer whose entry is still being erased, as right after an eviction.
fn await_erasure(store: &tangle_store::Store, supply: tangle_store::Result<Supply>) -> Result<Supply> {
    match supply {
        Err(tangle_store::StoreError::TangleInUse { .. })
            if store.has_own_key() && store.get_write_error().is_none() =>
        {
            Err(crate::engine::ChannelError::StoreBusy)
        }
        supply => Ok(supply?),
    }
}
