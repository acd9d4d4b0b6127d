//! One sync with the device of a peer ticket, which ends when both have committed everything.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tangle_core::{PublicKey, TangleId, decode_ticket, encode_ticket};
use tangle_store::BarrierId;
use tangle_sync::{Access, ChannelId, CloseReason, ConnectionId, EngineEvent, Io, RefusalCode};

use super::authentication::Authentication;
use super::direct_uploads::Uploads;
use super::feed_search::FeedSearch;
use super::{Mode, Peer, Peers, Scope, Token};
use crate::error::PeerError;
use crate::limits::MAX_TICKET_PEER_ADDRESSES;
use crate::node::DeviceNode;
use crate::{Result, SyncReport};

const PEER_TICKET_PREFIX: &str = "peer";
/// The results that are kept for callers that have not taken them.
const MAX_KEPT_RESULTS: usize = 1024;
/// How often channels that ended with `Resync` are opened again in one sync.
const MAX_RESYNC_COUNT: u32 = 16;
/// Declined tangles are offered again only in this many rounds. A fork can make every round repeat a post.
const MAX_RETRY_ROUNDS: u32 = 8;

/// Names a call of [`DeviceNode::start_sync`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncId(u64);

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::node) struct PeerTicket {
    pub key: PublicKey,
    pub token: Token,
    pub addresses: Vec<String>,
}

impl PeerTicket {
    pub fn encode(&self) -> String {
        encode_ticket(PEER_TICKET_PREFIX, self)
    }
}

/// The syncs that are connecting or have ended.
#[derive(Default)]
pub(super) struct DirectSyncs {
    next_id: u64,
    /// Whether the latest sync was requested during an incomplete recovery.
    searches_for_feeds: bool,
    requested: Vec<(SyncId, PeerTicket)>,
    attempts: BTreeMap<ConnectionId, (SyncId, Token, String)>,
    results: BTreeMap<SyncId, Result<SyncReport>>,
}

impl DirectSyncs {
    /// Tries all addresses of each requested sync at once.
    pub fn dial(&mut self, io: &mut dyn Io) {
        for (id, ticket) in std::mem::take(&mut self.requested) {
            for address in ticket.addresses.into_iter().take(MAX_TICKET_PEER_ADDRESSES) {
                self.attempts.insert(io.connect(&address, Some(ticket.key)), (id, ticket.token, address));
            }
        }
    }

    /// If `connection` is an attempt, abandons the others of its sync and returns the sync.
    pub fn handle_connected(&mut self, io: &mut dyn Io, connection: ConnectionId) -> Option<Box<DirectSync>> {
        let (id, token, address) = self.attempts.remove(&connection)?;
        for (other, _) in self.attempts.extract_if(.., |_, attempt| attempt.0 == id) {
            io.close(other);
        }
        Some(Box::new(DirectSync {
            id,
            token,
            address,
            feed_search: if self.searches_for_feeds {
                FeedSearch::Due
            } else {
                FeedSearch::Answered(Vec::new(), Vec::new())
            },
            barrier: None,
            offered: BTreeSet::new(),
            channels: BTreeMap::new(),
            unsynced: BTreeSet::new(),
            uploads: Uploads::default(),
            declined: BTreeSet::new(),
            previous_sent_count: 0,
            resync_count: 0,
            round_count: 0,
        }))
    }

    pub fn handle_failed_attempt(&mut self, connection: ConnectionId, cause: &str) {
        if let Some((id, _, address)) = self.attempts.remove(&connection)
            && !self.attempts.values().any(|attempt| attempt.0 == id)
        {
            self.finish(id, Err(PeerError::Unreachable { address, detail: cause.to_owned() }.into()));
        }
    }

    pub fn finish(&mut self, id: SyncId, result: Result<SyncReport>) {
        self.results.entry(id).or_insert(result);
        if self.results.len() > MAX_KEPT_RESULTS {
            self.results.pop_first();
        }
    }
}

