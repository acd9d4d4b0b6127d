//! The saves that the devices await, and the receipts that are held until those are released.
//!
//! An answer visits only the saves that it names, and a device's repetition costs one lookup. Each tick also visits a fixed
//! number of saves, which notices expiry and changes of the fleet. So the work does not grow with the saves' latency.

use std::collections::BTreeMap;
use std::task::Poll;

use tangle_core::{PostId, Receipt, TangleId};
use tangle_fleet::Stamp;
use tangle_store::Store;
use tangle_sync::ConnectionId;
use tangle_sync::limits::MAX_RECEIPT_REQUEST_IDS;

use super::Gateway;
use super::saves::{Action, Save};
use super::session::send_request;
use crate::context::Context;
use crate::grouped_map::{GroupedMap, ScanCursor};
use crate::limits::{
    GUARANTEED_SESSION_SAVES, MAX_BLOCKED_RECEIPTS, MAX_SESSION_SAVES, MAX_TRACKED_SAVES, MAX_WATCH_DEFERRAL,
    RECEIPT_REQUEST_TIMEOUT, VISITED_SAVES_PER_TICK,
};
use crate::message::{RelayMessage, SessionRequest, SessionResponse};
use crate::placement::RelayId;

/// A session and a post.
type SaveKey = (ConnectionId, PostId);
/// What the posts of one message have in common. The tangle is set if the device has asked for receipts that name no other.
type BatchKey = (ConnectionId, RelayId, Action, Option<TangleId>);

struct HeldReceipt {
    relay: RelayId,
    receipt: Receipt,
    /// The position in `receipt.post_ids` of the save that blocks it.
    blocking_index: usize,
}

struct Entry {
    save: Save,
    /// The receipts that wait for the release of `save`, oldest first.
    blocked_receipts: Vec<HeldReceipt>,
    /// The number of held receipts that name the post. The entry outlives them.
    reference_count: u32,
}

impl Entry {
    fn new(save: Save) -> Box<Self> {
        Box::new(Self { save, blocked_receipts: Vec::new(), reference_count: 0 })
    }
}

#[derive(Default)]
pub(super) struct SaveTable {
    entries: GroupedMap<ConnectionId, PostId, Box<Entry>>,
    /// The saves that the ticks have yet to visit.
    cursor: ScanCursor,
    /// What the relays are told at the end of the present call.
    requests: BTreeMap<BatchKey, Vec<(TangleId, PostId)>>,
}

impl SaveTable {
    fn count_session_saves(&self, connection: ConnectionId) -> usize {
        self.entries.get_group(&connection).map_or(0, |entries| entries.len())
    }

    fn count_free_entries(&self, connection: ConnectionId) -> usize {
        let session_count = self.count_session_saves(connection);
        let shared_count = MAX_TRACKED_SAVES.saturating_sub(self.entries.len());
        let guaranteed_count = GUARANTEED_SESSION_SAVES.saturating_sub(session_count);
        MAX_SESSION_SAVES.saturating_sub(session_count).min(shared_count).max(guaranteed_count)
    }

    fn list_session_saves(&self, connection: ConnectionId, is_listed: impl Fn(&Entry) -> bool) -> Vec<SaveKey> {
        let entries = self.entries.get_group(&connection).into_iter().flatten();
        entries.filter(|(_, entry)| is_listed(entry)).map(|(post, _)| (connection, *post)).collect()
    }

    /// Tells whether a save that is answered may stay for its third receipt. Such saves get at most half of each limit, so
    /// that a home which lags never makes the gateway refuse requests.
    fn has_spare_capacity(&self, connection: ConnectionId) -> bool {
        self.entries.len() <= MAX_TRACKED_SAVES / 2 && self.count_session_saves(connection) <= MAX_SESSION_SAVES / 2
    }
}

impl Gateway {
    /// Takes a device's `ReceiptRequest`. Returns false if a post was left out because the table is full.
    pub(super) fn request_receipts(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        posts: &[(TangleId, PostId)],
    ) -> bool {
        let is_single_tangle = posts.iter().all(|(tangle, _)| *tangle == posts[0].0);
        let (mut due_posts, mut free_count) = (Vec::new(), self.saves.count_free_entries(connection));
        let mut is_complete = true;
        for &(tangle, post) in posts.iter().take(MAX_RECEIPT_REQUEST_IDS) {
            let is_due = match self.saves.entries.get_mut(&(connection, post)) {
                Some(entry) => entry.save.tangle == tangle && entry.save.record_request(context, is_single_tangle),
                None if free_count > 0 => {
                    free_count -= 1;
                    true
                }
                None => {
                    is_complete = false;
                    false
                }
            };
            due_posts.extend(is_due.then_some((tangle, post)));
        }
        // The posts of a tangle then share the ranking of its homes here, and its cached state at each home.
        due_posts.sort_by_key(|(tangle, _)| *tangle);
        for posts in due_posts.chunk_by(|left, right| left.0 == right.0) {
            let mut new_save = None;
            for &(tangle, post) in posts {
                let create_save = || {
                    let mut save = Save::new(tangle, context.now.monotonic);
                    save.record_request(context, is_single_tangle);
                    save.cache_homes(context.mesh);
                    save
                };
                let create_entry = || Entry::new(new_save.get_or_insert_with(create_save).clone());
                self.saves.entries.get_or_insert_with((connection, post), create_entry);
                self.advance_save(context, (connection, post));
            }
        }
        self.send_save_requests(context);
        is_complete
    }

