//! Own posts that lack two receipts, and other devices' restores of own messages.
//!
//! The posts themselves are in their tangle's log and travel on its channel. The outbox only tracks their receipts. A
//! receipt usually covers its post's causal past, so the device asks for the newest unsaved post of each tangle.
//!
//! An own post counts as saved only if it is committed, the outbox lacks it, and its tangle is not unread.

mod copies;
mod entries;
mod loading;
mod peers;
mod posts;
mod receipts;
mod record;
mod requests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;
use tangle_core::{Graph, IdPrefix, PostId, TangleId};

use self::copies::{SavedRange, list_ids};
use self::posts::{OwnPosts, TangleOutbox, list_own_posts};
pub(super) use self::record::list_kept_receipts;
use self::record::{BOUNDS, Bounds, ReceiptWriter};
pub(super) use self::requests::{MAX_PACED_QUEUE_BYTES, MIN_REQUEST_BATCH, send_receipt_requests};
use super::{Context, DeviceNode};
use crate::{Error, OwnPostState};

/// The stored bounds include at most this many needless log entries, which a start after a crash visits.
const MAX_BOUNDS_LAG: u32 = 1024;
/// Bounds the search of [`Outbox::is_recent_post`].
const RECENT_POST_COUNT: usize = 64;

struct UnreadTangle {
    error: Error,
    /// The log entries that may be unsaved posts.
    candidate_count: u32,
}

#[derive(Default)]
pub(crate) struct Outbox {
    /// None is empty.
    tangles: BTreeMap<TangleId, TangleOutbox>,
    /// The posts in the `details` of `tangles`.
    locations: HashMap<PostId, (TangleId, u32)>,
    /// The stored bounds of every tangle with own posts.
    bounds: BTreeMap<TangleId, Option<Bounds>>,
    /// The tangles that could not be searched for unsaved posts. Their bounds stay until a search succeeds.
    unread_tangles: BTreeMap<TangleId, UnreadTangle>,
    read_retry_time: Option<Duration>,
    /// Whether `due_tangles` has the rest of a repetition.
    is_repeating: bool,
    due_tangles: BTreeSet<TangleId>,
    /// The tangles whose upload has just ended. Their requests pass the paced ones.
    delivered_tangles: BTreeSet<TangleId>,
    /// The tangles whose `details` have grown since the last flush.
    grown_tangles: BTreeSet<TangleId>,
    /// The tangles whose channel waits for a peer. Requests for them would only take from the shared uplink.
    deferred_tangles: BTreeSet<TangleId>,
    repeat_time: Option<Duration>,
    /// The repeated IDs that exceed [`BUSY_REPEAT_ID_COUNT`] for each interval since the send queue was last empty.
    excess_repeat_count: usize,
    receipts: ReceiptWriter,
    saved_ranges: Vec<SavedRange>,
    /// The tangles for which the result of `has_unsaved_posts` may have changed.
    changed_tangles: BTreeSet<TangleId>,
}

impl Outbox {
    /// In an unread tangle, every entry that may be an unsaved post counts.
    pub fn get_unsaved_count(&self) -> u64 {
        self.list_tangles().map(|tangle| self.get_tangle_unsaved_count(tangle)).sum()
    }

    pub fn get_tangle_unsaved_count(&self, tangle: &TangleId) -> u64 {
        let known_count = self.tangles.get(tangle).map_or(0, TangleOutbox::get_count) as u64;
        known_count.max(self.unread_tangles.get(tangle).map_or(0, |unread| unread.candidate_count.into()))
    }

    pub fn has_unsaved_posts(&self, tangle: &TangleId) -> bool {
        self.get_tangle_unsaved_count(tangle) > 0
    }

    pub fn has_own_posts(&self, tangle: &TangleId) -> bool {
        self.bounds.contains_key(tangle)
    }

