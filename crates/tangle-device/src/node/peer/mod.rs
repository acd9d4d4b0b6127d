//! Connections to other devices.
//!
//! A device reveals nothing until the other proves that it is no stranger: by the token of a peer ticket, for one
//! `direct` sync, or by a common tangle, for a `live` connection. Both then present their key proofs, and the
//! connecting device opens a channel for each tangle under a blinded name.

mod addresses;
mod authentication;
mod channels;
mod direct;
mod live;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{PublicKey, SecretKey, TangleId};
use tangle_sync::{
    ChannelMessage, ConnectionId, ConnectionInfo, ControlMessage, Frame, FrameError, Io, Refusal, RefusalCode, Salt,
    Time, Violation, admit_all, send_control_message,
};

pub(super) use self::direct::PeerTicket;
pub use self::direct::SyncId;
use super::DeviceNode;
use super::invite::Route;
use super::values::encode_record;
use crate::Error;
use crate::limits::{MAX_PEER_QUEUE_BYTES, MAX_PEERS, PEER_KEEPALIVE};

/// A peer must state its purpose, and a direct peer its identity, within this time.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

type Token = [u8; 16];

/// The content of a [`ControlMessage::Peer`].
#[derive(Serialize, Deserialize)]
enum PeerMessage {
    /// Starts a direct sync with the secret from the receiver's peer ticket.
    Token(Token),
    /// The sender's tangles, for a live connection. Sent again when they change.
    Tags(Vec<live::Tag>),
    /// A message of a later release, which the receiver skips.
    #[serde(other)]
    Unknown,
}

pub(super) struct Peers {
    connections: BTreeMap<ConnectionId, Peer>,
    pub addresses: addresses::AddressBook,
    syncs: direct::DirectSyncs,
    token: Token,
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
    /// The followed tangles by blinded name, with the feed list's generation that they were computed for.
    blinded_names: Option<(u64, BTreeMap<TangleId, TangleId>)>,
}

enum Mode {
    /// An inbound peer that has not stated its purpose. It may present an invite.
    Undecided,
    DirectAcceptor,
    DirectOpener(direct::DirectSync),
    Live(live::LivePeer),
}

impl Peers {
    pub fn new(secret_key: &SecretKey, listen_addresses: Vec<String>) -> Self {
        let hash = blake3::derive_key("tangle v1 peer ticket token", &secret_key.to_bytes());
        Self {
            connections: BTreeMap::new(),
            addresses: Default::default(),
            syncs: Default::default(),
            token: std::array::from_fn(|index| hash[index]),
            listen_addresses,
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let timeouts = self.connections.values().flat_map(|peer| match &peer.mode {
            Mode::Live(live) => [peer.handshake_deadline, live.refresh_time],
            _ => [peer.handshake_deadline, None],
        });
        timeouts.chain([self.addresses.get_next_timeout()]).flatten().min()
    }

    /// Lists the connections to authenticated live peers.
    pub fn list_live_connections(&self) -> impl Iterator<Item = ConnectionId> {
        let live = self.connections.iter().filter(|(_, peer)| matches!(peer.mode, Mode::Live(_)));
        live.filter(|(_, peer)| peer.authentication.is_some()).map(|(connection, _)| *connection)
    }
}

impl DeviceNode {
    pub(super) fn add_peer(&mut self, now: Time, io: &mut dyn Io, connection: ConnectionId, info: &ConnectionInfo) {
        let direct_sync = self.peers.syncs.handle_connected(io, connection);
        let token = direct_sync.as_ref().map(|sync| sync.token);
        self.peers.addresses.handle_connected(connection, info.peer_key);
        if self.peers.connections.len() >= MAX_PEERS
            && let Some((&stranger, _)) = self.peers.connections.iter().find(|(_, peer)| !peer.is_admitted)
        {
            self.close_peer(now, io, stranger, "the device has too many connections");
        }
        let is_full = self.peers.connections.len() >= MAX_PEERS;
        let peer = Peer {
            key: info.peer_key,
            salt: info.salt,
            is_outbound: info.is_outbound,
            mode: direct_sync.map_or(Mode::Undecided, Mode::DirectOpener),
            is_admitted: false,
            authentication: None,
            handshake_deadline: Some(now.monotonic + HANDSHAKE_TIMEOUT),
            blinded_names: None,
        };
        self.peers.connections.insert(connection, peer);
        io.set_keepalive(connection, PEER_KEEPALIVE);
        if let Some(token) = token {
            send_peer_message(io, connection, &PeerMessage::Token(token));
            self.admit_peer(io, connection);
        } else if is_full {
            let reason = format!("the device has reached its limit of {MAX_PEERS} direct connections");
            self.refuse_peer(now, io, connection, create_refusal(RefusalCode::ConnectionLimit, reason));
        } else if info.peer_key == self.context.key {
            let refusal = create_refusal(RefusalCode::InvalidIdentity, "both ends have the same device key");
            self.refuse_peer(now, io, connection, refusal);
        } else if info.is_outbound {
            self.start_live_peer(now, io, connection);
        }
    }

    /// Forgets a connection or an attempt that has ended.
    pub(super) fn remove_peer(&mut self, now: Time, connection: ConnectionId, cause: &str) {
        tracing::debug!(?connection, cause, "a direct connection ended");
        self.context.engine.remove_connection(connection);
        self.peers.addresses.handle_closed(now, connection);
        self.peers.syncs.handle_failed_attempt(connection, cause);
        if let Some(Peer { mode: Mode::DirectOpener(sync), .. }) = self.peers.connections.remove(&connection) {
            let error = Error::Unavailable(format!(
                "the sync ended early: {cause}; what was transferred is kept, so try again"
            ));
            self.peers.syncs.finish(sync.id, Err(error));
        }
        self.context.record_change();
    }

