//! Receipts: signed only for posts in the durable prefix of a log, which includes their causal pasts.
//!
//! A home keeps a watch until it has signed its best receipt, or its gateway ends it. It looks the post up once, and then
//! finds it among the posts of a commit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tangle_core::{Coverage, Graph, PREFETCH_COUNT, PostId, PrefetchBatch, Receipt, SecretKey, TangleId};
use tangle_fleet::{Stamp, StoreId};
use tangle_store::Store;
use tangle_sync::ConnectionId;
use tangle_sync::limits::MAX_RECEIPT_REQUEST_IDS;

use super::Client;
use super::receipt_coverage::{AbsentBytes, poll_coverage};
use super::receipt_requests::{Request, RequestKey, RequestTable, Stage};
use crate::context::Context;
use crate::limits::{
    HANDOFF_DELAY, MAX_PENDING_RECEIPT_REQUESTS, POLLED_RECEIPT_REQUESTS, RECEIPT_REQUEST_TIMEOUT,
    RESTORE_FETCH_TIMEOUT, VISITED_SAVES_PER_TICK,
};
use crate::message::SessionResponse;
use crate::replication::Replication;

/// What the posts of one receipt have in common.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct DraftKey {
    client: Client,
    /// `None` only for a request that names several tangles, so that the answer to any other request can be shown to the
    /// readers of its tangle.
    tangle: Option<TangleId>,
    coverage: Coverage,
    stamp: Stamp,
    /// A gateway then holds no receipt for the sake of another tangle's partner.
    acting_stores: SmallVec<[StoreId; 3]>,
    /// Whether the home keeps a watch for a better receipt.
    is_watched: bool,
}

impl DraftKey {
    fn send_receipt(&self, context: &mut Context, posts: &[(TangleId, PostId)], key: &SecretKey) {
        let (tangles, post_ids) = posts.iter().copied().unzip();
        let (receipt, stamp) = (Receipt::sign_with_coverage(post_ids, self.coverage, key), self.stamp);
        context.counters.receipt_count += 1;
        let gateway = context.mesh.find_connected_relay(self.client.peer_connection);
        let response = match gateway.is_some_and(|relay| context.mesh.has_fleet_log_feature(relay)) {
            true if self.is_watched => SessionResponse::ProvisionalReceipt { receipt, tangles, stamp },
            true => SessionResponse::StampedReceipt { receipt, tangles, stamp },
            false => SessionResponse::Receipt(receipt),
        };
        self.client.send_response(context, response);
    }
}

#[derive(Default)]
pub(super) struct ReceiptIssuer {
    requests: RequestTable,
    expiry_time: Duration,
    /// For each requested restore whose message lacks bytes, when its `RESTORE_FETCH_TIMEOUT` ends, and its last use.
    restore_deadlines: HashMap<(TangleId, PostId), (Duration, Duration)>,
    /// The requested tangles of which this relay is no home, and when it next renews its demand for their copies.
    substituted_tangles: BTreeSet<TangleId>,
    renewal_time: Duration,
}

