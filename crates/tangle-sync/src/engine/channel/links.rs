//! Skipping the linked identity posts that the peer has outside its log.
//!
//! They enter a feed's log only with the post that links them, so no checkpoint covers a part of a long run. The peer
//! may hold that part from an interrupted transfer, or have all of it in its copy of the identity log.

use std::collections::BTreeSet;
use std::ops::Range;

use tangle_core::{Graph, IdPrefix, IdentityId, Post, PostId, ReadAccess, VerifiedPost};
use tangle_store::{Priority, Store};

use super::receiver::ReceiveState;
use super::sender::AccessCheck;
use super::{Channel, Context, Result, get_read_access};
use crate::engine::decoding::{DecodedInput, DecodedPosts, InputSize};
use crate::limits::{MAX_KNOWN_LINKS, MAX_LINK_OFFERS, MIN_LINK_OFFER_BYTES};
use crate::message::{ChannelMessage, LinkOffer, Violation};

/// Quotas admit or refuse a submission as a whole.
const POSTS_PER_SUBMISSION: usize = 32;
/// The most IDs in an offer.
const MAX_OFFERED_IDS: usize = 128;
/// About the encoded size of an identity post without its body and subjects.
const POST_OVERHEAD_BYTES: usize = 200;

#[derive(Default)]
pub(super) struct Links {
    state: State,
    /// The peer has these posts and their causal pasts.
    peer_prefixes: Vec<IdPrefix>,
    /// The identity of each offer that this end has sent, and the log length that it covered.
    sent_offers: Vec<(IdentityId, u32)>,
    received_offer_count: usize,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Idle,
    AwaitingAnswer,
    /// The send queue may have entries that `peer_prefixes` cover.
    FilterDue,
}

impl Links {
    pub fn awaits_answer(&self) -> bool {
        self.state == State::AwaitingAnswer
    }

    pub fn handle_new_difference(&mut self) {
        if self.state == State::Idle {
            self.state = State::FilterDue;
        }
    }
}

impl Channel {
    /// Lists the heads of the identity posts that this end holds for the feed, if the peer may read the feed.
    pub(super) fn list_held_links(&self, store: &mut Store) -> Result<Vec<IdPrefix>> {
        if store.get_held_count(&self.tangle)? == 0 {
            return Ok(Vec::new());
        }
        Ok(store.read_uncommitted_graph(&self.tangle, |graph| {
            let heads =
                (get_read_access(graph, &self.reader) == ReadAccess::Full).then(|| graph.list_held_link_heads());
            heads.iter().flatten().take(MAX_KNOWN_LINKS - MAX_OFFERED_IDS).map(PostId::get_prefix).collect()
        })?)
    }

    pub(super) fn handle_known_links(&mut self, mut prefixes: Vec<IdPrefix>, is_answer: bool) {
        let links = self.sender.links.get_or_insert_default();
        prefixes.append(&mut links.peer_prefixes);
        prefixes.truncate(MAX_KNOWN_LINKS);
        prefixes.shrink_to_fit();
        links.peer_prefixes = prefixes;
        if is_answer || !links.awaits_answer() {
            links.state = State::FilterDue;
        }
    }

    /// Removes the entries that the peer has reported from the send queue.
    pub(super) fn skip_known_links(&mut self, context: &mut Context) -> Result {
        let Some(links) = self.sender.links.as_ref().filter(|links| links.state == State::FilterDue) else {
            return Ok(());
        };
        let ranges = self.sender.get_active_queue().to_sorted_ranges();
        let known_indexes = context.store.read_graph(&self.tangle, |graph| {
            let find_entry = |prefix| graph.find_by_prefix(prefix, |index| get_linked_post(graph, index).is_some());
            let (mut stack, mut known) =
                (Vec::from_iter(links.peer_prefixes.iter().filter_map(find_entry)), BTreeSet::new());
            while let Some(index) = stack.pop() {
                if contains_index(&ranges, index) && known.insert(index) {
                    stack.extend(graph.get_parents(index).iter().copied());
                }
            }
            known
        })?;
        self.sender.update_active_queue(|queue| *queue = queue.partition(&Vec::from_iter(known_indexes)).1);
        self.sender.links.get_or_insert_default().state = State::Idle;
        Ok(())
    }

    /// Sends an offer if the send queue starts with a long run of identity posts. Returns whether it did.
    pub(super) fn offer_links(&mut self, context: &mut Context) -> Result<bool> {
        let sender = &mut self.sender;
        let sent_offers = sender.links.as_ref().map_or(&[][..], |links| &links.sent_offers);
        let may_offer = sent_offers.len() < MAX_LINK_OFFERS && !sender.is_sending_page();
        let Some(front) = sender.get_active_queue().get_front().filter(|front| front.len() > 1 && may_offer) else {
            return Ok(false);
        };
        let offer = context.store.read_graph(&self.tangle, |graph| {
            let identity = get_linked_post(graph, front.start)?.tangle();
            if sent_offers.iter().any(|&(offered, length)| offered == identity && front.start < length) {
                return None;
            }
            // An acceptor reports the posts that it holds only in an answer, so an opener asks once for any long run.
            let counts_all_identities = self.id.is_opener && sent_offers.is_empty();
            if !starts_with_long_run(graph, front.clone(), |other| counts_all_identities || other == identity) {
                return None;
            }
            let ranges = sender.get_active_queue().to_sorted_ranges();
            let will_send = |index| match &sender.access {
                AccessCheck::Fresh(ReadAccess::Past(revocations)) if !graph.is_in_past_of_any(index, revocations) => {
                    false
                }
                _ => contains_index(&ranges, index),
            };
            let posts = graph.iterate_identity_posts(&identity);
            let posts = Vec::from_iter(posts.filter(|post| graph.get_index(&post.id()).is_some_and(will_send)));
            Some(create_offer(identity, &posts))
        })?;
        let Some(offer) = offer else { return Ok(false) };
        let links = sender.links.get_or_insert_default();
        links.sent_offers.push((offer.identity, sender.cursor));
        links.state = State::AwaitingAnswer;
        self.send_message(context, &ChannelMessage::OfferLinks(offer));
        Ok(true)
    }

