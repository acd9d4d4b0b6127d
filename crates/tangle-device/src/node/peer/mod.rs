//! Connections to other devices.
//!
//! A device reveals nothing until the other proves that it is no stranger: by the token of a peer ticket, for one
//! `direct` sync, or by a common tangle, for a `live` connection. Both then present their key proofs, and the
//! connecting device opens a channel for each tangle under a blinded name. The `overlay` decides which live
//! connections and channels exist.

mod addresses;
mod admission;
mod authentication;
mod backlog_receipts;
mod carried_receipts;
mod channels;
mod connection_limit;
mod courier;
mod direct;
mod direct_uploads;
mod dormancy;
mod exchange;
mod feed_search;
mod file_search;
mod flooding;
mod interruptions;
mod key_check;
mod live;
mod messages;
mod neighbors;
mod overlay;
mod own_devices;
mod parking;
mod remembered;
mod reports;
mod selection;
mod standby;
mod temporary_feeds;
mod topology;
mod tree;
mod turns;
mod uplink;
mod write_stalls;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tangle_core::{Coverage, PostId, PublicKey, Receipt, TangleId};
use tangle_sync::{
    ChannelMessage, ConnectionId, ConnectionInfo, ControlMessage, Io, MailboxId, Refusal, RefusalCode, Salt, Time,
    send_control_message,
};

pub(super) use self::admission::create_admission;
pub(super) use self::direct::PeerTicket;
pub use self::direct::SyncId;
use self::messages::{PeerMessage, send_peer_message};
use super::Context;
use super::feed_list::FeedList;
use super::gateway::Gateway;
use super::outbox::Outbox;
use super::subscriptions::Subscriptions;
use crate::error::PeerError;
use crate::limits::PEER_KEEPALIVE;

/// A peer must state its purpose, and a direct peer its identity, within this time.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

type Token = [u8; 16];

/// What [`Peers`] borrows for one call.
pub(super) struct Scope<'a> {
    pub context: &'a mut Context,
    pub feed_list: &'a FeedList,
    pub subscriptions: &'a Subscriptions,
    pub gateway: &'a Gateway,
    pub outbox: &'a Outbox,
    pub has_write_failure: bool,
    pub now: Time,
    pub io: &'a mut dyn Io,
}

/// What the other components must know of direct connections.
pub(super) enum PeerEvent {
    MailboxMessage {
        connection: ConnectionId,
        mailbox: MailboxId,
        message: bytes::Bytes,
    },
    /// From another live device of the person.
    ReadState(Vec<super::read_state::FeedEntry>),
    /// Whether `tangle`, or with `None` every feed, must have no channel to the gateway for now.
    Deferral {
        tangle: Option<TangleId>,
        is_deferred: bool,
    },
    /// The result of [`Peers::needs_identity_log`] may have changed.
    KeyCheckChanged(TangleId),
    /// A peer has brought a feed in which the person has a role, and which the feed list does not know.
    FeedFound(TangleId),
    /// A reader of `tangle` says that it has committed `post`, and if `has_files` all files of that post too.
    PostCopied {
        tangle: TangleId,
        post: PostId,
        has_files: bool,
    },
    /// A reader of `tangle` can get `parts` of `post` only through this device.
    FileNeeded {
        tangle: TangleId,
        post: PostId,
        parts: std::ops::Range<u32>,
    },
    /// A verified receipt of a relay of the roster, for committed posts of `tangle`.
    CarriedReceipt {
        tangle: TangleId,
        receipt: Receipt,
        coverage: Coverage,
    },
}

pub(super) struct Peers {
    events: VecDeque<PeerEvent>,
    connections: BTreeMap<ConnectionId, Peer>,
    pub addresses: addresses::AddressBook,
    overlay: overlay::Overlay,
    uplink: uplink::UplinkSharing,
    courier: courier::Courier,
    backlog_receipts: backlog_receipts::BacklogReceipts,
    /// Whether the device had no relay that saves posts at the last flush.
    needs_receipts: bool,
    /// The log entries with new parts that await a commit or a read before their report.
    unreported_parts: BTreeSet<(TangleId, u32)>,
    pub parking: parking::Parking,
    remembered: remembered::RememberedPeers,
    syncs: direct::DirectSyncs,
    write_monitor: write_stalls::WriteMonitor,
    interruptions: interruptions::Interruptions,
    exchange: exchange::Exchange,
    /// When a connection last failed for its protocol version, and the error.
    pub version_mismatch: Option<(Duration, String)>,
    token: Token,
    is_dormant: bool,
    pub listen_addresses: Vec<String>,
}