    /// `tangles` are those of the receipt's posts. `is_watched` tells whether `relay` keeps their requests.
    pub(super) fn hold_receipt(
        &mut self,
        context: &mut Context,
        (relay, connection): (RelayId, ConnectionId),
        (receipt, tangles, stamp): (Receipt, Vec<TangleId>, Stamp),
        is_watched: bool,
    ) {
        let keys = Vec::from_iter(receipt.post_ids.iter().map(|post| (connection, *post)));
        // The answer has crossed the end of its requests.
        if keys.len() != tangles.len() || !keys.iter().any(|key| self.saves.entries.get(key).is_some()) {
            if is_watched {
                let posts = tangles.into_iter().zip(receipt.post_ids).collect();
                send_request(context, relay, connection, SessionRequest::UnwatchReceipts(posts));
            }
            return;
        }
        self.sessions.get_mut(&connection).into_iter().for_each(|session| _ = session.receipt_relays.insert(relay));
        for (&key, tangle) in keys.iter().zip(tangles) {
            let create_entry = || Entry::new(Save::new(tangle, context.now.monotonic));
            let entry = self.saves.entries.get_or_insert_with(key, create_entry);
            entry.reference_count += 1;
            entry.save.record_answer(context.mesh, relay, stamp, is_watched);
        }
        keys.into_iter().for_each(|key| self.advance_save(context, key));
        self.route_receipt(context, connection, HeldReceipt { relay, receipt, blocking_index: 0 });
        self.send_save_requests(context);
    }

    pub(super) fn handle_refused_receipts(&mut self, relay: RelayId, connection: ConnectionId, posts: &[PostId]) {
        for post in posts {
            self.saves.entries.get_mut(&(connection, *post)).into_iter().for_each(|entry| {
                entry.save.record_refusal(relay);
            });
        }
    }

    /// Evaluates a save, passes on the receipts that it no longer blocks, and queues its due requests.
    fn advance_save(&mut self, context: &mut Context, key: SaveKey) {
        let SaveTable { entries, requests, .. } = &mut self.saves;
        let Some((entry, session)) = entries.get_mut(&key).zip(self.sessions.get_mut(&key.0)) else { return };
        let Entry { save, blocked_receipts, .. } = &mut **entry;
        save.update_release(context.mesh, context.now.monotonic, session.relay_probes.as_mut());
        let (tangle, is_single_tangle) = (save.tangle, save.is_single_tangle);
        save.update_requests(context, |relay, action| {
            let group = (is_single_tangle && action != Action::Unwatch).then_some(tangle);
            requests.entry((key.0, relay, action, group)).or_default().push((tangle, key.1));
            session.receipt_relays.extend((action != Action::Unwatch).then_some(relay));
        });
        session.relay_probes.iter_mut().for_each(|probes| probes.send_due_request(context, key.0));
        if save.is_released {
            for held in std::mem::take(blocked_receipts) {
                self.route_receipt(context, key.0, held);
            }
        }
    }

    /// Passes `held` to the device, or stores it with one of its saves that is not released.
    fn route_receipt(&mut self, context: &mut Context, connection: ConnectionId, mut held: HeldReceipt) {
        let (entries, posts) = (&mut self.saves.entries, &held.receipt.post_ids);
        let is_blocking =
            |&index: &usize| entries.get(&(connection, posts[index])).is_some_and(|entry| !entry.save.is_released);
        let Some(index) = (held.blocking_index..posts.len()).chain(0..held.blocking_index).find(is_blocking) else {
            self.remove_references(connection, &held.receipt);
            return self.handle_response(context, held.relay, connection, SessionResponse::Receipt(held.receipt));
        };
        let Some(entry) = entries.get_mut(&(connection, posts[index])) else { return };
        let blocked = &mut entry.blocked_receipts;
        let replaced_index = blocked
            .iter()
            .position(|other| other.relay == held.relay && other.receipt.post_ids == *posts)
            .or((blocked.len() >= MAX_BLOCKED_RECEIPTS).then_some(0));
        let replaced = replaced_index.map(|index| blocked.remove(index));
        held.blocking_index = index;
        blocked.reserve_exact(1);
        blocked.push(held);
        replaced.iter().for_each(|replaced| self.remove_references(connection, &replaced.receipt));
    }

