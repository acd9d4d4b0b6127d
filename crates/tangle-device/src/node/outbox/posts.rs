//! The unsaved posts of one tangle, and the effect of a receipt on them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;
use tangle_core::{Graph, PostId, PublicKey, TangleId};
use tangle_store::Store;

use super::entries::{Confirmation, UnsavedEntries, collect_ranges};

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

/// The newest posts whose details stay in memory. Those of the others are read from the log when they are requested.
const KEPT_POST_COUNT: usize = 1024;
/// The most requested posts whose details stay. A receipt for another one is ignored, and requested again.
const MAX_REQUESTED_POSTS: usize = 2 * MAX_NAMED_POSTS;

pub(super) struct UnsavedPost {
    pub id: PostId,
    pub is_key_notice: bool,
    pub is_requested: bool,
}

/// The own posts among some entries of a log.
#[derive(Default)]
pub(super) struct OwnPosts {
    pub ranges: Vec<Range<u32>>,
    pub first_timestamp: u64,
    /// Whether each needs a receipt of its own, because it is no ancestor of the later ones.
    pub are_independent: bool,
    /// Ascending.
    pub details: Vec<(u32, UnsavedPost)>,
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
    pub posts: UnsavedEntries,
    /// By log index, the newest and the requested ones of `posts`.
    pub details: BTreeMap<u32, UnsavedPost>,
    /// The length of `details` after they were last trimmed.
    trimmed_count: usize,
    /// The timestamp of the first of `posts`.
    pub first_timestamp: u64,
    /// The indexes of those `posts` that the next request names, once their IDs are read.
    pub due_requests: BTreeSet<u32>,
    /// The indexes of those `posts` that a direct peer has reported as committed.
    pub peer_copies: RangeSet<u32>,
    /// Those `posts` that have files which no peer has reported as committed. It is complete for `peer_copies`, and below
    /// `file_scan_index`.
    pub uncopied_files: BTreeMap<u32, PostId>,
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
        let first = (self.posts.len() > 0).then_some(self.first_timestamp);
        first.or_else(|| self.held_posts.values().flatten().min().copied())
    }

    /// Returns the log index from which a relay probably lacks the entries below `committed_count`.
    pub fn find_first_unconfirmed_index(&self, committed_count: u32) -> Option<u32> {
        let unconfirmed = self.posts.iterate(0..committed_count).rev().take_while(|(_, relay)| relay.is_none());
        let own_entries = unconfirmed.zip(1..).take_while(|((index, _), own_count)| {
            (committed_count - *index) as usize - own_count <= MAX_RESENT_ENTRIES
        });
        let ((index, _), own_count) = own_entries.last()?;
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
        self.names_every_post |= stalled_index.is_some_and(|index| self.posts.get(index) == Some(None));
    }

    /// Looks for an `incomplete_post` among the oldest posts without a receipt. A failed or parked read changes nothing.
    pub fn update_incomplete_post(&mut self, store: &mut Store, tangle: &TangleId) {
        let oldest_posts = self.posts.iterate(0..u32::MAX).take(MAX_CHECKED_POSTS).filter(|(_, relay)| relay.is_none());
        let mut results = oldest_posts.filter_map(|(index, _)| {
            store.find_incomplete_message(tangle, index).map(|found| found.map(|id| (index, id))).transpose()
        });
        if let Ok(found) = results.next().transpose() {
            self.incomplete_post = found;
        }
    }

    /// Returns the message of `incomplete_post`, unless a relay has confirmed that post since.
    pub fn get_incomplete_message(&self) -> Option<PostId> {
        let (index, message) = self.incomplete_post?;
        self.posts.get(index)?.is_none().then_some(message)
    }

    /// Returns the next posts below `end_index` that fit in the window. A pass that has stalled or ended starts again.
    fn select_named_posts(&mut self, end_index: u32, is_repeat: bool) -> Vec<u32> {
        let pass = &mut self.naming_pass;
        if is_repeat
            && (std::mem::replace(&mut pass.repeated_saved_count, pass.saved_count) == pass.saved_count
                || pass.has_reached_end)
        {
            *pass = NamingPass::default();
        }
        let window = (MIN_NAMED_POSTS + NAMED_POSTS_PER_SAVED_POST * pass.saved_count).min(MAX_NAMED_POSTS);
        let mut remaining = self.posts.iterate(pass.next_index..end_index).map(|(index, _)| index);
        let named = Vec::from_iter(remaining.by_ref().take(window.saturating_sub(pass.awaited_count)));
        pass.next_index = named.last().map_or(pass.next_index, |index| index + 1);
        pass.awaited_count += named.len();
        pass.has_reached_end |= remaining.next().is_none();
        named
    }

    /// Returns the posts below `committed_count` to request receipts for.
    pub fn select_requests(&mut self, committed_count: u32, is_repeat: bool) -> Vec<u32> {
        let Some((newest_index, _)) = self.posts.iterate(0..committed_count).next_back() else { return Vec::new() };
        if std::mem::take(&mut self.are_milestones_due) {
            // Their receipts record how far an interrupted upload has come.
            let mut older = self.posts.iterate(0..newest_index).map(|(index, _)| index);
            let gaps = std::iter::successors(Some(0), |gap| Some(gap + gap / 3 + 1));
            self.oldest_requested_index = Some(newest_index);
            return gaps.map_while(|gap| older.nth(gap)).chain([newest_index]).collect();
        }
        if self.names_every_post {
            return self.select_named_posts(newest_index, is_repeat).into_iter().chain([newest_index]).collect();
        }
        match self.oldest_requested_index.filter(|index| self.posts.contains(*index)) {
            Some(index) if is_repeat => {
                // The relays may have refused the post at `index`, and accepted earlier ones.
                let is_stalled = self.last_repeated_index.replace(index) == Some(index);
                let first_index = is_stalled.then(|| self.posts.get_range().start);
                let mut indexes = Vec::from_iter(first_index.into_iter().chain([index, newest_index]));
                indexes.dedup();
                return indexes;
            }
            Some(_) => {}
            None => self.oldest_requested_index = Some(newest_index),
        }
        vec![newest_index]
    }

    /// Drops the details of the older posts that are not requested, if they have doubled. Returns their IDs.
    pub fn trim_details(&mut self, committed_count: u32) -> Vec<PostId> {
        if self.details.len() <= 2 * self.trimmed_count.max(KEPT_POST_COUNT) {
            return Vec::new();
        }
        let end_index = self.details.range(..committed_count).nth_back(KEPT_POST_COUNT).map_or(0, |(index, _)| *index);
        // The oldest requests are answered first.
        let mut requested_count = 0;
        let dropped = self.details.extract_if(..end_index, |_, post| {
            requested_count += usize::from(post.is_requested);
            !post.is_requested || requested_count > MAX_REQUESTED_POSTS
        });
        let ids = dropped.map(|(_, post)| post.id).collect();
        self.trimmed_count = self.details.len();
        ids
    }

    /// Lists the posts that a receipt of `relay` for entry `index` newly confirms.
    pub fn list_confirmed_ranges(&self, graph: &Graph, index: u32, relay: PublicKey) -> Vec<Range<u32>> {
        // Stopping at a post that this relay has confirmed keeps the walk short. A fork that it misses is asked for.
        self.list_covered_ranges(graph, index, |_, first_relay| first_relay != Some(relay))
    }

    /// Lists entry `index` and its ancestors among the posts, newest first, up to the first post that fails `is_open`.
    pub fn list_covered_ranges(
        &self,
        graph: &Graph,
        index: u32,
        is_open: impl Fn(u32, Confirmation) -> bool,
    ) -> Vec<Range<u32>> {
        let unconfirmed = self.posts.iterate(0..index + 1).rev().take_while(|&(index, relay)| is_open(index, relay));
        // Each post is usually the parent of the next, which is the cheapest case of the test.
        let mut child = None;
        collect_ranges(unconfirmed.map(|(post, _)| post).filter(|&post| {
            let is_parent = child.is_some_and(|child| graph.get_parents(child).contains(&post));
            let is_covered = post == index || is_parent || graph.is_in_past(post, index);
            child = if is_covered { Some(post) } else { child };
            is_covered
        }))
    }

    /// Returns the timestamp of the first post that a receipt of `relay` for the descending `ranges` leaves unsaved.
    pub fn find_next_timestamp(&self, graph: &Graph, ranges: &[Range<u32>], relay: PublicKey) -> u64 {
        let is_saved = |&(index, first_relay): &(u32, Confirmation)| {
            first_relay.is_some_and(|first_relay| first_relay != relay)
                && ranges
                    .get(ranges.partition_point(|range| range.start > index))
                    .is_some_and(|range| index < range.end)
        };
        let first = self.posts.iterate(0..graph.len()).find(|entry| !is_saved(entry));
        first.map_or(self.first_timestamp, |(index, _)| get_timestamp(graph, index))
    }

    /// Adds a receipt of `relay` for the entries `range`. Returns the IDs of the saved posts that were in `details`,
    /// and the saved ranges that include other posts.
    pub fn add_receipt(&mut self, range: Range<u32>, relay: PublicKey) -> (Vec<PostId>, Vec<Range<u32>>) {
        let (mut ids, mut unknown_ranges) = (Vec::new(), Vec::new());
        for range in self.posts.add_receipt(range, relay) {
            let pass = &mut self.naming_pass;
            let named_count = (range.start..range.end.min(pass.next_index)).len();
            pass.awaited_count = pass.awaited_count.saturating_sub(named_count);
            pass.saved_count += named_count;
            self.peer_copies.remove(range.clone());
            self.uncopied_files.extract_if(range.clone(), |_, _| true).for_each(drop);
            let previous_count = ids.len();
            ids.extend(self.details.extract_if(range.clone(), |_, _| true).map(|(_, post)| post.id));
            unknown_ranges.extend((ids.len() - previous_count < range.len()).then_some(range));
        }
        self.trimmed_count = self.trimmed_count.min(self.details.len());
        (ids, unknown_ranges)
    }
}