/// A sync on an established connection. It runs in rounds, because what one round transfers can make either device
/// follow, or be allowed to read, more feeds.
pub(super) struct DirectSync {
    pub id: SyncId,
    pub token: Token,
    address: String,
    pub feed_search: FeedSearch,
    /// Follows what the device signs once it has found feeds, such as the revocations of its earlier keys.
    pub barrier: Option<BarrierId>,
    offered: BTreeSet<TangleId>,
    channels: BTreeMap<TangleId, ChannelId>,
    /// The open channels without the peer's `Synced`.
    unsynced: BTreeSet<TangleId>,
    uploads: Uploads,
    /// The tangles that the peer did not follow or withheld.
    declined: BTreeSet<TangleId>,
    /// The posts sent before the present round.
    previous_sent_count: u64,
    resync_count: u32,
    round_count: u32,
}

impl DirectSync {
    /// Returns the cause if the event makes the sync fail.
    pub fn handle_event(&mut self, event: EngineEvent) -> Result<(), String> {
        match event {
            EngineEvent::Synced { channel, tangle, status } if self.channels.get(&tangle) == Some(&channel) => {
                self.unsynced.remove(&tangle);
                match status.access {
                    Access::Full => self.declined.remove(&tangle),
                    Access::Removed | Access::None => self.declined.insert(tangle),
                };
            }
            EngineEvent::Closed { channel, tangle, reason } if self.channels.get(&tangle) == Some(&channel) => {
                self.channels.remove(&tangle);
                self.unsynced.remove(&tangle);
                match reason {
                    CloseReason::NotFollowed | CloseReason::Finished => self.declined.insert(tangle),
                    CloseReason::Resync if self.resync_count < MAX_RESYNC_COUNT => {
                        self.resync_count += 1;
                        self.offered.remove(&tangle)
                    }
                    _ => return Err(reason.to_string()),
                };
            }
            // The peer has as much of this identity log as it takes, and the feeds sync without the rest.
            EngineEvent::Refused { tangle, refusal, .. } if refusal.code == RefusalCode::IdentityStorage => {
                self.channels.remove(&tangle);
                self.unsynced.remove(&tangle);
                self.declined.remove(&tangle);
            }
            EngineEvent::Refused { refusal, .. } => return Err(refusal.reason),
            _ => {}
        }
        Ok(())
    }
}

impl Peers {
    pub fn create_ticket(&self, key: PublicKey) -> Option<PeerTicket> {
        let addresses = self.listen_addresses.clone();
        (!addresses.is_empty()).then_some(PeerTicket { key, token: self.token, addresses })
    }

    pub fn has_sync_ended(&self, id: SyncId) -> bool {
        self.syncs.results.contains_key(&id)
    }

    pub fn start_sync(&mut self, own_key: PublicKey, ticket: &str) -> Result<SyncId> {
        let ticket: PeerTicket = decode_ticket(PEER_TICKET_PREFIX, ticket)?;
        if ticket.key == own_key && ticket.addresses == self.listen_addresses {
            return Err(PeerError::OwnTicket.into());
        }
        if ticket.addresses.is_empty() {
            return Err(PeerError::NoAddresses.into());
        }
        let id = SyncId(self.syncs.next_id);
        self.syncs.next_id += 1;
        self.syncs.requested.push((id, ticket));
        Ok(id)
    }

