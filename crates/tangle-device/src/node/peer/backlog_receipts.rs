//! Receipts for a peer's unsaved posts of format 2 that precede those which the [courier](super::courier) names.
//!
//! Each such post needs receipts of its own. The author reports the range of its unsaved posts. The device requests receipts for
//! one block of log entries at a time, keeps them in the tangle's rows, and sends them only to a peer that reports such a range.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{Coverage, IdentityId, PostId, PublicKey, Receipt, TangleId};
use tangle_store::{RowKey, Store, StoreError};
use tangle_sync::{ChannelId, ConnectionId, ControlMessage, send_control_message};

use super::authentication::check_read;
use super::carried_receipts::REQUIRED_RECEIPT_COUNT;
use super::courier::{MAX_REQUEST_COUNT, REQUEST_TIMEOUT, is_unlinked};
use super::reports::Report;
use super::{Peers, Scope};
use crate::limits::{MAX_NAMED_CARRIED_POSTS, MAX_NAMED_CARRIED_RECEIPTS, MAX_PEER_QUEUE_BYTES};
use crate::node::values::{Table, encode_record};

/// By tangle.
const BACKLOGS: Table<Backlog> = Table::new("carried-backlog/1/");
/// The first byte of a row's key, which the block's number follows. The row has the block's receipts.
const ROW_TABLE: u8 = 0xb0;
const BLOCK_ENTRY_COUNT: u32 = MAX_NAMED_CARRIED_POSTS as u32;
/// The most authors of one backlog. A further one reports its posts again at its next connection.
const MAX_AUTHOR_COUNT: usize = 256;

/// The posts that still need a request.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Backlog {
    indexes: Range<u32>,
    authors: BTreeSet<IdentityId>,
    /// Whether a block has been requested. The last ones then are too, since later posts displace the courier's receipts.
    has_started: bool,
}

struct BlockRequest {
    tangle: TangleId,
    block: u32,
    receipts: Vec<Receipt>,
    /// The posts that lack receipts, each with the relays that have confirmed it.
    posts: BTreeMap<PostId, BTreeSet<PublicKey>>,
    /// The requests for this block since the last new receipt.
    request_count: u32,
    deadline: Duration,
}

impl BlockRequest {
    /// Returns whether `receipt` confirms anything new.
    fn add_confirmations(&mut self, receipt: &Receipt) -> bool {
        let mut is_new = false;
        for id in &receipt.post_ids {
            let Some(relays) = self.posts.get_mut(id) else { continue };
            is_new |= relays.insert(receipt.relay_key);
            if relays.len() >= REQUIRED_RECEIPT_COUNT {
                self.posts.remove(id);
            }
        }
        is_new
    }
}

#[derive(Default)]
pub(super) struct BacklogReceipts {
    backlogs: BTreeMap<TangleId, Backlog>,
    request: Option<BlockRequest>,
    /// The channel on which each peer has reported a backlog, and the blocks whose stored receipts it has yet to get.
    recipients: BTreeMap<(TangleId, ConnectionId), (ChannelId, Range<u32>)>,
}

fn build_row_key(block: u32) -> RowKey {
    [ROW_TABLE].into_iter().chain(block.to_be_bytes()).collect()
}

fn read_receipts(store: &mut Store, tangle: &TangleId, block: u32) -> Result<Vec<Receipt>, StoreError> {
    let row = store.get_row(tangle, &build_row_key(block))?;
    Ok(row.and_then(|row| postcard::from_bytes(&row).ok()).unwrap_or_default())
}

impl BacklogReceipts {
    pub fn load(store: &Store) -> Self {
        let backlogs = BACKLOGS.list(store).into_iter().map(|(tangle, backlog)| (tangle.into(), backlog)).collect();
        Self { backlogs, ..Self::default() }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.request.as_ref().map(|request| if request.posts.is_empty() { Duration::ZERO } else { request.deadline })
    }

    pub fn iterate_tangles(&self) -> impl Iterator<Item = &TangleId> {
        self.backlogs.keys()
    }

    pub fn handle_closed(&mut self, connection: ConnectionId) {
        self.recipients.retain(|(_, other), _| *other != connection);
    }

