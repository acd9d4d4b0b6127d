//! Own posts that lack two receipts.
//!
//! The posts themselves are in their tangle's log and travel on its channel. The outbox only tracks their receipts. A
//! receipt covers its post's causal past, so the device asks for the newest unsaved post of each tangle.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;
use tangle_core::{Graph, PostId, PublicKey, Receipt, TangleId};
use tangle_sync::limits::MAX_RECEIPT_REQUEST_IDS;
use tangle_sync::{ControlMessage, Io, Time, send_control_message};

use super::{DeviceNode, take_due_timer};
use crate::limits::RECEIPT_RETRY_INTERVAL;
use crate::{OwnPostState, Result};

/// The entries that an `Open` may send although the relay probably has them. Beyond that it reconciles.
const MAX_RESENT_ENTRIES: usize = 256;

struct UnsavedPost {
    id: PostId,
    timestamp: u64,
    /// The relay of the post's one receipt.
    relay: Option<PublicKey>,
}

#[derive(Default)]
struct TangleOutbox {
    /// By log index; never empty.
    posts: BTreeMap<u32, UnsavedPost>,
    /// Asked for again until it is saved, so that a long upload under constant publishing still yields receipts.
    oldest_requested_index: Option<u32>,
    /// Whether a channel may already have carried some of the posts.
    was_offered: bool,
}

#[derive(Default)]
pub(super) struct Outbox {
    tangles: BTreeMap<TangleId, TangleOutbox>,
    /// Never iterated, so its order affects nothing.
    locations: HashMap<PostId, (TangleId, u32)>,
    due_tangles: BTreeSet<TangleId>,
    /// The tangles whose unsaved posts could not be read at the start.
    pub unloaded_tangles: BTreeSet<TangleId>,
    pub repeat_time: Option<Duration>,
    pub has_unsynced_receipts: bool,
    pub receipt_sync_time: Option<Duration>,
}

impl Outbox {
    pub fn get_unsaved_count(&self) -> u64 {
        self.locations.len() as u64
    }

    pub fn get_tangle_unsaved_count(&self, tangle: &TangleId) -> u64 {
        self.tangles.get(tangle).map_or(0, |outbox| outbox.posts.len() as u64)
    }

    pub fn get_oldest_timestamp(&self) -> Option<u64> {
        self.tangles.values().filter_map(|outbox| outbox.posts.values().next()).map(|post| post.timestamp).min()
    }

    /// Returns the log index of the tangle's first unsaved post.
    pub fn get_first_index(&self, tangle: &TangleId) -> Option<u32> {
        self.tangles.get(tangle)?.posts.keys().next().copied()
    }

    pub fn list_tangles(&self) -> impl Iterator<Item = &TangleId> {
        self.tangles.keys()
    }

    /// Asks for the tangle's receipts in the next flush, if it has unsaved posts.
    pub fn request_receipt(&mut self, tangle: TangleId) {
        if self.tangles.contains_key(&tangle) {
            self.due_tangles.insert(tangle);
        }
    }

    /// Returns the log index from which a relay probably lacks the entries below `durable_count`.
    pub fn find_first_unconfirmed_index(&self, tangle: &TangleId, durable_count: u32) -> Option<u32> {
        let outbox = self.tangles.get(tangle)?;
        let unconfirmed = outbox.posts.range(..durable_count).rev().take_while(|(_, post)| post.relay.is_none());
        let own_entries = unconfirmed
            .zip(1..)
            .take_while(|((index, _), own_count)| (durable_count - **index) as usize - own_count <= MAX_RESENT_ENTRIES);
        let ((&index, _), own_count) = own_entries.last()?;
        (own_count <= MAX_RESENT_ENTRIES || !outbox.was_offered).then_some(index)
    }