    /// Takes the offered posts from this end's identity log as if the peer had sent them, and answers.
    pub(super) fn handle_link_offer(&mut self, context: &mut Context, offer: &LinkOffer) -> Result {
        if self.receiver.state == ReceiveState::Refusing {
            return Ok(());
        }
        let offer_count = self.sender.links.as_ref().map_or(0, |links| links.received_offer_count);
        if offer.ids.len() > MAX_OFFERED_IDS {
            return Err(Violation::TooManyRequests.into());
        }
        let mut prefixes = self.list_held_links(context.store)?;
        let result = (offer_count < MAX_LINK_OFFERS)
            .then(|| context.store.run_step(|store| self.copy_offered_posts(store, offer))?);

        let (posts, known_ids) = result.transpose()?.unwrap_or_default();
        prefixes.extend(known_ids.iter().map(PostId::get_prefix));
        let size = InputSize { total_bytes: 0, window_bytes: 0 };
        self.receiver.decoded.extend(posts.chunks(POSTS_PER_SUBMISSION).map(|posts| {
            DecodedInput::Posts(DecodedPosts { posts: posts.to_vec(), is_last: false, size, priority: Priority::Bulk })
        }));
        self.sender.links.get_or_insert_default().received_offer_count += 1;
        self.send_message(context, &ChannelMessage::KnownLinks { prefixes, is_answer: true });
        Ok(())
    }

    /// Returns the posts to add to the feed, and the offered IDs that the feed then has with their pasts.
    fn copy_offered_posts(
        &self,
        store: &mut Store,
        offer: &LinkOffer,
    ) -> tangle_store::Result<(Vec<Post>, Vec<PostId>)> {
        let past = store.read_graph(&offer.identity, |log| {
            let ids = offer.ids.iter().filter(|_| log.is_identity_log());
            let past = log.list_causal_past(&Vec::from_iter(ids.filter_map(|id| log.get_index(id))));
            Vec::from_iter(past.into_iter().filter_map(|index| log.get_control_post(index)).cloned())
        })?;
        store.read_uncommitted_graph(&self.tangle, |graph| {
            let (mut posts, mut byte_count) = (Vec::new(), 0);
            let mut known_ids = Vec::from_iter(offer.ids.iter().copied().filter(|id| graph.get_index(id).is_some()));
            for post in past.iter().filter(|post| graph.get_index(&post.id()).is_none()) {
                if graph.get_held_post(&post.id()).is_none() {
                    byte_count += estimate_size(post);
                    if byte_count > offer.byte_count {
                        break;
                    }
                    posts.push(post.clone().into_post());
                }
                known_ids.extend(offer.ids.iter().find(|id| **id == post.id()));
            }
            (posts, known_ids)
        })
    }
}

/// Returns the identity of the long run of linked posts that the entries `range` start with, if any.
pub(in crate::engine) fn find_long_run(graph: &Graph, range: Range<u32>) -> Option<IdentityId> {
    let identity = get_linked_post(graph, range.start)?.tangle();
    starts_with_long_run(graph, range, |other| other == identity).then_some(identity)
}

fn starts_with_long_run(graph: &Graph, range: Range<u32>, is_included: impl Fn(IdentityId) -> bool) -> bool {
    let mut byte_count = 0;
    range.map_while(|index| get_linked_post(graph, index)).take_while(|post| is_included(post.tangle())).any(|post| {
        byte_count += estimate_size(post);
        byte_count >= MIN_LINK_OFFER_BYTES
    })
}

/// Names the newest of `posts`, those 1, 3, 7 and so on before it, and their other heads.
fn create_offer(identity: IdentityId, posts: &[&VerifiedPost]) -> LinkOffer {
    let parents = BTreeSet::from_iter(posts.iter().flat_map(|post| post.header().parents.iter()));
    let (samples, others): (Vec<_>, Vec<_>) =
        (1usize..).zip(posts.iter().rev().map(|post| post.id())).partition(|(rank, _)| rank.is_power_of_two());
    let heads = others.into_iter().filter(|(_, id)| !parents.contains(id));
    let ids = samples.into_iter().chain(heads).map(|(_, id)| id).take(MAX_OFFERED_IDS).collect();
    LinkOffer { identity, ids, byte_count: posts.iter().map(|post| estimate_size(post)).sum(), is_own_log: false }
}

fn get_linked_post(graph: &Graph, index: u32) -> Option<&VerifiedPost> {
    (index < graph.len()).then(|| graph.get_control_post(index))?.filter(|post| post.tangle() != graph.tangle())
}

fn contains_index(sorted_ranges: &[Range<u32>], index: u32) -> bool {
    let next_range = sorted_ranges.get(sorted_ranges.partition_point(|range| range.end <= index));
    next_range.is_some_and(|range| range.start <= index)
}

fn estimate_size(post: &Post) -> u64 {
    (POST_OVERHEAD_BYTES + post.body().len() + size_of::<PostId>() * post.header().count_list_entries()) as u64
}