    /// An empty range deletes the record.
    fn store_backlog(&mut self, store: &mut Store, tangle: TangleId, backlog: Backlog) {
        if backlog.indexes.is_empty() {
            BACKLOGS.delete(store, &tangle.0);
            self.backlogs.remove(&tangle);
        } else if self.backlogs.get(&tangle) != Some(&backlog) {
            BACKLOGS.put(store, &tangle.0, &backlog);
            self.backlogs.insert(tangle, backlog);
        }
    }

    /// Ends the requests for `block`, unless a report has meanwhile added an earlier one.
    fn finish_block(&mut self, store: &mut Store, tangle: TangleId, block: u32) {
        let is_first = |backlog: &&Backlog| backlog.indexes.start / BLOCK_ENTRY_COUNT == block;
        if let Some(mut backlog) = self.backlogs.get(&tangle).filter(is_first).cloned() {
            backlog.indexes.start = (block + 1).saturating_mul(BLOCK_ENTRY_COUNT);
            backlog.has_started = true;
            self.store_backlog(store, tangle, backlog);
        }
    }

    /// Requests the receipts of the first block of a backlog that the gateway has.
    pub fn send_requests(&mut self, scope: &mut Scope) {
        let Some(gateway) = scope.gateway.get_trusted_connection() else { return self.request = None };
        loop {
            let is_uploaded = |tangle: &TangleId| {
                scope.subscriptions.is_synced(tangle) && scope.subscriptions.is_delivered(&scope.context.engine, tangle)
            };
            if self.request.is_none() {
                let Some(&tangle) = self.backlogs.keys().find(|tangle| is_uploaded(tangle)) else { return };
                let result = self.create_request(scope.context.get_store_mut(), tangle);
                if matches!(result, Err(StoreError::Loading { .. })) {
                    return;
                }
                self.request = check_read("read a carried backlog", result).flatten();
                if self.request.is_none() {
                    self.store_backlog(scope.context.get_store_mut(), tangle, Backlog::default());
                }
            }
            let Some(request) = &mut self.request else { continue };
            let is_due = request.deadline <= scope.now.monotonic;
            // A post whose content the relays lack gets no receipt.
            if request.posts.is_empty() || is_due && request.request_count == MAX_REQUEST_COUNT {
                let (tangle, block) = (request.tangle, request.block);
                self.request = None;
                self.finish_block(scope.context.get_store_mut(), tangle, block);
                scope.context.record_change();
                continue;
            }
            if is_due {
                let posts = request.posts.keys().map(|id| (request.tangle, *id)).collect();
                send_control_message(scope.io, gateway, &ControlMessage::ReceiptRequest(posts));
                request.request_count += 1;
                request.deadline = scope.now.monotonic + REQUEST_TIMEOUT;
            }
            return;
        }
    }

    /// Returns `None` if the courier names all posts of the backlog of `tangle`.
    fn create_request(&self, store: &mut Store, tangle: TangleId) -> Result<Option<BlockRequest>, StoreError> {
        let Backlog { indexes, authors, has_started } = &self.backlogs[&tangle];
        let block = indexes.start / BLOCK_ENTRY_COUNT;
        let posts = store.read_graph(&tangle, |graph| {
            let end_index = indexes.end.min(graph.len()).min((block + 1).saturating_mul(BLOCK_ENTRY_COUNT));
            let is_carried = |&index: &u32| authors.contains(&graph.get_author(index).0) && is_unlinked(graph, index);
            let posts =
                (indexes.start..end_index).filter(is_carried).map(|index| (graph.get_id(index), BTreeSet::new()));
            let is_long = graph.len().saturating_sub(indexes.start) > MAX_NAMED_CARRIED_POSTS as u32;
            (*has_started || is_long).then(|| posts.collect())
        })?;
        let Some(posts) = posts else { return Ok(None) };
        let receipts = read_receipts(store, &tangle, block)?;
        let mut request =
            BlockRequest { tangle, block, receipts: Vec::new(), posts, request_count: 0, deadline: Duration::ZERO };
        receipts.iter().for_each(|receipt| _ = request.add_confirmations(receipt));
        Ok(Some(BlockRequest { receipts, ..request }))
    }
}