    /// Follows the end of a held receipt. If that is dropped, the device's next request after the release replaces it.
    fn remove_references(&mut self, connection: ConnectionId, receipt: &Receipt) {
        for key in receipt.post_ids.iter().map(|post| (connection, *post)) {
            let is_full = !self.saves.has_spare_capacity(connection);
            let Some(entry) = self.saves.entries.get_mut(&key) else { continue };
            entry.reference_count -= 1;
            if entry.reference_count == 0 && (entry.save.is_finished() || (is_full && entry.save.is_answered())) {
                self.remove_save(key);
            }
        }
    }

    /// Forgets a save and the receipts that it blocks, and ends its requests.
    fn remove_save(&mut self, key: SaveKey) {
        let Some(entry) = self.saves.entries.remove(&key) else { return };
        for relay in entry.save.iterate_watching_relays() {
            let posts = self.saves.requests.entry((key.0, relay, Action::Unwatch, None)).or_default();
            posts.push((entry.save.tangle, key.1));
        }
    }

    fn send_save_requests(&mut self, context: &mut Context) {
        for ((connection, relay, action, _), posts) in std::mem::take(&mut self.saves.requests) {
            for posts in posts.chunks(MAX_RECEIPT_REQUEST_IDS).map(<[_]>::to_vec) {
                let may_wait = matches!(action, Action::Watch { .. })
                    && relay != RelayId::LOCAL
                    && matches!(&posts[..], [post] if self.awaits_local_commit(context, post));
                let request = match action {
                    Action::Unwatch => SessionRequest::UnwatchReceipts(posts),
                    Action::Watch { min_view } => SessionRequest::WatchReceipts { posts, min_view },
                    Action::Poll => SessionRequest::Receipts(posts),
                };
                if may_wait {
                    let message = RelayMessage::Request { session: connection.0, request };
                    context.send_deferred_to_relay(relay, &message, MAX_WATCH_DEFERRAL);
                } else {
                    send_request(context, relay, connection, request);
                }
            }
        }
    }

    /// Tells whether the upload of `post` goes to this relay's own store, which has yet to commit it and to write it to the
    /// other homes.
    fn awaits_local_commit(&mut self, context: &mut Context, (tangle, post): &(TangleId, PostId)) -> bool {
        let lacks_post = |store: &mut Store| store.read_graph(tangle, |graph| graph.get_index(post).is_none());
        self.routes.find_relays(context.mesh, tangle).is_some_and(|(server, _)| server == RelayId::LOCAL)
            && matches!(context.engine.get_store_mut().try_read(lacks_post), Poll::Ready(Ok(true)))
    }

    /// Follows the device's answer to a probe.
    pub(super) fn advance_session_saves(&mut self, context: &mut Context, connection: ConnectionId) {
        for key in self.saves.list_session_saves(connection, |entry| entry.reference_count > 0) {
            self.advance_save(context, key);
        }
        self.send_save_requests(context);
    }

    pub(super) fn remove_session_saves(&mut self, context: &mut Context, connection: ConnectionId) {
        for key in self.saves.list_session_saves(connection, |_| true) {
            self.remove_save(key);
        }
        self.send_save_requests(context);
    }

    /// Runs once a tick.
    pub(super) fn visit_saves(&mut self, context: &mut Context) {
        for key in self.saves.entries.scan_keys(&mut self.saves.cursor, VISITED_SAVES_PER_TICK) {
            let Some(entry) = self.saves.entries.get_mut(&key) else { continue };
            if context.now.monotonic < entry.save.request_time + RECEIPT_REQUEST_TIMEOUT {
                if entry.reference_count > 0 || !entry.save.is_answered() {
                    self.advance_save(context, key);
                }
                continue;
            }
            for held in std::mem::take(&mut entry.blocked_receipts) {
                self.remove_references(key.0, &held.receipt);
            }
            match self.saves.entries.get(&key).is_some_and(|entry| entry.reference_count > 0) {
                true => self.advance_save(context, key),
                false => self.remove_save(key),
            }
        }
        self.send_save_requests(context);
    }

    /// Follows a change of the log, whose views the stamps name.
    pub fn discard_stamps(&mut self) {
        self.saves.entries.values_mut().for_each(|entry| entry.save.discard_stamps());
    }
}