    /// Lists the tangles with unsaved posts.
    pub fn list_tangles(&self) -> impl Iterator<Item = &TangleId> {
        self.tangles.keys().chain(self.unread_tangles.keys().filter(|tangle| !self.tangles.contains_key(tangle)))
    }

    /// Returns the number of tangles that are known to have unsaved posts.
    pub fn count_tangles(&self) -> usize {
        self.tangles.len()
    }

    pub fn get_oldest_timestamp(&self) -> Option<u64> {
        self.tangles.values().filter_map(TangleOutbox::get_oldest_timestamp).min()
    }

    /// Lists the tangles whose unsaved posts wait for an ancestor that damage has taken.
    pub fn list_tangles_with_held_posts(&self) -> impl Iterator<Item = TangleId> {
        self.tangles.iter().filter(|(_, outbox)| !outbox.held_posts.is_empty()).map(|(tangle, _)| *tangle)
    }

    /// Returns a message whose unsaved text, edit or file this device cannot upload.
    pub fn find_incomplete_message(&self) -> Option<PostId> {
        self.tangles.values().find_map(TangleOutbox::get_incomplete_message)
    }

    pub fn get_read_error(&self) -> Option<&Error> {
        self.unread_tangles.values().map(|unread| &unread.error).find(|error| !error.is_loading())
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        [self.repeat_time, self.read_retry_time, self.receipts.sync_time].into_iter().flatten().min()
    }

    pub fn poll_changed_tangle(&mut self) -> Option<TangleId> {
        self.changed_tangles.pop_first()
    }

    /// See [`DeviceNode::get_own_post_state`].
    pub fn find_own_post_state(&self, context: &mut Context, tangle: &TangleId, post: &PostId) -> Option<OwnPostState> {
        let outbox = self.tangles.get(tangle);
        let is_held = outbox.is_some_and(|outbox| outbox.held_posts.contains_key(post));
        let mut index = self.locations.get(post).map(|(_, index)| *index);
        if index.is_none() && context.get_store().is_unsaved_restore(tangle, post) {
            return Some(OwnPostState { receipt_count: 0, is_saved: false, has_peer_copy: false });
        }
        if index.is_none() && !is_held {
            let find_post = |graph: &Graph| graph.get_index(post).map(|index| (index, graph.get_author(index).1));
            let found = context.get_store_mut().read_graph(tangle, find_post).ok().flatten();
            index = Some(found.filter(|(_, key)| context.is_local_key(key))?.0);
        }
        if self.unread_tangles.contains_key(tangle) {
            let bounds = self.bounds.get(tangle).cloned().flatten().unwrap_or_default();
            let is_outside_bounds = context.get_store_mut().read_graph(tangle, |graph| {
                let ranges = bounds.list_ranges(graph);
                graph.get_index(post).is_some_and(|index| !ranges.iter().any(|range| range.contains(&index)))
            });
            if is_outside_bounds.unwrap_or(false) {
                return Some(OwnPostState { receipt_count: 2, is_saved: true, has_peer_copy: false });
            }
        }
        let receipt_count = match outbox.zip(index).and_then(|(outbox, index)| outbox.posts.get(index)) {
            Some(relay) => relay.is_some().into(),
            None if is_held || self.unread_tangles.contains_key(tangle) => 0,
            None => 2,
        };
        let has_peer_copy = outbox.zip(index).is_some_and(|(outbox, index)| outbox.has_peer_copy(index));
        Some(OwnPostState { receipt_count, is_saved: receipt_count == 2, has_peer_copy })
    }

    /// Returns the log index from which a relay probably lacks the entries below `committed_count`.
    pub fn find_first_unconfirmed_index(&self, tangle: &TangleId, committed_count: u32) -> Option<u32> {
        self.tangles.get(tangle)?.find_first_unconfirmed_index(committed_count)
    }

    /// Asks for the tangle's receipts in the next flush, if it has unsaved posts.
    pub fn request_receipt(&mut self, tangle: TangleId) {
        if self.tangles.contains_key(&tangle) {
            self.due_tangles.insert(tangle);
        }
    }

