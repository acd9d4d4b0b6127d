//! Receipts: signed only for posts in the durable prefix of a log, which includes their causal pasts.

use std::collections::BTreeMap;
use std::ops::Range;
use std::task::{Poll, ready};
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tangle_core::{Coverage, Graph, PostId, Receipt, SecretKey, TangleId};
use tangle_fleet::{Stamp, StoreId};
use tangle_store::Store;
use tangle_sync::limits::MAX_RECEIPT_REQUEST_IDS;

use super::Client;
use super::recent_stamps::RecentStamps;
use crate::context::Context;
use crate::limits::{
    MAX_PENDING_RECEIPT_REQUESTS, RECEIPT_REQUEST_TIMEOUT, RECEIPT_TRANSFER_TIMEOUT, RESTORE_FETCH_TIMEOUT,
};
use crate::message::SessionResponse;
use crate::replication::Replication;

/// The most requests of one client that wait at a time, so that it cannot use up the relay's share.
const MAX_CLIENT_REQUESTS: usize = 4 * MAX_RECEIPT_REQUEST_IDS;

/// The posts to sign for, by client and tangle. Only the posts of a request that names several tangles may share the group
/// `None`, so that the answer to any other request can be shown to the readers of its tangle.
type DuePosts = BTreeMap<(Client, Option<TangleId>), Vec<(TangleId, PostId)>>;

/// The requests that arrived in one period of half the timeout. They expire together.
#[derive(Default)]
struct Generation {
    requests: HashMap<(TangleId, PostId), SmallVec<[Client; 1]>>,
    client_counts: HashMap<Client, usize>,
    request_count: usize,
    /// The requested posts whose lookups wait for the disk, or that wait for a body or for parts.
    parked_posts: HashMap<TangleId, Vec<PostId>>,
    /// For each requested restore whose message lacks bytes, when its `RESTORE_FETCH_TIMEOUT` ends.
    restore_deadlines: HashMap<(TangleId, PostId), Duration>,
}

impl Generation {
    fn add_request(&mut self, client: Client, (tangle, post): (TangleId, PostId), is_parked: bool) {
        let client_count = self.client_counts.entry(client).or_default();
        if *client_count >= MAX_CLIENT_REQUESTS || self.request_count >= MAX_PENDING_RECEIPT_REQUESTS / 2 {
            return;
        }
        let clients = self.requests.entry((tangle, post)).or_default();
        if let Err(position) = clients.binary_search(&client) {
            clients.insert(position, client);
            *client_count += 1;
            self.request_count += 1;
            if is_parked {
                self.parked_posts.entry(tangle).or_default().push(post);
            }
        }
    }

    fn fulfill_request(&mut self, request: &(TangleId, PostId), due_posts: &mut DuePosts) {
        for client in self.requests.remove(request).into_iter().flatten() {
            due_posts.entry((client, Some(request.0))).or_default().push(*request);
            self.client_counts.entry(client).and_modify(|count| *count -= 1);
            self.request_count -= 1;
        }
    }
}

/// The bytes that a relay lacks of those which a receipt would cover, and that an erasure may have destroyed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum AbsentBytes {
    None,
    /// The message of a restore.
    RestoredMessage,
    Other,
}

/// The posts of a receipt have one acting set, so a gateway holds none for the sake of another tangle's partner.
type DraftKey = (Coverage, Stamp, SmallVec<[StoreId; 3]>);

#[derive(Default)]
struct ReceiptDraft {
    post_ids: Vec<PostId>,
    tangles: Vec<TangleId>,
}

impl ReceiptDraft {
    /// Signs the draft unless it is empty, and empties it.
    fn send_receipt(
        &mut self,
        context: &mut Context,
        client: Client,
        &(coverage, stamp, _): &DraftKey,
        key: &SecretKey,
    ) {
        let Self { post_ids, tangles } = std::mem::take(self);
        if !post_ids.is_empty() {
            context.counters.receipt_count += 1;
            let receipt = Receipt::sign_with_coverage(post_ids, coverage, key);
            let gateway = context.mesh.find_connected_relay(client.peer_connection);
            let response = match gateway.is_some_and(|relay| context.mesh.has_fleet_log_feature(relay)) {
                true => SessionResponse::StampedReceipt { receipt, tangles, stamp },
                false => SessionResponse::Receipt(receipt),
            };
            client.send_response(context, response);
        }
    }
}

#[derive(Default)]
pub(super) struct ReceiptIssuer {
    /// The present generation, then the previous one.
    generations: [Generation; 2],
    rotation_time: Duration,
    /// The durable posts that the next flush signs for.
    due_posts: DuePosts,
    recent_stamps: RecentStamps,
}

