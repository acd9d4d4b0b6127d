//! One round of receipt requests, which finds the log entries that enough relays have with all of their bytes.
//!
//! Receipts for the heads usually cover the whole log. A relay that lacks any body signs only for the named posts, so a
//! query also names the entries in question.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_core::{Coverage, Graph, PostId, PublicKey, Receipt, TangleId};

use super::{RECEIPT_TIMEOUT, SAVED_RECEIPT_COUNT};

/// How long further receipts are awaited once two relays have answered.
const LATE_RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Tally {
    /// Present if the entry is in question.
    index: Option<u32>,
    is_head: bool,
    /// Whether only receipts for the whole log confirm the entry.
    is_restored: bool,
    relays: BTreeMap<PublicKey, Coverage>,
}

pub(super) enum Outcome {
    /// The whole log, up to [`Query::entry_count`].
    LogConfirmed,
    /// All entries in question except the ascending `unconfirmed_indexes`.
    EntriesConfirmed { unconfirmed_indexes: Vec<u32> },
    /// Only `relay_count` relays have signed any receipt.
    Unanswered { relay_count: usize },
}

pub(super) struct Query {
    /// The length of the log at the start.
    pub entry_count: u32,
    /// `None` until the requests are sent.
    pub deadline: Option<Duration>,
    required_count: usize,
    has_entries: bool,
    /// Whether a receipt for headers confirms an entry, because the homes have all that the device has of it.
    pub counts_headers: bool,
    posts: BTreeMap<PostId, Tally>,
}

impl Query {
    /// Asks whether `required_count` relays have the entries `indexes` of `tangle`.
    pub fn new(graph: &Graph, tangle: TangleId, indexes: &[u32], required_count: usize) -> Self {
        // Every home signs for the root, even if it lacks the body of each head.
        let mut posts = BTreeMap::from([(tangle, Tally::default())]);
        for index in graph.list_heads() {
            posts.entry(graph.get_id(index)).or_default().is_head = true;
        }
        // A receipt names no tangle, so one for a linked identity post would count for its identity log. The receipts of
        // the post that links it cover it here.
        let is_linked = |index: u32| graph.get_control_post(index).is_some_and(|post| post.tangle() != tangle);
        for &index in indexes.iter().filter(|&&index| index < graph.len() && !is_linked(index)) {
            posts.entry(graph.get_id(index)).or_default().index = Some(index);
        }
        let has_entries = !indexes.is_empty();
        Self { entry_count: graph.len(), deadline: None, required_count, has_entries, counts_headers: false, posts }
    }

    /// Marks the entries of restored messages. A relay that lacks the restore signs for them without their bytes.
    pub fn mark_restored_entries(&mut self, is_restored: impl Fn(&u32) -> bool) {
        self.posts.values_mut().for_each(|tally| tally.is_restored = tally.index.as_ref().is_some_and(&is_restored));
    }

    /// Starts the timeout, and returns the posts to request receipts for.
    pub fn start_requests(&mut self, now: Duration) -> impl Iterator<Item = PostId> {
        self.deadline = Some(now + RECEIPT_TIMEOUT);
        self.posts.keys().copied()
    }

    pub fn is_awaited(&self, receipt: &Receipt) -> bool {
        receipt.post_ids.iter().any(|id| self.posts.contains_key(id))
    }

    pub fn add_receipt(&mut self, receipt: &Receipt, coverage: Coverage) {
        for id in &receipt.post_ids {
            self.posts.get_mut(id).and_then(|tally| tally.relays.insert(receipt.relay_key, coverage));
        }
    }

    /// Returns `None` while receipts are awaited.
    pub fn poll_outcome(&mut self, now: Duration) -> Option<Outcome> {
        let deadline = self.deadline.as_mut()?;
        let relay_count = self.posts.values().map(|tally| tally.relays.len()).max().unwrap_or(0);
        if relay_count >= SAVED_RECEIPT_COUNT {
            *deadline = (*deadline).min(now + LATE_RECEIPT_TIMEOUT);
        }
        let is_overdue = *deadline <= now;
        if relay_count < self.required_count {
            return is_overdue.then_some(Outcome::Unanswered { relay_count });
        }
        let is_past_confirmed = |tally: &Tally| {
            tally.relays.values().filter(|&&coverage| coverage == Coverage::CausalPast).count() >= self.required_count
        };
        if self.posts.values().filter(|tally| tally.is_head).all(is_past_confirmed) {
            return Some(Outcome::LogConfirmed);
        }
        let is_confirmed = |tally: &Tally| {
            let coverages =
                tally.relays.values().filter(|&&coverage| coverage != Coverage::Headers || self.counts_headers);
            !tally.is_restored && coverages.count() >= self.required_count
        };
        let unconfirmed = || self.posts.values().filter(|tally| !is_confirmed(tally));
        let is_awaited = |tally: &Tally| if self.has_entries { tally.index.is_some() } else { tally.is_head };
        (is_overdue || !unconfirmed().any(is_awaited)).then(|| {
            let mut unconfirmed_indexes = Vec::from_iter(unconfirmed().filter_map(|tally| tally.index));
            unconfirmed_indexes.sort_unstable();
            Outcome::EntriesConfirmed { unconfirmed_indexes }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::Context;

    #[test]
    fn a_query_requests_no_receipt_for_a_linked_identity_post() {
        let mut context = Context::create_for_test(1);
        let feed = context.identity.personal_feed.unwrap();
        let check_query = |graph: &Graph| {
            let linked_ids = graph.iterate_control_posts(0..graph.len()).filter(|post| post.tangle() != feed);
            let linked_ids = Vec::from_iter(linked_ids.map(|post| post.id()));
            assert!(!linked_ids.is_empty());
            let mut query = Query::new(graph, feed, &Vec::from_iter(0..graph.len()), SAVED_RECEIPT_COUNT);
            assert!(query.start_requests(Duration::ZERO).all(|id| !linked_ids.contains(&id)));
        };
        context.get_store_mut().read_uncommitted_graph(&feed, check_query).unwrap();
    }
}