struct Peer {
    key: PublicKey,
    salt: Salt,
    is_outbound: bool,
    mode: Mode,
    /// Whether this end has sent `Hello`, which it does once the peer is no stranger.
    is_admitted: bool,
    /// The peer's identity, and what it may read, once its `Hello` has been checked.
    authentication: Option<authentication::Authentication>,
    handshake_deadline: Option<Duration>,
    key_check: key_check::KeyCheck,
    parked_frames: parking::ParkedFrames,
    pending_reports: BTreeMap<TangleId, reports::PendingReports>,
    /// The followed tangles by blinded name, with the feed list's generation that they were computed for.
    blinded_names: Option<(u64, BTreeMap<TangleId, TangleId>)>,
}

enum Mode {
    /// An inbound peer that has not stated its purpose. It may present an invite.
    Undecided,
    DirectAcceptor {
        has_named_feeds: bool,
    },
    DirectOpener(Box<direct::DirectSync>),
    Live(Box<live::LivePeer>),
}

impl Peers {
    pub fn load(context: &Context, listen_addresses: Vec<String>) -> Self {
        let hash = blake3::derive_key("tangle v1 peer ticket token", &context.secret_key.to_bytes());
        Self {
            events: VecDeque::new(),
            connections: BTreeMap::new(),
            addresses: Default::default(),
            overlay: Default::default(),
            uplink: Default::default(),
            parking: Default::default(),
            courier: courier::Courier::load(context.get_store()),
            backlog_receipts: backlog_receipts::BacklogReceipts::load(context.get_store()),
            needs_receipts: false,
            unreported_parts: BTreeSet::new(),
            remembered: Default::default(),
            syncs: Default::default(),
            write_monitor: Default::default(),
            interruptions: Default::default(),
            exchange: Default::default(),
            token: std::array::from_fn(|index| hash[index]),
            version_mismatch: None,
            is_dormant: false,
            listen_addresses,
        }
    }

    pub fn poll_event(&mut self) -> Option<PeerEvent> {
        self.events.pop_front()
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let timeouts = self.connections.values().flat_map(|peer| match &peer.mode {
            Mode::Live(live) => {
                [peer.handshake_deadline, live.refresh_time, live.idle_deadline, live.standby.get_next_timeout()]
            }
            _ => [peer.handshake_deadline, None, None, None],
        });
        timeouts
            .chain(self.connections.values().map(|peer| peer.key_check.get_deadline()))
            .chain([
                self.addresses.get_next_timeout(),
                self.overlay.get_next_timeout(),
                self.uplink.get_next_timeout(),
                self.courier.get_next_timeout(),
                self.backlog_receipts.get_next_timeout(),
                self.write_monitor.get_next_timeout(),
            ])
            .flatten()
            .min()
    }

    /// Lists the connections to authenticated live peers.
    pub fn list_live_connections(&self) -> impl Iterator<Item = ConnectionId> {
        let live =
            self.connections.iter().filter(|(_, peer)| matches!(&peer.mode, Mode::Live(live) if !live.is_dormant));
        live.filter(|(_, peer)| peer.authentication.is_some()).map(|(connection, _)| *connection)
    }

    pub fn handle_connected(&mut self, scope: &mut Scope, connection: ConnectionId, info: &ConnectionInfo) {
        let direct_sync = self.syncs.handle_connected(scope.io, connection);
        let token = direct_sync.as_ref().map(|sync| sync.token);
        self.addresses.handle_connected(connection, info.peer_key);
        let reached_limit = self.find_reached_limit();
        if let Some((_, Some(evicted))) = reached_limit {
            self.close(scope, evicted, "the device has too many connections");
        }
        let peer = Peer {
            parked_frames: Default::default(),
            key: info.peer_key,
            salt: info.salt,
            is_outbound: info.is_outbound,
            mode: direct_sync.map_or(Mode::Undecided, Mode::DirectOpener),
            is_admitted: false,
            authentication: None,
            handshake_deadline: Some(scope.now.monotonic + HANDSHAKE_TIMEOUT),
            key_check: key_check::KeyCheck::Unstarted,
            pending_reports: BTreeMap::new(),
            blinded_names: None,
        };
        self.connections.insert(connection, peer);
        scope.io.set_keepalive(connection, PEER_KEEPALIVE);
        if let Some(token) = token {
            send_peer_message(scope.io, connection, &PeerMessage::Token(token));
            self.admit(scope, connection);
        } else if let Some((limit, None)) = reached_limit {
            let reason = format!("the device has reached its limit of {limit} direct connections");
            self.refuse(scope, connection, create_refusal(RefusalCode::ConnectionLimit, reason));
        } else if info.peer_key == scope.context.key {
            let refusal = create_refusal(RefusalCode::InvalidIdentity, "both ends have the same device key");
            self.refuse(scope, connection, refusal);
        } else if info.is_outbound {
            self.start_live_peer(scope, connection);
        }
    }