impl ReceiptIssuer {
    /// Takes a watch if `min_view` is given, and otherwise a request that expires.
    pub fn add_requests(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        client: Client,
        (posts, min_view): (Vec<(TangleId, PostId)>, Option<u64>),
    ) {
        let is_shared = posts.iter().any(|(tangle, _)| *tangle != posts[0].0);
        let expiry_time = min_view.is_none().then_some(context.now.monotonic + RECEIPT_REQUEST_TIMEOUT);
        let (mut refused_posts, mut prepared_tangle) = (Vec::new(), None);
        for (position, &(tangle, post)) in posts.iter().enumerate() {
            if is_shared && position.is_multiple_of(PREFETCH_COUNT) {
                let tangles = PrefetchBatch::from_iter(posts[position..].iter().map(|(tangle, _)| *tangle));
                replication.prefetch_states(&tangles);
                context.engine.get_store().prefetch_tangles(&tangles);
            }
            let key = (tangle, post, client);
            let previous_stage = self.requests.find_request(&key).map(|request| request.stage);
            let stage = match previous_stage {
                None | Some(Stage::Provisional) => find_stage(context.engine.get_store_mut(), &tangle, &post),
                Some(stage) => stage,
            };
            if previous_stage.is_none() && stage != Stage::Due && self.requests.len() >= MAX_PENDING_RECEIPT_REQUESTS {
                refused_posts.push(post);
                continue;
            }
            let min_view = min_view.unwrap_or(0);
            self.requests.insert_request(
                key,
                Request { stage, min_view, expiry_time, is_shared, answer: None, non_acting_view: None },
            );
            if prepared_tangle.replace(tangle) != Some(tangle) {
                self.prepare_tangle(context, replication, tangle);
            }
        }
        if !refused_posts.is_empty() && min_view.is_some() {
            client.send_response(context, SessionResponse::ReceiptsRefused(refused_posts));
        }
    }

    fn prepare_tangle(&mut self, context: &mut Context, replication: &mut Replication, tangle: TangleId) {
        if replication.prepare_receipt(context, &tangle) {
            self.substituted_tangles.insert(tangle);
        }
    }

    pub fn remove_requests(&mut self, client: Client, posts: &[(TangleId, PostId)]) {
        posts.iter().for_each(|&(tangle, post)| self.requests.remove_request(&(tangle, post, client)));
    }

    pub fn remove_gateway(&mut self, peer_connection: ConnectionId) {
        self.requests.remove_matching(|(.., client), _| client.peer_connection == peer_connection);
    }

    /// Finds the requests that the commit of the log entries `range` has fulfilled.
    pub fn check_requests(&mut self, context: &mut Context, tangle: &TangleId, range: Range<u32>) {
        if !self.requests.has_tangle(tangle) {
            return;
        }
        self.check_blocked_requests(context, tangle);
        let store = context.engine.get_store_mut();
        // A repair may have cut the log back since the commit.
        let list_ids =
            |graph: &Graph| Vec::from_iter((range.start..range.end.min(graph.len())).map(|index| graph.get_id(index)));
        let (stage, posts) = match store.try_read(|store| store.read_graph(tangle, list_ids)) {
            Poll::Ready(Ok(ids)) if !store.is_damaged(tangle) => (Stage::Due, ids.into_iter().map(Some).collect()),
            Poll::Ready(_) => (Stage::Blocked, vec![None]),
            Poll::Pending => (Stage::Loading, vec![None]),
        };
        // The posts of one commit reach the other homes at different times, if there are any.
        let may_share = context.mesh.get_relay_count() == 1;
        for post in posts {
            self.requests.advance_missing(*tangle, post, stage, may_share);
        }
    }

    /// Follows a commit that may have brought the bytes or the epoch that posts of `tangle` lack.
    pub fn check_blocked_requests(&mut self, context: &mut Context, tangle: &TangleId) {
        let keys = Vec::from_iter(self.requests.iterate_stage(Stage::Blocked, *tangle).take(POLLED_RECEIPT_REQUESTS));
        keys.into_iter().for_each(|key| _ = self.update_stage(context, key));
    }

    pub fn check_loaded_tangle(&mut self, context: &mut Context, tangle: &TangleId) {
        while let Some(key) = { self.requests.iterate_stage(Stage::Loading, *tangle).next() }
            && self.update_stage(context, key) != Stage::Loading
        {}
    }

    fn update_stage(&mut self, context: &mut Context, key: RequestKey) -> Stage {
        let stage = find_stage(context.engine.get_store_mut(), &key.0, &key.1);
        self.requests.set_stage(key, stage);
        stage
    }

