//! An app's request for some of a person's feeds. `docs/specification/invites.md` has the steps.
//!
//! The app's consent must name the identity and the scope, which it cannot know beforehand. So an approval answers the
//! request with a device invite, and the app then pairs like any device.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};
use tangle_core::{
    KeyLevel, NetworkTicket, PublicKey, SecretKey, SignedRoster, TangleId, decode_ticket, encode_ticket,
};
use tangle_sync::limits::DEVICE_KEEPALIVE;
use tangle_sync::{ConnectionId, ControlMessage, Event, Frame, Hello, Io, MailboxId, Node, Time, send_control_message};

use super::message::{open_value, seal_value};
use super::ticket::{DeviceTicket, truncate_bytes};
use super::{PairingGrant, PairingRequest, Route};
use crate::error::{AppError, PeerError};
use crate::node::gateway::Dialer;
use crate::node::publish::check_name;
use crate::node::take_due_timer;
use crate::{DeviceNode, Error, Result};

const TICKET_PREFIX: &str = "connect";
const OFFER_DOMAIN: &str = "tangle v1 app offer";
const CODE_LENGTH: usize = 6;
/// Relays acknowledge no watch, and may refuse one under load.
const WATCH_INTERVAL: Duration = Duration::from_secs(5);

/// What an app shows as a link or a QR code. Its text form is a `connect` ticket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppRequest {
    /// Whoever has it can answer the request.
    secret: [u8; 16],
    pub key: PublicKey,
    /// What the app calls itself. Nothing vouches for it.
    pub name: String,
    /// The network in which the app waits.
    operator_key: PublicKey,
}

impl AppRequest {
    /// One key gives one request, so an app that restarts continues it.
    pub fn new(secret_key: &SecretKey, name: &str, network: &NetworkTicket) -> Result<Self> {
        let name = check_name("application name", name)?.to_owned();
        let secret = truncate_bytes(&blake3::derive_key("tangle v1 app request secret", &secret_key.to_bytes()));
        Ok(Self { secret, key: secret_key.public_key(), name, operator_key: network.operator_key })
    }

    /// Takes the ticket, or a link that has it as its fragment.
    pub fn decode(text: &str) -> Result<Self> {
        let request: Self = decode_ticket(TICKET_PREFIX, text.rsplit('#').next().unwrap_or(text))?;
        check_name("application name", &request.name)?;
        Ok(request)
    }

    pub fn encode(&self) -> String {
        encode_ticket(TICKET_PREFIX, self)
    }

    /// Returns what the app and the approving device both show, so that the person can tell that it is the same request.
    pub fn format_code(&self) -> String {
        self.key.to_string()[..CODE_LENGTH].to_ascii_uppercase()
    }

    fn get_mailbox(&self) -> MailboxId {
        blake3::derive_key("tangle v1 app request mailbox", &self.secret)
    }
}

impl DeviceNode {
    /// Fails unless this device could answer `request`.
    pub fn check_app_request(&self, request: &AppRequest) -> Result<()> {
        if self.gateway.network.as_ref().is_none_or(|network| network.operator_key != request.operator_key) {
            return Err(AppError::OtherNetwork.into());
        }
        match self.context.identity.log.find_key(&self.get_identity(), &request.key) {
            Some(_) => Err(AppError::RequestUsed.into()),
            None => Ok(()),
        }
    }

    /// Returns a device invite for the app of `request`, with the feeds of `scope`, for [`Self::send_app_offer`].
    pub fn approve_app(&mut self, now: Time, request: &AppRequest, scope: Vec<TangleId>) -> Result<String> {
        self.check_app_request(request)?;
        if !self.gateway.is_online {
            return Err(AppError::ApprovalNeedsRelay.into());
        }
        self.invite_device(now, KeyLevel::App, scope, Some(request.name.clone()))
    }

