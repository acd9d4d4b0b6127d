//! Receipts for other people's posts, which a device gets from the relays and carries back to its peers.
//!
//! A receipt for a tangle's heads covers every post in it, so a courier needs no list of whose posts it carries.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tangle_core::{Graph, PostId, PublicKey, Receipt, TangleId};
use tangle_store::Store;
use tangle_sync::{ConnectionId, ControlMessage, send_control_message};

use super::Scope;
use crate::limits::{MAX_CARRIED_RECEIPT_IDS, MAX_CARRIED_RECEIPTS};
use crate::node::values::Table;

/// The tangles with posts from peers that cannot get receipts themselves.
const CARRIED_TANGLES: Table<bool> = Table::new("carried-tangles/1/");
/// Verified receipts, each with the highest log index that it names, in descending order of that.
const CARRIED_RECEIPTS: Table<Vec<(u32, Receipt)>> = Table::new("carried-receipts/1/");
/// Exceeds the round trip of the slowest mobile links.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// A tangle that this many requests have not settled waits for the next post or gateway connection.
const MAX_REQUEST_COUNT: u32 = 8;
/// The receipts that make a post saved.
const REQUIRED_RECEIPT_COUNT: usize = 2;

pub(super) struct Courier {
    /// The entries of [`CARRIED_TANGLES`], in the order of their turns, each with its count of requests.
    queue: VecDeque<(TangleId, u32)>,
    gateway: Option<ConnectionId>,
    /// A relay signs simultaneous requests together, and a receipt may reveal the IDs of only one tangle.
    request: Option<Request>,
}

struct Request {
    tangle: TangleId,
    entry_count: u32,
    heads: Vec<PostId>,
    relays: BTreeSet<PublicKey>,
    deadline: Duration,
}

impl Courier {
    pub fn load(store: &Store) -> Self {
        let tangles = CARRIED_TANGLES.list(store).into_iter();
        Self {
            queue: tangles.map(|(tangle, _)| (TangleId::from_bytes(tangle), 0)).collect(),
            gateway: None,
            request: None,
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.request.as_ref().map(|request| request.deadline)
    }

    /// Makes the device request receipts for `tangle` once it is synced.
    pub fn add_tangle(&mut self, store: &mut Store, tangle: TangleId) {
        if CARRIED_TANGLES.get(store, &tangle.0).is_none() {
            CARRIED_TANGLES.put(store, &tangle.0, &true);
        }
        match self.queue.iter_mut().find(|(other, _)| *other == tangle) {
            Some((_, request_count)) => *request_count = 0,
            None => self.queue.push_back((tangle, 0)),
        }
    }

    pub fn flush(&mut self, scope: &mut Scope) {
        self.request.take_if(|request| request.deadline <= scope.now.monotonic);
        let Some(gateway) = scope.gateway.get_trusted_connection().filter(|_| self.request.is_none()) else { return };
        if self.gateway != Some(gateway) {
            *self = Self { gateway: Some(gateway), ..Self::load(scope.context.get_store()) };
        }
        let Some(index) = self.queue.iter().position(|(tangle, _)| scope.subscriptions.is_synced(tangle)) else {
            return;
        };
        let Some((tangle, request_count)) = self.queue.remove(index) else { return };
        let result = scope.context.get_store_mut().read_graph(&tangle, |graph| (graph.len(), list_newest_heads(graph)));
        if matches!(result, Err(tangle_store::StoreError::Loading { .. })) {
            return self.queue.insert(index, (tangle, request_count));
        }
        let engine = &scope.context.engine;
        let mut channels = engine.list_channels(&tangle).into_iter();
        let is_uploading = channels.any(|channel| channel.connection == gateway && !engine.is_delivered(channel));
        let request_count =
            request_count + u32::from(!is_uploading || scope.subscriptions.get_refusal(&tangle).is_some());
        self.queue.extend((request_count < MAX_REQUEST_COUNT).then_some((tangle, request_count)));
        let (entry_count, heads) = super::authentication::check_read("read a feed's heads", result).unwrap_or_default();
        let posts = heads.iter().map(|&head| (tangle, head)).collect();
        send_control_message(scope.io, gateway, &ControlMessage::ReceiptRequest(posts));
        let deadline = scope.now.monotonic + REQUEST_TIMEOUT;
        self.request = Some(Request { tangle, entry_count, heads, relays: BTreeSet::new(), deadline });
    }

    /// Returns the tangle of the present request, if `receipt` names exactly its posts.
    pub fn find_requested_tangle(&self, receipt: &Receipt) -> Option<TangleId> {
        let request = self.request.as_ref().filter(|request| request.heads.len() == receipt.post_ids.len())?;
        request.heads.iter().all(|head| receipt.post_ids.contains(head)).then_some(request.tangle)
    }

    /// Counts a verified receipt of `relay` for the present request.
    pub fn record_answer(&mut self, store: &mut Store, relay: PublicKey) {
        let Some(request) = &mut self.request else { return };
        request.relays.insert(relay);
        // A tangle that has grown meanwhile is requested again after the deadline.
        if request.relays.len() >= REQUIRED_RECEIPT_COUNT
            && store.get_committed_log(&request.tangle).len() == request.entry_count
        {
            CARRIED_TANGLES.delete(store, &request.tangle.0);
            self.queue.retain(|(tangle, _)| *tangle != request.tangle);
            self.request = None;
        }
    }
}

fn list_newest_heads(graph: &Graph) -> Vec<PostId> {
    let mut heads = graph.list_heads();
    heads.sort_unstable();
    heads.into_iter().rev().take(MAX_CARRIED_RECEIPT_IDS).map(|index| graph.get_id(index)).collect()
}

pub(super) fn list_carried_receipts(store: &Store, tangle: &TangleId) -> impl Iterator<Item = Receipt> + use<> {
    CARRIED_RECEIPTS.get(store, &tangle.0).into_iter().flatten().map(|(_, receipt)| receipt)
}

/// Stores `receipt`, whose newest post has the log index `index`, if it is new and among the newest. Returns whether it did.
pub(super) fn keep_carried_receipt(store: &mut Store, tangle: &TangleId, index: u32, receipt: &Receipt) -> bool {
    let mut receipts = CARRIED_RECEIPTS.get(store, &tangle.0).unwrap_or_default();
    let position = receipts.partition_point(|(other_index, _)| *other_index >= index);
    let is_kept = position < MAX_CARRIED_RECEIPTS && receipts.iter().all(|(_, other)| other != receipt);
    if is_kept {
        receipts.insert(position, (index, receipt.clone()));
        receipts.truncate(MAX_CARRIED_RECEIPTS);
        CARRIED_RECEIPTS.put(store, &tangle.0, &receipts);
    }
    is_kept
}