    /// Signs for the requests that are due.
    pub fn send_receipts(&mut self, context: &mut Context, replication: &mut Replication, secret_key: &SecretKey) {
        if replication.take_stamp_change() {
            self.check_provisional_stamps(context, replication);
        }
        let mut drafts = BTreeMap::<DraftKey, Vec<_>>::new();
        // The posts of a commit are consecutive, and share their tangle's stamp and acting stores.
        let mut last_stamp: Option<(TangleId, Stamp, SmallVec<[StoreId; 3]>)> = None;
        for key @ (tangle, post, client) in self.requests.take_due_keys() {
            let Some(request) = self.requests.find_request(&key).filter(|request| request.stage == Stage::Due) else {
                continue;
            };
            let coverage = match self.poll_signable_coverage(context, (tangle, post)) {
                Ok(coverage) => coverage,
                Err(stage) => {
                    self.requests.insert_request(key, Request { stage, is_shared: false, ..request });
                    continue;
                }
            };
            last_stamp.take_if(|(last_tangle, ..)| *last_tangle != tangle);
            let &mut (_, stamp, ref acting_stores) = last_stamp.get_or_insert_with(|| {
                let intervals = replication.get_intervals(context.mesh, &tangle);
                let stamp = replication.create_receipt_stamp(context.mesh, &tangle, &intervals);
                (tangle, stamp, SmallVec::from_slice(intervals.get_acting_stores()))
            });
            let is_new = request.answer.is_none_or(|(signed_coverage, signed_stamp)| {
                signed_coverage != coverage || is_improvement(&signed_stamp, &stamp, request.min_view)
            });
            // The bytes may still arrive, and then get a receipt of their own.
            let next_stage = match stamp.is_acting && stamp.is_complete && stamp.view >= request.min_view {
                _ if coverage == Coverage::Headers => Some(Stage::Blocked),
                false => Some(Stage::Provisional),
                true if is_new => None,
                true => Some(Stage::Provisional),
            };
            let answer = if is_new { Some((coverage, stamp)) } else { request.answer };
            match next_stage {
                Some(stage) => {
                    self.requests.insert_request(key, Request { stage, is_shared: false, answer, ..request })
                }
                None => self.requests.remove_request(&key),
            }
            if is_new {
                let draft_key = DraftKey {
                    client,
                    tangle: (!request.is_shared).then_some(tangle),
                    coverage,
                    stamp,
                    acting_stores: SmallVec::from_slice(acting_stores),
                    is_watched: next_stage.is_some() && request.expiry_time.is_none(),
                };
                drafts.entry(draft_key).or_default().push((tangle, post));
            }
        }
        for (draft_key, posts) in drafts {
            posts.chunks(MAX_RECEIPT_REQUEST_IDS).for_each(|posts| draft_key.send_receipt(context, posts, secret_key));
        }
    }

    /// Returns what a receipt for the durable post `key.1` may cover now, or else the stage in which its requests wait.
    fn poll_signable_coverage(&mut self, context: &mut Context, key: (TangleId, PostId)) -> Result<Coverage, Stage> {
        let now = context.now.monotonic;
        match poll_coverage(context, &key.0, &key.1) {
            Poll::Pending => Err(Stage::Loading),
            Poll::Ready(Ok(Some((coverage, AbsentBytes::RestoredMessage)))) => {
                let (deadline, use_time) =
                    self.restore_deadlines.entry(key).or_insert((now + RESTORE_FETCH_TIMEOUT, now));
                *use_time = now;
                if now >= *deadline { Ok(coverage) } else { Err(Stage::Blocked) }
            }
            Poll::Ready(Ok(found)) => found.map(|(coverage, _)| coverage).ok_or(Stage::Blocked),
            Poll::Ready(Err(error)) => {
                tracing::debug!(tangle = %key.0, %error, "cannot find a receipt's coverage");
                Err(Stage::Blocked)
            }
        }
    }