    /// Puts `invite` in the mailbox of `request`, if a relay is connected. Repeat it until the invite has a paired key.
    pub fn send_app_offer(&mut self, request: &AppRequest, invite: &str) -> Result<()> {
        let mut ticket = DeviceTicket::decode(invite)?;
        // The app does not learn where the device listens.
        ticket.rendezvous.addresses.clear();
        let offer = seal_value(OFFER_DOMAIN, &request.key, &self.context.secret_key, &(request.secret, ticket));
        let offer = offer.ok_or(PeerError::UnusableKey { detail: "the app's key is not a valid point".into() })?;
        self.invites.mailboxes.queue_reply(&mut self.context, Route::Gateway, request.get_mailbox(), offer);
        Ok(())
    }
}

/// The app's end: watches the request's mailbox, and pairs with the newest offer until that has an answer.
pub(in crate::node) struct ApprovalWait {
    request: AppRequest,
    secret_key: SecretKey,
    rng: ChaCha20Rng,
    dialer: Dialer,
    ticket_addresses: Vec<String>,
    /// That of the roster whose relays `dialer` has, or 0.
    roster_version: u64,
    relay: Option<(ConnectionId, String)>,
    watch_time: Option<Duration>,
    deadline: Duration,
    pairing: Option<(DeviceTicket, PairingRequest)>,
    /// Those of `pairing`.
    pairing_connections: BTreeSet<ConnectionId>,
    result: Option<Result<PairingGrant>>,
}

impl ApprovalWait {
    pub fn new(
        deadline: Duration,
        (request, network): (AppRequest, NetworkTicket),
        secret_key: SecretKey,
        rng_seed: [u8; 32],
    ) -> Self {
        let (mut rng, mut dialer) = (ChaCha20Rng::from_seed(rng_seed), Dialer::default());
        dialer.set_addresses(network.addresses.clone(), &[], &mut rng);
        let (relay, watch_time, pairing, pairing_connections, result) = Default::default();
        Self {
            request,
            secret_key,
            rng,
            dialer,
            ticket_addresses: network.addresses,
            roster_version: 0,
            relay,
            watch_time,
            deadline,
            pairing,
            pairing_connections,
            result,
        }
    }

    pub fn get_result(&self) -> Option<&Result<PairingGrant>> {
        self.result.as_ref()
    }

    /// The ticket's relays may all be draining, and then only name the others.
    fn handle_roster(&mut self, signed: &SignedRoster) {
        let roster = signed.verify(&self.request.operator_key).ok();
        let Some(roster) = roster.filter(|roster| roster.version > self.roster_version) else { return };
        let addresses = roster.relays.iter().filter(|relay| !relay.is_draining).map(|relay| relay.address.clone());
        self.dialer.set_addresses(addresses.collect(), &self.ticket_addresses, &mut self.rng);
        self.roster_version = roster.version;
    }

    fn handle_offer(&mut self, now: Time, io: &mut dyn Io, message: &[u8]) {
        let Some((secret, ticket)): Option<([u8; 16], DeviceTicket)> =
            open_value(OFFER_DOMAIN, &self.secret_key, message)
        else {
            return;
        };
        let expires_ms = ticket.rendezvous.expires_ms;
        let is_newest = self.pairing.as_ref().is_none_or(|(other, _)| other.rendezvous.expires_ms < expires_ms);
        if secret == self.request.secret && ticket.level == KeyLevel::App && is_newest {
            self.start_pairing(now, io, ticket);
        }
    }

    fn start_pairing(&mut self, now: Time, io: &mut dyn Io, ticket: DeviceTicket) {
        std::mem::take(&mut self.pairing_connections).into_iter().for_each(|connection| io.close(connection));
        let pairing = PairingRequest::new(now, &ticket.encode(), &self.secret_key, self.rng.random());
        self.pairing = pairing.ok().map(|pairing| (ticket, pairing));
    }

