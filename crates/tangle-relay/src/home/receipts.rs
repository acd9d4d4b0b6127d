//! Receipts: signed only for posts in the durable prefix of a log, which includes their causal pasts.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tangle_core::{PostId, Receipt, SecretKey, TangleId};
use tangle_store::Store;
use tangle_sync::limits::MAX_RECEIPT_REQUEST_IDS;

use super::Client;
use crate::context::Context;
use crate::limits::{MAX_PENDING_RECEIPT_REQUESTS, RECEIPT_REQUEST_TIMEOUT};
use crate::message::SessionResponse;

/// The most requests of one client that wait at a time, so that it cannot use up the relay's share.
const MAX_CLIENT_REQUESTS: usize = 4 * MAX_RECEIPT_REQUEST_IDS;
const PREFETCHED_REQUESTS: usize = 64;

/// The requests that arrived in one period of half the timeout. They expire together.
#[derive(Default)]
struct Generation {
    requests: HashMap<(TangleId, PostId), SmallVec<[Client; 1]>>,
    client_counts: HashMap<Client, usize>,
    request_count: usize,
}

impl Generation {
    fn fulfill_request(&mut self, request: &(TangleId, PostId), due_posts: &mut BTreeMap<Client, Vec<PostId>>) {
        for client in self.requests.remove(request).into_iter().flatten() {
            due_posts.entry(client).or_default().push(request.1);
            self.client_counts.entry(client).and_modify(|count| *count -= 1);
            self.request_count -= 1;
        }
    }
}

#[derive(Default)]
pub(super) struct ReceiptIssuer {
    /// The present generation, then the previous one.
    generations: [Generation; 2],
    rotation_time: Duration,
    /// The durable posts that the next flush signs for.
    due_posts: BTreeMap<Client, Vec<PostId>>,
}

impl ReceiptIssuer {
    pub fn add_requests(&mut self, context: &mut Context, client: Client, posts: Vec<(TangleId, PostId)>) {
        let generation = &mut self.generations[0];
        for (index, &(tangle, post)) in posts.iter().enumerate() {
            if index.is_multiple_of(PREFETCHED_REQUESTS) {
                context.engine.get_store().prefetch_posts(&posts[index..posts.len().min(index + PREFETCHED_REQUESTS)]);
            }
            let store = context.engine.get_store_mut();
            if store.request_graph(&tangle) && is_durable(store, &tangle, &post) {
                self.due_posts.entry(client).or_default().push(post);
                continue;
            }
            let client_count = generation.client_counts.entry(client).or_default();
            if *client_count >= MAX_CLIENT_REQUESTS || generation.request_count >= MAX_PENDING_RECEIPT_REQUESTS / 2 {
                continue;
            }
            let clients = generation.requests.entry((tangle, post)).or_default();
            if let Err(position) = clients.binary_search(&client) {
                clients.insert(position, client);
                *client_count += 1;
                generation.request_count += 1;
            }
        }
    }

    /// Finds the requests that the commit of the log entries `range` has fulfilled.
    pub fn check_requests(&mut self, context: &mut Context, tangle: &TangleId, range: Range<u32>) {
        let store = context.engine.get_store_mut();
        if store.is_damaged(tangle) {
            return;
        }
        for generation in self.generations.iter_mut().filter(|generation| generation.request_count > 0) {
            let Ok(Some(_)) = store.get_graph(tangle) else { return };
            // A repair may have cut the log back since the commit.
            let end = range.end.min(store.get_durable_count(tangle));
            let Some(graph) = store.get_loaded_graph(tangle) else { return };
            for post in (range.start..end).map(|index| graph.get_id(index)) {
                generation.fulfill_request(&(*tangle, post), &mut self.due_posts);
            }
        }
    }

    /// Checks the requests that arrived while the graph of `tangle` was loading.
    pub fn check_loaded_tangle(&mut self, context: &mut Context, tangle: &TangleId) {
        for generation in &mut self.generations {
            let mut requests: Vec<_> = generation.requests.keys().filter(|key| key.0 == *tangle).copied().collect();
            requests.sort_unstable();
            for request in requests.iter().filter(|(_, post)| is_durable(context.engine.get_store_mut(), tangle, post))
            {
                generation.fulfill_request(request, &mut self.due_posts);
            }
        }
    }

    /// Signs one receipt for each client.
    pub fn send_receipts(&mut self, context: &mut Context, key: &SecretKey) {
        for (client, posts) in std::mem::take(&mut self.due_posts) {
            for post_ids in posts.chunks(MAX_RECEIPT_REQUEST_IDS) {
                context.counters.receipt_count += 1;
                client.send_response(context, SessionResponse::Receipt(Receipt::sign(post_ids.to_vec(), key)));
            }
        }
    }

    pub fn remove_expired_requests(&mut self, now: Duration) {
        if now >= self.rotation_time {
            self.rotation_time = now + RECEIPT_REQUEST_TIMEOUT / 2;
            self.generations[1] = std::mem::take(&mut self.generations[0]);
        }
    }
}

fn is_durable(store: &mut Store, tangle: &TangleId, post: &PostId) -> bool {
    let index = store.get_graph(tangle).ok().flatten().and_then(|graph| graph.get_index(post));
    index.is_some_and(|index| index < store.get_durable_count(tangle)) && !store.is_damaged(tangle)
}