impl Peers {
    /// Takes a reader's report that its committed `posts` are its first and its last unsaved one.
    pub(super) fn handle_backlog(
        &mut self,
        scope: &mut Scope,
        channel: ChannelId,
        tangle: TangleId,
        posts: &[PostId; 2],
    ) {
        let (backlogs, store) = (&mut self.backlog_receipts, scope.context.get_store_mut());
        let result = store.read_graph(&tangle, |graph| {
            let [first, last] = posts.map(|id| graph.get_index(&id));
            let (first, last) = first.zip(last).filter(|_| !graph.do_heads_cover_log())?;
            Some((first.min(last)..first.max(last) + 1, graph.get_author(first).0))
        });
        let Some((indexes, author)) = check_read("look up a peer's backlog", result).flatten() else { return };
        let blocks = indexes.start / BLOCK_ENTRY_COUNT..indexes.end.div_ceil(BLOCK_ENTRY_COUNT);
        let recipient = backlogs.recipients.entry((tangle, channel.connection)).or_insert((channel, blocks.clone()));
        if recipient.0 != channel {
            *recipient = (channel, blocks);
        }
        if scope.gateway.network.is_some() {
            let mut backlog = backlogs
                .backlogs
                .get(&tangle)
                .cloned()
                .unwrap_or_else(|| Backlog { indexes: indexes.clone(), ..Backlog::default() });
            backlog.indexes = backlog.indexes.start.min(indexes.start)..backlog.indexes.end.max(indexes.end);
            backlog.authors.extend((backlog.authors.len() < MAX_AUTHOR_COUNT).then_some(author));
            backlogs.store_backlog(store, tangle, backlog);
        }
        self.send_backlog_receipts(scope);
    }

    /// Sends stored receipts while their connections' queues have room.
    pub(super) fn send_backlog_receipts(&mut self, scope: &mut Scope) {
        let mut recipients = std::mem::take(&mut self.backlog_receipts.recipients);
        for ((tangle, connection), (channel, blocks)) in &mut recipients {
            while blocks.start < blocks.end && scope.io.get_queued_bytes(*connection) < MAX_PEER_QUEUE_BYTES / 4 {
                let result = read_receipts(scope.context.get_store_mut(), tangle, blocks.start);
                if matches!(result, Err(StoreError::Loading { .. })) {
                    break;
                }
                for receipt in check_read("read carried receipts", result).unwrap_or_default() {
                    self.send_report(scope, *channel, tangle, Report::Receipt(receipt));
                }
                blocks.start += 1;
            }
        }
        self.backlog_receipts.recipients = recipients;
    }

    /// Takes any receipt from the gateway.
    pub(super) fn handle_backlog_receipt(&mut self, scope: &mut Scope, receipt: &Receipt) {
        let Some(request) = &mut self.backlog_receipts.request else { return };
        let (tangle, store) = (request.tangle, scope.context.get_store_mut());
        // A peer may see no ID of another tangle.
        let is_in_tangle = |graph: &tangle_core::Graph| receipt.post_ids.iter().all(|id| graph.get_index(id).is_some());
        if !(receipt.post_ids.iter().any(|id| request.posts.contains_key(id))
            && receipt.post_ids.len() <= MAX_NAMED_CARRIED_POSTS
            && request.receipts.len() < MAX_NAMED_CARRIED_RECEIPTS
            && scope.gateway.is_in_roster(&receipt.relay_key)
            && receipt.verify_coverage() == Some(Coverage::NamedPosts)
            && store.read_graph(&tangle, is_in_tangle).unwrap_or(false)
            && request.add_confirmations(receipt))
        {
            return;
        }
        request.request_count = 0;
        request.receipts.push(receipt.clone());
        let row = (build_row_key(request.block), Some(encode_record(&request.receipts).into()));
        store.put_rows(&tangle, store.get_committed_log(&tangle).len(), [row]);
        let recipients = self.backlog_receipts.recipients.iter().filter(|((other, _), _)| *other == tangle);
        for channel in Vec::from_iter(recipients.map(|(_, (channel, _))| *channel)) {
            self.send_report(scope, channel, &tangle, Report::Receipt(receipt.clone()));
        }
    }
}