    /// Starts the next round if the present one is complete, or ends the sync.
    pub(super) fn advance_direct_sync(&mut self, scope: &mut Scope, connection: ConnectionId) {
        self.request_feeds(scope, connection);
        if let Some(Peer { mode: Mode::DirectOpener(sync), .. }) = self.connections.get_mut(&connection) {
            let is_signing = sync.barrier.is_some() && scope.context.get_store().get_statistics().pending_bytes > 0;
            let is_downloading = !sync.unsynced.is_empty();
            match is_signing
                || is_downloading
                || sync.barrier.is_some_and(|barrier| !scope.context.is_barrier_reached(barrier))
            {
                true => sync.uploads = Uploads::default(),
                false => sync.uploads.advance(&scope.context.engine, sync.channels.values().copied()),
            }
        }
        let Some(Peer {
            key,
            mode: Mode::DirectOpener(sync),
            authentication: Some(Authentication { identity, .. }),
            ..
        }) = self.connections.get(&connection)
        else {
            return;
        };
        let Some(named_feeds) = sync.feed_search.get_named_feeds() else { return };
        let is_refused =
            |tangle| sync.channels.get(tangle).is_some_and(|id| scope.context.engine.is_refusing_uploads(*id));
        if !sync.unsynced.iter().all(is_refused)
            || sync.barrier.is_some_and(|barrier| !scope.context.is_barrier_reached(barrier))
            || !sync.channels.values().all(|channel| sync.uploads.is_delivered(&scope.context.engine, *channel))
            || sync.channels.values().any(|channel| scope.context.engine.is_fetching_bodies(*channel))
        {
            return;
        }
        if sync.round_count > 0 && !named_feeds.is_empty() {
            return self.conclude_feed_search(scope, connection);
        }
        if sync.barrier.is_some() && scope.context.get_store().get_statistics().pending_bytes > 0 {
            return;
        }
        let own_identity = scope.context.identity.id;
        let is_same_person = *identity == own_identity;
        let statistics = scope.context.engine.get_statistics(connection);
        let may_retry = statistics.posts_sent > sync.previous_sent_count && sync.round_count < MAX_RETRY_ROUNDS;
        // Another person's device follows nothing new through this sync, but may learn of a grant.
        let may_differ = |tangle: &TangleId| {
            may_retry
                && sync.declined.contains(tangle)
                && (is_same_person || *tangle == own_identity || sync.channels.contains_key(tangle))
        };
        let mut tangles = match is_same_person {
            true => scope.feed_list.list_tangles(scope.context),
            false => scope.feed_list.iterate_offered_feeds().chain([*identity, own_identity]).collect(),
        };
        tangles.retain(|tangle| named_feeds.binary_search(tangle).is_err());
        tangles.extend(named_feeds);
        tangles.retain(|tangle| !sync.offered.contains(tangle) || may_differ(tangle));
        if tangles.is_empty() {
            let (bytes_sent, bytes_received) = scope.io.get_traffic(connection);
            let report = SyncReport {
                posts_sent: statistics.posts_sent,
                posts_received: statistics.posts_received,
                bytes_sent,
                bytes_received,
                round_trips: statistics.round_trips.max(1) + sync.round_count.saturating_sub(1),
            };
            self.syncs.finish(sync.id, Ok(report));
            self.remember_peer(scope, *key, sync.address.clone());
            return self.close(scope, connection, "the sync is complete");
        }
        let previous_channels = Vec::from_iter(tangles.iter().filter_map(|tangle| sync.channels.get(tangle).copied()));
        if self.require_key_check(scope, connection, &tangles) {
            return;
        }
        for channel in previous_channels {
            scope.context.engine.close_channel(scope.io, channel, CloseReason::Finished);
        }
        let channels = self.open_channels(scope, connection, tangles);
        let Some(Peer { mode: Mode::DirectOpener(sync), .. }) = self.connections.get_mut(&connection) else {
            return;
        };
        sync.round_count += 1;
        sync.uploads = Uploads::default();
        sync.previous_sent_count = statistics.posts_sent;
        for (tangle, channel) in channels {
            sync.declined.remove(&tangle);
            sync.offered.insert(tangle);
            sync.unsynced.insert(tangle);
            sync.channels.insert(tangle, channel);
        }
    }
}

impl DeviceNode {
    /// Returns the ticket with which another device syncs with this one, if it listens.
    pub fn get_peer_ticket(&self) -> Option<String> {
        self.peers.create_ticket(self.context.key).map(|ticket| ticket.encode())
    }

    /// Replaces the addresses that new tickets carry.
    pub fn set_listen_addresses(&mut self, addresses: Vec<String>) {
        self.peers.listen_addresses = addresses;
    }

    /// Starts a sync with the device of `peer_ticket`.
    pub fn start_sync(&mut self, peer_ticket: &str) -> Result<SyncId> {
        self.peers.syncs.searches_for_feeds = self.access.recovery.is_incomplete();
        self.peers.start_sync(self.context.key, peer_ticket)
    }

    /// Returns the result of a sync once, when it has ended.
    pub fn take_sync_result(&mut self, id: SyncId) -> Option<Result<SyncReport>> {
        self.peers.syncs.results.remove(&id)
    }
}
