//! Serving the bodies and parts that the peer lacks, and telling it of new ones.

use std::collections::{BTreeMap, VecDeque};

use tangle_core::{Graph, IdPrefix, SliceId};
use tangle_store::{Audience, RetainedReader, SliceAnswer};

use super::ranges::RangeQueue;
use super::sender::{AccessCheck, Announcement};
use super::{Channel, Context, Delivery, Result, Scope};
use crate::limits::{MAX_BODY_ANSWER_BYTES, MAX_BODY_REQUESTS, MAX_FETCH_IDS, MAX_FETCH_QUEUE_RANGES};
use crate::message::{ChannelMessage, Reader, Violation};

/// A requested post is first looked for this far below the previous one, which needs no index of IDs.
const NEIGHBOR_DISTANCE: u32 = 16;

pub(super) enum PeerRequest {
    Bodies { posts: Vec<IdPrefix>, includes_retained: bool },
    Slices { post: IdPrefix, slices: Vec<SliceId>, includes_retained: bool },
}

#[derive(Default)]
pub(super) struct Answers {
    /// Each with the changes that this end needs to serve its posts, by position.
    requests: VecDeque<(PeerRequest, Vec<IdPrefix>)>,
    next_erasures: Vec<IdPrefix>,
    /// The entries of which this end has stored more than the peer knows.
    notices: RangeQueue,
}

impl Answers {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.notices.is_empty()
    }

    /// Tells whether the peer has announced a request that has not arrived.
    pub fn awaits_request(&self) -> bool {
        !self.next_erasures.is_empty()
    }
}

impl Channel {
    pub(super) fn get_audience(&self) -> Audience {
        let identity = match &self.reader {
            Reader::Relay => return Audience::Carrier(None),
            Reader::Key(principal) | Reader::UnconfirmedKey(principal) => principal.identity,
            Reader::RevokedKey { identity, .. } => *identity,
        };
        if self.delivery == Delivery::Direct { Audience::Carrier(Some(identity)) } else { Audience::Reader(identity) }
    }

    pub(super) fn handle_peer_request(&mut self, request: PeerRequest) -> Result {
        let is_valid = match &request {
            PeerRequest::Bodies { posts, .. } => posts.len() <= MAX_FETCH_IDS,
            PeerRequest::Slices { slices, .. } => {
                slices.len() <= MAX_FETCH_IDS && slices.is_sorted_by(|left, right| left < right)
            }
        };
        if !is_valid || self.bodies.answers.requests.len() >= MAX_BODY_REQUESTS {
            return Err(Violation::TooManyRequests.into());
        }
        // The members of a broadcast group are not told of commits.
        self.sender.invalidate_access();
        let answers = &mut self.bodies.answers;
        answers.requests.push_back((request, std::mem::take(&mut answers.next_erasures)));
        Ok(())
    }

    pub(super) fn handle_required_erasures(&mut self, erasures: Vec<IdPrefix>) -> Result {
        if erasures.len() > MAX_FETCH_IDS {
            return Err(Violation::TooManyRequests.into());
        }
        self.bodies.answers.next_erasures = erasures;
        Ok(())
    }

    pub(super) fn queue_notices(&mut self, indexes: &[u32]) {
        self.sender.invalidate_access();
        let notices = std::mem::take(&mut self.bodies.answers.notices);
        let notices = notices.union(indexes.iter().map(|&index| index..index + 1).collect());
        self.bodies.answers.notices = notices.limit_range_count(MAX_FETCH_QUEUE_RANGES);
    }

    /// Sends one notice and the oldest answer. The caller has repeated the read check.
    pub(super) fn send_body_output(&mut self, context: &mut Context) -> Result {
        self.send_notice(context)?;
        let byte_count = match self.bodies.answers.requests.front() {
            None => 0,
            Some((PeerRequest::Bodies { posts, includes_retained }, erasures)) => {
                let entries = self.find_readable_entries(context, posts, erasures)?;
                self.send_bodies(context, entries, self.get_retained_reader(erasures).filter(|_| *includes_retained))?
            }
            Some((PeerRequest::Slices { post, slices, includes_retained }, erasures)) => {
                let reader = (self.get_audience(), self.get_retained_reader(erasures).filter(|_| *includes_retained));
                let SliceAnswer { slices, next_available } =
                    match self.find_readable_entries(context, &[*post], erasures)?[0] {
                        Some(index) => context.store.read_slices(
                            &self.tangle,
                            (index, slices.clone()),
                            MAX_BODY_ANSWER_BYTES,
                            reader,
                        )?,
                        None => SliceAnswer::default(),
                    };
                let slices = Vec::from_iter(slices.iter().map(|slice| &slice.encoded()[..]));
                let byte_count = slices.iter().map(|slice| slice.len()).sum();
                self.send_message(context, &ChannelMessage::Parts { next_available, slices });
                byte_count
            }
        };
        self.bodies.answers.requests.pop_front();
        self.bodies.content_bytes += byte_count as u64;
        let is_between_devices = self.delivery == Delivery::Direct && self.reader != Reader::Relay;
        if byte_count > 0 && self.bodies.answers.requests.is_empty() && is_between_devices {
            // No message acknowledges an answer, and the transfer has not ended before the peer has it.
            self.await_peer_reaction(context);
        }
        Ok(())
    }