    /// Records that the posts of `index`'s past are on `relay`. Returns whether that is new.
    fn apply_receipt(&mut self, graph: &Graph, index: u32, relay: PublicKey) -> bool {
        let tangle = graph.tangle();
        let Some(outbox) = self.tangles.get_mut(&tangle) else { return false };
        // Stopping at a post that this relay has confirmed keeps the walk short. A fork that it misses is asked for.
        let unconfirmed = outbox.posts.range(..=index).rev().take_while(|(_, post)| post.relay != Some(relay));
        let Some((&lowest_index, _)) = unconfirmed.last() else { return false };
        let (mut queue, mut previous_index) = (BinaryHeap::from([index]), None);
        while let Some(index) = queue.pop() {
            if previous_index.replace(index) == Some(index) {
                continue;
            }
            queue.extend(graph.get_parents(index).iter().filter(|&&parent| parent >= lowest_index));
            if let Some(post) = outbox.posts.get_mut(&index)
                && post.relay.replace(relay).is_some()
            {
                self.locations.remove(&post.id);
                outbox.posts.remove(&index);
            }
        }
        if self.locations.is_empty() {
            self.locations.shrink_to_fit();
        }
        match outbox.posts.keys().next() {
            None => drop(self.tangles.remove(&tangle)),
            Some(&first) if first < index && !outbox.posts.contains_key(&index) => {
                self.due_tangles.insert(tangle);
            }
            Some(_) => {}
        }
        true
    }
}

impl DeviceNode {
    /// Returns the state of `post` in `tangle`, or `None` if it is not a valid post that this device signed.
    pub fn get_own_post_state(&mut self, tangle: &TangleId, post: &PostId) -> Option<OwnPostState> {
        if let Some((tangle, index)) = self.outbox.locations.get(post) {
            let receipt_count = self.outbox.tangles[tangle].posts[index].relay.is_some().into();
            return Some(OwnPostState { receipt_count, is_saved: false });
        }
        let graph = self.get_store_mut().get_graph(tangle).ok()??;
        let index = graph.get_index(post)?;
        let (_, key) = graph.get_author(index);
        // An own post that came from a peer enters the outbox only when it is durable.
        let is_saved = index < self.get_store().get_durable_count(tangle);
        self.context
            .is_local_key(&key)
            .then_some(OwnPostState { receipt_count: if is_saved { 2 } else { 0 }, is_saved })
    }

    /// Returns the number of own posts that lack two receipts.
    pub fn get_unsaved_count(&self) -> u64 {
        self.outbox.get_unsaved_count()
    }

    /// Marks all own posts of a tangle as unsaved, because its log indexes have changed.
    pub(super) fn rebuild_outbox(&mut self, tangle: TangleId) -> Result<()> {
        for post in self.outbox.tangles.remove(&tangle).unwrap_or_default().posts.values() {
            self.outbox.locations.remove(&post.id);
        }
        self.add_to_outbox(tangle, 0..u32::MAX)?;
        self.store_outbox_bound(tangle);
        self.update_subscription(tangle);
        Ok(())
    }

    /// Adds the own posts among the log entries `range`. They also come from peers, to a device that was restored from
    /// a backup. This must run before their commit starts: an own post that is durable and not in the outbox counts as
    /// saved.
    pub(super) fn add_to_outbox(&mut self, tangle: TangleId, range: Range<u32>) -> Result<()> {
        self.get_store_mut().get_graph(&tangle)?;
        let Some(graph) = self.context.engine.get_store().get_loaded_graph(&tangle) else { return Ok(()) };
        let is_own = |index: &u32| {
            self.context.is_local_key(&graph.get_author(*index).1)
                && graph.get_control_post(*index).is_none_or(|post| post.tangle() == tangle)
        };
        let indexes: Vec<u32> = (range.start..range.end.min(graph.len())).filter(is_own).collect();
        if indexes.is_empty() {
            return Ok(());
        }
        let outbox = self.outbox.tangles.entry(tangle).or_default();
        let previous_first_index = outbox.posts.keys().next().copied();
        self.outbox.locations.extend(indexes.iter().map(|&index| (graph.get_id(index), (tangle, index))));
        let posts = indexes.iter().map(|&index| {
            // An `identity_root` has no time of its own.
            let timestamp = graph.get_timestamp(if index == 0 { graph.len() - 1 } else { index });
            (index, UnsavedPost { id: graph.get_id(index), timestamp, relay: None })
        });
        if outbox.posts.is_empty() {
            // Building from sorted entries is several times faster than inserting them.
            outbox.posts = posts.collect();
        } else {
            posts.for_each(|(index, post)| _ = outbox.posts.entry(index).or_insert(post));
        }
        self.outbox.request_receipt(tangle);
        if previous_first_index.is_none_or(|previous| indexes[0] < previous) {
            self.update_outbox_bound(tangle);
            self.update_subscription(tangle);
        }
        Ok(())
    }

