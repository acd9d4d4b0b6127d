//! Fetching the bodies that this end lacks, newest first, and serving those that the peer lacks.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tangle_core::{Graph, IdPrefix, ReadAccess};

use super::ranges::RangeQueue;
use super::receiver::ReceiveState;
use super::sender::{AccessCheck, Announcement};
use super::{Channel, Context, Result, Scope, check_store_capacity};
use crate::engine::connections::Connection;
use crate::engine::{Admission, Upload};
use crate::limits::{
    MAX_BODY_ANSWER_BYTES, MAX_BODY_REQUESTS, MAX_FETCH_IDS, MAX_FETCH_QUEUE_RANGES, MAX_UNCOMMITTED_BODY_BYTES,
    get_chunk_bytes,
};
use crate::message::{ChannelMessage, SyncStatus, Violation};

/// A requested post is first looked for this far below the previous one, which needs no index of IDs.
const NEIGHBOR_DISTANCE: u32 = 16;

struct Request {
    indexes: Vec<u32>,
    byte_count: u64,
    send_time: Duration,
    /// Whether it filled the window, so that its round trip includes the window's queue.
    is_timed: bool,
}

/// It exists while this end has bodies to request, receive or commit.
#[derive(Default)]
pub(super) struct BodyFetch {
    /// The log ranges whose missing bodies are yet to be requested. The last index of the last range goes first.
    ranges: Vec<Range<u32>>,
    requests: VecDeque<Request>,
    requested_bytes: u64,
    /// The stored answers that await their commit: the log indexes and the size of each.
    uncommitted: VecDeque<(Vec<u32>, u64)>,
    /// This fetch's part of the connection's `stream_weight`.
    weight: u64,
    /// The peer's status, which is reported once the fetch has ended.
    pub delayed_status: Option<SyncStatus>,
}

enum BodyOutput {
    Answer(Vec<IdPrefix>),
    Notice(Vec<u32>),
}

#[derive(Default)]
pub(super) struct Bodies {
    pub fetch: Option<Box<BodyFetch>>,
    outputs: VecDeque<BodyOutput>,
    /// At both ends: whether the acceptor has announced a fetch, and not yet its end.
    pub is_fetch_announced: bool,
}

impl Bodies {
    pub fn has_output(&self) -> bool {
        !self.outputs.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.fetch.is_none() && !self.has_output() && !self.is_fetch_announced
    }

    pub fn end_fetch(&mut self, connection: &mut Connection) -> Option<Box<BodyFetch>> {
        self.fetch.take().inspect(|fetch| connection.window.stream_weight -= fetch.weight)
    }
}

impl Channel {
    /// Makes the missing bodies among the entries `range` the next to be requested.
    pub fn fetch_bodies(&mut self, range: Range<u32>) {
        if self.may_fetch_bodies() && self.phase.is_streaming() {
            let ranges = &mut self.bodies.fetch.get_or_insert_default().ranges;
            let is_full = ranges.len() >= MAX_FETCH_QUEUE_RANGES;
            match ranges.last_mut() {
                Some(last) if is_full || last.end == range.start => {
                    *last = last.start.min(range.start)..last.end.max(range.end)
                }
                _ => ranges.push(range),
            }
        }
    }

    pub fn is_fetching_bodies(&self) -> bool {
        self.bodies.fetch.is_some()
    }

    pub(super) fn may_fetch_bodies(&self) -> bool {
        let is_revocation_upload = self.receiver.is_revocation_upload || matches!(self.scope, Scope::Revocation(_));
        !is_revocation_upload && self.receiver.state != ReceiveState::Refusing
    }