    /// Forgets a connection or an attempt that has ended.
    pub fn handle_closed(&mut self, scope: &mut Scope, connection: ConnectionId, cause: &str) {
        tracing::debug!(?connection, cause, "a direct connection ended");
        if let Some(Peer { mode: Mode::Live(live), key, .. }) = self.connections.get(&connection) {
            self.interruptions.record_transfers(&scope.context.engine, *key, live);
        }
        scope.context.engine.remove_connection(connection);
        self.courier.handle_closed(scope.context.get_store_mut(), connection);
        self.backlog_receipts.handle_closed(connection);
        let peer = self.connections.remove(&connection);
        self.events.extend(peer.as_ref().and_then(Peer::get_checked_identity).map(PeerEvent::KeyCheckChanged));
        self.addresses.handle_closed(scope.now, connection, peer.as_ref().map(|peer| peer.key));
        self.overlay.schedule_update(scope.now.monotonic);
        self.syncs.handle_failed_attempt(connection, cause);
        match peer {
            Some(Peer { mode: Mode::DirectOpener(sync), .. }) => {
                self.syncs.finish(sync.id, Err(PeerError::Interrupted { detail: cause.to_owned() }.into()));
            }
            // The peer may need this device and not know its address.
            Some(Peer { mode: Mode::Live(live), key, .. }) if live.idle_deadline.is_none() => {
                self.addresses.schedule_probes(scope.now, Some(key));
            }
            _ => {}
        }
        scope.context.record_change();
    }

    fn close(&mut self, scope: &mut Scope, connection: ConnectionId, cause: &str) {
        scope.io.close(connection);
        self.handle_closed(scope, connection, cause);
    }

    fn refuse(&mut self, scope: &mut Scope, connection: ConnectionId, refusal: Refusal) {
        send_control_message(scope.io, connection, &ControlMessage::Refused(refusal.clone()));
        self.close(scope, connection, &refusal.reason);
    }

    fn admit(&mut self, scope: &mut Scope, connection: ConnectionId) {
        if let Some(peer) = self.connections.get_mut(&connection).filter(|peer| !peer.is_admitted) {
            peer.is_admitted = true;
            send_control_message(scope.io, connection, &scope.context.identity.create_hello(0, peer.salt));
        }
    }

    pub fn flush(&mut self, scope: &mut Scope) {
        self.update_dormancy(scope);
        self.report_committed_files(scope);
        self.report_write_stall(scope);
        self.end_stalled_syncs(scope);
        self.report_relay_loss(scope);
        self.request_commit_reports(scope);
        for channel in self.exchange.due_requests.drain(..) {
            tangle_sync::send_channel_message(scope.io, channel, &ChannelMessage::SyncedRequest);
        }
        for connection in self.connections.keys().copied().collect::<Vec<_>>() {
            self.advance_key_check(scope, connection);
            let Some(peer) = self.connections.get_mut(&connection) else { continue };
            if super::take_due_timer(&mut peer.handshake_deadline, scope.now) {
                self.close(scope, connection, "the peer did not complete the handshake");
                continue;
            }
            match peer.mode {
                Mode::DirectOpener(_) => self.advance_direct_sync(scope, connection),
                Mode::Live(_) => self.update_live_peer(scope, connection),
                Mode::Undecided | Mode::DirectAcceptor { .. } => {}
            }
        }
        self.courier.flush(scope);
        self.backlog_receipts.send_requests(scope);
        self.send_backlog_receipts(scope);
        self.pin_remembered_peers(scope);
        self.flush_overlay(scope);
        let is_live = |key: &PublicKey| {
            *key == scope.context.key
                || self.connections.values().any(|peer| peer.key == *key && matches!(peer.mode, Mode::Live(_)))
        };
        self.addresses.dial_due_addresses(scope.now, scope.io, &mut scope.context.rng, is_live);
        self.syncs.dial(scope.io);
    }
}

fn create_refusal(code: RefusalCode, reason: impl ToString) -> Refusal {
    Refusal::new(code, reason.to_string(), Duration::ZERO)
}
