//! The unsaved posts of one tangle, and the effect of a receipt on them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tangle_core::{Graph, PostId, PublicKey, TangleId};
use tangle_store::Store;

/// The posts that await receipts at first if each needs its own. They take 16 KiB, and a stalled request is repeated.
const MIN_NAMED_POSTS: usize = 256;
/// Each saved post widens that window by this many, up to half of what a home keeps for one device.
const NAMED_POSTS_PER_SAVED_POST: usize = 3;
const MAX_NAMED_POSTS: usize = 2 * tangle_sync::limits::MAX_RECEIPT_REQUEST_IDS;
/// The entries that an `Open` may send although the relay probably has them. Beyond that it reconciles.
const MAX_RESENT_ENTRIES: usize = 256;
/// After this many channels without a receipt, the next ones reconcile before they send anything.
const MAX_EARLY_ATTEMPTS: u32 = 2;
/// The oldest posts that are checked for lost bytes. A post that cannot be saved becomes one of them as others are saved.
const MAX_CHECKED_POSTS: usize = 8;

pub(super) struct UnsavedPost {
    pub id: PostId,
    pub timestamp: u64,
    /// The relay of the post's one receipt.
    pub relay: Option<PublicKey>,
    pub is_key_notice: bool,
}

/// One pass over the unsaved posts, oldest first, that names each of them.
#[derive(Default)]
struct NamingPass {
    next_index: u32,
    has_reached_end: bool,
    /// The named posts that are unsaved.
    awaited_count: usize,
    saved_count: usize,
    /// The value of `saved_count` at the last repeated request.
    repeated_saved_count: usize,
}

#[derive(Default)]
pub(super) struct TangleOutbox {
    /// By log index.
    pub posts: BTreeMap<u32, UnsavedPost>,
    /// The indexes of those `posts` that a direct peer has reported as committed.
    pub peer_copies: BTreeSet<u32>,
    /// The indexes of those `posts` that have files which no peer has reported as committed. It is complete for
    /// `peer_copies`, and below `file_scan_index`.
    pub uncopied_files: BTreeSet<u32>,
    pub file_scan_index: u32,
    /// The own posts that are outside the log, because damage has taken an ancestor, with their timestamps if known.
    pub held_posts: BTreeMap<PostId, Option<u64>>,
    /// Asked for again until it is saved, so that a long upload under constant publishing still yields receipts.
    oldest_requested_index: Option<u32>,
    /// The value of `oldest_requested_index` at the last repeated request.
    last_repeated_index: Option<u32>,
    /// Whether a home lacks a body of this tangle, so that its receipts cover only the posts that they name.
    pub names_every_post: bool,
    /// One of `posts` whose bytes this device lacks: its index, and the message that it is or edits.
    pub incomplete_post: Option<(u32, PostId)>,
    naming_pass: NamingPass,
    /// The channels that were opened since the last receipt.
    pub attempt_count: u32,
    are_milestones_due: bool,
}

impl TangleOutbox {
    pub fn get_count(&self) -> usize {
        self.posts.len() + self.held_posts.len()
    }

    pub fn get_oldest_timestamp(&self) -> Option<u64> {
        let first = self.posts.values().next().map(|post| post.timestamp);
        first.or_else(|| self.held_posts.values().flatten().min().copied())
    }

    /// Returns the smallest range of log entries that has all of `posts`.
    pub fn get_range(&self) -> Range<u32> {
        let (first, last) = (self.posts.keys().next(), self.posts.keys().next_back());
        first.zip(last).map_or(0..0, |(first, last)| *first..last + 1)
    }

    /// Returns the log index from which a relay probably lacks the entries below `committed_count`.
    pub fn find_first_unconfirmed_index(&self, committed_count: u32) -> Option<u32> {
        let unconfirmed = self.posts.range(..committed_count).rev().take_while(|(_, post)| post.relay.is_none());
        let own_entries = unconfirmed.zip(1..).take_while(|((index, _), own_count)| {
            (committed_count - **index) as usize - own_count <= MAX_RESENT_ENTRIES
        });
        let ((&index, _), own_count) = own_entries.last()?;
        let was_offered = self.oldest_requested_index.is_some();
        // Short connections could otherwise spend all their time on posts that the relay has, or cannot take yet.
        ((own_count <= MAX_RESENT_ENTRIES || !was_offered) && self.attempt_count < MAX_EARLY_ATTEMPTS).then_some(index)
    }

    pub fn handle_new_channel(&mut self) {
        (self.attempt_count, self.are_milestones_due) = (self.attempt_count + 1, true);
        self.naming_pass = NamingPass::default();
    }