pub(super) fn get_timestamp(graph: &Graph, index: u32) -> u64 {
    // An `identity_root` has no time of its own.
    graph.get_timestamp(if index == 0 { graph.len() - 1 } else { index })
}

pub(super) fn describe_post(graph: &Graph, index: u32) -> (u32, UnsavedPost) {
    let is_key_notice = graph.get_control_post(index).is_some_and(|post| *post.kind() == tangle_core::Kind::KeyNotice);
    (index, UnsavedPost { id: graph.get_id(index), is_key_notice, is_requested: false })
}

/// Lists the tangle's own posts among the entries `range` whose key `is_local`.
pub(super) fn list_own_posts(graph: &Graph, range: Range<u32>, is_local: impl Fn(&PublicKey) -> bool) -> OwnPosts {
    let is_own = |index: &u32| {
        is_local(&graph.get_author(*index).1)
            && graph.get_control_post(*index).is_none_or(|post| post.tangle() == graph.tangle())
    };
    let ranges = collect_ranges((range.start..range.end.min(graph.len())).filter(is_own));
    let newest_indexes = ranges.iter().cloned().flatten().rev().take(KEPT_POST_COUNT);
    let mut details = Vec::from_iter(newest_indexes.map(|index| describe_post(graph, index)));
    details.reverse();
    OwnPosts {
        are_independent: !graph.do_heads_cover_log(),
        first_timestamp: ranges.first().map_or(0, |first| get_timestamp(graph, first.start)),
        ranges,
        details,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_outbox(post_count: u32) -> TangleOutbox {
        let mut outbox = TangleOutbox::default();
        outbox.posts.insert(0..post_count);
        outbox
    }

    fn save_posts(outbox: &mut TangleOutbox, indexes: &[u32]) {
        for &index in indexes {
            [1, 2].into_iter().for_each(|relay| _ = outbox.add_receipt(index..index + 1, PublicKey([relay; 32])));
        }
    }

    #[test]
    fn a_backlog_of_named_posts_takes_few_round_trips_and_a_lost_request_is_repeated() {
        let (mut outbox, mut round_trip_count) = (create_outbox(40_000), 0);
        outbox.names_every_post = true;
        let lost_ids = outbox.select_requests(40_000, false);
        assert_eq!(outbox.select_requests(40_000, false), lost_ids[MIN_NAMED_POSTS..]);
        while outbox.posts.len() > 0 {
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
        let mut outbox = create_outbox(3);
        assert_eq!(outbox.select_requests(3, false), [2]);
        assert_eq!(outbox.select_requests(3, true), [2]);
        assert_eq!(outbox.select_requests(3, true), [0, 2]);
        save_posts(&mut outbox, &[0]);
        assert_eq!(outbox.select_requests(3, true), [1, 2]);
    }
}