    /// Takes the end of an upload to the gateway.
    pub fn handle_delivery(&mut self, tangle: TangleId) {
        if self.tangles.len() > MIN_REQUEST_BATCH && self.tangles.contains_key(&tangle) {
            self.delivered_tangles.insert(tangle);
        }
    }

    pub fn handle_deferred_channel(&mut self, tangle: TangleId) {
        self.deferred_tangles.insert(tangle);
    }

    pub fn handle_new_channel(&mut self, tangle: TangleId) {
        self.deferred_tangles.remove(&tangle);
        if let Some(outbox) = self.tangles.get_mut(&tangle) {
            outbox.handle_new_channel();
            self.due_tangles.insert(tangle);
        }
    }

    /// Adds the own posts among the new log entries `range`, before their commit starts. They also come from peers, to
    /// a device that was restored from a backup.
    pub fn handle_append(&mut self, context: &mut Context, tangle: TangleId, range: Range<u32>) {
        let result = context.read_own_posts(&tangle, |graph, is_local| {
            let posts = list_own_posts(graph, range.clone(), is_local);
            (list_ids(graph, posts.ranges.iter().cloned().flatten()), posts)
        });
        let has_bounds = matches!(self.bounds.get(&tangle), Some(Some(_)));
        match result {
            Ok((ids, posts)) => {
                let needs_bounds = !has_bounds && !posts.ranges.is_empty();
                context.get_store_mut().add_unsaved_posts(tangle, ids);
                self.add_posts(tangle, posts);
                self.remove_released_posts(context, tangle);
                if needs_bounds || self.are_bounds_lagging(&tangle, range.end) {
                    self.tighten_bounds(context, tangle, range.end);
                }
            }
            Err(error) => {
                if !has_bounds {
                    self.store_bounds(context, tangle, Some(Bounds { tail_index: range.start, ..Bounds::default() }));
                }
                self.mark_unread(tangle, range.start, error);
            }
        }
        if let Some(unread) = self.unread_tangles.get_mut(&tangle) {
            unread.candidate_count += range.len() as u32;
        }
    }

    /// Forgets a tangle without unsaved posts that the store has dropped.
    pub fn handle_deletion(&mut self, context: &mut Context, tangle: TangleId) {
        BOUNDS.delete(context.get_store_mut(), &tangle.0);
        peers::PEER_COPIES.delete(context.get_store_mut(), &tangle.0);
        peers::UNCOPIED_FILES.delete(context.get_store_mut(), &tangle.0);
        self.bounds.remove(&tangle);
    }

    /// Makes every stored bound exact, so that the next start reads nothing of a tangle whose posts are saved.
    pub fn close(&mut self, context: &mut Context) {
        let unsaved = self.bounds.iter().filter(|(_, bounds)| bounds.is_some());
        for tangle in Vec::from_iter(unsaved.map(|(tangle, _)| *tangle)) {
            match self.has_unsaved_posts(&tangle) {
                true => self.tighten_bounds(context, tangle, context.get_store().get_committed_log(&tangle).len()),
                false => self.store_bounds(context, tangle, None),
            }
        }
    }

    fn add_posts(&mut self, tangle: TangleId, posts: OwnPosts) {
        let Some(first_range) = posts.ranges.first() else { return };
        let outbox = self.tangles.entry(tangle).or_default();
        self.changed_tangles.extend((outbox.posts.len() == 0).then_some(tangle));
        if outbox.posts.len() == 0 || first_range.start < outbox.posts.get_range().start {
            outbox.first_timestamp = posts.first_timestamp;
        }
        outbox.names_every_post |= posts.are_independent;
        posts.ranges.into_iter().for_each(|range| outbox.posts.insert(range));
        for (index, post) in posts.details {
            self.locations.insert(post.id, (tangle, index));
            outbox.details.entry(index).or_insert(post);
        }
        self.due_tangles.insert(tangle);
        self.grown_tangles.insert(tangle);
    }