    /// Takes the news, before a repeated request, that the home has committed all posts. If the requested one has stayed
    /// without any receipt, it waits for its files, and so says nothing about the posts before it.
    pub fn handle_committed_upload(&mut self) {
        let stalled_index = self.oldest_requested_index.filter(|index| self.last_repeated_index == Some(*index));
        self.names_every_post |=
            stalled_index.and_then(|index| self.posts.get(&index)).is_some_and(|post| post.relay.is_none());
    }

    /// Looks for an `incomplete_post` among the oldest posts without a receipt. A failed or parked read changes nothing.
    pub fn update_incomplete_post(&mut self, store: &mut Store, tangle: &TangleId) {
        let oldest_posts = self.posts.iter().take(MAX_CHECKED_POSTS).filter(|(_, post)| post.relay.is_none());
        let mut results = oldest_posts.filter_map(|(&index, _)| {
            store.find_incomplete_message(tangle, index).map(|found| found.map(|id| (index, id))).transpose()
        });
        if let Ok(found) = results.next().transpose() {
            self.incomplete_post = found;
        }
    }

    /// Returns the message of `incomplete_post`, unless a relay has confirmed that post since.
    pub fn get_incomplete_message(&self) -> Option<PostId> {
        let (index, message) = self.incomplete_post?;
        self.posts.get(&index)?.relay.is_none().then_some(message)
    }

    /// Returns the next posts below `end_index` that fit in the window. A pass that has stalled or ended starts again.
    fn select_named_posts(&mut self, end_index: u32, is_repeat: bool) -> Vec<PostId> {
        let pass = &mut self.naming_pass;
        if is_repeat
            && (std::mem::replace(&mut pass.repeated_saved_count, pass.saved_count) == pass.saved_count
                || pass.has_reached_end)
        {
            *pass = NamingPass::default();
        }
        let window = (MIN_NAMED_POSTS + NAMED_POSTS_PER_SAVED_POST * pass.saved_count).min(MAX_NAMED_POSTS);
        let mut remaining = self.posts.range(pass.next_index.min(end_index)..end_index);
        let named = Vec::from_iter(remaining.by_ref().take(window.saturating_sub(pass.awaited_count)));
        pass.next_index = named.last().map_or(pass.next_index, |(index, _)| *index + 1);
        pass.awaited_count += named.len();
        pass.has_reached_end |= remaining.next().is_none();
        named.into_iter().map(|(_, post)| post.id).collect()
    }

    /// Returns the posts below `committed_count` to request receipts for.
    pub fn select_requests(&mut self, committed_count: u32, is_repeat: bool) -> Vec<PostId> {
        let Some((&newest_index, newest)) = self.posts.range(..committed_count).next_back() else { return Vec::new() };
        if std::mem::take(&mut self.are_milestones_due) {
            // Their receipts record how far an interrupted upload has come.
            let mut older = self.posts.range(..newest_index).map(|(_, post)| post.id);
            let gaps = std::iter::successors(Some(0), |gap| Some(gap + gap / 3 + 1));
            self.oldest_requested_index = Some(newest_index);
            return gaps.map_while(|gap| older.nth(gap)).chain([newest.id]).collect();
        }
        if self.names_every_post {
            let newest_id = newest.id;
            return self.select_named_posts(newest_index, is_repeat).into_iter().chain([newest_id]).collect();
        }
        match self.oldest_requested_index.and_then(|index| self.posts.get_key_value(&index)) {
            Some((&index, oldest)) if is_repeat => {
                // The relays may have refused the post at `index`, and accepted earlier ones.
                let is_stalled = self.last_repeated_index.replace(index) == Some(index);
                let first = self.posts.values().next().filter(|_| is_stalled);
                let mut ids = Vec::from_iter(first.into_iter().chain([oldest, newest]).map(|post| post.id));
                ids.dedup();
                return ids;
            }
            Some(_) => {}
            None => self.oldest_requested_index = Some(newest_index),
        }
        vec![newest.id]
    }

    /// Lists the posts that a receipt of `relay` for entry `index` newly confirms.
    pub fn list_confirmed_indexes(&self, graph: &Graph, index: u32, relay: PublicKey) -> Vec<u32> {
        // Stopping at a post that this relay has confirmed keeps the walk short. A fork that it misses is asked for.
        self.list_covered_indexes(graph, index, |_, post| post.relay != Some(relay))
    }