    fn create_timeout_error(&self) -> Error {
        match self.dialer.last_error.clone().filter(|_| self.relay.is_none()) {
            Some(detail) => AppError::RelaysUnreachable { detail }.into(),
            None => AppError::NotApproved.into(),
        }
    }
}

impl Node for ApprovalWait {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        match &event {
            Event::Connected { connection, .. } => {
                if let Some(address) = self.dialer.handle_connected(io, *connection) {
                    io.set_keepalive(*connection, DEVICE_KEEPALIVE);
                    let hello = ControlMessage::Hello(Hello::new(None, None, 0, Default::default()));
                    send_control_message(io, *connection, &hello);
                    return (self.relay, self.watch_time) = (Some((*connection, address)), Some(now.monotonic));
                }
                self.pairing_connections.insert(*connection);
            }
            Event::Frame { connection, frame } if !self.pairing_connections.contains(connection) => {
                return match Frame::decode(*connection, frame) {
                    Ok(Frame::Control(ControlMessage::MailboxMessage { message, .. })) => {
                        self.handle_offer(now, io, &message)
                    }
                    Ok(Frame::Control(ControlMessage::Roster(roster))) => self.handle_roster(&roster),
                    _ => {}
                };
            }
            Event::Closed { connection, reason } => {
                if let Some((_, address)) = self.relay.take_if(|(relay, _)| relay == connection) {
                    return self.dialer.record_failure(
                        now,
                        &address,
                        &reason.to_string(),
                        Duration::ZERO,
                        &mut self.rng,
                    );
                }
                self.dialer.handle_closed(now, *connection, reason, &mut self.rng);
                self.pairing_connections.remove(connection);
            }
            _ => {}
        }
        if let Some((_, pairing)) = &mut self.pairing {
            pairing.handle_event(now, event, io);
        }
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        while let Some((ticket, pairing)) = self.pairing.as_mut().filter(|_| self.result.is_none()) {
            pairing.flush(now, io);
            if !matches!(pairing.get_result(), Some(Err(Error::Peer(PeerError::NoAnswer { .. })))) {
                self.result = pairing.get_result().cloned();
                break;
            }
            // A phone may suspend the approving tab while the app's is in front.
            let ticket = ticket.clone();
            self.start_pairing(now, io, ticket);
        }
        if self.result.is_none() && now.monotonic >= self.deadline {
            self.result = Some(Err(self.create_timeout_error()));
        }
        if self.result.is_some() {
            return self.dialer.stop(io);
        }
        let is_watch_due = take_due_timer(&mut self.watch_time, now);
        match self.relay {
            Some((connection, _)) if is_watch_due => {
                self.watch_time = Some(now.monotonic + WATCH_INTERVAL);
                send_control_message(
                    io,
                    connection,
                    &ControlMessage::MailboxWatch { mailbox: self.request.get_mailbox() },
                );
            }
            Some(_) => {}
            None => self.dialer.dial(now, io, None),
        }
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        let pairing_time = self.pairing.as_ref().and_then(|(_, pairing)| pairing.get_next_timeout());
        let timeouts = [Some(self.deadline), self.watch_time, self.dialer.next_attempt_time, pairing_time];
        timeouts.into_iter().flatten().min().filter(|_| self.result.is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_has_pinned_fields_and_is_found_in_a_link() {
        let network = NetworkTicket { operator_key: PublicKey([2; 32]), addresses: Vec::new() };
        let request = AppRequest::new(&SecretKey::from_bytes([1; 32]), "Rota", &network).unwrap();
        let fields: ([u8; 16], [u8; 32], String, [u8; 32]) = decode_ticket("connect", &request.encode()).unwrap();
        assert_eq!(fields, (request.secret, request.key.0, "Rota".into(), [2; 32]));
        let link = format!("https://commons.example/#{}", request.encode()).to_uppercase();
        assert_eq!(AppRequest::decode(&link), Ok(request));
    }
}
