//! Receipts for other people's posts, which a device gets from the relays and carries back to its peers.
//!
//! A receipt for a tangle's heads covers every post in it, so a courier needs no list of whose posts it carries. If the
//! relays lack a file or a body, their receipts cover only the posts that they name, and the courier names the newest ones.
//! A post whose own content the relays lack gets no answer, so no request waits for a post whose content the courier lacks.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tangle_core::{Coverage, Graph, PostId, PublicKey, Receipt, TangleId};
use tangle_store::{Store, StoreError};
use tangle_sync::{ConnectionId, ControlMessage, send_control_message};

use super::Scope;
use super::carried_receipts::{CarriedReceipts, REQUIRED_RECEIPT_COUNT};
use crate::limits::{MAX_CARRIED_RECEIPT_IDS, MAX_NAMED_CARRIED_POSTS};
use crate::node::DeviceNode;
use crate::node::values::Table;

/// The tangles with posts from peers that cannot get receipts themselves.
const CARRIED_TANGLES: Table<bool> = Table::new("carried-tangles/1/");
/// Exceeds the round trip of the slowest mobile links.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// A tangle that this many requests have not settled waits for the next post or gateway connection.
pub(super) const MAX_REQUEST_COUNT: u32 = 8;
/// The requests of a tangle that a sync waits for: one for its heads, and one by name.
const AWAITED_REQUEST_COUNT: u32 = 2;
/// A request by name includes the log's last block of this size, so its receipts replace the earlier ones for that block.
const BLOCK_ENTRY_COUNT: u32 = 64;
/// No further request is sent while this many tangles, or this many posts, await their receipts.
const MAX_OPEN_REQUESTS: usize = 128;
const MAX_OPEN_POSTS: usize = MAX_NAMED_CARRIED_POSTS;

pub(super) struct Courier {
    /// The entries of [`CARRIED_TANGLES`], in the order of their turns, each with its count of requests.
    queue: VecDeque<(TangleId, u32)>,
    /// The tangles whose heads have had no receipt for their causal past.
    named_tangles: BTreeSet<TangleId>,
    gateway: Option<ConnectionId>,
    /// The entries of [`CARRIED_TANGLES`] that join `queue` once the connection that brought their posts has ended.
    postponed_tangles: BTreeMap<TangleId, ConnectionId>,
    requests: BTreeMap<TangleId, Request>,
    /// Whether requests are sent one at a time. A relay of an earlier release signs simultaneous ones together, and a
    /// carried receipt may reveal the IDs of only one tangle.
    is_serial: bool,
    content: ContentCache,
}

/// Whether this device has all content of an entry, by tangle and log index. It lets a parked check keep its progress.
/// The content of a restore includes its message.
#[derive(Default)]
struct ContentCache(BTreeMap<(TangleId, u32), bool>);

impl ContentCache {
    fn has_content(&mut self, store: &mut Store, tangle: TangleId, index: u32) -> Result<bool, StoreError> {
        Ok(match self.0.entry((tangle, index)) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                *entry.insert(store.has_all_parts(&tangle, index)? && store.has_erasable_coverage(&tangle, index)?)
            }
        })
    }

    /// Lists the newest heads, and recursively the parents of those that lack content. The value is `has_content`.
    fn list_frontier(&mut self, store: &mut Store, tangle: TangleId) -> Result<BTreeMap<u32, bool>, StoreError> {
        let mut heads = store.read_graph(&tangle, Graph::list_heads)?;
        heads.sort_unstable();
        let (mut queue, mut frontier) = (VecDeque::from_iter(heads.into_iter().rev()), BTreeMap::new());
        while let Some(index) = queue.pop_front().filter(|_| frontier.len() < MAX_CARRIED_RECEIPT_IDS) {
            let has_content = self.has_content(store, tangle, index)?;
            if frontier.insert(index, has_content).is_none() && !has_content {
                queue.extend(store.read_graph(&tangle, |graph| {
                    Vec::from_iter(
                        graph.get_parents(index).iter().copied().filter(|&parent| is_unlinked(graph, parent)),
                    )
                })?);
            }
        }
        Ok(frontier)
    }
}