    /// Requests as many bodies as the channel's share of the window holds, or ends the fetch.
    pub fn request_bodies(&mut self, context: &mut Context, now: Duration) -> Result {
        while let Some(fetch) = &mut self.bodies.fetch {
            let window_bytes = context.connection.update_share(self.key, &mut fetch.weight);
            let in_flight_bytes = fetch.requests.iter().map(|request| request.byte_count).sum::<u64>();
            let uncommitted_bytes = fetch.uncommitted.iter().map(|(_, byte_count)| byte_count).sum::<u64>();
            let has_room = in_flight_bytes < window_bytes
                && in_flight_bytes + uncommitted_bytes < MAX_UNCOMMITTED_BODY_BYTES
                && fetch.requests.len() < MAX_BODY_REQUESTS;
            let Some(range) = fetch.ranges.last_mut().filter(|_| has_room) else {
                if in_flight_bytes + uncommitted_bytes == 0 {
                    self.finish_fetch(context);
                }
                break;
            };
            let max_bytes = get_chunk_bytes(fetch.requested_bytes).min(window_bytes / 4);
            // Listing an entry reads it, so this assumes typical bodies rather than the shortest.
            let max_count = (max_bytes as usize / 192).min(range.len()).clamp(1, MAX_FETCH_IDS);
            let mut missing = context.store.list_missing_bodies(&self.tangle, range.end, max_count)?;
            let mut byte_count = 0;
            missing.retain(|body| {
                let is_included = body.index >= range.start && byte_count < max_bytes;
                byte_count += if is_included { body.digest.length.into() } else { 0 };
                is_included
            });
            let Some(oldest) = missing.last() else {
                fetch.ranges.pop();
                continue;
            };
            range.end = oldest.index;
            let (indexes, prefixes) = missing.iter().map(|body| (body.index, body.id.get_prefix())).unzip();
            let is_timed = in_flight_bytes + byte_count >= window_bytes;
            fetch.requests.push_back(Request { indexes, byte_count, send_time: now, is_timed });
            fetch.requested_bytes += byte_count;
            self.send_message(context, &ChannelMessage::FetchBodies(prefixes));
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
        if self.receiver.state == ReceiveState::Refusing {
            return Ok(());
        }
        check_store_capacity(context.store)?;
        let fetch = self.bodies.fetch.as_mut().ok_or(Violation::UnexpectedMessage)?;
        let request = fetch.requests.pop_front().ok_or(Violation::UnexpectedMessage)?;
        if request.is_timed {
            context.connection.answered_request_time = Some(request.send_time);
        }
        let bodies = Vec::from_iter(request.indexes.into_iter().zip(bodies).filter(|(_, body)| !body.is_empty()));
        let body_bytes = bodies.iter().map(|(_, body)| body.len() as u64).sum();
        if body_bytes > 0 {
            let (store, tangle, uploader, posts) = (&mut *context.store, &self.tangle, &self.reader, &mut Vec::new());
            let mut upload = Upload {
                channel: self.id,
                tangle,
                uploader,
                posts,
                body_bytes,
                is_last: true,
                is_revocation_upload: false,
            };
            let was_parking = store.set_parking(false);
            let result = admission(store, &mut upload).map(|()| store.put_bodies(tangle, bodies));
            store.set_parking(was_parking);
            match result {
                Ok(indexes) => {
                    fetch.uncommitted.extend(Some((indexes?, body_bytes)).filter(|(indexes, _)| !indexes.is_empty()))
                }
                Err(refusal) => self.refuse_uploads(context, refusal),
            }
        }
        self.record_progress(context);
        Ok(())
    }

    /// Tells the peer of the committed bodies of the entries `indexes`, unless it has sent them.
    pub fn handle_body_commit(&mut self, indexes: &[u32]) {
        let own_answer =
            self.bodies.fetch.as_mut().and_then(|fetch| fetch.uncommitted.pop_front_if(|(own, _)| own == indexes));
        if own_answer.is_none() && self.phase.has_snapshot() && self.bodies.outputs.len() < MAX_BODY_REQUESTS {
            indexes
                .chunks(MAX_FETCH_IDS)
                .for_each(|indexes| self.queue_body_output(BodyOutput::Notice(indexes.to_vec())));
        }
    }

    pub(super) fn handle_body_notice(&mut self, context: &mut Context, prefixes: &[IdPrefix]) -> Result {
        if context.store.find_newest_missing_body(&self.tangle, u32::MAX)?.is_some() {
            let indexes = context.store.read_graph(&self.tangle, |graph| find_entries(graph, prefixes))?;
            let ranges =
                RangeQueue::default().union(indexes.into_iter().flatten().map(|index| index..index + 1).collect());
            ranges.into_ranges().for_each(|range| self.fetch_bodies(range));
        }
        Ok(())
    }

    pub(super) fn handle_body_request(&mut self, prefixes: Vec<IdPrefix>) -> Result {
        let answer_count = self.bodies.outputs.iter().filter(|output| matches!(output, BodyOutput::Answer(_))).count();
        if prefixes.len() > MAX_FETCH_IDS || answer_count >= MAX_BODY_REQUESTS {
            return Err(Violation::TooManyRequests.into());
        }
        self.queue_body_output(BodyOutput::Answer(prefixes));
        Ok(())
    }

    fn queue_body_output(&mut self, output: BodyOutput) {
        // The members of a broadcast group are not told of commits.
        self.sender.invalidate_access();
        self.bodies.outputs.push_back(output);
    }

    /// Sends the oldest answer or notice. The caller has repeated the read check.
    pub(super) fn send_body_output(&mut self, context: &mut Context) -> Result {
        let is_serving = self.scope == Scope::Readable && self.sender.announcement != Announcement::Refused;
        let may_read = |graph: &Graph, index: u32| match &self.sender.access {
            AccessCheck::Fresh(ReadAccess::Full) => is_serving,
            AccessCheck::Fresh(ReadAccess::Past(revocations)) => {
                is_serving && graph.is_in_past_of_any(index, revocations)
            }
            AccessCheck::Fresh(ReadAccess::None) | AccessCheck::Stale(_) => false,
        };
        match self.bodies.outputs.front() {
            None => {}
            Some(BodyOutput::Notice(indexes)) => {
                let prefixes = context.store.read_graph(&self.tangle, |graph| {
                    let readable = indexes.iter().rev().filter(|&&index| index < graph.len() && may_read(graph, index));
                    Vec::from_iter(readable.map(|&index| graph.get_id(index).get_prefix()))
                })?;
                if !prefixes.is_empty() {
                    self.send_message(context, &ChannelMessage::BodiesAvailable(prefixes));
                }
            }
            Some(BodyOutput::Answer(prefixes)) => {
                let entries = context.store.read_graph(&self.tangle, |graph| {
                    Vec::from_iter(
                        find_entries(graph, prefixes)
                            .into_iter()
                            .map(|index| index.filter(|&index| may_read(graph, index))),
                    )
                })?;
                let mut indexes = Vec::from_iter(entries.iter().flatten().copied());
                indexes.sort_unstable();
                indexes.dedup();
                let payloads =
                    context.store.read_payloads(&self.tangle, indexes.iter().copied(), MAX_BODY_ANSWER_BYTES)?;
                // A repeated prefix gets its body once.
                let mut bodies = Vec::from_iter(payloads.iter().map(|(_, body)| &body.bytes_or_empty()[..]));
                let mut take_body = |index| Some(std::mem::take(bodies.get_mut(indexes.binary_search(&index).ok()?)?));
                let answer =
                    entries.into_iter().map(|index| index.and_then(&mut take_body).unwrap_or_default()).collect();
                self.send_message(context, &ChannelMessage::Bodies(answer));
            }
        }
        self.bodies.outputs.pop_front();
        Ok(())
    }
}

/// Returns the log index of each of `prefixes`, which mostly descend in log order.
fn find_entries(graph: &Graph, prefixes: &[IdPrefix]) -> Vec<Option<u32>> {
    let mut previous_index = graph.len();
    let find_entry = |prefix: &IdPrefix| {
        let mut neighbors = previous_index.saturating_sub(NEIGHBOR_DISTANCE)..previous_index;
        let neighbor = neighbors.rfind(|&index| graph.get_id(index).get_prefix() == *prefix);
        neighbor.or_else(|| graph.find_by_prefix(prefix, |_| true)).inspect(|&index| previous_index = index)
    };
    prefixes.iter().take(MAX_FETCH_IDS).map(find_entry).collect()
}
