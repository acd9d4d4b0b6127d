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
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// A tangle that this many requests have not settled waits for the next post or gateway connection.
const MAX_REQUEST_COUNT: u32 = 8;
/// The requests of a tangle that a sync waits for: one for its heads, and one by name.
const AWAITED_REQUEST_COUNT: u32 = 2;
/// A request by name includes the log's last block of this size, so its receipts replace the earlier ones for that block.
const BLOCK_ENTRY_COUNT: u32 = 64;

pub(super) struct Courier {
    /// The entries of [`CARRIED_TANGLES`], in the order of their turns, each with its count of requests.
    queue: VecDeque<(TangleId, u32)>,
    /// The tangles whose heads have had no receipt for their causal past.
    named_tangles: BTreeSet<TangleId>,
    gateway: Option<ConnectionId>,
    /// A relay signs simultaneous requests together, and a receipt may reveal the IDs of only one tangle.
    request: Option<Request>,
    content: ContentCache,
}

/// Whether this device has all content of an entry, by tangle and log index. It lets a parked check keep its progress.
/// The content of a restore includes its message and the edits.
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
    tangle: TangleId,
    entry_count: u32,
    /// With their log indexes.
    posts: BTreeMap<PostId, u32>,
    /// The posts that a receipt for causal pasts must name.
    required_posts: Vec<PostId>,
    /// Whether only posts whose content this device lacks are unconfirmed. Another tangle's request may then replace it.
    is_settled: bool,
    /// Whether `posts` are from [`list_named_posts`]. Otherwise they are from [`ContentCache::list_frontier`].
    is_by_name: bool,
    /// Whether the gateway had all posts at the time of the request.
    is_delivered: bool,
    /// By relay, those of `posts` that it has confirmed.
    answers: BTreeMap<PublicKey, BTreeSet<PostId>>,
    deadline: Duration,
}

impl Courier {
    pub fn load(store: &Store) -> Self {
        let tangles = CARRIED_TANGLES.list(store).into_iter();
        Self {
            queue: tangles.map(|(tangle, _)| (TangleId::from_bytes(tangle), 0)).collect(),
            named_tangles: BTreeSet::new(),
            gateway: None,
            request: None,
            content: ContentCache::default(),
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
        if let Some(request) = self.request.take_if(|request| request.deadline <= scope.now.monotonic) {
            // A head whose content the relays lack gets no receipt.
            self.named_tangles.extend((request.is_delivered && request.answers.is_empty()).then_some(request.tangle));
        }
        self.settle_request(scope.context.get_store_mut());
        let is_idle = self.request.as_ref().is_none_or(|request| request.is_settled);
        let Some(gateway) = scope.gateway.get_trusted_connection().filter(|_| is_idle) else { return };
        if self.gateway != Some(gateway) {
            *self = Self { gateway: Some(gateway), ..Self::load(scope.context.get_store()) };
        }
        let find_turn = |max_count| {
            self.queue.iter().position(|(tangle, count)| *count < max_count && scope.subscriptions.is_synced(tangle))
        };
        let find_retry = || find_turn(MAX_REQUEST_COUNT).filter(|_| self.request.is_none());
        let Some(index) = find_turn(AWAITED_REQUEST_COUNT).or_else(find_retry) else { return };
        let Some((tangle, request_count)) = self.queue.remove(index) else { return };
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
            return self.flush(scope);
        }
        if matches!(result, Err(StoreError::Loading { .. })) {
            return self.queue.insert(index, (tangle, request_count));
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
        self.content = ContentCache::default();
        self.request = Some(Request {
            tangle,
            entry_count,
            posts: posts.into_iter().collect(),
            required_posts,
            is_settled: false,
            is_by_name,
            is_delivered: !is_uploading,
            answers: BTreeMap::new(),
            deadline: scope.now.monotonic + REQUEST_TIMEOUT,
        });
    }

    /// Ends the wait for the present request once two relays have confirmed each post whose content this device has.
    fn settle_request(&mut self, store: &mut Store) {
        let Some(request) = self.request.as_mut().filter(|request| !request.is_settled) else { return };
        let Request { tangle, entry_count, ref posts, ref answers, .. } = *request;
        request.is_settled = answers.len() >= REQUIRED_RECEIPT_COUNT
            && store.get_committed_log(&tangle).len() == entry_count
            && posts.iter().all(|(post, &index)| {
                answers.values().filter(|posts| posts.contains(post)).count() >= REQUIRED_RECEIPT_COUNT
                    || matches!(self.content.has_content(store, tangle, index), Ok(false))
            });
        if request.is_settled
            && let Some((_, request_count)) = self.queue.iter_mut().find(|(other, _)| *other == tangle)
        {
            *request_count = AWAITED_REQUEST_COUNT.max(*request_count);
        }
    }

    /// Returns the tangle of the present request, if `receipt` answers it.
    pub fn find_requested_tangle(&self, receipt: &Receipt) -> Option<TangleId> {
        let request = self.request.as_ref()?;
        let is_subset = receipt.get_named_posts().iter().all(|post| request.posts.contains_key(post));
        let is_answer = is_subset
            && (request.required_posts.iter().all(|post| receipt.get_named_posts().contains(post))
                || receipt.verify_coverage() == Some(Coverage::NamedPosts));
        is_answer.then_some(request.tangle)
    }

    /// Counts a verified `receipt` for the present request.
    pub fn record_answer(&mut self, store: &mut Store, receipt: &Receipt, coverage: Coverage) {
        let Some(request) = &mut self.request else { return };
        let tangle = request.tangle;
        if !request.is_by_name && coverage != Coverage::CausalPast {
            self.named_tangles.insert(tangle);
            self.request = None;
            return;
        }
        request.answers.entry(receipt.relay_key).or_default().extend(receipt.get_named_posts());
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
        self.request = None;
    }
}

impl DeviceNode {
    /// Tells whether the relays have yet to answer the first requests for the receipts that this device carries to its peers.
    pub fn is_fetching_carried_receipts(&self) -> bool {
        let Courier { queue, request, .. } = &self.peers.courier;
        queue.iter().any(|(tangle, request_count)| {
            let open_count =
                u32::from(request.as_ref().is_some_and(|request| request.tangle == *tangle && !request.is_settled));
            self.subscriptions.is_synced(tangle) && *request_count < AWAITED_REQUEST_COUNT + open_count
        })
    }
}

/// A receipt names no tangle, so one for a linked identity post would count in its identity log, which has other homes.
fn is_unlinked(graph: &Graph, index: u32) -> bool {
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