struct Request {
    entry_count: u32,
    /// With their log indexes.
    posts: BTreeMap<PostId, u32>,
    /// The posts that a receipt for causal pasts must name.
    required_posts: Vec<PostId>,
    /// Whether only posts whose content this device lacks are unconfirmed.
    is_settled: bool,
    /// Whether `posts` are from [`list_named_posts`]. Otherwise they are from [`ContentCache::list_frontier`].
    is_by_name: bool,
    /// Whether the gateway had all posts at the time of the request.
    is_delivered: bool,
    /// By relay, those of `posts` that it has confirmed.
    answers: BTreeMap<PublicKey, BTreeSet<PostId>>,
    send_time: Duration,
    deadline: Duration,
}

impl Courier {
    pub fn load(store: &Store) -> Self {
        let tangles = CARRIED_TANGLES.list(store).into_iter();
        Self {
            queue: tangles.map(|(tangle, _)| (TangleId::from_bytes(tangle), 0)).collect(),
            named_tangles: BTreeSet::new(),
            gateway: None,
            postponed_tangles: BTreeMap::new(),
            requests: BTreeMap::new(),
            is_serial: false,
            content: ContentCache::default(),
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.requests.values().map(|request| request.deadline).min()
    }

    /// Makes the device request receipts for `tangle` once it is synced.
    pub fn add_tangle(&mut self, store: &mut Store, tangle: TangleId) {
        store_tangle(store, &tangle);
        self.postponed_tangles.remove(&tangle);
        match self.queue.iter_mut().find(|(other, _)| *other == tangle) {
            Some((_, request_count)) => *request_count = 0,
            None => self.queue.push_back((tangle, 0)),
        }
    }

    /// Like [`Self::add_tangle`], once the gateway connection or `source` has ended. Until then, the peer at `source`
    /// says so if it turns out that its relay cannot save.
    pub fn postpone_tangle(&mut self, store: &mut Store, tangle: TangleId, source: ConnectionId) {
        store_tangle(store, &tangle);
        self.postponed_tangles.insert(tangle, source);
    }

    pub fn handle_closed(&mut self, store: &mut Store, connection: ConnectionId) {
        for (tangle, _) in Vec::from_iter(self.postponed_tangles.extract_if(.., |_, source| *source == connection)) {
            self.add_tangle(store, tangle);
        }
    }

    pub fn flush(&mut self, scope: &mut Scope) {
        for (tangle, request) in self.requests.extract_if(.., |_, request| request.deadline <= scope.now.monotonic) {
            // A head whose content the relays lack gets no receipt.
            self.named_tangles.extend((request.is_delivered && request.answers.is_empty()).then_some(tangle));
        }
        self.settle_requests(scope.context.get_store_mut());
        let Some(gateway) = scope.gateway.get_trusted_connection() else { return };
        if self.gateway != Some(gateway) {
            *self = Self { gateway: Some(gateway), ..Self::load(scope.context.get_store()) };
        }
        while let Some(index) = self.find_turn(scope)
            && self.send_request(scope, gateway, index)
        {}
    }

    /// Returns the index in `queue` of the next tangle to request, if there is room for another request.
    fn find_turn(&self, scope: &Scope) -> Option<usize> {
        let open_requests = self.requests.values().filter(|request| !request.is_settled);
        let max_request_count = if self.is_serial { 1 } else { MAX_OPEN_REQUESTS };
        if open_requests.clone().count() >= max_request_count
            || open_requests.map(|request| request.posts.len()).sum::<usize>() >= MAX_OPEN_POSTS
        {
            return None;
        }
        let is_due = |(tangle, count): &(TangleId, u32), is_retry: bool| {
            scope.subscriptions.is_synced(tangle)
                && (is_retry || *count < AWAITED_REQUEST_COUNT)
                && self.requests.get(tangle).is_none_or(|request| request.is_settled && !is_retry)
        };
        let may_retry = !self.is_serial || self.requests.is_empty();
        let find_retry = || self.queue.iter().position(|entry| may_retry && is_due(entry, true));
        self.queue.iter().position(|entry| is_due(entry, false)).or_else(find_retry)
    }

    /// Returns false if the request for the entry `index` of `queue` must wait for the disk.
    fn send_request(&mut self, scope: &mut Scope, gateway: ConnectionId, index: usize) -> bool {
        let Some((tangle, request_count)) = self.queue.remove(index) else { return false };
        let (store, is_by_name) = (scope.context.get_store_mut(), self.named_tangles.contains(&tangle));
        let carried = is_by_name.then(|| CarriedReceipts::load(store, &tangle));
        let result = self.content.list_frontier(store, tangle).and_then(|frontier| {
            store.read_graph(&tangle, |graph| {
                let (indexes, required_indexes) = match &carried {
                    Some(carried) => (list_named_posts(graph, carried, &frontier), Vec::new()),
                    None => {
                        (frontier.keys().copied().collect(), frontier.keys().filter(|index| frontier[index]).collect())
                    }
                };
                let posts = Vec::from_iter(indexes.into_iter().map(|index| (graph.get_id(index), index)));
                (graph.len(), posts, required_indexes.into_iter().map(|&index| graph.get_id(index)).collect())
            })
        });
        if is_by_name && result.as_ref().is_ok_and(|(_, posts, _)| posts.is_empty()) {
            self.remove_tangle(store, tangle);
            return true;
        }
        if matches!(result, Err(StoreError::Loading { .. })) {
            self.queue.insert(index, (tangle, request_count));
            return false;
        }
        let engine = &scope.context.engine;
        let mut channels = engine.list_channels(&tangle).into_iter();
        let is_uploading = channels.any(|channel| channel.connection == gateway && !engine.is_delivered(channel));
        let request_count =
            request_count + u32::from(!is_uploading || scope.subscriptions.get_refusal(&tangle).is_some());
        self.queue.extend((request_count < MAX_REQUEST_COUNT).then_some((tangle, request_count)));
        let (entry_count, posts, required_posts) =
            super::authentication::check_read("read a feed's heads", result).unwrap_or_default();
        let message = ControlMessage::ReceiptRequest(posts.iter().map(|&(post, _)| (tangle, post)).collect());
        send_control_message(scope.io, gateway, &message);
        self.content.0.retain(|(other, _), _| *other != tangle && self.requests.contains_key(other));
        let request = Request {
            entry_count,
            posts: posts.into_iter().collect(),
            required_posts,
            is_settled: false,
            is_by_name,
            is_delivered: !is_uploading,
            answers: BTreeMap::new(),
            send_time: scope.now.monotonic,
            deadline: scope.now.monotonic + REQUEST_TIMEOUT,
        };
        self.requests.insert(tangle, request);
        true
    }

    /// Ends the wait for each request in which two relays have confirmed every post that can get a receipt. An erased
    /// post gets one for its header.
    fn settle_requests(&mut self, store: &mut Store) {
        for (&tangle, request) in self.requests.iter_mut().filter(|(_, request)| !request.is_settled) {
            let Request { entry_count, ref posts, ref answers, .. } = *request;
            request.is_settled = answers.len() >= REQUIRED_RECEIPT_COUNT
                && store.get_committed_log(&tangle).len() == entry_count
                && posts.iter().all(|(post, &index)| {
                    answers.values().filter(|posts| posts.contains(post)).count() >= REQUIRED_RECEIPT_COUNT
                        || matches!(self.content.has_content(store, tangle, index), Ok(false))
                            && matches!(store.is_entry_banned(&tangle, index), Ok(false))
                });
            if request.is_settled
                && let Some((_, request_count)) = self.queue.iter_mut().find(|(other, _)| *other == tangle)
            {
                *request_count = AWAITED_REQUEST_COUNT.max(*request_count);
            }
        }
    }

    /// Returns the tangle of the request that `receipt` answers. A receipt for several tangles answers none.
    pub fn match_receipt(&mut self, now: Duration, receipt: &Receipt) -> Option<TangleId> {
        let posts = &receipt.post_ids;
        let mut matches =
            self.requests.iter().filter(|(_, request)| posts.iter().any(|post| request.posts.contains_key(post)));
        let (&tangle, request) = matches.next()?;
        if matches.next().is_some() {
            self.is_serial = true;
            for (tangle, _) in std::mem::take(&mut self.requests) {
                let entry = self.queue.iter_mut().find(|(other, _)| *other == tangle);
                entry.into_iter().for_each(|(_, request_count)| *request_count = request_count.saturating_sub(1));
            }
            return None;
        }
        let is_answer = posts.iter().all(|post| request.posts.contains_key(post))
            && (request.required_posts.iter().all(|post| posts.contains(post))
                || receipt.verify_coverage() == Some(Coverage::NamedPosts));
        // On a slow link, the answers to the requests that followed this one are behind it.
        let send_time = request.send_time;
        let later_requests =
            self.requests.iter_mut().filter(|entry| *entry.0 != tangle && entry.1.send_time >= send_time);
        later_requests.for_each(|(_, request)| request.deadline = now + REQUEST_TIMEOUT);
        is_answer.then_some(tangle)
    }

    /// Counts a verified `receipt` for the request of `tangle`.
    pub fn record_answer(&mut self, store: &mut Store, tangle: TangleId, receipt: &Receipt, coverage: Coverage) {
        let Some(request) = self.requests.get_mut(&tangle) else { return };
        if !request.is_by_name && coverage != Coverage::CausalPast {
            self.named_tangles.insert(tangle);
            self.requests.remove(&tangle);
            return;
        }
        request.answers.entry(receipt.relay_key).or_default().extend(&receipt.post_ids);
        let complete_answers = request.answers.values().filter(|posts| posts.len() == request.posts.len());
        // A tangle that has grown meanwhile is requested again after the deadline.
        if complete_answers.count() >= REQUIRED_RECEIPT_COUNT
            && store.get_committed_log(&tangle).len() == request.entry_count
        {
            self.remove_tangle(store, tangle);
        }
    }

    fn remove_tangle(&mut self, store: &mut Store, tangle: TangleId) {
        CARRIED_TANGLES.delete(store, &tangle.0);
        self.queue.retain(|(other, _)| *other != tangle);
        self.named_tangles.remove(&tangle);
        self.postponed_tangles.remove(&tangle);
        self.requests.remove(&tangle);
    }
}

fn store_tangle(store: &mut Store, tangle: &TangleId) {
    if CARRIED_TANGLES.get(store, &tangle.0).is_none() {
        CARRIED_TANGLES.put(store, &tangle.0, &true);
    }
}

impl DeviceNode {
    /// Tells whether the relays have yet to answer the first requests for the receipts that this device carries to its peers.
    pub fn is_fetching_carried_receipts(&self) -> bool {
        let Courier { queue, requests, .. } = &self.peers.courier;
        queue.iter().any(|(tangle, request_count)| {
            let open_count = u32::from(requests.get(tangle).is_some_and(|request| !request.is_settled));
            self.subscriptions.is_synced(tangle) && *request_count < AWAITED_REQUEST_COUNT + open_count
        }) || self.peers.backlog_receipts.iterate_tangles().any(|tangle| {
            self.subscriptions.is_synced(tangle) && self.subscriptions.is_delivered(&self.context.engine, tangle)
        })
    }
}

/// A receipt names no tangle, so one for a linked identity post would count in its identity log, which has other homes.
pub(super) fn is_unlinked(graph: &Graph, index: u32) -> bool {
    graph.get_control_post(index).is_none_or(|post| post.tangle() == graph.tangle())
}

/// Lists the newest entries that lack carried receipts, and with any of them those of the last block and of `frontier`.
fn list_named_posts(graph: &Graph, carried: &CarriedReceipts, frontier: &BTreeMap<u32, bool>) -> BTreeSet<u32> {
    let list_from = |first_index| (first_index..graph.len()).filter(|&index| is_unlinked(graph, index));
    let first_index = graph.len().saturating_sub(MAX_NAMED_CARRIED_POSTS as u32);
    let mut indexes = BTreeSet::from_iter(carried.list_unconfirmed_indexes(graph, list_from(first_index)));
    if !indexes.is_empty() {
        indexes.extend(list_from((graph.len() - 1) / BLOCK_ENTRY_COUNT * BLOCK_ENTRY_COUNT));
        indexes.extend(frontier.range(first_index..).map(|(index, _)| index));
    }
    indexes
}