    fn close_peer(&mut self, now: Time, io: &mut dyn Io, connection: ConnectionId, cause: &str) {
        io.close(connection);
        self.remove_peer(now, connection, cause);
    }

    fn refuse_peer(&mut self, now: Time, io: &mut dyn Io, connection: ConnectionId, refusal: Refusal) {
        send_control_message(io, connection, &ControlMessage::Refused(refusal.clone()));
        self.close_peer(now, io, connection, &refusal.reason);
    }

    fn admit_peer(&mut self, io: &mut dyn Io, connection: ConnectionId) {
        if let Some(peer) = self.peers.connections.get_mut(&connection).filter(|peer| !peer.is_admitted) {
            peer.is_admitted = true;
            send_control_message(io, connection, &self.context.identity.create_hello(0, peer.salt));
        }
    }

    pub(super) fn update_peers(&mut self, now: Time, io: &mut dyn Io) {
        for connection in self.peers.connections.keys().copied().collect::<Vec<_>>() {
            let Some(peer) = self.peers.connections.get_mut(&connection) else { continue };
            if super::take_due_timer(&mut peer.handshake_deadline, now) {
                self.close_peer(now, io, connection, "the peer did not complete the handshake");
                continue;
            }
            match peer.mode {
                Mode::DirectOpener(_) => self.advance_direct_sync(now, io, connection),
                Mode::Live(_) => self.update_live_peer(now, io, connection),
                Mode::Undecided | Mode::DirectAcceptor => {}
            }
        }
        let peers = &mut self.peers;
        let is_live = |key: &PublicKey| {
            *key == self.context.key
                || peers.connections.values().any(|peer| peer.key == *key && matches!(peer.mode, Mode::Live(_)))
        };
        peers.addresses.dial(now, io, is_live);
        peers.syncs.dial(io);
    }

    pub(super) fn handle_peer_frame(
        &mut self,
        now: Time,
        io: &mut dyn Io,
        connection: ConnectionId,
        frame: Result<Frame, FrameError>,
    ) {
        let Some(peer) = self.peers.connections.get(&connection) else { return };
        let result = match frame {
            // Posts wait for room in the queue, but answers do not.
            _ if io.get_queued_bytes(connection) > MAX_PEER_QUEUE_BYTES => {
                return self.close_peer(now, io, connection, "the peer sends requests and does not read the answers");
            }
            Ok(Frame::Control(ControlMessage::Refused(refusal))) => {
                return self.close_peer(now, io, connection, &format!("the peer refused: {}", refusal.reason));
            }
            Ok(Frame::Control(message)) => self.handle_peer_message(now, io, connection, message),
            Ok(Frame::Channel { channel, body }) if peer.authentication.is_some() => {
                match ChannelMessage::decode(&body) {
                    Ok(ChannelMessage::Open(open)) => self.accept_peer_channel(now, io, channel, &open),
                    _ => self.context.engine.handle_message(io, channel, &body, &mut admit_all),
                }
                Ok(())
            }
            Ok(Frame::Unknown) => Ok(()),
            Ok(_) => refuse_violation(Violation::UnexpectedMessage),
            Err(_) => refuse_violation(Violation::MalformedMessage),
        };
        if let Err(refusal) = result {
            self.refuse_peer(now, io, connection, refusal);
        }
    }

    fn handle_peer_message(
        &mut self,
        now: Time,
        io: &mut dyn Io,
        connection: ConnectionId,
        message: ControlMessage,
    ) -> Result<(), Refusal> {
        let Some(peer) = self.peers.connections.get_mut(&connection) else { return Ok(()) };
        match message {
            ControlMessage::Peer(bytes) => match (postcard::from_bytes(&bytes), &peer.mode) {
                (Ok(PeerMessage::Token(token)), Mode::Undecided) => {
                    // Hashes compare in constant time.
                    if blake3::hash(&token) != blake3::hash(&self.peers.token) {
                        return Err(create_refusal(RefusalCode::InvalidTicket, "the peer ticket is not this device's"));
                    }
                    peer.mode = Mode::DirectAcceptor;
                    self.admit_peer(io, connection);
                }
                (Ok(PeerMessage::Tags(tags)), Mode::Undecided | Mode::Live(_)) => {
                    self.handle_tags(now, io, connection, tags)
                }
                (Ok(PeerMessage::Unknown), _) => {}
                (Ok(_), _) => return refuse_violation(Violation::UnexpectedMessage),
                (Err(_), _) => return refuse_violation(Violation::MalformedMessage),
            },
            ControlMessage::Hello(hello) if peer.is_admitted && peer.authentication.is_none() => {
                self.authenticate_peer(now, connection, &hello)?;
            }
            ControlMessage::MailboxPut { mailbox, message } | ControlMessage::MailboxMessage { mailbox, message } => {
                self.handle_mailbox_message(now, Route::Peer(connection), &mailbox, &message);
            }
            _ => return refuse_violation(Violation::UnexpectedMessage),
        }
        Ok(())
    }
}

fn send_peer_message(io: &mut dyn Io, connection: ConnectionId, message: &PeerMessage) {
    send_control_message(io, connection, &ControlMessage::Peer(encode_record(message).into()));
}

fn create_refusal(code: RefusalCode, reason: impl ToString) -> Refusal {
    Refusal::new(code, reason.to_string(), Duration::ZERO)
}

fn refuse_violation(violation: Violation) -> Result<(), Refusal> {
    Err(create_refusal(RefusalCode::ProtocolViolation, violation))
}
