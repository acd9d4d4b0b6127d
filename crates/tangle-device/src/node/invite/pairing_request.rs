//! The new device's end of pairing, which runs before the device has an identity or a store.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tangle_core::{Graph, KeyProof, NetworkTicket, PublicKey, SecretKey, SignedRoster, VerifiedPost, sign_consent};
use tangle_sync::limits::DEVICE_KEEPALIVE;
use tangle_sync::{ConnectionId, ControlMessage, Event, Frame, Io, NetworkTime, Node, Time, send_control_message};

use super::message::PairingMessage;
use super::ticket::DeviceTicket;
use crate::error::PeerError;
use crate::limits::{PEER_KEEPALIVE, SETUP_TIMEOUT};
use crate::node::gateway::Dialer;
use crate::node::take_due_timer;
use crate::{Contact, Error, JoinRefusal, Result};

/// The interval at which the request is repeated and the inviter's addresses are tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long the inviter may still accept a ticket that has expired by a relay's time. The inviter's time decides.
const EXPIRED_TICKET_TIMEOUT: Duration = Duration::from_secs(2);

/// What a new device gets from the device that adds its key.
#[derive(Clone, Debug)]
pub struct PairingGrant {
    pub(in crate::node) identity_posts: Vec<VerifiedPost>,
    pub(in crate::node) network: Option<NetworkTicket>,
    pub(in crate::node) roster: Option<SignedRoster>,
    /// The inviting device's ticket, if it can be reached directly.
    pub(in crate::node) peer_ticket: Option<String>,
}

/// Presents a device invite to the inviter, directly and through a relay at once, until it has an answer.
pub(in crate::node) struct PairingRequest {
    ticket: DeviceTicket,
    key: PublicKey,
    request: Bytes,
    rng: ChaCha20Rng,
    dialer: Dialer,
    relay: Option<(ConnectionId, String)>,
    direct_connections: BTreeSet<ConnectionId>,
    direct_error: Option<String>,
    retry_time: Option<Duration>,
    /// Checked at each retry.
    deadline: Duration,
    /// Whether a relay's time is past the ticket's expiry, which then explains a timeout.
    is_expired: bool,
    result: Option<Result<PairingGrant>>,
}

impl PairingRequest {
    /// The driver must authenticate the node's connections with `secret_key`, the new device's key.
    pub fn new(now: Time, ticket: &str, secret_key: &SecretKey, rng_seed: [u8; 32]) -> Result<Self> {
        let ticket = DeviceTicket::decode(ticket)?;
        let key = secret_key.public_key();
        let consent = sign_consent(secret_key, &ticket.identity, &ticket.issuer_key, ticket.level, &ticket.scope);
        let (mut rng, mut dialer) = (ChaCha20Rng::from_seed(rng_seed), Dialer::default());
        if let Some(network) = &ticket.rendezvous.network {
            dialer.set_addresses(network.addresses.clone(), &[], &mut rng);
        }
        Ok(Self {
            request: ticket.rendezvous.seal_message(&PairingMessage::Request { key, consent }),
            ticket,
            key,
            rng,
            dialer,
            relay: None,
            direct_connections: BTreeSet::new(),
            direct_error: None,
            retry_time: Some(now.monotonic),
            deadline: now.monotonic + SETUP_TIMEOUT,
            is_expired: false,
            result: None,
        })
    }

    /// Returns the inviter's answer once it has arrived, or an error after 20 s.
    pub fn get_result(&self) -> Option<&Result<PairingGrant>> {
        self.result.as_ref()
    }

    fn create_timeout_error(&self) -> Error {
        if self.is_expired {
            return JoinRefusal::Expired.into();
        }
        let relay_error = self.dialer.last_error.as_ref().filter(|_| self.relay.is_none());
        let causes = [
            self.direct_error.as_ref().map(|error| format!("; directly: {error}")),
            relay_error.map(|error| format!("; relay {error}")),
        ];
        PeerError::NoAnswer { detail: causes.into_iter().flatten().collect() }.into()
    }

    fn send_request(&self, io: &mut dyn Io, connection: ConnectionId) {
        let mailbox = self.ticket.rendezvous.get_request_mailbox();
        send_control_message(io, connection, &ControlMessage::MailboxPut { mailbox, message: self.request.clone() });
    }