    /// Applies a receipt from the network if a relay of the roster signed it. Returns whether it was of use.
    pub(super) fn handle_receipt(&mut self, receipt: &Receipt) -> Result<bool> {
        if !receipt.post_ids.iter().any(|id| self.outbox.locations.contains_key(id)) {
            return Ok(false);
        }
        if !self.gateway.is_in_roster(&receipt.relay_key) || !receipt.verify() {
            tracing::warn!(relay = %receipt.relay_key, "ignoring a receipt that no relay of the roster signed");
            return Ok(false);
        }
        self.apply_receipt(receipt, None)
    }

    /// With `loaded_tangle`, the receipt comes from that tangle's record and applies only there.
    pub(super) fn apply_receipt(&mut self, receipt: &Receipt, loaded_tangle: Option<TangleId>) -> Result<bool> {
        let mut has_progressed = false;
        for id in &receipt.post_ids {
            let Some(&(tangle, index)) = self.outbox.locations.get(id) else { continue };
            if loaded_tangle.is_some_and(|loaded| loaded != tangle) {
                continue;
            }
            let graph = self.context.engine.get_store_mut().get_graph(&tangle)?;
            let Some(graph) = graph.filter(|graph| graph.get_index(id) == Some(index)) else { continue };
            if self.outbox.apply_receipt(graph, index, receipt.relay_key) {
                has_progressed = true;
                if loaded_tangle.is_none() {
                    self.store_receipt(tangle, receipt);
                }
                self.update_subscription(tangle);
                self.context.record_change();
            }
        }
        Ok(has_progressed)
    }

    pub(super) fn request_receipts(&mut self, now: Time, io: &mut dyn Io) {
        let outbox = &mut self.outbox;
        let Some(connection) = self.gateway.get_trusted_connection().filter(|_| !outbox.tangles.is_empty()) else {
            outbox.repeat_time = None;
            return;
        };
        let is_repeat = take_due_timer(&mut outbox.repeat_time, now);
        if is_repeat {
            outbox.due_tangles.extend(outbox.tangles.keys());
        }
        outbox.repeat_time.get_or_insert(now.monotonic + RECEIPT_RETRY_INTERVAL);
        let mut requests = Vec::new();
        for tangle in std::mem::take(&mut outbox.due_tangles) {
            let Some(TangleOutbox { posts, oldest_requested_index, was_offered }) = outbox.tangles.get_mut(&tangle)
            else {
                continue;
            };
            let durable_count = self.context.engine.get_store().get_durable_count(&tangle);
            let Some((&newest_index, newest)) = posts.range(..durable_count).next_back() else { continue };
            *was_offered = true;
            match oldest_requested_index.and_then(|index| posts.get(&index)) {
                Some(oldest) if is_repeat && oldest.id != newest.id => requests.push((tangle, oldest.id)),
                Some(_) => {}
                None => *oldest_requested_index = Some(newest_index),
            }
            requests.push((tangle, newest.id));
        }
        for requests in requests.chunks(MAX_RECEIPT_REQUEST_IDS) {
            send_control_message(io, connection, &ControlMessage::ReceiptRequest(requests.to_vec()));
        }
    }
}
