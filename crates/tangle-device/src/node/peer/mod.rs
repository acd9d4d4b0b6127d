//! Connections to other devices.
//!
//! A device reveals nothing until the other proves that it is no stranger: by the token of a peer ticket, for one
//! `direct` sync, or by a common tangle, for a `live` connection. Both then present their identity logs, and the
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
    ChannelMessage, ConnectionId, ConnectionInfo, ControlMessage, Frame, FrameError, Io, Refusal, Salt, Time,
    admit_all, send_control_message,
};

pub(super) use self::direct::PeerTicket;
pub use self::direct::SyncId;
use super::DeviceNode;
use super::invite::Route;
use super::values::encode_record;
use crate::limits::{MAX_PEER_QUEUE_BYTES, MAX_PEERS, PEER_KEEPALIVE};
use crate::{Error, Result};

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
            self.refuse_peer(
                now,
                io,
                connection,
                &format!("the device has reached its limit of {MAX_PEERS} direct connections"),
            );
        } else if info.peer_key == self.context.key {
            self.refuse_peer(now, io, connection, "both ends have the same device key");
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

    fn refuse_peer(&mut self, now: Time, io: &mut dyn Io, connection: ConnectionId, reason: &str) {
        let refusal = Refusal { reason: reason.to_owned(), retry_after: Duration::ZERO };
        send_control_message(io, connection, &ControlMessage::Refused(refusal));
        self.close_peer(now, io, connection, reason);
    }

    fn admit_peer(&mut self, io: &mut dyn Io, connection: ConnectionId) {
        if let Some(peer) = self.peers.connections.get_mut(&connection).filter(|peer| !peer.is_admitted) {
            peer.is_admitted = true;
            send_control_message(io, connection, &self.create_hello());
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
                    Ok(ChannelMessage::Open(open)) => self.accept_peer_channel(io, channel, &open),
                    _ => self.context.engine.handle_message(io, channel, &body, &mut admit_all),
                }
                Ok(())
            }
            Ok(_) => Err(create_violation()),
            Err(error) => Err(Error::InvalidInput(error.to_string())),
        };
        if let Err(error) = result {
            self.refuse_peer(now, io, connection, &error.to_string());
        }
    }

    fn handle_peer_message(
        &mut self,
        now: Time,
        io: &mut dyn Io,
        connection: ConnectionId,
        message: ControlMessage,
    ) -> Result<()> {
        let Some(peer) = self.peers.connections.get_mut(&connection) else { return Ok(()) };
        match message {
            ControlMessage::Peer(bytes) => match (postcard::from_bytes(&bytes), &peer.mode) {
                (Ok(PeerMessage::Token(token)), Mode::Undecided) => {
                    // Hashes compare in constant time.
                    if blake3::hash(&token) != blake3::hash(&self.peers.token) {
                        return Err(Error::Forbidden("the peer ticket is not this device's".into()));
                    }
                    peer.mode = Mode::DirectAcceptor;
                    self.admit_peer(io, connection);
                }
                (Ok(PeerMessage::Tags(tags)), Mode::Undecided | Mode::Live(_)) => {
                    self.handle_tags(now, io, connection, tags)
                }
                _ => return Err(create_violation()),
            },
            ControlMessage::Hello { identity: Some(_), identity_log, .. }
                if peer.is_admitted && peer.authentication.is_none() =>
            {
                self.authenticate_peer(now, connection, identity_log)?;
            }
            ControlMessage::MailboxPut { mailbox, message } | ControlMessage::MailboxMessage { mailbox, message } => {
                self.handle_mailbox_message(now, Route::Peer(connection), &mailbox, &message);
            }
            _ => return Err(create_violation()),
        }
        Ok(())
    }
}

fn send_peer_message(io: &mut dyn Io, connection: ConnectionId, message: &PeerMessage) {
    send_control_message(io, connection, &ControlMessage::Peer(encode_record(message).into()));
}

fn create_violation() -> Error {
    Error::InvalidInput("a message is not valid at this point of a direct connection".into())
}