    /// Returns the smallest range of log entries that has all unsaved posts of `tangle`.
    pub fn get_range(&self, tangle: &TangleId) -> Range<u32> {
        self.tangles.get(tangle).map_or(0..0, |outbox| outbox.posts.get_range())
    }

    /// Lists the unsaved posts of `tangle` below `end_index`, unless they are unknown or exceed `max_count`.
    pub fn list_unsaved_indexes(&self, tangle: &TangleId, end_index: u32, max_count: usize) -> Option<Vec<u32>> {
        let is_listable =
            !self.unread_tangles.contains_key(tangle) && self.get_tangle_unsaved_count(tangle) <= max_count as u64;
        let posts = self.tangles.get(tangle).into_iter().flat_map(|outbox| outbox.posts.iterate(0..end_index));
        is_listable.then(|| posts.map(|(index, _)| index).collect())
    }

    /// Returns an index below which all own posts of `tangle` are saved, or `None` if all are.
    pub fn find_first_unsaved_index(&self, tangle: &TangleId) -> Option<u32> {
        if self.unread_tangles.contains_key(tangle) {
            return Some(0);
        }
        let outbox = self.tangles.get(tangle)?;
        Some(if outbox.held_posts.is_empty() { outbox.posts.get_range().start } else { 0 })
    }

    /// Tells whether `prefix` names one of the newest unsaved posts of `tangle`, at `start_index` or later.
    pub fn is_recent_post(&self, tangle: &TangleId, start_index: u32, prefix: &IdPrefix) -> bool {
        let posts = self.tangles.get(tangle).into_iter().flat_map(|outbox| outbox.details.range(start_index..).rev());
        posts.take(RECENT_POST_COUNT).any(|(_, post)| post.id.0.starts_with(prefix))
    }

    fn count_bounded_entries(&self, tangle: &TangleId, entry_count: u32) -> u32 {
        let Some(Some(bounds)) = self.bounds.get(tangle) else { return 0 };
        bounds.range.len() as u32 + entry_count.saturating_sub(bounds.tail_index)
    }

    fn are_bounds_lagging(&self, tangle: &TangleId, entry_count: u32) -> bool {
        self.count_bounded_entries(tangle, entry_count) > self.get_range(tangle).len() as u32 + MAX_BOUNDS_LAG
    }

    /// Stores bounds that exclude the saved posts among the first `examined_count` entries.
    fn tighten_bounds(&mut self, context: &mut Context, tangle: TangleId, examined_count: u32) {
        if self.unread_tangles.contains_key(&tangle) {
            return;
        }
        let range = self.get_range(&tangle);
        let tail_index = examined_count.max(range.end);
        let bounds = context.get_store_mut().read_uncommitted_graph(&tangle, |graph| {
            let anchor = Some(graph.get_id(tail_index.checked_sub(1).filter(|index| *index < graph.len())?));
            Some(Bounds { range, tail_index, anchor })
        });
        if bounds.is_ok() || !matches!(self.bounds.get(&tangle), Some(Some(_))) {
            self.store_bounds(context, tangle, Some(bounds.ok().flatten().unwrap_or_default()));
        }
    }

    fn store_bounds(&mut self, context: &mut Context, tangle: TangleId, bounds: Option<Bounds>) {
        BOUNDS.put(context.get_store_mut(), &tangle.0, &bounds);
        self.bounds.insert(tangle, bounds);
    }
}

impl DeviceNode {
    /// Returns the state of `post` in `tangle`, or `None` if it is not a valid or unsaved post that this device signed.
    pub fn get_own_post_state(&mut self, tangle: &TangleId, post: &PostId) -> Option<OwnPostState> {
        self.outbox.find_own_post_state(&mut self.context, tangle, post)
    }

    /// Returns the number of own posts that lack two receipts.
    pub fn get_unsaved_count(&self) -> u64 {
        self.outbox.get_unsaved_count()
    }
}