    /// Lists entry `index` and its ancestors among the posts, newest first, up to the first post that fails `is_open`.
    pub fn list_covered_indexes(
        &self,
        graph: &Graph,
        index: u32,
        is_open: impl Fn(u32, &UnsavedPost) -> bool,
    ) -> Vec<u32> {
        let unconfirmed = self.posts.range(..=index).rev().take_while(|(index, post)| is_open(**index, post));
        // Each post is usually the parent of the next, which is the cheapest case of the test.
        let mut confirmed: Vec<u32> = Vec::new();
        for (&post, _) in unconfirmed {
            let is_parent = confirmed.last().is_some_and(|&child| graph.get_parents(child).contains(&post));
            if post == index || is_parent || graph.is_in_past(post, index) {
                confirmed.push(post);
            }
        }
        confirmed
    }

    /// Adds a receipt of another relay than before. Returns the post's ID if it is saved now.
    pub fn add_receipt(&mut self, index: u32, relay: PublicKey) -> Option<PostId> {
        self.posts.get_mut(&index)?.relay.replace(relay)?;
        self.peer_copies.remove(&index);
        self.uncopied_files.remove(&index);
        if index < self.naming_pass.next_index {
            self.naming_pass.awaited_count = self.naming_pass.awaited_count.saturating_sub(1);
            self.naming_pass.saved_count += 1;
        }
        self.posts.remove(&index).map(|post| post.id)
    }
}

/// Lists the tangle's own posts among the entries `range` whose key `is_local`.
pub(super) fn list_own_posts(
    graph: &Graph,
    range: Range<u32>,
    is_local: impl Fn(&PublicKey) -> bool,
) -> Vec<(u32, UnsavedPost)> {
    let is_own = |index: &u32| {
        is_local(&graph.get_author(*index).1)
            && graph.get_control_post(*index).is_none_or(|post| post.tangle() == graph.tangle())
    };
    let describe_post = |index| {
        // An `identity_root` has no time of its own.
        let timestamp = graph.get_timestamp(if index == 0 { graph.len() - 1 } else { index });
        let is_key_notice =
            graph.get_control_post(index).is_some_and(|post| *post.kind() == tangle_core::Kind::KeyNotice);
        (index, UnsavedPost { id: graph.get_id(index), timestamp, relay: None, is_key_notice })
    };
    (range.start..range.end.min(graph.len())).filter(is_own).map(describe_post).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_outbox(post_count: u32) -> TangleOutbox {
        let create_post = |index: u32| {
            let id = PostId::from_bytes(std::array::from_fn(|position| index.to_be_bytes()[position % 4]));
            (index, UnsavedPost { id, timestamp: 0, relay: None, is_key_notice: false })
        };
        TangleOutbox { posts: (0..post_count).map(create_post).collect(), ..TangleOutbox::default() }
    }

    fn save_posts(outbox: &mut TangleOutbox, ids: &[PostId]) {
        for index in ids.iter().map(|id| u32::from_be_bytes(id.0.as_chunks().0[0])) {
            [1, 2].into_iter().for_each(|relay| _ = outbox.add_receipt(index, PublicKey([relay; 32])));
        }
    }

    #[test]
    fn a_backlog_of_named_posts_takes_few_round_trips_and_a_lost_request_is_repeated() {
        let (mut outbox, mut round_trip_count) = (create_outbox(40_000), 0);
        outbox.names_every_post = true;
        let lost_ids = outbox.select_requests(40_000, false);
        assert_eq!(outbox.select_requests(40_000, false), lost_ids[MIN_NAMED_POSTS..]);
        while !outbox.posts.is_empty() {
            let ids = outbox.select_requests(40_000, round_trip_count == 0);
            assert!(ids.len() <= MAX_NAMED_POSTS + 1 && round_trip_count < 8, "round trip {round_trip_count}");
            save_posts(&mut outbox, &ids);
            round_trip_count += 1;
        }
    }

    #[test]
    fn a_committed_post_without_a_receipt_makes_the_requests_name_the_earlier_ones() {
        let mut outbox = create_outbox(100);
        assert_eq!(outbox.select_requests(100, false).len(), 1);
        for expected_count in [1, 100] {
            outbox.handle_committed_upload();
            assert_eq!(outbox.select_requests(100, true).len(), expected_count);
        }
    }

    #[test]
    fn stalled_request_also_names_the_first_unsaved_post() {
        let ids = [0, 1, 2].map(|byte| PostId::from_bytes([byte; 32]));
        let posts =
            (0..).zip(ids.map(|id| UnsavedPost { id, timestamp: 0, relay: None, is_key_notice: false })).collect();
        let mut outbox = TangleOutbox { posts, ..TangleOutbox::default() };
        assert_eq!(outbox.select_requests(3, false), [ids[2]]);
        assert_eq!(outbox.select_requests(3, true), [ids[2]]);
        assert_eq!(outbox.select_requests(3, true), [ids[0], ids[2]]);
        outbox.posts.remove(&0);
        assert_eq!(outbox.select_requests(3, true), [ids[1], ids[2]]);
    }
}
