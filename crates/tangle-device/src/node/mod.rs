//! The device as a deterministic state machine.
//!
//! Methods change state and the store only; `Node::flush` then does the I/O that the new state calls for. `publish`,
//! `members` and `keys` sign posts, `outbox` tracks them until they are saved, `feed_list` and `subscriptions` decide
//! which tangles to sync, and `gateway` and `peer` sync them with a relay and with other devices.

mod apps;
mod commit;
mod feed_list;
mod feed_list_root;
mod gateway;
mod idempotency;
mod identity;
mod invite;
mod keys;
mod members;
mod notices;
mod outbox;
mod outbox_record;
pub(crate) mod overview;
mod peer;
mod publish;
mod recovery;
mod rename;
mod setup;
mod status;
mod subscriptions;
mod values;

use std::collections::BTreeMap;
use std::time::Duration;

use rand_chacha::ChaCha20Rng;
use tangle_core::{IdentityId, PublicKey, SecretKey};
use tangle_store::{Source, Store};
use tangle_sync::{ConnectionId, Engine, EngineEvent, Event, Frame, Io, Node, Time};

pub use self::commit::ImportId;
pub use self::invite::{LinkGrant, LinkNode, check_feed_invite};
pub(crate) use self::members::check_identity_count;
pub use self::peer::SyncId;
pub use self::setup::RecoveredLog;

/// Posts that a key on this device signed.
const LOCAL_SOURCE: Source = Source(0);
/// Posts from a file, and identity posts that arrived outside their own tangle's channel.
const IMPORT_SOURCE: Source = Source(1);

/// The settings of a [`DeviceNode`] for one run.
#[derive(Clone, Debug, Default)]
pub struct NodeOptions {
    /// Seeds every random choice and secret of the run. It must be secret and new for each run.
    pub rng_seed: [u8; 32],
    pub is_online: bool,
    /// The `HOST:PORT` addresses at which other devices reach this one.
    pub listen_addresses: Vec<String>,
}

/// A device without sockets, threads or a clock.
///
/// Its methods are the synchronous parts of those of [`Device`](crate::Device). What they sign is on disk once a
/// barrier from [`request_barrier`](Self::request_barrier) is reached.
pub struct DeviceNode {
    engine: Engine,
    secret_key: SecretKey,
    key: PublicKey,
    rng: ChaCha20Rng,
    identity: identity::IdentityState,
    apps: BTreeMap<PublicKey, apps::AppRecord>,
    commits: commit::Commits,
    feed_list: feed_list::FeedList,
    subscriptions: subscriptions::Subscriptions,
    outbox: outbox::Outbox,
    idempotency: idempotency::IdempotencyKeys,
    notices: notices::Notices,
    rename: Option<rename::Rename>,
    gateway: gateway::Gateway,
    peers: peer::Peers,
    invites: invite::Invites,
    change_count: u64,
    pub(crate) view: crate::view::ViewState,
}

impl DeviceNode {
    pub fn get_identity(&self) -> IdentityId {
        self.identity.id
    }

    pub fn get_key(&self) -> PublicKey {
        self.key
    }

    pub fn get_store(&self) -> &Store {
        self.engine.get_store()
    }

    /// For reading. Posts go in through the node's methods, and the node polls the store's jobs and events.
    pub fn get_store_mut(&mut self) -> &mut Store {
        self.engine.get_store_mut()
    }

    pub fn into_store(self) -> Store {
        self.engine.into_store()
    }

    /// Returns a number that grows with every commit, receipt and change of the status.
    pub fn get_change_count(&self) -> u64 {
        self.change_count
    }

    fn record_change(&mut self) {
        self.change_count += 1;
    }

    fn handle_frame(&mut self, now: Time, io: &mut dyn Io, connection: ConnectionId, frame: &bytes::Bytes) {
        let frame = Frame::decode(connection, frame);
        if self.gateway.is_session(connection) {
            self.handle_gateway_frame(now, io, frame);
        } else {
            self.handle_peer_frame(now, io, connection, frame);
        }
    }

    /// Returns whether there was an event.
    fn handle_engine_events(&mut self, now: Time, io: &mut dyn Io) -> bool {
        let mut has_events = false;
        while let Some(event) = self.engine.poll_event() {
            has_events = true;
            self.record_change();
            match event {
                EngineEvent::Store(event) => self.handle_store_event(now, io, event),
                EngineEvent::Synced { channel, .. }
                | EngineEvent::Delivered { channel, .. }
                | EngineEvent::Refused { channel, .. }
                | EngineEvent::Closed { channel, .. } => {
                    if self.gateway.is_session(channel.connection) {
                        self.handle_subscription_event(now, event);
                    } else {
                        self.handle_peer_channel_event(now, io, channel.connection, event);
                    }
                }
            }
        }
        has_events
    }
}

impl Node for DeviceNode {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        match event {
            Event::Connected { connection, info } => match self.gateway.dialer.handle_connected(io, connection) {
                Some(address) => self.start_session(now, io, connection, address, &info),
                None => self.add_peer(now, io, connection, &info),
            },
            Event::Frame { connection, frame } => self.handle_frame(now, io, connection, &frame),
            Event::Closed { connection, reason } => {
                self.record_change();
                // The peer may have closed right after the frames that complete a sync.
                self.handle_engine_events(now, io);
                if !self.handle_gateway_closed(now, connection, &reason) {
                    self.remove_peer(now, connection, &reason.to_string());
                }
            }
            Event::JobDone(result) => self.engine.complete_job(io, result, &mut tangle_sync::admit_all),
            Event::Discovered { address } => self.peers.addresses.add_discovered(now, address),
            Event::Drained { .. } | Event::Silent { .. } => {}
        }
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        self.handle_engine_events(now, io);
        loop {
            self.retry_failed_writes(now);
            self.post_pending_follows(now);
            self.post_due_notices(now);
            self.continue_rename(now);
            self.update_gateway(now, io);
            self.update_subscriptions(now, io);
            self.request_receipts(now, io);
            self.sync_receipts(now);
            self.update_peers(now, io);
            self.update_mailboxes(now, io);
            self.handle_appends();
            self.engine.flush(now, io);
            if !self.handle_engine_events(now, io) {
                break;
            }
        }
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        let timeouts = [
            self.engine.get_next_timeout(),
            self.commits.retry_time,
            self.notices.get_next_timeout(),
            self.gateway.get_next_timeout(),
            self.subscriptions.get_next_timeout(),
            self.outbox.repeat_time,
            self.outbox.receipt_sync_time,
            self.peers.get_next_timeout(),
            self.invites.refresh_time,
        ];
        timeouts.into_iter().flatten().min()
    }
}

/// Clears `timer` and returns true if it is due.
fn take_due_timer(timer: &mut Option<Duration>, now: Time) -> bool {
    timer.take_if(|time| *time <= now.monotonic).is_some()
}
