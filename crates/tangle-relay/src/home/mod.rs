//! The home role towards gateways: authentication, admission, receipts and mailboxes.
//!
//! The channels themselves run in the [`Engine`](tangle_sync::Engine), and `replication` decides how current they are.

mod admission;
mod answer_leases;
mod authentication;
mod author_feeds;
mod control_posts;
mod daily_quota;
mod evidence;
mod grace_period;
mod grant_lookups;
mod link_offers;
mod live_keys;
mod live_writers;
mod mailbox;
mod mailbox_confirmations;
mod mailbox_repair;
mod mailbox_usage;
pub(crate) mod push;
mod receipt_coverage;
mod receipt_requests;
mod receipts;
mod signer_logs;
mod storage_quota;

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_store::{Source, Store, StoreEvent};
use tangle_sync::{CloseReason, ConnectionId};

pub(crate) use self::admission::{Admission, convert_store_error};
use self::authentication::Authenticator;
use self::control_posts::ControlPosts;
use self::mailbox::Mailboxes;
use self::receipts::ReceiptIssuer;
use self::signer_logs::SignerLogs;
pub(crate) use self::signer_logs::needs_signer_log;
use crate::context::Context;
use crate::mesh::Mesh;
use crate::message::{MailboxRepair, RelayMessage, SessionId, SessionRequest, SessionResponse};
use crate::placement::RelayId;
use crate::replication::Replication;

/// The store's source of the posts that the home submits outside a channel.
pub(crate) const HOME_SOURCE: Source = Source(0);

/// A relay that was off counts that time only after this long, so that it first learns of the revocations that suspend
/// an expiry.
const RETENTION_START_DELAY: Duration = Duration::from_secs(600);

/// A device's session at the gateway behind `peer_connection`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Client {
    peer_connection: ConnectionId,
    session: SessionId,
}

impl Client {
    fn send_response(self, context: &mut Context, response: SessionResponse) {
        RelayMessage::Response { session: self.session, response }.send_on(context.io, self.peer_connection);
    }
}

/// Lists the keys of `clients` that belong to `peer_connection`.
fn list_clients_on<T>(clients: &BTreeMap<Client, T>, peer_connection: ConnectionId) -> Vec<Client> {
    let range = Client { peer_connection, session: 0 }..=Client { peer_connection, session: SessionId::MAX };
    clients.range(range).map(|(client, _)| *client).collect()
}

pub(crate) struct Home {
    pub admission: Admission,
    pub link_offers: link_offers::LinkOffers,
    authenticator: Authenticator,
    receipts: ReceiptIssuer,
    mailboxes: Mailboxes,
    pub push: push::PushScheduler,
    control_posts: ControlPosts,
    signer_logs: SignerLogs,
    grant_lookups: grant_lookups::GrantLookups,
    answer_leases: answer_leases::AnswerLeases,
    start_time: Option<Duration>,
}

impl Home {
    pub fn load(store: &mut Store) -> Self {
        Self {
            admission: Admission::load(store),
            link_offers: Default::default(),
            grant_lookups: Default::default(),
            answer_leases: Default::default(),
            authenticator: Authenticator::default(),
            receipts: ReceiptIssuer::default(),
            mailboxes: Mailboxes::default(),
            push: Default::default(),
            control_posts: ControlPosts::load(store),
            signer_logs: SignerLogs::default(),
            start_time: None,
        }
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        (peer_connection, session): (ConnectionId, SessionId),
        request: SessionRequest,
    ) {
        let client = Client { peer_connection, session };
        match request {
            SessionRequest::Authenticate { identity, key, key_proof } => {
                let hello = (identity, key, key_proof);
                self.authenticator.add_client(context, replication, client, hello);
            }
            SessionRequest::Receipts(posts) => self.receipts.add_requests(context, replication, client, (posts, None)),
            SessionRequest::WatchReceipts { posts, min_view } => {
                self.receipts.add_requests(context, replication, client, (posts, Some(min_view)))
            }
            SessionRequest::UnwatchReceipts(posts) => self.receipts.remove_requests(client, &posts),
            SessionRequest::AdmitPosts { key, posts } => {
                self.admission.evidence.add_receipted_posts(context.now.monotonic, key, posts)
            }
            SessionRequest::MailboxPut { mailbox, message, address } => {
                if !self.push.intercept_message(context, mailbox, &message) {
                    self.mailboxes.put_message(context, (client, address), mailbox, message)
                }
            }
            SessionRequest::PushSent(mailbox) => self.push.handle_notice(context, mailbox),
            SessionRequest::MailboxWatch(mailbox) => self.mailboxes.add_watcher(context, client, mailbox),
            SessionRequest::AuthorFeeds { identity, relay_count } => {
                let feeds = author_feeds::list_feeds(context.engine.get_store_mut(), &identity);
                client.send_response(context, SessionResponse::AuthorFeeds { feeds, relay_count })
            }
            SessionRequest::Grants { feed, identity } => {
                self.grant_lookups.answer_request(context, client, feed, identity)
            }
            SessionRequest::AnswerLease(request) => self.answer_leases.handle_request(context, client, request),
            SessionRequest::Unknown => {}
            SessionRequest::MailboxUnwatch(mailbox) => self.mailboxes.remove_watch(client, mailbox),
            SessionRequest::MailboxRemove(removal) => self.mailboxes.remove_messages(context, &removal),
            SessionRequest::End => {
                self.authenticator.remove_client(replication, client);
                self.mailboxes.remove_watcher(client);
            }
        }
    }