impl ReceiptIssuer {
    pub fn add_requests(&mut self, context: &mut Context, client: Client, posts: Vec<(TangleId, PostId)>) {
        let only_tangle = posts.first().map(|post| post.0).filter(|first| posts.iter().all(|post| post.0 == *first));
        for (tangle, post) in posts {
            match check_durability(context.engine.get_store_mut(), &tangle, &post) {
                Poll::Ready(true) => self.due_posts.entry((client, only_tangle)).or_default().push((tangle, post)),
                durability => self.generations[0].add_request(client, (tangle, post), durability.is_pending()),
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
            // A repair may have cut the log back since the commit.
            let list_ids = |graph: &Graph| {
                Vec::from_iter((range.start..range.end.min(graph.len())).map(|index| graph.get_id(index)))
            };
            match store.try_read(|store| store.read_graph(tangle, list_ids)) {
                Poll::Ready(ids) => {
                    for post in ids.unwrap_or_default() {
                        generation.fulfill_request(&(*tangle, post), &mut self.due_posts);
                    }
                }
                Poll::Pending => {
                    let mut posts =
                        Vec::from_iter(generation.requests.keys().filter(|key| key.0 == *tangle).map(|key| key.1));
                    posts.sort_unstable();
                    generation.parked_posts.insert(*tangle, posts);
                }
            }
        }
    }

    /// Checks the parked requests of `tangle` again, after a load or a commit that is not theirs.
    pub fn check_loaded_tangle(&mut self, context: &mut Context, tangle: &TangleId) {
        for generation in &mut self.generations {
            let Some(mut posts) = generation.parked_posts.remove(tangle) else { continue };
            while let Some(&post) = posts.last()
                && let Poll::Ready(is_durable) = check_durability(context.engine.get_store_mut(), tangle, &post)
            {
                posts.pop();
                if is_durable {
                    generation.fulfill_request(&(*tangle, post), &mut self.due_posts);
                }
            }
            generation.parked_posts.extend((!posts.is_empty()).then_some((*tangle, posts)));
        }
    }

    /// Signs one receipt for each group of `due_posts`, coverage and acting set.
    pub fn send_receipts(&mut self, context: &mut Context, replication: &mut Replication, key: &SecretKey) {
        for (client, request) in self.recent_stamps.take_outdated_requests(context.mesh, replication) {
            self.add_requests(context, client, vec![request]);
        }
        for ((client, _), posts) in std::mem::take(&mut self.due_posts) {
            let mut drafts = BTreeMap::<DraftKey, ReceiptDraft>::new();
            for (tangle, post) in posts {
                let coverage = match poll_coverage(context, &tangle, &post) {
                    Poll::Ready(Ok(Some((coverage, absent_bytes))))
                        if absent_bytes != AbsentBytes::RestoredMessage
                            || self.start_restore_timeout((tangle, post), context.now.monotonic)
                                <= context.now.monotonic =>
                    {
                        coverage
                    }
                    // The author asks again.
                    Poll::Ready(Err(error)) => {
                        tracing::debug!(%tangle, %error, "cannot find a receipt's coverage");
                        continue;
                    }
                    _ => {
                        self.generations[0].add_request(client, (tangle, post), true);
                        continue;
                    }
                };
                if coverage == Coverage::Headers {
                    // The bytes may still arrive, and then get a receipt of their own.
                    self.generations[0].add_request(client, (tangle, post), true);
                }
                let intervals = replication.get_intervals(context.mesh, &tangle);
                let stamp = replication.create_receipt_stamp(context.mesh, &tangle, &intervals);
                self.recent_stamps.add_stamp(context.now.monotonic, (client, (tangle, post)), stamp);
                let draft_key = (coverage, stamp, SmallVec::from_slice(intervals.get_acting_stores()));
                let draft = drafts.entry(draft_key.clone()).or_default();
                if draft.post_ids.len() >= MAX_RECEIPT_REQUEST_IDS {
                    draft.send_receipt(context, client, &draft_key, key);
                }
                draft.post_ids.push(post);
                draft.tangles.push(tangle);
            }
            drafts.iter_mut().for_each(|(draft_key, draft)| draft.send_receipt(context, client, draft_key, key));
        }
    }

    /// Starts the `RESTORE_FETCH_TIMEOUT` of `restore` unless that has started, and returns its end.
    fn start_restore_timeout(&mut self, restore: (TangleId, PostId), now: Duration) -> Duration {
        let [present, previous] = &mut self.generations;
        let deadline = previous.restore_deadlines.get(&restore).copied().unwrap_or(now + RESTORE_FETCH_TIMEOUT);
        match present.restore_deadlines.len() < MAX_PENDING_RECEIPT_REQUESTS / 2 {
            true => *present.restore_deadlines.entry(restore).or_insert(deadline),
            false => present.restore_deadlines.get(&restore).copied().unwrap_or(deadline),
        }
    }

    pub fn remove_expired_requests(&mut self, now: Duration) {
        self.recent_stamps.remove_expired_stamps(now);
        if now >= self.rotation_time {
            self.rotation_time = now + RECEIPT_REQUEST_TIMEOUT / 2;
            self.generations[1] = std::mem::take(&mut self.generations[0]);
        }
    }
}

/// Returns what a receipt for the durable `post` may cover, or `None` if it must wait for a body or a part.
fn poll_coverage(
    context: &mut Context,
    tangle: &TangleId,
    post: &PostId,
) -> Poll<tangle_store::Result<Option<(Coverage, AbsentBytes)>>> {
    let min_request_time = context.now.monotonic.saturating_sub(RECEIPT_TRANSFER_TIMEOUT);
    let found = ready!(context.engine.get_store_mut().try_read(|store| find_coverage(store, tangle, post)))?;
    let is_final = |&(_, absent_bytes): &(Coverage, AbsentBytes)| {
        absent_bytes == AbsentBytes::None || !context.engine.is_transferring_bodies_since(tangle, min_request_time)
    };
    Poll::Ready(Ok(found.filter(is_final)))
}

/// Like [`poll_coverage`], but does not wait for transfers.
fn find_coverage(
    store: &mut Store,
    tangle: &TangleId,
    post: &PostId,
) -> tangle_store::Result<Option<(Coverage, AbsentBytes)>> {
    // A restore makes its message missing.
    store.apply_changes(tangle)?;
    // Devices take a receipt for the causal pasts of a log's heads as one for the log.
    let full_coverage = match store.read_graph(tangle, |graph| (graph.do_heads_cover_log(), graph.lacks_epoch(post)))? {
        (_, true) => return Ok(None),
        (true, _) => Coverage::CausalPast,
        (false, _) => Coverage::NamedPosts,
    };
    if !store.may_lack_bodies(tangle) || store.load_newest_missing_body(tangle, u32::MAX)?.is_none() {
        return Ok(Some((full_coverage, AbsentBytes::None)));
    }
    let Some(index) = store.read_graph(tangle, |graph| graph.get_index(post))? else { return Ok(None) };
    if store.load_newest_missing_body(tangle, index + 1)?.is_none() {
        return Ok(Some((full_coverage, AbsentBytes::None)));
    }
    let epoch_position =
        store.read_payloads(tangle, index..index + 1, 1)?.pop().and_then(|(_, body)| body.get_epoch_position());
    let epoch_index = store.read_graph(tangle, |graph| graph.get_index(&graph.get_epoch(index, epoch_position?)?))?;
    let is_complete_message = store.read_graph(tangle, |graph| graph.is_content(index))?
        && store.load_newest_missing_body(tangle, index + 1)? != Some(index);
    let erasable_indexes =
        if is_complete_message { Vec::new() } else { store.list_erasable_coverage(tangle, index)? };
    for entry_index in epoch_index.into_iter().chain([index]).chain(erasable_indexes.iter().copied()) {
        if store.load_newest_missing_body(tangle, entry_index + 1)? == Some(entry_index) {
            // After an erasure, nobody may have the bytes any more.
            return Ok(match erasable_indexes.iter().position(|&erasable_index| erasable_index == entry_index) {
                None => None,
                Some(0) if entry_index != index => Some((Coverage::Headers, AbsentBytes::RestoredMessage)),
                Some(0) => Some((Coverage::Headers, AbsentBytes::Other)),
                // A restore needs only its message, and those of the edits that still exist.
                Some(_) => Some((Coverage::NamedPosts, AbsentBytes::Other)),
            });
        }
    }
    Ok(Some((Coverage::NamedPosts, AbsentBytes::None)))
}

/// A post that cannot be looked up counts as not durable. Its author asks again.
fn check_durability(store: &mut Store, tangle: &TangleId, post: &PostId) -> Poll<bool> {
    let has_post = |graph: &Graph| graph.get_index(post).is_some();
    let result = store.try_read(|store| store.read_graph(tangle, has_post));
    result.map(|has_post| has_post.unwrap_or(false) && !store.is_damaged(tangle))
}