    fn send_through_relay(&self, io: &mut dyn Io) {
        if let Some((connection, _)) = self.relay {
            let mailbox = self.ticket.rendezvous.get_reply_mailbox();
            send_control_message(io, connection, &ControlMessage::MailboxWatch { mailbox });
            self.send_request(io, connection);
        }
    }

    fn read_reply(&self, message: &[u8]) -> Option<Result<PairingGrant>> {
        match self.ticket.rendezvous.open_message(message)? {
            PairingMessage::Refused { key, reason } if key == self.key => {
                Some(Err(PeerError::PairingRefused { detail: reason }.into()))
            }
            PairingMessage::Accepted { key, identity_log, roster, peer_ticket } if key == self.key => {
                let mut log = Graph::new(self.ticket.identity);
                let identity_posts = Contact::decode_excerpt(identity_log).ok()?;
                log.insert(identity_posts.clone());
                let posts: Vec<_> = identity_posts.iter().cloned().map(VerifiedPost::into_post).collect();
                let proof =
                    KeyProof::from_posts(&posts, &key).filter(|proof| proof.identity() == self.ticket.identity)?;
                let network = self.ticket.rendezvous.network.clone();
                Some(match proof.authenticate(Some(&log)) {
                    Ok(_) => Ok(PairingGrant {
                        identity_posts,
                        network,
                        roster,
                        peer_ticket: peer_ticket.map(|ticket| ticket.encode()),
                    }),
                    Err(error) => Err(PeerError::UnusableKey { detail: error.to_string() }.into()),
                })
            }
            _ => None,
        }
    }
}

impl Node for PairingRequest {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        match event {
            Event::Connected { connection, .. } => {
                let Some(address) = self.dialer.handle_connected(io, connection) else {
                    io.set_keepalive(connection, PEER_KEEPALIVE);
                    return self.send_request(io, connection);
                };
                io.set_keepalive(connection, DEVICE_KEEPALIVE);
                self.relay = Some((connection, address));
                let hello = ControlMessage::Hello(tangle_sync::Hello::new(None, None, 0, Default::default()));
                send_control_message(io, connection, &hello);
                self.send_through_relay(io);
            }
            Event::Frame { connection, frame } => {
                let result = match Frame::decode(connection, &frame) {
                    Ok(Frame::Control(ControlMessage::MailboxMessage { message, .. })) => self.read_reply(&message),
                    Ok(Frame::Control(ControlMessage::Clock(bounds))) => {
                        let now_ms = NetworkTime { bounds, measurement_time: now.monotonic }.get_time_ms(now);
                        if now_ms >= self.ticket.rendezvous.expires_ms {
                            self.is_expired = true;
                            self.deadline = self.deadline.min(now.monotonic + EXPIRED_TICKET_TIMEOUT);
                        }
                        None
                    }
                    _ => None,
                };
                self.result = self.result.take().or(result);
            }
            Event::Closed { connection, reason } => {
                if let Some((_, address)) = self.relay.take_if(|(relay, _)| *relay == connection) {
                    self.dialer.record_failure(now, &address, &reason.to_string(), Duration::ZERO, &mut self.rng);
                } else if self.direct_connections.remove(&connection) {
                    self.direct_error = Some(reason.to_string());
                } else {
                    self.dialer.handle_closed(now, connection, &reason, &mut self.rng);
                }
            }
            Event::Drained { .. } | Event::Silent { .. } | Event::JobDone(_) | Event::Discovered { .. } => {}
        }
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        if self.result.is_none() && now.monotonic >= self.deadline {
            self.result = Some(Err(self.create_timeout_error()));
        }
        if self.result.is_some() {
            self.retry_time = None;
            return self.dialer.stop(io);
        }
        if take_due_timer(&mut self.retry_time, now) {
            self.retry_time = Some(now.monotonic + RETRY_INTERVAL);
            self.send_through_relay(io);
            if self.direct_connections.is_empty() {
                let addresses = self.ticket.rendezvous.addresses.iter();
                self.direct_connections
                    .extend(addresses.map(|address| io.connect(address, Some(self.ticket.issuer_key))));
            }
        }
        if self.relay.is_none() {
            self.dialer.dial(now, io, None);
        }
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        self.retry_time.into_iter().chain(self.dialer.next_attempt_time).min()
    }
}