    /// Reads a graph only for a request whose stamp has improved.
    fn check_provisional_stamps(&mut self, context: &mut Context, replication: &Replication) {
        let Some(view) = context.mesh.fleet.get_adopted_view() else { return };
        for key in self.requests.take_batch(Stage::Provisional, VISITED_SAVES_PER_TICK / 4) {
            let request = self.requests.find_request(&key).expect("the key was just listed");
            if request.non_acting_view == Some(view) {
                continue;
            }
            let intervals = replication.get_intervals(context.mesh, &key.0);
            let stamp = replication.create_receipt_stamp(context.mesh, &key.0, &intervals);
            if request.answer.is_none_or(|(_, signed_stamp)| is_improvement(&signed_stamp, &stamp, request.min_view)) {
                self.update_stage(context, key);
            } else if !stamp.is_acting {
                self.requests.insert_request(key, Request { non_acting_view: Some(view), ..request });
            }
        }
    }

    /// Visits a fixed number of requests, and keeps the copies going that a substitute needs for its requests.
    pub fn handle_tick(&mut self, context: &mut Context, replication: &mut Replication) {
        let now = context.now.monotonic;
        if now >= self.expiry_time {
            self.expiry_time = now + RECEIPT_REQUEST_TIMEOUT / 2;
            self.requests.remove_matching(|_, request| request.expiry_time.is_some_and(|time| now >= time));
            self.restore_deadlines.retain(|_, (_, use_time)| now < *use_time + RECEIPT_REQUEST_TIMEOUT);
        }
        self.check_provisional_stamps(context, replication);
        for stage in [Stage::Blocked, Stage::Loading] {
            for key in self.requests.take_batch(stage, POLLED_RECEIPT_REQUESTS) {
                self.update_stage(context, key);
            }
        }
        if now >= self.renewal_time {
            self.renewal_time = now + HANDOFF_DELAY / 2;
            for tangle in std::mem::take(&mut self.substituted_tangles) {
                if self.requests.has_watch(&tangle) {
                    self.prepare_tangle(context, replication, tangle);
                }
            }
        }
        // A new view can make a save depend on a channel that is in the background, and a roster can end a home's role.
        for tangle in self.requests.take_tangle_batch(POLLED_RECEIPT_REQUESTS) {
            if !self.substituted_tangles.contains(&tangle) && self.requests.has_watch(&tangle) {
                self.prepare_tangle(context, replication, tangle);
            }
        }
    }
}

/// Tells whether `stamp` may let a save count that `signed_stamp` did not, with a partner from `min_view` on.
fn is_improvement(signed_stamp: &Stamp, stamp: &Stamp, min_view: u64) -> bool {
    let is_equivalent = signed_stamp.is_acting
        && signed_stamp.store == stamp.store
        && signed_stamp.has_same_interval(stamp)
        && signed_stamp.is_complete >= stamp.is_complete
        && (signed_stamp.view >= min_view || stamp.view < min_view);
    stamp.is_acting && !is_equivalent
}

/// Looks `post` up in the durable log.
fn find_stage(store: &mut Store, tangle: &TangleId, post: &PostId) -> Stage {
    if store.is_damaged(tangle) {
        return Stage::Blocked;
    }
    if store.get_committed_log(tangle).is_empty() {
        return Stage::Missing;
    }
    match check_durability(store, tangle, post) {
        Poll::Pending => Stage::Loading,
        Poll::Ready(Some(true)) => Stage::Due,
        Poll::Ready(Some(false)) => Stage::Missing,
        Poll::Ready(None) => Stage::Blocked,
    }
}

/// Returns `None` if `post` cannot be looked up.
fn check_durability(store: &mut Store, tangle: &TangleId, post: &PostId) -> Poll<Option<bool>> {
    let has_post = |graph: &Graph| graph.get_index(post).is_some();
    let result = store.try_read(|store| store.read_graph(tangle, has_post));
    result.map(|has_post| has_post.ok().filter(|_| !store.is_damaged(tangle)))
}