    pub fn handle_mailbox_repair(&mut self, context: &mut Context, relay: RelayId, message: MailboxRepair) {
        self.mailboxes.handle_repair(context, relay, message);
    }

    pub fn get_mailbox_bytes(&self) -> usize {
        self.mailboxes.usage.get_total_bytes()
    }

    pub fn handle_relay_change(&mut self, relay: RelayId) {
        self.mailboxes.scan.changed_relays.insert(relay);
    }

    pub fn is_copying_mailboxes(&self, mesh: &Mesh) -> bool {
        self.mailboxes.has_pending_offers(mesh) || self.mailboxes.confirmations.is_any_awaited(mesh)
    }

    /// Returns why the home is not ready, if it is not.
    pub fn find_problem(&self) -> Option<&'static str> {
        self.mailboxes.confirmations.is_refilling().then_some("catching up with the other relays' invite messages")
    }

    pub fn handle_connected(&mut self, context: &mut Context, replication: &Replication, relay: RelayId) {
        let is_starting = replication.find_problem(context.mesh).is_some() || self.find_problem().is_some();
        self.mailboxes.scan.is_due = true;
        self.mailboxes.confirmations.add_relay(context.mesh, relay, is_starting);
        self.mailboxes.announce_completions(context);
        self.admission.network_policy.handle_connected(context, relay);
    }

    pub fn handle_disconnected(
        &mut self,
        replication: &mut Replication,
        relay: RelayId,
        peer_connection: ConnectionId,
    ) {
        self.mailboxes.confirmations.remove_relay(relay);
        self.admission.network_policy.handle_disconnected(relay);
        self.authenticator.remove_gateway(replication, peer_connection);
        self.mailboxes.remove_gateway(peer_connection);
        self.receipts.remove_gateway(peer_connection);
    }

    pub fn handle_store_event(&mut self, context: &mut Context, replication: &mut Replication, event: &StoreEvent) {
        self.admission.network_policy.handle_store_event(context, event);
        match event {
            StoreEvent::Committed { tangle, range, .. } => {
                self.receipts.check_requests(context, tangle, range.clone());
                self.authenticator.answer_clients(context, replication, tangle);
                self.control_posts.apply_entries(context, &mut self.admission, *tangle, range.clone());
            }
            StoreEvent::BodiesCommitted { tangle, .. } | StoreEvent::PartsCommitted { tangle, .. } => {
                self.receipts.check_blocked_requests(context, tangle)
            }
            StoreEvent::BarrierReached { barrier } => self.mailboxes.confirmations.handle_barrier(context, *barrier),
            StoreEvent::Loaded { tangle } => {
                self.control_posts.handle_load(context, &mut self.admission);
                self.receipts.check_loaded_tangle(context, tangle);
                self.grant_lookups.handle_load(context, tangle);
                self.answer_leases.handle_load(context, tangle);
                self.authenticator.answer_clients(context, replication, tangle);
            }
            _ => {}
        }
    }

    /// Answers the authentications whose identity logs have caught up, and signs the receipts that are due.
    pub fn flush(&mut self, context: &mut Context, replication: &mut Replication, key: &tangle_core::SecretKey) {
        for identity in replication.take_caught_up_identities() {
            self.authenticator.answer_clients(context, replication, &identity);
        }
        self.admission.outdated_channels.append(&mut self.admission.network_policy.outdated_channels);
        for (tangle, channel) in std::mem::take(&mut self.admission.outdated_channels) {
            context.engine.close_channel(context.io, channel, CloseReason::Resync);
            replication.handle_closed(context, &tangle, channel, &CloseReason::Resync);
        }
        self.push.flush(context, key);
        self.receipts.send_receipts(context, replication, key);
    }

    pub fn handle_tick(&mut self, context: &mut Context, replication: &mut Replication) {
        self.control_posts.handle_tick(context, &mut self.admission);
        self.authenticator.retry_confirmations(context, replication);
        self.mailboxes.send_offers(context);
        self.update_retention(context);
        self.signer_logs.handle_tick(context, replication);
        self.receipts.handle_tick(context, replication);
        self.admission.handle_tick(context.engine.get_store_mut(), (context.now, &context.options.limits));
    }

    /// Gives the store its retention period, and the relays' time unless one clock decides that.
    fn update_retention(&mut self, context: &mut Context) {
        let start_time = *self.start_time.get_or_insert(context.now.monotonic);
        let is_usable = context.mesh.get_roster().roster.relays.len() > 1
            && context.now.monotonic >= start_time + RETENTION_START_DELAY;
        let bounds = context.network_time.filter(|_| is_usable).map(|time| time.get_bounds(context.now));
        let store = context.engine.get_store_mut();
        store.set_retention(Duration::from_secs(context.options.limits.retention_seconds));
        store.set_clocks(bounds.map(|bounds| [bounds.into(); 2]));
    }

    pub fn remove_expired_state(&mut self, context: &mut Context) {
        self.admission.remove_expired_state(context.engine, context.now.monotonic);
        self.mailboxes.remove_expired_messages(context);
        // A gateway with another view may have written a message to too few of its relays.
        self.mailboxes.scan.is_due = true;
    }
}

/// Decodes the little-endian number at the start of a stored value.
fn decode_number(value: &[u8]) -> Option<u64> {
    value.first_chunk().copied().map(u64::from_le_bytes)
}