    fn send_notice(&mut self, context: &mut Context) -> Result {
        let indexes = Vec::from_iter(self.bodies.answers.notices.iterate_ascending().take(MAX_FETCH_IDS));
        if indexes.is_empty() {
            return Ok(());
        }
        let prefixes = context.store.read_graph(&self.tangle, |graph| {
            let readable = indexes.iter().rev().filter(|&&index| index < graph.len() && self.may_read(graph, index));
            Vec::from_iter(readable.map(|&index| graph.get_id(index).get_prefix()))
        })?;
        if !prefixes.is_empty() {
            self.send_message(context, &ChannelMessage::BodiesAvailable(prefixes));
            if self.id.is_opener {
                self.await_peer_reaction(context);
            }
        }
        self.bodies.answers.notices.advance(indexes.len() as u32);
        Ok(())
    }

    /// Returns the size of the bodies.
    fn send_bodies(
        &self,
        context: &mut Context,
        entries: Vec<Option<u32>>,
        retained_for: Option<RetainedReader>,
    ) -> Result<usize> {
        let mut indexes = Vec::from_iter(entries.iter().flatten().copied());
        indexes.sort_unstable();
        indexes.dedup();
        let (store, max_bytes) = (&mut *context.store, MAX_BODY_ANSWER_BYTES);
        let mut bodies: BTreeMap<_, _> = if let Some(reader) = retained_for {
            store.read_retained_bodies(&self.tangle, &indexes, max_bytes, reader)?.into_iter().collect()
        } else {
            let payloads = store.read_payloads(&self.tangle, indexes.iter().copied(), max_bytes)?;
            indexes.into_iter().zip(payloads.iter().map(|(_, body)| body.bytes_or_empty().clone())).collect()
        };
        // A repeated prefix gets its body once.
        let answer =
            Vec::from_iter(entries.into_iter().map(|index| bodies.remove(&index?)).map(Option::unwrap_or_default));
        self.send_message(context, &ChannelMessage::Bodies(answer.iter().map(|body| &body[..]).collect()));
        Ok(answer.iter().map(|body| body.len()).sum())
    }

    /// The request for a restore names no `erasures`.
    fn get_retained_reader(&self, erasures: &[IdPrefix]) -> Option<RetainedReader<'_>> {
        match &self.reader {
            Reader::Key(principal) if erasures.is_empty() => Some(RetainedReader::Key(principal)),
            Reader::Key(principal) => Some(RetainedReader::Holder(principal)),
            Reader::Relay => Some(RetainedReader::Relay),
            Reader::UnconfirmedKey(_) | Reader::RevokedKey { .. } => None,
        }
    }

    /// A post counts as absent unless the committed log has the change at the same position of `erasures`.
    fn find_readable_entries(
        &self,
        context: &mut Context,
        posts: &[IdPrefix],
        erasures: &[IdPrefix],
    ) -> Result<Vec<Option<u32>>> {
        Ok(context.store.read_graph(&self.tangle, |graph| {
            let has_erasures =
                find_entries(graph, erasures).into_iter().map(|index| index.is_some_and(|index| index < graph.len()));
            let entries = find_entries(graph, posts).into_iter().zip(has_erasures.chain(std::iter::repeat(true)));
            entries
                .map(|(index, has_erasure)| index.filter(|&index| has_erasure && self.may_read(graph, index)))
                .collect()
        })?)
    }

    fn may_read(&self, graph: &Graph, index: u32) -> bool {
        let is_serving = self.scope == Scope::Readable
            && self.sender.announcement != Announcement::Refused
            && self.sender.first_withheld_index.is_none_or(|first_index| index < first_index);
        is_serving && matches!(&self.sender.access, AccessCheck::Fresh(access) if access.includes_entry(graph, index))
    }
}

/// Returns the log index of each of `prefixes`, which mostly descend in log order.
pub(super) fn find_entries(graph: &Graph, prefixes: &[IdPrefix]) -> Vec<Option<u32>> {
    let mut previous_index = graph.len();
    let find_entry = |prefix: &IdPrefix| {
        let mut neighbors = previous_index.saturating_sub(NEIGHBOR_DISTANCE)..previous_index;
        let neighbor = neighbors.rfind(|&index| graph.get_id(index).get_prefix() == *prefix);
        neighbor.or_else(|| graph.find_by_prefix(prefix, |_| true)).inspect(|&index| previous_index = index)
    };
    prefixes.iter().take(MAX_FETCH_IDS).map(find_entry).collect()
}
